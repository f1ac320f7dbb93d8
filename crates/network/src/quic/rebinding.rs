//! Follows a new port of a dialled peer, as after its NAT's rebinding.
//!
//! In quinn only the listening side accepts a migration. A dialling side therefore gives quinn each packet with the
//! dialled address, and replaces the port of what quinn sends. The first packet from another port only marks its
//! IP address, so that the packets of other addresses need no copy.

use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use bytes::BytesMut;
use quinn_proto::DatagramEvent;

use super::connection::Connection;
use super::{Transmit, Transport};

impl Transport {
    /// Is `Endpoint::handle`, with the dialled address in place of a `source` that has another port.
    pub(super) fn route_datagram(
        &mut self,
        source: SocketAddr,
        local_ip: Option<IpAddr>,
        bytes: BytesMut,
        arrived_at: Instant,
        reply: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        let copy = self.rebound_ips.values().any(|ip| *ip == source.ip()).then(|| bytes.clone());
        let event = self.endpoint.handle(arrived_at, source, local_ip, None, bytes, reply);
        let (id, bytes) = match (&event, copy) {
            (Some(DatagramEvent::ConnectionEvent(handle, _)), copy) => {
                let id = self.slots[handle.0].0;
                if !self.connections.get(&id)?.is_rebound_source(source) {
                    return event;
                }
                self.rebound_ips.insert(id, source.ip());
                (id, copy?)
            }
            (Some(DatagramEvent::NewConnection(_)), _) | (_, None) => return event,
            // A stateless reset has no connection id, and is recognized by its source.
            (_, Some(bytes)) => {
                let is_source = |it: &&Connection| {
                    it.is_rebound_source(source) && it.dialled_port == Some(source.port())
                };
                let mut connections =
                    self.rebound_ips.keys().filter_map(|id| Some(&**self.connections.get(id)?));
                let Some(connection) = connections.find(is_source) else { return event };
                (connection.id, bytes)
            }
        };
        let address = self.connections.get(&id)?.quic.remote_address();
        match self.endpoint.handle(arrived_at, address, local_ip, None, bytes, &mut Vec::new()) {
            Some(translated @ DatagramEvent::ConnectionEvent(..)) => Some(translated),
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.endpoint.ignore(incoming);
                event
            }
            _ => event,
        }
    }
}

impl Connection {
    fn is_rebound_source(&self, source: SocketAddr) -> bool {
        source != self.quic.remote_address()
            && self.dialled_port.is_some()
            && self.is_valid_source(source)
    }

    /// Follows the port of `source` only if quinn accepts the packet, which it does for no forgery or replay.
    pub fn handle_packet(&mut self, source: SocketAddr, event: quinn_proto::ConnectionEvent) {
        let is_new_port = self.dialled_port.is_some_and(|port| port != source.port());
        let frame_count = is_new_port.then(|| self.count_activity_frames());
        self.quic.handle_event(event);
        if frame_count.is_some_and(|count| self.count_activity_frames() > count) {
            self.dialled_port = Some(source.port());
        }
    }

    /// Returns a number that grows with each authenticated packet from the peer.
    pub fn count_activity_frames(&self) -> u64 {
        let frames = self.quic.stats().frame_rx;
        frames.acks + frames.stream + frames.ping
    }

    pub fn address_transmit(&self, transmit: quinn_proto::Transmit) -> Transmit {
        let mut transmit = Transmit::from(transmit);
        self.dialled_port.inspect(|port| transmit.destination.set_port(*port));
        transmit
    }
}
