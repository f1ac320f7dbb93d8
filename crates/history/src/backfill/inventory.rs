//! The units of download, and sets of them.

use std::ops::{Index, IndexMut, Range};

use cassowary_types::Slot;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};

/// Slots whose payloads form one item. An item can take several responses.
pub const PAYLOAD_ITEM_SLOTS: u64 = 32;

/// In the order in which equally rare items are requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ItemKind {
    StatePiece,
    Period,
    Records,
    Payloads,
    /// The blocks of a chunk whose records are stored.
    Blocks,
}

impl ItemKind {
    pub const ALL: [Self; 5] =
        [Self::StatePiece, Self::Period, Self::Records, Self::Payloads, Self::Blocks];
    pub const HISTORY: [Self; 4] = [Self::Period, Self::Records, Self::Payloads, Self::Blocks];

    /// Returns the number of slots that one item spans.
    pub const fn get_slot_count(self) -> u64 {
        match self {
            Self::StatePiece => 1,
            Self::Period => SLOTS_PER_PERIOD,
            Self::Records | Self::Blocks => SLOTS_PER_CHUNK,
            Self::Payloads => PAYLOAD_ITEM_SLOTS,
        }
    }

    /// Returns the item that contains `slot`.
    pub const fn get_item_at(self, slot: Slot) -> Item {
        Item { kind: self, index: slot / self.get_slot_count() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub kind: ItemKind,
    pub index: u64,
}

impl Item {
    pub const fn get_slots(self) -> Range<Slot> {
        let start_slot = self.index.saturating_mul(self.kind.get_slot_count());
        start_slot..start_slot.saturating_add(self.kind.get_slot_count())
    }
}

/// A further piece of an item that has begun to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Payload { slot: Slot, index: u32 },
    Blocks { start_slot: Slot },
}

/// What one request asks for: an item from its start, or a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Piece {
    pub item: Item,
    pub part: Option<Part>,
}

impl crate::download::RequestedData for Piece {
    fn overlaps(&self, other: &Self) -> bool {
        self == other
    }
}

/// What a peer says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerInventory {
    pub items: Inventory,
    /// The items that it has just uploaded. Only those of a peer that is not downloading count.
    pub recent_uploads: Inventory,
    /// It will have more items.
    pub is_downloading: bool,
    /// It runs release 0.5.3, and sends no `Part`.
    pub is_legacy: bool,
}

impl PeerInventory {
    /// Returns the items that count towards rarity: those of which a joiner is known to have a copy.
    pub(super) fn get_counted_items(&self) -> &Inventory {
        if self.is_downloading { &self.items } else { &self.recent_uploads }
    }
}

/// A bitmap of item indices. It has no trailing zero word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ItemSet {
    words: Vec<u64>,
}

pub(super) fn iter_word(word_index: usize, word: u64) -> impl Iterator<Item = u64> {
    cassowary_types::iter_word_bits(word_index, word).map(|index| index as u64)
}

impl ItemSet {
    /// Returns the indices below `end` of a bitmap whose first `skipped_word_count` words are zero
    /// and followed by `words`. The allocation is bounded by `end`.
    pub fn from_words(skipped_word_count: usize, words: &[u64], end: u64) -> Self {
        let all_words = std::iter::repeat_n(0, skipped_word_count).chain(words.iter().copied());
        let mut set = Self { words: all_words.take(end.div_ceil(64) as usize).collect() };
        if let Some(word) = set.words.get_mut(end as usize / 64) {
            *word &= (1 << (end % 64)) - 1;
        }
        set.trim();
        set
    }

    /// Returns the number of leading zero words, and the words after them.
    pub fn to_words(&self) -> (usize, &[u64]) {
        let skipped_word_count = self.words.iter().take_while(|word| **word == 0).count();
        (skipped_word_count, &self.words[skipped_word_count..])
    }

    pub fn contains(&self, index: u64) -> bool {
        self.get_word(index as usize / 64) >> (index % 64) & 1 == 1
    }

    pub fn insert(&mut self, index: u64) {
        let word_index = index as usize / 64;
        if self.words.len() <= word_index {
            self.words.resize(word_index + 1, 0);
        }
        self.words[word_index] |= 1 << (index % 64);
    }

    pub fn insert_range(&mut self, mut indices: Range<u64>) {
        while !indices.is_empty() {
            let (first_index, end) = (indices.start, indices.end.min((indices.start | 63) + 1));
            self.insert(first_index);
            self.words[first_index as usize / 64] |=
                u64::MAX >> (64 - (end - first_index)) << (first_index % 64);
            indices.start = end;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.words.iter().enumerate().flat_map(|(index, word)| iter_word(index, *word))
    }

    pub fn remove(&mut self, index: u64) {
        if let Some(word) = self.words.get_mut(index as usize / 64) {
            *word &= !(1 << (index % 64));
            self.trim();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn count_items(&self) -> u64 {
        self.words.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns one more than the highest index.
    pub fn get_end(&self) -> u64 {
        let unused_bit_count = self.words.last().map_or(0, |word| word.leading_zeros());
        self.words.len() as u64 * 64 - u64::from(unused_bit_count)
    }

    /// Returns the indices that are not in `other`, in ascending order.
    pub fn iter_difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u64> + 'a {
        let words = self.words.iter().enumerate();
        words.flat_map(|(index, word)| iter_word(index, word & !other.get_word(index)))
    }

    pub(super) fn get_word(&self, word_index: usize) -> u64 {
        self.words.get(word_index).copied().unwrap_or(0)
    }

    pub(super) fn get_word_count(&self) -> usize {
        self.words.len()
    }

    fn trim(&mut self) {
        while self.words.pop_if(|word| *word == 0).is_some() {}
    }
}

impl FromIterator<u64> for ItemSet {
    fn from_iter<Indices: IntoIterator<Item = u64>>(indices: Indices) -> Self {
        let mut set = Self::default();
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}

/// A set of items of every kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory([ItemSet; ItemKind::ALL.len()]);

impl Inventory {
    pub fn contains(&self, item: Item) -> bool {
        self[item.kind].contains(item.index)
    }

    pub fn insert(&mut self, item: Item) {
        self[item.kind].insert(item.index);
    }

    pub fn remove(&mut self, item: Item) {
        self[item.kind].remove(item.index);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(ItemSet::is_empty)
    }

    pub fn count_items(&self) -> u64 {
        self.0.iter().map(ItemSet::count_items).sum()
    }

    fn iter_common_words(&self, other: &Self) -> impl Iterator<Item = u64> {
        (self.0.iter().zip(&other.0))
            .flat_map(|(set, other_set)| set.words.iter().zip(&other_set.words))
            .map(|(word, other_word)| word & other_word)
    }

    pub fn intersects(&self, other: &Self) -> bool {
        self.iter_common_words(other).any(|word| word != 0)
    }

    pub fn count_common_items(&self, other: &Self) -> u32 {
        self.iter_common_words(other).map(u64::count_ones).sum()
    }

    pub fn iter_difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Item> + 'a {
        ItemKind::ALL.into_iter().flat_map(|kind| {
            self[kind].iter_difference(&other[kind]).map(move |index| Item { kind, index })
        })
    }
}

impl Index<ItemKind> for Inventory {
    type Output = ItemSet;

    fn index(&self, kind: ItemKind) -> &ItemSet {
        &self.0[kind as usize]
    }
}

impl IndexMut<ItemKind> for Inventory {
    fn index_mut(&mut self, kind: ItemKind) -> &mut ItemSet {
        &mut self.0[kind as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_round_trip_and_are_truncated_at_the_end_index() {
        let set: ItemSet = [130, 191, 192, 300].into_iter().collect();
        let (skipped_word_count, words) = set.to_words();
        assert_eq!((skipped_word_count, set.get_end()), (2, 301));
        assert_eq!(ItemSet::from_words(skipped_word_count, words, 301), set);
        assert_eq!(ItemSet::from_words(2, words, 192), [130, 191].into_iter().collect());
        assert_eq!(ItemSet::from_words(2, words, 191), [130].into_iter().collect());
        assert!(ItemSet::from_words(usize::MAX, words, 1000).is_empty());
    }
}
