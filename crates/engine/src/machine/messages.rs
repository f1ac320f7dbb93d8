//! What the machine and its driver exchange.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use alloy_rpc_types_engine::{
    ForkchoiceState, ForkchoiceUpdated, PayloadAttributes, PayloadId, PayloadStatus,
};
use cassowary_api::BlockId;
use cassowary_api::schema::BidParent;
use cassowary_types::{BeaconBlock, Checkpoint, Head, Root, Signature, Slot, TreeHash};

use crate::rules::{DecodedPayload, ExecutionBlock, ExecutionConfig, ExecutionHead};
use crate::store::SyncJob;

/// What the operator and the state directory contribute to a start.
#[derive(Default)]
pub struct MachineOptions {
    pub fee_recipient: Address,
    /// Execution blocks that the operator has confirmed as invalid.
    pub invalid_hashes: Vec<Root>,
    /// The last execution blocks that an earlier process has built.
    pub built_hashes: Vec<Root>,
}

/// The only claims of the node that the machine believes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeView {
    pub head: Head,
    pub justified_root: Root,
    pub finalized: Checkpoint,
}

/// The parts of a block that the derivation needs. Its root is computed, and so proves the others.
#[derive(Clone, Copy, Debug)]
pub struct BlockSummary {
    pub root: Root,
    pub slot: Slot,
    pub parent: BidParent,
    pub payload_hash: Root,
    pub randao_reveal: Signature,
    /// The connector's builder key has signed the bid.
    pub has_own_bid: bool,
}

impl BlockSummary {
    pub fn new(block: &BeaconBlock, has_own_bid: bool) -> Self {
        let bid = &block.body.signed_execution_payload_bid.message;
        let (parent_block_root, parent_payload_hash) = (block.parent_root, bid.parent_payload_hash);
        Self {
            root: block.tree_hash_root(),
            slot: block.slot,
            parent: BidParent { parent_block_root, parent_payload_hash },
            payload_hash: bid.payload_hash,
            randao_reveal: block.body.randao_reveal,
            has_own_bid,
        }
    }
}

/// An execution block as the client reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientBlock {
    pub hash: Root,
    pub number: u64,
}

/// The fields of an execution block that locate it in Cassowary's chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockOrigin {
    pub timestamp: u64,
    pub parent_block_root: Root,
}

#[derive(Clone, Copy, Debug)]
pub struct ClientStatus {
    pub config: ExecutionConfig,
    pub head_number: u64,
    pub finalized: Option<(ClientBlock, BlockOrigin)>,
}

#[derive(Clone, Debug)]
pub enum NodeRequest {
    Block(BlockId),
    Payload(Slot),
    /// The branches that the proposer of the slot may extend, its preferred one first.
    BidParents(Slot),
    /// The last block at or before each slot, proven against `finalized_root`.
    Ancestors {
        first_slot: Slot,
        count: u64,
        finalized_root: Root,
    },
}

#[derive(Clone, Debug)]
pub enum ClientRequest {
    GetStatus,
    /// The hash of the canonical block with this number.
    GetBlockHash(u64),
    NewPayload(Arc<ExecutionBlock>),
    UpdateForkchoice(ForkchoiceState, Option<Box<PayloadAttributes>>),
    GetPayload {
        id: PayloadId,
        parent_block_root: Root,
    },
}

pub enum Response {
    Block(BlockSummary),
    Payload(DecodedPayload),
    BidParents(Vec<BidParent>),
    Ancestors(Vec<(Slot, Root)>),
    Status(ClientStatus),
    BlockHash(Option<Root>),
    Verdict(PayloadStatus),
    Forkchoice(ForkchoiceUpdated),
    /// The client's error for an update.
    Refusal {
        code: i64,
        message: String,
    },
    Built(Box<ExecutionBlock>),
}

/// The driver answers each request with one `Event::Response`, after a timeout if necessary.
pub enum Action {
    SendToNode {
        id: u64,
        request: NodeRequest,
    },
    /// One runs at a time.
    SendToClient {
        id: u64,
        request: ClientRequest,
    },
    /// Is answered by `Event::Synced`. One runs at a time.
    Sync(SyncJob),
    /// Answers an `Event::BuildRequested`, at the latest after its `timeout`.
    FinishBuild {
        build_id: u64,
        content: Option<Vec<u8>>,
    },
    /// The client has accepted another head or finalized block, and has all that is derived.
    ReportHead {
        head: ExecutionHead,
        finalized_number: u64,
    },
}

pub enum Event {
    View(NodeView),
    /// The node has the payload of this block. The head is full only after the PTC's votes.
    PayloadStored(Root),
    Response {
        id: u64,
        result: Result<Response, String>,
    },
    Synced,
    BuildRequested {
        build_id: u64,
        slot: Slot,
        parent: BidParent,
        timeout: Duration,
    },
}

impl Event {
    pub fn from_result(id: u64, result: Result<Response, impl ToString>) -> Self {
        Self::Response { id, result: result.map_err(|error| error.to_string()) }
    }
}
