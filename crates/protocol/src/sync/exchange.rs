//! Decides which peers get a status, and when. A current node starts a bounded number of exchanges
//! per slot however many peers it has or gains; announcements spread what one of them reveals.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::p2p::{NetworkCommand, PeerId, RequestId, Service};
use cassowary_types::{Backoff, NetworkConfig, Timestamp};

use super::limits::MAX_STATUS_BYTES;
use super::requester::Requester;
use crate::import::Context;

/// The regular exchange is after the slot's payload and votes, and before the next proposal.
const STATUS_TWELFTHS: u32 = 10;
/// Regular exchanges that a node starts per slot. Its peers start as many with it.
const REGULAR_PEER_COUNT: usize = 2;
/// New peers per slot that get a status at once. The others wait for their turn.
const NEW_PEER_COUNT: usize = 4;
/// Peers that are told about fetched data, which gossip does not forward.
const ANNOUNCEMENT_PEER_COUNT: usize = 4;
const MAX_ANNOUNCEMENTS_PER_SLOT: u32 = 6;
/// With short slots, a busy node can take this long to receive any status.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
struct StatusPeer {
    /// When the peer connected, or either side last sent a status.
    last_exchange_time: Timestamp,
    has_sent_status: bool,
    due_time: Option<Timestamp>,
    request_id: Option<RequestId>,
    request_time: Timestamp,
    backoff: Backoff,
    /// When the peer last answered a request, and how long that took.
    last_answer: Option<(Timestamp, Duration)>,
}

pub struct Exchange {
    config: NetworkConfig,
    peers: BTreeMap<PeerId, StatusPeer>,
    regular_time: Timestamp,
    /// When a current peer last sent a status, or the node last searched for one.
    pub current_peer_time: Timestamp,
    /// The peers that have connected since the last regular exchange.
    new_peer_count: usize,
    /// When the oldest data arrived that has not been announced.
    fetch_time: Option<Timestamp>,
    earliest_announcement_time: Timestamp,
    /// Of the last two peers that answered a request, so that one peer cannot raise the estimate.
    round_trips: [(Option<PeerId>, Duration); 2],
    /// A node that is not current exchanges a status with every peer in every slot.
    pub is_current: bool,
}

impl Exchange {
    pub fn new(config: NetworkConfig, now: Timestamp) -> Self {
        Self {
            config,
            peers: BTreeMap::new(),
            regular_time: Timestamp::ZERO,
            current_peer_time: now,
            new_peer_count: 0,
            fetch_time: None,
            earliest_announcement_time: Timestamp::ZERO,
            round_trips: Default::default(),
            is_current: false,
        }
    }

    pub fn add_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.new_peer_count += 1;
        let due_time = (!self.is_current || self.new_peer_count <= NEW_PEER_COUNT).then_some(now);
        self.peers.insert(
            peer,
            StatusPeer { last_exchange_time: now, due_time, ..StatusPeer::default() },
        );
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Schedules an exchange with `peer` at `time`.
    pub fn request_status(&mut self, peer: PeerId, time: Timestamp) {
        if let Some(entry) = self.peers.get_mut(&peer) {
            entry.due_time = Some(entry.due_time.map_or(time, |other| other.min(time)));
        }
    }

    pub fn request_announcement(&mut self, now: Timestamp) {
        self.fetch_time.get_or_insert(now);
    }

    pub fn record_status(&mut self, peer: PeerId, now: Timestamp) {
        if let Some(entry) = self.peers.get_mut(&peer) {
            (entry.last_exchange_time, entry.has_sent_status) = (now, true);
            entry.backoff.reset();
        }
    }

    /// Returns the round trip to assume for a `peer` that has not just answered a request. Other peers
    /// cannot raise it above that of its own answer in the last slot.
    pub fn estimate_round_trip(&self, peer: PeerId, now: Timestamp) -> Duration {
        let answer = self.peers.get(&peer).and_then(|entry| entry.last_answer);
        let answer = answer.filter(|(time, _)| now < *time + self.config.get_slot_duration());
        let estimate = self.round_trips[0].1.min(self.round_trips[1].1);
        answer.map_or(estimate, |(_, round_trip)| round_trip.min(estimate))
    }

    /// Returns the round trip if `id` is the status request to `peer`, and is answered. If that failed,
    /// the peer may be behind a partition, and is asked until it answers.
    pub fn finish_request(
        &mut self,
        (id, peer): (RequestId, PeerId),
        is_answered: bool,
        requester: &mut Requester,
        now: Timestamp,
    ) -> Option<Duration> {
        let entry = self.peers.get_mut(&peer).filter(|it| it.request_id == Some(id))?;
        entry.request_id = None;
        if !is_answered {
            requester.record_failure(&mut entry.backoff, now);
            entry.due_time = Some(entry.backoff.get_retry_time());
            return None;
        }
        let round_trip = now.saturating_sub(entry.request_time);
        entry.last_answer = Some((now, round_trip));
        let other = self.round_trips[usize::from(self.round_trips[0].0 == Some(peer))];
        self.round_trips = [(Some(peer), round_trip), other];
        Some(round_trip)
    }

    /// Makes the `count` idle peers due whose last exchange is the oldest. Peers that have never sent a
    /// status displace at most half of the others, so that a burst of connections cannot suspend repair.
    fn select_peers(&mut self, count: usize, now: Timestamp) {
        let mut peers: Vec<&mut StatusPeer> = (self.peers.values_mut())
            .filter(|entry| entry.request_id.is_none() && entry.due_time.is_none())
            .collect();
        peers.sort_by_key(|entry| entry.last_exchange_time);
        let mut unknown_count = 0;
        let (preferred, deferred): (Vec<_>, Vec<_>) = peers.into_iter().partition(|entry| {
            unknown_count += usize::from(!entry.has_sent_status);
            entry.has_sent_status || unknown_count <= count / 2
        });
        preferred
            .into_iter()
            .chain(deferred)
            .take(count)
            .for_each(|entry| entry.due_time = Some(now));
    }

    /// An announcement waits up to one interval for `idle_time`, so that it covers blocks, payloads
    /// and votes at once.
    fn get_announcement_time(&self, idle_time: Timestamp) -> Option<Timestamp> {
        let latest_time =
            self.fetch_time? + self.config.get_slot_duration() / MAX_ANNOUNCEMENTS_PER_SLOT;
        Some(idle_time.min(latest_time).max(self.earliest_announcement_time))
    }

    pub fn send_statuses(
        &mut self,
        mut encode_request: impl FnMut() -> Vec<u8>,
        idle_time: Timestamp,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let (now, slot_duration) = (context.now, self.config.get_slot_duration());
        if now >= self.regular_time {
            let time = self.config.get_slot_time(self.config.get_slot_at(now), STATUS_TWELFTHS);
            self.regular_time = if time > now { time } else { time + slot_duration };
            self.new_peer_count = 0;
            // Dead peers take two slots to time out, and waiting ones never do.
            let silence = now.saturating_sub(self.current_peer_time);
            if self.is_current && silence > slot_duration.max(MIN_SILENCE_TIMEOUT) {
                self.current_peer_time = now;
                context.commands.push(NetworkCommand::FindHistoryPeers);
            }
            self.select_peers(if self.is_current { REGULAR_PEER_COUNT } else { usize::MAX }, now);
        }
        if self.get_announcement_time(idle_time).is_some_and(|time| time <= now) {
            self.fetch_time = None;
            self.earliest_announcement_time = now + slot_duration / MAX_ANNOUNCEMENTS_PER_SLOT;
            self.select_peers(ANNOUNCEMENT_PEER_COUNT, now);
        }
        let mut body = None;
        for (peer, entry) in &mut self.peers {
            if entry.request_id.is_none() && entry.due_time.take_if(|it| *it <= now).is_some() {
                let body = body.get_or_insert_with(&mut encode_request).clone();
                let request = (Service::Chain, body, MAX_STATUS_BYTES);
                entry.request_id = Some(requester.send_request(*peer, "status", request, context));
                (entry.last_exchange_time, entry.request_time) = (now, now);
            }
        }
    }

    pub fn get_deadline(&self, idle_time: Timestamp) -> Timestamp {
        let idle_partners = self.peers.values().filter(|entry| entry.request_id.is_none());
        (idle_partners.filter_map(|entry| entry.due_time))
            .chain(self.get_announcement_time(idle_time))
            .fold(self.regular_time, Timestamp::min)
    }

    /// Asks every peer for its status again.
    pub fn reset_timers(&mut self, now: Timestamp) {
        (self.regular_time, self.earliest_announcement_time) = (now, now);
        for entry in self.peers.values_mut() {
            (entry.last_exchange_time, entry.due_time) = (now, Some(now));
        }
    }
}
