//! Payloads with the caller's content, which the chain includes once each and in order.
//!
//! Each payload names the one before it, so a branch's last payload hash decides how many of the
//! builder's payloads that branch has. A bid on it offers the next one. A reorg needs no handling.

use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::BidParent;
use cassowary_types::{ExecutionPayloadBid, Root, Slot};

/// Payloads are kept until they are finalized. Beyond either limit, the source has to wait.
const MAX_QUEUED_BYTES: usize = 256 * 1024 * 1024;
const MAX_QUEUED_COUNT: usize = 4096;

#[derive(Default)]
struct State {
    /// The contents from the index `finalized_count` on.
    contents: VecDeque<Bytes>,
    finalized_count: usize,
    /// No payload before this slot is unfinalized and this builder's.
    first_slot: Slot,
    /// By payload hash: its slot, and the number of this builder's payloads up to it.
    counts: HashMap<Root, (Slot, usize)>,
}

pub(super) struct PayloadQueue(Mutex<State>);

fn get_parent(bid: &ExecutionPayloadBid) -> BidParent {
    let ExecutionPayloadBid { parent_block_root, parent_payload_hash, .. } = *bid;
    BidParent { parent_block_root, parent_payload_hash }
}

impl PayloadQueue {
    pub fn new(first_slot: Slot) -> Self {
        Self(State { first_slot, ..State::default() }.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().contents.is_empty()
    }

    pub fn has_space(&self) -> bool {
        let contents = &self.0.lock().contents;
        contents.len() < MAX_QUEUED_COUNT
            && contents.iter().map(Bytes::len).sum::<usize>() < MAX_QUEUED_BYTES
    }

    pub fn push_content(&self, content: Bytes) {
        self.0.lock().contents.push_back(content);
    }

    pub fn get_content(&self, index: usize) -> Option<Bytes> {
        let state = self.0.lock();
        state.contents.get(index.checked_sub(state.finalized_count)?).cloned()
    }

    pub fn record_bid(&self, bid: &ExecutionPayloadBid, index: usize) {
        self.0.lock().counts.insert(bid.payload_hash, (bid.slot, index + 1));
    }

    pub fn find_bid_content(&self, bid: &ExecutionPayloadBid) -> Option<Bytes> {
        let (_, count) = *self.0.lock().counts.get(&bid.payload_hash)?;
        self.get_content(count.checked_sub(1)?)
    }

    /// Returns the number of this builder's payloads on the branch `parent`.
    pub async fn count_included(
        &self,
        node: &ApiClient,
        mut parent: BidParent,
    ) -> Result<usize, ClientError> {
        let mut newest_bid = None;
        let count = loop {
            if let Some((_, count)) = self.0.lock().counts.get(&parent.parent_payload_hash) {
                break *count;
            }
            let block = node.get_block(BlockId::Root(parent.parent_block_root)).await?.message;
            if block.slot < self.0.lock().first_slot {
                break self.0.lock().finalized_count;
            }
            if block.get_bid().payload_hash == parent.parent_payload_hash {
                newest_bid.get_or_insert(*block.get_bid());
            }
            parent = get_parent(block.get_bid());
        };
        self.0.lock().counts.extend(newest_bid.map(|bid| (bid.payload_hash, (bid.slot, count))));
        Ok(count)
    }

    /// Drops the payloads that the finalized chain of `node` includes.
    pub async fn remove_finalized(&self, node: &ApiClient) -> Result<(), ClientError> {
        let block = node.get_block(BlockId::Finalized).await?.message;
        if block.slot <= self.0.lock().first_slot {
            return Ok(());
        }
        let count = self.count_included(node, get_parent(block.get_bid())).await?;
        let state = &mut *self.0.lock();
        if count > state.finalized_count {
            state.contents.drain(..count - state.finalized_count);
            state.finalized_count = count;
            tracing::info!(finalized_count = count, "payloads were finalized");
        }
        state.first_slot = state.first_slot.max(block.slot);
        state.counts.retain(|_, (slot, _)| *slot >= block.slot);
        Ok(())
    }
}
