//! Justifications that validators must not take as their source.

use cassowary_types::get_start_slot;

use super::*;

fn create_version_1_cluster(validator_count: usize) -> Cluster {
    Cluster::with_options(
        1,
        GenesisOptions { validator_count, ..GenesisOptions::create_version_1() },
    )
}

/// Returns the highest source that the others sign under version 1, while `slashed_count` of 128 validators are ejected.
fn find_highest_source(slashed_count: usize) -> Epoch {
    let mut cluster = create_version_1_cluster(128);
    let builder = cluster.builder.clone();
    cluster.nodes = vec![cluster::Node::new(&builder, slashed_count..128, cluster.time)];
    let slashing = builder.build_attester_slashing(&Vec::from_iter(0..slashed_count as u32));
    cluster.nodes[0].handle_message(
        Topic::AttesterSlashing,
        &slashing.as_ssz_bytes(),
        cluster.time,
    );
    cluster.run_until(get_start_slot(28));
    // The ejections have left the others with about two thirds.
    assert!(cluster.nodes[0].chain.get_head_state().get_active_count() <= 100);
    get_votes(&cluster, 0).iter().map(|vote| vote.source.epoch).max().unwrap()
}

#[test]
fn validators_sign_no_source_that_half_of_the_finalized_stake_has_justified() {
    assert_eq!([64, 63].map(|slashed_count| find_highest_source(slashed_count) > 0), [false, true]);
}

/// Exactly two thirds vote, so each epoch is justified by the next one's first block.
#[test]
fn last_epoch_of_a_period_is_not_justified_by_blocks_that_an_upgrade_can_drop() {
    let mut cluster = Cluster::new(1, 384);
    cluster.time = cluster.builder.get_config().get_slot_start(get_start_slot(251));
    cluster.nodes = vec![cluster::Node::new(&cluster.builder, 0..256, cluster.time)];
    cluster.run_until(get_start_slot(261));
    let sources = BTreeSet::from_iter(get_votes(&cluster, 0).iter().map(|vote| vote.source.epoch));
    assert_eq!([254, 255, 256].map(|epoch| sources.contains(&epoch)), [true, false, true]);
}

/// Of 20 validators 8 are ejected, and 2 are offline meanwhile. An epoch transition leaves the other 10 with two thirds.
#[test]
fn chain_of_version_1_continues_if_ejections_would_make_a_minority_justify() {
    let mut cluster = create_version_1_cluster(20);
    let builder = cluster.builder.clone();
    let slashing = builder.build_attester_slashing(&Vec::from_iter(0..8)).as_ssz_bytes();
    cluster.nodes = vec![cluster::Node::new(&builder, 8..18, cluster.time)];
    cluster.nodes[0].handle_message(Topic::AttesterSlashing, &slashing, cluster.time);
    cluster.run_until(get_start_slot(10));
    assert_eq!(cluster.nodes[0].chain.get_head_state().get_justified_checkpoint().epoch, 0);
    // The blocks leave out only votes.
    let blocks = cluster.get_blocks().split_off(150);
    assert!(blocks.iter().all(|it| !it.message.body.sync_aggregate.sync_committee_bits.is_zero()));
    let mut late_node = cluster::Node::new(&builder, 18..20, cluster.time);
    for message in
        cluster.published.iter().filter(|it| matches!(it.topic, Topic::Block | Topic::Payload))
    {
        late_node.handle_message(message.topic, &message.body, message.time);
    }
    cluster.nodes.push(late_node);
    cluster.run_until(get_start_slot(16));
    assert!(get_finalized_epoch(&cluster) >= 10);
}
