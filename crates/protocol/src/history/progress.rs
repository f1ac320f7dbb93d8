//! What an operator is told about backfill: what is missing, the rate and the remaining time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cassowary_history::backfill::{Item, ItemKind, ItemSet};
use cassowary_types::Timestamp;

use super::ShareStatus;

/// The rate covers the responses of this time. Without any, nothing arrives.
const RATE_DURATION: Duration = Duration::from_secs(20);
/// Responses within this time share a sample, which bounds the number of samples.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// Of the ranges whose sizes are kept, and of the missing items at which the estimate reads them.
const MAX_SIZE_SAMPLE_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryProgress {
    /// Whether the newest finalized anchor is archived, and no record or retained payload is missing.
    pub is_complete: bool,
    /// The same for records and required blocks.
    pub are_blocks_complete: bool,
    /// Whether a connected peer announces any of the missing items.
    pub has_source: bool,
    /// Whether the start waits for the chunk that links the stored history to a distant checkpoint.
    pub is_awaiting_link: bool,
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
    /// From that rate and the sizes of similar items. `None` while nothing arrives, or the
    /// size of the missing payloads is unknown.
    pub estimated_remaining_time: Option<Duration>,
    pub share: ShareStatus,
}

/// The sizes of payloads follow the chain's load at their time, so a missing one is estimated from the nearest that has arrived.
#[derive(Default)]
struct PayloadSizes {
    /// The received bytes and the verified payloads, by the index of their item shifted right by `shift`.
    ranges: BTreeMap<u64, (u64, u64)>,
    shift: u32,
}

impl PayloadSizes {
    fn add(&mut self, index: u64, byte_count: u64, payload_count: u64) {
        let totals = self.ranges.entry(index >> self.shift).or_default();
        *totals = (totals.0 + byte_count, totals.1 + payload_count);
        if self.ranges.len() > MAX_SIZE_SAMPLE_COUNT {
            let shift = self.shift;
            self.shift += 1;
            for (key, (byte_count, payload_count)) in std::mem::take(&mut self.ranges) {
                self.add(key << shift, byte_count, payload_count);
            }
        }
    }

    /// Yields each range with a verified payload, and its mean size.
    fn iter_means(&self) -> impl Iterator<Item = (u64, f64)> {
        let ranges = self.ranges.iter().filter(|(_, (_, payload_count))| *payload_count > 0);
        ranges.map(|(key, (byte_count, count))| (*key, *byte_count as f64 / *count as f64))
    }

    fn estimate_size(&self, index: u64) -> Option<f64> {
        Some(self.iter_means().min_by_key(|(key, _)| key.abs_diff(index >> self.shift))?.1)
    }
}

#[derive(Default)]
pub(super) struct DownloadMeter {
    /// Each sample's first response and its bytes, oldest first.
    samples: VecDeque<(Timestamp, u64)>,
    /// By `ItemKind`: the received bytes, and the verified chunks, period records or single payloads.
    totals: [(u64, u64); ItemKind::ALL.len()],
    payload_sizes: PayloadSizes,
    /// The expected mean size of the missing payloads.
    missing_payload_bytes: Option<f64>,
    /// The slots of missing chunks, each of which is expected to add a missing payload.
    pub unverified_payload_slot_count: u64,
}

impl DownloadMeter {
    pub fn record_response(&mut self, item: Item, byte_count: usize, now: Timestamp) {
        let byte_count = byte_count as u64;
        match self.samples.back_mut() {
            Some((time, sum)) if now < *time + SAMPLE_DURATION => *sum += byte_count,
            _ => self.samples.push_back((now, byte_count)),
        }
        self.add_totals(item, byte_count, 0);
    }

    pub fn record_elements(&mut self, item: Item, element_count: usize) {
        self.add_totals(item, 0, element_count as u64);
    }

    fn add_totals(&mut self, item: Item, byte_count: u64, element_count: u64) {
        let totals = &mut self.totals[item.kind as usize];
        *totals = (totals.0 + byte_count, totals.1 + element_count);
        if item.kind == ItemKind::Payloads {
            self.payload_sizes.add(item.index, byte_count, element_count);
        }
    }

    /// Renews the size of the `missing` payloads. Returns their median item while nothing as old has arrived. The
    /// caller fetches that ahead of the chunks.
    pub fn estimate_payload_sizes(&mut self, missing: &ItemSet) -> Option<Item> {
        let step = (missing.count_items() as usize).div_ceil(MAX_SIZE_SAMPLE_COUNT).max(1);
        let (indices, sizes) = (Vec::from_iter(missing.iter().step_by(step)), &self.payload_sizes);
        let sum: Option<f64> = indices.iter().map(|index| sizes.estimate_size(*index)).sum();
        let Some(&index) = indices.get(indices.len() / 2) else {
            // Only the payloads of missing chunks remain, which are older.
            self.missing_payload_bytes = sizes.estimate_size(0);
            return None;
        };
        self.missing_payload_bytes = sum.map(|sum| sum / indices.len() as f64);
        let is_sampled = sizes.iter_means().any(|(key, _)| key <= index >> sizes.shift);
        (!is_sampled).then_some(Item { kind: ItemKind::Payloads, index })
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
            + (progress.missing_payload_count + self.unverified_payload_slot_count) as f64
                * self.missing_payload_bytes.unwrap_or(0.0);
        progress.downloaded_bytes = self.totals.iter().map(|(byte_count, _)| byte_count).sum();
        progress.bytes_per_second = rate.ceil() as u64;
        let is_size_known =
            progress.missing_payload_count == 0 || self.missing_payload_bytes.is_some();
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

    fn get_item(kind: ItemKind, index: u64) -> Item {
        Item { kind, index }
    }

    fn create_set(indices: std::ops::Range<u64>) -> ItemSet {
        let mut set = ItemSet::default();
        set.insert_range(indices);
        set
    }

    #[test]
    fn small_recent_payloads_do_not_shorten_the_estimate_of_large_old_ones() {
        let (mut meter, mut missing) = (DownloadMeter::default(), create_set(0..1000));
        let get_size = |index| if index < 900 { 100_000 } else { 1000 };
        let mut fetch_item = |meter: &mut DownloadMeter, item: Item| {
            meter.record_response(item, 32 * get_size(item.index), Timestamp::ZERO);
            meter.record_elements(item, 32);
            missing.remove(item.index);
            meter.estimate_payload_sizes(&missing)
        };
        let recent_items = (900..1000).map(|index| get_item(ItemKind::Payloads, index));
        let mut sample = recent_items.map(|item| fetch_item(&mut meter, item)).last().flatten();
        for _ in 0..3 {
            sample = sample.and_then(|item| fetch_item(&mut meter, item));
        }
        assert!(sample.is_none() && meter.payload_sizes.ranges.len() <= MAX_SIZE_SAMPLE_COUNT);
        let mut progress =
            HistoryProgress { missing_payload_count: 32 * 899, ..Default::default() };
        meter.update_progress(&mut progress, SAMPLE_DURATION);
        let seconds = progress.estimated_remaining_time.unwrap().as_secs_f64();
        let ratio = seconds * progress.bytes_per_second as f64 / (32.0 * 899.0 * 100_000.0);
        assert!((0.7..1.1).contains(&ratio), "the estimate is {ratio} times the remaining bytes");
    }

    #[test]
    fn estimate_weighs_each_kind_by_its_size_and_ends_when_nothing_arrives() {
        let mut meter = DownloadMeter::default();
        let mut progress = HistoryProgress {
            missing_chunk_count: 10,
            missing_payload_count: 100,
            ..Default::default()
        };
        meter.record_response(get_item(ItemKind::Records, 0), 2000, Timestamp::ZERO);
        meter.record_elements(get_item(ItemKind::Records, 0), 1);
        meter.record_elements(get_item(ItemKind::Payloads, 0), 4);
        meter.record_response(get_item(ItemKind::Payloads, 0), 4000, SAMPLE_DURATION);
        meter.estimate_payload_sizes(&create_set(1..5));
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
            meter.record_response(get_item(kind, 0), 2000, Timestamp::ZERO);
            meter.record_elements(get_item(kind, 0), 1);
            meter.estimate_payload_sizes(&create_set(1..33));
            meter.update_progress(&mut progress, SAMPLE_DURATION);
            assert_eq!(progress.estimated_remaining_time.map(|it| it.as_secs()), expected_seconds);
        }
    }
}
