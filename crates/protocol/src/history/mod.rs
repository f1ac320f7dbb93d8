//! The history service: checkpoint download, backfill, archiving and serving. See
//! `docs/backfill.md`.
//!
//! Events and the time go in; network commands and jobs come out. A `Job` holds all disk access and
//! the verification of history. The caller runs it wherever it likes and returns its result.

mod assemblies;
mod backfill;
mod checkpoints;
mod coverage;
mod disk_forecast;
mod fetcher;
mod finality_rate;
mod header_lookup;
mod holder_searches;
mod holders;
mod jobs;
mod link;
mod older_states;
mod outbox;
mod progress;
mod reads;
mod replay;
mod root_queue;
mod scrubber;
mod server;
mod shares;
mod spans;
mod states;
mod transfer;
mod write_batch;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::HistoryAnchor;
use cassowary_history::VerifyError;
pub use cassowary_history::backfill::{DownloadOptions, DownloadOrder};
pub use cassowary_history::checkpoint::CheckpointError;
use cassowary_history::checkpoint::{CheckpointDownload, Span};
use cassowary_history::download::{Failure, MAX_PIECE_RESPONSE_BYTES};
use cassowary_state::{Anchor, MAX_MANIFEST_BYTES, MAX_PIECE_BYTES, Registry};
use cassowary_storage::StorageError;
use cassowary_types::constants::{MAX_BLOCK_BYTES, SLOTS_PER_EPOCH};
use cassowary_types::p2p::{NetworkEvent, PeerId, Refusal, RequestError, RequestId};
use cassowary_types::{Checkpoint, Slot, Timestamp};
pub use root_queue::RootRequest;

pub use self::assemblies::FetchTarget;
use self::assemblies::VerifiedPiece;
use self::backfill::Backfill;
pub use self::coverage::build_announcement;
pub use self::disk_forecast::DiskForecast;
pub use self::fetcher::{Fetched, Fetcher};
use self::finality_rate::FinalityRate;
use self::header_lookup::HeaderLookups;
pub use self::holder_searches::SearchPlanner;
pub use self::holders::{Holders, MIN_ANNOUNCED_COPIES};
pub use self::jobs::{HistoryStores, Job, JobContext, JobResult};
use self::jobs::{Outcome, Task};
pub use self::link::LINK_WAIT_DESCRIPTION;
use self::link::LinkDownload;
use self::older_states::{MissingSnapshot, SnapshotPlanner};
pub use self::outbox::Output;
use self::outbox::{Outbox, Purpose};
pub use self::progress::HistoryProgress;
use self::reads::Reads;
pub use self::reads::{ReadData, ReadId, ReadItem, ReadKind, ReadOutcome, limits as read_limits};
use self::replay::ReplayBase;
use self::scrubber::Scrubber;
use self::server::Server;
use self::shares::Shares;
pub use self::shares::{LocalStake, ShareStatus};
use self::transfer::PieceRequest;

// A checkpoint's pieces must fit the limit of a response.
const _: () = assert!(MAX_PIECE_BYTES <= MAX_PIECE_RESPONSE_BYTES);
const _: () = assert!(MAX_BLOCK_BYTES + MAX_MANIFEST_BYTES + 8 <= MAX_PIECE_RESPONSE_BYTES);

pub struct HistoryService {
    context: Arc<JobContext>,
    options: DownloadOptions,
    /// Connected and not banned.
    peers: BTreeSet<PeerId>,
    holders: Holders,
    outbox: Outbox,
    download: Option<CheckpointDownload>,
    /// The span of the node's own join, and until when it is served.
    retained_span: Option<(Span, Timestamp)>,
    /// Whether a job looks for a missing snapshot, or writes one.
    is_writing_snapshot: bool,
    snapshot_planner: SnapshotPlanner,
    finality_rate: FinalityRate,
    backfill: Backfill,
    pub fetcher: Fetcher,
    header_lookups: HeaderLookups,
    server: Server,
    scrubber: Scrubber,
    shares: Shares,
    reads: Reads,
    /// When `start_epoch_work` is due without a finalization. The next poll sets it if it is `None`.
    next_epoch_work_at: Option<Timestamp>,
    deadline: Option<Timestamp>,
}

impl HistoryService {
    pub fn new(context: Arc<JobContext>, options: DownloadOptions) -> Self {
        let mut outbox = Outbox::default();
        Self {
            backfill: Backfill::new(context.reader.clone(), options, outbox.allocate_request_ids()),
            fetcher: Fetcher::new(options, outbox.allocate_request_ids()),
            header_lookups: HeaderLookups::default(),
            server: Server::new(context.snapshots.clone()),
            scrubber: Scrubber::new(options.seed),
            shares: Shares::default(),
            reads: Reads::default(),
            context,
            options,
            peers: BTreeSet::new(),
            holders: Holders::default(),
            outbox,
            download: None,
            retained_span: None,
            is_writing_snapshot: false,
            snapshot_planner: SnapshotPlanner::default(),
            finality_rate: FinalityRate::default(),
            next_epoch_work_at: None,
            deadline: None,
        }
    }

    /// Fetches what links the stored history to the trusted `anchor`, before the node adopts that.
    /// `Output::Checkpoint` ends it, at once if nothing is needed. A download of a checkpoint includes it.
    pub fn download_link(&mut self, anchor: Anchor, now: Timestamp) {
        self.outbox.cancel_checkpoint_requests();
        self.download = None;
        let history_anchor = HistoryAnchor::new(&anchor, &self.context.config);
        match self.context.find_link_chunk(&history_anchor) {
            Some(index) => {
                tracing::info!(
                    index,
                    "fetching the chunk that links the stored history to the checkpoint"
                );
                self.backfill.start_link(LinkDownload::new(anchor, index, now), history_anchor, now)
            }
            None => self.outbox.push(Output::Checkpoint(Ok(anchor))),
        }
    }

    fn poll_link_download(&mut self, now: Timestamp) {
        let Some(link) = self.backfill.take_finished_link(now) else { return };
        *self.context.link.lock() = link.records.map(|it| (link.anchor.checkpoint.root, it));
        self.outbox.push(Output::Checkpoint(Ok(link.anchor)));
    }

    /// Sets the validators whose finalized stake decides the share. Call it whenever they change.
    pub fn set_local_stake(&mut self, stake: Option<LocalStake>) {
        self.shares.set_stake(stake, &self.context);
    }

    /// Reports the anchor that the chain store has durably finalized.
    pub fn set_finalized(&mut self, anchor: Anchor) {
        self.server.uploads.set_validator_count(anchor.state.get_validator_count());
        self.server.states.set_finalized(anchor.clone());
        self.backfill.set_finalized(anchor.clone());
        self.shares.set_finalized(anchor.clone(), &self.context);
        (self.snapshot_planner.finalized, self.next_epoch_work_at) = (Some(anchor), None);
        if !self.server.states.is_syncing {
            self.start_epoch_work();
        }
    }

    /// Starts the background work that has a budget for each epoch.
    fn start_epoch_work(&mut self) {
        let anchor_header = self.context.reader.get_coverage().get_anchor_header();
        let epoch_duration = self.context.config.get_slot_duration() * SLOTS_PER_EPOCH as u32;
        self.scrubber.request_steps(anchor_header.map_or(0, |it| it.slot), epoch_duration);
        self.shares.renew_surplus_searches();
    }

    /// Continues that work once an epoch, after a finalization has been overdue for an epoch.
    fn poll_epoch_work(&mut self, now: Timestamp) {
        let epoch_duration = self.context.config.get_slot_duration() * SLOTS_PER_EPOCH as u32;
        if let Some(anchor) = &self.snapshot_planner.finalized {
            self.finality_rate.record_epoch(anchor.checkpoint.epoch, epoch_duration, now);
        }
        if now >= *self.next_epoch_work_at.get_or_insert(now + 2 * epoch_duration) {
            self.next_epoch_work_at = Some(now + epoch_duration);
            self.start_epoch_work();
        }
    }

    fn is_downloading_anchor(&self) -> bool {
        self.download.as_ref().is_some_and(|download| !download.is_optional())
    }

    fn plan_older_snapshot(&mut self) {
        let Some(task) = self.snapshot_planner.take_task() else { return };
        let coverage = self.context.reader.get_coverage();
        if !self.is_writing_snapshot && coverage.are_records_complete() && !coverage.is_at_reserve()
        {
            self.is_writing_snapshot = true;
            self.outbox.start_job(task);
        }
    }

    fn add_older_snapshot(
        &mut self,
        missing: Option<MissingSnapshot>,
        registry: Arc<Registry>,
        now: Timestamp,
    ) {
        self.is_writing_snapshot = false;
        match missing {
            _ if self.is_downloading_anchor() => {}
            Some((checkpoint, Some(base))) => self.write_snapshot(checkpoint, base),
            Some((checkpoint, None)) => {
                if self.download.as_ref().is_none_or(|it| it.get_checkpoint() != checkpoint) {
                    self.start_download((checkpoint, true), Some(registry), now);
                }
            }
            None => {
                self.outbox.cancel_checkpoint_requests();
                self.download = None;
            }
        }
    }

    fn write_snapshot(&mut self, checkpoint: Checkpoint, base: ReplayBase) {
        self.is_writing_snapshot = true;
        self.outbox.start_job(Task::WriteSnapshot { checkpoint, base });
    }

    /// Fetches what is missing of `slot` first.
    pub fn prioritize_slot(&mut self, slot: Slot) {
        self.backfill.prioritize_slot(slot);
    }

    /// Like `prioritize_slot`, for the checkpoint block of `request`, whose slot only peers know.
    pub fn prioritize_root(&mut self, request: RootRequest, now: Timestamp) {
        self.header_lookups.start_lookup(request, &self.peers, &mut self.outbox, now);
    }

    pub fn get_progress(&self) -> HistoryProgress {
        HistoryProgress { share: self.shares.get_status(), ..self.backfill.get_progress() }
    }

    /// Returns when `poll_outputs` must be called if no input arrives. `None` before the first poll.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub fn handle_network_event(&mut self, event: NetworkEvent, now: Timestamp) {
        match event {
            NetworkEvent::PeerConnected(peer) => {
                self.peers.insert(peer);
                self.reads.invalidate_candidates();
                self.backfill.items.add_peer(peer, now);
                self.iter_routes().for_each(|route| route.pieces.add_peer(peer, now));
            }
            NetworkEvent::PeerDisconnected(peer) => self.remove_peer(peer, now),
            NetworkEvent::PeerShare { peer, record, is_listening } => {
                if self.peers.contains(&peer) {
                    self.holders.set_record(peer, record, is_listening);
                    self.shares.handle_new_holder();
                    self.reads.invalidate_candidates();
                }
            }
            // The last requests of a banned peer must leave no record.
            NetworkEvent::Request { id, peer, .. } if !self.peers.contains(&peer) => {
                self.outbox.respond(id, Err(Refusal::Busy));
            }
            NetworkEvent::Request { id, peer, service, body, account } => {
                let request = server::InboundRequest { id, peer, service, body, account };
                let span = self.download.as_ref().and_then(CheckpointDownload::get_span);
                let span = span.or(self.retained_span.as_ref().map(|(span, _)| span));
                let build_offer =
                    |epoch, status| self.context.build_span_offer(epoch, status, span);
                self.server.handle_request(request, (span, &build_offer), &mut self.outbox, now);
            }
            NetworkEvent::ResponseFinished { id, is_delivered } => {
                self.server.uploads.finish(id, is_delivered, now)
            }
            NetworkEvent::Response { id, peer, result } => {
                let Some(purpose) = self.outbox.take_purpose(id) else { return };
                // What a banned peer has sent is not worth verifying.
                let is_connected = self.peers.contains(&peer);
                let result = if is_connected { result } else { Err(RequestError::Disconnected) };
                if let Err((peer, reason)) = self.handle_response((id, peer), purpose, result, now)
                {
                    self.ban_peer(peer, reason, now);
                }
            }
            NetworkEvent::LinkLoad(load) => {
                self.server.uploads.handle_link_load(load);
                self.fetcher.tracker.handle_link_load(load, now);
                self.backfill.items.handle_link_load(load, now);
                self.iter_routes().for_each(|it| it.pieces.tracker.handle_link_load(load, now));
            }
            NetworkEvent::ResponseProgress { id, received_bytes } => {
                self.fetcher.tracker.handle_progress(id, received_bytes, now);
                self.backfill.items.tracker.handle_progress(id, received_bytes, now);
                for route in self.iter_routes() {
                    route.pieces.tracker.handle_progress(id, received_bytes, now);
                }
            }
            NetworkEvent::Gossip { .. }
            | NetworkEvent::SignedRules(_)
            | NetworkEvent::ArrivingPayloads(_) => {}
        }
    }

    /// The error names a peer to ban and the reason.
    fn handle_response(
        &mut self,
        (id, peer): (RequestId, PeerId),
        purpose: Purpose,
        result: Result<Bytes, RequestError>,
        now: Timestamp,
    ) -> Result<(), (PeerId, String)> {
        match purpose {
            Purpose::Availability { is_legacy } if self.peers.contains(&peer) => {
                (self.backfill.handle_announcement(
                    (peer, is_legacy),
                    result,
                    &mut self.outbox,
                    now,
                ))
                .map_err(|error| (peer, error.to_string()))?;
            }
            Purpose::Piece(request) if request.is_read => {
                self.fetcher.handle_response(request, result, &mut self.outbox, now);
            }
            Purpose::Piece(request) => {
                self.backfill.handle_response(request, result, &mut self.outbox, now);
            }
            Purpose::Header(root) => {
                if let Some(slot) = self.header_lookups.handle_response(root, peer, result.ok()) {
                    self.backfill.prioritize_slot(slot);
                }
            }
            Purpose::Checkpoint(route, query) => {
                self.handle_checkpoint_response((id, peer), (route, query), result, now)?;
            }
            Purpose::Probe { expiry_time } => {
                if result.is_ok() && self.holders.handle_probe_response(peer, expiry_time, now) {
                    self.shares.handle_new_holder();
                }
            }
            Purpose::Availability { .. } => {}
        }
        Ok(())
    }

    fn handle_verification(
        &mut self,
        request: PieceRequest,
        result: Result<(VerifiedPiece, usize), VerifyError>,
        now: Timestamp,
    ) {
        let PieceRequest { id, peer, is_read, .. } = request;
        match result {
            Ok(piece) if is_read => self.fetcher.handle_verified(id, piece, now),
            Ok(piece) => self.backfill.handle_verified(&request, piece, now),
            // The fetcher would otherwise repeat the request without end.
            Err(VerifyError::StaleRequest) if is_read => {
                self.fetcher.handle_failure(id, Failure::Unavailable, now);
            }
            Err(VerifyError::StaleRequest) => {
                self.backfill.items.handle_failure(id, Failure::Obsolete, now)
            }
            Err(error) => {
                self.fetcher.handle_failure(id, Failure::Invalid, now);
                self.backfill.items.handle_failure(id, Failure::Invalid, now);
                let item = request.query.get_item().map(|item| (item.kind, item.get_slots().start));
                let name =
                    item.map_or(String::new(), |(kind, slot)| format!("{kind:?} at slot {slot}: "));
                self.ban_peer(peer, format!("{name}{error}"), now);
            }
        }
    }

    /// An error is a failed write, which must stop the node.
    pub fn handle_job_result(
        &mut self,
        result: JobResult,
        now: Timestamp,
    ) -> Result<(), StorageError> {
        match result.0 {
            Outcome::Verified { request, byte_count, result } => {
                self.handle_verification(request, result.map(|piece| (piece, byte_count)), now);
            }
            Outcome::Written(result) => self.backfill.handle_written(result?, now),
            Outcome::Read { id, result } => self.server.send(id, result, &mut self.outbox),
            Outcome::Replayed(result) => self.server.states.handle_replayed(result, now),
            Outcome::Rebuilt { checkpoint, state } => self.handle_rebuilt(checkpoint, *state, now),
            Outcome::Scrubbed { next_slot } => self.scrubber.finish_step(next_slot),
            Outcome::ShareUpdated(result) => {
                let received_bytes = self.backfill.get_progress().downloaded_bytes;
                self.shares.handle_outcome(result?, received_bytes, &self.context.config, now)
            }
            Outcome::MissingSnapshot { missing, registry } => {
                self.add_older_snapshot(missing, registry, now)
            }
            Outcome::SnapshotWritten(result) => {
                self.is_writing_snapshot = false;
                result?
            }
        }
        Ok(())
    }

    /// Returns what to do now. Call it after each batch of inputs, and at `get_deadline`.
    pub fn poll_outputs(&mut self, now: Timestamp) -> Vec<Output> {
        self.poll_epoch_work(now);
        let sync_end_time = self.finality_rate.get_sync_end_time(now);
        let archive_time = self.finality_rate.get_archive_time(now);
        self.server.states.is_syncing = sync_end_time.is_some();
        self.backfill.is_archive_delayed = archive_time.is_some();
        if sync_end_time.is_none() {
            self.plan_older_snapshot();
        }
        self.poll_checkpoint_download(now);
        self.poll_link_download(now);
        self.poll_reads(now);
        self.fetcher.poll(self.backfill.get_anchor(), &mut self.outbox, now);
        self.backfill.poll(&mut self.outbox, now);
        let received_bytes = self.backfill.get_progress().downloaded_bytes;
        self.shares.poll(
            &self.context.reader,
            &mut self.holders,
            received_bytes,
            &mut self.outbox,
            now,
        );
        self.scrubber.poll(&self.context.reader, &mut self.outbox);
        self.server.poll(self.backfill.get_announcement(), &mut self.outbox, now);
        let deadlines = [
            self.download.as_ref().and_then(CheckpointDownload::get_deadline),
            self.retained_span.as_ref().map(|(_, end_time)| *end_time),
            // Without an anchor the fetcher sends nothing, so its deadline would stay due.
            self.backfill.get_anchor().and(self.fetcher.get_deadline()),
            self.backfill.get_deadline(),
            self.server.get_deadline(),
            self.reads.get_deadline(),
            self.next_epoch_work_at,
            archive_time.or(sync_end_time),
            self.shares.get_deadline(&self.context.reader),
        ];
        self.deadline = deadlines.into_iter().flatten().min();
        self.outbox.take_outputs()
    }

    fn ban_peer(&mut self, peer: PeerId, reason: String, now: Timestamp) {
        self.outbox.report_invalid_data(peer, reason);
        self.remove_peer(peer, now);
    }

    fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.peers.remove(&peer);
        self.holders.remove_peer(peer);
        self.outbox.legacy_peers.remove(&peer);
        self.fetcher.remove_peer(peer, now);
        self.backfill.remove_peer(peer, now);
        self.header_lookups.remove_peer(peer);
        self.server.remove_peer(peer);
        self.iter_routes().for_each(|route| route.remove_peer(peer, now));
    }
}
