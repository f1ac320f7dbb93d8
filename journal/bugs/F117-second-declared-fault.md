# F117: `devnet` failed a second declared fault of a node that a script had restarted

An independent test of the fix for F75 found it.

**Cause.** The launcher sees only that such a node stops answering. The checker matched that with declared kills, but not with pauses, and took
only an exit as the effect of a kill.

**Fix.** That silence matches a declared pause too, and shows that a declared kill took effect.

**Test.** `declared_fault_of_a_node_that_a_script_has_restarted_is_expected` in `crates/testnet/src/checker/tests/`.

**Rerun** on processes: exit code 0, for the kill and for the pause.
