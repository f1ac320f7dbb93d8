//! The process's recent BLS results. Each entry is a fact about points, whoever asks, so the cache changes
//! costs and never a verdict. Only valid signatures add entries. See `journal/verified-signatures.md`.

use std::sync::LazyLock;

use blst::{MultiPoint, min_pk as curve};
use hashlink::LruCache;
use parking_lot::Mutex;

use super::Signature;
use super::bls::SIGNATURE_TAG;
use super::curve::MessagePoint;
use crate::Root;

const MAX_SIGNATURE_COUNT: usize = 1536;
const MAX_MESSAGE_COUNT: usize = 384;

static SIGNATURES: LazyLock<Mutex<LruCache<Signature, VerifiedSignature>>> =
    LazyLock::new(|| LruCache::new(MAX_SIGNATURE_COUNT).into());
static MESSAGE_POINTS: LazyLock<Mutex<LruCache<Root, MessagePoint>>> =
    LazyLock::new(|| LruCache::new(MAX_MESSAGE_COUNT).into());

/// The valid BLS signature of a message under a key, which can be a sum. Neither point is infinity.
#[derive(Clone, Copy)]
pub struct VerifiedSignature {
    pub(super) key: curve::PublicKey,
    pub(super) message: Root,
    pub(super) point: curve::Signature,
}

impl VerifiedSignature {
    /// Returns the key and the message for which `signature` has recently been valid.
    pub(super) fn find(signature: &Signature) -> Option<Self> {
        SIGNATURES.lock().get(signature).copied()
    }

    /// Adds it to the cache, and returns its encoding.
    pub(super) fn record(self) -> Signature {
        let signature = Signature(self.point.compress().into());
        SIGNATURES.lock().insert(signature, self);
        signature
    }

    /// Returns `None` unless `parts` sign one message, and their keys do not cancel.
    pub(super) fn sum(parts: &[Self]) -> Option<Self> {
        let message = parts.first()?.message;
        let key = Vec::from_iter(parts.iter().map(|part| part.key)).add().to_public_key();
        let point = Vec::from_iter(parts.iter().map(|part| part.point)).add().to_signature();
        (key != curve::PublicKey::default() && parts.iter().all(|part| part.message == message))
            .then_some(Self { key, message, point })
    }
}

/// Returns the cached point of `message`, or computes it.
pub(super) fn load_message_point(message: Root) -> MessagePoint {
    let point = MESSAGE_POINTS.lock().get(&message).copied();
    point.unwrap_or_else(|| MessagePoint::compute(message.as_slice(), SIGNATURE_TAG))
}

pub(super) fn record_message_point(message: Root, point: MessagePoint) {
    MESSAGE_POINTS.lock().insert(message, point);
}
