//! Nodes without validators, among nodes that have some.

use super::*;

/// Every other node has validators.
fn create_model() -> Model {
    let mut model = Model::new(4 * NETWORK_SIZE, 1, 0, create_config());
    (0..model.nodes.len()).step_by(2).for_each(|index| model.subscribe_subnet(index));
    model.run_for(SLOT_DURATION);
    model
}

#[test]
fn node_without_validators_gets_every_aggregate_in_few_batches() {
    let mut model = create_model();
    check_slot(&mut model);
    check_all_votes_arrived(&model);
    let [relay_count, sink_count] = [0, 1].map(|first_index| {
        let nodes = model.nodes.iter().skip(first_index).step_by(2);
        nodes.map(|node| node.record.aggregate_times.len()).sum::<usize>()
    });
    assert!(sink_count < relay_count * 2 / 3, "{sink_count} batches against {relay_count}");
}

#[test]
fn aggregates_arrive_although_most_nodes_that_claim_validators_are_silent() {
    let mut model = create_model();
    let nodes = model.nodes.iter_mut().step_by(2).enumerate();
    for (_, node) in nodes.filter(|(index, _)| index % 3 != 0) {
        node.behaviour = Some(RelayBehaviour::Silent);
    }
    (0..6).for_each(|_| check_slot(&mut model));
    check_all_votes_arrived(&model);
}

#[test]
fn bid_wakes_a_relay_and_no_sink() {
    let mut fixture = Fixture::new();
    let peers = Vec::from_iter((3..11).map(|index| PeerId(Root::repeat_byte(index))));
    for (peer, flags) in peers.iter().zip([0, SINK_FLAG].into_iter().cycle()) {
        fixture.relay.add_peer(*peer, Direction::Inbound, ROUND_TRIP);
        let (subscribed, collector) = (ALL_TOPICS | flags, CollectorRoute::default());
        fixture.send_frame(
            *peer,
            Frame::Interest { sequence: 1, subscribed, pushed: ALL_TOPICS, collector },
        );
    }
    fixture.advance_time();
    fixture.relay.publish_message(Topic::Bid, vec![1].into(), fixture.now);
    fixture.relay.run_timers(fixture.now);
    let mut urgencies = std::collections::BTreeMap::new();
    while let Some(action) = fixture.relay.poll_action() {
        if let RelayAction::Send { peer, urgency, .. } = action {
            urgencies.insert(peer, urgency);
        }
    }
    let expected = [Urgency::Redundant, Urgency::Deferrable].repeat(4);
    assert_eq!(Vec::from_iter(peers.iter().map(|peer| urgencies[peer])), expected);
}

#[test]
fn sink_passes_a_bid_to_validators_at_once_unless_it_comes_from_one() {
    let (mut fixture, subnets) = (Fixture::new(), u128::from(u64::MAX));
    let [validator, other_validator] = PEERS;
    let followers = (3..11).map(|index| PeerId(Root::repeat_byte(index)));
    for peer in PEERS.into_iter().chain(followers) {
        fixture.relay.add_peer(peer, Direction::Inbound, ROUND_TRIP);
        let subscribed = if PEERS.contains(&peer) { ALL_TOPICS } else { ALL_TOPICS & !subnets };
        let collector = CollectorRoute::default();
        fixture.send_frame(peer, Frame::Interest { sequence: 1, subscribed, pushed: 0, collector });
    }
    fixture.advance_time();
    let create_bid = |byte| Frame::Messages(vec![(Topic::Bid, vec![byte].into())]);
    fixture.send_frame(validator, create_bid(1));
    assert_eq!(fixture.run_timers().1, []);

    fixture.send_frame(PeerId(Root::repeat_byte(3)), create_bid(2));
    for (id, ..) in fixture.run_timers().1 {
        fixture.relay.apply_verdict(id, Verdict::Accept, fixture.now);
    }
    assert_eq!(fixture.run_timers().0, [validator, other_validator].map(|it| (it, create_bid(2))));
}
