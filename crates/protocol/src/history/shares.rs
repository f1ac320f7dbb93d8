//! Keeps the node's share in step with its stake, announces it, finds the holders of what is missing, and deletes the
//! surplus that other nodes keep. See `docs/shares.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cassowary_state::Anchor;
use cassowary_storage::{
    DiskSpace, HistoryError, HistoryReader, ShareReport, ShareUpdate, Staker, StorageError,
    get_served_epoch_count,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::{NetworkCommand, PeerId};
use cassowary_types::share::{Segment, Share, ShareRecord, is_segment_promised};
use cassowary_types::{NetworkConfig, Slot, Timestamp, ValidatorIndex};
use metrics::gauge;

use super::disk_forecast::{DiskForecast, GrowthMeter};
use super::holder_searches::SearchPlanner;
use super::holders::Holders;
use super::jobs::{JobContext, Task};
use super::outbox::Outbox;

/// The least time between two jobs, each of which visits every segment.
const MIN_JOB_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// The validators for which a node signs, also through a signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalStake {
    pub node: PeerId,
    /// `None` while they are unknown.
    pub indices: Option<Arc<[ValidatorIndex]>>,
    /// Whether a client may already know of a change that `indices` lacks.
    pub is_changing: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShareStatus {
    /// The share that the other fields describe.
    pub share: Share,
    /// What the node's stake implies. An explicit share can be lower.
    pub default_share: Share,
    /// Whether the stored share is at least that of the stake of the current `LocalStake`.
    pub is_stake_covered: bool,
    pub is_complete: bool,
    pub segment_count: u64,
    pub stored_segment_count: u64,
    pub missing_segment_count: u64,
    pub surplus_segment_count: u64,
    pub is_at_reserve: bool,
    /// The start and the end of the slots whose blocks may promise the default share.
    pub promised_slots: (Slot, Slot),
    /// `None` before the first finalized anchor, and for a disk without a size.
    pub disk: Option<DiskForecast>,
}

pub(super) struct ShareTask {
    announced_segments: Vec<Segment>,
    unretained_segments: Vec<Segment>,
}

pub(super) struct ShareOutcome {
    update: Option<ShareUpdate>,
    report: ShareReport,
    space: Option<DiskSpace>,
    coverage_version: u64,
    unpromised_segments: Vec<Segment>,
}

/// Applies `is_segment_promised` to the finalized `segment`. Returns `None` unless all its blocks can be read.
fn read_promise(reader: &HistoryReader, segment: Segment) -> Option<bool> {
    let mut graffiti = Vec::new();
    for slot in segment * SLOTS_PER_CHUNK..(segment + 1) * SLOTS_PER_CHUNK {
        match reader.get_block(slot) {
            Ok(block) => graffiti.push(block.message.body.graffiti),
            Err(HistoryError::NotFound(_)) => {}
            Err(_) => return None,
        }
    }
    Some(is_segment_promised(graffiti))
}

impl ShareTask {
    pub fn run(self, context: &JobContext) -> Result<ShareOutcome, StorageError> {
        let reader = &context.reader;
        let mut unpromised_segments = Vec::new();
        let [released_segments, promised_segments] =
            [self.announced_segments, self.unretained_segments].map(|mut segments| {
                segments.retain(|segment| {
                    let is_promised = read_promise(reader, *segment);
                    unpromised_segments.extend((is_promised == Some(false)).then_some(*segment));
                    is_promised == Some(true)
                });
                segments
            });
        let mut store = context.store.lock();
        let update = *context.share_update.lock();
        let space = update.map_or(Ok(None), |update| store.update_share(update))?;
        store.commit_invalidations()?;
        store.prune(&released_segments, &promised_segments)?;
        let coverage = reader.get_coverage();
        drop(store);
        Ok(ShareOutcome {
            update,
            report: coverage.build_share_report(),
            space,
            coverage_version: coverage.get_version(),
            unpromised_segments,
        })
    }
}

fn create_update(
    anchor: &Anchor,
    stake: Option<&LocalStake>,
    config: &NetworkConfig,
) -> ShareUpdate {
    let state = &anchor.state;
    let indices = stake.map_or(Some(&[][..]), |stake| stake.indices.as_deref());
    let own_stake = (indices.unwrap_or_default().iter().map(|index| *index as usize))
        .filter(|index| *index < state.get_validator_count())
        .map(|it| state.get_vote_weight(it))
        .sum();
    ShareUpdate {
        default_share: indices
            .map(|_| Share::from_stake(own_stake, state.compute_total_vote_weight())),
        staker: stake.map(|stake| {
            Staker::new(stake.node, indices.filter(|_| own_stake > 0).unwrap_or_default())
        }),
        first_archived_slot: config.schedule.get_first_archived_payload_slot(state.get_rules()),
        served_epoch_count: get_served_epoch_count(anchor),
    }
}

#[derive(Default)]
pub(super) struct Shares {
    stake: Option<LocalStake>,
    finalized: Option<Anchor>,
    /// From `stake` and `finalized`.
    update: Option<ShareUpdate>,
    /// The one that `report` describes.
    applied_update: Option<ShareUpdate>,
    report: ShareReport,
    /// What the stake has not promised to keep. It stays, and `report` leaves it out.
    unpromised_segments: BTreeSet<Segment>,
    advertised: ShareRecord,
    /// The version of the coverage that `report` describes. `None` makes a job due.
    coverage_version: Option<u64>,
    is_running: bool,
    /// Whether the holders or the surplus have changed since they were compared.
    is_surplus_unchecked: bool,
    next_job_at: Timestamp,
    /// Other programs fill the disk too, so a job measures it in every slot.
    next_measurement_at: Timestamp,
    planner: SearchPlanner,
    growth_meter: GrowthMeter,
    disk: Option<DiskForecast>,
    next_warning_at: Timestamp,
}

impl Shares {
    pub fn set_finalized(&mut self, anchor: Anchor, context: &JobContext) {
        self.finalized = Some(anchor);
        self.refresh_update(context);
    }

    pub fn set_stake(&mut self, stake: Option<LocalStake>, context: &JobContext) {
        self.stake = stake;
        self.refresh_update(context);
    }

    fn refresh_update(&mut self, context: &JobContext) {
        let (anchor, stake) = (self.finalized.as_ref(), self.stake.as_ref());
        self.update = anchor.map(|anchor| create_update(anchor, stake, &context.config));
        *context.share_update.lock() = self.update;
    }

    pub fn renew_surplus_searches(&mut self) {
        self.planner.renew_surplus_searches();
        self.handle_new_holder();
    }

    pub fn handle_new_holder(&mut self) {
        self.is_surplus_unchecked |= !self.report.surplus_segments.is_empty();
    }

    pub fn get_status(&self) -> ShareStatus {
        let report = &self.report;
        let default_share = self.update.and_then(|update| update.default_share);
        let promised_slots = match default_share.is_some_and(|it| it <= report.record.share) {
            true => (report.promised_slots.start, report.promised_slots.end),
            false => (0, 0),
        };
        let is_covered = |update: ShareUpdate| {
            (update.default_share).is_some_and(|share| {
                !update.staker.is_some_and(Staker::has_stake) || share <= report.record.share
            })
        };
        let is_stake_covered = self.update == self.applied_update
            && self.update.is_some_and(is_covered)
            && !self.stake.as_ref().is_some_and(|stake| stake.is_changing);
        ShareStatus {
            is_stake_covered,
            share: report.record.share,
            default_share: default_share.unwrap_or(Share::NONE),
            promised_slots,
            is_complete: is_stake_covered && report.is_complete,
            segment_count: report.segment_count,
            stored_segment_count: report.stored_segment_count,
            missing_segment_count: report.missing_segments.len() as u64,
            surplus_segment_count: report.surplus_segments.len() as u64,
            is_at_reserve: report.record.is_full,
            disk: self.disk,
        }
    }

    fn is_report_outdated(&self, reader: &HistoryReader) -> bool {
        self.update != self.applied_update
            || self.coverage_version != Some(reader.get_coverage().get_version())
    }

    pub fn get_deadline(&self, reader: &HistoryReader) -> Option<Timestamp> {
        let job_time = match self.is_surplus_unchecked || self.is_report_outdated(reader) {
            true => self.next_job_at,
            false => self.next_job_at.max(self.next_measurement_at),
        };
        (self.update.is_some() && !self.is_running)
            .then_some(job_time)
            .into_iter()
            .chain(self.planner.get_deadline(&self.report))
            .min()
    }

    pub fn poll(
        &mut self,
        reader: &HistoryReader,
        holders: &mut Holders,
        received_bytes: u64,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let Some(update) = self.update else { return };
        if !self.is_running && now >= self.next_job_at {
            let is_outdated = self.is_report_outdated(reader);
            let is_checked = std::mem::take(&mut self.is_surplus_unchecked) || is_outdated;
            // Without the node's stake, any segment can belong to its share.
            let may_delete = is_checked && update.default_share.is_some();
            let surplus_segments =
                self.report.surplus_segments.iter().copied().take_while(|_| may_delete);
            let announced_segments = Vec::from_iter(
                surplus_segments.filter(|it| holders.confirm_copies(*it, outbox, now)),
            );
            // Missing blocks will show the promise.
            let unretained_segments = (self.report.unretained_segments.iter().copied())
                .filter(|segment| self.report.missing_segments.binary_search(segment).is_err());
            let unretained_segments =
                Vec::from_iter(unretained_segments.take_while(|_| may_delete));
            let has_candidates = !announced_segments.is_empty() || !unretained_segments.is_empty();
            if is_outdated || has_candidates || now >= self.next_measurement_at {
                (self.is_running, self.next_job_at) = (true, now + MIN_JOB_INTERVAL);
                outbox.start_job(Task::UpdateShare(ShareTask {
                    announced_segments,
                    unretained_segments,
                }));
            }
        }
        if std::mem::replace(&mut self.advertised, self.report.record) != self.report.record {
            outbox.send_command(NetworkCommand::AdvertiseShare(self.advertised));
        }
        for segment in self.planner.select_segments(&self.report, holders, received_bytes, now) {
            outbox.send_command(NetworkCommand::FindHolders { slot: segment * SLOTS_PER_CHUNK });
        }
    }

    pub fn handle_outcome(
        &mut self,
        outcome: ShareOutcome,
        received_bytes: u64,
        config: &NetworkConfig,
        now: Timestamp,
    ) {
        let previous = std::mem::replace(&mut self.report, outcome.report);
        self.unpromised_segments.extend(outcome.unpromised_segments);
        for segments in [&mut self.report.surplus_segments, &mut self.report.unretained_segments] {
            segments.retain(|segment| !self.unpromised_segments.contains(segment));
        }
        (self.is_running, self.coverage_version) = (false, Some(outcome.coverage_version));
        (self.applied_update, self.next_measurement_at) =
            (outcome.update, now + config.get_slot_duration());
        self.is_surplus_unchecked |= self.report.surplus_segments != previous.surplus_segments
            || self.report.unretained_segments != previous.unretained_segments;
        let record_space = |space| {
            self.growth_meter.record_space(space, received_bytes, config.get_slot_duration(), now)
        };
        self.disk = outcome.space.map(record_space);
        if self.report.is_complete && !previous.missing_segments.is_empty() {
            tracing::info!(share = %self.report.record.share, "the history share is complete");
        }
        if self.report.record.is_full != previous.record.is_full {
            self.next_warning_at = now;
        }
        self.log_warnings(now);
        self.record_metrics();
    }

    fn log_warnings(&mut self, now: Timestamp) {
        let (status, share) = (self.get_status(), self.report.record.share);
        let Some(disk) = status.disk.filter(|_| now >= self.next_warning_at) else { return };
        let (available_bytes, reserve_bytes) =
            (disk.space.available_bytes, disk.space.get_reserve_bytes());
        if status.is_at_reserve {
            tracing::error!(
                available_bytes,
                reserve_bytes,
                "the disk is at its reserve, so the node downloads no history, and keeps only those new segments that too few others keep; it \
                 resumes once twice the reserve is free"
            );
        } else if disk.is_urgent {
            let days = format_args!("{:.1}", disk.get_remaining_days());
            tracing::warn!(%days, available_bytes, disk.bytes_per_day, "the disk reaches its reserve within a week; add space");
        } else if share < status.default_share && status.default_share > Share::MIN_DEFAULT {
            tracing::warn!(
                "--history-share is {share}, but the network relies on {} from a node with this stake; `auto` restores that",
                status.default_share
            );
        } else {
            return;
        }
        self.next_warning_at = now + WARNING_INTERVAL;
    }

    fn record_metrics(&self) {
        let status = self.get_status();
        gauge!("cassowary_history_share").set(self.report.record.share.get_fraction());
        gauge!("cassowary_history_default_share").set(status.default_share.get_fraction());
        gauge!("cassowary_history_missing_segments").set(status.missing_segment_count as f64);
        gauge!("cassowary_history_surplus_segments").set(status.surplus_segment_count as f64);
        gauge!("cassowary_disk_at_reserve").set(u8::from(status.is_at_reserve));
        if let Some(disk) = status.disk {
            gauge!("cassowary_disk_available_bytes").set(disk.space.available_bytes as f64);
            gauge!("cassowary_disk_filling").set(u8::from(disk.is_urgent));
            gauge!("cassowary_disk_remaining_days").set(disk.get_remaining_days());
        }
    }
}
