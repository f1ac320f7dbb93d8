//! Scheduled upgrades.

use cassowary_types::constants::SLOTS_PER_PERIOD;

use super::*;

/// Returns a chain of version 1 whose upgrades are at epochs 256 and 512.
fn create_upgrading_builder() -> ChainBuilder {
    let options = GenesisOptions::create_version_1();
    let create_upgrade = |upgrade, name: &str, value| Upgrade {
        parameters: [(name.into(), value)].into(),
        ..upgrade
    };
    let schedule = Schedule::new(vec![
        create_upgrade(options.derive_upgrade(256), "withdrawal_delay_epochs", WITHDRAWAL_DELAY),
        create_upgrade(Upgrade::new(512), "min_operation_fee", 7),
    ]);
    ChainBuilder::with_options(&GenesisOptions { schedule: schedule.unwrap(), ..options })
}

fn build_block_at(builder: &mut ChainBuilder, slot: Slot, options: BlockOptions) -> BuiltBlock {
    build_block(builder, BlockOptions { slot: Some(slot), ..options })
}

/// Returns a finalizing chain whose head is at `slot`, shortly before the first upgrade.
fn build_until_slot(slot: Slot) -> ChainBuilder {
    let mut builder = create_upgrading_builder();
    build_block_at(&mut builder, SLOTS_PER_PERIOD - 200, BlockOptions::default());
    builder.build_blocks((slot + 200 - SLOTS_PER_PERIOD) as usize).unwrap();
    builder
}

#[test]
fn schedule_changes_no_root_before_its_first_upgrade() {
    let roots = [create_upgrading_builder(), ChainBuilder::create_version_1(1, 64)]
        .map(|mut it| build_block_at(&mut it, SLOTS_PER_PERIOD - 1, BlockOptions::default()).root);
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn state_upgrades_in_the_first_slot_with_or_without_a_block_and_finality_continues() {
    for first_slot in [SLOTS_PER_PERIOD, SLOTS_PER_PERIOD + 3] {
        let mut builder = build_until_slot(SLOTS_PER_PERIOD - 2);
        let paid_options =
            BlockOptions { builder_index: 0, bid_value: Some(1 << 60), ..Default::default() };
        let last_state = build_block(&mut builder, paid_options).state;
        let operations = vec![builder.sign_operation(0, create_transfer(&builder, 5, INCREMENT))];
        let state = build_block_at(
            &mut builder,
            first_slot,
            BlockOptions { operations, ..Default::default() },
        )
        .state;
        assert_eq!((last_state.get_version(), state.get_version()), (1, 3));
        assert_eq!(state.get_parameters(), Some(&PARAMETERS));
        assert_eq!(
            state.get_genesis_validators_root(),
            builder.get_config().genesis_validators_root
        );
        assert_eq!(
            state.get_shuffling(256).unwrap().get_id(),
            last_state.get_shuffling(256).unwrap().get_id()
        );
        let supply = state.compute_supply().unwrap();
        assert_eq!(
            (supply.allocations, supply.builders),
            (2048 * INCREMENT * 51 / 100, 2048 * INCREMENT / 100)
        );
        assert_eq!(state.get_pending_payments(), []);
        build_until(&mut builder, 4, |state| {
            assert_eq!(get_finality_delay(state), 2);
            state.get_epoch() == 260
        });
    }
}

#[test]
fn one_advance_crosses_several_upgrades() {
    let mut builder = create_upgrading_builder();
    let state =
        build_block_at(&mut builder, 2 * SLOTS_PER_PERIOD + 5, BlockOptions::default()).state;
    let rules = state.get_rules();
    assert_eq!((rules.ledger_epoch, rules.upgrade_epoch), (256, 512));
    assert_eq!(rules.parameters, Parameters { min_operation_fee: 7, ..PARAMETERS });
    let proof = RulesProof::new(&state.get_field_roots());
    let summary = proof.verify(state.compute_root()).unwrap();
    assert_eq!(Some(summary.trust_period_epochs.into()), state.compute_trust_period());
}

#[test]
fn operation_needs_version_2_and_the_domain_of_its_block() {
    let mut builder = build_until_slot(SLOTS_PER_PERIOD - 2);
    let exit = builder.sign_as_subjects(create_exit(Role::Validator, [1]));
    let options = BlockOptions { operations: vec![exit.clone()], ..Default::default() };
    let error = builder.clone().build_block(&options).unwrap_err();
    assert_eq!(error, BlockError::Ledger { position: 0, cause: LedgerError::Version1 });
    builder.build_blocks(2).unwrap();
    let result = admit_operation(builder.get_state(), &exit, builder.get_config());
    assert_eq!(result, Err(LedgerError::InvalidSignature));
}

#[test]
fn evidence_from_before_an_upgrade_slashes_after_it() {
    let mut builder = build_until_slot(SLOTS_PER_PERIOD - 1);
    let (old, proposer_slashings) =
        (builder.build_attester_slashing(&[4]), vec![builder.build_proposer_slashing(3)]);
    let earlier_state = builder.get_state().clone();
    builder.build_blocks(1).unwrap();
    let mut surrounding = old.attestation_1.clone();
    surrounding.data.target.epoch = 256;
    let mut surrounded = old.attestation_2;
    surrounded.data.source.epoch = 1;
    for vote in [&mut surrounding, &mut surrounded] {
        vote.signature =
            builder.sign([4], Domain::for_vote(&vote.data), vote.data.tree_hash_root());
    }
    let slashing = AttesterSlashing { attestation_1: surrounding, attestation_2: surrounded };
    // A node without the schedule would refuse a block that included it earlier.
    let result = check_attester_slashing(&earlier_state, &slashing, builder.get_config(), false);
    assert_eq!(result, Err(OperationError::InvalidSignature));
    let attester_slashings = vec![slashing];
    let state = build_block(
        &mut builder,
        BlockOptions { proposer_slashings, attester_slashings, ..Default::default() },
    )
    .state;
    assert_eq!(Vec::from_iter(state.iter_slashed_indices()), [3, 4]);
}

#[test]
fn validator_of_version_1_keeps_its_money_until_it_names_an_owner() {
    let mut builder = build_until_slot(SLOTS_PER_PERIOD - 100);
    let attester_slashings = vec![builder.build_attester_slashing(&Vec::from_iter(0..20))];
    build_block(&mut builder, BlockOptions { attester_slashings, ..Default::default() });
    build_epochs(&mut builder, 4);
    let exit = builder.sign_as_subjects(create_exit(Role::Validator, [30]));
    let (builder_index, bid_value) = (0, Some(5 * INCREMENT));
    let options =
        BlockOptions { operations: vec![exit], builder_index, bid_value, ..Default::default() };
    let proposer = build_block(&mut builder, options).header.proposer_index;
    build_until(&mut builder, 40, |state| {
        state.get_validator_status(30) == ValidatorStatus::WithdrawalPossible
    });
    let paid_validator = get_validator(&builder, proposer);
    assert!(
        paid_validator.balance > 36 * INCREMENT
            && paid_validator.effective_balance == 32 * INCREMENT
    );
    // The slashing of version 1 has cost no correlation penalty.
    assert!(get_validator(&builder, 19).balance > 30 * INCREMENT);

    let mut indices = [19, 30, proposer];
    indices.sort_unstable();
    let change = builder.sign_as_subjects(create_owner_change(
        builder.derive_account_key(9),
        Role::Validator,
        indices,
    ));
    include_operations(&mut builder, vec![change]);
    build_epochs(&mut builder, 1);
    assert_eq!(
        [19, 30, proposer].map(|index| get_validator(&builder, index).balance),
        [0, 0, 32 * INCREMENT]
    );
    assert!(get_balance(&builder, 9) > 66 * INCREMENT);
}

#[test]
fn stalled_blocks_are_derived_across_an_upgrade_and_activations() {
    let mut upgrading = build_until_slot(SLOTS_PER_PERIOD - 100);
    let mut activating = create_builder(64);
    let deposits = activating.build_deposits(1, 8, 32);
    send_action(&mut activating, 1, deposits);
    build_epochs(&mut activating, 6);
    for builder in [&mut upgrading, &mut activating] {
        let options = BlockOptions { participation: 0.0, ..Default::default() };
        let built =
            Vec::from_iter((0..300).map(|_| builder.build_block(&options).unwrap())).split_off(70);
        let blocks = Vec::from_iter(built[1..].iter().map(|it| it.block.clone()));
        let stalled_blocks =
            derive_stalled_blocks(&built[0].state, &blocks, builder.get_state()).unwrap();
        for (stalled, built) in stalled_blocks.iter().zip(&built[1..]) {
            for shuffling in stalled.shufflings.iter().flat_map(|it| it.iter()) {
                let expected = built.state.get_shuffling(shuffling.get_epoch()).unwrap();
                assert_eq!(
                    (shuffling.get_id(), shuffling.get_active_count()),
                    (expected.get_id(), expected.get_active_count())
                );
            }
        }
    }
    assert!(
        upgrading.get_state().get_version() == 3 && activating.get_state().get_active_count() > 64
    );
}
