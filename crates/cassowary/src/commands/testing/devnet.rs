//! `cassowary devnet`, and the commands that belong to a test network.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::bail;
use cassowary_testnet::checker::{Outcome, Report};
use cassowary_testnet::devnet::builder::run_scenario_builder;
use cassowary_testnet::devnet::environment::build_environment;
use cassowary_testnet::devnet::scenario::{Role, Scenario};
use cassowary_testnet::devnet::{
    DevnetOptions, HostOptions, MergeOptions, RunEnd, merge_records, obtain_history, run_devnet,
};
use cassowary_types::{SignatureScheme, Timestamp};
use tokio::signal::unix::{SignalKind, signal};

use crate::shutdown::wait_for_shutdown_or_hangup;

/// A violation or an error gives 1, and a wrong command line 2.
const INCOMPLETE_EXIT_CODE: i32 = 3;

/// Flags override the scenario file, which overrides the defaults.
#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file that describes the processes, the load and the faults.
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Nodes that start with the history and host the validators [default: 4].
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    /// [default: 8192]
    #[arg(long, value_name = "COUNT")]
    validators: Option<usize>,
    /// Nodes that start from a checkpoint and backfill [default: 2].
    #[arg(long, value_name = "COUNT")]
    joiners: Option<usize>,
    /// Peers that serve forged history [default: 1, or 0 if the run has no long backfill to attack].
    #[arg(long, value_name = "COUNT")]
    hostile: Option<usize>,
    /// Length of the generated history [default: 20480].
    #[arg(long, value_name = "SLOTS")]
    history_slots: Option<u64>,
    /// Slot duration [default: 600].
    #[arg(long, value_name = "MILLISECONDS")]
    slot_ms: Option<u64>,
    /// Length of the run [default: 160].
    #[arg(long)]
    slots: Option<u64>,
    /// Seeds keys, history and load [default: 1].
    #[arg(long)]
    seed: Option<u64>,
    /// [default: stand-in]
    #[arg(long, value_name = "stand-in|bls")]
    signatures: Option<SignatureScheme>,
    /// Builders send nothing before the reveal: `payloads.sealed_share = 0`.
    #[arg(long)]
    unsealed: bool,
    /// Holds data directories, logs and the report. Its previous run is deleted.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Holds generated histories [default: DIR/cache].
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// Only generates the scenario's history into --cache-dir.
    #[arg(long, requires = "cache_dir")]
    generate_only: bool,
    /// Also writes a cache directory that suffices for hosts without history holders.
    #[arg(long, value_name = "DIR", requires = "generate_only")]
    export_dir: Option<PathBuf>,
    /// Receives this host's record file [default: DIR/records].
    #[arg(long, value_name = "DIR")]
    records_dir: Option<PathBuf>,
    /// Continues the run in --dir after its launcher and processes have ended, as in a power loss.
    #[arg(long)]
    resume: bool,
    /// The first port; each process uses two [default: a free range].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Spreads the processes over these hosts, each of which runs this command.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires_all = ["host_index", "start_time", "base_port"])]
    hosts: Option<Vec<String>>,
    /// This host's index in --hosts.
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    host_index: Option<usize>,
    /// When the run starts on all hosts, in seconds since the Unix epoch.
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    start_time: Option<u32>,
}

#[derive(clap::Args)]
pub struct MergeArguments {
    /// Holds any host's plan.json, and receives report.json and report.html.
    #[arg(long)]
    dir: PathBuf,
    /// Holds generated histories [default: DIR/cache].
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The true start and end of an external fault, in seconds since the Unix epoch. INDEX counts
    /// the scenario's faults from 0, with their repetitions. May be repeated.
    #[arg(long = "fault-time", value_name = "INDEX=START..END", value_parser = parse_fault_time)]
    fault_times: Vec<(usize, Range<Timestamp>)>,
    /// The file in the `records` directory of each host.
    #[arg(value_name = "FILE", required = true)]
    record_files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// The directory of the test network.
    #[arg(long)]
    dir: PathBuf,
    /// The process's name in the plan.
    #[arg(long)]
    name: String,
}

#[derive(clap::Args)]
#[command(args_override_self = true)]
#[group(skip)]
pub struct NodeArguments {
    #[command(flatten)]
    member: MemberArguments,
    #[command(flatten)]
    node: crate::commands::node::Arguments,
}

fn parse_fault_time(text: &str) -> Result<(usize, Range<Timestamp>), &'static str> {
    let parse_time = |seconds: &str| Timestamp::try_from_secs_f64(seconds.parse().ok()?).ok();
    let parse = || {
        let (index, times) = text.split_once('=')?;
        let (start, end) = times.split_once("..")?;
        let times = parse_time(start)?..parse_time(end)?;
        (times.start <= times.end).then_some((index.parse().ok()?, times))
    };
    parse().ok_or("expected INDEX=START..END, with START at most END")
}

impl Arguments {
    fn build_scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario =
            self.scenario.as_deref().map(Scenario::load).transpose()?.unwrap_or_default();
        scenario.validators = self.validators.unwrap_or(scenario.validators);
        scenario.history_slots = self.history_slots.unwrap_or(scenario.history_slots);
        scenario.slot_ms = self.slot_ms.unwrap_or(scenario.slot_ms);
        scenario.slots = self.slots.unwrap_or(scenario.slots);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.signatures = self.signatures.unwrap_or(scenario.signatures);
        if self.unsealed {
            scenario.payloads.sealed_share = 0.0;
        }
        for (role, count) in
            [(Role::Node, self.nodes), (Role::Joiner, self.joiners), (Role::Hostile, self.hostile)]
        {
            count.into_iter().for_each(|count| scenario.set_count(role, count));
        }
        if self.scenario.is_none() {
            scenario.add_default_ledger();
        }
        scenario.validate()?;
        if self.scenario.is_none() && self.hostile.is_none() && !scenario.has_attackable_backfill()
        {
            scenario.set_count(Role::Hostile, 0);
        }
        Ok(scenario)
    }
}

fn exit_as_incomplete(cause: &str) -> ! {
    eprintln!("error: the run is incomplete: {cause}");
    std::process::exit(INCOMPLETE_EXIT_CODE)
}

fn print_report(report: &Report) -> anyhow::Result<()> {
    println!("{report}");
    match report.outcome {
        Outcome::Passed => Ok(()),
        Outcome::Incomplete => exit_as_incomplete("checks were waived"),
        Outcome::Failed => bail!("the run violated its promises"),
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let scenario = arguments.build_scenario()?;
    if let Some(directory) = arguments.cache_dir.as_ref().filter(|_| arguments.generate_only) {
        let history = obtain_history(&scenario, directory)?;
        return arguments.export_dir.map_or(Ok(()), |path| history.export_without_history(&path));
    }
    let host_arguments = arguments.hosts.zip(arguments.host_index.zip(arguments.start_time));
    let options = DevnetOptions {
        scenario,
        directory: arguments.dir,
        cache_directory: arguments.cache_dir,
        records_directory: arguments.records_dir,
        base_port: arguments.base_port,
        resumes: arguments.resume,
        hosts: host_arguments.map(|(hosts, (host_index, seconds))| HostOptions {
            hosts,
            host_index,
            start_time: Duration::from_secs(seconds.into()),
        }),
    };
    let interrupt = async { drop(wait_for_shutdown_or_hangup().await) };
    match run_devnet(options, interrupt)? {
        RunEnd::Checked(report) => print_report(&report),
        RunEnd::Recorded => Ok(()),
        RunEnd::Interrupted => exit_as_incomplete("this host was interrupted"),
    }
}

pub fn run_merge(arguments: MergeArguments) -> anyhow::Result<()> {
    print_report(&merge_records(MergeOptions {
        directory: arguments.dir,
        record_files: arguments.record_files,
        cache_directory: arguments.cache_dir,
        fault_times: arguments.fault_times,
    })?)
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_builder(arguments: MemberArguments) -> anyhow::Result<()> {
    run_scenario_builder(&arguments.dir, &arguments.name).await
}

/// Runs a node with the clock, links and vote delay of its scenario.
#[tokio::main(flavor = "current_thread")]
pub async fn run_node(NodeArguments { member, node }: NodeArguments) -> anyhow::Result<()> {
    // With a handler, a write beyond the file size limit fails as on a full disk.
    let _file_size_signals = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    crate::commands::node::run_in_environment(node, build_environment(&member.dir, &member.name)?)
        .await
}
