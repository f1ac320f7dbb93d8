//! Follows the chain as a light client, and gives the machine each header that it proves final.

use std::time::Duration;

use cassowary_api::client::{ApiClient, ClientError, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower, TrustError};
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
/// This many in succession refuse a root that only the operator vouches for.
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
    #[error("the node's genesis_time is {actual}, but the network file has {expected}")]
    GenesisTime { actual: u64, expected: u64 },
    /// The newest root that the publisher knows has expired, so no node can help.
    #[error(transparent)]
    Expired(TrustError),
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
}

impl<'a> FinalityProver<'a> {
    pub fn new(
        config: &'a NetworkConfig,
        trusted_roots: &'a TrustedRoots,
        nodes: &'a [ApiClient],
    ) -> Self {
        let ((follower, rules), refusals) = (Default::default(), vec![false; nodes.len()].into());
        Self { config, trusted_roots, nodes, follower, rules, refusals }
    }

    /// Asks one node once a slot, until the builder has to stop.
    pub async fn follow_node(
        &self,
        node_index: usize,
        sender: mpsc::Sender<Event>,
    ) -> PublishError {
        let node = &self.nodes[node_index].clone().with_progress_timeout(PROGRESS_TIMEOUT);
        let (mut failure_count, mut unavailable_count) = (0, 0);
        loop {
            let start_time = Instant::now();
            let result = self.follow_chain(node, &sender).await;
            let is_refused = self.record_refusal(node_index, &result, &mut unavailable_count);
            match result {
                Ok(()) => failure_count = 0,
                Err(error) if is_refused || matches!(error, ProofError::Expired(_)) => {
                    return PublishError::TrustedRoot(error.to_string());
                }
                Err(error) => {
                    if failure_count % SLOTS_PER_EPOCH == TOLERATED_FAILURE_COUNT {
                        tracing::warn!(node = node.get_url(), %error, "cannot prove finality");
                    }
                    failure_count += 1;
                }
            }
            tokio::time::sleep_until(start_time + self.config.get_slot_duration()).await;
        }
    }

    /// Returns whether every node refuses the start of the proof. `unavailable_count` counts the
    /// node's successive answers of 503.
    fn record_refusal(
        &self,
        node_index: usize,
        result: &Result<(), ProofError>,
        unavailable_count: &mut u64,
    ) -> bool {
        let TrustedRoots { stored_root, given_root, .. } = *self.trusted_roots;
        let may_be_wrong = stored_root.is_none() && given_root != self.config.genesis_block_root;
        let (earlier_count, mut refusals) =
            (std::mem::take(unavailable_count), self.refusals.lock());
        refusals[node_index] = match result {
            Err(ProofError::NoBootstrap(ClientError::Status { code: 503, .. })) => {
                *unavailable_count = earlier_count + 1;
                may_be_wrong && earlier_count >= MAX_BOOTSTRAP_ROUNDS
            }
            Err(ProofError::NoBootstrap(cause) | ProofError::NoRules(cause)) => {
                !cause.is_transient()
            }
            result => matches!(result, Err(ProofError::GenesisTime { .. })),
        };
        !refusals.contains(&false)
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
        follower.renew_trust(read_system_time()).map_err(ProofError::Expired)?;
        Ok(follower.with_majority_finality())
    }

    /// Returns a copy of the shared follower, or else a new one. While the nodes lack the stored root,
    /// the given one stands in for it. Only an error of the stored root counts then, since another
    /// node or a later round can supply that.
    async fn select_follower(&self, node: &ApiClient) -> Result<Follower, ProofError> {
        let TrustedRoots { stored_root, stored_slot, given_root, .. } = *self.trusted_roots;
        let shared_follower = self.follower.lock().clone().map(|mut follower| {
            let is_fallback = follower.get_finalized_header().slot < stored_slot;
            let result = follower.renew_trust(read_system_time());
            (is_fallback, result.map(|()| follower).map_err(ProofError::Expired))
        });
        let fallback = match shared_follower {
            Some((false, result)) => return result,
            shared_follower => shared_follower.map(|(_, result)| result),
        };
        match self.bootstrap_follower(node, stored_root.unwrap_or(given_root)).await {
            Err(error @ ProofError::NoBootstrap(_)) if stored_root.is_some() => match fallback {
                Some(result) => result.map_err(|_| error),
                None => self.bootstrap_follower(node, given_root).await.map_err(|_| error),
            },
            result => result,
        }
    }

    /// Gives the machine the rules of the follower's finalized header, if `node` supplies them.
    async fn share_rules(
        &self,
        follower: &Follower,
        node: &ApiClient,
        sender: &mpsc::Sender<Event>,
    ) {
        let Some(summary) = follower.get_rules_summary() else { return };
        if self.rules.lock().is_some_and(|rules| summary.matches(&rules)) {
            return;
        }
        let rules = match summary.version {
            // Such a summary is all zero, and matches any parameters.
            0 => Some(Rules::VERSION_1),
            _ => node.get_finalized_rules().await.ok().filter(|it| summary.matches(it)),
        };
        if let Some(rules) = rules {
            *self.rules.lock() = Some(rules);
            _ = sender.send(Event::RulesProven(rules)).await;
        }
    }

    /// Judges the expiry of a copy of `follower`. A slow node can cause one while others keep the
    /// publisher current.
    fn classify_expiry(&self, follower: &Follower, error: TrustError) -> ProofError {
        let is_outdated = follower.get_finalized_header().slot < self.trusted_roots.stored_slot
            || self.follower.lock().as_ref().is_some_and(|shared| shared.is_ahead_of(follower));
        if is_outdated { FollowError::Expired(error).into() } else { ProofError::Expired(error) }
    }

    async fn follow_chain(
        &self,
        node: &ApiClient,
        sender: &mpsc::Sender<Event>,
    ) -> Result<(), ProofError> {
        // No signature tells another launch of the same genesis state apart.
        let (actual, expected) = (node.get_genesis().await?.genesis_time, self.config.genesis_time);
        if actual != expected {
            return Err(ProofError::GenesisTime { actual, expected });
        }
        let mut follower = self.select_follower(node).await?;
        self.share_rules(&follower, node, sender).await;
        self.share_follower(&follower, sender).await;
        loop {
            let current_slot = self.config.get_slot_at(read_system_time());
            let clock =
                FollowClock { current_slot, max_signature_slot: current_slot + SLOTS_PER_EPOCH };
            let start_follower = follower.clone();
            let result = node.advance_follower(&mut follower, clock, |_| {}).await;
            if let Err(FollowError::Expired(error)) = result {
                return Err(self.classify_expiry(&start_follower, error));
            }
            self.share_follower(&follower, sender).await;
            self.share_rules(&follower, node, sender).await;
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
        _ = sender.send(Event::Attested(follower.get_optimistic_header())).await;
    }
}
