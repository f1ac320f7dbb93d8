//! Gossip that waits for a busy consumer or a slow link.

use bytes::Bytes;
use cassowary_links::{AccessLink, Topology};
use cassowary_network::limits::MAX_UNVALIDATED_MESSAGES;
use cassowary_network::{ChannelId, CoreConfig};
use cassowary_types::p2p::*;
use cassowary_types::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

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

#[test]
#[should_panic(expected = "at 16 Mbit/s")]
fn downlink_that_carries_the_payloads_gets_each_within_a_slot() {
    check_slow_downlinks(&[(16.0, 1), (16.0, 2), (12.0, 3)], 0);
}

#[test]
#[should_panic(expected = "at 10 Mbit/s")]
fn downlink_that_the_payloads_nearly_fill_does_not_fall_behind() {
    check_slow_downlinks(&[(10.0, 1), (10.0, 2), (10.0, 3)], 1);
}

/// Each case is a rate in Mbit/s and a seed. `max_missing_count` payloads may be missing at a slot's end.
fn check_slow_downlinks(cases: &[(f64, u64)], max_missing_count: usize) {
    const PAYLOAD_BYTES: usize = 10 << 20;
    const PAYLOAD_COUNT: usize = 6;
    for &(down_mbit, seed) in cases {
        let links =
            [AccessLink::DATA_CENTRE; 6].into_iter().chain([AccessLink::new(down_mbit, 4.0, 0.0)]);
        let create = |index| CoreConfig {
            advertised_address: Some(get_address(index).into()),
            ..create_config(index)
        };
        let mut network = TestNetwork::new(Topology::new_worldwide(links, seed), create);
        for (index, topic) in
            (0..7).flat_map(|index| [(index, Topic::Bid), (index, Topic::Payload)])
        {
            network.send_command(index, ChannelId::Live, NetworkCommand::Subscribe(topic));
        }
        network.run_for(SLOT_DURATION);
        publish_messages(
            &mut network,
            0,
            Topic::Bid,
            [SignedExecutionPayloadBid::default().as_ssz_bytes()],
        );
        network.run_for(2 * SLOT_DURATION);
        let (mut random, mut missing_envelopes) = (StdRng::seed_from_u64(seed), Vec::new());
        for slot in 0..PAYLOAD_COUNT as u64 {
            let mut bytes = vec![0; PAYLOAD_BYTES];
            random.fill_bytes(&mut bytes);
            let payload = ExecutionPayload {
                parent_hash: Root::ZERO,
                slot,
                transactions: bytes.try_into().unwrap(),
            };
            let message = ExecutionPayloadEnvelope {
                payload,
                builder_index: 0,
                beacon_block_root: Root::ZERO,
            };
            let envelope =
                SignedExecutionPayloadEnvelope { message, signature: Default::default() };
            let envelope = Bytes::from(envelope.encode());
            publish_messages(&mut network, 0, Topic::Payload, [envelope.clone()]);
            network.run_for(SLOT_DURATION - SECOND);
            missing_envelopes.push(envelope);
            for (_, event) in &network.nodes[6].events {
                if let NetworkEvent::Gossip { body, .. } = event {
                    missing_envelopes.retain(|envelope| envelope != body);
                }
            }
            assert!(
                missing_envelopes.len() <= max_missing_count,
                "slot {slot} at {down_mbit} Mbit/s"
            );
            network.nodes.iter_mut().for_each(|node| node.events.clear());
        }
    }
}
