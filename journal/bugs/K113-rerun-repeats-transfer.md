# K113: A rerun paid a transfer twice

**Found by** an independent model-run test, `crash_before_exit_repeats_transfer`, which kills the command at its exit.

**Cause.** A finished transfer removed its record, so that it could be made again. A state file that was restored or lost had the same effect, since the nonce came from the node.

**Fix.** The record stays, and an equal payment is refused unless `--nonce` names it as new. A payment takes its nonce from the state file, and is refused if the account is further.

**Cost.** A repeated payment, and the first after operations from elsewhere, need `--nonce`. The file keeps about 120 bytes for each distinct payment. A file of 0.6.0 has no nonces, so its first payment needs `--nonce` too. The first version took the node's nonce for such a file, and an independent model-run test, `restored_state_file_of_0_6_0_pays_twice`, paid twice after restoring one.

**Test.** `transfer_succeeds_only_after_finality_and_a_rerun_after_a_kill_pays_nothing_more`, `restored_or_lost_state_file_repeats_no_payment`.
