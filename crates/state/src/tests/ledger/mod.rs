//! Chain versions 2 and 3.

mod balances;
mod churn;
mod codec;
mod majority;
mod operations;
mod parent_signature;
mod partitions;
mod payments;
mod random;
mod seats;
mod slashing;
mod upgrade;

use cassowary_types::*;

use super::{build_verified_block, create_uneven_builder};
use crate::*;

const INCREMENT: Gwei = GWEI_PER_INCREMENT;
const WITHDRAWAL_DELAY: Epoch = 8;
const PARAMETERS: Parameters =
    Parameters { withdrawal_delay_epochs: WITHDRAWAL_DELAY, ..Parameters::DEFAULT };

fn create_options(validator_count: usize) -> GenesisOptions {
    GenesisOptions { validator_count, parameters: Some(PARAMETERS), ..GenesisOptions::default() }
}

fn create_builder(validator_count: usize) -> ChainBuilder {
    ChainBuilder::with_options(&create_options(validator_count))
}

/// Builds a block that a verifying node accepts, and checks the supply after it.
fn build_block(builder: &mut ChainBuilder, options: BlockOptions) -> BuiltBlock {
    let built = build_verified_block(builder, &options);
    let supply = built.state.compute_supply();
    assert!(supply.is_none_or(|it| it.is_conserved()), "slot {}: {supply:?}", built.header.slot);
    built
}

/// Returns the chain with `edit` applied to the state of its head.
fn edit_state(builder: &ChainBuilder, edit: impl FnOnce(&mut BeaconState)) -> ChainBuilder {
    let mut state = (**builder.get_state()).clone();
    edit(&mut state);
    builder.fork_at(state.into())
}

fn include_operations(builder: &mut ChainBuilder, operations: Vec<SignedOperation>) {
    build_block(builder, BlockOptions { operations, ..BlockOptions::default() });
}

fn send_action(builder: &mut ChainBuilder, account_index: u64, action: Action) {
    let operation = builder.sign_operation(account_index, action);
    admit_operation(builder.get_state(), &operation, builder.get_config()).unwrap();
    include_operations(builder, vec![operation]);
}

/// Builds up to the first block of the next epoch. `is_voter` selects who votes.
fn build_epoch_with(builder: &mut ChainBuilder, is_voter: impl Fn(ValidatorIndex) -> bool) {
    let epoch = builder.get_state().get_epoch();
    while builder.get_state().get_epoch() == epoch {
        let vote =
            builder.build_attestation(builder.get_state().get_slot(), true, &is_voter).unwrap();
        let attestations = Vec::from_iter((!vote.aggregation_bits.is_zero()).then_some(vote));
        build_block(
            builder,
            BlockOptions { participation: 0.0, attestations, ..Default::default() },
        );
    }
}

/// Builds `epoch_count` epochs in which everyone votes.
fn build_epochs(builder: &mut ChainBuilder, epoch_count: u64) {
    let end_epoch = builder.get_state().get_epoch() + epoch_count;
    while builder.get_state().get_epoch() < end_epoch {
        build_block(builder, BlockOptions::default());
    }
}

/// Builds epochs until `is_reached`, at most `max_epoch_count`.
#[track_caller]
fn build_until(
    builder: &mut ChainBuilder,
    max_epoch_count: u64,
    is_reached: impl Fn(&BeaconState) -> bool,
) {
    for _ in 0..max_epoch_count {
        if is_reached(builder.get_state()) {
            return;
        }
        build_epochs(builder, 1);
    }
    assert!(is_reached(builder.get_state()), "not reached in {max_epoch_count} epochs");
}

fn get_balance(builder: &ChainBuilder, account_index: u64) -> Gwei {
    builder.get_state().get_account(&builder.derive_account_key(account_index)).unwrap().balance
}

fn get_validator(builder: &ChainBuilder, index: u64) -> Validator {
    builder.get_state().get_validator(index).unwrap()
}

fn get_finality_delay(state: &BeaconState) -> Epoch {
    state.get_epoch() - state.get_finalized_checkpoint().epoch
}

fn create_transfer(builder: &ChainBuilder, account_index: u64, amount: Gwei) -> Action {
    Action::Transfer(Transfer { recipient: builder.derive_account_key(account_index), amount })
}

fn create_exit(role: Role, indices: impl IntoIterator<Item = u64>) -> Action {
    Action::Exit(Subjects::new(role, indices).unwrap())
}

fn create_owner_change(
    owner: PublicKey,
    role: Role,
    indices: impl IntoIterator<Item = u64>,
) -> Action {
    Action::SetOwner(OwnerChange { owner, subjects: Subjects::new(role, indices).unwrap() })
}
