//! Fetches for clients the finalized blocks and payloads that this node does not store. See `docs/api.md`.
//!
//! `queue` shares fetches among reads and clients. This module finds holders for them, and the `Fetcher`
//! downloads and verifies. What arrives goes to a cache in memory, and never to the store.

mod cache;
pub mod limits;
mod queue;
mod read_ahead;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_storage::HistoryCoverage;
use cassowary_types::p2p::{NetworkCommand, PeerId};
use cassowary_types::share::get_segment;
use cassowary_types::{SignedBeaconBlock, Slot, Timestamp};

use self::limits::*;
use self::queue::ReadQueue;
use super::FetchTarget;
use super::HistoryService;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadKind {
    Block,
    Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadItem {
    pub kind: ReadKind,
    pub slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(u64);

/// It has passed every check against this node's record of its slot.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadData {
    Block(Arc<SignedBeaconBlock>),
    /// The SSZ of the envelope.
    Payload(Bytes),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ReadOutcome {
    Fetched(ReadData),
    /// The store answers now: it has the item, or has the record that shows that none is to be had.
    Local,
    /// The client has too many waiting reads.
    Busy,
    /// No holder has delivered within `READ_TIMEOUT`.
    Unavailable,
}

impl ReadOutcome {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Fetched(_) => "fetched",
            Self::Local => "local",
            Self::Busy => "busy",
            Self::Unavailable => "unavailable",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ItemState {
    Unverified,
    /// See `ReadOutcome::Local`.
    Local,
    Remote,
}

fn get_item_state(coverage: &HistoryCoverage, ReadItem { kind, slot }: ReadItem) -> ItemState {
    match kind {
        _ if !coverage.is_verified(slot) => ItemState::Unverified,
        ReadKind::Block if coverage.is_block_remote(slot) => ItemState::Remote,
        ReadKind::Payload if coverage.is_payload_remote(slot) => ItemState::Remote,
        _ => ItemState::Local,
    }
}

fn get_first_slot(target: FetchTarget) -> Slot {
    match target {
        FetchTarget::Blocks(request) => request.start_slot,
        FetchTarget::Payload(slot) => slot,
    }
}

#[derive(Default)]
pub(super) struct Reads {
    queue: ReadQueue,
    /// By segment, the last search or delivery within `REFRESH_INTERVAL`.
    search_times: BTreeMap<u64, Timestamp>,
    /// When every fetch gets its candidates again.
    refresh_time: Timestamp,
    /// When the stalled fetches forget their refusals.
    retry_time: Timestamp,
}

impl Reads {
    /// Call it when a peer has connected, or has changed its share.
    pub fn invalidate_candidates(&mut self) {
        self.refresh_time = Timestamp::ZERO;
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.queue.has_work().then_some(self.refresh_time)
    }
}

impl HistoryService {
    /// Starts a read of a finalized item that the store has failed to return. `take_read_outcomes` has its
    /// outcome within `READ_TIMEOUT`. The budgets are divided among the values of `client`.
    pub fn start_read(&mut self, item: ReadItem, client: IpAddr, now: Timestamp) -> ReadId {
        if !self.context.reader.get_coverage().is_verified(item.slot) {
            self.prioritize_slot(item.slot);
        }
        self.reads.queue.add_read(item, client, now)
    }

    /// Call it after `poll_outputs`.
    pub fn take_read_outcomes(&mut self) -> Vec<(ReadId, ReadOutcome)> {
        std::mem::take(&mut self.reads.queue.outcomes)
    }

    pub(super) fn poll_reads(&mut self, now: Timestamp) {
        let Reads { queue, search_times, refresh_time, retry_time } = &mut self.reads;
        for (target, fetched) in self.fetcher.take_results() {
            // The other fetches of the segment only wait for their turn.
            search_times.insert(get_segment(get_first_slot(target)), now);
            queue.add_fetched(target, fetched, now);
        }
        search_times.retain(|_, time| now < *time + REFRESH_INTERVAL);
        queue.cache.remove_idle_items(now);
        metrics::gauge!("cassowary_history_read_cache_bytes")
            .set(queue.cache.get_byte_count() as f64);
        if !queue.has_work() {
            return;
        }
        let coverage = self.context.reader.get_coverage();
        for target in queue.poll(|item| get_item_state(&coverage, item), now) {
            self.fetcher.cancel(target);
        }
        let anchor_slot = coverage.get_anchor_header().map_or(0, |header| header.slot);
        let is_refresh_due = *refresh_time <= now;
        if is_refresh_due {
            *refresh_time = now + REFRESH_INTERVAL;
        }
        let is_retry_due = is_refresh_due && *retry_time <= now;
        if is_retry_due {
            *retry_time = now + REFUSAL_LIFETIME;
        }
        for (&target, fetch) in &mut queue.fetches {
            if fetch.progress_time.is_some() && !is_refresh_due {
                continue;
            }
            let is_stalled =
                fetch.progress_time.is_some() && self.fetcher.needs_holders(target, now);
            if !is_stalled {
                fetch.progress_time = Some(now);
            } else if is_retry_due {
                self.fetcher.forget_refusals(target);
            }
            let is_payload = matches!(target, FetchTarget::Payload(_));
            let recent_slot_count =
                if is_payload { RECENT_PAYLOAD_SLOTS } else { RECENT_BLOCK_SLOTS };
            let slot = get_first_slot(target);
            let segment = get_segment(slot);
            let mut candidates = self.holders.list_holders(segment);
            let has_holder = self.holders.is_announced(segment);
            let is_kept_by_all = anchor_slot < slot + recent_slot_count;
            let asks_all = is_kept_by_all || fetch.start_time + FALLBACK_DELAY <= now;
            let holders = BTreeSet::from_iter(candidates.iter().copied());
            let is_candidate = |peer: &PeerId| asks_all || self.holders.get_record(*peer).is_none();
            candidates.extend(self.peers.difference(&holders).copied().filter(is_candidate));
            self.fetcher.set_holders(target, candidates, now);
            if (is_stalled || !(has_holder || is_kept_by_all))
                && !search_times.contains_key(&segment)
            {
                search_times.insert(segment, now);
                self.outbox.send_command(NetworkCommand::FindHolders { slot });
            }
        }
    }
}
