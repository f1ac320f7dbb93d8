//! Expands a scenario into processes. Every host computes the same plan.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, ensure};
use cassowary_links::{AccessLink, Host, Path, Region, Topology};
use cassowary_network::derive_peer_id;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::PeerId;
use cassowary_types::{Slot, ValidatorIndex};

use super::scenario::{FaultKind, NodeClass, OperationLoad, Role, Scenario};
use super::schedule::{ScheduledFault, build_schedule};

const DEFAULT_BOOT_NODE_COUNT: usize = 4;
/// Nodes on the builder's host that it bids and reveals through.
const BUILDER_NODE_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub struct ProcessPlan {
    /// Index into the plan's processes.
    pub index: usize,
    pub name: String,
    pub role: Role,
    pub class_index: usize,
    /// Index among the members of the class.
    pub member_index: usize,
    pub host_index: usize,
    pub site_index: usize,
    pub listen_port: u16,
    /// A loopback address.
    pub api_ip: Ipv4Addr,
    pub api_port: u16,
    /// The process hosts those of these validators that are online.
    pub validators: Range<ValidatorIndex>,
    /// The index of the signer that the node uses.
    pub signer_index: Option<usize>,
    /// Whether another process hosts the same validators.
    pub is_byzantine: bool,
    /// The run slot at which the process starts. Zero is before the run.
    pub start_slot: f64,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub hosts: Vec<String>,
    pub base_port: u16,
    pub processes: Vec<ProcessPlan>,
    /// The region and the link of each process, if the scenario has links.
    pub topology: Option<Topology>,
    pub faults: Vec<ScheduledFault>,
    /// Indices of the processes from which every process discovers the network.
    pub boot_nodes: Vec<usize>,
}

impl ProcessPlan {
    /// Returns whether the process runs the node's own code, and has an API.
    pub fn is_honest_node(&self) -> bool {
        matches!(self.role, Role::Node | Role::Joiner)
    }

    /// Returns whether the process is a node or a faulty relay, whose peer id the plan derives.
    pub fn has_node_key(&self) -> bool {
        self.is_honest_node() || self.role == Role::Relay
    }

    /// Returns whether the process publishes votes, of its own keys or of its signer's.
    pub fn has_duties(&self) -> bool {
        !self.validators.is_empty() || self.signer_index.is_some()
    }

    /// Returns the index of the process with the keys and the signing record of this node's votes.
    pub fn get_key_holder_index(&self) -> usize {
        self.signer_index.unwrap_or(self.index)
    }

    pub fn get_api_address(&self) -> String {
        format!("{}:{}", self.api_ip, self.api_port)
    }

    pub fn get_api_url(&self) -> String {
        format!("http://{}", self.get_api_address())
    }
}

/// Returns each member's weight in the division of the validators.
fn compute_stake_weights(class: &NodeClass) -> Vec<f64> {
    let get_weight = |rank: usize| (rank as f64).powf(-class.stake_exponent);
    let total: f64 = (1..=class.count).map(get_weight).sum();
    (1..=class.count).map(|rank| class.stake * get_weight(rank) / total).collect()
}

pub(super) fn parse_loopback_ip(host: &str) -> Option<Ipv4Addr> {
    host.parse().ok().filter(Ipv4Addr::is_loopback)
}

/// Parses `INDEX` or `FIRST..LAST`.
fn parse_index_range(text: &str) -> Option<RangeInclusive<usize>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

impl Plan {
    pub fn new(scenario: Scenario, hosts: Vec<String>, base_port: u16) -> anyhow::Result<Self> {
        scenario.validate()?;
        let (processes, faults, boot_nodes) = Default::default();
        let mut plan =
            Self { scenario, hosts, base_port, processes, topology: None, faults, boot_nodes };
        plan.processes = plan.place_processes()?;
        plan.topology = plan.scenario.has_links().then(|| plan.build_topology());
        for builder in plan.processes.iter().filter(|process| process.role == Role::Builder) {
            ensure!(
                !plan.list_builder_nodes(builder).is_empty(),
                "{} is on host {}, which runs no node; set the hosts of its class",
                builder.name,
                builder.host_index
            );
        }
        plan.duplicate_keys()?;
        plan.attach_signers()?;
        plan.faults = build_schedule(&plan)?;
        for (index, load) in plan.scenario.operations.iter().enumerate() {
            plan.select_operation_node(load).with_context(|| format!("operation {index}"))?;
        }
        plan.boot_nodes = plan.select_boot_nodes().context("boot_nodes")?;
        Ok(plan)
    }

    fn place_processes(&self) -> anyhow::Result<Vec<ProcessPlan>> {
        let Self { scenario, hosts, .. } = self;
        let total_stake: f64 = scenario.classes.iter().flat_map(compute_stake_weights).sum();
        let get_boundary = |stake: f64| {
            (stake / total_stake * scenario.validators as f64).round() as ValidatorIndex
        };
        let mut process_counts = vec![0_usize; hosts.len()];
        let mut has_node = vec![false; hosts.len()];
        let mut processes = Vec::new();
        let mut assigned_stake = 0.0;
        for (class_index, class) in scenario.classes.iter().enumerate() {
            let name = class.get_name();
            let [first_host, last_host] = class.hosts.unwrap_or([0, hosts.len().saturating_sub(1)]);
            ensure!(
                first_host <= last_host && last_host < hosts.len(),
                "class {name:?}: hosts is [{first_host}, {last_host}], but the host list has {} entries",
                hosts.len()
            );
            for (member_index, weight) in compute_stake_weights(class).into_iter().enumerate() {
                // A builder uses the API of a node on its own host.
                let is_builder = class.role == Role::Builder;
                let host_index = (first_host..=last_host)
                    .min_by_key(|index| (is_builder && !has_node[*index], process_counts[*index]))
                    .unwrap_or(first_host);
                has_node[host_index] |= class.role == Role::Node;
                let api_port = usize::from(self.base_port) + 2 * process_counts[host_index] + 1;
                let api_port = u16::try_from(api_port).context("base_port leaves too few ports")?;
                process_counts[host_index] += 1;
                let first_validator = get_boundary(assigned_stake);
                assigned_stake += weight;
                let [first_slot, last_slot] = class.start_slots.map(|slot| slot as f64);
                let start_share = member_index as f64 / class.count as f64;
                let site_key = if hosts.len() == 1 { processes.len() } else { host_index };
                processes.push(ProcessPlan {
                    index: processes.len(),
                    name: format!("{name}-{member_index}"),
                    role: class.role,
                    class_index,
                    member_index,
                    host_index,
                    site_index: site_key % scenario.sites.count,
                    listen_port: api_port - 1,
                    api_ip: parse_loopback_ip(&hosts[host_index]).unwrap_or(Ipv4Addr::LOCALHOST),
                    api_port,
                    validators: first_validator..get_boundary(assigned_stake),
                    signer_index: None,
                    is_byzantine: !class.floods.is_empty(),
                    start_slot: first_slot + (last_slot - first_slot) * start_share,
                });
            }
        }
        Ok(processes)
    }

    fn build_topology(&self) -> Topology {
        let seed = self.scenario.seed;
        let hosts =
            self.processes.iter().zip(Region::draw_sequence(seed)).map(|(process, region)| {
                let (class, index) = (self.get_class(process), process.member_index);
                // A signer's nodes are redundant only if they are far apart.
                let attached_region = process.signer_index.and_then(|signer_index| {
                    let mut nodes = self.iter_attached_nodes(&self.processes[signer_index]);
                    Region::iter_in_rotation().nth(nodes.position(|it| it.index == process.index)?)
                });
                Host {
                    region: class.get_region(index).or(attached_region).unwrap_or(region),
                    link: class.get_link(index),
                }
            });
        Topology { hosts: hosts.collect(), seed }
    }

    fn duplicate_keys(&mut self) -> anyhow::Result<()> {
        for index in 0..self.processes.len() {
            let process = &self.processes[index];
            let Some(class_name) = &self.get_class(process).duplicates_keys_of else { continue };
            let name = format!("{class_name}-{}", process.member_index);
            let original = self.processes[..index].iter().position(|other| other.name == name);
            let original = original
                .with_context(|| format!("duplicates_keys_of: no earlier process is {name:?}"))?;
            self.processes[index].validators = self.processes[original].validators.clone();
            self.processes[index].is_byzantine = true;
            self.processes[original].is_byzantine = true;
        }
        Ok(())
    }

    fn attach_signers(&mut self) -> anyhow::Result<()> {
        for index in 0..self.processes.len() {
            let process = &self.processes[index];
            let Some(class_name) = &self.get_class(process).signer else { continue };
            let signers = Vec::from_iter(self.processes[..index].iter().filter(|other| {
                other.role == Role::Signer && self.get_class(other).get_name() == *class_name
            }));
            ensure!(
                !signers.is_empty(),
                "signer: no earlier class with that role is {class_name:?}"
            );
            self.processes[index].signer_index =
                Some(signers[process.member_index % signers.len()].index);
        }
        for signer in self.processes.iter().filter(|process| process.role == Role::Signer) {
            let has_node = self.iter_attached_nodes(signer).next().is_some();
            ensure!(has_node, "no node uses {}; set signer in a later class", signer.name);
        }
        Ok(())
    }

    pub fn iter_attached_nodes(&self, signer: &ProcessPlan) -> impl Iterator<Item = &ProcessPlan> {
        self.processes.iter().filter(|process| process.signer_index == Some(signer.index))
    }

    fn select_boot_nodes(&self) -> anyhow::Result<Vec<usize>> {
        if !self.scenario.boot_nodes.is_empty() {
            return Ok(self.select_processes(&self.scenario.boot_nodes)?.into_iter().collect());
        }
        let nodes = self.processes.iter().filter(|process| {
            process.role == Role::Node
                && process.start_slot == 0.0
                && self.get_class(process).accepts_inbound
        });
        Ok(nodes.take(DEFAULT_BOOT_NODE_COUNT).map(|process| process.index).collect())
    }

    /// Returns the indices of the processes that any of `selectors` names. A selector is `all`,
    /// `CLASS`, `CLASS-RANGE`, `host:RANGE`, `site:RANGE` or `region:RANGE`; a range
    /// is `INDEX` or `FIRST..LAST`.
    pub fn select_processes(&self, selectors: &[String]) -> anyhow::Result<BTreeSet<usize>> {
        let class_names: Vec<_> = self.scenario.classes.iter().map(NodeClass::get_name).collect();
        let mut indices = BTreeSet::new();
        for selector in selectors {
            let (name, range) = match selector.split_once(['-', ':']) {
                Some((name, range)) => (name, parse_index_range(range)),
                None => (selector.as_str(), Some(0..=usize::MAX)),
            };
            let range =
                range.with_context(|| format!("selector {selector:?} has no valid range"))?;
            let is_selected = |process: &&ProcessPlan| match name {
                "host" if selector.contains(':') => range.contains(&process.host_index),
                "site" if selector.contains(':') => range.contains(&process.site_index),
                "region" if selector.contains(':') => {
                    self.topology.as_ref().is_some_and(|topology| {
                        range.contains(&(topology.hosts[process.index].region as usize))
                    })
                }
                "all" => range.contains(&process.index),
                _ => {
                    class_names[process.class_index] == name
                        && range.contains(&process.member_index)
                }
            };
            let mut selected = self.processes.iter().filter(is_selected).peekable();
            ensure!(selected.peek().is_some(), "selector {selector:?} selects no process");
            indices.extend(selected.map(|process| process.index));
        }
        Ok(indices)
    }

    /// Yields the boot nodes that `process` dials. Those of a boot node follow it in the list, so
    /// that all boot nodes are connected.
    pub fn iter_boot_nodes(&self, process: &ProcessPlan) -> impl Iterator<Item = &ProcessPlan> {
        let (own_index, count) = (process.index, self.boot_nodes.len());
        let first_offset =
            self.boot_nodes.binary_search(&own_index).unwrap_or(own_index % count.max(1));
        let indices = self.boot_nodes.iter().cycle().skip(first_offset).take(count);
        let indices = indices.filter(move |index| **index != own_index);
        indices.take(self.scenario.boot_nodes_per_process).map(|index| &self.processes[*index])
    }

    /// Returns the nodes whose API `builder` uses. That traffic takes no link, so with links it is
    /// one node, with the fastest uplink on the builder's host.
    pub fn list_builder_nodes(&self, builder: &ProcessPlan) -> Vec<&ProcessPlan> {
        let nodes = self.processes.iter();
        let nodes =
            nodes.filter(|node| node.role == Role::Node && node.host_index == builder.host_index);
        let get_rate = |node: &ProcessPlan| self.get_link(node).map_or(0.0, |link| link.up_mbit);
        let max_rate = nodes.clone().map(get_rate).fold(0.0, f64::max);
        let count = if self.topology.is_some() { 1 } else { BUILDER_NODE_COUNT };
        let nodes = nodes.filter(|node| get_rate(node) == max_rate).cycle();
        nodes.skip(builder.member_index * count).take(count).collect()
    }

    pub fn get_link(&self, process: &ProcessPlan) -> Option<AccessLink> {
        Some(self.topology.as_ref()?.hosts[process.index].link)
    }

    /// Returns the one-way delay and the loss between two processes, by their regions or sites.
    pub fn get_path(&self, first: &ProcessPlan, second: &ProcessPlan) -> Path {
        let sites = &self.scenario.sites;
        let round_trip_ms = match &self.topology {
            Some(topology) => return topology.get_path(first.index, second.index),
            None if sites.external && first.host_index == second.host_index => 0,
            None if first.site_index == second.site_index => sites.local_round_trip_ms,
            None => sites.round_trip_ms,
        };
        Path { delay: Duration::from_millis(round_trip_ms) / 2, loss_percent: 0.0 }
    }

    pub fn has_emulated_paths(&self) -> bool {
        let sites = &self.scenario.sites;
        sites.has_emulated_delay() || (self.topology.is_some() && !sites.external)
    }

    pub fn find_process(&self, name: &str) -> anyhow::Result<&ProcessPlan> {
        let process = self.processes.iter().find(|process| process.name == name);
        process.with_context(|| format!("the plan has no process {name:?}"))
    }

    pub fn get_class(&self, process: &ProcessPlan) -> &NodeClass {
        &self.scenario.classes[process.class_index]
    }

    pub fn get_address(&self, process: &ProcessPlan) -> String {
        format!("{}:{}", self.hosts[process.host_index], process.listen_port)
    }

    /// Returns the seed of a node's identity, by which link conditions name it.
    pub fn derive_node_key(&self, process: &ProcessPlan) -> [u8; 32] {
        hash_parts(&[b"node key", &self.scenario.seed.to_le_bytes(), process.name.as_bytes()]).0
    }

    pub fn derive_peer_id(&self, process: &ProcessPlan) -> PeerId {
        derive_peer_id(self.derive_node_key(process))
    }

    /// A validator that the history has added runs where its index, modulo the genesis count, does.
    pub fn is_hosted_by(&self, process: &ProcessPlan, validator: u64) -> bool {
        process.validators.contains(&((validator % self.scenario.validators as u64) as u32))
    }

    /// Returns the index of the process to which `load` is submitted.
    pub fn select_operation_node(&self, load: &OperationLoad) -> anyhow::Result<usize> {
        let indices = self.select_processes(&[load.node.clone().unwrap_or("all".into())])?;
        let mut nodes = indices.into_iter().filter(|index| self.processes[*index].is_honest_node());
        nodes.next().context("node selects no honest node")
    }

    /// Returns false for `offline_share` of the validators, which are evenly spaced.
    pub fn is_online(&self, validator: ValidatorIndex) -> bool {
        let count_offline =
            |count: u32| (f64::from(count) * self.scenario.votes.offline_share) as u64;
        count_offline(validator) == count_offline(validator + 1)
    }

    /// Yields the faults of `kind` that the launcher applies to `process`.
    pub fn iter_own_faults(
        &self,
        process: &ProcessPlan,
        kind: FaultKind,
    ) -> impl Iterator<Item = &ScheduledFault> {
        let index = process.index;
        self.faults.iter().filter(move |fault| {
            fault.settings.kind == kind && !fault.settings.external && fault.affects(index)
        })
    }

    /// Yields the faults after which `process` may have to catch up.
    pub fn iter_disturbances(
        &self,
        process: &ProcessPlan,
    ) -> impl Iterator<Item = &ScheduledFault> {
        let index = process.index;
        let faults = self.faults.iter().filter(move |fault| fault.affects(index));
        faults.filter(|fault| fault.settings.kind != FaultKind::PauseProposals)
    }

    /// Returns whether `process` starts without the last upgrade of the schedule.
    pub fn upgrades_late(&self, process: &ProcessPlan) -> bool {
        self.iter_own_faults(process, FaultKind::Kill).any(|fault| fault.settings.installs_upgrade)
    }

    /// Returns the slots of `fault`, counted from genesis.
    pub fn get_chain_slots(&self, fault: &ScheduledFault) -> Range<Slot> {
        let offset = self.scenario.history_slots;
        offset + fault.slots.start as Slot..offset + fault.slots.end as Slot
    }

    /// Returns the slots, counted from genesis, in which nothing is signed.
    pub fn list_paused_slots(&self) -> Vec<Range<Slot>> {
        let pauses =
            self.faults.iter().filter(|fault| fault.settings.kind == FaultKind::PauseProposals);
        pauses.map(|pause| self.get_chain_slots(pause)).collect()
    }

    pub fn needs_emulated_links(&self, process: &ProcessPlan) -> bool {
        self.topology.is_some()
            || self.has_emulated_paths()
            || self.iter_own_faults(process, FaultKind::Partition).next().is_some()
    }

    /// Returns whether the messages that `process` receives pass through a `FaultyChannel`.
    pub fn needs_event_filter(&self, process: &ProcessPlan) -> bool {
        (self.scenario.recording.votes && process.has_duties())
            || self.scenario.recording.times
            || self.iter_own_faults(process, FaultKind::DropPayloads).next().is_some()
    }

    pub fn needs_faulty_channel(&self, process: &ProcessPlan) -> bool {
        let delays_votes = self.scenario.votes.late_share > 0.0
            || self.iter_own_faults(process, FaultKind::HoldVotes).next().is_some();
        self.needs_event_filter(process) || (delays_votes && process.has_duties())
    }

    /// Returns whether `process` runs as `devnet-node` instead of `node`.
    pub fn needs_environment(&self, process: &ProcessPlan) -> bool {
        process.role == Role::Relay
            || self.get_class(process).get_history_limit() < u64::MAX
            || self.needs_emulated_links(process)
            || self.needs_faulty_channel(process)
            || [
                FaultKind::Clock,
                FaultKind::FullDisk,
                FaultKind::SlowDisk,
                FaultKind::LowDisk,
                FaultKind::FailingDisk,
                FaultKind::PauseProposals,
            ]
            .into_iter()
            .any(|kind| self.iter_own_faults(process, kind).next().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_validator_and_port_is_assigned_once() {
        let mut scenario = Scenario { validators: 300_000, ..Scenario::default() };
        scenario.set_count(Role::Node, 3000);
        let hosts = (0..125).map(|index| format!("host{index}")).collect();
        let plan = Plan::new(scenario, hosts, 9000).unwrap();

        let mut next_validator = 0;
        let mut addresses = std::collections::HashSet::new();
        for process in &plan.processes {
            assert_eq!(process.validators.start, next_validator);
            next_validator = process.validators.end;
            assert!(addresses.insert(plan.get_address(process)));
        }
        assert_eq!(next_validator, 300_000);
        assert!((14_000..16_000).contains(&plan.processes[0].validators.len()));
    }
}
