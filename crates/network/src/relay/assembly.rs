//! The pieces of one payload: their compression, verification and concatenation.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::{ENVELOPE_PREFIX_BYTES, PIECE_BYTES, PayloadHeader, compute_piece_root};
use zstd::bulk::Decompressor;

use super::buffer::{Buffer, BufferPool};
use super::wire::{ContentId, Frame, PIECE_PREFIX_BYTES, PieceSet};

const COMPRESSION_LEVEL: i32 = 1;

pub(super) struct Assembly {
    header: PayloadHeader,
    /// Encoded `Frame::Piece`s, which are forwarded as they arrived.
    frames: Vec<Option<Arc<Bytes>>>,
    missing_count: usize,
    /// The encoded envelope, from the first piece until `take_envelope`.
    envelope: Option<Buffer>,
    /// Exists as long as `envelope`.
    decompressor: Option<Decompressor<'static>>,
}

impl Assembly {
    /// `header` must be well formed.
    pub fn new(header: PayloadHeader) -> Self {
        let missing_count = header.piece_roots.len();
        Self {
            header,
            frames: vec![None; missing_count],
            missing_count,
            envelope: None,
            decompressor: None,
        }
    }

    /// Returns the complete assembly of `envelope`, whose header is `header` with the id `id`.
    pub fn from_envelope(id: ContentId, header: PayloadHeader, envelope: &Bytes) -> Self {
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).ok();
        let pieces = envelope[ENVELOPE_PREFIX_BYTES..].chunks(PIECE_BYTES).enumerate();
        let frames = pieces.map(|(index, piece)| {
            let compressed = compressor.as_mut().and_then(|it| it.compress(piece).ok());
            // A small gain does not pay for every node's decompression.
            let compressed = compressed.filter(|bytes| bytes.len() < piece.len() * 7 / 8);
            let data = compressed.map_or_else(|| envelope.slice_ref(piece), Bytes::from);
            Some(Arc::new(Frame::Piece { id, index: index as u16, data }.encode()))
        });
        Self {
            header,
            frames: frames.collect(),
            missing_count: 0,
            envelope: None,
            decompressor: None,
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.header.transaction_bytes as usize
    }

    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub fn get_frames(&self) -> &[Option<Arc<Bytes>>] {
        &self.frames
    }

    pub fn get_missing_pieces(&self) -> PieceSet {
        (0..self.frames.len()).filter(|index| self.frames[*index].is_none()).collect()
    }

    fn allocate_envelope(header: &PayloadHeader, pool: &BufferPool) -> Buffer {
        let mut buffer =
            pool.take_buffer(ENVELOPE_PREFIX_BYTES + header.transaction_bytes as usize);
        buffer.as_mut()[..ENVELOPE_PREFIX_BYTES].copy_from_slice(&header.envelope.encode());
        buffer
    }

    /// Adds the encoded piece `frame`. Returns whether it is new, or `None` if it is invalid.
    pub fn add_piece(&mut self, index: usize, frame: Bytes, pool: &BufferPool) -> Option<bool> {
        if self.frames.get(index)?.is_some() {
            return Some(false);
        }
        let envelope =
            self.envelope.get_or_insert_with(|| Self::allocate_envelope(&self.header, pool));
        let piece =
            envelope.as_mut()[ENVELOPE_PREFIX_BYTES..].chunks_mut(PIECE_BYTES).nth(index)?;
        let data = frame.get(PIECE_PREFIX_BYTES..).filter(|data| data.len() <= piece.len())?;
        if data.len() == piece.len() {
            piece.copy_from_slice(data);
        } else if self
            .decompressor
            .get_or_insert_default()
            .decompress_to_buffer(data, piece)
            .ok()?
            != piece.len()
        {
            return None;
        }
        (compute_piece_root(piece) == self.header.piece_roots[index]).then(|| {
            self.frames[index] = Some(Arc::new(frame));
            self.missing_count -= 1;
            true
        })
    }

    /// Returns the encoded envelope. Call it once, after `add_piece` has added every piece.
    pub fn take_envelope(&mut self, pool: &BufferPool) -> Bytes {
        self.decompressor = None;
        self.envelope.take().unwrap_or_else(|| Self::allocate_envelope(&self.header, pool)).freeze()
    }
}
