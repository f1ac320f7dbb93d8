use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use cassowary_links::{AccessLink, Region, Topology};
use cassowary_network::{ChannelId, CoreConfig, Crypto, PeerAddress};
use cassowary_types::Root;
use cassowary_types::p2p::*;
use sha2::Digest;

use crate::harness::*;

fn create_pair(crypto: Crypto, adjust_dialer: impl Fn(CoreConfig) -> CoreConfig) -> TestNetwork {
    TestNetwork::new(Topology::new_worldwide([AccessLink::HOME; 2], 1), |index| {
        let config = CoreConfig { crypto, ..create_config(index) };
        if index == 0 { config } else { adjust_dialer(config) }
    })
}

fn count_disconnections(node: &TestNode) -> usize {
    node.events
        .iter()
        .filter(|(_, event)| matches!(event, NetworkEvent::PeerDisconnected(_)))
        .count()
}

#[test]
fn nodes_exchange_gossip_and_requests() {
    for crypto in [Crypto::Tls, Crypto::Null] {
        let mut network = create_pair(crypto, |config| config).wait_for_connections();
        assert_eq!(network.nodes[0].core.get_peer_table().peers[0].peer, get_peer(1));
        let (topic, body) =
            (Topic::Block, (0..600_000u32).map(|it| (it % 251) as u8).collect::<Bytes>());
        network.send_command(0, ChannelId::Live, NetworkCommand::Subscribe(topic));
        network.send_command(
            1,
            ChannelId::Live,
            NetworkCommand::Publish { topic, body: body.clone() },
        );
        network.run_for(3 * SECOND);
        let is_block = |(_, event): &(_, _)| matches!(event, NetworkEvent::Gossip { body: it, .. } if *it == body);
        assert!(network.nodes[0].events.iter().any(is_block));
        for (client, byte_count) in [(0, 0), (1, 100), (0, 11 << 20)] {
            let request = create_request(1, 1 - client, Service::Chain, byte_count);
            assert_eq!(network.run_request(client, ChannelId::Live, request).0, Ok(byte_count));
        }
    }
}

#[test]
fn handshake_fails_for_another_network_or_identity() {
    for crypto in [Crypto::Tls, Crypto::Null] {
        let boot_node = PeerAddress { peer: Some(get_peer(2)), ..get_address(0).into() };
        for mut network in [
            create_pair(crypto, |config| CoreConfig { genesis_root: Root::ZERO, ..config }),
            create_pair(crypto, |config| CoreConfig {
                boot_nodes: vec![boot_node.clone()],
                ..config
            }),
        ] {
            network.run_for(30 * SECOND);
            assert!(network.nodes.iter().all(|node| node.events.is_empty()));
        }
    }
}

#[test]
fn one_seed_gives_the_same_packets() {
    let run = |seed| {
        let topology = Topology::new_reference(12, 1);
        let mut network = TestNetwork::new(topology, |index| CoreConfig {
            advertised_address: Some(get_address(index).into()),
            seed,
            ..create_config(index)
        });
        network.trace = Some(Default::default());
        network.run_for(5 * SECOND);
        let request = create_request(1, 0, Service::History, 1 << 20);
        assert!(network.run_request(1, ChannelId::History, request).0.is_ok());
        network.trace.unwrap().finalize()
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn transfer_resumes_soon_after_a_partition_heals() {
    let mut network = TestNetwork::connect([AccessLink::HOME; 2], 1);
    for partition_duration in [7 * SECOND, 10 * SECOND, 13 * SECOND] {
        network.links.set_partition(|_, _| true);
        let request =
            OutboundRequest { timeout: 60 * SECOND, ..create_request(1, 0, Service::Chain, 100) };
        network.send_command(1, ChannelId::Live, NetworkCommand::Request(request));
        network.run_for(partition_duration);
        network.links.heal_partition();
        network.run_for(2 * SECOND);
        let event = network.nodes[1].events.pop();
        assert!(
            matches!(event, Some((_, NetworkEvent::Response { result: Ok(_), .. }))),
            "{event:?}"
        );
    }
}

#[test]
fn interrupted_handshake_ends_soon_after_the_link_returns() {
    for slot_duration in [SECOND, SLOT_DURATION] {
        for (passed_count, outage_tenths) in (1..8).flat_map(|it| [15, 25, 35, 50].map(|n| (it, n)))
        {
            let topology = Topology::new_regional([AccessLink::UNIFORM; 2], Region::Europe, 1);
            let create = |index| CoreConfig { slot_duration, ..create_config(index) };
            let (mut network, mut packet_count) = (TestNetwork::new(topology, create), 0);
            network.is_lost = Box::new(move |_, _, _| {
                packet_count += 1;
                packet_count > passed_count
            });
            network.run_for(slot_duration.min(4 * SECOND) * outage_tenths / 10);
            network.is_lost = Box::new(|_, _, _| false);
            network.run_for(slot_duration * 3 / 4);
            let label = format!("{slot_duration:?} {passed_count} {outage_tenths}");
            assert_eq!([0, 1].map(|index| network.count_peers(index)), [1, 1], "{label}");
        }
    }
}

#[test]
fn restarted_node_resets_its_old_connections() {
    for crypto in [Crypto::Tls, Crypto::Null] {
        let mut network = create_pair(crypto, |config| config).wait_for_connections();
        network.restart_node(0, CoreConfig { crypto, seed: 99, ..create_config(0) });
        let (result, duration) =
            network.run_request(1, ChannelId::Live, create_request(1, 0, Service::Chain, 1));
        assert_eq!(result, Err(RequestError::Disconnected));
        assert!(duration < SECOND, "{duration:?}");
    }
}

/// A heal needs at least a connection and three requests in sequence: a status, blocks and payloads.
fn check_distant_heal(slot_duration: Duration, link: AccessLink, payload_bytes: usize) {
    let mut topology = Topology::new_regional([link; 2], Region::Europe, 1);
    topology.hosts[1].region = Region::Other;
    let create = |index| CoreConfig { slot_duration, ..create_config(index) };
    let mut network = TestNetwork::new(topology, create).wait_for_connections();
    network.links.set_partition(|_, _| true);
    network.run_for(70 * slot_duration);
    network.links.heal_partition();
    let mut duration = Duration::ZERO;
    while network.count_peers(1) == 0 {
        assert!(duration < 10 * SECOND, "the nodes do not reconnect");
        network.run_for(SECOND / 100);
        duration += SECOND / 100;
    }
    for (id, byte_count) in (0..).zip([1000, 1000, payload_bytes]) {
        let request = create_request(id, 0, Service::Chain, byte_count);
        let (result, request_duration) = network.run_request(1, ChannelId::Live, request);
        assert_eq!(result, Ok(byte_count));
        duration += request_duration;
    }
    assert!(
        duration <= 2 * slot_duration,
        "the round trips of a heal exceed two slots: {duration:?}"
    );
}

#[test]
fn later_of_two_nodes_with_one_key_takes_a_new_identity() {
    // The original is another dialer, or the copy's only boot node.
    for (original, crypto) in
        [0, 1].into_iter().flat_map(|it| [(it, Crypto::Tls), (it, Crypto::Null)])
    {
        let topology = Topology::new_worldwide([AccessLink::HOME; 3], 1);
        let create = |index| CoreConfig { crypto, ..create_config(index) };
        let mut network = TestNetwork::new(topology, create);
        network.restart_node(2, CoreConfig { boot_nodes: Vec::new(), ..create(2) });
        network.run_for(3 * SECOND);
        let identity_seed = create(original).identity_seed;
        network.restart_node(2, CoreConfig { identity_seed, seed: 99, ..create(2) });
        network.run_for(SLOT_DURATION);
        network.nodes.iter_mut().for_each(|node| node.events.clear());
        network.run_for(3 * SLOT_DURATION);
        assert_eq!([0, 1, 2].map(|index| network.count_peers(index)), [2, 1, 1], "{original}");
        assert_eq!(network.nodes.iter().map(count_disconnections).sum::<usize>(), 0);
        assert_eq!(network.nodes[original].core.get_local_peer(), get_peer(original));
    }
}

#[test]
fn many_nodes_with_one_key_all_get_their_own_identity() {
    for copy_count in [3, 4, 8, 20] {
        let links = vec![AccessLink::UNIFORM; 1 + copy_count];
        let create = |index: usize| CoreConfig {
            identity_seed: create_config(index.min(1)).identity_seed,
            slot_duration: SECOND,
            ..create_config(index)
        };
        let mut network =
            TestNetwork::new(Topology::new_regional(links, Region::Europe, 1), create);
        network.run_for(SECOND * (2 + copy_count as u32));
        let peers = (1..=copy_count).map(|index| network.nodes[index].core.get_local_peer());
        assert!(peers.filter(|peer| *peer == get_peer(1)).count() <= 1, "{copy_count} copies");
        assert_eq!(network.count_peers(0), copy_count);
    }
}

#[test]
fn pinned_boot_node_keeps_its_identity_although_its_copy_started_first() {
    let pinned_address = PeerAddress { peer: Some(get_peer(0)), ..get_address(0).into() };
    let unspecified_address = PeerAddress::from(SocketAddr::from(([0; 4], get_address(0).port())));
    // Node 2 is the copy. Unless it can reach node 0, the two meet only at node 1. A clone
    // also advertises the address of node 0.
    for (advertised, is_own_boot_node, is_reachable, is_clone) in [
        (&pinned_address, true, true, false),
        (&pinned_address, false, true, false),
        (&pinned_address, true, false, false),
        (&pinned_address, false, false, false),
        (&unspecified_address, true, true, false),
        (&unspecified_address, true, false, false),
        (&pinned_address, true, true, true),
        (&pinned_address, false, true, true),
        (&pinned_address, true, false, true),
    ] {
        let create = |index: usize| CoreConfig {
            identity_seed: create_config(index % 2).identity_seed,
            advertised_address: [
                Some(advertised.clone()),
                Some(get_address(1).into()),
                is_clone.then(|| advertised.clone()),
            ][index]
                .clone(),
            boot_nodes: [get_address(1).into(), pinned_address.clone()]
                [..1 + usize::from(index != 0 || is_own_boot_node)]
                .to_vec(),
            ..create_config(index)
        };
        let mut network =
            TestNetwork::new(Topology::new_worldwide([AccessLink::HOME; 3], 1), create);
        network.links.set_partition(|source, destination| source * destination == 0);
        network.run_for(5 * SECOND);
        network.links.set_partition(move |source, destination| {
            !is_reachable && source.abs_diff(destination) == 2
        });
        network.restart_node(0, CoreConfig { seed: 99, ..create(0) });
        network.run_for(2 * SLOT_DURATION);
        let label = format!("{advertised} {is_own_boot_node} {is_reachable} {is_clone}");
        let has_identity = [0, 2].map(|it| network.nodes[it].core.get_local_peer() == get_peer(0));
        assert_eq!((has_identity, network.count_peers(1)), ([true, false], 2), "{label}");
    }
}

/// Node 2 is a later copy of node 0. Node 1 is a boot node of both, and node 3 is stopped.
fn start_node_and_copy(is_own_boot_node: bool, is_reachable: bool) -> TestNetwork {
    let links = Topology::new_worldwide([AccessLink::HOME; 4], 1);
    let mut network = TestNetwork::new(links, create_stopped_config);
    network.links.set_partition(move |source, destination| {
        !is_reachable && [source.min(destination), source.max(destination)] == [0, 2]
    });
    for index in 0..3 {
        network.restart_node(index, create_copy_config(index, is_own_boot_node));
        network.run_for(2 * SLOT_DURATION);
    }
    assert_eq!(find_identity_holders(&network), [0]);
    network
}

fn create_copy_config(index: usize, is_own_boot_node: bool) -> CoreConfig {
    let pinned_address = (is_own_boot_node && index != 1).then(get_pinned_address);
    CoreConfig {
        identity_seed: create_config(index % 2).identity_seed,
        advertised_address: Some(SocketAddr::from(([0; 4], get_address(0).port())).into()),
        boot_nodes: pinned_address.into_iter().chain([get_address(1).into()]).collect(),
        ..create_config(index)
    }
}

/// The node neither listens nor dials.
fn create_stopped_config(index: usize) -> CoreConfig {
    CoreConfig { boot_nodes: Vec::new(), ..create_config(100 + index) }
}

fn get_pinned_address() -> PeerAddress {
    PeerAddress { peer: Some(get_peer(0)), ..get_address(0).into() }
}

fn find_identity_holders(network: &TestNetwork) -> Vec<usize> {
    let indices = 0..network.nodes.len();
    indices.filter(|index| network.nodes[*index].core.get_local_peer() == get_peer(0)).collect()
}

/// Runs for `slot_count` slots, and returns the number of slots in which a node lost a peer.
fn count_slots_with_disconnections(network: &mut TestNetwork, slot_count: usize) -> usize {
    let run_slot = |_: &usize| {
        network.nodes.iter_mut().for_each(|node| node.events.clear());
        network.run_for(SLOT_DURATION);
        network.nodes.iter().any(|node| count_disconnections(node) > 0)
    };
    (0..slot_count).filter(run_slot).count()
}

#[test]
fn copy_takes_the_pinned_identity_when_the_address_moves_to_it() {
    for (is_original_stopped, slot_count) in [(true, 4), (false, 16)] {
        let mut network = start_node_and_copy(true, true);
        network.nodes.swap(0, 2);
        if is_original_stopped {
            network.restart_node(2, create_stopped_config(2));
        }
        network.run_for(slot_count * SLOT_DURATION);
        assert_eq!(find_identity_holders(&network), [0], "{is_original_stopped}");
        let boot_nodes = vec![get_pinned_address()];
        network.restart_node(3, CoreConfig { boot_nodes, ..create_config(3) });
        network.run_for(4 * SLOT_DURATION);
        assert_ne!(network.count_peers(3), 0);
        assert_eq!(count_slots_with_disconnections(&mut network, 300), 0);
    }
}

#[test]
fn copy_takes_its_identity_back_until_the_stopped_original_returns() {
    for (is_own_boot_node, is_reachable, slot_count) in
        [(true, true, 13), (false, true, 13), (true, false, 33), (false, false, 33)]
    {
        let label = format!("{is_own_boot_node} {is_reachable}");
        let mut network = start_node_and_copy(is_own_boot_node, is_reachable);
        network.restart_node(0, create_stopped_config(0));
        network.run_for(slot_count * SLOT_DURATION);
        assert_eq!(find_identity_holders(&network), [2], "{label}");
        network.restart_node(0, CoreConfig { seed: 99, ..create_copy_config(0, is_own_boot_node) });
        network.run_for(2 * SLOT_DURATION);
        assert_eq!(find_identity_holders(&network), [0], "{label}");
    }
}

#[test]
fn copy_rarely_repeats_the_conflict_while_the_original_runs() {
    // Without a path between the two, three retries fall into 300 slots. Each can span two slots.
    for (is_own_boot_node, is_reachable, max_slot_count) in
        [(true, true, 0), (false, true, 0), (true, false, 6), (false, false, 6)]
    {
        let mut network = start_node_and_copy(is_own_boot_node, is_reachable);
        let slot_count = count_slots_with_disconnections(&mut network, 300);
        assert!(slot_count <= max_slot_count, "{is_own_boot_node} {is_reachable}: {slot_count}");
        assert_eq!(find_identity_holders(&network), [0]);
    }
}

#[test]
fn two_pinned_nodes_with_one_key_rarely_repeat_their_conflict() {
    let second_pin = PeerAddress { peer: Some(get_peer(0)), ..get_address(2).into() };
    let create = |index| {
        let mut config = create_copy_config(index, true);
        config.boot_nodes.push(second_pin.clone());
        config
    };
    let mut network = TestNetwork::new(Topology::new_worldwide([AccessLink::HOME; 3], 1), create);
    network.run_for(8 * SLOT_DURATION);
    assert!(count_slots_with_disconnections(&mut network, 300) <= 6);
    assert_eq!(find_identity_holders(&network).len(), 1);
}

#[test]
fn restarted_node_and_node_that_dials_itself_keep_their_identities() {
    let topology = Topology::new_worldwide([AccessLink::HOME; 2], 1);
    let create =
        |index| CoreConfig { boot_nodes: vec![get_address(0).into()], ..create_config(index) };
    let mut network = TestNetwork::new(topology, create).wait_for_connections();
    for seed in 10..14 {
        network.nodes[1].port += 1;
        network.restart_node(1, CoreConfig { seed, ..create(1) });
        network.run_for(SECOND);
        assert_eq!(count_disconnections(&network.nodes[0]), 2 * (seed as usize - 9));
        assert_eq!([0, 1].map(|it| network.nodes[it].core.get_local_peer()), [0, 1].map(get_peer));
    }
}

#[test]
fn connection_follows_each_new_port_of_either_side() {
    for (index, other_index) in [(1, 0), (0, 1)] {
        let mut network = create_pair(Crypto::Tls, |config| config).wait_for_connections();
        // The last change restores the first port.
        for (id, port) in [(1, 9001), (2, 9002), (3, 9000)] {
            network.nodes[index].port = port;
            let request = create_request(id, other_index, Service::Chain, 1 << 20);
            let result = network.run_request(index, ChannelId::Live, request).0;
            assert_eq!(result, Ok(1 << 20), "node {index} at port {port}");
            assert_eq!(count_disconnections(&network.nodes[other_index]), 0);
        }
    }
}

#[test]
fn replays_from_a_third_port_do_not_displace_the_new_port() {
    let mut network = create_pair(Crypto::Tls, |config| config).wait_for_connections();
    (network.nodes[0].port, network.nodes[0].replay_port) = (9001, Some(9002));
    let request = create_request(1, 1, Service::Chain, 100_000);
    network.send_command(
        0,
        ChannelId::Live,
        NetworkCommand::Request(create_request(2, 1, Service::Chain, 1)),
    );
    assert_eq!(network.run_request(0, ChannelId::Live, request).0, Ok(100_000));
    assert_eq!(count_disconnections(&network.nodes[1]), 0);
}

#[test]
fn forged_or_replayed_packets_from_another_port_do_not_move_a_connection() {
    let mut network = create_pair(Crypto::Tls, |config| config).wait_for_connections();
    let packets = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded_packets = packets.clone();
    network.is_lost = Box::new(move |source, _, bytes| {
        recorded_packets.borrow_mut().extend((source == 0).then(|| bytes.to_vec()));
        false
    });
    let request = create_request(1, 0, Service::Chain, 10_000);
    assert_eq!(network.run_request(1, ChannelId::Live, request).0, Ok(10_000));
    network.run_for(SECOND);
    let source = std::net::SocketAddr::new(get_address(0).ip(), 9001);
    for mut packet in packets.take() {
        for flipped_bits in [0, 1] {
            *packet.last_mut().unwrap() ^= flipped_bits;
            network.nodes[1].core.handle_datagram(source, None, packet[..].into(), network.now);
        }
    }
    let request = create_request(2, 0, Service::Chain, 100);
    network.send_command(1, ChannelId::Live, NetworkCommand::Request(request));
    network.nodes[1].core.run_timers(network.now);
    let transmit = network.nodes[1].core.poll_transmit(network.now, &mut Vec::new());
    assert_eq!(transmit.unwrap().destination, get_address(0));
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the round trips of a heal exceed two slots")]
    fn long_partition_between_distant_regions_heals_within_two_slots_of_500_ms() {
        check_distant_heal(SECOND / 2, AccessLink::UNIFORM, 1000);
    }

    /// The links carry the default payloads of 70 slots in 60 ms.
    #[test]
    #[should_panic(expected = "the round trips of a heal exceed two slots")]
    fn long_partition_between_distant_regions_heals_within_two_slots_of_1_s() {
        check_distant_heal(SECOND, AccessLink::DATA_CENTRE, 7_000_000);
    }
}
