//! Recovers finalized blocks and payloads from behind a damaged record header, before a start selects
//! its finalized checkpoint.
//!
//! The search for the next header also finds what a builder has embedded in a payload. A record is
//! therefore used only if hashes and signatures link all of its bytes to a trusted checkpoint.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_state::Registry;
use cassowary_types::constants::{
    CURRENT_SYNC_COMMITTEE_FIELD, FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD,
    PERIOD_FIRST_BLOCK_SLOT_FIELD, STATE_FIELD_COUNT,
};
use cassowary_types::merkle::merkleize;
use cassowary_types::{
    Checkpoint, Decode, NetworkConfig, Root, SignedExecutionPayloadEnvelope, TreeHash,
    get_start_slot,
};

use super::block_table::{BlockTable, Entry};
use super::keys::read_registry;
use super::log::{Location, get_segment_name};
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::{Column, StoredBlock, ignore_damage};
use crate::StorageError;

/// The unverified records that the log's recovery did not reach.
pub struct SalvagedRecords<'a> {
    directory: &'a RecordDirectory,
    config: &'a NetworkConfig,
    blocks: &'a BlockTable,
    registry: Registry,
    candidates: BTreeMap<Root, Vec<(RecordKey, Location)>>,
}

impl<'a> SalvagedRecords<'a> {
    /// Lists the records up to `checkpoint`'s slot that follow each of `torn_ends` in its segment. Returns
    /// `None` if there are none, or if the keys that verify them are damaged.
    pub fn scan(
        directory: &'a RecordDirectory,
        config: &'a NetworkConfig,
        blocks: &'a BlockTable,
        torn_ends: &[Location],
        checkpoint: Checkpoint,
    ) -> Result<Option<Self>, StorageError> {
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for &Location { segment, offset } in torn_ends {
            let file = directory.open_unchecked_file(&get_segment_name(segment))?;
            let mut offsets = offset..file.get_length()?;
            while !offsets.is_empty() {
                let location = Location { segment, offset: offsets.start };
                file.salvage_record(&mut offsets, |key| {
                    if key.number <= get_start_slot(checkpoint.epoch) {
                        candidates.entry(key.root).or_default().push((key, location));
                    }
                    false
                })?;
            }
        }
        if candidates.is_empty() {
            return Ok(None);
        }
        let registry = ignore_damage(read_registry(directory))?;
        Ok(registry.map(|registry| Self { directory, config, blocks, registry, candidates }))
    }

    /// Passes the absent ones among the trusted block `root` and its ancestors to `store_record`, oldest
    /// first, and then the absent payloads. `store_record` must write and index each.
    pub fn restore_chain(
        &self,
        root: Root,
        mut store_record: impl FnMut(RecordKey, Bytes) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (mut absent_root, mut records) = (self.find_absent_ancestor(root), Vec::new());
        let is_valid_block = |key, body: &[u8]| self.is_valid_block(key, body);
        while let Some(record) = self.find_record(RecordKind::Block, absent_root, is_valid_block)? {
            absent_root = self.find_absent_ancestor(record.0.linked_root);
            records.push(record);
        }
        for (key, location) in records.into_iter().rev() {
            store_record(key, self.read_body(key.kind, key.root, location)?.into())?;
        }
        for root in self.candidates.keys() {
            if let Some((key, location)) = self.find_absent_payload(*root)? {
                store_record(key, self.read_body(key.kind, key.root, location)?.into())?;
            }
        }
        Ok(())
    }

    /// Returns the newest of `root` and its ancestors that the table lacks.
    fn find_absent_ancestor(&self, root: Root) -> Root {
        let oldest_key = self.blocks.iter_search_path(root, 0).last();
        oldest_key.and_then(|key| self.blocks.get_entry(key)).map_or(root, |it| it.1.parent_root)
    }

    fn find_record(
        &self,
        kind: RecordKind,
        root: Root,
        is_valid: impl Fn(RecordKey, &[u8]) -> bool,
    ) -> Result<Option<(RecordKey, Location)>, StorageError> {
        let candidates = self.candidates.get(&root).into_iter().flatten();
        for &(key, location) in candidates.filter(|(key, _)| key.kind == kind) {
            let body = ignore_damage(self.read_body(kind, root, location))?;
            if body.is_some_and(|body| is_valid(key, &body)) {
                return Ok(Some((key, location)));
            }
        }
        Ok(None)
    }

    fn find_absent_payload(
        &self,
        root: Root,
    ) -> Result<Option<(RecordKey, Location)>, StorageError> {
        let entry = (self.blocks.find_value::<Entry>(Column::Block, root))
            .filter(|(key, _)| !self.blocks.table.has_key(Column::Payload, *key));
        let Some((_, entry)) = entry else { return Ok(None) };
        let body = ignore_damage(self.read_body(RecordKind::Block, root, entry.location))?;
        let Some(stored) = body.and_then(|body| StoredBlock::from_ssz_bytes(&body).ok()) else {
            return Ok(None);
        };
        let block = &stored.block.message;
        let bid = &block.body.signed_execution_payload_bid.message;
        let signer = self.registry.get_bid_signer(bid.builder_index, block.proposer_index);
        self.find_record(RecordKind::Payload, root, |key, body| {
            let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(body).ok();
            envelope.zip(signer).is_some_and(|(envelope, signer)| {
                key.number == block.slot && envelope.verify(root, bid, signer, self.config).is_ok()
            })
        })
    }

    fn is_valid_block(&self, key: RecordKey, body: &[u8]) -> bool {
        let Ok(StoredBlock { block, field_roots, finalized, sync_committees }) =
            StoredBlock::from_ssz_bytes(body)
        else {
            return false;
        };
        let header = block.message.compute_header();
        let has_expected_committees = || {
            let is_first_of_period =
                field_roots[PERIOD_FIRST_BLOCK_SLOT_FIELD] == header.slot.tree_hash_root();
            let fields = [CURRENT_SYNC_COMMITTEE_FIELD, NEXT_SYNC_COMMITTEE_FIELD];
            sync_committees.map(|it| [&it.current, &it.next].map(TreeHash::tree_hash_root))
                == is_first_of_period.then(|| fields.map(|index| field_roots[index]))
        };
        (header.tree_hash_root(), header.slot, header.parent_root)
            == (key.root, key.number, key.linked_root)
            && field_roots.len() == STATE_FIELD_COUNT
            && merkleize(&field_roots, STATE_FIELD_COUNT.ilog2() as usize) == header.state_root
            && self.is_finalized_field(field_roots[FINALIZED_CHECKPOINT_FIELD], finalized)
            && has_expected_committees()
            && self.registry.is_block_signature_valid(&block, key.root, self.config)
    }

    /// A state can have a zero root in place of the genesis root, and a record cannot.
    fn is_finalized_field(&self, field_root: Root, finalized: Checkpoint) -> bool {
        if field_root == (Checkpoint { root: Root::ZERO, ..finalized }).tree_hash_root() {
            return finalized.root == self.config.genesis_block_root;
        }
        field_root == finalized.tree_hash_root()
    }

    fn read_body(
        &self,
        kind: RecordKind,
        root: Root,
        location: Location,
    ) -> Result<Vec<u8>, StorageError> {
        let file = self.directory.open_unchecked_file(&get_segment_name(location.segment))?;
        file.read(location.offset, kind, root)
    }
}
