//! The writer, and the staging of what it receives.

mod archive;
mod commit;
mod linking;
mod migration;
mod parts;
mod payloads;
mod pruning;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_history::{AnchorData, HistoryAnchor, PeriodRecord, VerifiedPeriod};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{Checkpoint, Encode, Period, Root, Slot, get_period, get_start_slot};

pub use self::archive::BlockSource;
pub(super) use self::migration::{SLOTS_PER_UNMIGRATED_PAYLOAD_FILE, needs_migration};
use super::free_space::FreeSpace;
use super::keys::KeysFile;
use super::manifest::{BLOCKS_FILE_ID, Item, ItemLocation, ItemState, RECORDS_FILE_ID};
use super::manifest_log::ManifestLog;
use super::metadata::Metadata;
use super::snapshot::{Shared, Snapshot};
use super::{HistoryCoverage, HistoryReader};
use crate::frame::extent::{Extent, add_checksum_bytes};
use crate::{BlockKey, PayloadBatch, PayloadStore, StorageError};

const DATA_FILE_PREFIX: &str = "data-";
const RECORDS_FILE: &str = "records";
const SHARED_FILE_IDS: [u64; 2] = [BLOCKS_FILE_ID, RECORDS_FILE_ID];

/// The only writer of a history directory. `put_*` write without a sync; `commit` makes all earlier
/// writes durable and then shows them to readers. After an error the store must be opened again.
pub struct HistoryStore {
    shared: Arc<Shared>,
    metadata: Metadata,
    manifest_log: ManifestLog,
    /// `None` before the first anchor.
    keys_file: Option<KeysFile>,
    anchor: Option<Arc<HistoryAnchor>>,
    /// Includes the writes since the last commit.
    staged: HistoryCoverage,
    /// The anchor that both copies on disk have, and the sequence number of the newer one.
    committed_anchor_root: Option<Root>,
    anchor_sequence: u64,
    /// By id, for `SHARED_FILE_IDS`.
    free_space: BTreeMap<u64, FreeSpace>,
    /// Whether the next commit frees an item.
    has_replaced_items: bool,
    /// The id and length of the file for the temporary items of the next commit.
    temporary_file: (u64, u64),
    unsynced_file_ids: BTreeSet<u64>,
    payload_batch: PayloadBatch,
    /// The chunks whose `payload_slots` the next commit compares with the payload store.
    unchecked_payload_chunks: BTreeSet<u64>,
    /// Payloads that the staged history shows to be orphaned or excluded.
    obsolete_payloads: BTreeSet<BlockKey>,
    /// The slot of the chain store's finalized block. It still uses the payloads from there on.
    finalized_slot: Slot,
    /// No expired payload before this slot is stored.
    pruned_slot: Slot,
    /// A sync that succeeds after a failed one proves nothing, so no later commit may report.
    has_failed_commit: bool,
    /// Nothing proves that the stored anchor is on the chain that the node trusts, so nothing is served.
    is_anchor_unproven: bool,
    /// Copies of the anchor and of the manifest that `open` found torn or damaged.
    pub(super) damaged_copy_count: u64,
}

/// With its chunk or period, it gives the tag of an item.
#[derive(Clone, Copy)]
enum ItemKind {
    Blocks,
    Period,
    Records,
    Roots,
}

pub(super) fn get_data_file_name(file_id: u64) -> String {
    match file_id {
        RECORDS_FILE_ID => RECORDS_FILE.into(),
        _ => format!("{DATA_FILE_PREFIX}{file_id}"),
    }
}

fn parse_data_file_name(name: &str) -> Option<u64> {
    let file_id = name.strip_prefix(DATA_FILE_PREFIX).and_then(|number| number.parse().ok());
    file_id.or(Some(RECORDS_FILE_ID)).filter(|file_id| get_data_file_name(*file_id) == name)
}

impl HistoryStore {
    pub fn get_reader(&self) -> HistoryReader {
        HistoryReader(self.shared.clone())
    }

    /// Returns the store in which the chain store keeps its payloads too. Only the history deletes from it.
    pub fn get_payload_store(&self) -> &PayloadStore {
        &self.shared.payloads
    }

    /// Returns the newest anchor that `set_anchor` or `archive` received since `open`. If the stored
    /// anchor is newer, this is the stored one.
    pub fn get_anchor(&self) -> Option<&Arc<HistoryAnchor>> {
        self.anchor.as_ref()
    }

    /// Backfills only the `slot_count` slots before the anchor, and the chunks that the store has begun. No operator can
    /// set it: it lets the thousands of nodes of a test network fit on its disks.
    pub fn limit_backfill(&mut self, slot_count: u64) {
        self.staged.history_slots = Some(slot_count);
        self.publish();
    }

    /// Tells the store of a trusted `checkpoint` whose state has not arrived. If it is too far ahead
    /// to be compared with the stored anchor, nothing is served until the next anchor arrives.
    pub fn expect_checkpoint(&mut self, checkpoint: Checkpoint) {
        let max_slot = self.staged.get_anchor_slot() + SLOTS_PER_PERIOD;
        self.is_anchor_unproven = get_start_slot(checkpoint.epoch) > max_slot;
        self.publish();
    }

    /// Moves to `anchor` and commits. An anchor older than the stored one changes nothing.
    pub fn set_anchor(&mut self, anchor: Arc<HistoryAnchor>) -> Result<(), StorageError> {
        self.is_anchor_unproven = !self.get_staged_snapshot().check_anchor(anchor.get_data())?;
        self.stage_anchor(anchor)?;
        self.commit()
    }

    /// Stages the newer of the stored anchor and `anchor`, which has passed `check_anchor`.
    fn stage_anchor(&mut self, mut anchor: Arc<HistoryAnchor>) -> Result<(), StorageError> {
        // An older anchor can lack keys and upgrades that the stored history depends on.
        if anchor.get_slot() >= self.staged.get_anchor_slot() {
            let disk = &*self.shared.disk;
            let keys_file = match &mut self.keys_file {
                Some(keys_file) => keys_file,
                None => self.keys_file.insert(KeysFile::open(disk, self.metadata, &anchor)?),
            };
            keys_file.append(disk, self.metadata, &anchor)?;
        }
        self.finalized_slot = anchor.get_slot();
        match self.staged.anchor.clone().filter(|stored| stored.header.slot >= anchor.get_slot()) {
            Some(stored) => {
                let (registry, config) =
                    (anchor.get_registry().clone(), anchor.get_config().clone());
                anchor = Arc::new(HistoryAnchor::from_parts(
                    stored,
                    registry,
                    config,
                    anchor.get_rules(),
                ));
            }
            None => self.move_anchor(anchor.get_data().clone())?,
        }
        self.anchor = Some(anchor);
        Ok(())
    }

    fn find_free_space(&mut self) {
        for file_id in SHARED_FILE_IDS {
            let locations = self.staged.iter_locations().filter(|(_, it)| it.file_id == file_id);
            self.free_space.insert(file_id, FreeSpace::new(locations.map(|(_, it)| it.extent)));
        }
    }

    /// Marks `items` as damaged, and reports those that are not yet. Their space is free at once: a read
    /// through an older manifest or snapshot finds either the same bytes there or a failed checksum.
    fn invalidate_items(&mut self, items: impl IntoIterator<Item = (Item, bool)>) {
        let mut has_freed = false;
        for (item, is_reported) in items {
            let is_invalidated = self.staged.invalidate(item);
            if is_invalidated && !is_reported {
                self.shared.report_damage(item);
            }
            has_freed |= is_invalidated && matches!(item, Item::Data { .. });
        }
        if has_freed {
            self.has_replaced_items = true;
            self.find_free_space();
        }
    }

    /// Applies the invalidations of reads, so that a replacement is not taken for a duplicate.
    fn apply_invalidations(&mut self) {
        let items = std::mem::take(&mut self.shared.published.write().invalidated_items);
        self.invalidate_items(items);
    }

    /// Returns a view that includes the writes since the last commit.
    fn get_staged_snapshot(&mut self) -> Snapshot<'_> {
        self.apply_invalidations();
        Snapshot { shared: &self.shared, coverage: Arc::new(self.staged.clone()) }
    }

    /// Writes a final item to a shared file, and any other to the temporary file. `identity` distinguishes
    /// it from the other items of its `kind`, also of other chains.
    fn write_item(
        &mut self,
        kind: ItemKind,
        identity: u64,
        is_final: bool,
        slices: &[&[u8]],
    ) -> Result<ItemState, StorageError> {
        let file_id = match kind {
            _ if !is_final => self.temporary_file.0,
            ItemKind::Blocks => BLOCKS_FILE_ID,
            _ => RECORDS_FILE_ID,
        };
        let file = match self.staged.files.get(&file_id) {
            Some(file) => file.clone(),
            None => self.shared.disk.open_file(&get_data_file_name(file_id))?,
        };
        let byte_count = add_checksum_bytes(slices.iter().map(|slice| slice.len()).sum());
        let offset = match self.free_space.get_mut(&file_id) {
            Some(free_space) => free_space.allocate_readable(&*file, byte_count)?,
            None => {
                let end_offset = self.temporary_file.1 + byte_count as u64;
                std::mem::replace(&mut self.temporary_file.1, end_offset)
            }
        };
        let tag = identity << 2 | kind as u64;
        let extent = Extent::write(&*file, offset, tag, slices)?;
        // The smaller items take fewer device requests if their sync writes them together.
        if file_id == BLOCKS_FILE_ID {
            file.start_writeback(offset..extent.get_end_offset());
        }
        self.staged.files.insert(file_id, file);
        self.unsynced_file_ids.insert(file_id);
        Ok(ItemState::Stored(ItemLocation { file_id, extent, tag }))
    }

    /// Stores `period`, unless the same or a better update is stored. Later signatures are better.
    pub fn put_period(&mut self, period: &VerifiedPeriod) -> Result<(), StorageError> {
        self.apply_invalidations();
        let request = period.get_request();
        let stored = self.staged.get_stored_period(request.period);
        let expected =
            self.staged.anchor.as_ref().and_then(|it| it.get_period_request(request.period));
        if stored == Some(request) || stored > Some(request) && expected != Some(request) {
            return Ok(());
        }
        self.write_period(request.period, request.signature_slot, period.get_bytes())
    }

    /// Gives the period of `anchor` a record without an update, unless it has one. Bootstraps need the
    /// committee, which later anchors lack.
    fn store_committee(&mut self, anchor: &AnchorData) -> Result<(), StorageError> {
        let period = get_period(anchor.header.slot);
        if self.staged.get_manifest(period).is_some_and(|it| it.record != ItemState::Absent) {
            return Ok(());
        }
        let sync_committee = Some(anchor.sync_committees.current.clone());
        let record = PeriodRecord { sync_committee, update: None, preceding_header: None };
        self.write_period(period, 0, &record.as_ssz_bytes())
    }

    fn is_period_finished(&self, period: Period) -> bool {
        self.staged.anchor.as_ref().is_some_and(|anchor| anchor.get_summary(period).is_some())
    }

    fn write_period(
        &mut self,
        period: Period,
        signature_slot: Slot,
        bytes: &[u8],
    ) -> Result<(), StorageError> {
        let record =
            self.write_item(ItemKind::Period, period, self.is_period_finished(period), &[bytes])?;
        let manifest = self.staged.edit_manifest(period);
        self.has_replaced_items |= manifest.record != ItemState::Absent;
        (manifest.record, manifest.signature_slot) = (record, signature_slot);
        Ok(())
    }
}
