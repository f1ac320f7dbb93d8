//! The queries that history answers, for clients and for peers.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::download::collect_payload_entries;
use cassowary_history::messages::PayloadPieceRequest;
use cassowary_history::{
    AnchorData, BlockCommitments, BlockOutline, BlocksRequest, ChunkRequest, PayloadCommitments,
    PayloadRequest, PeriodRequest, TARGET_PAYLOAD_RESPONSE_BYTES, encode_payload_response,
    encode_records_response, write_roots,
};
use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::{CURRENT_SYNC_COMMITTEE_FIELD, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::p2p::MAX_FINALIZED_BLOCKS_RESPONSE_BYTES;
use cassowary_types::{
    BeaconBlockHeader, Encode, FixedVector, LightClientBootstrap, LightClientHeader,
    LightClientUpdate, Period, Root, RulesProof, SignedBeaconBlock, SignedBeaconBlockHeader,
    SignedExecutionPayloadEnvelope, Slot, get_period,
};
use ssz::BYTES_PER_LENGTH_OFFSET;

use super::manifest::Part;
use super::root_index::RootKind;
use super::snapshot::{Shared, Snapshot, check_payload_request, decode_checked};
use super::{HistoryCoverage, HistoryError, MAX_RECORD_RANGE_SLOTS};
use crate::{PayloadReader, PayloadStore, StorageError};

/// Thread-safe reads of committed history. A read that finds damaged data invalidates it from the
/// coverage and returns `NotYetVerified`.
#[derive(Clone)]
pub struct HistoryReader(pub(super) Arc<Shared>);

impl HistoryReader {
    pub fn get_coverage(&self) -> Arc<HistoryCoverage> {
        self.0.get_snapshot().coverage
    }

    /// Returns what is stored, also while nothing is served.
    fn get_stored_snapshot(&self) -> Snapshot<'_> {
        let unproven_coverage = self.0.published.read().unproven_coverage.clone();
        let coverage = unproven_coverage.unwrap_or_else(|| self.get_coverage());
        Snapshot { shared: &self.0, coverage }
    }

    /// Fails if the store would refuse `anchor` as that of another chain.
    pub fn check_anchor(&self, anchor: &AnchorData) -> Result<(), StorageError> {
        self.get_stored_snapshot().check_anchor(anchor).map(drop)
    }

    /// Returns the chunk whose branch links the stored history to `anchor`, if its `block_roots` cannot.
    /// `finalized_slot` is that of the node's last finalized block, which may not be archived yet.
    pub fn find_link_chunk(&self, anchor: &AnchorData, finalized_slot: Slot) -> Option<u64> {
        let slot = self.get_stored_snapshot().coverage.get_anchor_slot().max(finalized_slot);
        (slot > 0 && slot + SLOTS_PER_PERIOD < anchor.header.slot).then_some(slot / SLOTS_PER_CHUNK)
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

    /// Returns the slot of any stored block. After a start, an old one can take several calls, all but the
    /// last of which fail with `NotYetVerified`.
    pub fn search_block_slot(&self, root: Root) -> Result<Slot, HistoryError> {
        self.find_block_slot(root).or_else(|error| match error {
            HistoryError::NotFound(_) | HistoryError::NotYetVerified => {
                self.0.get_snapshot().search_root(RootKind::Block, root)?.ok_or(error)
            }
            error => Err(error),
        })
    }

    /// Like `search_block_slot`, for the root of a block's post-state.
    pub fn search_state_slot(&self, root: Root) -> Result<Option<Slot>, HistoryError> {
        self.0.get_snapshot().search_root(RootKind::State, root)
    }

    /// Returns the slot of a finalized checkpoint block, or of a block of the last 8,192 slots.
    pub fn find_block_slot(&self, root: Root) -> Result<Slot, HistoryError> {
        let snapshot = self.0.get_snapshot();
        match snapshot.get_anchor()?.find_recent_slot(root) {
            Some(slot) => Ok(slot),
            None => Ok(snapshot.find_checkpoint(root)?.0.slot),
        }
    }

    /// Returns the record of the block in `slot`. `NotFound` for a skipped slot.
    pub fn get_outline(&self, slot: Slot) -> Result<BlockOutline, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let chunk = snapshot.open_records_at(slot)?;
        chunk.read_outline(chunk.get_block_row(slot)?)
    }

    /// Reads from records. `NotFound` for a skipped slot.
    pub fn get_header(&self, slot: Slot) -> Result<BeaconBlockHeader, HistoryError> {
        Ok(self.get_outline(slot)?.header)
    }

    /// Reads from records. `NotFound` for a skipped slot.
    pub fn get_block_root(&self, slot: Slot) -> Result<Root, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let chunk = snapshot.open_records_at(slot)?;
        chunk.get_block_row(slot)?;
        Ok(chunk.read_slot_roots(slot..slot + 1)?[0])
    }

    /// Like `get_block`, since no record has the signature.
    pub fn get_signed_header(&self, slot: Slot) -> Result<SignedBeaconBlockHeader, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let chunk = snapshot.open_blocks(snapshot.get_block_part(slot)?)?;
        chunk.read_signed_header(chunk.get_block_row(slot)?)
    }

    /// `NotFound` for a skipped slot, and `NotHeld` if only the block's record is stored.
    pub fn get_block(&self, slot: Slot) -> Result<SignedBeaconBlock, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let chunk = snapshot.open_blocks(snapshot.get_block_part(slot)?)?;
        let row = chunk.get_block_row(slot)?;
        Ok(chunk.read_blocks(&chunk.read_layout()?, row..row + 1)?.swap_remove(0))
    }

    /// Returns consecutive blocks from `start_slot` on: those of the first part that has any, as far as
    /// their SSZ list fits `MAX_FINALIZED_BLOCKS_RESPONSE_BYTES`.
    pub fn get_blocks(&self, start_slot: Slot) -> Result<Vec<SignedBeaconBlock>, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let mut part = snapshot.get_part_from(start_slot)?;
        while part.summary.get_last_block_slot() < Some(start_slot) {
            part = snapshot.get_part_from(part.summary.end_slot)?;
        }
        let mut block_slots = part.summary.block_slots.iter_slots(part.summary.get_index());
        let first_slot = block_slots.find(|slot| *slot >= start_slot).unwrap_or(start_slot);
        let part = snapshot.coverage.find_block_part(first_slot).ok_or(HistoryError::NotHeld)?;
        let chunk = snapshot.open_blocks(part)?;
        let layout = chunk.read_layout()?;
        let first_row = layout.slots.partition_point(|slot| *slot < start_slot);
        let anchor_slot = snapshot.coverage.get_anchor_slot();
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for rows in layout.iter_groups().filter(|rows| rows.end > first_row) {
            for block in chunk.read_blocks(&layout, rows.start.max(first_row)..rows.end)? {
                byte_count += BYTES_PER_LENGTH_OFFSET + block.ssz_bytes_len();
                if byte_count > MAX_FINALIZED_BLOCKS_RESPONSE_BYTES
                    || block.message.slot > anchor_slot
                {
                    return Ok(blocks);
                }
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// Returns whether every block in `slots` is served.
    pub fn has_blocks(&self, slots: Range<Slot>) -> bool {
        let (snapshot, mut slot) = (self.0.get_snapshot(), slots.start);
        while slot < slots.end
            && slot <= snapshot.coverage.get_anchor_slot()
            && let Some(part) = snapshot.coverage.find_block_part(slot)
        {
            slot = part.summary.end_slot;
        }
        slot >= slots.end
    }

    /// `NotFound` for a skipped slot, and for a payload that was not included.
    pub fn get_payload(&self, slot: Slot) -> Result<SignedExecutionPayloadEnvelope, HistoryError> {
        decode_checked(&self.read_included_payload(slot, PayloadStore::read)?)
    }

    /// Like `get_payload`, for a caller that needs one piece at a time.
    pub fn open_payload(&self, slot: Slot) -> Result<PayloadReader, HistoryError> {
        self.read_included_payload(slot, PayloadStore::open)
    }

    /// Returns the number of bytes that `get_payload` would read.
    pub fn get_payload_length(&self, slot: Slot) -> Result<usize, HistoryError> {
        self.read_included_payload(slot, PayloadStore::get_length)
    }

    fn read_included_payload<T>(
        &self,
        slot: Slot,
        read: impl FnOnce(&PayloadStore, Slot, Root) -> Result<Option<T>, StorageError>,
    ) -> Result<T, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let part = snapshot.get_part_at(slot)?;
        if !snapshot.coverage.is_verified(slot) {
            return Err(HistoryError::NotYetVerified);
        }
        if !snapshot.coverage.get_included_slots(part).contains(slot) {
            return Err(HistoryError::NotFound("the slot has no included payload"));
        }
        snapshot.read_payload(slot, read)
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
            snapshot.read_period(period)?.sync_committee.ok_or(HistoryError::NotYetVerified)?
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

    /// Returns what `HistoryAnchor::verify_blocks` checks blocks of the chunk of `slot` against.
    pub fn get_block_commitments(&self, slot: Slot) -> Result<BlockCommitments, HistoryError> {
        let snapshot = self.0.get_snapshot();
        let part = snapshot.get_start_part(slot..slot.saturating_add(1))?;
        BlockCommitments::new(snapshot.restore_records(part)?)
            .map_err(|_| snapshot.invalidate_item(part, part.records))
    }

    /// Returns the result of `read_body` for the part that answers `request`, and the requested branch.
    fn read_branched_response(
        &self,
        request: ChunkRequest,
        read_body: impl FnOnce(&Snapshot, &Part) -> Result<Vec<u8>, HistoryError>,
    ) -> Result<Bytes, HistoryError> {
        if !request.is_well_formed() {
            return Err(HistoryError::BadRequest(format!("{request:?} is malformed")));
        }
        let snapshot = self.0.get_snapshot();
        let part = snapshot.get_start_part(request.get_slots())?;
        let read_branch =
            || snapshot.coverage.get_branch(request.index).ok_or(HistoryError::NotYetVerified);
        let branch = request.has_branch.then(read_branch).transpose()?;
        let mut response = read_body(&snapshot, part)?;
        branch.iter().for_each(|branch| write_roots(&mut response, branch));
        Ok(response.into())
    }

    pub fn read_records_response(&self, request: ChunkRequest) -> Result<Bytes, HistoryError> {
        self.read_branched_response(request, |snapshot, part| {
            let bytes = snapshot.read_record_bytes(part)?;
            encode_records_response(part.summary.get_request(), &bytes, request.slot_count)
                .map_err(|_| snapshot.invalidate_item(part, part.records))
        })
    }

    pub fn read_chunk_response(&self, request: ChunkRequest) -> Result<Bytes, HistoryError> {
        self.read_branched_response(request, |snapshot, _| {
            let part = snapshot.get_start_block_part(request.get_slots())?;
            let body = snapshot.read_body(part)?;
            if request.get_slots().end == part.summary.end_slot {
                return Ok(body);
            }
            let chunk = snapshot.open_blocks(part)?;
            chunk.index.truncate_body(&body, request.slot_count).map_err(|_| chunk.invalidate())
        })
    }

    /// The response exceeds `max_bytes` only if its first block does.
    pub fn read_blocks_response(
        &self,
        request: BlocksRequest,
        max_bytes: usize,
    ) -> Result<Bytes, HistoryError> {
        if request.get_chunk_index().is_none() {
            return Err(HistoryError::BadRequest(format!("{request:?} is malformed")));
        }
        let snapshot = self.0.get_snapshot();
        let chunk = snapshot.open_blocks(snapshot.get_start_block_part(request.get_slots())?)?;
        Ok(chunk.read_blocks_response(request.get_slots(), max_bytes)?.into())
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

    /// Returns the list of `PayloadEntry` for the first slots of `request` that fit `max_bytes`.
    pub fn read_payload_list(
        &self,
        request: &PayloadRequest,
        max_bytes: usize,
    ) -> Result<Bytes, HistoryError> {
        check_payload_request(request)?;
        let snapshot = self.0.get_snapshot();
        // The read of a payload that is not stored ends the list, or yields the error.
        let get_length = |slot| snapshot.read_payload(slot, PayloadStore::get_length).unwrap_or(0);
        let payloads = request.slots.iter().map(|slot| (*slot, get_length(*slot)));
        let entries = collect_payload_entries(payloads, max_bytes, |slot, is_header| {
            snapshot.read_payload(slot, |store, slot, root| store.read_entry(slot, root, is_header))
        });
        Ok(entries?.as_ssz_bytes().into())
    }

    pub fn read_payload_piece(&self, request: PayloadPieceRequest) -> Result<Bytes, HistoryError> {
        let read = |store: &PayloadStore, slot, root| store.read_piece(slot, root, request.index);
        let piece = Some(self.0.get_snapshot().read_payload(request.slot, read)?);
        piece
            .filter(|it| !it.is_empty())
            .map(Bytes::from)
            .ok_or(HistoryError::NotFound("the payload has no such piece"))
    }

    pub fn read_payload_response(&self, request: &PayloadRequest) -> Result<Bytes, HistoryError> {
        check_payload_request(request)?;
        let snapshot = self.0.get_snapshot();
        let (mut envelopes, mut byte_count) = (Vec::new(), 0);
        for slot in &request.slots {
            let envelope = match snapshot.read_payload(*slot, PayloadStore::read) {
                Err(_) if !envelopes.is_empty() => break,
                result => result?,
            };
            byte_count += BYTES_PER_LENGTH_OFFSET + envelope.len();
            if byte_count > TARGET_PAYLOAD_RESPONSE_BYTES && !envelopes.is_empty() {
                break;
            }
            envelopes.push(envelope);
        }
        Ok(encode_payload_response(&envelopes))
    }
}
