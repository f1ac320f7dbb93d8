//! The files of format version 2 that version 3 replaces.

use std::sync::Arc;

use cassowary_history::SlotSet;
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK};
use cassowary_types::{Decode, Period, Root, SignedBeaconBlock, Slot, get_period};
use ssz_derive::Decode;

use crate::frame::extent::Extent;
use crate::history::manifest::PeriodTree;
use crate::history::metadata::{COPY_COUNT, Metadata};
use crate::{Disk, StorageError};

pub const MANIFEST_FILE: &str = "manifest";
pub const LOST_ITEMS_FILE: &str = "lost-items";
pub const RETAINED_ANCHOR_PREFIX: &str = "retained-anchor-";
pub const SUFFIX_PREFIX: &str = "chunk-suffix-";
/// Each period has two copies of this size, one after the other.
const MANIFEST_COPY_BYTES: u64 = 12 * 1024;

/// The id of a data file, and the extent in it.
type ItemLocation = (u64, Extent);

#[derive(Decode)]
pub struct Manifest {
    pub tree: PeriodTree,
    pub record: Option<PeriodEntry>,
    pub chunks: Vec<Option<ChunkEntry>>,
    /// By chunk: the slots of the stored payloads, and the length of their file.
    pub payloads: Vec<(SlotSet, u64)>,
}

#[derive(Clone, Copy, Decode)]
pub struct PeriodEntry {
    pub location: ItemLocation,
    pub signature_slot: Slot,
}

#[derive(Decode)]
pub struct ChunkEntry {
    pub index: u64,
    pub location: ItemLocation,
    pub body_length: u32,
    pub summary: ChunkSummary,
}

/// The migration computes the other fields again.
#[derive(Decode)]
pub struct ChunkSummary {
    pub slot_count: u16,
    _derived_fields: (SlotSet, SlotSet, Slot, Root, Root),
    _checkpoint_prefixes: Vec<u64>,
}

#[derive(Decode)]
pub struct SuffixRecord {
    pub block: Arc<SignedBeaconBlock>,
    pub field_roots: Vec<Root>,
}

#[derive(Default, Decode)]
pub struct LostItems {
    pub chunk_indices: Vec<u64>,
    pub periods: Vec<Period>,
    pub payload_slots: Vec<Slot>,
}

/// Returns the manifest of each period, or `None` if it is lost. Releases up to 0.4.0 wrote none for a
/// period of which they knew nothing, but always one for the chunk before that of `anchor_slot`.
pub fn read_manifests(
    disk: &dyn Disk,
    metadata: Metadata,
    anchor_slot: Slot,
) -> Result<Vec<Option<Manifest>>, StorageError> {
    let file = disk.open_file(MANIFEST_FILE)?;
    let (length, period_bytes) = (file.get_length()?, COPY_COUNT as u64 * MANIFEST_COPY_BYTES);
    let written_count = length.div_ceil(period_bytes).min(MAX_PERIOD_COUNT as u64);
    let is_truncated =
        written_count <= get_period(anchor_slot.saturating_sub(SLOTS_PER_CHUNK)) && anchor_slot > 0;
    let mut manifests = Vec::new();
    for period in 0..written_count.max(get_period(anchor_slot) + 1) {
        let (mut records, mut is_blank) = (Vec::new(), true);
        for offset in [0, MANIFEST_COPY_BYTES].map(|offset| period * period_bytes + offset) {
            let mut start = [0; 8];
            is_blank &= offset >= length && !is_truncated
                || file.try_read_at(offset, &mut start)? && start == [0; 8];
            records.extend(metadata.read_record(&*file, offset)?);
        }
        let newest = records.into_iter().max_by_key(|record| record.sequence);
        let manifest = newest.and_then(|record| Manifest::from_ssz_bytes(&record.body).ok());
        manifests.push(manifest.or(is_blank.then(|| Manifest {
            tree: PeriodTree::default(),
            record: None,
            chunks: Vec::new(),
            payloads: Vec::new(),
        })));
    }
    Ok(manifests)
}
