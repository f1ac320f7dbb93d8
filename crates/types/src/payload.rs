//! Payloads, the bids that commit to them and the envelopes that reveal them.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use ssz_types::VariableList;

use crate::constants::{MAX_PAYLOAD_BYTES, MaxPayloadBytes};
use crate::hash::hash_pair;
use crate::merkle::{get_zero_root, merkleize, merkleize_bytes, mix_in_length, pack_u64};
use crate::{Gwei, PayloadStatus, Root, Signature, Slot};

pub(crate) const TRANSACTIONS_DEPTH: usize =
    (MAX_PAYLOAD_BYTES / 32).next_power_of_two().ilog2() as usize;

/// Writes `bytes` in pieces. `hex_var_list` builds two whole strings, each twice their size.
fn serialize_hex<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&std::fmt::from_fn(|formatter| {
        formatter.write_str("0x")?;
        let mut pieces = bytes.chunks(4096).map(alloy_primitives::hex::encode);
        pieces.try_for_each(|piece| formatter.write_str(&piece))
    }))
}

ssz_container! {
    #[derive(Default)]
    pub struct ExecutionPayload {
        pub parent_hash: Root,
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        #[serde(serialize_with = "serialize_hex")]
        #[serde(deserialize_with = "ssz_types::serde_utils::hex_var_list::deserialize")]
        pub transactions: VariableList<u8, MaxPayloadBytes>,
    }

    #[derive(Copy, Default)]
    pub struct ExecutionPayloadBid {
        pub parent_block_root: Root,
        /// The hash of the newest payload on the branch that the block extends.
        pub parent_payload_hash: Root,
        pub payload_hash: Root,
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        /// An index into the state's builders, or `SELF_BUILD_INDEX`.
        #[serde(with = "serde_utils::quoted_u64")]
        pub builder_index: u64,
        /// Ranks competing bids. No balance is transferred.
        #[serde(with = "serde_utils::quoted_u64")]
        pub value: Gwei,
    }

    #[derive(Copy, Default)]
    pub struct SignedExecutionPayloadBid {
        pub message: ExecutionPayloadBid,
        pub signature: Signature,
    }

    pub struct ExecutionPayloadEnvelope {
        pub payload: ExecutionPayload,
        #[serde(with = "serde_utils::quoted_u64")]
        pub builder_index: u64,
        pub beacon_block_root: Root,
    }

    pub struct SignedExecutionPayloadEnvelope {
        pub message: ExecutionPayloadEnvelope,
        pub signature: Signature,
    }
}

impl ExecutionPayload {
    /// Returns the payload hash, which is the payload's hash tree root.
    pub fn compute_hash(&self) -> Root {
        let contents_root = merkleize_bytes(&self.transactions, TRANSACTIONS_DEPTH);
        self.combine_hash(contents_root, self.transactions.len())
    }

    /// Returns the payload hash for transactions of `length` bytes with the tree `contents_root`.
    pub(crate) fn combine_hash(&self, contents_root: Root, length: usize) -> Root {
        let transactions_root = mix_in_length(contents_root, length);
        merkleize(&[self.parent_hash, pack_u64(self.slot), transactions_root], 2)
    }
}

/// Computes the payload hashes of growing prefixes of one content, and hashes each byte only once.
pub struct PayloadHasher {
    /// It has no transactions.
    payload: ExecutionPayload,
    chunk_count: usize,
    /// By height, the root of the newest complete subtree that is a left child.
    left_roots: [Root; TRANSACTIONS_DEPTH],
}

impl PayloadHasher {
    pub fn new(parent_hash: Root, slot: Slot) -> Self {
        let payload = ExecutionPayload { parent_hash, slot, transactions: VariableList::empty() };
        Self { payload, chunk_count: 0, left_roots: Default::default() }
    }

    /// `content` starts with that of the last call, and has at most `MAX_PAYLOAD_BYTES`.
    pub fn compute_hash(&mut self, content: &[u8]) -> Root {
        let (chunks, remainder) = content.as_chunks::<32>();
        for (index, chunk) in chunks.iter().enumerate().skip(self.chunk_count) {
            let mut roots = self.left_roots.iter_mut();
            let complete_roots = roots.by_ref().take(index.trailing_ones() as usize);
            let root = complete_roots.fold(Root::new(*chunk), |root, left| hash_pair(*left, root));
            roots.take(1).for_each(|left| *left = root);
        }
        self.chunk_count = chunks.len();
        let hash_level = |root, (height, left): (usize, &Root)| match chunks.len() >> height & 1 {
            0 => hash_pair(root, get_zero_root(height)),
            _ => hash_pair(*left, root),
        };
        let last_chunk = Root::right_padding_from(remainder);
        let contents_root = self.left_roots.iter().enumerate().fold(last_chunk, hash_level);
        self.payload.combine_hash(contents_root, content.len())
    }
}

impl ExecutionPayloadBid {
    /// Returns the branch of the parent block, whose bid is `parent_bid`, that this bid extends.
    pub fn get_parent_status(&self, parent_bid: &Self) -> PayloadStatus {
        if self.parent_payload_hash == parent_bid.payload_hash {
            PayloadStatus::Full
        } else {
            PayloadStatus::Empty
        }
    }

    /// Returns the `parent_payload_hash` of a child bid that extends the branch `status`.
    pub fn get_latest_payload_hash(&self, status: PayloadStatus) -> Root {
        match status {
            PayloadStatus::Full => self.payload_hash,
            PayloadStatus::Empty => self.parent_payload_hash,
        }
    }
}

impl ExecutionPayloadEnvelope {
    /// Returns the envelope's hash tree root, given the `payload_hash` of its payload.
    pub fn compute_root(&self, payload_hash: Root) -> Root {
        merkleize(&[payload_hash, pack_u64(self.builder_index), self.beacon_block_root], 2)
    }
}

/// Why an envelope does not belong to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("envelope field {0} differs from the block")]
    FieldMismatch(&'static str),
    #[error("envelope signature is invalid")]
    InvalidSignature,
    #[error("the payload exceeds max_payload_bytes, which is {0} in its slot")]
    TooLarge(u64),
}

impl SignedExecutionPayloadEnvelope {
    /// Returns the SSZ encoding. The transactions are its tail, so they are copied in one piece and
    /// not byte by byte, as `as_ssz_bytes` does.
    pub fn encode(&self) -> Vec<u8> {
        let ExecutionPayload { parent_hash, slot, ref transactions } = self.message.payload;
        let payload = ExecutionPayload { parent_hash, slot, transactions: VariableList::empty() };
        let message = ExecutionPayloadEnvelope { payload, ..self.message };
        let head_bytes = ssz::Encode::as_ssz_bytes(&Self { message, signature: self.signature });
        [&head_bytes[..], &transactions[..]].concat()
    }

    /// Decodes an envelope without its transactions, which are not copied.
    pub fn decode_prefix(bytes: &[u8]) -> Result<Self, ssz::DecodeError> {
        match bytes.split_at_checked(crate::ENVELOPE_PREFIX_BYTES) {
            Some((prefix, transactions)) if transactions.len() <= MAX_PAYLOAD_BYTES => {
                ssz::Decode::from_ssz_bytes(prefix)
            }
            _ => Err(ssz::DecodeError::BytesInvalid(format!(
                "no envelope has {} bytes",
                bytes.len()
            ))),
        }
    }

    /// Checks every byte of the envelope against the block `block_root` with `bid`. `signer` is the
    /// builder's key, or the proposer's for a self-built payload.
    pub fn verify(
        &self,
        block_root: Root,
        bid: &ExecutionPayloadBid,
        signer: &crate::PublicKey,
        config: &crate::NetworkConfig,
    ) -> Result<(), EnvelopeError> {
        self.verify_with_hash(self.message.payload.compute_hash(), block_root, bid, signer, config)
    }

    /// Is `verify` for a decoded prefix. `header` describes its transactions, and is `None` if they are malformed.
    pub fn verify_with_header(
        &self,
        header: Option<&crate::PayloadHeader>,
        block_root: Root,
        bid: &ExecutionPayloadBid,
        signer: &crate::PublicKey,
        config: &crate::NetworkConfig,
    ) -> Result<(), EnvelopeError> {
        let hash = header.and_then(crate::PayloadHeader::compute_payload_hash);
        let hash = hash.ok_or(EnvelopeError::FieldMismatch("transactions"))?;
        self.verify_with_hash(hash, block_root, bid, signer, config)
    }

    fn verify_with_hash(
        &self,
        payload_hash: Root,
        block_root: Root,
        bid: &ExecutionPayloadBid,
        signer: &crate::PublicKey,
        config: &crate::NetworkConfig,
    ) -> Result<(), EnvelopeError> {
        let message = self.check_fields(payload_hash, block_root, bid, config)?;
        let is_valid = config.signature_scheme.verify(signer, message, &self.signature);
        is_valid.then_some(()).ok_or(EnvelopeError::InvalidSignature)
    }

    /// Is `verify` for a payload with `payload_hash`, without the check of the signature. Returns the signed message.
    pub fn check_fields(
        &self,
        payload_hash: Root,
        block_root: Root,
        bid: &ExecutionPayloadBid,
        config: &crate::NetworkConfig,
    ) -> Result<Root, EnvelopeError> {
        let require = |is_equal: bool, field_name| {
            is_equal.then_some(()).ok_or(EnvelopeError::FieldMismatch(field_name))
        };
        let envelope = &self.message;
        require(envelope.beacon_block_root == block_root, "beacon_block_root")?;
        require(envelope.builder_index == bid.builder_index, "builder_index")?;
        require(envelope.payload.slot == bid.slot, "slot")?;
        require(envelope.payload.parent_hash == bid.parent_payload_hash, "parent_hash")?;
        require(payload_hash == bid.payload_hash, "transactions")?;
        let envelope_root = envelope.compute_root(bid.payload_hash);
        Ok(config.get_signing_root(crate::Domain::Builder, envelope_root))
    }
}

#[cfg(test)]
mod tests {
    use tree_hash::TreeHash;

    use super::*;

    #[test]
    fn batched_hashing_matches_ssz() {
        let mut hasher = PayloadHasher::new(Root::repeat_byte(1), 9);
        for length in [0, 1, 31, 32, 33, 64, 1000, 70_001] {
            let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let payload = ExecutionPayload {
                parent_hash: Root::repeat_byte(1),
                slot: 9,
                transactions: VariableList::new(bytes).unwrap(),
            };
            let payload_hash = payload.compute_hash();
            assert_eq!(payload_hash, payload.tree_hash_root(), "length {length}");
            assert_eq!(hasher.compute_hash(&payload.transactions), payload_hash);
            let beacon_block_root = Root::repeat_byte(2);
            let envelope =
                ExecutionPayloadEnvelope { payload, builder_index: 3, beacon_block_root };
            assert_eq!(envelope.compute_root(payload_hash), envelope.tree_hash_root());
            let signed = SignedExecutionPayloadEnvelope {
                message: envelope,
                signature: Signature::default(),
            };
            assert_eq!(signed.encode(), ssz::Encode::as_ssz_bytes(&signed));
        }
    }
}
