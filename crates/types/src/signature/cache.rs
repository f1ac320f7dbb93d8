//! The process's recent BLS results. Each entry is a fact about points, whoever asks, so the cache changes
//! costs and never a verdict. Only valid signatures add entries. See `journal/verified-signatures.md`.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::LazyLock;

use blst::{MultiPoint, min_pk as curve};
use parking_lot::Mutex;

use super::Signature;
use super::bls::SIGNATURE_TAG;
use super::curve::MessagePoint;
use crate::Root;

/// These capacities fill a hash table of a power of two. An entry lasts for at least this many others.
const SIGNATURES_PER_GENERATION: usize = 896;
const MESSAGES_PER_GENERATION: usize = 224;

static SIGNATURES: LazyLock<Mutex<RecentMap<Signature, VerifiedSignature>>> =
    LazyLock::new(|| RecentMap::new(SIGNATURES_PER_GENERATION).into());
static MESSAGE_POINTS: LazyLock<Mutex<RecentMap<Root, MessagePoint>>> =
    LazyLock::new(|| RecentMap::new(MESSAGES_PER_GENERATION).into());

/// Drops its older generation when the newer one is full.
struct RecentMap<Key, Value> {
    generations: [HashMap<Key, Box<Value>>; 2],
    generation_size: usize,
}

impl<Key: Eq + Hash, Value: Copy> RecentMap<Key, Value> {
    fn new(generation_size: usize) -> Self {
        Self { generations: Default::default(), generation_size }
    }

    fn get(&self, key: &Key) -> Option<Value> {
        self.generations.iter().find_map(|generation| generation.get(key)).map(|value| **value)
    }

    fn insert(&mut self, key: Key, value: Value) {
        if self.generations[0].len() >= self.generation_size {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(key, value.into());
    }
}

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
        SIGNATURES.lock().get(signature)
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
    let point = MESSAGE_POINTS.lock().get(&message);
    point.unwrap_or_else(|| MessagePoint::compute(message.as_slice(), SIGNATURE_TAG))
}

pub(super) fn record_message_point(message: Root, point: MessagePoint) {
    MESSAGE_POINTS.lock().insert(message, point);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_keeps_between_one_and_two_generations() {
        let mut map = RecentMap::new(4);
        for key in 0..20 {
            map.insert(key, key);
            assert!((key.max(4) - 4..=key).all(|it| map.get(&it) == Some(it)));
            assert!((0..=key).filter_map(|it| map.get(&it)).count() <= 8);
        }
    }
}
