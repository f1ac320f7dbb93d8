//! The `BranchContext`s of the imported blocks. A chain that finalizes has them all in memory; otherwise
//! they move to the store's table in batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::{ShufflingRecord, ShufflingTable};
use cassowary_storage::{BlockKey, ChainStore, Column};
use cassowary_types::hash::hash_parts;
use cassowary_types::{BeaconBlockHeader, Checkpoint, Root, Slot, ValidatorIndex};
use parking_lot::Mutex;

use super::imported_block::BranchContext;
use super::limits::{MAX_CACHED_EXIT_QUEUE_BATCHES, MAX_UNSAVED_CONTEXTS};
use super::recent_map::RecentMap;

/// An exit queue only grows, so batches share its full chunks. `Column::ExitChunk` has them by hash.
const EXITS_PER_CHUNK: usize = 2048;

/// A value of `Column::Context`, whose key is the first block with the context.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct ContextRecord {
    justified: Checkpoint,
    unrealized_justified: Checkpoint,
    finalized: Checkpoint,
    finalized_header: Option<BeaconBlockHeader>,
    shufflings: Vec<ShufflingRecord>,
    /// The batch's last key, at which `Column::ExitQueues` has the chunk hashes of each exit queue.
    batch_key: BlockKey,
}

pub struct Contexts {
    store: ChainStore,
    unsaved: BTreeMap<BlockKey, Arc<BranchContext>>,
    exit_queues: Mutex<RecentMap<BlockKey, Arc<ShufflingTable>>>,
}

impl Contexts {
    pub fn new(store: ChainStore) -> Self {
        let exit_queues = RecentMap::new("exit_queues", MAX_CACHED_EXIT_QUEUE_BATCHES).into();
        Self { store, unsaved: BTreeMap::new(), exit_queues }
    }

    /// Returns the saved contexts, for another thread.
    pub fn create_reader(&self) -> Self {
        Self::new(self.store.clone())
    }

    pub fn get(&self, key: BlockKey) -> Option<Arc<BranchContext>> {
        self.unsaved.get(&key).cloned().or_else(|| self.read_context(key).map(Arc::new))
    }

    pub fn insert(&mut self, key: BlockKey, context: BranchContext) {
        self.unsaved.insert(key, Arc::new(context));
        if self.unsaved.len() >= MAX_UNSAVED_CONTEXTS {
            self.save_batch();
        }
    }

    pub fn remove_before(&mut self, first_slot: Slot) {
        self.unsaved = self.unsaved.split_off(&(first_slot, Root::ZERO));
        for column in [Column::Context, Column::ExitQueues] {
            self.store.get_table().remove_before(column, first_slot);
        }
    }

    /// Moves every context to the table.
    pub fn save_batch(&mut self) {
        let Some(&batch_key) = self.unsaved.keys().next_back() else { return };
        let (table, mut queues) = (self.store.get_table(), ShufflingTable::default());
        for (key, context) in std::mem::take(&mut self.unsaved).into_iter().rev() {
            let mut shufflings = Vec::from_iter(
                context.shufflings.iter().rev().map(|it| queues.encode_shuffling(it)),
            );
            shufflings.reverse();
            let record = ContextRecord {
                justified: context.justified,
                unrealized_justified: context.unrealized_justified,
                finalized: context.finalized,
                finalized_header: context.finalized_header.as_deref().copied(),
                shufflings,
                batch_key,
            };
            table.insert(Column::Context, key, &record);
        }
        let save_chunk = |chunk: &[ValidatorIndex]| {
            let hash = hash_parts(&[bytemuck::cast_slice(chunk)]);
            table.insert(Column::ExitChunk, (0, hash), &chunk.to_vec());
            hash
        };
        let save_queue =
            |queue: Vec<_>| Vec::from_iter(queue.chunks(EXITS_PER_CHUNK).map(save_chunk));
        let hashes = Vec::from_iter(queues.list_exit_queues().into_iter().map(save_queue));
        table.insert(Column::ExitQueues, batch_key, &hashes);
        self.exit_queues.get_mut().insert(batch_key, Arc::new(queues));
    }

    fn read_context(&self, key: BlockKey) -> Option<BranchContext> {
        let record: ContextRecord = self.store.get_table().get(Column::Context, key)?;
        let queues = self.load_exit_queues(record.batch_key)?;
        let (shufflings, registry) = (record.shufflings.iter(), self.store.load_registry().ok()?);
        Some(BranchContext {
            justified: record.justified,
            unrealized_justified: record.unrealized_justified,
            finalized: record.finalized,
            finalized_header: record.finalized_header.map(Arc::new),
            shufflings: (shufflings.map(|it| queues.decode_shuffling(it, &registry)))
                .collect::<Option<_>>()?,
        })
    }

    fn load_exit_queues(&self, batch_key: BlockKey) -> Option<Arc<ShufflingTable>> {
        let (table, mut cache) = (self.store.get_table(), self.exit_queues.lock());
        if cache.get(&batch_key).is_none() {
            let read_chunk = |hash| table.get::<Vec<ValidatorIndex>>(Column::ExitChunk, (0, hash));
            let read_queue = |hashes: Vec<Root>| {
                Some(hashes.into_iter().map(read_chunk).collect::<Option<Vec<_>>>()?.concat())
            };
            let hashes: Vec<Vec<Root>> = table.get(Column::ExitQueues, batch_key)?;
            let queues = hashes.into_iter().map(read_queue).collect::<Option<Vec<_>>>()?;
            cache.insert(batch_key, Arc::new(ShufflingTable::from_exit_queues(&queues)));
        }
        cache.get(&batch_key)
    }
}
