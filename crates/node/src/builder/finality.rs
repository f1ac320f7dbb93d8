//! Proves which of the queue's bids the finalized chain includes. It believes no node.

use std::time::Duration;

use cassowary_api::client::{ApiClient, ClientError, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower, HistoryRecordError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{BeaconBlockHeader, NetworkConfig, Root, TreeHash, read_system_time};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::queue::{BranchCache, PayloadQueue};

const RECORDS_PER_REQUEST: u64 = 64;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A node archives a checkpoint shortly after it has finalized it, so a failure is reported only
/// after this many rounds in succession, and then once an epoch.
const TOLERATED_FAILURE_COUNT: u64 = 3;
/// Finality is usually 2 to 3 epochs old.
const MAX_FINALIZED_AGE_SLOTS: u64 = 5 * SLOTS_PER_EPOCH;

#[derive(Debug, thiserror::Error)]
enum ProofError {
    #[error(
        "no bootstrap of the trusted root ({0}); a node without the whole history needs a recent \
         --trusted-root"
    )]
    NoBootstrap(ClientError),
    #[error(
        "the newest finalized block that a majority of the sync committee attests is {0} slots old"
    )]
    Stale(u64),
    #[error("its genesis_time is {actual}, expected {expected}")]
    GenesisTime { actual: u64, expected: u64 },
    #[error(transparent)]
    Bootstrap(#[from] BootstrapError),
    #[error(transparent)]
    Follow(#[from] FollowError),
    #[error(transparent)]
    Request(#[from] ClientError),
    #[error(transparent)]
    Record(#[from] HistoryRecordError),
}

pub(super) struct FinalityTracker<'a> {
    config: &'a NetworkConfig,
    queue: &'a PayloadQueue,
    trusted_root: Root,
    /// The follower with the newest finality that any node has proven.
    follower: Mutex<Option<Follower>>,
    /// What each node has last reported, by its index.
    genesis_times: Mutex<Vec<Option<u64>>>,
}

impl<'a> FinalityTracker<'a> {
    pub fn new(
        config: &'a NetworkConfig,
        queue: &'a PayloadQueue,
        trusted_root: Root,
        node_count: usize,
    ) -> Self {
        let genesis_times = vec![None; node_count].into();
        Self { config, queue, trusted_root, follower: Mutex::default(), genesis_times }
    }

    /// Asks `node` once a slot, until the future is dropped.
    pub async fn track_node(&self, node_index: usize, node: &ApiClient, cache: &BranchCache) {
        let node = &node.clone().with_progress_timeout(PROGRESS_TIMEOUT);
        let mut failure_count = 0;
        loop {
            let next_round_time = Instant::now() + self.config.get_slot_duration();
            self.queue.wait_until(|state| !state.is_empty()).await;
            let follow_result = self.follow_chain(node_index, node).await;
            let result = self.settle_bids(node, cache).await;
            match follow_result.and(result) {
                Ok(()) => failure_count = 0,
                Err(error) => {
                    if failure_count % SLOTS_PER_EPOCH == TOLERATED_FAILURE_COUNT {
                        tracing::warn!(node = node.get_url(), %error, "cannot prove finality");
                    }
                    failure_count += 1;
                }
            }
            tokio::time::sleep_until(next_round_time).await;
        }
    }

    /// Excludes a node of another launch of the same genesis state, which no signature tells apart.
    /// If all nodes are of one launch, every bid goes to it, and its finality is the one that counts.
    fn check_genesis_time(&self, node_index: usize, actual: u64) -> Result<(), ProofError> {
        let (mut times, expected) = (self.genesis_times.lock(), self.config.genesis_time);
        times[node_index] = Some(actual);
        let is_usable = actual == expected || times.iter().all(|time| *time == Some(actual));
        is_usable.then_some(()).ok_or(ProofError::GenesisTime { actual, expected })
    }

    async fn follow_chain(&self, node_index: usize, node: &ApiClient) -> Result<(), ProofError> {
        self.check_genesis_time(node_index, node.get_genesis().await?.genesis_time)?;
        let shared_follower = self.follower.lock().clone();
        let mut follower = match shared_follower {
            Some(follower) => follower,
            None => {
                let bootstrap = node.get_bootstrap(self.trusted_root).await;
                let bootstrap = bootstrap.map_err(ProofError::NoBootstrap)?;
                Follower::new(self.config.clone(), self.trusted_root, bootstrap)?
                    .with_majority_finality()
            }
        };
        loop {
            let current_slot = self.config.get_slot_at(read_system_time());
            let clock =
                FollowClock { current_slot, max_signature_slot: current_slot + SLOTS_PER_EPOCH };
            let result = node.advance_follower(&mut follower, clock, |_| {}).await;
            self.share_follower(&follower);
            if !result? {
                let age = current_slot.saturating_sub(follower.get_finalized_header().slot);
                return (age <= MAX_FINALIZED_AGE_SLOTS)
                    .then_some(())
                    .ok_or(ProofError::Stale(age));
            }
        }
    }

    fn share_follower(&self, follower: &Follower) {
        let mut shared_follower = self.follower.lock();
        if shared_follower.as_ref().is_none_or(|shared| follower.is_ahead_of(shared)) {
            *shared_follower = Some(follower.clone());
        }
    }

    /// Settles the bids before the finalized block. Unless `cache` has that block's count, this takes
    /// the history record of each bid's slot, which a node that has just joined can lack.
    async fn settle_bids(&self, node: &ApiClient, cache: &BranchCache) -> Result<(), ProofError> {
        let header = self.follower.lock().as_ref().map(Follower::get_finalized_header);
        let Some(header @ BeaconBlockHeader { slot: end_slot, .. }) = header else { return Ok(()) };
        let root = header.tree_hash_root();
        if let Some(count) = cache.find_count_before(root) {
            self.queue.settle_slots(end_slot, count);
        }
        while let Some(slots) = self.queue.get_bid_slots(end_slot, RECORDS_PER_REQUEST) {
            let count = slots.end() - slots.start() + 1;
            let records = node.get_history_records(*slots.start(), count, Some(root)).await?;
            slots.zip(&records).try_for_each(|(slot, record)| record.verify(slot, root))?;
            self.queue.apply_records(&records);
        }
        Ok(())
    }
}
