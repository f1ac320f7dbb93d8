//! Follows the chain as a light client, and gives the machine each header that it proves final.

use std::time::Duration;

use cassowary_api::client::{ApiClient, ClientError, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Root, Rules, read_system_time};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::PublishError;
use super::driver::run_blocking;
use super::machine::{Event, TOLERATED_FAILURE_COUNT};
use super::trusted_root::TrustedRoots;

pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A node cannot tell a wrong root from one that it has not yet verified, and answers 503 to both.
const MAX_BOOTSTRAP_ROUNDS: u64 = 4 * SLOTS_PER_EPOCH;
/// Finality is usually 2 to 3 epochs old.
const MAX_FINALIZED_AGE_SLOTS: u64 = 5 * SLOTS_PER_EPOCH;

#[derive(Debug, thiserror::Error)]
enum ProofError {
    #[error(
        "no bootstrap of the trusted root ({0}); a node without the whole history needs a recent \
         --trusted-root"
    )]
    NoBootstrap(ClientError),
    #[error("no proof of the trusted root's rules ({0}); a node of release 0.5.3 has none")]
    NoRules(ClientError),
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
    rules: Mutex<Option<Rules>>,
    /// By node, whether its last answer about the trusted root was a lasting refusal.
    refusals: Mutex<Vec<bool>>,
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
        let ((follower, rules), refusals) = (Default::default(), vec![false; nodes.len()].into());
        Self { config, trusted_roots, nodes, follower, rules, refusals, genesis_times }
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
            let start_time = Instant::now();
            match self.follow_chain(node_index, node, &sender).await {
                Ok(()) => failure_count = 0,
                Err(ProofError::Follow(FollowError::Expired(error))) => {
                    return PublishError::TrustedRoot(error.to_string());
                }
                Err(error) => {
                    if self.record_refusal(node_index, &error, failure_count) {
                        return PublishError::TrustedRoot(error.to_string());
                    }
                    if failure_count % SLOTS_PER_EPOCH == TOLERATED_FAILURE_COUNT {
                        tracing::warn!(node = node.get_url(), %error, "cannot prove finality");
                    }
                    failure_count += 1;
                }
            }
            tokio::time::sleep_until(start_time + self.config.get_slot_duration()).await;
        }
    }

    /// Returns whether every node refuses the start of the proof. `failure_count` rounds have failed before.
    fn record_refusal(&self, node_index: usize, error: &ProofError, failure_count: u64) -> bool {
        let mut refusals = self.refusals.lock();
        refusals[node_index] = match error {
            ProofError::NoBootstrap(ClientError::Status { code: 503, .. }) => {
                failure_count >= MAX_BOOTSTRAP_ROUNDS
            }
            ProofError::NoBootstrap(cause) | ProofError::NoRules(cause) => !cause.is_transient(),
            _ => false,
        };
        !refusals.contains(&false)
    }

    /// Excludes a node of another launch of the same genesis state, which no signature tells apart.
    /// If all nodes are of one launch, every bid goes to it, and its finality is the one that counts.
    fn check_genesis_time(&self, node_index: usize, actual: u64) -> Result<(), ProofError> {
        let (mut times, expected) = (self.genesis_times.lock(), self.config.genesis_time);
        times[node_index] = Some(actual);
        let is_usable = actual == expected || times.iter().all(|time| *time == Some(actual));
        is_usable.then_some(()).ok_or(ProofError::GenesisTime { actual, expected })
    }

    /// Returns a follower of `root`, unless that is older than the trust period.
    async fn bootstrap_follower(
        &self,
        node: &ApiClient,
        root: Root,
    ) -> Result<Follower, ProofError> {
        let bootstrap = node.get_bootstrap(root).await.map_err(ProofError::NoBootstrap)?;
        let mut follower = Follower::new(self.config.clone(), root, bootstrap)?;
        node.prove_rules(&mut follower).await.map_err(ProofError::NoRules)?;
        if self.trusted_roots.accepts_old_checkpoint {
            follower.accept_old_checkpoint(read_system_time());
        }
        follower.renew_trust(read_system_time()).map_err(FollowError::Expired)?;
        Ok(follower.with_majority_finality())
    }

    /// Another node can have the newest root, so only its error counts.
    async fn create_follower(&self, node: &ApiClient) -> Result<Follower, ProofError> {
        let TrustedRoots { stored_root, given_root, .. } = *self.trusted_roots;
        match self.bootstrap_follower(node, stored_root.unwrap_or(given_root)).await {
            Err(error @ ProofError::NoBootstrap(_)) if stored_root.is_some() => {
                self.bootstrap_follower(node, given_root).await.map_err(|_| error)
            }
            result => result,
        }
    }

    /// Gives the machine the rules of the follower's finalized header, if they are those of `node`.
    async fn share_rules(
        &self,
        follower: &Follower,
        node: &ApiClient,
        sender: &mpsc::Sender<Event>,
    ) {
        let Some(summary) = follower.get_rules_summary() else { return };
        if summary.version == 0 || self.rules.lock().is_some_and(|rules| summary.matches(&rules)) {
            return;
        }
        if let Some(rules) =
            node.get_rules().await.ok().map(|it| it.rules).filter(|it| summary.matches(it))
        {
            *self.rules.lock() = Some(rules);
            _ = sender.send(Event::RulesProven(rules)).await;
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
            None => {
                let follower = self.create_follower(node).await?;
                self.share_rules(&follower, node, sender).await;
                self.share_follower(&follower, sender).await;
                follower
            }
        };
        loop {
            let current_slot = self.config.get_slot_at(read_system_time());
            let clock =
                FollowClock { current_slot, max_signature_slot: current_slot + SLOTS_PER_EPOCH };
            let result = node.advance_follower(&mut follower, clock, |_| {}).await;
            if !matches!(result, Err(FollowError::Expired(_))) {
                self.share_follower(&follower, sender).await;
                self.share_rules(&follower, node, sender).await;
            }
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
            if let Err(error) = run_blocking(move || roots.save_root(&header)).await {
                tracing::warn!(%error, "cannot store the newest trusted root");
            }
            // The receiver outlives this future.
            _ = sender.send(Event::Finalized(header)).await;
        }
    }
}
