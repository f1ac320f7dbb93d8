//! Compresses state pieces, blocks and payload responses for the wire. Chunks have their own compact format.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::io;

use bytes::Bytes;
use cassowary_state::MAX_PIECE_BYTES;
use cassowary_types::p2p::MAX_FINALIZED_BLOCKS_RESPONSE_BYTES;

use crate::messages::{HistoryQuery, encode_size_notice};

const WORD_BYTES: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;

impl HistoryQuery {
    fn is_compressed(&self) -> bool {
        matches!(self, Self::Payloads(_) | Self::WholePayloads(_) | Self::PayloadPiece(_))
    }

    /// Returns the response that carries `item`, or a size notice if either exceeds `max_bytes`.
    pub fn encode_response(&self, item: Bytes, max_bytes: usize) -> io::Result<Bytes> {
        let item_bytes = item.len();
        let response = match self {
            _ if self.is_compressed() && item_bytes <= max_bytes => {
                zstd::bulk::compress(&item, COMPRESSION_LEVEL)?.into()
            }
            _ => item,
        };
        let byte_count = item_bytes.max(response.len());
        Ok(if byte_count > max_bytes { encode_size_notice(byte_count) } else { response })
    }

    /// Returns the length that `response` claims for its item, or `max_bytes` if that is less.
    pub fn get_item_length(&self, response: &[u8], max_bytes: usize) -> usize {
        if !self.is_compressed() {
            return response.len();
        }
        let length = zstd::zstd_safe::get_frame_content_size(response).ok().flatten();
        length.unwrap_or(0).min(max_bytes as u64) as usize
    }

    /// Returns the item of `response`. It fails if that is longer than `get_item_length`.
    pub fn decode_response(&self, response: Bytes, max_bytes: usize) -> io::Result<Bytes> {
        if !self.is_compressed() {
            return Ok(response);
        }
        Ok(zstd::bulk::decompress(&response, self.get_item_length(&response, max_bytes))?.into())
    }
}

/// `encoding` is an SSZ list of blocks. Most of it is the bits of votes, which are nearly all set.
pub fn compress_blocks(encoding: &[u8]) -> io::Result<Vec<u8>> {
    if encoding.len() > MAX_FINALIZED_BLOCKS_RESPONSE_BYTES {
        return Err(io::Error::other("the blocks exceed MAX_FINALIZED_BLOCKS_RESPONSE_BYTES"));
    }
    zstd::bulk::compress(encoding, COMPRESSION_LEVEL)
}

pub fn decompress_blocks(bytes: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::decompress(bytes, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES)
}

/// Most of a state is 8-byte balances whose high bytes are alike, so the bytes are first grouped by
/// their offset in a word.
pub fn compress_piece(piece: &[u8]) -> io::Result<Vec<u8>> {
    let mut grouped = Vec::with_capacity(piece.len());
    for offset in 0..WORD_BYTES {
        grouped.extend(piece.iter().skip(offset).step_by(WORD_BYTES));
    }
    zstd::bulk::compress(&grouped, COMPRESSION_LEVEL)
}

pub fn decompress_piece(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut grouped = zstd::bulk::decompress(bytes, MAX_PIECE_BYTES)?.into_iter();
    let mut piece = vec![0; grouped.len()];
    for offset in 0..WORD_BYTES {
        let targets = piece.iter_mut().skip(offset).step_by(WORD_BYTES);
        targets.zip(&mut grouped).for_each(|(target, byte)| *target = byte);
    }
    Ok(piece)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_response_is_compressed_and_never_decodes_beyond_the_limit() {
        let query = HistoryQuery::Payloads(crate::PayloadRequest { slots: vec![1] });
        let item = Bytes::from(vec![7; 10_000]);
        let response = query.encode_response(item.clone(), 10_000).unwrap();
        assert!(response.len() < 100);
        assert_eq!(query.get_item_length(&response, 20_000), 10_000);
        assert_eq!(query.decode_response(response.clone(), 10_000).unwrap(), item);
        assert!(query.decode_response(response.repeat(2).into(), 20_000).is_err());
        assert!(query.decode_response(response, 9_999).is_err());
        assert_eq!(query.encode_response(item, 9_999).unwrap(), encode_size_notice(10_000));
    }

    #[test]
    fn pieces_of_any_length_round_trip_up_to_the_limit() {
        for length in [0, 1, 7, 8, 4770, MAX_PIECE_BYTES, MAX_PIECE_BYTES + 1] {
            let piece = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let result = decompress_piece(&compress_piece(&piece).unwrap());
            assert_eq!(result.ok(), (length <= MAX_PIECE_BYTES).then_some(piece));
        }
    }
}
