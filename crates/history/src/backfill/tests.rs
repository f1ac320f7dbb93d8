//! The scheduler against scripted peers. `tests/swarm` runs many schedulers together.

use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::p2p::{LinkLoad, PeerId};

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

/// Returns a scheduler that misses `items`, with proven peers that have them.
fn create_scheduler(items: &Inventory, peer_count: u8) -> Scheduler {
    let mut scheduler = Scheduler::new(Default::default());
    scheduler.set_missing(items.clone());
    for peer in (0..peer_count).map(|byte| PeerId(Root::repeat_byte(byte))) {
        scheduler.add_peer(peer, Duration::ZERO);
        scheduler.mark_proven(peer);
        let claims = Claims { items: items.clone(), is_downloading: true, ..Claims::default() };
        scheduler.set_claims(peer, claims);
    }
    scheduler
}

fn poll_requests(scheduler: &mut Scheduler, now: Duration) -> Vec<(Ticket, Item)> {
    Vec::from_iter(scheduler.poll_actions(now).into_iter().filter_map(|action| match action {
        Action::Request { ticket, item, .. } => Some((ticket, item)),
        _ => None,
    }))
}

#[test]
fn window_follows_the_queueing_delay_and_excludes_stragglers() {
    let mut items = Inventory::default();
    items[ItemKind::Chunk] = (0..1000).collect();
    let (mut scheduler, now) = (create_scheduler(&items, 40), Duration::ZERO);
    let mut run_round = |delay| {
        let requests = poll_requests(&mut scheduler, now);
        let load =
            LinkLoad { upload_rate: None, queued_upload_bytes: 0, queueing_delay: Some(delay) };
        scheduler.handle_link_load(load, now);
        requests
            .iter()
            .for_each(|(ticket, _)| scheduler.handle_failure(*ticket, Failure::Obsolete, now));
        requests.len()
    };
    assert_eq!((0..20).map(|_| run_round(Duration::ZERO)).max(), Some(40));
    let counts = (0..20).map(|_| run_round(limits::TARGET_QUEUEING_DELAY * 2));
    assert_eq!(counts.min(), Some(limits::MIN_WINDOW));
    let counts = [now, now, limits::BASE_REQUEST_TIMEOUT]
        .map(|now| poll_requests(&mut scheduler, now).len());
    assert_eq!(counts, [limits::MIN_WINDOW, 0, limits::MIN_WINDOW]);
}

#[test]
fn common_chunks_precede_rare_payloads_of_which_a_joiner_has_a_copy() {
    let mut items = Inventory::default();
    items[ItemKind::Chunk] = (0..100).collect();
    let mut scheduler = create_scheduler(&items, 4);
    items[ItemKind::Payloads] = (0..100).collect();
    scheduler.set_missing(items.clone());
    scheduler.set_claims(
        PeerId(Root::ZERO),
        Claims { items, is_downloading: true, ..Claims::default() },
    );
    let requests = poll_requests(&mut scheduler, Duration::ZERO);
    assert!(requests.iter().map(|(_, item)| item.kind).eq([ItemKind::Chunk; 4]));
}
