//! Handles the network's events in batches, so that a peer's forged messages cost few signature checks.

use std::collections::BTreeMap;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Topic, Verdict};

use super::Node;
use crate::ProtocolError;
use crate::import::Importer;
use crate::votes::is_batched;

/// Events that share one head update.
const MAX_BATCH_EVENT_COUNT: usize = 256;

/// A vote counts once for each this many bytes, whose bits name about as many keys as one pairing check takes to sum.
const VOTE_UNIT_BYTES: usize = 512;
/// A peer's votes in one batch: one more for each `MESSAGES_PER_VOTE` of its messages that were accepted, up to
/// `MAX_PEER_VOTE_COUNT`. A forger is banned after the batch, and identities are free, so a new one can waste one check.
const MAX_PEER_VOTE_COUNT: usize = 32;
const MESSAGES_PER_VOTE: usize = 4;

/// Returns whether `event` can move the head to a new block, which no further event should delay.
fn ends_batch(event: &NetworkEvent) -> bool {
    matches!(
        event,
        NetworkEvent::Gossip {
            topic: Topic::Block | Topic::PayloadHeader | Topic::Seal | Topic::SealKey,
            ..
        } | NetworkEvent::Response { .. }
    )
}

fn get_gossip(event: &NetworkEvent) -> Option<(Topic, &[u8])> {
    match event {
        NetworkEvent::Gossip { topic, body, .. } => Some((*topic, body)),
        _ => None,
    }
}

impl Node {
    /// Takes from `events` those that share one head update, and handles them.
    pub fn handle_batch(
        &mut self,
        events: impl Iterator<Item = NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(read_clock());
        let (mut votes, mut vote_counts) = (Vec::new(), BTreeMap::<PeerId, usize>::new());
        for event in events.take(MAX_BATCH_EVENT_COUNT) {
            if self.ignore_rejected_sender(&event) {
                continue;
            }
            if let NetworkEvent::Gossip { peer, topic, ref body, .. } = event
                && is_batched(self.config.signature_scheme, topic)
            {
                let accepted_count = self.accepted_counts.get(&peer).unwrap_or(&0);
                let max_count = (1 + accepted_count / MESSAGES_PER_VOTE).min(MAX_PEER_VOTE_COUNT);
                let added_count = body.len().div_ceil(VOTE_UNIT_BYTES);
                if vote_counts.get(&peer).is_some_and(|count| count + added_count > max_count) {
                    vote_counts.clear();
                    self.handle_votes(std::mem::take(&mut votes), &read_clock)?;
                }
                *vote_counts.entry(peer).or_default() += added_count;
                votes.push(event);
                continue;
            }
            vote_counts.clear();
            self.handle_votes(std::mem::take(&mut votes), &read_clock)?;
            let is_last = ends_batch(&event);
            self.handle_event(event, read_clock())?;
            if is_last || self.importer.has_staged_message() {
                break;
            }
        }
        self.handle_votes(votes, &read_clock)
    }

    /// Returns whether `event` is gossip from a peer that has sent an invalid message, and then ignores it.
    fn ignore_rejected_sender(&mut self, event: &NetworkEvent) -> bool {
        let &NetworkEvent::Gossip { id, peer, topic, .. } = event else { return false };
        // A payload is assembled from many peers' shards, after its header has been accepted.
        let is_ignored = self.importer.get_rejected_peers().contains(&peer)
            && !matches!(topic, Topic::Payload | Topic::SealedPayload);
        if is_ignored {
            self.commands.push(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore });
        }
        is_ignored
    }

    /// Handles consecutive gossip events of votes, whose signatures are verified as one batch.
    fn handle_votes(
        &mut self,
        mut votes: Vec<NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        votes.retain(|event| !self.ignore_rejected_sender(event));
        if votes.is_empty() {
            return Ok(());
        }
        let Importer { chain, pools, .. } = &mut self.importer;
        pools.verify_ahead(chain, votes.iter().filter_map(get_gossip), read_clock());
        for event in votes {
            if !self.ignore_rejected_sender(&event) {
                self.handle_event(event, read_clock())?;
            }
        }
        Ok(())
    }
}
