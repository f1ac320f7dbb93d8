//! Recovers finalized blocks and payloads from behind a damaged record header, before a start selects
//! its finalized checkpoint.
//!
//! The search for the next header also finds what a builder has embedded in a payload. A record is
//! therefore used only if hashes and signatures link all of its bytes to a trusted checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_state::Registry;
use cassowary_types::constants::{
    CURRENT_SYNC_COMMITTEE_FIELD, FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD,
    PERIOD_FIRST_BLOCK_SLOT_FIELD, STATE_FIELD_COUNT,
};
use cassowary_types::merkle::merkleize;
use cassowary_types::{
    BeaconBlock, Checkpoint, Decode, NetworkConfig, Root, SignedBeaconBlock,
    SignedExecutionPayloadEnvelope, TreeHash,
};

use super::block_table::{BlockTable, Entry};
use super::log::{Location, get_segment_name};
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::{BlockKey, Column, StoredBlock, ignore_damage};
use crate::StorageError;

/// Unverified records of the log.
pub struct SalvagedRecords<'a> {
    directory: &'a RecordDirectory,
    config: &'a NetworkConfig,
    blocks: &'a BlockTable,
    registry: Arc<Registry>,
    candidates: BTreeMap<Root, Vec<(RecordKey, Location)>>,
}

impl<'a> SalvagedRecords<'a> {
    /// Lists the records that `is_candidate` accepts, from each of `starts` to the end of its segment. Returns
    /// `None` if there are none, or if the keys that verify them are damaged.
    pub fn scan(
        directory: &'a RecordDirectory,
        config: &'a NetworkConfig,
        blocks: &'a BlockTable,
        starts: &[Location],
        mut is_candidate: impl FnMut(RecordKey) -> bool,
        load_registry: impl FnOnce() -> Result<Arc<Registry>, StorageError>,
    ) -> Result<Option<Self>, StorageError> {
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for &Location { segment, offset } in starts {
            let file = directory.open_unchecked_file(&get_segment_name(segment))?;
            let mut offsets = offset..file.get_length()?;
            while !offsets.is_empty() {
                let location = Location { segment, offset: offsets.start };
                file.salvage_record(&mut offsets, |key| {
                    if is_candidate(key) {
                        candidates.entry(key.root).or_default().push((key, location));
                    }
                    false
                })?;
            }
        }
        if candidates.is_empty() {
            return Ok(None);
        }
        let registry = ignore_damage(load_registry())?;
        Ok(registry.map(|registry| Self { directory, config, blocks, registry, candidates }))
    }

    /// Passes the absent ones among the trusted block `root` and its ancestors to `store_record`, oldest
    /// first, and then the absent payloads. `store_record` must write and index each.
    pub fn restore_chain(
        &self,
        root: Root,
        mut store_record: impl FnMut(RecordKey, Bytes) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (mut absent_root, mut records) = (self.blocks.find_absent_ancestor(root), Vec::new());
        while let Some(record) = self.find_block(absent_root)? {
            absent_root = self.blocks.find_absent_ancestor(record.0.linked_root);
            records.push(record);
        }
        for (key, location) in records.into_iter().rev() {
            store_record(key, self.read_body(key.kind, key.root, location)?.into())?;
        }
        self.restore_payloads(store_record)
    }

    /// Passes the absent payloads of stored blocks to `store_record`.
    pub fn restore_payloads(
        &self,
        mut store_record: impl FnMut(RecordKey, Bytes) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for root in self.candidates.keys() {
            if let Some((key, location)) = self.find_absent_payload(*root)? {
                store_record(key, self.read_body(key.kind, key.root, location)?.into())?;
            }
        }
        Ok(())
    }

    pub fn iter_keys(&self, kind: RecordKind) -> impl Iterator<Item = RecordKey> {
        self.candidates.values().flatten().map(|it| it.0).filter(move |key| key.kind == kind)
    }

    /// Returns the payload of `root` if it matches that block, which is stored or among the records. If
    /// neither has the block intact, `is_trusted` must accept the payload's location.
    pub fn read_payload(
        &self,
        (slot, root): BlockKey,
        mut is_trusted: impl FnMut(Location) -> Result<bool, StorageError>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let mut payloads = self
            .iter_candidates(RecordKind::Payload, root)
            .filter(|it| it.0.number == slot)
            .peekable();
        if payloads.peek().is_none() {
            return Ok(None);
        }
        let mut block = self.read_stored_block(root)?;
        if block.is_none()
            && let Some((_, location)) = self.find_block(root)?
        {
            block = self.read_block(root, location)?;
        }
        for (key, location) in payloads {
            if (block.is_some() || is_trusted(location)?)
                && let Some(body) = ignore_damage(self.read_body(key.kind, root, location))?
                && block.as_ref().is_none_or(|it| self.is_valid_payload(&it.message, key, &body))
            {
                return Ok(Some(body));
            }
        }
        Ok(None)
    }

    fn iter_candidates(
        &self,
        kind: RecordKind,
        root: Root,
    ) -> impl Iterator<Item = (RecordKey, Location)> {
        self.candidates
            .get(&root)
            .into_iter()
            .flatten()
            .copied()
            .filter(move |it| it.0.kind == kind)
    }

    fn find_block(&self, root: Root) -> Result<Option<(RecordKey, Location)>, StorageError> {
        self.find_record(RecordKind::Block, root, |key, body| self.is_valid_block(key, body))
    }

    fn find_record(
        &self,
        kind: RecordKind,
        root: Root,
        is_valid: impl Fn(RecordKey, &[u8]) -> bool,
    ) -> Result<Option<(RecordKey, Location)>, StorageError> {
        for (key, location) in self.iter_candidates(kind, root) {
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
        if self.blocks.find_key(Column::Payload, root).is_some() {
            return Ok(None);
        }
        let Some(block) = self.read_stored_block(root)? else { return Ok(None) };
        self.find_record(RecordKind::Payload, root, |key, body| {
            self.is_valid_payload(&block.message, key, body)
        })
    }

    fn read_stored_block(
        &self,
        root: Root,
    ) -> Result<Option<Arc<SignedBeaconBlock>>, StorageError> {
        let entry = self.blocks.find_value::<Entry>(Column::Block, root);
        entry.map_or(Ok(None), |(_, entry)| self.read_block(root, entry.location))
    }

    fn read_block(
        &self,
        root: Root,
        location: Location,
    ) -> Result<Option<Arc<SignedBeaconBlock>>, StorageError> {
        let body = ignore_damage(self.read_body(RecordKind::Block, root, location))?;
        Ok(body.and_then(|body| Some(StoredBlock::from_ssz_bytes(&body).ok()?.block)))
    }

    fn is_valid_payload(&self, block: &BeaconBlock, key: RecordKey, body: &[u8]) -> bool {
        let bid = block.get_bid();
        let signer = self.registry.get_bid_signer(bid.builder_index, block.proposer_index);
        let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(body).ok();
        envelope.zip(signer).is_some_and(|(envelope, signer)| {
            key.number == block.slot && envelope.verify(key.root, bid, signer, self.config).is_ok()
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
