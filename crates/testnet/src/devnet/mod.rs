//! Runs a scenario on real processes, on one host or several, and checks the records.

mod actions;
pub mod builder;
mod channel;
mod clients;
mod disk;
pub mod environment;
mod faulty_disk;
pub(crate) mod gap_detector;
mod hops;
pub mod html_report;
pub(crate) mod layout;
pub mod ledger;
mod links;
mod merge;
pub mod observations;
mod old_reads;
pub mod plan;
pub mod process;
mod progress;
mod read_back;
mod recorder;
pub mod scenario;
pub mod schedule;
pub(crate) mod setup;
mod supervisor;

use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::actions::{drop_missed_actions, list_actions};
use self::gap_detector::GapDetector;
use self::layout::{Layout, write_json};
use self::ledger::HistoryTip;
use self::links::resolve_hosts;
pub use self::merge::{MergeOptions, merge_records};
use self::plan::Plan;
pub use self::progress::track_generation;
use self::scenario::Scenario;
use self::setup::Setup;
use self::supervisor::{Member, Supervisor};
use crate::checker::Report;
use crate::checker::record_file::RecordWriter;
use crate::generator::{GeneratedHistory, GeneratorOptions, generate_history};

/// Ports that are searched for a free range. Ephemeral ports can start as low as 16,384.
const PORT_SEARCH_RANGE: std::ops::Range<u16> = 2048..16_000;
const MAX_CLIENT_THREAD_COUNT: usize = 4;

pub struct DevnetOptions {
    pub scenario: Scenario,
    pub directory: PathBuf,
    /// Holds generated histories. Defaults to a subdirectory of `directory`.
    pub cache_directory: Option<PathBuf>,
    /// Receives this host's record file. Defaults to a subdirectory of `directory`.
    pub records_directory: Option<PathBuf>,
    /// Defaults to a free range on a single host.
    pub base_port: Option<u16>,
    /// `None` runs everything on loopback.
    pub hosts: Option<HostOptions>,
    /// Continues the run in `directory`, whose launcher and processes have ended.
    pub resumes: bool,
}

pub struct HostOptions {
    pub hosts: Vec<String>,
    pub host_index: usize,
    /// The time at which the run starts on every host.
    pub start_time: Timestamp,
}

pub enum RunEnd {
    /// The only host has checked its records.
    Checked(Box<Report>),
    /// One of several hosts has recorded every slot.
    Recorded,
    /// One of several hosts has stopped early, or has missed slots.
    Interrupted,
}

/// Returns the first of `port_count` consecutive free ports. The search starts at an offset that
/// depends on the process, so that concurrent runs rarely pick the same range.
pub fn find_free_ports(port_count: usize) -> anyhow::Result<u16> {
    let starts: Vec<u16> = PORT_SEARCH_RANGE.step_by(port_count.max(1)).collect();
    let is_free = |start: &&u16| {
        (**start..)
            .take(port_count)
            .map(|port| ("127.0.0.1", port))
            .all(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
    };
    let offset =
        (std::process::id() as usize + read_system_time().subsec_micros() as usize) % starts.len();
    let start = starts.iter().cycle().skip(offset).take(starts.len()).find(is_free);
    start.copied().with_context(|| format!("no {port_count} consecutive ports are free"))
}

/// Generates the history of `scenario`, or finds it in `cache_directory`.
pub fn obtain_history(
    scenario: &Scenario,
    cache_directory: &Path,
) -> anyhow::Result<GeneratedHistory> {
    let options = GeneratorOptions {
        seed: scenario.seed,
        validator_count: scenario.validators,
        slot_count: scenario.history_slots.saturating_sub(1),
        signature_scheme: scenario.signatures,
        payload_retention: Some(scenario.payload_retention),
        payload_median_bytes: scenario.history_payload_bytes,
        block_slot_count: scenario.history_block_slots,
        gap_slot_count: scenario.history_gap_slots,
        ledger: scenario.ledger.get_generator_options(),
    };
    generate_history(cache_directory, &options, track_generation(scenario.history_slots))
}

/// Returns how long `process_count` processes need to load their state and find each other.
fn estimate_startup_time(scenario: &Scenario, process_count: usize) -> Duration {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let seconds_per_process = 0.1 + scenario.validators as f64 / 300_000.0;
    let load_seconds = seconds_per_process * process_count.div_ceil(core_count) as f64;
    // Nobody votes before the run, so the nodes need two slots to become current on presence.
    Duration::from_secs_f64(4.0 + load_seconds) + Duration::from_millis(2 * scenario.slot_ms)
}

impl DevnetOptions {
    fn build_plan(&self) -> anyhow::Result<Plan> {
        self.scenario.validate()?;
        let hosts =
            self.hosts.as_ref().map_or(vec!["127.0.0.1".into()], |options| options.hosts.clone());
        let process_count: usize = self.scenario.classes.iter().map(|class| class.count).sum();
        let base_port = self.base_port.map_or_else(|| find_free_ports(2 * process_count), Ok)?;
        Plan::new(self.scenario.clone(), hosts, base_port)
    }

    /// Writes the network file, in which the run starts at the hosts' start time, or as soon as
    /// `process_count` processes can be ready.
    fn write_network_file(&self, setup: &Setup, process_count: usize) -> anyhow::Result<()> {
        let scenario = &setup.plan.scenario;
        let earliest_start_time = match &self.hosts {
            Some(options) => options.start_time,
            None => read_system_time() + estimate_startup_time(scenario, process_count),
        };
        let history_duration = Duration::from_millis(scenario.history_slots * scenario.slot_ms);
        let genesis_time = earliest_start_time.checked_sub(history_duration);
        let genesis_time =
            genesis_time.context("history_slots times slot_ms reaches back before 1970")?;
        let config = NetworkConfig {
            genesis_time: genesis_time.as_secs_f64().ceil() as u64,
            slot_duration_ms: scenario.slot_ms,
            ..setup.history.get_config().clone()
        };
        ensure!(
            read_system_time() < config.get_slot_start(scenario.history_slots),
            "the start time has passed; choose a later one"
        );
        setup.history.write_network_directory(&config, setup.layout.get_root())?;
        setup.write_outdated_network_files(
            &config,
            self.hosts.as_ref().map_or(0, |it| it.host_index),
        )
    }

    fn create_directories(
        &self,
        setup: &Setup,
        host_index: usize,
        lock: &File,
    ) -> anyhow::Result<()> {
        setup.layout.write_plan(setup.plan)?;
        if setup.plan.processes.iter().any(|process| setup.plan.needs_emulated_links(process)) {
            write_json(&setup.layout.get_hosts_file(), &resolve_hosts(&setup.plan.hosts)?)?;
        }
        let processes = setup.plan.processes.par_iter();
        let processes = processes.filter(|process| process.host_index == host_index);
        processes.clone().try_for_each(|process| setup.create_directories(process))?;
        // The copies must survive a power loss, and their write-back must not disturb the run.
        rustix::fs::syncfs(lock)?;
        self.write_network_file(setup, processes.count())?;
        Ok(rustix::fs::syncfs(lock)?)
    }
}

/// Light clients need a socket each, in the launcher and in the node, which inherits the limit.
fn raise_descriptor_limit() -> rustix::io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
}

/// Runs this host's part of the scenario until its end or until `interrupt` resolves.
pub fn run_devnet(
    options: DevnetOptions,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<RunEnd> {
    let layout = Layout::new(&options.directory)?;
    let plan = if options.resumes { layout.read_plan()? } else { options.build_plan()? };
    let host_index = options.hosts.as_ref().map_or(0, |options| options.host_index);
    let host_count = plan.hosts.len();
    ensure!(host_index < host_count, "host index {host_index} is not in a list of {host_count}");
    let lock = if options.resumes { layout.lock()? } else { layout.reset()? };
    let cache_directory = options.cache_directory.clone();
    let history = obtain_history(
        &plan.scenario,
        &cache_directory.clone().unwrap_or_else(|| layout.get_cache_directory()),
    )?;
    let load_tip = |_| HistoryTip::load(&history, layout.get_root()).map(Arc::new);
    let tip = plan.scenario.ledger.get_first_slot().map(load_tip).transpose()?;
    let setup = Setup { plan: &plan, layout: &layout, history: &history, tip: tip.as_deref() };
    let processes = plan.processes.iter().filter(|process| process.host_index == host_index);
    let members =
        processes.map(|process| Ok((process.index, Member::new(setup.build_argv(process)?))));
    let members: std::collections::BTreeMap<_, _> = members.collect::<anyhow::Result<_>>()?;
    if !options.resumes {
        options.create_directories(&setup, host_index, &lock)?;
    }
    let config = NetworkConfig::load(&layout.get_network_file())?;
    let start_time = config.get_slot_start(plan.scenario.history_slots);
    let start_time_us = start_time.as_micros() as u64;

    let records_directory =
        options.records_directory.unwrap_or_else(|| layout.get_records_directory());
    let lead_time = start_time.saturating_sub(read_system_time());
    let lead_slots = lead_time.div_duration_f64(config.get_slot_duration());
    let mut actions = list_actions(&plan, host_index, lead_slots);
    let writer = if options.resumes {
        let elapsed = read_system_time().saturating_sub(start_time);
        let run_slot = elapsed.div_duration_f64(config.get_slot_duration());
        drop_missed_actions(&mut actions, &plan, run_slot);
        RecordWriter::resume(&records_directory, host_index, start_time_us)?
    } else {
        RecordWriter::create(&records_directory, host_index, start_time_us)?
    };
    let record_files = vec![writer.get_finished_path()];

    println!("starting {} processes in {}", members.len(), layout.get_root().display());
    raise_descriptor_limit()?;
    let (plan, progress) = (plan.into(), Default::default());
    let watch_time = writer.inherited_time_us.map_or(start_time, Timestamp::from_micros);
    let gap_detector = GapDetector::start(watch_time, config.get_slot_duration());
    let supervisor = Supervisor {
        plan,
        layout,
        host_index,
        members,
        actions,
        start_time,
        writer,
        progress,
        gap_detector,
        has_missed_slots: false,
        ledger: tip.map(|tip| (config, tip)),
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let end = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_CLIENT_THREAD_COUNT))
        .enable_all()
        .build()?
        .block_on(supervisor.run(interrupt))?;
    if options.hosts.is_some() {
        return Ok(end);
    }
    let (directory, fault_times) = (options.directory, Vec::new());
    let report =
        merge_records(MergeOptions { directory, record_files, cache_directory, fault_times })?;
    Ok(RunEnd::Checked(report.into()))
}
