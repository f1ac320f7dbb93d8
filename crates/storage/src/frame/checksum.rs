//! The CRC-32 of every stored format.

pub const CHECKSUM_BYTES: usize = 4;

/// Accumulates the checksum of consecutive parts.
pub type ChecksumHasher = crc32fast::Hasher;

/// Returns the checksum of the concatenation of `parts`.
pub fn compute_checksum(parts: &[&[u8]]) -> u32 {
    let mut hasher = ChecksumHasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Appends the checksum of `context` and of the bytes from `start` on. The reader must know `context`.
pub fn append_checksum(bytes: &mut Vec<u8>, start: usize, context: &[u8]) {
    bytes.extend(compute_checksum(&[context, &bytes[start..]]).to_le_bytes());
}

/// Returns the bytes before the result of `append_checksum`, if they are intact.
pub fn strip_checksum<'a>(bytes: &'a [u8], context: &[u8]) -> Option<&'a [u8]> {
    let (data, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(&[context, data]) == u32::from_le_bytes(*checksum)).then_some(data)
}
