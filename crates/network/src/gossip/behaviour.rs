//! Wrappers around gossipsub's behaviour and handler. They give every RPC to the driver before
//! gossipsub sees it, and close a connection whose gossip stream has failed.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::swarm::handler::ConnectionEvent;
use libp2p::swarm::{
    CloseConnection, ConnectionDenied, ConnectionHandler, ConnectionHandlerEvent, ConnectionId,
    FromSwarm, NetworkBehaviour, SubstreamProtocol, THandler, THandlerInEvent, THandlerOutEvent,
    ToSwarm,
};
use libp2p::{Multiaddr, PeerId, gossipsub};

use super::config::{Gossipsub, Instance};

/// Gossipsub does not export these types.
type Handler = THandler<Gossipsub>;
pub(super) type HandlerEvent = THandlerOutEvent<Gossipsub>;
type InboundProtocol = <Handler as ConnectionHandler>::InboundProtocol;
type OutboundProtocol = <Handler as ConnectionHandler>::OutboundProtocol;

#[derive(Debug)]
pub(crate) enum GossipEvent {
    Behaviour(gossipsub::Event),
    /// Gossipsub has not seen it yet.
    Handler(InterceptedEvent),
}

#[derive(Debug)]
pub(crate) struct InterceptedEvent {
    pub(super) instance: Instance,
    pub(super) peer: PeerId,
    pub(super) connection: ConnectionId,
    pub(super) event: HandlerEvent,
}

pub(crate) struct Interceptor {
    instance: Instance,
    pub(super) gossipsub: Gossipsub,
    /// The swarm empties it before it reads further from the connections.
    events: VecDeque<ToSwarm<GossipEvent, THandlerInEvent<Gossipsub>>>,
}

impl Interceptor {
    pub(super) fn new(instance: Instance, gossipsub: Gossipsub) -> Self {
        Self { instance, gossipsub, events: VecDeque::new() }
    }
}

impl NetworkBehaviour for Interceptor {
    type ConnectionHandler = SingleStreamHandler;
    type ToSwarm = GossipEvent;

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        local_address: &Multiaddr,
        remote_address: &Multiaddr,
    ) -> Result<SingleStreamHandler, ConnectionDenied> {
        self.gossipsub
            .handle_established_inbound_connection(connection, peer, local_address, remote_address)
            .map(SingleStreamHandler::new)
    }

    fn handle_established_outbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        address: &Multiaddr,
        role: Endpoint,
        port_use: PortUse,
    ) -> Result<SingleStreamHandler, ConnectionDenied> {
        self.gossipsub
            .handle_established_outbound_connection(connection, peer, address, role, port_use)
            .map(SingleStreamHandler::new)
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        self.gossipsub.on_swarm_event(event);
    }

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        result: Result<HandlerEvent, StreamFailure>,
    ) {
        self.events.push_back(match result {
            Ok(event) => {
                let event = InterceptedEvent { instance: self.instance, peer, connection, event };
                ToSwarm::GenerateEvent(GossipEvent::Handler(event))
            }
            Err(StreamFailure) => {
                metrics::counter!("cassowary_gossip_stalled_peers_total").increment(1);
                let connection = CloseConnection::One(connection);
                ToSwarm::CloseConnection { peer_id: peer, connection }
            }
        });
    }

    /// Gossipsub's events come first, so that a message counts against the limits before the next
    /// RPC is checked.
    fn poll(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<ToSwarm<GossipEvent, THandlerInEvent<Self>>> {
        // A poll that runs the heartbeat neither returns its events nor registers for the next one.
        for _ in 0..2 {
            if let Poll::Ready(event) = self.gossipsub.poll(context) {
                return Poll::Ready(event.map_out(GossipEvent::Behaviour));
            }
        }
        self.events.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

#[derive(Debug)]
pub(crate) struct StreamFailure;

/// Gossipsub replaces a failed outbound stream without an event, and loses what it had written,
/// such as its subscriptions. After five streams it disables the handler, whose queue then only
/// grows. This handler reports both as a `StreamFailure`.
pub(crate) struct SingleStreamHandler {
    handler: Handler,
    has_requested_stream: bool,
    has_failed: bool,
}

impl SingleStreamHandler {
    fn new(handler: Handler) -> Self {
        Self { handler, has_requested_stream: false, has_failed: false }
    }
}

impl ConnectionHandler for SingleStreamHandler {
    type FromBehaviour = THandlerInEvent<Gossipsub>;
    type ToBehaviour = Result<HandlerEvent, StreamFailure>;
    type InboundProtocol = InboundProtocol;
    type OutboundProtocol = OutboundProtocol;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = ();

    fn listen_protocol(&self) -> SubstreamProtocol<InboundProtocol> {
        self.handler.listen_protocol()
    }

    fn poll(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<ConnectionHandlerEvent<OutboundProtocol, (), Self::ToBehaviour>> {
        if self.has_failed {
            return Poll::Pending;
        }
        if !matches!(self.handler, Handler::Disabled(_)) {
            let event = ready!(self.handler.poll(context));
            let is_request =
                matches!(event, ConnectionHandlerEvent::OutboundSubstreamRequest { .. });
            if !(is_request && self.has_requested_stream) {
                self.has_requested_stream |= is_request;
                return Poll::Ready(event.map_custom(Ok));
            }
        }
        self.has_failed = true;
        Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(Err(StreamFailure)))
    }

    fn on_behaviour_event(&mut self, event: Self::FromBehaviour) {
        self.handler.on_behaviour_event(event);
    }

    fn on_connection_event(&mut self, event: ConnectionEvent<InboundProtocol, OutboundProtocol>) {
        self.handler.on_connection_event(event);
    }
}
