//! Large payloads beside slow downlinks and slow uplinks.

use std::time::Duration;

use bytes::Bytes;
use cassowary_links::{AccessLink, Region, Topology};
use cassowary_network::{ChannelId, CoreConfig};
use cassowary_shards::compute_shard_root;
use cassowary_types::p2p::*;
use cassowary_types::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

const PAYLOAD_COUNT: u64 = 6;

/// `topic` is `Topic::Payload` or `Topic::SealedPayload`.
fn create_payload(topic: Topic, slot: Slot, bytes: Vec<u8>) -> Bytes {
    if topic == Topic::SealedPayload {
        let message = PayloadSeal {
            slot,
            ciphertext_bytes: bytes.len() as u64,
            shard_root: compute_shard_root(&bytes, 0).unwrap(),
            ..Default::default()
        };
        let seal = SignedPayloadSeal { message, ..Default::default() };
        return [seal.as_ssz_bytes(), bytes].concat().into();
    }
    let payload =
        ExecutionPayload { parent_hash: Root::ZERO, slot, transactions: bytes.try_into().unwrap() };
    let message =
        ExecutionPayloadEnvelope { payload, builder_index: 0, beacon_block_root: Root::ZERO };
    SignedExecutionPayloadEnvelope { message, signature: Default::default() }.encode().into()
}

/// Returns a full mesh whose trees have node 0 as their root.
fn build_trees(topology: Topology) -> TestNetwork {
    let create = |index| CoreConfig {
        advertised_address: Some(get_address(index).into()),
        ..create_config(index)
    };
    let mut network = TestNetwork::new(topology, create);
    for index in 0..network.nodes.len() {
        for topic in [Topic::Bid, Topic::Payload] {
            network.send_command(index, ChannelId::Live, NetworkCommand::Subscribe(topic));
        }
    }
    network.run_for(SLOT_DURATION);
    let body = SignedExecutionPayloadBid::default().as_ssz_bytes().into();
    network.send_command(0, ChannelId::Live, NetworkCommand::Publish { topic: Topic::Bid, body });
    network.run_for(2 * SLOT_DURATION + SECOND);
    network
}

/// The links slow down afterwards, so that every node overestimates its uplink, as behind a shaper that
/// allows large bursts.
fn build_trees_on_fast_links(topology: Topology) -> TestNetwork {
    let mut fast_topology = topology.clone();
    fast_topology.hosts.iter_mut().for_each(|host| host.link = AccessLink::DATA_CENTRE);
    let mut network = build_trees(fast_topology);
    for (index, host) in topology.hosts.iter().enumerate() {
        // The queue holds such a burst of 96 KiB too.
        let queue_ms = host.link.queue_ms + (786.0 / host.link.up_mbit) as u64;
        network.links.set_link(index, AccessLink { queue_ms, ..host.link });
    }
    network
}

/// Node 0 publishes a payload in each slot. Returns each payload's delay to each other node, which is
/// `Duration::MAX` if it has not arrived a slot after the last.
fn measure_delays(mut network: TestNetwork, topic: Topic, byte_count: usize) -> Vec<Vec<Duration>> {
    let mut random = StdRng::seed_from_u64(network.links.get_topology().seed);
    let (mut payloads, mut delays) = (Vec::new(), Vec::new());
    for slot in 0..=PAYLOAD_COUNT {
        if slot < PAYLOAD_COUNT {
            let mut bytes = vec![0; byte_count];
            random.fill_bytes(&mut bytes);
            let body = create_payload(topic, slot, bytes);
            payloads.push((network.now, body.clone()));
            delays.push(vec![Duration::MAX; network.nodes.len() - 1]);
            network.send_command(0, ChannelId::Live, NetworkCommand::Publish { topic, body });
        }
        network.run_for(SLOT_DURATION);
        for (node_index, node) in network.nodes[1..].iter_mut().enumerate() {
            for (time, event) in node.events.drain(..) {
                if let NetworkEvent::Gossip { body, .. } = event
                    && let Some(index) = payloads.iter().position(|it| it.1 == body)
                {
                    // These nodes accept a header again after they have forgotten its payload.
                    let delay = &mut delays[index][node_index];
                    *delay = (time - payloads[index].0).min(*delay);
                }
            }
        }
    }
    delays
}

#[test]
fn downlink_that_carries_the_payloads_gets_each_within_a_slot() {
    check_slow_downlinks(&[(16.0, 1), (16.0, 2), (12.0, 3)]);
}

#[test]
fn downlink_that_the_payloads_nearly_fill_does_not_fall_behind() {
    check_slow_downlinks(&[(10.0, 1), (10.0, 2), (10.0, 3)]);
}

/// Each case is a rate in Mbit/s and a seed.
fn check_slow_downlinks(cases: &[(f64, u64)]) {
    for &(down_mbit, seed) in cases {
        let links =
            [AccessLink::DATA_CENTRE; 6].into_iter().chain([AccessLink::new(down_mbit, 4.0, 0.0)]);
        let network = build_trees(Topology::new_worldwide(links, seed));
        let delays = measure_delays(network, Topic::Payload, 10 << 20);
        for (slot, delays) in delays.iter().enumerate() {
            assert!(delays[5] < SLOT_DURATION, "slot {slot} at {down_mbit} Mbit/s: {delays:?}");
        }
    }
}

/// One payload takes 3.9 s of such a downlink. Its queue holds a fifth of a round trip.
#[test]
fn losses_at_a_short_queue_do_not_leave_a_slow_downlink_idle() {
    let link = AccessLink { queue_ms: 20, ..AccessLink::new(16.0, 2.0, 0.2) };
    for seed in 0..4 {
        let links = [AccessLink::DATA_CENTRE, link, link, link];
        let mut topology = Topology::new_regional(links, Region::AmericaEast, seed);
        (topology.hosts[0].region, topology.hosts[2].region) =
            (Region::Europe, Region::AmericaWest);
        let delays = measure_delays(build_trees(topology), Topic::SealedPayload, 7000 << 10);
        let total_delay: Duration = delays.iter().flat_map(|it| it.iter().max()).sum();
        assert!(total_delay / (PAYLOAD_COUNT as u32) < SECOND * 51 / 10, "seed {seed}: {delays:?}");
    }
}

/// The senders forget a payload after a slot, while its shards are still in their queues.
#[test]
fn payload_that_takes_longer_than_a_slot_arrives_about_once() {
    const PAYLOAD_BYTES: usize = 10 << 20;
    let links = [AccessLink::DATA_CENTRE; 7].into_iter().chain([AccessLink::new(4.0, 2.0, 0.0)]);
    let mut network = build_trees(Topology::new_regional(links, Region::Europe, 1));
    let topic = Topic::SealedPayload;
    let body = create_payload(topic, 0, vec![1; PAYLOAD_BYTES]);
    let received_bytes = measure_received_bytes(&mut network, (topic, body), 4 * SLOT_DURATION);
    assert!((PAYLOAD_BYTES..PAYLOAD_BYTES * 13 / 10).contains(&received_bytes), "{received_bytes}");
}

/// Node 0 publishes a message. Returns the bytes that the last node receives within `duration`.
fn measure_received_bytes(
    network: &mut TestNetwork,
    (topic, body): (Topic, Bytes),
    duration: Duration,
) -> usize {
    let index = network.nodes.len() - 1;
    let initial_bytes = network.links.get_counters(index).received_bytes;
    network.send_command(0, ChannelId::Live, NetworkCommand::Publish { topic, body });
    network.run_for(duration);
    (network.links.get_counters(index).received_bytes - initial_bytes) as usize
}

#[test]
fn push_pauses_while_the_header_has_no_verdict() {
    let links = [AccessLink::DATA_CENTRE; 6].into_iter().chain([AccessLink::new(10.0, 2.0, 0.0)]);
    let mut network = build_trees(Topology::new_regional(links, Region::Europe, 1));
    network.nodes[6].is_consumer_stopped = true;
    let topic = Topic::SealedPayload;
    let payload = create_payload(topic, 0, vec![1; 10 << 20]);
    let received_bytes = measure_received_bytes(&mut network, (topic, payload.clone()), 8 * SECOND);
    assert!(received_bytes < 3 << 20, "{received_bytes}");
    network.nodes[6].is_consumer_stopped = false;
    network.run_for(SLOT_DURATION);
    let mut events = network.nodes[6].events.iter();
    assert!(
        events.any(|it| matches!(&it.1, NetworkEvent::Gossip { body, .. } if *body == payload))
    );
}

/// The publisher needs 0.9 s for one copy. It has three fast peers, and then four with uplinks of 1 Mbit/s.
fn measure_beside_slow_uplinks(
    build_network: fn(Topology) -> TestNetwork,
    seed: u64,
) -> Vec<Vec<Duration>> {
    let [publisher, fast, slow] = [(100.0, 20.0), (100.0, 100.0), (50.0, 1.0)]
        .map(|(down_mbit, up_mbit)| AccessLink::new(down_mbit, up_mbit, 0.0));
    let links = [publisher, fast, fast, fast, slow, slow, slow, slow];
    let topology = match seed % 2 {
        0 => Topology::new_regional(links, Region::Europe, seed),
        _ => Topology::new_worldwide(links, seed),
    };
    measure_delays(build_network(topology), Topic::SealedPayload, 2 << 20)
}

/// The fast nodes must get each payload within `max_delay`.
fn check_slow_uplinks(build_network: fn(Topology) -> TestNetwork, max_delay: Duration) {
    for seed in 0..6 {
        for delays in measure_beside_slow_uplinks(build_network, seed) {
            assert!(delays[..3].iter().all(|delay| *delay < max_delay), "seed {seed}: {delays:?}");
        }
    }
}

#[test]
fn relays_with_slow_uplinks_do_not_delay_the_fast_nodes() {
    check_slow_uplinks(build_trees, 2 * SECOND);
}

#[test]
fn relays_that_overestimate_their_uplinks_make_no_fast_node_miss_a_payload() {
    check_slow_uplinks(build_trees_on_fast_links, SLOT_DURATION / 2);
}

/// With these seeds, all sources of a fast node have queues of their own.
#[test]
fn queues_of_all_sources_do_not_postpone_a_repair_without_end() {
    for seed in [31, 51, 87, 99, 105] {
        for delays in measure_beside_slow_uplinks(build_trees_on_fast_links, seed) {
            assert!(
                delays[..3].iter().all(|it| *it < SLOT_DURATION / 2),
                "seed {seed}: {delays:?}"
            );
        }
    }
}

#[test]
fn history_upload_pauses_while_a_large_payload_arrives() {
    let links = [AccessLink::DATA_CENTRE; 3];
    let mut network = build_trees(Topology::new_regional(links, Region::Europe, 1));
    crate::uplink::start_download(&mut network, 2, 1, 50_000);
    let topic = Topic::SealedPayload;
    let body = create_payload(topic, 0, vec![1; 10 << 20]);
    network.send_command(0, ChannelId::Live, NetworkCommand::Publish { topic, body });
    let byte_counts = [150, 150, 2000].map(|duration_ms| {
        network.run_for(Duration::from_millis(duration_ms));
        std::mem::take(&mut network.nodes[2].downloaded_bytes)
    });
    assert!(byte_counts[1] == 0 && byte_counts[2] > 0, "{byte_counts:?}");
}

mod known_issues {
    use super::*;

    /// It passes only while the bug shows. See `journal/bugs/F941-ciphertext-delays-the-earlier-payload.md`.
    #[test]
    fn pushed_ciphertext_delays_an_earlier_payload_on_a_full_downlink() {
        let [alone, beside_ciphertext] = [false, true].map(|has_ciphertext| {
            let links =
                [AccessLink::DATA_CENTRE; 6].into_iter().chain([AccessLink::new(10.0, 4.0, 0.0)]);
            let mut network = build_trees(Topology::new_regional(links, Region::Europe, 1));
            let mut bytes = vec![0; 10 << 20];
            StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
            let (start_time, payload) =
                (network.now, create_payload(Topic::Payload, 0, bytes.clone()));
            let command = NetworkCommand::Publish { topic: Topic::Payload, body: payload.clone() };
            network.send_command(0, ChannelId::Live, command);
            network.run_for(4 * SECOND);
            if has_ciphertext {
                let (topic, body) =
                    (Topic::SealedPayload, create_payload(Topic::SealedPayload, 1, bytes));
                network.send_command(0, ChannelId::Live, NetworkCommand::Publish { topic, body });
            }
            network.run_for(2 * SLOT_DURATION);
            let mut events = network.nodes[6].events.iter();
            let event = events
                .find(|it| matches!(&it.1, NetworkEvent::Gossip { body, .. } if *body == payload));
            event.unwrap().0 - start_time
        });
        assert!(beside_ciphertext > alone + SECOND, "{alone:?}, {beside_ciphertext:?}");
    }
}
