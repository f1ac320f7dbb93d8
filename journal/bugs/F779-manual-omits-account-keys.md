# F779: the manual did not say to back up an account key, and contradicted itself

An independent model-run reading found it. `operating.md` and `staking.md` now say so. The same reading listed twelve contradictions between pages.

| Contradiction | Resolution |
| --- | --- |
| Finality never falls, beside limits that let it | [K70](K70-lost-finalizing-block.md), [K60](K60-best-update-names-lower-finality.md) and the other entries of those limits. The changelog names the condition |
| Verified history stays, but a distant checkpoint withheld it | The node waits: [K18](K18-verified-slots-after-distant-checkpoint.md) |
| No peer causes unbounded memory | [K40](K40-old-forks-grow-memory.md) |
| Slots of 500 ms are allowed, and heals fail at 1 s | [K10](K10-heal-with-short-slots.md). The limits name it |
| A light client trusts no server, but took their clock under version 1 | It needs the network file: [K120](K120-root-of-version-1.md) |
| Peers can replace a data directory | The text misdescribed: not the last copy of a share |
| Every node answers for every payload | The same: not for those before all shares |
| 404 for a pending deposit | The same: absence is of the requested state, as in the Beacon API |
| 10 KB of memory a period | The same: a backfill's measured peak grows by 30 KB |
| A restart loses no vote; moved validators vote from the next epoch; a duplicate stops alone; a restart waits for half of the stake | The same: each now has its condition |
