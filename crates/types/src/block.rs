//! Consensus blocks and their headers.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use tree_hash::TreeHash;

use crate::{BeaconBlockBody, Root, Signature, Slot};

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
