//! `cassowary flood-peer`.

use std::path::PathBuf;
use std::sync::Arc;

use cassowary_network::PeerAddress;
use cassowary_storage::{CHAIN_DIRECTORY, ChainStore, OsDisk};
use cassowary_testnet::checker::record::Observation;
use cassowary_testnet::devnet::observations::ObservationLog;
use cassowary_testnet::hostile::live::{
    Flood, FloodOptions, run_flood_peer, run_retrying_clients, run_stalling_clients,
};
use cassowary_types::NetworkConfig;

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file of a test network.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A copy of the data directory of a generated history.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The seed from which the network's keys derive.
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    flood: Flood,
    /// The first of the validators that it signs for, which no honest node may host.
    #[arg(long, value_name = "INDEX")]
    first_validator: u32,
    #[arg(long, value_name = "COUNT")]
    validator_count: u32,
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<PeerAddress>,
    /// Receives a line for each identity that attacks.
    #[arg(long, value_name = "FILE")]
    observation_file: PathBuf,
    /// A node of the test network. Repeat the option for several.
    #[arg(long = "peer", value_name = "ADDRESS")]
    peers: Vec<PeerAddress>,
    /// The API of a node of the test network, for the floods of clients. Repeat the option for several.
    #[arg(long = "api", value_name = "URL")]
    api_urls: Vec<String>,
    /// The first slot in which it publishes nothing, and the one in which it resumes. May be repeated.
    #[arg(long = "pause", num_args = 2, value_names = ["START", "END"])]
    pause_bounds: Vec<u64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { flood, seed: key_seed, first_validator, peers, .. } = arguments;
    let config = NetworkConfig::load(&arguments.network)?;
    let log = ObservationLog::open(&arguments.observation_file)?;
    let report_attack = |peer_id| log.append(Observation::Attack { peer_id, target_peer_id: None });
    if flood == Flood::RetryingClients {
        return run_retrying_clients(&config, &arguments.api_urls, report_attack).await;
    }
    if flood == Flood::StallingClients {
        return run_stalling_clients(&config, &arguments.api_urls, report_attack).await;
    }
    let disk = Arc::new(OsDisk::open(&arguments.data_dir.join(CHAIN_DIRECTORY))?);
    let validators = first_validator..first_validator.saturating_add(arguments.validator_count);
    let paused_slots = arguments.pause_bounds.chunks(2).map(|pair| pair[0]..pair[1]).collect();
    let options = FloodOptions {
        flood,
        key_seed,
        validators,
        listen_address: arguments.listen,
        peers,
        paused_slots,
    };
    run_flood_peer(&config, ChainStore::open(disk, &config)?, &options, report_attack).await
}
