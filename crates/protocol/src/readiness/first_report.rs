//! What a node must reach between its evidence and its first report. Its validators sign meanwhile,
//! since the awaited blocks can depend on them.

use cassowary_storage::KeyStore;
use cassowary_types::{Epoch, PayloadStatus, Slot, get_epoch, get_start_slot};

use super::WaitReason;
use super::clock_lag::ClockLag;
use super::last_current::{predict_finalized_epoch, predict_max_finalized_epoch};
use super::limits::get_max_finalized_epoch;
use super::wait::Wait;
use crate::chain::Chain;

#[derive(Clone, Copy, Debug)]
pub struct FirstReport {
    /// The slot that the head must reach.
    head_slot: Option<Slot>,
    /// The highest epoch that a lost finality floor can have had.
    finalized_epoch: Epoch,
    /// `may_waive_first_report` at the end of the wait.
    pub is_waivable: bool,
}

/// Returns whether `StartOptions::is_evidence_waived` also waives a `FirstReport`. A reboot can take both the
/// newest blocks and their record. A node without keys or a finality floor has reported none.
pub fn may_waive_first_report(chain: &Chain, keys: &KeyStore) -> bool {
    let is_head_older =
        keys.get_last_current().is_some_and(|it| it.head_slot > chain.get_head().slot);
    let is_same_boot = keys.measure_last_current_age().is_some();
    let is_new = keys.get_keys().is_empty() && keys.get_finality_floor().is_none();
    !is_head_older && (is_same_boot || is_new)
}

impl FirstReport {
    /// Returns the conditions for a node whose `wait` has just ended.
    pub fn new(chain: &Chain, keys: &KeyStore, wait: &Wait, clock_lag: Option<ClockLag>) -> Self {
        let (start_slot, is_waivable) = (wait.start_slot, may_waive_first_report(chain, keys));
        if keys.may_have_lost_record() {
            let slot = wait.get_last_lost_slot(clock_lag);
            return Self {
                head_slot: Some(slot),
                // The evidence gives no tighter bound: a restored snapshot claims to be intact, and
                // after an inactivity leak a quorum can lack every member of the intact third.
                finalized_epoch: get_max_finalized_epoch(slot),
                is_waivable,
            };
        }
        // A lost block can have finalized what the head's state is about to.
        let known_epoch =
            chain.get_finalized().epoch.max(keys.get_finality_floor().map_or(0, |it| it.epoch));
        // A head is reported before its block is durable, and its votes are not stored at all.
        let may_lack_block = keys.get_finality_floor().is_some()
            || predict_finalized_epoch(chain, start_slot) > known_epoch;
        let lagged_slot = clock_lag.and_then(|lag| {
            let epoch_slot = get_start_slot(get_epoch(lag.get_last_lost_slot()));
            let may_finalize = epoch_slot > start_slot
                && predict_max_finalized_epoch(chain, epoch_slot) > known_epoch;
            lag.get_claimed_slot().max(may_finalize.then_some(epoch_slot))
        });
        // The PTC votes that made a head of the start slot full can be lost too.
        let head = chain.get_head();
        let may_lack_votes = keys.get_finality_floor().is_some()
            && (head.slot, head.payload_status) == (start_slot, PayloadStatus::Empty)
            && chain.has_payload(head.root);
        let first_slot = start_slot + Slot::from(may_lack_votes);
        let head_slot = may_lack_block.then_some(first_slot).max(lagged_slot);
        Self {
            head_slot: head_slot.filter(|slot| chain.get_head().slot < *slot),
            finalized_epoch: 0,
            is_waivable,
        }
    }

    /// Returns the first condition that `chain` does not meet.
    pub fn find_reason(&self, chain: &Chain) -> Option<WaitReason> {
        let finalized_epoch = chain.get_finalized().epoch;
        let lacks_block = |slot| {
            chain.get_head().slot < slot || finalized_epoch < predict_finalized_epoch(chain, slot)
        };
        if self.head_slot.is_some_and(lacks_block) {
            return Some(WaitReason::NewBlock);
        }
        (finalized_epoch < self.finalized_epoch)
            .then_some(WaitReason::LostFinality { epoch: self.finalized_epoch })
    }
}
