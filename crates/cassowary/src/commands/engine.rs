//! `cassowary engine`.

use std::path::PathBuf;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_engine::{
    Address, BuildOptions, EXECUTION_FILE, EngineClient, EngineOptions, run_engine,
};
use cassowary_node::builder::{BuilderKey, FixedPolicy};
use cassowary_types::{Gwei, NetworkConfig, Root};

use crate::shutdown::{ignore_hangup_signal, wait_for_shutdown_signal};

/// For blocking tasks at the exit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file. execution.toml beside it fixes the execution chain, and is created if it
    /// is absent.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The API of a node that you trust to name the head and the finalized block.
    #[arg(long = "api", value_name = "URL", value_parser = ApiClient::new)]
    node: ApiClient,
    /// The execution client's Engine API, usually at port 8551.
    #[arg(long, value_name = "URL", value_parser = ApiClient::new)]
    engine_url: ApiClient,
    /// The execution client's secret: 32 bytes in hexadecimal.
    #[arg(long, value_name = "FILE")]
    jwt_secret: PathBuf,
    /// Keeps the execution head of each block [default: the secret's path with .state/HOST-PORT of
    /// --engine-url added].
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// The hash of an execution block that other clients reject. It is skipped, and finality no longer
    /// waits for it. If the block is valid, the client finalizes a wrong chain.
    #[arg(long, value_name = "HASH")]
    confirm_invalid: Vec<Root>,
    /// A builder's key file. With it, the connector bids the client's blocks.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The execution account that gets the priority fees of built blocks [default: the zero
    /// address, which burns them].
    #[arg(long, value_name = "ADDRESS", requires = "key")]
    fee_recipient: Option<Address>,
    /// What each winning bid pays. The highest bid wins.
    #[arg(long, value_name = "GWEI", default_value_t = 2_000_000, requires = "key")]
    bid_value: Gwei,
    /// The most that all winning bids of this process pay together [default: the balance].
    #[arg(long, value_name = "GWEI", requires = "key")]
    max_spend: Option<Gwei>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    cassowary_node::retain_large_buffers();
    let network = NetworkConfig::load(&arguments.network)?;
    let key = arguments.key.map(|path| BuilderKey::load(&path, &network)).transpose()?;
    let policy = FixedPolicy {
        bid_value: arguments.bid_value,
        max_spend: arguments.max_spend,
        reveal_offset: network.get_slot_duration() * 3 / 12,
    };
    let fee_recipient = arguments.fee_recipient.unwrap_or_default();
    let state_directory = arguments.state_dir.unwrap_or_else(|| {
        let address = arguments.engine_url.get_url().rsplit('/').next().unwrap_or_default();
        arguments.jwt_secret.with_added_extension("state").join(address.replace(':', "-"))
    });
    let options = EngineOptions {
        execution_path: arguments.network.with_file_name(EXECUTION_FILE),
        client: EngineClient::new(arguments.engine_url, &arguments.jwt_secret)?,
        build: key.map(|key| BuildOptions { key, policy, fee_recipient }),
        node: arguments.node,
        invalid_hashes: arguments.confirm_invalid,
        network,
        state_directory,
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(async {
        ignore_hangup_signal()?;
        tokio::select! {
            result = wait_for_shutdown_signal() => Ok(result?),
            result = run_engine(options) => match result? {},
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}
