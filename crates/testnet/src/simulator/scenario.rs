//! What a run consists of: hosts, and faults at given times.

use std::time::Duration;

use cassowary_types::{Slot, Timestamp, ValidatorIndex};

use super::SLOT_DURATION;
use super::fixture::{Fixture, FixtureKind};
use super::publisher::PublisherFault;
use super::signer::{SignerFault, SignerSetup};
use crate::hostile::history::Behaviour;

pub type HostIndex = usize;

/// A set of at most 64 hosts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct HostSet(u64);

impl HostSet {
    pub fn contains(self, host: HostIndex) -> bool {
        self.0 >> host & 1 == 1
    }

    pub fn with_host(self, host: HostIndex) -> Self {
        Self(self.0 | 1 << host)
    }

    pub fn iter_hosts(self) -> impl Iterator<Item = HostIndex> {
        (0..u64::BITS as usize).filter(move |host| self.contains(*host))
    }
}

impl std::ops::BitOr for HostSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<HostIndex> for HostSet {
    fn from_iter<Hosts: IntoIterator<Item = HostIndex>>(hosts: Hosts) -> Self {
        hosts.into_iter().fold(Self::default(), Self::with_host)
    }
}

impl std::fmt::Debug for HostSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter_hosts()).finish()
    }
}

#[derive(Clone, Debug)]
pub enum Role {
    /// A node that starts with the fixture's data directory.
    Validator(Vec<ValidatorIndex>),
    /// A node that `Fault::Start` starts with an empty data directory and a checkpoint, which is
    /// this many epochs before the newest finalized one.
    Joiner { checkpoint_age: u64 },
    /// A node without keys, through whose connections the adversary acts for these validators.
    /// Without any, it floods nonces while other hosts start.
    Byzantine(Vec<ValidatorIndex>),
    /// A hostile history peer, which takes a new identity after each ban.
    Forger { behaviour: Behaviour, honest_response_count: usize },
}

impl Role {
    pub fn is_honest(&self) -> bool {
        matches!(self, Self::Validator(_) | Self::Joiner { .. })
    }

    /// Returns the validators whose keys the host's node has.
    pub fn get_validators(&self) -> &[ValidatorIndex] {
        match self {
            Self::Validator(validators) => validators,
            _ => &[],
        }
    }
}

/// Faults of every datagram, beyond the delay, queues and loss of the access links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkQuality {
    pub max_jitter: Duration,
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    pub vote_delay: Option<VoteDelay>,
}

/// Holds back votes and PTC votes at their publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteDelay {
    Random { percent: u32, max_delay: Duration },
    Until(Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskKind {
    Chain,
    History,
    Keys,
}

/// What a directory holds when its node starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directory {
    Current,
    /// As of the last `Fault::Backup`, or of the start of the run.
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug)]
pub struct Crash {
    /// A disk that fails after this many further writes. `None` stops the process at once.
    pub failing_write: Option<(DiskKind, u64)>,
    /// A power loss drops the unsynced writes.
    pub is_power_loss: bool,
    pub downtime: Duration,
    pub data: Directory,
    pub keys: Directory,
    /// Whether the next process lacks the first of the host's validator keys.
    pub is_key_removed: bool,
    /// Whether an empty keys directory stands for that of another node, which has a record and a marker, and to
    /// which the keys are added.
    pub are_keys_moved: bool,
    /// A disk that fails after this many writes of the next process, which causes another crash.
    pub next_failing_write: Option<(DiskKind, u64)>,
}

impl Crash {
    /// A process that stops with an error, and that its supervisor starts again.
    pub const EXIT: Self = Self {
        failing_write: None,
        is_power_loss: false,
        downtime: Duration::from_secs(5),
        data: Directory::Current,
        keys: Directory::Current,
        is_key_removed: false,
        are_keys_moved: false,
        next_failing_write: None,
    };
}

/// What the adversary does with its validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Sends conflicting blocks, votes and PTC votes to different nodes.
    Equivocation,
    /// Signs votes that surround its earlier ones.
    SurroundVotes,
    /// Sends each side a different signed block that fails the state transition.
    InvalidBlocks,
    /// Signs nothing.
    Withholding,
    /// Sends blocks and votes around their deadlines or slots later, to some nodes only.
    LateMessages,
    /// Proposes in time, and sends each vote and PTC vote up to two slots late.
    LateVotes,
    /// Floods blocks and votes on stale forks, for unknown blocks and for future slots.
    StaleFlood,
    /// Claims finality, blocks and votes that it does not deliver.
    FalseStatus,
    /// Swaps two proposers' signatures in each long response with blocks.
    SwappedSignatures,
    /// Splits the nodes between two blocks, and releases saved votes to keep each side on its own.
    Balancing,
    /// Withholds its block and votes until the next honest proposer has built on the parent.
    ExAnteReorg,
}

/// When and to whom the builder reveals a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevealPolicy {
    Timely,
    AroundDeadline,
    /// For each slot one of: timely, around the deadline, slots late, to one node only, never.
    Hostile,
    /// Withholds a key or a ciphertext, gives one to a single node, seals garbage, or seals twice.
    HostileSeals,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// Replaces the partition. Each pair is senders, and the hosts that they cannot reach.
    Partition(Vec<(HostSet, HostSet)>),
    Links(LinkQuality),
    Clock {
        host: HostIndex,
        offset_ms: i64,
    },
    Pause {
        host: HostIndex,
        duration: Duration,
    },
    Resume {
        host: HostIndex,
        duration: Duration,
    },
    Backup(HostIndex),
    /// Flips a bit of one file of the data directory, or truncates the file.
    Damage(HostIndex, DiskKind),
    Crash(HostIndex, Crash),
    Start(HostIndex),
    /// Deletes some keys of a running host, and imports them again.
    Reimport {
        host: HostIndex,
        has_history: bool,
    },
    /// Gives the host a `Reader`. It then keeps no payload, and every other host announces all of them.
    Read(HostIndex),
    /// Restarts the host with the fixture's schedule. Until then it has none.
    InstallSchedule(HostIndex),
    /// `host` records the gossip for `duration`, and then replays it to `victims`.
    Replay {
        host: HostIndex,
        duration: Duration,
        victims: HostSet,
    },
    Attack(Option<Attack>),
    Reveal(RevealPolicy),
    Publisher(usize, PublisherFault),
    Signer(SignerFault),
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub fixture: FixtureKind,
    pub roles: Vec<Role>,
    /// The first hosts are the boot nodes.
    pub boot_node_count: usize,
    pub target_peer_count: usize,
    pub payload_retention: Option<u64>,
    /// Without a builder, proposers build their own payloads.
    pub has_builder: bool,
    /// Whether a restore may lose what no reachable signer holds. If not, none is excused.
    pub may_leave_assumptions: bool,
    /// Whether backups are copies of the files, which leave a trace, and not snapshots.
    pub has_file_backups: bool,
    /// Whether every proposer follows the protocol and reaches every node in time.
    pub has_timely_blocks: bool,
    /// The hosts that stop and never return.
    pub lost_hosts: HostSet,
    /// Each fault with its time after the start of the fixture's first slot.
    pub faults: Vec<(Duration, Fault)>,
    /// Slots after which every fault has ended. Forgers stay hostile.
    pub fault_slot_count: Slot,
}

impl Scenario {
    pub fn find_signer(&self) -> Option<&SignerSetup> {
        self.faults.iter().find_map(|(_, fault)| match fault {
            Fault::Signer(SignerFault::Create(setup)) => Some(setup),
            _ => None,
        })
    }

    pub fn find_reading_host(&self) -> Option<HostIndex> {
        self.faults.iter().find_map(|(_, fault)| match fault {
            Fault::Read(host) => Some(*host),
            _ => None,
        })
    }
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { fixture, target_peer_count, payload_retention, has_builder, .. } = self;
        writeln!(
            formatter,
            "fixture {fixture:?}, target_peer_count {target_peer_count}, payload_retention {payload_retention:?}, has_builder {has_builder}"
        )?;
        for (host, role) in self.roles.iter().enumerate() {
            match role {
                Role::Validator(validators) => {
                    writeln!(formatter, "host {host}: {} validators", validators.len())
                }
                Role::Byzantine(validators) => {
                    writeln!(formatter, "host {host}: {} Byzantine validators", validators.len())
                }
                role => writeln!(formatter, "host {host}: {role:?}"),
            }?;
        }
        let first_slot = Fixture::get_shared(*fixture).first_slot;
        for (time, fault) in &self.faults {
            writeln!(
                formatter,
                "slot {:.2}: {fault:?}",
                first_slot as f64 + time.div_duration_f64(SLOT_DURATION)
            )?;
        }
        write!(formatter, "slot {}: recovery", first_slot + self.fault_slot_count)
    }
}
