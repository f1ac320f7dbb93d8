//! Records bids, and settles them against proven finality. It believes no node.

use std::time::Duration;

use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{BeaconBlockHeader, ExecutionPayloadBid, Root, Slot, TreeHash};

use super::{BuilderMachine, PublishedInput, Purpose, Request, Response, UNEXPECTED_RESPONSE};
use crate::builder::jobs::ContentSummary;
use crate::builder::progress::{BidNonce, BidRecord, Position};
use crate::builder::{DirectoryState, PayloadSigner, Progress};

const RECORDS_PER_REQUEST: u64 = 64;
/// A node archives a checkpoint shortly after it has finalized it, so a failure is reported only
/// after this many attempts in succession, and then once an epoch.
pub const TOLERATED_FAILURE_COUNT: u64 = 3;

/// The progress, and how much of it is durable.
#[derive(Default)]
pub(super) struct Ledger {
    pub progress: Progress,
    /// `None` without an input, in which case nothing is saved.
    directory: Option<DirectoryState>,
    /// Whether the position of a branch matters.
    is_recording: bool,
    /// The number of the last save that has started. Saves count from 1.
    save_number: u64,
    /// The monotonic time at which that save started, until it has ended.
    save_start_time: Option<Duration>,
    has_unsaved_change: bool,
    /// The slot and root of the newest block that is proven final.
    finalized_block: Option<(Slot, Root)>,
    /// A finalized slot that includes an unrecorded payload of the directory.
    pub unrecorded_slot: Option<Slot>,
}

impl Ledger {
    pub fn new(input: Option<PublishedInput>, has_max_spend: bool) -> Self {
        let Some(PublishedInput { mut progress, directory }) = input else {
            return Self { is_recording: has_max_spend, ..Self::default() };
        };
        progress.settle_slots(0, Position::default());
        if progress.nonce.replace(directory.nonce) != Some(directory.nonce) {
            progress.checked_slot = 0;
        }
        progress.checked_slot = progress.checked_slot.max(directory.checked_slot);
        progress.other_save_count = directory.other_save_count;
        let directory = Some(directory);
        Self {
            progress,
            directory,
            is_recording: true,
            has_unsaved_change: true,
            ..Self::default()
        }
    }

    pub fn get_nonce(&self) -> Option<BidNonce> {
        self.directory.as_ref().map(|it| it.nonce)
    }

    fn get_first_bid_slot(&self) -> Slot {
        self.progress.bids.first_key_value().map_or(Slot::MAX, |(slot, _)| *slot)
    }

    /// Returns the first slot that can include an unrecorded payload of the directory.
    fn get_first_unchecked_slot(&self) -> Slot {
        match (&self.directory, self.progress.checked_slot) {
            (None, _) => Slot::MAX,
            // The clock can have been ahead when the nonce was drawn.
            (Some(directory), 0) => directory.first_slot.min(self.get_first_bid_slot()),
            (Some(_), checked_slot) => checked_slot,
        }
    }

    /// No earlier block changes the position of a branch.
    pub fn get_first_unsettled_slot(&self) -> Slot {
        self.get_first_bid_slot().min(self.get_first_unchecked_slot())
    }

    /// Returns whether `bid` has the directory's nonce, and is of none of its other inputs.
    pub fn may_be_own(&self, bid: &ExecutionPayloadBid) -> bool {
        self.directory.as_ref().is_some_and(|directory| {
            directory.nonce.is_in_bid(bid) && !directory.other_bids.contains(&bid.tree_hash_root())
        })
    }

    /// Returns whether a process of the directory has signed `bid`, and no input has its record.
    pub fn is_unrecorded(
        &self,
        bid: &ExecutionPayloadBid,
        signature_root: Root,
        signer: &PayloadSigner,
    ) -> bool {
        bid.slot >= self.get_first_unchecked_slot()
            && self.may_be_own(bid)
            && self.progress.find_record(bid).is_none()
            && signer.has_signed_with_root(bid, signature_root)
    }

    pub fn start_save(&mut self, monotonic: Duration) -> Option<Progress> {
        if self.directory.is_none() || self.save_start_time.is_some() || !self.has_unsaved_change {
            return None;
        }
        (self.save_start_time, self.has_unsaved_change) = (Some(monotonic), false);
        self.save_number += 1;
        self.progress.save_count += 1;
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
        self.directory.is_none()
            || save_number + u64::from(self.save_start_time.is_some()) <= self.save_number
    }

    /// A publisher's bids need a stream ID that a later process finds, and a root to prove their finality from.
    pub fn may_bid(&self) -> bool {
        self.directory.is_none() || (self.is_durable(1) && self.finalized_block.is_some())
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
    /// passed it, since nothing would settle it, or if another input would count it too.
    pub fn record_bid(
        &mut self,
        bid: &ExecutionPayloadBid,
        position: Position,
        content: ContentSummary,
    ) -> bool {
        let (progress, start) = (&mut self.progress, position.item_count);
        let is_of_other_input = |it: &DirectoryState| it.other_bids.contains(&bid.tree_hash_root());
        if bid.slot < progress.checked_slot
            || start < progress.finalized_count
            || self.directory.as_ref().is_some_and(is_of_other_input)
        {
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
        if let Some(spent) = records.map(|it| it.spent).max().filter(|_| self.directory.is_none()) {
            self.settle_slots(end_slot, Position { item_count: 0, spent });
        }
    }

    /// Returns the oldest unsettled slot, and the newest one that one request covers with it, if
    /// they precede `end_slot`.
    fn find_unsettled_slots(&self, end_slot: Slot) -> Option<(Slot, Slot)> {
        let first_slot = Some(self.get_first_unsettled_slot()).filter(|it| *it < end_slot)?;
        let end_slot = end_slot.min(first_slot.saturating_add(RECORDS_PER_REQUEST));
        match self.get_first_unchecked_slot() < end_slot {
            true => Some((first_slot, end_slot - 1)),
            false => Some((first_slot, *self.progress.bids.range(..end_slot).next_back()?.0)),
        }
    }

    /// Settles the slots of the verified `records`, which are consecutive.
    fn apply_records(&mut self, records: &[HistoryRecord], signer: &PayloadSigner) {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return };
        // A bid for an earlier slot can have been recorded since the request.
        if self.find_unsettled_slots(first.slot).is_some() {
            return;
        }
        let included_records = records.iter().filter(|it| it.payload_included == Some(true));
        // The sibling of a bid in its block is its signature.
        let unrecorded_block = included_records
            .filter_map(|record| record.block.as_ref())
            .find(|block| self.is_unrecorded(&block.bid, block.bid_branch[0], signer));
        if let Some(block) = unrecorded_block {
            self.unrecorded_slot = Some(block.bid.slot);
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
    /// Settles the slots before the finalized block. Unless a node's cache has that block, this takes
    /// their history records, which a node that has just joined can lack.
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
            && self.ledger.unrecorded_slot.is_none()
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
                result
                    .map(|()| self.ledger.apply_records(&records, &self.signer))
                    .map_err(|it| it.to_string())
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
