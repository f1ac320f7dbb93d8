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
        schedule: Default::default(),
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
    assert_eq!(store.claim_votes(&create_vote(2, 3), &[0, 1, 9]), [0, 1]);
    assert_eq!(store.claim_votes(&create_vote(1, 3), &[1, 2]), [2]);
    assert_eq!(store.claim_votes(&create_vote(1, 4), &[0, 3]), [3], "source bounds are per key");
    assert_eq!(store.claim_votes(&create_vote(2, 4), &[0, 1, 2]), [0, 1, 2]);
}

#[test]
fn one_write_covers_the_signatures_of_a_slot() {
    let disk = MemoryDisk::default();
    let mut store = KeyStore::create(&disk, &create_config(), create_keys(15_000), 0).unwrap();
    let validators: Vec<_> = (0..15_000).collect();
    disk.fail_after(3);
    assert_eq!(store.claim_votes(&create_vote(0, 1), &validators), validators);
    assert!(store.claim_ptc_vote(32));
    assert!(store.claim_block(32));
    (0..2).for_each(|_| store.commit_record().unwrap());
    assert!(disk.open_file("signing_record.1").unwrap().get_length().unwrap() < 2100);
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
fn a_vote_waits_for_one_fsync_beside_an_unfinished_write_that_ends_later() {
    let disk = MemoryDisk::default();
    let mut store = create_store(&disk);
    for epoch in 1..8 {
        store.begin_finality_floor(create_checkpoint(2 * epoch));
        let floor_job = store.take_job().unwrap();
        store.begin_finality_floor(create_checkpoint(2 * epoch + 1));
        assert!(store.take_job().is_none(), "the second queue is reserved for claims");
        assert_eq!(store.claim_votes(&create_vote(0, epoch), &[1]), [1]);
        let write_number = store.get_covering_write_number();
        for job in [store.take_job().unwrap(), floor_job] {
            job.run();
            store.apply_job_result().unwrap();
            assert_eq!(store.get_durable_write_number(), write_number);
            let mut recovered = open_store(&disk.copy_synced());
            assert!(recovered.claim_votes(&create_vote(0, epoch), &[1]).is_empty());
            for store in [&store, &recovered] {
                assert_eq!(store.get_finality_floor(), Some(create_checkpoint(2 * epoch + 1)));
            }
        }
    }
    store.raise_finality_floor(create_checkpoint(99)).unwrap();
    let open_copy = |index| disk.open_file(&format!("signing_record.{index}")).unwrap();
    assert_eq!((0..3).filter(|index| open_copy(*index).get_length().unwrap() > 0).count(), 2);
}

#[test]
fn two_torn_writes_leave_the_last_durable_record() {
    let read_copies = |disk: &MemoryDisk| {
        [0, 1, 2].map(|index| {
            let file = disk.open_file(&format!("signing_record.{index}")).unwrap();
            (super::frame::read_frame(&*file, 0).unwrap(), file)
        })
    };
    for last_epoch in 1..5 {
        let disk = MemoryDisk::default();
        let mut store = create_store(&disk);
        (1..=last_epoch).for_each(|it| store.raise_finality_floor(create_checkpoint(it)).unwrap());
        let durable_copies = read_copies(&disk);
        for slot in [5, 6] {
            assert!(store.claim_block(slot));
            store.take_job().unwrap().run();
        }
        for ((frame, file), (durable_frame, _)) in read_copies(&disk).iter().zip(&durable_copies) {
            if frame != durable_frame {
                file.write_at(20, b"torn").unwrap();
            }
        }
        assert_eq!(open_store(&disk).get_finality_floor(), Some(create_checkpoint(last_epoch)));
    }
}

#[test]
fn keys_without_a_record_vote_only_after_completion_and_with_its_source() {
    let mut store = open_store(&MemoryDisk::default());
    assert!(store.claim_votes(&create_vote(2, 3), &[1]).is_empty());
    store.add_seen_votes(&create_vote(1, 3), &[2]);
    store.complete_records(2);
    assert!(store.claim_votes(&create_vote(1, 3), &[1]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(2, 3), &[1, 2]), [1]);
}

#[test]
fn adding_and_removing_keys_keeps_every_record() {
    let disk = MemoryDisk::default();
    let reopen_store = |mut store: KeyStore, keys| {
        store.commit_record().unwrap();
        KeyStore::open(&disk, &create_config(), keys).unwrap()
    };
    let mut store = create_store(&disk);
    store.claim_votes(&create_vote(2, 3), &[0, 2]);

    let mut store = reopen_store(store, create_keys(5).split_off(1));
    assert_eq!(store.count_keys_by_bounds().values().sum::<usize>(), 4);
    assert_eq!(store.claim_votes(&create_vote(2, 3), &[0, 1, 2, 3, 4]), [1, 3]);
    store.complete_records(0);

    let mut store = reopen_store(store, create_keys(5));
    assert_eq!(store.claim_votes(&create_vote(2, 4), &[0, 1, 4]), [1, 4], "key 0 was absent");
    store.complete_records(0);
    assert!(store.claim_votes(&create_vote(1, 4), &[0]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(2, 4), &[0]), [0]);
}

#[test]
fn merging_many_distinct_bounds_allows_no_slashable_vote_and_blocks_no_current_one() {
    let mut store =
        KeyStore::create(&MemoryDisk::default(), &create_config(), create_keys(100), 0).unwrap();
    let get_epochs = |index: u32| (u64::from(index * 37 % 100 + 1), u64::from(200 + index));
    for index in 0..100 {
        let (source, target) = get_epochs(index);
        assert_eq!(store.claim_votes(&create_vote(source, target), &[index]).len(), 1, "{index}");
        store.add_seen_votes(&create_vote(0, target), &Vec::from_iter(index..100));
    }
    assert!(store.count_keys_by_bounds().len() <= 16);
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
    assert!(store.has_complete_record(2));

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
    assert!(!store.claim_block(63) && store.claim_block(64));
    assert!(store.claim_votes(&create_vote(0, 1), &[0]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(1, 2), &[0]), [0]);
}

#[test]
fn last_current_outlives_the_process_but_not_damage_or_the_signing_record() {
    let disk = MemoryDisk::default();
    let value = LastCurrent {
        slot: 9,
        head_slot: 8,
        head_root: Root::repeat_byte(4),
        limits: Default::default(),
    };
    create_store(&disk).record_current(value, Duration::ZERO).unwrap();
    assert_eq!(open_store(&disk).get_last_current(), Some(value));
    assert_eq!(open_store(&disk.copy_synced()).get_last_current(), None, "it takes no sync");

    disk.open_file("last_current").unwrap().write_at(20, b"torn").unwrap();
    assert_eq!(open_store(&disk).get_last_current(), None);
    open_store(&disk).record_current(value, Duration::ZERO).unwrap();
    disk.remove_file("signing_record.0").unwrap();
    assert_eq!(open_store(&disk).get_last_current(), None);
}

#[test]
fn checkpoint_limit_of_a_slot_never_rises() {
    let disk = MemoryDisk::default();
    create_store(&disk);
    let record_limit = |slot, epoch| {
        let limits = [CheckpointLimit { source_epoch: epoch, finalized_epoch: epoch }; 4];
        let value = LastCurrent { slot, head_slot: slot, head_root: Root::ZERO, limits };
        open_store(&disk).record_current(value, Duration::ZERO).unwrap();
    };
    let get_epochs = || {
        let limits = [12, 13, 14, 15].map(|slot| open_store(&disk).get_checkpoint_limit(slot));
        limits.map(|limit| limit.map(|it| (it.source_epoch, it.finalized_epoch)))
    };
    record_limit(9, 5);
    record_limit(11, 7);
    // The clock is set back.
    record_limit(10, 9);
    assert_eq!(get_epochs(), [Some((5, 5)), Some((7, 7)), Some((7, 7)), None]);
    record_limit(12, 6);
    assert_eq!(get_epochs(), [Some((5, 5)), Some((6, 6)), Some((6, 6)), Some((6, 6))]);
}

#[test]
fn last_current_of_version_1_allows_no_quick_restart() {
    let disk = MemoryDisk::default();
    create_store(&disk);
    let file = disk.open_file("last_current").unwrap();
    super::frame::write_frame(&*file, 0, 1, &(9u64, 8u64, Root::ZERO)).unwrap();
    assert_eq!(open_store(&disk).get_last_current(), None);
}

#[test]
fn a_copy_stays_one_across_writes_and_power_loss_until_it_is_accepted() {
    let original = MemoryDisk::default();
    create_store(&original);
    assert!(!open_store(&original.copy_synced()).is_copied());
    let mut disk = original.copy_files();
    for epoch in 1..5 {
        let mut store = open_store(&disk);
        assert!(store.is_copied());
        store.raise_finality_floor(create_checkpoint(epoch)).unwrap();
        disk = disk.copy_synced();
    }
    let mut store = open_store(&disk);
    store.accept_copy();
    store.commit_record().unwrap();
    assert!(!open_store(&disk.copy_synced()).is_copied());
}

#[test]
fn a_recovery_lasts_until_another_node_can_have_signed() {
    let disk = MemoryDisk::default();
    create_store(&disk);
    let open_with_keys = |disk: &MemoryDisk, key_count| {
        KeyStore::open(disk, &create_config(), create_keys(key_count)).unwrap()
    };
    let mut store = open_with_keys(&disk, 6);
    assert!(store.may_lack_signatures());
    store.mark_recovered();
    store.commit_record().unwrap();
    assert!(open_with_keys(&disk.copy_files(), 6).may_lack_signatures());
    for (key_counts, has_duplicate, expected) in
        [([6, 6], false, false), ([6, 6], true, true), ([7, 7], false, true), ([5, 6], false, true)]
    {
        let disk = disk.copy_synced();
        let mut store = open_with_keys(&disk, key_counts[0]);
        if has_duplicate {
            store.mark_records_incomplete();
            store.mark_recovered();
        }
        store.raise_finality_floor(create_checkpoint(1)).unwrap();
        let actual = open_with_keys(&disk, key_counts[1]).may_lack_signatures();
        assert_eq!(actual, expected, "{key_counts:?}, {has_duplicate}");
    }
}

#[test]
fn a_downgrade_keeps_the_floor_and_the_bounds_whichever_write_fails() {
    for (write_count, failing_write) in (1..4).flat_map(|count| (0..9).map(move |it| (count, it))) {
        let disk = MemoryDisk::default();
        let mut store = create_store(&disk);
        assert_eq!(store.claim_votes(&create_vote(4, 6), &[1]), [1]);
        for epoch in 1..=write_count {
            store.raise_finality_floor(create_checkpoint(epoch)).unwrap();
        }
        disk.fail_after(failing_write);
        let is_downgraded = store.downgrade_record().is_ok();
        assert_eq!(is_downgraded, failing_write == 8);
        let disk = disk.copy_synced();
        let get_version = |name| {
            frame::read_frame(&*disk.open_file(name).unwrap(), 0).unwrap().map(|it| it.version)
        };
        let versions =
            ["signing_record.0", "signing_record.1", "signing_record.2"].map(get_version);
        assert!(!is_downgraded || versions == [Some(1), Some(1), None]);

        let mut store = open_store(&disk);
        assert_eq!(store.get_finality_floor(), Some(create_checkpoint(write_count)));
        assert!(!store.claim_block(get_start_slot(6)));
        for (source_epoch, target_epoch, is_granted) in [(4, 6, false), (3, 7, false), (4, 7, true)]
        {
            let granted = store.claim_votes(&create_vote(source_epoch, target_epoch), &[1]);
            assert_eq!(granted == [1], is_granted);
        }
    }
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
    assert!(KeyStore::open_directory(&path, &config).unwrap().has_complete_record(2));
}

#[test]
fn record_of_release_0_4_0_beside_a_later_last_current_is_a_copy() {
    let (directory, config) = (tempfile::tempdir().unwrap(), create_config());
    KeyStore::create_directory(directory.path(), &config, create_keys(4), 0).unwrap();
    let open_store = || KeyStore::open_directory(directory.path(), &config).unwrap();
    let remove_second_frame = |name| {
        let file = OsDisk::open(directory.path()).unwrap().open_file(name).unwrap();
        if let Some(frame) = frame::read_frame(&*file, 0).unwrap() {
            file.set_length(frame.end_offset).unwrap();
        }
    };
    std::thread::sleep(Duration::from_millis(2100));
    let slot = config.get_slot_at(std::time::UNIX_EPOCH.elapsed().unwrap());
    let value =
        LastCurrent { slot, head_slot: slot, head_root: Root::ZERO, limits: Default::default() };
    open_store().record_current(value, Duration::ZERO).unwrap();
    remove_second_frame("signing_record.0");
    assert!(open_store().is_copied());
    remove_second_frame("last_current");
    assert!(!open_store().is_copied());
}

/// A newer `last_current` makes a record without a stamp pass for an original.
#[test]
fn copy_is_marked_durably_before_last_current_is_written() {
    for is_inline in [false, true] {
        let original = MemoryDisk::default();
        create_store(&original);
        let disk = original.copy_files();
        let (mut store, limits) = (open_store(&disk), Default::default());
        let value = LastCurrent { slot: 9, head_slot: 9, head_root: Root::ZERO, limits };
        if is_inline {
            store.record_current(value, Duration::ZERO).unwrap();
        } else {
            store.begin_current(value, Duration::ZERO);
            store.take_jobs().for_each(|job| job.run());
            assert_eq!(open_store(&disk.copy_written()).get_last_current(), None);
            store.apply_job_result().unwrap();
            store.take_jobs().for_each(|job| job.run());
        }
        assert_eq!(store.get_durable_write_number(), 1);
        assert_eq!(open_store(&disk.copy_written()).get_last_current(), Some(value));
    }
}

#[test]
fn accepted_copy_covers_no_key_that_was_added_or_returned_before_a_write() {
    for (is_record_lost, key_counts, expected) in [
        (true, [4, 4, 4], false),
        (true, [4, 6, 6], true),
        (false, [4, 4, 4], false),
        (false, [6, 6, 6], true),
        (false, [3, 4, 4], true),
    ] {
        let mut disk = MemoryDisk::default();
        if !is_record_lost {
            create_store(&disk);
            disk = disk.copy_files();
        }
        let open_with_keys =
            |key_count| KeyStore::open(&disk, &create_config(), create_keys(key_count)).unwrap();
        for (epoch, key_count) in (1..).zip(key_counts) {
            open_with_keys(key_count).raise_finality_floor(create_checkpoint(epoch)).unwrap();
        }
        open_with_keys(key_counts[2]).commit_accepted_copy().unwrap();
        let actual = open_with_keys(key_counts[2]).may_lack_signatures();
        assert_eq!(actual, expected, "{is_record_lost}, {key_counts:?}");
    }
}

#[test]
fn an_addition_of_keys_is_stored_until_they_are_complete_whichever_write_fails() {
    for failing_write in 0..6 {
        let disk = MemoryDisk::default();
        create_store(&disk);
        let open_with_added_keys =
            |disk: &MemoryDisk| KeyStore::open(disk, &create_config(), create_keys(6)).unwrap();
        let mut store = open_with_added_keys(&disk);
        disk.fail_after(failing_write);
        assert_eq!(store.raise_finality_floor(create_checkpoint(1)).is_ok(), failing_write >= 4);
        let disk = disk.copy_written();
        let mut store = open_with_added_keys(&disk);
        assert!(store.record_files.trailer.key_changes.has_addition, "{failing_write}");
        store.complete_records(1);
        for epoch in 2..5 {
            store.raise_finality_floor(create_checkpoint(epoch)).unwrap();
            assert!(open_with_added_keys(&disk).record_files.trailer.key_changes.is_empty());
        }
    }
}

#[test]
fn record_without_validators_stays_an_original_after_a_downgrade() {
    let directory = tempfile::tempdir().unwrap();
    let config = NetworkConfig { slot_duration_ms: 250, ..create_config() };
    KeyStore::create_directory(directory.path(), &config, Vec::new(), 0).unwrap();
    let open_after_delay = || {
        std::thread::sleep(Duration::from_millis(2400));
        KeyStore::open_directory(directory.path(), &config).unwrap()
    };
    let mut store = open_after_delay();
    let slot = config.get_slot_at(std::time::UNIX_EPOCH.elapsed().unwrap());
    let value =
        LastCurrent { slot, head_slot: slot, head_root: Root::ZERO, limits: Default::default() };
    store.record_current(value, Duration::ZERO).unwrap();
    drop(store);
    open_after_delay().downgrade_record().unwrap();
    assert!(!KeyStore::open_directory(directory.path(), &config).unwrap().is_copied());
}

#[test]
fn record_of_release_0_3_0_may_be_written_long_after_its_last_signature_only_without_keys() {
    for (key_count, expected) in [(0, false), (4, true)] {
        let (directory, config) = (tempfile::tempdir().unwrap(), create_config());
        KeyStore::create_directory(directory.path(), &config, create_keys(key_count), 9).unwrap();
        std::thread::sleep(Duration::from_millis(2100));
        let open_store = || KeyStore::open_directory(directory.path(), &config).unwrap();
        open_store().downgrade_record().unwrap();
        assert_eq!(open_store().is_copied(), expected, "{key_count}");
    }
}
