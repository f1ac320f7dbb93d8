//! The whole path of an epoch's votes: wire bytes, validation, signatures, pools, fork choice, head.
//!
//! Two blocks compete in slot 1. The validators vote for the first in epoch 0 and for the second in
//! epoch 1. The second epoch's aggregates arrive after it has ended, shuffled, and each twice.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use cassowary_protocol::Node;
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions, process_slots};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, PeerId, Topic, Verdict};
use cassowary_types::*;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

const SAMPLE_COUNT: usize = 5;
const END_SLOT: Slot = 2 * SLOTS_PER_EPOCH;

pub struct VotePathFigures {
    pub median_time: Duration,
    /// With the duplicates.
    pub message_count: usize,
}

/// Returns one encoded aggregate per subnet and slot, for the head of `builder`.
fn sign_aggregates(builder: &ChainBuilder, slots: std::ops::Range<Slot>) -> Result<Vec<Bytes>> {
    let (config, mut state) = (builder.get_config(), (**builder.get_state()).clone());
    let mut messages = Vec::new();
    for slot in slots {
        process_slots(&mut state, slot, config)?;
        let data = state.build_attestation_data(slot, false)?;
        let signing_root = config.get_vote_signing_root(&data);
        let find_subnet = |index: &ValidatorIndex| get_subnet(*index, state.get_validator_count());
        let mut first_position = 0;
        for members in state.get_committee(slot)?.chunk_by(|a, b| find_subnet(a) == find_subnet(b))
        {
            let keys = members.iter().map(|index| &builder.get_secret_keys()[*index as usize]);
            let signature = config.signature_scheme.sign_aggregate(keys, signing_root);
            let mut aggregation_bits =
                BitList::with_capacity(members.len()).map_err(|error| anyhow!("{error:?}"))?;
            (0..members.len()).for_each(|index| _ = aggregation_bits.set(index, true));
            let vote = Attestation { first_position, aggregation_bits, data, signature };
            messages.push(vote.as_ssz_bytes().into());
            first_position += members.len() as u64;
        }
    }
    Ok(messages)
}

/// Drives `node` as the head loop does. Returns the number of forwarded messages.
fn deliver_gossip(
    node: &mut Node,
    topic: Topic,
    bodies: &[Bytes],
    now: Timestamp,
) -> Result<usize> {
    let (id, peer) = (MessageId(0), PeerId(Root::ZERO));
    let mut events =
        bodies.iter().map(|body| NetworkEvent::Gossip { id, peer, topic, body: body.clone() });
    let mut forwarded_count = 0;
    while events.len() > 0 {
        node.handle_batch(&mut events, || now)?;
        for command in node.take_commands() {
            let is_accepted =
                matches!(command, NetworkCommand::ReportVerdict { verdict: Verdict::Accept, .. });
            forwarded_count += usize::from(is_accepted);
        }
        node.update_head()?;
        node.poll(now)?;
        node.update_head()?;
    }
    Ok(forwarded_count)
}

pub fn measure_vote_path(validator_count: usize, seed: u64) -> Result<VotePathFigures> {
    let options = GenesisOptions {
        seed,
        validator_count,
        has_uneven_balances: true,
        ..GenesisOptions::create_version_1()
    };
    let genesis = ChainBuilder::with_options(&options);
    let config = genesis.get_config();
    let mut branches = [genesis.clone(), genesis.clone()];
    let mut blocks = Vec::new();
    for (builder, graffiti) in branches.iter_mut().zip([0, 1].map(Root::repeat_byte)) {
        let built = builder.build_block(&BlockOptions { graffiti, ..Default::default() })?;
        blocks.push(Bytes::from(built.block.as_ssz_bytes()));
    }
    let old_votes = sign_aggregates(&branches[0], 1..SLOTS_PER_EPOCH)?;
    let new_votes = sign_aggregates(&branches[1], SLOTS_PER_EPOCH..END_SLOT)?;
    let mut messages = [&new_votes[..], &new_votes[..]].concat();

    // The votes of the view slot do not count yet.
    let weights = genesis.get_state().compute_vote_weights();
    let mut expected_weight = 0;
    for slot in SLOTS_PER_EPOCH..END_SLOT - 1 {
        let committee = branches[1].get_state().get_committee(slot)?;
        expected_weight += committee.iter().map(|index| weights[*index as usize]).sum::<Gwei>();
    }

    let (now, mut rng) = (config.get_slot_start(END_SLOT), Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut times = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        let store = ChainStore::open(Arc::new(MemoryDisk::default()), config)?;
        store.initialize(genesis.get_anchor())?;
        let keys = KeyStore::create(&MemoryDisk::default(), config, Vec::new(), 0)?;
        let mut node = Node::open(config.clone(), store, keys, Default::default(), now)?;
        deliver_gossip(&mut node, Topic::Block, &blocks, now)?;
        deliver_gossip(&mut node, Topic::Aggregate, &old_votes, now)?;
        let old_head = node.get_chain().get_head();
        messages.shuffle(&mut rng);

        let start = Instant::now();
        let forwarded_count = deliver_gossip(&mut node, Topic::Aggregate, &messages, now)?;
        times.push(start.elapsed());

        let roots = [old_head.root, node.get_chain().get_head().root];
        let expected_roots = branches.each_ref().map(ChainBuilder::get_head_root);
        ensure!(roots == expected_roots, "the heads are {roots:?}, expected {expected_roots:?}");
        ensure!(forwarded_count == new_votes.len(), "forwarded {forwarded_count} aggregates");
        let mut blocks = node.get_chain_mut().dump_fork_choice()?.into_iter();
        let weight = blocks.find(|entry| entry.block.root == roots[1]).map(|entry| entry.weight);
        ensure!(weight == Some(expected_weight), "weight {weight:?}, expected {expected_weight}");
    }
    times.sort();
    Ok(VotePathFigures { median_time: times[SAMPLE_COUNT / 2], message_count: messages.len() })
}

#[cfg(test)]
mod tests {
    #[test]
    fn late_votes_move_the_head_with_their_whole_weight() {
        let figures = super::measure_vote_path(10_000, 1).unwrap();
        assert_eq!(figures.message_count, 2 * 32 * 3);
    }
}
