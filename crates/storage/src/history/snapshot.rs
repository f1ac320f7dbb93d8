//! Checked reads of the items in one coverage. A damaged item is withdrawn.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cassowary_history::{
    AnchorData, BlockOutline, ChunkIndex, ChunkRequest, MAX_CHUNK_LAYOUT_BYTES, PayloadCommitments,
    PayloadRequest, PeriodRecord, get_root_prefix,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{BeaconBlockHeader, Decode, FieldRoots, Period, Root, Slot, get_period};
use parking_lot::RwLock;

use super::cache::Cache;
use super::limits::{CHUNK_INDEX_CACHE_SIZE, SUFFIX_CACHE_SIZE, TRUSTED_STATE_CACHE_SIZE};
use super::manifest::{ChunkEntry, Item, Location};
use super::open_chunk::OpenChunk;
use super::payload_file::{PayloadFile, is_envelope_of_block};
use super::proof::TrustedState;
use super::suffix::Suffix;
use super::{HistoryCoverage, HistoryError, accept_unavailable};
use crate::{Disk, PayloadReader, StorageError};

/// What the writer and the readers share.
pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub genesis_block_root: Root,
    pub published: RwLock<Published>,
    /// By request and `chunk_generation`. On one chain a chunk has only one encoding, so an index
    /// stays valid wherever the chunk is stored.
    chunk_indices: Cache<(ChunkRequest, u64), ChunkIndex>,
    /// By the roots of the checkpoint and of the anchor whose chain has it.
    pub trusted_states: Cache<[Root; 2], TrustedState>,
    /// By first slot, and the root of the anchor that they are linked to.
    pub suffixes: Cache<(Slot, Root), Suffix>,
    /// Damaged items found since the store was opened.
    pub withdrawn_count: AtomicU64,
}

pub struct Published {
    pub coverage: Arc<HistoryCoverage>,
    /// What is stored, while `coverage` is empty because nothing proves the anchor.
    pub unproven_coverage: Option<Arc<HistoryCoverage>>,
    /// Items that readers withdrew, and the writer has not yet removed from the manifests.
    pub withdrawn_items: Vec<Item>,
}

impl Shared {
    pub fn new(
        disk: Arc<dyn Disk>,
        genesis_block_root: Root,
        coverage: Arc<HistoryCoverage>,
    ) -> Self {
        Self {
            disk,
            genesis_block_root,
            published: RwLock::new(Published {
                coverage,
                unproven_coverage: None,
                withdrawn_items: Vec::new(),
            }),
            chunk_indices: Cache::new("chunk_index", CHUNK_INDEX_CACHE_SIZE),
            trusted_states: Cache::new("trusted_state", TRUSTED_STATE_CACHE_SIZE),
            suffixes: Cache::new("suffix", SUFFIX_CACHE_SIZE),
            withdrawn_count: AtomicU64::new(0),
        }
    }

    pub fn get_snapshot(&self) -> Snapshot<'_> {
        Snapshot { shared: self, coverage: self.published.read().coverage.clone() }
    }

    /// Stops reporting `item` as verified, and returns the error for the read that found the damage.
    pub fn withdraw(&self, item: Item) -> HistoryError {
        let mut published = self.published.write();
        let mut coverage = (*published.coverage).clone();
        if coverage.withdraw(item) {
            self.report_damage(item);
            published.coverage = coverage.build_snapshot(coverage.get_version() + 1);
            published.withdrawn_items.push(item);
        }
        HistoryError::NotYetVerified
    }

    pub fn report_damage(&self, item: impl std::fmt::Debug) {
        self.withdrawn_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(?item, "stored history is damaged or of another chain, and is replaced");
        metrics::counter!("cassowary_history_damaged_items_total").increment(1);
    }
}

/// Returns `range` of the item at `location`, or `None` if it is damaged.
pub fn read_location(
    coverage: &HistoryCoverage,
    location: Location,
    tag: u64,
    range: Range<usize>,
) -> Result<Option<Vec<u8>>, StorageError> {
    let Some(file) = coverage.files.get(&location.file_id) else { return Ok(None) };
    Ok(location.extent.read(&**file, tag, range)?)
}

pub struct Snapshot<'a> {
    pub shared: &'a Shared,
    pub coverage: Arc<HistoryCoverage>,
}

impl Snapshot<'_> {
    pub fn get_anchor(&self) -> Result<&AnchorData, HistoryError> {
        self.coverage.anchor.as_deref().ok_or(HistoryError::NotYetVerified)
    }

    /// Returns the error for absent data of `slot`, which backfill fetches unless it is too old.
    pub fn explain_absence(&self, slot: Slot) -> HistoryError {
        let index = slot / SLOTS_PER_CHUNK;
        let is_needed = index >= self.coverage.get_start_slot() / SLOTS_PER_CHUNK
            || self.coverage.is_chunk_needed(index);
        if is_needed { HistoryError::NotYetVerified } else { HistoryError::Pruned }
    }

    fn read_item(
        &self,
        item: Item,
        location: Location,
        tag: u64,
        range: Range<usize>,
    ) -> Result<Vec<u8>, HistoryError> {
        read_location(&self.coverage, location, tag, range)?
            .ok_or_else(|| self.shared.withdraw(item))
    }

    pub fn read_chunk_bytes(
        &self,
        entry: &ChunkEntry,
        range: Range<usize>,
    ) -> Result<Vec<u8>, HistoryError> {
        self.read_item(entry.get_item(), entry.location, Item::get_chunk_tag(entry.index), range)
    }

    pub fn read_chunk_body(&self, entry: &ChunkEntry) -> Result<Vec<u8>, HistoryError> {
        self.read_chunk_bytes(entry, 0..entry.body_length as usize)
    }

    /// Returns the linked chunk that covers `slot`, which is not after the anchor's.
    pub fn get_chunk_at(&self, slot: Slot) -> Result<&ChunkEntry, HistoryError> {
        let entry = self.coverage.get_chunk(slot / SLOTS_PER_CHUNK);
        entry
            .filter(|entry| entry.get_request().get_slots().contains(&slot))
            .filter(|_| slot <= self.coverage.get_anchor_slot())
            .ok_or_else(|| self.explain_absence(slot))
    }

    /// Like `get_chunk_at`, but returns a later chunk that proves all slots from `slot` to it to be skipped.
    pub fn get_chunk_from(&self, slot: Slot) -> Result<&ChunkEntry, HistoryError> {
        self.get_chunk_at(slot).or_else(|error| {
            let next = self.coverage.iter_chunks(slot / SLOTS_PER_CHUNK + 1).next();
            let next = next.filter(|entry| entry.summary.preceding_slot < slot).ok_or(error)?;
            self.get_chunk_at(next.index * SLOTS_PER_CHUNK)
        })
    }

    pub fn open_chunk<'a>(&'a self, entry: &'a ChunkEntry) -> Result<OpenChunk<'a>, HistoryError> {
        let key = (entry.get_request(), self.coverage.chunk_generation);
        let index = self.shared.chunk_indices.get_or_load(entry.index, key, || {
            let body_length = entry.body_length as usize;
            let body_start =
                self.read_chunk_bytes(entry, 0..body_length.min(MAX_CHUNK_LAYOUT_BYTES))?;
            let row_table =
                self.read_chunk_bytes(entry, body_length..entry.location.extent.length as usize)?;
            ChunkIndex::decode(entry.get_request(), &body_start, &row_table)
                .map_err(|_| self.shared.withdraw(entry.get_item()))
        })?;
        Ok(OpenChunk::new(self, entry, index))
    }

    pub fn open_chunk_at(&self, slot: Slot) -> Result<OpenChunk<'_>, HistoryError> {
        self.open_chunk(self.get_chunk_at(slot)?)
    }

    /// Returns the root of the last block at or before `slot`, from its chunk or suffix.
    pub fn read_slot_root(&self, slot: Slot) -> Result<Root, HistoryError> {
        if let Some(suffix) = self.open_suffix(slot)? {
            return Ok(suffix.roots[suffix.get_row(slot)]);
        }
        Ok(self.open_chunk_at(slot)?.read_slot_roots(slot..slot + 1)?[0])
    }

    /// Returns the outline of the block in `slot`, from its chunk or suffix. `NotFound` for a skipped slot.
    pub fn read_outline(&self, slot: Slot) -> Result<BlockOutline, HistoryError> {
        if let Some(suffix) = self.open_suffix(slot)? {
            return Ok(suffix.outlines[suffix.get_block_row(slot)?].clone());
        }
        let chunk = self.open_chunk_at(slot)?;
        chunk.read_outline(chunk.get_block_row(slot)?)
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
        let retained_anchors = (self.coverage.retained_anchors.values().map(Arc::as_ref))
            .filter(|retained| anchor.get_recent_root(retained.header.slot) == Some(retained.root));
        if let Some(anchor) = retained_anchors.chain([anchor]).find(|anchor| anchor.root == root) {
            return Ok((anchor.header, anchor.get_field_roots()));
        }
        let prefix = get_root_prefix(root);
        let entries = self.coverage.iter_chunks(0);
        for entry in entries.filter(|entry| entry.summary.checkpoint_prefixes.contains(&prefix)) {
            let chunk = self.open_chunk(entry)?;
            let checkpoint = chunk.index.find_checkpoint(&chunk.read_layout()?, root);
            let Some((position, range)) = checkpoint else { continue };
            let header = chunk.read_header(position)?;
            let field_roots = ChunkIndex::decode_field_roots(&self.read_chunk_bytes(entry, range)?);
            // After a crash during a commit, a chunk can be newer than the anchor.
            if header.slot <= anchor.header.slot {
                return Ok((header, field_roots.map_err(|_| chunk.withdraw())?));
            }
        }
        for first_slot in &self.coverage.suffix_slots {
            let suffix = accept_unavailable(self.open_suffix(*first_slot))?.flatten();
            if let Some(checkpoint) = suffix.and_then(|suffix| suffix.find_block(root)) {
                return Ok(checkpoint);
            }
        }
        Err(match self.coverage.iter_missing_chunks().next() {
            Some(_) => HistoryError::NotYetVerified,
            None => HistoryError::NotFound("the root is not a stored finalized checkpoint"),
        })
    }

    pub fn read_period_bytes(&self, period: Period) -> Result<Vec<u8>, HistoryError> {
        self.get_anchor()?.get_period_request(period).ok_or(HistoryError::NotYetVerified)?;
        let entry = self.coverage.get_manifest(period).and_then(|manifest| manifest.record);
        let is_needed = period >= get_period(self.coverage.get_start_slot())
            || self.coverage.is_period_needed_at_any_age(period);
        let location = entry
            .ok_or(if is_needed { HistoryError::NotYetVerified } else { HistoryError::Pruned })?
            .location;
        let (item, tag) = (Item::Period(period, location), Item::get_period_tag(period));
        self.read_item(item, location, tag, location.extent.get_full_range())
    }

    pub fn read_period(&self, period: Period) -> Result<PeriodRecord, HistoryError> {
        decode_checked(&self.read_period_bytes(period)?)
    }

    /// Returns the stored envelope of `slot`, from `file`, if it is that of the linked block.
    pub fn read_payload_bytes(
        &self,
        file: &PayloadFile,
        slot: Slot,
    ) -> Result<Vec<u8>, HistoryError> {
        let block_root = self.read_slot_root(slot)?;
        let bytes = file.read(slot).map_err(StorageError::from)?;
        bytes
            .filter(|bytes| is_envelope_of_block(bytes, block_root))
            .ok_or_else(|| self.shared.withdraw(Item::Payload(slot)))
    }

    pub fn open_payload(
        &self,
        file: &PayloadFile,
        slot: Slot,
    ) -> Result<PayloadReader, HistoryError> {
        let reader = file.open_envelope(slot, self.read_slot_root(slot)?);
        reader.map_err(StorageError::from)?.ok_or_else(|| self.shared.withdraw(Item::Payload(slot)))
    }

    /// Opens the file of the payload of `slot` if that payload is stored.
    pub fn open_payload_file(&self, slot: Slot) -> Result<PayloadFile, HistoryError> {
        if self.coverage.has_payload(slot) {
            Ok(PayloadFile::open(&*self.shared.disk, slot).map_err(StorageError::from)?)
        } else if !self.coverage.is_payload_needed(slot) {
            Err(HistoryError::Pruned)
        } else {
            Err(self.explain_absence(slot))
        }
    }

    pub fn get_payload_commitments(
        &self,
        request: &PayloadRequest,
    ) -> Result<PayloadCommitments, HistoryError> {
        let index = get_payload_chunk_index(request)?;
        if let Some(suffix) = self.open_suffix(request.slots[0])? {
            let rows = request.slots.iter().map(|slot| suffix.get_block_row(*slot));
            let rows = rows.collect::<Result<Vec<_>, _>>()?.into_iter();
            return Ok(PayloadCommitments::new(
                rows.map(|row| (suffix.roots[row], &suffix.outlines[row])),
            ));
        }
        let chunk = self.open_chunk_at(index * SLOTS_PER_CHUNK)?;
        let (layout, included_slots) =
            (chunk.read_layout()?, self.coverage.get_included_slots(chunk.entry));
        let get_row =
            |slot: &Slot| layout.get_row(*slot).filter(|_| included_slots.contains(*slot));
        let rows: Vec<usize> = request
            .slots
            .iter()
            .map(get_row)
            .collect::<Option<_>>()
            .ok_or(HistoryError::NotYetVerified)?;
        let outlines = chunk.read_outlines(rows[0]..rows[rows.len() - 1] + 1)?;
        Ok(PayloadCommitments::new(
            rows.iter().map(|row| (layout.roots[row + 1], &outlines[row - rows[0]])),
        ))
    }
}

pub fn get_payload_chunk_index(request: &PayloadRequest) -> Result<u64, HistoryError> {
    let message = "slots must be increasing, of one chunk, and at least one";
    request.get_chunk_index().ok_or_else(|| HistoryError::BadRequest(message.into()))
}

/// Decodes bytes that passed a verifier and their checksum.
pub fn decode_checked<T: Decode>(bytes: &[u8]) -> Result<T, HistoryError> {
    T::from_ssz_bytes(bytes).map_err(|error| {
        StorageError::Damaged(format!("a history item is invalid: {error:?}")).into()
    })
}
