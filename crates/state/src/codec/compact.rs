//! The stored form of a state. It omits all-zero chunks and, optionally, a prefix of the keys.

use std::io::{Read, Take};
use std::sync::Arc;

use cassowary_types::{Encode, PublicKey, Role, Root};

use super::sections::{Format, SectionReader, open_slice, read_section_part, write_section};
use super::{LATEST_FORMAT_VERSION, ListContents, Lists, StateHead};
use crate::column::{CHUNK_BYTES, ChunkTree, is_all_zero};
use crate::layout::*;
use crate::ledger::LedgerFields;
use crate::state::compute_summaries_root;
use crate::{BeaconState, EncodingError, KeyCounts, KeyList, Registry};

const STATE_FORMAT: Format = Format { magic: *b"CASSTATE", version: LATEST_FORMAT_VERSION };
/// The positions in `Lists::columns` of a column with an item for each validator, and for each builder.
const VALIDATOR_COLUMN: usize = 1;
const BUILDER_COLUMN: usize = COLUMN_COUNT + LEDGER_COLUMN_COUNT - 1;
/// The chunks, and the keys, of a part of about 256 KiB.
const PART_CHUNKS: usize = 64;
const PART_KEYS: usize = 5120;
/// The name of a section of keys in errors.
const KEY_LIST: &str = "key list";

/// A consecutive range of the encoding.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    Head,
    /// The first part of a column starts with its length.
    Chunks {
        tree_index: usize,
        start: usize,
    },
    LedgerFields,
    /// The length of the section that the following `Keys` fill.
    KeyBytes(usize),
    /// Without a role, they are those of the accounts.
    Keys {
        role: Option<Role>,
        start: usize,
    },
}

impl BeaconState {
    pub fn encode_with_keys(&self) -> Vec<u8> {
        self.encode_omitting_keys(KeyCounts::default())
    }

    /// Omits the keys of genesis, so any registry of the network decodes it.
    pub fn encode_without_keys(&self) -> Vec<u8> {
        self.encode_omitting_keys(self.get_genesis_key_counts())
    }

    /// Omits the first `omitted` keys, which the reader's registry must have. A state of version 1
    /// omits all or none.
    pub fn encode_omitting_keys(&self, omitted: KeyCounts) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output, omitted);
        output
    }

    pub(crate) fn encode_into(&self, output: &mut Vec<u8>, omitted: KeyCounts) {
        self.list_parts(omitted).iter().for_each(|part| self.encode_part(part, output));
    }

    /// Yields `encode_omitting_keys` in parts of bounded size.
    pub fn iter_encoded_parts(&self, omitted: KeyCounts) -> impl Iterator<Item = Vec<u8>> {
        self.list_parts(omitted).into_iter().map(|part| {
            let mut output = Vec::new();
            self.encode_part(&part, &mut output);
            output
        })
    }

    fn get_key_list(&self, role: Option<Role>) -> Option<&KeyList> {
        match role {
            Some(role) => Some(self.registry.get_keys(role)),
            None => Some(&self.ledger.as_ref()?.account_keys),
        }
    }

    /// Divides the encoding into parts of bounded size.
    pub(crate) fn list_parts(&self, omitted: KeyCounts) -> Vec<Part> {
        let mut parts = vec![Part::Head];
        for (tree_index, tree) in self.iter_trees().enumerate() {
            let starts = (0..tree.get_chunk_count().max(1)).step_by(PART_CHUNKS);
            parts.extend(starts.map(|start| Part::Chunks { tree_index, start }));
        }
        parts.push(Part::LedgerFields);
        let counts = self.registry.get_counts();
        let omits_all =
            omitted.validators >= counts.validators && omitted.builders >= counts.builders;
        let omitted =
            if self.ledger.is_some() || omits_all { omitted } else { KeyCounts::default() };
        for (role, first) in [
            (None, 0),
            (Some(Role::Validator), omitted.validators),
            (Some(Role::Builder), omitted.builders),
        ] {
            let Some(keys) = self.get_key_list(role) else { continue };
            parts.push(Part::KeyBytes(keys.iter_from(first).len().saturating_mul(KEY_BYTES)));
            let starts = (first..keys.len()).step_by(PART_KEYS);
            parts.extend(starts.map(|start| Part::Keys { role, start }));
        }
        parts
    }

    pub(crate) fn encode_part(&self, part: &Part, output: &mut Vec<u8>) {
        match *part {
            Part::Head => {
                Format { version: self.get_format_version(), ..STATE_FORMAT }.write_header(output);
                write_section(output, |output| self.get_registry_root().ssz_append(output));
                write_section(output, |output| self.fields.ssz_append(output));
                write_section(output, |output| self.summaries.ssz_append(output));
            }
            Part::Chunks { tree_index, start } => {
                if let Some(tree) = self.iter_trees().nth(tree_index) {
                    write_column_part(output, tree, start);
                }
            }
            Part::LedgerFields => {
                if let Some(ledger) = &self.ledger {
                    ledger.fields.write_sections(output);
                }
            }
            Part::KeyBytes(byte_count) => (byte_count as u32).ssz_append(output),
            Part::Keys { role, start } => {
                if let Some(keys) = self.get_key_list(role) {
                    keys.encode_range(
                        start..keys.len().min(start.saturating_add(PART_KEYS)),
                        output,
                    );
                }
            }
        }
    }

    /// Reads any of these encodings. `registry` must have the omitted keys, may have more than the state,
    /// and is shared. The encoding has no checksum: compare the state's root with a trusted one before
    /// using it.
    pub fn decode(bytes: &[u8], registry: Option<&Arc<Registry>>) -> Result<Self, EncodingError> {
        Self::read_from(open_slice(bytes), registry)
    }

    /// Like `decode`, without holding the encoding in memory.
    pub fn read_from(
        input: Take<impl Read>,
        registry: Option<&Arc<Registry>>,
    ) -> Result<Self, EncodingError> {
        Self::decode_with(input, registry, |_| {})
    }

    /// Like `decode`, after `transform` has changed the items of the lists.
    pub(super) fn decode_with(
        input: Take<impl Read>,
        registry: Option<&Arc<Registry>>,
        transform: impl FnOnce(&mut ListContents),
    ) -> Result<Self, EncodingError> {
        let known_counts = registry.map(|known| known.get_counts()).unwrap_or_default();
        let mut sections = read_sections(input, known_counts.validators)?;
        transform(&mut sections.lists);
        let registry = sections.restore_registry(registry)?;
        sections.head.assemble_state(sections.lists, registry)
    }

    /// Returns whether the encoding `bytes` has any keys, which `compute_encoded_root` does not cover.
    pub(crate) fn has_encoded_keys(input: Take<&[u8]>) -> Result<bool, EncodingError> {
        let Sections { encoded_validator_count, builder_bytes, .. } =
            read_sections(input, usize::MAX)?;
        Ok(encoded_validator_count > 0 || !builder_bytes.is_empty())
    }

    /// Returns the root of the state in any encoding, for which it needs no keys.
    pub(crate) fn compute_encoded_root(input: Take<&[u8]>) -> Result<Root, EncodingError> {
        let Sections { registry_root, head, lists, .. } = read_sections(input, usize::MAX)?;
        let roots = Lists {
            columns: lists.columns.iter().map(ChunkTree::get_root).collect(),
            summaries: compute_summaries_root(&lists.summaries),
            account_keys: lists.account_keys.compute_root(LEDGER_KEYS),
        };
        Ok(head.compute_state_root(roots, registry_root))
    }
}

struct Sections {
    registry_root: Root,
    head: StateHead,
    lists: ListContents,
    /// The keys that are not omitted, and in parts those of them that the reader lacks.
    encoded_validator_count: usize,
    new_validator_keys: Vec<Vec<PublicKey>>,
    builder_bytes: Vec<u8>,
}

impl Sections {
    fn restore_registry(
        &mut self,
        known: Option<&Arc<Registry>>,
    ) -> Result<Arc<Registry>, EncodingError> {
        let has_ledger = self.head.ledger.is_some();
        let get_length = |column| self.lists.columns.get(column).map(ChunkTree::len);
        let validators = get_length(VALIDATOR_COLUMN).unwrap_or(0);
        let builders = match (get_length(BUILDER_COLUMN), known) {
            (Some(count), _) => count,
            (None, Some(known)) if self.encoded_validator_count == 0 => known
                .find_genesis_builder_count(validators, self.registry_root)
                .ok_or(EncodingError::WrongNetwork {
                    actual: self.registry_root,
                    expected: known.get_root(),
                })?,
            (None, _) => self.builder_bytes.len() / KEY_BYTES,
        };
        let counts = KeyCounts { validators, builders };
        if !has_ledger && !counts.fits_genesis() {
            return Err(EncodingError::Malformed(KEY_LIST));
        }
        let known_counts = known.map(|known| known.get_counts()).unwrap_or_default();
        let builder_keys = decode_keys(&self.builder_bytes);
        let skipped_count = count_known_keys(builder_keys.len(), builders, known_counts.builders)?;
        let registry = Registry::complete(
            known,
            counts,
            std::mem::take(&mut self.new_validator_keys).into_iter().flatten(),
            builder_keys.skip(skipped_count),
        );
        let expected = if has_ledger { registry.get_ledger_root() } else { registry.get_root() };
        match self.registry_root == expected {
            true => Ok(registry),
            false => Err(EncodingError::WrongNetwork { actual: self.registry_root, expected }),
        }
    }
}

/// Returns how many of the `encoded_count` keys at the end of a list of `count` are among its first `known_count`.
fn count_known_keys(
    encoded_count: usize,
    count: usize,
    known_count: usize,
) -> Result<usize, EncodingError> {
    let omitted_count =
        count.checked_sub(encoded_count).ok_or(EncodingError::Malformed(KEY_LIST))?;
    known_count.checked_sub(omitted_count).ok_or(EncodingError::MissingKeys)
}

fn read_sections(
    input: Take<impl Read>,
    known_validator_count: usize,
) -> Result<Sections, EncodingError> {
    let (version, mut reader) = STATE_FORMAT.read_header(input)?;
    let registry_root: Root = reader.read_ssz("genesis_validators_root")?;
    let fields = reader.read_ssz("state fields")?;
    let summaries = reader.read_ssz("historical_summaries")?;
    let columns = iter_column_layouts(version).map(|layout| read_column(&mut reader, layout));
    let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
    let ledger = LedgerFields::read_sections(&mut reader, version)?;
    let mut account_keys = KeyList::default();
    if ledger.is_some() {
        let section = open_key_section(&mut reader)?;
        visit_key_parts(section, |bytes| account_keys.extend(decode_keys(bytes)))?;
    }
    let (section, mut new_validator_keys) = (open_key_section(&mut reader)?, Vec::new());
    let encoded_validator_count = section.limit() as usize / KEY_BYTES;
    let count = columns.get(VALIDATOR_COLUMN).map_or(0, ChunkTree::len);
    let mut skipped_count =
        count_known_keys(encoded_validator_count, count, known_validator_count)?;
    visit_key_parts(section, |bytes| {
        new_validator_keys.push(Vec::from_iter(decode_keys(bytes).skip(skipped_count)));
        skipped_count = skipped_count.saturating_sub(PART_KEYS);
    })?;
    let builder_bytes =
        read_section_part(&mut open_key_section(&mut reader)?, usize::MAX, KEY_LIST)?;
    reader.finish()?;
    let (head, lists) = (StateHead { fields, ledger }, Lists { columns, summaries, account_keys });
    Ok(Sections {
        registry_root,
        head,
        lists,
        encoded_validator_count,
        new_validator_keys,
        builder_bytes,
    })
}

/// Writes the item count, then one section per chunk, which is empty for an all-zero chunk.
fn write_column_part(output: &mut Vec<u8>, tree: &ChunkTree, start: usize) {
    if start == 0 {
        write_section(output, |output| (tree.len() as u32).ssz_append(output));
    }
    for bytes in tree.iter_chunk_bytes(start).take(PART_CHUNKS) {
        let bytes = if is_all_zero(&bytes) { &[] } else { &*bytes };
        write_section(output, |output| output.extend_from_slice(bytes));
    }
}

fn read_column(
    reader: &mut SectionReader<impl Read>,
    layout: ListLayout,
) -> Result<ChunkTree, EncodingError> {
    let length = reader.read_ssz::<u32>("column length")? as usize;
    let byte_count = length.saturating_mul(layout.get_item_bytes());
    if !layout.is_valid_length(length) || !reader.may_hold_sections(byte_count / CHUNK_BYTES) {
        return Err(EncodingError::Malformed("column length"));
    }
    let mut tree = ChunkTree::new(layout, length);
    for (chunk_index, offset) in (0..byte_count).step_by(CHUNK_BYTES).enumerate() {
        let bytes = reader.read_bytes("column chunk")?;
        if ![0, CHUNK_BYTES.min(byte_count.saturating_sub(offset))].contains(&bytes.len()) {
            return Err(EncodingError::Malformed("column chunk"));
        }
        tree.fill_chunks(chunk_index, &bytes);
    }
    Ok(tree)
}

fn open_key_section(
    reader: &mut SectionReader<impl Read>,
) -> Result<Take<impl Read>, EncodingError> {
    Some(reader.open_section(KEY_LIST)?)
        .filter(|section| section.limit().is_multiple_of(KEY_BYTES as u64))
        .ok_or(EncodingError::Malformed(KEY_LIST))
}

/// Calls `visit` with the bytes of `PART_KEYS` keys at a time.
fn visit_key_parts(
    mut section: Take<impl Read>,
    mut visit: impl FnMut(&[u8]),
) -> Result<(), EncodingError> {
    while section.limit() > 0 {
        visit(&read_section_part(&mut section, PART_KEYS * KEY_BYTES, KEY_LIST)?);
    }
    Ok(())
}
