//! Connects the peer manager to the transport: dials, hellos, admission and disconnection.

use std::net::IpAddr;
use std::time::Duration;

use cassowary_types::p2p::{NetworkEvent, PeerId};
use cassowary_types::{Decode, Encode};
use metrics::counter;

use super::duplicates::Role;
use super::schedules::ScheduleClaim;
use super::{CLAIM_FLAG, HELLO_FRAME, HELLO_REPLY_FRAME, NetworkCore, Peer};
use crate::Direction;
use crate::channel::ChannelId;
use crate::limits::*;
use crate::peers::{
    DialFailure, DialTarget, Handshake, Hello, HelloReply, Observation, PeerAction, PeerMessage,
    ShareExtension,
};
use crate::quic::{CloseCause, ConnectionId, PathState, Queue, Record, Urgency};

/// The state of a connection. An inbound one has none before it is authenticated, and none once it
/// is refused; its dialer then closes it.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    Dialling {
        target: DialTarget,
    },
    AwaitingReply {
        target: DialTarget,
        peer: PeerId,
    },
    AwaitingHello(PeerId),
    Admitted(PeerId),
    /// The other end is this process, or another with its key.
    OwnIdentity(Role),
}

fn create_handshake(peer: PeerId, path: &PathState) -> Handshake {
    Handshake { peer, remote_address: path.remote_address, round_trip: path.min_round_trip }
}

impl NetworkCore {
    pub(super) fn get_admitted_peer(&self, connection: ConnectionId) -> Option<PeerId> {
        match self.phases.get(&connection)? {
            Phase::Admitted(peer) => Some(*peer),
            _ => None,
        }
    }

    pub(super) fn run_peer_actions(&mut self) {
        while let Some(action) = self.manager.poll_action() {
            match action {
                PeerAction::Dial(target) => self.dial_target(target),
                PeerAction::Resolve(host) => self.name_queries.push_back(host),
                PeerAction::StorePeers(peers) => self.peers_to_store = Some(peers),
                PeerAction::Ping(peer) => {
                    let Some(state) = self.peers.get(&peer) else { continue };
                    self.transport.send_ping(state.connection);
                }
                // The peer may have been admitted again since the action was queued.
                PeerAction::Disconnect(peer) if self.manager.has_connection(peer) => {}
                PeerAction::Disconnect(peer) => self.remove_peer(peer),
                PeerAction::Exchange { peer, hello } => {
                    let Some(state) = self.peers.get_mut(&peer) else { continue };
                    state.exchange_count = state.exchange_count.saturating_add(1);
                    let connection = state.connection;
                    self.send_message(connection, HELLO_FRAME, &hello, ScheduleClaim::default());
                }
            }
        }
    }

    /// Reports the result of a `poll_name_query`.
    pub fn handle_resolved_name(
        &mut self,
        name: &str,
        result: std::io::Result<Vec<IpAddr>>,
        now: cassowary_types::Timestamp,
    ) {
        self.set_time(now);
        self.manager.handle_resolved_name(name, result, self.now);
    }

    fn dial_target(&mut self, target: DialTarget) {
        match self.transport.dial_address(target.address, self.manager.get_connect_timeout(target))
        {
            Some(connection) => {
                self.phases.insert(connection, Phase::Dialling { target });
            }
            None => self.handle_dial_failure(target, CloseCause::InvalidAddress),
        }
    }

    fn handle_dial_failure(&mut self, target: DialTarget, cause: CloseCause) {
        let cause = match cause {
            CloseCause::NoReply => DialFailure::Timeout,
            CloseCause::OtherNetwork => DialFailure::OtherNetwork,
            CloseCause::OtherIdentity => DialFailure::OtherIdentity,
            CloseCause::InvalidAddress => DialFailure::InvalidAddress,
            _ => DialFailure::Closed,
        };
        self.manager.handle_dial_failure(target, cause, self.now);
    }

    pub(super) fn send_peer_frame(
        &mut self,
        connection: ConnectionId,
        kind: u8,
        message: &impl Encode,
    ) {
        let record = Record { kind, body: message.as_ssz_bytes().into() };
        self.transport.send_frame(connection, Queue::Urgent, Urgency::Urgent, record);
    }

    /// Sends a hello or its reply. `claim` and the extension follow it unless both are the default.
    fn send_message(
        &mut self,
        connection: ConnectionId,
        kind: u8,
        message: &impl PeerMessage,
        claim: ScheduleClaim,
    ) {
        let Some(path) = self.transport.get_path_state(connection) else { return };
        let suffix = (claim, message.create_extension());
        if path.is_legacy() {
            self.send_peer_frame(connection, kind, &message.to_legacy());
        } else if suffix == Default::default() {
            self.send_peer_frame(connection, kind, message);
        } else {
            self.send_peer_frame(connection, kind | CLAIM_FLAG, &(message, suffix));
        }
    }

    /// Closes the connection if the frame is malformed.
    #[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
    fn decode_peer_frame<Message: PeerMessage>(
        &mut self,
        connection: ConnectionId,
        Record { kind, body }: &Record,
    ) -> Option<(Message, ScheduleClaim, PathState)> {
        let path = self.transport.get_path_state(connection)?;
        let frame = match kind & CLAIM_FLAG != 0 {
            _ if body.len() > MAX_HELLO_BYTES => None,
            true => <(Message, (ScheduleClaim, ShareExtension))>::from_ssz_bytes(body).ok(),
            false => Message::from_ssz_bytes(body).ok().zip(Some(Default::default())),
        };
        let Some((mut message, (claim, extension))) =
            frame.filter(|(_, (claim, _))| claim.is_within_limits())
        else {
            self.transport.close_connection(connection, CloseCause::ProtocolError);
            return None;
        };
        message.apply_extension(extension);
        Some((message, claim, path))
    }

    /// Closes a connection that the manager knows to be unneeded.
    fn discard_connection(&mut self, connection: ConnectionId) {
        self.phases.remove(&connection);
        self.transport.close_connection(connection, CloseCause::ClosedLocally);
    }

    pub(super) fn handle_authentication(&mut self, connection: ConnectionId, peer: PeerId) {
        let Some(&Phase::Dialling { target }) = self.phases.get(&connection) else {
            if peer == self.process.peer {
                return self.compare_processes(connection, Role::Listener);
            }
            self.phases.insert(connection, Phase::AwaitingHello(peer));
            return;
        };
        self.record_probe_result(target, peer);
        if target.peer.is_some_and(|expected| expected != peer) {
            return self.transport.close_connection(connection, CloseCause::OtherIdentity);
        }
        let Some(path) = self.transport.get_path_state(connection) else { return };
        match self.manager.create_dial_hello(target, create_handshake(peer, &path), self.now) {
            Some(hello) => {
                self.phases.insert(connection, Phase::AwaitingReply { target, peer });
                self.send_message(connection, HELLO_FRAME, &hello, self.schedules.create_claim());
            }
            None if peer == self.process.peer => {
                let is_pinned = self.manager.is_pinned(target);
                self.compare_processes(connection, Role::Dialer { is_pinned });
            }
            None => self.discard_connection(connection),
        }
    }

    fn compare_processes(&mut self, connection: ConnectionId, role: Role) {
        self.phases.insert(connection, Phase::OwnIdentity(role));
        self.send_tokens(connection, None);
    }

    /// Returns false if a channel has stopped reading, so that more peer events must not be queued.
    fn can_queue_peer_events(&self) -> bool {
        self.backlogs.iter().all(|backlog| backlog.count_events() < MAX_BACKLOG_EVENTS)
    }

    pub(super) fn handle_hello(&mut self, connection: ConnectionId, frame: &Record) {
        let Some((mut hello, claim, path)) = self.decode_peer_frame::<Hello>(connection, frame)
        else {
            return;
        };
        match self.phases.get(&connection).copied() {
            Some(Phase::Admitted(peer)) => {
                self.charge_messages(peer, EXCHANGE_MESSAGE_COST);
                if self.manager.is_connected(peer) {
                    let reply = self.manager.handle_exchange(peer, &hello, self.now);
                    self.send_message(
                        connection,
                        HELLO_REPLY_FRAME,
                        &reply,
                        ScheduleClaim::default(),
                    );
                }
            }
            Some(Phase::AwaitingHello(peer)) if self.can_queue_peer_events() => {
                self.phases.remove(&connection);
                hello.is_query |= !self.compare_schedules(peer, claim);
                let reply = self.manager.handle_inbound_hello(
                    create_handshake(peer, &path),
                    &hello,
                    self.now,
                );
                self.send_message(
                    connection,
                    HELLO_REPLY_FRAME,
                    &reply,
                    self.schedules.create_claim(),
                );
                if reply.is_accepted {
                    self.add_peer(peer, connection, Direction::Inbound);
                }
            }
            _ => self.transport.close_connection(connection, CloseCause::ClosedLocally),
        }
    }

    pub(super) fn handle_hello_reply(&mut self, connection: ConnectionId, frame: &Record) {
        let Some((mut reply, claim, path)) =
            self.decode_peer_frame::<HelloReply>(connection, frame)
        else {
            return;
        };
        match self.phases.get(&connection).copied() {
            Some(Phase::Admitted(peer)) => match self.peers.get_mut(&peer) {
                Some(Peer { exchange_count: count @ 1.., .. }) => {
                    *count -= 1;
                    self.manager.handle_exchange_reply(peer, &reply, self.now);
                }
                _ => self.charge_messages(peer, EXCHANGE_MESSAGE_COST),
            },
            Some(Phase::AwaitingReply { target, peer }) if self.can_queue_peer_events() => {
                reply.is_accepted &= self.compare_schedules(peer, claim);
                match self.manager.handle_dial_reply(
                    target,
                    create_handshake(peer, &path),
                    &reply,
                    self.now,
                ) {
                    true => self.add_peer(peer, connection, Direction::Outbound),
                    false => self.discard_connection(connection),
                }
            }
            _ => self.transport.close_connection(connection, CloseCause::ClosedLocally),
        }
    }

    fn add_peer(&mut self, peer: PeerId, connection: ConnectionId, direction: Direction) {
        let Some(path) = self.transport.get_path_state(connection) else { return };
        let replaced_token = self.peers.get_mut(&peer).and_then(|state| state.token.take());
        self.remove_peer(peer);
        tracing::debug!(%peer, address = %path.remote_address, ?direction, "peer connected");
        self.phases.insert(connection, Phase::Admitted(peer));
        let is_transfer = !self.manager.is_connected(peer);
        let state = Peer {
            connection,
            is_transfer,
            reported_share: Default::default(),
            message_count: 0,
            received_frame_count: 0,
            exchange_count: 0,
            next_ping_at: self.now,
            token: replaced_token.clone(),
        };
        self.peers.insert(peer, state);
        self.transport.admit_connection(connection);
        self.broadcast_event(&NetworkEvent::PeerConnected(peer), is_transfer);
        self.report_share(peer);
        if is_transfer {
            return;
        }
        self.send_tokens(connection, replaced_token.as_ref());

        // A redial of a peer that dialled first must not make it a random provider.
        let direction = if self.manager.is_selected(peer) { direction } else { Direction::Inbound };
        self.relay.add_peer(peer, direction, path.min_round_trip);
        self.relay.restore_failures(peer, self.manager.take_relay_failures(peer));
        let is_reconnected = self.manager.is_reconnected(peer, self.now);
        self.relay.set_reconnected(peer, is_reconnected);
        if direction == Direction::Inbound && !is_reconnected {
            self.relay.mute_during_flood(peer, self.now);
        }
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        if let Some(Peer { connection, is_transfer, .. }) = self.peers.remove(&peer) {
            self.discard_connection(connection);
            self.end_inbound_streams(connection);
            if let Some(failures) = self.relay.remove_peer(peer) {
                self.manager.store_relay_failures(peer, failures);
            }
            self.broadcast_event(&NetworkEvent::PeerDisconnected(peer), is_transfer);
        }
    }

    pub(super) fn handle_close(&mut self, connection: ConnectionId, cause: CloseCause) {
        match self.phases.remove(&connection) {
            Some(Phase::Dialling { target } | Phase::AwaitingReply { target, .. }) => {
                self.handle_dial_failure(target, cause);
            }
            Some(Phase::Admitted(peer)) => {
                tracing::debug!(%peer, %cause, "connection closed");
                match cause {
                    CloseCause::Timeout => self.manager.handle_connection_timeout(peer, self.now),
                    _ => self.manager.handle_disconnect(peer, self.now),
                }
                self.remove_peer(peer);
            }
            _ if matches!(cause, CloseCause::ClosedByPeer | CloseCause::ClosedLocally) => {}
            _ => counter!("cassowary_inbound_handshake_failures_total").increment(1),
        }
    }

    fn broadcast_event(&mut self, event: &NetworkEvent, is_transfer: bool) {
        let channels =
            ChannelId::ALL.into_iter().filter(|it| !is_transfer || *it == ChannelId::History);
        channels.for_each(|channel| self.push_event(channel, event.clone()));
    }

    /// Tells the history channel if the share in the record of `peer` has changed.
    fn report_share(&mut self, peer: PeerId) {
        if self.can_queue_peer_events()
            && let Some(record) = self.manager.get_connected_record(peer)
            && let Some(state) = self.peers.get_mut(&peer)
            && std::mem::replace(&mut state.reported_share, record.share) != record.share
        {
            let (record, is_listening) = (record.share, record.get_address().is_some());
            self.push_event(
                ChannelId::History,
                NetworkEvent::PeerShare { peer, record, is_listening },
            );
        }
    }

    /// Counts messages against the peer's rate limit.
    pub(super) fn charge_messages(&mut self, peer: PeerId, message_count: usize) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        state.message_count += message_count;
        if state.message_count > MAX_MESSAGES_PER_INTERVAL {
            self.manager.record_observation(peer, Observation::Flood, self.now);
            self.relay.record_flood(self.now);
        }
    }

    /// Passes each connection's state to the manager and the relay, once a tick.
    pub(super) fn update_peers(&mut self, tick_interval: Duration) {
        let now = self.now;
        let is_interval_over = now >= self.rate_interval_ends_at;
        if is_interval_over {
            self.rate_interval_ends_at = now + GOSSIP_RATE_INTERVAL;
        }
        for (peer, is_provider, is_child) in self.relay.iter_peer_roles() {
            self.manager.set_provider(peer, is_provider);
            self.manager.set_child(peer, is_child);
        }
        Vec::from_iter(self.peers.keys().copied())
            .into_iter()
            .for_each(|peer| self.report_share(peer));
        let (mut excess_delays, mut host_delays, mut overdue_count) = (Vec::new(), Vec::new(), 0);
        for (&peer, state) in &mut self.peers {
            let Some(path) = self.transport.get_path_state(state.connection) else { continue };
            // QUIC doubles its probe timeout without end, and would notice a healed link late.
            if path.overdue_duration >= tick_interval {
                overdue_count += 1;
                if overdue_count <= MAX_PINGS_PER_TICK || now >= state.next_ping_at {
                    state.next_ping_at = now + self.max_deferral * DEFERRALS_PER_PING;
                    self.transport.send_ping(state.connection);
                }
            }
            let frame_count = self.transport.count_received_frames(state.connection);
            if std::mem::replace(&mut state.received_frame_count, frame_count) != frame_count {
                self.manager.record_activity(peer, now);
                self.manager.record_round_trip(peer, path.min_round_trip);
            }
            if is_interval_over {
                state.message_count = 0;
            }
            if state.is_transfer {
                continue;
            }
            self.relay.set_reconnected(peer, self.manager.is_reconnected(peer, now));
            self.relay.set_round_trip(peer, path.min_round_trip);
            excess_delays.push(path.excess_delay);
            host_delays.push(path.host_delay);
        }
        self.relay.set_excess_delays(excess_delays, host_delays);
    }
}
