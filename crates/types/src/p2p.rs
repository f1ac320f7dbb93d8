//! The boundary between the state machines and the network.
//! Messages cross it as bytes; the state machines decode and validate them.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::time::Duration;

use bytes::Bytes;

use crate::constants::{MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES};
pub use crate::peer_id::{ParsePeerIdError, PeerId};
use crate::share::ShareRecord;
pub use crate::transfer_account::TransferAccount;
use crate::{Epoch, Root, Slot};

/// A gossip topic. Each message is the SSZ encoding of one container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Topic {
    /// `SignedBeaconBlock`.
    Block,
    /// `SignedExecutionPayloadEnvelope`.
    Payload,
    /// `PayloadHeader`. A transport that splits payloads sends it to the subscribers of `Payload`,
    /// and forwards a payload's shards once its header is accepted.
    PayloadHeader,
    /// `SignedPayloadSeal` followed by its ciphertext. This topic and the next two also go to the
    /// subscribers of `Payload`.
    SealedPayload,
    /// `SignedPayloadSeal`. It is to `SealedPayload` what `PayloadHeader` is to `Payload`.
    Seal,
    /// `SealKey`.
    SealKey,
    /// `SignedExecutionPayloadBid`.
    Bid,
    /// `Attestation` as input to aggregation on one subnet.
    SubnetVote(u8),
    /// `Attestation` that counts in fork choice.
    Aggregate,
    /// `PayloadAttestation`.
    PtcVote,
    /// `SyncVote`.
    SyncVote,
    /// `ProposerSlashing`.
    ProposerSlashing,
    /// `AttesterSlashing`.
    AttesterSlashing,
    /// `SignedOperation`. A node subscribes to it only from chain version 2 on.
    Operation,
}

impl Topic {
    pub const fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Block | Self::AttesterSlashing => MAX_BLOCK_BYTES,
            Self::Payload => MAX_PAYLOAD_BYTES + 1024,
            Self::PayloadHeader => crate::MAX_PIECE_COUNT * 32 + 1024,
            Self::SealedPayload => crate::SIGNED_SEAL_BYTES + crate::MAX_CIPHERTEXT_BYTES,
            Self::Seal | Self::SealKey => {
                const { crate::SIGNED_SEAL_BYTES + size_of::<crate::Root>() }
            }
            Self::SubnetVote(_) | Self::Aggregate => 4608,
            // 64 deposits, which are longer than 1,024 subjects.
            Self::Operation => 10 * 1024,
            Self::Bid | Self::PtcVote | Self::SyncVote | Self::ProposerSlashing => 512,
        }
    }
}

/// The priority of outbound bytes on a node's uplink, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Blocks, payload headers, reveal keys, PTC votes and small control frames.
    Urgent,
    /// Other gossip.
    Vote,
    /// Payload shards.
    Shard,
    /// Fetched blocks, payloads and votes, and checkpoint states.
    Repair,
    /// Chunks, period records and old payloads.
    History,
}

impl TrafficClass {
    pub const ALL: [Self; 5] = [Self::Urgent, Self::Vote, Self::Shard, Self::Repair, Self::History];
}

/// The server that an inbound request goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Service {
    /// Status exchange and unfinalized data, served by the chain state machine.
    Chain,
    /// `FinalizedBlocksRequest`, served by the history service.
    FinalizedBlocks,
    /// Chunks, period records and old payloads, served by the history service.
    History,
    /// The history service's requests for checkpoint states, whose responses pass those of `History`.
    Checkpoint,
    /// The exchange of nonces for starting nodes, served by the chain state machine.
    Challenge,
}

pub const MAX_REQUEST_BYTES: usize = 64 * 1024;
/// Limit of the response to a `FinalizedBlocksRequest`.
pub const MAX_FINALIZED_BLOCKS_RESPONSE_BYTES: usize = 4 * 1024 * 1024;

ssz_container! {
    /// Asks for the finalized blocks from `start_slot` on. The response is an SSZ list of consecutive
    /// `SignedBeaconBlock`s that starts with the first block at or after that slot.
    pub struct FinalizedBlocksRequest {
        pub start_slot: Slot,
        /// The server sends at most this many blocks, and at most 256.
        pub max_count: u64,
    }
}

/// Identifies a received gossip message until its verdict is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct MessageId(pub u64);

/// Chosen by the sender of `NetworkCommand::Request`; unique among its requests in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct RequestId(pub u64);

/// Identifies an inbound request until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct InboundId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Valid and new: forward it.
    Accept,
    /// Do not forward it; the sender may be honest.
    Ignore,
    /// No honest peer sends it: ban the sender.
    Reject,
}

/// An honest negative answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the peer is busy")]
    Busy,
    #[error("the peer does not have the data")]
    Unavailable,
    #[error("the peer no longer keeps the data")]
    Expired,
    #[error("the peer could not decode the request")]
    InvalidRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Replaces `Refusal::InvalidRequest` from a peer whose negotiated wire version is that of release 0.5.3.
    #[error("the peer's release does not know the request")]
    Unsupported,
    #[error("the request timed out")]
    Timeout,
    #[error("the peer disconnected")]
    Disconnected,
    #[error("the response exceeds max_response_bytes or has invalid framing")]
    Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offense {
    /// Provably invalid data. Bans the peer.
    InvalidData,
    /// A claim of finality that conflicts with this node's. Disconnects the peer.
    ConflictingFinality,
    /// The peer did not deliver what it announced. Lowers its score and never bans.
    BrokenClaim,
}

/// How much of the history a node serves. It is an unverified hint for discovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AdvertisedHistory {
    /// Recent slots only.
    #[default]
    Recent,
    /// The node is backfilling, and serves what it has verified.
    Partial,
    /// The record of every slot since genesis. Release 0.5.3 reads it as every block.
    Complete,
}

#[derive(Clone, Debug)]
pub struct OutboundRequest {
    pub id: RequestId,
    pub peer: PeerId,
    pub service: Service,
    pub body: Bytes,
    pub max_response_bytes: usize,
    /// The longest time without a byte of the response. A whole transfer can take any time.
    pub timeout: Duration,
}

#[derive(Clone, Debug)]
pub enum NetworkCommand {
    Subscribe(Topic),
    /// Messages of the topic that peers have already sent can still arrive.
    Unsubscribe(Topic),
    /// May repeat a message that was received earlier with the verdict `Ignore`.
    Publish {
        topic: Topic,
        body: Bytes,
    },
    /// Every `NetworkEvent::Gossip` gets one.
    ReportVerdict {
        id: MessageId,
        verdict: Verdict,
    },
    /// Yields exactly one `NetworkEvent::Response`, unless it is cancelled.
    Request(OutboundRequest),
    /// Ends a request in flight and frees its buffer. Its response may already be on its way.
    CancelRequest(RequestId),
    /// Precedes the `Respond` to a `FinalizedBlocksRequest` whose blocks are too old to be those of a heal. Only
    /// such a response waits for the upload limit.
    LimitResponse(InboundId),
    Respond {
        id: InboundId,
        result: Result<Bytes, Refusal>,
    },
    ReportPeer {
        peer: PeerId,
        offense: Offense,
        reason: String,
    },
    /// Connects to a few more peers, preferring those that advertise history, and replaces
    /// unprotected peers if the peer table is full. Repeat it for as long as peers are needed.
    FindHistoryPeers,
    /// Dials a few more nodes that keep the block and the payload of `slot`. Repeat it for as long as they are
    /// needed. The history channel gets connections that only it sees, and that close when they are idle.
    FindHolders {
        slot: Slot,
    },
    /// Sets the share in this node's peer record, which `FindHolders` searches by.
    AdvertiseShare(ShareRecord),
    /// Sets the coverage in this node's peer record, which `FindHistoryPeers` searches by.
    AdvertiseHistory(AdvertisedHistory),
    /// This node has verified history from the peer, and recommends it to others that search.
    ReportHistorySource(PeerId),
    /// Exempts a connected peer from eviction, but not from bans, until it disconnects.
    ProtectPeer {
        peer: PeerId,
        is_protected: bool,
    },
    /// Precedes every message of that epoch. Peers whose schedule differs by then are disconnected.
    SetEpoch(Epoch),
    /// Sets the encoded `SignedRules` that handshakes offer.
    SetSignedRules(Bytes),
}

/// The state of this node's own link, by which the history service paces its transfers.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkLoad {
    /// The bytes a second of the uplink or of the upload limit. `None` until either is known.
    pub upload_rate: Option<f64>,
    /// Bytes of the history channel's responses that wait for the uplink, and not for their receiver.
    pub queued_upload_bytes: usize,
    /// The queueing delay that most connections had in common. `None` without a new sample.
    pub queueing_delay: Option<Duration>,
    /// Received bytes wait for the download limit.
    pub is_download_capped: bool,
    /// The bytes a second of the live channel's responses since the last report.
    pub live_response_rate: f64,
}

/// The least `LinkLoad::live_response_rate` of a node that is catching up. Statuses and repairs take less.
pub const MIN_CATCH_UP_RATE: f64 = 64.0 * 1024.0;

/// The least time between a request and its first `NetworkEvent::ResponseProgress`, and between two of them.
/// The interval grows to a quarter of the request's age, up to `MAX_PROGRESS_INTERVAL`.
pub const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(40);
pub const MAX_PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub enum NetworkEvent {
    PeerConnected(PeerId),
    PeerDisconnected(PeerId),
    /// The history channel gets the share in the record of a connected peer, and each change of it.
    PeerShare {
        peer: PeerId,
        record: ShareRecord,
        /// Whether the record has an address that other nodes can dial.
        is_listening: bool,
    },
    Gossip {
        id: MessageId,
        peer: PeerId,
        topic: Topic,
        body: Bytes,
    },
    Request {
        id: InboundId,
        peer: PeerId,
        service: Service,
        body: Bytes,
        account: TransferAccount,
    },
    Response {
        id: RequestId,
        peer: PeerId,
        result: Result<Bytes, RequestError>,
    },
    /// Further bytes of an incomplete response have arrived. A channel with a backlog gets none.
    ResponseProgress {
        id: RequestId,
        /// The total so far. The bytes are not verified.
        received_bytes: usize,
    },
    /// The transport has sent or discarded the body of a successful `NetworkCommand::Respond`.
    /// The channel gets it exactly once per body, to bound the bytes being served.
    ResponseFinished {
        id: InboundId,
        is_delivered: bool,
    },
    /// The history channel gets ten a second while it has large transfers, and one after the last.
    LinkLoad(LinkLoad),
    /// The live channel gets the unverified `SignedRules` of each node that is refused for its schedule.
    SignedRules(Bytes),
    /// The blocks whose large payloads are arriving in shards, fast enough to be complete within a slot. The live
    /// channel gets each change.
    ArrivingPayloads(Vec<Root>),
}
