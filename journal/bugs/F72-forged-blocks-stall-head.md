# F72: peers without keys stall a head with forged blocks

An independent test of the fix of [F6](F6-early-messages-block-head-thread.md) found it. Four new identities each sent a BLS node 4 MiB of forged blocks. All were banned at
once, and the node still verified 16,384 blocks. Its head differed from the others' for 13 slots.

## Cause

The fix of F6 kept judging a rejected peer's blocks, headers, seals and keys, because the relay drops other peers' copies of a message that it has seen. The network kept
a banned peer's messages queued, each forged block ended a batch, and each was verified twice.

## Fix

- After its first invalid message, all gossip of a peer is ignored unverified, and ends no batch. Only assembled payloads are still judged.
- Votes had the same flaw in a smaller form: a new identity could fill a BLS batch with 256 forged ones. A batch now has at most as many votes of a peer as that peer has sent accepted messages, or 16.
- The check before forwarding verifies the signature last, so a block that is early, has no parent or names another proposer is verified once.
- The network drops a banned peer's queued messages, and a full queue drops those of the peer with the most.

A new identity thus costs two signature checks of a block, or one batch of 16 votes.

If a rejected peer was the first to deliver a real block, the relay forgets the ignored copy and delivers another peer's. Judging a few more blocks of each rejected
peer would not do, since the peer could send as many forged ones first.

Tests: `queued_blocks_of_a_rejected_peer_are_not_verified_and_share_one_batch`, `queued_votes_of_a_rejected_peer_are_not_verified`.
The network's are in `crates/network/tests/virtual_links/gossip.rs`. In the rerun, with only the protocol's changes, 17,884 forged blocks separated the heads for 0.3 slots.
