//! Error types, one per operation.

use std::path::PathBuf;

use cassowary_types::constants::{MAX_LIST_LENGTH, MAX_VALIDATOR_COUNT, MaxDeposits, MaxSubjects};
use cassowary_types::{Checkpoint, Epoch, Gwei, MAX_ALLOCATED_GWEI, PublicKey, Role, Root, Slot};
use typenum::Unsigned;

use crate::{MAX_BUILDER_COUNT, MAX_PENDING_DEPOSIT_COUNT};

/// A lookup or advance outside the range that a state covers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("slot {slot} is out of range for a state at slot {state_slot}")]
    SlotOutOfRange { slot: Slot, state_slot: Slot },
    #[error("epoch {epoch} is out of range for a state at epoch {state_epoch}")]
    EpochOutOfRange { epoch: Epoch, state_epoch: Epoch },
    #[error(
        "an epoch is justified by at most majority_percent of the stake of a recent checkpoint, so another branch can \
         finalize too; if the other stake is gone for good, schedule an upgrade that lowers majority_percent"
    )]
    MinorityJustification,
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
    #[error("parent_signature needs chain version 3, and a parent other than genesis")]
    UnexpectedParentSignature,
    #[error("{0} is not a valid signature")]
    InvalidSignature(&'static str),
    #[error("invalid {field}: {cause}")]
    Operation { field: &'static str, cause: OperationError },
    #[error("invalid operations[{position}]: {cause}")]
    Ledger { position: usize, cause: LedgerError },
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
    #[error("builder {0} has exited")]
    ExitedBuilder(u64),
    #[error("value is {value} Gwei, but the builder's balance is {balance} Gwei")]
    InsufficientBalance { value: Gwei, balance: Gwei },
}

/// Why a state refuses a transfer, deposit, exit or other operation of version 2.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("operations need chain version 2, but the chain is at version 1")]
    Version1,
    #[error("{0}")]
    Malformed(&'static str),
    #[error("the operation lists {0} validators and builders, expected 1 to {max}", max = MaxSubjects::USIZE)]
    SubjectCount(usize),
    #[error("a deposit's amount is {0} Gwei, expected 32 to 2048 whole increments of 10^9 Gwei")]
    InvalidStake(Gwei),
    #[error("{key} is not a valid public key", key = .0.0)]
    InvalidKey(PublicKey),
    #[error("the proof of possession of key {key} is invalid for this sender", key = .0.0)]
    InvalidProof(PublicKey),
    #[error("signature is invalid for this network and its current upgrade")]
    InvalidSignature,
    #[error("last_valid_epoch {last_valid_epoch} is before the current epoch {epoch}")]
    Expired { last_valid_epoch: Epoch, epoch: Epoch },
    #[error("sender {key} has no account", key = .0.0)]
    UnknownAccount(PublicKey),
    #[error("nonce {nonce} is already used, expected {expected}")]
    UsedNonce { nonce: u64, expected: u64 },
    #[error("nonce {nonce} is above the account's next nonce {expected}")]
    FutureNonce { nonce: u64, expected: u64 },
    #[error("fee is {fee} Gwei, expected at least {min_fee} Gwei")]
    FeeTooLow { fee: Gwei, min_fee: Gwei },
    #[error(
        "insufficient balance: the operation costs {cost} Gwei, but the sender has {spendable} Gwei \
         above min_account_balance"
    )]
    InsufficientBalance { cost: Gwei, spendable: Gwei },
    #[error("amount is {amount} Gwei, but a new account needs min_account_balance, {minimum} Gwei")]
    BelowMinimumBalance { amount: Gwei, minimum: Gwei },
    #[error("the chain has its limit of {MAX_LIST_LENGTH} accounts")]
    AccountLimit,
    #[error("key {key} is already registered or deposited, or repeated", key = .0.0)]
    RepeatedKey(PublicKey),
    #[error("{role} {index} is not registered")]
    UnknownIndex { role: Role, index: u64 },
    #[error("validator {0} is not active yet")]
    NotActivated(u64),
    #[error("{role} {index} is already exiting or has exited")]
    AlreadyExiting { role: Role, index: u64 },
    #[error("the sender does not own {role} {index}")]
    NotOwner { role: Role, index: u64 },
    #[error("{role} {index} already has an owner")]
    HasOwner { role: Role, index: u64 },
    #[error("the last active validator cannot exit")]
    LastValidator,
    #[error(
        "the block exceeds its limit of {deposits} deposits, or of {subjects} listed validators and builders",
        deposits = MaxDeposits::USIZE,
        subjects = MaxSubjects::USIZE
    )]
    BlockLimit,
    #[error("the deposit queue would exceed its limit of {MAX_PENDING_DEPOSIT_COUNT} deposits")]
    DepositQueueFull,
}

impl LedgerError {
    /// Returns whether every honest node refuses the operation, whatever its head. That is not so for
    /// `InvalidSignature`: the signature may be valid on the other side of an upgrade.
    pub fn is_always_invalid(&self) -> bool {
        use LedgerError::*;
        matches!(
            self,
            Malformed(_) | SubjectCount(_) | InvalidStake(_) | InvalidKey(_) | InvalidProof(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("validator count is {0}, expected 1 to {MAX_VALIDATOR_COUNT}")]
    ValidatorCount(usize),
    #[error("builder count is {0}, expected at most {MAX_BUILDER_COUNT}")]
    BuilderCount(usize),
    #[error("the balances add up to more than {MAX_ALLOCATED_GWEI} Gwei")]
    Supply,
    #[error("{balance_count} balances for {key_count} validator keys")]
    BalanceCount { balance_count: usize, key_count: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EncodingError {
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("format version is {actual}, but this release reads up to version {expected}")]
    UnsupportedVersion { actual: u32, expected: u32 },
    #[error("the encoded state omits keys that the given registry lacks")]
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
    #[error(transparent)]
    Config(#[from] cassowary_types::ConfigError),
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
