# F480: a node with a majority and a slow clock votes twice under chain version 2

Closed. A node with over half of the stake was rebooted from a backup, on a clock that was three slots slow. Its own keys were its answer, so the fence ended two slots after its clock, and it signed a lost slot again.
One peer had the right clock. Under version 1 that peer's status moves the fence, but the [nonce](../nonce.md) had replaced this rule, although a nonce proves nothing if all of its signers share the error.

The case is outside the assumption that under half of the stake has slow clocks. It is still the ordinary case of a network with one large node, and the upgrade to version 2 removed a protection from it.

A peer's later clock now moves S under version 2 as well, by at most one slot. That covers a lag of up to three slots.

| Option | Result |
| --- | --- |
| The whole rule of version 1 | With short slots it covers up to 5 s. A peer without keys could then delay a start by over a slot, which is [K26](K26-hostile-claims-delay-a-start.md) |
| The rule only if the node's own keys are the answer | It misses a majority of two nodes with the same time server |
| At most one slot | Chosen |

Tests: `one_stale_peer_with_the_right_clock_reveals_a_lag_of_three_slots` and `peer_that_claims_a_later_time_delays_a_restart_by_a_bounded_time`, under both versions.

## A lag of over three slots (0.7.0)

One peer that shared the lag hid all others, since `clock_mismatch` took the nearest clock. A node without a matching marker now waits while any peer's clock is over three slots later.
That claim is void once two thirds of the stake have answered, if they include another validator. A network resumes only with two thirds, so a false claim does not delay it.
The first version required half of the other validators' stake. An independent model-run test then halted 50% and 20% beside one follower with a fast clock.
The second let most peers outvote a later clock. In another such test, two slow followers made a node with all stake sign lost slots beside one with the right time.

**Cost.** Any peer can hold a rebooted node that has two thirds of the stake and no other validator beside it. Any peer can hold a rebooted node beside a bare majority, which is mostly fenced anyway. `--waive-evidence` ends both.

**Tests.** `restored_majority_on_a_slow_clock_waits_beside_one_peer_with_a_later_clock`, `peer_that_claims_a_later_time_does_not_stop_a_quorum_after_a_power_loss`.

**What stays a limit,** all outside the assumption that under half of the stake has slow clocks:

| Case | The promise that a wait would break |
| --- | --- |
| No peer has a later clock | A network resumes after a power loss. Its inputs are the same: `restored_majority_without_peers_on_a_slow_clock_equals_a_reboot_at_the_earlier_time` |
| Several nodes with two thirds share the lag | Peers without keys do not delay a start ([K26](K26-hostile-claims-delay-a-start.md)). One false status would halt every network after a power loss |
| A signer's only connected nodes are hostile, and agree with its slow clock | A signer works while any one node does. It has no chain, so those sessions equal honest ones at the earlier time |
