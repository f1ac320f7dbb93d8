# K114: `wallet balance` answered from an expired root

**Found by** a model-labelled review. Beyond the trust period, the command warned, printed a balance and exited with 0. Validators that have withdrawn can forge that chain.

**Cause.** It was exempt for convenience: a wallet that has waited for a withdrawal is always beyond the trust period.

**Fix.** It refuses, as every other command does.

**Cost.** A wallet that was idle for that long needs a recent `--trusted-root`, or `--accept-old-checkpoint`.

**Test.** `balance_beyond_the_trust_period_needs_a_recent_root_or_the_override`.
