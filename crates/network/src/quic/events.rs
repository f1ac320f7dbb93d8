//! What the transport hands to its caller.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use cassowary_types::p2p::{PeerId, RequestError, RequestId};
use quinn_proto::StreamId;

use super::record::Record;
use crate::channel::ChannelId;

/// Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseCause {
    #[error("no UDP packet came back")]
    NoReply,
    #[error("the peer stopped answering")]
    Timeout,
    #[error("the peer has another genesis root or protocol version")]
    OtherNetwork,
    #[error("the peer has another identity")]
    OtherIdentity,
    #[error("the address cannot be dialled")]
    InvalidAddress,
    #[error("the peer violated the protocol")]
    ProtocolError,
    #[error("the connection exceeded a buffer limit")]
    BufferLimit,
    #[error("the peer closed the connection")]
    ClosedByPeer,
    #[error("this node closed the connection")]
    ClosedLocally,
}

pub enum TransportEvent {
    Authenticated(PeerId),
    Frame(Record),
    /// Expects `send_response` or `cancel_response`.
    Request {
        stream: StreamId,
        record: Record,
    },
    /// The peer has acknowledged the whole response, or has cancelled the request.
    ResponseEnded {
        stream: StreamId,
        is_delivered: bool,
    },
    Response {
        peer: PeerId,
        channel: ChannelId,
        id: RequestId,
        result: Result<Record, RequestError>,
    },
    /// See `NetworkEvent::ResponseProgress`.
    ResponseProgress {
        channel: ChannelId,
        id: RequestId,
        received_bytes: usize,
    },
    /// The last event of every connection.
    Closed(CloseCause),
}

pub type Events = VecDeque<(ConnectionId, TransportEvent)>;

/// UDP payloads for one address. They are in the buffer that `poll_transmit` was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub destination: SocketAddr,
    /// The length of each payload but the last, which may be shorter.
    pub segment_size: usize,
    /// The local address that the peer dialled.
    pub source_ip: Option<IpAddr>,
}

impl From<quinn_proto::Transmit> for Transmit {
    fn from(transmit: quinn_proto::Transmit) -> Self {
        let segment_size = transmit.segment_size.unwrap_or(transmit.size);
        Self { destination: transmit.destination, segment_size, source_ip: transmit.src_ip }
    }
}
