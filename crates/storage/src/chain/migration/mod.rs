//! Converts the log of format version 1, which releases up to 0.5.3 wrote: one file `log-NUMBER` for each
//! segment, with unauthenticated headers, and with the payloads between the blocks.
//!
//! Each old file becomes the segment with its number, and is removed once that and its payloads are durable.
//! A conversion depends only on the old file, and a repetition writes the same bytes. So a start converts each old
//! file that is still, or again, there.

mod unverified;

pub use self::unverified::{Promotion, RecordVerifier, UnverifiedRecords};
use super::log::{
    FIRST_RECORD_OFFSET, LOG_PREFIX, LogDirectory, LogKey, LogKind, get_record_length,
};
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{HEADER_BYTES, RecordDirectory, RecordHeader, RecordKey, RecordKind};
use super::summary::SUMMARY_PREFIX;
use super::table::RUN_PREFIX;
use super::{list_file_numbers, parse_file_number};
use crate::frame::read_zero_filled;
use crate::{PayloadStore, StorageError};

struct OldRecord<'a> {
    key: RecordKey,
    /// `None` if it is damaged.
    body: Option<&'a [u8]>,
    /// Whether intact headers lead to it from the preamble. Otherwise it can be a part of a payload.
    is_trusted: bool,
}

/// Returns the intact header that differs from the start of `bytes` in one bit. CRC-32 allows at most one.
fn correct_header(bytes: &[u8]) -> Option<RecordHeader> {
    let mut bytes = bytes.get(..HEADER_BYTES)?.to_vec();
    (0..8 * HEADER_BYTES).find_map(|bit_index| {
        let (index, mask) = (bit_index / 8, 1 << (bit_index % 8));
        bytes[index] ^= mask;
        let header = RecordHeader::decode(&bytes);
        bytes[index] ^= mask;
        header
    })
}

/// Returns the next record of `bytes`, and moves past it. `is_trusted` is cleared at a lost header.
fn parse_record<'a>(bytes: &mut &'a [u8], is_trusted: &mut bool) -> Option<OldRecord<'a>> {
    while bytes.len() >= HEADER_BYTES {
        let header = RecordHeader::decode(bytes);
        let header = header.or_else(|| is_trusted.then(|| correct_header(bytes))?);
        let body = header.and_then(|header| header.check_body(&bytes[HEADER_BYTES..]));
        *is_trusted &= header.is_some();
        // A forged length must not hide the records after it.
        if let Some(header) = header.filter(|_| *is_trusted || body.is_some()) {
            *bytes = bytes.get(HEADER_BYTES + header.body_length as usize..).unwrap_or_default();
            return Some(OldRecord { key: header.key, body, is_trusted: *is_trusted });
        }
        *bytes = &bytes[1..];
    }
    None
}

/// Converts the old segments among `names`, and returns whether there was one.
pub fn migrate_log(
    directory: &RecordDirectory,
    log_directory: &LogDirectory,
    payloads: &PayloadStore,
    names: &[String],
) -> Result<bool, StorageError> {
    let numbers = list_file_numbers(names, LOG_PREFIX);
    if numbers.is_empty() {
        return Ok(false);
    }
    // These caches hold old locations, and removing them first frees space.
    for name in names {
        if [SUMMARY_PREFIX, RUN_PREFIX].iter().any(|it| parse_file_number(name, it).is_some()) {
            directory.disk.remove_file(name)?;
        }
    }
    log_directory.save_secret()?;
    for (index, &number) in numbers.iter().enumerate() {
        let (segment, segment_count) = (index + 1, numbers.len());
        tracing::info!(segment, segment_count, "migrating the chain log to format version 2");
        convert_segment(directory, log_directory, payloads, number).inspect_err(|_| {
            tracing::error!(
                "cannot migrate the chain log; nothing is lost, and the next start continues. On a \
                 full disk, free twice the size of the largest chain/log-* file"
            );
        })?;
    }
    Ok(true)
}

fn convert_segment(
    directory: &RecordDirectory,
    log_directory: &LogDirectory,
    payloads: &PayloadStore,
    number: u64,
) -> Result<(), StorageError> {
    let name = format!("{LOG_PREFIX}{number:012}");
    let mut is_trusted = directory.open_file(&name)?.is_some();
    let file = directory.disk.open_file(&name)?;
    let contents = read_zero_filled(&*file, 0, file.get_length()? as usize)?;
    let mut bytes = contents.get(PREAMBLE_BYTES as usize..).unwrap_or_default();
    let (segment, mut batch) = (log_directory.open_segment(number)?, payloads.begin_batch());
    segment.write_preamble()?;
    let mut offset = FIRST_RECORD_OFFSET;
    while let Some(OldRecord { key, body, is_trusted }) = parse_record(&mut bytes, &mut is_trusted)
    {
        let kind = match (key.kind, is_trusted, body) {
            (RecordKind::Payload, true, Some(body)) => {
                batch.put(key.number, key.root, body)?;
                continue;
            }
            (RecordKind::Block, true, _) => LogKind::Block,
            (RecordKind::Finality, true, _) => LogKind::Finality,
            (RecordKind::Block, false, _) => LogKind::UnverifiedBlock,
            (RecordKind::Payload, false, _) => LogKind::UnverifiedPayload,
            _ => continue,
        };
        let RecordKey { number, root, linked_root, .. } = key;
        let body = body.unwrap_or_default();
        segment.write_record(offset, LogKey { kind, number, root, linked_root }, body)?;
        offset += get_record_length(body.len());
    }
    batch.commit()?;
    segment.sync(true)?;
    Ok(directory.disk.remove_file(&name)?)
}
