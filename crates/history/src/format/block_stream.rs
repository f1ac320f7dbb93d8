//! Encodes and decodes a chunk one block at a time. All blocks of a chunk can take 160 MiB when they are decoded.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_types::{BeaconBlockHeader, FieldRoots, Root, SignedBeaconBlock, Slot, TreeHash};

use super::codec::Input;
use super::contents::{extend_field_roots, order_joinable_parts};
use super::row::RowBatch;
use super::{ChunkLayout, ChunkRequest, ROWS_PER_GROUP, VerifyError, require, write_roots};

/// Reads the body of a chunk, and verifies nothing.
pub struct ChunkDecoder<'a> {
    pub(super) layout: ChunkLayout,
    pub(super) checkpoint_field_roots: Vec<FieldRoots>,
    rows: &'a [u8],
}

impl<'a> ChunkDecoder<'a> {
    pub fn new(request: ChunkRequest, body: &'a [u8]) -> Result<Self, VerifyError> {
        let mut input = Input(body);
        let layout = ChunkLayout::read(request, &mut input)?;
        let checkpoint_field_roots = layout.read_field_roots(&mut input)?;
        Ok(Self { layout, checkpoint_field_roots, rows: input.0 })
    }

    /// Calls `visit` with each block whose slot `is_selected`, in order.
    pub fn visit_blocks(
        &self,
        is_selected: impl Fn(Slot) -> bool,
        mut visit: impl FnMut(SignedBeaconBlock) -> Result<(), VerifyError>,
    ) -> Result<(), VerifyError> {
        let (mut input, mut payload_hash) = (Input(self.rows), Root::ZERO);
        let mut batch = RowBatch::default();
        for rows in self.layout.iter_groups() {
            self.layout.read_group(rows, &mut input, &mut payload_hash, &mut batch, drop)?;
            for (index, block) in batch.blocks.iter().enumerate() {
                if is_selected(block.message.slot) {
                    visit(batch.build_block(index)?)?;
                }
            }
        }
        require(input.0.is_empty(), "the response has trailing bytes")
    }
}

/// Writes the body of a chunk from consecutive blocks, of which it retains only the last.
pub struct ChunkEncoder {
    /// `roots` lacks that of `last_block`.
    layout: ChunkLayout,
    pub(super) checkpoint_field_roots: Vec<FieldRoots>,
    rows: Vec<u8>,
    last_block: Option<Arc<SignedBeaconBlock>>,
    /// The slot and the field roots of the last record. Its child decides whether it is a checkpoint.
    last_record: Option<(Slot, FieldRoots)>,
}

impl ChunkEncoder {
    pub fn new(request: ChunkRequest) -> Self {
        Self {
            layout: ChunkLayout {
                request,
                preceding_header: None,
                slots: Vec::new(),
                roots: Vec::new(),
            },
            checkpoint_field_roots: Vec::new(),
            rows: Vec::new(),
            last_block: None,
            last_record: None,
        }
    }

    pub(super) fn set_preceding_header(&mut self, header: Option<BeaconBlockHeader>) {
        self.layout.preceding_header = header;
        self.layout.roots = Vec::from_iter(header.map(|header| header.tree_hash_root()));
    }

    /// Fails for blocks that no valid chain has: the first is not the child of the preceding header,
    /// a bid is for another block, or the indices of a slashing do not increase.
    pub(super) fn push_block(&mut self, block: Arc<SignedBeaconBlock>) -> Result<(), VerifyError> {
        let row = self.layout.slots.len();
        self.layout.slots.push(block.message.slot);
        if self.layout.roots.len() == row {
            self.layout.roots.push(block.message.parent_root);
        }
        let parent = self.last_block.as_ref().map(|parent| &parent.message);
        let payload_hash = parent.map_or(Root::ZERO, |parent| parent.get_bid().payload_hash);
        let previous_block =
            self.last_block.as_deref().filter(|_| !row.is_multiple_of(ROWS_PER_GROUP));
        let context = self.layout.get_row_context(row, payload_hash)?;
        context.write_row(&mut self.rows, &block, previous_block)?;
        self.last_block = Some(block);
        Ok(())
    }

    /// Adds `block` with the `field_roots` of its post-state. The chunk starts at the first such block, unless
    /// that is genesis or precedes the chunk.
    pub fn push_record(
        &mut self,
        block: Arc<SignedBeaconBlock>,
        field_roots: FieldRoots,
    ) -> Result<(), VerifyError> {
        let slot = block.message.slot;
        self.finish_record(slot);
        self.last_record = Some((slot, field_roots));
        if slot >= self.layout.request.get_slots().start {
            return self.push_block(block);
        }
        self.set_preceding_header(Some(block.message.compute_header()));
        Ok(())
    }

    fn finish_record(&mut self, child_slot: Slot) {
        if let Some((slot, field_roots)) = self.last_record
            && self.layout.request.iter_epoch_slots().any(|it| (slot..child_slot).contains(&it))
        {
            self.checkpoint_field_roots.push(field_roots);
        }
    }

    pub fn into_body(mut self) -> Vec<u8> {
        self.finish_record(self.layout.request.get_slots().end);
        self.layout.roots.extend(self.last_block.map(|block| block.message.tree_hash_root()));
        let mut prefix = Vec::new();
        self.layout.write(&mut prefix);
        write_roots(&mut prefix, self.checkpoint_field_roots.as_flattened());
        self.rows.splice(..0, prefix);
        self.rows
    }
}

/// Returns the union of the bodies of two `parts` of one chunk, or `None` if slots lie between them or they are
/// of different chains.
pub fn join_chunk_bodies(parts: [ChunkDecoder; 2]) -> Option<(ChunkRequest, Vec<u8>)> {
    let [earlier, later] = order_joinable_parts(parts, |part| &part.layout)?;
    let request = earlier.layout.request.max(later.layout.request);
    let mut encoder = ChunkEncoder::new(request);
    encoder.set_preceding_header(earlier.layout.preceding_header);
    for (part, start_slot) in [(&earlier, 0), (&later, earlier.layout.get_covered_slots().end)] {
        part.visit_blocks(|slot| slot >= start_slot, |it| encoder.push_block(it.into())).ok()?;
        extend_field_roots(&mut encoder.checkpoint_field_roots, &part.checkpoint_field_roots);
    }
    Some((request, encoder.into_body()))
}
