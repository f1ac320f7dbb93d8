//! Converts format version 2, which releases up to 0.5.3 wrote.
//!
//! 1. The blocks stay where they are. New files get their records and the new manifest. The earlier release
//!    can still use the directory, so an interrupted run starts again, and a failed one frees its space.
//! 2. The anchor is written in the new version. That is the commit point: earlier releases refuse it.
//! 3. The replaced files are removed, and the payloads move to the payload store.

mod payloads;
mod version_2;

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_history::{AnchorData, ChunkEncoder, ChunkRequest, VerifiedChunk};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{FieldRoots, Period, Slot, TreeHash, get_period};
use rayon::prelude::*;

pub use self::payloads::SLOTS_PER_FILE as SLOTS_PER_UNMIGRATED_PAYLOAD_FILE;
use self::version_2::{
    LOST_ITEMS_FILE, LostItems, MANIFEST_FILE, RETAINED_ANCHOR_PREFIX, SUFFIX_PREFIX, SuffixRecord,
};
use super::parts::PartBlocks;
use super::{HistoryStore, RECORDS_FILE};
use crate::history::HistoryOptions;
use crate::history::coverage::get_chunk_slots;
use crate::history::manifest::{ItemLocation, ItemState};
use crate::history::manifest_log::MANIFEST_FILES;
use crate::history::metadata::{Metadata, StoredAnchor};
use crate::{Disk, StorageError};

/// Progress is logged about this many times for each of the two stages.
const PROGRESS_STEP_COUNT: usize = 20;

pub fn needs_migration(
    disk: &dyn Disk,
    anchor: Option<&StoredAnchor>,
) -> Result<bool, StorageError> {
    match anchor {
        Some(anchor) => Ok(anchor.manifest_sequence.is_none()),
        None => Ok(disk.open_existing_file(MANIFEST_FILE)?.is_some()),
    }
}

/// Returns whether step 3 is unfinished.
pub fn has_unmigrated_payloads(disk: &dyn Disk) -> std::io::Result<bool> {
    Ok(!list_slot_files(disk, payloads::FILE_PREFIX)?.is_empty())
}

fn remove_new_files(disk: &dyn Disk) -> std::io::Result<()> {
    MANIFEST_FILES.into_iter().chain([RECORDS_FILE]).try_for_each(|name| disk.remove_file(name))
}

fn log_progress(done_count: usize, total_count: usize, subject: &str) {
    if done_count.is_multiple_of(total_count.div_ceil(PROGRESS_STEP_COUNT)) {
        tracing::info!("migrating the history: {done_count} of {total_count} {subject} are done");
    }
}

/// Returns the slot and the name of each file that starts with `prefix`, in slot order.
fn list_slot_files(disk: &dyn Disk, prefix: &str) -> std::io::Result<BTreeSet<(Slot, String)>> {
    let parse_name = |name: String| Some((name.strip_prefix(prefix)?.parse().ok()?, name));
    Ok(disk.list_files()?.into_iter().filter_map(parse_name).collect())
}

/// Runs steps 1 and 2.
pub fn migrate_chunks(
    disk: Arc<dyn Disk>,
    metadata: Metadata,
    options: HistoryOptions,
    anchor: Option<StoredAnchor>,
) -> Result<HistoryStore, StorageError> {
    remove_new_files(&*disk)?;
    let old_names = disk.list_files()?;
    let result =
        HistoryStore::load(disk.clone(), metadata, options, anchor).and_then(|mut store| {
            store.convert_items()?;
            // The payloads are not in the payload store yet.
            store.unchecked_payload_chunks.clear();
            store.commit().map(|()| store)
        });
    if result.is_err() && needs_migration(&*disk, metadata.read_anchor(&*disk)?.as_ref())? {
        tracing::error!(
            "cannot migrate the history, and nothing is lost; on a full disk, free 600 bytes for each \
             stored slot and 20 MB, or delete payloads with --payload-retention force:SLOTS"
        );
        let mut new_names = disk.list_files()?.into_iter().filter(|name| !old_names.contains(name));
        new_names.try_for_each(|name| disk.remove_file(&name))?;
    }
    result
}

impl HistoryStore {
    fn convert_items(&mut self) -> Result<(), StorageError> {
        let (disk, metadata) = (self.shared.disk.clone(), self.metadata);
        let manifests = version_2::read_manifests(&*disk, metadata, self.staged.get_anchor_slot())?;
        for (period, manifest) in (0..).zip(&manifests) {
            log_progress(period as usize, manifests.len(), "periods");
            match manifest {
                Some(manifest) => self.convert_period(period, manifest)?,
                None => {
                    self.shared.report_damage(format_args!("Manifest({period})"));
                    self.mark_period_lost(period);
                }
            }
        }
        self.find_free_space();
        for (slot, name) in list_slot_files(&*disk, RETAINED_ANCHOR_PREFIX)? {
            if let Some(anchor) = metadata.read_file::<AnchorData>(&*disk, &name)? {
                self.store_roots(&anchor)?;
                self.store_committee(&anchor)?;
            } else {
                self.shared.report_damage(&name);
                (get_period(slot).saturating_sub(1)..=get_period(slot))
                    .for_each(|it| self.mark_period_lost(it));
            }
        }
        self.link_stored_items()?;
        for (slot, name) in list_slot_files(&*disk, SUFFIX_PREFIX)? {
            let index = slot / SLOTS_PER_CHUNK;
            let records = metadata.read_file::<Vec<SuffixRecord>>(&*disk, &name)?;
            match self.convert_suffix(index, records.unwrap_or_default())? {
                Some(chunk) => self.put_chunk(&chunk)?,
                None => self.staged.edit_entry(index).has_lost_blocks = true,
            }
        }
        self.convert_lost_items(metadata.read_file(&*disk, LOST_ITEMS_FILE)?.unwrap_or_default());
        // The root of a suffix's chunk can complete the branches of others.
        self.link_parts(self.staged.get_chunk_indices(), false)
    }

    fn convert_period(
        &mut self,
        period: Period,
        old: &version_2::Manifest,
    ) -> Result<(), StorageError> {
        let manifest = self.staged.edit_manifest(period);
        manifest.tree = old.tree.clone();
        if let Some(version_2::PeriodEntry { location: (file_id, extent), signature_slot }) =
            old.record
        {
            manifest.record =
                ItemState::Stored(ItemLocation { file_id, extent, tag: period * 2 + 1 });
            manifest.signature_slot = signature_slot;
        }
        for (entry, (slots, _)) in manifest.chunks.iter_mut().zip(&old.payloads) {
            entry.payload_slots = *slots;
        }
        let restore_chunk = |entry: &version_2::ChunkEntry| {
            let ((file_id, extent), index) = (entry.location, entry.index);
            let location = ItemLocation { file_id, extent, tag: index * 2 };
            let file = self.staged.files.get(&file_id);
            let body = file.map_or(Ok(None), |it| {
                extent.read(&**it, location.tag, 0..entry.body_length as usize)
            })?;
            let request =
                ChunkRequest { index, slot_count: entry.summary.slot_count, has_branch: false };
            let chunk = body.and_then(|body| VerifiedChunk::restore(request, body.into()).ok());
            std::io::Result::Ok((index, location, chunk))
        };
        let chunks: std::io::Result<Vec<_>> =
            old.chunks.par_iter().flatten().map(restore_chunk).collect();
        for (index, location, chunk) in chunks? {
            match chunk {
                Some(chunk) => {
                    self.write_part(chunk.get_records(), PartBlocks::Stored(location))?
                }
                None => {
                    self.shared.report_damage(location);
                    self.staged.edit_entry(index).has_lost_blocks = true;
                }
            }
        }
        Ok(())
    }

    /// Returns the part of chunk `index` with `records`, or `None` if they are damaged. It ends with the last
    /// slot that is known to have the root of their last block.
    fn convert_suffix(
        &mut self,
        index: u64,
        records: Vec<SuffixRecord>,
    ) -> Result<Option<VerifiedChunk>, StorageError> {
        let Some(last) = records.last().map(|record| &record.block.message) else {
            return Ok(None);
        };
        let (slots, last_root) = (get_chunk_slots(index), last.tree_hash_root());
        let roots = self.get_staged_snapshot().read_chunk_roots(index)?.0;
        let next_part = self.staged.iter_parts_of(index + 1).next();
        let slot_count = match next_part.is_some_and(|part| part.summary.parent_root == last_root) {
            true => roots.len(),
            false => {
                let last_offset = roots.iter().rposition(|root| *root == last_root);
                last_offset.unwrap_or(last.slot.saturating_sub(slots.start) as usize) + 1
            }
        };
        let request = ChunkRequest { index, slot_count: slot_count as u16, has_branch: false };
        let mut records = records.into_iter().map_while(|record| {
            Some((record.block, FieldRoots::try_from(&record.field_roots[..]).ok()?))
        });
        let mut encoder = ChunkEncoder::new(request);
        let result = records.try_for_each(|(block, roots)| encoder.push_record(block, roots));
        Ok(result.and_then(|()| VerifiedChunk::restore(request, encoder.into_body().into())).ok())
    }

    fn convert_lost_items(&mut self, lost: LostItems) {
        // A payload was stored only with its chunk or suffix, or in a rejoin.
        let indices = self.staged.get_chunk_indices().filter(|index| {
            self.staged
                .get_entry(*index)
                .is_some_and(|it| it.parts.is_empty() && !it.payload_slots.is_empty())
        });
        for index in Vec::from_iter(indices.chain(lost.chunk_indices)) {
            if self.staged.find_start_part(index).is_none() {
                self.staged.edit_entry(index).has_lost_blocks = true;
            }
        }
        for period in lost.periods {
            if self.staged.get_stored_period(period).is_none() {
                self.staged.edit_manifest(period).record = ItemState::Damaged;
            }
        }
        for slot in lost.payload_slots {
            self.staged.edit_entry(slot / SLOTS_PER_CHUNK).damaged_payload_slots.set(slot, true);
        }
    }

    /// Runs step 3, also after an interruption.
    pub(super) fn migrate_payloads(&mut self) -> Result<(), StorageError> {
        let disk = self.shared.disk.clone();
        for name in disk.list_files()? {
            if [MANIFEST_FILE, LOST_ITEMS_FILE].contains(&&*name)
                || [RETAINED_ANCHOR_PREFIX, SUFFIX_PREFIX].iter().any(|it| name.starts_with(it))
            {
                disk.remove_file(&name)?;
            }
        }
        let files = list_slot_files(&*disk, payloads::FILE_PREFIX)?;
        for (done_count, (first_slot, name)) in files.iter().enumerate() {
            log_progress(done_count, files.len(), "payload files");
            let slots =
                payloads::move_payloads(&*disk, *first_slot, name, &mut self.payload_batch)?;
            self.schedule_payload_check(slots);
        }
        Ok(())
    }
}
