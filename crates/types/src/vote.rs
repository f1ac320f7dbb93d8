//! Votes of slot committees, payload timeliness committees and sync committees.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use ssz_types::{BitList, BitVector, VariableList};
use typenum::U512;

use crate::constants::MaxCommitteeSize;
use crate::{Checkpoint, Root, Signature, Slot};

/// One bit per seat of a PTC or a sync committee.
pub type SeatBits = BitVector<U512>;

ssz_container! {
    #[derive(Copy, Default, Hash, PartialOrd, Ord)]
    pub struct AttestationData {
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        /// Selects the block's full branch. False if `slot` is the block's own slot.
        pub payload_present: bool,
        pub beacon_block_root: Root,
        pub source: Checkpoint,
        pub target: Checkpoint,
    }

    /// Votes of the committee of `data.slot`, from a single vote to the whole committee. Bit `i`
    /// stands for committee position `first_position + i`.
    pub struct Attestation {
        #[serde(with = "serde_utils::quoted_u64")]
        pub first_position: u64,
        pub aggregation_bits: BitList<MaxCommitteeSize>,
        pub data: AttestationData,
        pub signature: Signature,
    }

    pub struct IndexedAttestation {
        /// Strictly increasing validator indices.
        #[serde(with = "ssz_types::serde_utils::quoted_u64_var_list")]
        pub attesting_indices: VariableList<u64, MaxCommitteeSize>,
        pub data: AttestationData,
        pub signature: Signature,
    }

    pub struct AttesterSlashing {
        pub attestation_1: IndexedAttestation,
        pub attestation_2: IndexedAttestation,
    }

    #[derive(Copy, Default, Hash, PartialOrd, Ord)]
    pub struct PayloadAttestationData {
        pub beacon_block_root: Root,
        /// The slot of the block.
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        pub payload_present: bool,
    }

    /// Votes of PTC seats. A validator with several seats signs once per seat.
    pub struct PayloadAttestation {
        pub aggregation_bits: SeatBits,
        pub data: PayloadAttestationData,
        pub signature: Signature,
    }

    /// Signatures made in `slot` by seats of the sync committee of `slot + 1`.
    pub struct SyncVote {
        #[serde(with = "serde_utils::quoted_u64")]
        pub slot: Slot,
        pub beacon_block_root: Root,
        pub aggregation_bits: SeatBits,
        pub signature: Signature,
    }
}

/// Yields the index of each set bit of little-endian `bytes`, in increasing order.
pub fn iter_set_bits(bytes: &[u8]) -> impl Iterator<Item = usize> + Clone + '_ {
    SetBits { bytes, word: 0, next_index: 0 }
}

#[derive(Clone)]
struct SetBits<'a> {
    bytes: &'a [u8],
    word: u64,
    /// The index of the first bit of `bytes`.
    next_index: usize,
}

impl Iterator for SetBits<'_> {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        while self.word == 0 {
            if self.bytes.is_empty() {
                return None;
            }
            (self.word, self.bytes) = match self.bytes.split_first_chunk() {
                Some((first, rest)) => (u64::from_le_bytes(*first), rest),
                None => {
                    (self.bytes.iter().rfold(0, |word, it| word << 8 | u64::from(*it)), &[][..])
                }
            };
            self.next_index = self.next_index.wrapping_add(64);
        }
        let index = self.next_index.wrapping_sub(64) | self.word.trailing_zeros() as usize;
        self.word &= self.word.wrapping_sub(1);
        Some(index)
    }
}

impl Attestation {
    /// Returns whether every bit stands for a position below `committee_size`.
    pub fn fits_committee(&self, committee_size: usize) -> bool {
        let end_position = self.first_position.checked_add(self.aggregation_bits.len() as u64);
        end_position.is_some_and(|end_position| end_position <= committee_size as u64)
    }

    /// Yields the signers' committee positions. Check `fits_committee` before indexing with them.
    pub fn iter_positions(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        let first_position = self.first_position as usize;
        iter_set_bits(self.aggregation_bits.as_slice())
            .map(move |index| first_position.saturating_add(index))
    }
}

impl AttestationData {
    /// Returns whether signing both `self` and `other` is a double vote, or `self` surrounds `other`.
    pub fn is_slashable_with(&self, other: &Self) -> bool {
        let is_double_vote = self != other && self.target.epoch == other.target.epoch;
        let is_surround_vote =
            self.source.epoch < other.source.epoch && other.target.epoch < self.target.epoch;
        is_double_vote || is_surround_vote
    }
}
