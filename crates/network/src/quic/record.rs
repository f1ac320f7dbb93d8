//! A stream carries records: a kind byte, a 32-bit little-endian length and the body.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::collections::BTreeMap;

use bytes::{Buf, Bytes, BytesMut};

pub const HEADER_BYTES: usize = 5;
/// What quinn and `RecordReader` store for each chunk that arrived out of order, besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 128;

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
/// every byte that a peer makes this node hold is counted here.
#[derive(Default)]
pub struct RecordReader {
    /// The bytes after the last complete record and before `offset`.
    buffer: BytesMut,
    offset: u64,
    early_chunks: BTreeMap<u64, Box<[u8]>>,
    early_bytes: usize,
}

fn count_stored_bytes(early_chunk: &[u8]) -> usize {
    early_chunk.len().saturating_add(CHUNK_OVERHEAD_BYTES)
}

impl RecordReader {
    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len().saturating_add(self.early_bytes)
    }

    /// Chunks must not overlap.
    pub fn push_chunk(&mut self, offset: u64, bytes: &[u8]) {
        if offset != self.offset {
            self.early_bytes = self.early_bytes.saturating_add(count_stored_bytes(bytes));
            self.early_chunks.insert(offset, bytes.into());
            return;
        }
        self.append_bytes(bytes);
        while let Some(chunk) = self.early_chunks.remove(&self.offset) {
            self.early_bytes = self.early_bytes.saturating_sub(count_stored_bytes(&chunk));
            self.append_bytes(&chunk);
        }
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        self.offset = self.offset.saturating_add(bytes.len() as u64);
    }

    pub fn pop_record(&mut self, max_body_bytes: usize) -> Result<Option<Record>, OversizedRecord> {
        let Some(&[kind, ref length @ ..]) = self.buffer.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let body_bytes = u32::from_le_bytes(*length) as usize;
        if body_bytes > max_body_bytes {
            return Err(OversizedRecord);
        }
        let length = HEADER_BYTES.checked_add(body_bytes).ok_or(OversizedRecord)?;
        if length > self.buffer.capacity() {
            let mut buffer = BytesMut::with_capacity(length);
            buffer.extend_from_slice(&self.buffer);
            self.buffer = buffer;
        }
        if length > self.buffer.len() {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let body = if body_bytes == self.buffer.len() && self.offset == length as u64 {
            std::mem::take(&mut self.buffer).freeze()
        } else {
            // A slice would keep the stream's other records in memory.
            Bytes::copy_from_slice(&self.buffer.split_to(body_bytes))
        };
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        Ok(Some(Record { kind, body }))
    }
}
