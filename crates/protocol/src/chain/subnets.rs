//! The division of an epoch's validators into vote subnets.

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::Shuffling;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{ValidatorIndex, get_subnet_count};

use super::Chain;

/// The first validator index of each subnet after subnet 0. A subnet is an index range, so its members
/// hold consecutive positions in every committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subnets(Arc<[ValidatorIndex]>);

impl Subnets {
    /// The rule of chain version 1: ranges of equal length, which count exited validators.
    fn from_key_count(key_count: usize) -> Self {
        let subnet_count = get_subnet_count(key_count);
        let get_start =
            |subnet: usize| (subnet * key_count).div_ceil(subnet_count) as ValidatorIndex;
        Self((1..subnet_count).map(get_start).collect())
    }

    /// Ranges with equally many active validators. A range starts at the mean of the committees'
    /// quantiles. The committees partition the active validators, so that mean hardly depends on the
    /// seed, and few validators change their subnet between two epochs.
    fn from_committees(shuffling: &Shuffling) -> Self {
        let subnet_count = get_subnet_count(shuffling.get_active_count());
        let mut sums = vec![0; subnet_count - 1];
        for slot in (0..SLOTS_PER_EPOCH).filter(|_| subnet_count > 1) {
            let committee = shuffling.get_committee(slot);
            for (subnet, sum) in (1..).zip(&mut sums) {
                *sum += u64::from(committee[subnet * committee.len() / subnet_count]);
            }
        }
        Self(sums.into_iter().map(|sum| (sum / SLOTS_PER_EPOCH) as ValidatorIndex).collect())
    }

    pub fn get_subnet(&self, validator_index: ValidatorIndex) -> u8 {
        self.0.partition_point(|start| *start <= validator_index) as u8
    }

    /// Returns the positions of `committee` whose validators belong to `subnet`.
    pub fn get_positions(&self, committee: &[ValidatorIndex], subnet: u8) -> Range<usize> {
        let start = committee.partition_point(|index| self.get_subnet(*index) < subnet);
        start..committee.partition_point(|index| self.get_subnet(*index) <= subnet)
    }

    /// Returns the subnets of the increasing `validator_indices`, one bit each.
    pub fn compute_mask(&self, validator_indices: &[ValidatorIndex]) -> u64 {
        (0..=self.0.len() as u8)
            .filter(|subnet| !self.get_positions(validator_indices, *subnet).is_empty())
            .fold(0, |mask, subnet| mask | 1 << subnet)
    }
}

impl Chain {
    /// Returns the subnets of the votes of `shuffling`. It can regenerate the committees.
    pub fn get_subnets(&mut self, shuffling: &Shuffling) -> Subnets {
        if let Some(subnets) = self.subnets.get(&shuffling.get_id()) {
            return subnets;
        }
        let epoch = shuffling.get_epoch();
        let rules = self.config.schedule.advance_rules(*self.get_head_state().get_rules(), epoch);
        let subnets = match rules.has_ledger() && epoch >= rules.ledger_epoch {
            true => Subnets::from_committees(shuffling),
            false => Subnets::from_key_count(shuffling.get_registry().get_counts().validators),
        };
        self.subnets.insert(shuffling.get_id(), subnets.clone());
        subnets
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;
    use cassowary_types::get_subnet;

    use super::*;

    #[test]
    fn version_1_ranges_are_those_that_its_peers_expect() {
        for key_count in [1, 4096, 4097, 20_011, 300_000] {
            let subnets = Subnets::from_key_count(key_count);
            for index in 0..key_count as ValidatorIndex {
                assert_eq!(subnets.get_subnet(index), get_subnet(index, key_count));
            }
        }
    }

    #[test]
    fn subnets_are_even_and_few_validators_move_between_epochs() {
        let builder = ChainBuilder::new(1, 40_000);
        let [first, second] = [0, 1].map(|epoch| {
            Subnets::from_committees(&builder.get_state().get_shuffling(epoch).unwrap())
        });
        let indices = Vec::from_iter(0..40_000);
        for subnet in 0..10 {
            assert!(first.get_positions(&indices, subnet).len().abs_diff(4000) < 64);
        }
        let moved_indices =
            indices.iter().filter(|it| first.get_subnet(**it) != second.get_subnet(**it));
        assert!(moved_indices.count() < 200);
        assert_eq!(first.compute_mask(&[5, 6, 39_999]), 1 | 1 << 9);
    }
}
