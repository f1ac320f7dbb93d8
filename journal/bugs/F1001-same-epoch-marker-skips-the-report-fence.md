# F1001: an original reported lower finality than its copy in the same epoch (fixed)

An independent model-run test found it on processes. A node was cut off and stopped, and its copy reported the other side's finality. The original returned in the same epoch, still cut off, and reported an epoch less.

**Cause.** A marker that expired within its epoch needed no confirmation, because a copy's votes cannot have raised its source by then. That bounds no report.

**Fix.** Unless other validators confirm such a marker, the node gets the fence's bound on finality. Its keys do not get the bound on sources. A chain that meets the bound needs no confirmation, and neither does [an old stall](F1000-new-stall-confirms-a-marker.md), in which no copy can pass its own fence.

**Cost.** After a stop of over four slots in a new stall, a node without a running third beside it signs four slots later, and reports once finality returns.

**Test.** `original_that_returns_in_the_epoch_of_its_stop_reports_no_lower_finality_than_its_copy`.
