# F720: a second move of keys copied the key of the first

Found by `second_key_move_gets_slashed`. The manual's two commands, used twice with the same file names, gave a third node the first move's key. Two nodes then proposed, and the validator was slashed.

The files of a move outlived it, and nothing recorded that they had been used. The export added to them, the import took all of them, and a history of any age replaced the search for duplicates.

Refusing the second export is not enough: a pasted script runs the import anyway, which then installs the first key. Nor is the age of the history, since both moves of the check are in one epoch. So each step now leaves a key in at most one place:

- An export of keystores and histories first marks its keys `Exported` in the record. They sign there only after an import, so a forgotten `--remove` or a kill is harmless. A longer observation at the source was rejected, because for some pair of start times both observations end together.
- The export refuses a directory with another key's keystore.
- The import writes its directory into `move.json` beside the keystores before it stores a key, and refuses a key that another import has taken. Deleting the keystores instead would destroy what can be the only backup.
- A history replaces the observation only if its last vote is at most two epochs old, at the import and at the start, and if its exporter's record was complete. That covers copies of the files, and the Keymanager API.

Cost: a move that takes over two epochs, or follows a reboot of the source, loses two more epochs of votes. An export of keystores with `--interchange` is no longer a backup. Two imports from separate copies of the files, within two epochs, remain K7.

Tests: `no_use_of_the_files_of_a_move_puts_a_key_in_two_directories`, `an_exported_key_signs_only_after_an_import`, `only_a_recent_and_complete_history_replaces_the_observation`, `key_with_an_old_history_signs_nothing_beside_the_node_that_has_it`.
