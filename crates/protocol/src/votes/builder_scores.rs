//! Which builders a proposer avoids, because the blocks that they won stayed without a payload.
//! See `journal/builder-exclusion.md`.

use std::collections::BTreeMap;

use cassowary_types::Slot;
use cassowary_types::constants::SELF_BUILD_INDEX;

/// The slots for which a builder is excluded after a missed payload, by its new miss count.
const EXCLUSION_SLOTS: [Slot; 6] = [0, 0, 2, 8, 32, 64];
/// Timely payloads that are remembered. A builder that stops revealing wins this many further slots.
const MAX_CREDIT_COUNT: usize = 8;

#[derive(Debug, Default)]
struct BuilderScore {
    /// Timely payloads since `miss_count` was last above zero. Each cancels one missed payload.
    credit_count: usize,
    /// Rises by one with a missed payload, and halves with a timely one.
    miss_count: usize,
    first_eligible_slot: Slot,
}

/// Has at most one entry per registered builder.
#[derive(Debug, Default)]
pub struct BuilderScores(BTreeMap<u64, BuilderScore>);

impl BuilderScores {
    pub fn is_excluded(&self, builder_index: u64, slot: Slot) -> bool {
        self.0.get(&builder_index).is_some_and(|score| slot < score.first_eligible_slot)
    }

    /// Records whether the builder that won `slot` revealed its payload in time.
    pub fn record_outcome(&mut self, builder_index: u64, slot: Slot, is_timely: bool) {
        if builder_index == SELF_BUILD_INDEX {
            return;
        }
        let score = self.0.entry(builder_index).or_default();
        if is_timely {
            let credit_count = score.credit_count + usize::from(score.miss_count == 0);
            *score = BuilderScore {
                credit_count: credit_count.min(MAX_CREDIT_COUNT),
                miss_count: score.miss_count / 2,
                first_eligible_slot: 0,
            };
            return;
        }
        if score.credit_count > 0 {
            score.credit_count -= 1;
            return;
        }
        score.miss_count = (score.miss_count + 1).min(EXCLUSION_SLOTS.len() - 1);
        let excluded_slot_count = EXCLUSION_SLOTS[score.miss_count];
        score.first_eligible_slot = slot + 1 + excluded_slot_count;
        if excluded_slot_count > 0 {
            tracing::info!(
                builder_index,
                slot,
                excluded_slot_count,
                "excluding a builder whose payloads were late or withheld"
            );
            metrics::counter!("cassowary_builder_exclusions_total").increment(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the slots before `end_slot` that the highest bidder wins.
    fn list_won_slots(end_slot: Slot, is_timely: impl Fn(Slot) -> bool) -> Vec<Slot> {
        let (mut scores, mut won_slots) = (BuilderScores::default(), Vec::new());
        for slot in 0..end_slot {
            assert!(!scores.is_excluded(1, slot));
            if !scores.is_excluded(0, slot) {
                scores.record_outcome(0, slot, is_timely(slot));
                won_slots.push(slot);
            }
        }
        won_slots
    }

    #[test]
    fn exclusions_grow_to_two_epochs_and_end_with_a_timely_payload() {
        assert_eq!(list_won_slots(200, |_| false), [0, 1, 4, 13, 46, 111, 176]);
        assert_eq!(list_won_slots(16, |slot| slot > 10), [0, 1, 4, 13, 14, 15]);
    }

    #[test]
    fn runs_of_late_payloads_between_more_timely_ones_cause_no_exclusion() {
        assert_eq!(list_won_slots(200, |slot| slot % 15 < 10).len(), 200);
    }

    #[test]
    fn builder_that_stops_revealing_has_a_bounded_credit() {
        let won_slots = list_won_slots(200, |slot| slot < 100);
        assert_eq!(won_slots[100 + MAX_CREDIT_COUNT..], [108, 109, 112, 121, 154]);
    }

    #[test]
    fn isolated_late_payloads_cause_no_exclusion() {
        assert_eq!(list_won_slots(200, |slot| slot % 3 != 0).len(), 200);
    }
}
