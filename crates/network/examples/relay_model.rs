//! Runs the relay on virtual time at the reference size. Arguments are `NAME=NUMBER` pairs; see
//! `main` for the names. The CPU costs are the assumptions of `tests/models/relay.rs`.
#![allow(clippy::unwrap_used)]

#[path = "../tests/models/relay.rs"]
mod relay;
#[path = "../tests/models/workload.rs"]
mod workload;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use self::relay::*;

fn main() -> Result<()> {
    let mut arguments = BTreeMap::new();
    for argument in std::env::args().skip(1) {
        let (name, value) = argument.split_once('=').context("expected NAME=NUMBER")?;
        arguments.insert(name.to_owned(), value.parse::<usize>()?);
    }
    let mut take = |name: &str, default: usize| arguments.remove(name).unwrap_or(default);
    let mut config = create_config();
    config.seed = take("seed", 1) as u64;
    config.forwards_pieces = take("pieces", 1) == 1;
    config.is_latency_aware = take("latency_aware", 1) == 1;
    let tuning = &mut config.tuning;
    for (name, value) in [
        ("block_near", &mut tuning.block_provider_counts.0),
        ("block_random", &mut tuning.block_provider_counts.1),
        ("vote_near", &mut tuning.vote_provider_counts.0),
        ("vote_random", &mut tuning.vote_provider_counts.1),
    ] {
        *value = take(name, *value);
    }
    tuning.ptc_batches_per_slot = take("ptc_batches", tuning.ptc_batches_per_slot as usize) as u32;
    let timeout_ms = take("piece_timeout_ms", tuning.piece_timeout.as_millis() as usize);
    tuning.piece_timeout = Duration::from_millis(timeout_ms as u64);
    let timeout_ms =
        take("first_piece_timeout_ms", tuning.first_piece_timeout.as_millis() as usize);
    tuning.first_piece_timeout = Duration::from_millis(timeout_ms as u64);
    let delay_ms = take("header_delay_ms", tuning.header_delay_per_megabyte.as_millis() as usize);
    tuning.header_delay_per_megabyte = Duration::from_millis(delay_ms as u64);
    let (node_count, slot_count) = (take("nodes", 6000), take("slots", 4));
    let (payload_bytes, voter_count) = (take("payload_kb", 130) * 1000, take("voters", 400));
    let (silent_percent, lying_percent) = (take("silent_percent", 0), take("lying_percent", 0));
    let (nodes_per_core, local_dial_count) = (take("nodes_per_core", 24), take("local_dials", 3));
    ensure!(arguments.is_empty(), "unknown arguments {arguments:?}");
    ensure!(silent_percent + lying_percent <= 50, "expected at most 50% of hostile nodes");
    ensure!((1..=node_count / 4).contains(&voter_count), "expected 1 to nodes / 4 voters");

    let mut model = Model::new(node_count, nodes_per_core, local_dial_count, config);
    for (index, node) in model.nodes.iter_mut().enumerate() {
        node.behaviour = match (index.wrapping_mul(0x9e37_79b9) >> 16) % 100 {
            percent if percent < silent_percent => Some(RelayBehaviour::Silent),
            percent if percent < silent_percent + lying_percent => Some(RelayBehaviour::Lying),
            _ => None,
        };
    }
    let (mut latencies, mut records) = ([const { Vec::new() }; 4], Vec::new());
    for _ in 0..slot_count {
        let (start, reveal) = model.run_slot(payload_bytes, voter_count);
        for record in model.iter_honest_records() {
            let full_at = record.payload_at.zip(record.majority_at).map(|(a, b)| a.max(b));
            let times = [record.block_at, record.payload_at, full_at, record.last_vote_at];
            for (index, origin) in [start, reveal, reveal, start].into_iter().enumerate() {
                latencies[index].push(
                    times[index]
                        .map_or(f64::INFINITY, |time| (time - origin).as_secs_f64() * 1000.0),
                );
            }
            records.push(record.clone());
        }
    }
    for (name, mut samples) in ["block", "stored", "full", "last vote"].into_iter().zip(latencies) {
        samples.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100]);
        print!("{name} {p50:.0}/{p99:.0} ms, ");
    }
    let get_mean = |get: fn(&Record) -> usize| {
        records.iter().map(get).sum::<usize>() as f64 / records.len() as f64
    };
    println!(
        "{:.3}% of votes, {:.0} KB, {:.0} packets, {:.1} ms CPU",
        get_mean(|it| it.vote_count) * 100.0 / (voter_count * 2 + voter_count.div_ceil(2)) as f64,
        get_mean(|it| it.received_bytes) / 1000.0,
        get_mean(|it| it.received_packets),
        get_mean(|it| it.cpu_time.as_micros() as usize) / 1000.0,
    );
    Ok(())
}
