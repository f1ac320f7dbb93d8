//! Every checksummed layout of stored bytes. A frame is a fixed-size key, the body's length and CRC-32, a check of
//! those fields, and the body. `versioned` orders such fields as the keys directory always has, `extent` lets a
//! reader check a part of a body, and `stream` handles a body that is too large for one buffer.
//!
//! The check is a CRC-32 for a frame whose offset the reader knows. A reader that searches for frames
//! after damage needs an [`Authenticator`], because a body can contain bytes that an attacker has chosen.

mod checksum;
pub(crate) mod extent;
pub(crate) mod stream;
pub(crate) mod versioned;

use std::io;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Decode, Encode, Root};

pub(crate) use self::checksum::*;
use crate::disk::BLOCK_BYTES;
use crate::{DiskFile, StorageError};

/// Starts an authenticated header, so that a search computes a tag for few offsets.
const MARKER: [u8; 4] = *b"\xCA\x55\x0F\xA7";
const TAG_BYTES: usize = 16;

/// `Key` must have a fixed SSZ length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader<Key> {
    pub key: Key,
    pub body_length: u32,
    pub body_checksum: u32,
}

/// Returns `None` if the range is unreadable or ends after the file.
pub fn read_bytes(file: &dyn DiskFile, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    Ok(file.try_read_at(offset, &mut bytes)?.then_some(bytes))
}

/// Reads a range within the file, with zeros for each unreadable disk block.
pub fn read_zero_filled(file: &dyn DiskFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    if !file.try_read_at(offset, &mut bytes)? {
        let mut start = 0;
        while start < length {
            let block_offset = (offset + start as u64) % BLOCK_BYTES as u64;
            let end = length.min(start + BLOCK_BYTES - block_offset as usize);
            if !file.try_read_at(offset + start as u64, &mut bytes[start..end])? {
                bytes[start..end].fill(0);
            }
            start = end;
        }
    }
    Ok(bytes)
}

impl<Key: Encode + Decode> FrameHeader<Key> {
    /// # Panics
    /// If `body` has 4 GiB or more.
    pub fn new(key: Key, body: &[u8]) -> Self {
        let body_length = u32::try_from(body.len()).expect("a frame's body is below 4 GiB");
        Self { key, body_length, body_checksum: compute_checksum(&[body]) }
    }

    fn get_fields_length() -> usize {
        <(Key, u32, u32) as Decode>::ssz_fixed_len()
    }

    /// Returns the length of `encode`.
    pub fn get_length() -> usize {
        Self::get_fields_length() + CHECKSUM_BYTES
    }

    /// Returns the length of `Authenticator::encode_header`.
    pub fn get_authenticated_length() -> usize {
        MARKER.len() + Self::get_fields_length() + TAG_BYTES
    }

    fn encode_fields(&self) -> Vec<u8> {
        (&self.key, self.body_length, self.body_checksum).as_ssz_bytes()
    }

    fn decode_fields(bytes: &[u8]) -> Option<Self> {
        let (bytes, body_checksum) = bytes.split_last_chunk()?;
        let (key, body_length) = bytes.split_last_chunk()?;
        let [body_length, body_checksum] = [*body_length, *body_checksum].map(u32::from_le_bytes);
        Some(Self { key: Key::from_ssz_bytes(key).ok()?, body_length, body_checksum })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.encode_fields();
        append_checksum(&mut bytes, 0, &[]);
        bytes
    }

    /// Returns `None` unless `bytes` start with an intact header.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Self::decode_fields(strip_checksum(bytes.get(..Self::get_length())?, &[])?)
    }

    pub fn read(file: &dyn DiskFile, offset: u64) -> io::Result<Option<Self>> {
        Ok(read_bytes(file, offset, Self::get_length())?.and_then(|bytes| Self::decode(&bytes)))
    }

    /// Returns the body if `bytes` start with it.
    pub fn check_body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let body = bytes.get(..self.body_length as usize)?;
        (compute_checksum(&[body]) == self.body_checksum).then_some(body)
    }

    /// Returns `None` unless the body at `offset` is intact.
    pub fn read_body(&self, file: &dyn DiskFile, offset: u64) -> io::Result<Option<Vec<u8>>> {
        let body = read_bytes(file, offset, self.body_length as usize)?;
        Ok(body.filter(|body| self.check_body(body).is_some()))
    }
}

pub fn encode_frame<Key: Encode + Decode>(key: Key, body: &[u8]) -> Vec<u8> {
    [&FrameHeader::new(key, body).encode(), body].concat()
}

/// Returns the key and body of the frame at the start of `bytes`, or `None` if it is torn or damaged.
pub fn decode_frame<Key: Encode + Decode>(bytes: &[u8]) -> Option<(Key, &[u8])> {
    let header = FrameHeader::<Key>::decode(bytes)?;
    let body = header.check_body(&bytes[FrameHeader::<Key>::get_length()..])?;
    Some((header.key, body))
}

/// Like `decode_frame`, for the frame at `offset`.
pub fn read_frame<Key: Encode + Decode>(
    file: &dyn DiskFile,
    offset: u64,
) -> io::Result<Option<(Key, Vec<u8>)>> {
    let Some(header) = FrameHeader::<Key>::read(file, offset)? else { return Ok(None) };
    let body = header.read_body(file, offset + FrameHeader::<Key>::get_length() as u64)?;
    Ok(body.map(|body| (header.key, body)))
}

/// Binds each header to a secret that never leaves the disk, to a segment and to an offset.
#[derive(Clone, Copy)]
pub struct Authenticator {
    pub secret: Root,
    pub segment: u64,
}

impl std::fmt::Debug for Authenticator {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Authenticator").field("segment", &self.segment).finish()
    }
}

pub fn generate_secret() -> Root {
    Root::new(rand::random())
}

impl Authenticator {
    /// The input has a fixed length and the output is truncated, so length extension does not apply.
    fn compute_tag(&self, offset: u64, fields: &[u8]) -> [u8; TAG_BYTES] {
        let position = [self.segment, offset].map(u64::to_le_bytes);
        let hash = hash_parts(&[self.secret.as_slice(), position.as_flattened(), fields]);
        std::array::from_fn(|index| hash[index])
    }

    pub fn encode_header<Key: Encode + Decode>(
        &self,
        offset: u64,
        header: &FrameHeader<Key>,
    ) -> Vec<u8> {
        let fields = header.encode_fields();
        [&MARKER[..], &fields, &self.compute_tag(offset, &fields)].concat()
    }

    /// Returns `None` unless `bytes`, which are at `offset`, start with a header that was written there.
    pub fn decode_header<Key: Encode + Decode>(
        &self,
        offset: u64,
        bytes: &[u8],
    ) -> Option<FrameHeader<Key>> {
        let bytes = bytes.get(..FrameHeader::<Key>::get_authenticated_length())?;
        let (fields, tag) = bytes.strip_prefix(&MARKER)?.split_last_chunk()?;
        (*tag == self.compute_tag(offset, fields)).then(|| FrameHeader::decode_fields(fields))?
    }

    /// Returns the first header in `bytes`, which are at `offset`, with its own offset.
    pub fn find_header<Key: Encode + Decode>(
        &self,
        offset: u64,
        bytes: &[u8],
    ) -> Option<(u64, FrameHeader<Key>)> {
        (0..bytes.len()).filter(|index| bytes[*index] == MARKER[0]).find_map(|index| {
            let offset = offset + index as u64;
            Some((offset, self.decode_header(offset, &bytes[index..])?))
        })
    }
}

/// Describes the files of one store that have authenticated headers. Each starts with a *preamble*: the
/// format version, the genesis block root, the secret and a CRC-32. Later versions keep that layout.
#[derive(Clone, Copy, Debug)]
pub struct FileFormat {
    /// For error messages.
    pub name: &'static str,
    pub version: u32,
    pub genesis_root: Root,
}

impl FileFormat {
    pub const PREAMBLE_BYTES: u64 = 72;

    pub fn encode_preamble(&self, secret: Root) -> Vec<u8> {
        let mut bytes = (self.version, self.genesis_root, secret).as_ssz_bytes();
        append_checksum(&mut bytes, 0, &[]);
        bytes
    }

    /// Returns the secret of `file`, or `None` if its preamble is torn or damaged. Fails if that is intact and
    /// names another version or network.
    pub fn read_secret(&self, file: &dyn DiskFile) -> Result<Option<Root>, StorageError> {
        let bytes = read_bytes(file, 0, Self::PREAMBLE_BYTES as usize)?;
        let fields = bytes.as_deref().and_then(|bytes| strip_checksum(bytes, &[]));
        let Self { name, version: supported, genesis_root: expected } = *self;
        match fields.and_then(|fields| Decode::from_ssz_bytes(fields).ok()) {
            Some((found, _, _)) if found != supported => {
                Err(StorageError::UnsupportedVersion { name, found, supported })
            }
            Some((_, found, _)) if found != expected => {
                Err(StorageError::WrongNetwork { name, found, expected })
            }
            preamble => Ok(preamble.map(|(_, _, secret)| secret)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Python's `struct` and `zlib.crc32` gave the expected bytes.
    #[test]
    fn each_layout_keeps_its_stored_bytes() {
        let write_file = |write: fn(&dyn DiskFile)| {
            let file = crate::Disk::open_file(&crate::MemoryDisk::default(), "file").unwrap();
            write(&*file);
            let bytes =
                read_bytes(&*file, 0, file.get_length().unwrap() as usize).unwrap().unwrap();
            String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")))
        };
        assert_eq!(
            write_file(|file| file.write_at(0, &encode_frame(5_u32, b"abc")).unwrap()),
            "0500000003000000c24124356352be67616263"
        );
        assert_eq!(
            write_file(|file| _ = versioned::write_frame(file, 0, 3, &7_u64).unwrap()),
            "861d8e060c000000030000000700000000000000"
        );
        assert_eq!(
            write_file(|file| _ = extent::Extent::write(file, 0, 9, &[b"abc"]).unwrap()),
            "616263018147df"
        );
    }

    #[test]
    fn frame_with_any_flipped_bit_or_cut_is_refused() {
        let frame = encode_frame(7u64, b"body");
        assert_eq!(decode_frame(&[&frame[..], b"rest"].concat()), Some((7u64, &b"body"[..])));
        for bit_index in 0..8 * frame.len() {
            let mut damaged = frame.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(decode_frame::<u64>(&damaged), None);
            assert_eq!(decode_frame::<u64>(&frame[..bit_index / 8]), None);
        }
    }

    #[test]
    fn header_is_valid_only_with_its_secret_segment_and_offset() {
        let (own, header) =
            (Authenticator { secret: generate_secret(), segment: 3 }, FrameHeader::new(7u64, b""));
        let bytes = [&MARKER[..], &own.encode_header(104, &header)].concat();
        assert_eq!(own.find_header(100, &bytes), Some((104, header)));
        assert_eq!(own.find_header::<u64>(101, &bytes), None);
        assert_eq!(Authenticator { segment: 4, ..own }.find_header::<u64>(100, &bytes), None);
        let other = Authenticator { secret: generate_secret(), ..own };
        assert_eq!(other.find_header::<u64>(100, &bytes), None);
    }
}
