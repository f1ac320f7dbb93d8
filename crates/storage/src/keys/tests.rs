use std::os::unix::fs::PermissionsExt;

use cassowary_types::{Epoch, NETWORK_FORMAT_VERSION, get_start_slot};
use proptest::prelude::*;

use super::*;
use crate::MemoryDisk;

fn create_config() -> NetworkConfig {
    NetworkConfig {
        format_version: NETWORK_FORMAT_VERSION,
        signature_scheme: SignatureScheme::StandIn,
        genesis_time: 0,
        slot_duration_ms: 12_000,
        genesis_block_root: Root::repeat_byte(1),
        genesis_validators_root: Root::repeat_byte(2),
        boot_nodes: Vec::new(),
    }
}

fn create_keys(count: ValidatorIndex) -> Vec<ValidatorKey> {
    let create_secret_key = |index: u32| SecretKey(Root::right_padding_from(&index.to_le_bytes()));
    (0..count).map(|index| ValidatorKey { index, secret_key: create_secret_key(index) }).collect()
}

fn create_store(disk: &MemoryDisk) -> KeyStore {
    KeyStore::create(disk, &create_config(), create_keys(4), 0).unwrap()
}

fn open_store(disk: &MemoryDisk) -> KeyStore {
    KeyStore::open(disk, &create_config(), create_keys(4)).unwrap()
}

fn create_checkpoint(epoch: Epoch) -> Checkpoint {
    Checkpoint { epoch, root: Root::repeat_byte(3) }
}

fn create_vote(source_epoch: Epoch, target_epoch: Epoch) -> AttestationData {
    AttestationData {
        slot: get_start_slot(target_epoch),
        source: create_checkpoint(source_epoch),
        target: create_checkpoint(target_epoch),
        ..Default::default()
    }
}

proptest! {
    #[test]
    fn granted_votes_are_never_slashable(
        steps in prop::collection::vec((0..4_u32, 0..6_u64, 0..4_u64, any::<bool>()), 1..60),
    ) {
        let mut disk = MemoryDisk::default();
        let mut store = create_store(&disk);
        let mut signed: Vec<(ValidatorIndex, AttestationData)> = Vec::new();
        for (step, (index, source_epoch, distance, loses_power)) in steps.into_iter().enumerate() {
            let mut data = create_vote(source_epoch, source_epoch + distance);
            data.beacon_block_root = Root::repeat_byte(step as u8);
            if store.record_votes(&data, &[index]).unwrap() == [index] {
                for (_, earlier) in signed.iter().filter(|(signer, _)| *signer == index) {
                    prop_assert!(!data.is_slashable_with(earlier));
                    prop_assert!(!earlier.is_slashable_with(&data));
                }
                signed.push((index, data));
            }
            if loses_power {
                disk = disk.copy_synced();
                store = open_store(&disk);
            }
        }
        prop_assert!(!signed.is_empty());
    }
}

#[test]
fn each_validator_votes_once_per_epoch_also_with_a_lower_source() {
    let mut store = create_store(&MemoryDisk::default());
    assert_eq!(store.record_votes(&create_vote(2, 3), &[0, 1, 9]).unwrap(), [0, 1]);
    assert_eq!(store.record_votes(&create_vote(1, 3), &[1, 2]).unwrap(), [2]);
    assert!(store.record_votes(&create_vote(1, 4), &[0]).unwrap().is_empty());
    assert_eq!(store.record_votes(&create_vote(2, 4), &[0, 1, 2]).unwrap(), [0, 1, 2]);
}

#[test]
fn one_write_covers_the_signatures_of_a_slot() {
    let disk = MemoryDisk::default();
    let mut store = KeyStore::create(&disk, &create_config(), create_keys(15_000), 0).unwrap();
    let validators: Vec<_> = (0..15_000).collect();
    disk.fail_after(2);
    assert_eq!(store.record_votes(&create_vote(0, 1), &validators).unwrap(), validators);
    assert!(store.record_ptc_vote(32).unwrap());
    assert!(store.record_block(32).unwrap());
    assert!(disk.open_file("signing_record.1").unwrap().get_length().unwrap() < 2100);
    assert!(store.record_block(33).is_err());
}

#[test]
fn a_slot_gets_one_block_and_one_ptc_vote_across_power_loss() {
    let disk = MemoryDisk::default();
    let mut store = create_store(&disk);
    assert!(store.record_block(5).unwrap() && store.record_ptc_vote(5).unwrap());
    assert!(!store.record_block(5).unwrap() && !store.record_ptc_vote(5).unwrap());
    let mut store = open_store(&disk.copy_synced());
    assert!(!store.record_block(5).unwrap() && !store.record_ptc_vote(4).unwrap());
    assert!(store.record_block(6).unwrap());
}

#[test]
fn a_torn_write_leaves_the_previous_record_and_two_damaged_copies_are_an_error() {
    let disk = MemoryDisk::default();
    let mut store = create_store(&disk);
    assert_eq!(store.get_finality_floor(), None);
    for epoch in [7, 6, 8] {
        store.raise_finality_floor(create_checkpoint(epoch)).unwrap();
    }
    assert_eq!(open_store(&disk.copy_synced()).get_finality_floor(), Some(create_checkpoint(8)));
    disk.open_file("signing_record.0").unwrap().write_at(20, b"torn").unwrap();
    assert_eq!(open_store(&disk).get_finality_floor(), Some(create_checkpoint(7)));
    disk.open_file("signing_record.1").unwrap().set_length(30).unwrap();
    let result = KeyStore::open(&disk, &create_config(), Vec::new());
    assert!(matches!(result, Err(KeysError::Storage(StorageError::Damaged(_)))));
}

#[test]
fn vote_history_is_unknown_without_a_record_or_after_the_keys_change() {
    let disk = MemoryDisk::default();
    open_store(&disk).raise_finality_floor(create_checkpoint(1)).unwrap();
    let mut store = open_store(&disk);
    assert!(!store.has_vote_history());
    store.record_votes(&create_vote(2, 3), &[1]).unwrap();
    assert!(open_store(&disk).has_vote_history());

    let mut store = KeyStore::open(&disk, &create_config(), create_keys(4).split_off(1)).unwrap();
    assert!(!store.has_vote_history());
    assert!(store.record_votes(&create_vote(2, 3), &[1]).unwrap().is_empty());
}

#[test]
fn a_directory_is_checked_when_it_is_opened() {
    let (directory, config) = (tempfile::tempdir().unwrap(), create_config());
    let path = directory.path();
    let store = KeyStore::open_directory(path, &config).unwrap();
    assert!(store.get_keys().is_empty());
    assert!(KeyStore::open_directory(path, &config).is_err(), "the directory is locked");
    let node_key = store.get_node_key();
    drop(store);

    KeyStore::create_directory(path, &config, create_keys(3), 0).unwrap();
    let result = KeyStore::create_directory(path, &config, create_keys(3), 0);
    assert!(matches!(result, Err(KeysError::AlreadyExists)));
    let store = KeyStore::open_directory(path, &config).unwrap();
    assert_eq!((store.get_keys(), store.get_node_key()), (&create_keys(3)[..], node_key));
    assert!(store.has_vote_history());

    let scheme = config.signature_scheme;
    let get_public_key = |index| Some(scheme.derive_public_key(store.get_secret_key(index)?));
    store.check_registry(scheme, get_public_key).unwrap();
    let result = store.check_registry(scheme, |_| get_public_key(0));
    assert!(matches!(result, Err(KeysError::KeyMismatch(1))));
    assert!(matches!(store.check_registry(scheme, |_| None), Err(KeysError::UnknownValidator(0))));
    drop(store);

    let other_config = NetworkConfig { genesis_block_root: Root::repeat_byte(9), ..config.clone() };
    let result = KeyStore::open_directory(path, &other_config);
    assert!(matches!(result, Err(KeysError::Storage(StorageError::WrongNetwork { .. }))));
    let permissions = std::fs::Permissions::from_mode(0o644);
    std::fs::set_permissions(path.join("validator_keys.json"), permissions).unwrap();
    let result = KeyStore::open_directory(path, &config);
    assert!(matches!(result, Err(KeysError::Permissions { mode: 0o644, .. })));
}

#[test]
fn nothing_is_signed_before_the_first_signing_slot() {
    let disk = MemoryDisk::default();
    KeyStore::create(&disk, &create_config(), create_keys(4), 64).unwrap();
    let mut store = open_store(&disk);
    assert!(!store.record_block(63).unwrap() && store.record_block(64).unwrap());
    assert!(store.record_votes(&create_vote(0, 1), &[0]).unwrap().is_empty());
    assert_eq!(store.record_votes(&create_vote(1, 2), &[0]).unwrap(), [0]);
}

#[test]
fn last_current_outlives_the_process_but_not_damage_or_the_signing_record() {
    let disk = MemoryDisk::default();
    let value = LastCurrent { slot: 9, head_slot: 8, head_root: Root::repeat_byte(4) };
    create_store(&disk).record_current(value).unwrap();
    assert_eq!(open_store(&disk).get_last_current(), Some(value));
    assert_eq!(open_store(&disk.copy_synced()).get_last_current(), None, "it takes no sync");

    disk.open_file("last_current").unwrap().write_at(20, b"torn").unwrap();
    assert_eq!(open_store(&disk).get_last_current(), None);
    open_store(&disk).record_current(value).unwrap();
    disk.remove_file("signing_record.0").unwrap();
    assert_eq!(open_store(&disk).get_last_current(), None);
}
