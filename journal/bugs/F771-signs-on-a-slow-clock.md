# F771: a node signed while it waited in `clock_behind`

The check `node_signs_while_clock_is_behind` found it. With a lag of two slots, the node published late votes and blocks, although the manual says that it signs nothing.

**Cause.** A proof of such a lag withheld only the reports.

**Fix.** It ends the answer, and the node gets no new one while the proof holds.

**Cost.** Those late votes had counted for finality, which now stalls if a third of the stake is over a slot slow.

**Test.** `running_node_reports_no_head_while_its_clock_is_over_a_slot_behind`.
