# F268: a node of release 0.3.0 whose keys were removed counts as a copy after the upgrade

An independent test of the fix of [F202](F202-rollback-without-a-trace.md) found it. No release has the bug.

The node kept rewriting its record for the finality floor, over two epochs after its last signature, which looked like a restore. That rule now applies only to a directory with keys.

Test: `record_of_release_0_3_0_may_be_written_long_after_its_last_signature_only_without_keys`.
