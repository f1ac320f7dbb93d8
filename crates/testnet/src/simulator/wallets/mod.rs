//! Users who send operations to random nodes once the chain is at version 2. Two of them can pick one
//! nonce on different branches, so operations conflict and are reorganized.

mod accepted;
mod checker;

use anyhow::{Result, ensure};
use cassowary_state::{ChainBuilder, GWEI_PER_INCREMENT};
use cassowary_types::p2p::Topic;
use cassowary_types::*;
use rand::RngExt;
use rand::seq::IndexedRandom;

pub use self::accepted::AcceptedOperations;
use self::checker::LedgerChecker;
use super::host::{Host, World};
use super::network::{Event, Input, Random};

/// Owns the validators, from genesis or once they name it.
const OWNER_ACCOUNT: u64 = 0;
/// Sends only deposits, one for each nonce, so a validator's key follows from its index on every branch.
pub const DEPOSIT_ACCOUNT: u64 = 1;
pub const FUNDED_ACCOUNT_COUNT: u64 = 4;
/// The others get their account from a transfer.
const ACCOUNT_COUNT: u64 = 8;
/// In 24ths of a slot.
const SUBMISSION_TICK: u32 = 14;
const SUBMISSION_PERCENT: u32 = 40;
/// Of these submissions, this share is a series of transfers with consecutive nonces, which the network
/// reorders and which needs several blocks.
const SERIES_PERCENT: u32 = 2;
const MAX_SERIES_LENGTH: u64 = 64;
/// More exits would change the shares of the stake that a scenario's faults assume.
const MAX_EXIT_REQUEST_COUNT: usize = 16;

/// Returns an operation that is usually valid on the head of `builder`, or `None` at a limit of the run.
fn draw_operation(
    builder: &ChainBuilder,
    max_validator_count: usize,
    random: &mut Random,
) -> Option<SignedOperation> {
    let state = builder.get_state();
    let sender = random.random_range(DEPOSIT_ACCOUNT + 1..ACCOUNT_COUNT);
    let amount = random.random_range(1..4 * GWEI_PER_INCREMENT);
    let first_index = random.random_range(0..state.get_activated_count() as u64 - 1);
    let subjects =
        Subjects::new(Role::Validator, first_index..=first_index + random.random_range(0..2))?;
    let may_exit = state.get_exit_request_count() < MAX_EXIT_REQUEST_COUNT;
    Some(match random.random_range(0..12) {
        0 if may_exit => builder.sign_as_subjects(Action::Exit(subjects)),
        1 if may_exit => builder.sign_operation(OWNER_ACCOUNT, Action::Exit(subjects)),
        2 => {
            let owner = builder.derive_account_key(OWNER_ACCOUNT);
            builder.sign_as_subjects(Action::SetOwner(OwnerChange { owner, subjects }))
        }
        3 => {
            let count = state.get_validator_count() + state.iter_pending_deposits().count();
            let deposit = (count < max_validator_count)
                .then(|| builder.build_deposits(DEPOSIT_ACCOUNT, 1, 32))?;
            builder.sign_operation(DEPOSIT_ACCOUNT, deposit)
        }
        4 => builder.sign_operation(sender, builder.build_builder_registration(sender, amount)),
        5 => {
            builder.sign_operation(sender, Action::TopUpBuilder(TopUp { builder_index: 0, amount }))
        }
        _ => {
            let recipient = builder.derive_account_key(random.random_range(0..ACCOUNT_COUNT));
            builder.sign_operation(sender, Action::Transfer(Transfer { recipient, amount }))
        }
    })
}

fn draw_series(builder: &ChainBuilder, random: &mut Random) -> Vec<SignedOperation> {
    let sender = random.random_range(DEPOSIT_ACCOUNT + 1..FUNDED_ACCOUNT_COUNT);
    let transfer = Transfer { recipient: builder.derive_account_key(OWNER_ACCOUNT), amount: 1 };
    let first = builder.create_operation(sender, Action::Transfer(transfer));
    let nonces = first.nonce..first.nonce + random.random_range(2..=MAX_SERIES_LENGTH);
    nonces
        .map(|nonce| builder.sign_as_account(sender, Operation { nonce, ..first.clone() }))
        .collect()
}

pub fn handle_tick(slot: Slot, tick: u32, hosts: &mut [Host], world: &mut World) -> Result<()> {
    let World { fixture, scenario, network, checker } = world;
    let rules =
        fixture.config.schedule.advance_rules(*fixture.genesis.state.get_rules(), get_epoch(slot));
    let has_users = scenario.fixture.has_upgrade() && rules.has_ledger();
    if tick != SUBMISSION_TICK || !has_users || !network.draw_percent(SUBMISSION_PERCENT) {
        return Ok(());
    }
    let honest_hosts = hosts.iter_mut().filter(|host| scenario.roles[host.index].is_honest());
    let heads = Vec::from_iter(honest_hosts.filter_map(|host| {
        Some((host.index, host.get_synced_node()?.get_chain().get_head().root))
    }));
    let Some(&(host, root)) = heads.choose(&mut network.random) else { return Ok(()) };
    let builder = checker.ledger.create_chain_builder(root)?;
    let operations = match network.draw_percent(SERIES_PERCENT) {
        true => draw_series(&builder, &mut network.random),
        false => {
            Vec::from_iter(draw_operation(&builder, fixture.validator_count, &mut network.random))
        }
    };
    for operation in operations {
        let body = operation.as_ssz_bytes().into();
        let input = Input::Submit { topic: Topic::Operation, body, is_forwarded: true };
        network.schedule_event(Default::default(), Event::Input { host, process_id: None, input });
    }
    Ok(())
}

/// Fails while an operation that a running process has accepted is overdue.
pub fn check_accepted_operations(hosts: &mut [Host]) -> Result<()> {
    hosts.iter_mut().filter_map(Host::get_node_process).try_for_each(|process| {
        process.node.iter().try_for_each(|node| process.accepted_operations.check_inclusion(node))
    })
}

/// Fails under version 2 until a block has included an operation since `recovery_slot`. Users can submit one only
/// once a node reports a head.
pub fn check_recovery(recovery_slot: Slot, world: &World) -> Result<()> {
    let World { fixture, scenario, network, checker } = world;
    let slots = recovery_slot..=fixture.config.get_slot_at(network.now);
    let mut blocks = slots.flat_map(|slot| checker.ledger.iter_blocks_at(slot));
    let state = &checker.ledger.get_block(checker.finality.get_highest().root)?.state;
    ensure!(
        !(scenario.fixture.has_upgrade() && state.get_rules().has_ledger())
            || blocks.any(|known| !known.block.message.body.operations.is_empty()),
        "no operation was included after the last fault"
    );
    Ok(())
}

/// Checks each block of the run, on every branch.
pub fn check_blocks(world: &mut World) -> Result<()> {
    let World { fixture, network, checker, .. } = world;
    let mut ledger_checker = LedgerChecker::default();
    let last_slot = fixture.config.get_slot_at(network.now);
    for known in
        (fixture.first_slot.max(1)..=last_slot).flat_map(|slot| checker.ledger.iter_blocks_at(slot))
    {
        let is_finalized = checker.finality.get_root(known.slot) == Some(known.root);
        let is_orphaned = !is_finalized && known.slot < checker.finality.get_end_slot();
        let operations = &known.block.message.body.operations;
        network
            .counters
            .add("orphaned_operations", operations.len() as u64 * u64::from(is_orphaned));
        let counters = is_finalized.then_some(&mut network.counters);
        ledger_checker.check_block(known, &checker.ledger, counters)?;
    }
    Ok(())
}
