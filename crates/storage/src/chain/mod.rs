//! The chain store: the finalized anchor, unfinalized blocks and payloads, and the finalized blocks
//! that the history service has not archived yet. `docs/storage.md` gives the format.
//!
//! One thread, the writer, adds, rotates and finalizes. Any thread prunes, reclaims space and reads,
//! and holds no lock during a system call, so the writer never waits for another thread's I/O.

mod anchor;
mod block_table;
mod dropped;
mod dropped_payloads;
mod index;
mod jobs;
mod keys;
mod log;
mod lookup;
mod preamble;
mod record_file;
mod recovery;
mod salvage;
#[cfg(test)]
mod salvage_tests;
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
    BlockRecord, Checkpoint, Decode, Encode, NetworkConfig, Root, SignedBeaconBlock,
    SignedExecutionPayloadEnvelope, Slot, SyncCommittees,
};
use parking_lot::{Mutex, RwLock};

pub use self::anchor::InitializeError;
use self::anchor::parse_state_root;
pub use self::block_table::CHAIN_BLOCK_COLUMNS;
use self::block_table::{BlockTable, Entry};
pub use self::dropped::DroppedRecord;
use self::dropped::DroppedRecords;
use self::index::Index;
use self::jobs::Jobs;
use self::log::{
    Location, Log, MAX_CACHED_BLOCK_COUNT, RecordSource, SEGMENT_PREFIX, get_segment_name,
};
pub use self::preamble::CHAIN_FORMAT_VERSION;
use self::record_file::{RecordDirectory, RecordKey, RecordKind};
use self::summary::SUMMARY_PREFIX;
pub use self::summary::{ChainSummary, SUMMARY_FORMAT_VERSION};
pub use self::table::{BlockKey, Column, Table};
use crate::{BlockSource, PayloadBatch, PayloadReader, StorageError};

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
    config: NetworkConfig,
    /// Only the writer locks it, and before `log` or `index`.
    jobs: Mutex<Jobs>,
    /// Only the writer locks it, after `jobs` and `log`, and before `index`.
    dropped: Mutex<Option<DroppedRecords>>,
    log: Mutex<Log>,
    blocks: BlockTable,
    index: RwLock<Index>,
    summary: Mutex<Option<ChainSummary>>,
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

fn parse_file_number(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok()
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
                && let Ok(Some(body)) = self.read_body(RecordKind::Block, root)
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
        let key =
            RecordKey { kind: RecordKind::Block, number: slot, root, linked_root: parent_root };
        let body = Bytes::from(body.as_ssz_bytes());
        let location = self.0.log.lock().append(key, body.clone())?;
        self.0.blocks.insert_block(root, slot, parent_root, location);
        self.0.dropped.lock().iter_mut().for_each(|it| it.register_stored_block(root));
        Ok((location, body))
    }

    /// Stores the verified payload of a stored block. On return, it and every block are durable.
    pub fn add_payload(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
    ) -> Result<(), StorageError> {
        let (slot, root) = (envelope.message.payload.slot, envelope.message.beacon_block_root);
        self.begin_payload(slot, root, envelope.encode().into())?;
        self.finish_jobs()
    }

    /// Makes every added block durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        let sync = self.0.log.lock().prepare_sync();
        sync().map(drop)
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
    /// damage, because a start reads a segment only up to a damaged record header.
    pub fn seal_log(&self) -> Result<(), StorageError> {
        match self.finish_jobs() {
            // A damaged anchor has cancelled the pending finality.
            Err(StorageError::Damaged(_)) => self.finish_jobs()?,
            result => result?,
        }
        self.commit_finality();
        self.retry_dropped_records(0);
        self.0.log.lock().seal_tail()
    }

    /// Removes the files that hold only pruned data.
    pub fn reclaim_space(&self) -> Result<(), StorageError> {
        self.0.index.write().is_reclaim_due = false;
        let names = self.0.directory.disk.list_files()?;
        let first_segment = self.0.index.read().get_first_used_segment();
        // An open file keeps its disk space. It is closed outside of the lock.
        let unused_files = self.0.log.lock().take_files_before(first_segment);
        drop(unused_files);
        let is_unused_summary = |number| {
            let index = self.0.index.read();
            number < index.next_summary_number
                && index.summary_files.as_ref().is_none_or(|files| files.number != number)
        };
        // This needs no lock against `add_state`, which accepts only held blocks.
        let is_unused_state = |root| self.find_held_key(root).is_none() && !self.has_state(root);
        let (mut segment_count, mut state_count) = (0, 0);
        for name in &names {
            let (segment, root) = (parse_file_number(name, SEGMENT_PREFIX), parse_state_root(name));
            if segment.is_some_and(|number| number < first_segment)
                || root.is_some_and(is_unused_state)
                || parse_file_number(name, SUMMARY_PREFIX).is_some_and(is_unused_summary)
            {
                self.0.directory.disk.remove_file(name)?;
            } else {
                segment_count += u32::from(segment.is_some());
                state_count += u32::from(root.is_some());
            }
        }
        metrics::gauge!("cassowary_chain_store_segments").set(segment_count);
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

    /// Drops the unfinalized block `root`, which is damaged, and its descendants. `scan_dropped_records`
    /// returns those once `root` is stored again.
    pub fn withdraw_block(&self, root: Root) {
        if let Some((_, entry)) = self.find_value::<Entry>(Column::Block, root) {
            self.register_dropped_records(entry.first_segment);
        }
        self.0.blocks.remove_branch(root);
    }

    /// Returns the slot and the parent root of a stored block.
    pub fn get_slot_and_parent(&self, root: Root) -> Option<(Slot, Root)> {
        let ((slot, _), entry) = self.find_value::<Entry>(Column::Block, root)?;
        Some((slot, entry.parent_root))
    }

    pub fn has_block(&self, root: Root) -> bool {
        self.0.blocks.find_key(Column::Block, root).is_some()
    }

    pub fn has_payload(&self, root: Root) -> bool {
        self.0.blocks.find_key(Column::Payload, root).is_some()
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

    /// Returns the block or payload record of `root`, and its location.
    fn open_record(
        &self,
        kind: RecordKind,
        root: Root,
    ) -> Result<Option<(RecordSource, Location)>, StorageError> {
        let _segment_pin = self.0.index.read().segment_pin.clone();
        let location = match kind {
            RecordKind::Block => self.find_block_location(root),
            _ => self.find_value(Column::Payload, root).map(|(_, location)| location),
        };
        let Some(location) = location else { return Ok(None) };
        let source = self.0.log.lock().find_source(location);
        let open_file = || self.0.directory.open_required_file(&get_segment_name(location.segment));
        let source = source.map_or_else(|| open_file().map(RecordSource::File), Ok);
        Ok(Some((source.inspect_err(|_| self.register_damage(location))?, location)))
    }

    fn register_damage(&self, location: Location) {
        let first_location = &mut self.0.index.write().first_damaged_location;
        *first_location = Some(first_location.map_or(location, |other| other.min(location)));
    }

    fn read_body(&self, kind: RecordKind, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        let read_source = |(source, location): (_, Location)| match source {
            RecordSource::Memory(body) => Ok(body.into()),
            RecordSource::File(file) => file
                .read(location.offset, kind, root)
                .inspect_err(|_| self.register_damage(location)),
        };
        self.open_record(kind, root)?.map(read_source).transpose()
    }

    /// Returns whether `column` had the block `root`.
    fn withdraw_entry(&self, column: Column, root: Root) -> bool {
        let key = self.0.blocks.find_key(column, root);
        key.inspect(|key| self.get_table().remove(column, *key)).is_some()
    }

    pub fn read_record(&self, root: Root) -> Result<Option<BlockRecord>, StorageError> {
        let result = self.read_body(RecordKind::Block, root);
        if let Err(StorageError::Damaged(_)) = result {
            self.0.index.write().damaged_blocks.insert(root);
        }
        let Some(body) = result? else { return Ok(None) };
        let StoredBlock { block, field_roots, finalized, sync_committees } =
            decode_stored(&body, root)?;
        let field_roots = field_roots.try_into().map_err(|_| {
            StorageError::Damaged(format!("record {root} has the wrong number of field roots"))
        })?;
        Ok(Some(BlockRecord { block, root, field_roots, finalized, sync_committees }))
    }

    /// Returns the SSZ encoding of the `SignedExecutionPayloadEnvelope` of the block `root`. A
    /// finalized block that stayed empty may have one too. A damaged payload is withdrawn, so that
    /// the node fetches it again.
    pub fn read_payload_bytes(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_body(RecordKind::Payload, root)
            .inspect_err(|error| self.withdraw_damaged_payload(root, error))
    }

    /// Like `read_payload_bytes`, for a caller that needs one piece at a time.
    pub fn open_payload(&self, root: Root) -> Result<Option<PayloadReader>, StorageError> {
        let open_source = |(source, location): (_, Location)| match source {
            RecordSource::Memory(body) => Ok(PayloadReader::from_memory(body)),
            RecordSource::File(file) => file
                .open_payload(location.offset, root)
                .inspect_err(|_| self.register_damage(location)),
        };
        self.open_record(RecordKind::Payload, root)
            .and_then(|record| record.map(open_source).transpose())
            .inspect_err(|error| self.withdraw_damaged_payload(root, error))
    }

    fn withdraw_damaged_payload(&self, root: Root, error: &StorageError) {
        if matches!(error, StorageError::Damaged(_)) && self.withdraw_entry(Column::Payload, root) {
            self.0.index.write().withdrawn_payloads.insert(root);
        }
    }

    /// Returns the number of bytes that `read_payload_bytes` would read.
    pub fn read_payload_length(&self, root: Root) -> Result<Option<usize>, StorageError> {
        let read_length = |(source, location): (_, Location)| match source {
            RecordSource::Memory(body) => Ok(body.len()),
            RecordSource::File(file) => file.read_body_length(location.offset),
        };
        self.open_record(RecordKind::Payload, root)?.map(read_length).transpose()
    }

    /// Returns the blocks whose payload a read has withdrawn since the last call.
    pub fn take_withdrawn_payloads(&self) -> BTreeSet<Root> {
        std::mem::take(&mut self.0.index.write().withdrawn_payloads)
    }

    /// Returns the blocks that a read has found damaged since the last call.
    pub fn take_damaged_blocks(&self) -> BTreeSet<Root> {
        std::mem::take(&mut self.0.index.write().damaged_blocks)
    }

    pub fn read_payload(
        &self,
        root: Root,
    ) -> Result<Option<SignedExecutionPayloadEnvelope>, StorageError> {
        self.read_payload_bytes(root)?.map(|bytes| decode_stored(&bytes, root)).transpose()
    }

    /// Like `read_record`, for a block that the caller knows to be stored.
    pub fn read_required_record(&self, root: Root) -> Result<BlockRecord, StorageError> {
        self.read_record(root)?
            .ok_or_else(|| StorageError::Damaged(format!("block {root} is missing")))
    }
}

impl BlockSource for ChainStore {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(self.get_first_finalized_slot())
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        self.get_finalized_root_at(slot).map_or(Ok(None), |(_, root)| self.read_record(root))
    }

    fn put_payloads(
        &self,
        slots: Range<Slot>,
        batch: &mut PayloadBatch,
    ) -> Result<(), StorageError> {
        for (slot, root) in BTreeSet::from_iter(self.iter_payload_keys(slots.clone())) {
            if let Some(envelope) = ignore_damage(self.read_payload_bytes(root))?.flatten() {
                batch.put(slot, root, &envelope)?;
            }
        }
        // Only a jump passes the finalized block, and drops the records that wait for their scan.
        if self.get_finalized_root_at(Slot::MAX).is_some_and(|(slot, _)| slot + 1 < slots.end)
            && let Some(registry) = ignore_damage(self.load_registry())?
        {
            let mut dropped =
                self.find_dropped_payloads(&registry, |slot, _| slots.contains(&slot))?;
            for (slot, root) in dropped.list_newest_chain().into_iter().chain(dropped.list_keys()) {
                if let Some(envelope) = dropped.read_payload(slot, root)? {
                    batch.put(slot, root, &envelope)?;
                }
            }
        }
        Ok(())
    }
}
