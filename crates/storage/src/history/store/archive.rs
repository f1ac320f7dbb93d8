//! Turns the blocks that this node finalized into history. They pass the hash checks of a peer's response, and
//! whatever cannot be built stays missing for backfill. Their import has verified the proposers' signatures.

use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{
    AnchorData, CHUNKS_PER_PERIOD, ChunkEncoder, ChunkRequest, HistoryAnchor, PeriodRecord,
    PeriodRequest, VerifiedChunk, VerifyError, build_update,
};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{
    BeaconBlockHeader, BlockRecord, Encode, Period, Slot, SyncCommittee, SyncCommittees,
    get_period, get_start_slot,
};

use super::HistoryStore;
use crate::StorageError;
use crate::history::HistoryError::{self, NotYetVerified};
use crate::history::accept_unavailable;
use crate::history::coverage::get_chunk_slots;

/// The blocks of a chunk beyond this size are read a second time instead of retained.
const MAX_RETAINED_BLOCK_BYTES: usize = 8 * 1024 * 1024;

/// The slot of a block, and its record if that is retained.
type SourceRecord = (Slot, Option<BlockRecord>);

/// Blocks that this node finalized itself: consecutive, and up to its finalized block.
pub trait BlockSource {
    /// Returns the slot of the oldest record.
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError>;
    /// Returns the last record at or before `slot`.
    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError>;
    /// Returns the start of a chunk. Earlier blocks have no valid signatures, so only their records are stored.
    fn get_first_signed_slot(&self) -> Slot {
        0
    }
}

impl HistoryStore {
    /// Stores the blocks of `source`, which ends with the block of `anchor`, moves to `anchor`, and commits.
    /// Returns the slot before which `source` is no longer needed, except for its last block before that
    /// slot: the history has all its blocks that are readable.
    pub fn archive(
        &mut self,
        anchor: Arc<HistoryAnchor>,
        source: &dyn BlockSource,
    ) -> Result<Slot, StorageError> {
        let (previous_anchor, last_slot) = (self.staged.anchor.clone(), anchor.get_slot());
        self.is_anchor_unproven = !self.get_staged_snapshot().check_anchor(anchor.get_data())?;
        let first_slot = source.get_first_slot()?.filter(|_| !self.is_anchor_unproven);
        let mut needed_slot = 0;
        if let Some(first_slot) = first_slot {
            needed_slot = self.archive_blocks(source, first_slot..last_slot + 1)?;
        }
        self.stage_anchor(anchor.clone())?;
        if let Some(first_slot) = first_slot.filter(|_| last_slot == self.staged.get_anchor_slot())
        {
            Archiver { store: self, anchor: &anchor, previous_anchor, source }
                .archive_periods(first_slot)?;
        }
        self.commit()?;
        Ok(needed_slot)
    }

    /// Prepares a jump to `anchor`, in which `source` drops all its blocks, and commits. It stores those up to
    /// the finalized one in `finalized_slot`. For the payloads of the others, backfill fetches the chunks.
    pub fn prepare_jump(
        &mut self,
        anchor: &HistoryAnchor,
        source: &dyn BlockSource,
        finalized_slot: Slot,
    ) -> Result<(), StorageError> {
        let Some(first_slot) = source.get_first_slot()? else { return Ok(()) };
        self.archive_blocks(source, first_slot..finalized_slot + 1)?;
        let kept_slot =
            self.staged.shares.payload_retention.get_first_unexpired_slot(anchor.get_slot());
        self.payload_batch.commit()?;
        for (slot, _) in
            self.shared.payloads.list(finalized_slot.max(kept_slot)..anchor.get_slot())?
        {
            if slot > finalized_slot && self.staged.find_part(slot).is_none() {
                self.staged.edit_entry(slot / SLOTS_PER_CHUNK).has_lost_blocks = true;
            }
        }
        self.commit()
    }

    /// Stores the blocks of `source` in `slots`. Returns the first slot that is not stored although its block
    /// is readable, or else the last one.
    fn archive_blocks(
        &mut self,
        source: &dyn BlockSource,
        slots: Range<Slot>,
    ) -> Result<Slot, StorageError> {
        let mut needed_slot = slots.end - 1;
        for index in slots.start / SLOTS_PER_CHUNK..slots.end.div_ceil(SLOTS_PER_CHUNK) {
            let chunk_slots = get_chunk_slots(index);
            let mut start_slot = slots.start.max(chunk_slots.start);
            if let Some(part) = self.staged.find_block_part(start_slot) {
                let proven_end_slot = part.summary.end_slot.min(self.staged.get_anchor_slot() + 1);
                start_slot = start_slot.max(proven_end_slot);
            }
            let mut end_slot = slots.end.min(chunk_slots.end);
            while start_slot < end_slot {
                let (records, damaged_slot) =
                    read_records(source, slots.start, start_slot..end_slot)?;
                let request = ChunkRequest {
                    index,
                    slot_count: (end_slot - chunk_slots.start) as u16,
                    has_branch: false,
                };
                if records
                    .last()
                    .is_some_and(|(slot, _)| damaged_slot.is_none() || *slot >= chunk_slots.start)
                {
                    let is_signed = chunk_slots.start >= source.get_first_signed_slot();
                    match accept_unavailable(build_chunk(source, request, records))? {
                        Some(chunk) if is_signed => self.put_chunk(&chunk)?,
                        Some(chunk) => self.put_records(chunk.get_records())?,
                        None => needed_slot = needed_slot.min(start_slot),
                    }
                }
                let Some(slot) = damaged_slot else { break };
                if self.staged.find_block_part(slot).is_none() || slot < chunk_slots.start {
                    tracing::warn!(slot, "a finalized block is damaged, and its chunk is fetched");
                    self.staged.edit_entry(index).has_lost_blocks = true;
                }
                end_slot = slot;
            }
        }
        Ok(needed_slot)
    }
}

/// Treats data that is absent from the source, or damaged there, as not available.
fn read_record_at(source: &dyn BlockSource, slot: Slot) -> Result<BlockRecord, HistoryError> {
    match source.get_record_at(slot) {
        Ok(Some(record)) => Ok(record),
        Ok(None) | Err(StorageError::Damaged(_)) => Err(NotYetVerified),
        Err(error) => Err(error.into()),
    }
}

/// Returns the records of `slots` and the one before them, as far back as `source` has them from `first_slot`
/// on. If damage ends them, also returns the last slot that has the damaged block's root.
fn read_records(
    source: &dyn BlockSource,
    first_slot: Slot,
    slots: Range<Slot>,
) -> Result<(Vec<SourceRecord>, Option<Slot>), StorageError> {
    let mut byte_count = 0;
    let (mut records, mut end_slot, mut damaged_slot) = (Vec::new(), slots.end, None);
    while end_slot > first_slot && end_slot >= slots.start {
        let Some(record) = accept_unavailable(read_record_at(source, end_slot - 1))? else {
            damaged_slot = Some(end_slot - 1);
            break;
        };
        end_slot = record.block.message.slot;
        byte_count += record.block.ssz_bytes_len();
        records.push((end_slot, (byte_count <= MAX_RETAINED_BLOCK_BYTES).then_some(record)));
    }
    records.reverse();
    Ok((records, damaged_slot))
}

fn build_chunk(
    source: &dyn BlockSource,
    request: ChunkRequest,
    records: Vec<SourceRecord>,
) -> Result<VerifiedChunk, HistoryError> {
    let mut encoder = ChunkEncoder::new(request);
    for (slot, record) in records {
        let record = record.map_or_else(|| read_record_at(source, slot), Ok)?;
        require_valid(encoder.push_record(record.block, record.field_roots))?;
    }
    require_valid(VerifiedChunk::restore(request, encoder.into_body().into()))
}

fn require_valid<T>(result: Result<T, VerifyError>) -> Result<T, HistoryError> {
    result.map_err(|error| {
        if let VerifyError::Invalid(_) = error {
            tracing::warn!(%error, "history built from this node's blocks is invalid");
            metrics::counter!("cassowary_history_archive_failures_total").increment(1);
        }
        NotYetVerified
    })
}

/// Builds period records.
struct Archiver<'a> {
    store: &'a mut HistoryStore,
    anchor: &'a HistoryAnchor,
    previous_anchor: Option<Arc<AnchorData>>,
    source: &'a dyn BlockSource,
}

impl Archiver<'_> {
    fn get_record_at(&self, slot: Slot) -> Result<BlockRecord, HistoryError> {
        read_record_at(self.source, slot)
    }

    fn archive_periods(&mut self, first_slot: Slot) -> Result<(), StorageError> {
        let anchor = self.anchor;
        for request in
            (get_period(first_slot)..).map_while(|period| anchor.get_period_request(period))
        {
            if self.store.staged.get_stored_period(request.period) != Some(request) {
                accept_unavailable(self.archive_period(request))?;
            }
        }
        Ok(())
    }

    fn archive_period(&mut self, request: PeriodRequest) -> Result<(), HistoryError> {
        let last_slot = ((request.period + 1) * SLOTS_PER_PERIOD - 1).min(self.anchor.get_slot());
        let last_header = self.get_header_at(last_slot)?;
        let mut record =
            PeriodRecord { sync_committee: None, update: None, preceding_header: None };
        if get_period(last_header.slot) < request.period {
            record.preceding_header = Some(last_header);
        } else {
            let (current_committee, next_committee) = self.find_committees(request.period)?;
            record.sync_committee = Some(current_committee);
            if let Some(attested_slot) = request.signature_slot.checked_sub(1) {
                let sync_data = self
                    .anchor
                    .get_data()
                    .get_best_sync_data(request.period)
                    .ok_or(NotYetVerified)?;
                let attested = self.get_record_at(attested_slot)?;
                let finalized_header =
                    if attested.finalized.root == self.anchor.get_config().genesis_block_root {
                        BeaconBlockHeader::default()
                    } else {
                        self.get_header_at(get_start_slot(attested.finalized.epoch))?
                    };
                record.update = Some(build_update(
                    sync_data,
                    &attested,
                    finalized_header,
                    next_committee.ok_or(NotYetVerified)?,
                ));
            }
        }
        let period =
            require_valid(self.anchor.verify_period(request, record.as_ssz_bytes().into()))?;
        Ok(self.store.put_period(&period)?)
    }

    /// Returns the header of the last block at or before `slot`, from the source or from history.
    fn get_header_at(&mut self, slot: Slot) -> Result<BeaconBlockHeader, HistoryError> {
        if let Some(record) = accept_unavailable(self.get_record_at(slot))? {
            return Ok(record.block.message.compute_header());
        }
        let snapshot = self.store.get_staged_snapshot();
        let chunk = snapshot.open_records_at(slot)?;
        chunk.read_header(chunk.index.get_position(slot))
    }

    /// Returns the committee of `period` and the next, from the first of these that has them: an
    /// anchor in that period, its first block, its stored record.
    fn find_committees(
        &mut self,
        period: Period,
    ) -> Result<(SyncCommittee, Option<SyncCommittee>), HistoryError> {
        let split = |committees: &SyncCommittees| {
            (committees.current.clone(), Some(committees.next.clone()))
        };
        let mut anchors = [self.anchor.get_data()].into_iter().chain(&self.previous_anchor);
        if let Some(anchor) = anchors.find(|anchor| get_period(anchor.header.slot) == period) {
            return Ok(split(&anchor.sync_committees));
        }
        let first_index = period * CHUNKS_PER_PERIOD;
        let first_slot =
            self.store.staged.iter_parts(first_index).find_map(|part| {
                part.summary.block_slots.iter_slots(part.summary.get_index()).next()
            });
        if let Some(slot) = first_slot.filter(|slot| get_period(*slot) == period)
            && let Some(record) = accept_unavailable(self.get_record_at(slot))?
            && let Some(committees) = &record.sync_committees
        {
            return Ok(split(committees));
        }
        let record = self.store.get_staged_snapshot().read_period(period)?;
        Ok((
            record.sync_committee.ok_or(NotYetVerified)?,
            record.update.map(|update| update.next_sync_committee),
        ))
    }
}
