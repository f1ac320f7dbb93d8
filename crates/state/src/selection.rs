//! Seeded sampling, and balance-weighted selection of proposers and committee seats.

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot, ValidatorIndex};
use hashlink::LruCache;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Shuffling;
use crate::column::Column;

/// Validators per entry of the cumulative weight table.
const GROUP_SIZE: usize = 32;
/// While no weight changes, all forks, replays and a `Lookahead` share one `StakeIndex`.
const MAX_WEIGHED_SHUFFLINGS: usize = 8;

/// Separates the random streams of one epoch seed.
#[derive(Clone, Copy)]
pub enum Purpose {
    Shuffling = 0,
    Proposer = 1,
    Ptc = 2,
    SyncCommittee = 3,
}

/// The protocol's generator: xoshiro256++, seeded with `SHA-256(seed, purpose, nonce)`.
pub struct Sampler(Xoshiro256PlusPlus);

impl Sampler {
    pub fn new(seed: Root, purpose: Purpose, nonce: u64) -> Self {
        let state = hash_parts(&[seed.as_slice(), &[purpose as u8], &nonce.to_le_bytes()]);
        Self(Xoshiro256PlusPlus::from_seed(state.0))
    }

    /// Multiplies without rejection. `bound` is at most 2^31, so the bias is at most 2^-33.
    #[inline]
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.0.next_u64()) * u128::from(bound)) >> 64) as u64
    }
}

type CommitteeWeights = [u64; SLOTS_PER_EPOCH as usize];

/// Sums of one list of effective balances, in increments.
pub struct StakeIndex {
    /// The cumulative sum at the end of each group of validators.
    group_ends: Vec<u64>,
    /// By a shuffling's identifier and its count of activated validators.
    committee_weights: Mutex<LruCache<(Root, usize), CommitteeWeights>>,
}

/// Reads each chunk of `effective_balances` once, for all committees.
fn weigh_committees(effective_balances: &Column<u16>, shuffling: &Shuffling) -> CommitteeWeights {
    let committees = Vec::from_iter((0..SLOTS_PER_EPOCH).map(|it| shuffling.get_committee(it)));
    let mut remaining_members = Vec::from_iter(committees.iter().map(|it| &**it));
    let mut totals = CommitteeWeights::default();
    let starts = (0..).step_by(Column::<u16>::CHUNK_ITEMS);
    for (start, weights) in starts.zip(effective_balances.iter_chunks()) {
        let weights: &[u16] = &weights;
        for (members, total) in remaining_members.iter_mut().zip(&mut totals) {
            let own_weights = members.iter().map_while(|it| weights.get(*it as usize - start));
            let (count, sum) =
                own_weights.fold((0, 0), |(count, sum), it| (count + 1, sum + u64::from(*it)));
            (*members, *total) = (&members[count..], *total + sum);
        }
    }
    totals
}

impl StakeIndex {
    pub fn new(effective_balances: &Column<u16>) -> Self {
        let mut total_weight = 0;
        let mut group_ends = Vec::with_capacity(effective_balances.len().div_ceil(GROUP_SIZE));
        for chunk in effective_balances.iter_chunks() {
            for group in chunk.chunks(GROUP_SIZE) {
                total_weight += u64::from(group.iter().copied().map(u32::from).sum::<u32>());
                group_ends.push(total_weight);
            }
        }
        Self { group_ends, committee_weights: LruCache::new(MAX_WEIGHED_SHUFFLINGS).into() }
    }

    /// Returns the sum over the committee of `slot` in `shuffling`.
    pub fn get_committee_weight(
        &self,
        effective_balances: &Column<u16>,
        shuffling: &Shuffling,
        slot: Slot,
    ) -> u64 {
        let key = (shuffling.get_id(), shuffling.get_activated_count());
        let cached = self.committee_weights.lock().get(&key).copied();
        let weights = cached.unwrap_or_else(|| weigh_committees(effective_balances, shuffling));
        self.committee_weights.lock().insert(key, weights);
        weights[(slot % SLOTS_PER_EPOCH) as usize]
    }

    pub fn estimate_bytes(validator_count: usize) -> usize {
        validator_count.div_ceil(GROUP_SIZE) * size_of::<u64>()
    }

    pub fn get_total_weight(&self) -> u64 {
        self.group_ends.last().copied().unwrap_or(0)
    }

    /// Selects `count` validators with replacement, in proportion to effective balance, or
    /// uniformly if no validator has any.
    pub fn select_validators(
        &self,
        effective_balances: &Column<u16>,
        mut sampler: Sampler,
        count: usize,
    ) -> Vec<ValidatorIndex> {
        let total_weight = self.get_total_weight();
        if total_weight == 0 {
            let validator_count = effective_balances.len() as u64;
            return (0..count).map(|_| sampler.sample_below(validator_count) as u32).collect();
        }
        let points: Vec<u64> = (0..count).map(|_| sampler.sample_below(total_weight)).collect();
        let find_validator = |(group, point): (usize, &u64)| {
            let group_start = group.checked_sub(1).map_or(0, |previous| self.group_ends[previous]);
            let mut remaining_weight = (point - group_start) as i32;
            let weights = effective_balances.get_run(group * GROUP_SIZE, GROUP_SIZE);
            let offset = weights.iter().fold(0, |offset, weight| {
                remaining_weight -= i32::from(*weight);
                offset + usize::from(remaining_weight >= 0)
            });
            (group * GROUP_SIZE + offset) as ValidatorIndex
        };
        self.find_groups(&points).into_iter().zip(&points).map(find_validator).collect()
    }

    /// Returns the group that contains each of `points`. The binary searches advance in lockstep,
    /// so their cache misses overlap.
    fn find_groups(&self, points: &[u64]) -> Vec<usize> {
        let mut groups = vec![0; points.len()];
        let mut candidate_count = self.group_ends.len();
        while candidate_count > 1 {
            let half = candidate_count / 2;
            for (group, point) in groups.iter_mut().zip(points) {
                let is_past_half = self.group_ends[*group + half - 1] <= *point;
                *group = std::hint::select_unpredictable(is_past_half, *group + half, *group);
            }
            candidate_count -= half;
        }
        groups
    }
}
