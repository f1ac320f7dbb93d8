//! A set of slots within one chunk.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Slot, iter_set_bits};

/// One bit for each value of `slot % 256`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(struct_behaviour = "transparent")]
pub struct SlotSet([u8; 32]);

fn get_slot(chunk_index: u64, offset: usize) -> Slot {
    chunk_index.saturating_mul(SLOTS_PER_CHUNK).saturating_add(offset as u64)
}

impl SlotSet {
    pub fn contains(&self, slot: Slot) -> bool {
        self.0
            .get((slot % SLOTS_PER_CHUNK / 8) as usize)
            .is_some_and(|it| it >> (slot % 8) & 1 == 1)
    }

    pub fn set(&mut self, slot: Slot, is_member: bool) {
        let Some(byte) = self.0.get_mut((slot % SLOTS_PER_CHUNK / 8) as usize) else { return };
        *byte = *byte & !(1 << (slot % 8)) | u8::from(is_member) << (slot % 8);
    }

    pub fn is_empty(&self) -> bool {
        self.0 == [0; 32]
    }

    #[must_use]
    pub fn subtract(&self, other: &Self) -> Self {
        let mut bytes = self.0;
        bytes.iter_mut().zip(other.0).for_each(|(byte, removed_bits)| *byte &= !removed_bits);
        Self(bytes)
    }

    /// Yields the members in increasing order, as slots of chunk `chunk_index`.
    pub fn iter_slots(&self, chunk_index: u64) -> impl Iterator<Item = Slot> + '_ {
        iter_set_bits(&self.0).map(move |offset| get_slot(chunk_index, offset))
    }

    /// Returns the highest member, as a slot of chunk `chunk_index`.
    pub fn get_last_slot(&self, chunk_index: u64) -> Option<Slot> {
        let (byte_index, byte) = self.0.iter().enumerate().rfind(|(_, byte)| **byte != 0)?;
        Some(get_slot(chunk_index, byte_index << 3 | byte.ilog2() as usize))
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.set(slot, true));
        set
    }
}
