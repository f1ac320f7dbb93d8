//! A delay-based window and pacing for history responses.
//!
//! TCP fills every buffer between two nodes, and live frames would wait behind those bytes. The
//! receiver therefore acknowledges each `WINDOW_UNIT_BYTES` of yamux's bytes, and the sender scales
//! its window until the round trip is `QUEUEING_DELAY_TARGET` above that of the idle link. Every step
//! is proportional, and pacing allows windows below one unit, so the queue at a shared bottleneck
//! does not grow with the number of connections.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::limits::*;

/// Bounds of the factor by which one round changes the window.
const MIN_STEP: f64 = 0.25;
const MAX_STEP: f64 = 1.5;
/// The share of the step to the target that a round grows by. A full one overshoots, because the
/// queue shows a round trip later.
const GROWTH_GAIN: f64 = 0.3;
const SAMPLE_COUNT: usize = 3;
const ACCELERATION_PER_ROUND: f64 = 0.2;
/// Each round without a queue accelerates the growth, up to this factor. Above it, a long path
/// would overshoot by more than a quarter of its round trip.
const MAX_ACCELERATED_STEP: f64 = 1.25;
/// A frame holds the bytes of this time. A longer one would count as a queue on a slow link.
const FRAME_DURATION: Duration = Duration::from_millis(3);
/// Unused sending time that pacing saves up. It covers the timer's resolution.
const PACING_BURST_DURATION: Duration = Duration::from_millis(2);

struct WindowState {
    /// Sent bytes that do not fill a unit yet.
    partial_byte_count: usize,
    /// The send times of the unacknowledged units.
    units: VecDeque<Instant>,
    /// The bytes to send in `round_trip`.
    window_bytes: f64,
    /// The operator's upload limit in bytes a second, or 0.
    upload_limit: f64,
    next_send_at: Instant,
    /// `None` until the first measurement, as is `base_round_trip`.
    round_trip: Option<Duration>,
    base_round_trip: Option<Duration>,
    /// The send times and round trips of the latest units, newest first. Their minimum ignores short pauses of either process.
    samples: VecDeque<(Instant, Duration)>,
    /// The window changes once in a round, which ends when its first unit is acknowledged.
    round_started_at: Instant,
    is_round_limited: bool,
    /// Multiplies the growth of a round without a queue. It is infinite until the first queue.
    acceleration: f64,
    /// The last time at which the window was above its minimum.
    open_at: Instant,
}

impl WindowState {
    fn finish_round(&mut self, round_trip: Duration) {
        let base = self.base_round_trip.map_or(round_trip, |base| base.min(round_trip));
        let queueing_delay = round_trip - base;
        let step = (base + QUEUEING_DELAY_TARGET).div_duration_f64(round_trip);
        let is_limited = std::mem::take(&mut self.is_round_limited);
        let mut growth = if is_limited { step.powf(GROWTH_GAIN) } else { 1.0 };
        if queueing_delay > QUEUEING_DELAY_TARGET / 2 {
            self.acceleration = 1.0;
        } else if is_limited {
            growth = growth.max(growth.powf(self.acceleration).min(MAX_ACCELERATED_STEP));
            self.acceleration += ACCELERATION_PER_ROUND;
        }
        let factor = step.min(1.0) * growth.max(1.0);
        let min_rate = MIN_WINDOW_BYTES_PER_SECOND.max(self.upload_limit * MIN_UPLOAD_LIMIT_SHARE);
        let min_bytes = min_rate * round_trip.as_secs_f64();
        self.window_bytes = (self.window_bytes * factor.clamp(MIN_STEP, MAX_STEP))
            .max(min_bytes)
            .min(MAX_WINDOW_BYTES as f64);
        (self.round_trip, self.base_round_trip) = (Some(round_trip), Some(base));
        self.round_started_at = Instant::now();
        if self.window_bytes > min_bytes {
            self.open_at = Instant::now();
        } else if self.open_at.elapsed() >= MAX_MINIMUM_WINDOW_DURATION {
            // Either the path has become longer, or other traffic keeps a queue on it.
            (self.base_round_trip, self.open_at) = (Some(round_trip), Instant::now());
        }
    }
}

pub(crate) struct SendWindow {
    state: Mutex<WindowState>,
    acknowledged: Notify,
    /// Makes the writers take turns.
    turn: tokio::sync::Mutex<()>,
}

impl SendWindow {
    /// An operator's `upload_mbit_s` states what the link can carry. Delays of
    /// other causes, such as a busy host, then cannot slow a connection below a share of it.
    pub fn new(upload_mbit_s: Option<f64>) -> Self {
        let state = WindowState {
            partial_byte_count: 0,
            units: VecDeque::new(),
            window_bytes: WINDOW_UNIT_BYTES as f64,
            upload_limit: upload_mbit_s.unwrap_or(0.0) * 125_000.0,
            next_send_at: Instant::now(),
            round_trip: None,
            base_round_trip: None,
            round_started_at: Instant::now(),
            samples: VecDeque::new(),
            is_round_limited: false,
            acceleration: f64::INFINITY,
            open_at: Instant::now(),
        };
        Self { state: state.into(), acknowledged: Notify::new(), turn: Default::default() }
    }

    /// Sets the round trip of the idle link, unless a transfer has measured one. Transfers that start
    /// together would otherwise take each other's queue for a part of the path.
    pub fn initialize_round_trip(&self, round_trip: Duration) {
        let state = &mut *self.state.lock();
        if state.round_trip.is_none() {
            (state.round_trip, state.base_round_trip) = (Some(round_trip), Some(round_trip));
            let initial_rate = INITIAL_WINDOW_BYTES_PER_SECOND.max(state.upload_limit);
            state.window_bytes = (initial_rate * round_trip.as_secs_f64())
                .clamp(2.0 * MIN_FRAME_BYTES as f64, MAX_INITIAL_WINDOW_BYTES as f64);
        }
    }

    pub(super) fn record_sent_bytes(&self, byte_count: usize) {
        let state = &mut *self.state.lock();
        state.partial_byte_count += byte_count;
        while state.partial_byte_count >= WINDOW_UNIT_BYTES {
            state.partial_byte_count -= WINDOW_UNIT_BYTES;
            // Other streams do not wait for the window, and the peer may never acknowledge them.
            if state.units.len() < 2 * MAX_WINDOW_BYTES / WINDOW_UNIT_BYTES {
                state.units.push_back(Instant::now());
            }
        }
    }

    pub(super) fn handle_acknowledgement(&self) {
        let state = &mut *self.state.lock();
        let Some(sent_at) = state.units.pop_front() else { return };
        let latest = sent_at.elapsed().max(Duration::from_micros(1));
        state.samples.truncate(SAMPLE_COUNT - 1);
        state.samples.retain(|(time, _)| sent_at - *time <= latest / 2);
        let round_trip = state.samples.iter().map(|(_, it)| *it).fold(latest, Duration::min);
        state.samples.push_front((sent_at, latest));
        state.round_trip = Some(round_trip);
        if sent_at >= state.round_started_at {
            state.finish_round(round_trip);
        }
        self.acknowledged.notify_one();
    }

    /// Returns the size of the next frame.
    pub fn get_frame_bytes(&self) -> usize {
        let state = self.state.lock();
        let rate = state.round_trip.map_or(0.0, |it| state.window_bytes / it.as_secs_f64());
        let byte_count = rate.max(state.upload_limit) * FRAME_DURATION.as_secs_f64();
        (byte_count as usize).clamp(MIN_FRAME_BYTES, YAMUX_FRAME_BYTES)
    }

    fn is_full(&self) -> bool {
        let state = &mut *self.state.lock();
        let is_full = state.units.len() > state.window_bytes as usize / WINDOW_UNIT_BYTES + 1;
        state.is_round_limited |= is_full;
        is_full
    }

    /// Returns the time until which a frame of `byte_count` bytes must wait, if it must.
    fn reserve_send_time(&self, byte_count: usize) -> Option<Instant> {
        let state = &mut *self.state.lock();
        let (now, round_trip) = (Instant::now(), state.round_trip?);
        let send_at = state.next_send_at.max(now);
        state.next_send_at = send_at + round_trip.mul_f64(byte_count as f64 / state.window_bytes);
        let is_early = send_at > now + PACING_BURST_DURATION;
        state.is_round_limited |= is_early;
        is_early.then(|| send_at - PACING_BURST_DURATION)
    }

    /// Waits until a yamux frame of `byte_count` bytes may be written.
    pub async fn wait_for_space(&self, byte_count: usize) {
        let _turn = self.turn.lock().await;
        // The connection's task first counts the frame of the previous turn.
        tokio::task::yield_now().await;
        while self.is_full() {
            self.acknowledged.notified().await;
        }
        if let Some(send_at) = self.reserve_send_time(byte_count) {
            tokio::time::sleep_until(send_at).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const TRANSFER_DURATION: Duration = Duration::from_secs(30);

    /// Sends on `connection_count` connections through one link, on the virtual clock. Returns the
    /// link's utilization, and its queueing delays after the first tenth of the time, sorted.
    async fn share_link(
        mbit_s: f64,
        round_trip_ms: u64,
        connection_count: usize,
    ) -> (f64, Vec<Duration>) {
        let (round_trip, started_at) = (Duration::from_millis(round_trip_ms), Instant::now());
        let link = Mutex::new((started_at, Duration::ZERO, Vec::new()));
        let send_frames = async || {
            let (window, mut sent_count) = (Arc::new(SendWindow::new(None)), 0);
            window.initialize_round_trip(round_trip);
            while started_at.elapsed() < TRANSFER_DURATION {
                let byte_count = window.get_frame_bytes();
                window.wait_for_space(byte_count).await;
                window.record_sent_bytes(byte_count);
                let (free_at, busy_time, delays) = &mut *link.lock();
                if started_at.elapsed() > TRANSFER_DURATION / 10 {
                    delays.push(free_at.saturating_duration_since(Instant::now()));
                }
                let duration = Duration::from_secs_f64(byte_count as f64 / (mbit_s * 125_000.0));
                (*free_at, *busy_time) =
                    (Instant::now().max(*free_at) + duration, *busy_time + duration);
                sent_count += byte_count;
                if sent_count >= WINDOW_UNIT_BYTES {
                    sent_count -= WINDOW_UNIT_BYTES;
                    let (window, acknowledged_at) = (window.clone(), *free_at + round_trip);
                    tokio::spawn(async move {
                        tokio::time::sleep_until(acknowledged_at).await;
                        window.handle_acknowledgement();
                    });
                }
            }
        };
        futures::future::join_all((0..connection_count).map(|_| send_frames())).await;
        let (_, busy_time, mut delays) = link.into_inner();
        delays.sort();
        (busy_time.div_duration_f64(started_at.elapsed()), delays)
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_a_link_and_keeps_its_queue_short() {
        let (utilization, delays) = share_link(175.0, 100, 1).await;
        assert!(utilization > 1.0 / 1.05, "{utilization}");
        assert!(delays.iter().all(|delay| *delay < Duration::from_millis(20)));
    }

    #[tokio::test(start_paused = true)]
    async fn windows_fill_a_shared_link_and_keep_its_queue_short() {
        for (mbit_s, connection_count) in
            [(200.0, 1), (200.0, 12), (200.0, 32), (50.0, 1), (50.0, 12)]
        {
            for round_trip_ms in [20, 100] {
                let (utilization, delays) =
                    share_link(mbit_s, round_trip_ms, connection_count).await;
                let delay = delays[delays.len() * 99 / 100];
                assert!(
                    utilization > 0.9 && delay < 2 * QUEUEING_DELAY_TARGET,
                    "{mbit_s} Mbit/s, {round_trip_ms} ms, {connection_count}: {utilization}, {delay:?}"
                );
            }
        }
    }
}
