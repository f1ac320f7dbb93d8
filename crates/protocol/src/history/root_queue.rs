//! Orders the roots that wait for a header lookup.
//!
//! Client addresses take turns. The clients behind a proxy share one, so its turns alternate between
//! the root that has waited longest and the newest one that a client has asked for again. Neither a
//! loop over unknown roots nor a series of new ones then displaces a client that retries.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use cassowary_types::{Root, Timestamp};

/// Beyond either limit, the one with the oldest request is dropped.
const MAX_ADDRESS_COUNT: usize = 32;
const MAX_ROOTS_PER_ADDRESS: usize = 256;
/// A root is dropped this long after its last request. The light client retries within 4 s.
const ROOT_EXPIRY: Duration = Duration::from_secs(10);
/// The lookups for which a new root has priority. One reaches only some of the peers.
const PRIORITY_LOOKUP_COUNT: u8 = 4;

/// A root that a client trusts, and that no verified chunk has yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RootRequest {
    pub root: Root,
    pub client_address: IpAddr,
}

struct QueuedRoot {
    root: Root,
    request_time: Timestamp,
    /// The time of the first request since the last lookup.
    wait_start_time: Option<Timestamp>,
    is_retried: bool,
    remaining_priority_count: u8,
}

#[derive(Default)]
struct AddressQueue {
    /// In the order of their first requests.
    roots: Vec<QueuedRoot>,
    request_time: Timestamp,
    last_turn_number: u64,
    is_priority_turn: bool,
}

#[derive(Default)]
pub(super) struct RootQueue {
    addresses: BTreeMap<IpAddr, AddressQueue>,
    turn_count: u64,
}

impl AddressQueue {
    fn push_root(&mut self, root: Root, needs_lookup: bool, now: Timestamp) {
        let wait_start_time = needs_lookup.then_some(now);
        self.request_time = now;
        self.roots.retain(|it| now < it.request_time + ROOT_EXPIRY);
        if let Some(entry) = self.roots.iter_mut().find(|it| it.root == root) {
            (entry.request_time, entry.is_retried) = (now, true);
            entry.wait_start_time = entry.wait_start_time.or(wait_start_time);
            return;
        }
        if self.roots.len() >= MAX_ROOTS_PER_ADDRESS
            && let Some((_, index)) = self.roots.iter().map(|it| it.request_time).zip(0..).min()
        {
            self.roots.remove(index);
        }
        self.roots.push(QueuedRoot {
            root,
            request_time: now,
            wait_start_time,
            is_retried: false,
            remaining_priority_count: PRIORITY_LOOKUP_COUNT,
        });
    }

    fn pop_root(&mut self) -> Option<Root> {
        self.is_priority_turn = !self.is_priority_turn;
        let priority_index = self.roots.iter().rposition(|it| {
            it.wait_start_time.is_some() && it.is_retried && it.remaining_priority_count > 0
        });
        let waits = self.roots.iter().zip(0..);
        let (_, oldest_index) =
            waits.filter_map(|(it, index)| Some((it.wait_start_time?, index))).min()?;
        let index = priority_index.filter(|_| self.is_priority_turn).unwrap_or(oldest_index);
        let entry = &mut self.roots[index];
        entry.wait_start_time = None;
        entry.remaining_priority_count = entry.remaining_priority_count.saturating_sub(1);
        Some(entry.root)
    }
}

impl RootQueue {
    /// Without `needs_lookup`, the request only keeps its root from being dropped.
    pub fn push_request(&mut self, request: RootRequest, needs_lookup: bool, now: Timestamp) {
        self.addresses.retain(|_, queue| now < queue.request_time + ROOT_EXPIRY);
        self.addresses.entry(request.client_address).or_default().push_root(
            request.root,
            needs_lookup,
            now,
        );
        if self.addresses.len() > MAX_ADDRESS_COUNT
            && let Some((&address, _)) = self.addresses.iter().min_by_key(|(_, it)| it.request_time)
        {
            self.addresses.remove(&address);
        }
    }

    pub fn pop_root(&mut self) -> Option<Root> {
        let queues = self.addresses.values_mut();
        let queues = queues.filter(|it| it.roots.iter().any(|it| it.wait_start_time.is_some()));
        let queue = queues.min_by_key(|it| it.last_turn_number)?;
        self.turn_count += 1;
        queue.last_turn_number = self.turn_count;
        queue.pop_root()
    }

    /// Ends the priority of `root`, whose client retries until the chunk has arrived.
    pub fn record_success(&mut self, root: Root) {
        let entries = self.addresses.values_mut().flat_map(|it| &mut it.roots);
        entries.filter(|it| it.root == root).for_each(|it| it.remaining_priority_count = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_and_roots_are_bounded_and_expire() {
        let mut queue = RootQueue::default();
        let mut push_request = |index: u32, now| {
            let root = Root::right_padding_from(&index.to_le_bytes());
            let client_address = [10, 0, 0, (index / 300) as u8].into();
            queue.push_request(RootRequest { root, client_address }, true, now);
            queue.addresses.values().map(|it| it.roots.len()).sum::<usize>()
        };
        let counts =
            (0..15_000).map(|index| push_request(index, Duration::from_micros(index.into())));
        assert_eq!(counts.max(), Some(MAX_ADDRESS_COUNT * MAX_ROOTS_PER_ADDRESS));
        assert_eq!(push_request(0, 2 * ROOT_EXPIRY), 1);
    }
}
