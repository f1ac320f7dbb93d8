# K37: `keys install` claims that used keys have never signed

It was reasoned from the documents, which only warned. The command always wrote a complete record with no signature, so the keys skipped the two epochs in which a node observes keys without a record.

After genesis, it now writes a record that covers no key and counts as a copy. Before genesis nothing can have been signed.

Test: `keys_that_are_installed_after_genesis_have_no_signing_record`. Cost: a party that installs its keys late waits for two whole epochs.
