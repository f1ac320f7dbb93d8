//! The join mode: a mass join on network cores and virtual links, down to the packet. Chunks have a
//! size and no contents, and there is no checkpoint. Blocks measure what the join does to the head.

mod hostile;
mod node;
mod report;

use std::time::Duration;

use anyhow::{Result, ensure};
use cassowary_links::{AccessLink, Topology};
use cassowary_network::derive_peer_id;
use clap::value_parser;

use self::hostile::Attack;
use self::node::{History, MAX_CHUNK_KB, SwarmNode};
pub use self::report::JoinReport;
use super::SLOT_DURATION;
use super::endpoint::create_core_config;
use super::propagation::cluster::Cluster;

/// Blocks within the bound of the join, unless that is over one a second or under one a slot.
const BLOCK_COUNT: u32 = 32;
const MIN_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// The time after the join in which blocks show the latency without it.
const STEADY_DURATION: Duration = SLOT_DURATION.saturating_mul(4);
/// A run fails after this multiple of its bound, plus `STEADY_DURATION`.
const TIMEOUT_FACTOR: f64 = 10.0;

#[derive(Clone, Debug, clap::Parser)]
pub struct JoinOptions {
    /// Nodes on home links that download the history.
    #[arg(long = "joiners", value_name = "COUNT", default_value_t = 20, value_parser = value_parser!(u16).range(1..=2000))]
    pub joiner_count: u16,
    /// Nodes on home links that have the history.
    #[arg(long = "holders", value_name = "COUNT", default_value_t = 4, value_parser = value_parser!(u16).range(1..=2000))]
    pub holder_count: u16,
    /// Nodes in data centres without history. They publish the blocks.
    #[arg(long = "followers", value_name = "COUNT", default_value_t = 8, value_parser = value_parser!(u16).range(4..=10_000))]
    pub follower_count: u16,
    /// The length of the history in chunks. 1,080,000 slots have 4,219.
    #[arg(long = "chunks", value_name = "COUNT", default_value_t = 586, value_parser = value_parser!(u64).range(1..=100_000))]
    pub chunk_count: u64,
    /// The size of a chunk.
    #[arg(long, value_name = "KB", default_value_t = 400, value_parser = value_parser!(u16).range(1..=i64::from(MAX_CHUNK_KB)))]
    pub chunk_kb: u16,
    /// Hostile peers in data centres.
    #[arg(long = "hostile", value_name = "COUNT", default_value_t = 0, value_parser = value_parser!(u16).range(..=2000))]
    pub hostile_count: u16,
    /// The hostile peers take these in turn.
    #[arg(long, value_delimiter = ',', default_value = "forge")]
    pub attacks: Vec<Attack>,
    /// The uplink of each joiner. Its downlink is twice as fast.
    #[arg(long, value_name = "MBIT", default_value_t = 50, value_parser = value_parser!(u16).range(1..))]
    pub joiner_up_mbit: u16,
    /// Puts holders and joiners in data centres, with their rates as --upload-limit and --download-limit.
    #[arg(long)]
    pub use_limits: bool,
    /// The uplink of each holder.
    #[arg(long, value_name = "MBIT", default_value_t = 50, value_parser = value_parser!(u16).range(1..))]
    pub holder_up_mbit: u16,
    /// The joiners start evenly over this time.
    #[arg(long, value_name = "SECONDS", default_value_t = 12)]
    pub arrival_seconds: u16,
    /// The share of joiners that accept no inbound connection.
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u16).range(..=100))]
    pub nat_percent: u16,
    /// Kills one holder when the last joiner starts.
    #[arg(long)]
    pub kill_holder: bool,
    /// Kills a tenth of the joiners when the last one starts, and restarts them after this time.
    #[arg(long, value_name = "SECONDS")]
    pub outage_seconds: Option<u16>,
    /// The time between blocks. Default: a 32nd of the bound, from a second to a slot.
    #[arg(long, value_name = "MILLISECONDS", value_parser = value_parser!(u64).range(100..))]
    pub block_interval_ms: Option<u64>,
    /// Selects the topology and the run.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl JoinOptions {
    fn get_joiner_link(&self) -> AccessLink {
        let up_mbit = f64::from(self.joiner_up_mbit);
        AccessLink { up_mbit, down_mbit: 2.0 * up_mbit, ..AccessLink::HOME }
    }

    /// The largest of the times for one download, for one copy from the holders, and for all copies
    /// from all uplinks. A killed holder does not count.
    fn compute_bound(&self) -> Duration {
        let AccessLink { down_mbit, up_mbit, .. } = self.get_joiner_link();
        let holder_count = self.holder_count - u16::from(self.kill_holder);
        let holder_mbit = f64::from(holder_count) * f64::from(self.holder_up_mbit);
        let mbit =
            down_mbit.min(holder_mbit).min(up_mbit + holder_mbit / f64::from(self.joiner_count));
        Duration::from_secs_f64(self.chunk_count as f64 * f64::from(self.chunk_kb) * 8e-3 / mbit)
    }
}

/// Runs on the current thread pool. The result depends only on `options`.
pub fn measure_join(options: &JoinOptions) -> Result<JoinReport> {
    ensure!(
        !options.kill_holder || options.holder_count > 1,
        "--kill-holder needs --holders 2 or more"
    );
    let holder_link = AccessLink { up_mbit: options.holder_up_mbit.into(), ..AccessLink::HOME };
    let joiner_link = options.get_joiner_link();
    let select_link = |link| if options.use_limits { AccessLink::DATA_CENTRE } else { link };
    let select_limits =
        |link: AccessLink| options.use_limits.then_some((link.up_mbit, link.down_mbit)).unzip();
    let classes = [
        (AccessLink::DATA_CENTRE, options.follower_count + options.hostile_count),
        (select_link(holder_link), options.holder_count),
        (select_link(joiner_link), options.joiner_count),
    ];
    let links =
        classes.into_iter().flat_map(|(link, count)| std::iter::repeat_n(link, count.into()));
    let topology = Topology::new_worldwide(links, options.seed);
    let history = History {
        chunk_count: options.chunk_count,
        chunk_bytes: usize::from(options.chunk_kb) * 1000,
    };
    let first_hostile = usize::from(options.follower_count);
    let first_holder = first_hostile + usize::from(options.hostile_count);
    let first_joiner = first_holder + usize::from(options.holder_count);

    let mut cluster = Cluster::<SwarmNode>::new(&topology);
    let holder_ids = Vec::from_iter((first_holder..first_joiner).map(|host| {
        derive_peer_id(create_core_config(host, 0, topology.get_loss_seed(host), 0).identity_seed)
    }));
    for host in
        (0..first_hostile).chain(first_holder..first_joiner).chain(first_hostile..first_holder)
    {
        let application = &mut cluster.nodes[host].application;
        if host >= first_holder {
            *application = SwarmNode::new_holder(history);
            application.limits_mbit = select_limits(holder_link);
        } else if host >= first_hostile {
            let attack = options.attacks[host % options.attacks.len()];
            *application = SwarmNode::new_hostile(attack, history, holder_ids.clone());
        }
        cluster.start_node(host);
        cluster.run_for(SLOT_DURATION / first_joiner as u32)?;
    }
    cluster.run_for(SLOT_DURATION * 2)?;

    let (bound, arrival_time) =
        (options.compute_bound(), Duration::from_secs(options.arrival_seconds.into()));
    let timeout_time = cluster.now + arrival_time + bound.mul_f64(TIMEOUT_FACTOR) + STEADY_DURATION;
    let block_interval = options.block_interval_ms.map_or(
        (bound / BLOCK_COUNT).clamp(MIN_BLOCK_INTERVAL, SLOT_DURATION),
        Duration::from_millis,
    );
    let block_times = std::iter::successors(Some(cluster.now), |time| Some(*time + block_interval));
    for (time, host) in block_times
        .take_while(|time| *time < timeout_time + STEADY_DURATION)
        .zip((0..first_hostile).cycle())
    {
        cluster.nodes[host].application.block_times.push_back(time);
    }
    let nat_percent = usize::from(options.nat_percent);
    for host in first_joiner..cluster.nodes.len() {
        let node = &mut cluster.nodes[host];
        node.application.limits_mbit = select_limits(joiner_link);
        node.application.start_joining(history, topology.get_loss_seed(host), cluster.now);
        node.is_listening = host * nat_percent % 100 >= nat_percent;
        cluster.start_node(host);
        cluster.run_for(arrival_time / options.joiner_count.into())?;
    }
    if options.kill_holder {
        cluster.kill_nodes(&[first_holder]);
    }
    if let Some(seconds) = options.outage_seconds {
        let hosts = Vec::from_iter((first_joiner..cluster.nodes.len()).step_by(10));
        cluster.kill_nodes(&hosts);
        cluster.run_for(Duration::from_secs(seconds.into()))?;
        for host in hosts {
            let seed = !topology.get_loss_seed(host);
            cluster.nodes[host].application.start_joining(history, seed, cluster.now);
            cluster.start_node(host);
        }
    }
    while cluster.nodes[first_joiner..].iter().any(|it| it.application.completion_time.is_none()) {
        ensure!(
            cluster.now < timeout_time,
            "the join is incomplete after {TIMEOUT_FACTOR} times its bound of {bound:.0?}"
        );
        cluster.run_for(MIN_BLOCK_INTERVAL)?;
    }
    let end_time = cluster.now;
    cluster.kill_nodes(&Vec::from_iter(first_hostile..first_holder));
    cluster.run_for(STEADY_DURATION)?;
    let (holders, joiners) = cluster.nodes[first_holder..].split_at(options.holder_count.into());
    Ok(JoinReport::new(holders, joiners, history, bound, end_time))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn run_join(arguments: &str) -> JoinReport {
        measure_join(&JoinOptions::parse_from(["join"].into_iter().chain(arguments.split(' '))))
            .unwrap()
    }

    #[test]
    fn swarm_on_home_links_stays_near_the_bound_and_the_needed_bytes() {
        let report = run_join("--joiners 8 --holders 2 --chunks 300 --arrival-seconds 4");
        assert!(report.verified_s.max <= 1.4 * report.bound_s, "{report}");
        assert!(report.received_copies.max <= 1.1, "{report}");
    }

    #[test]
    fn slow_holder_uploads_each_chunk_about_once() {
        let report = run_join("--joiners 8 --holders 1 --holder-up-mbit 1 --chunks 30");
        assert!(report.holder_copies <= 1.2, "{report}");
    }

    #[test]
    fn many_fast_holders_do_not_fill_the_downlink_queue_of_a_joiner() {
        let report = run_join("--joiners 1 --holders 24 --holder-up-mbit 1000 --chunks 1000");
        let [during, after] = [0, 1].map(|index| report.joiner_block_ms[index].p50);
        assert!(
            during <= after + 20.0 && report.verified_s.max <= 1.4 * report.bound_s,
            "{report}"
        );
    }

    #[test]
    fn many_holders_do_not_delay_a_join_on_a_slow_downlink() {
        for holder_count in [3, 32] {
            let report = run_join(&format!(
                "--joiners 1 --holders {holder_count} --joiner-up-mbit 1 --chunks 6"
            ));
            assert!(report.verified_s.max <= 2.0 * report.bound_s, "{holder_count}: {report}");
        }
    }
}
