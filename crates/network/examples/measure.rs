//! Measures the network alone, on loopback and on Linux.
//!
//! `measure transfer [SERVER_COUNT]` pulls 1.6 GB over the history lane and times blocks
//! beside it. A second argument delays every link by that many milliseconds each way.
//! `measure boot [NETWORK_SIZE]` reports what the visits of starting nodes cost a boot node.

#[path = "../tests/models/threads.rs"]
mod threads;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cassowary_network::{Lane, Lanes, LinkCondition, LinkConditions, Network, NetworkOptions};
use cassowary_types::Root;
use cassowary_types::p2p::*;
use tokio::sync::watch;
use tokio::time::sleep;

const SLOT_DURATION: Duration = Duration::from_secs(12);
const RESPONSE_BYTES: usize = 400_000;
const RESPONSE_COUNT: u64 = 4000;
const REQUESTS_PER_SERVER: u64 = 16;
/// The limit of the backfill scheduler.
const MAX_REQUESTS: u64 = 56;
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(10);
const CONCURRENT_VISITOR_COUNT: usize = 16;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let count = arguments.get(1).map(|count| count.parse()).transpose()?;
    let delay = Duration::from_millis(arguments.get(2).map_or(Ok(0), |delay| delay.parse())?);
    match arguments.first().map(String::as_str) {
        Some("transfer") => measure_transfer(count.unwrap_or(1), delay).await,
        Some("boot") => measure_boot_node(count.unwrap_or(6000)).await,
        _ => bail!("expected `transfer [SERVER_COUNT] [DELAY_MS]` or `boot [NETWORK_SIZE]`"),
    }
}

fn start_node(boot_nodes: &[Network], delay: Duration) -> Result<(Network, Lanes)> {
    let default = LinkCondition { delay, ..Default::default() };
    let conditions = watch::channel(LinkConditions { default, ..Default::default() }).1;
    let addresses = boot_nodes.iter().filter_map(|node| node.get_identity().listen_address.clone());
    Ok(Network::start(NetworkOptions {
        listen_address: Some("127.0.0.1:0".parse()?),
        boot_nodes: addresses.collect(),
        link_conditions: (!delay.is_zero()).then_some(conditions),
        ..NetworkOptions::new(rand::random(), Root::ZERO, SLOT_DURATION)
    })?)
}

/// Answers each request with `response`, and each block with a block that is one byte longer.
async fn serve_lane(mut lane: Lane, response: Bytes) {
    while let Some(event) = lane.events.recv().await {
        let command = match event {
            NetworkEvent::Request { id, .. } => {
                NetworkCommand::Respond { id, result: Ok(response.clone()) }
            }
            NetworkEvent::Gossip { id, topic, body, .. } => {
                let verdict = NetworkCommand::ReportVerdict { id, verdict: Verdict::Accept };
                lane.commands.send(verdict).await.ok();
                NetworkCommand::Publish { topic, body: [&body[..], &[0]].concat().into() }
            }
            _ => continue,
        };
        lane.commands.send(command).await.ok();
    }
}

async fn send_request(lane: &Lane, id: u64, peer: PeerId) -> Result<()> {
    let service = Service::History;
    let (id, body, timeout) = (RequestId(id), Bytes::new(), SLOT_DURATION);
    let request =
        OutboundRequest { id, peer, service, body, max_response_bytes: RESPONSE_BYTES, timeout };
    Ok(lane.commands.send(NetworkCommand::Request(request)).await?)
}

async fn receive_response(lane: &mut Lane) -> Result<(PeerId, Option<Bytes>)> {
    loop {
        if let NetworkEvent::Response { peer, result, .. } =
            lane.events.recv().await.context("the lane closed")?
        {
            // A new identity's allowance is below the window.
            return Ok((
                peer,
                match result {
                    Err(RequestError::Refused(Refusal::Busy)) => None,
                    result => Some(result?),
                },
            ));
        }
    }
}

/// Times blocks that a peer returns, until `round_trips` has `count` samples.
async fn probe_blocks(
    lane: &mut Lane,
    round_trips: &mut Vec<Duration>,
    count: usize,
) -> Result<()> {
    while round_trips.len() < count {
        let (body, sent_at): (Bytes, _) =
            ((0..4096).map(|_| rand::random()).collect(), Instant::now());
        lane.commands.send(NetworkCommand::Publish { topic: Topic::Block, body }).await?;
        loop {
            if let NetworkEvent::Gossip { id, .. } = lane.events.recv().await.context("no lane")? {
                lane.commands
                    .send(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore })
                    .await?;
                break;
            }
        }
        round_trips.push(sent_at.elapsed());
        sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort();
    let get =
        |percent| samples.get(samples.len() * percent / 100).copied().unwrap_or(Duration::MAX);
    format!("p50 {:.1?} p99 {:.1?}", get(50), get(99))
}

async fn measure_transfer(server_count: usize, delay: Duration) -> Result<()> {
    let response: Bytes = (0..RESPONSE_BYTES).map(|_| rand::random()).collect();
    let mut servers = Vec::new();
    for index in 0..server_count {
        let (network, lanes) = start_node(&[], delay)?;
        // The blocks share their only connection with a transfer, which is the worst case.
        if index == 0 {
            lanes.live.commands.send(NetworkCommand::Subscribe(Topic::Block)).await?;
        }
        tokio::spawn(serve_lane(lanes.live, Bytes::new()));
        tokio::spawn(serve_lane(lanes.history, response.clone()));
        servers.push(network);
    }
    let peers: Vec<_> = servers.iter().map(|server| server.get_identity().peer).collect();
    let (client, Lanes { mut live, mut history }) = start_node(&servers, delay)?;
    live.commands.send(NetworkCommand::Subscribe(Topic::Block)).await?;
    while client.get_peer_table().peers.len() < server_count {
        sleep(Duration::from_millis(10)).await;
    }
    let (mut idle_round_trips, mut round_trips) = (Vec::new(), Vec::new());
    probe_blocks(&mut live, &mut idle_round_trips, 1).await?;
    idle_round_trips.clear();
    probe_blocks(&mut live, &mut idle_round_trips, 20).await?;
    let (started_at, mut byte_count) = (Instant::now(), 0);
    let transfer = async {
        let window = (REQUESTS_PER_SERVER * server_count as u64).min(MAX_REQUESTS);
        for id in 0..window {
            send_request(&history, id, peers[id as usize % server_count]).await?;
        }
        for id in window..RESPONSE_COUNT + window {
            let (peer, body) = receive_response(&mut history).await?;
            ensure!(body.as_ref().is_none_or(|it| *it == response), "a response has other bytes");
            byte_count += body.map_or(0, |body| body.len());
            if started_at.elapsed() > MAX_TRANSFER_DURATION {
                break;
            } else if id < RESPONSE_COUNT {
                send_request(&history, id, peer).await?;
            }
        }
        Ok(())
    };
    let probe = probe_blocks(&mut live, &mut round_trips, usize::MAX);
    let result: Result<()> =
        tokio::select! { result = transfer => result, result = probe => result };
    result?;
    let (wall_time, mut cpu_times) = (started_at.elapsed(), threads::read_cpu_times()?);
    let client_time = cpu_times.pop().unwrap_or_default();
    println!(
        "{:.0} MB/s for {wall_time:.1?}, client CPU {client_time:.2?}, server CPU {:.2?}, block round trip idle {}, loaded {}",
        byte_count as f64 / wall_time.as_secs_f64() / 1e6,
        cpu_times.iter().sum::<Duration>(),
        format_percentiles(idle_round_trips),
        format_percentiles(round_trips),
    );
    Ok(())
}

/// The visitors stop once the boot node has answered. Others then dial their closed ports, so run it
/// in a network namespace of its own.
async fn measure_boot_node(node_count: usize) -> Result<()> {
    let (boot_node, lanes) = start_node(&[], Duration::ZERO)?;
    tokio::spawn(serve_lane(lanes.live, Bytes::new()));
    tokio::spawn(serve_lane(lanes.history, Bytes::new()));
    let boot_nodes = [boot_node];
    let mut visitors = std::collections::VecDeque::new();
    for index in 0..node_count {
        let (network, lanes) = start_node(&boot_nodes, Duration::ZERO)?;
        let subnet = Topic::SubnetVote((index / 2 % 64) as u8);
        if index % 2 == 0 {
            lanes.live.commands.send(NetworkCommand::Subscribe(subnet)).await?;
        }
        visitors.push_back((network, lanes));
        visitors.drain(..visitors.len().saturating_sub(CONCURRENT_VISITOR_COUNT));
        sleep(Duration::from_millis(3)).await;
    }
    let cpu_time = threads::read_cpu_times()?[0];
    println!("boot node CPU {cpu_time:.2?}, {:.0?} for each node", cpu_time / node_count as u32);
    Ok(())
}
