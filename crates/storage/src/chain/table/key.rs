//! The columns and keys of a `Table`.

use cassowary_types::{Decode, Root, Slot};

/// A slot and a root, which are those of a block in most columns.
pub type BlockKey = (Slot, Root);

/// A change to the columns or their values needs a new `SUMMARY_FORMAT_VERSION`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// By root alone: a stored block's slot.
    Slot,
    /// A stored block's parent and record.
    Block,
    /// A stored block's children, if it has any.
    Children,
    /// The stored blocks without children.
    Leaf,
    /// The length of a durable payload.
    Payload,
    /// The blocks whose post-state has a file.
    State,
    /// By root alone, under slot 0: the detached records that need this block.
    Detached,
    /// This and the later columns belong to the chain, which describes their values.
    ImportedBlock,
    MissingPayload,
    NeededPayload,
    Context,
    ExitQueues,
    ExitChunk,
    Fold,
    Spill,
}

impl Column {
    pub(super) const COUNT: usize = Self::Spill as usize + 1;
    /// The columns that belong to the chain.
    pub(super) const CHAIN: [Self; Self::COUNT - Self::ImportedBlock as usize] = [
        Self::ImportedBlock,
        Self::MissingPayload,
        Self::NeededPayload,
        Self::Context,
        Self::ExitQueues,
        Self::ExitChunk,
        Self::Fold,
        Self::Spill,
    ];
    /// The columns without values. They have few of the blocks, and are listed from the newest.
    pub(super) const SETS: [Self; 4] =
        [Self::Leaf, Self::State, Self::MissingPayload, Self::NeededPayload];
}

/// The column, the slot in big-endian order, and the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key(pub [u8; 41]);

impl Key {
    pub fn new(column: Column, (slot, root): BlockKey) -> Self {
        let mut bytes = [column as u8; 41];
        bytes[1..9].copy_from_slice(&slot.to_be_bytes());
        bytes[9..].copy_from_slice(root.as_slice());
        Self(bytes)
    }

    pub fn get_column_index(&self) -> usize {
        self.0[0].into()
    }

    pub fn is_by_root(&self) -> bool {
        self.get_column_index() == Column::Slot as usize
    }

    pub fn get_block_key(&self) -> BlockKey {
        let slot_bytes = std::array::from_fn(|index| self.0[1 + index]);
        (Slot::from_be_bytes(slot_bytes), Root::from_slice(&self.0[9..]))
    }

    /// Returns the slot by which the entry with `value` leaves memory and expires.
    pub fn get_entry_slot(&self, value: Option<&[u8]>) -> Slot {
        let slot = value.filter(|_| self.is_by_root()).and_then(|it| Slot::from_ssz_bytes(it).ok());
        slot.unwrap_or(self.get_block_key().0)
    }
}

/// Removes entries of a column from the runs without visiting them.
#[derive(Clone, Copy, Debug, Default, PartialEq, ssz_derive::Encode, ssz_derive::Decode)]
pub(super) struct ColumnBounds {
    pub first_slot: Slot,
    pub first_run_number: u64,
}

/// A Bloom filter of the roots in the runs, so that the lookup of a new block reads no page. Of the
/// absent roots, it accepts one in 500 after 1,000,000 insertions.
#[derive(Clone, Default, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(struct_behaviour = "transparent")]
pub(super) struct RootFilter(Vec<u8>);

impl RootFilter {
    const BYTES: usize = 2 * 1024 * 1024;

    pub fn insert_root(&mut self, root: Root) {
        self.0.resize(Self::BYTES, 0);
        Self::list_bits(root).into_iter().for_each(|(index, mask)| self.0[index] |= mask);
    }

    pub fn may_contain(&self, root: Root) -> bool {
        let is_set = |(index, mask)| self.0.get(index).is_some_and(|byte: &u8| byte & mask != 0);
        Self::list_bits(root).into_iter().all(is_set)
    }

    /// A root is a hash already.
    fn list_bits(root: Root) -> [(usize, u8); 4] {
        bytemuck::cast::<_, [[u8; 8]; 4]>(root.0)
            .map(u64::from_le_bytes)
            .map(|word| ((word / 8) as usize % Self::BYTES, 1 << (word % 8)))
    }
}
