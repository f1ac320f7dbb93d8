//! Verified aggregates of slot committees, by slot and vote data.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{RangeBounds, RangeInclusive};

use cassowary_fork_choice::{MAX_VOTES_PER_VALIDATOR_SLOT, SATURATING_BRANCH_COUNT};
use cassowary_state::Shuffling;
use cassowary_storage::StorageError;
use cassowary_types::{AttestationData, PositionSet, Root, SignatureScheme, Slot};

use super::aggregate::{Aggregate, AggregateSet};
use super::limits::{
    MAX_BYTES_PER_SIGNER, MAX_EVIDENCE_GROUPS_PER_SLOT, MAX_FORWARDED_VOTES, MAX_SLOT_VOTE_BYTES,
    MAX_UNCOMPACTED_BYTES, MAX_VOTE_SLOTS,
};
use super::outcome::{Validation, check_limit, count_limit_drop, to_outcome};
use super::overflow::OverflowVotes;
use super::verify::VoteContext;
use crate::chain::Chain;

const GROUP_OVERHEAD_BYTES: usize = size_of::<(AttestationData, VoteGroup)>();

/// The votes for one `AttestationData`.
#[derive(Debug)]
pub struct VoteGroup {
    pub shuffling: Shuffling,
    pub aggregates: AggregateSet,
}

#[derive(Debug, Default)]
struct SlotVotes {
    groups: BTreeMap<AttestationData, VoteGroup>,
    size_bytes: usize,
    /// The value of `size_bytes` after the last merging of aggregates.
    compacted_bytes: usize,
    overflow: OverflowVotes,
}

/// What an aggregate adds to the pool.
#[derive(Debug)]
pub struct Insertion {
    pub new_signers: PositionSet,
    /// False if both sides of each new signer's conflict have been forwarded before.
    pub is_forwarded: bool,
}

#[derive(Debug, Default)]
pub struct AttestationPool {
    slots: BTreeMap<Slot, SlotVotes>,
}

/// Removes and returns the oldest slot outside `vote_window` if there are more than `max_count`. Once
/// the newest votes count, the window has passed the older ones.
pub fn evict_excess_slot<Votes>(
    slots: &mut BTreeMap<Slot, Votes>,
    max_count: usize,
    vote_window: RangeInclusive<Slot>,
) -> Option<Slot> {
    if slots.len() <= max_count {
        return None;
    }
    let slot = slots.keys().copied().find(|slot| !vote_window.contains(slot))?;
    slots.remove(&slot);
    count_limit_drop("vote_slots");
    Some(slot)
}

fn get_branch(data: &AttestationData) -> (Root, bool) {
    (data.beacon_block_root, data.payload_present)
}

fn is_eligible(chain: &Chain, data: &AttestationData) -> bool {
    chain.is_vote_eligible(data.beacon_block_root, data.payload_present)
}

impl AttestationPool {
    pub fn get_signers(&self, data: &AttestationData) -> Option<&PositionSet> {
        Some(self.slots.get(&data.slot)?.groups.get(data)?.aggregates.get_signers())
    }

    pub fn has_signers(&self, data: &AttestationData, signers: &PositionSet) -> bool {
        self.get_signers(data).is_some_and(|known| signers.is_subset(known))
    }

    pub fn iter_groups(
        &self,
        slots: impl RangeBounds<Slot>,
    ) -> impl Iterator<Item = (&AttestationData, &VoteGroup)> {
        self.slots.range(slots).flat_map(|(_, votes)| &votes.groups)
    }

    pub fn get_overflow(&self, slot: Slot) -> Option<&OverflowVotes> {
        self.slots.get(&slot).map(|votes| &votes.overflow).filter(|it| it.count_signers() > 0)
    }

    /// Gives every held vote to a `chain` whose fork choice has restarted.
    pub fn restore_votes(&self, chain: &mut Chain) -> Result<(), StorageError> {
        for votes in self.slots.values() {
            for (data, group) in &votes.groups {
                let parts = group.aggregates.get_parts().iter();
                for vote in parts.filter_map(|part| part.to_attestation(*data)) {
                    to_outcome(chain.insert_vote(&vote, &group.shuffling).map_err(Into::into))?;
                }
            }
            votes.overflow.restore_votes(chain)?;
        }
        Ok(())
    }

    pub fn get_size_bytes(&self) -> usize {
        self.slots.values().map(|votes| votes.size_bytes).sum()
    }

    /// Returns what `aggregate` would add, or ignores it because of a signer's limit. Returns `None` if
    /// it can only be an overflow vote.
    pub fn validate(
        &self,
        chain: &Chain,
        context: &VoteContext,
        aggregate: &Aggregate,
    ) -> Validation<Option<Insertion>> {
        let Some(votes) = self.slots.get(&context.data.slot) else {
            return Ok(Some(Insertion {
                new_signers: aggregate.signers.clone(),
                is_forwarded: true,
            }));
        };
        if !votes.has_capacity(chain, context, aggregate) {
            return Ok(None);
        }
        let new_signers = match votes.groups.get(&context.data) {
            Some(group) => aggregate.signers.compute_difference(group.aggregates.get_signers()),
            None => aggregate.signers.clone(),
        };
        let is_forwarded = votes.check_equivocations(chain, context, &new_signers)?;
        Ok(Some(Insertion { new_signers, is_forwarded }))
    }

    /// Adds an aggregate that passed `validate`.
    pub fn insert(&mut self, context: &VoteContext, aggregate: Aggregate, scheme: SignatureScheme) {
        let votes = self.slots.entry(context.data.slot).or_default();
        let group = votes.groups.entry(context.data).or_insert_with(|| {
            votes.size_bytes += GROUP_OVERHEAD_BYTES;
            VoteGroup { shuffling: context.shuffling.clone(), aggregates: AggregateSet::default() }
        });
        votes.size_bytes -= group.aggregates.get_size_bytes();
        group.aggregates.insert(aggregate);
        votes.size_bytes += group.aggregates.get_size_bytes();
        if votes.size_bytes > votes.compacted_bytes + MAX_UNCOMPACTED_BYTES {
            votes.compact_groups(scheme);
        }
    }

    pub fn get_or_insert_overflow(&mut self, slot: Slot) -> &mut OverflowVotes {
        &mut self.slots.entry(slot).or_default().overflow
    }

    /// See `evict_excess_slot`.
    pub fn evict_excess_slot(&mut self, vote_window: RangeInclusive<Slot>) -> Option<Slot> {
        evict_excess_slot(&mut self.slots, MAX_VOTE_SLOTS, vote_window)
    }

    pub fn prune(&mut self, first_slot: Slot) {
        self.slots = self.slots.split_off(&first_slot);
    }

    /// Merges the aggregates of the slots before `first_recent_slot`.
    pub fn compact_before(&mut self, first_recent_slot: Slot, scheme: SignatureScheme) {
        let old_slots = self.slots.range_mut(..first_recent_slot).map(|(_, votes)| votes);
        for votes in old_slots.filter(|votes| votes.size_bytes != votes.compacted_bytes) {
            votes.compact_groups(scheme);
        }
    }

    /// Applies `MAX_EVIDENCE_GROUPS_PER_SLOT` to the slots before `end_slot`, and drops their overflow votes.
    pub fn trim_groups(&mut self, end_slot: Slot) {
        self.slots.range_mut(..end_slot).for_each(|(_, it)| it.overflow = OverflowVotes::default());
        let old_slots = self.slots.range_mut(..end_slot).map(|(_, votes)| votes);
        for votes in old_slots.filter(|votes| votes.groups.len() > MAX_EVIDENCE_GROUPS_PER_SLOT) {
            let mut groups = Vec::from_iter(std::mem::take(&mut votes.groups));
            groups.sort_by_cached_key(|(_, group)| {
                Reverse(group.aggregates.get_signers().count_members())
            });
            for (_, group) in groups.drain(MAX_EVIDENCE_GROUPS_PER_SLOT..) {
                votes.size_bytes -= GROUP_OVERHEAD_BYTES + group.aggregates.get_size_bytes();
                count_limit_drop("evidence_groups");
            }
            votes.groups = groups.into_iter().collect();
        }
    }
}

impl SlotVotes {
    /// A full slot still takes an aggregate that a block on the head could gain much from. Only a
    /// signer's first vote counts for that, so the excess is at most `MAX_BYTES_PER_SIGNER` a member.
    fn has_capacity(&self, chain: &Chain, context: &VoteContext, aggregate: &Aggregate) -> bool {
        if self.size_bytes < MAX_SLOT_VOTE_BYTES {
            return true;
        }
        let group_bytes =
            usize::from(!self.groups.contains_key(&context.data)) * GROUP_OVERHEAD_BYTES;
        let min_signer_count =
            (aggregate.get_size_bytes() + group_bytes).div_ceil(MAX_BYTES_PER_SIGNER);
        if aggregate.signers.count_members() < min_signer_count
            || !chain.is_head_shuffling(&context.shuffling)
        {
            return false;
        }
        let mut known_signers = PositionSet::default();
        for group in
            self.groups.values().filter(|it| it.shuffling.get_id() == context.shuffling.get_id())
        {
            known_signers.insert_all(group.aggregates.get_signers());
        }
        aggregate.signers.count_difference(&known_signers) >= min_signer_count
    }

    fn compact_groups(&mut self, scheme: SignatureScheme) {
        self.size_bytes = 0;
        for group in self.groups.values_mut() {
            group.aggregates.compact_parts(scheme);
            self.size_bytes += GROUP_OVERHEAD_BYTES + group.aggregates.get_size_bytes();
        }
        self.compacted_bytes = self.size_bytes;
    }

    /// Requires a new signer below the equivocation cap, and returns whether to forward the votes.
    ///
    /// One such signer is enough: otherwise an equivocator could suppress the honest votes that
    /// were aggregated with its own. A vote for a new branch is dropped only if its signer is
    /// saturated, so votes for one branch cannot hide it. Votes that cannot count have a cap of their own,
    /// so a vote that could is dropped only if its signer's conflict already makes it count for nothing.
    fn check_equivocations(
        &self,
        chain: &Chain,
        context: &VoteContext,
        new_signers: &PositionSet,
    ) -> Validation<bool> {
        let mut groups = Vec::from_iter(
            (self.groups.iter())
                .filter(|(_, group)| group.shuffling.get_id() == context.shuffling.get_id())
                .map(|(data, group)| (data, group.aggregates.get_signers()))
                .filter(|(_, signers)| !new_signers.is_disjoint(signers)),
        );
        let is_forwarded = new_signers.iter().any(|position| {
            groups.iter().filter(|(_, signers)| signers.contains(position)).count()
                < MAX_FORWARDED_VOTES
        });
        if is_forwarded {
            return Ok(true);
        }
        let is_new_vote_eligible = is_eligible(chain, &context.data);
        groups.retain(|(data, _)| is_eligible(chain, data) == is_new_vote_eligible);
        let is_below_cap = new_signers.iter().any(|position| {
            let votes = groups.iter().filter(|(_, signers)| signers.contains(position));
            let branches = votes.map(|(data, _)| get_branch(data));
            let has_capacity = branches.clone().count() < MAX_VOTES_PER_VALIDATOR_SLOT;
            match branches.clone().filter(|it| *it == get_branch(&context.data)).count() {
                0 => has_capacity || BTreeSet::from_iter(branches).len() < SATURATING_BRANCH_COUNT,
                same_branch_count => has_capacity && same_branch_count < MAX_FORWARDED_VOTES,
            }
        });
        check_limit(is_below_cap, "distinct_votes").map(|()| false)
    }
}
