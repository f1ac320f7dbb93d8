//! Makes a congested holder upload what the swarm does not have yet.
//!
//! A joiner sees only its own peers, so it cannot tell what a holder has just given to others. The
//! holder therefore leaves those items out of its announcements, and lets a joiner look elsewhere
//! first for a checkpoint that others already serve. Both only delay a peer by a few seconds.

use std::collections::{BTreeMap, VecDeque};

use cassowary_types::p2p::PeerId;
use cassowary_types::{Epoch, Timestamp};

use super::inventory::{Inventory, Item};
use super::limits::*;

#[derive(Debug, Default)]
pub struct RecentUploads {
    items: Inventory,
    /// The members of `items` with their upload times, oldest first.
    order: VecDeque<(Timestamp, Item)>,
    /// The oldest checkpoint of a recent state upload, and the time of that upload.
    oldest_checkpoint: Option<(Epoch, Timestamp)>,
    /// Each connected peer's first poll, or its last request for an item that is not in `items`.
    progress_times: BTreeMap<PeerId, Timestamp>,
    /// Each connected peer's first checkpoint status request.
    status_times: BTreeMap<PeerId, Timestamp>,
}

impl RecentUploads {
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.progress_times.remove(&peer);
        self.status_times.remove(&peer);
    }

    pub fn record_request(&mut self, peer: PeerId, item: Item, now: Timestamp) {
        if !self.items.contains(item) {
            self.progress_times.insert(peer, now);
        }
    }

    /// `item` must be one that the node holds, which bounds its index.
    pub fn record_upload(&mut self, item: Item, now: Timestamp) {
        if !self.items.contains(item) {
            self.items.insert(item);
            self.order.push_back((now, item));
        }
        self.remove_expired(now);
    }

    fn remove_expired(&mut self, now: Timestamp) {
        while let Some((time, item)) = self.order.front().copied()
            && (time + RECENT_UPLOAD_TIME <= now || self.order.len() > MAX_RECENT_UPLOADS)
        {
            self.order.pop_front();
            self.items.remove(item);
        }
    }

    /// Returns the items to leave out of the answer to a poll of `peer`. A peer that has no use for
    /// the others sees all, so nobody can hide an item by requesting it.
    pub fn get_hidden_items(&mut self, peer: PeerId, now: Timestamp) -> Option<&Inventory> {
        self.remove_expired(now);
        let progress_time = *self.progress_times.entry(peer).or_insert(now);
        (now < progress_time + MAX_HIDING_TIME).then_some(&self.items)
    }

    pub fn record_checkpoint_upload(&mut self, epoch: Epoch, now: Timestamp) {
        if !self.is_checkpoint_spread(epoch.saturating_sub(1), now) {
            self.oldest_checkpoint = Some((epoch, now));
        }
    }

    /// A joiner that has caught up serves its own checkpoint and all later ones.
    fn is_checkpoint_spread(&self, epoch: Epoch, now: Timestamp) -> bool {
        (self.oldest_checkpoint)
            .is_some_and(|(oldest, time)| oldest <= epoch && now < time + RECENT_UPLOAD_TIME)
    }

    /// Returns whether to answer a status request of `peer` for `epoch` as busy.
    pub fn should_defer_checkpoint(&mut self, peer: PeerId, epoch: Epoch, now: Timestamp) -> bool {
        let first_time = *self.status_times.entry(peer).or_insert(now);
        now < first_time + CHECKPOINT_DEFERRAL_TIME && self.is_checkpoint_spread(epoch, now)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;
    use crate::backfill::ItemKind;

    const PEER: PeerId = PeerId(Root::ZERO);

    #[test]
    fn uploaded_item_is_hidden_only_while_the_peer_requests_others() {
        let [uploaded, other] = [1, 2].map(|index| Item { kind: ItemKind::Chunk, index });
        let mut uploads = RecentUploads::default();
        let is_hidden = |uploads: &mut RecentUploads, now| {
            uploads.get_hidden_items(PEER, now).is_some_and(|items| items.contains(uploaded))
        };
        uploads.record_upload(uploaded, Timestamp::ZERO);
        assert!(is_hidden(&mut uploads, Timestamp::ZERO));
        uploads.record_request(PEER, uploaded, MAX_HIDING_TIME);
        assert!(!is_hidden(&mut uploads, MAX_HIDING_TIME));
        uploads.record_request(PEER, other, MAX_HIDING_TIME);
        assert!(is_hidden(&mut uploads, MAX_HIDING_TIME));
        uploads.record_request(PEER, other, RECENT_UPLOAD_TIME);
        assert!(!is_hidden(&mut uploads, RECENT_UPLOAD_TIME));
    }

    #[test]
    fn checkpoint_is_deferred_briefly_unless_it_is_older_than_all_uploaded_ones() {
        let (mut uploads, now) = (RecentUploads::default(), Timestamp::ZERO);
        assert!(!uploads.should_defer_checkpoint(PEER, 10, now));
        uploads.record_checkpoint_upload(10, now);
        uploads.record_checkpoint_upload(12, now);
        let is_deferred = [9, 10, 11].map(|it| uploads.should_defer_checkpoint(PEER, it, now));
        assert_eq!(is_deferred, [false, true, true]);
        assert!(!uploads.should_defer_checkpoint(PEER, 10, CHECKPOINT_DEFERRAL_TIME));
    }
}
