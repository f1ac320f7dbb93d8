//! Status exchange and fetching. Gossip does not redeliver, so peers compare what they hold on
//! connection and in rotation, and fetch the difference. Catching up is the same mechanism.

pub mod limits;
pub mod messages;
mod payloads;
mod peer;
mod responses;
mod rotation;
mod server;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Encode, NetworkConfig, Slot, Timestamp};

use self::limits::*;
use self::messages::{ChainRequest, Leaf, Status};
use self::peer::{ActiveFetches, Fetch, Peer};
use self::rotation::Rotation;
use self::server::ServingBudget;
use crate::chain::FinalityRelation;
use crate::import::{Context, Importer, Missing};

/// Statuses are exchanged after the slot's payload and votes, and before the next proposal.
const STATUS_TWELFTHS: u32 = 10;
const MIN_STRAGGLER_DELAY: Duration = Duration::from_millis(100);
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug)]
struct SentRequest {
    peer: PeerId,
    /// `None` for a status request.
    fetch: Option<Fetch>,
    /// From this time on, the same data may be requested from another peer.
    straggler_time: Timestamp,
    /// Whether the peer's previous fetch had timed out.
    is_to_slow_peer: bool,
}

pub(crate) struct Sync {
    config: NetworkConfig,
    peers: BTreeMap<PeerId, Peer>,
    requests: BTreeMap<RequestId, SentRequest>,
    next_request_id: u64,
    /// The gauge's value. Looking the gauge up after every event costs as much as the rest of `poll`.
    reported_request_count: Option<usize>,
    /// The peer that is asked first: the last one that delivered.
    preferred_peer: Option<PeerId>,
    /// See `ActiveFetches::is_far_behind`.
    is_far_behind: bool,
    /// Whether fetched data has not yet been announced. Gossip does not forward it.
    has_unannounced_data: bool,
    next_announcement_time: Timestamp,
    rotation: Rotation,
    budget: ServingBudget,
    /// Whether the node is current. Until then, every peer gets a status in every slot.
    pub is_current: bool,
    /// The first request since the clock last jumped. The answer to an earlier one is outdated.
    first_current_request_id: RequestId,
}

impl Sync {
    pub fn new(config: NetworkConfig, now: Timestamp) -> Self {
        Self {
            is_current: false,
            config,
            peers: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_request_id: 0,
            reported_request_count: None,
            preferred_peer: None,
            is_far_behind: false,
            has_unannounced_data: false,
            next_announcement_time: now,
            rotation: Rotation::default(),
            budget: ServingBudget::default(),
            first_current_request_id: RequestId(0),
        }
    }

    /// Returns the sync of a node that starts at `now` with the same peers. It ignores the responses
    /// to the requests of `self`.
    pub fn restart(self, now: Timestamp) -> Self {
        Self {
            peers: self.peers.into_keys().map(|id| (id, Peer::default())).collect(),
            next_request_id: self.next_request_id,
            ..Self::new(self.config, now)
        }
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        self.peers.insert(peer, Peer::default());
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn handle_request(
        &mut self,
        peer: PeerId,
        body: &[u8],
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<Bytes, Refusal> {
        let request =
            ChainRequest::from_ssz_bytes(body).ok().filter(ChainRequest::is_within_limits);
        let is_status = matches!(request, Some(ChainRequest::Status(_)));
        self.budget.admit(peer, self.config.get_slot_at(context.now), is_status)?;
        let response = match request.ok_or(Refusal::InvalidRequest)? {
            ChainRequest::Status(status) => {
                self.handle_status(peer, status, importer, context);
                self.build_status(importer, context.now).as_ssz_bytes().into()
            }
            ChainRequest::Blocks(request) => server::serve_blocks(&importer.chain, &request)?,
            ChainRequest::Payloads(roots) => server::serve_payloads(&importer.chain, &roots),
            ChainRequest::Votes(slots) => {
                server::serve_votes(&importer.chain, &importer.pools, &slots)
            }
        };
        self.budget.charge(peer, response.len());
        Ok(response)
    }

    fn build_status(&self, importer: &mut Importer, now: Timestamp) -> Status {
        let clock_slot = self.config.get_slot_at(now);
        Status::new(&importer.chain, &mut importer.pools, self.is_current, clock_slot)
    }

    fn handle_status(
        &mut self,
        id: PeerId,
        status: Status,
        importer: &Importer,
        context: &mut Context,
    ) {
        if importer.chain.compare_finality(status.finalized) == FinalityRelation::Conflicting {
            metrics::counter!("cassowary_sync_conflicting_finality_total").increment(1);
            let reason =
                format!("claims the conflicting finalized checkpoint {}", status.finalized);
            context.report_peer(id, Offense::ConflictingFinality, reason);
            return self.remove_peer(id);
        }
        // An exchange shortly before the regular time replaces the regular one.
        let earliest_time = context.now + self.config.get_slot_duration() / 8;
        let next_status_time = self.get_status_time(id, earliest_time);
        if let Some(peer) = self.peers.get_mut(&id) {
            if peer.has_answered {
                peer.next_status_time = next_status_time;
            }
            (peer.last_status_time, peer.is_status_required) = (context.now, false);
            peer.start_round(status, &importer.chain);
        }
    }

    /// Returns the first regular status time of `peer` after `time`. The identity spreads the
    /// peers over a twelfth of the slot, in few steps because each costs a wake-up.
    fn get_status_time(&self, peer: PeerId, time: Timestamp) -> Timestamp {
        let offset = self.config.get_slot_duration() / 12 * u32::from(peer.0[0] / 64) / 4;
        let slot = self.config.get_slot_at(time);
        let status_time = self.config.get_slot_time(slot, STATUS_TWELFTHS) + offset;
        if status_time > time { status_time } else { status_time + self.config.get_slot_duration() }
    }

    fn get_request_timeout(&self) -> Duration {
        self.config.get_slot_duration().max(MIN_REQUEST_TIMEOUT)
    }

    fn get_straggler_delay(&self) -> Duration {
        (self.config.get_slot_duration() / 12).max(MIN_STRAGGLER_DELAY)
    }

    /// Sends the requests that are due. Call it after each batch of events.
    pub fn poll(&mut self, importer: &mut Importer, context: &mut Context) {
        for missing in importer.take_missing() {
            match missing {
                Missing::Block { root, holder } => {
                    if let Some(peer) = self.peers.get_mut(&holder) {
                        peer.add_block_target(Leaf { slot: Slot::MAX, root }, &importer.chain);
                    }
                }
                Missing::Payload { holder } => {
                    self.preferred_peer = holder.or(self.preferred_peer);
                    for peer in self.peers.values_mut() {
                        peer.may_have_payloads |= peer.status.is_some() && !peer.has_failed;
                    }
                }
            }
        }
        let newest_slot = importer.chain.iter_blocks(0).next_back().map_or(0, |(slot, _)| slot);
        self.is_far_behind =
            newest_slot + (MAX_BLOCKS_PER_RESPONSE as Slot) < self.config.get_slot_at(context.now);
        let mut ids: Vec<PeerId> = self.peers.keys().copied().collect();
        let first_index = ids.iter().position(|id| Some(*id) == self.preferred_peer);
        ids.rotate_left(first_index.unwrap_or(0));
        // Slow peers come last, and take turns for their share of the fetches. A peer's head comes
        // before any peer's other leaves.
        ids.sort_by_cached_key(|id| {
            let peer = &self.peers[id];
            // Early statuses would let a few refusing peers keep the one block request to themselves.
            let is_last = peer.is_slow || (peer.has_refused && !self.is_current);
            (is_last.then_some(peer.retry_time), !peer.has_head_targets())
        });
        for id in &ids {
            self.send_fetch(*id, importer, context);
        }
        self.send_statuses(&ids, importer, context);
        if self.reported_request_count.replace(self.requests.len()) != Some(self.requests.len()) {
            metrics::gauge!("cassowary_sync_requests_in_flight").set(self.requests.len() as f64);
        }
    }

    fn send_fetch(&mut self, id: PeerId, importer: &mut Importer, context: &mut Context) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let fetches = self.requests.values().filter_map(|sent| Some((sent.fetch.as_ref()?, sent)));
        let slow_count = fetches.clone().filter(|(_, sent)| sent.is_to_slow_peer).count();
        let is_at_limit = fetches.clone().count() >= MAX_FETCH_COUNT
            || (peer.is_slow && slow_count >= MAX_SLOW_PEER_FETCH_COUNT);
        if peer.is_fetch_in_flight || context.now < peer.retry_time || is_at_limit {
            return;
        }
        let active = fetches.filter(|(_, sent)| context.now < sent.straggler_time);
        let (chain, pools) = (&importer.chain, &mut importer.pools);
        let active = ActiveFetches {
            fetches: active.map(|(fetch, _)| fetch).collect(),
            is_far_behind: self.is_far_behind,
        };
        let Some(fetch) = peer.select_fetch(chain, pools, &active) else {
            return;
        };
        (peer.is_fetch_in_flight, peer.has_status_since_fetch) = (true, false);
        let body = match &fetch {
            Fetch::FinalizedBlocks { start_slot } => {
                FinalizedBlocksRequest { start_slot: *start_slot, max_count: u64::MAX }
                    .as_ssz_bytes()
            }
            Fetch::Blocks { target } => {
                ChainRequest::Blocks(peer.build_blocks_request(*target, chain)).as_ssz_bytes()
            }
            Fetch::Payloads(roots) => ChainRequest::Payloads(roots.clone()).as_ssz_bytes(),
            Fetch::Votes(slots) => ChainRequest::Votes(slots.clone()).as_ssz_bytes(),
        };
        self.send_request(id, Some(fetch), body.into(), context);
    }

    fn send_statuses(&mut self, ids: &[PeerId], importer: &mut Importer, context: &mut Context) {
        let (now, slot_duration) = (context.now, self.config.get_slot_duration());
        let slot = self.config.get_slot_at(now);
        if now >= self.config.get_slot_time(slot, STATUS_TWELFTHS) {
            self.rotation.begin_slot(slot, &self.peers, importer);
        }
        if self.has_unannounced_data && now >= self.next_announcement_time {
            for id in self.rotation.select_announcement_peers(&self.peers) {
                if let Some(peer) = self.peers.get_mut(&id) {
                    (peer.next_status_time, peer.is_status_required) = (now, true);
                }
            }
            self.has_unannounced_data = false;
            self.next_announcement_time = now + slot_duration / 6;
        }
        let mut body: Option<Bytes> = None;
        for id in ids {
            let is_due = |peer: &Peer| !peer.is_status_in_flight && now >= peer.next_status_time;
            if !self.peers.get(id).is_some_and(is_due) {
                continue;
            }
            let next_status_time = self.get_status_time(*id, now);
            let is_selected = !self.is_current || self.rotation.is_selected(*id);
            let Some(peer) = self.peers.get_mut(id) else { continue };
            peer.next_status_time = next_status_time;
            if !(is_selected || peer.is_status_required || !peer.has_answered) {
                continue;
            }
            (peer.is_status_in_flight, peer.is_status_required) = (true, true);
            peer.last_status_time = now;
            let encode =
                || ChainRequest::Status(self.build_status(importer, now)).as_ssz_bytes().into();
            let body = body.get_or_insert_with(encode).clone();
            self.send_request(*id, None, body, context);
        }
    }

    fn send_request(
        &mut self,
        peer: PeerId,
        fetch: Option<Fetch>,
        body: Bytes,
        context: &mut Context,
    ) {
        let (service, max_response_bytes, kind) = match fetch {
            None => (Service::Chain, MAX_STATUS_BYTES, "status"),
            Some(Fetch::FinalizedBlocks { .. }) => {
                (Service::FinalizedBlocks, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, "finalized_blocks")
            }
            Some(Fetch::Blocks { .. }) => (Service::Chain, MAX_RESPONSE_BYTES, "blocks"),
            Some(Fetch::Payloads(_)) => (Service::Chain, MAX_RESPONSE_BYTES, "payloads"),
            Some(Fetch::Votes(_)) => (Service::Chain, MAX_RESPONSE_BYTES, "votes"),
        };
        tracing::trace!(%peer, ?fetch, "sending a request");
        metrics::counter!("cassowary_sync_requests_total", "kind" => kind).increment(1);
        let id = RequestId(self.next_request_id);
        self.next_request_id += 1;
        let factor = fetch.as_ref().map_or(1, |fetch| {
            let late = self.requests.values().filter(|sent| sent.straggler_time <= context.now);
            let late = late.filter_map(|sent| sent.fetch.as_ref());
            let straggler_count = late.filter(|other| other.is_same_kind(fetch)).count();
            fetch.get_straggler_factor(straggler_count, self.is_far_behind)
        });
        let straggler_time = context.now + self.get_straggler_delay() * factor;
        let is_to_slow_peer = self.peers.get(&peer).is_some_and(|peer| peer.is_slow);
        self.requests.insert(id, SentRequest { peer, fetch, straggler_time, is_to_slow_peer });
        let timeout = self.get_request_timeout();
        let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
        context.commands.push(NetworkCommand::Request(request));
    }

    /// Makes every timer due, and asks every peer for its status again. Call it after the clock
    /// has jumped.
    pub fn reset_timers(&mut self) {
        self.first_current_request_id = RequestId(self.next_request_id);
        self.rotation = Rotation::default();
        self.next_announcement_time = Timestamp::ZERO;
        self.requests.values_mut().for_each(|sent| sent.straggler_time = Timestamp::ZERO);
        for peer in self.peers.values_mut() {
            (peer.next_status_time, peer.retry_time) = (Timestamp::ZERO, Timestamp::ZERO);
            (peer.has_answered, peer.last_status_time) = (false, Timestamp::ZERO);
        }
    }

    /// Returns the earliest time after `now` at which `poll` has work without a new event.
    pub fn get_next_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let peer_times =
            self.peers.values().flat_map(|peer| [peer.next_status_time, peer.retry_time]);
        let fetches = self.requests.values().filter(|sent| sent.fetch.is_some());
        peer_times
            .chain(fetches.map(|sent| sent.straggler_time))
            .chain(self.has_unannounced_data.then_some(self.next_announcement_time))
            .filter(|time| *time > now)
            .min()
    }
}
