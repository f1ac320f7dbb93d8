//! Scenarios on a `Chain` over a `MemoryDisk`, with blocks from the real state transition.

mod bounds;
mod damage;
mod finality;
mod import;
mod leak;
mod light_client;
mod long_chain;
mod registry;
mod restart;
mod stalled_restart;

use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::MemoryDisk;
use cassowary_types::{PayloadStatus, Slot};

use super::*;

const VALIDATOR_COUNT: usize = 128;

struct Harness {
    disk: Arc<MemoryDisk>,
    chain: Chain,
}

fn create_builder() -> ChainBuilder {
    ChainBuilder::new(7, VALIDATOR_COUNT)
}

fn build(builder: &mut ChainBuilder, options: BlockOptions) -> BuiltBlock {
    builder.build_block(&options).unwrap()
}

fn build_at(builder: &mut ChainBuilder, slot: Slot) -> BuiltBlock {
    build(builder, BlockOptions { slot: Some(slot), ..Default::default() })
}

/// Builds blocks with too few votes for justification.
fn build_unjustified(builder: &mut ChainBuilder, block_count: usize) -> Vec<BuiltBlock> {
    let options = BlockOptions { participation: 0.4, ..Default::default() };
    (0..block_count).map(|_| build(builder, options.clone())).collect()
}

impl Harness {
    /// Starts from the anchor of `builder`.
    fn new(builder: &ChainBuilder) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let store = ChainStore::open(disk.clone(), builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        Self { disk, chain: Chain::open(builder.get_config().clone(), store).unwrap() }
    }

    fn restart_after_power_loss(&self) -> Self {
        let (disk, config) = (Arc::new(self.disk.copy_synced()), self.chain.get_config());
        let store = ChainStore::open(disk.clone(), config).unwrap();
        Self { disk, chain: Chain::open(config.clone(), store).unwrap() }
    }

    fn gossip_block(&mut self, built: &BuiltBlock, current_slot: Slot) -> ImportOutcome {
        self.chain.import_block(built.block.clone(), current_slot, false).unwrap().outcome
    }

    fn import_block(&mut self, built: &BuiltBlock) {
        let import = self.chain.import_block(built.block.clone(), built.header.slot, true).unwrap();
        assert_eq!((import.root, import.outcome), (built.root, ImportOutcome::Imported));
    }

    fn import_payload(&mut self, built: &BuiltBlock) {
        assert_eq!(self.chain.import_payload(&built.envelope).unwrap(), ImportOutcome::Imported);
    }

    /// Imports `blocks` and their payloads as one batch.
    fn import_batch(&mut self, blocks: &[BuiltBlock]) -> Vec<ChainEvent> {
        for built in blocks {
            self.import_block(built);
            self.import_payload(built);
        }
        self.chain.update_head().unwrap()
    }

    /// Imports `blocks`, whose payloads the store still has.
    fn import_without_payloads(&mut self, blocks: &[BuiltBlock]) {
        for built in blocks {
            self.chain.precompute(built.header.slot).unwrap();
            self.import_block(built);
            self.update_head();
            assert!(self.chain.has_payload(built.root));
        }
    }

    /// Imports each of `blocks` in its own slot, as a node at the tip does.
    fn follow(&mut self, blocks: &[BuiltBlock]) -> Vec<ChainEvent> {
        let mut events = Vec::new();
        for built in blocks {
            self.chain.precompute(built.header.slot).unwrap();
            events.extend(self.import_batch(std::slice::from_ref(built)));
        }
        events
    }

    fn update_head(&mut self) -> (Root, PayloadStatus) {
        self.chain.update_head().unwrap();
        (self.chain.get_head().root, self.chain.get_head().payload_status)
    }

    fn get_view(&self) -> (Head, Root, Checkpoint, Checkpoint) {
        let snapshot = self.chain.get_snapshot();
        (snapshot.head, snapshot.view_digest, snapshot.justified, snapshot.finalized.checkpoint)
    }
}
