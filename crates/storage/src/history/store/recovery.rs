//! Opens the history store from whatever reached the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_history::CHUNKS_PER_PERIOD;
use cassowary_types::Root;
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK};

use super::{
    HistoryStore, MANIFEST_FILE, find_free_space, get_manifest_offset, iter_items,
    parse_data_file_name,
};
use crate::history::limits::MANIFEST_RECORD_BYTES;
use crate::history::manifest::{Item, MAIN_FILE_ID, PeriodManifest};
use crate::history::metadata::{Metadata, open_existing};
use crate::history::payload_file::PayloadFile;
use crate::history::retained::parse_retained_file_name;
use crate::history::snapshot::Shared;
use crate::history::{HistoryCoverage, HistoryOptions};
use crate::{Disk, StorageError};

impl HistoryStore {
    /// Opens or creates the store. What it had verified can be read at once, without an anchor.
    pub fn open(
        disk: Arc<dyn Disk>,
        genesis_block_root: Root,
        options: HistoryOptions,
    ) -> Result<Self, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let mut committed = HistoryCoverage::new(options);
        let (anchor_sequence, anchor) = metadata.read_anchor(&*disk)?.unzip();
        committed.anchor = anchor.map(Arc::new);
        let mut manifest_sequences = BTreeMap::new();
        if let Some(file) = open_existing(&*disk, MANIFEST_FILE)? {
            let period_count = file.get_length()?.div_ceil(2 * MANIFEST_RECORD_BYTES);
            for period in 0..period_count.min(MAX_PERIOD_COUNT as u64) {
                let copies = [0, 1].map(|sequence| (&*file, get_manifest_offset(period, sequence)));
                if let Some((sequence, manifest)) =
                    metadata.read_newest::<PeriodManifest>(copies)?
                {
                    manifest_sequences.insert(period, sequence);
                    *committed.edit_manifest(period) = manifest;
                }
            }
            // A killed process may have written a manifest without syncing it.
            file.sync()?;
        }
        for name in disk.list_files()? {
            if let Some(file_id) = parse_data_file_name(&name) {
                committed.files.insert(file_id, disk.open_file(&name)?);
            } else if parse_retained_file_name(&name).is_some()
                && let Some((_, anchor)) = metadata.read_anchor_files(&*disk, &[&name])?
            {
                committed.retained_anchors.insert(anchor.header.slot, Arc::new(anchor));
            }
        }
        let last_file_id = committed.files.keys().copied().max().unwrap_or(MAIN_FILE_ID);
        let mut store = Self {
            manifest_file: disk.open_file(MANIFEST_FILE)?,
            shared: Arc::new(Shared::new(disk, Arc::new(HistoryCoverage::new(options)))),
            metadata,
            anchor: None,
            staged: committed.clone(),
            free_space: find_free_space(&committed),
            committed,
            manifest_sequences,
            anchor_sequence: anchor_sequence.unwrap_or(0),
            next_file_id: last_file_id + 1,
            unsynced_file_ids: BTreeSet::new(),
            unsynced_payload_files: BTreeMap::new(),
            pruned_slot: 0,
            has_failed_commit: false,
        };
        store.withdraw_truncated_items()?;
        store.record_recent_chunk_roots();
        store.commit()?;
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
        items.iter().for_each(|item| self.shared.report_damage(*item));
        self.withdraw_items(items);
        for index in 0..self.staged.manifests.len() as u64 * CHUNKS_PER_PERIOD {
            let entry = self.staged.get_payloads(index);
            if !entry.slots.is_empty() {
                let file = PayloadFile::open(&*self.shared.disk, index * SLOTS_PER_CHUNK)?;
                let length = file.0.get_length()?;
                if length < entry.end_offset {
                    self.withdraw_lost_payloads(&file, index, length)?;
                }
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
        items.iter().for_each(|item| self.shared.report_damage(*item));
        self.withdraw_items(items);
        Ok(())
    }
}
