# K12: A slow clock denied blocks that exist

The project's own review listed it, with the contradiction D9. A slot over four slots ahead of the node's clock got 404,
so a current node whose clock fell further behind denied real blocks.

**Cause.** The API took its clock for a proof. An earlier fix only widened the margin, and any margin has a clock error
that exceeds it.

**Fix.** Only finality proves absence. A future slot, a future period and the light-client updates before the first
block get 503. A list of `updates` that has an entry still ends with the newest period, because standard clients ask for
more periods than exist.

**Test.** `clock_proves_no_absence` in `crates/cassowary/tests/api`. The tests that expected 404 or an empty list for a
future slot or period now expect 503.

**Cost.** A client that asks for a far future slot gets 503 where it got 404, and must bound its retries.
