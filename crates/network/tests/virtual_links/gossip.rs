//! Gossip that waits for a busy consumer.

use bytes::Bytes;
use cassowary_links::AccessLink;
use cassowary_network::ChannelId;
use cassowary_network::limits::MAX_UNVALIDATED_MESSAGES;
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
