//! The shares that connected peers claim in their address records.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cassowary_types::p2p::PeerId;
use cassowary_types::share::{Segment, ShareRecord};

#[derive(Default)]
pub struct Holders {
    /// Each record, with whether its peer accepts connections.
    records: BTreeMap<PeerId, (ShareRecord, bool)>,
}

impl Holders {
    pub fn set_record(&mut self, peer: PeerId, record: ShareRecord, is_listening: bool) {
        self.records.insert(peer, (record, is_listening));
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.records.remove(&peer);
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

    /// Counts the peers that announce all of `segment`, and that any node can dial.
    pub fn count_public_copies(&self, segment: Segment) -> usize {
        let is_copy = |(record, is_listening): &&(ShareRecord, bool)| {
            *is_listening && record.announces_payloads(segment)
        };
        self.records.values().filter(is_copy).count()
    }
}
