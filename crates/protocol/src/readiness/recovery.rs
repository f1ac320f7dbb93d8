//! A current node whose signing record is a copy, is lost or lacks a key. The evidence of its start does not show the
//! highest source of its lost votes, since the block that justified it can be on any node that is out of
//! reach. A vote with a lower source would surround them, so the node keeps counting signers.

use cassowary_storage::KeyStore;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Epoch, PositionSet, Slot, get_epoch};

use super::evidence::{Evidence, is_evidence};
use super::last_current::get_source_epoch;
use super::limits::get_first_recent_slot;
use super::restore::SignerKind;
use crate::chain::Chain;
use crate::votes::{Pools, PresenceData};

/// The votes of earlier epochs have the source 0 on every chain.
const FIRST_EPOCH_WITH_SOURCE: Epoch = 3;
/// After this long, nearly all stake stands for all of it.
const ABSENCE_TIMEOUT_SLOTS: Slot = 2 * SLOTS_PER_EPOCH;

#[derive(Debug)]
pub struct Recovery {
    /// The highest source of a lost vote, until the validators have a safe one.
    pub source_epoch: Option<Epoch>,
    /// The signers since `start_slot` whose chains the node holds.
    evidence: Evidence,
    start_slot: Slot,
}

impl Recovery {
    /// The previous process ran until `last_slot` at most. `evidence` is that of a wait since `start_slot`.
    pub fn new(
        chain: &Chain,
        keys: &KeyStore,
        last_slot: Slot,
        (mut evidence, start_slot): (Evidence, Slot),
    ) -> Self {
        let epoch = get_epoch(last_slot);
        evidence.count_own_keys(chain, keys, Some(SignerKind::Restored));
        let has_source = !keys.get_keys().is_empty() && epoch >= FIRST_EPOCH_WITH_SOURCE;
        Self { source_epoch: has_source.then(|| epoch - 1), evidence, start_slot }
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

    /// Ends the wait for `source_epoch` once the chain has justified it or the node has all stake, and
    /// then forbids `keys` any lower source.
    pub fn update_source(&mut self, chain: &Chain, keys: &mut KeyStore, clock_slot: Slot) {
        let epoch = get_source_epoch(chain, clock_slot);
        let is_timed_out = clock_slot >= self.start_slot + ABSENCE_TIMEOUT_SLOTS;
        let has_all_stake =
            self.evidence.has_all_stake() || (is_timed_out && self.evidence.has_nearly_all_stake());
        if let Some(lost_epoch) = self.source_epoch.take_if(|it| epoch >= *it || has_all_stake) {
            keys.raise_source_bounds(epoch.min(lost_epoch));
        }
    }
}
