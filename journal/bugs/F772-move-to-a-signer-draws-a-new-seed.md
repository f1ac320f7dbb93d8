# F772: A move to a signer drew a new seed for the share (fixed)

An independent model-run test found it (`move_to_signer_draws_new_share_seed`). A restore of `validator_keys.json` alone did the same.

**Cause.** The seed belonged to the `node_key`, and both steps create a new one.

**Fix.** It belongs to the node and its set of validators, and is replaced only if both differ. The loss bound needs independent seeds only for distinct stake.
Half of the 32 stored bytes now hash the set, so the file's format is unchanged. One validator as the witness was rejected: each clone that took that key would keep the seed.

**Cost.** A directory of 0.6.0 has no such hash until it has run once under its old `node_key`.

**Test.** `copy_of_a_directory_gets_its_own_seed_only_with_other_stake`.
