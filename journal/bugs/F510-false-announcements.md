# F510: Two false announcements took the segments of full stakers (fixed)

A node at its disk reserve deleted a new segment once two peers announced it. With all stakers full, two hostile peers left each segment to the followers, and the share model lost segments among 64 nodes.
A follower's default had the same fault wherever the stake kept less than its default share.

**Cause.** The loss bound needs the honest stake that keeps its share, and the node took an unproven claim for that.

| Option | Result, on paper |
| --- | --- |
| A full node keeps its whole share | No loss, but one builder stops the largest stakers together |
| Challenge the announcer for random bytes | A hostile peer answers, and deletes afterwards |
| Validator keys sign the address record | It links validators to addresses, and a node would need records of most of the stake |
| A full node keeps an eighth of its share | With a third of the stake, 7% of the segments have no holder |
| Full nodes vote payloads absent | It falsifies the PTC's meaning, and a hostile proposer still includes a payload |
| **Each block says whether its proposer keeps its share** | Chosen. Proposers are a sample of the stake, and finalized blocks need no new message |

**Fix.** The last bit of `graffiti` is that promise, and a default deletes a segment only if two thirds of its 256 slots have one. With a third of the stake lying, about a third then keeps its share.

- Slots count, and not blocks, so a few hostile blocks in an outage release nothing. Every node keeps such a segment for good.
- A promise covers the anchor's segment and the next, and a node that becomes full declines only later ones. Otherwise stakers with equal disks could all promise a segment, and all decline it at its end.
- Zero is the promise, so blocks of 0.5.3 and of the generator are unchanged, and the usual block stays compressible. The first archived slot already excludes 0.5.3.
- A nonce digest now has 255 bits.

**Cost.** Holders without stake no longer relieve full stakers. Once over a third of the stake is full or withholds its promise, every node keeps every new payload. An honest holder and a hostile one send the
same bytes until the deletion, so only the operator can trust one, with a lower `--history-share`.

**Tests.** `full_nodes_keep_a_new_segment_unless_nodes_with_space_announce_it`, `false_announcements_take_no_segment_from_full_stakers`, `block_promises_a_share_only_in_the_promised_slots`.
