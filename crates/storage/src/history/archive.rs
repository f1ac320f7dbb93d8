//! Turns the blocks that this node finalized into history. Everything built here passes the same
//! verifiers as a peer's response, and whatever cannot be built stays missing for backfill.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{
    AnchorData, CHUNK_DEPTH, CHUNKS_PER_PERIOD, ChunkContents, ChunkRequest, HistoryAnchor,
    PayloadRequest, PeriodRecord, PeriodRequest, TARGET_PAYLOAD_RESPONSE_BYTES, VerifyError,
    build_update, encode_payload_response,
};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::merkle::merkleize;
use cassowary_types::{
    BeaconBlockHeader, BlockRecord, Encode, Period, Root, SignedExecutionPayloadEnvelope, Slot,
    SyncCommittee, SyncCommittees, get_period, get_start_slot,
};

use super::HistoryError::{self, NotYetVerified};
use super::{HistoryStore, accept_unavailable};
use crate::{ChainStore, StorageError};

/// Blocks that this node finalized itself: consecutive, and up to the anchor's block.
pub trait BlockSource {
    /// Returns the slot of the oldest record.
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError>;
    /// Returns the last record at or before `slot`.
    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError>;
    /// Returns the payload of the record's block.
    fn get_payload(
        &self,
        record: &BlockRecord,
    ) -> Result<Option<Arc<SignedExecutionPayloadEnvelope>>, StorageError>;
    /// Returns the payload of the last block at or before `slot`, if possible without reading that block.
    fn get_payload_at(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<SignedExecutionPayloadEnvelope>>, StorageError> {
        self.get_record_at(slot)?.map_or(Ok(None), |record| self.get_payload(&record))
    }
}

impl HistoryStore {
    /// Moves to `anchor`, turns the blocks of `source` into verified chunks, period records and
    /// payloads, and commits. Returns the slot before which `source` is no longer needed, except for
    /// its last block before that slot. Call it when finality advances, and when a peer has
    /// delivered a chunk that `source` continues.
    pub fn archive(
        &mut self,
        anchor: Arc<HistoryAnchor>,
        source: &dyn BlockSource,
    ) -> Result<Slot, StorageError> {
        let previous_anchor = self.staged.anchor.clone();
        let source_end_slot = anchor.get_slot();
        let anchor = self.stage_anchor(anchor)?;
        let mut needed_slot =
            if source_end_slot == anchor.get_slot() { source_end_slot } else { 0 };
        // The source of an older anchor lacks the newest blocks, so it waits until it catches up.
        if let Some(first_slot) =
            source.get_first_slot()?.filter(|_| source_end_slot == anchor.get_slot())
        {
            let mut archiver = Archiver { store: self, anchor: &anchor, previous_anchor, source };
            needed_slot = needed_slot.min(archiver.archive_chunks(first_slot)?);
            archiver.archive_periods(first_slot)?;
            archiver.archive_payloads(first_slot)?;
        }
        self.check_suffixes()?;
        self.commit()?;
        Ok(needed_slot)
    }

    /// Stores the retained payloads that `chain` drops if it is initialized with `anchor`, and commits.
    /// Each is served once a chunk shows that it is included, and withdrawn if that has another block.
    /// The finalized blocks that still wait for their chunk are stored too.
    pub fn keep_payloads(
        &mut self,
        anchor: &HistoryAnchor,
        chain: &ChainStore,
    ) -> Result<(), StorageError> {
        let data = anchor.get_data();
        if chain.has_block(data.root) || chain.has_block(data.header.parent_root) {
            return Ok(());
        }
        let retention = self.staged.options.payload_retention;
        let slots = retention.get_first_kept_slot(data.header.slot)..data.header.slot;
        self.prune_payload_files(slots.start)?;
        self.keep_finalized_blocks(chain)?;
        // No later chunk checks a payload up to the history's anchor, and the log still has pruned forks.
        let archived = self.staged.anchor.clone();
        let is_unarchived_or_canonical = |slot, root| {
            archived
                .as_ref()
                .is_none_or(|it| slot > it.header.slot || it.get_recent_root(slot) == Some(root))
        };
        let mut dropped =
            chain.find_dropped_payloads(anchor.get_registry(), is_unarchived_or_canonical)?;
        let keys = (dropped.list_newest_chain().into_iter())
            .chain(chain.iter_payload_keys(slots.clone()))
            .chain(dropped.list_keys());
        let mut copied_indices = BTreeSet::new();
        let copy_payloads = || {
            for (slot, root) in keys.filter(|key| slots.contains(&key.0)) {
                let mut expected_roots =
                    archived.iter().chain([data]).filter_map(|it| it.get_recent_root(slot));
                if !self.staged.has_payload(slot)
                    && expected_roots.all(|expected| expected == root)
                    && let Some(envelope) =
                        accept_unavailable(require_present(match chain.has_payload(root) {
                            true => chain.read_payload_bytes(root),
                            false => dropped.read_payload(slot, root),
                        }))?
                {
                    copied_indices.insert(slot / SLOTS_PER_CHUNK);
                    self.write_payload(slot, &envelope)?;
                }
            }
            self.staged.lost_items.chunk_indices.extend(&copied_indices);
            if copied_indices.is_empty() { Ok(()) } else { self.commit() }
        };
        let result = copy_payloads();
        if result.is_err() {
            tracing::error!(
                "cannot copy the stored payloads before the checkpoint; on a full disk, free as much \
                 space as chain/ takes, or delete payloads with a lower --payload-retention"
            );
            // Every other kind of start would fail on a disk that the copy has filled.
            self.discard_uncommitted_payloads(copied_indices)?;
        }
        result
    }

    /// Writes a suffix for each missing chunk that `chain` has finalized to its end.
    fn keep_finalized_blocks(&mut self, chain: &ChainStore) -> Result<(), StorageError> {
        let first_slot = chain.get_first_finalized_slot().unwrap_or(Slot::MAX);
        let end_slot = chain.get_finalized().map_or(0, |it| get_start_slot(it.epoch));
        for index in first_slot / SLOTS_PER_CHUNK..end_slot / SLOTS_PER_CHUNK {
            if u64::from(self.staged.get_chunk_slot_count(index)) < SLOTS_PER_CHUNK {
                let slots = index * SLOTS_PER_CHUNK..(index + 1) * SLOTS_PER_CHUNK;
                self.write_suffix(&read_last_records(chain, slots)?.0)?;
            }
        }
        Ok(())
    }

    /// Stores the payload of `record` from `source`, if it is retained, not yet stored, and valid.
    fn copy_payload(
        &mut self,
        anchor: &HistoryAnchor,
        source: &dyn BlockSource,
        record: &BlockRecord,
    ) -> Result<(), StorageError> {
        let block = &record.block.message;
        let bid = block.get_bid();
        if !self.staged.has_payload(block.slot)
            && block.slot >= self.staged.get_payload_start_slot()
            && let Some(envelope) = accept_unavailable(require_present(source.get_payload(record)))?
            && let Some(signer) =
                anchor.get_registry().get_bid_signer(bid.builder_index, block.proposer_index)
            && envelope.verify(record.root, bid, signer, anchor.get_config()).is_ok()
        {
            self.write_payload(block.slot, &envelope.as_ssz_bytes())?;
        }
        Ok(())
    }
}

struct Archiver<'a> {
    store: &'a mut HistoryStore,
    anchor: &'a HistoryAnchor,
    previous_anchor: Option<Arc<AnchorData>>,
    source: &'a dyn BlockSource,
}

/// Treats data that is absent from the source, or damaged there, as not available.
fn require_present<T>(result: Result<Option<T>, StorageError>) -> Result<T, HistoryError> {
    match result {
        Ok(Some(value)) => Ok(value),
        Ok(None) | Err(StorageError::Damaged(_)) => Err(NotYetVerified),
        Err(error) => Err(error.into()),
    }
}

/// Returns the records that `source` has in `slots` after the last damaged one, in slot order, and whether
/// one is damaged. That includes the parent of the first, which a chunk needs.
fn read_last_records(
    source: &dyn BlockSource,
    slots: Range<Slot>,
) -> Result<(Vec<BlockRecord>, bool), StorageError> {
    let first_slot = source.get_first_slot()?.unwrap_or(Slot::MAX);
    let (mut records, mut end_slot, mut is_damaged) = (Vec::new(), slots.end, false);
    while end_slot > first_slot {
        let record = accept_unavailable(require_present(source.get_record_at(end_slot - 1)))?;
        is_damaged = record.is_none();
        let Some(record) = record.filter(|it| it.block.message.slot >= slots.start) else { break };
        end_slot = record.block.message.slot;
        records.push(record);
    }
    records.reverse();
    Ok((records, is_damaged))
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

impl Archiver<'_> {
    fn get_record_at(&self, slot: Slot) -> Result<BlockRecord, HistoryError> {
        require_present(self.source.get_record_at(slot))
    }

    /// Returns the first record at or after `start_slot`.
    fn find_record_from(&self, start_slot: Slot) -> Result<BlockRecord, HistoryError> {
        let (mut slots, mut result) = (start_slot..self.anchor.get_slot() + 1, Err(NotYetVerified));
        while !slots.is_empty() {
            let middle_slot = slots.start.midpoint(slots.end);
            let record = self.get_record_at(middle_slot)?;
            match record.block.message.slot {
                slot if slot < start_slot => slots.start = middle_slot + 1,
                slot => (slots.end, result) = (slot, Ok(record)),
            }
        }
        result
    }

    /// Returns the first slot of the oldest chunk whose blocks the source has to keep.
    fn archive_chunks(&mut self, first_slot: Slot) -> Result<Slot, StorageError> {
        let (anchor, mut missing_requests) = (self.anchor, Vec::new());
        for request in
            (first_slot / SLOTS_PER_CHUNK..).map_while(|index| anchor.get_chunk_request(index))
        {
            if self.store.staged.get_chunk_slot_count(request.index) < request.slot_count
                && accept_unavailable(self.archive_chunk(request))?.is_none()
            {
                missing_requests.push(request);
            }
        }
        let mut needed_slot = Slot::MAX;
        for slots in missing_requests.iter().map(ChunkRequest::get_slots) {
            let coverage = &self.store.staged;
            let is_needed = coverage.is_chunk_in_history(slots.start / SLOTS_PER_CHUNK);
            let age = anchor.get_slot().saturating_sub(slots.end);
            // Backfill normally delivers a needed chunk long before the source has grown much.
            let is_expired =
                age > SLOTS_PER_PERIOD || slots.end < coverage.get_payload_start_slot();
            let is_released = (!is_needed || is_expired)
                && (self.archive_suffix(slots.clone(), is_expired)?
                    || !is_needed && age > SLOTS_PER_PERIOD);
            if !is_released {
                needed_slot = needed_slot.min(slots.start);
            }
        }
        Ok(needed_slot)
    }

    /// Stores the blocks that the source has at the end of `slots`, those of a missing chunk, and their
    /// included payloads. Returns whether that is final, because a later chunk has the last one's child.
    /// Backfill fetches a chunk with a damaged block, and the source keeps the earlier ones until `is_expired`.
    fn archive_suffix(
        &mut self,
        slots: Range<Slot>,
        is_expired: bool,
    ) -> Result<bool, StorageError> {
        let index = slots.start / SLOTS_PER_CHUNK;
        let (records, is_damaged) = read_last_records(self.source, slots.clone())?;
        if is_damaged
            && self.store.staged.get_stored_chunk(index).is_none()
            && self.store.staged.lost_items.chunk_indices.insert(index)
        {
            tracing::warn!(?slots, "a finalized block is damaged, and its chunk is fetched");
        }
        let Some(last) = accept_unavailable(self.get_record_at(slots.end - 1))? else {
            return Ok(false);
        };
        let child_chunk = self.store.staged.find_child_chunk(index, last.block.message.slot);
        let mut included_hash = child_chunk.map(|entry| entry.summary.first_parent_payload_hash);
        let is_final = included_hash.is_some();
        if !is_final && let Some(child) = accept_unavailable(self.find_record_from(slots.end))? {
            included_hash = Some(child.block.message.get_bid().parent_payload_hash);
        }
        for record in records.iter().rev() {
            let bid = record.block.message.get_bid();
            if included_hash == Some(bid.payload_hash) {
                self.store.copy_payload(self.anchor, self.source, record)?;
            }
            included_hash = Some(bid.parent_payload_hash);
        }
        self.store.write_suffix(&records)?;
        Ok(is_final && (!is_damaged || is_expired))
    }

    /// Returns the stored prefix of the chunk, extended with the source's blocks.
    fn build_chunk(&mut self, request: ChunkRequest) -> Result<ChunkContents, HistoryError> {
        let snapshot = self.store.get_staged_snapshot();
        let (mut contents, mut start_slot) = (ChunkContents::default(), request.get_slots().start);
        // An unlinked prefix is verified again with the rest, unless the source has its blocks too.
        let has_all_blocks = self.source.get_first_slot()? <= Some(start_slot.saturating_sub(1));
        let unlinked_entry =
            snapshot.coverage.get_stored_chunk(request.index).filter(|_| !has_all_blocks);
        if let Some(entry) = snapshot.coverage.get_chunk(request.index).or(unlinked_entry)
            && let Some(body) = accept_unavailable(snapshot.read_chunk_body(entry))?
        {
            contents = require_valid(ChunkContents::decode(entry.get_request(), &body))?;
            start_slot = entry.get_request().get_slots().end;
        }
        let first_record = self.get_record_at(start_slot.saturating_sub(1))?;
        let (mut records, mut slot) = (Vec::new(), request.get_slots().end - 1);
        loop {
            let record = self.get_record_at(slot)?;
            if record.block.message.slot <= first_record.block.message.slot {
                break;
            }
            slot = record.block.message.slot - 1;
            records.push(record);
        }
        records.push(first_record);
        records.reverse();
        contents.extend(request, &records);
        Ok(contents)
    }

    /// Returns the block root of each slot of `request`. Those before the source's first block, as
    /// in the chunk of a join, come from the previous anchor.
    fn compute_slot_roots(&mut self, request: ChunkRequest) -> Result<Vec<Root>, HistoryError> {
        if let Some(contents) = accept_unavailable(self.build_chunk(request))? {
            return Ok(contents.compute_layout(request).get_slot_roots());
        }
        let get_root = |slot| match accept_unavailable(self.get_record_at(slot))? {
            Some(record) => Ok(record.root),
            None => (self.previous_anchor.as_ref().and_then(|it| it.get_recent_root(slot)))
                .ok_or(NotYetVerified),
        };
        request.get_slots().map(get_root).collect()
    }

    fn archive_chunk(&mut self, mut request: ChunkRequest) -> Result<(), HistoryError> {
        let mut contents = self.build_chunk(request)?;
        if request.has_branch {
            let manifest = self.store.staged.get_manifest(request.get_period());
            let mut tree = manifest.map(|manifest| manifest.tree.clone()).unwrap_or_default();
            tree.complete_branch(request.index, |index| {
                // Only a chunk that no anchor's `block_roots` held needs this.
                let sibling = ChunkRequest { index, ..request };
                let roots = accept_unavailable(self.compute_slot_roots(sibling))?;
                Ok::<_, StorageError>(roots.map(|roots| merkleize(&roots, CHUNK_DEPTH)))
            })?;
            contents.branch = tree.get_branch(request.index);
            request.has_branch = contents.branch.is_some();
        }
        let response = require_valid(contents.encode())?;
        let chunk = require_valid(self.anchor.verify_chunk(request, response.into()))?;
        Ok(self.store.put_chunk(&chunk)?)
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
        let chunk = snapshot.open_chunk_at(slot)?;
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
        let first_slot = self
            .store
            .staged
            .iter_chunks(first_index)
            .find_map(|entry| entry.summary.block_slots.iter_slots(entry.index).next());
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

    fn archive_payloads(&mut self, first_slot: Slot) -> Result<(), StorageError> {
        let coverage = self.store.staged.clone();
        for request in coverage.iter_missing_payloads(first_slot) {
            let (mut batch, mut envelopes, mut byte_count) = (Vec::new(), Vec::new(), 0);
            for slot in request.slots {
                let envelope = require_present(self.source.get_payload_at(slot));
                let Some(envelope) = accept_unavailable(envelope)? else { continue };
                byte_count += envelope.ssz_bytes_len();
                if byte_count > TARGET_PAYLOAD_RESPONSE_BYTES {
                    accept_unavailable(
                        self.archive_payload_batch(std::mem::take(&mut batch), &envelopes),
                    )?;
                    (envelopes, byte_count) = (Vec::new(), envelope.ssz_bytes_len());
                }
                batch.push(slot);
                envelopes.push(envelope.as_ssz_bytes());
            }
            accept_unavailable(self.archive_payload_batch(batch, &envelopes))?;
        }
        Ok(())
    }

    fn archive_payload_batch(
        &mut self,
        slots: Vec<Slot>,
        envelopes: &[Vec<u8>],
    ) -> Result<(), HistoryError> {
        if slots.is_empty() {
            return Ok(());
        }
        let commitments =
            self.store.get_staged_snapshot().get_payload_commitments(&PayloadRequest { slots })?;
        let payloads = require_valid(
            self.anchor.verify_payloads(&commitments, encode_payload_response(envelopes)),
        )?;
        Ok(self.store.put_payloads(&payloads)?)
    }
}
