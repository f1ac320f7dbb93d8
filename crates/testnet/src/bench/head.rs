//! Measures a live chain's head latency on a joiner and a holder, with and without load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cassowary_api::client::{ApiClient, Event};
use cassowary_api::limits::MAX_CONNECTION_COUNT;
use cassowary_api::schema::EventTopic;
use cassowary_types::{NetworkConfig, Slot, read_system_time};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::Serialize;

use super::backfill::{BackfillOptions, spawn_on_cores, split_cores, wait_until_complete};
use super::light_clients::{ClientKind, run_light_clients, sleep_until};
use super::serve::{ServeOptions, build_client_runtime, run_record_clients};
use crate::checker::Distribution;
use crate::devnet::layout::Layout;
use crate::devnet::plan::{Plan, ProcessPlan};
use crate::devnet::process::{Process, read_usage};
use crate::devnet::scenario::{NodeClass, Role, Scenario};
use crate::devnet::setup::Setup;
use crate::devnet::{find_free_ports, obtain_history};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// For the first processes to load their state, and for the light clients to connect.
pub(super) const PREPARATION_TIME: Duration = Duration::from_secs(3);
/// For the last block of a phase to reach the head. A later one counts as infinite.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Load may add the larger of these to the p99 head latency.
const MAX_ADDED_HEAD_MS: f64 = 20.0;
const MAX_ADDED_HEAD_SHARE: f64 = 0.1;

#[derive(Clone, Copy)]
pub struct HeadOptions {
    pub slot_ms: u64,
    /// How often the joiner starts with an empty directory.
    pub join_count: usize,
    pub light_client_count: usize,
    /// Its `duration` is the length of each phase but backfill.
    pub serve: ServeOptions,
}

#[derive(Debug, Serialize)]
pub struct PhaseFigures {
    pub phase: &'static str,
    /// From the start of a block's slot until the node's head is that block or a later one.
    pub joiner_head_ms: Distribution,
    pub holder_head_ms: Distribution,
    /// What the load adds to the p99 of the idle phase, on the node where it adds more.
    pub added_head_p99_ms: f64,
    /// Whether that is at most 10% or 20 ms on both nodes.
    pub is_head_within_limit: bool,
    /// Of each answer to a client of the joiner.
    pub client_ms: Distribution,
    pub answers_per_s: f64,
    /// All of the joiner's CPU time in the phase, which includes accepting the connections.
    pub cpu_us_per_answer: Option<f64>,
    /// Since the joiner's last start.
    pub joiner_peak_rss_mib: f64,
    /// At the phase's end, since the joiner's last start.
    #[serde(skip)]
    joiner_cpu_ms: u64,
}

/// Fills in the figures that compare each of `phases` with the idle one, which is the second.
fn compare_with_idle(phases: &mut [PhaseFigures]) {
    let get_p99s = |phase: &PhaseFigures| [phase.joiner_head_ms.p99, phase.holder_head_ms.p99];
    let idle_p99s = get_p99s(&phases[1]);
    let mut previous_cpu_ms = 0;
    for phase in phases {
        for (p99, idle_p99) in get_p99s(phase).into_iter().zip(idle_p99s) {
            let limit_ms = (idle_p99 * MAX_ADDED_HEAD_SHARE).max(MAX_ADDED_HEAD_MS);
            phase.added_head_p99_ms = phase.added_head_p99_ms.max(p99 - idle_p99);
            phase.is_head_within_limit &= p99 - idle_p99 <= limit_ms;
        }
        let cpu_ms =
            phase.joiner_cpu_ms - std::mem::replace(&mut previous_cpu_ms, phase.joiner_cpu_ms);
        let answer_count = phase.client_ms.sample_count as f64;
        phase.cpu_us_per_answer = (answer_count > 0.0).then(|| cpu_ms as f64 * 1e3 / answer_count);
    }
}

/// A running node, with the time in microseconds of its first event of each slot.
pub(super) struct ObservedNode {
    pub process: Process,
    pub client: ApiClient,
    event_times_us: Arc<Mutex<BTreeMap<Slot, u64>>>,
}

impl ObservedNode {
    /// Returns once the node has caught up.
    async fn start(
        setup: &Setup<'_>,
        plan: &ProcessPlan,
        cores: &CpuSet,
        topic: EventTopic,
    ) -> anyhow::Result<Self> {
        Self::observe_process(spawn_on_cores(setup, plan, cores)?, plan, topic).await
    }

    /// Is `start` for a `process` that is already running.
    pub async fn observe_process(
        process: Process,
        plan: &ProcessPlan,
        topic: EventTopic,
    ) -> anyhow::Result<Self> {
        let client = ApiClient::new(&plan.get_api_url())?;
        let wait_until_synced = async {
            while !client.get_status().await.is_ok_and(|status| status.synced) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(START_TIMEOUT, wait_until_synced).await;
        result.with_context(|| format!("{} did not catch up in {START_TIMEOUT:?}", plan.name))?;
        let mut stream = client.subscribe(&[topic]).await?;
        let event_times_us = Arc::new(Mutex::new(BTreeMap::new()));
        let times_us = Arc::clone(&event_times_us);
        tokio::spawn(async move {
            while let Ok(Some(event)) = stream.read_event().await {
                let (slot, time_us) = match event {
                    Event::Head(event) => (event.slot, event.unix_time_us),
                    Event::Block(event) => (event.slot, event.unix_time_us),
                    _ => continue,
                };
                times_us.lock().entry(slot).or_insert(time_us);
            }
        });
        Ok(Self { process, client, event_times_us })
    }

    /// Returns this node's head latency for each block of `network` in `slots`: from the start of the
    /// slot, and from the proposer's import, which follows its fsync.
    pub async fn measure_head_ms(
        &self,
        network: &LiveNetwork,
        slots: &Range<Slot>,
    ) -> (Vec<f64>, Vec<f64>) {
        let find_time_us = |slot| Some(*self.event_times_us.lock().range(slot..).next()?.1);
        let wait_for_last_slot = async {
            while find_time_us(slots.end).is_none() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        _ = tokio::time::timeout(HEAD_TIMEOUT, wait_for_last_slot).await;
        let publications = network.proposer.event_times_us.lock().clone();
        let measure_block = |(&slot, &import_time_us): (&Slot, &u64)| {
            let measure_ms = |start_time_us| {
                find_time_us(slot).map_or(f64::INFINITY, |time_us| {
                    time_us.saturating_sub(start_time_us) as f64 / 1e3
                })
            };
            (
                measure_ms(network.config.get_slot_start(slot).as_micros() as u64),
                measure_ms(import_time_us),
            )
        };
        publications.range(slots.clone()).map(measure_block).collect()
    }
}

pub(super) struct LiveNetwork {
    pub config: NetworkConfig,
    pub proposer: ObservedNode,
    pub holder: ObservedNode,
}

impl LiveNetwork {
    pub fn get_slot_after(&self, delay: Duration) -> Slot {
        self.config.get_slot_at(read_system_time() + delay) + 1
    }

    /// Returns the head latencies of `joiner` and of the holder.
    async fn measure_heads_ms(&self, joiner: &ObservedNode, slots: &Range<Slot>) -> [Vec<f64>; 2] {
        [
            joiner.measure_head_ms(self, slots).await.0,
            self.holder.measure_head_ms(self, slots).await.0,
        ]
    }
}

fn summarize_phase(
    phase: &'static str,
    joiner: &ObservedNode,
    [joiner_head_ms, holder_head_ms]: [Vec<f64>; 2],
    client_ms: Vec<f64>,
    duration: Duration,
) -> anyhow::Result<PhaseFigures> {
    let usage = read_usage(joiner.process.get_pid()).context("the joiner has exited")?;
    Ok(PhaseFigures {
        phase,
        joiner_head_ms: Distribution::new(joiner_head_ms),
        holder_head_ms: Distribution::new(holder_head_ms),
        answers_per_s: client_ms.len() as f64 / duration.as_secs_f64(),
        client_ms: Distribution::new(client_ms),
        added_head_p99_ms: 0.0,
        is_head_within_limit: true,
        cpu_us_per_answer: None,
        joiner_cpu_ms: usage.cpu_ms,
        joiner_peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
    })
}

async fn run_phases(
    setup: &Setup<'_>,
    [joiner_cores, holder_cores, other_cores]: [CpuSet; 3],
    options: HeadOptions,
) -> anyhow::Result<Vec<PhaseFigures>> {
    let [proposer, holder, joiner_plan] = &setup.plan.processes[..] else {
        bail!("the plan has {} processes, expected 3", setup.plan.processes.len())
    };
    let start_time = read_system_time() + PREPARATION_TIME;
    let config = setup.history.create_config(options.slot_ms, start_time)?;
    setup.history.write_network_directory(&config, setup.layout.get_root())?;
    let (proposer, holder) = tokio::try_join!(
        ObservedNode::start(setup, proposer, &other_cores, EventTopic::Block),
        ObservedNode::start(setup, holder, &holder_cores, EventTopic::HeadV2),
    )?;
    sleep_until(config.get_slot_start(setup.plan.scenario.history_slots + 1)).await;
    let network = LiveNetwork { config, proposer, holder };

    let (mut last_joiner, mut heads_ms) = (None, [Vec::new(), Vec::new()]);
    for _ in 0..options.join_count {
        drop(last_joiner.take());
        std::fs::remove_dir_all(setup.layout.get_data_directory(joiner_plan))?;
        std::fs::remove_dir_all(setup.layout.get_keys_directory(joiner_plan))?;
        setup.create_directories(joiner_plan)?;
        let mut joiner =
            ObservedNode::start(setup, joiner_plan, &joiner_cores, EventTopic::HeadV2).await?;
        let start_slot = network.get_slot_after(Duration::ZERO);
        wait_until_complete(&joiner.client, &mut joiner.process).await?;
        let slots = start_slot..network.get_slot_after(Duration::ZERO);
        let samples = network.measure_heads_ms(&joiner, &slots).await;
        heads_ms.iter_mut().zip(samples).for_each(|(all_ms, samples)| all_ms.extend(samples));
        last_joiner = Some(joiner);
    }
    let (joiner, duration) = (last_joiner.context("join_count is 0")?, options.serve.duration);
    let mut phases = vec![summarize_phase("backfill", &joiner, heads_ms, Vec::new(), duration)?];

    let slot_count = (duration.as_millis() as u64).div_ceil(options.slot_ms);
    let plan_slots = |delay| {
        let start_slot = network.get_slot_after(delay);
        start_slot..start_slot + slot_count
    };
    let slots = plan_slots(Duration::ZERO);
    sleep_until(network.config.get_slot_start(slots.end)).await;
    let heads_ms = network.measure_heads_ms(&joiner, &slots).await;
    phases.push(summarize_phase("idle", &joiner, heads_ms, Vec::new(), duration)?);

    let checkpoint = setup.history.get_finalized_checkpoint();
    let trusted_slot = joiner.client.get_bootstrap(checkpoint.root).await?.header.beacon.slot;
    let (url, slots) = (joiner.client.get_url(), plan_slots(Duration::ZERO));
    let client_ms = run_record_clients(url, trusted_slot, checkpoint.root, options.serve).await?;
    let heads_ms = network.measure_heads_ms(&joiner, &slots).await;
    phases.push(summarize_phase("records", &joiner, heads_ms, client_ms, duration)?);

    for (phase, kind) in [("pollers", ClientKind::Poller), ("streams", ClientKind::Subscriber)] {
        let (clients, slots) =
            ([&joiner.client, &network.proposer.client], plan_slots(PREPARATION_TIME));
        let client_count = options.light_client_count;
        let client_ms =
            run_light_clients(kind, client_count, clients, &network.config, slots.clone()).await?;
        let heads_ms = network.measure_heads_ms(&joiner, &slots).await;
        phases.push(summarize_phase(phase, &joiner, heads_ms, client_ms, duration)?);
    }
    compare_with_idle(&mut phases);
    Ok(phases)
}

/// Runs a proposer with all validators, one holder and a joiner. The holder and the joiner each get
/// `core_count` cores if there are enough. Call it outside a runtime.
pub fn measure_head(
    backfill: BackfillOptions,
    options: HeadOptions,
) -> anyhow::Result<Vec<PhaseFigures>> {
    let create_class =
        |name: &str| NodeClass { name: Some(name.into()), ..NodeClass::new(Role::Node, 1) };
    let proposer = NodeClass { stake: 1.0, has_history: false, ..create_class("proposer") };
    let classes = vec![proposer, create_class("holder"), NodeClass::new(Role::Joiner, 1)];
    let base_port = find_free_ports(2 * classes.len())?;
    let scenario = Scenario { slot_ms: options.slot_ms, classes, ..backfill.scenario };
    let plan = Plan::new(scenario, vec!["127.0.0.1".into()], base_port)?;
    let history = obtain_history(&plan.scenario, backfill.cache_directory)?;
    ensure!(
        history.get_finalized_checkpoint().epoch > 0,
        "history_slots is too small for a finalized checkpoint"
    );
    let layout = Layout::new(backfill.work_directory)?;
    let lock = layout.reset()?;
    layout.write_plan(&plan)?;
    let setup = Setup { plan: &plan, layout: &layout, history: &history, tip: None };
    plan.processes.iter().try_for_each(|process| setup.create_directories(process))?;
    rustix::fs::syncfs(&lock)?;

    rlimit::increase_nofile_limit(2 * MAX_CONNECTION_COUNT as u64)?;
    let (joiner_cores, remaining_cores) = split_cores(backfill.core_count)?;
    sched_setaffinity(None, &remaining_cores)?;
    let (holder_cores, other_cores) = split_cores(backfill.core_count)?;
    let cores = [joiner_cores, holder_cores, other_cores];
    build_client_runtime(&other_cores)?.block_on(run_phases(&setup, cores, options))
}
