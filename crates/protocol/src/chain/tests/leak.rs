//! Partitions that last as long as the inactivity leak.

use std::ops::Range;

use cassowary_state::{GenesisOptions, complete_block, process_slots};
use cassowary_types::{Domain, Epoch, Parameters, SignedBeaconBlock};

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

/// Checks that two nodes have one head and finality, whichever side each of them receives first.
fn check_heal(voters: [Range<ValidatorIndex>; 2]) {
    let sides = voters.map(build_side);
    let heads = [[0, 1], [1, 0]].map(|order| {
        let mut node = Harness::new(&create_version_2_builder());
        let mut current_slot = 0;
        for blocks in order.into_iter().flat_map(|index| sides[index].chunks(1024)) {
            for block in blocks {
                current_slot = block.message.slot.max(current_slot + 1);
                node.chain.import_block(block.clone(), current_slot, true).unwrap();
            }
            node.update_head();
        }
        assert!(node.chain.get_finalized().epoch > 100);
        node.chain.get_head()
    });
    assert!(heads[0] == heads[1], "the heads differ after the heal");
}

#[test]
fn heads_converge_after_a_partition_that_outlasts_the_leak() {
    check_heal([0..85, 85..128]);
}

mod known_issues {
    /// Of 128 validators, 42 sign slashable votes on both sides, which gives each side a majority.
    #[test]
    #[should_panic(expected = "the heads differ after the heal")]
    fn equivocators_let_the_leak_finalize_both_sides_of_a_partition() {
        super::check_heal([0..85, 43..128]);
    }
}
