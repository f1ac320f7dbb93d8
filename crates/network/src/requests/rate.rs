//! The operator's bandwidth limits, and the pause of history at the start of a slot.

use std::sync::Arc;
use std::time::Duration;

use cassowary_types::p2p::Service;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{HistoryPause, Protocol};
use crate::limits::RATE_BURST_DURATION;

/// Transfers up to this size are announcements and the like. They count against the limit, but
/// pass the bulk transfers that wait ahead of them, for up to `MAX_PRIORITY_DEBT`.
const PRIORITY_BYTES: usize = 2048;
const MAX_PRIORITY_DEBT: Duration = Duration::from_secs(1);
/// Finalized blocks lead to the head, so they pass backfill in the same way. With this debt, a
/// flood of them still leaves each other transfer a frame every 0.25 s.
const MAX_FINALIZED_BLOCKS_DEBT: Duration = Duration::from_millis(300);

/// A token bucket that serves its callers in order. The default has no limit.
#[derive(Clone, Default)]
pub(crate) struct RateLimiter {
    bucket: Option<Arc<Bucket>>,
    is_for_finalized_blocks: bool,
    /// Unused time that the bucket saves up besides `RATE_BURST_DURATION`.
    credit_duration: Duration,
    pause: Option<HistoryPause>,
}

struct Bucket {
    bytes_per_second: f64,
    /// The time at which all bytes reserved so far are paid for.
    paid_at: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(mbit_s: Option<f64>) -> Self {
        let bucket = mbit_s.map(|mbit_s| {
            Arc::new(Bucket {
                bytes_per_second: mbit_s * 125_000.0,
                paid_at: Mutex::new(Instant::now()),
            })
        });
        Self { bucket, ..Self::default() }
    }

    /// Returns the limiters of the history lane's uploads and downloads. Only uploads pause, and
    /// both save up the bytes of a pause, so that the mean rates stay at the limits.
    pub fn create_pair(mbit_s: [Option<f64>; 2], pause: Option<HistoryPause>) -> [Self; 2] {
        let credit_duration = pause.map_or(Duration::ZERO, |pause| pause.get_duration());
        let [upload, download] = mbit_s.map(|rate| Self { credit_duration, ..Self::new(rate) });
        [Self { pause, ..upload }, download]
    }

    /// Returns a handle of the same bucket with the priority of `protocol`.
    pub fn with_protocol(&self, protocol: Protocol) -> Self {
        let is_for_finalized_blocks = protocol == Protocol::Service(Service::FinalizedBlocks);
        Self { is_for_finalized_blocks, ..self.clone() }
    }

    /// Waits until `byte_count` bytes may be transferred.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        self.wait_for_bucket(byte_count).await;
        if byte_count > PRIORITY_BYTES
            && !self.is_for_finalized_blocks
            && let Some(delay) = self.pause.and_then(|pause| pause.get_remaining_time())
        {
            tokio::time::sleep(delay).await;
        }
    }

    async fn wait_for_bucket(&self, byte_count: usize) {
        let Some(bucket) = &self.bucket else { return };
        let now = Instant::now();
        let paid_at = {
            let mut paid_at = bucket.paid_at.lock();
            *paid_at = (*paid_at).max(now.checked_sub(self.credit_duration).unwrap_or(now))
                + Duration::from_secs_f64(byte_count as f64 / bucket.bytes_per_second);
            *paid_at
        };
        let allowed_debt = match byte_count {
            ..=PRIORITY_BYTES => MAX_PRIORITY_DEBT,
            _ if self.is_for_finalized_blocks => MAX_FINALIZED_BLOCKS_DEBT,
            _ => RATE_BURST_DURATION,
        };
        if paid_at > now + allowed_debt {
            tokio::time::sleep_until(paid_at - allowed_debt).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn finalized_blocks_pass_backfill_and_do_not_starve_it() {
        const FRAME_BYTES: usize = 32_000;
        let limiter = RateLimiter::new(Some(100.0));
        let transfer = async |service, frame_count| {
            let (limiter, started_at) =
                (limiter.with_protocol(Protocol::Service(service)), Instant::now());
            for _ in 0..frame_count {
                limiter.acquire_bytes(FRAME_BYTES).await;
            }
            started_at.elapsed()
        };
        let backfill =
            || futures::future::join_all((0..32).map(|_| transfer(Service::History, 32)));
        // The clock is virtual. 32 MB of backfill take 2.6 s, and so would 1 MB at an equal share.
        let (_, duration) = futures::join!(backfill(), transfer(Service::FinalizedBlocks, 32));
        assert!(duration < Duration::from_millis(100), "{duration:?}");
        let (durations, flood_duration) =
            futures::join!(backfill(), transfer(Service::FinalizedBlocks, 8000));
        assert!(durations.iter().all(|duration| *duration < flood_duration / 2), "{durations:?}");
    }

    /// Returns the milliseconds of virtual time that `future` takes.
    async fn measure_millis(future: impl Future<Output = ()>) -> u128 {
        let started_at = Instant::now();
        future.await;
        started_at.elapsed().as_millis()
    }

    /// Returns the pause of 12 s slots at `offset_ms` from the start of a slot.
    fn create_pause(offset_ms: i64) -> Option<HistoryPause> {
        Some(HistoryPause {
            genesis_time: Duration::from_millis((12_000 - offset_ms) as u64),
            slot_duration: Duration::from_secs(12),
            read_time: || Duration::from_secs(120),
        })
    }

    #[tokio::test(start_paused = true)]
    async fn only_bulk_history_uploads_pause_around_the_start_of_a_slot() {
        for (offset_ms, expected_ms) in [(-63, 0), (-62, 250), (0, 188), (187, 1), (188, 0)] {
            let [upload, download] = RateLimiter::create_pair([None; 2], create_pause(offset_ms));
            assert_eq!(measure_millis(upload.acquire_bytes(32_000)).await, expected_ms);
            let blocks = upload.with_protocol(Protocol::Service(Service::FinalizedBlocks));
            for (limiter, byte_count) in [(blocks, 32_000), (download, 32_000), (upload, 100)] {
                assert_eq!(measure_millis(limiter.acquire_bytes(byte_count)).await, 0);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn both_limits_save_up_the_bytes_of_one_pause() {
        for limiter in RateLimiter::create_pair([Some(8.0); 2], create_pause(6000)) {
            tokio::time::sleep(Duration::from_secs(60)).await;
            assert_eq!(measure_millis(limiter.acquire_bytes(1_000_000)).await, 1000 - 250 - 50);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_transfers_share_the_rate() {
        let limiter = RateLimiter::new(Some(8.0));
        tokio::time::sleep(Duration::from_secs(60)).await;
        let started_at = Instant::now();
        let transfer = || async {
            for _ in 0..100 {
                limiter.acquire_bytes(10_000).await;
            }
        };
        futures::join!(transfer(), transfer(), transfer());
        // The clock is virtual: 3 MB at 1 MB/s, of which the idle minute saved only one burst.
        assert_eq!((started_at.elapsed() + RATE_BURST_DURATION).as_millis() / 10, 300);
    }
}
