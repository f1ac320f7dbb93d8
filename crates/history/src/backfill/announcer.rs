//! Holds each peer's availability request until there is something to announce.
//!
//! A joiner announces the items that it has stored. A holder announces those that it has just
//! uploaded: a joiner sees only its own peers, and would otherwise take them for the rarest.

use std::collections::{BTreeMap, VecDeque};

use cassowary_types::Timestamp;
use cassowary_types::p2p::{InboundId, PeerId};

use super::inventory::{Inventory, Item};
use super::limits::{MAX_ANNOUNCEMENT_INTERVAL, MAX_RECENT_UPLOADS, RECENT_UPLOAD_TIME};

#[derive(Debug, Default)]
pub struct Announcer {
    /// The peers that have the current announcement, with their held request and its deadline.
    informed_peers: BTreeMap<PeerId, Option<(InboundId, Timestamp)>>,
    due_requests: Vec<(PeerId, InboundId)>,
    recent_uploads: Inventory,
    /// The members of `recent_uploads` with their upload times, oldest first.
    upload_order: VecDeque<(Timestamp, Item)>,
}

impl Announcer {
    /// Without `waits_for_change`, the request is due at once. So is an earlier one of `peer`.
    pub fn push(&mut self, id: InboundId, peer: PeerId, waits_for_change: bool, now: Timestamp) {
        match self.informed_peers.get_mut(&peer) {
            Some(held @ None) if waits_for_change => {
                *held = Some((id, now + MAX_ANNOUNCEMENT_INTERVAL));
            }
            _ => {
                self.remove_peer(peer);
                self.informed_peers.insert(peer, None);
                self.due_requests.push((peer, id));
            }
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        let held = self.informed_peers.remove(&peer).flatten();
        self.due_requests.extend(held.map(|(id, _)| (peer, id)));
    }

    /// Returns false for a peer that has left since its request.
    pub fn is_informed(&self, peer: PeerId) -> bool {
        self.informed_peers.contains_key(&peer)
    }

    /// Makes the held requests due, and the next request of every other peer.
    pub fn record_change(&mut self) {
        self.informed_peers.retain(|peer, held| {
            held.take().inspect(|(id, _)| self.due_requests.push((*peer, *id))).is_some()
        });
    }

    /// The caller must bound the index of `item`.
    pub fn record_upload(&mut self, item: Item, now: Timestamp) {
        if !self.recent_uploads.contains(item) {
            self.recent_uploads.insert(item);
            self.upload_order.push_back((now, item));
            self.record_change();
        }
    }

    /// Returns the requests to answer now, and the recent uploads that the answers name.
    pub fn take_due_requests(&mut self, now: Timestamp) -> (Vec<(PeerId, InboundId)>, &Inventory) {
        while let Some((time, item)) = self.upload_order.front().copied()
            && (time + RECENT_UPLOAD_TIME <= now || self.upload_order.len() > MAX_RECENT_UPLOADS)
        {
            self.upload_order.pop_front();
            self.recent_uploads.remove(item);
        }
        for (peer, held) in &mut self.informed_peers {
            let expired = held.take_if(|(_, deadline)| *deadline <= now);
            self.due_requests.extend(expired.map(|(id, _)| (*peer, id)));
        }
        (std::mem::take(&mut self.due_requests), &self.recent_uploads)
    }

    /// Returns the time at which `take_due_requests` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.informed_peers.values().flatten().map(|(_, deadline)| *deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;
    use crate::backfill::ItemKind;

    const PEER: PeerId = PeerId(Root::ZERO);

    fn take_due_ids(announcer: &mut Announcer, now: Timestamp) -> Vec<u64> {
        announcer.take_due_requests(now).0.into_iter().map(|(_, id)| id.0).collect()
    }

    #[test]
    fn request_is_held_until_a_change_its_deadline_or_a_disconnection() {
        let (mut announcer, now) = (Announcer::default(), Timestamp::ZERO);
        announcer.push(InboundId(0), PEER, true, now);
        announcer.push(InboundId(1), PEER, true, now);
        assert_eq!(take_due_ids(&mut announcer, now), [0]);
        announcer.record_change();
        announcer.push(InboundId(2), PEER, true, now);
        assert_eq!(take_due_ids(&mut announcer, now), [1]);
        let now = announcer.get_deadline().unwrap();
        assert_eq!(take_due_ids(&mut announcer, now), [2]);
        announcer.push(InboundId(3), PEER, true, now);
        announcer.remove_peer(PEER);
        assert_eq!(take_due_ids(&mut announcer, now), [3]);
        assert!(announcer.informed_peers.is_empty());
    }

    #[test]
    fn upload_between_two_requests_is_announced_at_once_and_expires() {
        let (mut announcer, now) = (Announcer::default(), Timestamp::ZERO);
        let item = Item { kind: ItemKind::Records, index: 7 };
        announcer.push(InboundId(0), PEER, false, now);
        assert_eq!(take_due_ids(&mut announcer, now), [0]);
        announcer.record_upload(item, now);
        announcer.push(InboundId(1), PEER, true, now);
        let (requests, recent_uploads) = announcer.take_due_requests(now);
        assert!(requests == [(PEER, InboundId(1))] && recent_uploads.contains(item));
        assert!(announcer.take_due_requests(RECENT_UPLOAD_TIME).1.is_empty());
    }
}
