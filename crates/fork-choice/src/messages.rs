//! The inputs of fork choice and their errors.

use std::sync::Arc;

use cassowary_types::constants::{PTC_SIZE, SLOTS_PER_EPOCH};
use cassowary_types::{Attestation, Checkpoint, Epoch, PayloadStatus, Root, Slot, ValidatorIndex};

use crate::limits::{MAX_COMMITTEE_SIZE, MAX_SLOT, MAX_TOTAL_BALANCE};

/// Protocol constants. The default is the node's; traces and tests use smaller ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// Must not be zero.
    pub slots_per_epoch: u64,
    /// Seats of the payload timeliness committee (PTC).
    pub ptc_size: usize,
}

impl Default for Parameters {
    fn default() -> Self {
        Self { slots_per_epoch: SLOTS_PER_EPOCH, ptc_size: PTC_SIZE }
    }
}

impl Parameters {
    pub(crate) fn get_epoch(self, slot: Slot) -> Epoch {
        slot / self.slots_per_epoch
    }

    pub(crate) fn get_start_slot(self, epoch: Epoch) -> Slot {
        epoch.saturating_mul(self.slots_per_epoch)
    }
}

/// The trusted block that fork choice starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnchorBlock {
    /// The initial finalized checkpoint. Its root is the block's.
    pub checkpoint: Checkpoint,
    /// The block's slot, at most the first slot of the checkpoint's epoch.
    pub slot: Slot,
    /// The justified checkpoint of the block's post-state.
    pub justified: Checkpoint,
    /// The justified checkpoint that the post-state has after its next epoch transition.
    pub unrealized_justified: Checkpoint,
}

/// What fork choice needs of a block that passed the state transition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// The block root.
    pub root: Root,
    /// The parent's root; zero for the anchor.
    pub parent_root: Root,
    /// Higher than the parent's slot.
    pub slot: Slot,
    /// The branch of the parent that the block builds on.
    pub parent_payload: PayloadStatus,
    /// The justified checkpoint of the post-state.
    pub justified: Checkpoint,
    /// The finalized checkpoint of the post-state.
    pub finalized: Checkpoint,
    /// The justified checkpoint that the post-state has after its next epoch transition.
    pub unrealized_justified: Checkpoint,
}

/// A handle to the validators that vote in one slot.
///
/// Fork choice keeps the handle until the votes are pruned, so it must not pin its member list.
pub trait Committee: Send + Sync {
    /// Identifies the member list among the committees of its slot. The view digest hashes the ID,
    /// so every node must derive the same one.
    fn get_id(&self) -> Root;

    /// Calls `visit` once with the members, in increasing order of validator index.
    fn visit_members(&self, visit: &mut dyn FnMut(&[ValidatorIndex]));

    /// Returns the committee of `slot` that has the same ID, if the handle knows it. Spilled votes
    /// then keep one handle for each ID, not one for each slot.
    fn derive_for_slot(&self, _slot: Slot) -> Option<Arc<dyn Committee>> {
        None
    }
}

/// A committee that stores its members.
#[derive(Clone, Debug)]
pub struct ListCommittee {
    /// See [`Committee::get_id`].
    pub id: Root,
    /// Validator indices in increasing order.
    pub members: Vec<ValidatorIndex>,
}

impl Committee for ListCommittee {
    fn get_id(&self) -> Root {
        self.id
    }

    fn visit_members(&self, visit: &mut dyn FnMut(&[ValidatorIndex])) {
        visit(&self.members);
    }
}

/// Equal votes of some members of one committee.
#[derive(Clone)]
pub struct Vote<'a> {
    /// The slot of the committee.
    pub slot: Slot,
    /// The voted block.
    pub root: Root,
    /// Whether the vote is for the block's full branch.
    pub payload_present: bool,
    /// Resolves positions to validators. The caller checks that every position is a member's.
    pub committee: Arc<dyn Committee>,
    /// The committee position of bit 0.
    pub first_position: usize,
    /// One bit per position, least significant bit of each byte first.
    pub bits: &'a [u8],
}

impl<'a> Vote<'a> {
    /// Returns the votes of `attestation`, which was verified against `committee`.
    pub fn from_attestation(attestation: &'a Attestation, committee: Arc<dyn Committee>) -> Self {
        Self {
            slot: attestation.data.slot,
            root: attestation.data.beacon_block_root,
            payload_present: attestation.data.payload_present,
            committee,
            first_position: usize::try_from(attestation.first_position).unwrap_or(usize::MAX),
            bits: attestation.aggregation_bits.as_slice(),
        }
    }
}

/// A malformed input, which changes nothing, or a failed spill store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ForkChoiceError {
    #[error("slots_per_epoch is zero")]
    ZeroSlotsPerEpoch,
    #[error("anchor slot {slot} is after the first slot of its epoch {epoch}")]
    AnchorAfterEpochStart { slot: Slot, epoch: Epoch },
    #[error("slot {slot} exceeds the maximum {MAX_SLOT}")]
    SlotTooHigh { slot: Slot },
    #[error("block slot {slot} is not after its parent's slot {parent_slot}")]
    SlotNotAfterParent { slot: Slot, parent_slot: Slot },
    #[error("vote bits from position {first_position} exceed {MAX_COMMITTEE_SIZE} positions")]
    PositionTooHigh { first_position: usize },
    #[error("PTC seat {seat} is not below ptc_size {ptc_size}")]
    SeatTooHigh { seat: usize, ptc_size: usize },
    #[error("the balances of checkpoint {checkpoint} sum to more than {MAX_TOTAL_BALANCE}")]
    TotalBalanceTooHigh { checkpoint: Checkpoint },
    #[error("spilled votes are unreadable, so this fork choice must be rebuilt")]
    SpillUnreadable,
}

pub(crate) fn check_slot(slot: Slot) -> Result<(), ForkChoiceError> {
    if slot > MAX_SLOT { Err(ForkChoiceError::SlotTooHigh { slot }) } else { Ok(()) }
}

/// Returns the bitfield of `positions`, in the form of [`Vote::bits`] and of PTC seat bits.
pub fn pack_bits(positions: impl IntoIterator<Item = usize>) -> Vec<u8> {
    let mut bits = Vec::new();
    for position in positions {
        bits.resize(bits.len().max(position / 8 + 1), 0);
        bits[position / 8] |= 1 << (position % 8);
    }
    bits
}
