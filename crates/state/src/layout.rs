//! The Merkle geometry of the state's large lists, shared by hashing, encoding and pieces.

use cassowary_types::constants::{MAX_PERIOD_COUNT, MAX_VALIDATOR_COUNT, SLOTS_PER_PERIOD};
use cassowary_types::merkle::{merkleize, merkleize_bytes, merkleize_from_height, mix_in_length};
use cassowary_types::{Decode, PeriodSummary, PublicKey, Root, TreeHash, hash};

use crate::{MAX_BUILDER_COUNT, MAX_LIST_LENGTH, MAX_PIECE_BYTES};

pub const KEY_BYTES: usize = 48;
const SUMMARY_BYTES: usize = 265;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ItemKind {
    /// Integers or roots of this many bytes, packed into leaves.
    Packed(usize),
    PublicKey,
    PeriodSummary,
}

/// An SSZ list or vector of fixed-size items.
#[derive(Clone, Copy, Debug)]
pub struct ListLayout {
    kind: ItemKind,
    /// The maximum item count, a power of two.
    limit: usize,
    is_vector: bool,
}

pub const COLUMN_COUNT: usize = 9;
/// In the order of `Columns::as_trees`.
pub const COLUMN_LAYOUTS: [ListLayout; COLUMN_COUNT] = [
    BLOCK_ROOTS,
    U64_PER_VALIDATOR,
    U16_PER_VALIDATOR,
    U8_PER_VALIDATOR,
    U32_PER_VALIDATOR,
    PARTICIPATION,
    PARTICIPATION,
    U32_PER_VALIDATOR,
    U32_PER_VALIDATOR,
];
pub const BLOCK_ROOTS: ListLayout =
    ListLayout { kind: ItemKind::Packed(32), limit: SLOTS_PER_PERIOD as usize, is_vector: true };
pub const U8_PER_VALIDATOR: ListLayout = ListLayout::new(ItemKind::Packed(1), MAX_VALIDATOR_COUNT);
pub const U16_PER_VALIDATOR: ListLayout = ListLayout::new(ItemKind::Packed(2), MAX_VALIDATOR_COUNT);
pub const U32_PER_VALIDATOR: ListLayout = ListLayout::new(ItemKind::Packed(4), MAX_VALIDATOR_COUNT);
pub const U64_PER_VALIDATOR: ListLayout = ListLayout::new(ItemKind::Packed(8), MAX_VALIDATOR_COUNT);
pub const PARTICIPATION: ListLayout = ListLayout::new(ItemKind::Packed(8), 1 << 16);
pub const SUMMARIES: ListLayout = ListLayout::new(ItemKind::PeriodSummary, MAX_PERIOD_COUNT);
pub const VALIDATOR_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_VALIDATOR_COUNT);
/// Any list of keys in version 2.
pub const LEDGER_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_LIST_LENGTH);
pub const BUILDER_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_BUILDER_COUNT);

pub fn decode_keys(bytes: &[u8]) -> impl ExactSizeIterator<Item = PublicKey> {
    bytes.as_chunks().0.iter().map(|key| PublicKey(key.into()))
}

/// Returns the root of a tree of `height` whose first leaves are the roots of `keys`.
pub fn compute_keys_root(keys: &[PublicKey], height: usize) -> Root {
    let mut blocks = vec![[0; 64]; keys.len()];
    for (block, key) in blocks.iter_mut().zip(keys) {
        block[..KEY_BYTES].copy_from_slice(key.0.as_slice());
    }
    let mut leaves = vec![0; blocks.len() * 32];
    hash::hash_blocks(blocks.as_flattened(), &mut leaves);
    merkleize_bytes(&leaves, height)
}

impl ListLayout {
    const fn new(kind: ItemKind, limit: usize) -> Self {
        Self { kind, limit, is_vector: false }
    }

    pub fn get_item_bytes(&self) -> usize {
        match self.kind {
            ItemKind::Packed(item_bytes) => item_bytes,
            ItemKind::PublicKey => KEY_BYTES,
            ItemKind::PeriodSummary => SUMMARY_BYTES,
        }
    }

    pub fn is_valid_length(&self, length: usize) -> bool {
        if self.is_vector { length == self.limit } else { length <= self.limit }
    }

    /// Returns the height of a subtree of `item_count` items, a power of two.
    fn get_height(&self, item_count: usize) -> usize {
        match self.kind {
            ItemKind::Packed(item_bytes) => (item_count * item_bytes / 32).ilog2() as usize,
            _ => item_count.ilog2() as usize,
        }
    }

    /// Returns the item count of a full piece, which is a subtree of the list.
    pub fn get_piece_items(&self) -> usize {
        self.limit.min(1 << (MAX_PIECE_BYTES / self.get_item_bytes()).ilog2())
    }

    pub fn get_piece_bytes(&self) -> usize {
        self.get_piece_items() * self.get_item_bytes()
    }

    pub fn get_piece_height(&self) -> usize {
        self.get_height(self.get_piece_items())
    }

    /// Returns the root of the piece whose items have the SSZ encoding `bytes`, or `None` if an
    /// item is malformed. `bytes` must not exceed `get_piece_bytes`.
    pub fn compute_piece_root(&self, bytes: &[u8]) -> Option<Root> {
        let height = self.get_piece_height();
        Some(match self.kind {
            ItemKind::Packed(_) => merkleize_bytes(bytes, height),
            ItemKind::PublicKey => compute_keys_root(&Vec::from_iter(decode_keys(bytes)), height),
            ItemKind::PeriodSummary => {
                let summaries = Vec::<PeriodSummary>::from_ssz_bytes(bytes).ok()?;
                let leaves: Vec<Root> = summaries.iter().map(TreeHash::tree_hash_root).collect();
                merkleize(&leaves, height)
            }
        })
    }

    /// Returns the hash tree root of `length` items, given their subtree roots at `height`.
    pub fn compute_root(&self, length: usize, nodes: &[Root], height: usize) -> Root {
        let root = merkleize_from_height(nodes, height, self.get_height(self.limit));
        if self.is_vector { root } else { mix_in_length(root, length) }
    }
}
