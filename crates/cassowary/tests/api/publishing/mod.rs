//! `cassowary builder --payloads`, against a chain that the test extends with the builder's bids.

mod accounting;
mod faulty_nodes;
mod restarts;
mod state_directory;
mod trusted_roots;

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
use crate::light_client_faults::start_proxy;

const BUILDER_INDEX: u64 = 1;
const NO_SEARCH_OPTION: &str = "--first-slot=1000000000";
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

    /// For a chain that gets no block before the first bid, which the search for earlier runs would await.
    fn spawn_builder_without_search(&self, urls: &[String], lines: &[&str]) -> Child {
        self.create_command(urls, lines).arg(NO_SEARCH_OPTION).spawn().unwrap()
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
