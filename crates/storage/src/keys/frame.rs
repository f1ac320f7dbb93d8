//! The checksummed and versioned frame of the records in the keys directory: a CRC-32, the length of
//! the rest, the format version and the SSZ encoding.

use std::io;

use cassowary_types::{Decode, Encode};

use crate::{DiskFile, StorageError};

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
    let (file_length, mut header) = (file.get_length()?, [[0; 4]; 3]);
    if offset + HEADER_BYTES > file_length {
        return Ok(None);
    }
    file.read_at(offset, header.as_flattened_mut())?;
    let [checksum, length, version] = header.map(u32::from_le_bytes);
    let Some(encoding_length) = length.checked_sub(4) else { return Ok(None) };
    let end_offset = offset + HEADER_BYTES + u64::from(encoding_length);
    if end_offset > file_length {
        return Ok(None);
    }
    let (mut encoding, mut hasher) = (vec![0; encoding_length as usize], crc32fast::Hasher::new());
    file.read_at(offset + HEADER_BYTES, &mut encoding)?;
    [&header[2][..], &encoding].into_iter().for_each(|bytes| hasher.update(bytes));
    Ok((hasher.finalize() == checksum).then_some(Frame { version, encoding, end_offset }))
}
