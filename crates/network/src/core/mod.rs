//! The whole network stack as one state machine without I/O or a clock. See `docs/network.md`.
//!
//! A driver reports datagrams and commands. After any number of them, and at `get_next_deadline`, it
//! calls `run_timers` and then drains `poll_transmit`, `poll_event`, `poll_name_query` and
//! `poll_stored_peers`.

mod duplicates;
mod gossip;
mod peering;
mod requests;
mod schedules;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::BytesMut;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId};
use cassowary_types::share::{ShareRecord, get_segment};
use cassowary_types::{Root, Schedule, SignatureScheme, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::duplicates::{LocalProcess, ProcessToken};
use self::peering::Phase;
use self::requests::Requests;
use self::schedules::Schedules;
use crate::channel::{Backlog, ChannelId, get_message_id};
use crate::limits::*;
use crate::peers::{PeerManager, PeerManagerConfig, StoredPeer};
use crate::quic::{self, ConnectionId, Crypto, Record, Transmit, Transport, TransportEvent};
use crate::relay::{Relay, RelayConfig};
use crate::{PeerAddress, PeerTable, derive_peer_id};

/// `Record::kind` of a frame. A node ignores the kinds that it does not know.
const HELLO_FRAME: u8 = 0;
const HELLO_REPLY_FRAME: u8 = 1;
const RELAY_FRAME: u8 = 2;
const OWN_TOKEN_FRAME: u8 = 3;
const REPLACED_TOKEN_FRAME: u8 = 4;
/// From wire version 2 on, marks a hello or its reply that is followed by a `ScheduleClaim` and a `ShareExtension`.
const CLAIM_FLAG: u8 = 0x80;
/// Datagrams with shorter gaps are handled together.
const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct CoreConfig {
    /// The Ed25519 secret key.
    pub identity_seed: [u8; 32],
    /// Handshakes fail with peers of other networks.
    pub genesis_root: Root,
    pub schedule: Schedule,
    /// The newest wire version that handshakes offer. Tests lower it.
    pub wire_version: u32,
    pub slot_duration: Duration,
    /// The address that others dial. `None` accepts no inbound connection.
    pub advertised_address: Option<PeerAddress>,
    pub boot_nodes: Vec<PeerAddress>,
    /// The last result of `poll_stored_peers` in the previous process.
    pub stored_peers: Vec<StoredPeer>,
    pub target_peer_count: usize,
    pub max_peer_count: usize,
    /// Limit of the responses that the history channel sends, in Mbit/s.
    pub upload_mbit_s: Option<f64>,
    /// Limit of the responses that the history channel receives, in Mbit/s.
    pub download_mbit_s: Option<f64>,
    /// The scheme of the votes that the relay aggregates.
    pub signature_scheme: SignatureScheme,
    pub crypto: Crypto,
    /// With `Crypto::Null`, the same seed and inputs give the same outputs. Each start of a node needs
    /// a new seed, or it would repeat its connection ids.
    pub seed: u64,
    /// Turns this node into a faulty relay.
    #[cfg(feature = "testing")]
    pub frame_filter: Option<crate::FrameFilter>,
    /// The same for received frames.
    #[cfg(feature = "testing")]
    pub inbound_filter: Option<crate::FrameFilter>,
}

impl CoreConfig {
    /// Returns a configuration with the default peer counts, no addresses and no bandwidth limits.
    pub fn new(
        identity_seed: [u8; 32],
        genesis_root: Root,
        slot_duration: Duration,
        seed: u64,
    ) -> Self {
        let target_peer_count = DEFAULT_TARGET_PEER_COUNT.into();
        Self {
            identity_seed,
            genesis_root,
            schedule: Schedule::default(),
            wire_version: quic::WIRE_VERSION,
            slot_duration,
            advertised_address: None,
            boot_nodes: Vec::new(),
            stored_peers: Vec::new(),
            target_peer_count,
            max_peer_count: MAX_PEER_COUNT_FACTOR * target_peer_count,
            upload_mbit_s: None,
            download_mbit_s: None,
            signature_scheme: SignatureScheme::StandIn,
            crypto: Crypto::Tls,
            seed,
            #[cfg(feature = "testing")]
            frame_filter: None,
            #[cfg(feature = "testing")]
            inbound_filter: None,
        }
    }
}

/// An admitted peer.
struct Peer {
    connection: ConnectionId,
    /// The connection only carries requests for history, and only the history channel knows of it.
    is_transfer: bool,
    /// That of the last `NetworkEvent::PeerShare`.
    reported_share: ShareRecord,
    /// Messages in the current `GOSSIP_RATE_INTERVAL`.
    message_count: usize,
    /// `Transport::count_received_frames` at the last tick.
    received_frame_count: u64,
    /// Exchanges that the peer has not answered.
    exchange_count: u8,
    next_ping_at: Timestamp,
    /// The last one of this identity, also from a replaced connection.
    token: Option<ProcessToken>,
}

pub struct NetworkCore {
    #[cfg(feature = "testing")]
    frame_filter: Option<crate::FrameFilter>,
    #[cfg(feature = "testing")]
    inbound_filter: Option<crate::FrameFilter>,
    now: Timestamp,
    process: LocalProcess,
    transport: Transport,
    manager: PeerManager,
    relay: Relay,
    requests: Requests,
    schedules: Schedules,
    phases: BTreeMap<ConnectionId, Phase>,
    peers: BTreeMap<PeerId, Peer>,
    /// Indexed by `ChannelId`.
    backlogs: [Backlog; 2],
    name_queries: VecDeque<String>,
    peers_to_store: Option<Vec<StoredPeer>>,
    next_tick_at: Timestamp,
    /// Until then, only the transport has work. Most packets complete no frame.
    idle_until: Timestamp,
    rate_interval_ends_at: Timestamp,
    max_deferral: Duration,
    /// Ticks with peers and without an estimate of the uplink's rate.
    unmeasured_tick_count: u64,
}

impl NetworkCore {
    pub fn new(config: CoreConfig, now: Timestamp) -> Self {
        let CoreConfig { identity_seed, genesis_root, slot_duration, signature_scheme, .. } =
            config;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(config.seed);
        let max_deferral = MAX_DEFERRAL.min(slot_duration / MIN_READS_PER_SLOT);
        let transport_config = quic::Config {
            identity_seed,
            genesis_root,
            wire_version: config.wire_version,
            crypto: config.crypto,
            is_listening: config.advertised_address.is_some(),
            timeout: (slot_duration * 2).clamp(HANDSHAKE_TIMEOUT, MAX_HANDSHAKE_TIMEOUT),
            max_deferral,
            upload_mbit_s: config.upload_mbit_s,
            download_mbit_s: config.download_mbit_s,
            seed: random.random(),
        };
        let manager = PeerManager::new(PeerManagerConfig {
            local_peer: derive_peer_id(identity_seed),
            advertised_address: config.advertised_address.clone(),
            boot_nodes: config.boot_nodes.clone(),
            stored_peers: config.stored_peers.clone(),
            slot_duration,
            target_peer_count: config.target_peer_count,
            max_peer_count: config.max_peer_count,
            seed: random.random(),
        });
        let relay_config = RelayConfig { slot_duration, signature_scheme, seed: random.random() };
        let process = LocalProcess::new(&config, random.random(), now);
        Self {
            #[cfg(feature = "testing")]
            frame_filter: config.frame_filter,
            #[cfg(feature = "testing")]
            inbound_filter: config.inbound_filter,
            now,
            process,
            transport: Transport::new(&transport_config, now),
            manager,
            relay: Relay::new(relay_config, now),
            requests: Requests::default(),
            schedules: Schedules::new(config.schedule, slot_duration),
            phases: BTreeMap::new(),
            peers: BTreeMap::new(),
            backlogs: Default::default(),
            name_queries: VecDeque::new(),
            peers_to_store: None,
            next_tick_at: now,
            idle_until: now,
            rate_interval_ends_at: now,
            unmeasured_tick_count: 0,
            max_deferral,
        }
    }

    /// Precedes each input for the relay or the peer manager.
    fn set_time(&mut self, now: Timestamp) {
        self.idle_until = self.idle_until.min(now);
        self.advance_time(now);
    }

    /// `local_ip` is the datagram's destination, if it is known. One for which `is_deferrable` holds
    /// may be reported as late as `get_next_deadline`, and needs no `run_timers` before that.
    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        local_ip: Option<IpAddr>,
        bytes: BytesMut,
        arrival_time: Timestamp,
    ) {
        self.advance_time(arrival_time);
        self.transport.handle_datagram(source, local_ip, bytes, arrival_time);
    }

    /// First handles earlier frames at their own time, so that a deferral counts toward the relay's waits.
    fn advance_time(&mut self, now: Timestamp) {
        if now > self.now + ARRIVAL_RESOLUTION && self.run_transport() {
            self.idle_until = self.idle_until.min(now);
        }
        self.now = self.now.max(now);
        self.transport.set_time(now);
    }

    pub fn handle_command(&mut self, channel: ChannelId, command: NetworkCommand, now: Timestamp) {
        self.set_time(now);
        match command {
            NetworkCommand::Subscribe(topic) => self.subscribe_topic(topic),
            NetworkCommand::Unsubscribe(topic) => self.unsubscribe_topic(topic),
            NetworkCommand::Publish { topic, body } => self.publish_message(topic, body),
            NetworkCommand::ReportVerdict { id, verdict } => self.apply_verdict(id, verdict),
            NetworkCommand::Request(request) => self.send_request(channel, request),
            NetworkCommand::LimitResponse(id) => self.limit_response(id),
            NetworkCommand::CancelRequest(id) => self.cancel_request(channel, id),
            NetworkCommand::Respond { id, result } => self.send_response(channel, id, result),
            NetworkCommand::ReportPeer { peer, offense, reason } => {
                self.report_peer(peer, offense, &reason);
            }
            NetworkCommand::FindHistoryPeers => self.manager.find_history_peers(now),
            NetworkCommand::FindHolders { slot } => {
                self.manager.find_holders(get_segment(slot), channel == ChannelId::History, now)
            }
            NetworkCommand::AdvertiseShare(share) => self.manager.advertise_share(share),
            NetworkCommand::AdvertiseHistory(coverage) => self.manager.advertise_history(coverage),
            NetworkCommand::ReportHistorySource(peer) => self.manager.record_history_source(peer),
            NetworkCommand::ProtectPeer { peer, is_protected } => {
                self.manager.protect_peer(peer, is_protected);
            }
            NetworkCommand::SetEpoch(epoch) => self.set_epoch(epoch),
            NetworkCommand::SetSignedRules(bytes) => self.schedules.set_signed_rules(bytes),
        }
    }

    /// Acts on the inputs since the last call, and on the timers that are due.
    pub fn run_timers(&mut self, now: Timestamp) {
        self.advance_time(now);
        self.transport.run_timers();
        // Frames come first, so that a message is not forwarded to a peer that has sent it.
        if !self.run_transport() && self.now < self.idle_until {
            return;
        }
        if self.now >= self.next_tick_at {
            self.handle_tick();
        }
        self.report_link_load();
        loop {
            self.run_peer_actions();
            self.run_relay();
            if !self.run_transport() {
                break;
            }
        }
        let deadline = self.next_tick_at.min(self.relay.get_next_deadline());
        self.idle_until = self.requests.next_report_at.map_or(deadline, |time| time.min(deadline));
    }

    /// Returns whether the transport had any event.
    fn run_transport(&mut self) -> bool {
        let mut has_events = false;
        while let Some((connection, event)) = self.transport.poll_event() {
            has_events = true;
            match event {
                TransportEvent::Authenticated(peer) => self.handle_authentication(connection, peer),
                TransportEvent::Frame(record) => self.handle_frame(connection, record),
                TransportEvent::Request { stream, record } => {
                    self.handle_request((connection, stream), record);
                }
                TransportEvent::ResponseEnded { stream, is_delivered } => {
                    self.handle_response_end((connection, stream), is_delivered);
                }
                TransportEvent::ResponseProgress { channel, id, received_bytes } => {
                    self.report_progress(channel, id, received_bytes);
                }
                TransportEvent::Response { peer, channel, id, result } => {
                    self.handle_response(channel, id, peer, result);
                }
                TransportEvent::Closed(cause) => self.handle_close(connection, cause),
            }
        }
        has_events
    }

    fn handle_frame(&mut self, connection: ConnectionId, frame: Record) {
        match (frame.kind & !CLAIM_FLAG, self.get_admitted_peer(connection)) {
            // The peer manager has dropped the peer, whose streams may hold megabytes of further frames.
            (_, Some(peer)) if !self.manager.has_connection(peer) => self.remove_peer(peer),
            (HELLO_FRAME, _) => self.handle_hello(connection, &frame),
            (HELLO_REPLY_FRAME, _) => self.handle_hello_reply(connection, &frame),
            (RELAY_FRAME, Some(peer)) => {
                self.relay.set_inbound_delay(peer, self.transport.get_inbound_delay(connection));
                self.handle_relay_frame(peer, frame.body)
            }
            (OWN_TOKEN_FRAME, Some(peer)) => self.store_token(peer, &frame.body),
            (REPLACED_TOKEN_FRAME, Some(peer)) => {
                self.charge_messages(peer, EXCHANGE_MESSAGE_COST);
                self.handle_replaced_token(connection, &frame.body);
            }
            (OWN_TOKEN_FRAME, None)
                if let Some(&Phase::OwnIdentity(role)) = self.phases.get(&connection) =>
            {
                self.handle_direct_token(connection, role, &frame.body)
            }
            (_, Some(peer)) => self.charge_messages(peer, 1),
            (_, None) => {
                self.transport.close_connection(connection, quic::CloseCause::ProtocolError)
            }
        }
    }

    fn handle_tick(&mut self) {
        let interval = self.manager.get_tick_interval();
        self.next_tick_at = self.now + interval;
        self.update_identity();
        self.update_peers(interval);
        self.report_schedule_differences();
        self.measure_uplink();
        self.manager.handle_tick(self.now);
        let is_channel_drained = self.backlogs[ChannelId::Live as usize].count_events() == 0;
        self.relay.expire_verdicts(is_channel_drained, self.now);
        self.expire_inbound_requests();
        self.record_request_metrics();
        self.transport.record_metrics();
    }

    /// Gives the relay the uplink's rate. Until it is known, sends bursts of padding at doubling intervals,
    /// so that the first payload need not overflow the link to measure it.
    fn measure_uplink(&mut self) {
        if let Some(rate) = self.get_uplink_rate() {
            return self.relay.set_uplink_rate(rate);
        }
        let peer_count = self.peers.len().min(MAX_UPLINK_PROBE_PEERS);
        self.unmeasured_tick_count += u64::from(peer_count > 0);
        if peer_count > 0 && (self.unmeasured_tick_count - 1).is_power_of_two() {
            for peer in self.peers.values().take(peer_count) {
                self.transport.send_padding(peer.connection, UPLINK_PROBE_PACKETS / peer_count);
            }
        }
    }

    /// Replaces the contents of `buffer` with the next UDP payloads that the uplink has room for.
    pub fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.transport.poll_transmit(now, buffer)
    }

    /// Events may be left unread. Gossip is then dropped and requests are refused at their limits.
    pub fn poll_event(&mut self, channel: ChannelId) -> Option<NetworkEvent> {
        loop {
            let event = self.backlogs[channel as usize].pop_front()?;
            match get_message_id(&event) {
                Some(id) if self.withdraw_if_excluded(id) => continue,
                Some(id) => self.relay.start_validation(id),
                None => {}
            }
            return Some(event);
        }
    }

    /// `poll_event` skips the gossip of banned and muted peers, which this includes.
    pub fn count_events(&self, channel: ChannelId) -> usize {
        self.backlogs[channel as usize].count_events()
    }

    fn push_event(&mut self, channel: ChannelId, event: NetworkEvent) {
        self.backlogs[channel as usize].push_back(event);
    }

    /// Returns a host name for the resolver, whose result goes to `handle_resolved_name`.
    pub fn poll_name_query(&mut self) -> Option<String> {
        self.name_queries.pop_front()
    }

    /// Returns the list that replaces the stored peers, if it has changed.
    pub fn poll_stored_peers(&mut self) -> Option<Vec<StoredPeer>> {
        self.peers_to_store.take()
    }

    pub fn get_next_deadline(&self) -> Timestamp {
        let deadline = self.idle_until.min(self.now + self.max_deferral);
        self.transport.get_next_deadline().map_or(deadline, |time| time.min(deadline))
    }

    /// Closes every connection. `poll_transmit` then has the packets that tell the peers.
    pub fn close_connections(&mut self) {
        self.transport.close_all_connections();
    }

    pub fn get_peer_table(&self) -> PeerTable {
        self.manager.get_peer_table()
    }

    /// Returns the estimated rate of this node's uplink in bytes a second, once it has sent a burst.
    pub fn get_uplink_rate(&self) -> Option<f64> {
        self.transport.get_uplink_rate()
    }
}
