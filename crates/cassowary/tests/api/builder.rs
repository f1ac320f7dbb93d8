use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_node::builder::{
    BuilderKey, BuilderPolicy, PayloadPlan, RevealDecision, run_builder,
};
use cassowary_state::{BlockOptions, ChainBuilder, complete_block, derive_builder_secret_key};
use cassowary_storage::{KeysError, StorageError};
use cassowary_types::{Domain, Root, Slot};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::fixture::{SEED, TEST_TIMEOUT, TestNode, create_chain_builder};

const PAYLOAD_BYTES: usize = 50_000;

struct RecordingPolicy {
    reveal_offset: Option<Duration>,
    decisions: mpsc::Sender<RevealDecision>,
}

impl BuilderPolicy for RecordingPolicy {
    fn plan_payload(&self, _: Slot) -> PayloadPlan {
        PayloadPlan {
            byte_count: PAYLOAD_BYTES,
            bid_value: 5,
            reveal_offset: self.reveal_offset,
            reveal_mode: Default::default(),
        }
    }

    fn observe_decision(&self, decision: RevealDecision) {
        self.decisions.try_send(decision).unwrap();
    }
}

fn derive_key() -> BuilderKey {
    BuilderKey { builder_index: 1, secret_key: derive_builder_secret_key(SEED, 1) }
}

fn spawn_builder(
    node: &TestNode,
    other_node: Option<ApiClient>,
    reveal_offset: Option<Duration>,
) -> (tokio::task::AbortHandle, mpsc::Receiver<RevealDecision>) {
    let (decisions, receiver) = mpsc::channel(8);
    let nodes = other_node.into_iter().chain([node.client.clone()]).collect();
    let policy = RecordingPolicy { reveal_offset, decisions };
    let task = tokio::spawn(run_builder(node.config.clone(), derive_key(), nodes, policy));
    (task.abort_handle(), receiver)
}

async fn start_node() -> (TestNode, ChainBuilder) {
    let mut builder = create_chain_builder(1);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, [1]);
    (node, builder)
}

async fn wait_for_bid(node: &mut TestNode) {
    while node.bids.is_empty() {
        node.answer_query().await;
    }
}

/// Imports a block with the first bid that the node received, and returns its root.
fn propose_block(node: &mut TestNode, builder: &ChainBuilder) -> Root {
    let bid = node.bids[0];
    let options = BlockOptions {
        slot: Some(bid.message.slot),
        participation: 0.0,
        ..BlockOptions::default()
    };
    let mut block = Arc::unwrap_or_clone(builder.clone().build_block(&options).unwrap().block);
    block.message.body.signed_execution_payload_bid = bid;
    let mut state = (**builder.get_state()).clone();
    let root = complete_block(&mut state, &mut block.message, &node.config).unwrap().root;
    let proposer_key = &builder.get_secret_keys()[block.message.proposer_index as usize];
    let message = node.config.get_signing_root(Domain::Proposer, root);
    block.signature = node.config.signature_scheme.sign(proposer_key, message);
    node.import_block(&block.into());
    assert_eq!(node.chain.get_head().root, root);
    root
}

async fn wait_for_payload(node: &mut TestNode, root: Root) {
    let store = node.chain.get_store().clone();
    let answer_queries = async {
        while !store.has_payload(root) {
            node.answer_query().await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, answer_queries).await.unwrap();
    let envelope = store.read_payload(root).unwrap().unwrap();
    assert_eq!(envelope.message.payload.transactions.len(), PAYLOAD_BYTES);
}

#[tokio::test]
async fn reveals_while_one_node_is_paused_and_the_other_restarts() {
    let (mut node, builder) = start_node().await;
    let paused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_node = ApiClient::new(&paused_listener.local_addr().unwrap().to_string()).unwrap();
    let (_, mut decisions) = spawn_builder(&node, Some(paused_node), Some(Duration::ZERO));
    wait_for_bid(&mut node).await;
    node.restart_server().await;
    let root = propose_block(&mut node, &builder);
    wait_for_payload(&mut node, root).await;
    assert_eq!(decisions.try_recv().unwrap().block_root, root);
}

#[tokio::test]
async fn restarted_builder_reveals_the_payload_of_its_earlier_bid() {
    let (mut node, builder) = start_node().await;
    let (task, _decisions) = spawn_builder(&node, None, Some(Duration::ZERO));
    wait_for_bid(&mut node).await;
    task.abort();
    let root = propose_block(&mut node, &builder);
    let _restarted_builder = spawn_builder(&node, None, Some(Duration::ZERO));
    wait_for_payload(&mut node, root).await;
}

#[tokio::test]
async fn withheld_payload_is_reported_and_not_sent() {
    let (mut node, builder) = start_node().await;
    let (_, mut decisions) = spawn_builder(&node, None, None);
    wait_for_bid(&mut node).await;
    let root = propose_block(&mut node, &builder);
    let decision = tokio::time::timeout(TEST_TIMEOUT, decisions.recv()).await.unwrap().unwrap();
    assert_eq!((decision.block_root, decision.plan.reveal_offset), (root, None));
    node.bids.clear();
    wait_for_bid(&mut node).await;
    assert!(!node.chain.get_store().has_payload(root));
}

#[test]
fn key_file_must_be_private_and_of_this_network() {
    let mut config = create_chain_builder(0).get_config().clone();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("builder.json");
    derive_key().save(&path, &config).unwrap();
    assert_eq!(BuilderKey::load(&path, &config).unwrap(), derive_key());
    config.genesis_block_root = Root::ZERO;
    assert!(matches!(
        BuilderKey::load(&path, &config),
        Err(KeysError::Storage(StorageError::WrongNetwork { .. }))
    ));
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o644)).unwrap();
    assert!(matches!(BuilderKey::load(&path, &config), Err(KeysError::Permissions { .. })));
}
