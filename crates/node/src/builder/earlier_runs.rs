//! Searches the chain for an input that a run with another state directory has begun, since a lost
//! directory looks like a new one. It believes no node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_light_client::{HistoryRecord, PackedHeader};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::merkle::merkleize;
use cassowary_types::{
    BeaconBlockHeader, ExecutionPayload, ExecutionPayloadBid, Root, Slot, TreeHash, VariableList,
    read_system_time,
};
use futures::FutureExt;
use futures::future::select_ok;
use tokio::sync::watch;
use tokio::time::Instant;

use super::finality::PROGRESS_TIMEOUT;
use super::machine::TOLERATED_FAILURE_COUNT;
use super::{BidMatcher, DirectoryState, PayloadSigner};

const RECORDS_PER_REQUEST: u64 = 256;
const LOG_INTERVAL_SLOTS: u64 = 256 * RECORDS_PER_REQUEST;
/// The search ends after this many rounds in which the nodes supply a block, but not its payload.
const MAX_PAYLOAD_ROUNDS: u64 = 4 * SLOTS_PER_EPOCH;

/// The newest headers that the publisher has proven.
#[derive(Clone, Copy, Default)]
pub(super) struct ProvenHeaders {
    pub finalized: BeaconBlockHeader,
    pub attested: BeaconBlockHeader,
}

/// How the first payload of the input shows.
pub(super) enum InputStart {
    /// The root of its `transactions`.
    Single(Root),
    /// The first piece of its stream.
    Packed(Bytes),
    /// Any payload of the key matches.
    Any,
}

impl InputStart {
    /// `first_item` fits a payload.
    pub fn new(first_item: Bytes, is_packed: bool) -> Self {
        if is_packed {
            return Self::Packed(first_item);
        }
        let transactions = VariableList::new(first_item.into()).unwrap_or_default();
        let payload = ExecutionPayload { transactions, ..Default::default() };
        Self::Single(payload.transactions.tree_hash_root())
    }
}

pub(super) enum SearchResult {
    /// The slot that includes the input's first payload.
    Found(Slot),
    /// The slot of a payload of the key that no node supplies.
    Unavailable(Slot),
    /// The slots from the key's first payload to its last, among the searched ones.
    Absent(Range<Slot>),
}

pub(super) struct Search {
    signer: Arc<PayloadSigner>,
    own_bids: BidMatcher,
    /// The directory's records and nonce account for its own payloads.
    directory: DirectoryState,
    nodes: Vec<ApiClient>,
    input_start: InputStart,
    /// The slots that are left.
    slots: Range<Slot>,
    payload_slots: Option<Range<Slot>>,
    /// By slot, the number of rounds in which no node has supplied the payload.
    payload_failure_counts: BTreeMap<Slot, u64>,
}

fn require_proof(is_proven: bool, subject: &str) -> Result<(), ClientError> {
    let create_error = || ClientError::Malformed(format!("it does not prove {subject}"));
    is_proven.then_some(()).ok_or_else(create_error)
}

impl Search {
    pub fn new(
        signer: Arc<PayloadSigner>,
        directory: DirectoryState,
        nodes: &[ApiClient],
        input_start: InputStart,
        slots: Range<Slot>,
    ) -> Self {
        let nodes = nodes.iter().map(|it| it.clone().with_progress_timeout(PROGRESS_TIMEOUT));
        let (nodes, own_bids) = (nodes.collect(), BidMatcher::new(signer.clone()));
        Self {
            signer,
            own_bids,
            directory,
            nodes,
            input_start,
            slots,
            payload_slots: None,
            payload_failure_counts: BTreeMap::new(),
        }
    }

    /// Ends at the end of the slots, or with an attested block that is later than this call.
    pub async fn find_input(mut self, mut headers: watch::Receiver<ProvenHeaders>) -> SearchResult {
        let (signer, start_time, mut failure_count) = (self.signer.clone(), Instant::now(), 0);
        loop {
            // The clock can be corrected meanwhile.
            let start_slot =
                signer.config.get_slot_at(read_system_time().saturating_sub(start_time.elapsed()));
            let ProvenHeaders { finalized, attested } = *headers.borrow_and_update();
            let result =
                if self.slots.is_empty() || self.slots.start > start_slot.max(attested.slot) {
                    return SearchResult::Absent(self.payload_slots.unwrap_or_default());
                } else if self.slots.start < finalized.slot {
                    self.search_records(finalized).await
                } else if attested.slot >= self.slots.end.min(start_slot + 1) {
                    self.search_blocks(attested).await
                } else {
                    // The sender is dropped only after this future.
                    _ = headers.changed().await;
                    continue;
                };
            match result {
                Ok(Some(result)) => return result,
                Ok(None) => failure_count = 0,
                Err(error) => {
                    if failure_count % SLOTS_PER_EPOCH == TOLERATED_FAILURE_COUNT {
                        let slot = self.slots.start;
                        tracing::warn!(slot, %error, "cannot search for an earlier run; see --first-slot");
                    }
                    failure_count += 1;
                    tokio::time::sleep(signer.config.get_slot_duration()).await;
                }
            }
        }
    }

    /// Returns the first result of any node that is no error.
    async fn ask_nodes<'a, T, Answer: Future<Output = Result<T, ClientError>> + Send + 'a>(
        &'a self,
        ask_node: impl Fn(&'a ApiClient) -> Answer,
    ) -> Result<T, ClientError> {
        Ok(select_ok(self.nodes.iter().map(|node| ask_node(node).boxed())).await?.0)
    }

    /// Searches the next slots before the `finalized` block.
    async fn search_records(
        &mut self,
        finalized: BeaconBlockHeader,
    ) -> Result<Option<SearchResult>, ClientError> {
        let (first_slot, root) = (self.slots.start, finalized.tree_hash_root());
        let end_slot = self.slots.end.min(finalized.slot);
        let count = RECORDS_PER_REQUEST.min(end_slot - first_slot);
        let fetch_records = async |node: &ApiClient| {
            let records = node.get_history_records(first_slot, count, Some(root)).await?;
            let is_valid = |(slot, it): (Slot, &HistoryRecord)| it.verify(slot, root).is_ok();
            let is_whole =
                records.len() as u64 == count && (first_slot..).zip(&records).all(is_valid);
            require_proof(is_whole, "each slot").map(|()| records)
        };
        for record in self.ask_nodes(fetch_records).await? {
            if let Some(block) = record.block.filter(|_| record.payload_included == Some(true))
                // The sibling of a bid in its block is its signature.
                && let Some(result) = self.check_payload(&block.bid, block.bid_branch[0], BlockId::Slot(record.slot)).await?
            {
                return Ok(Some(result));
            }
            self.slots.start = record.slot + 1;
        }
        if first_slot % LOG_INTERVAL_SLOTS < RECORDS_PER_REQUEST && count == RECORDS_PER_REQUEST {
            tracing::info!(
                first_slot,
                end_slot,
                "searching for an earlier run; --first-slot skips slots"
            );
        }
        Ok(None)
    }

    /// Searches all slots that are left, among the ancestors of the `attested` block.
    async fn search_blocks(
        &mut self,
        attested: BeaconBlockHeader,
    ) -> Result<Option<SearchResult>, ClientError> {
        let (mut root, mut included_hash) = (attested.tree_hash_root(), None);
        while root != self.signer.config.genesis_block_root {
            let fetch_block = async |node: &ApiClient| {
                let block = node.get_block(BlockId::Root(root)).await?.message;
                require_proof(block.tree_hash_root() == root, "the block").map(|()| block)
            };
            let block = self.ask_nodes(fetch_block).await?;
            if block.slot < self.slots.start {
                break;
            }
            let bid = block.body.signed_execution_payload_bid;
            if self.slots.contains(&block.slot)
                && included_hash == Some(bid.message.payload_hash)
                && let Some(result) = self
                    .check_payload(
                        &bid.message,
                        bid.signature.tree_hash_root(),
                        BlockId::Root(root),
                    )
                    .await?
            {
                return Ok(Some(result));
            }
            (root, included_hash) = (block.parent_root, Some(bid.message.parent_payload_hash));
        }
        self.slots.start = self.slots.end;
        Ok(None)
    }

    /// Returns a result if the included payload of `bid`, in the block `id`, is the key's and can start the input.
    async fn check_payload(
        &mut self,
        bid: &ExecutionPayloadBid,
        signature_root: Root,
        id: BlockId,
    ) -> Result<Option<SearchResult>, ClientError> {
        let DirectoryState { nonce, first_slot, .. } = self.directory;
        if (bid.slot >= first_slot && nonce.is_in_bid(bid))
            || !self.own_bids.is_own_bid_with_root(bid, signature_root)
            || self.directory.other_bids.contains(&bid.tree_hash_root())
        {
            return Ok(None);
        }
        let slots = self.payload_slots.get_or_insert(bid.slot..bid.slot);
        *slots = slots.start.min(bid.slot)..slots.end.max(bid.slot + 1);
        let is_start = match &self.input_start {
            InputStart::Any => true,
            InputStart::Single(root) => {
                let fields = [bid.parent_payload_hash, bid.slot.tree_hash_root(), *root];
                merkleize(&fields, 2) == bid.payload_hash
            }
            InputStart::Packed(piece) => {
                let gone_count = AtomicUsize::new(0);
                let fetch_payload = async |node: &ApiClient| {
                    let envelope = node.get_envelope(id).await.inspect_err(|error| {
                        gone_count.fetch_add(error.is_gone().into(), Ordering::Relaxed);
                    });
                    let payload = envelope?.message.payload;
                    require_proof(payload.compute_hash() == bid.payload_hash, "the payload")
                        .map(|()| payload)
                };
                let payload = match self.ask_nodes(fetch_payload).await {
                    Ok(payload) => payload,
                    Err(error) => {
                        let failure_count =
                            self.payload_failure_counts.entry(bid.slot).or_default();
                        *failure_count += 1;
                        let is_unavailable = gone_count.into_inner() == self.nodes.len()
                            || *failure_count >= MAX_PAYLOAD_ROUNDS;
                        return is_unavailable
                            .then_some(Some(SearchResult::Unavailable(bid.slot)))
                            .ok_or(error);
                    }
                };
                PackedHeader::split_payload(&payload.transactions).is_some_and(|(header, bytes)| {
                    header.offset == 0
                        && bytes.starts_with(piece)
                        && bytes.is_empty() == piece.is_empty()
                })
            }
        };
        Ok(is_start.then_some(SearchResult::Found(bid.slot)))
    }
}
