//! Seeded sampling, and balance-weighted selection of proposers and committee seats.

use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, ValidatorIndex};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::column::Column;

/// Validators per entry of the cumulative weight table.
const GROUP_SIZE: usize = 32;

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

/// Cumulative effective balances, in increments, at the end of each group of validators.
pub struct StakeIndex(Vec<u64>);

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
        Self(group_ends)
    }

    pub fn estimate_bytes(validator_count: usize) -> usize {
        validator_count.div_ceil(GROUP_SIZE) * size_of::<u64>()
    }

    pub fn get_total_weight(&self) -> u64 {
        self.0.last().copied().unwrap_or(0)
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
            let group_start = group.checked_sub(1).map_or(0, |previous| self.0[previous]);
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
        let mut candidate_count = self.0.len();
        while candidate_count > 1 {
            let half = candidate_count / 2;
            for (group, point) in groups.iter_mut().zip(points) {
                let is_past_half = self.0[*group + half - 1] <= *point;
                *group = std::hint::select_unpredictable(is_past_half, *group + half, *group);
            }
            candidate_count -= half;
        }
        groups
    }
}
