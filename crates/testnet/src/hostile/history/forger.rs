//! Answers history requests the way a `Behaviour` prescribes. It is deterministic and has no socket.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_history::announcement::Announcement;
use cassowary_history::backfill::{Inventory, ItemKind};
use cassowary_history::checkpoint::{
    encode_ancestors, encode_base_piece, encode_checkpoint_piece, encode_validator_keys,
};
use cassowary_history::messages::{
    AncestorsRequest, CheckpointHeader, CheckpointStatus, HistoryQuery, HistoryRequest,
    RESPONSE_OVERHEAD_BYTES, SpanOffer, encode_size_notice,
};
use cassowary_history::{
    ChunkContents, ChunkRequest, PayloadRequest, PayloadResponse, RecordContents, compress_blocks,
    decompress_blocks,
};
use cassowary_protocol::history::build_announcement;
use cassowary_state::Anchor;
use cassowary_storage::{HistoryError, HistoryReader};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::{PeerId, Refusal, Service};
use cassowary_types::{
    Decode, Encode, ExecutionPayload, ExecutionPayloadEnvelope, NetworkConfig, SignedBeaconBlock,
    SignedExecutionPayloadEnvelope, Slot, TreeHash,
};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Behaviour;
use super::chunks::{ChunkForger, encode_rows};
use super::keys::Keys;
use super::periods::forge_period;

#[derive(Clone, Copy, Debug)]
pub struct ForgerOptions {
    pub behaviour: Behaviour,
    /// Each peer gets this many correct items before the behaviour starts.
    pub honest_response_count: usize,
    /// The seed from which the network's validator and builder keys derive.
    pub key_seed: u64,
    /// Seeds the choice of bytes to change.
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// What an honest peer sends.
    Correct(Bytes),
    /// It differs from what an honest peer sends.
    Forged(Bytes),
    /// A correct response, to be sent too slowly to arrive in time.
    Trickled(Bytes),
    Refused(Refusal),
    /// The request is never answered.
    Withheld,
}

pub struct Forger {
    options: ForgerOptions,
    reader: HistoryReader,
    anchor: Anchor,
    keys: Keys,
    chunks: ChunkForger,
    random: Xoshiro256PlusPlus,
    response_counts: BTreeMap<PeerId, usize>,
}

impl Forger {
    /// `reader` holds the real history up to `anchor`.
    pub fn new(
        config: NetworkConfig,
        reader: HistoryReader,
        anchor: Anchor,
        options: ForgerOptions,
    ) -> Self {
        let registry = anchor.state.get_registry().clone();
        Self {
            options,
            chunks: ChunkForger::new(reader.clone()),
            reader,
            anchor,
            keys: Keys { config, registry, seed: options.key_seed },
            random: SeedableRng::seed_from_u64(options.seed),
            response_counts: BTreeMap::new(),
        }
    }

    pub fn get_behaviour(&self) -> Behaviour {
        self.options.behaviour
    }

    /// Resets the response count of `peer`, which gets `honest_response_count` correct items again.
    pub fn forget_peer(&mut self, peer: PeerId) {
        self.response_counts.remove(&peer);
    }

    /// Returns the claims of this peer. It also claims to be downloading, to be polled often.
    pub fn build_announcement(&self) -> Announcement {
        let mut claims = build_announcement(&self.reader.get_coverage(), &Inventory::default());
        claims.is_downloading = true;
        for (kind, stored) in ItemKind::HISTORY.into_iter().zip(&mut claims.stored) {
            if !self.options.behaviour.is_announced(kind) {
                *stored = Default::default();
            }
        }
        claims.recent_periods.retain(|_| self.options.behaviour.is_announced(ItemKind::Period));
        claims
    }

    pub fn handle_request(&mut self, peer: PeerId, service: Service, body: &[u8]) -> Reply {
        let request = HistoryRequest::from_ssz_bytes(body).ok();
        let Some(request) =
            request.filter(|_| matches!(service, Service::History | Service::Checkpoint))
        else {
            return Reply::Refused(Refusal::Unavailable);
        };
        let max_bytes = request.max_response_bytes as usize;
        // Only the size notices of 0.5.3 peers raise a request's limit.
        if self.options.behaviour == Behaviour::FalseSize
            && request.query.is_refused_by_legacy_peers()
        {
            return Reply::Refused(Refusal::InvalidRequest);
        }
        let Some(correct) = self.read_correct_response(&request.query, max_bytes) else {
            return Reply::Refused(Refusal::Unavailable);
        };
        if let HistoryQuery::Availability(_)
        | HistoryQuery::Inventory(_)
        | HistoryQuery::CheckpointStatus(_)
        | HistoryQuery::SpanStatus(_) = request.query
        {
            return Reply::Correct(correct);
        }
        let encode_response =
            |item| request.query.encode_response(item, usize::MAX).unwrap_or_default();
        let (item, correct) = (correct.clone(), encode_response(correct));
        let byte_count = item.len().max(correct.len());
        if byte_count > max_bytes {
            return Reply::Correct(encode_size_notice(byte_count));
        }
        let response_count = self.response_counts.entry(peer).or_default();
        *response_count += 1;
        if *response_count <= self.options.honest_response_count {
            return Reply::Correct(correct);
        }
        let forged = match self.options.behaviour {
            Behaviour::Silent => return Reply::Withheld,
            Behaviour::Trickle => return Reply::Trickled(correct),
            Behaviour::DenyPayloads => return Reply::Refused(Refusal::Unavailable),
            Behaviour::Oversized => Some(vec![0; 2 * max_bytes.min(16 << 20) + 1]),
            Behaviour::FalseSize => Some(encode_size_notice(2 * max_bytes).to_vec()),
            _ => self
                .forge_response(&request.query, &item)
                .map(|item| encode_response(item.into()).into()),
        };
        match forged.filter(|forged| *forged != correct) {
            Some(forged) => Reply::Forged(forged.into()),
            None => Reply::Correct(correct),
        }
    }

    /// For a checkpoint other than its own, the peer claims to have it and sends its own.
    fn read_correct_response(&self, query: &HistoryQuery, max_bytes: usize) -> Option<Bytes> {
        let content_bytes = max_bytes.saturating_sub(RESPONSE_OVERHEAD_BYTES);
        let behaviour = self.options.behaviour;
        let forges_bases =
            matches!(behaviour, Behaviour::ForgedCheckpoint | Behaviour::FlippedByte);
        let has_checkpoint = |checkpoint| {
            behaviour == Behaviour::ForgedCheckpoint
                || behaviour.is_announced(ItemKind::StatePiece)
                    && checkpoint == self.anchor.checkpoint
        };
        match query {
            HistoryQuery::Availability(_) => {
                Some(self.build_announcement().to_availability().as_ssz_bytes().into())
            }
            HistoryQuery::Inventory(_) => {
                Some(self.build_announcement().encode_changes(None).0.into())
            }
            HistoryQuery::Records(request) => self.reader.read_records_response(*request).ok(),
            HistoryQuery::Chunk(request) => self.reader.read_chunk_response(*request).ok(),
            HistoryQuery::Period(request) => self.reader.read_period_response(*request).ok(),
            HistoryQuery::Blocks(request) => {
                self.reader.read_blocks_response(*request, content_bytes).ok()
            }
            HistoryQuery::Payloads(request) => {
                self.reader.read_payload_list(request, content_bytes).ok()
            }
            HistoryQuery::PayloadPiece(request) => self.reader.read_payload_piece(*request).ok(),
            HistoryQuery::WholePayloads(request) => self.reader.read_payload_response(request).ok(),
            HistoryQuery::CheckpointStatus(request) => has_checkpoint(request.checkpoint)
                .then(|| CheckpointStatus::Ready.as_ssz_bytes().into()),
            HistoryQuery::CheckpointPiece(request) => {
                let piece = encode_checkpoint_piece(&self.anchor, request.index);
                piece.filter(|_| has_checkpoint(request.checkpoint)).map(Bytes::from)
            }
            HistoryQuery::ValidatorKeys(request) => {
                let keys = encode_validator_keys(self.anchor.state.get_registry(), *request);
                keys.filter(|_| has_checkpoint(self.anchor.checkpoint)).map(Bytes::from)
            }
            HistoryQuery::SpanStatus(_) => {
                behaviour.is_announced(ItemKind::StatePiece).then(|| {
                    let status = forges_bases.then_some(CheckpointStatus::Ready);
                    let offer =
                        SpanOffer { status, stored_slots: (0, Slot::MAX), ..Default::default() };
                    offer.as_ssz_bytes().into()
                })
            }
            HistoryQuery::Ancestors(request) => self.read_ancestors(*request).map(Bytes::from),
            HistoryQuery::BasePiece(request) => encode_base_piece(&self.anchor, request.index)
                .filter(|_| forges_bases)
                .map(Bytes::from),
            HistoryQuery::Header(_) => None,
        }
    }

    fn read_ancestors(&self, request: AncestorsRequest) -> Option<Vec<u8>> {
        let slots = (0..=request.last_slot).rev().take(SLOTS_PER_CHUNK as usize);
        encode_ancestors(request, slots.filter_map(|slot| self.reader.get_block(slot).ok()))
    }

    fn forge_ancestors(&mut self, correct: &[u8]) -> Option<Vec<u8>> {
        let encoding = decompress_blocks(correct).ok()?;
        let mut blocks = Vec::<SignedBeaconBlock>::from_ssz_bytes(&encoding).ok()?;
        let index = self.random.random_range(0..blocks.len());
        match self.random.random_range(0..3) {
            0 => blocks[0].signature = blocks[0].message.body.randao_reveal,
            1 => blocks[index].message.state_root = self.anchor.checkpoint.root,
            _ => drop(blocks.remove(index)),
        }
        compress_blocks(&blocks.as_ssz_bytes()).ok()
    }

    fn forge_response(&mut self, query: &HistoryQuery, correct: &[u8]) -> Option<Vec<u8>> {
        let behaviour = self.options.behaviour;
        match query {
            HistoryQuery::Ancestors(_) => self.forge_ancestors(correct),
            _ if behaviour == Behaviour::FlippedByte => Some(self.flip_byte(correct.to_vec())),
            HistoryQuery::Chunk(request) | HistoryQuery::Records(request) => {
                let chunk = self.forge_chunk(*request)?;
                match query {
                    HistoryQuery::Chunk(_) => chunk.encode().ok(),
                    _ => Some(RecordContents::from_chunk(chunk).encode_records()),
                }
            }
            HistoryQuery::Blocks(request) => {
                let commitments = self.reader.get_block_commitments(request.start_slot).ok()?;
                let chunk = self.forge_chunk(commitments.get_request())?;
                let rows = encode_rows(chunk, commitments.get_block_slots().len())?;
                let is_whole = request.get_slots() == commitments.get_request().get_slots();
                // A longer response would be refused before its verification.
                let fits = is_whole && rows.len() <= correct.len() + RESPONSE_OVERHEAD_BYTES;
                Some(if fits { rows } else { self.flip_byte(correct.to_vec()) })
            }
            HistoryQuery::Period(_) => forge_period(behaviour, correct, &self.keys),
            HistoryQuery::Payloads(request) | HistoryQuery::WholePayloads(request)
                if behaviour == Behaviour::PayloadForEmptyBlock =>
            {
                let mut envelopes = PayloadResponse::from_ssz_bytes(correct).ok()?;
                envelopes.push(self.sign_excluded_payload(request)?);
                envelopes.sort_by_key(|envelope| envelope.message.payload.slot);
                Some(envelopes.as_ssz_bytes())
            }
            HistoryQuery::ValidatorKeys(_) | HistoryQuery::BasePiece(_)
                if behaviour == Behaviour::ForgedCheckpoint =>
            {
                Some(self.flip_byte(correct.to_vec()))
            }
            HistoryQuery::CheckpointPiece(request) if behaviour == Behaviour::ForgedCheckpoint => {
                if request.index > 0 {
                    return Some(self.flip_byte(correct.to_vec()));
                }
                let mut header = CheckpointHeader::from_ssz_bytes(correct).ok()?;
                match self.random.random_range(0..3) {
                    0 => header.block.signature = header.block.message.body.randao_reveal,
                    1 => header.manifest = self.flip_byte(header.manifest),
                    // A correct header, so that the node asks for state pieces.
                    _ => {}
                }
                Some(header.as_ssz_bytes())
            }
            _ => None,
        }
    }

    /// Fake history merges into the real one at the newest chunk, if there are several.
    fn forge_chunk(&mut self, request: ChunkRequest) -> Option<ChunkContents> {
        let newest_index = self.anchor.block.message.slot / SLOTS_PER_CHUNK;
        let behaviour = self.options.behaviour;
        let is_real = behaviour == Behaviour::FakeHistory && request.index >= newest_index.max(1);
        (!is_real).then(|| self.chunks.forge_chunk(behaviour, request, &self.keys))?
    }

    /// Returns a builder-signed payload for a block in the request's chunk that stayed empty.
    /// History does not keep the transactions of such a block, so the payload has none. It matches
    /// the bid where the real one had none either.
    fn sign_excluded_payload(
        &self,
        request: &PayloadRequest,
    ) -> Option<SignedExecutionPayloadEnvelope> {
        let slots = ItemKind::Blocks.get_item_at(*request.slots.first()?).get_slots();
        let is_excluded = |slot: &u64| {
            *slot > 0 && matches!(self.reader.get_payload(*slot), Err(HistoryError::NotFound(_)))
        };
        let block =
            slots.filter(is_excluded).find_map(|slot| self.reader.get_block(slot).ok())?.message;
        let bid = block.get_bid();
        let payload = ExecutionPayload {
            parent_hash: bid.parent_payload_hash,
            slot: bid.slot,
            ..ExecutionPayload::default()
        };
        let (builder_index, beacon_block_root) = (bid.builder_index, block.tree_hash_root());
        let message = ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root };
        let signature = self.keys.sign_as_builder(&block, message.tree_hash_root());
        Some(SignedExecutionPayloadEnvelope { message, signature })
    }

    fn flip_byte(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        if !bytes.is_empty() {
            let index = self.random.random_range(0..bytes.len());
            bytes[index] ^= self.random.random_range(1..=u8::MAX);
        }
        bytes
    }
}
