//! Which finalized blocks and payloads a node has to fetch for a client.

use cassowary_types::Slot;

use super::policy::ItemKey;
use super::{HistoryCoverage, HistoryError};

impl HistoryCoverage {
    /// Returns whether the records show a block in `slot` that is not stored.
    pub fn is_block_remote(&self, slot: Slot) -> bool {
        self.find_part(slot).is_some_and(|part| part.summary.block_slots.contains(slot))
            && self.find_block_part(slot).is_none()
    }

    /// Returns whether the records show an included payload in `slot` that is not stored, and that others keep.
    pub fn is_payload_remote(&self, slot: Slot) -> bool {
        self.find_part(slot).is_some_and(|part| self.get_included_slots(part).contains(slot))
            && !self.has_payload(slot)
            && !matches!(self.explain_absence(ItemKey::Payload(slot), slot), HistoryError::Pruned)
    }
}
