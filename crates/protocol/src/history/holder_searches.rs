//! Decides for which segments a node searches holders: those that it lacks, and those that it could delete.

use std::time::Duration;

use cassowary_storage::ShareReport;
use cassowary_types::Timestamp;
use cassowary_types::share::Segment;

use super::holders::Holders;

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval grows up to this while nothing arrives.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(16);
/// Without a response for this time, the connected holders count as withholding.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// One of this many rounds searches regardless of announcements, so holders that trickle cannot keep a node to themselves.
const HEDGE_INTERVAL_ROUNDS: u64 = 4;
/// The node searches until peers announce this many of its missing segments.
const PARALLEL_SEGMENT_COUNT: usize = 4;
const SURPLUS_SEARCHES_PER_EPOCH: usize = 4;

#[derive(Default)]
pub struct SearchPlanner {
    next_round_at: Timestamp,
    round_count: u64,
    received_bytes: u64,
    received_at: Timestamp,
    /// The last missing and the last surplus segment that were searched. Both rotate, so a lost one blocks no other.
    cursors: [Option<Segment>; 2],
    surplus_search_budget: usize,
}

/// Returns up to `count` of the ascending `segments` that follow `cursor`, and advances it.
fn take_next_segments(
    mut segments: Vec<Segment>,
    count: usize,
    cursor: &mut Option<Segment>,
) -> Vec<Segment> {
    let first_index = segments.partition_point(|segment| Some(*segment) <= *cursor);
    segments.rotate_left(first_index);
    segments.truncate(count);
    *cursor = segments.last().copied().or(*cursor);
    segments
}

impl SearchPlanner {
    /// Call it once an epoch.
    pub fn renew_surplus_searches(&mut self) {
        self.surplus_search_budget = SURPLUS_SEARCHES_PER_EPOCH;
    }

    /// Returns the segments to search for now. `received_bytes` is the total that backfill has downloaded.
    pub fn select_segments(
        &mut self,
        report: &ShareReport,
        holders: &Holders,
        received_bytes: u64,
        now: Timestamp,
    ) -> Vec<Segment> {
        if std::mem::replace(&mut self.received_bytes, received_bytes) != received_bytes
            || report.missing_segments.is_empty()
        {
            self.received_at = now;
            self.next_round_at = self.next_round_at.min(now + SEARCH_INTERVAL);
        }
        if self.get_deadline(report).is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let silence = now.saturating_sub(self.received_at);
        self.next_round_at = now + (silence / 8).clamp(SEARCH_INTERVAL, MAX_SEARCH_INTERVAL);
        self.round_count += 1;
        let (mut segments, mut count) = (report.missing_segments.clone(), PARALLEL_SEGMENT_COUNT);
        if silence < STALL_TIMEOUT {
            segments.clone_from(&report.old_missing_segments);
            let announced_count =
                segments.iter().filter(|it| holders.is_announced(**it)).take(count).count();
            count -= announced_count;
            match self.round_count.is_multiple_of(HEDGE_INTERVAL_ROUNDS) {
                true => count = count.max(1),
                false => segments.retain(|segment| count > 0 && !holders.is_announced(*segment)),
            }
        }
        let mut selected = take_next_segments(segments, count, &mut self.cursors[0]);
        if let Some(budget) = self
            .surplus_search_budget
            .checked_sub(1)
            .filter(|_| !report.surplus_segments.is_empty())
        {
            self.surplus_search_budget = budget;
            selected.extend(take_next_segments(
                report.surplus_segments.clone(),
                1,
                &mut self.cursors[1],
            ));
        }
        selected
    }

    pub fn get_deadline(&self, report: &ShareReport) -> Option<Timestamp> {
        let has_surplus_search =
            self.surplus_search_budget > 0 && !report.surplus_segments.is_empty();
        let has_search = has_surplus_search || !report.missing_segments.is_empty();
        (has_search && report.are_records_complete).then_some(self.next_round_at)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;
    use cassowary_types::p2p::PeerId;
    use cassowary_types::share::{Share, ShareRecord};

    use super::*;

    /// Returns the searches of one round a second, beside a peer that announces the first `announced_count` segments.
    fn list_searches(
        announced_count: u32,
        is_receiving: bool,
        round_count: u64,
    ) -> Vec<Vec<Segment>> {
        let record =
            ShareRecord { share: Share::ALL, end_segment: announced_count, ..Default::default() };
        let missing_segments = Vec::from_iter(0..6);
        let report = ShareReport {
            record,
            are_records_complete: true,
            old_missing_segments: missing_segments.clone(),
            missing_segments,
            ..Default::default()
        };
        let (mut planner, mut holders) = (SearchPlanner::default(), Holders::default());
        holders.set_record(PeerId(Root::ZERO), record, true);
        let run_round = |round| {
            planner.select_segments(
                &report,
                &holders,
                round * u64::from(is_receiving),
                Duration::from_secs(round),
            )
        };
        (0..round_count).map(run_round).collect()
    }

    #[test]
    fn searches_rotate_through_the_segments_that_no_peer_announces() {
        assert_eq!(list_searches(1, true, 2), [[1, 2, 3], [4, 5, 1]]);
    }

    #[test]
    fn holder_that_withholds_or_trickles_does_not_end_the_search() {
        assert_eq!(list_searches(6, false, 4), [&[][..], &[], &[], &[0, 1, 2, 3]]);
        assert_eq!(list_searches(6, true, 8).concat(), [0, 1]);
    }
}
