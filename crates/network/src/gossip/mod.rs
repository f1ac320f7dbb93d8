//! Dissemination of gossip messages, through gossipsub with manual validation.

mod behaviour;
mod config;
mod control;
mod ignored;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic, Verdict};
use cassowary_types::{Root, Timestamp};
use libp2p::gossipsub::{self, MessageAcceptance, PublishError, RawMessage, TopicHash};
use libp2p::swarm::NetworkBehaviour;
use metrics::{counter, gauge};

pub(crate) use self::behaviour::GossipEvent;
use self::behaviour::{HandlerEvent, InterceptedEvent, Interceptor};
use self::config::*;
use self::control::summarize_control;
use self::ignored::IgnoredIds;
use crate::identity::{convert_from_libp2p, convert_to_libp2p};
use crate::waiting::{Unpublished, Unvalidated};

#[derive(NetworkBehaviour)]
#[behaviour(to_swarm = "GossipEvent")]
pub(crate) struct GossipBehaviour {
    consensus: Interceptor,
    payload: Interceptor,
}

impl GossipBehaviour {
    fn get_instance(&mut self, instance: Instance) -> &mut Gossipsub {
        match instance {
            Instance::Consensus => &mut self.consensus.gossipsub,
            Instance::Payload => &mut self.payload.gossipsub,
        }
    }

    fn get_topic_instance(&mut self, topic: Topic) -> &mut Gossipsub {
        self.get_instance(Instance::from_topic(topic))
    }

    /// After a partition both sides' meshes are full of their own side, and gossipsub would leave
    /// them so. A score above the median makes it graft `peer` regardless.
    pub fn set_mesh_preference(&mut self, peer: PeerId, is_preferred: bool) {
        let peer = convert_to_libp2p(peer);
        for gossipsub in [&mut self.consensus.gossipsub, &mut self.payload.gossipsub] {
            gossipsub.set_application_score(&peer, f64::from(u8::from(is_preferred)));
        }
    }
}

pub(crate) enum GossipOutput {
    /// A `NetworkEvent::Gossip`.
    Message(NetworkEvent),
    /// The peer sent an RPC with this number of messages, subscriptions and ids.
    Received(PeerId, usize),
    /// The peer does not read its gossip, so its queue must be freed by closing the connection.
    Stalled(PeerId),
}

pub(crate) struct Gossip {
    subscribed_topics: HashMap<TopicHash, Topic>,
    prune_backoff: Duration,
    unvalidated: Unvalidated<gossipsub::MessageId>,
    /// Blocks and payloads have their own count, so that a flood of votes drops none of them.
    ignored_blocks: IgnoredIds,
    ignored_votes: IgnoredIds,
    unpublished: Unpublished,
}

impl Gossip {
    pub fn new(genesis_root: Root, slot_duration: Duration) -> (Self, GossipBehaviour) {
        let build = |instance| {
            Interceptor::new(instance, build_gossipsub(instance, genesis_root, slot_duration))
        };
        let behaviour = GossipBehaviour {
            consensus: build(Instance::Consensus),
            payload: build(Instance::Payload),
        };
        let gossip = Self {
            subscribed_topics: HashMap::new(),
            prune_backoff: get_prune_backoff(slot_duration),
            unvalidated: Unvalidated::default(),
            ignored_blocks: IgnoredIds::default(),
            ignored_votes: IgnoredIds::default(),
            unpublished: Unpublished::new(slot_duration),
        };
        (gossip, behaviour)
    }

    pub fn subscribe_topic(&mut self, behaviour: &mut GossipBehaviour, topic: Topic) {
        let gossipsub_topic = get_gossipsub_topic(topic);
        match behaviour.get_topic_instance(topic).subscribe(&gossipsub_topic) {
            Ok(_) => drop(self.subscribed_topics.insert(gossipsub_topic.hash(), topic)),
            Err(cause) => tracing::error!(?topic, %cause, "cannot subscribe"),
        }
    }

    pub fn publish_message(
        &mut self,
        behaviour: &mut GossipBehaviour,
        topic: Topic,
        body: Bytes,
        now: Timestamp,
    ) {
        if !try_publish(behaviour, topic, &body) {
            self.unpublished.push_message(topic, body, now);
        }
    }

    /// Publishes the waiting messages whose topics have a subscribed peer by now.
    fn retry_unpublished(&mut self, behaviour: &mut GossipBehaviour) {
        let mut has_peer = HashMap::new();
        let messages = self.unpublished.take_messages(|topic| {
            *has_peer.entry(topic).or_insert_with(|| {
                let hash = get_gossipsub_topic(topic).hash();
                behaviour
                    .get_topic_instance(topic)
                    .all_peers()
                    .any(|(_, topics)| topics.contains(&&hash))
            })
        });
        for (topic, body) in messages {
            if !try_publish(behaviour, topic, &body) {
                counter!("cassowary_gossip_publish_failures_total", "cause" => "no_peer")
                    .increment(1);
            }
        }
    }

    pub fn handle_event(
        &mut self,
        behaviour: &mut GossipBehaviour,
        event: GossipEvent,
        now: Timestamp,
    ) -> Option<GossipOutput> {
        let event = match event {
            GossipEvent::Behaviour(event) => event,
            GossipEvent::Handler(event) => return self.forward_event(behaviour, event),
        };
        match event {
            gossipsub::Event::Message { propagation_source, message_id, message } => {
                let peer = convert_from_libp2p(&propagation_source)?;
                let topic = *self.subscribed_topics.get(&message.topic)?;
                let mut body = message.data;
                body.pop();
                let event =
                    self.unvalidated.insert_message(peer, topic, body.into(), message_id, now);
                Some(GossipOutput::Message(event))
            }
            gossipsub::Event::Subscribed { .. } => {
                self.retry_unpublished(behaviour);
                None
            }
            gossipsub::Event::SlowPeer { peer_id, .. } => {
                convert_from_libp2p(&peer_id).map(GossipOutput::Stalled)
            }
            gossipsub::Event::Unsubscribed { .. }
            | gossipsub::Event::GossipsubNotSupported { .. } => None,
        }
    }

    fn forward_event(
        &mut self,
        behaviour: &mut GossipBehaviour,
        InterceptedEvent { instance, peer: source, connection, mut event }: InterceptedEvent,
    ) -> Option<GossipOutput> {
        let peer = convert_from_libp2p(&source)?;
        let item_count = self.filter_rpc(instance, peer, &mut event);
        behaviour.get_instance(instance).on_connection_handler_event(source, connection, event);
        Some(GossipOutput::Received(peer, item_count))
    }

    /// Removes what gossipsub must not store. Returns the number of items that the peer sent.
    fn filter_rpc(&mut self, instance: Instance, peer: PeerId, event: &mut HandlerEvent) -> usize {
        let HandlerEvent::Message { rpc, invalid_messages } = event else { return 0 };
        let mut item_count = rpc.messages.len() + invalid_messages.len() + rpc.subscriptions.len();
        rpc.messages.retain(|message| self.admit_message(instance, peer, message));
        // The decoder appends one control message to every RPC, for its extensions.
        let control_count = rpc.control_msgs.len().saturating_sub(1);
        let mut string_count = 0;
        rpc.control_msgs.retain(|control_message| {
            let summary = summarize_control(control_message);
            string_count += summary.string_count;
            let is_valid = summary.max_string_bytes <= MESSAGE_ID_BYTES
                && summary.backoff_seconds <= self.prune_backoff.as_secs();
            count_drop_unless(is_valid, "control")
        });
        item_count += string_count.max(control_count);
        item_count.max(1)
    }

    /// The limits apply before gossipsub's duplicate cache. A message that was dropped after it
    /// would suppress the copies of all other peers.
    fn admit_message(&mut self, instance: Instance, peer: PeerId, message: &RawMessage) -> bool {
        // The data is the body and one byte for its generation.
        let topic = self.subscribed_topics.get(&message.topic).copied().filter(|topic| {
            Instance::from_topic(*topic) == instance
                && message.key.is_none()
                && (1..=topic.get_max_message_bytes() + 1).contains(&message.data.len())
        });
        let Some(topic) = topic else { return count_drop_unless(false, "topic_or_size") };
        count_drop_unless(self.get_ignored_ids(topic).has_space(peer), "ignored_limit")
            && self.unvalidated.admit_message(peer, topic, message.data.len() - 1)
    }

    fn get_ignored_ids(&mut self, topic: Topic) -> &mut IgnoredIds {
        match topic {
            Topic::Block | Topic::Payload => &mut self.ignored_blocks,
            _ => &mut self.ignored_votes,
        }
    }

    /// Returns the message's sender and topic, or `None` if `id` awaits no verdict.
    pub fn apply_verdict(
        &mut self,
        behaviour: &mut GossipBehaviour,
        id: MessageId,
        verdict: Verdict,
        now: Timestamp,
    ) -> Option<(PeerId, Topic)> {
        let (peer, topic, gossipsub_id) = self.unvalidated.remove_message(id)?;
        if verdict != Verdict::Accept {
            self.get_ignored_ids(topic).insert_id(peer, now);
        }
        let acceptance = match verdict {
            Verdict::Accept => MessageAcceptance::Accept,
            Verdict::Ignore => MessageAcceptance::Ignore,
            Verdict::Reject => MessageAcceptance::Reject,
        };
        let (gossipsub, source) = (behaviour.get_topic_instance(topic), convert_to_libp2p(peer));
        if !gossipsub.report_message_validation_result(&gossipsub_id, &source, acceptance) {
            counter!("cassowary_gossip_late_verdicts_total").increment(1);
        }
        Some((peer, topic))
    }

    /// `is_lane_drained` says that the consumer has taken every event, so that a message without
    /// a verdict no longer occupies the lane and may stop counting.
    pub fn handle_tick(
        &mut self,
        behaviour: &mut GossipBehaviour,
        is_lane_drained: bool,
        now: Timestamp,
    ) {
        while is_lane_drained && let Some(id) = self.unvalidated.find_expired(now) {
            self.apply_verdict(behaviour, id, Verdict::Ignore, now);
        }
        self.ignored_blocks.remove_expired(now);
        self.ignored_votes.remove_expired(now);
        let ignored_count = self.ignored_blocks.count_ids() + self.ignored_votes.count_ids();
        gauge!("cassowary_gossip_ignored_ids").set(ignored_count as f64);
        self.retry_unpublished(behaviour);
        self.unpublished.remove_excess(now);
        self.unvalidated.record_metrics();
    }
}

/// Returns `is_admitted`.
fn count_drop_unless(is_admitted: bool, cause: &'static str) -> bool {
    if !is_admitted {
        counter!("cassowary_gossip_dropped_total", "cause" => cause).increment(1);
    }
    is_admitted
}

/// Returns true if the message is queued for at least one peer.
///
/// Gossipsub refuses bytes that it has seen, also ones that it never forwarded because they were
/// ignored. Each message therefore ends with a generation byte, which is raised until it is new.
fn try_publish(behaviour: &mut GossipBehaviour, topic: Topic, body: &[u8]) -> bool {
    let gossipsub = behaviour.get_topic_instance(topic);
    for generation in 0..=u8::MAX {
        match gossipsub.publish(get_gossipsub_topic(topic), [body, &[generation]].concat()) {
            Err(PublishError::Duplicate) => {}
            result => return result.is_ok(),
        }
    }
    false
}
