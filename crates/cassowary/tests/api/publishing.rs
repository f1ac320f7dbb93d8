//! `cassowary builder --payloads`, against a chain that the test extends with the builder's bids.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_api::schema::BidParent;
use cassowary_node::builder::{BuilderKey, PayloadSigner};
use cassowary_state::{
    BlockOptions, ChainBuilder, GenesisOptions, complete_block, derive_builder_secret_key,
};
use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Decode, Encode, Gwei, PayloadStatus, Root, SignedExecutionPayloadBid, Slot, TreeHash,
    read_system_time,
};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::time::Instant;

use crate::fixture::{SEED, TEST_TIMEOUT, TestNode};
use crate::light_client::{create_client_command, start_server};

const BUILDER_INDEX: u64 = 1;
const SLOT_MS: u64 = 100;
/// A proposer builds its own payload after this many slots without a bid, or without a reveal.
const MAX_WAIT_SLOTS: u64 = 5;
/// Ends a test that would otherwise hang.
const RUN_TIMEOUT: Duration = Duration::from_secs(120);

fn create_chain(seed: u64, slot_duration_ms: u64, age_seconds: u64) -> ChainBuilder {
    ChainBuilder::with_options(&GenesisOptions {
        seed,
        genesis_time: read_system_time().as_secs() - age_seconds,
        slot_duration_ms,
        ..GenesisOptions::default()
    })
}

struct TestNetwork {
    node: TestNode,
    chain: ChainBuilder,
    directory: tempfile::TempDir,
    /// The slot and content of each of the builder's payloads that the chain includes.
    included: Vec<(Slot, String)>,
    /// The number of further bids that lose to an empty payload of the proposer.
    losing_bid_count: usize,
    sync_participation: f64,
}

impl TestNetwork {
    async fn start(slot_duration_ms: u64) -> Self {
        Self::with_chain(create_chain(SEED, slot_duration_ms, 1)).await
    }

    async fn with_chain(mut chain: ChainBuilder) -> Self {
        let mut node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
        node.extend_chain(&mut chain, [1]);
        let directory = tempfile::tempdir().unwrap();
        node.config.save(&directory.path().join("network.toml")).unwrap();
        let secret_key = derive_builder_secret_key(SEED, BUILDER_INDEX);
        let key = BuilderKey { builder_index: BUILDER_INDEX, secret_key };
        key.save(&directory.path().join("key.json"), &node.config).unwrap();
        Self {
            node,
            chain,
            directory,
            included: Vec::new(),
            losing_bid_count: 0,
            sync_participation: 1.0,
        }
    }

    fn get_url(&self) -> String {
        self.node.client.get_url().into()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_command(&self, urls: &[String], lines: &[&str]) -> Command {
        let input = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        std::fs::write(self.get_path("input"), input).unwrap();
        // A test runner can have been started with SIGHUP ignored.
        let mut command = Command::new("env");
        command
            .args(["--default-signal=HUP", env!("CARGO_BIN_EXE_cassowary")])
            .args(["builder", "--network=network.toml", "--key=key.json"])
            .args(["--payloads=-", "--framing=lines"])
            .args(urls.iter().map(|url| format!("--api={url}")))
            .current_dir(self.directory.path())
            .stdin(std::fs::File::open(self.get_path("input")).unwrap())
            .stderr(std::fs::File::create(self.get_path("log")).unwrap())
            .kill_on_drop(true);
        command
    }

    fn spawn_builder(&self, urls: &[String], lines: &[&str]) -> Child {
        self.create_command(urls, lines).spawn().unwrap()
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.get_path("log")).unwrap()
    }

    /// Returns the text of the progress files.
    fn read_progress(&self) -> String {
        let entries = std::fs::read_dir(self.get_path("key.json.state")).into_iter().flatten();
        let paths = entries.map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "json"));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()).collect()
    }

    fn read_slot(&self) -> Slot {
        self.node.config.get_slot_at(read_system_time())
    }

    fn get_finalized_slot(&self) -> Slot {
        self.node.chain.get_finalized_anchor().block.message.slot
    }

    /// Answers queries until `find` succeeds, for at most `MAX_WAIT_SLOTS`.
    async fn serve_until<T>(&mut self, find: impl Fn(&Self) -> Option<T>) -> Option<T> {
        let end_slot = self.read_slot() + MAX_WAIT_SLOTS;
        while find(self).is_none() && self.read_slot() < end_slot {
            _ = tokio::time::timeout(Duration::from_millis(10), self.node.answer_query()).await;
        }
        find(self)
    }

    /// Answers queries until `find` succeeds, and does not extend the chain.
    async fn serve_until_found<T>(&mut self, find: impl Fn(&Self) -> Option<T>) -> T {
        let deadline = Instant::now() + RUN_TIMEOUT;
        loop {
            if let Some(result) = self.serve_until(&find).await {
                return result;
            }
            assert!(Instant::now() < deadline, "{}", self.read_log());
        }
    }

    /// Like `serve_until_found`, but adds a block without the builder's bid in each slot.
    async fn propose_until_found<T>(&mut self, find: impl Fn(&Self) -> Option<T>) -> T {
        let deadline = Instant::now() + RUN_TIMEOUT;
        loop {
            let is_due = |it: &Self| it.read_slot() > it.chain.get_state().get_slot();
            let find_or_stop = |it: &Self| find(it).map(Some).or(is_due(it).then_some(None));
            if let Some(result) = self.serve_until_found(find_or_stop).await {
                return result;
            }
            assert!(Instant::now() < deadline, "{}", self.read_log());
            self.add_own_block(self.read_slot(), PayloadStatus::Full);
        }
    }

    fn find_bid(&self) -> Option<SignedExecutionPayloadBid> {
        self.node.bids.iter().copied().rfind(|bid| {
            bid.message.parent_block_root == self.chain.get_head_root()
                && (self.chain.get_state().get_slot() + 1..=self.read_slot() + 1)
                    .contains(&bid.message.slot)
        })
    }

    fn find_saved_bid(&self) -> Option<SignedExecutionPayloadBid> {
        let progress = self.read_progress();
        self.find_bid().filter(|bid| progress.contains(&format!("\"{}\"", bid.message.slot)))
    }

    fn create_options(&self, slot: Slot) -> BlockOptions {
        let sync_participation = self.sync_participation;
        BlockOptions { slot: Some(slot), sync_participation, ..BlockOptions::default() }
    }

    fn add_own_block(&mut self, slot: Slot, parent_status: PayloadStatus) {
        let options = self.create_options(slot.max(self.chain.get_state().get_slot() + 1));
        let options = BlockOptions { parent_status, payload_bytes: 0, ..options };
        self.node.add_block(&mut self.chain, &options);
    }

    fn add_block_with_bid(&mut self, bid: SignedExecutionPayloadBid) -> Root {
        let options = self.create_options(bid.message.slot);
        let template = self.chain.clone().build_block(&options).unwrap();
        let mut block = Arc::unwrap_or_clone(template.block);
        block.message.body.signed_execution_payload_bid = bid;
        let (mut state, config) = ((**self.chain.get_state()).clone(), &self.node.config);
        let root = complete_block(&mut state, &mut block.message, config).unwrap().root;
        let key = &self.chain.get_secret_keys()[block.message.proposer_index as usize];
        block.signature = config
            .signature_scheme
            .sign(key, config.get_block_signing_root(block.message.slot, root));
        self.node.import_block(&block.into());
        self.chain = self.chain.fork_at(state.into());
        root
    }

    /// Includes the payload of the head if the builder reveals it in time.
    async fn await_reveal(&mut self) {
        let root = self.chain.get_head_root();
        let read_payload = |it: &Self| it.node.chain.get_store().read_payload(root).unwrap();
        match self.serve_until(read_payload).await {
            Some(envelope) => {
                let payload = envelope.message.payload;
                let content = String::from_utf8_lossy(&payload.transactions).into();
                self.included.push((payload.slot, content));
            }
            None => self.add_own_block(self.read_slot(), PayloadStatus::Empty),
        }
    }

    async fn extend_chain(&mut self) {
        match self.serve_until(Self::find_bid).await {
            Some(bid) if self.losing_bid_count > 0 => {
                self.losing_bid_count -= 1;
                self.add_own_block(bid.message.slot, PayloadStatus::Full);
            }
            Some(bid) => {
                self.add_block_with_bid(bid);
                self.await_reveal().await;
            }
            None => self.add_own_block(self.read_slot(), PayloadStatus::Full),
        }
        self.node.archive();
    }

    async fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        let deadline = Instant::now() + RUN_TIMEOUT;
        while !is_done(self) {
            assert!(Instant::now() < deadline, "included {:?}\n{}", self.included, self.read_log());
            self.extend_chain().await;
        }
    }

    /// Requires exit code 0, and that the finalized chain has exactly `expected_lines` by then.
    async fn expect_success(&mut self, mut builder: Child, expected_lines: &[&str]) {
        let is_done = |network: &Self| {
            builder.try_wait().unwrap().is_some() || network.included.len() > expected_lines.len()
        };
        self.run_until(is_done).await;
        assert_eq!(Vec::from_iter(self.included.iter().map(|(_, line)| line)), expected_lines);
        assert_eq!(builder.wait().await.unwrap().code(), Some(0), "{}", self.read_log());
        assert!(self.included.iter().all(|(slot, _)| *slot < self.get_finalized_slot()));
    }
}

fn send_signal(process: &Child, signal: Signal) {
    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), signal).unwrap();
}

pub async fn forward_request(url: &str, request: Request) -> Response {
    let (parts, body) = request.into_parts();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let request = client.request(parts.method, format!("{url}{}", parts.uri));
    match request.headers(parts.headers).body(body).send().await {
        Ok(response) => (response.status(), axum::body::Body::from_stream(response.bytes_stream()))
            .into_response(),
        Err(_) => StatusCode::BAD_GATEWAY.into_response(),
    }
}

#[tokio::test]
async fn equal_payload_of_another_builder_is_not_counted() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["", "", "a", "a"]);
    network.losing_bid_count = 2;
    let builder = network.spawn_builder(&[network.get_url()], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn finality_of_another_network_is_ignored() {
    let mut chain = create_chain(SEED + 1, 1000, 2100);
    let mut foreign_node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
    foreign_node.extend_chain(&mut chain, 1950..2100);
    foreign_node.archive();
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let urls = [foreign_node.client.get_url().into(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn finality_of_an_earlier_launch_is_ignored() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let mut chain = create_chain(SEED, SLOT_MS, 60);
    let mut foreign_node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
    let urls = [foreign_node.client.get_url().into(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == lines.len()).await;
    // The other launch finalizes the slots of the bids, which this one never does meanwhile.
    let last_slot = network.included[lines.len() - 1].0;
    foreign_node.extend_chain(&mut chain, 1..last_slot + 128);
    foreign_node.archive();
    while network.read_slot() < last_slot + 128 {
        network.serve_until(|_| None::<()>).await;
    }
    network.expect_success(builder, &lines).await;
}

/// The second publisher has a copy of the key, as on another machine.
#[tokio::test]
async fn copies_of_a_key_with_one_bid_value_count_no_payload_twice() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let copy = tempfile::tempdir().unwrap();
    for name in ["network.toml", "key.json"] {
        std::fs::copy(network.get_path(name), copy.path().join(name)).unwrap();
    }
    let mut commands = [(); 2].map(|()| network.create_command(&[network.get_url()], &["a"; 8]));
    commands[1].current_dir(copy.path());
    let [mut first, second] = commands.map(|mut it| it.arg("--bid-value=5000000").spawn().unwrap());
    network.run_until(|_| first.try_wait().unwrap().is_some()).await;
    network.expect_success(second, &["a"; 16]).await;
    assert_eq!(first.wait().await.unwrap().code(), Some(0));
    assert!(network.node.bids.iter().all(|it| (4_000_001..=5_000_000).contains(&it.message.value)));
}

#[tokio::test]
async fn bid_value_without_room_for_a_nonce_is_refused() {
    let network = TestNetwork::start(SLOT_MS).await;
    let mut command = network.create_command(&[network.get_url()], &["a"]);
    assert_eq!(command.arg("--bid-value=999999").status().await.unwrap().code(), Some(1));
    assert!(network.read_log().contains("expected at least 1000000"), "{}", network.read_log());
}

#[tokio::test]
async fn publisher_stops_at_its_maximum_spend_and_continues_with_a_higher_one() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d"]);
    let spawn_builder = |network: &TestNetwork, max_spend: Gwei| {
        let mut command = network.create_command(&[network.get_url()], &lines);
        command.args(["--bid-value=100000000", &format!("--max-spend={max_spend}")]);
        command.spawn().unwrap()
    };
    // The second run has nothing left.
    for _ in 0..2 {
        let mut builder = spawn_builder(&network, 198_000_000);
        network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
        assert_eq!(builder.wait().await.unwrap().code(), Some(1));
        assert!(network.read_log().contains("a higher --max-spend"), "{}", network.read_log());
        assert!(network.included.len() <= 2);
    }
    let builder = spawn_builder(&network, Gwei::MAX);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn packed_input_survives_a_restart_and_the_light_client_restores_it() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let lines = Vec::from_iter((0..120_000).map(|number| format!("{number:0100}")));
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    let spawn_builder = |network: &TestNetwork| {
        network.create_command(&[network.get_url()], &lines).arg("--pack").spawn().unwrap()
    };
    let mut builder = spawn_builder(&network);
    network.run_until(|network| !network.included.is_empty()).await;
    builder.kill().await.unwrap();
    let mut builder = spawn_builder(&network);
    network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
    assert_eq!(builder.wait().await.unwrap().code(), Some(0), "{}", network.read_log());

    let [directory, position_file] = ["streams", "position"].map(|name| network.get_path(name));
    let [(first_slot, _), .., (last_slot, _)] = network.included[..] else { panic!("one payload") };
    let mut line_count = 0;
    for to_slot in [first_slot, last_slot] {
        let root = network.node.chain.get_finalized().root;
        let mut command = create_client_command(&network.get_url(), root, &["--from-slot=0"]);
        command.args([format!("--builder={BUILDER_INDEX}"), format!("--to-slot={to_slot}")]);
        command.arg("--unpack-dir").arg(&directory).arg("--position-file").arg(&position_file);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        line_count += output.stdout.iter().filter(|byte| **byte == b'\n').count();
    }
    assert_eq!(line_count, network.included.len());
    let paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    assert!(paths.len() == 1 && paths[0].extension().is_none(), "{paths:?}");
    assert!(std::fs::read(&paths[0]).unwrap() == std::fs::read(network.get_path("input")).unwrap());
}

/// Starts a network at chain version 2, whose genesis is `age_seconds` old.
async fn start_paid_network(age_seconds: u64) -> TestNetwork {
    TestNetwork::with_chain(ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        genesis_time: read_system_time().as_secs() - age_seconds,
        slot_duration_ms: SLOT_MS,
        parameters: Some(Default::default()),
        ..GenesisOptions::default()
    }))
    .await
}

#[tokio::test]
async fn publisher_signs_nothing_without_a_usable_trusted_root() {
    let mut network = start_paid_network(10_000_000).await;
    let unknown_root = format!("--trusted-root={}", Root::repeat_byte(1));
    for (options, cause) in
        [(&[][..], "--accept-old-checkpoint"), (&[unknown_root], "no bootstrap")]
    {
        let mut command = network.create_command(&[network.get_url()], &["a"]);
        let status = tokio::time::timeout(TEST_TIMEOUT, command.args(options).status());
        assert_eq!(status.await.expect(cause).unwrap().code(), Some(1));
        assert!(network.read_log().contains(cause), "{}", network.read_log());
        assert!(
            network.read_progress().is_empty() || network.read_progress().contains("\"bids\":{}")
        );
    }
    let mut command = network.create_command(&[network.get_url()], &["a"]);
    let _builder = command.arg("--accept-old-checkpoint").spawn().unwrap();
    network.serve_until_found(|it| it.node.bids.first().copied()).await;
}

#[tokio::test]
async fn balance_is_spent_once_and_then_the_publisher_says_that_it_is_insolvent() {
    let mut network = start_paid_network(1).await;
    let balance = network.chain.get_state().get_max_bid_value(BUILDER_INDEX).unwrap();
    let mut command = network.create_command(&[network.get_url()], &["a", "b", "c"]);
    let _builder = command.arg(format!("--bid-value={}", balance / 3 * 2)).spawn().unwrap();
    network.run_until(|network| network.included.len() == 2).await;
    let end_slot = network.read_slot() + 20;
    network.run_until(|network| network.read_slot() > end_slot).await;
    assert!(network.included.len() == 2 && network.read_log().contains("insolvent"));

    let key = BuilderKey::load(&network.get_path("key.json"), &network.node.config).unwrap();
    let signer = PayloadSigner { config: network.node.config.clone(), key };
    let parent = BidParent {
        parent_block_root: network.chain.get_head_root(),
        parent_payload_hash: network.chain.get_state().get_latest_bid().payload_hash,
    };
    let bid =
        signer.sign_bid(network.read_slot() + 1, parent, BUILDER_INDEX, 1_000_000, "c".into());
    let error = network.node.client.submit_bid(&bid.unwrap()).await.unwrap_err().to_string();
    assert!(error.contains("400: the bid is not covered"), "{error}");
}

#[tokio::test]
async fn outbid_publisher_warns() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    network.losing_bid_count = usize::MAX;
    let _builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.run_until(|network| network.read_log().contains("no recent bid has won")).await;
}

#[tokio::test]
async fn key_without_an_index_gets_it_from_the_node() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let secret_key = derive_builder_secret_key(SEED, BUILDER_INDEX);
    let key = BuilderKey { builder_index: BuilderKey::NO_INDEX, secret_key };
    std::fs::remove_file(network.get_path("key.json")).unwrap();
    key.save(&network.get_path("key.json"), &network.node.config).unwrap();
    assert!(!std::fs::read_to_string(network.get_path("key.json")).unwrap().contains("index"));
    let builder = network.spawn_builder(&[network.get_url()], &["a", "b"]);
    network.expect_success(builder, &["a", "b"]).await;
}

/// The files are as release 0.5.3 writes them, after a bid for `b` that has won.
#[tokio::test]
async fn state_directory_of_format_version_1_is_continued() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let mut builder = network.spawn_builder(&[network.get_url()], &["b"]);
    network.run_until(|network| network.included.len() == 1).await;
    builder.kill().await.unwrap();
    let head = network.node.client.get_block(BlockId::Head).await.unwrap().message;
    let config = &network.node.config;
    let seed = hash_parts(&[config.genesis_block_root.as_slice(), &BUILDER_INDEX.to_le_bytes()]);
    let first_digest = hash_parts(&[seed.as_slice(), b"a"]);
    let progress = json!({
        "format_version": 1, "genesis_time": config.genesis_time, "finalized_count": 1,
        "offered_count": 2, "offered_digest": hash_parts(&[first_digest.as_slice(), b"b"]),
        "bids": { head.slot.to_string(): { head.get_bid().tree_hash_root().to_string(): 1 } },
    });
    let path = network.get_path(&format!("key.json.state/{first_digest:x}.json"));
    std::fs::write(&path, progress.to_string()).unwrap();
    let builder = network.spawn_builder(&[network.get_url()], &["a", "b", "c"]);
    network.expect_success(builder, &["b", "c"]).await;
    assert!(!path.exists());
}

#[tokio::test]
async fn later_run_starts_from_the_newest_proven_root() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.expect_success(builder, &["a"]).await;
    let shared = (network.get_url(), network.node.config.genesis_block_root.to_string());
    let answer_request = async move |request: Request| match shared {
        (_, root) if request.uri().path().ends_with(&root) => StatusCode::NOT_FOUND.into_response(),
        (url, _) => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let builder = network.spawn_builder(&[url], &["b"]);
    network.expect_success(builder, &["a", "b"]).await;
}

/// Starts a server that claims that each bid that it receives is included and finalized, that no
/// block has the builder's bid, and that no record includes its payload.
async fn start_lying_server(node: ApiClient) -> String {
    let last_hash = Arc::new(Mutex::new(None));
    let answer_request = async move |request: Request| {
        let (path, payload_hash) = (request.uri().to_string(), *last_hash.lock());
        if path.ends_with("payload_bids") {
            let body = axum::body::to_bytes(request.into_body(), usize::MAX).await.ok()?;
            let bid = SignedExecutionPayloadBid::from_ssz_bytes(&body).unwrap().message;
            *last_hash.lock() = Some(bid.payload_hash);
            return Some(Vec::new());
        }
        if let Some((_, id)) = path.split_once("/blocks/") {
            let id = if id == "finalized" { BlockId::Head } else { id.parse().unwrap() };
            let mut block = node.get_block(id).await.ok()?;
            let bid = &mut block.message.body.signed_execution_payload_bid.message;
            (bid.parent_payload_hash, bid.builder_index) = (payload_hash?, 0);
            return Some(block.as_ssz_bytes());
        }
        let mut body: Value = node.get_json(&path).await.ok()?;
        for entry in body.get_mut("data").and_then(Value::as_array_mut).into_iter().flatten() {
            if let Some(is_included) = entry.get_mut("payload_included") {
                *is_included = json!(false);
            } else if let Some((hash, field)) =
                payload_hash.zip(entry.get_mut("parent_payload_hash"))
            {
                *field = json!(hash);
            }
        }
        Some(body.to_string().into_bytes())
    };
    let handler = async move |request| answer_request(request).await.ok_or(StatusCode::BAD_GATEWAY);
    start_server(Router::new().fallback(handler)).await
}

#[tokio::test]
async fn lying_server_causes_no_loss_and_no_duplicate() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d"]);
    network.losing_bid_count = 6;
    let urls = [start_lying_server(network.node.client.clone()).await, network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn hanging_dns_lookup_does_not_delay_the_exit() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    // glibc opens `HOSTALIASES` before it sends a query, and this pipe has no writer.
    let path = network.get_path("aliases");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR).unwrap();
    let mut command = network.create_command(&[network.get_url(), "spare:1".into()], &["a"]);
    network.expect_success(command.env("HOSTALIASES", path).spawn().unwrap(), &["a"]).await;
}

#[tokio::test]
async fn publisher_with_a_slow_clock_bids_in_time() {
    let mut network = TestNetwork::start(500).await;
    let mut config = network.node.config.clone();
    config.genesis_time += 2;
    config.save(&network.get_path("network.toml")).unwrap();
    let bid_slot = Arc::new(AtomicU64::new(0));
    let shared = (network.get_url(), bid_slot.clone());
    let answer_request = async move |request: Request| {
        let (url, bid_slot) = shared;
        if let Some((_, slot)) = request.uri().path().split_once("/parents/") {
            bid_slot.store(slot.parse().unwrap(), Ordering::SeqCst);
        }
        forward_request(&url, request).await
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let _builder = network.spawn_builder(&[url], &["a"]);
    network.propose_until_found(|it| it.read_log().contains("a slow clock").then_some(())).await;
    let slot = network.read_slot() + 2;
    network.propose_until_found(|_| (bid_slot.load(Ordering::SeqCst) >= slot).then_some(())).await;
    assert!(network.read_slot() < slot, "the bid is late");
}

#[tokio::test]
async fn large_payload_is_revealed_after_an_outage_of_one_slot() {
    const OUTAGE: Duration = Duration::from_secs(4);
    for node_count in [1, 3] {
        let mut network = TestNetwork::start(OUTAGE.as_millis() as u64).await;
        let has_uploaded = Arc::new(AtomicBool::new(false));
        let shared =
            (network.get_url(), Arc::new(std::sync::OnceLock::new()), has_uploaded.clone());
        let answer_request = async move |request: Request| {
            let (url, outage_start, has_uploaded) = shared;
            let path = request.uri().path();
            if request.method() == "POST" && (path.contains("sealed") || path.contains("envelope"))
            {
                if outage_start.get_or_init(std::time::Instant::now).elapsed() < OUTAGE {
                    return StatusCode::SERVICE_UNAVAILABLE.into_response();
                }
                has_uploaded.store(true, Ordering::SeqCst);
            }
            forward_request(&url, request).await
        };
        let url = start_server(Router::new().fallback(answer_request)).await;
        let _builder = network.spawn_builder(&vec![url; node_count], &[&"a".repeat(300_000)]);
        let bid = network.serve_until_found(TestNetwork::find_bid).await;
        network.add_block_with_bid(bid);
        let end_slot = network.read_slot() + 4;
        let is_finished = |network: &TestNetwork| {
            has_uploaded.load(Ordering::SeqCst) || network.read_slot() > end_slot
        };
        network.serve_until_found(|network| is_finished(network).then_some(())).await;
        assert!(has_uploaded.load(Ordering::SeqCst), "no reveal with {node_count} nodes");
    }
}

#[tokio::test]
async fn hanging_upload_is_hedged_through_another_node() {
    let mut network = TestNetwork::start(4000).await;
    let upload_count = Arc::new(AtomicU64::new(0));
    let shared = (network.get_url(), upload_count.clone());
    let answer_request = async move |request: Request| {
        let (url, upload_count) = shared;
        if request.uri().path().ends_with("sealed_payloads")
            && upload_count.fetch_add(1, Ordering::SeqCst) == 0
        {
            std::future::pending::<()>().await;
        }
        forward_request(&url, request).await
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let line = String::from_iter((0..600_000).map(|_| rand::random_range('!'..='~')));
    let _builder = network.spawn_builder(&vec![url; 3], &[&line]);
    let bid = network.serve_until_found(TestNetwork::find_bid).await;
    network.add_block_with_bid(bid);
    network.await_reveal().await;
    assert!(upload_count.load(Ordering::SeqCst) >= 2 && network.included.len() == 1);
    assert!(network.read_slot() <= bid.message.slot, "the reveal is late");
}

#[tokio::test]
async fn payload_is_revealed_while_the_event_stream_is_half_open() {
    let mut network = TestNetwork::start(2000).await;
    let has_read_head = Arc::new(AtomicBool::new(false));
    let shared = (network.get_url(), has_read_head.clone());
    let answer_request = async move |request: Request| {
        let ((url, has_read_head), path) = (shared, request.uri().path().to_owned());
        if path.ends_with("/events") {
            let events = futures::stream::pending::<std::io::Result<Vec<u8>>>();
            return axum::body::Body::from_stream(events).into_response();
        }
        let response = forward_request(&url, request).await;
        has_read_head.fetch_or(path.ends_with("/blocks/head"), Ordering::SeqCst);
        response
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let _builder = network.spawn_builder(&[url], &["a"]);
    let find_bid =
        |it: &TestNetwork| it.find_bid().filter(|_| has_read_head.load(Ordering::SeqCst));
    let bid = network.serve_until_found(find_bid).await;
    network.add_block_with_bid(bid);
    network.await_reveal().await;
    assert_eq!(network.included, [(bid.message.slot, "a".into())]);
}

#[tokio::test]
async fn paused_node_does_not_delay_the_input() {
    let paused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["line"; 30]);
    let urls = [paused_listener.local_addr().unwrap().to_string(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn builder_continues_after_an_outage_whose_blocks_no_root_finds() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d", "e"]);
    let (is_down, first_slot) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let shared = (network.node.client.clone(), is_down.clone(), first_slot.clone());
    let answer_request = async move |request: Request| {
        let (node, is_down, first_slot) = shared;
        let root = request.uri().path().split_once("/blocks/0x").map(|(_, root)| root.parse());
        let header = match root {
            Some(root) => node.get_header(BlockId::Root(root.unwrap())).await.ok(),
            None => None,
        };
        let is_old =
            header.is_some_and(|it| it.header.message.slot < first_slot.load(Ordering::SeqCst));
        match is_old || is_down.load(Ordering::SeqCst) {
            true => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            false => forward_request(node.get_url(), request).await,
        }
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let builder = network.spawn_builder(&[url], &lines);
    network.run_until(|network| network.included.len() == 2).await;
    is_down.store(true, Ordering::SeqCst);
    let outage_slot = network.read_slot();
    network.run_until(|network| network.get_finalized_slot() > outage_slot + 16).await;
    first_slot.store(network.get_finalized_slot(), Ordering::SeqCst);
    is_down.store(false, Ordering::SeqCst);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn restarts_continue_the_same_input_and_refuse_a_changed_one() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "a", "b", "a", "c", "d"]);
    let urls = [network.get_url()];
    let mut builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == 2).await;
    builder.kill().await.unwrap();

    let mut builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == 3).await;
    network.losing_bid_count = usize::MAX;
    let contents = Vec::from_iter(network.included.iter().map(|(_, line)| line));
    assert_eq!(contents, lines[..3]);
    network.run_until(|network| network.read_log().contains("finalized_count=3")).await;
    send_signal(&builder, Signal::TERM);
    assert_eq!(builder.wait().await.unwrap().code(), Some(1));

    for changed_lines in [&["a", "x", "b", "a", "c", "d"][..], &["a"]] {
        let status = network.spawn_builder(&urls, changed_lines).wait().await.unwrap();
        assert!(status.code() == Some(1) && network.read_log().contains("unfinished run"));
    }
    network.losing_bid_count = 0;
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;

    // A finished input is published again.
    let _builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() > lines.len()).await;
    assert_eq!(network.included[lines.len()].1, "a");
}

#[tokio::test]
async fn restarted_builder_reveals_its_earlier_bid_and_excludes_a_second_process() {
    let (mut network, lines) = (TestNetwork::start(2000).await, ["a"]);
    let urls = [network.get_url()];
    let mut builder = network.spawn_builder(&urls, &lines);
    let bid = network.serve_until(TestNetwork::find_saved_bid).await.unwrap();
    let status = network.spawn_builder(&urls, &lines).wait().await.unwrap();
    assert!(status.code() == Some(1) && network.read_log().contains("in use"));
    builder.kill().await.unwrap();
    network.add_block_with_bid(bid);
    let _builder = network.spawn_builder(&urls, &lines);
    network.await_reveal().await;
    assert_eq!(network.included, [(bid.message.slot, "a".into())]);
}

#[tokio::test]
async fn progress_outlives_a_pipe_that_ends_with_a_signal() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let urls = [network.get_url()];
    let mut command = network.create_command(&urls, &[]);
    let mut builder = command.stdin(Stdio::piped()).spawn().unwrap();
    builder.stdin.as_mut().unwrap().write_all(b"a\nincomplete li").await.unwrap();
    network.run_until(|network| network.read_progress().contains("\"finalized_count\":1")).await;
    send_signal(&builder, Signal::HUP);
    drop(builder.stdin.take());
    network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
    assert_eq!(builder.wait().await.unwrap().code(), Some(1), "{}", network.read_log());

    // The builder finds the end of the pipe and the signal at once.
    for signal in [Signal::INT, Signal::TERM] {
        let mut builder = network.create_command(&urls, &[]).stdin(Stdio::piped()).spawn().unwrap();
        builder.stdin.as_mut().unwrap().write_all(b"a\n").await.unwrap();
        network.run_until(|network| network.read_log().contains("resuming")).await;
        send_signal(&builder, Signal::STOP);
        drop(builder.stdin.take());
        [signal, Signal::CONT].into_iter().for_each(|signal| send_signal(&builder, signal));
        assert_eq!(builder.wait().await.unwrap().code(), Some(1));
    }

    let builder = network.create_command(&urls, &["a"]).arg("--keep-progress").spawn().unwrap();
    network.expect_success(builder, &["a"]).await;
    let mut builder = network.create_command(&urls, &[]).stdin(Stdio::piped()).spawn().unwrap();
    builder.stdin.take().unwrap().write_all(b"a\n").await.unwrap();
    network.expect_success(builder, &["a"]).await;
    assert_eq!(network.read_progress(), "");
}

#[tokio::test]
async fn builder_needs_no_history_record_of_the_blocks_that_it_has_seen() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let url = network.get_url();
    let answer_request = async move |request: Request| match request.uri().path() {
        "/cassowary/v1/history" => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        _ => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    network.losing_bid_count = 1;
    let builder = network.spawn_builder(&[url], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn builder_warns_until_a_majority_of_the_sync_committee_signs() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    network.sync_participation = 0.3;
    let builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.run_until(|network| network.read_log().contains("slots old")).await;
    network.sync_participation = 0.56;
    network.expect_success(builder, &["a"]).await;
}

#[tokio::test]
async fn genesis_time_on_which_all_nodes_agree_is_accepted() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let (url, mut genesis) = (network.get_url(), network.node.client.get_genesis().await.unwrap());
    genesis.genesis_time += 1;
    let answer_request = async move |request: Request| match request.uri().path() {
        "/eth/v1/beacon/genesis" => json!({ "data": genesis }).to_string().into_response(),
        _ => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let builder = network.spawn_builder(&[url], &["a"]);
    network.expect_success(builder, &["a"]).await;
}
