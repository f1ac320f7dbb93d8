//! Flat lists of integers, stored as copy-on-write chunks with cached subtree roots.

mod chunk;
mod compression;

use std::borrow::Cow;
use std::marker::PhantomData;

use bytemuck::Pod;
use cassowary_types::Root;
use cassowary_types::hash::hash_blocks;
use cassowary_types::merkle::merkleize_from_height;
use rayon::prelude::*;

pub use self::chunk::{CHUNK_BYTES, is_all_zero};
use self::chunk::{CHUNK_WORDS, Chunk, ZERO_CHUNK};
use crate::hashed::Hashed;
use crate::layout::ListLayout;

#[cfg(target_endian = "big")]
compile_error!("columns store integers in SSZ byte order and require a little-endian target");

const CHUNK_HEIGHT: usize = (CHUNK_BYTES / 32).ilog2() as usize;
/// Chunks hashed level by level together, so that the top levels still fill the SIMD lanes.
const HASH_BATCH_CHUNKS: usize = 32;

#[derive(Clone)]
struct Contents {
    length: usize,
    chunks: Vec<Chunk>,
}

/// A column without its item type.
#[derive(Clone)]
pub struct ChunkTree {
    layout: ListLayout,
    contents: Hashed<Contents>,
}

impl ChunkTree {
    /// Returns `length` zero items.
    pub fn new(layout: ListLayout, length: usize) -> Self {
        let chunk_count = (length * layout.get_item_bytes()).div_ceil(CHUNK_BYTES);
        let chunks = vec![ZERO_CHUNK.clone(); chunk_count];
        Self { layout, contents: Hashed::new(Contents { length, chunks }) }
    }

    /// Returns the same items in a list with another limit. Their chunks keep their roots.
    pub fn with_layout(&self, layout: ListLayout) -> Self {
        Self { layout, contents: Hashed::new(Contents::clone(&self.contents)) }
    }

    pub fn len(&self) -> usize {
        self.contents.length
    }

    pub fn get_chunk_count(&self) -> usize {
        self.contents.chunks.len()
    }

    fn count_chunk_bytes(&self, chunk_index: usize) -> usize {
        CHUNK_BYTES.min(self.len() * self.layout.get_item_bytes() - chunk_index * CHUNK_BYTES)
    }

    /// Yields the SSZ encoding from chunk `first_chunk` on, `CHUNK_BYTES` at a time.
    pub fn iter_chunk_bytes(&self, first_chunk: usize) -> impl Iterator<Item = Cow<'_, [u8]>> {
        (first_chunk..self.get_chunk_count())
            .map(|index| self.contents.chunks[index].get_items(0, self.count_chunk_bytes(index)))
    }

    /// Replaces the chunks from `first_chunk` on with `bytes`, padded with zeros.
    pub fn fill_chunks(&mut self, first_chunk: usize, bytes: &[u8]) {
        let chunks = &mut self.contents.make_mut().chunks[first_chunk..];
        for (chunk, source) in chunks.iter_mut().zip(bytes.chunks(CHUNK_BYTES)) {
            let mut words = [0; CHUNK_WORDS];
            bytemuck::bytes_of_mut(&mut words)[..source.len()].copy_from_slice(source);
            *chunk = Chunk::new(&words, self.layout.is_compressible());
        }
    }

    /// Compresses the chunks that writes of single items have left plain.
    pub fn compress_chunks(&mut self) {
        let chunks = self.contents.chunks.iter().filter(|_| self.layout.is_compressible());
        let compressed = chunks.enumerate().filter_map(|(index, it)| Some((index, it.compress()?)));
        for (index, chunk) in Vec::from_iter(compressed) {
            self.contents.make_mut().chunks[index] = chunk;
        }
    }

    /// Returns a list of the same length, whose 64-bit words are `combine` of its own and those of `other`.
    /// `combine(word, 0)` must be `word`, and no byte of its result may depend on a higher one.
    pub fn combine_words(&self, other: &Self, combine: fn(u64, u64) -> u64) -> Self {
        let mut result = Self::new(self.layout, self.len());
        for (index, own) in self.contents.chunks.iter().map(Chunk::copy_words).enumerate() {
            let other = other.contents.chunks.get(index).unwrap_or(&ZERO_CHUNK).copy_words();
            let words: [u64; CHUNK_WORDS] = std::array::from_fn(|i| combine(own[i], other[i]));
            result.fill_chunks(index, &bytemuck::bytes_of(&words)[..self.count_chunk_bytes(index)]);
        }
        result
    }

    pub fn get_root(&self) -> Root {
        self.contents.get_root_with(|contents| {
            self.layout.compute_root(contents.length, &self.get_chunk_roots(), CHUNK_HEIGHT)
        })
    }

    /// Returns the branch from leaf `index` to the root of the list.
    pub fn compute_branch(&self, index: usize) -> Vec<Root> {
        let chunk = self.contents.chunks[index >> CHUNK_HEIGHT].get_items::<u8>(0, CHUNK_BYTES);
        let leaves = Vec::from_iter(chunk.as_chunks().0.iter().map(Root::from));
        self.layout.compute_branch(
            (self.len(), index),
            &leaves,
            &self.get_chunk_roots(),
            CHUNK_HEIGHT,
        )
    }

    pub fn compute_piece_roots(&self) -> Vec<Root> {
        let piece_height = self.layout.get_piece_height();
        self.get_chunk_roots()
            .chunks(self.layout.get_piece_bytes() / CHUNK_BYTES)
            .map(|roots| merkleize_from_height(roots, CHUNK_HEIGHT, piece_height))
            .collect()
    }

    fn get_chunk_roots(&self) -> Vec<Root> {
        let chunks = &self.contents.chunks;
        let mut stale_chunks = chunks.iter().filter(|chunk| chunk.get_cached_root().is_none());
        let mut roots = Vec::with_capacity(chunks.len());
        loop {
            let batch: Vec<&Chunk> = stale_chunks.by_ref().take(HASH_BATCH_CHUNKS).collect();
            if batch.is_empty() {
                roots.extend(chunks.iter().filter_map(Chunk::get_cached_root));
                return roots;
            }
            cache_chunk_roots(&batch);
        }
    }

    /// Caches the roots of the changed chunks, on all cores.
    pub fn hash_chunks_in_parallel(&self) {
        let stale_chunks = self.contents.chunks.iter().filter(|it| it.get_cached_root().is_none());
        Vec::from_iter(stale_chunks).par_chunks(HASH_BATCH_CHUNKS).for_each(cache_chunk_roots);
    }

    /// Returns the heap bytes that `self` does not share with `other`.
    pub fn estimate_unshared_bytes(&self, other: Option<&Self>) -> usize {
        if other.is_some_and(|other| other.contents.is_shared_with(&self.contents)) {
            return 0;
        }
        let other_chunks = other.map_or(&[][..], |other| &other.contents.chunks);
        let is_unshared = |(index, chunk): &(usize, &Chunk)| {
            !chunk.is_shared_with(&ZERO_CHUNK)
                && other_chunks.get(*index).is_none_or(|other| !other.is_shared_with(chunk))
        };
        let chunks = &self.contents.chunks;
        let unshared = chunks.iter().enumerate().filter(is_unshared);
        size_of_val(chunks.as_slice())
            + unshared.map(|(_, chunk)| chunk.estimate_heap_bytes()).sum::<usize>()
    }
}

/// Prefetches the chunks that a pass reads next. They are scattered, so the CPU does not.
fn prefetch_chunks<'a>(mut next_chunks: impl Iterator<Item = &'a Chunk>) {
    next_chunks.next().inspect(|chunk| chunk.prefetch_words());
    next_chunks.next().inspect(|chunk| chunk.prefetch_header());
}

fn cache_chunk_roots(chunks: &[&Chunk]) {
    let mut level = vec![0; chunks.len() * CHUNK_BYTES / 2];
    let mut buffer = [0; CHUNK_WORDS];
    for (index, parents) in level.chunks_exact_mut(CHUNK_BYTES / 2).enumerate() {
        prefetch_chunks(chunks[index + 1..].iter().copied());
        hash_blocks(bytemuck::bytes_of(chunks[index].read_words(&mut buffer)), parents);
    }
    let mut parents = vec![0; level.len() / 2];
    for _ in 1..CHUNK_HEIGHT {
        parents.truncate(level.len() / 2);
        hash_blocks(&level, &mut parents);
        std::mem::swap(&mut level, &mut parents);
    }
    for (chunk, root) in chunks.iter().zip(level.chunks_exact(32)) {
        chunk.cache_root(Root::from_slice(root));
    }
}

/// Indexing panics past the end, like a slice.
#[derive(Clone)]
pub struct Column<T> {
    pub tree: ChunkTree,
    item_type: PhantomData<T>,
}

impl<T> From<ChunkTree> for Column<T> {
    fn from(tree: ChunkTree) -> Self {
        assert_eq!(tree.layout.get_item_bytes(), size_of::<T>());
        Self { tree, item_type: PhantomData }
    }
}

impl<T: Pod + PartialEq> Column<T> {
    pub const CHUNK_ITEMS: usize = CHUNK_BYTES / size_of::<T>();

    pub fn len(&self) -> usize {
        self.tree.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> T {
        assert!(index < self.len(), "column index {index} is out of range");
        self.tree.contents.chunks[index / Self::CHUNK_ITEMS].get_item(index % Self::CHUNK_ITEMS)
    }

    /// Leaves the chunk shared if the item already equals `value`.
    pub fn set(&mut self, index: usize, value: T) {
        if self.get(index) != value {
            let words = self.tree.contents.make_mut().chunks[index / Self::CHUNK_ITEMS].make_mut();
            bytemuck::cast_slice_mut(words.as_mut_slice())[index % Self::CHUNK_ITEMS] = value;
        }
    }

    pub fn update(&mut self, index: usize, compute_item: impl FnOnce(T) -> T) {
        self.set(index, compute_item(self.get(index)));
    }

    pub fn get_last(&self) -> Option<T> {
        self.len().checked_sub(1).map(|index| self.get(index))
    }

    /// Returns the number of items for which `is_leading` holds, all of which must precede the others.
    pub fn count_leading(&self, is_leading: impl Fn(T) -> bool) -> usize {
        if self.get_last().is_none_or(&is_leading) {
            return self.len();
        }
        let chunk_count =
            self.tree.contents.chunks.partition_point(|it| is_leading(it.get_item(0)));
        let start = chunk_count.saturating_sub(1) * Self::CHUNK_ITEMS;
        start + self.get_chunk(start / Self::CHUNK_ITEMS).partition_point(|item| is_leading(*item))
    }

    /// The chunks must be full.
    pub fn remove_first_chunks(&mut self, chunk_count: usize) {
        let contents = self.tree.contents.make_mut();
        contents.chunks.drain(..chunk_count);
        contents.length -= chunk_count * Self::CHUNK_ITEMS;
    }

    pub fn push(&mut self, value: T) {
        let index = self.len();
        let contents = self.tree.contents.make_mut();
        if index.is_multiple_of(Self::CHUNK_ITEMS) {
            contents.chunks.push(ZERO_CHUNK.clone());
        }
        contents.length += 1;
        self.set(index, value);
    }

    /// Removes and returns the items from `start` on.
    pub fn split_off(&mut self, start: usize) -> Vec<T> {
        let removed_items: Vec<T> = (start..self.len()).map(|index| self.get(index)).collect();
        if !removed_items.is_empty() {
            (start..self.len()).for_each(|index| self.set(index, T::zeroed()));
            let contents = self.tree.contents.make_mut();
            contents.length = start;
            contents.chunks.truncate(start.div_ceil(Self::CHUNK_ITEMS));
        }
        removed_items
    }

    pub fn get_chunk(&self, chunk_index: usize) -> Cow<'_, [T]> {
        let start = chunk_index * Self::CHUNK_ITEMS;
        self.get_run(start, Self::CHUNK_ITEMS.min(self.len() - start))
    }

    pub fn iter_chunks(&self) -> impl Iterator<Item = Cow<'_, [T]>> {
        (0..self.tree.get_chunk_count()).map(|index| {
            self.prefetch_after(index * Self::CHUNK_ITEMS);
            self.get_chunk(index)
        })
    }

    /// Prefetches the next chunks, if item `index` is the first of one.
    pub fn prefetch_after(&self, index: usize) {
        if index.is_multiple_of(Self::CHUNK_ITEMS) {
            prefetch_chunks(self.tree.contents.chunks.iter().skip(index / Self::CHUNK_ITEMS + 1));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.iter_chunks().flat_map(|items| (0..items.len()).map(move |offset| items[offset]))
    }

    /// Returns `count` items from `start`, which must lie in one chunk.
    #[inline]
    pub fn get_run(&self, start: usize, count: usize) -> Cow<'_, [T]> {
        let chunk = &self.tree.contents.chunks[start / Self::CHUNK_ITEMS];
        chunk.get_items(start % Self::CHUNK_ITEMS, count)
    }

    /// Lets `update` change the items of a chunk. An unchanged chunk stays shared and keeps its root.
    pub fn update_chunk(&mut self, chunk_index: usize, update: impl FnOnce(&mut [T])) {
        self.prefetch_after(chunk_index * Self::CHUNK_ITEMS);
        let mut buffer = [0; CHUNK_WORDS];
        let old_words = self.tree.contents.chunks[chunk_index].read_words(&mut buffer);
        let (mut words, item_count) =
            (*old_words, self.tree.count_chunk_bytes(chunk_index) / size_of::<T>());
        update(&mut bytemuck::cast_slice_mut(&mut words)[..item_count]);
        if words != *old_words {
            let chunk = Chunk::new(&words, self.tree.layout.is_compressible());
            self.tree.contents.make_mut().chunks[chunk_index] = chunk;
        }
    }

    pub fn is_zero(&self) -> bool {
        self.tree.contents.chunks.iter().all(|chunk| {
            chunk.is_shared_with(&ZERO_CHUNK) || is_all_zero(&chunk.get_items(0, CHUNK_BYTES))
        })
    }

    /// Yields the index and value of each nonzero item.
    pub fn iter_nonzero(&self) -> impl Iterator<Item = (usize, T)> {
        let chunks = self.tree.contents.chunks.iter().enumerate();
        (chunks.filter(|(_, chunk)| !chunk.is_shared_with(&ZERO_CHUNK)))
            .flat_map(|(chunk_index, _)| {
                let (items, start) = (self.get_chunk(chunk_index), chunk_index * Self::CHUNK_ITEMS);
                (0..items.len()).map(move |offset| (start + offset, items[offset]))
            })
            .filter(|(_, item)| *item != T::zeroed())
    }
}

impl Column<u16> {
    /// Returns the sum of what each item exceeds that of `earlier` by, which may be shorter.
    pub fn sum_rises(&self, earlier: &Self) -> u64 {
        let sum_chunk = |(index, chunk): (usize, &Chunk)| {
            let earlier_chunk = earlier.tree.contents.chunks.get(index).unwrap_or(&ZERO_CHUNK);
            if chunk.is_shared_with(earlier_chunk) {
                return 0;
            }
            let [items, earlier_items] =
                [chunk, earlier_chunk].map(|it| it.get_items::<u16>(0, Self::CHUNK_ITEMS));
            let rises =
                items.iter().zip(&*earlier_items).map(|(new, old)| new.saturating_sub(*old));
            u64::from(rises.map(u32::from).sum::<u32>())
        };
        self.tree.contents.chunks.iter().enumerate().map(sum_chunk).sum()
    }
}
