# F801: `--allocate` accepted a key that nobody can have (fixed)

An independent model-run test mistyped one digit of a BLS key. `genesis` and `upgrade schedule` succeeded, and the money would have been lost for good.

**Cause.** Only the wallet and the pool checked a recipient's key. **Fix.** Both commands check it too. A stored schedule is read as before. It costs nothing.

**Test.** `schedule_funds_the_builders_once_and_an_invalid_entry_changes_nothing`.
