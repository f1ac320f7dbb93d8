//! Rebuilds finalized states from an earlier one and the stored blocks.

use std::sync::Arc;

use cassowary_state::{Anchor, Registry, replay_blocks};
use cassowary_storage::MAX_REPLAY_EPOCHS;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Checkpoint, Epoch, Root, TreeHash, get_start_slot};

use super::jobs::JobContext;

/// The earlier finalized state from which a replay starts.
pub(super) enum ReplayBase {
    Cached(Anchor),
    Snapshot { epoch: Epoch, registry: Arc<Registry> },
}

pub(super) enum ReplayResult {
    Finished(Anchor),
    SnapshotAdvanced,
    /// The finalized chain has this root in the checkpoint's epoch.
    OtherRoot(Root),
    Failed,
}

impl JobContext {
    /// Writes the next snapshot on the way to `epoch`, before which the store has no near one.
    pub(super) fn advance_snapshot(&self, epoch: Epoch, finalized: &Anchor) -> ReplayResult {
        let Some(anchor) = self.compute_next_snapshot(epoch, finalized) else {
            return ReplayResult::Failed;
        };
        let result = (self.snapshots.write_snapshot(&anchor))
            .and_then(|()| self.snapshots.remove_unused(finalized))
            .inspect_err(|error| tracing::warn!(%error, "cannot write a snapshot for a peer"));
        result.map_or(ReplayResult::Failed, |()| ReplayResult::SnapshotAdvanced)
    }

    fn compute_next_snapshot(&self, epoch: Epoch, finalized: &Anchor) -> Option<Anchor> {
        let registry = finalized.state.get_registry().clone();
        let snapshot_epoch = self.snapshots.find_base_epoch(epoch);
        let base_epoch = snapshot_epoch.unwrap_or(0);
        let base = match snapshot_epoch {
            _ if !self.has_replay_blocks(base_epoch, epoch) => return None,
            Some(epoch) => ReplayBase::Snapshot { epoch, registry },
            None => ReplayBase::Cached(self.snapshots.load_genesis(&registry)?),
        };
        let epoch = epoch.min(base_epoch + MAX_REPLAY_EPOCHS);
        let root = (finalized.state.get_block_root(get_start_slot(epoch)))
            .or_else(|| self.read_checkpoint_root(epoch))?;
        self.replay(Checkpoint { epoch, root }, base)
    }

    pub(super) fn read_checkpoint_root(&self, epoch: Epoch) -> Option<Root> {
        Some(self.reader.get_record(get_start_slot(epoch), None).ok()?.header.tree_hash_root())
    }

    /// Like `replay`, for a peer's `checkpoint`, whose root is unchecked if it is older than `block_roots`.
    pub(super) fn replay_for_peer(&self, checkpoint: Checkpoint, base: ReplayBase) -> ReplayResult {
        match self.read_checkpoint_root(checkpoint.epoch).filter(|root| *root != checkpoint.root) {
            Some(root) => ReplayResult::OtherRoot(root),
            None => {
                self.replay(checkpoint, base).map_or(ReplayResult::Failed, ReplayResult::Finished)
            }
        }
    }

    /// Rebuilds the anchor of `checkpoint` from `base` and the later blocks.
    pub(super) fn replay(&self, checkpoint: Checkpoint, base: ReplayBase) -> Option<Anchor> {
        let Anchor { mut block, state, checkpoint: base_checkpoint } = match base {
            ReplayBase::Cached(anchor) => anchor,
            ReplayBase::Snapshot { epoch, registry } => (self.snapshots.load(epoch, &registry))
                .inspect_err(|error| tracing::warn!(%error, "cannot read a snapshot"))
                .ok()??,
        };
        let mut state = Arc::unwrap_or_clone(state);
        while state.get_latest_block_root() != checkpoint.root {
            let mut blocks =
                self.read_finalized_blocks(state.get_slot() + 1, SLOTS_PER_CHUNK).ok()?;
            // Only a snapshot from before a `--checkpoint` on another chain is no parent of these.
            if blocks.first()?.message.parent_root != state.get_latest_block_root() {
                tracing::warn!(%base_checkpoint, "removing a state snapshot of another chain");
                self.snapshots.remove(base_checkpoint.epoch).ok()?;
                return None;
            }
            blocks.retain(|block| block.message.slot <= get_start_slot(checkpoint.epoch));
            replay_blocks(&mut state, blocks.iter(), &self.config).ok()?;
            block = Arc::new(blocks.pop()?);
        }
        Some(Anchor { checkpoint, block, state: Arc::new(state) })
    }
}
