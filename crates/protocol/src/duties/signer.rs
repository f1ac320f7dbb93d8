//! Decides which local validators may sign. The keys directory can be rolled back or lost, so the
//! decision also rests on how the node started and on the validators' messages seen on the network.

use cassowary_state::BeaconState;
use cassowary_storage::{KeyStore, StorageError, VoteBounds};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{AttestationData, Epoch, Slot, Timestamp, ValidatorIndex, get_epoch};

use super::duplicates::DuplicateDetector;
use super::{NotSigningReason, SigningStatus};
use crate::chain::Chain;
use crate::votes::{DutyMessage, LocalSigners};

/// Whole epochs for which the node must be current before a key without a record signs. Every earlier
/// vote has then left the vote window, and another node with the key would have voted twice.
const OBSERVED_EPOCH_COUNT: Epoch = 2;

/// How the node became current, which decides what its validators may sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SigningPermit {
    /// The last slot that another process may have signed, or `None` after a start before genesis.
    pub start_slot: Option<Slot>,
    /// The highest source that the chain justifies for a vote up to `start_slot`.
    pub min_source_epoch: Epoch,
    /// Whether no validator whose vote a backup can hide has a later duty in the same epoch.
    pub may_vote_in_start_epoch: bool,
    /// Whether the process started before genesis, so that keys without a record have signed nothing.
    pub is_launch: bool,
    pub current_since_slot: Slot,
}

impl SigningPermit {
    fn get_epoch_after_start(self) -> Epoch {
        self.start_slot.map_or(0, |slot| get_epoch(slot) + 1)
    }

    /// Returns the epoch in which keys without a record resume.
    fn get_resume_epoch(self) -> Epoch {
        let first_whole_epoch = self.current_since_slot.div_ceil(SLOTS_PER_EPOCH);
        if self.is_launch { 0 } else { first_whole_epoch + OBSERVED_EPOCH_COUNT }
    }
}

#[derive(Debug)]
pub struct Signer {
    pub keys: KeyStore,
    pub detector: DuplicateDetector,
    /// See `Duties::set_lost_source_epoch`.
    pub lost_source_epoch: Option<Epoch>,
    /// `None` while the node is not current.
    permit: Option<SigningPermit>,
    /// The `DuplicateKeys` that has stopped signing until the next permit.
    stop_reason: Option<NotSigningReason>,
    highest_justified_epoch: Epoch,
    status: SigningStatus,
    /// The slot for which `status` was computed under `permit`.
    status_slot: Option<Slot>,
}

impl Signer {
    pub fn new(keys: KeyStore, chain: &Chain, start_time: Timestamp) -> Self {
        let mut detector = DuplicateDetector::new(start_time);
        // Both directories show how long the previous process ran, even if the clock is now slow.
        let slot_after_blocks = chain.iter_blocks(1).next_back().map(|(slot, _)| slot + 1);
        if let Some(slot) = keys.get_last_signed_slot().max(slot_after_blocks) {
            detector.ignore_until(slot);
        }
        let mut signer = Self {
            keys,
            detector,
            lost_source_epoch: None,
            permit: None,
            stop_reason: None,
            highest_justified_epoch: 0,
            status: SigningStatus::default(),
            status_slot: None,
        };
        signer.set_stopped_status();
        signer
    }

    pub fn grant_permit(
        &mut self,
        permit: SigningPermit,
        chain: &Chain,
    ) -> Result<(), StorageError> {
        if self.permit.replace(permit) == Some(permit) || self.keys.get_keys().is_empty() {
            return Ok(());
        }
        // Under a slow clock, the previous process looks like a duplicate. After a correction the node
        // therefore observes the keys again, as after a restart.
        (self.status_slot, self.stop_reason) = (None, None);
        // A quick restart inherits the wait of the process before it.
        let epoch = permit.get_epoch_after_start();
        let inherited_epoch = self.keys.get_first_vote_epoch().min(epoch);
        self.keys.set_first_vote_epoch(if permit.may_vote_in_start_epoch {
            inherited_epoch
        } else {
            epoch
        });
        self.keys.raise_source_bounds(permit.min_source_epoch);
        self.commit_record(chain)
    }

    /// Like `Chain::sync_sources`. A record without keys has no source.
    pub fn sync_sources(&self, chain: &Chain, end_epoch: Epoch) -> bool {
        self.keys.get_keys().is_empty() || chain.sync_sources(end_epoch)
    }

    /// Makes the signing record durable on this thread, after the blocks that justify its sources.
    pub fn commit_record(&mut self, chain: &Chain) -> Result<(), StorageError> {
        if !self.sync_sources(chain, Epoch::MAX) {
            chain.get_store().finish_jobs()?;
        }
        self.keys.commit_record()
    }

    pub fn revoke_permit(&mut self) {
        if self.permit.take().is_some() {
            self.set_stopped_status();
        }
    }

    /// Takes the local validators' `messages` that the node has verified since the last call, and
    /// its view at the clock's `slot`. Call it before signing.
    pub fn observe_network(&mut self, messages: LocalSigners, chain: &Chain, slot: Slot) {
        for ((message_slot, message), signers) in messages {
            self.detector.check_message(message_slot, message, signers[0]);
            if let DutyMessage::Vote(data) = message {
                self.keys.add_seen_votes(&data, &signers);
            }
        }
        if let Some(permit) = self.get_active_permit()
            && let Some((slot, validator_index)) = self.detector.find_duplicate(permit.start_slot)
        {
            self.stop_reason = Some(NotSigningReason::DuplicateKeys { validator_index, slot });
            // The other node goes on signing, so a later process has to observe the keys first.
            self.keys.mark_records_incomplete();
            self.set_stopped_status();
        }
        if self.status_slot.replace(slot) == Some(slot) {
            return;
        }
        let (epoch, justified_epoch) = (get_epoch(slot), chain.get_snapshot().justified.epoch);
        self.highest_justified_epoch = self.highest_justified_epoch.max(justified_epoch);
        // Added keys await their source without a record, so that the recorded keys can go on voting.
        if self.get_active_permit().is_some_and(|permit| epoch >= permit.get_resume_epoch())
            && (self.lost_source_epoch.is_none() || self.keys.is_copied())
        {
            self.keys.complete_records(self.highest_justified_epoch);
        }
        self.set_status(self.compute_status(chain.get_head_state(), epoch));
    }

    pub fn get_active_permit(&self) -> Option<SigningPermit> {
        self.permit.filter(|_| self.stop_reason.is_none())
    }

    pub fn may_sign_slot(&self, slot: Slot) -> bool {
        self.get_active_permit().is_some_and(|it| it.start_slot < Some(slot))
            && !self.detector.is_suspect_slot(slot)
    }

    /// Returns those of the local `validators` that may sign `data`, and claims their votes.
    pub fn claim_votes(
        &mut self,
        data: &AttestationData,
        mut validators: Vec<ValidatorIndex>,
    ) -> Vec<ValidatorIndex> {
        validators.retain(|index| {
            let bounds = self.keys.get_vote_bounds(*index).unwrap_or_default();
            self.find_reason(bounds, data.source.epoch, data.target.epoch).is_none()
        });
        self.keys.claim_votes(data, &validators)
    }

    /// Returns why a key with `bounds` cannot vote in `epoch`, other than having voted in it.
    fn find_reason(
        &self,
        bounds: VoteBounds,
        source_epoch: Epoch,
        epoch: Epoch,
    ) -> Option<NotSigningReason> {
        let Some(permit) = self.get_active_permit() else {
            return self.stop_reason.or(Some(NotSigningReason::NodeNotCurrent));
        };
        // A backup can hide the votes of the last slots before a quick restart. Their signers have no
        // second turn in the epoch if its shuffling is the same on every viable fork, which a
        // justified previous epoch ensures.
        let first_vote_epoch = match source_epoch + 1 >= epoch {
            true => self.keys.get_first_vote_epoch(),
            false => permit.get_epoch_after_start(),
        };
        let lost_source = self
            .lost_source_epoch
            .map(|source_epoch| NotSigningReason::SourceTooLow { source_epoch });
        if !bounds.is_complete && epoch >= permit.get_resume_epoch() && lost_source.is_some() {
            lost_source
        } else if !bounds.is_complete {
            Some(NotSigningReason::NoSigningRecord { resume_epoch: permit.get_resume_epoch() })
        } else if bounds.min_target_epoch > epoch + 1 {
            Some(NotSigningReason::FutureTarget { resume_epoch: bounds.min_target_epoch })
        } else if bounds.min_source_epoch > source_epoch {
            Some(NotSigningReason::SourceTooLow { source_epoch: bounds.min_source_epoch })
        } else if lost_source.is_some() && self.keys.is_copied() {
            lost_source
        } else {
            (epoch < first_vote_epoch)
                .then_some(NotSigningReason::StartEpoch { resume_epoch: first_vote_epoch })
        }
    }

    /// Returns the status in `epoch`, for votes on the head whose post-state is `state`.
    fn compute_status(&self, state: &BeaconState, epoch: Epoch) -> SigningStatus {
        let source = match state.get_epoch() < epoch {
            true => state.get_unrealized_justified_checkpoint(),
            false => state.get_justified_checkpoint(),
        };
        let find_reason = |bounds| self.find_reason(bounds, source.epoch, epoch);
        let mut status = SigningStatus::new(self.keys.get_keys().len());
        for (bounds, key_count) in self.keys.count_keys_by_bounds() {
            if let Some(reason) = find_reason(bounds) {
                status.add_not_signing(key_count, reason);
            }
        }
        let exited_bounds =
            state.iter_exited_indices().filter_map(|it| self.keys.get_vote_bounds(it));
        let exited_count = exited_bounds.filter(|bounds| find_reason(*bounds).is_none()).count();
        status.add_not_signing(exited_count, NotSigningReason::Exited);
        status
    }

    pub fn get_status(&self) -> SigningStatus {
        self.status
    }

    fn set_status(&mut self, status: SigningStatus) {
        status.log_change(std::mem::replace(&mut self.status, status));
    }

    /// Reports that no validator signs.
    fn set_stopped_status(&mut self) {
        let mut status = SigningStatus::new(self.keys.get_keys().len());
        let reason = self.stop_reason.unwrap_or(NotSigningReason::NodeNotCurrent);
        status.add_not_signing(status.validator_count, reason);
        self.set_status(status);
    }
}
