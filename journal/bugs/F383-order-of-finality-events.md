# F383: The order of finality update events was not defined

An independent test of the clients found it. After a heal, `light_client_finality_update` named the attested slot 134 with 109 signers, and then slot 133 with 403, for the same finalized header.

**Cause.** `docs/api.md` promised a "newer" update, without saying by which field. The node orders these events by the finalized header, and then by whether two thirds have signed.

**Fix.** The page now states that order. The behaviour is unchanged, so there is no new test: only the second update has the signers that a light client needs in order to finalize, and a filter by attested slot, as for [F45](F45-optimistic-update-goes-back.md), would withhold it.
