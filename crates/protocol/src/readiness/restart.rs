//! What the marker's clocks and head show of the time since the node last had an answer.

use std::time::Duration;

use cassowary_storage::{LastCurrent, NodeRecord, SlashingProtection};
use cassowary_types::constants::{SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::{
    Epoch, Head, NetworkConfig, Root, Slot, Timestamp, get_epoch, get_start_slot,
};

use super::future_chain::iter_seat_counts;
use super::limits::{
    ISOLATION_SLOTS, MAX_BLOCK_GAP_SLOTS, MAX_CLOCK_LEAD_SLOTS, MAX_UNSYNCED_SLOTS,
    get_max_call_gap, get_recent_slot_count,
};
use crate::chain::Chain;

/// Both clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub system_time: Timestamp,
    pub boot_time: Duration,
}

impl Clocks {
    pub fn subtract(self, duration: Duration) -> Self {
        Self {
            system_time: self.system_time.saturating_sub(duration),
            boot_time: self.boot_time.saturating_sub(duration),
        }
    }

    pub fn build_last_current(self, config: &NetworkConfig, head: Head) -> LastCurrent {
        LastCurrent {
            slot: config.get_slot_at(self.system_time),
            system_time_ns: self.system_time.as_nanos() as u64,
            boot_time_ns: self.boot_time.as_nanos() as u64,
            head_slot: head.slot,
            head_root: head.root,
            base_root: head.root,
        }
    }

    /// Returns the system time that the boot clock yields, counted from `last`.
    fn extrapolate_time(self, last: LastCurrent) -> Timestamp {
        (Duration::from_nanos(last.system_time_ns) + self.boot_time)
            .saturating_sub(Duration::from_nanos(last.boot_time_ns))
    }

    /// Returns whether the system clock has gained on the boot clock since `last`. A resumed snapshot of the
    /// machine's memory causes that, and has rolled the marker back with the disks.
    pub fn has_jumped(self, config: &NetworkConfig, last: LastCurrent) -> bool {
        self.system_time > self.extrapolate_time(last) + get_max_call_gap(config)
    }

    /// Returns whether the system clock has gained over half a slot on the boot clock since `previous`.
    pub fn is_set_forward(self, config: &NetworkConfig, previous: Self) -> bool {
        let elapsed = self.boot_time.saturating_sub(previous.boot_time);
        self.system_time > previous.system_time + elapsed + config.get_slot_duration() / 2
    }

    fn get_later_slot(self, config: &NetworkConfig, last: LastCurrent) -> Slot {
        config.get_slot_at(self.system_time).max(self.extrapolate_slot(config, last))
    }

    /// Returns whether either clock puts `last` before the recent slots, so that a copy of the node can have signed since.
    pub fn has_outlived(self, config: &NetworkConfig, last: LastCurrent) -> bool {
        self.get_later_slot(config, last) >= last.slot + get_recent_slot_count(config)
    }

    /// Returns whether the votes of such a copy can have raised its source. They do so in the epoch after their target. A
    /// copy votes in the epoch of `last` only if the network was finalizing. Only a new answer can show that it `was_stalled`.
    pub fn allows_higher_source(
        self,
        config: &NetworkConfig,
        last: LastCurrent,
        was_stalled: bool,
    ) -> bool {
        let epoch = get_epoch(self.get_later_slot(config, last) + MAX_CLOCK_LEAD_SLOTS);
        epoch > get_epoch(last.slot) + Epoch::from(was_stalled)
    }

    /// Returns whether the system clock has lost over half a slot to the boot clock since `last`.
    pub fn has_fallen_behind(self, config: &NetworkConfig, last: LastCurrent) -> bool {
        self.system_time + config.get_slot_duration() / 2 < self.extrapolate_time(last)
    }

    /// Returns the slot that the boot clock yields, counted from `last`.
    pub fn extrapolate_slot(self, config: &NetworkConfig, last: LastCurrent) -> Slot {
        config.get_slot_at(self.extrapolate_time(last))
    }

    /// Returns whether a marker of `record` shows that the network has not started, whatever the system clock says.
    pub fn proves_launch(self, config: &NetworkConfig, record: &NodeRecord) -> bool {
        match record.get_last_current().or(record.get_creation_clocks()) {
            Some(last) => self.extrapolate_time(last) < config.get_slot_start(0),
            None => record.is_current(),
        }
    }

    /// Returns false if `keys` were restored in place, within an epoch of the marker's `last`. Their original has then stopped.
    pub fn allows_original(
        self,
        config: &NetworkConfig,
        keys: &SlashingProtection,
        last: Option<LastCurrent>,
    ) -> bool {
        !keys.has_replaced_record()
            || last.is_none_or(|it| self.get_later_slot(config, it) >= it.slot + SLOTS_PER_EPOCH)
    }

    /// Returns the later slot of the two clocks, if both put `last` in the recent slots.
    pub fn find_quick_start_slot(self, config: &NetworkConfig, last: LastCurrent) -> Option<Slot> {
        let (clock_slot, slot) =
            (config.get_slot_at(self.system_time), self.get_later_slot(config, last));
        let is_recent = last.slot <= clock_slot && !self.has_outlived(config, last);
        (is_recent && !self.has_jumped(config, last)).then_some(slot)
    }
}

pub fn has_last_head(chain: &Chain, last: LastCurrent) -> bool {
    chain.get_head().slot > last.slot || chain.is_connected(last.head_root)
}

/// Returns the most sync seats in the recent `blocks` of a chain, newest first, each a slot and its number of seats. They estimate the
/// stake that has gone on signing from `last` until `start_slot`, which excludes every node that is only returning.
pub fn count_running_seats(
    blocks: impl IntoIterator<Item = (Slot, usize)>,
    last: LastCurrent,
    start_slot: Slot,
) -> usize {
    // The block after `last` has the seats of the node's own last signatures.
    let first_slot = start_slot.saturating_sub(MAX_BLOCK_GAP_SLOTS).max(last.slot + 2);
    let blocks = blocks.into_iter().take_while(|(slot, _)| *slot >= first_slot);
    blocks.take(MAX_BLOCK_GAP_SLOTS as usize).map(|(_, seat_count)| seat_count).max().unwrap_or(0)
}

/// Returns the slot of the newest of `blocks`, as in `count_running_seats`, that has over two thirds of the sync
/// seats and is not before `first_slot`.
pub fn find_supermajority_slot(
    blocks: impl IntoIterator<Item = (Slot, usize)>,
    first_slot: Slot,
) -> Option<Slot> {
    let mut blocks = blocks.into_iter().take_while(|(slot, _)| *slot >= first_slot);
    blocks.find(|(_, seat_count)| 3 * seat_count > 2 * SYNC_COMMITTEE_SIZE).map(|(slot, _)| slot)
}

/// Returns the slot of the newest block of the last epoch with a quarter of the sync seats, or else the start of that epoch.
pub fn find_last_contact_slot(chain: &Chain, clock_slot: Slot) -> Slot {
    let first_slot = clock_slot.saturating_sub(ISOLATION_SLOTS);
    let mut blocks = iter_seat_counts(chain).take_while(|(slot, _)| *slot > first_slot);
    let block = blocks.find(|(_, seat_count)| 4 * seat_count >= SYNC_COMMITTEE_SIZE);
    block.map_or(first_slot, |(slot, _)| slot)
}

/// Returns the `LastCurrent::base_root` of the head.
pub fn find_base_root(chain: &Chain) -> Root {
    let Head { root, slot, .. } = chain.get_head();
    let base_root = chain.get_ancestor(root, slot.saturating_sub(MAX_UNSYNCED_SLOTS));
    base_root.unwrap_or(chain.get_finalized().root)
}

/// Returns whether the data directory lacks more of the last reported chain than a crash can take.
pub fn is_data_old(chain: &Chain, last: LastCurrent) -> bool {
    let base_slot = last.head_slot.saturating_sub(MAX_UNSYNCED_SLOTS);
    base_slot > get_start_slot(chain.get_finalized().epoch) && !chain.is_connected(last.base_root)
}
