//! Checked reads within the records or the blocks of one stored part.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{
    BlockOutline, ChunkIndex, ChunkLayout, MAX_CHUNK_LAYOUT_BYTES, VerifyError,
};
use cassowary_types::merkle::MerkleTree;
use cassowary_types::{
    BeaconBlockHeader, FieldRoots, Root, SignedBeaconBlock, SignedBeaconBlockHeader, Slot,
};

use super::HistoryError;
use super::manifest::{Item, ItemLocation, Part};
use super::snapshot::Snapshot;

/// The records or the blocks of a part, with their index.
pub struct OpenChunk<'a> {
    snapshot: &'a Snapshot<'a>,
    pub part: &'a Part,
    location: ItemLocation,
    pub index: Arc<ChunkIndex>,
    /// The subtree of the previous branch, with its slots. The next branch is usually in it too.
    subtree: Cell<Option<(Range<Slot>, MerkleTree)>>,
}

type DecodeRows<T> =
    fn(&ChunkIndex, Range<usize>, [&[u8]; 2], &[Root]) -> Result<Vec<T>, VerifyError>;

impl Snapshot<'_> {
    pub fn open_records<'a>(&'a self, part: &'a Part) -> Result<OpenChunk<'a>, HistoryError> {
        self.open_part(part, part.records.get_location().ok_or(HistoryError::NotYetVerified)?)
    }

    pub fn open_blocks<'a>(&'a self, part: &'a Part) -> Result<OpenChunk<'a>, HistoryError> {
        self.open_part(part, part.blocks.get_location().ok_or(HistoryError::NotHeld)?)
    }

    fn open_part<'a>(
        &'a self,
        part: &'a Part,
        location: ItemLocation,
    ) -> Result<OpenChunk<'a>, HistoryError> {
        let (summary, request) = (&part.summary, part.summary.get_request());
        let cache = match part.records.get_location() == Some(location) {
            true => &self.shared.record_indices,
            false => &self.shared.block_indices,
        };
        let key = (summary.get_slots(), summary.has_start, summary.last_root);
        let index = cache.get_or_load(request.index, key, || {
            let (period, body_length) = (request.get_period(), part.get_body_length(location));
            let body_start =
                self.read_range(period, location, 0..body_length.min(MAX_CHUNK_LAYOUT_BYTES))?;
            let row_table =
                self.read_range(period, location, body_length..location.extent.length as usize)?;
            ChunkIndex::decode(request, &body_start, &row_table)
                .map_err(|_| self.shared.invalidate(Item::Data { period, location }))
        })?;
        Ok(OpenChunk { snapshot: self, part, location, index, subtree: Cell::default() })
    }
}

impl OpenChunk<'_> {
    pub fn invalidate(&self) -> HistoryError {
        let period = self.part.summary.get_request().get_period();
        self.snapshot.shared.invalidate(Item::Data { period, location: self.location })
    }

    fn read_bytes(&self, range: Range<usize>) -> Result<Vec<u8>, HistoryError> {
        self.snapshot.read_range(self.part.summary.get_request().get_period(), self.location, range)
    }

    pub fn read_layout(&self) -> Result<ChunkLayout, HistoryError> {
        let bytes = self.read_bytes(self.index.get_layout_range())?;
        self.index.decode_layout(&bytes).map_err(|_| self.invalidate())
    }

    /// `positions` is not empty.
    fn read_block_roots(&self, positions: Range<usize>) -> Result<Vec<Root>, HistoryError> {
        let bytes = self.read_bytes(self.index.get_roots_range(&positions))?;
        Ok(self.index.decode_block_roots(positions, &bytes))
    }

    /// Returns the block root of each of `slots`, which is not empty.
    pub fn read_slot_roots(&self, slots: Range<Slot>) -> Result<Vec<Root>, HistoryError> {
        let first_position = self.index.get_position(slots.start);
        let roots =
            self.read_block_roots(first_position..self.index.get_position(slots.end - 1) + 1)?;
        Ok(slots.map(|slot| roots[self.index.get_position(slot) - first_position]).collect())
    }

    /// Appends the branch from `slot` to the root of the block roots of this chunk, which is whole.
    pub fn append_branch(&self, slot: Slot, branch: &mut Vec<Root>) -> Result<(), HistoryError> {
        let slots = ChunkIndex::get_subtree_slots(slot);
        let subtree = match self.subtree.take() {
            Some((cached_slots, subtree)) if cached_slots == slots => subtree,
            _ => ChunkIndex::build_subtree(&self.read_slot_roots(slots.clone())?),
        };
        branch.extend(self.index.iter_branch(&subtree, slot));
        self.subtree.set(Some((slots, subtree)));
        Ok(())
    }

    fn read_rows<T>(
        &self,
        rows: Range<usize>,
        decode: DecodeRows<T>,
    ) -> Result<Vec<T>, HistoryError> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let bytes = self.read_bytes(self.index.get_byte_range(&rows))?;
        let operations_roots = self.read_bytes(self.index.get_operations_roots_range(&rows))?;
        // The position of a row's parent equals the row.
        let parent_roots = self.read_block_roots(rows.clone())?;
        decode(&self.index, rows, [&bytes, &operations_roots], &parent_roots)
            .map_err(|_| self.invalidate())
    }

    /// Reads from records.
    pub fn read_outlines(&self, rows: Range<usize>) -> Result<Vec<BlockOutline>, HistoryError> {
        self.read_rows(rows, ChunkIndex::decode_outlines)
    }

    pub fn read_outline(&self, row: usize) -> Result<BlockOutline, HistoryError> {
        Ok(self.read_outlines(row..row + 1)?.swap_remove(0))
    }

    /// Returns the header at a position of the layout, from records.
    pub fn read_header(&self, position: usize) -> Result<BeaconBlockHeader, HistoryError> {
        match position.checked_sub(1) {
            Some(row) => Ok(self.read_outline(row)?.header),
            None => self.index.get_preceding_header().ok_or(HistoryError::NotYetVerified),
        }
    }

    /// Returns the header and post-state field roots of the checkpoint block `root`, from records.
    pub fn read_checkpoint(
        &self,
        root: Root,
    ) -> Result<Option<(BeaconBlockHeader, FieldRoots)>, HistoryError> {
        let checkpoint = self.index.find_checkpoint(&self.read_layout()?, root);
        let Some((position, range)) = checkpoint else { return Ok(None) };
        let field_roots = ChunkIndex::decode_field_roots(&self.read_bytes(range)?);
        Ok(Some((self.read_header(position)?, field_roots.map_err(|_| self.invalidate())?)))
    }

    /// Reads from blocks.
    pub fn read_signed_header(&self, row: usize) -> Result<SignedBeaconBlockHeader, HistoryError> {
        Ok(self.read_rows(row..row + 1, ChunkIndex::decode_signed_headers)?.swap_remove(0))
    }

    /// Reads from blocks. `rows` lie in one group of `layout`.
    pub fn read_blocks(
        &self,
        layout: &ChunkLayout,
        rows: Range<usize>,
    ) -> Result<Vec<SignedBeaconBlock>, HistoryError> {
        let byte_range = self.index.get_byte_range(&ChunkIndex::extend_to_group_start(&rows));
        let bytes = self.read_bytes(byte_range)?;
        self.index.decode_blocks(layout, rows, &bytes).map_err(|_| self.invalidate())
    }

    /// Reads from blocks. Returns the response with as many of the blocks in `slots` as fit `max_bytes`.
    pub fn read_blocks_response(
        &self,
        slots: Range<Slot>,
        max_bytes: usize,
    ) -> Result<Vec<u8>, HistoryError> {
        let layout = self.read_layout()?;
        let rows = self.index.limit_rows(layout.get_rows(slots), max_bytes);
        let bytes =
            self.read_bytes(self.index.get_byte_range(&ChunkIndex::extend_to_group_start(&rows)))?;
        let response = self.index.encode_blocks_response(&layout, rows, &bytes, max_bytes);
        response.map_err(|_| self.invalidate())
    }

    pub fn get_block_row(&self, slot: Slot) -> Result<usize, HistoryError> {
        self.index.get_row(slot).ok_or(HistoryError::NotFound("the slot was skipped"))
    }
}
