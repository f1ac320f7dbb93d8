# F253: A rejoin from a checkpoint deleted payloads that the chain includes

An independent test of the history found it. A node with `--payload-retention all` stopped, and restarted 8,400 slots later with a correct `--checkpoint`. It lost the 70 payloads after its own finality, which its peers had pruned by then. After a stall of finality it lost 570 of 633. 0.4.0 does the same.

**Cause.** The new anchor has no stored parent, so the chain store dropped all its blocks and payloads. The history had only those before the old anchor.

**Fix.** Before such a jump, the retained payloads are copied to the history and committed, and backfill fetches their chunks at any `--history-slots`. None is served before its chunk shows that it is included. Each arriving chunk withdraws the payloads of other blocks, now also where it extends a stored prefix, and that no longer counts as damage.

The history holds one payload for each slot. Where two stored forks both have one, and the checkpoint is too distant to tell which is on its chain, that of the fork with the newest block stays.

**Test.** `rejoin_keeps_the_unfinalized_payloads_that_peers_have_pruned`.

**Rerun** on processes: none of 325 payloads was lost, and none of 581 after a stall.

**Cost.** The start takes the time and the disk space of one copy of those payloads, and [fails without it](F257-failed-copy-fills-the-disk.md).
