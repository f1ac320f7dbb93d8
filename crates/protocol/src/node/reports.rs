//! Holds snapshots and events back from clients until their blocks are durable. Duties and peers
//! use the chain's own head, and do not wait.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_storage::StorageError;
use cassowary_types::Timestamp;

use crate::chain::{Chain, ChainEvent, ChainSnapshot, SyncMode};

/// The older report is never replaced, so the head advances even if blocks outrun the fsyncs.
const MAX_UNSYNCED_REPORTS: usize = 2;

struct Report {
    /// The `ChainStore::get_last_block_number` that must be durable.
    block_number: u64,
    /// When its first snapshot was added.
    time: Timestamp,
    snapshot: Arc<ChainSnapshot>,
    events: Vec<ChainEvent>,
}

#[derive(Default)]
pub(super) struct Reports {
    unsynced: VecDeque<Report>,
    /// The last log record that `add_report` has synced itself.
    synced_number: u64,
    snapshot: Option<Arc<ChainSnapshot>>,
    events: Vec<ChainEvent>,
}

impl Reports {
    /// Returns the newest snapshot whose blocks are durable.
    pub fn get_snapshot(&self) -> Option<Arc<ChainSnapshot>> {
        self.snapshot.clone()
    }

    /// Returns since when `get_snapshot` has been behind the chain.
    pub fn get_outdated_time(&self) -> Option<Timestamp> {
        self.unsynced.front().map(|report| report.time)
    }

    /// Returns the events up to `get_snapshot` that no earlier call has returned.
    pub fn take_events(&mut self) -> Vec<ChainEvent> {
        std::mem::take(&mut self.events)
    }

    /// Adds the snapshot of `chain` and the `events` that led to it. The first one after `reset` is
    /// synced at once, because no earlier one can stand in for it.
    pub fn add_report(
        &mut self,
        chain: &Chain,
        events: Vec<ChainEvent>,
        now: Timestamp,
    ) -> Result<(), StorageError> {
        let (store, snapshot) = (chain.get_store(), chain.get_snapshot());
        let block_number = store.get_last_block_number();
        let mut durable_number = store.get_durable_number().max(self.synced_number);
        if block_number > durable_number {
            if self.snapshot.is_none() || chain.get_sync_mode() == SyncMode::Inline {
                store.sync()?;
                (self.synced_number, durable_number) = (block_number, block_number);
            } else {
                store.begin_sync(block_number);
            }
        }
        self.release_reports(durable_number);
        let is_full = self.unsynced.len() == MAX_UNSYNCED_REPORTS;
        match self.unsynced.back_mut() {
            Some(last) if is_full || last.block_number == block_number => {
                (last.block_number, last.snapshot) = (block_number, snapshot);
                last.events.extend(events);
            }
            _ => self.unsynced.push_back(Report { block_number, time: now, snapshot, events }),
        }
        self.release_reports(durable_number);
        Ok(())
    }

    fn release_reports(&mut self, durable_number: u64) {
        while let Some(report) = self.unsynced.pop_front_if(|it| it.block_number <= durable_number)
        {
            self.snapshot = Some(report.snapshot);
            self.events.extend(report.events);
        }
    }

    /// Drops the snapshots, and moves every event that has not been taken to the front of `events`.
    pub fn reset(&mut self, events: &mut Vec<ChainEvent>) {
        self.snapshot = None;
        let unsynced_events = self.unsynced.drain(..).flat_map(|report| report.events);
        events.splice(..0, self.events.drain(..).chain(unsynced_events));
    }
}
