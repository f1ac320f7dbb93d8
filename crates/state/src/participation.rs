//! Participation flags, stored as one bit string per slot and flag and indexed by committee
//! position, so that a block's changes are contiguous.

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Slot, iter_set_bits};

use crate::Shuffling;
use crate::column::{ChunkTree, Column};
use crate::layout::PARTICIPATION;

pub const SOURCE_FLAG: usize = 0;
pub const TARGET_FLAG: usize = 1;
pub const HEAD_FLAG: usize = 2;
pub const FLAG_COUNT: usize = 3;
const ALL_FLAGS: u8 = (1 << FLAG_COUNT) - 1;
const BIT_STRING_COUNT: usize = SLOTS_PER_EPOCH as usize * FLAG_COUNT;

/// The flags of one epoch.
#[derive(Clone)]
pub struct Participation(pub Column<u64>);

impl Participation {
    pub fn get_word_count(validator_count: usize) -> usize {
        validator_count.div_ceil(SLOTS_PER_EPOCH as usize).div_ceil(64) * BIT_STRING_COUNT
    }

    pub fn new(validator_count: usize) -> Self {
        Self(ChunkTree::new(PARTICIPATION, Self::get_word_count(validator_count)).into())
    }

    /// Returns whether each slot's bit strings cover a committee of `active_count` validators.
    pub fn has_capacity(&self, active_count: usize) -> bool {
        self.0.len().is_multiple_of(BIT_STRING_COUNT)
            && self.0.len() >= Self::get_word_count(active_count)
    }

    fn get_word_range(&self, slot: Slot, flag: usize) -> std::ops::Range<usize> {
        let stride = self.0.len() / BIT_STRING_COUNT;
        let start = ((slot % SLOTS_PER_EPOCH) as usize * FLAG_COUNT + flag) * stride;
        start..start + stride
    }

    pub fn iter_words(&self, slot: Slot, flag: usize) -> impl Iterator<Item = u64> {
        self.get_word_range(slot, flag).map(|index| self.0.get(index))
    }

    /// Returns the bits of the committee positions from `64 * index`.
    pub fn get_word(&self, slot: Slot, flag: usize, index: usize) -> u64 {
        self.0.get(self.get_word_range(slot, flag).start + index)
    }

    pub fn has_flag(&self, slot: Slot, flag: usize, position: usize) -> bool {
        self.get_word(slot, flag, position / 64) >> (position % 64) & 1 == 1
    }

    /// Sets `flag` at the positions in `words`, and returns those that did not have it.
    pub fn add_flag(&mut self, slot: Slot, flag: usize, words: &[u64]) -> Vec<u64> {
        let range = self.get_word_range(slot, flag);
        let add_word = |(index, word): (usize, &u64)| {
            let old_word = self.0.get(index);
            self.0.set(index, old_word | word);
            word & !old_word
        };
        range.zip(words).map(add_word).collect()
    }

    /// Returns the flags of each activated validator as a bit mask. The mask of an exited one is
    /// unspecified. Visits only the unset bits, which are few on a healthy chain.
    pub fn expand_flags(&self, shuffling: &Shuffling) -> Vec<u8> {
        let validator_count = shuffling.get_activated_count();
        if self.0.is_zero() {
            return vec![0; validator_count];
        }
        let mut masks = vec![ALL_FLAGS; validator_count];
        for slot in 0..SLOTS_PER_EPOCH {
            let committee = shuffling.get_committee(slot);
            let members: &[_] = &committee;
            let [source, target, head] =
                [SOURCE_FLAG, TARGET_FLAG, HEAD_FLAG].map(|flag| self.iter_words(slot, flag));
            for (members, ((source, target), head)) in
                members.chunks(64).zip(source.zip(target).zip(head))
            {
                let incomplete_bits = (!(source & target & head)).to_le_bytes();
                for offset in iter_set_bits(&incomplete_bits).take_while(|it| *it < members.len()) {
                    let get_flag = |word: u64, flag: usize| ((word >> offset & 1) as u8) << flag;
                    masks[members[offset] as usize] = get_flag(source, SOURCE_FLAG)
                        | get_flag(target, TARGET_FLAG)
                        | get_flag(head, HEAD_FLAG);
                }
            }
        }
        masks
    }
}
