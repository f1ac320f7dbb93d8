//! Signs messages whose fields are valid, slightly off or extreme.

use cassowary_protocol::votes::{PresenceData, PresenceMessage};
use cassowary_shards::encrypt_envelope;
use cassowary_state::{
    Anchor, BeaconState, BlockOptions, BuiltBlock, ChainBuilder, complete_block,
    derive_builder_secret_key, process_slots,
};
use cassowary_types::constants::{SELF_BUILD_INDEX, SLOTS_PER_EPOCH};
use cassowary_types::p2p::Topic;
use cassowary_types::*;

use super::VALIDATOR_COUNT;
use crate::Input;
use crate::fixture::KEY_SEED;
use crate::shards::{SEAL_KEY, draw_seal};

/// A vote further from its block is signed as if it were this far.
const MAX_SKIPPED_SLOTS: Slot = 4 * SLOTS_PER_EPOCH;

pub struct Forger {
    /// One for genesis and one after each block, in the order of their creation.
    branches: Vec<ChainBuilder>,
    blocks: Vec<BuiltBlock>,
}

fn advance_state(branch: &ChainBuilder, slot: Slot) -> BeaconState {
    let mut state = (**branch.get_state()).clone();
    let slot = slot.clamp(state.get_slot(), state.get_slot() + MAX_SKIPPED_SLOTS);
    process_slots(&mut state, slot, branch.get_config()).unwrap();
    state
}

fn draw_seats(input: &mut Input) -> SeatBits {
    let mut bytes = [0; 64];
    let start = input.draw_index(64);
    bytes[start..start + input.draw_index(65 - start)].fill(!input.draw::<u8>());
    SeatBits::from_ssz_bytes(&bytes).unwrap()
}

/// Returns a validator index, rarely one outside the registry.
fn draw_validator(input: &mut Input) -> u64 {
    let index = input.draw_index(VALIDATOR_COUNT);
    input.vary(index as u64)
}

impl Forger {
    pub fn new(genesis: ChainBuilder) -> Self {
        Self { branches: vec![genesis], blocks: Vec::new() }
    }

    pub fn get_blocks(&self) -> &[BuiltBlock] {
        &self.blocks
    }

    /// Returns one of the newest blocks, or rarely any.
    pub fn draw_branch(&self, input: &mut Input) -> &ChainBuilder {
        let count =
            if input.draw_rare() { self.branches.len() } else { self.branches.len().min(2) };
        &self.branches[self.branches.len() - 1 - input.draw_index(count)]
    }

    pub fn draw_root(&self, input: &mut Input) -> Root {
        if input.draw_rare() {
            Root::repeat_byte(input.draw())
        } else {
            self.draw_branch(input).get_head_root()
        }
    }

    pub fn draw_roots(&self, input: &mut Input) -> Vec<Root> {
        (0..input.draw_index(4)).map(|_| self.draw_root(input)).collect()
    }

    fn vary_root(&self, input: &mut Input, root: Root) -> Root {
        if input.draw_index(32) == 31 { self.draw_root(input) } else { root }
    }

    pub fn vary_checkpoint(&self, input: &mut Input, checkpoint: Checkpoint) -> Checkpoint {
        Checkpoint {
            epoch: input.vary(checkpoint.epoch),
            root: self.vary_root(input, checkpoint.root),
        }
    }

    /// Signs for those of `validators` that exist.
    fn sign(
        &self,
        validators: impl IntoIterator<Item = u64>,
        domain: Domain,
        root: Root,
    ) -> Signature {
        let validators = validators.into_iter().filter(|index| *index < VALIDATOR_COUNT as u64);
        self.branches[0].sign(validators.map(|index| index as ValidatorIndex), domain, root)
    }

    fn sign_seats(
        &self,
        members: &[ValidatorIndex],
        bits: &SeatBits,
        domain: Domain,
        root: Root,
    ) -> Signature {
        self.sign(iter_set_bits(bits.as_slice()).map(|seat| members[seat].into()), domain, root)
    }

    fn sign_as_builder(
        &self,
        builder_index: u64,
        proposer_index: u64,
        domain: Domain,
        root: Root,
    ) -> Signature {
        if builder_index == SELF_BUILD_INDEX {
            return self.sign([proposer_index], domain, root);
        }
        let (config, key) =
            (self.branches[0].get_config(), derive_builder_secret_key(KEY_SEED, builder_index));
        config.signature_scheme.sign_aggregate([&key], config.get_signing_root(domain, root))
    }

    /// Extends a branch with valid blocks.
    pub fn build_blocks(&mut self, input: &mut Input, block_count: usize) -> Vec<BuiltBlock> {
        let mut branch = self.draw_branch(input).clone();
        let mut options = BlockOptions {
            slot: input
                .draw_rare()
                .then(|| branch.get_state().get_slot() + 1 + input.draw_index(100) as Slot),
            parent_status: if input.draw_rare() {
                PayloadStatus::Empty
            } else {
                PayloadStatus::Full
            },
            participation: *input.choose(&[1.0, 1.0, 0.7, 0.0]),
            sync_participation: if block_count > 3 { 0.0 } else { *input.choose(&[1.0, 0.5, 0.0]) },
            builder_index: *input.choose(&[SELF_BUILD_INDEX, 0]),
            graffiti: Root::repeat_byte(input.draw()),
            ..BlockOptions::default()
        };
        let first_index = self.blocks.len();
        for _ in 0..block_count {
            let Ok(built) = branch.build_block(&options) else { break };
            self.branches.push(branch.clone());
            self.blocks.push(built);
            options.slot = None;
        }
        self.blocks[first_index..].to_vec()
    }

    pub fn draw_message(&mut self, input: &mut Input, slot: Slot) -> (Topic, Vec<u8>) {
        match input.draw_index(16) {
            0 | 1 => (Topic::Aggregate, self.draw_attestation(input, slot).as_ssz_bytes()),
            2 => (
                Topic::SubnetVote(input.vary(0) as u8),
                self.draw_attestation(input, slot).as_ssz_bytes(),
            ),
            3 => (Topic::PtcVote, self.draw_ptc_vote(input).as_ssz_bytes()),
            4 => (Topic::SyncVote, self.draw_sync_vote(input, slot).as_ssz_bytes()),
            5 => (Topic::Bid, self.draw_bid(input, slot).as_ssz_bytes()),
            6 => (Topic::ProposerSlashing, self.draw_proposer_slashing(input, slot).as_ssz_bytes()),
            7 => (Topic::AttesterSlashing, self.draw_attester_slashing(input, slot).as_ssz_bytes()),
            8 if !self.blocks.is_empty() => (Topic::Payload, self.draw_envelope(input).encode()),
            9 if !self.blocks.is_empty() => {
                let envelope = self.draw_envelope(input).encode();
                let mut header = PayloadHeader::from_envelope_bytes(&envelope).unwrap();
                header.transaction_bytes = input.vary(header.transaction_bytes);
                (Topic::PayloadHeader, header.as_ssz_bytes())
            }
            10 | 11 => self.draw_presence(input, slot),
            _ => (
                Topic::Block,
                self.draw_block(input)
                    .map_or_else(Vec::new, |block| cassowary_history::encode_block_message(&block)),
            ),
        }
    }

    fn draw_vote_data(&self, input: &mut Input, slot: Slot) -> (AttestationData, BeaconState) {
        let slot = slot.saturating_sub(*input.choose(&[0, 1, 1, 2, 33, 70]));
        let state = advance_state(self.draw_branch(input), slot);
        let data = state.build_attestation_data(state.get_slot(), input.draw()).unwrap();
        let data = AttestationData {
            slot: input.vary(data.slot),
            payload_present: data.payload_present ^ input.draw_rare(),
            beacon_block_root: self.vary_root(input, data.beacon_block_root),
            source: self.vary_checkpoint(input, data.source),
            target: self.vary_checkpoint(input, data.target),
        };
        (data, state)
    }

    pub fn draw_attestation(&self, input: &mut Input, slot: Slot) -> Attestation {
        let (data, state) = self.draw_vote_data(input, slot);
        let committee = state
            .get_committee(data.slot)
            .or_else(|_| state.get_committee(state.get_slot()))
            .unwrap();
        let start = input.draw_index(committee.len());
        let (first_position, length) =
            (input.vary(start as u64), input.vary((committee.len() - start) as u64));
        let mut aggregation_bits = BitList::with_capacity(length as usize % 32_769).unwrap();
        let pattern = !input.draw::<u8>();
        (0..8).for_each(|index| _ = aggregation_bits.set(index, pattern >> index & 1 == 1));
        let mut vote =
            Attestation { first_position, aggregation_bits, data, signature: Signature::default() };
        let signers = vote.iter_positions().filter_map(|position| committee.get(position));
        vote.signature = self.sign(
            signers.map(|index| u64::from(*index)),
            Domain::for_vote(&data),
            data.tree_hash_root(),
        );
        vote
    }

    pub fn draw_ptc_vote(&self, input: &mut Input) -> PayloadAttestation {
        let (branch, aggregation_bits) = (self.draw_branch(input), draw_seats(input));
        let data = PayloadAttestationData {
            beacon_block_root: self.vary_root(input, branch.get_head_root()),
            slot: input.vary(branch.get_state().get_slot()),
            payload_present: input.draw(),
        };
        let members = branch.get_state().get_ptc();
        let signature = self.sign_seats(
            members,
            &aggregation_bits,
            Domain::for_ptc_vote(&data),
            data.tree_hash_root(),
        );
        PayloadAttestation { aggregation_bits, data, signature }
    }

    fn draw_sync_vote(&self, input: &mut Input, slot: Slot) -> SyncVote {
        let (beacon_block_root, aggregation_bits) = (self.draw_root(input), draw_seats(input));
        let members = self.branches[0].get_state().get_sync_committee_indices(0).unwrap();
        let signature =
            self.sign_seats(members, &aggregation_bits, Domain::SyncCommittee, beacon_block_root);
        SyncVote { slot: input.vary(slot), beacon_block_root, aggregation_bits, signature }
    }

    fn draw_bid(&self, input: &mut Input, slot: Slot) -> SignedExecutionPayloadBid {
        let branch = self.draw_branch(input);
        let parent_bid = branch.get_state().get_latest_bid();
        let hashes =
            [parent_bid.payload_hash, parent_bid.parent_payload_hash, Root::repeat_byte(1)];
        let message = ExecutionPayloadBid {
            parent_block_root: self.vary_root(input, branch.get_head_root()),
            parent_payload_hash: *input.choose(&hashes),
            payload_hash: *input.choose(&hashes),
            slot: input.vary(slot + 1),
            builder_index: input.vary(0),
            value: input.vary(1),
        };
        let signature = self.sign_as_builder(
            message.builder_index,
            0,
            Domain::Builder,
            message.tree_hash_root(),
        );
        SignedExecutionPayloadBid { message, signature }
    }

    fn draw_envelope(&self, input: &mut Input) -> SignedExecutionPayloadEnvelope {
        let built = input.choose(&self.blocks);
        let mut message = built.envelope.message.clone();
        message.payload.slot = input.vary(message.payload.slot);
        message.builder_index = input.vary(message.builder_index);
        message.beacon_block_root = self.vary_root(input, message.beacon_block_root);
        let root = message.compute_root(message.payload.compute_hash());
        let signature = self.sign_as_builder(
            message.builder_index,
            built.header.proposer_index,
            Domain::Builder,
            root,
        );
        SignedExecutionPayloadEnvelope { message, signature }
    }

    /// Returns a seal, its ciphertext and its key. The ciphertext is edited before it is signed.
    pub fn draw_sealed_messages(&self, input: &mut Input) -> Option<[(Topic, Vec<u8>); 3]> {
        let built = self.blocks.last()?;
        let ciphertext = encrypt_envelope(&input.edit_rarely(&built.envelope.encode()), SEAL_KEY);
        let ciphertext = input.edit_rarely(&ciphertext.unwrap());
        let message = PayloadSeal {
            slot: input.vary(built.header.slot),
            beacon_block_root: self.vary_root(input, built.root),
            builder_index: input.vary(built.envelope.message.builder_index),
            ciphertext_bytes: input.vary(ciphertext.len() as u64),
            ..draw_seal(input, &ciphertext)?
        };
        let signature = self.sign_as_builder(
            message.builder_index,
            built.header.proposer_index,
            Domain::Seal,
            message.tree_hash_root(),
        );
        let seal = SignedPayloadSeal { message, signature };
        let key = SealKey { seal, key: self.vary_root(input, SEAL_KEY) };
        Some([
            (Topic::Seal, seal.as_ssz_bytes()),
            (Topic::SealedPayload, [seal.as_ssz_bytes(), ciphertext].concat()),
            (Topic::SealKey, key.as_ssz_bytes()),
        ])
    }

    fn draw_presence(&self, input: &mut Input, slot: Slot) -> (Topic, Vec<u8>) {
        let branch = self.draw_branch(input);
        let data = PresenceData {
            challenge_root: Root::ZERO,
            slot: input.vary(slot),
            head_slot: input.vary(branch.get_state().get_slot()),
            head_root: self.vary_root(input, branch.get_head_root()),
            finalized: self.vary_checkpoint(input, branch.get_state().get_finalized_checkpoint()),
        };
        let first_index = draw_validator(input) as ValidatorIndex as usize;
        let signers = first_index..first_index + input.draw_index(VALIDATOR_COUNT);
        let root = hash::hash_parts(&[&data.as_ssz_bytes()]);
        let signature =
            self.sign(signers.clone().map(|index| index as u64), Domain::Presence, root);
        let message =
            PresenceMessage::new_signed(data, &PositionSet::from_positions(signers), signature);
        let topic =
            if input.draw() { Topic::SubnetVote(input.vary(0) as u8) } else { Topic::Aggregate };
        (
            topic,
            message
                .filter(|_| !input.draw_rare())
                .unwrap_or(PresenceMessage::Request(data.slot))
                .to_gossip_bytes(),
        )
    }

    fn draw_proposer_slashing(&self, input: &mut Input, slot: Slot) -> ProposerSlashing {
        let (slot, proposer_index) = (input.vary(slot), draw_validator(input));
        let [signed_header_1, signed_header_2] = [(); 2].map(|()| {
            let body_root = Root::repeat_byte(input.draw());
            let message =
                BeaconBlockHeader { slot, proposer_index, body_root, ..Default::default() };
            let signature = self.sign(
                [proposer_index],
                Domain::for_block(message.slot),
                message.tree_hash_root(),
            );
            SignedBeaconBlockHeader { message, signature }
        });
        ProposerSlashing { signed_header_1, signed_header_2 }
    }

    /// The signers can be nobody, or the whole registry.
    fn draw_attester_slashing(&self, input: &mut Input, slot: Slot) -> AttesterSlashing {
        let mut indices: Vec<u64> =
            (0..*input.choose(&[0, 1, 40, VALIDATOR_COUNT as u64])).collect();
        indices.extend(input.draw::<bool>().then(|| draw_validator(input)));
        let [attestation_1, attestation_2] = [(); 2].map(|()| {
            let (data, _) = self.draw_vote_data(input, slot);
            let signature =
                self.sign(indices.clone(), Domain::for_vote(&data), data.tree_hash_root());
            IndexedAttestation {
                attesting_indices: VariableList::new(indices.clone()).unwrap(),
                data,
                signature,
            }
        });
        AttesterSlashing { attestation_1, attestation_2 }
    }

    /// Returns a block with drawn operations. If it is valid, later messages can build on it.
    fn draw_block(&mut self, input: &mut Input) -> Option<SignedBeaconBlock> {
        let branch = self.draw_branch(input).clone();
        let options = BlockOptions { participation: 0.5, ..BlockOptions::default() };
        let mut message = branch.clone().build_block(&options).ok()?.block.message.clone();
        let (slot, body) = (message.slot, &mut message.body);
        match input.draw_index(7) {
            0 | 1 => _ = body.attestations.push(self.draw_attestation(input, slot)),
            2 => _ = body.payload_attestations.push(self.draw_ptc_vote(input)),
            3 => _ = body.proposer_slashings.push(self.draw_proposer_slashing(input, slot)),
            4 => _ = body.attester_slashings.push(self.draw_attester_slashing(input, slot)),
            5 => body.signed_execution_payload_bid = self.draw_bid(input, slot - 1),
            _ => {
                message.slot = input.vary(slot);
                message.proposer_index = input.vary(message.proposer_index);
                message.parent_root = self.vary_root(input, message.parent_root);
            }
        }
        let mut state = advance_state(&branch, slot);
        let is_valid = message.slot == slot
            && complete_block(&mut state, &mut message, branch.get_config()).is_ok();
        let root = message.compute_header().tree_hash_root();
        let signature = self.sign([message.proposer_index], Domain::for_block(message.slot), root);
        let block = SignedBeaconBlock { message, signature };
        if is_valid {
            let checkpoint = Checkpoint { epoch: slot.div_ceil(SLOTS_PER_EPOCH), root };
            let anchor = Anchor { checkpoint, block: block.clone().into(), state: state.into() };
            self.branches.push(ChainBuilder::from_anchor(
                KEY_SEED,
                branch.get_config().clone(),
                &anchor,
            ));
        }
        Some(block)
    }
}
