# F1054: A restored directory repeated the messages that 0.6.0 published after the backup

**Found by** an independent model-run test, `restored_backup_repeats_payloads_of_0_6_0`. Release 0.6.0 published more of a log after a backup. The backup was restored, and this release repeated those lines, with exit code 0.

**Cause.** The [check for a restore](F660-publisher-with-an-old-state-directory.md) looks for the directory's nonce, but each process of 0.6.0 drew its own. The input was not new, so nothing searched for the key's other payloads.

**Fix.** The upgrade writes the stored root's slot and the open bids of all inputs into each begun input's file. Before its first bid, that input searches from there, and refuses any included payload of the key without a record or the nonce. `--first-slot` skips slots.
The file keeps both values until the search has passed, since a run that is refused or killed still moves the root and settles bids. Release 0.5.3 stores no root, so its search starts at the input's oldest open bid.

**Cost.** One search for each begun input, which waits for an attested block. An intact directory needs `--first-slot` once for each such input if another directory has used its key since. One of 0.5.3 also needs it if it finalized another input after that open bid.

**What remains, as F1055.** A backup without a stored root and without an open bid, as 0.5.3 leaves it after a run with `--keep-progress`, has no slot to search from, and still repeats what that release published later.
A search of the whole chain would find the input's own finalized payloads, and refuse every such intact directory. Comparing the key's payloads with the input's next message could tell most of them apart. That was not tried, for lack of time.

An independent model-run test of this fix found three more cases on processes, which are open and which the expected failure does not cover:

- Such a backup also repeats what this release has published since. It has no stream ID, so each restore draws another nonce.
- A backup of 0.5.3 with open bids repeats messages if it is extracted over a newer directory, whose later root then bounds the search. Taking the lower of both slots for a file of format version 1 should fix it.
- An intact directory of 0.6.0 that two keys use is refused once the second key has published a new input, since `lacks_nonce` ignores the key. Nothing is lost.

**Tests.** `backup_of_release_0_6_0_is_refused_after_that_release_has_published_more`, `directory_of_release_0_6_0_with_a_shared_key_needs_first_slot_once`, and for F1055 `backup_without_a_root_or_an_open_bid_repeats_payloads_of_its_release`.
On real processes, intact directories continued without an option after kills of 0.6.0, of 0.5.3 and of the first upgraded runs, and a backup of 0.5.3 with open bids was refused.
