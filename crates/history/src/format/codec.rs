//! Integers and byte strings with exactly one valid encoding each.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_types::{Root, Signature};

use super::{VerifyError, require};

pub(super) const TRUNCATED: VerifyError = VerifyError::Invalid("the response is truncated");

/// The unread part of a response.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], VerifyError> {
        self.0.split_off(..length).ok_or(TRUNCATED)
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], VerifyError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn read_root(&mut self) -> Result<Root, VerifyError> {
        self.read_array().map(Root::new)
    }

    pub fn read_signature(&mut self) -> Result<Signature, VerifyError> {
        Ok(Signature(self.read_array()?.into()))
    }

    pub fn read_ssz<T: ssz::Decode>(&mut self) -> Result<T, VerifyError> {
        Ok(T::from_ssz_bytes(self.read_bytes(T::ssz_fixed_len())?)?)
    }

    /// Reads a minimal LEB128 integer.
    pub fn read_varint(&mut self) -> Result<u64, VerifyError> {
        let (mut value, mut shift) = (0, 0_u32);
        loop {
            let [byte] = self.read_array()?;
            require(shift < 63 || byte == 1, "an integer exceeds 64 bits")?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                require(byte != 0 || shift == 0, "an integer is not minimal")?;
                return Ok(value);
            }
            shift = shift.saturating_add(7);
        }
    }

    pub fn read_count(&mut self, max_count: usize) -> Result<usize, VerifyError> {
        let count = self.read_varint()?;
        require(count <= max_count as u64, "a count exceeds its limit")?;
        Ok(count as usize)
    }

    pub fn read_flag(&mut self) -> Result<bool, VerifyError> {
        Ok(self.read_count(1)? == 1)
    }
}

pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varint_must_be_minimal_and_fit() {
        for value in [0, 127, 128, 1 << 63, u64::MAX] {
            let mut encoding = Vec::new();
            write_varint(&mut encoding, value);
            assert_eq!(Input(&encoding).read_varint(), Ok(value));
        }
        assert!(Input(&[0x81, 0]).read_varint().is_err());
        assert!(Input(&[0xff; 11]).read_varint().is_err());
    }
}
