//! The stored form of a state. It omits all-zero chunks and, optionally, the keys.

use std::sync::Arc;

use cassowary_types::merkle::merkleize;
use cassowary_types::{Encode, PeriodSummary, Root};

use super::assemble_state;
use super::sections::{Format, SectionReader, write_section};
use crate::column::{CHUNK_BYTES, ChunkTree, is_all_zero};
use crate::fields::{Columns, FixedFields};
use crate::layout::{BUILDER_KEYS, COLUMN_LAYOUTS, ListLayout, VALIDATOR_KEYS, decode_keys};
use crate::state::compute_summaries_root;
use crate::{BeaconState, EncodingError, KeyList, Registry};

const STATE_FORMAT: Format = Format { magic: *b"CASSTATE", version: 1 };

impl BeaconState {
    pub fn encode_with_keys(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output, true);
        output
    }

    pub fn encode_without_keys(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output, false);
        output
    }

    pub(crate) fn encode_into(&self, output: &mut Vec<u8>, includes_keys: bool) {
        STATE_FORMAT.write_header(output);
        write_section(output, |output| self.registry.get_root().ssz_append(output));
        write_section(output, |output| self.fields.ssz_append(output));
        write_section(output, |output| self.summaries.ssz_append(output));
        self.columns.as_trees().into_iter().for_each(|tree| write_column(output, tree));
        for keys in [self.registry.get_validator_keys(), self.registry.get_builder_keys()] {
            let key_count = if includes_keys { keys.len() } else { 0 };
            write_section(output, |output| keys.encode_range(0..key_count, output));
        }
    }

    /// Reads either encoding. `registry` is required without keys, and is shared if given. The
    /// encoding has no checksum: compare the state's root with a trusted one before using it.
    pub fn decode(bytes: &[u8], registry: Option<&Arc<Registry>>) -> Result<Self, EncodingError> {
        let Sections { registry_root, fields, summaries, columns, validator_bytes, builder_bytes } =
            read_sections(bytes)?;
        let registry = match registry {
            Some(registry) => registry.clone(),
            None if validator_bytes.is_empty() => return Err(EncodingError::MissingKeys),
            None => Arc::new(Registry::new(
                read_keys(validator_bytes, VALIDATOR_KEYS)?,
                read_keys(builder_bytes, BUILDER_KEYS)?,
                Arc::default(),
            )),
        };
        let expected = registry.get_root();
        if registry_root != expected {
            return Err(EncodingError::WrongNetwork { actual: registry_root, expected });
        }
        assemble_state(fields, columns, summaries, registry)
    }

    /// Returns the root of the state in either encoding, for which it needs no keys.
    pub(crate) fn compute_encoded_root(bytes: &[u8]) -> Result<Root, EncodingError> {
        let Sections { registry_root, fields, summaries, columns, .. } = read_sections(bytes)?;
        let column_roots = columns.as_trees().map(ChunkTree::get_root);
        let field_roots =
            fields.get_field_roots(column_roots, compute_summaries_root(&summaries), registry_root);
        Ok(merkleize(&field_roots, field_roots.len().ilog2() as usize))
    }
}

struct Sections<'a> {
    registry_root: Root,
    fields: FixedFields,
    summaries: Vec<PeriodSummary>,
    columns: Columns,
    validator_bytes: &'a [u8],
    builder_bytes: &'a [u8],
}

fn read_sections(bytes: &[u8]) -> Result<Sections<'_>, EncodingError> {
    let mut reader = STATE_FORMAT.read_header(bytes)?;
    let registry_root: Root = reader.read_ssz("genesis_validators_root")?;
    let fields = reader.read_ssz("state fields")?;
    let summaries = reader.read_ssz("historical_summaries")?;
    let mut trees = COLUMN_LAYOUTS.map(|layout| ChunkTree::new(layout, 0));
    for (tree, layout) in trees.iter_mut().zip(COLUMN_LAYOUTS) {
        *tree = read_column(&mut reader, layout)?;
    }
    let validator_bytes = reader.read_bytes("validator keys")?;
    let builder_bytes = reader.read_bytes("builder keys")?;
    reader.finish()?;
    let columns = Columns::from_trees(trees);
    Ok(Sections { registry_root, fields, summaries, columns, validator_bytes, builder_bytes })
}

/// Writes the item count, then one section per chunk, which is empty for an all-zero chunk.
fn write_column(output: &mut Vec<u8>, tree: &ChunkTree) {
    write_section(output, |output| (tree.len() as u32).ssz_append(output));
    for bytes in tree.iter_chunk_bytes() {
        let bytes = if is_all_zero(bytes) { &[] } else { bytes };
        write_section(output, |output| output.extend_from_slice(bytes));
    }
}

fn read_column(reader: &mut SectionReader, layout: ListLayout) -> Result<ChunkTree, EncodingError> {
    let length = reader.read_ssz::<u32>("column length")? as usize;
    if !layout.is_valid_length(length) {
        return Err(EncodingError::Malformed("column length"));
    }
    let mut tree = ChunkTree::new(layout, length);
    let byte_count = length.saturating_mul(layout.get_item_bytes());
    for (chunk_index, offset) in (0..byte_count).step_by(CHUNK_BYTES).enumerate() {
        let bytes = reader.read_bytes("column chunk")?;
        if ![0, CHUNK_BYTES.min(byte_count.saturating_sub(offset))].contains(&bytes.len()) {
            return Err(EncodingError::Malformed("column chunk"));
        }
        tree.fill_chunks(chunk_index, bytes);
    }
    Ok(tree)
}

fn read_keys(bytes: &[u8], layout: ListLayout) -> Result<KeyList, EncodingError> {
    let key_bytes = layout.get_item_bytes();
    if !bytes.len().is_multiple_of(key_bytes)
        || !layout.is_valid_length(bytes.len().div_ceil(key_bytes))
    {
        return Err(EncodingError::Malformed("key list"));
    }
    Ok(decode_keys(bytes).collect())
}
