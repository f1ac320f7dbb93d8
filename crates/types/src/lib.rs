//! SSZ containers, network configuration, Merkle proofs and signatures.
//!
//! Every container has an SSZ encoding, a hash tree root and the Beacon API's JSON form.

/// Declares an SSZ container with the derives that every container shares.
#[macro_export]
macro_rules! ssz_container {
    ($($container:item)+) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[derive(ssz_derive::Encode, ssz_derive::Decode, tree_hash_derive::TreeHash)]
        $container
    )+};
}

mod account;
mod backoff;
mod block;
mod body;
mod config;
pub mod constants;
mod domain;
mod fair_budget;
pub mod hash;
mod index_table;
mod light_client;
pub mod memory;
pub mod merkle;
mod operations;
pub mod p2p;
mod parameters;
mod payload;
mod payload_header;
mod peer_id;
mod positions;
mod primitives;
mod record;
mod rules;
mod rules_summary;
mod schedule;
mod seal;
pub mod share;
mod signature;
mod transfer_account;
mod vote;

pub use account::*;
pub use backoff::Backoff;
pub use block::*;
pub use body::*;
pub use config::*;
pub use domain::*;
pub use fair_budget::*;
pub use index_table::IndexTable;
pub use light_client::*;
pub use operations::*;
pub use parameters::*;
pub use payload::*;
pub use payload_header::*;
pub use positions::*;
pub use primitives::*;
pub use record::*;
pub use rules::*;
pub use rules_summary::*;
pub use schedule::*;
pub use seal::*;
pub use signature::*;
pub use ssz::{Decode, DecodeError, Encode};
pub use ssz_types::{BitList, BitVector, FixedVector, VariableList};
pub use tree_hash::TreeHash;
pub use vote::*;
