//! Self-describing records, which hold the manifest, the anchor, the keys and the retention.

use std::sync::Arc;

use cassowary_history::AnchorData;
use cassowary_types::{Decode, Encode, Root};

use crate::frame::{FrameHeader, encode_frame};
use crate::{Disk, DiskFile, StorageError};

pub const HISTORY_FORMAT_VERSION: u32 = 3;
/// The version that `store::migration` converts. Its records have the same header.
const PREVIOUS_FORMAT_VERSION: u32 = 2;
pub const COPY_COUNT: usize = 2;
const STORE_NAME: &str = "the history store";
const ANCHOR_FILES: [&str; COPY_COUNT] = ["anchor-0", "anchor-1"];

/// Its key is the format version, the genesis block root and a sequence number.
type Header = FrameHeader<(u32, Root, u64)>;

pub struct Record {
    version: u32,
    pub sequence: u64,
    pub body: Vec<u8>,
}

impl Record {
    pub fn get_length(&self) -> u64 {
        (Header::get_length() + self.body.len()) as u64
    }
}

/// The newest intact copy of the anchor.
pub struct StoredAnchor {
    pub data: Arc<AnchorData>,
    pub sequence: u64,
    /// The last commit to the manifest before it, or `None` in the previous format.
    pub manifest_sequence: Option<u64>,
    pub is_mirrored: bool,
    pub has_damaged_copy: bool,
}

/// Reads and writes the records of one network.
#[derive(Clone, Copy)]
pub struct Metadata {
    pub genesis_block_root: Root,
}

impl Metadata {
    /// Returns the network that the file `name` belongs to, or `None` if it has no intact header.
    pub fn detect(disk: &dyn Disk, name: &str) -> Result<Option<Self>, StorageError> {
        let Some(file) = disk.open_existing_file(name)? else { return Ok(None) };
        Ok(Header::read(&*file, 0)?.map(|header| Self { genesis_block_root: header.key.1 }))
    }

    pub fn encode_record(self, sequence: u64, value: &impl Encode) -> Vec<u8> {
        let key = (HISTORY_FORMAT_VERSION, self.genesis_block_root, sequence);
        encode_frame(key, &value.as_ssz_bytes())
    }

    /// Returns the record at `offset` if it is intact.
    pub fn read_record(
        self,
        file: &dyn DiskFile,
        offset: u64,
    ) -> Result<Option<Record>, StorageError> {
        let Some(header) = Header::read(file, offset)? else { return Ok(None) };
        let (version, genesis_block_root, sequence) = header.key;
        if !(PREVIOUS_FORMAT_VERSION..=HISTORY_FORMAT_VERSION).contains(&version) {
            let (found, supported) = (version, HISTORY_FORMAT_VERSION);
            return Err(StorageError::UnsupportedVersion { name: STORE_NAME, found, supported });
        }
        if genesis_block_root != self.genesis_block_root {
            let (found, expected) = (genesis_block_root, self.genesis_block_root);
            return Err(StorageError::WrongNetwork { name: STORE_NAME, found, expected });
        }
        let body = header.read_body(file, offset + Header::get_length() as u64)?;
        Ok(body.map(|body| Record { version, sequence, body }))
    }

    /// Returns the value in the file `name`, or `None` if it is absent or damaged.
    pub fn read_file<T: Decode>(
        self,
        disk: &dyn Disk,
        name: &str,
    ) -> Result<Option<T>, StorageError> {
        let Some(file) = disk.open_existing_file(name)? else { return Ok(None) };
        Ok(self.read_record(&*file, 0)?.and_then(|record| T::from_ssz_bytes(&record.body).ok()))
    }

    /// Truncates the file first, which frees any unreadable block.
    pub fn write_file(
        self,
        disk: &dyn Disk,
        name: &str,
        sequence: u64,
        value: &impl Encode,
    ) -> Result<(), StorageError> {
        let (file, record) = (disk.open_file(name)?, self.encode_record(sequence, value));
        file.set_length(0)?;
        file.write_at(0, &record)?;
        Ok(file.sync()?)
    }

    pub fn read_anchor(self, disk: &dyn Disk) -> Result<Option<StoredAnchor>, StorageError> {
        let (mut records, mut written_count) = (Vec::new(), 0);
        for name in ANCHOR_FILES {
            if let Some(file) = disk.open_existing_file(name)? {
                records.extend(self.read_record(&*file, 0)?);
                written_count += usize::from(file.get_length()? > 0);
                // A killed process may have written the record without syncing it.
                file.sync()?;
            }
        }
        records.sort_by_key(|record| record.sequence);
        let Some(Record { version, sequence, body }) = records.pop() else { return Ok(None) };
        let value = match version {
            PREVIOUS_FORMAT_VERSION => AnchorData::from_ssz_bytes(&body).map(|data| (None, data)),
            _ => Decode::from_ssz_bytes(&body).map(|(sequence, data)| (Some(sequence), data)),
        };
        Ok(value.ok().map(|(manifest_sequence, data)| StoredAnchor {
            data: Arc::new(data),
            sequence,
            manifest_sequence,
            is_mirrored: records.iter().any(|other| other.body == body),
            has_damaged_copy: records.is_empty() && (sequence > 1 || written_count > 1),
        }))
    }

    /// Writes the copy that `sequence` selects, so that the one after the newest replaces the other.
    pub fn write_anchor(
        self,
        disk: &dyn Disk,
        sequence: u64,
        manifest_sequence: u64,
        anchor: &AnchorData,
    ) -> Result<(), StorageError> {
        let name = ANCHOR_FILES[sequence as usize % COPY_COUNT];
        self.write_file(disk, name, sequence, &(manifest_sequence, anchor))
    }
}
