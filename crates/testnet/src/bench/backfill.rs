//! Times one joiner process that backfills from holder processes over loopback.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_api::schema::Status;
use cassowary_types::{Slot, get_start_slot, read_system_time};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;

use crate::devnet::layout::Layout;
use crate::devnet::plan::{Plan, ProcessPlan};
use crate::devnet::process::{Process, read_usage};
use crate::devnet::scenario::{NodeClass, Role, Scenario};
use crate::devnet::setup::Setup;
use crate::devnet::{find_free_ports, obtain_history};
use crate::generator::GeneratedHistory;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1800);
const CHECKED_RECORD_COUNT: usize = 2000;

pub struct BackfillOptions<'a> {
    /// Its `validators`, `history_slots`, `seed`, `signatures` and `payload_retention` are used.
    pub scenario: Scenario,
    pub holder_count: usize,
    /// The joiner runs on this many cores, and the holders on the others if there are any.
    pub core_count: usize,
    pub cache_directory: &'a Path,
    /// An empty directory for the processes' data.
    pub work_directory: &'a Path,
}

#[derive(Debug, Serialize)]
pub struct BackfillFigures {
    pub slot_count: u64,
    /// From the start of the joiner's process, checkpoint download included.
    pub wall_s: f64,
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
    /// The bodies of the responses with history.
    pub downloaded_bytes: u64,
    /// The joiner's whole data directory.
    pub stored_bytes: u64,
}

/// A node that has backfilled everything. Its process ends when the value is dropped.
pub struct BackfilledNode {
    pub figures: BackfillFigures,
    pub client: ApiClient,
    pub history: GeneratedHistory,
    pub process: Process,
}

/// Returns the first `core_count` permitted cores and the others, or all if there is no other.
pub fn split_cores(core_count: usize) -> anyhow::Result<(CpuSet, CpuSet)> {
    let permitted = sched_getaffinity(None)?;
    let (mut first, mut others) = (CpuSet::new(), permitted);
    for core in (0..CpuSet::MAX_CPU).filter(|core| permitted.is_set(*core)).take(core_count) {
        first.set(core);
        others.unset(core);
    }
    Ok((first, if others.count() == 0 { permitted } else { others }))
}

pub(super) fn spawn_on_cores(
    setup: &Setup,
    process: &ProcessPlan,
    cores: &CpuSet,
) -> anyhow::Result<Process> {
    start_on_cores(&setup.build_argv(process)?, &setup.layout.get_log_file(process), cores)
}

pub(super) fn start_on_cores(
    argv: &[String],
    log_path: &Path,
    cores: &CpuSet,
) -> anyhow::Result<Process> {
    // A child inherits the affinity of the thread that starts it.
    let own_cores = sched_getaffinity(None)?;
    sched_setaffinity(None, cores)?;
    let result = Process::spawn(argv, log_path);
    sched_setaffinity(None, &own_cores)?;
    result
}

pub(super) async fn wait_until_complete(
    client: &ApiClient,
    process: &mut Process,
) -> anyhow::Result<Status> {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    while Instant::now() < deadline {
        ensure!(process.poll_exit().is_none(), "the node at {} exited", client.get_url());
        match client.get_status().await {
            Ok(status) if status.history.complete => return Ok(status),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
    bail!("the node at {} did not complete its history in {STATUS_TIMEOUT:?}", client.get_url())
}

fn measure_directory(path: &Path) -> std::io::Result<u64> {
    let measure_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        // The node has replaced a temporary file.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
        result => result.map(|metadata| metadata.len()),
    };
    std::fs::read_dir(path)?.map(|entry| measure_entry(entry?)).sum()
}

/// Compares random records before `end_slot` with the generated chain, and verifies their proofs.
/// From `first_payload_slot` on, it also compares their included payloads with the bids.
async fn check_records(
    client: &ApiClient,
    history: &GeneratedHistory,
    first_payload_slot: Slot,
    end_slot: Slot,
) -> anyhow::Result<()> {
    let (truth, trusted_root) =
        (history.open_ground_truth()?, history.get_finalized_checkpoint().root);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(end_slot);
    for _ in 0..CHECKED_RECORD_COUNT {
        let slot = random.random_range(0..end_slot);
        let record = client.get_history_record(slot, Some(trusted_root)).await?;
        record.verify(slot, trusted_root)?;
        let expected = truth.read_slot(slot)?.context("the slot was not generated")?;
        ensure!(
            record.header == expected.header,
            "the record of slot {slot} differs from the generated chain"
        );
        let is_included = expected.header.slot == slot && expected.payload_included == Some(true);
        if is_included && slot >= first_payload_slot.max(1) {
            let bid = record.block.context("the record has no bid")?.bid;
            let payload = client.get_envelope(BlockId::Slot(slot)).await?.message.payload;
            ensure!(payload.compute_hash() == bid.payload_hash, "slot {slot} has a wrong payload");
        }
    }
    Ok(())
}

/// The directories of the holders and, as the plan's last process, of one joiner.
pub(super) struct BenchNetwork {
    pub plan: Plan,
    pub history: GeneratedHistory,
    layout: Layout,
    lock: std::fs::File,
}

impl BenchNetwork {
    pub fn create(options: BackfillOptions<'_>) -> anyhow::Result<Self> {
        let holders = NodeClass { stake: 1.0, ..NodeClass::new(Role::Node, options.holder_count) };
        let mut classes = vec![holders, NodeClass::new(Role::Joiner, 1)];
        if options.scenario.payload_retention >= options.scenario.history_slots {
            for class in &mut classes {
                class.arguments = vec!["--payload-retention".into(), "all".into()];
            }
        }
        let scenario = Scenario { slot_ms: 12_000, classes, ..options.scenario };
        scenario.validate()?;
        let base_port = find_free_ports(2 * (options.holder_count + 1))?;
        let mut plan = Plan::new(scenario, vec!["127.0.0.1".into()], base_port)?;
        // Without validators the chain stands still, so that only backfill is measured.
        plan.processes.iter_mut().for_each(|process| process.validators = 0..0);
        let history = obtain_history(&plan.scenario, options.cache_directory)?;
        let checkpoint = history.get_finalized_checkpoint();
        ensure!(checkpoint.epoch > 0, "history_slots is too small for a finalized checkpoint");

        let layout = Layout::new(options.work_directory)?;
        let lock = layout.reset()?;
        let config = history.create_config(plan.scenario.slot_ms, read_system_time())?;
        history.write_network_directory(&config, layout.get_root())?;
        let network = Self { plan, history, layout, lock };
        network
            .plan
            .processes
            .iter()
            .try_for_each(|it| network.get_setup().create_directories(it))?;
        rustix::fs::syncfs(&network.lock)?;
        Ok(network)
    }

    pub fn get_setup(&self) -> Setup<'_> {
        Setup { plan: &self.plan, layout: &self.layout, history: &self.history, tip: None }
    }
}

/// Runs the joiner until its records and retained payloads are verified, and checks what it serves.
pub async fn backfill_node(options: BackfillOptions<'_>) -> anyhow::Result<BackfilledNode> {
    let payload_retention = options.scenario.payload_retention;
    let (joiner_cores, holder_cores) = split_cores(options.core_count)?;
    let network = BenchNetwork::create(options)?;
    let (setup, plan, history) = (network.get_setup(), &network.plan, network.history.clone());
    let checkpoint = history.get_finalized_checkpoint();
    let (joiner, holders) = plan.processes.split_last().context("the plan has no joiner")?;
    let mut holder_processes = Vec::new();
    for holder in holders {
        let mut process = spawn_on_cores(&setup, holder, &holder_cores)?;
        wait_until_complete(&ApiClient::new(&holder.get_api_url())?, &mut process).await?;
        holder_processes.push(process);
    }

    let client = ApiClient::new(&joiner.get_api_url())?;
    let start_time = Instant::now();
    let mut process = spawn_on_cores(&setup, joiner, &joiner_cores)?;
    let status = wait_until_complete(&client, &mut process).await?;
    let wall_s = start_time.elapsed().as_secs_f64();
    let usage = read_usage(process.get_pid()).context("cannot read the joiner's resource use")?;

    // The joiner goes on to fetch blocks.
    let stored_bytes = measure_directory(&setup.layout.get_data_directory(joiner))?;

    let ranges = status.history.verified_ranges;
    let [(0, last_slot)] = ranges[..] else { bail!("the verified ranges are {ranges:?}") };
    ensure!(last_slot + 64 >= get_start_slot(checkpoint.epoch), "history ends at slot {last_slot}");
    let first_payload_slot = get_start_slot(checkpoint.epoch).saturating_sub(payload_retention);
    check_records(&client, &history, first_payload_slot, last_slot).await?;
    let figures = BackfillFigures {
        slot_count: last_slot + 1,
        wall_s,
        cpu_s: usage.cpu_ms as f64 / 1000.0,
        peak_rss_mib: usage.peak_rss_kib as f64 / 1024.0,
        downloaded_bytes: status.history.backfill.downloaded_bytes,
        stored_bytes,
    };
    Ok(BackfilledNode { figures, client, history, process })
}
