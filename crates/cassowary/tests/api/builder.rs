use std::collections::HashSet;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{Method, Uri};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_api::limits::DEFAULT_CLIENT_TIMEOUT;
use cassowary_node::builder::{
    BuilderKey, BuilderPolicy, PayloadPlan, RevealDecision, run_builder,
};
use cassowary_shards::decrypt_envelope;
use cassowary_state::{BlockOptions, ChainBuilder, complete_block, derive_builder_secret_key};
use cassowary_storage::{KeysError, StorageError};
use cassowary_types::{Decode, Root, SealKey, Slot};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

use crate::fixture::{SEED, TEST_TIMEOUT, TestNode, create_chain_builder};
use crate::light_client::start_server;

const PAYLOAD_BYTES: usize = 50_000;

struct RecordingPolicy {
    reveal_offset: Option<Duration>,
    decisions: mpsc::Sender<RevealDecision>,
}

impl BuilderPolicy for RecordingPolicy {
    fn plan_payload(&self, _: Slot) -> PayloadPlan {
        PayloadPlan {
            byte_count: PAYLOAD_BYTES,
            is_compressible: true,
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
    let message = node.config.get_block_signing_root(block.message.slot, root);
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

/// Returns a client of a proxy for `node`, and the bytes that it has sent on each connection.
async fn start_recording_proxy(node: &TestNode) -> (ApiClient, Arc<Mutex<Vec<Vec<u8>>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ApiClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
    let address = node.client.get_url().trim_start_matches("http://").to_owned();
    let recordings = Arc::new(Mutex::new(Vec::<Vec<u8>>::new()));
    let shared_recordings = recordings.clone();
    tokio::spawn(async move {
        for index in 0.. {
            let (mut requests, mut replies) = listener.accept().await.unwrap().0.into_split();
            let (mut source, mut sink) = TcpStream::connect(&address).await.unwrap().into_split();
            let (recordings, mut buffer) = (shared_recordings.clone(), [0; 4096]);
            recordings.lock().unwrap().push(Vec::new());
            tokio::spawn(async move { tokio::io::copy(&mut source, &mut replies).await });
            tokio::spawn(async move {
                while let Ok(length @ 1..) = requests.read(&mut buffer).await {
                    recordings.lock().unwrap()[index].extend(&buffer[..length]);
                    _ = sink.write_all(&buffer[..length]).await;
                }
            });
        }
    });
    (client, recordings)
}

/// Returns what follows the first occurrence of `pattern`.
fn find_suffix<'a>(bytes: &'a [u8], pattern: &[u8]) -> Option<&'a [u8]> {
    Some(&bytes[bytes.windows(pattern.len()).position(|it| it == pattern)? + pattern.len()..])
}

#[tokio::test]
async fn nothing_readable_leaves_the_builder_before_the_reveal() {
    let (mut node, builder) = start_node().await;
    let (client, recordings) = start_recording_proxy(&node).await;
    let (decisions, _receiver) = mpsc::channel(8);
    let config = node.config.clone();
    let spawn_builder = |reveal_offset| {
        let policy = RecordingPolicy { reveal_offset, decisions: decisions.clone() };
        tokio::spawn(run_builder(config.clone(), derive_key(), vec![client.clone()], policy))
    };
    let read_output = || recordings.lock().unwrap().concat();
    let find_body = |output: &[u8], route: &str| {
        Some(find_suffix(find_suffix(output, route.as_bytes())?, b"\r\n\r\n")?.to_vec())
    };
    let waiting_builder = spawn_builder(Some(Duration::from_secs(3600)));
    wait_for_bid(&mut node).await;
    let root = propose_block(&mut node, &builder);
    while find_body(&read_output(), "sealed_payloads").is_none() {
        node.answer_query().await;
    }
    for _ in 0..2 {
        node.bids.clear();
        wait_for_bid(&mut node).await;
    }
    waiting_builder.abort();
    let early_output = read_output();
    // A restarted builder signs the same seal, so its key opens the recorded ciphertext.
    spawn_builder(Some(Duration::ZERO));
    wait_for_payload(&mut node, root).await;
    let envelope = node.chain.get_store().read_payload(root).unwrap().unwrap();
    let key_body = find_body(&read_output(), "seal_keys").unwrap();
    let SealKey { seal, key } =
        SealKey::from_ssz_bytes(&key_body[..SealKey::ssz_fixed_len()]).unwrap();
    let sealed_body = find_body(&early_output, "sealed_payloads").unwrap();
    let ciphertext = &sealed_body[cassowary_types::SIGNED_SEAL_BYTES..];
    let ciphertext = &ciphertext[..seal.message.ciphertext_bytes as usize];
    assert!(decrypt_envelope(ciphertext, key) == Some(envelope.encode()));
    assert_eq!(decrypt_envelope(ciphertext, seal.message.key_hash), None);

    let early_windows = HashSet::<_>::from_iter(early_output.windows(16));
    let transactions = &envelope.message.payload.transactions;
    let hex_key = key.to_string();
    for secret in [&transactions[..], &key[..], hex_key.as_bytes(), &envelope.signature.0[..]] {
        let mut windows = secret.windows(16).filter(|window| !window.contains(&0));
        assert!(!windows.any(|window| early_windows.contains(window)));
    }
}

#[tokio::test]
async fn invented_blocks_cause_uploads_only_to_their_server_and_two_at_a_time() {
    let (mut node, _) = start_node().await;
    let (client, recordings) = start_recording_proxy(&node).await;
    let (sender, block) = watch::channel(node.client.get_block(BlockId::Head).await.unwrap());
    let upload_count = Arc::new(AtomicU64::new(0));
    let shared_count = upload_count.clone();
    // Each empty event stream makes the builder ask for the head again.
    let answer_request = async move |method: Method, uri: Uri| {
        if method == Method::POST {
            shared_count.fetch_add(1, Ordering::SeqCst);
            std::future::pending::<()>().await;
        }
        let mut block = block.borrow().clone();
        block.message.state_root = Root::from(rand::random::<[u8; 32]>());
        if uri.path().ends_with("/head") {
            cassowary_types::Encode::as_ssz_bytes(&block)
        } else {
            Vec::new()
        }
    };
    let liar = ApiClient::new(&start_server(Router::new().fallback(answer_request)).await).unwrap();
    let (decisions, receiver) = mpsc::channel(4096);
    let policy = RecordingPolicy { reveal_offset: Some(Duration::ZERO), decisions };
    let start_time = Instant::now();
    tokio::spawn(run_builder(node.config.clone(), derive_key(), vec![client, liar], policy));
    while receiver.len() < 8 || upload_count.load(Ordering::SeqCst) == 0 {
        assert!(start_time.elapsed() < TEST_TIMEOUT);
        node.answer_query().await;
        if let Some(bid) = node.bids.last() {
            sender.send_modify(|block| block.message.body.signed_execution_payload_bid = *bid);
        }
    }
    let output = recordings.lock().unwrap().concat();
    for route in ["sealed_payloads", "payload_envelopes"] {
        assert!(find_suffix(&output, route.as_bytes()).is_none(), "{route}");
    }
    let timeout_count = start_time.elapsed().as_secs() / DEFAULT_CLIENT_TIMEOUT.as_secs();
    assert!(upload_count.load(Ordering::SeqCst) <= 2 * (timeout_count + 1));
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
