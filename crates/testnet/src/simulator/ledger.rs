//! Every block that exists in a run, with its post-state. The checker takes its ground truth from
//! here, and the adversary and the builder their knowledge.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result};
use cassowary_state::{Anchor, BeaconState, ChainBuilder, Committee, apply_block, process_slots};
use cassowary_storage::ChainStore;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{
    Checkpoint, NetworkConfig, PayloadStatus, Root, Schedule, SignedBeaconBlock, Slot, get_epoch,
    get_start_slot,
};

use super::fixture::{Fixture, KEY_SEED};

pub struct KnownBlock {
    pub root: Root,
    pub slot: Slot,
    pub block: Arc<SignedBeaconBlock>,
    pub state: Arc<BeaconState>,
}

pub struct Ledger {
    pub config: NetworkConfig,
    /// That of a host without the schedule, which continues under the earlier rules.
    late_config: NetworkConfig,
    blocks: HashMap<Root, KnownBlock>,
    roots_by_slot: BTreeMap<Slot, Vec<Root>>,
}

impl Ledger {
    pub fn new(fixture: &Fixture) -> Self {
        let config = fixture.config.clone();
        let late_config = NetworkConfig { schedule: Schedule::default(), ..config.clone() };
        let (blocks, roots_by_slot) = Default::default();
        let mut ledger = Self { config, late_config, blocks, roots_by_slot };
        ledger.insert_block(fixture.genesis.block.clone(), fixture.genesis.state.clone());
        for built in &fixture.blocks {
            ledger.insert_block(built.block.clone(), built.state.clone());
        }
        ledger
    }

    pub fn insert_block(&mut self, block: Arc<SignedBeaconBlock>, state: Arc<BeaconState>) {
        let (root, slot) = (state.get_latest_block_root(), block.message.slot);
        if self.blocks.insert(root, KnownBlock { root, slot, block, state }).is_none() {
            self.roots_by_slot.entry(slot).or_default().push(root);
        }
    }

    /// Adds the block `root` of `store` and its ancestors, as far as they are new.
    pub fn add_stored_block(&mut self, mut root: Root, store: &ChainStore) -> Result<()> {
        let mut new_blocks = Vec::new();
        while !self.blocks.contains_key(&root)
            && let Some(block) = store.read_block(root)?
        {
            root = block.message.parent_root;
            new_blocks.push(block);
        }
        for block in new_blocks.into_iter().rev() {
            let parent_state = &self.get_block(block.message.parent_root)?.state;
            let apply = |config| {
                let mut state = BeaconState::clone(parent_state);
                apply_block(&mut state, &block, config, false).map(|_| state)
            };
            let state =
                apply(&self.config).or_else(|error| apply(&self.late_config).or(Err(error)))?;
            self.insert_block(block, Arc::new(state));
        }
        Ok(())
    }

    /// Returns the configuration under which `state` was reached.
    pub fn get_config(&self, state: &BeaconState) -> &NetworkConfig {
        let digest = self.config.schedule.get_digest(state.get_epoch());
        if state.get_rules().schedule_digest == digest { &self.config } else { &self.late_config }
    }

    pub fn get_block(&self, root: Root) -> Result<&KnownBlock> {
        self.blocks.get(&root).with_context(|| format!("nobody has created the block {root}"))
    }

    pub fn iter_blocks_at(&self, slot: Slot) -> impl Iterator<Item = &KnownBlock> {
        self.roots_by_slot.get(&slot).into_iter().flatten().map(|root| &self.blocks[root])
    }

    /// Yields the block `root` and its ancestors, newest first.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = &KnownBlock> {
        std::iter::successors(self.blocks.get(&root), |known| {
            self.blocks.get(&known.block.message.parent_root)
        })
    }

    /// Returns whether the chain of `root` has `checkpoint`.
    pub fn has_checkpoint(&self, root: Root, checkpoint: Checkpoint) -> bool {
        let slot = get_start_slot(checkpoint.epoch);
        let mut root = Some(root);
        while let Some(known) = root.and_then(|root| self.blocks.get(&root)) {
            // A state knows one period of its ancestors.
            if known.slot <= slot + SLOTS_PER_PERIOD {
                let root = if known.slot <= slot {
                    Some(known.root)
                } else {
                    known.state.get_block_root(slot)
                };
                return root == Some(checkpoint.root);
            }
            root = known.state.get_block_root(known.slot - SLOTS_PER_PERIOD);
        }
        false
    }

    /// Returns the branch of its parent that `child` extends.
    pub fn get_parent_status(&self, child: &KnownBlock) -> Result<PayloadStatus> {
        let parent = self.get_block(child.block.message.parent_root)?;
        Ok(child.block.message.get_bid().get_parent_status(parent.block.message.get_bid()))
    }

    /// Returns the post-state of the block `root`, advanced to the epoch of `slot` if that is later.
    pub fn get_epoch_state(&self, root: Root, slot: Slot) -> Result<Arc<BeaconState>> {
        let mut state = self.get_block(root)?.state.clone();
        if state.get_epoch() < get_epoch(slot) {
            process_slots(
                Arc::make_mut(&mut state),
                get_start_slot(get_epoch(slot)),
                &self.config,
            )?;
        }
        Ok(state)
    }

    pub fn get_committee(&self, root: Root, slot: Slot) -> Result<Committee> {
        Ok(self.get_epoch_state(root, slot)?.get_committee(slot)?)
    }

    /// Returns a builder of blocks and votes on the block `root`, which has every key.
    pub fn create_chain_builder(&self, root: Root) -> Result<ChainBuilder> {
        let KnownBlock { block, state, .. } = self.get_block(root)?;
        let anchor = Anchor {
            checkpoint: Checkpoint { epoch: 0, root },
            block: block.clone(),
            state: state.clone(),
        };
        Ok(ChainBuilder::from_anchor(KEY_SEED, self.config.clone(), &anchor))
    }
}
