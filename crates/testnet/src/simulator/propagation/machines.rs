//! Machines whose nodes share one queue for their datagrams and some cores, as the virtual machines of a test cluster do.

use std::num::NonZeroU32;
use std::time::Duration;

use crate::simulator::scenario::HostIndex;

/// A machine drops datagrams while its queue is longer.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// The CPU time of a datagram in either direction, and of a wake-up of a node's network thread.
const DATAGRAM_CPU_TIME: Duration = Duration::from_micros(15);
const WAKEUP_CPU_TIME: Duration = Duration::from_micros(50);
/// The network thread runs briefly, so it waits for a core this many times less than a check does.
const NETWORK_WAIT_DIVISOR: u32 = 4;

/// Host `i` runs on machine `i` modulo their number.
#[derive(Default)]
pub struct Machines {
    machines: Vec<Machine>,
    /// `None` is a core for each node.
    core_count: Option<NonZeroU32>,
    /// The time in which the fastest machine passes one datagram in either direction.
    datagram_duration: Duration,
    /// Whether the last window has given some machine work for over half of its cores.
    pub has_busy_cores: bool,
}

struct Machine {
    /// From 1 to 2.
    slowdown: f64,
    datagram_backlog: Duration,
    cpu_backlog: Duration,
}

/// One node's use of its machine within a window of the simulation.
#[derive(Default)]
pub struct MachinePort {
    /// The machine's backlogs at the start of the window.
    datagram_delay: Duration,
    pub cpu_delay: Duration,
    datagram_count: u32,
    pub wakeup_count: u32,
    /// Of the checks and imports that have started.
    pub cpu_time: Duration,
    /// When the last datagram left the queue, inbound and outbound.
    last_times: [Duration; 2],
}

impl MachinePort {
    /// Returns when a datagram that enters the queue at `time` leaves it, or `None` if it is dropped.
    pub fn pass_queue(&mut self, time: Duration, is_outbound: bool) -> Option<Duration> {
        if self.datagram_delay > MAX_DELAY {
            return None;
        }
        self.datagram_count += 1;
        let last_time = &mut self.last_times[usize::from(is_outbound)];
        let delay = self.datagram_delay + self.cpu_delay / NETWORK_WAIT_DIVISOR;
        *last_time = (time + delay).max(*last_time);
        Some(*last_time)
    }
}

impl Machines {
    /// The fastest machine passes `datagrams_per_s`. The slowest passes half as many, and its cores are half as fast.
    pub fn new(machine_count: usize, datagrams_per_s: u32, core_count: Option<NonZeroU32>) -> Self {
        let create_machine = |index| Machine {
            slowdown: 1.0 + index as f64 / (machine_count - 1).max(1) as f64,
            datagram_backlog: Duration::ZERO,
            cpu_backlog: Duration::ZERO,
        };
        Self {
            machines: (0..machine_count).map(create_machine).collect(),
            core_count,
            datagram_duration: Duration::from_secs(1) / datagrams_per_s,
            has_busy_cores: false,
        }
    }

    /// Adds the work of the `window` that has ended to the queues. `ports` are in the order of their hosts.
    pub fn finish_window<'a>(
        &mut self,
        ports: impl Iterator<Item = &'a mut MachinePort>,
        window: Duration,
    ) {
        if self.machines.is_empty() {
            return;
        }
        let (mut ports, machine_count) = (Vec::from_iter(ports), self.machines.len());
        let get_index = |host: HostIndex| host % machine_count;
        let mut loads = vec![(0, Duration::ZERO); machine_count];
        for (host, port) in ports.iter_mut().enumerate() {
            let (datagram_count, cpu_time) = &mut loads[get_index(host)];
            *datagram_count += std::mem::take(&mut port.datagram_count);
            *cpu_time += std::mem::take(&mut port.cpu_time)
                + WAKEUP_CPU_TIME * std::mem::take(&mut port.wakeup_count);
        }
        self.has_busy_cores = false;
        for (machine, (datagram_count, cpu_time)) in self.machines.iter_mut().zip(loads) {
            let duration = (self.datagram_duration * datagram_count).mul_f64(machine.slowdown);
            machine.datagram_backlog = (machine.datagram_backlog + duration).saturating_sub(window);
            if let Some(core_count) = self.core_count {
                let cpu_time = cpu_time + DATAGRAM_CPU_TIME * datagram_count;
                let backlog =
                    machine.cpu_backlog + cpu_time.mul_f64(machine.slowdown) / core_count.get();
                self.has_busy_cores |= backlog > window / 2;
                machine.cpu_backlog = backlog.saturating_sub(window);
            }
        }
        for (host, port) in ports.into_iter().enumerate() {
            let machine = &self.machines[get_index(host)];
            (port.datagram_delay, port.cpu_delay) = (machine.datagram_backlog, machine.cpu_backlog);
        }
    }
}
