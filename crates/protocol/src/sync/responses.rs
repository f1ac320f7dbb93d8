//! Imports the responses to this node's requests.

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::*;
use cassowary_types::{
    Decode, DecodeError, SignedBeaconBlock, SignedExecutionPayloadEnvelope, Slot,
};

use super::Sync;
use super::limits::{MAX_BLOCKS_PER_RESPONSE, RESPONSE_TARGET_BYTES};
use super::messages::{Body, SlotVotes, Status};
use super::peer::{Fetch, Peer};
use crate::chain::{IgnoreReason, ImportOutcome};
use crate::import::{Admission, Context, Dependency, Importer, Source};

/// Why a response did not fulfil its request.
enum Failure {
    Request(RequestError),
    /// The response is valid, but does not lead to what the peer claimed.
    BrokenClaim,
    Invalid(String),
    /// This node cannot import the response yet.
    Premature,
    Storage(StorageError),
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self::Invalid(format!("undecodable response: {error:?}"))
    }
}

/// An empty item takes eight times its encoding in memory, so `max_count` is checked first.
fn decode_list<Item: Decode>(bytes: &[u8], max_count: usize) -> Result<Vec<Item>, DecodeError> {
    ssz::decode_list_of_variable_length_items(bytes, Some(max_count))
}

/// The import of one response.
struct Delivery<'a, 'b> {
    id: PeerId,
    peer: &'a mut Peer,
    importer: &'a mut Importer,
    context: &'a mut Context<'b>,
    /// The slot of the first new block or payload.
    first_new_slot: Option<Slot>,
    has_new_votes: bool,
}

impl Delivery<'_, '_> {
    fn import(&mut self, fetch: &Fetch, response: &[u8]) -> Result<(), Failure> {
        match fetch {
            Fetch::FinalizedBlocks { .. } | Fetch::Blocks { .. } => {
                let bodies = decode_list(response, SLOTS_PER_CHUNK as usize)?;
                self.import_blocks(fetch, &bodies)?;
                // A peer that delivers a few blocks at a time must not remain the only one asked.
                self.peer.is_slow = bodies.len() < MAX_BLOCKS_PER_RESPONSE
                    && response.len() < RESPONSE_TARGET_BYTES
                    && matches!(fetch, Fetch::Blocks { target } if !self.importer.chain.has_block(*target));
                Ok(())
            }
            Fetch::Payloads(roots) => {
                let bodies = decode_list::<Body>(response, roots.len())?.into_iter();
                let envelopes =
                    bodies.map(|body| SignedExecutionPayloadEnvelope::from_ssz_bytes(&body));
                let envelopes = envelopes.collect::<Result<Vec<_>, _>>()?;
                for outcome in self.importer.chain.import_payloads(&envelopes)? {
                    if let ImportOutcome::Invalid(reason) = outcome {
                        return Err(Failure::Invalid(reason.to_string()));
                    }
                    if outcome == ImportOutcome::Imported {
                        let blocks =
                            roots.iter().filter_map(|root| self.importer.chain.get_block(*root));
                        self.first_new_slot =
                            Some(blocks.map(|block| block.header.slot).min().unwrap_or(Slot::MAX));
                    }
                }
                // A response that is cut at its size limit has new payloads; the rest is asked again.
                // They are not new if this request was a straggler that another peer has answered.
                if !roots.iter().any(|root| self.importer.chain.has_payload(*root)) {
                    self.peer.payloads.record_empty_response();
                }
                Ok(())
            }
            Fetch::Votes(slots) => {
                let answers = decode_list::<SlotVotes>(response, slots.len())?;
                if answers.is_empty() {
                    return Err(Failure::BrokenClaim);
                }
                for (slot, votes) in slots.iter().zip(answers) {
                    self.peer.vote_targets.retain(|target| target.slot != *slot);
                    let aggregates =
                        votes.aggregates.iter().map(|body| (Topic::Aggregate, &body.0[..]));
                    let ptc_votes =
                        votes.ptc_votes.iter().map(|body| (Topic::PtcVote, &body.0[..]));
                    let Importer { chain, pools, .. } = self.importer;
                    pools.verify_ahead(chain, aggregates.chain(ptc_votes), self.context.now);
                    for body in votes.aggregates {
                        self.has_new_votes |= self.import_message(Topic::Aggregate, body)?;
                    }
                    for body in votes.ptc_votes {
                        self.has_new_votes |= self.import_message(Topic::PtcVote, body)?;
                    }
                }
                Ok(())
            }
        }
    }

    /// Returns whether the message is new.
    fn import_message(&mut self, topic: Topic, body: Body) -> Result<bool, Failure> {
        match self.importer.import(topic, body.0, Source::Response(self.id), self.context)? {
            Admission::Invalid(reason) => Err(Failure::Invalid(reason)),
            admission => Ok(admission == Admission::Accepted),
        }
    }

    fn import_blocks(&mut self, fetch: &Fetch, bodies: &[Body]) -> Result<(), Failure> {
        let previous_position = (self.peer.finalized_cursor, self.peer.last_block_root);
        for (index, body) in bodies.iter().enumerate() {
            let has_child = index + 1 < bodies.len();
            let block = SignedBeaconBlock::from_ssz_bytes(body)?;
            let (slot, source) = (block.message.slot, Source::Response(self.id));
            let block =
                self.importer.import_block(block.into(), source, has_child, self.context)?;
            match (block.admission, fetch) {
                (Admission::Invalid(reason), _) => return Err(Failure::Invalid(reason)),
                (Admission::Deferred(Dependency::Slot(_)), _) => {
                    let Importer { chain, future_chain, .. } = self.importer;
                    future_chain.record_blocks(chain, &bodies[index..], self.context.now);
                    return Err(Failure::Premature);
                }
                _ if matches!(
                    block.ignore_reason,
                    Some(IgnoreReason::RegenerationBudget | IgnoreReason::SurplusLimit)
                ) =>
                {
                    return Err(Failure::Premature);
                }
                (Admission::Deferred(_), Fetch::FinalizedBlocks { .. }) => {
                    return Err(Failure::BrokenClaim);
                }
                // The target's chain forks off before this node's finalized block, or the peer's
                // finality has advanced, which its next status reveals.
                (Admission::Deferred(_) | Admission::Ignored, Fetch::Blocks { target })
                    if !self.importer.chain.has_block(block.root) =>
                {
                    let finalized_slot =
                        self.importer.chain.get_finalized_anchor().block.message.slot;
                    if slot > finalized_slot || !has_child {
                        self.peer.block_targets.retain(|it| it.root != *target);
                        return Ok(());
                    }
                }
                (Admission::Accepted, _) => _ = self.first_new_slot.get_or_insert(slot),
                _ => {}
            }
            self.peer.last_block_root = Some(block.root);
            if matches!(fetch, Fetch::FinalizedBlocks { .. }) {
                let next_slot = slot.saturating_add(1);
                self.peer.finalized_cursor = self.peer.finalized_cursor.max(next_slot);
            }
        }
        self.peer.may_have_payloads = self.peer.status.is_some();
        let has_advanced = match fetch {
            Fetch::Blocks { target } => {
                self.first_new_slot.is_some()
                    || self.importer.chain.has_block(*target)
                    || (bodies.len() > 1 && self.peer.last_block_root != previous_position.1)
            }
            _ => self.peer.finalized_cursor > previous_position.0,
        };
        if has_advanced { Ok(()) } else { Err(Failure::BrokenClaim) }
    }
}

impl Sync {
    pub fn handle_response(
        &mut self,
        request_id: RequestId,
        result: Result<Bytes, RequestError>,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let Some(sent) = self.requests.remove(&request_id) else { return Ok(()) };
        let (id, retry_time) = (sent.peer, context.now + self.get_straggler_delay());
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        let Some(fetch) = sent.fetch else {
            peer.is_status_in_flight = false;
            match result
                .map(|body| Status::from_ssz_bytes(&body).ok().filter(Status::is_within_limits))
            {
                Ok(Some(status)) => {
                    peer.has_answered |= request_id >= self.first_current_request_id;
                    self.handle_status(id, status, importer, context);
                }
                Ok(None) => context.report_peer(id, Offense::InvalidData, "invalid status".into()),
                Err(error) => tracing::debug!(peer = %id, %error, "status request failed"),
            }
            return Ok(());
        };

        tracing::trace!(peer = %id, ?fetch, byte_count = ?result.as_ref().map(Bytes::len), "a fetch ended");
        peer.is_fetch_in_flight = false;
        peer.is_slow = result == Err(RequestError::Timeout);
        peer.has_refused = matches!(result, Err(RequestError::Refused(it)) if it != Refusal::Busy);
        let mut delivery =
            Delivery { id, peer, importer, context, first_new_slot: None, has_new_votes: false };
        let result =
            result.map_err(Failure::Request).and_then(|body| delivery.import(&fetch, &body));
        let Delivery { first_new_slot, has_new_votes, .. } = delivery;
        if first_new_slot.is_some() || has_new_votes {
            (self.preferred_peer, self.has_unannounced_data) = (Some(id), true);
        }
        let Err(failure) = result else { return Ok(()) };
        peer.retry_time = retry_time;
        match failure {
            Failure::Storage(error) => return Err(error),
            Failure::Request(RequestError::Refused(Refusal::Busy)) => return Ok(()),
            Failure::Request(error) => {
                tracing::debug!(peer = %id, ?fetch, %error, "fetch failed");
                if matches!(fetch, Fetch::FinalizedBlocks { .. }) {
                    context.commands.push(NetworkCommand::FindHistoryPeers);
                }
                // Only a new status can drain the peer, and the regular one is up to a slot away.
                if !self.is_current && matches!(error, RequestError::Refused(_)) {
                    peer.next_status_time = peer.next_status_time.min(retry_time);
                }
                match fetch {
                    // The link may have returned after the request was lost. Waiting for the next
                    // regular status would add up to a slot to the timeout.
                    _ if error == RequestError::Timeout => {
                        if peer.has_status_since_fetch {
                            return Ok(());
                        }
                        (peer.next_status_time, peer.is_status_required) = (context.now, true);
                    }
                    // The peer may have pruned this target and still hold the others.
                    Fetch::Blocks { target } if matches!(error, RequestError::Refused(_)) => {
                        peer.block_targets.retain(|it| it.root != target);
                        peer.has_failed = true;
                        return Ok(());
                    }
                    _ => {}
                }
            }
            Failure::Premature => {}
            Failure::BrokenClaim => {
                peer.finalized_cursor = 0;
                context.report_peer(id, Offense::BrokenClaim, format!("did not deliver {fetch:?}"));
            }
            Failure::Invalid(reason) => context.report_peer(id, Offense::InvalidData, reason),
        }
        peer.fail_round();
        Ok(())
    }
}
