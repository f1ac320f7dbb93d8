//! Paid bids and the fees of operations, from escrow to their recipients. See `journal/paid-bids.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::constants::{SELF_BUILD_INDEX, SLOTS_PER_EPOCH};
use cassowary_types::*;

use super::operations::{require, require_field};
use crate::ledger::{Escrow, PendingPayment};
use crate::{BeaconState, OperationError};

/// Checks that the builder of `bid` can pay it in a block on `state`, which need not be advanced to the
/// bid's slot. Under version 1 it checks only that the builder is registered.
pub fn check_bid_funds(
    state: &BeaconState,
    bid: &ExecutionPayloadBid,
    schedule: &Schedule,
) -> Result<(), OperationError> {
    let ExecutionPayloadBid { builder_index, value, slot, .. } = *bid;
    if builder_index == SELF_BUILD_INDEX {
        return require_field(value == 0 || state.ledger.is_none(), "value");
    }
    let is_registered = state.registry.get_key(Role::Builder, builder_index).is_some();
    require(is_registered, OperationError::UnknownIndex(builder_index))?;
    let balance = (state.compute_bid_funds(builder_index, slot, schedule))
        .ok_or(OperationError::ExitedBuilder(builder_index))?;
    require(value <= balance, OperationError::InsufficientBalance { value, balance })
}

impl BeaconState {
    /// Returns what the builder can certainly bid in `slot` on this state, or `None` if it is absent or has
    /// exited. Empty slots only raise a balance, but an upgrade can end free bids and allocate funds.
    pub fn compute_bid_funds(
        &self,
        builder_index: u64,
        slot: Slot,
        schedule: &Schedule,
    ) -> Option<Gwei> {
        let balance = self.get_max_bid_value(builder_index)?;
        let epochs = self.get_epoch().strict_add(1)..=get_epoch(slot);
        let mut upgrades =
            schedule.get_upgrades().iter().filter(|it| epochs.contains(&it.epoch)).peekable();
        if upgrades.peek().is_none() {
            return Some(balance);
        }
        // A pending builder can be registered first, and then takes a share.
        let active_count = self.iter_builders().filter(|it| it.exit_epoch.is_none()).count();
        let pending_count =
            self.iter_pending_deposits().filter(|it| it.role == Role::Builder).count();
        let builder_count = active_count.strict_add(pending_count) as u64;
        let shares = upgrades.map(|upgrade| upgrade.builder_funds.strict_div(builder_count));
        Some(shares.fold(if self.ledger.is_some() { balance } else { 0 }, Gwei::saturating_add))
    }

    /// Returns the position in the escrow of the bid of the block at `slot`, unless it is due.
    fn find_open_payment(&self, slot: Slot) -> Option<usize> {
        self.get_pending_payments().iter().rposition(|it| it.slot == slot && !it.is_due)
    }

    fn get_escrow_mut(&mut self) -> &mut Escrow {
        self.get_ledger_mut().fields.escrow.make_mut()
    }

    /// Moves the value of the block's checked `bid` to escrow. Does nothing in version 1.
    pub(super) fn reserve_bid_value(&mut self, bid: &ExecutionPayloadBid) {
        let ExecutionPayloadBid { slot, builder_index, value, .. } = *bid;
        let proposer_index = self.get_current_proposer().into();
        let Some(ledger) = self.ledger.as_mut().filter(|_| value > 0) else { return };
        ledger
            .columns
            .builder_balances
            .update(builder_index as usize, |balance| balance.strict_sub(value));
        let (vote_weight, is_due) = (0, false);
        let payment =
            PendingPayment { slot, proposer_index, builder_index, value, vote_weight, is_due };
        self.get_escrow_mut().payments.push(payment).expect("each epoch settles the earlier ones");
    }

    /// Makes the parent's bid due, for a block that builds on its payload.
    pub(super) fn confirm_parent_payment(&mut self) {
        let parent = self.fields.latest_block_header;
        if let Some(position) = self.find_open_payment(parent.slot)
            && !self.is_slashed(parent.proposer_index as usize)
        {
            self.get_escrow_mut().payments[position].is_due = true;
        }
    }

    /// `weight` is that of the signers of `data` who have gained the target flag by it. A validator gains
    /// that once an epoch, so it counts once, whatever else it signs.
    pub(super) fn add_payment_votes(&mut self, data: &AttestationData, weight: u64) {
        if let Some(position) = self.find_open_payment(data.slot)
            && data.beacon_block_root == self.get_block_root_entry(data.slot)
        {
            let payment = &mut self.get_escrow_mut().payments[position];
            payment.vote_weight = payment.vote_weight.strict_add(weight);
        }
    }

    pub(super) fn collect_fee(&mut self, fee: Gwei) {
        let offset = (self.fields.slot % SLOTS_PER_EPOCH) as usize;
        let fees = &mut self.get_escrow_mut().fees;
        fees[offset] = fees[offset].strict_add(fee);
    }

    /// Pays the fees of the ending epoch, and pays or refunds each bid whose outcome is certain.
    pub(super) fn settle_escrow(&mut self) {
        let Escrow { fees, payments } = std::mem::take(self.get_escrow_mut());
        let proposers = self.fields.proposer_lookahead.clone();
        for (proposer, fee) in proposers.iter().zip(&fees) {
            self.pay_proposer(*proposer as usize, *fee);
        }
        let quorum = self
            .get_total_weight()
            .strict_mul(self.get_ledger().get_parameters().payment_quorum_percent);
        for payment in payments {
            let is_slashed = self.is_slashed(payment.proposer_index as usize);
            let is_vote_closed = get_epoch(payment.slot) < self.get_epoch();
            let has_quorum = payment.vote_weight.strict_mul(SLOTS_PER_EPOCH * 100) >= quorum;
            let has_child = payment.slot < self.fields.latest_block_header.slot;
            if payment.is_due || (is_vote_closed && has_quorum && !is_slashed) {
                self.pay_proposer(payment.proposer_index as usize, payment.value);
            } else if is_slashed || (is_vote_closed && has_child) {
                self.get_ledger_mut().credit_builder(payment.builder_index as usize, payment.value);
            } else {
                self.get_escrow_mut().payments.push(payment).expect("the list only shrinks");
            }
        }
    }

    /// Pays the owner of validator `index`, or else its own balance.
    fn pay_proposer(&mut self, index: usize, amount: Gwei) {
        match self.get_ledger().find_owner(Role::Validator, index) {
            Some(owner_index) => self.get_ledger_mut().credit_account(owner_index, amount),
            None => self.columns.balances.update(index, |balance| balance.strict_add(amount)),
        }
    }
}
