//! What a trusted state says about history.

use std::sync::Arc;

use cassowary_state::{Anchor, Registry};
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::merkle::{MerkleTree, merkleize, merkleize_containers};
use cassowary_types::{
    BeaconBlockHeader, FieldRoots, NetworkConfig, Period, PeriodSummary, Root, Rules, Slot,
    SyncCommittees, SyncData, TreeHash, get_period,
};

use super::{CHUNK_DEPTH, ChunkRequest, PeriodRequest};

/// The part of an anchor that proofs are built from. It is stored with the history.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct AnchorData {
    pub header: BeaconBlockHeader,
    pub root: Root,
    pub sync_committees: SyncCommittees,
    field_roots: Vec<Root>,
    block_roots: Vec<Root>,
    summaries: Vec<PeriodSummary>,
    summary_roots: Vec<Root>,
    /// The root of the right half of each summary, which holds `best_sync_data`.
    summary_sibling_roots: Vec<Root>,
    /// Of the unfinished period.
    best_sync_data: SyncData,
}

impl AnchorData {
    pub fn new(anchor: &Anchor) -> Self {
        let state = &anchor.state;
        let summaries = state.get_historical_summaries();
        let summary_sibling_roots = merkleize_containers(
            summaries.iter().map(|summary| [summary.best_sync_data.tree_hash_root(), Root::ZERO]),
        );
        let header = anchor.block.message.compute_header();
        Self {
            header,
            root: header.tree_hash_root(),
            sync_committees: SyncCommittees {
                current: state.get_current_sync_committee().clone(),
                next: state.get_next_sync_committee().clone(),
            },
            field_roots: state.get_field_roots().to_vec(),
            block_roots: state.get_block_roots(),
            summaries: summaries.to_vec(),
            summary_roots: summaries.iter().map(TreeHash::tree_hash_root).collect(),
            summary_sibling_roots,
            best_sync_data: state.get_best_sync_data().clone(),
        }
    }

    pub fn get_field_roots(&self) -> FieldRoots {
        std::array::from_fn(|index| self.field_roots.get(index).copied().unwrap_or_default())
    }

    /// Returns the root of the last block at or before `slot`, for the anchor's own slot and the
    /// 8,192 before it. Other entries of `block_roots` are stale.
    pub fn get_recent_root(&self, slot: Slot) -> Option<Root> {
        match self.header.slot.checked_sub(slot)? {
            0 => Some(self.root),
            1..=SLOTS_PER_PERIOD => {
                self.block_roots.get((slot % SLOTS_PER_PERIOD) as usize).copied()
            }
            _ => None,
        }
    }

    /// Returns the slot of the block `root`, if `get_recent_root` shows where it starts.
    pub fn find_recent_slot(&self, root: Root) -> Option<Slot> {
        let oldest_slot = self.header.slot.saturating_sub(SLOTS_PER_PERIOD);
        let slot = (oldest_slot..=self.header.slot)
            .find(|slot| self.get_recent_root(*slot) == Some(root))?;
        (slot > oldest_slot || slot == 0).then_some(slot)
    }

    /// Returns the root of chunk `index`, if `get_recent_root` or else `get_older_root` has the block
    /// root of each of its slots.
    pub fn compute_chunk_root(
        &self,
        index: u64,
        get_older_root: impl Fn(Slot) -> Option<Root>,
    ) -> Option<Root> {
        let slots = index * SLOTS_PER_CHUNK..(index + 1) * SLOTS_PER_CHUNK;
        let roots: Option<Vec<Root>> =
            slots.map(|slot| self.get_recent_root(slot).or_else(|| get_older_root(slot))).collect();
        Some(merkleize(&roots?, CHUNK_DEPTH))
    }

    /// Returns `None` unless `period` is finished.
    pub fn get_summary(&self, period: Period) -> Option<&PeriodSummary> {
        self.summaries.get(usize::try_from(period).ok()?)
    }

    /// Returns the branch from the `block_summary_root` of `period` to the root of its summary.
    pub fn get_summary_branch(&self, period: Period) -> Option<[Root; 2]> {
        let committee_root = self.get_summary(period)?.sync_committee_root;
        Some([committee_root, *self.summary_sibling_roots.get(period as usize)?])
    }

    /// Returns the tree of `historical_summaries` in the state of an earlier `state_slot`.
    pub fn compute_summaries_tree(&self, state_slot: Slot) -> MerkleTree {
        let length = self.summary_roots.len().min(get_period(state_slot) as usize);
        MerkleTree::new(&self.summary_roots[..length], MAX_PERIOD_COUNT.ilog2() as usize)
    }

    /// Returns the best signature of `period`, which can still change in the unfinished one.
    pub fn get_best_sync_data(&self, period: Period) -> Option<&SyncData> {
        if period == get_period(self.header.slot) {
            return Some(&self.best_sync_data);
        }
        self.get_summary(period).map(|summary| &summary.best_sync_data)
    }

    /// Returns `None` if the chunk starts after the anchor's block.
    pub fn get_chunk_request(&self, index: u64) -> Option<ChunkRequest> {
        let distance = self.header.slot.checked_sub(index.checked_mul(SLOTS_PER_CHUNK)?)?;
        let has_branch = self.get_summary(get_period(index * SLOTS_PER_CHUNK)).is_some();
        Some(ChunkRequest {
            index,
            slot_count: (distance + 1).min(SLOTS_PER_CHUNK) as u16,
            has_branch,
        })
    }

    /// Returns `None` if `period` starts after the anchor's block.
    pub fn get_period_request(&self, period: Period) -> Option<PeriodRequest> {
        Some(PeriodRequest {
            period,
            signature_slot: self.get_best_sync_data(period)?.signature_slot,
        })
    }

    /// Returns whether `self` shows that `older`, which is not newer, is on another chain. False
    /// proves descent only if `get_recent_root` reaches the slot of `older`.
    pub fn conflicts_with(&self, older: &Self) -> bool {
        !self.summary_roots.starts_with(&older.summary_roots)
            || self.get_recent_root(older.header.slot).is_some_and(|root| root != older.root)
    }
}

/// A trusted block and what its post-state proves. Its methods are the verifiers.
#[derive(Clone)]
pub struct HistoryAnchor {
    data: Arc<AnchorData>,
    registry: Arc<Registry>,
    config: NetworkConfig,
    rules: Rules,
}

impl HistoryAnchor {
    pub fn new(anchor: &Anchor, config: &NetworkConfig) -> Self {
        let registry = anchor.state.get_registry().clone();
        Self::from_parts(
            Arc::new(AnchorData::new(anchor)),
            registry,
            config.clone(),
            *anchor.state.get_rules(),
        )
    }

    /// Restores an anchor from its stored parts.
    pub fn from_parts(
        data: Arc<AnchorData>,
        registry: Arc<Registry>,
        config: NetworkConfig,
        rules: Rules,
    ) -> Self {
        Self { data, registry, config, rules }
    }

    pub fn get_data(&self) -> &Arc<AnchorData> {
        &self.data
    }

    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub fn get_config(&self) -> &NetworkConfig {
        &self.config
    }

    /// Returns the rules of the state that has the registry.
    pub fn get_rules(&self) -> Rules {
        self.rules
    }

    /// Returns the slot of the anchor's block, the last slot of the newest chunk.
    pub fn get_slot(&self) -> Slot {
        self.data.header.slot
    }

    /// Returns `None` if the chunk starts after the anchor's block.
    pub fn get_chunk_request(&self, index: u64) -> Option<ChunkRequest> {
        self.data.get_chunk_request(index)
    }

    /// Returns `None` if `period` starts after the anchor's block.
    pub fn get_period_request(&self, period: Period) -> Option<PeriodRequest> {
        self.data.get_period_request(period)
    }
}
