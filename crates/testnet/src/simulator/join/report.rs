//! The figures of a simulated join.

use std::collections::BTreeSet;
use std::time::Duration;

use cassowary_types::Timestamp;
use serde::Serialize;

use super::node::{History, SwarmNode};
use crate::checker::Distribution;
use crate::simulator::propagation::cluster::RelayNode;

type Node = RelayNode<SwarmNode>;

/// A joiner's blocks count from this time after its start. A real one is not current before.
const CONNECT_TIME: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize)]
pub struct JoinReport {
    pub bound_s: f64,
    /// From each joiner's start.
    pub verified_s: Distribution,
    pub first_chunk_s: Distribution,
    /// Each joiner's time for its last 2% of the chunks.
    pub last_chunks_s: Distribution,
    /// Chunks that each joiner received, in histories.
    pub received_copies: Distribution,
    /// The holders' uploads until each chunk had been uploaded, in histories.
    pub holder_copies: f64,
    /// Bytes on the uplinks of holders and joiners for each byte of a received chunk.
    pub wire_ratio: f64,
    /// Block latencies during the join and after it.
    pub holder_block_ms: [Distribution; 2],
    pub joiner_block_ms: [Distribution; 2],
    /// The blocks that a holder received during the join and a connected joiner did not, over all joiners.
    pub missed_block_count: usize,
}

fn summarize_values(values: impl Iterator<Item = f64>) -> Distribution {
    Distribution::new(values.collect())
}

fn summarize_blocks(nodes: &[Node], end_time: Timestamp) -> [Distribution; 2] {
    [true, false].map(|is_during_join| {
        summarize_values(nodes.iter().flat_map(|Node { application, .. }| {
            let start_time = application.join_time.unwrap_or_default() + CONNECT_TIME;
            let times = match is_during_join {
                true => start_time..application.completion_time.unwrap_or(end_time),
                false => end_time..Timestamp::MAX,
            };
            let latencies = application.block_latencies.iter();
            let latencies = latencies.filter(move |(time, _)| times.contains(*time));
            latencies.map(|(_, latency)| latency.as_secs_f64() * 1e3)
        }))
    })
}

fn count_missed_blocks(holders: &[Node], joiners: &[Node], end_time: Timestamp) -> usize {
    let times = holders.iter().flat_map(|it| it.application.block_latencies.keys().copied());
    let times = BTreeSet::from_iter(times.filter(|time| *time < end_time));
    let count_blocks = |Node { application, .. }: &Node| {
        let start_time = application.join_time.unwrap_or_default() + CONNECT_TIME;
        times
            .range(start_time..)
            .filter(|time| !application.block_latencies.contains_key(time))
            .count()
    };
    joiners.iter().map(count_blocks).sum()
}

impl JoinReport {
    pub(super) fn new(
        holders: &[Node],
        joiners: &[Node],
        History { chunk_count, chunk_bytes }: History,
        bound: Duration,
        end_time: Timestamp,
    ) -> Self {
        let summarize_durations = |get_duration: &dyn Fn(&SwarmNode) -> Option<Duration>| {
            summarize_values(
                joiners.iter().filter_map(|it| Some(get_duration(&it.application)?.as_secs_f64())),
            )
        };
        let mut uploads = Vec::from_iter(holders.iter().flat_map(|it| &it.application.uploads));
        uploads.sort_unstable();
        let mut indices = BTreeSet::new();
        let first_uploads = (1..).zip(uploads).filter(|(_, (_, index))| indices.insert(*index));
        let upload_count = first_uploads.last().map_or(0, |(count, _)| count);
        let download_counts = joiners.iter().map(|it| it.application.download_times.len() as f64);
        let sent_bytes: u64 =
            holders.iter().chain(joiners).map(|it| it.access.counters.sent_bytes).sum();
        Self {
            bound_s: bound.as_secs_f64(),
            verified_s: summarize_durations(&|it| Some(it.completion_time? - it.join_time?)),
            first_chunk_s: summarize_durations(&|it| {
                Some(*it.download_times.first()? - it.join_time?)
            }),
            last_chunks_s: summarize_durations(&|it| {
                Some(it.completion_time? - *it.download_times.get(chunk_count as usize * 49 / 50)?)
            }),
            received_copies: summarize_values(
                download_counts.clone().map(|count| count / chunk_count as f64),
            ),
            holder_copies: f64::from(upload_count) / chunk_count as f64,
            wire_ratio: sent_bytes as f64 / chunk_bytes as f64 / download_counts.sum::<f64>(),
            holder_block_ms: summarize_blocks(holders, end_time),
            joiner_block_ms: summarize_blocks(joiners, end_time),
            missed_block_count: count_missed_blocks(holders, joiners, end_time),
        }
    }
}

impl std::fmt::Display for JoinReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        writeln!(formatter, "{:36}{:>9}{:>9}", "", "p50", "p99")?;
        for (name, values) in [
            ("verified, s", &self.verified_s),
            ("first chunk, s", &self.first_chunk_s),
            ("last 2% of the chunks, s", &self.last_chunks_s),
            ("received copies", &self.received_copies),
            ("block at holders during the join, ms", &self.holder_block_ms[0]),
            ("block at holders after it, ms", &self.holder_block_ms[1]),
            ("block at joiners during the join, ms", &self.joiner_block_ms[0]),
            ("block at joiners after it, ms", &self.joiner_block_ms[1]),
        ] {
            writeln!(formatter, "{name:36}{:9.2}{:9.2}", values.p50, values.p99)?;
        }
        let Self { bound_s, holder_copies, wire_ratio, missed_block_count, .. } = self;
        let ratio = self.verified_s.p99 / bound_s;
        write!(
            formatter,
            "p99 is {ratio:.2} times the bound of {bound_s:.1} s; holders uploaded {holder_copies:.2} \
             copies; {wire_ratio:.3} bytes on the uplinks for each byte of a chunk; joiners missed \
             {missed_block_count} blocks"
        )
    }
}
