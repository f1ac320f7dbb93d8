//! The identity that follows each copy of a record. It names the file that the node wrote, so
//! that a start can tell that file from a copy of it. No file tool sets an inode number, a birth time
//! or a change time. A snapshot keeps all three, so only a marker reveals it.

use std::io;
use std::time::Duration;

use crate::frame::versioned::{read_frame, write_frame};
use crate::{DiskFile, FileMetadata};

const FILE_IDENTITY_VERSION: u32 = 1;
/// The write of the identity advances the change time that the identity stores, by this much at most.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
/// If every attempt is delayed, the next start takes the file for a copy, which is safe.
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

/// The `FileIdentity::state` of a copy, in releases up to 0.5.3. Later ones keep that flag in the record.
const COPIED_STATE: u8 = 1;

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct FileIdentity {
    /// Of the record before it.
    sequence_number: u64,
    state: u8,
    inode: u64,
    birth_time_ns: u64,
    /// By the file system's clock, which can differ from the node's.
    write_time_ns: u64,
}

impl FileIdentity {
    /// Returns the identity at `offset` if it belongs to the record with `sequence_number`.
    pub fn read_from(
        file: &dyn DiskFile,
        offset: u64,
        sequence_number: u64,
    ) -> io::Result<Option<Self>> {
        let identity =
            read_frame(file, offset)?.map(|it| it.decode_value("identity", FILE_IDENTITY_VERSION));
        Ok(identity.and_then(Result::ok).filter(|it: &Self| it.sequence_number == sequence_number))
    }

    /// Writes the identity of `file`, whose record has just been written and ends at `offset`.
    pub fn write_to(file: &dyn DiskFile, offset: u64, sequence_number: u64) -> io::Result<()> {
        let mut metadata = file.get_metadata()?;
        for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
            let FileMetadata { inode, birth_time_ns, change_time_ns: write_time_ns, .. } = metadata;
            let identity = Self { sequence_number, state: 0, inode, birth_time_ns, write_time_ns };
            write_frame(file, offset, FILE_IDENTITY_VERSION, &identity)?;
            metadata = file.get_metadata()?;
            if identity.is_own(metadata) {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether the file with `metadata` is the one that the identity was written to. A power loss can leave a
    /// change time that is too old, which is no sign of a copy.
    pub fn is_own(self, metadata: FileMetadata) -> bool {
        let delay = metadata.change_time_ns.saturating_sub(self.write_time_ns);
        self.state != COPIED_STATE
            && (metadata.inode, metadata.birth_time_ns) == (self.inode, self.birth_time_ns)
            && Duration::from_nanos(delay) <= MAX_WRITE_DELAY
    }
}
