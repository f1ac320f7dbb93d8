//! What the node gives the API to read and to ask.

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use cassowary_fork_choice::BlockWeights;
use cassowary_network::Network;
use cassowary_protocol::duties::{NotSigningReason, SigningStatus};
use cassowary_protocol::history::{HistoryProgress, ReadItem, ReadOutcome, RootRequest};
use cassowary_protocol::operations::OperationRefusal;
use cassowary_protocol::signer::KeyList;
use cassowary_protocol::{Chain, ChainEvent, ChainSnapshot, PoolContents, Readiness};
use cassowary_storage::{ChainStore, HistoryReader, StateArchive, StorageError};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Checkpoint, Epoch, NetworkConfig, Root, SignedOperation, SignedVoluntaryExit, Slot, Timestamp,
    read_system_time,
};
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::sync::{mpsc, oneshot, watch};

use crate::limits::MAX_FORK_CHOICE_BLOCK_COUNT;
use crate::schema::BidParent;
use crate::{AllowedOrigin, QueuedEvent, SyncProgress};

#[derive(Clone, Debug, Default)]
pub struct ChainStatus {
    /// `None` until the node has caught up. Until then no route reveals head or finality.
    pub snapshot: Option<Arc<ChainSnapshot>>,
    /// The system time at which `snapshot` is outdated unless the head thread has renewed it. After
    /// a pause of the process, a request can run before that thread has noticed the pause.
    pub expiry_time: Timestamp,
    pub stored_finalized: Option<Checkpoint>,
    /// Whether `stored_finalized` is known to be no lower than any finality that the node has reported.
    pub may_name_finality: bool,
    /// See `Node::get_voted_epoch`.
    pub voted_epoch: Option<Epoch>,
    /// `Waiting` exactly if `snapshot` is `None`.
    pub readiness: Readiness,
    pub sync_progress: SyncProgress,
    pub signing: SigningStatus,
    /// The keys of the node, or of its signer.
    pub key_list: Arc<KeyList>,
    /// Like `expiry_time`, for `signing`. It is later while only the data disk stalls, and earlier while only
    /// the keys disk does.
    pub signing_expiry_time: Timestamp,
}

impl ChainStatus {
    /// Returns the status of a node whose head thread has no chain yet, or is restoring it.
    pub fn create_waiting(stored_finalized: Option<Checkpoint>, validator_count: usize) -> Self {
        let reason = (validator_count > 0).then_some(NotSigningReason::NodeNotCurrent);
        let signing = SigningStatus { validator_count, not_signing_count: validator_count, reason };
        Self { stored_finalized, signing, ..Self::default() }
    }

    /// Returns the snapshot that may be reported now.
    pub fn get_current_snapshot(&self) -> Option<&Arc<ChainSnapshot>> {
        self.snapshot.as_ref().filter(|_| read_system_time() < self.expiry_time)
    }
}

#[derive(Clone, Debug)]
pub struct ForkChoiceDump {
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
    /// The newest `MAX_FORK_CHOICE_BLOCK_COUNT` live blocks in slot order.
    pub blocks: Vec<BlockWeights>,
    pub omitted_block_count: usize,
}

impl ForkChoiceDump {
    /// Runs on the head thread, in a time that does not grow with the unfinalized chain.
    pub fn from_chain(chain: &mut Chain) -> Result<Self, StorageError> {
        let (justified, finalized) = (chain.get_snapshot().justified, chain.get_finalized());
        let (omitted_block_count, blocks) =
            chain.dump_newest_blocks(MAX_FORK_CHOICE_BLOCK_COUNT)?;
        Ok(Self { justified, finalized, blocks, omitted_block_count })
    }
}

/// A request to the head thread. Dropping `reply` answers the client with 503.
#[derive(Debug)]
pub enum Query {
    ForkChoice {
        reply: oneshot::Sender<ForkChoiceDump>,
    },
    /// Both branches of the duty head of `slot`, which is within two slots after the clock's.
    BidParents {
        slot: Slot,
        reply: oneshot::Sender<Vec<BidParent>>,
    },
    /// Validates and publishes the SSZ of a `SignedExecutionPayloadBid` with a valid signature.
    /// A valid bid that is known or outbid is not an error.
    SubmitBid {
        body: Bytes,
        reply: oneshot::Sender<Result<(), String>>,
    },
    /// Imports and publishes an envelope, a sealed payload or a key that the API has
    /// verified against its stored block. A known one is not an error.
    SubmitPayload {
        topic: Topic,
        body: Bytes,
        reply: oneshot::Sender<Result<(), String>>,
    },
    /// Pools and publishes an operation that is valid under the upgrade with `schedule_digest`.
    SubmitOperation {
        operation: Arc<SignedOperation>,
        schedule_digest: Root,
        reply: oneshot::Sender<Result<(), OperationRefusal>>,
    },
    ListPools {
        reply: oneshot::Sender<PoolContents>,
    },
    /// Pools and publishes the SSZ of a valid slashing. The reply is false if the pool is full.
    SubmitSlashing {
        topic: Topic,
        body: Bytes,
        reply: oneshot::Sender<bool>,
    },
}

#[derive(Clone, Debug)]
pub enum NodeEvent {
    Chain(Box<ChainEvent>),
    /// The SSZ of a bid or slashing that the node has accepted or made.
    Gossip(Topic, Bytes),
    /// An exit that the node has pooled, or publishes again.
    VoluntaryExit(Box<SignedVoluntaryExit>),
}

impl NodeEvent {
    /// The topics of `Gossip`.
    pub const GOSSIP_TOPICS: [Topic; 3] =
        [Topic::Bid, Topic::ProposerSlashing, Topic::AttesterSlashing];
}

/// Asks the history service for a finalized item. Dropping `reply` answers the client with 503.
#[derive(Debug)]
pub struct ReadRequest {
    pub item: ReadItem,
    pub client_address: std::net::IpAddr,
    pub reply: oneshot::Sender<ReadOutcome>,
}

pub struct ApiContext {
    pub config: NetworkConfig,
    pub allowed_origins: Vec<AllowedOrigin>,
    /// Lock-free, so that no request can hold up the head thread. Store a status before sending
    /// its events: a client that reacts to an event then reads a status at least as new.
    pub chain_status: Arc<ArcSwap<ChainStatus>>,
    /// The highest finalized epoch that an earlier process of the node can have reported.
    pub start_finalized_epoch: Epoch,
    pub events: mpsc::Receiver<QueuedEvent>,
    pub queries: mpsc::Sender<Query>,
    /// Receives unverified slots that clients asked for. A full channel drops them.
    pub requested_slots: mpsc::Sender<Slot>,
    /// Roots that clients trust, and that no verified chunk has yet. The API never waits for space.
    pub requested_roots: mpsc::Sender<RootRequest>,
    pub reads: mpsc::Sender<ReadRequest>,
    pub chain_store: ChainStore,
    pub history: HistoryReader,
    pub history_progress: watch::Receiver<HistoryProgress>,
    pub state_archive: Option<Arc<StateArchive>>,
    pub network: Network,
    pub metrics: PrometheusHandle,
}
