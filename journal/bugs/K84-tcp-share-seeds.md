# K84: the test beside TCP ran only seeds that pass

A review of the tests found that `link_is_shared_with_a_tcp_flow` ran seeds 1 to 3, while 1 of 12 seeds missed its limit.

It now runs seeds 1 to 12 with unchanged limits, and all pass on the code with [F24](F24-lossy-peers-lower-uplink-rate.md) and [K65](K65-uplink-estimate-too-high.md).
Seeds 13 to 24 pass too. No change aimed at that miss. No promise names a share.

The first forms of this test and of two sync tests were never committed, so there is nothing further to restore.
