//! Times one node process that imports every block since genesis from holder processes over loopback.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Epoch, get_start_slot};
use serde::Serialize;

use super::backfill::{
    BackfillOptions, BenchNetwork, split_cores, start_on_cores, wait_until_complete,
};
use crate::devnet::plan::ProcessPlan;
use crate::devnet::process::{Process, read_usage};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Serialize)]
pub struct ForwardSyncFigures {
    /// Up to the last finalized checkpoint.
    pub block_count: u64,
    /// From the start of the process.
    pub wall_s: f64,
    pub cpu_s: f64,
    /// Over the second half of the blocks. Under BLS, the first also fills the key cache.
    pub blocks_per_second: f64,
    /// The longest time in that half without a new durable checkpoint. The head thread handles its
    /// other events at least this often.
    pub max_step_ms: u128,
    pub peak_rss_mib: f64,
}

/// Returns when the node first reported each durable checkpoint, up to the last of `checkpoints`.
async fn record_finality(
    client: &ApiClient,
    process: &mut Process,
    checkpoints: &[Checkpoint],
) -> anyhow::Result<Vec<(Epoch, Instant)>> {
    let mut samples = vec![(0, Instant::now())];
    while let Some(&(epoch, time)) = samples.last().filter(|it| it.0 + 1 < checkpoints.len() as u64)
    {
        ensure!(process.poll_exit().is_none(), "the node exited at epoch {epoch}");
        ensure!(time.elapsed() < STALL_TIMEOUT, "the node stalled at epoch {epoch}");
        tokio::time::sleep(POLL_INTERVAL).await;
        // A node that is catching up names no finality, but the anchor of its history follows that.
        let slot = client.get_status().await.ok().and_then(|status| status.history.anchor_slot);
        if let Some(slot) = slot.filter(|slot| *slot > get_start_slot(epoch)) {
            samples.push((slot.div_ceil(SLOTS_PER_EPOCH), Instant::now()));
            let root = client.get_header(BlockId::Slot(slot)).await?.root;
            let is_generated = checkpoints.iter().any(|checkpoint| checkpoint.root == root);
            ensure!(is_generated, "the checkpoint {root} is not on the generated chain");
        }
    }
    Ok(samples)
}

/// `node_binary` replaces this program in all node processes.
pub async fn measure_forward_sync(
    options: BackfillOptions<'_>,
    node_binary: Option<&Path>,
) -> anyhow::Result<ForwardSyncFigures> {
    let (own_cores, holder_cores) = split_cores(options.core_count)?;
    let network = BenchNetwork::create(options)?;
    let (setup, history) = (network.get_setup(), &network.history);
    let start_node = |plan: &ProcessPlan, cores| {
        let mut argv = setup.build_argv(plan)?;
        node_binary.inspect(|path| argv[0] = path.to_string_lossy().into());
        let index = argv.iter().position(|it| it == "--checkpoint").context("no --checkpoint")?;
        argv.drain(index..index + 2);
        start_on_cores(&argv, &setup.layout.get_log_file(plan), cores)
    };
    let (node, holders) = network.plan.processes.split_last().context("the plan has no node")?;
    let mut holder_processes = Vec::new();
    for holder in holders {
        let mut process = start_node(holder, &holder_cores)?;
        wait_until_complete(&ApiClient::new(&holder.get_api_url())?, &mut process).await?;
        holder_processes.push(process);
    }

    let (client, start_time) = (ApiClient::new(&node.get_api_url())?, Instant::now());
    let mut process = start_node(node, &own_cores)?;
    let mut samples = record_finality(&client, &mut process, history.get_checkpoints()).await?;
    let wall_s = start_time.elapsed().as_secs_f64();
    let usage = read_usage(process.get_pid()).context("cannot read the node's resource use")?;

    samples.retain(|(epoch, _)| 2 * epoch >= history.get_finalized_checkpoint().epoch);
    let [(first_epoch, first_time), .., (last_epoch, last_time)] = samples[..] else {
        anyhow::bail!("history_slots is too small to measure a rate");
    };
    let truth = history.open_ground_truth()?;
    let count_blocks = |epoch| {
        (1..=get_start_slot(epoch)).try_fold(0, |count, slot| {
            let has_block = truth.read_slot(slot)?.is_some_and(|it| it.header.slot == slot);
            anyhow::Ok(count + u64::from(has_block))
        })
    };
    let block_count = count_blocks(last_epoch)?;
    let timed_count = block_count - count_blocks(first_epoch)?;
    Ok(ForwardSyncFigures {
        block_count,
        wall_s,
        cpu_s: usage.cpu_ms as f64 / 1000.0,
        blocks_per_second: timed_count as f64 / (last_time - first_time).as_secs_f64(),
        max_step_ms: samples
            .windows(2)
            .map(|it| (it[1].1 - it[0].1).as_millis())
            .max()
            .unwrap_or(0),
        peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
    })
}
