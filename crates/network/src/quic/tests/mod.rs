//! Two transports on a perfect link. The client misbehaves through quinn's own interface.

mod memory;

use cassowary_types::Root;
use cassowary_types::p2p::{Refusal, RequestId};
use quinn_proto::Dir;

use super::*;
use crate::ChannelId;

const TIMEOUT: Duration = Duration::from_secs(24);

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], 1 + index as u16))
}

/// Transport 0 is the server.
#[derive(Default)]
struct Star {
    now: Timestamp,
    transports: Vec<Transport>,
    /// The sender of each datagram, and whether it wakes its receiver.
    datagrams: Vec<(usize, bool)>,
    /// The datagram with this index in `datagrams` is lost.
    lost_index: Option<usize>,
    events: Vec<Vec<(ConnectionId, TransportEvent)>>,
}

impl Star {
    fn new() -> Self {
        let mut star = Self::default();
        star.add_transport();
        star
    }

    fn add_transport(&mut self) -> &mut Transport {
        let config = Config {
            identity_seed: [1; 32],
            genesis_root: Root::ZERO,
            wire_version: WIRE_VERSION,
            crypto: Crypto::Null,
            is_listening: true,
            timeout: TIMEOUT,
            max_deferral: MAX_DEFERRAL,
            upload_mbit_s: None,
            download_mbit_s: None,
            seed: self.transports.len() as u64,
        };
        self.events.push(Vec::new());
        self.transports.push(Transport::new(&config, self.now));
        self.transports.last_mut().unwrap()
    }

    /// Returns the new client's and the server's id of the connection, if its handshake ends.
    fn dial_server(&mut self) -> Option<[ConnectionId; 2]> {
        let client_id = self.add_transport().dial_address(get_address(0), TIMEOUT)?;
        self.exchange_packets(Duration::ZERO);
        match self.events[0].pop()? {
            (server_id, TransportEvent::Authenticated(_)) => Some([client_id, server_id]),
            _ => None,
        }
    }

    fn connect_client(&mut self) -> [ConnectionId; 2] {
        let [client_id, server_id] = self.dial_server().unwrap();
        self.transports[0].admit_connection(server_id);
        self.transports.last_mut().unwrap().admit_connection(client_id);
        self.exchange_packets(Duration::ZERO);
        [client_id, server_id]
    }

    fn exchange_packets(&mut self, duration: Duration) {
        let (end, mut buffer) = (self.now + duration, Vec::new());
        loop {
            let mut is_idle = true;
            for index in 0..self.transports.len() {
                let transport = &mut self.transports[index];
                transport.run_timers();
                self.events[index].extend(std::iter::from_fn(|| transport.poll_event()));
                while let Some(transmit) =
                    self.transports[index].poll_transmit(self.now, &mut buffer)
                {
                    is_idle = false;
                    for bytes in buffer.chunks(transmit.segment_size) {
                        self.datagrams.push((index, !is_deferrable(bytes)));
                        if self.lost_index == Some(self.datagrams.len() - 1) {
                            continue;
                        }
                        let receiver =
                            &mut self.transports[usize::from(transmit.destination.port()) - 1];
                        receiver.handle_datagram(get_address(index), None, bytes.into(), self.now);
                    }
                }
            }
            if is_idle && self.now >= end {
                return;
            }
            self.now += Duration::from_millis(is_idle.into());
            self.transports.iter_mut().for_each(|transport| transport.set_time(self.now));
        }
    }

    /// The last client opens a stream and writes `bytes`.
    fn write_stream(&mut self, id: ConnectionId, direction: Dir, bytes: &[u8], is_finished: bool) {
        let quic = &mut self.transports.last_mut().unwrap().touch_connection(id).unwrap().quic;
        let stream = quic.streams().open(direction).unwrap();
        assert_eq!(quic.send_stream(stream).write(bytes), Ok(bytes.len()));
        if is_finished {
            quic.send_stream(stream).finish().unwrap();
        }
    }

    fn list_closed(&self) -> Vec<(ConnectionId, CloseCause)> {
        let closed = self.events[0].iter().filter_map(|(id, event)| match event {
            TransportEvent::Closed(cause) => Some((*id, *cause)),
            _ => None,
        });
        closed.collect()
    }

    fn count_handshakes(&self) -> usize {
        self.transports[0].connections.values().filter(|it| it.is_inbound_handshake()).count()
    }
}

fn create_record(body_bytes: usize) -> Record {
    Record { kind: 7, body: vec![body_bytes as u8; body_bytes].into() }
}

fn create_request(record: Record) -> Request {
    Request {
        channel: ChannelId::Live,
        id: RequestId(1),
        record,
        max_response_bytes: usize::MAX,
        timeout: TIMEOUT,
        has_priority: false,
        is_polled: false,
    }
}

#[test]
fn burst_beyond_the_stream_limit_arrives_whole() {
    let mut star = Star::new();
    let [client_id, _] = star.connect_client();
    let lengths = (0..20 * MAX_FRAME_STREAMS as usize).chain([MAX_RECORD_BYTES]);
    for (length, queue) in lengths.clone().rev().zip(Queue::ALL.into_iter().rev().cycle()) {
        star.transports[1].send_frame(client_id, queue, Urgency::Urgent, create_record(length));
    }
    star.exchange_packets(Duration::from_millis(200));
    let mut records: Vec<_> = (star.events[0].drain(..))
        .map(|(_, event)| if let TransportEvent::Frame(record) = event { record } else { panic!() })
        .collect();
    records.sort_by_key(|record| record.body.len());
    assert!(records.into_iter().eq(lengths.map(create_record)));
    assert_eq!(star.transports[1].connections[&client_id].sender.count_frame_bytes(), 0);
}

#[test]
fn record_that_exceeds_the_window_resumes_when_it_grows() {
    for is_frame in [true, false] {
        let mut star = Star::new();
        let [client_id, server_id] = star.dial_server().unwrap();
        let (client, record) = (&mut star.transports[1], create_record(40_000));
        client.admit_connection(client_id);
        // A frame on the first stream would be read before admission, which renews the window.
        client.send_frame(client_id, Queue::Urgent, Urgency::Urgent, create_record(1));
        match is_frame {
            true => client.send_frame(client_id, Queue::Shard, Urgency::Urgent, record.clone()),
            false => assert!(client.send_request(client_id, create_request(record.clone()))),
        }
        star.exchange_packets(Duration::from_millis(100));
        star.events[0].clear();
        star.transports[0].admit_connection(server_id);
        star.exchange_packets(Duration::from_millis(100));
        let Some((
            _,
            TransportEvent::Frame(received) | TransportEvent::Request { record: received, .. },
        )) = star.events[0].pop()
        else {
            panic!("no record arrived with is_frame = {is_frame}")
        };
        assert!(received == record);
    }
}

#[test]
fn urgent_frame_causes_one_wakeup_and_a_deferrable_frame_none() {
    for urgency in [Urgency::Urgent, Urgency::Deferrable] {
        let mut star = Star::new();
        let [client_id, _] = star.connect_client();
        star.datagrams.clear();
        star.transports[1].send_frame(client_id, Queue::Vote, urgency, create_record(3000));
        star.exchange_packets(10 * MAX_DEFERRAL);
        assert_eq!(
            star.datagrams,
            [(1, false), (1, false), (1, urgency == Urgency::Urgent), (0, false)]
        );
    }
}

#[test]
fn any_lost_packet_of_a_frame_is_sent_again_and_wakes_the_receiver() {
    for (urgency, timeout) in [
        (Urgency::Urgent, MAX_DEFERRAL / 10),
        (Urgency::Redundant, MAX_DEFERRAL * 3),
        (Urgency::Deferrable, MAX_DEFERRAL * 3),
    ] {
        for index in 0..3 {
            let mut star = Star::new();
            let [client_id, _] = star.connect_client();
            (star.datagrams, star.lost_index) = (Vec::new(), Some(index));
            star.transports[1].send_frame(client_id, Queue::Vote, urgency, create_record(3000));
            star.exchange_packets(timeout);
            assert!(
                matches!(&star.events[0][..], [(_, TransportEvent::Frame(record))] if *record == create_record(3000))
            );
            assert_eq!(star.datagrams.iter().rfind(|(sender, _)| *sender == 1), Some(&(1, true)));
        }
    }
}

#[test]
fn unanswered_dial_sends_three_packets_in_a_third_of_a_slot() {
    let mut star = Star::new();
    let transport = star.add_transport();
    transport.dial_address(get_address(0), TIMEOUT);
    let (mut buffer, mut byte_count) = (Vec::new(), 0);
    for now in (0..4000).map(Timestamp::from_millis) {
        transport.set_time(now);
        transport.run_timers();
        assert!(transport.poll_event().is_none());
        while transport.poll_transmit(now, &mut buffer).is_some() {
            byte_count += buffer.len();
        }
    }
    assert_eq!(byte_count, 3 * PACKET_BYTES);
}

#[test]
fn gap_needs_no_probe_after_late_acknowledgements() {
    let (mut star, mut packet) = (Star::new(), Vec::new());
    let [client_id, _] = star.connect_client();
    let client = &mut star.transports[1];
    client.send_frame(client_id, Queue::Vote, Urgency::Deferrable, create_record(10));
    assert!(client.poll_event().is_none());
    client.poll_transmit(star.now, &mut packet).unwrap();
    star.transports[0].handle_datagram(get_address(1), None, packet[..].into(), star.now);
    star.now += MAX_DEFERRAL;
    star.exchange_packets(Duration::ZERO);

    (star.datagrams, star.lost_index) = (Vec::new(), Some(1));
    star.transports[1].send_frame(client_id, Queue::Urgent, Urgency::Urgent, create_record(3000));
    star.exchange_packets(MAX_DEFERRAL / 10);
    assert_eq!(star.events[0].len(), 2);
    assert_eq!(star.transports[1].connections[&client_id].quic.stats().frame_tx.ping, 0);
}

#[test]
fn oversized_or_truncated_record_closes_the_connection() {
    for (direction, limit) in
        [(Dir::Uni, MAX_RECORD_BYTES), (Dir::Bi, cassowary_types::p2p::MAX_REQUEST_BYTES)]
    {
        for (length, is_finished) in [(limit + 1, false), (100, true)] {
            let mut star = Star::new();
            let [client_id, server_id] = star.connect_client();
            star.write_stream(
                client_id,
                direction,
                &create_record(length).encode().concat()[..50],
                is_finished,
            );
            star.exchange_packets(Duration::ZERO);
            assert_eq!(star.list_closed(), [(server_id, CloseCause::ProtocolError)]);
        }
    }
}

#[test]
fn peer_with_the_most_incomplete_frames_is_disconnected() {
    let mut star = Star::new();
    let part = &create_record(MAX_RECORD_BYTES).encode().concat()[..MAX_RECORD_BYTES];
    let ids = [15, 60, 35].map(|percent| {
        let [client_id, server_id] = star.connect_client();
        assert_eq!(star.list_closed(), []);
        for _ in 0..MAX_INCOMPLETE_BYTES * percent / 100 / part.len() {
            star.write_stream(client_id, Dir::Uni, part, false);
        }
        star.exchange_packets(Duration::from_millis(500));
        server_id
    });
    assert_eq!(star.list_closed(), [(ids[1], CloseCause::BufferLimit)]);
}

#[test]
fn trickled_requests_time_out_and_do_not_block_another_peer() {
    let (mut star, request) = (Star::new(), create_record(100).encode().concat());
    let mut streams = Vec::new();
    for client in 1..=16 {
        let [id, _] = star.connect_client();
        let quic = &mut star.transports[client].touch_connection(id).unwrap().quic;
        let open_stream = |_| (client, id, quic.streams().open(Dir::Bi).unwrap());
        streams.extend((0..MAX_INBOUND_REQUESTS / 16).map(open_stream));
    }
    let [honest_id, honest_server_id] = star.connect_client();
    let count_incomplete_bytes = |star: &Star| -> usize {
        star.transports[0].connections.values().map(|it| it.count_incomplete_bytes()).sum()
    };
    for (index, part) in [&request[..1], &request[1..2], &request[2..]].into_iter().enumerate() {
        assert_eq!(count_incomplete_bytes(&star), [0, MAX_INBOUND_REQUESTS, 0][index]);
        for &(client, id, stream) in &streams {
            let quic = &mut star.transports[client].touch_connection(id).unwrap().quic;
            assert_eq!(quic.send_stream(stream).write(part).is_ok(), index < 2);
        }
        if index == 1 {
            star.write_stream(honest_id, Dir::Bi, &request, true);
            star.exchange_packets(REQUEST_READ_TIMEOUT / 100);
            let event = star.events[0].pop();
            assert!(
                matches!(event, Some((id, TransportEvent::Request { .. })) if id == honest_server_id)
            );
        }
        star.exchange_packets(REQUEST_READ_TIMEOUT / 2);
    }
    assert!(star.events[0].is_empty(), "a trickled request was delivered");
}

#[test]
fn largest_response_fails_at_the_limit_of_received_bytes() {
    let mut star = Star::new();
    let [client_id, server_id] = star.connect_client();
    star.transports[1].send_request(client_id, create_request(create_record(1)));
    star.exchange_packets(Duration::ZERO);
    let Some((_, TransportEvent::Request { stream, .. })) = star.events[0].pop() else { panic!() };
    let response = create_record(MAX_RECEIVING_BYTES * 5 / 4);
    star.transports[0].send_response(server_id, stream, Queue::Repair, response);
    star.exchange_packets(Duration::from_secs(5));
    let Some((_, TransportEvent::Response { result, .. })) = star.events[1].pop() else { panic!() };
    assert!(result == Err(Refusal::Busy.into()));
}

#[test]
fn handshakes_from_forged_addresses_hold_limited_state() {
    let (mut star, mut packet) = (Star::new(), Vec::new());
    for _ in 0..2 * MAX_INBOUND_HANDSHAKES {
        let client = star.add_transport();
        client.dial_address(get_address(0), TIMEOUT);
        assert!(client.poll_event().is_none());
        client.poll_transmit(Timestamp::ZERO, &mut packet).unwrap();
        client.close_all_connections();
        client.unpaced_packets.clear();
        star.transports[0].handle_datagram(get_address(1), None, packet[..].into(), star.now);
    }
    assert_eq!(star.count_handshakes(), MAX_UNVALIDATED_HANDSHAKES);
    star.connect_client();
}

#[test]
fn idle_handshakes_give_way_after_the_grace_period() {
    let mut star = Star::new();
    for _ in 0..MAX_INBOUND_HANDSHAKES {
        assert!(star.dial_server().is_some());
    }
    assert!(star.dial_server().is_none());
    star.exchange_packets(HANDSHAKE_GRACE_PERIOD);
    assert!(star.dial_server().is_some());
    assert_eq!(star.count_handshakes(), MAX_INBOUND_HANDSHAKES);
    star.exchange_packets(TIMEOUT + HANDSHAKE_GRACE_PERIOD);
    assert_eq!(star.count_handshakes(), 0);
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    /// 50 handshakes take about as much CPU time as a follower's slot.
    #[test]
    #[should_panic(expected = "the rate of handshakes has no limit")]
    fn one_host_completes_few_handshakes_in_a_second() {
        let mut star = Star::new();
        (0..200).for_each(|_| _ = star.connect_client());
        assert!(star.now >= Duration::from_secs(1), "the rate of handshakes has no limit");
    }
}

/// The server gets enough further clients to delay its acknowledgements.
fn connect_first_client() -> (Star, ConnectionId) {
    let mut star = Star::new();
    let [client_id, _] = star.connect_client();
    (1..MIN_REDUNDANT_PEER_COUNT).for_each(|_| _ = star.connect_client());
    (star, client_id)
}

#[test]
fn gossip_frames_share_one_acknowledgement_without_a_retransmission() {
    for urgency in [Urgency::Redundant, Urgency::Deferrable] {
        let (mut star, client_id) = connect_first_client();
        star.datagrams.clear();
        for _ in 0..4 {
            star.transports[1].send_frame(client_id, Queue::Vote, urgency, create_record(100));
            star.exchange_packets(MAX_DEFERRAL / 10);
        }
        assert_eq!(star.events[0].len(), 4);
        star.exchange_packets(10 * MAX_DEFERRAL);
        let frame = (1, urgency == Urgency::Redundant);
        assert_eq!(star.datagrams, [frame, frame, frame, frame, (0, false)]);
    }
}

#[test]
fn redundant_frames_keep_the_delay_of_their_connection_measured() {
    let (mut star, client_id) = connect_first_client();
    for _ in 0..60 {
        star.transports[1].send_frame(
            client_id,
            Queue::Vote,
            Urgency::Redundant,
            create_record(100),
        );
        star.exchange_packets(Duration::from_secs(1));
        let client = &star.transports[1];
        assert!(client.now - client.connections[&client_id].path.sampled_at < MAX_DELAY_SAMPLE_AGE);
        assert!(client.get_path_state(client_id).unwrap().excess_delay < MAX_DEFERRAL / 10);
    }
}
