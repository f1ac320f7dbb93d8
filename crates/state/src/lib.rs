//! State transition, committees and period summaries. `docs/chain.md` and `docs/ledger.md` are the
//! specification.
//!
//! The crate reads no clock and starts no thread. A [`BeaconState`] is cheap to clone: its columns
//! are copy-on-write, and so are the keys of its [`Registry`].

mod aggregate_batch;
mod anchor;
mod bitmap;
#[cfg(feature = "testing")]
mod chain_builder;
mod codec;
mod column;
mod committee_key;
mod error;
mod fields;
mod gather;
mod genesis;
mod hashed;
mod key_hints;
mod key_list;
mod layout;
mod ledger;
mod limits;
mod participation;
mod registration;
mod registry;
mod selection;
mod shuffling;
mod simd;
mod state;
#[cfg(test)]
mod tests;
mod transition;
mod validator;

pub use aggregate_batch::{AggregateBatch, has_same_members};
pub use anchor::{Anchor, AnchorEncoder};
#[cfg(feature = "testing")]
pub use chain_builder::{
    BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions, derive_account_secret_key,
    derive_builder_secret_key, derive_secret_key,
};
pub use codec::{StateAssembler, StateManifest, VerifiedPiece};
pub use error::*;
pub use fields::{GWEI_PER_INCREMENT, MAX_EFFECTIVE_INCREMENTS, MIN_STAKE_INCREMENTS};
pub use genesis::{GenesisLedger, GenesisParameters, create_genesis};
pub use key_hints::{EncodedKeyHints, RegisteredKey};
pub use key_list::KeyList;
pub use ledger::{Builder, PendingDeposit, PendingPayment, Supply};
pub use limits::*;
pub use registration::RegistrationProof;
pub use registry::{KeyCounts, Registry};
pub use shuffling::{Committee, Shuffling, ShufflingRecord, ShufflingTable};
pub use state::BeaconState;
pub use transition::{
    AppliedBlock, AuthenticatedBlock, BlockRewards, EpochRewards, Lookahead,
    MIN_LOOKAHEAD_BLOCK_COUNT, SignatureCheck, StalledBlock, VerifiedBlock, VoteReward,
    admit_operation, apply_authenticated_blocks, apply_block, check_attestation,
    check_attester_slashing, check_bid, check_bid_funds, check_operation,
    check_payload_attestation, check_proposer_slashing, complete_block, derive_stalled_blocks,
    find_new_participants, process_slots, replay_blocks, select_operations, verify_blocks,
};
pub use validator::{Validator, ValidatorStatus};
