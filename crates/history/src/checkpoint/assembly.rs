//! Verifies the pieces of a checkpoint one by one and joins them into an anchor.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_state::{
    Anchor, BeaconState, MAX_PIECE_BYTES, Registry, StateAssembler, StateManifest,
};
use cassowary_types::p2p::PeerId;
use cassowary_types::{
    Checkpoint, Decode, Encode, NetworkConfig, PublicKey, SignedBeaconBlock, TreeHash,
};

use super::CheckpointError;
use crate::backfill::ItemSet;
use crate::compression::{compress_piece, decompress_piece};
use crate::messages::{CheckpointHeader, ValidatorKeysRequest};

pub(super) const HEADER_PIECE: u64 = 0;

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
pub(super) type Forgery = (PeerId, String);

pub(super) struct Assembly {
    checkpoint: Checkpoint,
    config: NetworkConfig,
    registry: Option<Arc<Registry>>,
    /// The block and its sender. Its signature is outside the block root, and is verified only when
    /// the keys are known.
    block: Option<(PeerId, Arc<SignedBeaconBlock>)>,
    assembler: Option<StateAssembler>,
    state: Option<Arc<BeaconState>>,
}

impl Assembly {
    pub fn new(
        checkpoint: Checkpoint,
        config: NetworkConfig,
        registry: Option<Arc<Registry>>,
    ) -> Self {
        Self { checkpoint, config, registry, block: None, assembler: None, state: None }
    }

    pub fn get_missing_pieces(&self) -> ItemSet {
        let state_pieces = self.assembler.iter().flat_map(StateAssembler::get_missing_pieces);
        let header_piece = self.block.is_none().then_some(HEADER_PIECE);
        state_pieces.map(|index| (index as u64).saturating_add(1)).chain(header_piece).collect()
    }

    /// Returns the other request that the piece `index` answers, if it has validators' keys.
    pub fn find_keys_request(&self, index: u64) -> Option<ValidatorKeysRequest> {
        let manifest = self.assembler.as_ref()?.get_manifest();
        let range = manifest.find_validator_keys(index.checked_sub(1)? as usize)?;
        Some(ValidatorKeysRequest { start_index: range.start as u32, end_index: range.end as u32 })
    }

    pub fn add_piece(&mut self, peer: PeerId, index: u64, bytes: &[u8]) -> Result<(), String> {
        if index == HEADER_PIECE {
            return self.add_header(peer, bytes);
        }
        if let Some(assembler) = &mut self.assembler {
            let bytes = decompress_piece(bytes)
                .map_err(|error| format!("piece {index} does not decompress: {error}"))?;
            let piece =
                assembler.get_manifest().verify_piece((index as usize).wrapping_sub(1), &bytes);
            assembler.add_piece(piece.map_err(|error| error.to_string())?);
        }
        Ok(())
    }

    fn add_header(&mut self, peer: PeerId, bytes: &[u8]) -> Result<(), String> {
        let CheckpointHeader { block, manifest } = CheckpointHeader::from_ssz_bytes(bytes)
            .map_err(|error| format!("the checkpoint header does not decode: {error:?}"))?;
        if block.message.tree_hash_root() != self.checkpoint.root {
            return Err("the block does not hash to the checkpoint root".into());
        }
        let manifest = StateManifest::verify(&manifest, block.message.state_root)
            .map_err(|error| error.to_string())?;
        self.verify_signature(&block)?;
        if self.assembler.is_none() && self.state.is_none() {
            self.assembler = Some(StateAssembler::new(manifest, self.registry.as_ref()));
        }
        self.block.get_or_insert((peer, Arc::new(block)));
        Ok(())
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

    /// Returns the result once nothing is missing. After a forgery, the header is missing again.
    pub fn try_finish(&mut self) -> Result<Option<Result<Anchor, CheckpointError>>, Forgery> {
        let checkpoint = self.checkpoint;
        let to_error = |cause: String| CheckpointError::Invalid { checkpoint, cause };
        if let Some(assembler) = self.assembler.take_if(|assembler| assembler.is_complete()) {
            match assembler.finish() {
                Ok(state) => self.state = Some(Arc::new(state)),
                Err(error) => return Ok(Some(Err(to_error(error.to_string())))),
            }
        }
        let (Some(state), Some((peer, block))) = (self.state.clone(), self.block.clone()) else {
            return Ok(None);
        };
        self.registry = Some(state.get_registry().clone());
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
        let mut assembly =
            Assembly::new(anchor.checkpoint, builder.get_config().clone(), Some(genesis_keys));
        let mut download = |source: &Anchor| {
            while let Some(index) = (0..64).find(|it| assembly.get_missing_pieces().contains(*it)) {
                let bytes = encode_checkpoint_piece(source, index as u32).unwrap();
                assembly.add_piece(PeerId(Default::default()), index, &bytes).unwrap();
            }
            assembly.try_finish()
        };
        assert!(download(&forged_anchor).is_err());
        assert_eq!(download(&anchor).unwrap().unwrap().unwrap().block, anchor.block);
    }
}
