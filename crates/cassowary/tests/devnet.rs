//! Runs test networks of separate processes, as many at a time as the cores allow.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Condvar, LazyLock, Mutex};
use std::time::{Duration, Instant};

use cassowary_testnet::devnet::find_free_ports;
use cassowary_testnet::devnet::plan::Plan;
use cassowary_testnet::devnet::scenario::Scenario;
use cassowary_types::read_system_time;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

const CORES_PER_NETWORK: usize = 2;
const MAX_NETWORK_COUNT: usize = 12;
const PORTS_PER_NETWORK: usize = 64;

/// The first port of each range that no test is using.
static FREE_BASE_PORTS: LazyLock<Mutex<Vec<u16>>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let count = (core_count / CORES_PER_NETWORK).clamp(1, MAX_NETWORK_COUNT);
    let first_port = find_free_ports(count * PORTS_PER_NETWORK).expect("ports are free");
    Mutex::new((first_port..).step_by(PORTS_PER_NETWORK).take(count).collect())
});
static BASE_PORT_RETURNED: Condvar = Condvar::new();

/// The directory and the ports of a test. Their number limits how many tests run at once.
struct Workspace {
    directory: tempfile::TempDir,
    base_port: u16,
}

impl Drop for Workspace {
    fn drop(&mut self) {
        FREE_BASE_PORTS.lock().expect("no holder panics").push(self.base_port);
        BASE_PORT_RETURNED.notify_one();
    }
}

/// A child process, which is asked to stop when the value is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            _ = self.0.wait();
        }
    }
}

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Signals a process of a `cluster.json`.
fn send_signal(process: &Value, signal: Signal) {
    let pid = process["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32));
    kill_process(pid.expect("the process has a pid"), signal).expect("the process exists");
}

impl Workspace {
    fn new() -> Self {
        let ports = FREE_BASE_PORTS.lock().expect("no holder panics");
        let ports = BASE_PORT_RETURNED.wait_while(ports, |ports| ports.is_empty());
        let base_port = ports.expect("no holder panics").remove(0);
        Self {
            directory: tempfile::tempdir().expect("the temporary directory is writable"),
            base_port,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn copy_scenario(&self, name: &str) {
        let source = get_scenario_directory().join(name);
        std::fs::copy(source, self.get_path("scenario.toml")).expect("the scenario exists");
    }

    /// Starts `cassowary` with the words of `arguments`, and appends its output to the file `log`.
    fn start(&self, arguments: &str) -> Process {
        let open_log = || File::options().create(true).append(true).open(self.get_path("log"));
        let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command
            .stdout(open_log().expect("the log opens"))
            .stderr(open_log().expect("the log opens"));
        Process(command.spawn().expect("the binary starts"))
    }

    fn start_devnet(&self, flags: &str) -> Process {
        self.start(&format!("devnet --base-port {} {flags}", self.base_port))
    }

    fn read_text(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap_or_default()
    }

    fn read_json(&self, name: &str) -> Option<Value> {
        serde_json::from_str(&self.read_text(name)).ok()
    }

    #[track_caller]
    fn wait_for_exit_code(&self, mut process: Process, expected: i32) {
        let status = process.0.wait().expect("the process is a child");
        assert_eq!(status.code(), Some(expected), "{}", self.read_text("log"));
    }

    #[track_caller]
    fn wait_for_success(&self, process: Process) {
        self.wait_for_exit_code(process, 0);
    }

    /// Asserts that the report in the directory `devnet` has at least the `expected` counts.
    #[track_caller]
    fn assert_counts(&self, expected: &[(&str, u64)]) {
        let report = self.read_json("devnet/report.json").expect("the run wrote its report");
        assert_eq!(report["violation_count"], 0);
        for (name, minimum) in expected {
            assert!(
                report["counts"][name].as_u64() >= Some(*minimum),
                "{name} in {}",
                report["counts"]
            );
        }
    }

    /// Waits for a progress line of `min_slot` or later, and returns the latest line's slot. A
    /// launcher that is delayed, as by an fsync, prints a later slot than its interval implies.
    fn wait_for_slot(&self, min_slot: u64) -> u64 {
        let parse_slot = |line: &str| line.strip_prefix("slot ")?.split_once('/')?.0.parse().ok();
        wait_until(&format!("slot {min_slot}"), || {
            let slot = self.read_text("log").lines().filter_map(parse_slot).max();
            slot.filter(|slot| *slot >= min_slot)
        })
    }

    fn list_processes(&self, directory: &str) -> Vec<Value> {
        let cluster =
            wait_until("cluster.json", || self.read_json(&format!("{directory}/cluster.json")));
        cluster["processes"].as_array().expect("processes is a list").clone()
    }
}

fn run_scenario(name: &str, expected_counts: &[(&str, u64)]) {
    let workspace = Workspace::new();
    workspace.copy_scenario(name);
    workspace.wait_for_success(workspace.start_devnet("--scenario scenario.toml"));
    workspace.assert_counts(expected_counts);
}

#[test]
fn every_shipped_scenario_has_a_plan() {
    let (mut paths, mut scenario_count) = (vec![get_scenario_directory()], 0);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let hosts = (0..250).map(|index| format!("host{index}")).collect();
        let plan = Scenario::load(&path).and_then(|scenario| Plan::new(scenario, hosts, 9000));
        plan.unwrap_or_else(|error| panic!("{}: {error:#}", path.display()));
        scenario_count += 1;
    }
    assert!(scenario_count > 10);
}

#[test]
fn small_devnet_finalizes_and_backfills_past_a_hostile_peer() {
    let workspace = Workspace::new();
    workspace.wait_for_success(workspace.start_devnet("--nodes 3 --joiners 1 --hostile 1 --validators 256 --history-slots 8704 --slot-ms 400 --slots 112",
    ));
    workspace.assert_counts(&[
        ("epochs_finalized", 1),
        ("digests_compared_across_nodes", 1),
        ("history_records_checked", 1),
        ("joiners_completed", 1),
        ("peer_bans", 1),
        ("operations_included", 3),
        ("supplies_checked", 2),
        ("validators_joined", 1),
        ("validators_left", 1),
    ]);
    assert_eq!(workspace.list_processes("devnet").len(), 7);
}

#[test]
fn degenerate_sizes_run_without_a_violation() {
    let workspace = Workspace::new();
    for (arguments, slot_count) in [
        ("--history-slots 256", 1),
        ("--history-slots 0 --nodes 1 --joiners 0 --hostile 0", 6),
        ("--history-slots 40 --nodes 2 --joiners 1 --signatures bls --slot-ms 1000", 4),
    ] {
        let arguments = format!("--validators 64 --slots {slot_count} {arguments}");
        let status = workspace.start_devnet(&arguments).0.wait().unwrap();
        workspace.assert_counts(&[("slots_recorded", slot_count)]);
        // These runs end before the deadlines of their nodes, which may or may not have been met by then.
        let report = workspace.read_json("devnet/report.json").unwrap();
        let waivers = report["waivers"].as_array().unwrap();
        assert!(
            waivers.iter().all(|it| it.to_string().contains("before its deadline")),
            "{waivers:?}"
        );
        assert_eq!(status.code(), Some(if waivers.is_empty() { 0 } else { 3 }));
    }
}

#[test]
fn chain_finalizes_among_faulty_relays() {
    run_scenario("faulty-relays.toml", &[("epochs_finalized", 1)]);
}

#[test]
fn builder_that_misuses_seals_splits_no_heads() {
    run_scenario("builders/hostile-seals.toml", &[("full_heads_probed", 100)]);
}

#[test]
fn restarts_on_any_disk_keep_the_promises() {
    run_scenario("restarts.toml", &[("faults_in_effect", 7), ("first_heads_compared", 5)]);
}

#[test]
fn heads_converge_after_partitions() {
    run_scenario("short-partitions.toml", &[("faults_in_effect", 2), ("heals_checked", 2)]);
}

#[test]
fn joiner_with_only_hostile_peers_refuses_until_a_holder_appears() {
    run_scenario("only-hostile.toml", &[("peer_bans", 2), ("joiners_completed", 1)]);
}

#[test]
fn outside_script_can_pause_kill_wipe_and_restart_nodes() {
    let workspace = Workspace::new();
    let launcher = workspace.start_devnet("--nodes 3 --joiners 0 --hostile 0 --validators 256 --history-slots 1024 --slot-ms 500 --slots 40",
    );
    let processes = workspace.list_processes("devnet");
    let fault_slot = workspace.wait_for_slot(9);
    send_signal(&processes[0], Signal::STOP);
    send_signal(&processes[1], Signal::KILL);
    workspace.wait_for_slot(fault_slot + 8);
    send_signal(&processes[0], Signal::CONT);
    std::fs::remove_dir_all(processes[1]["data_dir"].as_str().unwrap()).unwrap();
    let argv: Vec<String> = serde_json::from_value(processes[1]["argv"].clone()).unwrap();
    let _node =
        Process(Command::new(&argv[0]).args(&argv[1..]).stderr(Stdio::null()).spawn().unwrap());

    workspace.wait_for_success(launcher);
    workspace.assert_counts(&[
        ("slots_recorded", 40),
        ("unscheduled_faults", 2),
        ("restarts_caught_up", 1),
    ]);
}

#[test]
fn progress_line_of_a_delayed_launcher_ends_the_wait_for_a_slot() {
    let workspace = Workspace::new();
    let log = "slot 1/40: 3 nodes synced\nslot 10/40: 3 nodes synced\n";
    std::fs::write(workspace.get_path("log"), log).unwrap();
    assert_eq!(workspace.wait_for_slot(9), 10);
}

#[test]
fn host_with_an_exported_history_resumes_after_losing_its_launcher() {
    let workspace = Workspace::new();
    let scenario = r#"
        validators = 256
        history_slots = 2048
        slot_ms = 500
        slots = 56
        checks.allows_unscheduled_faults = false
        class = [
            { name = "holder", count = 2, stake = 4, hosts = [0, 0] },
            { stake = 1, has_history = false, hosts = [1, 1] },
            { role = "joiner", hosts = [1, 1] },
        ]
        fault = [{ kind = "kill", external = true, slot = 9, slots = 2, targets = ["host:1"] }]
    "#;
    std::fs::write(workspace.get_path("scenario.toml"), scenario).unwrap();
    let devnet = "devnet --scenario scenario.toml";
    let export = format!("{devnet} --generate-only --cache-dir cache --export-dir export");
    workspace.wait_for_success(workspace.start(&export));

    let (start_time, base_port) = (read_system_time().as_secs() + 8, workspace.base_port);
    let host = format!(
        "{devnet} --hosts 127.0.0.1,127.0.0.2 --start-time {start_time} --base-port {base_port} --records-dir records"
    );
    let second_host = format!("{host} --host-index 1 --dir second --cache-dir export");
    let first_launcher = workspace.start(&format!("{host} --host-index 0 --cache-dir cache"));
    let mut lost_launcher = workspace.start(&second_host);
    let processes = workspace.list_processes("second");
    workspace.wait_for_slot(9);
    lost_launcher.0.kill().unwrap();
    lost_launcher.0.wait().unwrap();
    processes.iter().for_each(|process| send_signal(process, Signal::KILL));
    for process in &processes {
        let keys_directory = Path::new(process["keys_dir"].as_str().unwrap());
        wait_until("the node's exit", || cassowary_storage::OsDisk::open(keys_directory).ok());
    }
    workspace.wait_for_success(workspace.start(&format!("{second_host} --resume")));
    workspace.wait_for_success(first_launcher);

    let merge = "devnet-merge --dir devnet --cache-dir cache records/host-0.jsonl.zst records/host-1.jsonl.zst";
    workspace.wait_for_success(workspace.start(merge));
    workspace.assert_counts(&[
        ("faults_in_effect", 1),
        ("restarts_caught_up", 2),
        ("joiners_completed", 1),
    ]);

    // A launcher that is lost before it has removed its plain file leaves both.
    let header =
        format!(r#"{{"format_version":2,"host_index":1,"start_time_us":{start_time}000000}}"#);
    std::fs::write(workspace.get_path("records/host-1.jsonl"), header).unwrap();
    let both_files = merge.replace("records/host-1", "records/host-1.jsonl records/host-1");
    workspace.wait_for_success(workspace.start(&both_files));

    std::fs::write(workspace.get_path("records/host-1.jsonl.zst"), "damaged").unwrap();
    workspace.wait_for_exit_code(workspace.start(merge), 3);
    workspace.assert_counts(&[("slots_recorded", 56), ("hosts_incomplete", 1), ("blocks", 1)]);
    assert!(workspace.read_text("log").contains("hosts [1] have no records"));
}

#[test]
fn interrupted_run_is_incomplete() {
    let workspace = Workspace::new();
    workspace.copy_scenario("short-partitions.toml");
    let launcher = workspace.start_devnet("--scenario scenario.toml");
    workspace.list_processes("devnet");
    kill_process(Pid::from_child(&launcher.0), Signal::INT).unwrap();
    workspace.wait_for_exit_code(launcher, 3);
    assert_eq!(workspace.read_json("devnet/report.json").unwrap()["outcome"], "incomplete");
    assert!(workspace.read_text("devnet/report.html").contains("scenario: incomplete"));
}

#[test]
fn run_whose_launcher_was_suspended_or_absent_is_incomplete() {
    let workspace = Workspace::new();
    let flags = "--nodes 1 --joiners 0 --validators 64 --history-slots 64 --slot-ms 500 --slots 10";
    for signal in [Signal::STOP, Signal::INT] {
        std::fs::write(workspace.get_path("log"), "").unwrap();
        let mut launcher = workspace.start_devnet(flags);
        workspace.wait_for_slot(1);
        kill_process(Pid::from_child(&launcher.0), signal).unwrap();
        std::thread::sleep(Duration::from_secs(5));
        if signal == Signal::STOP {
            kill_process(Pid::from_child(&launcher.0), Signal::CONT).unwrap();
        } else {
            workspace.wait_for_exit_code(launcher, 3);
            launcher = workspace.start_devnet("--resume");
        }
        workspace.wait_for_exit_code(launcher, 3);
        assert!(workspace.read_text("log").contains("host 0 recorded nothing from slot"));
    }
}

#[test]
fn paused_proposals_leave_equal_heads_and_digests() {
    run_scenario("pauses/double-votes.toml", &[("pauses_checked", 2)]);
}

#[test]
fn nodes_join_and_heal_behind_emulated_links() {
    run_scenario("links/small.toml", &[("joiners_completed", 1), ("heals_checked", 1)]);
}

#[test]
fn empty_scenario_file_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(format!("{:#}", Scenario::load(file.path()).unwrap_err()).contains("has no keys"));
}
