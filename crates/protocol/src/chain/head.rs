//! Head changes and finality, and the work that is done ahead of the next block.

use std::sync::Arc;

use cassowary_storage::StorageError;
use cassowary_types::{Epoch, Head, PayloadStatus, Root, Slot, get_epoch, get_start_slot};

use super::limits::{MAX_OVERDUE_BLOCKS, STORED_STATE_INTERVAL};
use super::state_cache::Pin;
use super::states::Origin;
use super::voting::load_weights;
use super::{Chain, ChainEvent, ChainSnapshot, HeadEvent, LookupError, ReorgEvent, SyncMode};

impl Chain {
    /// Makes `checkpoint`, which is known to be finalized and whose block is imported, the finalized one
    /// at the next `update_head`. Fork choice loses the votes that no block includes.
    #[cfg(test)]
    pub fn adopt_finality(
        &mut self,
        checkpoint: cassowary_types::Checkpoint,
    ) -> Result<(), StorageError> {
        Ok(self.restart_fork_choice(checkpoint)?)
    }

    /// Selects the head, advances finality as far as it is durable, prunes, and replaces the snapshot.
    /// Call it once per batch of messages. Returns the events since the last call.
    pub fn update_head(&mut self) -> Result<Vec<ChainEvent>, StorageError> {
        self.update_head_with(|_| Ok(()))
    }

    /// Like `update_head`. If fork choice has restarted since the last update, `restore_votes` first
    /// adds the votes that no block includes.
    pub fn update_head_with(
        &mut self,
        restore_votes: impl FnOnce(&mut Self) -> Result<(), StorageError>,
    ) -> Result<Vec<ChainEvent>, StorageError> {
        self.apply_job_results()?;
        self.refresh_damaged_blocks();
        self.begin_summary_if_due(MAX_OVERDUE_BLOCKS)?;
        if self.is_restart_due() {
            self.restart_fork_choice(self.highest_finalized)?;
        }
        while let Some(checkpoint) = self.fork_choice.get_restart_checkpoint() {
            self.restart_fork_choice(checkpoint)?;
        }
        // Which expired votes are left depends on the order of messages. Only those of the pools can be
        // passed on to peers, so only they count again.
        if self.fork_choice.has_reopened_expired_votes() {
            self.restart_fork_choice(self.fork_choice.get_finalized())?;
        }
        if std::mem::take(&mut self.has_lost_votes) {
            restore_votes(self)?;
        }
        if self.snapshot_revision == Some(self.fork_choice.get_revision()) {
            self.check_head_payload(self.snapshot.head)?;
            self.tree.check_reads()?;
            return Ok(std::mem::take(&mut self.pending_events));
        }
        let load = |checkpoint| load_weights(&mut self.states, &self.tree, checkpoint);
        let head = self.fork_choice.get_head(load)?;
        self.check_head_payload(head)?;
        let reorg = self.detect_reorg(head.root);

        let previous_head = self.snapshot.head;
        let mut snapshot = ChainSnapshot::clone(&self.snapshot);
        let mut events = std::mem::take(&mut self.pending_events);
        let finalized = self.fork_choice.get_finalized();
        let anchor = self.advance_finality(finalized)?;
        let has_finality_advanced = anchor.is_some();
        if let Some(anchor) = anchor {
            snapshot.finalized = anchor;
            events.push(ChainEvent::Finalized(snapshot.finalized.clone()));
        }
        if head.root != previous_head.root {
            snapshot.head_state = self.states.load(&self.tree, head.root, 0, Origin::Local)?;
            snapshot.head_header = snapshot.head_state.get_latest_block_header();
            self.states.cache.pin(Pin::Head, head.root, snapshot.head_state.clone());
            self.states.head_root = head.root;
        }
        snapshot.head = head;
        snapshot.view_slot = self.fork_choice.get_view_slot();
        snapshot.view_digest = self.fork_choice.get_view_digest();
        snapshot.justified = self.fork_choice.get_justified();
        events.extend(reorg.map(ChainEvent::Reorg));
        if head != previous_head {
            events.push(ChainEvent::Head(describe_head(&snapshot, previous_head)));
        }
        // The light-client updates report the finality of the head's parent, so it must be durable.
        if (head.root != previous_head.root || has_finality_advanced)
            && (snapshot.finalized.checkpoint == finalized
                || self.tree.iter_ancestors(head.root).nth(1).is_some_and(|parent| {
                    parent.get_context().finalized.epoch <= snapshot.finalized.checkpoint.epoch
                }))
        {
            self.refresh_light_client_data(&mut snapshot, &mut events)?;
        }
        let checkpoint = snapshot.finalized.checkpoint;
        if snapshot.head_state.get_finalized_checkpoint().epoch < checkpoint.epoch
            && self.finalizing_block.0 != checkpoint
        {
            let block = self.tree.iter_from(0).find(|it| it.get_context().finalized == checkpoint);
            self.finalizing_block = (checkpoint, block.map(|block| block.get_key()));
        }
        self.tree.check_reads()?;
        self.snapshot_revision =
            (snapshot.finalized.checkpoint == finalized).then(|| self.fork_choice.get_revision());
        self.snapshot = Arc::new(snapshot);
        Ok(events)
    }

    /// Tells the chain whether the evidence of readiness is sufficient.
    pub fn set_has_evidence(&mut self, has_evidence: bool) {
        self.states.has_evidence = has_evidence;
    }

    /// Does what would otherwise delay the block of `next_slot`: the epoch transition, its hashing
    /// and shuffling, and the large disk writes. Call it late in each slot.
    pub fn precompute(&mut self, next_slot: Slot) -> Result<(), StorageError> {
        self.states.set_current_slot(next_slot.saturating_sub(1));
        self.fork_choice.run_deferred_work();
        self.fold_if_due(0);
        // A duty head counts and then uncounts a slot's votes, which only a fork or a new epoch needs.
        let root = match Vec::from_iter(self.fork_choice.iter_leaves().take(2))[..] {
            [leaf]
                if leaf.root == self.snapshot.head.root
                    && get_epoch(leaf.slot) == get_epoch(next_slot) =>
            {
                leaf.root
            }
            _ => self.get_duty_head(next_slot)?.root,
        };
        // The budget spreads a long gap over several slots, and bounds the waste while syncing.
        match self.states.load(&self.tree, root, next_slot, Origin::Gossip) {
            Err(LookupError::RegenerationBudget) => {}
            result => {
                let state = result?;
                state.compute_root();
                state.get_committee(state.get_slot()).map_err(LookupError::from)?;
                let (vote_slot, scheme) =
                    (next_slot.saturating_sub(1), self.config.signature_scheme);
                // It fails only if the clock is epochs behind the chain, and then no block is due.
                _ = state.prepare_committee_key(vote_slot, scheme);
                self.states.cache.pin(Pin::Precomputed, root, state);
            }
        }

        let head = self.snapshot.head;
        let base_slot = self.store.find_base_slot(head.root);
        if base_slot.is_none_or(|base_slot| base_slot + STORED_STATE_INTERVAL <= head.slot)
            && !self.store.is_writing_file()
        {
            self.store.begin_state(head.root, self.snapshot.head_state.clone())?;
        }
        self.refresh_invalidated_payloads();
        self.begin_summary_if_due(0)?;
        metrics::gauge!("cassowary_chain_held_blocks").set(self.tree.get_block_count() as f64);
        self.store.begin_reclaim();
        // A head can stay full for any time, without a client or a peer that reads its payload.
        if head.payload_status == PayloadStatus::Full {
            self.store.begin_payload_check(head.root);
        }
        // The fsync of the slot's payload has usually covered them.
        self.sync_sources(Epoch::MAX);
        self.store.begin_rotation();
        if self.sync_mode == SyncMode::Inline {
            self.store.finish_jobs()?;
        }
        Ok(())
    }

    /// Returns whether an imported block finalizes a checkpoint that extends this node's finality. Fork
    /// choice lacks that block then, and no peer may hold the payloads that would connect it.
    fn is_restart_due(&self) -> bool {
        let (candidate, finalized) = (self.highest_finalized, self.fork_choice.get_finalized());
        candidate.epoch > finalized.epoch
            && self.get_checkpoint(candidate.root, finalized.epoch) == Some(finalized)
    }

    /// Fork choice cannot forget a payload that a read has invalidated as damaged; the next start does.
    fn check_head_payload(&self, head: Head) -> Result<(), StorageError> {
        if head.payload_status == PayloadStatus::Full && !self.store.has_payload(head.root) {
            return Err(StorageError::Damaged(format!("the payload of the head {}", head.root)));
        }
        Ok(())
    }

    fn detect_reorg(&self, new_root: Root) -> Option<ReorgEvent> {
        let (old_root, old_header) = (self.snapshot.head.root, self.snapshot.head_header);
        let ancestor = self.tree.find_common_ancestor(old_root, new_root)?;
        (ancestor.root != old_root).then_some(ReorgEvent {
            old_root,
            old_header,
            new_root,
            new_header: self.tree.get(new_root)?.read_details().ok()?.header,
            depth: old_header.slot - ancestor.slot,
        })
    }
}

fn describe_head(snapshot: &ChainSnapshot, previous_head: Head) -> HeadEvent {
    let epoch = get_epoch(snapshot.head.slot);
    let get_dependent_root = |epoch: Epoch| {
        let slot = get_start_slot(epoch).saturating_sub(1);
        snapshot.head_state.get_block_root(slot).unwrap_or_default()
    };
    HeadEvent {
        head: snapshot.head,
        state_root: snapshot.head_header.state_root,
        is_new_block: snapshot.head.root != previous_head.root,
        is_epoch_transition: epoch > get_epoch(previous_head.slot),
        current_epoch_dependent_root: get_dependent_root(epoch.saturating_sub(1)),
        next_epoch_dependent_root: get_dependent_root(epoch),
    }
}
