# F443: A deposit that was refunded was reported as a success

`wallet deposit` was stopped while its deposit was included but not finalized, and rerun on the same keys with another `--stake`. It exited with 0, but the chain refunded the second deposit, and the validators had the first stake.

**Cause.** The pool looked for a repeated key in the registry, but not in the deposit queue.

**Fix.** It also refuses a key of the sender's own pending deposits. Another owner's do not count, since a block can include anybody's key with an invalid proof.

**Test.** `pool_refuses_a_key_that_the_senders_pending_deposit_has`.

## A refunded deposit exited with 0

**Found by** an independent model-run test, `deposit_of_second_owner_is_refunded_after_success`. Two accounts deposited the keys of one directory.

**Cause.** The wallet proved that a finalized block includes the deposit. The epoch that processes it refunds a key that is already registered.

**Fix.** `deposit` and `register-builder` wait for a `RegistrationProof` of each key against a finalized state, and fail unless it names their account.

**Cost.** They return about three epochs later, and need a node of 0.7.0.

**Test.** `deposit_fails_if_another_account_has_registered_its_key_first`, `proof_binds_the_role_the_key_the_index_and_the_owner`.

**Limit.** The proof covers the owner, not the stake. A hostile proposer can include the same owner's second deposit of a key, with another `--stake`, which then costs its fee and exits with 0.
