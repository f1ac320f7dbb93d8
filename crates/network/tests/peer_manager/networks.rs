//! Networks of many peer managers.

use std::collections::BTreeSet;
use std::time::Duration;

use cassowary_network::limits::*;
use cassowary_network::peers::*;
use cassowary_types::p2p::{AdvertisedHistory, Offense};

use crate::harness::{create_handshake, create_record, create_reply};
use crate::model::*;

/// Half of the nodes are on one subnet each. Four nodes hold history, and a twentieth seeks it.
#[test]
fn thousand_nodes_bootstrap_from_two_boot_nodes() {
    let (node_count, subnet_count) = (1000, 10);
    let mut simulation = Simulation::new(node_count, 12, 40);
    let list_members = |subnet| (subnet..node_count).step_by(2 * subnet_count);
    for subnet in 0..subnet_count {
        list_members(subnet)
            .for_each(|index| simulation.nodes[index].subscribe_subnet(subnet as u8));
    }
    let holders = node_count / 2..node_count / 2 + 4;
    for index in holders.clone() {
        simulation.nodes[index].advertise_history(AdvertisedHistory::Complete);
    }
    simulation.run_slots(1);
    for index in 0..node_count {
        let peer_count = simulation.list_peers(index).count();
        assert!(
            (12..=40 + MAX_LEASES_PER_PURPOSE).contains(&peer_count),
            "node {index}: {peer_count}"
        );
    }
    assert!(simulation.is_connected_graph(0..node_count));
    for subnet in 0..subnet_count {
        assert!(simulation.is_connected_graph(list_members(subnet)), "subnet {subnet}");
        for index in list_members(subnet) {
            let peers =
                simulation.list_peers(index).filter(|other| other % (2 * subnet_count) == subnet);
            assert!(peers.count() >= SUBNET_PEER_COUNT, "node {index}");
        }
    }

    simulation.dial_count = 0;
    simulation.run_slots(4);
    assert!(simulation.dial_count < node_count / 4, "{} dials", simulation.dial_count);

    let joiners = node_count - node_count / 20..node_count;
    for index in joiners.clone() {
        simulation.nodes[index].advertise_history(AdvertisedHistory::Partial);
        simulation.nodes[index].find_history_peers(simulation.now);
    }
    simulation.run_slots(1);
    assert!(simulation.is_connected_graph(joiners.chain(holders)));
}

#[test]
fn full_holders_admit_every_joiner_of_a_mass_join_within_seconds() {
    let (holders, first_joiner) = (2..6, 100);
    let mut simulation = Simulation::new(first_joiner + 300, 16, 48);
    for index in holders.clone() {
        simulation.nodes[index].advertise_history(AdvertisedHistory::Complete);
    }
    simulation.run_slots(1);
    // Five joiners arrive each second. Each searches until it has reached a holder.
    let mut waiting_joiners = Vec::new();
    for second in 0..70 {
        let arrivals = (first_joiner..simulation.nodes.len()).skip(5 * second).take(5);
        waiting_joiners.extend(arrivals.map(|index| (index, second)));
        for (index, _) in &waiting_joiners {
            simulation.nodes[*index].find_history_peers(simulation.now);
            simulation.run_actions(*index);
        }
        waiting_joiners.retain(|(index, arrival_second)| {
            assert!(second < arrival_second + 10, "joiner {index} has reached no holder");
            let has_holder = simulation.list_peers(*index).any(|peer| holders.contains(&peer));
            if has_holder {
                simulation.nodes[*index].advertise_history(AdvertisedHistory::Partial);
            }
            !has_holder
        });
        simulation.run_for(Duration::from_secs(1));
    }
    assert_eq!(waiting_joiners, []);
}

#[test]
fn joiners_find_each_other_and_a_holder_among_a_majority_that_advertises_history() {
    let (holders, advertisers, joiners) = (2..3, 12..132, 132..172);
    let mut simulation = Simulation::new(joiners.end, 8, 24);
    for index in holders.clone().chain(advertisers.clone()) {
        simulation.nodes[index].advertise_history(AdvertisedHistory::Complete);
    }
    simulation.run_slots(1);
    // Four joiners arrive each second. Every tenth has a checkpoint that only the holder serves.
    let get_arrival_second = |index: usize| (index - joiners.start) / 4;
    let mut sources = BTreeSet::from_iter(holders.clone());
    let mut source_peer_counts = vec![0; joiners.end];
    for second in 0..40 {
        let arrived = joiners.clone().filter(|index| get_arrival_second(*index) <= second);
        let searching = arrived.clone().filter(|index| source_peer_counts[*index] < 12);
        for index in advertisers.clone().chain(searching) {
            simulation.nodes[index].find_history_peers(simulation.now);
            simulation.run_actions(index);
        }
        for index in arrived {
            let needs_holder = index % 10 == 9 && !sources.contains(&index);
            let is_source =
                |peer: &usize| sources.contains(peer) && (!needs_holder || holders.contains(peer));
            let peers = Vec::from_iter(simulation.list_peers(index).filter(is_source));
            let node = &mut simulation.nodes[index];
            for peer in peers.iter().copied().map(get_peer_id) {
                node.record_history_source(peer);
                let transfer = Observation::Transfer { byte_count: 200_000 };
                node.record_observation(peer, transfer, simulation.now);
            }
            if !peers.is_empty() && sources.insert(index) {
                node.advertise_history(AdvertisedHistory::Partial);
            }
            source_peer_counts[index] = peers.len();
            if second >= get_arrival_second(index) + 25 {
                assert!(peers.len() >= 8, "joiner {index} has {} sources", peers.len());
            }
        }
        simulation.run_for(Duration::from_secs(1));
    }
}

#[test]
fn announcements_do_not_raise_a_peer_above_one_that_delivers() {
    let mut simulation = Simulation::new(3, 2, 8);
    simulation.run_slots(1);
    let (node, now) = (&mut simulation.nodes[0], simulation.now);
    for (index, byte_count, response_count) in [(1, 600, 100), (2, 200_000, 3)] {
        let observation = Observation::Transfer { byte_count }.adjust_for_history();
        (0..response_count)
            .for_each(|_| node.record_observation(get_peer_id(index), observation, now));
    }
    let peers = node.get_peer_table().peers;
    assert!(peers[0].score < peers[1].score);
}

#[test]
fn healed_partition_reconnects_within_a_slot_although_both_sides_are_full() {
    // Both boot nodes are on one side, so the other side's only way back is its lost peers.
    let mut simulation = Simulation::new(100, 10, 10);
    simulation.run_slots(2);
    let count_crossing_links = |simulation: &Simulation| {
        simulation.links.keys().filter(|(from, to)| *from < 50 && *to >= 50).count()
    };
    let initial_count = count_crossing_links(&simulation);
    for slot_count in [3, 300] {
        simulation.sides = (0..100).map(|index| u8::from(index >= 50)).collect();
        simulation.run_slots(slot_count);
        assert!(!simulation.is_connected_graph(0..100));
        assert!(simulation.is_connected_graph(0..50) && simulation.is_connected_graph(50..100));
        simulation.sides = vec![0; 100];
        for slot_count in [1, 20] {
            simulation.run_slots(slot_count);
            let crossing_count = count_crossing_links(&simulation);
            assert!(
                crossing_count >= initial_count,
                "{crossing_count} of {initial_count} links after {slot_count} slots"
            );
            assert!(simulation.is_connected_graph(0..100));
        }
    }
}

#[test]
fn isolated_node_reconnects_after_an_hour() {
    let mut simulation = Simulation::new(20, 8, 16);
    simulation.run_slots(1);
    simulation.sides[9] = 1;
    simulation.run_slots(300);
    assert_eq!(simulation.list_peers(9).count(), 0);
    simulation.sides[9] = 0;
    simulation.run_slots(1);
    assert!(simulation.list_peers(9).count() >= 8);
}

#[test]
fn same_seeds_give_the_same_links() {
    let compute_links = || {
        let mut simulation = Simulation::new(100, 8, 12);
        simulation.run_slots(2);
        simulation.links
    };
    assert_eq!(compute_links(), compute_links());
}

#[test]
fn flood_of_new_identities_evicts_neither_protected_nor_most_other_peers() {
    let mut simulation = Simulation::new(40, 16, 16);
    simulation.run_slots(1);
    let honest_peers: Vec<_> = simulation.list_peers(5).map(get_peer_id).collect();
    let (node, now) = (&mut simulation.nodes[5], simulation.now);
    node.protect_peer(honest_peers[0], true);
    for index in 1000..20_000 {
        let hello = Hello {
            record: create_record(index),
            is_reconnecting: true,
            needed_subnets: u64::MAX,
            needs_history: true,
            ..Hello::default()
        };
        node.handle_inbound_hello(create_handshake(index, get_address(index)), &hello, now);
    }
    assert!(node.get_peer_table().peers.len() <= 16 + MAX_LEASES_PER_PURPOSE);
    assert!(node.is_connected(honest_peers[0]));
    assert!(honest_peers.iter().filter(|peer| node.is_connected(**peer)).count() >= 8);
}

#[test]
fn only_invalid_data_bans_and_the_ban_table_is_bounded() {
    let mut simulation = Simulation::new(4, 3, 8);
    simulation.run_slots(1);
    let (node, now) = (&mut simulation.nodes[0], simulation.now);
    for _ in 0..100 {
        node.record_observation(get_peer_id(1), Observation::Timeout, now);
        node.report_peer(get_peer_id(2), Offense::BrokenClaim, "no chunk", now);
    }
    node.report_peer(get_peer_id(3), Offense::InvalidData, "forged chunk", now);
    assert_eq!([1, 2, 3].map(|index| node.is_connected(get_peer_id(index))), [true, false, false]);
    simulation.run_slots(20);
    assert_eq!(Vec::from_iter(simulation.list_peers(0)), [1, 2]);

    let node = &mut simulation.nodes[0];
    let bans = node.get_peer_table().bans;
    assert_eq!(
        Vec::from_iter(bans.iter().map(|ban| (ban.peer, &ban.reason[..]))),
        [(get_peer_id(3), "forged chunk")]
    );
    for index in 100..200 + MAX_BANS {
        node.report_peer(get_peer_id(index), Offense::InvalidData, "forged chunk", simulation.now);
    }
    assert_eq!(node.get_peer_table().bans.len(), MAX_BANS);
}

#[test]
fn lost_peer_whose_dials_time_out_is_redialled_without_a_gap() {
    let mut simulation = Simulation::new(4, 3, 8);
    simulation.run_slots(1);
    let (node, mut now) = (&mut simulation.nodes[2], simulation.now);
    let target = DialTarget { address: get_address(3), peer: Some(get_peer_id(3)) };
    node.handle_disconnect(get_peer_id(3), now);
    node.handle_tick(now);
    for _ in 0..100 {
        let actions = Vec::from_iter(std::iter::from_fn(|| node.poll_action()));
        assert!(actions.contains(&PeerAction::Dial(target)));
        assert!(node.get_connect_timeout(target) <= Duration::from_secs(4));
        now += node.get_connect_timeout(target);
        node.handle_dial_failure(target, DialFailure::Timeout, now);
    }
}

#[test]
fn redialled_inbound_peers_do_not_displace_the_outbound_half() {
    let mut simulation = Simulation::new(40, 16, 16);
    simulation.run_slots(1);
    let honest_peers: Vec<_> = simulation.list_peers(5).map(get_peer_id).collect();
    let (node, mut now) = (&mut simulation.nodes[5], simulation.now);
    // Each new identity claims a reconnection, closes its connection, and accepts the redial.
    for index in 1000..1200 {
        let (peer, address) = (get_peer_id(index), get_address(index));
        let handshake = create_handshake(index, address);
        let hello =
            Hello { record: create_record(index), is_reconnecting: true, ..Hello::default() };
        node.handle_inbound_hello(handshake, &hello, now);
        node.handle_disconnect(peer, now);
        now += Duration::from_secs(1);
        for entry in node.get_peer_table().peers {
            node.record_activity(entry.peer, now);
        }
        node.handle_tick(now);
        let target = DialTarget { address, peer: Some(peer) };
        while let Some(action) = node.poll_action() {
            if action == PeerAction::Dial(target) {
                node.create_dial_hello(target, handshake, now);
                node.handle_dial_reply(target, handshake, &create_reply(index, None), now);
            }
        }
    }
    let honest_count = honest_peers.iter().filter(|peer| node.is_connected(**peer)).count();
    assert!(honest_count >= 8, "{honest_count} honest peers are left");
}

#[test]
fn partition_heals_within_a_slot_after_every_node_has_restarted_in_it() {
    [12, 16, 24].into_iter().for_each(check_heal_after_restarts);
}

fn check_heal_after_restarts(max_peer_count: usize) {
    let mut simulation = Simulation::new(100, 8, max_peer_count);
    simulation.run_slots(3);
    // The boot nodes stay unreachable, so only stored peers can join the sides.
    simulation.sides = (0..100).map(|index| if index < 2 { 2 } else { index % 2 }).collect();
    for index in (2..100).chain(2..100) {
        simulation.restart_node(index);
        simulation.run_for(Duration::from_secs(3));
    }
    simulation.run_slots(100);
    assert!((2..4).all(|first| simulation.is_connected_graph((first..100).step_by(2))));
    assert!(!simulation.is_connected_graph(2..100));
    simulation.sides[2..].fill(0);
    simulation.run_slots(1);
    let has_crossed = |index: &usize| simulation.list_peers(*index).any(|it| it % 2 != index % 2);
    let crossed_count = (2..100).filter(has_crossed).count();
    assert!(crossed_count >= 90, "{crossed_count} with max_peer_count {max_peer_count}");
}

#[test]
fn boot_node_that_has_never_answered_is_reached_a_slot_after_a_heal() {
    let mut simulation = Simulation::new(20, 4, 40);
    simulation.sides[0] = 1;
    simulation.run_slots(100);
    simulation.sides[0] = 0;
    simulation.run_for(SLOT_DURATION + Duration::from_secs(1));
    assert_eq!(simulation.list_peers(0).count(), 19);
}

#[test]
fn about_half_of_the_peers_are_near_after_three_slots_and_then_no_node_searches() {
    let mut simulation = Simulation::new(500, 16, 48);
    simulation.run_slots(3);
    let near_counts = Vec::from_iter((0..500).map(|index| simulation.count_near_peers(index)));
    assert!(near_counts.iter().all(|count| *count >= 8), "{near_counts:?}");
    let near_percent = 100 * near_counts.iter().sum::<usize>() / simulation.links.len();
    assert!((45..=65).contains(&near_percent), "{near_percent}");
    let (link_count, dial_count) = (simulation.links.len(), simulation.dial_count);
    simulation.run_slots(32);
    assert_eq!((simulation.links.len(), simulation.dial_count), (link_count, dial_count));
}

#[test]
fn nodes_find_their_peers_although_half_of_the_addresses_are_firewalled() {
    let mut simulation = Simulation::new(300, 16, 48);
    simulation.firewalled_nodes.extend((2..300).step_by(2));
    simulation.run_slots(4);
    assert!((0..300).all(|index| simulation.list_peers(index).count() >= 16));
}

#[test]
fn sides_reconnect_although_each_has_since_lost_many_other_peers() {
    // The two sides have fewer nodes than the target of 16 peers, or more.
    for (dead_count, side_count) in [(14, 1), (12, 2), (120, 20)] {
        let node_count = dead_count + 2 * side_count;
        let mut simulation = Simulation::new(node_count, 16, 48);
        simulation.run_slots(3);
        // The links between the sides fail first, so theirs are the oldest lost peers.
        let get_side =
            |index: usize| index.checked_sub(dead_count).map_or(0, |it| 1 + it / side_count);
        let is_crossing =
            |link: &(usize, usize), _: &mut u64| get_side(link.0) * get_side(link.1) == 2;
        let crossing_links = Vec::from_iter(simulation.links.extract_if(.., is_crossing));
        assert!(!crossing_links.is_empty());
        for ((from, to), _) in crossing_links {
            simulation.nodes[from].handle_connection_timeout(get_peer_id(to), simulation.now);
        }
        simulation.sides = (0..node_count).map(|index| get_side(index) as u8).collect();
        simulation.run_slots(100);
        simulation.sides[dead_count..].fill(1);
        simulation.run_slots(1);
        assert!(simulation.is_connected_graph(dead_count..node_count), "sides of {side_count}");
    }
}

#[test]
fn dead_peers_cost_a_node_with_enough_peers_few_dials_and_none_is_left_out() {
    let create_stored = |index| StoredPeer {
        peer: get_peer_id(index),
        address: get_address(index),
        is_random: true,
    };
    let mut node = crate::harness::Node::new(|config| {
        config.stored_peers = (100..164).map(create_stored).collect()
    });
    (1..=4).for_each(|index| assert!(node.accept_peer(index, &Hello::default())));
    let mut dial_counts = [0; 64];
    for _ in 0..100 * SLOT_DURATION.as_secs() {
        for target in crate::harness::list_dials(&node.run_seconds(1)) {
            dial_counts[get_index(target.peer.unwrap()) - 100] += 1;
            node.manager.handle_dial_failure(target, DialFailure::Timeout, node.now);
        }
    }
    assert!(dial_counts.iter().all(|count| *count >= 12), "{dial_counts:?}");
    assert!(dial_counts.iter().sum::<usize>() <= 1100 + 56 * 13, "{dial_counts:?}");
}

/// A partition makes every node lose its peers at once. The newest 8 may all be dead.
#[test]
fn rare_redials_of_peers_that_were_lost_together_cover_every_slot() {
    let create_stored = |index| StoredPeer {
        peer: get_peer_id(index),
        address: get_address(index),
        is_random: true,
    };
    let mut node = crate::harness::Node::new(|config| {
        config.stored_peers = (100..164).map(create_stored).collect()
    });
    (1..=4).for_each(|index| assert!(node.accept_peer(index, &Hello::default())));
    let mut dialled_at = node.now;
    for _ in 0..40 * SLOT_DURATION.as_secs() {
        for target in crate::harness::list_dials(&node.run_seconds(1)) {
            if get_index(target.peer.unwrap()) >= 108 {
                dialled_at = node.now;
            }
            node.manager.handle_dial_failure(target, DialFailure::Timeout, node.now);
        }
        assert!(node.now <= dialled_at + SLOT_DURATION, "no dial since {dialled_at:?}");
    }
}

#[test]
fn each_dead_peer_costs_a_node_without_enough_peers_about_one_dial_a_slot() {
    let mut simulation = Simulation::new(42, 48, 48);
    simulation.run_slots(3);
    simulation.running_count = 1;
    simulation.sides[2..].fill(1);
    simulation.run_slots(10);
    simulation.dial_count = 0;
    simulation.run_slots(100);
    assert!((40 * 100..=40 * 137).contains(&simulation.dial_count), "{}", simulation.dial_count);
}

#[test]
fn repeated_partitions_leave_room_for_new_nodes() {
    let mut simulation = Simulation::new(160, 8, 24);
    simulation.running_count = 128;
    for round in 0..7 {
        simulation.sides = (0..160).map(|index| index >> round & 1).collect();
        simulation.run_slots(8);
        simulation.sides.fill(0);
        simulation.run_slots(16);
    }
    assert!(simulation.links.len() <= 128 * 17, "{} links", simulation.links.len());
    simulation.running_count = 160;
    simulation.run_slots(2);
    assert!((128..160).all(|index| simulation.list_peers(index).count() >= 8));
}

#[test]
fn heal_makes_few_connections_in_its_first_slot_and_restores_the_rest_later() {
    let mut simulation = Simulation::new(300, 16, 48);
    for second in 1..=30 {
        simulation.running_count = 10 * second;
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.run_slots(1);
    let count_crossing_links = |simulation: &Simulation| {
        simulation.links.keys().filter(|(from, to)| from % 2 < to % 2).count()
    };
    let initial_count = count_crossing_links(&simulation);
    simulation.sides = (0..300).map(|index| (index % 2) as u8).collect();
    simulation.run_slots(6);
    simulation.sides.fill(0);
    simulation.run_slots(1);
    let has_crossed = |index: usize| simulation.list_peers(index).any(|it| it % 2 != index % 2);
    assert!((0..300).all(has_crossed));
    let first_count = count_crossing_links(&simulation);
    assert!(2 * first_count < initial_count, "{first_count} of {initial_count} links");
    simulation.run_slots(8);
    let final_count = count_crossing_links(&simulation);
    assert!(4 * final_count > 3 * initial_count, "{final_count} of {initial_count} links");
}
