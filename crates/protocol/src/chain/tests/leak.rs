//! A partition that lasts until the inactivity leak has finalized both sides.

use std::ops::Range;

use cassowary_state::{complete_block, process_slots};
use cassowary_types::{Domain, SignedBeaconBlock};

use super::*;
use crate::votes::tests::sign_vote;

/// Returns the blocks of a side on which only the validators `voters` vote, up to its first finality.
fn build_side(voters: Range<ValidatorIndex>) -> Vec<Arc<SignedBeaconBlock>> {
    let (mut builder, mut blocks) = (create_builder(), Vec::new());
    while builder.get_state().get_finalized_checkpoint().epoch == 0 {
        let mut state = BeaconState::clone(builder.get_state());
        let slot = state.get_slot() + 16;
        assert!(slot < 1000 * 32, "the leak has not restored finality");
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

#[test]
#[should_panic(expected = "the heads differ after the heal")]
fn heads_converge_after_a_partition_that_outlasts_the_leak() {
    // Of 128 validators, 42 vote on both sides, and neither side has two thirds.
    let sides = [build_side(0..85), build_side(43..128)];
    let heads = [[0, 1], [1, 0]].map(|order| {
        let mut node = Harness::new(&create_builder());
        for block in order.into_iter().flat_map(|index| &sides[index]) {
            node.chain.import_block(block.clone(), block.message.slot, true).unwrap();
            node.update_head();
        }
        assert!(node.chain.get_finalized().epoch > 100);
        node.chain.get_head()
    });
    assert!(heads[0] == heads[1], "the heads differ after the heal");
}
