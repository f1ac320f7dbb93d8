//! Allows for a clock that was behind that of the previous process when this one started. No signature
//! need prove such a lag, so it only postpones signing and reporting, and never invalidates evidence
//! or a quick restart. See `journal/clock-lag.md`.

use cassowary_types::{Epoch, Slot, get_epoch};

use super::last_current::get_source_epoch;
use super::limits::ASSUMED_LAG_SLOTS;
use crate::chain::Chain;
use crate::duties::SigningPermit;

#[derive(Clone, Copy, Debug)]
pub struct ClockLag {
    /// The slot on the clock when the process started.
    start_slot: Slot,
    /// The most slots by which a peer's status was ahead of the clock.
    claimed_slots: Slot,
    /// The highest epoch that the stored chain had justified at the start.
    justified_epoch: Epoch,
}

impl ClockLag {
    pub fn new(chain: &Chain, start_slot: Slot) -> Self {
        let justified_epoch = chain.get_head_state().get_unrealized_justified_checkpoint().epoch;
        Self { start_slot, claimed_slots: 0, justified_epoch }
    }

    /// Takes the result of `Sync::take_clock_lag_slots` in `clock_slot`.
    pub fn record_claim(&mut self, lag_slots: Slot, clock_slot: Slot) {
        // A start slot in the future was read from a fast clock.
        self.start_slot = self.start_slot.min(clock_slot);
        self.claimed_slots = self.claimed_slots.max(lag_slots);
    }

    /// Returns the start slot on the latest clock of a peer, if that is ahead.
    pub fn get_claimed_slot(&self) -> Option<Slot> {
        (self.claimed_slots > 0).then_some(self.start_slot + self.claimed_slots)
    }

    /// Returns the last slot in which the previous process can have run. A claim can understate the
    /// lag by a fraction of a slot.
    pub fn get_last_lost_slot(&self) -> Slot {
        self.start_slot + ASSUMED_LAG_SLOTS.max(self.claimed_slots + 1)
    }

    /// Raises the start slot of `permit` to `get_last_lost_slot`.
    pub fn postpone_permit(&self, permit: &mut SigningPermit, chain: &Chain) {
        let slot = self.get_last_lost_slot();
        if permit.start_slot <= Some(slot) {
            let (epoch, previous_slot) = (get_epoch(slot), permit.start_slot.replace(slot));
            permit.min_source_epoch = permit.min_source_epoch.max(get_source_epoch(chain, slot));
            // The lost votes of a later epoch are all up to `slot`. Their signers have no second turn if
            // the previous process had the justified epoch that fixes their committees.
            permit.may_vote_in_start_epoch |= previous_slot.map(get_epoch) < Some(epoch);
            permit.may_vote_in_start_epoch &=
                epoch <= get_epoch(self.start_slot).max(self.justified_epoch + 1);
        }
    }
}
