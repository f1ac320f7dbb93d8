# K133: a deadline after a run's end was not checked, and the run passed (fixed)

**Found by** an independent model-run review. The devnet checker skipped the head, the finality and the history of any node whose deadline fell after the end. That affected 27 shipped scenarios.

**Fix.** Those nodes are checked like the others. One that has not met such a deadline yet makes the run `incomplete`. A node whose scheduled fault lasts to the end has no deadline, as in the three scenarios of full disks.

21 scenarios are longer, so that each deadline is inside the run. The three in `scenarios/hosts/` are not, since they run on rented hosts: they pass only if every node is ahead of its deadline.

Of the longer scenarios, only the three that the tests use have been run.

**Cost.** A short `devnet` whose joiners have not finished exits with 3 instead of 0.

**Tests.** `backfill_is_due_only_if_the_link_can_carry_it_and_the_head_is_due_anyway` expected such a run to pass, and now expects the waiver. `every_deadline_of_a_shipped_scenario_is_before_its_end` failed for the 27.
`degenerate_sizes_run_without_a_violation` has runs of 1 to 6 slots, and now accepts these waivers and no others.
