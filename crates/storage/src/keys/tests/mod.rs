mod key_set;
mod migration;
mod rollback;

use std::os::unix::fs::PermissionsExt;

use cassowary_types::{
    AttestationData, Epoch, NETWORK_FORMAT_VERSION, Root, SignatureScheme, get_start_slot,
};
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
        schedule: Default::default(),
    }
}

fn create_keys(count: ValidatorIndex) -> Vec<ValidatorKey> {
    let create_secret_key = |index: u32| SecretKey(Root::right_padding_from(&index.to_le_bytes()));
    (0..count).map(|index| ValidatorKey { index, secret_key: create_secret_key(index) }).collect()
}

fn create_store(disk: &MemoryDisk) -> SlashingProtection {
    KeyStore::create(disk, &create_config(), create_keys(4), 0).unwrap().validators
}

fn open_with_keys(disk: &MemoryDisk, keys: Vec<ValidatorKey>) -> KeyStore {
    KeyStore::open(disk, &create_config(), keys).unwrap()
}

fn open_store(disk: &MemoryDisk) -> SlashingProtection {
    open_with_keys(disk, create_keys(4)).validators
}

/// Ends the wait of the added keys, whose earlier signatures are up to `last_lost_slot`.
fn activate_keys(store: &mut SlashingProtection, last_lost_slot: Option<Slot>) {
    store.observe_keys(&[KeyState::Added], last_lost_slot, 0);
    store.activate_observed_keys(Epoch::MAX);
    store.end_fences(|bounds| Some(bounds.fence_source_epoch));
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
            if store.claim_votes(&data, &[index]) == [index] {
                for (_, earlier) in signed.iter().filter(|(signer, _)| *signer == index) {
                    prop_assert!(!data.is_slashable_with(earlier));
                    prop_assert!(!earlier.is_slashable_with(&data));
                }
                store.commit_record().unwrap();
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
    assert_eq!(store.claim_votes(&create_vote(2, 5), &[0, 1, 9]), [0, 1]);
    assert_eq!(store.claim_votes(&create_vote(1, 5), &[1, 2]), [2]);
    assert_eq!(store.claim_votes(&create_vote(1, 6), &[0, 3]), [3], "source bounds are per key");
    assert_eq!(store.claim_votes(&create_vote(2, 6), &[0, 1, 2]), [0, 1, 2]);
}

#[test]
fn one_write_covers_the_signatures_of_a_slot() {
    let disk = MemoryDisk::default();
    let mut store =
        KeyStore::create(&disk, &create_config(), create_keys(15_000), 0).unwrap().validators;
    // The first write to each file also has the key table.
    store.reserve_slot(0);
    store.commit_record().unwrap();
    let validators: Vec<_> = (0..15_000).collect();
    disk.fail_after(3);
    assert_eq!(store.claim_votes(&create_vote(0, 1), &validators), validators);
    assert!(store.claim_ptc_vote(32));
    assert!(store.claim_block(32));
    (0..2).for_each(|_| store.commit_record().unwrap());
    let table_length = store.store.table.bytes.len() as u64;
    assert!(
        disk.open_file("signing_record.0").unwrap().get_length().unwrap() < table_length + 2150
    );
    assert!(store.claim_block(33) && store.commit_record().is_err());
}

#[test]
fn a_slot_gets_one_block_and_one_ptc_vote_across_power_loss() {
    let disk = MemoryDisk::default();
    let mut store = create_store(&disk);
    assert!(store.claim_block(5) && store.claim_ptc_vote(5));
    assert!(!store.claim_block(5) && !store.claim_ptc_vote(5));
    store.commit_record().unwrap();
    let mut store = open_store(&disk.copy_synced());
    assert!(!store.claim_block(5) && !store.claim_ptc_vote(4));
    assert!(store.claim_block(6));
}

#[test]
fn a_torn_write_leaves_the_previous_record_and_two_damaged_copies_are_an_error() {
    let disk = MemoryDisk::default();
    let mut store = KeyStore::create(&disk, &create_config(), create_keys(4), 0).unwrap();
    assert_eq!(store.get_finality_floor(), None);
    for epoch in [7, 6, 8] {
        store.node.raise_finality_floor(create_checkpoint(epoch)).unwrap();
    }
    let read_floor = |disk: &MemoryDisk| open_with_keys(disk, create_keys(4)).get_finality_floor();
    assert_eq!(read_floor(&disk.copy_synced()), Some(create_checkpoint(8)));
    disk.open_file("node_record.0").unwrap().write_at(30, b"torn").unwrap();
    assert_eq!(read_floor(&disk), Some(create_checkpoint(7)));
    disk.open_file("node_record.1").unwrap().set_length(30).unwrap();
    let result = KeyStore::open(&disk, &create_config(), Vec::new());
    assert!(matches!(result, Err(KeysError::Storage(StorageError::Damaged(_)))));
}

#[test]
fn a_vote_waits_for_one_fsync_beside_an_unfinished_write_that_ends_later() {
    let disk = MemoryDisk::default();
    let mut store = create_store(&disk);
    for epoch in 1..8 {
        store.reserve_slot(32 * epoch);
        let reservation_job = store.take_job().unwrap();
        store.reserve_slot(32 * epoch + 1);
        assert!(store.take_job().is_none(), "the second queue is reserved for claims");
        assert_eq!(store.claim_votes(&create_vote(0, epoch), &[1]), [1]);
        let write_number = store.get_covering_write_number();
        for job in [store.take_job().unwrap(), reservation_job] {
            job.run();
            store.apply_job_results().unwrap();
            assert_eq!(store.get_durable_write_number(), write_number);
            let mut recovered = open_store(&disk.copy_synced());
            assert!(recovered.claim_votes(&create_vote(0, epoch), &[1]).is_empty());
            assert_eq!(recovered.get_last_signed_slot(), Some(32 * epoch + 1));
        }
    }
    store.reserve_slot(999);
    store.commit_record().unwrap();
    assert_eq!(read_record_frames(&disk).iter().filter(|(frame, _)| frame.is_some()).count(), 2);
}

/// Returns the record's frame of each copy, with its file.
fn read_record_frames(
    disk: &MemoryDisk,
) -> [(Option<crate::frame::versioned::Frame>, Arc<dyn crate::DiskFile>); 3] {
    [0, 1, 2].map(|index| {
        let file = disk.open_file(&format!("signing_record.{index}")).unwrap();
        let table = crate::frame::versioned::read_frame(&*file, 0).unwrap();
        (
            table.and_then(|table| {
                crate::frame::versioned::read_frame(&*file, table.end_offset).unwrap()
            }),
            file,
        )
    })
}

#[test]
fn two_torn_writes_leave_the_last_durable_record() {
    for last_slot in 1..5 {
        let disk = MemoryDisk::default();
        let mut store = create_store(&disk);
        for slot in 1..=last_slot {
            store.reserve_slot(slot);
            store.commit_record().unwrap();
        }
        let durable_copies = read_record_frames(&disk);
        for slot in [5, 6] {
            assert!(store.claim_block(slot));
            store.take_job().unwrap().run();
        }
        for ((frame, file), (durable, _)) in read_record_frames(&disk).iter().zip(&durable_copies) {
            if let Some(frame) = frame.as_ref().filter(|_| frame != durable) {
                file.write_at(frame.end_offset - 20, b"torn").unwrap();
            }
        }
        assert_eq!(open_store(&disk).get_last_signed_slot(), Some(last_slot));
    }
}

#[test]
fn keys_without_a_record_vote_only_after_their_observation_and_with_the_source_of_their_fence() {
    let mut store = open_store(&MemoryDisk::default());
    store.observe_keys(&[KeyState::Added], Some(100), 5);
    store.add_seen_votes(&create_vote(1, 6), &[2]);
    store.activate_observed_keys(4);
    store.end_fences(|_| Some(9));
    assert!(store.claim_votes(&create_vote(2, 6), &[1]).is_empty());
    store.activate_observed_keys(7);
    assert!(store.claim_votes(&create_vote(1, 6), &[1]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(2, 6), &[1, 2]), [1]);
}

#[test]
fn adding_and_removing_keys_keeps_every_record() {
    let disk = MemoryDisk::default();
    let reopen_store = |mut store: SlashingProtection, keys| {
        store.commit_record().unwrap();
        open_with_keys(&disk, keys).validators
    };
    let mut store = create_store(&disk);
    store.claim_votes(&create_vote(2, 4), &[0, 2]);

    let mut store = reopen_store(store, create_keys(5).split_off(1));
    assert_eq!(store.iter_groups().map(|(_, count)| count).sum::<usize>(), 4);
    assert_eq!([1, 4].map(|index| store.get_vote_bounds(index).unwrap().is_suspect), [false, true]);
    assert_eq!(store.claim_votes(&create_vote(2, 4), &[0, 1, 2, 3, 4]), [1, 3]);
    activate_keys(&mut store, None);

    let mut store = reopen_store(store, create_keys(5));
    assert_eq!(store.claim_votes(&create_vote(2, 5), &[0, 1, 4]), [1, 4], "key 0 was absent");
    activate_keys(&mut store, None);
    assert!(store.claim_votes(&create_vote(1, 5), &[0]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(2, 5), &[0]), [0]);
}

#[test]
fn a_record_belongs_to_its_key_whatever_its_index() {
    let (directory, config) = (tempfile::tempdir().unwrap(), create_config());
    let secret_keys = Vec::from_iter(create_keys(3).into_iter().map(|key| key.secret_key));
    let public_key = config.signature_scheme.derive_public_key(&secret_keys[1]);
    KeyStore::create_directory_for_new_keys(directory.path(), &config, secret_keys.clone())
        .unwrap();
    for (index, expected) in [(70, vec![70]), (90, Vec::new())] {
        let mut store = KeyStore::open_directory(directory.path(), &config).unwrap().validators;
        assert_eq!((store.get_keys().len(), store.get_pending_count()), (0, 3));
        assert_eq!(store.assign_indices(|key| (*key == public_key).then_some(index)), 1);
        assert_eq!(store.get_secret_key(index), Some(&secret_keys[1]));
        assert_eq!(store.claim_votes(&create_vote(0, 2), &[index]), expected);
        store.commit_record().unwrap();
    }
}

#[test]
fn a_key_that_is_added_at_run_time_is_suspect_alone() {
    let disk = MemoryDisk::default();
    let (mut store, keys) = (create_store(&disk), create_keys(5));
    let imports = [4, 0, 4].map(|index| key_set::create_import(&keys[index]));
    assert_eq!(store.import_keys(&imports, &Default::default(), 0), [true, false, false]);
    assert_eq!(store.get_pending_count(), 1);
    store.assign_indices(|_| Some(4));
    assert_eq!(store.claim_votes(&create_vote(0, 2), &[3, 4]), [3]);
    activate_keys(&mut store, Some(64));
    assert_eq!(store.claim_votes(&create_vote(0, 3), &[3, 4]), [3, 4]);
    store.commit_record().unwrap();
    let mut store = open_with_keys(&disk.copy_synced(), keys).validators;
    assert!(store.may_sign(4) && store.claim_votes(&create_vote(0, 3), &[4]).is_empty());
}

#[test]
fn merging_many_distinct_bounds_allows_no_slashable_vote_and_blocks_no_current_one() {
    let mut store = KeyStore::create(&MemoryDisk::default(), &create_config(), create_keys(100), 0)
        .unwrap()
        .validators;
    let get_epochs = |index: u32| (u64::from(index * 37 % 100 + 1), u64::from(200 + index));
    for index in 0..100 {
        let (source, target) = get_epochs(index);
        assert_eq!(store.claim_votes(&create_vote(source, target), &[index]).len(), 1, "{index}");
        store.add_seen_votes(&create_vote(0, target), &Vec::from_iter(index..100));
    }
    assert!(store.iter_groups().count() <= 16);
    for index in 0..100 {
        let (source, target) = get_epochs(index);
        for vote in [create_vote(source, target), create_vote(source - 1, 400)] {
            assert!(store.claim_votes(&vote, &[index]).is_empty());
        }
        assert_eq!(store.claim_votes(&create_vote(100, 400), &[index]), [index]);
    }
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
    assert!(store.validators.may_sign(2));

    let scheme = config.signature_scheme;
    let get_public_key =
        |index| Some(scheme.derive_public_key(store.validators.get_secret_key(index)?));
    store.validators.check_registry(get_public_key).unwrap();
    let result = store.validators.check_registry(|_| get_public_key(0));
    assert!(matches!(result, Err(KeysError::KeyMismatch(1))));
    assert!(matches!(
        store.validators.check_registry(|_| None),
        Err(KeysError::UnknownValidator(0))
    ));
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
    assert!(!store.claim_block(63) && store.claim_block(64));
    assert!(store.claim_votes(&create_vote(0, 1), &[0]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(1, 2), &[0]), [0]);
}

#[test]
fn a_dangling_link_to_the_validator_keys_is_refused_and_costs_no_record() {
    let (directory, config) = (tempfile::tempdir().unwrap(), create_config());
    let [path, target, unmounted] = ["keys", "secret", "other"].map(|it| directory.path().join(it));
    KeyStore::create_directory(&path, &config, create_keys(3), 0).unwrap();
    let link = path.join("validator_keys.json");
    std::fs::rename(&link, &unmounted).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let error = KeyStore::open_directory(&path, &config).unwrap_err().to_string();
    assert!(error.contains(link.to_str().unwrap()), "{error}");

    std::fs::rename(unmounted, target).unwrap();
    assert!(KeyStore::open_directory(&path, &config).unwrap().validators.may_sign(2));
}

#[test]
fn only_a_directory_that_is_created_before_genesis_has_creation_clocks() {
    for (genesis_time, expected) in [(0, false), (u32::MAX.into(), true)] {
        let config = NetworkConfig { genesis_time, ..create_config() };
        let directory = tempfile::tempdir().unwrap();
        KeyStore::create_directory(directory.path(), &config, create_keys(1), 0).unwrap();
        let store = KeyStore::open_directory(directory.path(), &config).unwrap();
        assert_eq!(store.node.get_creation_clocks().is_some(), expected);
        assert!(!store.node.is_current() && !store.validators.is_current());
    }
}
