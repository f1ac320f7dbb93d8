# F86: `--upload-limit` throttled the heal of a partition

Found by an independent test of the core. With `--upload-limit 0.1` on the majority's node, heads were equal 8 slots after a
partition of 160 slots had healed, and 0.2 slots after it without the option.

A node that is behind its peer's finality asks for finalized blocks. The history channel serves those, under the limit.

An identity's first 4 MiB of them now go out as repair, like the payloads of the same slots. Exempting all of them was rejected: any
peer could then fetch the whole history past the limit.

A longer partition needed more. A node now also counts the gossip blocks that it accepts between a peer's timeout and its return, and exempts as many bytes for that peer.
The peer would have received them outside the limit anyway, and a new identity gains nothing. `blocks_that_a_peer_missed_in_a_partition_bypass_the_upload_limit` tests that.

Cost: the upload limit can be exceeded by the blocks that a peer has missed, rounded up to a response, and by 4 MiB an hour for each peer.

**Still open:** a server that has not been connected to the peer since its own start cannot tell it from a joiner. It sends all beyond 4 MiB at the limit, which
`upload_limit_does_not_delay_a_long_catch_up` shows and is expected to fail. An independent test of this fix found the same for a peer that was cut off together with its
only server: their connection never times out, so it gets no exemption. It caught up in 32 s, and in 8 s without the limit.

Test: `only_the_first_finalized_blocks_of_a_peer_bypass_the_upload_limit` in `cassowary-network`.

On the rerun of the first case, heads were equal 0.4 slots after the heal. After a partition of 5,000 slots with the same limit, a follower reached the head within 12 s.
On release 0.5.0, it was still 1,950 slots behind after 36 s.
