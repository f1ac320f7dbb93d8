# F145: `keys accept-copy` accepts a directory that is no keys directory

An independent test of the operator's tools gave it the parent of a keys directory. It reported success and created a record there, because a missing record counts as a copy.

`keys accept-copy` and `keys downgrade` now refuse a directory with neither `validator_keys.json` nor `signing_record.0`.

Test: `key_commands_refuse_the_parent_of_a_keys_directory`, which runs the program.
