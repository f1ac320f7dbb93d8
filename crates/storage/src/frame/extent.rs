//! Byte strings stored in checksummed pages, so that any part of one can be read and checked.

use std::io;
use std::ops::Range;

use super::{CHECKSUM_BYTES, append_checksum, strip_checksum};
use crate::DiskFile;

const PAGE_BYTES: usize = 2048;
const PAGE_DATA_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;

/// Where a byte string is stored in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Extent {
    pub offset: u64,
    /// Without the checksums.
    pub length: u32,
}

/// Returns the bytes that a byte string of `length` occupies in its file.
pub fn add_checksum_bytes(length: usize) -> usize {
    length + length.div_ceil(PAGE_DATA_BYTES) * CHECKSUM_BYTES
}

impl Extent {
    /// Writes the concatenation of `slices` at `offset`. `tag` names the contents, and a read must repeat it.
    pub fn write(file: &dyn DiskFile, offset: u64, tag: u64, slices: &[&[u8]]) -> io::Result<Self> {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        let extent = Self { offset, length: u32::try_from(length).map_err(io::Error::other)? };
        let mut pages = Vec::with_capacity(extent.get_stored_length());
        let finish_page = |pages: &mut Vec<u8>| {
            let page_index = pages.len() / PAGE_BYTES;
            append_checksum(
                pages,
                page_index * PAGE_BYTES,
                extent.get_context(tag, page_index).as_flattened(),
            );
        };
        for mut slice in slices.iter().copied() {
            while let Some(data) = slice.split_off(..PAGE_DATA_BYTES - pages.len() % PAGE_BYTES) {
                pages.extend_from_slice(data);
                finish_page(&mut pages);
            }
            pages.extend_from_slice(slice);
        }
        if !pages.len().is_multiple_of(PAGE_BYTES) {
            finish_page(&mut pages);
        }
        file.write_at(offset, &pages)?;
        Ok(extent)
    }

    /// The checksum also covers the page's identity, so that an intact page of other contents fails.
    fn get_context(&self, tag: u64, page_index: usize) -> [[u8; 8]; 3] {
        [tag, self.length.into(), page_index as u64].map(u64::to_le_bytes)
    }

    fn get_stored_length(&self) -> usize {
        add_checksum_bytes(self.length as usize)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset.saturating_add(self.get_stored_length() as u64)
    }

    pub fn get_full_range(&self) -> Range<usize> {
        0..self.length as usize
    }

    /// Returns `range` of the byte string, or `None` if one of its pages is damaged or missing.
    pub fn read(
        &self,
        file: &dyn DiskFile,
        tag: u64,
        range: Range<usize>,
    ) -> io::Result<Option<Vec<u8>>> {
        if range.start > range.end || range.end > self.length as usize {
            return Ok(None);
        }
        let page_indices = range.start / PAGE_DATA_BYTES..range.end.div_ceil(PAGE_DATA_BYTES);
        let start = page_indices.start * PAGE_BYTES;
        let mut bytes =
            vec![0; (page_indices.end * PAGE_BYTES).min(self.get_stored_length()) - start];
        if !file.try_read_at(self.offset + start as u64, &mut bytes)? {
            return Ok(None);
        }
        // Each page's part of `range` moves to the front of the buffer once it is checked.
        let mut output_length = 0;
        for page_index in page_indices {
            let page_start = page_index * PAGE_BYTES - start;
            let page = &bytes[page_start..bytes.len().min(page_start + PAGE_BYTES)];
            let Some(data) = strip_checksum(page, self.get_context(tag, page_index).as_flattened())
            else {
                return Ok(None);
            };
            let data_end = page_start + data.len();
            let data_start = page_start + range.start.saturating_sub(page_index * PAGE_DATA_BYTES);
            bytes.copy_within(data_start..data_end, output_length);
            output_length += data_end - data_start;
        }
        bytes.truncate(range.len());
        Ok(Some(bytes))
    }
}
