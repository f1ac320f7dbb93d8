# F881: The API and the pools disagreed until the first block after an upgrade

**Found by** a model-labelled review. The API accepted a bid that the pool dropped, or refused one that the upgrade funds. Slashing evidence that named an epoch beyond the upgrade got 400 or "busy".

**Cause.** A bid's funds were checked in three places, of which one applied the upgrade. The slashing pool had its own copy of the transition's checks, with another signing epoch.

**Fix.** `compute_bid_funds` serves the transition, the pool, the API and a builder's terms. The slashing pool calls the transition's checks on the head. The pool and the API share the test for evidence beyond the next upgrade, which gets 503 with that cause. Such evidence is not pooled although a block could include it: it is valid on one side of the upgrade only, so it would get its sender banned, and hide its offender from later evidence.

**Cost.** Before the first block of an upgrade, a pending builder counts as one that shares its funds. A node whose head precedes an upgrade ignores evidence from a later block of another branch.

**Tests.** `bid_and_terms_have_the_funds_of_an_upgrade_that_the_head_precedes`, `evidence_beyond_the_next_upgrade_gets_503_with_its_cause`.
