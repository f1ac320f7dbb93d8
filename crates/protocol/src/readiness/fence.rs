//! The bounds that the time alone puts on what a rollback has removed, and the quorum that ends the one on sources.

use std::cell::Cell;

use cassowary_storage::SlashingProtection;
use cassowary_types::{Epoch, PositionSet, Root, Slot, get_epoch};

use super::evidence::{Evidence, VoteUse, is_evidence};
use super::limits::get_first_recent_slot;
use crate::chain::Chain;
use crate::signer::partition_keys;
use crate::votes::{Pools, PresenceData};

/// No block of an earlier epoch finalizes a checkpoint after genesis.
const FIRST_EPOCH_WITH_FINALITY: Epoch = 4;

/// Returns the highest epoch that a block of `slot` can finalize.
pub fn get_max_finalized_epoch(slot: Slot) -> Epoch {
    Some(get_epoch(slot)).filter(|it| *it >= FIRST_EPOCH_WITH_FINALITY).map_or(0, |it| it - 2)
}

/// Returns the source of a vote for the head in `slot`.
pub fn get_source_epoch(chain: &Chain, slot: Slot) -> Epoch {
    let state = chain.get_head_state();
    match state.get_epoch() < get_epoch(slot) {
        true => state.get_unrealized_justified_checkpoint().epoch,
        false => state.get_justified_checkpoint().epoch,
    }
}

/// Returns the highest epoch that the head's chain justifies.
pub fn get_head_justified_epoch(chain: &Chain) -> Epoch {
    let justified = chain.get_head_state().get_unrealized_justified_checkpoint();
    justified.epoch.max(chain.get_finalized().epoch)
}

/// Returns the epoch that the head's chain finalizes by `slot`, with one more block if it needs one.
pub fn predict_finalized_epoch(chain: &Chain, slot: Slot) -> Epoch {
    let state = chain.get_head_state();
    let finalized = match state.get_epoch() < get_epoch(slot) {
        true => state.predict_finalized_checkpoint(),
        false => state.get_finalized_checkpoint(),
    };
    finalized.epoch.max(chain.get_pending_finalized().epoch)
}

/// Returns whether a quorum would end the fence of one of `keys`.
pub fn awaits_quorum(keys: &SlashingProtection) -> bool {
    keys.iter_groups().any(|(bounds, _)| bounds.fence_source_epoch > 0 && !bounds.is_suspect)
}

/// Returns whether fork choice has a vote of one of `keys` that their record lacks. The record was then rolled back, or
/// a copy of it has run elsewhere.
pub fn has_unrecorded_vote(chain: &Chain, keys: &SlashingProtection) -> bool {
    keys.get_keys().iter().any(|key| {
        let slot = chain.get_latest_vote_slot(key.index);
        slot.is_some_and(|slot| keys.lacks_vote(key.index, get_epoch(slot)))
    })
}

/// The signers since a start that are not suspect and whose heads the node holds.
#[derive(Debug)]
pub struct Quorum {
    pub start_slot: Slot,
    evidence: Evidence,
    /// The highest epoch that one of those heads justifies.
    source_epoch: Cell<Epoch>,
}

impl Quorum {
    pub fn new(start_slot: Slot) -> Self {
        Self { start_slot, evidence: Evidence::default(), source_epoch: Cell::new(0) }
    }

    pub fn count_presence(&mut self, chain: &Chain, presence: &[(PresenceData, PositionSet)]) {
        for (data, signers) in presence.iter().filter(|(data, _)| !data.is_suspect()) {
            if is_evidence(chain, self.start_slot, data.slot, data.head_root) {
                adopt_source(&self.source_epoch, chain, data.head_root);
                self.evidence.add_signers(chain, signers);
            }
        }
    }

    /// Counts the node's own `keys`, and the recent committee votes. A voter has passed its own fence.
    pub fn count_votes(
        &mut self,
        chain: &mut Chain,
        pools: &Pools,
        keys: &SlashingProtection,
        clock_slot: Slot,
    ) {
        adopt_source(&self.source_epoch, chain, chain.get_head().root);
        let (own_indices, _) = partition_keys(keys, get_head_justified_epoch(chain));
        let own_indices = own_indices.into_iter().map(|index| index as usize);
        self.evidence.add_signers(chain, &PositionSet::from_positions(own_indices));
        let first_slot = get_first_recent_slot(chain.get_config(), clock_slot).max(self.start_slot);
        self.evidence.count_votes(
            chain,
            pools,
            first_slot..=clock_slot,
            VoteUse::SamplesAndSigners,
            |chain, slot, root| {
                let is_counted = is_evidence(chain, self.start_slot, slot, root);
                if is_counted {
                    adopt_source(&self.source_epoch, chain, root);
                }
                is_counted
            },
        );
    }

    /// Returns the highest source that the signers name, once they have two thirds of the stake.
    pub fn find_source_epoch(&self) -> Option<Epoch> {
        self.evidence.get_signer_share().is_quorum().then(|| self.source_epoch.get())
    }
}

fn adopt_source(source_epoch: &Cell<Epoch>, chain: &Chain, root: Root) {
    source_epoch.update(|epoch| epoch.max(chain.get_justified_epoch(root).unwrap_or(0)));
}
