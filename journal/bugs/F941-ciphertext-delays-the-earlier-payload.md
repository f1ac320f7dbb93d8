# F941: a ciphertext delayed the earlier payload behind a slow downlink (fixed in part)

The simulator's `follower_with_several_peers_keeps_up_with_payloads_that_nearly_fill_its_downlink` failed on another seed after each unrelated change of the relay: heads differed for over two slots.

**Cause.** A payload of 10 MiB takes 10.2 s there. One that is revealed without an earlier seal is still arriving when the next slot's ciphertext starts. The node requested both, and 5 of 23 downloads took 13 to 20 s.

**A wrong guess.** The status exchange also fetches a payload whose shards are arriving. It no longer does while they would be complete within a slot, and the test then passed, but by chance: on other seeds, as many downloads were late
as without that change. It is kept, since it saves a copy.

**Fix.** A ciphertext without its key is not repaired while an earlier large payload arrives on schedule. Then 1 of 52 downloads took over 13 s, on six seeds. Parents still push their stripes of it, which explains that one.
Cancelling the push would let a builder that trickles its payload delay the next builder's on every node.

**Cost.** Such a builder can postpone the repairs of the next ciphertext until its key.

**Tests.** `ciphertext_is_not_repaired_while_an_earlier_payload_arrives`, `payload_counts_as_arriving_only_while_it_would_be_complete_within_a_slot`.
The rest shows in `known_issues::pushed_ciphertext_delays_an_earlier_payload_on_a_full_downlink`: 12.8 s instead of 9.8 at 10 Mbit/s.
