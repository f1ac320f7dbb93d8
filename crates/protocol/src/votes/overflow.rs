//! *Overflow votes*: verified votes that count in fork choice, although their slot has no room for their
//! signatures. Dropping them would make the head depend on the order of arrival. They can be neither
//! served nor packed.

use std::collections::BTreeMap;

use cassowary_fork_choice::SATURATING_BRANCH_COUNT;
use cassowary_state::Shuffling;
use cassowary_types::{Attestation, PositionSet, Root, Signature};

use super::aggregate::Aggregate;
use super::attestations::{get_branch, is_eligible};
use super::limits::MAX_OVERFLOW_BRANCHES;
use super::outcome::{Validation, check_limit, ignore_unless};
use super::verify::VoteContext;
use crate::chain::Chain;

/// Those of one slot: by `get_branch`, the first vote's context and the signers of all.
#[derive(Debug, Default)]
pub struct OverflowVotes(BTreeMap<(Root, bool), (VoteContext, PositionSet)>);

impl OverflowVotes {
    /// Requires one of `signers` that is new for the branch of `context`, and not saturated.
    pub fn validate(
        &self,
        chain: &Chain,
        context: &VoteContext,
        signers: &PositionSet,
    ) -> Validation {
        let known = self.0.get(&get_branch(&context.data));
        check_limit(known.is_some() || self.0.len() < MAX_OVERFLOW_BRANCHES, "slot_vote_bytes")?;
        let new_signers =
            known.map_or_else(|| signers.clone(), |it| signers.compute_difference(&it.1));
        ignore_unless(!new_signers.is_empty())?;
        let conflicts = Vec::from_iter(self.0.values().filter(|(other, other_signers)| {
            other.shuffling.get_id() == context.shuffling.get_id()
                && !new_signers.is_disjoint(other_signers)
                && is_eligible(chain, &other.data) == is_eligible(chain, &context.data)
        }));
        let is_unsaturated = |position| {
            conflicts.iter().filter(|it| it.1.contains(position)).count() < SATURATING_BRANCH_COUNT
        };
        check_limit(new_signers.iter().any(is_unsaturated), "distinct_votes")
    }

    /// Adds `signers`, which passed `validate`.
    pub fn insert(&mut self, context: &VoteContext, signers: &PositionSet) {
        let entry = self.0.entry(get_branch(&context.data));
        entry.or_insert_with(|| (context.clone(), PositionSet::default())).1.insert_all(signers);
    }

    /// Yields one vote without a signature for each branch.
    pub fn iter_votes(&self) -> impl Iterator<Item = (Attestation, &Shuffling)> {
        self.0.values().filter_map(|(context, signers)| {
            let aggregate = Aggregate { signers: signers.clone(), signature: Signature::default() };
            Some((aggregate.to_attestation(context.data)?, &context.shuffling))
        })
    }
}
