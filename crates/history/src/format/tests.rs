//! The row codec and the batched hashing on blocks at the limits of their lists.
//! `cassowary-storage` tests the verifiers on real chains.

use std::sync::Arc;

use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SLOTS_PER_CHUNK};
use cassowary_types::hash::hash_parts;
use cassowary_types::*;

use super::block_hash::{build_outlines, hash_operations};
use super::codec::Input;
use super::row::RowBatch;
use super::*;

fn derive_root(seed: u64) -> Root {
    hash_parts(&[&seed.to_le_bytes()])
}

fn build_attestation(seed: u64, bit_count: usize) -> Attestation {
    let mut aggregation_bits = BitList::with_capacity(bit_count).unwrap();
    for start in (0..bit_count).step_by(256) {
        let random_bits = derive_root(seed << 16 | start as u64);
        let indices = iter_set_bits(random_bits.as_slice()).map(|index| start + index);
        indices
            .filter(|index| *index < bit_count)
            .for_each(|index| aggregation_bits.set(index, true).unwrap());
    }
    let checkpoint = Checkpoint { epoch: 1 << 63, root: derive_root(seed) };
    let data = AttestationData {
        slot: 1 << 63,
        payload_present: true,
        beacon_block_root: checkpoint.root,
        source: checkpoint,
        target: checkpoint,
    };
    Attestation {
        first_position: u64::MAX,
        aggregation_bits,
        data,
        signature: Signature::default(),
    }
}

/// Returns the longest operations of a valid block.
fn build_operations() -> OperationList {
    let deposit = Deposit { key: PublicKey::default(), amount: 1, proof: Signature::default() };
    let validator_indices = VariableList::new((0..1024).collect()).unwrap();
    let actions = [
        Action::Deposit(Deposits { deposits: VariableList::new(vec![deposit; 64]).unwrap() }),
        Action::Exit(Subjects { validator_indices, ..Subjects::default() }),
    ];
    let transfer = Action::Transfer(Transfer { recipient: deposit.key, amount: 1 });
    let operations = actions.into_iter().chain(std::iter::repeat_n(transfer, 30)).map(|action| {
        SignedOperation { message: Operation::from_subjects(action, 1), signature: deposit.proof }
    });
    VariableList::new(operations.collect()).unwrap()
}

/// Returns a chunk whose block `slot` has `get_bit_count(slot, index)` bits in attestation `index`,
/// and every other list full and incompressible.
fn build_contents(block_count: u64, get_bit_count: impl Fn(u64, u64) -> usize) -> ChunkContents {
    let mut contents = ChunkContents::default();
    let mut parent_root = Root::ZERO;
    for slot in 0..block_count {
        let mut block =
            BeaconBlock { slot, proposer_index: u64::MAX, parent_root, ..BeaconBlock::default() };
        let body = &mut block.body;
        body.signed_execution_payload_bid.message = ExecutionPayloadBid {
            parent_block_root: parent_root,
            parent_payload_hash: derive_root(1),
            payload_hash: derive_root(2),
            slot,
            builder_index: 1 << 63,
            value: u64::MAX,
        };
        let seat_bits = SeatBits::from_ssz_bytes(&[0x55; 64]).unwrap();
        (body.graffiti, body.sync_aggregate.sync_committee_bits) =
            (derive_root(3), seat_bits.clone());
        for index in 0..16 {
            let header = SignedBeaconBlockHeader::default();
            body.attestations
                .push(build_attestation(slot * 16 + index, get_bit_count(slot, index)))
                .unwrap();
            body.proposer_slashings
                .push(ProposerSlashing { signed_header_1: header, signed_header_2: header })
                .unwrap();
        }
        let data = PayloadAttestationData {
            beacon_block_root: derive_root(4),
            slot: 1 << 63,
            payload_present: true,
        };
        let ptc_votes = PayloadAttestation {
            aggregation_bits: seat_bits,
            data,
            signature: Signature::default(),
        };
        body.payload_attestations = VariableList::new(vec![ptc_votes; 4]).unwrap();
        // Gaps of 16 and then one to the last validator give the longest Rice code.
        let indices = (0..32_767).map(|index| index * 17).chain([MAX_VALIDATOR_COUNT as u64 - 1]);
        let attestation = IndexedAttestation {
            attesting_indices: VariableList::new(indices.collect()).unwrap(),
            data: body.attestations[0].data,
            signature: Signature::default(),
        };
        body.attester_slashings
            .push(AttesterSlashing {
                attestation_1: attestation.clone(),
                attestation_2: attestation,
            })
            .unwrap();
        if slot % 16 != 9 {
            body.operations = build_operations();
        }
        // It is a literal, the previous row's signature or absent.
        let create_signature = |slot: u64| Signature([slot as u8; 96].into());
        body.parent_signature = (slot % 16 != 10).then(|| create_signature(slot - slot % 2));
        parent_root = block.tree_hash_root();
        let signature = create_signature(slot);
        contents.blocks.push(Arc::new(SignedBeaconBlock { message: block, signature }));
    }
    contents.checkpoint_field_roots =
        vec![FieldRoots::default(); block_count.div_ceil(32) as usize];
    contents
}

/// Checks that `contents` decodes to itself and hashes as SSZ does, and returns its length.
fn check_round_trip(contents: &ChunkContents) -> usize {
    let request =
        ChunkRequest { index: 0, slot_count: contents.blocks.len() as u16, has_branch: false };
    let response = contents.encode().unwrap();
    assert!(ChunkContents::decode(request, &response).unwrap() == *contents);

    let (mut input, mut batch) = (Input(&response), RowBatch::default());
    let layout = ChunkLayout::read(request, &mut input).unwrap();
    layout.read_field_roots(&mut input).unwrap();
    let rows = layout.iter_groups().next().unwrap();
    layout.read_group(rows, &mut input, &mut Root::default(), &mut batch, drop).unwrap();
    for (outline, block) in
        build_outlines(&batch.blocks, &hash_operations(&batch)).iter().zip(&contents.blocks)
    {
        assert_eq!(outline.header, block.message.compute_header());
    }
    response.len()
}

#[test]
fn chunk_of_maximal_blocks_fits_the_limit() {
    const BLOCK_COUNT: u64 = 8;
    let length = check_round_trip(&build_contents(BLOCK_COUNT, |_, _| 32_768));
    let chunk_length = length * (SLOTS_PER_CHUNK / BLOCK_COUNT) as usize;
    assert!(
        (MAX_CHUNK_BYTES * 9 / 10..MAX_CHUNK_BYTES * 95 / 100).contains(&chunk_length),
        "{chunk_length}"
    );
}

#[test]
fn bitfields_of_any_length_round_trip_across_groups() {
    check_round_trip(&build_contents(34, |slot, index| {
        (index * 64 + slot / 3 % 3).saturating_sub(1) as usize
    }));
}

#[test]
fn slashings_of_validators_beyond_the_limit_of_version_1_round_trip() {
    let last_index = constants::MAX_LIST_LENGTH as u64 - 1;
    let wide_indices = (0..32_768).map(|index| index * 65_535 + index % 7).collect();
    for indices in [vec![1 << 20], vec![last_index], vec![3, 1 << 29, last_index], wide_indices] {
        let mut contents = build_contents(1, |_, _| 0);
        let body = &mut Arc::make_mut(&mut contents.blocks[0]).message.body;
        body.attester_slashings[0].attestation_1.attesting_indices = indices.try_into().unwrap();
        check_round_trip(&contents);
    }
}

#[test]
fn maximal_records_and_the_longest_row_fit_their_limits() {
    let contents = build_contents(1, |_, _| 32_768);
    assert!(contents.encode().unwrap().len() < MIN_BLOCKS_RESPONSE_LIMIT * 7 / 10);
    let mut records = RecordContents::from_chunk(contents);
    let outline = records.blocks[0].clone();
    let create_outline = |slot| BlockOutline {
        header: BeaconBlockHeader { slot, ..outline.header },
        ..outline.clone()
    };
    records.blocks = (0..SLOTS_PER_CHUNK).map(create_outline).collect();
    records.checkpoint_field_roots = (0..8).map(|seed| [derive_root(seed); 32]).collect();
    let length = records.encode_records().len();
    assert!((100_000..MAX_RECORDS_RESPONSE_BYTES - 4096).contains(&length), "{length}");
}
