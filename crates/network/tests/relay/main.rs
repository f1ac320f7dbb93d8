//! Tests of the relay on virtual time.
#![allow(clippy::unwrap_used)]

mod collection;
mod model;
mod pacing;
mod sinks;
mod stripes;
mod workload;

use std::time::Duration;

use bytes::Bytes;
use cassowary_network::Direction;
use cassowary_network::limits::*;
use cassowary_network::relay::*;
use cassowary_shards::{ShardHeader, compute_shard_root};
use cassowary_types::p2p::*;
use cassowary_types::{Encode, PayloadHeader, PayloadSeal, Root, SignedPayloadSeal, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::model::*;
use self::workload::*;

const NETWORK_SIZE: usize = 120;
const VOTER_COUNT: usize = 20;
const PAYLOAD_BYTES: usize = 200_000;
const ALL_TOPICS: u128 = !(LEAF_FLAG | SINK_FLAG);

/// Runs a slot and checks that every honest node gets the block, the payload and a PTC majority.
fn check_slot(model: &mut Model) {
    model.run_slot(PAYLOAD_BYTES, VOTER_COUNT);
    for record in model.iter_honest_records() {
        let times = [record.block_at, record.payload_at, record.majority_at];
        assert!(times.iter().all(Option::is_some), "{times:?}");
    }
}

fn check_all_votes_arrived(model: &Model) {
    for record in model.iter_honest_records() {
        let seat_counts = [&record.ptc_seats, &record.sync_seats].map(|it| it.count_members());
        assert_eq!((seat_counts, record.aggregate_count), ([512; 2], VOTER_COUNT / 2));
    }
}

#[test]
fn each_message_arrives_once_and_the_payload_about_once_with_and_without_trees() {
    for has_trees in [true, false] {
        let mut model = Model::new(NETWORK_SIZE, 1, 0, create_config());
        if has_trees {
            model.build_trees();
        }
        check_slot(&mut model);
        check_all_votes_arrived(&model);
        for record in model.iter_honest_records() {
            assert_eq!(record.duplicate_topics, [], "has_trees: {has_trees}");
        }
        // The payload compresses to half, and the other messages with their copies are 80 KB.
        let byte_count: usize = model.iter_honest_records().map(|it| it.received_bytes).sum();
        assert!(byte_count / NETWORK_SIZE < PAYLOAD_BYTES, "{byte_count} bytes, {has_trees}");
    }
}

#[test]
fn messages_arrive_although_half_of_the_nodes_are_hostile() {
    use RelayBehaviour::*;
    let cases =
        [Silent, Lying, Corrupting].map(|behaviour| [(behaviour, true), (behaviour, false)]);
    for (behaviour, has_trees) in cases.concat() {
        let mut model = Model::new(NETWORK_SIZE, 1, 0, create_config());
        model.nodes.iter_mut().step_by(2).for_each(|node| node.behaviour = Some(behaviour));
        if has_trees {
            model.build_trees();
        }
        (0..6).for_each(|_| check_slot(&mut model));
        check_all_votes_arrived(&model);
        assert_eq!(model.violations.is_empty(), behaviour != Corrupting);
        assert!(model.violations.iter().all(|(_, offender)| offender % 2 == 0));
    }
}

#[test]
fn two_links_carry_every_message_after_a_partition() {
    for is_reconnected in [true, false] {
        let mut model = Model::new(NETWORK_SIZE, 1, 0, create_config());
        for (first, second) in model.links.clone() {
            if first % 2 != second % 2 {
                model.disconnect_nodes(first, second);
            }
        }
        model.run_slot(PAYLOAD_BYTES, VOTER_COUNT);
        let block_count = model.iter_honest_records().filter(|it| it.block_at.is_some()).count();
        assert_eq!(block_count, NETWORK_SIZE / 2);
        model.connect_nodes(0, 1, is_reconnected);
        model.connect_nodes(3, 2, is_reconnected);
        model.run_for(Duration::from_secs(1));
        // Without the hint, announcements have to reveal that the links are needed.
        for _ in 0..if is_reconnected { 0 } else { 3 } {
            model.run_slot(PAYLOAD_BYTES, VOTER_COUNT);
        }
        check_slot(&mut model);
        check_all_votes_arrived(&model);
    }
}

#[test]
fn providers_on_the_same_host_reduce_the_packets_between_hosts() {
    let [without_count, with_count] = [0, 3].map(|local_dial_count| {
        let mut model = Model::new(1200, 12, local_dial_count, create_config());
        model.build_trees();
        check_slot(&mut model);
        check_all_votes_arrived(&model);
        model.iter_honest_records().map(|record| record.received_packets).sum::<usize>()
    });
    assert!(with_count * 3 < without_count * 2, "{with_count} and {without_count} packets");
}

/// One relay with two peers, which ask it to push every topic.
struct Fixture {
    relay: Relay,
    now: Timestamp,
    random: Xoshiro256PlusPlus,
}

type Delivery = (MessageId, Topic, Bytes);

const ROUND_TRIP: Duration = Duration::from_millis(400);
const PEERS: [PeerId; 2] = [PeerId(Root::repeat_byte(1)), PeerId(Root::repeat_byte(2))];

impl Fixture {
    fn new() -> Self {
        let (now, random) = (Timestamp::ZERO, Xoshiro256PlusPlus::seed_from_u64(1));
        let mut fixture = Self { relay: Relay::new(create_config(), now), now, random };
        TOPICS.into_iter().for_each(|topic| fixture.relay.subscribe_topic(topic));
        for peer in PEERS {
            fixture.relay.add_peer(peer, Direction::Inbound, ROUND_TRIP);
            fixture.send_frame(
                peer,
                Frame::Interest {
                    sequence: 1,
                    subscribed: ALL_TOPICS,
                    pushed: ALL_TOPICS,
                    collector: CollectorRoute::default(),
                },
            );
        }
        fixture.advance_time();
        fixture
    }

    fn send_frame(&mut self, peer: PeerId, frame: Frame) {
        self.relay.handle_frame(peer, frame.encode(), self.now).unwrap();
    }

    /// Returns the frames sent and the messages delivered within the next second.
    fn advance_time(&mut self) -> (Vec<(PeerId, Frame)>, Vec<Delivery>) {
        self.now += Duration::from_secs(1);
        self.run_timers()
    }

    fn run_timers(&mut self) -> (Vec<(PeerId, Frame)>, Vec<Delivery>) {
        self.relay.run_timers(self.now);
        let (mut frames, mut messages) = (Vec::new(), Vec::new());
        while let Some(action) = self.relay.poll_action() {
            match action {
                RelayAction::Send { peer, frame, .. } => {
                    frames.push((peer, Frame::decode(frame).unwrap()))
                }
                RelayAction::Deliver(NetworkEvent::Gossip { id, topic, body, .. }) => {
                    messages.push((id, topic, body));
                }
                RelayAction::Withdraw { .. } | RelayAction::DropShards { .. } => {}
                RelayAction::Deliver(event) => panic!("unexpected {event:?}"),
            }
        }
        (frames, messages)
    }

    /// Returns the header and the shards of `envelope`.
    fn split_envelope(envelope: &Bytes) -> Vec<Frame> {
        Self::split_payload(Topic::Payload, envelope)
    }

    fn split_payload(topic: Topic, body: &[u8]) -> Vec<Frame> {
        let (header, shards) = ShardHeader::split_payload(topic, body).unwrap();
        let (topic, body) = header.encode();
        let id = compute_content_id(topic, &body);
        let shards =
            (0..).zip(shards).map(|(index, it)| Frame::Shard { id, index, shard: it.into() });
        [Frame::Messages(vec![(topic, body.into())])].into_iter().chain(shards).collect()
    }

    fn accept_header(&mut self, header: Frame) {
        self.send_frame(PEERS[0], header);
        let header_id = self.run_timers().1[0].0;
        self.relay.apply_verdict(header_id, Verdict::Accept, self.now);
    }

    /// Has `holder`, which has `shards`, answer queries and requests for up to a second. Returns the
    /// delivered payloads. `send_other_frames` runs every 10 ms.
    fn run_repair(
        &mut self,
        holder: PeerId,
        shards: &[Frame],
        mut send_other_frames: impl FnMut(&mut Self),
    ) -> Vec<Bytes> {
        for _ in 0..100 {
            self.now += Duration::from_millis(10);
            send_other_frames(self);
            let (frames, messages) = self.run_timers();
            if !messages.is_empty() {
                return messages
                    .into_iter()
                    .map(|(id, _, body)| {
                        self.relay.apply_verdict(id, Verdict::Accept, self.now);
                        body
                    })
                    .collect();
            }
            for (_, frame) in frames.into_iter().filter(|(peer, _)| *peer == holder) {
                match frame {
                    Frame::QueryShards { id, shards } => {
                        self.send_frame(holder, Frame::OfferShards { id, shards })
                    }
                    Frame::RequestShards { shards: indices, .. } => {
                        indices
                            .ones()
                            .for_each(|index| self.send_frame(holder, shards[index].clone()));
                    }
                    _ => {}
                }
            }
        }
        Vec::new()
    }
}

fn count_shards(frames: &[(PeerId, Frame)]) -> usize {
    frames.iter().filter(|(_, frame)| matches!(frame, Frame::Shard { .. })).count()
}

#[test]
fn shards_are_forwarded_once_after_the_verdict_and_before_the_payload_is_complete() {
    let mut fixture = Fixture::new();
    let envelope = create_envelope(PAYLOAD_BYTES, &mut fixture.random);
    let mut frames = Fixture::split_envelope(&envelope);
    let Some(last_shard @ Frame::Shard { id, .. }) = frames.pop() else { panic!("no shard") };
    let shard_count = frames.len() - 1;
    // Shards can overtake their header.
    frames.into_iter().rev().for_each(|frame| fixture.send_frame(PEERS[0], frame));
    let request = Frame::RequestShards { id, shards: (0..=shard_count).collect() };
    fixture.send_frame(PEERS[1], request.clone());
    let (frames, messages) = fixture.advance_time();
    let [(header_id, Topic::PayloadHeader, header)] = &messages[..] else { panic!("no header") };
    assert_eq!(count_shards(&frames), 0);

    // The header was early, as when its block is missing, and is published later.
    fixture.relay.apply_verdict(*header_id, Verdict::Ignore, fixture.now);
    fixture.relay.publish_message(Topic::PayloadHeader, header.clone(), fixture.now);
    (0..3).for_each(|_| fixture.send_frame(PEERS[1], request.clone()));
    let (frames, messages) = fixture.advance_time();
    assert_eq!((count_shards(&frames), messages.len()), (shard_count, 0));
    fixture.send_frame(PEERS[0], last_shard);
    let (frames, messages) = fixture.advance_time();
    assert_eq!((count_shards(&frames), &messages[0].2), (1, &envelope));
}

#[test]
fn source_that_withholds_or_trickles_shards_is_replaced_by_a_holder() {
    // Each step takes 10 ms.
    for (step_interval, shards_per_step) in [(1, 0), (15, 1), (2, 1)] {
        let mut fixture = Fixture::new();
        let envelope = create_envelope(1_000_000, &mut fixture.random);
        let frames = Fixture::split_envelope(&envelope);
        fixture.accept_header(frames[0].clone());
        let (mut unsent, mut steps) = (frames[1..].iter(), 0..);
        let payloads = fixture.run_repair(PEERS[1], &frames[1..], |fixture| {
            let count =
                if steps.next().unwrap() % step_interval == 0 { shards_per_step } else { 0 };
            unsent
                .by_ref()
                .take(count)
                .for_each(|shard| fixture.send_frame(PEERS[0], shard.clone()));
        });
        assert!(payloads == [envelope]);
        assert!(steps.next().unwrap() <= 16);
    }
}

#[test]
fn source_above_the_minimum_rate_causes_no_repair() {
    let mut fixture = Fixture::new();
    let envelope = create_envelope(1_000_000, &mut fixture.random);
    let mut frames = Fixture::split_envelope(&envelope).into_iter();
    fixture.accept_header(frames.next().unwrap());
    let mut payloads = Vec::new();
    for shard in frames {
        // About 4 KiB after compression in 2 ms are 16 Mbit/s.
        fixture.now += Duration::from_millis(2);
        fixture.send_frame(PEERS[0], shard);
        let (sent, messages) = fixture.run_timers();
        let is_repair = |frame: &Frame| {
            matches!(frame, Frame::QueryShards { .. } | Frame::RequestShards { .. })
        };
        assert!(!sent.iter().any(|(_, frame)| is_repair(frame)), "repair at {:?}", fixture.now);
        payloads.extend(messages.into_iter().map(|(.., body)| body));
    }
    assert!(payloads == [envelope]);
}

#[test]
fn dropped_shards_are_fetched_again_from_the_only_source_while_the_cache_is_full() {
    let mut fixture = Fixture::new();
    for _ in 0..MAX_CACHED_PAYLOAD_BYTES / 2_500_000 {
        let envelope = create_envelope(5_000_000, &mut fixture.random);
        let frames = Fixture::split_envelope(&envelope);
        assert!(frames.len() > MAX_EARLY_SHARDS + 1);
        frames[1..].iter().for_each(|shard| fixture.send_frame(PEERS[0], shard.clone()));
        fixture.accept_header(frames[0].clone());
        assert!(fixture.run_repair(PEERS[0], &frames[1..], |_| ()) == [envelope]);
    }
}

#[test]
fn parity_replaces_two_stripes_and_the_node_then_serves_them() {
    let mut fixture = Fixture::new();
    let ciphertext = create_random_body(PAYLOAD_BYTES, &mut fixture.random);
    let message = PayloadSeal {
        ciphertext_bytes: PAYLOAD_BYTES as u64,
        parity_stripe_count: 2,
        shard_root: compute_shard_root(&ciphertext, 2).unwrap(),
        ..Default::default()
    };
    let body =
        [&SignedPayloadSeal { message, ..Default::default() }.as_ssz_bytes(), &ciphertext[..]]
            .concat();
    let mut frames = Fixture::split_payload(Topic::SealedPayload, &body);
    fixture.accept_header(frames.remove(0));
    let Frame::Shard { id, .. } = frames[0] else { panic!("no shard") };
    let (lost, held): (Vec<_>, Vec<_>) = (0..frames.len()).partition(|it| *it < 64 && it % 16 < 2);
    held.into_iter().for_each(|index| fixture.send_frame(PEERS[0], frames[index].clone()));
    fixture
        .send_frame(PEERS[1], Frame::RequestShards { id, shards: lost.iter().copied().collect() });
    assert!(fixture.run_timers().1[0].2 == body);
    let sent = fixture.advance_time().0;
    assert!(lost.into_iter().all(|index| sent.contains(&(PEERS[1], frames[index].clone()))));
}

#[test]
fn own_queued_vote_is_sent_whatever_fills_the_cache() {
    for verdict in [Verdict::Ignore, Verdict::Accept] {
        let mut fixture = Fixture::new();
        let vote = (Topic::SyncVote, Bytes::from("vote"));
        fixture.relay.publish_message(vote.0, vote.1.clone(), fixture.now);
        for _ in 0..=MAX_CACHED_MESSAGES {
            let body = create_random_body(
                2 * MAX_CACHED_MESSAGE_BYTES / MAX_CACHED_MESSAGES,
                &mut fixture.random,
            );
            // A new connection is not muted for the ignored blocks of the last.
            fixture.relay.add_peer(PEERS[0], Direction::Inbound, Duration::ZERO);
            fixture.send_frame(PEERS[0], Frame::Messages(vec![(Topic::Block, body)]));
            let id = fixture.run_timers().1[0].0;
            fixture.relay.apply_verdict(id, verdict, fixture.now);
        }
        assert!(fixture.advance_time().0.contains(&(PEERS[1], Frame::Messages(vec![vote]))));
    }
}

#[test]
fn unvalidated_payloads_do_not_evict_a_valid_one() {
    let mut fixture = Fixture::new();
    let envelope = create_envelope(PAYLOAD_BYTES, &mut fixture.random);
    let frames = Fixture::split_envelope(&envelope);
    fixture.send_frame(PEERS[0], frames[0].clone());
    let header_id = fixture.advance_time().1[0].0;
    fixture.relay.apply_verdict(header_id, Verdict::Accept, fixture.now);
    for _ in 0..2 * MAX_PAYLOAD_TRANSFERS {
        let forged = create_envelope(MAX_CACHED_PAYLOAD_BYTES / 32, &mut fixture.random);
        let frames = Fixture::split_envelope(&forged).into_iter().take(2);
        frames.for_each(|frame| fixture.send_frame(PEERS[1], frame));
    }
    frames.into_iter().for_each(|frame| fixture.send_frame(PEERS[0], frame));
    let messages = fixture.advance_time().1.into_iter();
    let payloads = messages.filter(|message| message.1 == Topic::Payload).map(|message| message.2);
    assert_eq!(Vec::from_iter(payloads), [envelope]);
}

#[test]
fn flood_of_votes_and_ids_is_bounded_and_drops_no_block() {
    let mut fixture = Fixture::new();
    for index in 0..3 * MAX_UNVALIDATED_MESSAGES {
        let vote = (Topic::Aggregate, index.to_string().into());
        fixture.send_frame(PEERS[index % 2], Frame::Messages(vec![vote]));
        fixture.send_frame(PEERS[0], Frame::Announce(vec![index as u128]));
    }
    fixture.send_frame(PEERS[1], Frame::Announce(vec![u128::MAX]));
    fixture.send_frame(PEERS[1], Frame::Messages(vec![(Topic::Block, "block".into())]));
    let (frames, messages) = fixture.advance_time();
    assert!(messages.len() < MAX_UNVALIDATED_MESSAGES);
    assert_eq!(messages[0].2, "block");
    let count_requests = |peer| {
        frames
            .iter()
            .filter(|(other, it)| *other == peer && matches!(it, Frame::Request(_)))
            .count()
    };
    assert_eq!(PEERS.map(count_requests), [MAX_PULLS_PER_PEER, 1]);
}

#[test]
fn next_announcer_is_asked_when_the_first_is_silent() {
    let mut fixture = Fixture::new();
    PEERS.into_iter().for_each(|peer| fixture.send_frame(peer, Frame::Announce(vec![7])));
    let frames = (0..5).flat_map(|_| fixture.advance_time().0);
    let requests = frames.filter(|(_, frame)| *frame == Frame::Request(vec![7]));
    assert_eq!(Vec::from_iter(requests.map(|(peer, _)| peer)), PEERS);
}

#[test]
fn damaged_frames_cause_no_panic_and_no_other_payload() {
    let mut fixture = Fixture::new();
    let envelope = create_envelope(40_000, &mut fixture.random);
    let frames = Fixture::split_envelope(&envelope);
    fixture.send_frame(PEERS[0], frames[0].clone());
    let header_id = fixture.advance_time().1[0].0;
    fixture.relay.apply_verdict(header_id, Verdict::Accept, fixture.now);
    let mut violation_count = 0;
    for frame in frames.iter().cycle().take(30_000) {
        let mut bytes = frame.encode().to_vec();
        let random = &mut fixture.random;
        let index = random.random_range(0..bytes.len()) >> random.random_range(0..12);
        match random.random() {
            true => bytes[index] ^= random.random_range(1..=u8::MAX),
            false => bytes.truncate(index),
        }
        let result = fixture.relay.handle_frame(PEERS[1], bytes.into(), fixture.now);
        violation_count += usize::from(result.is_err());
    }
    assert!(violation_count > 10_000);
    let mut header = PayloadHeader::from_envelope_bytes(&envelope).unwrap();
    header.transaction_bytes = u64::MAX;
    let frame = Frame::Messages(vec![(Topic::PayloadHeader, header.as_ssz_bytes().into())]);
    let result = fixture.relay.handle_frame(PEERS[1], frame.encode(), fixture.now);
    assert_eq!(result, Err(Violation::MalformedFrame));
    frames.into_iter().for_each(|frame| fixture.send_frame(PEERS[0], frame));
    let messages = fixture.advance_time().1.into_iter();
    let payloads = messages.filter(|message| message.1 == Topic::Payload).map(|message| message.2);
    assert_eq!(Vec::from_iter(payloads), [envelope]);
}

#[test]
fn votes_with_two_senders_share_announcements_and_those_with_one_do_not_wait() {
    let [single_count, double_count] = [1, 2].map(|sender_count| {
        let mut fixture = Fixture::new();
        let listener = PeerId(Root::repeat_byte(3));
        fixture.relay.add_peer(listener, Direction::Inbound, ROUND_TRIP);
        fixture.send_frame(
            listener,
            Frame::Interest {
                sequence: 1,
                subscribed: ALL_TOPICS,
                pushed: 0,
                collector: CollectorRoute::default(),
            },
        );
        let mut announcements = Vec::new();
        for index in 0..20 {
            let votes = Frame::Messages(vec![(Topic::Aggregate, vec![index.min(11)].into())]);
            PEERS[..sender_count].iter().for_each(|peer| fixture.send_frame(*peer, votes.clone()));
            let (frames, messages) = fixture.advance_time();
            for (id, ..) in messages {
                fixture.relay.apply_verdict(id, Verdict::Accept, fixture.now);
            }
            announcements.extend(frames.into_iter().filter_map(|(_, frame)| match frame {
                Frame::Announce(ids) => Some(ids),
                _ => None,
            }));
        }
        assert_eq!(announcements.concat().len(), 12);
        announcements.len()
    });
    assert_eq!((single_count, double_count), (12, 5));
}

#[test]
fn compressed_shard_is_refused() {
    let shard = create_random_body(500, &mut Fixture::new().random);
    let plain = Frame::Shard { id: 1, index: 0, shard }.encode();
    let compressed = [&[2], &plain[..2], &zstd::bulk::compress(&plain[2..], 1).unwrap()].concat();
    assert!(Frame::decode(plain).is_some());
    assert_eq!(Frame::decode(compressed.into()), None);
}

#[test]
fn compressed_frames_round_trip_and_those_beyond_the_ratio_are_refused() {
    let mut body = create_random_body(500, &mut Fixture::new().random).to_vec();
    body.resize(5000, 0);
    let frame = Frame::Messages(vec![(Topic::Block, body.into())]);
    assert!(frame.encode().len() < 600);
    assert_eq!(Frame::decode(frame.encode()), Some(frame));

    let plain = Frame::Messages(vec![(Topic::Block, vec![0; 5000].into())]).encode();
    assert!(plain.len() > 5000);
    let compressed = [&[2], &plain[..2], &zstd::bulk::compress(&plain[2..], 1).unwrap()].concat();
    assert_eq!(Frame::decode(compressed.into()), None);
}

#[test]
fn unsubscribed_topic_is_withdrawn_from_peers_and_no_longer_delivered() {
    let (mut fixture, topic) = (Fixture::new(), Topic::SubnetVote(5));
    for is_subscribed in [true, false] {
        match is_subscribed {
            true => fixture.relay.subscribe_topic(topic),
            false => fixture.relay.unsubscribe_topic(topic),
        }
        let body = Bytes::from(vec![u8::from(is_subscribed)]);
        fixture.send_frame(PEERS[0], Frame::Messages(vec![(topic, body)]));
        let (frames, mut messages) = fixture.advance_time();
        messages.extend(fixture.advance_time().1);
        assert_eq!(messages.len(), usize::from(is_subscribed));
        let interests = frames.iter().filter_map(|(_, frame)| match frame {
            Frame::Interest { subscribed, .. } => Some(subscribed & 1 << 5 != 0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(interests), [is_subscribed; 2]);
    }
}
