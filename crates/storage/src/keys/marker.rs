//! A record's marker: a file in memory that names the record's newest durable write. A rollback of the disk
//! leaves it unchanged, and a reboot removes it.

use std::io;
use std::sync::Arc;

use cassowary_types::{Root, Slot};

use super::machine::Machine;
use crate::frame::versioned::{read_frame, write_frame};
use crate::{Disk, DiskFile};

const FORMAT_VERSION: u32 = 1;

/// The clocks and the head when the node last had its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct LastCurrent {
    /// The slot of `system_time_ns`.
    pub slot: Slot,
    pub system_time_ns: u64,
    pub boot_time_ns: u64,
    /// The last head that the node has reported.
    pub head_slot: Slot,
    pub head_root: Root,
    /// The ancestor of that head that no crash can remove from the data directory.
    pub base_root: Root,
}

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Marker {
    pub record_id: u128,
    pub sequence_number: u64,
    pub last_current: Option<LastCurrent>,
}

#[derive(Debug)]
pub struct MarkerFile {
    directory: Option<Arc<dyn Disk>>,
    name: &'static str,
    file: Option<Arc<dyn DiskFile>>,
    boot_id: Root,
}

impl MarkerFile {
    /// Returns the file of the record `name`, and its marker if that is from this boot.
    pub fn open(machine: &Machine, name: &'static str) -> io::Result<(Self, Option<Marker>)> {
        let file = machine.marker_directory.as_ref().map(|it| it.open_file(name)).transpose()?;
        let boot_id = machine.boot_clock.read_time().boot_id;
        let frame = file.as_ref().map(|file| read_frame(&**file, 0)).transpose()?.flatten();
        let marker = frame
            .and_then(|frame| frame.decode_value::<(Root, Marker)>("marker", FORMAT_VERSION).ok())
            .filter(|(marker_boot_id, _)| *marker_boot_id == boot_id);
        let directory = machine.marker_directory.clone();
        Ok((Self { directory, name, file, boot_id }, marker.map(|(_, marker)| marker)))
    }

    /// Replaces the marker, or removes it for `None`. A tmpfs needs no sync.
    pub fn write_marker(&mut self, marker: Option<Marker>) -> io::Result<()> {
        // The file can have been deleted. If it cannot be opened, as without a free descriptor, the last one is still
        // the marker, or there is none.
        if let Some(Ok(file)) = self.directory.as_ref().map(|it| it.open_file(self.name)) {
            self.file = Some(file);
        }
        let Some(file) = &self.file else { return Ok(()) };
        match marker {
            Some(it) => write_frame(&**file, 0, FORMAT_VERSION, &(self.boot_id, it)).map(drop),
            None => file.set_length(0),
        }
    }
}
