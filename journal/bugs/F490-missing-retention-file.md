# F490: A missing retention file deleted an archive (fixed)

An independent test of the shares found it. A node had been started once with `--payload-retention all`. Without `history/retention`, its next start
logged no warning, and deleted 284 of 320 payload segments beside two holders. A damaged file kept the stored payloads, but also ended `all`.

**Cause.** The payload retention had one copy, and an absent file meant `auto`.

**Fix.** Both copies of the share policy have the payload retention. The file only serves a directory that has lost them ([F491](F491-lost-seed-lowers-block-retention.md)).
Treating an absent file as damaged would have kept the stored payloads, and still deleted the later ones.

**Test.** `payload_retention_survives_a_missing_or_damaged_retention_file` in `cassowary-storage`.
