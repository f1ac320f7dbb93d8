//! Chain version 2: the supply is conserved, and each operation that a node has taken is included once.

use std::collections::{HashMap, HashSet};

use cassowary_state::{BeaconState, Supply, ValidatorStatus};
use cassowary_types::{Gwei, Slot};
use serde::{Deserialize, Serialize};

use super::record::{BlockSummary, Observation, Tag};
use super::{Analysis, Promise, Report};
use crate::devnet::ledger::list_loads;

/// The slots that an operation may wait besides one for each earlier operation that still waits.
const INCLUSION_SLOTS: f64 = 32.0;

/// One finalized state.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LedgerSample {
    pub slot: Slot,
    /// The node's answer for the state.
    pub reported: Supply,
    /// This module's sums, in the order of `TERM_NAMES`.
    pub sums: [Gwei; 5],
    pub activated_count: u64,
    pub exited_count: u64,
    pub withdrawn_count: u64,
}

const TERM_NAMES: [&str; 5] = ["accounts", "validators", "builders", "deposits", "escrow"];

/// Adds up the rows of `state`, without the node's code for the supply.
pub fn sum_balances(state: &BeaconState, reported: Supply) -> LedgerSample {
    let mut sample = LedgerSample { slot: state.get_slot(), reported, ..LedgerSample::default() };
    let [accounts, validators, builders, deposits, escrow] = &mut sample.sums;
    *accounts = state.iter_accounts().map(|(_, account)| account.balance).sum();
    *deposits = state.iter_pending_deposits().map(|deposit| deposit.amount).sum();
    *escrow = state.get_pending_fees().iter().sum();
    for builder in state.iter_builders() {
        *builders += builder.balance;
        *escrow += builder.escrow;
    }
    for validator in state.iter_validators() {
        *validators += validator.balance;
        sample.activated_count += u64::from(validator.status != ValidatorStatus::PendingQueued);
        sample.exited_count += u64::from(validator.status >= ValidatorStatus::ExitedUnslashed);
        sample.withdrawn_count += u64::from(validator.status == ValidatorStatus::WithdrawalDone);
    }
    sample
}

fn check_supply(analysis: &Analysis, report: &mut Report) {
    let samples = analysis.run.records.iter().filter_map(|record| match &record.observation {
        Observation::Ledger(sample) => Some(&**sample),
        _ => None,
    });
    let mut samples = Vec::from_iter(samples);
    samples.sort_by_key(|sample| sample.slot);
    let (Some(first), Some(last)) = (samples.first(), samples.last()) else { return };
    let mut previous = first.reported;
    for &&LedgerSample { slot, reported, sums, .. } in &samples {
        report.count("supplies_checked");
        let Supply { accounts, validators, builders, deposits, escrow, .. } = reported;
        let terms = [accounts, validators, builders, deposits, escrow];
        for ((name, term), sum) in TERM_NAMES.into_iter().zip(terms).zip(sums) {
            report.require(term == sum, Promise::Supply, || {
                format!("slot {slot}: {name} is reported as {term}, but the state's rows add up to {sum}")
            });
        }
        let held: i128 = sums.into_iter().map(i128::from).sum();
        let [genesis, allocations, rewards, penalties] =
            [reported.genesis, reported.allocations, reported.rewards, reported.penalties]
                .map(i128::from);
        let issued = genesis + allocations + rewards - penalties;
        report.require(held == issued, Promise::Supply, || {
            format!("slot {slot}: the state holds {held} Gwei, but {issued} were issued")
        });
        // Only a scenario's first upgrade allocates funds.
        let is_monotonic = (reported.genesis, reported.allocations)
            == (previous.genesis, previous.allocations)
            && reported.rewards >= previous.rewards
            && reported.penalties >= previous.penalties;
        report.require(is_monotonic, Promise::Supply, || {
            format!("slot {slot}: the issuance changed from {previous:?} to {reported:?}")
        });
        previous = reported;
    }
    report
        .add_count("validators_joined", last.activated_count.saturating_sub(first.activated_count));
    report.add_count("validators_left", last.exited_count.saturating_sub(first.exited_count));
    report.add_count(
        "validators_withdrawn",
        last.withdrawn_count.saturating_sub(first.withdrawn_count),
    );
}

fn check_operations(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, tree, .. } = analysis;
    let planned_count: usize =
        list_loads(run.plan).iter().map(|load| load.count_operations()).sum();
    if planned_count == 0 {
        return;
    }
    let submissions =
        Vec::from_iter(run.records.iter().filter_map(|record| match record.observation {
            Observation::OperationSubmitted(tag) => Some((tag, run.get_run_slot(record.time_us))),
            _ => None,
        }));
    report.add_count("operations_submitted", submissions.len() as u64);
    analysis.require_if_undisturbed(
        report,
        submissions.len() >= planned_count,
        Promise::Coverage,
        || format!("the nodes took {} of {planned_count} operations", submissions.len()),
    );

    let chain: Vec<&BlockSummary> = analysis.list_canonical_blocks();
    let canonical_roots = HashSet::<_>::from_iter(chain.iter().map(|block| block.root));
    let mut inclusion_slots: HashMap<Tag, Slot> = HashMap::new();
    for (tag, slot) in
        chain.iter().flat_map(|it| it.operation_tags.iter().map(|tag| (*tag, it.slot)))
    {
        let other_slot = inclusion_slots.insert(tag, slot);
        report.require(other_slot.is_none(), Promise::Supply, || {
            format!("the blocks of slots {slot} and {other_slot:?} include the same operation")
        });
    }
    let orphans = tree.blocks.values().filter(|block| !canonical_roots.contains(&block.root));
    let orphaned_tags = HashSet::<_>::from_iter(orphans.flat_map(|block| &block.operation_tags));
    let (mut delays, mut waiting_count) = (Vec::new(), 0.0);
    for (tag, run_slot) in submissions {
        if let Some(slot) = inclusion_slots.get(&tag) {
            report.count("operations_included");
            report.add_count("operations_reorganized", orphaned_tags.contains(&tag).into());
            delays.push((slot - run.plan.scenario.history_slots) as f64 - run_slot);
            continue;
        }
        waiting_count += 1.0;
        let is_due = run_slot + INCLUSION_SLOTS + waiting_count < analysis.slot_count as f64;
        analysis.require_if_undisturbed(report, !is_due, Promise::Progress, || {
            format!("no block of the final chain includes an operation of run slot {run_slot:.1}")
        });
    }
    report.add_figure("operation_to_block_slots", delays);
}

pub(super) fn check_ledger(analysis: &Analysis, report: &mut Report) {
    check_supply(analysis, report);
    check_operations(analysis, report);
}
