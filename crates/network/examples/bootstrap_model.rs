//! Starts peer managers from two boot nodes on virtual time, and measures the graph that they form.
#![allow(clippy::unwrap_used)]

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use cassowary_network::limits::{DEFAULT_TARGET_PEER_COUNT, MAX_PEER_COUNT_FACTOR};
use cassowary_testnet::simulator::peer_model::Simulation;
use clap::Parser;

/// The time that a node takes to validate and forward a block.
const HOP_COST: Duration = Duration::from_millis(3);
const PUBLISHER_COUNT: usize = 60;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 6000)]
    nodes: usize,
    /// The starts are spread over this many seconds.
    #[arg(long, default_value_t = 1)]
    start_seconds: usize,
    /// The share of the nodes that no dial reaches.
    #[arg(long, default_value_t = 0)]
    firewalled_percent: usize,
}

/// Returns when each other node has a block if all nodes forward it to all their peers.
fn compute_flood_delays(simulation: &Simulation, publisher: usize) -> Vec<Duration> {
    let mut delays = vec![Duration::MAX; simulation.nodes.len()];
    let mut queue = BinaryHeap::from([Reverse((Duration::ZERO, publisher))]);
    delays[publisher] = Duration::ZERO;
    while let Some(Reverse((delay, index))) = queue.pop() {
        for peer in simulation.list_peers(index) {
            let delay = delay + HOP_COST + simulation.topology.get_delay(index, peer);
            if delay < delays[peer] {
                delays[peer] = delay;
                queue.push(Reverse((delay, peer)));
            }
        }
    }
    delays.swap_remove(publisher);
    delays
}

/// Formats the minimum, the median, the 99th percentile and the maximum.
fn format_percentiles(values: impl Iterator<Item = usize>) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    [0, 50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100].to_string()).join("/")
}

/// Cuts the network in half for 16 slots, and prints the cost of that and of the heal.
fn measure_heal(model: &mut Simulation) {
    let node_count = model.nodes.len();
    model.sides = (0..node_count).map(|index| (index % 2) as u8).collect();
    model.run_slots(15);
    model.dial_count = 0;
    model.run_slots(1);
    println!("partition: {:.1} dials a slot", model.dial_count as f64 / node_count as f64);
    model.sides.fill(0);
    model.admission_count = 0;
    let mut second = 0;
    for second_count in [1, 1, 2, 8, 12] {
        model.run_for(Duration::from_secs(second_count));
        second += second_count;
        let has_crossed = |index: &usize| model.list_peers(*index).any(|it| it % 2 != index % 2);
        println!(
            "heal, second {second}: {} nodes have a peer on the other side, {:.1} connections so far",
            (0..node_count).filter(has_crossed).count(),
            model.admission_count as f64 / node_count as f64
        );
    }
}

fn main() {
    let Arguments { nodes: node_count, start_seconds, firewalled_percent } = Arguments::parse();
    let target_count = DEFAULT_TARGET_PEER_COUNT.into();
    let mut model = Simulation::new(node_count, target_count, MAX_PEER_COUNT_FACTOR * target_count);
    model.firewalled_nodes.extend((2..node_count).filter(|it| it * 37 % 100 < firewalled_percent));
    for second in 1..=start_seconds {
        model.running_count = (node_count * second / start_seconds).max(2);
        model.run_for(Duration::from_secs(1));
    }
    println!("min/p50/p99/max; dials and connections are means since the previous line");
    let mut slot = 0;
    for slot_count in [1, 1, 2, 4, 24] {
        model.run_slots(slot_count);
        slot += slot_count;
        let publishers = (0..node_count).step_by(node_count.div_ceil(PUBLISHER_COUNT));
        let delays = publishers.flat_map(|publisher| compute_flood_delays(&model, publisher));
        println!(
            "slot {slot}: peers {}, near {}, flood {} ms, {:.2} dials, {:.2} connections",
            format_percentiles((0..node_count).map(|index| model.list_peers(index).count())),
            format_percentiles((0..node_count).map(|index| model.count_near_peers(index))),
            format_percentiles(delays.map(|delay| delay.as_millis() as usize)),
            model.dial_count as f64 / node_count as f64,
            model.admission_count as f64 / node_count as f64,
        );
        (model.dial_count, model.admission_count) = (0, 0);
    }
    measure_heal(&mut model);
}
