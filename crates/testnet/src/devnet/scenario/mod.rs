//! The scenario file: the processes of a test network, the load on them and their faults.

mod class;
mod fault;
mod ledger;
mod link;
mod load;

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use cassowary_types::SignatureScheme;
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SLOTS_PER_EPOCH};
use serde::{Deserialize, Serialize};

pub use self::class::{NodeClass, Role};
pub use self::fault::{DiskState, Fault, FaultKind, KeysState, MIN_PROPOSAL_PAUSE_SLOTS};
pub use self::ledger::{Ledger, OperationKind, OperationLoad};
pub use self::load::{LightClientLoad, OldReadKind, OldReadLoad, PayloadLoad, Sites, VoteLoad};
use crate::generator::BUILDER_COUNT;

const MAX_PROCESS_COUNT: usize = 20_000;
const MAX_SLOT_COUNT: u64 = 100_000_000;
/// A shorter history is complete before a joiner has met every peer, and has no period record.
pub const MIN_ATTACKED_HISTORY_SLOTS: u64 = 8192;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Names the run in its report. Defaults to the name of the file.
    pub name: String,
    pub seed: u64,
    pub validators: usize,
    /// Length of the generated history.
    pub history_slots: u64,
    /// Slots without blocks in the middle of each period of the history.
    pub history_gap_slots: u64,
    /// Earlier slots of the generated history have only records.
    pub history_block_slots: Option<u64>,
    pub slot_ms: u64,
    /// Length of the run, which starts at the history's tip.
    pub slots: u64,
    pub signatures: SignatureScheme,
    /// Slots of payloads that the history holds and joiners backfill.
    pub payload_retention: u64,
    /// The median size of those payloads. By default they have about 1 KB.
    pub history_payload_bytes: Option<usize>,
    /// Selectors of the nodes from which processes discover the network. Defaults to the first four.
    pub boot_nodes: Vec<String>,
    /// How many of the boot nodes each process dials.
    pub boot_nodes_per_process: usize,
    pub payloads: PayloadLoad,
    pub votes: VoteLoad,
    pub sites: Sites,
    pub ledger: Ledger,
    pub recording: Recording,
    pub checks: Checks,
    #[serde(rename = "class")]
    pub classes: Vec<NodeClass>,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(rename = "operation")]
    pub operations: Vec<OperationLoad>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// A part of the run with its own latency figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    /// The first and the last run slot.
    pub slots: [u64; 2],
}

/// How often each node is sampled. Its events are always recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Recording {
    pub polls_per_slot: u32,
    /// Slots between requests for a history record and for the head's payload.
    pub probe_interval_slots: u64,
    /// Slots between samples of memory, CPU time and bans.
    pub usage_interval_slots: u64,
    /// Records the votes that each node publishes, through `devnet-node`.
    pub votes: bool,
    /// Records the bytes that each node has received, from its metrics.
    pub traffic: bool,
    /// Records where the time goes: each hop of blocks and keys, the stages of starts, and thread times.
    pub times: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Checks {
    /// Whether a kill, pause or power loss that is not in the schedule is tolerated.
    pub allows_unscheduled_faults: bool,
    /// Epochs by which each node's finality may trail the end of the run. A healthy chain needs 3.
    pub finality_lag_epochs: u64,
    /// Share of the slots in which each node must publish its votes in the first half. It needs
    /// `recording.votes`.
    pub min_timely_vote_share: Option<f64>,
    /// Lower bounds of the report's counts, which show that the run exercised what it is meant to.
    pub min_counts: BTreeMap<String, u64>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: "default".into(),
            seed: 1,
            validators: 8192,
            history_slots: 20_480,
            history_gap_slots: 0,
            history_block_slots: None,
            slot_ms: 600,
            slots: 160,
            signatures: SignatureScheme::StandIn,
            payload_retention: 8192,
            history_payload_bytes: None,
            boot_nodes: Vec::new(),
            boot_nodes_per_process: 4,
            payloads: PayloadLoad::default(),
            votes: VoteLoad::default(),
            sites: Sites::default(),
            ledger: Ledger::default(),
            recording: Recording::default(),
            checks: Checks::default(),
            classes: vec![
                NodeClass { stake: 1.0, ..NodeClass::new(Role::Node, 4) },
                NodeClass::new(Role::Builder, 2),
                NodeClass::new(Role::Hostile, 1),
                NodeClass::new(Role::Joiner, 2),
            ],
            faults: Vec::new(),
            operations: Vec::new(),
            phases: Vec::new(),
        }
    }
}

impl Default for Recording {
    fn default() -> Self {
        Self {
            polls_per_slot: 4,
            probe_interval_slots: 1,
            usage_interval_slots: 4,
            votes: false,
            traffic: false,
            times: false,
        }
    }
}

impl Default for Checks {
    fn default() -> Self {
        Self {
            allows_unscheduled_faults: true,
            finality_lag_epochs: 4,
            min_timely_vote_share: None,
            min_counts: BTreeMap::new(),
        }
    }
}

impl Scenario {
    /// Yields the prefix of each phase's figures with its run slots, and then the same for the whole run.
    pub fn iter_phases(&self) -> impl Iterator<Item = (String, std::ops::RangeInclusive<u64>)> {
        let phases =
            self.phases.iter().map(|it| (format!("{}.", it.name), it.slots[0]..=it.slots[1]));
        phases.chain([(String::new(), 0..=u64::MAX)])
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = std::fs::read_to_string(path)?;
            // Every key is optional, so a truncated file would run the default scenario and pass.
            let table = text.parse::<toml::Table>()?;
            ensure!(!table.is_empty(), "the file has no keys");
            let mut scenario: Self = toml::from_str(&text)?;
            if !table.contains_key("name") {
                scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into();
            }
            anyhow::Ok(scenario)
        };
        read().with_context(|| format!("cannot load scenario {}", path.display()))
    }

    pub fn get_slot_duration(&self) -> Duration {
        Duration::from_millis(self.slot_ms)
    }

    pub fn has_links(&self) -> bool {
        self.classes.iter().any(|class| !class.links.is_empty() || !class.regions.is_empty())
    }

    /// Sets the size of the first class with `role`, and adds the class if there is none.
    pub fn set_count(&mut self, role: Role, count: usize) {
        match self.classes.iter_mut().find(|class| class.role == role) {
            Some(class) => class.count = count,
            None => self.classes.push(NodeClass::new(role, count)),
        }
    }

    /// Returns the undisturbed time in which a node must catch up and backfill, if its transfers may
    /// take `transfer_ms`. Verification runs beside them.
    pub fn get_settling_slots(&self, transfer_ms: f64) -> f64 {
        let block_slots = self.history_block_slots.unwrap_or(u64::MAX).min(self.history_slots);
        let history_ms = block_slots / 2 + (self.history_slots - block_slots) / 10;
        let verification_ms = (history_ms + self.validators as u64 / 200) as f64;
        (10_000.0 + verification_ms.max(transfer_ms)) / self.slot_ms as f64 + 2.0
    }

    /// Returns the slot before which `read_back_slot` reads. The slots before it can be finalized when the first read starts.
    pub fn get_read_back_end_slot(&self) -> u64 {
        let start_slot =
            self.classes.iter().filter_map(|class| class.read_back_slot).min().unwrap_or(0);
        (self.history_slots + start_slot)
            .saturating_sub(self.checks.finality_lag_epochs.max(4) * SLOTS_PER_EPOCH)
    }

    /// Returns whether a joiner backfills for long enough to meet a hostile peer.
    pub fn has_attackable_backfill(&self) -> bool {
        self.history_slots >= MIN_ATTACKED_HISTORY_SLOTS
            && self.slots as f64 >= self.get_settling_slots(0.0)
            && self.classes.iter().any(|class| class.role == Role::Joiner && class.count > 0)
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            (32..=MAX_VALIDATOR_COUNT).contains(&self.validators),
            "validators is {}, expected 32 to {MAX_VALIDATOR_COUNT}",
            self.validators
        );
        ensure!((50..=60_000).contains(&self.slot_ms), "slot_ms must be 50 to 60000");
        ensure!((1..=MAX_SLOT_COUNT).contains(&self.slots), "slots must be 1 to {MAX_SLOT_COUNT}");
        ensure!(self.history_slots <= MAX_SLOT_COUNT, "history_slots exceeds {MAX_SLOT_COUNT}");
        ensure!(self.boot_nodes_per_process > 0, "boot_nodes_per_process must be at least 1");
        let Recording { polls_per_slot, probe_interval_slots, usage_interval_slots, .. } =
            self.recording;
        ensure!(
            [polls_per_slot.into(), probe_interval_slots, usage_interval_slots]
                .iter()
                .all(|value| (1..=1000).contains(value)),
            "recording: polls_per_slot and each interval must be 1 to 1000"
        );
        self.payloads.validate().context("payloads")?;
        self.votes.validate().context("votes")?;
        self.sites.validate().context("sites")?;
        ensure!(
            !self.has_links() || self.sites.round_trip_ms.max(self.sites.local_round_trip_ms) == 0,
            "sites has round trips, but a class has links or regions, which decide the delays"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self.slots).with_context(|| format!("fault {index}"))?;
        }
        for Phase { name, slots: [first, last] } in &self.phases {
            ensure!(first <= last, "phase {name:?}: slots is [{first}, {last}], which decreases");
        }
        self.validate_operations()?;
        self.validate_classes()
    }

    fn validate_classes(&self) -> anyhow::Result<()> {
        let mut names = HashSet::new();
        let (mut process_count, mut builder_count) = (0_usize, 0_usize);
        for class in &self.classes {
            let name = class.get_name();
            class.validate(self.slots).with_context(|| format!("class {name:?}"))?;
            process_count = process_count.saturating_add(class.count);
            if class.role == Role::Builder {
                builder_count = builder_count.saturating_add(class.count);
            }
            ensure!(names.insert(name.clone()), "two classes have the name {name:?}");
        }
        ensure!(builder_count <= BUILDER_COUNT, "more than {BUILDER_COUNT} builders");
        ensure!(process_count <= MAX_PROCESS_COUNT, "more than {MAX_PROCESS_COUNT} processes");
        ensure!(
            self.classes.iter().any(|class| class.count > 0 && class.stake > 0.0),
            "no node has stake: set nodes to at least 1, or give a class a stake"
        );
        Ok(())
    }
}
