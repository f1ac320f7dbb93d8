# F852: a key that had moved without `--remove` moved again

Found by an independent model-run test of [F720](F720-second-key-move.md)'s fix. A later export of the whole directory gave the key to a third node, which was slashed while the second was cut off.

The export took keys in the state `Exported`, because a rerun after a kill needs them. `move.json` now lists each key before the record marks it, so a rerun is an export to a directory that lists the key. Any other export of all keys skips it. One that names it writes a keystore that no import takes, so that `--remove` loses nothing.

Cost: if the files of a move are lost before their import, the operator deletes the new `move.json`.

Test: `a_key_that_has_moved_without_its_removal_moves_no_second_time`.
