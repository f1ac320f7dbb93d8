//! A registry that grows.

use cassowary_state::GenesisOptions;
use cassowary_types::Parameters;

use super::*;

/// Returns a chain on which 60 deposited validators have joined the first 256, and its blocks.
fn build_grown_chain() -> (ChainBuilder, Vec<BuiltBlock>) {
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        validator_count: 256,
        parameters: Some(Parameters { min_churn_increments: 2048, ..Parameters::DEFAULT }),
        account_count: 1,
        ..GenesisOptions::default()
    });
    let operations = vec![builder.sign_operation(0, builder.build_deposits(0, 60, 32))];
    let mut blocks = vec![build(&mut builder, BlockOptions { operations, ..Default::default() })];
    blocks.extend(builder.build_blocks(17 * 32).unwrap());
    (builder, blocks)
}

fn find_new_proposer(blocks: &[BuiltBlock]) -> usize {
    blocks.iter().position(|built| built.header.proposer_index >= 256).unwrap()
}

#[test]
fn block_of_an_unknown_proposer_is_ignored_until_its_key_is_known() {
    let (builder, blocks) = build_grown_chain();
    let (mut node, index) = (Harness::new(&builder), find_new_proposer(&blocks));
    let (built, slot) = (&blocks[index], blocks[index].header.slot);
    assert_eq!(
        node.gossip_block(built, slot),
        ImportOutcome::Ignored(IgnoreReason::UnknownProposer)
    );

    // The keys count before the head has moved.
    blocks[..index].iter().for_each(|built| node.import_block(built));
    assert_eq!(node.chain.get_head().slot, 0);
    assert_eq!(node.gossip_block(built, slot), ImportOutcome::Imported);
    node.import_payload(built);
}

#[test]
fn stored_states_omit_added_keys_and_a_power_loss_at_any_epoch_keeps_them() {
    let (builder, blocks) = build_grown_chain();
    let mut node = Harness::new(&builder);
    for epoch_blocks in blocks.chunks(32) {
        node.follow(epoch_blocks);
        node.chain.get_store().sync().unwrap();
        let head_state = node.chain.get_head_state().clone();
        node = node.restart_after_power_loss();
        node.update_head();
        assert_eq!(node.chain.get_head_state().compute_root(), head_state.compute_root());
    }
    let store = node.chain.get_store();
    let (_, root) = store.iter_states(0..Slot::MAX).last().unwrap();
    assert_eq!(store.read_state(root).unwrap().get_validator_count(), 316);
}
