# K65: blocks wait behind history when the uplink's estimate is too high

The project's own measurements had left it open. Virtual links showed it in two ways:

| Case | Estimate, Mbit/s | A block's delay | With the fix |
| --- | --- | --- | --- |
| The peers connect behind 300 ms of another flow's queue, which then ends | 124 of 50, in 2 of 4 seeds | 29 to 51 ms, and rising | About 49. See below. |
| The link falls from 200 to 25 Mbit/s during uploads | 98 | 27 to 358 ms | 24; 11 to 14 ms |

## Cause

Bulk transfers never lower the capacity, and a queue lowers the rate only to half of it, so that TCP cannot starve the node. An estimate of over twice the
link's rate therefore lasted as long as the transfers.

## Fix

A node that gets under half of its capacity beside a queue yields a fifth for 2 s. Its own queue then disappears, and the rate stays. Another flow's remains, and the rate returns.
The test needs a survey, as in [F24](F24-lossy-peers-lower-uplink-rate.md), so slow peers cannot cause it.

The third symptom, 14 Mbit/s after a fall from 200 to 10, showed in none of 60 seeds after the changes of F24.

Tests: `block_passes_history_after_the_link_has_slowed_down`, and 12 seeds of `one_burst_a_slot_finds_the_rate_and_follows_its_changes`, in
`crates/network/tests/virtual_links/uplink.rs`.

Cost: beside a TCP flow that has over half of the link, the node sends a fifth less for 2 s in 22. In a queue of 3 s, the test undershoots to under 1 Mbit/s of 5 for several seconds.

## Peers that connected behind a queue

After that fix, a block still waited 24 to 54 ms in 7 of 32 seeds. Such connections have never seen the empty link, so they hide a part of the queue and overstate the rate by a tenth.
A shorter interval between drain tests changed nothing, and yielding while the least round trips keep falling helped two of the seven.

Falling least round trips now pause history for 100 ms. The pause alone left 2 of 32 seeds, because only the first connections to send afterwards found the link empty. All peers therefore get a ping before history resumes.
In 64 seeds, a block then waited at most 16 ms. quinn's least round trip never rises again, so one such sample is enough.

Test: `block_passes_history_after_the_peers_have_connected_behind_a_queue`. Cost: at most 5% of the time for history, if peers keep causing pauses.

## An only peer

A node with exactly one peer has no witness, so it keeps too high an estimate. After a fall from 400 to 5 Mbit/s, blocks waited for the link's whole queue of 400 ms, which the connection's loss-based minimum window had filled.
Running the drain test on that peer's delay made a server yield to a TCP flow, and miss its share in 8 of 24 seeds.

The connection now suspends that minimum for as long as its rate does not fall. In 40 seeds with 16 requests in flight, a block waited at most 24 ms. A first version also suspended it at 0.5 Mbit/s, where three packets are a long queue,
and caused request timeouts in 4 of 100 seeds. The queue must now exceed the smallest window too.

Test: `block_passes_history_to_an_only_peer_after_the_link_has_slowed_down`. Cost: beside a TCP flow, the ratio of the two rates fell from 0.92 to 0.88, in the mean of 48 seeds.
One of those seeds misses the limits of `link_is_shared_with_a_tcp_flow`, as one did before. The fix of the previous section was not run on real links.

**An independent test on processes found no gain.** After a fall from 200 to 5 Mbit/s with a queue of 400 ms, a joiner's median block delay was 359 to 374 ms, and 372 to 400 ms in release 0.5.0.
Virtual links show delays of up to 400 ms with a pause after each response, and in some seeds with acknowledgements that are up to 30 ms late. The likely cause is that one slow round ends the suspension for 8 s.

A trace of each round showed three causes, which are fixed. Figures are the longest delay of a block in `block_passes_history_to_an_only_peer_with_pauses_between_responses`, after each change and those before it.

| Cause | Change | Delay, ms |
| --- | --- | --- |
| | None | 242 |
| A round with a pause had a low rate, which ended the suspension. One that began on an empty queue had twice the link's rate, which became the peak. | Only rounds that fill 90% of the window count, and the peak uses a round's whole duration | 25.4 |
| A batch of ten packets takes 20 ms of that link | Single packets during a suspension | 38, in another seed |
| After a pause, the window is paced at 1.15 times its rate for a whole round trip | No gain during a suspension | Under 25 in 24 seeds |

One of 48 seeds of `link_is_shared_with_a_tcp_flow` misses its limits, as before. The test on processes was not repeated.

## Limits

Without history transfers, bursts that a deep queue holds without loss lower the estimate only to 40% of its peak, and with three peers often not at all. Release 0.4.0's estimator does the same.
Shapers with large bursts, Wi-Fi and cellular links remain untested.
