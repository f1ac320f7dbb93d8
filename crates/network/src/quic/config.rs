//! Every setting of quinn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use cassowary_types::Root;
use parking_lot::Mutex;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, ConnectionIdGenerator, Endpoint,
    EndpointConfig, NoneTokenStore, ServerConfig, TimeSource, TransportConfig, VarInt,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ring::{hkdf, hmac};
use sha2::{Digest, Sha256};

use super::controller::FeedbackController;
use super::hints::HINT_BYTES;
use super::tls;
use crate::limits::*;

/// The newest version of the wire protocol. A change that older nodes cannot ignore needs a new one. A connection
/// uses the newest that both ends have. Release 0.5.3 has version 1, whose handshake lacks the schedule.
pub const WIRE_VERSION: u32 = 2;
pub const CONNECTION_ID_BYTES: usize = HINT_BYTES + 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Crypto {
    #[default]
    Tls,
    /// No encryption and no authentication, for simulations.
    #[cfg(feature = "testing")]
    Null,
}

#[derive(Clone)]
pub struct Config {
    pub identity_seed: [u8; 32],
    pub genesis_root: Root,
    pub wire_version: u32,
    pub crypto: Crypto,
    pub is_listening: bool,
    /// The time for a handshake, and for a peer to acknowledge any packet.
    pub timeout: Duration,
    /// The longest time for which a peer leaves a deferrable packet unread.
    pub max_deferral: Duration,
    pub upload_mbit_s: Option<f64>,
    pub download_mbit_s: Option<f64>,
    pub seed: u64,
}

/// The core's time in seconds, for the expiry of retry tokens.
#[derive(Default)]
pub struct TokenClock(pub AtomicU64);

impl TimeSource for TokenClock {
    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.0.load(Ordering::Relaxed))
    }
}

#[derive(Clone)]
struct SeededIds(Arc<Mutex<StdRng>>);

impl ConnectionIdGenerator for SeededIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut bytes: [u8; CONNECTION_ID_BYTES] = self.0.lock().random();
        bytes[..HINT_BYTES].fill(0);
        ConnectionId::new(&bytes)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

impl Config {
    fn derive_secret(&self, label: &str, salt: u64) -> [u8; 32] {
        Sha256::digest([&self.identity_seed, label.as_bytes(), &salt.to_le_bytes()].concat()).into()
    }

    pub fn create_endpoint(&self, clock: Arc<TokenClock>) -> (Endpoint, ClientConfig) {
        let get_name = |version| tls::format_protocol_name(version, self.genesis_root);
        let protocol_names = (1..=self.wire_version).rev().map(get_name).collect();
        let (client_crypto, server_crypto) = match self.crypto {
            Crypto::Tls => tls::create_configs(self.identity_seed, protocol_names),
            #[cfg(feature = "testing")]
            Crypto::Null => {
                let peer = crate::derive_peer_id(self.identity_seed);
                super::null_crypto::create_configs(peer, get_name(WIRE_VERSION))
            }
        };
        let transport = Arc::new(self.create_transport_config());
        let random = StdRng::from_seed(self.derive_secret("connection ids", self.seed));
        let ids = SeededIds(Arc::new(random.into()));

        let mut client = ClientConfig::new(client_crypto);
        let initial_ids = ids.clone();
        client
            .transport_config(transport.clone())
            .token_store(Arc::new(NoneTokenStore))
            .initial_dst_cid_provider(Arc::new(move || initial_ids.clone().generate_cid()));

        let token_key = self.derive_secret("retry tokens", self.seed);
        let token_key = hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &token_key);
        let mut server = ServerConfig::new(server_crypto, Arc::new(token_key));
        // Each attempt is accepted or dropped as it arrives, so quinn buffers none.
        server.max_incoming(1).incoming_buffer_size(0).incoming_buffer_size_total(0);
        // `Connection::is_valid_source` limits it to a new port, as after a NAT's rebinding.
        server.transport_config(transport).migration(true).time_source(clock);
        server.validation_token.sent(0);

        // The key depends on the identity alone, so that a restarted node resets its old connections.
        let reset_key =
            hmac::Key::new(hmac::HMAC_SHA256, &self.derive_secret("stateless reset", 0));
        let mut endpoint = EndpointConfig::new(Arc::new(reset_key));
        endpoint
            .cid_generator(move || Box::new(ids.clone()))
            .supported_versions(vec![1])
            .min_reset_interval(STATELESS_RESET_INTERVAL);
        let seed = Some(self.derive_secret("endpoint", self.seed));
        let server = self.is_listening.then(|| Arc::new(server));
        (Endpoint::new(Arc::new(endpoint), server, false, seed), client)
    }

    fn create_transport_config(&self) -> TransportConfig {
        // A node acknowledges what it has read before it sleeps, since a timer would wake it again.
        let mut acknowledgements = AckFrequencyConfig::default();
        acknowledgements.ack_eliciting_threshold(VarInt::from_u32(0));
        let stream_window = match self.download_mbit_s {
            Some(_) => CAPPED_STREAM_WINDOW_BYTES,
            None => CONNECTION_WINDOW_BYTES,
        };
        let mut config = TransportConfig::default();
        config
            .max_concurrent_bidi_streams(MAX_REQUEST_STREAMS.into())
            .max_concurrent_uni_streams(MAX_FRAME_STREAMS.into())
            .receive_window(HANDSHAKE_WINDOW_BYTES.into())
            .stream_receive_window(stream_window.into())
            .send_window(2 * u64::from(CONNECTION_WINDOW_BYTES))
            .crypto_buffer_size(CRYPTO_BUFFER_BYTES)
            .datagram_receive_buffer_size(Some(2 * PACKET_BYTES))
            .datagram_send_buffer_size(UPLINK_PROBE_PACKETS * PACKET_BYTES)
            // The peer manager decides when a silent peer is dead.
            .max_idle_timeout(None)
            .initial_rtt(MIN_INITIAL_ROUND_TRIP.max(self.max_deferral))
            .packet_threshold(REORDERING_THRESHOLD)
            .initial_mtu(PACKET_BYTES as u16)
            .min_mtu(PACKET_BYTES as u16)
            .mtu_discovery_config(None)
            .send_fairness(false)
            .allow_spin(false)
            .ack_frequency_config(Some(acknowledgements))
            .congestion_controller_factory(Arc::new(FeedbackController::default()));
        config
    }
}
