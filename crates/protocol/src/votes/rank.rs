//! The order in which unverified messages are worth verifying. It reads only their bytes.

use std::cmp::Reverse;

use cassowary_types::p2p::Topic;
use cassowary_types::{Attestation, Decode, Slot};

use super::presence::{PRESENCE_PREFIX, PresenceMessage, is_presence};

/// Summing this many keys takes about as long as the rest of a signature's share of a batch.
const SIGNERS_PER_COST_UNIT: usize = 512;

/// In descending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The head waits for PTC votes.
    Head,
    /// Subnet votes, bids and nominations have a deadline within the slot. Late aggregators make every voter
    /// publish its own vote.
    Slot,
    /// Aggregates and sync votes are for the next block.
    Block,
    Presence,
}

/// The lowest rank is verified first. A dense message can make sparse ones redundant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VoteRank {
    pub urgency: Urgency,
    slot: Reverse<Slot>,
    signer_count: Reverse<usize>,
}

impl VoteRank {
    /// `is_batched` must hold for `topic`. A message that names no slot here counts as one of `clock_slot`.
    pub fn compute(topic: Topic, bytes: &[u8], clock_slot: Slot) -> Self {
        let read_vote = |urgency| {
            let vote = Attestation::from_ssz_bytes(bytes).ok()?;
            Some((urgency, vote.data.slot, vote.aggregation_bits.num_set_bits()))
        };
        let read_presence = || match Decode::from_ssz_bytes(&bytes[PRESENCE_PREFIX.len()..]).ok()? {
            PresenceMessage::Signed(it) | PresenceMessage::Challenged((_, it)) => {
                Some((Urgency::Presence, it.data.slot, it.signer_bits.num_set_bits()))
            }
            PresenceMessage::Request(_) | PresenceMessage::Nomination(_) => None,
        };
        let fields = match topic {
            _ if is_presence(topic, bytes) => read_presence(),
            Topic::PtcVote => Some((Urgency::Head, clock_slot, 1)),
            Topic::SubnetVote(_) => read_vote(Urgency::Slot),
            Topic::Aggregate => read_vote(Urgency::Block),
            Topic::SyncVote => Some((Urgency::Block, clock_slot, SIGNERS_PER_COST_UNIT)),
            _ => None,
        };
        let (urgency, slot, signer_count) = fields.unwrap_or((Urgency::Slot, clock_slot, 1));
        Self { urgency, slot: Reverse(slot.min(clock_slot)), signer_count: Reverse(signer_count) }
    }

    /// Returns the cost of verifying the message in a batch, in units of a single vote.
    pub fn get_cost(self) -> usize {
        1 + self.signer_count.0.saturating_sub(1) / SIGNERS_PER_COST_UNIT
    }
}
