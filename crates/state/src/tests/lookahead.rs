//! `Lookahead` accepts no invalid signature, whatever stake has voted for its block.

use std::sync::{Arc, LazyLock};

use cassowary_types::*;

use crate::transition::lookahead::{BATCH_BLOCK_COUNT, MIN_PREPARED_COMMITTEE_SIZE};
use crate::*;

const BLOCK_COUNT: usize = 80;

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

fn count_authenticated(builder: &ChainBuilder, blocks: &[Arc<SignedBeaconBlock>]) -> usize {
    let genesis = &builder.get_anchor().state;
    Lookahead::new(genesis).authenticate_blocks(blocks, builder.get_config()).len()
}

fn get_batch_start(index: usize) -> usize {
    index - index % BATCH_BLOCK_COUNT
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
    let parts = blocks.chunks(40).flat_map(|it| lookahead.authenticate_blocks(it, config));
    let verified = apply_authenticated_blocks(genesis, &Vec::from_iter(parts), config);
    let roots = verified.iter().map(|it| it.post_state.compute_root());
    assert!(roots.eq(built.iter().map(|it| it.header.state_root)));
}

#[test]
fn forged_proposer_signatures_end_the_prefix() {
    let Fixture { builder, built } = &*BLS_FIXTURE;
    let indices = [42, 46];
    for signatures in list_forgeries(indices.map(|index| built[index].block.signature)) {
        let mut blocks = list_blocks(built);
        for (index, signature) in indices.into_iter().zip(signatures) {
            Arc::make_mut(&mut blocks[index]).signature = signature;
        }
        assert_eq!(count_authenticated(builder, &blocks), get_batch_start(42), "{signatures:?}");
    }
}

#[test]
fn forged_votes_end_the_prefix() {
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
        assert_eq!(count_authenticated(builder, &blocks), get_batch_start(index), "{signatures:?}");
    }
}

type SignatureField = fn(&mut BeaconBlockBody) -> &mut Signature;

/// K111.
#[test]
fn invalid_signature_ends_the_prefix_although_all_stake_votes_for_its_block() {
    let fields: [SignatureField; 5] = [
        |body| &mut body.randao_reveal,
        |body| &mut body.signed_execution_payload_bid.signature,
        |body| &mut body.attestations[0].signature,
        |body| &mut body.payload_attestations[0].signature,
        |body| &mut body.sync_aggregate.sync_committee_signature,
    ];
    for scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        let mut builder = create_builder(scheme);
        let built = build_blocks(&mut builder, 10, BlockOptions::default());
        let fixture @ Fixture { builder, built } = &Fixture { builder, built };
        for get_field in fields {
            let forge = |body: &mut _| *get_field(body) = built[0].block.signature;
            let blocks = fixture.forge_chain(9, forge, Default::default());
            assert_eq!(count_authenticated(builder, &blocks), get_batch_start(9), "{scheme:?}");
        }
    }
}

#[test]
fn votes_of_large_committees_are_verified_by_their_absent_members() {
    let validator_count = 32 * MIN_PREPARED_COMMITTEE_SIZE;
    let mut builder = ChainBuilder::new(1, validator_count as _);
    let options = BlockOptions { participation: 0.95, ..Default::default() };
    let built = build_blocks(&mut builder, BLOCK_COUNT, options.clone());
    let fixture @ Fixture { builder, built } = &Fixture { builder, built };
    assert_eq!(count_authenticated(builder, &list_blocks(built)), BLOCK_COUNT);
    for (index, is_signer) in [(20, true), (50, false)] {
        let forge = |body: &mut BeaconBlockBody| {
            let bits = &mut body.attestations[0].aggregation_bits;
            let position = bits.iter().position(|bit| bit == is_signer).unwrap();
            bits.set(position, !is_signer).unwrap();
        };
        let blocks = fixture.forge_chain(index, forge, options.clone());
        assert_eq!(count_authenticated(builder, &blocks), get_batch_start(index));
    }
}

#[test]
fn invalid_signature_that_moves_or_slashes_funds_ends_the_prefix() {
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
        assert_eq!(count_authenticated(&builder, &blocks), get_batch_start(40));
    }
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
    let blocks = Lookahead::new(genesis).authenticate_blocks(&blocks, config);
    assert_eq!(blocks.len(), BLOCK_COUNT);
    assert_eq!(apply_authenticated_blocks(genesis, &blocks, config).len(), BLOCK_COUNT - 1);
}
