//! What is verified, and what is still missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use cassowary_history::{
    AnchorData, CHUNKS_PER_PERIOD, ChunkRequest, PayloadRequest, PeriodRequest, SlotSet,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{BeaconBlockHeader, Period, Slot, get_period};

use super::HistoryOptions;
use super::lost_items::LostItems;
use super::manifest::{ChunkEntry, Item, PayloadEntry, PeriodManifest};
use crate::DiskFile;

/// An immutable snapshot of what is verified and durable. Its methods read no disk.
#[derive(Clone, Debug)]
pub struct HistoryCoverage {
    pub(super) options: HistoryOptions,
    pub(super) anchor: Option<Arc<AnchorData>>,
    /// Earlier anchors by slot, which hold the block roots of slots that no chunk has.
    pub(super) retained_anchors: BTreeMap<Slot, Arc<AnchorData>>,
    /// The first slot of each stored suffix of a missing chunk.
    pub(super) suffix_slots: BTreeSet<Slot>,
    /// Those of `suffix_slots` that are damaged or not linked. Backfill fetches their chunks at any age.
    pub(super) broken_suffix_slots: BTreeSet<Slot>,
    pub(super) lost_items: LostItems,
    /// By period. A manifest is copied on write, so a changed one has a new address.
    pub(super) manifests: Vec<Arc<PeriodManifest>>,
    /// The stored chunks that no proof links to `anchor`. They count as missing.
    pub(super) unlinked_indices: BTreeSet<u64>,
    /// Increases when a chunk loses its link, after which that of another chain can replace it.
    pub(super) chunk_generation: u64,
    /// Data files by id. The handles keep a replaced file readable for this snapshot.
    pub(super) files: BTreeMap<u64, Arc<dyn DiskFile>>,
    version: u64,
    verified_ranges: Vec<RangeInclusive<Slot>>,
    are_blocks_complete: bool,
    is_complete: bool,
}

/// Appends `slots` to `ranges`, or extends the last range if they are adjacent.
fn append_range(ranges: &mut Vec<RangeInclusive<Slot>>, slots: Range<Slot>) {
    match ranges.last_mut() {
        _ if slots.is_empty() => {}
        Some(last) if last.end() + 1 == slots.start => *last = *last.start()..=slots.end - 1,
        _ => ranges.push(slots.start..=slots.end - 1),
    }
}

/// Returns the period of chunk `index`, and its position in that period's manifest.
pub(super) fn split_chunk_index(index: u64) -> (Period, usize) {
    (index / CHUNKS_PER_PERIOD, (index % CHUNKS_PER_PERIOD) as usize)
}

impl HistoryCoverage {
    pub(super) fn new(options: HistoryOptions) -> Self {
        Self {
            options,
            anchor: None,
            retained_anchors: BTreeMap::new(),
            suffix_slots: BTreeSet::new(),
            broken_suffix_slots: BTreeSet::new(),
            lost_items: LostItems::default(),
            manifests: Vec::new(),
            unlinked_indices: BTreeSet::new(),
            chunk_generation: 0,
            files: BTreeMap::new(),
            version: 0,
            verified_ranges: Vec::new(),
            are_blocks_complete: false,
            is_complete: false,
        }
    }

    /// Increases with each commit, and each withdrawal of damaged data.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_anchor_header(&self) -> Option<BeaconBlockHeader> {
        self.anchor.as_ref().map(|anchor| anchor.header)
    }

    pub fn get_verified_ranges(&self) -> &[RangeInclusive<Slot>] {
        &self.verified_ranges
    }

    /// Returns whether there is an anchor, and no chunk, period record or payload is missing.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the same as `is_complete`, but ignores payloads.
    pub fn are_blocks_complete(&self) -> bool {
        self.are_blocks_complete
    }

    /// Returns whether every block from genesis to the anchor is stored.
    pub fn has_all_chunks(&self) -> bool {
        let mut requests = (0..).map_while(|index| self.anchor.as_ref()?.get_chunk_request(index));
        self.anchor.is_some()
            && requests.all(|it| self.get_chunk_slot_count(it.index) >= it.slot_count)
    }

    /// Returns how many slots of chunk `index` are stored and linked to the anchor, from 0 to 256.
    pub fn get_chunk_slot_count(&self, index: u64) -> u16 {
        self.get_chunk(index).map_or(0, |entry| entry.summary.slot_count)
    }

    /// Returns the request that the stored record of `period` answers.
    pub fn get_stored_period(&self, period: Period) -> Option<PeriodRequest> {
        Some(PeriodRequest {
            period,
            signature_slot: self.get_manifest(period)?.record?.signature_slot,
        })
    }

    /// Returns whether the stored record of `period` has the anchor's best update.
    pub fn has_current_period(&self, period: Period) -> bool {
        let request = self.anchor.as_ref().and_then(|anchor| anchor.get_period_request(period));
        request.is_some() && request == self.get_stored_period(period)
    }

    /// Returns the ranges in which every slot is verified and every included payload is stored.
    pub fn get_payload_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        let start_slot = self.get_payload_start_slot();
        let backfill_slot = self.get_payload_backfill_slot();
        let mut ranges =
            self.collect_ranges(start_slot, |entry| self.get_missing_payload_slots(entry));
        ranges.retain(|range| {
            *range.end() >= backfill_slot || range.clone().any(|slot| self.has_payload(slot))
        });
        ranges
    }

    pub fn get_missing_chunks(&self) -> Vec<ChunkRequest> {
        self.iter_missing_chunks().collect()
    }

    pub fn get_missing_periods(&self) -> Vec<PeriodRequest> {
        self.iter_missing_periods().collect()
    }

    /// Returns at most one request for each chunk. Only verified slots are listed, whatever
    /// `history_slots` is, since sync imports finalized blocks without their payloads.
    pub fn get_missing_payloads(&self) -> Vec<PayloadRequest> {
        self.iter_needed_payloads().collect()
    }

    /// Returns the number of slots in missing chunks whose payloads will be backfilled, if included.
    pub fn count_unverified_payload_slots(&self) -> u64 {
        let start_slot = self.get_payload_backfill_slot();
        let count_slots = |request: ChunkRequest| {
            let slots = request.get_slots();
            let stored_end_slot = slots.start + u64::from(self.get_chunk_slot_count(request.index));
            slots.end.saturating_sub(stored_end_slot.max(start_slot))
        };
        self.iter_missing_chunks().map(count_slots).sum()
    }

    /// With `history_slots` 0, not even the chunk and the period of the anchor are backfilled.
    fn is_backfill_enabled(&self) -> bool {
        self.options.history_slots != Some(0)
    }

    /// Returns whether backfill fetches chunk `index`. A payload or branch that a suffix lacks needs its chunk.
    pub(super) fn is_chunk_needed(&self, index: u64) -> bool {
        let slots = index * SLOTS_PER_CHUNK..(index + 1) * SLOTS_PER_CHUNK;
        self.is_chunk_in_history(index)
            || self.lost_items.chunk_indices.contains(&index)
            || self.lost_items.payload_slots.range(slots.clone()).next().is_some()
            || self.broken_suffix_slots.range(slots.clone()).next().is_some()
            || self.suffix_slots.range(slots.clone()).next().is_some()
                && get_period(slots.start) < get_period(self.get_anchor_slot())
                && self.get_branch(index).is_none()
            || self.follows_stored_payload(index)
    }

    /// Returns whether the last block before chunk `index` has a stored and retained payload, which is
    /// served only once the block's child shows that it is included.
    fn follows_stored_payload(&self, index: u64) -> bool {
        let mut earlier_chunks = (0..index).rev().map_while(|index| self.get_chunk(index));
        let last_slot =
            earlier_chunks.find_map(|it| it.summary.block_slots.get_last_slot(it.index));
        last_slot
            .is_some_and(|slot| slot >= self.get_payload_start_slot() && self.has_payload(slot))
    }

    /// Returns whether chunk `index` is within `history_slots` or stored. A stored chunk is linked and
    /// completed at any age, so that its slots are verified again after a jump of the anchor.
    pub(super) fn is_chunk_in_history(&self, index: u64) -> bool {
        self.is_backfill_enabled() && index >= self.get_start_slot() / SLOTS_PER_CHUNK
            || self.get_stored_chunk(index).is_some()
    }

    pub(super) fn iter_missing_chunks(&self) -> impl Iterator<Item = ChunkRequest> + '_ {
        (0..).map_while(|index| self.anchor.as_ref()?.get_chunk_request(index)).filter(|request| {
            self.get_chunk_slot_count(request.index) < request.slot_count
                && self.is_chunk_needed(request.index)
        })
    }

    /// Returns whether the record of `period` was lost, or the period has ended and has stored blocks.
    /// A node cannot build the record of its join's period if the best update precedes the join.
    pub(super) fn is_period_needed_at_any_age(&self, period: Period) -> bool {
        let has_blocks = self.suffix_slots.iter().any(|slot| get_period(*slot) == period)
            || self.get_manifest(period).is_some_and(|it| it.chunks.iter().any(Option::is_some));
        has_blocks && period < get_period(self.get_anchor_slot())
            || self.lost_items.periods.contains(&period)
    }

    fn iter_missing_periods(&self) -> impl Iterator<Item = PeriodRequest> + '_ {
        let first_period = get_period(self.get_start_slot());
        (0..).map_while(|period| self.anchor.as_ref()?.get_period_request(period)).filter(
            move |request| {
                let is_needed = self.is_backfill_enabled() && request.period >= first_period
                    || self.is_period_needed_at_any_age(request.period);
                is_needed && !self.has_current_period(request.period)
            },
        )
    }

    /// Yields the missing payloads from `start_slot` on.
    pub(super) fn iter_missing_payloads(
        &self,
        start_slot: Slot,
    ) -> impl Iterator<Item = PayloadRequest> + '_ {
        let retained_slots = self.get_payload_start_slot().max(start_slot)..self.get_anchor_slot();
        self.iter_chunks(retained_slots.start / SLOTS_PER_CHUNK).filter_map(move |entry| {
            let missing_slots = self.get_missing_payload_slots(entry);
            let slots =
                missing_slots.iter_slots(entry.index).filter(|slot| retained_slots.contains(slot));
            Some(PayloadRequest { slots: slots.collect() })
                .filter(|request| !request.slots.is_empty())
        })
    }

    pub(super) fn get_anchor_slot(&self) -> Slot {
        self.anchor.as_ref().map_or(0, |anchor| anchor.header.slot)
    }

    /// Returns the first slot whose block is backfilled.
    pub(super) fn get_start_slot(&self) -> Slot {
        self.get_anchor_slot().saturating_sub(self.options.history_slots.unwrap_or(u64::MAX))
    }

    /// Returns the first slot whose payload is retained.
    pub(super) fn get_payload_start_slot(&self) -> Slot {
        self.options.payload_retention.get_first_kept_slot(self.get_anchor_slot())
    }

    pub(super) fn get_payload_backfill_slot(&self) -> Slot {
        self.options.payload_retention.get_first_backfilled_slot(self.get_anchor_slot())
    }

    /// Returns whether backfill fetches the payload of `slot`, if it is included and absent.
    pub(super) fn is_payload_needed(&self, slot: Slot) -> bool {
        slot >= self.get_payload_backfill_slot() || self.lost_items.payload_slots.contains(&slot)
    }

    fn iter_needed_payloads(&self) -> impl Iterator<Item = PayloadRequest> + '_ {
        let first_lost_slot = self.lost_items.payload_slots.first().copied().unwrap_or(Slot::MAX);
        let start_slot = first_lost_slot.min(self.get_payload_backfill_slot());
        self.iter_missing_payloads(start_slot).filter_map(|mut request| {
            request.slots.retain(|slot| self.is_payload_needed(*slot));
            (!request.slots.is_empty()).then_some(request)
        })
    }

    pub(super) fn is_verified(&self, slot: Slot) -> bool {
        let index = self.verified_ranges.partition_point(|range| *range.end() < slot);
        self.verified_ranges.get(index).is_some_and(|range| range.contains(&slot))
    }

    pub(super) fn get_manifest(&self, period: Period) -> Option<&PeriodManifest> {
        self.manifests.get(usize::try_from(period).ok()?).map(Arc::as_ref)
    }

    /// Adds empty manifests through `period`.
    pub(super) fn extend_manifests(&mut self, period: Period) {
        let length = self.manifests.len().max(period as usize + 1);
        self.manifests.resize_with(length, Arc::default);
    }

    pub(super) fn edit_manifest(&mut self, period: Period) -> &mut PeriodManifest {
        self.extend_manifests(period);
        Arc::make_mut(&mut self.manifests[period as usize])
    }

    /// Returns chunk `index` even if it is not linked to the anchor. No answer may come from it.
    pub(super) fn get_stored_chunk(&self, index: u64) -> Option<&ChunkEntry> {
        let (period, position) = split_chunk_index(index);
        self.get_manifest(period)?.chunks[position].as_ref()
    }

    pub(super) fn iter_stored_chunks(&self) -> impl Iterator<Item = &ChunkEntry> {
        self.manifests.iter().flat_map(|manifest| manifest.chunks.iter().flatten())
    }

    /// Returns chunk `index` if it is stored and linked to the anchor.
    pub(super) fn get_chunk(&self, index: u64) -> Option<&ChunkEntry> {
        self.get_stored_chunk(index).filter(|_| !self.unlinked_indices.contains(&index))
    }

    /// Yields the linked chunks from `first_index` on.
    pub(super) fn iter_chunks(&self, first_index: u64) -> impl Iterator<Item = &ChunkEntry> {
        (first_index..self.manifests.len() as u64 * CHUNKS_PER_PERIOD)
            .filter_map(|index| self.get_chunk(index))
    }

    pub(super) fn get_payloads(&self, chunk_index: u64) -> PayloadEntry {
        let (period, position) = split_chunk_index(chunk_index);
        self.get_manifest(period)
            .map_or_else(PayloadEntry::default, |manifest| manifest.payloads[position])
    }

    pub(super) fn edit_payloads(&mut self, chunk_index: u64) -> &mut PayloadEntry {
        let (period, position) = split_chunk_index(chunk_index);
        &mut self.edit_manifest(period).payloads[position]
    }

    pub(super) fn has_payload(&self, slot: Slot) -> bool {
        self.get_payloads(slot / SLOTS_PER_CHUNK).slots.contains(slot)
    }

    /// Returns the stored chunk whose first block is the child of the last block of `entry`.
    pub(super) fn get_child_chunk(&self, entry: &ChunkEntry) -> Option<&ChunkEntry> {
        self.find_child_chunk(entry.index, entry.summary.block_slots.get_last_slot(entry.index)?)
    }

    /// Returns the chunk after chunk `index` whose first block is the child of that in `last_slot`.
    pub(super) fn find_child_chunk(&self, index: u64, last_slot: Slot) -> Option<&ChunkEntry> {
        let mut later_chunks = self.iter_chunks(index + 1);
        let next_chunk = later_chunks.find(|next| !next.summary.block_slots.is_empty())?;
        (next_chunk.summary.preceding_slot == last_slot).then_some(next_chunk)
    }

    /// Returns the blocks of `entry` whose child is stored and includes their payload.
    pub(super) fn get_included_slots(&self, entry: &ChunkEntry) -> SlotSet {
        let mut slots = entry.summary.included_slots;
        if let Some(child) = self.get_child_chunk(entry).map(|child| &child.summary) {
            slots.set(
                child.preceding_slot,
                child.first_parent_payload_hash == entry.summary.last_payload_hash,
            );
        }
        slots
    }

    fn get_missing_payload_slots(&self, entry: &ChunkEntry) -> SlotSet {
        self.get_included_slots(entry).subtract(&self.get_payloads(entry.index).slots)
    }

    /// Returns the verified slots from `start_slot` on, without those of `get_excluded_slots`.
    fn collect_ranges(
        &self,
        start_slot: Slot,
        get_excluded_slots: impl Fn(&ChunkEntry) -> SlotSet,
    ) -> Vec<RangeInclusive<Slot>> {
        let mut ranges = Vec::new();
        for entry in self.iter_chunks(start_slot / SLOTS_PER_CHUNK) {
            let mut excluded_slots = get_excluded_slots(entry);
            if let Some(last_slot) = entry.summary.block_slots.get_last_slot(entry.index)
                && self.get_child_chunk(entry).is_none()
            {
                excluded_slots.set(last_slot, true);
            }
            let slots = entry.get_request().get_slots();
            let mut first_slot = slots.start;
            for end_slot in excluded_slots.iter_slots(entry.index).chain([slots.end]) {
                append_range(
                    &mut ranges,
                    first_slot.max(start_slot)..end_slot.min(self.get_anchor_slot()),
                );
                first_slot = end_slot + 1;
            }
        }
        ranges
    }

    /// Removes `item` if it is still stored at the same location, and returns whether it was.
    pub(super) fn withdraw(&mut self, item: Item) -> bool {
        match item {
            Item::Chunk(index, _)
                if self.get_stored_chunk(index).is_some_and(|entry| entry.get_item() == item) =>
            {
                let (period, position) = split_chunk_index(index);
                self.edit_manifest(period).chunks[position] = None;
                self.unlinked_indices.remove(&index);
                self.lost_items.chunk_indices.insert(index);
            }
            Item::Period(period, location)
                if self
                    .get_manifest(period)
                    .and_then(|manifest| manifest.record)
                    .is_some_and(|entry| entry.location == location) =>
            {
                self.edit_manifest(period).record = None;
                self.lost_items.periods.insert(period);
            }
            Item::Payload(slot) if self.has_payload(slot) => {
                self.edit_payloads(slot / SLOTS_PER_CHUNK).slots.set(slot, false);
                self.lost_items.payload_slots.insert(slot);
            }
            _ => return false,
        }
        true
    }

    /// Returns a copy in which the derived fields are up to date.
    pub(super) fn build_snapshot(&self, version: u64) -> Arc<Self> {
        let are_blocks_complete = self.anchor.is_some()
            && self.iter_missing_chunks().next().is_none()
            && self.iter_missing_periods().next().is_none();
        let is_complete = are_blocks_complete && self.iter_needed_payloads().next().is_none();
        let verified_ranges = self.collect_ranges(0, |_| SlotSet::default());
        Arc::new(Self {
            version,
            verified_ranges,
            are_blocks_complete,
            is_complete,
            ..self.clone()
        })
    }
}
