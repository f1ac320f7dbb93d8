//! Counts the votes of the node's own validators that the chain has included, and those it lacks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_protocol::ChainSnapshot;
use cassowary_state::BeaconState;
use cassowary_storage::{ChainStore, HistoryReader};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Attestation, NetworkConfig, PublicKey, SignedBeaconBlock, Slot, ValidatorIndex, get_epoch,
    get_start_slot, read_system_time,
};

/// A vote is missed if the head is this many slots after it and its chain does not include it.
const INCLUSION_WINDOW_SLOTS: Slot = 16;

#[derive(Default)]
struct VoteCounter {
    validator_indices: BTreeSet<ValidatorIndex>,
    /// The keys that have no index yet, as of a registry with `key_count` keys.
    pending_keys: Vec<PublicKey>,
    key_count: usize,
    /// The slot and committee position of each duty before `listed_end_slot` that is not counted yet.
    uncounted_duties: Vec<(Slot, usize)>,
    listed_end_slot: Slot,
    included_count: u64,
    missed_count: u64,
}

fn has_vote(attestation: &Attestation, (slot, position): (Slot, usize)) -> bool {
    let bit_index = position.checked_sub(attestation.first_position as usize);
    attestation.data.slot == slot
        && bit_index.is_some_and(|index| attestation.aggregation_bits.get(index) == Ok(true))
}

impl VoteCounter {
    fn new(validator_indices: BTreeSet<ValidatorIndex>, first_slot: Slot) -> Self {
        Self { validator_indices, listed_end_slot: first_slot, ..Self::default() }
    }

    /// Lists the duties up to the end of the epoch of `head_state`. In the epochs that no head has
    /// covered, the node was paused or behind, and each active validator has missed one vote.
    fn list_duties(&mut self, head_state: &BeaconState) {
        let first_epoch = head_state.get_epoch().saturating_sub(1);
        let skipped_epochs = self.listed_end_slot.div_ceil(SLOTS_PER_EPOCH)..first_epoch;
        if std::mem::replace(&mut self.key_count, head_state.get_validator_count())
            != self.key_count
        {
            self.pending_keys.retain(|key| {
                let index = head_state.find_validator_index(key);
                self.validator_indices.extend(index.map(|index| index as ValidatorIndex));
                index.is_none()
            });
        }
        let indices = self.validator_indices.iter().take_while(|_| !skipped_epochs.is_empty());
        for (_, validator) in head_state.iter_validators_at(indices.map(|index| u64::from(*index)))
        {
            let Range { start, end } = skipped_epochs;
            let first_epoch = validator.activation_epoch.unwrap_or(end).max(start);
            self.missed_count +=
                validator.exit_epoch.unwrap_or(end).min(end).saturating_sub(first_epoch);
        }
        let first_slot = self.listed_end_slot.max(get_start_slot(first_epoch));
        for slot in first_slot..get_start_slot(head_state.get_epoch() + 1) {
            let Ok(committee) = head_state.get_committee(slot) else { return };
            let members = committee.iter().enumerate();
            let members = members.filter(|(_, index)| self.validator_indices.contains(index));
            self.uncounted_duties.extend(members.map(|(position, _)| (slot, position)));
            self.listed_end_slot = slot + 1;
        }
    }

    /// `read_block` returns the block of a slot on the head's chain. It is called for the slots before
    /// the previous epoch of `head_state`, which has no record of them.
    fn count_votes(
        &mut self,
        head_state: &BeaconState,
        read_block: impl Fn(Slot) -> Option<Arc<SignedBeaconBlock>>,
    ) {
        self.list_duties(head_state);
        let is_due = |(slot, _): &(Slot, _)| slot + INCLUSION_WINDOW_SLOTS <= head_state.get_slot();
        let due_duties = Vec::from_iter(self.uncounted_duties.extract_if(.., |duty| is_due(duty)));
        for duties in due_duties.chunk_by(|left, right| left.0 == right.0) {
            let slot = duties[0].0;
            let is_recorded = get_epoch(slot) + 1 >= head_state.get_epoch();
            let block_slots = (slot + 1..=slot + INCLUSION_WINDOW_SLOTS).filter(|_| !is_recorded);
            let blocks = Vec::from_iter(block_slots.filter_map(&read_block));
            for duty in duties {
                let mut attestations = blocks.iter().flat_map(|it| &it.message.body.attestations);
                match (is_recorded && head_state.has_included_vote(slot, duty.1))
                    || attestations.any(|attestation| has_vote(attestation, *duty))
                {
                    true => self.included_count += 1,
                    false => self.missed_count += 1,
                }
            }
        }
    }
}

pub struct VoteMetrics {
    pub config: NetworkConfig,
    pub chain_status: Arc<ArcSwap<ChainStatus>>,
    pub chain_store: ChainStore,
    pub history: HistoryReader,
}

impl VoteMetrics {
    fn read_block(&self, snapshot: &ChainSnapshot, slot: Slot) -> Option<Arc<SignedBeaconBlock>> {
        let stored = snapshot.get_canonical_root(slot).map(|it| self.chain_store.read_block(it));
        stored
            .and_then(Result::ok)
            .flatten()
            .or_else(|| Some(self.history.get_block(slot).ok()?.into()))
    }

    /// Updates `cassowary_local_votes_total` once a slot, for the slots after the node's start.
    pub async fn record_votes(
        self,
        validator_indices: BTreeSet<ValidatorIndex>,
        pending_keys: Vec<PublicKey>,
    ) {
        let [included, missed] = ["included", "missed"]
            .map(|result| metrics::counter!("cassowary_local_votes_total", "result" => result));
        let first_slot = self.config.get_slot_at(read_system_time()) + 1;
        let mut counter =
            VoteCounter { pending_keys, ..VoteCounter::new(validator_indices, first_slot) };
        while counter.validator_indices.len() + counter.pending_keys.len() > 0 {
            tokio::time::sleep(self.config.get_slot_duration()).await;
            if let Some(snapshot) = self.chain_status.load().get_current_snapshot() {
                counter.count_votes(&snapshot.head_state, |slot| self.read_block(snapshot, slot));
                included.absolute(counter.included_count);
                missed.absolute(counter.missed_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder};

    use super::*;

    /// Returns the included and missed votes of epochs 1 to 7, with no head in `paused_slots`.
    fn count_duties(paused_slots: Range<Slot>) -> (u64, u64) {
        let mut builder = ChainBuilder::new(1, 128);
        let mut counter = VoteCounter::new(BTreeSet::from_iter(10..90), 32);
        let mut blocks = Vec::new();
        for slot in 1..256 + INCLUSION_WINDOW_SLOTS {
            // These blocks would include the votes of epochs 2 to 5.
            let participation = if (65..=192).contains(&slot) { 0.0 } else { 1.0 };
            let options = BlockOptions { participation, ..BlockOptions::default() };
            let built = builder.build_block(&options).unwrap();
            blocks.push(built.block);
            for _ in (0..2).filter(|_| !paused_slots.contains(&slot)) {
                counter.count_votes(&built.state, |slot| blocks.get(slot as usize - 1).cloned());
            }
        }
        (counter.included_count, counter.missed_count)
    }

    #[test]
    fn each_duty_of_a_local_validator_is_counted_once() {
        assert_eq!(count_duties(0..0), (3 * 80, 4 * 80));
    }

    #[test]
    fn duties_before_and_during_a_pause_are_counted() {
        assert_eq!(count_duties(64..192), (3 * 80, 4 * 80));
    }
}
