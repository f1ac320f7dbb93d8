//! Whether a publisher's uplink carries a payload to all of its nodes in time, or only to one.
//!
//! One node can suppress a payload that it alone gets. So only uploads that are slow to every node
//! select a single upload, and a payload that the chain has not included ends that. An outage also
//! makes uploads slow, so it explains one slow reveal.

use std::ops::Range;

use cassowary_types::Slot;

/// The uplink is an unlikely cause if the uploads of a smaller payload are slow.
pub(super) const MIN_CONGESTING_BYTES: usize = 256 * 1024;

#[derive(Default)]
pub(super) struct UplinkState {
    /// The size of the last payload whose concurrent uploads were all slow.
    congesting_bytes: Option<usize>,
    /// The slot and the payload index of the last single upload.
    last_single_upload: Option<(Slot, usize)>,
    draining_slots: Range<Slot>,
    /// The first slot with slow uploads since concurrent ones were last in time.
    first_slow_slot: Option<Slot>,
}

impl UplinkState {
    /// Returns whether the payload `index` of the input goes to one node in `slot`.
    pub fn select_single_upload(&mut self, slot: Slot, index: usize, byte_count: usize) -> bool {
        let is_repeated = |(last_slot, last_index)| last_slot < slot && last_index >= index;
        if self.last_single_upload.is_some_and(is_repeated) {
            *self = Self { first_slow_slot: self.first_slow_slot, ..Self::default() };
        }
        let is_single = self.congesting_bytes.is_some_and(|bytes| byte_count >= bytes / 2);
        // A node can invent a block with the bid of an earlier payload.
        if is_single && self.last_single_upload.is_none_or(|(_, last_index)| last_index < index) {
            self.last_single_upload = Some((slot, index));
        }
        is_single
    }

    /// Records that all `upload_count` uploads of `slot` are slow. Returns whether the uplink can be the cause.
    /// A congested uplink can drop small requests too, so `has_outage` counts only for the first slow slot.
    pub fn record_congestion(
        &mut self,
        slot: Slot,
        upload_count: usize,
        byte_count: usize,
        has_outage: bool,
    ) -> bool {
        if upload_count < 2 || byte_count < MIN_CONGESTING_BYTES {
            return false;
        }
        let is_congested = *self.first_slow_slot.get_or_insert(slot) != slot || !has_outage;
        if is_congested {
            self.congesting_bytes = Some(byte_count);
            // A cancelled request still sends its body, which takes half a slot if one copy is in time.
            self.draining_slots = slot..slot + upload_count.div_ceil(2) as Slot;
        }
        is_congested
    }

    /// Records that one of the concurrent uploads of a large payload was in time.
    pub fn record_timely_upload(&mut self) {
        self.first_slow_slot = None;
    }

    /// Returns whether the payload of `slot` would share the uplink with cancelled uploads.
    pub fn is_draining(&self, slot: Slot) -> bool {
        self.draining_slots.contains(&slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_several_large_uploads_pause_bids_and_select_one_node() {
        for (upload_count, byte_count, expected) in
            [(1, 1 << 20, false), (3, 1000, false), (3, 1 << 20, true)]
        {
            let mut state = UplinkState::default();
            assert_eq!(state.record_congestion(5, upload_count, byte_count, false), expected);
            assert_eq!([4, 6, 7].map(|slot| state.is_draining(slot)), [false, expected, false]);
            assert!(!state.select_single_upload(7, 0, byte_count / 4));
            assert_eq!(state.select_single_upload(8, 1, byte_count), expected);
        }
    }

    #[test]
    fn outage_explains_only_the_first_of_successive_slow_reveals() {
        let mut state = UplinkState::default();
        assert!(!state.record_congestion(5, 3, 1 << 20, true) && !state.is_draining(6));
        state.record_timely_upload();
        assert_eq!(
            [7, 8].map(|slot| state.record_congestion(slot, 3, 1 << 20, true)),
            [false, true]
        );
        assert_eq!(
            [10, 11].map(|slot| state.select_single_upload(slot, 0, 1 << 20)),
            [true, false]
        );
        assert!(state.record_congestion(11, 3, 1 << 20, true));
    }
}
