//! Correlated slashing.

use super::*;

fn slash_validators(builder: &mut ChainBuilder, indices: &[ValidatorIndex]) {
    let attester_slashings = vec![builder.build_attester_slashing(indices)];
    build_block(builder, BlockOptions { attester_slashings, ..BlockOptions::default() });
}

/// Returns the balance of validator 0 when it is withdrawn. It has no owner, so it keeps that balance.
fn measure_remaining_increments(mut builder: ChainBuilder) -> f64 {
    build_until(&mut builder, 30, |state| {
        state.get_validator_status(0) >= ValidatorStatus::WithdrawalPossible
    });
    get_validator(&builder, 0).balance as f64 / INCREMENT as f64
}

fn create_unowned_builder() -> ChainBuilder {
    ChainBuilder::with_options(&GenesisOptions { account_count: 0, ..create_options(96) })
}

#[test]
fn penalty_grows_with_the_slashed_share_up_to_the_whole_stake_at_a_third() {
    for (count, expected) in [(1, 30.0), (16, 15.5), (32, 0.0)] {
        let mut builder = create_unowned_builder();
        slash_validators(&mut builder, &Vec::from_iter(0..count));
        let remaining = measure_remaining_increments(builder);
        assert!((remaining - expected).abs() < 0.5, "{count} slashed: {remaining}");
    }
}

#[test]
fn slashings_correlate_only_within_half_a_withdrawal_delay() {
    for (epoch_count, expected) in [(WITHDRAWAL_DELAY / 2, 15.5), (WITHDRAWAL_DELAY / 2 + 1, 30.0)]
    {
        let mut builder = create_unowned_builder();
        slash_validators(&mut builder, &[0]);
        build_epochs(&mut builder, epoch_count);
        slash_validators(&mut builder, &Vec::from_iter(1..16));
        let remaining = measure_remaining_increments(builder);
        assert!((remaining - expected).abs() < 0.5, "{epoch_count} epochs apart: {remaining}");
    }
}

#[test]
fn stake_is_slashable_from_its_activation_until_its_withdrawal() {
    let mut builder = create_builder(64);
    let deposit = builder.build_deposits(1, 1, 32);
    send_action(&mut builder, 1, deposit);
    send_action(&mut builder, 0, create_exit(Role::Validator, [0, 1]));
    let check_evidence = |builder: &ChainBuilder, index| {
        let slashing = builder.build_proposer_slashing(index);
        check_proposer_slashing(builder.get_state(), &slashing, builder.get_config(), true)
    };
    build_until(&mut builder, 6, |state| state.get_validator_count() == 65);
    assert_eq!(check_evidence(&builder, 64), Err(OperationError::NoSlashableValidator));

    build_until(&mut builder, 6, |state| state.has_exited(0));
    let withdrawable_epoch = get_validator(&builder, 0).withdrawable_epoch.unwrap();
    build_until(&mut builder, 20, |state| {
        state.get_finalized_checkpoint().epoch == withdrawable_epoch - 1
    });
    let (balance, epoch) = (get_validator(&builder, 0).balance, builder.get_state().get_epoch());
    slash_validators(&mut builder, &[0]);
    let validator = get_validator(&builder, 0);
    assert_eq!(balance - validator.balance, INCREMENT);
    assert_eq!(validator.withdrawable_epoch, Some(epoch + WITHDRAWAL_DELAY));
    build_epochs(&mut builder, WITHDRAWAL_DELAY + 1);
    assert_eq!(get_validator(&builder, 0).status, ValidatorStatus::ExitedSlashed);
    assert_eq!(check_evidence(&builder, 1), Err(OperationError::NoSlashableValidator));
    build_epochs(&mut builder, 1);
    assert_eq!(get_validator(&builder, 0).status, ValidatorStatus::WithdrawalDone);
}
