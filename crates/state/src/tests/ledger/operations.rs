//! Transfers, deposits, and each reason to refuse an operation.

use super::*;

#[test]
fn newcomer_deposits_validates_exits_and_gets_the_stake_back() {
    for signature_scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        let mut builder =
            ChainBuilder::with_options(&GenesisOptions { signature_scheme, ..create_options(8) });
        // Four blocks an epoch keep the test short under BLS.
        let build_until = |builder: &mut ChainBuilder, status| {
            while builder.get_state().get_validator(8).is_none_or(|it| it.status != status) {
                let slot = builder.get_state().get_slot() / 8 * 8 + 8;
                assert!(get_epoch(slot) < 40, "validator 8 is never {status:?}");
                builder
                    .build_block(&BlockOptions { slot: Some(slot), ..Default::default() })
                    .unwrap();
            }
        };
        let transfer = create_transfer(&builder, 7, 40 * INCREMENT);
        send_action(&mut builder, 0, transfer);
        let deposit = builder.build_deposits(7, 1, 32);
        send_action(&mut builder, 7, deposit);
        assert_eq!(get_balance(&builder, 7), 8 * INCREMENT - 2 * PARAMETERS.min_operation_fee);

        build_until(&mut builder, ValidatorStatus::PendingQueued);
        assert!(builder.get_state().get_finalized_checkpoint().epoch >= 1);
        build_until(&mut builder, ValidatorStatus::ActiveOngoing);
        let validator = get_validator(&builder, 8);
        assert_eq!(validator.activation_epoch, Some(builder.get_state().get_epoch()));
        assert_eq!(validator.owner, Some(builder.derive_account_key(7)));
        send_action(&mut builder, 7, create_exit(Role::Validator, [8]));
        build_until(&mut builder, ValidatorStatus::ExitedUnslashed);
        let exit_epoch = builder.get_state().get_epoch();
        assert_eq!(
            get_validator(&builder, 8).withdrawable_epoch,
            Some(exit_epoch + WITHDRAWAL_DELAY)
        );
        build_until(&mut builder, ValidatorStatus::WithdrawalDone);
        assert_eq!(
            builder.get_state().get_finalized_checkpoint().epoch,
            exit_epoch + WITHDRAWAL_DELAY
        );
        assert!(get_balance(&builder, 7).abs_diff(40 * INCREMENT) < INCREMENT / 10);
        assert!(builder.get_state().compute_supply().unwrap().is_conserved());
    }
}

#[test]
fn invalid_and_repeated_keys_are_refunded() {
    let mut builder = create_builder(64);
    let Action::Deposit(Deposits { deposits }) = builder.build_deposits(1, 2, 32) else { panic!() };
    let (owner, config) = (builder.derive_account_key(1), builder.get_config().clone());
    let create_deposit = |role, index, owner: &PublicKey| {
        Deposit::new(role, &derive_secret_key(1, index), owner, 32 * INCREMENT, &config)
    };
    let refunded_deposits = [
        ("already registered", create_deposit(Role::Validator, 3, &owner)),
        ("or repeated", deposits[0]),
        ("proof of possession", create_deposit(Role::Builder, 90, &owner)),
        (
            "proof of possession",
            create_deposit(Role::Validator, 91, &builder.derive_account_key(0)),
        ),
        (
            "proof of possession",
            Deposit { key: PublicKey::default(), proof: Signature::default(), ..deposits[0] },
        ),
    ];
    let create_action =
        |items: Vec<Deposit>| Action::Deposit(Deposits { deposits: items.try_into().unwrap() });
    for (expected, deposit) in refunded_deposits {
        let operation = builder.sign_operation(1, create_action(vec![deposits[0], deposit]));
        let error = admit_operation(builder.get_state(), &operation, &config).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }

    let items =
        [deposits[0]].into_iter().chain(refunded_deposits.map(|it| it.1)).chain([deposits[1]]);
    let operation = builder.sign_operation(1, create_action(items.collect()));
    let expected_balance = get_balance(&builder, 1) - operation.message.fee - 64 * INCREMENT;
    include_operations(&mut builder, vec![operation]);
    build_until(&mut builder, 6, |state| state.iter_pending_deposits().count() == 0);
    let keys = builder.get_state().get_registry().get_validator_keys();
    assert_eq!(Vec::from_iter(keys.iter_from(64).copied()), [deposits[0].key, deposits[1].key]);
    assert_eq!(get_balance(&builder, 1), expected_balance);
}

#[test]
fn replay_assumes_valid_proofs_only_if_that_yields_the_state_root() {
    for is_proof_valid in [true, false] {
        let mut builder = create_builder(64);
        let (mut state, config) =
            (BeaconState::clone(builder.get_state()), builder.get_config().clone());
        let Action::Deposit(mut deposits) = builder.build_deposits(1, 1, 32) else { panic!() };
        deposits.deposits[0].proof.0[0] ^= u8::from(!is_proof_valid);
        let operations = vec![builder.sign_operation(1, Action::Deposit(deposits))];
        let mut built =
            vec![build_block(&mut builder, BlockOptions { operations, ..Default::default() })];
        built.extend(builder.build_blocks(6 * 32).unwrap());
        assert_eq!(builder.get_state().get_validator_count(), 64 + usize::from(is_proof_valid));

        let mut blocks = Vec::from_iter(built.iter().map(|it| SignedBeaconBlock::clone(&it.block)));
        let guess = crate::transition::guess_post_state(state.clone(), blocks.iter(), &config);
        assert_eq!(guess.is_some(), is_proof_valid);
        replay_blocks(&mut state, blocks[..191].iter(), &config).unwrap();
        assert_eq!(state.compute_root(), built[190].header.state_root);
        blocks[192].message.state_root = Root::ZERO;
        let result = replay_blocks(&mut state, blocks[191..].iter(), &config);
        assert!(matches!(result, Err(BlockError::StateRoot { .. })), "{result:?}");
        assert_eq!(state.compute_root(), built[191].header.state_root);
    }
}

#[test]
fn deposit_that_is_not_finalized_gets_no_index() {
    let mut builder = create_builder(64);
    build_epochs(&mut builder, 4);
    let mut other_branch = builder.clone();
    let deposit = builder.build_deposits(1, 1, 32);
    send_action(&mut builder, 1, deposit);
    (0..8).for_each(|_| build_epoch_with(&mut builder, |_| false));
    build_epochs(&mut other_branch, 8);
    assert_eq!(builder.get_state().iter_pending_deposits().count(), 1);
    for branch in [&builder, &other_branch] {
        assert_eq!(branch.get_state().get_validator_count(), 64);
    }
}

#[test]
fn deposit_waits_unpaid_while_the_queue_is_full_which_version_3_enforces() {
    for ledger_version in [2, 3] {
        let builder =
            ChainBuilder::with_options(&GenesisOptions { ledger_version, ..create_options(64) });
        let [fitting, excess] = [2, 3].map(|it| builder.build_deposits(1, it, 32));
        let mut builder = edit_state(&builder, |state| {
            let row = crate::ledger::DepositRow { is_builder: 1, ..bytemuck::Zeroable::zeroed() };
            let deposits = &mut state.get_ledger_mut().columns.deposits;
            (2..MAX_PENDING_DEPOSIT_COUNT).for_each(|_| deposits.push(row));
        });
        let [fitting, excess] = [fitting, excess].map(|it| builder.sign_operation(1, it));
        let select_operation = |builder: &ChainBuilder, operation: &SignedOperation| {
            admit_operation(builder.get_state(), operation, builder.get_config()).unwrap();
            select_operations(builder.get_state(), [operation], builder.get_config())
                .first()
                .cloned()
        };
        assert!(select_operation(&builder, &fitting).is_some());
        assert!(select_operation(&builder, &excess).is_none());
        let options = BlockOptions { operations: vec![excess.clone()], ..Default::default() };
        let full = BlockError::Ledger { position: 0, cause: LedgerError::DepositQueueFull };
        assert_eq!(
            builder.clone().build_block(&options).err(),
            (ledger_version == 3).then_some(full)
        );

        build_epochs(&mut builder, 1);
        assert!(select_operation(&builder, &excess).is_some());
        build_block(&mut builder, options);
    }
}

#[test]
fn each_invalid_operation_names_its_cause_and_invalidates_a_block() {
    let mut builder = create_builder(64);
    let deposit = builder.build_deposits(1, 1, 32);
    send_action(&mut builder, 1, deposit);
    build_until(&mut builder, 6, |state| state.get_validator_count() == 65);
    let exit = Subjects {
        builder_indices: vec![1].try_into().unwrap(),
        ..Subjects::new(Role::Validator, [5]).unwrap()
    };
    send_action(&mut builder, 0, Action::Exit(exit));

    let builder = &builder;
    let sign = |action| builder.sign_operation(1, action);
    let edit = |edit: fn(&mut Operation)| {
        let mut operation = builder.create_operation(1, create_transfer(builder, 0, 5));
        edit(&mut operation);
        builder.sign_as_account(1, operation)
    };
    let create_deposit = |amount| {
        let deposit = Deposit { key: PublicKey::default(), amount, proof: Signature::default() };
        Action::Deposit(Deposits { deposits: vec![deposit].try_into().unwrap() })
    };
    let top_up = |builder_index, amount| Action::TopUpBuilder(TopUp { builder_index, amount });
    let owner = builder.derive_account_key(1);
    let spendable = get_balance(builder, 1) - INCREMENT - PARAMETERS.min_operation_fee;
    let mut paid_exit = builder.sign_as_subjects(create_exit(Role::Validator, [1]));
    paid_exit.message.fee = 1;
    let mut wider_exit = builder.sign_as_subjects(create_exit(Role::Validator, [1]));
    wider_exit.message.action = create_exit(Role::Validator, [1, 2]);
    let cases = [
        ("nonce 0 is already used, expected 1", edit(|it| it.nonce = 0)),
        ("nonce 2 is above", edit(|it| it.nonce = 2)),
        ("last_valid_epoch 1 is before", edit(|it| it.last_valid_epoch = 1)),
        ("fee is 99999 Gwei", edit(|it| it.fee -= 1)),
        ("overflows", edit(|it| it.fee = u64::MAX)),
        ("needs a sender", edit(|it| it.sender = PublicKey::default())),
        ("has no account", builder.sign_operation(9, create_transfer(builder, 0, 5))),
        (
            "signature is invalid",
            builder.sign_as_account(0, builder.create_operation(1, top_up(0, 1))),
        ),
        ("signature is invalid", wider_exit),
        ("insufficient balance", sign(create_transfer(builder, 0, spendable + 1))),
        ("amount must not be 0", sign(create_transfer(builder, 0, 0))),
        ("a new account needs", sign(create_transfer(builder, 9, INCREMENT - 1))),
        (
            "not a valid public key",
            sign(Action::Transfer(Transfer { recipient: PublicKey::default(), amount: INCREMENT })),
        ),
        ("expected 32 to 2048", sign(create_deposit(31 * INCREMENT))),
        ("expected 32 to 2048", sign(create_deposit(2049 * INCREMENT))),
        ("expected 32 to 2048", sign(create_deposit(32 * INCREMENT + 1))),
        ("must not be empty", sign(Action::Deposit(Deposits { deposits: Default::default() }))),
        ("builder 4 is not registered", sign(top_up(4, 1))),
        ("builder 1 is already exiting", sign(top_up(1, 1))),
        ("amount must not be 0", sign(top_up(0, 0))),
        ("does not own validator 1", sign(create_exit(Role::Validator, [1]))),
        ("does not own builder 0", sign(create_exit(Role::Builder, [0]))),
        ("validator 64 is not active yet", sign(create_exit(Role::Validator, [64]))),
        ("validator 65 is not registered", sign(create_exit(Role::Validator, [65]))),
        ("lists 0 validators", sign(create_exit(Role::Validator, []))),
        ("strictly increasing", builder.sign_as_subjects(create_exit(Role::Validator, [2, 2]))),
        (
            "validator 5 is already exiting",
            builder.sign_as_subjects(create_exit(Role::Validator, [5])),
        ),
        ("last active validator", builder.sign_as_subjects(create_exit(Role::Validator, 0..64))),
        ("must be 0 without a sender", paid_exit),
        (
            "validator 1 already has an owner",
            builder.sign_as_subjects(create_owner_change(owner, Role::Validator, [1])),
        ),
        ("must have no sender", sign(create_owner_change(owner, Role::Validator, [1]))),
    ];
    let (state, config) = (builder.get_state(), builder.get_config());
    let valid = sign(create_transfer(builder, 0, spendable));
    let options = BlockOptions { operations: vec![valid.clone()], ..Default::default() };
    let valid_block = build_block(&mut builder.clone(), options).block;
    for (expected, operation) in cases {
        match admit_operation(state, &operation, config) {
            Ok(()) => assert_eq!(expected, "nonce 2 is above"),
            Err(error) => assert!(error.to_string().contains(expected), "{expected}: {error}"),
        }
        assert_eq!(
            *select_operations(state, [&operation, &valid], config),
            *std::slice::from_ref(&valid)
        );
        let mut block = (*valid_block).clone();
        block.message.body.operations[0] = operation;
        _ = complete_block(&mut (**state).clone(), &mut block.message, config);
        let (proposer, domain) =
            (block.message.proposer_index as u32, Domain::for_block(block.message.slot));
        block.signature = builder.sign([proposer], domain, block.message.tree_hash_root());
        let error = apply_block(&mut (**state).clone(), &block, config, true).unwrap_err();
        assert!(error.to_string().contains(expected), "{expected}: {error}");
        assert!(verify_blocks(state, &[block.into()], config).is_empty(), "{expected}");
    }
}

#[test]
fn selection_keeps_the_limits_of_a_block() {
    let mut builder = create_builder(2200);
    let mut candidates = vec![
        builder.sign_as_subjects(create_exit(Role::Validator, 0..1000)),
        builder.sign_as_subjects(create_exit(Role::Validator, 1000..1025)),
        builder.sign_operation(0, builder.build_deposits(0, 60, 32)),
        builder.sign_operation(1, builder.build_deposits(1, 5, 32)),
    ];
    for pair in candidates.chunks(2) {
        let options = BlockOptions { operations: pair.to_vec(), ..Default::default() };
        let expected = BlockError::Ledger { position: 1, cause: LedgerError::BlockLimit };
        assert_eq!(builder.clone().build_block(&options).unwrap_err(), expected);
    }
    let transfer = builder.create_operation(1, create_transfer(&builder, 0, 1));
    candidates.extend(
        (0..40).map(|nonce| builder.sign_as_account(1, Operation { nonce, ..transfer.clone() })),
    );
    let selected = select_operations(builder.get_state(), &candidates, builder.get_config());
    assert_eq!(*selected, [&candidates[..1], &candidates[2..3], &candidates[4..34]].concat());
    include_operations(&mut builder, selected.to_vec());
}

#[test]
fn owner_exit_survives_an_earlier_exit_by_a_leaked_key() {
    let mut builder = create_builder(64);
    let by_key = builder.sign_as_subjects(create_exit(Role::Validator, [3]));
    let by_owner = builder.sign_operation(0, create_exit(Role::Validator, 2..5));
    include_operations(&mut builder, vec![by_key, by_owner]);
    assert_eq!(Vec::from_iter(builder.get_state().columns.exit_indices.iter()), [3, 2, 4]);
}

#[test]
fn account_proof_verifies_only_its_own_values() {
    let mut builder = create_builder(2000);
    for first_index in (2..290).step_by(32) {
        let nonce = first_index - 2;
        let create_operation = |offset| {
            let transfer = create_transfer(&builder, first_index + offset, INCREMENT + offset);
            builder.sign_as_account(
                0,
                Operation { nonce: nonce + offset, ..builder.create_operation(0, transfer) },
            )
        };
        let operations = Vec::from_iter((0..32).map(create_operation));
        include_operations(&mut builder, operations);
    }
    let (state, state_root) = (builder.get_state(), builder.get_state().compute_root());
    assert_eq!(state.prove_account(&builder.derive_account_key(290)), None);
    for index in [0, 127, 128, 256, 289] {
        let key = builder.derive_account_key(index);
        let mut proof = state.prove_account(&key).unwrap();
        assert_eq!(proof.verify(&key, state_root), Some(state.get_account(&key).unwrap()));
        assert_eq!(proof.verify(&builder.derive_account_key(1), state_root), None);
        proof.account.nonce += 1;
        assert_eq!(proof.verify(&key, state_root), None);
    }
}

#[test]
fn pool_refuses_a_key_that_the_senders_pending_deposit_has() {
    let mut builder = create_builder(64);
    let [first, repeated] = [32, 64].map(|increments| builder.build_deposits(0, 1, increments));
    let key = repeated.get_deposits().1[0].key;
    send_action(&mut builder, 0, first);
    let admit_action = |action| {
        let operation = builder.sign_operation(0, action);
        admit_operation(builder.get_state(), &operation, builder.get_config())
    };
    assert_eq!(admit_action(repeated), Err(LedgerError::RepeatedKey(key)));
    assert_eq!(admit_action(builder.build_deposits(0, 1, 64)), Ok(()));
}
