# F86: `--upload-limit` throttled the heal of a partition

Found by an independent test of the core. With `--upload-limit 0.1` on the majority's node, heads were equal 8 slots after a
partition of 160 slots had healed, and 0.2 slots after it without the option.

**Cause.** A node that is behind its peer's finality asks for finalized blocks. The history channel serves those, under the limit.

**Two partial fixes** exempted a peer by who it was: an identity's first 4 MiB, and then as many bytes as it had missed after its connection timed out. A server that had never met
the peer, or was cut off with it, could not tell it from a joiner: it caught up in 32 s, and in 8 s without the limit.

**Fix.** The exemption follows what is asked for. Finalized blocks of the last 2,048 epochs bypass the limit for every peer, and older ones wait for it, so no honest peer fetches
the whole history past the limit. A hostile one can repeat requests for recent blocks, as it always could for unfinalized payloads. The accounting of missed blocks is deleted.

Tests: `upload_limit_does_not_delay_a_long_catch_up` and `checkpoints_and_old_finalized_blocks_wait_for_the_upload_limit` in `cassowary-network`, and
`only_old_finalized_blocks_wait_for_the_upload_limit` in `cassowary-protocol`.
