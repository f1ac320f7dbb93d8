//! The network-only mode: thousands of network cores on virtual links, under a slot's messages and
//! without a chain. It measures how fast blocks, payloads and PTC votes spread.

pub(super) mod cluster;
mod machines;
mod report;
#[cfg(test)]
mod tests;
mod workload;

use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cassowary_links::{AccessLink, Topology};
use cassowary_node::builder::RevealMode;
use cassowary_types::constants::{MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};

use self::cluster::Cluster;
use self::machines::Machines;
pub use self::report::PropagationReport;
use self::report::Samples;
use self::workload::{BLOCK_BYTES, REVEAL_OFFSET, SlotPlan, Voters};
use super::SLOT_DURATION;
use super::network::Random;
use crate::hostile::relay::RelayBehaviour;

const MAX_NODE_COUNT: usize = 20_000;
const BUILDER_COUNT: usize = 4;
const MAX_FAULTY_PERCENT: usize = 60;
/// Nodes are killed this long before a slot or a reveal, which is too short for any peer to notice.
const KILL_LEAD_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LinkProfile {
    /// A sixth of the nodes, among them the builders, are in data centres. The others have home
    /// links of 100/50 or 50/25 Mbit/s with 0.25% loss.
    Home,
    /// Every link has 100/50 Mbit/s.
    Uniform,
    /// Every link has 100/50 Mbit/s with 0.25% loss.
    UniformLossy,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct PropagationOptions {
    /// The number of nodes.
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 120)]
    pub node_count: usize,
    /// The nodes' access links. Nodes are spread over five regions.
    #[arg(long, default_value = "home")]
    pub links: LinkProfile,
    /// The sizes of the payloads, which are incompressible.
    #[arg(long, value_name = "KIB,...", value_delimiter = ',', default_value = "91,727")]
    pub payload_kib: Vec<usize>,
    /// The size of the measured slots' blocks on the wire.
    #[arg(long, value_name = "BYTES", default_value_t = BLOCK_BYTES)]
    pub block_bytes: usize,
    /// Builders send the ciphertext only at the reveal, with parity.
    #[arg(long)]
    pub unsealed: bool,
    /// Builders reveal plain envelopes, which have no parity.
    #[arg(long, conflicts_with = "unsealed")]
    pub plain: bool,
    /// The measured slots for each size, each with another proposer and builder.
    #[arg(long = "slots", value_name = "COUNT", default_value_t = 4)]
    pub slot_count: u16,
    /// Slots with empty payloads before the first measured one, and after each kill.
    #[arg(long = "warm-up-slots", value_name = "COUNT", default_value_t = 8)]
    pub warm_up_slot_count: u16,
    /// The share of nodes that forward nothing.
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    pub silent_percent: usize,
    /// The share of nodes that forward blocks and announce the rest without sending it.
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    pub lying_percent: usize,
    /// The share of nodes that are killed 100 ms before each measured slot, and restart after it.
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    pub killed_percent: usize,
    /// Kills those nodes 100 ms before the reveal instead.
    #[arg(long)]
    pub kill_at_reveal: bool,
    /// Each node takes as long to verify and import messages as it would under BLS with a million validators.
    #[arg(long)]
    pub bls_delays: bool,
    /// Multiplies those times, as when that many nodes share a core.
    #[arg(long, value_name = "FACTOR", default_value_t = 1, requires = "bls_delays")]
    pub cpu_slowdown: u8,
    /// The nodes whose datagrams share one machine's queue. Default: no such queue.
    #[arg(long, value_name = "COUNT")]
    pub nodes_per_machine: Option<NonZeroUsize>,
    /// The datagrams that the fastest such machine passes in a second, in both directions together. The slowest
    /// passes half as many.
    #[arg(long, value_name = "COUNT", default_value = "100000", requires = "nodes_per_machine")]
    pub machine_datagram_rate: NonZeroU32,
    /// The cores that the nodes of such a machine share. Those of the slowest are half as fast. Default: one for each node.
    #[arg(long, value_name = "COUNT", requires = "nodes_per_machine")]
    pub cores_per_machine: Option<NonZeroU32>,
    /// Selects the topology and the run.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl PropagationOptions {
    fn check_limits(&self) -> Result<()> {
        ensure!(
            (12..=MAX_NODE_COUNT).contains(&self.node_count),
            "--nodes is {}, expected 12 to {MAX_NODE_COUNT}",
            self.node_count
        );
        let max_kib = MAX_PAYLOAD_BYTES / 1024;
        for kib in &self.payload_kib {
            ensure!(
                (1..=max_kib).contains(kib),
                "--payload-kib has {kib}, expected 1 to {max_kib}"
            );
        }
        ensure!(
            self.block_bytes <= MAX_BLOCK_BYTES / 2,
            "--block-bytes is {}, expected at most {}",
            self.block_bytes,
            MAX_BLOCK_BYTES / 2
        );
        ensure!(self.slot_count > 0, "--slots is 0, expected at least 1");
        let percents = [self.silent_percent, self.lying_percent, self.killed_percent];
        let percent = percents.into_iter().fold(0, usize::saturating_add);
        ensure!(
            percent <= MAX_FAULTY_PERCENT,
            "{percent}% of the nodes are silent, lying or killed, expected at most {MAX_FAULTY_PERCENT}%"
        );
        Ok(())
    }

    fn create_topology(&self) -> Topology {
        let link = match self.links {
            LinkProfile::Home => return Topology::new_reference(self.node_count, self.seed),
            LinkProfile::Uniform => AccessLink::UNIFORM,
            LinkProfile::UniformLossy => AccessLink::HOME,
        };
        Topology::new_worldwide(std::iter::repeat_n(link, self.node_count), self.seed)
    }
}

/// Runs on the current thread pool. The result depends only on `options`.
pub fn measure_propagation(options: &PropagationOptions) -> Result<PropagationReport> {
    options.check_limits()?;
    let (topology, mut random) = (options.create_topology(), Random::seed_from_u64(options.seed));
    let mut honest_hosts: Vec<_> = (0..options.node_count).collect();
    honest_hosts.shuffle(&mut random);
    let [silent_hosts, lying_hosts] =
        [options.silent_percent, options.lying_percent].map(|percent| {
            honest_hosts.split_off(honest_hosts.len() - options.node_count * percent / 100)
        });
    let get_uplink = |host: &usize| topology.hosts[*host].link.up_mbit;
    let best_uplink = honest_hosts.iter().map(get_uplink).fold(0.0, f64::max);
    let mut builders: Vec<_> =
        honest_hosts.iter().copied().filter(|host| get_uplink(host) == best_uplink).collect();
    builders.truncate(BUILDER_COUNT);
    let mode = match (options.plain, options.unsealed) {
        (true, _) => RevealMode::Plain,
        (false, true) => RevealMode::Unsealed,
        (false, false) => RevealMode::Sealed,
    };
    let killed_count = options.node_count * options.killed_percent / 100;
    let voters = Voters::draw(&honest_hosts[..honest_hosts.len() - killed_count], &mut random);
    let mut killable_hosts = honest_hosts.clone();
    killable_hosts.retain(|host| !voters.0.contains_key(host) && !builders.contains(host));

    let mut cluster = Cluster::new(&topology);
    cluster.set_behaviour(&silent_hosts, RelayBehaviour::Silent);
    cluster.set_behaviour(&lying_hosts, RelayBehaviour::Lying);
    if let Some(count) = options.nodes_per_machine {
        let machine_count = options.node_count.div_ceil(count.get());
        cluster.machines = Machines::new(
            machine_count,
            options.machine_datagram_rate.get(),
            options.cores_per_machine,
        );
    }
    cluster.start_nodes()?;
    let cpu_factor = u32::from(options.bls_delays) * u32::from(options.cpu_slowdown);
    let kill_offset =
        if options.kill_at_reveal { REVEAL_OFFSET } else { SLOT_DURATION } - KILL_LEAD_TIME;
    let mut run_slot =
        |cluster: &mut Cluster, payload_bytes, proposers: &[usize], killed_hosts: &[usize]| {
            let proposer = proposers.choose(&mut random).copied().unwrap_or_default();
            builders.rotate_left(1);
            let hosts = [proposer, builders[0], builders[1 % builders.len()]];
            let block_bytes = if payload_bytes == 0 { BLOCK_BYTES } else { options.block_bytes };
            let plan = SlotPlan::new(
                cluster.now,
                hosts,
                [block_bytes, payload_bytes],
                mode,
                &voters,
                &mut random,
            )?;
            let plan = Arc::new(plan);
            cluster.start_slot(&plan, cpu_factor);
            cluster.run_for(kill_offset)?;
            cluster.kill_nodes(killed_hosts);
            cluster.run_for(SLOT_DURATION - kill_offset).map(|()| plan)
        };
    let mut samples = Samples::new(&topology, &voters);
    let mut kill_random = Random::seed_from_u64(!options.seed);
    let mut sizes = Vec::new();
    for payload_bytes in options.payload_kib.iter().map(|kib| kib * 1024) {
        for slot_index in 0..options.slot_count {
            // Nodes that have just restarted are leaves of the trees, so each slot kills others.
            let killed_hosts =
                Vec::from_iter(killable_hosts.sample(&mut kill_random, killed_count).copied());
            let (killed_before_slot, killed_in_slot) =
                killed_hosts.split_at(if options.kill_at_reveal { 0 } else { killed_hosts.len() });
            samples.hosts.clone_from(&honest_hosts);
            samples.hosts.retain(|host| !killed_hosts.contains(host));
            if (sizes.is_empty() && slot_index == 0) || !killed_hosts.is_empty() {
                for _ in 1..options.warm_up_slot_count {
                    run_slot(&mut cluster, 0, &samples.hosts, &[])?;
                }
                run_slot(&mut cluster, 0, &samples.hosts, killed_before_slot)?;
                samples.record_empty_slot(&cluster);
            }
            tracing::info!(payload_bytes, slot_index, "measuring a slot");
            let plan = run_slot(&mut cluster, payload_bytes, &samples.hosts, killed_in_slot)?;
            samples.record_slot(&cluster, &plan);
            killed_hosts.iter().for_each(|host| cluster.start_node(*host));
        }
        sizes.push(samples.take_report(payload_bytes));
    }
    Ok(samples.finish_report(&cluster, sizes))
}
