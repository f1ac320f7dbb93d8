//! What happened in one run, or in many.

use std::collections::BTreeMap;

/// Named counts. Those whose name starts with `max_` are maxima.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counters(BTreeMap<&'static str, u64>);

fn is_maximum(name: &str) -> bool {
    name.starts_with("max_")
}

impl Counters {
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn iter_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(name, count)| (*name, *count))
    }

    pub fn iter_maxima(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.iter_counts().filter(|(name, _)| is_maximum(name))
    }

    pub(super) fn increment(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    pub(super) fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub(super) fn record_maximum(&mut self, name: &'static str, value: u64) {
        let maximum = self.0.entry(name).or_default();
        *maximum = value.max(*maximum);
    }

    pub fn merge_counts(&mut self, other: &Self) {
        for (name, count) in other.iter_counts() {
            match is_maximum(name) {
                true => self.record_maximum(name, count),
                false => self.add(name, count),
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// The first broken promise, with its time and host.
    pub violation: Option<String>,
    pub counters: Counters,
    /// A hash of every head report and every datagram. It is the same for every run of one seed.
    pub trace_hash: u64,
}
