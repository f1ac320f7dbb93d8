//! Checked reads of the items in one coverage. A damaged item is invalidated.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cassowary_history::{
    AnchorData, ChunkIndex, PayloadCommitments, PayloadRequest, PeriodRecord, VerifiedRecords,
    get_root_prefix,
};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{BeaconBlockHeader, Decode, FieldRoots, Period, Root, Slot};
use parking_lot::RwLock;

use super::cache::Cache;
use super::limits::{CHUNK_INDEX_CACHE_SIZE, TRUSTED_STATE_CACHE_SIZE};
use super::manifest::{Item, ItemLocation, ItemState, Part};
use super::open_chunk::OpenChunk;
use super::policy::ItemKey;
use super::proof::TrustedState;
use super::root_index::RootIndex;
use super::{HistoryCoverage, HistoryError, accept_unavailable};
use crate::{Disk, PayloadStore, StorageError};

/// What the writer and the readers share.
pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub genesis_block_root: Root,
    pub payloads: PayloadStore,
    pub published: RwLock<Published>,
    /// Of records and of blocks, by the slots and the last root of their part. A part has only one
    /// encoding, so an index stays valid wherever it is stored.
    pub record_indices: Cache<PartKey, ChunkIndex>,
    pub block_indices: Cache<PartKey, ChunkIndex>,
    /// By the roots of the checkpoint and of the anchor whose chain has it.
    pub trusted_states: Cache<[Root; 2], TrustedState>,
    pub root_index: RootIndex,
    /// Damaged items found since the store was opened.
    pub invalidated_count: AtomicU64,
}

type PartKey = (Range<Slot>, bool, Root);

#[derive(Default)]
pub struct Published {
    pub coverage: Arc<HistoryCoverage>,
    /// What is stored, while `coverage` is empty because nothing proves the anchor.
    pub unproven_coverage: Option<Arc<HistoryCoverage>>,
    /// Items that reads found damaged since the writer last looked, and whether each has been reported.
    pub invalidated_items: Vec<(Item, bool)>,
}

impl Shared {
    pub fn new(disk: Arc<dyn Disk>, genesis_block_root: Root) -> Self {
        Self {
            payloads: PayloadStore::new(disk.clone(), genesis_block_root),
            disk,
            genesis_block_root,
            published: RwLock::default(),
            record_indices: Cache::new("chunk_index", CHUNK_INDEX_CACHE_SIZE),
            block_indices: Cache::new("block_index", CHUNK_INDEX_CACHE_SIZE),
            trusted_states: Cache::new("trusted_state", TRUSTED_STATE_CACHE_SIZE),
            root_index: RootIndex::default(),
            invalidated_count: AtomicU64::new(0),
        }
    }

    pub fn get_snapshot(&self) -> Snapshot<'_> {
        Snapshot { shared: self, coverage: self.published.read().coverage.clone() }
    }

    /// Stops reporting `item` as verified, and returns the error for the read that found the damage.
    pub fn invalidate(&self, item: Item) -> HistoryError {
        let mut published = self.published.write();
        let mut coverage = (*published.coverage).clone();
        let is_published = coverage.invalidate(item);
        if is_published {
            self.report_damage(item);
            published.coverage = coverage.build_snapshot(coverage.get_version() + 1);
        }
        if published.invalidated_items.iter().all(|(other, _)| *other != item) {
            published.invalidated_items.push((item, is_published));
        }
        HistoryError::NotYetVerified
    }

    pub fn report_damage(&self, item: impl std::fmt::Debug) {
        self.invalidated_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(?item, "stored history is damaged or of another chain, and is replaced");
        metrics::counter!("cassowary_history_damaged_items_total").increment(1);
    }
}

pub struct Snapshot<'a> {
    pub shared: &'a Shared,
    pub coverage: Arc<HistoryCoverage>,
}

impl Snapshot<'_> {
    pub fn get_anchor(&self) -> Result<&AnchorData, HistoryError> {
        self.coverage.anchor.as_deref().ok_or(HistoryError::NotYetVerified)
    }

    /// Returns the error for `slot`, which is not verified.
    pub fn explain_absence(&self, slot: Slot) -> HistoryError {
        match self.coverage.find_part(slot) {
            Some(_) => HistoryError::NotYetVerified,
            None => self.coverage.explain_absence(ItemKey::Records(slot / SLOTS_PER_CHUNK), slot),
        }
    }

    /// Returns `range` of the item of `period` at `location`.
    pub fn read_range(
        &self,
        period: Period,
        location: ItemLocation,
        range: Range<usize>,
    ) -> Result<Vec<u8>, HistoryError> {
        let file = self.coverage.files.get(&location.file_id);
        let bytes =
            file.map_or(Ok(None), |file| location.extent.read(&**file, location.tag, range));
        (bytes.map_err(StorageError::from)?)
            .ok_or_else(|| self.shared.invalidate(Item::Data { period, location }))
    }

    pub fn read_item(
        &self,
        period: Period,
        location: ItemLocation,
    ) -> Result<Vec<u8>, HistoryError> {
        self.read_range(period, location, location.extent.get_full_range())
    }

    /// Returns the blocks of `part` in the form of a chunk response without its branch.
    pub fn read_body(&self, part: &Part) -> Result<Vec<u8>, HistoryError> {
        let location = part.blocks.get_location().ok_or(HistoryError::NotHeld)?;
        let period = part.summary.get_request().get_period();
        self.read_range(period, location, 0..part.get_body_length(location))
    }

    /// Returns the served part that covers `slot`, which is not after the anchor's.
    pub fn get_part_at(&self, slot: Slot) -> Result<&Part, HistoryError> {
        let part = self.coverage.find_part(slot);
        part.filter(|_| slot <= self.coverage.get_anchor_slot())
            .ok_or_else(|| self.explain_absence(slot))
    }

    /// Returns the served part that has the block of `slot`. The records decide whether there is one.
    pub fn get_block_part(&self, slot: Slot) -> Result<&Part, HistoryError> {
        if !self.get_part_at(slot)?.summary.block_slots.contains(slot) {
            return Err(HistoryError::NotFound("the slot was skipped"));
        }
        self.coverage.find_block_part(slot).ok_or(HistoryError::NotHeld)
    }

    /// Returns the served part that has the start of the chunk of `slots`, and all of them.
    pub fn get_start_part(&self, slots: Range<Slot>) -> Result<&Part, HistoryError> {
        let part = self.get_part_at(slots.end - 1)?;
        let chunk_slot = slots.start - slots.start % SLOTS_PER_CHUNK;
        part.summary.has_start.then_some(part).ok_or_else(|| self.explain_absence(chunk_slot))
    }

    /// Like `get_start_part`, for a part with blocks. Their rows refer to the earlier ones of the chunk.
    pub fn get_start_block_part(&self, slots: Range<Slot>) -> Result<&Part, HistoryError> {
        self.get_start_part(slots.clone())?;
        let part = self.coverage.find_block_part(slots.end - 1);
        part.filter(|part| part.summary.has_start).ok_or(HistoryError::NotHeld)
    }

    /// Returns the stored form of the records of `part`.
    pub fn read_record_bytes(&self, part: &Part) -> Result<Vec<u8>, HistoryError> {
        let location = part.records.get_location().ok_or(HistoryError::NotYetVerified)?;
        self.read_item(part.summary.get_request().get_period(), location)
    }

    /// Returns the records of `part`, and hashes them again.
    pub fn restore_records(&self, part: &Part) -> Result<VerifiedRecords, HistoryError> {
        let bytes = self.read_record_bytes(part)?;
        let records = VerifiedRecords::restore(part.summary.get_request(), &bytes).ok();
        (records.filter(|records| *records.get_summary() == part.summary))
            .ok_or_else(|| self.invalidate_item(part, part.records))
    }

    /// Invalidates `item`, which is the records or the blocks of `part`.
    pub fn invalidate_item(&self, part: &Part, item: ItemState) -> HistoryError {
        let period = part.summary.get_request().get_period();
        item.get_location().map_or(HistoryError::NotYetVerified, |location| {
            self.shared.invalidate(Item::Data { period, location })
        })
    }

    /// Like `get_part_at`, but returns a later part that proves all slots from `slot` to it to be skipped.
    pub fn get_part_from(&self, slot: Slot) -> Result<&Part, HistoryError> {
        self.get_part_at(slot).or_else(|error| {
            let next = self.coverage.iter_parts(slot / SLOTS_PER_CHUNK + 1).next();
            let next = next.filter(|part| part.summary.preceding_slot < slot).ok_or(error)?;
            self.get_part_at(next.summary.first_slot)
        })
    }

    pub fn open_records_at(&self, slot: Slot) -> Result<OpenChunk<'_>, HistoryError> {
        self.open_records(self.get_part_at(slot)?)
    }

    /// Returns the root of the last block at or before `slot`.
    pub fn read_slot_root(&self, slot: Slot) -> Result<Root, HistoryError> {
        Ok(self.open_records_at(slot)?.read_slot_roots(slot..slot + 1)?[0])
    }

    /// Fails if `given` is provably on another chain than the stored anchor. Returns false if it is
    /// older, and nothing stored has the block root of its slot.
    pub fn check_anchor(&self, given: &AnchorData) -> Result<bool, StorageError> {
        let Some(stored) = &self.coverage.anchor else { return Ok(true) };
        let (slot, is_newer) = (given.header.slot, given.header.slot > stored.header.slot);
        let root = match stored.get_recent_root(slot) {
            _ if is_newer => None,
            None if slot == 0 => Some(self.shared.genesis_block_root),
            None => accept_unavailable(self.read_slot_root(slot))?,
            root => root,
        };
        let is_conflicting =
            if is_newer { given.conflicts_with(stored) } else { stored.conflicts_with(given) };
        if is_conflicting || root.is_some_and(|root| root != given.root) {
            return Err(StorageError::ConflictingHistory {
                stored: stored.root,
                given: given.root,
            });
        }
        Ok(is_newer || root.is_some())
    }

    /// Returns the header and post-state field roots of the finalized checkpoint block `root`.
    pub fn find_checkpoint(
        &self,
        root: Root,
    ) -> Result<(BeaconBlockHeader, FieldRoots), HistoryError> {
        let anchor = self.get_anchor()?;
        if anchor.root == root {
            return Ok((anchor.header, anchor.get_field_roots()));
        }
        let (prefix, parts) = (get_root_prefix(root), self.coverage.iter_parts(0));
        for part in parts.filter(|part| part.summary.checkpoint_prefixes.contains(&prefix)) {
            // A part can end after the anchor.
            let checkpoint = self.open_records(part)?.read_checkpoint(root)?;
            if let Some(checkpoint) = checkpoint.filter(|it| it.0.slot <= anchor.header.slot) {
                return Ok(checkpoint);
            }
        }
        Err(match self.coverage.iter_missing_records().next() {
            Some(_) => HistoryError::NotYetVerified,
            None => HistoryError::NotFound("the root is not a stored finalized checkpoint"),
        })
    }

    pub fn read_period_bytes(&self, period: Period) -> Result<Vec<u8>, HistoryError> {
        self.get_anchor()?.get_period_request(period).ok_or(HistoryError::NotYetVerified)?;
        let location = self.coverage.get_manifest(period).and_then(|it| it.record.get_location());
        let create_error =
            || self.coverage.explain_absence(ItemKey::Period(period), period * SLOTS_PER_PERIOD);
        self.read_item(period, location.ok_or_else(create_error)?)
    }

    pub fn read_period(&self, period: Period) -> Result<PeriodRecord, HistoryError> {
        decode_checked(&self.read_period_bytes(period)?)
    }

    /// Returns what `read` finds in the payload store for the block in `slot`.
    pub fn read_payload<T>(
        &self,
        slot: Slot,
        read: impl FnOnce(&PayloadStore, Slot, Root) -> Result<Option<T>, StorageError>,
    ) -> Result<T, HistoryError> {
        if !self.coverage.has_payload(slot) {
            return Err(self.coverage.explain_absence(ItemKey::Payload(slot), slot));
        }
        match read(&self.shared.payloads, slot, self.read_slot_root(slot)?) {
            Ok(Some(value)) => Ok(value),
            Ok(None) | Err(StorageError::Damaged(_)) => {
                Err(self.shared.invalidate(Item::Payload(slot)))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn get_payload_commitments(
        &self,
        request: &PayloadRequest,
    ) -> Result<PayloadCommitments, HistoryError> {
        check_payload_request(request)?;
        let chunk = self.open_records_at(request.slots[0])?;
        let (layout, included_slots) =
            (chunk.read_layout()?, self.coverage.get_included_slots(chunk.part));
        let get_row =
            |slot: &Slot| layout.get_row(*slot).filter(|_| included_slots.contains(*slot));
        let rows = Vec::from_iter(request.slots.iter().map_while(get_row));
        let first_row = *rows.first().ok_or(HistoryError::NotYetVerified)?;
        let outlines = chunk.read_outlines(first_row..rows[rows.len() - 1] + 1)?;
        let mut commitments = PayloadCommitments::new(
            rows.iter().map(|row| (layout.roots[row + 1], &outlines[row - first_row])),
        );
        // The other slots lie in a later part.
        let slots = request.slots[rows.len()..].to_vec();
        if !slots.is_empty() {
            commitments.append(self.get_payload_commitments(&PayloadRequest { slots })?);
        }
        Ok(commitments)
    }
}

pub fn check_payload_request(request: &PayloadRequest) -> Result<(), HistoryError> {
    let message = "slots must be increasing, of one chunk, and at least one";
    request.get_chunk_index().map(drop).ok_or_else(|| HistoryError::BadRequest(message.into()))
}

/// Decodes bytes that passed a verifier and their checksum.
pub fn decode_checked<T: Decode>(bytes: &[u8]) -> Result<T, HistoryError> {
    T::from_ssz_bytes(bytes).map_err(|error| {
        StorageError::Damaged(format!("a history item is invalid: {error:?}")).into()
    })
}
