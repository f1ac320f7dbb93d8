//! The payloads of 256 slots: an append-only data file, and an index file that caches its headers.
//!
//! An index entry says what a range of the data file holds, and is written only once that range is durable.
//! A load searches every range without an entry for authenticated headers, so entries need no fsync.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Root, Slot};
use parking_lot::Mutex;

use super::record::{PayloadHeader, PayloadKey, Record, build_header};
use super::{DATA_SUFFIX, INDEX_SUFFIX, get_file_name};
use crate::disk::{BLOCK_BYTES, clear_unreadable_block};
use crate::frame::{
    Authenticator, FileFormat, FrameHeader, generate_secret, read_bytes, read_zero_filled,
};
use crate::{BlockKey, Disk, DiskFile, StorageError};

/// The preamble has a disk block of its own, so that its repair writes over no record.
const FIRST_RECORD_OFFSET: u64 = BLOCK_BYTES as u64;
const SEARCH_STEP_BYTES: u64 = 64 * 1024;

#[derive(Clone, Copy, ssz_derive::Encode, ssz_derive::Decode)]
struct IndexKey {
    payload: PayloadKey,
    offset: u64,
    end_offset: u64,
}

/// A record's header with its start and end offsets. A payload length of 0 marks a range as unused. Of
/// two entries with one start offset, the later one applies.
type IndexEntry = FrameHeader<IndexKey>;

#[derive(Debug)]
pub struct Segment {
    pub data: Arc<dyn DiskFile>,
    /// `None` if it cannot be created, as on a full disk.
    index: Option<Arc<dyn DiskFile>>,
    format: FileFormat,
    authenticator: Authenticator,
    has_preamble: Mutex<bool>,
    state: Mutex<State>,
}

/// Its lock is never held during a system call.
#[derive(Debug, Default)]
struct State {
    records: BTreeMap<BlockKey, Record>,
    /// Where the next record starts.
    data_length: u64,
    index_length: u64,
    /// At the last `sync_index`.
    synced_index_length: u64,
}

fn get_block_key(record: &Record) -> BlockKey {
    (record.header.key.slot, record.header.key.root)
}

fn encode_entry(record: &Record) -> Vec<u8> {
    let FrameHeader { key, body_length, body_checksum } = record.header;
    let Range { start: offset, end: end_offset } = record.get_offsets();
    IndexEntry { key: IndexKey { payload: key, offset, end_offset }, body_length, body_checksum }
        .encode()
}

fn encode_unused_entry(offsets: Range<u64>) -> Vec<u8> {
    let Range { start: offset, end: end_offset } = offsets;
    IndexEntry::new(IndexKey { payload: PayloadKey::default(), offset, end_offset }, &[]).encode()
}

/// Returns the non-empty ranges from the first record to `end_offset` that the ascending `ranges` omit.
fn list_gaps(ranges: impl Iterator<Item = Range<u64>>, end_offset: u64) -> Vec<Range<u64>> {
    let (mut gaps, mut offset) = (Vec::new(), FIRST_RECORD_OFFSET);
    for range in ranges.chain(std::iter::once(end_offset..end_offset)) {
        gaps.extend(Some(offset..range.start).filter(|gap| !gap.is_empty()));
        offset = offset.max(range.end);
    }
    gaps
}

/// The index is only a cache, and a full disk must not stop reads and deletions.
fn ignore_cache_error<T>(result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "cannot write a payload index")).ok()
}

impl Segment {
    /// Reads the index, and completes it from the data file, which may be empty.
    pub fn load(
        disk: &dyn Disk,
        format: FileFormat,
        first_slot: Slot,
        data: Arc<dyn DiskFile>,
    ) -> Result<Self, StorageError> {
        let data_secret = format.read_secret(&*data)?;
        let index = ignore_cache_error(disk.open_file(&get_file_name(first_slot, INDEX_SUFFIX)));
        let data_length = data.get_length()?;
        // A power loss can bring back the index of a removed data file.
        let index_secret = (index.as_deref().map_or(Ok(None), |it| format.read_secret(it))?)
            .filter(|_| data_length > 0);
        let secret = data_secret.or(index_secret).unwrap_or_else(generate_secret);
        let mut segment = Self {
            data,
            index,
            format,
            authenticator: Authenticator { secret, segment: first_slot },
            has_preamble: data_secret.is_some().into(),
            state: State { data_length: data_length.max(FIRST_RECORD_OFFSET), ..State::default() }
                .into(),
        };
        let (mut ranges, mut is_complete) = (Vec::new(), false);
        if index_secret.is_none_or(|it| it == secret) {
            (ranges, is_complete) = segment.read_index(data_length)?;
        }
        let gaps = list_gaps(ranges.into_iter().filter(|it| it.start < data_length), data_length);
        for gap in &gaps {
            segment.scan_gap(gap.clone())?;
        }
        if !gaps.is_empty() {
            // A killed process may have left the records in the page cache only.
            segment.data.sync()?;
        }
        if data_secret.is_none() && data_length > 0 {
            ignore_cache_error(segment.write_preamble().and_then(|()| segment.data.sync()));
        }
        if !is_complete || !gaps.is_empty() || index_secret != Some(secret) {
            ignore_cache_error(segment.rewrite_index());
        }
        Ok(segment)
    }

    /// Lists the records of the index. Returns the ranges that it covers, in ascending order, and whether all
    /// of its entries are intact and within `data_length`.
    fn read_index(&mut self, data_length: u64) -> io::Result<(Vec<Range<u64>>, bool)> {
        let Some(index) = &self.index else { return Ok(Default::default()) };
        let state = self.state.get_mut();
        state.index_length = index.get_length()?.max(FileFormat::PREAMBLE_BYTES);
        let length = (state.index_length - FileFormat::PREAMBLE_BYTES) as usize;
        let bytes = read_zero_filled(&**index, FileFormat::PREAMBLE_BYTES, length)?;
        let encodings = bytes.chunks(IndexEntry::get_length());
        let entry_count = encodings.len();
        let mut entries = Vec::from_iter(encodings.filter_map(IndexEntry::decode));
        // After a truncation no offset is used again, because a power loss can bring back its entry.
        state.data_length =
            entries.iter().map(|it| it.key.end_offset).fold(state.data_length, u64::max);
        entries
            .retain(|entry| entry.key.end_offset <= data_length || entry.key.payload.length == 0);
        let is_complete = entries.len() == entry_count;
        entries.sort_by_key(|entry| entry.key.offset);
        let (mut ranges, mut records) = (Vec::new(), Vec::new());
        for versions in entries.chunk_by(|left, right| left.key.offset == right.key.offset) {
            let IndexEntry {
                key: IndexKey { payload: key, offset, end_offset },
                body_length,
                body_checksum,
            } = versions[versions.len() - 1];
            ranges.push(offset..end_offset);
            let record = Record { offset, header: FrameHeader { key, body_length, body_checksum } };
            records.extend((key.length > 0).then(|| (get_block_key(&record), record)));
        }
        state.records = BTreeMap::from_iter(records);
        Ok((ranges, is_complete))
    }

    /// Lists the intact records that start in `offsets`.
    fn scan_gap(&mut self, mut offsets: Range<u64>) -> io::Result<()> {
        let header_length = PayloadHeader::get_authenticated_length() as u64;
        let mut step_length = 1;
        while !offsets.is_empty() {
            let length = (step_length + header_length - 1).min(offsets.end - offsets.start);
            let bytes = read_zero_filled(&*self.data, offsets.start, length as usize)?;
            let Some((offset, header)) = self.authenticator.find_header(offsets.start, &bytes)
            else {
                (offsets.start, step_length) = (offsets.start + step_length, SEARCH_STEP_BYTES);
                continue;
            };
            let record = Record { offset, header };
            let is_intact = record.is_intact(&*self.data)?;
            if is_intact {
                self.state.get_mut().records.insert(get_block_key(&record), record);
            }
            // Later records can start within the range of one that was cut.
            offsets.start = if is_intact { record.get_offsets().end } else { offset + 1 };
            step_length = 1;
        }
        Ok(())
    }

    fn rewrite_index(&mut self) -> io::Result<()> {
        let Some(index) = self.index.take() else { return Ok(()) };
        let state = self.state.get_mut();
        let mut records = Vec::from_iter(state.records.values());
        records.sort_unstable_by_key(|record| record.offset);
        let gaps = list_gaps(records.iter().map(|it| it.get_offsets()), state.data_length);
        let mut bytes = self.format.encode_preamble(self.authenticator.secret);
        bytes.extend(records.into_iter().flat_map(encode_entry));
        bytes.extend(gaps.into_iter().flat_map(encode_unused_entry));
        index.set_length(0)?;
        index.write_at(0, &bytes)?;
        // Without this copy of the secret, damage to the data file's preamble would lose every record.
        index.sync()?;
        (self.index, state.index_length) = (Some(index), bytes.len() as u64);
        state.synced_index_length = state.index_length;
        Ok(())
    }

    fn append_entries(&self, bytes: Vec<u8>) {
        let Some(index) = self.index.as_ref().filter(|_| !bytes.is_empty()) else { return };
        let offset = {
            let length = &mut self.state.lock().index_length;
            std::mem::replace(length, *length + bytes.len() as u64)
        };
        ignore_cache_error(index.write_at(offset, &bytes));
    }

    pub fn sync_index(&self) {
        let is_changed = {
            let state = &mut *self.state.lock();
            std::mem::replace(&mut state.synced_index_length, state.index_length)
                != state.index_length
        };
        if let Some(index) = self.index.as_ref().filter(|_| is_changed) {
            ignore_cache_error(index.sync());
        }
    }

    fn write_preamble(&self) -> io::Result<()> {
        let mut has_preamble = self.has_preamble.lock();
        if !*has_preamble {
            let mut block = self.format.encode_preamble(self.authenticator.secret);
            block.resize(BLOCK_BYTES, 0);
            self.data.write_at(0, &block)?;
            *has_preamble = true;
        }
        Ok(())
    }

    pub fn find_record(&self, key: BlockKey) -> Option<Record> {
        self.state.lock().records.get(&key).copied()
    }

    pub fn list_records(&self, slots: Range<Slot>) -> Vec<Record> {
        let keys = (slots.start, Root::ZERO)..(slots.end.max(slots.start), Root::ZERO);
        self.state.lock().records.range(keys).map(|(_, record)| *record).collect()
    }

    /// Appends a record without an fsync. Readers find it after `publish_records`.
    pub fn write_record(&self, (slot, root): BlockKey, envelope: &[u8]) -> io::Result<Record> {
        self.write_preamble()?;
        let (header, table) = build_header(slot, root, envelope)?;
        let record = {
            let length = &mut self.state.lock().data_length;
            let record = Record { offset: *length, header };
            *length = record.get_offsets().end;
            record
        };
        clear_unreadable_block(&*self.data, record.offset)?;
        record.write(&*self.data, &self.authenticator, &table, envelope)?;
        Ok(record)
    }

    /// Makes `records` durable, and then visible.
    pub fn publish_records(&self, records: &[Record]) -> io::Result<()> {
        self.data.sync()?;
        self.append_entries(records.iter().flat_map(encode_entry).collect());
        self.state.lock().records.extend(records.iter().map(|it| (get_block_key(it), *it)));
        Ok(())
    }

    /// Hides `records`, but not a replacement of one of them.
    pub fn forget_records(&self, records: &[Record]) {
        for record in records {
            let (key, listed) = (get_block_key(record), &mut self.state.lock().records);
            if listed.get(&key) == Some(record) {
                listed.remove(&key);
            }
        }
        let ranges = records.iter().map(Record::get_offsets);
        self.append_entries(ranges.flat_map(encode_unused_entry).collect());
    }

    /// Rewrites a damaged header of the intact `record`. The index would otherwise have its only copy.
    pub fn repair_header(&self, record: &Record) -> io::Result<()> {
        let header = self.authenticator.encode_header(record.offset, &record.header);
        if read_bytes(&*self.data, record.offset, header.len())?.is_some_and(|it| it != header) {
            let (slot, offset) = (record.header.key.slot, record.offset);
            let result = self.data.write_at(offset, &header);
            tracing::warn!(slot, offset, ?result, "repairing a payload's header from its index");
        }
        Ok(())
    }

    pub fn describe_damage(&self, record: &Record) -> StorageError {
        let (name, key) =
            (get_file_name(self.authenticator.segment, DATA_SUFFIX), record.header.key);
        StorageError::Damaged(format!(
            "the payload of block {} in slot {}, at offset {} of {name}, is unreadable or fails \
             its checksum",
            key.root, key.slot, record.offset
        ))
    }
}
