//! The node's UDP sockets, with segmentation offload in both directions.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll, ready};

use metrics::{Counter, counter};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::Transmit;
use crate::limits::{RECEIVE_BATCH_SIZE, SOCKET_BUFFER_BYTES};

/// Linux joins datagrams up to this size.
const RECEIVE_BUFFER_BYTES: usize = 1 << 16;

struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
}

impl Socket {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        let socket = UdpSocket::from_std(socket.into())?;
        Ok(Self { address: socket.local_addr()?, socket, state })
    }

    fn can_reach(&self, destination: IpAddr) -> bool {
        let ip = self.address.ip();
        ip == Ipv6Addr::UNSPECIFIED
            || (ip.is_ipv4() == destination.is_ipv4()
                && (!ip.is_loopback() || destination.is_loopback()))
    }
}

pub(crate) struct Sockets {
    /// The listening socket, and one for each address family that it cannot reach.
    sockets: Vec<Socket>,
    receive_buffer: Vec<u8>,
    received_bytes: Counter,
    sent_bytes: Counter,
}

impl Sockets {
    pub fn new() -> Self {
        Self {
            sockets: Vec::new(),
            receive_buffer: vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES],
            received_bytes: counter!("cassowary_network_received_bytes_total"),
            sent_bytes: counter!("cassowary_network_sent_bytes_total"),
        }
    }

    /// Returns the bound address. Must be called first, inside the runtime that polls the sockets.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = Socket::bind(address)?;
        let address = socket.address;
        self.sockets.push(socket);
        Ok(address)
    }

    /// Passes one batch of each socket to `handle`, as source, destination and payload. Returns
    /// whether more datagrams may be waiting.
    pub fn receive_datagrams(
        &mut self,
        context: &mut Context<'_>,
        mut handle: impl FnMut(SocketAddr, Option<IpAddr>, &[u8]),
    ) -> bool {
        let mut has_more = false;
        for Socket { socket, state, .. } in &self.sockets {
            if socket.poll_recv_ready(context).is_pending() {
                continue;
            }
            let mut chunks = self.receive_buffer.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut buffers: [_; RECEIVE_BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let (mut messages, mut count) = ([RecvMeta::default(); RECEIVE_BATCH_SIZE], 0);
            _ = socket.try_io(Interest::READABLE, || {
                count = state.recv(socket.into(), &mut buffers, &mut messages)?;
                // A partial batch has emptied the socket, which saves the call that would find it empty.
                if count < RECEIVE_BATCH_SIZE {
                    Err(io::ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            });
            for (message, buffer) in messages[..count].iter().zip(&buffers) {
                self.received_bytes.increment(message.len as u64);
                let mut source = message.addr;
                source.set_ip(source.ip().to_canonical());
                for datagram in buffer[..message.len].chunks(message.stride.max(1)) {
                    handle(source, message.dst_ip.map(|ip| ip.to_canonical()), datagram);
                }
            }
            has_more |= socket.poll_recv_ready(context).is_ready();
        }
        has_more
    }

    fn select_socket(&mut self, destination: IpAddr) -> io::Result<&Socket> {
        let index = self.sockets.iter().take_while(|socket| !socket.can_reach(destination)).count();
        if index == self.sockets.len() {
            self.sockets.push(Socket::bind(match destination {
                IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
                IpAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            })?);
        }
        Ok(&self.sockets[index])
    }

    /// Sends the first payloads of `bytes`, and returns their length. A failure is a lost packet.
    pub fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        transmit: Transmit,
        bytes: &[u8],
    ) -> Poll<usize> {
        match ready!(self.poll_try_send(context, transmit, bytes)) {
            Ok(length) => {
                self.sent_bytes.increment(length as u64);
                Poll::Ready(length)
            }
            Err(cause) => {
                tracing::debug!(address = %transmit.destination, %cause, "cannot send a datagram");
                Poll::Ready(bytes.len())
            }
        }
    }

    fn poll_try_send(
        &mut self,
        context: &mut Context<'_>,
        transmit: Transmit,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Transmit { destination, segment_size, source_ip } = transmit;
        let Socket { socket, state, address } = self.select_socket(destination.ip())?;
        let convert_ip = |ip| match ip {
            IpAddr::V4(ip) if address.is_ipv6() => ip.to_ipv6_mapped().into(),
            ip => ip,
        };
        let length = bytes.len().min(segment_size * state.max_gso_segments());
        let transmit = quinn_udp::Transmit {
            destination: SocketAddr::new(convert_ip(destination.ip()), destination.port()),
            ecn: None,
            contents: &bytes[..length],
            segment_size: (segment_size < length).then_some(segment_size),
            src_ip: source_ip.map(convert_ip),
        };
        loop {
            ready!(socket.poll_send_ready(context))?;
            match socket.try_io(Interest::WRITABLE, || state.try_send(socket.into(), &transmit)) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(|()| length)),
            }
        }
    }
}
