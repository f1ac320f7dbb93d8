//! Finds and reads blocks, from verified history or the chain store.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_protocol::ChainSnapshot;
use cassowary_protocol::history::{ReadData, ReadItem, ReadKind};
use cassowary_storage::{ChainStore, HistoryError, HistoryReader, PayloadReader, StorageError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlockHeader, ExecutionPayloadBid, PayloadStatus, Root, SignedBeaconBlock,
    SignedBeaconBlockHeader, SignedExecutionPayloadEnvelope, Slot, TreeHash,
};

use crate::BlockId;
use crate::error::{ApiError, ApiResult};
use crate::schema::HeaderEntry;
use crate::server::Server;

/// Where a block is, and its relation to the head.
#[derive(Clone, Copy)]
pub(crate) struct BlockLocation {
    slot: Slot,
    /// The block's key in the chain store, or `None` if it is to be read from history.
    stored_root: Option<Root>,
    is_canonical: bool,
    pub is_finalized: bool,
}

impl BlockLocation {
    fn in_history(slot: Slot) -> Self {
        Self { slot, stored_root: None, is_canonical: true, is_finalized: true }
    }
}

/// Reads blocks as of one snapshot. Without a snapshot it reads only history, which reveals
/// nothing about the head.
pub(crate) struct BlockReader<'a> {
    server: &'a Server,
    snapshot: Option<Arc<ChainSnapshot>>,
    /// The finalized block or payload of this slot, which the stores lack.
    fetched: Option<(Slot, ReadData)>,
}

impl<'a> BlockReader<'a> {
    pub fn new(server: &'a Server) -> Self {
        Self { server, snapshot: server.find_snapshot(), fetched: None }
    }

    pub fn with_fetched(self, fetched: Option<(Slot, ReadData)>) -> Self {
        Self { fetched, ..self }
    }

    fn find_fetched(&self, location: BlockLocation) -> Option<&ReadData> {
        let fetched = self.fetched.as_ref().filter(|_| location.is_finalized);
        fetched.filter(|(slot, _)| *slot == location.slot).map(|(_, data)| data)
    }

    /// Returns the SSZ of the envelope, if that was fetched. The finalized chain then includes it.
    pub fn find_fetched_envelope(&self, location: BlockLocation) -> Option<Bytes> {
        match self.find_fetched(location)? {
            ReadData::Payload(envelope) => Some(envelope.clone()),
            ReadData::Block(_) => None,
        }
    }

    /// Converts the error of a history read of `item`.
    fn convert_read_error(&self, error: HistoryError, item: ReadItem) -> ApiError {
        let anchor_header = self.server.history.get_coverage().get_anchor_header();
        let is_absent = matches!(error, HistoryError::NotYetVerified | HistoryError::NotHeld)
            && anchor_header.is_some_and(|header| item.slot < header.slot);
        let error = self.server.convert_slot_error(error, item.slot);
        if is_absent { ApiError::Absent(item) } else { error }
    }

    fn require_snapshot(&self) -> ApiResult<&ChainSnapshot> {
        self.snapshot.as_deref().ok_or_else(|| self.server.describe_missing_head())
    }

    pub fn locate_block(&self, id: BlockId) -> ApiResult<BlockLocation> {
        match id {
            BlockId::Head => self.locate_root(self.require_snapshot()?.head.root),
            BlockId::Justified => self.locate_root(self.require_snapshot()?.justified.root),
            BlockId::Finalized => {
                self.locate_root(self.require_snapshot()?.finalized.checkpoint.root)
            }
            BlockId::Genesis => self.locate_slot(0),
            BlockId::Slot(slot) => self.locate_slot(slot),
            BlockId::Root(root) => self.locate_root(root),
        }
    }

    fn locate_stored_root(&self, root: Root) -> Option<BlockLocation> {
        let snapshot = self.snapshot.as_ref()?;
        let (slot, _) = self.server.chain_store.get_slot_and_parent(root)?;
        let is_canonical = self.find_canonical_root(slot) == Some(root);
        let is_finalized = is_canonical && slot <= snapshot.finalized.block.message.slot;
        Some(BlockLocation { slot, stored_root: Some(root), is_canonical, is_finalized })
    }

    fn find_canonical_root(&self, slot: Slot) -> Option<Root> {
        let find_finalized = || Some(self.server.chain_store.get_finalized_root_at(slot)?.1);
        self.snapshot.as_ref()?.get_canonical_root(slot).or_else(find_finalized)
    }

    fn locate_root(&self, root: Root) -> ApiResult<BlockLocation> {
        if let Some(location) = self.locate_stored_root(root) {
            return Ok(location);
        }
        let slot = self.server.history.search_block_slot(root);
        Ok(BlockLocation::in_history(slot.map_err(|error| convert_root_error(error, root))?))
    }

    /// Converts the error of a history read that needs `root` to be a finalized checkpoint.
    pub fn convert_checkpoint_error(&self, error: HistoryError, root: Root) -> ApiError {
        if !matches!(error, HistoryError::NotFound(_)) {
            return convert_root_error(error, root);
        }
        let explain_absence = || {
            let block = self.locate_root(root).map_err(|error| match error {
                ApiError::NotHeld { .. } => ApiError::NotHeld {
                    subject: format!("checkpoint {root}"),
                    cause: UNKNOWN_CHECKPOINT_CAUSE,
                },
                error => error,
            })?;
            let boundary_slot = block.slot.next_multiple_of(SLOTS_PER_EPOCH);
            Ok(match self.locate_canonical_child(block)? {
                Some(child) if child.is_finalized && child.slot <= boundary_slot => {
                    ApiError::NotFound(format!(
                        "block {root} is not a checkpoint: its slot is {}, and it has a child in slot {}",
                        block.slot, child.slot
                    ))
                }
                _ => ApiError::NotYetVerified(format!("checkpoint {root}")),
            })
        };
        explain_absence().unwrap_or_else(|error| error)
    }

    fn is_finalized_slot(&self, slot: Slot) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| slot < snapshot.get_first_unfinalized_slot())
    }

    fn locate_slot(&self, slot: Slot) -> ApiResult<BlockLocation> {
        match self.find_canonical_root(slot).and_then(|root| self.locate_stored_root(root)) {
            Some(location) if location.slot == slot => Ok(location),
            Some(_) if self.is_finalized_slot(slot) => {
                Err(ApiError::NotFound(format!("the chain has no block in slot {slot}")))
            }
            Some(_) => Err(ApiError::NotYetVerified(format!("slot {slot}"))),
            None => Ok(BlockLocation::in_history(slot)),
        }
    }

    /// Reads a finalized block's data from history, which holds it once the chain store does not.
    fn read_history<T>(
        &self,
        location: BlockLocation,
        kind: ReadKind,
        read: impl FnOnce(&HistoryReader, Slot) -> Result<T, HistoryError>,
    ) -> ApiResult<T> {
        if !location.is_finalized {
            return Err(ApiError::NotYetVerified(format!("the block of slot {}", location.slot)));
        }
        let item = ReadItem { kind, slot: location.slot };
        read(&self.server.history, item.slot).map_err(|error| self.convert_read_error(error, item))
    }

    /// Returns `None` if the chain store lacks the data or has a damaged copy. History may have it.
    fn read_stored<T>(
        &self,
        location: BlockLocation,
        read: fn(&ChainStore, Root) -> Result<Option<T>, StorageError>,
    ) -> ApiResult<Option<T>> {
        match location.stored_root.map(|root| read(&self.server.chain_store, root)) {
            None | Some(Err(StorageError::Damaged(_))) => Ok(None),
            Some(result) => Ok(result?),
        }
    }

    /// Returns the block if the chain store has it, or if it was fetched.
    fn find_block(&self, location: BlockLocation) -> ApiResult<Option<Arc<SignedBeaconBlock>>> {
        match self.find_fetched(location) {
            Some(ReadData::Block(block)) => Ok(Some(block.clone())),
            _ => self.read_stored(location, ChainStore::read_block),
        }
    }

    pub fn read_block(&self, location: BlockLocation) -> ApiResult<Arc<SignedBeaconBlock>> {
        let read_archived =
            || self.read_history(location, ReadKind::Block, HistoryReader::get_block);
        self.find_block(location)?.map_or_else(|| read_archived().map(Arc::new), Ok)
    }

    /// Returns the unsigned header and the bid, which need only the block's record.
    pub fn read_outline(
        &self,
        location: BlockLocation,
    ) -> ApiResult<(BeaconBlockHeader, ExecutionPayloadBid)> {
        if let Some(block) = self.find_block(location)? {
            return Ok((block.message.compute_header(), *block.message.get_bid()));
        }
        let outline = self.read_history(location, ReadKind::Block, HistoryReader::get_outline)?;
        Ok((outline.header, outline.bid))
    }

    /// Also returns whether the finalized chain includes the payload.
    pub fn read_envelope(
        &self,
        location: BlockLocation,
    ) -> ApiResult<(SignedExecutionPayloadEnvelope, bool)> {
        self.read_payload(location, ChainStore::read_payload, HistoryReader::get_payload)
    }

    /// Like `read_envelope`, for one piece at a time.
    pub fn open_envelope(&self, location: BlockLocation) -> ApiResult<(PayloadReader, bool)> {
        self.read_payload(location, ChainStore::open_payload, HistoryReader::open_payload)
    }

    /// Returns the SSZ length of the result of `read_envelope`, without reading the envelope.
    pub fn read_envelope_length(&self, location: BlockLocation) -> ApiResult<usize> {
        let read_archived = HistoryReader::get_payload_length;
        let get_stored = |store: &ChainStore, root| Ok(store.get_payload_length(root));
        Ok(self.read_payload(location, get_stored, read_archived)?.0)
    }

    fn read_payload<T>(
        &self,
        location: BlockLocation,
        read_stored: fn(&ChainStore, Root) -> Result<Option<T>, StorageError>,
        read_archived: fn(&HistoryReader, Slot) -> Result<T, HistoryError>,
    ) -> ApiResult<(T, bool)> {
        let stored = self.read_stored(location, read_stored)?;
        let anchor_header = self.server.history.get_coverage().get_anchor_header();
        let is_archived = anchor_header.is_some_and(|header| location.slot < header.slot);
        if stored.is_none() && location.is_finalized && is_archived {
            return Ok((self.read_history(location, ReadKind::Payload, read_archived)?, true));
        }
        match (self.find_final_payload_status(location)?, stored) {
            (Some(PayloadStatus::Empty), _) => Err(ApiError::NotFound(format!(
                "slot {}: the slot has no included payload",
                location.slot
            ))),
            (status, Some(stored)) => Ok((stored, status.is_some())),
            (_, None) => {
                Err(ApiError::NotYetVerified(format!("the payload of slot {}", location.slot)))
            }
        }
    }

    /// Returns the branch of the block that its child extends, if that child is finalized.
    fn find_final_payload_status(
        &self,
        location: BlockLocation,
    ) -> ApiResult<Option<PayloadStatus>> {
        if !location.is_finalized {
            return Ok(None);
        }
        let (_, bid) = self.read_outline(location)?;
        let child = self
            .locate_canonical_child(location)?
            .filter(|child| self.is_finalized_slot(child.slot));
        let Some(child) = child else { return Ok(None) };
        Ok(Some(self.read_outline(child)?.1.get_parent_status(&bid)))
    }

    pub fn read_header(&self, location: BlockLocation) -> ApiResult<HeaderEntry> {
        let header = match self.find_block(location)? {
            Some(block) => SignedBeaconBlockHeader {
                message: block.message.compute_header(),
                signature: block.signature,
            },
            None => {
                self.read_history(location, ReadKind::Block, HistoryReader::get_signed_header)?
            }
        };
        let root = header.message.tree_hash_root();
        Ok(HeaderEntry { root, canonical: location.is_canonical, header })
    }

    /// Returns the block that follows `parent` on the head's chain.
    fn locate_canonical_child(&self, parent: BlockLocation) -> ApiResult<Option<BlockLocation>> {
        let slot = parent.slot;
        let store = &self.server.chain_store;
        let Some(snapshot) = &self.snapshot else {
            return self.locate_archived_child(slot).map(Some);
        };
        if slot >= snapshot.finalized.block.message.slot {
            let roots = parent
                .stored_root
                .into_iter()
                .flat_map(|root| store.get_unfinalized_children(root));
            return Ok(roots
                .filter_map(|root| self.locate_stored_root(root))
                .find(|child| child.is_canonical));
        }
        if !parent.is_canonical {
            return Ok(None);
        }
        if store.get_finalized_root_at(slot).is_some() {
            let successors = store.get_finalized_roots(slot + 1..Slot::MAX, 1);
            return Ok(successors.first().and_then(|(_, root)| self.locate_stored_root(*root)));
        }
        self.locate_archived_child(slot).map(Some)
    }

    fn locate_archived_child(&self, slot: Slot) -> ApiResult<BlockLocation> {
        let mut slot = slot + 1;
        loop {
            let location = BlockLocation::in_history(slot);
            match self.read_history(location, ReadKind::Block, HistoryReader::get_block_root) {
                Err(ApiError::NotFound(_)) => {}
                result => return result.map(|_| location),
            }
            let coverage = self.server.history.get_coverage();
            slot = coverage.iter_block_slots(slot + 1).next().unwrap_or(slot + 1);
        }
    }

    /// Returns the headers that match both filters, or the head without a filter. The list is empty
    /// only if the finalized chain has no match.
    pub fn search_headers(
        &self,
        slot: Option<Slot>,
        parent_root: Option<Root>,
    ) -> ApiResult<Vec<(HeaderEntry, bool)>> {
        let mut locations = match (slot, parent_root) {
            // Another branch can have a block in a slot that the head's chain skips.
            (Some(slot), _) => Vec::from_iter(self.locate_slot(slot).ok()),
            (None, Some(Root::ZERO)) => vec![self.locate_slot(0)?],
            (None, Some(root)) => {
                Vec::from_iter(self.locate_canonical_child(self.locate_root(root)?)?)
            }
            (None, None) => vec![self.locate_block(BlockId::Head)?],
        };
        let matches = |block_slot, block_parent_root| {
            slot.is_none_or(|slot| slot == block_slot)
                && parent_root.is_none_or(|root| root == block_parent_root)
        };
        let store = &self.server.chain_store;
        let mut roots = match (slot, parent_root) {
            (Some(slot), _) => store.get_unfinalized_roots_at(slot),
            (None, Some(root)) => store.get_unfinalized_children(root),
            (None, None) => Vec::new(),
        };
        let first_root = locations.first().and_then(|location| location.stored_root);
        roots.retain(|root| {
            let entry = store.get_slot_and_parent(*root);
            Some(*root) != first_root && entry.is_some_and(|(slot, root)| matches(slot, root))
        });
        locations.extend(roots.into_iter().filter_map(|root| self.locate_stored_root(root)));
        let mut headers = Vec::new();
        for location in locations {
            if let Some(entry) = allow_absent(self.read_header(location))?
                && matches(entry.header.message.slot, entry.header.message.parent_root)
            {
                headers.push((entry, location.is_finalized));
            }
        }
        // History, which needs no snapshot, has refused any slot that it has not verified.
        let is_decided = |slot| self.snapshot.is_none() || self.is_finalized_slot(slot);
        if headers.is_empty() && !slot.is_some_and(is_decided) {
            return Err(ApiError::NotYetVerified("a matching block".into()));
        }
        Ok(headers)
    }
}

/// No node can prove that a root names no block: it may be in transit, or on another side
/// of a partition.
const UNKNOWN_CHECKPOINT_CAUSE: &str = "it holds no checkpoint with this block root. The root may be mistyped, \
    of another network, of a block that is no checkpoint, or outside the node's history";

fn convert_root_error(error: HistoryError, root: Root) -> ApiError {
    match error {
        _ if root.is_zero() => ApiError::NotFound("no block has the zero root".into()),
        HistoryError::NotFound(_) => ApiError::NotHeld {
            subject: format!("block {root}"),
            cause: "it holds no block with this root",
        },
        error => ApiError::from_history(error, format_args!("block {root}")),
    }
}

fn allow_absent<T>(result: ApiResult<T>) -> ApiResult<Option<T>> {
    match result {
        Err(ApiError::NotFound(_)) => Ok(None),
        result => result.map(Some),
    }
}
