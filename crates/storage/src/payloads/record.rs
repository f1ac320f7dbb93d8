//! One payload in a data file: an authenticated header, the CRC-32 of each page, and the envelope.

use std::io;
use std::ops::Range;

use cassowary_types::{Root, Slot};

use crate::DiskFile;
use crate::frame::compute_checksum;
use crate::frame::{Authenticator, FrameHeader, read_bytes};

/// A read of a range checks whole pages.
pub const PAGE_BYTES: usize = 16 * 1024;
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PayloadKey {
    pub slot: Slot,
    pub root: Root,
    /// Of the envelope.
    pub length: u32,
}

/// Its body is the table of page checksums.
pub type PayloadHeader = FrameHeader<PayloadKey>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: u64,
    pub header: PayloadHeader,
}

/// Returns the header of `envelope`, and its table of page checksums.
pub fn build_header(
    slot: Slot,
    root: Root,
    envelope: &[u8],
) -> io::Result<(PayloadHeader, Vec<u8>)> {
    let length = u32::try_from(envelope.len()).map_err(io::Error::other)?;
    let checksums = envelope.chunks(PAGE_BYTES).map(|page| compute_checksum(&[page]));
    let table = Vec::from_iter(checksums.flat_map(u32::to_le_bytes));
    Ok((FrameHeader::new(PayloadKey { slot, root, length }, &table), table))
}

impl Record {
    pub fn get_length(&self) -> usize {
        self.header.key.length as usize
    }

    fn get_table_offset(&self) -> u64 {
        self.offset.saturating_add(PayloadHeader::get_authenticated_length() as u64)
    }

    fn get_envelope_offset(&self) -> u64 {
        self.get_table_offset().saturating_add(self.header.body_length.into())
    }

    pub fn get_offsets(&self) -> Range<u64> {
        self.offset..self.get_envelope_offset().saturating_add(self.header.key.length.into())
    }

    pub fn write(
        &self,
        file: &dyn DiskFile,
        authenticator: &Authenticator,
        table: &[u8],
        envelope: &[u8],
    ) -> io::Result<()> {
        let header = authenticator.encode_header(self.offset, &self.header);
        file.write_at(self.offset, &[&header, table].concat())?;
        file.write_at(self.get_envelope_offset(), envelope)
    }

    /// Returns the part of the envelope within `range`, or `None` if one of its pages is damaged.
    pub fn read(&self, file: &dyn DiskFile, range: Range<usize>) -> io::Result<Option<Vec<u8>>> {
        let end = range.end.min(self.get_length());
        let start = range.start.min(end);
        let pages_start = start - start % PAGE_BYTES;
        let pages_length = end.next_multiple_of(PAGE_BYTES).min(self.get_length()) - pages_start;
        let table = self.header.read_body(file, self.get_table_offset())?;
        let pages_offset = self.get_envelope_offset().saturating_add(pages_start as u64);
        let Some((table, mut bytes)) = table.zip(read_bytes(file, pages_offset, pages_length)?)
        else {
            return Ok(None);
        };
        let mut checksums = table.chunks(CHECKSUM_BYTES).skip(pages_start / PAGE_BYTES);
        let is_intact = |page| checksums.next() == Some(&compute_checksum(&[page]).to_le_bytes());
        if !bytes.chunks(PAGE_BYTES).all(is_intact) {
            return Ok(None);
        }
        bytes.truncate(end - pages_start);
        bytes.drain(..start - pages_start);
        Ok(Some(bytes))
    }

    /// Checks every page, with little memory.
    pub fn is_intact(&self, file: &dyn DiskFile) -> io::Result<bool> {
        const STEP_BYTES: usize = 4 * PAGE_BYTES;
        for start in (0..self.get_length()).step_by(STEP_BYTES) {
            if self.read(file, start..start + STEP_BYTES)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
