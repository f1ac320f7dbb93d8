//! Gossip that waits for a busy consumer.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_links::AccessLink;
use cassowary_network::limits::MAX_UNVALIDATED_MESSAGES;
use cassowary_network::relay::Frame;
use cassowary_network::{ChannelId, CoreConfig, FrameFilter};
use cassowary_types::p2p::*;

use crate::harness::*;

fn connect_to_stopped_consumer(peer_count: usize) -> TestNetwork {
    let mut network = TestNetwork::connect(vec![AccessLink::DATA_CENTRE; 1 + peer_count], 1);
    for topic in [Topic::Block, Topic::Bid] {
        network.send_command(0, ChannelId::Live, NetworkCommand::Subscribe(topic));
    }
    network.run_for(SECOND);
    network.nodes[0].is_consumer_stopped = true;
    network
}

fn publish_messages(
    network: &mut TestNetwork,
    index: usize,
    topic: Topic,
    bodies: impl IntoIterator<Item = impl Into<Bytes>>,
) {
    for body in bodies {
        let command = NetworkCommand::Publish { topic, body: body.into() };
        network.send_command(index, ChannelId::Live, command);
    }
    network.run_for(SECOND);
}

fn poll_message(network: &mut TestNetwork) -> Option<(MessageId, PeerId, Bytes)> {
    std::iter::from_fn(|| network.nodes[0].core.poll_event(ChannelId::Live)).find_map(|event| {
        let NetworkEvent::Gossip { id, peer, body, .. } = event else { return None };
        Some((id, peer, body))
    })
}

#[test]
fn peers_that_fill_the_queue_yield_to_another_peer() {
    let mut network = connect_to_stopped_consumer(17);
    for index in 1..=16 {
        let bodies = (0..MAX_UNVALIDATED_MESSAGES / 4).map(|it| format!("{index} {it}"));
        publish_messages(&mut network, index, Topic::Block, bodies);
    }
    publish_messages(&mut network, 17, Topic::Block, ["block"]);
    publish_messages(&mut network, 17, Topic::Bid, (0..500).map(|it| it.to_string()));
    let peers = Vec::from_iter(std::iter::from_fn(|| Some(poll_message(&mut network)?.1)));
    assert_eq!(peers.iter().filter(|peer| **peer == get_peer(17)).count(), 501);
    assert!(peers.len() <= MAX_UNVALIDATED_MESSAGES);
}

#[test]
fn banned_peer_loses_its_waiting_messages_and_hides_no_copy_of_another_peer() {
    let mut network = connect_to_stopped_consumer(2);
    let bodies =
        ["forged", "ignored", "copied before the ban", "copied after the ban", "forged too"];
    publish_messages(&mut network, 1, Topic::Block, bodies);
    let verdicts = [Verdict::Reject, Verdict::Ignore].map(|verdict| {
        NetworkCommand::ReportVerdict { id: poll_message(&mut network).unwrap().0, verdict }
    });
    publish_messages(&mut network, 2, Topic::Block, bodies[1..3].iter().copied());
    verdicts.into_iter().for_each(|it| network.send_command(0, ChannelId::Live, it));
    assert_eq!(poll_message(&mut network), None);
    publish_messages(&mut network, 2, Topic::Block, [bodies[3]]);
    let messages = std::iter::from_fn(|| poll_message(&mut network));
    let expected = bodies[1..4].iter().map(|body| (get_peer(2), Bytes::from(*body)));
    assert_eq!(Vec::from_iter(messages.map(|it| (it.1, it.2))), Vec::from_iter(expected));
}

/// Ignores each waiting message of node 0, and returns their senders.
fn ignore_messages(network: &mut TestNetwork) -> Vec<PeerId> {
    let ignore_message = || {
        let (id, peer, _) = poll_message(network)?;
        let command = NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore };
        network.send_command(0, ChannelId::Live, command);
        Some(peer)
    };
    Vec::from_iter(std::iter::from_fn(ignore_message))
}

fn list_bodies(prefix: &str, count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|index| format!("{prefix} {index}")))
}

#[test]
fn peer_with_many_ignored_blocks_is_muted_for_a_time_and_still_answers_requests() {
    let mut network = connect_to_stopped_consumer(2);
    publish_messages(&mut network, 1, Topic::Block, list_bodies("flood", 1000));
    publish_messages(&mut network, 2, Topic::Block, list_bodies("honest", 30));
    let senders = ignore_messages(&mut network);
    let counts = [1, 2].map(|index| senders.iter().filter(|it| **it == get_peer(index)).count());
    assert_eq!(counts, [43, 30]);

    network.run_for(SECOND);
    publish_messages(&mut network, 1, Topic::Block, ["muted"]);
    assert_eq!(ignore_messages(&mut network), []);
    network.nodes[0].is_consumer_stopped = false;
    let request = create_request(0, 1, Service::Chain, 1000);
    assert_eq!(network.run_request(0, ChannelId::Live, request).0, Ok(1000));
    network.run_for(3 * SLOT_DURATION);
    network.nodes[0].is_consumer_stopped = true;
    publish_messages(&mut network, 1, Topic::Block, ["unmuted"]);
    assert_eq!(ignore_messages(&mut network), [get_peer(1)]);
}

#[test]
fn peer_that_ignores_its_muting_is_disconnected_and_its_next_identity_starts_muted() {
    let mut network = connect_to_stopped_consumer(1);
    let inbound_filter: FrameFilter = Arc::new(|bytes| match Frame::decode(bytes.clone()) {
        Some(Frame::Interest { sequence, pushed, collector, .. }) => {
            Some(Frame::Interest { sequence, subscribed: u128::MAX, pushed, collector }.encode())
        }
        _ => Some(bytes),
    });
    for (identity_byte, expected_count) in [(100, 43), (101, 0)] {
        let config = CoreConfig {
            identity_seed: [identity_byte; 32],
            seed: identity_byte.into(),
            advertised_address: None,
            inbound_filter: Some(inbound_filter.clone()),
            ..create_config(1)
        };
        network.restart_node(1, config);
        network.run_for(2 * SECOND);
        assert_eq!(network.count_peers(1), 1);
        let prefix = identity_byte.to_string();
        publish_messages(&mut network, 1, Topic::Block, list_bodies(&prefix, 100));
        assert_eq!(ignore_messages(&mut network).len(), expected_count);
        publish_messages(&mut network, 1, Topic::Block, [vec![identity_byte; 300_000]]);
        assert_eq!(network.count_peers(1), 0);
    }
}

#[test]
fn ignored_aggregates_mute_no_other_topic() {
    let mut network = connect_to_stopped_consumer(1);
    network.send_command(0, ChannelId::Live, NetworkCommand::Subscribe(Topic::Aggregate));
    network.run_for(SECOND);
    publish_messages(&mut network, 1, Topic::Aggregate, list_bodies("vote", 3000));
    assert!((2048..2100).contains(&ignore_messages(&mut network).len()));
    network.run_for(SECOND);
    publish_messages(&mut network, 1, Topic::Aggregate, ["muted"]);
    publish_messages(&mut network, 1, Topic::Block, ["block"]);
    assert_eq!(poll_message(&mut network).unwrap().2, "block");
    assert_eq!(poll_message(&mut network), None);
}
