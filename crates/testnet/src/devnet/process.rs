//! Starts, measures and stops the processes of a test network.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use procfs::{Current, CurrentSI};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, kill_process, prlimit, waitid,
};

use crate::checker::record::{ActivitySample, HostShares, Observation, UsageSample};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// A child process, which is killed when the value is dropped.
pub struct Process(Child);

impl Process {
    /// Runs `argv` and appends its output to `log_path`.
    pub fn spawn(argv: &[String], log_path: &Path) -> anyhow::Result<Self> {
        let (program, arguments) = argv.split_first().context("argv is empty")?;
        let log = File::options().create(true).append(true).open(log_path)?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(Self(command.spawn().with_context(|| format!("cannot start {program}"))?))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Returns true once after each time that a signal has stopped the process.
    pub fn poll_stop(&mut self) -> bool {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG;
        self.poll_exit().is_none()
            && matches!(waitid(WaitId::Pid(Pid::from_child(&self.0)), options), Ok(Some(_)))
    }

    /// Returns when all threads have stopped, when the process has ended, or after a timeout.
    pub fn pause(&mut self) {
        self.send_signal(Signal::STOP);
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !self.poll_stop() && self.poll_exit().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Sets the soft limit of `resource`. `None` raises it to the hard limit.
    pub fn set_limit(&mut self, resource: Resource, limit: Option<u64>) -> anyhow::Result<()> {
        if self.poll_exit().is_none() {
            let maximum = getrlimit(resource).maximum;
            let limit = Rlimit { current: limit.or(maximum), maximum };
            prlimit(Some(Pid::from_child(&self.0)), resource, limit)?;
        }
        Ok(())
    }

    pub fn send_signal(&mut self, signal: Signal) {
        // The pid of a reaped child may belong to another process.
        if self.poll_exit().is_none() {
            _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Asks `processes` to shut down, and kills those that have not after `SHUTDOWN_TIMEOUT`.
    pub fn stop_all(mut processes: Vec<Self>) {
        for process in &mut processes {
            process.send_signal(Signal::TERM);
            process.send_signal(Signal::CONT);
        }
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !processes.is_empty() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
            processes.retain_mut(|process| process.poll_exit().is_none());
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Reads the memory and CPU use of the process `pid`, or `None` if it has ended.
pub fn read_usage(pid: u32) -> Option<UsageSample> {
    let process = procfs::process::Process::new(pid.try_into().ok()?).ok()?;
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup;
    let stat = process.stat().ok()?;
    Some(UsageSample {
        pss_kib: rollup.iter().next()?.extension.map.get("Pss")? / 1024,
        peak_rss_kib: process.status().ok()?.vmhwm?,
        cpu_ms: (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second(),
    })
}

/// Reads what the process `pid` has spent its time on, or `None` if it has ended.
pub fn read_activity(pid: u32) -> Option<ActivitySample> {
    let process = procfs::process::Process::new(pid.try_into().ok()?).ok()?;
    let mut threads: BTreeMap<String, [u64; 2]> = BTreeMap::new();
    for task in process.tasks().ok()?.flatten() {
        let (Ok(stat), Ok(times)) = (task.stat(), task.schedstat()) else { continue };
        let name = if task.tid == task.pid { "main".into() } else { stat.comm };
        let [running_ms, queued_ms] = threads.entry(name).or_default();
        *running_ms += times.sum_exec_runtime / 1_000_000;
        *queued_ms += times.run_delay / 1_000_000;
    }
    let stat = process.stat().ok()?;
    let [user_ms, kernel_ms] =
        [stat.utime, stat.stime].map(|it| it * 1000 / procfs::ticks_per_second());
    let written_kib = process.io().map_or(0, |io| io.write_bytes / 1024);
    Some(ActivitySample { user_ms, kernel_ms, written_kib, threads })
}

/// Measures the use of this machine.
#[derive(Default)]
pub struct HostMeter {
    /// In the order of `HostShares`, and then idle.
    previous_ticks: Option<[u64; 5]>,
}

impl HostMeter {
    /// Returns the use since the last call. The first call returns `None`.
    pub fn read_usage(&mut self) -> Option<Observation> {
        let time = procfs::KernelStats::current().ok()?.total;
        let [irq, softirq, steal, disk] =
            [time.irq, time.softirq, time.steal, time.iowait].map(Option::unwrap_or_default);
        let totals = [time.user + time.nice, time.system + irq + softirq, steal, disk, time.idle];
        let previous = self.previous_ticks.replace(totals)?;
        let ticks: [u64; 5] =
            std::array::from_fn(|index| totals[index].saturating_sub(previous[index]));
        let tick_count = ticks.iter().sum::<u64>().max(1);
        let get_percent = |ticks: u64| (100 * ticks / tick_count) as u8;
        let [user, kernel, steal, disk, _] = ticks.map(get_percent);
        Some(Observation::HostUsage {
            busy_percent: get_percent(ticks[..3].iter().sum()),
            available_mib: procfs::Meminfo::current().ok()?.mem_available? >> 20,
            shares: HostShares { user, kernel, steal, disk },
        })
    }
}
