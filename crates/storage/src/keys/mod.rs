//! The keys directory: validator keys, the node's network key, and the signing record with the
//! finality floor. A signature that a `claim_*` call grants may leave the process once the write
//! `get_covering_write_number` is durable.

mod boot_clock;
mod file_times;
mod files;
mod frame;
mod jobs;
pub mod json_file;
mod last_current;
mod migration;
mod record;
mod stamp;
#[cfg(test)]
mod tests;
mod trailer;
mod vote_bounds;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    AttestationData, Checkpoint, Epoch, NetworkConfig, PublicKey, Root, SecretKey, SignatureScheme,
    Slot, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use self::boot_clock::OsBootClock;
pub use self::boot_clock::{BootClock, BootTime, ManualBootClock};
use self::file_times::FileTimes;
use self::jobs::RecordQueues;
use self::last_current::LastCurrentFile;
pub use self::last_current::{CheckpointLimit, LastCurrent};
use self::migration::SigningRecordV1;
use self::record::{RecordFiles, SigningRecord};
use self::stamp::RecordState;
pub use self::vote_bounds::VoteBounds;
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
    /// Whether `record` has changes that no job writes yet.
    is_dirty: bool,
    /// Whether a granted signature waits for those changes.
    has_waiting_claim: bool,
    job_queues: RecordQueues,
    last_write_number: u64,
    durable_write_number: u64,
    durable_floor: Checkpoint,
    /// The validators in `record` whose keys have been removed.
    removed_indices: Vec<ValidatorIndex>,
    /// Whether another node can be signing with a key of `record`.
    has_foreign_signer: bool,
    record_files: RecordFiles,
    last_current: LastCurrentFile,
    /// The lowest slots that are still free for a block and for a PTC vote.
    next_block_slot: Slot,
    next_ptc_slot: Slot,
    /// Holds the directory lock.
    directory: Option<Arc<dyn Disk>>,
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
        Self::fill_directory(path, config, |disk| {
            Self::create(disk, config, keys, first_signing_slot)
        })
    }

    /// Creates a keys directory for validators that may have signed. Its record covers no key, and
    /// counts as a copy.
    pub fn create_directory_for_used_keys(
        path: &Path,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
    ) -> Result<(), KeysError> {
        Self::fill_directory(path, config, |disk| {
            let mut store = Self::open_unused(disk, config, keys)?;
            store.mark_records_incomplete();
            store.commit_record()?;
            Ok(store)
        })
    }

    fn fill_directory(
        path: &Path,
        config: &NetworkConfig,
        create_store: impl FnOnce(&dyn Disk) -> Result<Self, KeysError>,
    ) -> Result<(), KeysError> {
        let directory = OsDisk::open(path)?;
        if path.join(files::VALIDATOR_KEYS_FILE).exists() {
            return Err(KeysError::AlreadyExists);
        }
        files::write_validator_keys(path, config, create_store(&directory)?.keys)
    }

    fn open_unused(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
    ) -> Result<Self, KeysError> {
        Some(Self::open(disk, config, keys)?)
            .filter(|it| !it.has_record())
            .ok_or(KeysError::AlreadyExists)
    }

    /// Opens and locks a keys directory. An empty or absent one yields a node without validators.
    pub fn open_directory(path: &Path, config: &NetworkConfig) -> Result<Self, KeysError> {
        Self::open_locked_directory(Arc::new(OsDisk::open(path)?), path, config)
    }

    /// Like `open_directory`, for the `directory` that the caller has opened at `path`.
    pub fn open_locked_directory(
        directory: Arc<dyn Disk>,
        path: &Path,
        config: &NetworkConfig,
    ) -> Result<Self, KeysError> {
        let keys = files::read_validator_keys(path, config)?;
        json_file::check_permissions(&path.join(files::NODE_KEY_FILE))?;
        let store =
            Self::open_with_times(&*directory, config, keys, files::read_key_file_time(path))?
                .with_boot_clock(Arc::new(OsBootClock::new()));
        if store.keys.is_empty() && !store.removed_indices.is_empty() {
            tracing::warn!(
                recorded_count = store.removed_indices.len(),
                "{} has no validator, but the signing record lists some; they do not sign",
                path.join(files::VALIDATOR_KEYS_FILE).display()
            );
        }
        Ok(Self { directory: Some(directory), ..store })
    }

    /// Writes a fresh signing record for `keys`, which have signed nothing for
    /// `first_signing_slot` or later.
    pub fn create(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
        first_signing_slot: Slot,
    ) -> Result<Self, KeysError> {
        let mut store = Self::open_unused(disk, config, keys)?;
        let min_target_epoch = first_signing_slot.div_ceil(SLOTS_PER_EPOCH);
        store.update_vote_bounds(|_| VoteBounds {
            is_complete: true,
            min_target_epoch,
            min_source_epoch: 0,
        });
        store.record_files.state = RecordState::Original;
        store.record.first_unreserved_slot = first_signing_slot;
        (store.next_block_slot, store.next_ptc_slot) = (first_signing_slot, first_signing_slot);
        store.commit_record()?;
        Ok(store)
    }

    /// Opens the signing record and the node key on `disk` for `keys`.
    pub fn open(
        disk: &dyn Disk,
        config: &NetworkConfig,
        keys: Vec<ValidatorKey>,
    ) -> Result<Self, KeysError> {
        Self::open_with_times(disk, config, keys, None)
    }

    fn open_with_times(
        disk: &dyn Disk,
        config: &NetworkConfig,
        mut keys: Vec<ValidatorKey>,
        key_file_time_ns: Option<u64>,
    ) -> Result<Self, KeysError> {
        keys.sort_by_key(|key| key.index);
        if let Some(pair) = keys.windows(2).find(|pair| pair[0].index == pair[1].index) {
            return Err(KeysError::DuplicateValidator(pair[0].index));
        }
        let (mut record_files, record) = RecordFiles::open(disk, config.genesis_block_root, &keys)?;
        let mut record = record.unwrap_or_default();
        let node_key = files::read_or_create_node_key(disk)?;
        let last_current = LastCurrentFile::open(disk, record_files.has_record())?;
        let last_current_metadata = last_current.get_metadata()?;
        let times = FileTimes {
            key_file_time_ns,
            node_key: disk.open_file(files::NODE_KEY_FILE)?.get_metadata()?,
            has_keys: !keys.is_empty(),
            record: record_files.newest_metadata,
            last_current: last_current.value.map(|it| (last_current_metadata, it.slot)),
        };
        // A later release stamps the record of its validators before it writes `last_current`.
        let has_mixed_releases = record_files.is_of_release_0_4
            && last_current.has_slot_start()
            && record.vote_bounds.iter_entries().next().is_some();
        let is_unstamped_copy = !record_files.has_stamp
            && times.is_written_by_tool(config, record.first_unreserved_slot);
        if has_mixed_releases || is_unstamped_copy {
            record_files.state = RecordState::Copied;
        }
        record.bind_keys(&keys);
        let removed_indices: Vec<_> = (record.vote_bounds.iter_entries().map(|(index, _)| index))
            .filter(|index| keys.binary_search_by_key(index, |key| key.index).is_err())
            .collect();
        let has_foreign_signer = !removed_indices.is_empty();
        if has_foreign_signer {
            record_files.leave_state(RecordState::Recovered);
        }
        Ok(Self {
            has_foreign_signer,
            is_dirty: !removed_indices.is_empty(),
            has_waiting_claim: false,
            job_queues: Default::default(),
            last_write_number: 0,
            durable_write_number: 0,
            durable_floor: record.finality_floor,
            removed_indices,
            node_key,
            last_current,
            next_block_slot: record.first_unreserved_slot,
            next_ptc_slot: record.first_unreserved_slot,
            keys,
            record,
            record_files,
            directory: None,
        })
    }

    /// Replaces the clock of `measure_last_current_age`. That of `open` stands still.
    pub fn with_boot_clock(mut self, boot_clock: Arc<dyn BootClock>) -> Self {
        self.last_current.boot_clock = boot_clock;
        self
    }

    /// Returns whether the directory has a signing record, even one that covers no key.
    pub fn has_record(&self) -> bool {
        self.record_files.has_record()
    }

    /// Returns whether the signing record is missing or a copy, and so may lack what the node has
    /// signed and reported. It stays so, also across restarts, until `accept_copy`.
    pub fn is_copied(&self) -> bool {
        self.record_files.state == RecordState::Copied
    }

    /// Returns whether the record has been written since it became a copy or was lost.
    fn has_used_copy(&self) -> bool {
        self.record_files.has_used_copy
    }

    /// Returns whether the node can have reported or signed more than the directory says. A node with
    /// neither keys nor a record is new, as far as anything shows.
    pub fn may_have_lost_record(&self) -> bool {
        self.is_copied() && (self.has_record() || !self.keys.is_empty())
    }

    /// Returns whether `may_have_lost_record` holds, or a key can have signed on another node.
    pub fn may_lack_signatures(&self) -> bool {
        self.may_have_lost_record() || !(self.is_recovered() || self.has_complete_records())
    }

    /// Returns whether `mark_recovered` holds for the present keys, also across restarts.
    pub fn is_recovered(&self) -> bool {
        self.record_files.state == RecordState::Recovered
    }

    /// States that the bounds of each key, complete or not, cover the sources of all its votes. It has no
    /// effect on a copy, nor while another node can sign with a key of the record.
    pub fn mark_recovered(&mut self) {
        if self.record_files.state == RecordState::Original && !self.has_foreign_signer {
            (self.record_files.state, self.is_dirty) = (RecordState::Recovered, true);
        }
    }

    /// States that the node holds all that it has reported. The next write stores that.
    pub fn accept_copy(&mut self) {
        self.is_dirty |= self.record_files.leave_state(RecordState::Copied);
    }

    /// Stores the operator's statement that a copied or lost record hides nothing. It does not cover keys
    /// that were added to the directory.
    pub fn commit_accepted_copy(&mut self) -> Result<(), StorageError> {
        self.accept_copy();
        if self.record_files.is_recovered_if_accepted {
            self.mark_recovered();
        }
        self.commit_record()
    }

    /// Rewrites the signing record and the finality floor in the format of release 0.3.0.
    pub fn downgrade_record(self) -> Result<(), StorageError> {
        self.record_files.write_version_1(SigningRecordV1::from_record(&self.record, &self.keys))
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

    /// Returns the durable floor, which is at least the finality that the node has reported.
    pub fn get_finality_floor(&self) -> Option<Checkpoint> {
        Some(self.durable_floor).filter(|floor| floor.root != Root::ZERO)
    }

    /// Makes `checkpoint` the finality floor of the next write if its epoch is higher.
    pub fn begin_finality_floor(&mut self, checkpoint: Checkpoint) {
        let floor = self.record.finality_floor;
        if floor.root == Root::ZERO || floor.epoch < checkpoint.epoch {
            (self.record.finality_floor, self.is_dirty) = (checkpoint, true);
        }
    }

    /// Makes `checkpoint` the durable finality floor if its epoch is higher than the floor's.
    pub fn raise_finality_floor(&mut self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        if self.get_finality_floor().is_some_and(|floor| floor.epoch >= checkpoint.epoch) {
            return Ok(());
        }
        self.begin_finality_floor(checkpoint);
        self.commit_record()
    }

    /// Returns when the node was last current. After a power loss it can be an earlier value.
    pub fn get_last_current(&self) -> Option<LastCurrent> {
        self.last_current.value
    }

    /// Returns the time since the slot of `get_last_current` began, on a clock that nobody can set.
    /// Returns `None` if the machine has been rebooted since, or an earlier release wrote the value.
    pub fn measure_last_current_age(&self) -> Option<Duration> {
        self.last_current.measure_age()
    }

    /// Returns the highest checkpoints that the node may use in `slot`, or `None` if it may use any.
    pub fn get_checkpoint_limit(&self, slot: Slot) -> Option<CheckpointLimit> {
        self.last_current.get_limit(slot)
    }

    /// Keeps the limits of any record up to `last_slot` that a backup has and this directory lacks.
    pub fn assume_lost_limits(&mut self, last_slot: Slot) {
        self.last_current.assume_lost_values(last_slot);
    }

    /// Records that the node is current, without waiting for the disk. A slot's limit never rises.
    /// `slot_offset` is the time since the slot of `value` began.
    pub fn begin_current(&mut self, value: LastCurrent, slot_offset: Duration) {
        // The new `last_current` would hide that a record without a stamp is a copy.
        self.is_dirty |= self.is_copied() && !self.has_used_copy();
        self.last_current.set_value(value, slot_offset);
    }

    /// Like `begin_current`, and writes the file on this thread.
    pub fn record_current(
        &mut self,
        value: LastCurrent,
        slot_offset: Duration,
    ) -> Result<(), StorageError> {
        self.begin_current(value, slot_offset);
        if self.awaits_copy_stamp() {
            self.commit_record()?;
        }
        let file = &mut self.last_current;
        while let Some(job) = file.take_job().or_else(|| file.job_queue.get_job()) {
            job.run();
            file.job_queue.take_result()?;
        }
        Ok(())
    }

    /// Returns the highest slot that was signed or reserved. A proposer reserves one slot ahead.
    pub fn get_last_signed_slot(&self) -> Option<Slot> {
        self.record.first_unreserved_slot.checked_sub(1)
    }

    /// Returns the bounds of validator `index` if its key is in the directory.
    pub fn get_vote_bounds(&self, index: ValidatorIndex) -> Option<VoteBounds> {
        self.record
            .vote_bounds
            .get_bounds(index)
            .filter(|_| self.removed_indices.binary_search(&index).is_err())
    }

    pub fn has_removed_keys(&self) -> bool {
        !self.removed_indices.is_empty()
    }

    /// Returns the bounds that validator `index` had when its key was removed from the directory.
    pub fn get_removed_bounds(&self, index: ValidatorIndex) -> Option<VoteBounds> {
        self.removed_indices.binary_search(&index).ok()?;
        self.record.vote_bounds.get_bounds(index)
    }

    /// Returns whether the key of `index` is in the directory, and the record covers all its votes.
    pub fn has_complete_record(&self, index: ValidatorIndex) -> bool {
        self.record.vote_bounds.get_bounds(index).is_some_and(|bounds| bounds.is_complete)
    }

    pub fn has_complete_records(&self) -> bool {
        self.count_keys_by_bounds().keys().all(|bounds| bounds.is_complete)
    }

    pub fn count_keys_by_bounds(&self) -> BTreeMap<VoteBounds, usize> {
        let table = &self.record.vote_bounds;
        let mut key_counts: BTreeMap<_, _> = table.iter_groups().collect();
        for bounds in self.removed_indices.iter().filter_map(|index| table.get_bounds(*index)) {
            key_counts.entry(bounds).and_modify(|count| *count -= 1);
        }
        key_counts.retain(|_, count| *count > 0);
        key_counts
    }

    /// States that no incomplete key has signed a vote whose source is after `source_epoch`.
    pub fn complete_records(&mut self, source_epoch: Epoch) {
        if !self.has_complete_records() {
            self.record_files.trailer.key_changes.has_addition = false;
            self.update_vote_bounds(|bounds| match bounds.is_complete {
                true => bounds,
                false => VoteBounds { is_complete: true, ..bounds.raise_to(source_epoch, 0) },
            });
        }
    }

    /// Forbids votes with a source before `source_epoch`. It causes no write of its own.
    pub fn raise_source_bounds(&mut self, source_epoch: Epoch) {
        for key in &self.keys {
            self.record.vote_bounds.update_bounds(key.index, |it| it.raise_to(source_epoch, 0));
        }
    }

    /// States that the keys sign votes that this record will not cover.
    pub fn mark_records_incomplete(&mut self) {
        self.has_foreign_signer = true;
        self.record_files.leave_state(RecordState::Recovered);
        self.update_vote_bounds(|bounds| VoteBounds { is_complete: false, ..bounds });
    }

    fn update_vote_bounds(&mut self, update: impl Fn(VoteBounds) -> VoteBounds) {
        self.keys.iter().for_each(|key| self.record.vote_bounds.update_bounds(key.index, &update));
        self.is_dirty = true;
    }

    /// Returns the first epoch for which no rollback can have removed a vote from the record.
    pub fn get_first_vote_epoch(&self) -> Epoch {
        self.record.first_vote_epoch
    }

    pub fn set_first_vote_epoch(&mut self, epoch: Epoch) {
        self.is_dirty |= std::mem::replace(&mut self.record.first_vote_epoch, epoch) != epoch;
    }

    /// Gives up the blocks and PTC votes of `slot` and earlier for every later process, so that this
    /// process can sign them without a further write.
    pub fn reserve_slot(&mut self, slot: Slot) {
        if slot >= self.record.first_unreserved_slot {
            (self.record.first_unreserved_slot, self.is_dirty) = (slot.saturating_add(1), true);
        }
    }

    /// Returns whether the caller may sign one block for `slot`.
    pub fn claim_block(&mut self, slot: Slot) -> bool {
        self.reserve_slot(slot);
        self.has_waiting_claim = self.is_dirty;
        claim_slot(&mut self.next_block_slot, slot)
    }

    /// Returns whether the caller may sign one PTC vote per seat for `slot`.
    pub fn claim_ptc_vote(&mut self, slot: Slot) -> bool {
        self.reserve_slot(slot);
        self.has_waiting_claim = self.is_dirty;
        claim_slot(&mut self.next_ptc_slot, slot)
    }

    /// Returns those of `validators` that may sign `data` without a double or surround vote, in
    /// the given order, and reserves `data.slot`.
    pub fn claim_votes(
        &mut self,
        data: &AttestationData,
        validators: &[ValidatorIndex],
    ) -> Vec<ValidatorIndex> {
        let mut granted = validators.to_vec();
        granted.retain(|index| self.get_vote_bounds(*index).is_some_and(|it| it.allows_vote(data)));
        if !granted.is_empty() {
            self.add_seen_votes(data, &granted);
            self.reserve_slot(data.slot);
            (self.is_dirty, self.has_waiting_claim) = (true, true);
        }
        granted
    }

    /// Makes the bounds of `validators` cover their votes for `data`. It causes no write of its own.
    pub fn add_seen_votes(&mut self, data: &AttestationData, validators: &[ValidatorIndex]) {
        for index in validators {
            self.record.vote_bounds.update_bounds(*index, |bounds| bounds.include_vote(data));
        }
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
