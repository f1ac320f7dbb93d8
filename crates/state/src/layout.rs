//! The Merkle geometry of the state's large lists, shared by hashing, encoding and pieces.

use cassowary_types::constants::{MAX_PERIOD_COUNT, MAX_VALIDATOR_COUNT, SLOTS_PER_PERIOD};
use cassowary_types::merkle::*;
use cassowary_types::{Decode, PeriodSummary, PublicKey, Root, TreeHash, hash};

use crate::ledger::{AccountRow, DepositRow, SlashingRow};
use crate::{MAX_BUILDER_COUNT, MAX_LIST_LENGTH, MAX_PIECE_BYTES};

pub const KEY_BYTES: usize = 48;
const SUMMARY_BYTES: usize = 265;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ItemKind {
    /// Items of this many bytes, packed into leaves. A list of larger items than a leaf hashes as the
    /// list of their leaves.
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
    /// Whether its chunks are compressed in memory, which makes a read of one item several times slower.
    is_compressible: bool,
}

pub const COLUMN_COUNT: usize = 9;
pub const LEDGER_COLUMN_COUNT: usize = 9;
/// In the order of `LedgerColumns::as_trees`.
pub const LEDGER_COLUMN_LAYOUTS: [ListLayout; LEDGER_COLUMN_COUNT] = [
    ListLayout::for_column::<AccountRow>(MAX_LIST_LENGTH),
    ListLayout::for_compressible_column::<u16>(MAX_LIST_LENGTH),
    ListLayout::for_compressible_column::<u32>(MAX_LIST_LENGTH),
    ListLayout::for_compressible_column::<u32>(MAX_LIST_LENGTH),
    ListLayout::for_column::<SlashingRow>(MAX_LIST_LENGTH),
    ListLayout::for_column::<DepositRow>(MAX_LIST_LENGTH),
    ListLayout::for_column::<u64>(MAX_LIST_LENGTH),
    ListLayout::for_column::<u32>(MAX_LIST_LENGTH),
    ListLayout::for_column::<u32>(MAX_LIST_LENGTH),
];
/// The column that version 3 adds.
pub const WEIGHT_DIFFERENCES: ListLayout =
    ListLayout::for_compressible_column::<[i16; 2]>(MAX_LIST_LENGTH);
pub const BLOCK_ROOTS: ListLayout =
    ListLayout { is_vector: true, ..ListLayout::for_column::<Root>(SLOTS_PER_PERIOD as usize) };
pub const PARTICIPATION: ListLayout = ListLayout::for_column::<u64>(1 << 16);
pub const SUMMARIES: ListLayout = ListLayout::new(ItemKind::PeriodSummary, MAX_PERIOD_COUNT);
pub const VALIDATOR_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_VALIDATOR_COUNT);
/// Any list of keys in version 2.
pub const LEDGER_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_LIST_LENGTH);
pub const BUILDER_KEYS: ListLayout = ListLayout::new(ItemKind::PublicKey, MAX_BUILDER_COUNT);

/// In the order of `Columns::as_trees`. The limits set the depths of the trees.
pub fn get_column_layouts(has_ledger: bool) -> [ListLayout; COLUMN_COUNT] {
    let limit = if has_ledger { MAX_LIST_LENGTH } else { MAX_VALIDATOR_COUNT };
    [
        BLOCK_ROOTS,
        ListLayout::for_compressible_column::<u64>(limit),
        ListLayout::for_column::<u16>(limit),
        ListLayout::for_column::<u8>(limit),
        ListLayout::for_column::<u32>(limit),
        PARTICIPATION,
        PARTICIPATION,
        ListLayout::for_column::<u32>(limit),
        ListLayout::for_compressible_column::<u32>(limit),
    ]
}

/// In the order of `BeaconState::iter_trees`.
pub fn iter_column_layouts(version: u32) -> impl Iterator<Item = ListLayout> {
    let has_ledger = version >= 2;
    let ledger_layouts = has_ledger.then_some(LEDGER_COLUMN_LAYOUTS).into_iter().flatten();
    get_column_layouts(has_ledger)
        .into_iter()
        .chain(ledger_layouts)
        .chain((version >= 3).then_some(WEIGHT_DIFFERENCES))
}

/// Returns the layouts of the validator keys and of the builder keys.
pub fn get_registry_layouts(has_ledger: bool) -> [ListLayout; 2] {
    if has_ledger { [LEDGER_KEYS; 2] } else { [VALIDATOR_KEYS, BUILDER_KEYS] }
}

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
        Self { kind, limit, is_vector: false, is_compressible: false }
    }

    pub const fn for_column<Item>(limit: usize) -> Self {
        Self::new(ItemKind::Packed(size_of::<Item>()), limit)
    }

    const fn for_compressible_column<Item>(limit: usize) -> Self {
        assert!(size_of::<Item>() <= size_of::<u64>());
        Self { is_compressible: true, ..Self::for_column::<Item>(limit) }
    }

    pub fn is_compressible(&self) -> bool {
        self.is_compressible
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

    /// Returns the branch from leaf `index` to the hash tree root of a list of `length` items. Its
    /// subtree of `height` has the leaves `leaves`, and all such subtrees have the roots `nodes`.
    pub fn compute_branch(
        &self,
        (length, index): (usize, usize),
        leaves: &[Root],
        nodes: &[Root],
        height: usize,
    ) -> Vec<Root> {
        let mut branch = compute_branch(leaves, index % (1 << height), height);
        branch.extend((height..self.get_height(self.limit)).map(|level| {
            let start = ((index >> level) ^ 1) << (level - height);
            let siblings = nodes.iter().skip(start).take(1 << (level - height));
            merkleize_from_height(&Vec::from_iter(siblings.copied()), height, level)
        }));
        branch.push(pack_u64(length as u64));
        branch
    }

    /// Returns the hash tree root of `length` items, given their subtree roots at `height`.
    pub fn compute_root(&self, length: usize, nodes: &[Root], height: usize) -> Root {
        let root = merkleize_from_height(nodes, height, self.get_height(self.limit));
        match self.kind {
            _ if self.is_vector => root,
            ItemKind::Packed(item_bytes) => mix_in_length(root, length * item_bytes.div_ceil(32)),
            _ => mix_in_length(root, length),
        }
    }
}
