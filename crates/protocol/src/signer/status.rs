//! What a node tells its operator about validators that are not signing.

use std::sync::Arc;

use cassowary_storage::{KeyState, SlashingProtection};
use cassowary_types::{Epoch, PublicKey, Slot, ValidatorIndex};
use serde::{Deserialize, Serialize};

/// The keys of a signer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyList {
    /// In increasing order.
    pub indices: Arc<[ValidatorIndex]>,
    /// The keys without a validator index.
    pub pending_keys: Vec<PublicKey>,
    /// Those of `indices` that have stopped because another process signs with their keys.
    pub duplicate_indices: Vec<ValidatorIndex>,
}

impl KeyList {
    pub(super) fn new(keys: &SlashingProtection) -> Self {
        let indices: Arc<[_]> = keys.get_keys().iter().map(|key| key.index).collect();
        let is_duplicate = |index: &ValidatorIndex| {
            keys.get_vote_bounds(*index).is_some_and(|it| it.state == KeyState::Duplicate)
        };
        Self {
            duplicate_indices: indices.iter().copied().filter(is_duplicate).collect(),
            pending_keys: keys.iter_pending_keys().collect(),
            indices,
        }
    }
}

/// Why a validator is not signing. The variants are in descending order of urgency.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, Serialize, Deserialize,
)]
pub enum NotSigningReason {
    #[error(
        "another node signed for validator {validator_index} in slot {slot}; the affected \
         keys sign nothing until a restart or a new import: run each key on one node only"
    )]
    DuplicateKeys { validator_index: ValidatorIndex, slot: Slot },
    #[error("the node has no connection to its signer; the log has the cause")]
    SignerUnreachable,
    #[error("the signer does not respond, or its keys disk does not")]
    SignerStalled,
    #[error("the clocks of the node and of its signer differ; correct the wrong one")]
    SignerClock,
    #[error(
        "the node and its signer have different upgrades; give both the same upgrades.toml, and restart them"
    )]
    SignerSchedule,
    #[error("the signer's validator_keys.json gives keys other indices than the registry does")]
    KeyMismatch,
    #[error(
        "`cassowary keys export` has written the keys with their histories for another directory; remove them \
         here, or import them here again if they run nowhere else"
    )]
    Exported,
    #[error("the node is not current")]
    NodeNotCurrent,
    #[error(
        "after a reboot, a restore or a move of keys, a vote could surround a lost one; signing resumes once \
         the chain has justified epoch {source_epoch}; if it does not, see \"When a node waits\" in \
         docs/operating.md for `cassowary keys accept-copy`"
    )]
    Fence { source_epoch: Epoch },
    #[error(
        "under a quarter of the stake has voted for an epoch, so a copy of the keys can have replaced this node; \
         signing resumes once it reaches the network"
    )]
    Isolated,
    #[error(
        "the keys are new here, or have no signing record; signing resumes in epoch {resume_epoch}"
    )]
    NoSigningRecord { resume_epoch: Epoch },
    #[error(
        "the signing record has a vote for a future epoch; check the clock; votes resume in epoch \
         {resume_epoch}"
    )]
    FutureTarget { resume_epoch: Epoch },
    #[error(
        "a vote could surround an earlier one; votes resume once the votes in the head's own \
         chain have justified epoch {source_epoch} or a later one, which a checkpoint alone does not"
    )]
    SourceTooLow { source_epoch: Epoch },
    #[error(
        "the keys directory is a copy, whose original may still sign; signing resumes in epoch {resume_epoch}, or \
         after `cassowary keys accept-copy` if the original has stopped"
    )]
    CopiedRecord { resume_epoch: Epoch },
    #[error(
        "an earlier process may have voted in this epoch; votes resume in epoch {resume_epoch}"
    )]
    StartEpoch { resume_epoch: Epoch },
    #[error(
        "another process may have signed in the last slots; signing resumes in slot {resume_slot}"
    )]
    StartSlots { resume_slot: Slot },
    #[error("the keys have no validator index yet, since their deposits are not finalized")]
    PendingDeposit,
    #[error("the validators have exited")]
    Exited,
}

impl NotSigningReason {
    /// Returns the identifier that the API and the metrics use.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::DuplicateKeys { .. } => "duplicate_keys",
            Self::SignerUnreachable => "signer_unreachable",
            Self::SignerStalled => "signer_stalled",
            Self::SignerClock => "signer_clock",
            Self::SignerSchedule => "signer_upgrades",
            Self::KeyMismatch => "key_mismatch",
            Self::Exported => "exported",
            Self::NodeNotCurrent => "node_not_current",
            Self::NoSigningRecord { .. } => "no_signing_record",
            Self::Isolated => "isolated",
            Self::CopiedRecord { .. } => "copied_record",
            Self::FutureTarget { .. } => "future_target",
            Self::SourceTooLow { .. } => "source_too_low",
            Self::StartEpoch { .. } => "start_epoch",
            Self::Fence { .. } => "fence",
            Self::StartSlots { .. } => "start_slots",
            Self::PendingDeposit => "pending_deposit",
            Self::Exited => "exited",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningStatus {
    pub validator_count: usize,
    /// The validators that sign no committee votes, for any reason.
    pub not_signing_count: usize,
    /// The most urgent of their reasons. It is `None` exactly if `not_signing_count` is 0, except on a node
    /// that has not yet learned its signer's keys.
    pub reason: Option<NotSigningReason>,
}

impl SigningStatus {
    pub(super) fn new(validator_count: usize) -> Self {
        Self { validator_count, ..Self::default() }
    }

    /// Returns the status in which no validator signs, for `reason`.
    pub fn stop_all(self, reason: NotSigningReason) -> Self {
        Self { not_signing_count: self.validator_count, reason: Some(reason), ..self }
    }

    /// Logs the status if its kind of reason differs from that of `previous`.
    pub(super) fn log_change(self, previous: Self) {
        let [name, previous_name] = [self, previous].map(|it| it.reason.map(|it| it.get_name()));
        let Self { validator_count, not_signing_count, reason } = self;
        match reason {
            _ if name == previous_name => {}
            None => tracing::info!(validator_count, "all validators are signing"),
            // The node's readiness is logged with its own cause.
            Some(NotSigningReason::NodeNotCurrent) => {}
            Some(reason @ NotSigningReason::DuplicateKeys { .. }) => {
                tracing::error!(not_signing_count, "validators are not signing: {reason}");
            }
            Some(reason) => {
                tracing::warn!(not_signing_count, "validators are not signing: {reason}");
            }
        }
    }

    pub(super) fn add_not_signing(&mut self, count: usize, reason: NotSigningReason) {
        if count > 0 {
            self.not_signing_count += count;
            self.reason = Some(self.reason.map_or(reason, |other| other.min(reason)));
        }
    }
}
