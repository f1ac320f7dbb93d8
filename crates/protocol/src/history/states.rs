//! Decides which checkpoint states this node serves, and bounds the work of rebuilding them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cassowary_history::checkpoint::{CheckpointCache, SPAN_EPOCHS};
use cassowary_history::messages::{CheckpointStatus, CheckpointStatusRequest};
use cassowary_state::{Anchor, Registry};
use cassowary_storage::{
    MAX_REPLAY_EPOCHS, RECENT_CHECKPOINT_EPOCHS, SnapshotStore, get_first_served_epoch,
};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::p2p::Refusal;
use cassowary_types::{Checkpoint, Epoch, Root, Timestamp, get_start_slot};

use super::jobs::Task;
use super::outbox::Outbox;
use super::replay::{ReplayBase, ReplayResult};

/// The pause after a replay, as a multiple of its duration. The few recent bases have none, since a mass join
/// needs several at once.
const REPLAY_PAUSE_FACTOR: u32 = 1;
/// The pause before a failed replay is repeated. Its blocks may be backfilled meanwhile.
const REPLAY_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A checkpoint leaves the replay queue if no peer has repeated its request in this time.
const REPLAY_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

struct QueuedReplay {
    checkpoint: Checkpoint,
    /// `None` if no snapshot is near enough.
    base_epoch: Option<Epoch>,
    request_time: Timestamp,
}

pub(super) struct ServedStates {
    snapshots: SnapshotStore,
    finalized: Option<Anchor>,
    /// See `FinalityRate`.
    pub is_syncing: bool,
    cache: CheckpointCache,
    /// Replays sweep through these epochs in ascending order, so each continues from the state of the last.
    queue: BTreeMap<Epoch, QueuedReplay>,
    last_replay_epoch: Epoch,
    /// The checkpoint of the one running replay, and its start.
    replay: Option<(Checkpoint, Timestamp)>,
    next_replay_time: Timestamp,
    /// The served epochs whose last replay failed, and when it may be repeated.
    retry_times: BTreeMap<Epoch, Timestamp>,
    /// The roots of the served epochs before `block_roots` for which a peer has named another.
    old_roots: BTreeMap<Epoch, Root>,
}

impl ServedStates {
    pub fn new(snapshots: SnapshotStore) -> Self {
        let (finalized, cache, queue, replay, next_replay_time, retry_times, old_roots) =
            Default::default();
        Self {
            snapshots,
            finalized,
            is_syncing: false,
            cache,
            queue,
            last_replay_epoch: 0,
            replay,
            next_replay_time,
            retry_times,
            old_roots,
        }
    }

    pub fn set_finalized(&mut self, anchor: Anchor) {
        let first_epoch = get_first_served_epoch(&anchor);
        self.old_roots.retain(|epoch, _| *epoch >= first_epoch);
        self.retry_times.retain(|epoch, _| *epoch >= first_epoch);
        self.finalized = Some(anchor);
    }

    pub fn get_registry(&self) -> Option<&Arc<Registry>> {
        Some(self.finalized.as_ref()?.state.get_registry())
    }

    /// Returns the anchor of `checkpoint` if it is in memory.
    pub fn get_anchor(&mut self, checkpoint: Checkpoint, now: Timestamp) -> Option<Anchor> {
        if let Some(anchor) = self.cache.get_anchor(checkpoint, now) {
            return Some(anchor.clone());
        }
        // The cache keeps it for the download if finality advances meanwhile.
        let anchor = self.finalized.clone().filter(|anchor| anchor.checkpoint == checkpoint)?;
        self.cache.insert(anchor.clone(), now);
        Some(anchor)
    }

    pub fn get_status(
        &mut self,
        request: CheckpointStatusRequest,
        now: Timestamp,
    ) -> Result<CheckpointStatus, Refusal> {
        let checkpoint = request.checkpoint;
        let is_finalized = self.finalized.as_ref().is_some_and(|it| it.checkpoint == checkpoint);
        if is_finalized || self.cache.contains_checkpoint(checkpoint) {
            return Ok(CheckpointStatus::Ready);
        }
        let finalized = self.finalized.as_ref().ok_or(Refusal::Unavailable)?;
        if checkpoint.epoch < get_first_served_epoch(finalized) {
            return Err(Refusal::Expired);
        }
        let slot = get_start_slot(checkpoint.epoch);
        let root = match slot.saturating_add(SLOTS_PER_PERIOD) < finalized.state.get_slot() {
            true => *self.old_roots.get(&checkpoint.epoch).unwrap_or(&checkpoint.root),
            false if checkpoint.epoch > finalized.checkpoint.epoch => {
                return Err(Refusal::Unavailable);
            }
            false => finalized.state.get_block_root(slot).ok_or(Refusal::Unavailable)?,
        };
        if root != checkpoint.root {
            return Err(Refusal::InvalidRequest);
        }
        if self.is_syncing {
            return Err(Refusal::Unavailable);
        }
        let base_epoch = (self.snapshots.find_base_epoch(checkpoint.epoch))
            .filter(|base_epoch| checkpoint.epoch - base_epoch <= MAX_REPLAY_EPOCHS);
        let is_running = self.replay.is_some_and(|(running, _)| running == checkpoint);
        // A peer falls back to other means only after steady refusals, so only a first, short replay
        // is announced.
        let retry_time = self.retry_times.get(&checkpoint.epoch).copied();
        if retry_time.map_or(request.start_replay, |time| time <= now) && !is_running {
            let replay = QueuedReplay { checkpoint, base_epoch, request_time: now };
            self.queue.insert(checkpoint.epoch, replay);
        }
        let is_announced = base_epoch.is_some() && retry_time.is_none();
        is_announced.then_some(CheckpointStatus::NeedsReplay).ok_or(Refusal::Unavailable)
    }

    /// Like `get_status`, for the base of a span, whose root the peer may not know yet.
    pub fn get_base_status(
        &mut self,
        mut request: CheckpointStatusRequest,
        now: Timestamp,
    ) -> Option<CheckpointStatus> {
        if request.checkpoint.root == Root::ZERO {
            let slot = get_start_slot(request.checkpoint.epoch);
            request.checkpoint.root = self.finalized.as_ref()?.state.get_block_root(slot)?;
        }
        self.get_status(request, now).ok()
    }

    fn is_recent_base(&self, epoch: Epoch) -> bool {
        let finalized_epoch = self.finalized.as_ref().map_or(0, |it| it.checkpoint.epoch);
        epoch.is_multiple_of(SPAN_EPOCHS) && epoch + RECENT_CHECKPOINT_EPOCHS > finalized_epoch
    }

    /// Returns the queued epoch to replay next. A base precedes the others, since all joiners of a span share it.
    fn select_queued_epoch(&self) -> Option<Epoch> {
        let get_rank =
            |epoch: &Epoch| (!epoch.is_multiple_of(SPAN_EPOCHS), *epoch <= self.last_replay_epoch);
        self.queue.keys().copied().min_by_key(get_rank)
    }

    /// Starts the next queued replay if the limits allow it, and drops idle states. The repeated
    /// requests of the waiting peers take the role of a timer for the queue.
    pub fn poll(&mut self, outbox: &mut Outbox, now: Timestamp) {
        self.queue.retain(|_, queued| now < queued.request_time + REPLAY_REQUEST_TIMEOUT);
        let is_idle = self.replay.is_none() && self.next_replay_time <= now;
        if let Some(finalized) = self.finalized.as_ref().filter(|_| is_idle)
            && self.cache.has_capacity(now)
            && let Some(epoch) = self.select_queued_epoch()
            && let Some(QueuedReplay { checkpoint, base_epoch, .. }) = self.queue.remove(&epoch)
        {
            (self.replay, self.last_replay_epoch) = (Some((checkpoint, now)), epoch);
            metrics::counter!("cassowary_history_state_replays_total").increment(1);
            let registry = finalized.state.get_registry().clone();
            let base =
                base_epoch.map(|epoch| match self.cache.find_base(epoch..checkpoint.epoch) {
                    Some(anchor) => ReplayBase::Cached(anchor.clone()),
                    None => ReplayBase::Snapshot { epoch, registry },
                });
            outbox.start_job(match base {
                Some(base) => Task::Replay { checkpoint, base },
                None => {
                    Task::AdvanceSnapshot { epoch: checkpoint.epoch, finalized: finalized.clone() }
                }
            });
        }
        self.cache.remove_idle(now);
        metrics::gauge!("cassowary_history_cached_state_bytes")
            .set(self.cache.count_bytes() as f64);
    }

    pub fn handle_replayed(&mut self, result: ReplayResult, now: Timestamp) {
        let Some((checkpoint, start_time)) = self.replay.take() else { return };
        tracing::debug!(%checkpoint, duration = ?now.saturating_sub(start_time), "replayed a state");
        if !self.is_recent_base(checkpoint.epoch) {
            self.next_replay_time = now + now.saturating_sub(start_time) * REPLAY_PAUSE_FACTOR;
        }
        self.retry_times.remove(&checkpoint.epoch);
        match result {
            ReplayResult::Finished(anchor) => self.cache.insert(anchor, now),
            ReplayResult::SnapshotAdvanced => {}
            ReplayResult::OtherRoot(root) => _ = self.old_roots.insert(checkpoint.epoch, root),
            ReplayResult::Failed => {
                self.retry_times.insert(checkpoint.epoch, now + REPLAY_RETRY_INTERVAL);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.cache.get_deadline()
    }
}
