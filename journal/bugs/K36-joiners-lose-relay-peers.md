# K36: simulated joiners lost the peers that bring them blocks (not reproduced)

Known from a run of `simulate-join` with more hostile peers than joiners. Real processes never showed it.

The report had only the latencies of received blocks, so it could not show a missed one. It now counts them. Three runs with the attacks
`forge,trickle,unread-requests` and 300 chunks missed none:

| Joiners | Hostile peers | Followers | Holders | Seed | Missed blocks | p99 of a block at joiners during the join |
| --- | --- | --- | --- | --- | --- | --- |
| 60 | 80 | 8 | 1 | 0 | 0 | 210 ms |
| 60 | 80 | 8 | 1 | 1 | 0 | 222 ms |
| 150, a quarter without inbound connections | 200 | 20 | 2 | 0 | 0 | 244 ms |

Nothing else was changed. The full size of 300 joiners among 400 hostile peers was not run.
