//! The checksummed and versioned frame of the records in the keys directory: a CRC-32, the length of
//! the rest, the format version and the SSZ encoding. Releases up to 0.4.0 read only a file's first
//! frame, so they also open a file that has a second.

use std::io;

use cassowary_types::{Decode, Encode};

use crate::{DiskFile, StorageError};

/// Exceeds the length of a signing record for `MAX_VALIDATOR_COUNT` keys.
const MAX_FILE_BYTES: u64 = 64 << 20;
pub const HEADER_BYTES: u64 = 12;

#[derive(PartialEq)]
pub struct Frame {
    pub version: u32,
    pub encoding: Vec<u8>,
    /// The offset at which a further frame can follow.
    pub end_offset: u64,
}

impl Frame {
    /// Fails unless the frame of the record `name` has the `supported` version and encodes a `T`.
    pub fn decode_value<T: Decode>(
        &self,
        name: &'static str,
        supported: u32,
    ) -> Result<T, StorageError> {
        if self.version != supported {
            return Err(StorageError::UnsupportedVersion { name, found: self.version, supported });
        }
        T::from_ssz_bytes(&self.encoding)
            .map_err(|error| StorageError::Damaged(format!("{name}: {error:?}")))
    }
}

/// Writes a frame at `offset` of `file` without a sync, and returns the offset of its end.
pub fn write_frame(
    file: &dyn DiskFile,
    offset: u64,
    version: u32,
    value: &impl Encode,
) -> io::Result<u64> {
    let contents = [&version.to_le_bytes()[..], &value.as_ssz_bytes()].concat();
    let checksum = crc32fast::hash(&contents).to_le_bytes();
    let length = (contents.len() as u32).to_le_bytes();
    let frame = [&checksum[..], &length, &contents].concat();
    file.write_at(offset, &frame)?;
    Ok(offset + frame.len() as u64)
}

/// Returns the frame at `offset`, or `None` if `file` ends there or the checksum is wrong.
pub fn read_frame(file: &dyn DiskFile, offset: u64) -> io::Result<Option<Frame>> {
    let mut bytes = vec![0; file.get_length()?.min(MAX_FILE_BYTES).saturating_sub(offset) as usize];
    file.read_at(offset, &mut bytes)?;
    let contents = get_checked_contents(&bytes).and_then(split_u32);
    Ok(contents.map(|(version, encoding)| Frame {
        version,
        encoding: encoding.to_vec(),
        end_offset: offset + HEADER_BYTES + encoding.len() as u64,
    }))
}

fn get_checked_contents(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = split_u32(bytes)?;
    let (length, rest) = split_u32(rest)?;
    rest.get(..length as usize).filter(|contents| crc32fast::hash(contents) == checksum)
}

fn split_u32(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(first, rest)| (u32::from_le_bytes(*first), rest))
}
