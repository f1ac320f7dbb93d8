//! Drops messages before their verdict: those of a banned peer, and those that exceed a peer's share.

use cassowary_types::Timestamp;
use cassowary_types::p2p::{MessageId, PeerId, Topic};
use metrics::counter;

use super::wire::get_topic_mask;
use super::{Candidate, Relay};
use crate::waiting::Admission;

impl Relay {
    /// Returns whether a message may wait for its verdict, after displacing others if it has to.
    pub(super) fn admit_message(
        &mut self,
        peer: PeerId,
        topic: Topic,
        body: &[u8],
        now: Timestamp,
    ) -> bool {
        while self.subscribed & get_topic_mask(topic) != 0 {
            let admission = self.unvalidated.check_admission(peer, topic, body.len());
            if admission == Admission::Admitted {
                return true;
            }
            counter!("cassowary_gossip_dropped_total", "cause" => "unvalidated_limit").increment(1);
            let Admission::Displaces(id) = admission else { break };
            self.withdraw_message(id, now);
        }
        false
    }

    /// Returns the peer that is responsible for the unvalidated message `id`, and its topic. A payload has none.
    pub fn get_sender(&self, id: MessageId) -> Option<(PeerId, Topic)> {
        self.unvalidated.get_sender(id)
    }

    /// Reports that the event of the message `id` has left for the validator.
    pub fn start_validation(&mut self, id: MessageId) {
        self.unvalidated.start_validation(id);
    }

    /// Drops the message `id` without a verdict. A copy that another peer has sent, or sends later,
    /// is delivered instead.
    pub fn withdraw_message(&mut self, id: MessageId, now: Timestamp) {
        let Some((peer, topic, candidate)) = self.unvalidated.remove_message(id) else { return };
        self.cancel_delivery((id, peer, topic), candidate.class, now);
        let Some(message) = self.messages.get_mut(candidate.id).filter(|it| !it.is_accepted) else {
            return;
        };
        message.senders.retain(|index| self.peers.get(index).is_some_and(|it| it.id != peer));
        let mut senders = message.senders.iter().map(|index| self.peers[index].id);
        let is_admitted = |sender: &PeerId| {
            self.unvalidated.check_admission(*sender, topic, candidate.body.len())
                == Admission::Admitted
        };
        match senders.find(is_admitted) {
            Some(sender) => {
                let candidate = Candidate { announcer: None, contributor: None, ..candidate };
                self.queue_delivery(sender, topic, candidate.body.clone(), candidate, now);
            }
            None => self.messages.remove_unvalidated(candidate.id),
        }
    }
}
