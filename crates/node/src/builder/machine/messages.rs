//! What the machine and its driver exchange.

use std::time::Duration;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::schema::{BidParent, BuilderTerms};
use cassowary_light_client::HistoryRecord;
use cassowary_types::{
    BeaconBlock, BeaconBlockHeader, Gwei, Root, Rules, SealKey, SignedExecutionPayloadBid, Slot,
    Timestamp, TreeHash,
};

use crate::builder::{Job, JobOutput, Progress};

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// It can be wrong, and can step.
    pub system: Timestamp,
    pub monotonic: Duration,
}

/// The parts of a block that a builder needs. Its root is computed, and so proves the others.
#[derive(Clone, Copy, Debug)]
pub struct BlockSummary {
    pub(super) root: Root,
    pub(super) slot: Slot,
    pub(super) signed_bid: SignedExecutionPayloadBid,
}

impl BlockSummary {
    pub fn new(block: &BeaconBlock) -> Self {
        let signed_bid = block.body.signed_execution_payload_bid;
        Self { root: block.tree_hash_root(), slot: block.slot, signed_bid }
    }
}

/// A call of one node's API.
#[derive(Clone, Debug)]
pub enum Request {
    GetParents(Slot),
    GetBlock(BlockId),
    /// Succeeds if the node has this block.
    FindBlock(Root),
    GetRecords {
        first_slot: Slot,
        count: u64,
        trusted_root: Root,
    },
    SubmitBid(SignedExecutionPayloadBid),
    SubmitCiphertext(Bytes),
    /// Succeeds only if the node then stores the payload.
    SubmitKey(SealKey),
    SubmitEnvelope(Bytes),
}

pub enum Response {
    /// The terms are `None` if the node does not supply them.
    Parents(Vec<BidParent>, Option<BuilderTerms>),
    Block(BlockSummary),
    Records(Vec<HistoryRecord>),
    /// The node will never serve the requested records. Holds its message.
    RecordsGone(String),
    Accepted,
}

/// The driver answers each action with exactly one event, after a timeout if necessary.
pub enum Action {
    /// Is answered by `Event::Response`.
    Send { id: u64, node: usize, request: Request },
    /// Is answered by `Event::JobFinished`.
    Run { id: u64, job: Job },
    /// Is answered by `Event::Saved` once the progress is durable. One save runs at a time.
    Save(Progress),
}

pub enum Event {
    Response {
        id: u64,
        result: Result<Response, String>,
    },
    JobFinished {
        id: u64,
        output: JobOutput,
    },
    Saved,
    /// The node's event stream has started. It lacks the blocks from before.
    StreamOpened {
        node: usize,
    },
    BlockAnnounced {
        node: usize,
        slot: Slot,
        root: Root,
        builder_index: u64,
    },
    InputChanged(InputStatus),
    /// A light client has proven this header final. The machine believes nothing else, and a publisher
    /// bids only after the first, which can be that of the trusted root.
    Finalized(BeaconBlockHeader),
    /// A majority of the sync committee has signed this header.
    Attested(BeaconBlockHeader),
    /// The rules of a finalized header. A publisher bids only after the first.
    RulesProven(Rules),
}

/// How much of the input the source has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputStatus {
    pub item_count: u64,
    pub byte_count: u64,
    pub has_ended: bool,
}

/// Why a publisher stops before its input is finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    #[error(
        "the bids of this input have won {spent} Gwei, which leaves no further bid within the \
         maximum of {max_spend}; continue with a higher --max-spend"
    )]
    MaxSpend { spent: Gwei, max_spend: Gwei },
    #[error(
        "the next payload has {byte_count} bytes, expected at most the network's \
         max_payload_bytes of {max_bytes}"
    )]
    Oversized { byte_count: usize, max_bytes: usize },
    #[error("slot {slot} includes a payload with the directory's nonce and without a record")]
    UnrecordedPayload { slot: Slot },
}
