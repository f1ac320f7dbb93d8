//! The faults of the `isolation` and `forward-sync` families.

use std::time::Duration;

use rand::RngExt;

use super::{Generator, convert_slots};
use crate::simulator::scenario::{Attack, Crash, Fault};

impl Generator {
    fn add_downtime(&mut self, (start, end): (Duration, Duration)) {
        let crash = Fault::Crash(self.draw_host(), Crash { downtime: end - start, ..Crash::EXIT });
        self.scenario.faults.push((start, crash));
    }

    pub(super) fn add_isolation(&mut self, interval: (Duration, Duration)) {
        if !self.random.random::<bool>() {
            return self.add_downtime(interval);
        }
        let host = self.draw_host();
        let (side, others) = self.split_hosts(|index| index == host);
        let partition = Fault::Partition(vec![(side, others), (others, side)]);
        self.add_interval(interval, partition, Fault::Partition(Vec::new()));
    }

    pub(super) fn add_forward_sync(&mut self, (start, end): (Duration, Duration)) {
        self.add_downtime((start, end - convert_slots(16)));
        let attack = Fault::Attack(Some(Attack::SwappedSignatures));
        self.add_interval((start, end), attack, Fault::Attack(None));
    }
}
