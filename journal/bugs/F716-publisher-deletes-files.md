# F716: A publisher deleted a user's files

**Found by** an independent model-run test, `publisher_deletes_files_named_spool`. With the input's directory as `--state-dir`, each start deleted every `spool-*` file, its own input included.

**Cause.** The spool removed by prefix. Likewise, a user's file named `trusted-root` was replaced.

**Fix.** Segments are `.cassowary-spool-N`, and only names with that prefix and a number are removed. A stricter match of the old name would still delete `spool-2024`. A `trusted-root` that cannot be read is never written.

**Cost.** The `spool-N` files of a crashed process of 0.6.0 stay until the user removes them.

**Tests.** `start_and_end_remove_only_segments`, `file_of_the_user_is_not_replaced`.
