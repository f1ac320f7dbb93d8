# K35: The light client stops after a whole period without finality

It is a [limit](../../docs/promises.md#limits). The client stops with warnings, and gives no wrong answer. A newer trusted root continues it.

**Cause.** A committee is accepted only from an update that two thirds of its predecessor have signed.

**Why it stays.** Finality stops when over a third of the stake is absent, and about that share of the committee is absent with it. No update of
such a period has two thirds. Altair's forced update then accepts the best one after a timeout. But a server with a minority of the keys can
withhold the real updates for that time and send its own, and the client's inputs are then the same as in a real stall. That would give up the
promise that a committee needs two thirds of signatures, on which the builder's exit code also rests.

**Partial fix.** If two thirds sign although nothing is finalized, the client continues, as does the builder with over half: see [F177](F177-update-without-period-finality.md).

**Test.** `period_without_finality_equals_a_forgery_by_half_of_the_committee` serves one update with half of the signers. It names the real next committee on one chain, and an invented one on another.
