//! Times each route at a fixed arrival rate, and each command, beside a node that follows a live chain.

mod commands;
mod load;
mod requests;
mod streams;
mod submissions;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cassowary_api::limits::MAX_CONNECTION_COUNT;
use cassowary_api::schema::EventTopic;
use cassowary_node::builder::{BuilderKey, PayloadSigner};
use cassowary_state::derive_builder_secret_key;
use cassowary_types::read_system_time;
use rand_distr::Zipf;
use rustix::thread::CpuSet;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;

use self::commands::{COMMANDS, STOPPED_DIRECTORY, VERIFY_HISTORY, time_command};
use self::load::Load;
use self::requests::{PROBE_ROUTES, ROUTES, RequestSource};
use self::streams::{EVENTS_ROUTE, Subscribers};
use self::submissions::{Builder, SUBMISSION_ROUTES};
use super::backfill::{BackfillOptions, spawn_on_cores, split_cores, start_on_cores};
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

const IDLE_ROUTE: &str = "idle";
const FIRST_MESSAGE_TIMEOUT_SLOTS: u32 = 64;
const PROBES_PER_S: u32 = 60;
const PROBE_CONNECTION_COUNT: usize = 32;
/// Too few for finality.
const UNFINALIZED_VALIDATOR_PERCENT: usize = 60;

pub struct RouteOptions {
    pub slot_ms: u64,
    pub requests_per_s: u32,
    /// The size of each submitted payload.
    pub payload_bytes: usize,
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
    pub cpu_ms_per_s: f64,
    /// The node's CPU time above that of `idle`.
    pub cpu_us_per_answer: f64,
    /// The latency of status, bootstrap and envelope requests beside the load.
    pub probe_ms: Distribution,
    /// From the start of a block's slot until the node's head is that block or a later one.
    pub head_ms: Distribution,
    /// The same from the proposer's import, so without the proposer's own work and fsync.
    pub block_to_head_ms: Distribution,
    /// Since the node's start.
    pub peak_rss_mib: f64,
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

struct Benchmark<'a> {
    network: LiveNetwork,
    source: Arc<RequestSource>,
    ranks: Zipf<f64>,
    signer: PayloadSigner,
    /// The executable of the measured node and of the commands.
    program: &'a Path,
    work_directory: &'a Path,
    options: &'a RouteOptions,
}

impl Benchmark<'_> {
    fn create_load(&self, routes: &[&'static str]) -> Load {
        Load {
            source: Arc::clone(&self.source),
            routes: routes.into(),
            message: None,
            ranks: self.ranks,
            requests_per_s: self.options.requests_per_s,
            start_time: Instant::now(),
            duration: self.options.serve.duration,
            next_request_index: Default::default(),
        }
    }

    async fn run_route(&self, route: &'static str) -> anyhow::Result<RouteFigures> {
        let ServeOptions { duration, connection_count, .. } = self.options.serve;
        if route == IDLE_ROUTE {
            self.observe_load(route, async { Ok(Vec::new()) }).await
        } else if route == EVENTS_ROUTE {
            let subscribers =
                Subscribers::open_streams(&self.network.holder.client, connection_count).await?;
            self.observe_load(route, async { Ok(subscribers.measure_latencies_ms(duration).await) })
                .await
        } else if COMMANDS.contains(&route) {
            self.observe_load(
                route,
                time_command(self.program, route, &self.source, self.work_directory),
            )
            .await
        } else if SUBMISSION_ROUTES.contains(&route) {
            self.run_submissions(route).await
        } else {
            self.observe_load(route, self.create_load(&[route]).run_connections(connection_count))
                .await
        }
    }

    async fn run_submissions(&self, route: &'static str) -> anyhow::Result<RouteFigures> {
        let (messages, mut message) = watch::channel(Default::default());
        let builder = Builder {
            client: &self.network.holder.client,
            signer: &self.signer,
            payload_bytes: self.options.payload_bytes,
            timed_route: route,
            messages,
        };
        let submit_messages = async {
            let timeout = self.network.config.get_slot_duration() * FIRST_MESSAGE_TIMEOUT_SLOTS;
            tokio::time::timeout(timeout, message.changed())
                .await
                .context("no block has the builder's bid")??;
            let load = Load { message: Some(message), ..self.create_load(&[route]) };
            self.observe_load(route, load.run_connections(self.options.serve.connection_count))
                .await
        };
        Ok(tokio::try_join!(submit_messages, builder.run_slots())?.0)
    }

    /// Measures the node while `load`, which returns latencies in milliseconds, runs.
    async fn observe_load(
        &self,
        route: &'static str,
        load: impl Future<Output = anyhow::Result<Vec<f64>>>,
    ) -> anyhow::Result<RouteFigures> {
        let network = &self.network;
        let read_slot_and_usage = || {
            let usage =
                read_usage(network.holder.process.get_pid()).context("the node has exited")?;
            anyhow::Ok((network.get_slot_after(Duration::ZERO), usage))
        };
        let ((start_slot, start_usage), start_time) = (read_slot_and_usage()?, Instant::now());
        let probes = Load { requests_per_s: PROBES_PER_S, ..self.create_load(&PROBE_ROUTES) };
        let (latencies_ms, probe_ms) =
            tokio::try_join!(load, probes.run_connections(PROBE_CONNECTION_COUNT))?;
        let elapsed_s = start_time.elapsed().max(self.options.serve.duration).as_secs_f64();
        let (end_slot, usage) = read_slot_and_usage()?;
        let (head_ms, block_to_head_ms) =
            network.holder.measure_head_ms(network, &(start_slot..end_slot)).await;
        Ok(RouteFigures {
            route,
            answers_per_s: latencies_ms.iter().filter(|it| it.is_finite()).count() as f64
                / elapsed_s,
            latency_ms: Distribution::new(latencies_ms),
            cpu_ms_per_s: (usage.cpu_ms - start_usage.cpu_ms) as f64 / elapsed_s,
            cpu_us_per_answer: 0.0,
            probe_ms: Distribution::new(probe_ms),
            head_ms: Distribution::new(head_ms),
            block_to_head_ms: Distribution::new(block_to_head_ms),
            peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
        })
    }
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
    let scenario = &setup.plan.scenario;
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
    let ranks = Zipf::new(source.slot_count as f64, options.serve.zipf_exponent);
    let key =
        BuilderKey { builder_index: 0, secret_key: derive_builder_secret_key(scenario.seed, 0) };
    let benchmark = Benchmark {
        signer: PayloadSigner { config: network.config.clone(), key },
        network,
        source,
        options,
        ranks: ranks.context("invalid zipf_exponent")?,
        program: &std::path::absolute(&argv[0])?,
        work_directory: setup.layout.get_root(),
    };
    let mut idle_cpu_ms_per_s = None;
    for route in [IDLE_ROUTE].into_iter().chain(routes) {
        if options.is_cache_cold {
            evict_cached_pages(setup.layout.get_root())?;
        }
        let figures =
            benchmark.run_route(route).await.with_context(|| format!("cannot time {route}"))?;
        let added_cpu_ms_per_s =
            figures.cpu_ms_per_s - *idle_cpu_ms_per_s.get_or_insert(figures.cpu_ms_per_s);
        let cpu_us_per_answer = added_cpu_ms_per_s.max(0.0) * 1e3 / figures.answers_per_s.max(1.0);
        report_route(RouteFigures { cpu_us_per_answer, ..figures })?;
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
    let mut routes = [ROUTES, &[EVENTS_ROUTE], &SUBMISSION_ROUTES, &COMMANDS].concat();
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
    layout.write_plan(&plan)?;
    let setup = Setup { plan: &plan, layout: &layout, history: &history, tip: None };
    plan.processes.iter().try_for_each(|process| setup.create_directories(process))?;
    if routes.contains(&VERIFY_HISTORY) {
        history.copy_data_directory(&layout.get_root().join(STOPPED_DIRECTORY))?;
    }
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
