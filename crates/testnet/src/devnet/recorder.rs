//! An outside client of each honest node, which records what the node reports.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError, Event};
use cassowary_api::schema::{EventTopic, Status};
use cassowary_types::{Head, PayloadStatus, Root, Slot, Timestamp, read_system_time};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::Value;
use tokio::sync::mpsc;

use super::plan::Plan;
use super::scenario::{Role, Scenario};
use crate::checker::proof::summarize_answer;
use crate::checker::record::{
    BlockSummary, HistoryProbe, Observation, Record, StatusSample, shorten_root,
};

/// The longest poll interval while a node joins, which is the resolution of the join figures.
const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// A status whose request took longer cannot be ordered against the node's events.
const MAX_STATUS_LATENCY: Duration = Duration::from_secs(2);
/// The share of a poll interval after which the poll happens, away from the slot's first events.
const POLL_PHASE: f64 = 0.95;
/// Ends the requests for an orphaned block that no node has any longer.
const MAX_BLOCK_REQUEST_COUNT: u32 = 256;
const PRUNED_PAYLOADS_METRIC: &str = "cassowary_history_pruned_segments_total{kind=\"payloads\"}";
const RECEIVED_BYTES_METRIC: &str = "cassowary_network_received_bytes_total";

type Ranges = Vec<(Slot, Slot)>;

/// Sends the observations of one process to the record file.
#[derive(Clone)]
pub struct RecordSink {
    pub process: usize,
    pub sender: mpsc::Sender<Record>,
}

impl RecordSink {
    pub async fn record(&self, observation: Observation) {
        self.record_at(read_system_time().as_micros() as u64, observation).await;
    }

    pub async fn record_at(&self, time_us: u64, observation: Observation) {
        // The receiver closes only after the run.
        _ = self.sender.send(Record { process: self.process, time_us, observation }).await;
    }
}

/// What any recorder of this host has recorded, so that the others do not repeat it.
#[derive(Default)]
pub struct HostKnowledge {
    first_block_times_us: HashMap<Root, u64>,
    summarized_roots: HashSet<Root>,
    /// The blocks to request again. A later walk stops before them, at a summarized descendant.
    missing_roots: Vec<Root>,
    failure_counts: HashMap<Root, u32>,
    node_indices: Option<HashMap<String, usize>>,
}

impl HostKnowledge {
    fn record_failure(&mut self, root: Root) {
        self.summarized_roots.remove(&root);
        let failure_count = self.failure_counts.entry(root).or_default();
        *failure_count += 1;
        if *failure_count < MAX_BLOCK_REQUEST_COUNT {
            self.missing_roots.push(root);
        }
    }
}

pub struct Recorder {
    pub plan: Arc<Plan>,
    pub client: ApiClient,
    pub sink: RecordSink,
    pub start_time: Timestamp,
    pub knowledge: Arc<Mutex<HostKnowledge>>,
    /// Holds the node's last verified ranges, for a launcher that resumes.
    pub ranges_file: PathBuf,
}

/// Returns the code of the answer, or `None` if the node was unreachable or busy.
pub fn get_http_status<T>(result: &Result<T, ClientError>) -> Option<u16> {
    match result {
        Ok(_) | Err(ClientError::Malformed(_)) => Some(200),
        Err(ClientError::Status { code: 503, message }) if message.contains("busy") => None,
        Err(ClientError::Status { code, .. }) => Some(*code),
        Err(_) => None,
    }
}

/// Returns the first of `previous` that no range of `current` contains. Both are sorted.
fn find_lost_range(previous: &Ranges, current: &Ranges) -> Option<(Slot, Slot)> {
    previous.iter().copied().find(|(first, last)| {
        let index = current.partition_point(|range| range.1 < *first);
        current.get(index).is_none_or(|range| range.0 > *first || range.1 < *last)
    })
}

/// Returns the process index of each honest node by its peer id.
fn index_nodes(plan: &Plan) -> HashMap<String, usize> {
    let nodes = plan.processes.iter().filter(|process| process.is_honest_node());
    nodes.map(|node| (plan.derive_peer_id(node).to_string(), node.index)).collect()
}

fn convert_status(status: &Status) -> StatusSample {
    StatusSample {
        digest_tag: status.view_digest.map(shorten_root),
        head: status.head,
        finalized: status.finalized,
        is_history_complete: status.history.complete,
        verified_slot_count: status.history.verified_slot_count,
        latency_ms: 0,
    }
}

/// Returns what a node with `status` is waiting for. A complete share is briefly incomplete at each finalization.
fn get_stage_name(status: &Status, previous_name: &str) -> String {
    match (status.head, &status.readiness.wait_reason) {
        (None, Some(reason)) => reason.clone(),
        (None, None) => status.readiness.state.to_string(),
        _ if !status.history.complete => "backfill".into(),
        _ if !status.history.share_complete && previous_name != "complete" => "share".into(),
        _ => "complete".into(),
    }
}

/// Returns the first time after `now` at which all recorders poll, and the index of that poll.
pub fn get_next_poll(
    scenario: &Scenario,
    start_time: Timestamp,
    now: Timestamp,
) -> (Timestamp, i64) {
    let interval_s =
        (scenario.get_slot_duration() / scenario.recording.polls_per_slot).as_secs_f64();
    let elapsed_s = now.as_secs_f64() - start_time.as_secs_f64();
    let index = (elapsed_s / interval_s - POLL_PHASE).floor() + 1.0;
    let delay_s = ((index + POLL_PHASE) * interval_s - elapsed_s).max(0.0);
    (now + Duration::from_secs_f64(delay_s), index as i64)
}

impl Recorder {
    /// Records until the future is dropped, across restarts of the node.
    pub async fn run(self) {
        let new_roots = Mutex::default();
        let follow_events = async {
            loop {
                // A node ends the stream when it stops being current, which can be brief.
                if self.record_events(&new_roots).await.is_err() {
                    tokio::time::sleep(RECONNECT_INTERVAL).await;
                }
            }
        };
        tokio::join!(follow_events, self.poll_status(&new_roots));
    }

    async fn record_events(&self, new_roots: &Mutex<BTreeSet<Root>>) -> Result<(), ClientError> {
        let topics = [EventTopic::HeadV2, EventTopic::Block, EventTopic::ExecutionPayload];
        let mut stream = self.client.subscribe(&topics).await?;
        while let Some(event) = stream.read_event().await? {
            match event {
                Event::Block(event) => {
                    let (root, time_us) = (event.block, event.unix_time_us);
                    let is_first = {
                        let times_us = &mut self.knowledge.lock().first_block_times_us;
                        let first_time_us = times_us.entry(root).or_insert(time_us);
                        *first_time_us = time_us.min(*first_time_us);
                        *first_time_us == time_us
                    };
                    if is_first {
                        new_roots.lock().insert(root);
                        let observation = Observation::Block { root, slot: event.slot };
                        self.sink.record_at(time_us, observation).await;
                    }
                }
                Event::Payload(event) => {
                    let observation = Observation::Payload(event.block_root);
                    self.sink.record_at(event.unix_time_us, observation).await;
                }
                Event::Head(event) => {
                    let (root, slot) = (event.block, event.slot);
                    let head = Head { root, slot, payload_status: event.payload_status };
                    self.sink.record_at(event.unix_time_us, Observation::Head(head)).await;
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn poll_status(&self, new_roots: &Mutex<BTreeSet<Root>>) {
        let scenario = &self.plan.scenario;
        let mut random =
            Xoshiro256PlusPlus::seed_from_u64(scenario.seed.wrapping_add(self.sink.process as u64));
        let stored_ranges = std::fs::read(&self.ranges_file).unwrap_or_default();
        let mut ranges: Ranges = serde_json::from_slice(&stored_ranges).unwrap_or_default();
        let mut previous: Option<StatusSample> = None;
        let (mut banned_peers, mut stage_name) = (HashSet::new(), String::new());
        let mut awaits_share = self.plan.processes[self.sink.process].role == Role::Joiner;
        let get_stage = |status: &StatusSample| (status.head.is_some(), status.is_history_complete);
        loop {
            // All recorders poll at the same instants, so that their digests can be compared.
            let now = read_system_time();
            let (poll_time, poll_index) = get_next_poll(scenario, self.start_time, now);
            let previous_stage = previous.as_ref().map(get_stage);
            let is_regular = (previous_stage == Some((true, true)) && !awaits_share)
                || now < self.start_time
                || poll_time < now + JOIN_POLL_INTERVAL;
            tokio::time::sleep(if is_regular { poll_time - now } else { JOIN_POLL_INTERVAL }).await;

            let request_time = read_system_time();
            let result = self.client.get_status().await;
            let response_time = read_system_time();
            let Ok(status) = result else {
                if previous.take().is_some() {
                    self.sink.record(Observation::Unreachable).await;
                }
                continue;
            };
            let sample = convert_status(&status);
            let name = get_stage_name(&status, &stage_name);
            self.record_stage(response_time, &mut stage_name, name).await;
            if awaits_share && status.history.share_complete {
                awaits_share = false;
                self.record_download(|byte_count| Observation::ShareStored { byte_count }).await;
            }
            self.record_ranges(response_time, &mut ranges, status.history.verified_ranges).await;
            if previous_stage != Some(get_stage(&sample)) {
                self.record_status(response_time, sample).await;
                if sample.is_history_complete
                    && previous.is_none_or(|last| !last.is_history_complete)
                {
                    self.record_download(|byte_count| Observation::Downloaded { byte_count }).await;
                }
            } else if !is_regular || response_time > request_time + MAX_STATUS_LATENCY {
                continue;
            } else if previous != Some(sample) {
                // An event that is newer than the sample is also later than the request.
                let latency_us = response_time.saturating_sub(request_time).as_micros();
                let latency_ms = latency_us.div_ceil(1000) as u32;
                self.record_status(request_time, StatusSample { latency_ms, ..sample }).await;
            }
            previous = Some(sample);

            let is_due = |interval_slots: u64| {
                let poll_count = interval_slots * u64::from(scenario.recording.polls_per_slot);
                is_regular
                    && (poll_index + self.sink.process as i64).rem_euclid(poll_count as i64) == 0
            };
            if is_due(scenario.recording.probe_interval_slots) {
                self.probe_payload(sample.head).await;
                self.probe_history(&ranges, &mut random).await;
            }
            let mut roots = std::mem::take(&mut *new_roots.lock());
            roots.extend(sample.head.map(|head| head.root));
            if sample.head.is_some() {
                roots.extend(self.knowledge.lock().missing_roots.drain(..));
            }
            for root in roots {
                self.record_blocks(root).await;
            }
            if is_due(scenario.recording.usage_interval_slots) {
                self.record_peers(&mut banned_peers).await;
                self.record_traffic().await;
                self.record_invalid_seals().await;
                if status.history.disk.is_some_and(|disk| disk.at_reserve)
                    && let Some(segment_count) = self.read_counter(PRUNED_PAYLOADS_METRIC).await
                {
                    self.sink.record(Observation::PrunedAtReserve { segment_count }).await;
                }
            }
        }
    }

    async fn record_status(&self, time: Timestamp, sample: StatusSample) {
        self.sink.record_at(time.as_micros() as u64, Observation::Status(sample.into())).await;
    }

    async fn record_stage(&self, time: Timestamp, previous_name: &mut String, name: String) {
        if std::mem::replace(previous_name, name.clone()) != name
            && self.plan.scenario.recording.times
            && time >= self.start_time
        {
            let received_bytes = self.read_counter(RECEIVED_BYTES_METRIC).await.unwrap_or(0);
            let observation = Observation::Stage { name, received_bytes };
            self.sink.record_at(time.as_micros() as u64, observation).await;
        }
    }

    /// A joiner has thousands of ranges, so the record has only those that it loses. A loss has the
    /// `time` of its status, or the checker would take it for that of a later one.
    async fn record_ranges(&self, time: Timestamp, ranges: &mut Ranges, current: Ranges) {
        if *ranges == current {
            return;
        }
        if let Some((first_slot, last_slot)) = find_lost_range(ranges, &current) {
            let observation = Observation::RangeLost { first_slot, last_slot };
            self.sink.record_at(time.as_micros() as u64, observation).await;
        }
        *ranges = current;
        if let Err(error) = super::layout::write_json(&self.ranges_file, ranges) {
            tracing::warn!(%error, "cannot store the verified ranges");
        }
    }

    async fn probe_payload(&self, head: Option<Head>) {
        if let Some(Head { root, payload_status: PayloadStatus::Full, .. }) = head {
            let result = self.client.get_envelope(BlockId::Root(root)).await;
            if let Some(http_status) = get_http_status(&result) {
                let lacks_payload = matches!(&result, Err(ClientError::Status { message, .. }) if message.contains("the payload of slot"));
                self.sink
                    .record(Observation::PayloadProbe { root, http_status, lacks_payload })
                    .await;
            }
        }
    }

    /// Records the blocks from `root` back to a known block or the generated history.
    async fn record_blocks(&self, mut root: Root) {
        while self.knowledge.lock().summarized_roots.insert(root) {
            let Ok(block) = self.client.get_block(BlockId::Root(root)).await else {
                self.knowledge.lock().record_failure(root);
                return;
            };
            let summary = BlockSummary::new(&block.message);
            root = summary.parent_root;
            self.sink.record(Observation::BlockSummary(summary.into())).await;
            if block.message.slot < self.plan.scenario.history_slots.max(1) {
                return;
            }
        }
    }

    async fn probe_history(&self, ranges: &Ranges, random: &mut Xoshiro256PlusPlus) {
        let history_slots = self.plan.scenario.history_slots;
        if history_slots == 0
            || !self.plan.get_class(&self.plan.processes[self.sink.process]).has_history
        {
            return;
        }
        // Half of the requests go to a verified range, which early in a backfill is a small part.
        let (first, last) = match ranges.len() {
            count @ 1.. if random.random() => ranges[random.random_range(0..count)],
            _ => (0, history_slots - 1),
        };
        let slot = random.random_range(first..=last.max(first));
        let result = self.client.get_history_record(slot, None).await;
        let Some(http_status) = get_http_status(&result) else { return };
        let probe = HistoryProbe {
            slot,
            was_reported_verified: ranges
                .iter()
                .any(|(first, last)| (*first..=*last).contains(&slot)),
            http_status,
            answer: result.ok().map(|record| summarize_answer(slot, &record)),
        };
        self.sink.record(Observation::HistoryProbe(probe.into())).await;
    }

    async fn read_counter(&self, name: &str) -> Option<u64> {
        let metrics = self.client.get_bytes("/metrics").await.ok()?;
        let metrics = String::from_utf8_lossy(&metrics);
        metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    async fn record_download(&self, create_observation: fn(u64) -> Observation) {
        if self.plan.processes[self.sink.process].role == Role::Joiner
            && let Some(byte_count) =
                self.read_counter("cassowary_history_downloaded_bytes_total").await
        {
            self.sink.record(create_observation(byte_count)).await;
        }
    }

    async fn record_traffic(&self) {
        if self.plan.scenario.recording.traffic
            && let Some(byte_count) = self.read_counter(RECEIVED_BYTES_METRIC).await
        {
            self.sink.record(Observation::Traffic { byte_count }).await;
        }
    }

    async fn record_invalid_seals(&self) {
        if self.plan.scenario.classes.iter().any(|class| !class.builder_behaviours.is_empty())
            && let Some(count) =
                self.read_counter("cassowary_seals_total{outcome=\"invalid\"}").await
        {
            self.sink.record(Observation::InvalidSeals { count }).await;
        }
    }

    async fn record_peers(&self, banned_peers: &mut HashSet<String>) {
        let peers = self.client.get_data::<Value>("/cassowary/v1/peers").await.unwrap_or_default();
        if let Some(connected) = peers["peers"].as_array() {
            let observation = {
                let mut knowledge = self.knowledge.lock();
                let node_indices =
                    knowledge.node_indices.get_or_insert_with(|| index_nodes(&self.plan));
                let indices =
                    connected.iter().filter_map(|peer| node_indices.get(peer["peer_id"].as_str()?));
                Observation::Peers(indices.copied().collect())
            };
            self.sink.record(observation).await;
        }
        for ban in peers["bans"].as_array().into_iter().flatten() {
            let [peer_id, reason] =
                ["peer_id", "reason"].map(|key| ban[key].as_str().unwrap_or_default().to_owned());
            if banned_peers.insert(peer_id.clone()) {
                self.sink.record(Observation::Ban { peer_id, reason }).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_lost_unless_one_range_still_contains_it() {
        let previous = vec![(0, 9), (20, 29)];
        assert_eq!(find_lost_range(&previous, &vec![(0, 40)]), None);
        assert_eq!(find_lost_range(&previous, &vec![(0, 9), (20, 24), (26, 29)]), Some((20, 29)));
        assert_eq!(find_lost_range(&previous, &vec![(1, 40)]), Some((0, 9)));
        assert_eq!(find_lost_range(&previous, &vec![]), Some((0, 9)));
    }
}
