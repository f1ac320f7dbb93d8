# F243: Two searches for headers gave 503 for blocks that the node served

An independent test of the clients found them.

| Request | Cause and fix |
| --- | --- |
| `headers?parent_root=` in verified history, before the node is current | It required a snapshot of the head. Without one, it now reads history alone |
| `headers?slot=` of an orphaned block in an unfinalized slot that the head's chain skips | That slot's 503 preceded the search of other branches. It now follows only an empty result |

The test also named `states/{state_root}/root`. No index has state roots, and the answer would repeat the request, so the manual now says that older states are named by slot.

**Tests.** `verified_child_is_found_before_the_node_is_current` and `orphaned_block_is_listed_in_a_slot_that_the_head_skips` in `crates/cassowary/tests/api`.

**Rerun** on processes: both requests got 200. There is no cost.
