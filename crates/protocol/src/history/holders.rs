//! The shares that connected peers claim in their address records.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cassowary_history::BlocksRequest;
use cassowary_history::messages::HistoryQuery;
use cassowary_types::Timestamp;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::PeerId;
use cassowary_types::share::{Segment, ShareRecord};

use super::outbox::{Outbox, POLL_TIMEOUT, Purpose};

/// A default deletes a segment only while this many connected peers announce it, so never down to a single copy.
/// Announcements are unproven, so they never suffice: see `is_segment_promised`.
pub const MIN_ANNOUNCED_COPIES: usize = 2;
/// A larger block is answered with a size notice, which is enough.
const MAX_PROBE_RESPONSE_BYTES: usize = 1024;

/// A request that shows whether the process which sent a record still runs. Its connection outlasts a kill.
struct Probe {
    /// `POLL_TIMEOUT` after the request. The response counts until then.
    expiry_time: Timestamp,
    is_answered: bool,
}

#[derive(Default)]
pub struct Holders {
    /// Each record, with whether its peer accepts connections.
    records: BTreeMap<PeerId, (ShareRecord, bool)>,
    probes: BTreeMap<PeerId, Probe>,
}

impl Holders {
    pub fn set_record(&mut self, peer: PeerId, record: ShareRecord, is_listening: bool) {
        self.records.insert(peer, (record, is_listening));
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.records.remove(&peer);
        self.probes.remove(&peer);
    }

    /// Returns `None` for a peer of release 0.5.3, and for one that has no anchor yet.
    pub fn get_record(&self, peer: PeerId) -> Option<ShareRecord> {
        self.records.get(&peer).map(|(record, _)| *record)
    }

    /// Returns the peers that may store `segment`, from the strongest claim to the weakest.
    pub fn list_holders(&self, segment: Segment) -> Vec<PeerId> {
        let claims = self
            .records
            .iter()
            .filter_map(|(peer, (record, _))| Some((record.get_claim(segment)?, *peer)));
        let mut claims = Vec::from_iter(claims);
        claims.sort_by_key(|(claim, _)| Reverse(*claim));
        claims.into_iter().map(|(_, peer)| peer).collect()
    }

    /// Returns whether a peer says that it stores `segment`.
    pub fn is_announced(&self, segment: Segment) -> bool {
        self.records.values().any(|(record, _)| record.announces(segment))
    }

    /// Returns whether `MIN_ANNOUNCED_COPIES` peers that any node can dial announce all of `segment`, and have just
    /// answered a probe. Sends the probes that are missing for that.
    pub(super) fn confirm_copies(
        &mut self,
        segment: Segment,
        outbox: &mut Outbox,
        now: Timestamp,
    ) -> bool {
        let copies = self.records.iter().filter_map(|(peer, (record, is_listening))| {
            (*is_listening && record.announces_payloads(segment)).then_some(*peer)
        });
        if copies.clone().count() < MIN_ANNOUNCED_COPIES {
            return false;
        }
        self.probes.retain(|_, probe| now < probe.expiry_time);
        let request = BlocksRequest { start_slot: segment * SLOTS_PER_CHUNK, slot_count: 1 };
        let is_confirmed = |peer: &PeerId| {
            let send_probe = || {
                let (query, expiry_time) = (HistoryQuery::Blocks(request), now + POLL_TIMEOUT);
                let purpose = Purpose::Probe { expiry_time };
                outbox.send_query(*peer, query, MAX_PROBE_RESPONSE_BYTES, POLL_TIMEOUT, purpose);
                Probe { expiry_time, is_answered: false }
            };
            self.probes.entry(*peer).or_insert_with(send_probe).is_answered
        };
        copies.filter(is_confirmed).count() >= MIN_ANNOUNCED_COPIES
    }

    /// Records the successful response to the probe with `expiry_time`, and returns whether that still counts.
    pub(super) fn handle_probe_response(
        &mut self,
        peer: PeerId,
        expiry_time: Timestamp,
        now: Timestamp,
    ) -> bool {
        let probe = self.probes.get_mut(&peer).filter(|it| it.expiry_time == expiry_time);
        probe.filter(|_| now < expiry_time).map(|probe| probe.is_answered = true).is_some()
    }
}
