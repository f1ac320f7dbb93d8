//! The framing of stored states and anchors: a magic string, a version and length-prefixed
//! sections. Reading borrows each section, so megabytes of keys are copied once.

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
    pub fn read_header<'a>(
        &self,
        bytes: &'a [u8],
    ) -> Result<(u32, SectionReader<'a>), EncodingError> {
        let (version, rest) = (bytes.strip_prefix(&self.magic))
            .and_then(|rest| rest.split_first_chunk())
            .ok_or(EncodingError::Malformed("format header"))?;
        let actual = u32::from_le_bytes(*version);
        if !(1..=self.version).contains(&actual) {
            return Err(EncodingError::UnsupportedVersion { actual, expected: self.version });
        }
        Ok((actual, SectionReader(rest)))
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

pub struct SectionReader<'a>(&'a [u8]);

impl<'a> SectionReader<'a> {
    /// `name` identifies the section in errors.
    pub fn read_bytes(&mut self, name: &'static str) -> Result<&'a [u8], EncodingError> {
        let (section, rest) = (self.0.split_first_chunk())
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
            .ok_or(EncodingError::Malformed(name))?;
        self.0 = rest;
        Ok(section)
    }

    pub fn read_ssz<T: Decode>(&mut self, name: &'static str) -> Result<T, EncodingError> {
        T::from_ssz_bytes(self.read_bytes(name)?).map_err(|_| EncodingError::Malformed(name))
    }

    /// Returns whether the remaining bytes suffice for `count` empty sections.
    pub fn may_hold_sections(&self, count: usize) -> bool {
        count.saturating_mul(size_of::<u32>()) <= self.0.len()
    }

    pub fn finish(self) -> Result<(), EncodingError> {
        self.0.is_empty().then_some(()).ok_or(EncodingError::Malformed("trailing bytes"))
    }
}
