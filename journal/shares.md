# Shares: when a default may delete

## Problem

Release 0.5.3 deleted every payload after 27 hours, on every node. The first fix kept them all, which is 410 GB a year on each of 10,000 nodes.
A share by stake needs no coordinator, but its bound, exp(−64 h), assumes that the stake runs this release with default options, has independent seeds,
has fetched its share and has free disk. Each assumption fails in some real network, and a follower that deletes by the bound alone then loses the last copy.

## What breaks the bound, and the rule for each

| Case | Rule | Rejected |
| --- | --- | --- |
| Stake still on 0.5.3 | No default deletes before the first archived slot. That is the first slot of version 2, which 0.5.3 cannot follow, so it needs no claim | Counting upgraded peers: claims are free, and say nothing about stake |
| One or two validator nodes; stakers with `--history-share 0`, still fetching, or full | Two connected, listening peers must announce the segment | Stored addresses as evidence: they outlive their nodes. One peer: a network with one validator node would have one copy |
| Two full nodes announce a segment to each other, and both delete it | A node never announces a segment that it may delete | The first draft announced whatever was stored. Found on paper before it ran; `full_node_never_announces_…` covers it |
| A start without keys, or before the signer attaches | The stored share only rises. A new seed keeps everything until the first finalized state has given the stake | |
| Data of 0.5.3, or a lost seed | Everything stored before the seed is inherited, until its retention is lowered | Fetching the share and deleting the rest: an upgrade would delete |
| A copied data directory. A hundred clones with 0.5% each would all hold the same half | The seed belongs to the identity under which it first had stake | Inodes: block-level snapshots keep them. A peer that claims the same seed: forgeable, and it would fill the disk. Any other identity: a start without keys would double the share |
| The schedule's slot is raised later | Earlier payloads become inherited | |

The announcements are forgeable, so they are only a further necessary condition. The plain bound that remained did not hold for full stakers: [F510](bugs/F510-false-announcements.md).

An explicit number needs no announcements, since operators use it to free a disk. It still keeps the share. [K110](bugs/K110-explicit-retention-deletes-the-last-copy.md) says when it needs the promise.

## When a share is complete

`share_complete` lets an operator delete a node, so it must never lag. It depends on the keys, the network's finality and the store, which three threads own ([F710](bugs/F710-share-complete-after-key-import.md), [F711](bugs/F711-share-complete-before-sync.md)).

| Option | Result |
| --- | --- |
| Take it from the share's report | The report is up to 250 ms old. The coverage now computes the store's part at each commit |
| Report the keys as unknown during each Keymanager task | Rejected on paper: every `GET` would withdraw the promise of a block. A separate flag clears only the completeness |
| Pass the `ShareUpdate` in each job | Rejected on paper: jobs run in any order, so an older one could delete, or move the first archived slot back. Jobs read the newest under the store's lock |
| Compare with the finalized segment only | It would not flap at a finalization, but sync imports finalized blocks without payloads, which the predecessor may hold alone |
| Fetch older snapshots by the epoch timer too | Built and undone: a complete node then sent 9 further requests in a stall, and no promise needs them |

Wrong guess: that only a staker's directory is cloned. A follower's is the likelier image ([F834](bugs/F834-copies-without-stake-share-a-seed.md)).

## Smaller choices

- **A segment is one chunk.** A follower has 160 ± 13 of a year's 10,265 segments, so three standard deviations are 24% of its share. Periods would give 5 ± 2.2.
  Payload files had 1,024 slots. Punching holes in them would need free space on btrfs, would return as damage after a power loss, and leaves the apparent size four times too large, so they now have 256.
- **The rank is SplitMix64, not SHA-256.** A hostile node can claim any share, so unpredictability buys nothing, and a search ranks up to 8,192 records on the network thread.
- **`--history-slots` has no effect.** F191, K29 and F31 all needed a network in which it had cut off what others need. A floor of 2,048 epochs under it would have left F31's edge.
  Test networks keep the limit, because 116 nodes that each backfill a million slots would change every benchmark.
- **The reserve declines only payloads.** Blocks are 1% of the bytes, and replays need them. If every holder is full, all keep growing: splitting new segments among full nodes by rank would
  delay that, but lets a node delete what nobody announces.
- **Days left** come from the volume's free space over the last day, less downloads. A model of the share's growth would know the rate at once, but misses surplus that piles up and other programs.
  In the first 27 hours the retention fills, so the rate is up to 50 times too high, and a disk with under 9 GB above its reserve warns.
- **The scrub** read everything at each start, which is hours for a whole share. It now reads the newest 256 MiB, and goes on from a random slot, so that frequent restarts do not hide the oldest data.

## On processes

The scenarios of `scenarios/shares/` ran on a dev build, on a machine whose load was 70 to 250. No run gave a wrong answer.

| Scenario | Read back | Result |
| --- | --- | --- |
| `lost-regions`, `hostile-holders`, `moved-stake` | Every slot | Passed. The slowest read took 1.1, 0.6 and 0.3 s |
| `moved-stake` without its deposits, as a control | Segments were missing | Failed, as it must |
| `replaced-nodes` | 151,149 items | Passed. A first run of 330 slots ended after 185 of 305 segments, at a steady rate; it now has 480 |
| `attacked-segment` | Every slot | **Failed**: among 12 hostile peers the reader needed 9.5 s for its checkpoint, and missed the limit of 14 s to its head |
| `full-disks` | Every slot in the first run | **Failed twice**: first on a least count that assumed no missed slot, then at load 250, where its 120 ms slots did not keep the heads equal |
| `many-nodes`, 302 processes | Every slot, from both readers | **Failed**: both missed the limit to their head, and one banned an honest peer for an announcement without a base, which ede46553 changed |

### On 300 processes

One run each of a release build of ac09d29c, on 8 to 16 cores beside builds. All passed, and each reader got every finalized block and payload.

| Scenario | Disturbance | Items read back |
| --- | --- | --- |
| `many-nodes` | Half of the nodes vanish, while 70 identities claim every segment | 15,342, by two readers |
| `many-nodes-attacked` | Three regions vanish; a third of the identities claim every segment or pick seeds for one. The slowest read took 1.4 s | 7,737 |
| `many-nodes-replaced` | 296 holders restart on empty disks, one by one | 8,046 |
| `many-nodes-moved-stake` | Deposits raise 12 shares, and the 30 earlier holders leave | 8,795 |
| `many-nodes-full-disks` | Every node reaches its reserve | 8,664 |

Three earlier attempts were stopped by hand. Two ran at once and starved their launchers, which applied faults after the checker's windows for them. In the third, the default churn limit admitted only half of the deposits.

## Growth

`follower_growth` at 300,000 validators gave 7.0 GB a year over 131,072 slots: 5.8 of payloads, in 8 segments, and 1.2 of records, blocks and the rest. The mean share has 6.4, so the mean is 7.6.
A first run of the same chain, over slots 73,728 to 204,800, gave 11.9. Its 3.7 of other files were a mistake: the warm-up assumed 2,048 epochs of blocks, and the trust period at that size is longer.
Its 8.2 of payloads are noise. Such a range has 8 ± 3 segments of the share, and the retained payloads vary by about one more; a year has 160 ± 13.

[holder-lookup.md](holder-lookup.md) has the search and the comparison with erasure coding.
