//! Gossip rules, slashing detection, repair and packing on one node.

mod order;
mod presence_gossip;
mod sync_committees;

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{
    BeaconState, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions, derive_builder_secret_key,
    process_slots,
};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, PeerId, Verdict};
use cassowary_types::{
    AttestationData, BeaconBlockBody, Domain, ExecutionPayloadBid, PositionSet, Root, TreeHash,
};

use super::GossipOutcome::{Accept, Future, Ignore, Reject, UnknownBlock};
use super::*;

const SEED: u64 = 1;

pub(crate) fn open_chain(builder: &ChainBuilder) -> Chain {
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config()).unwrap();
    store.initialize(builder.get_anchor()).unwrap();
    Chain::open(builder.get_config().clone(), store).unwrap()
}

/// Signs `data` with the validators at `positions` of the committee of `state`.
pub(crate) fn sign_vote(
    builder: &ChainBuilder,
    state: &BeaconState,
    data: AttestationData,
    positions: impl IntoIterator<Item = usize>,
) -> Attestation {
    let (committee, signers) =
        (state.get_committee(data.slot).unwrap(), PositionSet::from_positions(positions));
    let validators = signers.iter().map(|position| committee[position]);
    let signature = builder.sign(validators, Domain::for_vote(&data), data.tree_hash_root());
    Aggregate { signers, signature }.to_attestation(data).unwrap()
}

pub(crate) fn sign_sync_vote(builder: &ChainBuilder, slot: Slot, seats: Range<usize>) -> SyncVote {
    let members = builder.get_state().get_sync_committee_indices(slot + 1).unwrap();
    let root = builder.get_head_root();
    SyncVote {
        slot,
        beacon_block_root: root,
        signature: builder.sign(members[seats.clone()].to_vec(), Domain::SyncCommittee, root),
        aggregation_bits: PositionSet::from_positions(seats).to_seats(),
    }
}

fn create_bls_builder() -> ChainBuilder {
    ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        validator_count: 256,
        signature_scheme: SignatureScheme::Bls,
        ..GenesisOptions::default()
    })
}

pub(super) struct Fixture {
    pub builder: ChainBuilder,
    pub chain: Chain,
    pub pools: Pools,
    pub now: Timestamp,
}

impl Fixture {
    /// The blocks include no votes. The clock is an hour past the last one.
    pub fn new(validator_count: usize, block_count: usize) -> Self {
        Self::with_builder(ChainBuilder::new(SEED, validator_count), block_count)
    }

    pub fn with_builder(builder: ChainBuilder, block_count: usize) -> Self {
        let now = builder.get_config().get_slot_start(block_count as Slot + 300);
        let mut fixture = Self { chain: open_chain(&builder), builder, pools: Pools::new(), now };
        (0..block_count).for_each(|_| drop(fixture.extend_chain(0.0)));
        fixture
    }

    fn extend_chain(&mut self, participation: f64) -> BuiltBlock {
        let options = BlockOptions { participation, ..Default::default() };
        let built = self.builder.build_block(&options).unwrap();
        self.import_block(&built);
        built
    }

    pub fn import_block(&mut self, built: &BuiltBlock) {
        self.chain.import_block(built.block.clone(), built.header.slot, false).unwrap();
        self.chain.import_payload(&built.envelope).unwrap();
        self.pools.handle_block(&mut self.chain, &built.block).unwrap();
        self.chain.update_head().unwrap();
    }

    pub fn build_data(&self) -> AttestationData {
        let state = self.builder.get_state();
        state.build_attestation_data(state.get_slot(), false).unwrap()
    }

    fn sign(&self, data: AttestationData, positions: Range<usize>) -> Attestation {
        sign_vote(&self.builder, self.builder.get_state(), data, positions)
    }

    pub fn submit(&mut self, topic: Topic, message: &impl Encode) -> GossipOutcome {
        self.submit_bytes(topic, &message.as_ssz_bytes())
    }

    pub fn submit_bytes(&mut self, topic: Topic, bytes: &[u8]) -> GossipOutcome {
        let outcome = self.pools.handle_gossip(&mut self.chain, topic, bytes, self.now).unwrap();
        self.chain.update_head().unwrap();
        outcome
    }

    pub fn submit_vote(&mut self, data: AttestationData, positions: Range<usize>) -> GossipOutcome {
        self.submit(Topic::Aggregate, &self.sign(data, positions))
    }

    pub fn pack_body(&self) -> BeaconBlockBody {
        let mut state = BeaconState::clone(self.builder.get_state());
        let slot = state.get_slot() + 1;
        process_slots(&mut state, slot, self.builder.get_config()).unwrap();
        let mut body = BeaconBlockBody::default();
        self.pools.pack_operations(&self.chain, &state, &mut body);
        body
    }

    fn build_bid(&self, value: u64) -> SignedExecutionPayloadBid {
        let (state, config) = (self.builder.get_state(), self.builder.get_config());
        let message = ExecutionPayloadBid {
            parent_block_root: state.get_latest_block_root(),
            parent_payload_hash: state.get_latest_bid().payload_hash,
            payload_hash: Root::repeat_byte(7),
            slot: state.get_slot() + 1,
            builder_index: 1,
            value,
        };
        let root = config.get_signing_root(Domain::Builder, message.tree_hash_root());
        let signature = config.signature_scheme.sign(&derive_builder_secret_key(SEED, 1), root);
        SignedExecutionPayloadBid { message, signature }
    }

    pub fn get_view_digest(&self) -> Root {
        self.chain.get_snapshot().view_digest
    }
}

#[test]
fn aggregates_are_forwarded_only_if_they_add_a_signer() {
    let mut fixture = Fixture::new(1024, 2);
    let data = fixture.build_data();
    let initial_digest = fixture.get_view_digest();
    assert_eq!(fixture.submit(Topic::SubnetVote(0), &fixture.sign(data, 0..4)), Accept);
    assert_eq!(fixture.submit(Topic::SubnetVote(0), &fixture.sign(data, 1..2)), Ignore);
    assert_eq!(fixture.get_view_digest(), initial_digest, "subnet votes do not count");
    for (positions, expected) in [(0..4, Accept), (4..8, Accept), (2..6, Ignore), (6..9, Accept)] {
        assert_eq!(fixture.submit_vote(data, positions), expected);
    }
    assert_ne!(fixture.get_view_digest(), initial_digest);
}

#[test]
fn no_message_with_a_changed_byte_or_length_is_accepted() {
    let mut fixture = Fixture::new(256, 3);
    let (builder, vote) = (fixture.builder.clone(), fixture.sign(fixture.build_data(), 1..6));
    for (topic, bytes) in [
        (Topic::SubnetVote(0), vote.as_ssz_bytes()),
        (Topic::Aggregate, vote.as_ssz_bytes()),
        (Topic::PtcVote, builder.build_payload_attestation(true, 3..9).as_ssz_bytes()),
        (Topic::Bid, fixture.build_bid(5).as_ssz_bytes()),
        (Topic::ProposerSlashing, builder.build_proposer_slashing(9).as_ssz_bytes()),
        (
            Topic::AttesterSlashing,
            builder
                .build_attester_slashing(&[4, 5])
                .encode_message(builder.get_state().get_rules()),
        ),
        (Topic::SyncVote, sign_sync_vote(&builder, 3, 0..5).as_ssz_bytes()),
    ] {
        // A sync signature covers only the block root, and not the slot in the first 8 bytes.
        for index in if topic == Topic::SyncVote { 8 } else { 0 }..bytes.len() {
            let mut changed_bytes = bytes.clone();
            changed_bytes[index] ^= 0x80;
            assert_ne!(fixture.submit_bytes(topic, &changed_bytes), Accept, "{topic:?} {index}");
            assert_ne!(fixture.submit_bytes(topic, &bytes[..index]), Accept, "{topic:?} {index}");
        }
        assert_eq!(fixture.submit_bytes(topic, &bytes), Accept, "{topic:?}");
        assert_eq!(fixture.submit_bytes(topic, &bytes), Ignore, "{topic:?}");
    }
}

#[test]
fn included_vote_for_a_fork_is_pooled_only_if_the_committee_of_that_fork_signed_it() {
    let (mut fixture, mut fork) = (Fixture::new(256, 100), ChainBuilder::new(SEED, 256));
    let options = BlockOptions { slot: Some(100), participation: 0.0, ..Default::default() };
    fixture.import_block(&fork.build_block(&options).unwrap());
    let data = fork.get_state().build_attestation_data(100, false).unwrap();
    let votes = [fixture.sign(data, 0..8), sign_vote(&fork, fork.get_state(), data, 0..8)];
    let mut block = (*fixture.extend_chain(0.0).block).clone();
    let are_pooled = votes.map(|vote| {
        block.message.body.attestations = vec![vote].try_into().unwrap();
        fixture.pools.handle_block(&mut fixture.chain, &block).unwrap();
        fixture.pools.attestations.has_signers(&data, &PositionSet::from_positions(0..8))
    });
    assert_eq!(are_pooled, [false, true]);
}

#[test]
fn failed_batch_is_searched_only_for_the_votes_that_are_handled() {
    let mut fixture = Fixture::with_builder(create_bls_builder(), 1);
    let sign_seat = |seat| fixture.builder.build_payload_attestation(false, seat..seat + 1);
    let signature = fixture.builder.build_payload_attestation(true, 0..1).signature;
    let forge_vote = |seat| PayloadAttestation { signature, ..sign_seat(seat) }.as_ssz_bytes();
    let messages = Vec::from_iter((0..16).map(forge_vote));
    let slices = messages.iter().map(|bytes| (Topic::PtcVote, &bytes[..]));
    fixture.pools.verify_ahead(&mut fixture.chain, slices, fixture.now);
    assert!(matches!(fixture.submit_bytes(Topic::PtcVote, &messages[0]), Reject(_)));
    assert_eq!(fixture.pools.verifier.count_checks(), 3);
}

#[test]
fn batch_verification_changes_no_outcome() {
    let builder = create_bls_builder();
    let [mut batched, mut single] = [(); 2].map(|()| Fixture::with_builder(builder.clone(), 1));
    let (builder, data) = (&single.builder, single.build_data());
    let mut ptc_votes: Vec<_> =
        (0..12).map(|seat| builder.build_payload_attestation(true, seat..seat + 1)).collect();
    // The sum of the signatures is unchanged by a swap.
    (ptc_votes[3].signature, ptc_votes[7].signature) =
        (ptc_votes[7].signature, ptc_votes[3].signature);
    ptc_votes[9].signature.0[20] ^= 1;
    let mut messages: Vec<_> =
        ptc_votes.iter().map(|vote| (Topic::PtcVote, vote.as_ssz_bytes())).collect();
    messages.push(messages[0].clone());
    messages.push((Topic::SyncVote, sign_sync_vote(builder, 1, 0..9).as_ssz_bytes()));
    messages.push((Topic::SubnetVote(0), single.sign(data, 0..1).as_ssz_bytes()));
    messages.push((Topic::Aggregate, single.sign(data, 0..4).as_ssz_bytes()));
    // A valid signature of this batch, under other signers.
    let replayed =
        Attestation { signature: single.sign(data, 0..4).signature, ..single.sign(data, 4..8) };
    messages.push((Topic::Aggregate, replayed.as_ssz_bytes()));

    let view_digest = batched.get_view_digest();
    let slices = messages.iter().map(|(topic, bytes)| (*topic, &bytes[..]));
    batched.pools.verify_ahead(&mut batched.chain, slices, batched.now);
    batched.chain.update_head().unwrap();
    assert_eq!(batched.get_view_digest(), view_digest);
    assert_eq!(batched.pools.verifier.count_results(&batched.chain, false), 4);
    assert!(batched.pools.verifier.count_results(&batched.chain, true) > 8);
    let [outcomes, expected] = [&mut batched, &mut single].map(|fixture| {
        Vec::from_iter(messages.iter().map(|(topic, bytes)| fixture.submit_bytes(*topic, bytes)))
    });
    assert_eq!(outcomes, expected);
    let rejected_indices =
        (0..outcomes.len()).filter(|index| matches!(outcomes[*index], Reject(_)));
    assert_eq!(Vec::from_iter(rejected_indices), [3, 7, 9, 16]);
    assert_eq!(batched.get_view_digest(), single.get_view_digest());
}

#[test]
fn validly_signed_votes_with_inconsistent_data_are_rejected() {
    let mut fixture = Fixture::new(8192, 2);
    let data = fixture.build_data();
    for invalid_data in [
        AttestationData { payload_present: true, ..data },
        AttestationData { slot: 1, ..data },
        AttestationData { slot: 40, ..data },
        AttestationData { target: Checkpoint::default(), ..data },
        AttestationData { source: Checkpoint { epoch: 1, ..data.source }, ..data },
    ] {
        assert!(matches!(fixture.submit_vote(invalid_data, 0..1), Reject(_)), "{invalid_data:?}");
    }
    assert!(matches!(fixture.submit(Topic::SubnetVote(1), &fixture.sign(data, 0..1)), Reject(_)));
    assert!(matches!(fixture.submit(Topic::SubnetVote(0), &fixture.sign(data, 0..256)), Reject(_)));
}

#[test]
fn votes_wait_for_their_slot_and_block_and_expire_with_the_view_slot() {
    let mut fixture = Fixture::new(256, 1);
    let built = fixture.builder.build_block(&BlockOptions::default()).unwrap();
    let data = fixture.build_data();
    let (vote, expired_vote) = (fixture.sign(data, 0..1), fixture.sign(data, 1..2));
    let ptc_vote = fixture.builder.build_payload_attestation(true, 0..1);
    fixture.now = fixture.builder.get_config().get_slot_start(1);
    assert_eq!(fixture.submit(Topic::Aggregate, &vote), Future(2));
    fixture.now = fixture.builder.get_config().get_slot_start(100_000);
    assert_eq!(fixture.submit(Topic::Aggregate, &vote), UnknownBlock(built.root));
    assert_eq!(fixture.submit(Topic::PtcVote, &ptc_vote), UnknownBlock(built.root));
    fixture.import_block(&built);
    assert_eq!(fixture.submit(Topic::Aggregate, &vote), Accept);
    assert_eq!(fixture.submit(Topic::PtcVote, &ptc_vote), Accept);
    (2..64).for_each(|_| drop(fixture.extend_chain(0.0)));
    assert_eq!(fixture.submit(Topic::Aggregate, &expired_vote), Ignore);
}

#[test]
fn two_sides_of_a_conflict_are_forwarded_and_eight_votes_are_held() {
    let mut fixture = Fixture::new(256, 12);
    let data = fixture.build_data();
    let roots: Vec<Root> = fixture.chain.iter_blocks(1).map(|(_, root)| root).collect();
    let build_data = |index: usize| AttestationData { beacon_block_root: roots[index], ..data };
    let outcomes: Vec<_> =
        (0..10).map(|index| fixture.submit_vote(build_data(index), 0..1)).collect();
    assert_eq!(outcomes[..3], [Accept, Accept, Ignore]);
    assert_eq!(fixture.pools.attestations.iter_groups(12..=12).count(), 8);
    assert_eq!(fixture.submit_vote(data, 0..2), Accept, "it holds an honest vote");

    let messages = fixture.pools.take_due_messages(&mut fixture.chain, fixture.now).unwrap();
    let [(Topic::AttesterSlashing, bytes)] = &messages[..] else { panic!("{messages:?}") };
    assert_eq!(Fixture::new(256, 0).submit_bytes(Topic::AttesterSlashing, bytes), Accept);
    assert_eq!(fixture.pack_body().attester_slashings[0], Slashing::decode_message(bytes).unwrap());
}

#[test]
fn a_vote_that_a_limit_drops_costs_no_signature_check() {
    let mut fixture = Fixture::new(256, 12);
    let data = fixture.build_data();
    let roots = Vec::from_iter(fixture.chain.iter_blocks(1).map(|(_, root)| root));
    for beacon_block_root in roots[..8].iter().copied() {
        fixture.submit_vote(AttestationData { beacon_block_root, ..data }, 0..1);
    }
    // Only a signature check could reject it.
    let mut vote = fixture.sign(data, 0..1);
    vote.signature = fixture.sign(data, 1..2).signature;
    assert_eq!(fixture.submit(Topic::Aggregate, &vote), Ignore);
}

#[test]
fn a_surround_vote_is_detected_epochs_later() {
    let mut fixture = Fixture::new(256, 0);
    (0..100).for_each(|_| drop(fixture.extend_chain(1.0)));
    let surrounded_data = fixture.build_data();
    assert!(surrounded_data.source.epoch > 0);
    (0..96).for_each(|_| drop(fixture.extend_chain(1.0)));
    assert_eq!(fixture.pools.attester_slashings.iter().len(), 0);

    let data = AttestationData { source: Checkpoint::default(), ..fixture.build_data() };
    assert_eq!(fixture.submit_vote(data, 3..4), Accept);
    let offender = fixture.builder.get_state().get_committee(data.slot).unwrap()[3];
    let slashing = &fixture.pack_body().attester_slashings[0];
    assert_eq!(slashing.attestation_1.attesting_indices[..], [u64::from(offender)]);
    assert!(slashing.attestation_2.data.target.epoch < data.target.epoch);
}

#[test]
fn double_votes_in_blocks_that_arrive_after_the_vote_window_get_evidence() {
    let mut fixture = Fixture::new(256, 0);
    let mut other_side = fixture.builder.clone();
    let blocks = Vec::from_iter((0..20).map(|_| fixture.extend_chain(1.0)));
    (0..120).for_each(|_| drop(fixture.extend_chain(0.0)));
    let options = BlockOptions { graffiti: Root::repeat_byte(1), ..Default::default() };
    (0..20).for_each(|_| fixture.import_block(&other_side.build_block(&options).unwrap()));
    let pool = &fixture.pools.attester_slashings;
    for slot in 1..20 {
        let committee = blocks[0].state.get_committee(slot).unwrap();
        let is_proven = |index: &u32| !pool.needs_evidence(&fixture.chain, (*index).into());
        assert!(committee.iter().all(is_proven), "slot {slot} has an offender without evidence");
    }
}

#[test]
fn every_signer_of_an_aggregated_surround_vote_gets_evidence() {
    let mut fixture = Fixture::new(1024, 0);
    (0..140).for_each(|_| drop(fixture.extend_chain(1.0)));
    let data = AttestationData { source: Checkpoint::default(), ..fixture.build_data() };
    assert_eq!(fixture.submit_vote(data, 0..32), Accept);
    let committee = fixture.builder.get_state().get_committee(data.slot).unwrap();
    (0..9).for_each(|_| drop(fixture.extend_chain(0.0)));
    let pool = &fixture.pools.attester_slashings;
    assert!(committee.iter().all(|index| !pool.needs_evidence(&fixture.chain, (*index).into())));
}

#[test]
fn more_than_4096_offenders_at_once_all_get_evidence() {
    let mut fixture = Fixture::new(32 * 4160, 2);
    let data = fixture.build_data();
    assert!([0..4096, 4096..4160].into_iter().all(|it| fixture.submit_vote(data, it) == Accept));
    let beacon_block_root = fixture.chain.get_ancestor(data.beacon_block_root, 1).unwrap();
    assert_eq!(fixture.submit_vote(AttestationData { beacon_block_root, ..data }, 0..4160), Accept);
    let committee = fixture.builder.get_state().get_committee(data.slot).unwrap();
    let pool = &fixture.pools.attester_slashings;
    assert!(committee.iter().all(|index| !pool.needs_evidence(&fixture.chain, (*index).into())));
}

#[test]
fn repair_makes_digests_equal_however_the_votes_were_aggregated() {
    let (mut left, mut right) = (Fixture::new(1024, 3), Fixture::new(1024, 3));
    let data = left.build_data();
    left.submit_vote(data, 0..10);
    right.submit_vote(data, 0..4);
    right.submit_vote(data, 3..10);
    assert_eq!(left.pools.get_digests(&left.chain), right.pools.get_digests(&right.chain));

    left.submit_vote(AttestationData { slot: 5, payload_present: true, ..data }, 0..3);
    left.submit(Topic::PtcVote, &left.builder.build_payload_attestation(true, 0..300));
    right.submit_vote(data, 8..20);
    right.submit(Topic::PtcVote, &right.builder.build_payload_attestation(false, 290..400));
    assert_ne!(left.pools.get_digests(&left.chain), right.pools.get_digests(&right.chain));
    let repair = |source: &mut Fixture, target: &mut Fixture| {
        for digest in source.pools.get_digests(&source.chain) {
            for (topic, bytes) in source.pools.get_repair_messages(
                &source.chain,
                digest.slot,
                &mut Default::default(),
            ) {
                assert!(matches!(target.submit_bytes(topic, &bytes), Accept | Ignore));
            }
        }
    };
    repair(&mut left, &mut right);
    repair(&mut right, &mut left);
    assert_eq!(left.pools.get_digests(&left.chain), right.pools.get_digests(&right.chain));
    assert_eq!(left.get_view_digest(), right.get_view_digest());
}

#[test]
fn packing_merges_disjoint_aggregates_and_skips_included_votes() {
    let mut fixture = Fixture::new(1024, 2);
    fixture.extend_chain(1.0);
    let data = fixture.build_data();
    for positions in [0..10, 10..20, 18..22, 22..32] {
        fixture.submit_vote(data, positions);
    }
    for seats in [0..100, 100..512] {
        fixture.submit(Topic::SyncVote, &sign_sync_vote(&fixture.builder, 3, seats.clone()));
        fixture.submit(Topic::PtcVote, &fixture.builder.build_payload_attestation(true, seats));
    }
    let body = fixture.pack_body();
    let count_signers = |vote: &Attestation| (vote.data, vote.aggregation_bits.num_set_bits());
    let packed_votes: Vec<_> = body.attestations.iter().map(count_signers).collect();
    assert_eq!(packed_votes, [(data, 30), (data, 4)]);
    assert_eq!(body.sync_aggregate.sync_committee_bits.num_set_bits(), 512);
    assert_eq!(body.payload_attestations[0].aggregation_bits.num_set_bits(), 512);
}

#[test]
fn a_committee_of_single_votes_fits_the_slot_limit_and_overlapping_floods_do_not() {
    let mut fixture = Fixture::new(131_072, 1);
    let data = fixture.build_data();
    assert!((0..4096).all(|index| fixture.submit_vote(data, index..index + 1) == Accept));
    assert_eq!(fixture.pack_body().attestations[0].aggregation_bits.num_set_bits(), 4096);

    let data = AttestationData { slot: 2, ..data };
    for position in 1..2000 {
        let vote = sign_vote(&fixture.builder, fixture.builder.get_state(), data, [0, position]);
        fixture.submit(Topic::Aggregate, &vote);
    }
    assert!(fixture.pools.attestations.get_size_bytes() < 2 * limits::MAX_SLOT_VOTE_BYTES);
    let size_bytes = fixture.pools.attestations.get_size_bytes();
    assert_eq!(fixture.submit_vote(data, 3000..3001), Accept);
    assert_eq!(fixture.pools.attestations.get_size_bytes(), size_bytes);
    assert_eq!(fixture.submit_vote(data, 3000..3100), Accept);
}

#[test]
fn replayed_sync_votes_do_not_displace_those_for_the_new_block() {
    let mut fixture = Fixture::new(64, 0);
    let mut replayed_votes = Vec::new();
    for _ in 0..3 {
        fixture.extend_chain(0.0);
        replayed_votes.push(sign_sync_vote(&fixture.builder, 4, 0..512));
    }
    fixture.extend_chain(0.0);
    for (vote, expected) in replayed_votes.iter().zip([Accept, Accept, Ignore]) {
        assert_eq!(fixture.submit(Topic::SyncVote, vote), expected);
    }
    let vote = sign_sync_vote(&fixture.builder, 4, 0..512);
    assert_eq!(fixture.submit(Topic::SyncVote, &vote), Accept);
}

#[test]
fn single_votes_complete_a_block_whose_aggregates_overlap() {
    let mut fixture = Fixture::new(1024, 1);
    for (seats, expected) in [
        (0..300, Accept),
        (0..100, Ignore),
        (299..512, Accept),
        (300..400, Accept),
        (400..512, Accept),
        (400..512, Ignore),
        (300..512, Ignore),
    ] {
        let vote = sign_sync_vote(&fixture.builder, 1, seats.clone());
        assert_eq!(fixture.submit(Topic::SyncVote, &vote), expected, "{seats:?}");
    }
    assert_eq!(fixture.pack_body().sync_aggregate.sync_committee_bits.num_set_bits(), 512);
}

#[test]
fn a_vote_that_a_sum_has_replaced_still_completes_a_block_after_an_overlap() {
    let mut fixture = Fixture::new(1024, 1);
    for seats in [0..100, 0..200, 100..512] {
        let vote = sign_sync_vote(&fixture.builder, 1, seats);
        assert_eq!(fixture.submit(Topic::SyncVote, &vote), Accept);
    }
    assert_eq!(fixture.pack_body().sync_aggregate.sync_committee_bits.num_set_bits(), 512);
}

#[test]
fn only_a_higher_bid_is_kept_and_forwarded() {
    let mut fixture = Fixture::new(64, 2);
    for (value, expected) in [(5, Accept), (4, Ignore), (6, Accept), (7, Accept), (8, Accept)] {
        assert_eq!(fixture.submit(Topic::Bid, &fixture.build_bid(value)), expected);
    }
    assert_eq!(fixture.submit(Topic::Bid, &fixture.build_bid(9)), Ignore, "MAX_BIDS_PER_BUILDER");
    let parent = crate::get_bid_parents(&mut fixture.chain, 3).unwrap()[0];
    let state = fixture.chain.get_state(parent.parent_block_root, 3).unwrap();
    let bid = fixture.pools.select_bid(&fixture.chain, &state, parent);
    assert_eq!(bid, Some(fixture.build_bid(8)));
}

#[test]
fn the_pools_stay_bounded_without_finality() {
    let mut fixture = Fixture::new(256, 0);
    (0..512).for_each(|_| drop(fixture.extend_chain(0.5)));
    assert_eq!(fixture.chain.get_finalized().epoch, 0);
    assert!(fixture.pools.get_digests(&fixture.chain).len() <= 64);
    let oldest_slot = fixture.pools.attestations.iter_groups(..).next().unwrap().0.slot;
    assert!(oldest_slot >= 512 - get_start_slot(EVIDENCE_EPOCHS));
}

#[test]
fn votes_of_a_long_chain_without_its_payloads_stay_bounded() {
    let (mut follower, mut joiner) = (Fixture::new(256, 0), Fixture::new(256, 0));
    let blocks = Vec::from_iter((0..1000).map(|_| follower.extend_chain(0.5)));
    for built in &blocks {
        joiner.chain.import_block(built.block.clone(), 1000, true).unwrap();
        joiner.pools.handle_block(&mut joiner.chain, &built.block).unwrap();
        joiner.chain.update_head().unwrap();
    }
    let group_count = joiner.chain.get_fork_choice().get_statistics().vote_group_count;
    assert!(group_count <= 384, "fork choice has {group_count} vote groups");
    assert!(joiner.pools.ptc_votes.iter_groups(0..=Slot::MAX).count() <= 160);

    blocks.iter().for_each(|built| _ = joiner.chain.import_payload(&built.envelope).unwrap());
    joiner.chain.update_head().unwrap();
    assert_eq!(joiner.get_view_digest(), follower.get_view_digest());
    assert_eq!(
        joiner.pools.get_digests(&joiner.chain),
        follower.pools.get_digests(&follower.chain)
    );
}

#[test]
fn node_gives_each_vote_of_a_batch_its_own_verdict() {
    let mut builder = create_bls_builder();
    let store = open_chain(&builder).get_store().clone();
    let (config, block) =
        (builder.get_config().clone(), builder.build_blocks(1).unwrap().remove(0));
    let keys = KeyStore::create(&MemoryDisk::default(), &config, Vec::new(), 0).unwrap();
    let now = config.get_slot_start(1);
    let mut node = crate::Node::open(config, store, keys, Default::default(), now).unwrap();
    node.submit(Topic::Block, block.block.as_ssz_bytes().into(), now).unwrap();
    node.update_head().unwrap();
    node.take_commands();

    let mut votes: Vec<_> =
        (0..8).map(|seat| builder.build_payload_attestation(true, seat..seat + 1)).collect();
    votes[2].data.payload_present = false;
    let mut messages: Vec<_> =
        votes.iter().map(|vote| (Topic::PtcVote, vote.as_ssz_bytes())).collect();
    messages.insert(5, (Topic::Bid, Vec::new()));
    let events = (0..).zip(messages).map(|(id, (topic, bytes))| NetworkEvent::Gossip {
        id: MessageId(id),
        // A peer is ignored after its first invalid message. Message 4 has the sender of message 2.
        peer: PeerId(Root::repeat_byte(if id == 4 { 2 } else { id as u8 })),
        topic,
        body: bytes.into(),
    });
    node.handle_batch(events, || now).unwrap();
    let verdicts = node.take_commands().into_iter().filter_map(|command| match command {
        NetworkCommand::ReportVerdict { id, verdict } => Some((id.0, verdict)),
        _ => None,
    });
    let get_verdict = |id| match id {
        2 | 5 => Verdict::Reject,
        4 => Verdict::Ignore,
        _ => Verdict::Accept,
    };
    let mut verdicts = Vec::from_iter(verdicts);
    verdicts.sort_by_key(|(id, _)| *id);
    assert_eq!(verdicts, Vec::from_iter((0..9).map(|id| (id, get_verdict(id)))));
}
