//! Blocks that their proposer signed, but that break a rule.

use cassowary_types::*;

use super::*;
use crate::{BlockError, GenesisOptions, OperationError};

type Mutation = fn(&mut BeaconBlock);

fn get_bid_mut(block: &mut BeaconBlock) -> &mut ExecutionPayloadBid {
    &mut block.body.signed_execution_payload_bid.message
}

/// Each mutation, with a part of the error message that it must cause.
const MUTATIONS: &[(&str, Mutation)] = &[
    ("not after the parent", |block| block.slot -= 1),
    ("out of range", |block| block.slot = u64::MAX),
    ("parent_root is", |block| block.parent_root[0] ^= 1),
    ("proposer_index is", |block| block.proposer_index ^= 1),
    ("state_root is", |block| block.state_root[0] ^= 1),
    ("randao_reveal", |block| block.body.randao_reveal.0[0] ^= 1),
    ("bid: field slot", |block| get_bid_mut(block).slot += 1),
    ("bid: field parent_block_root", |block| get_bid_mut(block).parent_block_root[0] ^= 1),
    ("bid: field parent_payload_hash", |block| get_bid_mut(block).parent_payload_hash[0] ^= 1),
    ("bid: field payload_hash", |block| {
        get_bid_mut(block).payload_hash = block.get_bid().parent_payload_hash;
    }),
    ("bid: validator or builder index 4", |block| get_bid_mut(block).builder_index = 4),
    ("bid: signature", |block| get_bid_mut(block).builder_index = 0),
    ("invalid attestation: field slot", |block| block.body.attestations[0].data.slot = block.slot),
    ("field target.epoch", |block| block.body.attestations[0].data.target.epoch += 1),
    ("field source", |block| block.body.attestations[0].data.source.root[0] ^= 1),
    ("field payload_present", |block| block.body.attestations[0].data.payload_present = true),
    ("epoch 0 is out of range", |block| {
        block.body.attestations[0].data = AttestationData::default();
    }),
    ("exceed the committee", |block| block.body.attestations[0].first_position = 1),
    ("exceed the committee", |block| block.body.attestations[0].first_position = u64::MAX),
    ("all zero", |block| {
        block.body.attestations[0].aggregation_bits = BitList::with_capacity(8).unwrap();
    }),
    ("invalid attestation: signature", |block| {
        block.body.attestations[0].aggregation_bits.set(0, false).unwrap();
    }),
    ("payload attestation: field slot", |block| block.body.payload_attestations[0].data.slot -= 1),
    ("field beacon_block_root", |block| {
        block.body.payload_attestations[0].data.beacon_block_root[0] ^= 1;
    }),
    ("payload attestation: signature", |block| {
        block.body.payload_attestations[0].data.payload_present = false;
    }),
    ("sync_committee_signature", |block| {
        block.body.sync_aggregate.sync_committee_bits.set(0, false).unwrap();
    }),
    ("sync_committee_signature", |block| {
        block.body.sync_aggregate.sync_committee_bits = SeatBits::new();
    }),
    ("proposer slashing: the two messages", |block| {
        let slashing = &mut block.body.proposer_slashings[0];
        slashing.signed_header_2 = slashing.signed_header_1;
    }),
    ("proposer slashing: signature", |block| {
        block.body.proposer_slashings[0].signed_header_2.signature.0[0] ^= 1;
    }),
    ("no unslashed validator", |block| {
        let slashing = block.body.proposer_slashings[0].clone();
        block.body.proposer_slashings.push(slashing).unwrap();
    }),
    ("attester slashing: the two messages", |block| {
        block.body.attester_slashings[0].attestation_2.data.target.epoch += 1;
    }),
    ("strictly increasing", |block| {
        block.body.attester_slashings[0].attestation_1.attesting_indices.reverse();
    }),
    ("index 256 is not registered", |block| {
        block.body.attester_slashings[0].attestation_1.attesting_indices[1] = 256;
    }),
    ("attester slashing: signature", |block| {
        block.body.attester_slashings[0].attestation_2.attesting_indices[1] = 7;
    }),
];

fn sign_block(builder: &ChainBuilder, message: BeaconBlock) -> SignedBeaconBlock {
    let proposer = message.proposer_index as ValidatorIndex;
    let signature =
        builder.sign([proposer], Domain::for_block(message.slot), message.tree_hash_root());
    SignedBeaconBlock { message, signature }
}

#[test]
fn invalid_block_is_rejected_and_leaves_the_state_unchanged() {
    check_mutations(SignatureScheme::StandIn);
}

#[test]
fn failed_bls_batch_names_the_invalid_field() {
    check_mutations(SignatureScheme::Bls);
}

fn check_mutations(signature_scheme: SignatureScheme) {
    let genesis = GenesisOptions { validator_count: 256, signature_scheme, ..Default::default() };
    let mut builder = ChainBuilder::with_options(&genesis);
    build_until(&mut builder, 70, &BlockOptions::default());
    let mut state = (**builder.get_state()).clone();
    let options = BlockOptions {
        proposer_slashings: vec![builder.build_proposer_slashing(3)],
        attester_slashings: vec![builder.build_attester_slashing(&[4, 5])],
        ..BlockOptions::default()
    };
    let valid_block = build_verified_block(&mut builder, &options).block;
    for (expected, mutate) in MUTATIONS {
        let mut message = valid_block.message.clone();
        mutate(&mut message);
        let block = sign_block(&builder, message);
        let error = apply_block(&mut state, &block, builder.get_config(), true).unwrap_err();
        assert!(error.to_string().contains(expected), "got `{error}`, expected `{expected}`");
        assert_eq!(state.get_latest_block_root(), valid_block.message.parent_root);
    }

    let mut block = (*valid_block).clone();
    block.signature.0[0] ^= 1;
    let error = apply_block(&mut state, &block, builder.get_config(), true).unwrap_err();
    assert_eq!(error, BlockError::InvalidSignature("signature"));
}

#[test]
fn no_block_extends_the_full_branch_of_genesis() {
    let mut builder = ChainBuilder::new(1, 64);
    let mut state = (**builder.get_state()).clone();
    let mut block = build_block_at(&mut builder, 1).block.message.clone();
    get_bid_mut(&mut block).parent_payload_hash = state.get_latest_bid().payload_hash;
    let error = crate::complete_block(&mut state, &mut block, builder.get_config()).unwrap_err();
    let cause = OperationError::FieldMismatch("parent_payload_hash");
    assert_eq!(error, BlockError::Operation { field: "bid", cause });
}

#[test]
fn slashed_validator_cannot_propose() {
    let mut builder = ChainBuilder::new(1, 64);
    let proposer = builder.get_state().get_proposer_index(2).unwrap();
    let proposer_slashings = vec![builder.build_proposer_slashing(proposer)];
    build_verified_block(&mut builder, &BlockOptions { proposer_slashings, ..Default::default() });
    let error = builder.build_block(&BlockOptions { slot: Some(2), ..Default::default() });
    assert_eq!(error.unwrap_err(), BlockError::SlashedProposer(proposer.into()));
}
