//! Validators that have two thirds of the current weight, but no majority of the finalized one.

use cassowary_types::get_start_slot;

use super::*;

/// Returns the highest source that the others sign under version 1, while `slashed_count` of 128 validators are ejected.
fn find_highest_source(slashed_count: usize) -> Epoch {
    let mut cluster = Cluster::new(1, 128);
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
