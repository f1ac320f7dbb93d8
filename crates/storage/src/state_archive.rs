//! The state of any finalized slot, from a stored earlier one and the blocks since.
//!
//! The file `state-INDEX` is one frame, with the compressed state of slot `INDEX * ARCHIVED_STATE_INTERVAL_SLOTS`
//! as a difference from that of `get_base_index`. All of it can be recomputed, so a file is not synced, and a
//! damaged one is removed. See `journal/state-archive.md`.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;

use cassowary_state::{BeaconState, Registry, process_slots, replay_blocks};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Root, Slot, TreeHash};
use parking_lot::Mutex;

use crate::frame::{encode_frame, read_frame};
use crate::{Disk, HistoryError, HistoryReader, StorageError};

/// Bounds the blocks that a read replays.
pub const ARCHIVED_STATE_INTERVAL_SLOTS: u64 = 8 * SLOTS_PER_EPOCH;
/// Each level of differences is this many times sparser than the one below.
const LEVEL_FACTOR: u64 = 16;
const FORMAT_VERSION: u32 = 1;
const COMPRESSION_LEVEL: i32 = 3;
const FILE_PREFIX: &str = "state-";

/// The format version, the genesis block root and the index.
type FileKey = (u32, Root, u64);

pub struct StateArchive {
    disk: Arc<dyn Disk>,
    config: NetworkConfig,
    history: HistoryReader,
    indices: Mutex<BTreeSet<u64>>,
}

fn get_file_name(index: u64) -> String {
    format!("{FILE_PREFIX}{index}")
}

/// Returns `None` for a state that is stored whole. A read decodes at most three files.
fn get_base_index(index: u64) -> Option<u64> {
    let mut spans = [LEVEL_FACTOR, LEVEL_FACTOR * LEVEL_FACTOR].into_iter();
    spans.find(|span| !index.is_multiple_of(*span)).map(|span| index - index % span)
}

/// Returns the files that the state `index` is decoded from, its own first.
fn list_required_indices(index: u64) -> Vec<u64> {
    successors(Some(index), |index| get_base_index(*index)).collect()
}

fn create_replay_error(slot: Slot, error: impl std::fmt::Display) -> HistoryError {
    StorageError::from(std::io::Error::other(format!("cannot replay slot {slot}: {error}"))).into()
}

impl StateArchive {
    pub fn open(
        disk: Arc<dyn Disk>,
        config: NetworkConfig,
        history: HistoryReader,
    ) -> Result<Self, StorageError> {
        let names = disk.list_files()?;
        let indices = names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
        Ok(Self { indices: Mutex::new(indices.collect()), disk, config, history })
    }

    /// Returns the first slot that `read_state` cannot rebuild yet.
    pub fn get_first_missing_slot(&self) -> Slot {
        let indices = self.indices.lock();
        let count = indices.iter().zip(0..).take_while(|(index, expected)| **index == *expected);
        count.count() as u64 * ARCHIVED_STATE_INTERVAL_SLOTS
    }

    /// Stores the state of `get_first_missing_slot`, and returns it. `finalized` supplies the keys, and
    /// `recent` is any earlier result of this archive. `load_genesis` is called only for slot 0.
    pub fn store_next_state(
        &self,
        finalized: &BeaconState,
        recent: Option<&BeaconState>,
        load_genesis: impl FnOnce() -> Result<BeaconState, StorageError>,
    ) -> Result<BeaconState, HistoryError> {
        let slot = self.get_first_missing_slot();
        let index = slot / ARCHIVED_STATE_INTERVAL_SLOTS;
        let state = match index.checked_sub(1) {
            // The caller repeats this while backfill runs, so it must fail before it loads a state.
            Some(_)
                if !self.history.has_blocks(slot + 1 - ARCHIVED_STATE_INTERVAL_SLOTS..slot + 1) =>
            {
                return Err(HistoryError::NotYetVerified);
            }
            Some(start_index) => self.rebuild_state(slot, start_index, finalized, recent)?,
            None => load_genesis()?,
        };
        let base = get_base_index(index).map(|it| self.load_state(it, finalized.get_registry()));
        self.write_file(index, &state.encode_difference(base.transpose()?.as_ref()))?;
        Ok(state)
    }

    /// Returns the state of `slot` after its block, if it has one. The other parameters are those of
    /// `store_next_state`.
    pub fn read_state(
        &self,
        slot: Slot,
        finalized: &BeaconState,
        recent: Option<&BeaconState>,
    ) -> Result<BeaconState, HistoryError> {
        self.rebuild_state(slot, slot / ARCHIVED_STATE_INTERVAL_SLOTS, finalized, recent)
    }

    fn rebuild_state(
        &self,
        slot: Slot,
        start_index: u64,
        finalized: &BeaconState,
        recent: Option<&BeaconState>,
    ) -> Result<BeaconState, HistoryError> {
        if slot > finalized.get_slot() {
            return Err(HistoryError::NotYetVerified);
        }
        let slots = start_index * ARCHIVED_STATE_INTERVAL_SLOTS..=slot;
        let mut state = match recent.filter(|state| slots.contains(&state.get_slot())) {
            Some(state) => state.clone(),
            None => self.load_verified_state(start_index, finalized.get_registry())?,
        };
        // Only a later block proves that the slots before it are skipped.
        while state.get_slot() < slot {
            let blocks = self.history.get_blocks(state.get_slot() + 1)?;
            let last_slot = blocks.last().ok_or(HistoryError::NotYetVerified)?.message.slot;
            let earlier_blocks = blocks.iter().take_while(|block| block.message.slot <= slot);
            replay_blocks(&mut state, earlier_blocks, &self.config)
                .map_err(|error| create_replay_error(state.get_slot() + 1, error))?;
            process_slots(&mut state, last_slot.min(slot), &self.config)
                .map_err(|error| create_replay_error(slot, error))?;
        }
        Ok(state)
    }

    /// Removes the state's files if it is of another chain than history's.
    fn load_verified_state(
        &self,
        index: u64,
        registry: &Arc<Registry>,
    ) -> Result<BeaconState, HistoryError> {
        let header = self.history.get_record(index * ARCHIVED_STATE_INTERVAL_SLOTS, None)?.header;
        let state = self.load_state(index, registry)?;
        match state.get_latest_block_root() == header.tree_hash_root() {
            true => Ok(state),
            false => Err(self.remove_files(&list_required_indices(index))),
        }
    }

    fn load_state(
        &self,
        index: u64,
        registry: &Arc<Registry>,
    ) -> Result<BeaconState, HistoryError> {
        let base = get_base_index(index).map(|it| self.load_state(it, registry)).transpose()?;
        if !self.indices.lock().contains(&index) {
            return Err(HistoryError::NotYetVerified);
        }
        (self.read_file(index)?)
            .and_then(|bytes| BeaconState::decode_difference(&bytes, base.as_ref(), registry).ok())
            .ok_or_else(|| self.remove_files(&[index]))
    }

    fn get_file_key(&self, index: u64) -> FileKey {
        (FORMAT_VERSION, self.config.genesis_block_root, index)
    }

    /// Returns `None` if the file is absent or damaged, or has another key.
    fn read_file(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let file = self.disk.open_existing_file(&get_file_name(index))?;
        let frame = file.map(|file| read_frame::<FileKey>(&*file, 0)).transpose()?.flatten();
        let frame = frame.filter(|(key, _)| *key == self.get_file_key(index));
        Ok(frame.and_then(|(_, body)| zstd::decode_all(body.as_slice()).ok()))
    }

    fn write_file(&self, index: u64, bytes: &[u8]) -> Result<(), StorageError> {
        let body = zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?;
        let file = self.disk.open_file(&get_file_name(index))?;
        file.write_at(0, &encode_frame(self.get_file_key(index), &body))?;
        self.indices.lock().insert(index);
        Ok(())
    }

    /// Returns the error of the read that found `indices` damaged.
    fn remove_files(&self, indices: &[u64]) -> HistoryError {
        tracing::warn!(?indices, "recomputing archived states that fail their checks");
        // The lock keeps a new file of the same index from being removed.
        let mut stored_indices = self.indices.lock();
        for index in indices.iter().filter(|index| stored_indices.remove(index)) {
            if let Err(error) = self.disk.remove_file(&get_file_name(*index)) {
                return StorageError::from(error).into();
            }
        }
        HistoryError::NotYetVerified
    }
}
