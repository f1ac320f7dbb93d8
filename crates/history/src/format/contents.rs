//! A chunk as decoded values, from which a node builds and joins its own chunks.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_types::{BeaconBlockHeader, FieldRoots, Root, SignedBeaconBlock, Slot, TreeHash};

use super::codec::Input;
use super::row::RowBatch;
use super::{
    BlockOutline, ChunkBranch, ChunkLayout, ChunkRequest, ROWS_PER_GROUP, VerifyError, get_checked,
    require, write_roots,
};

/// A block, or its record.
pub trait ChunkRow {
    fn get_slot(&self) -> Slot;
    fn get_parent_root(&self) -> Root;
    fn compute_root(&self) -> Root;
}

impl ChunkRow for Arc<SignedBeaconBlock> {
    fn get_slot(&self) -> Slot {
        self.message.slot
    }

    fn get_parent_root(&self) -> Root {
        self.message.parent_root
    }

    fn compute_root(&self) -> Root {
        self.message.tree_hash_root()
    }
}

impl ChunkRow for BlockOutline {
    fn get_slot(&self) -> Slot {
        self.header.slot
    }

    fn get_parent_root(&self) -> Root {
        self.header.parent_root
    }

    fn compute_root(&self) -> Root {
        self.header.tree_hash_root()
    }
}

/// The unverified contents of a chunk response.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkContents<Row = Arc<SignedBeaconBlock>> {
    /// The last block before the chunk. Chunk 0 has none, nor has one that starts at a block.
    pub preceding_header: Option<BeaconBlockHeader>,
    pub blocks: Vec<Row>,
    /// One entry for each distinct checkpoint block, in slot order.
    pub checkpoint_field_roots: Vec<FieldRoots>,
    pub branch: Option<ChunkBranch>,
}

impl ChunkContents {
    pub fn decode(request: ChunkRequest, response: &[u8]) -> Result<Self, VerifyError> {
        let (body, branch) = request.split_branch(response)?;
        let mut input = Input(body);
        let layout = ChunkLayout::read(request, &mut input)?;
        let checkpoint_field_roots = layout.read_field_roots(&mut input)?;
        let (mut blocks, mut payload_hash, mut batch) =
            (Vec::new(), Root::ZERO, RowBatch::default());
        for rows in layout.iter_groups() {
            layout.read_group(rows, &mut input, &mut payload_hash, &mut batch, drop)?;
            for index in 0..batch.blocks.len() {
                blocks.push(Arc::new(batch.build_block(index)?));
            }
        }
        require(input.0.is_empty(), "the response has trailing bytes")?;
        Ok(Self {
            preceding_header: layout.preceding_header,
            blocks,
            checkpoint_field_roots,
            branch,
        })
    }

    /// Returns the chunk of `request` with the consecutive `records`. It starts at the first of them, unless
    /// that is genesis or precedes the chunk.
    pub fn from_records<'a>(
        request: ChunkRequest,
        records: impl Iterator<Item = (&'a Arc<SignedBeaconBlock>, &'a FieldRoots)>,
    ) -> Self {
        let (slots, mut contents, mut records) =
            (request.get_slots(), Self::default(), records.peekable());
        while let Some((block, field_roots)) = records.next() {
            let slot = block.message.slot;
            if slot < slots.start {
                contents.preceding_header = Some(block.message.compute_header());
            } else {
                contents.blocks.push(block.clone());
            }
            let child_slot = records.peek().map_or(slots.end, |(child, _)| child.message.slot);
            if request.iter_epoch_slots().any(|it| (slot..child_slot).contains(&it)) {
                contents.checkpoint_field_roots.push(*field_roots);
            }
        }
        contents
    }

    /// Fails for blocks that no valid chain has: the first is not the child of `preceding_header`,
    /// a bid is for another block, or the indices of a slashing do not increase.
    pub fn encode(&self) -> Result<Vec<u8>, VerifyError> {
        // The encoding does not depend on the request.
        let layout =
            self.compute_layout(ChunkRequest { index: 0, slot_count: 0, has_branch: false });
        let mut output = Vec::new();
        layout.write(&mut output);
        write_roots(&mut output, self.checkpoint_field_roots.as_flattened());
        let mut payload_hash = Root::ZERO;
        for (row, block) in self.blocks.iter().enumerate() {
            let previous_attestations = match row % ROWS_PER_GROUP {
                0 => [].as_slice(),
                _ => &get_checked(&self.blocks, row.wrapping_sub(1))?.message.body.attestations,
            };
            layout.get_row_context(row, payload_hash)?.write_row(
                &mut output,
                block,
                previous_attestations,
            )?;
            payload_hash = block.message.get_bid().payload_hash;
        }
        self.branch.iter().for_each(|branch| write_roots(&mut output, branch));
        Ok(output)
    }
}

impl<Row: ChunkRow> ChunkContents<Row> {
    /// Returns the union of two `parts` of one chunk, or `None` if slots lie between them or they are
    /// of different chains.
    pub fn join(parts: [(ChunkRequest, Self); 2]) -> Option<(ChunkRequest, Self)> {
        let mut parts =
            parts.map(|(request, contents)| (contents.compute_layout(request), contents));
        parts.sort_by_key(|(layout, _)| (layout.get_covered_slots().start, !layout.has_start()));
        let [(layout, mut contents), (later_layout, later)] = parts;
        let (slots, later_slots) = (layout.get_covered_slots(), later_layout.get_covered_slots());
        let common_slot = slots.end.min(later_slots.end).checked_sub(1)?;
        if later_slots.start > slots.end
            || layout.get_root_at(common_slot) != later_layout.get_root_at(common_slot)
        {
            return None;
        }
        contents.blocks.extend(later.blocks.into_iter().filter(|it| it.get_slot() >= slots.end));
        for field_roots in later.checkpoint_field_roots {
            if !contents.checkpoint_field_roots.contains(&field_roots) {
                contents.checkpoint_field_roots.push(field_roots);
            }
        }
        Some((layout.request.max(later_layout.request), contents))
    }

    /// Returns the layout for `request`. Only the last block is hashed; children name the others.
    pub fn compute_layout(&self, request: ChunkRequest) -> ChunkLayout {
        let blocks = self.blocks.iter();
        let mut roots = Vec::from_iter(self.preceding_header.map(|header| header.tree_hash_root()));
        roots.extend(blocks.clone().skip(roots.len()).map(Row::get_parent_root));
        roots.extend(blocks.clone().next_back().map(Row::compute_root));
        let slots = blocks.map(Row::get_slot).collect();
        ChunkLayout { request, preceding_header: self.preceding_header, slots, roots }
    }
}
