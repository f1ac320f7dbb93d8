//! Prints the median costs of chain version 2, with deposits and exits at the churn limit.
//!
//! `cargo run --release -p cassowary-state --example ledger_cost [ACTIVE_COUNT EXITED_COUNT stand-in|bls FILE]`
//!
//! The exited validators are scattered, which is the worst case. Replacing a million takes minutes, so
//! the resulting anchor is saved in `FILE`, and read from it by later runs.

mod timings;

use std::error::Error;

use cassowary_state::*;
use cassowary_types::*;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use timings::Timings;

const TRANSFER_ACCOUNT_COUNT: u64 = 30;
const DEPOSIT_ACCOUNT_COUNT: u64 = 8;

/// Returns an exit of `count` random active validators, and the deposit of `deposit_count` new ones.
fn draw_churn(
    builder: &ChainBuilder,
    count: usize,
    deposit_count: usize,
    random: &mut Xoshiro256PlusPlus,
) -> Vec<SignedOperation> {
    let state = builder.get_state();
    let mut indices = std::collections::BTreeSet::new();
    while indices.len() < count {
        let index = random.random_range(0..state.get_activated_count());
        indices.extend(
            (state.get_validator_status(index) == ValidatorStatus::ActiveOngoing)
                .then_some(index as u64),
        );
    }
    let exit = Subjects::new(Role::Validator, indices)
        .map(|it| builder.sign_as_subjects(Action::Exit(it)));
    let account = random.random_range(0..DEPOSIT_ACCOUNT_COUNT);
    let deposits =
        builder.sign_operation(account, builder.build_deposits(account, deposit_count, 32));
    exit.into_iter().chain([deposits]).collect()
}

fn draw_transfers(builder: &ChainBuilder, random: &mut Xoshiro256PlusPlus) -> Vec<SignedOperation> {
    let mut senders =
        Vec::from_iter(DEPOSIT_ACCOUNT_COUNT..DEPOSIT_ACCOUNT_COUNT + TRANSFER_ACCOUNT_COUNT);
    senders.shuffle(random);
    let create_transfer = |sender| {
        let recipient = builder.derive_account_key(random.random());
        builder.sign_operation(
            sender,
            Action::Transfer(Transfer { recipient, amount: GWEI_PER_INCREMENT }),
        )
    };
    senders.into_iter().map(create_transfer).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let get_argument = |index, default: &str| std::env::args().nth(index).unwrap_or(default.into());
    let validator_count: usize = get_argument(1, "1000000").parse()?;
    assert!(validator_count >= 16_384, "the measured blocks exit 13,000 validators");
    let exited_count: usize = get_argument(2, "1000000").parse()?;
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        validator_count,
        signature_scheme: get_argument(3, "stand-in").parse()?,
        parameters: Some(Parameters {
            min_churn_increments: 8192,
            withdrawal_delay_epochs: 8,
            ..Parameters::DEFAULT
        }),
        account_count: (DEPOSIT_ACCOUNT_COUNT + TRANSFER_ACCOUNT_COUNT) as usize,
        ..Default::default()
    });
    let anchor_path = std::env::args_os().nth(4).map(std::path::PathBuf::from);
    if let Some(path) = anchor_path.as_ref().filter(|path| path.exists()) {
        builder = builder.fork_at(Anchor::load(path)?.state);
    }
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    while builder.get_state().get_exit_request_count() < exited_count {
        let slot = builder.get_state().get_slot() + 8;
        let operations =
            [draw_churn(&builder, 64, 64, &mut random), draw_transfers(&builder, &mut random)]
                .concat();
        let options = BlockOptions { slot: Some(slot), operations, ..Default::default() };
        let built = builder.build_block(&options)?;
        if let Some(path) = &anchor_path
            && built.state.get_exit_request_count() >= exited_count
        {
            built.to_anchor().save(path)?;
        }
        if slot.is_multiple_of(8192) {
            eprintln!("{} exits", builder.get_state().get_exit_request_count());
        }
    }

    random = Xoshiro256PlusPlus::seed_from_u64(2);
    let (config, mut timings) = (builder.get_config().clone(), Timings::default());
    // A decoded state has its own caches.
    let mut state = BeaconState::decode(&builder.get_state().encode_with_keys(), None)?;
    for slot in state.get_slot() + 1..state.get_slot() + 24 * 32 {
        let full_operations = |random: &mut _| {
            [draw_churn(&builder, 1024, 64, random), draw_transfers(&builder, random)].concat()
        };
        let (name, operations) = match slot % 32 {
            8 => ("block with an epoch's churn", draw_churn(&builder, 30, 30, &mut random)),
            12 => ("block with 30 transfers", draw_transfers(&builder, &mut random)),
            16 if slot % 128 == 16 => ("full block", full_operations(&mut random)),
            20 if slot % 128 == 20 => {
                ("full block, nothing admitted", full_operations(&mut random))
            }
            _ => ("block without operations", Vec::new()),
        };
        for operation in operations.iter().filter(|_| slot % 32 != 20) {
            timings
                .measure("admit an operation", || admit_operation(&state, operation, &config))?;
        }
        let options = BlockOptions {
            participation: 0.98,
            late_fraction: 0.05,
            builder_index: 0,
            operations,
            ..Default::default()
        };
        let built = builder.build_block(&options)?;
        if slot % 32 == 0 {
            state.verify_pending_deposits(&config);
            timings.measure("epoch transition", || process_slots(&mut state, slot, &config))?;
            timings.measure("hash after epoch", || state.compute_root());
            timings.measure("shuffle", || state.get_committee(slot + 32))?;
        }
        state.prepare_committee_key(slot - 1, config.signature_scheme)?;
        timings.measure(name, || apply_block(&mut state, &built.block, &config, true))?;
    }
    timings.measure("supply", || state.compute_supply());
    let bytes = timings.measure("encode omitting keys", || {
        state.encode_omitting_keys(state.get_registry().get_counts())
    });
    timings.measure("decode and hash", || {
        BeaconState::decode(&bytes, Some(state.get_registry())).map(|it| it.compute_root())
    })?;
    timings.print_medians();
    println!(
        "{} validators, {} active, {} accounts",
        state.get_validator_count(),
        state.get_active_count(),
        state.iter_accounts().count()
    );
    println!(
        "{} bytes in memory and {} encoded, without keys",
        state.estimate_unshared_bytes(None),
        bytes.len()
    );
    println!(
        "manifest of {} bytes, {} pieces",
        state.encode_manifest().len(),
        state.get_piece_count()
    );
    Ok(())
}
