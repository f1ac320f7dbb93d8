//! `Lookahead` accepts no signature that is neither valid nor covered.

use std::sync::{Arc, LazyLock};

use cassowary_types::*;

use crate::*;

const BLOCK_COUNT: usize = 80;
/// The votes of the last 22 slots, and at most 10 more, cover all blocks before this index.
const COVERED_COUNT: usize = BLOCK_COUNT - 33;

/// A chain of version 2 with paid bids.
struct Fixture {
    builder: ChainBuilder,
    built: Vec<BuiltBlock>,
}

static BLS_FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(SignatureScheme::Bls));

fn create_builder(signature_scheme: SignatureScheme) -> ChainBuilder {
    let parameters = Some(Parameters::DEFAULT);
    ChainBuilder::with_options(&GenesisOptions {
        validator_count: 96,
        builder_count: 1,
        parameters,
        signature_scheme,
        ..Default::default()
    })
}

fn build_blocks(
    builder: &mut ChainBuilder,
    count: usize,
    options: BlockOptions,
) -> Vec<BuiltBlock> {
    (0..count).map(|_| builder.build_block(&options).unwrap()).collect()
}

fn create_paid_options() -> BlockOptions {
    BlockOptions { builder_index: 0, bid_value: Some(1), ..Default::default() }
}

fn list_blocks(built: &[BuiltBlock]) -> Vec<Arc<SignedBeaconBlock>> {
    built.iter().map(|it| it.block.clone()).collect()
}

/// Returns the number of `blocks` that are authenticated with the weights of genesis.
fn count_authenticated(builder: &ChainBuilder, blocks: &[Arc<SignedBeaconBlock>]) -> usize {
    let genesis = &builder.get_anchor().state;
    let weights = genesis.compute_vote_increments();
    Lookahead::new(genesis).authenticate_blocks(blocks, &weights, builder.get_config()).len()
}

/// Applies `forge` to the head of `builder`, whose parent has `parent_state`. Returns it with its proposer's
/// signature, and a builder whose head it is.
fn forge_head(
    builder: &ChainBuilder,
    (parent_state, block): (&BeaconState, &SignedBeaconBlock),
    forge: impl FnOnce(&mut BeaconBlockBody),
) -> (Arc<SignedBeaconBlock>, ChainBuilder) {
    let (mut message, mut state) = (block.message.clone(), parent_state.clone());
    forge(&mut message.body);
    let root = complete_block(&mut state, &mut message, builder.get_config()).unwrap().root;
    let signer = [message.proposer_index as ValidatorIndex];
    let signature = builder.sign(signer, Domain::for_block(message.slot), root);
    (SignedBeaconBlock { message, signature }.into(), builder.fork_at(state.into()))
}

impl Fixture {
    fn new(scheme: SignatureScheme) -> Self {
        let mut builder = create_builder(scheme);
        let built = build_blocks(&mut builder, BLOCK_COUNT, create_paid_options());
        Self { builder, built }
    }

    /// Returns a chain of the same length, in which `forge` has changed the block at `index`. The later
    /// blocks are built with `options`.
    fn forge_chain(
        &self,
        index: usize,
        forge: impl FnOnce(&mut BeaconBlockBody),
        options: BlockOptions,
    ) -> Vec<Arc<SignedBeaconBlock>> {
        let original = (&*self.built[index - 1].state, &*self.built[index].block);
        let (forged, mut builder) = forge_head(&self.builder, original, forge);
        let later = build_blocks(&mut builder, BLOCK_COUNT - 1 - index, options);
        [list_blocks(&self.built[..index]), vec![forged], list_blocks(&later)].concat()
    }
}

/// Returns a point of the BLS curve that is outside the subgroup, as almost all are.
fn find_outside_point() -> Signature {
    let encode_x = |x| {
        let mut signature = Signature::default();
        (signature.0[0], signature.0[95]) = (0x80, x);
        signature
    };
    (1..).map(encode_x).find(|it| SignatureScheme::Bls.aggregate([it]).is_some()).unwrap()
}

/// Returns replacements for two valid BLS signatures: swapped, with errors that cancel within and outside the
/// subgroup, infinite, and outside the subgroup.
fn list_forgeries([first, second]: [Signature; 2]) -> [[Signature; 2]; 5] {
    let scheme = SignatureScheme::Bls;
    let add_cancelling_errors = |error: Signature| {
        let mut negated_error = error;
        negated_error.0[0] ^= 0x20;
        [[first, error], [second, negated_error]].map(|terms| scheme.aggregate(&terms).unwrap())
    };
    [
        [second, first],
        add_cancelling_errors(scheme.aggregate(&[first, second]).unwrap()),
        add_cancelling_errors(find_outside_point()),
        [scheme.get_empty_signature(), second],
        [find_outside_point(), second],
    ]
}

#[test]
fn valid_chain_is_authenticated_in_parts_and_yields_its_states() {
    let Fixture { builder, built } = &*BLS_FIXTURE;
    let (genesis, config) = (&builder.get_anchor().state, builder.get_config());
    let mut lookahead = Lookahead::new(genesis);
    let blocks = list_blocks(built);
    let weights = genesis.compute_vote_increments();
    let parts =
        blocks.chunks(40).flat_map(|it| lookahead.authenticate_blocks(it, &weights, config));
    let verified = apply_authenticated_blocks(genesis, &Vec::from_iter(parts), config);
    let roots = verified.iter().map(|it| it.post_state.compute_root());
    assert!(roots.eq(built.iter().map(|it| it.header.state_root)));
}

#[test]
fn forged_proposer_signatures_end_the_prefix_although_their_blocks_are_covered() {
    let Fixture { builder, built } = &*BLS_FIXTURE;
    let indices = [COVERED_COUNT - 5, COVERED_COUNT - 1];
    for signatures in list_forgeries(indices.map(|index| built[index].block.signature)) {
        let mut blocks = list_blocks(built);
        for (index, signature) in indices.into_iter().zip(signatures) {
            Arc::make_mut(&mut blocks[index]).signature = signature;
        }
        assert_eq!(count_authenticated(builder, &blocks), 32, "{signatures:?}");
    }
}

#[test]
fn forged_votes_cover_nothing() {
    let fixture @ Fixture { builder, built } = &*BLS_FIXTURE;
    let index = BLOCK_COUNT - 2;
    let body = &built[index].block.message.body;
    let valid = [body.attestations[0].signature, body.sync_aggregate.sync_committee_signature];
    for signatures in list_forgeries(valid) {
        let forge = |body: &mut BeaconBlockBody| {
            [body.attestations[0].signature, body.sync_aggregate.sync_committee_signature] =
                signatures;
        };
        let blocks = fixture.forge_chain(index, forge, create_paid_options());
        assert_eq!(count_authenticated(builder, &blocks), index, "{signatures:?}");
    }
}

type SignatureField = fn(&mut BeaconBlockBody) -> &mut Signature;

const COVERABLE_FIELDS: [SignatureField; 4] = [
    |body| &mut body.randao_reveal,
    |body| &mut body.attestations[0].signature,
    |body| &mut body.payload_attestations[0].signature,
    |body| &mut body.sync_aggregate.sync_committee_signature,
];

#[test]
fn invalid_signature_in_a_body_passes_only_with_the_votes_of_two_thirds() {
    let fixture @ Fixture { builder, built } = &Fixture::new(SignatureScheme::StandIn);
    for get_field in COVERABLE_FIELDS {
        let forge = |body: &mut _| *get_field(body) = built[0].block.signature;
        let count_with_all_votes = |index| {
            count_authenticated(builder, &fixture.forge_chain(index, forge, Default::default()))
        };
        assert_eq!(count_with_all_votes(COVERED_COUNT - 1), BLOCK_COUNT);
        // The 21 later slots have 63 of the 96 validators at most.
        for index in BLOCK_COUNT - 22..BLOCK_COUNT {
            assert_eq!(count_with_all_votes(index), index);
        }
    }
}

/// Returns `BLOCK_COUNT` blocks on the head of `builder`, with the votes of the first `voter_count` validators.
fn build_with_voters(mut builder: ChainBuilder, voter_count: u32) -> Vec<Arc<SignedBeaconBlock>> {
    let build_block = |_| {
        let slot = builder.get_state().get_slot();
        let vote = builder.build_attestation(slot, true, |index| index < voter_count).unwrap();
        let attestations = Vec::from_iter((!vote.aggregation_bits.is_zero()).then_some(vote));
        let options = BlockOptions { participation: 0.0, attestations, ..Default::default() };
        builder.build_block(&options).unwrap().block
    };
    (0..BLOCK_COUNT).map(build_block).collect()
}

#[test]
fn validator_counts_once_and_with_its_finalized_weight() {
    let builder = create_builder(SignatureScheme::StandIn);
    // Each has voted in two epochs.
    assert_eq!(count_authenticated(&builder, &build_with_voters(builder.clone(), 63)), 0);
    let blocks = build_with_voters(builder.clone(), 64);
    assert_eq!(count_authenticated(&builder, &blocks), BLOCK_COUNT);

    let genesis = &builder.get_anchor().state;
    let mut finalized_state = BeaconState::clone(genesis);
    finalized_state.add_validator_flags(0, crate::fields::SLASHED);
    let (mut lookahead, weights) =
        (Lookahead::new(genesis), finalized_state.compute_vote_increments());
    assert!(lookahead.authenticate_blocks(&blocks, &weights, builder.get_config()).is_empty());
}

#[test]
fn no_votes_cover_a_signature_that_moves_or_slashes_funds() {
    let mut builder = create_builder(SignatureScheme::StandIn);
    let prefix = build_blocks(&mut builder, 40, BlockOptions::default());
    let transfer = Transfer { recipient: builder.derive_account_key(1), amount: 1 };
    let options = BlockOptions {
        operations: vec![builder.sign_operation(0, Action::Transfer(transfer))],
        proposer_slashings: vec![builder.build_proposer_slashing(1)],
        attester_slashings: vec![builder.build_attester_slashing(&[2])],
        ..create_paid_options()
    };
    let valid = builder.build_block(&options).unwrap().block;
    let fields: [SignatureField; 4] = [
        |body| &mut body.signed_execution_payload_bid.signature,
        |body| &mut body.operations[0].signature,
        |body| &mut body.proposer_slashings[0].signed_header_2.signature,
        |body| &mut body.attester_slashings[0].attestation_2.signature,
    ];
    for get_field in fields {
        let forge = |body: &mut _| *get_field(body) = valid.signature;
        let (forged, mut fork) = forge_head(&builder, (&prefix[39].state, &valid), forge);
        let later = build_blocks(&mut fork, BLOCK_COUNT, BlockOptions::default());
        let blocks = [list_blocks(&prefix), vec![forged], list_blocks(&later)].concat();
        assert_eq!(count_authenticated(&builder, &blocks), 32);
    }
}

#[test]
fn valid_votes_for_another_fork_cover_nothing() {
    let mut builder = create_builder(SignatureScheme::StandIn);
    let build_block = |_| {
        let slot = builder.get_state().get_slot();
        let mut vote = builder.build_attestation(slot, true, |_| true).unwrap();
        vote.data.beacon_block_root = Root::repeat_byte(1);
        let signers = builder.get_state().get_committee(slot).unwrap().to_vec();
        let domain = Domain::for_vote(&vote.data);
        vote.signature = builder.sign(signers, domain, vote.data.tree_hash_root());
        let options =
            BlockOptions { participation: 0.0, attestations: vec![vote], ..Default::default() };
        builder.build_block(&options).unwrap().block
    };
    let blocks = Vec::from_iter((0..BLOCK_COUNT).map(build_block));
    assert_eq!(count_authenticated(&builder, &blocks), 0);
}

#[test]
fn votes_cover_no_block_that_is_not_their_ancestor() {
    let fixture @ Fixture { builder, built } = &Fixture::new(SignatureScheme::StandIn);
    let forge = |body: &mut BeaconBlockBody| body.attestations[0].signature = Signature::default();
    let mut blocks = list_blocks(built);
    blocks[40] = fixture.forge_chain(40, forge, Default::default()).swap_remove(40);
    assert_eq!(count_authenticated(builder, &blocks), 0);
}

#[test]
fn replay_yields_the_last_state_only_if_that_has_the_root_of_its_block() {
    let Fixture { builder, built } = &Fixture::new(SignatureScheme::StandIn);
    let mut blocks = Vec::from_iter(built.iter().map(|it| (*it.block).clone()));
    let replay = |blocks: &[SignedBeaconBlock]| {
        let mut state = BeaconState::clone(&builder.get_anchor().state);
        replay_blocks(&mut state, blocks.iter(), builder.get_config())
            .map(|()| state.compute_root())
    };
    assert_eq!(replay(&blocks), Ok(built[BLOCK_COUNT - 1].header.state_root));
    for index in [BLOCK_COUNT - 1, 40] {
        blocks.truncate(index + 2);
        blocks[index].message.state_root = built[0].root;
        assert!(replay(&blocks).is_err(), "block {index}");
    }
}

#[test]
fn wrong_state_root_is_found_by_the_import() {
    let Fixture { builder, built } = &Fixture::new(SignatureScheme::StandIn);
    let (genesis, config) = (&builder.get_anchor().state, builder.get_config());
    let mut blocks = list_blocks(built);
    let SignedBeaconBlock { message, signature } = Arc::make_mut(&mut blocks[BLOCK_COUNT - 1]);
    message.state_root = built[0].root;
    let signer = [message.proposer_index as ValidatorIndex];
    *signature = builder.sign(signer, Domain::for_block(message.slot), message.tree_hash_root());
    let weights = genesis.compute_vote_increments();
    let blocks = Lookahead::new(genesis).authenticate_blocks(&blocks, &weights, config);
    assert_eq!(blocks.len(), BLOCK_COUNT);
    assert_eq!(apply_authenticated_blocks(genesis, &blocks, config).len(), BLOCK_COUNT - 1);
}

mod known_issues {
    use super::*;

    /// K111. It takes the votes of two thirds of the stake for an invalid block.
    #[test]
    fn forward_sync_imports_a_covered_block_that_the_state_transition_rejects() {
        let fixture @ Fixture { builder, built } = &*BLS_FIXTURE;
        let forge =
            |body: &mut BeaconBlockBody| body.attestations[0].signature = body.randao_reveal;
        let (blocks, config) =
            (fixture.forge_chain(9, forge, Default::default()), builder.get_config());
        assert!(
            apply_block(&mut BeaconState::clone(&built[8].state), &blocks[9], config, true)
                .is_err()
        );
        let genesis = &builder.get_anchor().state;
        let weights = genesis.compute_vote_increments();
        let covered = Lookahead::new(genesis).authenticate_blocks(&blocks, &weights, config);
        assert_eq!(apply_authenticated_blocks(genesis, &covered, config).len(), BLOCK_COUNT);
    }
}
