//! Shares in address records, and connections to the holders of a segment.

use cassowary_links::{AccessLink, Topology};
use cassowary_network::limits::TRANSFER_IDLE_TIMEOUT;
use cassowary_network::{ChannelId, CoreConfig, Crypto};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::*;
use cassowary_types::share::{Share, ShareRecord};

use crate::harness::*;

const RECORD: ShareRecord = ShareRecord {
    seed: 7,
    share: Share::MIN_DEFAULT,
    first_segment: 0,
    end_segment: 1000,
    first_payload_segment: 0,
    is_full: false,
    has_surplus: false,
    has_all_blocks: false,
};

fn list_reported_shares(network: &TestNetwork, index: usize) -> Vec<(PeerId, ShareRecord, bool)> {
    let get_share = |(_, event): &(_, NetworkEvent)| match *event {
        NetworkEvent::PeerShare { peer, record, is_listening } => {
            Some((peer, record, is_listening))
        }
        _ => None,
    };
    network.nodes[index].events.iter().filter_map(get_share).collect()
}

fn count_events(
    network: &TestNetwork,
    index: usize,
    is_counted: impl Fn(&NetworkEvent) -> bool,
) -> usize {
    network.nodes[index].events.iter().filter(|(_, event)| is_counted(event)).count()
}

/// Returns two connected nodes, the first of which has `wire_version`.
fn connect_with_wire_version(wire_version: u32) -> TestNetwork {
    let topology = Topology::new_worldwide([AccessLink::DATA_CENTRE; 2], 1);
    let create_config = |index| CoreConfig {
        wire_version: if index == 0 { wire_version } else { 2 },
        crypto: Crypto::Tls,
        ..create_config(index)
    };
    TestNetwork::new(topology, create_config).wait_for_connections()
}

#[test]
fn peer_of_release_0_5_3_is_told_of_complete_history_only_with_all_blocks() {
    use AdvertisedHistory::{Complete, Partial};
    for (wire_version, has_all_blocks, expected) in
        [(1, false, Partial), (1, true, Complete), (2, false, Complete)]
    {
        let (mut network, record) =
            (connect_with_wire_version(wire_version), ShareRecord { has_all_blocks, ..RECORD });
        network.send_command(1, ChannelId::History, NetworkCommand::AdvertiseShare(record));
        network.send_command(1, ChannelId::History, NetworkCommand::AdvertiseHistory(Complete));
        network.run_for(2 * SLOT_DURATION);
        assert_eq!(network.nodes[0].core.get_peer_table().peers[0].history, expected);
    }
}

#[test]
fn only_a_refusal_under_wire_version_1_marks_a_request_as_unsupported() {
    for (wire_version, expected) in
        [(1, RequestError::Unsupported), (2, Refusal::InvalidRequest.into())]
    {
        let mut network = connect_with_wire_version(wire_version);
        network.nodes[0].refusal = Some(Refusal::InvalidRequest);
        let request = create_request(1, 0, Service::History, 100);
        network.send_command(1, ChannelId::History, NetworkCommand::Request(request));
        network.run_for(SECOND);
        let is_expected = |event: &NetworkEvent| matches!(event, NetworkEvent::Response { result, .. } if *result == Err(expected));
        assert_eq!(count_events(&network, 1, is_expected), 1, "wire version {wire_version}");
    }
}

#[test]
fn changed_share_of_a_node_behind_a_nat_reaches_only_peers_that_can_decode_it() {
    for (wire_version, expected) in [(1, vec![]), (2, vec![(get_peer(1), RECORD, false)])] {
        let mut network = connect_with_wire_version(wire_version);
        network.send_command(1, ChannelId::History, NetworkCommand::AdvertiseShare(RECORD));
        network.run_for(2 * SLOT_DURATION);
        assert_eq!(list_reported_shares(&network, 0), expected);
        assert_eq!(
            count_events(&network, 0, |it| matches!(it, NetworkEvent::PeerDisconnected(_))),
            0
        );
    }
}

/// Node 1 needs one peer, and has the boot node. Node 2 starts later, so only the boot node knows of it.
fn connect_reader_and_holder() -> (TestNetwork, NetworkCommand) {
    let topology = Topology::new_worldwide([AccessLink::DATA_CENTRE; 3], 1);
    let create_leaf_config = |index| CoreConfig { target_peer_count: 1, ..create_config(index) };
    let mut network = TestNetwork::new(topology, create_leaf_config).wait_for_connections();
    let advertised_address = Some(get_address(2).into());
    network.restart_node(2, CoreConfig { advertised_address, seed: 9, ..create_leaf_config(2) });
    network.send_command(2, ChannelId::History, NetworkCommand::AdvertiseShare(RECORD));
    network.run_for(3 * SECOND);
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    let held_slot = (0..).find(|it| RECORD.contains(*it)).unwrap() * SLOTS_PER_CHUNK;
    (network, NetworkCommand::FindHolders { slot: held_slot })
}

#[test]
fn transfer_connection_serves_history_outside_the_peer_table_until_it_is_idle() {
    let (mut network, command) = connect_reader_and_holder();
    network.send_command(1, ChannelId::History, command);
    network.run_for(SECOND);
    assert_eq!(list_reported_shares(&network, 1), [(get_peer(2), RECORD, true)]);
    assert_eq!(count_events(&network, 1, |it| matches!(it, NetworkEvent::PeerConnected(_))), 1);
    assert_eq!([1, 2].map(|index| network.count_peers(index)), [1, 1]);
    let request = create_request(0, 2, Service::Chain, 100);
    assert_eq!(
        network.run_request(1, ChannelId::History, request).0,
        Err(Refusal::Unavailable.into())
    );
    for id in 1..4 {
        network.run_for(TRANSFER_IDLE_TIMEOUT * 2 / 3);
        let request = create_request(id, 2, Service::History, 100_000);
        assert_eq!(network.run_request(1, ChannelId::History, request).0, Ok(100_000));
    }
    network.run_for(TRANSFER_IDLE_TIMEOUT + 4 * SLOT_DURATION);
    assert!(matches!(network.nodes[1].events[..], [(_, NetworkEvent::PeerDisconnected(_))]));
}

#[test]
fn live_channel_gets_a_regular_connection_to_a_holder() {
    let (mut network, command) = connect_reader_and_holder();
    network.send_command(1, ChannelId::Live, command);
    network.run_for(SECOND);
    assert_eq!([1, 2].map(|index| network.count_peers(index)), [2, 2]);
}
