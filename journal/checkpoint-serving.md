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
