//! A state as a manifest and pieces that verify separately, in any order.
//!
//! The manifest holds the fixed-size fields and, for each large list, its length and the roots of
//! its pieces, so it hashes to the state root by itself. A piece is the SSZ encoding of one subtree
//! of a list. Pieces are numbered through the columns, the summaries and then the keys.

use std::sync::Arc;

use cassowary_types::hash::hash_pair;
use cassowary_types::{Decode, Encode, PeriodSummary, Root};
use ssz_derive::{Decode, Encode};

use super::assemble_state;
use super::sections::{Format, write_section};
use crate::column::{CHUNK_BYTES, ChunkTree};
use crate::fields::{Columns, FixedFields, merkleize_fields};
use crate::layout::{
    BUILDER_KEYS, COLUMN_COUNT, COLUMN_LAYOUTS, ListLayout, SUMMARIES, VALIDATOR_KEYS, decode_keys,
};
use crate::{BeaconState, EncodingError, KeyList, MAX_MANIFEST_BYTES, PieceError, Registry};

const MANIFEST_FORMAT: Format = Format { magic: *b"CASMANIF", version: 1 };
const SUMMARIES_LIST: usize = COLUMN_COUNT;
const VALIDATOR_KEYS_LIST: usize = COLUMN_COUNT + 1;
const BUILDER_KEYS_LIST: usize = COLUMN_COUNT + 2;
const LIST_COUNT: usize = COLUMN_COUNT + 3;

#[expect(
    clippy::indexing_slicing,
    reason = "`list` enumerates the state's lists, and is not decoded"
)]
fn get_layout(list: usize) -> ListLayout {
    match list {
        SUMMARIES_LIST => SUMMARIES,
        VALIDATOR_KEYS_LIST => VALIDATOR_KEYS,
        BUILDER_KEYS_LIST => BUILDER_KEYS,
        _ => COLUMN_LAYOUTS[list],
    }
}

/// The items of one piece.
#[derive(Clone, Debug)]
struct PieceRange {
    list: usize,
    items: std::ops::Range<usize>,
}

impl PieceRange {
    fn get_first_chunk(&self) -> usize {
        self.items.start.saturating_mul(get_layout(self.list).get_item_bytes()) / CHUNK_BYTES
    }

    fn get_byte_count(&self) -> usize {
        self.items.len().saturating_mul(get_layout(self.list).get_item_bytes())
    }
}

fn iter_piece_ranges(lengths: [usize; LIST_COUNT]) -> impl Iterator<Item = PieceRange> {
    lengths.into_iter().enumerate().flat_map(|(list, length)| {
        let piece_items = get_layout(list).get_piece_items();
        (0..length).step_by(piece_items).map(move |start| PieceRange {
            list,
            items: start..length.min(start.saturating_add(piece_items)),
        })
    })
}

#[derive(Encode, Decode)]
struct ListEntry {
    length: u32,
    piece_roots: Vec<Root>,
}

#[expect(clippy::indexing_slicing, reason = "it encodes this node's own data")]
impl BeaconState {
    fn get_list_lengths(&self) -> [usize; LIST_COUNT] {
        std::array::from_fn(|list| match list {
            SUMMARIES_LIST => self.summaries.len(),
            VALIDATOR_KEYS_LIST => self.registry.get_validator_keys().len(),
            BUILDER_KEYS_LIST => self.registry.get_builder_keys().len(),
            _ => self.columns.as_trees()[list].len(),
        })
    }

    fn compute_piece_roots(&self, list: usize) -> Vec<Root> {
        match list {
            SUMMARIES_LIST => (self.summaries.as_ssz_bytes().chunks(SUMMARIES.get_piece_bytes()))
                .filter_map(|bytes| SUMMARIES.compute_piece_root(bytes))
                .collect(),
            VALIDATOR_KEYS_LIST => {
                self.registry.get_validator_keys().compute_piece_roots(VALIDATOR_KEYS)
            }
            BUILDER_KEYS_LIST => self.registry.get_builder_keys().compute_piece_roots(BUILDER_KEYS),
            _ => self.columns.as_trees()[list].compute_piece_roots(),
        }
    }

    /// Returns the input of `StateManifest::verify`.
    pub fn encode_manifest(&self) -> Vec<u8> {
        let mut output = Vec::new();
        MANIFEST_FORMAT.write_header(&mut output);
        write_section(&mut output, |output| self.fields.ssz_append(output));
        for (list, length) in self.get_list_lengths().into_iter().enumerate() {
            let piece_roots = self.compute_piece_roots(list);
            let entry = ListEntry { length: length as u32, piece_roots };
            write_section(&mut output, |output| entry.ssz_append(output));
        }
        output
    }

    pub fn get_piece_count(&self) -> usize {
        iter_piece_ranges(self.get_list_lengths()).count()
    }

    /// Returns the input of `StateManifest::verify_piece`, or `None` past the last piece.
    pub fn encode_piece(&self, index: usize) -> Option<Vec<u8>> {
        let range = iter_piece_ranges(self.get_list_lengths()).nth(index)?;
        let (items, registry) = (range.items.clone(), &self.registry);
        let mut output = Vec::with_capacity(range.get_byte_count());
        match range.list {
            SUMMARIES_LIST => {
                self.summaries[items].iter().for_each(|summary| summary.ssz_append(&mut output));
            }
            VALIDATOR_KEYS_LIST => registry.get_validator_keys().encode_range(items, &mut output),
            BUILDER_KEYS_LIST => registry.get_builder_keys().encode_range(items, &mut output),
            list => (self.columns.as_trees()[list].iter_chunk_bytes())
                .skip(range.get_first_chunk())
                .take(range.get_byte_count().div_ceil(CHUNK_BYTES))
                .for_each(|bytes| output.extend_from_slice(bytes)),
        }
        Some(output)
    }
}

/// A manifest that hashes to a state root.
#[derive(Clone, Debug)]
pub struct StateManifest {
    fields: FixedFields,
    lengths: [usize; LIST_COUNT],
    pieces: Vec<(PieceRange, Root)>,
    registry_root: Root,
}

/// A piece that hashes to its root in a manifest.
#[derive(Clone, Debug)]
pub struct VerifiedPiece {
    index: usize,
    root: Root,
    bytes: Vec<u8>,
}

impl StateManifest {
    pub fn verify(bytes: &[u8], state_root: Root) -> Result<Self, PieceError> {
        if bytes.len() > MAX_MANIFEST_BYTES {
            return Err(EncodingError::Malformed("manifest: exceeds MAX_MANIFEST_BYTES").into());
        }
        let mut reader = MANIFEST_FORMAT.read_header(bytes)?;
        let fields: FixedFields = reader.read_ssz("state fields")?;
        let mut lengths = [0; LIST_COUNT];
        let mut list_roots = [Root::ZERO; LIST_COUNT];
        let mut piece_roots = Vec::new();
        for (list, (list_length, list_root)) in lengths.iter_mut().zip(&mut list_roots).enumerate()
        {
            let entry: ListEntry = reader.read_ssz("list entry")?;
            let (layout, length) = (get_layout(list), entry.length as usize);
            let piece_count = length.div_ceil(layout.get_piece_items());
            if !layout.is_valid_length(length) || entry.piece_roots.len() != piece_count {
                return Err(EncodingError::Malformed("list length").into());
            }
            *list_length = length;
            *list_root = layout.compute_root(length, &entry.piece_roots, layout.get_piece_height());
            piece_roots.extend(entry.piece_roots);
        }
        reader.finish()?;

        let [column_roots @ .., summaries_root, validators_root, builders_root] = list_roots;
        let registry_root = hash_pair(validators_root, builders_root);
        let actual =
            merkleize_fields(&fields.get_field_roots(column_roots, summaries_root, registry_root));
        if actual != state_root {
            return Err(PieceError::StateRoot { actual, expected: state_root });
        }
        let pieces = iter_piece_ranges(lengths).zip(piece_roots).collect();
        Ok(Self { fields, lengths, pieces, registry_root })
    }

    pub fn get_piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn verify_piece(&self, index: usize, bytes: &[u8]) -> Result<VerifiedPiece, PieceError> {
        let (range, root) = self.pieces.get(index).ok_or(PieceError::UnknownPiece(index))?;
        if bytes.len() != range.get_byte_count()
            || get_layout(range.list).compute_piece_root(bytes) != Some(*root)
        {
            return Err(PieceError::InvalidPiece(index));
        }
        Ok(VerifiedPiece { index, root: *root, bytes: bytes.to_vec() })
    }
}

/// Collects the pieces of one state.
#[derive(Debug)]
pub struct StateAssembler {
    manifest: StateManifest,
    registry: Option<Arc<Registry>>,
    /// `None` for a missing piece.
    pieces: Vec<Option<Vec<u8>>>,
}

impl StateAssembler {
    /// With the network's `registry` (from the genesis file), no piece of keys is missing. Nor is
    /// a piece whose root shows that it is all zero.
    pub fn new(manifest: StateManifest, registry: Option<&Arc<Registry>>) -> Self {
        let registry = registry.filter(|registry| registry.get_root() == manifest.registry_root);
        let is_known = |(range, root): &(PieceRange, Root)| match range.list {
            SUMMARIES_LIST => false,
            VALIDATOR_KEYS_LIST | BUILDER_KEYS_LIST => registry.is_some(),
            list => get_layout(list).compute_piece_root(&[]) == Some(*root),
        };
        let pieces = manifest.pieces.iter().map(|piece| is_known(piece).then(Vec::new)).collect();
        Self { manifest, registry: registry.cloned(), pieces }
    }

    pub fn get_manifest(&self) -> &StateManifest {
        &self.manifest
    }

    pub fn get_missing_pieces(&self) -> Vec<usize> {
        (0..).zip(&self.pieces).filter_map(|(index, it)| it.is_none().then_some(index)).collect()
    }

    /// Ignores a piece that is not missing, or that belongs to another state.
    pub fn add_piece(&mut self, piece: VerifiedPiece) {
        let is_match = self.manifest.pieces.get(piece.index).is_some_and(|(range, root)| {
            *root == piece.root && range.get_byte_count() == piece.bytes.len()
        });
        if is_match && let Some(bytes) = self.pieces.get_mut(piece.index) {
            bytes.get_or_insert(piece.bytes);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pieces.iter().all(Option::is_some)
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "`list` enumerates the state's lists, and is not decoded"
    )]
    pub fn finish(self) -> Result<BeaconState, PieceError> {
        let StateManifest { fields, lengths, pieces: ranges, .. } = self.manifest;
        let mut trees = std::array::from_fn(|list| ChunkTree::new(get_layout(list), lengths[list]));
        let (mut summaries, mut validator_keys, mut builder_keys) =
            (vec![], KeyList::default(), KeyList::default());
        for (index, ((range, _), bytes)) in ranges.into_iter().zip(self.pieces).enumerate() {
            let bytes = bytes.ok_or(PieceError::MissingPiece(index))?;
            match range.list {
                SUMMARIES_LIST => summaries.extend(
                    Vec::<PeriodSummary>::from_ssz_bytes(&bytes)
                        .map_err(|_| PieceError::InvalidPiece(index))?,
                ),
                VALIDATOR_KEYS_LIST => validator_keys.extend(decode_keys(&bytes)),
                BUILDER_KEYS_LIST => builder_keys.extend(decode_keys(&bytes)),
                list => trees[list].fill_chunks(range.get_first_chunk(), &bytes),
            }
        }
        let registry = self.registry.unwrap_or_else(|| {
            Arc::new(Registry::new(validator_keys, builder_keys, Arc::default()))
        });
        Ok(assemble_state(fields, Columns::from_trees(trees), summaries, registry)?)
    }
}
