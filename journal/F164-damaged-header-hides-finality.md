# F164: a damaged header of an archived record stops the only node that has finalized

An independent test of the fix of [F121](F121-repair-at-heal-drops-branch.md) found it. A node with 75% of the stake finalized alone, and one bit of an old payload's record header was flipped. Its next start waited without end for a peer with that checkpoint.

## Cause

A start read a segment only up to a damaged header, and so lost the finality records behind it. The scan for dropped records needs an open chain.

## Fix for a flipped bit

The header's CRC-32 identifies a single flipped bit, and with it the record's true length. The start now skips that record and continues. Test: `finality_survives_a_flipped_bit_in_an_earlier_header`. In the rerun, the node was current after 0.4 s.

## Open: larger damage

The start cannot search for the next header, because it would trust a finality record that a builder has embedded in a payload. The finality floor could authenticate the later blocks and the state file. That was not tried.
The log tells the operator to keep that data directory.

Expected to fail: `finality_survives_several_flipped_bits_in_an_earlier_header`.
