//! Consensus blocks and their headers.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use ssz_types::VariableList;
use tree_hash::TreeHash;

use crate::constants::{
    MaxAttestations, MaxAttesterSlashings, MaxPayloadAttestations, MaxProposerSlashings,
};
use crate::{
    Attestation, AttesterSlashing, PayloadAttestation, Root, Signature, SignedExecutionPayloadBid,
    Slot, SyncAggregate,
};

ssz_container! {
    #[derive(Copy, Default)]
    pub struct BeaconBlockHeader {
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        #[serde(with = "serde_utils::quoted_u64")]
        pub proposer_index: u64,
        pub parent_root: Root,
        pub state_root: Root,
        pub body_root: Root,
    }

    #[derive(Copy, Default)]
    pub struct SignedBeaconBlockHeader {
        pub message: BeaconBlockHeader,
        pub signature: Signature,
    }

    pub struct ProposerSlashing {
        pub signed_header_1: SignedBeaconBlockHeader,
        pub signed_header_2: SignedBeaconBlockHeader,
    }

    /// The four fixed-size fields are the left half of the Merkle tree, so one root for the right
    /// half completes a proof of any of them.
    #[derive(Default)]
    pub struct BeaconBlockBody {
        pub signed_execution_payload_bid: SignedExecutionPayloadBid,
        /// Signs the parent block's root.
        pub sync_aggregate: SyncAggregate,
        pub randao_reveal: Signature,
        pub graffiti: Root,
        pub proposer_slashings: VariableList<ProposerSlashing, MaxProposerSlashings>,
        pub attester_slashings: VariableList<AttesterSlashing, MaxAttesterSlashings>,
        pub attestations: VariableList<Attestation, MaxAttestations>,
        /// PTC votes on the parent block's payload.
        pub payload_attestations: VariableList<PayloadAttestation, MaxPayloadAttestations>,
    }

    #[derive(Default)]
    pub struct BeaconBlock {
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        #[serde(with = "serde_utils::quoted_u64")]
        pub proposer_index: u64,
        pub parent_root: Root,
        pub state_root: Root,
        pub body: BeaconBlockBody,
    }

    #[derive(Default)]
    pub struct SignedBeaconBlock {
        pub message: BeaconBlock,
        pub signature: Signature,
    }
}

impl BeaconBlock {
    /// Returns the header, whose hash tree root is the block root.
    pub fn compute_header(&self) -> BeaconBlockHeader {
        BeaconBlockHeader {
            slot: self.slot,
            proposer_index: self.proposer_index,
            parent_root: self.parent_root,
            state_root: self.state_root,
            body_root: self.body.tree_hash_root(),
        }
    }

    pub fn get_bid(&self) -> &crate::ExecutionPayloadBid {
        &self.body.signed_execution_payload_bid.message
    }
}
