//! One entry of the fault schedule.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

const MAX_REPEAT_COUNT: usize = 1000;
/// The two slots of P5, and one in which the nodes are polled.
pub const MIN_PROPOSAL_PAUSE_SLOTS: f64 = 3.0;
const MAX_SYNC_DELAY_MS: u64 = 60_000;
const MAX_CLOCK_OFFSET_MS: u64 = 365 * 24 * 3600 * 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL, and a restart at the end. If `external`, a power loss.
    #[default]
    Kill,
    /// SIGSTOP, and SIGCONT at the end.
    Pause,
    /// Files cannot grow. A node that stops is restarted at the end.
    FullDisk,
    /// The volume reports less free space than its reserve.
    LowDisk,
    /// Every fsync takes `delay_ms` longer.
    SlowDisk,
    /// Every fsync fails. A node that stops is restarted at the end.
    FailingDisk,
    /// No file or socket can be opened. A node that stops is restarted at the end.
    NoDescriptors,
    Partition,
    /// The clock is wrong by `offset_ms`.
    Clock,
    /// The targets' votes are published at the end, shuffled and duplicated.
    HoldVotes,
    /// Gossip delivers no payload to the targets, as if builders revealed only to the others.
    DropPayloads,
    /// No validator proposes or votes and floods stop, so that every message reaches every node.
    PauseProposals,
}

/// The data directory that a killed node restarts on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskState {
    #[default]
    Same,
    /// As it was at `snapshot_slot`.
    Old,
    Empty,
    /// With flipped bits in `files`.
    Damaged,
    /// Without the second half of `files`.
    Truncated,
}

/// The keys directory that a killed node restarts on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeysState {
    #[default]
    Current,
    /// As it was at `snapshot_slot`.
    Old,
    /// Only the keys remain, without the signing record and the finality floor.
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The run slot at which the fault starts.
    pub slot: f64,
    /// Its duration. The run may end first.
    pub slots: f64,
    /// Selectors, as `Plan::select_processes` defines them.
    #[serde(default)]
    pub targets: Vec<String>,
    /// The selectors of each side of a partition. The nodes on none form one more side.
    #[serde(default)]
    pub sides: Vec<Vec<String>>,
    /// Only what a side sends to a later side is blocked.
    #[serde(default)]
    pub one_way: bool,
    #[serde(default)]
    pub offset_ms: i64,
    #[serde(default)]
    pub delay_ms: u64,
    #[serde(default)]
    pub disk: DiskState,
    #[serde(default)]
    pub keys: KeysState,
    /// The targets of a kill lack the last upgrade until they restart.
    #[serde(default)]
    pub installs_upgrade: bool,
    #[serde(default)]
    pub snapshot_slot: f64,
    /// Prefix of the paths, within the data directory, that are damaged or truncated.
    #[serde(default = "get_default_files")]
    pub files: String,
    /// Further occurrences, `period_slots` apart.
    #[serde(default)]
    pub repeat_count: usize,
    #[serde(default)]
    pub period_slots: f64,
    /// The fault hits its targets one by one, this far apart.
    #[serde(default)]
    pub stagger_slots: f64,
    /// Something else applies the fault, and the launcher only expects it.
    #[serde(default)]
    pub external: bool,
}

fn get_default_files() -> String {
    "history/data-0".into()
}

impl FaultKind {
    /// Returns whether the node's environment applies the fault, and not the launcher.
    pub fn is_applied_by_node(self) -> bool {
        matches!(
            self,
            Self::Partition
                | Self::Clock
                | Self::SlowDisk
                | Self::LowDisk
                | Self::HoldVotes
                | Self::DropPayloads
                | Self::PauseProposals
        )
    }
}

impl Fault {
    pub fn needs_snapshot(&self) -> bool {
        self.disk == DiskState::Old || self.keys == KeysState::Old
    }

    pub fn describe_targets(&self) -> String {
        let sides = Vec::from_iter(self.sides.iter().map(|side| side.join(", ")));
        match self.kind {
            FaultKind::PauseProposals => "all".into(),
            FaultKind::Partition if self.one_way => sides.join(" | ") + " | any others (one way)",
            FaultKind::Partition => sides.join(" | ") + " | any others",
            _ => self.targets.join(", "),
        }
    }

    pub(super) fn validate(&self, run_slots: u64) -> anyhow::Result<()> {
        let Self { kind, slot, slots, repeat_count, period_slots, .. } = *self;
        ensure!(repeat_count <= MAX_REPEAT_COUNT, "repeat_count exceeds {MAX_REPEAT_COUNT}");
        ensure!((0.0..=1e9).contains(&slots), "slots is {slots}, expected 0 to 1e9");
        ensure!(repeat_count == 0 || period_slots > slots, "period_slots must exceed slots");
        ensure!(
            self.stagger_slots == 0.0 || (self.stagger_slots > 0.0 && !self.targets.is_empty()),
            "stagger_slots must be positive, and needs targets"
        );
        let last_slot = slot + period_slots * repeat_count as f64;
        ensure!(
            slot >= 0.0 && last_slot < run_slots as f64,
            "it starts from slot {slot} to {last_slot}, but the run has {run_slots} slots"
        );
        if kind == FaultKind::Partition {
            ensure!(!self.sides.is_empty(), "a partition needs sides");
            ensure!(self.targets.is_empty(), "a partition has sides instead of targets");
        } else {
            if kind == FaultKind::PauseProposals {
                ensure!(
                    self.targets.is_empty(),
                    "pause-proposals applies to all, and has no targets"
                );
                ensure!(
                    [slot, slots, period_slots].iter().all(|value| value.fract() == 0.0)
                        && slots >= MIN_PROPOSAL_PAUSE_SLOTS
                        && last_slot + slots <= run_slots as f64,
                    "pause-proposals needs whole slots, at least {MIN_PROPOSAL_PAUSE_SLOTS} of them, within the run"
                );
            } else {
                ensure!(!self.targets.is_empty(), "targets is empty");
            }
            ensure!(self.sides.is_empty() && !self.one_way, "sides and one_way need a partition");
        }
        ensure!(
            (kind == FaultKind::Clock) == (self.offset_ms != 0)
                && self.offset_ms.unsigned_abs() <= MAX_CLOCK_OFFSET_MS,
            "a clock fault, and no other, needs an offset_ms of at most {MAX_CLOCK_OFFSET_MS}"
        );
        ensure!(
            (kind == FaultKind::SlowDisk) == (self.delay_ms != 0)
                && self.delay_ms <= MAX_SYNC_DELAY_MS,
            "a slow-disk fault, and no other, needs a delay_ms of at most {MAX_SYNC_DELAY_MS}"
        );
        ensure!(
            kind == FaultKind::Kill
                || (self.disk, self.keys) == (DiskState::Same, KeysState::Current),
            "disk and keys need the kind kill"
        );
        ensure!(
            !self.installs_upgrade || (kind == FaultKind::Kill && !self.external),
            "installs_upgrade needs a kill that is not external"
        );
        ensure!((0.0..=slot).contains(&self.snapshot_slot), "snapshot_slot must be 0 to {slot}");
        ensure!(
            matches!(self.files.split_once('/'), Some(("chain" | "history", _))),
            "files is {:?}, expected it to start with chain/ or history/",
            self.files
        );
        ensure!(
            !self.external
                || matches!(kind, FaultKind::Kill | FaultKind::Pause | FaultKind::Partition),
            "only kill, pause and partition can be external"
        );
        Ok(())
    }
}
