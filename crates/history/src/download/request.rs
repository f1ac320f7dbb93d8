//! A request, and what a tracker and its owner tell each other about it.

use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{PeerId, Refusal, RequestError, RequestId};

/// What one request asks for.
pub trait RequestedData {
    /// Returns whether the responses for both subjects start with the same data.
    fn overlaps(&self, other: &Self) -> bool;
}

/// A peer that can take a request now.
pub struct Offer<'a, S> {
    pub peer: PeerId,
    /// What the peer delivers in the target time of a response. It is 0 for an unproven peer.
    pub target_bytes: usize,
    /// The largest allowed `NewRequest::max_bytes`.
    pub max_bytes: usize,
    /// Whether the peer has no request in flight.
    pub is_idle: bool,
    /// The subjects that must not be requested.
    pub reserved: &'a [&'a S],
    /// The subjects that arrive too slowly. A second request discards bytes, so it is the last choice.
    pub slow: &'a [&'a S],
}

/// The answer to an `Offer`.
#[derive(Debug)]
pub enum Selection<R> {
    Request(R),
    /// The peer's data is reserved, or depends on data that is being fetched.
    Blocked,
    /// The peer gets no offer until the next `RequestTracker::add_source`.
    Exhausted,
}

impl<R> Selection<R> {
    pub fn map<T>(self, convert: impl FnOnce(R) -> T) -> Selection<T> {
        match self {
            Self::Request(request) => Selection::Request(convert(request)),
            Self::Blocked => Selection::Blocked,
            Self::Exhausted => Selection::Exhausted,
        }
    }
}

/// A request that the tracker's owner has sent.
pub struct NewRequest<S> {
    pub id: RequestId,
    pub subject: S,
    pub max_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackerEvent {
    /// The tracker has ended the request. The owner must cancel it in the transport.
    Cancelled(RequestId),
    /// The first response of `peer` since it connected or timed out was verified.
    Proven { peer: PeerId },
    /// `peer` did not deliver, for the `failure_count`th time in a row.
    Failed { peer: PeerId, failure_count: u32 },
}

/// The end of a request without verified data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Busy,
    Unavailable,
    /// A timeout or a broken stream.
    NoResponse,
    /// The response is forged. The tracker forgets its peer.
    Invalid,
    /// A 0.5.3 peer cannot split its item of `byte_count` bytes, which exceeds the request's limit.
    TooLarge {
        byte_count: usize,
    },
    /// The result says nothing about the peer.
    Obsolete,
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused(Refusal::Busy) => Self::Busy,
            RequestError::Refused(_) | RequestError::Unsupported => Self::Unavailable,
            RequestError::Timeout | RequestError::Disconnected | RequestError::Malformed => {
                Self::NoResponse
            }
        }
    }
}

pub(super) struct Request<S> {
    pub peer: PeerId,
    pub subject: S,
    pub send_time: Timestamp,
    /// The response limit while in flight, then the response's length.
    pub reserved_bytes: usize,
    pub received_bytes: usize,
    /// `received_bytes`, plus the bytes of the peer's earlier responses since `send_time`. A server sends
    /// its responses in order, so those count as progress.
    pub progress_bytes: usize,
    /// The bytes of all responses from the peer since `send_time`.
    pub peer_bytes: usize,
    pub first_progress_time: Option<Timestamp>,
    /// Set once the response is complete.
    pub latency: Option<Duration>,
    /// Whether the peer was unproven at `send_time`.
    pub is_probe: bool,
    /// Whether it is a probe that repeats another request, or the peer's last request has failed.
    pub is_suspect: bool,
    /// Whether it repeats requests that were silent at `send_time`.
    pub is_early_copy: bool,
    pub trial: Option<Trial>,
}

/// The test of a request that repeats, or would displace, one that is receiving. Rates are those at its start.
#[derive(Clone, Copy)]
pub(super) struct Trial {
    pub rival_rate: f64,
    pub rival_bytes: usize,
    pub is_clearly_faster: bool,
    /// The rival that it replaces if it wins, since it exceeds the limits.
    pub displaced_id: Option<RequestId>,
    /// Of all responses together.
    pub total_rate: f64,
    pub total_bytes: usize,
}

impl<S> Request<S> {
    pub fn is_in_flight(&self) -> bool {
        self.latency.is_none()
    }

    pub fn is_receiving(&self) -> bool {
        self.is_in_flight() && self.progress_bytes > 0
    }

    fn get_seconds(&self, now: Timestamp) -> f64 {
        self.latency.unwrap_or(now.saturating_sub(self.send_time)).as_secs_f64().max(0.001)
    }

    /// Returns the `progress_bytes` a second, up to the end of the response.
    pub fn get_rate(&self, now: Timestamp) -> f64 {
        self.progress_bytes as f64 / self.get_seconds(now)
    }

    /// Returns the `peer_bytes` a second, up to the end of the response.
    pub fn get_peer_rate(&self, now: Timestamp) -> f64 {
        self.peer_bytes as f64 / self.get_seconds(now)
    }
}
