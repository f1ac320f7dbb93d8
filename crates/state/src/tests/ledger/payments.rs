//! Paid bids. Account 0 owns every proposer, and the tests follow the builder's balance.

use super::*;

const VALUE: Gwei = 1_000_000;

fn get_builder(builder: &ChainBuilder) -> Builder {
    builder.get_state().get_builder(0).unwrap()
}

/// Returns a chain whose head has a bid of `VALUE`, and the builder's balance before it. Committees have
/// 10 members.
fn build_paid_block() -> (ChainBuilder, Gwei) {
    let mut builder = create_builder(320);
    builder.build_blocks(3).unwrap();
    let balance = get_builder(&builder).balance;
    build_block(
        &mut builder,
        BlockOptions { builder_index: 0, bid_value: Some(VALUE), ..Default::default() },
    );
    assert_eq!(
        (get_builder(&builder).balance, get_builder(&builder).escrow),
        (balance - VALUE, VALUE)
    );
    (builder, balance)
}

/// Returns what the builder has paid once the escrow is empty.
fn settle_payment(mut builder: ChainBuilder, old_balance: Gwei) -> Gwei {
    build_epochs(&mut builder, 2);
    assert_eq!(builder.get_state().get_pending_payments(), []);
    old_balance - get_builder(&builder).balance
}

fn build_votes(builder: &ChainBuilder, voter_count: usize) -> Attestation {
    let slot = builder.get_state().get_slot();
    let committee = builder.get_state().get_committee(slot).unwrap();
    builder
        .build_attestation(slot, false, |index| committee[..voter_count].contains(&index))
        .unwrap()
}

fn create_child(parent_status: PayloadStatus, attestations: Vec<Attestation>) -> BlockOptions {
    BlockOptions { parent_status, attestations, participation: 0.0, ..BlockOptions::default() }
}

#[test]
fn bid_is_paid_for_a_child_on_its_payload_or_for_a_quorum() {
    use PayloadStatus::{Empty, Full};
    for (parent_status, voter_count, expected) in
        [(Full, 1, VALUE), (Empty, 6, VALUE), (Empty, 5, 0)]
    {
        let (mut builder, balance) = build_paid_block();
        let votes = build_votes(&builder, voter_count);
        build_block(&mut builder, create_child(parent_status, vec![votes]));
        assert_eq!(settle_payment(builder, balance), expected, "{parent_status:?} {voter_count}");
    }
}

#[test]
fn owner_receives_the_bid_and_the_fees() {
    let mut builder = create_builder(64);
    let mut unpaid_branch = builder.clone();
    let top_up =
        builder.sign_operation(1, Action::TopUpBuilder(TopUp { builder_index: 0, amount: 7 }));
    let (operations, bid_value) = (vec![top_up], Some(VALUE));
    build_block(
        &mut builder,
        BlockOptions { builder_index: 0, bid_value, operations, ..Default::default() },
    );
    build_epochs(&mut builder, 1);
    build_epochs(&mut unpaid_branch, 1);
    assert_eq!(
        get_balance(&builder, 0) - get_balance(&unpaid_branch, 0),
        VALUE + PARAMETERS.min_operation_fee
    );
    assert_eq!(get_builder(&unpaid_branch).balance - get_builder(&builder).balance, VALUE - 7);
}

#[test]
fn validator_counts_once_toward_the_quorum_and_only_for_the_block() {
    let (mut builder, balance) = build_paid_block();
    let committee = builder.get_state().get_committee(4).unwrap();
    let edit_votes = |voter_count, edit: fn(&mut AttestationData)| {
        let mut votes = build_votes(&builder, voter_count);
        edit(&mut votes.data);
        let signers = committee[..voter_count].iter().copied();
        votes.signature =
            builder.sign(signers, Domain::for_vote(&votes.data), votes.data.tree_hash_root());
        votes
    };
    let attestations = vec![
        edit_votes(5, |data| data.target.root = Root::repeat_byte(1)),
        build_votes(&builder, 5),
        build_votes(&builder, 5),
        edit_votes(10, |data| data.beacon_block_root = Root::repeat_byte(1)),
    ];
    build_block(&mut builder, create_child(PayloadStatus::Empty, attestations));
    assert_eq!(builder.get_state().get_pending_payments()[0].vote_weight, 5 * 32);
    assert_eq!(settle_payment(builder, balance), 0);
}

#[test]
fn proposer_that_is_slashed_first_in_either_way_is_not_paid() {
    for parent_status in [PayloadStatus::Full, PayloadStatus::Empty] {
        for is_double_vote in [false, true] {
            let (mut builder, balance) = build_paid_block();
            let proposer = builder.get_state().get_current_proposer();
            let mut child = create_child(parent_status, vec![build_votes(&builder, 10)]);
            match is_double_vote {
                true => child.attester_slashings.push(builder.build_attester_slashing(&[proposer])),
                false => child.proposer_slashings.push(builder.build_proposer_slashing(proposer)),
            }
            build_block(&mut builder, child);
            assert_eq!(settle_payment(builder, balance), 0);
        }
    }
}

#[test]
fn bid_waits_in_escrow_for_a_child_that_comes_epochs_later() {
    for (parent_status, expected) in [(PayloadStatus::Full, VALUE), (PayloadStatus::Empty, 0)] {
        let (mut builder, balance) = build_paid_block();
        build_block(
            &mut builder,
            BlockOptions { slot: Some(200), parent_status, ..Default::default() },
        );
        assert_eq!(settle_payment(builder, balance), expected);
    }
}

#[test]
fn builder_cannot_spend_its_balance_twice_or_after_its_exit() {
    let (mut builder, balance) = build_paid_block();
    let try_bid = |builder: &ChainBuilder, builder_index, value| {
        let options = BlockOptions { builder_index, bid_value: Some(value), ..Default::default() };
        builder.clone().build_block(&options).map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(try_bid(&builder, 0, balance - VALUE), Ok(()));
    assert!(
        try_bid(&builder, 0, balance - VALUE + 1).unwrap_err().contains("the builder's balance is")
    );
    assert!(try_bid(&builder, constants::SELF_BUILD_INDEX, 1).unwrap_err().contains("field value"));
    send_action(&mut builder, 0, create_exit(Role::Builder, [0]));
    assert!(try_bid(&builder, 0, 0).unwrap_err().contains("builder 0 has exited"));
}

#[test]
fn registered_builder_bids_exits_and_gets_back_its_balance_with_a_late_refund() {
    let mut builder = create_builder(64);
    let initial_balance = get_balance(&builder, 1);
    let registration = builder.build_builder_registration(1, 5 * VALUE);
    send_action(&mut builder, 1, registration);
    build_until(&mut builder, 6, |state| state.get_builder(4).is_some());
    let operations = vec![builder.sign_operation(1, create_exit(Role::Builder, [4]))];
    build_block(
        &mut builder,
        BlockOptions { builder_index: 4, bid_value: Some(VALUE), operations, ..Default::default() },
    );
    build_block(&mut builder, create_child(PayloadStatus::Empty, Vec::new()));
    build_epochs(&mut builder, WITHDRAWAL_DELAY + 2);
    assert_eq!(builder.get_state().get_builder(4).unwrap().balance, 5 * VALUE);
    build_epochs(&mut builder, 1);
    let fees = PARAMETERS.builder_registration_fee + 2 * PARAMETERS.min_operation_fee;
    assert_eq!(get_balance(&builder, 1), initial_balance - fees);
}
