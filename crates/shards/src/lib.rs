//! A payload travels as a small header and as shards, each of which verifies against the header by
//! itself. See `docs/payloads.md`.
//!
//! A shard is a Merkle branch followed by its data. The shards of a plain envelope are subtrees of
//! the payload hash. Those of a sealed one are leaves of a root that the builder signs, so they can
//! include Reed-Solomon parity.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod cipher;
#[cfg(feature = "testing")]
mod inconsistent;
mod layout;
mod plain;
mod sealed;
#[cfg(test)]
mod tests;

use cassowary_types::merkle::{MerkleTree, fold_branch};
use cassowary_types::p2p::Topic;
use cassowary_types::{Decode, Encode, PayloadHeader, Root, SignedPayloadSeal};

pub use self::cipher::{decrypt_envelope, encrypt_envelope};
#[cfg(feature = "testing")]
pub use self::inconsistent::split_with_wrong_parity;
pub use self::layout::{
    Layout, MAX_PARITY_STRIPE_COUNT, MAX_SHARD_BYTES, MAX_SHARD_COUNT, STRIPE_COUNT,
};
pub use self::sealed::{compute_shard_root, prepare_parity_tables};

#[derive(Clone, Debug)]
enum Commitment {
    Plain(PayloadHeader),
    Sealed(SignedPayloadSeal),
}

/// A well-formed message of `Topic::PayloadHeader` or `Topic::Seal`.
#[derive(Clone, Debug)]
pub struct ShardHeader {
    commitment: Commitment,
    layout: Layout,
}

impl ShardHeader {
    /// Returns `None` if `topic` is not a header's, or `body` is malformed.
    pub fn decode(topic: Topic, body: &[u8]) -> Option<Self> {
        match topic {
            Topic::PayloadHeader => Self::from_plain(Decode::from_ssz_bytes(body).ok()?),
            Topic::Seal => Self::from_seal(Decode::from_ssz_bytes(body).ok()?),
            _ => None,
        }
    }

    fn from_plain(header: PayloadHeader) -> Option<Self> {
        let layout =
            header.is_well_formed().then(|| Layout::for_plain(header.transaction_bytes))?;
        let layout = layout.rotate_stripes(header.envelope.message.beacon_block_root);
        Some(Self { commitment: Commitment::Plain(header), layout })
    }

    fn from_seal(seal: SignedPayloadSeal) -> Option<Self> {
        let message = &seal.message;
        let layout = Layout::for_ciphertext(message.ciphertext_bytes, message.parity_stripe_count)?;
        let layout = layout.rotate_stripes(message.beacon_block_root);
        Some(Self { commitment: Commitment::Sealed(seal), layout })
    }

    pub fn encode(&self) -> (Topic, Vec<u8>) {
        match &self.commitment {
            Commitment::Plain(header) => (Topic::PayloadHeader, header.as_ssz_bytes()),
            Commitment::Sealed(seal) => (Topic::Seal, seal.as_ssz_bytes()),
        }
    }

    /// Returns the header and the shards of a message of `Topic::Payload` or
    /// `Topic::SealedPayload`, or `None` if `body` is malformed or differs from its shard root.
    pub fn split_payload(topic: Topic, body: &[u8]) -> Option<(Self, Vec<Vec<u8>>)> {
        match topic {
            Topic::Payload => {
                let (header, shards) = plain::split_envelope(body)?;
                Some((Self::from_plain(header)?, shards))
            }
            Topic::SealedPayload => {
                let (seal, ciphertext) = SignedPayloadSeal::split_sealed_payload(body)?;
                let header = Self::from_seal(seal)?;
                let (root, shards) = sealed::split_ciphertext(header.layout, ciphertext)?;
                (root == seal.message.shard_root).then_some((header, shards))
            }
            _ => None,
        }
    }

    pub fn get_layout(&self) -> Layout {
        self.layout
    }

    pub fn get_block_root(&self) -> Root {
        match &self.commitment {
            Commitment::Plain(header) => header.envelope.message.beacon_block_root,
            Commitment::Sealed(seal) => seal.message.beacon_block_root,
        }
    }

    pub fn get_builder_index(&self) -> u64 {
        match &self.commitment {
            Commitment::Plain(header) => header.envelope.message.builder_index,
            Commitment::Sealed(seal) => seal.message.builder_index,
        }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.commitment, Commitment::Sealed(_))
    }

    pub fn has_parity(&self) -> bool {
        self.layout.parity_count > 0
    }

    pub fn verify_shard(&self, index: usize, shard: &[u8]) -> bool {
        index < self.layout.get_shard_count()
            && match &self.commitment {
                Commitment::Plain(header) => plain::verify_shard(header, index, shard),
                Commitment::Sealed(seal) => sealed::verify_shard(seal, self.layout, index, shard),
            }
    }

    /// The inverse of `split_payload`, for verified `shards` by index. Returns `None` if there are
    /// fewer than `Layout::data_count`. Inconsistent parity yields bytes that do not decrypt to the
    /// payload.
    pub fn join_shards(&self, shards: &[Option<&[u8]>]) -> Option<(Topic, Vec<u8>)> {
        Some(match &self.commitment {
            Commitment::Plain(header) => (Topic::Payload, plain::join_shards(header, shards)?),
            Commitment::Sealed(seal) => {
                (Topic::SealedPayload, sealed::join_shards(seal, self.layout, shards)?)
            }
        })
    }
}

fn encode_shard(tree: &MerkleTree, index: usize, data: &[u8]) -> Vec<u8> {
    let branch = Vec::from_iter(tree.iter_branch(index).map(|node| node.0));
    [branch.as_flattened(), data].concat()
}

/// A decoded shard.
struct Shard<'a> {
    branch: &'a [u8],
    data: &'a [u8],
}

impl<'a> Shard<'a> {
    fn decode(bytes: &'a [u8], depth: usize) -> Option<Self> {
        let (branch, data) = bytes.split_at_checked(depth.checked_mul(size_of::<Root>())?)?;
        Some(Self { branch, data })
    }

    fn compute_root(&self, leaf: Root, index: usize) -> Root {
        let branch = Vec::from_iter(self.branch.as_chunks().0.iter().copied().map(Root::new));
        fold_branch(leaf, &branch, index as u64)
    }
}
