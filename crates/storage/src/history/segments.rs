//! What a node stores of its share, and beyond it.

use std::collections::BTreeSet;
use std::ops::Range;

use cassowary_types::Slot;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::share::{Segment, Share, ShareRecord, get_segment};

use super::coverage::get_chunk_slots;
use super::share_policy::{Disposition, KEPT_REPLAY_SEGMENTS};
use super::{HistoryCoverage, Retention};

/// The state of a node's share at one commit.
#[derive(Clone, Debug, Default)]
pub struct ShareReport {
    /// What the node announces.
    pub record: ShareRecord,
    /// Whether the history is complete, and every recent block and every segment of the share is stored.
    pub is_complete: bool,
    pub are_records_complete: bool,
    /// The finalized segments of the share, and how many of them are stored whole.
    pub segment_count: u64,
    pub stored_segment_count: u64,
    /// The segments of which blocks or old payloads are missing, in ascending order.
    pub missing_segments: Vec<Segment>,
    /// Those of them that are so old that only their holders have what is missing.
    pub old_missing_segments: Vec<Segment>,
    /// The stored segments that `HistoryStore::prune` deletes if its caller releases them.
    pub surplus_segments: Vec<Segment>,
    /// The same for the data outside a numeric retention, which need only a promise.
    pub unretained_segments: Vec<Segment>,
    /// The slots whose data the node will keep if they are in its share, also at its disk reserve.
    pub promised_slots: Range<Slot>,
}

impl HistoryCoverage {
    pub(super) fn classify_payloads(&self, slots: Range<Slot>) -> Disposition {
        self.shares.classify_payloads(slots, self.get_anchor_slot())
    }

    pub(super) fn classify_blocks(&self, segment: Segment) -> Disposition {
        self.shares.classify_blocks(segment, self.get_anchor_slot())
    }

    /// Returns whether the payload of `slot` belongs to the shares of the network.
    pub fn is_payload_archived(&self, slot: Slot) -> bool {
        slot >= self.shares.first_archived_slot
    }

    /// Returns the segments that end before the anchor's block.
    pub(super) fn get_finalized_segments(&self) -> Range<Segment> {
        0..get_segment(self.get_anchor_slot())
    }

    pub(super) fn has_any_payload(&self, segment: Segment) -> bool {
        self.is_in_mask(segment, |masks| masks.with_payloads)
    }

    pub(super) fn has_any_block(&self, segment: Segment) -> bool {
        self.is_in_mask(segment, |masks| masks.with_blocks)
    }

    /// Returns whether all blocks of `segment` are stored, and all its included payloads that are archived. A declined segment
    /// never counts: nodes that announced it to each other would all delete it.
    fn has_segment(&self, segment: Segment) -> bool {
        let Some(part) =
            self.has_any_block(segment).then(|| self.find_start_part(segment)).flatten()
        else {
            return false;
        };
        segment < self.shares.first_declined_segment
            && u64::from(self.get_chunk_slot_count(segment)) == SLOTS_PER_CHUNK
            && self.find_undecided_slot(part).is_none()
            && !self
                .get_absent_payload_slots(part)
                .iter_slots(segment)
                .any(|slot| self.is_payload_archived(slot))
    }

    fn is_surplus(&self, segment: Segment) -> bool {
        self.has_any_block(segment) && self.classify_blocks(segment) == Disposition::Surplus
            || self.has_any_payload(segment)
                && self.classify_payloads(get_chunk_slots(segment)) == Disposition::Surplus
    }

    /// Only the blocks of `segment` show its promise, so its payloads stay without them.
    fn awaits_promise(&self, segment: Segment) -> bool {
        self.has_any_block(segment)
            && (self.classify_blocks(segment) == Disposition::AwaitingPromise
                || self.has_any_payload(segment)
                    && self.classify_payloads(get_chunk_slots(segment))
                        == Disposition::AwaitingPromise)
    }

    pub fn get_share(&self) -> Share {
        match (self.shares.block_retention, self.shares.payload_retention) {
            (Retention::All, Retention::All) => Share::ALL,
            _ => self.shares.share,
        }
    }

    /// It takes time in proportion to the length of the history.
    pub fn build_share_report(&self) -> ShareReport {
        let (policy, share, segments) =
            (&self.shares, self.get_share(), self.get_finalized_segments());
        let (own_segments, other_segments): (Vec<_>, Vec<_>) =
            segments.clone().partition(|it| share.contains(policy.seed, *it));
        let absent_segments =
            Vec::from_iter(own_segments.iter().copied().filter(|it| !self.has_segment(*it)));
        let starts = [0].into_iter().chain(absent_segments.iter().map(|it| it + 1));
        let runs = starts
            .zip(absent_segments.iter().copied().chain([segments.end]))
            .map(|(start, end)| start..end);
        // Other nodes wait for new segments before they delete them. A full node takes none of those.
        let run = match policy.is_full() {
            true => runs.max_by_key(|run| run.end - run.start),
            false => runs.filter(|run| !run.is_empty()).last(),
        };
        let run = run.unwrap_or_default();
        let first_block_segment =
            get_segment(policy.get_first_recent_block_slot(self.get_anchor_slot()));
        let first_recent_segment =
            get_segment(Retention::Auto.get_first_backfilled_slot(self.get_anchor_slot()));
        let has_old_data = |segment: &Segment| {
            *segment < first_recent_segment && self.has_any_payload(*segment)
                || self.has_any_block(*segment)
                    && (*segment + KEPT_REPLAY_SEGMENTS < first_block_segment
                        || policy.block_retention == Retention::All)
        };
        let narrow = |segment: Segment| u32::try_from(segment).unwrap_or(u32::MAX);
        let record = ShareRecord {
            seed: policy.seed,
            share,
            first_segment: narrow(run.start),
            end_segment: narrow(run.end),
            first_payload_segment: narrow(policy.first_archived_slot.div_ceil(SLOTS_PER_CHUNK)),
            is_full: policy.is_full(),
            has_all_blocks: self.has_all_chunks(),
            has_surplus: other_segments.iter().any(has_old_data),
        };
        let first_common_segment =
            get_segment(policy.get_first_served_slot(self.get_anchor_slot()));
        // A damaged payload, and one of a long retention, need holders as much as those of the share.
        let old_requests = self.iter_missing_payloads().filter(|request| {
            request.slots.iter().any(|slot| {
                get_segment(*slot) < first_recent_segment && self.is_payload_archived(*slot)
            })
        });
        let payload_requests = self.iter_missing_share_payloads().chain(old_requests);
        let mut old_missing_segments =
            BTreeSet::from_iter(payload_requests.map(|request| get_segment(request.slots[0])));
        let mut missing_segments =
            BTreeSet::from_iter(self.iter_missing_blocks().map(|request| request.index));
        old_missing_segments.extend(missing_segments.range(..first_common_segment));
        missing_segments.extend(&old_missing_segments);
        ShareReport {
            record,
            is_complete: self.is_share_complete(),
            are_records_complete: self.are_records_complete(),
            segment_count: own_segments.len() as u64,
            stored_segment_count: (own_segments.len() - absent_segments.len()) as u64,
            missing_segments: missing_segments.into_iter().collect(),
            old_missing_segments: old_missing_segments.into_iter().collect(),
            unretained_segments: segments.clone().filter(|it| self.awaits_promise(*it)).collect(),
            surplus_segments: segments.filter(|it| self.is_surplus(*it)).collect(),
            promised_slots: policy.get_promised_slots(self.get_anchor_slot()),
        }
    }
}
