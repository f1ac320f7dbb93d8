//! A restart of fork choice loses no vote. Peers would not deliver it again, since the pools have it.

use cassowary_types::Attestation;

use super::*;
use crate::chain::ChainEvent;

/// Returns a node that has `blocks`, and their payloads from `first_payload_slot` on.
fn create_node(blocks: &[BuiltBlock], first_payload_slot: Slot) -> Harness {
    let mut harness = Harness::start_at(140, 0, 1);
    blocks.iter().for_each(|built| {
        harness.send_gossip(Topic::Block, &built.block);
        if built.header.slot >= first_payload_slot {
            harness.send_gossip(Topic::Payload, &built.envelope);
        }
    });
    harness
}

/// Returns 126 blocks and a fork block that wins only by the returned vote, and then the competing block,
/// which finalizes slot 64.
fn build_forked_chain() -> (Vec<BuiltBlock>, Attestation, BuiltBlock) {
    let mut builder = ChainBuilder::new(1, VALIDATOR_COUNT);
    let mut blocks = builder.build_blocks(126).unwrap();
    let mut fork = builder.clone();
    blocks.push(fork.build_block(&BlockOptions::default()).unwrap());
    let vote = fork.build_attestation(127, false, |_| true).unwrap();
    let options = BlockOptions { slot: Some(128), participation: 0.0, ..Default::default() };
    (blocks, vote, builder.build_block(&options).unwrap())
}

#[test]
fn node_that_skips_payloads_keeps_a_vote_before_more_than_1024_others() {
    let (blocks, vote, finalizing) = build_forked_chain();
    let [follower, skipper] = [0, 64].map(|first_payload_slot| {
        let mut harness = create_node(&blocks, first_payload_slot);
        harness.send_gossip(Topic::Aggregate, &vote);
        for slot in [120, 121, 122] {
            let mut fork = harness.builder.fork_at(blocks[110].state.clone());
            let options =
                BlockOptions { slot: Some(slot), participation: 0.0, ..Default::default() };
            harness.send_gossip(Topic::Block, &fork.build_block(&options).unwrap().block);
            for seat in 0..400 {
                let ptc_vote = fork.build_payload_attestation(false, seat..seat + 1);
                harness.send_gossip(Topic::PtcVote, &ptc_vote);
            }
        }
        harness.send_gossip(Topic::Block, &finalizing.block);
        harness.node.get_chain().get_snapshot()
    });
    assert_eq!((follower.head.root, skipper.finalized.checkpoint.epoch), (blocks[126].root, 2));
    assert_eq!((skipper.head, skipper.view_digest), (follower.head, follower.view_digest));
}

#[test]
fn restart_keeps_the_votes_after_the_newest_block_and_selects_no_head_without_them() {
    let mut builder = ChainBuilder::new(1, VALIDATOR_COUNT);
    let mut blocks = builder.build_blocks(70).unwrap();
    let mut fork = builder.clone();
    blocks.push(fork.build_block(&BlockOptions::default()).unwrap());
    let options = BlockOptions { slot: Some(72), participation: 0.0, ..Default::default() };
    blocks.push(builder.build_block(&options).unwrap());
    let mut harness = create_node(&blocks, 0);
    for slot in [73, 74] {
        harness
            .send_gossip(Topic::Aggregate, &fork.build_attestation(slot, true, |_| true).unwrap());
    }
    let expected = harness.node.get_chain().get_snapshot();
    assert_eq!(expected.head.root, blocks[70].root);

    harness.node.get_chain_mut().adopt_finality(blocks[31].to_anchor().checkpoint).unwrap();
    let events = harness.node.update_head().unwrap();
    let actual = harness.node.get_chain().get_snapshot();
    assert_eq!((actual.head, actual.view_slot), (expected.head, expected.view_slot));
    assert!(!events.iter().any(|it| matches!(it, ChainEvent::Head(_) | ChainEvent::Reorg(_))));
}
