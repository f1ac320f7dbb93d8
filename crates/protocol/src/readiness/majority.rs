//! Shows that over half of the stake is still on the node's chain. That renews the trust period, and lets the node sign
//! although a sync committee has signed other rules: a minority's votes would let the leak finalize its branch.

use cassowary_storage::ValidatorKey;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{PositionSet, Slot};

use super::StakeShare;
use super::evidence::{Evidence, VoteUse, is_evidence};
use super::limits::get_first_recent_slot;
use crate::chain::Chain;
use crate::votes::{Pools, PresenceData};

/// From the start of a successful count. It covers two counts by votes alone, of up to two epochs each.
const LIFETIME_SLOTS: Slot = 4 * SLOTS_PER_EPOCH;

/// Counts the signers of blocks that the node holds, and starts again whenever they are a majority.
#[derive(Debug)]
pub struct RecentMajority {
    start_slot: Slot,
    evidence: Evidence,
    /// The `start_slot` of the last successful count.
    signed_slot: Option<Slot>,
}

impl RecentMajority {
    pub fn new(start_slot: Slot) -> Self {
        Self { start_slot, evidence: Evidence::default(), signed_slot: None }
    }

    pub fn is_valid(&self, clock_slot: Slot) -> bool {
        self.signed_slot.is_some_and(|slot| clock_slot < slot + LIFETIME_SLOTS)
    }

    /// Returns the last slot in or after which every member of a majority has signed.
    pub fn get_signed_slot(&self) -> Option<Slot> {
        self.signed_slot
    }

    pub fn count_presence(&mut self, chain: &Chain, presence: &[(PresenceData, PositionSet)]) {
        for (data, signers) in presence {
            if is_evidence(chain, self.start_slot, data.slot, data.head_root) {
                self.evidence.add_signers(chain, signers);
            }
        }
    }

    /// Counts the node's own `keys` and the recent committee votes. Call it once in each slot.
    pub fn count_votes(
        &mut self,
        chain: &mut Chain,
        pools: &Pools,
        keys: &[ValidatorKey],
        clock_slot: Slot,
    ) {
        // A fast clock has been corrected.
        self.start_slot = self.start_slot.min(clock_slot);
        self.evidence.add_keys(chain, keys);
        let slots = get_first_recent_slot(chain.get_config(), clock_slot)..=clock_slot;
        let is_counted =
            |chain: &Chain, slot, root| is_evidence(chain, self.start_slot, slot, root);
        self.evidence.count_votes(chain, pools, slots, VoteUse::SamplesAndSigners, is_counted);
        let StakeShare { seen, total } = self.evidence.get_signer_share();
        if seen > total / 2 {
            *self = Self { signed_slot: Some(self.start_slot), ..Self::new(clock_slot) };
        }
    }
}
