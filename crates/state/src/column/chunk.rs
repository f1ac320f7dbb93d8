//! The unit in which states share a column.

use std::borrow::Cow;
use std::sync::LazyLock;

use bytemuck::Pod;
use cassowary_types::Root;

use super::compression::CompressedWords;
use crate::hashed::Hashed;
use crate::simd::prefetch;

pub const CHUNK_BYTES: usize = 4096;
pub const CHUNK_WORDS: usize = CHUNK_BYTES / 8;
/// A chunk that compresses worse stays plain.
const MAX_COMPRESSED_BYTES: usize = CHUNK_BYTES * 3 / 4;
/// The reference counts, the root and the allocator's header.
const OVERHEAD_BYTES: usize = 64;

/// Bytes past the end of the list are zero.
pub type Words = [u64; CHUNK_WORDS];

/// Every all-zero chunk starts as this allocation, so sparse columns cost only pointers.
pub static ZERO_CHUNK: LazyLock<Chunk> =
    LazyLock::new(|| Chunk::Plain(Hashed::new([0; CHUNK_WORDS])));

#[derive(Clone)]
pub enum Chunk {
    Plain(Hashed<Words>),
    Compressed(Hashed<CompressedWords>),
}

pub fn is_all_zero(bytes: &[u8]) -> bool {
    bytes == &[0; CHUNK_BYTES][..bytes.len()]
}

impl Chunk {
    pub fn new(words: &Words, is_compressible: bool) -> Self {
        if is_all_zero(bytemuck::bytes_of(words)) {
            return ZERO_CHUNK.clone();
        }
        (is_compressible.then(|| Self::try_compress(words)).flatten())
            .unwrap_or_else(|| Self::Plain(Hashed::new(*words)))
    }

    fn try_compress(words: &Words) -> Option<Self> {
        let compressed = CompressedWords::compress(words);
        (compressed.count_bytes() <= MAX_COMPRESSED_BYTES)
            .then(|| Self::Compressed(Hashed::new(compressed)))
    }

    /// Returns the compressed form of a plain chunk, with its cached root, if that is worthwhile.
    pub fn compress(&self) -> Option<Self> {
        let Self::Plain(words) = self else { return None };
        let chunk = (!self.is_shared_with(&ZERO_CHUNK)).then(|| Self::try_compress(words))??;
        self.get_cached_root().inspect(|root| chunk.cache_root(*root));
        Some(chunk)
    }

    pub fn copy_words(&self) -> Words {
        *self.read_words(&mut [0; CHUNK_WORDS])
    }

    /// Uses `buffer` only if the chunk is compressed.
    #[inline]
    pub fn read_words<'a>(&'a self, buffer: &'a mut Words) -> &'a Words {
        match self {
            Self::Plain(words) => words,
            Self::Compressed(compressed) => {
                compressed.decompress(buffer);
                buffer
            }
        }
    }

    /// Returns `count` items from the offset `start`.
    #[inline]
    pub fn get_items<T: Pod>(&self, start: usize, count: usize) -> Cow<'_, [T]> {
        match self {
            Self::Plain(words) => bytemuck::cast_slice(words.as_slice())[start..][..count].into(),
            Self::Compressed(_) => {
                let mut buffer = [0; CHUNK_WORDS];
                bytemuck::cast_slice(self.read_words(&mut buffer))[start..][..count].to_vec().into()
            }
        }
    }

    #[inline]
    pub fn get_item<T: Pod>(&self, offset: usize) -> T {
        match self {
            Self::Plain(words) => bytemuck::cast_slice(words.as_slice())[offset],
            Self::Compressed(compressed) => {
                let byte_offset = offset * size_of::<T>();
                let word = compressed.get_word(byte_offset / 8);
                bytemuck::pod_read_unaligned(
                    &word.to_le_bytes()[byte_offset % 8..][..size_of::<T>()],
                )
            }
        }
    }

    /// Makes the chunk plain and unshared, and clears its cached root.
    pub fn make_mut(&mut self) -> &mut Words {
        match self {
            Self::Plain(words) => words.make_mut(),
            Self::Compressed(_) => {
                *self = Self::Plain(Hashed::new(self.copy_words()));
                self.make_mut()
            }
        }
    }

    /// Prefetches what `prefetch_words` reads.
    pub fn prefetch_header(&self) {
        if let Self::Compressed(compressed) = self {
            prefetch(&**compressed);
        }
    }

    pub fn prefetch_words(&self) {
        match self {
            Self::Plain(words) => prefetch(&**words),
            Self::Compressed(compressed) => compressed.prefetch_halves(),
        }
    }

    pub fn get_cached_root(&self) -> Option<Root> {
        match self {
            Self::Plain(words) => words.get_cached_root(),
            Self::Compressed(compressed) => compressed.get_cached_root(),
        }
    }

    pub fn cache_root(&self, root: Root) {
        match self {
            Self::Plain(words) => words.get_root_with(|_| root),
            Self::Compressed(compressed) => compressed.get_root_with(|_| root),
        };
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Plain(own), Self::Plain(other)) => own.is_shared_with(other),
            (Self::Compressed(own), Self::Compressed(other)) => own.is_shared_with(other),
            _ => false,
        }
    }

    pub fn estimate_heap_bytes(&self) -> usize {
        match self {
            Self::Plain(_) => OVERHEAD_BYTES + CHUNK_BYTES,
            Self::Compressed(compressed) => OVERHEAD_BYTES + compressed.count_bytes(),
        }
    }
}
