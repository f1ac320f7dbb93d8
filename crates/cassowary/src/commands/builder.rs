//! `cassowary builder`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use cassowary_api::client::ApiClient;
use cassowary_node::builder::{
    BuilderKey, BuilderPolicy, LogNormalPolicy, MIN_PUBLISHER_BID_VALUE, PayloadPlan, Publication,
    PublishError, PublishOptions, RevealMode, publish_packed, publish_payloads, run_builder,
};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::{Gwei, NetworkConfig, Root, Slot};

use super::light_client::parse_root;
use crate::payload_input::{Framing, InputFormat};
use crate::payload_reader::spawn_reader;
use crate::shutdown::{subscribe_to_hangup, wait_for_shutdown_signal};

/// For blocking tasks at the exit. A DNS lookup cannot be cancelled, and can hang for much longer.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// Publishes the payloads in this file or pipe, once each and in order, and exits when all are
    /// finalized. - is standard input [default: generated payloads].
    #[arg(long, value_name = "FILE", conflicts_with_all = ["payload_median_bytes", "payload_p99_bytes"])]
    payloads: Option<PathBuf>,
    /// How --payloads separates its payloads.
    #[arg(long, default_value = "whole", requires = "payloads")]
    framing: Framing,
    /// Fills each payload with as much of --payloads as fits: many messages, or a part of a file of
    /// any size. `light-client --unpack-dir` restores the input.
    #[arg(long, requires = "payloads")]
    pack: bool,
    /// Keeps the progress of --payloads, from which a restart with the same input continues, and the
    /// unfinalized payloads. It publishes no input twice
    /// [default: the key file's path with .state added].
    #[arg(long, value_name = "DIR", requires = "payloads")]
    state_dir: Option<PathBuf>,
    /// Keeps the progress after the input has ended, so that a later run publishes only what has
    /// been appended to it. An incomplete last payload is left to that run.
    #[arg(long, requires = "payloads")]
    keep_progress: bool,
    /// No earlier slot has a part of --payloads that --state-dir does not know. A new directory searches
    /// the later slots, and refuses an input whose first message the key has already published.
    #[arg(long, value_name = "SLOT", default_value_t = 0, requires = "payloads")]
    first_slot: Slot,
    /// The block root of a finalized checkpoint, from which the finality of --payloads is proven. A
    /// node without the whole history needs a recent one [default: the newest root that
    /// --state-dir has, or the genesis block].
    #[arg(long, value_name = "ROOT", value_parser = parse_root, requires = "payloads")]
    trusted_root: Option<Root>,
    /// Proves finality from a root that is older than the trust period, although withdrawn validators
    /// can forge the chain.
    #[arg(long, requires = "payloads")]
    accept_old_checkpoint: bool,
    /// The most that one bid pays. The highest bid wins. With --payloads it is at least 10^6, and
    /// each bid is up to 10^6 lower [default: below 2 x 10^6].
    #[arg(long, value_name = "GWEI")]
    bid_value: Option<Gwei>,
    /// The most that all winning bids pay together. With --payloads it covers all runs of one input
    /// [default: the balance].
    #[arg(long, value_name = "GWEI")]
    max_spend: Option<Gwei>,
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

struct Policy {
    base: LogNormalPolicy,
    bid_value: Option<Gwei>,
    max_spend: Option<Gwei>,
    accepts_old_checkpoint: bool,
}

impl BuilderPolicy for Policy {
    fn plan_payload(&self, slot: Slot) -> PayloadPlan {
        let plan = self.base.plan_payload(slot);
        PayloadPlan { bid_value: self.bid_value.unwrap_or(plan.bid_value), ..plan }
    }

    fn get_max_spend(&self) -> Option<Gwei> {
        self.max_spend
    }

    fn accepts_old_checkpoint(&self) -> bool {
        self.accepts_old_checkpoint
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let keeps_progress = arguments.keep_progress;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(build_payloads(arguments));
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    let publication = result?.filter(|_| !keeps_progress);
    Ok(publication.map_or(Ok(()), Publication::record_completion)?)
}

async fn build_payloads(arguments: Arguments) -> anyhow::Result<Option<Publication>> {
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
    let base = LogNormalPolicy {
        seed: arguments.seed.unwrap_or(key.builder_index),
        median_bytes,
        p99_bytes,
        reveal_offset: config.get_slot_duration() * 3 / 12,
        reveal_mode: if arguments.unsealed { RevealMode::Unsealed } else { RevealMode::Sealed },
    };
    let hangup = subscribe_to_hangup()?;
    tracing::info!(builder_index = key.get_index(), "started the builder");
    // A publisher's nonce varies its bids over the same range as the generated values.
    let default_value = arguments.payloads.is_some().then_some(2 * MIN_PUBLISHER_BID_VALUE - 1);
    let bid_value = arguments.bid_value.or(default_value);
    let policy = Policy {
        base,
        bid_value,
        max_spend: arguments.max_spend,
        accepts_old_checkpoint: arguments.accept_old_checkpoint,
    };
    let Some(path) = arguments.payloads else {
        tokio::select! {
            result = wait_for_shutdown_signal() => return Ok(result.map(|()| None)?),
            never = run_builder(config, key, arguments.nodes, policy) => match never {},
        }
    };
    let options = PublishOptions {
        state_directory: arguments.state_dir.unwrap_or(arguments.key.with_added_extension("state")),
        trusted_root: arguments.trusted_root,
        first_slot: arguments.first_slot,
    };
    let (framing, is_packed, may_grow) =
        (arguments.framing, arguments.pack, arguments.keep_progress);
    let contents = spawn_reader(path, InputFormat { framing, is_packed, may_grow }, hangup);
    let publish_input = async {
        match is_packed {
            true => publish_packed(config, key, arguments.nodes, policy, contents, options).await,
            false => {
                publish_payloads(config, key, arguments.nodes, policy, contents, options).await
            }
        }
    };
    let publication = tokio::select! {
        biased;
        result = wait_for_shutdown_signal() => {
            result?;
            bail!("stopped by a signal before the whole input was finalized; run the same command with the same input to continue")
        }
        result = publish_input => {
            match result {
                Err(error @ PublishError::StateDirectory(_)) => bail!("{error}; see --state-dir"),
                Err(error @ PublishError::BidValue(_)) => bail!("{error}; raise --bid-value"),
                result => result?,
            }
        }
    };
    Ok(Some(publication))
}
