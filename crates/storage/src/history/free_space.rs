//! The unused ranges of a shared data file, which invalidated and removed items leave behind.

use std::io;
use std::ops::Range;

use crate::DiskFile;
use crate::disk::BLOCK_BYTES;
use crate::frame::extent::Extent;

pub struct FreeSpace {
    /// At most one before each stored item.
    gaps: Vec<Range<u64>>,
    end_offset: u64,
}

impl FreeSpace {
    pub fn new(used_extents: impl Iterator<Item = Extent>) -> Self {
        let mut extents: Vec<_> = used_extents.collect();
        extents.sort_unstable_by_key(|extent| extent.offset);
        let mut free_space = Self { gaps: Vec::new(), end_offset: 0 };
        for extent in extents {
            if free_space.end_offset < extent.offset {
                free_space.gaps.push(free_space.end_offset..extent.offset);
            }
            free_space.end_offset = free_space.end_offset.max(extent.get_end_offset());
        }
        free_space
    }

    /// Like `allocate`, but skips the ranges of `file` that are unreadable: a write that covers only
    /// a part of a bad block fails, and would stop the node after every start.
    pub fn allocate_readable(&mut self, file: &dyn DiskFile, byte_count: usize) -> io::Result<u64> {
        let file_length = file.get_length()?;
        loop {
            let offset = self.allocate(byte_count as u64);
            let start = offset - offset % BLOCK_BYTES as u64;
            let end = (offset + byte_count as u64).next_multiple_of(BLOCK_BYTES as u64);
            let mut blocks = vec![0; end.min(file_length).saturating_sub(start) as usize];
            if blocks.is_empty() || file.try_read_at(start, &mut blocks)? {
                return Ok(offset);
            }
        }
    }

    /// Returns the offset of `byte_count` unused bytes: in the smallest gap that holds them, which
    /// for a replacement is the gap that it left, or else at the end.
    fn allocate(&mut self, byte_count: u64) -> u64 {
        let gaps = self.gaps.iter_mut().filter(|gap| gap.end - gap.start >= byte_count);
        let offset = match gaps.min_by_key(|gap| gap.end - gap.start) {
            Some(gap) => &mut gap.start,
            None => &mut self.end_offset,
        };
        std::mem::replace(offset, *offset + byte_count)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Returns the unused ranges of `file` to the file system.
    pub fn release(&self, file: &dyn DiskFile) -> io::Result<()> {
        let ranges = self.gaps.iter().cloned().chain(Some(self.end_offset..file.get_length()?));
        ranges.filter(|range| !range.is_empty()).try_for_each(|range| file.punch_hole(range))
    }
}
