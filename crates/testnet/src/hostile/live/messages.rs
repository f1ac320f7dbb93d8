//! Builds the messages of each flood from the chain that the hostile peer follows.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_protocol::Chain;
use cassowary_protocol::sync::limits::*;
use cassowary_protocol::sync::messages::*;
use cassowary_state::{BeaconState, BlockOptions, ChainBuilder, process_slots};
use cassowary_types::constants::{MAX_PAYLOAD_BYTES, PTC_SIZE, SLOTS_PER_EPOCH};
use cassowary_types::p2p::Topic;
use cassowary_types::*;
use rand::seq::IndexedRandom;
use rand::{random, random_range};

use super::Flood;

/// Post-states that forks and votes start from.
const MAX_BRANCH_COUNT: usize = 64;
/// The network thread splits payloads more slowly than they are built. This many keep it busy,
/// and exceed the two that it retains while it has no peer.
const MAX_QUEUED_PAYLOAD_COUNT: usize = 16;
const VOTES_PER_BATCH: usize = 64;
const FORGERIES_PER_BATCH: usize = 16;
const SIBLINGS_PER_BATCH: usize = 4;
const MAX_SLASHING_INDEX_COUNT: u64 = 32_768;

pub type Batch = Vec<(Topic, Bytes)>;

pub struct MessageSource {
    builder: ChainBuilder,
    /// The Byzantine validators.
    validators: Range<ValidatorIndex>,
    branches: Vec<Arc<BeaconState>>,
    sampled_slot: Slot,
    /// Large payloads of which the network may still hold a clone.
    queued_payloads: Vec<Bytes>,
}

fn draw_root() -> Root {
    Root::new(random())
}

fn encode(topic: Topic, message: &impl Encode) -> (Topic, Bytes) {
    (topic, message.as_ssz_bytes().into())
}

/// Returns a vote that a node can check only once it has the block `root`.
fn build_unsigned_vote(slot: Slot, root: Root) -> Option<(Topic, Bytes)> {
    let target = Checkpoint { epoch: get_epoch(slot), root: draw_root() };
    let data = AttestationData { slot, beacon_block_root: root, target, ..Default::default() };
    Some(encode(Topic::Aggregate, &build_single_vote(0, data, Signature::default())?))
}

fn build_single_vote(
    position: usize,
    data: AttestationData,
    signature: Signature,
) -> Option<Attestation> {
    let mut aggregation_bits = BitList::with_capacity(1).ok()?;
    aggregation_bits.set(0, true).ok()?;
    Some(Attestation { first_position: position as u64, aggregation_bits, data, signature })
}

/// Claims a finalized checkpoint ahead of `chain`, or leaves and votes that do not exist.
pub fn build_false_status(chain: &Chain, slot: Slot) -> Status {
    let invented = Checkpoint { epoch: get_epoch(slot) + random_range(0..1000), root: draw_root() };
    let summarize = |age| VoteSummary {
        slot: slot.saturating_sub(age),
        signer_count: u32::MAX,
        digest: random(),
    };
    let leaf_count = *[0, MAX_STATUS_LEAF_COUNT].choose(&mut rand::rng()).unwrap_or(&0);
    Status {
        is_current: true,
        finalized: if random_range(0..3) == 0 { invented } else { chain.get_finalized() },
        clock_slot: slot,
        leaves: (0..leaf_count).map(|_| Leaf { slot, root: draw_root() }).collect(),
        missing_payloads: Vec::new(),
        votes: (0..MAX_STATUS_VOTE_SLOT_COUNT as u64).map(summarize).collect(),
    }
}

/// Returns a request with the largest response of its kind.
pub fn build_large_request(chain: &Chain) -> ChainRequest {
    let head = chain.get_head();
    match random_range(0..4) {
        0 => ChainRequest::Blocks(BlocksRequest {
            target: head.root,
            known_roots: Vec::new(),
            max_count: MAX_BLOCKS_PER_REQUEST as u64,
        }),
        1 => ChainRequest::Votes((0..=head.slot).rev().take(MAX_VOTE_SLOTS_PER_REQUEST).collect()),
        kind => {
            let roots = chain.iter_blocks(0).rev().map(|(_, root)| root);
            let create =
                if kind == 2 { ChainRequest::Payloads } else { ChainRequest::WholePayloads };
            create(roots.take(MAX_PAYLOADS_PER_REQUEST).collect())
        }
    }
}

impl MessageSource {
    pub fn new(builder: ChainBuilder, validators: Range<ValidatorIndex>) -> Self {
        Self {
            builder,
            validators,
            branches: Vec::new(),
            sampled_slot: 0,
            queued_payloads: Vec::new(),
        }
    }

    /// Returns the next gossip messages of `flood`, or `None` if the chain allows none now.
    pub fn build_batch(&mut self, flood: Flood, chain: &mut Chain, slot: Slot) -> Option<Batch> {
        match flood {
            Flood::OldVotes => {
                let vote_slot = slot.saturating_sub(random_range(0..3 * SLOTS_PER_EPOCH));
                let state = self.draw_branch(chain, false)?;
                self.build_votes(&state, vote_slot.max(state.get_slot()), false)
            }
            Flood::StaleForks => {
                let state = self.draw_branch(chain, false)?;
                let (batch, child_state) = self.build_siblings(chain, &state, slot, 1)?;
                if chain.has_block(child_state.get_latest_block_root()) {
                    self.add_branch(child_state);
                }
                Some(batch)
            }
            Flood::Equivocations => {
                let state = self.draw_branch(chain, true)?;
                let blocks = self.build_siblings(chain, &state, slot, SIBLINGS_PER_BATCH);
                let mut batch = self.build_votes(chain.get_head_state(), slot, true)?;
                batch.extend(blocks.into_iter().flat_map(|(blocks, _)| blocks));
                Some(batch)
            }
            Flood::UnknownParents => Some(vec![self.build_orphan_block(slot)?]),
            Flood::LargePayloads => {
                self.queued_payloads.retain(|body| !body.is_unique());
                if self.queued_payloads.len() >= MAX_QUEUED_PAYLOAD_COUNT {
                    return None;
                }
                let transactions = VariableList::new(vec![0; MAX_PAYLOAD_BYTES]).ok()?;
                let payload = ExecutionPayload { parent_hash: draw_root(), slot, transactions };
                let message = ExecutionPayloadEnvelope {
                    payload,
                    builder_index: 0,
                    beacon_block_root: draw_root(),
                };
                let envelope =
                    SignedExecutionPayloadEnvelope { message, signature: Signature::default() };
                let body = Bytes::from(envelope.encode());
                self.queued_payloads.push(body.clone());
                Some(vec![(Topic::Payload, body)])
            }
            Flood::FutureMessages => {
                let draw_slot = || Some(slot + [1, 2, 2, 1 << 40].choose(&mut rand::rng())?);
                let votes =
                    (0..VOTES_PER_BATCH).map(|_| build_unsigned_vote(draw_slot()?, draw_root()));
                votes.chain([self.build_orphan_block(draw_slot()?)]).collect()
            }
            Flood::InvalidSignatures => self.build_forgeries(chain.get_head_state(), slot),
            Flood::FalseStatus
            | Flood::UnreadRequests
            | Flood::RetryingClients
            | Flood::StallingClients => None,
        }
    }

    /// Returns a remembered state that is not finalized: any, or one of the newest.
    fn draw_branch(&mut self, chain: &Chain, is_recent: bool) -> Option<Arc<BeaconState>> {
        let head_state = chain.get_head_state();
        if head_state.get_slot() >= self.sampled_slot + 4 {
            self.sampled_slot = head_state.get_slot();
            self.add_branch(head_state.clone());
        }
        let finalized_slot = get_start_slot(chain.get_finalized().epoch);
        self.branches.retain(|state| state.get_slot() > finalized_slot);
        let first_index = if is_recent { self.branches.len().saturating_sub(4) } else { 0 };
        self.branches[first_index..].choose(&mut rand::rng()).cloned()
    }

    /// Keeps the oldest quarter, so that forks stay deep while finality stalls.
    fn add_branch(&mut self, state: Arc<BeaconState>) {
        if self.branches.len() == MAX_BRANCH_COUNT {
            self.branches.remove(random_range(MAX_BRANCH_COUNT / 4..MAX_BRANCH_COUNT));
        }
        self.branches.push(state);
    }

    fn advance_state(&self, state: &BeaconState, slot: Slot) -> Option<BeaconState> {
        let mut state = state.clone();
        process_slots(&mut state, slot, self.builder.get_config()).ok()?;
        Some(state)
    }

    /// Returns valid single votes of `slot` for the latest block of `state`.
    fn build_votes(&self, state: &BeaconState, slot: Slot, are_conflicting: bool) -> Option<Batch> {
        let state = self.advance_state(state, slot)?;
        let (committee, mut data) =
            (state.get_committee(slot).ok()?, state.build_attestation_data(slot, false).ok()?);
        let find_position = |validator| committee.partition_point(|index| *index < validator);
        let positions = find_position(self.validators.start)..find_position(self.validators.end);
        let build_vote = |_| {
            data.source.root = if are_conflicting { draw_root() } else { data.source.root };
            let position = (!positions.is_empty()).then(|| random_range(positions.clone()))?;
            let signature = self.builder.sign(
                [committee[position]],
                Domain::for_vote(&data),
                data.tree_hash_root(),
            );
            Some(encode(Topic::Aggregate, &build_single_vote(position, data, signature)?))
        };
        (0..VOTES_PER_BATCH).map(build_vote).collect()
    }

    /// Returns forged messages of one kind on the head, whose post-state is `state`. They cost the most to refuse:
    /// each has its own message, and an aggregate claims half of the committee.
    fn build_forgeries(&self, state: &BeaconState, slot: Slot) -> Option<Batch> {
        let signature = self.builder.sign([self.validators.start], Domain::Builder, draw_root());
        let (parent_root, head_slot) = (state.get_latest_block_root(), state.get_slot());
        let data = state.build_attestation_data(head_slot, false).ok()?;
        let member_count = state.get_committee(head_slot).ok()?.len();
        let proposer_index = state.get_proposer_index(slot).ok()?.into();
        let draw_positions = |count| PositionSet::from_positions((0..count).filter(|_| random()));
        let kind = random_range(0..4);
        let build_forgery = |_| match kind {
            0 => {
                let (first, aggregation_bits) = draw_positions(member_count).to_bit_list()?;
                let source = Checkpoint { root: draw_root(), ..data.source };
                let (first_position, data) = (first as u64, AttestationData { source, ..data });
                Some(encode(
                    Topic::Aggregate,
                    &Attestation { first_position, aggregation_bits, data, signature },
                ))
            }
            1 => {
                let data = PayloadAttestationData {
                    beacon_block_root: parent_root,
                    slot: head_slot,
                    payload_present: false,
                };
                let aggregation_bits = draw_positions(PTC_SIZE).to_seats();
                Some(encode(
                    Topic::PtcVote,
                    &PayloadAttestation { aggregation_bits, data, signature },
                ))
            }
            2 => {
                let message = ExecutionPayloadBid {
                    slot: slot + 1,
                    parent_block_root: draw_root(),
                    ..Default::default()
                };
                Some(encode(Topic::Bid, &SignedExecutionPayloadBid { message, signature }))
            }
            _ => {
                let message = BeaconBlock {
                    slot,
                    proposer_index,
                    parent_root,
                    state_root: draw_root(),
                    ..Default::default()
                };
                Some(encode(Topic::Block, &SignedBeaconBlock { message, signature }))
            }
        };
        (0..FORGERIES_PER_BATCH).map(build_forgery).collect()
    }

    /// Returns `block_count` valid children of the latest block of `parent` in a slot up to
    /// `current_slot` whose proposer is Byzantine, and the post-state of the last.
    fn build_siblings(
        &self,
        chain: &mut Chain,
        parent: &Arc<BeaconState>,
        current_slot: Slot,
        block_count: usize,
    ) -> Option<(Batch, Arc<BeaconState>)> {
        let is_byzantine = |slot: &Slot| {
            parent.get_proposer_index(*slot).is_ok_and(|index| self.validators.contains(&index))
        };
        let last_slot = current_slot.min(parent.get_slot() + SLOTS_PER_EPOCH);
        let slots: Vec<Slot> = (parent.get_slot() + 1..=last_slot).filter(is_byzantine).collect();
        let slot = *slots.choose(&mut rand::rng())?;
        let (mut batch, mut state) = (Batch::new(), parent.clone());
        for _ in 0..block_count {
            let options = BlockOptions {
                slot: Some(slot),
                parent_status: PayloadStatus::Empty,
                participation: 0.0,
                sync_participation: 0.0,
                graffiti: draw_root(),
                ..BlockOptions::default()
            };
            let built = self.builder.fork_at(parent.clone()).build_block(&options).ok()?;
            // Imported blocks are announced and served, which exempts them from the limits of gossip.
            chain.import_block(built.block.clone(), current_slot, true).ok()?;
            if block_count > 1 {
                batch.extend(self.build_votes(&built.state, slot, false)?.pop());
            }
            batch.push(encode(Topic::Block, &*built.block));
            batch.push((Topic::Payload, built.envelope.encode().into()));
            state = built.state;
        }
        Some((batch, state))
    }

    /// Returns a signed block with an unknown parent. One in eight has the largest slashing.
    fn build_orphan_block(&self, slot: Slot) -> Option<(Topic, Bytes)> {
        let proposer_index = self.validators.start.into();
        let mut message =
            BeaconBlock { slot, proposer_index, parent_root: draw_root(), ..Default::default() };
        if random_range(0..8) == 0 {
            let attesting_indices =
                VariableList::new((0..MAX_SLASHING_INDEX_COUNT).collect()).ok()?;
            let (data, signature) = Default::default();
            let attestation_1 = IndexedAttestation { attesting_indices, data, signature };
            let slashing = AttesterSlashing { attestation_2: attestation_1.clone(), attestation_1 };
            message.body.attester_slashings.push(slashing).ok()?;
        }
        let root = message.compute_header().tree_hash_root();
        let signature =
            self.builder.sign([self.validators.start], Domain::for_block(message.slot), root);
        Some(encode(Topic::Block, &SignedBeaconBlock { message, signature }))
    }
}
