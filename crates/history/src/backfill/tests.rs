//! The scheduler against scripted peers. `tests/swarm` runs many schedulers together.

use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::p2p::PeerId;

use super::*;

#[test]
fn peer_that_timed_out_once_gets_a_turn_among_renewed_forgers() {
    let (mut scheduler, mut inventory) = (Scheduler::new(Default::default()), Inventory::default());
    inventory.insert(Item { kind: ItemKind::Chunk, index: 0 });
    scheduler.set_missing(inventory.clone());
    let honest_peer = PeerId(Root::ZERO);
    let mut honest_request_count = 0;
    for step in 0..=u8::MAX {
        // The first peer is honest, and each later one is a new identity of a forger.
        let (peer, now) =
            (PeerId(Root::repeat_byte(step)), Duration::from_millis(125) * step.into());
        scheduler.add_peer(peer, now);
        scheduler.set_claims(peer, Claims { items: inventory.clone(), ..Claims::default() });
        for action in scheduler.poll_actions(now) {
            match action {
                Action::Request { ticket, peer, .. } if peer == honest_peer => {
                    honest_request_count += 1;
                    scheduler.handle_failure(ticket, Failure::NoResponse, now);
                }
                Action::Request { ticket, .. } => scheduler.handle_invalid(ticket),
                _ => {}
            }
        }
    }
    assert!(honest_request_count >= 2);
}
