//! Runs the real network on loopback, with three sites and the reference messages, on Linux.
//!
//! `dissemination VARIANT [NETWORK_SIZE] [PAYLOAD_KB] [SILENT_PERCENT]`, where `VARIANT` is `relay`,
//! `whole-payloads`, `random-peers` or `gossipsub`. Every message is accepted without a check.
#![allow(clippy::unwrap_used)]

#[path = "../tests/models/threads.rs"]
mod threads;
#[path = "../tests/models/workload.rs"]
mod workload;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cassowary_network::*;
use cassowary_types::Root;
use cassowary_types::p2p::*;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use self::workload::*;

const SLOT_DURATION: Duration = Duration::from_secs(12);
const SLOT_COUNT: u32 = 3;
const VOTER_COUNT: usize = 400;

#[derive(Default)]
struct Arrivals {
    slot: u64,
    /// Of the block, the payload and the PTC majority.
    times: [Option<Instant>; 3],
    seat_count: usize,
    /// The PTC votes that this node publishes when it has the payload.
    voters: Vec<usize>,
}

struct Node {
    commands: mpsc::Sender<NetworkCommand>,
    arrivals: Mutex<Arrivals>,
    is_silent: bool,
}

impl Node {
    async fn publish_message(&self, topic: Topic, body: bytes::Bytes) {
        self.commands.send(NetworkCommand::Publish { topic, body }).await.ok();
    }

    async fn import_message(&self, topic: Topic, body: &[u8]) {
        let mut messages = Vec::new();
        {
            let Arrivals { slot, times, seat_count, voters } = &mut *self.arrivals.lock();
            match topic {
                Topic::Block => {
                    times[0] = Some(Instant::now());
                    let create_vote =
                        |_| (Topic::SyncVote, create_random_body(200, &mut rand::rng()));
                    messages.extend(voters.iter().map(create_vote));
                }
                Topic::Payload => {
                    times[1] = Some(Instant::now());
                    for voter in voters {
                        let vote = create_ptc_vote(*slot, (*voter..512).step_by(VOTER_COUNT));
                        *seat_count += count_ptc_seats(&vote);
                        messages.push((Topic::PtcVote, vote));
                    }
                }
                Topic::PtcVote => *seat_count += count_ptc_seats(body),
                _ => {}
            }
            times[2] = times[2].or((*seat_count > 256 && times[1].is_some()).then(Instant::now));
        }
        for (topic, body) in messages {
            self.publish_message(topic, body).await;
        }
    }

    async fn serve_lanes(self: Arc<Self>, mut lanes: Lanes) {
        while let Some(event) = lanes.live.events.recv().await {
            while lanes.history.events.try_recv().is_ok() {}
            if let NetworkEvent::Gossip { id, topic, body, .. } = event {
                let verdict = if self.is_silent { Verdict::Ignore } else { Verdict::Accept };
                self.commands.send(NetworkCommand::ReportVerdict { id, verdict }).await.ok();
                self.import_message(topic, &body).await;
            }
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let dissemination = match arguments.first().map(String::as_str) {
        Some("relay") => Dissemination::Relay,
        Some("whole-payloads") => Dissemination::WholePayloads,
        Some("random-peers") => Dissemination::RandomPeers,
        Some("gossipsub") => Dissemination::Gossipsub,
        _ => bail!("expected VARIANT [NETWORK_SIZE] [PAYLOAD_KB] [SILENT_PERCENT]"),
    };
    let parse = |index, default| arguments.get(index).map_or(Ok(default), |it: &String| it.parse());
    let (node_count, payload_kb, silent_percent) = (parse(1, 96)?, parse(2, 130)?, parse(3, 0)?);
    let seeds: Vec<[u8; 32]> = (0..node_count).map(|_| rand::random()).collect();
    let peers: Vec<_> = seeds.iter().map(|seed| derive_peer_id(*seed)).collect();
    let (mut networks, mut nodes): (Vec<Network>, Vec<_>) = Default::default();
    for (index, seed) in seeds.into_iter().enumerate() {
        let conditions = peers.iter().enumerate().map(|(other, peer)| {
            (*peer, LinkCondition { delay: get_link_delay(index, other), ..Default::default() })
        });
        let conditions = LinkConditions { peers: conditions.collect(), ..Default::default() };
        let boot_node = networks.first().and_then(|it| it.get_identity().listen_address.clone());
        let (network, lanes) = Network::start(NetworkOptions {
            listen_address: Some("127.0.0.1:0".parse()?),
            boot_nodes: boot_node.into_iter().collect(),
            dissemination,
            link_conditions: Some(watch::channel(conditions).1),
            ..NetworkOptions::new(seed, Root::ZERO, SLOT_DURATION)
        })?;
        let commands = lanes.live.commands.clone();
        for topic in
            [Topic::Block, Topic::Payload, Topic::Aggregate, Topic::PtcVote, Topic::SyncVote]
        {
            commands.send(NetworkCommand::Subscribe(topic)).await?;
        }
        let is_silent = rand::random_range(0..100) < silent_percent;
        let node = Arc::new(Node { commands, arrivals: Mutex::default(), is_silent });
        tokio::spawn(node.clone().serve_lanes(lanes));
        networks.push(network);
        nodes.extend((!is_silent).then_some(node));
    }
    sleep(SLOT_DURATION * 3 / 2).await;

    let read_usage = || {
        anyhow::Ok((
            threads::read_cpu_times()?.iter().sum::<Duration>(),
            threads::read_sent_bytes()?,
        ))
    };
    let (start_usage, mut latencies) = (read_usage()?, [const { Vec::new() }; 3]);
    let draw_node = || &nodes[rand::random_range(0..nodes.len())];
    for slot in 1..=SLOT_COUNT {
        for (index, node) in nodes.iter().enumerate() {
            let voters = (index..VOTER_COUNT).step_by(nodes.len()).collect();
            *node.arrivals.lock() = Arrivals { slot: slot.into(), voters, ..Default::default() };
        }
        let envelope = create_envelope(payload_kb * 1000, &mut rand::rng());
        let block = create_random_body(4096, &mut rand::rng());
        let mut origins = Vec::new();
        for (topic, body) in [(Topic::Block, block), (Topic::Payload, envelope)] {
            let node = draw_node();
            origins.push(Instant::now());
            node.publish_message(topic, body).await;
            node.import_message(topic, &[]).await;
            sleep(Duration::from_millis(100)).await;
        }
        sleep(SLOT_DURATION / 3).await;
        for _ in 0..200 {
            let body = create_random_body(250, &mut rand::rng());
            draw_node().publish_message(Topic::Aggregate, body).await;
            sleep(Duration::from_millis(5)).await;
        }
        tokio::time::sleep_until((origins[0] + SLOT_DURATION).into()).await;
        for node in &nodes {
            for (index, time) in node.arrivals.lock().times.into_iter().enumerate() {
                let get_latency =
                    |time: Instant| (time - origins[index.min(1)]).as_secs_f64() * 1e3;
                latencies[index].push(time.map_or(f64::INFINITY, get_latency));
            }
        }
    }
    let (end_usage, sample_count) = (read_usage()?, SLOT_COUNT * node_count as u32);
    for (name, mut samples) in ["block", "payload", "majority"].into_iter().zip(latencies) {
        samples.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100]);
        print!("{name} {p50:.0}/{p99:.0} ms, ");
    }
    println!(
        "{:.1?} CPU and {} KB for each node and slot, {} KiB resident",
        (end_usage.0 - start_usage.0) / sample_count,
        (end_usage.1 - start_usage.1) / u64::from(sample_count) / 1000,
        threads::read_resident_kib()? / node_count,
    );
    std::process::exit(0)
}
