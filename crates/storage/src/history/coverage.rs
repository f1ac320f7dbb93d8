//! What is stored and verified.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use cassowary_history::{AnchorData, CHUNKS_PER_PERIOD, ChunkBranch, PeriodRequest, SlotSet};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::merkle::fold_branch;
use cassowary_types::{BeaconBlockHeader, Period, Root, Slot};

use super::manifest::{
    CHUNK_COUNT, ChunkEntry, Item, ItemLocation, ItemState, Part, PeriodManifest,
};
use super::share_policy::SharePolicy;
use crate::DiskFile;

/// An immutable snapshot of what is verified and durable. Its methods read no disk.
#[derive(Clone, Debug, Default)]
pub struct HistoryCoverage {
    /// See `HistoryStore::limit_backfill`.
    pub(super) history_slots: Option<u64>,
    pub(super) shares: SharePolicy,
    /// Whether less than the reserve was free at the last measurement.
    pub(super) is_at_reserve: bool,
    pub(super) anchor: Option<Arc<AnchorData>>,
    /// By period. A manifest is copied on write.
    pub(super) manifests: Vec<Arc<PeriodManifest>>,
    /// The manifests that differ from those on disk.
    pub(super) changed_periods: BTreeSet<Period>,
    /// Data files by id. The handles keep a replaced file readable for this snapshot.
    pub(super) files: BTreeMap<u64, Arc<dyn DiskFile>>,
    version: u64,
    verified_ranges: Vec<RangeInclusive<Slot>>,
    are_records_complete: bool,
    are_blocks_complete: bool,
    is_complete: bool,
    is_share_complete: bool,
}

/// Appends `slots` to `ranges`, or extends the last range if they touch.
fn append_range(ranges: &mut Vec<RangeInclusive<Slot>>, slots: Range<Slot>) {
    match ranges.last_mut() {
        _ if slots.is_empty() => {}
        Some(last) if last.end() + 1 >= slots.start => {
            *last = *last.start()..=(slots.end - 1).max(*last.end())
        }
        _ => ranges.push(slots.start..=slots.end - 1),
    }
}

pub(super) fn get_chunk_slots(index: u64) -> Range<Slot> {
    index * SLOTS_PER_CHUNK..(index + 1) * SLOTS_PER_CHUNK
}

impl HistoryCoverage {
    pub(super) fn new(history_slots: Option<u64>, shares: SharePolicy) -> Self {
        Self { history_slots, shares, ..Self::default() }
    }

    /// Increases with each commit, and each invalidation of damaged data.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_anchor_header(&self) -> Option<BeaconBlockHeader> {
        self.anchor.as_ref().map(|anchor| anchor.header)
    }

    pub fn get_verified_ranges(&self) -> &[RangeInclusive<Slot>] {
        &self.verified_ranges
    }

    pub fn is_verified(&self, slot: Slot) -> bool {
        self.find_verified_range(slot).is_some()
    }

    fn find_verified_range(&self, slot: Slot) -> Option<&RangeInclusive<Slot>> {
        let index = self.verified_ranges.partition_point(|range| *range.end() < slot);
        self.verified_ranges.get(index).filter(|range| range.contains(&slot))
    }

    /// Returns whether there is an anchor, and no record, period record or retained payload is missing, nor
    /// any required block that this node had.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the same as `is_complete`, but ignores payloads.
    pub fn are_records_complete(&self) -> bool {
        self.are_records_complete
    }

    /// Returns whether `are_records_complete`, and every required block is stored too.
    pub fn are_blocks_complete(&self) -> bool {
        self.are_blocks_complete
    }

    /// Returns whether `is_complete` and `are_blocks_complete`, and every payload of the stored share is stored too.
    pub fn is_share_complete(&self) -> bool {
        self.is_share_complete
    }

    /// Returns whether the disk has no space for a download.
    pub fn is_at_reserve(&self) -> bool {
        self.is_at_reserve
    }

    /// Returns whether every block from genesis to the anchor is stored.
    pub fn has_all_chunks(&self) -> bool {
        let mut requests = (0..).map_while(|index| self.anchor.as_ref()?.get_chunk_request(index));
        self.anchor.is_some()
            && requests.all(|it| self.get_chunk_slot_count(it.index) >= it.slot_count)
    }

    /// Returns how many of the first slots of chunk `index` have blocks that this node can send, from 0 to 256.
    pub fn get_chunk_slot_count(&self, index: u64) -> u16 {
        let part = self.iter_block_parts_of(index).find(|part| part.summary.has_start);
        part.map_or(0, |part| part.summary.get_request().slot_count)
    }

    /// Like `get_chunk_slot_count`, for records.
    pub fn get_record_slot_count(&self, index: u64) -> u16 {
        if self.is_in_mask(index, |masks| masks.whole) {
            return SLOTS_PER_CHUNK as u16;
        } else if !self.is_in_mask(index, |masks| masks.served) {
            return 0;
        }
        self.find_start_part(index).map_or(0, |part| part.summary.get_request().slot_count)
    }

    /// Returns the request that the stored record of `period` answers.
    pub fn get_stored_period(&self, period: Period) -> Option<PeriodRequest> {
        let manifest = self.get_manifest(period)?;
        let request = PeriodRequest { period, signature_slot: manifest.signature_slot };
        manifest.record.get_location().map(|_| request)
    }

    /// Returns whether the stored record of `period` has the anchor's best update.
    pub fn has_current_period(&self, period: Period) -> bool {
        let request = self.anchor.as_ref().and_then(|anchor| anchor.get_period_request(period));
        request.is_some() && request == self.get_stored_period(period)
    }

    /// Returns the ranges in which every slot is verified and every included payload is stored. Before the
    /// slots that are backfilled, a range without a payload is left out.
    pub fn get_payload_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        let backfill_slot = self.get_first_backfilled_payload_slot();
        let (start_slot, mut ranges) = (self.get_first_unexpired_payload_slot(), Vec::new());
        for index in self.iter_mask(start_slot / SLOTS_PER_CHUNK, |masks| masks.served) {
            let is_old = get_chunk_slots(index).end <= backfill_slot;
            if is_old && self.is_in_mask(index, |masks| masks.lacking_payloads) {
                continue;
            }
            for part in self.iter_parts_of(index) {
                let slots = self.get_absent_payload_slots(part);
                if part.summary.end_slot > backfill_slot
                    || slots.is_empty()
                    || self.has_any_payload(index)
                {
                    self.append_part_ranges(&mut ranges, part, start_slot, slots);
                }
            }
        }
        ranges.retain(|range| {
            let indices = range.start() / SLOTS_PER_CHUNK..=range.end() / SLOTS_PER_CHUNK;
            let mut slots =
                indices.filter(|index| self.has_any_payload(*index)).flat_map(get_chunk_slots);
            *range.end() >= backfill_slot
                || slots.any(|slot| range.contains(&slot) && self.has_payload(slot))
        });
        ranges
    }

    pub(super) fn get_anchor_slot(&self) -> Slot {
        self.anchor.as_ref().map_or(0, |anchor| anchor.header.slot)
    }

    pub(super) fn get_manifest(&self, period: Period) -> Option<&PeriodManifest> {
        self.manifests.get(usize::try_from(period).ok()?).map(Arc::as_ref)
    }

    /// Adds empty manifests through `period`.
    pub(super) fn extend_manifests(&mut self, period: Period) {
        for period in self.manifests.len() as Period..=period {
            self.manifests.push(Arc::default());
            self.changed_periods.insert(period);
        }
    }

    pub(super) fn edit_manifest(&mut self, period: Period) -> &mut PeriodManifest {
        self.extend_manifests(period);
        self.changed_periods.insert(period);
        self.get_manifest_mut(period)
    }

    fn get_manifest_mut(&mut self, period: Period) -> &mut PeriodManifest {
        let manifest = Arc::make_mut(&mut self.manifests[period as usize]);
        manifest.masks = Default::default();
        manifest
    }

    /// Links are not stored, so the manifest does not count as changed.
    pub(super) fn set_link(&mut self, index: u64, position: usize, is_linked: bool) {
        let entries = &mut self.get_manifest_mut(index / CHUNKS_PER_PERIOD).chunks;
        entries[index as usize % CHUNK_COUNT].parts[position].is_linked = is_linked;
    }

    pub(super) fn get_entry(&self, index: u64) -> Option<&ChunkEntry> {
        Some(&self.get_manifest(index / CHUNKS_PER_PERIOD)?.chunks[index as usize % CHUNK_COUNT])
    }

    pub(super) fn edit_entry(&mut self, index: u64) -> &mut ChunkEntry {
        &mut self.edit_manifest(index / CHUNKS_PER_PERIOD).chunks[index as usize % CHUNK_COUNT]
    }

    /// Returns the parts of chunk `index`, also those from which no answer may come.
    pub(super) fn get_stored_parts(&self, index: u64) -> &[Part] {
        self.get_entry(index).map_or(&[], |entry| &entry.parts)
    }

    /// Yields the served parts of chunk `index`, without those that lie within the records of another.
    pub(super) fn iter_parts_of(&self, index: u64) -> impl Iterator<Item = &Part> {
        let parts = self.get_stored_parts(index).iter().filter(|part| part.is_served());
        parts.clone().filter(move |Part { summary, .. }| {
            let mut others = parts.clone().filter(|other| !other.has_blocks());
            !others.any(|other| other.summary.covers(summary) && !summary.covers(&other.summary))
        })
    }

    /// Yields the served parts of chunk `index` that have their blocks.
    pub(super) fn iter_block_parts_of(&self, index: u64) -> impl Iterator<Item = &Part> {
        let parts = if self.is_in_mask(index, |it| it.with_blocks) {
            self.get_stored_parts(index)
        } else {
            &[]
        };
        parts.iter().filter(|part| part.is_served() && part.has_blocks())
    }

    /// Returns the served part that has `slot` with its block.
    pub(super) fn find_block_part(&self, slot: Slot) -> Option<&Part> {
        let mut parts = self.iter_block_parts_of(slot / SLOTS_PER_CHUNK);
        parts.find(|part| part.summary.get_slots().contains(&slot))
    }

    /// Returns whether this node had blocks of chunk `index`, and has lost them.
    pub(super) fn has_damaged_blocks(&self, index: u64) -> bool {
        self.is_in_mask(index, |masks| masks.damaged)
            && self.get_entry(index).is_some_and(|entry| {
                entry.has_lost_blocks
                    || entry.parts.iter().any(|it| it.blocks == ItemState::Damaged)
            })
    }

    /// Yields the slots with a block from `first_slot` on, up to the first slot that is not verified.
    pub fn iter_block_slots(&self, first_slot: Slot) -> impl Iterator<Item = Slot> + '_ {
        self.iter_verified_slots(first_slot, |part| part.summary.block_slots)
    }

    /// Like `iter_block_slots`, for the blocks whose payload is included.
    pub fn iter_included_slots(&self, first_slot: Slot) -> impl Iterator<Item = Slot> + '_ {
        self.iter_verified_slots(first_slot, |part| self.get_included_slots(part))
    }

    fn iter_verified_slots(
        &self,
        first_slot: Slot,
        get_slots: impl Fn(&Part) -> SlotSet,
    ) -> impl Iterator<Item = Slot> {
        let slots = first_slot..self.find_verified_range(first_slot).map_or(0, |it| it.end() + 1);
        self.iter_parts(first_slot / SLOTS_PER_CHUNK)
            .take_while(move |part| part.summary.first_slot < slots.end)
            .flat_map(move |part| {
                Vec::from_iter(get_slots(part).iter_slots(part.summary.get_index()))
            })
            .filter(move |slot| slots.contains(slot))
    }

    /// Yields the served parts from chunk `first_index` on.
    pub(super) fn iter_parts(&self, first_index: u64) -> impl Iterator<Item = &Part> {
        self.iter_mask(first_index, |masks| masks.served)
            .flat_map(|index| self.iter_parts_of(index))
    }

    /// Returns the served part that has `slot`.
    pub(super) fn find_part(&self, slot: Slot) -> Option<&Part> {
        let mut parts = self.iter_parts_of(slot / SLOTS_PER_CHUNK);
        parts.find(|part| part.summary.get_slots().contains(&slot))
    }

    pub(super) fn find_start_part(&self, index: u64) -> Option<&Part> {
        self.iter_parts_of(index).find(|part| part.summary.has_start)
    }

    /// Returns the part whose first block is the child of the last block of `part`.
    pub(super) fn find_child_part(&self, part: &Part) -> Option<&Part> {
        let summary = &part.summary;
        let next = self.iter_parts(summary.end_slot / SLOTS_PER_CHUNK).find(|next| {
            next.summary.first_slot >= summary.end_slot && !next.summary.block_slots.is_empty()
        });
        next.filter(|next| next.summary.parent_root == summary.last_root)
    }

    /// Returns the root of the block roots of chunk `index`, which can be that of another chain.
    pub(super) fn get_chunk_root(&self, index: u64) -> Option<Root> {
        self.get_manifest(index / CHUNKS_PER_PERIOD)?.tree.get_chunk_root(index)
    }

    pub(super) fn set_chunk_root(&mut self, index: u64, root: Root) {
        if self.get_chunk_root(index) != Some(root) {
            self.edit_manifest(index / CHUNKS_PER_PERIOD).tree.insert(index, root, &[]);
        }
    }

    /// Returns the known branch of chunk `index`, if it leads from `root` to the anchor's summary.
    pub(super) fn find_branch(&self, index: u64, root: Root) -> Option<ChunkBranch> {
        let period = index / CHUNKS_PER_PERIOD;
        let summary_root = self.anchor.as_ref()?.get_summary(period)?.block_summary_root;
        let branch = self.get_manifest(period)?.tree.get_branch(index)?;
        (fold_branch(root, &branch, index % CHUNKS_PER_PERIOD) == summary_root).then_some(branch)
    }

    /// Returns the branch of chunk `index` in the anchor's chain.
    pub(super) fn get_branch(&self, index: u64) -> Option<ChunkBranch> {
        self.find_branch(index, self.get_chunk_root(index)?)
    }

    pub(super) fn has_payload(&self, slot: Slot) -> bool {
        self.get_entry(slot / SLOTS_PER_CHUNK).is_some_and(|it| it.payload_slots.contains(slot))
    }

    /// Returns the blocks of `part` whose child is stored and includes their payload.
    pub(super) fn get_included_slots(&self, part: &Part) -> SlotSet {
        let (summary, mut slots) = (&part.summary, part.summary.included_slots);
        if let Some(slot) = summary.get_last_block_slot()
            && let Some(child) = self.find_child_part(part)
        {
            slots.set(slot, child.summary.first_parent_payload_hash == summary.last_payload_hash);
        }
        slots
    }

    /// Returns the slot of the last block of `part`, if its child is not stored.
    pub(super) fn find_undecided_slot(&self, part: &Part) -> Option<Slot> {
        part.summary.get_last_block_slot().filter(|_| self.find_child_part(part).is_none())
    }

    pub(super) fn get_absent_payload_slots(&self, part: &Part) -> SlotSet {
        let stored_slots = self.get_entry(part.summary.get_index()).map(|it| it.payload_slots);
        self.get_included_slots(part).subtract(&stored_slots.unwrap_or_default())
    }

    /// It reads no part of a whole chunk whose last block has its child in the next chunk.
    fn collect_verified_ranges(&self) -> Vec<RangeInclusive<Slot>> {
        let mut ranges = Vec::new();
        for index in self.iter_mask(0, |masks| masks.served) {
            if self.is_in_mask(index, |masks| masks.whole)
                && self.is_in_mask(index + 1, |masks| masks.whole_and_occupied)
            {
                append_range(&mut ranges, get_chunk_slots(index));
                continue;
            }
            for part in self.iter_parts_of(index) {
                self.append_part_ranges(&mut ranges, part, 0, SlotSet::default());
            }
        }
        ranges
    }

    /// Appends the verified slots of `part` from `start_slot` on, without `excluded_slots`.
    fn append_part_ranges(
        &self,
        ranges: &mut Vec<RangeInclusive<Slot>>,
        part: &Part,
        start_slot: Slot,
        mut excluded_slots: SlotSet,
    ) {
        self.find_undecided_slot(part).inspect(|slot| excluded_slots.set(*slot, true));
        let Range { start: mut first_slot, end } = part.summary.get_slots();
        for end_slot in excluded_slots.iter_slots(part.summary.get_index()).chain([end]) {
            append_range(ranges, first_slot.max(start_slot)..end_slot.min(self.get_anchor_slot()));
            first_slot = end_slot + 1;
        }
    }

    /// Yields every stored item but the payloads, with its period.
    pub(super) fn iter_locations(&self) -> impl Iterator<Item = (Period, ItemLocation)> + '_ {
        let manifests = (0..).zip(&self.manifests);
        manifests
            .flat_map(|(period, it)| it.iter_locations().map(move |location| (period, location)))
    }

    /// Marks `item` as damaged if it is still stored at the same location, and returns whether it was.
    pub(super) fn invalidate(&mut self, item: Item) -> bool {
        match item {
            Item::Data { period, location }
                if (self.get_manifest(period))
                    .is_some_and(|it| it.iter_locations().any(|other| other == location)) =>
            {
                self.edit_manifest(period).mark_damaged(location)
            }
            Item::Payload(slot) if self.has_payload(slot) => {
                let entry = self.edit_entry(slot / SLOTS_PER_CHUNK);
                entry.payload_slots.set(slot, false);
                entry.damaged_payload_slots.set(slot, true);
            }
            _ => return false,
        }
        true
    }

    /// Returns a copy in which the derived fields are up to date.
    pub(super) fn build_snapshot(&self, version: u64) -> Arc<Self> {
        let are_records_complete = self.anchor.is_some()
            && self.iter_missing_records().next().is_none()
            && self.iter_missing_periods().next().is_none();
        let are_blocks_complete =
            are_records_complete && self.iter_missing_blocks().next().is_none();
        let is_complete = are_records_complete
            && self.iter_missing_payloads().next().is_none()
            && !self.iter_mask(0, |masks| masks.damaged).any(|index| {
                self.has_damaged_blocks(index) && self.find_missing_blocks(index).is_some()
            });
        let is_share_complete = is_complete
            && are_blocks_complete
            && !self.shares.is_full()
            && !self.shares.is_awaiting_update
            && self.iter_missing_share_payloads().next().is_none();
        let verified_ranges = self.collect_verified_ranges();
        Arc::new(Self {
            version,
            verified_ranges,
            are_records_complete,
            are_blocks_complete,
            is_complete,
            is_share_complete,
            ..self.clone()
        })
    }
}
