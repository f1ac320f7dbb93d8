//! Validation and pooling of every gossip message except blocks and payloads.
//!
//! Whether a message is held depends on the chain's view slot, never on the clock, which only
//! defers future messages. Nodes that exchange their repair messages thus hold the same votes.

mod aggregate;
mod attestations;
mod batch;
mod bids;
mod builder_scores;
mod key_sums;
mod limits;
mod local_signatures;
mod nomination;
mod outcome;
mod overflow;
mod packing;
mod presence;
mod rank;
mod repair;
mod samples;
mod seats;
mod slasher;
mod slashings;
mod subnet;
#[cfg(test)]
pub(crate) mod tests;
mod verify;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cassowary_storage::StorageError;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Attestation, AttesterSlashing, Checkpoint, Decode, Encode, Epoch, Head, IndexTable,
    PayloadAttestation, ProposerSlashing, Root, SignatureScheme, SignedBeaconBlock,
    SignedExecutionPayloadBid, Slot, SyncVote, Timestamp, ValidatorIndex, get_epoch,
    get_start_slot,
};

pub(crate) use self::aggregate::Aggregate;
use self::attestations::{AttestationPool, Insertion};
use self::batch::VoteVerifier;
pub(crate) use self::batch::{Claims, SignatureResults, is_batched};
pub use self::bids::BidParent;
use self::bids::BidPool;
use self::limits::{
    COMPACTION_AGE_SLOTS, EVIDENCE_EPOCHS, MAX_EVIDENCE_SEARCHES, MAX_PROPOSAL_INPUT_AGE_SLOTS,
    MAX_SUBNET_VOTE_AGE_SLOTS, MAX_UNUSUAL_VOTE_COUNT, UNUSUAL_VOTES_PER_SLOT,
};
pub(crate) use self::limits::{MAX_SIGNATURE_BATCH_COUNT, MIN_SIGNATURE_BATCH_COUNT};
pub use self::local_signatures::DutyMessage;
use self::local_signatures::LocalSignatures;
pub(crate) use self::local_signatures::LocalSigners;
pub use self::nomination::{Nomination, has_challenges};
pub use self::outcome::GossipOutcome;
use self::outcome::{Validation, check_limit, ignore_unless, reject_unless, to_outcome};
pub(crate) use self::presence::MAX_SIGNER_DISTANCE;
use self::presence::PresencePool;
pub use self::presence::{PresenceData, PresenceMessage, is_presence};
pub(crate) use self::rank::{Urgency, VoteRank};
pub use self::repair::{RepairCursors, SlotDigest};
pub(crate) use self::samples::SlotSigners;
use self::seats::{PtcPool, SyncPool};
use self::slasher::{Slasher, find_evidence};
use self::slashings::SlashingPool;
pub use self::slashings::{PoolContents, Slashing};
use self::subnet::{SubnetPool, SubnetVote};
use self::verify::{VoteContexts, check_due, read_aggregate};
use crate::chain::{Chain, Origin, TokenBucket};
use crate::operations::Operations;

#[derive(Debug, Default)]
pub struct Pools {
    /// The chain's view slot and finalized checkpoint at the last pruning.
    view_slot: Slot,
    finalized: Checkpoint,
    contexts: VoteContexts,
    verifier: VoteVerifier,
    attestations: AttestationPool,
    subnet_votes: SubnetPool,
    ptc_votes: PtcPool,
    sync_votes: SyncPool,
    pub presence: PresencePool,
    bids: BidPool,
    pub(crate) operations: Operations,
    slasher: Slasher,
    local_signatures: LocalSignatures,
    proposer_slashings: SlashingPool<ProposerSlashing>,
    attester_slashings: SlashingPool<AttesterSlashing>,
    /// The digests of unchanged slots.
    digests: BTreeMap<Slot, SlotDigest>,
    /// The finalized checkpoint of fork choice for which `digests` were computed.
    digest_finalized: Checkpoint,
    /// The number of distinct votes ever added.
    vote_count: u64,
    /// Set it while messages from the relay are handled. Their unusual votes draw on `unusual_votes`. Repair
    /// has no such limit, so every node gets the votes that one has taken.
    pub(crate) is_relayed: bool,
    unusual_votes: TokenBucket<MAX_UNUSUAL_VOTE_COUNT, UNUSUAL_VOTES_PER_SLOT>,
}

impl Pools {
    pub fn new() -> Self {
        Self::default()
    }

    /// Validates a message from gossip, repair or the API, and applies it if it is new. Only a
    /// storage failure is an error. Messages of `Topic::Block` and `Topic::Payload` are ignored.
    pub fn handle_gossip(
        &mut self,
        chain: &mut Chain,
        topic: Topic,
        bytes: &[u8],
        now: Timestamp,
    ) -> Result<GossipOutcome, StorageError> {
        self.update_window(chain);
        to_outcome(self.add_message(chain, topic, bytes, now))
    }

    /// Adds the votes of an imported block, so that other forks can include them and peers can
    /// fetch them.
    pub fn handle_block(
        &mut self,
        chain: &mut Chain,
        block: &SignedBeaconBlock,
    ) -> Result<(), StorageError> {
        self.update_window(chain);
        self.collect_evidence(chain);
        self.operations.handle_block(block);
        let (slot, message) = (block.message.slot, DutyMessage::Block(block.message.state_root));
        let proposer = block.message.proposer_index as ValidatorIndex;
        self.local_signatures.add_signers(slot, message, [proposer]);
        // Votes before the vote window are still evidence.
        let first_slot = get_start_slot(self.get_first_evidence_epoch());
        for attestation in
            block.message.body.attestations.iter().filter(|it| it.data.slot >= first_slot)
        {
            let epoch = attestation.data.target.epoch;
            let shuffling = chain.get_shuffling(block.message.parent_root, epoch).ok();
            to_outcome(self.add_aggregate(chain, attestation, shuffling.map(|it| it.get_id())))?;
        }
        for vote in &block.message.body.payload_attestations {
            to_outcome(self.add_ptc_vote(chain, vote))?;
        }
        Ok(())
    }

    /// Merges the aggregates of old slots. Call it once a slot, when no block is due.
    pub fn compact_old_slots(&mut self, scheme: SignatureScheme) {
        let first_recent_slot = self.view_slot.saturating_sub(COMPACTION_AGE_SLOTS);
        self.attestations.compact_before(first_recent_slot, scheme);
        self.ptc_votes.compact_before(first_recent_slot, scheme);
        self.record_metrics();
    }

    pub fn get_vote_bytes(&self) -> usize {
        self.attestations.get_size_bytes()
    }

    /// Adds the `equivocation` of a block import. `Duties::poll` publishes it.
    pub fn add_proposer_slashing(&mut self, chain: &Chain, slashing: ProposerSlashing) {
        // The pool refuses only known evidence, or counts the drop.
        let _ = self.proposer_slashings.insert(chain, slashing, true);
    }

    fn add_message(
        &mut self,
        chain: &mut Chain,
        topic: Topic,
        bytes: &[u8],
        now: Timestamp,
    ) -> Validation {
        reject_unless(bytes.len() <= topic.get_max_message_bytes(), "the message is too long")?;
        let first_proposal_input_slot = self.view_slot.saturating_sub(MAX_PROPOSAL_INPUT_AGE_SLOTS);
        match topic {
            Topic::Block
            | Topic::Payload
            | Topic::PayloadHeader
            | Topic::SealedPayload
            | Topic::Seal
            | Topic::SealKey
            | Topic::Operation => Err(GossipOutcome::Ignore.into()),
            _ if is_presence(topic, bytes) => {
                self.presence.insert(chain, &mut self.verifier, topic, bytes)
            }
            Topic::Aggregate => {
                let attestation = Attestation::from_ssz_bytes(bytes)?;
                check_due(chain, attestation.data.slot, now)?;
                self.add_counted_aggregate(chain, &attestation)
            }
            Topic::SubnetVote(subnet) => {
                let attestation = Attestation::from_ssz_bytes(bytes)?;
                check_due(chain, attestation.data.slot, now)?;
                self.add_subnet_vote(chain, subnet, &attestation, now, false)
            }
            Topic::PtcVote => {
                let vote = PayloadAttestation::from_ssz_bytes(bytes)?;
                check_due(chain, vote.data.slot, now)?;
                self.add_ptc_vote(chain, &vote)
            }
            Topic::SyncVote => {
                let vote = SyncVote::from_ssz_bytes(bytes)?;
                check_due(chain, vote.slot, now)?;
                ignore_unless(vote.slot >= first_proposal_input_slot)?;
                self.sync_votes.insert(chain, &mut self.verifier, &vote, &mut self.local_signatures)
            }
            Topic::Bid => {
                let bid = SignedExecutionPayloadBid::from_ssz_bytes(bytes)?;
                ignore_unless(bid.message.slot >= first_proposal_input_slot)?;
                self.bids.insert(chain, &mut self.verifier, bid, now)
            }
            Topic::ProposerSlashing => {
                self.proposer_slashings.insert(chain, Decode::from_ssz_bytes(bytes)?, false)
            }
            Topic::AttesterSlashing => {
                // Only the form of the head's rules is forwarded. Release 0.6.0 bans the sender of the compact one,
                // and the other has ten times its size. The pool publishes evidence that came in the wrong form.
                let needs_compact = chain.get_head_state().get_rules().has_compact_evidence();
                let is_forwarded = cassowary_history::is_compact_message(bytes) == needs_compact;
                let slashing = Slashing::decode_message(bytes)?;
                self.attester_slashings.insert(chain, slashing, !is_forwarded)?;
                ignore_unless(is_forwarded)
            }
        }
    }

    /// Adds an aggregate that is in no block, unless it is before the vote window.
    fn add_counted_aggregate(
        &mut self,
        chain: &mut Chain,
        attestation: &Attestation,
    ) -> Validation {
        ignore_unless(attestation.data.slot >= self.get_first_counted_slot())?;
        self.add_aggregate(chain, attestation, None)
    }

    /// `verified_shuffling_id` names the committees with which a state transition has verified the
    /// signature. A block can include a vote for a fork that has other committees.
    fn add_aggregate(
        &mut self,
        chain: &mut Chain,
        attestation: &Attestation,
        verified_shuffling_id: Option<Root>,
    ) -> Validation {
        let data = &attestation.data;
        let (aggregate, first_counted_slot) =
            (read_aggregate(attestation)?, self.get_first_counted_slot());
        ignore_unless(!self.attestations.has_signers(data, &aggregate.signers))?;
        let is_relayed = self.is_relayed
            || (self.verifier.is_collecting() && chain.get_lookup_origin() == Origin::Gossip);
        let is_usual = !is_relayed || chain.is_usual_vote(data);
        let is_fork_work = !is_usual && !chain.is_dense_vote(aggregate.signers.count_members());
        let (context, committee) = chain.run_with_fork_budget(is_fork_work, |chain| {
            let context = self.contexts.validate_data(chain, data)?;
            let committee = chain.get_committee_within_budget(&context.shuffling, data.slot)?;
            Validation::Ok((context, committee))
        })?;
        reject_unless(attestation.fits_committee(committee.len()), "a position is too large")?;
        // Anyone can replay a valid vote that a limit drops, so the limits precede the signature.
        let insertion = self.attestations.validate(chain, context, &aggregate)?;
        let new_signers = match &insertion {
            Some(insertion) => insertion.new_signers.clone(),
            None => {
                ignore_unless(data.slot >= first_counted_slot)?;
                chain.find_unsaturated_signers(attestation, &context.shuffling)?
            }
        };
        ignore_unless(!new_signers.is_empty())?;
        let is_usual = is_usual && insertion.as_ref().is_some_and(|it| it.is_forwarded);
        if is_relayed && !is_usual && !chain.is_dense_vote(new_signers.count_members()) {
            let remaining_count = self.unusual_votes.count_remaining();
            // A batch is verified before its votes are charged.
            if let Some(claim_count) = self.verifier.count_claims() {
                ignore_unless(remaining_count > claim_count as u64)?;
            } else {
                check_limit(remaining_count > 0, "unusual_votes")?;
                self.unusual_votes.charge(1);
            }
        }
        let is_signed = verified_shuffling_id == Some(context.shuffling.get_id())
            || self.verifier.check_signature(chain, &committee, context.signing_root, &aggregate);
        reject_unless(is_signed, "the aggregate's signature is invalid")?;

        let validators: Vec<_> = new_signers.iter().map(|it| committee[it]).collect();
        self.local_signatures.add_signers(
            data.slot,
            DutyMessage::Vote(*data),
            validators.iter().copied(),
        );
        let Some(Insertion { is_forwarded, .. }) = insertion else {
            let overflow = self.attestations.get_or_insert_overflow(data.slot);
            if overflow.count_signers() == 0 {
                self.digests.remove(&data.slot);
            }
            return overflow.insert(chain, attestation, &context.shuffling, new_signers);
        };
        chain.add_vote(attestation)?;
        let has_offenders = self.slasher.record_votes(data, &validators);
        let scheme = chain.get_config().signature_scheme;
        self.attestations.insert(context, aggregate, scheme);
        if let Some(slot) = self.attestations.evict_excess_slot(self.get_vote_window()) {
            chain.drop_waiting_votes(slot);
        }
        self.digests.remove(&data.slot);
        self.vote_count += validators.len() as u64;
        if has_offenders {
            self.collect_evidence(chain);
        }
        ignore_unless(is_forwarded)
    }

    /// Searches the pool for the votes of a few detected offenders. The others wait for a later call.
    fn collect_evidence(&mut self, chain: &mut Chain) {
        let (pool, mut search_count) = (&mut self.attester_slashings, 0);
        while search_count < MAX_EVIDENCE_SEARCHES
            && pool.has_capacity(chain)
            && let Some((offender, slot)) = self.slasher.take_offense()
        {
            if pool.needs_evidence(chain, offender.into()) {
                search_count += 1;
                let evidence = find_evidence(chain, &self.attestations, slot, offender);
                evidence.map(|slashing| pool.insert(chain, slashing, true));
            }
        }
    }

    fn add_subnet_vote(
        &mut self,
        chain: &mut Chain,
        subnet: u8,
        attestation: &Attestation,
        now: Timestamp,
        is_local: bool,
    ) -> Validation {
        let data = &attestation.data;
        ignore_unless(data.slot >= self.view_slot.saturating_sub(MAX_SUBNET_VOTE_AGE_SLOTS))?;
        let aggregate = read_aggregate(attestation)?;
        self.subnet_votes.check_new(data, subnet, &aggregate.signers)?;
        let context = self.contexts.validate_data(chain, data)?;
        let committee = &chain.get_committee_within_budget(&context.shuffling, data.slot)?;
        let is_signed = attestation.fits_committee(committee.len())
            && self.verifier.check_signature(chain, committee, context.signing_root, &aggregate);
        reject_unless(is_signed, "the subnet vote's positions or signature are invalid")?;
        let signers = aggregate.signers.iter().map(|position| committee[position]);
        self.local_signatures.add_signers(data.slot, DutyMessage::Vote(*data), signers);
        let subnets = chain.get_subnets(&context.shuffling);
        let vote = SubnetVote { data, aggregate, subnet, committee, subnets, is_local };
        self.subnet_votes.insert(chain, vote, now)
    }

    fn add_ptc_vote(&mut self, chain: &mut Chain, vote: &PayloadAttestation) -> Validation {
        ignore_unless(vote.data.slot >= self.get_first_counted_slot())?;
        self.ptc_votes.insert(chain, &mut self.verifier, vote, &mut self.local_signatures)?;
        self.ptc_votes.evict_excess_slot(self.get_vote_window());
        self.digests.remove(&vote.data.slot);
        Ok(())
    }

    /// Returns the first slot whose votes count in fork choice without being in a block.
    pub fn get_first_counted_slot(&self) -> Slot {
        get_start_slot(get_epoch(self.view_slot).saturating_sub(1))
    }

    fn get_first_evidence_epoch(&self) -> Epoch {
        get_epoch(self.view_slot).saturating_sub(EVIDENCE_EPOCHS)
    }

    fn get_vote_window(&self) -> RangeInclusive<Slot> {
        self.get_first_counted_slot()..=self.view_slot
    }

    /// Prunes the pools if the view slot or finality has changed.
    fn update_window(&mut self, chain: &Chain) {
        if self.finalized != chain.get_finalized() {
            self.finalized = chain.get_finalized();
            self.contexts.clear();
            self.proposer_slashings.prune(&chain.get_finalized_anchor().state);
            self.attester_slashings.prune(&chain.get_finalized_anchor().state);
        }
        let view_slot = chain.get_snapshot().view_slot;
        if self.view_slot == view_slot {
            return;
        }
        self.view_slot = view_slot;
        self.unusual_votes.refill_until(view_slot);
        let first_counted_slot = self.get_first_counted_slot();
        let first_evidence_epoch = self.get_first_evidence_epoch();
        self.attestations.prune(get_start_slot(first_evidence_epoch));
        self.attestations.trim_groups(first_counted_slot);
        self.slasher.prune(first_evidence_epoch);
        self.ptc_votes.prune(first_counted_slot);
        self.subnet_votes.prune(view_slot.saturating_sub(MAX_SUBNET_VOTE_AGE_SLOTS));
        self.sync_votes.prune(view_slot.saturating_sub(MAX_PROPOSAL_INPUT_AGE_SLOTS));
        self.bids.prune(view_slot.saturating_sub(MAX_PROPOSAL_INPUT_AGE_SLOTS));
        self.digests.retain(|slot, _| (first_counted_slot..=view_slot).contains(slot));
    }

    fn record_metrics(&self) {
        metrics::gauge!("cassowary_pool_vote_bytes").set(self.attestations.get_size_bytes() as f64);
        metrics::counter!("cassowary_pool_votes_total").absolute(self.vote_count);
        for (pool, entry_count) in [
            ("subnet_groups", self.subnet_votes.count_groups()),
            ("ptc_groups", self.ptc_votes.iter_groups(0..=Slot::MAX).count()),
            ("sync_groups", self.sync_votes.count_groups()),
            ("unproven_offenses", self.slasher.count_offenses()),
            ("bids", self.bids.count_bids()),
            ("proposer_slashings", self.proposer_slashings.iter().len()),
            ("attester_slashings", self.attester_slashings.iter().len()),
        ] {
            metrics::gauge!("cassowary_pool_entries", "pool" => pool).set(entry_count as f64);
        }
    }
}

/// The interface to `Duties`.
impl Pools {
    /// Names the validators, in increasing order, for which this node aggregates.
    pub(crate) fn set_local_validators(&mut self, validators: Arc<[ValidatorIndex]>) {
        self.local_signatures.local_validators = IndexTable::new(validators.clone());
        self.subnet_votes.set_local_validators(validators);
    }

    pub(crate) fn get_local_validators(&self) -> &[ValidatorIndex] {
        self.local_signatures.local_validators.get_indices()
    }

    /// Adds this node's own subnet vote, which it publishes as an aggregate if nobody else does.
    pub(crate) fn add_local_vote(
        &mut self,
        chain: &mut Chain,
        subnet: u8,
        attestation: &Attestation,
        now: Timestamp,
    ) -> Result<GossipOutcome, StorageError> {
        to_outcome(self.add_subnet_vote(chain, subnet, attestation, now, true))
    }

    /// See `SubnetPool::record_wait`.
    pub(crate) fn record_aggregate_wait(
        &mut self,
        chain: &Chain,
        arrival_time: Timestamp,
        now: Timestamp,
    ) {
        self.subnet_votes.record_wait(chain.get_config(), now.saturating_sub(arrival_time), now);
    }

    pub(crate) fn get_aggregation_deadline(&self) -> Option<Timestamp> {
        [self.subnet_votes.get_next_deadline(), self.presence.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Applies and returns the aggregates and repeated votes that are due at `now`, and the newly detected slashings.
    pub(crate) fn take_due_messages(
        &mut self,
        chain: &mut Chain,
        now: Timestamp,
    ) -> Result<Vec<(Topic, Vec<u8>)>, StorageError> {
        self.update_window(chain);
        self.collect_evidence(chain);
        let config = chain.get_config();
        let mut messages = self.presence.take_due_aggregates(config.signature_scheme, now);
        for (topic, attestation) in
            self.subnet_votes.take_due_messages(config, &self.attestations, now)
        {
            if topic != Topic::Aggregate
                || to_outcome(self.add_counted_aggregate(chain, &attestation))?
                    == GossipOutcome::Accept
            {
                messages.push((topic, attestation.as_ssz_bytes()));
            }
        }
        let rules = chain.get_head_state().get_rules();
        let slashings = self.proposer_slashings.take_unpublished(rules);
        messages.extend(slashings.map(|bytes| (Topic::ProposerSlashing, bytes)));
        let slashings = self.attester_slashings.take_unpublished(rules);
        messages.extend(slashings.map(|bytes| (Topic::AttesterSlashing, bytes)));
        Ok(messages)
    }

    /// Returns the messages of local validators that were verified since the last call.
    pub(crate) fn take_local_signers(&mut self) -> LocalSigners {
        std::mem::take(&mut self.local_signatures.unread)
    }

    /// Records whether the builder that won `slot` revealed its payload in time.
    pub(crate) fn record_payload_outcome(
        &mut self,
        builder_index: u64,
        slot: Slot,
        is_timely: bool,
    ) {
        self.bids.scores.record_outcome(builder_index, slot, is_timely);
    }

    /// Returns whether `seat` has a PTC vote on the block `head`.
    pub(crate) fn has_ptc_vote(&self, head: Head, seat: usize) -> bool {
        self.ptc_votes.iter_groups(head.slot..=head.slot).any(|(data, aggregates)| {
            data.beacon_block_root == head.root && aggregates.get_signers().contains(seat)
        })
    }
}
