//! `cassowary hostile-peer`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_state::derive_secret_key;
use cassowary_storage::{
    CHAIN_DIRECTORY, ChainStore, HISTORY_DIRECTORY, HistoryOptions, HistoryStore, Retention,
};
use cassowary_testnet::devnet::observations::ObservationLog;
use cassowary_testnet::hostile::history::{
    Behaviour, Forger, ForgerOptions, HostilePeerOptions, run_hostile_peer,
};
use cassowary_types::NetworkConfig;
use cassowary_types::share::{Segment, Share, ShareRecord};

use super::test_peer::TestPeerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    peer: TestPeerArguments,
    #[arg(long, default_value = "fake-history")]
    behaviour: Behaviour,
    /// Correct items that each peer gets before the behaviour starts.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    honest_responses: usize,
    /// Take a new identity after each ban.
    #[arg(long)]
    renew_identity: bool,
    /// Claim to store every segment.
    #[arg(long)]
    claim_all_segments: bool,
    /// Claim the share of a node without validators, with a seed that selects this segment.
    #[arg(long, value_name = "INDEX", conflicts_with = "claim_all_segments")]
    claim_segment: Option<Segment>,
    /// Receives a line for each identity and each peer that it has attacked.
    #[arg(long, value_name = "FILE")]
    observation_file: Option<PathBuf>,
}

impl Arguments {
    fn create_share_record(&self) -> ShareRecord {
        let create_record = |share| ShareRecord {
            seed: rand::random(),
            share,
            end_segment: u32::MAX,
            ..Default::default()
        };
        let mut records = std::iter::repeat_with(|| create_record(Share::MIN_DEFAULT));
        let record = self.claim_segment.and_then(|segment| records.find(|it| it.contains(segment)));
        record.or(self.claim_all_segments.then(|| create_record(Share::ALL))).unwrap_or_default()
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let share = arguments.create_share_record();
    let peer = arguments.peer;
    let config = NetworkConfig::load(&peer.network)?;
    let anchor = ChainStore::open(peer.open_disk(CHAIN_DIRECTORY)?, &config)?
        .load_anchor()?
        .with_context(|| format!("--data-dir {} holds no chain", peer.data_dir.display()))?;
    let first_key = config.signature_scheme.derive_public_key(&derive_secret_key(peer.seed, 0));
    ensure!(
        anchor.state.get_registry().get_validator_key(0) == Some(&first_key),
        "the network's keys do not derive from --seed {}",
        peer.seed
    );
    let keep_everything = HistoryOptions { payload_retention: Retention::All };
    let store = HistoryStore::open(
        peer.open_disk(HISTORY_DIRECTORY)?,
        config.genesis_block_root,
        keep_everything,
    )?;
    let forger_options = ForgerOptions {
        behaviour: arguments.behaviour,
        honest_response_count: arguments.honest_responses,
        key_seed: peer.seed,
        seed: rand::random(),
    };
    let forger = Forger::new(config.clone(), store.get_reader(), anchor, forger_options);
    let options = HostilePeerOptions {
        listen_address: peer.listen,
        peers: peer.peers,
        share,
        renews_identity: arguments.renew_identity,
        log: arguments.observation_file.as_deref().map(ObservationLog::open).transpose()?,
    };
    run_hostile_peer(&config, forger, &options).await
}
