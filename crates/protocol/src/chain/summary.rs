//! The chain's records in a summary of the chain store: the tree's contexts and entries, and then
//! fork choice. A change to them needs a new `SUMMARY_FORMAT_VERSION`.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::{ShufflingRecord, ShufflingTable};
use cassowary_storage::{StorageError, SummaryReader, SummaryWriter};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{BeaconBlockHeader, Checkpoint, Encode, Root};

use super::connection::convert_included_votes;
use super::held_block::{BlockEntry, BranchContext};
use super::limits::LONG_CHAIN_BLOCK_COUNT;
use super::tree::BlockTree;
use super::{Chain, LookupError};

const ITEMS_PER_RECORD: usize = 1024;
/// A start reads the blocks and payloads of these newest slots although the summary covers them.
const CHECKED_SLOTS: u64 = 2 * SLOTS_PER_EPOCH;

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct TreeRecord {
    context_count: u64,
    block_count: u64,
    exit_queues: Vec<Vec<u32>>,
    /// The indices of the connected blocks whose payload fork choice does not count.
    missing_payloads: Vec<u32>,
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct ContextRecord {
    justified: Checkpoint,
    unrealized_justified: Checkpoint,
    finalized: Checkpoint,
    finalized_header: Option<BeaconBlockHeader>,
    shufflings: Vec<ShufflingRecord>,
}

fn encode_context(context: &BranchContext, table: &mut ShufflingTable) -> ContextRecord {
    let &BranchContext { justified, unrealized_justified, finalized, .. } = context;
    let finalized_header = context.finalized_header.as_deref().copied();
    let shufflings = context.shufflings.iter().map(|it| table.encode_shuffling(it)).collect();
    ContextRecord { justified, unrealized_justified, finalized, finalized_header, shufflings }
}

fn write_tree(tree: &BlockTree, writer: &mut SummaryWriter) -> Result<(), StorageError> {
    let mut table = ShufflingTable::default();
    tree.contexts.iter().rev().for_each(|context| _ = encode_context(context, &mut table));
    let missing_payloads = tree.iter_missing_payloads().map(|(index, _)| index);
    let record = TreeRecord {
        context_count: tree.contexts.len() as u64,
        block_count: tree.get_block_count() as u64,
        exit_queues: table.list_exit_queues(),
        missing_payloads: missing_payloads
            .filter(|it| tree.get_at(*it).entry.has_flag(BlockEntry::IS_CONNECTED))
            .collect(),
    };
    writer.write_record(&record.as_ssz_bytes())?;
    for contexts in tree.contexts.chunks(ITEMS_PER_RECORD) {
        let records =
            Vec::from_iter(contexts.iter().map(|context| encode_context(context, &mut table)));
        writer.write_record(&records.as_ssz_bytes())?;
    }
    for start in (0..tree.get_block_count()).step_by(ITEMS_PER_RECORD) {
        let indices = start..tree.get_block_count().min(start + ITEMS_PER_RECORD);
        let entries = Vec::from_iter(indices.map(|index| tree.get_at(index as u32).entry));
        writer.write_record(bytemuck::cast_slice(&entries))?;
    }
    Ok(())
}

impl Chain {
    pub(super) fn write_summary_if_due(&mut self) -> Result<(), StorageError> {
        let extent @ (finalized, block_count) = (self.get_finalized(), self.tree.get_block_count());
        let is_due = block_count >= LONG_CHAIN_BLOCK_COUNT
            && (self.summary_extent.0 != finalized
                || block_count >= self.summary_extent.1 + LONG_CHAIN_BLOCK_COUNT / 2);
        if is_due {
            // A start does not read the summarized segments, so their payloads must be indexed.
            self.store.finish_jobs()?;
            self.apply_job_results()?;
        }
        // Fork choice and the store agree only if no finality is waiting for the next head update.
        if is_due
            && self.fork_choice.get_finalized() == finalized
            && self.fork_choice.get_restart_checkpoint().is_none()
        {
            self.summary_extent = extent;
            self.store.write_summary(|writer| {
                write_tree(&self.tree, writer)?;
                self.fork_choice
                    .write_summary(|it| writer.write_record(it).map_err(LookupError::from))?;
                self.tree.check_reads()
            })?;
        }
        Ok(())
    }

    /// Loads a summary into a chain that holds only its anchor. Returns the blocks that it lacks.
    pub(super) fn read_summary(
        &mut self,
        mut reader: SummaryReader,
    ) -> Result<Vec<Root>, LookupError> {
        let missing_payloads = self.read_tree(&mut reader)?;
        for root in
            self.fork_choice.read_summary(|| reader.read_record().map_err(LookupError::from))?
        {
            let block = self.store.read_required_record(root)?.block;
            let held_block = self.tree.get(root).ok_or(LookupError::UnknownBlock(root))?;
            self.fork_choice
                .add_included_votes(root, &convert_included_votes(&held_block, &block))?;
        }
        let first_slot = self.fork_choice.get_view_slot().saturating_sub(CHECKED_SLOTS);
        for root in Vec::from_iter(self.fork_choice.iter_live_blocks(first_slot).map(|it| it.root))
        {
            self.store.read_payload_bytes(root)?;
            for child_root in self.store.get_unfinalized_children(root) {
                let child = self.store.read_required_record(child_root)?.block;
                child
                    .message
                    .body
                    .payload_attestations
                    .iter()
                    .for_each(|it| _ = self.insert_ptc_vote(it));
            }
        }
        for index in missing_payloads {
            let root = self.tree.get_at(index).root;
            if self.store.has_payload(root) {
                self.connect_descendants(root)?;
            }
        }
        let checkpoints = self.tree.contexts.iter().map(|context| context.finalized);
        self.highest_finalized = checkpoints.fold(self.highest_finalized, Checkpoint::max);
        self.summary_extent = (self.get_finalized(), self.tree.get_block_count());
        Ok(reader.later_roots)
    }

    /// Returns `TreeRecord::missing_payloads`.
    fn read_tree(&mut self, reader: &mut SummaryReader) -> Result<Vec<u32>, StorageError> {
        let record: TreeRecord = reader.decode_record()?;
        let (table, mut headers) =
            (ShufflingTable::from_exit_queues(&record.exit_queues), BTreeMap::new());
        let mut tree = BlockTree::new(self.store.clone(), self.tree.scratch.clone());
        while tree.contexts.len() < record.context_count as usize {
            for context in reader.decode_record::<Vec<ContextRecord>>()? {
                let ContextRecord { justified, unrealized_justified, finalized, .. } = context;
                let finalized_header = (context.finalized_header).map(|header| {
                    headers.entry(finalized).or_insert_with(|| Arc::new(header)).clone()
                });
                let shufflings = context
                    .shufflings
                    .iter()
                    .map(|it| table.decode_shuffling(it, self.get_registry()));
                let shufflings = (shufflings.collect::<Option<_>>()).ok_or_else(|| {
                    StorageError::Damaged("the summary lacks an exit queue".into())
                })?;
                tree.contexts.push(BranchContext {
                    justified,
                    unrealized_justified,
                    finalized,
                    finalized_header,
                    shufflings,
                });
            }
        }
        tree.reserve_blocks(record.block_count as usize);
        while tree.get_block_count() < record.block_count as usize {
            for bytes in reader.read_record()?.chunks_exact(size_of::<BlockEntry>()) {
                tree.push_entry(bytemuck::pod_read_unaligned(bytes));
            }
        }
        self.tree = tree;
        Ok(record.missing_payloads)
    }
}
