//! The majority rule while large stakes come and go.

use super::*;

/// Returns a chain of `ledger_version` with 15 validators, in which account 1 can pay for any deposit.
fn create_funded_builder(ledger_version: u64) -> ChainBuilder {
    let parameters = Some(Parameters { min_churn_increments: 1 << 20, ..PARAMETERS });
    let options = GenesisOptions { parameters, ledger_version, ..create_options(15) };
    let mut builder = ChainBuilder::with_options(&options);
    builder.build_blocks(1).unwrap();
    edit_state(&builder, |state| {
        state.get_ledger_mut().credit_account(1, 1 << 50);
        state.record_issuance(1 << 50, 0);
    })
}

/// Returns the number of slots at which a cut lets both sides finalize. The second side has the first deposits.
fn count_conflicting_cuts(ledger_version: u64) -> usize {
    let mut builder = create_funded_builder(ledger_version);
    for (count, increments, epoch_count) in [(30, 32, 5), (8, 2048, 2)] {
        let deposits = builder.build_deposits(1, count, increments);
        send_action(&mut builder, 1, deposits);
        build_epochs(&mut builder, epoch_count);
    }
    let is_conflicting = |_: &usize| {
        builder.build_blocks(1).unwrap();
        let cut_epoch = builder.get_state().get_epoch();
        [true, false].into_iter().all(|is_second| {
            let mut side = builder.clone();
            (0..8)
                .for_each(|_| build_epoch_with(&mut side, |it| (9..45).contains(&it) == is_second));
            side.get_state().get_finalized_checkpoint().epoch > cut_epoch
        })
    };
    (0..8 * 32).filter(is_conflicting).count()
}

#[test]
fn no_cut_around_large_activations_lets_both_sides_finalize() {
    assert_ne!(count_conflicting_cuts(2), 0);
    assert_eq!(count_conflicting_cuts(3), 0);
}

/// Returns whether 14 of 28 voters get out beside 12 absent validators, and finality continues.
fn completes_exits_beside_absent_minority(ledger_version: u64) -> bool {
    let mut builder =
        ChainBuilder::with_options(&GenesisOptions { ledger_version, ..create_options(40) });
    send_action(&mut builder, 0, create_exit(Role::Validator, 0..14));
    (0..24).for_each(|_| build_epoch_with(&mut builder, |index| index < 28));
    assert!(get_finality_delay(builder.get_state()) > 6);
    // The scores of a long absence shorten the rest of the leak.
    let mut builder = edit_state(&builder, |state| {
        (28..40).for_each(|index| state.columns.inactivity_scores.set(index, 1 << 21));
    });
    (0..100).any(|_| {
        build_epoch_with(&mut builder, |index| index < 28);
        get_validator(&builder, 13).status == ValidatorStatus::WithdrawalDone
    })
}

#[test]
fn exits_beside_an_absent_minority_do_not_end_finality() {
    assert!(!completes_exits_beside_absent_minority(2));
    assert!(completes_exits_beside_absent_minority(3));
}

#[test]
fn exiting_voters_keep_half_of_the_weight_and_stay_active_while_a_set_counts_them() {
    let mut builder = create_funded_builder(3);
    (0..4).for_each(|_| build_epoch_with(&mut builder, |index| index < 11));
    let operations = vec![builder.sign_operation(0, create_exit(Role::Validator, 0..10))];
    build_block(
        &mut builder,
        BlockOptions { operations, participation: 0.0, ..Default::default() },
    );
    (0..20).for_each(|_| build_epoch_with(&mut builder, |index| index < 11));
    let state = builder.get_state();
    let voter_weight: Gwei = (0..11).map(|index| state.get_vote_weight(index)).sum();
    assert!(voter_weight * 2 >= state.compute_total_vote_weight());
    assert!(get_finality_delay(state) > 10 && state.get_vote_weight(0) == 0);
    assert_eq!(get_validator(&builder, 0).status, ValidatorStatus::ActiveExiting);
    // Only their votes without weight make the majority that the leak needs.
    assert!(state.columns.inactivity_scores.get(14) > 40);
}

#[test]
fn majority_is_measured_by_the_recorded_weights_of_voters_that_have_leaked() {
    let mut builder = create_builder(20);
    build_epochs(&mut builder, 4);
    (0..8).for_each(|_| build_epoch_with(&mut builder, |index| index < 12));
    builder = edit_state(&builder, |state| {
        (12..20).for_each(|index| state.change_balance(index, -7 * INCREMENT as i64));
    });
    (0..2).for_each(|_| build_epoch_with(&mut builder, |index| index < 12));
    // Their current weights are 3 * 32 + 8 * 24 of the recorded 640.
    for (first_voter, is_majority) in [(9, true), (10, false)] {
        let mut branch = builder.clone();
        (0..3).for_each(|_| build_epoch_with(&mut branch, |index| index >= first_voter));
        let score = branch.get_state().columns.inactivity_scores.get(0);
        assert_eq!(score > 0, is_majority, "voters from {first_voter}");
    }
}

#[test]
fn upgrade_to_version_3_keeps_the_earlier_rule_until_it_is_finalized_and_loses_no_exit() {
    let schedule = Schedule::new(vec![Upgrade::new(256)]).unwrap();
    let options = GenesisOptions { schedule, ledger_version: 2, ..create_options(16) };
    let mut builder = ChainBuilder::with_options(&options);
    build_block(&mut builder, BlockOptions { slot: Some(246 * 32), ..Default::default() });
    build_epochs(&mut builder, 4);
    let mut minority = edit_state(&builder, |state| {
        (7..16).for_each(|index| state.change_balance(index, -30 * INCREMENT as i64));
    });
    build_epoch_with(&mut minority, |_| false);
    (0..16).for_each(|_| build_epoch_with(&mut minority, |index| index < 7));
    let state = minority.get_state();
    assert!(state.get_version() == 3 && 7 * 32 * 3 > state.get_active_increments() * 2);
    assert!(state.get_justified_checkpoint().epoch <= 250);

    send_action(&mut builder, 0, create_exit(Role::Validator, 0..8));
    build_until(&mut builder, 40, |state| {
        assert_eq!(get_finality_delay(state), 2);
        state.get_validator_status(7) == ValidatorStatus::WithdrawalDone
    });
    assert_eq!(builder.get_state().get_active_count(), 8);
}
