# F880: One answer of one node ended a wallet command, or none did

**Found by** a model-labelled review, and an independent model-run test, `builder_exit_rerun_fails`.

**Cause.** The wallet had one node. An error at the start ended the command, and later transport errors were retried for ever. An exited builder had no index, so the rerun of its exit failed. `balance` printed the node's claim without a bootstrap, for an absent account and beyond the trust period (K114). `deposit` ignored its password (F773). An operation got 400 while the head was before an upgrade and the clock after it (F774).

**Fix.** The wallet asks its nodes in turn, and ends when each has refused three times in a row, or all have failed for an epoch and at least a minute. [The wallet's design](../wallet.md) lists each value that it takes. `balance` fails without a proof, and [beyond the trust period](K114-balance-beyond-the-trust-period.md). `deposit` encrypts and reads its keys with the password. That operation gets 503.

**Cost.** A refusal takes up to 8 s longer to end a command.

**Test.** `wallet::lying_nodes`, `wallet::nodes::tests`, `balance_fails_without_a_proof`, `deposit_encrypts_its_keys_with_the_password_and_a_rerun_reads_them`, `operation_gets_503_while_the_head_precedes_the_upgrade_of_the_clock`.

The first version timed an outage from any failure, so three paused nodes after a working one ended the command. An independent model-run test, `wallet_gives_up_beside_working_node`, found that. Only whole rounds without an answer count now.
