//! The network's configuration, schedule and public keys, which the offline commands need besides the anchor.
//! The file is a series of records, and grows with the registry.

use std::sync::Arc;

use cassowary_history::{AnchorData, HistoryAnchor};
use cassowary_state::{KeyList, Registry};
use cassowary_types::constants::RULES_SUMMARY_FIELD;
use cassowary_types::{Decode, NetworkConfig, PublicKey, Rules, RulesSummary, Schedule, get_epoch};

use super::metadata::Metadata;
use crate::{Disk, DiskFile, StorageError};

pub const KEYS_FILE: &str = "keys";
const VALIDATOR_KEYS_PER_RECORD: usize = 8192;

#[derive(Default, ssz_derive::Encode, ssz_derive::Decode)]
struct KeysRecord {
    /// Empty except in the first record: the configuration, and on a second line the schedule and the rules.
    config_json: Vec<u8>,
    validator_keys: Vec<PublicKey>,
    builder_keys: Vec<PublicKey>,
}

/// How much of a registry the file has.
#[derive(Default)]
pub struct KeysFile {
    length: u64,
    validator_count: usize,
    builder_count: usize,
}

/// Calls `visit` with each record up to the first damaged one. Returns their length.
fn read_records(
    file: &dyn DiskFile,
    metadata: Metadata,
    mut visit: impl FnMut(KeysRecord),
) -> Result<u64, StorageError> {
    let mut offset = 0;
    while let Some(record) = metadata.read_record(file, offset)?
        && let Ok(keys) = KeysRecord::from_ssz_bytes(&record.body)
    {
        offset += record.get_length();
        visit(keys);
    }
    Ok(offset)
}

fn encode_config(anchor: &HistoryAnchor) -> std::io::Result<Vec<u8>> {
    let config = anchor.get_config();
    let upgrades = serde_json::to_vec(&(&config.schedule, anchor.get_rules()))?;
    Ok([serde_json::to_vec(config)?, upgrades].join(&b'\n'))
}

/// Returns the configuration and the rules at `data`, unless the stored schedule leads to other rules.
fn decode_config(json: &[u8], data: &AnchorData) -> Option<(NetworkConfig, Rules)> {
    let mut lines = json.split(|byte| *byte == b'\n');
    let config = serde_json::from_slice(lines.next()?).ok()?;
    // Release 0.5.3 has no upgrades, and writes no second line.
    let upgrades = lines.next().map(serde_json::from_slice::<(Schedule, Rules)>);
    let (schedule, rules) = upgrades.transpose().ok()?.unwrap_or_default();
    let rules = schedule.advance_rules(rules, get_epoch(data.header.slot));
    let summary = RulesSummary::unpack(data.get_field_roots()[RULES_SUMMARY_FIELD]);
    summary.matches(&rules).then_some((NetworkConfig { schedule, ..config }, rules))
}

impl KeysFile {
    /// Counts the stored keys. A file that is damaged or differs from `anchor` counts as empty.
    pub fn open(
        disk: &dyn Disk,
        metadata: Metadata,
        anchor: &HistoryAnchor,
    ) -> Result<Self, StorageError> {
        let (file, registry) = (disk.open_file(KEYS_FILE)?, anchor.get_registry());
        let (mut stored, mut is_equal) = (Self::default(), true);
        let mut expected_json = encode_config(anchor)?;
        let compare_keys = |keys: &[PublicKey], expected: &KeyList, count: &mut usize| {
            let first_index = std::mem::replace(count, *count + keys.len());
            (first_index..)
                .zip(keys)
                .all(|(index, key)| expected.get(index).is_none_or(|it| it == key))
        };
        stored.length = read_records(&*file, metadata, |record| {
            is_equal &= record.config_json == std::mem::take(&mut expected_json)
                && compare_keys(
                    &record.validator_keys,
                    registry.get_validator_keys(),
                    &mut stored.validator_count,
                )
                && compare_keys(
                    &record.builder_keys,
                    registry.get_builder_keys(),
                    &mut stored.builder_count,
                );
        })?;
        file.sync()?;
        Ok(if is_equal && stored.length == file.get_length()? { stored } else { Self::default() })
    }

    /// Stores the keys of `anchor` that the file lacks.
    pub fn append(
        &mut self,
        disk: &dyn Disk,
        metadata: Metadata,
        anchor: &HistoryAnchor,
    ) -> Result<(), StorageError> {
        let registry = anchor.get_registry();
        let (validators, builders) = (registry.get_validator_keys(), registry.get_builder_keys());
        let is_complete = |it: &Self| {
            it.validator_count >= validators.len() && it.builder_count >= builders.len()
        };
        if is_complete(self) {
            return Ok(());
        }
        let file = disk.open_file(KEYS_FILE)?;
        file.set_length(self.length)?;
        while !is_complete(self) {
            let validator_keys = (self.validator_count..).map_while(|index| validators.get(index));
            let builder_keys = (self.builder_count..).map_while(|index| builders.get(index));
            let record = KeysRecord {
                config_json: if self.length == 0 { encode_config(anchor)? } else { Vec::new() },
                validator_keys: validator_keys.take(VALIDATOR_KEYS_PER_RECORD).copied().collect(),
                builder_keys: builder_keys.copied().collect(),
            };
            let bytes = metadata.encode_record(0, &record);
            file.write_at(self.length, &bytes)?;
            self.length += bytes.len() as u64;
            self.validator_count += record.validator_keys.len();
            self.builder_count += record.builder_keys.len();
        }
        Ok(file.sync()?)
    }
}

/// Returns the anchor with `data` and the stored keys.
pub fn restore_anchor(
    disk: &dyn Disk,
    metadata: Metadata,
    data: Arc<AnchorData>,
) -> Result<HistoryAnchor, StorageError> {
    let (file, mut keys) = (disk.open_file(KEYS_FILE)?, KeysRecord::default());
    let length = read_records(&*file, metadata, |record| {
        keys.config_json.extend(record.config_json);
        keys.validator_keys.extend(record.validator_keys);
        keys.builder_keys.extend(record.builder_keys);
    })?;
    let config = decode_config(&keys.config_json, &data);
    let registry = Registry::from_keys(keys.validator_keys, keys.builder_keys).ok();
    match config.zip(registry) {
        Some(((config, rules), registry)) if length == file.get_length()? => {
            Ok(HistoryAnchor::from_parts(data, Arc::new(registry), config, rules))
        }
        _ => Err(StorageError::Damaged(format!(
            "the history file {KEYS_FILE} is invalid; the node rewrites it once it has caught up"
        ))),
    }
}
