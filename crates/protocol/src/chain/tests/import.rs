use cassowary_state::check_proposer_slashing;
use cassowary_types::{Domain, Signature, SignedBeaconBlock, TreeHash};

use super::*;

fn build_sibling(builder: &ChainBuilder, graffiti_byte: u8) -> BuiltBlock {
    let graffiti = Root::repeat_byte(graffiti_byte);
    build(&mut builder.clone(), BlockOptions { graffiti, ..Default::default() })
}

#[test]
fn outcomes_separate_the_causes() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = builder.build_blocks(2).unwrap();
    assert_eq!(node.gossip_block(&blocks[0], 0), ImportOutcome::Future);
    assert_eq!(node.gossip_block(&blocks[1], 2), ImportOutcome::MissingParent(blocks[0].root));
    let outcome = node.chain.import_payload(&blocks[0].envelope).unwrap();
    assert_eq!(outcome, ImportOutcome::MissingParent(blocks[0].root));

    let mut import = |block| node.chain.import_block(Arc::new(block), 2, false).unwrap().outcome;
    let unsigned =
        SignedBeaconBlock { signature: Signature::default(), ..(*blocks[1].block).clone() };
    assert_eq!(import(unsigned), ImportOutcome::Invalid(InvalidReason::ProposerSignature));
    let mut message = blocks[0].block.message.clone();
    message.state_root = Root::ZERO;
    let signature = builder.sign(
        [message.proposer_index as u32],
        Domain::for_block(message.slot),
        message.tree_hash_root(),
    );
    let outcome = import(SignedBeaconBlock { message, signature });
    assert!(matches!(outcome, ImportOutcome::Invalid(InvalidReason::Transition(_))));
    assert!(node.chain.get_store().get_unfinalized_roots().is_empty());

    assert_eq!(node.gossip_block(&blocks[0], 2), ImportOutcome::Imported);
    assert_eq!(node.gossip_block(&blocks[0], 2), ImportOutcome::Known);
    let mut forged = (*blocks[0].envelope).clone();
    forged.message.payload.transactions[0] ^= 1;
    let outcome = node.chain.import_payload(&forged).unwrap();
    assert!(matches!(outcome, ImportOutcome::Invalid(InvalidReason::Envelope(_))));
    node.import_payload(&blocks[0]);
    assert_eq!(node.chain.import_payload(&blocks[0].envelope).unwrap(), ImportOutcome::Known);
}

#[test]
fn head_is_full_only_once_the_payload_is_stored() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let first = build_at(&mut builder, 1);
    node.import_block(&first);
    node.chain.add_ptc_vote(&builder.build_payload_attestation(true, 0..512));
    node.chain.add_vote(&builder.build_attestation(2, true, |_| true).unwrap()).unwrap();
    let second = build_at(&mut builder, 3);
    node.import_block(&second);
    assert_eq!(node.update_head(), (first.root, PayloadStatus::Empty));
    assert!(!node.chain.get_block(second.root).unwrap().is_connected);
    assert_eq!(node.chain.get_leaves(9), [(3, second.root)]);
    let missing =
        node.chain.iter_missing_payloads().map(|payload| (payload.root, payload.is_needed));
    assert_eq!(missing.collect::<Vec<_>>(), [(first.root, true), (second.root, false)]);

    node.import_payload(&first);
    node.import_payload(&second);
    assert_eq!(node.update_head(), (second.root, PayloadStatus::Empty));
    node.chain.add_ptc_vote(&builder.build_payload_attestation(true, 0..257));
    assert_eq!(node.update_head(), (second.root, PayloadStatus::Full));
    assert_eq!(node.chain.iter_missing_payloads().count(), 0);
}

#[test]
fn equivocation_yields_one_slashing_and_is_capped() {
    let builder = create_builder();
    let mut node = Harness::new(&builder);
    let siblings: Vec<_> = (0..9).map(|index| build_sibling(&builder, index)).collect();
    let imports =
        siblings.iter().map(|built| node.chain.import_block(built.block.clone(), 1, false));
    let imports: Vec<_> = imports.map(Result::unwrap).collect();
    let slashings: Vec<_> =
        imports.iter().filter_map(|import| import.equivocation.clone()).collect();
    assert_eq!(slashings.len(), 1);
    check_proposer_slashing(&siblings[0].state, &slashings[0], builder.get_config(), true).unwrap();
    assert_eq!(imports[7].outcome, ImportOutcome::Imported);
    assert_eq!(imports[8].outcome, ImportOutcome::Ignored(IgnoreReason::ProposalLimit));
    node.import_block(&siblings[8]);
}

#[test]
fn votes_for_another_branch_cause_one_reorg_and_one_head_event() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    node.follow(&builder.build_blocks(2).unwrap());
    let mut fork = builder.clone();
    let old_blocks = builder.build_blocks(2).unwrap();
    node.follow(&old_blocks);
    let new_block = build_at(&mut fork, 3 + 2);
    node.import_block(&new_block);
    for slot in 5..12 {
        node.chain.add_vote(&fork.build_attestation(slot, false, |_| true).unwrap()).unwrap();
    }
    let events = node.chain.update_head().unwrap();
    let [ChainEvent::Block { .. }, ChainEvent::Reorg(reorg), ChainEvent::Head(head), ..] =
        &events[..]
    else {
        panic!("unexpected events {events:?}");
    };
    assert_eq!(
        (reorg.old_root, reorg.new_root, reorg.depth),
        (old_blocks[1].root, new_block.root, 2)
    );
    assert_eq!(head.head.root, new_block.root);
    assert_eq!(node.chain.get_snapshot().get_canonical_root(4), Some(new_block.header.parent_root));
    assert!(node.chain.update_head().unwrap().is_empty());
}

#[test]
fn lookups_match_the_states_of_the_branch() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks: Vec<_> = (1..=70).map(|index| build_at(&mut builder, index * 3)).collect();
    node.import_batch(&blocks);
    let finalized = node.chain.get_finalized();
    let (tip, imported_blocks) = (&blocks[69], &blocks[(finalized.epoch * 32 / 3 - 1) as usize..]);
    assert_eq!(imported_blocks[0].root, finalized.root);
    for slot in 0..220 {
        assert_eq!(node.chain.get_ancestor(tip.root, slot), tip.state.get_block_root(slot));
        let later_blocks = imported_blocks.iter().filter(|built| built.header.slot > slot);
        let expected_roots: Vec<_> = later_blocks.take(5).map(|built| built.root).collect();
        assert_eq!(node.chain.get_branch(tip.root, slot, 5), expected_roots);
    }
    for built in imported_blocks {
        node.chain.precompute(built.header.slot).unwrap();
        assert_eq!(*node.chain.get_ptc(built.root).unwrap(), *built.state.get_ptc());
        for slot in [built.header.slot, built.header.slot + 70] {
            let committee = node.chain.get_committee(built.root, slot).unwrap();
            let mut state = (*built.state).clone();
            cassowary_state::process_slots(&mut state, slot, builder.get_config()).unwrap();
            assert_eq!(*committee, *state.get_committee(slot).unwrap());
            let advanced_state = node.chain.get_state(built.root, slot).unwrap();
            assert_eq!(advanced_state.compute_root(), state.compute_root());
        }
    }
}

#[test]
fn payload_header_is_valid_only_for_the_committed_payload() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let block = build_at(&mut builder, 1);
    let bytes = block.envelope.encode();
    let header = cassowary_types::PayloadHeader::from_envelope_bytes(&bytes).unwrap();
    assert_eq!(node.chain.verify_payload_header(&header), ImportOutcome::MissingParent(block.root));
    node.import_block(&block);
    assert_eq!(node.chain.verify_payload_header(&header), ImportOutcome::Imported);

    let longer_bytes = [&bytes[..], &[0]].concat();
    let mut forged = [header.clone(), header.clone(), header.clone()];
    forged[0] = cassowary_types::PayloadHeader::from_envelope_bytes(&longer_bytes).unwrap();
    forged[1].piece_roots.push(block.root).unwrap();
    forged[2].envelope.signature = Default::default();
    for header in &forged {
        assert!(matches!(node.chain.verify_payload_header(header), ImportOutcome::Invalid(_)));
    }
    node.import_payload(&block);
    assert_eq!(node.chain.verify_payload_header(&header), ImportOutcome::Known);
}

#[test]
fn swapped_signatures_among_payloads_are_rejected_although_their_sum_is_valid() {
    let signature_scheme = cassowary_types::SignatureScheme::Bls;
    let options = cassowary_state::GenesisOptions {
        validator_count: 64,
        signature_scheme,
        ..Default::default()
    };
    let mut builder = ChainBuilder::with_options(&options);
    let (mut harness, blocks) = (Harness::new(&builder), builder.build_blocks(4).unwrap());
    blocks.iter().for_each(|built| harness.import_block(built));
    let encodings = blocks.iter().zip([0, 2, 1, 3]).map(|(built, signer_index)| {
        let mut envelope = (*built.envelope).clone();
        envelope.signature = blocks[signer_index].envelope.signature;
        envelope.encode().into()
    });
    let outcomes = harness.chain.import_payloads(encodings).unwrap();
    let are_invalid = outcomes.iter().map(|it| matches!(it, ImportOutcome::Invalid(_)));
    assert_eq!(Vec::from_iter(are_invalid), [false, true, true, false]);
    assert!([0, 3].iter().all(|index| harness.chain.has_payload(blocks[*index].root)));
}
