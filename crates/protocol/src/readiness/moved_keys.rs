//! Keys that move between nodes. Only their former node is certain to hold the chain of their last votes,
//! so their new node asks its peers to confirm the removal. See `journal/bugs/F147-moved-keys-are-own-evidence.md`.

use cassowary_storage::KeyStore;
use cassowary_types::{Gwei, ValidatorIndex};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::limits::{ABSENT_STAKE_DIVISOR, MAX_MOVED_SAMPLE_COUNT};
use super::restore::{SignerKind, classify_directories, get_head_justified_epoch};
use crate::chain::Chain;
use crate::sync::Sync;
use crate::sync::messages::MoveTag;

/// The confirmations for the keys that are in the directory without a complete record.
#[derive(Debug)]
pub struct AddedKeys {
    /// A sample by stake, in which a validator can occur several times, with each one's best confirmation.
    sample: Vec<(ValidatorIndex, Option<MoveTag>)>,
}

impl AddedKeys {
    pub fn new(chain: &Chain, keys: &KeyStore) -> Self {
        let (state, mut total_stake) = (&chain.get_finalized_anchor().state, 0);
        let indices = keys.get_keys().iter().map(|key| key.index);
        let stake_ends = Vec::from_iter(
            indices.filter(|index| !keys.has_complete_record(*index)).map(|index| {
                total_stake += state.get_vote_weight(index as usize);
                (total_stake, index)
            }),
        );
        // Evenly spaced offsets would miss a former node whose keys were dealt round-robin.
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(0);
        let stratum_stake = total_stake / MAX_MOVED_SAMPLE_COUNT as Gwei;
        let strata = (0..MAX_MOVED_SAMPLE_COUNT as Gwei).filter(|_| stratum_stake > 0);
        let sample = strata.map(|stratum| {
            let offset = stratum * stratum_stake + generator.random_range(0..stratum_stake);
            (stake_ends[stake_ends.partition_point(|(end, _)| *end <= offset)].1, None)
        });
        Self { sample: sample.collect() }
    }

    /// Records the peers' confirmations, and returns the validators to ask for. A node that held a key
    /// earlier can answer before its last holder, so only `MoveTag::Removed` ends the query.
    pub fn update_query(&mut self, chain: &Chain, sync: &Sync) -> Vec<ValidatorIndex> {
        if self.sample.is_empty() {
            return Vec::new();
        }
        for tag in [MoveTag::RemovedBeforeFinality, MoveTag::Removed] {
            for removed_index in sync.iter_removed_validators(chain, tag) {
                let entries = self.iter_queried_entries().filter(|(it, _)| *it == removed_index);
                entries.for_each(|(_, best_tag)| *best_tag = Some(tag));
            }
        }
        // Release 0.5.1 reads only the first 8 entries.
        self.sample.sort_by_key(|(_, tag)| tag.is_some());
        let mut query = Vec::from_iter(self.iter_queried_entries().map(|(index, _)| *index));
        query.dedup();
        query
    }

    fn iter_queried_entries(
        &mut self,
    ) -> impl Iterator<Item = &mut (ValidatorIndex, Option<MoveTag>)> {
        self.sample.iter_mut().filter(|(_, tag)| *tag != Some(MoveTag::Removed))
    }

    /// Returns whether the node holds the heads of former nodes of nearly all added stake.
    pub fn are_confirmed(&self) -> bool {
        let unconfirmed_count = self.sample.iter().filter(|(_, tag)| tag.is_none()).count();
        unconfirmed_count <= MAX_MOVED_SAMPLE_COUNT / ABSENT_STAKE_DIVISOR as usize
    }

    /// Returns whether a former node has finalized nothing that the keys' votes on a third node would explain.
    pub fn has_recent_removal(&self) -> bool {
        self.sample.iter().any(|(_, tag)| *tag == Some(MoveTag::Removed))
    }
}

/// Makes `sync` confirm each queried key that has left the node, if the node holds the chain of its last vote here.
pub fn confirm_removals(chain: &Chain, keys: &KeyStore, sync: &mut Sync) {
    if !keys.has_removed_keys() {
        return;
    }
    let justified_epoch = get_head_justified_epoch(chain);
    let is_intact = classify_directories(chain, keys) == SignerKind::Intact;
    sync.confirm_removals(|index| {
        let bounds = keys.get_removed_bounds(index)?;
        let has_chain = is_intact && bounds.min_source_epoch <= justified_epoch;
        has_chain.then_some(match bounds.min_target_epoch >= chain.get_finalized().epoch {
            true => MoveTag::Removed,
            false => MoveTag::RemovedBeforeFinality,
        })
    });
}
