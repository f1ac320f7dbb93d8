//! The rate at which a node imports the blocks that it has missed, and the time that is left.

use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Slot, Timestamp};

/// The rate covers one to two such durations. Without an import in the last one, there is none.
const SAMPLE_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncProgress {
    /// Each is a time and the head's slot then: the start of the rate, the next such start, and the last change.
    samples: Option<[(Timestamp, Slot); 3]>,
}

impl SyncProgress {
    pub fn with_head_slot(self, slot: Slot, now: Timestamp) -> Self {
        let sample = (now, slot);
        let samples = match self.samples {
            Some([.., last]) if last.1 == slot => return self,
            Some([.., last]) if now >= last.0 + SAMPLE_DURATION => [sample; 3],
            Some([_, next, _]) if now >= next.0 + SAMPLE_DURATION => [next, sample, sample],
            Some([first, next, _]) => [first, next, sample],
            None => [sample; 3],
        };
        Self { samples: Some(samples) }
    }

    /// Returns `None` for a head within an epoch of the clock.
    pub(crate) fn describe(
        self,
        clock_slot: Slot,
        slot_duration: Duration,
        now: Timestamp,
    ) -> Option<String> {
        let [(start_time, start_slot), _, (import_time, slot)] = self.samples?;
        let distance = clock_slot.checked_sub(slot).filter(|it| *it > SLOTS_PER_EPOCH)?;
        let position = format!("the newest imported block is {distance} slots old");
        if slot <= start_slot || now <= start_time || now >= import_time + SAMPLE_DURATION {
            return Some(position);
        }
        let rate = (slot - start_slot) as f64 / (now - start_time).as_secs_f64();
        let net_rate = rate - slot_duration.as_secs_f64().recip();
        let outlook = match net_rate > 0.0 {
            true => format!("about {:.0} s left", (distance as f64 / net_rate).ceil()),
            false => "which is no faster than the clock".into(),
        };
        Some(format!("{position}; importing {rate:.1} slots/s, {outlook}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn estimate_follows_the_recent_rate_and_the_clock_and_ends_with_the_imports() {
        let (mut progress, mut slot, mut now) = (SyncProgress::default(), 0, Timestamp::ZERO);
        for (rate, expected) in [
            (101, "96970 slots old; importing 101.0 slots/s, about 970 s left"),
            (11, "96640 slots old; importing 11.0 slots/s, about 9664 s left"),
            (1, "96610 slots old; importing 1.0 slots/s, which is no faster than the clock"),
            (0, "96610 slots old"),
        ] {
            for _ in 0..30 {
                (slot, now) = (slot + rate, now + SECOND);
                progress = progress.with_head_slot(slot, now);
            }
            let description = progress.describe(100_000, SECOND, now).unwrap();
            assert!(description.ends_with(expected), "{description}");
        }
        assert_eq!(progress.describe(slot + SLOTS_PER_EPOCH, SECOND, now), None);
    }
}
