# F704: a pause during the start was not detected

The check `pause_during_start_is_not_detected` found it. A node that was stopped for 64 slots while it loaded its state then reported its old chain and signed, without a peer.

**Cause.** The marker's age, and whether the start was a launch, were taken at the start of the process. Pauses were detected only from the end of the load.

**Fix.** A load that lasts longer than a pause, two slots and at least 5 s, counts as one: the wait begins at its end.

**Cost.** Such a start needs an answer.

**Test.** `pause_while_the_chain_loads_allows_no_quick_restart_and_no_launch`.
