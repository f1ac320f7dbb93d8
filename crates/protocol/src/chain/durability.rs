//! Payloads, justification and finality between their write and the end of their fsync. See `docs/storage.md`.

use std::collections::BTreeMap;

use cassowary_state::Anchor;
use cassowary_storage::StorageError;
use cassowary_types::{Checkpoint, Epoch, ExecutionPayloadBid, Root};

use super::state_cache::Pin;
use super::states::Origin;
use super::{Chain, ChainEvent};

/// Who runs the `DiskJob`s of the chain store and the keys directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SyncMode {
    /// The call that writes also runs the job, and returns once the write is durable.
    #[default]
    Inline,
    /// The node's driver runs the jobs. Finality is reported only up to `floor_epoch`, the durable
    /// finality floor.
    Background { floor_epoch: Epoch },
}

/// By block: the payload's number in the store, and its bid.
pub(super) type UnsyncedPayloads = BTreeMap<Root, (u64, ExecutionPayloadBid)>;

impl Chain {
    pub fn get_sync_mode(&self) -> SyncMode {
        self.sync_mode
    }

    pub fn set_sync_mode(&mut self, sync_mode: SyncMode) {
        if self.sync_mode == SyncMode::Inline && sync_mode != SyncMode::Inline {
            self.store.cache_newest_blocks();
        }
        self.sync_mode = sync_mode;
    }

    /// Returns whether the payload of `root` is written, and waits for its fsync.
    pub fn is_payload_unsynced(&self, root: Root) -> bool {
        self.unsynced_payloads.contains_key(&root)
    }

    /// Returns the `ChainStore::get_durable_payload_number` at which every imported payload is stored.
    pub fn get_last_payload_number(&self) -> u64 {
        self.unsynced_payloads.values().map(|(number, _)| *number).max().unwrap_or(0)
    }

    /// Records that a newly connected block justifies `epoch`.
    pub(super) fn register_source(&mut self, epoch: Epoch) {
        if epoch > self.highest_source_epoch {
            self.highest_source_epoch = epoch;
            self.unsynced_sources.push((epoch, self.store.get_last_number()));
        }
    }

    /// Begins to sync the blocks that justify an epoch before `end_epoch`, and returns whether they are durable.
    /// Until then, no signing record with such a source may be written: if a power loss kept only the record,
    /// its validators could not vote before others have justified that epoch again.
    pub fn sync_sources(&self, end_epoch: Epoch) -> bool {
        self.unsynced_sources.iter().rfind(|it| it.0 < end_epoch).is_none_or(|&(_, number)| {
            self.store.begin_sync(number);
            number <= self.store.get_durable_number()
        })
    }

    /// Applies the results of the store's jobs, and counts the payloads that have become durable.
    pub(super) fn apply_job_results(&mut self) -> Result<(), StorageError> {
        match self.sync_mode {
            SyncMode::Inline => self.store.finish_jobs()?,
            SyncMode::Background { .. } => self.store.apply_job_results()?,
        }
        let durable_number = self.store.get_durable_number();
        self.unsynced_sources.retain(|(_, number)| *number > durable_number);
        let durable_number = self.store.get_durable_payload_number();
        let mut payloads =
            Vec::from_iter(self.unsynced_payloads.extract_if(.., |_, it| it.0 <= durable_number));
        payloads.sort_unstable_by_key(|(_, (number, _))| *number);
        for (block_root, (_, bid)) in payloads {
            self.hold_payload(block_root)?;
            if self.store.has_payload(block_root) {
                self.pending_events.push(ChainEvent::Payload { block_root, bid });
            }
        }
        Ok(())
    }

    /// Lists the payloads that a read has found damaged as missing.
    pub(super) fn refresh_invalidated_payloads(&self) {
        self.store
            .take_invalidated_payloads()
            .into_iter()
            .for_each(|it| self.tree.refresh_payload(it));
    }

    /// Moves the stored finality toward `checkpoint`, which fork choice has finalized. Returns the
    /// anchor that has become reportable.
    pub(super) fn advance_finality(
        &mut self,
        checkpoint: Checkpoint,
    ) -> Result<Option<Anchor>, StorageError> {
        if checkpoint == self.get_finalized() {
            return Ok(None);
        }
        let SyncMode::Background { floor_epoch } = self.sync_mode else {
            self.begin_finality(checkpoint)?;
            self.store.finish_jobs()?;
            return self.commit_finality(checkpoint).map(Some);
        };
        let anchor = match self.store.get_pending_finality() {
            Some((pending, true)) if pending.epoch <= floor_epoch => {
                Some(self.commit_finality(pending)?)
            }
            Some(_) => return Ok(None),
            None => None,
        };
        if self.store.get_finalized() != Some(checkpoint) {
            self.begin_finality(checkpoint)?;
        }
        Ok(anchor)
    }

    fn load_anchor(&mut self, checkpoint: Checkpoint) -> Result<Anchor, StorageError> {
        let state = self.states.load(&self.tree, checkpoint.root, 0, Origin::Local)?;
        let block = self.store.read_required_record(checkpoint.root)?.block;
        Ok(Anchor { checkpoint, block, state })
    }

    fn begin_finality(&mut self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        // A state that cannot be rebuilt must be found before a record finalizes it.
        let anchor = self.load_anchor(checkpoint)?;
        if self.store.find_base_slot(checkpoint.root).is_none() {
            // Every earlier state file was invalidated as damaged.
            self.store.add_state(checkpoint.root, &anchor.state)?;
        }
        self.store.begin_finality(checkpoint)
    }

    /// `checkpoint` is the store's pending finality, and durable.
    fn commit_finality(&mut self, checkpoint: Checkpoint) -> Result<Anchor, StorageError> {
        let anchor = self.load_anchor(checkpoint)?;
        self.store.commit_finality();

        self.states.cache.pin(Pin::Finalized, checkpoint.root, anchor.state.clone());
        self.tree.remove_ancestors(checkpoint.root);
        self.states.cache.retain(|root| self.tree.get(root).is_some());
        // The vote window starts after the finalized epoch.
        self.registry.remove_shufflings_before(checkpoint.epoch + 1);
        self.fork_choice.take_pruned_blocks();
        // A pruned block may have been the one with the highest finalized checkpoint.
        let imported_checkpoints = self.tree.iter_from(0).map(|held| held.get_context().finalized);
        self.highest_finalized = imported_checkpoints.fold(checkpoint, Checkpoint::max);
        Ok(anchor)
    }
}
