//! The file `last_current`: when the node was last current, and its head then.
//!
//! It is rewritten in every slot and never synced, so it delays no signature. It survives the process
//! at once, and a power loss once the device has written it. An older or missing value is always safe:
//! the next start then does not count as a quick restart.

use std::io::ErrorKind;
use std::sync::Arc;

use cassowary_types::{Decode, Root, Slot};

use super::frame::{read_frame, write_frame};
use crate::{Disk, DiskFile, StorageError};

const FILE_NAME: &str = "last_current";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct LastCurrent {
    /// The slot of the node's clock.
    pub slot: Slot,
    pub head_slot: Slot,
    pub head_root: Root,
}

#[derive(Debug)]
pub struct LastCurrentFile {
    file: Arc<dyn DiskFile>,
    pub value: Option<LastCurrent>,
}

impl LastCurrentFile {
    /// Without `has_signing_record`, the value is discarded: the directory has lost its finality
    /// floor, so it is not intact.
    pub fn open(disk: &dyn Disk, has_signing_record: bool) -> Result<Self, StorageError> {
        let file = disk.open_file(FILE_NAME)?;
        if !has_signing_record {
            file.set_length(0)?;
        }
        let value = match read_frame(&*file) {
            Ok(Some((FORMAT_VERSION, encoding))) => LastCurrent::from_ssz_bytes(&encoding).ok(),
            Ok(Some((found, _))) => {
                let supported = FORMAT_VERSION;
                return Err(StorageError::UnsupportedVersion { name: FILE_NAME, found, supported });
            }
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
            Ok(None) | Err(_) => None,
        };
        Ok(Self { file, value })
    }

    pub fn write(&mut self, value: LastCurrent) -> Result<(), StorageError> {
        if self.value.replace(value) != Some(value) {
            let length = write_frame(&*self.file, FORMAT_VERSION, &value)?;
            self.file.start_writeback(0..length);
        }
        Ok(())
    }
}
