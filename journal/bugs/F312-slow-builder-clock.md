# F312: A builder with a slow clock gets no payload included (open)

An independent test of the clients found it. With 12 s slots, a clock that was 3.5 s slow made every reveal late, and one that was 5 s slow every bid. Nothing warned.

**Cause.** The builder times both by its own clock.

**Why it stays.** Its only other source of time is its nodes, and it cannot verify their blocks. A node that invents an early block could then obtain a payload before any proposer has committed to it.
To the builder, an honest node beside a clock that is 4 s slow and a node that invents each block 4 s early look the same. No option avoids that:

| Option | Why it fails |
| --- | --- |
| Follow the clock or the blocks of one node, of most or of all | Those nodes can lie, and a builder can have only one |
| Bid earlier, which discloses nothing | The bid wins and the reveal is still late, so the slot is empty and proposers exclude the builder |
| Take the time from verified light-client updates | The sync committee signs a block, not a time, and the signature arrives with the next block. That proves only the start of the previous slot, so a whole slot of error remains |
| Verify the proposer's signature | No route proves who proposes a slot, and a lying proposer can sign early |

The builder warns if a block precedes its slot by over a sixth of a slot. It loses nothing, and publishes once the clock is right.

**Test.** `publisher_with_a_slow_clock_bids_in_time` in `crates/cassowary/tests/api/publishing.rs` is expected to fail. It also requires the warning.
