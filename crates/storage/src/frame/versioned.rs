//! The checksummed and versioned frame of the records in the keys directory: a CRC-32, the length of
//! the rest, the format version and the SSZ encoding.

use std::io;

use cassowary_types::{Decode, Encode};

use super::FrameHeader;
use crate::{DiskFile, StorageError};

pub const HEADER_BYTES: u64 = 12;
/// The version ends the header, and the checksum and the length cover it.
const VERSION_BYTES: usize = 4;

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
    let FrameHeader { body_checksum, body_length, .. } = FrameHeader::new(version, &contents);
    let frame = [(body_checksum, body_length).as_ssz_bytes(), contents].concat();
    file.write_at(offset, &frame)?;
    Ok(offset + frame.len() as u64)
}

/// Returns the frame at `offset`, or `None` if `file` ends there or the checksum is wrong.
pub fn read_frame(file: &dyn DiskFile, offset: u64) -> io::Result<Option<Frame>> {
    let (file_length, mut fields) = (file.get_length()?, [[0; 4]; 3]);
    if offset + HEADER_BYTES > file_length {
        return Ok(None);
    }
    file.read_at(offset, fields.as_flattened_mut())?;
    let [body_checksum, body_length, version] = fields.map(u32::from_le_bytes);
    let body_offset = offset + HEADER_BYTES - VERSION_BYTES as u64;
    let end_offset = body_offset + u64::from(body_length);
    if (body_length as usize) < VERSION_BYTES || end_offset > file_length {
        return Ok(None);
    }
    let mut body = vec![0; body_length as usize];
    file.read_at(body_offset, &mut body)?;
    let body = FrameHeader { key: version, body_length, body_checksum }.check_body(&body);
    Ok(body.map(|body| Frame { version, encoding: body[VERSION_BYTES..].into(), end_offset }))
}
