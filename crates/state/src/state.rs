//! The beacon state and its read-only interface.

use std::sync::{Arc, OnceLock};

use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::merkle::merkleize;
use cassowary_types::*;

use crate::column::{ChunkTree, Column};
use crate::fields::{Columns, FixedFields, GWEI_PER_INCREMENT, SLASHED, merkleize_fields};
use crate::hashed::Hashed;
use crate::layout::SUMMARIES;
use crate::ledger::{LEDGER_DEPTH, Ledger};
use crate::selection::{Purpose, Sampler, StakeIndex};
use crate::transition::WeightHistory;
use crate::{Committee, Registry, Shuffling, StateError};

/// Cheap to clone. Checkpoint accessors name the genesis block by its real root, although the
/// hashed checkpoint fields hold a zero root for it, as Altair's light client requires.
#[derive(Clone)]
pub struct BeaconState {
    pub(crate) fields: FixedFields,
    pub(crate) columns: Columns,
    pub(crate) summaries: Hashed<Vec<PeriodSummary>>,
    pub(crate) registry: Arc<Registry>,
    /// `None` in version 1.
    pub(crate) ledger: Option<Box<Ledger>>,
    /// Derived from `effective_balances`, and replaced whenever they change.
    pub(crate) stake_index: Arc<OnceLock<StakeIndex>>,
    /// False if no slashed validator has weight, which saves a memory access for each vote.
    pub(crate) has_slashed_weight: bool,
    pub(crate) weight_history: WeightHistory,
    /// The root and the signature of the last block for which this process has verified that. It is in no encoding and no root, and
    /// changes only costs. Whoever verifies later must discard the state if that fails.
    pub(crate) verified_signature: Option<(Root, Signature)>,
}

pub(crate) fn compute_summaries_root(summaries: &[PeriodSummary]) -> Root {
    let leaves: Vec<Root> = summaries.iter().map(TreeHash::tree_hash_root).collect();
    SUMMARIES.compute_root(leaves.len(), &leaves, 0)
}

impl BeaconState {
    pub(crate) fn new(
        fields: FixedFields,
        columns: Columns,
        summaries: Vec<PeriodSummary>,
        registry: Arc<Registry>,
    ) -> Self {
        let summaries = Hashed::new(summaries);
        let (ledger, stake_index, has_slashed_weight, weight_history) = Default::default();
        Self {
            fields,
            columns,
            summaries,
            registry,
            ledger,
            stake_index,
            has_slashed_weight,
            weight_history,
            verified_signature: None,
        }
    }

    /// Call it once the columns are known to be consistent, and after weights have changed.
    pub(crate) fn update_slashed_weight(&mut self) {
        let has_weight = self.iter_slashed_indices().any(|index| self.get_increments(index) > 0);
        self.has_slashed_weight = has_weight;
    }

    pub fn get_slot(&self) -> Slot {
        self.fields.slot
    }

    pub fn get_epoch(&self) -> Epoch {
        get_epoch(self.fields.slot)
    }

    pub fn compute_root(&self) -> Root {
        merkleize_fields(&self.get_field_roots())
    }

    /// Hashes only what changed since the last call on this state or on one that shares the data.
    pub fn get_field_roots(&self) -> FieldRoots {
        let summaries_root =
            self.summaries.get_root_with(|summaries| compute_summaries_root(summaries));
        let column_roots = self.columns.as_trees().map(ChunkTree::get_root);
        let registry_root = self.get_registry_root();
        let ledger_field_root = self.ledger.as_ref().map_or(registry_root, |ledger| {
            merkleize(&ledger.compute_leaves(registry_root), LEDGER_DEPTH)
        });
        self.fields.get_field_roots(
            column_roots,
            summaries_root,
            ledger_field_root,
            self.get_rules_summary(),
        )
    }

    /// Returns the root of the keys with the list limits of the state's version.
    pub(crate) fn get_registry_root(&self) -> Root {
        if self.ledger.is_some() {
            self.registry.get_ledger_root()
        } else {
            self.registry.get_root()
        }
    }

    /// Yields the columns of version 1, and then those of the ledger.
    pub(crate) fn iter_trees(&self) -> impl Iterator<Item = &ChunkTree> {
        let ledger_trees = self.ledger.iter().flat_map(|ledger| {
            ledger.columns.as_trees().into_iter().chain(ledger.get_differences_tree())
        });
        self.columns.as_trees().into_iter().chain(ledger_trees)
    }

    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Returns the header of the latest block, with `state_root` filled in.
    pub fn get_latest_block_header(&self) -> BeaconBlockHeader {
        let mut header = self.fields.latest_block_header;
        if header.slot == self.fields.slot {
            header.state_root = self.compute_root();
        }
        header
    }

    pub fn get_latest_block_root(&self) -> Root {
        if self.fields.latest_block_header.slot == self.fields.slot {
            self.get_latest_block_header().tree_hash_root()
        } else {
            self.get_block_root_entry(self.fields.slot - 1)
        }
    }

    /// Returns the `parent_signature` for a block of the state's slot. A state that was decoded or replayed has none.
    pub fn get_parent_signature(&self) -> Option<Signature> {
        let (root, signature) = self.verified_signature?;
        (self.get_rules().allows_parent_signature() && root == self.get_latest_block_root())
            .then_some(signature)
    }

    pub fn get_latest_bid(&self) -> &ExecutionPayloadBid {
        &self.fields.latest_bid
    }

    pub fn get_genesis_block_root(&self) -> Root {
        match self.fields.slot {
            0 => self.get_latest_block_root(),
            _ => self.fields.genesis_block_root,
        }
    }

    /// Returns the root of the last block at or before `slot`, or `None` if `slot` is more than
    /// 8,192 slots before the state's.
    pub fn get_block_root(&self, slot: Slot) -> Option<Root> {
        if slot >= self.fields.slot {
            return Some(self.get_latest_block_root());
        }
        (self.fields.slot - slot <= SLOTS_PER_PERIOD).then(|| self.get_block_root_entry(slot))
    }

    pub(crate) fn get_block_root_entry(&self, slot: Slot) -> Root {
        self.columns.block_roots.get((slot % SLOTS_PER_PERIOD) as usize).into()
    }

    /// Returns a copy of the 8,192 entries of `block_roots`, stale ones included.
    pub fn get_block_roots(&self) -> Vec<Root> {
        self.columns.block_roots.iter().map(Root::new).collect()
    }

    pub fn get_historical_summaries(&self) -> &[PeriodSummary] {
        &self.summaries
    }

    /// Returns the best sync data of the unfinished period.
    pub fn get_best_sync_data(&self) -> &SyncData {
        &self.fields.best_sync_data
    }

    /// Replaces the zero root, which stands for the genesis block in the hashed fields.
    pub(crate) fn resolve_checkpoint(&self, checkpoint: Checkpoint) -> Checkpoint {
        if checkpoint.root.is_zero() {
            Checkpoint { root: self.get_genesis_block_root(), ..checkpoint }
        } else {
            checkpoint
        }
    }

    pub fn get_previous_justified_checkpoint(&self) -> Checkpoint {
        self.resolve_checkpoint(self.fields.previous_justified_checkpoint)
    }

    pub fn get_justified_checkpoint(&self) -> Checkpoint {
        self.resolve_checkpoint(self.fields.current_justified_checkpoint)
    }

    pub fn get_finalized_checkpoint(&self) -> Checkpoint {
        self.resolve_checkpoint(self.fields.finalized_checkpoint)
    }

    /// Returns one entry of `compute_vote_weights`.
    pub fn get_vote_weight(&self, index: usize) -> Gwei {
        if self.is_slashed(index) { 0 } else { self.get_increments(index) * GWEI_PER_INCREMENT }
    }

    /// Returns the effective balance of validator `index` in increments.
    pub(crate) fn get_increments(&self, index: usize) -> u64 {
        self.columns.effective_balances.get(index).into()
    }

    /// Returns the sum of `compute_vote_weights`, at least one increment.
    pub fn compute_total_vote_weight(&self) -> Gwei {
        let get_increments = |index| self.get_increments(index);
        let slashed_increments: u64 = self.iter_slashed_indices().map(get_increments).sum();
        (self.get_total_weight() - slashed_increments).max(1) * GWEI_PER_INCREMENT
    }

    /// Returns each validator's effective balance, 0 if it is slashed or not active.
    pub fn compute_vote_weights(&self) -> Vec<Gwei> {
        let increments = self.compute_vote_increments().into_iter();
        increments.map(|count| u64::from(count) * GWEI_PER_INCREMENT).collect()
    }

    /// Returns `compute_vote_weights` in increments.
    pub fn compute_vote_increments(&self) -> Vec<u16> {
        let mut weights = Vec::with_capacity(self.get_validator_count());
        self.columns.effective_balances.iter_chunks().for_each(|it| weights.extend_from_slice(&it));
        self.iter_slashed_indices().for_each(|index| weights[index] = 0);
        weights
    }

    pub(crate) fn iter_slashed_indices(&self) -> impl Iterator<Item = usize> {
        let chunks = self.columns.validator_flags.iter_chunks();
        ((0..).step_by(Column::<u8>::CHUNK_ITEMS).zip(chunks))
            .filter(|(_, flags)| flags.iter().fold(0, |union, flags| union | flags) & SLASHED != 0)
            .flat_map(|(start, flags)| {
                (start..start + flags.len())
                    .filter(move |index| flags[index - start] & SLASHED != 0)
            })
    }

    pub(crate) fn add_validator_flags(&mut self, index: usize, flags: u8) {
        self.columns.validator_flags.update(index, |old_flags| old_flags | flags);
    }

    pub(crate) fn is_slashed(&self, index: usize) -> bool {
        self.columns.validator_flags.get(index) & SLASHED != 0
    }

    pub fn get_current_sync_committee(&self) -> &SyncCommittee {
        &self.fields.current_sync_committee
    }

    pub fn get_next_sync_committee(&self) -> &SyncCommittee {
        &self.fields.next_sync_committee
    }

    /// Returns the record of `block`, whose post-state this is. The first block of a period gets a
    /// copy of the sync committees.
    pub fn create_block_record(
        &self,
        block: Arc<SignedBeaconBlock>,
        root: Root,
        field_roots: FieldRoots,
    ) -> BlockRecord {
        let is_first_of_period = self.fields.period_first_block_slot == block.message.slot;
        let sync_committees = is_first_of_period.then(|| {
            let current = self.get_current_sync_committee().clone();
            Arc::new(SyncCommittees { current, next: self.get_next_sync_committee().clone() })
        });
        let finalized = self.get_finalized_checkpoint();
        BlockRecord { block, root, field_roots, finalized, sync_committees }
    }

    /// Returns the validator of each seat of the committee whose signature a block at `slot`
    /// includes. `slot` must lie in the state's period or the next.
    pub fn get_sync_committee_indices(&self, slot: Slot) -> Result<&[ValidatorIndex], StateError> {
        match get_period(slot).checked_sub(get_period(self.fields.slot)) {
            Some(0) => Ok(&self.fields.current_sync_indices),
            Some(1) => Ok(&self.fields.next_sync_indices),
            _ => Err(self.create_slot_error(slot)),
        }
    }

    /// `slot` must lie in the state's epoch or the next.
    pub fn get_proposer_index(&self, slot: Slot) -> Result<ValidatorIndex, StateError> {
        slot.checked_sub(get_start_slot(self.get_epoch()))
            .and_then(|offset| self.fields.proposer_lookahead.get(usize::try_from(offset).ok()?))
            .copied()
            .ok_or(self.create_slot_error(slot))
    }

    pub(crate) fn get_current_proposer(&self) -> ValidatorIndex {
        self.fields.proposer_lookahead[(self.fields.slot % SLOTS_PER_EPOCH) as usize]
    }

    /// `epoch` must be the state's previous, current or next epoch.
    pub fn get_shuffling(&self, epoch: Epoch) -> Result<Shuffling, StateError> {
        let state_epoch = self.get_epoch();
        if epoch.abs_diff(state_epoch) > 1 {
            return Err(StateError::EpochOutOfRange { epoch, state_epoch });
        }
        let epoch_seed = &self.fields.epoch_seeds[(epoch + 1 - state_epoch) as usize];
        Ok(Shuffling::new(epoch, epoch_seed, self))
    }

    pub fn get_committee(&self, slot: Slot) -> Result<Committee, StateError> {
        Ok(self.get_shuffling(get_epoch(slot))?.get_committee(slot))
    }

    /// Returns the 512 PTC seats of the latest block. Skipped slots do not change them.
    pub fn get_ptc(&self) -> &[ValidatorIndex] {
        &self.fields.latest_ptc
    }

    /// Returns a vote at `slot` for this state's chain. `slot` must lie in the state's epoch or
    /// the one before. `payload_present` is ignored if the voted block is at `slot`.
    pub fn build_attestation_data(
        &self,
        slot: Slot,
        payload_present: bool,
    ) -> Result<AttestationData, StateError> {
        let epoch = get_epoch(slot);
        let source = self.get_vote_source(epoch)?;
        let get_root = |slot| self.get_block_root(slot).ok_or(self.create_slot_error(slot));
        let beacon_block_root = get_root(slot)?;
        let is_block_slot = slot == 0 || get_root(slot - 1)? != beacon_block_root;
        Ok(AttestationData {
            slot,
            payload_present: payload_present && !is_block_slot,
            beacon_block_root,
            source,
            target: Checkpoint { epoch, root: get_root(get_start_slot(epoch))? },
        })
    }

    /// Returns the source that a vote of `epoch` must have to be included.
    pub(crate) fn get_vote_source(&self, epoch: Epoch) -> Result<Checkpoint, StateError> {
        let state_epoch = self.get_epoch();
        match state_epoch.checked_sub(epoch) {
            Some(0) => Ok(self.get_justified_checkpoint()),
            Some(1) => Ok(self.get_previous_justified_checkpoint()),
            _ => Err(StateError::EpochOutOfRange { epoch, state_epoch }),
        }
    }

    /// Returns the heap bytes that `self` does not share with `other`, or all of them for `None`.
    /// The registry and the shuffling cache are not counted.
    pub fn estimate_unshared_bytes(&self, other: Option<&Self>) -> usize {
        // The PTC, the pending rewards and the other small fields that each block replaces.
        const PER_BLOCK_BYTES: usize = 4096;
        let mut other_trees = other.into_iter().flat_map(Self::iter_trees);
        let mut byte_count = size_of::<Self>() + PER_BLOCK_BYTES;
        for tree in self.iter_trees() {
            byte_count += tree.estimate_unshared_bytes(other_trees.next());
        }
        if let Some(ledger) = &self.ledger {
            let other_keys = other.and_then(|other| Some(&*other.ledger.as_ref()?.account_keys));
            byte_count += PER_BLOCK_BYTES + ledger.account_keys.estimate_unshared_bytes(other_keys);
        }
        if other.is_none_or(|other| !Arc::ptr_eq(&other.stake_index, &self.stake_index)) {
            byte_count += StakeIndex::estimate_bytes(self.get_validator_count());
        }
        if other.is_none_or(|other| !other.summaries.is_shared_with(&self.summaries)) {
            let committee_bytes = self.fields.current_sync_committee.ssz_bytes_len();
            byte_count += size_of_val(self.summaries.as_slice()) + 2 * committee_bytes;
        }
        byte_count
    }

    pub(crate) fn get_stake_index(&self) -> &StakeIndex {
        self.stake_index.get_or_init(|| StakeIndex::new(&self.columns.effective_balances))
    }

    /// Returns the total effective balance in increments, at least 1.
    pub(crate) fn get_total_weight(&self) -> u64 {
        match &self.ledger {
            Some(ledger) => ledger.fields.active_increments.max(1),
            None => self.compute_total_weight(),
        }
    }

    /// Like `get_total_weight`, also while the epoch transition changes the weights.
    pub(crate) fn compute_total_weight(&self) -> u64 {
        self.get_stake_index().get_total_weight().max(1)
    }

    pub(crate) fn select_validators(
        &self,
        seed: Root,
        purpose: Purpose,
        nonce: u64,
        count: usize,
    ) -> Vec<ValidatorIndex> {
        let sampler = Sampler::new(seed, purpose, nonce);
        self.get_stake_index().select_validators(&self.columns.effective_balances, sampler, count)
    }

    pub(crate) fn create_slot_error(&self, slot: Slot) -> StateError {
        StateError::SlotOutOfRange { slot, state_slot: self.fields.slot }
    }
}

impl std::fmt::Debug for BeaconState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "BeaconState(slot {})", self.fields.slot)
    }
}
