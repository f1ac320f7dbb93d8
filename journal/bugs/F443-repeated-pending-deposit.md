# F443: A deposit that was refunded was reported as a success

`wallet deposit` was stopped while its deposit was included but not finalized, and rerun on the same keys with another `--stake`. It exited with 0, but the chain refunded the second deposit, and the validators had the first stake.

**Cause.** The pool looked for a repeated key in the registry, but not in the deposit queue.

**Fix.** It also refuses a key of the sender's own pending deposits. Another owner's do not count, since a block can include anybody's key with an invalid proof.

**Limit.** The wallet proves only the inclusion. A node that skips this check can still have such a deposit included, which costs the fees.

**Test.** `pool_refuses_a_key_that_the_senders_pending_deposit_has`.
