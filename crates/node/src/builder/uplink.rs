//! Whether a publisher's uplink carries a payload to all of its nodes in time, or only to one.
//!
//! One node can suppress a payload that it alone gets. So only uploads that are slow to every node
//! select a single upload, and a payload that the chain has not included ends that.

use std::ops::Range;

use cassowary_types::Slot;

/// The uplink is an unlikely cause if the uploads of a smaller payload are slow.
const MIN_CONGESTING_BYTES: usize = 256 * 1024;

#[derive(Default)]
pub(super) struct UplinkState {
    /// The size of the last payload whose concurrent uploads were all slow.
    congesting_bytes: Option<usize>,
    /// The slot and the payload index of the last single upload.
    last_single_upload: Option<(Slot, usize)>,
    draining_slots: Range<Slot>,
}

impl UplinkState {
    /// Returns whether the payload `index` of the input goes to one node in `slot`.
    pub fn select_single_upload(&mut self, slot: Slot, index: usize, byte_count: usize) -> bool {
        let is_repeated = |(last_slot, last_index)| last_slot < slot && last_index >= index;
        if self.last_single_upload.is_some_and(is_repeated) {
            *self = Self::default();
        }
        let is_single = self.congesting_bytes.is_some_and(|bytes| byte_count >= bytes / 2);
        // A node can invent a block with the bid of an earlier payload.
        if is_single && self.last_single_upload.is_none_or(|(_, last_index)| last_index < index) {
            self.last_single_upload = Some((slot, index));
        }
        is_single
    }

    /// Records that all `upload_count` uploads of `slot` are slow. Returns whether the uplink can be the cause.
    pub fn record_congestion(
        &mut self,
        slot: Slot,
        upload_count: usize,
        byte_count: usize,
    ) -> bool {
        let is_congested = upload_count > 1 && byte_count >= MIN_CONGESTING_BYTES;
        if is_congested {
            self.congesting_bytes = Some(byte_count);
            // A cancelled request still sends its body, which takes half a slot if one copy is in time.
            self.draining_slots = slot..slot + upload_count.div_ceil(2) as Slot;
        }
        is_congested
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
            assert_eq!(state.record_congestion(5, upload_count, byte_count), expected);
            assert_eq!([4, 6, 7].map(|slot| state.is_draining(slot)), [false, expected, false]);
            assert!(!state.select_single_upload(7, 0, byte_count / 4));
            assert_eq!(state.select_single_upload(8, 1, byte_count), expected);
        }
    }
}
