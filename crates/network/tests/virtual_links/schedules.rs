//! Nodes with different schedules of upgrades.

use bytes::Bytes;
use cassowary_links::{AccessLink, Topology};
use cassowary_network::{ChannelId, CoreConfig, Crypto};
use cassowary_types::p2p::*;
use cassowary_types::{Epoch, MAX_UPGRADE_COUNT, Schedule, Upgrade};

use crate::harness::*;

fn create_schedule(upgrade_count: usize) -> Schedule {
    Schedule::new((1..=upgrade_count as u64).map(|it| Upgrade::new(it * 256)).collect()).unwrap()
}

/// Each of `nodes` is an upgrade count and a wire version.
fn create_node_config(nodes: &[(usize, u32)], index: usize) -> CoreConfig {
    let (upgrade_count, wire_version) = nodes[index];
    let schedule = create_schedule(upgrade_count);
    CoreConfig { schedule, wire_version, crypto: Crypto::Tls, ..create_config(index) }
}

fn connect_nodes(nodes: &[(usize, u32)]) -> TestNetwork {
    let topology = Topology::new_worldwide(vec![AccessLink::DATA_CENTRE; nodes.len()], 1);
    TestNetwork::new(topology, |index| create_node_config(nodes, index)).wait_for_connections()
}

fn set_epoch(network: &mut TestNetwork, index: usize, epoch: Epoch) {
    network.send_command(index, ChannelId::Live, NetworkCommand::SetEpoch(epoch));
}

fn count_bans(network: &TestNetwork) -> usize {
    network.nodes.iter().map(|node| node.core.get_peer_table().bans.len()).sum()
}

#[test]
fn nodes_are_peers_until_the_first_difference_and_again_with_the_schedule() {
    for nodes in [[(1, 2), (0, 1)], [(0, 1), (1, 2)], [(1, 2), (0, 2)], [(0, 2), (1, 2)]] {
        let late_index = usize::from(nodes[1].0 == 0);
        let mut network = connect_nodes(&nodes);
        for (epoch, expected_count) in [(255, 1), (256, 0)] {
            set_epoch(&mut network, 1 - late_index, epoch);
            network.run_for(5 * SLOT_DURATION);
            assert_eq!([0, 1].map(|it| network.count_peers(it)), [expected_count; 2], "{nodes:?}");
        }
        let config = create_node_config(&[(1, 2); 2], late_index);
        network.restart_node(late_index, CoreConfig { seed: 9, ..config });
        set_epoch(&mut network, late_index, 256);
        network.run_for(2 * SLOT_DURATION);
        assert_eq!((network.count_peers(0), count_bans(&network)), (1, 0), "{nodes:?}");
    }
}

#[test]
fn refused_handshake_delivers_the_signed_rules_of_both_sides() {
    let mut network = connect_nodes(&[(MAX_UPGRADE_COUNT, 2), (1, 2)]);
    for index in 0..2 {
        let command = NetworkCommand::SetSignedRules(Bytes::from(vec![index as u8; 1024]));
        network.send_command(index, ChannelId::Live, command);
        set_epoch(&mut network, index, 512);
    }
    network.run_for(2 * SLOT_DURATION);
    for (node, other_index) in network.nodes.iter().zip([1, 0]) {
        let is_delivered = |(_, event): &(_, NetworkEvent)| matches!(event, NetworkEvent::SignedRules(bytes) if bytes[..] == [other_index; 1024]);
        assert!(node.events.iter().any(is_delivered));
    }
}

#[test]
fn another_schedule_excuses_invalid_data_only_from_the_epoch_before_the_difference() {
    for (upgrade_count, epoch, expected_ban_count) in
        [(0, 254, 1), (0, 255, 0), (0, 256, 0), (1, 256, 1)]
    {
        let mut network = connect_nodes(&[(1, 2), (upgrade_count, 2)]);
        set_epoch(&mut network, 0, epoch);
        let (peer, offense) = (get_peer(1), Offense::InvalidData);
        let report = NetworkCommand::ReportPeer { peer, offense, reason: String::new() };
        network.send_command(0, ChannelId::Live, report);
        assert_eq!(
            (network.count_peers(0), count_bans(&network)),
            (0, expected_ban_count),
            "{epoch}"
        );
    }
}
