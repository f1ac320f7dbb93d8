//! Compresses state pieces for the wire. Most of a state is 8-byte balances whose high bytes are
//! alike, so the bytes are first grouped by their offset in a word.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::io;

use cassowary_state::MAX_PIECE_BYTES;

const WORD_BYTES: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;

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
    fn pieces_of_any_length_round_trip_up_to_the_limit() {
        for length in [0, 1, 7, 8, 4770, MAX_PIECE_BYTES, MAX_PIECE_BYTES + 1] {
            let piece = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let result = decompress_piece(&compress_piece(&piece).unwrap());
            assert_eq!(result.ok(), (length <= MAX_PIECE_BYTES).then_some(piece));
        }
    }
}
