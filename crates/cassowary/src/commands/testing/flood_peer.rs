//! `cassowary flood-peer`.

use std::path::PathBuf;

use cassowary_storage::{CHAIN_DIRECTORY, ChainStore};
use cassowary_testnet::checker::record::Observation;
use cassowary_testnet::devnet::observations::ObservationLog;
use cassowary_testnet::hostile::live::{
    Flood, FloodOptions, run_flood_peer, run_retrying_clients, run_stalling_clients,
};
use cassowary_types::NetworkConfig;

use super::test_peer::TestPeerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    peer: TestPeerArguments,
    #[arg(long)]
    flood: Flood,
    /// The first of the validators that it signs for, which no honest node may host.
    #[arg(long, value_name = "INDEX")]
    first_validator: u32,
    #[arg(long, value_name = "COUNT")]
    validator_count: u32,
    /// Receives a line for each identity that attacks.
    #[arg(long, value_name = "FILE")]
    observation_file: PathBuf,
    /// The API of a node of the test network, for the floods of clients. Repeat the option for several.
    #[arg(long = "api", value_name = "URL")]
    api_urls: Vec<String>,
    /// The first slot in which it publishes nothing, and the one in which it resumes. May be repeated.
    #[arg(long = "pause", num_args = 2, value_names = ["START", "END"])]
    pause_bounds: Vec<u64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { flood, first_validator, peer, .. } = arguments;
    let config = NetworkConfig::load(&peer.network)?;
    let log = ObservationLog::open(&arguments.observation_file)?;
    let report_attack = |peer_id| log.append(Observation::Attack { peer_id, target_peer_id: None });
    if flood == Flood::RetryingClients {
        return run_retrying_clients(&config, &arguments.api_urls, report_attack).await;
    }
    if flood == Flood::StallingClients {
        return run_stalling_clients(&config, &arguments.api_urls, report_attack).await;
    }
    let disk = peer.open_disk(CHAIN_DIRECTORY)?;
    let validators = first_validator..first_validator.saturating_add(arguments.validator_count);
    let paused_slots = arguments.pause_bounds.chunks(2).map(|pair| pair[0]..pair[1]).collect();
    let options = FloodOptions {
        flood,
        key_seed: peer.seed,
        validators,
        listen_address: peer.listen,
        peers: peer.peers,
        paused_slots,
    };
    run_flood_peer(&config, ChainStore::open(disk, &config)?, &options, report_attack).await
}
