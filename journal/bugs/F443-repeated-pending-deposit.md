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

## A second deposit of one owner exited with 0

That proof covers the owner only. A hostile proposer could include the same owner's second deposit of a key, with another `--stake` or `--amount`.

**Fix.** The wallet signs no second deposit. Its state file names a new key before the key file exists, and then each request that deposits it. Another request is signed only with the nonces of the earlier ones, so at most one takes effect. Keys that the file does not know are deposited only with nonce 0.
A proof of the stake lost, because a builder's balance changes with its first bid.

**Cost.** Without its state file, or after another operation has taken a refused deposit's nonce, a deposit needs new keys.

**Tests.** `validator_key_gets_no_second_deposit`, `builder_key_gets_no_second_deposit`.
