//! Counts the votes of the node's own validators that the chain has included, and those it lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_state::BeaconState;
use cassowary_types::{NetworkConfig, Slot, ValidatorIndex, get_start_slot, read_system_time};

/// A vote is missed if the head is this many slots after it and its chain does not include it.
const INCLUSION_WINDOW_SLOTS: Slot = 16;

struct VoteCounter {
    validator_indices: BTreeSet<ValidatorIndex>,
    /// The first slot whose votes are not counted yet.
    next_slot: Slot,
    included_count: u64,
    missed_count: u64,
}

impl VoteCounter {
    /// Skips the slots before the previous epoch of `head_state`, which has no record of them.
    fn count_votes(&mut self, head_state: &BeaconState) {
        let first_slot =
            self.next_slot.max(get_start_slot(head_state.get_epoch().saturating_sub(1)));
        for slot in first_slot..(head_state.get_slot() + 1).saturating_sub(INCLUSION_WINDOW_SLOTS) {
            let Ok(committee) = head_state.get_committee(slot) else { return };
            let members = committee.iter().enumerate();
            for (position, _) in members.filter(|(_, index)| self.validator_indices.contains(index))
            {
                match head_state.has_included_vote(slot, position) {
                    true => self.included_count += 1,
                    false => self.missed_count += 1,
                }
            }
            self.next_slot = slot + 1;
        }
    }
}

/// Updates `cassowary_local_votes_total` once a slot, for the slots after the node's start.
pub async fn record_vote_metrics(
    config: NetworkConfig,
    chain_status: Arc<ArcSwap<ChainStatus>>,
    validator_indices: BTreeSet<ValidatorIndex>,
) {
    let [included, missed] = ["included", "missed"]
        .map(|result| metrics::counter!("cassowary_local_votes_total", "result" => result));
    let next_slot = config.get_slot_at(read_system_time()) + 1;
    let mut counter =
        VoteCounter { validator_indices, next_slot, included_count: 0, missed_count: 0 };
    while !counter.validator_indices.is_empty() {
        tokio::time::sleep(config.get_slot_duration()).await;
        if let Some(snapshot) = chain_status.load().get_current_snapshot() {
            counter.count_votes(&snapshot.head_state);
            included.absolute(counter.included_count);
            missed.absolute(counter.missed_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder};

    use super::*;

    #[test]
    fn each_duty_of_a_local_validator_is_counted_once() {
        let mut builder = ChainBuilder::new(1, 128);
        let validator_indices = BTreeSet::from_iter(10..20);
        let mut counter =
            VoteCounter { validator_indices, next_slot: 32, included_count: 0, missed_count: 0 };
        for slot in 1..128 + INCLUSION_WINDOW_SLOTS {
            // These blocks would include the votes of epoch 2.
            let participation = if (65..=96).contains(&slot) { 0.0 } else { 1.0 };
            let options = BlockOptions { participation, ..BlockOptions::default() };
            let state = builder.build_block(&options).unwrap().state;
            counter.count_votes(&state);
            counter.count_votes(&state);
        }
        assert_eq!((counter.included_count, counter.missed_count), (20, 10));
    }
}
