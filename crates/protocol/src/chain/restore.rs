//! Rebuilds the chain from its store at start-up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cassowary_state::{Anchor, derive_stalled_blocks};
use cassowary_storage::{BlockKey, ChainStore, ChainSummary, StorageError};
use cassowary_types::{Decode, Head, NetworkConfig, PayloadStatus, Root, Slot};

use super::limits::{MAX_CACHED_PTCS, MAX_CACHED_SHUFFLINGS, MAX_STALLED_RUN_BLOCKS};
use super::recent_map::RecentMap;
use super::state_cache::Pin;
use super::states::{Origin, States};
use super::summary::SummaryRecord;
use super::tree::BlockTree;
use super::voting::start_fork_choice;
use super::{Chain, ChainSnapshot, LookupError, OpenError};

impl Chain {
    /// Restores the finalized anchor and every unfinalized branch from an initialized `store`.
    /// The stored blocks can advance finality, so read it from the returned chain. A block that is
    /// unreadable or does not replay is dropped, and its descendants are detached until sync has fetched it.
    pub fn open(config: NetworkConfig, store: ChainStore) -> Result<Self, OpenError> {
        let (chain, replayed_count) = Self::restore(config, store)?;
        let block_count = chain.tree.get_block_count();
        tracing::debug!(block_count, replayed_count, "restored the chain");
        Ok(chain)
    }

    /// Returns the chain, and the number of blocks that needed a replay.
    pub(super) fn restore(
        config: NetworkConfig,
        store: ChainStore,
    ) -> Result<(Self, usize), OpenError> {
        let anchor = store.load_anchor()?.ok_or(OpenError::Uninitialized)?;
        anchor.state.check_config(&config)?;
        'attempts: loop {
            let summary = match store.take_summary() {
                None => store.reload_summary()?,
                summary => summary,
            };
            if summary.is_none() {
                store.invalidate_summary();
            }
            let later_blocks = summary.as_ref().map(|summary| summary.later_blocks.clone());
            let mut chain = match Self::start_at(config.clone(), &store, anchor.clone(), summary) {
                Err(error) if later_blocks.is_some() => {
                    tracing::warn!(%error, "restoring the unfinalized chain without its summary");
                    store.invalidate_summary();
                    continue 'attempts;
                }
                result => result.map_err(StorageError::from)?,
            };
            let all_blocks = later_blocks.is_none().then(|| store.iter_unfinalized(0..Slot::MAX));
            let keys = later_blocks.iter().flatten().copied().filter(|it| store.has_block(it.1));
            let run_ends = chain.find_run_ends(later_blocks.as_deref());
            let mut replayed_count = 0;
            for (_, root) in keys.chain(all_blocks.into_iter().flatten()) {
                let result = chain.restore_block(root, run_ends.get(&root).copied());
                store.check_table()?;
                match result {
                    // The failure may have left the block half inserted, so `chain` is discarded.
                    Err(StorageError::Damaged(cause)) => {
                        tracing::warn!(%root, cause, "dropping a stored block; its descendants wait for it");
                        store.invalidate_block(root);
                        continue 'attempts;
                    }
                    result => replayed_count += usize::from(result?),
                }
            }
            match chain.update_head() {
                // Finality can have advanced, so `anchor` is loaded again.
                Err(StorageError::Damaged(cause)) if later_blocks.is_some() => {
                    tracing::warn!(cause, "restoring the unfinalized chain without its summary");
                    drop(chain);
                    store.invalidate_summary();
                    return Self::restore(config, store.clone());
                }
                result => result?,
            };
            // The state file of a dropped block must be gone before that block is imported again.
            store.reclaim_space()?;
            store.take_damaged_blocks();
            return Ok((chain, replayed_count));
        }
    }

    /// Returns the chain of `summary`, or else the one that holds only `anchor`.
    fn start_at(
        config: NetworkConfig,
        store: &ChainStore,
        anchor: Anchor,
        summary: Option<ChainSummary>,
    ) -> Result<Self, LookupError> {
        let (checkpoint, state) = (anchor.checkpoint, anchor.state.clone());
        let record =
            summary.as_ref().map(|it| SummaryRecord::from_ssz_bytes(&it.bytes)).transpose();
        let record = record.map_err(|it| StorageError::Damaged(format!("the summary: {it:?}")))?;
        let registry = store.add_keys(state.get_registry())?;
        let tree = BlockTree::open(store.clone(), &state, record.as_ref().map(|it| it.tree))?;
        let mut states = States::new(config.clone(), store.clone(), state.get_validator_count());
        states.cache.pin(Pin::Finalized, checkpoint.root, state.clone());
        states.head_root = checkpoint.root;
        let slot = state.get_slot();
        let snapshot = ChainSnapshot {
            head: Head { root: checkpoint.root, slot, payload_status: PayloadStatus::Empty },
            head_header: state.get_latest_block_header(),
            head_state: state,
            view_slot: slot,
            view_digest: Root::ZERO,
            justified: checkpoint,
            finalized: anchor,
            finality_update: None,
            optimistic_update: None,
            period_updates: Vec::new(),
            store: store.clone(),
        };
        let mut chain = Self {
            fork_choice: start_fork_choice(&tree, checkpoint)?,
            config,
            store: store.clone(),
            sync_mode: Default::default(),
            unsynced_payloads: Default::default(),
            highest_source_epoch: checkpoint.epoch,
            unsynced_sources: Vec::new(),
            tree,
            prefetch: Default::default(),
            damaged_blocks: Default::default(),
            states,
            highest_finalized: checkpoint,
            finalizing_block: Default::default(),
            fold_block_count: 0,
            summary_extent: (checkpoint, 0),
            has_lost_votes: false,
            surplus: Default::default(),
            endorsements: Default::default(),
            seat_endorsements: Default::default(),
            verified_blocks: VecDeque::new(),
            shufflings: RecentMap::new("shufflings", MAX_CACHED_SHUFFLINGS),
            subnets: RecentMap::new("subnets", MAX_CACHED_SHUFFLINGS),
            registry,
            ptcs: RecentMap::new("ptcs", MAX_CACHED_PTCS),
            pending_events: Vec::new(),
            snapshot: Arc::new(snapshot),
            snapshot_revision: None,
            min_update_epoch: checkpoint.epoch,
            duty_head: None,
            refusal_log_slot: None,
        };
        match record.zip(summary) {
            Some((record, summary)) => chain.read_summary(record, &summary.later_payloads)?,
            None => chain.connect_descendants(checkpoint.root)?,
        }
        Ok(chain)
    }

    /// Maps the first block of each run to its last, for `blocks` or else for all. A run follows the
    /// anchor or a block with a stored state, and ends with the next such block. The newest blocks are
    /// in no run, because only a replay caches their states and PTCs.
    fn find_run_ends(&self, blocks: Option<&[BlockKey]>) -> BTreeMap<Root, Root> {
        let (store, anchor_root) = (&self.store, self.get_finalized().root);
        let newest_slot = store.iter_unfinalized(0..Slot::MAX).next_back().map_or(0, |key| key.0);
        let is_first = |root| {
            let parent = store.get_slot_and_parent(root);
            parent.is_some_and(|(_, parent_root)| {
                parent_root == anchor_root || store.has_state(parent_root)
            })
        };
        (store.iter_states(0..(newest_slot + 1).saturating_sub(MAX_CACHED_PTCS as Slot)))
            .filter(|key| blocks.is_none_or(|blocks| blocks.binary_search(key).is_ok()))
            .filter_map(|(_, root)| Some((*list_run(store, root, is_first)?.first()?, root)))
            .collect()
    }

    /// `run_end` is the last block of the run that starts with `root`, if there is one. Returns whether
    /// the block was replayed.
    fn restore_block(&mut self, root: Root, run_end: Option<Root>) -> Result<bool, StorageError> {
        // A summary can hold blocks that were dropped and stored again after it.
        if let Some(end_root) = run_end.filter(|_| !self.has_block(root)) {
            self.restore_stalled_run(root, end_root)?;
        }
        if self.has_block(root) {
            return Ok(false);
        }
        let block = self.store.read_required_record(root)?.block;
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let parent_state = self.states.load(&self.tree, parent_root, slot, Origin::Local)?;
        let mut state = Arc::unwrap_or_clone(parent_state);
        self.store.replay_block(&mut state, root)?;
        self.hold_block(root, &block, Arc::new(state))?;
        Ok(true)
    }

    /// Holds the blocks from `first_root` to `end_root` without a replay, or none of them if they
    /// can have changed a checkpoint or something is damaged. See `journal/unfinalized-memory.md`.
    fn restore_stalled_run(
        &mut self,
        first_root: Root,
        end_root: Root,
    ) -> Result<(), StorageError> {
        let roots = list_run(&self.store, end_root, |root| root == first_root).unwrap_or_default();
        let read_run = || {
            let mut blocks = Vec::new();
            for root in &roots {
                let block = self.store.read_required_record(*root)?.block;
                // Such a run is replayed in any case, and its slashings could take 270 MB.
                if block.message.body.has_slashing() {
                    return Ok(None);
                }
                blocks.push(block);
            }
            Ok(Some((blocks, self.store.read_state(end_root)?)))
        };
        let (blocks, mut end_state) = match read_run() {
            Ok(Some(run)) => run,
            // The replay finds which damaged block to drop.
            Ok(None) | Err(StorageError::Damaged(_)) => return Ok(()),
            Err(error) => return Err(error),
        };
        let Some((_, start_root)) = self.store.get_slot_and_parent(first_root) else {
            return Ok(());
        };
        let start_state = self.states.load(&self.tree, start_root, 0, Origin::Local)?;
        let Some(run) = derive_stalled_blocks(&start_state, &blocks, &end_state)
            .filter(|run| run.iter().map(|block| &block.root).eq(&roots))
        else {
            return Ok(());
        };
        for (stalled_block, block) in run.into_iter().zip(&blocks) {
            let (root, bid) =
                (stalled_block.root, &block.message.body.signed_execution_payload_bid);
            self.tree.insert_stalled(stalled_block, bid.message)?;
            self.connect_new_block(root, block)?;
        }
        // States from different files share no memory, and a fork can read this one again.
        if start_root != self.get_finalized().root {
            self.states.cache.retain(|root| root != start_root);
        }
        end_state.inherit_weight_history(&start_state);
        self.states.cache.insert(end_root, Arc::new(end_state));
        Ok(())
    }
}

/// Returns the stored blocks from the newest ancestor that `is_first` accepts to `end_root`, oldest
/// first, or `None` if they are more than `MAX_STALLED_RUN_BLOCKS`.
fn list_run(
    store: &ChainStore,
    end_root: Root,
    is_first: impl Fn(Root) -> bool,
) -> Option<Vec<Root>> {
    let get_parent = |root: &Root| Some(store.get_slot_and_parent(*root)?.1);
    let mut roots = Vec::new();
    for root in std::iter::successors(Some(end_root), get_parent).take(MAX_STALLED_RUN_BLOCKS) {
        roots.push(root);
        if is_first(root) {
            roots.reverse();
            return Some(roots);
        }
    }
    None
}
