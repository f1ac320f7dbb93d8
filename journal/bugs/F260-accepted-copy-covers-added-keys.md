# F260: `keys accept-copy` can cover keys that were added to the copy

It was found by reading the fix of [F147](F147-moved-keys-are-own-evidence.md). The manual says that added keys still count as moved after `keys accept-copy`.

The command recognized an added key by its missing entry in the signing record. Any write of the running node creates that entry, as does the removal of another key. After that, the key looked like one whose record was lost,
and the command declared it recovered. It then counted as an intact signer, and could vote on a stale chain. The same held for a key that was removed and returned.

Each write now stores whether keys were added or removed, until their records are complete or recovered. That takes a trailer of 7 bytes after the stamp, which earlier releases ignore.
A third frame was tried first. It is unsafe, since files are not truncated: when the record's length changes by that of a stamp, one frame is read as the other.

Tests: `accepted_copy_covers_no_key_that_was_added_or_returned_before_a_write`, `an_addition_of_keys_is_stored_until_they_are_complete_whichever_write_fails`.
On processes, a stale copy that got 62 of 64 keys had them all slashed with release 0.5.1. With the fix it waited, and finality resumed after the heal.

Cost: one more `pwrite` for each write of such a record. An addition that only an earlier release has seen is not known.
