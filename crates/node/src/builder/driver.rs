//! Runs a `BuilderMachine` with HTTP, worker threads and the system's clocks.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError, Event as NodeEvent};
use cassowary_api::schema::EventTopic;
use cassowary_types::{NetworkConfig, PublicKey, read_system_time};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::earlier_runs::ProvenHeaders;
use super::finality::{FinalityProver, PROGRESS_TIMEOUT};
use super::machine::{
    Action, BlockSummary, BuilderMachine, Event, InputStatus, PublishedInput, Request, Response,
    Time,
};
use super::trusted_root::TrustedRoots;
use super::{
    BuilderKey, BuilderPolicy, GeneratedSource, PayloadSigner, PayloadSource, Progress,
    PublishError,
};

const MAX_RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// A round's requests time out after a slot, and no sooner than this.
const MIN_ROUND_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type SaveProgress = dyn Fn(&Progress) -> Result<(), PublishError> + Send + Sync;

/// The driver's side of a `PublishedInput`.
pub(super) struct InputLink {
    pub input: PublishedInput,
    pub status: watch::Receiver<InputStatus>,
    pub headers: watch::Sender<ProvenHeaders>,
    /// It blocks.
    pub save_progress: Arc<SaveProgress>,
}

pub(super) struct Driver {
    pub signer: Arc<PayloadSigner>,
    pub policy: Arc<dyn BuilderPolicy>,
    pub source: Arc<dyn PayloadSource>,
    pub nodes: Vec<ApiClient>,
    /// `None` proves no finality.
    pub trusted_roots: Option<TrustedRoots>,
}

/// Bids generated payloads and reveals them through `nodes`, until the future is dropped.
pub async fn run_builder(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
) -> Infallible {
    let (signer, policy) = (Arc::new(PayloadSigner { config, key }), Arc::new(policy));
    let source = Arc::new(GeneratedSource { signer: signer.clone(), policy: policy.clone() });
    let driver = Driver { signer, policy, source, nodes, trusted_roots: None };
    let result = driver.run_machine(None).await;
    unreachable!("a builder without an input, a disk or a trusted root ended with {result:?}")
}

/// Like `run_builder`, with the contents of `source`. Returns the first error of that.
pub async fn run_builder_with_source(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
    source: Arc<dyn PayloadSource>,
) -> io::Error {
    let (signer, policy) = (Arc::new(PayloadSigner { config, key }), Arc::new(policy));
    let driver = Driver { signer, policy, source, nodes, trusted_roots: None };
    match driver.run_machine(None).await {
        Err(PublishError::Spool(error)) => error,
        result => {
            unreachable!("a builder without an input or a trusted root ended with {result:?}")
        }
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> T {
    let result = tokio::task::spawn_blocking(task).await;
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

impl Driver {
    /// Returns once the input has ended and is finalized.
    pub async fn run_machine(&self, link: Option<InputLink>) -> Result<(), PublishError> {
        let (input, mut status, save_progress, headers) = match link {
            Some(link) => {
                (Some(link.input), Some(link.status), Some(link.save_progress), link.headers)
            }
            None => (None, None, None, watch::Sender::default()),
        };
        let names = self.nodes.iter().map(|node| node.get_url().into()).collect();
        let mut machine =
            BuilderMachine::new(self.signer.clone(), self.policy.clone(), names, input);
        let (config, start_time) = (&self.signer.config, Instant::now());
        let public_key = config.signature_scheme.derive_public_key(&self.signer.key.secret_key);
        let read_time = || Time { system: read_system_time(), monotonic: start_time.elapsed() };
        let (sender, mut events) = mpsc::channel(1);
        let prover =
            self.trusted_roots.as_ref().map(|it| FinalityProver::new(config, it, &self.nodes));
        let mut tasks = FuturesUnordered::<BoxFuture<Result<Event, PublishError>>>::new();
        for node in 0..self.nodes.len() {
            tasks.push(self.watch_node(node, sender.clone()).map(|never| match never {}).boxed());
            if let Some(prover) = &prover {
                tasks.push(prover.follow_node(node, sender.clone()).map(Err).boxed());
            }
        }
        loop {
            let (actions, delay) = machine.poll_actions(read_time());
            if let Some(outcome) = machine.get_outcome() {
                return Ok(outcome?);
            }
            tasks.extend(actions.into_iter().map(|action| match action {
                Action::Send { id, node, request } => {
                    let result = self.send_request(node, request, public_key);
                    let result = result.map(|result| result.map_err(|error| error.to_string()));
                    result.map(move |result| Ok(Event::Response { id, result })).boxed()
                }
                Action::Run { id, job } => {
                    let (signer, source) = (self.signer.clone(), self.source.clone());
                    let finish_job = move |output: io::Result<_>| {
                        Ok(Event::JobFinished { id, output: output.map_err(PublishError::Spool)? })
                    };
                    run_blocking(move || finish_job(job.run(&signer, &*source))).boxed()
                }
                Action::Save(progress) => {
                    let save_progress = save_progress.clone();
                    let save = move || save_progress.map_or(Ok(()), |save| save(&progress));
                    run_blocking(move || save().map(|()| Event::Saved)).boxed()
                }
            }));
            let read_status = async {
                let status = status.as_mut()?;
                status.changed().await.ok().map(|()| *status.borrow_and_update())
            };
            let event = tokio::select! {
                Some(result) = tasks.next() => result?,
                Some(event) = events.recv() => event,
                Some(status) = read_status => Event::InputChanged(status),
                () = tokio::time::sleep(delay) => continue,
            };
            match event {
                Event::Finalized(header) => headers.send_modify(|it| it.finalized = header),
                Event::Attested(header) => headers.send_modify(|it| it.attested = header),
                _ => {}
            }
            machine.handle_event(event, read_time());
        }
    }

    async fn send_request(
        &self,
        node: usize,
        request: Request,
        public_key: PublicKey,
    ) -> Result<Response, ClientError> {
        let node = &self.nodes[node];
        let round_timeout = self.signer.config.get_slot_duration().max(MIN_ROUND_TIMEOUT);
        let round_node = node.clone().with_timeout(round_timeout);
        let result = match request {
            Request::GetParents(slot) => {
                let terms = round_node.get_builder_terms(&public_key, slot);
                let (parents, terms) = tokio::join!(round_node.get_bid_parents(slot), terms);
                return Ok(Response::Parents(parents?, terms.ok()));
            }
            Request::GetBlock(id) => {
                let block = round_node.get_block(id).await?;
                return Ok(Response::Block(BlockSummary::new(&block.message)));
            }
            Request::GetRecords { first_slot, count, trusted_root } => {
                let node = node.clone().with_progress_timeout(PROGRESS_TIMEOUT);
                let records = node.get_history_records(first_slot, count, Some(trusted_root));
                return match records.await {
                    Err(error) if error.is_gone() => Ok(Response::RecordsGone(error.to_string())),
                    result => result.map(Response::Records),
                };
            }
            Request::FindBlock(root) => node.get_header(BlockId::Root(root)).await.map(drop),
            Request::SubmitBid(bid) => round_node.submit_bid(&bid).await,
            Request::SubmitCiphertext(body) => node.submit_sealed_payload(body).await,
            Request::SubmitKey(key) => node.submit_seal_key(&key).await,
            Request::SubmitEnvelope(body) => node.submit_envelope(body).await,
        };
        result.map(|()| Response::Accepted)
    }

    async fn watch_node(&self, node: usize, sender: mpsc::Sender<Event>) -> Infallible {
        let client = &self.nodes[node];
        let interval = (self.signer.config.get_slot_duration() / 12).min(MAX_RECONNECT_INTERVAL);
        loop {
            // The receiver outlives this future.
            let result: Result<(), ClientError> = async {
                let mut stream = client.subscribe(&[EventTopic::Block]).await?;
                _ = sender.send(Event::StreamOpened { node }).await;
                while let Some(event) = stream.read_event().await? {
                    if let NodeEvent::Block(event) = event {
                        let (slot, root, builder_index) =
                            (event.slot, event.block, event.builder_index);
                        _ = sender
                            .send(Event::BlockAnnounced { node, slot, root, builder_index })
                            .await;
                    }
                }
                Ok(())
            }
            .await;
            if let Err(error) = result {
                tracing::debug!(node = client.get_url(), %error, "block stream failed");
            }
            tokio::time::sleep(interval).await;
        }
    }
}
