use cassowary_network::{Direction, Network, NetworkOptions, PeerAddress, StartError};
use cassowary_types::Root;
use cassowary_types::p2p::*;

use crate::harness::*;

#[tokio::test]
async fn nodes_find_each_other_through_a_full_boot_node() {
    let boot = TestNode::start(NetworkOptions {
        target_peer_count: 1,
        max_peer_count: 1,
        ..create_options(1, &[])
    });
    let address: PeerAddress = format!("localhost:{}", boot.get_address().port).parse().unwrap();
    let start_node = |seed| {
        TestNode::start(NetworkOptions {
            boot_nodes: vec![address.clone()],
            ..create_options(seed, &[])
        })
    };
    let nodes: Vec<_> = (2..10).map(start_node).collect();
    let is_connected_to_all = |node: &TestNode| {
        nodes.iter().all(|other| other.peer == node.peer || node.is_connected(other.peer))
    };
    wait_until(|| nodes.iter().all(is_connected_to_all)).await;
}

#[tokio::test]
async fn peer_table_shows_address_and_direction() {
    let (first, second) = start_pair().await;
    for (node, other, direction) in
        [(&first, &second, Direction::Inbound), (&second, &first, Direction::Outbound)]
    {
        let entry = node.network.get_peer_table().peers.pop().unwrap();
        assert_eq!((entry.peer, entry.direction), (other.peer, direction));
        assert_eq!(entry.address.port(), other.get_address().port);
    }
}

#[tokio::test]
async fn other_networks_and_wrong_identities_are_refused() {
    let mut boot = TestNode::start(create_options(1, &[]));
    let foreign =
        TestNode::start(NetworkOptions { genesis_root: Root::ZERO, ..create_options(2, &[&boot]) });
    let wrong_address = PeerAddress { peer: Some(foreign.peer), ..boot.get_address() };
    let misconfigured = TestNode::start(NetworkOptions {
        boot_nodes: vec![wrong_address],
        ..create_options(3, &[])
    });
    tokio::time::sleep(SLOT_DURATION * 2).await;
    let member = TestNode::start(create_options(4, &[&boot]));
    let first_event = boot.live.events.recv().await;
    assert!(matches!(first_event, Some(NetworkEvent::PeerConnected(peer)) if peer == member.peer));
    assert!(!boot.is_connected(foreign.peer) && !boot.is_connected(misconfigured.peer));
}

#[tokio::test]
async fn invalid_options_are_reported() {
    let node = TestNode::start(create_options(1, &[]));
    let start = |options| Network::start(options).err();
    let options = create_options(2, &[]);
    let bound = NetworkOptions { listen_address: Some(node.get_address()), ..options.clone() };
    assert!(matches!(start(bound), Some(StartError::Listen { .. })));
    let rate = NetworkOptions { upload_mbit_s: Some(f64::NAN), ..options.clone() };
    assert!(matches!(start(rate), Some(StartError::Rate { name: "upload_mbit_s", .. })));
    let count = NetworkOptions { max_peer_count: 1, ..options };
    assert!(matches!(start(count), Some(StartError::PeerCount { max: 1, .. })));
}

#[tokio::test]
async fn restarted_boot_node_is_redialled() {
    let (first, mut second) = start_pair().await;
    let (peer, listen_address) = (first.peer, Some(first.get_address()));
    drop(first);
    second.wait_for_disconnection(peer).await;
    let mut first = TestNode::start(NetworkOptions { listen_address, ..create_options(1, &[]) });
    second.wait_for_connection(peer).await;
    check_round_trip(&mut second, &mut first).await;
}

#[tokio::test]
async fn new_connection_replaces_a_half_dead_one_and_carries_gossip() {
    let options = NetworkOptions { slot_duration: TEST_TIMEOUT * 2, ..create_options(1, &[]) };
    let mut boot = TestNode::start(options);
    send_command(&boot.live, NetworkCommand::Subscribe(Topic::Block)).await;
    let mut old = TestNode::start(NetworkOptions {
        slot_duration: TEST_TIMEOUT * 2,
        ..create_options(2, &[&boot])
    });
    boot.wait_for_connection(old.peer).await;
    old.wait_for_connection(boot.peer).await;
    // The old process keeps its socket open and sends nothing, like a machine without power.
    old.block_peer(boot.peer, BOTH_DIRECTIONS);
    let new = TestNode::start(create_options(2, &[&boot]));
    boot.wait_for_disconnection(old.peer).await;
    boot.wait_for_connection(new.peer).await;
    send_command(&new.live, NetworkCommand::Publish { topic: Topic::Block, body: "block".into() })
        .await;
    wait_for_event(&mut boot.live, |event| {
        matches!(event, NetworkEvent::Gossip { body, .. } if body == "block").then_some(())
    })
    .await;
}

async fn check_partition_heals(directions: &'static [Direction]) {
    let (mut first, mut second) = start_pair().await;
    first.block_peer(second.peer, directions);
    first.wait_for_disconnection(second.peer).await;
    second.wait_for_disconnection(first.peer).await;
    tokio::time::sleep(SLOT_DURATION * 2).await;
    assert!(!first.is_connected(second.peer) && !second.is_connected(first.peer));
    first.unblock_peers();
    // Both sides redial, so the first connection may be replaced by the other one.
    send_command(&second.live, NetworkCommand::Subscribe(Topic::Block)).await;
    let publish_repeatedly = async {
        loop {
            send_command(
                &first.live,
                NetworkCommand::Publish { topic: Topic::Block, body: "block".into() },
            )
            .await;
            tokio::time::sleep(SLOT_DURATION).await;
        }
    };
    tokio::select! {
        () = publish_repeatedly => {}
        () = wait_for_event(&mut second.live, |event| matches!(event, NetworkEvent::Gossip { .. }).then_some(())) => {}
    }
}

#[tokio::test]
async fn partitions_are_detected_and_heal() {
    tokio::join!(
        check_partition_heals(BOTH_DIRECTIONS),
        check_partition_heals(&[Direction::Inbound]),
        check_partition_heals(&[Direction::Outbound]),
    );
}

#[tokio::test]
async fn nodes_dial_any_local_address_whatever_they_listen_on() {
    let mut cases =
        vec![("0.0.0.0:0", "127.0.0.2", "127.0.0.1:0"), ("0.0.0.0:0", "0.0.0.0", "0.0.0.0:0")];
    if std::net::UdpSocket::bind("[::1]:0").is_ok() {
        cases.extend([
            ("[::]:0", "127.0.0.2", "[::1]:0"),
            ("[::]:0", "::1", "127.0.0.1:0"),
            ("127.0.0.1:0", "127.0.0.1", "[::]:0"),
        ]);
    }
    for (server_address, host, client_address) in cases {
        let listen_address = server_address.parse().ok();
        let mut server =
            TestNode::start(NetworkOptions { listen_address, ..create_options(1, &[]) });
        let mut client = TestNode::start(NetworkOptions {
            listen_address: client_address.parse().ok(),
            boot_nodes: vec![PeerAddress { host: host.into(), ..server.get_address() }],
            ..create_options(2, &[])
        });
        client.wait_for_connection(server.peer).await;
        check_round_trip(&mut client, &mut server).await;
    }
}

#[tokio::test]
async fn history_search_finds_a_holder_beyond_the_target_peer_count() {
    let small = |seed, boot_nodes: &[&TestNode]| NetworkOptions {
        target_peer_count: 1,
        ..create_options(seed, boot_nodes)
    };
    let boot = TestNode::start(small(1, &[]));
    let holder = TestNode::start(small(2, &[&boot]));
    send_command(&holder.history, NetworkCommand::AdvertiseHistory(AdvertisedHistory::Complete))
        .await;
    wait_until(|| {
        boot.network
            .get_peer_table()
            .peers
            .iter()
            .any(|entry| entry.history == AdvertisedHistory::Complete)
    })
    .await;
    let mut joiner = TestNode::start(NetworkOptions { listen_address: None, ..small(3, &[&boot]) });
    joiner.wait_for_connection(boot.peer).await;
    assert!(!joiner.is_connected(holder.peer));
    send_command(&joiner.history, NetworkCommand::FindHistoryPeers).await;
    joiner.wait_for_connection(holder.peer).await;
    send_command(
        &joiner.history,
        NetworkCommand::ProtectPeer { peer: holder.peer, is_protected: true },
    )
    .await;
    wait_until(|| joiner.network.get_peer_table().peers.iter().any(|entry| entry.is_protected))
        .await;
}
