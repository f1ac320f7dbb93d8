# F641: A node awaited payloads that had expired everywhere (fixed)

`scenarios/damaged-files.toml` found it. A node with `--payload-retention 8192` lost half of every file in `history/`. Its history stayed incomplete, and it waited for 124 payloads from before that retention.

**Cause.** Without its seed a node keeps all that it has, since any of it may belong to its former share. Whatever it keeps is also repaired at any age. But those payloads preceded the first archived slot, so they were in no share, and every peer had deleted them.

**Fix.** A lost payload is required only if it is within the retention or can be in a share. The default retention has no limit here, so nothing changes under it.

**Test.** `lost_inherited_payload_is_required_only_within_the_retention_or_a_share`.
