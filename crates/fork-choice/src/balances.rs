//! The justified balances in use.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Checkpoint, Epoch, Gwei};
use hashlink::LruCache;

use crate::ForkChoiceError;
use crate::limits::{MAX_CACHED_BALANCES, MAX_TOTAL_BALANCE};

/// The weight of each validator.
#[derive(PartialEq, Eq)]
pub enum BalanceList {
    /// Effective balances are small multiples of one increment. At two bytes each, 300,000 of them
    /// stay in the L2 cache.
    Scaled {
        /// The factor of all weights.
        unit: Gwei,
        /// By validator index.
        multiples: Vec<u16>,
    },
    /// By validator index.
    Exact(Vec<Gwei>),
}

#[derive(PartialEq, Eq)]
pub(crate) struct Balances {
    pub total: Gwei,
    list: BalanceList,
}

impl Default for Balances {
    fn default() -> Self {
        Self { total: 0, list: BalanceList::Exact(Vec::new()) }
    }
}

impl From<Vec<Gwei>> for BalanceList {
    fn from(balances: Vec<Gwei>) -> Self {
        let runs = || balances.chunk_by(Gwei::eq);
        let unit = runs().map(|run| run[0]).fold(0, compute_gcd).max(1);
        if runs().any(|run| run[0] / unit > Gwei::from(u16::MAX)) {
            return Self::Exact(balances);
        }
        let mut multiples = Vec::with_capacity(balances.len());
        runs().for_each(|run| multiples.extend(repeat_n((run[0] / unit) as u16, run.len())));
        Self::Scaled { unit, multiples }
    }
}

impl Balances {
    /// Returns `None` if the sum exceeds [`MAX_TOTAL_BALANCE`].
    fn new(list: BalanceList) -> Option<Self> {
        let total = match &list {
            BalanceList::Scaled { unit, multiples } => {
                unit.saturating_mul(multiples.iter().copied().map(Gwei::from).sum())
            }
            BalanceList::Exact(balances) => balances.iter().copied().fold(0, Gwei::saturating_add),
        };
        (total <= MAX_TOTAL_BALANCE).then_some(Self { total, list })
    }

    /// Returns 0 for a validator that the checkpoint's state does not have.
    #[inline]
    pub fn get(&self, validator_index: usize) -> Gwei {
        match &self.list {
            BalanceList::Scaled { unit, multiples } => {
                multiples.get(validator_index).map_or(0, |&multiple| Gwei::from(multiple) * unit)
            }
            BalanceList::Exact(balances) => balances.get(validator_index).copied().unwrap_or(0),
        }
    }

    /// Returns the unit and the multiples of `validator_count` balances, if they are stored so.
    pub fn get_multiples(&self, validator_count: usize) -> Option<(Gwei, &[u16])> {
        match &self.list {
            BalanceList::Scaled { unit, multiples } => {
                Some((*unit, multiples.get(..validator_count)?))
            }
            BalanceList::Exact(_) => None,
        }
    }

    /// Yields the indices below `validator_count` at which `other` has another balance.
    pub fn iter_differences(
        &self,
        other: &Self,
        validator_count: usize,
    ) -> impl Iterator<Item = usize> {
        const CHUNK_SIZE: usize = 256;
        let is_chunk_equal = move |chunk: &Range<usize>| match (&self.list, &other.list) {
            (
                BalanceList::Scaled { unit, multiples },
                BalanceList::Scaled { unit: other_unit, multiples: other_multiples },
            ) => {
                let pair = multiples.get(chunk.clone()).zip(other_multiples.get(chunk.clone()));
                unit == other_unit && pair.is_some_and(|(left, right)| left == right)
            }
            _ => false,
        };
        ((0..validator_count).step_by(CHUNK_SIZE))
            .map(move |start| start..validator_count.min(start + CHUNK_SIZE))
            .filter(move |chunk| !is_chunk_equal(chunk))
            .flatten()
            .filter(move |&index| self.get(index) != other.get(index))
    }
}

fn compute_gcd(mut first: u64, mut second: u64) -> u64 {
    while first != 0 {
        (first, second) = (second % first, first);
    }
    second
}

/// Equal lists share one allocation, so switching between their checkpoints needs no pass over the validators.
pub(crate) struct BalanceCache {
    entries: LruCache<Checkpoint, Arc<Balances>>,
}

impl Default for BalanceCache {
    fn default() -> Self {
        Self { entries: LruCache::new(MAX_CACHED_BALANCES) }
    }
}

impl BalanceCache {
    pub fn get_or_load<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        checkpoint: Checkpoint,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<Arc<Balances>, E> {
        if let Some(balances) = self.entries.get(&checkpoint) {
            return Ok(balances.clone());
        }
        let balances = self.intern_list(checkpoint, load_balances(checkpoint)?.into())?;
        self.entries.insert(checkpoint, balances.clone());
        Ok(balances)
    }

    pub fn remove_before(&mut self, epoch: Epoch) {
        self.entries.retain(|checkpoint, _| checkpoint.epoch >= epoch);
    }

    fn intern_list(
        &self,
        checkpoint: Checkpoint,
        list: BalanceList,
    ) -> Result<Arc<Balances>, ForkChoiceError> {
        let balances =
            Balances::new(list).ok_or(ForkChoiceError::TotalBalanceTooHigh { checkpoint })?;
        let equal_entry = self.entries.iter().find(|entry| **entry.1 == balances);
        Ok(equal_entry.map_or_else(|| Arc::new(balances), |entry| entry.1.clone()))
    }
}
