//! What a download asks its caller to do.

use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, RequestId};

use super::inventory::Piece;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ask what `peer` has, and report the result to `set_peer_inventory` and `finish_poll`.
    Poll {
        peer: PeerId,
    },
    /// Send it with this `id`, and end it with `handle_verified` or `handle_failure`. The sizes are those of
    /// `download::Offer`.
    Request {
        id: RequestId,
        peer: PeerId,
        piece: Piece,
        target_bytes: usize,
        max_bytes: usize,
    },
    Cancel(RequestId),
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
    pub fn to_command(self) -> Option<NetworkCommand> {
        Some(match self {
            Self::Cancel(id) => NetworkCommand::CancelRequest(id),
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
