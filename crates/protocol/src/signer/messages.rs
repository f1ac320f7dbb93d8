//! What a node asks a signer to sign, and the results. A request names a whole message and never a root, so
//! the signer knows what it signs.

use std::sync::Arc;

use cassowary_types::{
    Attestation, AttestationData, BeaconBlock, Epoch, PayloadAttestation, PayloadAttestationData,
    Root, Signature, SignedBeaconBlock, SignedExecutionPayloadBid, SignedExecutionPayloadEnvelope,
    Slot, SyncVote, ValidatorIndex,
};
use ssz_derive::{Decode, Encode};

use crate::votes::{PresenceData, PresenceMessage};

/// A validator with its position in a committee, or with one of its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Member {
    pub position: u32,
    pub index: ValidatorIndex,
    /// Only a committee vote has subnets.
    pub subnet: u8,
}

/// Asks for the signatures inside the block of `slot` on one parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BlockInputsRequest {
    pub slot: Slot,
    pub proposer_index: ValidatorIndex,
    pub parent_block_root: Root,
    pub parent_payload_hash: Root,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct VoteRequest {
    pub data: AttestationData,
    /// In increasing order of position, like those of the other requests.
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SyncVoteRequest {
    pub slot: Slot,
    pub beacon_block_root: Root,
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PtcVoteRequest {
    pub data: PayloadAttestationData,
    pub members: Vec<Member>,
}

/// Asks for the presence of all keys.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PresenceRequest {
    pub data: PresenceData,
    /// That of `data`, whose encoding omits it.
    pub challenge_root: Root,
    /// The highest epoch that the chain of `data.head_root` justifies.
    pub justified_epoch: Epoch,
    /// The signer's first validator in each subnet.
    pub subnet_starts: Vec<ValidatorIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NominationRequest {
    pub slot: Slot,
    pub digest: Root,
    pub validator_index: ValidatorIndex,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum SignRequest {
    BlockInputs(BlockInputsRequest),
    Block(Arc<BeaconBlock>),
    Vote(VoteRequest),
    SyncVote(SyncVoteRequest),
    PtcVote(PtcVoteRequest),
    /// Adds the block and the PTC vote of this slot to the record's next write, so that they wait for no fsync.
    Reservation(Slot),
    Presence(PresenceRequest),
    Nomination(NominationRequest),
}

/// The kind of a request, and of its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    BlockInputs,
    Block,
    Vote,
    SyncVote,
    PtcVote,
    Reservation,
    Presence,
    Nomination,
}

impl Duty {
    /// Returns whether a separate signer signs only one request of this kind in a slot.
    pub(super) fn has_one_result(self) -> bool {
        !matches!(self, Self::BlockInputs | Self::Reservation)
    }

    /// Returns whether the duty waits for the answer after a start.
    pub(super) fn needs_permit(self) -> bool {
        !matches!(self, Self::Presence | Self::Nomination)
    }
}

impl SignRequest {
    /// Returns the slot in which the request is due, and its kind.
    pub fn get_duty(&self) -> (Slot, Duty) {
        match self {
            Self::BlockInputs(request) => (request.slot, Duty::BlockInputs),
            Self::Block(block) => (block.slot, Duty::Block),
            Self::Vote(request) => (request.data.slot, Duty::Vote),
            Self::SyncVote(request) => (request.slot, Duty::SyncVote),
            Self::PtcVote(request) => (request.data.slot, Duty::PtcVote),
            // A proposer reserves its slot one slot early.
            Self::Reservation(slot) => (slot.saturating_sub(1), Duty::Reservation),
            Self::Presence(request) => (request.data.slot, Duty::Presence),
            Self::Nomination(request) => (request.slot, Duty::Nomination),
        }
    }
}

/// The signatures on which a block's state root depends. Neither is slashable.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct BlockInputs {
    pub request: BlockInputsRequest,
    pub randao_reveal: Signature,
    /// The bid for an empty payload of the proposer's own.
    pub own_bid: SignedExecutionPayloadBid,
}

/// A local validator's block. The caller imports and publishes the block, then the envelope.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Proposal {
    pub block: Arc<SignedBeaconBlock>,
    /// The payload of a self-built block.
    pub envelope: Option<Arc<SignedExecutionPayloadEnvelope>>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct SubnetVote {
    pub subnet: u8,
    pub attestation: Attestation,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum SignedMessage {
    BlockInputs(Arc<BlockInputs>),
    Proposal(Proposal),
    Vote(Arc<SubnetVote>),
    SyncVote(Arc<SyncVote>),
    PtcVote(Arc<PayloadAttestation>),
    /// Presence, or a nomination.
    Presence(Arc<PresenceMessage>),
}

impl SignedMessage {
    /// Returns `SignRequest::get_duty` of its request.
    pub fn get_duty(&self) -> (Slot, Duty) {
        match self {
            Self::BlockInputs(inputs) => (inputs.request.slot, Duty::BlockInputs),
            Self::Proposal(proposal) => (proposal.block.message.slot, Duty::Block),
            Self::Vote(vote) => (vote.attestation.data.slot, Duty::Vote),
            Self::SyncVote(vote) => (vote.slot, Duty::SyncVote),
            Self::PtcVote(vote) => (vote.data.slot, Duty::PtcVote),
            Self::Presence(message) => match &**message {
                PresenceMessage::Nomination(nomination) => (nomination.slot, Duty::Nomination),
                PresenceMessage::Request(slot) => (*slot, Duty::Presence),
                PresenceMessage::Signed(presence) | PresenceMessage::Challenged((_, presence)) => {
                    (presence.data.slot, Duty::Presence)
                }
            },
        }
    }
}

/// Why a request got no signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No honest node sends the request, whatever its chain or clock.
    Invalid,
    /// Its slot is in the signer's future, or too old.
    WrongSlot,
    /// The signer, or each of the request's keys, waits. `SigningStatus` has the reason.
    NotSigning,
    /// It can conflict with an earlier signature.
    Conflict,
}

impl Refusal {
    /// Returns the label of the metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Invalid => "invalid",
            Self::WrongSlot => "wrong_slot",
            Self::NotSigning => "not_signing",
            Self::Conflict => "conflict",
        }
    }
}
