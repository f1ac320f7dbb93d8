//! The bounded table of nodes that can be dialled.

use std::net::IpAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{HistoryCoverage, PeerId};
use indexmap::IndexMap;
use rand::{Rng, RngExt};

use super::{Hello, PeerRecord};
use crate::limits::{
    COLOCATED_PEER_COUNT, MAX_DIAL_FAILURES, MAX_KNOWN_ADDRESSES, MAX_RECORDS_PER_REPLY,
    MAX_SOURCES_PER_REPLY,
};

struct Entry {
    record: PeerRecord,
    /// The record came from the node itself. Only such records are passed on.
    is_first_hand: bool,
    /// This node has verified history from it. Only then is its record passed on as a source.
    is_verified_source: bool,
    updated_at: Timestamp,
    failure_count: u32,
    retry_at: Timestamp,
}

/// Yields each index below `count` once, from a random start with a random stride. A boot node thus
/// reads only as many entries as a reply needs.
fn iter_shuffled<Random: Rng>(
    count: usize,
    random: &mut Random,
) -> impl Iterator<Item = usize> + use<Random> {
    const PRIME: usize = 8209;
    const { assert!(PRIME >= MAX_KNOWN_ADDRESSES) };
    let modulus =
        [17, 67, 257, 1031, 2053, 4099].into_iter().find(|it| *it >= count).unwrap_or(PRIME);
    let (start, stride) = (random.random_range(0..modulus), random.random_range(1..modulus));
    (0..modulus).map(move |step| (start + step * stride) % modulus).filter(move |it| *it < count)
}

#[derive(Default)]
pub(super) struct AddressBook {
    /// Its order depends only on the order of the calls.
    entries: IndexMap<PeerId, Entry>,
}

impl AddressBook {
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Stores `record`. Another node's hint never displaces a first-hand record; it only adds
    /// subnets and history that the node may have gained since.
    pub fn insert_record(&mut self, record: PeerRecord, is_first_hand: bool, now: Timestamp) {
        let peer = record.get_peer();
        if record.get_address().is_none() {
            return;
        }
        if let Some(entry) = self.entries.get_mut(&peer) {
            let is_source = entry.record.is_source() || record.is_source();
            if is_first_hand || !entry.is_first_hand || entry.failure_count > 0 {
                (entry.record, entry.is_first_hand, entry.updated_at) =
                    (record, is_first_hand, now);
            } else {
                entry.record.subnets |= record.subnets;
                if entry.record.get_history() == HistoryCoverage::Recent {
                    entry.record.set_history(record.get_history());
                }
            }
            entry.record = entry.record.with_source(is_source);
            entry.failure_count = if is_first_hand { 0 } else { entry.failure_count };
            return;
        }
        if self.entries.len() >= MAX_KNOWN_ADDRESSES {
            self.remove_least_useful();
        }
        let entry = Entry {
            record,
            is_first_hand,
            is_verified_source: false,
            updated_at: now,
            failure_count: 0,
            retry_at: now,
        };
        self.entries.insert(peer, entry);
    }

    /// Removes an eighth of the entries at once, so that a flood of records costs few scans.
    fn remove_least_useful(&mut self) {
        let get_rank = |(peer, entry): (&PeerId, &Entry)| {
            (entry.is_first_hand && entry.failure_count == 0, entry.updated_at, *peer)
        };
        let mut ranks: Vec<_> = self.entries.iter().map(get_rank).collect();
        ranks.sort_unstable();
        for (_, _, peer) in ranks.into_iter().take(MAX_KNOWN_ADDRESSES / 8) {
            self.entries.swap_remove(&peer);
        }
    }

    pub fn remove_record(&mut self, peer: PeerId) {
        self.entries.swap_remove(&peer);
    }

    pub fn mark_verified_source(&mut self, peer: PeerId) {
        if let Some(entry) = self.entries.get_mut(&peer) {
            (entry.record, entry.is_verified_source) = (entry.record.with_source(true), true);
        }
    }

    pub fn defer_dial(&mut self, peer: PeerId, retry_at: Timestamp) {
        if let Some(entry) = self.entries.get_mut(&peer) {
            entry.retry_at = retry_at;
        }
    }

    /// Doubles the delay before the next dial, and forgets the node after `MAX_DIAL_FAILURES`.
    pub fn record_failure(&mut self, peer: PeerId, base_delay: Duration, now: Timestamp) {
        let Some(entry) = self.entries.get_mut(&peer) else { return };
        entry.retry_at = now + base_delay * (1 << entry.failure_count);
        entry.failure_count += 1;
        if entry.failure_count >= MAX_DIAL_FAILURES {
            self.entries.swap_remove(&peer);
        }
    }

    /// Returns the records that may be dialled at `now`.
    pub fn get_candidates(&self, now: Timestamp) -> impl Iterator<Item = &PeerRecord> {
        self.entries.values().filter(move |entry| entry.retry_at <= now).map(|entry| &entry.record)
    }

    /// Samples the records that answer `hello` from `ip`: a few of its own host and of this node's
    /// sources, a quarter each for its subnets, for complete history and for partial history, and
    /// the rest from all nodes.
    pub fn sample_records(
        &self,
        hello: &Hello,
        ip: IpAddr,
        random: &mut impl Rng,
    ) -> Vec<PeerRecord> {
        let mut records = Vec::new();
        let mut add_sample = |count: usize, is_match: &dyn Fn(&PeerRecord) -> bool| {
            let sample = iter_shuffled(self.entries.len(), random)
                .map(|index| &self.entries[index])
                .filter(|entry| entry.is_first_hand && entry.failure_count == 0)
                .map(|entry| entry.record.with_source(entry.is_verified_source))
                .filter(|record| is_match(record) && record.get_peer() != hello.record.get_peer())
                .take(count.min(MAX_RECORDS_PER_REPLY - records.len()));
            for record in sample {
                if !records.contains(&record) {
                    records.push(record);
                }
            }
        };
        if !ip.is_loopback() {
            add_sample(2 * COLOCATED_PEER_COUNT, &|record| record.get_ip() == ip);
        }
        let quarter = MAX_RECORDS_PER_REPLY / 4;
        if hello.needed_subnets != 0 {
            add_sample(quarter, &|record| record.subnets & hello.needed_subnets != 0);
        }
        if hello.needs_history {
            for coverage in [HistoryCoverage::Complete, HistoryCoverage::Partial] {
                let is_match = |it: &PeerRecord| it.is_source() && it.get_history() == coverage;
                add_sample(MAX_SOURCES_PER_REPLY / 2, &is_match);
            }
            add_sample(quarter, &|record| record.get_history() == HistoryCoverage::Complete);
            add_sample(quarter, &|record| record.get_history() == HistoryCoverage::Partial);
        }
        add_sample(MAX_RECORDS_PER_REPLY, &|_| true);
        records
    }
}
