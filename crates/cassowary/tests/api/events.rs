//! The event topics of the Beacon API beside `head_v2`, `block` and `execution_payload`.

use cassowary_api::NodeEvent;
use cassowary_api::client::Event;
use cassowary_api::schema::EventTopic::*;
use cassowary_types::Encode;
use cassowary_types::p2p::Topic;
use serde_json::json;

use crate::fixture::{TestNode, create_chain_builder};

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
