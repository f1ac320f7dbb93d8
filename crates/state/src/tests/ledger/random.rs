//! Seeded chains with random operations, reorganizations and upgrades.

use std::sync::Arc;

use cassowary_types::constants::{SELF_BUILD_INDEX, SLOTS_PER_PERIOD};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;
use crate::tests::naive::{compute_plain_root, recount_flag_weights};

const ACCOUNT_COUNT: u64 = 6;

/// Most results are valid. `select_operations` drops the others.
fn draw_operation(builder: &ChainBuilder, random: &mut Xoshiro256PlusPlus) -> SignedOperation {
    let counts = builder.get_state().get_registry().get_counts();
    let [sender, recipient] = [(); 2].map(|()| random.random_range(0..ACCOUNT_COUNT));
    let amount = random.random_range(0..1 << random.clone().random_range(1..38));
    let builder_index = random.random_range(0..=counts.builders as u64);
    let (role, index) = match random.random_bool(0.9) {
        true => (Role::Validator, random.random_range(0..counts.validators as u64)),
        false => (Role::Builder, builder_index),
    };
    let action = match random.random_range(0..12) {
        0..3 => create_transfer(builder, recipient, amount),
        3 => builder.build_deposits(sender, random.random_range(1..3), random.random_range(32..70)),
        4 => builder.build_builder_registration(sender, amount),
        5 => Action::TopUpBuilder(TopUp { builder_index, amount }),
        6 => create_exit(role, [index]),
        7 if random.random_bool(0.3) => {
            return builder.sign_as_subjects(create_exit(role, [index]));
        }
        _ => {
            let owner = builder.derive_account_key(recipient);
            return builder.sign_as_subjects(create_owner_change(owner, role, [index]));
        }
    };
    builder.sign_operation(sender, action)
}

fn draw_block(
    builder: &ChainBuilder,
    slot: Slot,
    random: &mut Xoshiro256PlusPlus,
) -> Option<BlockOptions> {
    let mut state = (**builder.get_state()).clone();
    process_slots(&mut state, slot, builder.get_config()).unwrap();
    if state.is_slashed(state.get_current_proposer() as usize) {
        return None;
    }
    let candidates =
        Vec::from_iter((0..random.random_range(0..3)).map(|_| draw_operation(builder, random)));
    let builder_index = random.random_range(0..6);
    let max_value = state.get_max_bid_value(builder_index);
    let suspect = random.random_range(0..builder.get_state().get_validator_count() as u32);
    let is_slashed = random.random_bool(0.01) && state.is_slashable(suspect.into());
    Some(BlockOptions {
        slot: Some(slot),
        parent_status: if random.random_bool(0.7) {
            PayloadStatus::Full
        } else {
            PayloadStatus::Empty
        },
        participation: if (22..31).contains(&(get_epoch(slot) % 64)) { 0.55 } else { 0.97 },
        late_fraction: 0.1,
        sync_participation: 0.9,
        builder_index: max_value.map_or(SELF_BUILD_INDEX, |_| builder_index),
        bid_value: max_value.map(|it| random.random_range(0..=it.min(1 << 31))),
        operations: select_operations(&state, &candidates, builder.get_config()).to_vec(),
        proposer_slashings: Vec::from_iter(
            is_slashed.then(|| builder.build_proposer_slashing(suspect)),
        ),
        ..BlockOptions::default()
    })
}

/// Returns the older and the newer weight of each validator.
fn list_recorded_weights(state: &BeaconState) -> Vec<[i16; 2]> {
    let differences = state.get_ledger().recorded_weights.differences.iter();
    let weights = state.columns.effective_balances.iter().zip(differences);
    Vec::from_iter(weights.map(|(weight, pair)| pair.map(|it| weight as i16 + it)))
}

/// A set changes only by being replaced, with the newer one or with the weights of the epoch that has ended.
fn check_recorded_weights(parent_state: &BeaconState, state: &BeaconState) {
    if parent_state.get_version() < 3 {
        return;
    }
    let [old_epoch, epoch] =
        [parent_state, state].map(|it| it.get_ledger().fields.record_epochs.newer_epoch);
    let mut expected = list_recorded_weights(parent_state);
    if epoch != old_epoch {
        assert!(state.get_finalized_checkpoint().epoch >= old_epoch);
        if epoch != parent_state.get_epoch() + 1 {
            return;
        }
        for (pair, weight) in
            expected.iter_mut().zip(parent_state.columns.effective_balances.iter())
        {
            *pair = [pair[1], weight as i16];
        }
    }
    expected.resize(state.get_validator_count(), [0; 2]);
    assert_eq!(list_recorded_weights(state), expected);
}

fn check_state(state: &BeaconState, longest: &mut Arc<Registry>) {
    let (epoch, weights) = (state.get_epoch(), &state.fields.flag_weights);
    assert_eq!(*weights.current_epoch, recount_flag_weights(state, epoch));
    assert_eq!(
        *weights.previous_epoch,
        recount_flag_weights(state, epoch.saturating_sub(1)).map(|it| it * epoch.min(1))
    );
    let validators = Vec::from_iter(state.iter_validators());
    let total_weight: Gwei = validators.iter().map(|it| it.effective_balance).sum();
    assert_eq!(state.get_active_increments() * INCREMENT, total_weight);
    let slots = get_start_slot(epoch)..get_start_slot(epoch + 1);
    let mut members =
        Vec::from_iter(slots.flat_map(|slot| state.get_committee(slot).unwrap().to_vec()));
    members.sort_unstable();
    let active_indices = (0..).zip(&validators).filter(|(_, it)| it.status.is_active());
    assert_eq!(members, Vec::from_iter(active_indices.map(|(index, _)| index)));
    assert!(validators.iter().all(|it| it.status.is_active() || it.effective_balance == 0));

    let (registry, known) = (state.get_registry(), longest.clone());
    if known.truncate(registry.get_counts()).is_none() {
        *longest = registry.clone();
    }
    for prefix in [registry, &known] {
        assert_eq!(longest.truncate(prefix.get_counts()).unwrap().get_root(), prefix.get_root());
    }
}

#[test]
fn random_chains_conserve_the_supply_and_match_naive_roots_and_weights() {
    for seed in 0..6 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        // The last two seeds reach version 3 with the second upgrade.
        let ledger_version = if seed < 4 { 3 } else { 2 };
        let options = GenesisOptions {
            seed,
            ledger_version,
            has_uneven_balances: true,
            ..create_options(150)
        };
        let changes = [("withdrawal_delay_epochs", 9), ("min_churn_increments", 100)];
        let parameters = changes.map(|(name, value)| (name.into(), value)).into();
        let upgrades = vec![
            Upgrade { parameters, ..options.derive_upgrade(256) },
            Upgrade { version: 3, ..options.derive_upgrade(512) },
        ];
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            parameters: options.parameters.filter(|_| seed % 2 == 0),
            schedule: Schedule::new(upgrades).unwrap(),
            ..options
        });
        let mut longest = builder.get_state().get_registry().clone();
        let mut ancestors = vec![builder.clone()];
        let slots = (1..200).chain(SLOTS_PER_PERIOD - 150..SLOTS_PER_PERIOD + 1400);
        for slot in slots.chain(2 * SLOTS_PER_PERIOD - 20..2 * SLOTS_PER_PERIOD + 150) {
            if random.random_bool(0.03) {
                ancestors
                    .truncate(ancestors.len().saturating_sub(random.random_range(1..4)).max(1));
                builder = ancestors[ancestors.len() - 1].clone();
            }
            let options = draw_block(&builder, slot, &mut random);
            let Some(options) = options.filter(|_| random.random_bool(0.6)) else { continue };
            let parent_state = builder.get_state().clone();
            let state = build_block(&mut builder, options).state;
            check_recorded_weights(&parent_state, &state);
            check_state(&state, &mut longest);
            if random.random_bool(0.01) {
                assert_eq!(
                    state.compute_root(),
                    compute_plain_root(&state),
                    "seed {seed}, slot {slot}"
                );
                // The chain continues on a state without any cached root or result.
                builder = builder
                    .fork_at(BeaconState::decode(&state.encode_with_keys(), None).unwrap().into());
            }
            ancestors.push(builder.clone());
        }
        let state = builder.get_state();
        assert!(
            state.get_activated_count() > 155 && state.get_registry().get_counts().builders > 5,
            "seed {seed}"
        );
        assert!(
            state.iter_validators().any(|it| it.status == ValidatorStatus::WithdrawalDone),
            "seed {seed}"
        );
        assert!(state.get_ledger().fields.counters.penalized_count > 0, "seed {seed}");
    }
}
