//! How a node gets what gossip has not delivered, after a lost message as after a week offline.
//!
//! `exchange` trades statuses with peers. `claims` compares a peer's status with the chain, and
//! yields requests by `class`. `fetches` decides which peer's request is sent, `responses` imports
//! the result, and `server` answers the same requests from others.

mod authentication;
mod claims;
mod exchange;
mod fetch_class;
mod fetches;
mod history_gap;
pub mod limits;
pub mod messages;
mod requester;
mod responses;
mod server;
mod start_search;
mod step_size;
mod survey;
#[cfg(test)]
mod tests;
mod vote_response;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::download::Selection;
use cassowary_storage::{DiskJob, StorageError};
use cassowary_types::p2p::*;
use cassowary_types::{
    Decode, Encode, Epoch, Head, NetworkConfig, Root, Slot, Timestamp, get_epoch,
};

use self::authentication::Authentication;
use self::claims::{PeerClaims, Query};
use self::exchange::Exchange;
use self::fetch_class::{FetchClass, FetchRequest};
use self::fetches::Fetches;
use self::history_gap::HistoryGap;
use self::messages::{ChainRequest, Leaf, Status};
use self::requester::Requester;
use self::responses::BlockResponse;
use self::server::{InboundRequest, Server};
use self::step_size::StepSize;
use self::survey::MIN_SURVEYED_EPOCHS;
use self::vote_response::VoteResponse;
use crate::chain::limits::MIN_PARALLEL_BLOCK_COUNT;
use crate::chain::{Chain, FinalityRelation};
use crate::import::{Context, Importer, Missing};
use crate::readiness::limits::get_max_claimed_lag_slots;

/// Until this time, the relay is delivering the slot's votes. A node does not forward what it has
/// fetched, so an earlier repair would also make its peers miss them.
const VOTE_REPAIR_TWELFTHS: u32 = 7;
/// Peers beside a block's sender that are asked, without a claim, for a payload that it builds on. In a
/// heal, blocks spread before their payloads, so most peers would answer with nothing.
const PAYLOAD_SEARCH_PEER_COUNT: usize = 3;

pub(crate) struct Sync {
    claims: BTreeMap<PeerId, PeerClaims>,
    exchange: Exchange,
    fetches: Fetches,
    requester: Requester,
    server: Server,
    block_responses: VecDeque<BlockResponse>,
    vote_responses: VecDeque<VoteResponse>,
    /// For the next votes of the first of `vote_responses`.
    vote_job: cassowary_storage::JobQueue<crate::votes::SignatureResults>,
    /// Whether the last `poll` imported many blocks and sent no fetch. The next one does the reverse.
    are_fetches_due: bool,
    authentication: Authentication,
    /// For blocks that are verified in full, and for authenticated ones.
    step_sizes: [StepSize; 2],
    history_gap: HistoryGap,
    pub is_vote_repair_paused: bool,
    source_head_slot: Slot,
    clock_offset_slots: Option<i64>,
    clock_lag_slots: Slot,
    /// See `Query::last_block`. By `FetchClass`.
    last_blocks: [Option<Leaf>; FetchClass::ALL.len()],
    /// The head at the last `poll`.
    head: Option<Head>,
    /// Whether new votes were fetched since the last `poll`.
    has_fetched_votes: bool,
    /// At the last `poll`. A status lists such a payload as missing, so an announcement waits for it.
    has_unsynced_payload: bool,
    /// A fetch of these would take the downlink from their shards.
    arriving_payloads: Vec<Root>,
    /// Whether the last `poll` left work, or imported blocks that messages may wait for.
    is_poll_due: bool,
}

impl Sync {
    pub fn new(config: NetworkConfig, now: Timestamp) -> Self {
        let mut requester = Requester::new(config.get_slot_duration(), now);
        Self {
            claims: BTreeMap::new(),
            exchange: Exchange::new(config, now),
            fetches: Fetches::new(&mut requester),
            requester,
            server: Server::new(),
            block_responses: VecDeque::new(),
            vote_responses: VecDeque::new(),
            vote_job: Default::default(),
            are_fetches_due: false,
            authentication: Authentication::new(),
            step_sizes: [StepSize::new(), StepSize::new()],
            history_gap: HistoryGap::default(),
            is_vote_repair_paused: false,
            source_head_slot: 0,
            clock_offset_slots: None,
            clock_lag_slots: 0,
            last_blocks: Default::default(),
            head: None,
            has_fetched_votes: false,
            has_unsynced_payload: false,
            arriving_payloads: Vec::new(),
            is_poll_due: false,
        }
    }

    /// Returns the sync of a node that starts at `now` with the same peers. It ignores the responses
    /// to the requests of `self`.
    pub fn restart(self, config: NetworkConfig, now: Timestamp) -> Self {
        let mut sync =
            Self { requester: self.requester, server: self.server, ..Self::new(config, now) };
        sync.set_lookahead(self.authentication.is_enabled);
        self.claims.into_keys().for_each(|peer| sync.add_peer(peer, now));
        sync
    }

    /// See `StartOptions::skips_lookahead`.
    pub fn set_lookahead(&mut self, is_enabled: bool) {
        self.authentication.is_enabled = is_enabled;
    }

    pub fn set_current(&mut self, is_current: bool) {
        self.exchange.is_current = is_current;
    }

    /// Discards the results of the three `take_*` methods for claims, which only a waiting node uses.
    pub fn discard_claims(&mut self) {
        (self.source_head_slot, self.clock_offset_slots, self.clock_lag_slots) = (0, None, 0);
    }

    /// Returns the highest head that is claimed by a peer whose blocks are being imported, or that has
    /// delivered new data since the last call.
    pub fn take_source_head_slot(&mut self) -> Slot {
        let sources = self.block_responses.iter().filter_map(|it| self.claims.get(&it.fetch.peer));
        sources
            .map(PeerClaims::get_head_slot)
            .fold(std::mem::take(&mut self.source_head_slot), Slot::max)
    }

    /// Returns by how much this node's clock was ahead of the nearest status since the last call.
    pub fn take_clock_offset_slots(&mut self) -> Option<i64> {
        self.clock_offset_slots.take()
    }

    /// Returns by how much this node's clock was behind the latest status since the last call, among
    /// those within `get_max_claimed_lag_slots`.
    pub fn take_clock_lag_slots(&mut self) -> Slot {
        std::mem::take(&mut self.clock_lag_slots)
    }

    /// Returns whether a peer's status is of a slot after `last_slot`.
    pub fn has_status_after(&self, last_slot: Slot) -> bool {
        self.claims.values().any(|claims| claims.get_clock_slot() > last_slot)
    }

    pub fn iter_clock_slots(&self) -> impl Iterator<Item = Slot> {
        self.claims.values().map(PeerClaims::get_clock_slot)
    }

    pub fn find_highest_finalized_epoch(&self) -> Epoch {
        self.claims.values().map(PeerClaims::get_finalized_epoch).max().unwrap_or(0)
    }

    /// Returns the lowest head of the peers that have claimed to be current in `first_slot` or later.
    pub fn find_lowest_current_head_slot(&self, first_slot: Slot) -> Option<Slot> {
        let current_peers = self.claims.values().filter(|claims| claims.is_current_in(first_slot));
        current_peers.map(PeerClaims::get_head_slot).min()
    }

    pub fn add_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.claims.insert(peer, PeerClaims::default());
        self.exchange.add_peer(peer, now);
    }

    pub fn remove_peer(&mut self, peer: PeerId, context: &mut Context) {
        self.claims.remove(&peer);
        self.exchange.remove_peer(peer);
        self.fetches.remove_peer(peer, context.now);
        self.server.remove_peer(peer, context);
    }

    /// Protects the share of the server that `peer` gets. Call it when it has delivered new data.
    pub fn establish_peer(&mut self, peer: PeerId) {
        if self.claims.contains_key(&peer) {
            self.server.establish_peer(peer);
        }
    }

    /// Queues a request of `Service::Chain`, which `poll` answers.
    pub fn handle_request(
        &mut self,
        id: InboundId,
        peer: PeerId,
        body: &[u8],
        context: &mut Context,
    ) {
        let refusal =
            match ChainRequest::from_ssz_bytes(body).ok().filter(ChainRequest::is_within_limits) {
                None => Refusal::InvalidRequest,
                Some(_) if !self.claims.contains_key(&peer) => Refusal::Busy,
                Some(body) => {
                    return self.server.push_request(InboundRequest { id, peer, body }, context);
                }
            };
        context.commands.push(NetworkCommand::Respond { id, result: Err(refusal) });
    }

    /// See `NetworkEvent::ArrivingPayloads`.
    pub fn set_arriving_payloads(&mut self, roots: Vec<Root>) {
        self.arriving_payloads = roots;
        self.fetches.invalidate_offers();
    }

    pub fn handle_response_finished(&mut self, id: InboundId) {
        self.server.finish_response(id);
    }

    pub fn handle_response_progress(
        &mut self,
        id: RequestId,
        received_bytes: usize,
        now: Timestamp,
    ) {
        self.fetches.iter_trackers().for_each(|it| it.handle_progress(id, received_bytes, now));
    }

    pub fn handle_response(
        &mut self,
        (id, peer): (RequestId, PeerId),
        result: Result<Bytes, RequestError>,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let byte_count = result.as_ref().map_or(0, Bytes::len);
        if let Some(fetch) = self.fetches.handle_response(id, byte_count, context.now) {
            return self.handle_fetch_response(fetch, result, importer, context);
        }
        if self.fetches.survey.handle_response((id, peer), result.as_ref().err().copied()) {
            self.fetches.invalidate_offers();
            return Ok(());
        }
        if let Some(round_trip) = self.exchange.finish_request(
            (id, peer),
            result.is_ok(),
            &mut self.requester,
            context.now,
        ) && let Ok(body) = result
        {
            match Status::from_ssz_bytes(&body).ok().filter(Status::is_within_limits) {
                Some(status) => self.handle_status(peer, status, round_trip, importer, context),
                None => context.report_peer(peer, Offense::InvalidData, "invalid status".into()),
            }
        }
        Ok(())
    }

    fn handle_status(
        &mut self,
        peer: PeerId,
        mut status: Status,
        round_trip: Duration,
        importer: &mut Importer,
        context: &mut Context,
    ) {
        if importer.chain.compare_finality(status.finalized) == FinalityRelation::Conflicting {
            metrics::counter!("cassowary_sync_conflicting_finality_total").increment(1);
            let reason =
                format!("claims the conflicting finalized checkpoint {}", status.finalized);
            return context.report_peer(peer, Offense::ConflictingFinality, reason);
        }
        let config = importer.chain.get_config();
        let slot = config.get_slot_at(context.now);
        if self.exchange.is_current
            && context.now < config.get_slot_time(slot, VOTE_REPAIR_TWELFTHS)
        {
            status.votes.retain(|summary| summary.slot != slot);
        }
        let start_slot = self.get_next_block_slot(&importer.chain);
        if let Some(claims) = self.claims.get_mut(&peer) {
            if status.finalized.epoch >= get_epoch(start_slot).saturating_add(MIN_SURVEYED_EPOCHS)
                && !importer.chain.has_block(status.finalized.root)
            {
                self.fetches.survey.ask_peer((peer, start_slot), &mut self.requester, context);
            }
            let clock_slot = importer.chain.get_config().get_slot_at(context.now);
            let offset = clock_slot.checked_signed_diff(status.clock_slot).unwrap_or(i64::MIN);
            let offsets = self.clock_offset_slots.into_iter().chain([offset]);
            self.clock_offset_slots = offsets.min_by_key(|offset| offset.unsigned_abs());
            let lag_slots = status.clock_slot.saturating_sub(clock_slot);
            if lag_slots <= get_max_claimed_lag_slots(config) {
                self.clock_lag_slots = self.clock_lag_slots.max(lag_slots);
            }
            if status.is_current {
                self.exchange.current_peer_time = context.now;
            }
            // `set_status` skips these leaves. One that the job does not find becomes `Missing`.
            for leaf in status.leaves.iter().skip(1) {
                if importer.chain.needs_read(leaf.root) {
                    importer.chain.begin_prefetch(peer, leaf.root);
                }
            }
            claims.set_status(status, &importer.chain);
            self.exchange.record_status(peer, context.now);
            FetchClass::ALL
                .into_iter()
                .for_each(|class| self.fetches.add_offer(peer, class, round_trip, context.now));
        }
    }

    /// Returns the slot from which the next finalized blocks are expected.
    fn get_next_block_slot(&self, chain: &Chain) -> Slot {
        let last_block = self.last_blocks[FetchClass::HeadBlocks as usize];
        let finalized_slot = chain.get_finalized_anchor().block.message.slot;
        last_block.map_or(0, |block| block.slot).max(finalized_slot).saturating_add(1)
    }

    /// Returns the job that reads a response, once.
    pub fn take_read_job(&mut self) -> Option<DiskJob> {
        self.server.take_job()
    }

    /// Returns the job that authenticates fetched blocks, once.
    pub fn take_authentication_job(&mut self) -> Option<DiskJob> {
        self.authentication.take_job()
    }

    /// Runs the job that fetched blocks wait for. Call it after each `poll`, unless a driver runs the jobs.
    pub fn run_authentication_job(&mut self) {
        self.is_poll_due |= self.authentication.take_job().inspect(DiskJob::run).is_some();
    }

    fn serve_request(
        &mut self,
        request: InboundRequest,
        importer: &mut Importer,
        context: &mut Context,
    ) {
        let result = match &request.body {
            ChainRequest::Status(status) => {
                let round_trip = self.exchange.estimate_round_trip(request.peer, context.now);
                self.handle_status(request.peer, status.clone(), round_trip, importer, context);
                let mut status = build_status(importer, self.exchange.is_current, context.now);
                if let Some(claims) = self.claims.get_mut(&request.peer) {
                    status.add_leaf_page(&importer.chain, &mut claims.leaf_cursor);
                }
                Ok(status.as_ssz_bytes().into())
            }
            ChainRequest::Blocks(body) => {
                let read = server::prepare_block_read(&importer.chain, body);
                return self.server.begin_read(request, read);
            }
            ChainRequest::Payloads(roots) => {
                let read = server::prepare_payload_read(&importer.chain, roots);
                return self.server.begin_read(request, read);
            }
            ChainRequest::PayloadPiece(piece) => {
                let read = server::prepare_piece_read(&importer.chain, *piece);
                return self.server.begin_read(request, read);
            }
            ChainRequest::WholePayloads(roots) => {
                let read = server::prepare_whole_payload_read(&importer.chain, roots);
                return self.server.begin_read(request, read);
            }
            ChainRequest::Votes(slots) => {
                let mut new_cursors = Default::default();
                let claims = self.claims.get_mut(&request.peer);
                let cursors = claims.map_or(&mut new_cursors, |claims| &mut claims.vote_cursors);
                Ok(server::serve_votes(&importer.chain, &importer.pools, slots, cursors))
            }
        };
        self.server.send_response(&request, result, context);
    }

    /// Adds the claims that gossip implies.
    fn add_missing_data(&mut self, importer: &mut Importer, now: Timestamp) {
        for missing in importer.take_missing() {
            match missing {
                Missing::Block { root, holder } => {
                    if let Some(claims) = self.claims.get_mut(&holder) {
                        claims.add_block_target(Leaf { slot: Slot::MAX, root }, &importer.chain);
                        let round_trip = self.exchange.estimate_round_trip(holder, now);
                        self.fetches.add_offer(holder, FetchClass::OtherBlocks, round_trip, now);
                    }
                }
                Missing::Payload { sender } => {
                    let peers = self
                        .requester
                        .sample_peers(self.claims.keys().copied(), PAYLOAD_SEARCH_PEER_COUNT);
                    for peer in sender.into_iter().chain(peers) {
                        let Some(claims) = self.claims.get_mut(&peer) else { continue };
                        claims.resume_payload_search();
                        let round_trip = self.exchange.estimate_round_trip(peer, now);
                        self.fetches.add_offer(peer, FetchClass::OtherPayloads, round_trip, now);
                    }
                }
            }
        }
    }

    /// Does a bounded share of the waiting work, and sends the requests that are due. Call it after
    /// each batch of events.
    pub fn poll(
        &mut self,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        self.is_poll_due = false;
        self.server.finish_read(&importer.chain, context)?;
        if let Some(request) = self.server.pop_request() {
            self.serve_request(request, importer, context);
            self.server.finish_read(&importer.chain, context)?;
            self.is_poll_due |= self.server.has_requests();
        }
        // `context.now` is older by the time of that step, by which a fetch would appear slower than it is.
        self.are_fetches_due =
            self.import_queued_blocks(importer, context)? >= MIN_PARALLEL_BLOCK_COUNT;
        self.add_missing_data(importer, context.now);
        let (head, has_fetched_votes) =
            (importer.chain.get_head(), std::mem::take(&mut self.has_fetched_votes));
        if self.head.replace(head) != Some(head) {
            self.fetches.invalidate_offers();
            // Other votes are left to the regular exchange. Most were lost only on the way to this node.
            if has_fetched_votes {
                self.exchange.request_announcement(context.now);
            }
        }
        // The next poll sees the head that these votes yield.
        self.import_queued_votes(importer, context)?;
        if !self.are_fetches_due {
            self.send_fetches(importer, context);
        }
        let (now, is_current) = (context.now, self.exchange.is_current);
        self.has_unsynced_payload = importer.chain.get_last_payload_number() > 0;
        let encode =
            || ChainRequest::Status(build_status(importer, is_current, now)).as_ssz_bytes();
        self.exchange.send_statuses(encode, self.get_idle_time(), &mut self.requester, context);
        Ok(())
    }

    fn send_fetches(&mut self, importer: &mut Importer, context: &mut Context) {
        let chain = &importer.chain;
        let is_missing =
            |root| chain.get_missing_payload(root).is_some() && !chain.is_payload_unsynced(root);
        self.fetches.cancel_obsolete_fetches(is_missing, context.now);
        let next_epoch = get_epoch(self.get_next_block_slot(chain));
        let is_ahead =
            |peer| self.claims.get(&peer).is_some_and(|it| it.get_finalized_epoch() > next_epoch);
        let (survey, timeout) = (&mut self.fetches.survey, self.requester.get_slot_duration());
        survey.record_finality(chain.get_finalized().epoch, context.now);
        let deferred_peers = survey.list_deferred_peers(is_ahead, timeout, context.now);
        let class = FetchClass::HeadPayloads;
        let has_backlog =
            || chain.iter_needed_payloads().nth(class.get_max_assembly_count()).is_some();
        self.fetches.get_tracker(class).scale_requests_to_rate(has_backlog, context.now);
        let arriving = FetchRequest::Payloads(self.arriving_payloads.clone());
        let find_offer = |peer, class, max_count, reserved: &[&FetchRequest]| {
            if class == FetchClass::Votes && self.is_vote_repair_paused {
                return Selection::Exhausted;
            }
            if class == FetchClass::Votes && !self.vote_responses.is_empty() {
                return Selection::Blocked;
            }
            let responses = self.block_responses.iter().filter(|it| it.fetch.class == class);
            let queued_count = responses.map(|it| it.queue_weight).sum();
            let last_block = self.last_blocks[class as usize];
            let is_deferred = deferred_peers.contains(&peer);
            let is_payload = matches!(class, FetchClass::HeadPayloads | FetchClass::OtherPayloads);
            let arriving = is_payload.then_some(&arriving);
            let reserved = &Vec::from_iter(reserved.iter().copied().chain(arriving));
            let query = Query { class, max_count, reserved, last_block, queued_count, is_deferred };
            self.claims
                .get_mut(&peer)
                .map_or(Selection::Exhausted, |it| it.find_offer(&query, importer))
        };
        self.fetches.send_fetches(find_offer, &mut self.requester, context);
    }

    fn get_idle_time(&self) -> Timestamp {
        if self.block_responses.is_empty() && !self.has_unsynced_payload {
            self.fetches.get_idle_time()
        } else {
            Timestamp::MAX
        }
    }

    /// Makes every timer due, and asks every peer for its status again. Call it after the clock
    /// has jumped.
    pub fn reset_timers(&mut self, now: Timestamp) {
        self.exchange.reset_timers(now);
        self.fetches.iter_trackers().for_each(|tracker| tracker.reset_timers(now));
    }

    /// Returns the time at which `poll` has work without a new event.
    pub fn get_next_deadline(&self, now: Timestamp) -> Timestamp {
        let deadlines =
            self.fetches.get_deadline().into_iter().chain(self.is_poll_due.then_some(now));
        deadlines.fold(self.exchange.get_deadline(self.get_idle_time()), Timestamp::min).max(now)
    }
}

fn build_status(importer: &mut Importer, is_current: bool, now: Timestamp) -> Status {
    let clock_slot = importer.chain.get_config().get_slot_at(now);
    Status::new(&importer.chain, &mut importer.pools, is_current, clock_slot)
}
