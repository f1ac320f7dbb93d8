//! Rebuilds the chain from its store at start-up.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_state::Anchor;
use cassowary_storage::{ChainStore, StorageError};
use cassowary_types::{Head, NetworkConfig, PayloadStatus, Root};

use super::limits::{MAX_CACHED_PTCS, MAX_CACHED_SHUFFLINGS};
use super::recent_map::RecentMap;
use super::state_cache::Pin;
use super::states::{Origin, States};
use super::surplus::SurplusAllowance;
use super::tree::BlockTree;
use super::voting::start_fork_choice;
use super::{Chain, ChainSnapshot, LookupError, OpenError, read_header};

impl Chain {
    /// Restores the finalized anchor and every unfinalized branch from an initialized `store`.
    /// The stored blocks can advance finality, so read it from the returned chain. A block that is
    /// unreadable or does not replay is dropped with its descendants, and sync fetches them again.
    pub fn open(config: NetworkConfig, store: ChainStore) -> Result<Self, OpenError> {
        let anchor = store.load_anchor()?.ok_or(OpenError::Uninitialized)?;
        'attempts: loop {
            let mut chain = Self::start_at(config.clone(), store.clone(), anchor.clone())
                .map_err(StorageError::from)?;
            chain.restore_payload(anchor.checkpoint.root);
            for root in store.get_unfinalized_roots() {
                match chain.restore_block(root) {
                    // The failure may have left the block half inserted, so `chain` is discarded.
                    Err(StorageError::Damaged(cause)) => {
                        tracing::warn!(%root, cause, "dropping a stored block and its descendants");
                        store.withdraw_block(root);
                        continue 'attempts;
                    }
                    result => result?,
                }
            }
            chain.update_head()?;
            // The state file of a dropped block must be gone before that block is imported again.
            store.reclaim_space()?;
            return Ok(chain);
        }
    }

    fn start_at(
        config: NetworkConfig,
        store: ChainStore,
        anchor: Anchor,
    ) -> Result<Self, LookupError> {
        let (checkpoint, state) = (anchor.checkpoint, anchor.state.clone());
        let mut tree = BlockTree::new(store.create_scratch_file()?);
        tree.insert(
            &state,
            read_header(&store, state.get_finalized_checkpoint().root).map(Arc::new),
        )?;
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
        Ok(Self {
            fork_choice: start_fork_choice(&tree, checkpoint)?,
            config,
            store,
            tree,
            states,
            highest_finalized: checkpoint,
            surplus: SurplusAllowance::default(),
            unconnected_votes: VecDeque::new(),
            shufflings: RecentMap::new("shufflings", MAX_CACHED_SHUFFLINGS),
            ptcs: RecentMap::new("ptcs", MAX_CACHED_PTCS),
            pending_events: Vec::new(),
            snapshot: Arc::new(snapshot),
            snapshot_revision: None,
            duty_head: None,
        })
    }

    fn restore_block(&mut self, root: Root) -> Result<(), StorageError> {
        let block = self.store.read_required_record(root)?.block;
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let parent_state = self.states.load(&self.tree, parent_root, slot, Origin::Local)?;
        let mut state = Arc::unwrap_or_clone(parent_state);
        self.store.replay_block(&mut state, root)?;
        self.hold_block(root, &block, Arc::new(state))?;
        self.restore_payload(root);
        Ok(())
    }
}
