//! Returns to original directories whose markers still match, after a copy has run on another machine.

use cassowary_storage::Disk;

use crate::network::Network;
use crate::{assert_silent, get_finalized_epoch, get_first_report, has_voted};

/// Moves the first `moved_count` hosts in slot 88 to as many last ones, and stops those copies in slot 200. Each
/// original takes over its copy's votes, so that the harness fails on a conflict with them.
fn run_copies(stake_percentages: &[u64], moved_count: usize) -> Network {
    let mut network = Network::new(stake_percentages);
    let hosts = Vec::from_iter((0..moved_count).zip(stake_percentages.len() - moved_count..));
    network.run_slots(88);
    for &(original, copy) in &hosts {
        network.stop_node(original);
        network.hosts[copy].keys = network.hosts[original].keys.clone();
        network.reboot_node(copy, network.copy_directories(original));
    }
    network.run_slots(112);
    for (original, copy) in hosts {
        assert_eq!(get_finalized_epoch(&network, copy), 4);
        network.stop_node(copy);
        let votes = std::mem::take(&mut network.hosts[copy].votes);
        network.hosts[original].votes.extend(votes);
    }
    network
}

#[test]
fn cut_off_originals_with_a_majority_are_silent_until_they_have_the_chain_of_their_copies() {
    for (stake_percentages, moved_count) in [(&[60, 40, 0][..], 1), (&[30, 30, 40, 0, 0], 2)] {
        let mut network = run_copies(stake_percentages, moved_count);
        for index in 0..moved_count {
            network.hosts[index].side = 1;
            network.start_node(index);
        }
        network.run_slots(40);
        assert_silent(&network, 0, "fence");
        network.hosts.iter_mut().for_each(|host| host.side = 0);
        network.run_slots(140);
        assert!(get_first_report(&network, 0).1 >= 4 && has_voted(&network, 0));
    }
}

#[test]
fn original_beside_the_network_repeats_no_vote_of_its_copy() {
    for stake_percentages in [[20, 80, 0], [60, 40, 0]] {
        let mut network = run_copies(&stake_percentages, 1);
        network.start_node(0);
        network.run_slots(48);
        assert!(get_first_report(&network, 0).1 >= 4 && has_voted(&network, 0));
    }
}

#[test]
fn long_stop_in_a_stall_sets_no_fence_beside_running_validators() {
    for stake_percentages in [[5, 55, 40], [30, 35, 35]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(100);
        [0, 2].into_iter().for_each(|index| network.stop_node(index));
        network.run_slots(100);
        network.start_node(0);
        network.run_slots(10);
        assert!(get_first_report(&network, 0).0 >= 200 && has_voted(&network, 0));
    }
}

#[test]
fn replaced_signing_record_alone_also_fences_the_reports() {
    let mut network = Network::new(&[5, 55, 40]);
    network.run_slots(100);
    network.stop_node(2);
    let backup = network.create_backup(0).keys;
    network.run_slots(100);
    network.stop_node(0);
    for name in backup.list_files().unwrap().iter().filter(|it| it.starts_with("signing_record")) {
        let file = backup.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        network.hosts[0].directories.keys.open_file(name).unwrap().write_at(0, &bytes).unwrap();
    }
    network.start_node(0);
    network.run_slots(10);
    assert_silent(&network, 0, "fence");
}
