//! One bit for each chunk of a period. A pass over all of history reads these instead of the chunks' entries, and a commit
//! computes only those of the periods that it has changed.

use std::sync::OnceLock;

use cassowary_history::CHUNKS_PER_PERIOD;

use super::HistoryCoverage;
use super::manifest::{ChunkEntry, ItemState, Part, PeriodManifest};

#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkMasks {
    /// A part is served.
    pub served: u32,
    /// A served part has all 256 slots.
    pub whole: u32,
    /// Such a part has a block's record.
    pub whole_and_occupied: u32,
    /// A part has its blocks, whether it is served or not.
    pub with_blocks: u32,
    pub with_payloads: u32,
    /// No payload is stored, although a whole part includes one.
    pub lacking_payloads: u32,
    /// Records, blocks or payloads are damaged or lost.
    pub damaged: u32,
    pub unlinked_part_count: u32,
}

impl ChunkMasks {
    fn new(entries: &[ChunkEntry]) -> Self {
        let build_mask = |is_set: &dyn Fn(&ChunkEntry) -> bool| {
            entries.iter().rev().fold(0, |mask, entry| mask << 1 | u32::from(is_set(entry)))
        };
        let build_served_mask = |is_set: fn(&Part) -> bool| {
            build_mask(&|entry| entry.parts.iter().any(|part| part.is_served() && is_set(part)))
        };
        let parts = entries.iter().flat_map(|entry| &entry.parts);
        let with_payloads = build_mask(&|entry| !entry.payload_slots.is_empty());
        Self {
            served: build_served_mask(|_| true),
            whole: build_served_mask(|part| part.summary.is_whole()),
            whole_and_occupied: build_served_mask(|part| {
                part.summary.is_whole() && !part.summary.block_slots.is_empty()
            }),
            with_blocks: build_mask(&|entry| entry.parts.iter().any(Part::has_blocks)),
            with_payloads,
            lacking_payloads: !with_payloads
                & build_served_mask(|part| {
                    part.summary.is_whole() && !part.summary.included_slots.is_empty()
                }),
            damaged: build_mask(&|entry| {
                entry.has_lost_blocks
                    || !entry.damaged_payload_slots.is_empty()
                    || entry
                        .parts
                        .iter()
                        .any(|it| [it.records, it.blocks].contains(&ItemState::Damaged))
            }),
            unlinked_part_count: parts.filter(|part| !part.is_linked).count() as u32,
        }
    }
}

/// The masks of a manifest, computed on first use. Whoever edits the manifest resets them.
#[derive(Clone, Debug, Default)]
pub struct CachedMasks(OnceLock<ChunkMasks>);

impl HistoryCoverage {
    pub(super) fn get_masks(&self, period: u64) -> ChunkMasks {
        let get_masks =
            |it: &PeriodManifest| *it.masks.0.get_or_init(|| ChunkMasks::new(&it.chunks));
        self.get_manifest(period).map(get_masks).unwrap_or_default()
    }

    /// Returns whether chunk `index` is in the mask that `select_mask` returns.
    pub(super) fn is_in_mask(&self, index: u64, select_mask: fn(ChunkMasks) -> u32) -> bool {
        select_mask(self.get_masks(index / CHUNKS_PER_PERIOD)) >> (index % CHUNKS_PER_PERIOD) & 1
            == 1
    }

    /// Yields the chunks from `first_index` on that are in the mask that `select_mask` returns.
    pub(super) fn iter_mask(
        &self,
        first_index: u64,
        select_mask: fn(ChunkMasks) -> u32,
    ) -> impl Iterator<Item = u64> + '_ {
        (first_index / CHUNKS_PER_PERIOD..self.manifests.len() as u64).flat_map(move |period| {
            let start_index = period * CHUNKS_PER_PERIOD;
            let mut mask = select_mask(self.get_masks(period))
                & u32::MAX << first_index.saturating_sub(start_index);
            std::iter::from_fn(move || {
                let offset = (mask != 0).then(|| mask.trailing_zeros())?;
                mask &= mask - 1;
                Some(start_index + u64::from(offset))
            })
        })
    }
}
