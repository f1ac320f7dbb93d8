//! The keys directory. It has two independent records, each with its own marker and fence: the node's, of what
//! it has reported, and the validators', of what they have signed. See `docs/protocol.md`.

mod copies;
mod directory;
mod file_identity;
mod files;
pub mod json_file;
mod key_file;
mod key_set;
mod key_table;
mod machine;
mod marker;
mod migration;
mod node_record;
mod record_store;
mod signing_record;
mod slashing_protection;
#[cfg(test)]
mod tests;
mod vote_bounds;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use cassowary_types::{Checkpoint, NetworkConfig, PublicKey, SecretKey, Slot, ValidatorIndex};

pub use self::directory::CheckedKeys;
use self::directory::StoredRecords;
pub use self::key_file::{KeyFile, VALIDATOR_KEYS_FILE};
pub use self::key_set::{FutureHistory, KeyImport, check_history_time};
pub use self::machine::{
    BootClock, BootTime, CONSENT_FILE, Machine, ManualBootClock, create_marker_directory,
    write_consent,
};
pub use self::marker::LastCurrent;
pub use self::node_record::{NodeRecord, ReportFence};
pub use self::slashing_protection::{SlashingProtection, get_max_source_epoch};
pub use self::vote_bounds::{KeyState, VoteBounds};
use crate::{Disk, OsDisk, StorageError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorKey {
    pub index: ValidatorIndex,
    pub secret_key: SecretKey,
}

/// A secret key, with its validator index if that is known.
pub type KeyEntry = (Option<ValidatorIndex>, SecretKey);

impl From<ValidatorKey> for KeyEntry {
    fn from(key: ValidatorKey) -> Self {
        (Some(key.index), key.secret_key)
    }
}

fn list_entries(keys: Vec<impl Into<KeyEntry>>) -> Vec<KeyEntry> {
    keys.into_iter().map(Into::into).collect()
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
    #[error("key file {0} is encrypted; pass its password with --keys-password-file")]
    PasswordRequired(PathBuf),
    #[error("key file {0} is not encrypted, but a password is given; run `cassowary keys encrypt`")]
    NotEncrypted(PathBuf),
    #[error(
        "the keys directory {directory} has no {VALIDATOR_KEYS_FILE}, but has {path}; {remedy}"
    )]
    UnusableKeys { directory: PathBuf, path: PathBuf, remedy: &'static str },
    #[error(
        "key file {0} is missing, but the signing record beside it lists validators; restore the file, \
         import the keystores of all of them, or move signing_record.* out of the directory to run without validators"
    )]
    MissingKeyFile(PathBuf),
    #[error("the keys directory already holds validator keys or a signing record")]
    AlreadyExists,
    #[error("validator {0} has more than one entry in validator_keys.json")]
    DuplicateValidator(ValidatorIndex),
    #[error("the key {} is in the keys directory more than once", .0.0)]
    DuplicateKey(PublicKey),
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
    pub node: NodeRecord,
    pub validators: SlashingProtection,
    node_key: [u8; 32],
}

impl KeyStore {
    /// Creates a keys directory for validators that have signed nothing for `first_signing_slot` or
    /// later. It is 0 on a new network. Its records get no marker, since a copy of it may be the one that runs.
    pub fn create_directory(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
        first_signing_slot: Slot,
    ) -> Result<(), KeysError> {
        Self::fill_directory(path, config, list_entries(keys), Some(first_signing_slot), false)
    }

    /// Like `create_directory`, for a directory that runs at `path` and nowhere else. Its first start in this
    /// boot needs no fence.
    pub fn create_directory_with_marker(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<(Option<ValidatorIndex>, SecretKey)>,
        first_signing_slot: Slot,
    ) -> Result<(), KeysError> {
        Self::fill_directory(path, config, keys, Some(first_signing_slot), true)
    }

    /// Like `create_directory`, for keys that have never signed and have no validator index yet.
    pub fn create_directory_for_new_keys(
        path: &Path,
        config: &NetworkConfig,
        secret_keys: Vec<SecretKey>,
    ) -> Result<(), KeysError> {
        let keys = secret_keys.into_iter().map(|key| (None, key)).collect();
        Self::fill_directory(path, config, keys, Some(0), false)
    }

    /// Creates a keys directory for validators that may have signed. They count as added.
    pub fn create_directory_for_used_keys(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
    ) -> Result<(), KeysError> {
        Self::fill_directory(path, config, list_entries(keys), None, false)
    }

    fn fill_directory(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<KeyEntry>,
        first_signing_slot: Option<Slot>,
        has_marker: bool,
    ) -> Result<(), KeysError> {
        let directory = OsDisk::open(path)?;
        let key_file = KeyFile::open(path, config, None)?;
        if key_file.exists() {
            return Err(KeysError::AlreadyExists);
        }
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let is_launch = first_signing_slot == Some(0) && now < config.get_slot_start(0);
        let machine = match has_marker || is_launch {
            true => Machine::open(path, config.genesis_block_root),
            false => Machine::default(),
        };
        if is_launch {
            node_record::write_creation_marker(&machine, now)?;
        }
        let machine = if has_marker { machine } else { Machine::default() };
        Self::create_records(&directory, config, keys.clone(), first_signing_slot, &machine)?;
        key_file.write_keys(keys)
    }

    /// Writes fresh records for `keys`, which have signed nothing for `first_signing_slot` or later.
    pub fn create(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
        first_signing_slot: Slot,
    ) -> Result<Self, KeysError> {
        Self::create_on_machine(disk, config, keys, first_signing_slot, &Machine::default())
    }

    /// Like `create`, and writes the markers of `machine`.
    pub fn create_on_machine(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<impl Into<KeyEntry>>,
        first_signing_slot: Slot,
        machine: &Machine,
    ) -> Result<Self, KeysError> {
        Self::create_records(disk, config, list_entries(keys), Some(first_signing_slot), machine)
    }

    fn create_records(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<KeyEntry>,
        first_signing_slot: Option<Slot>,
        machine: &Machine,
    ) -> Result<Self, KeysError> {
        let mut store = Self::open_records(disk, config, keys, machine)?;
        if store.validators.store.has_record() {
            return Err(KeysError::AlreadyExists);
        }
        if let Some(slot) = first_signing_slot {
            store.validators.mark_unused(slot);
            store.node.store.last_current = None;
            store.node.commit_fence(ReportFence::default())?;
        }
        store.validators.commit_fence(None)?;
        Ok(store)
    }

    /// Opens and locks a keys directory. An empty or absent one yields a node without validators.
    pub fn open_directory(path: &Path, config: &NetworkConfig) -> Result<Self, KeysError> {
        let disk = Arc::new(OsDisk::open(path)?);
        CheckedKeys::open(disk, KeyFile::open(path, config, None)?, config, None)?.into_store()
    }

    /// Opens the records and the node key on `disk` for `keys`, as after a reboot.
    pub fn open(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
    ) -> Result<Self, KeysError> {
        Self::open_on_machine(disk, config, keys, &Machine::default())
    }

    /// Like `open`, with the markers of `machine`.
    pub fn open_on_machine(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<impl Into<KeyEntry>>,
        machine: &Machine,
    ) -> Result<Self, KeysError> {
        Self::open_records(disk, config, list_entries(keys), machine)
    }

    fn open_records(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<KeyEntry>,
        machine: &Machine,
    ) -> Result<Self, KeysError> {
        StoredRecords::read(disk, config, Some(keys), machine)?.into_store(disk)
    }

    /// Returns whether the node has no validator key, no record and no marker, and so has promised nothing.
    pub fn is_new(&self) -> bool {
        self.validators.is_empty() && !self.node.store.has_run && !self.validators.store.has_run
    }

    /// Returns the seed of the node's Ed25519 network identity.
    pub fn get_node_key(&self) -> [u8; 32] {
        self.node_key
    }

    /// See `SlashingProtection::get_keys`.
    pub fn get_keys(&self) -> &[ValidatorKey] {
        self.validators.get_keys()
    }

    /// See `NodeRecord::get_finality_floor`.
    pub fn get_finality_floor(&self) -> Option<Checkpoint> {
        self.node.get_finality_floor()
    }
}
