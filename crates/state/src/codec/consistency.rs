//! The invariants of lengths and indices that a decoded state must have, so that no read panics.

use cassowary_types::get_period;

use crate::column::{ChunkTree, Column};
use crate::fields::Columns;
use crate::ledger::Ledger;
use crate::transition::MAX_SLOT;
use crate::{BeaconState, KeyCounts};

impl BeaconState {
    pub(super) fn is_consistent(&self) -> bool {
        let (fields, columns) = (&self.fields, &self.columns);
        let (validator_count, exit_count) =
            (self.get_validator_count(), columns.exit_indices.len());
        let index_lists: [&[u32]; 4] = [
            &fields.latest_ptc,
            &fields.current_sync_indices,
            &fields.next_sync_indices,
            &fields.proposer_lookahead,
        ];
        let lengths = columns.as_trees().map(ChunkTree::len);
        let expected_lengths = Columns::get_lengths(validator_count, exit_count);
        // The roots and the four columns of validators come first.
        lengths.iter().take(5).eq(expected_lengths.iter().take(5))
            && exit_count <= validator_count
            && (index_lists.into_iter().flatten().copied().chain(columns.exit_indices.iter()))
                .all(|index| (index as usize) < validator_count)
            && fields
                .epoch_seeds
                .iter()
                .all(|it| it.exited_count <= columns.exit_epochs.len() as u64)
            && (fields.latest_block_header.slot..=MAX_SLOT).contains(&fields.slot)
            && self.summaries.len() as u64 == get_period(fields.slot)
            && match &self.ledger {
                Some(ledger) => self.is_ledger_consistent(ledger) && self.are_epochs_consistent(),
                None => lengths == expected_lengths,
            }
    }

    fn is_ledger_consistent(&self, ledger: &Ledger) -> bool {
        let KeyCounts { validators, builders } = self.registry.get_counts();
        let (columns, counters) = (&ledger.columns, &ledger.fields.counters);
        let account_count = ledger.account_keys.len();
        let has_valid_owners = |owners: &Column<u32>, count: usize| {
            owners.len() == count && owners.iter().all(|owner| owner as usize <= account_count)
        };
        let weights = counters.checkpoint_weights;
        let records =
            [weights.previous_epoch, weights.previous_justified, weights.current_justified];
        let is_within = |value: u64, limit: usize| value <= limit as u64;
        let is_below = |value: u64, limit: usize| value < limit as u64;
        ledger.fields.rules.has_ledger()
            && ledger.get_parameters().iter().all(|(name, value)| {
                cassowary_types::Parameters::default().set(name, value).is_ok()
            })
            && columns.accounts.len() == account_count
            && columns.stakes.len() == validators
            && ledger.get_differences_tree().is_none_or(|tree| tree.len() == validators)
            && [columns.builder_balances.len(), columns.builder_exit_epochs.len()] == [builders; 2]
            && has_valid_owners(&columns.validator_owners, validators)
            && has_valid_owners(&columns.builder_owners, builders)
            && columns.activation_epochs.len() <= validators
            && self.columns.exit_epochs.len() <= self.columns.exit_indices.len()
            && columns.deposits.iter().all(|row| is_below(row.owner_index.into(), account_count))
            && columns.slashings.iter().all(|row| is_below(row.validator_index, validators))
            && ledger.fields.escrow.payments.iter().all(|payment| {
                is_below(payment.proposer_index, validators)
                    && is_below(payment.builder_index, builders)
            })
            && is_within(counters.genesis_validator_count, validators)
            && is_within(counters.genesis_builder_count, builders)
            && is_below(counters.sweep_index, validators)
            && is_within(counters.processed_deposit_count, columns.deposits.len())
            && records.iter().chain([&weights.finalized]).all(|record| {
                is_within(record.activated_count, validators)
                    && record.recovered_increments <= counters.recovered_increments
            })
    }

    /// Checks the active counts of the three known epochs, and the flags of the first two.
    fn are_epochs_consistent(&self) -> bool {
        let (epoch, columns) = (self.get_epoch(), &self.columns);
        let epochs = [epoch.saturating_sub(1), epoch, epoch.saturating_add(1)];
        let flags =
            [Some(&columns.previous_participation), Some(&columns.current_participation), None];
        epochs.into_iter().zip(self.fields.epoch_seeds.iter()).zip(flags).all(
            |((epoch, seed), flags)| {
                let active_count =
                    self.count_activations_until(epoch).checked_sub(seed.exited_count as usize);
                active_count
                    .is_some_and(|count| flags.is_none_or(|flags| flags.has_capacity(count)))
            },
        )
    }
}
