//! Why keys are incomplete. A trailer after the stamp of the signing record stores it: the format version,
//! the changes, and a CRC-32 of both and the record's sequence number. Releases up to 0.5.1 ignore it.
//! It is no frame, because a stale frame after a longer record would be read as a damaged stamp.

use std::io;

use cassowary_types::Encode;

use crate::DiskFile;

const FORMAT_VERSION: u8 = 1;
const TRAILER_BYTES: usize = 7;

/// The edits of `validator_keys.json` since the record last covered the sources of all its validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode)]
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

    fn encode_trailer(self, sequence_number: u64) -> Vec<u8> {
        let checksum = crc32fast::hash(&(FORMAT_VERSION, self, sequence_number).as_ssz_bytes());
        (FORMAT_VERSION, self, checksum).as_ssz_bytes()
    }

    /// Writes nothing without changes, since `read_from` ignores the trailer of another `sequence_number`.
    pub(super) fn write_to(
        self,
        file: &dyn DiskFile,
        offset: u64,
        sequence_number: u64,
    ) -> io::Result<()> {
        match self.is_empty() {
            true => Ok(()),
            false => file.write_at(offset, &self.encode_trailer(sequence_number)),
        }
    }

    pub(super) fn read_from(
        file: &dyn DiskFile,
        offset: u64,
        sequence_number: u64,
    ) -> io::Result<Self> {
        let mut trailer = [0; TRAILER_BYTES];
        let is_read = file.try_read_at(offset, &mut trailer)?;
        let changes = Self { has_addition: trailer[1] == 1, has_removal: trailer[2] == 1 };
        let is_valid = is_read && changes.encode_trailer(sequence_number) == trailer;
        Ok(if is_valid { changes } else { Self::default() })
    }
}
