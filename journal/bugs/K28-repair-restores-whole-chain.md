# K28: a repair, or a start without a summary, restores the whole unfinalized chain

The project's own measurements listed it: after 1,000,000 blocks without finality, the node is silent for 748 s. It costs time and no answer, and a chain that finalizes has about 100 blocks to restore.

## Fix for damage after the summary

The runs change only when a summary is written, so the table in memory is the newest summary plus its changed entries. A repair now drops those entries from the chain's columns, and replays the blocks and payloads that the
store's columns have gained. The API and the archiver go on reading the store's columns. This covers a damaged payload of the head, and damaged new blocks at a start. A [damaged page](K27-node-exits-on-damage.md) no longer costs a start its summary either.

Tests: `repair_reads_only_what_follows_the_summary`, `repair_uses_the_summary_unless_it_covers_a_damaged_block`, `repair_undoes_an_unfolding_that_followed_the_summary`. The last two compare the result with a start without a summary. On processes with about 2,080 unfinalized blocks, the repair of the head's payload replayed 28, and 312 in release 0.5.0.

The first test was wrong as an expected failure: it allowed 2,068 disk calls, one for each block, and a start from an intact summary needs 2,315. The repair there fell from about 4,800 calls to 2,284. The test now keeps its rule on a chain of 6,164 blocks.

## Fix for damage that the summary covers

**A block** is read from the log's second copy, and needs no repair.

**A payload** no longer discards the summary. If no child builds on it, the restored fork choice forgets it, which gives the result of a start without a summary. Otherwise it stays counted while sync fetches it again, exactly as in the running node
before the repair. Disconnecting its descendants would have meant reading them all, and would have taken the head back to an old block for no gain. The old test required that result too, and now requires the head of the running node.

Tests: `repair_of_a_payload_that_the_summary_covers_uses_the_summary`, `repair_of_the_payload_of_a_head_that_the_summary_covers_uses_the_summary`.

**The summary** has two copies. Test: `start_reads_only_what_follows_an_intact_summary`.

## What remains

The whole unfinalized chain is restored if both copies of the summary, of a page, or of a block that the restore needs are lost, and once after a release changes the summary's format. Nothing else then holds what the replay derives.
