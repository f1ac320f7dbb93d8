//! Payloads with the caller's content, which the chain includes once each and in order.
//!
//! A bid on a branch offers the payload after the last one that the branch includes, and is recorded
//! with that index. A block's root commits to its ancestors' bids, so the count of a branch does not
//! depend on the node that supplied the blocks, or on the clock. A reorg needs no handling.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::BidParent;
use cassowary_light_client::HistoryRecord;
use cassowary_types::{ExecutionPayloadBid, Root, Slot, TreeHash};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// Payloads are kept until they are finalized. Beyond either limit, the source has to wait.
const MAX_QUEUED_BYTES: usize = 256 * 1024 * 1024;
const MAX_QUEUED_COUNT: usize = 4096;
const MAX_CACHED_BRANCH_COUNT: usize = 64;

/// What a later process needs in order to continue the same input.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub finalized_count: usize,
    /// The number of leading payloads for which a bid has been signed.
    pub offered_count: usize,
    /// The `prefix_digest` of the last of them.
    pub offered_digest: Root,
    /// The payload index of each bid whose slot is not finalized, by the bid's slot and root.
    bids: BTreeMap<Slot, BTreeMap<Root, usize>>,
}

impl Progress {
    pub fn is_consistent(&self) -> bool {
        let mut indices = self.bids.values().flat_map(BTreeMap::values);
        self.finalized_count <= self.offered_count && indices.all(|it| *it < self.offered_count)
    }

    fn find_index(&self, bid: &ExecutionPayloadBid) -> Option<usize> {
        self.bids.get(&bid.slot)?.get(&bid.tree_hash_root()).copied()
    }
}

#[derive(Clone)]
pub(super) struct QueuedPayload {
    pub content: Bytes,
    /// A hash of the input up to and including this payload.
    pub prefix_digest: Root,
}

pub(super) struct QueueState {
    pub progress: Progress,
    /// The number of changes to `progress`.
    pub version: u64,
    /// The payloads from the index `progress.finalized_count` on.
    payloads: VecDeque<QueuedPayload>,
}

impl QueueState {
    pub fn is_empty(&self) -> bool {
        self.payloads.is_empty()
    }

    fn has_space(&self) -> bool {
        self.payloads.len() < MAX_QUEUED_COUNT
            && self.payloads.iter().map(|it| it.content.len()).sum::<usize>() < MAX_QUEUED_BYTES
    }

    fn get_payload(&self, index: usize) -> Option<&QueuedPayload> {
        self.payloads.get(index.checked_sub(self.progress.finalized_count)?)
    }
}

/// The counts of the branches that one node has named most recently.
#[derive(Default)]
pub(super) struct BranchCache(VecDeque<(BidParent, usize)>);

pub(super) struct PayloadQueue {
    state: watch::Sender<QueueState>,
    /// The newest `QueueState::version` that is durable.
    saved_version: watch::Sender<u64>,
}

impl PayloadQueue {
    /// `progress` is durable, and `payloads` include all that it has offered and not finalized.
    pub fn new(progress: Progress, payloads: VecDeque<QueuedPayload>) -> Self {
        let state = watch::Sender::new(QueueState { progress, version: 0, payloads });
        Self { state, saved_version: watch::Sender::new(0) }
    }

    pub async fn wait_until(&self, condition: impl FnMut(&QueueState) -> bool) {
        // `self` holds the sender, so the channel stays open.
        _ = self.state.subscribe().wait_for(condition).await;
    }

    /// Waits for space first.
    pub async fn push_payload(&self, payload: QueuedPayload) {
        self.wait_until(QueueState::has_space).await;
        self.state.send_modify(|state| state.payloads.push_back(payload));
    }

    /// Returns the progress with its version.
    pub fn copy_progress(&self) -> (Progress, u64) {
        let state = self.state.borrow();
        (state.progress.clone(), state.version)
    }

    pub fn confirm_save(&self, version: u64) {
        self.saved_version.send_replace(version);
    }

    pub fn get_content(&self, index: usize) -> Option<Bytes> {
        Some(self.state.borrow().get_payload(index)?.content.clone())
    }

    pub fn record_bid(&self, bid: &ExecutionPayloadBid, index: usize) {
        self.state.send_if_modified(|state| {
            let Some(digest) = state.get_payload(index).map(|it| it.prefix_digest) else {
                return false;
            };
            let progress = &mut state.progress;
            if index >= progress.offered_count {
                (progress.offered_count, progress.offered_digest) = (index + 1, digest);
            }
            let slot_bids = progress.bids.entry(bid.slot).or_default();
            let is_new = slot_bids.insert(bid.tree_hash_root(), index).is_none();
            state.version += u64::from(is_new);
            is_new
        });
    }

    /// Returns the content of `bid` once the record of the bid is durable. Only a revealed payload
    /// can be included, so a later process knows every bid that it has to count.
    pub async fn release_content(&self, bid: &ExecutionPayloadBid) -> Option<Bytes> {
        let (content, version) = {
            let state = self.state.borrow();
            (state.get_payload(state.progress.find_index(bid)?)?.content.clone(), state.version)
        };
        self.saved_version.subscribe().wait_for(|saved| *saved >= version).await.ok()?;
        Some(content)
    }

    /// Returns the number of the queue's payloads on `branch`, whose block precedes `slot`. For a
    /// branch that conflicts with finality the result is arbitrary, since no bid on it can matter.
    pub async fn count_included(
        &self,
        node: &ApiClient,
        mut slot: Slot,
        branch: BidParent,
        cache: &mut BranchCache,
    ) -> Result<usize, ClientError> {
        let mut parent = branch;
        let count = loop {
            if let Some((_, count)) = cache.0.iter().find(|(cached, _)| *cached == parent) {
                break *count;
            }
            if self.state.borrow().progress.bids.range(..slot).next().is_none() {
                break 0;
            }
            let root = parent.parent_block_root;
            let block = node.get_block(BlockId::Root(root)).await?.message;
            if block.tree_hash_root() != root || block.slot >= slot {
                let cause = format!("expected a block before slot {slot} with the root {root}");
                return Err(ClientError::Malformed(cause));
            }
            let bid = block.get_bid();
            if bid.payload_hash == parent.parent_payload_hash
                && let Some(index) = self.state.borrow().progress.find_index(bid)
            {
                break index + 1;
            }
            let ExecutionPayloadBid { parent_block_root, parent_payload_hash, .. } = *bid;
            (slot, parent) = (block.slot, BidParent { parent_block_root, parent_payload_hash });
        };
        // The search does not see finalized payloads, whose bids are no longer recorded.
        let count = count.max(self.state.borrow().progress.finalized_count);
        // Only a fetched block proves that `branch` precedes the slot at which the search ended.
        if parent != branch {
            cache.0.push_front((branch, count));
            cache.0.truncate(MAX_CACHED_BRANCH_COUNT);
        }
        Ok(count)
    }

    /// Returns the slots from the oldest recorded bid to the newest one that is less than
    /// `max_count` slots after it and precedes `end_slot`.
    pub fn get_bid_slots(&self, end_slot: Slot, max_count: u64) -> Option<RangeInclusive<Slot>> {
        let bids = &self.state.borrow().progress.bids;
        let first_slot = *bids.range(..end_slot).next()?.0;
        let end_slot = end_slot.min(first_slot.saturating_add(max_count));
        Some(first_slot..=*bids.range(..end_slot).next_back()?.0)
    }

    /// Drops the bids of the slot of the verified `record`, and the payload if it includes one of
    /// them. Records must come in the order of their slots.
    pub fn apply_record(&self, record: &HistoryRecord) {
        self.state.send_if_modified(|QueueState { progress, version, payloads }| {
            let block = record.block.as_ref().filter(|_| record.payload_included == Some(true));
            if let Some(index) = block.and_then(|block| progress.find_index(&block.bid))
                && index >= progress.finalized_count
            {
                payloads.drain(..=index - progress.finalized_count);
                progress.finalized_count = index + 1;
            }
            let has_changed = progress.bids.remove(&record.slot).is_some();
            *version += u64::from(has_changed);
            has_changed
        });
    }

    pub fn get_finalized_count(&self) -> usize {
        self.state.borrow().progress.finalized_count
    }
}
