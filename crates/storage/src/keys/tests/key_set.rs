//! Imports and exports of signing histories.

use std::collections::HashSet;

use cassowary_keystore::{Interchange, KeyHistory};
use serde_json::Value;

use super::*;

fn derive_public_key(key: &ValidatorKey) -> PublicKey {
    create_config().signature_scheme.derive_public_key(&key.secret_key)
}

pub fn create_import(key: &ValidatorKey) -> KeyImport {
    KeyImport { secret_key: key.secret_key.clone(), public_key: derive_public_key(key) }
}

/// Imports `key` with `history` in `clock_epoch`, and returns its bounds.
fn import_key(
    store: &mut SlashingProtection,
    key: &ValidatorKey,
    history: KeyHistory,
    clock_epoch: Epoch,
) -> VoteBounds {
    let histories = Interchange::from_iter([(derive_public_key(key), history)]);
    store.import_keys(&[create_import(key)], &histories, get_start_slot(clock_epoch));
    store.assign_indices(|_| Some(key.index));
    store.get_vote_bounds(key.index).unwrap()
}

fn create_history(block_slot: Slot, source_epoch: Epoch, target_epoch: Epoch) -> KeyHistory {
    let vote_epochs = Some((source_epoch, target_epoch));
    KeyHistory { block_slot: Some(block_slot), vote_epochs, fence_source_epoch: None }
}

fn add_fence(history: KeyHistory, source_epoch: Epoch) -> KeyHistory {
    KeyHistory { fence_source_epoch: Some(source_epoch), ..history }
}

fn export_history(store: &SlashingProtection, key: &ValidatorKey, is_trusted: bool) -> KeyHistory {
    let public_key = derive_public_key(key);
    let interchange = store.export_histories(&HashSet::from([public_key]), 1000, is_trusted);
    interchange.get_history(&public_key).unwrap()
}

#[test]
fn an_imported_key_signs_nothing_that_its_history_forbids() {
    let disk = MemoryDisk::default();
    let (mut store, keys) = (create_store(&disk), create_keys(5));
    import_key(&mut store, &keys[4], create_history(230, 5, 6), 7);
    assert!(!store.may_sign(4) && store.claim_block(200), "the other keys still propose");
    store.observe_keys(&[KeyState::Imported], None, 7);
    store.activate_observed_keys(7);
    assert!(!store.may_sign(4), "its last block is in epoch 7");
    store.activate_observed_keys(8);
    store.commit_record().unwrap();
    for mut store in [open_with_keys(&disk.copy_synced(), keys).validators, store] {
        assert!(!store.claim_block(255) && store.claim_block(256));
        assert!(store.claim_votes(&create_vote(4, 8), &[4]).is_empty());
        assert_eq!(store.claim_votes(&create_vote(5, 8), &[4]), [4]);
    }
}

#[test]
fn a_history_that_precedes_its_key_binds_the_key() {
    let disk = MemoryDisk::default();
    let (mut store, keys) = (create_store(&disk), create_keys(5));
    let entry = (derive_public_key(&keys[4]), create_history(0, 5, 9));
    store.import_keys(&[], &Interchange::from_iter([entry]), 0);
    store.commit_record().unwrap();
    let mut store = open_with_keys(&disk.copy_synced(), keys).validators;
    activate_keys(&mut store, None);
    assert!(store.claim_votes(&create_vote(5, 9), &[4]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(5, 10), &[4]), [4]);
}

#[test]
fn an_export_is_exact_only_if_the_record_is_complete() {
    let disk = MemoryDisk::default();
    let (mut store, keys) = (create_store(&disk), create_keys(4));
    assert_eq!(export_history(&store, &keys[0], true), KeyHistory::default());
    store.claim_votes(&create_vote(2, 4), &[0, 1]);
    assert!(store.claim_block(127));
    store.mark_duplicate(1);
    let public_keys = HashSet::from([0, 1].map(|index| derive_public_key(&keys[index])));
    assert_eq!(store.remove_keys(&public_keys), public_keys);
    assert!(store.claim_votes(&create_vote(4, 5), &[0, 1]).is_empty());
    let possible_history = add_fence(create_history(1000, 2, 31), 30);
    assert_eq!(export_history(&store, &keys[0], true), create_history(127, 2, 4));
    assert_eq!(export_history(&store, &keys[0], false), possible_history);
    assert_eq!(export_history(&store, &keys[1], true), possible_history);

    // After a reboot, the record can be an older one.
    store.commit_record().unwrap();
    let mut store = open_store(&disk.copy_synced());
    assert_eq!(export_history(&store, &keys[2], true), add_fence(create_history(1000, 0, 31), 30));
    store.commit_fence(Some(330)).unwrap();
    assert_eq!(export_history(&store, &keys[2], true), add_fence(create_history(330, 0, 10), 9));
}

#[test]
fn the_history_of_a_present_key_binds_it_at_once() {
    let (mut store, keys) = (create_store(&MemoryDisk::default()), create_keys(4));
    import_key(&mut store, &keys[0], create_history(70, 1, 5), 2);
    assert!(!store.claim_block(70) && store.claim_block(71));
    assert_eq!(store.claim_votes(&create_vote(1, 5), &[0, 1]), [1]);
    assert_eq!(store.claim_votes(&create_vote(1, 6), &[0, 1]), [0, 1]);
}

#[test]
fn only_a_recent_and_complete_history_replaces_the_observation() {
    let history = create_history(0, 7, 8);
    for (history, import_epoch, start_epoch, expected) in [
        (history, 10, 10, KeyState::Imported),
        (add_fence(history, 6), 8, 8, KeyState::Imported),
        (history, 11, 11, KeyState::Added),
        (history, 8, 11, KeyState::Added),
        (create_history(get_start_slot(11), 7, 8), 11, 11, KeyState::Added),
        (add_fence(history, 7), 8, 8, KeyState::Added),
        (KeyHistory::default(), 8, 8, KeyState::Added),
    ] {
        let mut store = create_store(&MemoryDisk::default());
        import_key(&mut store, &create_keys(5)[4], history, import_epoch);
        store.expire_histories(start_epoch);
        let state = store.get_vote_bounds(4).unwrap().state;
        assert_eq!(state, expected, "{history:?} in epochs {import_epoch} and {start_epoch}");
    }
}

#[test]
fn an_exported_fence_can_be_lifted_but_a_signed_source_cannot() {
    let (disk, keys) = (MemoryDisk::default(), create_keys(4));
    let mut store = create_store(&disk);
    store.claim_votes(&create_vote(2, 4), &[0]);
    store.commit_record().unwrap();
    let history = export_history(&open_store(&disk.copy_synced()), &keys[0], true);

    let mut store = open_with_keys(&MemoryDisk::default(), Vec::new()).validators;
    import_key(&mut store, &keys[0], history, 31);
    store.observe_keys(&[KeyState::Added], None, 0);
    store.activate_observed_keys(32);
    assert!(store.claim_votes(&create_vote(2, 32), &[0]).is_empty());
    store.end_fences(|_| Some(1));
    assert!(store.claim_votes(&create_vote(1, 32), &[0]).is_empty());
    assert_eq!(store.claim_votes(&create_vote(2, 32), &[0]), [0]);
}

#[test]
fn an_exported_key_signs_only_after_an_import() {
    let (disk, keys) = (MemoryDisk::default(), create_keys(4));
    let (mut store, public_keys) = (create_store(&disk), [derive_public_key(&keys[0])].into());
    store.mark_exported(&public_keys, true);
    store.mark_exported(&public_keys, false);
    store.commit_record().unwrap();
    let mut store = open_store(&disk.copy_synced());
    activate_keys(&mut store, None);
    assert_eq!(store.claim_votes(&create_vote(0, 1), &[0, 1]), [1]);
    import_key(&mut store, &keys[0], KeyHistory::default(), 1);
    activate_keys(&mut store, None);
    assert_eq!(store.claim_votes(&create_vote(0, 2), &[0, 1]), [0, 1]);
}

#[test]
fn a_history_far_ahead_of_the_clock_is_refused() {
    assert_eq!(check_history_time(create_history(108, 7, 7), 100), Ok(()));
    for history in [create_history(109, 0, 0), create_history(0, 8, 0), create_history(0, 0, 8)] {
        assert!(check_history_time(history, 100).is_err(), "{history:?}");
    }
}

/// Runs one public test case with the keys of `public_keys`, and returns the permitted signatures that the record
/// has refused. It fails on a forbidden one.
fn run_interchange_case(case: &Value, public_keys: &[PublicKey]) -> usize {
    let read_number = |value: &Value| value.as_str().unwrap().parse::<u64>().unwrap();
    let (disk, keys) = (MemoryDisk::default(), create_keys(public_keys.len() as u32));
    KeyStore::create(&disk, &create_config(), keys.clone(), 0).unwrap();
    let find_index = |key: PublicKey| public_keys.iter().position(|it| *it == key);
    let network = serde_json::from_value(case["genesis_validators_root"].clone()).unwrap();
    let mut refused_count = 0;
    for step in case["steps"].as_array().unwrap() {
        let interchange = Interchange::read(step["interchange"].to_string().as_bytes(), network);
        assert_eq!(interchange.is_ok(), step["should_succeed"], "{}", case["name"]);
        let histories = interchange.iter().flat_map(Interchange::iter);
        let histories = histories.filter_map(|(key, history)| {
            Some((derive_public_key(&keys[find_index(key)?]), history))
        });
        let mut store = open_with_keys(&disk, keys.clone()).validators;
        store.import_keys(&[], &histories.collect(), 0);
        store.commit_record().unwrap();
        let mut store = open_with_keys(&disk, keys.clone()).validators;
        for attempt in ["blocks", "attestations"].iter().flat_map(|it| step[it].as_array().unwrap())
        {
            let key = serde_json::from_value(attempt["pubkey"].clone()).unwrap();
            let Some(index) = find_index(key) else { continue };
            let is_signed = match attempt.get("slot") {
                Some(slot) => store.claim_block(read_number(slot)),
                None => {
                    let epochs =
                        ["source_epoch", "target_epoch"].map(|it| read_number(&attempt[it]));
                    let vote = AttestationData { slot: 0, ..create_vote(epochs[0], epochs[1]) };
                    !store.claim_votes(&vote, &[index as u32]).is_empty()
                }
            };
            let is_permitted = attempt["should_succeed"] == true;
            assert!(is_permitted || !is_signed, "{}: {attempt}", case["name"]);
            refused_count += usize::from(is_permitted && !is_signed);
        }
        store.commit_record().unwrap();
    }
    refused_count
}

/// The keys of one record share their bound of blocks, so only a key that is alone gets every permitted signature.
#[test]
#[ignore = "needs INTERCHANGE_TESTS, the tests/generated of eth-clients/slashing-protection-interchange-tests"]
fn public_interchange_tests_pass() {
    let (mut case_count, mut shared_refusal_count) = (0, 0);
    for entry in std::fs::read_dir(std::env::var("INTERCHANGE_TESTS").unwrap()).unwrap() {
        let case: Value =
            serde_json::from_slice(&std::fs::read(entry.unwrap().path()).unwrap()).unwrap();
        let steps = case["steps"].as_array().unwrap().iter();
        let entries = steps.flat_map(|step| step["interchange"]["data"].as_array().unwrap());
        let public_keys: HashSet<PublicKey> =
            entries.map(|it| serde_json::from_value(it["pubkey"].clone()).unwrap()).collect();
        for key in &public_keys {
            assert_eq!(run_interchange_case(&case, &[*key]), 0, "{}", case["name"]);
        }
        shared_refusal_count += run_interchange_case(&case, &Vec::from_iter(public_keys));
        case_count += 1;
    }
    println!(
        "{case_count} cases; with all keys in one record, {shared_refusal_count} refusals more"
    );
    assert!(case_count > 0);
}
