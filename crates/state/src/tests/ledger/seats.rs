//! What the seats of the sync committee cost.

use super::*;

/// Builds an epoch whose blocks have no sync signature. Returns what that costs validator 0 according to their reports.
fn build_unsigned_epoch(builder: &mut ChainBuilder, participation: f64) -> i64 {
    let options = BlockOptions { participation, sync_participation: 0.0, ..Default::default() };
    let compute_penalty = |_| {
        let parent_state = builder.get_state().clone();
        let BuiltBlock { block, state, .. } = build_block(builder, options.clone());
        let rewards =
            BlockRewards::compute(&parent_state, &block.message, &state, builder.get_config());
        -rewards.unwrap().sum_sync_rewards()[&0]
    };
    (0..32).map(compute_penalty).sum()
}

/// Returns whether validator 0 loses money in two epochs without sync signatures, and checks the reports.
fn is_penalized(builder: &mut ChainBuilder, participation: f64) -> bool {
    let balance = get_validator(builder, 0).balance;
    let penalty: i64 = (0..2).map(|_| build_unsigned_epoch(builder, participation)).sum();
    let has_lost = get_validator(builder, 0).balance < balance;
    assert_eq!(has_lost, penalty > 0);
    has_lost
}

fn create_small_builder(ledger_version: u64) -> ChainBuilder {
    let parameters = Some(Parameters::DEFAULT);
    ChainBuilder::with_options(&GenesisOptions { ledger_version, parameters, ..create_options(16) })
}

#[test]
fn exited_validator_pays_nothing_for_its_seats_and_is_retired_only_without_them() {
    for (ledger_version, expects_penalty) in [(2, true), (3, false)] {
        let mut builder = create_small_builder(ledger_version);
        send_action(&mut builder, 0, create_exit(Role::Validator, [0]));
        build_until(&mut builder, 8, |state| state.has_exited(0));
        assert_eq!(is_penalized(&mut builder, 1.0), expects_penalty);
        for (slot, is_retired) in [(8192, false), (2 * 8192, true)] {
            assert!(!builder.get_state().is_retired(0));
            let state =
                build_block(&mut builder, BlockOptions { slot: Some(slot), ..Default::default() })
                    .state;
            assert_eq!(state.is_retired(0), is_retired);
        }
    }
}

#[test]
fn outage_of_the_majority_costs_its_seats_nothing_while_a_minority_proposes() {
    for (ledger_version, expects_penalty) in [(2, true), (3, false)] {
        let mut builder = create_small_builder(ledger_version);
        build_epochs(&mut builder, 4);
        assert!(build_unsigned_epoch(&mut builder, 1.0) > 0);
        // Validator 0 earns nothing as a proposer, since no block includes a signature.
        (0..8).for_each(|_| _ = build_unsigned_epoch(&mut builder, 0.0));
        assert_eq!(is_penalized(&mut builder, 0.0), expects_penalty);
    }
}
