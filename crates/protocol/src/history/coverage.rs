//! Translates between the store's coverage, announcements and the download's items.

use std::collections::BTreeMap;

use cassowary_history::announcement::{Announcement, RangeSet};
use cassowary_history::backfill::{
    Inventory, Item, ItemKind, ItemSet, PAYLOAD_ITEM_SLOTS, PeerInventory,
};
use cassowary_history::{HistoryAnchor, PayloadRequest};
use cassowary_storage::HistoryCoverage;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Slot, get_period};

/// The slots whose payloads are missing, by the index of their item.
pub(super) type MissingPayloads = BTreeMap<u64, Vec<Slot>>;

#[derive(Default)]
pub(super) struct MissingItems {
    /// Records, period records and retained payloads.
    pub urgent: Inventory,
    /// Blocks, and the payloads of the node's share.
    pub deferred: Inventory,
    pub payloads: MissingPayloads,
    pub urgent_payload_count: u64,
}

impl MissingItems {
    pub fn new(coverage: &HistoryCoverage) -> Self {
        let mut missing = Self::default();
        let (records, blocks) = (coverage.get_missing_records(), coverage.get_missing_blocks());
        missing.urgent[ItemKind::Records] = records.iter().map(|it| it.index).collect();
        missing.urgent[ItemKind::Period] =
            coverage.get_missing_periods().iter().map(|it| it.period).collect();
        missing.urgent[ItemKind::Payloads] = missing.add_payloads(coverage.get_missing_payloads());
        missing.urgent_payload_count = missing.payloads.values().map(|it| it.len() as u64).sum();
        missing.deferred[ItemKind::Blocks] = blocks.iter().map(|it| it.index).collect();
        missing.deferred[ItemKind::Payloads] =
            missing.add_payloads(coverage.get_missing_share_payloads());
        missing
    }

    /// Returns the items of `requests`.
    fn add_payloads(&mut self, requests: Vec<PayloadRequest>) -> ItemSet {
        let mut items = ItemSet::default();
        for slot in requests.into_iter().flat_map(|request| request.slots) {
            let slots = self.payloads.entry(slot / PAYLOAD_ITEM_SLOTS).or_default();
            if let Err(position) = slots.binary_search(&slot) {
                slots.insert(position, slot);
            }
            items.insert(slot / PAYLOAD_ITEM_SLOTS);
        }
        items
    }

    pub fn has_payload(&self, slot: Slot) -> bool {
        self.payloads.get(&(slot / PAYLOAD_ITEM_SLOTS)).is_some_and(|slots| slots.contains(&slot))
    }
}

/// Returns what a node with `coverage` announces. It holds no current version of the `missing` items.
pub fn build_announcement(coverage: &HistoryCoverage, missing: &Inventory) -> Announcement {
    let Some(anchor_slot) = coverage.get_anchor_header().map(|header| header.slot) else {
        return Announcement { is_downloading: true, ..Announcement::default() };
    };
    let list_chunks = |get_slot_count: fn(&HistoryCoverage, u64) -> u16| {
        let is_held = |index: &u64| {
            let slot_count = (anchor_slot + 1 - index * SLOTS_PER_CHUNK).min(SLOTS_PER_CHUNK);
            u64::from(get_slot_count(coverage, *index)) == slot_count
                && !missing[ItemKind::Records].contains(*index)
        };
        RangeSet::from_indices((0..=anchor_slot / SLOTS_PER_CHUNK).filter(is_held))
    };
    let is_period_held = |period: &u64| coverage.has_current_period(*period);
    let anchor_period = get_period(anchor_slot);
    let recent_periods = (anchor_period.saturating_sub(1)..=anchor_period).filter(is_period_held);
    let payload_ranges = coverage.get_payload_ranges().into_iter();
    Announcement {
        anchor_slot,
        is_downloading: !missing.is_empty(),
        recent_periods: recent_periods.filter_map(|it| coverage.get_stored_period(it)).collect(),
        stored: [
            RangeSet::from_indices((0..anchor_period).filter(is_period_held)),
            list_chunks(HistoryCoverage::get_record_slot_count),
            RangeSet::from_ranges(payload_ranges.map(|range| *range.start()..range.end() + 1)),
            list_chunks(HistoryCoverage::get_chunk_slot_count),
        ],
        uploaded: Default::default(),
    }
}

/// Returns the items whose requests under `anchor` a peer with `announcement` can answer.
pub(super) fn list_peer_inventory(
    announcement: &Announcement,
    anchor: &HistoryAnchor,
    missing_payloads: &MissingPayloads,
) -> PeerInventory {
    let (own_slot, peer_slot) = (anchor.get_slot(), announcement.anchor_slot);
    let (own_period, peer_period) = (get_period(own_slot), get_period(peer_slot));
    let chunk_end = if peer_slot >= own_slot {
        own_slot / SLOTS_PER_CHUNK + 1
    } else if peer_period == own_period {
        (peer_slot + 1) / SLOTS_PER_CHUNK
    } else {
        // The peer has no branches for the chunks of its unfinished period.
        peer_period * SLOTS_PER_PERIOD / SLOTS_PER_CHUNK
    };
    let mut claims =
        PeerInventory { is_downloading: announcement.is_downloading, ..PeerInventory::default() };
    let [periods, records, payloads, blocks] = &announcement.stored;
    claims.items[ItemKind::Records] = records.to_set(chunk_end);
    claims.items[ItemKind::Blocks] = blocks.to_set(chunk_end);
    claims.items[ItemKind::Period] = periods.to_set(own_period);
    for request in &announcement.recent_periods {
        if request.period <= own_period
            && anchor.get_period_request(request.period) == Some(*request)
        {
            claims.items.insert(Item { kind: ItemKind::Period, index: request.period });
        }
    }
    claims.items[ItemKind::Payloads] = list_payload_claims(payloads, own_slot, missing_payloads);
    for (kind, uploaded) in ItemKind::HISTORY.into_iter().zip(&announcement.uploaded) {
        claims.recent_uploads[kind] = uploaded.to_set(kind.get_item_at(own_slot).index + 1);
    }
    claims
}

/// Returns the items before `end_slot` that `stored` contains, as a whole or one of their missing slots.
fn list_payload_claims(
    stored: &RangeSet,
    end_slot: Slot,
    missing_payloads: &MissingPayloads,
) -> ItemSet {
    let mut claims = ItemSet::default();
    for range in stored.iter_ranges().take_while(|range| range.start < end_slot) {
        let slots = range.start..end_slot.min(range.end);
        claims
            .insert_range(slots.start.div_ceil(PAYLOAD_ITEM_SLOTS)..slots.end / PAYLOAD_ITEM_SLOTS);
        let edge_items = [slots.start, slots.end - 1].map(|slot| slot / PAYLOAD_ITEM_SLOTS);
        let is_held = |index: &u64| {
            missing_payloads.get(index).into_iter().flatten().any(|slot| slots.contains(slot))
        };
        edge_items.into_iter().filter(is_held).for_each(|index| claims.insert(index));
    }
    claims
}
