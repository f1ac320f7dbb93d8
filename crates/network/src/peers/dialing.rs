//! Selects whom to dial and whom to ask for addresses.

use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{HistoryCoverage, PeerId};
use metrics::counter;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::admission::Priority;
use super::history_search::take_history_candidate;
use super::{DialTarget, Hello, HelloReply, PeerAction, PeerManager, PeerRecord, split_bits};
use crate::Direction;
use crate::limits::*;

#[derive(Clone, Default)]
pub(super) struct BootNode {
    /// Known after the first handshake.
    peer: Option<PeerId>,
    is_unreachable: bool,
    /// The last contact, or the last attempt while the node is unreachable.
    contacted_at: Option<Timestamp>,
    /// The time from `contacted_at` to the next contact while peers are needed. It doubles with
    /// each contact, so that a need that cannot be met does not load the boot node.
    backoff: Duration,
    refresh_at: Timestamp,
    /// The time between two dials while the node has never answered.
    retry_interval: Duration,
}

impl BootNode {
    pub fn request_contact(&mut self) {
        (self.backoff, self.refresh_at) = (Duration::ZERO, Timestamp::ZERO);
    }
}

/// A peer whose connection failed. It is redialled until it answers or is displaced.
pub(super) struct LostPeer {
    pub peer: PeerId,
    pub is_selected: bool,
    address: SocketAddr,
    /// The connection timed out, as in a partition, and was not closed by the peer.
    is_timed_out: bool,
    retry_at: Timestamp,
}

#[derive(Default)]
pub(super) struct HistorySearch {
    started_at: Option<Timestamp>,
    expires_at: Timestamp,
    missing_peer_count: usize,
}

impl HistorySearch {
    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.expires_at
    }
}

impl PeerManager {
    fn get_redial_interval(&self) -> Duration {
        self.config.slot_duration / 2
    }

    /// Returns the hello for `peer`, whose identity the dial of `target` has just proven, or
    /// `None` if the connection is not needed, which ends the dial.
    pub fn create_dial_hello(
        &mut self,
        target: DialTarget,
        peer: PeerId,
        now: Timestamp,
    ) -> Option<Hello> {
        let is_reconnecting = self.is_reconnect(target, peer);
        if let DialTarget::BootNode(index) = target {
            self.boot_nodes.get_mut(index)?.peer = Some(peer);
        }
        if self.is_connected(peer) || self.is_refused(peer) {
            self.dials.remove(&target);
            return None;
        }
        Some(Hello { is_reconnecting, ..self.create_hello(true, now) })
    }

    fn is_reconnect(&self, target: DialTarget, peer: PeerId) -> bool {
        let is_unreachable =
            |index| self.boot_nodes.get(index).is_some_and(|boot: &BootNode| boot.is_unreachable);
        self.lost_peers.iter().any(|lost| lost.peer == peer)
            || matches!(target, DialTarget::BootNode(index) if is_unreachable(index))
    }

    /// Ends the dial of `target` and returns true if the connection is admitted.
    pub fn handle_dial_reply(
        &mut self,
        target: DialTarget,
        peer: PeerId,
        remote_address: SocketAddr,
        reply: &HelloReply,
        now: Timestamp,
    ) -> bool {
        let is_selected = self.dials.remove(&target) == Some(true);
        let record = self.store_reply(peer, remote_address, reply, now);
        let has_history = record.get_history() != HistoryCoverage::Recent;
        let priority = if self.is_reconnect(target, peer) {
            Some(Priority::Reconnect)
        } else if record.subnets & self.get_subnets_below(SUBNET_PEER_COUNT) != 0 {
            Some(Priority::Subnet)
        } else {
            (has_history && self.history_search.is_active(now)).then_some(Priority::History)
        };
        if let DialTarget::BootNode(index) = target {
            self.record_boot_contact(index, now);
        }
        // A peer that refuses is reachable, so it is no longer lost.
        self.lost_peers.retain(|lost| lost.peer != peer);
        let mut redial_delay = self.config.slot_duration * 2;
        if has_history && !reply.is_accepted && self.create_hello(false, now).needs_checkpoint() {
            redial_delay = redial_delay.min(CHECKPOINT_REDIAL_DELAY);
        }
        self.address_book.defer_dial(peer, now + redial_delay);
        let is_admitted = reply.is_accepted
            && self.admit_peer(
                record,
                remote_address,
                Direction::Outbound,
                is_selected,
                priority,
                now,
            );
        if is_admitted && has_history {
            let search = &mut self.history_search;
            search.missing_peer_count = search.missing_peer_count.saturating_sub(1);
        }
        self.start_dials(now);
        is_admitted
    }

    /// Ends the dial of `target` after a failure to connect, authenticate or exchange hellos.
    pub fn handle_dial_failure(&mut self, target: DialTarget, now: Timestamp) {
        counter!("cassowary_peer_dial_failures_total").increment(1);
        self.dials.remove(&target);
        match target {
            DialTarget::Peer(peer, _) => {
                self.address_book.record_failure(peer, self.config.slot_duration, now);
            }
            DialTarget::BootNode(index) => {
                // A boot node that has never answered may be overloaded by a mass start.
                let interval = self.get_redial_interval();
                let max_interval = interval * if self.peers.is_empty() { 3 } else { 8 };
                let factor = self.random.random_range(1.0..3.0);
                if let Some(boot) = self.boot_nodes.get_mut(index) {
                    if boot.peer.is_none() {
                        let next_interval =
                            boot.retry_interval.max(interval / 2).min(max_interval / 2);
                        boot.retry_interval = next_interval.mul_f64(factor);
                        boot.contacted_at = Some(now);
                    }
                    boot.is_unreachable = true;
                }
            }
        }
        // Waiting for the next tick would leave a gap without a SYN.
        self.redial_lost_peers(now);
    }

    /// Removes `peer` after a failure of its connection, and schedules its redial.
    pub(super) fn lose_peer(&mut self, peer: PeerId, is_timed_out: bool, now: Timestamp) {
        let Some(state) = self.peers.remove(&peer) else { return };
        let cause = if is_timed_out { "idle_timeout" } else { "closed" };
        counter!("cassowary_peer_disconnects_total", "cause" => cause).increment(1);
        for boot in self.boot_nodes.iter_mut().filter(|boot| boot.peer == Some(peer)) {
            boot.is_unreachable = true;
        }
        let dialled_address =
            (state.direction == Direction::Outbound).then_some(state.remote_address);
        let Some(address) = dialled_address.or(state.record.get_address()) else { return };
        let is_selected = state.is_selected;
        self.lost_peers.push(LostPeer { peer, is_selected, address, is_timed_out, retry_at: now });
        if self.lost_peers.len() > MAX_LOST_PEERS {
            // Churn on this side of a partition must not displace the peers on the other side.
            let index = self.lost_peers.iter().position(|lost| !lost.is_timed_out);
            self.lost_peers.remove(index.unwrap_or(0));
        }
    }

    /// Starts a search that adds up to `HISTORY_SEARCH_PEER_COUNT` peers. Calls within a tick of
    /// the last search have no effect.
    pub fn find_history_peers(&mut self, now: Timestamp) {
        let search = &self.history_search;
        if search.started_at.is_some_and(|time| now < time + self.get_tick_interval()) {
            return;
        }
        if !search.is_active(now) {
            self.boot_nodes.iter_mut().for_each(|boot| boot.backoff = Duration::ZERO);
        }
        self.history_search = HistorySearch {
            started_at: Some(now),
            expires_at: now + (self.config.slot_duration * 2).max(HANDSHAKE_TIMEOUT),
            missing_peer_count: HISTORY_SEARCH_PEER_COUNT,
        };
        self.next_query_at = now;
        self.query_random_peer(now);
        self.start_dials(now);
    }

    /// Returns how many peers are missing to reach the total target and that of selected peers.
    fn count_missing_peers(&self) -> usize {
        let missing_count = self.config.target_peer_count.saturating_sub(self.peers.len());
        missing_count.max(self.get_selected_target().saturating_sub(self.count_selected_peers()))
    }

    fn needs_peers(&self, now: Timestamp) -> bool {
        self.count_missing_peers() > 0
            || self.get_subnets_below(SUBNET_PEER_COUNT) != 0
            || (self.history_search.is_active(now) && self.history_search.missing_peer_count > 0)
    }

    pub(super) fn query_random_peer(&mut self, now: Timestamp) {
        if now >= self.next_query_at
            && self.needs_peers(now)
            && let Some(&peer) = self.peers.keys().choose(&mut self.random)
        {
            self.next_query_at = now + self.config.slot_duration.min(self.get_tick_interval() * 4);
            let hello = self.create_hello(true, now);
            self.actions.push_back(PeerAction::Exchange { peer, hello });
        }
    }

    pub(super) fn start_dials(&mut self, now: Timestamp) {
        self.contact_boot_nodes(now);
        self.redial_lost_peers(now);
        if self.needs_peers(now) {
            self.dial_candidates(now);
        }
    }

    fn get_lost_peer_interval(&self) -> Duration {
        self.config.slot_duration / 3
    }

    /// Returns the time that the TCP handshake with `target` may take. TCP repeats a lost SYN at
    /// growing intervals, so a lost peer gets a new dial instead.
    pub fn get_connect_timeout(&self, target: DialTarget) -> Duration {
        let peer = self.get_target_peer(target);
        let is_lost = self.lost_peers.iter().any(|lost| Some(lost.peer) == peer);
        let minimum = if is_lost { MIN_RECONNECT_TIMEOUT } else { MIN_CONNECT_TIMEOUT };
        self.get_lost_peer_interval().clamp(minimum, HANDSHAKE_TIMEOUT)
    }

    fn redial_lost_peers(&mut self, now: Timestamp) {
        let retry_at = now + self.get_lost_peer_interval();
        let due_targets: Vec<_> = (self.lost_peers.iter_mut())
            .filter(|lost| lost.retry_at <= now)
            .filter(|lost| !self.dials.contains_key(&DialTarget::Peer(lost.peer, lost.address)))
            .map(|lost| {
                lost.retry_at = retry_at;
                (DialTarget::Peer(lost.peer, lost.address), lost.is_selected)
            })
            .collect();
        due_targets
            .into_iter()
            .for_each(|(target, is_selected)| self.start_dial(target, is_selected));
    }

    fn start_dial(&mut self, target: DialTarget, is_selected: bool) {
        let is_same_node = |other: &DialTarget| {
            let peer = self.get_target_peer(target);
            *other == target || (peer.is_some() && peer == self.get_target_peer(*other))
        };
        if !self.dials.keys().any(is_same_node) {
            self.dials.insert(target, is_selected);
            self.actions.push_back(PeerAction::Dial(target));
        }
    }

    fn get_target_peer(&self, target: DialTarget) -> Option<PeerId> {
        match target {
            DialTarget::BootNode(index) => self.boot_nodes.get(index)?.peer,
            DialTarget::Peer(peer, _) => Some(peer),
        }
    }

    /// An unreachable boot node is dialled twice a slot. A reachable one is contacted only while
    /// peers are needed, when the local record changes, and at a long refresh interval.
    fn contact_boot_nodes(&mut self, now: Timestamp) {
        let needs_peers = self.needs_peers(now);
        // Dials in flight may meet the need. Otherwise one boot node at a time is asked.
        let mut may_query = needs_peers && self.dials.is_empty();
        let (count, start) = (self.boot_nodes.len(), usize::from(self.config.local_peer.0[31]));
        for index in (start..start + count).map(|index| index % count) {
            let boot = &self.boot_nodes[index];
            let has_elapsed =
                |interval| boot.contacted_at.is_none_or(|time| now >= time + interval);
            let is_due = if boot.is_unreachable || self.peers.is_empty() {
                has_elapsed(match boot.peer {
                    None => boot.retry_interval,
                    Some(_) => self.get_redial_interval(),
                })
            } else {
                has_elapsed(self.get_tick_interval())
                    && (now >= boot.refresh_at || (may_query && has_elapsed(boot.backoff)))
            };
            let target = DialTarget::BootNode(index);
            may_query &=
                !is_due || boot.is_unreachable || boot.peer.is_some_and(|it| self.is_refused(it));
            match boot.peer {
                _ if !is_due || self.dials.contains_key(&target) => {}
                Some(peer) if self.is_refused(peer) => {}
                Some(peer) if self.is_connected(peer) => {
                    self.record_boot_contact(index, now);
                    let hello = self.create_hello(needs_peers, now);
                    self.actions.push_back(PeerAction::Exchange { peer, hello });
                }
                _ => {
                    let refresh_at = self.draw_refresh_time(now);
                    let boot = &mut self.boot_nodes[index];
                    (boot.contacted_at, boot.refresh_at) = (Some(now), refresh_at);
                    self.start_dial(target, true);
                }
            }
        }
    }

    fn draw_refresh_time(&mut self, now: Timestamp) -> Timestamp {
        let interval = self.config.slot_duration * BOOT_REFRESH_SLOTS;
        now + interval.mul_f64(self.random.random_range(0.5..1.5))
    }

    fn record_boot_contact(&mut self, index: usize, now: Timestamp) {
        let min_backoff = self.get_redial_interval();
        let max_backoff = self.config.slot_duration * BOOT_REFRESH_SLOTS;
        let is_dial_result = self
            .boot_nodes
            .get(index)
            .and_then(|boot| boot.peer)
            .is_none_or(|peer| !self.is_connected(peer));
        let refresh_at = self.draw_refresh_time(now);
        let Some(boot) = self.boot_nodes.get_mut(index) else { return };
        boot.is_unreachable = false;
        boot.contacted_at = Some(now);
        boot.backoff = (boot.backoff * 2).max(min_backoff).min(max_backoff);
        // A dial drew its refresh time when it started, so that a later record change is kept.
        if !is_dial_result {
            boot.refresh_at = refresh_at;
        }
    }

    /// Dials from the address book: first for subnets, then on this host, then for history, then at random.
    fn dial_candidates(&mut self, now: Timestamp) {
        let is_lost = |peer| self.lost_peers.iter().any(|lost| lost.peer == peer);
        let pending_peers: Vec<_> = (self.dials.keys())
            .filter_map(|target| match target {
                DialTarget::Peer(peer, _) if !is_lost(*peer) => Some(*peer),
                _ => None,
            })
            .collect();
        let (pending, mut candidates): (Vec<PeerRecord>, Vec<PeerRecord>) =
            (self.address_book.get_candidates(now))
                .filter(|record| {
                    let peer = record.get_peer();
                    !self.is_connected(peer) && !self.is_refused(peer) && !is_lost(peer)
                })
                .partition(|record| pending_peers.contains(&record.get_peer()));
        candidates.shuffle(&mut self.random);

        let capacity = MAX_CONCURRENT_DIALS.saturating_sub(pending_peers.len());
        let mut selected: Vec<PeerRecord> = Vec::new();
        let mut select =
            |selected: &mut Vec<_>, count: usize, is_match: &dyn Fn(&PeerRecord) -> bool| {
                let count = count.min(capacity - selected.len());
                selected.extend(candidates.extract_if(.., |record| is_match(record)).take(count));
            };
        // A node with more subnets than its table can cover would otherwise evict without end.
        let is_table_full = self.peers.len() + pending_peers.len() >= self.config.max_peer_count;
        let subnet_target = if is_table_full { 1 } else { SUBNET_PEER_COUNT };
        for bit in split_bits(self.record.subnets) {
            let records =
                self.peers.values().map(|peer| &peer.record).chain(&pending).chain(&selected);
            let peer_count = records.filter(|record| record.subnets & bit != 0).count();
            select(&mut selected, subnet_target.saturating_sub(peer_count), &|record| {
                record.subnets & bit != 0
            });
        }
        // Traffic between the nodes of one host costs far less than any other.
        let is_colocated = |record: &PeerRecord| Some(record.get_ip()) == self.local_ip;
        let records = self.peers.values().map(|peer| &peer.record).chain(&pending);
        let count =
            COLOCATED_PEER_COUNT.saturating_sub(records.filter(|it| is_colocated(it)).count());
        select(&mut selected, count, &is_colocated);
        let has_history = |record: &&PeerRecord| record.get_history() != HistoryCoverage::Recent;
        let count = match self.history_search.is_active(now) {
            true => self.history_search.missing_peer_count,
            false => 0,
        };
        let count = count.saturating_sub(pending.iter().filter(has_history).count());
        let records =
            std::iter::from_fn(|| take_history_candidate(&mut candidates, &mut self.random));
        selected.extend(records.take(count.min(capacity - selected.len())));
        let count = self.count_missing_peers().saturating_sub(pending_peers.len() + selected.len());
        selected.extend(candidates.into_iter().take(count.min(capacity - selected.len())));

        for record in selected {
            if let Some(address) = record.get_address() {
                self.start_dial(DialTarget::Peer(record.get_peer(), address), true);
            }
        }
    }
}
