//! The writer, and the staging of what it receives.

mod commit;
mod linking;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{
    AnchorData, CHUNKS_PER_PERIOD, HistoryAnchor, VerifiedChunk, VerifiedPayloads, VerifiedPeriod,
};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{BlockRecord, Checkpoint, Encode, Period, Slot, get_period, get_start_slot};

use super::coverage::split_chunk_index;
use super::extent::{Extent, add_checksum_bytes};
use super::free_space::FreeSpace;
use super::limits::{MANIFEST_RECORD_BYTES, SLOTS_PER_PAYLOAD_FILE};
use super::manifest::{ChunkEntry, Item, Location, MAIN_FILE_ID, PeriodEntry};
use super::metadata::Metadata;
use super::payload_file::{PayloadFile, get_payload_file_start};
use super::retained::get_retained_file_name;
use super::snapshot::{Shared, Snapshot};
use super::suffix::{SuffixRecord, get_suffix_file_name};
use super::{HistoryCoverage, HistoryReader, accept_unavailable};
use crate::{DiskFile, StorageError};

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
    /// Nothing proves that the stored anchor is on the chain that the node trusts, so nothing is served.
    is_anchor_unproven: bool,
    /// Copies of the anchor, of manifests and of payload tables that `open` found torn or damaged.
    pub(super) damaged_copy_count: u64,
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

/// Returns the chunks of the payload file from `start_slot`.
fn get_chunk_indices(start_slot: Slot) -> Range<u64> {
    start_slot / SLOTS_PER_CHUNK..(start_slot + SLOTS_PER_PAYLOAD_FILE) / SLOTS_PER_CHUNK
}

fn get_payload_end_offset(coverage: &HistoryCoverage, start_slot: Slot) -> u64 {
    get_chunk_indices(start_slot)
        .map(|index| coverage.get_payloads(index).end_offset)
        .fold(0, u64::max)
}

impl HistoryStore {
    /// Removes `items` and frees their space at once. A read through an older manifest or snapshot
    /// finds either the same bytes there or a failed checksum.
    fn withdraw_items(&mut self, items: Vec<Item>) {
        if !items.is_empty() {
            items.into_iter().for_each(|item| _ = self.staged.withdraw(item));
            self.free_space = find_free_space(&self.staged);
        }
    }

    fn withdraw_damaged_items(&mut self, items: Vec<Item>) {
        items.iter().for_each(|item| self.shared.report_damage(*item));
        self.withdraw_items(items);
    }

    /// Tells the store of a trusted `checkpoint` whose state has not arrived. If it is too far ahead
    /// to be compared with the stored anchor, nothing is served until the next anchor arrives.
    pub fn expect_checkpoint(&mut self, checkpoint: Checkpoint) {
        let max_slot = self.staged.get_anchor_slot() + SLOTS_PER_PERIOD;
        self.is_anchor_unproven = get_start_slot(checkpoint.epoch) > max_slot;
        self.publish();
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
        self.check_suffixes()?;
        self.commit()
    }

    /// Returns the newer of `anchor` and the stored anchor, which is then staged.
    pub(super) fn stage_anchor(
        &mut self,
        mut anchor: Arc<HistoryAnchor>,
    ) -> Result<Arc<HistoryAnchor>, StorageError> {
        let stored = self.staged.anchor.clone();
        let mut is_unproven = false;
        if let Some(stored) = &stored {
            let given = anchor.get_data();
            let is_newer = given.header.slot > stored.header.slot;
            is_unproven = !self.get_staged_snapshot().check_anchor(given)?;
            if !is_newer {
                let (registry, config) =
                    (anchor.get_registry().clone(), anchor.get_config().clone());
                anchor = Arc::new(HistoryAnchor::from_parts(stored.clone(), registry, config));
            }
        }
        if self.anchor.is_none() {
            self.metadata.ensure_keys(&*self.shared.disk, &anchor)?;
        }
        (self.anchor, self.is_anchor_unproven) = (Some(anchor.clone()), is_unproven);
        if stored.is_none_or(|stored| stored.root != anchor.get_data().root) {
            self.move_anchor(anchor.get_data().clone())?;
        }
        Ok(anchor)
    }

    /// Stages the newer `anchor`, and links to it what only the previous one had proven. A branch
    /// stays valid, because the summaries of `anchor` start with the previous ones.
    fn move_anchor(&mut self, anchor: Arc<AnchorData>) -> Result<(), StorageError> {
        let has_no_branch = |entry: &&ChunkEntry| {
            !entry.get_request().is_whole() || self.staged.get_branch(entry.index).is_none()
        };
        let indices = self.staged.iter_chunks(0).filter(has_no_branch).map(|entry| entry.index);
        let indices = Vec::from_iter(indices);
        self.staged.unlinked_indices.extend(&indices);
        let first_period = get_period(self.staged.get_anchor_slot());
        let previous = self.staged.anchor.replace(anchor.clone());
        if let Some(previous) = &previous
            && self.staged.is_anchor_needed(previous, anchor.header.slot)
        {
            let name = get_retained_file_name(previous.header.slot);
            self.metadata.write_file(&*self.shared.disk, &name, 0, &**previous)?;
            self.staged.retained_anchors.insert(previous.header.slot, previous.clone());
        }
        self.record_recent_chunk_roots(previous.as_deref());
        self.link_chunks(..)?;
        if indices.iter().any(|index| self.staged.get_chunk(*index).is_none()) {
            self.staged.chunk_generation += 1;
        }
        self.check_periods(first_period)
    }

    /// Keeps the chunk roots of the anchor's `block_roots`, which later anchors overwrite. The
    /// `previous` anchor completes the oldest chunk if it is an ancestor.
    fn record_recent_chunk_roots(&mut self, previous: Option<&AnchorData>) {
        let Some(anchor) = self.staged.anchor.clone() else { return };
        let ancestor =
            previous.filter(|it| anchor.get_recent_root(it.header.slot) == Some(it.root));
        let newest_index = anchor.header.slot / SLOTS_PER_CHUNK;
        for index in newest_index.saturating_sub(CHUNKS_PER_PERIOD)..=newest_index {
            if let Some(root) =
                anchor.compute_chunk_root(index, |slot| ancestor?.get_recent_root(slot))
            {
                self.staged.record_chunk_root(index, root);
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

    /// Stores `chunk`, unless as many of its slots are stored and linked. Its branch can link others.
    pub fn put_chunk(&mut self, chunk: &VerifiedChunk) -> Result<(), StorageError> {
        self.apply_withdrawals();
        let (request, body) = (chunk.get_request(), chunk.get_body());
        let (index, (period, position)) = (request.index, split_chunk_index(request.index));
        if let Some((root, branch)) = chunk.get_proof() {
            self.staged.edit_manifest(period).tree.insert(index, root, branch);
            self.link_chunks(period * CHUNKS_PER_PERIOD..(period + 1) * CHUNKS_PER_PERIOD)?;
        }
        let linked_slot_count = self.staged.get_chunk_slot_count(index);
        if linked_slot_count >= request.slot_count {
            return Ok(());
        }
        let bytes = [&body[..], &chunk.get_row_table().as_ssz_bytes()].concat();
        let location = self.write_item(request.is_whole(), Item::get_chunk_tag(index), &bytes)?;
        let (body_length, summary) = (body.len() as u32, chunk.get_summary().clone());
        let entry = ChunkEntry { index, location, body_length, summary };
        self.staged.edit_manifest(period).chunks[position] = Some(entry.clone());
        // The anchor may have moved since `chunk` was verified.
        self.staged.unlinked_indices.insert(index);
        self.link_chunks(index..=index)?;
        self.check_payloads(&entry, linked_slot_count)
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

    /// Stores those of `payloads` that are retained and not yet stored.
    pub fn put_payloads(&mut self, payloads: &VerifiedPayloads) -> Result<(), StorageError> {
        let mut envelopes = payloads.get_envelopes().iter();
        envelopes.try_for_each(|(slot, envelope)| self.write_payload(*slot, envelope))
    }

    /// Stores the verified `envelope` of `slot`, if it is retained and not yet stored.
    pub(super) fn write_payload(
        &mut self,
        slot: Slot,
        envelope: &[u8],
    ) -> Result<(), StorageError> {
        self.apply_withdrawals();
        if slot >= self.staged.get_payload_start_slot() && !self.staged.has_payload(slot) {
            let file = self.open_payload_file(get_payload_file_start(slot))?;
            let entry = self.staged.edit_payloads(slot / SLOTS_PER_CHUNK);
            entry.end_offset = file.append(slot, envelope)?;
            entry.slots.set(slot, true);
        }
        Ok(())
    }

    /// Stores `records`, the last ones of a missing chunk up to the anchor, unless they are stored.
    pub(super) fn write_suffix(&mut self, records: &[BlockRecord]) -> Result<(), StorageError> {
        let Some(first_slot) = records.first().map(|it| it.block.message.slot) else {
            return Ok(());
        };
        let snapshot = self.get_staged_snapshot();
        let stored =
            snapshot.coverage.find_suffix(first_slot).map(|slot| snapshot.read_suffix(slot));
        if accept_unavailable(stored.transpose())?.flatten().is_none() {
            let records = Vec::from_iter(records.iter().map(|record| SuffixRecord {
                block: (*record.block).clone(),
                field_roots: record.field_roots.to_vec(),
            }));
            let name = get_suffix_file_name(first_slot);
            self.metadata.write_file(&*self.shared.disk, &name, 0, &records)?;
            self.staged.suffix_slots.insert(first_slot);
        }
        Ok(())
    }

    /// Frees what was written to the payload files of `chunk_indices` since the last commit.
    pub(super) fn discard_uncommitted_payloads(
        &mut self,
        chunk_indices: BTreeSet<u64>,
    ) -> Result<(), StorageError> {
        self.has_failed_commit = true;
        for index in chunk_indices {
            let start_slot = get_payload_file_start(index * SLOTS_PER_CHUNK);
            let file = PayloadFile::open(&*self.shared.disk, start_slot)?;
            file.discard_after(get_payload_end_offset(&self.committed, start_slot))?;
        }
        Ok(())
    }

    /// Opens the payload file from `start_slot` for appends, and repairs it if it cannot take them.
    fn open_payload_file(&mut self, start_slot: Slot) -> Result<PayloadFile, StorageError> {
        if let Some(file) = self.unsynced_payload_files.get(&start_slot) {
            return Ok(file.clone());
        }
        let file = PayloadFile::open(&*self.shared.disk, start_slot)?;
        file.discard_after(get_payload_end_offset(&self.staged, start_slot))?;
        if let Some(intact_length) = file.replace_unreadable_blocks()? {
            for index in get_chunk_indices(start_slot) {
                self.withdraw_lost_payloads(&file, index, intact_length)?;
            }
        }
        file.merge_tables()?;
        self.unsynced_payload_files.insert(start_slot, file.clone());
        Ok(file)
    }
}
