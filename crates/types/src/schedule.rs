//! The schedule of upgrades, `upgrades.toml`. It holds changes; a state holds the `Rules` in force.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::constants::{MAX_PERIOD_COUNT, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use crate::hash::{hash_pair, hash_parts};
use crate::{
    Epoch, Gwei, LATEST_CHAIN_VERSION, ParameterError, Parameters, PublicKey, Root, Rules, Slot,
    get_start_slot,
};

/// The schedule's file, which is looked up beside the network file.
pub const SCHEDULE_FILE: &str = "upgrades.toml";
pub const EPOCHS_PER_PERIOD: Epoch = SLOTS_PER_PERIOD / SLOTS_PER_EPOCH;
pub const MAX_UPGRADE_COUNT: usize = 128;
pub const MAX_ALLOCATION_COUNT: usize = 1024;
/// The limit of all balances that a schedule adds, which keeps the supply far below 2^64.
pub const MAX_ALLOCATED_GWEI: Gwei = 1 << 61;

/// A balance that an upgrade adds to an account, which it creates if necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    pub public_key: PublicKey,
    pub amount: Gwei,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The first epoch of a period.
    pub epoch: Epoch,
    /// A chain that has a higher one keeps it.
    pub version: u64,
    /// The total that is divided equally among the builders' balances.
    #[serde(default)]
    pub builder_funds: Gwei,
    /// The changed parameters.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allocations: Vec<Allocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    #[error(
        "upgrade epoch {0} does not start a period, expected a positive multiple of {EPOCHS_PER_PERIOD} below {limit}",
        limit = MAX_PERIOD_COUNT as u64 * EPOCHS_PER_PERIOD
    )]
    Epoch(Epoch),
    #[error("upgrade epoch {epoch} is not after that of the previous upgrade, {previous_epoch}")]
    Order { epoch: Epoch, previous_epoch: Epoch },
    #[error(
        "the upgrade at epoch {epoch} has version {version}, but this release has versions 2 to {LATEST_CHAIN_VERSION}"
    )]
    Version { epoch: Epoch, version: u64 },
    #[error("the upgrade at epoch {epoch} is invalid: {cause}")]
    Parameter { epoch: Epoch, cause: ParameterError },
    #[error("the upgrade at epoch {0} has more than {MAX_ALLOCATION_COUNT} allocations")]
    AllocationCount(Epoch),
    #[error("the upgrades add more than {MAX_ALLOCATED_GWEI} Gwei")]
    AllocatedAmount,
    #[error("there are {0} upgrades, expected at most {MAX_UPGRADE_COUNT}")]
    UpgradeCount(usize),
}

impl Upgrade {
    /// Returns an upgrade to the latest version that changes no parameter and no balance.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            version: LATEST_CHAIN_VERSION,
            builder_funds: 0,
            parameters: BTreeMap::new(),
            allocations: Vec::new(),
        }
    }

    pub fn change_parameters(&self, parameters: &mut Parameters) -> Result<(), ParameterError> {
        self.parameters.iter().try_for_each(|(name, value)| parameters.set(name, *value))
    }

    fn validate(&self, previous_epoch: Epoch) -> Result<(), ScheduleError> {
        let Self { epoch, version, .. } = *self;
        let is_reachable = (1..MAX_PERIOD_COUNT as u64).contains(&(epoch / EPOCHS_PER_PERIOD));
        if !is_reachable || !epoch.is_multiple_of(EPOCHS_PER_PERIOD) {
            return Err(ScheduleError::Epoch(epoch));
        }
        if epoch <= previous_epoch {
            return Err(ScheduleError::Order { epoch, previous_epoch });
        }
        if !(2..=LATEST_CHAIN_VERSION).contains(&version) {
            return Err(ScheduleError::Version { epoch, version });
        }
        if self.allocations.len() > MAX_ALLOCATION_COUNT {
            return Err(ScheduleError::AllocationCount(epoch));
        }
        self.change_parameters(&mut Parameters::default())
            .map_err(|cause| ScheduleError::Parameter { epoch, cause })
    }

    fn iter_amounts(&self) -> impl Iterator<Item = Gwei> {
        self.allocations.iter().map(|allocation| allocation.amount).chain([self.builder_funds])
    }

    /// Hashes the values, so that the file's formatting does not matter.
    fn compute_root(&self) -> Root {
        let counts = [self.parameters.len(), self.allocations.len()].map(|count| count as u64);
        let integers = [self.epoch, self.version, self.builder_funds, counts[0], counts[1]];
        let mut bytes = integers.map(u64::to_le_bytes).concat();
        for (name, value) in &self.parameters {
            bytes.extend([name.as_bytes(), b"=", &value.to_le_bytes()].concat());
        }
        for Allocation { public_key, amount } in &self.allocations {
            bytes.extend([public_key.0.as_slice(), &amount.to_le_bytes()].concat());
        }
        hash_parts(&[&bytes])
    }
}

/// An upgrade's epoch, with the hash of all entries up to it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    ssz_derive::Encode,
    ssz_derive::Decode,
    Serialize,
    Deserialize,
)]
pub struct UpgradeId {
    #[serde(with = "serde_utils::quoted_u64")]
    pub epoch: Epoch,
    pub digest: Root,
}

/// Valid upgrades in the order of their epochs. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    upgrades: Arc<[Upgrade]>,
    ids: Arc<[UpgradeId]>,
    /// It is no rule of the chain, so no digest covers it.
    first_archived_payload_slot: Option<Slot>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScheduleFile {
    first_archived_payload_slot: Option<Slot>,
    #[serde(default, rename = "upgrade", skip_serializing_if = "Vec::is_empty")]
    upgrades: Vec<Upgrade>,
}

impl Schedule {
    pub fn new(upgrades: Vec<Upgrade>) -> Result<Self, ScheduleError> {
        if upgrades.len() > MAX_UPGRADE_COUNT {
            return Err(ScheduleError::UpgradeCount(upgrades.len()));
        }
        let amounts = upgrades.iter().flat_map(Upgrade::iter_amounts);
        if amounts.fold(0, u64::saturating_add) > MAX_ALLOCATED_GWEI {
            return Err(ScheduleError::AllocatedAmount);
        }
        let (mut ids, mut id) = (Vec::new(), UpgradeId { epoch: 0, digest: Root::ZERO });
        for upgrade in &upgrades {
            upgrade.validate(id.epoch)?;
            let digest = hash_pair(id.digest, upgrade.compute_root());
            id = UpgradeId { epoch: upgrade.epoch, digest };
            ids.push(id);
        }
        Ok(Self { upgrades: upgrades.into(), ids: ids.into(), first_archived_payload_slot: None })
    }

    pub fn with_first_archived_payload_slot(self, slot: Slot) -> Self {
        Self { first_archived_payload_slot: Some(slot), ..self }
    }

    pub fn add_upgrade(&self, upgrade: Upgrade) -> Result<Self, ScheduleError> {
        let schedule = Self::new([&self.upgrades[..], &[upgrade]].concat())?;
        Ok(Self { first_archived_payload_slot: self.first_archived_payload_slot, ..schedule })
    }

    /// Returns the first slot whose payload belongs to a share, on a chain that has reached `rules`. By default that
    /// is the first slot of version 2, since validators of release 0.5.3 keep no share.
    pub fn get_first_archived_payload_slot(&self, rules: &Rules) -> Option<Slot> {
        let ledger_slot = rules.has_ledger().then(|| get_start_slot(rules.ledger_epoch));
        self.first_archived_payload_slot.or(ledger_slot)
    }

    pub fn get_upgrades(&self) -> &[Upgrade] {
        &self.upgrades
    }

    pub fn get_ids(&self) -> &[UpgradeId] {
        &self.ids
    }

    fn count_until(&self, epoch: Epoch) -> usize {
        self.ids.partition_point(|id| id.epoch <= epoch)
    }

    /// Returns the upgrade that starts at `epoch`.
    pub fn get_upgrade_at(&self, epoch: Epoch) -> Option<&Upgrade> {
        self.upgrades[..self.count_until(epoch)].last().filter(|upgrade| upgrade.epoch == epoch)
    }

    /// Returns the first upgrade after `epoch`.
    pub fn get_next_upgrade(&self, epoch: Epoch) -> Option<&Upgrade> {
        self.upgrades.get(self.count_until(epoch))
    }

    /// Returns the hash of all upgrades up to `epoch`, or zero if there is none.
    pub fn get_digest(&self, epoch: Epoch) -> Root {
        self.ids[..self.count_until(epoch)].last().map_or(Root::ZERO, |id| id.digest)
    }

    /// Returns `rules` with the later upgrades up to `epoch` applied.
    pub fn advance_rules(&self, mut rules: Rules, epoch: Epoch) -> Rules {
        for index in self.count_until(rules.upgrade_epoch)..self.count_until(epoch) {
            let upgrade = &self.upgrades[index];
            upgrade.change_parameters(&mut rules.parameters).expect("`new` validated them");
            if !rules.has_ledger() {
                rules.ledger_epoch = upgrade.epoch;
            }
            (rules.version, rules.upgrade_epoch) =
                (rules.version.max(upgrade.version), upgrade.epoch);
            rules.schedule_digest = self.ids[index].digest;
        }
        rules
    }

    /// Returns the first epoch whose rules differ under the schedule that has `other_ids`.
    pub fn find_first_difference(&self, other_ids: &[UpgradeId]) -> Option<Epoch> {
        let common_count = self.ids.iter().zip(other_ids).take_while(|(a, b)| a == b).count();
        let first_ids = [self.ids.get(common_count), other_ids.get(common_count)];
        first_ids.into_iter().flatten().map(|id| id.epoch).min()
    }
}

/// Writes the text of `SCHEDULE_FILE`.
impl std::fmt::Display for Schedule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&toml::to_string(self).or(Err(std::fmt::Error))?)
    }
}

impl Serialize for Schedule {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let file = ScheduleFile {
            first_archived_payload_slot: self.first_archived_payload_slot,
            upgrades: self.upgrades.to_vec(),
        };
        file.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Schedule {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ScheduleFile { first_archived_payload_slot, upgrades } =
            ScheduleFile::deserialize(deserializer)?;
        Ok(Self {
            first_archived_payload_slot,
            ..Self::new(upgrades).map_err(serde::de::Error::custom)?
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Domain, NetworkConfig};

    const TEXT: &str = "[[upgrade]]\nepoch = 256\nversion = 2\nbuilder_funds = 7\n\
        [[upgrade]]\nepoch = 768\nversion = 2\nparameters = { max_payload_bytes = 4096 }\n";

    fn parse_schedule(text: &str) -> Schedule {
        toml::from_str(text).unwrap()
    }

    #[test]
    fn first_archived_payload_slot_is_named_or_starts_version_2() {
        let (schedule, rules) = (parse_schedule(TEXT), Rules::VERSION_1);
        assert_eq!(schedule.get_first_archived_payload_slot(&rules), None);
        let upgraded_rules = schedule.advance_rules(rules, 800);
        assert_eq!(schedule.get_first_archived_payload_slot(&upgraded_rules), Some(8192));
        let named = parse_schedule(&format!("first_archived_payload_slot = 100\n{TEXT}"));
        assert_eq!(named.get_ids(), schedule.get_ids());
        let extended = parse_schedule(&named.add_upgrade(Upgrade::new(1024)).unwrap().to_string());
        assert_eq!(extended.get_first_archived_payload_slot(&rules), Some(100));
    }

    #[test]
    fn rules_change_in_the_first_epoch_of_each_upgrade() {
        let schedule = parse_schedule(TEXT);
        let get_rules = |epoch| schedule.advance_rules(Rules::VERSION_1, epoch);
        assert_eq!(get_rules(255), Rules::VERSION_1);
        assert_eq!(get_rules(256), get_rules(767));
        assert_eq!(get_rules(256).parameters, Parameters::DEFAULT);
        let last = get_rules(768);
        assert_eq!((last.version, last.ledger_epoch, last.upgrade_epoch), (2, 256, 768));
        assert_eq!(last.parameters.max_payload_bytes, 4096);
        assert_eq!(schedule.advance_rules(get_rules(300), 900), last);
        assert_eq!(
            schedule.advance_rules(Rules::create_genesis(last.parameters), 768).ledger_epoch,
            0
        );
    }

    #[test]
    fn digest_depends_on_all_earlier_entries_and_not_on_formatting() {
        let schedule = parse_schedule(TEXT);
        assert_eq!(parse_schedule(&schedule.to_string()), schedule);
        assert_eq!(parse_schedule(&format!("\u{feff}{}", TEXT.replace('\n', "\r\n"))), schedule);
        let other = parse_schedule(&TEXT.replace("funds = 7", "funds = 8"));
        assert_ne!(other.get_digest(768), schedule.get_digest(768));
        assert_eq!(schedule.find_first_difference(other.get_ids()), Some(256));
        assert_eq!(schedule.find_first_difference(&schedule.get_ids()[..1]), Some(768));
        assert_eq!(schedule.find_first_difference(schedule.get_ids()), None);
        let earlier = parse_schedule(&TEXT.replace("768", "512"));
        assert_eq!(schedule.find_first_difference(earlier.get_ids()), Some(512));
    }

    #[test]
    fn invalid_entry_names_its_cause() {
        for (old, new, expected) in [
            ("256", "0", "does not start a period"),
            ("256", "300", "does not start a period"),
            ("768", "256", "is not after"),
            ("version = 2", "version = 4", "has version 4"),
            ("version = 2", "version = 1", "has version 1"),
            ("4096", "1", "max_payload_bytes is 1"),
            ("funds = 7", "funds = 9000000000000000000", "add more than"),
            ("builder_funds", "funds", "unknown field"),
        ] {
            let error = toml::from_str::<Schedule>(&TEXT.replace(old, new)).unwrap_err();
            assert!(error.to_string().contains(expected), "{new}: {error}");
        }
    }

    #[test]
    fn upgrade_changes_the_domains_of_validators_only() {
        let old = NetworkConfig {
            format_version: 1,
            signature_scheme: crate::SignatureScheme::StandIn,
            genesis_time: 0,
            slot_duration_ms: 100,
            genesis_block_root: Root::ZERO,
            genesis_validators_root: Root::ZERO,
            boot_nodes: Vec::new(),
            schedule: Schedule::default(),
        };
        let new = NetworkConfig { schedule: parse_schedule(TEXT), ..old.clone() };
        use Domain::*;
        for create_domain in [Proposer, Attester, Randao, PtcAttester, Operation] {
            let [before, first, second] =
                [255, 256, 768].map(|it| new.get_domain(create_domain(it)));
            assert_eq!(before, old.get_domain(create_domain(768)));
            assert!(before != first && first != second && second != before);
        }
        for domain in [SyncCommittee, Builder, Presence, Seal] {
            assert_eq!(new.get_domain(domain), old.get_domain(domain));
        }
    }
}
