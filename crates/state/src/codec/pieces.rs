//! A state as a manifest and pieces that verify separately, in any order.
//!
//! The manifest holds the fixed-size fields and, for each large list, its length and the roots of
//! its pieces, so it hashes to the state root by itself. A piece is the SSZ encoding of one subtree
//! of a list. Pieces are numbered through the lists in the order of `list_layouts`.

use std::ops::Range;
use std::sync::Arc;

use cassowary_types::hash::hash_pair;
use cassowary_types::{Decode, Encode, PeriodSummary, Role, Root};
use ssz_derive::{Decode, Encode};

use super::sections::{Format, open_slice, write_section};
use super::{LATEST_FORMAT_VERSION, Lists, StateHead};
use crate::column::{CHUNK_BYTES, ChunkTree};
use crate::layout::*;
use crate::ledger::LedgerFields;
use crate::{
    BeaconState, EncodingError, KeyCounts, KeyList, MAX_MANIFEST_BYTES, PieceError, Registry,
};

const MANIFEST_FORMAT: Format = Format { magic: *b"CASMANIF", version: LATEST_FORMAT_VERSION };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ListId {
    /// By its position in `Lists::columns`.
    Column(usize),
    Summaries,
    Keys(Role),
    AccountKeys,
}

fn list_layouts(version: u32) -> Vec<(ListId, ListLayout)> {
    let has_ledger = version >= 2;
    let mut layouts = Vec::from_iter((0..).map(ListId::Column).zip(iter_column_layouts(version)));
    let [validator_keys, builder_keys] = get_registry_layouts(has_ledger);
    layouts.push((ListId::Summaries, SUMMARIES));
    layouts.push((ListId::Keys(Role::Validator), validator_keys));
    layouts.push((ListId::Keys(Role::Builder), builder_keys));
    layouts.extend(has_ledger.then_some((ListId::AccountKeys, LEDGER_KEYS)));
    layouts
}

/// The items of one list, or of one of its pieces.
#[derive(Clone, Debug)]
struct ItemRange {
    list: ListId,
    layout: ListLayout,
    items: Range<usize>,
}

impl ItemRange {
    fn get_first_chunk(&self) -> usize {
        self.items.start.saturating_mul(self.layout.get_item_bytes()) / CHUNK_BYTES
    }

    fn get_byte_count(&self) -> usize {
        self.items.len().saturating_mul(self.layout.get_item_bytes())
    }

    fn into_pieces(self) -> impl Iterator<Item = Self> {
        let (piece_items, end) = (self.layout.get_piece_items(), self.items.end);
        self.items.clone().step_by(piece_items).map(move |start| Self {
            items: start..end.min(start.saturating_add(piece_items)),
            ..self
        })
    }
}

#[derive(Encode, Decode)]
struct ListEntry {
    length: u32,
    piece_roots: Vec<Root>,
}

enum ListView<'a> {
    Column(&'a ChunkTree),
    Summaries(&'a [PeriodSummary]),
    Keys(&'a KeyList),
}

#[expect(clippy::indexing_slicing, reason = "it encodes this node's own data")]
impl BeaconState {
    fn get_list(&self, list: ListId) -> ListView<'_> {
        match list {
            ListId::Column(index) => ListView::Column(Vec::from_iter(self.iter_trees())[index]),
            ListId::Summaries => ListView::Summaries(&self.summaries),
            ListId::Keys(role) => ListView::Keys(self.registry.get_keys(role)),
            ListId::AccountKeys => ListView::Keys(&self.get_ledger().account_keys),
        }
    }

    fn iter_lists(&self) -> impl Iterator<Item = ItemRange> {
        list_layouts(self.get_format_version()).into_iter().map(|(list, layout)| {
            let length = match self.get_list(list) {
                ListView::Column(tree) => tree.len(),
                ListView::Summaries(summaries) => summaries.len(),
                ListView::Keys(keys) => keys.len(),
            };
            ItemRange { list, layout, items: 0..length }
        })
    }

    /// Returns the input of `StateManifest::verify`.
    pub fn encode_manifest(&self) -> Vec<u8> {
        let mut output = Vec::new();
        Format { version: self.get_format_version(), ..MANIFEST_FORMAT }.write_header(&mut output);
        write_section(&mut output, |output| self.fields.ssz_append(output));
        if let Some(ledger) = &self.ledger {
            ledger.fields.write_sections(&mut output);
        }
        for range in self.iter_lists() {
            let length = range.items.len() as u32;
            let piece_roots = match self.get_list(range.list) {
                ListView::Column(tree) => tree.compute_piece_roots(),
                ListView::Keys(keys) => keys.compute_piece_roots(range.layout),
                ListView::Summaries(_) => (range.into_pieces())
                    .filter_map(|piece| SUMMARIES.compute_piece_root(&self.encode_items(piece)))
                    .collect(),
            };
            write_section(&mut output, |output| {
                ListEntry { length, piece_roots }.ssz_append(output)
            });
        }
        output
    }

    pub fn get_piece_count(&self) -> usize {
        self.iter_lists().flat_map(ItemRange::into_pieces).count()
    }

    /// Returns the input of `StateManifest::verify_piece`, or `None` past the last piece.
    pub fn encode_piece(&self, index: usize) -> Option<Vec<u8>> {
        Some(self.encode_items(self.iter_lists().flat_map(ItemRange::into_pieces).nth(index)?))
    }

    fn encode_items(&self, range: ItemRange) -> Vec<u8> {
        let mut output = Vec::with_capacity(range.get_byte_count());
        match self.get_list(range.list) {
            ListView::Summaries(summaries) => {
                summaries[range.items].iter().for_each(|summary| summary.ssz_append(&mut output));
            }
            ListView::Keys(keys) => keys.encode_range(range.items, &mut output),
            ListView::Column(tree) => (tree.iter_chunk_bytes(range.get_first_chunk()))
                .take(range.get_byte_count().div_ceil(CHUNK_BYTES))
                .for_each(|bytes| output.extend_from_slice(&bytes)),
        }
        output
    }
}

/// A manifest that hashes to a state root.
#[derive(Clone, Debug)]
pub struct StateManifest {
    head: StateHead,
    lists: Vec<ItemRange>,
    pieces: Vec<(ItemRange, Root)>,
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
        let (version, mut reader) = MANIFEST_FORMAT.read_header(open_slice(bytes))?;
        let head = StateHead {
            fields: reader.read_ssz("state fields")?,
            ledger: LedgerFields::read_sections(&mut reader, version)?,
        };
        let (mut lists, mut pieces) = (Vec::new(), Vec::new());
        let mut roots =
            Lists { columns: Vec::new(), summaries: Root::ZERO, account_keys: Root::ZERO };
        let (mut validators_root, mut builders_root) = (Root::ZERO, Root::ZERO);
        for (list, layout) in list_layouts(version) {
            let ListEntry { length, piece_roots } = reader.read_ssz("list entry")?;
            let length = length as usize;
            let piece_count = length.div_ceil(layout.get_piece_items());
            if !layout.is_valid_length(length) || piece_roots.len() != piece_count {
                return Err(EncodingError::Malformed("list length").into());
            }
            let root = layout.compute_root(length, &piece_roots, layout.get_piece_height());
            match list {
                ListId::Column(_) => roots.columns.push(root),
                ListId::Summaries => roots.summaries = root,
                ListId::Keys(Role::Validator) => validators_root = root,
                ListId::Keys(Role::Builder) => builders_root = root,
                ListId::AccountKeys => roots.account_keys = root,
            }
            let range = ItemRange { list, layout, items: 0..length };
            pieces.extend(range.clone().into_pieces().zip(piece_roots));
            lists.push(range);
        }
        reader.finish()?;

        let actual = head.compute_state_root(roots, hash_pair(validators_root, builders_root));
        if actual != state_root {
            return Err(PieceError::StateRoot { actual, expected: state_root });
        }
        Ok(Self { head, lists, pieces })
    }

    fn get_length(&self, list: ListId) -> usize {
        self.lists.iter().find(|range| range.list == list).map_or(0, |range| range.items.len())
    }

    /// Returns how many of the first keys of `role` lie in pieces that equal those of `registry`.
    fn count_known_keys(&self, role: Role, registry: &Registry) -> usize {
        let keys = registry.get_keys(role).copy_prefix(self.get_length(ListId::Keys(role)));
        let mut pieces = self.pieces.iter().filter(|it| it.0.list == ListId::Keys(role)).peekable();
        let known_roots = pieces.peek().map(|(range, _)| keys.compute_piece_roots(range.layout));
        let equal_pieces = pieces.zip(known_roots.unwrap_or_default());
        (equal_pieces.take_while(|((_, root), known_root)| root == known_root).last())
            .map_or(0, |((range, _), _)| range.items.end)
    }

    pub fn get_piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Returns the indices of the validators whose keys are the piece `index`. Every later state has the same keys.
    pub fn find_validator_keys(&self, index: usize) -> Option<Range<usize>> {
        let (range, _) = self.pieces.get(index)?;
        (range.list == ListId::Keys(Role::Validator)).then(|| range.items.clone())
    }

    pub fn verify_piece(&self, index: usize, bytes: &[u8]) -> Result<VerifiedPiece, PieceError> {
        let (range, root) = self.pieces.get(index).ok_or(PieceError::UnknownPiece(index))?;
        if bytes.len() != range.get_byte_count()
            || range.layout.compute_piece_root(bytes) != Some(*root)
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
    /// The keys of the pieces that are not downloaded.
    registry: Option<Arc<Registry>>,
    /// `None` for a missing piece.
    pieces: Vec<Option<Vec<u8>>>,
}

impl StateAssembler {
    /// No piece is missing whose keys `registry` has, which may be older or newer than the state. Nor is
    /// a piece whose root shows that it is all zero.
    pub fn new(manifest: StateManifest, registry: Option<&Arc<Registry>>) -> Self {
        let registry = registry.map(|registry| {
            let [validators, builders] =
                [Role::Validator, Role::Builder].map(|it| manifest.count_known_keys(it, registry));
            Registry::complete(Some(registry), KeyCounts { validators, builders }, [], [])
        });
        // The caches of another network must not be shared.
        let registry = registry.filter(|registry| !registry.get_validator_keys().is_empty());
        let is_known = |(range, root): &(ItemRange, Root)| match range.list {
            ListId::Summaries | ListId::AccountKeys => false,
            ListId::Keys(role) => {
                registry.as_ref().is_some_and(|it| range.items.end <= it.get_keys(role).len())
            }
            ListId::Column(_) => range.layout.compute_piece_root(&[]) == Some(*root),
        };
        let pieces = manifest.pieces.iter().map(|piece| is_known(piece).then(Vec::new)).collect();
        Self { manifest, registry, pieces }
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

    #[expect(clippy::indexing_slicing, reason = "`list_layouts` numbers the columns")]
    pub fn finish(self) -> Result<BeaconState, PieceError> {
        let counts = KeyCounts {
            validators: self.manifest.get_length(ListId::Keys(Role::Validator)),
            builders: self.manifest.get_length(ListId::Keys(Role::Builder)),
        };
        let StateManifest { head, lists: ranges, pieces } = self.manifest;
        let columns = ranges.iter().filter(|range| matches!(range.list, ListId::Column(_)));
        let columns =
            columns.map(|range| ChunkTree::new(range.layout, range.items.len())).collect();
        let mut lists = Lists { columns, summaries: Vec::new(), account_keys: KeyList::default() };
        let mut key_pieces = [Vec::new(), Vec::new()];
        for (index, ((range, _), bytes)) in pieces.into_iter().zip(self.pieces).enumerate() {
            let bytes = bytes.ok_or(PieceError::MissingPiece(index))?;
            match range.list {
                ListId::Column(it) => {
                    lists.columns[it].fill_chunks(range.get_first_chunk(), &bytes)
                }
                ListId::Summaries => lists.summaries.extend(
                    Vec::<PeriodSummary>::from_ssz_bytes(&bytes)
                        .map_err(|_| PieceError::InvalidPiece(index))?,
                ),
                ListId::Keys(role) => key_pieces[role as usize].push(bytes),
                ListId::AccountKeys => lists.account_keys.extend(decode_keys(&bytes)),
            }
        }
        // Each piece is freed once its keys are copied.
        let [validator_keys, builder_keys] = key_pieces
            .map(|pieces| pieces.into_iter().flat_map(|bytes| Vec::from_iter(decode_keys(&bytes))));
        let registry =
            Registry::complete(self.registry.as_ref(), counts, validator_keys, builder_keys);
        Ok(head.assemble_state(lists, registry)?)
    }
}
