# F1051: Light clients and new publishers halted in a stall after a genesis of version 1

**Found by** an independent model-run test, `version_1_clients_halt_in_a_stall`. With 60% of the stake online, a new light client printed almost no optimistic header, and a new publisher never bid.

**Cause.** The fix for [F114](F114-networks-with-one-domain.md) required a finality update or a known parent for each optimistic header. A node keeps its last finality update of two thirds for the whole stall, so nothing bridged a gap. That fix had also moved the test that guards against this to a later chain version.

**Fix.** Only a header that two thirds have signed needs the link, since a node serves a finality update for it.

**Cost.** F114 is open again for headers with fewer signers.

**Test.** `optimistic_header_needs_no_ancestors_while_under_two_thirds_sign`, on chain version 1 again.
