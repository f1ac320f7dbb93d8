//! Detection of double and surround votes.

use std::collections::BTreeMap;

use cassowary_types::{
    AttestationData, AttesterSlashing, Epoch, IndexedAttestation, Slot, ValidatorIndex,
    VariableList,
};
use fixedbitset::FixedBitSet;

use super::attestations::{AttestationPool, VoteGroup};
use super::limits::MAX_VOTE_LINKS;
use super::outcome::count_limit_drop;
use crate::chain::Chain;

/// The source and target epochs of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    target: Epoch,
    source: Epoch,
}

impl Link {
    fn from_data(data: &AttestationData) -> Self {
        Self { target: data.target.epoch, source: data.source.epoch }
    }

    fn surrounds(self, other: Self) -> bool {
        self.source < other.source && other.target < self.target
    }

    fn conflicts_with(self, other: Self) -> bool {
        self.target == other.target || self.surrounds(other) || other.surrounds(self)
    }
}

/// One bit per validator.
#[derive(Debug, Default)]
struct Voters {
    bits: FixedBitSet,
    count: usize,
}

/// Who voted for which link. It is indexed by validator, so it finds conflicts across shufflings.
#[derive(Debug, Default)]
pub struct Slasher {
    links: BTreeMap<Link, Voters>,
    /// Each offender whose evidence has not been searched for, and the slot of its later vote.
    offenses: BTreeMap<ValidatorIndex, Slot>,
}

impl Slasher {
    /// Returns a test for whether a validator has a vote that forbids a further vote for `data`.
    fn build_conflict_test(
        &self,
        data: &AttestationData,
    ) -> impl Fn(ValidatorIndex) -> bool + use<'_> {
        let link = Link::from_data(data);
        let conflicting_links = self.links.iter().filter(|(other, _)| link.conflicts_with(**other));
        let voter_sets: Vec<&Voters> = conflicting_links.map(|(_, voters)| voters).collect();
        move |index| voter_sets.iter().any(|voters| voters.bits.contains(index as usize))
    }

    /// Records the first votes of `validators` for `data`, and returns whether any is slashable.
    pub fn record_votes(&mut self, data: &AttestationData, validators: &[ValidatorIndex]) -> bool {
        let has_conflict = self.build_conflict_test(data);
        let offenders = validators.iter().copied().filter(move |index| has_conflict(*index));
        let offenders: Vec<_> = offenders.collect();
        self.offenses.extend(offenders.iter().map(|offender| (*offender, data.slot)));
        let link = Link::from_data(data);
        if self.links.len() >= MAX_VOTE_LINKS && !self.links.contains_key(&link) {
            let smallest = self.links.iter().min_by_key(|(_, voters)| voters.count);
            smallest.map(|(link, _)| *link).and_then(|link| self.links.remove(&link));
            count_limit_drop("vote_links");
        }
        let voters = self.links.entry(link).or_default();
        voters.bits.grow(validators.iter().max().map_or(0, |index| *index as usize + 1));
        voters.count +=
            validators.iter().filter(|index| !voters.bits.put(**index as usize)).count();
        !offenders.is_empty()
    }

    pub fn take_offense(&mut self) -> Option<(ValidatorIndex, Slot)> {
        self.offenses.pop_first()
    }

    pub fn count_offenses(&self) -> usize {
        self.offenses.len()
    }

    pub fn prune(&mut self, first_epoch: Epoch) {
        self.links.retain(|link, _| link.target >= first_epoch);
    }
}

/// Pairs a vote of `offender` in `slot` with a pooled vote that proves it slashable.
pub fn find_evidence(
    chain: &mut Chain,
    pool: &AttestationPool,
    slot: Slot,
    offender: ValidatorIndex,
) -> Option<AttesterSlashing> {
    let mut find_vote = |(data, group)| find_smallest_vote(chain, data, group, offender);
    // Two votes of one slot conflict with each other, so any of them will do.
    let vote = pool.iter_groups(slot..=slot).find_map(&mut find_vote)?;
    let data = vote.data;
    let other_vote = pool
        .iter_groups(..)
        .filter(|(other, _)| other.is_slashable_with(&data) || data.is_slashable_with(other))
        .find_map(find_vote)?;
    let (attestation_1, attestation_2) = match data.is_slashable_with(&other_vote.data) {
        true => (vote, other_vote),
        false => (other_vote, vote),
    };
    Some(AttesterSlashing { attestation_1, attestation_2 })
}

/// Returns the smallest aggregate of `group` that `signer` has signed.
fn find_smallest_vote(
    chain: &mut Chain,
    data: &AttestationData,
    group: &VoteGroup,
    signer: ValidatorIndex,
) -> Option<IndexedAttestation> {
    let committee = chain.get_committee_within_budget(&group.shuffling, data.slot).ok()?;
    let position = committee.binary_search(&signer).ok()?;
    let parts = group.aggregates.get_parts().iter().filter(|part| part.signers.contains(position));
    let part = parts.min_by_key(|part| part.signers.count_members())?;
    let indices = part.signers.iter().map(|position| u64::from(committee[position]));
    let attesting_indices = VariableList::new(indices.collect()).ok()?;
    Some(IndexedAttestation { attesting_indices, data: *data, signature: part.signature })
}
