//! Whether a publisher's uplink carries a payload to all of its nodes in time, or only to one.
//!
//! One node can suppress a payload that it alone gets. So only slow uploads that have made a payload
//! late select a single upload, and a payload that the chain has not included ends that. An outage also
//! makes uploads slow, so it explains one slow reveal.

use cassowary_types::Slot;

/// The uplink is an unlikely cause if the uploads of a smaller payload are slow.
pub(super) const MIN_CONGESTING_BYTES: usize = 256 * 1024;

/// A reveal with overdue uploads.
#[derive(Clone, Copy)]
pub(super) struct SlowReveal {
    pub slot: Slot,
    pub payload_index: usize,
    pub byte_count: usize,
    pub overdue_count: usize,
    /// Whether one node has the payload. That node can be behind the same uplink.
    pub has_success: bool,
    pub has_outage: bool,
}

impl SlowReveal {
    /// Includes the copy that a node behind the same uplink relays.
    fn count_copies(&self) -> usize {
        self.overdue_count + usize::from(self.has_success)
    }

    /// If one node was in time, only another offer of the payload shows that the reveal was late.
    fn is_late_for(&self, slot: Slot, payload_index: usize) -> bool {
        !self.has_success || (self.slot < slot && self.payload_index == payload_index)
    }
}

#[derive(Default)]
pub(super) struct UplinkState {
    /// The last one of which the uplink can be the cause.
    slow_reveal: Option<SlowReveal>,
    /// The size of the last payload that concurrent uploads have made late.
    congesting_bytes: Option<usize>,
    /// The slot and the payload index of the last single upload.
    last_single_upload: Option<(Slot, usize)>,
    /// The last slot with overdue uploads, unless those of a later one were in time.
    last_slow_slot: Option<Slot>,
}

impl UplinkState {
    /// Returns whether the payload `index` of the input goes to one node in `slot`.
    pub fn select_single_upload(&mut self, slot: Slot, index: usize, byte_count: usize) -> bool {
        let is_repeated = |(last_slot, last_index)| last_slot < slot && last_index >= index;
        if self.last_single_upload.is_some_and(is_repeated) {
            *self = Self { last_slow_slot: self.last_slow_slot, ..Self::default() };
        }
        if let Some(reveal) = self.slow_reveal.filter(|it| it.is_late_for(slot, index)) {
            self.congesting_bytes = Some(reveal.byte_count);
        }
        let is_single = self.congesting_bytes.is_some_and(|bytes| byte_count >= bytes / 2);
        // A node can invent a block with the bid of an earlier payload.
        if is_single && self.last_single_upload.is_none_or(|(_, last_index)| last_index < index) {
            self.last_single_upload = Some((slot, index));
        }
        is_single
    }

    /// Returns whether the uplink can be the cause of `reveal`. A congested one can drop small
    /// requests too, so an outage explains only the first of successive slow reveals.
    pub fn record_congestion(&mut self, reveal: SlowReveal) -> bool {
        if reveal.count_copies() < 2 || reveal.byte_count < MIN_CONGESTING_BYTES {
            return false;
        }
        let is_successive =
            self.last_slow_slot.replace(reveal.slot).is_some_and(|it| it != reveal.slot);
        let is_congested = is_successive || !reveal.has_outage;
        if is_congested {
            self.slow_reveal = Some(reveal);
        }
        is_congested
    }

    /// Records that the concurrent uploads of a large payload have ended, and one has succeeded.
    pub fn record_success(&mut self, slot: Slot) {
        self.last_slow_slot.take_if(|slow_slot| *slow_slot < slot);
    }

    /// Returns whether the payload `index` would share the uplink with cancelled uploads in `slot`.
    pub fn is_draining(&self, slot: Slot, index: usize) -> bool {
        // A cancelled request still sends its body, which takes half a slot if one copy is in time.
        self.slow_reveal.is_some_and(|it| {
            it.is_late_for(slot, index)
                && (it.slot..it.slot + it.count_copies().div_ceil(2) as Slot).contains(&slot)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REVEAL: SlowReveal = SlowReveal {
        slot: 5,
        payload_index: 0,
        byte_count: 1 << 20,
        overdue_count: 3,
        has_success: false,
        has_outage: false,
    };

    #[test]
    fn only_several_large_uploads_pause_bids_and_select_one_node() {
        for (overdue_count, byte_count, expected) in
            [(1, 1 << 20, false), (3, 1000, false), (3, 1 << 20, true)]
        {
            let mut state = UplinkState::default();
            let reveal = SlowReveal { overdue_count, byte_count, ..REVEAL };
            assert_eq!(state.record_congestion(reveal), expected);
            assert_eq!([4, 6, 7].map(|slot| state.is_draining(slot, 0)), [false, expected, false]);
            assert!(!state.select_single_upload(7, 0, byte_count / 4));
            assert_eq!(state.select_single_upload(8, 1, byte_count), expected);
        }
    }

    #[test]
    fn slow_uploads_beside_a_fast_one_affect_only_another_offer_of_their_payload() {
        for (index, expected) in [(0, true), (1, false)] {
            let mut state = UplinkState::default();
            assert!(state.record_congestion(SlowReveal { has_success: true, ..REVEAL }));
            assert_eq!(state.is_draining(6, index), expected);
            assert_eq!(state.select_single_upload(7, index, 1 << 20), expected);
        }
    }

    #[test]
    fn outage_explains_only_the_first_of_successive_slow_reveals() {
        let mut state = UplinkState::default();
        let create_reveal = |slot| SlowReveal { slot, has_outage: true, ..REVEAL };
        assert!(!state.record_congestion(create_reveal(5)) && !state.is_draining(6, 0));
        state.record_success(6);
        assert!(!state.record_congestion(create_reveal(7)));
        state.record_success(7);
        assert!(state.record_congestion(create_reveal(8)));
        assert_eq!(
            [10, 11].map(|slot| state.select_single_upload(slot, 0, 1 << 20)),
            [true, false]
        );
        assert!(state.record_congestion(create_reveal(11)));
    }
}
