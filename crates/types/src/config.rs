//! The network file, which every process of a network shares.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, Epoch, Parameters, Root, Rules, SCHEDULE_FILE, Schedule, SignatureScheme, Slot,
};

pub const NETWORK_FORMAT_VERSION: u32 = 1;
/// The name under which a new network's file is written.
pub const NETWORK_FILE: &str = "network.toml";
/// The anchor file of genesis, which is looked up beside the network file.
pub const GENESIS_FILE: &str = "genesis.ssz";
/// The `KeyHint` of each validator, in the order of their indices. It is optional, beside the genesis
/// file and in a data directory.
pub const KEY_HINTS_FILE: &str = "key-hints.bin";
const SLOT_DURATION_RANGE_MS: std::ops::RangeInclusive<u64> = 50..=3_600_000;

/// Time since the Unix epoch. State machines receive it as an argument and read no clock.
pub type Timestamp = Duration;

/// Reads the system clock. A time before the Unix epoch reads as zero.
pub fn read_system_time() -> Timestamp {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConfig {
    pub format_version: u32,
    pub signature_scheme: SignatureScheme,
    /// Start of slot 0, in seconds since the Unix epoch.
    pub genesis_time: u64,
    pub slot_duration_ms: u64,
    pub genesis_block_root: Root,
    pub genesis_validators_root: Root,
    /// Peer addresses that every node dials.
    #[serde(default)]
    pub boot_nodes: Vec<String>,
    /// From `SCHEDULE_FILE`, because release 0.5.3 refuses a network file with further keys.
    #[serde(skip)]
    pub schedule: Schedule,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read network file {path}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("invalid network file {path}: {cause}")]
    Parse { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("format_version is {0}, but this release reads version {NETWORK_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("slot_duration_ms is {0}, expected a value in {SLOT_DURATION_RANGE_MS:?}")]
    SlotDuration(u64),
    #[error("genesis_time is {0}, expected seconds since the Unix epoch")]
    GenesisTime(u64),
    #[error("cannot read the schedule {path}: {cause}")]
    ReadSchedule { path: PathBuf, cause: std::io::Error },
    #[error(
        "the schedule {0} has 0 bytes; copy it again, or delete it if the network has no upgrade"
    )]
    EmptySchedule(PathBuf),
    #[error("invalid schedule {path}: {cause}")]
    ParseSchedule { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("{name} is {actual} in the network file, but the chain commits to {expected}")]
    Clock { name: &'static str, actual: u64, expected: u64 },
    #[error(
        "{SCHEDULE_FILE} is not the schedule of the finalized chain: up to epoch {epoch}, the chain's digest is \
         {expected} and the file's is {actual}, where zero means no upgrade; put the network's {SCHEDULE_FILE} beside \
         the network file"
    )]
    OtherSchedule { epoch: Epoch, actual: Root, expected: Root },
}

impl Schedule {
    /// Reads the schedule at `path`, which is empty if there is no such file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        match std::fs::read_to_string(path) {
            Ok(text) => toml::from_str(&text).map_err(|cause| ConfigError::ParseSchedule {
                path: path.into(),
                cause: cause.into(),
            }),
            Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => Ok(Self::default()),
            Err(cause) => Err(ConfigError::ReadSchedule { path: path.into(), cause }),
        }
    }
}

fn write_synced_file(path: &Path, text: &str) -> std::io::Result<()> {
    std::fs::write(path, text)?;
    std::fs::File::open(path)?.sync_all()
}

impl NetworkConfig {
    /// Reads the network file at `path` and the schedule beside it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = std::fs::read_to_string(path)
            .map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let mut config: Self = toml::from_str(&text)
            .map_err(|cause| ConfigError::Parse { path: path.into(), cause: cause.into() })?;
        let path = path.with_file_name(SCHEDULE_FILE);
        // A failed copy leaves such a file, with which the node would miss the upgrades.
        if path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            return Err(ConfigError::EmptySchedule(path));
        }
        config.schedule = Schedule::load(&path)?;
        config.validate()?;
        Ok(config)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        if self.format_version != NETWORK_FORMAT_VERSION {
            return Err(ConfigError::UnsupportedVersion(self.format_version));
        }
        if !SLOT_DURATION_RANGE_MS.contains(&self.slot_duration_ms) {
            return Err(ConfigError::SlotDuration(self.slot_duration_ms));
        }
        // A larger value is a time in milliseconds, or after the year 5000.
        let upgrades = self.schedule.get_upgrades().iter();
        let times = upgrades.filter_map(|upgrade| upgrade.parameters.get("genesis_time").copied());
        match times.chain([self.genesis_time]).find(|time| *time > 100_000_000_000) {
            Some(time) => Err(ConfigError::GenesisTime(time)),
            None => Ok(()),
        }
    }

    /// Fails unless a state of `epoch` on this network has `rules`.
    pub fn check_rules(&self, rules: &Rules, epoch: Epoch) -> Result<(), ConfigError> {
        let (actual, expected) = (self.schedule.get_digest(epoch), rules.schedule_digest);
        if actual != expected {
            return Err(ConfigError::OtherSchedule { epoch, actual, expected });
        }
        Ok(())
    }

    /// Fails if `parameters` commit to another genesis time or slot duration.
    pub fn check_clock(&self, parameters: &Parameters) -> Result<(), ConfigError> {
        for (name, actual, expected) in [
            ("genesis_time", self.genesis_time, parameters.genesis_time),
            ("slot_duration_ms", self.slot_duration_ms, parameters.slot_duration_ms),
        ] {
            if expected != 0 && actual != expected {
                return Err(ConfigError::Clock { name, actual, expected });
            }
        }
        Ok(())
    }

    /// Writes and syncs a network file, and the schedule beside it unless that is empty.
    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        if self.schedule != Schedule::default() {
            write_synced_file(&path.with_file_name(SCHEDULE_FILE), &self.schedule.to_string())?;
        }
        write_synced_file(path, &toml::to_string(self).map_err(std::io::Error::other)?)
    }

    pub fn get_genesis_checkpoint(&self) -> Checkpoint {
        Checkpoint { epoch: 0, root: self.genesis_block_root }
    }

    pub fn get_slot_duration(&self) -> Duration {
        Duration::from_millis(self.slot_duration_ms)
    }

    /// Returns how long before the start of its slot, on the local clock, a message is accepted.
    pub fn get_clock_tolerance(&self) -> Duration {
        self.get_slot_duration() / 24
    }

    /// Returns the slot that contains `time`, or 0 before genesis.
    pub fn get_slot_at(&self, time: Timestamp) -> Slot {
        let elapsed = time.saturating_sub(Duration::from_secs(self.genesis_time));
        (elapsed.as_millis() / u128::from(self.slot_duration_ms)) as u64
    }

    pub fn get_slot_start(&self, slot: Slot) -> Timestamp {
        let elapsed = Duration::from_millis(slot.saturating_mul(self.slot_duration_ms));
        Duration::from_secs(self.genesis_time).saturating_add(elapsed)
    }

    /// Returns the time `twelfths / 12` of a slot after the start of `slot`.
    pub fn get_slot_time(&self, slot: Slot, twelfths: u32) -> Timestamp {
        self.get_slot_start(slot).saturating_add(self.get_slot_duration() * twelfths / 12)
    }
}
