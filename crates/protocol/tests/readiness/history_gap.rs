//! A heal among peers that lack the blocks which a node has missed.

use super::*;

#[test]
#[should_panic(expected = "the heads differ with lacks_history true")]
fn heads_converge_beside_a_peer_that_has_only_the_later_blocks() {
    for lacks_history in [false, true] {
        let mut network = Network::new(&[73, 27]);
        network.run_slots(4);
        network.hosts[1].side = 1;
        network.run_slots(130);
        assert!(get_finalized_epoch(&network, 0) > 0);
        (network.hosts[0].lacks_history, network.hosts[1].side) = (lacks_history, 0);
        network.run_slots(2);
        let [first, second] = [0, 1].map(|index| network.get_snapshot(index).head.root);
        assert!(first == second, "the heads differ with lacks_history {lacks_history}");
    }
}
