//! `cassowary light-client`, which trusts one block root and nothing that a server says.

mod following;
mod output;
mod position_file;
mod progress;
mod records;
mod server_config;
mod servers;
mod state_file;
mod unpacking;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use cassowary_api::client::ApiClient;
use cassowary_storage::create_directory_durably;
use cassowary_types::{NetworkConfig, Root, SignatureScheme, Slot};

use self::following::{LightClient, fetch_bootstrap};
use self::records::{fetch_earlier_record, output_records};
use self::servers::Servers;
use self::state_file::SavedState;

const DEFAULT_TIMEOUT_SECONDS: u32 = 60;

#[derive(clap::Args)]
pub struct Arguments {
    /// The API of a node, which need not be honest. Repeat the option for servers to fail over to.
    #[arg(long = "api", value_name = "URL", required = true, value_parser = ApiClient::new)]
    nodes: Vec<ApiClient>,
    /// The block root of a finalized checkpoint, alone or as ROOT:EPOCH.
    #[arg(long, value_name = "ROOT", value_parser = parse_root, required_unless_present = "state")]
    trusted_root: Option<Root>,
    /// Keeps the newest finalized root in this file, and resumes from it.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Verifies and prints the record of this slot, once it is finalized, and exits.
    #[arg(long, conflicts_with_all = ["finalized_count", "from_slot"])]
    slot: Option<Slot>,
    /// Writes the verified payload of --slot to this file.
    #[arg(long, value_name = "FILE", requires = "slot")]
    #[arg(conflicts_with_all = ["from_slot", "finalized_count", "payload_dir"])]
    payload_output: Option<PathBuf>,
    /// Verifies and prints the record of each slot from this one on, as they are finalized.
    #[arg(long, value_name = "SLOT", conflicts_with = "finalized_count")]
    from_slot: Option<Slot>,
    /// Exits after this slot.
    #[arg(long, value_name = "SLOT", requires = "from_slot")]
    #[arg(conflicts_with_all = ["slot", "finalized_count"])]
    to_slot: Option<Slot>,
    /// Writes each included payload to SLOT.payload in this directory, before it prints the record.
    #[arg(long, value_name = "DIR", requires = "from_slot", conflicts_with = "finalized_count")]
    payload_dir: Option<PathBuf>,
    /// Restores each stream of `builder --pack` as BUILDER-STREAM in this directory. The name ends
    /// with .partial until the stream is complete.
    #[arg(long, value_name = "DIR", requires = "from_slot", conflicts_with_all = ["slot", "finalized_count"])]
    unpack_dir: Option<PathBuf>,
    /// Outputs only the slots that include a payload of the builder with this index.
    #[arg(long, value_name = "INDEX", requires = "from_slot", conflicts_with_all = ["slot", "finalized_count"])]
    builder: Option<u64>,
    /// Keeps the next slot in this file. The same command then continues there.
    #[arg(long, value_name = "FILE", requires = "from_slot", conflicts_with_all = ["slot", "finalized_count"])]
    position_file: Option<PathBuf>,
    /// Exits after printing this many new finalized headers.
    #[arg(long, value_name = "COUNT")]
    finalized_count: Option<u64>,
    /// Prints one JSON object on each line.
    #[arg(long)]
    json: bool,
    /// The network file. Without it, the servers supply the signing domain, and a root of chain version 1 is not followed.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Follows from a root that is older than the trust period, although withdrawn validators can forge the chain.
    #[arg(long)]
    accept_old_checkpoint: bool,
    /// The expected scheme, stand-in or bls [default: the one that the trusted root proves].
    #[arg(long, value_name = "SCHEME", conflicts_with = "network")]
    signatures: Option<SignatureScheme>,
    /// How long to retry a request while no server answers it [default: 60, and without end once a
    /// command that does not exit by itself has started].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

impl Arguments {
    fn get_expected_scheme(&self, file_config: Option<&NetworkConfig>) -> Option<SignatureScheme> {
        self.signatures.or(file_config.map(|config| config.signature_scheme))
    }
}

pub(super) fn parse_root(text: &str) -> anyhow::Result<Root> {
    let root = text.split_once(':').map_or(text, |(root, _)| root);
    root.parse().context("expected 0x and 64 hexadecimal digits")
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let (Some(first_slot), Some(last_slot)) = (arguments.from_slot, arguments.to_slot) {
        anyhow::ensure!(
            first_slot <= last_slot,
            "--to-slot is {last_slot}, expected at least {first_slot}"
        );
    }
    for directory in [&arguments.payload_dir, &arguments.unpack_dir].into_iter().flatten() {
        create_directory_durably(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let timeout = Duration::from_secs(arguments.timeout.unwrap_or(DEFAULT_TIMEOUT_SECONDS).into());
    let mut servers = Servers::new(arguments.nodes.clone(), timeout);
    let state = SavedState::load(arguments.state.as_deref(), arguments.trusted_root)?;
    let file_config = arguments.network.as_deref().map(NetworkConfig::load).transpose()?;
    if let Some(slot) = arguments.slot
        && let Some(record) = fetch_earlier_record(&mut servers, slot, state.finalized_root).await?
    {
        if let scheme @ Some(_) = arguments.get_expected_scheme(file_config.as_ref()) {
            fetch_bootstrap(&mut servers, state.finalized_root, scheme).await?;
        }
        arguments.state.iter().try_for_each(|path| state.save(path))?;
        return output_records(&arguments, &mut servers, &[record]).await;
    }
    let mut client = LightClient::start(&arguments, servers, state, file_config).await?;
    if arguments.timeout.is_none()
        && arguments.slot.or(arguments.to_slot).or(arguments.finalized_count).is_none()
    {
        client.servers.retry_timeout = Duration::MAX;
    }
    match arguments.slot.or(arguments.from_slot) {
        Some(first_slot) => {
            let last_slot = arguments.slot.or(arguments.to_slot).unwrap_or(Slot::MAX);
            client.print_records(first_slot, last_slot).await
        }
        None => client.print_headers().await,
    }
}
