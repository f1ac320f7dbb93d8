//! What an operator is told about backfill: what is missing, the rate and the remaining time.

use std::collections::VecDeque;
use std::time::Duration;

use cassowary_history::backfill::ItemKind;
use cassowary_types::Timestamp;

use super::ShareStatus;

/// The rate covers the responses of this time. Without any, nothing arrives.
const RATE_DURATION: Duration = Duration::from_secs(20);
/// Responses within this time share a sample, which bounds the number of samples.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// The payloads that are fetched ahead of the chunks, so that their mean size is known early.
const PAYLOAD_SAMPLE_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryProgress {
    /// Whether the newest finalized anchor is archived, and no record or retained payload is missing.
    pub is_complete: bool,
    /// The same for records and required blocks.
    pub are_blocks_complete: bool,
    /// Whether a connected peer announces any of the missing items.
    pub has_source: bool,
    /// The chunks whose records are missing.
    pub missing_chunk_count: u64,
    /// The chunks whose records are stored, and whose required blocks are not.
    pub missing_block_chunk_count: u64,
    pub missing_period_count: u64,
    /// Counts only the payloads of verified slots.
    pub missing_payload_count: u64,
    /// Bytes of chunks, period records and payloads received since the start, forged ones too.
    pub downloaded_bytes: u64,
    /// Their recent rate. It is 0 while nothing arrives.
    pub bytes_per_second: u64,
    /// From that rate and the mean size of each kind of item. `None` while nothing arrives, or the
    /// size of the missing payloads is unknown.
    pub estimated_remaining_time: Option<Duration>,
    pub share: ShareStatus,
}

#[derive(Default)]
pub(super) struct DownloadMeter {
    /// Each sample's first response and its bytes, oldest first.
    samples: VecDeque<(Timestamp, u64)>,
    /// By `ItemKind`: the received bytes, and the verified chunks, period records or single payloads.
    totals: [(u64, u64); ItemKind::ALL.len()],
    /// The slots of missing chunks, each of which is expected to add a missing payload.
    pub unverified_payload_slot_count: u64,
}

impl DownloadMeter {
    pub fn record_response(&mut self, kind: ItemKind, byte_count: usize, now: Timestamp) {
        let byte_count = byte_count as u64;
        match self.samples.back_mut() {
            Some((time, sum)) if now < *time + SAMPLE_DURATION => *sum += byte_count,
            _ => self.samples.push_back((now, byte_count)),
        }
        self.totals[kind as usize].0 += byte_count;
    }

    pub fn record_elements(&mut self, kind: ItemKind, element_count: usize) {
        self.totals[kind as usize].1 += element_count as u64;
    }

    pub fn needs_payload_samples(&self) -> bool {
        self.totals[ItemKind::Payloads as usize].1 < PAYLOAD_SAMPLE_COUNT
    }

    /// Sets the bytes, the rate and the remaining time of `progress` from its missing counts.
    pub fn update_progress(&mut self, progress: &mut HistoryProgress, now: Timestamp) {
        let is_expired =
            |(time, _): &mut (Timestamp, u64)| progress.is_complete || *time + RATE_DURATION <= now;
        while self.samples.pop_front_if(is_expired).is_some() {}
        let duration =
            self.samples.front().map_or(Duration::ZERO, |(time, _)| now.saturating_sub(*time));
        let recent_bytes: u64 = self.samples.iter().map(|(_, byte_count)| byte_count).sum();
        let rate = recent_bytes as f64 / duration.max(SAMPLE_DURATION).as_secs_f64();
        let estimate_bytes = |kind: ItemKind, missing_count: u64| {
            let (byte_count, element_count) = self.totals[kind as usize];
            missing_count as f64 * byte_count as f64 / element_count.max(1) as f64
        };
        // A peer of release 0.5.3 sends records with their blocks.
        let has_records = self.totals[ItemKind::Records as usize].1 > 0;
        let chunk_kind = if has_records { ItemKind::Records } else { ItemKind::Blocks };
        let missing_bytes = estimate_bytes(chunk_kind, progress.missing_chunk_count)
            + estimate_bytes(ItemKind::Period, progress.missing_period_count)
            + estimate_bytes(
                ItemKind::Payloads,
                progress.missing_payload_count + self.unverified_payload_slot_count,
            );
        progress.downloaded_bytes = self.totals.iter().map(|(byte_count, _)| byte_count).sum();
        progress.bytes_per_second = rate.ceil() as u64;
        let is_size_known =
            progress.missing_payload_count == 0 || self.totals[ItemKind::Payloads as usize].1 > 0;
        progress.estimated_remaining_time =
            Duration::try_from_secs_f64(missing_bytes / rate).ok().filter(|_| is_size_known);
    }

    /// Returns when the rate becomes 0 without a further response.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.samples.back().map(|(time, _)| *time + RATE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_weighs_each_kind_by_its_size_and_ends_when_nothing_arrives() {
        let mut meter = DownloadMeter::default();
        let mut progress = HistoryProgress {
            missing_chunk_count: 10,
            missing_payload_count: 100,
            ..Default::default()
        };
        meter.record_response(ItemKind::Records, 2000, Timestamp::ZERO);
        meter.record_elements(ItemKind::Records, 1);
        meter.record_elements(ItemKind::Payloads, 4);
        meter.record_response(ItemKind::Payloads, 4000, SAMPLE_DURATION);
        meter.update_progress(&mut progress, SAMPLE_DURATION * 2);
        assert_eq!((progress.downloaded_bytes, progress.bytes_per_second), (6000, 3000));
        assert_eq!(progress.estimated_remaining_time, Some(Duration::from_secs(40)));
        meter.update_progress(&mut progress, meter.get_deadline().unwrap());
        assert_eq!((progress.bytes_per_second, progress.estimated_remaining_time), (0, None));
        assert_eq!(meter.get_deadline(), None);
    }

    #[test]
    fn missing_payloads_have_no_estimate_until_one_has_arrived() {
        let mut meter = DownloadMeter::default();
        let mut progress = HistoryProgress { missing_payload_count: 1000, ..Default::default() };
        for (kind, expected_seconds) in [(ItemKind::Records, None), (ItemKind::Payloads, Some(500))]
        {
            meter.record_response(kind, 2000, Timestamp::ZERO);
            meter.record_elements(kind, 1);
            meter.update_progress(&mut progress, SAMPLE_DURATION);
            assert_eq!(progress.estimated_remaining_time.map(|it| it.as_secs()), expected_seconds);
        }
    }
}
