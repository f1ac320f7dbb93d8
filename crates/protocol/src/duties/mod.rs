//! When the local validators propose, vote and aggregate.

mod link;
mod overdue;
mod proposal;
#[cfg(test)]
mod tests;
mod voting;

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{BeaconState, BlockError, StateError};
use cassowary_storage::{DiskJob, KeysError, SlashingProtection, StorageError};
use cassowary_types::p2p::{NetworkCommand, PeerId, Topic};
use cassowary_types::{
    Encode, Head, NetworkConfig, PayloadStatus, SignatureScheme, Slot, Timestamp, ValidatorIndex,
    get_epoch,
};

use self::link::SignerLink;
use self::overdue::{find_uncast_slot, sign_overdue_votes};
pub use self::proposal::get_bid_parents;
use self::voting::Voter;
use crate::chain::{Chain, LookupError, SyncMode};
use crate::signer::{
    BlockInputsRequest, KeyList, MAX_OVERDUE_SLOT_COUNT, SignRequest, SignedMessage, Signer,
    SignerClient, SignerEvent, Tunnel,
};
pub use crate::signer::{FenceEvidence, NotSigningReason, Proposal, SigningPermit, SigningStatus};
use crate::votes::{GossipOutcome, Pools};

/// Twelfths of a slot after which validators vote without the slot's block.
pub(crate) const VOTE_DEADLINE_TWELFTHS: u32 = 3;
/// Twelfths of a slot after which the PTC reports the payload missing.
const PTC_DEADLINE_TWELFTHS: u32 = 6;

/// Under BLS, the votes for another node's block wait for this part of a slot. Signing and verifying them would
/// compete with the block's own spread. See `journal/block-relay.md`.
const BLOCK_SPREADS_PER_SLOT: u32 = 48;

/// Only `Storage` is fatal. The others cost one duty.
#[derive(Debug, thiserror::Error)]
enum DutyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Lookup(#[from] LookupError),
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// Logs a missed duty, and passes on only a storage failure.
fn skip_failed_duty<T: Default>(result: Result<T, DutyError>) -> Result<T, StorageError> {
    match result {
        Ok(value) => Ok(value),
        Err(DutyError::Storage(error) | DutyError::Lookup(LookupError::Storage(error))) => {
            Err(error)
        }
        Err(error) => {
            tracing::warn!(%error, "missed a validator duty");
            metrics::counter!("cassowary_duty_failures_total").increment(1);
            Ok(T::default())
        }
    }
}

/// The duties of one slot that have been attempted.
#[derive(Debug, Default)]
struct SlotProgress {
    slot: Slot,
    has_proposed: bool,
    /// The request whose signatures the slot's block waits for.
    awaited_inputs: Option<BlockInputsRequest>,
    /// Until then, a block causes no vote.
    min_vote_time: Timestamp,
    has_voted: bool,
    /// When the committee votes were requested, until the first is signed.
    vote_request_time: Option<Timestamp>,
    has_sync_voted: bool,
    has_ptc_voted: bool,
    has_prepared_ptc_vote: bool,
    /// The preceding slots that ended before their committee votes were attempted.
    overdue_slots: Range<Slot>,
    /// Whether signing was allowed at the last `poll`.
    may_sign: bool,
}

#[derive(Debug)]
pub struct Duties {
    config: NetworkConfig,
    signer: SignerLink,
    progress: SlotProgress,
    pub(crate) paused_slots: Vec<Range<Slot>>,
    /// See `ReadinessMachine::is_signing_suspended`. The permit stays, so that duplicates are still detected.
    pub(crate) is_suspended: bool,
    /// See `Node::set_promised_slots`.
    pub(crate) promised_slots: Range<Slot>,
    /// The slots of the last downtime, until their votes have been signed.
    missed_slots: Range<Slot>,
    /// The slot in which the node has lost its separate signer.
    detached_slot: Option<Slot>,
    /// The keys that the pools know.
    registered_keys: Arc<KeyList>,
}

impl Duties {
    /// Checks `keys` against the registry. `start_time` is when the process started.
    pub fn new(
        chain: &Chain,
        pools: &mut Pools,
        keys: SlashingProtection,
        start_time: Timestamp,
    ) -> Result<Self, KeysError> {
        let mut duties = Self {
            config: chain.get_config().clone(),
            signer: SignerLink::new(chain, keys, start_time)?,
            progress: SlotProgress::default(),
            paused_slots: Vec::new(),
            is_suspended: false,
            promised_slots: 0..Slot::MAX,
            missed_slots: 0..0,
            detached_slot: None,
            registered_keys: Arc::default(),
        };
        duties.register_validators(pools);
        Ok(duties)
    }

    /// Makes a separate signer sign the duties. Call it before any other method, on a node without keys.
    pub fn use_separate_signer(&mut self) {
        self.signer.remote = Some(SignerClient::default());
    }

    pub fn has_separate_signer(&self) -> bool {
        self.signer.remote.is_some()
    }

    pub(crate) fn get_tunnel_mut(&mut self) -> Option<&mut Tunnel> {
        self.signer.remote.as_mut().map(|remote| &mut remote.tunnel)
    }

    /// Tells a separate signer whether the node is cut off, given all its `peers` and `ReadinessMachine::lacks_votes`.
    pub fn set_connectivity(&mut self, mut peers: impl Iterator<Item = PeerId>, lacks_votes: bool) {
        if let Some(remote) = &mut self.signer.remote {
            remote.is_cut_off = lacks_votes || peers.all(|peer| remote.tunnel.has_peer(peer));
        }
    }

    pub fn handle_signer_event(&mut self, event: SignerEvent, now: Timestamp) {
        let Some(remote) = &mut self.signer.remote else { return };
        let (was_attached, slot) = (remote.is_attached(), self.config.get_slot_at(now));
        remote.handle_event(event);
        if was_attached && !remote.is_attached() {
            // The requests of the slot can be lost. They are repeated, and the votes are then cast late.
            (self.detached_slot, self.progress) = (Some(slot), SlotProgress::default());
        } else if let Some(first_slot) = self.detached_slot.take_if(|_| remote.is_attached()) {
            self.missed_slots = self.missed_slots.clone().min().unwrap_or(first_slot)..slot;
        }
    }

    /// Returns what the separate signer has to receive, if `may_write_record`.
    pub fn take_signer_frame(&mut self, chain: &Chain, now: Timestamp) -> Option<Vec<u8>> {
        let may_send = self.has_separate_signer() && self.may_write_record(chain, now);
        self.signer.remote.as_mut().filter(|_| may_send)?.take_frame()
    }

    /// Tells `pools` which validators are local.
    pub fn register_validators(&mut self, pools: &mut Pools) {
        self.registered_keys = self.get_key_list().clone();
        pools.set_local_validators(self.registered_keys.indices.clone());
    }

    /// See `Signer::get_key_list`.
    pub fn get_key_list(&self) -> &Arc<KeyList> {
        self.signer.get_key_list()
    }

    /// Returns the validators whose stake the node has, or `None` until a separate signer has named its keys.
    pub fn get_staking_indices(&self) -> Option<Arc<[ValidatorIndex]>> {
        match &self.signer.remote {
            Some(remote) => remote.get_staking_indices(),
            None => Some(self.get_key_list().indices.clone()),
        }
    }

    /// Returns the signer of the node's own keys, whose record the caller may then write.
    pub fn get_signer_mut(&mut self, chain: &Chain) -> Result<&mut Signer, StorageError> {
        self.signer.finish_source_jobs(chain)?;
        Ok(&mut self.signer.local)
    }

    /// Allows signing as far as the keys' fence does, and records that fence for a new `permit`.
    pub fn enable(&mut self, permit: SigningPermit, chain: &Chain) -> Result<(), StorageError> {
        if self.signer.grant_permit(permit, chain)? {
            let first_slot =
                permit.first_missed_slot.map(|it| find_uncast_slot(chain, self.get_keys(), it));
            self.missed_slots = first_slot.unwrap_or(Slot::MAX)..permit.answer_slot;
        }
        Ok(())
    }

    /// Ends the fences that `evidence` allows. Call it only after `enable`.
    pub fn end_fences(&mut self, evidence: FenceEvidence) {
        match &mut self.signer.remote {
            Some(remote) => remote.set_quorum_source(evidence.quorum_source_epoch),
            None => self.signer.local.end_fences(evidence),
        }
    }

    /// Returns the slot from which the separate signer needs a quorum counted.
    pub fn get_quorum_start_slot(&self) -> Option<Slot> {
        self.signer.remote.as_ref()?.get_quorum_start_slot()
    }

    /// Withholds signatures until `enable`, for a node that must catch up again.
    pub fn disable(&mut self, chain: &Chain) {
        self.signer.revoke_permit(chain);
        (self.progress.may_sign, self.is_suspended) = (false, false);
    }

    /// Keeps signing although another node runs the same keys, for a test network's equivocators.
    pub fn allow_duplicate_keys(&mut self) {
        self.signer.local.ignore_signatures_until(Slot::MAX);
    }

    pub fn get_signing_status(&self) -> SigningStatus {
        let mut status = self.signer.get_status();
        // The other nodes of a separate signer still request its duties.
        if self.is_suspended && !self.has_separate_signer() && status.validator_count > 0 {
            let reasons = status.reason.into_iter();
            status = status.stop_all(reasons.fold(NotSigningReason::Isolated, Ord::min));
        }
        status
    }

    pub fn get_keys(&self) -> &SlashingProtection {
        self.signer.local.get_keys()
    }

    /// Returns the new job for the signing record, if `may_write_record`.
    pub fn take_job(&mut self, chain: &Chain, now: Timestamp) -> Option<DiskJob> {
        self.may_write_record(chain, now).then(|| self.signer.local.take_job()).flatten()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_results(&mut self) -> Result<(), StorageError> {
        self.signer.local.apply_job_results()
    }

    /// Returns whether every source that is usable at `now` is durable, and otherwise begins to sync it.
    pub fn may_write_record(&self, chain: &Chain, now: Timestamp) -> bool {
        // An early block can put the view into the next slot.
        let epoch = get_epoch(self.config.get_slot_at(now).saturating_add(1));
        self.signer.sync_sources(chain, epoch)
    }

    /// Returns when to call `poll` next if no event comes first, given a `poll` at `now`. The time
    /// is at most a slot away once the chain has started.
    pub fn get_next_deadline(&self, pools: &Pools, now: Timestamp) -> Timestamp {
        let slot = self.config.get_slot_at(now);
        let has_duties = !self.get_key_list().indices.is_empty();
        let duty_deadlines = [0, VOTE_DEADLINE_TWELFTHS, PTC_DEADLINE_TWELFTHS]
            .map(|twelfths| self.config.get_slot_time(slot, twelfths))
            .into_iter()
            .chain([self.progress.min_vote_time])
            .filter(|deadline| has_duties && *deadline > now);
        let next_slot_start = self.config.get_slot_start(slot.saturating_add(1));
        let tunnel_deadline =
            self.signer.remote.as_ref().and_then(|it| it.tunnel.get_next_deadline(now));
        duty_deadlines
            .chain(pools.get_aggregation_deadline())
            .chain(tunnel_deadline)
            .fold(next_slot_start, Timestamp::min)
    }

    /// Performs the duties that are due. Call it after each batch's `Chain::update_head` and at
    /// `get_next_deadline`. It can add votes to `chain`, so call `update_head` again if it pushed a
    /// command. After importing a returned proposal, call both again.
    pub fn poll(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        now: Timestamp,
        commands: &mut Vec<NetworkCommand>,
    ) -> Result<Option<Proposal>, StorageError> {
        self.signer.observe_network(pools.take_local_signers(), chain, now);
        if !Arc::ptr_eq(&self.registered_keys, self.get_key_list()) {
            self.register_validators(pools);
        }
        // The votes of a proposer's node are for its block.
        if !self.signer.has_proposal() && self.begin_slot(now) {
            self.request_block(chain, pools)?;
            if !self.signer.has_proposal() {
                self.request_votes(chain, pools, now)?;
            }
        }
        if chain.get_sync_mode() == SyncMode::Inline {
            self.get_signer_mut(chain)?.commit_record()?;
        }
        if let Some(proposal) = self.publish_votes(chain, pools, now, commands)? {
            return Ok(Some(proposal));
        }
        for (topic, bytes) in pools.take_due_messages(chain, now)? {
            commands.push(NetworkCommand::Publish { topic, body: bytes.into() });
        }
        Ok(None)
    }

    /// Sends `requests` for presence and nominations. Call it after a `poll` that has returned no proposal.
    pub fn sign_presence(
        &mut self,
        requests: Vec<SignRequest>,
        chain: &mut Chain,
        pools: &mut Pools,
        now: Timestamp,
        commands: &mut Vec<NetworkCommand>,
    ) -> Result<(), StorageError> {
        let clock_slot = self.config.get_slot_at(now);
        requests.into_iter().for_each(|request| self.signer.send_request(request, clock_slot));
        self.publish_votes(chain, pools, now, commands).map(drop)
    }

    /// Drops the messages that wait for their signing record.
    pub fn discard_signed_messages(&mut self) {
        self.signer.local.discard_messages();
    }

    /// Applies the signed votes and queues their publication, up to the first proposal.
    fn publish_votes(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        now: Timestamp,
        commands: &mut Vec<NetworkCommand>,
    ) -> Result<Option<Proposal>, StorageError> {
        while let Some(message) = self.signer.take_message() {
            let (topic, bytes) = match &message {
                SignedMessage::BlockInputs(_) => continue,
                SignedMessage::Proposal(proposal) => return Ok(Some(proposal.clone())),
                SignedMessage::Vote(vote) => {
                    (Topic::SubnetVote(vote.subnet), vote.attestation.as_ssz_bytes())
                }
                SignedMessage::SyncVote(vote) => (Topic::SyncVote, vote.as_ssz_bytes()),
                // Finality can prune the block while the vote waits for its record.
                SignedMessage::PtcVote(vote)
                    if !self.has_separate_signer()
                        && vote.data.payload_present
                        && !chain.has_payload(vote.data.beacon_block_root) =>
                {
                    continue;
                }
                SignedMessage::PtcVote(vote) => (Topic::PtcVote, vote.as_ssz_bytes()),
                SignedMessage::Presence(message) => {
                    let needs_validation = self.has_separate_signer();
                    let topic =
                        pools.presence.add_own_message(chain, message, needs_validation, now);
                    let Some(topic) = topic else { continue };
                    (topic, message.to_gossip_bytes())
                }
            };
            let outcome = match &message {
                SignedMessage::Vote(vote) => {
                    let is_due = vote.attestation.data.slot == self.progress.slot;
                    if let Some(time) = self.progress.vote_request_time.take_if(|_| is_due) {
                        let duration = now.saturating_sub(time);
                        metrics::histogram!("cassowary_duty_vote_signing_seconds").record(duration);
                    }
                    pools.add_local_vote(chain, vote.subnet, &vote.attestation, now)?
                }
                _ => pools.handle_gossip(chain, topic, &bytes, now)?,
            };
            // Another node of a separate signer can have asked for an invalid message.
            // Peers would ban this node for one that its own pool rejects.
            let is_rejected = matches!(outcome, GossipOutcome::Reject(_));
            if outcome == GossipOutcome::Accept || !(self.has_separate_signer() || is_rejected) {
                commands.push(NetworkCommand::Publish { topic, body: bytes.into() });
            }
        }
        Ok(None)
    }

    fn request_block(&mut self, chain: &mut Chain, pools: &mut Pools) -> Result<(), StorageError> {
        let slot = self.progress.slot;
        if !std::mem::replace(&mut self.progress.has_proposed, true) {
            proposal::score_previous_builder(chain, pools, slot)?;
            let request = skip_failed_duty(proposal::find_proposal(chain, &self.signer, slot))?;
            self.progress.awaited_inputs = request;
            if let Some(request) = request {
                self.progress.min_vote_time = Timestamp::ZERO;
                self.signer.send_request(SignRequest::BlockInputs(request), slot);
            }
        }
        if let Some(inputs) =
            self.progress.awaited_inputs.and_then(|it| self.signer.find_block_inputs(it))
        {
            self.progress.awaited_inputs = None;
            if let Some(block) = skip_failed_duty(
                proposal::build_block(chain, pools, &inputs, &self.promised_slots).map(Some),
            )? {
                self.signer.send_request(SignRequest::Block(block), slot);
            }
        }
        Ok(())
    }

    fn request_votes(
        &mut self,
        chain: &mut Chain,
        pools: &Pools,
        now: Timestamp,
    ) -> Result<(), StorageError> {
        let slot = self.progress.slot;
        // Before a later block, the votes of many slots could outweigh it for the other branch of its parent.
        // The signing record refuses those that were cast before the downtime.
        let has_later_block = chain.get_head().slot >= self.missed_slots.end;
        let missed_slots =
            if has_later_block { std::mem::take(&mut self.missed_slots) } else { 0..0 };
        let first_slot = missed_slots.start.max(slot.saturating_sub(MAX_OVERDUE_SLOT_COUNT));
        let missed_slots = first_slot..missed_slots.end;
        let mut voter = Voter { chain, pools, signer: &mut self.signer, now };
        for overdue_slot in missed_slots.chain(std::mem::take(&mut self.progress.overdue_slots)) {
            if self.paused_slots.iter().any(|slots| slots.contains(&overdue_slot)) {
                continue;
            }
            skip_failed_duty(sign_overdue_votes(&mut voter, overdue_slot))?;
        }
        skip_failed_duty(sign_slot_votes(&mut voter, &mut self.progress, &self.config))
    }

    /// Moves to the slot of `now`, and returns whether the local validators may sign in it.
    fn begin_slot(&mut self, now: Timestamp) -> bool {
        let slot = self.config.get_slot_at(now);
        if !self.signer.may_sign_slot(slot)
            || self.is_suspended
            || self.get_key_list().indices.is_empty()
            || self.paused_slots.iter().any(|slots| slots.contains(&slot))
            || now < self.config.get_slot_start(0)
        {
            self.progress.may_sign = false;
            return false;
        }
        if self.progress.slot != slot {
            let previous = std::mem::take(&mut self.progress);
            // A proposal goes first, and can itself last until the next slot.
            let first_slot = (previous.overdue_slots.min())
                .unwrap_or(previous.slot + Slot::from(previous.has_voted));
            let first_slot = first_slot.max(slot.saturating_sub(MAX_OVERDUE_SLOT_COUNT));
            let overdue_slots = if previous.may_sign { first_slot..slot } else { slot..slot };
            let is_bls = self.config.signature_scheme == SignatureScheme::Bls;
            let delay = self.config.get_slot_duration() / BLOCK_SPREADS_PER_SLOT;
            let min_vote_time = self.config.get_slot_start(slot) + delay * is_bls.into();
            self.progress =
                SlotProgress { slot, overdue_slots, min_vote_time, ..Default::default() };
        }
        self.progress.may_sign = true;
        true
    }
}

/// Signs the committee, sync and PTC votes of the current slot that are due.
fn sign_slot_votes(
    voter: &mut Voter,
    progress: &mut SlotProgress,
    config: &NetworkConfig,
) -> Result<(), DutyError> {
    let SlotProgress { slot, has_voted, has_sync_voted, has_ptc_voted, .. } = *progress;
    if voter.now < progress.min_vote_time {
        return Ok(());
    }
    let is_vote_due = voter.now >= config.get_slot_time(slot, VOTE_DEADLINE_TWELFTHS);
    let has_block = voter.chain.iter_blocks(slot).next().is_some();
    let needs_sync_vote = !has_sync_voted && (is_vote_due || !voter.signer.is_probe_slot(slot));
    // A separate signer delays the votes itself.
    let needs_vote = !has_voted && (is_vote_due || !voter.signer.local.is_vote_probe_slot(slot));
    let needs_head_vote = (needs_vote || needs_sync_vote) && (has_block || is_vote_due);
    if !needs_head_vote && (has_ptc_voted || !has_block) {
        return Ok(());
    }
    let head = voter.chain.get_duty_head(slot)?;
    if head.slot > slot {
        return Ok(());
    }
    if needs_head_vote && (head.slot == slot || is_vote_due) {
        (progress.has_voted, progress.has_sync_voted) =
            (has_voted || needs_vote, has_sync_voted || needs_sync_vote);
        let state = voter.chain.get_state(head.root, slot)?;
        if needs_vote {
            progress.vote_request_time = Some(voter.now);
            sign_head_votes(voter, &state, head, slot)?;
        }
        if needs_sync_vote {
            voter.sign_sync_vote(&state, slot, head)?;
        }
    }
    // A payload that arrived in time is not missing because this node's disk is slow.
    let is_ptc_due = voter.now >= config.get_slot_time(slot, PTC_DEADLINE_TWELFTHS)
        && !voter.chain.is_payload_unsynced(head.root);
    let has_payload = voter.chain.get_block(head.root).is_some_and(|block| block.has_payload);
    // The genesis block has no payload.
    if !has_ptc_voted && head.slot == slot && (has_payload || is_ptc_due) {
        progress.has_ptc_voted = true;
        if slot > 0 {
            voter.sign_ptc_vote(head, has_payload)?;
        }
    } else if !has_ptc_voted && head.slot == slot && !needs_head_vote {
        // The votes of an earlier call are not delayed.
        if !std::mem::replace(&mut progress.has_prepared_ptc_vote, true) {
            voter.prepare_ptc_vote(head)?;
        }
    }
    Ok(())
}

/// Signs the committee votes of `slot`, whose state on the chain of `head` is `state`.
fn sign_head_votes(
    voter: &mut Voter,
    state: &BeaconState,
    head: Head,
    slot: Slot,
) -> Result<(), DutyError> {
    let payload_present = head.slot < slot && head.payload_status == PayloadStatus::Full;
    voter.sign_votes(state, state.build_attestation_data(slot, payload_present)?)?;
    // Reserving now keeps the fsync out of the latency of the PTC vote and of the next block.
    if voter.signer.may_sign(state.get_proposer_index(slot + 1)?) {
        voter.send_request(SignRequest::Reservation(slot + 1));
    } else if head.slot == slot && !voter.find_ptc_seats(head)?.is_empty() {
        voter.send_request(SignRequest::Reservation(slot));
    }
    Ok(())
}
