//! Translates between the store's coverage, the announced availability and the scheduler's items.

use std::collections::BTreeMap;

use cassowary_history::HistoryAnchor;
use cassowary_history::backfill::{Claims, Inventory, Item, ItemKind, ItemSet, PAYLOAD_ITEM_SLOTS};
use cassowary_history::messages::{
    Availability, Bitmap, MAX_ANNOUNCED_PAYLOAD_RANGES, RecordAvailability,
};
use cassowary_storage::HistoryCoverage;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Slot, get_period};

/// The slots whose payloads are missing, by the index of their item.
pub(super) type MissingPayloads = BTreeMap<u64, Vec<Slot>>;

pub(super) fn list_missing(coverage: &HistoryCoverage) -> (Inventory, MissingPayloads) {
    let mut payloads = MissingPayloads::new();
    for request in coverage.get_missing_payloads() {
        let get_index = |slot: &Slot| slot / PAYLOAD_ITEM_SLOTS;
        for slots in request.slots.chunk_by(|left, right| get_index(left) == get_index(right)) {
            payloads.extend(slots.first().map(|slot| (get_index(slot), slots.to_vec())));
        }
    }
    let mut missing = Inventory::default();
    missing[ItemKind::Records] = coverage.get_missing_records().iter().map(|it| it.index).collect();
    missing[ItemKind::Chunk] = coverage.get_missing_blocks().iter().map(|it| it.index).collect();
    missing[ItemKind::Period] = coverage.get_missing_periods().iter().map(|it| it.period).collect();
    missing[ItemKind::Payloads] = payloads.keys().copied().collect();
    (missing, payloads)
}

/// Returns what a node with `coverage` announces. It holds no current version of `missing` items.
pub fn build_availability(coverage: &HistoryCoverage, missing: &Inventory) -> RecordAvailability {
    let Some(anchor_slot) = coverage.get_anchor_header().map(|header| header.slot) else {
        return Availability { is_downloading: true, ..Availability::default() }.into();
    };
    let list_chunks = |get_slot_count: fn(&HistoryCoverage, u64) -> u16| {
        let is_held = |index: &u64| {
            let slot_count = (anchor_slot + 1 - index * SLOTS_PER_CHUNK).min(SLOTS_PER_CHUNK);
            u64::from(get_slot_count(coverage, *index)) == slot_count
                && !missing[ItemKind::Records].contains(*index)
        };
        Bitmap::new(&(0..=anchor_slot / SLOTS_PER_CHUNK).filter(is_held).collect())
    };
    let is_period_held = |period: &u64| coverage.has_current_period(*period);
    let anchor_period = get_period(anchor_slot);
    let recent_periods = (anchor_period.saturating_sub(1)..=anchor_period).filter(is_period_held);
    let payload_ranges = coverage.get_payload_ranges();
    let skipped_range_count = payload_ranges.len().saturating_sub(MAX_ANNOUNCED_PAYLOAD_RANGES);
    let availability = Availability {
        anchor_slot,
        is_downloading: !missing.is_empty(),
        chunks: list_chunks(HistoryCoverage::get_chunk_slot_count),
        periods: Bitmap::new(&(0..anchor_period).filter(is_period_held).collect()),
        recent_periods: recent_periods.filter_map(|it| coverage.get_stored_period(it)).collect(),
        payload_ranges: (payload_ranges.into_iter().skip(skipped_range_count))
            .map(|range| range.into_inner())
            .collect(),
        recent_uploads: Vec::new(),
    };
    let records = list_chunks(HistoryCoverage::get_record_slot_count);
    RecordAvailability { availability, records, uploaded_records: Bitmap::default() }
}

/// Returns the items whose requests under `anchor` a peer with `availability` can answer.
pub(super) fn list_claims(
    RecordAvailability { availability, records, uploaded_records }: &RecordAvailability,
    anchor: &HistoryAnchor,
    missing_payloads: &MissingPayloads,
) -> Claims {
    let (own_slot, peer_slot) = (anchor.get_slot(), availability.anchor_slot);
    let (own_period, peer_period) = (get_period(own_slot), get_period(peer_slot));
    let chunk_end = if peer_slot >= own_slot {
        own_slot / SLOTS_PER_CHUNK + 1
    } else if peer_period == own_period {
        (peer_slot + 1) / SLOTS_PER_CHUNK
    } else {
        // The peer has no branches for the chunks of its unfinished period.
        peer_period * SLOTS_PER_PERIOD / SLOTS_PER_CHUNK
    };
    let mut claims = Inventory::default();
    claims[ItemKind::Records] = records.to_set(chunk_end);
    claims[ItemKind::Chunk] = availability.chunks.to_set(chunk_end);
    claims[ItemKind::Period] = availability.periods.to_set(own_period);
    for request in &availability.recent_periods {
        if request.period <= own_period
            && anchor.get_period_request(request.period) == Some(*request)
        {
            claims.insert(Item { kind: ItemKind::Period, index: request.period });
        }
    }
    claims[ItemKind::Payloads] =
        list_payload_claims(&availability.payload_ranges, own_slot, missing_payloads);
    let mut recent_uploads = Inventory::default();
    let bitmaps = [ItemKind::Period, ItemKind::Chunk, ItemKind::Payloads]
        .into_iter()
        .zip(&availability.recent_uploads);
    for (kind, bitmap) in bitmaps.chain([(ItemKind::Records, uploaded_records)]) {
        recent_uploads[kind] = bitmap.to_set(kind.get_item_at(own_slot).index + 1);
    }
    Claims { items: claims, recent_uploads, is_downloading: availability.is_downloading }
}

/// Returns the items before `end_slot` that one of the ascending `ranges` contains, as a whole or
/// one of their missing slots. The work is linear also if a hostile peer's ranges overlap.
fn list_payload_claims(
    ranges: &[(Slot, Slot)],
    end_slot: Slot,
    missing_payloads: &MissingPayloads,
) -> ItemSet {
    let (mut claims, mut next_slot) = (ItemSet::default(), 0);
    for (first_slot, last_slot) in ranges {
        let slots = next_slot.max(*first_slot)..end_slot.min(last_slot.saturating_add(1));
        if slots.is_empty() {
            continue;
        }
        next_slot = slots.end;
        let whole_items = slots.start.div_ceil(PAYLOAD_ITEM_SLOTS)..slots.end / PAYLOAD_ITEM_SLOTS;
        let edge_items = [slots.start, slots.end - 1].map(|slot| slot / PAYLOAD_ITEM_SLOTS);
        let is_held = |index: &u64| {
            missing_payloads.get(index).into_iter().flatten().any(|slot| slots.contains(slot))
        };
        whole_items.chain(edge_items.into_iter().filter(is_held)).for_each(|it| claims.insert(it));
    }
    claims
}
