//! Link faults for test networks.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::PeerId;

/// Returns what is sent instead of an encoded `relay::Frame`, or `None` to drop it.
pub type FrameFilter = Arc<dyn Fn(Bytes) -> Option<Bytes> + Send + Sync>;

/// The faults of the link between this node and one peer.
///
/// A blocked direction stalls its bytes without closing the connection. New connections fail if
/// either direction is blocked, as a TCP handshake does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCondition {
    /// Bytes from the peer stall.
    pub is_inbound_blocked: bool,
    /// Bytes to the peer stall.
    pub is_outbound_blocked: bool,
    /// Added to every byte that this node receives from the peer. Set it on both nodes for a
    /// round trip of twice this value.
    pub delay: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkConditions {
    /// Applies to the peers that are absent from `peers`.
    pub default: LinkCondition,
    pub peers: HashMap<PeerId, LinkCondition>,
}

impl LinkConditions {
    pub fn get_condition(&self, peer: PeerId) -> LinkCondition {
        self.peers.get(&peer).copied().unwrap_or(self.default)
    }
}
