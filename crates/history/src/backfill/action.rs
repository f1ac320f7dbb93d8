//! What the scheduler asks its caller to do, and how a request can fail.

use std::time::Duration;

use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, Refusal, RequestError};

use super::inventory::Item;

/// Identifies a request from its `Action` until `handle_failure`, `handle_invalid` or
/// `handle_stored` ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ask what `peer` has, and report the result to `set_claims` and `finish_poll`.
    Poll {
        peer: PeerId,
    },
    Request {
        ticket: Ticket,
        peer: PeerId,
        item: Item,
        max_bytes: usize,
        timeout: Duration,
    },
    /// `peer` repeatedly failed to deliver what it announced.
    ReportBrokenClaim {
        peer: PeerId,
    },
    /// The first response of `peer` was verified.
    ReportSource {
        peer: PeerId,
    },
    /// Too few peers deliver.
    FindPeers,
    /// Whether to keep `peer` connected when the peer table is full.
    Protect {
        peer: PeerId,
        is_protected: bool,
    },
}

impl Action {
    /// Returns the command for an action that is not a request.
    pub fn to_peer_command(self) -> Option<NetworkCommand> {
        Some(match self {
            Self::FindPeers => NetworkCommand::FindHistoryPeers,
            Self::ReportSource { peer } => NetworkCommand::ReportHistorySource(peer),
            Self::Protect { peer, is_protected } => {
                NetworkCommand::ProtectPeer { peer, is_protected }
            }
            Self::ReportBrokenClaim { peer } => {
                let reason = "repeatedly did not deliver the history that it announced".into();
                NetworkCommand::ReportPeer { peer, offense: Offense::BrokenClaim, reason }
            }
            Self::Poll { .. } | Self::Request { .. } => return None,
        })
    }
}

/// An outcome that does not prove the peer hostile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Busy,
    Unavailable,
    /// The item has `byte_count` bytes, more than the request allowed.
    TooLarge {
        byte_count: usize,
    },
    /// A timeout or a broken stream.
    NoResponse,
    /// The node has no use for the response any more.
    Obsolete,
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused(Refusal::Busy) => Self::Busy,
            RequestError::Refused(_) => Self::Unavailable,
            RequestError::Timeout | RequestError::Disconnected | RequestError::Malformed => {
                Self::NoResponse
            }
        }
    }
}
