//! Follows the chain with Altair's updates.

use anyhow::Context;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_light_client::{Follower, UpdateError, verify_bootstrap};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlockHeader, NETWORK_FORMAT_VERSION, NetworkConfig, Root, SignatureScheme, Slot,
    TreeHash, get_period, read_system_time,
};

use super::Arguments;
use super::output::print_header;
use super::servers::{Failure, Servers};
use super::state_file::SavedState;

/// Each has about 55 KB.
const UPDATES_PER_REQUEST: u64 = 8;
/// Headers beyond these ages are stale. They are usually 1 slot, and 2 to 3 epochs, old.
const MAX_OPTIMISTIC_AGE_SLOTS: u64 = 6;
const MAX_FINALIZED_AGE_SLOTS: u64 = 5 * SLOTS_PER_EPOCH;

pub struct LightClient<'a> {
    pub arguments: &'a Arguments,
    pub servers: Servers,
    pub follower: Follower,
    config: NetworkConfig,
    state: SavedState,
    /// The finalized and the optimistic header, if headers are printed.
    printed_headers: Option<[BeaconBlockHeader; 2]>,
    finalized_count: u64,
}

async fn fetch_config(
    servers: &mut Servers,
    signature_scheme: SignatureScheme,
) -> anyhow::Result<NetworkConfig> {
    let get_both = async |node: &ApiClient| Ok((node.get_genesis().await?, node.get_spec().await?));
    let (genesis, spec) = servers.fetch("the genesis and the spec", get_both).await?;
    let slot_duration_ms = spec.get("SLOT_DURATION_MS").and_then(|text| text.parse().ok());
    let config = NetworkConfig {
        format_version: NETWORK_FORMAT_VERSION,
        signature_scheme,
        genesis_time: genesis.genesis_time,
        slot_duration_ms: slot_duration_ms.context("the spec has no valid SLOT_DURATION_MS")?,
        // No light-client check reads it.
        genesis_block_root: Root::ZERO,
        genesis_validators_root: genesis.genesis_validators_root,
        boot_nodes: Vec::new(),
    };
    config.validate().context("the server sent an invalid configuration")?;
    Ok(config)
}

/// Maps 404, which means that the chain has no such update yet, to `None`.
fn allow_absent<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

fn check_update(result: Result<(), UpdateError>) -> Result<(), Failure> {
    match result {
        Err(error) if error.is_forgery() => {
            return Err(Failure::Forgery("update", error.to_string()));
        }
        Ok(()) | Err(UpdateError::Stale) => {}
        Err(error) => tracing::warn!(%error, "cannot use an update"),
    }
    Ok(())
}

fn read_slot(config: &NetworkConfig) -> Slot {
    config.get_slot_at(read_system_time())
}

impl<'a> LightClient<'a> {
    pub async fn start(
        arguments: &'a Arguments,
        mut servers: Servers,
        state: SavedState,
    ) -> anyhow::Result<Self> {
        let file_config = arguments.network.as_deref().map(NetworkConfig::load).transpose()?;
        let root = state.finalized_root;
        let get_bootstrap = async |node: &ApiClient| {
            let bootstrap = node.get_bootstrap(root).await?;
            let result = verify_bootstrap(root, &bootstrap).map(|scheme| (scheme, bootstrap));
            result.map_err(|error| Failure::Forgery("bootstrap", error.to_string()))
        };
        let (proven_scheme, bootstrap) = servers.fetch("the bootstrap", get_bootstrap).await?;
        let config = match file_config {
            Some(config) => config,
            None => {
                fetch_config(&mut servers, arguments.signatures.unwrap_or(proven_scheme)).await?
            }
        };
        let follower = Follower::new(config.clone(), root, bootstrap)?;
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
            config,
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
            if self.fetch_period_updates().await? {
                continue;
            }
            self.fetch_latest_updates().await?;
            if !is_done(self) {
                self.check_staleness();
                // The slot's block, which carries the new signature, has arrived by a third of it.
                let poll_time = self.config.get_slot_time(read_slot(&self.config) + 1, 4);
                let wait = poll_time.saturating_sub(read_system_time());
                tokio::time::sleep(wait.min(self.config.get_slot_duration() * 2)).await;
            }
        }
        Ok(())
    }

    /// Returns whether the follower has learnt another committee.
    async fn fetch_period_updates(&mut self) -> anyhow::Result<bool> {
        let current_period = get_period(read_slot(&self.config));
        let Some(period) = self.follower.get_next_required_period(current_period) else {
            return Ok(false);
        };
        // A server refuses a range whose last period it has not reached, so that is asked for alone.
        let count = current_period.saturating_sub(period).clamp(1, UPDATES_PER_REQUEST);
        let mut steps = Vec::new();
        let process_updates = async |node: &ApiClient| {
            node.get_updates(period, count).await?.into_iter().take(count as usize).try_for_each(
                |update| {
                    check_update(self.follower.process_update(update, read_slot(&self.config)))?;
                    steps.push([
                        self.follower.get_finalized_header(),
                        self.follower.get_optimistic_header(),
                    ]);
                    Ok(())
                },
            )
        };
        self.servers.fetch("period updates", process_updates).await?;
        steps.into_iter().try_for_each(|headers| self.report_headers(headers))?;
        Ok(self.follower.get_next_required_period(current_period) != Some(period))
    }

    async fn fetch_latest_updates(&mut self) -> anyhow::Result<()> {
        let (follower, config) = (&mut self.follower, &self.config);
        let process_updates = async |node: &ApiClient| {
            if let Some(update) = allow_absent(node.get_finality_update().await)? {
                check_update(follower.process_finality_update(update, read_slot(config)))?;
            }
            if let Some(update) = allow_absent(node.get_optimistic_update().await)? {
                check_update(follower.process_optimistic_update(update, read_slot(config)))?;
            }
            Ok(())
        };
        self.servers.fetch("the latest updates", process_updates).await?;
        let headers = [follower.get_finalized_header(), follower.get_optimistic_header()];
        self.report_headers(headers)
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
        for (name, slot, max_age) in limits {
            let age = read_slot(&self.config).saturating_sub(slot);
            if age > max_age {
                return self.servers.switch_server(&format!(
                    "its updates are stale: the {name} header is {age} slots old"
                ));
            }
        }
    }
}
