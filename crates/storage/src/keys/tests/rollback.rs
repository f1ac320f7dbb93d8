//! Markers, suspicion and the fence.

use super::*;

pub fn create_machine() -> Machine {
    Machine { marker_directory: Some(Arc::new(MemoryDisk::default())), ..Machine::default() }
}

pub fn open_on(disk: &MemoryDisk, machine: &Machine) -> KeyStore {
    KeyStore::open_on_machine(disk, &create_config(), create_keys(4), machine).unwrap()
}

fn create_on(disk: &MemoryDisk, machine: &Machine) -> KeyStore {
    KeyStore::create_on_machine(disk, &create_config(), create_keys(4), 0, machine).unwrap()
}

/// Returns whether the signing record is current, and whether its keys are suspect.
pub fn get_trust(store: &KeyStore) -> (bool, bool) {
    (store.validators.is_current(), store.validators.get_vote_bounds(0).unwrap().is_suspect)
}

fn sign_block(store: &mut KeyStore, slot: Slot) {
    assert!(store.validators.claim_block(slot));
    store.validators.commit_record().unwrap();
}

#[test]
fn a_marker_matches_only_the_newest_write_of_its_own_record() {
    let (disk, machine) = (MemoryDisk::default(), create_machine());
    let mut store = create_on(&disk, &machine);
    let snapshot = disk.copy_written();
    sign_block(&mut store, 5);
    for (disk, machine, expected) in [
        (disk.copy_written(), &machine, (true, false)),
        (disk.copy_written(), &create_machine(), (false, false)),
        (disk.copy_written(), &Machine::default(), (false, false)),
        (disk.copy_files(), &machine, (false, true)),
        (snapshot.copy_written(), &machine, (false, true)),
        (MemoryDisk::default(), &machine, (false, true)),
    ] {
        assert_eq!(get_trust(&open_on(&disk, machine)), expected);
    }
    assert!(open_on(&snapshot, &machine).node.is_current(), "the node has reported nothing since");
    store.node.raise_finality_floor(create_checkpoint(1)).unwrap();
    assert!(!open_on(&snapshot, &machine).node.is_current());
}

#[test]
fn no_number_of_writes_makes_a_rolled_back_record_match_before_its_fence() {
    let (disk, machine) = (MemoryDisk::default(), create_machine());
    let mut store = create_on(&disk, &machine);
    let snapshot = disk.copy_written();
    sign_block(&mut store, 5);
    for slot in 6..12 {
        let mut store = open_on(&snapshot, &machine);
        assert_eq!(get_trust(&store), (false, true));
        sign_block(&mut store, slot);
    }
    open_on(&snapshot, &machine).validators.commit_fence(Some(20)).unwrap();
    assert_eq!(get_trust(&open_on(&snapshot, &machine)), (true, true));
    assert_eq!(get_trust(&open_on(&disk, &machine)), (false, true), "the fence has a new ID");
}

#[test]
fn suspicion_outlasts_a_reboot_and_ends_with_the_fence() {
    let (disk, machine) = (MemoryDisk::default(), create_machine());
    let mut store = create_on(&disk, &machine);
    let snapshot = disk.copy_written();
    sign_block(&mut store, 5);
    for mut disk in [snapshot, disk.copy_files()] {
        open_on(&disk, &machine);
        disk = disk.copy_synced();
        let mut store = open_on(&disk, &Machine::default());
        assert_eq!(get_trust(&store), (false, true));
        store.validators.commit_fence(Some(200)).unwrap();
        store.validators.end_fences(|bounds| Some(bounds.fence_source_epoch));
        store.validators.commit_record().unwrap();
        assert_eq!(get_trust(&open_on(&disk.copy_synced(), &Machine::default())), (false, false));
    }
}

#[test]
fn a_record_is_current_only_with_its_durable_fence_whichever_write_fails() {
    for failing_write in 0..8 {
        let (disk, machine) = (MemoryDisk::default(), create_machine());
        create_store(&disk);
        let mut store = open_on(&disk, &machine);
        disk.fail_after(failing_write);
        let is_fenced = store.validators.commit_fence(Some(200)).is_ok();
        assert_eq!(is_fenced, failing_write >= 4);
        let store = open_on(&disk.copy_written(), &machine);
        assert_eq!(get_trust(&store), (is_fenced, false));
        assert!(!is_fenced || store.validators.get_first_unfenced_slot() == 201);
    }
}

#[test]
fn the_fence_refuses_lost_slots_targets_and_sources() {
    let mut store = create_store(&MemoryDisk::default());
    store.commit_fence(Some(200)).unwrap();
    assert!(!store.may_sign(0) && store.claim_votes(&create_vote(5, 7), &[0]).is_empty());
    store.end_fences(|_| Some(9));
    assert!(!store.claim_block(200) && !store.claim_ptc_vote(200) && store.claim_block(201));
    for (source_epoch, target_epoch, expected) in [(5, 6, 0), (4, 7, 0), (5, 7, 1)] {
        let mut vote = create_vote(source_epoch, target_epoch);
        vote.slot += 31;
        assert_eq!(store.claim_votes(&vote, &[0]).len(), expected);
    }
}

#[test]
fn the_fence_leaves_the_rest_of_an_epoch_whose_committees_the_record_has_fixed() {
    let mut store = create_store(&MemoryDisk::default());
    store.claim_votes(&create_vote(5, 6), &[]);
    assert!(store.claim_votes(&create_vote(4, 6), &[1]).is_empty(), "its committees can differ");
    store.commit_fence(Some(200)).unwrap();
    store.end_fences(|_| Some(4));
    for (slot, source_epoch, expected) in [(200, 5, 0), (201, 4, 0), (201, 5, 1)] {
        let vote = AttestationData { slot, ..create_vote(source_epoch, 6) };
        assert_eq!(store.claim_votes(&vote, &[0]).len(), expected);
    }
}

#[test]
fn consent_is_taken_once_and_only_a_node_without_a_trace_is_new() {
    let (disk, machine) = (MemoryDisk::default(), create_machine());
    let open_follower = |disk, machine| {
        KeyStore::open_on_machine(disk, &create_config(), create_keys(0), machine).unwrap()
    };
    let mut store = open_follower(&disk, &machine);
    assert!(store.is_new() && open_follower(&disk, &machine).is_new());
    store.node.commit_fence(ReportFence::default()).unwrap();
    let (empty_disk, other_machine) = (MemoryDisk::default(), create_machine());
    assert!(!open_follower(&empty_disk, &machine).is_new());
    assert!(!open_follower(&disk, &other_machine).is_new());

    let file = machine.marker_directory.as_ref().unwrap().open_file(CONSENT_FILE).unwrap();
    file.write_at(0, b"1").unwrap();
    assert_eq!([(); 2].map(|()| store.node.take_consent()), [true, false]);
}
