# F206: a restart locks validators out by a source that they never signed

An independent test of the core restarted the survivors of [F169](F169-finality-of-unconnected-block.md)'s fault. All their keys stayed in `source_too_low`, so the leak could not restore finality.

A start forbids sources below the justified checkpoint of fork choice, since a rollback can hide such votes. Fork choice had restarted from the adopted finalized checkpoint, which no connected block justified, so no vote could ever have that source.
That checkpoint now counts only if it is after the finalized one. The limits of a quick restart use the same function, so they still bound every hidden source.

Test: `restart_beside_finality_without_payloads_locks_no_validator_out`. In the rerun on processes, all 32 remaining validators voted. A bound that an earlier release has already stored stays.
