//! The two sets of earlier weights by which version 3 measures a majority. See `journal/majority-rule.md`.

use cassowary_types::Epoch;
use ssz_derive::{Decode, Encode};
use tree_hash_derive::TreeHash;

use crate::BeaconState;
use crate::column::{ChunkTree, Column};
use crate::layout::WEIGHT_DIFFERENCES;

#[derive(Clone, Copy, Debug, Default, Encode, Decode, TreeHash)]
pub struct RecordEpochs {
    /// The first epoch of version 3.
    pub start_epoch: Epoch,
    /// The first epoch whose checkpoint has the newer set.
    pub newer_epoch: Epoch,
}

/// By how much the validators' weights have fallen and risen since a set was recorded.
#[derive(Clone, Copy, Debug, Default)]
pub struct WeightChange {
    pub removed: u64,
    pub added: u64,
}

/// It is empty, and in no encoding and no root, before version 3.
#[derive(Clone)]
pub struct RecordedWeights {
    /// For each validator, its weight in the older and in the newer set, less its effective balance. Nearly
    /// all are zero, and so take no memory, no hashing and no download.
    pub differences: Column<[i16; 2]>,
    /// Derived from `differences`.
    pub changes: [WeightChange; 2],
}

impl RecordedWeights {
    /// Returns two sets that equal the current weights.
    pub fn new(validator_count: usize) -> Self {
        ChunkTree::new(WEIGHT_DIFFERENCES, validator_count).into()
    }

    pub fn update_changes(&mut self) {
        self.changes = Default::default();
        for (_, differences) in self.differences.iter_nonzero() {
            for (change, difference) in self.changes.iter_mut().zip(differences) {
                change.removed = change.removed.strict_add(difference.max(0).unsigned_abs().into());
                change.added = change.added.strict_add(difference.min(0).unsigned_abs().into());
            }
        }
    }

    /// Drops the older set, and records the current weights as the newer one.
    pub fn rotate_sets(&mut self) {
        if !self.differences.is_zero() {
            let old = std::mem::replace(self, Self::new(self.differences.len()));
            for (index, [_, newer]) in old.differences.iter_nonzero() {
                self.differences.set(index, [newer, 0]);
            }
        }
    }
}

impl From<ChunkTree> for RecordedWeights {
    fn from(tree: ChunkTree) -> Self {
        let mut weights = Self { differences: tree.into(), changes: Default::default() };
        weights.update_changes();
        weights
    }
}

impl BeaconState {
    /// Changes an effective balance, and no recorded weight.
    pub(crate) fn set_weight(&mut self, index: usize, weight: u16) {
        let fall = self.columns.effective_balances.get(index).wrapping_sub(weight) as i16;
        self.columns.effective_balances.set(index, weight);
        if self.get_rules().has_recorded_weights() {
            let differences = &mut self.get_ledger_mut().recorded_weights.differences;
            differences.update(index, |pair| pair.map(|it| it.wrapping_add(fall)));
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::column::CHUNK_BYTES;
    use crate::{BeaconState, GenesisOptions, process_slots};

    #[test]
    fn scattered_differences_take_a_fraction_of_their_chunks() {
        const CHUNK_COUNT: usize = 16;
        let (validator_count, parameters) = (CHUNK_COUNT * 1024, Some(Default::default()));
        let options = GenesisOptions { validator_count, parameters, ..Default::default() };
        let (config, genesis) = options.create_genesis().unwrap();
        let mut state = BeaconState::clone(&genesis.state);
        (0..validator_count).step_by(1024).for_each(|index| state.set_weight(index, 31));
        process_slots(&mut state, 32, &config).unwrap();
        let differences = &state.get_ledger().recorded_weights.differences;
        assert_eq!(differences.iter_nonzero().count(), CHUNK_COUNT);
        assert!(differences.tree.estimate_unshared_bytes(None) < CHUNK_COUNT * CHUNK_BYTES / 4);
    }
}
