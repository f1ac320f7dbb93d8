//! Finds a slot from which one peer serves finalized blocks that extend an imported block.
//!
//! A request normally starts after this node's finalized block. A peer that has joined later refuses
//! it, and a request that starts after the last common block yields blocks without a parent. Neither
//! bound is known, so *probes* bisect the slots between them.

use std::time::Duration;

use cassowary_types::{Slot, Timestamp};

use super::fetch_class::FetchRequest;

/// The minimum time between the starts of two searches with one peer.
const SEARCH_INTERVAL_SLOTS: u32 = 8;

#[derive(Debug, Default)]
pub struct StartSearch {
    /// `None` unless a search is running.
    bounds: Option<Bounds>,
    next_search_time: Timestamp,
}

/// The start slots that remain lie strictly between these two.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    refused_slot: Slot,
    end_slot: Slot,
}

impl Bounds {
    fn contains_slot(self, slot: Slot) -> bool {
        self.refused_slot < slot && slot < self.end_slot
    }

    fn find_midpoint(self) -> Option<Slot> {
        Some(self.refused_slot.midpoint(self.end_slot)).filter(|slot| self.contains_slot(*slot))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    FinalizedBlocks {
        start_slot: Slot,
    },
    /// No start slot remains. The chain of the peer's head can prove that this node lacks blocks.
    HeadBlocks,
}

impl StartSearch {
    /// Returns the request that replaces one from `start_slot`, and ends a search that `start_slot` has passed.
    pub fn select_probe(&mut self, start_slot: Slot, head_slot: Slot) -> Option<Probe> {
        self.bounds.take_if(|bounds| bounds.refused_slot < start_slot);
        let bounds = self.bounds?;
        let slot = Some(head_slot + 1).filter(|slot| bounds.contains_slot(*slot));
        let slot = slot.or(bounds.find_midpoint());
        Some(slot.map_or(Probe::HeadBlocks, |start_slot| Probe::FinalizedBlocks { start_slot }))
    }

    /// `subject` is that of a fetch of `FetchClass::HeadBlocks`.
    pub fn is_probe(&self, subject: &FetchRequest) -> bool {
        self.bounds.is_some_and(|bounds| match subject {
            FetchRequest::FinalizedBlocks(request) => bounds.contains_slot(request.start_slot),
            _ => bounds.find_midpoint().is_none(),
        })
    }

    /// Returns whether a search of the slots after `refused_slot`, up to `last_slot`, has begun.
    pub fn begin_search(
        &mut self,
        (refused_slot, last_slot): (Slot, Slot),
        slot_duration: Duration,
        now: Timestamp,
    ) -> bool {
        let next_search_time = now + SEARCH_INTERVAL_SLOTS * slot_duration;
        // The second condition holds after the clock has been set back.
        let is_due = self.next_search_time <= now || self.next_search_time > next_search_time;
        if is_due {
            let bounds = Some(Bounds { refused_slot, end_slot: last_slot.saturating_add(1) });
            *self = Self { bounds, next_search_time };
        }
        is_due
    }

    /// Takes a probe that the peer has refused, or answered with no block that extends a held one.
    /// Returns whether the search continues.
    pub fn record_failed_probe(&mut self, subject: &FetchRequest, is_refused: bool) -> bool {
        match (subject, &mut self.bounds) {
            (FetchRequest::FinalizedBlocks(request), Some(bounds)) if is_refused => {
                bounds.refused_slot = request.start_slot;
            }
            (FetchRequest::FinalizedBlocks(request), Some(bounds)) => {
                bounds.end_slot = request.start_slot;
            }
            _ => self.end_search(),
        }
        self.bounds.is_some()
    }

    pub fn end_search(&mut self) {
        self.bounds = None;
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::p2p::FinalizedBlocksRequest;

    use super::*;

    const SLOT_DURATION: Duration = Duration::from_secs(1);

    #[test]
    fn search_finds_a_usable_start_slot_whenever_one_exists() {
        for (first_served_slot, last_linked_slot, head_slot) in (2..=41)
            .flat_map(|first| (1..=40).map(move |last| (first, last)))
            .flat_map(|(first, last)| [0, last - 1, 30, 99].map(|head| (first, last, head)))
        {
            let usable_slots = first_served_slot..=last_linked_slot;
            let mut search = StartSearch::default();
            assert!(search.begin_search((1, 40), SLOT_DURATION, Timestamp::ZERO));
            let (mut is_found, mut probe_count) = (false, 0);
            while !is_found
                && let Some(Probe::FinalizedBlocks { start_slot }) =
                    search.select_probe(1, head_slot)
            {
                (is_found, probe_count) = (usable_slots.contains(&start_slot), probe_count + 1);
                let subject = FetchRequest::FinalizedBlocks(FinalizedBlocksRequest {
                    start_slot,
                    max_count: 1,
                });
                assert!(probe_count <= 7 && search.is_probe(&subject));
                assert!(search.record_failed_probe(&subject, start_slot < first_served_slot));
            }
            assert_eq!(is_found, !usable_slots.is_empty(), "{usable_slots:?}, {head_slot}");
        }
    }

    #[test]
    fn searches_keep_their_interval_unless_the_clock_is_set_back() {
        let mut search = StartSearch::default();
        let results = [100, 100, 107, 108, 50, 51]
            .map(|time| search.begin_search((1, 40), SLOT_DURATION, Timestamp::from_secs(time)));
        assert_eq!(results, [true, false, false, true, true, false]);
    }
}
