//! The framing of stored states and anchors: a magic string, a version and length-prefixed
//! sections. They are read from a stream, so that no buffer has the size of a state.

use std::io::{Read, Take};

use cassowary_types::Decode;

use crate::EncodingError;

pub struct Format {
    pub magic: [u8; 8],
    /// The newest. Readers accept every version from 1 on.
    pub version: u32,
}

impl Format {
    pub fn write_header(&self, output: &mut Vec<u8>) {
        output.extend(self.magic);
        output.extend(self.version.to_le_bytes());
    }

    /// Returns the version and the sections.
    pub fn read_header<Input: Read>(
        &self,
        mut input: Take<Input>,
    ) -> Result<(u32, SectionReader<Input>), EncodingError> {
        let version = read_array(&mut input).filter(|magic| *magic == self.magic);
        let version = version.and_then(|_| read_array(&mut input));
        let actual = u32::from_le_bytes(version.ok_or(EncodingError::Malformed("format header"))?);
        if !(1..=self.version).contains(&actual) {
            return Err(EncodingError::UnsupportedVersion { actual, expected: self.version });
        }
        Ok((actual, SectionReader(input)))
    }
}

/// Appends the bytes that `write_contents` appends, behind their 32-bit length.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "it encodes this node's own data"
)]
pub fn write_section(output: &mut Vec<u8>, write_contents: impl FnOnce(&mut Vec<u8>)) {
    let prefix = output.len()..output.len() + size_of::<u32>();
    output.resize(prefix.end, 0);
    write_contents(output);
    let length = (output.len() - prefix.end) as u32;
    output[prefix].copy_from_slice(&length.to_le_bytes());
}

/// Returns `bytes` as the input of a decoder.
pub fn open_slice(bytes: &[u8]) -> Take<&[u8]> {
    bytes.take(bytes.len() as u64)
}

fn read_array<const LENGTH: usize>(input: &mut impl Read) -> Option<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    input.read_exact(&mut bytes).ok().map(|()| bytes)
}

/// Reads the next `max_count` bytes of the section `name`, or the rest of it.
pub fn read_section_part(
    section: &mut Take<impl Read>,
    max_count: usize,
    name: &'static str,
) -> Result<Vec<u8>, EncodingError> {
    let mut bytes = vec![0; max_count.min(section.limit() as usize)];
    section.read_exact(&mut bytes).map_err(|_| EncodingError::Malformed(name))?;
    Ok(bytes)
}

/// A failed read counts as the end of the input.
pub struct SectionReader<Input>(Take<Input>);

impl<Input: Read> SectionReader<Input> {
    /// `name` identifies the section in errors. The caller must read all of it before the next one.
    pub fn open_section(
        &mut self,
        name: &'static str,
    ) -> Result<Take<&mut Take<Input>>, EncodingError> {
        let length = read_array(&mut self.0).map(|bytes| u64::from(u32::from_le_bytes(bytes)));
        let length = length.filter(|length| *length <= self.0.limit());
        Ok(self.0.by_ref().take(length.ok_or(EncodingError::Malformed(name))?))
    }

    pub fn read_bytes(&mut self, name: &'static str) -> Result<Vec<u8>, EncodingError> {
        read_section_part(&mut self.open_section(name)?, usize::MAX, name)
    }

    pub fn read_ssz<T: Decode>(&mut self, name: &'static str) -> Result<T, EncodingError> {
        T::from_ssz_bytes(&self.read_bytes(name)?).map_err(|_| EncodingError::Malformed(name))
    }

    /// Returns whether the remaining bytes suffice for `count` empty sections.
    pub fn may_hold_sections(&self, count: usize) -> bool {
        count.saturating_mul(size_of::<u32>()) as u64 <= self.0.limit()
    }

    pub fn finish(self) -> Result<(), EncodingError> {
        (self.0.limit() == 0).then_some(()).ok_or(EncodingError::Malformed("trailing bytes"))
    }

    /// Returns the last section.
    pub fn into_section(mut self, name: &'static str) -> Result<Take<Input>, EncodingError> {
        let length = self.open_section(name)?.limit();
        (length == self.0.limit())
            .then_some(self.0)
            .ok_or(EncodingError::Malformed("trailing bytes"))
    }
}
