# Scheduled upgrades

Release 0.5.3 could not change a rule. It has one signing domain, refuses unknown keys in `network.toml`, and bans the sender of any block that it cannot verify.
A live network of it had to upgrade node by node, with old light clients that keep working.

## Where the rules live

| Option | Why not |
| --- | --- |
| An entry for epoch 0 in `upgrades.toml`, so that the configuration knows the version of every slot | Operators copy `network.toml` and `genesis.ssz`, or only the first. A missing third file would have looked like version 1 |
| Keys in `network.toml` | The light client of 0.5.3 refuses them |
| **Rules in the state, changes in the file** (chosen) | The configuration alone no longer knows a parameter. The payload limit is the finalized state's rules advanced by the schedule |

The fork version is 31 bits of the schedule's digest, not the whole digest, so that the Beacon API's fork routes yield the right domain. The state commits to the whole digest.
`Domain` carries its epoch in the enum: builders' call sites did not change, and no validator's call site compiled until it named one.

## Peers with another schedule

From the first differing epoch, each side's signatures are forgeries to the other.

| Option | Why not |
| --- | --- |
| Never ban for a signature of an epoch that a peer claims to differ in | The claim is free, so any peer could buy signature checks without end |
| Keep such peers connected but muted | They hold peer slots and places in stripe trees, and every service needs the rule. The claim also had to arrive before the first relay frame, on another stream |
| **Put the schedule in the handshake, and disconnect at the difference** (chosen) | A false claim only disconnects its sender. A refused handshake still carries hints and the proof of the rules |

The epoch comes from the protocol, ordered before its messages, because the network's clock is monotonic and ignores steps. A peer whose clock leads is excused for one epoch before the difference.

Wrong guess: I expected 12 more bytes in each hello to be invisible. They changed the seeded trace of `lost_peers_do_not_delay_the_recovery_of_the_estimate`, in which a saturated
1 Mbit/s uplink then stayed unmeasured for 20 s, since a measurement needs an empty queue. An empty claim is now omitted. The estimator's weakness remains.

Evidence for an epoch beyond a coming upgrade verifies under one schedule only. Pools ignore it; otherwise one validator could make nodes ban each other days before the upgrade.

## A schedule that arrives late

The first plan was to let the replay drop the old blocks. That misses blocks that a summary covers. And the finalized state is itself replayed from an older one, so a
wrong schedule made it look damaged, which a test found. A block's domain hashes the schedule, so one signature check of the finalized block and one of the newest block now decide both.
The floor outlives the data directory, so the keys directory keeps the last accepted schedule.

## Chunks

A second chunk format would have doubled the decoder. A row announces operations, and slashing indices above 2^20, with values of two counts that version 1 cannot produce.
A fixture that 222316e9 wrote pins the old bytes. Blocks full of operations raise the largest chunk from 33 to 39 MiB, and the limit from 36 to 42.

## Measured

13 nodes with 100 ms slots, of which 15% of the stake lacked the schedule, one node on 0.5.3, and the upgrade's first slot skipped. No node banned another. The late node of this
release withheld its head 4 slots after the upgrade. Restarted with the schedule on the same disks, both late nodes reported the network's finality after 1.7 s.
With 60 ms slots on two overloaded cores, and the boot node paused in the first slot, the same steps took 55 slots and 2.8 s.
