//! What the server allocates for its clients, which mostly write their own packets.

use super::*;

const KIB: i64 = 1024;
const MIB: i64 = 1024 * KIB;
const CHUNK_BYTES: usize = 1100;
const PATH_CHALLENGE_FRAME: [u8; 9] = [0x1a, 0, 0, 0, 0, 0, 0, 0, 0];

fn encode_integers(values: &[u64]) -> Vec<u8> {
    values.iter().flat_map(|value| (value | 3 << 62).to_be_bytes()).collect()
}

fn encode_stream_frame(stream_index: u64, offset: usize, bytes: &[u8]) -> Vec<u8> {
    let stream = StreamId::new(quinn_proto::Side::Client, Dir::Uni, stream_index);
    let fields = encode_integers(&[stream.into(), offset as u64, bytes.len() as u64]);
    [&[0x0e], &fields[..], bytes].concat()
}

struct RawClient {
    server: Transport,
    /// The flags and the connection id of each packet.
    header: Vec<u8>,
    packet_number: u32,
    now: Timestamp,
    frame_count: usize,
    close_cause: Option<CloseCause>,
}

impl RawClient {
    fn connect(is_admitted: bool) -> Self {
        let (mut star, mut header) = (Star::new(), Vec::new());
        let [client_id, server_id] = star.dial_server().unwrap();
        if is_admitted {
            star.transports[0].admit_connection(server_id);
        }
        let client = &mut star.transports[1];
        client.send_ping(client_id);
        while client.poll_event().is_some() {}
        client.poll_transmit(star.now, &mut header).unwrap();
        hints::remove_hints(&mut header);
        header.truncate(config::CONNECTION_ID_BYTES + 1);
        header[0] = 0x43;
        let server = star.transports.swap_remove(0);
        Self {
            server,
            header,
            packet_number: 100,
            now: star.now,
            frame_count: 0,
            close_cause: None,
        }
    }

    fn send_packet(&mut self, frames: &[u8]) {
        self.packet_number += 1;
        let packet =
            [&self.header, &self.packet_number.to_be_bytes()[..], frames, &[0; 16]].concat();
        self.server.handle_datagram(get_address(1), None, packet[..].into(), self.now);
    }

    /// Drops the server's packets.
    fn poll_server(&mut self) {
        self.now += Duration::from_micros(20);
        while let Some((_, event)) = self.server.poll_event() {
            match event {
                TransportEvent::Closed(cause) => self.close_cause = Some(cause),
                _ => self.frame_count += 1,
            }
        }
        while self.server.poll_transmit(self.now, &mut Vec::new()).is_some() {}
    }

    fn send_with_first_chunk_last(&mut self, stream_index: u64, bytes: &[u8]) {
        let chunks = bytes.chunks(CHUNK_BYTES).enumerate();
        for (index, chunk) in chunks.clone().skip(1).chain(chunks.take(1)) {
            self.send_packet(&encode_stream_frame(stream_index, index * CHUNK_BYTES, chunk));
            self.poll_server();
        }
    }
}

#[test]
fn open_stream_keeps_no_memory_of_its_complete_records() {
    let mut client = RawClient::connect(true);
    let bytes = [create_record(200_000).encode().concat().repeat(5), vec![7]].concat();
    let usage = allocation_counter::measure(|| {
        (0..10).for_each(|stream_index| client.send_with_first_chunk_last(stream_index, &bytes));
    });
    assert_eq!((client.frame_count, client.close_cause), (50, None));
    assert!(usage.bytes_current < MIB, "{usage:?}");
}

#[test]
fn header_does_not_allocate_its_record() {
    let mut client = RawClient::connect(true);
    let [header, _] = create_record(MAX_RECORD_BYTES).encode();
    let usage = allocation_counter::measure(|| {
        (0..MAX_FRAME_STREAMS).for_each(|it| client.send_with_first_chunk_last(it.into(), &header));
    });
    assert_eq!(client.close_cause, None);
    assert!(usage.bytes_current < 256 * KIB, "{usage:?}");
}

#[test]
fn empty_records_behind_a_gap_arrive_without_a_queue_of_events() {
    const RECORD_COUNT: usize = 400_000;
    let mut client = RawClient::connect(true);
    let bytes = create_record(0).encode().concat().repeat(RECORD_COUNT);
    let usage = allocation_counter::measure(|| client.send_with_first_chunk_last(0, &bytes));
    assert_eq!((client.frame_count, client.close_cause), (RECORD_COUNT, None));
    assert!(usage.bytes_max < 2 * bytes.len() as u64, "{usage:?}");
}

#[test]
fn burst_of_tiny_frames_leaves_no_large_queue_in_quinn() {
    let mut client = RawClient::connect(true);
    let usage = allocation_counter::measure(|| {
        for _ in 0..2000 {
            client.send_packet(&encode_stream_frame(0, 0, &[]).repeat(40));
        }
        client.poll_server();
    });
    assert_eq!(client.close_cause, None);
    assert!(usage.bytes_current < 64 * KIB, "{usage:?}");
}

#[test]
fn frame_that_fills_hundreds_of_gaps_closes_the_connection() {
    let mut client = RawClient::connect(true);
    for offset in (1..1000).step_by(2) {
        client.send_packet(&encode_stream_frame(0, offset, &[0]));
        client.poll_server();
    }
    assert_eq!(client.close_cause, None);
    client.send_packet(&encode_stream_frame(0, 0, &[0; 1000]));
    client.poll_server();
    assert_eq!(client.close_cause, Some(CloseCause::BufferLimit));
}

#[test]
fn peer_that_acknowledges_nothing_is_disconnected_at_the_limit_of_tracked_packets() {
    for (is_admitted, max_bytes) in [(true, MAX_TRACKED_BYTES_PER_PEER), (false, 256 << 10)] {
        let mut client = RawClient::connect(is_admitted);
        let usage = allocation_counter::measure(|| {
            for _ in 0..2 * max_bytes / TRACKED_PACKET_BYTES {
                client.send_packet(&PATH_CHALLENGE_FRAME);
                client.poll_server();
            }
        });
        assert_eq!(client.close_cause, Some(CloseCause::BufferLimit));
        assert!(usage.bytes_max < max_bytes as u64, "{usage:?}");
    }
}

#[test]
fn peer_that_is_not_admitted_cannot_store_data() {
    // quinn keeps the packet of each duplicate on a stream that is not accepted.
    let duplicates = (1..MAX_FRAME_STREAMS.into())
        .cycle()
        .map(|index| [encode_stream_frame(index, 0, &[0]), vec![0; CHUNK_BYTES]].concat());
    let early_chunks =
        (0..).map(|index| encode_stream_frame(0, 1 + index * CHUNK_BYTES, &[0; CHUNK_BYTES]));
    for packets in [Vec::from_iter(duplicates.take(400)), early_chunks.take(400).collect()] {
        let mut client = RawClient::connect(false);
        let usage = allocation_counter::measure(|| {
            for frames in &packets {
                client.send_packet(frames);
                client.poll_server();
            }
        });
        assert_eq!(client.close_cause, Some(CloseCause::BufferLimit));
        assert!(usage.bytes_max < 192 << 10, "{usage:?}");
    }
}

#[test]
fn queued_frames_and_unvalidated_gossip_shrink_with_the_shared_budget() {
    use cassowary_types::p2p::{PeerId, Topic};

    use crate::waiting::{Admission, Unvalidated};

    // The budget is global, and other tests share the process.
    thread_local!(static FREE_BYTES: std::cell::Cell<isize> = const { std::cell::Cell::new(1 << 30) });
    cassowary_types::memory::install_memory_budget(|| FREE_BYTES.get());
    let record = create_record(512 << 10);
    for (free_bytes, expected_counts) in [(1 << 30, (0, 80)), (-(1 << 30), (1, 48))] {
        FREE_BYTES.set(free_bytes);
        let mut star = Star::new();
        for [_, server_id] in [star.connect_client(), star.connect_client()] {
            for _ in 0..20 {
                star.transports[0].send_frame(
                    server_id,
                    Queue::Shard,
                    Urgency::Urgent,
                    record.clone(),
                );
            }
        }
        star.exchange_packets(Duration::ZERO);

        let (mut messages, mut message_count) = (Unvalidated::default(), 0);
        for peer in (0..80).map(|byte| PeerId(Root::repeat_byte(byte))) {
            if messages.check_admission(peer, Topic::Block, record.body.len())
                == Admission::Admitted
            {
                messages.insert_message(peer, Topic::Block, record.body.clone(), (), star.now);
                message_count += 1;
            }
        }
        assert_eq!((star.list_closed().len(), message_count), expected_counts);
    }
}
