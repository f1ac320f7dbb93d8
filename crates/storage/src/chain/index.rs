//! Which stored blocks are finalized, and which files are in use.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};

use cassowary_types::{Checkpoint, Root, Slot, get_epoch, get_start_slot};

use super::ChainStore;
use super::block_table::OldOrphans;
use super::log::{Location, LogKey, LogKind};
use super::summary::SummaryFiles;
use super::table::{BlockKey, Column};

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Finality {
    pub checkpoint: Checkpoint,
    /// The finalized block whose post-state is on disk. Replay from it yields the finalized state.
    pub base_root: Root,
    pub location: Location,
}

impl Finality {
    pub fn from_record(key: LogKey, location: Location) -> Self {
        let checkpoint = Checkpoint { epoch: key.number, root: key.root };
        Self { checkpoint, base_root: key.linked_root, location }
    }

    pub fn build_key(Checkpoint { epoch, root }: Checkpoint, base_root: Root) -> LogKey {
        LogKey { kind: LogKind::Finality, number: epoch, root, linked_root: base_root }
    }
}

/// Keeps the log segments from this number on.
pub type SegmentPin = Arc<u64>;

/// What the store keeps beside its table. Its lock is never held during a lookup in that.
#[derive(Debug, Default)]
pub struct Index {
    pub finality: Option<Finality>,
    /// Every stored block before this slot is finalized, and no other.
    pub first_unfinalized_slot: Slot,
    /// Blocks whose damaged payload was dropped since the writer last asked.
    pub invalidated_payloads: BTreeSet<Root>,
    pub damaged_blocks: BTreeSet<Root>,
    /// The oldest block whose read has failed since the last `reload_summary`.
    pub first_damaged_location: Option<Location>,
    /// Earlier summaries can hold blocks that the store has dropped.
    pub first_valid_summary_number: u64,
    /// Covers every stored record. A reader clones it before its lookup.
    pub segment_pin: SegmentPin,
    earlier_pins: Vec<Weak<u64>>,
    /// Those of the newest summary, while the table has runs.
    pub summary_files: Option<SummaryFiles>,
    /// A summary with this number or a later one is being written.
    pub next_summary_number: u64,
    /// The payload store can have the payload of a block before this slot that is not stored.
    pub unlisted_payload_end_slot: Slot,
    /// Whether the scan at the start has found records that need a `RecordVerifier`.
    pub has_unverified_records: bool,
    /// The argument of the next `prune_archived` can rest on lookups in a damaged table.
    is_pruning_suspended: bool,
    /// Whether a file may have become unused since the last `reclaim_space`.
    pub is_reclaim_due: bool,
}

impl Index {
    /// Takes the contents of the index of a rebuilt table, and keeps the pins of current readers.
    pub fn replace_with(&mut self, rebuilt: Self) {
        let old = std::mem::replace(self, rebuilt);
        self.earlier_pins.extend(old.earlier_pins);
        self.earlier_pins.push(Arc::downgrade(&old.segment_pin));
        // A power loss can bring back a removed summary.
        self.next_summary_number = old.next_summary_number;
        self.is_pruning_suspended = true;
    }

    /// No `reclaim_space` may be removing `first_segment` or a later one.
    pub fn pin_segments(&mut self, first_segment: u64) -> SegmentPin {
        let pin = Arc::new(first_segment);
        self.earlier_pins.push(Arc::downgrade(&pin));
        pin
    }

    pub fn get_first_used_segment(&self) -> u64 {
        let pins = self.earlier_pins.iter().filter_map(Weak::upgrade);
        pins.fold(*self.segment_pin, |number, pin| number.min(*pin))
    }
}

impl ChainStore {
    /// Yields the finalized blocks in `slots`.
    pub(super) fn iter_finalized(
        &self,
        slots: Range<Slot>,
    ) -> impl DoubleEndedIterator<Item = BlockKey> {
        let end_slot = slots.end.min(self.0.index.read().first_unfinalized_slot);
        self.get_table().iter_keys(Column::Block, slots.start..end_slot)
    }

    /// Yields the unfinalized blocks in `slots`, parents before their children.
    pub fn iter_unfinalized(
        &self,
        slots: Range<Slot>,
    ) -> impl DoubleEndedIterator<Item = BlockKey> {
        let start_slot = slots.start.max(self.0.index.read().first_unfinalized_slot);
        self.get_table().iter_keys(Column::Block, start_slot..slots.end)
    }

    /// Returns the key of `root` if it is the finalized block or a stored unfinalized one.
    pub(super) fn find_imported_key(&self, root: Root) -> Option<BlockKey> {
        let key = self.0.blocks.find_key(Column::Block, root)?;
        (key.0.saturating_add(1) >= self.0.index.read().first_unfinalized_slot).then_some(key)
    }

    /// Finalizes the ancestors of the checkpoint and drops every block that conflicts with it.
    pub(super) fn apply_finality(&self, finality: Finality, old_orphans: OldOrphans) {
        let (blocks, Checkpoint { epoch, root }) = (&self.0.blocks, finality.checkpoint);
        let is_new = self.get_finalized() != Some(finality.checkpoint);
        if is_new || blocks.has_parentless_blocks() {
            blocks.remove_orphans(root, get_start_slot(epoch), old_orphans);
        }
        self.0.summary.lock().take_if(|_| is_new);
        let [key, base_key] =
            [root, finality.base_root].map(|it| blocks.find_key(Column::Block, it));
        {
            let mut index = self.0.index.write();
            index.finality = Some(finality);
            index.first_unfinalized_slot = key.map_or(0, |key| key.0.saturating_add(1));
        }
        self.expire_detached_records(key.map_or(0, |key| key.0));
        blocks.table.remove_before(Column::State, base_key.or(key).map_or(0, |key| key.0));
        self.0.index.write().is_reclaim_due = true;
    }

    /// Lets the store drop the finalized blocks before `before_slot`. It keeps the last
    /// block before that slot, and those that it needs to rebuild the finalized state. A restart
    /// may bring dropped blocks back.
    pub fn prune_archived(&self, before_slot: Slot) {
        if self.check_table().is_err()
            || std::mem::take(&mut self.0.index.write().is_pruning_suspended)
        {
            return;
        }
        let finality = self.0.index.read().finality;
        let base_key = finality.and_then(|it| self.0.blocks.find_key(Column::Block, it.base_root));
        let end_slot = before_slot.min(base_key.map_or(0, |(slot, _)| slot + 1));
        if let Some((first_slot, _)) = self.iter_finalized(0..end_slot).next_back() {
            self.0.blocks.remove_before(first_slot);
            // An imported block can have the `Column::Context` of an earlier one in its epoch.
            let mut index = self.0.index.write();
            if self.get_table().drop_runs_before(get_start_slot(get_epoch(first_slot))) {
                index.summary_files = None;
            }
        }
        self.release_files();
    }

    /// Lets `reclaim_space` remove the segments before those of the oldest block, from which all
    /// others descend.
    pub(super) fn release_files(&self) {
        let find_oldest = || {
            self.0.blocks.get_entry(self.get_table().iter_keys(Column::Block, 0..Slot::MAX).next()?)
        };
        let oldest = self.check_lookup(find_oldest).ok().flatten();
        let index = &mut *self.0.index.write();
        if let (Some((_, oldest)), Some(finality)) = (oldest, index.finality) {
            index.earlier_pins.push(Arc::downgrade(&index.segment_pin));
            index.segment_pin = Arc::new(oldest.first_segment.min(finality.location.segment));
            index.earlier_pins.retain(|pin| pin.strong_count() > 0);
        }
        index.is_reclaim_due = true;
    }
}
