//! Merges the datagrams of all sockets in the order of their arrival.

use std::collections::VecDeque;
use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr};
use std::task::Context;
use std::time::Duration;

use bytes::BytesMut;
use cassowary_types::Timestamp;
use metrics::{Counter, counter};
use quinn_udp::RecvMeta;

use super::clock::Clock;
use super::sockets::Sockets;
use crate::limits::RECEIVE_BATCH_SIZE;

/// Linux joins datagrams up to this size.
const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
/// The kernel queues a datagram within this time of its timestamp. An older one is of another clock.
const MAX_KERNEL_DELAY: Duration = Duration::from_millis(10);

pub(super) struct Arrival {
    pub source: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub bytes: BytesMut,
    pub time: Timestamp,
    queue_index: usize,
}

pub(super) struct Inbox {
    buffer: Vec<u8>,
    /// At most one batch of each of the kernel's queues, sorted by time.
    arrivals: VecDeque<Arrival>,
    /// Every datagram that arrived until this time has been read.
    complete_until: Timestamp,
    received_bytes: Counter,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            buffer: vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES],
            arrivals: VecDeque::new(),
            complete_until: Timestamp::ZERO,
            received_bytes: counter!("cassowary_network_received_bytes_total"),
        }
    }

    /// Reads one batch of each queue. Returns whether another call may find more datagrams.
    pub fn read_sockets(
        &mut self,
        sockets: &Sockets,
        clock: &mut Clock,
        context: &mut Context<'_>,
    ) -> bool {
        let (started_at, has_stepped) = clock.synchronize_time();
        let earliest_time = self.complete_until.saturating_sub(MAX_KERNEL_DELAY);
        self.complete_until = started_at;
        let mut has_more = false;
        for queue_index in 0..sockets.count_queues() {
            if let Some(last) = self.arrivals.iter().rfind(|it| it.queue_index == queue_index) {
                (self.complete_until, has_more) = (self.complete_until.min(last.time), true);
                continue;
            }
            let mut chunks = self.buffer.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut buffers: [_; RECEIVE_BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let mut messages = [RecvMeta::default(); RECEIVE_BATCH_SIZE];
            let count = sockets.read_queue(queue_index, context, &mut buffers, &mut messages);
            let now = clock.read_time();
            let mut time = now;
            for (message, buffer) in messages[..count].iter().zip(&buffers) {
                self.received_bytes.increment(message.len as u64);
                let mut source = message.addr;
                source.set_ip(source.ip().to_canonical());
                let local_ip = message.dst_ip.map(|ip| ip.to_canonical());
                let timestamp = message.timestamp.map(|time| clock.convert_system_time(time));
                let is_valid = |time: &_| !has_stepped && (earliest_time..now).contains(time);
                time = timestamp.filter(is_valid).unwrap_or(now);
                self.arrivals.extend(buffer[..message.len].chunks(message.stride.max(1)).map(
                    |bytes| Arrival { source, local_ip, bytes: bytes.into(), time, queue_index },
                ));
            }
            if count == RECEIVE_BATCH_SIZE {
                (self.complete_until, has_more) = (self.complete_until.min(time), true);
            }
        }
        self.arrivals.make_contiguous().sort_by_key(|arrival| arrival.time);
        has_more || self.arrivals.back().is_some_and(|last| last.time > self.complete_until)
    }

    /// Returns the next datagram, unless an earlier one may still be in a socket. QUIC would take
    /// that one for lost.
    pub fn pop_arrival(&mut self) -> Option<Arrival> {
        self.arrivals.pop_front_if(|arrival| arrival.time <= self.complete_until)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::task::Waker;

    use super::*;

    fn bind_sockets() -> (Sockets, UdpSocket) {
        let (mut sockets, sender) = (Sockets::new(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = sockets.listen(([127, 0, 0, 1], 0).into()).unwrap();
        assert!(Sockets::new().listen(address).is_err());
        sender.connect(address).unwrap();
        (sockets, sender)
    }

    #[tokio::test]
    async fn kernel_queues_deferrable_datagrams_apart() {
        let (sockets, sender) = bind_sockets();
        let context = &mut Context::from_waker(Waker::noop());
        for datagram in [&[64, 0, 0, 1][..], &[64, 0, 3, 1], &[64, 0, 4, 1], &[64, 1, 0, 1], &[64]]
        {
            sender.send(datagram).unwrap();
            let (mut buffer, mut messages) = ([0; 4], [RecvMeta::default()]);
            let queue_index = (0..2).cycle().find(|index| {
                sockets.read_queue(
                    *index,
                    context,
                    &mut [IoSliceMut::new(&mut buffer)],
                    &mut messages,
                ) > 0
            });
            assert_eq!(queue_index == Some(0), crate::is_deferrable(datagram));
        }
    }

    #[tokio::test]
    async fn datagrams_of_both_queues_keep_their_order() {
        let ((sockets, sender), mut inbox, mut clock) =
            (bind_sockets(), Inbox::new(), Clock::new());
        let context = &mut Context::from_waker(Waker::noop());
        // The kernel starts to stamp datagrams on arrival a moment after the first socket has asked for
        // it. Until then it stamps them when they are read, and their order is unknown.
        let deadline = clock.read_time() + Duration::from_secs(60);
        let indices = loop {
            for index in 0..200 {
                sender.send(&[64, (index % 5).min(1), 0, index]).unwrap();
            }
            let sent_at = clock.read_time();
            assert!(sent_at < deadline, "no datagram has its arrival time");
            std::thread::sleep(Duration::from_millis(1));
            let mut arrivals = Vec::new();
            while arrivals.len() < 200 {
                inbox.read_sockets(&sockets, &mut clock, context);
                arrivals.extend(std::iter::from_fn(|| inbox.pop_arrival()));
            }
            if arrivals.iter().all(|arrival| arrival.time <= sent_at) {
                break Vec::from_iter(arrivals.iter().map(|arrival| arrival.bytes[3]));
            }
        };
        assert_eq!(indices, Vec::from_iter(0..200));
    }
}
