//! The activation and exit queues.

use super::*;

fn list_epochs(
    builder: &ChainBuilder,
    indices: std::ops::Range<u64>,
    get_epoch: fn(Validator) -> Option<Epoch>,
) -> Vec<Epoch> {
    let validators = builder.get_state().iter_validators_at(indices);
    let epochs = Vec::from_iter(validators.filter_map(|(_, validator)| get_epoch(validator)));
    epochs.iter().map(|epoch| epoch - epochs[0]).collect()
}

#[test]
fn each_queue_moves_the_churn_limit_and_a_large_validator_uses_several_epochs() {
    let parameters = Some(Parameters { churn_limit_quotient: 256, ..PARAMETERS });
    // The limit is 65 or 66 increments.
    let options = GenesisOptions { parameters, ledger_version: 2, ..create_options(520) };
    let mut builder = ChainBuilder::with_options(&options);
    for (count, increments) in [(4, 32), (1, 192), (2, 32)] {
        let deposits = builder.build_deposits(1, count, increments);
        send_action(&mut builder, 1, deposits);
    }
    build_until(&mut builder, 20, |state| state.get_active_count() == 527);
    assert_eq!(list_epochs(&builder, 520..527, |it| it.activation_epoch), [0, 0, 1, 1, 4, 5, 5]);
    send_action(&mut builder, 1, create_exit(Role::Validator, 520..527));
    build_until(&mut builder, 20, |state| state.get_active_count() == 520);
    assert_eq!(list_epochs(&builder, 520..527, |it| it.exit_epoch), [0, 0, 1, 1, 4, 5, 5]);
}

#[test]
fn exiting_validators_lose_the_churn_limit_in_each_epoch_and_exit_in_order() {
    let parameters = Some(Parameters { min_churn_increments: 40, ..PARAMETERS });
    let mut builder =
        ChainBuilder::with_options(&GenesisOptions { parameters, ..create_options(64) });
    build_epochs(&mut builder, 4);
    send_action(&mut builder, 0, create_exit(Role::Validator, 0..4));
    for expected in [[0, 24, 32, 32], [0, 0, 16, 32], [0, 0, 0, 8], [0; 4]] {
        build_epochs(&mut builder, 1);
        assert_eq!([0, 1, 2, 3].map(|index| builder.get_state().get_increments(index)), expected);
    }
    build_until(&mut builder, 6, |state| state.get_active_count() == 60);
    assert_eq!(list_epochs(&builder, 0..4, |it| it.exit_epoch), [0, 2, 2, 4]);
}

#[test]
fn nothing_is_scheduled_or_withdrawn_while_finality_is_late() {
    let mut builder = create_builder(64);
    let deposits = builder.build_deposits(1, 15, 32);
    send_action(&mut builder, 1, deposits);
    send_action(&mut builder, 0, create_exit(Role::Validator, 0..30));
    build_epochs(&mut builder, 6);
    let count_scheduled = |state: &BeaconState| {
        [state.get_ledger().columns.activation_epochs.len(), state.columns.exit_epochs.len()]
    };
    while get_finality_delay(builder.get_state()) <= 5 {
        build_epoch_with(&mut builder, |_| false);
    }
    let counts = count_scheduled(builder.get_state());
    (0..20).for_each(|_| build_epoch_with(&mut builder, |_| false));
    assert_eq!(count_scheduled(builder.get_state()), counts);
    assert_eq!(get_validator(&builder, 0).status, ValidatorStatus::ExitedUnslashed);
    build_until(&mut builder, 50, |state| count_scheduled(state) == [79, 30]);
    assert_eq!(get_validator(&builder, 0).status, ValidatorStatus::WithdrawalDone);
}

#[test]
fn validators_wait_while_the_active_set_is_full() {
    let parameters = Some(Parameters { max_active_validators: 65, ..PARAMETERS });
    let mut builder =
        ChainBuilder::with_options(&GenesisOptions { parameters, ..create_options(64) });
    let deposits = builder.build_deposits(1, 3, 32);
    send_action(&mut builder, 1, deposits);
    build_epochs(&mut builder, 14);
    assert_eq!(builder.get_state().get_activated_count(), 65);
    send_action(&mut builder, 0, create_exit(Role::Validator, [0]));
    build_epochs(&mut builder, 8);
    let state = builder.get_state();
    assert_eq!((state.get_activated_count(), state.get_active_count()), (66, 65));
}

#[test]
fn finality_continues_while_all_but_one_validator_exit() {
    for validator_count in [2, 5] {
        let mut builder = create_builder(validator_count);
        send_action(&mut builder, 0, create_exit(Role::Validator, 1..validator_count as u64));
        build_until(&mut builder, 80, |state| {
            assert!(get_finality_delay(state) <= 3, "epoch {}", state.get_epoch());
            state.get_validator_status(validator_count - 1) == ValidatorStatus::WithdrawalDone
        });
        assert_eq!(builder.get_state().get_active_count(), 1);
    }
}

#[test]
fn new_validator_has_no_flag_and_no_reward_before_its_first_vote() {
    let mut builder = create_builder(64);
    let deposit = builder.build_deposits(1, 1, 32);
    send_action(&mut builder, 1, deposit);
    build_until(&mut builder, 12, |state| state.get_active_count() == 65);
    assert_eq!(builder.get_state().fields.flag_weights.previous_epoch[1], 64 * 32);
    build_epoch_with(&mut builder, |index| index < 64);
    assert_eq!(get_validator(&builder, 64).balance, 32 * INCREMENT);
    build_epochs(&mut builder, 1);
    assert!(get_validator(&builder, 64).balance < 32 * INCREMENT);
}

#[test]
fn rewards_go_to_the_owner_and_a_fallen_weight_recovers_only_up_to_the_stake() {
    let mut builder = create_builder(4);
    let owner_balance = get_balance(&builder, 0);
    build_epochs(&mut builder, 3);
    assert_eq!(get_validator(&builder, 0).balance, 32 * INCREMENT);
    assert!(get_balance(&builder, 0) > owner_balance);
    while get_validator(&builder, 0).effective_balance == 32 * INCREMENT {
        build_epoch_with(&mut builder, |index| index != 0);
    }
    build_until(&mut builder, 200, |state| state.get_active_increments() == 128);
    build_epochs(&mut builder, 3);
    let validator = get_validator(&builder, 0);
    assert_eq!([validator.balance, validator.effective_balance], [32 * INCREMENT; 2]);
}

#[test]
fn validator_is_not_activated_before_a_block_has_its_key() {
    let mut builder = create_builder(64);
    let deposit = builder.build_deposits(1, 1, 32);
    send_action(&mut builder, 1, deposit);
    let advance_epochs = |builder: &ChainBuilder| {
        let mut state = (**builder.get_state()).clone();
        process_slots(&mut state, builder.get_state().get_slot() + 10 * 32, builder.get_config())
            .unwrap();
        state
    };
    while advance_epochs(&builder).get_validator_count() == 64 {
        builder.build_blocks(1).unwrap();
    }
    assert_eq!(builder.get_state().get_validator_count(), 64);
    assert_eq!(advance_epochs(&builder).get_activated_count(), 64);
}

#[test]
fn burst_of_51_000_exits_takes_50_blocks_and_leaves_at_the_churn_limit() {
    let mut builder = create_builder(70_000);
    for indices in Vec::from_iter(0..51_000).chunks(1024) {
        send_action(&mut builder, 0, create_exit(Role::Validator, indices.iter().copied()));
    }
    assert_eq!(
        (builder.get_state().get_slot(), builder.get_state().get_exit_request_count()),
        (50, 51_000)
    );
    build_epochs(&mut builder, 6);
    // The limit is 68 increments, for the epochs 5 to 7.
    assert_eq!(builder.get_state().get_active_count(), 70_000 - 3 * 68 / 32);
    assert_eq!(get_validator(&builder, 50_999).status, ValidatorStatus::ActiveExiting);
}
