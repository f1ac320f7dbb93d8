//! Keys that join and leave a running signer, and those that stop because another process has them too.

use std::collections::{BTreeSet, HashMap, HashSet};

use cassowary_keystore::Interchange;
use cassowary_storage::{KeyImport, KeyState, SlashingProtection, StorageError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Epoch, Operation, PublicKey, SignedVoluntaryExit, Slot, Timestamp, ValidatorIndex,
    VoluntaryExit, get_epoch,
};

use super::{NotSigningReason, Signer, SigningPermit, get_resume_epoch};
use crate::readiness::limits::MAX_CLOCK_LEAD_SLOTS;

/// Keys that have arrived together, so that another process with some of them can have all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// The keys that had a record at the start.
    Record,
    /// The keys that were imported in `slot`, which is 0 for those from before the start.
    Import { slot: Slot, has_history: bool },
}

impl Origin {
    /// Returns whether a key's former process, whose clock can lead, can have signed for `signed_slot`.
    fn is_after_signature(self, signed_slot: Slot) -> bool {
        matches!(self, Self::Import { slot: slot @ 1.., .. } if signed_slot <= slot + MAX_CLOCK_LEAD_SLOTS)
    }
}

#[derive(Debug)]
pub(super) struct KeyOrigins {
    imports: HashMap<PublicKey, Origin>,
    /// Whether the start has found a trace of a copy or a rollback in the record, until its keys have been observed.
    is_record_suspect: bool,
}

impl KeyOrigins {
    pub fn new(keys: &SlashingProtection) -> Self {
        let states = [KeyState::Duplicate, KeyState::Added, KeyState::Imported, KeyState::Observed];
        let imports = states.into_iter().flat_map(|state| {
            let origin = Origin::Import { slot: 0, has_history: state == KeyState::Imported };
            keys.iter_keys_in_state(state).map(move |key| (key, origin))
        });
        Self { imports: imports.collect(), is_record_suspect: keys.has_suspect_record() }
    }

    fn get_origin(&self, key: &PublicKey) -> Origin {
        self.imports.get(key).copied().unwrap_or(Origin::Record)
    }
}

fn has_state(keys: &SlashingProtection, index: ValidatorIndex, state: KeyState) -> bool {
    keys.get_vote_bounds(index).is_some_and(|bounds| bounds.state == state)
}

impl Signer {
    /// Stores all `histories` and those of `imports` that the signer lacks, and returns for each whether it is new. A key
    /// with a recent history signs from the next epoch, and any other after two whole epochs.
    pub fn import_keys(
        &mut self,
        imports: &[KeyImport],
        histories: &Interchange,
        now: Timestamp,
    ) -> Result<Vec<bool>, StorageError> {
        let (had_keys, slot) = (!self.keys.is_empty(), self.config.get_slot_at(now));
        let are_new = self.keys.import_keys(imports, histories, slot);
        let keys_with_history: HashSet<_> =
            self.keys.iter_keys_in_state(KeyState::Imported).collect();
        for (import, _) in imports.iter().zip(&are_new).filter(|(_, is_new)| **is_new) {
            let has_history = keys_with_history.contains(&import.public_key);
            let origin = Origin::Import { slot, has_history };
            self.origins.imports.insert(import.public_key, origin);
        }
        // A permit sets no fence in a record without keys.
        if let Some(permit) = self.permit.filter(|_| !had_keys && !self.keys.is_empty()) {
            self.commit_fence(permit)?;
        }
        self.update_key_list();
        self.commit_record()?;
        Ok(are_new)
    }

    /// Removes `public_keys` durably. Returns those that the signer had, and the history of each that its record
    /// lists. A history also covers the messages that have not left the process yet.
    pub fn remove_keys(
        &mut self,
        public_keys: &HashSet<PublicKey>,
        now: Timestamp,
    ) -> Result<(HashSet<PublicKey>, Interchange), StorageError> {
        let removed_keys = self.keys.remove_keys(public_keys);
        self.origins.imports.retain(|key, _| !removed_keys.contains(key));
        self.update_key_list();
        self.commit_record()?;
        let last_lost_slot = self.config.get_slot_at(now) + MAX_CLOCK_LEAD_SLOTS;
        // Without a permit, the machine can have resumed from a snapshot of its memory.
        let is_trusted = self.permit.is_some();
        Ok((removed_keys, self.keys.export_histories(public_keys, last_lost_slot, is_trusted)))
    }

    /// Returns `None` unless the signer has `public_key` and knows its validator index. The signature is valid from
    /// `now` until the next upgrade.
    pub fn sign_exit(
        &self,
        public_key: &PublicKey,
        epoch: Epoch,
        now: Timestamp,
    ) -> Option<SignedVoluntaryExit> {
        let (_, index, secret_key) = self.keys.iter_keys().find(|(key, ..)| key == public_key)?;
        let message = VoluntaryExit { epoch, validator_index: index?.into() };
        let clock_epoch = get_epoch(self.config.get_slot_at(now));
        let signature =
            Operation::from(message).sign([secret_key], clock_epoch, &self.config).signature;
        Some(SignedVoluntaryExit { message, signature })
    }

    /// Like `is_probe_slot`, for the committee votes.
    pub fn is_vote_probe_slot(&self, slot: Slot) -> bool {
        self.detector.is_vote_probe_slot(slot)
    }

    /// Begins the probes of keys that are about to sign, and that another process can have received at the same time.
    fn update_activation_slot(&mut self, permit: SigningPermit, clock_slot: Slot) {
        let ends_observation = self.keys.iter_groups().any(|(bounds, _)| {
            bounds.state == KeyState::Observed && bounds.min_target_epoch <= get_epoch(clock_slot)
        });
        let is_copy = self.origins.is_record_suspect && permit.last_lost_slot.is_some();
        let slot = ends_observation.then_some(clock_slot).or(is_copy.then_some(permit.answer_slot));
        self.detector.activation_slot = self.detector.activation_slot.max(slot);
    }

    /// Stops each key that another process signs with. Call it before the observed keys are activated.
    pub(super) fn stop_duplicates(&mut self, permit: SigningPermit, clock_slot: Slot) {
        self.update_activation_slot(permit, clock_slot);
        let is_active = |index| has_state(&self.keys, index, KeyState::Active);
        let duplicates = self.detector.take_duplicates(permit.last_lost_slot, is_active);
        self.origins.is_record_suspect &=
            get_epoch(clock_slot) < get_resume_epoch(permit.answer_slot);
        let mut origins = BTreeSet::new();
        for (validator_index, slot) in duplicates {
            let Some(public_key) = self.keys.get_public_key(validator_index) else { continue };
            let origin = self.origins.get_origin(&public_key);
            if origin.is_after_signature(slot)
                || has_state(&self.keys, validator_index, KeyState::Duplicate)
            {
                continue;
            }
            self.keys.mark_duplicate(validator_index);
            self.duplicate_reason = Some(NotSigningReason::DuplicateKeys { validator_index, slot });
            origins.insert(origin);
        }
        for origin in &origins {
            self.stop_copied_keys(*origin, permit, clock_slot);
        }
        if !origins.is_empty() {
            self.update_key_list();
        }
    }

    /// Stops all keys of `origin` if its duplicates look like a copy of it, and the others sign before this process has
    /// observed them. Each would otherwise be found only by a vote that can be slashable.
    fn stop_copied_keys(&mut self, origin: Origin, permit: SigningPermit, clock_slot: Slot) {
        let first_slot = match origin {
            Origin::Record => permit.answer_slot,
            Origin::Import { slot, has_history: true } => slot.max(permit.answer_slot),
            // The other process can have observed them at the same time.
            Origin::Import { has_history: false, .. } => {
                let Some(slot) = self.detector.activation_slot else { return };
                slot
            }
        };
        if get_epoch(clock_slot) >= get_resume_epoch(first_slot) {
            return;
        }
        let keys = self.keys.iter_keys().filter(|(key, ..)| self.origins.get_origin(key) == origin);
        let indices = Vec::from_iter(keys.filter_map(|(_, index, _)| index));
        let duplicates =
            indices.iter().filter(|index| has_state(&self.keys, **index, KeyState::Duplicate));
        // A copy shows twice as many in the votes of one slot.
        let max_duplicate_count = match origin == Origin::Record && self.origins.is_record_suspect {
            true => 0,
            false => (indices.len() / (2 * SLOTS_PER_EPOCH as usize)).max(1),
        };
        if duplicates.count() > max_duplicate_count {
            // An observation finds each duplicate before the key signs.
            let is_observed = matches!(origin, Origin::Import { has_history: false, .. });
            for index in indices {
                if !is_observed || has_state(&self.keys, index, KeyState::Active) {
                    self.keys.mark_duplicate(index);
                }
            }
        }
    }
}
