# F6: early messages of a peer without keys block the head thread

An independent test of the API found it. One peer sent 20,000 forged bids for a later slot to a BLS network. Each node that it reached
verified all of them in one turn, and had no head for 53 s.

## Cause

The queue of early messages limited only bytes. `import_ready` emptied it in one call, after every event, and went on after the sender's
first invalid message. Messages that were ready no longer counted toward its limit.

## Fix

Every place in the protocol crate at which a peer without keys can store up work:

| Place | Change |
| --- | --- |
| Early messages | They count until their import. One poll imports 64, senders take turns, and a peer's first invalid one drops its others. |
| Early bids | The signature needs no state, so it is checked before the bid waits. |
| Gossip that the network has queued, up to 7,168 messages of a peer | After a rejection, it is ignored. See [F72](F72-forged-blocks-stall-head.md). |
| A response with votes | Its first batch had 512 signatures. A batch now has as many as the response has delivered new votes, at least 16. One step imports 512 votes, and no further votes are requested meanwhile. Its slots are decoded one by one, since 8 MiB of empty votes would take 64 MiB. |
| Valid votes and slashings that a limit drops | Anyone could replay one without a penalty, and each copy cost a signature check. The limit is now checked first. |
| Blocks that a peer calls finalized | Their votes were pooled later, all in one turn. Only the newest 128 blocks are now. |
| A request for votes | It could name the costliest slot 16 times. Repeated slots are refused. |
| Sync votes while the committee is not finalized | A bad signature was verified without a penalty. See [F13](F13-sync-vote-bans-honest-node.md). |
| Queued requests and block responses, block claims, seals, presence | Unchanged: each already had a limit, and takes turns or holds only verified data. |

All API clients are one sender, so an invalid message of one drops nothing of the others.

Cost: a waiting message is imported at the next poll, and not directly after the event that made it ready.

Tests: `crates/protocol/src/tests/floods.rs`. The rerun had no slot without its block, and one ban.
