//! The checksummed and versioned frame of the records in the keys directory: a CRC-32, the length of
//! the rest, the format version and the SSZ encoding.

use std::io;

use cassowary_types::Encode;

use crate::DiskFile;

/// Exceeds the length of a signing record for `MAX_VALIDATOR_COUNT` keys.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// Writes the frame at the start of `file` without a sync, and returns its length.
pub fn write_frame(file: &dyn DiskFile, version: u32, value: &impl Encode) -> io::Result<u64> {
    let contents = [&version.to_le_bytes()[..], &value.as_ssz_bytes()].concat();
    let checksum = crc32fast::hash(&contents).to_le_bytes();
    let length = (contents.len() as u32).to_le_bytes();
    let frame = [&checksum[..], &length, &contents].concat();
    file.write_at(0, &frame)?;
    Ok(frame.len() as u64)
}

/// Returns the version and the encoding, or `None` if `file` is empty or its checksum is wrong.
pub fn read_frame(file: &dyn DiskFile) -> io::Result<Option<(u32, Vec<u8>)>> {
    let mut bytes = vec![0; file.get_length()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes)?;
    let contents = get_checked_contents(&bytes).and_then(split_u32);
    Ok(contents.map(|(version, encoding)| (version, encoding.to_vec())))
}

fn get_checked_contents(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = split_u32(bytes)?;
    let (length, rest) = split_u32(rest)?;
    rest.get(..length as usize).filter(|contents| crc32fast::hash(contents) == checksum)
}

fn split_u32(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(first, rest)| (u32::from_le_bytes(*first), rest))
}
