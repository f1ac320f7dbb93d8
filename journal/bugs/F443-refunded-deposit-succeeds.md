# F443: A refunded deposit exited with 0

**Found by** an independent model-run test, `deposit_of_second_owner_is_refunded_after_success`. Two accounts deposited the keys of one directory.

**Cause.** The wallet proved that a finalized block includes the deposit. The epoch that processes it refunds a key that is already registered.

**Fix.** `deposit` and `register-builder` wait for a `RegistrationProof` of each key against a finalized state, and fail unless it names their account.

**Cost.** They return about three epochs later, and need a node of 0.7.0.

**Test.** `deposit_fails_if_another_account_has_registered_its_key_first`, `proof_binds_the_role_the_key_the_index_and_the_owner`.
