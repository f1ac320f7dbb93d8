# F94: The light client relied on its servers' unproven configurations

An independent test of the fixes for F38 and K49 found three cases.

| Case | Fix |
| --- | --- |
| A server that had once been on another network was never used | Its configuration is requested again until it has the proven domain |
| One server's false slot duration caused 20 requests a second to another | The wait follows the clock of the server that has answered, and lasts at most 16 s |
| An honest node of another network was dropped as a forger | Its domain is compared with the proven one first |

**Tests.** `server_is_used_once_it_has_left_another_network` and `false_slot_duration_of_one_server_does_not_flood_another` in
`crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: 103 lines after the failover, 12 requests in 24 s, and no accusation.
