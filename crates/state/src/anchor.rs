//! A checkpoint with its block and post-state, from which a node starts, and its file form.

use std::io::{BufRead, BufReader, Read, Take, Write};
use std::path::Path;
use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::*;

use crate::codec::Part;
use crate::codec::sections::{Format, open_slice, write_section};
use crate::{AnchorError, BeaconState, EncodingError, KeyCounts, Registry};

const ANCHOR_FORMAT: Format = Format { magic: *b"CASANCHR", version: 1 };

#[derive(Clone, Debug)]
pub struct Anchor {
    pub checkpoint: Checkpoint,
    pub block: Arc<SignedBeaconBlock>,
    /// The block's post-state, also if the first slot of the checkpoint's epoch was skipped.
    pub state: Arc<BeaconState>,
}

fn check_roots(
    checkpoint: Checkpoint,
    block: &SignedBeaconBlock,
    state_root: Root,
) -> Result<(), AnchorError> {
    let header = block.message.compute_header();
    let (actual, expected) = (header.tree_hash_root(), checkpoint.root);
    if actual != expected {
        return Err(AnchorError::BlockRoot { actual, expected });
    }
    if header.slot > get_start_slot(checkpoint.epoch) {
        return Err(AnchorError::BlockSlot { slot: header.slot, epoch: checkpoint.epoch });
    }
    let (actual, expected) = (state_root, header.state_root);
    if actual != expected {
        return Err(AnchorError::StateRoot { actual, expected });
    }
    Ok(())
}

/// Yields `Anchor::encode_omitting_keys` in parts, so that no buffer has the size of the state.
pub struct AnchorEncoder {
    anchor: Anchor,
    parts: Vec<Part>,
    state_byte_count: usize,
}

impl AnchorEncoder {
    /// It encodes each part once, to learn the length.
    pub fn new(anchor: Anchor, omitted: KeyCounts) -> Self {
        let (state, mut buffer) = (&anchor.state, Vec::new());
        let parts = state.list_parts(omitted);
        let measure_part = |part| {
            buffer.clear();
            state.encode_part(part, &mut buffer);
            buffer.len()
        };
        let state_byte_count = parts.iter().map(measure_part).sum();
        Self { anchor, parts, state_byte_count }
    }

    pub fn get_part_count(&self) -> usize {
        self.parts.len()
    }

    /// The result can be empty.
    pub fn encode_part(&self, index: usize) -> Vec<u8> {
        let mut output = Vec::new();
        if index == 0 {
            output = self.anchor.encode_prefix();
            (self.state_byte_count as u32).ssz_append(&mut output);
        }
        self.parts.get(index).inspect(|part| self.anchor.state.encode_part(part, &mut output));
        output
    }
}

impl Anchor {
    /// Checks the block, its signature, the state and the network against the trusted `checkpoint`.
    pub fn verify(
        &self,
        checkpoint: Checkpoint,
        config: &NetworkConfig,
    ) -> Result<(), AnchorError> {
        if self.checkpoint != checkpoint {
            return Err(AnchorError::Checkpoint { actual: self.checkpoint, expected: checkpoint });
        }
        check_roots(checkpoint, &self.block, self.state.compute_root())?;
        let (actual, expected) = (self.state.get_genesis_block_root(), config.genesis_block_root);
        if actual != expected {
            return Err(AnchorError::WrongNetwork { actual, expected });
        }
        let registry = self.state.get_registry();
        let (actual, expected) =
            (self.state.get_genesis_validators_root(), config.genesis_validators_root);
        if actual != expected {
            return Err(EncodingError::WrongNetwork { actual, expected }.into());
        }
        self.state.check_config(config)?;
        let is_valid = registry.is_block_signature_valid(&self.block, checkpoint.root, config);
        is_valid.then_some(()).ok_or(AnchorError::InvalidSignature)
    }

    pub fn encode_with_keys(&self) -> Vec<u8> {
        self.encode_omitting_keys(KeyCounts::default())
    }

    /// Omits the keys of genesis, so any registry of the network decodes it.
    pub fn encode_without_keys(&self) -> Vec<u8> {
        self.encode_omitting_keys(self.state.get_genesis_key_counts())
    }

    /// See `BeaconState::encode_omitting_keys`.
    pub fn encode_omitting_keys(&self, omitted: KeyCounts) -> Vec<u8> {
        let mut output = self.encode_prefix();
        write_section(&mut output, |output| self.state.encode_into(output, omitted));
        output
    }

    /// Returns what precedes the section of the state.
    fn encode_prefix(&self) -> Vec<u8> {
        let mut output = Vec::new();
        ANCHOR_FORMAT.write_header(&mut output);
        write_section(&mut output, |output| self.checkpoint.ssz_append(output));
        write_section(&mut output, |output| self.block.ssz_append(output));
        output
    }

    /// Returns the checkpoint that either encoding claims. Fails if `bytes` are incomplete.
    pub fn read_checkpoint(bytes: &[u8]) -> Result<Checkpoint, AnchorError> {
        Ok(Self::read_sections(open_slice(bytes))?.0)
    }

    /// Like `read_checkpoint`, and checks that checkpoint, block and state hash to each other. Also
    /// returns the block's signature, which no hash covers.
    pub fn read_consistent_checkpoint(
        bytes: &[u8],
    ) -> Result<(Checkpoint, Signature), AnchorError> {
        let (checkpoint, block, state) = Self::read_sections(open_slice(bytes))?;
        check_roots(checkpoint, &block, BeaconState::compute_encoded_root(state)?)?;
        Ok((checkpoint, block.signature))
    }

    /// Returns whether `bytes` have public keys, which only a holder of all earlier keys can check.
    pub fn has_keys(bytes: &[u8]) -> Result<bool, AnchorError> {
        Ok(BeaconState::has_encoded_keys(Self::read_sections(open_slice(bytes))?.2)?)
    }

    /// No hash covers the epoch of the checkpoint. Fails unless it follows from the block's slot, as
    /// it does unless a whole epoch was skipped.
    pub fn check_implied_epoch(bytes: &[u8]) -> Result<(), AnchorError> {
        let (Checkpoint { epoch, .. }, block, _) = Self::read_sections(open_slice(bytes))?;
        let slot = block.message.slot;
        let is_implied = epoch == slot.div_ceil(SLOTS_PER_EPOCH);
        is_implied.then_some(()).ok_or(AnchorError::UnconfirmedEpoch { slot, epoch })
    }

    fn read_sections<Input: Read>(
        input: Take<Input>,
    ) -> Result<(Checkpoint, SignedBeaconBlock, Take<Input>), AnchorError> {
        let (_, mut reader) = ANCHOR_FORMAT.read_header(input)?;
        Ok((
            reader.read_ssz("checkpoint")?,
            reader.read_ssz("block")?,
            reader.into_section("state")?,
        ))
    }

    /// Reads either encoding, and checks that checkpoint, block and state hash to each other.
    /// `registry` must have the omitted keys, and is shared.
    pub fn decode(bytes: &[u8], registry: Option<&Arc<Registry>>) -> Result<Self, AnchorError> {
        Self::read_from(open_slice(bytes), registry)
    }

    /// Like `decode`, without holding the encoding in memory.
    pub fn read_from(
        input: Take<impl Read>,
        registry: Option<&Arc<Registry>>,
    ) -> Result<Self, AnchorError> {
        let (checkpoint, block, state) = Self::read_sections(input)?;
        let state = Arc::new(BeaconState::read_from(state, registry)?);
        let anchor = Self { checkpoint, block: Arc::new(block), state };
        check_roots(checkpoint, &anchor.block, anchor.state.compute_root())?;
        Ok(anchor)
    }

    /// Reads an anchor file. `verify` must still link it to a trusted checkpoint.
    pub fn load(path: &Path) -> Result<Self, AnchorError> {
        Self::load_with_registry(path, None)
    }

    /// Like `load`, and shares the keys of `registry`.
    pub fn load_with_registry(
        path: &Path,
        registry: Option<&Arc<Registry>>,
    ) -> Result<Self, AnchorError> {
        let wrap_error = |cause| AnchorError::Read { path: path.into(), cause };
        let mut reader = BufReader::new(std::fs::File::open(path).map_err(wrap_error)?);
        // A directory fails only when it is read.
        reader.fill_buf().map_err(wrap_error)?;
        let length = reader.get_ref().metadata().map_err(wrap_error)?.len();
        Self::read_from(reader.take(length), registry)
    }

    /// Writes an anchor file, with keys, and syncs it.
    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        let mut file = std::fs::File::create(path)?;
        file.write_all(&self.encode_with_keys())?;
        file.sync_all()
    }
}
