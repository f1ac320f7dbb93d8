//! `cassowary builder`.

use std::path::PathBuf;

use anyhow::ensure;
use cassowary_api::client::ApiClient;
use cassowary_node::builder::{BuilderKey, LogNormalPolicy, RevealMode, run_builder};
use cassowary_types::NetworkConfig;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;

use crate::shutdown::{ignore_hangup_signal, wait_for_shutdown_signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The builder's key file, as `cassowary genesis` writes it.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A node's API. Repeat the option to use several nodes at once.
    #[arg(long = "api", value_name = "URL", required = true, value_parser = ApiClient::new)]
    nodes: Vec<ApiClient>,
    /// The median of the log-normal payload sizes.
    #[arg(long, default_value_t = 130_000)]
    payload_median_bytes: usize,
    /// The 99th percentile of the payload sizes [default: 60/13 of the median].
    #[arg(long)]
    payload_p99_bytes: Option<usize>,
    /// Seeds sizes and bid values. Keep it and the sizes across a restart, or the payload of a
    /// bid from before it cannot be revealed [default: the builder index].
    #[arg(long)]
    seed: Option<u64>,
    /// Send nothing before the reveal. By default the encrypted payload spreads earlier, which is
    /// faster and discloses its compressed size.
    #[arg(long)]
    unsealed: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let median_bytes = arguments.payload_median_bytes;
    ensure!(
        median_bytes <= MAX_PAYLOAD_BYTES,
        "--payload-median-bytes is {median_bytes}, expected at most {MAX_PAYLOAD_BYTES}"
    );
    let p99_bytes = arguments.payload_p99_bytes.unwrap_or(median_bytes * 60 / 13);
    ensure!(
        p99_bytes >= median_bytes,
        "--payload-p99-bytes is {p99_bytes}, expected at least the median {median_bytes}"
    );
    let config = NetworkConfig::load(&arguments.network)?;
    let key = BuilderKey::load(&arguments.key, &config)?;
    let policy = LogNormalPolicy {
        seed: arguments.seed.unwrap_or(key.builder_index),
        median_bytes,
        p99_bytes,
        reveal_offset: config.get_slot_duration() * 3 / 12,
        reveal_mode: if arguments.unsealed { RevealMode::Unsealed } else { RevealMode::Sealed },
    };
    ignore_hangup_signal()?;
    tracing::info!(builder_index = key.builder_index, "started the builder");
    tokio::select! {
        result = wait_for_shutdown_signal() => Ok(result?),
        never = run_builder(config, key, arguments.nodes, policy) => match never {},
    }
}
