//! `cassowary hostile-peer`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cassowary_network::PeerAddress;
use cassowary_state::derive_secret_key;
use cassowary_storage::{
    CHAIN_DIRECTORY, ChainStore, HISTORY_DIRECTORY, HistoryOptions, HistoryStore, OsDisk,
};
use cassowary_testnet::devnet::observations::ObservationLog;
use cassowary_testnet::hostile::history::{
    Behaviour, Forger, ForgerOptions, HostilePeerOptions, run_hostile_peer,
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
    #[arg(long, default_value = "fake-history")]
    behaviour: Behaviour,
    /// Correct items that each peer gets before the behaviour starts.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    honest_responses: usize,
    /// Take a new identity after each ban.
    #[arg(long)]
    renew_identity: bool,
    /// A node of the test network. Repeat the option for several.
    #[arg(long = "peer", value_name = "ADDRESS")]
    peers: Vec<PeerAddress>,
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<PeerAddress>,
    /// Receives a line for each identity and each peer that it has attacked.
    #[arg(long, value_name = "FILE")]
    observation_file: Option<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = NetworkConfig::load(&arguments.network)?;
    let open_disk = |name| OsDisk::open(&arguments.data_dir.join(name)).map(Arc::new);
    let anchor = ChainStore::open(open_disk(CHAIN_DIRECTORY)?, &config)?
        .load_anchor()?
        .with_context(|| format!("--data-dir {} holds no chain", arguments.data_dir.display()))?;
    let first_key =
        config.signature_scheme.derive_public_key(&derive_secret_key(arguments.seed, 0));
    ensure!(
        anchor.state.get_registry().get_validator_key(0) == Some(&first_key),
        "the network's keys do not derive from --seed {}",
        arguments.seed
    );
    let keep_everything = HistoryOptions { history_slots: None, payload_retention: None };
    let store = HistoryStore::open(
        open_disk(HISTORY_DIRECTORY)?,
        config.genesis_block_root,
        keep_everything,
    )?;
    let forger_options = ForgerOptions {
        behaviour: arguments.behaviour,
        honest_response_count: arguments.honest_responses,
        key_seed: arguments.seed,
        seed: rand::random(),
    };
    let forger = Forger::new(config.clone(), store.get_reader(), anchor, forger_options);
    let options = HostilePeerOptions {
        listen_address: arguments.listen,
        peers: arguments.peers,
        renews_identity: arguments.renew_identity,
        log: arguments.observation_file.as_deref().map(ObservationLog::open).transpose()?,
    };
    run_hostile_peer(&config, forger, &options).await
}
