//! Health, the syncing route, the status and the metrics agree on the node's state.

use cassowary_api::schema::NodeState;
use cassowary_protocol::duties::{NotSigningReason, SigningStatus};
use cassowary_protocol::{Readiness, WaitReason};

use crate::fixture::{TestNode, create_chain_builder};

async fn read_metrics(node: &TestNode) -> String {
    String::from_utf8(node.client.get_bytes("/metrics").await.unwrap()).unwrap()
}

async fn assert_state(node: &TestNode, expected: NodeState) {
    let is_healthy = expected == NodeState::Synced;
    assert_eq!(node.client.get_status().await.unwrap().readiness.state, expected);
    let health = node.client.get_bytes("/eth/v1/node/health?syncing_status=503").await;
    assert_eq!(health.is_ok(), is_healthy);
    assert_eq!(node.get_json("/eth/v1/node/syncing").await["data"]["is_syncing"], !is_healthy);
    let metrics = read_metrics(node).await;
    assert!(metrics.contains(&format!("cassowary_synced {}\n", u8::from(is_healthy))), "{metrics}");
    assert!(metrics.contains(&format!("cassowary_node_state{{state=\"{expected}\"}} 1\n")));
}

#[tokio::test]
async fn node_without_peers_is_healthy_only_while_it_settles_slots_alone() {
    let mut builder = create_chain_builder(100);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), false).await;
    assert_state(&node, NodeState::CatchingUp).await;
    assert_eq!(node.client.get_status().await.unwrap().readiness.wait_reason.unwrap(), "chain");
    node.is_synced = true;
    node.extend_chain(&mut builder, 1..=10);
    assert_state(&node, NodeState::Isolated).await;
    let syncing = node.get_json("/eth/v1/node/syncing").await;
    assert!(syncing["data"]["sync_distance"].as_str().unwrap().parse::<u64>().unwrap() >= 89);
    node.extend_chain(&mut builder, (20..=400).step_by(20));
    assert_state(&node, NodeState::Synced).await;
    node.expire_snapshot();
    assert_state(&node, NodeState::Stalled).await;
    assert!(!read_metrics(&node).await.contains("cassowary_finalized_epoch"));
}

#[tokio::test]
async fn validators_that_are_not_signing_are_reported_with_their_reason() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let reason = Some(NotSigningReason::Exited);
    node.edit_status(|status| {
        status.signing = SigningStatus { validator_count: 5, not_signing_count: 2, reason };
    });
    let validators = node.client.get_status().await.unwrap().validators;
    assert_eq!((validators.count, validators.not_signing_count), (5, 2));
    assert!(validators.description.unwrap().contains("exited"));
    let metrics = read_metrics(&node).await;
    assert!(metrics.contains("cassowary_local_validators_not_signing{reason=\"exited\"} 2\n"));
}

#[tokio::test]
async fn validators_of_a_stalled_head_thread_are_not_signing() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.edit_status(|status| status.signing.validator_count = 5);
    node.expire_snapshot();
    let validators = node.client.get_status().await.unwrap().validators;
    assert_eq!(
        (validators.not_signing_count, validators.reason.unwrap().as_str()),
        (5, "node_not_current")
    );
}

#[tokio::test]
async fn validators_that_sign_beside_a_stalled_disk_are_reported_as_signing() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.edit_status(|status| {
        (status.signing.validator_count, status.expiry_time) = (5, Default::default())
    });
    let status = node.client.get_status().await.unwrap();
    assert_eq!((status.synced, status.validators.not_signing_count), (false, 0));
}

#[tokio::test]
async fn validators_of_a_synced_node_with_a_stalled_keys_disk_are_not_signing() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.edit_status(|status| {
        (status.signing.validator_count, status.signing_expiry_time) = (5, Default::default())
    });
    let status = node.client.get_status().await.unwrap();
    assert_eq!((status.synced, status.validators.not_signing_count), (true, 5));
}

#[tokio::test]
async fn failed_readiness_probe_has_the_form_of_an_error() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), false).await;
    let url = format!("{}/eth/v1/node/health?syncing_status=503", node.client.get_url());
    let response = reqwest::get(url).await.unwrap();
    assert_eq!(response.headers().get("retry-after").unwrap(), "1");
    assert_eq!(response.json::<serde_json::Value>().await.unwrap()["code"], 503);
    let url = format!("{}/eth/v1/node/health?syncing_status=100", node.client.get_url());
    assert_eq!(reqwest::get(url).await.unwrap().status(), 206);
}

#[tokio::test]
async fn refusal_of_the_head_names_an_expired_trust_period() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), false).await;
    let reason = WaitReason::TrustExpired { expiry_epoch: 3 };
    node.edit_status(|it| it.readiness = Readiness::Waiting { reason, stake: Default::default() });
    for path in ["/eth/v1/beacon/headers/head", "/eth/v1/beacon/states/head/validators"] {
        let error = node.client.get_bytes(path).await.unwrap_err();
        assert!(error.is_transient() && error.to_string().contains("trust period"), "{error}");
    }
}
