//! Detects another node that signs with this node's keys.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Slot, Timestamp, ValidatorIndex};

use crate::votes::DutyMessage;

/// Own messages that are remembered, at most four a slot. Older slots are not examined.
const MAX_OWN_MESSAGE_COUNT: usize = 512;
/// The slots after another process's last signature in which this one signs nothing.
const QUIET_SLOT_COUNT: Slot = 2;
/// The first signing slots of a process, in about half of which it delays its sync vote.
const PROBE_SLOT_COUNT: Slot = SLOTS_PER_EPOCH;
/// The first slots of keys that can have started elsewhere too. A key has one committee vote in an epoch, which shows
/// the other process with a probability of a half.
const VOTE_PROBE_SLOT_COUNT: Slot = 8 * SLOTS_PER_EPOCH;

#[derive(Debug, Default)]
pub struct DuplicateDetector {
    own_messages: BTreeSet<(Slot, DutyMessage)>,
    /// Signatures for earlier slots can be this node's although `own_messages` lacks them.
    first_examined_slot: Slot,
    /// By key, the newest signature that this process did not make, until `take_duplicates`.
    foreign_slots: BTreeMap<ValidatorIndex, Slot>,
    /// The slot after the last one in which the node signs nothing because of such a signature.
    pub quiet_end_slot: Slot,
    /// Differs between two processes, even on copies of one keys directory.
    probe_seed: Timestamp,
    first_signing_slot: Option<Slot>,
    /// When keys last began to sign after an observation, or from a copied record.
    pub activation_slot: Option<Slot>,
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

    /// Examines a verified `message` of the local `signers`. The node's other keys can have signed the same
    /// message, so `has_own_claim` tells whether the signing record has granted it to a key.
    pub fn check_message(
        &mut self,
        (slot, message): (Slot, DutyMessage),
        signers: &[ValidatorIndex],
        has_own_claim: impl Fn(ValidatorIndex) -> bool,
    ) {
        if slot < self.first_examined_slot {
            return;
        }
        let is_own = match message {
            // A signer without a chain knows only the slot in which it has signed the block.
            DutyMessage::SyncVote(_) => {
                let mut own_messages = self.own_messages.iter().rev().take_while(|it| it.0 >= slot);
                own_messages.any(|(_, own_message)| *own_message == message)
            }
            _ => self.own_messages.contains(&(slot, message)),
        };
        for signer in signers.iter().filter(|signer| !(is_own && has_own_claim(**signer))) {
            let newest_slot = self.foreign_slots.entry(*signer).or_default();
            *newest_slot = slot.max(*newest_slot);
        }
    }

    /// Returns the keys with a foreign signature after `last_lost_slot`, which no earlier process explains. An
    /// earlier signature of a key that `is_active` can be from a process that still runs, and will then soon sign
    /// a later slot, so the node stays quiet meanwhile.
    pub fn take_duplicates(
        &mut self,
        last_lost_slot: Option<Slot>,
        is_active: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<(ValidatorIndex, Slot)> {
        let (duplicates, earlier): (Vec<_>, Vec<_>) = std::mem::take(&mut self.foreign_slots)
            .into_iter()
            .partition(|(_, slot)| last_lost_slot.is_none_or(|last| *slot > last + 1));
        for (_, slot) in earlier.into_iter().filter(|(index, _)| is_active(*index)) {
            self.quiet_end_slot = self.quiet_end_slot.max(slot + QUIET_SLOT_COUNT + 1);
        }
        duplicates
    }

    /// Returns whether the sync vote of `slot` waits for the vote deadline. Two nodes with one view
    /// sign identical messages, so each sees the other only in a message that it has not signed yet.
    /// A sync vote is not slashable, and only the next block needs it.
    pub fn is_probe_slot(&mut self, slot: Slot) -> bool {
        let is_new = slot < *self.first_signing_slot.get_or_insert(slot) + PROBE_SLOT_COUNT;
        (is_new && self.draw_probe(slot)) || self.is_vote_probe_slot(slot)
    }

    /// Like `is_probe_slot`, for the committee votes. Two processes that observe one key together see nothing, and
    /// most keys have no sync vote.
    pub fn is_vote_probe_slot(&self, slot: Slot) -> bool {
        self.activation_slot.is_some_and(|first| slot < first + VOTE_PROBE_SLOT_COUNT)
            && self.draw_probe(slot)
    }

    fn draw_probe(&self, slot: Slot) -> bool {
        hash_parts(&[&self.probe_seed.as_nanos().to_le_bytes(), &slot.to_le_bytes()])[0] < 128
    }
}
