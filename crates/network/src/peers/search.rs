//! Finds the peers that the node needs: random ones, near ones, and some for subnets and history.
//!
//! Each unmet need dials matching known peers. While one remains, the search runs *rounds* with
//! growing delays, each of which asks a connected peer for hints.

use std::collections::BTreeSet;

use cassowary_types::p2p::{AdvertisedHistory, PeerId};
use cassowary_types::{Backoff, Timestamp};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::known_peers::{Host, Peer};
use super::limits::*;
use super::{Connection, DialTarget, PeerManager, PeerRecord};
use crate::Direction;

/// A reason to dial. A connection that has several keeps the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    BootNode,
    /// The node has fewer than `target_peer_count` peers.
    Any,
    /// Peers within `MAX_NEAR_ROUND_TRIP`, which spread a message through a region.
    Near,
    History,
    /// The subnet with this index.
    Subnet(u8),
    /// Peers that are picked without regard to their claims. They connect the regions and resist
    /// an eclipse.
    Random,
}

#[derive(Default)]
pub(super) struct Search {
    rounds: Backoff,
    /// The dials for near peers that may still miss in this round.
    probe_budget: usize,
    history_started_at: Option<Timestamp>,
    history_ends_at: Timestamp,
    missing_history_count: usize,
    /// The dials that the search for history may still start.
    history_dial_budget: usize,
}

impl Search {
    pub fn restart(&mut self) {
        self.rounds.reset();
    }

    pub fn needs_history(&self, now: Timestamp) -> bool {
        now < self.history_ends_at
    }

    pub fn record_dial_result(
        &mut self,
        need: Option<Need>,
        is_admitted: bool,
        record: &PeerRecord,
    ) {
        if is_admitted {
            self.probe_budget += usize::from(need == Some(Need::Near));
            self.missing_history_count =
                self.missing_history_count.saturating_sub(record.has_history().into());
        }
    }
}

/// A coverage, and whether the node must be a source.
type HistoryFilter = (AdvertisedHistory, bool);

const COMPLETE_SOURCE: HistoryFilter = (AdvertisedHistory::Complete, true);
const PARTIAL_SOURCE: HistoryFilter = (AdvertisedHistory::Partial, true);
const COMPLETE: HistoryFilter = (AdvertisedHistory::Complete, false);
const PARTIAL: HistoryFilter = (AdvertisedHistory::Partial, false);

/// Each dial for history draws one row, and takes the first filter in it that a candidate matches.
///
/// Any node can advertise history, so hostile nodes can outnumber the honest ones in each kind of
/// record. The dials are therefore split between the kinds, and most go to *sources*: nodes from
/// which a peer says that it has verified history. See `journal/swarm.md`.
const HISTORY_FILTER_ORDERS: [&[HistoryFilter]; 4] = [
    &[COMPLETE_SOURCE, PARTIAL_SOURCE, PARTIAL, COMPLETE],
    &[PARTIAL_SOURCE, PARTIAL, COMPLETE],
    &[COMPLETE, PARTIAL],
    &[PARTIAL, COMPLETE],
];

/// Returns the index of the node to dial for `need`. `random_hosts` already have a random peer.
fn find_candidate(
    need: Need,
    candidates: &[&Peer],
    random_hosts: &BTreeSet<Host>,
    random: &mut impl Rng,
) -> Option<usize> {
    let find = |is_match: &dyn Fn(&Peer) -> bool| candidates.iter().position(|it| is_match(it));
    match need {
        Need::Random | Need::Any | Need::BootNode => {
            find(&|peer| !random_hosts.contains(&peer.get_host())).or_else(|| find(&|_| true))
        }
        Need::Subnet(index) => find(&|peer| peer.record.subnets & 1 << index != 0),
        Need::History => HISTORY_FILTER_ORDERS.choose(random)?.iter().find_map(|filter| {
            let (coverage, needs_source) = *filter;
            find(&|it| {
                it.record.get_history() == coverage && (it.is_history_source || !needs_source)
            })
        }),
        Need::Near => [Some(true), None].into_iter().find_map(|estimate| {
            find(&|peer| peer.is_near().or(peer.is_probably_near) == estimate)
        }),
    }
}

impl PeerManager {
    /// Starts a search that adds up to `HISTORY_SEARCH_PEER_COUNT` peers. Calls within a tick of
    /// the last search have no effect.
    pub fn find_history_peers(&mut self, now: Timestamp) {
        if self.search.history_started_at.is_some_and(|it| now < it + self.get_tick_interval()) {
            return;
        }
        if !self.search.needs_history(now) {
            self.reset_boot_queries();
            // A node that was full may grant a lease for this need.
            self.known_peers.forget_refusals();
        }
        let search = &mut self.search;
        search.history_started_at = Some(now);
        search.history_ends_at =
            now + (self.config.slot_duration * 2).max(MIN_HISTORY_SEARCH_DURATION);
        search.missing_history_count = HISTORY_SEARCH_PEER_COUNT;
        search.history_dial_budget = MAX_HISTORY_SEARCH_DIALS;
        self.query_peer(false, now);
        self.dial_candidates(now);
        self.contact_boot_nodes(now);
    }

    /// Records that this node has verified history or a checkpoint piece from `peer`.
    pub fn record_history_source(&mut self, peer: PeerId) {
        if let Some(state) = self.known_peers.get_mut(peer) {
            (state.is_history_source, state.is_verified_source) = (true, true);
            state.undelivered_dial_count = 0;
        }
    }

    pub(super) fn get_random_target(&self) -> usize {
        self.config.target_peer_count / 2
    }

    pub(super) fn count_random_peers(&self) -> usize {
        self.connections.values().filter(|it| it.need == Some(Need::Random)).count()
    }

    fn get_near_target(&self) -> usize {
        self.config.target_peer_count / 2
    }

    /// Leaves out the peers that this node has picked at random.
    fn count_near_peers(&self) -> usize {
        let others = self.connections.iter().filter(|(_, it)| it.need != Some(Need::Random));
        others.filter(|(peer, _)| self.is_near(**peer)).count()
    }

    fn is_near(&self, peer: PeerId) -> bool {
        self.known_peers.get(peer).and_then(Peer::is_near) == Some(true)
    }

    fn count_subnet_peers(&self, index: u8) -> usize {
        self.connections.values().filter(|it| it.record.subnets & 1 << index != 0).count()
    }

    fn iter_subnets(&self) -> impl Iterator<Item = u8> + use<> {
        let subnets = self.record.subnets;
        (0..u64::BITS as u8).filter(move |index| subnets & 1 << index != 0)
    }

    /// Returns the mask of the subscribed subnets that have fewer than `peer_count` connected peers.
    pub(super) fn get_subnets_below(&self, peer_count: usize) -> u64 {
        let indices = self.iter_subnets().filter(|it| self.count_subnet_peers(*it) < peer_count);
        indices.map(|index| 1 << index).sum()
    }

    pub(super) fn count_missing(&self, need: Need, now: Timestamp) -> usize {
        let is_full = self.connections.len() >= self.config.max_peer_count;
        let (target_count, count) = match need {
            Need::Near if is_full => (0, 0),
            Need::Random => (self.get_random_target(), self.count_random_peers()),
            Need::Near => (self.get_near_target(), self.count_near_peers()),
            Need::Subnet(index) => {
                // A node with more subnets than its table can cover would otherwise dial without end.
                (if is_full { 1 } else { SUBNET_PEER_COUNT }, self.count_subnet_peers(index))
            }
            Need::History if self.search.needs_history(now) => {
                (self.search.missing_history_count, 0)
            }
            Need::Any => (self.config.target_peer_count, self.connections.len()),
            Need::History | Need::BootNode => (0, 0),
        };
        target_count.saturating_sub(count)
    }

    /// Returns the slots that inbound peers must leave for this node's own dials.
    pub(super) fn count_reserved_slots(&self, now: Timestamp) -> usize {
        let spare_count = self.config.max_peer_count.saturating_sub(self.config.target_peer_count);
        self.count_missing(Need::Random, now) + self.count_missing(Need::Near, now).min(spare_count)
    }

    /// Returns the unmet needs in the order of their urgency, with the peers that each lacks.
    fn list_needs(&self, now: Timestamp) -> Vec<(Need, usize)> {
        let needs = [Need::Random].into_iter().chain(self.iter_subnets().map(Need::Subnet));
        let needs = needs.chain([Need::History, Need::Near, Need::Any]);
        needs.map(|need| (need, self.count_missing(need, now))).filter(|it| it.1 > 0).collect()
    }

    /// Returns true if a need is unmet with which a boot node can help.
    pub(super) fn needs_peers(&self, now: Timestamp) -> bool {
        self.list_needs(now).iter().any(|(need, _)| *need != Need::Near)
    }

    pub(super) fn run_search(&mut self, now: Timestamp) {
        if self.list_needs(now).is_empty() {
            return self.search.restart();
        }
        if self.search.rounds.is_due(now) && !self.connections.is_empty() {
            let needs_peers = self.needs_peers(now);
            let max_slots = if needs_peers { 4 } else { MAX_QUERY_INTERVAL_SLOTS };
            let delays = self.get_tick_interval()..=self.config.slot_duration * max_slots;
            self.search.rounds.record_failure(delays, now, &mut self.random);
            self.search.probe_budget = PROBES_PER_ROUND;
            self.query_peer(!needs_peers, now);
        }
        self.dial_candidates(now);
    }

    /// Closes the youngest unneeded link if this node has more than its share of the network's links.
    /// Heals and history searches add links, which would otherwise fill every table.
    pub(super) fn close_surplus_connection(&mut self, now: Timestamp) {
        let is_own = |connection: &&Connection| match connection.need {
            None => connection.direction == Direction::Outbound,
            // These fill the table of a starting node, and add up only over partitions.
            Some(Need::Any) => connection.is_repair,
            Some(need) => !matches!(need, Need::BootNode | Need::Subnet(_)),
        };
        let target_count = self.config.target_peer_count;
        if self.connections.len() <= 2 * target_count
            || self.connections.values().filter(is_own).count() <= target_count
        {
            return;
        }
        let scarce_subnets = self.get_subnets_below(SUBNET_PEER_COUNT + 1);
        let surplus_connections = self.connections.iter().filter(|(peer, it)| {
            let is_in_use = it.is_protected || it.is_provider || it.is_child || it.lease.is_some();
            let is_needed = match it.need {
                None => it.direction == Direction::Inbound,
                Some(Need::BootNode) => true,
                Some(Need::Random) => self.count_random_peers() <= self.get_random_target(),
                Some(Need::Near) => self.count_near_peers() <= self.get_near_target(),
                Some(Need::History) => self.is_established(**peer),
                Some(Need::Any | Need::Subnet(_)) => false,
            };
            !is_in_use && !is_needed && it.record.subnets & scarce_subnets == 0
        });
        if let Some((&peer, _)) = surplus_connections.max_by_key(|(_, it)| it.first_connected_at) {
            // The peer redials once, and a refusal ends that.
            self.disconnect_peer(peer, "surplus", self.get_tick_interval() * 3, now);
        }
    }

    /// Asks a random peer for hints. Only a near peer knows which other nodes are near.
    fn query_peer(&mut self, prefers_near: bool, now: Timestamp) {
        let peers = self.connections.keys().copied();
        let near_peers =
            Vec::from_iter(peers.clone().filter(|it| prefers_near && self.is_near(*it)));
        let near_peer = near_peers.choose(&mut self.random).copied();
        if let Some(peer) = near_peer.or_else(|| peers.choose(&mut self.random)) {
            self.send_exchange(peer, true, now);
        }
    }

    pub(super) fn dial_candidates(&mut self, now: Timestamp) {
        for (need, target) in self.select_dials(now) {
            self.start_dial(target, Some(need), false, now);
        }
    }

    fn select_dials(&mut self, now: Timestamp) -> Vec<(Need, DialTarget)> {
        let needs = self.list_needs(now);
        // A lost peer that has failed once is not expected to answer.
        let mut pending = Vec::from_iter(self.dials.values().filter_map(|dial| {
            let peer =
                self.known_peers.get(dial.target.peer.filter(|_| dial.holder_query.is_none())?)?;
            (!dial.is_repair || !peer.has_failed).then_some((dial.need, peer))
        }));
        let search_dials =
            self.dials.values().filter(|it| !it.is_repair && it.holder_query.is_none());
        let dial_count = search_dials.filter(|it| it.need != Some(Need::BootNode)).count();
        let capacity = MAX_CONCURRENT_DIALS.saturating_sub(dial_count);
        if needs.is_empty() || capacity == 0 {
            return Vec::new();
        }
        let mut candidates =
            Vec::from_iter(self.known_peers.iter().filter(|it| self.is_dialable(it, now)));
        candidates.shuffle(&mut self.random);
        candidates.sort_by_key(|peer| (peer.score < 0, peer.has_failed));
        let connected = (self.connections.iter())
            .filter_map(|(peer, connection)| Some((connection.need, self.known_peers.get(*peer)?)));
        let peers = connected.chain(pending.iter().copied());
        let random_peers = peers.filter(|(need, _)| *need == Some(Need::Random));
        let mut random_hosts = BTreeSet::from_iter(random_peers.map(|(_, peer)| peer.get_host()));

        let (mut dials, mut reserved_count) = (Vec::new(), 0);
        for (need, missing_count) in needs {
            let is_counted = |(other, peer): &&(Option<Need>, &Peer)| match need {
                Need::Subnet(index) => peer.record.subnets & 1 << index != 0,
                Need::Any => true,
                _ => *other == Some(need),
            };
            let mut count = missing_count.saturating_sub(pending.iter().filter(is_counted).count());
            if need == Need::Near {
                // Each reply brings better hints, and other nodes dial meanwhile.
                reserved_count = count;
                count =
                    count.saturating_sub(missing_count.saturating_sub(MAX_CONCURRENT_NEAR_DIALS));
                count = count.min(self.search.probe_budget);
            } else if need == Need::History {
                count = count.min(self.search.history_dial_budget);
            } else if need == Need::Any
                && self.search.rounds.get_failure_count() < NEAR_SEARCH_ROUNDS
                && candidates.len() > count
            {
                count = count.saturating_sub(reserved_count);
            }
            for _ in 0..count.min(capacity - dials.len()) {
                let index = find_candidate(need, &candidates, &random_hosts, &mut self.random);
                let Some(peer) = index.map(|index| candidates.remove(index)) else { break };
                match need {
                    Need::Near => {
                        self.search.probe_budget -= 1;
                        reserved_count -= 1;
                    }
                    Need::History => self.search.history_dial_budget -= 1,
                    _ => _ = random_hosts.insert(peer.get_host()),
                }
                pending.push((Some(need), peer));
                dials.extend(self.select_target(peer).map(|target| (need, target)));
            }
        }
        dials
    }

    pub(super) fn is_dialable(&self, peer: &Peer, now: Timestamp) -> bool {
        let id = peer.record.get_peer();
        peer.backoff.is_due(now)
            && now >= peer.refused_until
            && peer.record.get_address().is_some()
            && !self.connections.contains_key(&id)
            && self.lost_peers.get(id).is_none()
            && !peer.record.iter_addresses().any(|address| self.dials.contains_key(&address))
    }

    /// Starts with a family in which this node has reached others, and alternates after failures.
    pub(super) fn select_target(&self, peer: &Peer) -> Option<DialTarget> {
        let mut addresses = Vec::from_iter(peer.record.iter_addresses());
        addresses.sort_by_key(|it| self.observed_ips[usize::from(it.is_ipv6())].is_none());
        let failure_count = if peer.has_failed { peer.backoff.get_failure_count() } else { 0 };
        let index = (failure_count as usize).checked_rem(addresses.len())?;
        Some(DialTarget { address: addresses[index], peer: Some(peer.record.get_peer()) })
    }
}
