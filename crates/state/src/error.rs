//! Error types, one per operation.

use std::path::PathBuf;

use cassowary_types::constants::MAX_VALIDATOR_COUNT;
use cassowary_types::{Checkpoint, Epoch, Root, Slot};

use crate::MAX_BUILDER_COUNT;

/// A lookup or advance outside the range that a state covers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("slot {slot} is out of range for a state at slot {state_slot}")]
    SlotOutOfRange { slot: Slot, state_slot: Slot },
    #[error("epoch {epoch} is out of range for a state at epoch {state_epoch}")]
    EpochOutOfRange { epoch: Epoch, state_epoch: Epoch },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error(transparent)]
    State(#[from] StateError),
    #[error("slot {slot} is not after the parent's slot {parent_slot}")]
    SlotNotAfterParent { slot: Slot, parent_slot: Slot },
    #[error("parent_root is {actual}, expected {expected}")]
    ParentRoot { actual: Root, expected: Root },
    #[error("proposer_index is {actual}, expected {expected}")]
    ProposerIndex { actual: u64, expected: u64 },
    #[error("proposer {0} is slashed")]
    SlashedProposer(u64),
    #[error("{0} is not a valid signature")]
    InvalidSignature(&'static str),
    #[error("invalid {field}: {cause}")]
    Operation { field: &'static str, cause: OperationError },
    #[error("state_root is {actual}, expected {expected}")]
    StateRoot { actual: Root, expected: Root },
}

/// Why a block at a state's slot cannot include an operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    #[error(transparent)]
    State(#[from] StateError),
    #[error("field {0} does not match the state")]
    FieldMismatch(&'static str),
    #[error("aggregation bits are all zero or exceed the committee")]
    InvalidBits,
    #[error("attesting_indices are empty or not strictly increasing")]
    InvalidIndices,
    #[error("validator or builder index {0} is not registered")]
    UnknownIndex(u64),
    #[error("the two messages do not conflict")]
    NoConflict,
    #[error("no unslashed validator signed both messages")]
    NoSlashableValidator,
    #[error("signature is invalid")]
    InvalidSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("validator count is {0}, expected 1 to {MAX_VALIDATOR_COUNT}")]
    ValidatorCount(usize),
    #[error("builder count is {0}, expected at most {MAX_BUILDER_COUNT}")]
    BuilderCount(usize),
    #[error("{balance_count} balances for {key_count} validator keys")]
    BalanceCount { balance_count: usize, key_count: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EncodingError {
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("format version is {actual}, but this release reads version {expected}")]
    UnsupportedVersion { actual: u32, expected: u32 },
    #[error("the state is encoded without keys and no registry was given")]
    MissingKeys,
    #[error("genesis_validators_root is {actual}, expected {expected}")]
    WrongNetwork { actual: Root, expected: Root },
}

#[derive(Debug, thiserror::Error)]
pub enum AnchorError {
    #[error("cannot read anchor file {path}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("invalid anchor: {0}")]
    Encoding(#[from] EncodingError),
    #[error("anchor checkpoint is {actual}, expected {expected}")]
    Checkpoint { actual: Checkpoint, expected: Checkpoint },
    #[error("anchor block root is {actual}, expected {expected}")]
    BlockRoot { actual: Root, expected: Root },
    #[error("anchor block slot {slot} is after the start of checkpoint epoch {epoch}")]
    BlockSlot { slot: Slot, epoch: Epoch },
    #[error(
        "checkpoint epoch {epoch} does not follow from anchor block slot {slot}, so the file may be \
         damaged; add --checkpoint with the ROOT:EPOCH that its export printed or its node reports"
    )]
    UnconfirmedEpoch { slot: Slot, epoch: Epoch },
    #[error("anchor state root is {actual}, expected {expected}")]
    StateRoot { actual: Root, expected: Root },
    #[error("anchor genesis block root is {actual}, expected {expected}")]
    WrongNetwork { actual: Root, expected: Root },
    #[error("anchor block signature is invalid")]
    InvalidSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PieceError {
    #[error("invalid state manifest: {0}")]
    Encoding(#[from] EncodingError),
    #[error("manifest hashes to {actual}, expected state root {expected}")]
    StateRoot { actual: Root, expected: Root },
    #[error("piece index {0} is not in the manifest")]
    UnknownPiece(usize),
    #[error("piece {0} does not match its length and root in the manifest")]
    InvalidPiece(usize),
    #[error("piece {0} is missing")]
    MissingPiece(usize),
}
