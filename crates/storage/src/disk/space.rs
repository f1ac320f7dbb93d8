//! The free space of a volume, and the reserve that history leaves to the live chain.

/// It holds three segments of the largest payloads, which wait for other nodes to announce them.
const MAX_RESERVE_BYTES: u64 = 8 << 30;
const MAX_RESERVE_PERCENT: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// What an unprivileged process can still write.
    pub available_bytes: u64,
}

impl DiskSpace {
    pub fn get_reserve_bytes(self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 100 * MAX_RESERVE_PERCENT)
    }

    pub fn is_at_reserve(self) -> bool {
        self.available_bytes < self.get_reserve_bytes()
    }

    /// The margin keeps a node from fetching again what it has just deleted.
    pub fn has_recovered(self) -> bool {
        self.available_bytes >= 2 * self.get_reserve_bytes()
    }
}
