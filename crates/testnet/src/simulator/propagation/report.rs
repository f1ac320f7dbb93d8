//! Latencies at the honest nodes, beside the least that the links allow.

use std::time::Duration;

use cassowary_links::Topology;
use cassowary_types::Timestamp;
use cassowary_types::constants::PTC_SIZE;
use rayon::prelude::*;
use serde::Serialize;

use super::cluster::{Cluster, RelayNode};
use super::workload::{REVEAL_OFFSET, SlotPlan, Voters};
use crate::checker::Distribution;
use crate::simulator::scenario::HostIndex;

const MAX_AGGREGATE_SAMPLE_HOST_COUNT: usize = 500;

/// Over all honest nodes and measured slots. A message that did not arrive in its slot is missing.
#[derive(Debug, Serialize)]
pub struct Latency {
    pub measured_ms: Distribution,
    /// The shortest path through any relays, plus one transfer on the slower access link.
    pub bound_ms: Distribution,
}

/// A slot's PTC votes and sync votes, as means over the honest nodes and the measured slots.
#[derive(Debug, Serialize)]
pub struct SeatVotes {
    pub message_count: f64,
    /// The time to verify them under BLS, in the batches in which they arrived.
    pub bls_ms: f64,
    /// The share of the seats whose votes a node has at the end of the slot.
    pub coverage_percent: f64,
}

#[derive(Debug, Serialize)]
pub struct SizeReport {
    pub payload_bytes: usize,
    pub block: Latency,
    pub reveal_to_stored: Latency,
    pub reveal_to_full_head: Latency,
    /// What a node receives beyond a slot with an empty payload, in payloads. It includes headers,
    /// parity and acknowledgements.
    pub received_copies: f64,
    /// The datagrams that a node receives in a slot.
    pub received_datagrams: f64,
    pub seat_votes: SeatVotes,
    /// From an aggregate's publication to its verdict at a sample of the nodes, if that is within the slot.
    pub aggregate_ms: Distribution,
}

#[derive(Debug, Serialize)]
pub struct PropagationReport {
    pub sizes: Vec<SizeReport>,
    /// The means of the honest nodes.
    pub peer_count: f64,
    pub empty_slot_received_bytes: f64,
    pub empty_slot_received_datagrams: f64,
    /// The share of the honest nodes' datagrams that a full queue dropped, over the whole run.
    pub overflow_percent: f64,
}

pub struct Samples<'a> {
    topology: &'a Topology,
    /// The honest nodes that run throughout the current slot.
    pub hosts: Vec<HostIndex>,
    /// Each PTC voter with its seat count and its shortest delay to each host.
    voters: Vec<(HostIndex, usize, Vec<Duration>)>,
    /// For the block, the payload and the full head: pairs of a latency and its bound.
    latencies: [Vec<(Option<Duration>, Duration)>; 3],
    /// By measured slot.
    extra_bytes: Vec<f64>,
    datagram_counts: Vec<f64>,
    aggregate_delays_ms: Vec<f64>,
    seat_votes: Vec<SeatVotes>,
    empty_slot_bytes: f64,
    empty_slot_datagrams: f64,
}

fn get_slot_bytes(node: &RelayNode) -> u64 {
    node.access.counters.received_bytes - node.earlier_counts.0
}

fn count_slot_datagrams(node: &RelayNode) -> u64 {
    node.access.counters.received_count - node.earlier_counts.1
}

fn compute_average(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn summarize_latencies(samples: &[(Option<Duration>, Duration)]) -> Latency {
    let convert = |duration: Duration| duration.as_secs_f64() * 1e3;
    let latencies = samples.iter().map(|sample| sample.0.map_or(f64::INFINITY, convert));
    let bounds = samples.iter().map(|sample| convert(sample.1));
    Latency {
        measured_ms: Distribution::new(latencies.collect()),
        bound_ms: Distribution::new(bounds.collect()),
    }
}

impl<'a> Samples<'a> {
    pub fn new(topology: &'a Topology, voters: &Voters) -> Self {
        let voters = voters.0.par_iter().map(|(host, seats)| {
            (*host, seats.num_set_bits(), topology.get_shortest_delays(*host))
        });
        let (latencies, extra_bytes, empty_slot_bytes, empty_slot_datagrams) = Default::default();
        let voters = voters.collect();
        Self {
            topology,
            hosts: Vec::new(),
            voters,
            latencies,
            extra_bytes,
            datagram_counts: Vec::new(),
            aggregate_delays_ms: Vec::new(),
            seat_votes: Vec::new(),
            empty_slot_bytes,
            empty_slot_datagrams,
        }
    }

    fn compute_mean(&self, cluster: &Cluster, get_count: impl Fn(&RelayNode) -> u64) -> f64 {
        let total: u64 = self.hosts.iter().map(|host| get_count(&cluster.nodes[*host])).sum();
        total as f64 / self.hosts.len() as f64
    }

    pub fn record_empty_slot(&mut self, cluster: &Cluster) {
        self.empty_slot_bytes = self.compute_mean(cluster, get_slot_bytes);
        self.empty_slot_datagrams = self.compute_mean(cluster, count_slot_datagrams);
    }

    pub fn record_slot(&mut self, cluster: &Cluster, plan: &SlotPlan) {
        let compute_bounds = |source, byte_count: usize| -> Vec<Duration> {
            let delays = self.topology.get_shortest_delays(source).into_iter().enumerate();
            let get_transfer_time = |host| match host == source {
                true => Duration::ZERO,
                false => self.topology.get_transfer_time(source, host, byte_count as u64),
            };
            delays.map(|(host, delay)| delay + get_transfer_time(host)).collect()
        };
        let block_bounds = compute_bounds(plan.proposer, plan.block_bytes);
        let payload_bounds = compute_bounds(plan.builder, plan.reveal_bytes);
        let reveal_time = plan.start_time + REVEAL_OFFSET;
        for &host in &self.hosts {
            let seat_bounds = self.voters.iter().flat_map(|(voter, seat_count, delays)| {
                std::iter::repeat_n(payload_bounds[*voter] + delays[host], *seat_count)
            });
            let majority_bound = *Vec::from_iter(seat_bounds).select_nth_unstable(PTC_SIZE / 2).1;
            let application = &cluster.nodes[host].application;
            let samples: [(Option<Timestamp>, _, _); 3] = [
                (application.block_time, plan.start_time, block_bounds[host]),
                (application.payload_time, reveal_time, payload_bounds[host]),
                (application.full_head_time, reveal_time, majority_bound.max(payload_bounds[host])),
            ];
            for (latencies, (time, origin, bound)) in self.latencies.iter_mut().zip(samples) {
                latencies.push((time.map(|time| time - origin), bound));
            }
        }
        let count_seats = |RelayNode { application, .. }: &RelayNode| {
            (application.ptc_seats.num_set_bits() + application.sync_seats.num_set_bits()) as u64
        };
        let get_micros = |node: &RelayNode| node.application.seat_vote_duration.as_micros() as u64;
        self.seat_votes.push(SeatVotes {
            message_count: self.compute_mean(cluster, |node| node.application.seat_vote_count),
            bls_ms: self.compute_mean(cluster, get_micros) / 1e3,
            coverage_percent: 100.0 * self.compute_mean(cluster, count_seats)
                / (2 * PTC_SIZE) as f64,
        });
        self.extra_bytes.push(self.compute_mean(cluster, get_slot_bytes) - self.empty_slot_bytes);
        self.datagram_counts.push(self.compute_mean(cluster, count_slot_datagrams));
        let hosts = self.hosts.iter().take(MAX_AGGREGATE_SAMPLE_HOST_COUNT);
        let delays = hosts.flat_map(|host| &cluster.nodes[*host].application.aggregate_delays);
        self.aggregate_delays_ms.extend(delays.map(|delay| delay.as_secs_f64() * 1e3));
    }

    /// Summarizes the slots since the last call.
    pub fn take_report(&mut self, payload_bytes: usize) -> SizeReport {
        let [block, payload, full_head] = std::mem::take(&mut self.latencies);
        let extra_bytes = std::mem::take(&mut self.extra_bytes);
        let slots = std::mem::take(&mut self.seat_votes);
        let compute_mean =
            |get: fn(&SeatVotes) -> f64| slots.iter().map(get).sum::<f64>() / slots.len() as f64;
        SizeReport {
            payload_bytes,
            seat_votes: SeatVotes {
                message_count: compute_mean(|slot| slot.message_count),
                bls_ms: compute_mean(|slot| slot.bls_ms),
                coverage_percent: compute_mean(|slot| slot.coverage_percent),
            },
            block: summarize_latencies(&block),
            reveal_to_stored: summarize_latencies(&payload),
            reveal_to_full_head: summarize_latencies(&full_head),
            received_copies: compute_average(&extra_bytes) / payload_bytes as f64,
            received_datagrams: compute_average(&std::mem::take(&mut self.datagram_counts)),
            aggregate_ms: Distribution::new(std::mem::take(&mut self.aggregate_delays_ms)),
        }
    }

    pub fn finish_report(self, cluster: &Cluster, sizes: Vec<SizeReport>) -> PropagationReport {
        let overflow_count = self.compute_mean(cluster, |node| {
            node.access.counters.uplink_overflow_count
                + node.access.counters.downlink_overflow_count
        });
        let sent_count = self.compute_mean(cluster, |node| {
            node.access.counters.sent_count + node.access.counters.uplink_overflow_count
        });
        let count_peers = |node: &RelayNode| {
            node.core.as_ref().map_or(0, |core| core.get_peer_table().peers.len() as u64)
        };
        PropagationReport {
            sizes,
            peer_count: self.compute_mean(cluster, count_peers),
            empty_slot_received_bytes: self.empty_slot_bytes,
            empty_slot_received_datagrams: self.empty_slot_datagrams,
            overflow_percent: 100.0 * overflow_count / sent_count,
        }
    }
}

impl std::fmt::Display for PropagationReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for size in &self.sizes {
            let title = format!(
                "{} KiB, {:.2} copies received",
                size.payload_bytes / 1024,
                size.received_copies
            );
            writeln!(formatter, "{title:34}p50 ms (bound)  p99 ms (bound)  max ms  missing")?;
            for (name, Latency { measured_ms: measured, bound_ms: bound }) in [
                ("block", &size.block),
                ("reveal to stored", &size.reveal_to_stored),
                ("reveal to full head (PTC)", &size.reveal_to_full_head),
            ] {
                writeln!(
                    formatter,
                    "  {name:32}{:6.0} ({:5.0})  {:6.0} ({:5.0})  {:6.0}  {:7}",
                    measured.p50,
                    bound.p50,
                    measured.p99,
                    bound.p99,
                    measured.max,
                    measured.missing_count
                )?;
            }
            let SeatVotes { message_count, bls_ms, coverage_percent } = size.seat_votes;
            writeln!(
                formatter,
                "  {message_count:.0} PTC and sync votes cover {coverage_percent:.2}% of the seats, \
                 and take {bls_ms:.0} ms to verify under BLS"
            )?;
            let Distribution { p50, p99, .. } = size.aggregate_ms;
            writeln!(
                formatter,
                "  a node receives {:.0} datagrams a slot, and an aggregate after {p50:.0} ms \
                 (p99 {p99:.0})",
                size.received_datagrams
            )?;
        }
        write!(
            formatter,
            "a node has {:.1} peers and receives {:.0} KB in {:.0} datagrams in a slot with an \
             empty payload; queues dropped {:.3}% of all datagrams",
            self.peer_count,
            self.empty_slot_received_bytes / 1e3,
            self.empty_slot_received_datagrams,
            self.overflow_percent
        )
    }
}
