//! Checksummed reads and writes of a range that is too large for one buffer, such as a state.

use std::io::{self, BufReader, Read, Take};
use std::ops::Range;

use super::ChecksumHasher;
use crate::DiskFile;

const BUFFER_BYTES: usize = 256 * 1024;

/// Writes `parts` consecutively from `start`. Returns their length and CRC-32.
pub fn write_stream(
    file: &dyn DiskFile,
    start: u64,
    parts: impl Iterator<Item = Vec<u8>>,
) -> io::Result<(u64, u32)> {
    let (mut parts, mut buffer) = (parts.peekable(), Vec::new());
    let (mut length, mut hasher) = (0, ChecksumHasher::new());
    while let Some(part) = parts.next() {
        buffer.extend(part);
        if buffer.len() >= BUFFER_BYTES || parts.peek().is_none() {
            file.write_at(start + length, &buffer)?;
            hasher.update(&buffer);
            length += buffer.len() as u64;
            buffer.clear();
        }
    }
    Ok((length, hasher.finalize()))
}

struct RangeReader<'a> {
    file: &'a dyn DiskFile,
    unread_offsets: Range<u64>,
    hasher: ChecksumHasher,
    /// Of `DiskFile::try_read_at`. The stream ends at the first failure.
    result: io::Result<bool>,
}

impl Read for RangeReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Range { start, end } = self.unread_offsets;
        let length = (end - start).min(buffer.len() as u64);
        let buffer = &mut buffer[..length as usize];
        if length > 0 && matches!(self.result, Ok(true)) {
            self.result = self.file.try_read_at(start, buffer);
        }
        if !matches!(self.result, Ok(true)) {
            return Ok(0);
        }
        self.hasher.update(buffer);
        self.unread_offsets.start += length;
        Ok(buffer.len())
    }
}

/// Returns the result of `decode` for the bytes at `offsets`, or `None` if they are unreadable or lack the CRC-32
/// `checksum`. `decode` runs before that check, so it must tolerate any bytes.
pub fn read_stream<T>(
    file: &dyn DiskFile,
    offsets: Range<u64>,
    checksum: u32,
    decode: impl FnOnce(Take<&mut dyn Read>) -> T,
) -> io::Result<Option<T>> {
    let length = offsets.end - offsets.start;
    let reader =
        RangeReader { file, unread_offsets: offsets, hasher: Default::default(), result: Ok(true) };
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    let value = decode(<&mut dyn Read>::take(&mut reader, length));
    io::copy(&mut reader, &mut io::sink())?;
    let RangeReader { hasher, result, .. } = reader.into_inner();
    Ok((result? && hasher.finalize() == checksum).then_some(value))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};

    #[test]
    fn checksum_covers_the_bytes_that_the_decoder_leaves_unread() {
        let file = MemoryDisk::default().open_file("stream").unwrap();
        let parts = Vec::from_iter((0..7).map(|index| vec![index; BUFFER_BYTES / 3 + 1]));
        let (length, checksum) = write_stream(&*file, 5, parts.iter().cloned()).unwrap();
        let read_prefix = |end, count| {
            let decode = |input: Take<&mut dyn Read>| {
                let mut bytes = Vec::new();
                input.take(count).read_to_end(&mut bytes).map(|_| bytes).unwrap()
            };
            read_stream(&*file, 5..end, checksum, decode).unwrap()
        };
        assert_eq!(read_prefix(5 + length, u64::MAX), Some(parts.concat()));
        assert_eq!(read_prefix(5 + length, 2), Some(vec![0; 2]));
        assert_eq!(read_prefix(6 + length, 2), None);
        file.write_at(4 + length, b"x").unwrap();
        assert_eq!(read_prefix(5 + length, 2), None);
    }
}
