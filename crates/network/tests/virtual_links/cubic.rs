//! A TCP flow with Cubic's window (RFC 9438) and perfect loss detection, as cross traffic.

use std::time::Duration;

use cassowary_types::Timestamp;

pub const SEGMENT_BYTES: usize = 1460;
const DECREASE: f64 = 0.7;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const SCALE: f64 = 0.4;

#[derive(Default)]
pub struct CubicFlow {
    pub hosts: (usize, usize),
    pub delivered_bytes: usize,
    /// In segments.
    window: f64,
    reno_window: f64,
    /// The window before the last loss, and the time of that loss.
    last_loss: Option<(f64, Timestamp)>,
    next_number: u64,
    sent_at: Timestamp,
    /// Every earlier segment is acknowledged or lost.
    unresolved_number: u64,
    /// Losses of earlier segments belong to the last congestion event.
    recovery_number: u64,
}

impl CubicFlow {
    pub fn new(source: usize, destination: usize) -> Self {
        Self { hosts: (source, destination), window: 10.0, ..Self::default() }
    }

    pub fn poll_segment(&mut self, now: Timestamp) -> Option<u64> {
        let has_capacity = ((self.next_number - self.unresolved_number) as f64) < self.window;
        let has_capacity = has_capacity || now >= self.sent_at + RETRANSMISSION_TIMEOUT;
        self.sent_at = if has_capacity { now } else { self.sent_at };
        self.next_number += u64::from(has_capacity);
        has_capacity.then(|| self.next_number - 1)
    }

    pub fn handle_acknowledgement(&mut self, number: u64, now: Timestamp) {
        self.delivered_bytes += SEGMENT_BYTES;
        let has_gap = std::mem::replace(&mut self.unresolved_number, number + 1) < number;
        if number <= self.recovery_number && self.last_loss.is_some() {
        } else if has_gap {
            (self.last_loss, self.recovery_number) = (Some((self.window, now)), self.next_number);
            self.window = (self.window * DECREASE).max(8.0);
            self.reno_window = self.window;
        } else if let Some((peak, lost_at)) = self.last_loss {
            let seconds = (now - lost_at).as_secs_f64() - (peak * (1.0 - DECREASE) / SCALE).cbrt();
            self.reno_window += 3.0 * (1.0 - DECREASE) / (1.0 + DECREASE) / self.window;
            let target = (peak + SCALE * seconds.powi(3)).max(self.reno_window);
            self.window +=
                (target.clamp(self.window, 1.5 * self.window) - self.window) / self.window;
        } else {
            self.window += 1.0;
        }
    }
}
