# One joiner's CPU time

## Problem

`bench backfill` took 17 to 21 CPU seconds on the development machine, but 32 to 34 on a slower 8-core
one, against a target of 27. In `journal/chunk-format.md`, SHA-256 and bitfields were three quarters of
verification. The formats were frozen, so only the code could change.

No idle machine was available. All figures are from a Zen 5 virtual machine at a load average of 90 to
190 on 32 cores, where one binary's CPU time varies by 20% and wall times by far more. The slower
machine was not measured again; without AVX-512 VBMI2 it would gain little.

## Changes, each by itself

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Rice decoding with AVX-512, and `pdep` and `popcnt` inline | 12.8 to 13.5 µs a block | 8.9 to 10.5 | `history_costs`, one binary with a temporary switch, alternating; one of three pairs was lost to a load spike |
| Own SHA-256, 1,024 nodes | 22.6 to 24.6 ns at best, median 27 to 33 | 19.2 to 19.6, median 23 to 33 | 3,000 alternating trials in one process, twice |
| The same, 63 nodes | 29.5 to 32.9 at best, median 33 to 39 | 19.6 to 28.0, median 24 to 34 | The same |

The whole process, in three alternating runs. The builds also differ by half an hour of other commits.

| | CPU time | Wall time | Peak memory |
| --- | --- | --- | --- |
| Before | 18.4, 16.9, 18.3 s | 10.9, 6.4, 6.7 s | 184 to 187 MiB |
| After | 13.1, 15.4, 16.1 s | 5.1, 5.8, 8.1 s | 135 to 141 MiB |

**Rice decoding** is three passes: `vpcompressb` lists the ends of the quotients, a 32-lane prefix sum
adds the remainders, and the positions become byte stores that `vpmovb2m` packs into words. The deposit
was slow because the baseline x86-64 build called `pdep` out of line and had no `popcnt`. A property test
compares the vector and portable decoders on damaged input.

**SHA-256.** The guess was that interleaving two groups of 16 would nearly double the speed, since a round
is a chain of 2-cycle instructions. It gains 20% at best, and nothing in the median when the machine is
busiest, probably because another virtual CPU then shares the core's vector units. The dependable gain is
on partial groups, which fell back to SHA-NI; a group of 32 blocks often has 63 attestations.

The first version was no faster than `hashtree`. The compiler had merged the byte swap and the
transposition into 200 more shuffles, and built the initial state through memory, where failed store
forwarding took 6% of the time.

## Fewer copies and early writeback

In a new profile, SHA-256 was 47% of the workers' time, the bitfields 15%, and copies and allocation around
the hash 15%. Three alternating runs with one holder, at a load average of 45 to 115:

| Build | CPU time | Wall time |
| --- | --- | --- |
| Before | 15.95, 15.63, 15.84 s | 7.2, 8.2, 6.7 s |
| Levels swap buffers, containers have fixed-size leaves, and a run of equal checkpoints is hashed once | 14.83, 15.45, 15.20 s | 5.7, 7.8, 5.7 s |
| Also `sync_file_range` after each item | 15.47, 15.02, 14.98 s | 8.2, 6.2, 6.4 s |

The first gains about 4% of the CPU time. The wall times say nothing at this load, so the second has no
measured gain. It is meant for a slow disk, where the device was idle while a job copied its items.

The 8-core machine's miss is probably not CPU time: it used 2.4 of 4 cores, and `dd` on fresh machines of its
kind needs 6.5 to 8.2 s for the same bytes, but 1.4 to 3.3 s to overwrite them. Dropping written pages from
the cache might avoid that first-touch cost. It was not tried, because peers ask for those pages next.

## Not changed

- The start and the tail: 0.4 s pass before the first request, and 0.03 s after the last commit.
- Parsing, leaf copies and allocation, 3 µs a block, are the largest gap to a limit. Closing it means
  decoding rows directly into transposed hash inputs, a rewrite of the verifier.
- A 1 KiB payload costs about 23 µs with `--payload-retention all`, more than a block. It was not
  profiled.

## The 8-core machine

On one 8-core virtual machine, 0.1.0 took 10.3 to 11.3 s and 25 CPU seconds, and `baseline` 10.9 to 11.9 s. On
another of the same kind, 31b5fae took 4.5 to 5.9 s, but `baseline` also took only 6.6 to 9.5 s. So most of the
difference is the machine, and early writeback has no gain of its own on record. The second machine had
written the history twice before, and first writes on these machines are 2 to 6 times slower than later ones.

Ten times the slots took 9.9 times the CPU time, and 114 MiB against 68.
