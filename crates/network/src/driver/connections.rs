//! The driver's handling of connections.

use std::io;
use std::sync::Arc;

use cassowary_types::p2p::{NetworkEvent, PeerId};
use futures::{AsyncWriteExt, FutureExt};
use metrics::counter;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::Driver;
use crate::identity::convert_to_libp2p;
use crate::limits::*;
use crate::peers::{DialFailure, DialTarget, Hello, HelloReply, Observation, PeerAction};
use crate::requests::{InlineRequests, OpenRequest, PeerChannel};
use crate::transport::{
    ChannelStream, Muxer, MuxerControl, SecureConnection, SendQueue, SendWindow, encode_frame,
};
use crate::{Direction, PeerAddress};

/// An admitted connection. Dropping it closes the socket.
pub(super) struct Connection {
    control: MuxerControl,
    pub send_queue: Arc<SendQueue>,
    pub send_window: Arc<SendWindow>,
    pub inline_requests: Arc<InlineRequests>,
    /// Indexed by `LaneId`.
    pub lane_channels: [PeerChannel; 2],
    pub exchange_channel: PeerChannel,
    /// Set while the swarm still holds an earlier connection to the peer. Gossipsub exchanges
    /// subscriptions only on a peer's first connection, so the two must not overlap.
    deferred: Option<(Muxer, Direction, mpsc::Receiver<OpenRequest>)>,
    /// Messages in the current `GOSSIP_RATE_INTERVAL`.
    message_count: usize,
    idle_tick_count: u32,
}

impl Driver {
    pub(super) fn run_peer_actions(&mut self) {
        loop {
            let Some(action) = self.manager.lock().poll_action() else { return };
            match action {
                PeerAction::Dial(target) => {
                    let address = PeerAddress { peer: target.peer, ..target.address.into() };
                    let timeout = self.manager.lock().get_connect_timeout(target);
                    tokio::spawn(self.connector.clone().dial_peer(target, address, timeout));
                }
                // The peer may have been admitted again since the action was queued.
                PeerAction::Disconnect(peer) if self.manager.lock().is_connected(peer) => {}
                PeerAction::Disconnect(peer) => self.remove_connection(peer),
                PeerAction::Exchange { peer, hello } => self.send_exchange(peer, &hello),
                PeerAction::Ping(peer) => {
                    self.manager.lock().send_exchange(peer, false, self.read_clock())
                }
                PeerAction::Resolve(host) => self.peer_io.resolve_name(host),
                PeerAction::StorePeers(peers) => self.peer_io.store_peers(peers),
            }
        }
    }

    /// Returns true if a lane has stopped reading, so that more peer events must not be queued.
    fn is_backlog_full(&self) -> bool {
        self.lanes.iter().any(|lane| lane.events.count_backlog() >= MAX_BACKLOG_EVENTS)
    }

    pub(super) fn handle_inbound_hello(
        &mut self,
        mut connection: SecureConnection,
        hello: &Hello,
        refusal: oneshot::Sender<SecureConnection>,
    ) {
        if self.is_backlog_full() {
            return;
        }
        let (peer, now) = (connection.peer, self.read_clock());
        let reply =
            self.manager.lock().handle_inbound_hello(connection.get_handshake(), hello, now);
        // Noise buffers up to 64,511 bytes until the next flush, so this write does not wait.
        let is_written = connection
            .stream
            .write_all(&encode_frame(&reply))
            .now_or_never()
            .is_some_and(|result| result.is_ok());
        match (reply.is_accepted, is_written) {
            (true, true) => self.add_connection(connection, Direction::Inbound),
            (true, false) => self.close_failed_connection(peer),
            (false, _) => drop(refusal.send(connection)),
        }
    }

    pub(super) fn handle_dial_reply(
        &mut self,
        target: DialTarget,
        connection: SecureConnection,
        reply: &HelloReply,
    ) {
        let now = self.read_clock();
        if self.is_backlog_full() {
            self.manager.lock().handle_dial_failure(target, DialFailure::Closed, now);
        } else if self.manager.lock().handle_dial_reply(
            target,
            connection.get_handshake(),
            reply,
            now,
        ) {
            self.add_connection(connection, Direction::Outbound);
        }
    }

    pub(super) fn handle_dial_failure(
        &mut self,
        target: DialTarget,
        address: &PeerAddress,
        cause: &io::Error,
    ) {
        tracing::debug!(%address, %cause, "dial failed");
        let cause = match cause.kind() {
            io::ErrorKind::TimedOut => DialFailure::Timeout,
            _ => DialFailure::Closed,
        };
        self.manager.lock().handle_dial_failure(target, cause, self.read_clock());
    }

    fn add_connection(&mut self, connection: SecureConnection, direction: Direction) {
        let (peer, is_colocated) = (connection.peer, connection.is_colocated());
        self.remove_connection(peer);
        tracing::debug!(%peer, address = %connection.remote_address, ?direction, "peer connected");
        let send_queue = SendQueue::new(self.queued_bytes.clone());
        let send_window = Arc::new(SendWindow::new(self.upload_mbit_s));
        let is_relay = self.disseminator.get_relay().is_some();
        let (muxer, control) = Muxer::new(connection.stream, direction, is_relay, |stream| {
            ChannelStream::new(
                stream,
                peer,
                send_queue.clone(),
                self.frame_sender.clone(),
                send_window.clone(),
            )
        });
        let (sender, receiver) = mpsc::channel(MAX_OUTBOUND_REQUESTS_PER_PEER);
        let inline_requests = InlineRequests::new(send_queue.clone());
        let create_channel = || PeerChannel::new(sender.clone(), inline_requests.clone());
        let connection = Connection {
            control,
            send_queue,
            send_window,
            lane_channels: [create_channel(), create_channel()],
            exchange_channel: create_channel(),
            inline_requests,
            deferred: Some((muxer, direction, receiver)),
            message_count: 0,
            idle_tick_count: 0,
        };
        self.connections.insert(peer, connection);
        self.broadcast_event(NetworkEvent::PeerConnected(peer));
        let now = self.read_clock();
        let is_selected = self.manager.lock().is_selected(peer);
        if let Some(relay) = self.disseminator.get_relay() {
            // A redial of a peer that dialled first must not make it a random provider.
            let direction = if is_selected { direction } else { Direction::Inbound };
            relay.add_peer(peer, direction, is_colocated, now);
        }
        self.update_reconnected(peer);
        if !self.swarm_peers.contains(&peer) {
            self.hand_to_swarm(peer);
        }
    }

    /// Returns false if no connection to `peer` is waiting for the swarm.
    fn hand_to_swarm(&mut self, peer: PeerId) -> bool {
        let deferred =
            self.connections.get_mut(&peer).and_then(|connection| connection.deferred.take());
        let Some((muxer, direction, receiver)) = deferred else { return false };
        let libp2p_peer = convert_to_libp2p(peer);
        self.swarm.behaviour_mut().streams.register_connection(libp2p_peer, receiver);
        self.handoff.add_connection(&mut self.swarm, libp2p_peer, muxer, direction);
        self.swarm_waker.wake();
        self.swarm_peers.insert(peer);
        true
    }

    pub(super) fn handle_connection_closed(&mut self, peer: PeerId) {
        self.swarm_peers.remove(&peer);
        if !self.hand_to_swarm(peer) {
            self.close_failed_connection(peer);
        }
    }

    pub(super) fn close_stalled_connection(&mut self, peer: PeerId) {
        tracing::debug!(%peer, "closing a connection whose gossip queue overflowed or expired");
        counter!("cassowary_gossip_stalled_peers_total").increment(1);
        self.close_failed_connection(peer);
    }

    fn close_failed_connection(&mut self, peer: PeerId) {
        let now = self.read_clock();
        match self.connections.get(&peer).is_some_and(|it| it.control.has_timed_out()) {
            true => self.manager.lock().handle_connection_timeout(peer, now),
            false => self.manager.lock().handle_disconnect(peer, now),
        }
        self.remove_connection(peer);
    }

    fn remove_connection(&mut self, peer: PeerId) {
        if let Some(connection) = self.connections.remove(&peer) {
            connection.send_queue.close();
            let now = self.read_clock();
            if let Some(relay) = self.disseminator.get_relay() {
                relay.remove_peer(peer, now);
            }
            self.broadcast_event(NetworkEvent::PeerDisconnected(peer));
        }
    }

    fn broadcast_event(&mut self, event: NetworkEvent) {
        self.lanes.iter_mut().for_each(|lane| lane.events.push_event(event.clone()));
    }

    /// Counts messages against the peer's rate limit.
    pub(super) fn charge_messages(&mut self, peer: PeerId, message_count: usize) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        connection.message_count += message_count;
        if connection.message_count > MAX_MESSAGES_PER_INTERVAL {
            self.record_observation(peer, Observation::Flood);
        }
    }

    pub(super) fn update_connections(&mut self) {
        let now = self.read_clock();
        let is_interval_over = self.rate_interval_started_at.elapsed() >= GOSSIP_RATE_INTERVAL;
        if is_interval_over {
            self.rate_interval_started_at = Instant::now();
        }
        let mut manager = self.manager.lock();
        if let Some(relay) = self.disseminator.get_relay() {
            for (peer, is_provider) in relay.iter_remote_provider_flags(now) {
                manager.set_provider(peer, is_provider);
            }
        }
        let mut dead_peers = Vec::new();
        for (peer, connection) in &mut self.connections {
            connection.idle_tick_count += 1;
            if connection.control.take_activity() {
                connection.idle_tick_count = 0;
                manager.record_activity(*peer, now);
            }
            if manager.get_tick_interval() * connection.idle_tick_count >= self.idle_timeout {
                manager.handle_connection_timeout(*peer, now);
                dead_peers.push(*peer);
            }
            if is_interval_over {
                connection.message_count = 0;
            }
        }
        drop(manager);
        dead_peers.into_iter().for_each(|peer| self.remove_connection(peer));
    }
}
