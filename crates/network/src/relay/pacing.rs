//! Sends a large block or slashing to one peer after another. See `journal/block-relay.md`.
//!
//! In equal shares of the uplink, all copies would arrive with the last. In turn, each receiver forwards while the
//! later ones wait, and a peer that has got the message elsewhere is skipped.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::Topic;
use rand::seq::SliceRandom;

use super::Relay;
use super::batches::{Forwarded, encode_batch};
use super::peers::PeerIndex;
use super::wire::{ContentId, Frame, get_topic_mask};

/// A shorter message costs less than the frames that would save its copies.
const MIN_PACED_BYTES: usize = 8 * 1024;
/// The copies of a further message all leave at once.
const MAX_PACED_MESSAGE_COUNT: usize = 4;
/// Copies are sent up to this long before their turn, so that a fast uplink needs no timer.
const BURST: Duration = Duration::from_millis(4);

struct PacedMessage {
    id: ContentId,
    frame: Bytes,
    /// The last is next.
    receivers: Vec<PeerIndex>,
}

#[derive(Default)]
pub(super) struct Pacing {
    /// In bytes a second, once it is known.
    pub uplink_rate: Option<f64>,
    messages: VecDeque<PacedMessage>,
    /// When the copies that have been sent will have left the uplink.
    busy_until: Timestamp,
}

impl Pacing {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.messages.front().map(|_| self.busy_until.saturating_sub(BURST))
    }
}

impl Relay {
    /// Takes over the forwarding of `message`, if it is large, and returns whether it did.
    pub(super) fn pace_message(&mut self, message: &Forwarded) -> bool {
        if !matches!(message.topic, Topic::Block | Topic::AttesterSlashing)
            || message.body.len() < MIN_PACED_BYTES
            || self.pacing.messages.len() >= MAX_PACED_MESSAGE_COUNT
        {
            return false;
        }
        let (id, mask) = (message.id, get_topic_mask(message.topic));
        let Some(frame) = encode_batch(&[message]).pop().filter(|it| it.len() >= MIN_PACED_BYTES)
        else {
            return false;
        };
        let (mut receivers, mut subscribers) = (Vec::new(), Vec::new());
        for (index, peer) in &self.peers {
            let is_receiver = peer.pushed & mask != 0 || message.seeds.contains(index);
            receivers.extend(is_receiver.then_some(*index));
            subscribers.extend((peer.subscribed & mask != 0).then_some(*index));
        }
        subscribers.into_iter().for_each(|index| self.send_frame(index, &Frame::Received(id)));
        receivers.shuffle(&mut self.random);
        let paced = PacedMessage { id, frame, receivers };
        match message.topic {
            Topic::Block => self.pacing.messages.push_front(paced),
            _ => self.pacing.messages.push_back(paced),
        }
        true
    }

    /// Handles a `Frame::Received`, which can precede the message.
    pub(super) fn record_receipt(&mut self, index: PeerIndex, id: ContentId) {
        if let Some(message) = self.messages.get_mut(id) {
            message.add_receiver(index);
        } else if let Some(peer) = self.peers.get_mut(&index) {
            peer.received_id = Some(id);
        }
    }

    pub(super) fn send_paced_copies(&mut self, now: Timestamp) {
        while self.pacing.busy_until <= now + BURST
            && let Some(PacedMessage { id, frame, receivers }) = self.pacing.messages.front_mut()
        {
            let (id, frame, index) = (*id, frame.clone(), receivers.pop());
            let Some(index) = index else {
                self.pacing.messages.pop_front();
                continue;
            };
            if self.messages.get_mut(id).is_none_or(|message| message.add_receiver(index))
                && self.peers.get(&index).is_some_and(|peer| peer.received_id != Some(id))
            {
                let seconds = self.pacing.uplink_rate.map_or(0.0, |rate| frame.len() as f64 / rate);
                self.pacing.busy_until =
                    self.pacing.busy_until.max(now) + Duration::from_secs_f64(seconds);
                self.send_encoded_frame(index, frame);
            }
        }
    }
}
