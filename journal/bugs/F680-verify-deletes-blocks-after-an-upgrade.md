# F680: `history verify` deleted every block since an upgrade (fixed)

A run of the manual's commands on an upgraded network found it. On an intact directory, the command reported each chunk of blocks since the upgrade as damaged, and invalidated it.
`history import` rejected the same blocks. No test had run an offline command across an upgrade.

**Cause.** The offline commands verify signatures with the configuration in `history/keys`. That was the JSON of the network file, which omits the schedule, so they used the domains of genesis.

**Its kind** is any way in which that file says less than the anchor needs. Reading the code showed three more:

| Case | Fix |
| --- | --- |
| The schedule is missing | The file has it |
| A node with an older chain directory and an edited network file rewrites the file from its older state | Only an anchor that is not older than the stored one writes it |
| A crash interrupts a rewrite, which leaves valid records with too few keys | A proven block or bid whose key is unknown is unchecked, and never invalid |
| The file is from before an upgrade | It also has the rules. Unless its schedule leads from those to the anchor's, the command refuses to start |

**Tests.** `history_across_an_upgrade_is_verified_exported_and_imported`, `older_anchor_does_not_replace_the_keys_file` and `audit_deletes_nothing_after_an_interrupted_rewrite_of_the_keys_file`.
