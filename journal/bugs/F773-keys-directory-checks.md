# F773 and F715: commands skipped the checks of the keys directory, and migrated it

Found by a model's review and by `offline_commands_migrate_previous_release`. `keys import` accepted a directory that had lost its key file, so its node started with 1 of 33 keys. `keys export --interchange` locked release 0.5.3 out. A refused start had also marked every key as removed.

There were two ways to open the directory, and both wrote before they checked. `CheckedKeys::open` now has every check and changes no data, and `into_store` writes. Commands refuse a directory that needs a migration. An import may replace a lost key file only if it has all keys of the record.

Cost: a history can be exported from 0.5.3 only after the new node's first start.

Tests: `a_directory_that_has_lost_its_key_file_takes_only_an_import_of_all_its_keys`, `offline_commands_and_a_refused_start_leave_a_directory_of_release_0_5_3_unchanged`.
