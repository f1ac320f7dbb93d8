//! The format of the chain store's files outside the log: a preamble, then frames.

use std::io::{self, Read, Take};
use std::sync::Arc;

use cassowary_types::{Encode, Root};

use super::describe_damage;
use super::preamble::Preamble;
use crate::frame::FrameHeader;
use crate::frame::stream::{read_stream, write_stream};
use crate::{Disk, DiskFile, StorageError};

/// Of an encoded `RecordHeader`.
pub const HEADER_BYTES: usize = 85;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum RecordKind {
    /// This and the next two are only in a log of format version 1.
    Block,
    Payload,
    Finality,
    State,
    Keys,
    Summary,
    /// Of a run of the table.
    Page,
}

/// Identifies a record without decoding its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct RecordKey {
    pub kind: RecordKind,
    /// The block's slot, or the epoch of a `Finality` record.
    pub number: u64,
    pub root: Root,
    /// The parent of a `Block`, or the block of the base state of a `Finality` record.
    pub linked_root: Root,
}

pub type RecordHeader = FrameHeader<RecordKey>;

/// Creates and opens the files of one network.
#[derive(Clone, Debug)]
pub struct RecordDirectory {
    pub disk: Arc<dyn Disk>,
    preamble: Preamble,
}

#[derive(Clone, Debug)]
pub struct RecordFile {
    name: Arc<str>,
    file: Arc<dyn DiskFile>,
}

pub fn count_damaged_record() {
    metrics::counter!("cassowary_chain_store_damaged_records_total").increment(1);
}

impl RecordKey {
    pub fn new(kind: RecordKind, number: u64, root: Root) -> Self {
        Self { kind, number, root, linked_root: Root::ZERO }
    }
}

impl RecordDirectory {
    /// Fails, without a write, if the files `names` are of another network or format version.
    pub fn open<'a>(
        disk: Arc<dyn Disk>,
        genesis_root: Root,
        names: impl Iterator<Item = &'a String>,
        has_own_log: bool,
    ) -> Result<Self, StorageError> {
        let (preamble, mut found) = (Preamble::new(genesis_root), Vec::new());
        for name in names {
            let file = disk.open_file(name)?;
            // The creation of an empty file was interrupted. If records are expected in it, reading them fails.
            if file.get_length()? > 0 {
                found.push((name, Preamble::read(&*file)?));
            }
        }
        preamble.check_directory(
            &Vec::from_iter(found.iter().filter_map(|(_, found)| *found)),
            has_own_log,
        )?;
        for (name, _) in found.into_iter().filter(|(_, found)| *found != Some(preamble)) {
            tracing::warn!(name, "the preamble of a chain file is torn or damaged");
            count_damaged_record();
        }
        Ok(Self { disk, preamble })
    }

    /// Creates or truncates the file `name`. The preamble is durable with the first `sync`.
    pub fn create_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        let file = self.open_unchecked_file(name)?;
        file.file.set_length(0)?;
        file.file.write_at(0, &self.preamble.as_ssz_bytes())?;
        Ok(file)
    }

    /// Returns `None` if the file `name` does not exist, or its preamble no longer shows the network.
    /// Lesser damage to it is harmless, because each record has its own checksums.
    pub fn open_file(&self, name: &str) -> Result<Option<RecordFile>, StorageError> {
        let Some(file) = self.disk.open_existing_file(name)? else { return Ok(None) };
        let found = Preamble::read(&*file)?.filter(|found| self.preamble.matches_network(found));
        Ok(found.map(|_| RecordFile::new(name, file)))
    }

    /// Opens the file `name` whatever its preamble is, for a caller that verifies what it reads.
    pub fn open_unchecked_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        Ok(RecordFile::new(name, self.disk.open_file(name)?))
    }

    pub fn open_required_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        self.open_file(name)?
            .ok_or_else(|| describe_damage(name, "the file is missing or has no valid preamble"))
    }
}

impl RecordFile {
    pub fn new(name: &str, file: Arc<dyn DiskFile>) -> Self {
        Self { name: name.into(), file }
    }

    /// Writes a record at `offset` and returns the offset after it.
    pub fn write(&self, offset: u64, key: RecordKey, body: &[u8]) -> Result<u64, StorageError> {
        self.file.write_at(offset, &RecordHeader::new(key, body).encode())?;
        self.file.write_at(offset + HEADER_BYTES as u64, body)?;
        Ok(offset + (HEADER_BYTES + body.len()) as u64)
    }

    /// Like `write`, for a body that is too large for one buffer.
    pub fn write_parts(
        &self,
        offset: u64,
        key: RecordKey,
        parts: impl Iterator<Item = Vec<u8>>,
    ) -> Result<(), StorageError> {
        let (length, body_checksum) =
            write_stream(&*self.file, offset + HEADER_BYTES as u64, parts)?;
        let body_length = u32::try_from(length).map_err(io::Error::other)?;
        Ok(self
            .file
            .write_at(offset, &RecordHeader { key, body_length, body_checksum }.encode())?)
    }

    /// Returns the body of the record of `kind` and `root` at `offset`, after checking it.
    pub fn read(&self, offset: u64, kind: RecordKind, root: Root) -> Result<Vec<u8>, StorageError> {
        self.read_with(offset, kind, root, |header, start| header.read_body(&*self.file, start))
    }

    /// Like `read`, and passes the body through `decode`. See `read_stream`.
    pub fn decode_body<T>(
        &self,
        offset: u64,
        kind: RecordKind,
        root: Root,
        decode: impl FnOnce(Take<&mut dyn Read>) -> T,
    ) -> Result<T, StorageError> {
        self.read_with(offset, kind, root, |header, start| {
            let offsets = start..start + u64::from(header.body_length);
            read_stream(&*self.file, offsets, header.body_checksum, decode)
        })
    }

    /// `read_body` gets the header and the offset of the body, and returns `None` if that is damaged.
    fn read_with<T>(
        &self,
        offset: u64,
        kind: RecordKind,
        root: Root,
        read_body: impl FnOnce(RecordHeader, u64) -> io::Result<Option<T>>,
    ) -> Result<T, StorageError> {
        let header = RecordHeader::read(&*self.file, offset)?;
        let header = header.filter(|header| (header.key.kind, header.key.root) == (kind, root));
        header.map_or(Ok(None), |it| read_body(it, offset + HEADER_BYTES as u64))?.ok_or_else(|| {
            count_damaged_record();
            StorageError::Damaged(format!(
                "{kind:?} record {root} at offset {offset} of {} is unreadable or fails its checksum",
                self.name
            ))
        })
    }

    /// Like `read`, and moves `offset` to the next record.
    pub fn read_next(
        &self,
        offset: &mut u64,
        kind: RecordKind,
        root: Root,
    ) -> Result<Vec<u8>, StorageError> {
        let body = self.read(*offset, kind, root)?;
        *offset += (HEADER_BYTES + body.len()) as u64;
        Ok(body)
    }

    /// Returns the key of the record at `offset`, if its header is intact.
    pub fn read_key(&self, offset: u64) -> Result<Option<RecordKey>, StorageError> {
        Ok(RecordHeader::read(&*self.file, offset)?.map(|header| header.key))
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        Ok(self.file.get_length()?)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        Ok(self.file.sync()?)
    }
}
