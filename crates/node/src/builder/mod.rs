//! A builder: an HTTP client that bids before each slot and reveals the payloads that win.
//!
//! It talks to all of its nodes at once, so a dead or paused node delays nothing. A generated
//! payload needs no storage: it is a function of the key, the slot and the policy's plan.

mod finality;
mod key;
mod policy;
mod publisher;
mod queue;
mod schedule;
mod signer;
#[cfg(test)]
mod tests;
mod uplink;
mod uploads;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError, Event};
use cassowary_api::schema::{BidParent, EventTopic};
use cassowary_types::{
    ENVELOPE_PREFIX_BYTES, ExecutionPayloadBid, NetworkConfig, Root, SignedExecutionPayloadBid,
    Slot, Timestamp, TreeHash, get_epoch, read_system_time,
};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use key::BuilderKey;
use parking_lot::Mutex;
pub use policy::{BuilderPolicy, LogNormalPolicy, PayloadPlan, RevealDecision, RevealMode};
pub use publisher::{Publication, PublishError, PublishOptions, publish_payloads};
use queue::{BranchCache, PayloadQueue};
use schedule::BidSchedule;
pub use signer::PayloadSigner;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use uplink::{MIN_CONGESTING_BYTES, UplinkState};
use uploads::UploadProgress;

/// Parents that the builder bids on per node and round.
const MAX_BID_PARENT_COUNT: usize = 4;
/// Slots after a reveal's planned time during which the builder keeps trying.
const REVEAL_WINDOW_SLOTS: u32 = 4;
/// Blocks of one slot that are revealed on one node's word, since a node can invent any number.
const MAX_REVEALS_PER_NODE_AND_SLOT: usize = 4;
/// Concurrent uploads of payloads to one node, which bound its share of the builder's uplink.
const MAX_UPLOADS_PER_NODE: usize = 2;
/// Twelfths of a slot at which the builder asks for the head of a node that has announced no block.
const HEAD_POLL_TWELFTHS: [u32; 2] = [1, 4];
/// The upper bound of the wait before a reconnection or another reveal attempt.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A block that contains a bid of this builder.
struct WinningBlock {
    root: Root,
    bid: ExecutionPayloadBid,
    /// The index of the node that reported it.
    node_index: usize,
}

/// No node can use up the cache or the uploads of another.
struct NodeState {
    client: ApiClient,
    cache: BranchCache,
    upload_permits: Semaphore,
    /// The slot of the last `block` event that the builder has handled.
    last_event_slot: AtomicU64,
}

struct Builder {
    signer: Arc<PayloadSigner>,
    nodes: Vec<NodeState>,
    policy: Box<dyn BuilderPolicy>,
    /// `None` generates the payloads.
    queue: Option<Arc<PayloadQueue>>,
    uplink: Mutex<UplinkState>,
}

/// Bids generated payloads and reveals them through `nodes`, until the future is dropped.
pub async fn run_builder(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
) -> Infallible {
    Builder::new(PayloadSigner { config, key }, nodes, policy, None).run().await
}

async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time.saturating_sub(read_system_time())).await;
}

impl Builder {
    fn new(
        signer: PayloadSigner,
        nodes: Vec<ApiClient>,
        policy: impl BuilderPolicy,
        queue: Option<Arc<PayloadQueue>>,
    ) -> Self {
        let create_state = |client| {
            let upload_permits = Semaphore::new(MAX_UPLOADS_PER_NODE);
            let (cache, last_event_slot) = Default::default();
            NodeState { client, cache, upload_permits, last_event_slot }
        };
        let nodes = nodes.into_iter().map(create_state).collect();
        Self {
            signer: Arc::new(signer),
            nodes,
            policy: Box::new(policy),
            queue,
            uplink: Mutex::default(),
        }
    }

    async fn run(&self) -> Infallible {
        let (sender, receiver) = mpsc::channel(1);
        let bidders =
            join_all(self.nodes.iter().map(|node| self.run_bidder(&node.client, &node.cache)));
        let watchers =
            join_all((0..self.nodes.len()).map(|index| self.run_watcher(index, &sender)));
        let pollers =
            join_all((0..self.nodes.len()).map(|index| self.run_head_poller(index, &sender)));
        tokio::join!(self.run_revealer(receiver), bidders, watchers, pollers).0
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

    async fn run_bidder(&self, node: &ApiClient, cache: &BranchCache) {
        let config = self.get_config();
        let node = node.clone().with_timeout(config.get_slot_duration());
        let mut submitted_bids = HashSet::new();
        let mut schedule = BidSchedule::default();
        let first_slot = self.wait_for_bid_expiry(&node).await;
        loop {
            let slot = schedule.wait_for_round(config, read_system_time).await;
            if slot < first_slot {
                continue;
            }
            submitted_bids.retain(|(bid_slot, _)| *bid_slot == slot);
            let result = self.submit_bids(&node, slot, &mut submitted_bids, cache).await;
            if let Err(error) = result {
                tracing::warn!(slot, node = node.get_url(), %error, "cannot submit a bid");
            }
        }
    }

    /// Waits until no bid can equal one that was signed before the start, if the policy asks for
    /// that, and returns the first slot to bid for. The clock can have stepped back, so this also
    /// awaits a newer head, which no earlier bid can name as its parent.
    async fn wait_for_bid_expiry(&self, node: &ApiClient) -> Slot {
        let delay = self.policy.get_first_bid_delay();
        if delay.is_zero() {
            return 0;
        }
        let (end_time, mut start_head_slot) = (Instant::now() + delay, None);
        loop {
            let head = node.get_header(BlockId::Head).await;
            let interval = match head.map(|head| head.header.message.slot) {
                Ok(slot) if slot > *start_head_slot.get_or_insert(slot) => {
                    tokio::time::sleep_until(end_time).await;
                    return slot.saturating_add(1);
                }
                Ok(_) => self.get_retry_interval(),
                Err(error) => {
                    tracing::warn!(node = node.get_url(), %error, "cannot submit a bid");
                    self.get_config().get_slot_duration() / 2
                }
            };
            tokio::time::sleep(interval).await;
        }
    }

    async fn submit_bids(
        &self,
        node: &ApiClient,
        slot: Slot,
        submitted_bids: &mut HashSet<(Slot, BidParent)>,
        cache: &BranchCache,
    ) -> Result<(), ClientError> {
        // A slower disk would make every bid late, although the record is in time for the reveal.
        let remaining_time =
            self.get_config().get_slot_start(slot).saturating_sub(read_system_time());
        let save_deadline = Instant::now() + remaining_time / 2;
        let mut result = Ok(());
        for parent in node.get_bid_parents(slot).await?.into_iter().take(MAX_BID_PARENT_COUNT) {
            if !submitted_bids.contains(&(slot, parent))
                && let Some(bid) = self.create_bid(node, slot, parent, cache, save_deadline).await?
            {
                match node.submit_bid(&bid).await {
                    Ok(()) => drop(submitted_bids.insert((slot, parent))),
                    Err(error) => result = Err(error),
                }
            }
        }
        result
    }

    /// Returns `None` if the branch `parent` has all of the queue's payloads, the queue refuses the bid,
    /// or the uplink is busy.
    /// A restart can reveal only a bid whose record is durable, so this awaits that until `save_deadline`.
    async fn create_bid(
        &self,
        node: &ApiClient,
        slot: Slot,
        parent: BidParent,
        cache: &BranchCache,
        save_deadline: Instant,
    ) -> Result<Option<SignedExecutionPayloadBid>, ClientError> {
        let plan = self.policy.plan_payload(slot);
        let sign_bid = |content: Option<Bytes>| {
            self.run_signer(move |signer| {
                let content = content.unwrap_or_else(|| signer.generate_content(slot, &plan));
                signer.sign_bid(slot, parent, plan.bid_value, content)
            })
        };
        let Some(queue) = &self.queue else { return Ok(sign_bid(None).await.flatten()) };
        let index = queue.count_included(node, slot, parent, cache).await?;
        if self.uplink.lock().is_draining(slot, index) {
            return Ok(None);
        }
        let content @ Some(_) = queue.get_content(index) else { return Ok(None) };
        let bid =
            sign_bid(content).await.flatten().filter(|bid| queue.record_bid(&bid.message, index));
        _ = tokio::time::timeout_at(save_deadline, queue.wait_for_save()).await;
        Ok(bid)
    }

    async fn run_watcher(&self, node_index: usize, sender: &mpsc::Sender<WinningBlock>) {
        loop {
            if let Err(error) = self.watch_blocks(node_index, sender).await {
                tracing::debug!(node = self.nodes[node_index].client.get_url(), %error, "block stream failed");
            }
            tokio::time::sleep(self.get_retry_interval()).await;
        }
    }

    /// An event stream can be silent while requests succeed, if it is half-open or a proxy has sent it
    /// to another node. Bids then still win.
    async fn run_head_poller(&self, node_index: usize, sender: &mpsc::Sender<WinningBlock>) {
        let (config, node) = (self.get_config(), &self.nodes[node_index]);
        let mut schedule = BidSchedule::default();
        loop {
            let slot =
                schedule.wait_for_twelfth(config, HEAD_POLL_TWELFTHS, read_system_time).await;
            if node.last_event_slot.load(Ordering::Relaxed) != slot
                && self.queue.as_ref().is_none_or(|queue| queue.has_bid(slot))
                && let Err(error) = self.check_block(node_index, BlockId::Head, sender).await
            {
                tracing::debug!(node = node.client.get_url(), %error, "cannot get the head");
            }
        }
    }

    async fn watch_blocks(
        &self,
        node_index: usize,
        sender: &mpsc::Sender<WinningBlock>,
    ) -> Result<(), ClientError> {
        let mut events = self.nodes[node_index].client.subscribe(&[EventTopic::Block]).await?;
        // The head covers a block that arrived while this builder or the node was down.
        self.check_block(node_index, BlockId::Head, sender).await?;
        let mut warned_epoch = None;
        while let Some(event) = events.read_event().await? {
            let Event::Block(event) = event else { continue };
            if event.builder_index == self.signer.key.builder_index {
                self.check_block(node_index, BlockId::Root(event.block), sender).await?;
            }
            self.nodes[node_index].last_event_slot.store(event.slot, Ordering::Relaxed);
            let (config, now) = (self.get_config(), read_system_time());
            let epoch = get_epoch(config.get_slot_at(now));
            if event.slot > config.get_slot_at(now + config.get_slot_duration() / 6)
                && warned_epoch.replace(epoch) != Some(epoch)
            {
                tracing::warn!(
                    slot = event.slot,
                    node = self.nodes[node_index].client.get_url(),
                    "a block precedes its slot on the local clock; a slow clock makes bids and reveals late"
                );
            }
        }
        Ok(())
    }

    async fn check_block(
        &self,
        node_index: usize,
        id: BlockId,
        sender: &mpsc::Sender<WinningBlock>,
    ) -> Result<(), ClientError> {
        let block = self.nodes[node_index].client.get_block(id).await?.message;
        let bid = *block.get_bid();
        if bid.builder_index == self.signer.key.builder_index {
            // The receiver lives as long as this future.
            let _ =
                sender.send(WinningBlock { root: block.tree_hash_root(), bid, node_index }).await;
        }
        Ok(())
    }

    async fn run_revealer(&self, mut receiver: mpsc::Receiver<WinningBlock>) -> Infallible {
        // By slot and root: the index of the node that reported the block first.
        let mut known_blocks = BTreeMap::<Slot, HashMap<Root, usize>>::new();
        let mut reveals = FuturesUnordered::new();
        loop {
            let block = tokio::select! {
                Some(block) = receiver.recv() => block,
                Some(()) = reveals.next() => continue,
            };
            let now = read_system_time();
            let is_due = |slot| {
                slot <= self.get_config().get_slot_at(now) + 1
                    && now <= *self.get_reveal_window(slot).end()
            };
            known_blocks.retain(|slot, _| is_due(*slot));
            if !is_due(block.bid.slot) {
                continue;
            }
            let slot_blocks = known_blocks.entry(block.bid.slot).or_default();
            let report_count = slot_blocks.values().filter(|it| **it == block.node_index).count();
            if report_count < MAX_REVEALS_PER_NODE_AND_SLOT
                && let Entry::Vacant(entry) = slot_blocks.entry(block.root)
            {
                entry.insert(block.node_index);
                reveals.push(self.reveal_payload(block));
            }
        }
    }

    /// Returns the times from the planned reveal of `slot` to its last attempt.
    fn get_reveal_window(&self, slot: Slot) -> RangeInclusive<Timestamp> {
        let config = self.get_config();
        let offset = self.policy.plan_payload(slot).reveal_offset.unwrap_or_default();
        let reveal_time = config.get_slot_start(slot).saturating_add(offset);
        reveal_time..=reveal_time.saturating_add(config.get_slot_duration() * REVEAL_WINDOW_SLOTS)
    }

    async fn reveal_payload(&self, block: WinningBlock) {
        let WinningBlock { root: block_root, bid, node_index } = block;
        let (config, slot) = (self.get_config(), bid.slot);
        let plan = self.policy.plan_payload(slot);
        let (reveal_time, deadline) = self.get_reveal_window(slot).into_inner();
        let queued_content = match &self.queue {
            Some(queue) => Some(queue.release_content(&bid).await),
            None => None,
        };
        let sign = move |signer: &PayloadSigner| {
            let content =
                queued_content.unwrap_or_else(|| Some(signer.generate_content(slot, &plan)))?;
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
        let progress = UploadProgress::default();
        let payload_index = self.queue.as_ref().and_then(|queue| queue.find_index(&bid));
        let is_single_upload = payload_index
            .is_some_and(|index| self.uplink.lock().select_single_upload(slot, index, bytes));
        let monitored_index = payload_index
            .filter(|_| !is_single_upload && self.nodes.len() > 1 && bytes >= MIN_CONGESTING_BYTES);
        let cancellation =
            async { self.wait_for_congestion(&progress, slot, monitored_index?, bytes).await };
        let submissions = self.nodes.iter().enumerate().map(async |(index, state)| {
            let node = &state.client;
            if is_single_upload && index != node_index {
                return None;
            }
            // Another node may have invented the block, and each refused upload costs the uplink.
            let find_block = async || node.get_header(BlockId::Root(block_root)).await.map(drop);
            if index != node_index && self.retry_submission(find_block, deadline).await.is_err() {
                return None;
            }
            if plan.reveal_mode != RevealMode::Sealed {
                decision.clone().await;
            }
            progress.record_start(index);
            let record_result =
                |result: &Result<(), ClientError>| progress.record_result(index, result);
            let mut key = None;
            if let Some(sealed) = &sealed {
                let offset = plan.get_seal_offset(sealed.body.len(), config.get_slot_duration());
                sleep_until(config.get_slot_start(slot) + offset).await;
                let submit =
                    || node.submit_sealed_payload(sealed.body.clone()).inspect(record_result);
                key = self.retry_upload(state, submit, reveal_time).await.ok().map(|()| sealed.key);
            }
            decision.clone().await;
            plan.reveal_offset?;
            if let Some(key) = key
                && node.submit_seal_key(&key).await.is_ok()
            {
                return Some(Ok(()));
            }
            let submit = || node.submit_envelope(envelope.clone()).inspect(record_result);
            Some(self.retry_upload(state, submit, deadline).await)
        });
        let submissions = submissions.map(|it| it.inspect(|result| progress.record_reveal(result)));
        let results = async {
            tokio::select! {
                results = join_all(submissions) => results,
                Some(result) = cancellation => vec![Some(result)],
            }
        };
        let (results, ()) = tokio::join!(results, decision.clone());
        match results.into_iter().flatten().reduce(Result::or) {
            None => tracing::info!(slot, %block_root, "withheld the payload"),
            Some(Err(error)) => {
                tracing::warn!(slot, %block_root, %error, "no node took the payload")
            }
            Some(Ok(())) => {
                if monitored_index.is_some() {
                    self.uplink.lock().record_success(slot);
                }
                tracing::info!(slot, %block_root, bytes, "revealed the payload")
            }
        }
    }

    async fn retry_upload<Submission: Future<Output = Result<(), ClientError>>>(
        &self,
        node: &NodeState,
        submit: impl Fn() -> Submission,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let submit_with_permit = async || {
            let timeout = deadline.saturating_sub(read_system_time());
            let permit = tokio::time::timeout(timeout, node.upload_permits.acquire()).await;
            let _permit = permit.map_err(|_| ClientError::StreamTimeout)?;
            submit().await
        };
        self.retry_submission(submit_with_permit, deadline).await
    }

    /// Retries every error, since a node also refuses a request for a block that it does not yet have.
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
