//! Payloads with the caller's content, which the chain includes once each and in order.
//!
//! A bid on a branch offers the payload after the last one that the branch includes, and is recorded
//! with that index. A block's root commits to its ancestors' bids, so the count of a branch does not
//! depend on the node that supplied the blocks, or on the clock. A reorg needs no handling.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::BidParent;
use cassowary_light_client::HistoryRecord;
use cassowary_types::{ExecutionPayloadBid, Root, Slot, TreeHash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// Payloads are kept until they are finalized. Beyond either limit, the source has to wait.
const MAX_QUEUED_BYTES: usize = 256 * 1024 * 1024;
const MAX_QUEUED_COUNT: usize = 4096;
const MAX_CACHED_BRANCH_COUNT: usize = 64;
/// A newly finalized block is at most four epochs old.
const MAX_CACHED_BLOCK_COUNT: usize = 512;

/// What a later process needs in order to continue the same input.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// A network that is launched again from the same genesis state differs only in this.
    pub genesis_time: u64,
    pub finalized_count: usize,
    /// The number of leading payloads for which a bid has been signed.
    pub offered_count: usize,
    /// The `prefix_digest` of the last of them.
    pub offered_digest: Root,
    /// The payload index of each bid whose slot is not finalized, by the bid's slot and root.
    bids: BTreeMap<Slot, BTreeMap<Root, usize>>,
}

impl Progress {
    pub fn new(genesis_time: u64) -> Self {
        Self { genesis_time, ..Self::default() }
    }

    pub fn is_consistent(&self) -> bool {
        let mut indices = self.bids.values().flat_map(BTreeMap::values);
        self.finalized_count <= self.offered_count && indices.all(|it| *it < self.offered_count)
    }

    pub fn into_bid_roots(self) -> impl Iterator<Item = Root> {
        self.bids.into_values().flat_map(BTreeMap::into_keys)
    }

    /// A bid for a finalized payload is on a dead branch, whatever its slot. Settling it would need
    /// a node that still has that slot.
    fn remove_obsolete_bids(&mut self) {
        self.bids.retain(|_, slot_bids| {
            slot_bids.retain(|_, index| *index >= self.finalized_count);
            !slot_bids.is_empty()
        });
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
    /// Every earlier slot is finalized and counted.
    first_open_slot: Slot,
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

    /// Drops the bids before `end_slot`, and the first `count` payloads, which the finalized chain
    /// includes. Returns whether the progress has changed.
    fn settle_slots(&mut self, end_slot: Slot, count: usize) -> bool {
        let progress = &mut self.progress;
        let new_count = count.saturating_sub(progress.finalized_count);
        let has_changed = new_count > 0 || progress.bids.range(..end_slot).next().is_some();
        self.payloads.drain(..new_count);
        progress.finalized_count += new_count;
        if new_count > 0 {
            tracing::info!(finalized_count = count, "payloads were finalized");
        }
        progress.bids = progress.bids.split_off(&end_slot);
        progress.remove_obsolete_bids();
        self.first_open_slot = self.first_open_slot.max(end_slot);
        self.version += u64::from(has_changed);
        has_changed
    }
}

/// The newest counts that the blocks of one node have proven.
#[derive(Default)]
pub(super) struct BranchCache {
    branches: Mutex<VecDeque<(BidParent, usize)>>,
    /// The count of the branch that each block extends, by the block's root.
    blocks: Mutex<VecDeque<(Root, usize)>>,
}

fn find_count<Key: PartialEq>(entries: &Mutex<VecDeque<(Key, usize)>>, key: Key) -> Option<usize> {
    entries.lock().iter().find(|(cached, _)| *cached == key).map(|(_, count)| *count)
}

fn insert_count<Key>(entries: &Mutex<VecDeque<(Key, usize)>>, entry: (Key, usize), limit: usize) {
    let mut entries = entries.lock();
    entries.push_front(entry);
    entries.truncate(limit);
}

impl BranchCache {
    pub fn find_count_before(&self, block_root: Root) -> Option<usize> {
        find_count(&self.blocks, block_root)
    }
}

pub(super) struct PayloadQueue {
    state: watch::Sender<QueueState>,
    /// The newest `QueueState::version` that is durable.
    saved_version: watch::Sender<u64>,
    /// The roots of the bids that other unfinished inputs count.
    reserved_bids: HashSet<Root>,
}

impl PayloadQueue {
    /// `progress` is durable, and `payloads` include all that it has offered and not finalized.
    pub fn new(
        mut progress: Progress,
        payloads: VecDeque<QueuedPayload>,
        reserved_bids: HashSet<Root>,
    ) -> Self {
        progress.remove_obsolete_bids();
        let state = QueueState { progress, version: 0, payloads, first_open_slot: 0 };
        Self {
            state: watch::Sender::new(state),
            saved_version: watch::Sender::new(0),
            reserved_bids,
        }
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

    /// Returns whether `bid` may be submitted. Equal contents can yield equal bids, so it may not if
    /// another input or a settled slot can have counted it.
    pub fn record_bid(&self, bid: &ExecutionPayloadBid, index: usize) -> bool {
        let root = bid.tree_hash_root();
        self.state.send_if_modified(|state| {
            let is_usable =
                bid.slot >= state.first_open_slot && !self.reserved_bids.contains(&root);
            let payload = state.get_payload(index).filter(|_| is_usable);
            let Some(digest) = payload.map(|it| it.prefix_digest) else { return false };
            let progress = &mut state.progress;
            if index >= progress.offered_count {
                (progress.offered_count, progress.offered_digest) = (index + 1, digest);
            }
            let slot_bids = progress.bids.entry(bid.slot).or_default();
            let is_new = slot_bids.insert(root, index).is_none();
            state.version += u64::from(is_new);
            true
        })
    }

    pub fn has_bid(&self, slot: Slot) -> bool {
        self.state.borrow().progress.bids.contains_key(&slot)
    }

    pub fn find_index(&self, bid: &ExecutionPayloadBid) -> Option<usize> {
        self.state.borrow().progress.find_index(bid)
    }

    /// Returns the content of `bid` once the record of the bid is durable. Only a revealed payload
    /// can be included, so a later process knows every bid that it has to count.
    pub async fn release_content(&self, bid: &ExecutionPayloadBid) -> Option<Bytes> {
        let content = self.get_content(self.find_index(bid)?)?;
        self.wait_for_save().await;
        Some(content)
    }

    /// Waits until every bid that has been recorded so far is durable.
    pub async fn wait_for_save(&self) {
        let version = self.state.borrow().version;
        // `self` holds the sender, so the channel stays open.
        _ = self.saved_version.subscribe().wait_for(|saved| *saved >= version).await;
    }

    /// Returns the number of the queue's payloads on `branch`, whose block precedes `slot`. For a
    /// branch that conflicts with finality the result is arbitrary, since no bid on it can matter.
    pub async fn count_included(
        &self,
        node: &ApiClient,
        mut slot: Slot,
        branch: BidParent,
        cache: &BranchCache,
    ) -> Result<usize, ClientError> {
        let (mut parent, mut passed_roots) = (branch, Vec::new());
        let count = loop {
            if let Some(count) = find_count(&cache.branches, parent) {
                break count;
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
                insert_count(&cache.blocks, (root, index), MAX_CACHED_BLOCK_COUNT);
                break index + 1;
            }
            passed_roots.push(root);
            let ExecutionPayloadBid { parent_block_root, parent_payload_hash, .. } = *bid;
            (slot, parent) = (block.slot, BidParent { parent_block_root, parent_payload_hash });
        };
        // The search does not see finalized payloads, whose bids are no longer recorded.
        let count = count.max(self.state.borrow().progress.finalized_count);
        // Only a fetched block proves that `branch` precedes the slot at which the search ended.
        if parent != branch {
            insert_count(&cache.branches, (branch, count), MAX_CACHED_BRANCH_COUNT);
        }
        for root in passed_roots.into_iter().rev() {
            insert_count(&cache.blocks, (root, count), MAX_CACHED_BLOCK_COUNT);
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

    /// Settles the slots of the verified `records`, which are consecutive and begin no later than
    /// the oldest bid.
    pub fn apply_records(&self, records: &[HistoryRecord]) {
        let Some(last_record) = records.last() else { return };
        let included = records.iter().filter(|record| record.payload_included == Some(true));
        let blocks = included.filter_map(|record| record.block.as_ref());
        let index = blocks.filter_map(|it| self.state.borrow().progress.find_index(&it.bid)).max();
        self.settle_slots(last_record.slot + 1, index.map_or(0, |index| index + 1));
    }

    /// Takes it as proven that the finalized chain includes `count` payloads, or those that are
    /// already counted, before `end_slot`.
    pub fn settle_slots(&self, end_slot: Slot, count: usize) {
        self.state.send_if_modified(|state| state.settle_slots(end_slot, count));
    }
}
