# F266: a node without validators counts as a copy after a downgrade to 0.3.0 and back

An independent test of the fix of [F202](F202-rollback-without-a-trace.md) found it. No release has the bug.

Release 0.3.0 rewrites the record and leaves `last_current`. A record without any signature then looked older than that file, and written later. The rule now applies only to a record with a signature.

Test: `record_without_validators_stays_an_original_after_a_downgrade`.
