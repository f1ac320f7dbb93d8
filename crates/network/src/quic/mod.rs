//! Frames and requests over QUIC, without I/O. See `docs/transport.md`.

mod acknowledgements;
mod buffers;
mod config;
mod connection;
mod controller;
mod delay;
mod events;
mod feedback;
mod hints;
mod load;
#[cfg(feature = "testing")]
mod null_crypto;
mod pacer;
mod polling;
mod rebinding;
mod record;
mod requests;
mod round;
mod scheduler;
mod sender;
#[cfg(test)]
mod tests;
mod tls;
mod uplink;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use cassowary_types::Timestamp;
use metrics::{counter, gauge};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, StreamId,
};

use self::acknowledgements::DelayedAcknowledgements;
use self::config::TokenClock;
pub use self::config::{Config, Crypto, WIRE_VERSION};
use self::connection::Connection;
use self::events::Events;
pub use self::events::{CloseCause, ConnectionId, Transmit, TransportEvent};
pub use self::hints::{MARK_RANGE, is_deferrable};
use self::pacer::Pacer;
use self::polling::Poller;
pub use self::record::Record;
pub use self::requests::Request;
use self::scheduler::Scheduler;
pub use self::sender::{Queue, Urgency};
use self::uplink::Uplink;
use crate::limits::*;

const MAX_DELAY_SAMPLE_AGE: Duration = Duration::from_secs(24);

pub struct PathState {
    pub wire_version: u32,
    pub remote_address: SocketAddr,
    pub min_round_trip: Duration,
    /// A decaying maximum of the round trip above its minimum. It is zero without a recent sample.
    pub excess_delay: Duration,
    /// The same without the queues of links.
    pub host_delay: Duration,
    /// How long any acknowledgement has been overdue.
    pub overdue_duration: Duration,
}

impl PathState {
    /// Returns whether the peer runs release 0.5.3 or an earlier one.
    pub fn is_legacy(&self) -> bool {
        self.wire_version < 2
    }
}

pub struct Transport {
    config: Config,
    endpoint: Endpoint,
    client_config: ClientConfig,
    token_clock: Arc<TokenClock>,
    /// quinn's clock and the caller's at one moment. Only differences of `Instant`s matter.
    origin: (Instant, Timestamp),
    now: Instant,
    connections: BTreeMap<ConnectionId, Box<Connection>>,
    /// Indexed by `ConnectionHandle`: the connection and its next timer.
    slots: Vec<(ConnectionId, Option<Instant>)>,
    connection_count: u64,
    /// The peer's IP address of each connection that has had a packet from another port than the dialled one.
    rebound_ips: BTreeMap<ConnectionId, IpAddr>,
    /// The connections with `has_events`.
    touched: Vec<ConnectionId>,
    events: Events,
    /// Packets without a connection: retries, resets and closes.
    unpaced_packets: VecDeque<(Transmit, Vec<u8>)>,
    scheduler: Scheduler,
    poller: Poller,
    acknowledgements: DelayedAcknowledgements,
    uplink: Uplink,
    upload_cap: Option<Pacer>,
    download_cap: Option<Pacer>,
    capped_responses: VecDeque<(ConnectionId, StreamId)>,
    /// The bytes of the live channel's responses, and the last `measure_load`, from which they count.
    live_response_bytes: (usize, Instant),
}

impl Transport {
    pub fn new(config: &Config, time: Timestamp) -> Self {
        let (token_clock, now) = (Arc::<TokenClock>::default(), Instant::now());
        let (endpoint, client_config) = config.create_endpoint(token_clock.clone());
        Self {
            config: config.clone(),
            endpoint,
            client_config,
            token_clock,
            origin: (now, time),
            now,
            connections: BTreeMap::new(),
            slots: Vec::new(),
            connection_count: 0,
            rebound_ips: BTreeMap::new(),
            touched: Vec::new(),
            events: VecDeque::new(),
            unpaced_packets: VecDeque::new(),
            scheduler: Scheduler::new(),
            poller: Poller::new(now),
            acknowledgements: DelayedAcknowledgements::default(),
            uplink: Uplink::new(now),
            upload_cap: config.upload_mbit_s.map(|rate| Pacer::from_mbit_s(rate, now)),
            download_cap: config.download_mbit_s.map(|rate| Pacer::from_mbit_s(rate, now)),
            capped_responses: VecDeque::new(),
            live_response_bytes: (0, now),
        }
    }

    /// Sets the time of the calls that follow.
    pub fn set_time(&mut self, now: Timestamp) {
        self.now = self.now.max(self.get_instant(now));
    }

    fn get_instant(&self, time: Timestamp) -> Instant {
        self.origin.0 + time.saturating_sub(self.origin.1)
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let timers = self.slots.iter().filter_map(|(_, deadline)| *deadline);
        let turn = self.select_queue().map(|(_, time)| time);
        let others = [
            turn,
            self.get_download_deadline(),
            self.poller.get_deadline(),
            self.acknowledgements.deadline,
        ];
        let deadline = timers.chain(others.into_iter().flatten()).min()?;
        Some(self.origin.1 + (deadline - self.origin.0))
    }

    /// Returns the connection for a change, which the next `poll_event` acts on.
    fn touch_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let connection = self.queue_events(id)?;
        connection.flush_queue.get_or_insert(Queue::Urgent);
        Some(connection)
    }

    /// Makes the next `poll_event` look at the connection.
    fn queue_events(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let connection = self.connections.get_mut(&id)?;
        if !std::mem::replace(&mut connection.has_events, true) {
            self.touched.push(id);
        }
        Some(connection)
    }

    /// Updates the connection's timer and its entries in the scheduler.
    fn refresh_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let timeout_extension = connection.get_acknowledgement_extension(&self.uplink);
        let deadlines = [
            self.scheduler.schedule_connection(connection, self.now),
            connection.get_loss_deadline(self.config.max_deferral, timeout_extension),
            connection.requests.get_deadline(),
            connection.get_request_read_deadline(),
            connection.get_expiry(self.config.timeout).map(|(time, _)| time),
        ];
        self.slots[connection.handle.0].1 = deadlines.into_iter().flatten().min();
    }

    fn add_connection(
        &mut self,
        (handle, quic): (ConnectionHandle, quinn_proto::Connection),
    ) -> ConnectionId {
        self.connection_count += 1;
        let id = ConnectionId(self.connection_count);
        self.slots.resize(self.slots.len().max(handle.0 + 1), (id, None));
        self.slots[handle.0] = (id, None);
        self.connections.insert(id, Box::new(Connection::new(id, handle, quic, self.now)));
        self.touch_connection(id);
        id
    }

    /// The dial fails if no packet comes back within `reply_timeout`.
    pub fn dial_address(
        &mut self,
        mut address: SocketAddr,
        reply_timeout: Duration,
    ) -> Option<ConnectionId> {
        // As for TCP, an unspecified address names this host.
        address.set_ip(match address.ip().to_canonical() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        });
        let (config, deadline) = (self.client_config.clone(), self.now + reply_timeout);
        let connection = self.endpoint.connect(self.now, config, address, "cassowary").ok()?;
        let id = self.add_connection(connection);
        self.touch_connection(id)?.reply_deadline = Some(deadline);
        Some(id)
    }

    /// Ends the handshake, and its limits.
    pub fn admit_connection(&mut self, id: ConnectionId) {
        self.touch_connection(id);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.is_admitted = true;
        connection.quic.set_receive_window(CONNECTION_WINDOW_BYTES.into());
        if let Err(cause) = connection.accept_streams(&mut self.events, self.now) {
            self.close_connection(id, cause);
        }
    }

    /// Sends one closing packet and frees the connection. If that is lost, the peer's next packet
    /// gets a stateless reset.
    pub fn close_connection(&mut self, id: ConnectionId, cause: CloseCause) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        connection.quic.close(self.now, 0u32.into(), Bytes::new());
        let mut packet = Vec::new();
        let transmit = connection.quic.poll_transmit(self.now, 1, &mut packet);
        self.send_unpaced(transmit.map(|it| connection.address_transmit(it)), packet);
        self.rebound_ips.remove(&id);
        self.endpoint.handle_event(connection.handle, EndpointEvent::drained());
        self.slots[connection.handle.0].1 = None;
        self.scheduler.remove_connection(id);
        connection.fail_all_requests(&mut self.events);
        self.events.push_back((id, TransportEvent::Closed(cause)));
    }

    pub fn close_all_connections(&mut self) {
        while let Some((&id, _)) = self.connections.first_key_value() {
            self.close_connection(id, CloseCause::ClosedLocally);
        }
    }

    /// Closes every connection. Later ones prove the identity of `identity_seed`.
    pub fn replace_identity(&mut self, identity_seed: [u8; 32]) {
        self.close_all_connections();
        self.config.identity_seed = identity_seed;
        // An identity that returns must not repeat its connection ids.
        self.config.seed = self.config.seed.wrapping_add(1);
        (self.endpoint, self.client_config) = self.config.create_endpoint(self.token_clock.clone());
    }

    fn send_unpaced(&mut self, transmit: Option<impl Into<Transmit>>, packet: Vec<u8>) {
        if self.unpaced_packets.len() < MAX_UNPACED_PACKETS {
            self.unpaced_packets.extend(transmit.map(|transmit| (transmit.into(), packet)));
        }
    }

    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        local_ip: Option<IpAddr>,
        mut bytes: BytesMut,
        arrival_time: Timestamp,
    ) {
        self.set_time(arrival_time);
        if bytes.len() > MAX_RECEIVED_PACKET_BYTES {
            return;
        }
        let arrived_at = self.get_instant(arrival_time);
        let is_waking = !is_deferrable(&bytes);
        let is_inside_batch = bytes.len() == PACKET_BYTES && !is_waking;
        let allows_delay = (!is_waking || hints::is_redundant(&bytes))
            && self.connections.len() >= MIN_REDUNDANT_PEER_COUNT;
        self.poller.received_bytes += bytes.len();
        let times = hints::remove_hints(&mut bytes);
        let mut reply = Vec::new();
        self.token_clock.0.store((self.now - self.origin.0).as_secs(), Ordering::Relaxed);
        match self.route_datagram(source, local_ip, bytes, arrived_at, &mut reply) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let id = self.slots[handle.0].0;
                let connection = self.connections.get_mut(&id);
                let Some(connection) = connection.filter(|it| it.is_valid_source(source)) else {
                    return;
                };
                connection.reply_deadline = None;
                connection.polling.has_waking_packet |= is_waking;
                connection.local_ip = connection.local_ip.or(local_ip);
                let frame_count = connection.count_stream_frames();
                connection.handle_packet(source, event);
                let arrival_ticks = hints::count_ticks(arrived_at - self.origin.0);
                connection.path.delay_meter.record_arrival(times, arrival_ticks);
                connection.process_feedback(&mut self.uplink, arrived_at);
                let needs_processing = connection.needs_processing();
                let has_data = connection.count_stream_frames() > frame_count;
                // A lost packet raises the urgency.
                let is_idle = connection.urgency == Urgency::Deferrable;
                if is_idle && is_inside_batch {
                    // One acknowledgement after the batch's last packet is enough.
                    self.queue_events(id);
                } else if is_idle
                    && allows_delay
                    && connection.is_admitted
                    && (has_data || connection.has_delayed_acknowledgement)
                {
                    self.delay_acknowledgement(id, arrived_at);
                } else {
                    self.touch_connection(id);
                }
                if needs_processing {
                    self.process_connection(id);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                let transmit = self.handle_incoming(incoming, &mut reply);
                self.send_unpaced(transmit, reply);
            }
            Some(DatagramEvent::Response(transmit)) => self.send_unpaced(Some(transmit), reply),
            None => {}
        }
    }

    fn handle_incoming(
        &mut self,
        incoming: Incoming,
        reply: &mut Vec<u8>,
    ) -> Option<quinn_proto::Transmit> {
        let mut handshakes = self.connections.values().filter(|it| it.is_inbound_handshake());
        let handshake_count = handshakes.clone().count();
        // A forged source address then costs no state and no signature.
        if handshake_count >= MAX_UNVALIDATED_HANDSHAKES && !incoming.remote_address_validated() {
            return self.endpoint.retry(incoming, reply).ok();
        }
        if handshake_count >= MAX_INBOUND_HANDSHAKES {
            let oldest =
                handshakes.next().filter(|it| self.now >= it.created_at + HANDSHAKE_GRACE_PERIOD);
            let Some(id) = oldest.map(|connection| connection.id) else {
                self.endpoint.ignore(incoming);
                return None;
            };
            counter!("cassowary_inbound_handshakes_aborted_total").increment(1);
            self.close_connection(id, CloseCause::Timeout);
        }
        match self.endpoint.accept(incoming, self.now, reply, None) {
            Ok(connection) => drop(self.add_connection(connection)),
            Err(error) => {
                counter!("cassowary_inbound_handshake_failures_total").increment(1);
                return error.response;
            }
        }
        None
    }

    pub fn run_timers(&mut self) {
        self.poller.run_timer(self.now);
        self.flush_acknowledgements();
        for index in 0..self.slots.len() {
            if let (id, Some(deadline)) = self.slots[index]
                && deadline <= self.now
            {
                self.handle_timeout(id);
            }
        }
    }

    fn handle_timeout(&mut self, id: ConnectionId) {
        // A response that has arrived must not time out because this node was slow to read it.
        self.process_connection(id);
        self.touch_connection(id);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some((_, cause)) =
            connection.get_expiry(self.config.timeout).filter(|it| it.0 <= self.now)
        {
            return self.close_connection(id, cause);
        }
        connection.detect_losses(&mut self.uplink, self.config.max_deferral, self.now);
        connection.expire_incomplete_requests(self.now);
        if connection.requests.get_deadline().is_some_and(|deadline| deadline <= self.now) {
            connection.expire_requests(&mut self.events, self.now);
        }
    }

    /// Must return `None` before `poll_transmit` and `get_next_deadline` reflect the earlier calls.
    pub fn poll_event(&mut self) -> Option<(ConnectionId, TransportEvent)> {
        while self.events.is_empty() {
            self.read_capped_responses();
            let Some(id) = self.touched.pop() else { break };
            self.process_connection(id);
            if let Some(connection) = self.connections.get_mut(&id) {
                connection.has_events = connection.has_paused_streams();
                if connection.has_events {
                    // Other connections come first.
                    self.touched.insert(0, id);
                }
            }
            self.enforce_buffer_limits(id);
            self.refresh_connection(id);
        }
        self.events.pop_front()
    }

    fn process_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(event) = self.endpoint.handle_event(connection.handle, event)
            {
                connection.quic.handle_event(event);
            }
        }
        let result = connection.process_events(&mut self.events, self.now);
        let result = result.and(match connection.exceeds_quic_limits() {
            true => Err(CloseCause::BufferLimit),
            false => Ok(()),
        });
        self.read_responses(id);
        if let Err(cause) = result {
            self.close_connection(id, cause);
        }
    }

    /// Frames may arrive in another order.
    pub fn send_frame(&mut self, id: ConnectionId, queue: Queue, urgency: Urgency, record: Record) {
        self.scheduler.frame_count += 1;
        let sequence_number = self.scheduler.frame_count;
        let (max_deferral, now) = (self.config.max_deferral, self.now);
        if let Some(connection) = self.touch_connection(id) {
            let urgency = connection.select_urgency(urgency, max_deferral, now);
            connection.sender.push_frame(queue, record, urgency, sequence_number);
        }
    }

    /// Drops the queued frames whose body `is_cancelled`, unless a part of them has been sent.
    pub fn cancel_frames(&mut self, id: ConnectionId, is_cancelled: impl Fn(&[u8]) -> bool) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.sender.cancel_frames(is_cancelled);
        }
    }

    /// Yields `TransportEvent::ResponseEnded`, unless the connection closes first.
    /// Returns false if the peer has already cancelled the request.
    pub fn send_response(
        &mut self,
        id: ConnectionId,
        stream: StreamId,
        mut queue: Queue,
        record: Record,
    ) -> bool {
        if queue.is_capped() && record.body.len() <= SHORT_RESPONSE_BYTES {
            let cap = self.upload_cap.as_mut();
            if cap
                .as_ref()
                .is_none_or(|cap| cap.get_ready_time(MAX_SHORT_RESPONSE_DEBT) <= self.now)
            {
                cap.into_iter().for_each(|cap| cap.charge_bytes(record.body.len(), self.now));
                queue = Queue::Repair;
            }
        }
        let is_long = record.body.len() > SHORT_RESPONSE_BYTES;
        let others = self.connections.values().filter(|it| is_long && it.id != id);
        let upload_count = 1 + others.filter(|it| it.sender.has_messages()).count();
        let is_only_peer = !self.connections.values().any(|it| it.is_admitted && it.id != id);
        let Some(connection) = self.touch_connection(id) else { return false };
        if is_long {
            connection.path.window.is_only_peer = is_only_peer;
            connection.path.window.flow_count = upload_count.max(connection.peer_download_count);
        }
        let is_open = connection.quic.send_stream(stream).stopped() == Ok(None);
        match is_open {
            true => connection.sender.push_message(queue, stream, record),
            false => connection.cancel_response(stream),
        }
        is_open
    }

    pub fn count_unsent_bytes(&self, id: ConnectionId, stream: StreamId) -> usize {
        self.connections.get(&id).map_or(0, |it| it.sender.count_unsent_bytes(stream))
    }

    pub fn cancel_response(&mut self, id: ConnectionId, stream: StreamId) {
        if let Some(connection) = self.touch_connection(id) {
            connection.cancel_response(stream);
        }
    }

    pub fn send_padding(&mut self, id: ConnectionId, packet_count: usize) {
        // It shows whether the link had a queue before.
        self.send_ping(id);
        if let Some(connection) = self.touch_connection(id) {
            connection.sender.push_padding(Queue::Shard, packet_count);
        }
    }

    pub fn send_ping(&mut self, id: ConnectionId) {
        let now = self.now;
        self.touch_connection(id).into_iter().for_each(|connection| connection.send_pings(1, now));
    }

    pub fn get_path_state(&self, id: ConnectionId) -> Option<PathState> {
        let connection = self.connections.get(&id)?;
        let sent_at = connection.path.unacknowledged_since.unwrap_or(self.now);
        let min_round_trip = connection.quic.min_rtt();
        let excess_delay = match self.now - connection.path.sampled_at < MAX_DELAY_SAMPLE_AGE {
            true => connection.path.round_trip.saturating_sub(min_round_trip),
            false => Duration::ZERO,
        };
        Some(PathState {
            wire_version: connection.wire_version.unwrap_or(WIRE_VERSION),
            remote_address: connection.quic.remote_address(),
            min_round_trip,
            excess_delay,
            host_delay: connection.path.host_delay.min(excess_delay),
            overdue_duration: self.now
                - (sent_at
                    + min_round_trip
                    + connection.get_acknowledgement_extension(&self.uplink)),
        })
    }

    /// See `DelayMeter::get_inbound_delay`.
    pub fn get_inbound_delay(&self, id: ConnectionId) -> Duration {
        self.connections
            .get(&id)
            .map_or(Duration::ZERO, |it| it.path.delay_meter.get_inbound_delay())
    }

    /// Returns a number that grows with each authenticated packet from the peer.
    pub fn count_received_frames(&self, id: ConnectionId) -> u64 {
        self.connections.get(&id).map_or(0, |it| it.count_activity_frames())
    }

    pub fn get_uplink_rate(&self) -> Option<f64> {
        self.uplink.get_measured_rate()
    }

    pub fn record_metrics(&mut self) {
        let sum = |count: fn(&Connection) -> usize| {
            self.connections.values().map(|it| count(it)).sum::<usize>() as f64
        };
        gauge!("cassowary_inbound_handshakes").set(sum(|it| it.is_inbound_handshake().into()));
        gauge!("cassowary_relay_queued_bytes").set(sum(|it| it.sender.count_frame_bytes()));
        gauge!("cassowary_incomplete_frame_bytes").set(sum(Connection::count_incomplete_bytes));
        gauge!("cassowary_receiving_bytes").set(sum(|it| it.requests.count_received_bytes()));
        gauge!("cassowary_uplink_bytes_per_second").set(self.get_uplink_rate().unwrap_or(0.0));
        let names = ["urgent", "vote", "shard", "repair", "repair", "history"];
        for (name, byte_count) in
            names.into_iter().zip(std::mem::take(&mut self.scheduler.sent_bytes))
        {
            counter!("cassowary_uplink_sent_bytes_total", "class" => name).increment(byte_count);
        }
    }
}
