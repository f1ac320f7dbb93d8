//! The libp2p transport through which the swarm receives connections that are already admitted.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{Ready, ok};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::NetworkBehaviour;
use libp2p::{Multiaddr, Swarm, Transport};
use parking_lot::Mutex;

use super::Muxer;
use crate::Direction;

type Output = (libp2p::PeerId, StreamMuxerBox);

#[derive(Default)]
struct Connections {
    inbound: VecDeque<Output>,
    /// Set only during `Swarm::dial`, which calls `Transport::dial` before it returns.
    outbound: Option<Output>,
}

#[derive(Clone, Default)]
pub(crate) struct Handoff(Arc<Mutex<Connections>>);

impl Handoff {
    /// Adds a connection to `swarm`, which was built on a clone of `self` and must be polled
    /// afterwards. Gossipsub needs the true `direction` to keep outbound peers in its meshes.
    pub fn add_connection(
        &self,
        swarm: &mut Swarm<impl NetworkBehaviour>,
        peer: libp2p::PeerId,
        muxer: Muxer,
        direction: Direction,
    ) {
        tokio::spawn(muxer.create_frame_task());
        let output = (peer, StreamMuxerBox::new(muxer));
        match direction {
            Direction::Inbound => self.0.lock().inbound.push_back(output),
            Direction::Outbound => {
                self.0.lock().outbound = Some(output);
                swarm.dial(get_placeholder_address()).expect("no behaviour denies a dial");
            }
        }
    }
}

fn get_placeholder_address() -> Multiaddr {
    Protocol::Memory(0).into()
}

impl Transport for Handoff {
    type Output = Output;
    type Error = Infallible;
    type ListenerUpgrade = Ready<Result<Output, Infallible>>;
    type Dial = Self::ListenerUpgrade;

    fn listen_on(
        &mut self,
        _: ListenerId,
        address: Multiaddr,
    ) -> Result<(), TransportError<Infallible>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn dial(
        &mut self,
        address: Multiaddr,
        _: DialOpts,
    ) -> Result<Self::Dial, TransportError<Infallible>> {
        self.0.lock().outbound.take().map(ok).ok_or(TransportError::MultiaddrNotSupported(address))
    }

    fn poll(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, Infallible>> {
        let Some(output) = self.0.lock().inbound.pop_front() else { return Poll::Pending };
        Poll::Ready(TransportEvent::Incoming {
            listener_id: ListenerId::next(),
            upgrade: ok(output),
            local_addr: get_placeholder_address(),
            send_back_addr: get_placeholder_address(),
        })
    }
}
