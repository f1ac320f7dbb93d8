//! Partitions that last as long as the inactivity leak.

use std::ops::Range;

use cassowary_state::{GenesisOptions, complete_block, process_slots};
use cassowary_types::{Domain, Epoch, Head, Parameters, Schedule, SignedBeaconBlock, Upgrade};

use super::*;
use crate::votes::tests::sign_vote;

/// Under version 1, the leak lets any share of the stake finalize within this many epochs.
const PARTITION_EPOCH_COUNT: Epoch = 4400;

fn create_builder_of(chain_version: u64) -> ChainBuilder {
    let parameters = (chain_version > 1).then_some(Parameters::DEFAULT);
    ChainBuilder::with_options(&GenesisOptions {
        validator_count: VALIDATOR_COUNT,
        parameters,
        ledger_version: chain_version,
        ..Default::default()
    })
}

/// Returns the blocks of a side on which only the validators `voters` vote, up to its first finality or
/// the end of the partition.
fn build_side(chain_version: u64, voters: Range<ValidatorIndex>) -> Vec<Arc<SignedBeaconBlock>> {
    let (mut builder, mut blocks) = (create_builder_of(chain_version), Vec::new());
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
fn import_sides(chain_version: u64, sides: &[&[Arc<SignedBeaconBlock>]]) -> Head {
    let mut node = Harness::new(&create_builder_of(chain_version));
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
    for version in 1..=3 {
        let [first, second] = [0..85, 85..128].map(|voters| build_side(version, voters));
        assert_eq!(
            import_sides(version, &[&first, &second]),
            import_sides(version, &[&second, &first]),
            "version {version}"
        );
    }
}

/// The ejection of the other half leaves half of the stake with two thirds after 13 epochs.
#[test]
fn half_of_the_stake_justifies_under_version_1_only_after_an_upgrade_also_on_states_from_the_disk()
{
    let parameters = [("majority_percent".into(), 30)].into();
    let schedule = Schedule::new(vec![Upgrade { parameters, ..Upgrade::new(256) }]).unwrap();
    let options = GenesisOptions {
        validator_count: VALIDATOR_COUNT,
        schedule,
        ..GenesisOptions::create_version_1()
    };
    let mut builder = ChainBuilder::with_options(&options);
    let mut node = Harness::new(&builder);
    let attester_slashings = vec![builder.build_attester_slashing(&Vec::from_iter(0..64))];
    let mut built = build(&mut builder, BlockOptions { attester_slashings, ..Default::default() });
    while built.state.get_justified_checkpoint().epoch == 0 {
        node.follow(std::slice::from_ref(&built));
        assert_eq!(node.chain.get_snapshot().justified.epoch, 0);
        built = build(&mut builder, BlockOptions::default());
    }
    let check_refusal = |node: &mut Harness| {
        let import = node.chain.import_block(built.block.clone(), built.header.slot, true).unwrap();
        assert_eq!(import.outcome, ImportOutcome::Ignored(IgnoreReason::MinorityJustification));
    };
    check_refusal(&mut node);
    check_refusal(&mut node.restart_after_power_loss());
    let finalized_root = node.chain.get_finalized().root;
    assert!(node.chain.store.iter_states(256..built.header.slot).count() > 0);
    node.chain.states.cache.retain(|root| root == finalized_root);
    check_refusal(&mut node);

    let mut builder = builder.fork_at(node.chain.get_head_state().clone());
    let mut blocks = vec![build_at(&mut builder, 8192 + 64)];
    blocks.extend(builder.build_blocks(100).unwrap());
    for built in &blocks {
        (0..64).find(|delay| {
            node.chain.import_block(built.block.clone(), built.header.slot + delay, true).unwrap();
            node.chain.has_block(built.root)
        });
    }
    node.update_head();
    assert!(node.chain.get_finalized().epoch > 256);
}

/// Its blocks have two thirds of the remaining weight before they have half of the finalized one.
#[test]
fn recovery_of_a_majority_under_version_1_is_imported_however_its_votes_are_included() {
    let mut builder = ChainBuilder::create_version_1(7, VALIDATOR_COUNT);
    let mut node = Harness::new(&builder);
    let attester_slashings = vec![builder.build_attester_slashing(&Vec::from_iter(0..56))];
    let mut blocks =
        vec![build(&mut builder, BlockOptions { attester_slashings, ..Default::default() })];
    blocks.extend(build_unjustified(&mut builder, 450));
    blocks.extend(builder.build_blocks(128).unwrap());
    assert!(blocks.iter().any(|it| it.state.needs_more_votes(builder.get_config())));
    node.follow(&blocks);
    assert!(node.chain.get_finalized().epoch > 16);
}

/// Each side has 85 of 128 validators, of which 42 sign on both.
#[test]
fn long_partition_with_equivocators_equals_an_outage_of_the_other_side() {
    let [first, second] = [0..85, 43..128].map(|voters| build_side(3, voters));
    // In an outage a side's blocks are all that exist, so the node must finalize them.
    let outage_heads = [import_sides(3, &[&first]), import_sides(3, &[&second])];
    // In the partition it has those inputs until the heal, and then cannot revert its finality.
    let partition_heads =
        [import_sides(3, &[&first, &second]), import_sides(3, &[&second, &first])];
    assert_eq!(partition_heads, outage_heads);
    assert_ne!(partition_heads[0], partition_heads[1]);
}
