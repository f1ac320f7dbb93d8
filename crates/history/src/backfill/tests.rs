//! A download and its tracker against scripted peers. `tests/swarm` runs many together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::p2p::{LinkLoad, PeerId, RequestId};

use super::*;
use crate::MAX_CHUNK_BYTES;
use crate::download::limits::{MIN_WINDOW, TARGET_QUEUEING_DELAY};
use crate::download::{Failure, Urgency};

fn create_download(missing: &Inventory, options: DownloadOptions) -> ItemDownload {
    let mut download = ItemDownload::new(options, Urgency::Bulk, RequestId(0));
    download.set_missing(missing.clone(), &Inventory::default(), Duration::ZERO);
    download
}

#[test]
fn peer_that_timed_out_once_gets_a_turn_among_renewed_forgers() {
    let (mut download, mut inventory) =
        (create_download(&Inventory::default(), Default::default()), Inventory::default());
    inventory.insert(Item { kind: ItemKind::Records, index: 0 });
    download.set_missing(inventory.clone(), &Inventory::default(), Duration::ZERO);
    let honest_peer = PeerId(Root::ZERO);
    let mut honest_request_count = 0;
    for step in 0..=u8::MAX {
        // The first peer is honest, and each later one is a new identity of a forger.
        let (peer, now) =
            (PeerId(Root::repeat_byte(step)), Duration::from_millis(125) * step.into());
        download.add_peer(peer, now);
        download.set_peer_inventory(
            peer,
            PeerInventory { items: inventory.clone(), ..PeerInventory::default() },
            Duration::ZERO,
        );
        for action in download.poll_actions(now) {
            match action {
                Action::Request { id, peer, .. } if peer == honest_peer => {
                    honest_request_count += 1;
                    download.handle_failure(id, Failure::NoResponse, now);
                }
                Action::Request { id, .. } => download.handle_failure(id, Failure::Invalid, now),
                _ => {}
            }
        }
    }
    assert!(honest_request_count >= 2);
}

/// Returns a download that misses `items`, with proven peers that have them.
fn create_proven_download(items: &Inventory, peer_count: u8) -> ItemDownload {
    let mut download = create_download(&Inventory::default(), Default::default());
    download.set_missing(items.clone(), &Inventory::default(), Duration::ZERO);
    for peer in (0..peer_count).map(|byte| PeerId(Root::repeat_byte(byte))) {
        download.add_peer(peer, Duration::ZERO);
        download.tracker.mark_proven(peer);
        let claims = PeerInventory {
            items: items.clone(),
            is_downloading: true,
            ..PeerInventory::default()
        };
        download.set_peer_inventory(peer, claims, Duration::ZERO);
    }
    download
}

fn poll_requests(download: &mut ItemDownload, now: Duration) -> Vec<(RequestId, Item, PeerId)> {
    Vec::from_iter(download.poll_actions(now).into_iter().filter_map(|action| match action {
        Action::Request { id, piece, peer, .. } => Some((id, piece.item, peer)),
        _ => None,
    }))
}

const SHORT_ROUND: Duration = Duration::from_millis(100);

/// Runs `rounds` under `delay`, in which `peer_count` peers deliver `get_bytes(peer_count)`
/// together. Returns each round's `peer_count`.
fn count_sources(
    download: &mut ItemDownload,
    rounds: std::ops::Range<u32>,
    round_duration: Duration,
    delay: Duration,
    get_bytes: fn(usize) -> usize,
) -> Vec<usize> {
    Vec::from_iter(rounds.map(|round| {
        let (requests, now) =
            (poll_requests(download, round_duration * round), round_duration * (round + 1));
        let peer_count = BTreeSet::from_iter(requests.iter().map(|(.., peer)| peer)).len();
        let load = LinkLoad { queueing_delay: Some(delay), ..LinkLoad::default() };
        download.tracker.handle_link_load(load, now);
        for (id, ..) in &requests {
            download.tracker.handle_response(
                *id,
                [10 * get_bytes(peer_count) / requests.len(); 2],
                now,
            );
            download.handle_verified(*id, false, now);
        }
        peer_count
    }))
}

fn create_download_with_many_sources() -> ItemDownload {
    let mut items = Inventory::default();
    items[ItemKind::Records] = (0..1000).collect();
    create_proven_download(&items, 40)
}

/// Runs `rounds` of `SHORT_ROUND` beside live responses of `live_response_rate`, in which the peers deliver 10 MB a
/// second. Returns the rounds with a request.
fn count_active_rounds(
    download: &mut ItemDownload,
    rounds: std::ops::Range<u32>,
    live_response_rate: f64,
) -> usize {
    let is_active = |round: &u32| {
        let (load, now) =
            (LinkLoad { live_response_rate, ..LinkLoad::default() }, SHORT_ROUND * *round);
        download.handle_link_load(load, now);
        let requests = poll_requests(download, now);
        for (id, ..) in &requests {
            download.tracker.handle_response(*id, [1_000_000 / requests.len(); 2], now);
            download.handle_verified(*id, false, now);
        }
        !requests.is_empty()
    };
    rounds.filter(is_active).count()
}

#[test]
fn backfill_pauses_for_live_responses_but_keeps_half_of_the_time() {
    let mut download = create_download_with_many_sources();
    assert_eq!(count_active_rounds(&mut download, 0..50, 0.0), 50);
    // The link is not the limit of these responses.
    assert_eq!(count_active_rounds(&mut download, 50..100, 300_000.0), 50);
    assert_eq!(count_active_rounds(&mut download, 100..400, 2_000_000.0), 0);
    assert_eq!(count_active_rounds(&mut download, 400..450, 0.0), 47);
    let credit_rounds = catch_up::MAX_PAUSE_CREDIT.div_duration_f64(SHORT_ROUND) as usize;
    let active_count = count_active_rounds(&mut download, 450..4450, 10_000_000.0);
    assert!(active_count >= (4000 - credit_rounds) / 2, "{active_count} rounds had a request");
}

#[test]
fn short_pauses_do_not_hide_a_stall() {
    let mut missing = Inventory::default();
    missing.insert(Item { kind: ItemKind::Records, index: 0 });
    let mut download = create_download(&missing, Default::default());
    let is_searching = |round: &u32| {
        let live_response_rate = if round.is_multiple_of(15) { 100_000.0 } else { 0.0 };
        let now = SHORT_ROUND * *round;
        download.handle_link_load(LinkLoad { live_response_rate, ..LinkLoad::default() }, now);
        download.poll_actions(now).iter().any(|action| matches!(action, Action::FindPeers))
    };
    let search_time = SHORT_ROUND * (0..100).find(is_searching).unwrap();
    assert!(search_time > limits::SMALL_DOWNLOAD_SEARCH_DELAY);
}

#[test]
fn item_that_a_client_needs_is_requested_during_a_pause() {
    let (mut download, item) =
        (create_download_with_many_sources(), Item { kind: ItemKind::Records, index: 7 });
    assert_eq!(count_active_rounds(&mut download, 0..2, 2_000_000.0), 0);
    download.prioritize(item);
    let requests = poll_requests(&mut download, 2 * SHORT_ROUND);
    assert_eq!(Vec::from_iter(requests.iter().map(|it| it.1)), [item]);
}

#[test]
fn window_follows_the_queueing_delay_and_excludes_stragglers() {
    let mut download = create_download_with_many_sources();
    let mut get_last_count = |rounds, delay| {
        count_sources(&mut download, rounds, SHORT_ROUND, delay, |_| 1_000_000).pop()
    };
    let long_delay = TARGET_QUEUEING_DELAY * 2;
    assert_eq!(get_last_count(0..20, Duration::ZERO), Some(40));
    assert_eq!(get_last_count(20..40, long_delay), Some(MIN_WINDOW));
    assert_eq!(get_last_count(40..60, Duration::ZERO), Some(40));
    assert_eq!(get_last_count(60..80, long_delay), Some(MIN_WINDOW));
    let now = Duration::from_secs(8);
    let counts = [now, now, now + limits::REQUEST_TIMEOUT].map(|now| {
        BTreeSet::from_iter(poll_requests(&mut download, now).iter().map(|it| it.2)).len()
    });
    assert_eq!(counts, [MIN_WINDOW, 0, MIN_WINDOW]);
}

#[test]
fn window_shrinks_under_delay_from_the_start_of_a_download() {
    let (mut download, delay) = (create_download_with_many_sources(), TARGET_QUEUEING_DELAY * 2);
    let counts = count_sources(&mut download, 0..35, SHORT_ROUND, delay, |_| 1_000_000);
    assert_eq!(counts.last(), Some(&MIN_WINDOW), "{counts:?}");
}

#[test]
fn delay_that_the_download_does_not_cause_leaves_most_sources_in_use() {
    let (mut download, delay) = (create_download_with_many_sources(), Duration::from_millis(100));
    let counts =
        count_sources(&mut download, 0..300, SHORT_ROUND, delay, |peer_count| peer_count * 25_000);
    assert!(counts.iter().sum::<usize>() >= 300 * 40 * 6 / 10, "{counts:?}");
}

#[test]
fn delay_does_not_keep_a_node_from_using_the_slow_peers_that_it_finds() {
    let (mut download, delay) = (create_download_with_many_sources(), Duration::from_millis(100));
    let get_peer = |index| PeerId(Root::repeat_byte(index));
    let claims =
        PeerInventory { items: download.get_missing().clone(), ..PeerInventory::default() };
    (0..40).for_each(|index| {
        download.set_peer_inventory(get_peer(index), PeerInventory::default(), Duration::ZERO)
    });
    let counts = (0..40).flat_map(|index| {
        download.set_peer_inventory(get_peer(index), claims.clone(), Duration::ZERO);
        let round = 3 * u32::from(index);
        count_sources(
            &mut download,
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
    let mut download = create_proven_download(&items, 4);
    items[ItemKind::Payloads] = (0..100).collect();
    download.set_missing(items.clone(), &Inventory::default(), Duration::ZERO);
    download.set_peer_inventory(
        PeerId(Root::ZERO),
        PeerInventory { items, is_downloading: true, ..PeerInventory::default() },
        Duration::ZERO,
    );
    let requests = poll_requests(&mut download, Duration::ZERO);
    assert!(requests.iter().map(|(_, item, _)| item.kind).eq([ItemKind::Records; 4]));
}

/// Downloads 20 items of 10 MB from the last of 11 peers, which takes 2 s for each. The others send
/// a size notice of `claimed_bytes` and then nothing. Returns the time until all are stored.
fn download_beside_silent_peers(are_proven: [bool; 2], claimed_bytes: usize) -> Duration {
    const ITEM_BYTES: usize = 10_000_000;
    let mut items = Inventory::default();
    items[ItemKind::Payloads] = (0..20).collect();
    let (mut download, honest_peer) =
        (create_download(&Inventory::default(), Default::default()), PeerId(Root::repeat_byte(10)));
    download.set_missing(items.clone(), &Inventory::default(), Duration::ZERO);
    for peer in (0..=10).map(|byte| PeerId(Root::repeat_byte(byte))) {
        download.add_peer(peer, Duration::ZERO);
        download.set_peer_inventory(
            peer,
            PeerInventory { items: items.clone(), ..PeerInventory::default() },
            Duration::ZERO,
        );
        if are_proven[usize::from(peer == honest_peer)] {
            download.tracker.mark_proven(peer);
        }
    }
    let (mut now, mut endings) = (Duration::ZERO, Vec::new());
    while !download.get_missing().is_empty() && now < Duration::from_secs(3600) {
        for action in download.poll_actions(now) {
            let Action::Request { id, peer, max_bytes, .. } = action else { continue };
            let byte_count = if peer == honest_peer { ITEM_BYTES } else { claimed_bytes };
            endings.push(match peer == honest_peer {
                _ if max_bytes < byte_count => (now, id, Some(Failure::TooLarge { byte_count })),
                true => (now + Duration::from_secs(2), id, None),
                false => (now + limits::REQUEST_TIMEOUT, id, Some(Failure::NoResponse)),
            });
        }
        assert!(download.tracker.get_load().1 <= limits::RESERVED_POOL.max_bytes);
        now += SHORT_ROUND;
        for (end_time, id, _) in endings.iter().filter(|(.., failure)| failure.is_none()) {
            let remaining_bytes =
                end_time.saturating_sub(now).as_millis() as usize * (ITEM_BYTES / 2000);
            download.tracker.handle_progress(*id, ITEM_BYTES - remaining_bytes, now);
        }
        for (_, id, failure) in endings.extract_if(.., |(time, ..)| *time <= now) {
            if let Some(failure) = failure {
                download.handle_failure(id, failure, now);
            } else {
                download.tracker.handle_response(id, [ITEM_BYTES; 2], now);
                download.handle_verified(id, true, now);
            }
        }
    }
    now
}

#[test]
fn silent_peers_do_not_delay_the_large_responses_of_a_proven_source() {
    for claimed_bytes in [4_000_000, 6_000_000, 10_000_000, MAX_CHUNK_BYTES] {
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
    let (mut download, now) = (create_download_with_many_sources(), Duration::ZERO);
    let (id, _, peer) = poll_requests(&mut download, now)[0];
    download.tracker.handle_response(id, [1000; 2], now);
    download.handle_verified(id, true, now);
    let (id, ..) = poll_requests(&mut download, now).into_iter().find(|it| it.2 == peer).unwrap();
    for is_proven in [true, false] {
        download.remove_peer(peer, Duration::ZERO);
        download.add_peer(peer, SHORT_ROUND);
        download.handle_failure(id, Failure::NoResponse, SHORT_ROUND);
        assert_eq!(download.tracker.iter_proven_peers().any(|proven| proven == peer), is_proven);
    }
}

/// A number of hostile peers, the item size that they claim, and the size of the honest peer's item.
type PoolCase = (u8, usize, usize);

/// The hostile peers fill the pool of large probes, the bytes of all probes, or their count.
const POOL_CASES: [PoolCase; 3] =
    [(2, MAX_CHUNK_BYTES, 10 << 20), (14, 4 << 20, 1000), (40, 1000, 1000)];

#[test]
fn trickling_peers_do_not_exclude_a_new_peer() {
    for case in POOL_CASES {
        let delay = measure_honest_peer_delay(case, 3000, None, |_| Some(Duration::ZERO));
        assert!(delay <= Duration::from_secs(5), "{case:?}: {delay:?}");
    }
}

#[test]
fn trickling_peers_do_not_exclude_a_peer_that_has_timed_out_once() {
    for case in POOL_CASES {
        for connection_time_s in [3000, 30_000] {
            let get_duration = |request_count| (request_count > 0).then_some(Duration::ZERO);
            let delay = measure_honest_peer_delay(case, connection_time_s, None, get_duration);
            assert!(delay <= Duration::from_secs(600), "{case:?}: {delay:?}");
        }
    }
}

#[test]
fn trickling_peers_do_not_keep_a_slow_peer_from_finishing() {
    for hostile_count in [1, 2] {
        let case = (hostile_count, MAX_CHUNK_BYTES, 10 << 20);
        let delay = measure_honest_peer_delay(case, 300, None, |_| Some(Duration::from_secs(208)));
        assert!(delay <= Duration::from_secs(1000), "{case:?}: {delay:?}");
    }
}

#[test]
fn peers_that_always_refuse_as_busy_do_not_exclude_a_new_peer() {
    for case in POOL_CASES {
        for refusal_delay in [2, 10].map(Duration::from_secs) {
            let delay = measure_honest_peer_delay(case, 3000, Some(refusal_delay), |_| {
                Some(Duration::ZERO)
            });
            assert!(delay <= Duration::from_secs(60), "{case:?}, {refusal_delay:?}: {delay:?}");
        }
    }
}

/// Returns the time from an honest peer's connection to its first complete response, or `Duration::MAX`.
/// `get_duration` gets the number of its earlier requests, and returns `None` for a lost one. The hostile peers
/// refuse as busy after `refusal_delay`, or else send 1 KiB a second.
fn measure_honest_peer_delay(
    (hostile_count, claimed_bytes, item_bytes): PoolCase,
    connection_time_s: u64,
    refusal_delay: Option<Duration>,
    get_duration: impl Fn(u32) -> Option<Duration>,
) -> Duration {
    let mut download = create_download_with_new_peers(1000, hostile_count);
    let (honest_peer, connection_time) =
        (PeerId(Root::repeat_byte(u8::MAX)), Duration::from_secs(connection_time_s));
    // The start, the bytes a second, the end and the failure of each request.
    let (mut transfers, mut honest_request_count) = (BTreeMap::new(), 0);
    for now in (0..connection_time_s + 20_000).map(Duration::from_secs) {
        if now == connection_time {
            connect_holder(&mut download, u8::MAX, now);
        }
        for (id, (.., failure)) in
            transfers.extract_if(.., |_, (_, _, end_time, _)| *end_time <= now)
        {
            let Some(failure) = failure else { return now - connection_time };
            download.handle_failure(id, failure, now);
        }
        for (id, (start_time, rate, ..)) in &transfers {
            let seconds = now.saturating_sub(*start_time).as_secs() as usize;
            download.tracker.handle_progress(*id, rate * seconds, now);
        }
        for action in download.poll_actions(now) {
            if let Action::Cancel(id) = action {
                transfers.remove(&id);
            }
            let Action::Request { id, peer, max_bytes, .. } = action else { continue };
            let byte_count = if peer == honest_peer { item_bytes } else { claimed_bytes };
            if byte_count > max_bytes {
                download.handle_failure(id, Failure::TooLarge { byte_count }, now);
                continue;
            }
            let (rate, duration, failure) = match (peer == honest_peer, refusal_delay) {
                (true, _) => match get_duration(honest_request_count) {
                    Some(duration) => {
                        (item_bytes / duration.as_secs().max(1) as usize, duration, None)
                    }
                    None => (0, limits::REQUEST_TIMEOUT, Some(Failure::NoResponse)),
                },
                (false, Some(delay)) => (0, delay, Some(Failure::Busy)),
                (false, None) => {
                    (1024, Duration::from_secs(max_bytes as u64 / 1024), Some(Failure::NoResponse))
                }
            };
            honest_request_count += u32::from(peer == honest_peer);
            transfers.insert(id, (now, rate, now + duration, failure));
        }
        assert!(download.tracker.get_load().1 <= limits::RESERVED_POOL.max_bytes);
    }
    Duration::MAX
}

#[test]
fn responses_that_wait_for_the_download_limit_cause_no_further_requests() {
    for (item_count, is_download_capped, expected_count) in
        [(1000, true, 2), (1, true, 1), (1000, false, 24)]
    {
        let mut items = Inventory::default();
        items[ItemKind::Records] = (0..item_count).collect();
        let mut download = create_download(
            &Inventory::default(),
            DownloadOptions { download_mbit_s: Some(0.2), ..Default::default() },
        );
        download.set_missing(items.clone(), &Inventory::default(), Duration::ZERO);
        for peer in (0..24).map(|byte| PeerId(Root::repeat_byte(byte))) {
            download.add_peer(peer, Duration::ZERO);
            download.set_peer_inventory(
                peer,
                PeerInventory { items: items.clone(), ..PeerInventory::default() },
                Duration::ZERO,
            );
        }
        let load = LinkLoad { is_download_capped, ..LinkLoad::default() };
        let counts = (0..150).map(|round| {
            let request_count = poll_requests(&mut download, SHORT_ROUND * round).len();
            download.tracker.handle_link_load(load, SHORT_ROUND * (round + 1));
            request_count
        });
        assert_eq!(counts.sum::<usize>(), expected_count, "{item_count} items, {load:?}");
    }
}

/// Returns when a holder of the only missing item gets a request, beside 48 silent peers
/// that connected before it. `is_connected` gets the number of each step of 250 ms.
fn measure_wait_among_silent_peers(is_proven: bool, is_connected: fn(u64) -> bool) -> Duration {
    let (mut download, mut items) =
        (create_download(&Inventory::default(), Default::default()), Inventory::default());
    items.insert(Item { kind: ItemKind::Period, index: 0 });
    download.set_missing(items.clone(), &Inventory::default(), Duration::ZERO);
    let connect_peer = |download: &mut ItemDownload, peer, now| {
        download.add_peer(peer, now);
        download.set_peer_inventory(
            peer,
            PeerInventory { items: items.clone(), ..PeerInventory::default() },
            Duration::ZERO,
        );
    };
    for byte in 0..48 {
        connect_peer(&mut download, PeerId(Root::repeat_byte(byte)), Duration::ZERO);
    }
    let (holder, mut open_ids) = (PeerId(Root::repeat_byte(u8::MAX)), Vec::new());
    for step in 0..4 * 120 {
        let now = Duration::from_millis(250 * step);
        match is_connected(step) {
            true if step > 0 && is_connected(step - 1) => {}
            true => connect_peer(&mut download, holder, now),
            false => download.remove_peer(holder, now),
        }
        if is_proven {
            download.tracker.mark_proven(holder);
        }
        for (id, _) in open_ids.extract_if(.., |(_, deadline)| *deadline <= now) {
            download.handle_failure(id, Failure::NoResponse, now);
        }
        for action in download.poll_actions(now) {
            match action {
                Action::Request { peer, .. } if peer == holder => return now,
                Action::Request { id, .. } => open_ids.push((id, now + limits::REQUEST_TIMEOUT)),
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

/// Returns a download that misses `item_count` chunks, with unproven peers that announce them.
fn create_download_with_new_peers(item_count: u64, peer_count: u8) -> ItemDownload {
    let mut items = Inventory::default();
    items[ItemKind::Records] = (0..item_count).collect();
    let mut download = create_proven_download(&items, 0);
    (0..peer_count).for_each(|byte| _ = connect_holder(&mut download, byte, Duration::ZERO));
    download
}

fn connect_holder(download: &mut ItemDownload, byte: u8, now: Duration) -> PeerId {
    let (peer, items) = (PeerId(Root::repeat_byte(byte)), download.get_missing().clone());
    download.add_peer(peer, now);
    download.set_peer_inventory(
        peer,
        PeerInventory { items, ..PeerInventory::default() },
        Duration::ZERO,
    );
    peer
}

#[test]
fn overdue_request_is_repeated_after_its_copies_have_failed() {
    let mut download = create_download_with_new_peers(1, 2);
    poll_requests(&mut download, Duration::ZERO);
    let (copy_id, _, copy_peer) = poll_requests(&mut download, Duration::from_secs(2))[0];
    let now = Duration::from_secs(3);
    let new_peer = connect_holder(&mut download, 2, now);
    let (new_id, ..) = poll_requests(&mut download, now)[0];
    for (id, peer) in [(copy_id, copy_peer), (new_id, new_peer)] {
        download.remove_peer(peer, now);
        download.handle_failure(id, Failure::NoResponse, now);
    }
    let source = connect_holder(&mut download, 3, now);
    download.tracker.mark_proven(source);
    assert_eq!(poll_requests(&mut download, now).len(), 1);
}

#[test]
fn deferred_items_wait_until_no_urgent_one_arrives() {
    let (mut urgent, mut deferred) = (Inventory::default(), Inventory::default());
    urgent[ItemKind::Records] = (0..2).collect();
    deferred[ItemKind::Blocks] = (0..10).collect();
    let mut download = create_proven_download(&deferred, 1);
    download.set_missing(urgent, &deferred, Duration::ZERO);
    connect_holder(&mut download, 1, Duration::ZERO);
    let [(id, item, _)] = poll_requests(&mut download, Duration::ZERO)[..] else { panic!() };
    assert_eq!(item.kind, ItemKind::Records);
    let now = Duration::from_secs(1);
    download.handle_verified(id, true, now);
    let count_blocks = |download: &mut ItemDownload, now| {
        poll_requests(download, now).iter().filter(|it| it.1.kind == ItemKind::Blocks).count()
    };
    let times = [now, now + limits::DOWNLOAD_STALL_TIME / 2, now + limits::DOWNLOAD_STALL_TIME];
    assert_eq!(times.map(|now| count_blocks(&mut download, now).min(1)), [0, 0, 1]);
}
