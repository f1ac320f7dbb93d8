//! Verifies the pieces of a checkpoint one by one and joins them into an anchor.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_state::{
    Anchor, BeaconState, MAX_PIECE_BYTES, Registry, StateAssembler, StateManifest, replay_blocks,
};
use cassowary_types::p2p::PeerId;
use cassowary_types::{
    Checkpoint, Decode, Encode, NetworkConfig, PublicKey, Root, Signature, SignedBeaconBlock,
    TreeHash,
};

use super::CheckpointError;
use super::span::{Span, verify_ancestors};
use crate::backfill::ItemSet;
use crate::compression::{compress_piece, decompress_piece};
use crate::messages::{
    AncestorsRequest, CheckpointHeader, CheckpointPieceRequest, HistoryQuery, SpanOffer,
    ValidatorKeysRequest,
};

/// The state's manifest, and on the direct route also the block. The state's pieces follow it.
const HEADER_PIECE: u64 = 0;
/// Above the piece count of the largest state.
pub(super) const MAX_PIECE_COUNT: u64 = 4096;
/// The checkpoint's block with its signature, on the span's route.
const SIGNATURE_PIECE: u64 = MAX_PIECE_COUNT;
/// The span's next blocks have this index, plus the number of those that have arrived.
const FIRST_ANCESTORS_PIECE: u64 = SIGNATURE_PIECE + 1;

/// Returns the response to a `CheckpointPieceRequest` for `index`, if the piece exists.
pub fn encode_checkpoint_piece(anchor: &Anchor, index: u32) -> Option<Vec<u8>> {
    match index.checked_sub(1) {
        Some(state_index) => compress_piece(&anchor.state.encode_piece(state_index as usize)?).ok(),
        None => {
            let (block, manifest) = ((*anchor.block).clone(), anchor.state.encode_manifest());
            Some(CheckpointHeader { block, manifest }.as_ssz_bytes())
        }
    }
}

/// Returns the response to `HistoryQuery::BasePiece` for `index`, if the piece exists.
pub fn encode_base_piece(anchor: &Anchor, index: u32) -> Option<Vec<u8>> {
    match u64::from(index) {
        HEADER_PIECE => Some(anchor.state.encode_manifest()),
        _ => encode_checkpoint_piece(anchor, index),
    }
}

/// Returns the response to `request`, if `registry` has its keys and they fit a piece.
pub fn encode_validator_keys(
    registry: &Registry,
    request: ValidatorKeysRequest,
) -> Option<Vec<u8>> {
    let count = request.end_index.checked_sub(request.start_index)? as usize;
    let keys = registry.get_validator_keys().iter_from(request.start_index as usize).take(count);
    let is_valid =
        keys.len() == count && count <= const { MAX_PIECE_BYTES / size_of::<PublicKey>() };
    compress_piece(is_valid.then(|| Vec::from_iter(keys.map(|key| key.0.0)))?.as_flattened()).ok()
}

/// A peer and the reason why its piece is invalid.
pub type Forgery = (PeerId, String);

/// The replay of a span's blocks on its base. It takes seconds, and so runs as a job.
pub struct Rebuild {
    checkpoint: Checkpoint,
    state: BeaconState,
    blocks: Vec<Arc<SignedBeaconBlock>>,
}

impl Rebuild {
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// Returns the checkpoint's state. Its root commits to the blocks, so none needs a signature.
    pub fn run(mut self, config: &NetworkConfig) -> Result<BeaconState, CheckpointError> {
        let (checkpoint, blocks) = (self.checkpoint, self.blocks.iter().map(|block| &**block));
        replay_blocks(&mut self.state, blocks, config)
            .map_err(|error| CheckpointError::Invalid { checkpoint, cause: error.to_string() })?;
        Ok(self.state)
    }
}

pub(super) struct Assembly {
    pub checkpoint: Checkpoint,
    config: NetworkConfig,
    registry: Option<Arc<Registry>>,
    /// If it is set, the state's pieces are those of its base.
    pub span: Option<Span>,
    /// The block and its sender. Its signature is outside the block root, and is verified only when
    /// the keys are known.
    block: Option<(PeerId, Arc<SignedBeaconBlock>)>,
    assembler: Option<StateAssembler>,
    /// The pieces with validators' keys.
    pub key_pieces: ItemSet,
    pub rebuild: Option<Rebuild>,
    /// From the completion of the base until `set_state`.
    pub is_replaying: bool,
    state: Option<Arc<BeaconState>>,
}

fn get_ancestors_piece(span: &Span) -> u64 {
    FIRST_ANCESTORS_PIECE.saturating_add(span.get_block_count() as u64)
}

impl Assembly {
    pub fn new(
        checkpoint: Checkpoint,
        config: NetworkConfig,
        registry: Option<Arc<Registry>>,
        span: Option<Span>,
    ) -> Self {
        let (block, assembler, key_pieces, rebuild, is_replaying, state) = Default::default();
        Self {
            checkpoint,
            config,
            registry,
            span,
            block,
            assembler,
            key_pieces,
            rebuild,
            is_replaying,
            state,
        }
    }

    pub fn has_manifest(&self) -> bool {
        self.assembler.is_some() || self.is_replaying || self.state.is_some()
    }

    pub fn has_begun(&self) -> bool {
        self.has_manifest() || self.span.as_ref().is_some_and(|span| span.get_block_count() > 0)
    }

    /// Returns the checkpoint whose state is downloaded, once it is known.
    fn get_state_checkpoint(&self) -> Option<Checkpoint> {
        self.span.as_ref().map_or(Some(self.checkpoint), |span| Some(span.get_base()?.0))
    }

    pub fn get_missing_pieces(&self) -> ItemSet {
        let state_pieces = self.assembler.iter().flat_map(StateAssembler::get_missing_pieces);
        let other_pieces = match &self.span {
            None => [self.block.is_none().then_some(HEADER_PIECE), None],
            Some(span) if span.get_base().is_none() => [Some(get_ancestors_piece(span)), None],
            Some(_) => [
                (!self.has_manifest()).then_some(HEADER_PIECE),
                self.block.is_none().then_some(SIGNATURE_PIECE),
            ],
        };
        let state_pieces = state_pieces.map(|index| (index as u64).saturating_add(1));
        state_pieces.chain(other_pieces.into_iter().flatten()).collect()
    }

    /// Returns the missing pieces without the keys.
    pub fn list_scarce_pieces(&self) -> ItemSet {
        self.get_missing_pieces().iter_difference(&self.key_pieces).collect()
    }

    /// Returns those of them that need the state, even if the base's root is not known yet.
    pub fn list_scarce_state_pieces(&self) -> ItemSet {
        let pieces = self.list_scarce_pieces();
        let header_piece = (!self.has_manifest()).then_some(HEADER_PIECE);
        pieces.iter().filter(|index| *index < MAX_PIECE_COUNT).chain(header_piece).collect()
    }

    /// Returns the pieces that a peer with `offer` has without the base's state.
    pub fn list_offered_pieces(&self, offer: &SpanOffer) -> ItemSet {
        let mut pieces = offer.pieces.to_set(MAX_PIECE_COUNT);
        for index in self.span.iter().flat_map(|span| [SIGNATURE_PIECE, get_ancestors_piece(span)])
        {
            if self.find_ancestors_request(index).is_some_and(|request| offer.can_answer(request)) {
                pieces.insert(index);
            }
        }
        pieces
    }

    /// Returns the other request that the piece `index` answers, if it has validators' keys.
    pub fn find_keys_request(&self, index: u64) -> Option<ValidatorKeysRequest> {
        let manifest = self.assembler.as_ref()?.get_manifest();
        let range = manifest.find_validator_keys(index.checked_sub(1)? as usize)?;
        Some(ValidatorKeysRequest { start_index: range.start as u32, end_index: range.end as u32 })
    }

    fn find_ancestors_request(&self, index: u64) -> Option<AncestorsRequest> {
        let span = self.span.as_ref()?;
        match index {
            SIGNATURE_PIECE => Some(span.build_signature_request()),
            _ => span.build_ancestors_request().filter(|_| index == get_ancestors_piece(span)),
        }
    }

    /// `index` is a missing piece.
    pub fn build_piece_query(&self, index: u64) -> HistoryQuery {
        let checkpoint = self.get_state_checkpoint().unwrap_or(self.checkpoint);
        let request = CheckpointPieceRequest { checkpoint, index: index as u32 };
        match self.find_ancestors_request(index) {
            Some(request) => HistoryQuery::Ancestors(request),
            None if self.span.is_some() => HistoryQuery::BasePiece(request),
            None => HistoryQuery::CheckpointPiece(request),
        }
    }

    pub fn can_verify(&self, index: u64) -> bool {
        index < MAX_PIECE_COUNT || self.find_ancestors_request(index).is_some()
    }

    pub fn add_piece(&mut self, peer: PeerId, index: u64, bytes: &[u8]) -> Result<(), String> {
        if let Some(request) = self.find_ancestors_request(index) {
            return self.add_ancestors(peer, request, bytes);
        }
        match (index, self.span.as_ref().and_then(Span::get_base), &mut self.assembler) {
            (HEADER_PIECE, None, _) => self.add_header(peer, bytes)?,
            (HEADER_PIECE, Some((_, block)), _) => self.add_manifest(bytes, block.state_root)?,
            (_, _, Some(assembler)) => {
                let bytes = decompress_piece(bytes)
                    .map_err(|error| format!("piece {index} does not decompress: {error}"))?;
                let piece =
                    assembler.get_manifest().verify_piece((index as usize).wrapping_sub(1), &bytes);
                assembler.add_piece(piece.map_err(|error| error.to_string())?);
            }
            // A late copy is not verified, so it must not be relayed.
            (_, _, None) => return Ok(()),
        }
        if let Some(span) = self.span.as_mut().filter(|_| !self.key_pieces.contains(index)) {
            span.add_piece(index as u32, bytes);
        }
        Ok(())
    }

    fn add_ancestors(
        &mut self,
        peer: PeerId,
        request: AncestorsRequest,
        bytes: &[u8],
    ) -> Result<(), String> {
        let blocks = verify_ancestors(request, bytes)?;
        if let Some((root, block)) = blocks.first()
            && *root == self.checkpoint.root
            && (request.needs_signature || block.signature != Signature::default())
        {
            self.add_block(peer, block.clone())?;
        }
        if let Some(span) = self.span.as_mut().filter(|_| !request.needs_signature) {
            span.add_blocks(blocks);
        }
        Ok(())
    }

    fn add_header(&mut self, peer: PeerId, bytes: &[u8]) -> Result<(), String> {
        let CheckpointHeader { block, manifest } = CheckpointHeader::from_ssz_bytes(bytes)
            .map_err(|error| format!("the checkpoint header does not decode: {error:?}"))?;
        if block.message.tree_hash_root() != self.checkpoint.root {
            return Err("the block does not hash to the checkpoint root".into());
        }
        self.verify_signature(&block)?;
        self.add_manifest(&manifest, block.message.state_root)?;
        self.block.get_or_insert((peer, Arc::new(block)));
        Ok(())
    }

    fn add_block(&mut self, peer: PeerId, block: SignedBeaconBlock) -> Result<(), String> {
        self.verify_signature(&block)?;
        self.block.get_or_insert((peer, Arc::new(block)));
        Ok(())
    }

    fn add_manifest(&mut self, bytes: &[u8], state_root: Root) -> Result<(), String> {
        let manifest = StateManifest::verify(bytes, state_root).map_err(|it| it.to_string())?;
        if !self.has_manifest() {
            let indices = 1..=manifest.get_piece_count() as u64;
            self.assembler = Some(StateAssembler::new(manifest, self.registry.as_ref()));
            self.key_pieces = indices.filter(|it| self.find_keys_request(*it).is_some()).collect();
        }
        Ok(())
    }

    pub fn set_state(&mut self, state: BeaconState) {
        self.registry = Some(state.get_registry().clone());
        (self.state, self.is_replaying) = (Some(Arc::new(state)), false);
    }

    fn verify_signature(&self, block: &SignedBeaconBlock) -> Result<(), String> {
        // Until the state is complete, the proposer's key can be beyond the known ones.
        let is_decidable = |registry: &&Arc<Registry>| {
            self.state.is_some()
                || registry.get_validator_key(block.message.proposer_index).is_some()
        };
        let Some(registry) = self.registry.as_ref().filter(is_decidable) else { return Ok(()) };
        let is_valid = registry.is_block_signature_valid(block, self.checkpoint.root, &self.config);
        is_valid.then_some(()).ok_or_else(|| "the checkpoint block's signature is invalid".into())
    }

    /// Returns the result once nothing is missing. After a forgery, the block is missing again.
    pub fn try_finish(&mut self) -> Result<Option<Result<Anchor, CheckpointError>>, Forgery> {
        let checkpoint = self.checkpoint;
        let to_error = |cause: String| CheckpointError::Invalid { checkpoint, cause };
        if self.span.as_ref().is_some_and(Span::is_oversized) {
            return Ok(Some(Err(to_error("its ancestors exceed MAX_ANCESTOR_BYTES".into()))));
        }
        if let Some(assembler) = self.assembler.take_if(|assembler| assembler.is_complete()) {
            match (assembler.finish(), self.span.as_ref().map(Span::list_replayed_blocks)) {
                (Ok(state), Some(blocks)) => {
                    (self.rebuild, self.is_replaying) =
                        (Some(Rebuild { checkpoint, state, blocks }), true);
                }
                (Ok(state), None) => self.set_state(state),
                (Err(error), _) => return Ok(Some(Err(to_error(error.to_string())))),
            }
        }
        let (Some(state), Some((peer, block))) = (self.state.clone(), self.block.clone()) else {
            return Ok(None);
        };
        if let Err(reason) = self.verify_signature(&block) {
            self.block = None;
            return Err((peer, reason));
        }
        let anchor = Anchor { checkpoint, block, state };
        let result = anchor.verify(checkpoint, &self.config);
        Ok(Some(result.map(|()| anchor).map_err(|error| to_error(error.to_string()))))
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
    use cassowary_types::Parameters;

    use super::*;

    #[test]
    fn checkpoint_whose_proposer_genesis_lacks_is_assembled_and_its_signature_is_checked() {
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            parameters: Some(Parameters { min_churn_increments: 2048, ..Parameters::DEFAULT }),
            account_count: 1,
            ..GenesisOptions::default()
        });
        let operations = vec![builder.sign_operation(0, builder.build_deposits(0, 1, 480))];
        builder.build_block(&BlockOptions { operations, ..BlockOptions::default() }).unwrap();
        let mut blocks =
            std::iter::repeat_with(|| builder.build_block(&Default::default()).unwrap());
        let anchor = blocks.find(|built| built.header.proposer_index == 64).unwrap().to_anchor();
        let forged_block =
            SignedBeaconBlock { signature: Default::default(), ..(*anchor.block).clone() };
        let forged_anchor = Anchor { block: forged_block.into(), ..anchor.clone() };

        let genesis_keys = builder.get_anchor().state.get_registry().clone();
        let mut assembly = Assembly::new(
            anchor.checkpoint,
            builder.get_config().clone(),
            Some(genesis_keys),
            None,
        );
        let mut download = |source: &Anchor| {
            while let Some(index) = (0..64).find(|it| assembly.get_missing_pieces().contains(*it)) {
                let bytes = encode_checkpoint_piece(source, index as u32).unwrap();
                assembly.add_piece(PeerId(Default::default()), index, &bytes).unwrap();
            }
            assembly.try_finish()
        };
        assert!(download(&forged_anchor).is_err());
        assert_eq!(download(&anchor).unwrap().unwrap().unwrap().block, anchor.block);

        // On a span's route, the signature can arrive after the state.
        let genesis_keys = builder.get_anchor().state.get_registry().clone();
        let config = builder.get_config().clone();
        let mut assembly = Assembly::new(anchor.checkpoint, config, Some(genesis_keys), None);
        assembly.set_state((*anchor.state).clone());
        let peer = PeerId(Default::default());
        assert!(assembly.add_block(peer, (*forged_anchor.block).clone()).is_err());
        assert_eq!(assembly.add_block(peer, (*anchor.block).clone()), Ok(()));
        assert!(assembly.try_finish().unwrap().unwrap().is_ok());
    }
}
