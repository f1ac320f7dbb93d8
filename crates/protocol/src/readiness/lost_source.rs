//! The source that a vote in a lost signing record can have had. A vote with a lower one would surround
//! it. The evidence does not show it: the block that justified it can be on any node that is out of reach.

use cassowary_storage::KeyStore;
use cassowary_types::{Epoch, PositionSet, Slot, get_epoch};

use super::evidence::{Evidence, is_evidence};
use super::last_current::get_source_epoch;
use super::limits::get_first_recent_slot;
use super::restore::SignerKind;
use crate::chain::Chain;
use crate::votes::{Pools, PresenceData};

/// The votes of earlier epochs have the source 0 on every chain.
const FIRST_EPOCH_WITH_SOURCE: Epoch = 3;

#[derive(Debug)]
pub struct LostSource {
    /// The highest source of a lost vote.
    pub epoch: Epoch,
    /// The signers since `start_slot` whose chains the node holds.
    evidence: Evidence,
    start_slot: Slot,
}

impl LostSource {
    /// Returns `None` unless the previous process, which ran until `last_slot` at most, can have
    /// signed a source that `keys` lack. `evidence` is that of a wait since `start_slot`.
    pub fn new(
        chain: &Chain,
        keys: &KeyStore,
        last_slot: Slot,
        (mut evidence, start_slot): (Evidence, Slot),
    ) -> Option<Self> {
        let epoch = get_epoch(last_slot);
        evidence.count_own_keys(chain, keys, Some(SignerKind::Restored));
        (keys.may_have_lost_record()
            && !keys.get_keys().is_empty()
            && epoch >= FIRST_EPOCH_WITH_SOURCE)
            .then(|| Self { epoch: epoch - 1, evidence, start_slot })
    }

    pub fn count_presence(&mut self, chain: &Chain, presence: &[(PresenceData, PositionSet)]) {
        for (data, signers) in presence {
            if is_evidence(chain, self.start_slot, data.slot, data.head_root) {
                self.evidence.add_signers(chain, signers, SignerKind::Restored);
            }
        }
    }

    pub fn count_votes(&mut self, chain: &mut Chain, pools: &Pools, clock_slot: Slot) {
        let first_slot = get_first_recent_slot(chain.get_config(), clock_slot).max(self.start_slot);
        self.evidence.count_votes(chain, pools, first_slot..=clock_slot, Some(self.start_slot));
    }

    /// Returns the lowest source that is safe from now on, once the chain has justified `self.epoch`
    /// or no validator can hold a chain that the node lacks.
    pub fn find_safe_epoch(&self, chain: &Chain, clock_slot: Slot) -> Option<Epoch> {
        let epoch = get_source_epoch(chain, clock_slot);
        (epoch >= self.epoch || self.evidence.has_all_stake()).then_some(epoch.min(self.epoch))
    }
}
