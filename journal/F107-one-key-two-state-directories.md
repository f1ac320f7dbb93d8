# F107: Two builders with one key counted the same payloads

An independent test of the builder found it. With separate state directories and equal lines, both exited with 0, and 5 of 8 payloads were in the chain.

**Cause.** Both derived their bid values from the builder index, and so signed the same bids. The lock covers a directory, and not the key.

**Fix.** With `--payloads`, the default values are random for each process, which also separates copies of a key on other machines. With
`--bid-value` or `--seed`, no field of a bid is free, so the key file is locked.

**Test.** `publishers_with_one_key_never_sign_the_same_bid` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 8 of 8 payloads.

**Open.** No lock reaches a copy of the key on another machine, so with `--bid-value` or `--seed` both still sign the same bids. A
nonce in the bid would change the chain's format, and was not tried. `copies_of_a_key_with_a_fixed_bid_value_never_sign_the_same_bid` is expected to fail.
