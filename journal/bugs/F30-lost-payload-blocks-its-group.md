# F30: one lost payload blocked the later ones of its group

Found by an independent test of history. With one payload damaged at its only holder, a joiner never fetched up to 31 later ones
that the holder served.

A peer counted as a source of a group of 32 slots only if it had the first missing one, and a request always began there. A peer
is now a source if it announces any missing slot of the group, and the request names only the slots that it announces.

Cost: none.

Test: `payload_that_no_peer_has_does_not_hide_the_later_ones_of_its_group` in `cassowary-testnet`.

On the rerun of the first case, the joiner had every payload that its peer served.
