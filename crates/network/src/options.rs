//! Start-up options.

use std::time::Duration;

use cassowary_types::{NetworkConfig, Root, Schedule, SignatureScheme};

use crate::PeerAddress;
use crate::limits::{DEFAULT_TARGET_PEER_COUNT, MAX_PEER_COUNT_FACTOR};

#[derive(Clone)]
pub struct NetworkOptions {
    /// The Ed25519 secret key.
    pub identity_seed: [u8; 32],
    /// Part of every handshake, so that peers of other networks are refused.
    pub genesis_root: Root,
    /// Compared with that of each peer. See `NetworkCommand::SetEpoch`.
    pub schedule: Schedule,
    /// Heartbeat, redial and liveness intervals derive from it.
    pub slot_duration: Duration,
    /// The scheme of the votes that the relay aggregates.
    pub signature_scheme: SignatureScheme,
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
    /// Limit of the responses that the history channel sends, in Mbit/s.
    pub upload_mbit_s: Option<f64>,
    /// Limit of the responses that the history channel receives, in Mbit/s.
    pub download_mbit_s: Option<f64>,
    #[cfg(feature = "testing")]
    pub hooks: crate::TestHooks,
}

impl NetworkOptions {
    /// Is `new` with everything that the peers of the network `config` must agree on.
    pub fn from_config(identity_seed: [u8; 32], config: &NetworkConfig) -> Self {
        Self {
            schedule: config.schedule.clone(),
            signature_scheme: config.signature_scheme,
            ..Self::new(identity_seed, config.genesis_block_root, config.get_slot_duration())
        }
    }

    /// Returns options with the default peer counts, no addresses and no bandwidth limits.
    pub fn new(identity_seed: [u8; 32], genesis_root: Root, slot_duration: Duration) -> Self {
        let target_peer_count = DEFAULT_TARGET_PEER_COUNT.into();
        Self {
            identity_seed,
            genesis_root,
            schedule: Schedule::default(),
            slot_duration,
            signature_scheme: SignatureScheme::StandIn,
            listen_address: None,
            advertised_address: None,
            boot_nodes: Vec::new(),
            peer_file: None,
            target_peer_count,
            max_peer_count: MAX_PEER_COUNT_FACTOR * target_peer_count,
            upload_mbit_s: None,
            download_mbit_s: None,
            #[cfg(feature = "testing")]
            hooks: Default::default(),
        }
    }
}
