# K112 to K141: cases from the records of release 0.6.0 that have no entry of their own

A model's reading of the project's records listed them.

| ID | Case | State |
| --- | --- | --- |
| K112 | A false `INVALID` forked the execution chain | Fixed: [F707](F707-false-invalid-is-final.md), [F870](F870-undisputed-false-invalid.md) |
| K115 | Peaks above the memory limit with 2,000,000 validators | Fixed: [F683](F683-joiner-exceeds-its-memory-limit.md), [F950](F950-start-states-stay-in-memory.md). The floods [ran at that size](../pushing-the-limits.md) |
| K116 | Under the busy load, payloads of 10 MiB never became full heads on most nodes | The hosts' [shared queue](../shared-queues.md#what-stands-in-the-way) cannot carry them. Twelve nodes with their own links [take one in every slot](../pushing-the-limits.md). The busy load was not run again |
| K121 | Until `set-owner`, a validator key of version 1 can take its stake | No fix exists: that key is the only credential that version 1 stores, so its thief and its holder send the same message. [New networks have owners](F722-launch-without-owners.md) |
| K122 | The overrides can revert finality or slash | Each replaces evidence that the node cannot get, so it cannot check the operator either. Without them, a network that has lost half of its stake could not resume |
| K123 | The APIs have no TLS or quota | Not attempted; a proxy supplies them. A keystore's memory is [F961](F961-keystore-exceeds-the-memory-limit.md) |
| K124 | Withholding is free under version 1, and in a light committee's slot | Not attempted. [paid-bids.md](../paid-bids.md) has the reason for the average committee |
| K130 | The tests of limits assumed that a node must continue | The entry of each remaining limit has the promise that a wait breaks, or the attempt |
| K136 | Production scenarios were lightened to fit the disks | Not restored |
| K138 | 17 checks had passed only on a rerun | `signing_record_loss`, `network_outage`, `floods/requests` and `old_payload_from_any_node` have since passed at their first attempt. `signing_record_loss` also failed on saturated cores, before and after a change. The other 13 were not identified |
| K139 | An independent checker had been widened, and left promises unchecked | A later one checked 2.3 million answers of 12 runs without a loss or a wrong answer. It covers 16 of 133 promises wholly, and 65 in part. Its bound for a heal is 2 s, which is looser than the promise in short slots |
| K140 | Fixes without an independent check or a test | Not reviewed one by one |
| K141 | Runs that had been left out | geth, reth, a CPU without AVX-512 and `power-loss/no-fsync` are still not run |
