//! Opens the history store from whatever reached the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{AnchorData, CHUNKS_PER_PERIOD};
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Period, Root, get_period};

use super::{
    HistoryStore, MANIFEST_FILE, find_free_space, get_manifest_offset, iter_items,
    parse_data_file_name,
};
use crate::history::limits::MANIFEST_RECORD_BYTES;
use crate::history::lost_items::LOST_ITEMS_FILE;
use crate::history::manifest::{Item, MAIN_FILE_ID, PeriodManifest};
use crate::history::metadata::{Metadata, StoredValue, is_record_written, open_existing};
use crate::history::payload_file::{PayloadFile, get_payload_file_start};
use crate::history::retained::{get_retained_file_name, parse_retained_file_name};
use crate::history::snapshot::Shared;
use crate::history::suffix::parse_suffix_file_name;
use crate::history::{HistoryCoverage, HistoryOptions};
use crate::{Disk, StorageError};

/// Returns the periods whose manifests were written before `anchor`. Releases up to 0.4.0, whose two
/// copies of the anchor differ, wrote none for a period of which they knew no chunk root.
fn get_required_periods(anchor: &StoredValue<AnchorData>) -> Range<Period> {
    let slot = anchor.value.header.slot;
    if anchor.is_mirrored {
        return 0..get_period(slot) + 1;
    }
    slot.checked_sub(SLOTS_PER_CHUNK).map(get_period).map_or(0..0, |period| period..period + 1)
}

impl HistoryStore {
    /// Opens or creates the store. What it had verified can be read at once, without an anchor.
    pub fn open(
        disk: Arc<dyn Disk>,
        genesis_block_root: Root,
        options: HistoryOptions,
    ) -> Result<Self, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let mut committed = HistoryCoverage::new(options);
        let anchor = metadata.read_anchor(&*disk)?;
        let (anchor_sequence, is_anchor_mirrored) =
            anchor.as_ref().map_or((0, true), |anchor| (anchor.sequence, anchor.is_mirrored));
        let (mut damaged_copy_count, mut lost_periods) = (0, Vec::new());
        damaged_copy_count += u64::from(anchor.as_ref().is_some_and(|it| it.has_damaged_copy));
        let required_periods = anchor.as_ref().map_or(0..0, get_required_periods);
        committed.anchor = anchor.map(|anchor| Arc::new(anchor.value));
        let file = open_existing(&*disk, MANIFEST_FILE)?;
        let length = file.as_ref().map_or(Ok(0), |file| file.get_length())?;
        let period_count = length.div_ceil(2 * MANIFEST_RECORD_BYTES).min(MAX_PERIOD_COUNT as u64);
        let (mut manifest_sequences, mut unmirrored_periods) = (BTreeMap::new(), Vec::new());
        for period in 0..period_count.max(required_periods.end) {
            let offsets = [0, 1].map(|sequence| get_manifest_offset(period, sequence));
            let copies = file.iter().flat_map(|file| offsets.map(|offset| (&**file, offset)));
            let manifest = metadata.read_newest::<PeriodManifest>(copies.clone())?;
            if manifest.as_ref().is_none_or(|manifest| !manifest.is_mirrored) {
                unmirrored_periods.push(period);
            }
            match manifest {
                Some(StoredValue { sequence, value, has_damaged_copy, .. }) => {
                    damaged_copy_count += u64::from(has_damaged_copy);
                    manifest_sequences.insert(period, sequence);
                    *committed.edit_manifest(period) = value;
                }
                None if required_periods.contains(&period) => lost_periods.push(period),
                None if period < required_periods.start => {
                    let mut is_written = false;
                    for (file, offset) in copies {
                        is_written |= is_record_written(file, offset)?;
                    }
                    lost_periods.extend(is_written.then_some(period));
                }
                None => {}
            }
        }
        // A killed process may have written a manifest without syncing it.
        file.map_or(Ok(()), |file| file.sync())?;
        committed.unlinked_indices = committed.iter_stored_chunks().map(|it| it.index).collect();
        let (mut lost_anchor_slots, mut are_lost_items_damaged) = (Vec::new(), false);
        for name in disk.list_files()? {
            if let Some(file_id) = parse_data_file_name(&name) {
                committed.files.insert(file_id, disk.open_file(&name)?);
            } else if name == LOST_ITEMS_FILE {
                let items = metadata.read_newest([(&*disk.open_file(&name)?, 0)])?;
                are_lost_items_damaged = items.is_none();
                committed.lost_items = items.map(|items| items.value).unwrap_or_default();
            } else if let Some(first_slot) = parse_suffix_file_name(&name) {
                committed.suffix_slots.insert(first_slot);
            } else if let Some(slot) = parse_retained_file_name(&name) {
                match metadata.read_anchor_files(&*disk, &[&name])? {
                    Some(StoredValue { value: anchor, .. }) => {
                        committed.retained_anchors.insert(anchor.header.slot, Arc::new(anchor));
                    }
                    None => lost_anchor_slots.push(slot),
                }
            }
        }
        let last_file_id = committed.files.keys().copied().max().unwrap_or(MAIN_FILE_ID);
        let mut store = Self {
            manifest_file: disk.open_file(MANIFEST_FILE)?,
            shared: Arc::new(Shared::new(
                disk,
                genesis_block_root,
                Arc::new(HistoryCoverage::new(options)),
            )),
            metadata,
            anchor: None,
            staged: committed.clone(),
            free_space: find_free_space(&committed),
            committed,
            manifest_sequences,
            anchor_sequence,
            next_file_id: last_file_id + 1,
            unsynced_file_ids: BTreeSet::new(),
            unsynced_payload_files: BTreeMap::new(),
            pruned_slot: 0,
            has_failed_commit: false,
            is_anchor_unproven: false,
            damaged_copy_count,
        };
        for period in lost_periods {
            store.shared.report_damage(format_args!("Manifest({period})"));
            store.staged.add_lost_period(period);
        }
        // A crash can tear a retained anchor only before its successor is committed.
        let anchor_slot = store.staged.get_anchor_slot();
        for slot in lost_anchor_slots.iter().filter(|slot| **slot < anchor_slot) {
            store.shared.report_damage(format_args!("RetainedAnchor({slot})"));
            let indices =
                slot.saturating_sub(SLOTS_PER_PERIOD) / SLOTS_PER_CHUNK..=slot / SLOTS_PER_CHUNK;
            store.staged.lost_items.chunk_indices.extend(indices);
        }
        if damaged_copy_count > 0 {
            tracing::warn!(
                damaged_copy_count,
                "restoring torn or damaged history metadata from its other copy"
            );
        }
        if are_lost_items_damaged {
            tracing::warn!("rebuilding the torn or damaged list of lost history items");
            store.damaged_copy_count += 1;
            store.staged.add_lost_chunks(HistoryCoverage::has_chunk_metadata);
            // No list has this period, so the commit writes the file.
            store.committed.lost_items.periods.insert(Period::MAX);
        }
        for index in store.staged.add_lost_chunks(HistoryCoverage::has_payloads_without_suffix) {
            store.shared.report_damage(format_args!("Suffix of chunk {index}"));
        }
        // The commit writes whatever differs from `committed`, which restores both copies.
        unmirrored_periods.into_iter().for_each(|period| _ = store.staged.edit_manifest(period));
        store.committed.anchor.take_if(|_| !is_anchor_mirrored);
        store.withdraw_truncated_items()?;
        store.record_recent_chunk_roots(None);
        store.link_chunks(..)?;
        store.check_periods(0)?;
        store.check_suffixes()?;
        store.commit()?;
        for slot in lost_anchor_slots {
            store.shared.disk.remove_file(&get_retained_file_name(slot))?;
        }
        // On a full disk, the copies need the space that the commit has freed.
        store.restore_payload_tables()?;
        Ok(store)
    }

    fn withdraw_truncated_items(&mut self) -> Result<(), StorageError> {
        let mut items = Vec::new();
        for (item, location) in iter_items(&self.staged) {
            let file = self.staged.files.get(&location.file_id);
            if file.map(|file| file.get_length()).transpose()?
                < Some(location.extent.get_end_offset())
            {
                items.push(item);
            }
        }
        self.withdraw_damaged_items(items);
        let first_index =
            get_payload_file_start(self.staged.get_payload_start_slot()) / SLOTS_PER_CHUNK;
        for index in first_index..self.staged.manifests.len() as u64 * CHUNKS_PER_PERIOD {
            let entry = self.staged.get_payloads(index);
            if !entry.slots.is_empty() {
                let file = PayloadFile::open(&*self.shared.disk, index * SLOTS_PER_CHUNK)?;
                let length = file.data.get_length()?;
                if length < entry.end_offset {
                    self.withdraw_lost_payloads(&file, index, length)?;
                }
            }
        }
        Ok(())
    }

    /// Restores each payload table and its copy from the other. Releases up to 0.4.0 wrote no copy.
    fn restore_payload_tables(&mut self) -> Result<(), StorageError> {
        let indices = 0..self.staged.manifests.len() as u64 * CHUNKS_PER_PERIOD;
        let indices = indices.filter(|index| !self.staged.get_payloads(*index).slots.is_empty());
        let start_slots = indices.map(|index| get_payload_file_start(index * SLOTS_PER_CHUNK));
        for start_slot in BTreeSet::from_iter(start_slots) {
            let file = PayloadFile::open(&*self.shared.disk, start_slot)?;
            let (has_written, damaged_slots) = file.merge_tables()?;
            if has_written {
                file.sync()?;
            }
            // A crash can tear the entry of a payload that was never committed.
            if damaged_slots.into_iter().any(|slot| self.staged.has_payload(slot)) {
                tracing::warn!(start_slot, "restoring a damaged payload table from its other copy");
                self.damaged_copy_count += 1;
            }
        }
        Ok(())
    }

    /// Withdraws the payloads of chunk `index` that have no table entry in `file`, or that end after
    /// `intact_length`.
    pub(super) fn withdraw_lost_payloads(
        &mut self,
        file: &PayloadFile,
        index: u64,
        intact_length: u64,
    ) -> Result<(), StorageError> {
        let (entry, mut items) = (self.staged.get_payloads(index), Vec::new());
        for slot in entry.slots.iter_slots(index) {
            if file.read_extent(slot, intact_length)?.is_none() {
                items.push(Item::Payload(slot));
            }
        }
        if entry.end_offset > intact_length {
            self.staged.edit_payloads(index).end_offset = intact_length;
        }
        self.withdraw_damaged_items(items);
        Ok(())
    }
}
