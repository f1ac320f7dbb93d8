//! Announcements, through which a node gets the messages that its providers did not push.

use std::collections::{BTreeMap, VecDeque};

use cassowary_types::Timestamp;
use metrics::counter;
use rand::seq::SliceRandom;

use super::Relay;
use super::batches::{Class, encode_messages};
use super::peers::PeerIndex;
use super::wire::{ContentId, Frame, get_topic_mask};
use crate::limits::*;

/// Peers that are told about a message.
const ANNOUNCEMENT_PEER_COUNT: usize = 2;
/// The same for an own message that has not come back, and for one that affects the head if a
/// provider has failed to send it. Other nodes may then have only faulty providers, and with two
/// announcements they would miss over a quarter of the messages.
const WIDE_ANNOUNCEMENT_PEER_COUNT: usize = 8;

/// A message that was announced and has not arrived.
struct Pull {
    /// The first has been asked. The others are next.
    announcers: VecDeque<PeerIndex>,
    /// The peer whose share of `MAX_PULLS` the entry uses.
    owner: PeerIndex,
    retry_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Repair {
    /// For each `Class`, accepted messages with their announcement times, oldest first.
    unannounced: [VecDeque<(Timestamp, ContentId)>; Class::ALL.len()],
    next_round_at: Timestamp,
    pulls: BTreeMap<ContentId, Pull>,
    /// Pulls that each peer started since the last heartbeat, plus its older open ones.
    pull_counts: BTreeMap<PeerIndex, usize>,
}

impl Repair {
    /// Ends the pull of `id`, and returns whether `sender` is the peer that was asked.
    pub fn finish_pull(&mut self, id: ContentId, sender: PeerIndex) -> bool {
        self.pulls.remove(&id).is_some_and(|pull| pull.announcers.front() == Some(&sender))
    }

    pub fn count_pulls(&self) -> usize {
        self.pulls.len()
    }
}

impl Relay {
    /// The announcement waits until the pushed copies have spread, so it is rarely needed.
    pub(super) fn queue_announcement(&mut self, class: Class, id: ContentId, now: Timestamp) {
        let slot_duration = self.config.slot_duration;
        let delay = (class.get_delay(&self.config) * 6).clamp(slot_duration / 8, slot_duration / 2);
        let queue = &mut self.repair.unannounced[class as usize];
        if queue.len() < MAX_CACHED_MESSAGES {
            let previous_time = queue.back().map_or(now, |(time, _)| *time);
            queue.push_back((previous_time.max(now + delay + self.timeout_extension), id));
        }
    }

    /// A round costs several packets. While votes arrive from two providers on average, pushing
    /// works around this node, and they wait for a block's round or for a quarter of a slot.
    fn is_announcement_due(&self, now: Timestamp) -> bool {
        let (mut message_count, mut copy_count) = (0, 0);
        for (queue, class) in self.repair.unannounced.iter().zip(Class::ALL) {
            for (_, id) in queue.iter().take_while(|(time, _)| *time <= now) {
                if class == Class::Immediate || now >= self.repair.next_round_at {
                    return true;
                }
                message_count += 1;
                copy_count += self.messages.get(*id).map_or(0, |message| message.senders.len());
            }
        }
        copy_count < 2 * message_count
    }

    pub(super) fn send_announcements(&mut self, now: Timestamp) {
        if !self.is_announcement_due(now) {
            return;
        }
        self.repair.next_round_at = now + self.config.slot_duration / 4;
        let mut peers: Vec<_> =
            self.peers.iter().map(|(index, peer)| (*index, peer.subscribed, Vec::new())).collect();
        peers.shuffle(&mut self.random);
        let can_widen = self.can_rate_peers();
        for (queue, class) in self.repair.unannounced.iter_mut().zip(Class::ALL) {
            let due_count = queue.partition_point(|(time, _)| *time <= now);
            for (_, id) in queue.drain(..due_count) {
                let Some(message) = self.messages.get(id) else { continue };
                let mask = get_topic_mask(message.topic);
                let peers = peers.iter_mut().filter(|(index, subscribed, _)| {
                    subscribed & mask != 0 && !message.is_held_by(*index)
                });
                let has_failed_provider = (self.peers.iter())
                    .any(|(index, peer)| peer.provided & mask != 0 && !message.is_held_by(*index));
                let is_at_risk = class.affects_head() && has_failed_provider;
                let peer_count = match can_widen && (is_at_risk || message.senders.is_empty()) {
                    true => WIDE_ANNOUNCEMENT_PEER_COUNT,
                    false => ANNOUNCEMENT_PEER_COUNT,
                };
                peers.take(peer_count).for_each(|(_, _, ids)| ids.push(id));
            }
        }
        for (index, _, ids) in peers {
            self.send_ids(index, &ids, Frame::Announce);
        }
    }

    /// A peer that has just chosen this node as a provider may have had none that worked.
    pub(super) fn announce_backlog(&mut self, now: Timestamp) {
        let start = now.saturating_sub(self.config.slot_duration * 2 / 3);
        let peers =
            self.peers.iter_mut().map(|(index, it)| (*index, std::mem::take(&mut it.newly_pushed)));
        for (index, topics) in Vec::from_iter(peers.filter(|(_, topics)| *topics != 0)) {
            let messages = self.messages.iter_accepted(start).filter(|(_, message)| {
                topics & get_topic_mask(message.topic) != 0 && !message.is_held_by(index)
            });
            self.send_ids(index, &Vec::from_iter(messages.map(|(id, _)| id)), Frame::Announce);
        }
    }

    fn send_ids(
        &mut self,
        index: PeerIndex,
        ids: &[ContentId],
        create: fn(Vec<ContentId>) -> Frame,
    ) {
        for ids in ids.chunks(MAX_BATCH_BYTES / size_of::<ContentId>()) {
            self.send_frame(index, &create(ids.to_vec()));
        }
    }

    pub(super) fn handle_announcement(
        &mut self,
        index: PeerIndex,
        mut ids: Vec<ContentId>,
        now: Timestamp,
    ) {
        let retry_at = now + self.get_heartbeat_interval() + self.timeout_extension;
        let Repair { pulls, pull_counts, .. } = &mut self.repair;
        let pull_count = pull_counts.entry(index).or_default();
        ids.retain(|id| {
            if self.messages.get(*id).is_some() {
                return false;
            }
            if let Some(Pull { announcers, .. }) = pulls.get_mut(id) {
                if announcers.len() < MAX_PULL_ANNOUNCERS && !announcers.contains(&index) {
                    announcers.push_back(index);
                }
                return false;
            }
            let has_capacity = *pull_count < MAX_PULLS_PER_PEER && pulls.len() < MAX_PULLS;
            if has_capacity {
                *pull_count += 1;
                pulls.insert(*id, Pull { announcers: [index].into(), owner: index, retry_at });
            }
            has_capacity
        });
        if !ids.is_empty() {
            counter!("cassowary_relay_pulls_total").increment(ids.len() as u64);
            self.send_ids(index, &ids, Frame::Request);
        }
    }

    /// Asks the next announcer for each message that the last one did not send.
    pub(super) fn retry_pulls(&mut self, now: Timestamp) {
        let retry_at = now + self.get_heartbeat_interval() + self.timeout_extension;
        let Repair { pulls, pull_counts, .. } = &mut self.repair;
        let mut requests: BTreeMap<PeerIndex, Vec<ContentId>> = BTreeMap::new();
        pull_counts.clear();
        pulls.retain(|id, pull| {
            if pull.retry_at <= now {
                pull.announcers.pop_front();
                let Some(index) = pull.announcers.front() else { return false };
                pull.retry_at = retry_at;
                requests.entry(*index).or_default().push(*id);
            }
            *pull_counts.entry(pull.owner).or_default() += 1;
            true
        });
        for (index, ids) in requests {
            self.send_ids(index, &ids, Frame::Request);
        }
    }

    pub(super) fn handle_request(&mut self, index: PeerIndex, ids: Vec<ContentId>) {
        let messages = ids.into_iter().filter_map(|id| {
            let message = self.messages.get_mut(id).filter(|message| message.is_accepted)?;
            message.add_receiver(index).then(|| (message.topic, message.body.clone()))
        });
        for frame in encode_messages(messages.collect()) {
            self.send_encoded_frame(index, frame);
        }
    }
}
