# F177: A period's update without finality in that period stopped builders and light clients

An independent test of the clients found it. A third of the seats stopped 20 slots into a period. The chain finalized throughout, but no later builder could prove finality from genesis.

**Cause.** A committee counted only from an update that finalizes a block of its own period. Altair ranks two thirds of signers above that, so the period's only update was one of its first slots.

**Fix.** An update with enough signers supplies the next committee without finality too. That committee is a real sample of the stake, but can be an orphaned fork's. Until
a block of its period is finalized, another update therefore replaces it, a mismatch is no forgery, and each round requests its update again.

**Tests.** `client_crosses_periods_whose_updates_finalize_none_of_their_blocks` in `crates/cassowary/tests/api/light_client_faults.rs`, and
`two_thirds_supply_a_committee_without_finality_and_can_replace_it` in `crates/light-client`. For the example page, "crosses periods whose updates finalize none of their blocks" in `interop/light-client-page.test.ts`.

**Cost.** During a stall, each poll requests the update of every unfinalized period, of 55 KB.

**Rerun** on processes: the builder exited with code 0 after 73 slots.
