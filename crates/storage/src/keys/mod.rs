//! The keys directory: validator keys, the node's network key, and the signing record with the
//! finality floor. Each `record_*` call that grants a signature returns after the grant is durable.

mod files;
mod frame;
pub mod json_file;
mod last_current;
mod record;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use cassowary_types::{
    AttestationData, Checkpoint, NetworkConfig, PublicKey, Root, SecretKey, SignatureScheme, Slot,
    ValidatorIndex,
};
use serde::{Deserialize, Serialize};

pub use self::last_current::LastCurrent;
use self::last_current::LastCurrentFile;
use self::record::{RecordFiles, SigningRecord};
use crate::{Disk, OsDisk, StorageError};

/// Keys that `check_registry` checks at once. A mismatch costs this many key derivations.
const KEY_PAIR_BATCH_SIZE: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorKey {
    pub index: ValidatorIndex,
    pub secret_key: SecretKey,
}

#[derive(Debug, thiserror::Error)]
pub enum KeysError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot read key file {path}: {cause}")]
    InvalidFile { path: PathBuf, cause: String },
    #[error("cannot write key file {path}: {cause}")]
    Write { path: PathBuf, cause: std::io::Error },
    #[error("key file {path} has mode {mode:03o}, expected access for its owner only (chmod 600)")]
    Permissions { path: PathBuf, mode: u32 },
    #[error("the keys directory already holds validator keys or a signing record")]
    AlreadyExists,
    #[error("validator {0} has more than one entry in validator_keys.json")]
    DuplicateValidator(ValidatorIndex),
    #[error("validator_keys.json names validator {0}, which is not in the registry")]
    UnknownValidator(ValidatorIndex),
    #[error("the key of validator {0} in validator_keys.json differs from the registry's")]
    KeyMismatch(ValidatorIndex),
}

impl From<std::io::Error> for KeysError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.into())
    }
}

#[derive(Debug)]
pub struct KeyStore {
    /// Sorted by index.
    keys: Vec<ValidatorKey>,
    node_key: [u8; 32],
    record: SigningRecord,
    record_files: RecordFiles,
    last_current: LastCurrentFile,
    /// The lowest slots that are still free for a block and for a PTC vote.
    next_block_slot: Slot,
    next_ptc_slot: Slot,
    /// Holds the directory lock.
    _directory: Option<OsDisk>,
}

impl KeyStore {
    /// Creates a keys directory for validators that have signed nothing for `first_signing_slot` or
    /// later. It is 0 on a new network.
    pub fn create_directory(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
        first_signing_slot: Slot,
    ) -> Result<(), KeysError> {
        let directory = OsDisk::open(path)?;
        if path.join(files::VALIDATOR_KEYS_FILE).exists() {
            return Err(KeysError::AlreadyExists);
        }
        let store = Self::create(&directory, config, keys, first_signing_slot)?;
        files::write_validator_keys(path, config, store.keys)
    }

    /// Opens and locks a keys directory. An empty or absent one yields a node without validators.
    pub fn open_directory(path: &Path, config: &NetworkConfig) -> Result<Self, KeysError> {
        let directory = OsDisk::open(path)?;
        let keys = files::read_validator_keys(path, config)?;
        json_file::check_permissions(&path.join(files::NODE_KEY_FILE))?;
        let store = Self::open(&directory, config, keys)?;
        Ok(Self { _directory: Some(directory), ..store })
    }

    /// Writes a fresh signing record for `keys`, which have signed nothing for
    /// `first_signing_slot` or later.
    pub fn create(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
        first_signing_slot: Slot,
    ) -> Result<Self, KeysError> {
        let mut store = Self::open(disk, config, keys)?;
        if store.record_files.has_record() {
            return Err(KeysError::AlreadyExists);
        }
        store.record.start_at(first_signing_slot);
        (store.next_block_slot, store.next_ptc_slot) = (first_signing_slot, first_signing_slot);
        store.record_files.write(&store.record)?;
        Ok(store)
    }

    /// Opens the signing record and the node key on `disk` for `keys`.
    pub fn open(
        disk: &dyn Disk,
        config: &NetworkConfig,
        mut keys: Vec<ValidatorKey>,
    ) -> Result<Self, KeysError> {
        keys.sort_by_key(|key| key.index);
        if let Some(pair) = keys.windows(2).find(|pair| pair[0].index == pair[1].index) {
            return Err(KeysError::DuplicateValidator(pair[0].index));
        }
        let (record_files, record) = RecordFiles::open(disk, config.genesis_block_root)?;
        let mut record = record.unwrap_or_default();
        record.bind_keys(&keys);
        Ok(Self {
            node_key: files::read_or_create_node_key(disk)?,
            last_current: LastCurrentFile::open(disk, record_files.has_record())?,
            next_block_slot: record.first_unreserved_slot,
            next_ptc_slot: record.first_unreserved_slot,
            keys,
            record,
            record_files,
            _directory: None,
        })
    }

    /// Checks each key against the registry, whose public keys `get_public_key` returns.
    pub fn check_registry(
        &self,
        scheme: SignatureScheme,
        get_public_key: impl Fn(ValidatorIndex) -> Option<PublicKey>,
    ) -> Result<(), KeysError> {
        for keys in self.keys.chunks(KEY_PAIR_BATCH_SIZE) {
            let pairs = keys.iter().map(|key| match get_public_key(key.index) {
                Some(public_key) => Ok((&key.secret_key, public_key)),
                None => Err(KeysError::UnknownValidator(key.index)),
            });
            if let Some(offset) = scheme.find_mismatched_key(&pairs.collect::<Result<Vec<_>, _>>()?)
            {
                return Err(KeysError::KeyMismatch(keys[offset].index));
            }
        }
        Ok(())
    }

    /// Returns the seed of the node's Ed25519 network identity.
    pub fn get_node_key(&self) -> [u8; 32] {
        self.node_key
    }

    /// Returns the keys in increasing order of validator index.
    pub fn get_keys(&self) -> &[ValidatorKey] {
        &self.keys
    }

    pub fn get_secret_key(&self, index: ValidatorIndex) -> Option<&SecretKey> {
        self.find_key_offset(index).map(|offset| &self.keys[offset].secret_key)
    }

    fn find_key_offset(&self, index: ValidatorIndex) -> Option<usize> {
        self.keys.binary_search_by_key(&index, |key| key.index).ok()
    }

    /// Returns the highest finalized checkpoint that the node has reported.
    pub fn get_finality_floor(&self) -> Option<Checkpoint> {
        Some(self.record.finality_floor).filter(|floor| floor.root != Root::ZERO)
    }

    /// Makes `checkpoint` the durable finality floor if its epoch is higher than the floor's.
    pub fn raise_finality_floor(&mut self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        if self.get_finality_floor().is_some_and(|floor| floor.epoch >= checkpoint.epoch) {
            return Ok(());
        }
        self.record.finality_floor = checkpoint;
        self.record_files.write(&self.record)
    }

    /// Returns when the node was last current. After a power loss it can be an earlier value.
    pub fn get_last_current(&self) -> Option<LastCurrent> {
        self.last_current.value
    }

    /// Records that the node is current, without waiting for the disk.
    pub fn record_current(&mut self, value: LastCurrent) -> Result<(), StorageError> {
        self.last_current.write(value)
    }

    /// Returns the highest slot that was signed or reserved. A proposer reserves one slot ahead.
    pub fn get_last_signed_slot(&self) -> Option<Slot> {
        self.record.first_unreserved_slot.checked_sub(1)
    }

    /// Returns false if the keys may have signed votes that the record does not cover: the record
    /// was absent, or the set of keys changed. The first recorded vote makes it true.
    pub fn has_vote_history(&self) -> bool {
        self.record.has_vote_history
    }

    /// Durably gives up the blocks and PTC votes of `slot` and earlier for every later process, so
    /// that this process can sign them without a further write.
    pub fn reserve_slot(&mut self, slot: Slot) -> Result<(), StorageError> {
        if self.record.reserve_slot(slot) {
            self.record_files.write(&self.record)?;
        }
        Ok(())
    }

    /// Returns whether the caller may sign one block for `slot`.
    pub fn record_block(&mut self, slot: Slot) -> Result<bool, StorageError> {
        self.reserve_slot(slot)?;
        Ok(claim_slot(&mut self.next_block_slot, slot))
    }

    /// Returns whether the caller may sign one PTC vote per seat for `slot`.
    pub fn record_ptc_vote(&mut self, slot: Slot) -> Result<bool, StorageError> {
        self.reserve_slot(slot)?;
        Ok(claim_slot(&mut self.next_ptc_slot, slot))
    }

    /// Returns those of `validators` that may sign `data` without a double or surround vote, in
    /// the given order. The same write reserves `data.slot`.
    pub fn record_votes(
        &mut self,
        data: &AttestationData,
        validators: &[ValidatorIndex],
    ) -> Result<Vec<ValidatorIndex>, StorageError> {
        let mut granted = validators.to_vec();
        granted.retain(|index| {
            self.find_key_offset(*index).is_some_and(|offset| self.record.claim_vote(offset, data))
        });
        if !granted.is_empty() {
            self.record.reserve_slot(data.slot);
            self.record_files.write(&self.record)?;
        }
        Ok(granted)
    }
}

/// Returns whether `slot` was free, and moves `next_slot` past it.
fn claim_slot(next_slot: &mut Slot, slot: Slot) -> bool {
    let is_free = (*next_slot..Slot::MAX).contains(&slot);
    if is_free {
        *next_slot = slot + 1;
    }
    is_free
}
