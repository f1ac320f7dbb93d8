//! The header that makes each shard of a payload verifiable by itself.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use ssz::Decode;
use ssz_types::VariableList;
use typenum::U16;

use crate::constants::MAX_PAYLOAD_BYTES;
use crate::merkle::{merkleize_bytes, merkleize_from_height};
use crate::payload::TRANSACTIONS_DEPTH;
use crate::{Root, SignedExecutionPayloadEnvelope};

/// The transactions in one shard of a plain envelope, a subtree of their Merkle tree.
pub const PLAIN_SHARD_BYTES: usize = 8 * 1024;
pub const PLAIN_SHARD_DEPTH: usize = (PLAIN_SHARD_BYTES / 32).ilog2() as usize;
/// A piece is the smallest subtree of shards of which this many cover the transactions. Their
/// roots fit the header into one packet, and shorten each shard's branch by four nodes.
pub const MAX_PIECE_COUNT: usize = 16;
/// The bytes of an encoded `SignedExecutionPayloadEnvelope` that precede its transactions.
pub const ENVELOPE_PREFIX_BYTES: usize = 188;

ssz_container! {
    /// An envelope whose transactions are replaced with the roots of their pieces.
    pub struct PayloadHeader {
        /// Its transactions are empty.
        pub envelope: SignedExecutionPayloadEnvelope,
        pub transaction_bytes: u64,
        pub piece_roots: VariableList<Root, U16>,
    }
}

/// Returns the number of levels between a shard and its piece.
fn compute_branch_depth(transaction_bytes: u64) -> usize {
    let shard_count = transaction_bytes.div_ceil((PLAIN_SHARD_BYTES * MAX_PIECE_COUNT) as u64);
    shard_count.next_power_of_two().ilog2() as usize
}

impl PayloadHeader {
    /// Returns the header of an encoded envelope, or `None` if the encoding is invalid.
    pub fn from_envelope_bytes(bytes: &[u8]) -> Option<Self> {
        let (prefix, transactions) = bytes.split_at_checked(ENVELOPE_PREFIX_BYTES)?;
        let length = Some(transactions.len()).filter(|length| *length <= MAX_PAYLOAD_BYTES)?;
        let depth = compute_branch_depth(length as u64);
        let pieces = transactions.chunks(PLAIN_SHARD_BYTES << depth);
        let height = PLAIN_SHARD_DEPTH.checked_add(depth)?;
        let piece_roots = pieces.map(|it| merkleize_bytes(it, height)).collect();
        Some(Self {
            envelope: Decode::from_ssz_bytes(prefix).ok()?,
            transaction_bytes: transactions.len() as u64,
            piece_roots: VariableList::new(piece_roots).ok()?,
        })
    }

    /// Returns the bytes under each piece root, for transactions of `transaction_bytes`.
    pub fn get_piece_bytes(transaction_bytes: u64) -> usize {
        PLAIN_SHARD_BYTES << compute_branch_depth(transaction_bytes)
    }

    /// Returns the length of a shard's branch.
    pub fn get_branch_depth(&self) -> usize {
        compute_branch_depth(self.transaction_bytes)
    }

    /// Returns whether the fields agree with each other.
    pub fn is_well_formed(&self) -> bool {
        let piece_bytes = Self::get_piece_bytes(self.transaction_bytes) as u64;
        self.envelope.message.payload.transactions.is_empty()
            && self.transaction_bytes <= MAX_PAYLOAD_BYTES as u64
            && self.transaction_bytes.div_ceil(piece_bytes) == self.piece_roots.len() as u64
    }

    /// Returns the payload hash, or `None` if the header is not well formed.
    pub fn compute_payload_hash(&self) -> Option<Root> {
        let depth = self.is_well_formed().then(|| self.get_branch_depth())?;
        let height = PLAIN_SHARD_DEPTH.checked_add(depth)?;
        let root = merkleize_from_height(&self.piece_roots, height, TRANSACTIONS_DEPTH);
        Some(self.envelope.message.payload.combine_hash(root, self.transaction_bytes as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ExecutionPayload, ExecutionPayloadEnvelope};

    #[test]
    fn header_yields_the_payload_hash() {
        for length in [0, 1, 8192, 8193, 131_072, 131_073, 700_001, MAX_PAYLOAD_BYTES] {
            let bytes = (0..length).map(|index| (index % 251) as u8).collect();
            let transactions = VariableList::new(bytes).unwrap();
            let payload = ExecutionPayload { parent_hash: Root::ZERO, slot: 9, transactions };
            let expected = payload.compute_hash();
            let message =
                ExecutionPayloadEnvelope { payload, builder_index: 3, beacon_block_root: expected };
            let envelope =
                SignedExecutionPayloadEnvelope { message, signature: Default::default() };
            let mut header = PayloadHeader::from_envelope_bytes(&envelope.encode()).unwrap();
            assert_eq!(header.compute_payload_hash(), Some(expected), "length {length}");
            header.transaction_bytes += (PLAIN_SHARD_BYTES as u64) << header.get_branch_depth();
            assert_eq!(header.compute_payload_hash(), None);
        }
    }
}
