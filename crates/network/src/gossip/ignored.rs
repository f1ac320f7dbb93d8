//! Bounds gossipsub's records of messages that were not accepted.
//!
//! Its duplicate cache and its delivery records expire only by time, and cannot be evicted. The
//! protocol's rules bound the accepted messages; the others are counted here.

use std::collections::{HashMap, VecDeque};

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use crate::limits::{IGNORED_ID_DURATION, IGNORED_ID_PEER_SHARE, MAX_IGNORED_IDS};

#[derive(Default)]
pub(super) struct IgnoredIds {
    /// The sender and the expiry time of each id, oldest first.
    entries: VecDeque<(PeerId, Timestamp)>,
    peer_counts: HashMap<PeerId, usize>,
}

impl IgnoredIds {
    /// Returns whether gossipsub may see another message of `peer`.
    pub fn has_space(&self, peer: PeerId) -> bool {
        let is_within_share = self.peer_counts.get(&peer) < Some(&IGNORED_ID_PEER_SHARE);
        self.entries.len() < if is_within_share { MAX_IGNORED_IDS } else { MAX_IGNORED_IDS / 2 }
    }

    pub fn insert_id(&mut self, peer: PeerId, now: Timestamp) {
        self.entries.push_back((peer, now + IGNORED_ID_DURATION));
        *self.peer_counts.entry(peer).or_default() += 1;
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some((peer, _)) = self.entries.pop_front_if(|(_, expires_at)| *expires_at <= now)
        {
            let count = self.peer_counts.entry(peer).or_default();
            *count -= 1;
            if *count == 0 {
                self.peer_counts.remove(&peer);
            }
        }
    }

    pub fn count_ids(&self) -> usize {
        self.entries.len()
    }
}
