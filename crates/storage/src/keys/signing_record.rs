//! The contents of a signing record, and their encoding.

use cassowary_types::{Decode, DecodeError, Encode, Epoch, Slot};

use super::vote_bounds::VoteBoundsTable;

/// Upper bounds of everything that the keys have signed.
#[derive(Debug, Default)]
pub(super) struct SigningRecord {
    /// No block or PTC vote has been signed for this slot or a later one.
    pub first_unreserved_slot: Slot,
    /// A rollback can have removed signatures of earlier slots.
    pub first_unfenced_slot: Slot,
    /// A rollback can have removed a vote of any key with an earlier target.
    pub first_unfenced_epoch: Epoch,
    /// From this record on, every vote up to this target has the epoch before it as its source. That checkpoint
    /// fixes the committees, so a key has one slot for its vote on every chain.
    pub fixed_epoch: Epoch,
    pub vote_bounds: VoteBoundsTable,
    /// See `SlashingProtection::set_recent_votes`. The encoding omits the field if it is empty, as release 0.6.0 does.
    pub recent_votes: Vec<u8>,
}

impl Encode for SigningRecord {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_append(&self, output: &mut Vec<u8>) {
        let slots = (self.first_unreserved_slot, self.first_unfenced_slot);
        let epochs = (self.first_unfenced_epoch, self.fixed_epoch);
        match self.recent_votes.is_empty() {
            true => (slots, epochs, &self.vote_bounds).ssz_append(output),
            false => (slots, epochs, &self.vote_bounds, &self.recent_votes).ssz_append(output),
        }
    }

    fn ssz_bytes_len(&self) -> usize {
        let mut bytes = Vec::new();
        self.ssz_append(&mut bytes);
        bytes.len()
    }
}

impl Decode for SigningRecord {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    /// The first offset tells the two layouts apart.
    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let add_votes = |(slots, epochs, bounds)| (slots, epochs, bounds, Vec::new());
        let (slots, epochs, vote_bounds, recent_votes) = Decode::from_ssz_bytes(bytes)
            .or_else(|_| Decode::from_ssz_bytes(bytes).map(add_votes))?;
        let ((first_unreserved_slot, first_unfenced_slot), (first_unfenced_epoch, fixed_epoch)) =
            (slots, epochs);
        Ok(Self {
            first_unreserved_slot,
            first_unfenced_slot,
            first_unfenced_epoch,
            fixed_epoch,
            vote_bounds,
            recent_votes,
        })
    }
}
