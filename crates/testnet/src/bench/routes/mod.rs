//! Times each route at a fixed arrival rate, on a node that follows a live chain.

mod requests;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cassowary_api::limits::MAX_CONNECTION_COUNT;
use cassowary_api::schema::EventTopic;
use cassowary_types::read_system_time;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::thread::CpuSet;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::requests::{PROBE_ROUTES, ROUTES, RequestSource};
use super::backfill::{BackfillOptions, spawn_on_cores, split_cores, start_on_cores};
use super::connection::LoadConnection;
use super::head::{LiveNetwork, ObservedNode, PREPARATION_TIME};
use super::light_clients::sleep_until;
use super::serve::{ServeOptions, build_client_runtime};
use crate::checker::Distribution;
use crate::devnet::layout::Layout;
use crate::devnet::plan::Plan;
use crate::devnet::process::read_usage;
use crate::devnet::scenario::{NodeClass, Role, Scenario};
use crate::devnet::setup::Setup;
use crate::devnet::{find_free_ports, obtain_history};

const PROBES_PER_S: u32 = 60;
const PROBE_CONNECTION_COUNT: usize = 32;
/// A request that finds no free connection until this long after the load's end is not sent.
const SEND_TIMEOUT: Duration = Duration::from_millis(500);
/// Too few for finality.
const UNFINALIZED_VALIDATOR_PERCENT: usize = 60;

pub struct RouteOptions {
    pub slot_ms: u64,
    pub requests_per_s: u32,
    /// Selects the routes that contain any of these strings, or all if it is empty.
    pub route_filters: Vec<String>,
    /// Whether the node's files leave the page cache before each route.
    pub is_cache_cold: bool,
    /// Slots without finality before the first route.
    pub unfinalized_slots: u64,
    /// Replaces this executable as the measured node.
    pub node_program: Option<String>,
    pub serve: ServeOptions,
}

#[derive(Debug, Serialize)]
pub struct RouteFigures {
    /// `idle` has only the probes.
    pub route: &'static str,
    /// From each request's scheduled time. A refused or unsent request counts as infinite.
    pub latency_ms: Distribution,
    pub answers_per_s: f64,
    /// The node's CPU time above that of `idle`.
    pub cpu_us_per_answer: f64,
    /// The latency of status, bootstrap and envelope requests beside the load.
    pub probe_ms: Distribution,
    /// From the start of a block's slot until the node's head is that block or a later one.
    pub head_ms: Distribution,
    /// Since the node's start.
    pub peak_rss_mib: f64,
}

/// Requests `routes` in turn, at a rate that does not depend on the answers.
struct Load {
    source: Arc<RequestSource>,
    routes: Vec<&'static str>,
    ranks: Zipf<f64>,
    requests_per_s: u32,
    start_time: Instant,
    duration: Duration,
    next_request_index: AtomicU64,
}

impl Load {
    /// Returns the latency in milliseconds of each request that this connection took.
    async fn run_connection(self: Arc<Self>) -> anyhow::Result<Vec<f64>> {
        let mut connection = LoadConnection::connect(&self.source.url).await?;
        let mut latencies_ms = Vec::new();
        loop {
            let index = self.next_request_index.fetch_add(1, Ordering::Relaxed);
            let offset = Duration::from_secs(index) / self.requests_per_s;
            let mut due_time = self.start_time + offset;
            if offset >= self.duration {
                return Ok(latencies_ms);
            } else if self.start_time.elapsed() > self.duration + SEND_TIMEOUT {
                latencies_ms.push(f64::INFINITY);
                continue;
            } else if Instant::now() < due_time {
                tokio::time::sleep_until(due_time).await;
                // The timer's rounding is not the node's latency.
                due_time = Instant::now();
            }
            let route = self.routes[index as usize % self.routes.len()];
            let rank = Xoshiro256PlusPlus::seed_from_u64(index).sample(self.ranks) as u64 - 1;
            let (path, body) = self.source.build_request(route, rank);
            let Ok((code, body)) = connection.send_request(&path, body.as_deref()).await else {
                latencies_ms.push(f64::INFINITY);
                connection = LoadConnection::connect(&self.source.url).await?;
                continue;
            };
            let latency_ms = due_time.elapsed().as_secs_f64() * 1e3;
            match code {
                200 | 206 => self.source.check_answer(route, rank, body).context(path)?,
                // A skipped slot, or a payload that was not included.
                404 if route.contains("slot}") && route.starts_with("/eth") => {}
                503 => {}
                _ => bail!("{path} answered {code}: {}", String::from_utf8_lossy(body)),
            }
            latencies_ms.push(if code == 503 { f64::INFINITY } else { latency_ms });
        }
    }

    /// Returns the latencies, and the answers a second.
    async fn run_connections(self, connection_count: usize) -> anyhow::Result<(Distribution, f64)> {
        let load = Arc::new(self);
        let tasks =
            JoinSet::from_iter((0..connection_count).map(|_| Arc::clone(&load).run_connection()));
        let results = tasks.join_all().await;
        let elapsed = load.start_time.elapsed().max(load.duration);
        let latencies_ms = results.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();
        let answer_count = latencies_ms.iter().filter(|latency| latency.is_finite()).count();
        Ok((Distribution::new(latencies_ms), answer_count as f64 / elapsed.as_secs_f64()))
    }
}

fn evict_cached_pages(directory: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            evict_cached_pages(&path)?;
        } else if let Ok(file) = std::fs::File::open(path) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

async fn run_routes(
    setup: &Setup<'_>,
    [node_cores, other_cores]: [CpuSet; 2],
    routes: Vec<&'static str>,
    options: &RouteOptions,
    mut report_route: impl FnMut(RouteFigures) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let [proposer, holder] = &setup.plan.processes[..] else {
        bail!("the plan has {} processes, expected 2", setup.plan.processes.len())
    };
    let (scenario, data_directory) =
        (&setup.plan.scenario, setup.layout.get_data_directory(holder));
    let config =
        setup.history.create_config(options.slot_ms, read_system_time() + PREPARATION_TIME)?;
    setup.history.write_network_directory(&config, setup.layout.get_root())?;
    let mut argv = setup.build_argv(holder)?;
    if let Some(program) = &options.node_program {
        argv[0].clone_from(program);
    }
    let holder = start_on_cores(&argv, &setup.layout.get_log_file(holder), &node_cores)?;
    let (proposer, holder) = tokio::try_join!(
        ObservedNode::observe_process(
            spawn_on_cores(setup, proposer, &other_cores)?,
            proposer,
            EventTopic::Block
        ),
        ObservedNode::observe_process(holder, &setup.plan.processes[1], EventTopic::HeadV2),
    )?;
    sleep_until(config.get_slot_start(scenario.history_slots + 1 + options.unfinalized_slots))
        .await;
    let network = LiveNetwork { config, proposer, holder };
    let source = RequestSource::fetch_parameters(
        &network.holder.client,
        &network.config,
        setup.history.get_finalized_checkpoint().root,
        scenario.validators as u64,
        scenario.payload_retention,
    );
    let source = Arc::new(source.await?);
    let ServeOptions { duration, connection_count, zipf_exponent, .. } = options.serve;
    let ranks =
        Zipf::new(source.slot_count as f64, zipf_exponent).context("invalid zipf_exponent")?;
    let create_load = |routes, requests_per_s| Load {
        source: Arc::clone(&source),
        routes,
        ranks,
        requests_per_s,
        start_time: Instant::now(),
        duration,
        next_request_index: AtomicU64::new(0),
    };
    let read_node_usage =
        || read_usage(network.holder.process.get_pid()).context("the node has exited");

    let mut idle_cpu_ms_per_s = None;
    for route in [None].into_iter().chain(routes.into_iter().map(Some)) {
        if options.is_cache_cold {
            evict_cached_pages(&data_directory)?;
        }
        let (start_slot, start_usage) =
            (network.get_slot_after(Duration::ZERO), read_node_usage()?);
        let load = create_load(Vec::from_iter(route), options.requests_per_s);
        let start_time = load.start_time;
        let ((latency_ms, answers_per_s), (probe_ms, _)) = tokio::try_join!(
            load.run_connections(route.map_or(0, |_| connection_count)),
            create_load(PROBE_ROUTES.into(), PROBES_PER_S).run_connections(PROBE_CONNECTION_COUNT),
        )?;
        let (end_slot, usage) = (network.get_slot_after(Duration::ZERO), read_node_usage()?);
        let cpu_ms_per_s =
            (usage.cpu_ms - start_usage.cpu_ms) as f64 / start_time.elapsed().as_secs_f64();
        let added_cpu_ms_per_s = cpu_ms_per_s - *idle_cpu_ms_per_s.get_or_insert(cpu_ms_per_s);
        let head_ms = network.holder.measure_head_ms(&network, &(start_slot..end_slot)).await;
        report_route(RouteFigures {
            route: route.unwrap_or("idle"),
            latency_ms,
            answers_per_s,
            cpu_us_per_answer: added_cpu_ms_per_s.max(0.0) * 1e3 / answers_per_s.max(1.0),
            probe_ms,
            head_ms: Distribution::new(head_ms),
            peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
        })?;
    }
    Ok(())
}

/// Runs a proposer and the measured node, which holds the history. Call it outside a runtime.
pub fn measure_routes(
    backfill: BackfillOptions,
    options: &RouteOptions,
    report_route: impl FnMut(RouteFigures) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let filters = &options.route_filters;
    let mut routes = ROUTES.to_vec();
    routes.retain(|route| filters.is_empty() || filters.iter().any(|text| route.contains(text)));
    ensure!(!routes.is_empty(), "no route contains any of {filters:?}");
    let create_class =
        |name: &str| NodeClass { name: Some(name.into()), ..NodeClass::new(Role::Node, 1) };
    let proposer = NodeClass { stake: 1.0, has_history: false, ..create_class("proposer") };
    let classes = vec![proposer, create_class("holder")];
    let base_port = find_free_ports(2 * classes.len())?;
    let scenario = Scenario { slot_ms: options.slot_ms, classes, ..backfill.scenario };
    let mut plan = Plan::new(scenario, vec!["127.0.0.1".into()], base_port)?;
    if options.unfinalized_slots > 0 {
        let online_count = plan.scenario.validators * UNFINALIZED_VALIDATOR_PERCENT / 100;
        plan.processes[0].validators.end = online_count.try_into()?;
    }
    let history = obtain_history(&plan.scenario, backfill.cache_directory)?;
    let layout = Layout::new(backfill.work_directory)?;
    let lock = layout.reset()?;
    let setup = Setup { plan: &plan, layout: &layout, history: &history };
    plan.processes.iter().try_for_each(|process| setup.create_directories(process))?;
    rustix::fs::syncfs(&lock)?;

    rlimit::increase_nofile_limit(2 * MAX_CONNECTION_COUNT as u64)?;
    let cores = <[CpuSet; 2]>::from(split_cores(backfill.core_count)?);
    build_client_runtime(&cores[1])?.block_on(run_routes(
        &setup,
        cores,
        routes,
        options,
        report_route,
    ))
}
