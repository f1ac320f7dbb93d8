//! *Detached records*: intact blocks that descend from a block whose two copies are both lost, and the unverified
//! records of a migration. They stay in `Column::Detached`, under the block that they need, because no peer may
//! hold them. Once that block is stored, the chain imports them as it would a peer's.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::{Decode, Root, SignedBeaconBlock, Slot};

use super::index::SegmentPin;
use super::log::{Location, LogKey, LogKind};
use super::{BlockKey, ChainStore, Column, StoredBlock, ignore_damage};
use crate::StorageError;

/// Data from the log that the chain has to verify.
#[derive(Debug)]
pub enum DetachedRecord {
    Block(Arc<SignedBeaconBlock>),
    /// The envelope in SSZ.
    Payload(Root, Bytes),
}

type Entry = (LogKey, Location);

/// Exists while `Column::Detached` has entries.
#[derive(Debug)]
pub struct Detached {
    /// It can precede the segments of all stored blocks, as after the download of an anchor.
    pub first_segment: SegmentPin,
    /// The highest slot of an entry, but at most the clock's slot when they were last visited.
    last_slot: Slot,
    /// The clock slot from which a visit of all entries is due.
    due_slot: Option<Slot>,
    /// The entries whose needed block is stored.
    ready: VecDeque<Entry>,
}

impl ChainStore {
    /// Keeps the log from `first_segment` on for the entries, and makes a visit of them due.
    pub(super) fn pin_detached_records(&self, first_segment: u64) {
        let detached = &mut *self.0.detached.lock();
        if detached.as_ref().is_none_or(|it| first_segment < *it.first_segment) {
            let first_segment = self.0.index.write().pin_segments(first_segment);
            let ready = VecDeque::new();
            *detached = Some(Detached { first_segment, last_slot: 0, due_slot: None, ready });
        }
        detached.iter_mut().for_each(|it| (it.last_slot, it.due_slot) = (Slot::MAX, Some(0)));
    }

    fn get_detached_entries(&self, needed_root: Root) -> Vec<Entry> {
        self.get_table().get(Column::Detached, (0, needed_root)).unwrap_or_default()
    }

    pub(super) fn detach_record(&self, key: LogKey, location: Location) {
        let is_payload = key.kind == LogKind::UnverifiedPayload;
        let needed_root = if is_payload { key.root } else { key.linked_root };
        let mut entries = self.get_detached_entries(needed_root);
        if !entries.contains(&(key, location)) {
            entries.push((key, location));
            self.get_table().insert(Column::Detached, (0, needed_root), &entries);
        }
        self.pin_detached_records(location.segment);
    }

    /// Turns the stored blocks `keys` and their descendants into detached records.
    pub(super) fn detach_branches(&self, mut keys: Vec<BlockKey>) {
        while let Some(key @ (number, root)) = keys.pop() {
            let Some((_, entry)) = self.0.blocks.get_entry(key) else { continue };
            keys.extend(self.0.blocks.get_children(key));
            self.0.blocks.remove_block(key);
            let linked_root = entry.parent_root;
            self.detach_record(
                LogKey { kind: LogKind::Block, number, root, linked_root },
                entry.location,
            );
        }
    }

    /// Drops the unfinalized block `root`, which is damaged, and detaches its descendants.
    pub fn invalidate_block(&self, root: Root) {
        if let Some(key) = self.0.blocks.find_key(Column::Block, root) {
            self.detach_branches(self.0.blocks.get_children(key));
            self.0.blocks.remove_block(key);
            let end_slot = &mut self.0.index.write().unlisted_payload_end_slot;
            *end_slot = self.get_table().get_newest_slot().saturating_add(1).max(*end_slot);
        }
    }

    /// Call it when the block `root` has been stored.
    pub(super) fn release_detached_records(&self, root: Root) {
        if let Some(detached) = &mut *self.0.detached.lock() {
            detached.ready.extend(self.get_detached_entries(root));
        }
    }

    /// Offers the records again from `slot` on, for one whose import was refused or interrupted.
    pub fn retry_detached_records(&self, slot: Slot) {
        if let Some(detached) = &mut *self.0.detached.lock() {
            detached.due_slot = Some(detached.due_slot.map_or(slot, |other| other.min(slot)));
        }
    }

    /// Releases the entries and their segments once finality has passed them all.
    pub(super) fn expire_detached_records(&self, finalized_slot: Slot) {
        let is_expired = |it: &mut Detached| it.ready.is_empty() && it.last_slot < finalized_slot;
        if self.0.detached.lock().take_if(is_expired).is_some() {
            self.get_table().clear_column(Column::Detached);
        }
    }

    /// Returns whether `take_detached_record` has work in `current_slot`.
    pub fn has_ready_detached_records(&self, current_slot: Slot) -> bool {
        self.0.detached.lock().as_ref().is_some_and(|detached| {
            !detached.ready.is_empty() || detached.due_slot.is_some_and(|it| it <= current_slot)
        })
    }

    fn is_record_stored(&self, key: &LogKey) -> bool {
        match key.kind {
            LogKind::UnverifiedPayload => self.has_payload(key.root),
            _ => self.has_block(key.root),
        }
    }

    /// Returns the next record whose needed block is stored. Only the writer calls it.
    pub fn take_detached_record(
        &self,
        current_slot: Slot,
    ) -> Result<Option<DetachedRecord>, StorageError> {
        while let Some((key, location)) = self.pop_ready_entry(current_slot) {
            if self.is_record_stored(&key) {
                continue;
            }
            let body = ignore_damage(self.read_log_record(location, key.root))?;
            let record = body.and_then(|body| match key.kind {
                LogKind::UnverifiedPayload => Some(DetachedRecord::Payload(key.root, body.into())),
                _ => Some(DetachedRecord::Block(StoredBlock::from_ssz_bytes(&body).ok()?.block)),
            });
            if record.is_some() {
                return Ok(record);
            }
        }
        Ok(None)
    }

    fn pop_ready_entry(&self, current_slot: Slot) -> Option<Entry> {
        let mut detached = self.0.detached.lock();
        let detached = detached.as_mut()?;
        if detached.due_slot.take_if(|slot| *slot <= current_slot).is_some() {
            (detached.last_slot, detached.ready) = Default::default();
            for (_, needed_root) in self.get_table().iter_keys(Column::Detached, 0..1) {
                let mut entries = self.get_detached_entries(needed_root);
                let slots = entries.iter().map(|(key, _)| key.number.min(current_slot));
                detached.last_slot = slots.fold(detached.last_slot, Slot::max);
                entries
                    .retain(|(key, _)| self.has_block(needed_root) && !self.is_record_stored(key));
                detached.ready.extend(entries);
            }
        }
        detached.ready.pop_front()
    }
}
