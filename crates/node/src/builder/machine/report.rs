//! Tells the operator how publishing goes, and why it does not.

use std::collections::{HashMap, VecDeque};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Epoch, ExecutionPayloadBid, Gwei, Slot, get_epoch};

use super::reveals::RevealStage;
use super::{BuilderMachine, REVEAL_WINDOW_SLOTS, SlotState};

/// Slots in succession whose bids have lost, at which the builder warns. Four equal builders reach it
/// by chance in one of a hundred runs of losses.
const MAX_LOSS_STREAK: u64 = 16;
const STATUS_INTERVAL_SLOTS: Slot = 8;

pub(super) enum Warning {
    Unregistered,
    Insolvent { balance: Gwei, planned_value: Gwei },
    MaxSpend { spent: Gwei },
    SlowDisk { save_duration: Duration },
    SlowClock { lag: Duration },
}

#[derive(Default)]
pub(super) struct Report {
    /// The input items on the branch of the newest round.
    pub included_count: u64,
    /// The newest bid of another builder that a block is known to contain.
    pub winning_bid: Option<ExecutionPayloadBid>,
    won_count: u64,
    lost_count: u64,
    loss_streak: u64,
    /// The revealed bytes of each closed slot of the last epoch that had a bid.
    revealed_bytes: VecDeque<(Slot, usize)>,
    last_status_slot: Option<Slot>,
    warned_epochs: HashMap<Discriminant<Warning>, Epoch>,
}

impl Report {
    /// Returns whether the next lost slot causes a warning, which names the bid that won.
    pub fn needs_winning_bid(&self) -> bool {
        (self.loss_streak + 1) % (2 * MAX_LOSS_STREAK) == MAX_LOSS_STREAK
    }
}

impl BuilderMachine {
    pub(super) fn warn_of_slow_clock(&mut self, lag: Duration) {
        self.warn_once_per_epoch(0, Warning::SlowClock { lag });
    }

    pub(super) fn warn_once_per_epoch(&mut self, node: usize, warning: Warning) {
        let epoch = get_epoch(self.get_current_slot());
        if self.report.warned_epochs.insert(discriminant(&warning), epoch) == Some(epoch) {
            return;
        }
        let node = &self.nodes[node].name;
        match warning {
            Warning::Unregistered => tracing::warn!(
                node,
                "the key is no active builder's; it bids once its registration is finalized"
            ),
            Warning::Insolvent { balance, planned_value } => tracing::warn!(
                node,
                balance,
                bid_value = planned_value,
                "insolvent: the balance is below the bid value, so bids are lower or stop until \
                 a top-up"
            ),
            Warning::MaxSpend { spent } => {
                tracing::warn!(spent, "no further bid fits within --max-spend")
            }
            Warning::SlowDisk { save_duration } => tracing::warn!(
                ?save_duration,
                "a write of the progress file has not ended, so no payload could be revealed"
            ),
            Warning::SlowClock { lag } => tracing::warn!(
                ?lag,
                "blocks precede their slots on the local clock; correcting a slow clock by the \
                 time of the nodes"
            ),
        }
    }

    pub(super) fn report_closed_slot(&mut self, slot: Slot, state: &SlotState) {
        let (report, mut revealed_bytes, mut has_won) = (&mut self.report, 0, false);
        for (block_root, reveal) in &state.reveals {
            has_won |= !matches!(reveal.stage, RevealStage::Foreign);
            match &reveal.stage {
                RevealStage::Uploading { upload, .. } if upload.is_revealed() => {
                    revealed_bytes = upload.content_bytes
                }
                RevealStage::Foreign => {}
                _ if self.policy.plan_payload(slot).reveal_offset.is_none() => {}
                RevealStage::Uploading { upload, .. } => {
                    let error = upload.last_error.as_deref().unwrap_or("no upload has ended");
                    tracing::warn!(slot, %block_root, error, "no node took the payload")
                }
                _ => tracing::warn!(slot, %block_root, "cannot restore the payload of a bid"),
            }
        }
        report.revealed_bytes.push_back((slot, revealed_bytes));
        if report.revealed_bytes.len() > SLOTS_PER_EPOCH as usize {
            report.revealed_bytes.pop_front();
        }
        if has_won {
            (report.won_count, report.loss_streak) = (report.won_count + 1, 0);
        } else if state.has_accepted_bid {
            let is_reported = report.needs_winning_bid();
            (report.lost_count, report.loss_streak) =
                (report.lost_count + 1, report.loss_streak + 1);
            if is_reported {
                let own_value = state.offers.iter().filter_map(|offer| offer.get_value()).max();
                warn_of_losses(report.loss_streak, own_value, report.winning_bid.take());
            }
        }
    }

    pub(super) fn log_status(&mut self) {
        let (slot, slot_duration) =
            (self.get_current_slot(), self.get_config().get_slot_duration());
        let (report, progress) = (&mut self.report, &self.ledger.progress);
        let Some(input) = self.input.filter(|it| it.item_count > progress.finalized_count) else {
            return;
        };
        if slot.abs_diff(*report.last_status_slot.get_or_insert(slot)) < STATUS_INTERVAL_SLOTS {
            return;
        }
        report.last_status_slot = Some(slot);
        // The rate covers the last epoch of closed slots, from its first bid on.
        let end_slot = slot.saturating_sub(REVEAL_WINDOW_SLOTS.into());
        report.revealed_bytes.retain(|(it, _)| *it <= slot && it + SLOTS_PER_EPOCH >= end_slot);
        let byte_count: usize = report.revealed_bytes.iter().map(|(_, count)| count).sum();
        let first_slot = report.revealed_bytes.front().map_or(0, |(slot, _)| *slot);
        let seconds =
            slot_duration.as_secs_f64() * end_slot.saturating_sub(first_slot).max(1) as f64;
        let balances = self.nodes.iter().filter_map(|it| Some(it.terms?.builder?.max_bid_value));
        tracing::info!(
            read_bytes = input.byte_count,
            backlog_items = input.item_count.saturating_sub(report.included_count),
            unfinalized_items = report.included_count.saturating_sub(progress.finalized_count),
            bytes_per_second = (byte_count as f64 / seconds) as u64,
            won_bids = report.won_count,
            lost_bids = report.lost_count,
            finalized_spend = progress.finalized_spent,
            balance = balances.filter(|balance| *balance < Gwei::MAX).min(),
            "publishing"
        );
    }
}

fn warn_of_losses(slot_count: u64, bid_value: Option<Gwei>, winner: Option<ExecutionPayloadBid>) {
    match winner.filter(|winner| Some(winner.value) >= bid_value) {
        Some(ExecutionPayloadBid { builder_index, value, .. }) => tracing::warn!(
            slot_count,
            bid_value,
            winning_value = value,
            winning_builder_index = builder_index,
            "outbid in every recent slot; a higher --bid-value would win"
        ),
        None => tracing::warn!(
            slot_count,
            bid_value,
            "no recent bid has won, although no higher one is known; bids do not reach the \
             proposers in time, or these exclude the builder for late payloads"
        ),
    }
}
