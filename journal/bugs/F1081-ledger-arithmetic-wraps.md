# F1081: a release build let the ledger's arithmetic wrap (fixed)

A model-labelled review of the code found it. Tests panic on an overflow, but a release would have continued with a wrong balance. No reachable overflow is known, so no test shows one.

**Fix.** `state/src/ledger/` and the transition's files for operations, payments, deposits, exits, churn, slashings, withdrawals and upgrades deny `clippy::arithmetic_side_effects`. They use `strict_add` and its kin, which stop the node. Saturation would have broken the supply silently. `Supply::is_conserved` adds in 128 bits, since a client can give it a server's numbers. Rewards and the majority rule do not deny the lint, and it does not see `Iterator::sum`.

Debug builds also assert the operation pool's invariant after each insertion and each `prune`, and after a `prune` that its totals equal its queues.

**Cost.** One predictable branch for each operation. It was not measured.
