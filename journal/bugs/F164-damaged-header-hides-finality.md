# F164: a damaged header of an archived record stops the only node that has finalized

An independent test of the fix of [F121](F121-repair-at-heal-drops-branch.md) found it. A node with 75% of the stake finalized alone, and one bit of an old payload's record header was flipped. Its next start waited without end for a peer with that checkpoint.

## Cause

A start read a segment only up to a damaged header, and so lost the finality records behind it. The scan for dropped records needs an open chain.

## Fix for a flipped bit

The header's CRC-32 identifies a single flipped bit, and with it the record's true length. The start now skips that record and continues. Test: `finality_survives_a_flipped_bit_in_an_earlier_header`. In the rerun, the node was current after 0.4 s.

## Fix for larger damage

A search for the next header also finds records that a builder has embedded in a payload, so their checksums prove nothing. The start now follows parent roots from the finality floor, or from the last intact finality record.
It verifies each hidden block's root, signature, field roots and committees, and each payload against its bid, and copies them to the end of the log. It trusts no hidden finality record, and writes a new one for the floor.

The same change covers two more cases of the kind: damage to the newest finality record itself, and a segment whose preamble is lost.

Tests: `finality_survives_several_flipped_bits_in_an_earlier_header`, `finalized_chain_survives_a_lost_header_disk_block_or_preamble`, `salvage_continues_after_a_kill_or_a_power_loss_at_any_write`,
`forged_records_behind_a_damaged_header_are_not_salvaged`. In the rerun on processes with 60 bytes of the header zeroed, the node was current after 1.3 s and its history passed an audit. Release 0.5.0 still waited after 40 s.

Cost: a start whose floor is ahead of its log reads the log twice. After damage, it verifies and copies the rest of that segment once.

A peer is still needed if the damage has destroyed a block between the base state and the floor. The same holds if the damaged record is a payload in which its builder has embedded a header whose length skips such a block.

## Fix for a lost floor

The anchor of `history/` is a finalized checkpoint too, and no builder can write it. A start that is left without a finalized state now uses it like a floor. Test: `archived_finality_survives_a_lost_record_header_without_a_floor`.
On processes, with the signing record removed, the node was current after 1.7 s. Release 0.5.1 still waited after 60 s.

## Open: neither a floor nor history

If `history/` is lost as well as the keys directory, no trusted file names a checkpoint behind the damaged header, and the node needs a peer. A hidden finality record cannot serve: a builder can embed one for a valid block that was never finalized.
Expected to fail: `finality_survives_several_flipped_bits_in_an_earlier_header_without_a_floor`.
