//! Follows the chain with Altair's updates.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use cassowary_api::client::{ApiClient, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower, UpdateError, verify_bootstrap};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    LightClientBootstrap, NetworkConfig, Root, SignatureScheme, Slot, read_system_time,
};
use tokio::time::Instant;

use super::Arguments;
use super::progress::Progress;
use super::server_config::{fetch_config, spawn_config_requests};
use super::servers::{Failure, Server, Servers};
use super::state_file::SavedState;

/// Headers beyond these ages are stale. They are usually 1 slot, and 2 to 3 epochs, old.
const MAX_OPTIMISTIC_AGE_SLOTS: u64 = 6;
const MAX_FINALIZED_AGE_SLOTS: u64 = 5 * SLOTS_PER_EPOCH;
/// Bounds the wait that a server with false, long slots can cause.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(16);
/// Bounds the delay of a backlog by servers that send their updates slowly.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LightClient<'a> {
    pub arguments: &'a Arguments,
    pub servers: Servers,
    pub progress: RefCell<Progress<'a>>,
    pub signature_scheme: SignatureScheme,
    /// The contents of `--network`.
    file_config: Option<NetworkConfig>,
    /// When `refresh_trust` next asks for updates.
    refresh_time: Instant,
}

/// Returns the bootstrap of `root`, and the scheme that it proves. Fails if that is not
/// `expected_scheme`.
pub async fn fetch_bootstrap(
    servers: &mut Servers,
    root: Root,
    expected_scheme: Option<SignatureScheme>,
) -> anyhow::Result<(LightClientBootstrap, SignatureScheme)> {
    let get_bootstrap = async |node: &ApiClient, _: &Server| {
        let bootstrap = node.get_bootstrap(root).await?;
        let result = verify_bootstrap(root, &bootstrap).map(|scheme| (bootstrap, scheme));
        result.map_err(|error| Failure::Forgery("bootstrap", error.to_string()))
    };
    let (bootstrap, proven) = servers.fetch("the bootstrap", get_bootstrap).await?;
    match expected_scheme.filter(|expected| *expected != proven) {
        Some(expected) => Err(BootstrapError::SchemeMismatch { proven, expected }.into()),
        None => Ok((bootstrap, proven)),
    }
}

fn check_domain(actual: Root, expected: Option<Root>) -> Result<(), Failure> {
    match expected.filter(|expected| *expected != actual) {
        Some(expected) => Err(Failure::Mismatch(format!(
            "its genesis_validators_root is {actual}, expected {expected}"
        ))),
        None => Ok(()),
    }
}

/// An update is no forgery if `node` now signs for another network than that of `config`.
async fn classify_error(node: &ApiClient, config: &NetworkConfig, error: FollowError) -> Failure {
    let error = match error {
        FollowError::Request(error) => return Failure::Request(error),
        FollowError::PeriodGone(error) => return Failure::Gone(error),
        FollowError::Forgery(error) => error,
        FollowError::Expired(error) => return Failure::Mismatch(error.to_string()),
    };
    let expected = Some(config.genesis_validators_root);
    if matches!(error, UpdateError::Signature | UpdateError::CommitteeConflict)
        && let Ok(genesis) = node.get_genesis().await
        && let Err(mismatch) = check_domain(genesis.genesis_validators_root, expected)
    {
        return mismatch;
    }
    Failure::Forgery("update", error.to_string())
}

fn read_slot(config: &NetworkConfig) -> Slot {
    config.get_slot_at(read_system_time())
}

/// The slot's block, which carries the new signature, has arrived by a third of it.
fn get_poll_delay(config: &NetworkConfig) -> Duration {
    let delay = config.get_slot_time(read_slot(config) + 1, 4).saturating_sub(read_system_time());
    delay.min(config.get_slot_duration() * 2).min(MAX_POLL_INTERVAL)
}

/// Judges `follower` by the most advanced clock that can be its network's.
fn find_staleness(
    follower: &Follower,
    file_config: Option<&NetworkConfig>,
    servers: &[Arc<Server>],
) -> Option<String> {
    let server_clocks =
        servers.iter().filter_map(|it| Some((it.config.lock().clone()?, it.client.get_url())));
    let clocks = file_config.map(|it| (it.clone(), "--network")).into_iter().chain(server_clocks);
    let clocks = clocks.filter(|(config, _)| {
        check_domain(config.genesis_validators_root, follower.get_proven_domain()).is_ok()
    });
    let (current_slot, source) = clocks
        .map(|(config, source)| (read_slot(&follower.apply_proven_clock(config)), source))
        .max()?;
    let limits = [
        ("optimistic", follower.get_optimistic_header().slot, MAX_OPTIMISTIC_AGE_SLOTS),
        ("finalized", follower.get_finalized_header().slot, MAX_FINALIZED_AGE_SLOTS),
    ];
    limits.into_iter().find_map(|(name, slot, max_age)| {
        let age = current_slot.saturating_sub(slot);
        (age > max_age).then(|| {
            format!(
                "its updates are stale: the {name} header is {age} slots old by the clock of {source}"
            )
        })
    })
}

impl<'a> LightClient<'a> {
    pub async fn start(
        arguments: &'a Arguments,
        mut servers: Servers,
        state: SavedState,
        file_config: Option<NetworkConfig>,
    ) -> anyhow::Result<Self> {
        let (root, expected_scheme) =
            (state.finalized_root, arguments.get_expected_scheme(file_config.as_ref()));
        let (bootstrap, proven_scheme) =
            fetch_bootstrap(&mut servers, root, expected_scheme).await?;
        let config = match &file_config {
            Some(config) => config.clone(),
            None => {
                spawn_config_requests(&servers, proven_scheme);
                let get_config = async |node: &ApiClient, server: &Server| {
                    fetch_config(node, server, proven_scheme).await
                };
                servers.fetch("the genesis and the spec", get_config).await?
            }
        };
        let mut follower = Follower::new(config, root, bootstrap)?;
        if file_config.is_none() {
            follower = follower.with_unproven_domain();
        }
        let prove_rules = async |node: &ApiClient, _: &Server| {
            let (mut follower, proof) = (follower.clone(), node.get_rules_proof(root).await?);
            let result = follower.prove_rules(&proof).map(|()| follower);
            result.map_err(|error| Failure::Forgery("proof of the rules", error.to_string()))
        };
        let mut follower = servers.fetch("the rules", prove_rules).await?;
        if arguments.accept_old_checkpoint {
            follower.accept_old_checkpoint(read_system_time());
        }
        if proven_scheme == SignatureScheme::StandIn
            && arguments
                .slot
                .or(arguments.to_slot)
                .is_none_or(|slot| slot >= follower.get_finalized_header().slot)
        {
            tracing::warn!("this network uses stand-in signatures, which anyone can forge");
        }
        arguments.state.iter().try_for_each(|path| state.save(path))?;
        let progress = Progress::new(arguments, follower, state).into();
        Ok(Self {
            arguments,
            servers,
            progress,
            signature_scheme: proven_scheme,
            file_config,
            refresh_time: Instant::now(),
        })
    }

    pub async fn print_headers(&mut self) -> anyhow::Result<()> {
        self.progress.get_mut().start_printing()?;
        self.follow_until(Progress::has_printed_all).await
    }

    pub async fn follow_until(
        &mut self,
        is_done: impl Fn(&Progress<'a>) -> bool,
    ) -> anyhow::Result<()> {
        while !is_done(self.progress.get_mut()) {
            tokio::time::sleep_until(self.fetch_updates(&is_done).await?).await;
        }
        Ok(())
    }

    /// Asks the servers for updates once, if an epoch has passed since that was done, so that the trust
    /// outlasts a backlog. A failure is left to `follow_until`, since the backlog needs no update.
    pub async fn refresh_trust(&mut self) {
        if Instant::now() < self.refresh_time {
            return;
        }
        let retry_timeout = std::mem::take(&mut self.servers.retry_timeout);
        _ = tokio::time::timeout(REFRESH_TIMEOUT, self.fetch_updates(|_| false)).await;
        self.servers.retry_timeout = retry_timeout;
        let summary = self.progress.get_mut().follower.get_rules_summary();
        let slot_duration_ms = summary.map(|it| it.slot_duration_ms).filter(|it| *it != 0);
        let slot_duration =
            slot_duration_ms.map_or(MAX_POLL_INTERVAL, |it| Duration::from_millis(it.into()));
        self.refresh_time = Instant::now() + slot_duration * SLOTS_PER_EPOCH as u32;
    }

    /// Applies each server's updates as they arrive, so that a stale server need not cancel the
    /// request to a slow one, nor wait for it. Returns the time of the next call.
    async fn fetch_updates(
        &mut self,
        is_done: impl Fn(&Progress<'a>) -> bool,
    ) -> anyhow::Result<Instant> {
        let (progress, file_config) = (&self.progress, self.file_config.as_ref());
        let servers = Vec::from_iter(self.servers.iter().cloned());
        // Returns the server's next poll time with its clock, or `None` for no delay.
        let process_updates = async |node: &ApiClient, server: &Server| {
            *server.poll_time.lock() = None;
            let start_follower = progress.borrow().follower.clone();
            let mut follower = start_follower.clone();
            let domain = follower.get_proven_domain();
            let known_config = file_config.cloned().or_else(|| server.config.lock().clone());
            let config = match known_config.filter(|it| Some(it.genesis_validators_root) == domain)
            {
                Some(config) => config,
                None => fetch_config(node, server, self.signature_scheme).await?,
            };
            let config = follower.apply_proven_clock(config);
            check_domain(config.genesis_validators_root, domain)?;
            follower.offer_genesis_validators_root(config.genesis_validators_root);
            // The signers' clocks outweigh the local one, so no signed header is of the future.
            let clock =
                FollowClock { current_slot: read_slot(&config), max_signature_slot: Slot::MAX };
            let mut steps = Vec::new();
            let record_step = |follower: &Follower| steps.push(follower.clone());
            let has_new_committee =
                match node.advance_follower(&mut follower, clock, record_step).await {
                    Ok(has_new_committee) => has_new_committee,
                    // A slow server can let this copy expire, while others keep the client current.
                    Err(FollowError::Expired(error))
                        if !progress.borrow().follower.is_ahead_of(&start_follower) =>
                    {
                        return Ok(Err(error.into()));
                    }
                    Err(error) => return Err(classify_error(node, &config, error).await),
                };
            let mut progress = progress.borrow_mut();
            let result =
                steps.into_iter().chain([follower]).try_for_each(|it| progress.advance(it));
            let must_wait = !has_new_committee && !is_done(&progress);
            let poll_time =
                *server.poll_time.lock().insert(Instant::now() + get_poll_delay(&config));
            Ok(result.map(|()| must_wait.then_some((poll_time, config))))
        };
        let describe_staleness =
            || find_staleness(&progress.borrow().follower, file_config, &servers);
        let find_problem = |answer: &anyhow::Result<Option<_>>| match answer {
            Ok(Some(_)) => describe_staleness(),
            _ => None,
        };
        let answer = self.servers.fetch_checked("updates", process_updates, find_problem).await??;
        let Some((poll_time, config)) = answer else { return Ok(Instant::now()) };
        let head_slot = progress.borrow().follower.get_optimistic_header().slot;
        let is_near_head = read_slot(&config).abs_diff(head_slot) <= MAX_OPTIMISTIC_AGE_SLOTS;
        // A slow local clock sets every server's back. Only false, long slots are a reason to leave one.
        let mut configs = servers.iter().filter_map(|it| it.config.lock().clone());
        let has_shortest_slots = configs.all(|it| config.slot_duration_ms <= it.slot_duration_ms);
        let is_current = describe_staleness().is_none() && (is_near_head || has_shortest_slots);
        Ok(if is_current { poll_time } else { self.servers.select_due_server(poll_time) })
    }
}
