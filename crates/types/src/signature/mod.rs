//! One interface with BLS's operations and sizes, over the scheme that the network file names.

mod batch;
mod bls;
mod bls_batch;
mod cache;
mod curve;
mod key_hint;
#[cfg(target_arch = "x86_64")]
mod square_root;
mod stand_in;
#[cfg(test)]
mod tests;

use alloy_primitives::FixedBytes;
use serde::{Deserialize, Serialize};

pub use self::batch::SignatureBatch;
pub use self::cache::VerifiedSignature;
pub use self::key_hint::{KEY_HINT_BYTES, KeyHint, SignerKey};
pub use self::stand_in::StandInKeySum;
use crate::Root;

/// Declares a byte string that SSZ and JSON treat as a byte vector.
macro_rules! byte_vector {
    ($name:ident, $length:literal) => {
        #[derive(
            Clone,
            Copy,
            Debug,
            Default,
            PartialEq,
            Eq,
            Hash,
            Serialize,
            Deserialize,
            ssz_derive::Encode,
            ssz_derive::Decode,
        )]
        #[ssz(struct_behaviour = "transparent")]
        #[serde(transparent)]
        pub struct $name(pub FixedBytes<$length>);

        impl tree_hash::TreeHash for $name {
            fn tree_hash_type() -> tree_hash::TreeHashType {
                tree_hash::TreeHashType::Vector
            }

            fn tree_hash_packed_encoding(&self) -> tree_hash::PackedEncoding {
                unreachable!("a vector is never packed")
            }

            fn tree_hash_packing_factor() -> usize {
                unreachable!("a vector is never packed")
            }

            fn tree_hash_root(&self) -> Root {
                tree_hash::merkle_root(self.0.as_slice(), 0)
            }
        }
    };
}

byte_vector!(PublicKey, 48);
byte_vector!(Signature, 96);

/// 32 secret bytes. BLS reads them as a big-endian scalar modulo the group order, which is
/// Ethereum's encoding.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SecretKey(pub FixedBytes<32>);

impl SecretKey {
    /// Returns a uniformly distributed key that every BLS library accepts: a nonzero scalar below the
    /// group order. After `None`, call it again with new bytes.
    pub fn from_random_bytes(random_bytes: [u8; 32]) -> Option<Self> {
        bls::create_secret_key(random_bytes)
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SignatureScheme {
    /// Linear arithmetic with BLS's algebra. Anyone can forge it.
    StandIn,
    /// BLS12-381 with Ethereum's ciphersuite.
    Bls,
}

/// One signature of `message` by the holder of `key`, which may be an aggregate key.
#[derive(Clone, Copy, Debug)]
pub struct SignatureSet {
    pub key: PublicKey,
    pub message: Root,
    pub signature: Signature,
}

/// Calls the function of the same name in the module of `$scheme`.
macro_rules! dispatch {
    ($scheme:expr, $function:ident($($argument:expr),*)) => {
        match $scheme {
            SignatureScheme::StandIn => stand_in::$function($($argument),*),
            SignatureScheme::Bls => bls::$function($($argument),*),
        }
    };
}

impl SignatureScheme {
    pub fn derive_public_key(self, secret_key: &SecretKey) -> PublicKey {
        dispatch!(self, derive_public_key(secret_key))
    }

    /// Returns the index of the first pair whose public key is not that of its secret key. Under BLS
    /// it is several times cheaper than deriving each key, if all match; see `journal/signatures.md`.
    pub fn find_mismatched_key(self, pairs: &[(&SecretKey, PublicKey)]) -> Option<usize> {
        if self == Self::Bls && pairs.len() > 1 && bls::is_linear_combination_equal(pairs) {
            return None;
        }
        pairs.iter().position(|(secret_key, key)| self.derive_public_key(secret_key) != *key)
    }

    /// Returns whether `key` encodes an element of the key group other than the identity.
    pub fn is_valid_key(self, key: &PublicKey) -> bool {
        dispatch!(self, is_valid_key(key))
    }

    /// Returns a proof that the caller knows the secret key. Aggregation is sound only among proven
    /// keys: an unproven one can be chosen to cancel the others.
    pub fn prove_possession(self, secret_key: &SecretKey) -> Signature {
        dispatch!(self, prove_possession(secret_key))
    }

    /// Returns whether `key` is valid and `proof` is its proof of possession.
    pub fn verify_possession(self, key: &PublicKey, proof: &Signature) -> bool {
        dispatch!(self, verify_possession(key, proof))
    }

    pub fn sign(self, secret_key: &SecretKey, message: Root) -> Signature {
        self.sign_aggregate([secret_key], message)
    }

    /// Returns the aggregate of the signatures of `message` by `secret_keys`.
    pub fn sign_aggregate<'a>(
        self,
        secret_keys: impl IntoIterator<Item = &'a SecretKey>,
        message: Root,
    ) -> Signature {
        dispatch!(self, sign_aggregate(secret_keys.into_iter(), message))
    }

    /// Is `sign_aggregate` for a signature that this process will verify, which then needs no pairing.
    pub fn sign_and_record<'a>(
        self,
        secret_keys: impl IntoIterator<Item = &'a SecretKey>,
        message: Root,
    ) -> Signature {
        match self {
            Self::StandIn => self.sign_aggregate(secret_keys, message),
            Self::Bls => bls::sign_and_record(secret_keys.into_iter(), message),
        }
    }

    /// Does the part of signing or verifying a message that needs no signature. Only BLS has one.
    pub fn prepare_message(self, compute_message: impl FnOnce() -> Root) {
        if self == Self::Bls {
            bls::prepare_message(compute_message());
        }
    }

    pub fn verify(self, key: &PublicKey, message: Root, signature: &Signature) -> bool {
        self.fast_aggregate_verify([key], message, signature)
    }

    /// Returns whether all of `keys` signed `message`. False if `keys` is empty.
    pub fn fast_aggregate_verify(
        self,
        keys: impl IntoIterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> bool {
        let mut keys = keys.into_iter().peekable();
        if self == Self::StandIn {
            return keys.peek().is_some()
                && stand_in::fast_aggregate_verify(keys, message, signature);
        }
        let mut batch = SignatureBatch::new(self);
        batch.add(keys, message, signature);
        batch.verify()
    }

    /// Returns whether every set is valid. It adds nothing to the cache.
    pub fn verify_batch(self, sets: &[SignatureSet]) -> bool {
        let mut batch = SignatureBatch::new_uncached(self);
        sets.iter().for_each(|set| _ = batch.add([&set.key], set.message, &set.signature));
        batch.verify()
    }

    /// Returns the sum of `signatures`, or `None` if one is not a valid encoding. The sum of no
    /// signatures is the scheme's identity element.
    pub fn aggregate<'a>(
        self,
        signatures: impl IntoIterator<Item = &'a Signature>,
    ) -> Option<Signature> {
        dispatch!(self, aggregate(signatures.into_iter()))
    }

    /// Returns whether `signature` is the BLS identity, which never verifies. Valid signatures sum to it if
    /// their keys cancel, and anybody can deposit such keys. See `journal/bugs/F440-keys-that-cancel.md`.
    pub fn is_refused_identity(self, signature: &Signature) -> bool {
        self == Self::Bls && *signature == bls::get_empty_signature()
    }

    /// Returns the sum of `keys`, or `None` if one is not a valid encoding.
    pub fn aggregate_keys(self, keys: impl IntoIterator<Item: SignerKey>) -> Option<PublicKey> {
        dispatch!(self, aggregate_keys(keys.into_iter()))
    }

    /// Returns the key that cancels `key` in a sum.
    pub fn negate_key(self, key: &PublicKey) -> PublicKey {
        dispatch!(self, negate_key(key))
    }

    /// Returns the signature of an aggregate without signers.
    pub fn get_empty_signature(self) -> Signature {
        dispatch!(self, get_empty_signature())
    }
}

impl std::fmt::Display for SignatureScheme {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for SignatureScheme {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}
