use std::time::Duration;

use bytes::Bytes;
use cassowary_network::limits::*;
use cassowary_network::{Direction, NetworkOptions};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::p2p::*;

use crate::harness::*;

async fn publish_message(node: &TestNode, topic: Topic, body: &Bytes) {
    send_command(&node.live, NetworkCommand::Publish { topic, body: body.clone() }).await;
}

/// Returns the next gossip message and gives it `verdict`. Payload headers are accepted on the way.
async fn receive_gossip(node: &mut TestNode, verdict: Verdict) -> (PeerId, Topic, Bytes) {
    loop {
        let (id, message) = wait_for_event(&mut node.live, |event| match event {
            NetworkEvent::Gossip { id, peer, topic, body } => Some((id, (peer, topic, body))),
            _ => None,
        })
        .await;
        let is_header = message.1 == Topic::PayloadHeader;
        let verdict = if is_header { Verdict::Accept } else { verdict };
        send_command(&node.live, NetworkCommand::ReportVerdict { id, verdict }).await;
        if !is_header {
            return message;
        }
    }
}

/// Returns three nodes in a line, whose ends accept no connection and so cannot meet.
async fn start_line(topic: Topic) -> [TestNode; 3] {
    start_line_with(topic, SLOT_DURATION).await
}

async fn start_line_with(topic: Topic, slot_duration: Duration) -> [TestNode; 3] {
    let create_options = |seed, boot_nodes: &[&TestNode]| NetworkOptions {
        slot_duration,
        ..create_options(seed, boot_nodes)
    };
    let middle = TestNode::start(create_options(1, &[]));
    let start_end = |seed| {
        TestNode::start(NetworkOptions { listen_address: None, ..create_options(seed, &[&middle]) })
    };
    let mut nodes = [start_end(2), start_end(3), middle];
    nodes.swap(1, 2);
    for node in &nodes {
        for topic in [topic, Topic::SyncVote] {
            send_command(&node.live, NetworkCommand::Subscribe(topic)).await;
        }
    }
    // A message from the last node proves that the middle one knows its subscription.
    publish_message(&nodes[2], Topic::SyncVote, &"ready".into()).await;
    receive_gossip(&mut nodes[1], Verdict::Ignore).await;
    wait_until(|| nodes[1].is_connected(nodes[0].peer)).await;
    nodes
}

#[tokio::test]
async fn message_published_without_peers_is_delivered_later() {
    let first = TestNode::start(create_options(1, &[]));
    publish_message(&first, Topic::SubnetVote(63), &"vote".into()).await;
    let mut second = TestNode::start(create_options(2, &[&first]));
    second.wait_for_connection(first.peer).await;
    send_command(&second.live, NetworkCommand::Subscribe(Topic::SubnetVote(63))).await;
    let expected = (first.peer, Topic::SubnetVote(63), "vote".into());
    assert_eq!(receive_gossip(&mut second, Verdict::Accept).await, expected);
}

#[tokio::test]
async fn only_accepted_messages_are_forwarded() {
    let [first, mut middle, mut last] = start_line(Topic::Block).await;
    for (body, verdict) in [("ignored", Verdict::Ignore), ("accepted", Verdict::Accept)] {
        publish_message(&first, Topic::Block, &body.into()).await;
        assert_eq!(receive_gossip(&mut middle, verdict).await.2, body);
    }
    let expected = (middle.peer, Topic::Block, "accepted".into());
    assert_eq!(receive_gossip(&mut last, Verdict::Accept).await, expected);
}

#[tokio::test]
async fn ignored_message_can_be_published() {
    let [first, mut middle, mut last] = start_line(Topic::Aggregate).await;
    publish_message(&first, Topic::Aggregate, &"early".into()).await;
    let (_, _, body) = receive_gossip(&mut middle, Verdict::Ignore).await;
    publish_message(&middle, Topic::Aggregate, &body).await;
    assert_eq!(receive_gossip(&mut last, Verdict::Accept).await.2, "early");
}

#[tokio::test]
async fn largest_messages_are_relayed_and_larger_ones_are_not_sent() {
    for topic in [Topic::Payload, Topic::Block, Topic::Bid] {
        let [first, mut middle, mut last] = start_line(topic).await;
        let length = topic.get_max_message_bytes();
        let bodies = [0, 1].map(|shortfall| match topic {
            Topic::Payload => create_envelope(0, MAX_PAYLOAD_BYTES - shortfall),
            _ => create_body(length - shortfall),
        });
        publish_message(&first, topic, &create_body(length + 1)).await;
        for body in &bodies {
            publish_message(&first, topic, body).await;
        }
        for node in [&mut middle, &mut last] {
            let mut received = Vec::new();
            for _ in &bodies {
                received.push(receive_gossip(node, Verdict::Accept).await.2);
            }
            assert!(bodies.iter().all(|body| received.contains(body)));
        }
    }
}

#[tokio::test]
async fn burst_arrives_completely_at_a_consumer_that_reads_late() {
    let [first, mut middle, mut last] = start_line(Topic::PtcVote).await;
    let message_count = 3000;
    for index in 0..message_count {
        publish_message(&first, Topic::PtcVote, &index.to_string().into()).await;
    }
    for node in [&mut middle, &mut last] {
        let mut bodies = std::collections::HashSet::new();
        while bodies.len() < message_count {
            assert!(bodies.insert(receive_gossip(node, Verdict::Accept).await.2.to_vec()));
        }
    }
}

#[tokio::test]
async fn rejected_message_bans_its_sender_only() {
    let [first, mut middle, last] = start_line(Topic::Block).await;
    publish_message(&first, Topic::Block, &"forged".into()).await;
    receive_gossip(&mut middle, Verdict::Reject).await;
    middle.wait_for_disconnection(first.peer).await;
    // Another identity from the same IP address is admitted, while the banned one keeps dialling.
    let other = TestNode::start(create_options(9, &[&middle]));
    middle.wait_for_connection(other.peer).await;
    let bans = middle.network.get_peer_table().bans;
    let bans: Vec<_> = bans.iter().map(|ban| (ban.peer, ban.reason.as_str())).collect();
    assert_eq!(bans, [(first.peer, "invalid gossip message on topic Block")]);
    assert!(!middle.is_connected(first.peer) && middle.is_connected(last.peer));
}

#[tokio::test]
async fn first_peer_receives_the_newest_waiting_payloads() {
    let first = TestNode::start(create_options(1, &[]));
    let payload_count = 4 * MAX_UNPUBLISHED_PAYLOADS;
    let payloads: Vec<_> = (0..payload_count).map(|slot| create_envelope(slot as u64, 1)).collect();
    for payload in &payloads {
        publish_message(&first, Topic::Payload, payload).await;
    }
    let mut second = TestNode::start(create_options(2, &[&first]));
    send_command(&second.live, NetworkCommand::Subscribe(Topic::Payload)).await;
    for expected in &payloads[payload_count - MAX_UNPUBLISHED_PAYLOADS..] {
        assert_eq!(receive_gossip(&mut second, Verdict::Accept).await.2, expected);
    }
}

/// It gives the longest timeouts, so that they do not cause an expected disconnection.
const LONG_SLOT_DURATION: Duration = Duration::from_secs(40);

#[tokio::test]
async fn peer_that_stops_reading_is_disconnected_and_delays_no_other() {
    let [first, middle, mut last] = start_line_with(Topic::Block, LONG_SLOT_DURATION).await;
    middle.block_peer(first.peer, &[Direction::Outbound]);
    let length = Topic::Block.get_max_message_bytes();
    for index in 0..2 * MAX_QUEUED_BYTES_PER_PEER / length {
        publish_message(&middle, Topic::Block, &create_body(length - index)).await;
        assert_eq!(receive_gossip(&mut last, Verdict::Accept).await.2.len(), length - index);
    }
    assert!(!middle.is_connected(first.peer) && middle.is_connected(last.peer));
}

#[tokio::test]
async fn flooding_peer_is_disconnected_while_the_consumer_is_stopped() {
    let [first, mut middle, last] = start_line_with(Topic::Bid, LONG_SLOT_DURATION).await;
    let flood = async {
        for index in 0u64.. {
            publish_message(&first, Topic::Bid, &index.to_string().into()).await;
            tokio::task::consume_budget().await;
        }
    };
    tokio::select! {
        () = flood => {}
        () = wait_until(|| !middle.is_connected(first.peer)) => {}
    }
    publish_message(&last, Topic::Bid, &"honest".into()).await;
    let mut flood_count = 0;
    while receive_gossip(&mut middle, Verdict::Ignore).await.0 != last.peer {
        flood_count += 1;
    }
    assert!((1..=MAX_UNVALIDATED_MESSAGES / 2).contains(&flood_count), "{flood_count} messages");
}

#[tokio::test]
async fn relay_resumes_after_a_partition() {
    let [first, mut middle, mut last] = start_line(Topic::Payload).await;
    middle.block_peer(last.peer, BOTH_DIRECTIONS);
    middle.wait_for_disconnection(last.peer).await;
    last.wait_for_disconnection(middle.peer).await;
    middle.unblock_peers();
    middle.wait_for_connection(last.peer).await;
    // A vote from the last node proves that the middle one knows its subscriptions again.
    publish_message(&last, Topic::SyncVote, &"ready again".into()).await;
    receive_gossip(&mut middle, Verdict::Ignore).await;
    let envelope = create_envelope(1, 100_000);
    publish_message(&first, Topic::Payload, &envelope).await;
    for node in [&mut middle, &mut last] {
        assert!(receive_gossip(node, Verdict::Accept).await.2 == envelope);
    }
}
