//! Casper FFG justification and finalization.

use cassowary_types::{Checkpoint, Epoch, Root, get_start_slot};

use crate::BeaconState;
use crate::participation::TARGET_FLAG;

/// Checkpoints in their hashed form, with a zero root for the genesis block.
pub struct Finality {
    pub justification_bits: u8,
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
}

impl BeaconState {
    /// Returns the finalized checkpoint at the end of the state's epoch if no further vote is included.
    pub fn predict_finalized_checkpoint(&self) -> Checkpoint {
        self.resolve_checkpoint(self.compute_finality().finalized)
    }

    /// Returns the finality at the end of the state's epoch if no further vote is included.
    pub(crate) fn compute_finality(&self) -> Finality {
        self.compute_finality_with(|epoch, weight| self.is_justified(epoch, weight))
    }

    /// Returns the checkpoint that the end of the epoch would justify without more votes, less what
    /// `check_justification` would then refuse.
    pub fn get_unrealized_justified_checkpoint(&self) -> Checkpoint {
        let is_accepted = |epoch, weight| {
            self.is_justified(epoch, weight) && self.find_target_refusal(epoch, weight).is_none()
        };
        self.resolve_checkpoint(self.compute_finality_with(is_accepted).justified)
    }

    fn compute_finality_with(&self, is_justified: impl Fn(Epoch, u64) -> bool) -> Finality {
        let fields = &self.fields;
        let epoch = self.get_epoch();
        let mut bits = fields.justification_bits;
        let mut justified = fields.current_justified_checkpoint;
        let mut finalized = fields.finalized_checkpoint;
        if epoch <= 1 {
            return Finality { justification_bits: bits, justified, finalized };
        }

        bits = (bits << 1) & 0b1111;
        if is_justified(epoch - 1, fields.flag_weights.previous_epoch[TARGET_FLAG]) {
            justified = self.get_epoch_checkpoint(epoch - 1);
            bits |= 0b10;
        }
        if is_justified(epoch, fields.flag_weights.current_epoch[TARGET_FLAG]) {
            justified = self.get_epoch_checkpoint(epoch);
            bits |= 0b1;
        }

        // A source is finalized if it and every epoch up to its target are justified.
        let previous = fields.previous_justified_checkpoint;
        let current = fields.current_justified_checkpoint;
        for (mask, source, distance) in
            [(0b1110, previous, 3), (0b110, previous, 2), (0b111, current, 2), (0b11, current, 1)]
        {
            if bits & mask == mask && source.epoch + distance == epoch {
                finalized = source;
            }
        }
        Finality { justification_bits: bits, justified, finalized }
    }

    /// `target_weight` is that of the voters for the target of `epoch`.
    pub(super) fn is_justified(&self, epoch: Epoch, target_weight: u64) -> bool {
        target_weight * 3 >= self.get_total_weight() * 2 && self.has_majority(epoch, target_weight)
    }

    /// `epoch` has included votes, so its first slot is before the state's.
    fn get_epoch_checkpoint(&self, epoch: Epoch) -> Checkpoint {
        let root = self.get_block_root_entry(get_start_slot(epoch));
        let is_genesis = root == self.fields.genesis_block_root;
        Checkpoint { epoch, root: if is_genesis { Root::ZERO } else { root } }
    }

    pub(super) fn process_finality(&mut self) {
        let finality = self.compute_finality();
        if self.uses_checkpoint_weights() {
            self.record_checkpoint_weights(&finality);
        }
        let fields = &mut self.fields;
        fields.previous_justified_checkpoint = fields.current_justified_checkpoint;
        fields.current_justified_checkpoint = finality.justified;
        fields.finalized_checkpoint = finality.finalized;
        fields.justification_bits = finality.justification_bits;
    }
}
