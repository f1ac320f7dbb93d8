//! A chunk as decoded values. A node joins its records in this form.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_types::{BeaconBlockHeader, FieldRoots, Root, SignedBeaconBlock, Slot, TreeHash};

use super::{
    BlockOutline, ChunkBranch, ChunkDecoder, ChunkEncoder, ChunkLayout, ChunkRequest, VerifyError,
    write_roots,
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
        let (decoder, mut blocks) = (ChunkDecoder::new(request, body)?, Vec::new());
        decoder.visit_blocks(
            |_| true,
            |block| {
                blocks.push(Arc::new(block));
                Ok(())
            },
        )?;
        Ok(Self {
            preceding_header: decoder.layout.preceding_header,
            blocks,
            checkpoint_field_roots: decoder.checkpoint_field_roots,
            branch,
        })
    }

    /// Fails for blocks that no valid chain has.
    pub fn encode(&self) -> Result<Vec<u8>, VerifyError> {
        // The encoding does not depend on the request.
        let mut encoder =
            ChunkEncoder::new(ChunkRequest { index: 0, slot_count: 0, has_branch: false });
        encoder.set_preceding_header(self.preceding_header);
        encoder.checkpoint_field_roots.clone_from(&self.checkpoint_field_roots);
        self.blocks.iter().try_for_each(|block| encoder.push_block(block.clone()))?;
        let mut output = encoder.into_body();
        self.branch.iter().for_each(|branch| write_roots(&mut output, branch));
        Ok(output)
    }
}

/// Returns two `parts` of one chunk with the earlier one first, or `None` if slots lie between them or they are
/// of different chains.
pub(super) fn order_joinable_parts<Part>(
    mut parts: [Part; 2],
    get_layout: impl Fn(&Part) -> &ChunkLayout,
) -> Option<[Part; 2]> {
    parts.sort_by_key(|it| (get_layout(it).get_covered_slots().start, !get_layout(it).has_start()));
    let [layout, later_layout] = parts.each_ref().map(get_layout);
    let (slots, later_slots) = (layout.get_covered_slots(), later_layout.get_covered_slots());
    let common_slot = slots.end.min(later_slots.end).checked_sub(1)?;
    (later_slots.start <= slots.end
        && layout.get_root_at(common_slot) == later_layout.get_root_at(common_slot))
    .then_some(parts)
}

/// Appends those of `later_field_roots` that `field_roots` lacks.
pub(super) fn extend_field_roots(
    field_roots: &mut Vec<FieldRoots>,
    later_field_roots: &[FieldRoots],
) {
    for roots in later_field_roots {
        if !field_roots.contains(roots) {
            field_roots.push(*roots);
        }
    }
}

impl<Row: ChunkRow> ChunkContents<Row> {
    /// Returns the union of two `parts` of one chunk, or `None` if slots lie between them or they are
    /// of different chains.
    pub fn join(parts: [(ChunkRequest, Self); 2]) -> Option<(ChunkRequest, Self)> {
        let parts = parts.map(|(request, contents)| (contents.compute_layout(request), contents));
        let [(layout, mut contents), (later_layout, later)] =
            order_joinable_parts(parts, |(layout, _)| layout)?;
        let end_slot = layout.get_covered_slots().end;
        contents.blocks.extend(later.blocks.into_iter().filter(|it| it.get_slot() >= end_slot));
        extend_field_roots(&mut contents.checkpoint_field_roots, &later.checkpoint_field_roots);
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
