# The trust period

With exits, keys that have withdrawn can sign any continuation of an old checkpoint. Nodes and clients have to refuse such a checkpoint, so each needs the period and the time from a source that a server cannot choose.

## Proving the period from a trusted root

| Option | Why not |
| --- | --- |
| A branch to the parameters under state field 1 | My first design. Chunks keep only a checkpoint's 32 field roots, so no node can open field 1 for an old root without replaying its state for each request |
| Store the opening in chunks, log records and anchors | Three formats change for 40 bytes |
| Prove the parameters of the newest header | The forged chain then names its own period |
| **Pack the values into the spare bytes of field 8** (chosen) | The field root is the data, so every stored checkpoint proves it with five hashes. The rules themselves stay under field 1. No client of 0.5.3 reads field 8 |

The proof is mandatory. A client that took a 404 for version 1 would let any server lift the limit, so this release's clients cannot follow through a node of 0.5.3.

A version 1 root proves nothing about a later upgrade. With the schedule, the client computes the expiry itself. Without, it proves the rules again in each new period, and discards the round if
the root had expired under them. That catches an honest server's chain, but not a fork that omits the upgrade.

## A node's own age

The finalized epoch alone would expire a running node during a stall, so the age counts from the last epoch in which the node was current. That is written once an epoch, and only while finality is over
4 epochs old. The check runs before the first import of each epoch, so a paused process cannot be fed a fork before it notices.

An expired start exits. At first a running node did too, but with 100 ms slots the period is under two hours, so a clock step ended the process. It now drops peers' gossip and responses, and resumes if the clock returns.

At first a node also refused a network file whose clock differs from the committed one. Scripts written for 0.5.3 edit `genesis_time`, which no object hashed, and a wrong value is only a wrong clock. The node now warns, and a given
network file outranks the proven clock in clients too.

`--accept-old-checkpoint` is off by default because it gives up exactly this protection. It restarts a network that was down for longer than the period.

## Serving old checkpoints

Snapshots every 32 epochs would be 115 for the longest default period. Beyond the last 256 epochs a node keeps one every 128, the length of one replay job, which makes at most 25 for a small network.
A root older than `block_roots` is checked against the history before the replay starts, so a wrong root costs one read.
A joiner still fetches snapshots for only 256 epochs before its join; it serves older checkpoints by the slower replay from `genesis.ssz`.

## Measured

On processes, 48 of 64 validators exited and withdrew, and then finalized a fork from copies of their directories of epoch 2. Joiners from that checkpoint and from genesis exited, and so did the light client.
With `--accept-old-checkpoint`, as a control, the client followed the fork. A joiner with a recent checkpoint and peers on both chains took the real one.
