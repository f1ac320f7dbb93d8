# F710: `share_complete` ignored imported keys until the next finalization (fixed)

An independent model-run test found it (`share_complete_after_key_import`): a successor reported `share_complete` with all validators and the share 1/64. Its predecessor was retired, and old payloads were on no node.

**Cause.** The history service learned the keys, also a signer's, only with a finalized anchor. The job that archived that anchor also ran before the one that raised the share, so an explicit retention deleted under the old share.

**Fix.** The head loop reports the keys in every step, before it publishes the status. A change clears `is_stake_covered` at once, and so does a running Keymanager task, which answers before the next step.
Every job applies the newest `ShareUpdate` under the store's lock before it deletes. `share_complete` is also false without the signer, and with an explicit share below that of the stake. The metric now comes from the status.

**Cost.** A staker with a low `--history-share` never reports `share_complete`. A signer's import reaches its nodes one message later, so the status must also count the validators.

**Tests.** `share_follows_new_keys_without_a_finalization`, `share_is_incomplete_below_the_stake_and_while_the_keys_are_unknown`, `first_finalization_after_a_key_import_deletes_nothing_of_the_new_share`.
