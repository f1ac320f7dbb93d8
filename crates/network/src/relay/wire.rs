//! The relay's frames. Each is a kind byte and its fields, with little-endian integers.

use bytes::{Buf, BufMut, Bytes};
use cassowary_types::MAX_PIECE_COUNT;
use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::Topic;

/// The first 16 bytes of `SHA-256(topic index, body)`.
pub type ContentId = u128;
/// Bit `i` stands for the topic with index `i`.
pub type TopicMask = u128;

/// The topics after the subnets. A payload travels as its header and pieces, so it has no index.
const GLOBAL_TOPICS: [Topic; 8] = [
    Topic::Block,
    Topic::PayloadHeader,
    Topic::ProposerSlashing,
    Topic::AttesterSlashing,
    Topic::Bid,
    Topic::Aggregate,
    Topic::PtcVote,
    Topic::SyncVote,
];
/// The metric label of each kind byte.
pub const FRAME_KIND_NAMES: [&str; 10] = [
    "interest",
    "ping",
    "pong",
    "messages",
    "announce",
    "request",
    "request_pieces",
    "piece",
    "query_payload",
    "have_payload",
];
/// The kind byte, the id and the index.
pub const PIECE_PREFIX_BYTES: usize = 19;

fn get_topic_index(topic: Topic) -> u8 {
    match topic {
        Topic::SubnetVote(subnet) => subnet % MAX_SUBNET_COUNT as u8,
        Topic::Payload => get_topic_index(Topic::PayloadHeader),
        _ => (MAX_SUBNET_COUNT + GLOBAL_TOPICS.iter().take_while(|it| **it != topic).count()) as u8,
    }
}

pub fn get_topic_mask(topic: Topic) -> TopicMask {
    1 << get_topic_index(topic)
}

pub fn compute_content_id(topic: Topic, body: &[u8]) -> ContentId {
    (&hash_parts(&[&[get_topic_index(topic)], body])[..]).get_u128_le()
}

/// A set of piece indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PieceSet([u64; MAX_PIECE_COUNT.div_ceil(64)]);

impl PieceSet {
    pub fn contains(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }

    pub fn insert(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }
}

impl FromIterator<usize> for PieceSet {
    fn from_iter<Indices: IntoIterator<Item = usize>>(indices: Indices) -> Self {
        let mut set = Self::default();
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// The sender's topics, and those of them that it asks the receiver to push.
    Interest {
        subscribed: TopicMask,
        pushed: TopicMask,
    },
    Ping(u64),
    Pong(u64),
    Messages(Vec<(Topic, Bytes)>),
    /// The sender holds these valid messages.
    Announce(Vec<ContentId>),
    Request(Vec<ContentId>),
    /// Asks for pieces of the payload with header `id`, each as soon as the receiver has it. It
    /// replaces the sender's earlier request.
    RequestPieces {
        id: ContentId,
        pieces: PieceSet,
    },
    /// `data` is a zstd frame if it is shorter than the piece.
    Piece {
        id: ContentId,
        index: u16,
        data: Bytes,
    },
    /// Asks for `HavePayload` as soon as the receiver has every piece.
    QueryPayload(ContentId),
    HavePayload(ContentId),
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        let mut put_ids = |kind: u8, ids: &[ContentId]| {
            bytes.put_u8(kind);
            ids.iter().for_each(|id| bytes.put_u128_le(*id));
        };
        match self {
            Self::Interest { subscribed, pushed } => put_ids(0, &[*subscribed, *pushed]),
            Self::Ping(nonce) => put_ids(1, &[(*nonce).into()]),
            Self::Pong(nonce) => put_ids(2, &[(*nonce).into()]),
            Self::Messages(messages) => {
                bytes.reserve(messages.iter().map(|(_, body)| body.len() + 5).sum::<usize>() + 1);
                bytes.put_u8(3);
                for (topic, body) in messages {
                    bytes.put_u8(get_topic_index(*topic));
                    bytes.put_u32_le(body.len() as u32);
                    bytes.put_slice(body);
                }
            }
            Self::Announce(ids) => put_ids(4, ids),
            Self::Request(ids) => put_ids(5, ids),
            Self::RequestPieces { id, pieces } => {
                put_ids(6, &[*id]);
                pieces.0.iter().for_each(|word| bytes.put_u64_le(*word));
            }
            Self::Piece { id, index, data } => {
                put_ids(7, &[*id]);
                bytes.put_u16_le(*index);
                bytes.put_slice(data);
            }
            Self::QueryPayload(id) => put_ids(8, &[*id]),
            Self::HavePayload(id) => put_ids(9, &[*id]),
        }
        bytes.into()
    }

    /// Returns `None` if `bytes` is not a frame. Bodies are slices of `bytes`.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let bytes = &mut bytes;
        let get_id = |bytes: &mut Bytes| bytes.try_get_u128_le().ok();
        let frame = match bytes.try_get_u8().ok()? {
            0 => Self::Interest { subscribed: get_id(bytes)?, pushed: get_id(bytes)? },
            1 => Self::Ping(get_id(bytes)? as u64),
            2 => Self::Pong(get_id(bytes)? as u64),
            3 => {
                let mut messages = Vec::new();
                while !bytes.is_empty() {
                    messages.push(decode_message(bytes)?);
                }
                Self::Messages(messages)
            }
            4 => Self::Announce(std::iter::from_fn(|| get_id(bytes)).collect()),
            5 => Self::Request(std::iter::from_fn(|| get_id(bytes)).collect()),
            6 => {
                let (id, mut pieces) = (get_id(bytes)?, PieceSet::default());
                for word in &mut pieces.0 {
                    *word = bytes.try_get_u64_le().ok()?;
                }
                Self::RequestPieces { id, pieces }
            }
            7 => {
                let (id, index) = (get_id(bytes)?, bytes.try_get_u16_le().ok()?);
                Self::Piece { id, index, data: std::mem::take(bytes) }
            }
            8 => Self::QueryPayload(get_id(bytes)?),
            9 => Self::HavePayload(get_id(bytes)?),
            _ => return None,
        };
        bytes.is_empty().then_some(frame)
    }

    /// Returns what the frame counts as against its sender's rate limit.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Messages(messages) => messages.len().max(1),
            Self::Announce(ids) | Self::Request(ids) => ids.len().max(1),
            _ => 1,
        }
    }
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
