//! Raises the limit of a size class while its clients, and not the node's uplink, make it slow.
//!
//! The uplink carries at least the total rate of the running downloads. A class admits as many as that
//! rate would give a sufficient share, so its limit grows only while the total does. See
//! `journal/F249-slow-downloads-block-others.md`.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::limits::{
    DOWNLOAD_SAMPLE_INTERVAL, MAX_DOWNLOAD_SLOWDOWN, MIN_DOWNLOAD_SHARE_BYTES_PER_S,
    TRANSFER_GRACE_PERIOD,
};

/// Measures the rate of one download.
pub(crate) struct DownloadMeter {
    sample_start_time: Instant,
    sample_bytes: usize,
}

impl DownloadMeter {
    pub fn new() -> Self {
        // The first writes only fill socket buffers.
        Self { sample_start_time: Instant::now() + TRANSFER_GRACE_PERIOD, sample_bytes: 0 }
    }

    pub fn record_transfer(&mut self, byte_count: usize) {
        if Instant::now() >= self.sample_start_time {
            self.sample_bytes = self.sample_bytes.saturating_add(byte_count);
        }
    }

    /// Starts a new sample, and returns the bytes per second of the old one, unless that is too short.
    fn take_sample(&mut self, time: Instant) -> Option<f64> {
        let duration = time - self.sample_start_time;
        (duration >= DOWNLOAD_SAMPLE_INTERVAL / 2).then(|| {
            self.sample_start_time = time;
            std::mem::take(&mut self.sample_bytes) as f64 / duration.as_secs_f64()
        })
    }
}

/// The limit of a size class, from the time at which it has reached its base limit.
pub(crate) struct DownloadLimit {
    update_time: Instant,
    /// The highest mean rate of its downloads.
    peak_bytes_per_s: f64,
    max_count: usize,
}

impl DownloadLimit {
    pub fn new() -> Self {
        Self { update_time: Instant::now(), peak_bytes_per_s: 0.0, max_count: 0 }
    }

    /// Returns how many downloads may run. `meters` are those of the running ones.
    pub fn update_max_count<'a>(
        &mut self,
        meters: impl Iterator<Item = &'a Mutex<DownloadMeter>>,
    ) -> usize {
        let time = Instant::now();
        if time - self.update_time >= DOWNLOAD_SAMPLE_INTERVAL {
            self.update_time = time;
            let rates = Vec::from_iter(meters.filter_map(|meter| meter.lock().take_sample(time)));
            let total_rate: f64 = rates.iter().sum();
            let mean_rate = total_rate / rates.len().max(1) as f64;
            self.peak_bytes_per_s = self.peak_bytes_per_s.max(mean_rate);
            let min_share = (self.peak_bytes_per_s / MAX_DOWNLOAD_SLOWDOWN)
                .max(MIN_DOWNLOAD_SHARE_BYTES_PER_S as f64);
            self.max_count = self.max_count.max((total_rate / min_share).round() as usize);
        }
        self.max_count
    }
}
