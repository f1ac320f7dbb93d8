//! Keeps the peers that are downloading a checkpoint or finalized blocks connected to a holder.
//!
//! Such a peer has earned little score, so a full peer table evicts it first, and then refuses it
//! for two slots. Often no other node has the rest of its state.

use std::collections::BTreeMap;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::Action;
use super::limits::{JOINER_IDLE_TIMEOUT, MAX_JOINER_PROTECTION_TIME, MAX_PROTECTED_JOINERS};

#[derive(Debug, Default)]
pub struct JoinerProtection {
    /// Each connected peer's first request.
    start_times: BTreeMap<PeerId, Timestamp>,
    /// The protected peers.
    end_times: BTreeMap<PeerId, Timestamp>,
    actions: Vec<Action>,
}

impl JoinerProtection {
    /// Records a checkpoint or finalized block request from the connected `peer`.
    pub fn record_request(&mut self, peer: PeerId, now: Timestamp) {
        let start_time = *self.start_times.entry(peer).or_insert(now);
        let end_time = (now + JOINER_IDLE_TIMEOUT).min(start_time + MAX_JOINER_PROTECTION_TIME);
        let has_capacity =
            self.end_times.contains_key(&peer) || self.end_times.len() < MAX_PROTECTED_JOINERS;
        if has_capacity && now < end_time && self.end_times.insert(peer, end_time).is_none() {
            self.actions.push(Action::Protect { peer, is_protected: true });
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.start_times.remove(&peer);
        self.end_times.remove(&peer);
        self.actions.retain(|action| *action != Action::Protect { peer, is_protected: true });
    }

    /// Returns the changes of protection.
    pub fn poll_actions(&mut self, now: Timestamp) -> Vec<Action> {
        let expired = self.end_times.extract_if(.., |_, end_time| *end_time <= now);
        self.actions.extend(expired.map(|(peer, _)| Action::Protect { peer, is_protected: false }));
        std::mem::take(&mut self.actions)
    }

    pub fn count_protected_peers(&self) -> usize {
        self.end_times.len()
    }

    /// Returns the time at which `poll_actions` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.end_times.values().copied().min()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cassowary_types::Root;

    use super::*;

    fn get_peer(index: usize) -> PeerId {
        PeerId(Root::repeat_byte(index as u8))
    }

    #[test]
    fn protection_ends_when_idle_and_at_its_limit_despite_requests() {
        let (mut joiners, mut changes) = (JoinerProtection::default(), Vec::new());
        let [idle, active] = [0, 1].map(get_peer);
        joiners.record_request(idle, Timestamp::ZERO);
        for now in (0..100).map(Duration::from_secs) {
            joiners.record_request(active, now);
            changes.extend(joiners.poll_actions(now).into_iter().map(|action| (now, action)));
        }
        let expected = [
            (Timestamp::ZERO, idle, true),
            (Timestamp::ZERO, active, true),
            (JOINER_IDLE_TIMEOUT, idle, false),
            (MAX_JOINER_PROTECTION_TIME, active, false),
        ];
        assert_eq!(
            changes,
            expected
                .map(|(time, peer, is_protected)| (time, Action::Protect { peer, is_protected }))
        );
        assert_eq!(joiners.get_deadline(), None);
    }

    #[test]
    fn peer_beyond_the_limit_is_protected_once_another_has_left() {
        let (mut joiners, now) = (JoinerProtection::default(), Timestamp::ZERO);
        (0..=MAX_PROTECTED_JOINERS).for_each(|index| joiners.record_request(get_peer(index), now));
        assert_eq!(joiners.poll_actions(now).len(), MAX_PROTECTED_JOINERS);
        let peer = get_peer(MAX_PROTECTED_JOINERS);
        joiners.remove_peer(get_peer(0));
        joiners.record_request(peer, now);
        assert_eq!(joiners.poll_actions(now), [Action::Protect { peer, is_protected: true }]);
    }
}
