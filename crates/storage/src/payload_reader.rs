//! Reads a stored envelope in pieces, so that a slow consumer holds little memory.

use std::io;
use std::ops::Range;

use crate::StorageError;

/// The length of each piece of a [`PayloadReader`] except the last.
pub const PAYLOAD_PIECE_BYTES: usize = 64 * 1024;

/// Returns the piece with this range, or `None` if it is damaged.
type ReadPiece = dyn Fn(Range<usize>) -> io::Result<Option<Vec<u8>>> + Send + Sync;

/// The SSZ of an envelope that was intact when it was opened. The reader keeps its file open, so it
/// outlasts pruning.
pub struct PayloadReader {
    length: usize,
    read_piece: Box<ReadPiece>,
}

fn get_piece_range(start: usize, length: usize) -> Range<usize> {
    start..length.min(start + PAYLOAD_PIECE_BYTES)
}

impl PayloadReader {
    pub(crate) fn new(
        length: usize,
        read_piece: impl Fn(Range<usize>) -> io::Result<Option<Vec<u8>>> + Send + Sync + 'static,
    ) -> Self {
        Self { length, read_piece: Box::new(read_piece) }
    }

    pub fn from_bytes(envelope: bytes::Bytes) -> Self {
        Self::new(envelope.len(), move |range| Ok(Some(envelope[range].to_vec())))
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_piece_count(&self) -> usize {
        self.length.div_ceil(PAYLOAD_PIECE_BYTES)
    }

    /// Returns the piece `index`, after checking it again. `index` must be below `get_piece_count`.
    pub fn read_piece(&self, index: usize) -> Result<Vec<u8>, StorageError> {
        (self.read_piece)(get_piece_range(index * PAYLOAD_PIECE_BYTES, self.length))?.ok_or_else(
            || {
                StorageError::Damaged(format!(
                    "piece {index} of an open payload fails its checksum"
                ))
            },
        )
    }
}
