//! The writer: write, sync, record in the manifests, sync, and only then publish.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_history::{
    CHUNKS_PER_PERIOD, HistoryAnchor, VerifiedChunk, VerifiedPayloads, VerifiedPeriod,
};
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK};
use cassowary_types::{Encode, Period, Root, Slot};

use super::coverage::split_chunk_index;
use super::extent::{Extent, add_checksum_bytes};
use super::free_space::FreeSpace;
use super::limits::MANIFEST_RECORD_BYTES;
use super::manifest::{
    ChunkEntry, Item, Location, MAIN_FILE_ID, PayloadEntry, PeriodEntry, PeriodManifest,
};
use super::metadata::{Metadata, open_existing};
use super::payload_file::{PayloadFile, get_payload_file_start, parse_payload_file_name};
use super::retained::{get_retained_file_name, parse_retained_file_name};
use super::snapshot::{Shared, Snapshot};
use super::{HistoryCoverage, HistoryOptions, HistoryReader, accept_unavailable};
use crate::disk::BLOCK_BYTES;
use crate::{Disk, DiskFile, StorageError};

const MANIFEST_FILE: &str = "manifest";
const DATA_FILE_PREFIX: &str = "data-";

/// The only writer of a history directory. `put_*` write without a sync; `commit` makes all earlier
/// writes durable and then shows them to readers. After an error the store must be opened again.
pub struct HistoryStore {
    shared: Arc<Shared>,
    metadata: Metadata,
    manifest_file: Arc<dyn DiskFile>,
    pub(super) anchor: Option<Arc<HistoryAnchor>>,
    /// Includes the writes since the last commit.
    pub(super) staged: HistoryCoverage,
    /// What the manifests and the anchor on disk say.
    committed: HistoryCoverage,
    /// Sequence numbers of the newest copies on disk.
    manifest_sequences: BTreeMap<Period, u64>,
    anchor_sequence: u64,
    /// Of the main file.
    free_space: FreeSpace,
    next_file_id: u64,
    unsynced_file_ids: BTreeSet<u64>,
    /// By first slot. They stay open, since the kernel may forget the write error of a closed file.
    unsynced_payload_files: BTreeMap<Slot, PayloadFile>,
    /// No payload before this slot is stored.
    pruned_slot: Slot,
    /// A sync that succeeds after a failed one proves nothing, so no later commit may report.
    has_failed_commit: bool,
}

fn parse_data_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(DATA_FILE_PREFIX)?.parse().ok()
}

fn get_manifest_offset(period: Period, sequence: u64) -> u64 {
    (period * 2 + sequence % 2) * MANIFEST_RECORD_BYTES
}

fn iter_items(coverage: &HistoryCoverage) -> impl Iterator<Item = (Item, Location)> + '_ {
    (0..).zip(&coverage.manifests).flat_map(|(period, manifest)| manifest.iter_items(period))
}

fn find_free_space(coverage: &HistoryCoverage) -> FreeSpace {
    let locations = iter_items(coverage).map(|(_, location)| location);
    FreeSpace::new(locations.filter(|it| it.file_id == MAIN_FILE_ID).map(|it| it.extent))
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
        for index in 0..self.staged.manifests.len() as u64 * CHUNKS_PER_PERIOD {
            let entry = self.staged.get_payloads(index);
            let open_file = || PayloadFile::open(&*self.shared.disk, index * SLOTS_PER_CHUNK);
            if !entry.slots.is_empty() && open_file()?.0.get_length()? < entry.end_offset {
                items.extend(entry.slots.iter_slots(index).map(Item::Payload));
                self.staged.edit_payloads(index).end_offset = 0;
            }
        }
        items.iter().for_each(|item| self.shared.report_damage(*item));
        self.withdraw_items(items);
        Ok(())
    }

    /// Removes `items` and frees their space at once. A read through an older manifest or snapshot
    /// finds either the same bytes there or a failed checksum.
    fn withdraw_items(&mut self, items: Vec<Item>) {
        if !items.is_empty() {
            items.into_iter().for_each(|item| _ = self.staged.withdraw(item));
            self.free_space = find_free_space(&self.staged);
        }
    }

    pub fn get_reader(&self) -> HistoryReader {
        HistoryReader(self.shared.clone())
    }

    /// Returns the newest anchor that `set_anchor` or `archive` received since `open`. If the stored
    /// anchor is newer, this is the stored one.
    pub fn get_anchor(&self) -> Option<&Arc<HistoryAnchor>> {
        self.anchor.as_ref()
    }

    /// Moves to `anchor` and commits. An anchor older than the stored one changes nothing.
    pub fn set_anchor(&mut self, anchor: Arc<HistoryAnchor>) -> Result<(), StorageError> {
        self.stage_anchor(anchor)?;
        self.commit()
    }

    /// Returns the newer of `anchor` and the stored anchor, which is then staged.
    pub(super) fn stage_anchor(
        &mut self,
        mut anchor: Arc<HistoryAnchor>,
    ) -> Result<Arc<HistoryAnchor>, StorageError> {
        if let Some(stored) = &self.staged.anchor {
            let given = anchor.get_data();
            let is_newer = given.header.slot > stored.header.slot;
            if if is_newer { given.conflicts_with(stored) } else { stored.conflicts_with(given) } {
                return Err(StorageError::ConflictingHistory {
                    stored: stored.root,
                    given: given.root,
                });
            }
            if !is_newer {
                let (registry, config) =
                    (anchor.get_registry().clone(), anchor.get_config().clone());
                anchor = Arc::new(HistoryAnchor::from_parts(stored.clone(), registry, config));
            } else if [&self.committed, &self.staged]
                .iter()
                .any(|coverage| coverage.is_anchor_needed_at(given.header.slot))
            {
                // A crash can leave the new anchor with the committed manifests.
                let name = get_retained_file_name(stored.header.slot);
                self.metadata.write_anchor_file(&*self.shared.disk, &name, 0, stored)?;
                self.staged.retained_anchors.insert(stored.header.slot, stored.clone());
            }
        }
        if self.anchor.is_none() {
            self.metadata.ensure_keys(&*self.shared.disk, &anchor)?;
        }
        self.anchor = Some(anchor.clone());
        self.staged.anchor = Some(anchor.get_data().clone());
        self.record_recent_chunk_roots();
        Ok(anchor)
    }

    /// Keeps the chunk roots of the anchor's `block_roots`, which later anchors overwrite.
    fn record_recent_chunk_roots(&mut self) {
        let Some(anchor) = self.staged.anchor.clone() else { return };
        let newest_index = anchor.header.slot / SLOTS_PER_CHUNK;
        for index in newest_index.saturating_sub(CHUNKS_PER_PERIOD)..=newest_index {
            let manifest = self.staged.get_manifest(index / CHUNKS_PER_PERIOD);
            if manifest.and_then(|manifest| manifest.tree.get_chunk_root(index)).is_none()
                && let Some(root) = anchor.compute_chunk_root(index)
            {
                self.staged.edit_manifest(index / CHUNKS_PER_PERIOD).tree.insert(index, root, &[]);
            }
        }
    }

    /// Writes a final item to the main file, and gives any other item a file of its own.
    fn write_item(
        &mut self,
        is_final: bool,
        tag: u64,
        bytes: &[u8],
    ) -> Result<Location, StorageError> {
        let file_id = if is_final { MAIN_FILE_ID } else { self.next_file_id };
        let file = match self.staged.files.get(&file_id) {
            Some(file) => file.clone(),
            None => self.shared.disk.open_file(&format!("{DATA_FILE_PREFIX}{file_id}"))?,
        };
        let byte_count = add_checksum_bytes(bytes.len());
        let offset =
            if is_final { self.free_space.allocate_readable(&*file, byte_count)? } else { 0 };
        let extent = Extent::write(&*file, offset, tag, bytes)?;
        file.start_writeback(offset..extent.get_end_offset());
        if !is_final {
            self.next_file_id += 1;
        }
        self.staged.files.insert(file_id, file);
        self.unsynced_file_ids.insert(file_id);
        Ok(Location { file_id, extent })
    }

    /// Applies the withdrawals of readers, so that a replacement is not taken for a duplicate.
    fn apply_withdrawals(&mut self) {
        if !self.shared.published.read().withdrawn_items.is_empty() {
            let items = std::mem::take(&mut self.shared.published.write().withdrawn_items);
            self.withdraw_items(items);
        }
    }

    /// Returns a view that includes the writes since the last commit.
    pub(super) fn get_staged_snapshot(&mut self) -> Snapshot<'_> {
        self.apply_withdrawals();
        Snapshot { shared: &self.shared, coverage: Arc::new(self.staged.clone()) }
    }

    /// Stores `chunk`, unless as many of its slots are stored.
    pub fn put_chunk(&mut self, chunk: &VerifiedChunk) -> Result<(), StorageError> {
        self.apply_withdrawals();
        let (request, body) = (chunk.get_request(), chunk.get_body());
        if self.staged.get_chunk_slot_count(request.index) >= request.slot_count {
            return Ok(());
        }
        let bytes = [&body[..], &chunk.get_row_table().as_ssz_bytes()].concat();
        let location =
            self.write_item(request.is_whole(), Item::get_chunk_tag(request.index), &bytes)?;
        let (period, position) = split_chunk_index(request.index);
        let manifest = self.staged.edit_manifest(period);
        let (body_length, summary) = (body.len() as u32, chunk.get_summary().clone());
        manifest.chunks[position] =
            Some(ChunkEntry { index: request.index, location, body_length, summary });
        if let Some((root, branch)) = chunk.get_proof() {
            manifest.tree.insert(request.index, root, branch);
        }
        Ok(())
    }

    /// Stores `period`, unless the same or a better update is stored. Later signatures are better.
    pub fn put_period(&mut self, period: &VerifiedPeriod) -> Result<(), StorageError> {
        self.apply_withdrawals();
        let request = period.get_request();
        let stored = self.staged.get_stored_period(request.period);
        let expected = self
            .staged
            .anchor
            .as_ref()
            .and_then(|anchor| anchor.get_period_request(request.period));
        if stored == Some(request) || stored > Some(request) && expected != Some(request) {
            return Ok(());
        }
        self.write_period(request.period, request.signature_slot, period.get_bytes())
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
        let location =
            self.write_item(self.is_period_finished(period), Item::get_period_tag(period), bytes)?;
        self.staged.edit_manifest(period).record = Some(PeriodEntry { location, signature_slot });
        Ok(())
    }

    /// Moves the records of periods that have ended to the main file, which closes their own.
    fn move_finished_periods(&mut self) -> Result<(), StorageError> {
        for period in 0..self.staged.manifests.len() as u64 {
            if let Some(entry) = self.staged.manifests[period as usize].record
                && entry.location.file_id != MAIN_FILE_ID
                && self.is_period_finished(period)
                && let Some(bytes) =
                    accept_unavailable(self.get_staged_snapshot().read_period_bytes(period))?
            {
                self.write_period(period, entry.signature_slot, &bytes)?;
            }
        }
        Ok(())
    }

    /// Stores those of `payloads` that are retained and not yet stored.
    pub fn put_payloads(&mut self, payloads: &VerifiedPayloads) -> Result<(), StorageError> {
        self.apply_withdrawals();
        let start_slot = self.staged.get_payload_start_slot();
        let envelopes = payloads.get_envelopes().iter();
        let new_envelopes: Vec<_> = envelopes
            .filter(|(slot, _)| *slot >= start_slot && !self.staged.has_payload(*slot))
            .collect();
        let Some((first_slot, _)) = new_envelopes.first() else { return Ok(()) };
        let file = self.open_payload_file(get_payload_file_start(*first_slot))?;
        for (slot, envelope) in new_envelopes {
            let entry = self.staged.edit_payloads(slot / SLOTS_PER_CHUNK);
            entry.end_offset = file.append(*slot, envelope)?;
            entry.slots.set(*slot, true);
        }
        Ok(())
    }

    /// Opens the payload file from `start_slot` for appends. One that cannot take them is emptied.
    fn open_payload_file(&mut self, start_slot: Slot) -> Result<PayloadFile, StorageError> {
        if let Some(file) = self.unsynced_payload_files.get(&start_slot) {
            return Ok(file.clone());
        }
        let file = PayloadFile::open(&*self.shared.disk, start_slot)?;
        if !file.is_appendable()? {
            file.0.set_length(0)?;
            self.withdraw_truncated_items()?;
        }
        self.unsynced_payload_files.insert(start_slot, file.clone());
        Ok(file)
    }

    /// Also removes the payload files that have left the retention.
    pub fn commit(&mut self) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.has_failed_commit, true) {
            return Err(std::io::Error::other("an earlier history commit failed").into());
        }
        self.move_finished_periods()?;
        self.apply_withdrawals();
        let retained_anchor_count = self.staged.retained_anchors.len();
        let unproven_items = self.staged.release_anchors();
        unproven_items.iter().for_each(|item| self.shared.report_damage(*item));
        self.withdraw_items(unproven_items);
        let pruned_slot = get_payload_file_start(self.staged.get_payload_start_slot());
        for index in self.pruned_slot / SLOTS_PER_CHUNK..pruned_slot / SLOTS_PER_CHUNK {
            if self.staged.get_payloads(index) != PayloadEntry::default() {
                *self.staged.edit_payloads(index) = PayloadEntry::default();
            }
        }
        let used_file_ids: BTreeSet<u64> = iter_items(&self.staged)
            .map(|(_, location)| location.file_id)
            .filter(|file_id| *file_id != MAIN_FILE_ID)
            .chain([MAIN_FILE_ID])
            .collect();
        let file_count = self.staged.files.len();
        self.staged.files.retain(|file_id, _| used_file_ids.contains(file_id));
        let has_unused_files = self.staged.files.len() < file_count
            || pruned_slot > self.pruned_slot
            || self.staged.retained_anchors.len() < retained_anchor_count;

        self.sync_data()?;
        self.write_metadata()?;
        self.publish();
        self.has_failed_commit = false;

        self.pruned_slot = pruned_slot;
        if has_unused_files {
            for name in self.shared.disk.list_files()? {
                if parse_data_file_name(&name)
                    .is_some_and(|file_id| !used_file_ids.contains(&file_id))
                    || parse_payload_file_name(&name).is_some_and(|slot| slot < pruned_slot)
                    || parse_retained_file_name(&name)
                        .is_some_and(|slot| !self.staged.retained_anchors.contains_key(&slot))
                {
                    self.shared.disk.remove_file(&name)?;
                }
            }
        }
        Ok(())
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        for file_id in std::mem::take(&mut self.unsynced_file_ids) {
            self.staged.files.get(&file_id).map_or(Ok(()), |file| file.sync())?;
        }
        for file in std::mem::take(&mut self.unsynced_payload_files).into_values() {
            file.0.sync()?;
        }
        Ok(())
    }

    /// Writes the anchor if it changed, then each manifest that changed.
    fn write_metadata(&mut self) -> Result<(), StorageError> {
        if let Some(anchor) = &self.staged.anchor
            && self.committed.anchor.as_ref().is_none_or(|committed| committed.root != anchor.root)
        {
            self.anchor_sequence += 1;
            self.metadata.write_anchor(&*self.shared.disk, self.anchor_sequence, anchor)?;
        }
        let mut is_changed = false;
        for (period, manifest) in (0..).zip(&self.staged.manifests) {
            if self
                .committed
                .manifests
                .get(period as usize)
                .is_some_and(|committed| Arc::ptr_eq(committed, manifest))
            {
                continue;
            }
            let sequence = self.manifest_sequences.entry(period).or_default();
            *sequence += 1;
            let mut record = self.metadata.encode_record(*sequence, manifest);
            record.resize(record.len().next_multiple_of(BLOCK_BYTES), 0);
            assert!(record.len() as u64 <= MANIFEST_RECORD_BYTES, "a manifest has a bounded size");
            self.manifest_file.write_at(get_manifest_offset(period, *sequence), &record)?;
            is_changed = true;
        }
        if is_changed {
            self.manifest_file.sync()?;
        }
        self.committed = self.staged.clone();
        Ok(())
    }

    fn publish(&mut self) {
        let shared = self.shared.clone();
        let mut published = shared.published.write();
        // Items that readers withdrew during the commit stay withdrawn.
        self.withdraw_items(std::mem::take(&mut published.withdrawn_items));
        published.coverage = self.staged.build_snapshot(published.coverage.get_version() + 1);
        metrics::gauge!("cassowary_history_data_bytes")
            .set(self.free_space.get_end_offset() as f64);
        metrics::gauge!("cassowary_history_retained_anchors")
            .set(self.staged.retained_anchors.len() as f64);
        metrics::counter!("cassowary_history_commits_total").increment(1);
    }
}
