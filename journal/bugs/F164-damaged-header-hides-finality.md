# F164: a damaged header of an archived record stops the only node that has finalized

An independent test of the fix of [F121](F121-repair-at-heal-drops-branch.md) found it. A node with 75% of the stake finalized alone, and one bit of an old payload's record header was flipped. Its next start waited without end for a peer with that checkpoint.

## Cause

A start read a segment only up to a damaged header, and so lost the finality records behind it. The scan for dropped records needs an open chain.

## Partial fixes of format version 1

A start corrected one flipped bit from the CRC-32. Behind larger damage it verified blocks and payloads by hashes and signatures, backwards from the finality floor or the anchor of `history/`. Without both it needed a peer,
since a builder can embed a finality record for a valid block that was never finalized. These steps remain only in the migration of an old log.

## Fix

Headers are [authenticated](../authenticated-log.md), so the scan continues behind damage and trusts what it finds. Each record also has a second copy.

Tests: `finality_survives_several_flipped_bits_in_an_earlier_header_without_a_floor`, which damages both copies, `start_repairs_any_damage_to_either_copy_from_the_other`, `header_of_another_store_is_not_found_behind_a_lost_one`.
