# F312: A builder with a slow clock got no payload included

An independent test of the clients found it. With 12 s slots, a clock that was 3.5 s slow made every reveal late, and one that was 5 s slow every bid.

**Cause.** The builder timed both by its own clock. Its only other source of time is its nodes, and a node that invents an early block could obtain a payload before any proposer has committed to it.

**The wrong guess** was that this rules out every option. It overlooked that nodes which all lie can obtain that payload anyway: they drop the bid, and invent its block at the right time.

**Fix.** Each block that a node reports is a lower bound of that node's time. The builder uses the later of its own clock and the *earliest* such time of all reachable nodes. One honest node therefore prevents an early
reveal, and nodes that all lie gain nothing. The samples are kept in monotonic time, so a correction of the clock needs no handling. It still warns.

| Option | Why it lost |
| --- | --- |
| The median or the latest of the nodes | Lying nodes move the reveal, although one is honest |
| A clock for each node | A liar gets each key early |
| Bid earlier | The bid wins and is paid, and the reveal is still late |
| The time of verified light-client updates | They prove only the start of the previous slot |

**Cost.** A slow clock stays uncorrected while a node lies or lags, and loses the first slot after a start. The proof of finality still follows the system clock, so a clock that is over an epoch slow delays the exit.

**Tests.** `slow_clock_is_corrected_by_the_blocks` and `node_that_invents_early_blocks_does_not_advance_a_reveal` in `crates/node/src/builder/machine/tests`, and `publisher_with_a_slow_clock_bids_in_time` on a process.
