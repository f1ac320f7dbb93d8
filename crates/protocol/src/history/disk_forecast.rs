//! Estimates how long the disk lasts until its reserve.

use std::collections::VecDeque;
use std::time::Duration;

use cassowary_storage::DiskSpace;
use cassowary_types::Timestamp;

const DAY: Duration = Duration::from_secs(86_400);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A rate over less time follows single segments, which are written whole and then deleted.
const MIN_WARNING_SPAN: Duration = Duration::from_secs(3 * 3600);
const WARNING_DAYS: f64 = 7.0;
/// Every node keeps the records, so no disk grows by less.
const MIN_BYTES_PER_SLOT: f64 = 350.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskForecast {
    pub space: DiskSpace,
    pub bytes_per_day: u64,
    pub remaining_time: Duration,
    /// Whether the rate covers `MIN_WARNING_SPAN`.
    pub is_measured: bool,
    /// Whether the reserve is less than `WARNING_DAYS` away, by a rate that covers enough time.
    pub is_urgent: bool,
}

impl DiskForecast {
    pub fn get_remaining_days(&self) -> f64 {
        self.remaining_time.div_duration_f64(DAY)
    }
}

/// It measures the volume, so it includes what other programs write.
#[derive(Default)]
pub(super) struct GrowthMeter {
    /// For the last day: the time, and the available bytes plus those that backfill had downloaded. A download ends, so
    /// it does not count as growth.
    samples: VecDeque<(Timestamp, u64)>,
}

impl GrowthMeter {
    pub fn record_space(
        &mut self,
        space: DiskSpace,
        downloaded_bytes: u64,
        slot_duration: Duration,
        now: Timestamp,
    ) -> DiskForecast {
        let byte_count = space.available_bytes.saturating_add(downloaded_bytes);
        // Space that an operator has added would hide the growth for a day.
        if self
            .samples
            .back()
            .is_some_and(|(_, last)| byte_count.saturating_sub(*last) > space.get_reserve_bytes())
        {
            self.samples.clear();
        }
        if self.samples.back().is_none_or(|(time, _)| now >= *time + SAMPLE_INTERVAL) {
            self.samples.push_back((now, byte_count));
        }
        while self.samples.pop_front_if(|(time, _)| *time + DAY < now).is_some() {}
        let (first_time, first_byte_count) =
            self.samples.front().copied().unwrap_or((now, byte_count));
        let span = now.saturating_sub(first_time);
        let measured_rate = first_byte_count.saturating_sub(byte_count) as f64
            / span.max(SAMPLE_INTERVAL).div_duration_f64(DAY);
        let bytes_per_day =
            measured_rate.max(MIN_BYTES_PER_SLOT * DAY.div_duration_f64(slot_duration));
        let days =
            space.available_bytes.saturating_sub(space.get_reserve_bytes()) as f64 / bytes_per_day;
        DiskForecast {
            space,
            bytes_per_day: bytes_per_day as u64,
            remaining_time: Duration::from_secs((days * DAY.as_secs_f64()) as u64),
            is_measured: span >= MIN_WARNING_SPAN,
            is_urgent: days < WARNING_DAYS && span >= MIN_WARNING_SPAN,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const SLOT_DURATION: Duration = Duration::from_secs(12);

    fn record_hour(
        meter: &mut GrowthMeter,
        hour: u32,
        available_bytes: u64,
        downloaded_bytes: u64,
    ) -> DiskForecast {
        let space = DiskSpace { total_bytes: 2000 * GB, available_bytes };
        meter.record_space(space, downloaded_bytes, SLOT_DURATION, DAY * hour / 24)
    }

    #[test]
    fn busy_builder_causes_a_warning_days_ahead_also_after_the_disk_was_enlarged() {
        let mut meter = GrowthMeter::default();
        for (first_hour, first_bytes) in [(0, 300 * GB), (12, 500 * GB)] {
            for hour in 0..12 {
                let forecast = record_hour(
                    &mut meter,
                    first_hour + hour,
                    first_bytes - u64::from(hour) * 3 * GB,
                    0,
                );
                assert_eq!(forecast.is_urgent, hour >= 3, "hour {hour}");
                assert_eq!(forecast.is_measured, hour >= 3, "hour {hour}");
                assert!(hour == 0 || forecast.bytes_per_day.abs_diff(72 * GB) < 10);
            }
        }
        let days = record_hour(&mut meter, 24, 464 * GB, 0).get_remaining_days();
        assert!((6.3..6.4).contains(&days), "{days}");
    }

    #[test]
    fn download_of_the_share_is_no_growth() {
        let mut meter = GrowthMeter::default();
        for hour in 0..6 {
            let downloaded_bytes = u64::from(hour) * 30 * GB;
            let forecast =
                record_hour(&mut meter, hour, 200 * GB - downloaded_bytes, downloaded_bytes);
            assert_eq!((forecast.is_urgent, forecast.bytes_per_day), (false, 350 * 7200));
        }
    }
}
