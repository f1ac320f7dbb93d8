//! Builders that misuse seals. A node's API would refuse most of it, so such a builder is also a
//! peer, and sends each node the relay frames of its choice.

mod peer;

use anyhow::Context;
use cassowary_network::relay::{Frame, compute_content_id};
use cassowary_shards::*;
use cassowary_types::p2p::Topic;
use cassowary_types::*;
use serde::{Deserialize, Serialize};

pub use self::peer::{Attack, run_builder_peer};

/// The number of nodes that get frames. The others get what these relay.
const TARGET_COUNT: usize = 3;
const ALL_TARGETS: &[usize] = &[0, 1, 2];
const SEAL_TWELFTHS: f64 = 1.0;
const REVEAL_TWELFTHS: f64 = 3.0;
/// Just before the PTC's deadline, so that only the first receivers vote the payload present.
const DEADLINE_TWELFTHS: f64 = 5.9;
/// Just before a seal expires, so that only the first receivers accept its key.
const EXPIRY_TWELFTHS: f64 = 23.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BuilderBehaviour {
    /// Sends the ciphertext, and never the key.
    WithheldKey,
    /// Sends the key and all shards but one.
    WithheldShards,
    /// Sends the key to one node, at the PTC's deadline.
    PartialKey,
    /// Sends the key to one node, as the seal expires.
    ExpiringKey,
    /// Sends the key in time, and the shards to one node at the PTC's deadline.
    PartialShards,
    /// Seals an envelope whose transactions are not those of the bid.
    Garbage,
    /// Replaces data shards with parity that decodes to other bytes.
    WrongParity,
    /// The same, but one node gets all data shards, so nodes decode different bytes.
    AmbiguousParity,
    /// Sends each of three nodes another seal: two of the envelope, and one of garbage.
    SeveralSeals,
}

/// One frame for one node.
struct Transmission {
    time: Timestamp,
    /// Below `TARGET_COUNT`.
    target_index: usize,
    frame: Frame,
}

/// The frames of one seal.
struct SealedFrames {
    header: Frame,
    /// The first `data_count` are data, and the others parity.
    shards: Vec<Frame>,
    data_count: usize,
    key: Frame,
}

impl SealedFrames {
    fn new(
        envelope: &SignedExecutionPayloadEnvelope,
        has_wrong_parity: bool,
        config: &NetworkConfig,
        secret_key: &SecretKey,
    ) -> Option<Self> {
        let key = Root::new(rand::random());
        let ciphertext = encrypt_envelope(&envelope.encode(), key).ok()?;
        let parity_stripe_count = if has_wrong_parity { MAX_PARITY_STRIPE_COUNT as u64 } else { 0 };
        let (shard_root, shards) = split_with_wrong_parity(&ciphertext, parity_stripe_count)?;
        let message = PayloadSeal {
            slot: envelope.message.payload.slot,
            beacon_block_root: envelope.message.beacon_block_root,
            builder_index: envelope.message.builder_index,
            ciphertext_bytes: ciphertext.len() as u64,
            parity_stripe_count,
            shard_root,
            key_hash: compute_key_hash(key),
        };
        let root = config.get_signing_root(Domain::Seal, message.tree_hash_root());
        let signature = config.signature_scheme.sign(secret_key, root);
        let seal = SignedPayloadSeal { message, signature };
        let header = seal.as_ssz_bytes();
        let layout = ShardHeader::decode(Topic::Seal, &header)?.get_layout();
        let id = compute_content_id(Topic::Seal, &header);
        let shards = (0u16..).zip(shards).map(|(index, shard)| Frame::Shard {
            id,
            index,
            shard: shard.into(),
        });
        let key = SealKey { seal, key }.as_ssz_bytes();
        Some(Self {
            data_count: layout.data_count,
            header: Frame::Messages(vec![(Topic::Seal, header.into())]),
            shards: shards.collect(),
            key: Frame::Messages(vec![(Topic::SealKey, key.into())]),
        })
    }

    /// Returns the header, and the shards with `indices`.
    fn list_frames(&self, indices: impl std::ops::RangeBounds<usize>) -> Vec<&Frame> {
        let shards = self.shards.iter().enumerate().filter(|(index, _)| indices.contains(index));
        [&self.header].into_iter().chain(shards.map(|(_, frame)| frame)).collect()
    }
}

impl BuilderBehaviour {
    /// Returns whether the frames of all nodes together do not yield the payload.
    pub fn withholds_payload(self) -> bool {
        matches!(self, Self::WithheldKey | Self::WithheldShards) || self.decrypts_to_garbage()
    }

    /// Returns whether every node decrypts something other than the payload.
    pub fn decrypts_to_garbage(self) -> bool {
        matches!(self, Self::Garbage | Self::WrongParity)
    }

    fn plan_transmissions(
        self,
        envelope: &SignedExecutionPayloadEnvelope,
        config: &NetworkConfig,
        secret_key: &SecretKey,
    ) -> anyhow::Result<Vec<Transmission>> {
        let mut garbage = envelope.clone();
        garbage.message.payload.transactions.iter_mut().for_each(|byte| *byte ^= 1);
        let has_wrong_parity = matches!(self, Self::WrongParity | Self::AmbiguousParity);
        let seal_envelope = |envelope| {
            SealedFrames::new(envelope, has_wrong_parity, config, secret_key)
                .context("cannot seal the envelope")
        };
        let sealed = seal_envelope(if self == Self::Garbage { &garbage } else { envelope })?;
        let slot_start = config.get_slot_start(envelope.message.payload.slot);
        let mut transmissions = Vec::new();
        let mut add_frames = |twelfths: f64, target_indices: &[usize], frames: Vec<&Frame>| {
            let time = slot_start + config.get_slot_duration().mul_f64(twelfths / 12.0);
            for &target_index in target_indices {
                let frames = frames.iter().copied().cloned();
                transmissions.extend(frames.map(|frame| Transmission {
                    time,
                    target_index,
                    frame,
                }));
            }
        };
        let last_indices = sealed.shards.len() - sealed.data_count..;
        match self {
            Self::WithheldShards => add_frames(SEAL_TWELFTHS, ALL_TARGETS, sealed.list_frames(1..)),
            Self::PartialShards => {
                add_frames(SEAL_TWELFTHS, ALL_TARGETS, vec![&sealed.header]);
                add_frames(DEADLINE_TWELFTHS, &[0], sealed.list_frames(..));
            }
            Self::WrongParity => {
                add_frames(SEAL_TWELFTHS, ALL_TARGETS, sealed.list_frames(last_indices))
            }
            Self::AmbiguousParity => {
                add_frames(SEAL_TWELFTHS, &[0], sealed.list_frames(..sealed.data_count));
                add_frames(SEAL_TWELFTHS, &[1, 2], sealed.list_frames(last_indices));
            }
            Self::SeveralSeals => {
                add_frames(SEAL_TWELFTHS, &[0], sealed.list_frames(..));
                for (target_index, envelope) in [(1, envelope), (2, &garbage)] {
                    let other = seal_envelope(envelope)?;
                    add_frames(SEAL_TWELFTHS, &[target_index], other.list_frames(..));
                    add_frames(REVEAL_TWELFTHS, ALL_TARGETS, vec![&other.key]);
                }
            }
            _ => add_frames(SEAL_TWELFTHS, ALL_TARGETS, sealed.list_frames(..)),
        }
        match self {
            Self::WithheldKey => {}
            Self::PartialKey => add_frames(DEADLINE_TWELFTHS, &[0], vec![&sealed.key]),
            Self::ExpiringKey => add_frames(EXPIRY_TWELFTHS, &[0], vec![&sealed.key]),
            _ => add_frames(REVEAL_TWELFTHS, ALL_TARGETS, vec![&sealed.key]),
        }
        Ok(transmissions)
    }
}
