//! Times votes and heads, and checks each head with a naive recount.

mod fixture;
mod naive;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cassowary_fork_choice::ListCommittee;
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SLOTS_PER_EPOCH};
use cassowary_types::{Head, Slot};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use self::fixture::{Fixture, Voters, build_committees};
use super::vote_path::measure_vote_path;

const AGGREGATE_SIZE: usize = 146;
const AGGREGATE_SAMPLE_COUNT: usize = 1024;
const ALL_VOTES_SAMPLE_COUNT: usize = 9;
const SHALLOW_BLOCK_COUNT: usize = 96;
const DEEP_BLOCK_COUNT: usize = 8192;
const LONG_BLOCK_COUNT: usize = 40_000;
const COMMITTEE_COUNT: usize = SLOTS_PER_EPOCH as usize;

/// Returns each figure with its name. `seed` selects the committees, balances and order of votes.
pub fn measure_fork_choice(
    validator_count: u32,
    seed: u64,
) -> anyhow::Result<Vec<(&'static str, f64)>> {
    let mut benchmark = Benchmark { validator_count, rng: Xoshiro256PlusPlus::seed_from_u64(seed) };
    // First, so that memory which another measurement freed cannot hide the growth.
    let (stalled_bytes, stalled_epoch) = benchmark.measure_stalled_finality()?;
    let mut shallow = benchmark.measure_aggregates(SHALLOW_BLOCK_COUNT)?;
    let mut deep = benchmark.measure_aggregates(DEEP_BLOCK_COUNT)?;
    let mut all_votes = benchmark.measure_all_votes()?;
    // A beacon state holds fewer validators than fork choice does.
    let wire_validator_count = MAX_VALIDATOR_COUNT.min(validator_count as usize);
    let wire = measure_vote_path(wire_validator_count, seed)?;
    let figures = [
        ("validator_count", f64::from(validator_count)),
        ("aggregate_head_us", get_percentile_us(&mut shallow.incremental, 50)),
        ("aggregate_head_p99_us", get_percentile_us(&mut shallow.incremental, 99)),
        ("naive_aggregate_head_us", get_percentile_us(&mut shallow.naive, 50)),
        ("deep_aggregate_head_us", get_percentile_us(&mut deep.incremental, 50)),
        ("deep_aggregate_head_p99_us", get_percentile_us(&mut deep.incremental, 99)),
        ("naive_deep_aggregate_head_us", get_percentile_us(&mut deep.naive, 50)),
        ("all_votes_ms", get_percentile_us(&mut all_votes.incremental, 50) / 1e3),
        ("all_votes_max_ms", get_percentile_us(&mut all_votes.incremental, 100) / 1e3),
        ("naive_all_votes_ms", get_percentile_us(&mut all_votes.naive, 50) / 1e3),
        ("wire_votes_ms", wire.median_time.as_secs_f64() * 1e3),
        ("wire_validator_count", wire_validator_count as f64),
        ("wire_message_count", wire.message_count as f64),
        ("view_digest_us", get_percentile_us(&mut deep.digest, 50)),
        ("duty_head_us", get_percentile_us(&mut benchmark.measure_duty_head()?, 50)),
        ("long_chain_ms", benchmark.measure_long_chain()?.as_secs_f64() * 1e3),
        ("stalled_epoch_ms", stalled_epoch.as_secs_f64() * 1e3),
        ("stalled_rss_mib", stalled_bytes.map_or(f64::NAN, |bytes| bytes / 1024.0 / 1024.0)),
        ("checked_head_count", (shallow.naive.len() + deep.naive.len()) as f64),
        ("head_change_count", f64::from(shallow.head_change_count + deep.head_change_count)),
    ];
    Ok(figures.into())
}

fn get_percentile_us(samples: &mut [Duration], percent: usize) -> f64 {
    samples.sort_unstable();
    samples[(samples.len() - 1) * percent / 100].as_secs_f64() * 1e6
}

/// Returns the resident set size of this process, where `/proc` provides it.
fn read_resident_bytes() -> Option<f64> {
    let page_count = procfs::process::Process::myself().ok()?.statm().ok()?.resident;
    Some((page_count * procfs::page_size()) as f64)
}

fn check_head(fixture: &Fixture, head: Head) -> anyhow::Result<()> {
    let expected = fixture.naive.compute_head();
    ensure!(head == expected, "the head is {head:?}, but the naive recount gives {expected:?}");
    Ok(())
}

#[derive(Default)]
struct Samples {
    incremental: Vec<Duration>,
    naive: Vec<Duration>,
    digest: Vec<Duration>,
    head_change_count: u32,
}

struct Benchmark {
    validator_count: u32,
    rng: Xoshiro256PlusPlus,
}

impl Benchmark {
    /// Returns a tree in which the validators' latest votes are included and spread evenly over all
    /// but the last 32 slots before the view slot.
    fn build_voted_tree(&mut self, block_count: usize) -> anyhow::Result<Fixture> {
        let mut fixture = Fixture::new(self.validator_count, block_count, &mut self.rng)?;
        let voted_slot_count = block_count - COMMITTEE_COUNT - 2;
        let committees = build_committees(self.validator_count, voted_slot_count, &mut self.rng);
        for index in 1..=block_count {
            let committee = index.checked_sub(3).and_then(|index| committees.get(index));
            let Some(voters) = committee.map(Voters::from_committee) else {
                fixture.add_block(index, &[])?;
                continue;
            };
            let (slot, branch) = (index as Slot - 2, index % 2);
            fixture.add_block(index, &[fixture.make_vote(slot, branch, &voters)])?;
            fixture.record_vote(slot, branch, &voters);
        }
        let head = fixture.get_head(0)?;
        check_head(&fixture, head)?;
        fixture.fork_choice.get_view_digest();
        Ok(fixture)
    }

    /// Returns one vote per validator in the 32 slots before `view_slot`, as shuffled aggregates.
    /// An aggregate's positions are contiguous, as a subnet's are, unless `is_scattered`.
    fn build_aggregates(&mut self, view_slot: Slot, is_scattered: bool) -> Vec<(Slot, Voters)> {
        let committees = build_committees(self.validator_count, COMMITTEE_COUNT, &mut self.rng);
        let mut aggregates = Vec::new();
        for (slot, committee) in (view_slot - SLOTS_PER_EPOCH..).zip(&committees) {
            let mut positions = Vec::from_iter(0..committee.members.len());
            if is_scattered {
                positions.shuffle(&mut self.rng);
                positions.truncate(positions.len() / AGGREGATE_SIZE * AGGREGATE_SIZE);
            }
            let chunks = positions.chunks(AGGREGATE_SIZE);
            aggregates.extend(chunks.map(|chunk| (slot, Voters::new(committee, chunk))));
        }
        aggregates.shuffle(&mut self.rng);
        aggregates
    }

    /// Each aggregate has random voters and supports the branch that the head is not on.
    fn measure_aggregates(&mut self, block_count: usize) -> anyhow::Result<Samples> {
        let mut fixture = self.build_voted_tree(block_count)?;
        let mut aggregates = self.build_aggregates(fixture.view_slot, true);
        aggregates.truncate(AGGREGATE_SAMPLE_COUNT);
        let mut samples = Samples::default();
        let mut results = Vec::new();
        let mut previous_head = fixture.get_head(0)?;
        for (slot, voters) in &aggregates {
            let branch = 1 - fixture.get_branch(previous_head);
            let vote = fixture.make_vote(*slot, branch, voters);
            let start = Instant::now();
            fixture.fork_choice.add_vote(&vote)?;
            let head = fixture.get_head(0)?;
            samples.incremental.push(start.elapsed());
            let start = Instant::now();
            std::hint::black_box(fixture.fork_choice.get_view_digest());
            samples.digest.push(start.elapsed());
            samples.head_change_count += u32::from(head != previous_head);
            results.push((branch, head));
            previous_head = head;
        }
        for ((slot, voters), (branch, head)) in aggregates.iter().zip(results) {
            let start = Instant::now();
            fixture.record_vote(*slot, branch, voters);
            check_head(&fixture, head)?;
            samples.naive.push(start.elapsed());
        }
        Ok(samples)
    }

    /// Every validator changes its vote to the branch that the head is not on.
    fn measure_all_votes(&mut self) -> anyhow::Result<Samples> {
        let mut samples = Samples::default();
        for _ in 0..ALL_VOTES_SAMPLE_COUNT {
            let mut fixture = self.build_voted_tree(SHALLOW_BLOCK_COUNT)?;
            let aggregates = self.build_aggregates(fixture.view_slot, false);
            let previous_head = fixture.get_head(0)?;
            let branch = 1 - fixture.get_branch(previous_head);
            let start = Instant::now();
            for (slot, voters) in &aggregates {
                fixture.fork_choice.add_vote(&fixture.make_vote(*slot, branch, voters))?;
            }
            let head = fixture.get_head(0)?;
            samples.incremental.push(start.elapsed());
            let start = Instant::now();
            aggregates.iter().for_each(|(slot, voters)| fixture.record_vote(*slot, branch, voters));
            check_head(&fixture, head)?;
            samples.naive.push(start.elapsed());
            ensure!(head != previous_head, "the votes did not change the head {head:?}");
        }
        Ok(samples)
    }

    /// A whole committee has voted in the view slot for the block that the head is not on.
    fn measure_duty_head(&mut self) -> anyhow::Result<Vec<Duration>> {
        let mut fixture = self.build_voted_tree(SHALLOW_BLOCK_COUNT)?;
        let (view_slot, head) = (fixture.view_slot, fixture.get_head(0)?);
        let leaf = fixture.fork_choice.iter_leaves().find(|leaf| leaf.root != head.root);
        let root = leaf.context("the tree has only one leaf")?.root;
        let committees = build_committees(self.validator_count, COMMITTEE_COUNT, &mut self.rng);
        let voters = Voters::from_committee(&committees[0]);
        let mut vote = fixture.make_vote(1, 1, &voters);
        (vote.slot, vote.root) = (view_slot, root);
        fixture.fork_choice.add_vote(&vote)?;
        let measure_sample = |_| {
            let start = Instant::now();
            let duty_head = fixture.get_head(view_slot + 1)?;
            let reported_head = fixture.get_head(0)?;
            let elapsed = start.elapsed();
            ensure!(duty_head.root == root, "the duty head is {duty_head:?}, expected {root}");
            ensure!(reported_head == head, "the duty changed the head to {reported_head:?}");
            Ok(elapsed)
        };
        (0..100).map(measure_sample).collect()
    }

    /// Adds 40,000 blocks that each include an aggregate for their parent, with a head after each.
    fn measure_long_chain(&mut self) -> anyhow::Result<Duration> {
        let mut fixture = Fixture::new(self.validator_count, LONG_BLOCK_COUNT, &mut self.rng)?;
        let committee_count = self.validator_count as usize / AGGREGATE_SIZE;
        let committees = build_committees(self.validator_count, committee_count, &mut self.rng);
        let aggregates: Vec<_> = committees.iter().map(Voters::from_committee).collect();
        let get_vote = |index: usize| {
            (index > 2)
                .then(|| (index as Slot - 2, index % 2, &aggregates[index % committee_count]))
        };
        let mut head = fixture.get_head(0)?;
        let start = Instant::now();
        for index in 1..=LONG_BLOCK_COUNT {
            let vote = get_vote(index)
                .map(|(slot, branch, voters)| fixture.make_vote(slot, branch, voters));
            fixture.add_block(index, vote.as_slice())?;
            head = fixture.get_head(0)?;
        }
        let elapsed = start.elapsed();
        for (slot, branch, voters) in (1..=LONG_BLOCK_COUNT).filter_map(get_vote) {
            fixture.record_vote(slot, branch, voters);
        }
        check_head(&fixture, head)?;
        Ok(elapsed)
    }

    /// Runs 256 epochs in which a random half of each committee votes for each branch, and the
    /// branch's next block includes those votes. Returns the growth of the resident set and the
    /// mean time per epoch.
    fn measure_stalled_finality(&mut self) -> anyhow::Result<(Option<f64>, Duration)> {
        let mut fixture = Fixture::new(self.validator_count, DEEP_BLOCK_COUNT, &mut self.rng)?;
        let committees = build_committees(self.validator_count, COMMITTEE_COUNT, &mut self.rng);
        let split_committee = |committee: &Arc<ListCommittee>| {
            let mut positions = Vec::from_iter(0..committee.members.len());
            positions.shuffle(&mut self.rng);
            let (first, second) = positions.split_at(positions.len() / 2);
            [first, second].map(|half| Voters::new(committee, half))
        };
        let halves: Vec<_> = committees.iter().map(split_committee).collect();
        let get_voters = |slot, branch: usize| &halves[slot as usize % COMMITTEE_COUNT][branch];
        let (initial_bytes, start) = (read_resident_bytes(), Instant::now());
        for index in 1..=DEEP_BLOCK_COUNT {
            let (slot, branch) = (index as Slot, index % 2);
            let included_votes: Vec<_> = (slot.saturating_sub(2).max(1)
                ..slot.min(fixture.view_slot))
                .map(|slot| fixture.make_vote(slot, branch, get_voters(slot, branch)))
                .collect();
            fixture.add_block(index, &included_votes)?;
            for branch in (0..2).filter(|_| slot < fixture.view_slot) {
                let vote = fixture.make_vote(slot, branch, get_voters(slot, branch));
                fixture.fork_choice.add_vote(&vote)?;
            }
            fixture.get_head(0)?;
            fixture.fork_choice.get_view_digest();
        }
        let epoch_time = start.elapsed() / (DEEP_BLOCK_COUNT / COMMITTEE_COUNT) as u32;
        let growth = read_resident_bytes().zip(initial_bytes).map(|(end, start)| end - start);
        for slot in fixture.view_slot - SLOTS_PER_EPOCH..fixture.view_slot {
            (0..2).for_each(|branch| fixture.record_vote(slot, branch, get_voters(slot, branch)));
        }
        let head = fixture.get_head(0)?;
        check_head(&fixture, head)?;
        Ok((growth, epoch_time))
    }
}
