//! The results of imports and lookups.

use cassowary_fork_choice::ForkChoiceError;
use cassowary_state::{BlockError, StateError};
use cassowary_storage::StorageError;
use cassowary_types::{EnvelopeError, ProposerSlashing, Root};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportOutcome {
    Imported,
    Known,
    /// The block with this root is not imported: a block's parent, or a payload's block.
    MissingParent(Root),
    /// The block's slot has not started.
    Future,
    /// The message is dropped, and its sender may be honest.
    Ignored(IgnoreReason),
    /// No honest peer sends the message.
    Invalid(InvalidReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IgnoreReason {
    #[error("the block is at or before the finalized slot, or conflicts with finality")]
    Finalized,
    #[error("the state regeneration budget of this slot is used up")]
    RegenerationBudget,
    #[error("the proposer already has MAX_BLOCKS_PER_PROPOSAL blocks in this slot")]
    ProposalLimit,
    #[error("the allowance for further blocks in occupied slots is used up")]
    SurplusLimit,
    #[error("proposer_index is beyond the keys that the node knows")]
    UnknownProposer,
    #[error("{}", StateError::MinorityJustification)]
    MinorityJustification,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidReason {
    #[error("the proposer signature is invalid")]
    ProposerSignature,
    #[error("the block's slot is not after its parent's")]
    SlotOrder,
    #[error(transparent)]
    Transition(#[from] BlockError),
    #[error("the envelope is not valid SSZ")]
    EnvelopeEncoding,
    #[error(transparent)]
    Envelope(#[from] EnvelopeError),
}

impl InvalidReason {
    /// Returns whether a block that passes `Chain::has_expected_proposer` can have this defect.
    pub fn is_found_after_forwarding(&self) -> bool {
        matches!(self, Self::Transition(error) if !matches!(error, BlockError::ProposerIndex { .. }))
    }
}

/// The result of `Chain::import_block`. The proposer signature has been verified if the outcome is
/// `Imported`, `MissingParent` or `Future`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockImport {
    pub root: Root,
    pub outcome: ImportOutcome,
    /// Set for the second imported block of one proposer and slot.
    pub equivocation: Option<Box<ProposerSlashing>>,
}

/// Only `Storage` is fatal. For the others, ignore the message that caused the lookup.
#[derive(Debug, thiserror::Error)]
pub enum LookupError {
    #[error("block {0} is not imported")]
    UnknownBlock(Root),
    #[error("the state regeneration budget of this slot is used up")]
    RegenerationBudget,
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the chain store has no anchor")]
    Uninitialized,
    #[error(transparent)]
    Config(#[from] cassowary_types::ConfigError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl ImportOutcome {
    pub(super) fn get_label(&self) -> &'static str {
        match self {
            Self::Imported => "imported",
            Self::Known => "known",
            Self::MissingParent(_) => "missing_parent",
            Self::Future => "future",
            Self::Ignored(IgnoreReason::Finalized) => "finalized",
            Self::Ignored(IgnoreReason::RegenerationBudget) => "regeneration_budget",
            Self::Ignored(IgnoreReason::ProposalLimit) => "proposal_limit",
            Self::Ignored(IgnoreReason::SurplusLimit) => "surplus_limit",
            Self::Ignored(IgnoreReason::UnknownProposer) => "unknown_proposer",
            Self::Ignored(IgnoreReason::MinorityJustification) => "minority_justification",
            Self::Invalid(_) => "invalid",
        }
    }
}

/// Fork choice receives only verified data, so it fails only if the stored chain is inconsistent.
impl From<ForkChoiceError> for LookupError {
    fn from(error: ForkChoiceError) -> Self {
        Self::Storage(StorageError::Damaged(format!("fork choice refuses the chain: {error}")))
    }
}

/// For a lookup that cannot fail on a consistent store: unbudgeted, and of an imported block.
impl From<LookupError> for StorageError {
    fn from(error: LookupError) -> Self {
        match error {
            LookupError::Storage(error) => error,
            error => Self::Damaged(error.to_string()),
        }
    }
}
