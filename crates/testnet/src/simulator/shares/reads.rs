//! Reads of one payload of a segment, from nodes that lack it.

use std::collections::BTreeSet;
use std::time::Duration;

use cassowary_history::download::SILENT_READ_COPIES_PER_DELAY;
use cassowary_types::Timestamp;
use cassowary_types::p2p::Offense;
use cassowary_types::share::Segment;
use rand::seq::IndexedRandom;

use super::network::ShareNetwork;
use crate::simulator::peer_model::{get_index, get_peer_id};

/// The mean of the reference load.
const PAYLOAD_BYTES: u64 = 161_000;
/// The request, and the slow start of a new connection.
const RESPONSE_ROUND_TRIP_COUNT: u32 = 3;
const STEPS_PER_SECOND: usize = 40;
const READS_PER_STEP: usize = 5;
/// A read asks a further holder, and searches again, after this time without an answer.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_secs(60);

struct Read {
    index: usize,
    segment: Segment,
    start_time: Timestamp,
    next_search_at: Timestamp,
    next_request_at: Timestamp,
    asked_servers: BTreeSet<usize>,
    /// When each answer arrives, and from whom.
    answers: BTreeSet<(Timestamp, usize)>,
    missing_fragment_count: u32,
}

impl ShareNetwork {
    /// Reads each of `segments` from a random honest node that lacks it, and returns the milliseconds of each.
    pub fn read_segments(&mut self, mut segments: Vec<Segment>) -> Vec<f64> {
        let (indices, mut reads, mut times) =
            (Vec::from_iter(self.iter_honest_indices()), Vec::new(), Vec::new());
        while !segments.is_empty() || !reads.is_empty() {
            for step in 0..STEPS_PER_SECOND {
                self.peers.run_tick_part(step, STEPS_PER_SECOND);
                let now = self.peers.now;
                for segment in segments.split_off(segments.len().saturating_sub(READS_PER_STEP)) {
                    let readers = Vec::from_iter(
                        indices.iter().filter(|it| !self.nodes[**it].stored[segment as usize]),
                    );
                    let Some(&&index) = readers.choose(&mut self.random) else { continue };
                    let is_announced = self.options.fragments == 1
                        && self.collect_holders(index).is_announced(segment);
                    reads.push(Read {
                        index,
                        segment,
                        start_time: now,
                        next_search_at: if is_announced { now + HEDGE_DELAY } else { now },
                        next_request_at: now,
                        asked_servers: BTreeSet::new(),
                        answers: BTreeSet::new(),
                        missing_fragment_count: self.options.fragments,
                    });
                }
                reads.retain_mut(|read| {
                    self.advance_read(read);
                    let duration = now - read.start_time;
                    match read.missing_fragment_count {
                        0 => times.push(duration.as_secs_f64() * 1000.0),
                        _ if duration > READ_TIMEOUT => times.push(f64::INFINITY),
                        _ => return true,
                    }
                    false
                });
            }
        }
        times
    }

    fn advance_read(&mut self, read: &mut Read) {
        let (index, segment, now) = (read.index, read.segment, self.peers.now);
        while let Some(&(time, server)) = read.answers.first().filter(|(time, _)| *time <= now) {
            read.answers.remove(&(time, server));
            let (node, manager) = (&self.nodes[server], &mut self.peers.nodes[index]);
            if node.stored[segment as usize] {
                read.missing_fragment_count =
                    read.missing_fragment_count.saturating_sub(node.fragment_count);
                manager.record_history_source(get_peer_id(server));
                continue;
            }
            if node.is_hostile {
                manager.report_peer(
                    get_peer_id(server),
                    Offense::InvalidData,
                    "forged payload",
                    now,
                );
                self.peers.run_actions(index);
            }
            read.next_request_at = now;
        }
        if read.missing_fragment_count == 0 {
            return;
        }
        if now >= read.next_search_at {
            read.next_search_at = now + HEDGE_DELAY;
            self.peers.find_holders(index, segment);
        }
        let servers = self.collect_holders(index).list_holders(segment).into_iter().map(get_index);
        for server in Vec::from_iter(servers.filter(|it| !read.asked_servers.contains(it))) {
            // Fragments are small, so all their holders are asked at once.
            if now < read.next_request_at && self.options.fragments == 1 {
                break;
            }
            read.asked_servers.insert(server);
            read.next_request_at = now
                + HEDGE_DELAY
                    / if read.asked_servers.len() == 1 { 1 } else { SILENT_READ_COPIES_PER_DELAY };
            self.record_request(index, server);
            let node = &self.nodes[server];
            let byte_count =
                PAYLOAD_BYTES * u64::from(node.fragment_count) / u64::from(self.options.fragments);
            let delay = self.peers.get_round_trip(index, server) * RESPONSE_ROUND_TRIP_COUNT
                + self.peers.topology.get_transfer_time(server, index, byte_count);
            // Of the hostile nodes, one in three forges. Withheld and trickled answers never arrive.
            if self.peers.is_running(server) && (!node.is_hostile || server % 9 == 2) {
                read.answers.insert((now + delay, server));
            }
        }
    }
}
