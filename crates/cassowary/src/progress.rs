//! The progress of a command's long loop, in the log.

use std::io::Read;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Threads may share it. Work that ends within `REPORT_INTERVAL` prints nothing.
pub struct Progress {
    label: String,
    total_count: usize,
    start_time: Instant,
    /// The finished items, and the time of the last report.
    state: Mutex<(usize, Instant)>,
}

impl Progress {
    pub fn new(label: impl Into<String>, total_count: usize) -> Self {
        let start_time = Instant::now();
        Self { label: label.into(), total_count, start_time, state: Mutex::new((0, start_time)) }
    }

    /// Returns a callback for a library that counts the finished and the total items itself.
    pub fn create_callback(label: impl Into<String>) -> impl Fn(usize, usize) + Sync {
        let progress = Self::new(label, 0);
        move |count, total_count| progress.update_count(|_| count, total_count)
    }

    /// Counts one finished item, and returns its `result`.
    pub fn count_item<T>(&self, result: T) -> T {
        self.count_items(1);
        result
    }

    fn count_items(&self, new_count: usize) {
        self.update_count(|count| count + new_count, self.total_count);
    }

    fn update_count(&self, update: impl FnOnce(usize) -> usize, total_count: usize) {
        let (count, report_time) = &mut *self.state.lock();
        *count = update(*count);
        if report_time.elapsed() >= REPORT_INTERVAL {
            *report_time = Instant::now();
            let seconds_per_item = self.start_time.elapsed().as_secs_f64() / *count as f64;
            let seconds = seconds_per_item * total_count.saturating_sub(*count) as f64;
            tracing::info!("{}: {count} of {total_count}, about {seconds:.0} s left", self.label);
        }
    }
}

/// Counts the bytes that it reads.
pub struct ProgressReader<Reader>(pub Reader, pub Progress);

impl<Reader: Read> Read for ProgressReader<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer).inspect(|length| self.1.count_items(*length))
    }
}
