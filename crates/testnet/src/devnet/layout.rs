//! The files of a test network's directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use cassowary_types::NETWORK_FILE;

use super::plan::{Plan, ProcessPlan};
use super::scenario::Scenario;

/// Marks a directory whose previous run may be deleted.
const MARKER_FILE: &str = ".cassowary-devnet";

/// The inputs from which a plan is computed.
#[derive(serde::Serialize, serde::Deserialize)]
struct PlanFile {
    scenario: Scenario,
    hosts: Vec<String>,
    base_port: u16,
}

#[derive(Clone, Debug)]
pub struct Layout(PathBuf);

impl Layout {
    pub fn new(directory: &Path) -> anyhow::Result<Self> {
        Ok(Self(std::path::absolute(directory)?))
    }

    /// Locks the directory until the returned file is dropped, and removes the previous run but not
    /// the cached histories. Refuses a directory with other contents.
    pub fn reset(&self) -> anyhow::Result<fs::File> {
        let directory = self.0.display();
        fs::create_dir_all(&self.0).with_context(|| format!("cannot create {directory}"))?;
        let marker_path = self.0.join(MARKER_FILE);
        ensure!(
            marker_path.exists() || fs::read_dir(&self.0)?.next().is_none(),
            "{directory} is not empty and holds no earlier devnet; choose another --dir"
        );
        let marker = self.lock()?;
        for path in [self.get_processes_directory(), self.get_records_directory()] {
            if path.exists() {
                fs::remove_dir_all(&path)?;
            }
            fs::create_dir(&path)?;
        }
        let page_file = self.get_report_file().with_extension("html");
        for path in [self.get_cluster_file(), self.get_report_file(), page_file] {
            if path.exists() {
                fs::remove_file(&path)?;
            }
        }
        Ok(marker)
    }

    /// Locks the directory until the returned file is dropped.
    pub fn lock(&self) -> anyhow::Result<fs::File> {
        let marker = fs::File::create(self.0.join(MARKER_FILE))?;
        marker
            .try_lock()
            .with_context(|| format!("another devnet is using {}", self.0.display()))?;
        Ok(marker)
    }

    pub fn get_cache_directory(&self) -> PathBuf {
        self.0.join("cache")
    }

    pub fn get_network_file(&self) -> PathBuf {
        self.0.join(NETWORK_FILE)
    }

    /// The network file of a process that upgrades late. It has its own schedule beside it.
    pub fn get_own_network_file(&self, process: &ProcessPlan) -> PathBuf {
        self.get_process_directory(process).join(NETWORK_FILE)
    }

    pub fn get_cluster_file(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    /// Holds the hosts' addresses, so that a node can restart while a name does not resolve.
    pub fn get_hosts_file(&self) -> PathBuf {
        self.0.join("hosts.json")
    }

    pub fn get_report_file(&self) -> PathBuf {
        self.0.join("report.json")
    }

    /// Holds everything that the checker needs from this host.
    pub fn get_records_directory(&self) -> PathBuf {
        self.0.join("records")
    }

    pub fn get_root(&self) -> &Path {
        &self.0
    }

    fn get_processes_directory(&self) -> PathBuf {
        self.0.join("processes")
    }

    pub fn get_process_directory(&self, process: &ProcessPlan) -> PathBuf {
        self.get_processes_directory().join(&process.name)
    }

    pub fn get_data_directory(&self, process: &ProcessPlan) -> PathBuf {
        self.get_process_directory(process).join("data")
    }

    pub fn get_keys_directory(&self, process: &ProcessPlan) -> PathBuf {
        self.get_process_directory(process).join("keys")
    }

    pub fn get_log_file(&self, process: &ProcessPlan) -> PathBuf {
        self.get_process_directory(process).join("log")
    }

    /// Holds the token of `node` for `owner`, which is that node or its signer.
    pub fn get_token_file(&self, owner: &ProcessPlan, node: &ProcessPlan) -> PathBuf {
        self.get_process_directory(owner).join(format!("{}.token", node.name))
    }

    pub fn get_builder_key_file(&self, process: &ProcessPlan) -> PathBuf {
        self.get_keys_directory(process).join("builder_key.json")
    }

    /// Holds what a builder, a hostile peer or a `devnet-node` reports about its own actions.
    pub fn get_observation_file(&self, process: &ProcessPlan) -> PathBuf {
        self.get_process_directory(process).join("observations.jsonl")
    }

    /// Holds the copies of the data and keys directories that fault `fault_index` restores.
    pub fn get_snapshot_directory(&self, process: &ProcessPlan, fault_index: usize) -> PathBuf {
        self.get_process_directory(process).join(format!("snapshot-{fault_index}"))
    }

    pub fn write_plan(&self, plan: &Plan) -> anyhow::Result<()> {
        let Plan { scenario, hosts, base_port, .. } = plan.clone();
        write_json(&self.0.join("plan.json"), &PlanFile { scenario, hosts, base_port })
    }

    pub fn read_plan(&self) -> anyhow::Result<Plan> {
        let file: PlanFile = read_json(&self.0.join("plan.json"))?;
        Plan::new(file.scenario, file.hosts, file.base_port).context("plan.json is invalid")
    }
}

pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces `path` atomically, so that a reader never sees a partial file.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_vec_pretty(value)?)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
