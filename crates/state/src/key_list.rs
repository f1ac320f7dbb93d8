//! An append-only list of public keys, whose versions share their chunks, roots and indices.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock, OnceLock};

use cassowary_types::merkle::merkleize_from_height;
use cassowary_types::{PublicKey, Root};
use hashbrown::HashTable;

use crate::hashed::Hashed;
use crate::key_hints::ChunkHints;
use crate::layout::{KEY_BYTES, ListLayout, compute_keys_root};

/// An append copies and rehashes this many keys at most.
pub(crate) const CHUNK_KEYS: usize = 256;
const CHUNK_HEIGHT: usize = CHUNK_KEYS.ilog2() as usize;
/// The keys of a full piece of a state.
const GROUP_KEYS: usize = 8192;
const GROUP_CHUNKS: usize = GROUP_KEYS / CHUNK_KEYS;
/// The keys of one hash table. They fill it to its limit of seven eighths.
const INDEXED_KEYS: usize = 7168;
/// The bits of a table's entry that hold an offset. The others are of the key's hash, and save reads of other keys.
const OFFSET_MASK: u16 = INDEXED_KEYS.next_power_of_two() as u16 - 1;

/// Keyed, because the sender of a transfer chooses the bytes of an account's key.
static KEY_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

fn create_entry(hash: u64, offset: u16) -> u16 {
    (hash >> 32) as u16 & !OFFSET_MASK | offset
}

/// Indexing panics past the end, like a slice.
#[derive(Clone, Default)]
pub struct KeyList {
    length: usize,
    chunks: Vec<Hashed<[PublicKey; CHUNK_KEYS]>>,
    /// One for each chunk, and replaced whenever its keys change.
    pub(crate) hints: Vec<Arc<OnceLock<ChunkHints>>>,
    /// One for each full group.
    group_roots: Vec<Arc<OnceLock<Root>>>,
    /// For each `INDEXED_KEYS` keys, their offsets by their hash.
    indices: Vec<Arc<OnceLock<HashTable<u16>>>>,
}

impl KeyList {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&PublicKey> {
        (index < self.length).then(|| &self.chunks[index / CHUNK_KEYS][index % CHUNK_KEYS])
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &PublicKey> + ExactSizeIterator + Clone {
        self.iter_from(0)
    }

    /// Yields nothing if `start` is past the end.
    pub fn iter_from(
        &self,
        start: usize,
    ) -> impl DoubleEndedIterator<Item = &PublicKey> + ExactSizeIterator + Clone {
        (start..self.length).map(|index| &self[index])
    }

    /// Yields copies of `batch_size` consecutive keys, and then of the remaining ones.
    pub fn iter_batches(&self, batch_size: usize) -> impl ExactSizeIterator<Item = Vec<PublicKey>> {
        let copy_batch = move |start| self.iter_from(start).take(batch_size).copied().collect();
        (0..self.length).step_by(batch_size).map(copy_batch)
    }

    pub fn to_vec(&self) -> Vec<PublicKey> {
        self.iter().copied().collect()
    }

    /// Returns the index of `key`. The first call indexes the list, with 3.4 bytes for each key, for
    /// every list that shares those keys.
    pub fn find(&self, key: &PublicKey) -> Option<usize> {
        self.find_all(&[*key])[0]
    }

    /// Is `find` for each of `keys`, and loads each table into the cache only once.
    pub(crate) fn find_all(&self, keys: &[PublicKey]) -> Vec<Option<usize>> {
        let hashes = Vec::from_iter(keys.iter().map(|key| KEY_HASHER.hash_one(key)));
        let mut results = vec![None; keys.len()];
        for (index, start) in self.indices.iter().zip((0..).step_by(INDEXED_KEYS)) {
            if results.iter().all(Option::is_some) {
                return results;
            }
            let entries = index.get_or_init(|| self.build_index(start));
            let get_index = |entry: &u16| start + usize::from(entry & OFFSET_MASK);
            for ((result, key), &hash) in results.iter_mut().zip(keys).zip(&hashes) {
                let is_match = |entry: &u16| {
                    entry & !OFFSET_MASK == create_entry(hash, 0) && self[get_index(entry)] == *key
                };
                *result = result.or_else(|| entries.find(hash, is_match).map(get_index));
            }
        }
        // The keys after the last table are compared by one word, unless that matches.
        let get_word = |key: &PublicKey| u64::from_le_bytes(key.0.as_chunks().0[0]);
        let mut words = Vec::from_iter(keys.iter().map(get_word));
        words.sort_unstable();
        for chunk_index in self.indices.len() * INDEXED_KEYS / CHUNK_KEYS..self.chunks.len() {
            for (index, own_key) in (chunk_index * CHUNK_KEYS..).zip(self.get_chunk(chunk_index)) {
                if words.binary_search(&get_word(own_key)).is_ok() {
                    let matches = results.iter_mut().zip(keys).filter(|(_, key)| *key == own_key);
                    matches.for_each(|(result, _)| _ = result.get_or_insert(index));
                }
            }
        }
        results
    }

    fn build_index(&self, start: usize) -> HashTable<u16> {
        let hash_key =
            |entry: &u16| KEY_HASHER.hash_one(self[start + usize::from(entry & OFFSET_MASK)]);
        let mut offsets = HashTable::with_capacity(INDEXED_KEYS);
        for offset in 0..INDEXED_KEYS as u16 {
            let hash = hash_key(&offset);
            offsets.insert_unique(hash, create_entry(hash, offset), hash_key);
        }
        offsets
    }

    pub(crate) fn get_chunk(&self, index: usize) -> &[PublicKey] {
        &self.chunks[index][..CHUNK_KEYS.min(self.length - index * CHUNK_KEYS)]
    }

    /// Returns whether one of the two lists is a prefix of the other. It reads no chunk that they share.
    pub(crate) fn is_consistent_with(&self, other: &Self) -> bool {
        let is_chunk_consistent = |index: usize| {
            self.chunks[index].is_shared_with(&other.chunks[index])
                || self.get_chunk(index).iter().zip(other.get_chunk(index)).all(|it| it.0 == it.1)
        };
        std::ptr::eq(self, other)
            || (0..self.chunks.len().min(other.chunks.len())).all(is_chunk_consistent)
    }

    /// Returns the first `length` keys, or all if there are fewer.
    pub(crate) fn copy_prefix(&self, length: usize) -> Self {
        if length >= self.length {
            return self.clone();
        }
        let full_length = length - length % CHUNK_KEYS;
        let mut prefix = Self {
            length: full_length,
            chunks: self.chunks[..length / CHUNK_KEYS].to_vec(),
            hints: self.hints[..length / CHUNK_KEYS].to_vec(),
            group_roots: self.group_roots[..length / GROUP_KEYS].to_vec(),
            indices: self.indices[..length / INDEXED_KEYS].to_vec(),
        };
        prefix.extend((full_length..length).map(|index| self[index]));
        prefix
    }

    /// Returns the heap bytes that `self` does not share with `other`.
    pub(crate) fn estimate_unshared_bytes(&self, other: Option<&Self>) -> usize {
        if other.is_some_and(|other| std::ptr::eq(self, other)) {
            return 0;
        }
        let pairs = self.chunks.iter().zip(other.map_or(&[][..], |other| &other.chunks));
        let shared_count = pairs.filter(|(own, other)| own.is_shared_with(other)).count();
        size_of_val(self.chunks.as_slice())
            + size_of_val(self.hints.as_slice())
            + (self.chunks.len() - shared_count) * CHUNK_KEYS * KEY_BYTES
    }

    /// Appends the SSZ encoding of the keys `range`.
    pub(crate) fn encode_range(&self, range: std::ops::Range<usize>, output: &mut Vec<u8>) {
        output.reserve(range.len() * KEY_BYTES);
        range.for_each(|index| output.extend_from_slice(self[index].0.as_slice()));
    }

    fn get_chunk_root(&self, index: usize) -> Root {
        self.chunks[index].get_root_with(|_| compute_keys_root(self.get_chunk(index), CHUNK_HEIGHT))
    }

    /// Returns the branch from the key at `index` to the root of the list.
    pub(crate) fn compute_branch(&self, index: usize, layout: ListLayout) -> Vec<Root> {
        let keys = self.get_chunk(index / CHUNK_KEYS).iter();
        let leaves = Vec::from_iter(keys.map(cassowary_types::TreeHash::tree_hash_root));
        let nodes = Vec::from_iter((0..self.chunks.len()).map(|it| self.get_chunk_root(it)));
        layout.compute_branch((self.length, index), &leaves, &nodes, CHUNK_HEIGHT)
    }

    /// Returns the root of the subtree of `height` that holds the chunks of group `group_index`.
    fn compute_group_root(&self, group_index: usize, height: usize) -> Root {
        let indices = (group_index * GROUP_CHUNKS..self.chunks.len()).take(GROUP_CHUNKS);
        let chunk_roots = Vec::from_iter(indices.map(|index| self.get_chunk_root(index)));
        merkleize_from_height(&chunk_roots, CHUNK_HEIGHT, height)
    }

    pub(crate) fn compute_piece_roots(&self, layout: ListLayout) -> Vec<Root> {
        let get_piece_root = |index| {
            let compute_root = || self.compute_group_root(index, layout.get_piece_height());
            self.group_roots
                .get(index)
                .map_or_else(compute_root, |root| *root.get_or_init(compute_root))
        };
        (0..self.length.div_ceil(GROUP_KEYS)).map(get_piece_root).collect()
    }

    /// The length must be within the limit of `layout`.
    pub(crate) fn compute_root(&self, layout: ListLayout) -> Root {
        let piece_roots = self.compute_piece_roots(layout);
        layout.compute_root(self.length, &piece_roots, layout.get_piece_height())
    }
}

impl Extend<PublicKey> for KeyList {
    fn extend<Keys: IntoIterator<Item = PublicKey>>(&mut self, keys: Keys) {
        let mut keys = keys.into_iter().peekable();
        while keys.peek().is_some() {
            if self.length.is_multiple_of(CHUNK_KEYS) {
                self.chunks.push(Hashed::new([PublicKey::default(); CHUNK_KEYS]));
            }
            self.hints.truncate(self.length / CHUNK_KEYS);
            self.hints.push(Arc::default());
            let chunk = self.chunks[self.length / CHUNK_KEYS].make_mut();
            for (item, key) in chunk[self.length % CHUNK_KEYS..].iter_mut().zip(&mut keys) {
                *item = key;
                self.length += 1;
            }
        }
        self.group_roots.resize_with(self.length / GROUP_KEYS, Arc::default);
        self.indices.resize_with(self.length / INDEXED_KEYS, Arc::default);
    }
}

impl FromIterator<PublicKey> for KeyList {
    fn from_iter<Keys: IntoIterator<Item = PublicKey>>(keys: Keys) -> Self {
        let mut list = Self::default();
        list.extend(keys);
        list
    }
}

impl std::ops::Index<usize> for KeyList {
    type Output = PublicKey;

    #[inline]
    fn index(&self, index: usize) -> &PublicKey {
        self.get(index).unwrap_or_else(|| panic!("key index {index} is out of range"))
    }
}

impl std::fmt::Debug for KeyList {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "KeyList({} keys)", self.length)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::{TreeHash, VariableList};

    use super::*;
    use crate::layout::VALIDATOR_KEYS;

    fn create_key(index: usize) -> PublicKey {
        PublicKey(std::array::from_fn(|byte| ((index + 1) >> (byte % 3 * 8)) as u8).into())
    }

    #[test]
    fn prefixes_and_their_extensions_match_a_plain_list() {
        let list = KeyList::from_iter((0..17_000).map(create_key));
        list.compute_root(VALIDATOR_KEYS);
        assert_eq!(list.find(&create_key(17_000)), None);
        for length in [0, 1, 255, 256, 257, 7167, 7168, 8191, 8192, 8193, 16_383, 17_000] {
            let mut branch = list.copy_prefix(length);
            assert_eq!(branch.find(&create_key(length)), None);
            branch.extend((20_000..20_002).map(create_key));
            let keys = Vec::from_iter((0..length).chain(20_000..20_002).map(create_key));
            assert_eq!(branch.to_vec(), keys);
            let indices = [length + 1, 0, length / 2, length, 0];
            let mut queries = Vec::from(indices.map(|index| keys[index]));
            assert_eq!(indices.map(|index| branch.find(&keys[index])), indices.map(Some));
            queries.push(create_key(30_000));
            assert_eq!(branch.find_all(&queries), [&indices.map(Some)[..], &[None]].concat());
            let expected = VariableList::<_, typenum::U1048576>::new(keys).unwrap();
            assert_eq!(branch.compute_root(VALIDATOR_KEYS), expected.tree_hash_root());
        }
    }
}
