//! Requests history records from a backfilled node over HTTP, and verifies every answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cassowary_light_client::HistoryRecord;
use cassowary_types::{Root, Slot};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::Serialize;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use super::backfill::{BackfilledNode, split_cores};
use super::connection::{LoadConnection, parse_data};
use crate::checker::Distribution;
use crate::devnet::process::read_usage;

const MAX_CLIENT_THREAD_COUNT: usize = 12;

#[derive(Clone, Copy)]
pub struct ServeOptions {
    /// Each connection sends its next request once it has verified the previous answer.
    pub connection_count: usize,
    pub duration: Duration,
    /// 0 is uniform; at 1 the slot of rank `n` gets `1/n` of the busiest slot's requests.
    pub zipf_exponent: f64,
    /// The cores that the node runs on. The clients use the others.
    pub node_core_count: usize,
}

#[derive(Debug, Serialize)]
pub struct ServeFigures {
    pub records_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// The node's CPU time, kernel included. It depends less on the machine's load than the rate.
    pub cpu_us_per_record: f64,
    /// The same of the clients, which parse and verify.
    pub client_cpu_us_per_record: f64,
    pub peak_rss_mib: f64,
}

struct Workload {
    /// Slots from the most to the least requested, scattered over the history.
    ranked_slots: Vec<Slot>,
    ranks: Zipf<f64>,
    trusted_root: Root,
    end_time: Instant,
}

/// Returns the latency of each request in milliseconds.
async fn request_records(
    mut connection: LoadConnection,
    workload: Arc<Workload>,
    seed: u64,
) -> anyhow::Result<Vec<f64>> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut latencies = Vec::new();
    let query = format!("?trusted_root={}", workload.trusted_root);
    while Instant::now() < workload.end_time {
        let slot = workload.ranked_slots[random.sample(workload.ranks) as usize - 1];
        let start_time = Instant::now();
        let body = connection.fetch_body(format!("/cassowary/v1/history/{slot}{query}")).await?;
        let record: HistoryRecord = parse_data(body)?;
        latencies.push(start_time.elapsed().as_secs_f64() * 1e3);
        record.verify(slot, workload.trusted_root)?;
    }
    Ok(latencies)
}

/// Moves the calling thread off the node's cores, and returns a runtime on the remaining ones.
pub(super) fn build_client_runtime(client_cores: &CpuSet) -> anyhow::Result<Runtime> {
    sched_setaffinity(None, client_cores)?;
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads((client_cores.count() as usize).min(MAX_CLIENT_THREAD_COUNT))
        .enable_all()
        .build()?)
}

/// Requests records of the first `slot_count` slots, and returns each latency in milliseconds.
pub(super) async fn run_record_clients(
    url: &str,
    slot_count: u64,
    trusted_root: Root,
    options: ServeOptions,
) -> anyhow::Result<Vec<f64>> {
    let mut ranked_slots: Vec<Slot> = (0..slot_count).collect();
    ranked_slots.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(0));
    let ranks = Zipf::new(slot_count as f64, options.zipf_exponent);
    let workload = Arc::new(Workload {
        ranked_slots,
        ranks: ranks.context("invalid zipf_exponent")?,
        trusted_root,
        end_time: Instant::now() + options.duration,
    });
    let mut tasks = JoinSet::new();
    for seed in 0..options.connection_count as u64 {
        let connection = LoadConnection::connect(url).await?;
        tasks.spawn(request_records(connection, Arc::clone(&workload), seed));
    }
    Ok(tasks.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat())
}

/// Runs the load. It moves the calling thread, which must be outside a runtime, off the node's cores.
pub fn measure_serving(
    node: &BackfilledNode,
    options: ServeOptions,
) -> anyhow::Result<ServeFigures> {
    let runtime = build_client_runtime(&split_cores(options.node_core_count)?.1)?;
    let read_usages = || {
        let usages = read_usage(node.process.get_pid()).zip(read_usage(std::process::id()));
        usages.context("cannot read the resource use of the node and the clients")
    };
    let ((start_usage, start_client_usage), start_time) = (read_usages()?, Instant::now());
    let (url, trusted_root) = (node.client.get_url(), node.history.get_finalized_checkpoint().root);
    let latencies_ms = runtime.block_on(run_record_clients(
        url,
        node.figures.slot_count,
        trusted_root,
        options,
    ))?;
    let (elapsed, (usage, client_usage)) = (start_time.elapsed(), read_usages()?);

    let latency_ms = Distribution::new(latencies_ms);
    let record_count = latency_ms.sample_count as f64;
    ensure!(record_count > 0.0, "no request was sent within the duration");
    Ok(ServeFigures {
        records_per_s: record_count / elapsed.as_secs_f64(),
        p50_ms: latency_ms.p50,
        p99_ms: latency_ms.p99,
        cpu_us_per_record: (usage.cpu_ms - start_usage.cpu_ms) as f64 * 1e3 / record_count,
        client_cpu_us_per_record: (client_usage.cpu_ms - start_client_usage.cpu_ms) as f64 * 1e3
            / record_count,
        peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
    })
}
