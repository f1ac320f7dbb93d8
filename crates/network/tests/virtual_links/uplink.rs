//! The scheduler and the congestion control. `--nocapture` prints the figures.

use std::ops::Range;
use std::time::Duration;

use cassowary_links::{AccessLink, Region, Topology};
use cassowary_network::relay::Frame;
use cassowary_network::{ChannelId, CoreConfig};
use cassowary_types::p2p::*;

use crate::cubic::CubicFlow;
use crate::harness::*;

const SEEDS: Range<u64> = 1..4;
/// For the tests whose limits were once missed by one seed in twelve.
const MANY_SEEDS: Range<u64> = 1..13;

/// Node 0 has `link`, and `peer_count` peers in data centres all over the world.
fn connect_star(link: AccessLink, peer_count: usize, seed: u64) -> TestNetwork {
    TestNetwork::connect([link].into_iter().chain(vec![AccessLink::DATA_CENTRE; peer_count]), seed)
}

pub fn start_download(network: &mut TestNetwork, client: usize, server: usize, chunk_bytes: usize) {
    start_requests(network, client, server, chunk_bytes, 16);
}

/// Keeps `request_count` requests in flight, which is at most 16.
fn start_requests(
    network: &mut TestNetwork,
    client: usize,
    server: usize,
    chunk_bytes: usize,
    request_count: usize,
) {
    network.nodes[client].is_downloading = true;
    for index in 0..request_count {
        let request =
            create_request((server * 16 + index) as u64, server, Service::History, chunk_bytes);
        network.send_command(client, ChannelId::History, NetworkCommand::Request(request));
    }
}

#[derive(Debug)]
struct Figures {
    /// Of complete responses.
    mbit_s: f64,
    tcp_mbit_s: f64,
    /// Percentiles of the queueing delay from `TestNetwork::probe_hosts.0` to `.1`.
    median_ms: f64,
    p95_ms: f64,
}

fn measure(network: &mut TestNetwork, label: &str, duration: Duration) -> Figures {
    network.nodes.iter_mut().for_each(|node| node.downloaded_bytes = 0);
    network.tcp_flow.iter_mut().for_each(|flow| flow.delivered_bytes = 0);
    let mut delays = network.measure_queueing_delays(duration);
    delays.sort();
    let convert_bytes = |byte_count: usize| byte_count as f64 / 125_000.0 / duration.as_secs_f64();
    let get_percentile = |percent: usize| delays[delays.len() * percent / 100].as_secs_f64() * 1e3;
    let figures = Figures {
        mbit_s: convert_bytes(network.nodes.iter().map(|node| node.downloaded_bytes).sum()),
        tcp_mbit_s: convert_bytes(network.tcp_flow.as_ref().map_or(0, |flow| flow.delivered_bytes)),
        median_ms: get_percentile(50),
        p95_ms: get_percentile(95),
    };
    println!("{label}: {figures:.2?}");
    figures
}

const BLOCK_INTERVAL: Duration = Duration::from_secs(4);

/// Node 0 sends a new block to each peer, and the network runs for `BLOCK_INTERVAL`.
fn send_block(network: &mut TestNetwork, byte_count: usize) {
    send_block_from(network, 0, byte_count);
}

fn create_block(network: &TestNetwork, byte_count: usize) -> bytes::Bytes {
    let mut body = network.now.as_nanos().to_le_bytes().to_vec();
    body.resize(byte_count, 0);
    body.into()
}

/// Like `send_block`, but all copies enter the transport at once. The relay paces those of a large block.
fn send_burst(network: &mut TestNetwork, byte_count: usize) {
    let frame = Frame::Messages(vec![(Topic::Block, create_block(network, byte_count))]);
    for index in 1..network.nodes.len() {
        network.nodes[0].core.push_frame(get_peer(index), &frame, network.now);
    }
    // A command wakes the node.
    network.send_command(0, ChannelId::Live, NetworkCommand::Subscribe(Topic::Block));
    network.run_for(BLOCK_INTERVAL);
}

fn send_block_from(network: &mut TestNetwork, publisher: usize, byte_count: usize) {
    let body = create_block(network, byte_count);
    let command = NetworkCommand::Publish { topic: Topic::Block, body };
    network.send_command(publisher, ChannelId::Live, command);
    network.run_for(BLOCK_INTERVAL);
}

/// Returns the time until node `index` had the block of the last `send_block`, beyond its path's delay.
fn get_block_delay(network: &TestNetwork, index: usize) -> Duration {
    let mut events = network.nodes[index].events.iter();
    let arrival = events.rfind(|(_, event)| matches!(event, NetworkEvent::Gossip { .. }));
    let published_at = network.now - BLOCK_INTERVAL;
    arrival.unwrap().0 - published_at - network.links.get_topology().get_delay(0, index)
}

/// Returns the time until all peers have a new block, beyond their delays.
fn publish_block(network: &mut TestNetwork, byte_count: usize) -> Duration {
    send_block(network, byte_count);
    (1..network.nodes.len()).map(|index| get_block_delay(network, index)).max().unwrap()
}

fn subscribe_blocks(network: &mut TestNetwork) {
    for index in 0..network.nodes.len() {
        network.send_command(index, ChannelId::Live, NetworkCommand::Subscribe(Topic::Block));
    }
    network.run_for(SECOND);
}

#[test]
fn uploads_fill_any_link_despite_random_loss_and_keep_its_queue_short() {
    for (up_mbit, loss_percent, client_count) in [
        (1.0, 0.25, 4),
        (25.0, 0.0, 8),
        (50.0, 0.0, 1),
        (50.0, 0.5, 1),
        (50.0, 0.5, 8),
        (50.0, 3.0, 4),
        (200.0, 0.0, 4),
    ] {
        for seed in SEEDS {
            let mut network = connect_star(AccessLink::new(100.0, up_mbit, loss_percent), 8, seed);
            for client in 1..=client_count {
                start_download(
                    &mut network,
                    client,
                    0,
                    (up_mbit as usize / client_count).max(1) * 8000,
                );
            }
            network.run_for(4 * SECOND);
            let label = format!("{up_mbit} Mbit/s, {loss_percent}% loss, {client_count} clients");
            let figures = measure(&mut network, &label, 12 * SECOND);
            assert!(figures.mbit_s > 0.88 * up_mbit - 0.03);
            assert!(
                figures.median_ms < 12.0 + 30.0 / up_mbit && figures.p95_ms < 25.0 + 30.0 / up_mbit
            );
        }
    }
}

#[test]
fn downloads_from_fast_peers_fill_the_downlink() {
    for server_count in [1, 8] {
        for seed in SEEDS {
            let mut network = connect_star(AccessLink::HOME, 8, seed);
            network.probe_hosts = (8, 0);
            (1..=server_count)
                .for_each(|server| start_download(&mut network, 0, server, 800_000 / server_count));
            network.run_for(4 * SECOND);
            let figures = measure(&mut network, &format!("{server_count} servers"), 10 * SECOND);
            assert!(figures.mbit_s > 80.0 && figures.median_ms < 25.0);
        }
    }
}

#[test]
fn one_burst_a_slot_finds_the_rate_and_follows_its_changes() {
    for seed in MANY_SEEDS {
        let mut network = connect_star(AccessLink::HOME, 12, seed);
        subscribe_blocks(&mut network);
        for (up_mbit, burst_count) in [(50.0, 1), (25.0, 2), (200.0, 2), (10.0, 2), (50.0, 2)] {
            network.links.set_link(0, AccessLink { up_mbit, ..AccessLink::HOME });
            for _ in 0..burst_count {
                send_burst(&mut network, 60_000);
                network.run_for(8 * SECOND);
            }
            let estimate = network.nodes[0].core.get_uplink_rate().unwrap() / 125_000.0;
            println!("{up_mbit} Mbit/s: estimated {estimate:.1} after {burst_count} bursts");
            assert!((0.85..1.1).contains(&(estimate / up_mbit)));
        }
        network.links.set_link(0, AccessLink::UNIFORM);
        let (duration, bound) =
            (publish_block(&mut network, 60_000), SECOND * 12 * 60_000 / 6_250_000);
        println!("a burst takes {duration:.0?}, and its bytes alone {bound:.0?}");
        assert!(duration < bound * 6 / 5);
    }
}

#[test]
fn rate_is_known_before_the_first_burst() {
    for (up_mbit, seed) in
        [5.0, 25.0, 50.0, 200.0].into_iter().flat_map(|it| SEEDS.map(move |seed| (it, seed)))
    {
        let mut network = connect_star(AccessLink { up_mbit, ..AccessLink::UNIFORM }, 12, seed);
        subscribe_blocks(&mut network);
        network.run_for(2 * SECOND);
        let estimate = network.nodes[0].core.get_uplink_rate().unwrap() / 125_000.0;
        let duration = publish_block(&mut network, 60_000);
        println!("{up_mbit} Mbit/s: estimated {estimate:.1}; the first burst takes {duration:.0?}");
        assert!((0.8..1.05).contains(&(estimate / up_mbit)));
        assert!(duration.as_secs_f64() < 1.3 * 12.0 * 60_000.0 / 125_000.0 / up_mbit);
    }
}

#[test]
fn block_passes_the_history_that_fills_the_uplink() {
    for seed in SEEDS {
        let mut network = connect_star(AccessLink::UNIFORM, 8, seed);
        subscribe_blocks(&mut network);
        let idle_duration = publish_block(&mut network, 4000);
        (1..=8).for_each(|client| start_download(&mut network, client, 0, 500_000));
        network.run_for(2 * SECOND);
        let duration = (0..5).map(|_| publish_block(&mut network, 4000)).max().unwrap();
        println!(
            "a block takes {idle_duration:.1?} on the idle link, and at most {duration:.1?} beside history"
        );
        assert!(duration < idle_duration + Duration::from_millis(20));
    }
}

#[test]
fn history_keeps_its_share_beside_a_higher_class_and_peers_get_equal_parts() {
    let mut network = connect_star(AccessLink::UNIFORM, 6, 1);
    (1..=3).for_each(|client| start_download(&mut network, client, 0, 10_000));
    for (client, id) in (4..=6).flat_map(|client| (0..100).map(move |id| (client, id))) {
        let request = create_request(id, 0, Service::Chain, 500_000);
        network.send_command(client, ChannelId::Live, NetworkCommand::Request(request));
    }
    network.run_for(3 * SECOND);
    assert!(
        (2.0..3.5).contains(&measure(&mut network, "history beside repair", 15 * SECOND).mbit_s)
    );
    let amounts = network.nodes[1..=3].iter().map(|node| node.downloaded_bytes);
    assert!(amounts.clone().min().unwrap() * 5 > amounts.max().unwrap() * 4);
}

#[test]
fn slow_receivers_do_not_lower_the_uplink_rate() {
    for seed in SEEDS {
        let slow_link = AccessLink::new(4.0, 4.0, 0.0);
        let links = [AccessLink::UNIFORM, slow_link, slow_link, slow_link].into_iter();
        let mut network = TestNetwork::connect(links.chain([AccessLink::DATA_CENTRE; 8]), seed);
        subscribe_blocks(&mut network);
        publish_block(&mut network, 20_000);
        (1..=3).for_each(|client| start_download(&mut network, client, 0, 100_000));
        let mut estimates: Vec<_> = (0..100)
            .map(|_| {
                network.run_for(SECOND / 5);
                (network.nodes[0].core.get_uplink_rate().unwrap() / 125_000.0) as u64
            })
            .collect();
        estimates.sort();
        println!(
            "least and fifth-least of 100 estimates: {} and {} Mbit/s",
            estimates[0], estimates[4]
        );
        assert!(estimates[0] >= 22 && estimates[4] >= 44);
    }
}

fn get_estimate_mbit_s(network: &TestNetwork) -> Option<f64> {
    Some(network.nodes[0].core.get_uplink_rate()? / 125_000.0)
}

#[test]
fn lossy_or_slow_majority_of_peers_does_not_throttle_the_others() {
    const HEALTHY_COUNT: usize = 2;
    for (is_lossy, is_measured) in [(true, true), (true, false), (false, true)] {
        for seed in SEEDS {
            let links = [AccessLink::UNIFORM].into_iter().chain([AccessLink::DATA_CENTRE; 26]);
            let mut network = TestNetwork::new(Topology::new_worldwide(links, seed), create_config);
            network.run_for(if is_measured { 5 * SECOND } else { SECOND * 9 / 10 });
            assert_eq!(get_estimate_mbit_s(&network).is_some(), is_measured);
            if is_lossy {
                network.is_lost =
                    Box::new(|_, host, bytes| host > HEALTHY_COUNT && bytes.len() > 100);
            } else {
                let link = AccessLink { queue_ms: 500, ..AccessLink::new(0.1, 10.0, 0.0) };
                (HEALTHY_COUNT + 1..=26).for_each(|host| network.links.set_link(host, link));
            }
            subscribe_blocks(&mut network);
            for _ in 0..10 {
                send_block(&mut network, 20_000);
                let estimate = get_estimate_mbit_s(&network);
                let delay =
                    (1..=HEALTHY_COUNT).map(|it| get_block_delay(&network, it)).max().unwrap();
                let label = format!("{is_lossy} {is_measured} {seed}: {estimate:?}, {delay:?}");
                assert!(estimate.is_none_or(|it| it > 20.0) && delay < SECOND / 2, "{label}");
            }
        }
    }
}

#[test]
fn path_that_drops_large_packets_does_not_lower_the_rate() {
    for seed in SEEDS {
        let mut network = connect_star(AccessLink::UNIFORM, 8, seed);
        subscribe_blocks(&mut network);
        publish_block(&mut network, 20_000);
        network.is_lost = Box::new(|_, _, bytes| bytes.len() > 1200);
        (0..4).for_each(|_| send_block(&mut network, 20_000));
        let estimate = get_estimate_mbit_s(&network).unwrap();
        assert!((42.0..55.0).contains(&estimate), "{estimate}");
    }
}

#[test]
fn block_passes_history_after_the_link_has_slowed_down() {
    check_block_after_wrong_estimate(false, 1..5);
}

#[test]
fn block_passes_history_after_the_peers_have_connected_behind_a_queue() {
    check_block_after_wrong_estimate(true, 1..33);
}

/// The link slows down during the transfers, or else another flow ends that had filled its queue.
fn check_block_after_wrong_estimate(has_other_flow: bool, seeds: Range<u64>) {
    for seed in seeds {
        let link = AccessLink { queue_ms: 300, ..AccessLink::UNIFORM };
        let first_link = if has_other_flow { link } else { AccessLink { up_mbit: 400.0, ..link } };
        let links = [first_link].into_iter().chain([AccessLink::DATA_CENTRE; 8]);
        let create_idle = |index| CoreConfig { boot_nodes: Vec::new(), ..create_config(index) };
        let mut network = TestNetwork::new(Topology::new_worldwide(links, seed), create_idle);
        network.tcp_flow = has_other_flow.then(|| CubicFlow::new(0, 1));
        network.run_for(20 * SECOND);
        (1..=8).for_each(|index| network.restart_node(index, create_config(index)));
        network.run_for(4 * SECOND);
        subscribe_blocks(&mut network);
        (1..=8).for_each(|client| start_download(&mut network, client, 0, 500_000));
        network.run_for(2 * SECOND);
        network.tcp_flow = None;
        network.links.set_link(0, link);
        network.run_for(15 * SECOND);
        let duration = (0..3).map(|_| publish_block(&mut network, 4000)).max().unwrap();
        assert!(
            duration < Duration::from_millis(25),
            "a block waits behind history for {duration:?}"
        );
    }
}

#[test]
fn block_passes_history_to_an_only_peer_after_the_link_has_slowed_down() {
    check_block_to_only_peer(100_000, 16);
    check_block_to_only_peer(1_000_000, 2);
}

fn check_block_to_only_peer(chunk_bytes: usize, request_count: usize) {
    for seed in SEEDS {
        let mut network = connect_star(AccessLink::new(400.0, 400.0, 0.0), 1, seed);
        subscribe_blocks(&mut network);
        (0..2).for_each(|_| send_block(&mut network, 100_000));
        network.links.set_link(0, AccessLink { queue_ms: 400, ..AccessLink::new(400.0, 5.0, 0.0) });
        start_requests(&mut network, 1, 0, chunk_bytes, request_count);
        network.run_for(15 * SECOND);
        let duration = (0..3).map(|_| publish_block(&mut network, 1000)).max().unwrap();
        assert!(
            duration < Duration::from_millis(25),
            "a block waits behind history for {duration:?}"
        );
    }
}

#[test]
fn link_is_shared_with_a_tcp_flow() {
    std::thread::scope(|scope| {
        MANY_SEEDS.for_each(|seed| _ = scope.spawn(move || check_tcp_share(seed)));
    });
}

fn check_tcp_share(seed: u64) {
    for (is_upload, peer_count, queue_ms, is_tcp_first) in [
        (true, 1, 50, true),
        (true, 1, 50, false),
        (true, 4, 50, true),
        (true, 4, 50, false),
        (true, 4, 300, true),
        (true, 4, 300, false),
        (false, 1, 50, true),
        (false, 4, 50, false),
    ] {
        let link = AccessLink { queue_ms, ..AccessLink::new(25.0, 25.0, 0.0) };
        let links = [link].into_iter().chain([AccessLink::DATA_CENTRE; 6]);
        let topology = Topology::new_regional(links, Region::Europe, seed);
        let mut network = TestNetwork::new(topology, create_config).wait_for_connections();
        let orient = |peer| if is_upload { (0, peer) } else { (peer, 0) };
        network.probe_hosts = orient(6);
        for is_tcp in [is_tcp_first, !is_tcp_first] {
            match is_tcp {
                true => network.tcp_flow = Some(CubicFlow::new(orient(1).0, orient(1).1)),
                false => (1..=peer_count).map(orient).for_each(|(server, client)| {
                    start_download(&mut network, client, server, 100_000);
                }),
            }
            network.run_for(10 * SECOND);
        }
        let label = format!(
            "upload {is_upload}, {peer_count} peers, {queue_ms} ms, TCP first {is_tcp_first}"
        );
        let Figures { mbit_s, tcp_mbit_s, .. } = measure(&mut network, &label, 40 * SECOND);
        assert!(mbit_s.min(tcp_mbit_s) > 0.4 * mbit_s.max(tcp_mbit_s), "seed {seed}");
        assert!(mbit_s + tcp_mbit_s > 22.0);
    }
}

#[test]
fn limits_cap_the_history_channel_only() {
    for (upload_mbit_s, download_mbit_s) in [(Some(8.0), None), (None, Some(8.0))] {
        let topology = Topology::new_regional([AccessLink::HOME; 2], Region::Europe, 1);
        let create = |index| CoreConfig { upload_mbit_s, download_mbit_s, ..create_config(index) };
        let mut network = TestNetwork::new(topology, create).wait_for_connections();
        start_download(&mut network, 1, 0, 50_000);
        network.run_for(2 * SECOND);
        assert!(
            (7.6..8.3).contains(&measure(&mut network, "limit of 8 Mbit/s", 30 * SECOND).mbit_s)
        );
        let request = create_request(99, 0, Service::Chain, 4_000_000);
        let (result, duration) = network.run_request(1, ChannelId::Live, request);
        assert!(result.is_ok() && duration < 2 * SECOND);
    }
}

#[test]
fn upload_limit_does_not_delay_a_long_catch_up() {
    let topology = Topology::new_regional([AccessLink::HOME; 2], Region::Europe, 1);
    let create = |index| CoreConfig { upload_mbit_s: Some(4.0), ..create_config(index) };
    let mut network = TestNetwork::new(topology, create).wait_for_connections();
    for id in 1..=3 {
        let request = create_request(id, 0, Service::FinalizedBlocks, 2_000_000);
        let (_, duration) = network.run_request(1, ChannelId::History, request);
        assert!(duration < 3 * SECOND, "the upload limit delayed the finalized blocks");
    }
}

#[test]
fn checkpoints_and_old_finalized_blocks_wait_for_the_upload_limit() {
    let topology = Topology::new_regional([AccessLink::HOME; 2], Region::Europe, 1);
    let create = |index| CoreConfig { upload_mbit_s: Some(4.0), ..create_config(index) };
    let mut network = TestNetwork::new(topology, create).wait_for_connections();
    for (id, service, is_capped) in [
        (1, Service::Checkpoint, true),
        (2, Service::FinalizedBlocks, false),
        (3, Service::FinalizedBlocks, true),
    ] {
        network.nodes[0].limits_responses = id == 3;
        let request = create_request(id, 0, service, 2_000_000);
        let (result, duration) = network.run_request(1, ChannelId::History, request);
        assert!(result.is_ok());
        assert_eq!(duration > 3 * SECOND, is_capped, "request {id} took {duration:?}");
    }
}

#[test]
fn blocks_that_a_peer_missed_in_a_partition_bypass_the_upload_limit() {
    // The server publishes the blocks without any peer, or receives them from node 2.
    for (node_count, publisher) in [(2, 0), (3, 2)] {
        let topology =
            Topology::new_regional(vec![AccessLink::HOME; node_count], Region::Europe, 1);
        let create = |index| CoreConfig { upload_mbit_s: Some(4.0), ..create_config(index) };
        let mut network = TestNetwork::new(topology, create).wait_for_connections();
        subscribe_blocks(&mut network);
        (0..40).for_each(|_| send_block_from(&mut network, publisher, 100_000));
        network.links.set_partition(|source, destination| source == 1 || destination == 1);
        (0..100).for_each(|_| send_block_from(&mut network, publisher, 100_000));
        network.links.heal_partition();
        network.run_for(SLOT_DURATION);
        for id in 1..=8 {
            let request = create_request(id, 0, Service::FinalizedBlocks, 2_000_000);
            let (result, duration) = network.run_request(1, ChannelId::History, request);
            assert_eq!(result, Ok(2_000_000));
            assert!(duration < 3 * SECOND, "request {id} took {duration:?}");
        }
    }
}

/// Returns the time in which the estimate reaches 100 Mbit/s, after a busy uplink has recovered from
/// 1 Mbit/s and `lost_count` of six peers have been cut off.
fn measure_recovery_time(lost_count: usize) -> Duration {
    let links = [AccessLink::new(1000.0, 1.0, 0.0)].into_iter().chain([AccessLink::DATA_CENTRE; 6]);
    let topology = Topology::new_regional(links, Region::Europe, 1);
    let mut network = TestNetwork::new(topology, create_config).wait_for_connections();
    subscribe_blocks(&mut network);
    (1..=6).for_each(|client| start_download(&mut network, client, 0, 400_000));
    network.run_for(20 * SECOND);
    let get_mbit_s =
        |network: &TestNetwork| network.nodes[0].core.get_uplink_rate().unwrap() / 125e3;
    assert!(get_mbit_s(&network) < 3.0);
    network.links.set_link(0, AccessLink::DATA_CENTRE);
    network
        .links
        .set_partition(move |source, destination| source.max(destination) > 6 - lost_count);
    let started_at = network.now;
    while get_mbit_s(&network) < 100.0 && network.now < started_at + 60 * SECOND {
        let body = network.now.as_nanos().to_le_bytes().repeat(50).into();
        network.send_command(
            0,
            ChannelId::Live,
            NetworkCommand::Publish { topic: Topic::Block, body },
        );
        network.run_for(SECOND / 5);
    }
    network.now - started_at
}

/// With one request in flight, the link is idle for a round trip after each response.
#[test]
fn block_passes_history_to_an_only_peer_with_pauses_between_responses() {
    check_block_to_only_peer(1_000_000, 1);
}

#[test]
fn lost_peers_do_not_delay_the_recovery_of_the_estimate() {
    let [usual_time, time] = [0, 4].map(measure_recovery_time);
    println!("recovery: {usual_time:?}, and {time:?} with lost peers");
    assert!(
        time <= usual_time + 2 * SECOND,
        "lost peers delayed the recovery from {usual_time:?} to {time:?}"
    );
}
