//! Gives a joiner the snapshots from before its join, so that it serves the same checkpoints as the
//! nodes that followed the chain through them.
//!
//! It downloads the oldest one of the recent checkpoints, and then that of all served ones, and replays the others.
//! It takes one step for each new finalized checkpoint, so it needs no timer and adds no burst of work to a mass join.

use cassowary_state::Anchor;
use cassowary_storage::{
    MAX_REPLAY_EPOCHS, RECENT_CHECKPOINT_EPOCHS, SNAPSHOT_INTERVAL_EPOCHS, get_first_served_epoch,
};
use cassowary_types::{Checkpoint, Epoch, get_start_slot};

use super::jobs::{JobContext, Task};
use super::replay::ReplayBase;

/// Peers of release 0.5.3 whose finality is this far ahead still serve the oldest recent snapshot.
const FINALITY_MARGIN_EPOCHS: u64 = 2;
const REFUSAL_PAUSE_EPOCHS: u32 = 8;

/// A checkpoint that needs a snapshot, and the base of its replay if there is one.
pub(super) type MissingSnapshot = (Checkpoint, Option<ReplayBase>);

/// Decides at which finalized checkpoints the node looks for a missing snapshot.
#[derive(Default)]
pub(super) struct SnapshotPlanner {
    pub finalized: Option<Anchor>,
    /// The downloads that all peers have refused. Each moves on to the next missing snapshot, since no node may have
    /// the oldest one in the first days after an upgrade from release 0.5.3.
    refusal_count: usize,
    skipped_epoch_count: u32,
}

impl SnapshotPlanner {
    pub fn record_refusal(&mut self) {
        (self.refusal_count, self.skipped_epoch_count) =
            (self.refusal_count + 1, REFUSAL_PAUSE_EPOCHS);
    }

    pub fn take_task(&mut self) -> Option<Task> {
        let finalized = self.finalized.take()?;
        let is_paused = self.skipped_epoch_count > 0;
        self.skipped_epoch_count = self.skipped_epoch_count.saturating_sub(1);
        (!is_paused)
            .then_some(Task::FindMissingSnapshot { finalized, skipped_count: self.refusal_count })
    }
}

impl JobContext {
    pub(super) fn find_missing_snapshot(
        &self,
        finalized: &Anchor,
        skipped_count: usize,
    ) -> Option<MissingSnapshot> {
        let end_epoch = finalized.checkpoint.epoch;
        // Aligned epochs make all joiners ask for the same state, which few peers then have to rebuild.
        let recent_epoch = (end_epoch + FINALITY_MARGIN_EPOCHS)
            .saturating_sub(RECENT_CHECKPOINT_EPOCHS)
            .next_multiple_of(SNAPSHOT_INTERVAL_EPOCHS);
        let ranges = [
            (recent_epoch..end_epoch, SNAPSHOT_INTERVAL_EPOCHS),
            (get_first_served_epoch(finalized)..recent_epoch, MAX_REPLAY_EPOCHS),
        ];
        let steps = ranges.into_iter().flat_map(|(epochs, interval)| {
            epochs.step_by(interval as usize).map(move |epoch| (epoch, interval))
        });
        let is_missing = |(epoch, interval): &(Epoch, u64)| {
            self.snapshots.find_base_epoch(*epoch).is_none_or(|base| epoch - base >= *interval)
                && self.has_replay_blocks(*epoch, end_epoch)
        };
        let steps = Vec::from_iter(steps.filter(is_missing));
        let (epoch, interval) = steps[skipped_count.checked_rem(steps.len())?];
        let root = (finalized.state.get_block_root(get_start_slot(epoch)))
            .or_else(|| self.read_checkpoint_root(epoch))?;
        let registry = finalized.state.get_registry().clone();
        let base = match self.snapshots.find_base_epoch(epoch) {
            None if epoch == 0 => self.snapshots.load_genesis(&registry).map(ReplayBase::Cached),
            base_epoch => base_epoch
                .filter(|base| epoch - base < 2 * interval && self.has_replay_blocks(*base, epoch))
                .map(|epoch| ReplayBase::Snapshot { epoch, registry }),
        };
        Some((Checkpoint { epoch, root }, base))
    }
}
