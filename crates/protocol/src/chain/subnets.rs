//! The division of an epoch's validators into vote subnets.

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::Shuffling;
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
        let subnets = Subnets::from_key_count(self.get_head_state().get_validator_count());
        self.subnets.insert(shuffling.get_id(), subnets.clone());
        subnets
    }
}

#[cfg(test)]
mod tests {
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
}
