//! The signed operations that move money and stake in chain version 2.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use serde::{Deserialize, Serialize};
use ssz_types::VariableList;
use tree_hash::TreeHash;

use crate::constants::{MaxDeposits, MaxOperations, MaxSubjects};
use crate::merkle::{merkleize, pack_u64};
use crate::{
    Domain, Epoch, Gwei, NetworkConfig, Parameters, PublicKey, Root, SecretKey, Signature,
};

pub type OperationList = VariableList<SignedOperation, MaxOperations>;

/// The list in which a deposit registers its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Validator = 0,
    Builder = 1,
}

ssz_container! {
    #[derive(Copy)]
    pub struct Transfer {
        pub recipient: PublicKey,
        #[serde(with = "serde_utils::quoted_u64")]
        pub amount: Gwei,
    }

    #[derive(Copy)]
    pub struct Deposit {
        pub key: PublicKey,
        /// A validator's stake, or the balance that pays a builder's bids.
        #[serde(with = "serde_utils::quoted_u64")]
        pub amount: Gwei,
        /// The signature by `key` of `Deposit::compute_proof_message`.
        pub proof: Signature,
    }

    pub struct Deposits {
        pub deposits: VariableList<Deposit, MaxDeposits>,
    }

    #[derive(Copy)]
    pub struct TopUp {
        #[serde(with = "serde_utils::quoted_u64")]
        pub builder_index: u64,
        #[serde(with = "serde_utils::quoted_u64")]
        pub amount: Gwei,
    }

    /// The validators and builders that an operation concerns. Both lists are strictly increasing.
    #[derive(Default)]
    pub struct Subjects {
        #[serde(default, with = "ssz_types::serde_utils::quoted_u64_var_list")]
        pub validator_indices: VariableList<u64, MaxSubjects>,
        #[serde(default, with = "ssz_types::serde_utils::quoted_u64_var_list")]
        pub builder_indices: VariableList<u64, MaxSubjects>,
    }

    pub struct OwnerChange {
        pub owner: PublicKey,
        pub subjects: Subjects,
    }

    #[serde(tag = "type", rename_all = "snake_case")]
    #[ssz(enum_behaviour = "union")]
    #[tree_hash(enum_behaviour = "union")]
    pub enum Action {
        Transfer(Transfer),
        /// Registers validators, which the sender owns.
        Deposit(Deposits),
        /// Registers a builder, which the sender owns. It costs `builder_registration_fee`.
        RegisterBuilder(Deposit),
        TopUpBuilder(TopUp),
        /// Signed by the owner of all subjects, or by the subjects.
        Exit(Subjects),
        /// Signed by the subjects, which have no owner yet.
        SetOwner(OwnerChange),
    }

    /// An action of an account, or of its subjects. The latter can happen only once for a subject,
    /// so it needs neither a nonce nor a fee.
    pub struct Operation {
        /// The key of the account, or zero if the keys of the subjects sign.
        pub sender: PublicKey,
        /// The number of earlier operations of `sender`.
        #[serde(with = "serde_utils::quoted_u64")]
        pub nonce: u64,
        /// Paid to the proposer's owner.
        #[serde(with = "serde_utils::quoted_u64")]
        pub fee: Gwei,
        #[serde(with = "serde_utils::quoted_u64")]
        pub last_valid_epoch: Epoch,
        pub action: Action,
    }

    pub struct SignedOperation {
        pub message: Operation,
        pub signature: Signature,
    }

    /// The Beacon API's form of an exit that one validator signs. The exit never expires.
    #[derive(Copy)]
    pub struct VoluntaryExit {
        /// The earliest epoch of the exit. It is not signed, so only an API enforces it.
        #[serde(with = "serde_utils::quoted_u64")]
        pub epoch: Epoch,
        #[serde(with = "serde_utils::quoted_u64")]
        pub validator_index: u64,
    }

    pub struct SignedVoluntaryExit {
        pub message: VoluntaryExit,
        pub signature: Signature,
    }
}

impl From<VoluntaryExit> for Operation {
    fn from(exit: VoluntaryExit) -> Self {
        let subjects = Subjects::new(Role::Validator, [exit.validator_index]).unwrap_or_default();
        Self::from_subjects(Action::Exit(subjects), Epoch::MAX)
    }
}

impl SignedOperation {
    /// Returns the Beacon API's form, which only one validator's own exit without an expiry has.
    pub fn to_voluntary_exit(&self) -> Option<SignedVoluntaryExit> {
        let validator_index = *self.message.action.get_subjects()?.validator_indices.first()?;
        let message = VoluntaryExit { epoch: 0, validator_index };
        (self.message == message.into())
            .then_some(SignedVoluntaryExit { message, signature: self.signature })
    }
}

impl Deposit {
    /// Returns a deposit for the public key of `secret_key`, which only the account `owner` can send.
    pub fn new(
        role: Role,
        secret_key: &SecretKey,
        owner: &PublicKey,
        amount: Gwei,
        config: &NetworkConfig,
    ) -> Self {
        let key = config.signature_scheme.derive_public_key(secret_key);
        let message = Self::compute_proof_message(role, &key, owner, config);
        Self { key, amount, proof: config.signature_scheme.sign(secret_key, message) }
    }

    /// The message contains `key`, so its signature proves possession of the secret key.
    pub fn compute_proof_message(
        role: Role,
        key: &PublicKey,
        owner: &PublicKey,
        config: &NetworkConfig,
    ) -> Root {
        let fields = [pack_u64(role as u64), key.tree_hash_root(), owner.tree_hash_root()];
        config.get_signing_root(Domain::Deposit, merkleize(&fields, 2))
    }
}

impl Subjects {
    /// Returns `None` if there are more than `MaxSubjects` indices.
    pub fn new(role: Role, indices: impl IntoIterator<Item = u64>) -> Option<Self> {
        let indices = VariableList::new(indices.into_iter().collect()).ok()?;
        Some(match role {
            Role::Validator => Self { validator_indices: indices, ..Self::default() },
            Role::Builder => Self { builder_indices: indices, ..Self::default() },
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Role, u64)> + Clone {
        let validators = self.validator_indices.iter().map(|index| (Role::Validator, *index));
        validators.chain(self.builder_indices.iter().map(|index| (Role::Builder, *index)))
    }
}

impl Action {
    pub fn get_subjects(&self) -> Option<&Subjects> {
        match self {
            Self::Exit(subjects) | Self::SetOwner(OwnerChange { subjects, .. }) => Some(subjects),
            _ => None,
        }
    }

    pub fn count_subjects(&self) -> usize {
        self.get_subjects().map_or(0, |subjects| subjects.iter().count())
    }

    /// The list is empty for an action that registers no key.
    pub fn get_deposits(&self) -> (Role, &[Deposit]) {
        match self {
            Self::Deposit(Deposits { deposits }) => (Role::Validator, deposits),
            Self::RegisterBuilder(deposit) => (Role::Builder, std::slice::from_ref(deposit)),
            _ => (Role::Validator, &[]),
        }
    }

    /// An exit is free, so that an owner who has staked everything can revoke a leaked key.
    pub fn get_min_fee(&self, parameters: &Parameters) -> Gwei {
        let signature_count = (self.get_deposits().1.len() as u64).saturating_add(1);
        match self.get_subjects() {
            Some(_) => 0,
            None => parameters.min_operation_fee.saturating_mul(signature_count),
        }
    }
}

impl Operation {
    /// Returns an operation that the keys of its subjects sign.
    pub fn from_subjects(action: Action, last_valid_epoch: Epoch) -> Self {
        Self { sender: PublicKey::default(), nonce: 0, fee: 0, last_valid_epoch, action }
    }

    pub fn is_signed_by_subjects(&self) -> bool {
        self.sender == PublicKey::default()
    }

    pub fn get_min_fee(&self, parameters: &Parameters) -> Gwei {
        self.action.get_min_fee(parameters)
    }

    /// Returns what the operation takes from the sender's balance, or `None` if that overflows.
    pub fn compute_cost(&self, parameters: &Parameters) -> Option<Gwei> {
        let amount = match &self.action {
            Action::Transfer(Transfer { amount, .. })
            | Action::TopUpBuilder(TopUp { amount, .. }) => *amount,
            Action::RegisterBuilder(_) => parameters.builder_registration_fee,
            _ => 0,
        };
        let deposit_amounts = self.action.get_deposits().1.iter().map(|deposit| deposit.amount);
        deposit_amounts.chain([amount]).try_fold(self.fee, Gwei::checked_add)
    }

    /// Returns the message that is signed for blocks under the upgrade that is in force in `epoch`.
    pub fn compute_signing_root(&self, epoch: Epoch, config: &NetworkConfig) -> Root {
        config.get_signing_root(Domain::Operation(epoch), self.tree_hash_root())
    }

    /// `secret_keys` is the sender's key, or that of each subject. The signature is valid from the
    /// upgrade that is in force in `epoch` until the next one.
    pub fn sign<'a>(
        self,
        secret_keys: impl IntoIterator<Item = &'a SecretKey>,
        epoch: Epoch,
        config: &NetworkConfig,
    ) -> SignedOperation {
        let message = self.compute_signing_root(epoch, config);
        let signature = config.signature_scheme.sign_aggregate(secret_keys, message);
        SignedOperation { message: self, signature }
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
