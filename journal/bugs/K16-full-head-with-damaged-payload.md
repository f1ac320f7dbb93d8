# K16: a node reports a full head whose payload is damaged

The project's own documents listed it: damage is found by a read, and nothing read the head's payload. While no block arrived and no client or
peer asked for it, the node reported a full head that it could not serve, for any length of time.

## Fix

Late in every slot, a disk job reads the payload of a full head. Damage withdraws it, and the next head update repairs the chain, as after a
client's read. The payloads of the head's ancestors are not checked, since no answer says that the node stores them.

Damage between two reads is still reported for up to a slot. That cannot be closed: even a read before each answer leaves the time between that
read and the client's request for the payload.

Cost: one read of up to 10 MiB in each slot, usually from the page cache.

Test: `a_full_head_ends_within_a_slot_of_damage_to_its_payload_that_no_client_reads`. No script on processes exists for this bug.

## Damaged blocks

An independent test of the core found the same kind for blocks: a client's read of a damaged unfinalized block failed, and nothing fetched it again. The node now asks each peer that sends a status for that block, and
appends a new record. Test: `damaged_block_that_a_client_has_read_is_fetched_again_and_keeps_its_descendants`.

The first fix started a repair, which caused [F105](F105-read-of-damaged-block-drops-branch.md).
