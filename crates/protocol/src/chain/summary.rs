//! The chain's part of a summary of the chain store. A change to it needs a new
//! `SUMMARY_FORMAT_VERSION`.

use cassowary_storage::StorageError;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Encode, Root, Slot};

use super::connection::convert_included_votes;
use super::limits::{LONG_CHAIN_BLOCK_COUNT, SUMMARY_INTERVAL_BLOCKS};
use super::tree::TreeCounters;
use super::{Chain, LookupError};

/// A start reads the blocks and payloads of these newest slots although the summary covers them.
const CHECKED_SLOTS: u64 = 2 * SLOTS_PER_EPOCH;

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub struct SummaryRecord {
    pub tree: TreeCounters,
    highest_finalized: Checkpoint,
    fork_choice: Vec<u8>,
}

impl Chain {
    /// Begins a summary if one has been due for `overdue_block_count` blocks.
    pub(super) fn begin_summary_if_due(
        &mut self,
        overdue_block_count: usize,
    ) -> Result<(), StorageError> {
        let (finalized, block_count) = (self.get_finalized(), self.tree.get_block_count());
        let last_count = if self.summary_extent.0 == finalized { self.summary_extent.1 } else { 0 };
        let due_count = match self.store.get_table().is_flush_due() {
            true => block_count.min(last_count + SUMMARY_INTERVAL_BLOCKS),
            false => LONG_CHAIN_BLOCK_COUNT.max(last_count + SUMMARY_INTERVAL_BLOCKS),
        };
        if block_count < due_count + overdue_block_count || self.store.is_summary_queue_busy() {
            return Ok(());
        }
        self.apply_job_results()?;
        self.refresh_invalidated_payloads();
        // Fork choice and the store agree only if no finality is waiting for the next head update.
        if self.fork_choice.get_finalized() != finalized
            || self.fork_choice.get_restart_checkpoint().is_some()
        {
            return Ok(());
        }
        self.summary_extent = (finalized, block_count);
        let record = SummaryRecord {
            tree: self.tree.save_to_table(),
            highest_finalized: self.highest_finalized,
            fork_choice: self.fork_choice.write_summary().map_err(LookupError::from)?,
        };
        self.tree.check_reads()?;
        self.store.begin_summary(record.as_ssz_bytes())?;
        self.apply_job_results()
    }

    /// Completes a chain that was started with `record.tree`, and adds `later_payloads`.
    pub(super) fn read_summary(
        &mut self,
        record: SummaryRecord,
        later_payloads: &[Root],
    ) -> Result<(), LookupError> {
        let including_roots = self.fork_choice.read_summary(&record.fork_choice)?;
        let first_slot = self.fork_choice.get_view_slot().saturating_sub(CHECKED_SLOTS);
        self.forget_damaged_payloads(first_slot)?;
        for root in including_roots {
            let block = self.store.read_required_record(root)?.block;
            let imported_block = self.tree.get(root).ok_or(LookupError::UnknownBlock(root))?;
            self.fork_choice
                .add_included_votes(root, &convert_included_votes(&imported_block, &block))?;
        }
        for root in Vec::from_iter(self.fork_choice.iter_live_blocks(first_slot).map(|it| it.root))
        {
            for child_root in self.store.get_unfinalized_children(root) {
                let child = self.store.read_required_record(child_root)?.block;
                let ptc_votes = child.message.body.payload_attestations.iter();
                ptc_votes.for_each(|it| self.add_ptc_vote(it));
            }
        }
        self.highest_finalized = record.highest_finalized;
        self.summary_extent = (self.get_finalized(), self.tree.get_block_count());
        Ok(later_payloads.iter().try_for_each(|root| self.hold_payload(*root))?)
    }

    /// Reads the payloads from `first_slot` on, and makes the summary's fork choice forget each payload that the
    /// store has lost. One that a child builds on stays counted, as in a running node, while sync fetches it again.
    fn forget_damaged_payloads(&mut self, first_slot: Slot) -> Result<(), StorageError> {
        let blocks = self.fork_choice.iter_live_blocks(self.fork_choice.get_horizon_slot());
        for (slot, root) in Vec::from_iter(blocks.map(|it| (it.slot, it.root))) {
            match (slot >= first_slot).then(|| self.store.open_payload(root)) {
                None | Some(Ok(_) | Err(StorageError::Damaged(_))) => {}
                Some(Err(error)) => return Err(error),
            }
            if self.fork_choice.has_payload(root) && !self.store.has_payload(root) {
                self.tree.refresh_payload(root);
                self.fork_choice.forget_payload(root);
            }
        }
        Ok(())
    }
}
