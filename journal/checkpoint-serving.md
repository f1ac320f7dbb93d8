# Serving 257 checkpoint states

## Problem

A node serves the states of its finalized checkpoint and the 256 epochs before it, within 96 MiB, to
peers that may ask for a different one each time.

## Options

These were compared by estimate, not built.

| Option | Cost |
| --- | --- |
| Keep every state in memory | Each epoch changes every balance, so states share little: far beyond the memory target |
| Write every state | One state write an epoch on all 6,000 nodes, and 257 files |
| A snapshot every 32 epochs, plus replay | 9 or 10 files; up to 1,024 blocks replayed without signatures |

The last is used. The blocks are already stored as history.

## Bounding replays

- The finalized state's `block_roots` covers exactly the 256 epochs, so a wrong root is refused before
  any work.
- A status request does not start a replay unless it asks for one. Otherwise a joiner would make all its
  peers replay the same state. It asks one, and one more for each 1.5 s without progress, which also
  gets past a peer that promises a replay and never finishes.
- One replay runs at a time, with a pause of twice its duration. A replay does not start if it would
  displace a state cached less than 10 s ago, so a peer that cycles through epochs cannot evict a state
  before its download ends.

## The block's signature

The proposer's signature is outside the block root, and a joiner without the genesis file has no key to
check it with until the state is complete. The download remembers who sent the block, checks it at the
end, and after a forgery bans that peer and fetches only the block again.

## One scheduler

State pieces go through the same scheduler as chunks, as items of another kind, and so get its
allowances, stragglers and limits without a second implementation.

## A mass join with 65 different checkpoints

Only the 4 holders have the older states at first, and each is 3.5 MB. Three things kept joiners from
them.

| Problem | Evidence | Change |
| --- | --- | --- |
| A full holder admitted 8 joiners per 48 s, and a refused one waited 24 s | With 300 joiners in the peer manager's model, the 13th had no holder after 10 s | Half of the table for peers without an anchor, 8 s each, and a redial after 3 s. All 300 reach one within 10 s |
| A replay went to whoever polled first after the previous one, and the holder's upload went to backfill | 40 joiner processes, 20 checkpoints, one holder at 50 Mbit/s: 8.1 s to the head in the median, 26.3 s at most | A replay queue, and a head start of 12 MiB in place of 4: 6.3 s and 13.4 s. One run each, and the two changes were not measured apart |
| 30 s of refusals stopped a joiner, also if its peers merely lacked the state | Reading the code | Only a majority that contradicts the checkpoint stops it |

Both runs already had these changes, which were not measured: a replay starts from the nearest cached
state, the pause after it equals its duration, and a state may be displaced 2.5 s after its last piece
request.

Deriving an old checkpoint from the newer state that every node serves was rejected. The newer state's
`block_roots` would show that it descends from the trusted root, but not that it is valid or finalized.

## Forward sync beside backfill

In the run of 6,000 nodes, a joiner with a checkpoint 50 epochs old got one 1 MB response of finalized
blocks every 3 s. The head start only decided when a response began. The bandwidth limit then gave it
the same share as each of up to 32 uploads and 56 downloads, which is 2.6 s for 1 MB at 100 Mbit/s. Its
frames may now run up to 0.3 s ahead of the limit, which backfill repays. On the limiter's virtual clock
the same response takes under 0.1 s.

On processes it was tried only at 10 Mbit/s, with 40 joiners and one run each: the mean time from the
checkpoint to the head fell from 10 s to 8 s, and the slowest join from 43 s to 40 s. At such a low limit,
backfill's waiting frames alone can exceed 0.3 s, so the priority does little. At 100 Mbit/s they are
under 0.1 s.

## States from before a join

A joiner had no snapshot before its own checkpoint, so for 256 epochs the older states stayed with the
original holders. Downloading all 8 snapshots would cost a holder 8 replays and 26 MB for each joiner. The
joiner downloads the oldest, at an epoch that all joiners share, and replays the others from its own blocks.
It takes one step for each finalized checkpoint, after its backfill, so this does not help the same mass join.

## Where a slow joiner's time went

The p99 to the head was 29.6 s at 6,000 nodes and 38 s in `outnumbered-join`. The slowest had old checkpoints, and most
accepted inbound connections, so the guess that firewalled joiners lacked peers was wrong for this figure. Two scaled-down
scenarios ran on one 32-core machine at a load average of 40 to 300 from other work, in the dev profile, with the debug
logs of `cassowary_protocol::history` and the trace logs of `cassowary_protocol::sync`:

| Scenario | From | Changes |
| --- | --- | --- |
| Outnumbered | `hosts/outnumbered-join.toml` | 32,768 slots, 1 holder, 4 followers, 40 hostile peers, 42 + 14 joiners within 24 s, no kill |
| Large states | `reference.toml` | 24,576 slots, 2 holders at 35 Mbit/s, 6 followers, 4 hostile peers, 33 joiners within 12 s over 32 epochs, no fault |

| Cause | Evidence | Change |
| --- | --- | --- |
| A piece request waited for a window full of backfill, and was refused after 0.75 s | Up to 11 refusals for a state of 6 pieces, 3 of them under 3 KB | Joining requests count only joining responses |
| Tiny pieces and aborted responses grew the window to 32 on a link that carries 3 | 57 responses at once; 256 KiB took 14 s, and honest peers counted as not reading | Growth by size, and only while the window is in use; one response at a time for a peer that does not read |
| The holder evicted a joiner after its 8 s, and refused it for two slots | A gap of 13 s in a download; two slots are 24 s at the reference load | Protection for the time of the download |
| Equal shares made all joiners finish late, so none served another | Five of the first seven finished together, after 17 s | A head start that grows with the waiting time |
| A joiner that had caught up fetched the pruned leaves and old vote slots of other joiners' statuses, and after a refusal its gate waited for the regular status | Up to 14 s from the last finalized block to the head | Neither is fetched, and a refusal brings an early status |

Each cell lists three runs, roughly interleaved with the other version's; those of the third row came last. "Before" has the gate change in the first scenario, and none in the second.

| Scenario | Version | Median to head, s | Slowest to head, s | Slowest to verified, s |
| --- | --- | --- | --- | --- |
| Outnumbered, bound 51 to 54 s | Before | 7.3, 8.4, 7.8 | 24.0, 36.6, 22.7 | 78, 86, 84 |
| | After | 6.0, 5.2, 3.7 | 22.4, 11.6, 11.3 | 76, 72, 66 |
| | Also refusing peers last, and the other changes on main | 4.1, 4.3, 3.5 | 11.3, 12.1, 14.8 | 67, 70, 75 |
| Large states | Before | 12.4, 12.1, 11.5 | 18.6, 15.9, 17.2 | 22, 23, 23 |
| | After | 9.6, 9.2, 8.5 | 14.7, 17.6, 11.8 | 25, 26, 24 |

Serving joiners first costs the earliest ones about 2 s of backfill in the second scenario. The changes were separated
by one run each, which is within the variation above unless the difference is large:

| Step, in the first scenario | Mean to head, s | Slowest, s |
| --- | --- | --- |
| No change; `trickle` peers not yet effective | 14.3 | 41.4 |
| The joining window alone, with the same peers | 11.6 | 23.1 |
| The joining window, the gate and protection by piece requests | 16.4 | 44.1 |
| The same, with earlier joiners strictly first | 11.1 | 33.7 |
| All changes | 4.9 | 13.4 |
| All, without the deferral of status requests | 4.0 | 9.8 |
| All, without the deferral and the growing head start | 5.3 | 20.3 |

- The joining window alone is not safe: its fast tiny pieces inflate the window, as in the third row. The rules for
  growth are the largest gain. Protection was not measured by itself. Its first version counted piece requests and
  expired during one slow piece; it now follows the status requests.
- With 65 joiners over 64 epochs, the ten slowest took 5.6 s on average from their last finalized block to the head, and 1.8 s with
  the gate change. The runs differ in history length and load.
- Strictly serving earlier joiners first was not kept, since earlier hostile peers could then starve a joiner. The
  growing head start costs it at most 8 s against them.
- Removing the 2 s deferral was not kept. In full runs it gave 12.7 and 16.8 s to the head and 76 and 81 s to verified,
  against 14.0 and 73 s with it.
- Growth at first required the window to be in use when a response *ended*. Responses that share a link end together, and the
  model's single joiner went from 72 to 78 s. The peak during the response restores 72 s.
- The early status caused the 22.4 s above: peers without the blocks took the one block request in turn for 14 s, and the
  connected holder was never asked. Peers that refused are now asked last.
- Not built: a priority for pieces in the bandwidth limit, compressed pieces, and more peers for firewalled joiners. The joiners
  that take longest to verify are mostly those that start first, and of these mostly the firewalled ones.

## A million validators

One joiner under BLS, with 1,000,000 active of 2,030,000 validators and a checkpoint 64 epochs old. One holder on a home link had the history.
Two development builds took 30.6 and 36.0 s to the head, and a release build 36.0 s, against a target of 30.

| Phase | Seconds | Change |
| --- | --- | --- |
| The holder replays the state | About 5; over 20 on a machine with a load of 120, since its workers have a low priority | Only the last replayed state is hashed. Waiting epochs are served in ascending order, so each replay continues the last |
| Download: 50 MB of keys that genesis lacks, and 8.8 MB of other fields | 6 to 7 | Keys come from any peer that has them, since they do not depend on the checkpoint |
| Key hints, and storing the state | 1 to 2 | [Eight square roots at a time](key-hints.md): 2.6 CPU s in place of 15.5 |
| 2,048 blocks of 10 KB | 17 to 23 | [Covered blocks](covered-blocks.md); deposits' proofs (13 CPU s) are verified beside them |
| The first report | 0 to 3 | In one run it came only with the next slot. Two traced runs did not reproduce that |

The blocks are bound by their requests: each response has about 100, and the next request leaves when it has arrived. That took 0.6 s, beside a backfill from the same holder.
The queue therefore never fills, and each job verifies its tail for only 100 blocks.

[Joiners now share a base state](checkpoint-spans.md), which has later figures. These were the candidates, by expected gain:

- Several outstanding requests for finalized blocks. Each needs an end slot, so that a truncated response leaves no gap.
- Deferring the backfill until the node has the head.
- The joiner fetches the nearest snapshot and replays it itself. All joiners would then share 9 states. Today 65 checkpoints cost 4 home holders at least 24 s of upload.
