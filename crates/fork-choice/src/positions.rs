//! The storage form of sets of committee positions.

use std::borrow::Cow;

pub(crate) use cassowary_types::{PositionSet, PositionSlice};

/// A position set at rest. A few late votes spread over a committee are smaller as a list.
pub(crate) enum PackedPositions {
    Bitmap(PositionSet),
    /// In increasing order, not empty.
    List(Box<[u32]>),
}

impl PackedPositions {
    /// Returns the smaller representation of `set`.
    pub fn pack(set: PositionSet) -> Self {
        let position_count = set.count_members();
        if position_count * size_of::<u32>() >= set.get_heap_bytes() {
            return Self::Bitmap(set);
        }
        let mut positions = Vec::with_capacity(position_count);
        positions.extend(set.iter().map(|position| position as u32));
        Self::List(positions.into())
    }

    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Bitmap(set) => set.get_heap_bytes(),
            Self::List(positions) => size_of_val(&**positions),
        }
    }

    pub fn unpack(&self) -> Cow<'_, PositionSet> {
        match self {
            Self::Bitmap(set) => Cow::Borrowed(set),
            Self::List(positions) => {
                Cow::Owned(PositionSet::from_positions(positions.iter().map(|&it| it as usize)))
            }
        }
    }
}
