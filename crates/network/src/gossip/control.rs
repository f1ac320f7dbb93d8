//! Measures gossipsub's control messages.
//!
//! Gossipsub stores a peer's ids at any length up to 16 KiB, and its PRUNE backoffs for up to an
//! hour after it has left. It exports neither the type of a control message nor its fields, so they
//! are read through the derived `Hash`. The tests decode real RPCs to check that.

use std::hash::{Hash, Hasher};

#[derive(Default)]
pub(super) struct ControlSummary {
    /// Message ids, topic names and peer ids.
    pub string_count: usize,
    pub max_string_bytes: usize,
    pub backoff_seconds: u64,
}

pub(super) fn summarize_control(control_message: &impl Hash) -> ControlSummary {
    let mut summary = ControlSummary::default();
    control_message.hash(&mut summary);
    summary
}

impl Hasher for ControlSummary {
    fn write(&mut self, bytes: &[u8]) {
        self.string_count += 1;
        self.max_string_bytes = self.max_string_bytes.max(bytes.len());
    }

    fn write_u64(&mut self, value: u64) {
        self.backoff_seconds = self.backoff_seconds.max(value);
    }

    // Lengths, discriminants, flags and string terminators.
    fn write_usize(&mut self, _: usize) {}
    fn write_isize(&mut self, _: isize) {}
    fn write_u8(&mut self, _: u8) {}

    fn finish(&self) -> u64 {
        0
    }
}
