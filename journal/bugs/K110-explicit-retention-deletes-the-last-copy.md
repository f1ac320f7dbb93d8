# K110: An explicit retention deleted segments that nobody had promised (fixed)

The project's own records named it as a limit. A model's review ranked it as a bug.

**Cause.** A number in `--payload-retention` or `--block-retention` deleted everything older outside the share, and the `node.toml` of release 0.5.3 has one. Where the stake kept less than its share, that deleted the last copy.

**The first fix** made payloads wait for the promise of two thirds of their segment's slots. It excepted the start that lowers an option, the disk reserve, blocks, and the slots before the first archived one, as the remedies for a full disk.

**Fix.** No plain value deletes without a promise. The prefix `force:` does, and the directory stores it with its retention, so that offline commands see the same policy.

- The start that lowers an option reads the promises from the stored blocks before its first write, so it still frees a full disk.
- A staker's own blocks are part of that promise. With all the stake, it would release everything to itself. A directory that has had stake therefore refuses a lower share without the prefix.
- After the loss of a seed, the promise may be the directory's own as well. Only the prefix therefore releases what was stored under another seed, also in a copy. A generated history has had no seed, so its first start needs none.
- The warning about a lowered option now needs the prefix and a stored history. A new node used to log it.

| Option | Verdict |
| --- | --- |
| A number also needs two announcers, like `auto` | Less code, but a node with a full disk cannot start to ask them |
| A flag beside the three options | If it is not stored, the next start takes a deleted payload for damage. If it is, it outlives the value that it was meant for |

**Cost.** Under chain version 1 a number deletes nothing, and the start says so. The start that lowers an option decodes the blocks of every segment that it may delete.

**What remains.** A damaged payload from before the first archived slot and outside a number is not fetched again: no share has it, so the node might never report `complete`.

**Tests.** `numbers_delete_nothing_without_a_promise_unless_they_are_forced`, `lowered_options_free_only_promised_segments_before_their_first_write`, `staker_lowers_its_share_only_by_force`, `history_of_a_lost_seed_is_deleted_only_by_force`, `explicit_retention_keeps_unpromised_payloads_also_at_the_reserve`.
On processes: `only_a_forced_option_warns_of_a_deletion_and_lowers_the_share_of_a_staker`.
