//! Partitions that last as long as the inactivity leak.

use std::ops::Range;

use cassowary_state::{GenesisOptions, complete_block, process_slots};
use cassowary_types::{Domain, Epoch, Head, Parameters, SignedBeaconBlock};

use super::*;
use crate::votes::tests::sign_vote;

/// Under version 1, the leak lets any share of the stake finalize within this many epochs.
const PARTITION_EPOCH_COUNT: Epoch = 4400;

fn create_version_2_builder() -> ChainBuilder {
    let parameters = Some(Parameters::DEFAULT);
    ChainBuilder::with_options(&GenesisOptions {
        validator_count: VALIDATOR_COUNT,
        parameters,
        ..Default::default()
    })
}

/// Returns the blocks of a side on which only the validators `voters` vote, up to its first finality or
/// the end of the partition.
fn build_side(voters: Range<ValidatorIndex>) -> Vec<Arc<SignedBeaconBlock>> {
    let (mut builder, mut blocks) = (create_version_2_builder(), Vec::new());
    while builder.get_state().get_finalized_checkpoint().epoch == 0
        && builder.get_state().get_epoch() < PARTITION_EPOCH_COUNT
    {
        let mut state = BeaconState::clone(builder.get_state());
        let slot = state.get_slot() + 16;
        process_slots(&mut state, slot, builder.get_config()).unwrap();
        let options = BlockOptions {
            slot: Some(slot),
            parent_status: PayloadStatus::Empty,
            ..Default::default()
        };
        let mut message = build(&mut builder, options).block.message.clone();
        let votes = message.body.attestations.iter().filter_map(|vote| {
            let committee = state.get_committee(vote.data.slot).unwrap();
            let positions =
                Vec::from_iter(vote.iter_positions().filter(|it| voters.contains(&committee[*it])));
            (!positions.is_empty()).then(|| sign_vote(&builder, &state, vote.data, positions))
        });
        message.body.attestations = Vec::from_iter(votes).try_into().unwrap();
        let root = complete_block(&mut state, &mut message, builder.get_config()).unwrap().root;
        let signature =
            builder.sign([message.proposer_index as u32], Domain::for_block(message.slot), root);
        blocks.push(Arc::new(SignedBeaconBlock { message, signature }));
        builder = builder.fork_at(state.into());
    }
    blocks
}

/// Returns the head of a node that receives `sides` in order, and has finalized during the leak.
fn import_sides(sides: &[&[Arc<SignedBeaconBlock>]]) -> Head {
    let mut node = Harness::new(&create_version_2_builder());
    let mut current_slot = 0;
    for blocks in sides.iter().flat_map(|side| side.chunks(1024)) {
        for block in blocks {
            current_slot = block.message.slot.max(current_slot + 1);
            node.chain.import_block(block.clone(), current_slot, true).unwrap();
        }
        node.update_head();
    }
    assert!(node.chain.get_finalized().epoch > 100);
    node.chain.get_head()
}

#[test]
fn heads_converge_after_a_partition_that_outlasts_the_leak() {
    let [first, second] = [0..85, 85..128].map(build_side);
    assert_eq!(import_sides(&[&first, &second]), import_sides(&[&second, &first]));
}

/// Each side has 85 of 128 validators, of which 42 sign on both.
#[test]
fn long_partition_with_equivocators_equals_an_outage_of_the_other_side() {
    let [first, second] = [0..85, 43..128].map(build_side);
    // In an outage a side's blocks are all that exist, so the node must finalize them.
    let outage_heads = [import_sides(&[&first]), import_sides(&[&second])];
    // In the partition it has those inputs until the heal, and then cannot revert its finality.
    let partition_heads = [import_sides(&[&first, &second]), import_sides(&[&second, &first])];
    assert_eq!(partition_heads, outage_heads);
    assert_ne!(partition_heads[0], partition_heads[1]);
}
