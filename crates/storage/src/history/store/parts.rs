//! Adds, joins, repairs and removes the parts of chunks.

use std::ops::Range;

use cassowary_history::{
    CHUNKS_PER_PERIOD, ChunkContents, ChunkRequest, ChunkSummary, VerifiedChunk, get_root_prefix,
};
use cassowary_types::Encode;

use super::{HistoryStore, ItemKind};
use crate::StorageError;
use crate::history::accept_unavailable;
use crate::history::manifest::{BLOCKS_FILE_ID, Item, ItemState, Part};

/// Returns the union of `chunk` and the stored `body` with `summary`, if it is one part.
fn join_chunks(
    chunk: &VerifiedChunk,
    summary: &ChunkSummary,
    body: &[u8],
) -> Option<VerifiedChunk> {
    let decode =
        |request: ChunkRequest, body| Some((request, ChunkContents::decode(request, body).ok()?));
    let (request, contents) = ChunkContents::join([
        decode(chunk.get_summary().get_request(), &chunk.get_body()[..])?,
        decode(summary.get_request(), body)?,
    ])?;
    VerifiedChunk::restore(request, contents.encode().ok()?.into()).ok()
}

impl HistoryStore {
    /// Stores `chunk`, unless a served part has all of it. Its branch can link other chunks.
    pub fn put_chunk(&mut self, chunk: &VerifiedChunk) -> Result<(), StorageError> {
        self.apply_withdrawals();
        let index = chunk.get_summary().get_index();
        if let Some(branch) = chunk.get_branch() {
            let period = index / CHUNKS_PER_PERIOD;
            self.staged.edit_manifest(period).tree.insert(index, chunk.get_summary().root, branch);
            self.link_parts(period * CHUNKS_PER_PERIOD..(period + 1) * CHUNKS_PER_PERIOD, false)?;
        }
        let has_chunk = |part: &Part| part.has_blocks() && part.summary.covers(chunk.get_summary());
        // The slots of a part after the anchor are not proven, and can be of another chain than `chunk`.
        if chunk.get_summary().end_slot <= self.staged.get_anchor_slot() + 1
            && self.staged.iter_parts_of(index).any(has_chunk)
        {
            return Ok(());
        }
        let mut joined = None;
        for part in self.staged.get_stored_parts(index).to_vec() {
            let chunk = joined.as_ref().unwrap_or(chunk);
            if !chunk.get_summary().covers(&part.summary)
                && let Some(body) = accept_unavailable(self.get_staged_snapshot().read_body(&part))?
            {
                joined = join_chunks(chunk, &part.summary, &body).or(joined);
            }
        }
        self.write_part(joined.as_ref().unwrap_or(chunk), None)
    }

    /// Stores `chunk` in place of the parts that it covers. `stored_blocks` already has its blocks.
    pub(super) fn write_part(
        &mut self,
        chunk: &VerifiedChunk,
        stored_blocks: Option<ItemState>,
    ) -> Result<(), StorageError> {
        let summary = chunk.get_summary();
        let (index, is_final) = (summary.get_index(), summary.is_whole());
        let identity = get_root_prefix(summary.last_root) ^ summary.end_slot;
        let equal_part =
            self.staged.get_stored_parts(index).iter().find(|it| it.summary == *summary);
        let (records, blocks) =
            equal_part.map_or_else(Default::default, |it| (it.records, it.blocks));
        let records = match records {
            ItemState::Stored(_) => records,
            _ => self.write_item(ItemKind::Records, identity, is_final, &[chunk.get_records()])?,
        };
        let blocks = match stored_blocks.unwrap_or(blocks) {
            blocks @ ItemState::Stored(_) => blocks,
            _ => {
                let row_table = chunk.get_row_table().as_ssz_bytes();
                self.write_item(
                    ItemKind::Blocks,
                    identity,
                    is_final,
                    &[chunk.get_body(), &row_table],
                )?
            }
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
        entry
            .parts
            .retain(|old| !summary.covers(&old.summary) || old.is_served() && !part.is_linked);
        self.has_replaced_items |= entry.parts.len() < part_count;
        let position =
            entry.parts.partition_point(|old| old.summary.first_slot < summary.first_slot);
        entry.parts.insert(position, part.clone());
        if part.is_linked {
            self.handle_linked_part(summary);
        }
        Ok(())
    }

    /// Drops what the newly linked part with `summary` makes obsolete.
    pub(super) fn handle_linked_part(&mut self, summary: &ChunkSummary) {
        let index = summary.get_index();
        self.schedule_payload_check(summary.preceding_slot..summary.preceding_slot + 1);
        self.schedule_payload_check(summary.get_slots());
        let Some(entry) = self.staged.get_entry(index) else { return };
        let has_lost_blocks = entry.has_lost_blocks && !summary.has_start;
        let roots = if summary.is_whole() { ItemState::Absent } else { entry.roots };
        if (has_lost_blocks, roots) != (entry.has_lost_blocks, entry.roots) {
            let entry = self.staged.edit_entry(index);
            (entry.has_lost_blocks, entry.roots, self.has_replaced_items) =
                (has_lost_blocks, roots, true);
        }
    }

    /// Rebuilds damaged records from the blocks of their part, which needs no peer.
    pub(super) fn repair_records(&mut self) -> Result<(), StorageError> {
        let parts = self.staged.get_chunk_indices().flat_map(|it| self.staged.get_stored_parts(it));
        for part in Vec::from_iter(parts.filter(|it| it.records == ItemState::Damaged).cloned()) {
            let request = part.summary.get_request();
            let Some(location) = part.blocks.get_location() else { continue };
            let body = accept_unavailable(self.get_staged_snapshot().read_body(&part))?;
            match body.and_then(|body| VerifiedChunk::restore(request, body.into()).ok()) {
                Some(chunk) => self.write_part(&chunk, None)?,
                None => self.withdraw_items([(
                    Item::Data { period: request.get_period(), location },
                    false,
                )]),
            }
        }
        Ok(())
    }

    /// Removes the blocks of the whole chunks in `indices`, commits, and frees their disk space. Their
    /// records stay, so their slots stay verified, and backfill does not fetch them again.
    pub fn remove_blocks(&mut self, indices: Range<u64>) -> Result<(), StorageError> {
        self.apply_withdrawals();
        for index in indices {
            let is_removable = |part: &Part| part.is_served() && part.summary.is_whole();
            if let Some(position) =
                self.staged.get_stored_parts(index).iter().position(is_removable)
            {
                self.staged.edit_entry(index).parts[position].blocks = ItemState::Absent;
            }
        }
        self.has_replaced_items = true;
        self.commit()?;
        let file = self.staged.files.get(&BLOCKS_FILE_ID);
        Ok(file.map_or(Ok(()), |file| self.free_space[&BLOCKS_FILE_ID].release(&**file))?)
    }
}
