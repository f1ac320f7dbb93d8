//! The trailer that can follow the stamp of the signing record: the format version, a `Trailer`, and a
//! CRC-32 of both and the record's sequence number. Releases up to 0.5.1 ignore it.
//! It is no frame, because a stale frame after a longer record would be read as a damaged stamp.

use std::io;

use cassowary_types::{Decode, Encode};

use crate::DiskFile;

const FORMAT_VERSION: u8 = 1;
const TRAILER_BYTES: usize = 7;

/// The edits of `validator_keys.json` since the record last covered the sources of all its validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct KeyChanges {
    /// A key was added to a record that had no entry for it.
    pub has_addition: bool,
    /// A key was removed. It may have returned since.
    pub has_removal: bool,
}

impl KeyChanges {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Trailer {
    pub key_changes: KeyChanges,
}

impl Trailer {
    fn encode_trailer(self, sequence_number: u64) -> Vec<u8> {
        let checksum = crc32fast::hash(&(FORMAT_VERSION, self, sequence_number).as_ssz_bytes());
        (FORMAT_VERSION, self, checksum).as_ssz_bytes()
    }

    /// Writes nothing for the default, since `read_from` ignores the trailer of another `sequence_number`.
    pub fn write_to(
        self,
        file: &dyn DiskFile,
        offset: u64,
        sequence_number: u64,
    ) -> io::Result<()> {
        match self == Self::default() {
            true => Ok(()),
            false => file.write_at(offset, &self.encode_trailer(sequence_number)),
        }
    }

    pub fn read_from(file: &dyn DiskFile, offset: u64, sequence_number: u64) -> io::Result<Self> {
        let mut trailer = [0; TRAILER_BYTES];
        let is_read = file.try_read_at(offset, &mut trailer)?;
        let value = <(u8, Self, u32)>::from_ssz_bytes(&trailer).ok().map(|(_, value, _)| value);
        Ok(value
            .filter(|it| is_read && it.encode_trailer(sequence_number) == trailer)
            .unwrap_or_default())
    }
}
