//! Readiness after deposits have changed the stake.

use cassowary_state::derive_secret_key;
use cassowary_types::Parameters;

use crate::has_voted;
use crate::network::{Directories, Network};

const DEPOSIT_COUNT: usize = 48;

#[test]
fn restored_node_counts_deposited_keys_that_get_their_indices_during_the_wait() {
    let parameters = Parameters { min_churn_increments: 2048, ..Parameters::DEFAULT };
    let mut network = Network::with_parameters(&[48, 52, 0], parameters);
    network.run_slots(2);
    let deposits = network.builder.build_deposits(0, DEPOSIT_COUNT, 32);
    let operation = network.builder.sign_operation(0, deposits);
    network.submit_operation(0, operation);
    network.run_slots(14 * 32);
    let state = network.get_snapshot(0).finalized.state.clone();
    let first_index = network.builder.get_state().get_validator_count();
    let indices = first_index..first_index + DEPOSIT_COUNT;
    assert_eq!(state.get_validator_count(), indices.end);
    assert!(indices.clone().all(|index| state.get_vote_weight(index) > 0));

    network.stop_node(1);
    network.hosts[2].deposited_keys = indices.map(|it| derive_secret_key(1, it as u64)).collect();
    network.reboot_node(2, Directories::default());
    network.run_slots(8);
    assert_ne!(network.get_state_name(2), "evidence");
    network.accept_copy(2);
    network.run_slots(4 * 32);
    assert!(has_voted(&network, 2));
}
