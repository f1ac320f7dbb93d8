//! Builds valid signed chains from seeded keys, for tests and generated histories.

mod keys;
mod operations;
mod signer;
mod votes;

use std::sync::Arc;

use cassowary_types::constants::{SELF_BUILD_INDEX, SLOTS_PER_EPOCH};
use cassowary_types::hash::hash_parts;
use cassowary_types::merkle::pack_u64;
use cassowary_types::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub use keys::{
    GenesisOptions, derive_account_secret_key, derive_builder_secret_key, derive_secret_key,
};

use self::signer::CommitteeKeySums;
use crate::shuffling::ShufflingCache;
use crate::{Anchor, BeaconState, BlockError, complete_block, process_slots};

/// The default is a self-built block in the next slot, on the full branch, with everyone's votes.
#[derive(Clone, Debug)]
pub struct BlockOptions {
    /// By default, the next slot whose proposer is not slashed.
    pub slot: Option<Slot>,
    /// Ignored on the genesis block, which has no payload.
    pub parent_status: PayloadStatus,
    /// The probability that a committee member votes, in each slot from the parent's on.
    pub participation: f64,
    /// The fraction of those votes that is left to the next block.
    pub late_fraction: f64,
    /// The probability that a sync committee seat signs. It also applies to PTC seats.
    pub sync_participation: f64,
    /// `SELF_BUILD_INDEX` for a self-built payload.
    pub builder_index: u64,
    /// By default it is random, and a builder that cannot pay that bids 0.
    pub bid_value: Option<Gwei>,
    /// The length of the transactions. Half of the bytes are random and half are zero.
    pub payload_bytes: usize,
    pub graffiti: Root,
    pub proposer_slashings: Vec<ProposerSlashing>,
    pub attester_slashings: Vec<AttesterSlashing>,
    /// Included besides the votes that `participation` draws.
    pub attestations: Vec<Attestation>,
    pub operations: Vec<SignedOperation>,
}

impl Default for BlockOptions {
    fn default() -> Self {
        Self {
            slot: None,
            parent_status: PayloadStatus::Full,
            participation: 1.0,
            late_fraction: 0.0,
            sync_participation: 1.0,
            builder_index: SELF_BUILD_INDEX,
            bid_value: None,
            attestations: Vec::new(),
            operations: Vec::new(),
            payload_bytes: 64,
            graffiti: Root::ZERO,
            proposer_slashings: Vec::new(),
            attester_slashings: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct BuiltBlock {
    pub root: Root,
    pub header: BeaconBlockHeader,
    pub block: Arc<SignedBeaconBlock>,
    /// The post-state.
    pub state: Arc<BeaconState>,
    pub field_roots: FieldRoots,
    pub parent_status: PayloadStatus,
    pub envelope: Arc<SignedExecutionPayloadEnvelope>,
}

impl BuiltBlock {
    /// The record has sync committees if the block is the first of its period.
    pub fn to_record(&self) -> BlockRecord {
        self.state.create_block_record(self.block.clone(), self.root, self.field_roots)
    }

    /// Returns the block as the checkpoint of the first epoch that starts at or after its slot.
    pub fn to_anchor(&self) -> Anchor {
        let epoch = self.header.slot.div_ceil(SLOTS_PER_EPOCH);
        let checkpoint = Checkpoint { epoch, root: self.root };
        Anchor { checkpoint, block: self.block.clone(), state: self.state.clone() }
    }
}

/// Builds valid signed blocks on one branch. Clone it to fork. Its output depends only on the seed
/// and the options.
#[derive(Clone)]
pub struct ChainBuilder {
    seed: u64,
    config: NetworkConfig,
    /// At least those of the head's validators. Validator `i` must have `derive_secret_key(seed, i)`.
    secret_keys: Arc<[SecretKey]>,
    key_sums: Arc<ShufflingCache<CommitteeKeySums>>,
    anchor: Anchor,
    state: Arc<BeaconState>,
    head_root: Root,
    /// Votes that the next block includes.
    late_votes: Vec<Attestation>,
    /// It is set only during `build_unsigned_block`.
    uses_placeholders: bool,
}

impl ChainBuilder {
    /// Starts a network of the latest chain version, with equal balances and the stand-in scheme.
    pub fn new(seed: u64, validator_count: usize) -> Self {
        Self::with_options(&GenesisOptions { seed, validator_count, ..GenesisOptions::default() })
    }

    /// Like `new`, at chain version 1.
    pub fn create_version_1(seed: u64, validator_count: usize) -> Self {
        let options = GenesisOptions::create_version_1();
        Self::with_options(&GenesisOptions { seed, validator_count, ..options })
    }

    /// # Panics
    /// If `GenesisOptions::create_genesis` rejects `options`.
    pub fn with_options(options: &GenesisOptions) -> Self {
        let (config, anchor) = options.create_genesis().expect("key counts are within limits");
        Self::from_anchor(options.seed, config, &anchor)
    }

    /// Continues from `anchor` of a network whose keys derive from `seed`.
    pub fn from_anchor(seed: u64, config: NetworkConfig, anchor: &Anchor) -> Self {
        let indices = 0..anchor.state.get_validator_count() as u64;
        Self {
            seed,
            config,
            secret_keys: indices.map(|index| derive_secret_key(seed, index)).collect(),
            key_sums: Arc::default(),
            anchor: anchor.clone(),
            state: anchor.state.clone(),
            head_root: anchor.checkpoint.root,
            late_votes: Vec::new(),
            uses_placeholders: false,
        }
    }

    /// Returns a builder whose head is the latest block of the post-state `state`.
    pub fn fork_at(&self, state: Arc<BeaconState>) -> Self {
        let head_root = state.get_latest_block_root();
        let mut builder = Self { head_root, state, late_votes: Vec::new(), ..self.clone() };
        builder.derive_missing_keys();
        builder
    }

    /// Derives a sixteenth more keys than the head has validators, so that few blocks copy them.
    fn derive_missing_keys(&mut self) {
        let count = self.state.get_validator_count();
        if count > self.secret_keys.len() {
            let indices = self.secret_keys.len() as u64..(count + count / 16) as u64;
            let new_keys = indices.map(|index| derive_secret_key(self.seed, index));
            self.secret_keys = self.secret_keys.iter().cloned().chain(new_keys).collect();
        }
    }

    pub fn get_config(&self) -> &NetworkConfig {
        &self.config
    }

    /// Returns the anchor that the builder started from: genesis, unless `from_anchor` made it.
    pub fn get_anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// Returns the head's post-state.
    pub fn get_state(&self) -> &Arc<BeaconState> {
        &self.state
    }

    pub fn get_head_root(&self) -> Root {
        self.head_root
    }

    pub fn get_secret_keys(&self) -> &[SecretKey] {
        &self.secret_keys[..self.state.get_validator_count()]
    }

    /// Builds `block_count` default blocks.
    pub fn build_blocks(&mut self, block_count: usize) -> Result<Vec<BuiltBlock>, BlockError> {
        (0..block_count).map(|_| self.build_block(&BlockOptions::default())).collect()
    }

    /// Builds a child of the head and makes it the head. The builder is unchanged on error.
    ///
    /// # Panics
    /// If the slashings or `payload_bytes` exceed the limits of their lists.
    pub fn build_block(&mut self, options: &BlockOptions) -> Result<BuiltBlock, BlockError> {
        let mut state = self.advance_to_block_slot(options.slot)?;
        let (slot, proposer) = (state.get_slot(), state.get_current_proposer());
        let random_seed = hash_parts(&[self.head_root.as_slice(), &slot.to_le_bytes()]);
        let mut random = Xoshiro256PlusPlus::from_seed(random_seed.0);
        let is_parent_full =
            options.parent_status == PayloadStatus::Full && self.state.get_slot() > 0;
        let parent_status = if is_parent_full { PayloadStatus::Full } else { PayloadStatus::Empty };

        let payload = ExecutionPayload {
            parent_hash: state.get_latest_bid().get_latest_payload_hash(parent_status),
            slot,
            transactions: generate_transactions(options.payload_bytes, &mut random),
        };
        let builder_index = options.builder_index;
        let builder_key = match builder_index {
            SELF_BUILD_INDEX => self.secret_keys[proposer as usize].clone(),
            _ => derive_builder_secret_key(self.seed, builder_index),
        };
        let random_value =
            if builder_index == SELF_BUILD_INDEX { 0 } else { random.next_u64() >> 38 };
        let is_affordable = state.get_max_bid_value(builder_index) >= Some(random_value);
        let bid = ExecutionPayloadBid {
            parent_block_root: self.head_root,
            parent_payload_hash: payload.parent_hash,
            payload_hash: payload.compute_hash(),
            slot,
            builder_index,
            value: options.bid_value.unwrap_or(if is_affordable { random_value } else { 0 }),
        };
        let bid_signature =
            self.sign_with_keys([&builder_key], Domain::Builder, bid.tree_hash_root());

        let (attestations, late_votes) =
            self.collect_attestations(&state, is_parent_full, options, &mut random)?;
        let body = BeaconBlockBody {
            signed_execution_payload_bid: SignedExecutionPayloadBid {
                message: bid,
                signature: bid_signature,
            },
            sync_aggregate: self.build_sync_aggregate(&state, options, &mut random),
            randao_reveal: self.sign(
                [proposer],
                Domain::Randao(state.get_epoch()),
                pack_u64(state.get_epoch()),
            ),
            graffiti: options.graffiti,
            proposer_slashings: create_list(options.proposer_slashings.clone()),
            attester_slashings: create_list(options.attester_slashings.clone()),
            attestations: create_list(attestations),
            operations: create_list(options.operations.clone()),
            payload_attestations: create_list(self.collect_payload_attestations(
                is_parent_full,
                options,
                &mut random,
            )),
            parent_signature: state.get_parent_signature().or_else(|| self.sign_parent(&state)),
        };
        let mut message = BeaconBlock {
            slot,
            proposer_index: proposer.into(),
            parent_root: self.head_root,
            state_root: Root::ZERO,
            body,
        };
        let applied = complete_block(&mut state, &mut message, &self.config)?;
        let signature = self.sign([proposer], Domain::for_block(slot), applied.root);
        state.verified_signature = (!self.uses_placeholders).then_some((applied.root, signature));

        let envelope =
            ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root: applied.root };
        let envelope_root = envelope.compute_root(bid.payload_hash);
        let envelope = SignedExecutionPayloadEnvelope {
            signature: self.sign_with_keys([&builder_key], Domain::Builder, envelope_root),
            message: envelope,
        };
        self.state = Arc::new(state);
        self.derive_missing_keys();
        self.head_root = applied.root;
        self.late_votes = late_votes;
        Ok(BuiltBlock {
            root: applied.root,
            header: applied.header,
            block: Arc::new(SignedBeaconBlock { message, signature }),
            state: self.state.clone(),
            field_roots: applied.field_roots,
            parent_status,
            envelope: Arc::new(envelope),
        })
    }

    /// Like `build_block`, with placeholders for the signatures of the block, its votes and its envelope. A
    /// block that becomes its period's best update is signed, since light clients check its sync aggregate.
    pub fn build_unsigned_block(
        &mut self,
        options: &BlockOptions,
    ) -> Result<BuiltBlock, BlockError> {
        let mut builder = Self { uses_placeholders: true, ..self.clone() };
        let built = builder.build_block(options)?;
        if built.state.get_best_sync_data().signature_slot == built.header.slot {
            return self.build_block(options);
        }
        *self = Self { uses_placeholders: false, ..builder };
        Ok(built)
    }

    /// Returns the signature of the head, if a block at the slot of `state` may include it.
    fn sign_parent(&self, state: &BeaconState) -> Option<Signature> {
        let BeaconBlockHeader { slot, proposer_index, .. } = state.fields.latest_block_header;
        let signers = [proposer_index as ValidatorIndex];
        (state.get_rules().allows_parent_signature() && slot > 0)
            .then(|| self.sign(signers, Domain::for_block(slot), self.head_root))
    }

    fn advance_to_block_slot(&self, slot: Option<Slot>) -> Result<BeaconState, BlockError> {
        const MAX_SKIPPED_SLOTS: u64 = 8 * SLOTS_PER_EPOCH;
        let next_slot = self.state.get_slot() + 1;
        let mut state = (*self.state).clone();
        for slot in slot.map_or(next_slot..=next_slot + MAX_SKIPPED_SLOTS, |slot| slot..=slot) {
            process_slots(&mut state, slot, &self.config)?;
            if !state.is_slashed(state.get_current_proposer() as usize) {
                break;
            }
        }
        Ok(state)
    }
}

impl std::fmt::Debug for ChainBuilder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ChainBuilder({} at slot {})", self.head_root, self.state.get_slot())
    }
}

fn create_list<T, N: typenum::Unsigned>(items: Vec<T>) -> VariableList<T, N> {
    VariableList::new(items).expect("item count is within the list limit")
}

/// Alternates 64 random and 64 zero bytes, which compress to about half.
fn generate_transactions(
    byte_count: usize,
    random: &mut impl Rng,
) -> VariableList<u8, constants::MaxPayloadBytes> {
    let mut bytes = vec![0; byte_count];
    bytes.chunks_mut(64).step_by(2).for_each(|run| random.fill_bytes(run));
    create_list(bytes)
}
