//! The network's immutable public keys, stored once and not with every state.

use std::sync::Arc;

use cassowary_state::Registry;
use cassowary_types::constants::MAX_VALIDATOR_COUNT;
use cassowary_types::{Encode, PublicKey, Root};

use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::{ChainStore, decode_stored, describe_damage};
use crate::StorageError;

pub const KEYS_FILE_NAME: &str = "keys";
/// Small records avoid a buffer as large as the keys, which the allocator would keep.
const KEYS_PER_RECORD: usize = 2048;

pub fn read_registry(directory: &RecordDirectory) -> Result<Registry, StorageError> {
    let file = directory.open_required_file(KEYS_FILE_NAME)?;
    let mut offset = PREAMBLE_BYTES;
    let mut read_next = || file.read_next(&mut offset, RecordKind::Keys, Root::ZERO);
    let (validator_count, builder_keys): (u32, Vec<PublicKey>) =
        decode_stored(&read_next()?, Root::ZERO)?;
    let mut validator_keys = Vec::with_capacity(MAX_VALIDATOR_COUNT.min(validator_count as usize));
    while validator_keys.len() < validator_count as usize {
        validator_keys.extend(decode_stored::<Vec<PublicKey>>(&read_next()?, Root::ZERO)?);
    }
    Registry::from_keys(validator_keys, builder_keys)
        .map_err(|error| describe_damage(KEYS_FILE_NAME, error))
}

impl ChainStore {
    /// Returns the keys that every state read from this store shares. Fails before `initialize`.
    pub fn load_registry(&self) -> Result<Arc<Registry>, StorageError> {
        let mut registry = self.0.registry.lock();
        if let Some(registry) = &*registry {
            return Ok(registry.clone());
        }
        Ok(registry.insert(Arc::new(read_registry(&self.0.directory)?)).clone())
    }

    /// Makes `registry` the shared one, and writes it durably unless its file is intact.
    pub(super) fn store_registry(&self, registry: &Arc<Registry>) -> Result<(), StorageError> {
        let key_batches = registry.get_validator_keys().iter_batches(KEYS_PER_RECORD);
        let mut intact_count = 0;
        if let Some(file) = self.0.directory.open_file(KEYS_FILE_NAME)? {
            file.scan(|_, _| intact_count += 1)?;
        }
        if intact_count != 1 + key_batches.len() {
            let file = self.0.directory.create_file(KEYS_FILE_NAME)?;
            let key = RecordKey::new(RecordKind::Keys, 0, Root::ZERO);
            let validator_count = registry.get_validator_keys().len() as u32;
            let first_body = (validator_count, registry.get_builder_keys().to_vec()).as_ssz_bytes();
            let mut offset = file.write(PREAMBLE_BYTES, key, &first_body)?;
            for batch in key_batches {
                offset = file.write(offset, key, &batch.as_ssz_bytes())?;
            }
            file.sync()?;
        }
        *self.0.registry.lock() = Some(registry.clone());
        Ok(())
    }
}
