//! Forwards the requests and responses between a node that gets no answer or no blocks, and the signer's other nodes.

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Slot, Timestamp};

use super::SignerService;
use super::sessions::{Session, SessionId, Voters, count_nodes};
use crate::signer::wire::{SignerMessage, TunnelMessage};

/// A node has this many slots for its answer, which covers two nonce lifetimes. A usual restart needs no tunnel.
pub(super) const MAX_UNANSWERED_SLOT_COUNT: Slot = 8;
/// A node whose head is further behind that of another one gets a tunnel for an epoch.
const MAX_HEAD_LAG_SLOTS: Slot = 4;
/// What one session receives in a slot, in equal shares from the other nodes. The signer drops the rest, whose requests
/// then time out.
pub(super) const MAX_SLOT_MESSAGE_COUNT: usize = 64;
const MAX_SLOT_BYTES: usize = 16 << 20;

impl Session {
    pub fn needs_tunnel(&self) -> bool {
        (self.unanswered_slot_count > MAX_UNANSWERED_SLOT_COUNT && !self.report.has_answer)
            || self.remaining_tunnel_slots > 0
    }

    fn has_tunnel_to(&self, other: &Self, config: &NetworkConfig, now: Timestamp) -> bool {
        (self.needs_tunnel() || other.needs_tunnel())
            && self.identity != other.identity
            && [self, other].iter().all(|session| session.is_usable(config, now))
    }
}

impl SignerService {
    /// Call it at the start of each slot. A node that is cut off stays current, and only with the blocks of the others
    /// can it confirm their source.
    pub(super) fn update_lagging_nodes(&mut self, now: Timestamp) {
        let voters = Voters::select(&self.sessions, &self.config, now);
        let best_slot = voters.iter_sessions().map(|it| it.report.head_slot).max().unwrap_or(0);
        let max_report_age = 2 * self.config.get_slot_duration();
        for Session { report, report_time, remaining_tunnel_slots, .. } in
            self.sessions.values_mut()
        {
            // A paused node still has its peers.
            let is_running = report_time.is_some_and(|time| now.abs_diff(time) < max_report_age);
            let is_lagging = best_slot.saturating_sub(report.head_slot) > MAX_HEAD_LAG_SLOTS;
            *remaining_tunnel_slots = match is_running && report.has_answer && is_lagging {
                true => SLOTS_PER_EPOCH,
                false => remaining_tunnel_slots.saturating_sub(1),
            };
        }
    }

    pub(super) fn list_tunnels(&self, session: &Session, now: Timestamp) -> Vec<SessionId> {
        let others =
            self.sessions.iter().filter(|it| session.has_tunnel_to(it.1, &self.config, now));
        others.map(|(session_id, _)| *session_id).collect()
    }

    pub(super) fn forward_message(
        &mut self,
        sender_id: SessionId,
        message: TunnelMessage,
        now: Timestamp,
    ) {
        let Some(receiver) = self.sessions.get(&message.session_id) else { return };
        let sender_ids = self.list_tunnels(receiver, now);
        if !sender_ids.contains(&sender_id) {
            return;
        }
        let node_count = count_nodes(sender_ids.iter().map(|id| &self.sessions[id]));
        let identity = self.sessions[&sender_id].identity;
        let Some(receiver) = self.sessions.get_mut(&message.session_id) else { return };
        let (message_count, byte_count) = receiver.tunnel_usage.entry(identity).or_default();
        if *message_count * node_count < MAX_SLOT_MESSAGE_COUNT
            && *byte_count * node_count < MAX_SLOT_BYTES
        {
            *message_count += 1;
            *byte_count += message.body.as_ref().map_or(0, Vec::len);
            let message = TunnelMessage { session_id: sender_id, ..message };
            receiver.unsent_messages.push(SignerMessage::Tunnel(message));
        }
    }
}
