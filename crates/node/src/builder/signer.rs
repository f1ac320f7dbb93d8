//! Generates payloads and signs the bids, envelopes and seals for them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_api::schema::BidParent;
use cassowary_shards::{compute_shard_root, encrypt_envelope};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Domain, Encode, ExecutionPayload, ExecutionPayloadBid, ExecutionPayloadEnvelope, Gwei,
    NetworkConfig, PayloadSeal, Root, SealKey, Signature, SignedExecutionPayloadBid,
    SignedExecutionPayloadEnvelope, SignedPayloadSeal, Slot, TreeHash, VariableList,
    compute_key_hash,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{BuilderKey, PayloadPlan};

/// In a compressible payload, the first half of each segment is random and the second is zero.
const SEGMENT_BYTES: usize = 256;

pub struct SealedPayload {
    /// The seal and the ciphertext.
    pub body: Bytes,
    pub key: SealKey,
}

pub struct PayloadSigner {
    pub config: NetworkConfig,
    pub key: BuilderKey,
}

fn create_payload(slot: Slot, parent_hash: Root, content: Bytes) -> Option<ExecutionPayload> {
    Some(ExecutionPayload {
        parent_hash,
        slot,
        transactions: VariableList::new(content.into()).ok()?,
    })
}

impl PayloadSigner {
    /// The secret key seeds the contents, so only this builder can generate them again.
    pub fn generate_content(&self, slot: Slot, plan: &PayloadPlan) -> Bytes {
        let seed = hash_parts(&[b"payload", self.key.secret_key.0.as_slice(), &slot.to_le_bytes()]);
        // The generator's output reveals its state, so it is seeded with a hash, not the key.
        let mut random = Xoshiro256PlusPlus::from_seed(seed.0);
        let mut bytes = vec![0; plan.byte_count.min(MAX_PAYLOAD_BYTES)];
        for segment in bytes.chunks_mut(SEGMENT_BYTES) {
            let random_length = segment.len().div_ceil(1 + usize::from(plan.is_compressible));
            random.fill_bytes(&mut segment[..random_length]);
        }
        bytes.into()
    }

    fn sign_root(&self, domain: Domain, object_root: Root) -> Signature {
        let message = self.config.get_signing_root(domain, object_root);
        self.config.signature_scheme.sign(&self.key.secret_key, message)
    }

    pub fn sign_bid(
        &self,
        slot: Slot,
        parent: BidParent,
        builder_index: u64,
        value: Gwei,
        content: Bytes,
    ) -> Option<SignedExecutionPayloadBid> {
        let payload = create_payload(slot, parent.parent_payload_hash, content)?;
        let message = ExecutionPayloadBid {
            parent_block_root: parent.parent_block_root,
            parent_payload_hash: parent.parent_payload_hash,
            payload_hash: payload.compute_hash(),
            slot,
            builder_index,
            value,
        };
        let signature = self.sign_root(Domain::Builder, message.tree_hash_root());
        Some(SignedExecutionPayloadBid { message, signature })
    }

    pub fn has_signed(&self, bid: &SignedExecutionPayloadBid) -> bool {
        self.has_signed_with_root(&bid.message, bid.signature.tree_hash_root())
    }

    /// Signatures are deterministic, so the root of one is enough, and signing is cheaper than verifying.
    pub fn has_signed_with_root(&self, bid: &ExecutionPayloadBid, signature_root: Root) -> bool {
        self.sign_root(Domain::Builder, bid.tree_hash_root()).tree_hash_root() == signature_root
    }

    /// Returns `None` if `content` does not yield the payload that `bid` commits to.
    pub fn sign_envelope(
        &self,
        beacon_block_root: Root,
        bid: &ExecutionPayloadBid,
        content: Bytes,
    ) -> Option<SignedExecutionPayloadEnvelope> {
        let payload = create_payload(bid.slot, bid.parent_payload_hash, content)?;
        if payload.compute_hash() != bid.payload_hash {
            return None;
        }
        let builder_index = bid.builder_index;
        let message = ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root };
        let signature = self.sign_root(Domain::Builder, message.compute_root(bid.payload_hash));
        Some(SignedExecutionPayloadEnvelope { message, signature })
    }

    /// Encrypts `envelope`. The key depends on the envelope, so it encrypts nothing else, and a
    /// restarted builder signs the same seal.
    pub fn seal_envelope(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
        parity_stripe_count: u64,
    ) -> Option<SealedPayload> {
        let (message, secret) = (&envelope.message, self.key.secret_key.0.as_slice());
        let key = hash_parts(&[b"seal", secret, message.beacon_block_root.as_slice()]);
        let ciphertext = encrypt_envelope(&envelope.encode(), key).ok()?;
        let message = PayloadSeal {
            slot: message.payload.slot,
            beacon_block_root: message.beacon_block_root,
            builder_index: message.builder_index,
            ciphertext_bytes: ciphertext.len() as u64,
            parity_stripe_count,
            shard_root: compute_shard_root(&ciphertext, parity_stripe_count)?,
            key_hash: compute_key_hash(key),
        };
        let signature = self.sign_root(Domain::Seal, message.tree_hash_root());
        let seal = SignedPayloadSeal { message, signature };
        Some(SealedPayload {
            body: [seal.as_ssz_bytes(), ciphertext].concat().into(),
            key: SealKey { seal, key },
        })
    }
}

/// Recognizes a key's bids among many valid blocks, with one signature for each builder index.
pub struct BidMatcher {
    signer: Arc<PayloadSigner>,
    /// Whether each index is the key's. All branches agree on that.
    indices: Mutex<HashMap<u64, bool>>,
}

impl BidMatcher {
    pub fn new(signer: Arc<PayloadSigner>) -> Self {
        Self { signer, indices: Mutex::default() }
    }

    pub fn is_own_bid(&self, bid: &SignedExecutionPayloadBid) -> bool {
        self.is_own_bid_with_root(&bid.message, bid.signature.tree_hash_root())
    }

    pub fn is_own_bid_with_root(&self, bid: &ExecutionPayloadBid, signature_root: Root) -> bool {
        let has_signed = || self.signer.has_signed_with_root(bid, signature_root);
        // The genesis block has an unsigned bid.
        bid.slot > 0 && *self.indices.lock().entry(bid.builder_index).or_insert_with(has_signed)
    }
}
