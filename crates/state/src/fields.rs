//! The fields of the state and their order in its Merkle tree.

use cassowary_types::merkle::{merkleize, merkleize_bytes, pack_u64};
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, ExecutionPayloadBid, FieldRoots, FixedVector, Gwei, Root,
    RulesSummary, Slot, SyncCommittee, SyncData, TreeHash, ValidatorIndex,
};
use ssz_derive::{Decode, Encode};
use tree_hash_derive::TreeHash;
use typenum::{U3, U32, U64, U512};

use crate::column::{ChunkTree, Column};
use crate::hashed::Hashed;
use crate::layout::COLUMN_COUNT;
use crate::participation::Participation;

pub const GWEI_PER_INCREMENT: Gwei = 1_000_000_000;
pub const MIN_STAKE_INCREMENTS: u64 = 32;
/// 64 times the usual effective balance of 32 increments.
pub const MAX_EFFECTIVE_INCREMENTS: u64 = 2048;

/// Bits of `validator_flags`.
pub const SLASHED: u8 = 1;
pub const EXIT_INITIATED: u8 = 2;
pub const EXITED: u8 = 4;
/// The withdrawal delay has passed since the exit.
pub const RELEASED: u8 = 8;
/// A slashed validator has paid the correlation penalty.
pub const PENALIZED: u8 = 16;

/// Returns whether nothing of the balance of a validator with `flags` is at stake any more.
pub fn is_withdrawable(flags: u8) -> bool {
    flags & RELEASED != 0 && flags & (SLASHED | PENALIZED) != SLASHED
}

pub type SeatIndices = FixedVector<ValidatorIndex, U512>;

/// Everything that determines an epoch's committees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, TreeHash)]
pub struct EpochSeed {
    pub seed: Root,
    /// A hash chain over the validators that have exited by the epoch, and over each new count of
    /// activated ones.
    pub exits_digest: Root,
    /// The count of exited validators. They are the first items of `exit_indices`.
    pub exited_count: u64,
}

/// The effective balance, in increments, of the unslashed validators that have each flag.
#[derive(Clone, Debug, Default, Encode, Decode, TreeHash)]
pub struct FlagWeights {
    pub previous_epoch: FixedVector<u64, U3>,
    pub current_epoch: FixedVector<u64, U3>,
}

/// Rewards that the epoch transition pays, so that a block rehashes no balance.
#[derive(Clone, Debug, Default, Encode, Decode, TreeHash)]
pub struct PendingRewards {
    /// By slot of the epoch.
    pub proposer_rewards: FixedVector<Gwei, U32>,
    /// Per sync committee seat, the blocks of the epoch that include its signature.
    pub sync_signature_counts: FixedVector<u8, U512>,
    pub block_count: u64,
}

/// The fixed-size fields. A state manifest carries them whole.
///
/// A checkpoint whose block is genesis has a zero root here, as Altair's light client requires.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct FixedFields {
    /// Zero at slot 0.
    pub genesis_block_root: Root,
    pub slot: Slot,
    /// Its `state_root` is zero until the state advances past the block's slot.
    pub latest_block_header: BeaconBlockHeader,
    pub best_sync_data: Hashed<SyncData>,
    /// The slot of the first block in the period of the latest block.
    pub period_first_block_slot: Slot,
    /// Whether the block that the latest block's post-state finalizes lies in the same period.
    pub latest_block_has_period_finality: bool,
    pub latest_bid: Hashed<ExecutionPayloadBid>,
    pub latest_ptc: Hashed<SeatIndices>,
    /// Bit `i` says that the epoch `i + 1` before the state's is justified.
    pub justification_bits: u8,
    pub previous_justified_checkpoint: Checkpoint,
    pub current_justified_checkpoint: Checkpoint,
    pub finalized_checkpoint: Checkpoint,
    pub flag_weights: Hashed<FlagWeights>,
    pub current_sync_committee: Hashed<SyncCommittee>,
    pub next_sync_committee: Hashed<SyncCommittee>,
    pub current_sync_indices: Hashed<SeatIndices>,
    pub next_sync_indices: Hashed<SeatIndices>,
    pub randao_mix: Root,
    /// Of the previous, current and next epoch.
    pub epoch_seeds: Hashed<FixedVector<EpochSeed, U3>>,
    /// The proposers of the current and next epoch.
    pub proposer_lookahead: Hashed<FixedVector<ValidatorIndex, U64>>,
    pub pending_rewards: Hashed<PendingRewards>,
}

#[derive(Clone)]
pub struct Columns {
    pub block_roots: Column<[u8; 32]>,
    pub balances: Column<Gwei>,
    /// In increments. Zero for a validator that is not active.
    pub effective_balances: Column<u16>,
    pub validator_flags: Column<u8>,
    pub inactivity_scores: Column<u32>,
    pub previous_participation: Participation,
    pub current_participation: Participation,
    /// The exit queue. Items that an epoch seed counts never change, and `exit_epochs` never decreases.
    pub exit_indices: Column<ValidatorIndex>,
    /// In version 2 it lacks the exits that are not scheduled yet.
    pub exit_epochs: Column<u32>,
}

impl Columns {
    pub fn as_trees(&self) -> [&ChunkTree; COLUMN_COUNT] {
        [
            &self.block_roots.tree,
            &self.balances.tree,
            &self.effective_balances.tree,
            &self.validator_flags.tree,
            &self.inactivity_scores.tree,
            &self.previous_participation.0.tree,
            &self.current_participation.0.tree,
            &self.exit_indices.tree,
            &self.exit_epochs.tree,
        ]
    }

    /// The inverse of `as_trees`.
    pub fn from_trees(trees: [ChunkTree; COLUMN_COUNT]) -> Self {
        let [roots, balances, effective, flags, scores, previous, current, indices, epochs] = trees;
        Self {
            block_roots: roots.into(),
            balances: balances.into(),
            effective_balances: effective.into(),
            validator_flags: flags.into(),
            inactivity_scores: scores.into(),
            previous_participation: Participation(previous.into()),
            current_participation: Participation(current.into()),
            exit_indices: indices.into(),
            exit_epochs: epochs.into(),
        }
    }

    /// Returns the column lengths, in the order of `as_trees`.
    pub fn get_lengths(validator_count: usize, exit_count: usize) -> [usize; COLUMN_COUNT] {
        let root_count = cassowary_types::constants::SLOTS_PER_PERIOD as usize;
        let (count, words) = (validator_count, Participation::get_word_count(validator_count));
        [root_count, count, count, count, count, words, words, exit_count, exit_count]
    }

    /// Returns the number of validators whose exit epoch is at most `epoch`.
    pub fn count_exits_until(&self, epoch: u64) -> usize {
        self.exit_epochs.count_leading(|exit_epoch| u64::from(exit_epoch) <= epoch)
    }
}

fn get_seats_root(seats: &Hashed<SeatIndices>) -> Root {
    seats.get_root_with(|seats| merkleize_bytes(bytemuck::cast_slice(seats), 6))
}

impl FixedFields {
    /// Returns the roots of all fields, given those of the fields that `self` lacks. Field 1 is
    /// the registry in version 1.
    pub fn get_field_roots(
        &self,
        column_roots: [Root; COLUMN_COUNT],
        summaries_root: Root,
        ledger_field_root: Root,
        rules_summary: RulesSummary,
    ) -> FieldRoots {
        let [roots, balances, effective, flags, scores, previous, current, indices, epochs] =
            column_roots;
        let get_rewards_root = |rewards: &PendingRewards| {
            let proposer_root = merkleize_bytes(bytemuck::cast_slice(&rewards.proposer_rewards), 3);
            let sync_root = merkleize_bytes(&rewards.sync_signature_counts, 4);
            merkleize(&[proposer_root, sync_root, pack_u64(rewards.block_count)], 2)
        };
        [
            self.genesis_block_root,
            ledger_field_root,
            pack_u64(self.slot),
            self.latest_block_header.tree_hash_root(),
            roots,
            summaries_root,
            self.best_sync_data.get_root(),
            pack_u64(self.period_first_block_slot),
            rules_summary.pack(self.latest_block_has_period_finality),
            self.latest_bid.get_root(),
            get_seats_root(&self.latest_ptc),
            balances,
            effective,
            flags,
            scores,
            previous,
            current,
            pack_u64(self.justification_bits.into()),
            self.previous_justified_checkpoint.tree_hash_root(),
            self.current_justified_checkpoint.tree_hash_root(),
            self.finalized_checkpoint.tree_hash_root(),
            self.flag_weights.get_root(),
            self.current_sync_committee.get_root(),
            self.next_sync_committee.get_root(),
            get_seats_root(&self.current_sync_indices),
            get_seats_root(&self.next_sync_indices),
            self.randao_mix,
            self.epoch_seeds.get_root(),
            self.proposer_lookahead.get_root(),
            self.pending_rewards.get_root_with(get_rewards_root),
            indices,
            epochs,
        ]
    }
}

/// Returns the state root of `field_roots`.
pub fn merkleize_fields(field_roots: &FieldRoots) -> Root {
    merkleize(field_roots, field_roots.len().ilog2() as usize)
}
