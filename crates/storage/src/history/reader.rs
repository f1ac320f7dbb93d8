//! The queries that history answers, for clients and for peers.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::{
    AnchorData, ChunkRequest, PayloadCommitments, PayloadRequest, PeriodRequest,
    TARGET_PAYLOAD_RESPONSE_BYTES, encode_payload_response, write_roots,
};
use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::{CURRENT_SYNC_COMMITTEE_FIELD, SLOTS_PER_CHUNK};
use cassowary_types::p2p::MAX_FINALIZED_BLOCKS_RESPONSE_BYTES;
use cassowary_types::{
    Encode, FixedVector, LightClientBootstrap, LightClientHeader, LightClientUpdate, Period, Root,
    RulesProof, SignedBeaconBlock, SignedBeaconBlockHeader, SignedExecutionPayloadEnvelope, Slot,
    get_period,
};
use ssz::BYTES_PER_LENGTH_OFFSET;

use super::payload_file::PayloadFile;
use super::snapshot::{Shared, Snapshot, decode_checked, get_payload_chunk_index};
use super::{HistoryCoverage, HistoryError, MAX_RECORD_RANGE_SLOTS};
use crate::{PayloadReader, StorageError};

/// Thread-safe reads of committed history. A read that finds damaged data withdraws it from the
/// coverage and returns `NotYetVerified`.
#[derive(Clone)]
pub struct HistoryReader(pub(super) Arc<Shared>);

impl HistoryReader {
    pub fn get_coverage(&self) -> Arc<HistoryCoverage> {
        self.0.get_snapshot().coverage
    }

    /// Fails if the store would refuse `anchor` as that of another chain.
    pub fn check_anchor(&self, anchor: &AnchorData) -> Result<(), StorageError> {
        let unproven_coverage = self.0.published.read().unproven_coverage.clone();
        let coverage = unproven_coverage.unwrap_or_else(|| self.get_coverage());
        Snapshot { shared: &self.0, coverage }.check_anchor(anchor).map(drop)
    }

    /// Proves `slot` against the finalized checkpoint `trusted_root`, by default the anchor.
    pub fn get_record(
        &self,
        slot: Slot,
        trusted_root: Option<Root>,
    ) -> Result<HistoryRecord, HistoryError> {
        Ok(self.get_records(slot, 1, trusted_root)?.swap_remove(0))
    }

    /// Returns all `slot_count` records, against one trusted root, or an error.
    pub fn get_records(
        &self,
        start_slot: Slot,
        slot_count: u64,
        trusted_root: Option<Root>,
    ) -> Result<Vec<HistoryRecord>, HistoryError> {
        let end_slot = start_slot
            .checked_add(slot_count)
            .filter(|_| (1..=MAX_RECORD_RANGE_SLOTS).contains(&slot_count));
        let end_slot = end_slot.ok_or_else(|| {
            HistoryError::BadRequest(format!(
                "cannot return {slot_count} slots from slot {start_slot}: expected 1 to {MAX_RECORD_RANGE_SLOTS} slots that end below 2^64"
            ))
        })?;
        self.0.get_snapshot().prove_slots(start_slot..end_slot, trusted_root)
    }

    /// Returns the slot of a finalized checkpoint block, or of a block of the last 8,192 slots.
    pub fn find_block_slot(&self, root: Root) -> Result<Slot, HistoryError> {
        let snapshot = self.0.get_snapshot();
        match snapshot.get_anchor()?.find_recent_slot(root) {
            Some(slot) => Ok(slot),
            None => Ok(snapshot.find_checkpoint(root)?.0.slot),
        }
    }

    /// `NotFound` for a skipped slot.
    pub fn get_header(&self, slot: Slot) -> Result<SignedBeaconBlockHeader, HistoryError> {
        Ok(self.0.get_snapshot().read_outline(slot)?.header)
    }

    /// `NotFound` for a skipped slot.
    pub fn get_block(&self, slot: Slot) -> Result<SignedBeaconBlock, HistoryError> {
        let snapshot = self.0.get_snapshot();
        if let Some(suffix) = snapshot.open_suffix(slot)? {
            let (row, first_slot) =
                (suffix.get_block_row(slot)?, suffix.outlines[0].header.message.slot);
            return Ok(snapshot.read_suffix(first_slot)?.swap_remove(row).block);
        }
        let chunk = snapshot.open_chunk_at(slot)?;
        let row = chunk.get_block_row(slot)?;
        Ok(chunk.read_blocks(&chunk.read_layout()?, row..row + 1)?.swap_remove(0))
    }

    /// Returns consecutive blocks from `start_slot` on: those of the first chunk or suffix that has any, as
    /// far as their SSZ list fits `MAX_FINALIZED_BLOCKS_RESPONSE_BYTES`.
    pub fn get_blocks(&self, start_slot: Slot) -> Result<Vec<SignedBeaconBlock>, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let mut byte_count = 0;
        let mut has_room = |block: &SignedBeaconBlock| {
            byte_count += BYTES_PER_LENGTH_OFFSET + block.ssz_bytes_len();
            byte_count <= MAX_FINALIZED_BLOCKS_RESPONSE_BYTES
        };
        if let Some(first_slot) = snapshot.coverage.find_suffix(start_slot) {
            let blocks = snapshot.read_suffix(first_slot)?.into_iter().map(|record| record.block);
            let blocks = blocks.filter(|block| block.message.slot >= start_slot);
            return match Vec::from_iter(blocks.take_while(has_room)) {
                blocks if blocks.is_empty() => {
                    self.get_blocks((start_slot + 1).next_multiple_of(SLOTS_PER_CHUNK))
                }
                blocks => Ok(blocks),
            };
        }
        let mut entry = snapshot.get_chunk_from(start_slot)?;
        while entry.summary.block_slots.get_last_slot(entry.index) < Some(start_slot) {
            entry = snapshot.get_chunk_from(entry.get_request().get_slots().end)?;
        }
        let chunk = snapshot.open_chunk(entry)?;
        let layout = chunk.read_layout()?;
        let first_row = layout.slots.partition_point(|slot| *slot < start_slot);
        let anchor_slot = snapshot.coverage.get_anchor_slot();
        let mut blocks = Vec::new();
        for rows in layout.iter_groups().filter(|rows| rows.end > first_row) {
            for block in chunk.read_blocks(&layout, rows.start.max(first_row)..rows.end)? {
                if !has_room(&block) || block.message.slot > anchor_slot {
                    return Ok(blocks);
                }
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// `NotFound` for a skipped slot, and for a payload that was not included.
    pub fn get_payload(&self, slot: Slot) -> Result<SignedExecutionPayloadEnvelope, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let file = Self::open_included_payload(&snapshot, slot)?;
        decode_checked(&snapshot.read_payload_bytes(&file, slot)?)
    }

    /// Like `get_payload`, for a caller that needs one piece at a time.
    pub fn open_payload(&self, slot: Slot) -> Result<PayloadReader, HistoryError> {
        let snapshot = self.0.get_snapshot();
        snapshot.open_payload(&Self::open_included_payload(&snapshot, slot)?, slot)
    }

    /// Returns the number of bytes that `get_payload` would read.
    pub fn get_payload_length(&self, slot: Slot) -> Result<usize, HistoryError> {
        let file = Self::open_included_payload(&self.0.get_snapshot(), slot)?;
        let extent = file.read_extent(slot, u64::MAX).map_err(StorageError::from)?;
        Ok(extent.map_or(0, |extent| extent.length as usize))
    }

    fn open_included_payload(snapshot: &Snapshot, slot: Slot) -> Result<PayloadFile, HistoryError> {
        let is_included = match snapshot.open_suffix(slot)? {
            Some(suffix) => snapshot.is_payload_included(&suffix, slot)?,
            None => {
                let entry = snapshot.get_chunk_at(slot)?;
                if !snapshot.coverage.is_verified(slot) {
                    return Err(HistoryError::NotYetVerified);
                }
                snapshot.coverage.get_included_slots(entry).contains(slot)
            }
        };
        if !is_included {
            return Err(HistoryError::NotFound("the slot has no included payload"));
        }
        snapshot.open_payload_file(slot)
    }

    pub fn get_rules_proof(&self, checkpoint_root: Root) -> Result<RulesProof, HistoryError> {
        let state = self.0.get_snapshot().get_trusted_state(checkpoint_root)?;
        Ok(RulesProof::from_field_tree(&state.field_tree))
    }

    pub fn get_bootstrap(
        &self,
        checkpoint_root: Root,
    ) -> Result<LightClientBootstrap, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let (anchor, state) =
            (snapshot.get_anchor()?, snapshot.get_trusted_state(checkpoint_root)?);
        let period = get_period(state.header.slot);
        let current_sync_committee = if period == get_period(anchor.header.slot) {
            anchor.sync_committees.current.clone()
        } else {
            match snapshot.read_period(period) {
                Ok(record) => record.sync_committee.ok_or(HistoryError::NotYetVerified)?,
                Err(error) => snapshot
                    .coverage
                    .find_retained_committee(period, state.sync_committee_root)
                    .ok_or(error)?
                    .clone(),
            }
        };
        let branch = state.field_tree.iter_branch(CURRENT_SYNC_COMMITTEE_FIELD).collect();
        Ok(LightClientBootstrap {
            header: LightClientHeader { beacon: state.header },
            current_sync_committee,
            current_sync_committee_branch: FixedVector::new(branch).unwrap_or_default(),
        })
    }

    /// Returns the best update of `period` up to the anchor, or `None` if it provably has none.
    pub fn get_update(&self, period: Period) -> Result<Option<LightClientUpdate>, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let request = snapshot
            .get_anchor()?
            .get_period_request(period)
            .ok_or(HistoryError::NotYetVerified)?;
        if request.signature_slot == 0 {
            return Ok(None);
        }
        let update = snapshot.read_period(period)?.update;
        let best_update = update.filter(|update| update.signature_slot == request.signature_slot);
        best_update.map(Some).ok_or(HistoryError::NotYetVerified)
    }

    /// Returns what `HistoryAnchor::verify_payloads` checks a response to `request` against.
    pub fn get_payload_commitments(
        &self,
        request: &PayloadRequest,
    ) -> Result<PayloadCommitments, HistoryError> {
        self.0.get_snapshot().get_payload_commitments(request)
    }

    pub fn read_chunk_response(&self, request: ChunkRequest) -> Result<Bytes, HistoryError> {
        if !request.is_well_formed() {
            return Err(HistoryError::BadRequest(format!("{request:?} is malformed")));
        }
        let snapshot = self.0.get_snapshot();
        let entry = snapshot.get_chunk_at(request.get_slots().end - 1)?;
        let branch = snapshot.coverage.get_branch(request.index);
        let branch =
            request.has_branch.then(|| branch.ok_or(HistoryError::NotYetVerified)).transpose()?;
        let mut response = snapshot.read_chunk_body(entry)?;
        if request.slot_count < entry.summary.slot_count {
            let chunk = snapshot.open_chunk(entry)?;
            let body = chunk.index.truncate_body(&response, request.slot_count);
            response = body.map_err(|_| chunk.withdraw())?;
        }
        branch.iter().for_each(|branch| write_roots(&mut response, branch));
        Ok(response.into())
    }

    pub fn read_period_response(&self, request: PeriodRequest) -> Result<Bytes, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let coverage = &snapshot.coverage;
        // An update that is no longer the best has no proof against the anchor.
        if (coverage.get_stored_period(request.period))
            .is_some_and(|stored| stored != request || !coverage.has_current_period(request.period))
        {
            return Err(HistoryError::NotYetVerified);
        }
        Ok(snapshot.read_period_bytes(request.period)?.into())
    }

    pub fn read_payload_response(&self, request: &PayloadRequest) -> Result<Bytes, HistoryError> {
        get_payload_chunk_index(request)?;
        let snapshot = self.0.get_snapshot();
        let file = snapshot.open_payload_file(request.slots[0])?;
        let (mut envelopes, mut byte_count) = (Vec::new(), 0);
        for slot in request.slots.iter().take_while(|slot| snapshot.coverage.has_payload(**slot)) {
            let envelope = snapshot.read_payload_bytes(&file, *slot)?;
            byte_count += BYTES_PER_LENGTH_OFFSET + envelope.len();
            if byte_count > TARGET_PAYLOAD_RESPONSE_BYTES && !envelopes.is_empty() {
                break;
            }
            envelopes.push(envelope);
        }
        Ok(encode_payload_response(&envelopes))
    }
}
