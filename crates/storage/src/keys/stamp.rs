//! The stamp that follows each copy of the signing record. It names the file that the node wrote, so
//! that a start can tell that file from a copy of it. No file tool sets an inode number, a birth time
//! or a change time. A snapshot of a whole device keeps all three, and is not detected.

use std::io;
use std::time::Duration;

use cassowary_types::Encode;

use super::frame::{HEADER_BYTES, write_frame};
use crate::{DiskFile, FileMetadata};

pub const STAMP_VERSION: u32 = 1;
/// The write of the stamp advances the change time that the stamp stores, by this much at most.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
/// If every attempt is delayed, the next start takes the file for a copy, which is safe.
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

/// What a node knows of the signatures that its record can lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum RecordState {
    Original,
    /// The directory is a copy whose node has not caught up.
    Copied,
    /// No copy, and the bounds of the incomplete keys also cover the sources of their earlier votes.
    Recovered,
}

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Stamp {
    /// Of the record before it. Release 0.4.0 replaces the record and leaves the stamp.
    pub sequence_number: u64,
    pub state: RecordState,
    inode: u64,
    birth_time_ns: u64,
    /// By the file system's clock, which can differ from the node's.
    write_time_ns: u64,
}

impl Stamp {
    /// Returns the end of a stamp that begins at `offset`.
    pub fn get_end_offset(offset: u64) -> u64 {
        offset + HEADER_BYTES + Self::ssz_fixed_len() as u64
    }

    /// Writes the stamp of `file`, whose record has just been written and ends at `offset`.
    pub fn write_to(
        file: &dyn DiskFile,
        offset: u64,
        sequence_number: u64,
        state: RecordState,
    ) -> io::Result<()> {
        let mut metadata = file.get_metadata()?;
        for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
            let FileMetadata { inode, birth_time_ns, change_time_ns: write_time_ns, .. } = metadata;
            let stamp = Self { sequence_number, state, inode, birth_time_ns, write_time_ns };
            write_frame(file, offset, STAMP_VERSION, &stamp)?;
            metadata = file.get_metadata()?;
            if stamp.matches_file(metadata) {
                break;
            }
        }
        Ok(())
    }

    /// A power loss can leave a change time that is too old, which is no sign of a copy.
    fn matches_file(self, metadata: FileMetadata) -> bool {
        let delay = metadata.change_time_ns.saturating_sub(self.write_time_ns);
        (metadata.inode, metadata.birth_time_ns) == (self.inode, self.birth_time_ns)
            && Duration::from_nanos(delay) <= MAX_WRITE_DELAY
    }

    /// Returns whether the file with `metadata` is a copy, or was written in a directory that is one.
    pub fn indicates_copy(self, metadata: FileMetadata) -> bool {
        self.state == RecordState::Copied || !self.matches_file(metadata)
    }
}
