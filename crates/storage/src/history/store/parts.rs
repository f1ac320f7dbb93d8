//! Adds, joins, repairs and removes the parts of chunks.

use cassowary_history::{
    CHUNKS_PER_PERIOD, ChunkDecoder, ChunkSummary, VerifiedChunk, VerifiedRecords, get_root_prefix,
    join_chunk_bodies,
};
use cassowary_types::Encode;

use super::{HistoryStore, ItemKind};
use crate::StorageError;
use crate::history::accept_unavailable;
use crate::history::manifest::{BLOCKS_FILE_ID, Item, ItemLocation, ItemState, Part};

/// Returns the union of `chunk` and the stored `body` with `summary`, if it is one part.
fn join_chunks(
    chunk: &VerifiedChunk,
    summary: &ChunkSummary,
    body: Vec<u8>,
) -> Option<VerifiedChunk> {
    let (request, joined_body) = join_chunk_bodies([
        ChunkDecoder::new(chunk.get_summary().get_request(), chunk.get_body()).ok()?,
        ChunkDecoder::new(summary.get_request(), &body).ok()?,
    ])?;
    drop(body);
    VerifiedChunk::restore(request, joined_body.into()).ok()
}

/// The blocks of a part that is written.
pub(super) enum PartBlocks<'a> {
    Absent,
    Unwritten(&'a VerifiedChunk),
    Stored(ItemLocation),
}

impl HistoryStore {
    /// Stores `records`, unless a served part has all of them. Their branch can link other chunks.
    pub fn put_records(&mut self, records: &VerifiedRecords) -> Result<(), StorageError> {
        self.put_branch(records)?;
        let summary = records.get_summary();
        if self.is_covered(summary, self.staged.iter_parts_of(summary.get_index())) {
            return Ok(());
        }
        let joined = self.join_records(records)?;
        self.write_part(joined.as_ref().unwrap_or(records), PartBlocks::Absent)
    }

    /// Like `put_records`, for a chunk with its blocks.
    pub fn put_chunk(&mut self, chunk: &VerifiedChunk) -> Result<(), StorageError> {
        self.put_branch(chunk.get_records())?;
        let index = chunk.get_summary().get_index();
        if self.is_covered(chunk.get_summary(), self.staged.iter_block_parts_of(index)) {
            return Ok(());
        }
        let mut joined = None;
        for part in self.staged.get_stored_parts(index).to_vec() {
            let chunk = joined.as_ref().unwrap_or(chunk);
            if !chunk.get_summary().covers(&part.summary)
                && let Some(body) = accept_unavailable(self.get_staged_snapshot().read_body(&part))?
            {
                joined = join_chunks(chunk, &part.summary, body).or(joined);
            }
        }
        let chunk = joined.as_ref().unwrap_or(chunk);
        self.write_part(chunk.get_records(), PartBlocks::Unwritten(chunk))?;
        let records = self.join_records(chunk.get_records())?;
        records.map_or(Ok(()), |records| self.write_part(&records, PartBlocks::Absent))
    }

    fn put_branch(&mut self, records: &VerifiedRecords) -> Result<(), StorageError> {
        self.apply_invalidations();
        let Some(branch) = records.get_branch() else { return Ok(()) };
        let (summary, period) =
            (records.get_summary(), records.get_summary().get_request().get_period());
        self.staged.edit_manifest(period).tree.insert(summary.get_index(), summary.root, branch);
        self.link_parts(period * CHUNKS_PER_PERIOD..(period + 1) * CHUNKS_PER_PERIOD, false)
    }

    /// Returns whether one of the served `parts` has all that `summary` describes.
    fn is_covered<'a>(
        &self,
        summary: &ChunkSummary,
        mut parts: impl Iterator<Item = &'a Part>,
    ) -> bool {
        // The slots of a part after the anchor are not proven, and can be of another chain.
        summary.end_slot <= self.staged.get_anchor_slot() + 1
            && parts.any(|part| part.summary.covers(summary))
    }

    /// Returns the union of `records` and the stored ones that touch them, or `None` if those add nothing.
    fn join_records(
        &mut self,
        records: &VerifiedRecords,
    ) -> Result<Option<VerifiedRecords>, StorageError> {
        let mut joined: Option<VerifiedRecords> = None;
        for part in self.staged.get_stored_parts(records.get_summary().get_index()).to_vec() {
            let records = joined.as_ref().unwrap_or(records);
            if !records.get_summary().covers(&part.summary)
                && let Some(stored) =
                    accept_unavailable(self.get_staged_snapshot().restore_records(&part))?
            {
                joined = records.join(&stored).or(joined);
            }
        }
        Ok(joined)
    }

    /// Stores a part in place of those that it covers. Without blocks, it replaces none that had some.
    pub(super) fn write_part(
        &mut self,
        verified: &VerifiedRecords,
        new_blocks: PartBlocks,
    ) -> Result<(), StorageError> {
        let summary = verified.get_summary();
        let (index, is_final) = (summary.get_index(), summary.is_whole());
        let identity = get_root_prefix(summary.last_root) ^ summary.end_slot;
        let equal_part =
            self.staged.get_stored_parts(index).iter().find(|it| it.summary == *summary);
        let (records, blocks) =
            equal_part.map_or_else(Default::default, |it| (it.records, it.blocks));
        let records = match records {
            ItemState::Stored(_) => records,
            _ => self.write_item(ItemKind::Records, identity, is_final, &[verified.get_bytes()])?,
        };
        let blocks = match (new_blocks, blocks) {
            (PartBlocks::Stored(location), _) => ItemState::Stored(location),
            (PartBlocks::Unwritten(chunk), ItemState::Absent | ItemState::Damaged) => {
                let slices = [chunk.get_body(), &chunk.get_row_table().as_ssz_bytes()[..]];
                self.write_item(ItemKind::Blocks, identity, is_final, &slices)?
            }
            _ => blocks,
        };
        let mut part = Part { summary: summary.clone(), records, blocks, is_linked: false };
        if self.staged.get_chunk_root(index).is_none()
            && let Some(root) = self.compute_chunk_root(&part)?
        {
            self.staged.set_chunk_root(index, root);
        }
        part.is_linked = self.is_part_linked(&part)?;
        let entry = self.staged.edit_entry(index);
        let part_count = entry.parts.len();
        let has_other_blocks = |old: &Part| {
            !part.has_blocks()
                && old.blocks != ItemState::Absent
                && old.summary != *summary
                && verified.get_slot_root(old.summary.end_slot - 1) == Some(old.summary.last_root)
        };
        entry.parts.retain(|old| {
            !summary.covers(&old.summary)
                || old.is_served() && !part.is_linked
                || has_other_blocks(old)
        });
        self.has_replaced_items |= entry.parts.len() < part_count;
        let position =
            entry.parts.partition_point(|old| old.summary.first_slot < summary.first_slot);
        entry.parts.reserve_exact(1);
        entry.parts.insert(position, part.clone());
        if part.is_linked {
            self.handle_linked_part(&part);
        }
        // The new roots can link the parts that stay.
        self.link_parts(index..index + 1, false)
    }

    /// Drops what the newly linked `part` makes obsolete.
    pub(super) fn handle_linked_part(&mut self, part: &Part) {
        let (summary, index) = (&part.summary, part.summary.get_index());
        self.schedule_payload_check(summary.preceding_slot..summary.preceding_slot + 1);
        self.schedule_payload_check(summary.get_slots());
        let Some(entry) = self.staged.get_entry(index) else { return };
        let has_lost_blocks = entry.has_lost_blocks && !(summary.has_start && part.has_blocks());
        let roots = if summary.is_whole() { ItemState::Absent } else { entry.roots };
        if (has_lost_blocks, roots) != (entry.has_lost_blocks, entry.roots) {
            let entry = self.staged.edit_entry(index);
            (entry.has_lost_blocks, entry.roots, self.has_replaced_items) =
                (has_lost_blocks, roots, true);
        }
    }

    /// Rebuilds damaged records from the blocks of their part, which needs no peer.
    pub(super) fn repair_records(&mut self) -> Result<(), StorageError> {
        let parts = self
            .staged
            .iter_mask(0, |masks| masks.damaged)
            .flat_map(|it| self.staged.get_stored_parts(it));
        for part in Vec::from_iter(parts.filter(|it| it.records == ItemState::Damaged).cloned()) {
            let request = part.summary.get_request();
            let Some(location) = part.blocks.get_location() else { continue };
            let body = accept_unavailable(self.get_staged_snapshot().read_body(&part))?;
            match body.and_then(|body| VerifiedChunk::restore(request, body.into()).ok()) {
                Some(chunk) => self.write_part(chunk.get_records(), PartBlocks::Absent)?,
                None => self.invalidate_items([(
                    Item::Data { period: request.get_period(), location },
                    false,
                )]),
            }
        }
        Ok(())
    }

    /// Removes the blocks of the whole chunks in `indices`, commits, and frees their disk space. Their
    /// records stay, so their slots stay verified, and backfill does not fetch them again.
    pub fn remove_blocks(
        &mut self,
        indices: impl IntoIterator<Item = u64>,
    ) -> Result<(), StorageError> {
        self.apply_invalidations();
        for index in indices {
            let whole_part = self.staged.iter_parts_of(index).find(|it| it.summary.is_whole());
            if let Some(part) =
                whole_part.map(|it| Part { blocks: ItemState::Absent, ..it.clone() })
            {
                let entry = self.staged.edit_entry(index);
                (entry.parts, entry.has_lost_blocks) = (vec![part], false);
            }
        }
        self.has_replaced_items = true;
        self.commit()?;
        let file = self.staged.files.get(&BLOCKS_FILE_ID);
        Ok(file.map_or(Ok(()), |file| self.free_space[&BLOCKS_FILE_ID].release(&**file))?)
    }
}
