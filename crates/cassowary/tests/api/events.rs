//! The event topics of the Beacon API beside `head_v2`, `block` and `execution_payload`.

use cassowary_api::NodeEvent;
use cassowary_api::client::Event;
use cassowary_api::schema::EventTopic::*;
use cassowary_protocol::ChainEvent;
use cassowary_types::Encode;
use cassowary_types::p2p::Topic;
use serde_json::json;
use tokio::time::timeout;

use crate::fixture::{TEST_TIMEOUT, TestNode, create_chain_builder};

#[tokio::test]
async fn each_topic_reports_a_block_once() {
    let mut builder = create_chain_builder(1);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let topics = [
        BlockGossip,
        Head,
        ExecutionPayloadGossip,
        ExecutionPayloadAvailable,
        ExecutionPayloadBid,
        VoluntaryExit,
    ];
    let mut events = node.client.subscribe(&topics).await.unwrap();
    let built = node.extend_chain(&mut builder, [1]).remove(0);
    node.chain.add_ptc_vote(&builder.build_payload_attestation(true, 0..512));
    node.publish_head();
    let bid = built.block.message.body.signed_execution_payload_bid;
    node.send_event(NodeEvent::Gossip(Topic::Bid, bid.as_ssz_bytes().into()));
    for (expected_topic, field, expected) in [
        (BlockGossip, "block", json!(built.root)),
        (Head, "state", json!(built.header.state_root)),
        (ExecutionPayloadGossip, "block_hash", json!(bid.message.payload_hash)),
        (ExecutionPayloadAvailable, "block_root", json!(built.root)),
        (ExecutionPayloadBid, "data", json!(bid)),
    ] {
        let Some(Event::Other(topic, data)) = events.read_event().await.unwrap() else {
            panic!("expected an event of {expected_topic}")
        };
        assert_eq!((topic, &data[field]), (expected_topic, &expected));
    }
}

#[tokio::test]
async fn stream_ends_when_the_node_stops_being_current() {
    let mut builder = create_chain_builder(3);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let mut events = node.client.subscribe(&[Block]).await.unwrap();
    for (slot, is_synced) in [(1, true), (2, false), (3, true)] {
        node.is_synced = is_synced;
        node.extend_chain(&mut builder, [slot]);
    }
    let event = events.read_event().await.unwrap();
    assert!(matches!(event, Some(Event::Block(event)) if event.slot == 1));
    let event = events.read_event().await.unwrap();
    assert!(event.is_none(), "{event:?}");
}

#[tokio::test]
async fn stream_ends_when_an_event_outlives_its_snapshot_or_its_block() {
    let builder = create_chain_builder(0);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    for (root, is_expired) in [(Default::default(), false), (node.config.genesis_block_root, true)]
    {
        let mut events = node.client.subscribe(&[Block]).await.unwrap();
        if is_expired {
            node.expire_snapshot();
        }
        node.send_event(NodeEvent::Chain(ChainEvent::Block { root, slot: 0 }.into()));
        assert!(timeout(TEST_TIMEOUT, events.read_event()).await.unwrap().unwrap().is_none());
    }
}

#[tokio::test]
async fn optimistic_update_of_an_older_branch_is_no_event() {
    let mut builder = create_chain_builder(10);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let mut events = node.client.subscribe(&[LightClientOptimisticUpdate]).await.unwrap();
    node.extend_chain(&mut builder, 1..=2);
    let old_update = node.chain.get_snapshot().optimistic_update.clone().unwrap();
    node.extend_chain(&mut builder, [3]);
    node.send_event(NodeEvent::Chain(ChainEvent::OptimisticUpdate(old_update).into()));
    node.extend_chain(&mut builder, [4]);
    let mut slots = Vec::new();
    while slots.last() != Some(&3)
        && let Some(Event::OptimisticUpdate(update)) = events.read_event().await.unwrap()
    {
        slots.push(update.attested_header.beacon.slot);
    }
    assert!(slots.ends_with(&[1, 2, 3]) && slots.is_sorted(), "{slots:?}");
}
