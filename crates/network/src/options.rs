//! Start-up options.

use std::time::Duration;

use cassowary_types::Root;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::limits::{DEFAULT_TARGET_PEER_COUNT, MAX_PEER_COUNT_FACTOR};
use crate::{FrameFilter, LinkConditions, PeerAddress};

/// How gossip messages travel. The three relay variants interoperate; gossipsub does not with them.
/// `journal/dissemination.md` has the measurements of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Dissemination {
    /// Batched votes, payloads in pieces and mostly near providers.
    #[default]
    Relay,
    /// Announce-then-pull: a node offers a payload only once it has all of it. No node then waits
    /// for a peer that is itself waiting. Off because every hop adds a round trip and a whole
    /// transfer; turn it on if many peers forward headers and withhold their pieces.
    #[value(help = "The relay, but a payload is offered only once it is complete")]
    WholePayloads,
    /// Providers are chosen without regard to their round trip, so being near gains an attacker
    /// nothing. Off because it is slower across regions; turn it on if near peers are suspect.
    #[value(help = "The relay, but providers are chosen without regard to latency")]
    RandomPeers,
    /// The standard protocol, as a reference. Off because it needs several times the CPU time and
    /// bytes, and its send queues have no byte limit; turn it on, on all nodes, only to compare.
    #[value(help = "For comparison. Every node of the network must use it")]
    Gossipsub,
}

#[derive(Clone)]
pub struct NetworkOptions {
    /// The Ed25519 secret key.
    pub identity_seed: [u8; 32],
    /// Part of every protocol name, so that peers of other networks are refused.
    pub genesis_root: Root,
    /// Heartbeat, redial and liveness intervals derive from it.
    pub slot_duration: Duration,
    /// With it, history uploads pause at the start of each slot, while the block spreads.
    pub genesis_time: Option<cassowary_types::Timestamp>,
    /// `None` accepts no inbound connection. Port 0 selects a free port.
    pub listen_address: Option<PeerAddress>,
    /// The address that others dial. Default: the listen address, in which peers replace an
    /// unspecified IP address with the one that they observe.
    pub advertised_address: Option<PeerAddress>,
    /// `--peer` and the network file's `boot_nodes`. It may contain this node's own address.
    pub boot_nodes: Vec<PeerAddress>,
    /// The file in which the node stores its peers for its next start.
    pub peer_file: Option<std::path::PathBuf>,
    /// The node dials until it has this many peers.
    pub target_peer_count: usize,
    /// Peers beyond this count are evicted.
    pub max_peer_count: usize,
    pub dissemination: Dissemination,
    /// Limit of the responses that the history lane sends, in Mbit/s.
    pub upload_mbit_s: Option<f64>,
    /// Limit of the responses that the history lane receives, in Mbit/s.
    pub download_mbit_s: Option<f64>,
    /// Link faults for test networks. Off by default, because it adds a copy of every received
    /// byte; turn it on to partition or delay nodes that share a machine. See
    /// `journal/network.md`.
    pub link_conditions: Option<watch::Receiver<LinkConditions>>,
    /// Lets a test network turn this node into a faulty relay.
    pub frame_filter: Option<FrameFilter>,
}

impl NetworkOptions {
    /// Returns options with the default peer counts, no addresses and no bandwidth limits.
    pub fn new(identity_seed: [u8; 32], genesis_root: Root, slot_duration: Duration) -> Self {
        let target_peer_count = DEFAULT_TARGET_PEER_COUNT.into();
        Self {
            identity_seed,
            genesis_root,
            slot_duration,
            genesis_time: None,
            listen_address: None,
            advertised_address: None,
            boot_nodes: Vec::new(),
            peer_file: None,
            target_peer_count,
            max_peer_count: MAX_PEER_COUNT_FACTOR * target_peer_count,
            dissemination: Dissemination::default(),
            upload_mbit_s: None,
            download_mbit_s: None,
            link_conditions: None,
            frame_filter: None,
        }
    }
}
