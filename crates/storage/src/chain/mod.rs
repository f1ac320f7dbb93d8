//! The chain store: the finalized anchor, the unfinalized blocks, and the finalized blocks that the history
//! service has not archived yet. Their payloads are in the `PayloadStore`. `docs/storage.md` gives the format.
//!
//! One thread, the writer, adds, rotates and finalizes. Any thread prunes, reclaims space and reads,
//! and holds no lock during a system call, so the writer never waits for another thread's I/O.

mod anchor;
mod block_table;
mod detached;
mod index;
mod jobs;
mod keys;
mod log;
mod lookup;
mod migration;
mod payloads;
mod preamble;
mod rebuild;
mod record_file;
mod recovery;
mod summary;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_state::BeaconState;
use cassowary_types::{
    BlockRecord, Checkpoint, Decode, Encode, NetworkConfig, Root, SignedBeaconBlock, Slot,
    SyncCommittees,
};
use parking_lot::{Mutex, RwLock};

pub use self::anchor::InitializeError;
use self::anchor::parse_state_root;
pub use self::block_table::CHAIN_BLOCK_COLUMNS;
use self::block_table::{BlockTable, Entry};
use self::detached::Detached;
pub use self::detached::DetachedRecord;
use self::index::Index;
use self::jobs::Jobs;
use self::log::{
    Location, Log, LogDirectory, LogKey, LogKind, MAX_CACHED_BLOCK_COUNT, parse_segment_number,
};
pub use self::migration::RecordVerifier;
use self::record_file::RecordDirectory;
pub use self::summary::{ChainSummary, SUMMARY_FORMAT_VERSION};
use self::summary::{SUMMARY_PREFIX, list_copies};
pub use self::table::{BlockKey, Column, Table};
use crate::{BlockSource, PayloadStore, StorageError};

/// Of the log. Version 1 is migrated.
pub const CHAIN_FORMAT_VERSION: u32 = 2;
const STORE_NAME: &str = "the chain store";

/// The body of a block's record.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct StoredBlock {
    block: Arc<SignedBeaconBlock>,
    field_roots: Vec<Root>,
    finalized: Checkpoint,
    sync_committees: Option<Arc<SyncCommittees>>,
}

/// A handle that is cheap to clone. A read returns `Ok(None)` for data that is not stored, and
/// `StorageError::Damaged` for data that fails its checksum.
#[derive(Clone, Debug)]
pub struct ChainStore(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    directory: RecordDirectory,
    log_directory: LogDirectory,
    payloads: PayloadStore,
    config: NetworkConfig,
    /// Only the writer locks it, and before `log` or `index`.
    jobs: Mutex<Jobs>,
    /// Only the writer locks it, after `jobs` and `log`, and before `index`.
    detached: Mutex<Option<Detached>>,
    log: Mutex<Log>,
    blocks: BlockTable,
    index: RwLock<Index>,
    summary: Mutex<Option<ChainSummary>>,
    /// See `ChainStore::keep_anchor`.
    kept_anchor: Mutex<Option<cassowary_state::Anchor>>,
    keys: Arc<keys::KeyFile>,
}

fn describe_damage(subject: &str, cause: impl std::fmt::Display) -> StorageError {
    StorageError::Damaged(format!("{subject}: {cause}"))
}

fn ignore_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn decode_stored<T: Decode>(bytes: &[u8], root: Root) -> Result<T, StorageError> {
    T::from_ssz_bytes(bytes)
        .map_err(|error| StorageError::Damaged(format!("record {root} is invalid: {error:?}")))
}

fn decode_block_record(body: &[u8], root: Root) -> Result<BlockRecord, StorageError> {
    let StoredBlock { block, field_roots, finalized, sync_committees } = decode_stored(body, root)?;
    let field_roots = field_roots.try_into().map_err(|_| {
        StorageError::Damaged(format!("record {root} has the wrong number of field roots"))
    })?;
    Ok(BlockRecord { block, root, field_roots, finalized, sync_committees })
}

/// Accepts only the names that the store gives its own files.
fn parse_file_number(name: &str, prefix: &str) -> Option<u64> {
    let digits = name.strip_prefix(prefix)?;
    digits.parse().ok().filter(|number| format!("{number:012}") == digits)
}

/// Returns the numbers of the `names` with `prefix`, in ascending order.
fn list_file_numbers(names: &[String], prefix: &str) -> Vec<u64> {
    let numbers = names.iter().filter_map(|name| parse_file_number(name, prefix));
    BTreeSet::from_iter(numbers).into_iter().collect()
}

impl ChainStore {
    /// Stores a valid block whose parent is stored. It is durable after the next `sync`.
    pub fn add_block(
        &self,
        block: &Arc<SignedBeaconBlock>,
        post_state: &BeaconState,
    ) -> Result<(), StorageError> {
        self.append_block(block, post_state)?;
        let write = self.0.log.lock().prepare_write();
        write()
    }

    /// Like `add_block`, but a job writes the block, and it is read from memory while it is recent.
    pub fn begin_block(
        &self,
        block: &Arc<SignedBeaconBlock>,
        post_state: &BeaconState,
    ) -> Result<(), StorageError> {
        let (location, body) = self.append_block(block, post_state)?;
        self.0.log.lock().cache_block(location, body);
        Ok(())
    }

    /// Loads the newest blocks into memory, as if `begin_block` had added them. A later read reports
    /// the error of one that is unreadable.
    pub fn cache_newest_blocks(&self) {
        let keys = self.get_table().iter_keys(Column::Block, 0..Slot::MAX).rev();
        for (_, root) in Vec::from_iter(keys.take(MAX_CACHED_BLOCK_COUNT)).into_iter().rev() {
            if let Some(location) = self.find_block_location(root)
                && let Ok(Some(body)) = self.read_block_body(root)
            {
                self.0.log.lock().cache_block(location, body.into());
            }
        }
    }

    fn append_block(
        &self,
        block: &Arc<SignedBeaconBlock>,
        post_state: &BeaconState,
    ) -> Result<(Location, Bytes), StorageError> {
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let root = post_state.get_latest_block_root();
        let BlockRecord { block, field_roots, finalized, sync_committees, .. } =
            post_state.create_block_record(block.clone(), root, post_state.get_field_roots());
        let body =
            StoredBlock { block, field_roots: field_roots.into(), finalized, sync_committees };
        let key = LogKey { kind: LogKind::Block, number: slot, root, linked_root: parent_root };
        let body = Bytes::from(body.as_ssz_bytes());
        let location = self.0.log.lock().append(key, body.clone())?;
        self.0.blocks.insert_block(root, slot, parent_root, location);
        self.release_detached_records(root);
        Ok((location, body))
    }

    /// Makes every added block durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        let sync = self.0.log.lock().prepare_sync(true);
        sync()
    }

    /// Returns the table, in which the chain has columns of its own.
    pub fn get_table(&self) -> &Table {
        &self.0.blocks.table
    }

    /// Returns the key of the stored block `root`, and its value in `column`.
    pub fn find_value<T: Decode>(&self, column: Column, root: Root) -> Option<(BlockKey, T)> {
        self.0.blocks.find_value(column, root)
    }

    /// Returns the summary that `open` used, once, and only if its finalized checkpoint still applies.
    pub fn take_summary(&self) -> Option<ChainSummary> {
        self.0.summary.lock().take()
    }

    /// Completes all pending writes, and sends later records to a new log segment. Call it after
    /// damage, because a write next to an unreadable range can fail.
    pub fn seal_log(&self) -> Result<(), StorageError> {
        match self.finish_jobs() {
            // A damaged anchor has cancelled the pending finality.
            Err(StorageError::Damaged(_)) => self.finish_jobs()?,
            result => result?,
        }
        self.commit_finality();
        self.retry_detached_records(0);
        self.0.log.lock().seal_tail()
    }

    /// Removes the files that hold only pruned data.
    pub fn reclaim_space(&self) -> Result<(), StorageError> {
        self.0.index.write().is_reclaim_due = false;
        if self.check_table().is_err() {
            return Ok(());
        }
        let names = self.0.directory.disk.list_files()?;
        let first_segment = self.0.index.read().get_first_used_segment();
        // An open file keeps its disk space. It is closed outside of the lock.
        let unused_files = self.0.log.lock().take_segments_before(first_segment);
        drop(unused_files);
        let is_unused_summary = |number| {
            let index = self.0.index.read();
            number < index.next_summary_number
                && index
                    .summary_files
                    .as_ref()
                    .is_none_or(|files| !list_copies(files.number).contains(&number))
        };
        // This needs no lock against `add_state`, which accepts only imported blocks.
        let is_unused_state = |root| {
            let is_unused = || self.find_imported_key(root).is_none() && !self.has_state(root);
            self.check_lookup(is_unused).unwrap_or(false)
        };
        let (mut segment_file_count, mut state_count) = (0u32, 0);
        for name in &names {
            let (segment, root) = (parse_segment_number(name), parse_state_root(name));
            if segment.is_some_and(|number| number < first_segment)
                || root.is_some_and(is_unused_state)
                || parse_file_number(name, SUMMARY_PREFIX).is_some_and(is_unused_summary)
            {
                self.0.directory.disk.remove_file(name)?;
            } else {
                segment_file_count += u32::from(segment.is_some());
                state_count += u32::from(root.is_some());
            }
        }
        metrics::gauge!("cassowary_chain_store_segments").set(segment_file_count.div_ceil(2));
        metrics::gauge!("cassowary_chain_store_states").set(state_count);
        self.get_table().remove_unused_runs(&names)
    }

    /// Returns the durable finalized checkpoint, or `None` before `initialize`.
    pub fn get_finalized(&self) -> Option<Checkpoint> {
        self.0.index.read().finality.as_ref().map(|finality| finality.checkpoint)
    }

    /// Returns the slot of the oldest stored finalized block. Every later finalized block is stored.
    pub fn get_first_finalized_slot(&self) -> Option<Slot> {
        self.iter_finalized(0..Slot::MAX).next().map(|(slot, _)| slot)
    }

    /// Returns the slots and roots of the first `max_count` stored finalized blocks in `slots`.
    pub fn get_finalized_roots(&self, slots: Range<Slot>, max_count: usize) -> Vec<(Slot, Root)> {
        self.iter_finalized(slots).take(max_count).collect()
    }

    /// Returns the last finalized block at or before `slot` with its slot, if it is stored.
    pub fn get_finalized_root_at(&self, slot: Slot) -> Option<(Slot, Root)> {
        self.iter_finalized(0..slot.saturating_add(1)).next_back()
    }

    /// Returns the blocks that descend from the finalized one, parents before their children.
    pub fn get_unfinalized_roots(&self) -> Vec<Root> {
        self.iter_unfinalized(0..Slot::MAX).map(|(_, root)| root).collect()
    }

    /// Returns the slot and the parent root of a stored block.
    pub fn get_slot_and_parent(&self, root: Root) -> Option<(Slot, Root)> {
        let ((slot, _), entry) = self.find_value::<Entry>(Column::Block, root)?;
        Some((slot, entry.parent_root))
    }

    pub fn has_block(&self, root: Root) -> bool {
        self.0.blocks.find_key(Column::Block, root).is_some()
    }

    /// Returns the SSZ encoding of the `SignedBeaconBlock`.
    pub fn read_block_bytes(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.read_block(root)?.map(|block| block.as_ssz_bytes()))
    }

    pub fn read_block(&self, root: Root) -> Result<Option<Arc<SignedBeaconBlock>>, StorageError> {
        Ok(self.read_record(root)?.map(|record| record.block))
    }

    fn find_block_location(&self, root: Root) -> Option<Location> {
        Some(self.find_value::<Entry>(Column::Block, root)?.1.location)
    }

    fn register_damage(&self, location: Location) {
        let first_location = &mut self.0.index.write().first_damaged_location;
        *first_location = Some(first_location.map_or(location, |other| other.min(location)));
    }

    fn read_log_record(&self, location: Location, root: Root) -> Result<Vec<u8>, StorageError> {
        let log = self.0.log.lock();
        if let Some(body) = log.find_body(location) {
            return Ok(body.into());
        }
        let read = log.prepare_read(location, root);
        drop(log);
        read()
    }

    fn read_block_body(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        let _segment_pin = self.0.index.read().segment_pin.clone();
        let Some(location) = self.find_block_location(root) else { return Ok(None) };
        let result = self.read_log_record(location, root);
        if let Err(StorageError::Damaged(_)) = result {
            self.register_damage(location);
        }
        result.map(Some)
    }

    /// Returns whether `column` had the block `root`.
    fn invalidate_entry(&self, column: Column, root: Root) -> bool {
        let key = self.0.blocks.find_key(column, root);
        key.inspect(|key| self.get_table().remove(column, *key)).is_some()
    }

    pub fn read_record(&self, root: Root) -> Result<Option<BlockRecord>, StorageError> {
        let result = self.read_block_body(root);
        if let Err(StorageError::Damaged(_)) = result {
            self.0.index.write().damaged_blocks.insert(root);
        }
        result?.map(|body| decode_block_record(&body, root)).transpose()
    }

    /// Returns the blocks that a read has found damaged since the last call.
    pub fn take_damaged_blocks(&self) -> BTreeSet<Root> {
        std::mem::take(&mut self.0.index.write().damaged_blocks)
    }

    /// Like `read_record`, for a block that the caller knows to be stored.
    pub fn read_required_record(&self, root: Root) -> Result<BlockRecord, StorageError> {
        self.read_record(root)?
            .ok_or_else(|| StorageError::Damaged(format!("block {root} is missing")))
    }
}

/// A lookup in a damaged table could skip blocks, so the source is then empty or damaged.
impl BlockSource for ChainStore {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(self.check_lookup(|| self.get_first_finalized_slot()).ok().flatten())
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        let key = self.check_lookup(|| self.get_finalized_root_at(slot))?;
        key.map_or(Ok(None), |(_, root)| self.read_record(root))
    }
}
