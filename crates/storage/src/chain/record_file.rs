//! The format of every file of the chain store: a preamble, then checksummed records.

use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Decode, Encode, Root};

use super::describe_damage;
use super::preamble::{PREAMBLE_BYTES, Preamble};
use crate::disk::BLOCK_BYTES;
use crate::payload_reader::iter_piece_ranges;
use crate::{Disk, DiskFile, PAYLOAD_PIECE_BYTES, PayloadReader, StorageError};

/// A `RecordHeader` and its CRC-32.
pub const HEADER_BYTES: usize = 85;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum RecordKind {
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

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct RecordHeader {
    key: RecordKey,
    body_length: u32,
    body_checksum: u32,
}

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

fn count_damaged_record() {
    metrics::counter!("cassowary_chain_store_damaged_records_total").increment(1);
}

impl RecordKey {
    pub fn new(kind: RecordKind, number: u64, root: Root) -> Self {
        Self { kind, number, root, linked_root: Root::ZERO }
    }
}

impl RecordHeader {
    /// Returns `None` unless the `HEADER_BYTES` of `bytes` are an intact header.
    fn decode_checked(bytes: &[u8]) -> Option<Self> {
        let (fields, checksum) = bytes.split_last_chunk()?;
        let is_intact = crc32fast::hash(fields) == u32::from_le_bytes(*checksum);
        is_intact.then(|| Self::from_ssz_bytes(fields).ok())?
    }

    /// Returns the intact header that differs from `bytes` in one bit. CRC-32 allows at most one.
    fn decode_corrected(mut bytes: Vec<u8>) -> Option<Self> {
        (0..8 * bytes.len()).find_map(|bit_index| {
            let (index, mask) = (bit_index / 8, 1 << (bit_index % 8));
            bytes[index] ^= mask;
            let header = Self::decode_checked(&bytes);
            bytes[index] ^= mask;
            header
        })
    }
}

impl RecordDirectory {
    /// Fails, without a write, if the files `names` are of another network or format version.
    pub fn open(
        disk: Arc<dyn Disk>,
        genesis_root: Root,
        names: &[String],
    ) -> Result<Self, StorageError> {
        let (preamble, mut found) = (Preamble::new(genesis_root), Vec::new());
        for name in names {
            let file = disk.open_file(name)?;
            // A lookup creates an empty file. If records are expected in it, reading them fails.
            if file.get_length()? > 0 {
                found.push((name, Preamble::read(&*file)?));
            }
        }
        preamble.check_directory(&Vec::from_iter(found.iter().filter_map(|(_, found)| *found)))?;
        for (name, _) in found.into_iter().filter(|(_, found)| *found != Some(preamble)) {
            tracing::warn!(name, "the preamble of a chain file is torn or damaged");
            count_damaged_record();
        }
        Ok(Self { disk, preamble })
    }

    /// Creates or truncates the file `name`. The preamble is durable with the first `sync`.
    pub fn create_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        let file = self.open_unchecked_file(name)?;
        self.initialize_file(&file).map(|()| file)
    }

    /// Like `create_file`, for a `file` that is already open.
    pub fn initialize_file(
        &self,
        RecordFile { file, .. }: &RecordFile,
    ) -> Result<(), StorageError> {
        file.set_length(0)?;
        Ok(file.write_at(0, &self.preamble.as_ssz_bytes())?)
    }

    /// Opens the existing file `name`. Returns `None` if its preamble no longer shows the network.
    /// Lesser damage to it is harmless, because each record has its own checksums.
    pub fn open_file(&self, name: &str) -> Result<Option<RecordFile>, StorageError> {
        let file = self.disk.open_file(name)?;
        let found = Preamble::read(&*file)?.filter(|found| self.preamble.matches_network(found));
        Ok(found.map(|_| RecordFile::new(name, file)))
    }

    /// Opens the file `name` whatever its preamble is, for a caller that verifies what it reads.
    pub fn open_unchecked_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        Ok(RecordFile::new(name, self.disk.open_file(name)?))
    }

    pub fn open_required_file(&self, name: &str) -> Result<RecordFile, StorageError> {
        self.open_file(name)?.ok_or_else(|| describe_damage(name, "the file has no valid preamble"))
    }
}

impl RecordFile {
    pub fn new(name: &str, file: Arc<dyn DiskFile>) -> Self {
        Self { name: name.into(), file }
    }

    /// Writes a record at `offset` and returns the offset after it.
    pub fn write(&self, offset: u64, key: RecordKey, body: &[u8]) -> Result<u64, StorageError> {
        let body_length = u32::try_from(body.len()).map_err(std::io::Error::other)?;
        let header = RecordHeader { key, body_length, body_checksum: crc32fast::hash(body) };
        let mut header_bytes = header.as_ssz_bytes();
        header_bytes.extend(crc32fast::hash(&header_bytes).to_le_bytes());
        self.file.write_at(offset, &header_bytes)?;
        self.file.write_at(offset + HEADER_BYTES as u64, body)?;
        Ok(offset + (HEADER_BYTES + body.len()) as u64)
    }

    /// Returns the body of the record of `kind` and `root` at `offset`, after checking it.
    pub fn read(&self, offset: u64, kind: RecordKind, root: Root) -> Result<Vec<u8>, StorageError> {
        self.read_with(offset, kind, root, Self::read_body)
    }

    /// Like `read`, for a payload that is not to be in memory as a whole.
    pub fn open_payload(&self, offset: u64, root: Root) -> Result<PayloadReader, StorageError> {
        self.read_with(offset, RecordKind::Payload, root, Self::open_body)
    }

    fn read_with<Body>(
        &self,
        offset: u64,
        kind: RecordKind,
        root: Root,
        read_body: impl FnOnce(&Self, u64, &RecordHeader) -> Result<Option<Body>, StorageError>,
    ) -> Result<Body, StorageError> {
        let header = self.read_header(offset)?;
        let body = match header.filter(|header| (header.key.kind, header.key.root) == (kind, root))
        {
            Some(header) => read_body(self, offset, &header)?,
            None => None,
        };
        body.ok_or_else(|| {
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

    /// Calls `visit` with the offset and key of each intact record. Skips one with a damaged body or a
    /// flipped bit in its header, stops at other damage, and returns the offset after the last intact record.
    pub fn scan(&self, visit: impl FnMut(u64, RecordKey)) -> Result<u64, StorageError> {
        self.scan_from(PREAMBLE_BYTES, visit, |_, _| {})
    }

    /// Like `scan`, from the record at `offset` on. Calls `visit_skipped` for each skipped record.
    pub fn scan_from(
        &self,
        mut offset: u64,
        mut visit: impl FnMut(u64, RecordKey),
        mut visit_skipped: impl FnMut(u64, RecordKey),
    ) -> Result<u64, StorageError> {
        let mut intact_length = offset;
        while let Some(bytes) = self.read_bytes(offset, HEADER_BYTES)? {
            let header = RecordHeader::decode_checked(&bytes);
            let is_header_intact = header.is_some();
            let Some(header) = header.or_else(|| RecordHeader::decode_corrected(bytes)) else {
                break;
            };
            let end_offset = offset + HEADER_BYTES as u64 + u64::from(header.body_length);
            if is_header_intact && self.read_body(offset, &header)?.is_some() {
                visit(offset, header.key);
                intact_length = end_offset;
            } else {
                tracing::warn!(name = %self.name, offset, "skipping a torn or damaged record");
                count_damaged_record();
                visit_skipped(offset, header.key);
            }
            offset = end_offset;
        }
        Ok(intact_length)
    }

    /// Returns the record at the start of `offsets` if `is_needed` accepts it and it is intact. Moves that
    /// start past the record, or from a damaged header toward the next intact one.
    pub fn salvage_record(
        &self,
        offsets: &mut Range<u64>,
        is_needed: impl FnOnce(RecordKey) -> bool,
    ) -> Result<Option<(RecordKind, Vec<u8>)>, StorageError> {
        let offset = offsets.start;
        let get_end = |it: &RecordHeader| offset + HEADER_BYTES as u64 + u64::from(it.body_length);
        let Some(header) = self.read_header(offset)?.filter(|it| get_end(it) <= offsets.end) else {
            offsets.start = self.find_header_offset(offset + 1..offsets.end)?;
            return Ok(None);
        };
        offsets.start = get_end(&header);
        let body = if is_needed(header.key) { self.read_body(offset, &header)? } else { None };
        Ok(body.map(|body| (header.key.kind, body)))
    }

    /// Returns the key of the record at `offset`, if its header is intact.
    pub fn read_key(&self, offset: u64) -> Result<Option<RecordKey>, StorageError> {
        Ok(self.read_header(offset)?.map(|header| header.key))
    }

    /// Returns the length of the body at `offset`, or 0 if its header is damaged.
    pub fn read_body_length(&self, offset: u64) -> Result<usize, StorageError> {
        Ok(self.read_header(offset)?.map_or(0, |header| header.body_length as usize))
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        Ok(self.file.get_length()?)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        Ok(self.file.sync()?)
    }

    fn read_header(&self, offset: u64) -> Result<Option<RecordHeader>, StorageError> {
        Ok(self.read_bytes(offset, HEADER_BYTES)?.and_then(|it| RecordHeader::decode_checked(&it)))
    }

    /// Returns the offset of the first intact header in `offsets` that starts in their first disk block,
    /// or else that of the next disk block.
    fn find_header_offset(&self, offsets: Range<u64>) -> Result<u64, StorageError> {
        let block_end = (offsets.start + 1).next_multiple_of(BLOCK_BYTES as u64);
        // The next disk block, in which such a header can end, may be unreadable.
        for end in [block_end + HEADER_BYTES as u64 - 1, block_end] {
            let length = end.min(offsets.end).saturating_sub(offsets.start);
            if let Some(bytes) = self.read_bytes(offsets.start, length as usize)? {
                let mut windows = bytes.windows(HEADER_BYTES);
                let index = windows.position(|it| RecordHeader::decode_checked(it).is_some());
                return Ok(index.map_or(block_end, |index| offsets.start + index as u64));
            }
        }
        Ok(block_end)
    }

    fn read_body(
        &self,
        offset: u64,
        header: &RecordHeader,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let body = self.read_bytes(offset + HEADER_BYTES as u64, header.body_length as usize)?;
        Ok(body.filter(|body| crc32fast::hash(body) == header.body_checksum))
    }

    /// Checks the body, and keeps the checksum of each piece for its later reads.
    fn open_body(
        &self,
        offset: u64,
        header: &RecordHeader,
    ) -> Result<Option<PayloadReader>, StorageError> {
        let (file, length) = (self.file.clone(), header.body_length as usize);
        let read_range = move |range: Range<usize>| {
            let mut bytes = vec![0; range.len()];
            let start = offset + (HEADER_BYTES + range.start) as u64;
            std::io::Result::Ok(file.try_read_at(start, &mut bytes)?.then_some(bytes))
        };
        let (mut hasher, mut checksums) = (crc32fast::Hasher::new(), Vec::new());
        for range in iter_piece_ranges(length) {
            let Some(piece) = read_range(range)? else { return Ok(None) };
            hasher.update(&piece);
            checksums.push(crc32fast::hash(&piece));
        }
        let reader = PayloadReader::new(length, move |range| {
            let checksum = checksums[range.start / PAYLOAD_PIECE_BYTES];
            Ok(read_range(range)?.filter(|piece| crc32fast::hash(piece) == checksum))
        });
        Ok((hasher.finalize() == header.body_checksum).then_some(reader))
    }

    /// Returns `None` if the range is unreadable or beyond the end of the file.
    fn read_bytes(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>, StorageError> {
        let mut bytes = vec![0; length];
        Ok(self.file.try_read_at(offset, &mut bytes)?.then_some(bytes))
    }
}
