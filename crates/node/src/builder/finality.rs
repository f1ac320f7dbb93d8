//! Follows the chain as a light client, and gives the machine each header that it proves final.

use std::time::Duration;

use cassowary_api::client::{ApiClient, ClientError, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, TreeHash, read_system_time};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::PublishError;
use super::driver::run_blocking;
use super::machine::{Event, TOLERATED_FAILURE_COUNT};
use super::trusted_root::TrustedRoots;

pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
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
}

pub(super) struct FinalityProver<'a> {
    config: &'a NetworkConfig,
    trusted_roots: &'a TrustedRoots,
    nodes: &'a [ApiClient],
    /// The follower with the newest finality that any node has proven.
    follower: Mutex<Option<Follower>>,
    /// What each node has last reported, by its index.
    genesis_times: Mutex<Vec<Option<u64>>>,
}

impl<'a> FinalityProver<'a> {
    pub fn new(
        config: &'a NetworkConfig,
        trusted_roots: &'a TrustedRoots,
        nodes: &'a [ApiClient],
    ) -> Self {
        let genesis_times = vec![None; nodes.len()].into();
        Self { config, trusted_roots, nodes, follower: Mutex::default(), genesis_times }
    }

    /// Asks one node once a slot, until the builder has to stop.
    pub async fn follow_node(
        &self,
        node_index: usize,
        sender: mpsc::Sender<Event>,
    ) -> PublishError {
        let node = &self.nodes[node_index].clone().with_progress_timeout(PROGRESS_TIMEOUT);
        let mut failure_count = 0;
        loop {
            let next_round_time = Instant::now() + self.config.get_slot_duration();
            match self.follow_chain(node_index, node, &sender).await {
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

    /// Starts from the newest trusted root of which `node` has the bootstrap.
    async fn create_follower(&self, node: &ApiClient) -> Result<Follower, ProofError> {
        let mut roots = self.trusted_roots.candidates.iter().copied().peekable();
        loop {
            let root = roots.next().unwrap_or(self.config.genesis_block_root);
            match node.get_bootstrap(root).await {
                Ok(bootstrap) => {
                    let follower = Follower::new(self.config.clone(), root, bootstrap)?;
                    return Ok(follower.with_majority_finality());
                }
                Err(error) if roots.peek().is_none() => return Err(ProofError::NoBootstrap(error)),
                Err(_) => {}
            }
        }
    }

    async fn follow_chain(
        &self,
        node_index: usize,
        node: &ApiClient,
        sender: &mpsc::Sender<Event>,
    ) -> Result<(), ProofError> {
        self.check_genesis_time(node_index, node.get_genesis().await?.genesis_time)?;
        let shared_follower = self.follower.lock().clone();
        let mut follower = match shared_follower {
            Some(follower) => follower,
            None => self.create_follower(node).await?,
        };
        loop {
            let current_slot = self.config.get_slot_at(read_system_time());
            let clock =
                FollowClock { current_slot, max_signature_slot: current_slot + SLOTS_PER_EPOCH };
            let result = node.advance_follower(&mut follower, clock, |_| {}).await;
            self.share_follower(&follower, sender).await;
            if !result? {
                let age = current_slot.saturating_sub(follower.get_finalized_header().slot);
                return (age <= MAX_FINALIZED_AGE_SLOTS)
                    .then_some(())
                    .ok_or(ProofError::Stale(age));
            }
        }
    }

    async fn share_follower(&self, follower: &Follower, sender: &mpsc::Sender<Event>) {
        let header = follower.get_finalized_header();
        let earlier_header = {
            let mut shared_follower = self.follower.lock();
            if shared_follower.as_ref().is_some_and(|shared| !follower.is_ahead_of(shared)) {
                return;
            }
            shared_follower.replace(follower.clone()).map(|it| it.get_finalized_header())
        };
        if earlier_header != Some(header) {
            let roots = self.trusted_roots.clone();
            if let Err(error) = run_blocking(move || roots.save_root(header.tree_hash_root())).await
            {
                tracing::warn!(%error, "cannot store the newest trusted root");
            }
            // The receiver outlives this future.
            _ = sender.send(Event::Finalized(header)).await;
        }
    }
}
