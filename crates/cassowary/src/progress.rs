//! The progress of a command's long loop, on standard error.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Threads may share it. Work that ends within `REPORT_INTERVAL` prints nothing.
pub struct Progress {
    label: &'static str,
    total_count: usize,
    start_time: Instant,
    /// The finished items, and the time of the last report.
    state: Mutex<(usize, Instant)>,
}

impl Progress {
    pub fn new(label: &'static str, total_count: usize) -> Self {
        let start_time = Instant::now();
        Self { label, total_count, start_time, state: Mutex::new((0, start_time)) }
    }

    /// Counts one finished item, and returns its `result`.
    pub fn count_item<T>(&self, result: T) -> T {
        self.count_items(1);
        result
    }

    fn count_items(&self, new_count: usize) {
        let (count, report_time) = &mut *self.state.lock();
        *count += new_count;
        if report_time.elapsed() >= REPORT_INTERVAL {
            *report_time = Instant::now();
            let Self { label, total_count, start_time, .. } = self;
            let seconds_per_item = start_time.elapsed().as_secs_f64() / *count as f64;
            let seconds = seconds_per_item * total_count.saturating_sub(*count) as f64;
            let mut output = std::io::stderr();
            _ = writeln!(output, "{label}: {count} of {total_count}, about {seconds:.0} s left");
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
