//! Exhaustive searches over all runs of any length, with a limited number of changes of stake.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashSet;

use super::branch::*;

const INCLUSIONS: [Inclusion; 4] = [[false, true], [false, false], [true, true], [true, false]];
/// Enough epochs to start the leak, and to finalize after it.
const RECOVERY_EPOCH_COUNT: usize = 12;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub stakes: Weights,
    /// The other validators can be activated.
    pub active_count: usize,
    pub max_change_count: u8,
    /// If false, a vote is included in its own epoch or never.
    pub has_late_votes: bool,
    pub is_allowed: fn(&StakeChange) -> bool,
}

#[derive(Debug)]
pub struct Outcome {
    pub state_count: usize,
    pub has_violation: bool,
}

/// Visits each reachable state once, until one is a violation.
fn search<State: Copy + Eq + Hash>(
    start: State,
    visit_successors: impl Fn(State, &mut dyn FnMut(State)),
    is_violation: impl Fn(&State) -> bool,
) -> Outcome {
    let (mut seen, mut queue) = (FxHashSet::from_iter([start]), VecDeque::from([start]));
    while let Some(state) = queue.pop_front() {
        if is_violation(&state) {
            return Outcome { state_count: seen.len(), has_violation: true };
        }
        visit_successors(state, &mut |next| {
            if seen.insert(next) {
                queue.push_back(next)
            }
        });
    }
    Outcome { state_count: seen.len(), has_violation: false }
}

fn iter_subsets(set: ValidatorSet) -> impl Iterator<Item = ValidatorSet> {
    (0..=set).filter(move |subset| subset & !set == 0)
}

/// Visits each result of the epoch's end, with the remaining count of changes and the voters that finalized.
fn visit_epoch_ends(
    (branch, setup): (Branch, &Setup),
    (voters, change_count, is_forked): (ValidatorSet, u8, bool),
    mut visit: impl FnMut(Branch, u8, Option<ValidatorSet>),
) {
    let changes =
        branch.list_changes().filter(|it| change_count > 0 && (setup.is_allowed)(it)).map(Some);
    for change in changes.chain([None]) {
        for inclusion in INCLUSIONS.into_iter().filter(|it| setup.has_late_votes || !it[0]) {
            let mut next = branch;
            let finalizing_voters = next.end_epoch(voters, inclusion, change, is_forked);
            visit(next, change_count - u8::from(change.is_some()), finalizing_voters);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Fork {
    branches: [Branch; 2],
    is_forked: bool,
    change_count: u8,
    /// The validators that have voted with a later source than the branch's, so that a vote for it would surround.
    locked_sets: [ValidatorSet; 2],
    /// How the first branch's justified epoch compares with the second's.
    source_order: std::cmp::Ordering,
    /// Within an epoch: the voters of each branch, and the next branch to end it.
    pending_votes: Option<([ValidatorSet; 2], usize)>,
}

impl Fork {
    fn visit_votes(self, setup: &Setup, visit: &mut dyn FnMut(Self)) {
        // Any other vote only locks its signer.
        let iter_voter_sets = |index: usize, excluded_set: ValidatorSet| {
            let branch = self.branches[index];
            iter_subsets(branch.get_active_set() & !self.locked_sets[index] & !excluded_set).filter(
                move |set| *set == 0 || (branch.can_count(*set) && !branch.finalized.is_after_fork),
            )
        };
        for first in iter_voter_sets(0, 0) {
            if !self.is_forked {
                // The epoch of the fork has one checkpoint, so both branches can include its votes.
                visit(Self { is_forked: true, pending_votes: Some(([first; 2], 0)), ..self });
                let step = (first, self.change_count, false);
                visit_epoch_ends((self.branches[0], setup), step, |branch, change_count, _| {
                    visit(Self { branches: [branch; 2], change_count, ..self })
                });
                continue;
            }
            for second in iter_voter_sets(1, first) {
                let mut locked_sets = self.locked_sets;
                locked_sets[0] |= second * u8::from(self.source_order.is_lt());
                locked_sets[1] |= first * u8::from(self.source_order.is_gt());
                visit(Self { locked_sets, pending_votes: Some(([first, second], 0)), ..self });
            }
        }
    }

    fn visit_successors(self, setup: &Setup, visit: &mut dyn FnMut(Self)) {
        let Some((voters, index)) = self.pending_votes else {
            return self.visit_votes(setup, visit);
        };
        let step = (voters[index], self.change_count, true);
        visit_epoch_ends((self.branches[index], setup), step, |branch, change_count, _| {
            let pending_votes = (index == 0).then_some(([0, voters[1]], 1));
            let mut next = Self { change_count, pending_votes, ..self };
            next.branches[index] = branch;
            // No vote so far has a source after the previous epoch.
            if branch.justified.age <= 2 {
                next.locked_sets[index] = 0;
            }
            let [first_age, second_age] = next.branches.map(|it| it.justified.age);
            if index == 1 && first_age.min(second_age) <= 2 {
                next.source_order = second_age.cmp(&first_age);
            }
            visit(next);
        });
    }
}

/// Looks for two branches that both finalize after their fork, although no vote is slashable.
pub fn search_conflict(rule: Rule, setup: Setup) -> Outcome {
    let start = Fork {
        branches: [Branch::new(rule, setup.stakes, setup.active_count); 2],
        is_forked: false,
        change_count: setup.max_change_count,
        locked_sets: [0; 2],
        source_order: std::cmp::Ordering::Equal,
        pending_votes: None,
    };
    let has_conflict = |fork: &Fork| fork.branches.iter().all(|it| it.finalized.is_after_fork);
    search(start, |fork, visit| fork.visit_successors(&setup, visit), has_conflict)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct History {
    branch: Branch,
    change_count: u8,
    /// A bit for each set of validators that has had over half of the weight in every epoch.
    majority_sets: u16,
    finalizing_voters: ValidatorSet,
}

fn list_majority_sets(weights: Weights) -> u16 {
    iter_subsets(0b1111).map(|set| u16::from(is_majority(weights, set)) << set).sum()
}

/// Returns whether the chain fails to finalize while `voters` vote on time. With `needs_majority`, it is excused
/// once they have half of the weight or less.
fn is_halted(mut branch: Branch, voters: ValidatorSet, needs_majority: bool) -> bool {
    (0..RECOVERY_EPOCH_COUNT).all(|epoch| {
        // The first epoch's end weighs the votes of others.
        let leak = (epoch > 0).then_some(StakeChange::Leak);
        let active_voters = voters & branch.get_active_set();
        let is_finalizing = branch.end_epoch(active_voters, [true; 2], leak, false).is_some();
        // Those votes can let the last weight of `voters` exit, and nobody proposes without weight.
        let has_weight = epoch > 0 || sum_weights(branch.weights, voters) > 0;
        !is_finalizing && has_weight && (!needs_majority || is_majority(branch.weights, voters))
    })
}

/// Looks for a state that never finalizes again, although its voters have had over half of the weight in every
/// epoch. With `checks_last_voters`, the voters of the last finalization must suffice too, whatever they have now.
pub fn search_halt(rule: Rule, setup: Setup, checks_last_voters: bool) -> Outcome {
    let branch = Branch::new(rule, setup.stakes, setup.active_count);
    let start = History {
        branch,
        change_count: setup.max_change_count,
        majority_sets: list_majority_sets(branch.weights),
        finalizing_voters: branch.get_active_set(),
    };
    let visit_successors = |history: History, visit: &mut dyn FnMut(History)| {
        for voters in iter_subsets(history.branch.get_active_set()) {
            let step = (voters, history.change_count, false);
            visit_epoch_ends(
                (history.branch, &setup),
                step,
                |branch, change_count, finalizing_voters| {
                    visit(History {
                        branch,
                        change_count,
                        majority_sets: history.majority_sets & list_majority_sets(branch.weights),
                        finalizing_voters: finalizing_voters.unwrap_or(history.finalizing_voters),
                    })
                },
            );
        }
    };
    let has_halt = |history: &History| {
        let History { branch, majority_sets, finalizing_voters, .. } = *history;
        let mut sets = iter_subsets(0b1111).filter(|set| majority_sets >> set & 1 == 1);
        sets.any(|set| is_halted(branch, set, true))
            || (checks_last_voters && is_halted(branch, finalizing_voters, false))
    };
    search(start, visit_successors, has_halt)
}
