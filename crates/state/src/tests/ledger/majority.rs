//! The majority rule.

use super::*;

/// Returns whether finality resumes within 80 epochs in which only the first `voter_count` validators vote.
fn resumes_finality(mut builder: ChainBuilder, voter_count: usize) -> bool {
    let build_epoch =
        |builder: &mut _| build_epoch_with(builder, |index| (index as usize) < voter_count);
    (0..8).for_each(|_| build_epoch(&mut builder));
    assert!(get_finality_delay(builder.get_state()) > 6);
    // The scores of a long absence shorten the rest of the leak.
    let mut builder = edit_state(&builder, |state| {
        let absent_indices = voter_count..state.get_validator_count();
        absent_indices.for_each(|index| state.columns.inactivity_scores.set(index, 1 << 21));
    });
    (0..80).any(|_| {
        build_epoch(&mut builder);
        get_finality_delay(builder.get_state()) <= 2
    })
}

fn build_finalizing_chain(options: GenesisOptions) -> ChainBuilder {
    let mut builder = ChainBuilder::with_options(&options);
    build_epochs(&mut builder, 4);
    builder
}

#[test]
fn leak_restores_finality_only_for_over_half_of_the_stake() {
    let version_1 = GenesisOptions { parameters: None, ..create_options(64) };
    assert!(resumes_finality(build_finalizing_chain(version_1), 32));
    assert!(!resumes_finality(build_finalizing_chain(create_options(64)), 32));
    assert!(resumes_finality(build_finalizing_chain(create_options(64)), 33));
    let parameters = Some(Parameters { majority_percent: 40, ..PARAMETERS });
    assert!(resumes_finality(
        build_finalizing_chain(GenesisOptions { parameters, ..create_options(64) }),
        32
    ));
}

#[test]
fn minority_that_a_leak_has_left_with_two_thirds_does_not_justify() {
    let mut builder = build_finalizing_chain(create_options(64));
    (0..8).for_each(|_| build_epoch_with(&mut builder, |index| index < 30));
    builder = edit_state(&builder, |state| {
        (30..64).for_each(|index| state.change_balance(index, -20 * INCREMENT as i64));
    });
    let justified = builder.get_state().get_justified_checkpoint();
    (0..4).for_each(|_| build_epoch_with(&mut builder, |index| index < 30));
    assert!(30 * 32 * 3 > builder.get_state().get_active_increments() * 2);
    assert_eq!(builder.get_state().get_justified_checkpoint(), justified);
    build_until(&mut builder, 4, |state| get_finality_delay(state) <= 2);
}

#[test]
fn outage_of_any_length_costs_only_its_first_epochs() {
    let mut builder = build_finalizing_chain(create_options(8));
    build_block(&mut builder, BlockOptions { slot: Some(20_000 * 32), ..BlockOptions::default() });
    assert_eq!(builder.get_state().get_active_increments(), 8 * 32);
    build_until(&mut builder, 4, |state| get_finality_delay(state) <= 2);
}

#[test]
fn validator_that_is_activated_after_the_finalized_checkpoint_counts_as_zero() {
    let parameters = Some(Parameters { min_churn_increments: 2048, ..PARAMETERS });
    let mut builder =
        ChainBuilder::with_options(&GenesisOptions { parameters, ..create_options(16) });
    builder.build_blocks(1).unwrap();
    builder = edit_state(&builder, |state| {
        state.get_ledger_mut().credit_account(1, 2000 * INCREMENT);
        state.record_issuance(2000 * INCREMENT, 0);
    });
    let deposit = builder.build_deposits(1, 1, 2048);
    send_action(&mut builder, 1, deposit);
    build_until(&mut builder, 12, |state| state.get_active_count() == 17);

    // With half of the earlier stake, it has nine tenths of the current one.
    let (mut branch, epoch) = (builder.clone(), builder.get_state().get_epoch());
    (0..4).for_each(|_| build_epoch_with(&mut branch, |index| index >= 8));
    assert!(branch.get_state().get_justified_checkpoint().epoch < epoch);
    (0..4).for_each(|_| build_epoch_with(&mut branch, |index| index >= 7));
    assert!(get_finality_delay(branch.get_state()) <= 2);
    // If it never votes, the earlier validators leak it.
    assert!(resumes_finality(builder, 16));
}

#[test]
fn weight_that_has_risen_since_the_finalized_checkpoint_does_not_count() {
    let mut builder = edit_state(&build_finalizing_chain(create_options(64)), |state| {
        (0..32).for_each(|index| state.change_balance(index, -12 * INCREMENT as i64));
    });
    build_epochs(&mut builder, 4);
    let mut builder = edit_state(&builder, |state| {
        (0..32).for_each(|index| state.change_balance(index, 12 * INCREMENT as i64));
    });
    build_epochs(&mut builder, 1);
    assert_eq!(builder.get_state().get_active_increments(), 64 * 32);
    // They have 1,024 increments now, but had 640 of the finalized 1,664.
    assert!(!resumes_finality(builder, 32));
}

#[test]
fn upgrade_that_lowers_the_majority_restores_finality() {
    let upgrade =
        Upgrade { parameters: [("majority_percent".into(), 30)].into(), ..Upgrade::new(256) };
    let schedule = Schedule::new(vec![upgrade]).unwrap();
    let mut builder = build_finalizing_chain(GenesisOptions { schedule, ..create_options(64) });
    assert!(!resumes_finality(builder.clone(), 24));
    build_block(
        &mut builder,
        BlockOptions { slot: Some(8192), participation: 0.0, ..Default::default() },
    );
    assert!(resumes_finality(builder, 24));
}
