//! Runs an `EngineMachine` with HTTP, real files and the system's clocks.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use cassowary_api::client::ApiClient;
use cassowary_node::builder::{
    BidMatcher, BuilderKey, FixedPolicy, PayloadSigner, run_builder_with_source,
};
use cassowary_storage::{OsDisk, create_directory_durably};
use cassowary_types::{NetworkConfig, Root, read_system_time};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::client::{CallError, ClientConfig, EngineClient};
use crate::config_file::check_config_file;
use crate::machine::{Action, EngineMachine, Event, MachineOptions, NodeView};
use crate::rules::{DerivationRules, ExecutionConfig, ExecutionHead};
use crate::source::{BuildRequest, EngineSource, list_built_hashes};
use crate::store::StoreError;
use crate::{EngineError, node};

const CONNECT_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Without `eth_config` a client with Osaka counts as Prague, so one error must not decide that.
const MAX_SCHEDULE_RETRY_COUNT: usize = 3;
const BUILT_DIRECTORY: &str = "built";

pub struct BuildOptions {
    pub key: BuilderKey,
    pub policy: FixedPolicy,
    pub fee_recipient: Address,
}

pub struct EngineOptions {
    pub network: NetworkConfig,
    /// The path of `EXECUTION_FILE`.
    pub execution_path: PathBuf,
    pub state_directory: PathBuf,
    pub node: ApiClient,
    pub client: EngineClient,
    /// Execution blocks that the operator has confirmed as invalid.
    pub invalid_hashes: Vec<Root>,
    /// `None` only follows.
    pub build: Option<BuildOptions>,
}

async fn wait_for_client(client: &EngineClient) -> Result<ClientConfig, CallError> {
    let (mut log_time, mut refusal_count) = (Instant::now(), 0);
    loop {
        match client.get_config().await {
            Err(error) if error.is_transient() => {
                if log_time <= Instant::now() {
                    log_time = Instant::now() + WARNING_INTERVAL;
                    tracing::warn!(%error, "waiting for the execution client");
                }
            }
            Ok(ClientConfig { schedule_error: Some(error), .. })
                if refusal_count < MAX_SCHEDULE_RETRY_COUNT =>
            {
                refusal_count += 1;
                tracing::warn!(%error, "if this persists, the fork is taken from the genesis block");
            }
            result => return result,
        }
        tokio::time::sleep(CONNECT_INTERVAL).await;
    }
}

/// Drives the client until an error that needs the operator.
pub async fn run_engine(options: EngineOptions) -> Result<Infallible, EngineError> {
    let EngineOptions {
        network,
        execution_path,
        state_directory,
        node,
        client,
        invalid_hashes,
        build,
    } = options;
    let describe_error =
        |cause| EngineError::StateDirectory { path: state_directory.clone(), cause };
    let disk = OsDisk::open(&state_directory).map_err(|it| describe_error(it.into()))?;
    let ClientConfig { execution, max_blob_count, .. } = wait_for_client(&client).await?;
    if let Some(count @ 1..) = max_blob_count.filter(|_| build.is_some()) {
        return Err(EngineError::BlobsPermitted(count));
    }
    check_config_file(&execution_path, execution)?;
    let rules = DerivationRules { network: network.clone(), execution };
    let fee_recipient = build.as_ref().map_or(Address::ZERO, |build| build.fee_recipient);
    let directory = state_directory.join(BUILT_DIRECTORY);
    let built_hashes =
        list_built_hashes(&directory, &rules).map_err(|it| describe_error(it.into()))?;
    let options = MachineOptions { fee_recipient, invalid_hashes, built_hashes };
    let machine = EngineMachine::open(rules.clone(), &disk, options).map_err(describe_error)?;
    let ExecutionConfig { chain_id, fork, genesis_hash, .. } = execution;
    tracing::info!(chain_id, ?fork, %genesis_hash, "started the connector");

    let (requests, build_requests) = mpsc::channel(1);
    // The builder has a task of its own, so that no check of a large payload delays a reveal.
    let mut builder = JoinSet::new();
    let own_bids = (build.as_ref()).map(|it| {
        BidMatcher::new(PayloadSigner { config: network.clone(), key: it.key.clone() }.into())
    });
    if let Some(BuildOptions { key, policy, .. }) = build {
        create_directory_durably(&directory).map_err(|it| describe_error(it.into()))?;
        let (source, nodes) = (Arc::new(EngineSource { directory, requests }), vec![node.clone()]);
        builder.spawn(run_builder_with_source(network.clone(), key, nodes, policy, source));
    }
    let (views, stored_roots) = (watch::Sender::new(None), watch::Sender::new(Root::ZERO));
    let receivers = (views.subscribe(), stored_roots.subscribe());
    let node = node.with_progress_timeout(node::PROGRESS_TIMEOUT);
    let driver = Driver { rules: Arc::new(rules), node: &node, client: &client, own_bids };
    tokio::select! {
        error = node::watch_node(&node, &network, node::Announcements { views, stored_roots }) => Err(error),
        result = driver.run_machine(machine, receivers, build_requests) => result.map_err(describe_error),
        Some(result) = builder.join_next() => {
            let error = result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
            Err(describe_error(error.into()))
        }
    }
}

struct Driver<'a> {
    rules: Arc<DerivationRules>,
    node: &'a ApiClient,
    client: &'a EngineClient,
    own_bids: Option<BidMatcher>,
}

impl Driver<'_> {
    async fn run_machine(
        &self,
        mut machine: EngineMachine,
        (mut views, mut stored_roots): (watch::Receiver<Option<NodeView>>, watch::Receiver<Root>),
        mut build_requests: mpsc::Receiver<BuildRequest>,
    ) -> Result<Infallible, StoreError> {
        let start_time = Instant::now();
        // The client's own time since the last view, and when its current part began.
        let (mut client_duration, mut client_start_time) = (Duration::ZERO, start_time);
        let mut tasks = FuturesUnordered::<BoxFuture<Result<Event, StoreError>>>::new();
        let (mut replies, mut last_build_id, mut call_id) = (HashMap::new(), 0, None);
        loop {
            let (actions, delay) = machine.poll_actions(start_time.elapsed())?;
            for action in actions {
                match action {
                    Action::SendToNode { id, request } => {
                        let result = node::send_request(
                            self.node,
                            request,
                            self.rules.clone(),
                            self.own_bids.as_ref(),
                        );
                        tasks.push(result.map(move |it| Ok(Event::from_result(id, it))).boxed());
                    }
                    Action::SendToClient { id, request } => {
                        (call_id, client_start_time) = (Some(id), Instant::now());
                        let result = self.client.send_request(request, self.rules.execution.fork);
                        tasks.push(result.map(move |it| Ok(Event::from_result(id, it))).boxed());
                    }
                    Action::Sync(job) => {
                        let result = tokio::task::spawn_blocking(|| job.run());
                        let finish = async { result.await?.map(|()| Event::Synced) };
                        tasks.push(finish.map(|result| Ok(result?)).boxed());
                    }
                    Action::FinishBuild { build_id, content } => {
                        let request: Option<BuildRequest> = replies.remove(&build_id);
                        _ = request.map(|request| request.reply.send(content));
                    }
                    Action::ReportHead { head, finalized_number } => {
                        let ExecutionHead { hash, number, slot } = head;
                        let client_us = client_duration.as_micros() as u64;
                        tracing::info!(slot, number, %hash, finalized_number, client_us, "execution head");
                    }
                }
            }
            let event = tokio::select! {
                Some(result) = tasks.next() => result?,
                Ok(()) = views.changed() => {
                    let Some(view) = *views.borrow_and_update() else { continue };
                    (client_duration, client_start_time) = (Duration::ZERO, Instant::now());
                    Event::View(view)
                }
                Ok(()) = stored_roots.changed() => Event::PayloadStored(*stored_roots.borrow_and_update()),
                Some(request) = build_requests.recv() => {
                    let BuildRequest { slot, parent, .. } = request;
                    let timeout = self.rules.network.get_slot_start(slot).saturating_sub(read_system_time());
                    let timeout = timeout.min(self.rules.network.get_slot_duration());
                    last_build_id += 1;
                    replies.insert(last_build_id, request);
                    Event::BuildRequested { build_id: last_build_id, slot, parent, timeout }
                }
                () = tokio::time::sleep(delay) => continue,
            };
            if matches!(event, Event::Response { id, .. } if call_id == Some(id)) {
                client_duration += client_start_time.elapsed();
            }
            machine.handle_event(event, start_time.elapsed())?;
        }
    }
}
