# F740: permitted exits ended finality and the leak (fixed in version 3)

An independent model-run test found it: with 30% absent, 14 of 28 voters exited, and the chain never finalized or leaked again.

**Cause.** An exited validator cannot vote, but still counted in the finalized total. The allowance of a quarter assumed that everybody else votes. No allowance is right, since validators can go offline after an exit is scheduled.

**Fix.** In [version 3](../majority-rule.md#exits), a validator loses its weight first, and goes on voting until neither recorded set counts it. The allowance and the steps for large validators are gone.

**Cost.** An exit takes 5 or 6 epochs where it took 5, and they earn nothing. A network that has halted under version 2 still needs an upgrade that lowers `majority_percent`.

**Tests.** `exits_beside_an_absent_minority_do_not_end_finality` and `exit_halts_a_majority_unless_it_waits_for_both_sets`. Both also show the halt under version 2.
