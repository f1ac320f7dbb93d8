# K28: a repair, or a start without a summary, restores the whole unfinalized chain

The project's own measurements listed it: after 1,000,000 blocks without finality, the node is silent for 748 s. It is open. It costs time and no answer, and a chain that finalizes has about 100 blocks to restore.

No fix was built. These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| Repair from the last summary | The table in memory is ahead of the summary, and the API and the archiver read it meanwhile, so it cannot be set back. The summary also counts the damaged block or payload, and fork choice cannot forget one. |
| Keep two summaries | They share their runs, so most damage hits both. |
| Report from the newest blocks while the rest is restored | Old forks and votes can decide the head, so it could differ from the other nodes'. |

A start without a summary has to read every block: the summary is the only record of what they yield.

Expected to fail: `repair_reads_only_what_follows_the_summary`.
