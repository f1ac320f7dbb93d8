# F1052: A packed publisher waited for ever for a deleted payload

**Found by** an independent model-run test, `packed_publisher_waits_for_deleted_payloads`. With an intact directory of 0.6.0, `--pack` never bid if the nodes had deleted an old payload of the key.

**Cause.** The [search for an earlier run](F660-publisher-with-an-old-state-directory.md#a-lost-directory) took that directory for a new one, fetched each payload of the key, and retried every error.

**Fix.** A directory of 0.6.0 searches only from its stored root on, which still covers a restored backup. A root that a later release stores has a mark, so removing the other files does not shorten the search.
The publisher exits with an error that names `--first-slot` if every node answers 410 for a payload, or after 128 rounds in which nodes supply its block but not the payload. Progress is logged only after a success.

**Cost.** A new directory of a key with deleted payloads needs `--first-slot` for `--pack`. A directory of 0.6.0 does not refuse an input from before its last run, as in that release.

**Test.** `deleted_payload_ends_the_search_unless_the_directory_is_of_release_0_6_0`. No test covers the 128 rounds.
