//! Sealed payloads: a builder spreads an encrypted envelope early, and reveals it with a key.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use crate::constants::MAX_PAYLOAD_BYTES;
use crate::hash::hash_parts;
use crate::{
    Domain, EnvelopeError, ExecutionPayloadBid, NetworkConfig, PublicKey, Root, Signature, Slot,
    TreeHash,
};

/// The largest envelope, plus more than zstd adds to incompressible bytes.
pub const MAX_CIPHERTEXT_BYTES: usize = MAX_PAYLOAD_BYTES + 64 * 1024;
/// The length of an encoded `SignedPayloadSeal`.
pub const SIGNED_SEAL_BYTES: usize = 224;

ssz_container! {
    /// A builder's commitment to a ciphertext and its key. It proves nothing about the payload.
    #[derive(Copy, Default)]
    pub struct PayloadSeal {
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        pub beacon_block_root: Root,
        #[serde(with = "serde_utils::quoted_u64")]
        pub builder_index: u64,
        #[serde(with = "serde_utils::quoted_u64")]
        pub ciphertext_bytes: u64,
        #[serde(with = "serde_utils::quoted_u64")]
        pub parity_stripe_count: u64,
        pub shard_root: Root,
        /// SHA-256 of the key.
        pub key_hash: Root,
    }

    #[derive(Copy, Default)]
    pub struct SignedPayloadSeal {
        pub message: PayloadSeal,
        pub signature: Signature,
    }

    /// The reveal of a sealed payload. It repeats the seal, so it can be verified by itself.
    #[derive(Copy)]
    pub struct SealKey {
        pub seal: SignedPayloadSeal,
        pub key: Root,
    }
}

pub fn compute_key_hash(key: Root) -> Root {
    hash_parts(&[key.as_slice()])
}

impl SignedPayloadSeal {
    /// Checks that the builder of `bid`, whose key is `signer`, has signed this seal.
    pub fn verify(
        &self,
        bid: &ExecutionPayloadBid,
        signer: &PublicKey,
        config: &NetworkConfig,
    ) -> Result<(), EnvelopeError> {
        if self.message.slot != bid.slot {
            return Err(EnvelopeError::FieldMismatch("slot"));
        }
        if self.message.builder_index != bid.builder_index {
            return Err(EnvelopeError::FieldMismatch("builder_index"));
        }
        let message = config.get_signing_root(Domain::Seal, self.message.tree_hash_root());
        let is_valid = config.signature_scheme.verify(signer, message, &self.signature);
        is_valid.then_some(()).ok_or(EnvelopeError::InvalidSignature)
    }

    /// Splits the body of `Topic::SealedPayload` into its seal and its ciphertext. Returns `None`
    /// if the length is not the one that the seal states.
    pub fn split_sealed_payload(body: &[u8]) -> Option<(Self, &[u8])> {
        let (prefix, ciphertext) = body.split_at_checked(SIGNED_SEAL_BYTES)?;
        let seal: Self = ssz::Decode::from_ssz_bytes(prefix).ok()?;
        (seal.message.ciphertext_bytes == ciphertext.len() as u64).then_some((seal, ciphertext))
    }
}
