//! Connects the relay to the transport and the live channel.

use bytes::Bytes;
use cassowary_types::p2p::{
    MessageId, NetworkEvent, Offense, PeerId, Topic, TrafficClass, Verdict,
};
use metrics::counter;

use super::{NetworkCore, RELAY_FRAME};
use crate::channel::ChannelId;
use crate::peers::Observation;
use crate::quic::{Record, Urgency};
use crate::relay::{RelayAction, is_shard_frame};

impl NetworkCore {
    pub(super) fn subscribe_topic(&mut self, topic: Topic) {
        self.relay.subscribe_topic(topic);
        if let Topic::SubnetVote(subnet) = topic {
            self.manager.subscribe_subnet(subnet);
        }
    }

    pub(super) fn unsubscribe_topic(&mut self, topic: Topic) {
        self.relay.unsubscribe_topic(topic);
        if let Topic::SubnetVote(subnet) = topic {
            self.manager.unsubscribe_subnet(subnet);
        }
    }

    pub(super) fn publish_message(&mut self, topic: Topic, body: Bytes) {
        if body.len() > topic.get_max_message_bytes() {
            tracing::error!(?topic, byte_count = body.len(), "cannot publish an oversized message");
            counter!("cassowary_gossip_publish_failures_total", "cause" => "size").increment(1);
            return;
        }
        self.relay.publish_message(topic, body, self.now);
    }

    /// Sends `frame` to `peer` alone, as a validator or a builder that equivocates does.
    #[cfg(feature = "testing")]
    pub fn push_frame(
        &mut self,
        peer: PeerId,
        frame: &crate::relay::Frame,
        now: cassowary_types::Timestamp,
    ) {
        self.set_time(now);
        self.send_relay_frame(peer, TrafficClass::Urgent, Urgency::Urgent, frame.encode());
    }

    /// Withdraws the message `id` if its sender is banned or muted, and returns whether it did.
    pub(super) fn withdraw_if_excluded(&mut self, id: MessageId) -> bool {
        let is_excluded = |(peer, topic)| {
            self.manager.is_banned(peer) || self.relay.is_muted(peer, topic, self.now)
        };
        let is_withdrawn = self.relay.get_sender(id).is_some_and(is_excluded);
        if is_withdrawn {
            self.relay.withdraw_message(id, self.now);
            self.idle_until = self.idle_until.min(self.now);
        }
        is_withdrawn
    }

    pub(super) fn apply_verdict(&mut self, id: MessageId, verdict: Verdict) {
        // The validator may not have looked at it.
        if verdict == Verdict::Ignore && self.withdraw_if_excluded(id) {
            return;
        }
        let Some((peer, topic)) = self.relay.apply_verdict(id, verdict, self.now) else { return };
        match verdict {
            Verdict::Accept => {
                self.manager.record_observation(peer, Observation::ValidMessage, self.now)
            }
            Verdict::Reject => {
                let reason = format!("invalid gossip message on topic {topic:?}");
                self.report_peer(peer, Offense::InvalidData, &reason);
            }
            Verdict::Ignore => {}
        }
    }

    pub(super) fn handle_relay_frame(&mut self, peer: PeerId, frame: Bytes) {
        #[cfg(feature = "testing")]
        let Some(frame) = self.inbound_filter.iter().try_fold(frame, |frame, filter| filter(frame))
        else {
            return;
        };
        match self.relay.handle_frame(peer, frame, self.now) {
            Ok(item_count) => self.charge_messages(peer, item_count),
            Err(violation) => {
                self.manager.report_peer(
                    peer,
                    Offense::InvalidData,
                    &violation.to_string(),
                    self.now,
                );
            }
        }
    }

    /// Runs the relay's timers and actions.
    pub(super) fn run_relay(&mut self) {
        self.relay.run_timers(self.now);
        if let Some(end_time) = self.relay.get_history_pause_end().filter(|time| *time > self.now) {
            self.transport.pause_history(end_time - self.now);
        }
        while let Some(action) = self.relay.poll_action() {
            match action {
                RelayAction::Deliver(event) => self.push_event(ChannelId::Live, event),
                RelayAction::Withdraw { id, peer, topic } => {
                    self.backlogs[ChannelId::Live as usize].remove_message(id, peer, topic)
                }
                RelayAction::DropShards { peer, id, shards } => {
                    if let Some(state) = self.peers.get(&peer) {
                        let is_cancelled = |body: &[u8]| is_shard_frame(body, id, &shards);
                        self.transport.cancel_frames(state.connection, is_cancelled);
                    }
                }
                RelayAction::Send { peer, class, frame, urgency } => {
                    self.send_relay_frame(peer, class, urgency, frame)
                }
            }
        }
        // It follows the payload, which would otherwise be fetched in between.
        if let Some(roots) = self.relay.take_arriving_payloads(self.now) {
            self.push_event(ChannelId::Live, NetworkEvent::ArrivingPayloads(roots));
        }
    }

    fn send_relay_frame(
        &mut self,
        peer: PeerId,
        class: TrafficClass,
        urgency: Urgency,
        body: Bytes,
    ) {
        #[cfg(feature = "testing")]
        let Some(body) = self.frame_filter.iter().try_fold(body, |body, filter| filter(body))
        else {
            return;
        };
        if let Some(state) = self.peers.get(&peer) {
            self.transport.send_frame(
                state.connection,
                class.into(),
                urgency,
                Record { kind: RELAY_FRAME, body },
            );
        }
    }
}
