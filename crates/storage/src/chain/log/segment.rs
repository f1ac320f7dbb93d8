//! The files of the log. A segment is two files with equal bytes, and each is repaired from the other.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::Root;

use crate::chain::record_file::count_damaged_record;
use crate::chain::{CHAIN_FORMAT_VERSION, STORE_NAME, parse_file_number};
use crate::disk::{BLOCK_BYTES, clear_unreadable_block};
use crate::frame::{
    Authenticator, FileFormat, FrameHeader, generate_secret, read_bytes, read_zero_filled,
};
use crate::{Disk, DiskFile, StorageError};

/// Releases up to 0.5.3 check the version of every file with this prefix, and so refuse the directory.
pub const LOG_PREFIX: &str = "log-";
const COPY_SUFFIXES: [&str; 2] = ["-a", "-b"];
/// Holds only a preamble, as a third copy of the secret while the log has one segment.
const SECRET_FILE_NAME: &str = "log-secret";
pub const FIRST_RECORD_OFFSET: u64 = FileFormat::PREAMBLE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum LogKind {
    /// Its body is empty if it was already damaged when it was migrated.
    Block,
    Finality,
    /// A migration has found it behind a damaged header of format version 1, so a builder may have forged it.
    UnverifiedBlock,
    UnverifiedPayload,
}

/// Identifies a record without decoding its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct LogKey {
    pub kind: LogKind,
    /// The block's slot, or the epoch of a `Finality` record.
    pub number: u64,
    pub root: Root,
    /// The parent of a block, or the block of the base state of a `Finality` record.
    pub linked_root: Root,
}

type Header = FrameHeader<LogKey>;

/// Creates and opens the segments of one store.
#[derive(Clone, Debug)]
pub struct LogDirectory {
    disk: Arc<dyn Disk>,
    format: FileFormat,
    /// The first one authenticates new headers. There are several only if files of different stores were mixed.
    secrets: Arc<Secrets>,
}

struct Secrets(Vec<Root>);

impl std::fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secrets")
    }
}

#[derive(Clone, Debug)]
pub struct Segment {
    pub number: u64,
    directory: LogDirectory,
    copies: [Arc<dyn DiskFile>; 2],
}

/// A record whose header is intact in at least one copy.
pub struct ScannedRecord {
    pub key: LogKey,
    pub offset: u64,
    pub end_offset: u64,
    /// Whether its body is intact in at least one copy.
    pub is_intact: bool,
}

pub fn get_segment_names(number: u64) -> [String; 2] {
    COPY_SUFFIXES.map(|suffix| format!("{LOG_PREFIX}{number:012}{suffix}"))
}

pub fn parse_segment_number(name: &str) -> Option<u64> {
    parse_file_number(COPY_SUFFIXES.iter().find_map(|it| name.strip_suffix(it))?, LOG_PREFIX)
}

/// Returns the segments of which the sorted `names` have a copy, in ascending order.
pub fn list_segments(names: &[String]) -> Vec<u64> {
    let mut numbers = Vec::from_iter(names.iter().filter_map(|name| parse_segment_number(name)));
    numbers.dedup();
    numbers
}

pub fn get_record_length(body_length: usize) -> u64 {
    (Header::get_authenticated_length() + body_length) as u64
}

/// Overwrites a damaged range. A failure leaves the other copy, so it is only logged.
fn repair_range(file: &dyn DiskFile, offset: u64, bytes: &[u8]) {
    let mut offsets =
        (offset - offset % BLOCK_BYTES as u64..offset + bytes.len() as u64).step_by(BLOCK_BYTES);
    let result = offsets.try_for_each(|offset| clear_unreadable_block(file, offset));
    if let Err(error) = result.and_then(|()| file.write_at(offset, bytes)) {
        tracing::warn!(%error, offset, "cannot repair a copy of the chain log");
    }
}

impl LogDirectory {
    /// Fails, without a write, if a log file among `names` is of another network or format version. The second
    /// result says whether one is of this network.
    pub fn open(
        disk: Arc<dyn Disk>,
        genesis_root: Root,
        names: &[String],
    ) -> Result<(Self, bool), StorageError> {
        let format = FileFormat { name: STORE_NAME, version: CHAIN_FORMAT_VERSION, genesis_root };
        let is_log_file =
            |name: &&String| *name == SECRET_FILE_NAME || parse_segment_number(name).is_some();
        let mut secrets = Vec::new();
        for name in names.iter().rev().filter(is_log_file) {
            let secret = format.read_secret(&*disk.open_file(name)?)?;
            secrets.extend(secret.filter(|secret| !secrets.contains(secret)));
        }
        let has_own_file = !secrets.is_empty();
        secrets.extend((!has_own_file).then(generate_secret));
        Ok((Self { disk, format, secrets: Arc::new(Secrets(secrets)) }, has_own_file))
    }

    fn encode_preamble(&self) -> Vec<u8> {
        self.format.encode_preamble(self.secrets.0[0])
    }

    /// Writes the file of the secret durably, unless it is intact.
    pub fn save_secret(&self) -> Result<(), StorageError> {
        let file = self.disk.open_file(SECRET_FILE_NAME)?;
        if self.format.read_secret(&*file)?.is_none() {
            file.set_length(0)?;
            file.write_at(0, &self.encode_preamble())?;
            file.sync()?;
        }
        Ok(())
    }

    /// Opens both files of the segment `number`, and creates those that do not exist.
    pub fn open_segment(&self, number: u64) -> Result<Segment, StorageError> {
        let [first, second] = get_segment_names(number).map(|name| self.disk.open_file(&name));
        Ok(Segment { number, directory: self.clone(), copies: [first?, second?] })
    }

    /// Like `Segment::read_body`, for a segment that is not open. It opens the second copy only if needed.
    pub fn read_body(&self, number: u64, offset: u64) -> io::Result<Option<(LogKey, Vec<u8>)>> {
        let names = get_segment_names(number);
        self.read_either_copy(number, offset, |index| self.disk.open_existing_file(&names[index]))
    }

    fn read_either_copy(
        &self,
        number: u64,
        offset: u64,
        open_copy: impl Fn(usize) -> io::Result<Option<Arc<dyn DiskFile>>>,
    ) -> io::Result<Option<(LogKey, Vec<u8>)>> {
        let read_copy = |file: &Option<Arc<dyn DiskFile>>| {
            let Some(file) = file else { return io::Result::Ok(None) };
            let bytes = read_bytes(&**file, offset, Header::get_authenticated_length())?;
            let header = bytes.as_ref().and_then(|it| self.decode_header(number, offset, it));
            let Some((header, bytes)) = header.zip(bytes) else { return Ok(None) };
            let body = header.read_body(&**file, offset + get_record_length(0))?;
            Ok(body.map(|body| (header.key, bytes, body)))
        };
        let first_copy = open_copy(0)?;
        let mut record = read_copy(&first_copy)?;
        if record.is_none() {
            count_damaged_record();
            record = read_copy(&open_copy(1)?)?;
            if let Some(((_, header_bytes, body), file)) = record.as_ref().zip(first_copy) {
                tracing::warn!(segment = number, offset, "repairing a record from its second copy");
                repair_range(&*file, offset, &[&header_bytes[..], body].concat());
            }
        }
        Ok(record.map(|(key, _, body)| (key, body)))
    }

    fn iter_authenticators(&self, segment: u64) -> impl Iterator<Item = Authenticator> {
        self.secrets.0.iter().map(move |&secret| Authenticator { secret, segment })
    }

    fn decode_header(&self, segment: u64, offset: u64, bytes: &[u8]) -> Option<Header> {
        self.iter_authenticators(segment).find_map(|it| it.decode_header(offset, bytes))
    }
}

impl Segment {
    pub fn write_preamble(&self) -> io::Result<()> {
        self.copies.iter().try_for_each(|file| file.write_at(0, &self.directory.encode_preamble()))
    }

    pub fn write_record(&self, offset: u64, key: LogKey, body: &[u8]) -> io::Result<()> {
        let authenticator =
            Authenticator { secret: self.directory.secrets.0[0], segment: self.number };
        let bytes = [&authenticator.encode_header(offset, &Header::new(key, body)), body].concat();
        self.copies.iter().try_for_each(|file| file.write_at(offset, &bytes))
    }

    /// Syncs the first copy, and with `is_mirrored` the second one too.
    pub fn sync(&self, is_mirrored: bool) -> io::Result<()> {
        self.copies[..1 + usize::from(is_mirrored)].iter().try_for_each(|file| file.sync())
    }

    pub fn get_lengths(&self) -> io::Result<[u64; 2]> {
        Ok([self.copies[0].get_length()?, self.copies[1].get_length()?])
    }

    /// Returns the record at `offset`, or `None` if both copies of it are damaged.
    pub fn read_body(&self, offset: u64) -> io::Result<Option<(LogKey, Vec<u8>)>> {
        let get_copy = |index: usize| Ok(Some(self.copies[index].clone()));
        self.directory.read_either_copy(self.number, offset, get_copy)
    }

    /// Returns the records from `start_offset` on, and repairs each copy from the other.
    pub fn scan(&self, start_offset: u64) -> Result<Vec<ScannedRecord>, StorageError> {
        let mut contents = [Vec::new(), Vec::new()];
        for (bytes, file) in contents.iter_mut().zip(&self.copies) {
            let length = file.get_length()?.saturating_sub(start_offset);
            if length > 0 {
                *bytes = read_zero_filled(&**file, start_offset, length as usize)?;
            }
        }
        let get_bytes = |index: usize, offset: u64| {
            contents[index].get((offset - start_offset) as usize..).unwrap_or_default()
        };
        let (mut records, mut offset) = (Vec::new(), start_offset);
        let mut repairs: [Vec<(u64, &[u8])>; 2] = Default::default();
        while let Some((record_offset, header)) =
            self.find_header(offset, [0, 1].map(|index| get_bytes(index, offset)))
        {
            let length = get_record_length(header.body_length as usize) as usize;
            let copies = [0, 1].map(|index| get_bytes(index, record_offset).get(..length));
            let intact_copy = copies.into_iter().flatten().find(|bytes| {
                self.directory.decode_header(self.number, record_offset, bytes).is_some()
                    && header.check_body(&bytes[get_record_length(0) as usize..]).is_some()
            });
            if record_offset > offset {
                self.report_damage(offset..record_offset, "both copies of a header are lost");
            }
            offset = record_offset + length as u64;
            match intact_copy {
                None => self.report_damage(record_offset..offset, "a record is torn or damaged"),
                Some(bytes) => (0..2)
                    .filter(|index| copies[*index] != intact_copy)
                    .for_each(|index| repairs[index].push((record_offset, bytes))),
            }
            let is_lost = header.key.kind == LogKind::Block && header.body_length == 0;
            let is_intact = intact_copy.is_some() && !is_lost;
            records.push(ScannedRecord {
                key: header.key,
                offset: record_offset,
                end_offset: offset,
                is_intact,
            });
        }
        let preamble = self.directory.encode_preamble();
        for (index, (file, mut repairs)) in self.copies.iter().zip(repairs).enumerate() {
            let length = file.get_length()?;
            if !records.is_empty() && self.directory.format.read_secret(&**file)?.is_none() {
                repairs.insert(0, (0, &preamble));
            }
            let Some(&(first_offset, _)) = repairs.first() else { continue };
            // A power loss usually cuts the second copy, which is synced less often.
            if index == 0 || first_offset < length {
                self.report_damage(first_offset..offset, "repairing one copy from the other");
            }
            repairs.into_iter().for_each(|(offset, bytes)| repair_range(&**file, offset, bytes));
            file.sync()?;
        }
        Ok(records)
    }

    /// Returns the first header in either of `copies`, which are the bytes from `offset` on.
    fn find_header(&self, offset: u64, copies: [&[u8]; 2]) -> Option<(u64, Header)> {
        let decode = |bytes| self.directory.decode_header(self.number, offset, bytes);
        copies.into_iter().find_map(decode).map(|header| (offset, header)).or_else(|| {
            let authenticators = self.directory.iter_authenticators(self.number);
            let found =
                authenticators.flat_map(|it| copies.map(|bytes| it.find_header(offset, bytes)));
            found.flatten().min_by_key(|(offset, _)| *offset)
        })
    }

    fn report_damage(&self, offsets: Range<u64>, description: &str) {
        tracing::warn!(segment = self.number, ?offsets, "chain log: {description}");
        count_damaged_record();
    }
}
