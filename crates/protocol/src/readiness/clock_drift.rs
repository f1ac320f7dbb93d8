//! Compares the clock of a current node with the times at which a majority's signatures arrive.

use cassowary_types::Slot;

use super::future_chain::{BlockTiming, FutureChain};

/// A proof of a lag lasts this long, unless a majority signs a timely block.
const LAG_PROOF_SLOTS: Slot = 32;
/// Majority votes must advance, and trail the clock, in this many slots without a timely one between them.
const LEAD_PROOF_SLOTS: Slot = 4;

#[derive(Debug, Default)]
pub struct ClockDrift {
    /// The clock's slot at the last `BlockTiming::Early`.
    early_block_slot: Option<Slot>,
    /// A block that arrived before this slot was timed by a clock that has since been set forward.
    first_arrival_slot: Slot,
    timely_block_slot: Option<Slot>,
    /// The highest `FutureChain::signed_slot`.
    pub signed_slot: Option<Slot>,
    /// The highest `Evidence::find_exact_majority_slot`.
    pub voted_slot: Option<Slot>,
    majority_slot: Option<Slot>,
    /// The slots in which the newest majority votes were new, but of an old slot.
    lead_slot_count: Slot,
}

impl ClockDrift {
    pub fn record_block(&mut self, blocks: FutureChain, clock_slot: Slot) {
        self.signed_slot = self.signed_slot.max(blocks.signed_slot);
        match blocks.timing {
            Some(BlockTiming::Early { arrival_slot })
                if arrival_slot >= self.first_arrival_slot =>
            {
                self.early_block_slot = Some(clock_slot);
            }
            // A proposer with the same lag also looks timely, but no majority signs its late block.
            Some(BlockTiming::Timely { slot, signed_slot }) => {
                if signed_slot.is_some() && signed_slot == self.timely_block_slot {
                    self.early_block_slot = None;
                }
                self.timely_block_slot = Some(slot);
            }
            _ => {}
        }
    }

    /// Call it when the clock has been set forward to `clock_slot`. A remaining lag is proven by the next block.
    pub fn discard_lag_proof(&mut self, clock_slot: Slot) {
        (self.early_block_slot, self.first_arrival_slot) = (None, clock_slot);
    }

    /// Call it when the clock has been set back to `clock_slot`.
    pub fn record_earlier_clock(&mut self, clock_slot: Slot) {
        self.first_arrival_slot = self.first_arrival_slot.min(clock_slot);
    }

    /// Returns whether the node holds back blocks for so long that it never has the others' head.
    pub fn is_behind(&self, clock_slot: Slot) -> bool {
        self.early_block_slot.is_some_and(|slot| clock_slot <= slot + LAG_PROOF_SLOTS)
    }

    pub fn has_new_lag_proof(&self, clock_slot: Slot) -> bool {
        self.early_block_slot.is_some_and(|slot| clock_slot <= slot + 1)
    }

    /// Takes the newest slot with majority votes, once in each slot. Returns whether such votes keep
    /// arriving for slots before `first_timely_slot`. A partition or a stalled chain brings no new ones.
    pub fn detect_lead(&mut self, majority_slot: Option<Slot>, first_timely_slot: Slot) -> bool {
        let previous_slot = std::mem::replace(&mut self.majority_slot, majority_slot);
        if majority_slot.is_none_or(|slot| slot >= first_timely_slot) {
            self.lead_slot_count = 0;
        } else if majority_slot > previous_slot {
            self.lead_slot_count += 1;
        }
        self.lead_slot_count >= LEAD_PROOF_SLOTS
    }
}
