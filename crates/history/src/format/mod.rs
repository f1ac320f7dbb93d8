//! The wire formats of history, and the verifiers that prove them against an anchor.
//!
//! A request states exactly what its response contains, so a server trims its data to the
//! requester's anchor and every `VerifyError::Invalid` is the sender's fault.

mod anchor;
mod bitfield;
mod block_hash;
mod block_piece;
mod block_stream;
mod chunk;
mod chunk_index;
mod chunk_verifier;
pub(crate) mod codec;
mod contents;
mod evidence;
mod limits;
mod payload;
mod period;
mod proposer_signatures;
mod record_row;
mod records;
mod row;
mod slot_set;
mod summary;
#[cfg(test)]
mod tests;

use std::slice::SliceIndex;

pub use anchor::{AnchorData, HistoryAnchor};
pub use block_hash::{BlockOutline, BodyNodes};
pub use block_piece::{BlockCommitments, BlocksRequest, VerifiedBlocks};
pub use block_stream::{ChunkDecoder, ChunkEncoder, join_chunk_bodies};
pub use cassowary_types::get_root_prefix;
pub use chunk::*;
pub use chunk_index::{ChunkIndex, RowTable};
pub use chunk_verifier::VerifiedChunk;
pub use contents::{ChunkContents, ChunkRow};
pub use evidence::*;
pub use limits::*;
pub use payload::*;
pub use period::*;
pub use records::{RecordContents, VerifiedRecords, encode_records_response};
pub use slot_set::SlotSet;
pub use summary::ChunkSummary;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// No honest peer sends this response.
    #[error("invalid history: {0}")]
    Invalid(&'static str),
    /// The request was made for another anchor, and this one cannot check its response.
    #[error("the request does not match the anchor")]
    StaleRequest,
}

const OUT_OF_RANGE: VerifyError = VerifyError::Invalid("an index is out of range");

impl From<ssz::DecodeError> for VerifyError {
    fn from(_: ssz::DecodeError) -> Self {
        Self::Invalid("the SSZ encoding is invalid")
    }
}

/// Returns `items[index]`, or an error if `index` is out of range.
#[inline]
fn get_checked<T, Index: SliceIndex<[T]>>(
    items: &[T],
    index: Index,
) -> Result<&Index::Output, VerifyError> {
    items.get(index).ok_or(OUT_OF_RANGE)
}

#[inline]
fn require(condition: bool, message: &'static str) -> Result<(), VerifyError> {
    condition.then_some(()).ok_or(VerifyError::Invalid(message))
}
