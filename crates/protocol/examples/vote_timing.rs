//! Times the pools and the duties of one node under the gossip of 300,000 validators.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_protocol::{Chain, Duties, GossipOutcome, Pools};
use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::p2p::Topic;
use cassowary_types::*;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const VALIDATOR_COUNT: usize = 300_000;
const LOCAL_VALIDATOR_COUNT: usize = 15_000;
const SLOT_COUNT: u32 = 64;

#[derive(Default)]
struct Timings(BTreeMap<&'static str, (u32, Duration)>);

impl Timings {
    fn measure<T>(&mut self, name: &'static str, run: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = run();
        let (call_count, duration) = self.0.entry(name).or_default();
        (*call_count, *duration) = (*call_count + 1, *duration + start.elapsed());
        result
    }
}

fn open_chain(builder: &ChainBuilder) -> Result<Chain> {
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config())?;
    store.initialize(builder.get_anchor())?;
    Ok(Chain::open(builder.get_config().clone(), store)?)
}

/// Returns the gossip of the builder's head slot: three aggregates per subnet, the single votes of
/// one subnet, and 400 PTC and sync messages each.
fn build_gossip(builder: &ChainBuilder) -> Result<Vec<(&'static str, Topic, Vec<u8>)>> {
    let (state, root) = (builder.get_state(), builder.get_head_root());
    let data = state.build_attestation_data(state.get_slot(), false)?;
    let committee = state.get_committee(data.slot)?;
    let encode_vote = |positions: &[usize]| {
        let (first_position, signers) = (positions[0], positions.iter().map(|it| committee[*it]));
        let bit_count = positions[positions.len() - 1] - first_position + 1;
        let mut aggregation_bits = BitList::with_capacity(bit_count).expect("it fits a committee");
        positions
            .iter()
            .for_each(|position| _ = aggregation_bits.set(position - first_position, true));
        let signature = builder.sign(signers, Domain::for_vote(&data), data.tree_hash_root());
        Attestation { first_position: first_position as u64, aggregation_bits, data, signature }
            .as_ssz_bytes()
    };
    let mut aggregates: BTreeMap<(usize, u8), Vec<usize>> = BTreeMap::new();
    let mut messages = Vec::new();
    for (position, index) in committee.iter().enumerate() {
        let subnet = get_subnet(*index, VALIDATOR_COUNT);
        aggregates.entry(((position % 40).saturating_sub(37), subnet)).or_default().push(position);
        if subnet == 63 {
            messages.push(("subnet vote", Topic::SubnetVote(subnet), encode_vote(&[position])));
        }
    }
    messages.extend(aggregates.values().map(|it| ("aggregate", Topic::Aggregate, encode_vote(it))));
    let sync_members = state.get_sync_committee_indices(data.slot + 1)?;
    for seats in (0..400).map(|index| index * 512 / 400..(index + 1) * 512 / 400) {
        let vote = builder.build_payload_attestation(true, seats.clone());
        messages.push(("PTC vote", Topic::PtcVote, vote.as_ssz_bytes()));
        let signature = builder.sign(sync_members[seats].to_vec(), Domain::SyncCommittee, root);
        let aggregation_bits = vote.aggregation_bits;
        let vote =
            SyncVote { slot: data.slot, beacon_block_root: root, aggregation_bits, signature };
        messages.push(("sync vote", Topic::SyncVote, vote.as_ssz_bytes()));
    }
    Ok(messages)
}

fn main() -> Result<()> {
    let mut builder = ChainBuilder::create_version_1(1, VALIDATOR_COUNT);
    let config = builder.get_config().clone();
    let (mut chain, mut pools) = (open_chain(&builder)?, Pools::new());
    let (mut signing_chain, mut signing_pools) = (open_chain(&builder)?, Pools::new());
    let keys = (0..).zip(&builder.get_secret_keys()[..LOCAL_VALIDATOR_COUNT]);
    let keys = keys.map(|(index, key)| ValidatorKey { index, secret_key: key.clone() }).collect();
    let keys = KeyStore::create(&MemoryDisk::default(), &config, keys, 0)?;
    let mut duties =
        Duties::new(&signing_chain, &mut signing_pools, keys.validators, Timestamp::ZERO)?;
    duties.enable(Default::default(), &chain)?;
    let mut timings = Timings::default();
    for slot in 1..=u64::from(SLOT_COUNT) {
        let now = config.get_slot_time(slot, 1);
        let built = builder.build_block(&BlockOptions::default())?;
        let (state, mut body) =
            (chain.get_state(built.header.parent_root, slot)?, Default::default());
        timings.measure("packing", || pools.pack_operations(&chain, &state, &mut body));
        assert_eq!(body.attestations.len(), usize::from(slot > 1));

        for chain in [&mut chain, &mut signing_chain] {
            chain.import_block(built.block.clone(), slot, false)?;
            chain.import_payload(&built.envelope)?;
            chain.update_head()?;
        }
        timings.measure("handle_block", || pools.handle_block(&mut chain, &built.block))?;
        timings.measure("duties of 15,000 validators", || {
            duties.poll(&mut signing_chain, &mut signing_pools, now, &mut Vec::new())
        })?;
        for (name, topic, bytes) in build_gossip(&builder)? {
            let outcome =
                timings.measure(name, || pools.handle_gossip(&mut chain, topic, &bytes, now))?;
            assert_eq!(outcome, GossipOutcome::Accept);
        }
        timings.measure("get_digests", || pools.get_digests(&chain));
    }
    for (name, (call_count, duration)) in timings.0 {
        let (per_call, per_slot) = (duration / call_count, duration / SLOT_COUNT);
        println!("{name}: {per_call:.2?} a call, {per_slot:.2?} a slot");
    }
    Ok(())
}
