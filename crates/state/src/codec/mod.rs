//! Encodings of the state: a compact one for disk, and separately verifiable pieces for peers.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod compact;
mod pieces;
pub mod sections;

use std::sync::Arc;

use cassowary_types::{PeriodSummary, get_period};

pub use pieces::{StateAssembler, StateManifest, VerifiedPiece};

use crate::column::ChunkTree;
use crate::fields::{Columns, FixedFields};
use crate::transition::MAX_SLOT;
use crate::{BeaconState, EncodingError, Registry};

/// Builds a state from decoded parts, after checking the lengths and indices that accessors rely
/// on. Only a comparison of its root with a trusted one shows that the values are right.
fn assemble_state(
    fields: FixedFields,
    columns: Columns,
    summaries: Vec<PeriodSummary>,
    registry: Arc<Registry>,
) -> Result<BeaconState, EncodingError> {
    let validator_count = registry.get_validator_keys().len();
    let exit_count = columns.exit_indices.len();
    let index_lists: [&[u32]; 4] = [
        &fields.latest_ptc,
        &fields.current_sync_indices,
        &fields.next_sync_indices,
        &fields.proposer_lookahead,
    ];
    let is_consistent = columns.as_trees().map(ChunkTree::len)
        == Columns::get_lengths(validator_count, exit_count)
        && exit_count <= validator_count
        && (index_lists.into_iter().flatten().copied().chain(columns.exit_indices.iter()))
            .all(|index| (index as usize) < validator_count)
        && fields.epoch_seeds.iter().all(|seed| seed.exited_count <= exit_count as u64)
        && (fields.latest_block_header.slot..=MAX_SLOT).contains(&fields.slot)
        && summaries.len() as u64 == get_period(fields.slot);
    if !is_consistent {
        return Err(EncodingError::Malformed("state: inconsistent lengths or indices"));
    }
    Ok(BeaconState::new(fields, columns, summaries, registry))
}
