//! Median durations by name.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct Timings(BTreeMap<&'static str, Vec<Duration>>);

impl Timings {
    pub fn measure<T>(&mut self, name: &'static str, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let output = operation();
        self.0.entry(name).or_default().push(start.elapsed());
        output
    }

    pub fn print_medians(self) {
        for (name, mut durations) in self.0 {
            durations.sort_unstable();
            println!("{name:<36}{:>10.1?}", durations[durations.len() / 2]);
        }
    }
}
