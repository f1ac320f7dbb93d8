//! Gives a joiner the snapshots from before its join, so that it serves the same checkpoints as the
//! nodes that followed the chain through them.
//!
//! It downloads the oldest one and replays the others. It takes one step for each new finalized
//! checkpoint, so it needs no timer and adds no burst of work to a mass join.

use cassowary_state::Anchor;
use cassowary_storage::{
    HistoryCoverage, SERVED_CHECKPOINT_EPOCHS, SNAPSHOT_INTERVAL_EPOCHS, SnapshotStore,
};
use cassowary_types::{Checkpoint, get_start_slot};

use super::replay::ReplayBase;

/// Peers whose finality is this far ahead still serve the oldest snapshot.
const FINALITY_MARGIN_EPOCHS: u64 = 2;

/// Returns the oldest checkpoint that needs a snapshot, and the base of its replay if there is one.
pub(super) fn find_missing_snapshot(
    finalized: &Anchor,
    snapshots: &SnapshotStore,
    coverage: &HistoryCoverage,
) -> Option<(Checkpoint, Option<ReplayBase>)> {
    let newest_range = coverage.get_verified_ranges().last();
    let first_slot = *newest_range.filter(|_| coverage.are_blocks_complete())?.start();
    let end_epoch = finalized.checkpoint.epoch;
    // Aligned epochs make all joiners ask for the same state, which few peers then have to rebuild.
    let first_epoch = (end_epoch + FINALITY_MARGIN_EPOCHS)
        .saturating_sub(SERVED_CHECKPOINT_EPOCHS)
        .next_multiple_of(SNAPSHOT_INTERVAL_EPOCHS);
    let (epoch, base_epoch) = (first_epoch..end_epoch)
        .step_by(SNAPSHOT_INTERVAL_EPOCHS as usize)
        .filter(|epoch| get_start_slot(*epoch) >= first_slot)
        .map(|epoch| (epoch, snapshots.find_base_epoch(epoch)))
        .find(|(epoch, base)| base.is_none_or(|base| epoch - base >= SNAPSHOT_INTERVAL_EPOCHS))?;
    let root = finalized.state.get_block_root(get_start_slot(epoch))?;
    let registry = finalized.state.get_registry().clone();
    let base = base_epoch
        .filter(|base| epoch - base < 2 * SNAPSHOT_INTERVAL_EPOCHS)
        .filter(|base| get_start_slot(*base) >= first_slot)
        .map(|epoch| ReplayBase::Snapshot { epoch, registry });
    Some((Checkpoint { epoch, root }, base))
}
