# F107: Two builders with one key counted the same payloads

An independent test of the builder found it. With separate state directories and equal lines, both exited with 0, and 5 of 8 payloads were in the chain.

**Cause.** Both signed the same bids, and a publisher counts each included bid that it has signed. The lock covers a directory, and not the key.

**Partial fix.** Signatures are deterministic, and the key, the slot, the branch and the content determine the envelope and every field of a bid but `value`.
A publisher therefore makes the last six digits of its default or seeded values a random nonce. With one `--seed`, one pair of processes in a million draws the same.
With `--bid-value`, the key file is locked, and an abstract Unix socket, named by a hash of the key and the value, excludes a copy on the same machine.

Another independent test killed a publisher after its bid, and started one with another `--state-dir`, which signed the same bid. A bid outlives the lock by up to
a slot, so a new holder now signs none for one slot. It still reveals its own earlier bids. On processes, that case gave two payloads, against one. Cost: one slot at each start with `--bid-value`.

That wait failed if the clock stepped back between the two holders, as a reading of the code showed. A new holder therefore also awaits a new head from each node, and bids only for later slots.
No earlier bid can have that parent. This needs a node that is not behind the last holder's.

**Tests.** `publisher_with_a_bid_value_bids_on_no_parent_from_before_its_start`, `copies_of_a_key_with_one_seed_count_no_payload_twice`, `publishers_with_one_key_never_sign_the_same_bid`, `successive_publishers_with_one_bid_value_bid_for_different_slots` and
`copy_of_a_key_on_one_machine_publishes_only_with_another_bid_value` in `crates/cassowary/tests/api/publishing.rs` run the command.

**Open.** No lock reaches a copy of the key on another machine, so with one `--bid-value` both still sign the same bids.
`copies_of_a_key_with_a_fixed_bid_value_never_sign_the_same_bid` is expected to fail.

**No fix is possible** while the value is exact and the chain's format stays. The bid's other fields follow from the key, the content, the slot and the branch, the envelope follows from the bid,
and a signature is unique. Suppose that both processes bid for one slot and branch, and that nothing of one reaches the other except the chain. Each then sees exactly what it sees when it is alone and
its bid wins, where it must count the payload. So both count it. They would have to choose different slots without any shared knowledge, and the last row below shows what that costs.

| Option | Why it lost |
| --- | --- |
| The nonce in `--bid-value` too | Built and undone. On processes it gave 16 of 16 payloads, against 8. But an independent test showed `--bid-value 1` outbidding 1000 in 40 of 40 slots, which starves a builder in ordinary use |
| The value shifted left, with the nonce below it | Any publisher would outbid every other builder |
| A nonce in the seal, or a node that tells which process was first | The chain proves neither, and the builder believes no node |
| Each process bids in a random one of every K slots | It divides the throughput by K, and one pair in K still collides |
