//! Counts the duties and rewards of the node's own validators, as the head's chain shows them.

use std::collections::BTreeSet;
use std::ops::Range;

use cassowary_state::BeaconState;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Attestation, Gwei, IndexTable, Slot, ValidatorIndex, get_epoch, get_start_slot,
};
use serde::Serialize;
use serde_utils::quoted_u64;

use super::reward_history::{HeadChain, RewardHistory};

/// A duty is counted once the head is this many slots after it. A vote that the chain lacks by then is missed.
const INCLUSION_WINDOW_SLOTS: Slot = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Outcomes {
    #[serde(with = "quoted_u64")]
    pub included: u64,
    #[serde(with = "quoted_u64")]
    pub missed: u64,
}

/// From the epoch before the node's first keys, or since the validator's key has joined others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DutyCounts {
    pub votes: Outcomes,
    pub blocks: Outcomes,
    pub sync_votes: Outcomes,
    #[serde(with = "quoted_u64")]
    pub rewards: Gwei,
    #[serde(with = "quoted_u64")]
    pub penalties: Gwei,
}

impl Outcomes {
    fn add_outcome(&mut self, is_included: bool) {
        *(if is_included { &mut self.included } else { &mut self.missed }) += 1;
    }
}

impl DutyCounts {
    pub fn count_missed_duties(&self) -> u64 {
        self.votes.missed + self.blocks.missed + self.sync_votes.missed
    }

    fn add_balance_change(&mut self, change: i64) {
        *(if change < 0 { &mut self.penalties } else { &mut self.rewards }) +=
            change.unsigned_abs();
    }
}

#[derive(Clone, Copy)]
struct ValidatorEntry {
    /// Earlier duties were another process's.
    first_slot: Slot,
    counts: DutyCounts,
}

#[derive(Clone, Copy)]
enum Duty {
    Vote { position: usize },
    Block,
}

#[derive(Default)]
pub struct DutyCounter {
    indices: IndexTable,
    /// One for each of `indices`.
    entries: Vec<ValidatorEntry>,
    /// It also covers the validators that have left.
    pub totals: DutyCounts,
    /// The duties before `listed_end_slot` that are not counted yet, in slot order.
    uncounted_duties: Vec<(Slot, ValidatorIndex, Duty)>,
    listed_end_slot: Slot,
    /// The rewards of earlier blocks are counted.
    counted_end_slot: Slot,
}

fn has_vote(attestation: &Attestation, slot: Slot, position: usize) -> bool {
    let bit_index = position.checked_sub(attestation.first_position as usize);
    attestation.data.slot == slot
        && bit_index.is_some_and(|index| attestation.aggregation_bits.get(index) == Ok(true))
}

impl DutyCounter {
    /// Makes the increasing `indices` the local validators. The duties of new ones count from `first_slot`.
    pub fn set_validators(&mut self, indices: &[ValidatorIndex], first_slot: Slot) {
        let new_entry = ValidatorEntry { first_slot, counts: DutyCounts::default() };
        let get_entry =
            |index: &_| self.indices.find_offset(*index).map_or(new_entry, |it| self.entries[it]);
        let entries = indices.iter().map(get_entry).collect();
        self.indices = IndexTable::new(indices.into());
        if std::mem::replace(&mut self.entries, entries).is_empty() {
            (self.listed_end_slot, self.counted_end_slot) = (first_slot, first_slot);
        }
        self.listed_end_slot = self.listed_end_slot.min(first_slot);
        self.uncounted_duties.retain(|(slot, ..)| *slot < self.listed_end_slot);
    }

    pub fn iter_counts(&self) -> impl ExactSizeIterator<Item = (ValidatorIndex, &DutyCounts)> {
        self.indices
            .get_indices()
            .iter()
            .zip(&self.entries)
            .map(|(index, entry)| (*index, &entry.counts))
    }

    /// Applies `update` to the counts of validator `index`, if that was local in `slot`.
    fn update_counts(
        &mut self,
        index: ValidatorIndex,
        slot: Slot,
        update: impl Fn(&mut DutyCounts),
    ) {
        let entry = self.indices.find_offset(index).map(|offset| &mut self.entries[offset]);
        if let Some(entry) = entry.filter(|it| it.first_slot <= slot) {
            update(&mut entry.counts);
            update(&mut self.totals);
        }
    }

    /// In the `epochs` that no head has covered, the node was paused or behind, and each active validator has missed
    /// one vote.
    fn count_skipped_epochs(&mut self, head_state: &BeaconState, epochs: Range<u64>) {
        let indices =
            Vec::from_iter(self.indices.get_indices().iter().map(|index| u64::from(*index)));
        for (index, validator) in head_state.iter_validators_at(indices) {
            let index = index as ValidatorIndex;
            let Some(offset) = self.indices.find_offset(index) else { continue };
            let arrival_epoch = self.entries[offset].first_slot.div_ceil(SLOTS_PER_EPOCH);
            let first_epoch = validator
                .activation_epoch
                .unwrap_or(epochs.end)
                .max(epochs.start)
                .max(arrival_epoch);
            let end_epoch = validator.exit_epoch.unwrap_or(epochs.end).min(epochs.end);
            self.update_counts(index, Slot::MAX, |it| {
                it.votes.missed += end_epoch.saturating_sub(first_epoch)
            });
        }
    }

    /// Lists the duties up to the end of the epoch of `head_state`.
    fn list_duties(&mut self, head_state: &BeaconState) {
        let first_epoch = head_state.get_epoch().saturating_sub(1);
        let skipped_epochs = self.listed_end_slot.div_ceil(SLOTS_PER_EPOCH)..first_epoch;
        if !skipped_epochs.is_empty() {
            self.count_skipped_epochs(head_state, skipped_epochs);
        }
        let first_slot = self.listed_end_slot.max(get_start_slot(first_epoch));
        for slot in first_slot..get_start_slot(head_state.get_epoch() + 1) {
            let Ok(committee) = head_state.get_committee(slot) else { return };
            let votes = committee
                .iter()
                .enumerate()
                .map(|(position, index)| (*index, Duty::Vote { position }));
            let block = head_state.get_proposer_index(slot).ok().map(|index| (index, Duty::Block));
            let duties = votes.chain(block).filter(|(index, _)| self.indices.contains(*index));
            self.uncounted_duties.extend(duties.map(|(index, duty)| (slot, index, duty)));
            self.listed_end_slot = slot + 1;
        }
    }

    /// `history` has followed `chain` to its head.
    pub fn count_duties(&mut self, chain: &impl HeadChain, history: &RewardHistory) {
        let head_state = chain.get_head_state();
        self.list_duties(head_state);
        let end_slot = (head_state.get_slot() + 1).saturating_sub(INCLUSION_WINDOW_SLOTS);
        let due_count = self.uncounted_duties.partition_point(|(slot, ..)| *slot < end_slot);
        let due_duties = Vec::from_iter(self.uncounted_duties.drain(..due_count));
        for duties in due_duties.chunk_by(|left, right| left.0 == right.0) {
            let slot = duties[0].0;
            // The state has no record of the votes before its previous epoch.
            let is_recorded = get_epoch(slot) + 1 >= head_state.get_epoch();
            let block_slots = (slot + 1..=slot + INCLUSION_WINDOW_SLOTS).filter(|_| !is_recorded);
            let blocks = Vec::from_iter(block_slots.filter_map(|slot| chain.read_block(slot)));
            for (_, index, duty) in duties {
                if let Duty::Vote { position } = *duty {
                    let mut attestations =
                        blocks.iter().flat_map(|it| &it.message.body.attestations);
                    let is_included = (is_recorded && head_state.has_included_vote(slot, position))
                        || attestations.any(|attestation| has_vote(attestation, slot, position));
                    self.update_counts(*index, slot, |it| it.votes.add_outcome(is_included));
                } else {
                    let is_included = chain.find_block_root(slot).is_some();
                    self.update_counts(*index, slot, |it| it.blocks.add_outcome(is_included));
                }
            }
        }
        self.count_rewards(history, end_slot);
    }

    fn count_rewards(&mut self, history: &RewardHistory, end_slot: Slot) {
        for block in history.iter_blocks(self.counted_end_slot).take_while(|it| it.slot < end_slot)
        {
            let (slot, rewards) = (block.slot, &block.rewards);
            let proposer_index = rewards.proposer_index as ValidatorIndex;
            self.update_counts(proposer_index, slot, |it| it.rewards += rewards.get_total());
            // A validator's seats are one duty.
            let mut members = BTreeSet::new();
            for (index, has_signed, change) in rewards.iter_seats() {
                let is_first_seat = self.indices.contains(index) && members.insert(index);
                self.update_counts(index, slot - 1, |counts| {
                    counts.add_balance_change(change);
                    if is_first_seat {
                        counts.sync_votes.add_outcome(has_signed);
                    }
                });
            }
            for rewards in &block.epochs {
                let first_slot = get_start_slot(rewards.epoch);
                let entries = self.indices.get_indices().iter().zip(&mut self.entries);
                for (index, entry) in entries.filter(|(_, it)| it.first_slot <= first_slot) {
                    let change = rewards.get_reward(*index as usize).get_total();
                    entry.counts.add_balance_change(change);
                    self.totals.add_balance_change(change);
                }
            }
        }
        self.counted_end_slot = self.counted_end_slot.max(end_slot);
    }
}
