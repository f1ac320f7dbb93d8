//! Hooks with which test networks emulate links and faulty relays.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use cassowary_types::Timestamp;
use parking_lot::Mutex;

use crate::limits::MAX_BATCH_PACKETS;
use crate::quic::{MARK_RANGE, is_deferrable};
use crate::{Direction, NetworkCore, Transmit};

/// Returns what is sent instead of an encoded `relay::Frame`, or `None` to drop it.
pub type FrameFilter = Arc<dyn Fn(Bytes) -> Option<Bytes> + Send + Sync>;

pub struct Datagram {
    pub direction: Direction,
    /// The peer's address. A node that listens sends from its listen address.
    pub address: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub bytes: BytesMut,
    /// When it reached the hook, which may change it to when it has passed the hook.
    pub time: Timestamp,
}

impl Datagram {
    /// Appends `value` for the receiver's hook. A deferrable datagram remains so.
    pub fn push_trailer(&mut self, value: u16) {
        if is_deferrable(&self.bytes) {
            let mark = (&self.bytes[MARK_RANGE]).get_u16();
            let mark = mark.saturating_add(2 * mark.div_ceil(self.bytes.len() as u16));
            self.bytes[MARK_RANGE].copy_from_slice(&mark.to_be_bytes());
        }
        self.bytes.put_u16(value);
    }

    pub fn pop_trailer(&mut self) -> Option<u16> {
        let (rest, &trailer) = self.bytes.split_last_chunk()?;
        let length = rest.len();
        self.bytes.truncate(length);
        Some(u16::from_be_bytes(trailer))
    }
}

/// Gets every datagram between the core and the sockets, and returns it later or never.
pub trait DatagramHook: Send {
    fn push_datagram(&mut self, datagram: Datagram);
    fn poll_datagram(&mut self, now: Timestamp) -> Option<Datagram>;
    /// Returns when `poll_datagram` must be called next.
    fn get_next_deadline(&self) -> Option<Timestamp>;
}

pub type SharedDatagramHook = Arc<Mutex<dyn DatagramHook>>;

#[derive(Clone, Default)]
pub struct TestHooks {
    pub datagram_hook: Option<SharedDatagramHook>,
    pub frame_filter: Option<FrameFilter>,
    /// Gets the received frames.
    pub inbound_filter: Option<FrameFilter>,
}

/// The driver's side of a `DatagramHook`.
pub(crate) struct HookedLink {
    hook: SharedDatagramHook,
    /// What the hook has released.
    inbound: VecDeque<Datagram>,
    outbound: VecDeque<Datagram>,
}

impl HookedLink {
    pub fn new(hook: SharedDatagramHook) -> Self {
        Self { hook, inbound: VecDeque::new(), outbound: VecDeque::new() }
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        match self.inbound.is_empty() {
            true => self.hook.lock().get_next_deadline(),
            false => Some(Timestamp::ZERO),
        }
    }

    fn release_datagrams(&mut self, now: Timestamp) {
        while let Some(datagram) = self.hook.lock().poll_datagram(now) {
            match datagram.direction {
                Direction::Inbound => self.inbound.push_back(datagram),
                Direction::Outbound => self.outbound.push_back(datagram),
            }
        }
    }

    pub fn push_inbound(
        &self,
        address: SocketAddr,
        local_ip: Option<IpAddr>,
        bytes: BytesMut,
        time: Timestamp,
    ) {
        let datagram = Datagram { direction: Direction::Inbound, address, local_ip, bytes, time };
        self.hook.lock().push_datagram(datagram);
    }

    pub fn deliver_inbound(&mut self, core: &mut NetworkCore, now: Timestamp) {
        self.release_datagrams(now);
        for Datagram { address, local_ip, bytes, time, .. } in self.inbound.drain(..) {
            core.handle_datagram(address, local_ip, bytes, time.min(now));
        }
    }

    /// Is `NetworkCore::poll_transmit` behind the hook.
    pub fn poll_transmit(
        &mut self,
        core: &mut NetworkCore,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        while let Some(Transmit { destination: address, segment_size, source_ip: local_ip }) =
            core.poll_transmit(now, buffer)
        {
            for bytes in buffer.chunks(segment_size).map(BytesMut::from) {
                let datagram = Datagram {
                    direction: Direction::Outbound,
                    address,
                    local_ip,
                    bytes,
                    time: now,
                };
                self.hook.lock().push_datagram(datagram);
            }
        }
        self.release_datagrams(now);
        let Datagram { address, local_ip, bytes, .. } = self.outbound.pop_front()?;
        buffer.extend_from_slice(&bytes);
        while buffer.len().is_multiple_of(bytes.len())
            && buffer.len() < MAX_BATCH_PACKETS * bytes.len()
            && let Some(next) = self.outbound.pop_front_if(|next| {
                (next.address, next.local_ip) == (address, local_ip)
                    && next.bytes.len() <= bytes.len()
            })
        {
            buffer.extend_from_slice(&next.bytes);
        }
        Some(Transmit { destination: address, segment_size: bytes.len(), source_ip: local_ip })
    }
}
