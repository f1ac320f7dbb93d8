//! The scheduler against scripted peers. `tests/swarm` runs many schedulers together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::p2p::{LinkLoad, PeerId};

use super::*;

#[test]
fn peer_that_timed_out_once_gets_a_turn_among_renewed_forgers() {
    let (mut scheduler, mut inventory) = (Scheduler::new(Default::default()), Inventory::default());
    inventory.insert(Item { kind: ItemKind::Records, index: 0 });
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
        let load = LinkLoad {
            is_download_capped: false,
            upload_rate: None,
            queued_upload_bytes: 0,
            queueing_delay: Some(delay),
        };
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
    items[ItemKind::Records] = (0..1000).collect();
    create_scheduler(&items, 40)
}

#[test]
fn window_follows_the_queueing_delay_and_excludes_stragglers() {
    let mut scheduler = create_scheduler_with_many_sources();
    let mut get_last_count = |rounds, delay| {
        count_sources(&mut scheduler, rounds, SHORT_ROUND, delay, |_| 1_000_000).pop()
    };
    let long_delay = limits::TARGET_QUEUEING_DELAY * 2;
    assert_eq!(get_last_count(0..20, Duration::ZERO), Some(40));
    assert_eq!(get_last_count(20..40, long_delay), Some(limits::MIN_WINDOW));
    assert_eq!(get_last_count(40..60, Duration::ZERO), Some(40));
    assert_eq!(get_last_count(60..80, long_delay), Some(limits::MIN_WINDOW));
    let now = Duration::from_secs(8);
    let counts = [now, now, now + limits::BASE_REQUEST_TIMEOUT]
        .map(|now| poll_requests(&mut scheduler, now).len());
    assert_eq!(counts, [limits::MIN_WINDOW, 0, limits::MIN_WINDOW]);
}

#[test]
fn window_shrinks_under_delay_from_the_start_of_a_download() {
    let (mut scheduler, delay) =
        (create_scheduler_with_many_sources(), limits::TARGET_QUEUEING_DELAY * 2);
    let counts = count_sources(&mut scheduler, 0..35, SHORT_ROUND, delay, |_| 1_000_000);
    assert_eq!(counts.last(), Some(&limits::MIN_WINDOW), "{counts:?}");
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
    items[ItemKind::Records] = (0..100).collect();
    let mut scheduler = create_scheduler(&items, 4);
    items[ItemKind::Payloads] = (0..100).collect();
    scheduler.set_missing(items.clone());
    scheduler.set_claims(
        PeerId(Root::ZERO),
        Claims { items, is_downloading: true, ..Claims::default() },
    );
    let requests = poll_requests(&mut scheduler, Duration::ZERO);
    assert!(requests.iter().map(|(_, item, _)| item.kind).eq([ItemKind::Records; 4]));
}

/// Downloads 20 items of 10 MB from the last of 11 peers, which takes 2 s for each. The others send
/// a size notice of `claimed_bytes` and then nothing. Returns the time until all are stored.
fn download_beside_silent_peers(are_proven: [bool; 2], claimed_bytes: usize) -> Duration {
    const ITEM_BYTES: usize = 10_000_000;
    let mut items = Inventory::default();
    items[ItemKind::Payloads] = (0..20).collect();
    let (mut scheduler, honest_peer) =
        (Scheduler::new(Default::default()), PeerId(Root::repeat_byte(10)));
    scheduler.set_missing(items.clone());
    for peer in (0..=10).map(|byte| PeerId(Root::repeat_byte(byte))) {
        scheduler.add_peer(peer, Duration::ZERO);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
        if are_proven[usize::from(peer == honest_peer)] {
            scheduler.mark_proven(peer);
        }
    }
    let (mut now, mut endings) = (Duration::ZERO, Vec::new());
    while !scheduler.get_missing().is_empty() && now < Duration::from_secs(3600) {
        for action in scheduler.poll_actions(now) {
            let Action::Request { ticket, peer, max_bytes, timeout, .. } = action else { continue };
            let byte_count = if peer == honest_peer { ITEM_BYTES } else { claimed_bytes };
            endings.push(match peer == honest_peer {
                _ if max_bytes < byte_count => {
                    (now, ticket, Some(Failure::TooLarge { byte_count }))
                }
                true => (now + Duration::from_secs(2), ticket, None),
                false => (now + timeout, ticket, Some(Failure::NoResponse)),
            });
        }
        assert!(scheduler.get_load().1 <= limits::MAX_RESERVED_BYTES);
        now += SHORT_ROUND;
        for (_, ticket, failure) in endings.extract_if(.., |(time, ..)| *time <= now) {
            if let Some(failure) = failure {
                scheduler.handle_failure(ticket, failure, now);
            } else {
                scheduler.handle_response(ticket, ITEM_BYTES, now);
                scheduler.handle_stored(ticket, now);
            }
        }
    }
    now
}

#[test]
fn silent_peers_do_not_delay_the_large_responses_of_a_proven_source() {
    for claimed_bytes in [4_000_000, 6_000_000, 10_000_000, limits::MAX_RESPONSE_BYTES] {
        let duration = download_beside_silent_peers([false, true], claimed_bytes);
        assert!(duration < Duration::from_secs(50), "{duration:?} with {claimed_bytes} bytes");
    }
}

#[test]
fn large_response_gets_its_turn_among_smaller_ones_of_silent_peers() {
    for are_proven in [[false, false], [true, true]] {
        for claimed_bytes in [4_000_000, 6_000_000, 10_000_000] {
            let duration = download_beside_silent_peers(are_proven, claimed_bytes);
            // Ten silent peers time out in at most four groups of 52 s.
            assert!(
                duration < Duration::from_secs(260),
                "{duration:?}, {are_proven:?}, {claimed_bytes}"
            );
        }
    }
}

#[test]
fn source_stays_proven_across_one_reconnection_for_each_delivery() {
    let (mut scheduler, now) = (create_scheduler_with_many_sources(), Duration::ZERO);
    let (ticket, _, peer) = poll_requests(&mut scheduler, now)[0];
    scheduler.handle_response(ticket, 1000, now);
    scheduler.handle_stored(ticket, now);
    let (ticket, ..) =
        poll_requests(&mut scheduler, now).into_iter().find(|it| it.2 == peer).unwrap();
    for is_proven in [true, false] {
        scheduler.remove_peer(peer);
        scheduler.add_peer(peer, SHORT_ROUND);
        scheduler.handle_failure(ticket, Failure::NoResponse, SHORT_ROUND);
        assert_eq!(scheduler.iter_proven_peers().any(|proven| proven == peer), is_proven);
    }
}

/// A number of hostile peers, the item size that they claim, and the size of the honest peer's item.
type PoolCase = (u8, usize, usize);

/// The hostile peers fill the pool of large probes, the bytes of all probes, or their count.
const POOL_CASES: [PoolCase; 3] =
    [(2, limits::MAX_RESPONSE_BYTES, 10 << 20), (14, 4 << 20, 1000), (40, 1000, 1000)];

#[test]
fn requests_that_outlast_their_timeout_do_not_exclude_a_new_peer() {
    for case in POOL_CASES {
        let delay = measure_honest_peer_delay(case, 3000, None, |_| true);
        assert!(delay <= Duration::from_secs(5), "{case:?}: {delay:?}");
    }
}

#[test]
fn requests_that_outlast_their_timeout_do_not_exclude_a_peer_that_has_timed_out_once() {
    for case in POOL_CASES {
        for connection_time_s in [3000, 30_000] {
            let mut has_timed_out = false;
            let is_answered = |_| std::mem::replace(&mut has_timed_out, true);
            let delay = measure_honest_peer_delay(case, connection_time_s, None, is_answered);
            assert!(delay <= Duration::from_secs(600), "the honest peer waited for {delay:?}");
        }
    }
}

#[test]
fn extra_probes_do_not_keep_a_slow_peer_from_its_doubled_timeout() {
    for hostile_count in [1, 2] {
        let case = (hostile_count, limits::MAX_RESPONSE_BYTES, 10 << 20);
        let delay =
            measure_honest_peer_delay(case, 300, None, |timeout_factor| timeout_factor >= 4);
        assert!(delay <= Duration::from_secs(10_000), "{case:?}: {delay:?}");
    }
}

#[test]
fn peers_that_always_refuse_as_busy_do_not_exclude_a_new_peer() {
    for case in POOL_CASES {
        for refusal_delay in [2, 10].map(Duration::from_secs) {
            let delay = measure_honest_peer_delay(case, 3000, Some(refusal_delay), |_| true);
            assert!(delay <= Duration::from_secs(60), "{case:?}, {refusal_delay:?}: {delay:?}");
        }
    }
}

/// Returns the time from an honest peer's connection to the first request that it answers, or
/// `Duration::MAX`. `is_answered` gets the request's timeout factor. The hostile peers refuse as busy
/// after `refusal_delay`, or else trickle.
fn measure_honest_peer_delay(
    (hostile_count, claimed_bytes, item_bytes): PoolCase,
    connection_time_s: u64,
    refusal_delay: Option<Duration>,
    mut is_answered: impl FnMut(u32) -> bool,
) -> Duration {
    let mut items = Inventory::default();
    items[ItemKind::Records] = (0..1000).collect();
    let mut scheduler = create_scheduler(&items, 0);
    let add_peer = |scheduler: &mut Scheduler, peer, now| {
        scheduler.add_peer(peer, now);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
    };
    for byte in 1..=hostile_count {
        add_peer(&mut scheduler, PeerId(Root::repeat_byte(byte)), Duration::ZERO);
    }
    let (honest_peer, connection_time) =
        (PeerId(Root::ZERO), Duration::from_secs(connection_time_s));
    let (mut failures, mut timeout_factors) = (BTreeMap::new(), BTreeMap::new());
    let served_time = (0..connection_time_s + 20_000).map(Duration::from_secs).find(|&now| {
        if now == connection_time {
            add_peer(&mut scheduler, honest_peer, now);
        }
        for (ticket, (_, failure)) in failures.extract_if(.., |_, (time, _)| *time <= now) {
            scheduler.handle_failure(ticket, failure, now);
        }
        for action in scheduler.poll_actions(now) {
            let Action::Request { ticket, peer, max_bytes, timeout, .. } = action else {
                continue;
            };
            let byte_count = if peer == honest_peer { item_bytes } else { claimed_bytes };
            let peer_factor = timeout_factors.entry(peer).or_insert(1);
            let factor = if scheduler.has_fixed_timeout(ticket) { 1 } else { *peer_factor };
            if byte_count > max_bytes {
                scheduler.handle_failure(ticket, Failure::TooLarge { byte_count }, now);
            } else if peer == honest_peer && is_answered(factor) {
                return true;
            } else if let Some(delay) = refusal_delay {
                failures.insert(ticket, (now + delay, Failure::Busy));
            } else {
                *peer_factor = (2 * factor).max(*peer_factor);
                failures.insert(ticket, (now + timeout * factor, Failure::NoResponse));
            }
        }
        assert!(scheduler.get_load().1 <= limits::MAX_RESERVED_BYTES);
        false
    });
    served_time.map_or(Duration::MAX, |time| time - connection_time)
}

#[test]
fn responses_that_wait_for_the_download_limit_cause_no_further_requests() {
    for (item_count, is_download_capped, expected_count) in
        [(1000, true, 2), (1, true, 1), (1000, false, 24)]
    {
        let mut items = Inventory::default();
        items[ItemKind::Records] = (0..item_count).collect();
        let mut scheduler =
            Scheduler::new(SchedulerOptions { download_mbit_s: Some(0.2), ..Default::default() });
        scheduler.set_missing(items.clone());
        for peer in (0..24).map(|byte| PeerId(Root::repeat_byte(byte))) {
            scheduler.add_peer(peer, Duration::ZERO);
            scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
        }
        let load = LinkLoad {
            upload_rate: None,
            queued_upload_bytes: 0,
            queueing_delay: None,
            is_download_capped,
        };
        let counts = (0..150).map(|round| {
            let request_count = poll_requests(&mut scheduler, SHORT_ROUND * round).len();
            scheduler.handle_link_load(load, SHORT_ROUND * (round + 1));
            request_count
        });
        assert_eq!(counts.sum::<usize>(), expected_count, "{item_count} items, {load:?}");
    }
}

/// Returns when a holder of the only missing item gets a request, beside 48 silent peers
/// that connected before it. `is_connected` gets the number of each step of 250 ms.
fn measure_wait_among_silent_peers(is_proven: bool, is_connected: fn(u64) -> bool) -> Duration {
    let (mut scheduler, mut items) = (Scheduler::new(Default::default()), Inventory::default());
    items.insert(Item { kind: ItemKind::Period, index: 0 });
    scheduler.set_missing(items.clone());
    let connect_peer = |scheduler: &mut Scheduler, peer, now| {
        scheduler.add_peer(peer, now);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
    };
    for byte in 0..48 {
        connect_peer(&mut scheduler, PeerId(Root::repeat_byte(byte)), Duration::ZERO);
    }
    let (holder, mut open_tickets) = (PeerId(Root::repeat_byte(u8::MAX)), Vec::new());
    for step in 0..4 * 120 {
        let now = Duration::from_millis(250 * step);
        match is_connected(step) {
            true => connect_peer(&mut scheduler, holder, now),
            false => scheduler.remove_peer(holder),
        }
        if is_proven {
            scheduler.mark_proven(holder);
        }
        for (ticket, _) in open_tickets.extract_if(.., |(_, deadline)| *deadline <= now) {
            scheduler.handle_failure(ticket, Failure::NoResponse, now);
        }
        for action in scheduler.poll_actions(now) {
            match action {
                Action::Request { peer, .. } if peer == holder => return now,
                Action::Request { ticket, timeout, .. } => {
                    open_tickets.push((ticket, now + timeout))
                }
                _ => {}
            }
        }
    }
    panic!("the holder got no request in 120 s");
}

#[test]
fn silent_peers_do_not_keep_the_last_item_from_a_proven_source() {
    let wait = measure_wait_among_silent_peers(true, |step| step > 0);
    assert!(wait <= Duration::from_secs(4), "{wait:?}");
}

#[test]
fn peer_that_is_evicted_after_4_s_gets_a_turn_among_silent_peers() {
    let wait = measure_wait_among_silent_peers(false, |step| (4..20).contains(&(step % 40)));
    assert!(wait < Duration::from_secs(5), "{wait:?}");
}

/// Returns a scheduler that misses `item_count` chunks, with unproven peers that announce them.
fn create_scheduler_with_new_peers(item_count: u64, peer_count: u8) -> Scheduler {
    let mut items = Inventory::default();
    items[ItemKind::Records] = (0..item_count).collect();
    let mut scheduler = create_scheduler(&items, 0);
    (0..peer_count).for_each(|byte| _ = connect_holder(&mut scheduler, byte, Duration::ZERO));
    scheduler
}

fn connect_holder(scheduler: &mut Scheduler, byte: u8, now: Duration) -> PeerId {
    let (peer, items) = (PeerId(Root::repeat_byte(byte)), scheduler.get_missing().clone());
    scheduler.add_peer(peer, now);
    scheduler.set_claims(peer, Claims { items, ..Claims::default() });
    peer
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    /// Expected failure: `journal/bugs/F360-trial-probe-drops-straggler-mark.md`.
    #[test]
    #[should_panic(expected = "F360: the straggler is not repeated")]
    fn straggler_is_repeated_after_its_copy_fails_during_a_trial_probe() {
        let mut scheduler = create_scheduler_with_new_peers(1, 2);
        poll_requests(&mut scheduler, Duration::ZERO);
        let (copy_ticket, _, copy_peer) = poll_requests(&mut scheduler, Duration::from_secs(2))[0];
        let now = Duration::from_secs(3);
        let trial_peer = connect_holder(&mut scheduler, 2, now);
        let (trial_ticket, ..) = poll_requests(&mut scheduler, now)[0];
        assert!(scheduler.has_fixed_timeout(trial_ticket));
        for (ticket, peer) in [(copy_ticket, copy_peer), (trial_ticket, trial_peer)] {
            scheduler.remove_peer(peer);
            scheduler.handle_failure(ticket, Failure::NoResponse, now);
        }
        let source = connect_holder(&mut scheduler, 3, now);
        scheduler.mark_proven(source);
        assert_eq!(
            poll_requests(&mut scheduler, now).len(),
            1,
            "F360: the straggler is not repeated"
        );
    }
}
