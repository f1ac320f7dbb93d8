//! The faults of the `publishing` family.

use std::time::Duration;

use rand::RngExt;

use super::{Generator, HOUR_MS};
use crate::simulator::publisher::{PublisherFault, PublisherOptions};
use crate::simulator::scenario::{Directory, Fault};

impl Generator {
    pub(super) fn add_publishers(&mut self) {
        for index in 0..2 {
            let is_packed = self.random.random();
            let options = PublisherOptions {
                is_packed,
                item_count: if is_packed { 200 } else { 24 },
                item_interval: Duration::from_secs(self.draw_item(&[1, 3])),
                max_spend: self.draw_item(&[None, None, Some(20_000_000)]),
                max_save_duration: Duration::from_millis(self.draw_item(&[20, 3000, 6000])),
            };
            let create_fault = |fault| Fault::Publisher(index, fault);
            self.scenario
                .faults
                .push((Duration::ZERO, create_fault(PublisherFault::Create(options))));
            self.repeat_fault(12, |generator, (start, end)| {
                let downtime = (end - start) / generator.draw_item(&[1, 20, 100]);
                let fault = generator.draw_item(&[
                    PublisherFault::Crash { downtime },
                    PublisherFault::CrashAfterBid { downtime },
                ]);
                generator.scenario.faults.push((start, create_fault(fault)));
            });
            self.repeat_fault(2, |generator, interval| {
                let offset_ms = generator.draw_item(&[0, -5000, -HOUR_MS, 5000, HOUR_MS]);
                let [fault, repair] = [offset_ms, 0]
                    .map(|offset_ms| create_fault(PublisherFault::Clock { offset_ms }));
                generator.add_interval(interval, fault, repair);
            });
        }
        self.repeat_fault(3, Self::add_partition);
        self.repeat_fault(2, |generator, it| generator.add_crash(it, &[Directory::Current]));
        self.repeat_fault(1, Self::add_pause);
        self.add_restored_publisher(2);
    }

    fn add_restored_publisher(&mut self, index: usize) {
        let options = PublisherOptions {
            is_packed: false,
            item_count: 8,
            item_interval: Duration::from_secs(30),
            max_spend: None,
            max_save_duration: Duration::from_millis(20),
        };
        let [backup_time, backup_age, downtime] =
            [60, 180, 600].map(|limit| Duration::from_secs(self.random.random_range(0..limit)));
        let faults = [
            (Duration::ZERO, PublisherFault::Create(options)),
            (backup_time, PublisherFault::Backup),
            (backup_time + backup_age, PublisherFault::Restore { downtime }),
        ];
        self.scenario.faults.extend(faults.map(|(time, it)| (time, Fault::Publisher(index, it))));
    }
}
