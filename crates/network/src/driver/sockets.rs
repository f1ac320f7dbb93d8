//! The node's UDP sockets, with segmentation offload in both directions.
//!
//! Each port has two sockets. The kernel queues deferrable datagrams on the second, which wakes no thread.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};

use metrics::{Counter, counter};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::limits::SOCKET_BUFFER_BYTES;
use crate::quic::{MARK_RANGE, Transmit};

struct Socket {
    socket: UdpSocket,
    /// `None` in a sandbox that lacks `SO_ATTACH_REUSEPORT_CBPF`.
    deferred: Option<socket2::Socket>,
    state: UdpSocketState,
    address: SocketAddr,
}

fn create_socket(domain: Domain) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(domain, Type::DGRAM, None)?;
    if domain == Domain::IPV6 {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

/// Makes the kernel select the socket of `member`'s port by `quic::is_deferrable`, in classic BPF.
fn attach_socket_selector(member: &socket2::Socket) -> io::Result<()> {
    use libc::*;
    let mut instructions = [
        (BPF_LDX | BPF_LEN, 0, 0),
        (BPF_LD | BPF_H | BPF_ABS, 0, MARK_RANGE.start as u32),
        (BPF_JMP | BPF_JGE | BPF_X, 1, 0),
        (BPF_RET, 0, 0),
        (BPF_RET, 0, 1),
    ]
    .map(|(code, jt, k)| sock_filter { code: code as u16, jt, jf: 0, k });
    let program = sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (value, length) = ((&raw const program).cast(), size_of_val(&program) as socklen_t);
    // SAFETY: the kernel only reads `program` and `instructions`, which outlive the call.
    #[allow(unsafe_code)]
    let result = unsafe {
        setsockopt(member.as_raw_fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, value, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Binds a second socket to the address of `first`, and gives it the deferrable datagrams.
fn bind_deferred_socket(first: &socket2::Socket) -> io::Result<socket2::Socket> {
    let address = first.local_addr()?;
    let socket = create_socket(address.domain())?;
    first.set_reuse_port(true)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address)?;
    UdpSocketState::new((&socket).into())?;
    attach_socket_selector(&socket)?;
    Ok(socket)
}

impl Socket {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(Domain::for_address(address))?;
        // Without `SO_REUSEPORT`, this fails if another process has the port.
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        let deferred = bind_deferred_socket(&socket)
            .inspect_err(
                |cause| tracing::warn!(%cause, "cannot defer packets, which costs CPU time"),
            )
            .ok();
        let socket = UdpSocket::from_std(socket.into())?;
        Ok(Self { address: socket.local_addr()?, socket, deferred, state })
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
    sent_bytes: Counter,
}

impl Sockets {
    pub fn new() -> Self {
        Self { sockets: Vec::new(), sent_bytes: counter!("cassowary_network_sent_bytes_total") }
    }

    /// Returns the bound address. Must be called first, inside the runtime that polls the sockets.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = Socket::bind(address)?;
        let address = socket.address;
        self.sockets.push(socket);
        Ok(address)
    }

    /// Returns the number of the kernel's receive queues.
    pub fn count_queues(&self) -> usize {
        2 * self.sockets.len()
    }

    /// Returns the number of `messages` read. With fewer than all, the queue is empty, and the next
    /// datagram that is not deferrable wakes the task of `context`.
    pub fn read_queue(
        &self,
        index: usize,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        messages: &mut [RecvMeta],
    ) -> usize {
        let Socket { socket, deferred, state, .. } = &self.sockets[index / 2];
        let socket = match (index % 2, deferred) {
            (0, Some(deferred)) => deferred.into(),
            (0, None) => return 0,
            _ => {
                // The runtime's readiness may be out of date, so it is cleared, and the socket is read.
                _ = socket
                    .try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
                if socket.poll_recv_ready(context).is_ready() {
                    context.waker().wake_by_ref();
                }
                socket.into()
            }
        };
        state.recv(socket, buffers, messages).unwrap_or(0)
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
        let Socket { socket, state, address, .. } = self.select_socket(destination.ip())?;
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
