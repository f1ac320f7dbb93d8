//! What renews the trust period of a running node.

use cassowary_types::Parameters;

use crate::network::Network;

const TRUST_PERIOD_SLOTS: u64 = 8 * 32;

fn create_network(stake_percentages: &[u64]) -> Network {
    let parameters = Parameters {
        withdrawal_delay_epochs: 8,
        min_churn_increments: 2048,
        ..Parameters::DEFAULT
    };
    let mut network = Network::with_parameters(stake_percentages, parameters);
    network.run_slots(140);
    network
}

#[test]
fn running_node_expires_without_the_votes_of_a_majority() {
    let mut network = create_network(&[0, 45, 55]);
    (network.hosts[0].side, network.hosts[1].side) = (1, 2);
    network.run_slots(TRUST_PERIOD_SLOTS - 64);
    assert_eq!([0, 1].map(|index| network.get_state_name(index)), ["isolated", "current"]);
    network.run_slots(96);
    let states = [0, 1, 2].map(|index| network.get_state_name(index));
    assert_eq!(states, ["trust_expired", "trust_expired", "current"]);

    let head = network.get_node(0).get_chain().get_head();
    network.hosts[0].side = 0;
    network.run_slots(4);
    assert_eq!(network.get_node(0).get_chain().get_head(), head);
}

#[test]
fn votes_of_a_bare_majority_renew_the_trust_of_a_node_that_does_not_report() {
    let mut network = create_network(&[52, 48, 0]);
    network.stop_node(1);
    network.run_slots(64);
    let directories = network.hosts[2].directories.clone();
    network.reboot_node(2, directories);
    network.run_slots(2 * TRUST_PERIOD_SLOTS);
    assert_eq!([0, 2].map(|index| network.get_state_name(index)), ["current", "fence"]);
    let epoch = network.get_node(2).get_voted_epoch().unwrap();
    assert!(epoch + 4 >= network.get_slot() / 32, "{epoch}");
}
