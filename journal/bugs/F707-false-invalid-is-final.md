# F707, K112: One false `INVALID` put a follower on another chain

The checks `full_client_disk_skips_valid_block` and `false_invalid_forks_execution_chain` found it. A follower with a briefly full disk skipped every later payload, and a building one finalized its own chain.

**Cause.** A rejection was stored as any other skip, and never revised.

**Fix.** Finality waits at a rejection until it is [settled](../false-invalid.md). Meanwhile the client is asked again, and `VALID` revises the chain.

**Cost.** An invalid payload is executed up to seven times, and every 16 slots while it is disputed. Builders that extend it delay `finalized` for as many slots as they win, and at the connector that wins all other slots
until its operator passes `--confirm-invalid`. The connector keeps the blocks since an unsettled rejection in memory, and fetches them again at a start.

**Tests.** `machine/tests/false_rejections.rs`. The seeded test's client rejects valid blocks.
