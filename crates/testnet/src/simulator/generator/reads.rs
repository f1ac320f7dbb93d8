//! The faults of the `reads` family.

use rand::RngExt;

use super::{Generator, convert_slots};
use crate::hostile::history::Behaviour;
use crate::simulator::scenario::{Crash, Directory, Fault, Role};

impl Generator {
    pub(super) fn add_reader(&mut self) {
        use Behaviour::*;
        (self.scenario.payload_retention, self.scenario.target_peer_count) = (None, 3);
        for _ in 0..self.draw_item(&[2, 4, 12]) {
            let behaviour =
                self.draw_item(&[FlippedByte, Oversized, DenyPayloads, Trickle, Silent]);
            let honest_response_count = self.draw_item(&[0, 0, 2, 20]);
            self.scenario.roles.push(Role::Forger { behaviour, honest_response_count });
        }
        let host = self.scenario.roles.len();
        let checkpoint_age = self.draw_item(&[0, 1, 5]);
        self.scenario.roles.push(Role::Joiner { checkpoint_age });
        let start = convert_slots(1);
        self.scenario.faults.extend([(start, Fault::Read(host)), (start, Fault::Start(host))]);
        self.repeat_fault(2, Self::add_partition);
        self.repeat_fault(2, |generator, it| generator.add_crash(it, &[Directory::Current]));
        self.repeat_fault(1, |generator, interval| {
            let data =
                if generator.random.random() { Directory::Empty } else { Directory::Current };
            let crash = Crash { data, ..generator.draw_crash(interval) };
            generator.scenario.faults.push((interval.0, Fault::Crash(host, crash)));
        });
        self.add_hostile_builder();
    }
}
