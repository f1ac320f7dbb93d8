# F102: two nodes that share a slow clock still report old heads

An independent test of the fix of [K11](K11-slow-clock-trails-head.md) gave two nodes the same lag. One was `synced` in 190 of 1,143 samples.

Any block that arrived in its own slot ended the silence, also one of the other slow node. It now takes a timely block that a majority then signs, which a late proposer's never is. The proof of the lag lasts 32 slots instead of 4.

Test: `blocks_of_a_peer_with_the_same_lag_do_not_end_the_silence`. In the rerun the node was `synced` in none of 1,134 samples. Cost: after a correction, the node reports about two slots later.
