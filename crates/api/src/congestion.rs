//! Admits downloads only while few of the running ones are congested.
//!
//! Hundreds of TCP flows on a full uplink starve each other until they time out. Such a flow is slow and loses packets,
//! whereas a slow client loses few. See `journal/bugs/F249-slow-downloads-block-others.md`.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::error::{ApiError, ApiResult};
use crate::limits::{DOWNLOAD_START_TIMEOUT, MAX_CONGESTED_DOWNLOAD_COUNT};
use crate::tasks::TaskQueue;

const LIMIT_NAME: &str = "download starts";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The weight of the earlier samples in each mean.
const DECAY: f64 = 0.75;
/// Just below what a link of 1 Mbit/s delivers.
const MAX_CONGESTED_BYTES_PER_S: f64 = 100_000.0;
const MIN_CONGESTED_LOSS_FRACTION: f64 = 0.03;

#[derive(Clone, Copy, Default)]
pub(crate) struct TcpCounters {
    acknowledged_bytes: u64,
    sent_bytes: u64,
    retransmitted_bytes: u64,
    /// False while the client's receive window is closed.
    has_packets_in_flight: bool,
}

impl TcpCounters {
    #[allow(unsafe_code)]
    pub fn read(stream: &TcpStream) -> io::Result<Self> {
        // SAFETY: the structure consists of integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (pointer, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes at most `length` bytes.
        if unsafe {
            libc::getsockopt(
                stream.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                pointer,
                &mut length,
            )
        } != 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            acknowledged_bytes: info.tcpi_bytes_acked,
            sent_bytes: info.tcpi_bytes_sent,
            retransmitted_bytes: info.tcpi_bytes_retrans,
            has_packets_in_flight: info.tcpi_unacked > 0,
        })
    }
}

pub(crate) struct CongestionLimit {
    starts: TaskQueue,
    congested_count: watch::Sender<usize>,
}

/// One download. It counts as congested until its first interval has been measured.
pub(crate) struct CongestionMeter {
    congested_count: watch::Sender<usize>,
    is_congested: bool,
    last_sample: Option<(Instant, TcpCounters)>,
    /// Decaying sums of the seconds, and of the acknowledged, sent and retransmitted bytes.
    sums: [f64; 4],
}

impl CongestionLimit {
    pub fn new() -> Self {
        Self { starts: TaskQueue::new(LIMIT_NAME, 1), congested_count: watch::Sender::new(0) }
    }

    pub async fn admit_download(&self) -> ApiResult<CongestionMeter> {
        let _permit = self.starts.reserve_task::<Self>().await?;
        let mut count = self.congested_count.subscribe();
        let wait = count.wait_for(|count| *count < MAX_CONGESTED_DOWNLOAD_COUNT);
        timeout(DOWNLOAD_START_TIMEOUT, wait)
            .await
            .map(drop)
            .or(Err(ApiError::Busy(LIMIT_NAME)))?;
        self.congested_count.send_modify(|count| *count += 1);
        let congested_count = self.congested_count.clone();
        Ok(CongestionMeter {
            congested_count,
            is_congested: true,
            last_sample: None,
            sums: [0.0; 4],
        })
    }
}

impl CongestionMeter {
    pub fn get_next_sample_time(&self) -> Instant {
        self.last_sample.map_or_else(Instant::now, |(time, _)| time + SAMPLE_INTERVAL)
    }

    pub fn record_sample(&mut self, counters: TcpCounters) {
        let Some((time, last)) = self.last_sample.replace((Instant::now(), counters)) else {
            return;
        };
        let differences = [
            time.elapsed().as_secs_f64(),
            counters.acknowledged_bytes.saturating_sub(last.acknowledged_bytes) as f64,
            counters.sent_bytes.saturating_sub(last.sent_bytes) as f64,
            counters.retransmitted_bytes.saturating_sub(last.retransmitted_bytes) as f64,
        ];
        self.sums = std::array::from_fn(|index| DECAY * self.sums[index] + differences[index]);
        let [seconds, acknowledged_bytes, sent_bytes, retransmitted_bytes] = self.sums;
        self.set_congested(
            counters.has_packets_in_flight
                && acknowledged_bytes < MAX_CONGESTED_BYTES_PER_S * seconds
                && retransmitted_bytes > MIN_CONGESTED_LOSS_FRACTION * sent_bytes,
        );
    }

    fn set_congested(&mut self, is_congested: bool) {
        if std::mem::replace(&mut self.is_congested, is_congested) != is_congested {
            self.congested_count
                .send_modify(|count| *count = if is_congested { *count + 1 } else { *count - 1 });
        }
    }
}

impl Drop for CongestionMeter {
    fn drop(&mut self) {
        self.set_congested(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_slow_downloads_that_lose_packets_keep_others_from_starting() {
        for (bytes_per_s, loss_percent, has_packets_in_flight, is_refused) in [
            (20_000, 10, true, true),
            (20_000, 1, true, false),
            (120_000, 10, true, false),
            (20_000, 10, false, false),
        ] {
            let (limit, mut meters) = (CongestionLimit::new(), Vec::new());
            while let Ok(meter) = limit.admit_download().await {
                meters.push(meter);
            }
            assert_eq!(meters.len(), MAX_CONGESTED_DOWNLOAD_COUNT);
            for second in 0..3 {
                let sent_bytes = second * bytes_per_s;
                let retransmitted_bytes = sent_bytes * loss_percent / 100;
                let counters = TcpCounters {
                    acknowledged_bytes: sent_bytes,
                    sent_bytes,
                    retransmitted_bytes,
                    has_packets_in_flight,
                };
                meters.iter_mut().for_each(|meter| meter.record_sample(counters));
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert_eq!(limit.admit_download().await.is_err(), is_refused, "{bytes_per_s} bytes/s");
            meters.pop();
            assert!(limit.admit_download().await.is_ok());
        }
    }
}
