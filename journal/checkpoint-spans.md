# Joiners share a base state

## Problem

At the [production load](where-the-time-goes.md), 500 joiners had 65 different checkpoints, and waited 80 s for them at the median. Only four holders had the older states. Each state cost a
holder a replay and 9 MB of upload, and two fit its cache. A joiner could pass its state on, but only to the seven others with the same checkpoint.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Holders sweep all 65 states once and keep their pieces | 570 MB over 25 MB/s, and joiners still have nothing for each other |
| Start from the newest state, which every node has | The trusted root shows its descent, but not that it is valid or finalized |
| Start the node at an older snapshot, with the operator's checkpoint as its floor | The least code. But 16 more epochs on average take forward sync, at several times a replay's cost, and the anchor and the trust period would no longer be the operator's |
| The server names its nearest snapshot as the base | No replay at all. But servers differ, so joiners share less, and a hostile one names a base that nobody serves |
| **The base is the last multiple of 32 epochs, and the joiner replays from it** | The result is the same verified anchor as before, so nothing after the download changes |

## Details

- **Linking the base.** The blocks come backwards from the trusted root, so each response verifies alone, and the last names the base's state root. That takes at most five requests
  at usual sizes. A chain of headers would allow parallel requests, but needs another message and another cache.
- **Signatures.** A joiner relays blocks before it has their proposers' keys. With signatures, a forger could get it banned by the next joiner. Relayed blocks and the base's
  manifest therefore have none, and the checkpoint's own signature comes from a node that stores the block.
- **Relaying at once.** The keys are 50 of the 62 MB, and come from any peer. A joiner serves each other piece as soon as it is verified, as the bytes that it received. By estimate, waiting for
  its anchor would leave the first 80 joiners to the holders.
- **Two routes.** The direct one stays for a checkpoint that peers hold in memory, for release 0.5.3, for holders that joined within the span, and for spans with a gap of over 256 slots or over
  64 MiB of blocks. One route downloads a state at a time, since each needs the keys.
- **Snapshots** are now aligned to the spans, so a node that followed the chain loads a base and replays nothing. The generated production history is older than that rule, so its holders replay each base once,
  in 1.8 to 4.9 s. Aligning old snapshots at a start was rejected: it would add seconds of CPU time to a restart.

## Wrong guesses

- Direct replays were first withheld while the span made progress. A tester's peer sent one valid block a second, and so held a join beside a 0.5.3 holder for as long as it liked. The delay is now
  per peer, and no other peer can extend it. The same join takes 1.9 s.
- The joiner's replay first ran on the low-priority workers. On loaded cores, joiners waited up to 4.6 s for a replay that took others 0.2 s.
- Joiners often waited 2 to 9 s after their last block. The guess was a stale status, and an early one was added and removed again. The cause was the test bed: a run that reused a directory found the earlier run's markers,
  so its joiners counted as wiped nodes and waited for a nonce and a new block. The launcher now clears them.

## Forward sync after the checkpoint

| Finding | Change |
| --- | --- |
| Most peers lack the old blocks. Each refusal took the one request's turn, and started a search of a dozen probes | A survey asks all peers at once. In the model, 48 such peers now cost under 0.5 s |
| Blocks of 10 KB are mostly set bits | zstd, to about 3 KB. One request for 256 blocks then outruns the import, so requests are still not pipelined |
| A request's send time preceded the import step, so it looked late, and was hedged. The duplicate blocks then ended the lookahead's chain | Polls alternate between a long step and sending. Repeated blocks are dropped on arrival |
| Jobs had 100 to 150 blocks, and each verifies 25 in full | A queue of 16 MiB, and jobs of up to 512 |
| On saturated hosts, some joiners imported 5 to 7 blocks a second. Inferred cause: late responses shrank the requests to 32 blocks, which are too few for a cover | A surveyed peer is always asked for 256 |
| Writes: a state of 48 MB for each 256 slots, and three snapshots of 97 MB, half of it keys | A state for each 2,048 slots until the clock is near, and no keys in snapshots |

These changes were measured only together. Deferring the backfill and the gossip's votes was not built. Votes for unknown blocks already wait unverified, and the backfill's workers have a low
priority. Its 333 MB need the link for 27 s, so a later start would only move the delay to the verified history.

## Results

A rehearsal with 1,000 nodes and 50 joiners, on a build before the per-peer delay and the requests for 256 blocks. It has a tenth of the joiners for the same four holders, so it shows less than the large run.

| Median; 90% | Large run before | Rehearsal |
| --- | --- | --- |
| Start to the checkpoint, s | 80; 148 | 13; 49 |
| Checkpoint to the head | 65 s, 70 CPU s | 22 s, 37 CPU s |
| Start to the head, s | 157; 266 | 38; 112 |

The ten joiners that started while every boot node was down had no peer for up to 36 s, and are the 90%. The other 31 that were not killed had their checkpoints after 6 to 25 s.

One joiner with 1,000,000 active of 2,030,000 validators and a checkpoint 62 epochs old, on loopback, until its first payload request succeeds. Release builds, alternately, on four cores that it shares with the
holder. It backfills 333 MB meanwhile. A single joiner gains nothing from the span, and this one replays 30 epochs.

| Build | Seconds | CPU seconds | Written, MB | Peak, MiB |
| --- | --- | --- | --- | --- |
| Before | 20.5, 21.4, 19.9 | 59, 57, 57 | 1,516, 1,500, 1,498 | 496, 470, 499 |
| After, with a faster epoch transition too | 16.5, 17.1, 17.0 | 45, 48, 49 | 1,128, 1,136, 1,179 | 499, 524, 484 |

## What stands in the way

**The joiner's 47 CPU seconds,** from a profile of that run:

| Work | CPU s | Limit |
| --- | --- | --- |
| BLS in forward sync | 16.4 | About 11 for 15,500 deposits' proofs at 0.7 ms, and 2 for proposers and bids. The history has six times the default churn |
| The history's threads: backfill, archiving, the state's pieces and the replay | 14.0 | Hashing the records takes 1 |
| The import, with hashing and fork choice | 8.0 | Mostly serial |
| The lookahead's transition | 4.6 | Serial |
| Key hints; network | 2.6; 1.3 | |

On a home link the 62 MB add 5 s, and the holder's replay of an unaligned snapshot 2 s. With four idle cores that is about 22 s for the oldest checkpoint. A host that five nodes share for each core cannot give them.
Two larger steps were not built:

- Jumping to the last finalized state that the lookahead has covered, as to a checkpoint. It would save the import and the proposers' signatures, but the joiner would then have no blocks for other joiners.
- Covering every four epochs, before new keys can vote, so that no deposit's proof is needed. By estimate the additional tails cost 7 of the 11 s, and more than they save at the default churn.

**A mass join with short history** still misses 1.3 times its bounds. `links/small-join`, whose bounds are 6.8 s to verified and 19.3 s to the share. One run each, with all 29 processes on four cores, which is half of what the scenario is made for:

| Median; slowest, in s | Head | Verified | Share |
| --- | --- | --- | --- |
| Before | 12.3; 21.0 | 18.3; 26.4 | 38.0; 39.9 |
| After | 4.6; 12.6 | 14.8; 20.8 | 31.8; 35.3 |

A development build on 16 busy cores took 4.6; 11.4, then 10.9; 15.2, and 26.6; 31.8. In it, a joiner needed 0.7 to 6.9 s for its checkpoint and then 6.5 to 10 s for the records. The bound counts neither the checkpoint nor the
unfinalized payloads, and leaves 2 s for both. The early joiners' shares, of 93 MB each, also take the uplinks from the late joiners' records. Untried: servers send records before blocks.

## What it costs a small network

Among [thirty nodes](../docs/performance.md#against-earlier-versions) with the stand-in scheme, the slowest of five joiners reaches its head in 3.6 to 6.9 s, against 2.5 to 4.0 s on 0.5.3. That was not profiled, so the spans' part of it is unknown:
a joiner replays up to 32 epochs that a holder replayed before. Under BLS the same join takes a third of 0.5.3's time.
