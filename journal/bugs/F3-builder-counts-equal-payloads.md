# F3: The builder counted the equal payloads of others as its own

An independent test of the clients found it. Two builders with equal lines, or one with empty lines, exited with 0 while up to half of
their payloads were not in the chain.

**Cause.** The queue identified a payload by its hash, which covers the content, the slot and the parent, but not the builder. A proposer's
own payload is empty.

**Fix.** The queue records the root of each bid that it signs, with the payload's index. A branch's count comes from the newest recorded bid
whose payload the branch includes, in blocks that are checked against their roots. Adding `builder_index` to the hash is not enough: two forks
with different counts can have the same payload hash.

**Test.** `equal_payload_of_another_builder_is_not_counted` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 20 of 20 payloads for each of two builders with equal lines, and 30 of 30 with empty lines.
