//! Follows the chain with Altair's updates.

use cassowary_api::client::{ApiClient, FollowClock, FollowError};
use cassowary_light_client::{BootstrapError, Follower, UpdateError, verify_bootstrap};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlockHeader, LightClientBootstrap, NetworkConfig, Root, SignatureScheme, Slot, TreeHash,
    read_system_time,
};

use super::Arguments;
use super::output::print_header;
use super::server_config::{fetch_config, spawn_config_requests};
use super::servers::{Failure, Server, Servers};
use super::state_file::SavedState;

/// Headers beyond these ages are stale. They are usually 1 slot, and 2 to 3 epochs, old.
const MAX_OPTIMISTIC_AGE_SLOTS: u64 = 6;
const MAX_FINALIZED_AGE_SLOTS: u64 = 5 * SLOTS_PER_EPOCH;

pub struct LightClient<'a> {
    pub arguments: &'a Arguments,
    pub servers: Servers,
    pub follower: Follower,
    signature_scheme: SignatureScheme,
    /// The contents of `--network`.
    file_config: Option<NetworkConfig>,
    /// The `genesis_validators_root` with which a signature has been valid.
    proven_domain: Option<Root>,
    state: SavedState,
    /// The finalized and the optimistic header, if headers are printed.
    printed_headers: Option<[BeaconBlockHeader; 2]>,
    finalized_count: u64,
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

/// An invalid signature is no forgery if `node` signs for another network than that of `config`.
async fn classify_error(node: &ApiClient, config: &NetworkConfig, error: FollowError) -> Failure {
    let error = match error {
        FollowError::Request(error) => return error.into(),
        FollowError::Forgery(error) => error,
    };
    let expected = config.genesis_validators_root;
    if error == UpdateError::Signature
        && let Ok(genesis) = node.get_genesis().await
        && genesis.genesis_validators_root != expected
    {
        let actual = genesis.genesis_validators_root;
        return Failure::Mismatch(format!(
            "its genesis_validators_root is {actual}, expected {expected}"
        ));
    }
    Failure::Forgery("update", error.to_string())
}

fn read_slot(config: &NetworkConfig) -> Slot {
    config.get_slot_at(read_system_time())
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
                    fetch_config(node, server, proven_scheme).await.cloned()
                };
                servers.fetch("the genesis and the spec", get_config).await?
            }
        };
        let follower = Follower::new(config, root, bootstrap)?;
        if proven_scheme == SignatureScheme::StandIn
            && arguments
                .slot
                .or(arguments.to_slot)
                .is_none_or(|slot| slot >= follower.get_finalized_header().slot)
        {
            tracing::warn!("this network uses stand-in signatures, which anyone can forge");
        }
        arguments.state.iter().try_for_each(|path| state.save(path))?;
        Ok(Self {
            arguments,
            servers,
            follower,
            signature_scheme: proven_scheme,
            file_config,
            proven_domain: None,
            state,
            printed_headers: None,
            finalized_count: 0,
        })
    }

    pub async fn print_headers(&mut self) -> anyhow::Result<()> {
        let header = self.follower.get_finalized_header();
        print_header("trusted", &header, self.arguments.json)?;
        self.printed_headers = Some([header; 2]);
        self.follow_until(Self::has_printed_all).await
    }

    fn has_printed_all(&self) -> bool {
        self.arguments.finalized_count == Some(self.finalized_count)
    }

    pub async fn follow_until(&mut self, is_done: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        while !is_done(self) {
            if !self.fetch_updates().await? && !is_done(self) {
                // The slot's block, which carries the new signature, has arrived by a third of it.
                let waits = self.list_clocks().map(|(_, config)| {
                    let poll_time = config.get_slot_time(read_slot(config) + 1, 4);
                    poll_time.saturating_sub(read_system_time()).min(config.get_slot_duration() * 2)
                });
                let wait = waits.min().unwrap_or_default();
                self.check_staleness();
                tokio::time::sleep(wait).await;
            }
        }
        Ok(())
    }

    /// Returns each known clock that can be this network's, with its source.
    fn list_clocks(&self) -> impl Iterator<Item = (&str, &NetworkConfig)> {
        let server_clocks =
            self.servers.iter().filter_map(|it| Some((it.client.get_url(), it.config.get()?)));
        let clocks = self.file_config.iter().map(|it| ("--network", it)).chain(server_clocks);
        clocks.filter(|(_, config)| {
            self.proven_domain.is_none_or(|root| root == config.genesis_validators_root)
        })
    }

    /// Returns whether the follower has learnt another committee.
    async fn fetch_updates(&mut self) -> anyhow::Result<bool> {
        let process_updates = async |node: &ApiClient, server: &Server| {
            let config = match &self.file_config {
                Some(config) => config,
                None => fetch_config(node, server, self.signature_scheme).await?,
            };
            let (mut follower, mut steps) = (self.follower.clone(), Vec::new());
            follower.set_genesis_validators_root(config.genesis_validators_root);
            // The signers' clocks outweigh the local one, so no signed header is of the future.
            let clock =
                FollowClock { current_slot: read_slot(config), max_signature_slot: Slot::MAX };
            let mut record_step = |follower: &Follower| {
                steps.push([follower.get_finalized_header(), follower.get_optimistic_header()]);
            };
            match node.advance_follower(&mut follower, clock, &mut record_step).await {
                Ok(has_new_committee) => {
                    record_step(&follower);
                    Ok((follower, steps, has_new_committee, config.genesis_validators_root))
                }
                Err(error) => Err(classify_error(node, config, error).await),
            }
        };
        let (follower, steps, has_new_committee, domain) =
            self.servers.fetch("updates", process_updates).await?;
        if follower.get_optimistic_header() != self.follower.get_optimistic_header() {
            self.proven_domain = Some(domain);
        }
        self.follower = follower;
        steps.into_iter().try_for_each(|headers| self.report_headers(headers))?;
        Ok(has_new_committee)
    }

    /// Saves and prints those of the finalized and the optimistic header that are new.
    fn report_headers(&mut self, headers: [BeaconBlockHeader; 2]) -> anyhow::Result<()> {
        let root = headers[0].tree_hash_root();
        if std::mem::replace(&mut self.state.finalized_root, root) != root {
            self.arguments.state.iter().try_for_each(|path| self.state.save(path))?;
        }
        let Some(printed_headers) = self.printed_headers else { return Ok(()) };
        self.printed_headers = Some(headers);
        for (index, event) in ["finalized", "optimistic"].into_iter().enumerate() {
            if !self.has_printed_all() && printed_headers[index] != headers[index] {
                print_header(event, &headers[index], self.arguments.json)?;
                self.finalized_count += u64::from(index == 0);
            }
        }
        Ok(())
    }

    fn check_staleness(&mut self) {
        let limits = [
            ("optimistic", self.follower.get_optimistic_header().slot, MAX_OPTIMISTIC_AGE_SLOTS),
            ("finalized", self.follower.get_finalized_header().slot, MAX_FINALIZED_AGE_SLOTS),
        ];
        let slots = self.list_clocks().map(|(source, config)| (read_slot(config), source));
        let Some((current_slot, source)) = slots.max() else { return };
        for (name, slot, max_age) in limits {
            let age = current_slot.saturating_sub(slot);
            if age > max_age {
                let problem = format!(
                    "its updates are stale: the {name} header is {age} slots old by the clock of {source}"
                );
                return self.servers.switch_server(&problem);
            }
        }
    }
}
