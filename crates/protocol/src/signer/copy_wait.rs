//! A copied record waits for its original, which stops an epoch after it was cut off and shows itself otherwise.

use cassowary_types::{Epoch, Slot, get_start_slot};

use super::{FenceEvidence, SigningPermit, get_resume_epoch};
use crate::readiness::limits::MAX_CLOCK_LEAD_SLOTS;

#[derive(Debug)]
pub struct CopyWait {
    pub resume_epoch: Epoch,
    last_lost_slot: Slot,
    /// Whether two thirds of the stake have signed without this process, so that the wait delays no finality.
    is_network_finalizing: bool,
}

impl CopyWait {
    /// Returns `None` if `permit` rules out an original.
    pub fn begin_wait(permit: SigningPermit) -> Option<Self> {
        Some(Self {
            resume_epoch: get_resume_epoch(permit.answer_slot),
            last_lost_slot: permit.last_lost_slot.filter(|_| permit.may_have_original)?,
            is_network_finalizing: false,
        })
    }

    pub fn get_end_slot(&self) -> Slot {
        get_start_slot(self.resume_epoch)
    }

    /// Returns whether the wait goes on. An original whose stake finality needs would not stop.
    pub fn apply_evidence(&mut self, evidence: FenceEvidence) -> bool {
        // A block has the sync votes of the slot before it.
        self.is_network_finalizing |= evidence.supermajority_slot > Some(self.last_lost_slot + 1);
        let start_slot = self.last_lost_slot.saturating_sub(MAX_CLOCK_LEAD_SLOTS + 1);
        !evidence.is_accepted
            && (self.is_network_finalizing || evidence.supermajority_slot >= Some(start_slot))
    }
}
