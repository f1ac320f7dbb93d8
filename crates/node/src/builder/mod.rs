//! A builder: an HTTP client that bids before each slot and reveals the payloads that win.
//!
//! It talks to all of its nodes at once, so a dead or paused node delays nothing. It stores
//! nothing: a generated payload is a function of the key, the slot and the policy's plan.

mod key;
mod policy;
mod queue;
mod signer;

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError, Event};
use cassowary_api::schema::{BidParent, EventTopic};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::{
    ENVELOPE_PREFIX_BYTES, ExecutionPayloadBid, NetworkConfig, Root, SignedExecutionPayloadBid,
    Slot, Timestamp, TreeHash, read_system_time,
};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use key::BuilderKey;
pub use policy::{BuilderPolicy, LogNormalPolicy, PayloadPlan, RevealDecision, RevealMode};
use queue::PayloadQueue;
pub use signer::PayloadSigner;
use tokio::sync::mpsc;

/// Twelfths of the previous slot at which the builder bids. The second round covers a head that
/// changed after the first, and a node that missed it.
const BID_TWELFTHS: [u32; 2] = [8, 11];
/// Parents that the builder bids on per node and round.
const MAX_BID_PARENT_COUNT: usize = 4;
/// Slots after a reveal's planned time during which the builder keeps trying.
const REVEAL_WINDOW_SLOTS: u32 = 4;
/// Blocks with this builder's bid that are remembered, or whose reveal is in progress.
const MAX_TRACKED_BLOCK_COUNT: usize = 64;
/// The upper bound of the wait before a reconnection or another reveal attempt.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A block that contains a bid of this builder.
struct WinningBlock {
    root: Root,
    bid: ExecutionPayloadBid,
}

struct Builder {
    signer: Arc<PayloadSigner>,
    nodes: Vec<ApiClient>,
    policy: Box<dyn BuilderPolicy>,
    /// `None` generates the payloads.
    queue: Option<Arc<PayloadQueue>>,
}

#[derive(Debug, thiserror::Error)]
#[error("a payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
pub struct OversizedPayload(pub usize);

/// Bids generated payloads and reveals them through `nodes`, until the future is dropped.
pub async fn run_builder(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
) -> Infallible {
    let signer = Arc::new(PayloadSigner { config, key });
    Builder { signer, nodes, policy: Box::new(policy), queue: None }.run().await
}

/// Has the chain include each of `contents` once, in order, and ignores the sizes that `policy`
/// plans. Returns once the channel is closed and all are finalized. An oversized one ends the input,
/// and is reported once those before it are finalized.
pub async fn publish_payloads(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
    mut contents: mpsc::Receiver<Bytes>,
) -> Result<(), OversizedPayload> {
    let queue = Arc::new(PayloadQueue::new(config.get_slot_at(read_system_time()) + 1));
    let mut finality_checks = tokio::time::interval(config.get_slot_duration());
    let signer = Arc::new(PayloadSigner { config, key });
    let builder = Builder { signer, nodes, policy: Box::new(policy), queue: Some(queue.clone()) };
    let fill_queue = async {
        let mut outcome = None;
        loop {
            if let Some(outcome) = outcome.take_if(|_| queue.is_empty()) {
                return outcome;
            }
            tokio::select! {
                content = contents.recv(), if outcome.is_none() && queue.has_space() => match content {
                    Some(content) if content.len() <= MAX_PAYLOAD_BYTES => queue.push_content(content),
                    Some(content) => outcome = Some(Err(OversizedPayload(content.len()))),
                    None => outcome = Some(Ok(())),
                },
                // The bidders report a node's failures.
                _ = finality_checks.tick() => {
                    join_all(builder.nodes.iter().map(|node| queue.remove_finalized(node))).await;
                }
            }
        }
    };
    tokio::select! {
        outcome = fill_queue => outcome,
        never = builder.run() => match never {},
    }
}

async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time.saturating_sub(read_system_time())).await;
}

impl Builder {
    async fn run(&self) -> Infallible {
        let (sender, receiver) = mpsc::channel(MAX_TRACKED_BLOCK_COUNT);
        let bidders = join_all(self.nodes.iter().map(|node| self.run_bidder(node)));
        let watchers = join_all(self.nodes.iter().map(|node| self.run_watcher(node, &sender)));
        tokio::join!(self.run_revealer(receiver), bidders, watchers).0
    }

    fn get_config(&self) -> &NetworkConfig {
        &self.signer.config
    }

    fn get_retry_interval(&self) -> Duration {
        (self.get_config().get_slot_duration() / 12).min(MAX_RETRY_INTERVAL)
    }

    /// Runs `sign` off the runtime's threads, since it hashes up to 10 MiB.
    async fn run_signer<T: Send + 'static>(
        &self,
        sign: impl FnOnce(&PayloadSigner) -> T + Send + 'static,
    ) -> Option<T> {
        let signer = Arc::clone(&self.signer);
        tokio::task::spawn_blocking(move || sign(&signer)).await.ok()
    }

    async fn run_bidder(&self, node: &ApiClient) {
        let config = self.get_config();
        let node = node.clone().with_timeout(config.get_slot_duration());
        loop {
            let now = read_system_time();
            let current_slot = config.get_slot_at(now);
            let mut submitted_parents = HashSet::new();
            for twelfths in BID_TWELFTHS {
                sleep_until(config.get_slot_time(current_slot, twelfths)).await;
                let slot = current_slot + 1;
                if let Err(error) = self.submit_bids(&node, slot, &mut submitted_parents).await {
                    tracing::warn!(slot, node = node.get_url(), %error, "cannot submit a bid");
                }
            }
            sleep_until(config.get_slot_start(current_slot + 1)).await;
        }
    }

    async fn submit_bids(
        &self,
        node: &ApiClient,
        slot: Slot,
        submitted_parents: &mut HashSet<BidParent>,
    ) -> Result<(), ClientError> {
        let mut result = Ok(());
        for parent in node.get_bid_parents(slot).await?.into_iter().take(MAX_BID_PARENT_COUNT) {
            if !submitted_parents.contains(&parent)
                && let Some(bid) = self.create_bid(node, slot, parent).await?
            {
                match node.submit_bid(&bid).await {
                    Ok(()) => drop(submitted_parents.insert(parent)),
                    Err(error) => result = Err(error),
                }
            }
        }
        result
    }

    /// Returns `None` if the branch `parent` has all of the queue's payloads.
    async fn create_bid(
        &self,
        node: &ApiClient,
        slot: Slot,
        parent: BidParent,
    ) -> Result<Option<SignedExecutionPayloadBid>, ClientError> {
        let plan = self.policy.plan_payload(slot);
        let sign_bid = |content: Option<Bytes>| {
            self.run_signer(move |signer| {
                let content = content.unwrap_or_else(|| signer.generate_content(slot, &plan));
                signer.sign_bid(slot, parent, plan.bid_value, content)
            })
        };
        let Some(queue) = &self.queue else { return Ok(sign_bid(None).await.flatten()) };
        let index = queue.count_included(node, parent).await?;
        let content @ Some(_) = queue.get_content(index) else { return Ok(None) };
        Ok(sign_bid(content).await.flatten().inspect(|bid| queue.record_bid(&bid.message, index)))
    }

    async fn run_watcher(&self, node: &ApiClient, sender: &mpsc::Sender<WinningBlock>) {
        loop {
            if let Err(error) = self.watch_blocks(node, sender).await {
                tracing::debug!(node = node.get_url(), %error, "block stream failed");
            }
            tokio::time::sleep(self.get_retry_interval()).await;
        }
    }

    async fn watch_blocks(
        &self,
        node: &ApiClient,
        sender: &mpsc::Sender<WinningBlock>,
    ) -> Result<(), ClientError> {
        let mut events = node.subscribe(&[EventTopic::Block]).await?;
        // The head covers a block that arrived while this builder or the node was down.
        self.check_block(node, BlockId::Head, sender).await?;
        while let Some(event) = events.read_event().await? {
            if let Event::Block(event) = event
                && event.builder_index == self.signer.key.builder_index
            {
                self.check_block(node, BlockId::Root(event.block), sender).await?;
            }
        }
        Ok(())
    }

    async fn check_block(
        &self,
        node: &ApiClient,
        id: BlockId,
        sender: &mpsc::Sender<WinningBlock>,
    ) -> Result<(), ClientError> {
        let block = node.get_block(id).await?.message;
        let bid = *block.get_bid();
        if bid.builder_index == self.signer.key.builder_index {
            // The receiver lives as long as this future.
            let _ = sender.send(WinningBlock { root: block.tree_hash_root(), bid }).await;
        }
        Ok(())
    }

    async fn run_revealer(&self, mut receiver: mpsc::Receiver<WinningBlock>) -> Infallible {
        let mut known_blocks = BTreeSet::new();
        let mut reveals = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(block) = receiver.recv(), if reveals.len() < MAX_TRACKED_BLOCK_COUNT => {
                    if known_blocks.insert((block.bid.slot, block.root)) {
                        reveals.push(self.reveal_payload(block));
                    }
                    if known_blocks.len() > MAX_TRACKED_BLOCK_COUNT {
                        known_blocks.pop_first();
                    }
                }
                Some(()) = reveals.next() => {}
            }
        }
    }

    async fn reveal_payload(&self, WinningBlock { root: block_root, bid }: WinningBlock) {
        let (config, slot) = (self.get_config(), bid.slot);
        let plan = self.policy.plan_payload(slot);
        let reveal_time =
            config.get_slot_start(slot).saturating_add(plan.reveal_offset.unwrap_or_default());
        let deadline = reveal_time.saturating_add(config.get_slot_duration() * REVEAL_WINDOW_SLOTS);
        let now = read_system_time();
        if now > deadline || slot > config.get_slot_at(now) + 1 {
            return;
        }
        let content = self.queue.as_ref().and_then(|queue| queue.find_bid_content(&bid));
        let sign = move |signer: &PayloadSigner| {
            let content = content.unwrap_or_else(|| signer.generate_content(slot, &plan));
            let envelope = signer.sign_envelope(block_root, &bid, content)?;
            let parity_stripe_count = plan.reveal_mode.get_parity_stripe_count();
            let sealed =
                parity_stripe_count.and_then(|count| signer.seal_envelope(&envelope, count));
            Some((Bytes::from(envelope.encode()), sealed))
        };
        let Some((envelope, sealed)) = self.run_signer(sign).await.flatten() else {
            tracing::warn!(slot, %block_root, "the bid commits to a payload that this process does not have");
            return;
        };
        let bytes = envelope.len() - ENVELOPE_PREFIX_BYTES;
        let decision = async {
            sleep_until(reveal_time).await;
            let (envelope, time) = (envelope.clone(), read_system_time());
            self.policy.observe_decision(RevealDecision { slot, block_root, plan, envelope, time });
        }
        .shared();
        let submissions = self.nodes.iter().map(async |node| {
            if plan.reveal_mode != RevealMode::Sealed {
                decision.clone().await;
            }
            let mut key = None;
            if let Some(sealed) = &sealed {
                let offset = plan.get_seal_offset(sealed.body.len(), config.get_slot_duration());
                sleep_until(config.get_slot_start(slot) + offset).await;
                let submit = || node.submit_sealed_payload(sealed.body.clone());
                key = self.retry_submission(submit, reveal_time).await.ok().map(|()| sealed.key);
            }
            decision.clone().await;
            plan.reveal_offset?;
            if let Some(key) = key
                && node.submit_seal_key(&key).await.is_ok()
            {
                return Some(Ok(()));
            }
            Some(self.retry_submission(|| node.submit_envelope(envelope.clone()), deadline).await)
        });
        let (results, ()) = tokio::join!(join_all(submissions), decision.clone());
        match results.into_iter().flatten().reduce(Result::or) {
            None => tracing::info!(slot, %block_root, "withheld the payload"),
            Some(Err(error)) => {
                tracing::warn!(slot, %block_root, %error, "no node took the payload")
            }
            Some(Ok(())) => {
                tracing::info!(slot, %block_root, bytes, "revealed the payload")
            }
        }
    }

    /// Retries every error, since a node also refuses a payload whose block it does not yet have.
    async fn retry_submission<Submission: Future<Output = Result<(), ClientError>>>(
        &self,
        submit: impl Fn() -> Submission,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let mut retry_interval = self.get_retry_interval();
        loop {
            let result = submit().await;
            if result.is_ok() || read_system_time() + retry_interval > deadline {
                return result;
            }
            tokio::time::sleep(retry_interval).await;
            retry_interval = (retry_interval * 2).min(self.get_config().get_slot_duration() / 3);
        }
    }
}
