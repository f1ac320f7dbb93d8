//! `cassowary node`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_api::AllowedOrigin;
use cassowary_api::client::ApiClient;
use cassowary_network::PeerAddress;
use cassowary_network::limits::DEFAULT_TARGET_PEER_COUNT;
use cassowary_node::history::DownloadOrder;
use cassowary_node::signer::{SignerLinkOptions, SignerToken};
use cassowary_node::{CheckpointSource, Environment, NodeOptions, run_node};
use cassowary_storage::{Retention, RetentionOptions, ShareOption};
use cassowary_types::{Checkpoint, GENESIS_FILE, NetworkConfig};

use super::keymanager::KeymanagerArguments;
use crate::password_file::KeysPassword;
use crate::shutdown::{ignore_hangup_signal, wait_for_shutdown_signal};
use crate::slot_count::SlotCount;

#[derive(Clone, Copy, clap::ValueEnum)]
enum BackfillOrder {
    /// What the fewest peers hold, so that joiners can serve each other.
    RarestFirst,
    /// One contiguous range. Slower when many nodes join at once.
    NewestFirst,
    /// Newest first, and only from peers that have finished. The slowest; for comparison.
    HoldersOnly,
}

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// A TOML file with any of these options as keys, such as `data_dir = "data"`. Its paths are
    /// relative to the file. A flag overrides its key.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The network file. `genesis.ssz` beside it is used if it exists.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Chain data and history, all of which peers can replace.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Validator keys, the signing record and the node's identity. Keep it outside --data-dir.
    #[arg(long, value_name = "DIR")]
    keys_dir: PathBuf,
    #[command(flatten)]
    keys_password: KeysPassword,
    #[command(flatten)]
    keymanager: KeymanagerArguments,
    /// The `cassowary signer` that has this node's validator keys. --keys-dir then has none.
    #[arg(long, value_name = "HOST:PORT", requires = "signer_token_file", conflicts_with = "keymanager_api", value_parser = parse_signer_address)]
    signer: Option<String>,
    /// The secret that this node shares with --signer.
    #[arg(long, value_name = "FILE", requires = "signer")]
    signer_token_file: Option<PathBuf>,
    /// A trusted finalized checkpoint to join from [default: genesis].
    #[arg(long, value_name = "ROOT:EPOCH")]
    checkpoint: Option<Checkpoint>,
    /// Joins from this file of `cassowary checkpoint export`. Without --checkpoint, a new node
    /// trusts the file.
    #[arg(long, value_name = "FILE")]
    checkpoint_file: Option<PathBuf>,
    /// Joins from the finalized checkpoint of the node with this API. Without --checkpoint, a new
    /// node trusts that node.
    #[arg(long, value_name = "URL", conflicts_with = "checkpoint_file", value_parser = ApiClient::new_for_optional_use)]
    checkpoint_url: Option<ApiClient>,
    /// Reports and signs without signatures of more than half of the stake. Only for a network that
    /// has lost that stake permanently, and only with a correct clock. After a reboot or a restore, the node also
    /// needs `keys accept-copy`.
    #[arg(long)]
    waive_evidence: bool,
    /// Continues from a checkpoint or data directory that is older than the trust period, for this start.
    ///
    /// Use it only if the whole network has stopped that long: validators that have withdrawn can forge the chain.
    #[arg(long)]
    accept_old_checkpoint: bool,
    /// A peer to discover the network from, as HOST:PORT or a multiaddr. May be repeated.
    #[arg(long = "peer", value_name = "ADDRESS")]
    peers: Vec<PeerAddress>,
    /// The address for peers to connect to.
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:9000")]
    listen: PeerAddress,
    /// Accepts no inbound connection.
    #[arg(long)]
    no_listen: bool,
    /// The address that peers are told, if it differs from --listen.
    #[arg(long, value_name = "ADDRESS")]
    advertise: Option<PeerAddress>,
    /// The address of the HTTP API.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:5052")]
    api: SocketAddr,
    /// Lets web pages of this origin, such as https://wallet.example, use the API (CORS); * allows
    /// all. May be repeated. Without it, no page that the operator opens can read the API.
    // Set it on a node that serves browser light clients. See `journal/client-answers.md`.
    #[arg(long = "api-allow-origin", value_name = "ORIGIN")]
    api_allowed_origins: Vec<AllowedOrigin>,
    /// The node dials until it has this many peers, and accepts three times as many.
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_TARGET_PEER_COUNT, value_parser = clap::value_parser!(u16).range(1..=256))]
    target_peers: u16,
    /// Has no effect: every node verifies all records, and keeps old blocks by its share.
    #[arg(long, value_name = "SLOTS|all", hide = true)]
    history_slots: Option<SlotCount>,
    /// The fraction of old blocks and payloads that the node keeps, from 0 to 1. `auto` rises with its stake, and
    /// never falls. A node with stake lowers it only with `force:FRACTION`, which can delete the last copy of a payload.
    /// Default: the data directory's last value, at first `auto`.
    #[arg(long, value_name = "FRACTION|auto")]
    history_share: Option<ShareOption>,
    /// Slots before the finalized checkpoint whose blocks are kept besides the share, and at least those of the
    /// served checkpoints. The values are those of --payload-retention. Default: the data directory's last value, at first `auto`.
    #[arg(long, value_name = "SLOTS|all|auto")]
    block_retention: Option<Retention>,
    /// Slots before the finalized checkpoint whose payloads are kept besides the share. A number deletes older ones
    /// once the stake promises to keep them, and `force:SLOTS` even if no other node has them. `auto` keeps 8,192 slots,
    /// and deletes older ones only once other nodes keep them.
    /// Default: the data directory's last value, at first `auto`.
    #[arg(long, value_name = "SLOTS|all|auto")]
    payload_retention: Option<Retention>,
    /// Serves the validators, balances and committees of every finalized slot. It needs `genesis.ssz`, and
    /// keeps all blocks.
    #[arg(long)]
    state_archive: bool,
    /// The order in which history is requested.
    #[arg(long, value_name = "ORDER", default_value = "rarest-first")]
    backfill_order: BackfillOrder,
    /// Limit of history uploads, in Mbit/s.
    #[arg(long, value_name = "MBIT")]
    upload_limit: Option<f64>,
    /// Limit of history downloads, in Mbit/s.
    #[arg(long, value_name = "MBIT")]
    download_limit: Option<f64>,
}

fn parse_signer_address(text: &str) -> Result<String, &'static str> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<std::num::NonZeroU16>().is_ok()
    });
    is_valid.then(|| text.into()).ok_or("expected HOST:PORT")
}

impl Arguments {
    pub fn into_options(self) -> anyhow::Result<NodeOptions> {
        for (name, limit) in [("upload", self.upload_limit), ("download", self.download_limit)] {
            let limit = limit.unwrap_or(1.0);
            ensure!(
                (0.1..=1e6).contains(&limit),
                "--{name}-limit is {limit}, expected 0.1 to 1000000"
            );
        }
        ensure!(
            !self.state_archive || self.block_retention.is_none_or(|it| it == Retention::All),
            "--state-archive needs every block, so --block-retention must be `all`"
        );
        let signer_token =
            self.signer_token_file.as_deref().map(SignerToken::read_file).transpose()?;
        if self.history_slots.is_some_and(|it| it.0.is_some()) {
            tracing::warn!(
                "--history-slots has no effect; --history-share and --block-retention limit the history"
            );
        }
        Ok(NodeOptions {
            config: NetworkConfig::load(&self.network)?,
            genesis_file: self.network.parent().unwrap_or(Path::new(".")).join(GENESIS_FILE),
            data_directory: self.data_dir,
            keys_directory: self.keys_dir,
            keys_password: self.keys_password.read_password()?,
            keymanager: self.keymanager.into_options(),
            signer: self
                .signer
                .zip(signer_token)
                .map(|(address, token)| SignerLinkOptions { address, token }),
            checkpoint: self.checkpoint,
            checkpoint_source: (self.checkpoint_file.map(CheckpointSource::File))
                .or(self.checkpoint_url.map(CheckpointSource::Api)),
            is_evidence_waived: self.waive_evidence,
            accepts_old_checkpoint: self.accept_old_checkpoint,
            peers: self.peers,
            target_peer_count: self.target_peers.into(),
            listen_address: (!self.no_listen).then_some(self.listen),
            advertised_address: self.advertise,
            api_address: self.api,
            api_allowed_origins: self.api_allowed_origins,
            retention: RetentionOptions {
                share: self.history_share,
                block_retention: self
                    .block_retention
                    .or(self.state_archive.then_some(Retention::All)),
                payload_retention: self.payload_retention,
            },
            has_state_archive: self.state_archive,
            download_order: match self.backfill_order {
                BackfillOrder::RarestFirst => DownloadOrder::RarestFirst,
                BackfillOrder::HoldersOnly => DownloadOrder::HoldersOnly,
                BackfillOrder::NewestFirst => DownloadOrder::NewestFirst,
            },
            upload_mbit_s: self.upload_limit,
            download_mbit_s: self.download_limit,
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ignore_hangup_signal()?;
    run_in_environment(arguments, Environment::default()).await
}

pub async fn run_in_environment(
    arguments: Arguments,
    environment: Environment,
) -> anyhow::Result<()> {
    let options = arguments.into_options()?;
    tokio::select! {
        biased;
        result = wait_for_shutdown_signal() => result.context("cannot wait for signals")?,
        result = run_node(options, environment) => result?,
    }
    tracing::info!("stopped the node");
    Ok(())
}
