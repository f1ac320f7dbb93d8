# Pushing one machine until it breaks

Every run had BLS and four reserved cores of a busy host, whose speed varied by a factor of 1.6 between runs. Each row is one run unless it says otherwise. Most builds were of the dev profile.
The runs with 2,030,000 registered validators started on a history of chain version 2, and upgraded to version 3 in slot 32. The others had version 3 throughout. **No run lost data or gave a wrong answer, and none exceeded a memory limit.**

| Load | How far it held | What broke |
| --- | --- | --- |
| 100 joiners in one slot, one holder on a home link, checkpoints up to 64 epochs old, 32,768 validators | No ban. The holder peaked at 81 MiB and took 3% of a core | The cores: the joiners took 3.7 of them, and block to head had a p99 of 2.4 s. After 170 s, 20 joiners had a head with bbe4e4de, and 45 with 42e3dc51. The holder's own limit was not reached |
| 10 MiB in every slot of 6 s, 12 nodes of which 8 are at home, one down for 6 slots | All 30 payloads were voted present. Reveal to full head had a p99 of 542 ms, and home nodes peaked at 109 MiB. The restart took 9.7 s | Nothing |
| 1,000 transfers, 1,024 deposits and 20,000 exits, while a fifth of 300,000 validators votes on both sides of four partitions; 2 s slots | 54,044 validators were slashed, and all 1,036 operations were included, 194 after a reorganization. Heals took at most 0.65 slots. The follower peaked at 117 MiB | Nothing |
| A slashing of 526 KB in each of 540 blocks | The follower peaked at 129 MiB | [F764](bugs/F764-large-blocks-exceed-memory-limit.md), in two more places that reading found |
| 2,030,000 registered, 51,000 exits, a partition and the upgrade | The follower peaked at 295 of 507 MiB | [F950](bugs/F950-start-states-stay-in-memory.md) |
| That registry; a fifth of the stake floods equivocations, old votes and stale forks at once; 2 s slots, a tenth with 10 MiB; two runs | Votes stayed on time. The follower peaked at 396 and 415 MiB | Its CPU time was 400 and 456 ms a slot, against 75 to 150 without floods: [F560](bugs/F560-floods-that-double-cpu-time.md) |
| That registry; two fifths stop finality and flood forks and votes | With slots of 3 s, votes stayed on time, and the follower peaked at 391 MiB. With 1 s, it peaked at 427 | With 1 s, 8 to 9% of the votes were late: [F951](bugs/F951-fork-work-delays-votes-of-a-large-registry.md) |
| That registry; seven floods of peers and clients, and 4,000 light clients | With slots of 4 s and two validator nodes, votes stayed on time. The server peaked at 393 MiB, and at 405 with slots of 2 s | With 2 s and a million keys on one node, 5 of its 66 votes were late. Seven flooders shared its cores, and the cause was not traced. The server took 1.4 to 1.7 s of CPU time a slot |
| A heal after 128 slots of 500 ms, six nodes | 1.4, 1.6 and 2.9 slots, against 2.0 and 2.5 with bbe4e4de | [K22](bugs/K22-heal-at-24-nodes-a-core.md#a-profile-under-version-3) |
| A heal after 384 slots of 200 ms around large activations, 14 nodes of two networks | 32 slots under version 2, and 30 under version 3 | K22 |

## The floods' CPU time at that size

A profile of the follower under the three signed floods was flat. It imported four blocks a slot and replayed thirteen. Applying blocks took 14%, hashing slashings 6%, epoch transitions 10%, the network thread 18% and the verification thread 9%.
Those runs lasted 84 and 100 slots, so the fork budget's initial 256 blocks were most of their 300 fork blocks.

## Not tried

- [K40](bugs/K40-old-forks-grow-memory.md) and F560, beyond that profile.
- Floods of connections and of retrying clients at that size.
- Enough cores for one holder's uplink to become the limit.
