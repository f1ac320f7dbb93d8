//! Gives each process its directories and its command line.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_node::builder::BuilderKey;
use cassowary_state::{derive_builder_secret_key, derive_secret_key};
use cassowary_storage::{HISTORY_DIRECTORY, KeyStore, create_marker_directory, write_consent};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, GENESIS_FILE, KEY_HINTS_FILE, NetworkConfig, Rules, Schedule};
use clap::ValueEnum;

use super::layout::Layout;
use super::ledger::HistoryTip;
use super::plan::{Plan, ProcessPlan, parse_loopback_ip};
use super::scenario::Role;
use crate::generator::GeneratedHistory;

/// Hostile peers that each joiner dials besides the boot nodes.
const HOSTILE_PEERS_PER_JOINER: usize = 4;

pub struct Setup<'a> {
    pub plan: &'a Plan,
    pub layout: &'a Layout,
    pub history: &'a GeneratedHistory,
    /// `None` if the network stays at chain version 1.
    pub tip: Option<&'a HistoryTip>,
}

fn format_path(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}

fn write_secret(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    fs::File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(contents)
}

impl Setup<'_> {
    pub fn create_directories(&self, process: &ProcessPlan) -> anyhow::Result<()> {
        let (scenario, config) = (&self.plan.scenario, self.history.get_config());
        let keys_directory = self.layout.get_keys_directory(process);
        let data_directory = self.layout.get_data_directory(process);
        fs::create_dir_all(&keys_directory)?;
        fs::create_dir_all(&data_directory)?;
        // With the markers of an earlier run at this path, a joiner would count as a wiped node and wait for a nonce.
        let keys_path = keys_directory.canonicalize()?;
        if let Ok(path) = create_marker_directory(&keys_path, config.genesis_block_root) {
            fs::remove_dir_all(path)?;
        }
        if self.plan.get_class(process).accepts_copy {
            write_consent(&create_marker_directory(&keys_path, config.genesis_block_root)?)?;
        }
        match (process.role, self.plan.get_class(process).has_history) {
            (Role::Node | Role::Hostile | Role::Relay, true) => {
                ensure!(
                    self.history.get_data_directory().join(HISTORY_DIRECTORY).exists(),
                    "{} holds the history, but the cache has only the exported part of it",
                    process.name
                );
                self.history.copy_data_directory(&data_directory)?
            }
            (Role::Node | Role::Hostile | Role::Relay, false) => {
                self.history.copy_chain_directory(&data_directory)?
            }
            (Role::Joiner | Role::Builder | Role::Signer, _) => {}
        }
        if process.has_node_key() {
            write_secret(&keys_directory.join("node_key"), &self.plan.derive_node_key(process))?;
        }
        let own_node = process.signer_index.map(|_| process);
        for node in self.plan.iter_attached_nodes(process).chain(own_node) {
            let token = hash_parts(&[b"signer token", &self.plan.derive_node_key(node)]);
            write_secret(&self.layout.get_token_file(process, node), token.to_string().as_bytes())?;
        }
        if process.role == Role::Builder {
            let earlier_processes =
                self.plan.processes.iter().take_while(|other| other.name != process.name);
            let builder_index =
                earlier_processes.filter(|other| other.role == Role::Builder).count() as u64;
            let secret_key = derive_builder_secret_key(scenario.seed, builder_index);
            BuilderKey { builder_index, secret_key }
                .save(&self.layout.get_builder_key_file(process), config)?;
        } else if process.is_honest_node() || process.role == Role::Signer {
            let create_key =
                |index: u32| (Some(index), derive_secret_key(scenario.seed, index.into()));
            let indices = process.validators.clone().filter(|index| self.plan.is_online(*index));
            let keys = match self.tip {
                Some(tip) => tip.list_keys(self.plan, process),
                None => indices.map(create_key).collect(),
            };
            if !keys.is_empty() || !process.validators.is_empty() {
                let first_slot = scenario.history_slots;
                KeyStore::create_directory_with_marker(&keys_directory, config, keys, first_slot)?;
            }
        }
        Ok(())
    }

    /// Gives each process of the host that upgrades late `config` without its last upgrade.
    pub fn write_outdated_network_files(
        &self,
        config: &NetworkConfig,
        host_index: usize,
    ) -> anyhow::Result<()> {
        let processes = self.plan.processes.iter().filter(|it| it.host_index == host_index);
        for process in processes.filter(|process| self.plan.upgrades_late(process)) {
            let path = self.layout.get_own_network_file(process);
            let (_, upgrades) =
                config.schedule.get_upgrades().split_last().context("no upgrade")?;
            let first_slot = config.schedule.get_first_archived_payload_slot(&Rules::default());
            let schedule = Schedule::new(upgrades.into())?
                .with_first_archived_payload_slot(first_slot.unwrap_or(0));
            NetworkConfig { schedule, ..config.clone() }.save(&path)?;
            for name in [GENESIS_FILE, KEY_HINTS_FILE] {
                symlink(self.layout.get_root().join(name), path.with_file_name(name))?;
            }
        }
        Ok(())
    }

    /// Returns the checkpoint that `process` joins from, or falls back on after losing its disk.
    fn get_checkpoint(&self, process: &ProcessPlan) -> anyhow::Result<Checkpoint> {
        let class = self.plan.get_class(process);
        let spread = class.checkpoint_spread_epochs as usize;
        let age = class.checkpoint_age_epochs as usize + process.member_index % (spread + 1);
        let checkpoints = self.history.get_checkpoints();
        ensure!(
            age < checkpoints.len(),
            "a checkpoint {age} epochs old precedes the generated history"
        );
        Ok(checkpoints[checkpoints.len() - 1 - age])
    }

    /// Yields the hostile peers that a joiner dials. Every one is dialled if there are enough joiners.
    fn iter_hostile_peers(&self, process: &ProcessPlan) -> impl Iterator<Item = &ProcessPlan> {
        let peers = self.plan.processes.iter().filter(|peer| {
            peer.role == Role::Hostile && self.plan.get_class(peer).floods.is_empty()
        });
        let total_count = peers.clone().count();
        let count = if process.role == Role::Joiner { HOSTILE_PEERS_PER_JOINER } else { 0 };
        peers
            .cycle()
            .skip(process.member_index * count % total_count.max(1))
            .take(count.min(total_count))
    }

    pub fn build_argv(&self, process: &ProcessPlan) -> anyhow::Result<Vec<String>> {
        let (scenario, class) = (&self.plan.scenario, self.plan.get_class(process));
        let flood = class.get_flood(process.member_index);
        let subcommand = match process.role {
            Role::Node | Role::Joiner | Role::Relay if self.plan.needs_environment(process) => {
                "devnet-node"
            }
            Role::Node | Role::Joiner | Role::Relay => "node",
            Role::Builder => "devnet-builder",
            Role::Signer => "signer",
            Role::Hostile if flood.is_some() => "flood-peer",
            Role::Hostile => "hostile-peer",
        };
        let mut argv = vec![format_path(&std::env::current_exe()?), subcommand.into()];
        let mut add = |name: &str, value: String| argv.extend([format!("--{name}"), value]);
        if subcommand.starts_with("devnet-") {
            add("dir", format_path(self.layout.get_root()));
            add("name", process.name.clone());
        }
        if process.role == Role::Builder {
            return Ok(argv);
        }
        let network_file = match self.plan.upgrades_late(process) {
            true => self.layout.get_own_network_file(process),
            false => self.layout.get_network_file(),
        };
        add("network", format_path(&network_file));
        let host = &self.plan.hosts[process.host_index];
        let listen_host = if parse_loopback_ip(host).is_some() { host } else { "0.0.0.0" };
        add("listen", format!("{listen_host}:{}", process.listen_port));
        if process.role == Role::Signer {
            add("keys-dir", format_path(&self.layout.get_keys_directory(process)));
            add("api", process.get_api_address());
            for node in self.plan.iter_attached_nodes(process) {
                add("token-file", format_path(&self.layout.get_token_file(process, node)));
            }
            return Ok([argv, class.arguments.clone()].concat());
        }
        add("data-dir", format_path(&self.layout.get_data_directory(process)));
        if let Some(signer_index) = process.signer_index {
            add("signer", self.plan.get_address(&self.plan.processes[signer_index]));
            add("signer-token-file", format_path(&self.layout.get_token_file(process, process)));
        }
        for peer in self.iter_hostile_peers(process).chain(self.plan.iter_boot_nodes(process)) {
            add("peer", self.plan.get_address(peer));
        }
        if process.role == Role::Hostile {
            add("seed", scenario.seed.to_string());
            let (name, value) = match flood {
                Some(flood) => ("flood", flood.to_possible_value()),
                None => {
                    ("behaviour", class.get_behaviour(process.member_index).to_possible_value())
                }
            };
            add(name, value.context("the behaviour has no name")?.get_name().into());
            if flood.is_some() {
                add("first-validator", process.validators.start.to_string());
                add("validator-count", process.validators.len().to_string());
                let targets = self.plan.processes.iter().filter(|other| {
                    let has_clients = !self.plan.get_class(other).light_clients.is_empty();
                    (other.role == Role::Joiner || has_clients)
                        && other.host_index == process.host_index
                });
                targets.for_each(|target| add("api", target.get_api_address()));
            }
            add("observation-file", format_path(&self.layout.get_observation_file(process)));
        } else {
            add("keys-dir", format_path(&self.layout.get_keys_directory(process)));
            add("api", process.get_api_address());
            add("checkpoint", self.get_checkpoint(process)?.to_string());
            let retention = if class.has_history { scenario.payload_retention } else { 0 };
            add("payload-retention", retention.to_string());
            for (name, limit) in
                [("upload-limit", class.upload_mbit), ("download-limit", class.download_mbit)]
            {
                limit.into_iter().for_each(|limit| add(name, limit.to_string()));
            }
        }
        for slots in self.plan.list_paused_slots().into_iter().filter(|_| flood.is_some()) {
            argv.extend(["--pause".into(), slots.start.to_string(), slots.end.to_string()]);
        }
        if process.has_node_key() && !class.accepts_inbound {
            argv.push("--no-listen".into());
        }
        argv.extend(class.arguments.iter().cloned());
        Ok(argv)
    }
}
