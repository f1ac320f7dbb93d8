//! The three files of a record. Each holds a copy: a frame with the record's *table*, which seldom changes and
//! is written only then, a frame with the record, and a file identity.

use std::cmp::Reverse;
use std::sync::Arc;

use cassowary_types::{Decode, Encode, Root};
use parking_lot::Mutex;

use super::file_identity::FileIdentity;
use crate::frame::compute_checksum;
use crate::frame::versioned::{HEADER_BYTES, read_frame, write_frame};
use crate::{Disk, DiskFile, FileMetadata, StorageError};

pub const COPY_COUNT: usize = 3;
/// Versions 1 and 2 have no table and no ID.
pub const FORMAT_VERSION: u32 = 3;

#[derive(Debug, Default)]
pub struct Table {
    pub bytes: Vec<u8>,
    pub checksum: u32,
}

impl Table {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { checksum: compute_checksum(&[&bytes]), bytes }
    }

    fn get_end_offset(&self) -> u64 {
        HEADER_BYTES + self.bytes.len() as u64
    }
}

/// The record's frame, in every version.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct RecordFrame {
    genesis_block_root: Root,
    sequence_number: u64,
    /// From version 3 on, the ID, the table's checksum and the record.
    contents: Vec<u8>,
}

/// A valid copy, as a start finds it.
pub struct StoredCopy {
    pub version: u32,
    pub record_id: u128,
    pub sequence_number: u64,
    pub table: Table,
    pub encoding: Vec<u8>,
    /// Whether a tool has written the files, or a release without file identities.
    pub is_foreign: bool,
    /// `None` also if the writer stopped before the identity.
    identity: Option<FileIdentity>,
    metadata: FileMetadata,
}

/// What a file holds, or will hold after the write that has begun.
#[derive(Debug, Default)]
struct FileContents {
    /// `None` if the file has no valid copy.
    sequence_number: Option<u64>,
    /// The checksum and the end offset of its table.
    table: Option<(u32, u64)>,
}

#[derive(Debug)]
struct CopyFile {
    file: Arc<dyn DiskFile>,
    /// Locked during a truncation.
    contents: Mutex<FileContents>,
}

/// No write replaces the newest durable copy, so torn writes leave that one intact. Unless writes
/// overlap, one file has no record, so that damage cannot uncover a record from before the previous one.
#[derive(Debug)]
pub struct RecordCopies {
    files: Vec<Arc<CopyFile>>,
    durable_index: Option<usize>,
    /// The other copies that are not being written. The next write takes the last.
    free_indices: Vec<usize>,
    genesis_block_root: Root,
}

impl RecordCopies {
    /// Opens the files `name.0` to `name.2`, and returns their newest valid copy.
    pub fn open(
        disk: &dyn Disk,
        name: &'static str,
        genesis_block_root: Root,
    ) -> Result<(Self, Option<StoredCopy>), StorageError> {
        let (mut files, mut copies) = (Vec::new(), Vec::new());
        for index in 0..COPY_COUNT {
            let file = disk.open_file(&format!("{name}.{index}"))?;
            let copy = read_copy(&*file, name, genesis_block_root)?;
            let contents = FileContents {
                sequence_number: copy.as_ref().map(|copy| copy.sequence_number),
                table: (copy.as_ref().filter(|copy| copy.version == FORMAT_VERSION))
                    .map(|copy| (copy.table.checksum, copy.table.get_end_offset())),
            };
            copies.extend(copy.map(|copy| (index, copy)));
            files.push(Arc::new(CopyFile { file, contents: contents.into() }));
        }
        copies.sort_by_key(|(_, copy)| copy.sequence_number);
        // A write can have begun on any copy but the newest, so the others decide only if it has no identity.
        let is_identity_own =
            copies.iter().rev().find_map(|(_, copy)| Some(copy.identity?.is_own(copy.metadata)));
        let (durable_index, mut newest) = copies.pop().unzip();
        if let Some((index, copy)) = durable_index.zip(newest.as_mut()) {
            // A write sets both times. They differ after a tool has set a time, the owner or the mode.
            copy.is_foreign = is_identity_own != Some(true)
                || copy.metadata.change_time_ns != copy.metadata.modification_time_ns;
            // The previous process can have stopped between its write and its sync.
            files[index].file.sync()?;
        } else if files[1].file.get_length()? + files[2].file.get_length()? > 0 {
            // Only a torn first write, which goes to the first file, leaves no valid copy.
            return Err(StorageError::Damaged(format!(
                "none of {name}.0 to {name}.2 has a valid checksum; remove them to start without that record"
            )));
        }
        let mut free_indices =
            Vec::from_iter((0..COPY_COUNT).filter(|it| Some(*it) != durable_index));
        free_indices
            .sort_by_key(|index| (files[*index].contents.lock().sequence_number, Reverse(*index)));
        Ok((Self { files, durable_index, free_indices, genesis_block_root }, newest))
    }

    pub fn has_durable_copy(&self) -> bool {
        self.durable_index.is_some()
    }

    /// Returns a free copy, and the operation that writes `record` to it and syncs it.
    pub fn prepare_write(
        &mut self,
        (record_id, sequence_number): (u128, u64),
        table: Arc<Table>,
        record: Vec<u8>,
    ) -> (usize, impl Fn() -> Result<(), StorageError> + use<>) {
        let contents = (record_id, table.checksum, record).as_ssz_bytes();
        let frame =
            RecordFrame { genesis_block_root: self.genesis_block_root, sequence_number, contents };
        let index = self.free_indices.pop().expect("there are more copies than job queues");
        let target = self.files[index].clone();
        let unused = self.free_indices.last().map(|index| self.files[*index].clone());
        let write = move || {
            if let Some(unused) = &unused {
                let mut contents = unused.contents.lock();
                if contents.sequence_number.take_if(|number| *number < sequence_number).is_some() {
                    unused.file.set_length(contents.table.map_or(0, |(_, end)| end))?;
                }
            }
            let contents = FileContents {
                sequence_number: Some(sequence_number),
                table: Some((table.checksum, table.get_end_offset())),
            };
            let new_table = contents.table;
            if std::mem::replace(&mut *target.contents.lock(), contents).table != new_table {
                write_frame(&*target.file, 0, FORMAT_VERSION, &table.bytes)?;
            }
            let end = write_frame(&*target.file, table.get_end_offset(), FORMAT_VERSION, &frame)?;
            FileIdentity::write_to(&*target.file, end, sequence_number)?;
            target.file.sync()?;
            metrics::counter!("cassowary_signing_record_writes_total").increment(1);
            Ok(())
        };
        (index, write)
    }

    /// The write to the copy `index` has succeeded, with `is_newest` before any later one.
    pub fn finish_write(&mut self, index: usize, is_newest: bool) {
        let free_index = if is_newest { self.durable_index.replace(index) } else { Some(index) };
        self.free_indices.extend(free_index);
    }
}

/// Returns `None` if the file has no record, or a checksum is wrong.
fn read_copy(
    file: &dyn DiskFile,
    name: &'static str,
    expected: Root,
) -> Result<Option<StoredCopy>, StorageError> {
    let metadata = file.get_metadata()?;
    let Some(mut frame) = read_frame(file, 0)? else { return Ok(None) };
    let (version, mut table) = (frame.version, Table::default());
    if version == FORMAT_VERSION {
        let Some(record_frame) = read_frame(file, frame.end_offset)? else { return Ok(None) };
        table = Table::new(std::mem::replace(&mut frame, record_frame).encoding);
        // A write that ended after the table leaves an older frame of any kind behind it.
        if frame.version != FORMAT_VERSION {
            return Ok(None);
        }
    }
    let RecordFrame { genesis_block_root: found, sequence_number, contents } =
        frame.decode_value(name, version.clamp(1, FORMAT_VERSION))?;
    if found != expected {
        return Err(StorageError::WrongNetwork { name, found, expected });
    }
    let (record_id, checksum, encoding) = match version {
        FORMAT_VERSION => Decode::from_ssz_bytes(&contents)
            .map_err(|error| StorageError::Damaged(format!("{name}: {error:?}")))?,
        _ => (0, table.checksum, contents),
    };
    let identity = FileIdentity::read_from(file, frame.end_offset, sequence_number)?;
    Ok((checksum == table.checksum).then_some(StoredCopy {
        version,
        record_id,
        sequence_number,
        table,
        encoding,
        is_foreign: true,
        identity,
        metadata,
    }))
}
