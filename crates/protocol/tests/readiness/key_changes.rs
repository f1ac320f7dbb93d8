//! Keys that move between running nodes.

use std::collections::HashSet;

use cassowary_keystore::{Interchange, KeyHistory};
use cassowary_storage::{KeyImport, KeyStore, ValidatorKey};
use cassowary_types::{Epoch, PublicKey, get_epoch};

use crate::network::{Directories, Network};

fn derive_public_key(network: &Network, key: &ValidatorKey) -> PublicKey {
    network.config.signature_scheme.derive_public_key(&key.secret_key)
}

/// Removes `keys` from host `index`, and returns their histories.
fn remove_keys(network: &mut Network, index: usize, keys: &[ValidatorKey]) -> Interchange {
    network.hosts[index].keys.retain(|key| !keys.contains(key));
    let public_keys: HashSet<_> = keys.iter().map(|key| derive_public_key(network, key)).collect();
    let (signer, now) = network.get_signer(index);
    let (removed_keys, interchange) = signer.remove_keys(&public_keys, now).unwrap();
    assert_eq!(removed_keys, public_keys);
    interchange
}

/// The harness then fails on a vote of host `index` that conflicts with an earlier one of any host.
fn import_keys(
    network: &mut Network,
    index: usize,
    keys: &[ValidatorKey],
    histories: &Interchange,
) {
    let create_import = |key: &ValidatorKey| {
        let (secret_key, public_key) = (key.secret_key.clone(), derive_public_key(network, key));
        KeyImport { secret_key, public_key }
    };
    let imports = Vec::from_iter(keys.iter().map(create_import));
    let (signer, now) = network.get_signer(index);
    assert!(!signer.import_keys(&imports, histories, now).unwrap().contains(&false));
    let votes = network.hosts.iter().flat_map(|host| host.votes.clone()).collect();
    let host = &mut network.hosts[index];
    host.keys.extend_from_slice(keys);
    host.keys.sort_by_key(|key| key.index);
    host.votes = votes;
}

/// Returns how many of `keys` have a vote of `epoch` in the chain of host 0.
fn count_included_votes(network: &Network, keys: &[ValidatorKey], epoch: Epoch) -> usize {
    let state = &network.get_snapshot(0).head_state;
    let shuffling = state.get_shuffling(epoch).unwrap();
    let assignments = keys.iter().filter_map(|key| shuffling.find_assignment(key.index));
    assignments
        .filter(|(offset, position)| state.has_included_vote(32 * epoch + offset, *position))
        .count()
}

fn count_duplicates(network: &Network, index: usize) -> usize {
    network.get_node(index).get_key_list().duplicate_indices.len()
}

#[test]
fn key_with_its_history_votes_in_the_next_epoch() {
    // Host 2 has had no key before.
    for (target_index, move_slot) in [(1, 128), (2, 140), (1, 159)] {
        let mut network = Network::new(&[50, 50, 0]);
        network.run_slots(move_slot);
        network.run_steps(6);
        let keys = network.hosts[0].keys[..100].to_vec();
        let histories = remove_keys(&mut network, 0, &keys);
        for (data, signers) in &network.hosts[0].votes {
            for key in keys.iter().filter(|key| signers.contains(&key.index)) {
                let history = histories.get_history(&derive_public_key(&network, key)).unwrap();
                let (source_epoch, target_epoch) = history.vote_epochs.unwrap();
                assert!(data.source.epoch <= source_epoch && data.target.epoch <= target_epoch);
            }
        }
        import_keys(&mut network, target_index, &keys, &histories);
        network.run_slots(194 - move_slot);
        assert_eq!(count_included_votes(&network, &keys, 5), 100, "slot {move_slot}");
        assert_eq!([0, 1, 2].map(|index| count_duplicates(&network, index)), [0; 3]);

        // The record has a marker, so a quick restart costs no fence.
        network.start_node(target_index);
        network.run_slots(32);
        assert_eq!(count_included_votes(&network, &keys, 6), 100, "slot {move_slot}");
    }
}

#[test]
fn key_without_a_history_waits_for_two_whole_epochs() {
    let mut network = Network::new(&[50, 50]);
    network.run_slots(10);
    let keys = network.hosts[0].keys[..10].to_vec();
    remove_keys(&mut network, 0, &keys);
    import_keys(&mut network, 1, &keys, &Interchange::default());
    for (epoch, expected_count) in [(1, 0), (2, 0), (3, 10)] {
        network.run_slots(32 * epoch + 34 - network.get_slot());
        assert_eq!(count_included_votes(&network, &keys, epoch), expected_count);
    }
}

#[test]
fn stale_history_permits_no_second_vote_in_the_epoch() {
    let mut network = Network::new(&[50, 50]);
    network.run_slots(100);
    let keys = network.hosts[0].keys[..100].to_vec();
    let stale_histories = remove_keys(&mut network, 0, &keys);
    import_keys(&mut network, 0, &keys, &stale_histories);
    network.run_slots(80);
    remove_keys(&mut network, 0, &keys);
    import_keys(&mut network, 1, &keys, &stale_histories);
    let earlier_vote_count = network.hosts[1].votes.len();
    let shuffling = network.get_snapshot(1).head_state.get_shuffling(get_epoch(180)).unwrap();
    let is_due = |key: &ValidatorKey| shuffling.find_assignment(key.index).unwrap().0 > 181 % 32;
    assert!(keys.iter().any(is_due), "no key has a duty in the rest of the epoch");
    network.run_steps(1);
    let bounds = network.get_signer(1).0.get_keys().get_vote_bounds(keys[0].index).unwrap();
    assert!(bounds.min_source_epoch == 4 && bounds.min_target_epoch > get_epoch(180));
    // The harness fails on a vote that conflicts with one of host 0.
    network.run_slots(110);
    assert_eq!(count_included_votes(&network, &keys, 8), keys.len());
    let list_target_epochs = |is_moved: bool| {
        let has_index = |index: &_| keys.iter().any(|key| key.index == *index) == is_moved;
        let votes = network.hosts[1].votes[earlier_vote_count..].iter();
        let votes = votes.filter(|(_, signers)| signers.iter().any(has_index));
        Vec::from_iter(votes.map(|(data, _)| data.target.epoch))
    };
    assert!(list_target_epochs(false).contains(&get_epoch(180)));
    assert!(list_target_epochs(true).into_iter().min() > Some(get_epoch(180)));
}

#[test]
fn key_with_an_old_history_signs_nothing_beside_the_node_that_has_it() {
    let mut network = Network::new(&[50, 50, 0]);
    network.run_slots(100);
    // A sync vote would show the key at once.
    let state = network.get_snapshot(0).head_state.clone();
    let seats = state.get_sync_committee_indices(101).unwrap();
    let key = network.hosts[0].keys.iter().find(|key| !seats.contains(&key.index));
    let keys = [key.unwrap().clone()];
    let histories = remove_keys(&mut network, 0, &keys);
    import_keys(&mut network, 1, &keys, &histories);
    // Host 2 would not see the key before the next epoch.
    network.run_slots(123);
    network.run_steps(11);
    import_keys(&mut network, 2, &keys, &histories);
    network.run_steps(1);
    let bounds = network.get_signer(2).0.get_keys().get_vote_bounds(keys[0].index).unwrap();
    assert!(bounds.min_target_epoch >= 9, "{bounds:?}");
    assert_eq!(count_duplicates(&network, 1), 0);
    network.run_slots(40);
    assert_eq!([1, 2].map(|index| count_duplicates(&network, index)), [0, 1]);
}

#[test]
fn import_whose_source_still_runs_stops_as_a_whole_and_alone() {
    let mut network = Network::new(&[50, 50]);
    network.run_slots(110);
    let keys = network.hosts[0].keys[..200].to_vec();
    let state = network.get_snapshot(0).head_state.clone();
    let seats = state.get_sync_committee_indices(111).unwrap();
    let keys = Vec::from_iter(keys.into_iter().filter(|key| !seats.contains(&key.index)));
    let history = KeyHistory { vote_epochs: Some((0, 2)), ..KeyHistory::default() };
    let histories = keys.iter().map(|key| (derive_public_key(&network, key), history)).collect();
    import_keys(&mut network, 1, &keys, &histories);
    network.run_slots(17);
    assert_eq!([0, 1].map(|index| count_duplicates(&network, index)), [0, keys.len()]);

    // Without a restart, a new import makes them sign.
    let histories = remove_keys(&mut network, 0, &keys);
    remove_keys(&mut network, 1, &keys);
    import_keys(&mut network, 1, &keys, &histories);
    network.run_slots(67);
    assert_eq!(count_included_votes(&network, &keys, 5), keys.len());
}

#[test]
fn one_duplicate_stops_no_other_key_of_a_new_process() {
    let mut network = Network::new(&[25, 75, 0]);
    network.stop_node(2);
    network.run_slots(4);
    // Host 2 has a record of the key, and does not see it sign before its own first signatures.
    let (directories, host) = (Directories::default(), &mut network.hosts[2]);
    (host.side, host.options.is_evidence_waived) = (1, true);
    let keys = network.hosts[0].keys[..1].to_vec();
    network.hosts[2].keys = keys.clone();
    KeyStore::create(&*directories.keys, &network.config, keys.clone(), 0).unwrap();
    network.reboot_node(2, directories);
    network.run_slots(20);
    network.hosts[2].side = 0;
    network.run_slots(8);
    assert_eq!(network.get_node(0).get_key_list().duplicate_indices, [keys[0].index]);
}

#[test]
fn keys_that_two_nodes_observe_together_stop_on_one_of_them() {
    for key_count in [1, 40] {
        let mut network = Network::new(&[100, 0, 0]);
        network.run_slots(5);
        // The start time is the seed of a process's probes.
        network.start_node(2);
        network.run_slots(5);
        let state = network.get_snapshot(0).head_state.clone();
        let seats = state.get_sync_committee_indices(11).unwrap();
        let keys = network.hosts[0].keys.iter().filter(|key| !seats.contains(&key.index));
        let keys = Vec::from_iter(keys.take(key_count).cloned());
        remove_keys(&mut network, 0, &keys);
        (1..3).for_each(|index| import_keys(&mut network, index, &keys, &Interchange::default()));
        // They sign from slot 96 on.
        network.run_slots(if key_count == 1 { 230 } else { 118 });
        let counts = [1, 2].map(|index| count_duplicates(&network, index));
        assert!(counts.contains(&key_count), "{counts:?} of {key_count} keys have stopped");
    }
}
