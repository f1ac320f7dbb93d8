//! The validators' keys with their record, in a node or in a process of their own. `docs/signer.md` has the model.
//!
//! The signing record can be rolled back or lost, so whether a key may sign also rests on a node's answer, and on
//! the validators' messages seen on the network.

mod client;
mod copy_wait;
mod duplicates;
mod key_set;
mod messages;
mod outbox;
mod presence;
mod recent_votes;
mod service;
mod signing;
mod status;
mod tunnel;
pub mod wire;

use std::sync::Arc;

use cassowary_storage::{DiskJob, KeyState, SlashingProtection, StorageError, VoteBounds};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Epoch, NetworkConfig, PublicKey, Slot, Timestamp, ValidatorIndex, get_epoch,
};

pub(crate) use self::client::SignerClient;
pub use self::client::SignerEvent;
use self::copy_wait::CopyWait;
use self::duplicates::DuplicateDetector;
use self::key_set::KeyOrigins;
pub use self::messages::*;
use self::outbox::Outbox;
pub(crate) use self::presence::partition_keys;
use self::recent_votes::RecentVotes;
pub use self::service::{SessionId, SessionStatus, SignerService};
pub use self::status::{KeyList, NotSigningReason, SigningStatus};
pub(crate) use self::tunnel::Tunnel;
pub use self::wire::{MAX_NODE_FRAME_BYTES, MAX_SIGNER_FRAME_BYTES};
use crate::readiness::limits::MAX_CLOCK_LEAD_SLOTS;
use crate::votes::{DutyMessage, LocalSigners};

/// The votes of at most this many slots are signed late, after the node was too busy for them.
pub(crate) const MAX_OVERDUE_SLOT_COUNT: Slot = 16;
/// Whole epochs for which the node must have its answer before a key without a record signs. Every earlier
/// vote has then left the vote window, and another node with the key would have voted twice.
const OBSERVED_EPOCH_COUNT: Epoch = 2;

/// The node's answer, which decides what its validators may sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SigningPermit {
    /// The last slot that another process can have signed, or `None` after a start before genesis.
    pub last_lost_slot: Option<Slot>,
    /// Whether the record can have been rolled back although its marker matches.
    pub needs_fence: bool,
    /// Whether a copy of the record can have signed up to `last_lost_slot`, although with no higher source.
    pub needs_slot_fence: bool,
    /// Whether the chain has a vote of the keys that their record lacks.
    pub has_unrecorded_vote: bool,
    /// False if the record has replaced one that has just been in use on this machine.
    pub may_have_original: bool,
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
    /// Like `SigningPermit::has_unrecorded_vote`, for the chains of that quorum.
    pub has_unrecorded_vote: bool,
    /// The slot of the newest recent block with over two thirds of the sync seats.
    pub supermajority_slot: Option<Slot>,
    /// Whether the operator has just run `keys accept-copy`.
    pub is_accepted: bool,
}

/// Returns the end of an observation that begins in `slot`.
fn get_resume_epoch(slot: Slot) -> Epoch {
    slot.div_ceil(SLOTS_PER_EPOCH) + OBSERVED_EPOCH_COUNT
}

#[derive(Debug)]
pub struct Signer {
    config: NetworkConfig,
    keys: SlashingProtection,
    key_list: Arc<KeyList>,
    origins: KeyOrigins,
    /// Whether the record was suspect at the start, or has since proved to lack signatures and had no marker.
    may_be_copy: bool,
    copy_wait: Option<CopyWait>,
    detector: DuplicateDetector,
    outbox: Outbox,
    recent_votes: RecentVotes,
    prepared_ptc_vote: Option<(PtcVoteRequest, crate::votes::Aggregate)>,
    /// `None` while the node has no answer.
    permit: Option<SigningPermit>,
    /// The `DuplicateKeys` of the keys in `KeyState::Duplicate`.
    duplicate_reason: Option<NotSigningReason>,
    status: SigningStatus,
    /// The clock's slot and the first signing slot for which `status` holds. Any other change resets it.
    status_inputs: Option<(Slot, Slot)>,
}

impl Signer {
    /// `start_time` is when the process started.
    pub fn new(config: NetworkConfig, keys: SlashingProtection, start_time: Timestamp) -> Self {
        let mut detector = DuplicateDetector::new(start_time);
        keys.get_last_signed_slot().into_iter().for_each(|slot| detector.ignore_until(slot));
        Self {
            recent_votes: RecentVotes::new(&keys, &config),
            config,
            key_list: Arc::new(KeyList::new(&keys)),
            origins: KeyOrigins::new(&keys),
            may_be_copy: keys.has_suspect_record(),
            copy_wait: None,
            keys,
            detector,
            outbox: Outbox::default(),
            prepared_ptc_vote: None,
            permit: None,
            duplicate_reason: None,
            status: SigningStatus::default(),
            status_inputs: None,
        }
    }

    pub fn get_config(&self) -> &NetworkConfig {
        &self.config
    }

    pub fn get_keys(&self) -> &SlashingProtection {
        &self.keys
    }

    /// Returns the same `Arc` until the list changes.
    pub fn get_key_list(&self) -> &Arc<KeyList> {
        &self.key_list
    }

    /// Call it after any change of the keys, of their indices or of the duplicates.
    fn update_key_list(&mut self) {
        let key_list = KeyList::new(&self.keys);
        if *self.key_list != key_list {
            self.key_list = Arc::new(key_list);
        }
        self.status_inputs = None;
    }

    /// See `SlashingProtection::assign_indices`.
    pub fn assign_indices(&mut self, find_index: impl Fn(&PublicKey) -> Option<ValidatorIndex>) {
        if self.keys.assign_indices(find_index) > 0 {
            self.update_key_list();
        }
    }

    /// Allows signing as far as the keys' fence does, and records that fence. Call it once for each answer.
    pub fn grant_permit(&mut self, permit: SigningPermit) -> Result<(), StorageError> {
        self.permit = None;
        if permit.has_unrecorded_vote {
            self.handle_unrecorded_signature();
        }
        self.permit = Some(permit);
        if self.keys.is_empty() {
            return Ok(());
        }
        self.may_be_copy &= self.keys.has_suspect_record();
        self.copy_wait = CopyWait::begin_wait(permit).filter(|_| self.may_be_copy);
        self.keys.expire_histories(get_epoch(permit.answer_slot));
        // Under a slow clock, the previous process looks like a duplicate. After a correction the node
        // therefore observes those keys again, as after a restart.
        let states = [KeyState::Duplicate, KeyState::Added, KeyState::Observed];
        let resume_epoch =
            permit.last_lost_slot.map_or(0, |_| get_resume_epoch(permit.answer_slot));
        self.keys.observe_keys(&states, permit.last_lost_slot, resume_epoch);
        let next_epoch = permit.last_lost_slot.map_or(0, |_| get_epoch(permit.answer_slot) + 1);
        self.keys.observe_keys(&[KeyState::Imported], permit.last_lost_slot, next_epoch);
        self.update_key_list();
        self.commit_fence(permit)
    }

    /// The record was rolled back, or a copy of it has run elsewhere. No quorum can tell what else it lacks.
    fn handle_unrecorded_signature(&mut self) {
        if self.permit.is_some() {
            return self.keys.mark_fenced_keys_suspect();
        }
        self.may_be_copy |= self.keys.is_unverified();
        self.keys.mark_record_suspect();
    }

    fn commit_fence(&mut self, permit: SigningPermit) -> Result<(), StorageError> {
        if !self.keys.is_current() || permit.needs_fence {
            self.keys.commit_fence(permit.last_lost_slot)?;
        } else if permit.needs_slot_fence {
            self.keys.commit_slot_fence(permit.last_lost_slot)?;
        }
        Ok(())
    }

    /// Signs nothing until `grant_permit`, and drops the messages that wait for the record.
    pub fn revoke_permit(&mut self) {
        (self.permit, self.status_inputs) = (None, None);
        self.discard_messages();
    }

    pub fn get_permit(&self) -> Option<SigningPermit> {
        self.permit
    }

    /// Call it only under a permit.
    pub fn end_fences(&mut self, evidence: FenceEvidence) {
        if evidence.has_unrecorded_vote {
            self.handle_unrecorded_signature();
        }
        self.copy_wait.take_if(|wait| !wait.apply_evidence(evidence));
        // The keys stay suspect, so that the wait outlasts a restart.
        if self.copy_wait.is_some() {
            return;
        }
        let FenceEvidence { chain_source_epoch, quorum_source_epoch, is_accepted, .. } = evidence;
        let has_ended = self.keys.end_fences(|bounds| {
            if is_accepted || chain_source_epoch >= bounds.fence_source_epoch {
                Some(chain_source_epoch)
            } else {
                quorum_source_epoch.filter(|_| !bounds.is_suspect)
            }
        });
        self.status_inputs.take_if(|_| has_ended);
    }

    /// Takes the oldest signed message whose record is durable.
    pub fn take_message(&mut self) -> Option<SignedMessage> {
        self.outbox.take_covered(&self.keys)
    }

    /// Yields the messages that `take_message` will return. Those that are slashable must not leave the process.
    pub(crate) fn iter_messages(&self) -> impl Iterator<Item = &SignedMessage> {
        self.outbox.iter_messages()
    }

    /// Drops the messages that wait for the record.
    pub fn discard_messages(&mut self) {
        (self.outbox, self.recent_votes.is_interrupted) = (Outbox::default(), true);
    }

    /// Returns the job that writes the changed record.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.keys.take_job()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_results(&mut self) -> Result<(), StorageError> {
        self.keys.apply_job_results()
    }

    /// Makes the signing record durable on this thread.
    pub fn commit_record(&mut self) -> Result<(), StorageError> {
        self.keys.commit_record()
    }

    /// Takes no signature for `slot` or an earlier one for a duplicate's.
    pub fn ignore_signatures_until(&mut self, slot: Slot) {
        self.detector.ignore_until(slot);
    }

    /// Returns whether the sync vote of `slot` waits for the vote deadline, so that a duplicate shows.
    pub fn is_probe_slot(&mut self, slot: Slot) -> bool {
        self.detector.is_probe_slot(slot)
    }

    /// Takes verified `messages` of the keys, whichever process has signed them.
    pub(crate) fn observe_signatures(&mut self, messages: LocalSigners) {
        for ((message_slot, message), signers) in messages {
            self.detector.check_message((message_slot, message), &signers, |index| {
                let bounds = self.keys.get_vote_bounds(index).unwrap_or_default();
                let is_unclaimed = matches!(message, DutyMessage::Vote(data) if data.target.epoch >= bounds.min_target_epoch);
                bounds.may_sign() && !is_unclaimed
            });
            if let DutyMessage::Vote(data) = message {
                if signers.iter().any(|index| self.keys.lacks_vote(*index, data.target.epoch)) {
                    self.handle_unrecorded_signature();
                }
                self.keys.add_seen_votes(&data, &signers);
            }
        }
    }

    /// Takes the clock's `slot`. Call it after `observe_signatures`, and before signing.
    pub fn advance_to_slot(&mut self, slot: Slot) {
        self.outbox.remove_expired(slot);
        self.copy_wait.take_if(|wait| slot >= wait.get_end_slot());
        if let Some(permit) = self.permit {
            self.stop_duplicates(permit, slot);
            let last_lost_slot = Some(slot + MAX_CLOCK_LEAD_SLOTS);
            self.keys.observe_keys(&[KeyState::Added], last_lost_slot, get_resume_epoch(slot));
            self.keys.observe_keys(&[KeyState::Imported], last_lost_slot, get_epoch(slot) + 1);
            self.keys.activate_observed_keys(get_epoch(slot));
        }
    }

    /// Returns the first slot that neither the fence nor another process's last signature excludes.
    fn get_first_signing_slot(&self) -> Slot {
        let copy_end_slot = self.copy_wait.as_ref().map_or(0, CopyWait::get_end_slot);
        self.keys.get_first_unfenced_slot().max(self.detector.quiet_end_slot).max(copy_end_slot)
    }

    pub fn may_sign_slot(&self, slot: Slot) -> bool {
        self.permit.is_some() && slot >= self.get_first_signing_slot()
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
            _ if self.permit.is_none() => NotSigningReason::NodeNotCurrent,
            KeyState::Duplicate => self.duplicate_reason?,
            KeyState::Exported => NotSigningReason::Exported,
            _ if bounds.fence_source_epoch > source_epoch => {
                NotSigningReason::Fence { source_epoch: bounds.fence_source_epoch }
            }
            KeyState::Removed | KeyState::Added | KeyState::Imported | KeyState::Observed => {
                NotSigningReason::NoSigningRecord { resume_epoch }
            }
            _ if let Some(wait) = &self.copy_wait => {
                NotSigningReason::CopiedRecord { resume_epoch: wait.resume_epoch }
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

    pub fn is_status_outdated(&self, slot: Slot) -> bool {
        self.status_inputs != Some((slot, self.get_first_signing_slot()))
    }

    /// Computes the status in the clock's `slot`, in which a vote for the head has the source `source_epoch`.
    pub fn update_status(
        &mut self,
        slot: Slot,
        source_epoch: Epoch,
        exited_indices: impl Iterator<Item = ValidatorIndex>,
    ) {
        self.status_inputs = Some((slot, self.get_first_signing_slot()));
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
        let exited_bounds = exited_indices.filter_map(|index| self.keys.get_vote_bounds(index));
        status
            .add_not_signing(exited_bounds.filter(has_no_reason).count(), NotSigningReason::Exited);
        status.log_change(std::mem::replace(&mut self.status, status));
    }

    pub fn get_status(&self) -> SigningStatus {
        self.status
    }
}
