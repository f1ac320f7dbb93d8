//! Records bids, and settles them against proven finality. It believes no node.

use std::time::Duration;

use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{BeaconBlockHeader, ExecutionPayloadBid, Root, Slot, TreeHash};

use super::{BuilderMachine, PublishedInput, Purpose, Request, Response, UNEXPECTED_RESPONSE};
use crate::builder::Progress;
use crate::builder::jobs::ContentSummary;
use crate::builder::progress::{BidNonce, BidRecord, Position};

const RECORDS_PER_REQUEST: u64 = 64;
/// A node archives a checkpoint shortly after it has finalized it, so a failure is reported only
/// after this many attempts in succession, and then once an epoch.
pub const TOLERATED_FAILURE_COUNT: u64 = 3;

/// The progress, and how much of it is durable.
#[derive(Default)]
pub(super) struct Ledger {
    pub progress: Progress,
    /// `None` without an input, in which case nothing is saved.
    pub nonce: Option<BidNonce>,
    /// Whether the position of a branch matters.
    is_recording: bool,
    /// The number of the last save that has started. Saves count from 1.
    save_number: u64,
    /// The monotonic time at which that save started, until it has ended.
    save_start_time: Option<Duration>,
    has_unsaved_change: bool,
    /// The slot and root of the newest block that is proven final.
    finalized_block: Option<(Slot, Root)>,
    /// Every earlier slot is finalized and counted.
    first_open_slot: Slot,
}

impl Ledger {
    pub fn new(input: Option<PublishedInput>, has_max_spend: bool) -> Self {
        let Some(PublishedInput { mut progress, random_number }) = input else {
            return Self { is_recording: has_max_spend, ..Self::default() };
        };
        progress.settle_slots(0, Position::default());
        let nonce = Some(progress.add_nonce(random_number));
        Self { progress, nonce, is_recording: true, has_unsaved_change: true, ..Self::default() }
    }

    pub fn start_save(&mut self, monotonic: Duration) -> Option<Progress> {
        if self.nonce.is_none() || self.save_start_time.is_some() || !self.has_unsaved_change {
            return None;
        }
        (self.save_start_time, self.has_unsaved_change) = (Some(monotonic), false);
        self.save_number += 1;
        Some(self.progress.clone())
    }

    pub fn confirm_save(&mut self) {
        self.save_start_time = None;
    }

    /// Returns how long the running save has taken.
    pub fn get_save_duration(&self, monotonic: Duration) -> Duration {
        self.save_start_time.map_or(Duration::ZERO, |time| monotonic.saturating_sub(time))
    }

    pub fn is_durable(&self, save_number: u64) -> bool {
        self.nonce.is_none()
            || save_number + u64::from(self.save_start_time.is_some()) <= self.save_number
    }

    /// A publisher's bids need a nonce that a later process finds, and a root to prove their finality from.
    pub fn may_bid(&self) -> bool {
        self.nonce.is_none() || (self.is_durable(1) && self.finalized_block.is_some())
    }

    pub fn is_saved(&self) -> bool {
        !self.has_unsaved_change && self.save_start_time.is_none()
    }

    pub fn set_finalized_header(&mut self, header: BeaconBlockHeader) {
        if self.finalized_block.is_none_or(|(slot, _)| slot < header.slot) {
            self.finalized_block = Some((header.slot, header.tree_hash_root()));
        }
    }

    /// Returns whether `bid`, on a branch at `position`, may be used. It may not if finality has
    /// passed it, since nothing would settle it.
    pub fn record_bid(
        &mut self,
        bid: &ExecutionPayloadBid,
        position: Position,
        content: ContentSummary,
    ) -> bool {
        let (progress, start) = (&mut self.progress, position.item_count);
        if bid.slot < self.first_open_slot || start < progress.finalized_count {
            return false;
        }
        if self.is_recording {
            if content.end > progress.offered_count {
                (progress.offered_count, progress.offered_digest) = (content.end, content.digest);
            }
            let spent = position.spent.saturating_add(bid.value);
            let record =
                BidRecord { start, end: content.end, spent, save_number: self.save_number + 1 };
            progress
                .bids
                .entry(bid.slot)
                .or_default()
                .entry(bid.tree_hash_root())
                .or_insert(record);
            self.has_unsaved_change = true;
        }
        true
    }

    fn settle_slots(&mut self, end_slot: Slot, position: Position) {
        let earlier_count = self.progress.finalized_count;
        self.progress.settle_slots(end_slot, position);
        self.first_open_slot = self.first_open_slot.max(end_slot);
        self.has_unsaved_change = true;
        if self.progress.finalized_count > earlier_count {
            let finalized_count = self.progress.finalized_count;
            tracing::info!(finalized_count, "payloads were finalized");
        }
    }

    /// Without an input nothing proves finality. Old bids then count as spent, which errs by at most
    /// one bid in a period.
    pub fn expire_bids(&mut self, current_slot: Slot) {
        let end_slot = current_slot.saturating_sub(SLOTS_PER_PERIOD);
        let records = self.progress.bids.range(..end_slot).flat_map(|(_, it)| it.values());
        if let Some(spent) = records.map(|it| it.spent).max().filter(|_| self.nonce.is_none()) {
            self.settle_slots(end_slot, Position { item_count: 0, spent });
        }
    }

    /// Returns the oldest slot with a bid, and the newest one that one request covers with it, if
    /// they precede `end_slot`.
    fn find_unsettled_slots(&self, end_slot: Slot) -> Option<(Slot, Slot)> {
        let bids = &self.progress.bids;
        let first_slot = *bids.range(..end_slot).next()?.0;
        let end_slot = end_slot.min(first_slot.saturating_add(RECORDS_PER_REQUEST));
        Some((first_slot, *bids.range(..end_slot).next_back()?.0))
    }

    /// Settles the slots of the verified `records`, which are consecutive.
    fn apply_records(&mut self, records: &[HistoryRecord]) {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return };
        // A bid for an earlier slot can have been recorded since the request.
        if self.find_unsettled_slots(first.slot).is_some() {
            return;
        }
        let positions = records.iter().filter_map(|record| {
            let bid_record = self.progress.find_record(&record.block.as_ref()?.bid)?;
            Some(bid_record.get_position(record.payload_included == Some(true)))
        });
        self.settle_slots(last.slot + 1, positions.fold(Position::default(), Position::merge));
    }
}

#[derive(Default)]
pub(super) struct RecordFetch {
    is_pending: bool,
    failure_count: u64,
    /// In monotonic time.
    retry_time: Duration,
    /// The first slot and the trusted root of a request that the node has refused for good.
    gone_request: Option<(Slot, Root)>,
}

impl BuilderMachine {
    /// Settles the bids before the finalized block. Unless the node's cache has that block, this takes
    /// the history record of each bid's slot, which a node that has just joined can lack.
    pub(super) fn settle_bids(&mut self, node: usize) {
        let Some((end_slot, trusted_root)) = self.ledger.finalized_block else { return };
        let Some((first_slot, last_slot)) = self.ledger.find_unsettled_slots(end_slot) else {
            return;
        };
        let mut caches = self.nodes.iter().map(|state| &state.cache);
        if let Some(position) = caches.find_map(|cache| cache.find_position_before(trusted_root)) {
            return self.ledger.settle_slots(end_slot, position);
        }
        let fetch = &mut self.nodes[node].record_fetch;
        if !fetch.is_pending
            && fetch.retry_time <= self.time.monotonic
            && fetch.gone_request != Some((first_slot, trusted_root))
        {
            fetch.is_pending = true;
            let request =
                Request::GetRecords { first_slot, count: last_slot - first_slot + 1, trusted_root };
            self.outbox.send_request(node, request, Purpose::Records { first_slot, trusted_root });
        }
    }

    pub(super) fn handle_records(
        &mut self,
        node: usize,
        first_slot: Slot,
        trusted_root: Root,
        result: Result<Response, String>,
    ) {
        if let Ok(Response::RecordsGone(error)) = result {
            let state = &mut self.nodes[node];
            tracing::warn!(node = state.name, error, "cannot prove finality");
            let gone_request = Some((first_slot, trusted_root));
            state.record_fetch = RecordFetch { gone_request, ..RecordFetch::default() };
            return;
        }
        let result = result.and_then(|response| match response {
            Response::Records(records) if !records.is_empty() => {
                let mut slots = (first_slot..).zip(&records);
                let result = slots.try_for_each(|(slot, it)| it.verify(slot, trusted_root));
                result.map(|()| self.ledger.apply_records(&records)).map_err(|it| it.to_string())
            }
            _ => Err(UNEXPECTED_RESPONSE.into()),
        });
        let retry_time = self.time.monotonic + self.get_config().get_slot_duration();
        let state = &mut self.nodes[node];
        let failure_count = std::mem::take(&mut state.record_fetch).failure_count;
        if let Err(error) = result {
            if failure_count % SLOTS_PER_EPOCH == TOLERATED_FAILURE_COUNT {
                tracing::warn!(node = state.name, error, "cannot prove finality");
            }
            state.record_fetch = RecordFetch {
                failure_count: failure_count + 1,
                retry_time,
                ..RecordFetch::default()
            };
        }
    }
}
