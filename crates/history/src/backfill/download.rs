//! A download of missing items from the peers that announce them. It polls the peers, searches for more, and
//! selects each next piece. Its `RequestTracker` decides which peer is asked when.
//!
//! An item stays missing until the caller reports it stored. With nothing missing, there is no action and no
//! deadline.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{LinkLoad, PeerId, RequestId};
use rand::SeedableRng;

use super::action::Action;
use super::catch_up::CatchUpPause;
use super::inventory::{Inventory, Item, PeerInventory, Piece};
use super::limits::*;
use super::selection::{DownloadOrder, Selector};
use crate::download::{
    Failure, MAX_PIECE_RESPONSE_BYTES, NewRequest, RequestTracker, Selection, TrackerEvent,
    TrackerOptions, Urgency,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct DownloadOptions {
    pub order: DownloadOrder,
    /// Must differ between nodes, or they all request the same items.
    pub seed: u64,
    /// The limit that the transport applies to responses.
    pub download_mbit_s: Option<f64>,
}

struct Peer {
    claims: PeerInventory,
    /// `None` while an availability request is in flight.
    next_poll_time: Option<Timestamp>,
}

pub struct ItemDownload {
    /// The caller reports the progress and the arrival of responses to it.
    pub tracker: RequestTracker<Piece>,
    urgency: Urgency,
    selector: Selector,
    pause: CatchUpPause,
    /// The time of the last `poll_actions`, if that was in a pause.
    paused_poll_time: Option<Timestamp>,
    peers: BTreeMap<PeerId, Peer>,
    next_request_id: u64,
    /// When a response was last stored or items began to be missing. `None` while none is.
    last_progress_time: Option<Timestamp>,
    /// The same for the items that are not deferred.
    last_urgent_progress_time: Option<Timestamp>,
    next_search_time: Timestamp,
    /// When a proven peer was last gained or lost. `None` if that was since `poll_actions`.
    source_change_time: Option<Timestamp>,
    protected_peers: BTreeSet<PeerId>,
    /// The peers that have delivered since they last connected, the most recent first.
    recent_sources: VecDeque<PeerId>,
    actions: Vec<Action>,
    deadline: Option<Timestamp>,
}

impl ItemDownload {
    /// The ids of its requests count up from `first_request_id`.
    pub fn new(options: DownloadOptions, urgency: Urgency, first_request_id: RequestId) -> Self {
        let tracker = RequestTracker::new(TrackerOptions {
            urgency,
            min_delay: MIN_HEDGING_DELAY,
            max_active_count: MAX_REQUESTS,
            max_request_count: MAX_REQUESTS,
            max_response_bytes: MAX_PIECE_RESPONSE_BYTES,
            pool: RESERVED_POOL,
            download_mbit_s: options.download_mbit_s,
            seed: !options.seed,
        });
        Self {
            tracker,
            urgency,
            selector: Selector::new(options.order, SeedableRng::seed_from_u64(options.seed)),
            pause: CatchUpPause::default(),
            paused_poll_time: None,
            peers: BTreeMap::new(),
            next_request_id: first_request_id.0,
            last_progress_time: None,
            last_urgent_progress_time: None,
            next_search_time: Timestamp::ZERO,
            source_change_time: None,
            protected_peers: BTreeSet::new(),
            recent_sources: VecDeque::new(),
            actions: Vec::new(),
            deadline: None,
        }
    }

    pub fn get_missing(&self) -> &Inventory {
        self.selector.get_missing()
    }

    pub fn get_urgent(&self) -> &Inventory {
        self.selector.get_urgent()
    }

    /// `deferred` items are requested only while none of the `urgent` ones arrives.
    pub fn set_missing(&mut self, urgent: Inventory, deferred: &Inventory, now: Timestamp) {
        self.selector.set_missing(urgent, deferred);
        self.peers.keys().for_each(|peer| self.tracker.add_source(*peer, now));
    }

    /// Sets the next pieces of the items that have begun to arrive. They precede other items, and while
    /// `are_assemblies_full`, no item that may need further pieces begins.
    pub fn set_next_pieces(&mut self, pieces: Vec<Piece>, are_assemblies_full: bool) {
        if self.selector.set_next_pieces(pieces, are_assemblies_full) {
            self.tracker.invalidate_offers();
        }
    }

    /// Requests `item` before all others, if it is missing.
    pub fn prioritize(&mut self, item: Item) {
        self.selector.prioritize(item);
        self.tracker.invalidate_offers();
    }

    pub fn is_prioritized(&self, item: Item) -> bool {
        self.selector.is_prioritized(item)
    }

    /// Returns the time at which `poll_actions` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub fn add_peer(&mut self, peer: PeerId, now: Timestamp) {
        // The requests of a replaced connection fail after the new one is reported.
        self.tracker.remove_peer(peer, now);
        self.tracker.add_source(peer, now);
        self.peers
            .entry(peer)
            .or_insert(Peer { claims: PeerInventory::default(), next_poll_time: Some(now) });
        // A source that has restarted would otherwise wait behind every silent peer.
        if let Some(index) = self.recent_sources.iter().position(|source| *source == peer) {
            self.recent_sources.remove(index);
            self.tracker.mark_proven(peer);
        }
    }

    /// The peer's responses that have arrived must still be ended.
    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.source_change_time.take_if(|_| self.tracker.is_proven(peer));
        self.tracker.remove_peer(peer, now);
        self.protected_peers.remove(&peer);
        if let Some(removed) = self.peers.remove(&peer) {
            self.selector.update_holders(removed.claims.get_counted_items(), &Inventory::default());
        }
    }

    /// Returns whether a peer announces any of the missing items.
    pub fn has_source(&self) -> bool {
        self.peers.values().any(|peer| peer.claims.items.intersects(self.get_missing()))
    }

    pub fn set_peer_inventory(&mut self, id: PeerId, claims: PeerInventory, now: Timestamp) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.selector.update_holders(peer.claims.get_counted_items(), claims.get_counted_items());
        peer.claims = claims;
        self.tracker.add_source(id, now);
    }

    /// Ends an `Action::Poll` that brought `claims`. Announcements can outnumber the packets of the
    /// items, so the next one is asked for soon only if it may change what this node requests.
    pub fn handle_announcement(&mut self, id: PeerId, claims: PeerInventory, now: Timestamp) {
        let Some(peer) = self.peers.get(&id) else { return };
        let offered_count = claims.items.count_common_items(self.get_missing());
        // A holder's announcements name its uploads, which must not be requested again.
        let delay =
            POLL_DELAY_PER_OFFERED_ITEM * if claims.is_downloading { offered_count } else { 0 };
        let mut interval = delay.clamp(MIN_ANNOUNCEMENT_INTERVAL, MAX_POLL_DELAY);
        if claims == peer.claims {
            interval = interval.max(POLL_RETRY_INTERVAL);
        }
        self.set_peer_inventory(id, claims, now);
        self.finish_poll(id, now + interval);
    }

    /// Ends an `Action::Poll`. The next one for `peer` is due at `next_poll_time`.
    pub fn finish_poll(&mut self, peer: PeerId, next_poll_time: Timestamp) {
        self.peers.entry(peer).and_modify(|peer| peer.next_poll_time = Some(next_poll_time));
    }

    /// Ends a request whose response is verified, and either in a write or the start of an assembly. A stored
    /// item of which a part is still missing is listed again by the next `set_missing`.
    pub fn handle_verified(&mut self, id: RequestId, is_stored: bool, now: Timestamp) {
        let Some((peer, &Piece { item, .. })) = self.tracker.get_request(id) else { return };
        self.tracker.handle_verified(id, now);
        self.last_progress_time = Some(now);
        if self.selector.is_urgent(item) {
            self.last_urgent_progress_time = Some(now);
        }
        if is_stored {
            self.selector.mark_stored(item);
        }
        self.recent_sources.retain(|source| *source != peer);
        self.recent_sources.truncate(MAX_RECENT_SOURCES - 1);
        self.recent_sources.push_front(peer);
        let has_capacity = self.protected_peers.len() < TARGET_SOURCE_COUNT;
        // A checkpoint's download is too short to need protected peers.
        if has_capacity
            && self.urgency == Urgency::Bulk
            && self.peers.contains_key(&peer)
            && self.protected_peers.insert(peer)
        {
            self.actions.push(Action::Protect { peer, is_protected: true });
        }
    }

    pub fn handle_failure(&mut self, id: RequestId, failure: Failure, now: Timestamp) {
        let Some((peer, &Piece { item, .. })) = self.tracker.get_request(id) else { return };
        self.tracker.handle_failure(id, failure, now);
        match (failure, self.peers.get(&peer)) {
            (Failure::Invalid, _) => {
                self.recent_sources.retain(|source| *source != peer);
                self.remove_peer(peer, now);
            }
            (Failure::Unavailable, Some(state)) => {
                let mut claims = state.claims.clone();
                claims.items.remove(item);
                self.set_peer_inventory(peer, claims, now);
            }
            _ => {}
        }
    }

    /// Like `RequestTracker::handle_link_load`, for a download that live responses precede.
    pub fn handle_link_load(&mut self, load: LinkLoad, now: Timestamp) {
        self.tracker.handle_link_load(load, now);
        self.pause.record_rates(load.live_response_rate, self.tracker.get_recent_rate(now), now);
    }

    /// Returns what to send now.
    pub fn poll_actions(&mut self, now: Timestamp) -> Vec<Action> {
        let mut actions = std::mem::take(&mut self.actions);
        let mut deadlines = Vec::new();
        self.tracker.cancel_requests(|piece| !self.selector.is_needed(piece), now);
        if self.get_missing().is_empty() {
            (self.last_progress_time, self.source_change_time) = (None, None);
            self.last_urgent_progress_time = None;
            self.tracker.reset_window();
            let peers = std::mem::take(&mut self.protected_peers).into_iter();
            actions.extend(peers.map(|peer| Action::Protect { peer, is_protected: false }));
        } else {
            deadlines.extend(self.poll_peers(now, &mut actions));
            deadlines.extend(self.update_pause(now));
            deadlines.extend(self.update_deferral(now));
            self.request_pieces(now, &mut actions);
            deadlines.extend(self.tracker.get_deadline());
            deadlines.push(self.search_peers(now, &mut actions));
        }
        self.handle_tracker_events(&mut actions);
        self.deadline = deadlines.into_iter().min();
        actions
    }

    /// Returns the end of a pause, which does not count as a stall.
    fn update_pause(&mut self, now: Timestamp) -> Option<Timestamp> {
        let end_time = self.pause.get_end_time(now);
        self.selector.is_paused = end_time.is_some();
        if let Some(poll_time) =
            std::mem::replace(&mut self.paused_poll_time, end_time.and(Some(now)))
        {
            let times =
                self.last_progress_time.iter_mut().chain(&mut self.last_urgent_progress_time);
            times.for_each(|time| *time = now.min(*time + now.saturating_sub(poll_time)));
            self.tracker.invalidate_offers();
        }
        end_time
    }

    /// Returns when the deferred items become eligible.
    fn update_deferral(&mut self, now: Timestamp) -> Option<Timestamp> {
        let end_time = *self.last_urgent_progress_time.get_or_insert(now) + DOWNLOAD_STALL_TIME;
        if self.selector.set_deferral(now < end_time) {
            self.tracker.invalidate_offers();
        }
        (now < end_time).then_some(end_time)
    }

    fn request_pieces(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        let Self { tracker, selector, peers, next_request_id, .. } = self;
        tracker.send_requests(now, |offer| {
            let claims = peers.get(&offer.peer).map(|peer| &peer.claims);
            let Some(claims) = claims.filter(|it| it.items.intersects(selector.get_missing()))
            else {
                return Selection::Exhausted;
            };
            let Some(piece) = selector.select_piece(claims, offer) else {
                return Selection::Blocked;
            };
            let (id, peer, max_bytes) = (RequestId(*next_request_id), offer.peer, offer.max_bytes);
            *next_request_id += 1;
            let target_bytes = offer.target_bytes;
            actions.push(Action::Request { id, peer, piece, target_bytes, max_bytes });
            Selection::Request(NewRequest { id, subject: piece, max_bytes })
        });
    }

    fn handle_tracker_events(&mut self, actions: &mut Vec<Action>) {
        for event in self.tracker.take_events() {
            match event {
                TrackerEvent::Cancelled(id) => actions.push(Action::Cancel(id)),
                TrackerEvent::Proven { peer } => {
                    self.source_change_time = None;
                    actions.push(Action::ReportSource { peer });
                }
                TrackerEvent::Failed { peer, failure_count } => {
                    if self.protected_peers.remove(&peer) {
                        actions.push(Action::Protect { peer, is_protected: false });
                    }
                    if failure_count.is_multiple_of(BROKEN_CLAIM_FAILURE_COUNT) {
                        actions.push(Action::ReportBrokenClaim { peer });
                    }
                }
            }
        }
    }

    /// Returns the time of the next search.
    fn search_peers(&mut self, now: Timestamp, actions: &mut Vec<Action>) -> Timestamp {
        let stall_time = now.saturating_sub(*self.last_progress_time.get_or_insert(now));
        // Searches that find no source must not keep the peer table changing at the full rate.
        let stable_time = now.saturating_sub(*self.source_change_time.get_or_insert(now));
        let max_interval = match self.urgency {
            Urgency::Bulk => MAX_SEARCH_INTERVAL,
            _ => MAX_CHECKPOINT_SEARCH_INTERVAL,
        };
        let interval = (stable_time / 4).clamp(MIN_SEARCH_INTERVAL, max_interval);
        self.next_search_time = self.next_search_time.min(now + interval);
        if self.next_search_time <= now {
            self.next_search_time = now + interval;
            actions.extend(self.needs_peers(stall_time).then_some(Action::FindPeers));
        }
        self.next_search_time
    }

    /// Only the holders of a segment have the deferred items, and the caller searches for those.
    fn needs_peers(&self, stall_time: Duration) -> bool {
        let missing = self.selector.get_urgent();
        let is_small =
            self.urgency == Urgency::Bulk && missing.count_items() <= SMALL_DOWNLOAD_ITEM_COUNT;
        if missing.is_empty() || (is_small && stall_time < SMALL_DOWNLOAD_SEARCH_DELAY) {
            return false;
        }
        let (mut source_count, mut candidate_count) = (0, 0);
        for (id, Peer { claims, .. }) in &self.peers {
            let has_items = claims.items.intersects(missing);
            source_count += usize::from(has_items && self.tracker.is_proven(*id));
            // Anyone can say that it is downloading, and without items it never gets a probe.
            let is_growing = claims.is_downloading && !claims.items.is_empty();
            candidate_count +=
                usize::from((has_items || is_growing) && self.tracker.is_usable(*id));
        }
        candidate_count < MAX_CANDIDATE_COUNT
            || (source_count < TARGET_SOURCE_COUNT && stall_time > DOWNLOAD_STALL_TIME)
    }

    /// Returns the time of the next poll.
    fn poll_peers(&mut self, now: Timestamp, actions: &mut Vec<Action>) -> Option<Timestamp> {
        let times = self.peers.iter().filter_map(|(id, peer)| Some((peer.next_poll_time?, *id)));
        let (mut due_peers, later_peers): (Vec<_>, Vec<_>) = times.partition(|it| it.0 <= now);
        let poll_count = self.peers.len() - due_peers.len() - later_peers.len();
        due_peers.sort_unstable();
        for (_, id) in due_peers.into_iter().take(MAX_CONCURRENT_POLLS.saturating_sub(poll_count)) {
            self.peers.entry(id).and_modify(|peer| peer.next_poll_time = None);
            actions.push(Action::Poll { peer: id });
        }
        later_peers.into_iter().map(|(time, _)| time).min()
    }
}
