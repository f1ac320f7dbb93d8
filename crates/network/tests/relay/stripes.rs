//! What trees cost to keep, and what a failed relay costs.

use cassowary_shards::{STRIPE_COUNT, split_with_wrong_parity};
use cassowary_types::SignedExecutionPayloadBid;

use super::*;

/// Runs `slot_count` slots, and returns the mean number of route frames that a node receives in each.
fn count_route_frames(model: &mut Model, slot_count: usize) -> Vec<usize> {
    Vec::from_iter((0..slot_count).map(|_| {
        model.nodes.iter_mut().for_each(|node| node.record = Record::default());
        model.run_for(SLOT_DURATION);
        let records = model.iter_honest_records();
        records.map(|record| record.route_frame_count).sum::<usize>().div_ceil(NETWORK_SIZE)
    }))
}

fn create_settled_model(config: RelayConfig) -> Model {
    let mut model = Model::new(NETWORK_SIZE, 1, 0, config);
    model.build_trees();
    let frame_counts = count_route_frames(&mut model, 12);
    assert_eq!(frame_counts[10..], [0, 0], "{frame_counts:?}");
    model
}

#[test]
fn partition_and_heal_cost_a_bounded_number_of_route_frames() {
    let mut model = create_settled_model(create_config());
    let cut_links = Vec::from_iter(model.links.iter().copied().filter(|it| it.0 % 2 != it.1 % 2));
    cut_links.iter().for_each(|(first, second)| model.disconnect_nodes(*first, *second));
    let mut frame_counts = count_route_frames(&mut model, 6);
    cut_links.iter().for_each(|(first, second)| model.connect_nodes(*first, *second, true));
    frame_counts.extend(count_route_frames(&mut model, 24));
    assert!(frame_counts.iter().all(|count| *count <= 150), "{frame_counts:?}");
    assert_eq!(frame_counts.last(), Some(&0), "{frame_counts:?}");
    check_slot(&mut model);
    let request_count: usize = model.iter_honest_records().map(|it| it.shard_request_count).sum();
    assert!(request_count < NETWORK_SIZE, "{request_count} stripes were repaired");
}

/// Returns the requests for shards in a slot in which every tenth relay is silent.
fn count_repair_requests(seed: u64, drops_late_stripes: bool) -> usize {
    let mut model = create_settled_model(RelayConfig { seed, ..create_config() });
    check_slot(&mut model);
    let revealed_at = model.nodes.iter().filter_map(|node| node.record.payload_at).min();
    let relays = model.nodes.iter_mut().filter(|node| node.record.payload_at != revealed_at);
    relays.step_by(10).for_each(|node| node.behaviour = Some(RelayBehaviour::Silent));
    model.drops_late_stripes = drops_late_stripes;
    check_slot(&mut model);
    model.iter_honest_records().map(|record| record.shard_request_count).sum()
}

/// The saving in one network depends on how near the root its silent relays are.
#[test]
fn late_stripe_reports_spare_descendants_their_own_repair() {
    let counts = std::thread::scope(|scope| {
        let count_both = |seed| move || [false, true].map(|it| count_repair_requests(seed, it));
        [1, 2, 3, 4, 5, 6, 7, 8]
            .map(|seed| scope.spawn(count_both(seed)))
            .map(|it| it.join().unwrap())
    });
    assert!(
        counts.iter().all(|[with_count, without_count]| with_count < without_count),
        "{counts:?}"
    );
    let [with_count, without_count] =
        [0, 1].map(|index| counts.iter().map(|it| it[index]).sum::<usize>());
    assert!(with_count * 5 < without_count * 4, "{counts:?}");
}

/// Returns a relay whose parent in every stripe is `PEERS[0]`, and whose backup is `PEERS[1]`. It has
/// seen no bid.
fn create_child() -> Fixture {
    let mut fixture = Fixture::new();
    let create_offer = |delay, path| RouteUpdate {
        sequence: 1,
        capacity: 72,
        routes: std::array::from_fn(|_| Some(Route { delay, path })),
        ..RouteUpdate::default()
    };
    fixture.send_frame(PEERS[1], Frame::Routes(vec![create_offer(300, 2)]));
    let mut offer = create_offer(10, 1);
    fixture.send_frame(PEERS[0], Frame::Routes(vec![offer.clone()]));
    // A node that has verified no block might forward nothing, so it joins no tree.
    assert!(!fixture.advance_time().0.iter().any(|it| matches!(it.1, Frame::Routes(_))));
    fixture.accept_header(Frame::Messages(vec![(Topic::Block, "block".into())]));
    for _ in 0..STRIPE_COUNT {
        fixture.send_frame(PEERS[0], Frame::Routes(vec![offer.clone()]));
        for (peer, frame) in fixture.advance_time().0 {
            if let (true, Frame::Routes(updates)) = (peer == PEERS[0], frame) {
                let stripes = (0..STRIPE_COUNT).filter(|stripe| updates[0].limits[*stripe] > 0);
                offer.pushed = stripes.map(|stripe| 1 << stripe).sum();
                (offer.sequence, offer.acknowledged) = (offer.sequence + 1, updates[0].sequence);
            }
        }
    }
    assert_eq!(offer.pushed.count_ones() as usize, STRIPE_COUNT);
    fixture
}

/// Has the relay accept the header of a new payload, and returns the payload's id and shards.
fn start_transfer(fixture: &mut Fixture) -> (u128, Vec<Frame>) {
    let mut frames = Fixture::split_envelope(&create_envelope(1_000_000, &mut fixture.random));
    fixture.accept_header(frames.remove(0));
    let Frame::Shard { id, .. } = frames[0] else { panic!("no shard") };
    (id, frames)
}

/// Returns the receiver of each request for shards within `duration_ms`.
fn list_requested_peers(fixture: &mut Fixture, duration_ms: u32) -> Vec<PeerId> {
    let frames = (0..duration_ms).flat_map(|_| {
        fixture.now += Duration::from_millis(1);
        fixture.run_timers().0
    });
    frames.filter(|it| matches!(it.1, Frame::RequestShards { .. })).map(|it| it.0).collect()
}

#[test]
fn six_late_stripes_are_requested_from_the_backup_unless_the_parent_is_repairing_them() {
    let mut fixture = create_child();
    start_transfer(&mut fixture);
    assert_eq!(list_requested_peers(&mut fixture, 100), [PEERS[1]; 6]);

    let mut fixture = create_child();
    let report = Frame::LateStripes { id: start_transfer(&mut fixture).0, stripes: u32::MAX };
    fixture.send_frame(PEERS[0], report.clone());
    assert_eq!(list_requested_peers(&mut fixture, 100), []);
    // A second report gains the parent no time.
    fixture.send_frame(PEERS[0], report);
    assert_eq!(list_requested_peers(&mut fixture, 100), [PEERS[1]; 6]);
}

/// Returns the seal and the shards of a megabyte.
fn split_ciphertext() -> Vec<Frame> {
    let ciphertext = vec![7; 1_000_000];
    let shard_root = compute_shard_root(&ciphertext, 0).unwrap();
    let message = PayloadSeal { ciphertext_bytes: 1_000_000, shard_root, ..Default::default() };
    let seal = SignedPayloadSeal { message, ..Default::default() }.as_ssz_bytes();
    Fixture::split_payload(Topic::SealedPayload, &[seal, ciphertext].concat())
}

#[test]
fn stripe_of_a_dead_parent_is_repaired_soon_after_a_shared_queue_has_drained() {
    let (mut fixture, third_peer) = (create_child(), PeerId(Root::repeat_byte(3)));
    let mut frames = split_ciphertext();
    fixture.relay.add_peer(third_peer, Direction::Inbound, ROUND_TRIP);
    fixture.accept_header(frames.remove(0));
    let shards = frames.into_iter().enumerate().filter(|(index, _)| index % STRIPE_COUNT != 0);
    for (index, shard) in shards {
        let peer = [PEERS[0], PEERS[1], third_peer][index % 3];
        fixture.relay.set_inbound_delay(peer, Duration::from_millis(200));
        fixture.send_frame(peer, shard);
        assert_eq!(list_requested_peers(&mut fixture, 20), []);
    }
    assert_eq!(list_requested_peers(&mut fixture, 400), [PEERS[1]]);
}

#[test]
fn payload_counts_as_arriving_only_while_it_would_be_complete_within_a_slot() {
    for (interval_ms, expected_count) in [(100, 0), (400, 1)] {
        let (mut fixture, mut frames) = (create_child(), split_ciphertext());
        fixture.accept_header(frames.remove(0));
        fixture.run_timers();
        assert_eq!(fixture.relay.take_arriving_payloads(fixture.now), Some(vec![Root::ZERO]));
        let mut change_count = 0;
        for shard in frames.into_iter().take(30) {
            fixture.now += Duration::from_millis(interval_ms);
            fixture.send_frame(PEERS[0], shard);
            change_count += fixture.relay.take_arriving_payloads(fixture.now).iter().count();
        }
        assert_eq!(change_count, expected_count);
        let changes = fixture.relay.take_arriving_payloads(fixture.now + Duration::from_secs(1));
        assert_eq!(changes, (expected_count == 0).then(Vec::new));
    }
}

#[test]
fn second_payload_does_not_extend_the_pause_of_history() {
    let mut fixture = create_child();
    let start_time = fixture.now;
    for expected_ms in [200, 2000, 2000] {
        start_transfer(&mut fixture);
        let expected = start_time + Duration::from_millis(expected_ms);
        assert_eq!(fixture.relay.get_history_pause_end(), Some(expected));
        fixture.now += Duration::from_millis(1900);
    }
}

#[test]
fn ciphertext_is_not_repaired_while_an_earlier_payload_arrives() {
    let mut fixture = create_child();
    let (earlier_id, shards) = start_transfer(&mut fixture);
    fixture.now += Duration::from_millis(1);
    fixture.accept_header(split_ciphertext().remove(0));
    let has_request = |fixture: &mut Fixture| {
        fixture.now += Duration::from_millis(800);
        let mut frames = fixture.run_timers().0.into_iter();
        frames.any(|it| matches!(it.1, Frame::RequestShards { id, .. } if id != earlier_id))
    };
    assert!(!has_request(&mut fixture));
    shards.into_iter().for_each(|shard| fixture.send_frame(PEERS[0], shard));
    assert!(has_request(&mut fixture));
}

#[test]
fn slow_ciphertext_is_repaired_later_only_if_all_sources_meet_a_queue() {
    let frames = split_ciphertext();
    for (delays_ms, is_delayed) in [([200; 3], true), ([200, 200, 5], false)] {
        let (mut fixture, third_peer) = (create_child(), PeerId(Root::repeat_byte(3)));
        fixture.relay.add_peer(third_peer, Direction::Inbound, ROUND_TRIP);
        fixture.accept_header(frames[0].clone());
        for (index, peer) in [PEERS[0], PEERS[1], third_peer].into_iter().enumerate() {
            fixture.relay.set_inbound_delay(peer, Duration::from_millis(delays_ms[index]));
            fixture.send_frame(peer, frames[1 + index].clone());
            assert_eq!(list_requested_peers(&mut fixture, 110), []);
        }
        assert_eq!(list_requested_peers(&mut fixture, 200).is_empty(), is_delayed);
        assert_eq!(list_requested_peers(&mut fixture, 200).is_empty(), !is_delayed);
    }
}

#[test]
fn late_payload_does_not_delay_the_repair_of_the_next() {
    let mut fixture = create_child();
    let (_, shards) = start_transfer(&mut fixture);
    assert_ne!(list_requested_peers(&mut fixture, 500), []);
    shards.into_iter().for_each(|shard| fixture.send_frame(PEERS[0], shard));
    list_requested_peers(&mut fixture, 5000);
    start_transfer(&mut fixture);
    assert_eq!(list_requested_peers(&mut fixture, 100), [PEERS[1]; 6]);
}

/// Returns whether the relay leaves its parent after the backup alone has sent the payload's `frames`.
fn is_parent_replaced(mut fixture: Fixture, frames: Vec<Frame>) -> bool {
    frames.into_iter().for_each(|frame| fixture.send_frame(PEERS[1], frame));
    let header_id = fixture.run_timers().1[0].0;
    fixture.relay.apply_verdict(header_id, Verdict::Accept, fixture.now);
    (0..6).flat_map(|_| fixture.advance_time().0).any(|(peer, frame)| {
        peer == PEERS[1] && matches!(frame, Frame::Routes(it) if it[0].limits != [0; STRIPE_COUNT])
    })
}

#[test]
fn parent_that_has_sent_no_frame_of_a_payload_is_replaced() {
    let mut fixture = create_child();
    let frames = Fixture::split_envelope(&create_envelope(10_000, &mut fixture.random));
    assert!(is_parent_replaced(fixture, frames));
}

#[test]
fn inconsistent_parity_is_not_held_against_a_parent() {
    let (shard_root, shards) = split_with_wrong_parity(&[7; 20_000], 2).unwrap();
    let message = PayloadSeal {
        ciphertext_bytes: 20_000,
        parity_stripe_count: 2,
        shard_root,
        ..Default::default()
    };
    let seal = SignedPayloadSeal { message, ..Default::default() }.as_ssz_bytes();
    let id = compute_content_id(Topic::Seal, &seal);
    let shards = (0..).zip(shards).map(|(index, it)| Frame::Shard { id, index, shard: it.into() });
    let frames = [Frame::Messages(vec![(Topic::Seal, seal.into())])].into_iter().chain(shards);
    assert!(!is_parent_replaced(create_child(), frames.collect()));
}

#[test]
fn query_that_overtakes_its_header_is_answered() {
    let mut fixture = Fixture::new();
    let frames = Fixture::split_envelope(&create_envelope(PAYLOAD_BYTES, &mut fixture.random));
    let Frame::Shard { id, .. } = frames[1] else { panic!("no shard") };
    fixture.send_frame(PEERS[1], Frame::QueryShards { id, shards: (0..1).collect() });
    fixture.accept_header(frames[0].clone());
    fixture.send_frame(PEERS[0], frames[1].clone());
    let offer = Frame::OfferShards { id, shards: (0..1).collect() };
    assert!(fixture.run_timers().0.contains(&(PEERS[1], offer)));
}

#[test]
fn publisher_spreads_a_large_payload_over_time() {
    let mut fixture = Fixture::new();
    fixture.relay.set_uplink_rate(125e6);
    let envelope = create_envelope(4_000_000, &mut fixture.random);
    let shard_count = Fixture::split_envelope(&envelope).len() - 1;
    fixture.relay.publish_message(Topic::Payload, envelope, fixture.now);
    let sent_counts = Vec::from_iter((0..100).map(|_| {
        fixture.now += Duration::from_millis(10);
        count_shards(&fixture.run_timers().0)
    }));
    assert_eq!(sent_counts.iter().sum::<usize>(), shard_count);
    // 75 shards of 4 KiB fill 50 ms of a 50 Mbit/s downlink.
    assert!(sent_counts.iter().all(|count| *count <= 75), "{sent_counts:?}");
}

/// Releases before 0.5.2 take a capacity of 0 for 1, and would repeat a refused request without end.
#[test]
fn slow_parent_accepts_the_price_that_an_earlier_release_derives_from_its_offer() {
    for mbit_s in [1.0, 3.0, 5.0, 20.0] {
        let mut fixture = Fixture::new();
        fixture.relay.set_uplink_rate(mbit_s * 125e3);
        let bid = SignedExecutionPayloadBid::default().as_ssz_bytes();
        fixture.relay.publish_message(Topic::Bid, bid.into(), fixture.now);
        let mut request = RouteUpdate::default();
        for stripe in 0..STRIPE_COUNT {
            let frames = Vec::from_iter((0..2).flat_map(|_| fixture.advance_time().0));
            let offer = frames.into_iter().rev().find_map(|(peer, frame)| match frame {
                Frame::Routes(mut updates) if peer == PEERS[0] => updates.pop(),
                _ => None,
            });
            let RouteUpdate { load, capacity, pushed, .. } = offer.unwrap();
            assert_eq!(pushed.count_ones() as usize, stripe, "{mbit_s} Mbit/s");
            let price = 50.0 * (f64::from(load + 1) / f64::from(capacity.max(1))).powi(4);
            request.sequence += 1;
            request.limits[..stripe].fill(u16::MAX);
            request.limits[stripe] = price.min(32_767.0) as u16 + 1;
            fixture.send_frame(PEERS[0], Frame::Routes(vec![request.clone()]));
        }
    }
}
