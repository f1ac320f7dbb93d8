//! The relay's frames. Each is a kind byte and its fields, with little-endian integers.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::{Buf, BufMut, Bytes};
use cassowary_shards::{MAX_SHARD_BYTES, MAX_SHARD_COUNT};
use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::{Topic, TrafficClass};

use super::collection::CollectorRoute;
use super::stripes::{Route, RouteUpdate, ShardSet, StripeMask};
use crate::limits::{MAX_BATCH_BYTES, MAX_COMPRESSION_RATIO};

/// The first 16 bytes of `SHA-256(topic index, body)`.
pub type ContentId = u128;
/// Bit `i` stands for the topic with index `i`.
pub type TopicMask = u128;

/// The topics after the subnets. A payload travels as its header and shards, so it has no index.
const GLOBAL_TOPICS: [Topic; 11] = [
    Topic::Block,
    Topic::PayloadHeader,
    Topic::ProposerSlashing,
    Topic::AttesterSlashing,
    Topic::Bid,
    Topic::Aggregate,
    Topic::PtcVote,
    Topic::SyncVote,
    Topic::Seal,
    Topic::SealKey,
    Topic::Operation,
];
/// The metric label and the traffic class of each kind byte. An offer follows the shards that were
/// pushed before it, so that its receiver does not request those again.
pub const FRAME_KINDS: [(&str, TrafficClass); 15] = [
    ("interest", TrafficClass::Vote),
    ("contribution", TrafficClass::Urgent),
    ("compressed", TrafficClass::Vote),
    ("messages", TrafficClass::Vote),
    ("announce", TrafficClass::Vote),
    ("request", TrafficClass::Vote),
    ("request_shards", TrafficClass::Urgent),
    ("shard", TrafficClass::Shard),
    ("query_shards", TrafficClass::Urgent),
    ("offer_shards", TrafficClass::Shard),
    ("routes", TrafficClass::Vote),
    ("broadcast", TrafficClass::Urgent),
    ("late_stripes", TrafficClass::Urgent),
    ("cancel_shards", TrafficClass::Urgent),
    ("received", TrafficClass::Urgent),
];
/// Is followed by the first two bytes of another frame, and by the rest in a zstd frame.
const COMPRESSED_KIND: u8 = 2;
const MESSAGES_KIND: u8 = 3;
const BROADCAST_KIND: u8 = 11;
const ANNOUNCE_KIND: u8 = 4;
const SHARD_KIND: u8 = 7;
/// A shorter frame fits in one packet.
const MIN_COMPRESSED_BYTES: usize = 1150;
const COMPRESSION_LEVEL: i32 = 1;
/// The kind byte, the id and the index.
pub const SHARD_PREFIX_BYTES: usize = 19;

fn get_topic_index(topic: Topic) -> u8 {
    match topic {
        Topic::SubnetVote(subnet) => (usize::from(subnet) % MAX_SUBNET_COUNT) as u8,
        _ => {
            let global_index = GLOBAL_TOPICS.iter().take_while(|it| **it != topic).count();
            MAX_SUBNET_COUNT.saturating_add(global_index) as u8
        }
    }
}

/// All forms of a payload share one subscription.
pub fn get_topic_mask(topic: Topic) -> TopicMask {
    use Topic::*;
    let is_payload = matches!(topic, Payload | SealedPayload | Seal | SealKey);
    1 << get_topic_index(if is_payload { PayloadHeader } else { topic })
}

pub fn compute_content_id(topic: Topic, body: &[u8]) -> ContentId {
    (&hash_parts(&[&[get_topic_index(topic)], body])[..]).get_u128_le()
}

/// Returns the traffic class of an encoded frame. Messages have that of their first.
pub fn get_traffic_class(frame: &[u8]) -> TrafficClass {
    use Topic::*;
    let urgent_topics = [Block, PayloadHeader, Seal, SealKey, PtcVote].map(get_topic_index);
    match frame {
        [COMPRESSED_KIND, inner @ ..] => get_traffic_class(inner),
        [MESSAGES_KIND, topic, ..] if urgent_topics.contains(topic) => TrafficClass::Urgent,
        [kind, ..] => FRAME_KINDS.get(usize::from(*kind)).map_or(TrafficClass::Vote, |it| it.1),
        [] => TrafficClass::Vote,
    }
}

/// Returns whether an encoded frame need not wake its receiver, which reads it within a 40th of a slot.
/// The first of several messages is the most urgent.
pub fn is_deferrable(frame: &[u8]) -> bool {
    match frame {
        [COMPRESSED_KIND, inner @ ..] => is_deferrable(inner),
        [MESSAGES_KIND, topic, ..] => {
            usize::from(*topic) < MAX_SUBNET_COUNT || *topic == get_topic_index(Topic::Aggregate)
        }
        _ => frame.first() == Some(&ANNOUNCE_KIND),
    }
}

/// Returns whether an encoded frame is one of the `shards` of the payload `id`.
pub fn is_shard_frame(mut frame: &[u8], id: ContentId, shards: &ShardSet) -> bool {
    frame.try_get_u8() == Ok(SHARD_KIND)
        && frame.try_get_u128_le() == Ok(id)
        && frame.try_get_u16_le().is_ok_and(|index| shards.contains(index.into()))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// The sender's topics, and those of them that it asks the receiver to push. Frames can overtake
    /// each other, so the one with the highest `sequence` counts.
    Interest {
        sequence: u32,
        subscribed: TopicMask,
        pushed: TopicMask,
        collector: CollectorRoute,
    },
    /// A PTC vote or a sync vote for the receiver's collector.
    Contribution(Topic, Bytes),
    Messages(Vec<(Topic, Bytes)>),
    /// The sender holds these valid messages.
    Announce(Vec<ContentId>),
    Request(Vec<ContentId>),
    /// Asks for shards of the payload with header `id`, each as soon as the receiver has it.
    RequestShards {
        id: ContentId,
        shards: ShardSet,
    },
    Shard {
        id: ContentId,
        index: u16,
        shard: Bytes,
    },
    /// The sender has `shards`. Without any, it cannot verify the header yet, and takes only the shards
    /// that it requests. Releases before 0.5.2 ignore this kind.
    CancelShards {
        id: ContentId,
        shards: ShardSet,
    },
    /// Asks for an offer as soon as the receiver has one of `shards`.
    QueryShards {
        id: ContentId,
        shards: ShardSet,
    },
    OfferShards {
        id: ContentId,
        shards: ShardSet,
    },
    /// The sender is the receiver's parent in `stripes`, and is waiting for their repair.
    LateStripes {
        id: ContentId,
        stripes: StripeMask,
    },
    Routes(Vec<RouteUpdate>),
    /// A block, a key or a large PTC vote from its publisher, which the receiver forwards to further peers.
    Broadcast(Topic, Bytes),
    /// The sender has this large message, and needs no copy. Releases before 0.7.0 ignore this kind.
    Received(ContentId),
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        let mut put_ids = |kind: u8, ids: &[ContentId]| {
            bytes.put_u8(kind);
            ids.iter().for_each(|id| bytes.put_u128_le(*id));
        };
        match self {
            Self::Interest { sequence, subscribed, pushed, collector } => {
                put_ids(0, &[(*sequence).into(), *subscribed, *pushed]);
                bytes.put_u64_le(collector.priority);
                bytes.put_u16_le(collector.delay_ms);
            }
            Self::Contribution(topic, body) => {
                bytes.put_u8(1);
                encode_message(*topic, body, &mut bytes);
            }
            Self::Messages(messages) => {
                bytes.put_u8(MESSAGES_KIND);
                bytes.reserve(messages.iter().map(|(_, body)| body.len().saturating_add(5)).sum());
                messages.iter().for_each(|(topic, body)| encode_message(*topic, body, &mut bytes));
                bytes = compress_frame(&bytes).unwrap_or(bytes);
            }
            Self::Broadcast(topic, body) => {
                bytes.put_u8(BROADCAST_KIND);
                encode_message(*topic, body, &mut bytes);
                bytes = compress_frame(&bytes).unwrap_or(bytes);
            }
            Self::Announce(ids) => put_ids(4, ids),
            Self::Request(ids) => put_ids(5, ids),
            Self::Received(id) => put_ids(14, &[*id]),
            Self::RequestShards { id, shards } => encode_shard_set(6, *id, shards, &mut bytes),
            Self::Shard { id, index, shard } => {
                put_ids(SHARD_KIND, &[*id]);
                bytes.reserve_exact(shard.len().saturating_add(size_of::<u16>()));
                bytes.put_u16_le(*index);
                bytes.put_slice(shard);
            }
            Self::QueryShards { id, shards } => encode_shard_set(8, *id, shards, &mut bytes),
            Self::OfferShards { id, shards } => encode_shard_set(9, *id, shards, &mut bytes),
            Self::CancelShards { id, shards } => encode_shard_set(13, *id, shards, &mut bytes),
            Self::LateStripes { id, stripes } => {
                put_ids(12, &[*id]);
                bytes.put_u32_le(*stripes);
            }
            Self::Routes(updates) => {
                bytes.put_u8(10);
                updates.iter().for_each(|update| encode_update(update, &mut bytes));
            }
        }
        bytes.into()
    }

    /// Returns `None` if `bytes` is not a frame. Bodies are slices of `bytes`.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        if let [COMPRESSED_KIND, inner @ ..] = &bytes[..] {
            bytes = decompress_frame(inner)?;
        }
        let bytes = &mut bytes;
        let get_id = |bytes: &mut Bytes| bytes.try_get_u128_le().ok();
        let frame = match bytes.try_get_u8().ok()? {
            0 => Self::Interest {
                sequence: get_id(bytes)?.try_into().ok()?,
                subscribed: get_id(bytes)?,
                pushed: get_id(bytes)?,
                collector: CollectorRoute {
                    priority: bytes.try_get_u64_le().ok()?,
                    delay_ms: bytes.try_get_u16_le().ok()?,
                },
            },
            1 => match decode_message(bytes)? {
                (topic @ (Topic::PtcVote | Topic::SyncVote), body) => {
                    Self::Contribution(topic, body)
                }
                _ => return None,
            },
            MESSAGES_KIND => Self::Messages(decode_list(bytes, decode_message)?),
            4 => Self::Announce(std::iter::from_fn(|| get_id(bytes)).collect()),
            5 => Self::Request(std::iter::from_fn(|| get_id(bytes)).collect()),
            6 => Self::RequestShards { id: get_id(bytes)?, shards: decode_shard_set(bytes)? },
            SHARD_KIND => {
                let (id, index) = (get_id(bytes)?, bytes.try_get_u16_le().ok()?);
                Self::Shard { id, index, shard: bytes.split_to(bytes.len().min(MAX_SHARD_BYTES)) }
            }
            8 => Self::QueryShards { id: get_id(bytes)?, shards: decode_shard_set(bytes)? },
            9 => Self::OfferShards { id: get_id(bytes)?, shards: decode_shard_set(bytes)? },
            BROADCAST_KIND => {
                decode_message(bytes).map(|(topic, body)| Self::Broadcast(topic, body))?
            }
            12 => Self::LateStripes { id: get_id(bytes)?, stripes: bytes.try_get_u32_le().ok()? },
            13 => Self::CancelShards { id: get_id(bytes)?, shards: decode_shard_set(bytes)? },
            14 => Self::Received(get_id(bytes)?),
            10 => Self::Routes(decode_list(bytes, decode_update)?),
            _ => return None,
        };
        bytes.is_empty().then_some(frame)
    }

    /// Returns what the frame counts as against its sender's rate limit.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Messages(messages) => messages.len().max(1),
            Self::Announce(ids) | Self::Request(ids) => ids.len().max(1),
            Self::Routes(updates) => updates.len().max(1),
            _ => 1,
        }
    }
}

fn decode_list<Item>(
    bytes: &mut Bytes,
    decode: fn(&mut Bytes) -> Option<Item>,
) -> Option<Vec<Item>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| decode(bytes))).collect()
}

fn encode_shard_set(kind: u8, id: ContentId, shards: &ShardSet, bytes: &mut Vec<u8>) {
    bytes.put_u8(kind);
    bytes.put_u128_le(id);
    let byte_count = shards.maximum().map_or(0, |index| (index / 8).saturating_add(1));
    bytes.extend(shards.as_slice().iter().flat_map(|word| word.to_le_bytes()).take(byte_count));
}

fn decode_shard_set(bytes: &mut Bytes) -> Option<ShardSet> {
    let is_valid = bytes.len() <= MAX_SHARD_COUNT.div_ceil(8);
    is_valid.then(|| cassowary_types::iter_set_bits(&std::mem::take(bytes)).collect())
}

/// An absent route has an empty path.
fn encode_update(update: &RouteUpdate, bytes: &mut Vec<u8>) {
    bytes.put_u64_le(update.builder_index);
    [update.sequence, update.acknowledged, update.pushed]
        .into_iter()
        .for_each(|value| bytes.put_u32_le(value));
    [update.load, update.capacity].into_iter().for_each(|value| bytes.put_u16_le(value));
    for (route, limit) in update.routes.iter().zip(update.limits) {
        let Route { delay, path } = route.unwrap_or(Route { delay: 0, path: 0 });
        bytes.put_u16_le(limit);
        bytes.put_u16_le(delay);
        bytes.put_u64_le(path);
    }
}

fn decode_update(bytes: &mut Bytes) -> Option<RouteUpdate> {
    let mut update = RouteUpdate {
        builder_index: bytes.try_get_u64_le().ok()?,
        sequence: bytes.try_get_u32_le().ok()?,
        acknowledged: bytes.try_get_u32_le().ok()?,
        pushed: bytes.try_get_u32_le().ok()?,
        load: bytes.try_get_u16_le().ok()?,
        capacity: bytes.try_get_u16_le().ok()?,
        ..RouteUpdate::default()
    };
    for (route, limit) in update.routes.iter_mut().zip(&mut update.limits) {
        *limit = bytes.try_get_u16_le().ok()?;
        let (delay, path) = (bytes.try_get_u16_le().ok()?, bytes.try_get_u64_le().ok()?);
        *route = (path != 0).then_some(Route { delay, path });
    }
    Some(update)
}

fn encode_message(topic: Topic, body: &[u8], bytes: &mut Vec<u8>) {
    bytes.put_u8(get_topic_index(topic));
    bytes.put_u32_le(body.len() as u32);
    bytes.put_slice(body);
}

fn get_max_decompressed_bytes(compressed: &[u8]) -> usize {
    MAX_BATCH_BYTES.min(compressed.len().saturating_mul(MAX_COMPRESSION_RATIO))
}

/// Returns `None` unless the compressed form of `frame` is shorter and within the receiver's limit.
fn compress_frame(frame: &[u8]) -> Option<Vec<u8>> {
    if !(MIN_COMPRESSED_BYTES..=MAX_BATCH_BYTES).contains(&frame.len()) {
        return None;
    }
    let (prefix, rest) = frame.split_at_checked(2)?;
    let compressed = zstd::bulk::compress(rest, COMPRESSION_LEVEL).ok()?;
    (compressed.len().saturating_add(4)..=get_max_decompressed_bytes(&compressed))
        .contains(&frame.len())
        .then(|| [&[COMPRESSED_KIND], prefix, &compressed].concat())
}

/// Only messages may be compressed. Frames about a payload are stored as they arrived, and zstd
/// allows any amount of padding.
fn decompress_frame(bytes: &[u8]) -> Option<Bytes> {
    let (prefix @ [MESSAGES_KIND | BROADCAST_KIND, _], compressed) = bytes.split_at_checked(2)?
    else {
        return None;
    };
    let rest = zstd::bulk::decompress(compressed, get_max_decompressed_bytes(compressed)).ok()?;
    Some([prefix, &rest].concat().into())
}

fn decode_message(bytes: &mut Bytes) -> Option<(Topic, Bytes)> {
    let index = bytes.try_get_u8().ok()?;
    let topic = match usize::from(index).checked_sub(MAX_SUBNET_COUNT) {
        Some(global_index) => *GLOBAL_TOPICS.get(global_index)?,
        None => Topic::SubnetVote(index),
    };
    let length = bytes.try_get_u32_le().ok()? as usize;
    (length <= topic.get_max_message_bytes().min(bytes.len()))
        .then(|| (topic, bytes.split_to(length)))
}
