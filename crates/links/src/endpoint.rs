//! One host's part of the model, for hosts that are separate processes.

use std::time::Duration;

use crate::AccessLink;
use crate::access::AccessState;
use crate::schedule::Schedule;

/// Further datagrams are dropped. At 1 Gbit/s, this many take 390 ms.
const MAX_HELD_DATAGRAM_COUNT: usize = 32_768;

/// What happens to a datagram between its sender's uplink and its receiver's downlink.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Path {
    pub delay: Duration,
    pub loss_percent: f64,
}

enum Stage {
    /// The downlink's queue is still ahead.
    Propagation {
        length: usize,
    },
    Last,
}

/// Holds the datagrams that a process sends and receives until the model lets them pass. Either
/// end may apply a datagram's `Path`; the other end passes `Path::default()`.
pub struct LinkEndpoint<D> {
    /// Without a link, there is no queue and no MTU.
    link: Option<AccessLink>,
    state: AccessState,
    held: Schedule<(Stage, D)>,
    is_urgent: fn(&D) -> bool,
}

impl<D> LinkEndpoint<D> {
    /// Only the datagrams with `is_urgent` must be on time.
    pub fn new(link: Option<AccessLink>, loss_seed: u64, is_urgent: fn(&D) -> bool) -> Self {
        Self { link, state: AccessState::new(loss_seed), held: Schedule::new(), is_urgent }
    }

    fn hold_datagram(&mut self, time: Duration, stage: Stage, datagram: D) {
        match (self.is_urgent)(&datagram) {
            true => self.held.insert_urgent(time, (stage, datagram)),
            false => self.held.insert(time, (stage, datagram)),
        }
    }

    /// Returns when an outgoing datagram of `length` bytes has left the uplink, or `None` if it is dropped.
    pub fn pass_uplink(&mut self, now: Duration, length: usize) -> Option<Duration> {
        self.link.map_or(Some(now), |link| self.state.pass_uplink(now, length, &link))
    }

    /// Holds an outgoing `datagram` of `length` bytes until it reaches its receiver's downlink.
    pub fn send(&mut self, now: Duration, path: Path, length: usize, datagram: D) {
        if let Some(time) = self.pass_uplink(now, length) {
            self.propagate(time, path, Stage::Last, datagram);
        }
    }

    /// Holds an incoming `datagram` of `length` bytes until it has passed the downlink.
    pub fn receive(&mut self, now: Duration, path: Path, length: usize, datagram: D) {
        self.propagate(now, path, Stage::Propagation { length }, datagram);
    }

    fn propagate(&mut self, time: Duration, path: Path, stage: Stage, datagram: D) {
        if self.held.len() < MAX_HELD_DATAGRAM_COUNT
            && let Some(time) = self.state.pass_path(time, path)
        {
            self.hold_datagram(time, stage, datagram);
        }
    }

    /// Returns when to call `poll_datagram` next.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.held.get_urgent_deadline()
    }

    /// Returns the next datagram, of either direction, that has passed by `now`, and when it has.
    pub fn poll_datagram(&mut self, now: Duration) -> Option<(Duration, D)> {
        loop {
            let (time, (stage, datagram)) = self.held.pop_due(now)?;
            let (Stage::Propagation { length }, Some(link)) = (stage, &self.link) else {
                return Some((time, datagram));
            };
            if let Some(time) = self.state.pass_downlink(time, length, link) {
                self.hold_datagram(time, Stage::Last, datagram);
            }
        }
    }
}
