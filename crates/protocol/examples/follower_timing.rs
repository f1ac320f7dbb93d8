//! Times the signature work of a follower's head thread under BLS, for several numbers of aggregates.
//!
//! Usage: `follower_timing [VALIDATOR_COUNT]`. Each figure is the fastest and the median slot, in ms.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_protocol::{Chain, GossipOutcome, Pools};
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::p2p::Topic;
use cassowary_types::*;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const SLOTS_PER_LOAD: usize = 9;
/// The aggregates of a committee, those of the PTC and of the sync committee, and the size of a batch.
const LOADS: [(usize, usize, usize); 6] =
    [(0, 0, 1), (64, 4, 16), (192, 20, 1), (192, 20, 4), (192, 20, 16), (192, 20, 64)];

/// Returns all votes of the builder's head slot, in as many messages as `load` says.
fn build_gossip(
    builder: &ChainBuilder,
    (aggregate_count, seat_message_count, _): (usize, usize, usize),
) -> Result<Vec<(Topic, Vec<u8>)>> {
    let (state, beacon_block_root) = (builder.get_state(), builder.get_head_root());
    let data = state.build_attestation_data(state.get_slot(), false)?;
    let (slot, committee) = (data.slot, state.get_committee(data.slot)?);
    let split_range = |length: usize, count: usize| {
        (0..count).map(move |index| index * length / count..(index + 1) * length / count)
    };
    let mut messages = Vec::new();
    for positions in split_range(committee.len(), aggregate_count) {
        let (lowest, aggregation_bits) =
            PositionSet::from_positions(positions.clone()).to_bit_list().ok_or("no signer")?;
        let signers = committee[positions].iter().copied();
        let signature = builder.sign(signers, Domain::for_vote(&data), data.tree_hash_root());
        let vote = Attestation { first_position: lowest as u64, aggregation_bits, data, signature };
        messages.push((Topic::Aggregate, vote.as_ssz_bytes()));
    }
    let sync_members = state.get_sync_committee_indices(slot + 1)?;
    for seats in split_range(sync_members.len(), seat_message_count) {
        let vote = builder.build_payload_attestation(true, seats.clone());
        messages.push((Topic::PtcVote, vote.as_ssz_bytes()));
        let signers = sync_members[seats].iter().copied();
        let signature = builder.sign(signers, Domain::SyncCommittee, beacon_block_root);
        let aggregation_bits = vote.aggregation_bits;
        let vote = SyncVote { slot, beacon_block_root, aggregation_bits, signature };
        messages.push((Topic::SyncVote, vote.as_ssz_bytes()));
    }
    messages.sort_by_key(|(topic, _)| *topic);
    Ok(messages)
}

fn main() -> Result<()> {
    let validator_count = std::env::args().nth(1).map_or(Ok(300_000), |text| text.parse())?;
    let signature_scheme = SignatureScheme::Bls;
    let options = GenesisOptions { validator_count, signature_scheme, ..Default::default() };
    let mut builder = ChainBuilder::with_options(&options);
    let config = builder.get_config().clone();
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), &config)?;
    store.initialize(builder.get_anchor())?;
    let (mut chain, mut pools) = (Chain::open(config.clone(), store)?, Pools::new());
    // A node loads the points of the keys at its start.
    for registry in [chain.get_registry(), chain.get_head_state().get_registry()] {
        signature_scheme.aggregate_keys(registry.iter_validator_keys(0..validator_count as u32));
    }
    for load @ (aggregate_count, seat_message_count, batch_size) in LOADS {
        let mut timings = BTreeMap::<_, Vec<Duration>>::new();
        // The first block of a load has the votes of the previous load.
        for index in 0..=SLOTS_PER_LOAD {
            let options = BlockOptions { builder_index: 0, ..Default::default() };
            let built = builder.build_block(&options)?;
            let (slot, messages) = (built.header.slot, build_gossip(&builder, load)?);
            let now = config.get_slot_time(slot, 1);
            chain.precompute(slot)?;
            if aggregate_count > 0 {
                let bid = built.block.message.body.signed_execution_payload_bid.as_ssz_bytes();
                let outcome = pools.handle_gossip(&mut chain, Topic::Bid, &bid, now)?;
                assert_eq!(outcome, GossipOutcome::Accept);
            }
            let mut start_time = Instant::now();
            let mut end_step = |name| {
                timings.entry(name).or_default().extend((index > 0).then(|| start_time.elapsed()));
                start_time = Instant::now();
            };
            assert!(chain.has_expected_proposer(&built.block, slot));
            end_step("1 block to verdict");
            chain.import_block(built.block.clone(), slot, false)?;
            chain.update_head()?;
            end_step("2 verdict to head");
            assert_eq!(chain.get_head().root, built.root);
            pools.handle_block(&mut chain, &built.block)?;
            chain.import_payload(&built.envelope)?;
            end_step("3 pooling and payload");
            for batch in messages.chunks(batch_size) {
                let slices = batch.iter().map(|(topic, bytes)| (*topic, &bytes[..]));
                pools.verify_ahead(&mut chain, slices.clone(), now);
                for (topic, bytes) in slices {
                    let outcome = pools.handle_gossip(&mut chain, topic, bytes, now)?;
                    assert_eq!(outcome, GossipOutcome::Accept);
                }
            }
            end_step("4 votes");
            pools.compact_old_slots(signature_scheme);
            end_step("5 compaction");
        }
        println!(
            "{aggregate_count} + 2 x {seat_message_count} aggregates, batches of {batch_size}"
        );
        for (name, mut durations) in timings {
            durations.sort();
            let [fastest, median] =
                [0, durations.len() / 2].map(|index| durations[index].as_secs_f64() * 1e3);
            println!("  {name:<24}{fastest:>8.2}{median:>8.2}");
        }
    }
    Ok(())
}
