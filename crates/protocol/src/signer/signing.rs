//! Checks a request against the clock and the record, and signs it. Nothing here trusts the sender.

use std::sync::Arc;

use cassowary_storage::get_max_source_epoch;
use cassowary_types::constants::{
    MAX_SUBNET_COUNT, MaxCommitteeSize, PTC_SIZE, SELF_BUILD_INDEX, SYNC_COMMITTEE_SIZE,
};
use cassowary_types::{
    AttestationData, BeaconBlock, Domain, ExecutionPayload, ExecutionPayloadBid,
    ExecutionPayloadEnvelope, PositionSet, Root, Signature, SignedBeaconBlock,
    SignedExecutionPayloadBid, SignedExecutionPayloadEnvelope, Slot, SyncVote, TreeHash,
    ValidatorIndex, get_epoch,
};
use typenum::Unsigned;

use super::messages::*;
use super::{MAX_OVERDUE_SLOT_COUNT, Signer};
use crate::votes::{Aggregate, DutyMessage};

pub(super) type SignResult = Result<Vec<SignedMessage>, Refusal>;

pub(super) fn refuse_unless(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    condition.then_some(()).ok_or(refusal)
}

/// Fails unless the positions of `members` increase, and are below `position_count`.
fn check_positions(members: &[Member], position_count: usize) -> Result<(), Refusal> {
    let is_valid = members.is_sorted_by(|left, right| left.position < right.position)
        && members.last().is_none_or(|last| (last.position as usize) < position_count);
    refuse_unless(is_valid, Refusal::Invalid)
}

/// Returns whether an honest vote can have the source and the target of `data`. The clock then bounds both, on
/// which the fence relies, and no vote locks a key out for longer.
pub(super) fn has_possible_epochs(data: &AttestationData) -> bool {
    data.target.epoch == get_epoch(data.slot)
        && data.source.epoch <= get_max_source_epoch(data.slot)
}

fn count_signatures(members: &[Member], kind: &'static str) {
    metrics::counter!("cassowary_duty_signatures_total", "kind" => kind)
        .increment(members.len() as u64);
}

fn create_empty_payload(slot: Slot, parent_hash: Root) -> ExecutionPayload {
    ExecutionPayload { parent_hash, slot, ..Default::default() }
}

impl Signer {
    /// Signs `request` with each of its keys that may, in the clock's slot `clock_slot`. `take_message` returns
    /// the results once the record covers them.
    pub fn sign_request(&mut self, request: SignRequest, clock_slot: Slot) -> Result<(), Refusal> {
        let slots = clock_slot.saturating_sub(MAX_OVERDUE_SLOT_COUNT)..=clock_slot;
        let (slot, duty) = request.get_duty();
        refuse_unless(slots.contains(&slot), Refusal::WrongSlot)?;
        refuse_unless(!duty.needs_permit() || self.may_sign_slot(clock_slot), Refusal::NotSigning)?;
        let messages = match request {
            SignRequest::BlockInputs(request) => self.sign_block_inputs(request)?,
            SignRequest::Block(block) => self.sign_block(Arc::unwrap_or_clone(block))?,
            SignRequest::Vote(request) => {
                let mut messages = self.sign_votes(request)?;
                self.recent_votes.update_votes(
                    &mut messages,
                    &mut self.keys,
                    &self.config,
                    clock_slot,
                );
                messages
            }
            SignRequest::SyncVote(request) => self.sign_sync_vote(request)?,
            SignRequest::PtcVote(request) => self.sign_ptc_vote(request)?,
            SignRequest::Presence(request) => self.sign_presence(request)?,
            SignRequest::Nomination(request) => self.sign_nomination(request)?,
            SignRequest::Reservation(slot) => {
                self.keys.reserve_slot(slot);
                Vec::new()
            }
        };
        self.outbox.add_messages(messages, &self.keys, clock_slot);
        Ok(())
    }

    fn sign_block_inputs(&self, request: BlockInputsRequest) -> SignResult {
        let BlockInputsRequest { slot, proposer_index, parent_block_root, parent_payload_hash } =
            request;
        refuse_unless(self.keys.may_sign(proposer_index), Refusal::NotSigning)?;
        let message = ExecutionPayloadBid {
            parent_block_root,
            parent_payload_hash,
            payload_hash: create_empty_payload(slot, parent_payload_hash).compute_hash(),
            slot,
            builder_index: SELF_BUILD_INDEX,
            value: 0,
        };
        let sign = |domain, root| self.sign_root([proposer_index], domain, root);
        let (epoch, signature) = (get_epoch(slot), sign(Domain::Builder, message.tree_hash_root()));
        Ok(vec![SignedMessage::BlockInputs(Arc::new(BlockInputs {
            request,
            randao_reveal: sign(Domain::Randao(epoch), epoch.tree_hash_root()),
            own_bid: SignedExecutionPayloadBid { message, signature },
        }))])
    }

    fn sign_block(&mut self, message: BeaconBlock) -> SignResult {
        let proposer_index = message.proposer_index.try_into().map_err(|_| Refusal::Invalid)?;
        refuse_unless(self.keys.may_sign(proposer_index), Refusal::NotSigning)?;
        refuse_unless(self.keys.claim_block(message.slot), Refusal::Conflict)?;
        self.detector.add_own_message(message.slot, DutyMessage::Block(message.state_root));
        metrics::counter!("cassowary_duty_signatures_total", "kind" => "block").increment(1);
        let sign = |domain, root| self.sign_root([proposer_index], domain, root);
        let (root, bid) = (message.tree_hash_root(), *message.get_bid());
        let envelope = (bid.builder_index == SELF_BUILD_INDEX).then(|| {
            let payload = create_empty_payload(message.slot, bid.parent_payload_hash);
            let (payload_hash, builder_index) = (payload.compute_hash(), SELF_BUILD_INDEX);
            let message =
                ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root: root };
            let signature = sign(Domain::Builder, message.compute_root(payload_hash));
            Arc::new(SignedExecutionPayloadEnvelope { message, signature })
        });
        let signature = sign(Domain::for_block(message.slot), root);
        let block = Arc::new(SignedBeaconBlock { message, signature });
        Ok(vec![SignedMessage::Proposal(Proposal { block, envelope })])
    }

    /// Signs one pre-aggregated vote per subnet. A request without members only updates the record.
    fn sign_votes(&mut self, VoteRequest { data, mut members }: VoteRequest) -> SignResult {
        check_positions(&members, MaxCommitteeSize::USIZE)?;
        // Each subnet costs one signature.
        let is_ordered = members
            .is_sorted_by(|left, right| left.index < right.index && left.subnet <= right.subnet)
            && members.last().is_none_or(|last| usize::from(last.subnet) < MAX_SUBNET_COUNT);
        refuse_unless(has_possible_epochs(&data) && is_ordered, Refusal::Invalid)?;
        let candidates = Vec::from_iter(members.iter().map(|member| member.index));
        let granted = self.keys.claim_votes(&data, &candidates);
        if granted.is_empty() && !candidates.is_empty() {
            let may_sign = candidates.iter().any(|index| self.keys.may_sign(*index));
            return Err(if may_sign { Refusal::Conflict } else { Refusal::NotSigning });
        }
        members.retain(|member| granted.binary_search(&member.index).is_ok());
        if !members.is_empty() {
            self.detector.add_own_message(data.slot, DutyMessage::Vote(data));
            count_signatures(&members, "vote");
        }
        let (domain, root) = (Domain::for_vote(&data), data.tree_hash_root());
        let sign_subnet = |members: &[Member]| {
            let attestation = self.sign_members(members, domain, root).to_attestation(data)?;
            Some(SignedMessage::Vote(SubnetVote { subnet: members[0].subnet, attestation }.into()))
        };
        Ok(members
            .chunk_by(|left, right| left.subnet == right.subnet)
            .filter_map(sign_subnet)
            .collect())
    }

    fn sign_sync_vote(&mut self, request: SyncVoteRequest) -> SignResult {
        let SyncVoteRequest { slot, beacon_block_root, members } = request;
        let members = self.select_seats(members, SYNC_COMMITTEE_SIZE)?;
        self.detector.add_own_message(slot, DutyMessage::SyncVote(beacon_block_root));
        let Aggregate { signers, signature } =
            self.sign_members(&members, Domain::SyncCommittee, beacon_block_root);
        count_signatures(&members, "sync_vote");
        let aggregation_bits = signers.to_seats();
        let vote = SyncVote { slot, beacon_block_root, aggregation_bits, signature };
        Ok(vec![SignedMessage::SyncVote(vote.into())])
    }

    fn sign_ptc_vote(&mut self, PtcVoteRequest { data, members }: PtcVoteRequest) -> SignResult {
        let members = self.select_seats(members, PTC_SIZE)?;
        refuse_unless(self.keys.claim_ptc_vote(data.slot), Refusal::Conflict)?;
        self.detector.add_own_message(data.slot, DutyMessage::PtcVote(data));
        count_signatures(&members, "ptc_vote");
        let request = PtcVoteRequest { data, members };
        let prepared = self.prepared_ptc_vote.take().filter(|(prepared, _)| *prepared == request);
        let aggregate = prepared.map_or_else(|| self.sign_ptc_members(&request), |(_, it)| it);
        Ok(vec![SignedMessage::PtcVote(aggregate.to_payload_attestation(data).into())])
    }

    /// Computes the signature of a likely `request` ahead. Only `sign_request` releases it, after the usual checks.
    pub fn prepare_ptc_vote(&mut self, PtcVoteRequest { data, members }: PtcVoteRequest) {
        self.prepared_ptc_vote = self.select_seats(members, PTC_SIZE).ok().map(|members| {
            let request = PtcVoteRequest { data, members };
            let aggregate = self.sign_ptc_members(&request);
            (request, aggregate)
        });
    }

    fn sign_ptc_members(&self, PtcVoteRequest { data, members }: &PtcVoteRequest) -> Aggregate {
        self.sign_members(members, Domain::for_ptc_vote(data), data.tree_hash_root())
    }

    /// Returns those of `members` whose keys may sign, and fails if there is none.
    fn select_seats(
        &self,
        mut members: Vec<Member>,
        seat_count: usize,
    ) -> Result<Vec<Member>, Refusal> {
        check_positions(&members, seat_count)?;
        members.retain(|member| self.keys.may_sign(member.index));
        refuse_unless(!members.is_empty(), Refusal::NotSigning)?;
        Ok(members)
    }

    fn sign_members(&self, members: &[Member], domain: Domain, object_root: Root) -> Aggregate {
        Aggregate {
            signers: PositionSet::from_positions(members.iter().map(|it| it.position as usize)),
            signature: self.sign_root(members.iter().map(|it| it.index), domain, object_root),
        }
    }

    fn sign_root(
        &self,
        validators: impl IntoIterator<Item = ValidatorIndex>,
        domain: Domain,
        object_root: Root,
    ) -> Signature {
        self.sign_with_keys(validators, self.config.get_signing_root(domain, object_root))
    }

    /// Returns one signature of the summed keys of `validators`.
    pub(super) fn sign_with_keys(
        &self,
        validators: impl IntoIterator<Item = ValidatorIndex>,
        signing_root: Root,
    ) -> Signature {
        let secret_keys = validators.into_iter().filter_map(|it| self.keys.get_secret_key(it));
        self.config.signature_scheme.sign_and_record(secret_keys, signing_root)
    }
}
