# F107: Two builders with one key counted the same payloads

An independent test of the builder found it. With separate state directories and equal lines, both exited with 0, and 5 of 8 payloads were in the chain.

**Cause.** Both signed the same bids, and a publisher counts each included bid that it has signed. The lock covers a directory, and not the key.

**Fix.** Signatures are deterministic, and the key, the slot, the branch and the content determine the envelope and every field of a bid but `value`.
Each publisher therefore rounds its values up until their last six digits are its random nonce. That covers `--bid-value`, `--seed` and the library, and changes no format.

| Alternative | Why it lost |
| --- | --- |
| Random default values, and otherwise a lock of the key file | It was the first fix. No lock reaches a copy on another machine |
| A nonce in the seal, or a node that tells which process was first | The chain proves neither, and the builder believes no node |
| The value shifted left, with a longer nonce | Any publisher would outbid every other builder |

**Tests.** The four `copies_of_a_key_…` in `crates/cassowary/tests/api/publishing.rs`. Those with `--bid-value` and `--seed` fail without the fix.

**Rerun** on processes, under BLS with `--bid-value 5`: 16 of 16 payloads, against 8 before.

**Cost.** A publisher's bid is up to 999,999 Gwei above `--bid-value`, so closer values no longer rank publishers. Nothing is paid. One pair of processes in a million
draws the same nonce, and then has the bug.
