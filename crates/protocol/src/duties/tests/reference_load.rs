//! Aggregation at the reference size.

use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_types::p2p::Topic;
use cassowary_types::{BeaconBlockBody, Encode, Timestamp};

use super::cluster::Node;
use crate::votes::tests::sign_vote;

/// One node aggregates for every subnet, and does not sign. Of the single votes, 2% are absent and
/// 5% arrive evenly over the slot that follows the vote deadline.
#[test]
fn late_votes_cost_at_most_three_aggregates_per_subnet() {
    const VALIDATOR_COUNT: usize = 300_000;
    let mut builder = ChainBuilder::new(1, VALIDATOR_COUNT);
    let config = builder.get_config().clone();
    let mut node = Node::new(&builder, 0..VALIDATOR_COUNT, Timestamp::ZERO);
    node.duties.disable(&node.chain);
    let built = builder.build_block(&BlockOptions::default()).unwrap();
    node.handle_message(Topic::Block, &built.block.as_ssz_bytes(), config.get_slot_start(1));
    let data = built.state.build_attestation_data(1, false).unwrap();
    let committee = built.state.get_committee(1).unwrap();
    let subnets = node.chain.get_subnets(&built.state.get_shuffling(0).unwrap());
    let get_arrival_twelfths = |position: usize| match position * 37 % 100 {
        0..2 => None,
        2..7 => Some(4 + (position * 7 / 100 % 12) as u32),
        _ => Some(1),
    };
    let mut aggregate_count = 0;
    for twelfths in 1..24 {
        let now = config.get_slot_time(1, twelfths);
        for position in
            (0..committee.len()).filter(|it| get_arrival_twelfths(*it) == Some(twelfths))
        {
            let topic = Topic::SubnetVote(subnets.get_subnet(committee[position]));
            let vote = sign_vote(&builder, &built.state, data, [position]);
            node.handle_message(topic, &vote.as_ssz_bytes(), now);
        }
        aggregate_count += node.poll_duties(now).len();
        if twelfths == 12 {
            let (state, mut body) =
                (node.chain.get_state(built.root, 2).unwrap(), BeaconBlockBody::default());
            node.pools.pack_operations(&node.chain, &state, &mut body);
            let [attestation] = &body.attestations[..] else { panic!("expected one attestation") };
            let vote_count = attestation.aggregation_bits.num_set_bits();
            assert!(vote_count * 100 >= committee.len() * 95, "{vote_count} votes are included");
        }
    }
    assert!((64..=3 * 64).contains(&aggregate_count), "{aggregate_count} aggregates");
}
