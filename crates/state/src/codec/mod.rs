//! Encodings of the state: a compact one for disk, and separately verifiable pieces for peers.
//!
//! Both consist of a `StateHead` and the state's large lists. The format version is the state's
//! chain version.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod compact;
mod consistency;
mod difference;
mod pieces;
pub mod sections;

use std::io::Read;
use std::sync::Arc;

use cassowary_types::merkle::merkleize;
use cassowary_types::{Encode, LATEST_CHAIN_VERSION, PeriodSummary, Root};

pub(crate) use compact::Part;
pub use pieces::{StateAssembler, StateManifest, VerifiedPiece};

use self::sections::{SectionReader, write_section};
use crate::column::ChunkTree;
use crate::fields::{Columns, FixedFields, merkleize_fields};
use crate::hashed::Hashed;
use crate::layout::{COLUMN_COUNT, LEDGER_COLUMN_COUNT};
use crate::ledger::{LEDGER_DEPTH, Ledger, LedgerColumns, LedgerFields, RecordedWeights};
use crate::{BeaconState, EncodingError, KeyList, Registry};

const LATEST_FORMAT_VERSION: u32 = LATEST_CHAIN_VERSION as u32;

/// The fields outside the large lists.
#[derive(Clone, Debug)]
struct StateHead {
    fields: FixedFields,
    ledger: Option<LedgerFields>,
}

/// The large lists other than the registry's, or their roots. Version 1 has no accounts, and only
/// the first `COLUMN_COUNT` columns.
struct Lists<Column, Summaries, Keys> {
    columns: Vec<Column>,
    summaries: Summaries,
    account_keys: Keys,
}

type ListContents = Lists<ChunkTree, Vec<PeriodSummary>, KeyList>;
type ListRoots = Lists<Root, Root, Root>;

/// Returns the columns that versions 1, 2 and 3 add.
fn split_columns<T>(
    mut columns: Vec<T>,
) -> ([T; COLUMN_COUNT], Option<[T; LEDGER_COLUMN_COUNT]>, Option<T>) {
    let has_differences = columns.len() > COLUMN_COUNT + LEDGER_COLUMN_COUNT;
    let differences = columns.pop_if(|_| has_differences);
    let ledger_columns = columns.split_off(COLUMN_COUNT).try_into().ok();
    let columns = columns.try_into().unwrap_or_else(|_| unreachable!("split_off sets the length"));
    (columns, ledger_columns, differences)
}

impl LedgerFields {
    fn write_sections(&self, output: &mut Vec<u8>) {
        write_section(output, |output| self.ssz_append(output));
        if self.rules.has_recorded_weights() {
            write_section(output, |output| self.record_epochs.ssz_append(output));
        }
    }

    /// Returns `None` for `version` 1.
    fn read_sections(
        reader: &mut SectionReader<impl Read>,
        version: u32,
    ) -> Result<Option<Self>, EncodingError> {
        if version == 1 {
            return Ok(None);
        }
        let mut fields: Self = reader.read_ssz("ledger fields")?;
        if fields.rules.version != u64::from(version) {
            return Err(EncodingError::Malformed("ledger fields: not of the format's version"));
        }
        if fields.rules.has_recorded_weights() {
            fields.record_epochs = reader.read_ssz("record epochs")?;
        }
        Ok(Some(fields))
    }
}

impl StateHead {
    fn compute_state_root(&self, roots: ListRoots, registry_root: Root) -> Root {
        let (column_roots, ledger_roots, differences_root) = split_columns(roots.columns);
        let field_root = self.ledger.as_ref().zip(ledger_roots).map(|(ledger, ledger_roots)| {
            let leaves = ledger.get_leaves(
                roots.account_keys,
                ledger_roots,
                registry_root,
                differences_root,
            );
            merkleize(&leaves, LEDGER_DEPTH)
        });
        let field_root = field_root.unwrap_or(registry_root);
        let rules = self.ledger.as_ref().map(LedgerFields::get_rules_summary).unwrap_or_default();
        merkleize_fields(&self.fields.get_field_roots(
            column_roots,
            roots.summaries,
            field_root,
            rules,
        ))
    }

    /// Builds a state from decoded parts, after checking the lengths and indices that accessors rely
    /// on. Only a comparison of its root with a trusted one shows that the values are right.
    fn assemble_state(
        self,
        lists: ListContents,
        registry: Arc<Registry>,
    ) -> Result<BeaconState, EncodingError> {
        let (trees, ledger_trees, differences) = split_columns(lists.columns);
        let mut state =
            BeaconState::new(self.fields, Columns::from_trees(trees), lists.summaries, registry);
        state.ledger = self.ledger.zip(ledger_trees).map(|(fields, trees)| {
            let account_keys = Hashed::new(lists.account_keys);
            let columns = LedgerColumns::from_trees(trees);
            let recorded_weights = differences.map_or_else(|| RecordedWeights::new(0), Into::into);
            Box::new(Ledger { fields, account_keys, columns, recorded_weights })
        });
        if !state.is_consistent() {
            return Err(EncodingError::Malformed("state: inconsistent lengths or indices"));
        }
        state.update_slashed_weight();
        Ok(state)
    }
}

impl BeaconState {
    fn get_format_version(&self) -> u32 {
        self.get_version() as u32
    }
}
