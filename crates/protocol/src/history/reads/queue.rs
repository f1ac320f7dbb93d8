//! Decides which reads wait, which items are fetched, and when either ends.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use cassowary_history::BlocksRequest;
use cassowary_types::{Slot, Timestamp};

use super::cache::ReadCache;
use super::limits::*;
use super::read_ahead::ReadAhead;
use super::{ItemState, ReadData, ReadId, ReadItem, ReadKind, ReadOutcome};
use crate::history::{FetchTarget, Fetched};

/// Read-ahead looks this far for the next slots that have an item.
const MAX_READ_AHEAD_SLOTS: Slot = 4 * MAX_READ_AHEAD_COUNT as Slot;

struct WaitingRead {
    item: ReadItem,
    client: IpAddr,
    start_time: Timestamp,
}

pub(super) struct Fetch {
    /// Whose budget it uses.
    client: IpAddr,
    pub start_time: Timestamp,
    deadline: Timestamp,
    /// When a holder last delivered a part. `None` until the `Fetcher` has the target.
    pub progress_time: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct ReadQueue {
    reads: BTreeMap<ReadId, WaitingRead>,
    read_count: u64,
    pub fetches: BTreeMap<FetchTarget, Fetch>,
    pub outcomes: Vec<(ReadId, ReadOutcome)>,
    pub cache: ReadCache,
    read_ahead: ReadAhead,
    /// The sequential reads since the last `poll`, each with the number of items to fetch after it.
    sequential_reads: BTreeMap<(IpAddr, ReadKind), (Slot, usize)>,
}

impl ReadItem {
    fn get_target(self) -> FetchTarget {
        match self.kind {
            ReadKind::Block => {
                FetchTarget::Blocks(BlocksRequest { start_slot: self.slot, slot_count: 1 })
            }
            ReadKind::Payload => FetchTarget::Payload(self.slot),
        }
    }

    /// Returns the target with which read-ahead fetches the item.
    fn get_group_target(self) -> FetchTarget {
        match self.kind {
            ReadKind::Block => FetchTarget::Blocks(BlocksRequest {
                start_slot: self.slot - self.slot % Slot::from(BLOCK_GROUP_SLOTS),
                slot_count: BLOCK_GROUP_SLOTS,
            }),
            ReadKind::Payload => self.get_target(),
        }
    }
}

fn count_by_client(clients: impl Iterator<Item = IpAddr>) -> BTreeMap<IpAddr, usize> {
    let mut counts = BTreeMap::new();
    clients.for_each(|client| *counts.entry(client).or_default() += 1);
    counts
}

impl ReadQueue {
    pub fn has_work(&self) -> bool {
        !(self.reads.is_empty() && self.fetches.is_empty() && self.sequential_reads.is_empty())
    }

    pub fn add_read(&mut self, item: ReadItem, client: IpAddr, now: Timestamp) -> ReadId {
        self.read_count += 1;
        let id = ReadId(self.read_count);
        if let item_count @ 1.. = self.read_ahead.record_read(client, item) {
            let entry = self.sequential_reads.entry((client, item.kind)).or_default();
            *entry = (*entry).max((item.slot, item_count));
        }
        if let Some(data) = self.cache.use_item(item, now) {
            metrics::counter!("cassowary_history_read_cache_hits_total").increment(1);
            self.report_outcome(id, ReadOutcome::Fetched(data));
            return id;
        }
        self.reads.insert(id, WaitingRead { item, client, start_time: now });
        if self.reads.len() > MAX_WAITING_READ_COUNT {
            let counts = count_by_client(self.reads.values().map(|read| read.client));
            let evicted = self.reads.iter().max_by_key(|(_, read)| counts[&read.client]);
            let evicted_id = evicted.map(|(id, _)| *id);
            self.finish_reads(|_, id, _| (Some(id) == evicted_id).then_some(ReadOutcome::Busy));
        }
        id
    }

    fn report_outcome(&mut self, id: ReadId, outcome: ReadOutcome) {
        metrics::counter!("cassowary_history_reads_total", "outcome" => outcome.get_name())
            .increment(1);
        self.outcomes.push((id, outcome));
    }

    fn finish_reads(
        &mut self,
        find_outcome: impl Fn(&Self, ReadId, &WaitingRead) -> Option<ReadOutcome>,
    ) {
        let reads = self.reads.iter();
        let outcomes = reads.filter_map(|(id, read)| Some((*id, find_outcome(self, *id, read)?)));
        for (id, outcome) in Vec::from_iter(outcomes) {
            self.reads.remove(&id);
            self.report_outcome(id, outcome);
        }
    }

    pub fn add_fetched(&mut self, target: FetchTarget, fetched: Fetched, now: Timestamp) {
        self.fetches.remove(&target);
        let items = match (target, fetched) {
            (FetchTarget::Payload(slot), Fetched::Payload(envelope)) => {
                self.read_ahead.record_payload(envelope.len());
                vec![(ReadItem { kind: ReadKind::Payload, slot }, ReadData::Payload(envelope))]
            }
            (_, Fetched::Blocks(blocks)) => Vec::from_iter(blocks.into_iter().map(|block| {
                let item = ReadItem { kind: ReadKind::Block, slot: block.message.slot };
                (item, ReadData::Block(Arc::new(block)))
            })),
            (FetchTarget::Blocks(_), Fetched::Payload(_)) => Vec::new(),
        };
        for (item, data) in items {
            self.finish_reads(|_, _, it| {
                (it.item == item).then(|| ReadOutcome::Fetched(data.clone()))
            });
            self.cache.insert_item(item, data, now);
        }
    }

    fn find_target(&self, item: ReadItem) -> Option<FetchTarget> {
        let targets = [item.get_target(), item.get_group_target()];
        targets.into_iter().find(|target| self.fetches.contains_key(target))
    }

    /// Ends the reads that need no further wait, and starts the fetches that the budgets allow. Returns the
    /// targets of the fetches that have expired.
    pub fn poll(
        &mut self,
        get_state: impl Fn(ReadItem) -> ItemState,
        now: Timestamp,
    ) -> Vec<FetchTarget> {
        self.finish_reads(|queue, _, read| {
            let fetch = queue.find_target(read.item).map(|target| &queue.fetches[&target]);
            let is_progressing = fetch.is_some_and(|fetch| {
                fetch.progress_time.is_some_and(|time| now < time + STALLED_READ_TIMEOUT / 2)
            });
            let timeout = if is_progressing { READ_TIMEOUT } else { STALLED_READ_TIMEOUT };
            match get_state(read.item) {
                ItemState::Local => Some(ReadOutcome::Local),
                _ => (read.start_time + timeout <= now).then_some(ReadOutcome::Unavailable),
            }
        });
        let mut unserved_reads = Vec::new();
        for read in self.reads.values().filter(|read| get_state(read.item) == ItemState::Remote) {
            match self.find_target(read.item).and_then(|target| self.fetches.get_mut(&target)) {
                Some(fetch) => fetch.deadline = now + RETRY_GRACE_PERIOD,
                None => unserved_reads.push((read.client, read.item)),
            }
        }
        let expired_fetches = self.fetches.extract_if(.., |_, fetch| fetch.deadline <= now);
        let expired_targets = expired_fetches.map(|(target, _)| target).collect();

        let mut counts = count_by_client(self.fetches.values().map(|fetch| fetch.client));
        let start_fetch = |queue: &mut Self, counts: &mut BTreeMap<_, usize>, client, target| {
            let count = counts.entry(client).or_default();
            let is_allowed =
                queue.fetches.len() < MAX_FETCH_COUNT && *count < MAX_FETCHES_PER_CLIENT;
            if is_allowed {
                *count += 1;
                let deadline = now + RETRY_GRACE_PERIOD;
                let fetch = Fetch { client, start_time: now, deadline, progress_time: None };
                queue.fetches.insert(target, fetch);
            }
            is_allowed
        };
        // The client with the fewest fetches goes first, with its oldest read.
        while let Some(&(client, item)) = unserved_reads.iter().min_by_key(|it| counts.get(&it.0))
            && start_fetch(self, &mut counts, client, item.get_target())
        {
            unserved_reads.retain(|(_, other)| *other != item);
        }
        for ((client, kind), (slot, item_count)) in std::mem::take(&mut self.sequential_reads) {
            let items =
                (slot + 1..=slot + MAX_READ_AHEAD_SLOTS).map(|slot| ReadItem { kind, slot });
            let items = items.filter(|item| get_state(*item) == ItemState::Remote).take(item_count);
            for item in items {
                let is_new = !self.cache.contains_item(item) && self.find_target(item).is_none();
                let last_item =
                    ReadItem { slot: item.slot | Slot::from(BLOCK_GROUP_SLOTS - 1), kind };
                let has_records =
                    kind == ReadKind::Payload || get_state(last_item) != ItemState::Unverified;
                // Half of the fetches stay free for reads that wait.
                if is_new && has_records && self.fetches.len() < MAX_FETCH_COUNT / 2 {
                    start_fetch(self, &mut counts, client, item.get_group_target());
                }
            }
        }
        expired_targets
    }
}
