//! A stream carries records: a kind byte, a 32-bit little-endian length and the body.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::collections::BTreeMap;

use bytes::Bytes;

pub const HEADER_BYTES: usize = 5;
/// What quinn and `RecordReader` store for each chunk that arrived out of order, besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 128;
/// A record's buffer grows by this factor, so that a header alone allocates nothing.
const GROWTH_FACTOR: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub kind: u8,
    pub body: Bytes,
}

impl Record {
    pub fn encode(self) -> [Bytes; 2] {
        let mut header = [self.kind; HEADER_BYTES];
        header[1..].copy_from_slice(&(self.body.len() as u32).to_le_bytes());
        [Bytes::copy_from_slice(&header), self.body]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OversizedRecord;

/// Reassembles one stream. quinn hands over each chunk as it arrives and buffers nothing, so that
/// every byte that a peer makes this node allocate is counted here.
#[derive(Default)]
pub struct RecordReader {
    /// The bytes before `offset`. Those before `start_index` belong to returned records.
    buffer: Vec<u8>,
    start_index: usize,
    offset: u64,
    early_chunks: BTreeMap<u64, Box<[u8]>>,
    early_bytes: usize,
}

fn count_stored_bytes(early_chunk: &[u8]) -> usize {
    early_chunk.len().saturating_add(CHUNK_OVERHEAD_BYTES)
}

impl RecordReader {
    /// Returns the allocated bytes. After `pop_record` has returned `None`, it is zero between records.
    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.capacity().saturating_add(self.early_bytes)
    }

    /// Chunks must not overlap.
    pub fn push_chunk(&mut self, offset: u64, bytes: &[u8]) {
        if offset == self.offset {
            return self.append_bytes(bytes);
        }
        self.early_bytes = self.early_bytes.saturating_add(count_stored_bytes(bytes));
        self.early_chunks.insert(offset, bytes.into());
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        let length = self.buffer.len().saturating_add(bytes.len());
        if length > self.buffer.capacity() {
            let capacity = match self.read_header() {
                None => length,
                Some((_, end)) if length <= end => end.min(length.saturating_mul(GROWTH_FACTOR)),
                Some(_) => length.saturating_add(length / 4),
            };
            self.buffer.reserve_exact(capacity.saturating_sub(self.buffer.len()));
        }
        self.buffer.extend_from_slice(bytes);
        self.offset = self.offset.saturating_add(bytes.len() as u64);
    }

    /// Returns the kind of the next record, and the index in `buffer` at which it ends.
    fn read_header(&self) -> Option<(u8, usize)> {
        let &[kind, ref length @ ..] =
            self.buffer.get(self.start_index..)?.first_chunk::<HEADER_BYTES>()?;
        let body_index = self.start_index.saturating_add(HEADER_BYTES);
        Some((kind, body_index.saturating_add(u32::from_le_bytes(*length) as usize)))
    }

    pub fn pop_record(&mut self, max_body_bytes: usize) -> Result<Option<Record>, OversizedRecord> {
        loop {
            if let Some((kind, end_index)) = self.read_header() {
                let body_index = self.start_index.saturating_add(HEADER_BYTES);
                if end_index.saturating_sub(body_index) > max_body_bytes {
                    return Err(OversizedRecord);
                }
                if self.start_index == 0 && self.buffer.len() == end_index {
                    let bytes = std::mem::take(&mut self.buffer).into_boxed_slice();
                    return Ok(Some(Record {
                        kind,
                        body: Bytes::from(bytes).slice(HEADER_BYTES..),
                    }));
                }
                if let Some(body) = self.buffer.get(body_index..end_index) {
                    self.start_index = end_index;
                    // A slice would keep the stream's other records in memory.
                    return Ok(Some(Record { kind, body: Bytes::copy_from_slice(body) }));
                }
            }
            if self.start_index > 0 {
                self.buffer = self.buffer.split_off(std::mem::take(&mut self.start_index));
            }
            let Some(chunk) = self.early_chunks.remove(&self.offset) else { return Ok(None) };
            self.early_bytes = self.early_bytes.saturating_sub(count_stored_bytes(&chunk));
            self.append_bytes(&chunk);
        }
    }
}
