//! The chain store: the finalized anchor, unfinalized blocks and payloads, and the finalized blocks
//! that the history service has not archived yet. `docs/storage.md` gives the format.
//!
//! One thread, the writer, adds, rotates and finalizes. Any thread prunes, reclaims space and reads,
//! and holds no lock during a system call, so the writer never waits for another thread's I/O.

mod anchor;
mod block_table;
mod index;
mod jobs;
mod keys;
mod log;
mod lookup;
mod preamble;
mod record_file;
mod recovery;
mod summary;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{BeaconState, Registry};
use cassowary_types::{
    BlockRecord, Checkpoint, Decode, Encode, NetworkConfig, Root, SignedBeaconBlock,
    SignedExecutionPayloadEnvelope, Slot, SyncCommittees,
};
use parking_lot::{Mutex, RwLock};

pub use self::anchor::InitializeError;
use self::index::Index;
use self::jobs::Jobs;
use self::log::Log;
pub use self::preamble::CHAIN_FORMAT_VERSION;
use self::record_file::{RecordDirectory, RecordKey, RecordKind};
pub use self::summary::{SUMMARY_FORMAT_VERSION, SummaryReader, SummaryWriter};
use crate::{BlockSource, ScratchFile, StorageError};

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
    log: Mutex<Log>,
    index: RwLock<Index>,
    summary: Mutex<Option<SummaryReader>>,
    registry: Mutex<Option<Arc<Registry>>>,
}

fn describe_damage(subject: &str, cause: impl std::fmt::Display) -> StorageError {
    StorageError::Damaged(format!("{subject}: {cause}"))
}

fn decode_stored<T: Decode>(bytes: &[u8], root: Root) -> Result<T, StorageError> {
    T::from_ssz_bytes(bytes)
        .map_err(|error| StorageError::Damaged(format!("record {root} is invalid: {error:?}")))
}

impl ChainStore {
    /// Stores a valid block whose parent is stored. It is durable after the next `sync`.
    pub fn add_block(
        &self,
        block: &Arc<SignedBeaconBlock>,
        post_state: &BeaconState,
    ) -> Result<(), StorageError> {
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let root = post_state.get_latest_block_root();
        let BlockRecord { block, field_roots, finalized, sync_committees, .. } =
            post_state.create_block_record(block.clone(), root, post_state.get_field_roots());
        let body =
            StoredBlock { block, field_roots: field_roots.into(), finalized, sync_committees };
        let key =
            RecordKey { kind: RecordKind::Block, number: slot, root, linked_root: parent_root };
        let location = self.0.log.lock().append(key, &body.as_ssz_bytes())?;
        self.0.index.write().insert_block(root, slot, parent_root, location);
        Ok(())
    }

    /// Stores the verified payload of a stored block. On return, it and every block are durable.
    pub fn add_payload(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
    ) -> Result<(), StorageError> {
        let (slot, root) = (envelope.message.payload.slot, envelope.message.beacon_block_root);
        self.begin_payload(slot, root, &envelope.encode())?;
        self.finish_jobs()
    }

    /// Makes every added block durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        self.0.log.lock().sync()
    }

    /// Returns a new scratch file on the store's disk.
    pub fn create_scratch_file(&self) -> Result<ScratchFile, StorageError> {
        ScratchFile::create(&*self.0.directory.disk)
    }

    /// Completes all pending writes, and sends later records to a new log segment. Call it after
    /// damage, because a start reads a segment only up to a damaged record header.
    pub fn seal_log(&self) -> Result<(), StorageError> {
        self.finish_jobs()?;
        self.commit_finality();
        self.0.log.lock().seal_tail()
    }

    /// Removes the files that hold only pruned data.
    pub fn reclaim_space(&self) -> Result<(), StorageError> {
        let unused_segments = self.0.log.lock().take_unused_segments();
        for segment in unused_segments {
            self.0.directory.disk.remove_file(&segment.name)?;
        }
        self.remove_unused_states()
    }

    /// Lets the store drop the finalized blocks and payloads before `before_slot`. It keeps the last
    /// block before that slot, and those that it needs to rebuild the finalized state. A restart
    /// may bring dropped blocks back.
    pub fn prune_archived(&self, before_slot: Slot) {
        self.0.index.write().prune_finalized(before_slot);
    }

    /// Returns the durable finalized checkpoint, or `None` before `initialize`.
    pub fn get_finalized(&self) -> Option<Checkpoint> {
        self.0.index.read().finality.as_ref().map(|finality| finality.checkpoint)
    }

    /// Returns the slot of the oldest stored finalized block. Every later finalized block is stored.
    pub fn get_first_finalized_slot(&self) -> Option<Slot> {
        self.0.index.read().iter_finalized(0..Slot::MAX).next().map(|(slot, _)| slot)
    }

    /// Returns the slots and roots of the first `max_count` stored finalized blocks in `slots`.
    pub fn get_finalized_roots(&self, slots: Range<Slot>, max_count: usize) -> Vec<(Slot, Root)> {
        self.0.index.read().iter_finalized(slots).take(max_count).collect()
    }

    /// Returns the last finalized block at or before `slot` with its slot, if it is stored.
    pub fn get_finalized_root_at(&self, slot: Slot) -> Option<(Slot, Root)> {
        self.0.index.read().iter_finalized(0..slot.saturating_add(1)).next_back()
    }

    /// Returns the blocks that descend from the finalized one, parents before their children.
    pub fn get_unfinalized_roots(&self) -> Vec<Root> {
        self.0.index.read().list_unfinalized_roots(0..Slot::MAX)
    }

    /// Drops the unfinalized block `root`, which is damaged, and its descendants.
    pub fn withdraw_block(&self, root: Root) {
        self.0.index.write().remove_branch(root);
    }

    /// Returns the slot and the parent root of a stored block, without reading the disk.
    pub fn get_slot_and_parent(&self, root: Root) -> Option<(Slot, Root)> {
        let blocks = &self.0.index.read().blocks;
        blocks.find_id(root).map(|id| (blocks.get_key(id).0, blocks.get_parent_root(id)))
    }

    pub fn has_block(&self, root: Root) -> bool {
        self.0.index.read().blocks.find_id(root).is_some()
    }

    pub fn has_payload(&self, root: Root) -> bool {
        self.0.index.read().get_payload_location(root).is_some()
    }

    /// Returns the SSZ encoding of the `SignedBeaconBlock`.
    pub fn read_block_bytes(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.read_block(root)?.map(|block| block.as_ssz_bytes()))
    }

    pub fn read_block(&self, root: Root) -> Result<Option<Arc<SignedBeaconBlock>>, StorageError> {
        Ok(self.read_record(root)?.map(|record| record.block))
    }

    pub fn read_record(&self, root: Root) -> Result<Option<BlockRecord>, StorageError> {
        let location = self.0.index.read().get_block_location(root);
        let Some(location) = location else { return Ok(None) };
        let StoredBlock { block, field_roots, finalized, sync_committees } =
            decode_stored(&location.read(RecordKind::Block, root)?, root)?;
        let field_roots = field_roots.try_into().map_err(|_| {
            StorageError::Damaged(format!("record {root} has the wrong number of field roots"))
        })?;
        Ok(Some(BlockRecord { block, root, field_roots, finalized, sync_committees }))
    }

    /// Returns the SSZ encoding of the `SignedExecutionPayloadEnvelope` of the block `root`. A
    /// finalized block that stayed empty may have one too. A damaged payload is withdrawn, so that
    /// the node fetches it again.
    pub fn read_payload_bytes(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        let location = self.0.index.read().get_payload_location(root);
        let result = location.map(|location| location.read(RecordKind::Payload, root)).transpose();
        if let Err(StorageError::Damaged(_)) = result {
            self.0.index.write().withdraw_payload(root);
        }
        result
    }

    /// Returns the number of bytes that `read_payload_bytes` would read.
    pub fn read_payload_length(&self, root: Root) -> Result<Option<usize>, StorageError> {
        let location = self.0.index.read().get_payload_location(root);
        location.map(|location| location.read_length()).transpose()
    }

    /// Returns the blocks whose payload a read has withdrawn since the last call.
    pub fn take_withdrawn_payloads(&self) -> BTreeSet<Root> {
        std::mem::take(&mut self.0.index.write().withdrawn_payloads)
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

    fn get_payload(
        &self,
        record: &BlockRecord,
    ) -> Result<Option<Arc<SignedExecutionPayloadEnvelope>>, StorageError> {
        Ok(self.read_payload(record.root)?.map(Arc::new))
    }
}
