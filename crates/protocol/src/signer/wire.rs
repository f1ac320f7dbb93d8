//! The messages between a separate signer and its nodes. A *frame* is the SSZ of a list of them.

use cassowary_types::{Epoch, PublicKey, Root, Slot, ValidatorIndex};
use ssz_derive::{Decode, Encode};

use super::{SessionId, SignRequest, SignedMessage};
use crate::votes::DutyMessage;

/// The largest frame of a node: a block, or `MAX_ASSIGNMENT_COUNT` indices, with the slot's other messages.
pub const MAX_NODE_FRAME_BYTES: usize = 16 << 20;
/// The largest frame of a signer, which holds about four million keys.
pub const MAX_SIGNER_FRAME_BYTES: usize = 256 << 20;
/// The most pending keys to which one message gives their indices.
pub(super) const MAX_ASSIGNMENT_COUNT: usize = 1 << 16;
/// The blocks of this many slots rank the nodes.
pub(super) const RANKED_SLOT_COUNT: Slot = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RecentBlock {
    pub slot: Slot,
    /// The seats in its sync aggregate, which estimate the stake on its side of a partition.
    pub seat_count: u16,
}

/// The result of a node's count of a quorum. See `FenceEvidence::quorum_source_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct QuorumReport {
    /// The `StatusMessage::quorum_start_slot` from which the node has counted.
    pub start_slot: Slot,
    pub source_epoch: Epoch,
}

/// A node's view. It precedes the requests that rest on it, and is repeated in every slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct NodeReport {
    /// The node's system time.
    pub time_ms: u64,
    /// Whether the node has its answer, so that it would let keys of its own sign.
    pub has_answer: bool,
    /// Of the node's upgrades up to the epoch of `time_ms`, and of all of them.
    pub schedule_digest: Root,
    pub last_schedule_digest: Root,
    /// The source of a vote for the head.
    pub source_epoch: Epoch,
    /// The highest epoch that the head's chain justifies.
    pub justified_epoch: Epoch,
    pub head_slot: Slot,
    pub is_head_full: bool,
    /// Whether the node has had its answer for a whole slot and is not cut off, and so holds the votes for its next block.
    pub has_recent_votes: bool,
    /// The blocks of the head's chain in the last `RANKED_SLOT_COUNT` slots.
    pub recent_blocks: Vec<RecentBlock>,
    pub quorum: Option<QuorumReport>,
}

/// A message of the signer's keys that the node has verified.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SeenSignature {
    pub slot: Slot,
    pub message: DutyMessage,
    pub signers: Vec<ValidatorIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct IndexedKey {
    pub index: ValidatorIndex,
    pub public_key: PublicKey,
}

/// A request of `Service::Chain` between two nodes of one signer, or its response. The signer does not decode `body`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TunnelMessage {
    /// The receiver in a `NodeMessage`, and the sender in a `SignerMessage`.
    pub session_id: SessionId,
    pub request_id: u64,
    pub is_response: bool,
    /// `None` is a refusal.
    pub body: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum NodeMessage {
    Report(NodeReport),
    Request(SignRequest),
    Signatures(Vec<SeenSignature>),
    /// The indices that the registry gives to pending keys.
    Assignments(Vec<IndexedKey>),
    Tunnel(TunnelMessage),
}

/// A `KeyList` with the public keys of its indices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct KeysMessage {
    pub keys: Vec<IndexedKey>,
    pub pending_keys: Vec<PublicKey>,
    pub duplicate_indices: Vec<ValidatorIndex>,
}

/// Sent after each change, and in every slot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StatusMessage {
    /// The JSON of a `SigningStatus`.
    pub status_json: Vec<u8>,
    /// Set while a quorum of signers since this slot would end the fence of a key.
    pub quorum_start_slot: Option<Slot>,
    /// The sessions with which the node can exchange a `TunnelMessage`.
    pub tunnel_session_ids: Vec<SessionId>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum SignerMessage {
    Keys(KeysMessage),
    Status(StatusMessage),
    Signed(SignedMessage),
    Tunnel(TunnelMessage),
}
