//! Decides which local validators may sign. The signing record can be rolled back or lost, so the decision also
//! rests on the node's answer, and on the validators' messages seen on the network.

use cassowary_storage::{KeyState, SlashingProtection, StorageError, VoteBounds};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Epoch, Slot, Timestamp, get_epoch};

use super::duplicates::DuplicateDetector;
use super::{NotSigningReason, SigningStatus};
use crate::chain::Chain;
use crate::readiness::get_source_epoch;
use crate::readiness::limits::MAX_CLOCK_LEAD_SLOTS;
use crate::votes::{DutyMessage, LocalSigners};

/// Whole epochs for which the node must have its answer before a key without a record signs. Every earlier
/// vote has then left the vote window, and another node with the key would have voted twice.
const OBSERVED_EPOCH_COUNT: Epoch = 2;

/// The node's answer, which decides what its validators may sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SigningPermit {
    /// The last slot that another process can have signed, or `None` after a start before genesis.
    pub last_lost_slot: Option<Slot>,
    /// Whether the marker can have been rolled back with the machine's memory.
    pub has_clock_jumped: bool,
    /// The first slot whose votes the downtime can have prevented, if the marker shows it.
    pub first_missed_slot: Option<Slot>,
    /// The clock's slot at the answer.
    pub answer_slot: Slot,
}

/// What can end the fence of a key's sources.
#[derive(Clone, Copy, Debug, Default)]
pub struct FenceEvidence {
    /// The source of a vote for the head.
    pub chain_source_epoch: Epoch,
    /// The highest source that two thirds of the stake name, none of it suspect.
    pub quorum_source_epoch: Option<Epoch>,
    /// Whether the operator has just run `keys accept-copy`.
    pub is_accepted: bool,
}

/// Returns the end of an observation that begins in `slot`.
fn get_resume_epoch(slot: Slot) -> Epoch {
    slot.div_ceil(SLOTS_PER_EPOCH) + OBSERVED_EPOCH_COUNT
}

#[derive(Debug)]
pub struct Signer {
    pub keys: SlashingProtection,
    pub detector: DuplicateDetector,
    /// `None` while the node has no answer.
    permit: Option<SigningPermit>,
    /// The `DuplicateKeys` of the keys in `KeyState::Duplicate`.
    duplicate_reason: Option<NotSigningReason>,
    status: SigningStatus,
    /// The clock's slot and the first signing slot for which `status` holds. Any other change resets it.
    status_inputs: Option<(Slot, Slot)>,
}

impl Signer {
    pub fn new(keys: SlashingProtection, chain: &Chain, start_time: Timestamp) -> Self {
        let mut detector = DuplicateDetector::new(start_time);
        // Both directories show how long the previous process ran, even if the clock is now slow.
        let slot_after_blocks = chain.iter_blocks(1).next_back().map(|(slot, _)| slot + 1);
        if let Some(slot) = keys.get_last_signed_slot().max(slot_after_blocks) {
            detector.ignore_until(slot);
        }
        let mut signer = Self {
            keys,
            detector,
            permit: None,
            duplicate_reason: None,
            status: SigningStatus::default(),
            status_inputs: None,
        };
        signer.update_status(chain, 0);
        signer
    }

    /// Returns whether `permit` is new.
    pub fn grant_permit(
        &mut self,
        permit: SigningPermit,
        chain: &Chain,
    ) -> Result<bool, StorageError> {
        if self.permit.replace(permit) == Some(permit) || self.keys.is_empty() {
            return Ok(false);
        }
        self.status_inputs = None;
        // Under a slow clock, the previous process looks like a duplicate. After a correction the node
        // therefore observes those keys again, as after a restart.
        let states = [KeyState::Duplicate, KeyState::Added, KeyState::Observed];
        let resume_epoch =
            permit.last_lost_slot.map_or(0, |_| get_resume_epoch(permit.answer_slot));
        self.keys.observe_keys(&states, permit.last_lost_slot, resume_epoch);
        if !self.keys.is_current() || permit.has_clock_jumped {
            self.finish_source_jobs(chain)?;
            self.keys.commit_fence(permit.last_lost_slot)?;
        }
        Ok(true)
    }

    pub fn revoke_permit(&mut self, chain: &Chain) {
        if self.permit.take().is_some() {
            self.status_inputs = None;
            self.update_status(chain, 0);
        }
    }

    pub fn has_permit(&self) -> bool {
        self.permit.is_some()
    }

    /// Call it only under a permit.
    pub fn end_fences(&mut self, evidence: FenceEvidence) {
        let FenceEvidence { chain_source_epoch, quorum_source_epoch, is_accepted } = evidence;
        let has_ended = self.keys.end_fences(|bounds| {
            if is_accepted || chain_source_epoch >= bounds.fence_source_epoch {
                Some(chain_source_epoch)
            } else {
                quorum_source_epoch.filter(|_| !bounds.is_suspect)
            }
        });
        self.status_inputs.take_if(|_| has_ended);
    }

    /// Like `Chain::sync_sources`. A record without keys has no source.
    pub fn sync_sources(&self, chain: &Chain, end_epoch: Epoch) -> bool {
        self.keys.is_empty() || chain.sync_sources(end_epoch)
    }

    fn finish_source_jobs(&self, chain: &Chain) -> Result<(), StorageError> {
        match self.sync_sources(chain, Epoch::MAX) {
            true => Ok(()),
            false => chain.get_store().finish_jobs(),
        }
    }

    /// Makes the signing record durable on this thread, after the blocks that justify its sources.
    pub fn commit_record(&mut self, chain: &Chain) -> Result<(), StorageError> {
        self.finish_source_jobs(chain)?;
        self.keys.commit_record()
    }

    /// Takes the local validators' `messages` that the node has verified since the last call, and
    /// its view at the clock's `slot`. Call it before signing.
    pub fn observe_network(&mut self, messages: LocalSigners, chain: &Chain, slot: Slot) {
        for ((message_slot, message), signers) in messages {
            self.detector.check_message((message_slot, message), &signers, |index| {
                let bounds = self.keys.get_vote_bounds(index).unwrap_or_default();
                let is_unclaimed = matches!(message, DutyMessage::Vote(data) if data.target.epoch >= bounds.min_target_epoch);
                bounds.may_sign() && !is_unclaimed
            });
            if let DutyMessage::Vote(data) = message {
                self.keys.add_seen_votes(&data, &signers);
            }
        }
        if let Some(permit) = self.permit {
            self.stop_duplicates(permit, slot);
            let last_lost_slot = Some(slot + MAX_CLOCK_LEAD_SLOTS);
            self.keys.observe_keys(&[KeyState::Added], last_lost_slot, get_resume_epoch(slot));
            self.keys.activate_observed_keys(get_epoch(slot));
        }
        self.update_status(chain, slot);
    }

    /// Stops each key that another process signs with. If this process is too new to have observed its keys, and
    /// the key has a record, the other process can have the whole record. All keys then stop.
    fn stop_duplicates(&mut self, permit: SigningPermit, clock_slot: Slot) {
        let is_active = |keys: &SlashingProtection, index| {
            keys.get_vote_bounds(index).is_some_and(|bounds| bounds.state == KeyState::Active)
        };
        let is_new_process = get_epoch(clock_slot) < get_resume_epoch(permit.answer_slot);
        for (validator_index, slot) in
            self.detector.take_duplicates(permit.last_lost_slot, |it| is_active(&self.keys, it))
        {
            let stops_all = is_new_process && is_active(&self.keys, validator_index);
            self.keys.mark_duplicate((!stops_all).then_some(validator_index));
            self.duplicate_reason = Some(NotSigningReason::DuplicateKeys { validator_index, slot });
            self.status_inputs = None;
        }
    }

    /// Returns the first slot that neither the fence nor another process's last signature excludes.
    fn get_first_signing_slot(&self) -> Slot {
        self.keys.get_first_unfenced_slot().max(self.detector.quiet_end_slot)
    }

    pub fn may_sign_slot(&self, slot: Slot) -> bool {
        self.has_permit() && slot >= self.get_first_signing_slot()
    }

    /// Returns why a key with `bounds` cannot vote in `slot`, other than having voted in its epoch.
    fn find_reason(
        &self,
        bounds: VoteBounds,
        source_epoch: Epoch,
        slot: Slot,
    ) -> Option<NotSigningReason> {
        let (epoch, resume_epoch) = (get_epoch(slot), bounds.min_target_epoch);
        let min_source_epoch = bounds.min_source_epoch.max(self.keys.get_fixed_source_epoch(epoch));
        let first_vote_epoch = self.keys.get_first_unfenced_epoch();
        Some(match bounds.state {
            _ if !self.has_permit() => NotSigningReason::NodeNotCurrent,
            KeyState::Duplicate => self.duplicate_reason?,
            _ if bounds.fence_source_epoch > source_epoch => {
                NotSigningReason::Fence { source_epoch: bounds.fence_source_epoch }
            }
            KeyState::Removed | KeyState::Added | KeyState::Observed => {
                NotSigningReason::NoSigningRecord { resume_epoch }
            }
            _ if epoch < first_vote_epoch => {
                NotSigningReason::StartEpoch { resume_epoch: first_vote_epoch }
            }
            _ if resume_epoch > epoch + 1 => NotSigningReason::FutureTarget { resume_epoch },
            _ if min_source_epoch > source_epoch => {
                NotSigningReason::SourceTooLow { source_epoch: min_source_epoch }
            }
            _ if !self.may_sign_slot(slot) => {
                NotSigningReason::StartSlots { resume_slot: self.get_first_signing_slot() }
            }
            _ => return None,
        })
    }

    fn update_status(&mut self, chain: &Chain, slot: Slot) {
        let inputs = (slot, self.get_first_signing_slot());
        if self.status_inputs.replace(inputs) == Some(inputs) {
            return;
        }
        let source_epoch = get_source_epoch(chain, slot);
        let find_reason = |bounds| self.find_reason(bounds, source_epoch, slot);
        let mut status = SigningStatus::new(self.keys.iter_groups().map(|(_, count)| count).sum());
        for (bounds, key_count) in self.keys.iter_groups() {
            if let Some(reason) = find_reason(bounds) {
                status.add_not_signing(key_count, reason);
            }
        }
        let has_no_reason = |bounds: &VoteBounds| find_reason(*bounds).is_none();
        let pending_count = self.keys.iter_pending_bounds().filter(has_no_reason).count();
        status.add_not_signing(pending_count, NotSigningReason::PendingDeposit);
        let exited_indices = chain.get_head_state().iter_exited_indices();
        let exited_bounds = exited_indices.filter_map(|index| self.keys.get_vote_bounds(index));
        status
            .add_not_signing(exited_bounds.filter(has_no_reason).count(), NotSigningReason::Exited);
        status.log_change(std::mem::replace(&mut self.status, status));
    }

    pub fn get_status(&self) -> SigningStatus {
        self.status
    }
}
