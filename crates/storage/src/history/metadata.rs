//! Self-describing records, which hold the manifests, the anchor and the keys.
//!
//! A value that changes has two copies, written one after the other, so a torn write leaves one.
//! A file is truncated before it is rewritten, which frees any unreadable block.

use std::sync::Arc;

use cassowary_history::{AnchorData, HistoryAnchor};
use cassowary_state::Registry;
use cassowary_types::{Decode, Encode, NetworkConfig, PublicKey, Root};

use crate::{Disk, DiskFile, StorageError};

pub const HISTORY_FORMAT_VERSION: u32 = 2;
pub const COPY_COUNT: usize = 2;
const STORE_NAME: &str = "the history store";
const ANCHOR_FILES: [&str; COPY_COUNT] = ["anchor-0", "anchor-1"];
const KEYS_FILE: &str = "keys";
/// A `RecordHeader` and its CRC-32.
const HEADER_BYTES: usize = 56;

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct RecordHeader {
    format_version: u32,
    genesis_block_root: Root,
    sequence: u64,
    body_length: u32,
    body_checksum: u32,
}

/// What `history verify` needs besides the anchor.
#[derive(ssz_derive::Decode)]
struct StoredKeys {
    config_json: Vec<u8>,
    validator_keys: Vec<PublicKey>,
    builder_keys: Vec<PublicKey>,
}

/// The newest intact copy of a value.
pub struct StoredValue<T> {
    pub sequence: u64,
    pub value: T,
    /// Whether both copies are intact and equal.
    pub is_mirrored: bool,
    /// Whether the other copy has been written and is not intact.
    pub has_damaged_copy: bool,
}

/// Returns the header at `offset` if it is intact.
fn read_header(file: &dyn DiskFile, offset: u64) -> Result<Option<RecordHeader>, StorageError> {
    let mut bytes = [0; HEADER_BYTES];
    let is_present = file.try_read_at(offset, &mut bytes)?;
    let (fields, checksum) = bytes.split_at(HEADER_BYTES - 4);
    let is_intact = is_present && checksum == crc32fast::hash(fields).to_le_bytes();
    Ok(RecordHeader::from_ssz_bytes(fields).ok().filter(|_| is_intact))
}

/// Returns whether `offset` holds a record, intact or not, rather than a hole or the end of `file`.
pub fn is_record_written(file: &dyn DiskFile, offset: u64) -> Result<bool, StorageError> {
    let mut header = [0; HEADER_BYTES];
    let is_blank = file.get_length()? <= offset
        || file.try_read_at(offset, &mut header)? && header == [0; HEADER_BYTES];
    Ok(!is_blank)
}

/// Opens the file `name` only if it exists, so that a refused directory stays unchanged.
pub fn open_existing(
    disk: &dyn Disk,
    name: &str,
) -> Result<Option<Arc<dyn DiskFile>>, StorageError> {
    let is_present = disk.list_files()?.iter().any(|listed_name| listed_name == name);
    Ok(is_present.then(|| disk.open_file(name)).transpose()?)
}

/// Reads and writes the records of one network.
#[derive(Clone, Copy)]
pub struct Metadata {
    pub genesis_block_root: Root,
}

impl Metadata {
    /// Returns the network that `disk` names, or `None` if it has no intact keys record.
    pub fn detect(disk: &dyn Disk) -> Result<Option<Self>, StorageError> {
        let Some(file) = open_existing(disk, KEYS_FILE)? else { return Ok(None) };
        Ok(read_header(&*file, 0)?
            .map(|header| Self { genesis_block_root: header.genesis_block_root }))
    }

    pub fn encode_record(self, sequence: u64, value: &impl Encode) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + value.ssz_bytes_len());
        bytes.resize(HEADER_BYTES, 0);
        value.ssz_append(&mut bytes);
        let body = &bytes[HEADER_BYTES..];
        let header = self.encode_header(sequence, body.len(), crc32fast::hash(body));
        bytes[..HEADER_BYTES].copy_from_slice(&header);
        bytes
    }

    fn encode_header(self, sequence: u64, body_length: usize, body_checksum: u32) -> Vec<u8> {
        let mut header = RecordHeader {
            format_version: HISTORY_FORMAT_VERSION,
            genesis_block_root: self.genesis_block_root,
            sequence,
            body_length: body_length as u32,
            body_checksum,
        }
        .as_ssz_bytes();
        header.extend(crc32fast::hash(&header).to_le_bytes());
        header
    }

    /// Returns the sequence number and body of the record at `offset` if it is intact.
    fn read_body(
        self,
        file: &dyn DiskFile,
        offset: u64,
    ) -> Result<Option<(u64, Vec<u8>)>, StorageError> {
        let Some(header) = read_header(file, offset)? else { return Ok(None) };
        if header.format_version != HISTORY_FORMAT_VERSION {
            let (found, supported) = (header.format_version, HISTORY_FORMAT_VERSION);
            return Err(StorageError::UnsupportedVersion { name: STORE_NAME, found, supported });
        }
        if header.genesis_block_root != self.genesis_block_root {
            let (found, expected) = (header.genesis_block_root, self.genesis_block_root);
            return Err(StorageError::WrongNetwork { name: STORE_NAME, found, expected });
        }
        let mut body = vec![0; header.body_length as usize];
        let is_intact = file.try_read_at(offset + HEADER_BYTES as u64, &mut body)?
            && crc32fast::hash(&body) == header.body_checksum;
        Ok(is_intact.then_some((header.sequence, body)))
    }

    /// Returns the intact record with the highest sequence number among `copies`.
    pub fn read_newest<'a, T: Decode>(
        self,
        copies: impl IntoIterator<Item = (&'a dyn DiskFile, u64)>,
    ) -> Result<Option<StoredValue<T>>, StorageError> {
        let (mut records, mut written_count) = (Vec::new(), 0);
        for (file, offset) in copies {
            records.extend(self.read_body(file, offset)?);
            written_count += usize::from(is_record_written(file, offset)?);
        }
        records.sort_by_key(|(sequence, _)| *sequence);
        let Some((sequence, body)) = records.pop() else { return Ok(None) };
        Ok(T::from_ssz_bytes(&body).ok().map(|value| StoredValue {
            sequence,
            value,
            is_mirrored: records.iter().any(|(_, other_body)| *other_body == body),
            has_damaged_copy: records.is_empty() && (sequence > 1 || written_count > 1),
        }))
    }

    pub fn read_anchor(
        self,
        disk: &dyn Disk,
    ) -> Result<Option<StoredValue<AnchorData>>, StorageError> {
        self.read_anchor_files(disk, &ANCHOR_FILES)
    }

    /// Returns the newest intact anchor in the files `names`.
    pub fn read_anchor_files(
        self,
        disk: &dyn Disk,
        names: &[&str],
    ) -> Result<Option<StoredValue<AnchorData>>, StorageError> {
        let mut files = Vec::new();
        for name in names {
            files.extend(open_existing(disk, name)?);
        }
        let anchor = self.read_newest(files.iter().map(|file| (&**file, 0)))?;
        // A killed process may have written the record without syncing it.
        files.iter().try_for_each(|file| file.sync())?;
        Ok(anchor)
    }

    pub fn write_anchor(
        self,
        disk: &dyn Disk,
        sequence: u64,
        anchor: &AnchorData,
    ) -> Result<(), StorageError> {
        self.write_file(disk, ANCHOR_FILES[sequence as usize % 2], sequence, anchor)
    }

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

    /// Writes the keys of `anchor`, which never change, unless they are stored and intact.
    pub fn ensure_keys(self, disk: &dyn Disk, anchor: &HistoryAnchor) -> Result<(), StorageError> {
        let file = disk.open_file(KEYS_FILE)?;
        if self.read_body(&*file, 0)?.is_none() {
            self.write_keys(&*file, anchor)?;
        }
        Ok(file.sync()?)
    }

    /// Writes the SSZ encoding of a `StoredKeys` in batches, without a copy of all keys.
    fn write_keys(self, file: &dyn DiskFile, anchor: &HistoryAnchor) -> Result<(), StorageError> {
        const KEYS_PER_WRITE: usize = 8192;
        file.set_length(0)?;
        let config_json = serde_json::to_vec(anchor.get_config()).map_err(std::io::Error::other)?;
        let registry = anchor.get_registry();
        let (validator_keys, builder_keys) =
            (registry.get_validator_keys(), registry.get_builder_keys());
        let config_start = 3 * size_of::<u32>();
        let keys_start = config_start + config_json.len();
        let offsets = [config_start, keys_start, keys_start + validator_keys.len() * 48];
        let offset_bytes = offsets.map(|offset| (offset as u32).to_le_bytes()).concat();
        let batches = validator_keys.iter_batches(KEYS_PER_WRITE).chain([builder_keys.to_vec()]);
        let key_bytes = batches.map(|batch| batch.as_ssz_bytes());
        let (mut length, mut hasher) = (0, crc32fast::Hasher::new());
        for bytes in [[offset_bytes, config_json].concat()].into_iter().chain(key_bytes) {
            file.write_at((HEADER_BYTES + length) as u64, &bytes)?;
            hasher.update(&bytes);
            length += bytes.len();
        }
        Ok(file.write_at(0, &self.encode_header(0, length, hasher.finalize()))?)
    }

    /// Returns the anchor with `data` and the stored keys.
    pub fn restore_anchor(
        self,
        disk: &dyn Disk,
        data: Arc<AnchorData>,
    ) -> Result<HistoryAnchor, StorageError> {
        let restore = |StoredValue { value: keys, .. }: StoredValue<StoredKeys>| {
            let config: NetworkConfig = serde_json::from_slice(&keys.config_json).ok()?;
            let registry = Registry::from_keys(keys.validator_keys, keys.builder_keys).ok()?;
            let is_proven = registry.get_root() == config.genesis_validators_root;
            is_proven.then(|| HistoryAnchor::from_parts(data, Arc::new(registry), config))
        };
        let keys = self.read_newest([(&*disk.open_file(KEYS_FILE)?, 0)])?;
        keys.and_then(restore).ok_or_else(|| {
            StorageError::Damaged(format!(
                "the history file {KEYS_FILE} is invalid; the node rewrites it at its next start"
            ))
        })
    }
}
