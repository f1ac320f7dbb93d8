//! Establishes connections: TCP, noise, the hello exchange, then yamux.
//!
//! The handshake runs outside the libp2p swarm, which receives only admitted connections. A boot
//! node can therefore answer thousands of nodes without gossipsub ever seeing them.

mod channels;
mod handoff;
mod health;
mod link;
mod muxer;
mod socket;
mod stream_limits;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::p2p::PeerId;
use cassowary_types::{Decode, Encode};
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p::noise;
use metrics::{counter, gauge};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

pub(crate) use self::channels::{ChannelStream, ReceivedFrame, SendQueue};
pub(crate) use self::handoff::Handoff;
use self::link::ConditionedLink;
pub(crate) use self::muxer::{Muxer, MuxerControl};
pub(crate) use self::socket::bind_listener;
use self::socket::{Socket, connect_socket};
pub(crate) use self::window::SendWindow;
use crate::driver::TaskEvent;
use crate::identity::convert_from_libp2p;
use crate::limits::*;
use crate::peers::{DialTarget, Hello, HelloReply};
use crate::{LinkConditions, PeerAddress};

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<Stream: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for Stream {}

/// An encrypted connection to an authenticated peer, before multiplexing.
pub(crate) struct SecureConnection {
    pub peer: PeerId,
    pub remote_address: SocketAddr,
    pub local_ip: IpAddr,
    pub stream: Box<dyn ByteStream>,
}

impl SecureConnection {
    /// This transport measures no round trip, so every peer counts as near.
    pub fn get_handshake(&self) -> crate::peers::Handshake {
        crate::peers::Handshake {
            peer: self.peer,
            remote_address: SocketAddr::new(
                self.remote_address.ip().to_canonical(),
                self.remote_address.port(),
            ),
            round_trip: Duration::ZERO,
        }
    }

    /// Returns whether the peer runs on this host, in a network of several hosts.
    pub fn is_colocated(&self) -> bool {
        self.local_ip == self.remote_address.ip().to_canonical() && !self.local_ip.is_loopback()
    }
}

pub(crate) struct Connector {
    pub noise: noise::Config,
    pub link_conditions: Option<watch::Receiver<LinkConditions>>,
    pub handshake_timeout: Duration,
    pub acknowledgement_timeout: Option<Duration>,
    pub events: mpsc::Sender<TaskEvent>,
}

impl Connector {
    /// Dials `address` and reports the outcome to the driver.
    pub async fn dial_peer(
        self: Arc<Self>,
        target: DialTarget,
        address: PeerAddress,
        connect_timeout: Duration,
    ) {
        let event = match self.run_dial(target, &address, connect_timeout).await {
            Ok(Some((connection, reply))) => TaskEvent::DialReply { target, connection, reply },
            Ok(None) => return,
            Err(cause) => TaskEvent::DialFailure { target, address, cause },
        };
        self.events.send(event).await.ok();
    }

    async fn run_dial(
        &self,
        target: DialTarget,
        address: &PeerAddress,
        connect_timeout: Duration,
    ) -> io::Result<Option<(SecureConnection, HelloReply)>> {
        address.peer.map_or(Ok(()), |peer| self.check_link(peer))?;
        let candidates = tokio::net::lookup_host((address.host.as_str(), address.port)).await?;
        let mut result = Err(io::Error::other("the host name has no address"));
        for candidate in candidates {
            result = run_with_timeout(connect_timeout, connect_socket(candidate)).await;
            if result.is_ok() {
                break;
            }
        }
        run_with_timeout(self.handshake_timeout, async {
            let mut connection = self.authenticate_peer(result?, true).await?;
            let peer = connection.peer;
            if address.peer.is_some_and(|expected| expected != peer) {
                return Err(io::Error::other(format!("the peer has another identity, {peer}")));
            }
            let (sender, receiver) = oneshot::channel();
            self.events
                .send(TaskEvent::DialAuthenticated {
                    target,
                    handshake: connection.get_handshake(),
                    sender,
                })
                .await
                .ok();
            let Ok(hello) = receiver.await else { return Ok(None) };
            connection.stream.write_all(&encode_frame(&hello)).await?;
            connection.stream.flush().await?;
            let reply = read_frame(&mut connection.stream).await?;
            Ok(Some((connection, reply)))
        })
        .await
    }

    /// Accepts connections without end, with at most `MAX_INBOUND_HANDSHAKES` in their handshake.
    pub async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes: VecDeque<(Instant, JoinHandle<()>)> = VecDeque::new();
        let mut progress_at = Instant::now();
        loop {
            let old_count = handshakes.len();
            handshakes.retain(|(_, task)| !task.is_finished());
            if handshakes.len() < old_count {
                progress_at = Instant::now();
            }
            gauge!("cassowary_inbound_handshakes").set(handshakes.len() as f64);
            if handshakes.len() >= MAX_INBOUND_HANDSHAKES {
                // Idle sockets give way to new ones, but only while no handshake ends. Otherwise a
                // node that is short of CPU time would abort all of them just before their end.
                tokio::time::sleep(HANDSHAKE_ABORT_INTERVAL).await;
                if progress_at.elapsed() >= HANDSHAKE_GRACE_PERIOD / 4
                    && handshakes.iter().all(|(_, task)| !task.is_finished())
                    && let Some((_, task)) = handshakes.pop_front_if(|(started_at, _)| {
                        started_at.elapsed() >= HANDSHAKE_GRACE_PERIOD
                    })
                {
                    counter!("cassowary_inbound_handshakes_aborted_total").increment(1);
                    task.abort();
                }
                continue;
            }
            match listener.accept().await {
                Ok((socket, _)) => {
                    let task = tokio::spawn(self.clone().accept_peer(socket));
                    handshakes.push_back((Instant::now(), task));
                }
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    async fn accept_peer(self: Arc<Self>, socket: TcpStream) {
        let result = run_with_timeout(self.handshake_timeout, async {
            // A dialer that timed out in the backlog is not worth the cryptography.
            if socket.ready(Interest::READABLE).await?.is_read_closed() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut connection = self.authenticate_peer(socket, false).await?;
            let hello: Hello = read_frame(&mut connection.stream).await?;
            // The driver returns a refused connection, so that it counts as a handshake until its
            // reply is flushed.
            let (refusal, receiver) = oneshot::channel();
            self.events.send(TaskEvent::InboundHello { connection, hello, refusal }).await.ok();
            match receiver.await {
                Ok(mut refused) => refused.stream.close().await,
                Err(_) => Ok(()),
            }
        });
        if let Err(cause) = result.await {
            tracing::debug!(%cause, "inbound handshake failed");
            counter!("cassowary_inbound_handshake_failures_total").increment(1);
        }
    }

    async fn authenticate_peer(
        &self,
        socket: TcpStream,
        is_dialer: bool,
    ) -> io::Result<SecureConnection> {
        let (remote_address, local_ip) =
            (socket.peer_addr()?, socket.local_addr()?.ip().to_canonical());
        // Loopback loses no packet, so only a full receive buffer could exceed the timeout.
        let timeout = self.acknowledgement_timeout.filter(|_| !local_ip.is_loopback());
        let (socket, noise) = (Socket::new(socket, timeout)?, self.noise.clone());
        let result = match is_dialer {
            true => noise.upgrade_outbound(socket, "/noise").await,
            false => noise.upgrade_inbound(socket, "/noise").await,
        };
        let (peer, stream) = result.map_err(|cause| {
            io::Error::other(format!("noise handshake failed, or genesis roots differ: {cause}"))
        })?;
        let peer = convert_from_libp2p(&peer)
            .ok_or_else(|| io::Error::other("the peer's key is not Ed25519"))?;
        self.check_link(peer)?;
        let stream: Box<dyn ByteStream> = match &self.link_conditions {
            Some(conditions) => Box::new(ConditionedLink::new(stream, peer, conditions.clone())),
            None => Box::new(stream),
        };
        Ok(SecureConnection { peer, remote_address, local_ip, stream })
    }

    fn check_link(&self, peer: PeerId) -> io::Result<()> {
        let Some(conditions) = &self.link_conditions else { return Ok(()) };
        let condition = conditions.borrow().get_condition(peer);
        match condition.is_inbound_blocked || condition.is_outbound_blocked {
            true => Err(io::Error::other("the link conditions block this peer")),
            false => Ok(()),
        }
    }
}

async fn run_with_timeout<Output>(
    duration: Duration,
    future: impl Future<Output = io::Result<Output>>,
) -> io::Result<Output> {
    timeout(duration, future).await?
}

/// Returns the SSZ encoding of `message` behind its 16-bit little-endian length.
pub(crate) fn encode_frame(message: &impl Encode) -> Vec<u8> {
    let mut frame = (message.ssz_bytes_len() as u16).to_le_bytes().to_vec();
    message.ssz_append(&mut frame);
    frame
}

async fn read_frame<Message: Decode>(stream: &mut Box<dyn ByteStream>) -> io::Result<Message> {
    let mut length = [0; 2];
    stream.read_exact(&mut length).await?;
    let length = usize::from(u16::from_le_bytes(length));
    if length > MAX_HELLO_BYTES {
        return Err(io::Error::other(format!("hello has {length} bytes, limit {MAX_HELLO_BYTES}")));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Message::from_ssz_bytes(&body)
        .map_err(|cause| io::Error::other(format!("invalid hello: {cause:?}")))
}
