# F107: Two builders with one key counted the same payloads

An independent test of the builder found it. With separate state directories and equal lines, both exited with 0, and 5 of 8 payloads were in the chain.

**Cause.** Both signed the same bids, and a publisher counts each included bid that it has signed. The lock covers a directory, and not the key.

**Partial fix.** Signatures are deterministic, and the key, the slot, the branch and the content determine the envelope and every field of a bid but `value`.
A publisher therefore makes the last six digits of its default or seeded values a random nonce. With one `--seed`, one pair of processes in a million draws the same.
With `--bid-value`, the key file is locked.

**Tests.** `copies_of_a_key_with_one_seed_count_no_payload_twice` and `publishers_with_one_key_never_sign_the_same_bid` in `crates/cassowary/tests/api/publishing.rs` run the command.

**Open.** No lock reaches a copy of the key on another machine, so with one `--bid-value` both still sign the same bids.
`copies_of_a_key_with_a_fixed_bid_value_never_sign_the_same_bid` is expected to fail. An exact value leaves no bit of the chain's format free.
An independent test showed the same with one key file, if a publisher with another `--state-dir` starts while a killed one's bid is still valid. Skipping those slots was not tried.

| Option | Why it lost |
| --- | --- |
| The nonce in `--bid-value` too | Built and undone. On processes it gave 16 of 16 payloads, against 8. But an independent test showed `--bid-value 1` outbidding 1000 in 40 of 40 slots, which starves a builder in ordinary use |
| The value shifted left, with the nonce below it | Any publisher would outbid every other builder |
| A nonce in the seal, or a node that tells which process was first | The chain proves neither, and the builder believes no node |
