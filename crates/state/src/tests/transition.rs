//! Finality, committees, payload branches, slashing and the inactivity leak.

use cassowary_types::constants::{FINALIZED_CHECKPOINT_FIELD, SLOTS_PER_PERIOD};
use cassowary_types::*;

use super::*;
use crate::{BeaconState, MAX_CACHED_SHUFFLING_COUNT, find_new_participants, process_slots};

fn advance_state(builder: &ChainBuilder, slot: Slot) -> BeaconState {
    let mut state = (**builder.get_state()).clone();
    process_slots(&mut state, slot, builder.get_config()).unwrap();
    state
}

fn collect_members(state: &BeaconState, epoch: Epoch) -> Vec<Vec<ValidatorIndex>> {
    let slots = get_start_slot(epoch)..get_start_slot(epoch + 1);
    slots.map(|slot| state.get_committee(slot).unwrap().to_vec()).collect()
}

#[test]
fn chain_finalizes_at_any_validator_count() {
    for validator_count in [1, 4, 33, 5000] {
        let mut builder = create_uneven_builder(validator_count);
        let options = BlockOptions { late_fraction: 0.05, builder_index: 3, ..Default::default() };
        build_until(&mut builder, 200, &options);
        let state = builder.get_state();
        let expected = Checkpoint { epoch: 4, root: state.get_block_root(128).unwrap() };
        assert_eq!(state.get_finalized_checkpoint(), expected, "{validator_count} validators");
        let genesis_balance = builder.get_anchor().state.get_validator(0).unwrap().balance;
        assert!(state.get_validator(0).unwrap().balance > genesis_balance);
    }
}

#[test]
fn bls_chain_verifies() {
    let signature_scheme = SignatureScheme::Bls;
    let options = GenesisOptions { validator_count: 32, signature_scheme, ..Default::default() };
    let mut builder = ChainBuilder::with_options(&options);
    build_until(&mut builder, 2, &BlockOptions::default());
    build_until(&mut builder, 3, &BlockOptions { sync_participation: 0.0, ..Default::default() });
    assert_eq!(builder.get_state().get_best_sync_data().signature_slot, 1);
}

#[test]
fn minority_participation_justifies_nothing() {
    let mut builder = ChainBuilder::new(1, 1024);
    build_until(&mut builder, 200, &BlockOptions { participation: 0.55, ..Default::default() });
    let genesis = builder.get_config().get_genesis_checkpoint();
    assert_eq!(builder.get_state().get_justified_checkpoint(), genesis);
    assert_eq!(builder.get_state().get_unrealized_justified_checkpoint(), genesis);
    assert_eq!(builder.get_anchor().state.get_finalized_checkpoint(), genesis);
}

#[test]
fn checkpoint_of_the_genesis_block_is_hashed_with_a_zero_root() {
    let mut builder = ChainBuilder::new(1, 64);
    build_block_at(&mut builder, 65);
    while builder.get_state().get_finalized_checkpoint().epoch == 0 {
        build_verified_block(&mut builder, &BlockOptions::default());
    }
    let finalized = builder.get_state().get_finalized_checkpoint();
    assert_eq!(finalized, Checkpoint { epoch: 2, root: builder.get_config().genesis_block_root });
    assert_eq!(
        builder.get_state().get_field_roots()[FINALIZED_CHECKPOINT_FIELD],
        Checkpoint { epoch: 2, root: Root::ZERO }.tree_hash_root()
    );
}

#[test]
fn committees_partition_the_validators_and_survive_cache_eviction() {
    for validator_count in [4, 32, 1001] {
        let builder = ChainBuilder::new(1, validator_count);
        let committees = collect_members(builder.get_state(), 1);
        assert!(committees.iter().all(|members| members.is_sorted()));
        assert!(committees.iter().all(|members| members.len().abs_diff(validator_count / 32) <= 1));
        let mut members = committees.concat();
        members.sort_unstable();
        assert_eq!(members, (0..validator_count as u32).collect::<Vec<_>>());

        for epoch in 2..=2 + MAX_CACHED_SHUFFLING_COUNT as u64 {
            assert_ne!(collect_members(&advance_state(&builder, epoch * 32), epoch), committees);
        }
        assert_eq!(collect_members(builder.get_state(), 1), committees);
    }
}

#[test]
fn duties_of_an_epoch_depend_only_on_the_chain_before_the_previous_epoch() {
    let mut builder = ChainBuilder::new(1, 256);
    build_until(&mut builder, 62, &BlockOptions::default());
    let early_fork = builder.clone();
    build_block_at(&mut builder, 63);
    let late_fork = builder.clone();
    let attester_slashings = vec![builder.build_attester_slashing(&[1, 2, 3])];
    build_verified_block(&mut builder, &BlockOptions { attester_slashings, ..Default::default() });
    let get_duties = |builder: &ChainBuilder, slot| {
        let state = advance_state(builder, slot);
        let proposers: Vec<_> = (96..128).map(|slot| state.get_proposer_index(slot)).collect();
        (state.get_shuffling(3).unwrap().get_id(), collect_members(&state, 3), proposers)
    };
    assert_eq!(get_duties(&builder, 70), get_duties(&late_fork, 100));
    assert_ne!(get_duties(&builder, 70).0, get_duties(&early_fork, 70).0);
}

#[test]
fn ptc_votes_are_included_across_skipped_periods() {
    let mut builder = ChainBuilder::new(1, 256);
    let parent = build_block_at(&mut builder, 5);
    assert_eq!(advance_state(&builder, 300).get_ptc(), parent.state.get_ptc());
    let child = build_block_at(&mut builder, 2 * SLOTS_PER_PERIOD + 7);
    assert_eq!(child.block.message.body.payload_attestations[0].data.slot, 5);
    assert_ne!(child.state.get_ptc(), parent.state.get_ptc());
}

#[test]
fn bid_extends_either_branch_of_its_parent() {
    let mut builder = ChainBuilder::new(1, 64);
    let blocks = builder.build_blocks(2).unwrap();
    assert_eq!(blocks[0].parent_status, PayloadStatus::Empty);
    assert_eq!(blocks[1].parent_status, PayloadStatus::Full);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    let child = build_verified_block(&mut builder, &options);
    let expected = blocks[0].block.message.get_bid().payload_hash;
    assert_eq!(child.block.message.get_bid().parent_payload_hash, expected);
}

#[test]
fn slashed_validators_lose_weight_and_exit_at_the_churn_limit() {
    let mut builder = ChainBuilder::create_version_1(1, 256);
    let options = BlockOptions {
        proposer_slashings: vec![builder.build_proposer_slashing(9)],
        attester_slashings: vec![builder.build_attester_slashing(&[9, 10, 11, 12, 13])],
        ..BlockOptions::default()
    };
    let state = build_verified_block(&mut builder, &options).state;
    let validators: Vec<_> = (9..14).map(|index| state.get_validator(index).unwrap()).collect();
    assert!(validators.iter().all(|row| row.is_slashed && row.balance == 31_000_000_000));
    let exit_epochs: Vec<_> = validators.iter().map(|row| row.exit_epoch.unwrap()).collect();
    assert_eq!(exit_epochs, [5, 5, 5, 5, 6]);
    assert_eq!(state.compute_vote_weights()[8..10], [32_000_000_000, 0]);

    build_until(&mut builder, 5 * 32, &BlockOptions::default());
    let state = builder.get_state();
    for (epoch, active_count) in [(4, 256), (5, 252), (6, 251)] {
        let members = collect_members(state, epoch).concat();
        assert_eq!((members.len(), members.contains(&9)), (active_count, epoch == 4));
    }
    assert_eq!(state.get_validator(9).unwrap().effective_balance, 0);
    assert_eq!(state.get_finalized_checkpoint().epoch, 3);
}

#[test]
fn outage_of_any_length_ejects_nobody_and_finality_resumes() {
    for outage_epoch_count in [LAST_UNDEPLETED_EPOCH, LAST_UNDEPLETED_EPOCH + 1, 6000, 30_000] {
        let mut builder = ChainBuilder::create_version_1(1, 64);
        build_until(&mut builder, 100, &BlockOptions::default());
        build_block_at(&mut builder, outage_epoch_count * 32);
        build_until(&mut builder, (outage_epoch_count + 8) * 32, &BlockOptions::default());
        let state = builder.get_state();
        assert_eq!(state.get_finalized_checkpoint().epoch, outage_epoch_count + 6);
        let weight = if outage_epoch_count == LAST_UNDEPLETED_EPOCH { 17 } else { 16 };
        assert_eq!((state.columns.exit_indices.len(), state.get_total_weight()), (0, 64 * weight));
    }
}

/// The last epoch in which a halted network of 64 validators has one above the ejection balance.
const LAST_UNDEPLETED_EPOCH: u64 = 4189;

/// The richer half of the validators reaches the ejection balance two epochs after the other.
#[test]
fn states_equal_those_of_release_0_3_0_until_depletion_cancels_the_pending_ejections() {
    let builder = ChainBuilder::create_version_1(1, 64);
    let mut state = advance_state(&builder, 1);
    (0..32).for_each(|index| state.columns.balances.set(index, 32_020_000_000));
    let mut previous_state = state.clone();
    while state.get_total_weight() > 64 * 16 {
        previous_state = state.clone();
        let slot = (state.get_epoch() + 1) * 32;
        crate::process_slots(&mut state, slot, builder.get_config()).unwrap();
    }
    assert_eq!(
        previous_state.compute_root().to_string(),
        "0x7e6c2b64947626f4f12e18e9574ee31a0424d8e40a1f81730b9c4b8a1bf39a33"
    );
    assert_eq!(previous_state.columns.exit_indices.len(), 32);
    assert!((0..64).all(|index| state.get_validator(index).unwrap().exit_epoch.is_none()));
    let empty_queue = &builder.get_state().columns.exit_indices;
    assert_eq!(state.columns.exit_indices.tree.get_root(), empty_queue.tree.get_root());
}

#[test]
fn leak_ejects_while_a_validator_remains_and_never_cancels_a_slashed_exit() {
    let builder = ChainBuilder::create_version_1(1, 8);
    let mut state = advance_state(&builder, 1);
    state.columns.balances.set(7, 40_000_000_000);
    let advance = |state: &mut BeaconState, epoch: u64| {
        crate::process_slots(state, epoch * 32, builder.get_config()).unwrap();
    };
    advance(&mut state, 20_000);
    assert!(state.iter_exited_indices().eq(0..7));
    assert_eq!(state.get_validator(7).unwrap().exit_epoch, None);

    let mut builder = builder.clone();
    build_block_at(&mut builder, 6000 * 32);
    let attester_slashings = vec![builder.build_attester_slashing(&[3])];
    builder.build_block(&BlockOptions { attester_slashings, ..Default::default() }).unwrap();
    assert!(advance_state(&builder, 6010 * 32).iter_exited_indices().eq([3]));
}

#[test]
fn vote_for_an_unknown_block_is_included_and_earns_only_the_source_flag() {
    let mut builder = ChainBuilder::new(1, 4096);
    build_block_at(&mut builder, 1);
    let mut fork = builder.clone();
    build_block_at(&mut fork, 32);
    let vote = fork.build_attestation(32, false, |_| true).unwrap();
    let mut state = advance_state(&builder, 33);
    let signers = PositionSet::from_positions(vote.iter_positions());
    assert_eq!(find_new_participants(&state, &vote.data, &signers).count_members(), 128);
    let outsiders = PositionSet::from_positions([0, 128]);
    assert!(find_new_participants(&state, &vote.data, &outsiders).is_empty());

    let options = BlockOptions { slot: Some(33), participation: 0.0, ..Default::default() };
    let mut block = builder.build_block(&options).unwrap().block.message.clone();
    block.body.attestations.push(vote.clone()).unwrap();
    block.body.attestations.push(vote.clone()).unwrap();
    crate::complete_block(&mut state, &mut block, builder.get_config()).unwrap();
    assert_eq!(*state.fields.flag_weights.current_epoch, [128 * 32, 0, 0]);
    assert!(find_new_participants(&state, &vote.data, &signers).is_empty());
}

#[test]
fn first_position_offsets_the_aggregation_bits() {
    let mut builder = ChainBuilder::new(1, 8192);
    build_block_at(&mut builder, 1);
    let members = builder.get_state().get_committee(1).unwrap();
    let is_signer = |index| members[61..200].contains(&index);
    let full_vote = builder.build_attestation(1, false, is_signer).unwrap();
    let mut aggregation_bits = BitList::with_capacity(139).unwrap();
    (0..139).for_each(|index| aggregation_bits.set(index, true).unwrap());
    let offset_vote = Attestation { first_position: 61, aggregation_bits, ..full_vote.clone() };

    let pre_state = advance_state(&builder, 2);
    let options = BlockOptions { participation: 0.0, ..Default::default() };
    let empty_block = builder.build_block(&options).unwrap().block;
    let [expected, actual] = [full_vote, offset_vote].map(|vote| {
        crate::check_attestation(&pre_state, &vote, builder.get_config(), true).unwrap();
        let (mut state, mut block) = (pre_state.clone(), empty_block.message.clone());
        block.body.attestations.push(vote).unwrap();
        crate::complete_block(&mut state, &mut block, builder.get_config()).unwrap();
        // The committee of slot 0, included by the parent, has 256 members.
        assert_eq!(*state.fields.flag_weights.current_epoch, [(256 + 139) * 32; 3]);
        state.columns.current_participation.0.iter().collect::<Vec<_>>()
    });
    assert_eq!(actual, expected);
}

#[test]
fn sync_rewards_are_paid_at_the_end_of_the_epoch() {
    let get_total_balance = |sync_participation, slot| {
        // Without an owner, no reward is withdrawn.
        let genesis = GenesisOptions { account_count: 0, ..Default::default() };
        let mut builder = ChainBuilder::with_options(&genesis);
        let options = BlockOptions { participation: 0.0, sync_participation, ..Default::default() };
        build_until(&mut builder, slot, &options);
        builder.get_state().columns.balances.iter().sum::<u64>()
    };
    let genesis_total = 64 * 32_000_000_000;
    assert_eq!(get_total_balance(1.0, 31), genesis_total);
    let penalty = genesis_total - get_total_balance(0.0, 32);
    let reward = get_total_balance(1.0, 32) - genesis_total;
    // Proposers earn a seventh on top, rounded down in each of the 31 blocks.
    assert_eq!(reward, penalty + penalty / 31 / 7 * 31);
}

#[test]
fn child_state_shares_all_but_a_few_chunks() {
    // The ledger adds a stake of two bytes for each validator.
    for (chain_version, expected_bytes) in
        [(1, 150_000..250_000), (LATEST_CHAIN_VERSION, 300_000..400_000)]
    {
        let mut builder = create_uneven_builder_at_version(50_000, chain_version);
        let blocks = builder.build_blocks(3).unwrap();
        let state = &blocks[2].state;
        let byte_counts =
            [None, Some(&*blocks[1].state)].map(|it| state.estimate_unshared_bytes(it));
        assert!(
            expected_bytes.contains(&byte_counts[0]) && byte_counts[1] < 20_000,
            "{byte_counts:?}"
        );
    }
}
