//! When the local validators propose, vote and aggregate.

mod proposal;
mod status;
#[cfg(test)]
mod tests;
mod voting;

use std::ops::Range;

use cassowary_state::{BlockError, StateError};
use cassowary_storage::{KeyStore, KeysError, StorageError};
use cassowary_types::p2p::{NetworkCommand, Topic};
use cassowary_types::{
    AttestationData, Head, NetworkConfig, PayloadStatus, Slot, Timestamp, get_epoch, get_subnet,
};

pub use self::proposal::{Proposal, get_bid_parents};
pub use self::status::{NotSigningReason, SigningStatus};
use self::voting::Voter;
use crate::chain::{Chain, LookupError};
use crate::votes::Pools;

/// Twelfths of a slot after which validators vote without the slot's block.
const VOTE_DEADLINE_TWELFTHS: u32 = 3;
/// Twelfths of a slot after which the PTC reports the payload missing.
const PTC_DEADLINE_TWELFTHS: u32 = 6;
/// The votes of at most this many slots are signed late, after the node was too busy for them.
const MAX_OVERDUE_SLOT_COUNT: Slot = 16;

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

/// How the node became current, which decides what its validators may sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SigningPermit {
    /// The last slot that another process may have signed, or `None` after a start before genesis.
    pub start_slot: Option<Slot>,
    /// Whether the node was last current so recently that a backup can hide only a few slots.
    pub is_quick_restart: bool,
    pub current_since_slot: Slot,
}

/// The duties of one slot that have been attempted.
#[derive(Debug, Default)]
struct SlotProgress {
    slot: Slot,
    has_proposed: bool,
    has_voted: bool,
    has_ptc_voted: bool,
    /// The preceding slots that ended before their committee votes were attempted.
    overdue_slots: Range<Slot>,
    /// Whether signing was allowed at the last `poll`.
    may_sign: bool,
}

#[derive(Debug)]
pub struct Duties {
    config: NetworkConfig,
    keys: KeyStore,
    is_enabled: bool,
    /// The slot in which the process started, or `None` if it started before genesis.
    start_slot: Option<Slot>,
    progress: SlotProgress,
    pub(crate) paused_slots: Vec<Range<Slot>>,
}

impl Duties {
    /// Checks `keys` against the registry. `start_time` is when the process started.
    pub fn new(
        chain: &Chain,
        pools: &mut Pools,
        keys: KeyStore,
        start_time: Timestamp,
    ) -> Result<Self, KeysError> {
        let config = chain.get_config().clone();
        let registry = chain.get_registry();
        keys.check_registry(config.signature_scheme, |index| {
            registry.get_validator_key(index.into()).copied()
        })?;
        let is_after_genesis = start_time >= config.get_slot_start(0);
        let duties = Self {
            start_slot: is_after_genesis.then(|| config.get_slot_at(start_time)),
            config,
            keys,
            is_enabled: false,
            progress: SlotProgress::default(),
            paused_slots: Vec::new(),
        };
        duties.register_validators(pools);
        Ok(duties)
    }

    /// Tells `pools` which validators are local.
    pub fn register_validators(&self, pools: &mut Pools) {
        pools.set_local_validators(self.keys.get_keys().iter().map(|key| key.index).collect());
    }

    /// Allows signing. Call it once the node is current, and before `KeyStore::record_current`.
    pub fn enable(&mut self, permit: SigningPermit) -> Result<(), StorageError> {
        if !std::mem::replace(&mut self.is_enabled, true) {
            self.start_slot = self.start_slot.max(permit.start_slot);
        }
        Ok(())
    }

    /// Withholds signatures until `enable`, for a node that must catch up again.
    pub fn disable(&mut self) {
        (self.is_enabled, self.progress.may_sign) = (false, false);
    }

    pub fn get_signing_status(&self) -> SigningStatus {
        let validator_count = self.keys.get_keys().len();
        let mut status = SigningStatus { validator_count, ..Default::default() };
        if !self.is_enabled {
            status.add_not_signing(validator_count, NotSigningReason::NodeNotCurrent);
        }
        status
    }

    pub fn get_key_store(&self) -> &KeyStore {
        &self.keys
    }

    /// Gives access to the finality floor.
    pub fn get_key_store_mut(&mut self) -> &mut KeyStore {
        &mut self.keys
    }

    /// Returns the subnet topics of the local validators. They never change.
    pub fn get_subnet_topics(&self, chain: &Chain) -> Vec<Topic> {
        let validator_count = chain.get_registry().get_validator_keys().len();
        let subnets = self.keys.get_keys().iter().map(|key| get_subnet(key.index, validator_count));
        let mut topics: Vec<Topic> = subnets.map(Topic::SubnetVote).collect();
        topics.dedup();
        topics
    }

    /// Returns when to call `poll` next if no event comes first, given a `poll` at `now`. The time
    /// is at most a slot away once the chain has started.
    pub fn get_next_deadline(&self, pools: &Pools, now: Timestamp) -> Timestamp {
        let slot = self.config.get_slot_at(now);
        let has_duties = !self.keys.get_keys().is_empty();
        let duty_deadlines = [0, VOTE_DEADLINE_TWELFTHS, PTC_DEADLINE_TWELFTHS]
            .map(|twelfths| self.config.get_slot_time(slot, twelfths))
            .into_iter()
            .filter(|deadline| has_duties && *deadline > now);
        let next_slot_start = self.config.get_slot_start(slot.saturating_add(1));
        duty_deadlines.chain(pools.get_aggregation_deadline()).fold(next_slot_start, Timestamp::min)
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
        if self.begin_slot(chain, now) {
            let slot = self.progress.slot;
            if !std::mem::replace(&mut self.progress.has_proposed, true) {
                let result = proposal::propose_block(chain, pools, &mut self.keys, slot);
                if let Some(proposal) = skip_failed_duty(result)? {
                    return Ok(Some(proposal));
                }
            }
            for overdue_slot in std::mem::take(&mut self.progress.overdue_slots) {
                if self.paused_slots.iter().any(|slots| slots.contains(&overdue_slot)) {
                    continue;
                }
                let mut voter = Voter { chain, pools, keys: &mut self.keys, commands, now };
                skip_failed_duty(sign_overdue_votes(&mut voter, overdue_slot, self.start_slot))?;
            }
            skip_failed_duty(self.poll_votes(chain, pools, now, commands))?;
        }
        for (topic, bytes) in pools.take_due_messages(chain, now)? {
            commands.push(NetworkCommand::Publish { topic, body: bytes.into() });
        }
        Ok(None)
    }

    /// Moves to the slot of `now`, and returns whether the local validators may sign in it.
    fn begin_slot(&mut self, chain: &Chain, now: Timestamp) -> bool {
        let (slot, view_slot) = (self.config.get_slot_at(now), chain.get_snapshot().view_slot);
        if !self.is_enabled
            || self.keys.get_keys().is_empty()
            || self.paused_slots.iter().any(|slots| slots.contains(&slot))
            || now < self.config.get_slot_start(0)
        {
            return false;
        }
        if self.progress.slot != slot {
            let previous = std::mem::take(&mut self.progress);
            // A proposal goes first, and can itself last until the next slot.
            let first_slot = (previous.overdue_slots.min())
                .unwrap_or(previous.slot + Slot::from(previous.has_voted));
            let first_slot = first_slot.max(slot.saturating_sub(MAX_OVERDUE_SLOT_COUNT));
            let overdue_slots = if previous.may_sign { first_slot..slot } else { slot..slot };
            self.progress = SlotProgress { slot, overdue_slots, ..Default::default() };
        }
        // A start slot after both the clock and the chain came from a clock that was ahead.
        self.start_slot = self.start_slot.map(|start_slot| start_slot.min(slot.max(view_slot)));
        self.progress.may_sign = self.start_slot.is_none_or(|start_slot| slot > start_slot);
        self.progress.may_sign
    }

    fn poll_votes(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        now: Timestamp,
        commands: &mut Vec<NetworkCommand>,
    ) -> Result<(), DutyError> {
        let SlotProgress { slot, has_voted, has_ptc_voted, .. } = self.progress;
        let is_vote_due = now >= self.config.get_slot_time(slot, VOTE_DEADLINE_TWELFTHS);
        let has_block = chain.iter_blocks(slot).next().is_some();
        if (has_voted || !(has_block || is_vote_due)) && (has_ptc_voted || !has_block) {
            return Ok(());
        }
        let head = chain.get_duty_head(slot)?;
        if head.slot > slot {
            return Ok(());
        }
        let is_ptc_due = now >= self.config.get_slot_time(slot, PTC_DEADLINE_TWELFTHS);
        let (start_slot, progress) = (self.start_slot, &mut self.progress);
        let mut voter = Voter { chain, pools, keys: &mut self.keys, commands, now };
        if !has_voted && (head.slot == slot || is_vote_due) {
            progress.has_voted = true;
            sign_head_votes(&mut voter, head, slot, start_slot)?;
        }
        let has_payload = voter.chain.get_block(head.root).is_some_and(|block| block.has_payload);
        // The genesis block has no payload.
        if !has_ptc_voted && head.slot == slot && (has_payload || is_ptc_due) {
            progress.has_ptc_voted = true;
            if slot > 0 {
                voter.sign_ptc_vote(head, has_payload)?;
            }
        }
        Ok(())
    }
}

/// Signs the committee votes and the sync vote of `slot`.
fn sign_head_votes(
    voter: &mut Voter,
    head: Head,
    slot: Slot,
    start_slot: Option<Slot>,
) -> Result<(), DutyError> {
    let state = voter.chain.get_state(head.root, slot)?;
    let payload_present = head.slot < slot && head.payload_status == PayloadStatus::Full;
    let data = state.build_attestation_data(slot, payload_present)?;
    if is_vote_allowed_after_start(&data, start_slot, voter.keys.has_vote_history()) {
        voter.sign_votes(&state, data)?;
    }
    voter.sign_sync_vote(&state, slot, head.root)?;
    // Reserving now keeps the fsync out of the latency of the PTC vote and of the next block.
    if voter.keys.get_secret_key(state.get_proposer_index(slot + 1)?).is_some() {
        voter.keys.reserve_slot(slot + 1)?;
    } else if head.slot == slot && !voter.find_ptc_seats(head)?.is_empty() {
        voter.keys.reserve_slot(slot)?;
    }
    Ok(())
}

/// Signs the committee votes of the past `slot` for the head's chain. They still count for finality,
/// which one lost slot can cost an epoch when barely two thirds of the stake are online.
fn sign_overdue_votes(
    voter: &mut Voter,
    slot: Slot,
    start_slot: Option<Slot>,
) -> Result<(), DutyError> {
    let (chain, head) = (&*voter.chain, voter.chain.get_head());
    let Some(block) = chain.get_ancestor(head.root, slot).and_then(|root| chain.get_block(root))
    else {
        return Ok(());
    };
    let child = chain.get_branch(head.root, slot, 1).pop().and_then(|root| chain.get_block(root));
    let status = child.map_or(head.payload_status, |child| child.bid.get_parent_status(&block.bid));
    let payload_present = block.header.slot < slot && status == PayloadStatus::Full;
    let state = voter.chain.get_state(block.root, slot)?;
    let data = state.build_attestation_data(slot, payload_present)?;
    if is_vote_allowed_after_start(&data, start_slot, voter.keys.has_vote_history()) {
        metrics::counter!("cassowary_duty_overdue_slots_total").increment(1);
        voter.sign_votes(&state, data)?;
    }
    Ok(())
}

/// The signing record may have been rolled back or lost, so earlier processes may have signed any
/// vote with a target up to the start epoch.
fn is_vote_allowed_after_start(
    data: &AttestationData,
    start_slot: Option<Slot>,
    has_vote_history: bool,
) -> bool {
    start_slot.map(get_epoch).is_none_or(|start_epoch| {
        data.target.epoch > start_epoch && (has_vote_history || data.source.epoch > start_epoch)
    })
}
