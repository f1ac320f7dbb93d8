//! The connections without a request in progress, and their eviction. See `journal/api.md`.
//!
//! Closing an idle connection races with the client's next request, which then fails. So a server
//! near its connection limit first refuses keep-alive, which the response announces.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::limits::{
    IDLE_EVICTION_THRESHOLD_COUNT, MAX_CONNECTION_COUNT, MAX_PENDING_EVICTION_COUNT,
    MAX_PERSISTENT_CONNECTION_COUNT, TRANSFER_GRACE_PERIOD,
};

/// Held until the task of an evicted connection runs, and closes it.
type EvictionPermit = OwnedSemaphorePermit;
/// The time at which a connection became idle, and a sequence number.
type IdleKey = (Instant, u64);

pub(crate) struct IdleConnections {
    max_persistent_count: usize,
    eviction_threshold_count: usize,
    eviction_permits: Arc<Semaphore>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    evictions: BTreeMap<IdleKey, oneshot::Sender<EvictionPermit>>,
    next_sequence_number: u64,
    stream_count: usize,
}

/// Counts a connection as persistent until it is dropped.
pub(crate) struct Registration<'a> {
    table: &'a Mutex<Table>,
    /// `None` for an event stream.
    key: Option<IdleKey>,
}

impl Table {
    fn count_persistent(&self) -> usize {
        self.evictions.len() + self.stream_count
    }
}

impl IdleConnections {
    pub fn new(max_connection_count: usize) -> Self {
        let scale = |count: usize| (count * max_connection_count).div_ceil(MAX_CONNECTION_COUNT);
        Self {
            max_persistent_count: scale(MAX_PERSISTENT_CONNECTION_COUNT),
            eviction_threshold_count: IDLE_EVICTION_THRESHOLD_COUNT * max_connection_count
                / MAX_CONNECTION_COUNT,
            eviction_permits: Arc::new(Semaphore::new(scale(MAX_PENDING_EVICTION_COUNT))),
            table: Mutex::default(),
        }
    }

    /// Returns whether one more connection may stay open after its response.
    pub fn allows_keep_alive(&self) -> bool {
        self.table.lock().count_persistent() < self.max_persistent_count
    }

    /// The receiver completes when the connection is evicted.
    pub fn register_idle(&self) -> (Registration<'_>, oneshot::Receiver<EvictionPermit>) {
        let ((sender, receiver), time) = (oneshot::channel(), Instant::now());
        let mut table = self.table.lock();
        let key = (time, table.next_sequence_number);
        table.next_sequence_number += 1;
        table.evictions.insert(key, sender);
        (Registration { table: &self.table, key: Some(key) }, receiver)
    }

    pub fn register_stream(&self) -> Registration<'_> {
        self.table.lock().stream_count += 1;
        Registration { table: &self.table, key: None }
    }

    /// Evicts the longest idle connections, of those that have been idle for `TRANSFER_GRACE_PERIOD`.
    /// One at a time would limit the accept rate to the scheduling latency of a task.
    pub fn evict_batch(&self) {
        let mut table = self.table.lock();
        // Below the threshold, requests fill the server, and more connections would not help.
        while table.count_persistent() > self.eviction_threshold_count
            && let Some(entry) = table.evictions.first_entry()
            && entry.key().0.elapsed() >= TRANSFER_GRACE_PERIOD
            && let Ok(permit) = Arc::clone(&self.eviction_permits).try_acquire_owned()
        {
            _ = entry.remove().send(permit);
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        match &self.key {
            Some(key) => drop(table.evictions.remove(key)),
            None => table.stream_count -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn batch_evicts_the_longest_idle_connections_within_the_pending_limit_and_the_threshold()
    {
        let connections = IdleConnections::new(MAX_CONNECTION_COUNT);
        let mut entries =
            Vec::from_iter((0..MAX_CONNECTION_COUNT).map(|_| connections.register_idle()));
        connections.evict_batch();
        assert!(entries.iter().all(|(_, eviction)| eviction.is_empty()));

        tokio::time::advance(TRANSFER_GRACE_PERIOD).await;
        for _ in 0..2 {
            connections.evict_batch();
            connections.evict_batch();
            for (index, (_, eviction)) in entries.iter().enumerate() {
                assert_eq!(eviction.is_empty(), index >= MAX_PENDING_EVICTION_COUNT);
            }
            entries.drain(..10);
        }

        entries.drain(..MAX_CONNECTION_COUNT - IDLE_EVICTION_THRESHOLD_COUNT - 21);
        connections.evict_batch();
        assert_eq!(entries.iter().filter(|(_, eviction)| !eviction.is_empty()).count(), 1);
    }

    #[tokio::test]
    async fn streams_and_idle_connections_share_the_keep_alive_limit() {
        let connections = IdleConnections::new(8);
        let mut streams = Vec::from_iter((0..6).map(|_| connections.register_stream()));
        assert!(connections.allows_keep_alive());
        let _idle = connections.register_idle();
        assert!(!connections.allows_keep_alive());
        streams.pop();
        assert!(connections.allows_keep_alive());
    }
}
