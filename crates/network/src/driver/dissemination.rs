//! The driver's side of the relay and of gossipsub.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cassowary_types::p2p::{MessageId, Offense, PeerId, Topic, Verdict};
use metrics::{counter, gauge};

use super::Driver;
use crate::gossip::{Gossip, GossipBehaviour, GossipEvent, GossipOutput};
use crate::lane::LaneId;
use crate::limits::{MAX_QUEUED_BYTES, MAX_QUEUED_BYTES_PER_PEER, RESIDENT_PAYLOAD_BYTES};
use crate::peers::Observation;
use crate::relay::{Relay, RelayAction, RelayConfig, Tuning, Violation};
use crate::requests::InlineFrame;
use crate::transport::ReceivedFrame;
use crate::{Dissemination, NetworkOptions};

pub(super) enum Disseminator {
    Relay(Box<Relay>),
    Gossipsub(Box<Gossip>),
}

impl Disseminator {
    pub fn new(
        options: &NetworkOptions,
        now: cassowary_types::Timestamp,
    ) -> (Self, Option<GossipBehaviour>) {
        let NetworkOptions { dissemination, genesis_root, slot_duration, .. } = *options;
        if dissemination == Dissemination::Gossipsub {
            let (gossip, behaviour) = Gossip::new(genesis_root, slot_duration);
            return (Self::Gossipsub(gossip.into()), Some(behaviour));
        }
        let config = RelayConfig {
            slot_duration,
            forwards_pieces: dissemination != Dissemination::WholePayloads,
            is_latency_aware: dissemination != Dissemination::RandomPeers,
            resident_payload_bytes: RESIDENT_PAYLOAD_BYTES,
            tuning: Tuning::default(),
            seed: rand::random(),
        };
        (Self::Relay(Relay::new(config, now).into()), None)
    }

    pub fn get_relay(&mut self) -> Option<&mut Relay> {
        match self {
            Self::Relay(relay) => Some(relay),
            Self::Gossipsub(_) => None,
        }
    }
}

impl Driver {
    /// Runs the function for the dissemination in use.
    fn dispatch<Output: Default>(
        &mut self,
        use_relay: impl FnOnce(&mut Relay) -> Output,
        use_gossipsub: impl FnOnce(&mut Gossip, &mut GossipBehaviour) -> Output,
    ) -> Output {
        match (&mut self.disseminator, self.swarm.behaviour_mut().gossip.as_mut()) {
            (Disseminator::Relay(relay), _) => use_relay(relay),
            (Disseminator::Gossipsub(gossip), Some(behaviour)) => use_gossipsub(gossip, behaviour),
            (Disseminator::Gossipsub(_), None) => Output::default(),
        }
    }

    pub(super) fn subscribe_topic(&mut self, topic: Topic) {
        self.dispatch(
            |relay| relay.subscribe_topic(topic),
            |gossip, behaviour| gossip.subscribe_topic(behaviour, topic),
        );
        if let Topic::SubnetVote(subnet) = topic {
            self.manager.lock().subscribe_subnet(subnet);
        }
    }

    pub(super) fn publish_message(&mut self, topic: Topic, body: &Bytes) {
        if body.len() > topic.get_max_message_bytes() {
            tracing::error!(?topic, byte_count = body.len(), "cannot publish an oversized message");
            counter!("cassowary_gossip_publish_failures_total", "cause" => "size").increment(1);
            return;
        }
        let now = self.read_clock();
        self.dispatch(
            |relay| relay.publish_message(topic, body.clone(), now),
            |gossip, behaviour| gossip.publish_message(behaviour, topic, body.clone(), now),
        );
    }

    pub(super) fn apply_verdict(&mut self, id: MessageId, verdict: Verdict) {
        let now = self.read_clock();
        let message = self.dispatch(
            |relay| relay.apply_verdict(id, verdict, now),
            |gossip, behaviour| gossip.apply_verdict(behaviour, id, verdict, now),
        );
        let Some((peer, topic)) = message else { return };
        let mut manager = self.manager.lock();
        match verdict {
            Verdict::Accept => manager.record_observation(peer, Observation::ValidMessage, now),
            Verdict::Reject => {
                let reason = format!("invalid gossip message on topic {topic:?}");
                manager.report_peer(peer, Offense::InvalidData, &reason, now);
            }
            Verdict::Ignore => {}
        }
    }

    pub(super) fn update_dissemination(&mut self) {
        let now = self.read_clock();
        let is_lane_drained = self.get_lane(LaneId::Live).events.is_drained();
        self.dispatch(
            |relay| relay.expire_verdicts(is_lane_drained, now),
            |gossip, behaviour| gossip.handle_tick(behaviour, is_lane_drained, now),
        );
        for peer in self.connections.keys().copied().collect::<Vec<_>>() {
            self.update_reconnected(peer);
            self.enforce_queue_limits(peer);
        }
        gauge!("cassowary_relay_queued_bytes")
            .set(self.queued_bytes.load(Ordering::Relaxed) as f64);
    }

    pub(super) fn update_reconnected(&mut self, peer: PeerId) {
        let is_reconnected = self.manager.lock().is_reconnected(peer, self.read_clock());
        self.dispatch(
            |relay| relay.set_reconnected(peer, is_reconnected),
            |_, behaviour| behaviour.set_mesh_preference(peer, is_reconnected),
        );
    }

    pub(super) fn handle_gossipsub_event(&mut self, event: GossipEvent) {
        let now = self.read_clock();
        match self
            .dispatch(|_| None, |gossip, behaviour| gossip.handle_event(behaviour, event, now))
        {
            Some(GossipOutput::Message(event)) => {
                counter!("cassowary_gossip_received_total").increment(1);
                self.get_lane(LaneId::Live).events.push_event(event);
            }
            Some(GossipOutput::Received(peer, count)) => self.charge_messages(peer, count),
            Some(GossipOutput::Stalled(peer)) => self.close_stalled_connection(peer),
            None => {}
        }
    }

    pub(super) fn handle_frame(&mut self, ReceivedFrame { peer, queue, frame }: ReceivedFrame) {
        let connection = self.connections.get(&peer);
        if connection.is_none_or(|it| Arc::as_ptr(&it.send_queue) != queue.as_ptr()) {
            return;
        }
        let now = self.read_clock();
        let result = match InlineFrame::is_inline(&frame) {
            true => Some(
                self.handle_inline_frame(peer, frame).map(|()| 1).ok_or(Violation::MalformedFrame),
            ),
            false => {
                self.disseminator.get_relay().map(|relay| relay.handle_frame(peer, frame, now))
            }
        };
        self.enforce_queue_limits(peer);
        match result {
            Some(Ok(item_count)) => self.charge_messages(peer, item_count),
            Some(Err(violation)) => {
                let reason = violation.to_string();
                self.manager.lock().report_peer(peer, Offense::InvalidData, &reason, now);
            }
            None => {}
        }
    }

    /// Runs the relay's timers and actions.
    pub(super) fn run_relay(&mut self) {
        let now = self.read_clock();
        self.disseminator.get_relay().into_iter().for_each(|relay| relay.run_timers(now));
        while let Some(action) = self.disseminator.get_relay().and_then(Relay::poll_action) {
            self.filter_action(action).into_iter().for_each(|it| self.run_relay_action(it));
        }
    }

    fn filter_action(&self, action: RelayAction) -> Option<RelayAction> {
        let Some(filter_frame) = &self.frame_filter else { return Some(action) };
        let (peer, frame) = match action {
            RelayAction::Send { peer, frame } => (peer, frame),
            RelayAction::SendPiece { peer, frame } => (peer, Bytes::clone(&frame)),
            RelayAction::Deliver(_) => return Some(action),
        };
        Some(RelayAction::Send { peer, frame: filter_frame(frame)? })
    }

    fn run_relay_action(&mut self, action: RelayAction) {
        let get_queue = |peer| self.connections.get(&peer).map(|it| &it.send_queue);
        match action {
            RelayAction::Deliver(event) => self.get_lane(LaneId::Live).events.push_event(event),
            RelayAction::Send { peer, frame } => {
                get_queue(peer).into_iter().for_each(|queue| queue.push_frame(frame.clone()));
                self.enforce_queue_limits(peer);
            }
            RelayAction::SendPiece { peer, frame } => {
                if get_queue(peer).is_some_and(|queue| !queue.push_piece(&frame)) {
                    self.close_stalled_connection(peer);
                }
            }
        }
    }

    fn enforce_queue_limits(&mut self, peer: PeerId) {
        let connection = self.connections.get(&peer);
        if connection.is_some_and(|it| it.send_queue.get_byte_count() > MAX_QUEUED_BYTES_PER_PEER) {
            self.close_stalled_connection(peer);
        }
        if self.queued_bytes.load(Ordering::Relaxed) > MAX_QUEUED_BYTES
            && let Some((&peer, _)) =
                self.connections.iter().max_by_key(|(_, it)| it.send_queue.get_byte_count())
        {
            self.close_stalled_connection(peer);
        }
    }
}
