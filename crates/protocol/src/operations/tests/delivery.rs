//! An accepted operation reaches a block, and operations leave a node at a bounded rate.

use super::*;

#[test]
fn operations_that_gossip_reorders_are_pooled_and_forwarded_in_order() {
    let mut fixture = Fixture::new(1);
    let operations = Vec::from_iter((0..8).map(|nonce| fixture.sign_transfer(0, nonce, MIN_FEE)));
    for (operation, peer) in operations.iter().rev().zip(PEERS.iter().cycle()) {
        fixture.operations.queue_operation(Some(*peer), operation.clone());
        fixture.run_jobs();
    }
    assert_eq!(fixture.take_published(), operations);
}

#[test]
fn operation_waits_for_the_block_with_its_predecessor_for_a_limited_time() {
    let mut fixture = Fixture::new(1);
    let [first, second, gapped] = [0, 1, 3].map(|nonce| fixture.sign_transfer(0, nonce, MIN_FEE));
    for operation in [&second, &gapped] {
        fixture.operations.queue_operation(Some(PEERS[0]), operation.clone());
    }
    assert_eq!(fixture.run_jobs(), 0);
    fixture.add_block(1, vec![first]);
    fixture.run_jobs();
    assert_eq!(fixture.take_published(), [second]);
    assert_eq!(fixture.operations.unverified.count_operations(), 1);
    fixture.add_block(DEFERRAL_SLOTS, Vec::new());
    fixture.run_jobs();
    assert_eq!(fixture.operations.unverified.count_operations(), 0);
}

#[test]
fn operations_are_published_again_only_while_blocks_pass_them_over() {
    let mut fixture = Fixture::new(4);
    let operations = Vec::from_iter((0..64).map(|nonce| fixture.sign_transfer(0, nonce, MIN_FEE)));
    for operation in &operations {
        fixture.operations.queue_operation(Some(PEERS[0]), operation.clone());
    }
    fixture.run_jobs();
    assert_eq!(fixture.take_published(), operations);
    for slot in 1..=2 * REPUBLICATION_SLOTS {
        fixture.add_block(slot, Vec::new());
        let expected = if slot % REPUBLICATION_SLOTS == 0 { &operations[..] } else { &[] };
        assert_eq!(fixture.take_published(), expected, "slot {slot}");
    }

    // This backlog needs more blocks than `REPUBLICATION_SLOTS`.
    for (account_index, nonce) in (1..4).flat_map(|index| (0..64).map(move |nonce| (index, nonce)))
    {
        fixture.submit(&fixture.sign_transfer(account_index, nonce, MIN_FEE)).unwrap();
    }
    fixture.take_published();
    fixture.propose_blocks(7..15);
    assert_eq!((fixture.take_published(), fixture.get_nonce(3)), (Vec::new(), 64));
}

#[test]
fn orphaned_operations_return_although_finality_has_passed_their_blocks() {
    let mut fixture = Fixture::new(1);
    fixture.add_block(1, Vec::new());
    let other_branch = fixture.builder.clone();
    for (slot, first_nonce) in (2..10).zip((0..).step_by(32)) {
        let nonces = first_nonce..first_nonce + 32;
        let operations = nonces.map(|nonce| fixture.sign_transfer(0, nonce, MIN_FEE)).collect();
        fixture.add_block(slot, operations);
    }
    fixture.builder = other_branch;
    (10..130).for_each(|slot| fixture.add_block(slot, Vec::new()));
    assert!(fixture.chain.get_finalized().epoch >= 2);
    assert_eq!(fixture.get_nonce(0), 0);
    fixture.propose_blocks(130..140);
    assert_eq!(fixture.get_nonce(0), 256);

    (140..260).for_each(|slot| fixture.add_block(slot, Vec::new()));
    assert_eq!(fixture.operations.retained.count_operations(), 0);
}

#[test]
fn accepted_operation_returns_after_its_eviction() {
    let flooder_count = (MAX_POOLED_OPERATIONS / MAX_OPERATIONS_PER_ACCOUNT) as u64;
    let mut fixture = Fixture::new(flooder_count as usize + 1);
    let operation = fixture.sign_transfer(flooder_count, 0, MIN_FEE);
    fixture.submit(&operation).unwrap();
    for (account_index, nonce) in (0..flooder_count).flat_map(|it| (0..64).map(move |n| (it, n))) {
        fixture.submit(&fixture.sign_transfer(account_index, nonce, 2 * MIN_FEE)).unwrap();
    }
    assert!(!fixture.operations.pool.contains(&operation));
    fixture.propose_blocks(1..3);
    assert!(fixture.operations.pool.contains(&operation));
}

#[test]
fn replacement_keeps_the_later_operations_that_the_balance_covers() {
    let mut fixture = Fixture::new(2);
    let balance = fixture.builder.get_state().get_account(&fixture.builder.derive_account_key(1));
    let half = balance.unwrap().balance / 2;
    let operations = [(0, 1), (1, 1), (2, half)]
        .map(|(nonce, amount)| fixture.sign_amount(1, nonce, MIN_FEE, amount));
    operations.iter().for_each(|operation| fixture.submit(operation).unwrap());
    let replacement = fixture.sign_amount(1, 0, 2 * MIN_FEE, half);
    fixture.submit(&replacement).unwrap();
    assert_eq!(fixture.select_operations(), [replacement, operations[1].clone()]);
    assert_eq!(fixture.operations.pool.count_operations(), 2);
}

#[test]
fn operation_that_the_head_keeps_refusing_is_dropped() {
    let mut fixture = Fixture::new(1);
    for (nonce, last_valid_epoch) in [(0, 0), (1, Epoch::MAX)] {
        let operation = fixture.sign_transfer(0, nonce, MIN_FEE).message;
        let operation = Operation { last_valid_epoch, ..operation };
        fixture.submit(&fixture.builder.sign_as_account(0, operation)).unwrap();
    }
    for (slot, expected_count) in
        [(32, 1), (31 + MAX_BLOCKED_SLOTS, 1), (32 + MAX_BLOCKED_SLOTS, 0)]
    {
        fixture.add_block(slot, Vec::new());
        fixture.run_jobs();
        assert_eq!(fixture.operations.retained.count_operations(), expected_count, "slot {slot}");
    }
}

/// Yields transfers of account `account_index`, each of which replaces the 64th before it.
fn iter_replacements(
    fixture: &Fixture,
    account_index: u64,
) -> impl Iterator<Item = SignedOperation> {
    let fees = std::iter::successors(Some(MIN_FEE), |fee| Some(fee + MIN_FEE.max(fee / 8)));
    fees.flat_map(move |fee| (0..64).map(move |it| fixture.sign_transfer(account_index, it, fee)))
}

fn list_replacements(fixture: &Fixture, count: usize) -> Vec<SignedOperation> {
    let accounts = (0..8).flat_map(|index| iter_replacements(fixture, index).take(32 * 64));
    accounts.take(count).collect()
}

#[test]
fn submissions_beyond_the_rate_are_refused_until_the_next_slot_except_for_exits() {
    let mut fixture = Fixture::new(8);
    let burst_count = BURST_SLOTS * SUBMITTED_UNITS_PER_SLOT;
    let operations = list_replacements(&fixture, burst_count + SUBMITTED_UNITS_PER_SLOT + 1);
    let mut operations = operations.iter().peekable();
    for (slot, expected_count) in [(1, burst_count), (2, SUBMITTED_UNITS_PER_SLOT)] {
        while operations.next_if(|operation| fixture.submit(operation).is_ok()).is_some() {}
        assert_eq!(fixture.take_published().len(), expected_count);
        assert_eq!(fixture.submit(operations.peek().unwrap()), Err(OperationRefusal::RateLimit));
        fixture.submit(&fixture.sign_exit(slot..slot + 1)).unwrap();
        fixture.add_block(slot, Vec::new());
        fixture.take_published();
    }
}

#[test]
fn operations_of_peers_are_forwarded_at_a_bounded_rate() {
    let mut fixture = Fixture::new(8);
    let burst_count = BURST_SLOTS * FORWARDED_UNITS_PER_SLOT;
    for operation in list_replacements(&fixture, burst_count + 2 * FORWARDED_UNITS_PER_SLOT) {
        fixture.operations.queue_operation(Some(PEERS[0]), operation);
        fixture.run_jobs();
    }
    assert_eq!(fixture.take_published().len(), burst_count);
    fixture.add_block(1, Vec::new());
    fixture.run_jobs();
    assert_eq!(fixture.take_published().len(), FORWARDED_UNITS_PER_SLOT);
}

#[test]
fn operations_that_cannot_be_paid_leave_room_for_further_submissions() {
    let sender_count = (MAX_SUBMITTED_OPERATIONS / MAX_OPERATIONS_PER_ACCOUNT) as u64 + 8;
    let mut fixture = Fixture::new(sender_count as usize + 1);
    for account_index in 1..=sender_count {
        let key = fixture.builder.derive_account_key(account_index);
        let balance = fixture.chain.get_head_state().get_account(&key).unwrap().balance;
        let amount = balance - Parameters::DEFAULT.min_account_balance - 2 * MIN_FEE;
        for nonce in 0..MAX_OPERATIONS_PER_ACCOUNT as u64 {
            fixture.submit(&fixture.sign_transfer(account_index, nonce, MIN_FEE)).unwrap();
        }
        fixture.submit(&fixture.sign_amount(account_index, 0, 2 * MIN_FEE, amount)).unwrap();
        fixture.propose_blocks(account_index..account_index + 1);
    }
    assert_eq!(fixture.get_nonce(sender_count), 1);
}

#[test]
fn deposits_that_wait_for_a_full_queue_keep_no_transfer_out_of_the_pool() {
    let depositor_count = (MAX_POOLED_OPERATIONS / MAX_OPERATIONS_PER_ACCOUNT) as u64;
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        parameters: Some(Parameters::DEFAULT),
        validator_count: 2048,
        account_count: depositor_count as usize + 2,
        ..GenesisOptions::default()
    });
    // Without finality, no deposit leaves the queue.
    let fill_queue = |builder: &mut ChainBuilder, remaining_count| {
        for account_index in (0..depositor_count).cycle() {
            if builder.get_state().get_deposit_capacity() <= remaining_count {
                return;
            }
            let deposits = builder.build_deposits(account_index, 64, 32);
            let operations = vec![builder.sign_operation(account_index, deposits)];
            let options =
                BlockOptions { participation: 0.0, operations, ..BlockOptions::default() };
            builder.build_block(&options).unwrap();
        }
    };
    fill_queue(&mut builder, 64);
    let recipient = builder.derive_account_key(0);
    let transfer = Action::Transfer(Transfer { recipient, amount: 1 });
    let mut pool = OperationPool::default();
    for account_index in 1..=depositor_count {
        let deposit = builder.create_operation(account_index, builder.build_deposits(0, 1, 32));
        for offset in 0..MAX_OPERATIONS_PER_ACCOUNT as u64 {
            // The transfers wait behind their sender's deposit.
            let action = if offset == 0 { &deposit.action } else { &transfer }.clone();
            let (nonce, fee) = (deposit.nonce + offset, 10 * MIN_FEE);
            let operation = Operation { nonce, fee, action, ..deposit.clone() };
            let operation = builder.sign_as_account(account_index, operation);
            pool.insert(builder.get_state(), Arc::new(operation)).unwrap();
        }
    }
    let cheap_transfer = Arc::new(builder.sign_operation(depositor_count + 1, transfer));
    let result = pool.insert(builder.get_state(), cheap_transfer.clone());
    assert_eq!(result, Err(OperationRefusal::PoolFull));

    fill_queue(&mut builder, 0);
    pool.prune(builder.get_state());
    assert_eq!(pool.count_operations(), MAX_POOLED_OPERATIONS);
    pool.insert(builder.get_state(), cheap_transfer.clone()).unwrap();
    assert_eq!(*pool.list_candidates()[0], *cheap_transfer);
}
