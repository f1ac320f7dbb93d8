//! The append-only file of validator and builder keys, which stored states omit.
//!
//! The file starts with the keys of the first anchor: a record with the validator count and the
//! builder keys, then batches of validator keys. `Extension` records follow. Keys are appended before
//! the first state or summary that needs them; a replay derives the later ones again.

use std::sync::Arc;

use cassowary_state::{KeyCounts, KeyList, Registry};
use cassowary_types::{Encode, PublicKey, Root};
use parking_lot::Mutex;

use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordFile, RecordKey, RecordKind};
use super::{ChainStore, decode_stored, describe_damage};
use crate::StorageError;

pub const KEYS_FILE_NAME: &str = "keys";
/// Small records avoid a buffer as large as the keys, which the allocator would keep.
const KEYS_PER_RECORD: usize = 2048;

/// The first indices tell an extension from the remains of an overwritten one.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct Extension {
    first_validator_index: u64,
    first_builder_index: u64,
    validator_keys: Vec<PublicKey>,
    builder_keys: Vec<PublicKey>,
}

/// The end of the file's intact records, and the keys before it.
#[derive(Clone, Copy, Debug, Default)]
struct FileEnd {
    offset: u64,
    counts: KeyCounts,
}

#[derive(Debug, Default)]
pub(super) struct KeyFile {
    /// The longest known registry. `None` until the file has been read or written.
    registry: Mutex<Option<Arc<Registry>>>,
    /// Locked during I/O, so the head thread takes only `registry` once that is set.
    end: Mutex<FileEnd>,
}

fn write_record(file: &RecordFile, offset: u64, body: &impl Encode) -> Result<u64, StorageError> {
    file.write(offset, RecordKey::new(RecordKind::Keys, 0, Root::ZERO), &body.as_ssz_bytes())
}

/// Returns `registry` with the validator and builder keys of `batch`, which follow the first `counts`
/// keys. Those that it has must be equal.
fn add_batch(
    registry: Option<Arc<Registry>>,
    counts: &mut KeyCounts,
    [validator_keys, builder_keys]: [Vec<PublicKey>; 2],
) -> Result<Arc<Registry>, StorageError> {
    let start = *counts;
    counts.validators += validator_keys.len();
    counts.builders += builder_keys.len();
    let Some(registry) = registry else {
        let registry = Registry::from_keys(validator_keys, builder_keys);
        return Ok(Arc::new(registry.map_err(|error| describe_damage(KEYS_FILE_NAME, error))?));
    };
    let find_new_keys = |list: &KeyList, start: usize, mut keys: Vec<PublicKey>| {
        let known_count = list.iter_from(start).len().min(keys.len());
        let new_keys = keys.split_off(known_count);
        (list.iter_from(start).take(known_count).eq(&keys))
            .then_some(new_keys)
            .ok_or_else(|| describe_damage(KEYS_FILE_NAME, "a key differs from the anchor's"))
    };
    let validator_keys =
        find_new_keys(registry.get_validator_keys(), start.validators, validator_keys)?;
    let builder_keys = find_new_keys(registry.get_builder_keys(), start.builders, builder_keys)?;
    Ok(match validator_keys.is_empty() && builder_keys.is_empty() {
        true => registry,
        false => Arc::new(registry.into_extended(validator_keys, builder_keys)),
    })
}

/// Returns the registry of the file's intact records. `known` is a registry whose chunks and caches
/// the result shares; a key that differs from it counts as damage.
fn read_file(
    directory: &RecordDirectory,
    known: Option<&Arc<Registry>>,
) -> Result<(Arc<Registry>, FileEnd), StorageError> {
    let file = directory.open_required_file(KEYS_FILE_NAME)?;
    let (mut end, length) =
        (FileEnd { offset: PREAMBLE_BYTES, ..FileEnd::default() }, file.get_length()?);
    let mut registry = known.cloned();
    let read_next = |offset: &mut u64| file.read_next(offset, RecordKind::Keys, Root::ZERO);
    let (first_count, mut builder_keys): (u32, _) =
        decode_stored(&read_next(&mut end.offset)?, Root::ZERO)?;
    while end.counts.validators < first_count as usize {
        let validator_keys = decode_stored(&read_next(&mut end.offset)?, Root::ZERO)?;
        let batch = [validator_keys, std::mem::take(&mut builder_keys)];
        registry = Some(add_batch(registry, &mut end.counts, batch)?);
    }
    let first_counts = end.counts;
    while end.offset < length {
        let mut offset = end.offset;
        let extension: Extension = match read_next(&mut offset) {
            Err(StorageError::Damaged(_)) => break,
            body => decode_stored(&body?, Root::ZERO)?,
        };
        if [extension.first_validator_index, extension.first_builder_index]
            != [end.counts.validators as u64, end.counts.builders as u64]
        {
            break;
        }
        let batch = [extension.validator_keys, extension.builder_keys];
        registry = Some(add_batch(registry, &mut end.counts, batch)?);
        end.offset = offset;
    }
    // A killed process can have left its last records in the page cache only.
    if known.is_some() || end.counts != first_counts {
        file.sync()?;
    }
    Ok((registry.ok_or_else(|| describe_damage(KEYS_FILE_NAME, "it has no key"))?, end))
}

pub fn read_registry(directory: &RecordDirectory) -> Result<Arc<Registry>, StorageError> {
    Ok(read_file(directory, None)?.0)
}

fn create_file(directory: &RecordDirectory, registry: &Registry) -> Result<FileEnd, StorageError> {
    let (file, counts) = (directory.create_file(KEYS_FILE_NAME)?, registry.get_counts());
    let first_body = (counts.validators as u32, registry.get_builder_keys().to_vec());
    let mut offset = write_record(&file, PREAMBLE_BYTES, &first_body)?;
    for batch in registry.get_validator_keys().iter_batches(KEYS_PER_RECORD) {
        offset = write_record(&file, offset, &batch)?;
    }
    file.sync()?;
    Ok(FileEnd { offset, counts })
}

impl KeyFile {
    fn load_registry(&self, directory: &RecordDirectory) -> Result<Arc<Registry>, StorageError> {
        if let Some(registry) = &*self.registry.lock() {
            return Ok(registry.clone());
        }
        let mut end = self.end.lock();
        if let Some(registry) = &*self.registry.lock() {
            return Ok(registry.clone());
        }
        let registry;
        (registry, *end) = read_file(directory, None)?;
        Ok(self.registry.lock().insert(registry).clone())
    }

    fn add_keys(
        &self,
        directory: &RecordDirectory,
        registry: &Arc<Registry>,
    ) -> Result<Arc<Registry>, StorageError> {
        self.load_registry(directory)?;
        let mut longest = self.registry.lock();
        let longest = longest.get_or_insert_with(|| registry.clone());
        let [known, offered] = [&*longest, registry].map(|it| it.get_counts());
        if offered != known
            && offered.validators >= known.validators
            && offered.builders >= known.builders
        {
            *longest = registry.clone();
        }
        Ok(longest.clone())
    }

    /// Makes every key of the longest registry durable, after offering `registry` as that.
    pub fn save_keys(
        &self,
        directory: &RecordDirectory,
        registry: Option<&Arc<Registry>>,
    ) -> Result<(), StorageError> {
        let registry = match registry {
            Some(registry) => self.add_keys(directory, registry)?,
            None => self.load_registry(directory)?,
        };
        let mut durable_end = self.end.lock();
        let (mut end, mut file) = (*durable_end, None);
        loop {
            let KeyCounts { validators, builders } = end.counts;
            let [validator_keys, builder_keys] = [
                registry.get_validator_keys().iter_from(validators),
                registry.get_builder_keys().iter_from(builders),
            ]
            .map(|keys| Vec::from_iter(keys.take(KEYS_PER_RECORD).copied()));
            if validator_keys.is_empty() && builder_keys.is_empty() {
                break;
            }
            end.counts.validators += validator_keys.len();
            end.counts.builders += builder_keys.len();
            let extension = Extension {
                first_validator_index: validators as u64,
                first_builder_index: builders as u64,
                validator_keys,
                builder_keys,
            };
            let file = match &file {
                Some(file) => file,
                None => file.insert(directory.open_unchecked_file(KEYS_FILE_NAME)?),
            };
            end.offset = write_record(file, end.offset, &extension)?;
        }
        file.iter().try_for_each(RecordFile::sync)?;
        *durable_end = end;
        Ok(())
    }
}

impl ChainStore {
    /// Returns the longest known registry, of which every stored state's is a prefix. Fails before
    /// `initialize`.
    pub fn load_registry(&self) -> Result<Arc<Registry>, StorageError> {
        self.0.keys.load_registry(&self.0.directory)
    }

    /// Makes the `registry` of a valid state the result of `load_registry` if it is longer, without a
    /// write. Returns that result.
    pub fn add_keys(&self, registry: &Arc<Registry>) -> Result<Arc<Registry>, StorageError> {
        self.0.keys.add_keys(&self.0.directory, registry)
    }

    /// Makes the keys of an anchor's `registry` durable. Rewrites a damaged file.
    pub(super) fn store_registry(&self, registry: &Arc<Registry>) -> Result<(), StorageError> {
        let (keys, directory) = (&self.0.keys, &self.0.directory);
        let mut end = keys.end.lock();
        let longest;
        (longest, *end) = match read_file(directory, Some(registry)) {
            Err(StorageError::Damaged(_)) => (registry.clone(), create_file(directory, registry)?),
            result => result?,
        };
        *keys.registry.lock() = Some(longest);
        drop(end);
        keys.save_keys(directory, None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};

    fn create_keys(indices: std::ops::Range<u32>) -> impl Iterator<Item = PublicKey> {
        indices
            .map(|index| PublicKey(std::array::from_fn(|it| (index >> (it % 4 * 8)) as u8).into()))
    }

    /// Returns a directory whose file has the first registry, and that registry after two extensions.
    fn create_directory() -> (RecordDirectory, [Arc<Registry>; 3]) {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let directory = RecordDirectory::open(disk, Root::ZERO, [].iter(), false).unwrap();
        let first = Registry::from_keys(create_keys(0..3000), create_keys(9000..9002)).unwrap();
        let second = first.extend(create_keys(3000..8000), []);
        let third = second.extend(create_keys(8000..8001), create_keys(9002..9003));
        create_file(&directory, &first).unwrap();
        (directory, [first, second, third].map(Arc::new))
    }

    fn read_root(directory: &RecordDirectory) -> Root {
        read_registry(directory).unwrap().get_root()
    }

    #[test]
    fn only_saved_keys_are_read_and_a_shorter_registry_removes_none() {
        let (directory, registries) = create_directory();
        let keys = KeyFile::default();
        keys.save_keys(&directory, Some(&registries[1])).unwrap();
        keys.add_keys(&directory, &registries[2]).unwrap();
        assert_eq!(read_root(&directory), registries[1].get_root());
        keys.save_keys(&directory, Some(&registries[0])).unwrap();
        assert_eq!(read_root(&directory), registries[2].get_root());
        let (longest, _) = read_file(&directory, Some(&registries[0])).unwrap();
        assert_eq!(longest.get_root(), registries[2].get_root());
    }

    #[test]
    fn damaged_extension_costs_only_the_later_keys_and_is_overwritten() {
        let (directory, registries) = create_directory();
        let keys = KeyFile::default();
        keys.save_keys(&directory, Some(&registries[2])).unwrap();
        let file = directory.disk.open_file(KEYS_FILE_NAME).unwrap();
        file.write_at(file.get_length().unwrap() - 60_000, b"damage").unwrap();

        let keys = KeyFile::default();
        let counts = keys.load_registry(&directory).unwrap().get_counts();
        assert_eq!(counts, KeyCounts { validators: 3000 + KEYS_PER_RECORD, builders: 3 });
        keys.save_keys(&directory, Some(&registries[2])).unwrap();
        assert_eq!(read_root(&directory), registries[2].get_root());
    }

    #[test]
    fn file_with_other_keys_than_the_anchor_counts_as_damaged() {
        let (directory, _) = create_directory();
        let other = Registry::from_keys(create_keys(0..2999).chain(create_keys(5..6)), []).unwrap();
        let result = read_file(&directory, Some(&Arc::new(other)));
        assert!(matches!(result, Err(StorageError::Damaged(_))));
    }
}
