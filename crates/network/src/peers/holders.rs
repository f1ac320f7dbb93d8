//! Finds and dials the holders of a segment. See `docs/shares.md`.

use std::collections::BTreeMap;

use cassowary_types::Timestamp;
use cassowary_types::p2p::AdvertisedHistory;
use cassowary_types::share::{HolderClaim, Segment, Share, ShareRecord};
use rand::seq::{IndexedRandom, IteratorRandom};

use super::known_peers::{Host, Peer};
use super::limits::*;
use super::search::Need;
use super::{Hello, PeerAction, PeerManager, PeerRecord};

/// Why a node dials a holder.
#[derive(Clone, Copy)]
pub(super) struct HolderQuery {
    pub segment: Segment,
    /// Whether it asks for a connection of `transfers`, instead of a regular one.
    pub is_transfer: bool,
}

pub(super) struct HolderSearch {
    query: HolderQuery,
    started_at: Timestamp,
    /// The searches for the segment that have preceded this one, each within `HOLDER_SEARCH_DURATION`.
    repeat_count: usize,
    /// The dials that later hints may still start.
    dial_budget: usize,
}

impl HolderSearch {
    /// If most claimants of a segment are hostile, only the rate of dials shortens its search.
    fn get_max_dial_count(&self) -> usize {
        HOLDER_DIAL_COUNT * if self.repeat_count < SLOW_SEARCH_REPEAT_COUNT { 1 } else { 2 }
    }
}

impl PeerRecord {
    /// A node of release 0.5.3 has no share, and keeps every block that it has.
    fn get_holder_claim(&self, segment: Segment) -> Option<HolderClaim> {
        match self.share == ShareRecord::default() {
            true => {
                (self.get_history() == AdvertisedHistory::Complete).then_some(HolderClaim::Surplus)
            }
            false => self.share.get_claim(segment),
        }
    }
}

/// Returns the relative probability that a search dials `peer`. It is never zero, so no claim hides an honest holder.
///
/// It is inverse to the share, so each identity gets the same number of dials over all segments, whatever it claims.
/// `journal/holder-lookup.md` has the alternatives.
fn compute_dial_weight(peer: &Peer, claim: HolderClaim) -> f64 {
    let share = peer.record.share.share.max(Share::MIN_DEFAULT).get_fraction();
    let claim_weight = match claim {
        HolderClaim::Stored | HolderClaim::Expected => 1.0 / share,
        HolderClaim::Incomplete => 0.25 / share,
        HolderClaim::Surplus => 0.01,
    };
    let failure_count = i32::from(peer.undelivered_dial_count.min(8))
        + i32::from(peer.has_failed)
        + i32::from(peer.score < 0);
    claim_weight * if peer.is_verified_source { 16.0 } else { 1.0 } / 4_f64.powi(failure_count)
}

impl PeerManager {
    pub fn advertise_share(&mut self, share: ShareRecord) {
        self.record.share = share;
    }

    /// Dials a few further holders of `segment`, and asks peers for more if it knows few. Calls
    /// within `HOLDER_QUERY_INTERVAL` of the last for that segment have no effect.
    pub fn find_holders(&mut self, segment: Segment, is_transfer: bool, now: Timestamp) {
        self.holder_searches.retain(|it| now < it.started_at + HOLDER_SEARCH_DURATION);
        let index = self.holder_searches.iter().position(|it| it.query.segment == segment);
        if index.is_some_and(|it| now < self.holder_searches[it].started_at + HOLDER_QUERY_INTERVAL)
        {
            return;
        }
        let repeat_count = index.map_or(0, |it| self.holder_searches[it].repeat_count + 1);
        if let Some(index) =
            index.or((self.holder_searches.len() == MAX_HOLDER_SEARCHES).then_some(0))
        {
            self.holder_searches.remove(index);
        }
        let query = HolderQuery { segment, is_transfer };
        let mut search = HolderSearch { query, started_at: now, repeat_count, dial_budget: 0 };
        search.dial_budget = search.get_max_dial_count();
        if self.dial_holders(&mut search, now)
            < KNOWN_HOLDERS_PER_DIAL * search.get_max_dial_count()
        {
            self.query_holders(segment, now);
        }
        self.holder_searches.push(search);
    }

    /// Lets the running searches use new hints.
    pub(super) fn continue_holder_searches(&mut self, now: Timestamp) {
        let mut searches = std::mem::take(&mut self.holder_searches);
        searches.retain(|it| now < it.started_at + HOLDER_SEARCH_DURATION);
        for search in searches.iter_mut().filter(|it| it.dial_budget > 0) {
            self.dial_holders(search, now);
        }
        self.holder_searches = searches;
    }

    fn query_holders(&mut self, segment: Segment, now: Timestamp) {
        let idle_peers = self.connections.iter().filter(|(_, it)| now >= it.next_holder_query_at);
        let peers = idle_peers.map(|(peer, it)| (*peer, it.remote_address));
        for (peer, address) in peers.sample(&mut self.random, HOLDER_QUERY_PEER_COUNT) {
            let hello = Hello { needed_segment: Some(segment), ..self.create_hello(address, now) };
            self.update_connection(peer, |it| {
                it.next_holder_query_at = now + HOLDER_QUERY_INTERVAL
            });
            self.actions.push_back(PeerAction::Exchange { peer, hello });
        }
    }

    /// Returns the number of known holders that are unconnected, untried and have the segment in their share.
    fn dial_holders(&mut self, search: &mut HolderSearch, now: Timestamp) -> usize {
        let get_claim = |peer: &Peer| {
            let claim = peer.record.get_holder_claim(search.query.segment)?;
            let is_connected = self.transfers.contains_key(&peer.record.get_peer());
            (self.is_dialable(peer, now) && !is_connected).then_some(claim)
        };
        let candidates =
            Vec::from_iter(self.known_peers.iter().filter_map(|it| Some((it, get_claim(it)?))));
        let untried_count = (candidates.iter())
            .filter(|(peer, claim)| {
                *claim > HolderClaim::Surplus && peer.undelivered_dial_count == 0
            })
            .count();
        // The identities on one host share its weight.
        let mut host_counts = BTreeMap::<Host, f64>::new();
        candidates
            .iter()
            .for_each(|(peer, _)| *host_counts.entry(peer.get_host()).or_default() += 1.0);
        let get_weight = |(peer, claim): &(&Peer, HolderClaim)| {
            compute_dial_weight(peer, *claim) / host_counts[&peer.get_host()]
        };
        let pending_count = self.dials.values().filter(|it| it.holder_query.is_some()).count();
        let count = search.dial_budget.min(MAX_HOLDER_DIALS.saturating_sub(pending_count));
        let sample = candidates.sample_weighted(&mut self.random, count, get_weight);
        let sample = Vec::from_iter(sample.into_iter().flatten().copied());
        // A surplus is unlikely to have the segment, so it leaves the budget to hints.
        let mut has_surplus_dial = search.dial_budget < search.get_max_dial_count();
        let targets = Vec::from_iter(sample.into_iter().filter_map(|(peer, claim)| {
            let is_skipped =
                claim == HolderClaim::Surplus && std::mem::replace(&mut has_surplus_dial, true);
            self.select_target(peer).filter(|_| !is_skipped)
        }));
        for target in targets {
            search.dial_budget -= 1;
            self.start_dial(target, Some(Need::History), false, now);
            if let Some(dial) = self.dials.get_mut(&target.address) {
                dial.holder_query = Some(search.query);
            }
            if let Some(peer) = target.peer.and_then(|peer| self.known_peers.get_mut(peer)) {
                peer.undelivered_dial_count = peer.undelivered_dial_count.saturating_add(1);
            }
        }
        untried_count
    }
}
