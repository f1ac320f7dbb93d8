use cassowary_links::{AccessLink, Region, Topology};
use cassowary_network::limits::*;
use cassowary_network::{ChannelId, CoreConfig};
use cassowary_types::p2p::*;

use crate::harness::*;

/// The last client is fast. The others read 1,250 bytes a second.
fn connect_slow_readers(count: usize) -> TestNetwork {
    let topology =
        Topology::new_regional(vec![AccessLink::DATA_CENTRE; count + 2], Region::Europe, 1);
    let create = |index| CoreConfig {
        download_mbit_s: (1..=count).contains(&index).then_some(0.01),
        ..create_config(index)
    };
    TestNetwork::new(topology, create).wait_for_connections()
}

fn count_finished_responses(network: &TestNetwork) -> usize {
    let events = network.nodes[0].events.iter();
    events.filter(|(_, event)| matches!(event, NetworkEvent::ResponseFinished { .. })).count()
}

#[test]
fn queued_transfers_outlast_their_timeout_on_a_slow_link() {
    let mut network = TestNetwork::connect([AccessLink::new(1.0, 0.5, 1.0), AccessLink::HOME], 1);
    let request_count = 2 * MAX_OUTBOUND_REQUESTS_PER_PEER;
    for id in 0..request_count as u64 {
        let request = OutboundRequest {
            timeout: 3 * SECOND,
            ..create_request(id, 0, Service::History, 200_000)
        };
        network.send_command(1, ChannelId::History, NetworkCommand::Request(request));
    }
    network.run_for(180 * SECOND);
    let events = network.nodes[1].events.iter();
    let successes =
        events.filter(|(_, it)| matches!(it, NetworkEvent::Response { result: Ok(_), .. }));
    assert_eq!(successes.count(), request_count);
    assert_eq!(count_finished_responses(&network), request_count);
}

#[test]
fn channel_gets_the_progress_of_its_response_at_a_bounded_rate() {
    for channel in [ChannelId::Live, ChannelId::History] {
        let mut network = TestNetwork::connect([AccessLink::SLOW_HOME; 2], 1);
        let request = create_request(1, 0, Service::Chain, 8 << 20);
        network.send_command(1, channel, NetworkCommand::Request(request));
        network.run_for(10 * SECOND);
        let reports = network.nodes[1].events.iter().filter_map(|(time, event)| match event {
            NetworkEvent::ResponseProgress { id: RequestId(1), received_bytes } => {
                Some((*time, *received_bytes))
            }
            _ => None,
        });
        let reports = Vec::from_iter(reports);
        assert!(reports.last().is_some_and(|(_, bytes)| *bytes > 7 << 20), "{reports:?}");
        for [(time, bytes), (next_time, next_bytes)] in reports.array_windows() {
            let intervals = MIN_PROGRESS_INTERVAL..2 * MAX_PROGRESS_INTERVAL;
            assert!(bytes < next_bytes && intervals.contains(&(*next_time - *time)), "{reports:?}");
        }
    }
}

#[test]
fn download_from_many_peers_fills_the_link_with_few_wakeups() {
    let mut network = TestNetwork::connect([AccessLink::HOME; 9], 1);
    network.nodes[0].is_downloading = true;
    for id in 0..48 {
        let request = create_request(id, 1 + id as usize % 8, Service::History, 80_000);
        network.send_command(0, ChannelId::History, NetworkCommand::Request(request));
    }
    network.run_for(5 * SECOND);
    (network.nodes[0].run_count, network.nodes[0].downloaded_bytes) = (0, 0);
    network.run_for(10 * SECOND);
    let TestNode { run_count, downloaded_bytes, .. } = network.nodes[0];
    assert!(downloaded_bytes > 105_000_000, "{downloaded_bytes} bytes");
    assert!(run_count < 7000, "{run_count} wake-ups");

    network.nodes[0].is_downloading = false;
    network.run_for(3 * SECOND);
    network.nodes[0].run_count = 0;
    network.run_for(10 * SECOND);
    assert!(network.nodes[0].run_count < 300, "{} wake-ups", network.nodes[0].run_count);
}

#[test]
fn request_times_out_once_its_response_stops() {
    let mut network = TestNetwork::connect([AccessLink::SLOW_HOME; 2], 1);
    let request = create_request(1, 0, Service::History, 16 << 20);
    network.send_command(1, ChannelId::History, NetworkCommand::Request(request.clone()));
    network.run_for(3 * SECOND);
    network.links.set_partition(|_, _| true);
    let expected_at = network.now + request.timeout;
    network.run_for(request.timeout + SECOND);
    let (time, event) = network.nodes[1].events.pop().unwrap();
    assert!(matches!(event, NetworkEvent::Response { result: Err(RequestError::Timeout), .. }));
    assert!(time.abs_diff(expected_at) < SECOND / 2);
}

#[test]
fn unread_responses_use_up_the_peer_allowance_and_expire() {
    let mut network = connect_slow_readers(1);
    let create = |id| create_request(id, 0, Service::History, MAX_SERVING_BYTES_PER_PEER / 15);
    for id in 0..15 {
        network.send_command(1, ChannelId::History, NetworkCommand::Request(create(id)));
    }
    network.run_for(SECOND);
    assert_eq!(network.run_request(1, ChannelId::Live, create(15)).0, Err(Refusal::Busy.into()));
    let request = create_request(16, 0, Service::Chain, 1 << 20);
    assert_eq!(network.run_request(1, ChannelId::Live, request).0, Ok(1 << 20));
    network.run_for(RESPONSE_STALL_TIMEOUT + 2 * SECOND);
    assert_eq!(count_finished_responses(&network), 17);
    let table = network.nodes[0].core.get_peer_table();
    assert!(table.peers.iter().any(|entry| entry.score < 0) && table.bans.is_empty());
}

#[test]
fn transfer_account_survives_a_reconnection() {
    let mut network = TestNetwork::connect([AccessLink::SLOW_HOME; 2], 1);
    let request = create_request(1, 0, Service::Checkpoint, 8 << 20);
    network.send_command(1, ChannelId::History, NetworkCommand::Request(request));
    network.run_for(SECOND);
    network.restart_node(1, CoreConfig { seed: 99, ..create_config(1) });
    network.run_for(5 * SECOND);
    let request = create_request(2, 0, Service::Checkpoint, 100);
    assert_eq!(network.run_request(1, ChannelId::History, request).0, Ok(100));
    let events = || network.nodes[0].events.iter().map(|(_, event)| event);
    assert!(
        events().any(|it| matches!(it, NetworkEvent::ResponseFinished { is_delivered: false, .. }))
    );
    let accounts = events().filter_map(|event| match event {
        NetworkEvent::Request { account, .. } => {
            Some((account.joining_bytes, account.unread_bytes))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(accounts), [(0, 0), (8 << 20, 8 << 20)]);
}

#[test]
fn slowest_reader_gives_way_at_the_total_limit() {
    let byte_count = MAX_SERVING_BYTES_PER_PEER / 2;
    let reader_count = MAX_SERVING_BYTES / byte_count;
    let mut network = connect_slow_readers(reader_count);
    let request = create_request(1, 0, Service::History, byte_count);
    for reader in 1..=reader_count {
        network.send_command(reader, ChannelId::History, NetworkCommand::Request(request.clone()));
    }
    network.run_for(RESPONSE_GRACE_PERIOD + SECOND);
    assert_eq!(
        network.run_request(reader_count + 1, ChannelId::History, request).0,
        Ok(byte_count)
    );
    network.run_for(SECOND);
    assert_eq!(count_finished_responses(&network), 2);
}

#[test]
fn late_acknowledgements_of_other_peers_do_not_delay_the_repair_of_a_loss() {
    for late_count in [8, 1] {
        let links = vec![AccessLink::DATA_CENTRE; 2 + late_count];
        let topology = Topology::new_regional(links, Region::Europe, 1);
        let mut network = TestNetwork::new(topology, create_config).wait_for_connections();
        for id in 0..100 {
            let interval = Some(SECOND / 100 * (1 + id as u32));
            network.nodes[2..].iter_mut().for_each(|node| node.run_interval = interval);
            let request = create_request(id, 2 + id as usize % late_count, Service::Chain, 100);
            assert_eq!(network.run_request(0, ChannelId::Live, request).0, Ok(100));
        }
        network.links.set_partition(|_, destination| destination == 1);
        let request = create_request(100, 1, Service::Chain, 100);
        network.send_command(0, ChannelId::Live, NetworkCommand::Request(request));
        network.run_for(SECOND / 100);
        network.links.heal_partition();
        network.run_for(SECOND / 2);
        let is_response =
            |(_, it): &(_, _)| matches!(it, NetworkEvent::Response { result: Ok(_), .. });
        assert!(network.nodes[0].events.iter().any(is_response), "{late_count} late peers");
    }
}
