//! The work that reads or writes the disk, or verifies history. A job changes no service state.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::checkpoint::{
    CheckpointError, Rebuild, encode_base_piece, encode_checkpoint_piece, encode_validator_keys,
};
use cassowary_history::messages::{
    AncestorsRequest, HistoryQuery, RESPONSE_OVERHEAD_BYTES, ValidatorKeysRequest,
};
use cassowary_history::{HistoryAnchor, VerifiedRecords, VerifyError, compress_blocks};
use cassowary_state::{Anchor, BeaconState, Registry};
use cassowary_storage::{
    ChainStore, DiskSpace, HistoryError, HistoryReader, HistoryStore, ShareUpdate, SnapshotStore,
    StorageError,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::{InboundId, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, Refusal, RequestId};
use cassowary_types::{
    Checkpoint, Encode, Epoch, NetworkConfig, Root, SignedBeaconBlock, Slot, get_start_slot,
};
use parking_lot::Mutex;

use super::assemblies::VerifiedPiece;
use super::older_states::MissingSnapshot;
use super::replay::{ReplayBase, ReplayResult};
use super::scrubber::SCRUB_STEP_BYTES;
use super::shares::{ShareOutcome, ShareTask};
use super::transfer::{PieceRequest, PieceResponse, VerifiedItem};

pub struct HistoryStores {
    pub history: HistoryStore,
    pub snapshots: SnapshotStore,
    /// It may be uninitialized until the first `set_finalized`.
    pub chain: ChainStore,
}

/// What jobs work on. Any number of threads may share it.
pub struct JobContext {
    pub(super) config: NetworkConfig,
    /// The service runs one write job at a time, so only a `ShareTask` competes for this lock.
    pub(super) store: Mutex<HistoryStore>,
    /// The newest one. A job applies it under the lock of `store` before it deletes anything.
    pub(super) share_update: Mutex<Option<ShareUpdate>>,
    pub(crate) reader: HistoryReader,
    pub(super) snapshots: SnapshotStore,
    pub(super) chain: ChainStore,
    /// The root of a distant checkpoint, and the records that link the stored history to it.
    pub(super) link: Mutex<Option<(Root, Box<VerifiedRecords>)>>,
}

pub struct Job(pub(super) Box<Task>);
pub struct JobResult(pub(super) Outcome);

pub(super) enum Read {
    Item { query: HistoryQuery, max_bytes: usize },
    CheckpointPiece { anchor: Anchor, index: u32 },
    BasePiece { anchor: Anchor, index: u32 },
    RelayedPiece(Bytes),
    Ancestors { request: AncestorsRequest, unsigned_blocks: Vec<Arc<SignedBeaconBlock>> },
    ValidatorKeys { registry: Arc<Registry>, request: ValidatorKeysRequest },
    FinalizedBlocks { start_slot: Slot, max_count: u64, is_compressed: bool },
    Header { root: Root },
}

pub(super) enum Task {
    Verify(Box<PieceResponse>),
    Write { items: Vec<(RequestId, VerifiedItem)>, finalized: Option<Anchor> },
    Read { id: InboundId, read: Read },
    Replay { checkpoint: Checkpoint, base: ReplayBase },
    Rebuild(Box<Rebuild>),
    WriteSnapshot { checkpoint: Checkpoint, base: ReplayBase },
    AdvanceSnapshot { epoch: Epoch, finalized: Anchor },
    Scrub { start_slot: Slot, file_index: Option<usize> },
    FindMissingSnapshot { finalized: Anchor, skipped_count: usize },
    UpdateShare(ShareTask),
}

pub(super) struct Written {
    pub request_ids: Vec<RequestId>,
    pub anchor: Option<Arc<HistoryAnchor>>,
    pub is_new_anchor: bool,
}

pub(super) enum Outcome {
    /// `VerifyError::StaleRequest` is no fault of the sender.
    Verified {
        request: PieceRequest,
        byte_count: usize,
        result: Result<VerifiedPiece, VerifyError>,
    },
    Written(Result<Written, StorageError>),
    Read {
        id: InboundId,
        result: Result<Bytes, Refusal>,
    },
    Replayed(ReplayResult),
    Rebuilt {
        checkpoint: Checkpoint,
        state: Box<Result<BeaconState, CheckpointError>>,
    },
    SnapshotWritten(Result<(), StorageError>),
    MissingSnapshot {
        missing: Option<MissingSnapshot>,
        registry: Arc<Registry>,
    },
    ShareUpdated(Result<ShareOutcome, StorageError>),
    Scrubbed {
        next_slot: Option<Slot>,
    },
}

impl Job {
    /// Returns whether the node's start waits for it. No head exists yet that it could delay.
    pub fn is_urgent(&self) -> bool {
        matches!(*self.0, Task::Rebuild(_))
    }

    pub fn run(self, context: &JobContext) -> JobResult {
        JobResult(match *self.0 {
            Task::Verify(response) => Outcome::Verified {
                result: response.verify(&context.reader),
                byte_count: response.bytes.len(),
                request: response.request,
            },
            Task::Write { items, finalized } => Outcome::Written(context.write(items, finalized)),
            Task::Read { id, read } => Outcome::Read { id, result: context.read(read) },
            Task::Replay { checkpoint, base } => {
                Outcome::Replayed(context.replay_for_peer(checkpoint, base))
            }
            Task::Rebuild(rebuild) => Outcome::Rebuilt {
                checkpoint: rebuild.get_checkpoint(),
                state: Box::new(rebuild.run(&context.config)),
            },
            Task::AdvanceSnapshot { epoch, finalized } => {
                Outcome::Replayed(context.advance_snapshot(epoch, &finalized))
            }
            Task::WriteSnapshot { checkpoint, base } => {
                let anchor = context.replay(checkpoint, base);
                let result = anchor.map(|anchor| context.snapshots.record_finalized(&anchor));
                Outcome::SnapshotWritten(result.unwrap_or(Ok(())))
            }
            Task::FindMissingSnapshot { finalized, skipped_count } => Outcome::MissingSnapshot {
                missing: context.find_missing_snapshot(&finalized, skipped_count),
                registry: finalized.state.get_registry().clone(),
            },
            Task::UpdateShare(task) => Outcome::ShareUpdated(task.run(context)),
            Task::Scrub { start_slot, file_index } => {
                if let Some(Err(error)) = file_index.map(|index| context.scrub_file(index)) {
                    tracing::warn!(%error, "cannot scrub a snapshot or the manifest");
                }
                let next_slot = (context.reader.scrub(start_slot, SCRUB_STEP_BYTES)).inspect_err(
                    |error| tracing::warn!(%error, start_slot, "cannot scrub history"),
                );
                Outcome::Scrubbed { next_slot: next_slot.ok().flatten() }
            }
        })
    }
}

impl JobContext {
    /// Consecutive values of `index` visit each snapshot and the manifest.
    fn scrub_file(&self, index: usize) -> Result<(), StorageError> {
        match (index % (self.snapshots.get_count() + 1)).checked_sub(1) {
            Some(snapshot_index) => self.snapshots.scrub(snapshot_index),
            None => self.store.lock().scrub_manifest(),
        }
    }
}

/// A failed read costs one answer and does not stop the node.
fn convert_to_refusal(error: HistoryError) -> Refusal {
    match error {
        HistoryError::NotYetVerified
        | HistoryError::UnverifiedProofSlot(_)
        | HistoryError::NotHeld
        | HistoryError::NotFound(_) => Refusal::Unavailable,
        HistoryError::Pruned => Refusal::Expired,
        HistoryError::BadRequest(_) => Refusal::InvalidRequest,
        HistoryError::Storage(error) => {
            tracing::warn!(%error, "cannot read history for a peer");
            Refusal::Unavailable
        }
    }
}

impl JobContext {
    pub fn new(config: NetworkConfig, stores: HistoryStores) -> Self {
        let HistoryStores { history, snapshots, chain } = stores;
        let (reader, (link, share_update)) = (history.get_reader(), Default::default());
        Self { config, reader, store: history.into(), share_update, snapshots, chain, link }
    }

    fn get_finalized_slot(&self) -> Slot {
        self.chain.get_finalized_root_at(Slot::MAX).map_or(0, |(slot, _)| slot)
    }

    /// Returns the chunk that links the stored history to the distant `anchor`, if that needs one.
    pub(super) fn find_link_chunk(&self, anchor: &HistoryAnchor) -> Option<u64> {
        self.reader.find_link_chunk(anchor.get_data(), self.get_finalized_slot())
    }

    /// Stores in the history what the chain store would drop in a jump to `anchor`, and the link to
    /// `anchor` if one has arrived. Nothing is written if the link shows `anchor` to be on another chain.
    pub(crate) fn prepare_jump(&self, anchor: &Anchor) -> Result<(), StorageError> {
        let (mut store, anchor) = (self.store.lock(), HistoryAnchor::new(anchor, &self.config));
        let data = anchor.get_data();
        if let Some((_, link)) = self.link.lock().take().filter(|(root, _)| *root == data.root) {
            store.put_link(data, &link)?;
        }
        if !self.chain.has_block(data.root) && !self.chain.has_block(data.header.parent_root) {
            store.prepare_jump(&anchor, &self.chain, self.get_finalized_slot())?;
        }
        store.commit()
    }

    fn write(
        &self,
        items: Vec<(RequestId, VerifiedItem)>,
        finalized: Option<Anchor>,
    ) -> Result<Written, StorageError> {
        let mut store = self.store.lock();
        let mut request_ids = Vec::with_capacity(items.len());
        for (id, item) in items {
            match &item {
                // Backfill lists it as missing again, and pauses.
                _ if store.measure_space()?.is_some_and(DiskSpace::is_at_reserve) => {}
                VerifiedItem::Records(records) => store.put_records(records)?,
                VerifiedItem::Chunk(chunk) => store.put_chunk(chunk)?,
                // The records can have grown since the request, which is then repeated.
                VerifiedItem::Blocks(commitments, pieces) => {
                    commitments
                        .assemble_chunk(pieces)
                        .map(|it| store.put_chunk(&it))
                        .transpose()?;
                }
                VerifiedItem::Period(period) => store.put_period(period)?,
                VerifiedItem::Payloads(payloads) => store.put_payloads(payloads)?,
            }
            request_ids.push(id);
        }
        if !request_ids.is_empty() {
            store.commit()?;
        }
        if let Some(anchor) = &finalized {
            // An explicit retention deletes what the new anchor expires.
            let update = *self.share_update.lock();
            update.map(|update| store.update_share(update)).transpose()?;
            let history_anchor = Arc::new(HistoryAnchor::new(anchor, &self.config));
            self.chain.prune_archived(store.archive(history_anchor, &self.chain)?);
            let epoch = anchor.checkpoint.epoch;
            let base_epoch = self.snapshots.find_base_epoch(epoch);
            if !base_epoch.is_some_and(|base_epoch| self.has_replay_blocks(base_epoch, epoch)) {
                self.snapshots.write_snapshot(anchor)?;
            }
            self.snapshots.record_finalized(anchor)?;
            self.chain.reclaim_space()?;
        }
        Ok(Written {
            request_ids,
            anchor: store.get_anchor().cloned(),
            is_new_anchor: finalized.is_some(),
        })
    }

    /// Returns whether all blocks from `base_epoch` to `epoch` are stored.
    pub(super) fn has_replay_blocks(&self, base_epoch: Epoch, epoch: Epoch) -> bool {
        let end_slot =
            self.chain.get_first_finalized_slot().unwrap_or(0).min(get_start_slot(epoch));
        self.reader.has_blocks(get_start_slot(base_epoch)..end_slot)
    }

    fn read(&self, read: Read) -> Result<Bytes, Refusal> {
        match read {
            Read::Item { query, max_bytes } => {
                let content_bytes = max_bytes.saturating_sub(RESPONSE_OVERHEAD_BYTES);
                let result = match &query {
                    HistoryQuery::Records(request) => self.reader.read_records_response(*request),
                    HistoryQuery::Chunk(request) => self.reader.read_chunk_response(*request),
                    HistoryQuery::Period(request) => self.reader.read_period_response(*request),
                    HistoryQuery::Blocks(request) => {
                        self.reader.read_blocks_response(*request, content_bytes)
                    }
                    HistoryQuery::Payloads(request) => {
                        self.reader.read_payload_list(request, content_bytes)
                    }
                    HistoryQuery::PayloadPiece(request) => self.reader.read_payload_piece(*request),
                    HistoryQuery::WholePayloads(request) => {
                        self.reader.read_payload_response(request)
                    }
                    _ => return Err(Refusal::InvalidRequest),
                };
                let item = result.map_err(convert_to_refusal)?;
                query.encode_response(item, max_bytes).map_err(|_| Refusal::Busy)
            }
            Read::CheckpointPiece { anchor, index } => {
                encode_checkpoint_piece(&anchor, index).map(Bytes::from).ok_or(Refusal::Unavailable)
            }
            Read::BasePiece { anchor, index } => {
                encode_base_piece(&anchor, index).map(Bytes::from).ok_or(Refusal::Unavailable)
            }
            Read::RelayedPiece(response) => Ok(response),
            Read::Ancestors { request, unsigned_blocks } => {
                let response = self.read_ancestors(request, unsigned_blocks);
                response.map(Bytes::from).ok_or(Refusal::Unavailable)
            }
            Read::ValidatorKeys { registry, request } => encode_validator_keys(&registry, request)
                .map(Bytes::from)
                .ok_or(Refusal::Unavailable),
            Read::FinalizedBlocks { start_slot, max_count, is_compressed } => {
                let mut blocks = self
                    .read_finalized_blocks(start_slot, max_count)
                    .map_err(convert_to_refusal)?;
                // A count of 0 only asks whether the node has the slot.
                blocks.retain(|_| max_count > 0);
                let encoding = blocks.as_ssz_bytes();
                let response =
                    if is_compressed { compress_blocks(&encoding) } else { Ok(encoding) };
                response.map(Bytes::from).map_err(|_| Refusal::Busy)
            }
            Read::Header { root } => {
                let slot = self.reader.find_block_slot(root).map_err(convert_to_refusal)?;
                let header = self.reader.get_header(slot).map_err(convert_to_refusal)?;
                Ok(header.as_ssz_bytes().into())
            }
        }
    }

    /// Returns consecutive finalized blocks from `start_slot` on that fit in one response. The list
    /// is empty only if the finalized block is before `start_slot`.
    pub(super) fn read_finalized_blocks(
        &self,
        start_slot: Slot,
        max_count: u64,
    ) -> Result<Vec<SignedBeaconBlock>, HistoryError> {
        let max_count = max_count.clamp(1, SLOTS_PER_CHUNK) as usize;
        let mut byte_count = 0;
        let mut has_capacity = |block: &SignedBeaconBlock| {
            byte_count += block.ssz_bytes_len() + size_of::<u32>();
            byte_count <= MAX_FINALIZED_BLOCKS_RESPONSE_BYTES
        };
        let roots = self.chain.get_finalized_roots(start_slot..Slot::MAX, max_count);
        // Checked after `roots` is read, because pruning may remove the first blocks meanwhile.
        if self.chain.get_first_finalized_slot().is_some_and(|first_slot| first_slot <= start_slot)
        {
            let blocks = roots.iter().map_while(|(_, root)| self.chain.read_block(*root).ok()?);
            let blocks = blocks.map(Arc::unwrap_or_clone);
            let blocks: Vec<_> = blocks.take_while(&mut has_capacity).collect();
            if !blocks.is_empty() || roots.is_empty() {
                return Ok(blocks);
            }
        }
        Ok(self
            .reader
            .get_blocks(start_slot)?
            .into_iter()
            .take(max_count)
            .take_while(has_capacity)
            .collect())
    }
}
