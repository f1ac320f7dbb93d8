//! The scheduler against scripted peers. `tests/swarm` runs many schedulers together.

use std::collections::BTreeSet;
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

fn poll_requests(scheduler: &mut Scheduler, now: Duration) -> Vec<(Ticket, Item, PeerId)> {
    Vec::from_iter(scheduler.poll_actions(now).into_iter().filter_map(|action| match action {
        Action::Request { ticket, item, peer, .. } => Some((ticket, item, peer)),
        _ => None,
    }))
}

const SHORT_ROUND: Duration = Duration::from_millis(100);

/// Runs `rounds` under `delay`, in which `peer_count` peers deliver `get_bytes(peer_count)`
/// together. Returns each round's `peer_count`.
fn count_sources(
    scheduler: &mut Scheduler,
    rounds: std::ops::Range<u32>,
    round_duration: Duration,
    delay: Duration,
    get_bytes: fn(usize) -> usize,
) -> Vec<usize> {
    Vec::from_iter(rounds.map(|round| {
        let (requests, now) =
            (poll_requests(scheduler, round_duration * round), round_duration * (round + 1));
        let peer_count = BTreeSet::from_iter(requests.iter().map(|(.., peer)| peer)).len();
        let load =
            LinkLoad { upload_rate: None, queued_upload_bytes: 0, queueing_delay: Some(delay) };
        scheduler.handle_link_load(load, now);
        for (ticket, ..) in &requests {
            scheduler.handle_response(*ticket, get_bytes(peer_count) / requests.len(), now);
            scheduler.handle_failure(*ticket, Failure::Obsolete, now);
        }
        peer_count
    }))
}

fn create_scheduler_with_many_sources() -> Scheduler {
    let mut items = Inventory::default();
    items[ItemKind::Chunk] = (0..1000).collect();
    create_scheduler(&items, 40)
}

#[test]
fn window_follows_the_queueing_delay_and_excludes_stragglers() {
    let mut scheduler = create_scheduler_with_many_sources();
    let mut get_last_count = |rounds, delay| {
        count_sources(&mut scheduler, rounds, SHORT_ROUND, delay, |_| 1_000_000).pop()
    };
    let long_delay = limits::TARGET_QUEUEING_DELAY * 2;
    assert_eq!(get_last_count(0..60, long_delay), Some(limits::MIN_WINDOW));
    assert_eq!(get_last_count(60..160, Duration::ZERO), Some(40));
    assert_eq!(get_last_count(160..180, long_delay), Some(limits::MIN_WINDOW));
    let now = Duration::from_secs(18);
    let counts = [now, now, now + limits::BASE_REQUEST_TIMEOUT]
        .map(|now| poll_requests(&mut scheduler, now).len());
    assert_eq!(counts, [limits::MIN_WINDOW, 0, limits::MIN_WINDOW]);
}

#[test]
fn delay_that_the_download_does_not_cause_leaves_most_sources_in_use() {
    let (mut scheduler, delay) = (create_scheduler_with_many_sources(), Duration::from_millis(100));
    let counts =
        count_sources(&mut scheduler, 0..300, SHORT_ROUND, delay, |peer_count| peer_count * 25_000);
    assert!(counts.iter().sum::<usize>() >= 300 * 40 * 6 / 10, "{counts:?}");
}

#[test]
fn delay_does_not_keep_a_node_from_using_the_slow_peers_that_it_finds() {
    let (mut scheduler, delay) = (create_scheduler_with_many_sources(), Duration::from_millis(100));
    let get_peer = |index| PeerId(Root::repeat_byte(index));
    let claims = Claims { items: scheduler.get_missing().clone(), ..Claims::default() };
    (0..40).for_each(|index| scheduler.set_claims(get_peer(index), Claims::default()));
    let counts = (0..40).flat_map(|index| {
        scheduler.set_claims(get_peer(index), claims.clone());
        let round = 3 * u32::from(index);
        count_sources(
            &mut scheduler,
            round..round + 3,
            Duration::from_secs(1),
            delay,
            |peer_count| peer_count * 25_000,
        )
    });
    assert_eq!(counts.max(), Some(40));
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
    assert!(requests.iter().map(|(_, item, _)| item.kind).eq([ItemKind::Chunk; 4]));
}
