//! Block and payload import, states, fork choice and finality. No clock and no sockets.
//!
//! A block is *imported* if it is the finalized block or a valid descendant, and *connected* if every
//! payload that its chain builds on is stored. Fork choice counts only connected blocks.

mod branch_scan;
mod connection;
mod contexts;
mod damaged_blocks;
mod durability;
mod endorsement;
mod event;
mod head;
mod import;
mod imported_block;
mod light_client;
pub mod limits;
mod lookup;
mod outcome;
mod payload_import;
mod prefetch;
mod recent_map;
mod restore;
mod snapshot;
mod spill;
mod state_cache;
mod states;
mod stored_finality;
mod subnets;
mod summary;
mod surplus;
#[cfg(test)]
mod tests;
mod tree;
mod voting;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

pub use cassowary_fork_choice::BlockWeights;
use cassowary_fork_choice::ForkChoice;
use cassowary_state::{Anchor, BeaconState, Registry, Shuffling, VerifiedBlock};
use cassowary_storage::{ChainStore, StorageError};
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, Epoch, Head, NetworkConfig, Root, Slot, ValidatorIndex,
};

use self::branch_scan::SeatEndorsements;
pub use self::branch_scan::{BranchScan, ScanOutcome};
pub use self::durability::SyncMode;
use self::durability::UnsyncedPayloads;
use self::endorsement::Endorsements;
pub use self::event::{ChainEvent, HeadEvent, ReorgEvent};
pub use self::lookup::{BlockSummary, FinalityRelation, MissingPayload};
pub use self::outcome::{
    BlockImport, IgnoreReason, ImportOutcome, InvalidReason, LookupError, OpenError,
};
pub use self::payload_import::VerifiedPayload;
use self::prefetch::Prefetch;
use self::recent_map::RecentMap;
pub use self::snapshot::ChainSnapshot;
pub(crate) use self::states::Origin;
use self::states::States;
pub use self::stored_finality::{SignatureVerifier, recover_finality};
pub use self::subnets::Subnets;
use self::surplus::SurplusTokenBucket;
pub(crate) use self::surplus::TokenBucket;
use self::tree::BlockTree;

/// After a `StorageError`, drop the chain: only what `get_snapshot` returned earlier is valid.
pub struct Chain {
    config: NetworkConfig,
    store: ChainStore,
    sync_mode: SyncMode,
    unsynced_payloads: UnsyncedPayloads,
    /// The highest epoch that a connected block justifies.
    highest_source_epoch: Epoch,
    /// The values of `highest_source_epoch` that a power loss can undo, with the record number that prevents it.
    unsynced_sources: Vec<(Epoch, u64)>,
    tree: BlockTree,
    prefetch: Prefetch,
    damaged_blocks: BTreeSet<Root>,
    states: States,
    fork_choice: ForkChoice,
    /// The highest checkpoint that an imported block finalizes, connected or not.
    highest_finalized: Checkpoint,
    /// The last finalized checkpoint that the head's chain did not finalize, and a block that does.
    finalizing_block: (Checkpoint, Option<(Slot, Root)>),
    /// Fork choice folds its old blocks once it has this many in memory.
    fold_block_count: usize,
    /// The finalized checkpoint and the number of blocks of the last summary.
    summary_extent: (Checkpoint, usize),
    has_lost_votes: bool,
    surplus: SurplusTokenBucket,
    endorsements: Endorsements,
    seat_endorsements: SeatEndorsements,
    /// The results of `verify_ahead`, for the next calls of `import_block`.
    verified_blocks: VecDeque<VerifiedBlock>,
    shufflings: RecentMap<(Root, Epoch), Shuffling>,
    /// By shuffling identifier.
    subnets: RecentMap<Root, Subnets>,
    registry: Arc<Registry>,
    ptcs: RecentMap<Root, Arc<[ValidatorIndex]>>,
    /// One event per import of the current batch.
    pending_events: Vec<ChainEvent>,
    snapshot: Arc<ChainSnapshot>,
    /// The revision of `fork_choice` that `snapshot` reflects completely.
    snapshot_revision: Option<u64>,
    /// The lowest finalized epoch that a light-client finality update may name.
    min_update_epoch: Epoch,
    /// The last duty head, by its slot and the revision of `fork_choice`.
    duty_head: Option<((Slot, u64), Head)>,
    /// The clock's slot at the last warning about `IgnoreReason::MinorityJustification`.
    refusal_log_slot: Option<Slot>,
}

/// Returns the header of a block that is stored intact.
fn read_header(store: &ChainStore, root: Root) -> Option<BeaconBlockHeader> {
    Some(store.read_block(root).ok()??.message.compute_header())
}

impl Chain {
    /// Returns the result of the last `update_head`.
    pub fn get_snapshot(&self) -> Arc<ChainSnapshot> {
        self.snapshot.clone()
    }

    pub fn get_cached_state_count(&self) -> usize {
        self.states.cache.get_state_count()
    }

    pub fn get_config(&self) -> &NetworkConfig {
        &self.config
    }

    /// The store serves blocks and payloads as bytes: `read_block_bytes`, `read_payload_bytes`.
    pub fn get_store(&self) -> &ChainStore {
        &self.store
    }

    /// Includes the messages added since the last `update_head`, whose finality may not be durable.
    pub fn get_fork_choice(&self) -> &ForkChoice {
        &self.fork_choice
    }

    /// Returns the keys of every imported block and of every result of `get_shuffling`. Another node can
    /// know further ones, so an index beyond them proves no fault.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Extends `get_registry` by the keys of the valid `state`.
    fn add_keys(&mut self, state: &BeaconState) -> Result<(), StorageError> {
        self.registry = self.store.add_keys(state.get_registry())?;
        self.states.set_validator_count(self.registry.get_counts().validators);
        Ok(())
    }

    /// Returns the head as of the last `update_head`.
    pub fn get_head(&self) -> Head {
        self.snapshot.head
    }

    pub fn get_head_state(&self) -> &Arc<BeaconState> {
        &self.snapshot.head_state
    }

    /// Returns the durable finalized checkpoint.
    pub fn get_finalized(&self) -> Checkpoint {
        self.snapshot.finalized.checkpoint
    }

    pub fn get_finalized_anchor(&self) -> &Anchor {
        &self.snapshot.finalized
    }
}

impl std::fmt::Debug for Chain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Chain").field("head", &self.get_head()).finish_non_exhaustive()
    }
}
