//! Preserves the payloads among the dropped records when finality or a new anchor passes their slots. The
//! scan can no longer import them afterwards, and no peer may retain them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cassowary_state::Registry;
use cassowary_types::{Root, Slot, get_start_slot};

use super::log::{Location, get_segment_name};
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordKey, RecordKind};
use super::salvage::SalvagedRecords;
use super::{BlockKey, ChainStore, Column};
use crate::StorageError;

/// The payloads that the log has and the table lacks.
pub struct DroppedPayloads<'a> {
    store: &'a ChainStore,
    records: Option<SalvagedRecords<'a>>,
    /// By segment, the ascending offsets of the records that a start reaches without a search for a
    /// header. This node has verified and written those.
    trusted_offsets: BTreeMap<u64, Vec<u64>>,
}

impl ChainStore {
    /// Stores the dropped payloads of the stored blocks before the block `root` again, durably. Sync or
    /// gossip can deliver those blocks and their finality faster than the scan advances.
    pub(super) fn restore_dropped_payloads(&self, root: Root) -> Result<(), StorageError> {
        let start_slot = self.0.index.read().first_unfinalized_slot.saturating_sub(1);
        let segments = (self.0.dropped.lock().as_ref())
            .filter(|it| it.is_due(Slot::MAX) && start_slot < it.payload_end_slot)
            .map(|it| it.get_segments());
        let Some(segments) = segments else { return Ok(()) };
        let slots = start_slot..self.get_slot_and_parent(root).map_or(0, |(slot, _)| slot);
        let (unsynced_roots, mut payload_end_slot) = (self.list_unsynced_payloads(), 0);
        let is_candidate = |key: RecordKey| {
            if key.kind != RecordKind::Payload {
                return false;
            }
            payload_end_slot = key.number.saturating_add(1).max(payload_end_slot);
            slots.contains(&key.number)
                && !self.has_payload(key.root)
                && !unsynced_roots.contains(&key.root)
        };
        if let Some(records) =
            self.scan_segments(segments, is_candidate, || self.load_registry())?
        {
            let last_number = self.get_last_number();
            records.restore_payloads(|key, body| {
                self.begin_payload(key.number, key.root, body).map(drop)
            })?;
            // A power loss must not keep the finality record and lose a copy.
            if self.get_last_number() != last_number {
                self.finish_jobs()?;
            }
        }
        self.0.dropped.lock().iter_mut().for_each(|it| it.payload_end_slot = payload_end_slot);
        Ok(())
    }

    /// Lists the dropped payloads and blocks whose slot and root `is_needed` accepts.
    pub(crate) fn find_dropped_payloads(
        &self,
        registry: &Arc<Registry>,
        is_needed: impl Fn(Slot, Root) -> bool,
    ) -> Result<DroppedPayloads<'_>, StorageError> {
        let is_candidate = |key: RecordKey| match key.kind {
            _ if !is_needed(key.number, key.root) => false,
            RecordKind::Block => !self.has_block(key.root),
            RecordKind::Payload => !self.has_payload(key.root),
            _ => false,
        };
        let segments = self.0.dropped.lock().as_ref().map(|it| it.get_segments());
        let records = segments
            .map_or(Ok(None), |it| self.scan_segments(it, is_candidate, || Ok(registry.clone())))?;
        Ok(DroppedPayloads { store: self, records, trusted_offsets: BTreeMap::new() })
    }

    fn scan_segments(
        &self,
        segments: RangeInclusive<u64>,
        is_candidate: impl FnMut(RecordKey) -> bool,
        load_registry: impl FnOnce() -> Result<Arc<Registry>, StorageError>,
    ) -> Result<Option<SalvagedRecords<'_>>, StorageError> {
        let get_start = |segment| Location { segment, offset: PREAMBLE_BYTES };
        let starts = Vec::from_iter(self.list_segments(segments)?.into_iter().map(get_start));
        let (directory, config, blocks) = (&self.0.directory, &self.0.config, &self.0.blocks);
        SalvagedRecords::scan(directory, config, blocks, &starts, is_candidate, load_registry)
    }
}

impl DroppedPayloads<'_> {
    fn iter_keys(&self, kind: RecordKind) -> impl Iterator<Item = RecordKey> {
        self.records.iter().flat_map(move |records| records.iter_keys(kind))
    }

    /// Returns the slots and roots that the payloads' headers name.
    pub fn list_keys(&self) -> BTreeSet<BlockKey> {
        self.iter_keys(RecordKind::Payload).map(|key| (key.number, key.root)).collect()
    }

    /// Returns the newest descendant of the finalized block and its ancestors, if that descendant is dropped.
    /// Only record headers link them, so the chain passes a block with a damaged body.
    pub fn list_newest_chain(&self) -> Vec<BlockKey> {
        let store = self.store;
        let finalized_slot = store.get_finalized().map_or(0, |it| get_start_slot(it.epoch));
        let mut keys = Vec::from_iter(
            self.iter_keys(RecordKind::Block).filter(|it| it.number > finalized_slot),
        );
        keys.sort_by_key(|key| key.number);
        let mut linked_roots = BTreeSet::new();
        keys.retain(|key| {
            (linked_roots.contains(&key.linked_root)
                || store.find_held_key(key.linked_root).is_some())
                && linked_roots.insert(key.root)
        });
        let stored_key = store.get_table().iter_keys(Column::Leaf, 0..Slot::MAX).next_back();
        let newest_key = keys.last().filter(|key| Some((key.number, key.root)) > stored_key);
        let Some(mut root) = newest_key.map(|key| key.root) else { return Vec::new() };
        let mut chain = Vec::new();
        for key in keys.into_iter().rev() {
            if key.root == root {
                chain.push((key.number, root));
                root = key.linked_root;
            }
        }
        chain.extend(store.0.blocks.iter_ancestors(root));
        chain
    }

    /// Returns the SSZ envelope of the block `root` in `slot`, if it is dropped and valid.
    pub fn read_payload(
        &mut self,
        slot: Slot,
        root: Root,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(records) = &self.records else { return Ok(None) };
        records.read_payload((slot, root), |Location { segment, offset }| {
            if let Entry::Vacant(entry) = self.trusted_offsets.entry(segment) {
                let offsets = entry.insert(Vec::new());
                if let Some(file) = self.store.0.directory.open_file(&get_segment_name(segment))? {
                    file.scan(|offset, _| offsets.push(offset))?;
                }
            }
            Ok(self.trusted_offsets[&segment].binary_search(&offset).is_ok())
        })
    }
}
