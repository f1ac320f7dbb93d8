# K10: with 500 ms slots, a heal between distant regions takes over two slots

An independent check of release 0.4.0 measured 2.3 to 3.2 slots after partitions of 70 slots on the reference links. The promise had then been narrowed to slots of 1 s.
It names 500 ms again, and **this bug is open**.

## Cause

A heal is a chain of round trips, and the reference links have up to 220 ms: the wait for a dial, two for the handshake and the hello, and at least one each for a status, the blocks and
their payloads. Two network cores 220 ms apart need 1.34 s for that with tiny responses and no CPU time. A trace of real processes showed further ones: the first request names only 32 blocks,
which the peer may all share, and then 2 payloads.

## Attempts

Both ran in the simulator with its slot set to 500 ms, on seeds 0 to 29 of `long-partition`.

| Change | Runs in which heads differ for over two slots |
| --- | --- |
| None | 27 |
| The first requests name 256 blocks and 64 payloads | 25 |
| Connections never time out, so a heal needs no handshake | 28 |
| Both | 25 |

Neither was kept: large first requests let a slow peer hold a class for longer, and dead connections would fill the peer table. The measure is also blunt. With both changes, heads differed
for over two slots in 7 of 8 runs without any fault, so at this slot length the simulator's worldwide links break the bound before any partition does.

Two more attempts ran on four processes with emulated data-centre links, 220 ms between the sides, and payloads of the default size. About 7 MB had to cross after each partition of 70 slots.

| Change | Heads equal after, slots |
| --- | --- |
| None | 7.3, 7.6, 7.6 |
| The smallest request grows with the round trip, here eightfold | 5.9, 5.9 |
| Also an initial congestion window of 2 MiB instead of 128 KiB | 4.7, 3.9 |

Round trips and not bandwidth thus limit the payloads too: requests stayed at 2 or 3 payloads, and a new connection's window doubles once in each. Neither change comes near two slots, and
the larger window would overflow home links, so neither was kept. The unchanged heal took 3.7 s, which is more than two slots of 1 s as well.

A fix would have to push a side's chain with the first packets of a connection, which is a new protocol. With 1 s slots, the same independent check measured at most 1.3 slots.

Expected to fail: `long_partition_between_distant_regions_heals_within_two_slots_of_500_ms` with tiny responses, and `long_partition_between_distant_regions_heals_within_two_slots_of_1_s` with 7 MB of payloads.
Both are in `crates/network/tests/virtual_links/connections.rs`.
