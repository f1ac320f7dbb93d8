//! A sum of bytes that decays with time.

use cassowary_types::Timestamp;

use crate::backfill::limits::UPLOAD_BACKLOG_TIME;

/// About the bytes of the last `UPLOAD_BACKLOG_TIME`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentBytes {
    byte_count: usize,
    update_time: Timestamp,
}

impl RecentBytes {
    pub fn get_bytes(self, now: Timestamp) -> usize {
        let age = now.saturating_sub(self.update_time);
        (self.byte_count as f64 * (-age.div_duration_f64(UPLOAD_BACKLOG_TIME)).exp()) as usize
    }

    pub fn get_rate(self, now: Timestamp) -> f64 {
        self.get_bytes(now) as f64 / UPLOAD_BACKLOG_TIME.as_secs_f64()
    }

    pub fn add_bytes(&mut self, byte_count: usize, now: Timestamp) {
        *self = Self { byte_count: self.get_bytes(now) + byte_count, update_time: now };
    }
}
