//! The one way to open a keys directory, in two steps. The first has every check and changes no stored data, so a
//! process that then refuses to go on leaves a directory that its previous release still opens.

use std::collections::HashSet;
use std::sync::Arc;

use cassowary_types::{Checkpoint, NetworkConfig, PublicKey, Root};

use super::key_table::{count_entries, get_public_key};
use super::record_store::RecordStore;
use super::{
    KeyEntry, KeyFile, KeyState, KeyStore, KeysError, Machine, NodeRecord, SlashingProtection,
    files, json_file, migration,
};
use crate::Disk;

/// Both records, in memory.
#[derive(Debug)]
pub(super) struct StoredRecords {
    node: NodeRecord,
    validators: SlashingProtection,
    /// The finality floor of an earlier release's record, if the directory has that record.
    old_floor: Option<Checkpoint>,
    /// If there is no key file: the keys that the record lists and that have not left.
    lost_keys: Vec<PublicKey>,
}

impl StoredRecords {
    /// `keys` is `None` if the key file is absent.
    pub fn read(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Option<Vec<KeyEntry>>,
        machine: &Machine,
    ) -> Result<Self, KeysError> {
        let genesis_root = config.genesis_block_root;
        let (has_key_file, keys) = (keys.is_some(), keys.unwrap_or_default());
        let (mut store, old_copy) =
            RecordStore::open(disk, "signing_record", genesis_root, machine)?;
        let node = NodeRecord::open(disk, genesis_root, machine)?;
        let old_floor = old_copy.map(|copy| migration::migrate_record(&mut store, &copy, &keys));
        let (table, bounds) = (&store.table.bytes, &store.record.vote_bounds);
        let lost_keys = (0..if has_key_file { 0 } else { count_entries(table) })
            .filter(|it| {
                bounds
                    .get_bounds(*it)
                    .is_some_and(|it| !matches!(it.state, KeyState::Removed | KeyState::Exported))
            })
            .map(|entry| get_public_key(table, entry))
            .collect();
        let old_floor = old_floor.transpose()?;
        let validators = SlashingProtection::new(store, config.signature_scheme, keys)?;
        Ok(Self { node, validators, old_floor, lost_keys })
    }

    /// Writes what `read` has found out, which migrates an earlier release's record.
    pub fn into_store(self, disk: &dyn Disk) -> Result<KeyStore, KeysError> {
        let Self { mut node, mut validators, old_floor, lost_keys } = self;
        let node_key = files::read_or_create_node_key(disk)?;
        // The floor is durable in the node's record before a write replaces the record that has it.
        if let Some(floor) = old_floor.filter(|floor| floor.root != Root::ZERO) {
            node.raise_finality_floor(floor)?;
        }
        // The record lists lost keys until the import that restores them writes it.
        if validators.store.has_record() && lost_keys.is_empty() {
            // A reboot removes the marker that has made the keys suspect, and a removed key can return.
            validators.commit_record()?;
        }
        if old_floor.is_some() {
            disk.remove_file(migration::LAST_CURRENT_FILE)?;
        }
        Ok(KeyStore { node, validators, node_key })
    }
}

/// A locked keys directory that has passed every check.
#[derive(Debug)]
pub struct CheckedKeys {
    disk: Arc<dyn Disk>,
    key_file: KeyFile,
    records: StoredRecords,
}

impl CheckedKeys {
    /// Checks the directory of `key_file`, which the caller has locked as `disk`. That file must exist if the directory
    /// shows that it should have validators, unless an import's `arriving_keys` restore all of them.
    pub fn open(
        disk: Arc<dyn Disk>,
        key_file: KeyFile,
        config: &NetworkConfig,
        arriving_keys: Option<&HashSet<PublicKey>>,
    ) -> Result<Self, KeysError> {
        let path = key_file.get_directory();
        files::check_for_unusable_keys(path, arriving_keys.is_some())?;
        json_file::check_permissions(&path.join(files::NODE_KEY_FILE))?;
        let keys = key_file.exists().then(|| key_file.read_keys()).transpose()?;
        let machine = Machine::open(path, config.genesis_block_root);
        let records = StoredRecords::read(&*disk, config, keys, &machine)?;
        let has_all_keys = match arriving_keys {
            _ if key_file.exists() => true,
            Some(keys) => records.lost_keys.iter().all(|key| keys.contains(key)),
            None => records.validators.store.table.bytes.is_empty(),
        };
        match has_all_keys {
            true => Ok(Self { disk, key_file, records }),
            false => Err(KeysError::MissingKeyFile(key_file.get_path().into())),
        }
    }

    pub fn get_key_file(&self) -> &KeyFile {
        &self.key_file
    }

    /// Returns the keys that the directory has lost with its key file.
    pub fn get_lost_keys(&self) -> &[PublicKey] {
        &self.records.lost_keys
    }

    pub fn get_validators(&self) -> &SlashingProtection {
        &self.records.validators
    }

    /// Returns what `KeyStore::get_finality_floor` will.
    pub fn get_finality_floor(&self) -> Option<Checkpoint> {
        let old_floor = self.records.old_floor.filter(|floor| floor.root != Root::ZERO);
        self.records.node.get_finality_floor().max(old_floor)
    }

    /// Returns whether the directory is that of an earlier release, which `into_store` locks out.
    pub fn needs_migration(&self) -> bool {
        self.records.old_floor.is_some()
    }

    pub fn into_store(self) -> Result<KeyStore, KeysError> {
        let mut store = self.records.into_store(&*self.disk)?;
        store.node.store.directory = Some(self.disk.clone());
        store.validators.store.directory = Some(self.disk);
        Ok(store)
    }
}
