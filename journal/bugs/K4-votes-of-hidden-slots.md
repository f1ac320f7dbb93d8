# K4: a restored node on a slow clock signs votes that conflict with lost ones

It was reasoned from the rules of a start. The node had to become current without a peer that held what it lost, which took the false quick restart of [K2](K2-restore-with-clock-set-back.md) or
[K3](K3-quick-restart-on-slow-clock.md), or stored votes that looked new. In the same boot, the start slot now comes from the boot clock, so neither is possible.

Tests: those of K2, whose harness fails on any slashable vote, and `votes_of_lost_slots_are_no_evidence_on_a_clock_that_is_set_back`. The rerun of K2 signed nothing.

After a reboot no clock measures the outage. If every peer in reach shares the lag, the node's inputs are those of the earlier time; [K32](K32-false-duplicate-stop.md) has that case.
