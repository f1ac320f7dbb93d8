# F853: a refused import made a directory forget its lost keys

Found by an independent model-run test of [F773](F773-keys-directory-checks.md)'s fix. After a refused import, another one restored 1 of 33 lost keys with exit code 0. The refusal itself was wrong, since `move.json` named that directory.

Opening the record for writing had marked the absent keys as removed. While the key file is absent, only the import's own write now changes the record, and a lost key counts as still there. Cost: none.

Test: `a_refused_import_keeps_the_lost_keys_listed_and_the_files_of_their_move_restore_them`.
