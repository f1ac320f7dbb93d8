//! Limits of the pools.

use cassowary_types::{Epoch, Slot};

/// Epochs before the view slot's whose votes are kept as evidence of slashable votes.
pub const EVIDENCE_EPOCHS: Epoch = 8;
/// Vote data of one slot that stay as evidence after the vote window: those with the most signers.
pub const MAX_EVIDENCE_GROUPS_PER_SLOT: usize = 16;
/// Slots with votes. Those beyond the evidence epochs hold votes that wait for a payload.
pub const MAX_VOTE_SLOTS: usize = 384;
/// Slots with PTC votes: the vote window, and the newest slots of blocks that wait for a payload.
pub const MAX_PTC_SLOTS: usize = 160;
/// Bytes of one slot's votes above which an aggregate must add many signers for its size.
pub const MAX_SLOT_VOTE_BYTES: usize = 256 * 1024;
/// Growth of one slot's votes that causes its aggregates to be merged early.
pub const MAX_UNCOMPACTED_BYTES: usize = 96 * 1024;
/// Bytes that an aggregate may cost per new signer once `MAX_SLOT_VOTE_BYTES` is reached.
pub const MAX_BYTES_PER_SIGNER: usize = 16;
/// Overflow votes of one slot that are written to disk together.
pub const OVERFLOW_PAGE_BYTES: usize = 16 * 1024;
/// Pages of one slot's overflow votes in one response to a peer.
pub const MAX_REPAIR_PAGE_COUNT: usize = 128;
/// The burst of relayed aggregates that are neither usual nor dense. A heal or a mass restart causes a few for each
/// subnet and slot. Muting tolerates twice as many from a peer whose budget is fuller.
pub const MAX_UNUSUAL_VOTE_COUNT: u64 = 1024;
pub const UNUSUAL_VOTES_PER_SLOT: u64 = 16;
/// The two sides of a conflict.
pub const MAX_FORWARDED_VOTES: usize = 2;
/// Age, from the view slot, at which a slot's aggregates are merged.
pub const COMPACTION_AGE_SLOTS: Slot = 4;
/// Validated `AttestationData` values that are cached with their signing roots.
pub const MAX_CACHED_VOTE_CONTEXTS: usize = 8;
/// Votes whose signatures are verified together, and whose results are kept.
pub const MAX_SIGNATURE_BATCH_COUNT: usize = 512;
/// The votes in the first batch of a response.
pub const MIN_SIGNATURE_BATCH_COUNT: usize = 16;
/// Pairs of source and target epoch whose voters are tracked, at one bit per validator each.
pub const MAX_VOTE_LINKS: usize = 24;
/// Searches for slashing evidence that one aggregate, or one new view slot, can cause.
pub const MAX_EVIDENCE_SEARCHES: usize = 4;
/// Age, from the view slot, up to which subnet votes are aggregated.
pub const MAX_SUBNET_VOTE_AGE_SLOTS: Slot = 32;
/// Uncovered votes of a subnet up to which each voter publishes only its own, which keeps aggregates disjoint.
pub const MAX_SEPARATE_VOTE_COUNT: usize = 8;
/// Combinations of slot, subnet and vote data. The oldest slot is evicted first.
pub const MAX_SUBNET_GROUPS: usize = 8192;
/// Age, from the view slot, up to which sync votes and bids are kept.
pub const MAX_PROPOSAL_INPUT_AGE_SLOTS: Slot = 1;
/// Parts of a PTC vote or sync vote above which a further one must add a seat.
pub const MAX_SEAT_PARTS: usize = 1024;
/// Combinations of slot and block root with sync votes.
pub const MAX_SYNC_GROUPS: usize = 256;
/// Combinations of slot, parent root and parent payload hash with a bid.
pub const MAX_BIDS: usize = 256;
/// Accepted bids per builder for one combination of slot, parent root and parent payload hash.
pub const MAX_BIDS_PER_BUILDER: usize = 4;
/// Builders whose bids are kept and forwarded for one such combination, so that a proposer that
/// excludes the highest bidder has others.
pub const MAX_BIDDERS: usize = 4;
/// Messages of local validators between two polls of the duties. The oldest is evicted first.
pub const MAX_UNREAD_LOCAL_MESSAGES: usize = 4096;
/// Pending slashings of each kind.
pub const MAX_PENDING_SLASHINGS: usize = 256;
/// Encoded size of the pending slashings of each kind.
pub const MAX_PENDING_SLASHING_BYTES: usize = 2 * 1024 * 1024;
/// Presence messages of one slot, subnet and topic above which a message must be dense.
pub const MAX_SPARSE_PRESENCE_MESSAGES: usize = 256;
/// The expected aggregates of a round of presence in which no subnet merges any signatures.
pub const PRESENCE_ROUND_MESSAGE_COUNT: usize = 192;
/// The expected aggregates of a round up to which the signers that earlier rounds have left out are added.
pub const MAX_PRESENCE_ROUND_MESSAGE_COUNT: usize = 256;
/// A dense presence message adds at least the subnet's validators divided by this.
pub const DENSE_PRESENCE_DIVISOR: usize = 16;
/// Sums of presence keys that are kept: four for each subnet, of up to 4 KiB each.
pub const MAX_KEY_SUM_COUNT: usize = 256;
/// The signers from which a sum is kept.
pub const MIN_CACHED_KEY_COUNT: usize = 256;
