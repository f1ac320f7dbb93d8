# K74: a stream of commands stops the network thread's packets

`flooding_peer_is_disconnected_while_the_consumer_is_stopped` failed now and then with "0 messages", in CI and in an independent
review. Two earlier changes of the test had not helped, because the bug was in the product.

## Cause

tokio gives a task 128 operations in each poll, and makes every further one return `Pending`. The driver takes up to 256 commands
of each channel before it delivers events and sends packets. While at least 128 commands were waiting in every round, it therefore sent
nothing, not even acknowledgements, and delivered no event. In the test, the flooding node filled its own send queue and
closed the connection before any message had left. On a node, a long run of verdicts or publications had the same effect.

## Fix

The driver runs without tokio's budget. Its rounds already limit their own work, and yield.

Test: `packets_and_events_pass_while_commands_never_stop` in `crates/network/tests/loopback/requests.rs`, which times out without
the fix. The flaky test is unchanged. It needs a producer that never falls behind, and did not fail in over 700 runs of the old build on an
overloaded machine, so the link between the two rests on the code. Cost: none measured.
