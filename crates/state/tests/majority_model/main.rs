//! Exhaustive searches of a model of the majority rule. The example `majority_model` runs larger ones.

mod branch;
mod search;

use self::branch::{Rule, StakeChange};
use self::search::{Setup, search_conflict, search_halt};

const TWO_ACTIVATIONS: Setup = Setup {
    stakes: [2, 1, 6, 18],
    active_count: 2,
    max_change_count: 2,
    has_late_votes: false,
    is_allowed: |change| matches!(change, StakeChange::Activation(_)),
};
const ONE_EXIT: Setup = Setup {
    stakes: [4, 3, 3, 0],
    active_count: 3,
    max_change_count: 1,
    has_late_votes: true,
    is_allowed: |change| matches!(change, StakeChange::ExitRequest(_)),
};
const ANY_TWO_CHANGES: Setup = Setup {
    stakes: [3, 4, 3, 12],
    active_count: 3,
    max_change_count: 2,
    has_late_votes: false,
    is_allowed: |_| true,
};

#[test]
fn two_branches_finalize_after_activations_unless_both_sets_have_a_majority() {
    for rule in [Rule::Version2, Rule::OnlyOlderWeights, Rule::OnlyNewerWeights] {
        assert!(search_conflict(rule, TWO_ACTIVATIONS).has_violation, "{rule:?}");
    }
    let outcome = search_conflict(Rule::Version3, TWO_ACTIVATIONS);
    assert!(!outcome.has_violation, "after {} states", outcome.state_count);
}

#[test]
fn exit_halts_a_majority_unless_it_waits_for_both_sets() {
    for rule in [Rule::Version2, Rule::ExitsWithoutWaiting] {
        assert!(search_halt(rule, ONE_EXIT, false).has_violation, "{rule:?}");
    }
    assert!(!search_halt(Rule::Version3, ONE_EXIT, true).has_violation);
}

#[test]
fn voters_that_have_finalized_can_always_finalize_again() {
    assert!(search_halt(Rule::RecordsAfterActivations, ANY_TWO_CHANGES, true).has_violation);
    assert!(!search_halt(Rule::Version3, ANY_TWO_CHANGES, true).has_violation);
}
