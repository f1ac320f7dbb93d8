//! Several nodes that run a chain through `Pools` and `Duties` alone.

mod cluster;
mod minority;
mod reference_load;
mod restart;

use std::collections::BTreeSet;
use std::time::Duration;

use cassowary_state::{BlockOptions, GenesisOptions, derive_builder_secret_key};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Attestation, AttestationData, Domain, Encode, Epoch, ExecutionPayloadBid, PayloadAttestation,
    Root, SignedBeaconBlock, SignedExecutionPayloadBid, TreeHash,
};

use self::cluster::{Cluster, Message};
use super::*;
use crate::votes::tests::sign_vote;

fn is_subnet(topic: Topic) -> bool {
    matches!(topic, Topic::SubnetVote(_))
}

fn count_votes(block: &SignedBeaconBlock) -> usize {
    block.message.body.attestations.iter().map(|vote| vote.aggregation_bits.num_set_bits()).sum()
}

fn get_votes(cluster: &Cluster, node_index: usize) -> Vec<AttestationData> {
    let votes = cluster.iter_published::<Attestation>(is_subnet);
    votes.filter(|(sender, _)| *sender == node_index).map(|(_, vote)| vote.data).collect()
}

fn get_finalized_epoch(cluster: &Cluster) -> Epoch {
    cluster.nodes.iter().map(|node| node.chain.get_finalized().epoch).min().unwrap()
}

#[test]
fn nodes_finalize_with_every_vote_in_one_attestation() {
    let mut cluster = Cluster::new(5, 8192);
    cluster.run_until(130);
    assert_eq!(get_finalized_epoch(&cluster), 2);
    cluster.assert_views_are_equal();
    cluster.assert_nothing_is_slashable();
    assert_eq!(cluster.nodes[0].chain.get_head().payload_status, PayloadStatus::Full);
    let blocks = cluster.get_blocks();
    assert_eq!(blocks.len(), 129);
    for block in &blocks[1..] {
        let body = &block.message.body;
        assert_eq!((body.attestations.len(), count_votes(block)), (1, 256));
        assert_eq!(body.sync_aggregate.sync_committee_bits.num_set_bits(), 512);
        assert_eq!(body.payload_attestations[0].aggregation_bits.num_set_bits(), 512);
    }
    let aggregates = cluster.iter_published::<Attestation>(|topic| topic == Topic::Aggregate);
    assert_eq!(aggregates.count(), 130 * 2, "one per slot and subnet");
}

#[test]
fn chain_continues_after_a_slashing_undoes_a_justification() {
    let mut cluster = Cluster::new(2, 256);
    let mut builder = cluster.builder.clone();
    // `builder` signs with the keys of the nodes.
    cluster.nodes.iter_mut().for_each(|node| node.duties.allow_duplicate_keys());
    cluster.time = builder.get_config().get_slot_start(96);
    let justified_epochs = Vec::from_iter((1..96).map(|slot| {
        let slashing =
            (slot == 95).then(|| builder.build_attester_slashing(&Vec::from_iter(0..64)));
        let options = BlockOptions {
            participation: if slot > 64 { 0.8 } else { 0.0 },
            // With a payload, the justifying block's unused branch would be a viable leaf.
            parent_status: PayloadStatus::Empty,
            attester_slashings: slashing.into_iter().collect(),
            ..Default::default()
        };
        let built = builder.build_block(&options).unwrap();
        for node in &mut cluster.nodes {
            node.handle_message(Topic::Block, &built.block.as_ssz_bytes(), cluster.time);
        }
        built.state.get_unrealized_justified_checkpoint().epoch
    }));
    assert_eq!(justified_epochs[93..], [2, 0]);
    cluster.run_until(162);
    assert_eq!(get_finalized_epoch(&cluster), 3);
    cluster.assert_views_are_equal();
}

#[test]
fn blocks_and_votes_are_valid_under_bls() {
    let options = GenesisOptions { signature_scheme: SignatureScheme::Bls, ..Default::default() };
    let mut cluster = Cluster::with_options(2, options);
    cluster.run_until(4);
    cluster.assert_views_are_equal();
    assert_eq!(cluster.get_blocks().iter().map(count_votes).collect::<Vec<_>>(), [2, 2, 2]);
}

#[test]
fn bls_votes_for_a_received_block_wait_until_it_has_spread() {
    let options = GenesisOptions { signature_scheme: SignatureScheme::Bls, ..Default::default() };
    let mut cluster = Cluster::with_options(2, options);
    cluster.run_until(2);
    let start_time = cluster.time;
    let has_topic =
        |messages: &[(Topic, bytes::Bytes)], topic| messages.iter().any(|it| it.0 == topic);
    let messages = [0, 1].map(|index| cluster.nodes[index].run_step(start_time));
    let proposer_index = messages.iter().position(|it| has_topic(it, Topic::Block)).unwrap();
    let node = &mut cluster.nodes[1 - proposer_index];
    let (_, block) = messages[proposer_index].iter().find(|it| it.0 == Topic::Block).unwrap();
    node.handle_message(Topic::Block, block, start_time);
    assert!(!has_topic(&node.run_step(start_time), Topic::SyncVote));
    let vote_time = node.duties.get_next_deadline(&node.pools, start_time);
    assert_eq!(vote_time - start_time, Duration::from_millis(250));
    assert!(has_topic(&node.run_step(vote_time), Topic::SyncVote));
}

#[test]
fn every_vote_is_included_when_the_subnets_deliver_nothing() {
    let mut cluster = Cluster::new(6, 1024);
    cluster.links = Box::new(|message, _| (!is_subnet(message.topic)).then_some(Duration::ZERO));
    cluster.run_until(20);
    assert!(cluster.get_blocks().iter().all(|block| count_votes(block) == 32));
}

#[test]
fn block_promises_a_share_only_in_the_promised_slots() {
    let mut cluster = Cluster::new(1, 64);
    cluster.nodes[0].duties.promised_slots = 2..4;
    cluster.run_until(6);
    let flags =
        cluster.get_blocks().into_iter().map(|it| (it.message.slot, it.message.body.graffiti[31]));
    assert_eq!(
        std::collections::BTreeMap::from_iter(flags),
        [(1, 1), (2, 0), (3, 0), (4, 1), (5, 1)].into()
    );
}

#[test]
fn late_aggregators_do_not_multiply_the_aggregates() {
    // The backup publishes 2.5 s after the primary, and the voters 6 s after it.
    for (delay_seconds, min_count) in [(7, 2 * 9), (11, 8 * 9 + 1)] {
        let mut cluster = Cluster::new(16, 2048);
        cluster.links = Box::new(move |message, _| {
            Some(Duration::from_secs(if message.topic == Topic::Aggregate {
                delay_seconds
            } else {
                0
            }))
        });
        cluster.run_until(9);
        let aggregates = cluster.iter_published::<Attestation>(|topic| topic == Topic::Aggregate);
        let aggregates = Vec::from_iter(aggregates.map(|(_, vote)| vote.as_ssz_bytes()));
        assert!(aggregates.len() >= min_count, "the later roles must take their turn");
        assert_eq!(BTreeSet::from_iter(aggregates).len(), 9, "one distinct message per slot");
    }
}

#[test]
fn backlog_of_verification_delays_the_backup_and_the_voters() {
    let mut cluster = Cluster::new(16, 2048);
    cluster.links = Box::new(|message, _| {
        Some(Duration::from_secs(if message.topic == Topic::Aggregate { 6 } else { 0 }))
    });
    for slot in 0..8 {
        cluster.run_until(slot);
        let now = cluster.time;
        for node in &mut cluster.nodes {
            node.pools.record_aggregate_wait(&node.chain, now - Duration::from_secs(1), now);
        }
    }
    cluster.run_until(8);
    let aggregates = cluster.iter_published::<Attestation>(|topic| topic == Topic::Aggregate);
    let count = aggregates.count();
    assert!((8..=2 * 8).contains(&count), "{count} aggregates in 8 slots");
}

/// The delays are those of 10,000 nodes. A quarter of the nodes' votes are lost when they are first sent.
#[test]
fn lost_votes_and_slow_aggregates_cost_one_further_aggregate() {
    let mut cluster = Cluster::new(16, 2048);
    let config = cluster.builder.get_config().clone();
    cluster.links = Box::new(move |message, _| {
        let is_early = message.time < config.get_slot_time(config.get_slot_at(message.time), 4);
        match message.topic {
            Topic::SubnetVote(_) if is_early && message.sender % 4 == 0 => None,
            Topic::SubnetVote(_) => Some(Duration::from_millis(1000)),
            Topic::Aggregate => Some(Duration::from_millis(1500)),
            _ => Some(Duration::ZERO),
        }
    });
    cluster.run_until(9);
    let aggregates = cluster.iter_published::<Attestation>(|topic| topic == Topic::Aggregate);
    // The backup publishes its own vote if that is lost.
    let count = aggregates.count();
    assert!((2 * 9..=5 * 9 / 2).contains(&count), "{count} aggregates in 9 slots");
    assert!(cluster.get_blocks().iter().all(|block| count_votes(block) == 64));
}

#[test]
fn late_votes_become_disjoint_aggregates() {
    let mut cluster = Cluster::new(8, 2048);
    cluster.links = Box::new(|message, _| {
        let is_late = is_subnet(message.topic) && message.sender % 3 == 0;
        Some(Duration::from_secs(if is_late { 4 + message.sender as u64 } else { 0 }))
    });
    cluster.run_until(20);
    let mut votes = BTreeSet::new();
    for (_, vote) in cluster.iter_published::<Attestation>(|topic| topic == Topic::Aggregate) {
        assert!(vote.iter_positions().all(|position| votes.insert((vote.data.slot, position))));
    }
    assert!(cluster.get_blocks().iter().all(|block| count_votes(block) == 64));
}

/// Builders 1, 2 and 0 bid in descending order of value, and will reveal nothing.
fn submit_bids(cluster: &mut Cluster, slot: Slot) -> crate::votes::BidParent {
    let config = cluster.builder.get_config().clone();
    let parent = get_bid_parents(&mut cluster.nodes[0].chain, slot).unwrap()[0];
    for (builder_index, value) in [(0, 5), (1, 9), (2, 7)] {
        let message = ExecutionPayloadBid {
            parent_block_root: parent.parent_block_root,
            parent_payload_hash: parent.parent_payload_hash,
            payload_hash: Root::repeat_byte(1),
            slot,
            builder_index,
            value,
        };
        let root = config.get_signing_root(Domain::Builder, message.tree_hash_root());
        let key = derive_builder_secret_key(1, builder_index);
        let bid = SignedExecutionPayloadBid {
            message,
            signature: config.signature_scheme.sign(&key, root),
        };
        for node in &mut cluster.nodes {
            node.handle_message(Topic::Bid, &bid.as_ssz_bytes(), cluster.time);
        }
    }
    parent
}

#[test]
fn proposers_exclude_builders_that_withhold_and_try_them_again_later() {
    let mut cluster = Cluster::new(3, 256);
    for slot in 2..130 {
        cluster.run_until(slot);
        submit_bids(&mut cluster, slot);
    }
    let blocks = cluster.get_blocks();
    let list_won_slots = |builder_index| {
        let bids = blocks.iter().map(|block| block.message.get_bid());
        Vec::from_iter(bids.filter(|bid| bid.builder_index == builder_index).map(|bid| bid.slot))
    };
    assert_eq!(list_won_slots(1), [2, 3, 6, 15, 48, 113]);
    assert_eq!(list_won_slots(2), [4, 5, 8, 17, 50, 115]);
    assert_eq!(list_won_slots(cassowary_types::constants::SELF_BUILD_INDEX).len(), 128 - 3 * 6);
}

#[test]
fn the_best_bid_wins_and_a_withheld_payload_is_voted_missing() {
    let mut cluster = Cluster::new(3, 256);
    cluster.run_until(3);
    let config = cluster.builder.get_config().clone();
    let parent = submit_bids(&mut cluster, 3);
    cluster.published.clear();
    cluster.run_until(4);
    let mut ptc_votes = cluster.published.iter().filter(|message| message.topic == Topic::PtcVote);
    assert!(ptc_votes.all(|message| message.time == config.get_slot_time(3, 6)));
    cluster.run_until(5);
    let [block, child] = &cluster.get_blocks()[..] else { panic!("expected two blocks") };
    assert_eq!(block.message.get_bid().builder_index, 1);
    assert_eq!(child.message.get_bid().parent_payload_hash, parent.parent_payload_hash);
    let [vote]: &[PayloadAttestation] = &child.message.body.payload_attestations else { panic!() };
    assert_eq!((vote.data.payload_present, vote.aggregation_bits.num_set_bits()), (false, 512));
}

#[test]
fn an_equivocating_proposer_and_voter_are_slashed() {
    let mut cluster = Cluster::new(3, 256);
    cluster.run_until(2);
    let mut fork = cluster.builder.clone();
    let options = BlockOptions { graffiti: Root::repeat_byte(1), ..Default::default() };
    let built = fork.build_block(&options).unwrap();
    let vote =
        sign_vote(&fork, &built.state, built.state.build_attestation_data(1, false).unwrap(), [2]);
    cluster.nodes[0].handle_message(Topic::Block, &built.block.as_ssz_bytes(), cluster.time);
    cluster.nodes[0].handle_message(Topic::Aggregate, &vote.as_ssz_bytes(), cluster.time);
    cluster.run_until(8);
    let voter = built.state.get_committee(1).unwrap()[2];
    let state = cluster.nodes[2].chain.get_head_state();
    let slashed: BTreeSet<u64> =
        (0..256).filter(|index| state.get_validator(*index).unwrap().is_slashed).collect();
    assert_eq!(slashed, [built.header.proposer_index, voter.into()].into());
}

#[test]
fn views_are_equal_after_a_partition_and_one_round_of_repair() {
    let mut cluster = Cluster::new(4, 512);
    cluster.run_until(10);
    cluster.links =
        Box::new(|message, node| (message.sender / 2 == node / 2).then_some(Duration::ZERO));
    cluster.run_until(110);
    cluster.links = Box::new(|_, _| Some(Duration::ZERO));
    let is_block_data = |message: &&Message| matches!(message.topic, Topic::Block | Topic::Payload);
    for node in &mut cluster.nodes {
        for message in cluster.published.iter().filter(is_block_data) {
            assert!(node.handle_message(message.topic, &message.body, cluster.time));
        }
        node.chain.update_head().unwrap();
    }
    let mut messages = Vec::new();
    for node in &mut cluster.nodes {
        for digest in node.pools.get_digests(&node.chain) {
            messages.extend(node.pools.get_repair_messages(
                &node.chain,
                digest.slot,
                &mut Default::default(),
            ));
        }
    }
    for node in &mut cluster.nodes {
        assert!(messages.iter().all(|(topic, body)| node.handle_message(
            *topic,
            body,
            cluster.time
        )));
        node.chain.update_head().unwrap();
    }
    cluster.assert_views_are_equal();
    // The sides had different shufflings, so half of the validators face a reorg within an epoch.
    cluster.run_until(230);
    cluster.assert_nothing_is_slashable();
    assert!(get_finalized_epoch(&cluster) >= 4);
}

#[test]
fn votes_of_slots_that_a_busy_node_skipped_are_signed_late_and_included() {
    let mut cluster = Cluster::new(1, 256);
    cluster.run_until(30);
    // The node is busy until slot 32, and then with a proposal that comes too late.
    let (config, node) = (cluster.builder.get_config(), &mut cluster.nodes[0]);
    let now = config.get_slot_start(32);
    let proposal = node.duties.poll(&mut node.chain, &mut node.pools, now, &mut Vec::new());
    assert!(proposal.unwrap().is_some());
    cluster.time = config.get_slot_start(34);
    cluster.run_until(38);
    assert!(get_votes(&cluster, 0).iter().map(|data| data.slot).eq(0..38));
    assert_eq!(cluster.get_blocks().iter().map(count_votes).sum::<usize>(), 37 * 8);
    cluster.assert_nothing_is_slashable();
}

#[test]
fn a_validator_whose_vote_was_seen_on_the_network_does_not_vote_again() {
    let mut cluster = Cluster::new(1, 256);
    cluster.nodes[0].duties.allow_duplicate_keys();
    let state = cluster.builder.get_state().clone();
    let data = state.build_attestation_data(1, false).unwrap();
    cluster.run_until(1);
    let vote = sign_vote(&cluster.builder, &state, data, [3]).as_ssz_bytes();
    cluster.nodes[0].handle_message(Topic::Aggregate, &vote, cluster.time);
    cluster.published.clear();
    cluster.run_until(2);
    let (_, own_vote) = cluster.iter_published::<Attestation>(is_subnet).next().unwrap();
    assert!(own_vote.iter_positions().eq([0, 1, 2, 4, 5, 6, 7]));
}

#[test]
fn nothing_is_published_if_the_signing_record_cannot_be_written() {
    let mut cluster = Cluster::new(1, 64);
    let (config, node) = (cluster.builder.get_config(), &mut cluster.nodes[0]);
    node.keys_disk.fail_after(1);
    let mut commands = Vec::new();
    for now in [config.get_slot_start(0), config.get_slot_start(1)] {
        assert!(node.duties.poll(&mut node.chain, &mut node.pools, now, &mut commands).is_err());
    }
    assert!(commands.is_empty());
}

#[test]
fn a_network_that_was_halted_for_hours_resumes() {
    let mut cluster = Cluster::new(3, 256);
    cluster.run_until(10);
    cluster.time = cluster.builder.get_config().get_slot_start(1020);
    cluster.run_until(1160);
    assert!(get_finalized_epoch(&cluster) >= 33);
    cluster.assert_views_are_equal();
    cluster.assert_nothing_is_slashable();
}
