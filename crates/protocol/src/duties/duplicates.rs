//! Detects another node that signs with this node's keys.

use std::collections::BTreeSet;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Slot, Timestamp, ValidatorIndex};

use crate::votes::DutyMessage;

/// Own messages that are remembered, at most four a slot. Older slots are not examined.
const MAX_OWN_MESSAGE_COUNT: usize = 512;
/// A previous process whose clock was slightly ahead can have signed this far past the start slot.
const CLOCK_ERROR_SLOTS: Slot = 1;
/// The slots after another process's last signature in which this one signs nothing.
const QUIET_SLOT_COUNT: Slot = 2;
/// The first signing slots of a process, in about half of which it delays its sync vote.
const PROBE_SLOT_COUNT: Slot = SLOTS_PER_EPOCH;

#[derive(Debug, Default)]
pub struct DuplicateDetector {
    own_messages: BTreeSet<(Slot, DutyMessage)>,
    /// Signatures for earlier slots can be this node's although `own_messages` lacks them.
    first_examined_slot: Slot,
    /// The newest signature that this process did not make.
    foreign_signature: Option<(Slot, ValidatorIndex)>,
    /// Differs between two processes, even on copies of one keys directory.
    probe_seed: Timestamp,
    first_signing_slot: Option<Slot>,
}

impl DuplicateDetector {
    pub fn new(start_time: Timestamp) -> Self {
        Self { probe_seed: start_time, ..Self::default() }
    }

    /// Attributes all signatures for `slot` and earlier to this node.
    pub fn ignore_until(&mut self, slot: Slot) {
        self.first_examined_slot = self.first_examined_slot.max(slot.saturating_add(1));
    }

    pub fn add_own_message(&mut self, slot: Slot, message: DutyMessage) {
        self.own_messages.insert((slot, message));
        if self.own_messages.len() > MAX_OWN_MESSAGE_COUNT
            && let Some((oldest_slot, _)) = self.own_messages.pop_first()
        {
            self.ignore_until(oldest_slot);
        }
    }

    /// Examines a verified `message` that the local validator `signer` has signed.
    pub fn check_message(&mut self, slot: Slot, message: DutyMessage, signer: ValidatorIndex) {
        if slot >= self.first_examined_slot && !self.own_messages.contains(&(slot, message)) {
            self.foreign_signature = self.foreign_signature.max(Some((slot, signer)));
        }
    }

    /// Returns the slot and signer of a signature that no process before `start_slot` explains.
    pub fn find_duplicate(&self, start_slot: Option<Slot>) -> Option<(Slot, ValidatorIndex)> {
        self.foreign_signature
            .filter(|(slot, _)| start_slot.is_none_or(|start| *slot > start + CLOCK_ERROR_SLOTS))
    }

    /// Returns whether `slot` follows a signature that this process did not make so closely that its
    /// signer may still be running. One that is running soon signs a slot that `find_duplicate` returns.
    pub fn is_suspect_slot(&self, slot: Slot) -> bool {
        self.foreign_signature
            .is_some_and(|(signed_slot, _)| slot <= signed_slot + QUIET_SLOT_COUNT)
    }

    /// Returns whether the sync vote of `slot` waits for the vote deadline. Two nodes with one view
    /// sign identical messages, so each sees the other only in a message that it has not signed yet.
    /// A sync vote is not slashable, and only the next block needs it.
    pub fn is_probe_slot(&mut self, slot: Slot) -> bool {
        slot < *self.first_signing_slot.get_or_insert(slot) + PROBE_SLOT_COUNT
            && hash_parts(&[&self.probe_seed.as_nanos().to_le_bytes(), &slot.to_le_bytes()])[0]
                < 128
    }
}
