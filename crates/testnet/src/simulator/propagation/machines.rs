//! Machines whose nodes share one queue for their datagrams, as the virtual machines of a test cluster do.

use std::time::Duration;

use crate::simulator::scenario::HostIndex;

/// A machine drops datagrams while its queue is longer.
const MAX_DELAY: Duration = Duration::from_millis(250);

/// Host `i` runs on machine `i` modulo their number.
#[derive(Default)]
pub struct Machines(Vec<Machine>);

struct Machine {
    /// The time to pass one datagram in either direction.
    datagram_duration: Duration,
    backlog: Duration,
}

/// One node's use of its machine within a window of the simulation.
#[derive(Default)]
pub struct MachinePort {
    /// The machine's backlog at the start of the window.
    delay: Duration,
    datagram_count: u32,
    /// When the last datagram left the queue, inbound and outbound.
    last_times: [Duration; 2],
}

impl MachinePort {
    /// Returns when a datagram that enters the queue at `time` leaves it, or `None` if it is dropped.
    pub fn pass_queue(&mut self, time: Duration, is_outbound: bool) -> Option<Duration> {
        if self.delay > MAX_DELAY {
            return None;
        }
        self.datagram_count += 1;
        let last_time = &mut self.last_times[usize::from(is_outbound)];
        *last_time = (time + self.delay).max(*last_time);
        Some(*last_time)
    }
}

impl Machines {
    /// The fastest machine passes `datagrams_per_s`, and the slowest half as many.
    pub fn new(machine_count: usize, datagrams_per_s: u32) -> Self {
        let create_machine = |index| Machine {
            datagram_duration: (Duration::from_secs(1) / datagrams_per_s)
                .mul_f64(1.0 + index as f64 / (machine_count - 1).max(1) as f64),
            backlog: Duration::ZERO,
        };
        Self((0..machine_count).map(create_machine).collect())
    }

    /// Adds the datagrams of the `window` that has ended to the queues. `ports` are in the order of their hosts.
    pub fn finish_window<'a>(
        &mut self,
        ports: impl Iterator<Item = &'a mut MachinePort>,
        window: Duration,
    ) {
        if self.0.is_empty() {
            return;
        }
        let (mut ports, machine_count) = (Vec::from_iter(ports), self.0.len());
        let get_index = |host: HostIndex| host % machine_count;
        for (host, port) in ports.iter_mut().enumerate() {
            let machine = &mut self.0[get_index(host)];
            machine.backlog += machine.datagram_duration * std::mem::take(&mut port.datagram_count);
        }
        self.0.iter_mut().for_each(|it| it.backlog = it.backlog.saturating_sub(window));
        for (host, port) in ports.into_iter().enumerate() {
            port.delay = self.0[get_index(host)].backlog;
        }
    }
}
