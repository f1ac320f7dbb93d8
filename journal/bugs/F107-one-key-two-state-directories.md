# F107: Two builders with one key counted the same payloads

An independent test of the builder found it. With separate state directories and equal lines, both exited with 0, and 5 of 8 payloads were in the chain.

**Cause.** Both signed the same bids, and a publisher counts each included bid that it has signed. Signatures are deterministic, and the key, the slot, the branch and the content determine every field of a bid but `value`.
So no fix exists while `--bid-value` is exact. Locks and a wait at the start covered one machine.

**Fix.** `--bid-value` is a maximum of at least 10⁶. A bid is the highest value up to it whose last six digits are the process's nonce plus a hash of the slot and the builder index. Different nonces never give equal values, whatever the maxima.
The hash makes builders with equal maxima share the slots. The locks, the wait and the reading of other inputs' bids are deleted. One pair of processes in a million draws the same nonce.

| Option | Why it lost |
| --- | --- |
| The nonce above `--bid-value` | `--bid-value 1` outbid 1000 in 40 of 40 slots, and now it would pay more than it was told to |
| Nodes rank by the value without its last six digits | Proposers would ignore money, nodes of two releases would rank differently, and a small maximum still has no room for a nonce |
| Fewer digits for a small maximum | Two processes collide with a probability of one over the maximum |
| A nonce in the seal, or a node that tells which process was first | The chain proves neither, and the builder believes no node |
| Each process bids in a random one of every K slots | It divides the throughput by K, and one pair in K still collides |

**Cost.** A publisher with a `--bid-value` below 10⁶ exits with an error. Maxima within 10⁶ of each other do not rank strictly.

**Tests.** `copies_of_a_key_with_one_bid_value_count_no_payload_twice` in `crates/cassowary/tests/api/publishing.rs`, those of `crates/node/src/builder/progress.rs`, and the simulator's `publishing` family, which catches the planted `shared-nonce`.

## The remaining pair in a million

Since [F660](F660-publisher-with-an-old-state-directory.md), the nonce is the directory's. Two directories with equal nonces stop at the first included payload that only one of them has signed, and say why. They still share the payloads that are equal in content, slot and branch before that. Packed inputs have none, because of their stream IDs.

A longer nonce does not fit. Two publishers of one equal message can differ only in the value and the slot of their bids, and the default maximum has 2 × 10⁶ values. A nonce for each slot would make every pair of long equal inputs collide once in 10⁶ slots, without any sign.

No other way of drawing does better. Two publishers that cannot communicate draw from one distribution over the N permitted values, and collide with the probability Σp² ≥ 1/N. Neither can wait or refuse, since each then sees exactly what it sees alone.
N grows only with `--bid-value`, which is money. A unique first payload would claim a nonce, but every reader would get a message that nobody sent. A new field of the bid would break every builder.
Since F660's search, the later of two such publishers refuses unless they start within a few slots of each other, or begin with different messages.

`equal_nonces_count_an_equal_payload_twice` shows the rest.
