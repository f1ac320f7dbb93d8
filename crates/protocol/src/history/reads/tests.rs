//! The budgets, the sharing and the read-ahead of `ReadQueue`. `cassowary-testnet` tests whole reads.

use std::time::Duration;

use super::*;
use crate::history::Fetched;

const START: Timestamp = Duration::from_secs(1);

fn add_read(queue: &mut ReadQueue, slot: Slot, client_index: u8, now: Timestamp) -> ReadId {
    queue.add_read(ReadItem { kind: ReadKind::Payload, slot }, [10, 0, 0, client_index].into(), now)
}

fn poll(queue: &mut ReadQueue, now: Timestamp) -> Vec<FetchTarget> {
    queue.poll(|_| ItemState::Remote, now)
}

fn deliver(queue: &mut ReadQueue, slot: Slot, byte_count: usize) {
    let payload = Fetched::Payload(vec![0; byte_count].into());
    queue.add_fetched(FetchTarget::Payload(slot), payload, START);
}

fn is_fetching(queue: &ReadQueue, slot: Slot) -> bool {
    queue.fetches.contains_key(&FetchTarget::Payload(slot))
}

fn take_outcome_names(queue: &mut ReadQueue) -> Vec<&'static str> {
    queue.outcomes.drain(..).map(|(_, outcome)| outcome.get_name()).collect()
}

#[test]
fn equal_reads_share_one_fetch_and_a_later_one_needs_none() {
    let mut queue = ReadQueue::default();
    (0..3).for_each(|client_index| _ = add_read(&mut queue, 7, client_index, START));
    poll(&mut queue, START);
    assert_eq!(queue.fetches.len(), 1);
    deliver(&mut queue, 7, 10);
    add_read(&mut queue, 7, 0, START);
    assert_eq!(take_outcome_names(&mut queue), ["fetched"; 4]);
    assert!(!queue.has_work());
}

#[test]
fn flood_of_one_client_leaves_fetches_and_waiting_reads_to_another() {
    let mut queue = ReadQueue::default();
    (0..1000).for_each(|index| _ = add_read(&mut queue, 100 * index, 1, START));
    poll(&mut queue, START);
    assert_eq!(queue.fetches.len(), MAX_FETCHES_PER_CLIENT);
    assert_eq!(take_outcome_names(&mut queue), ["busy"; 1000 - MAX_WAITING_READ_COUNT]);
    let id = add_read(&mut queue, 50, 2, START);
    poll(&mut queue, START);
    assert!(is_fetching(&queue, 50) && queue.outcomes.iter().all(|(other, _)| *other != id));

    (1..100).for_each(|index| _ = add_read(&mut queue, 100 * index + 50, 2, START));
    add_read(&mut queue, 25, 3, START);
    poll(&mut queue, START);
    assert!(is_fetching(&queue, 25) && queue.fetches.len() == MAX_FETCH_COUNT);
}

#[test]
fn read_waits_longer_while_a_holder_delivers_and_its_fetch_awaits_a_retry() {
    for (progress_s, timeout) in [(0, STALLED_READ_TIMEOUT), (7, READ_TIMEOUT)] {
        let mut queue = ReadQueue::default();
        add_read(&mut queue, 7, 0, START);
        poll(&mut queue, START);
        queue
            .fetches
            .values_mut()
            .for_each(|fetch| fetch.progress_time = Some(START + Duration::from_secs(progress_s)));
        let last_time = START + timeout - REFRESH_INTERVAL;
        assert!(poll(&mut queue, last_time).is_empty() && queue.outcomes.is_empty());
        assert!(poll(&mut queue, START + timeout).is_empty());
        assert_eq!(take_outcome_names(&mut queue), ["unavailable"]);
        assert_eq!(poll(&mut queue, last_time + RETRY_GRACE_PERIOD), [FetchTarget::Payload(7)]);
        assert!(!queue.has_work());
    }
}

#[test]
fn sequential_reader_stops_waiting_among_the_random_reads_of_its_address() {
    for (byte_count, expected_count) in [(1000, MAX_READ_AHEAD_COUNT), (4 << 20, 2)] {
        let (mut queue, mut miss_count, mut last_slot) = (ReadQueue::default(), 0, 0);
        for slot in 0..60 {
            add_read(&mut queue, slot, 0, START);
            miss_count += usize::from(take_outcome_names(&mut queue).is_empty());
            add_read(&mut queue, 1000 + 100 * slot, 0, START);
            poll(&mut queue, START);
            while let Some(&FetchTarget::Payload(slot)) = queue.fetches.keys().next() {
                assert!(
                    slot < 1000 || slot.is_multiple_of(100),
                    "slot {slot} follows a random read"
                );
                last_slot = if slot < 1000 { slot } else { last_slot };
                deliver(&mut queue, slot, byte_count);
                assert!(queue.cache.get_byte_count() <= READ_CACHE_POOL.max_bytes);
            }
            queue.outcomes.clear();
        }
        assert_eq!((miss_count, last_slot), (3, 59 + expected_count as Slot));
    }
}

#[test]
fn cache_evicts_the_least_recently_used_item_and_all_idle_ones() {
    let mut queue = ReadQueue::default();
    for slot in [100, 200, 300] {
        deliver(&mut queue, slot, READ_CACHE_POOL.max_bytes * 2 / 5);
        add_read(&mut queue, 100, 0, START);
    }
    let is_cached = |slot| queue.cache.contains_item(ReadItem { kind: ReadKind::Payload, slot });
    assert_eq!([100, 200, 300].map(is_cached), [true, false, true]);
    queue.cache.remove_idle_items(START + READ_CACHE_IDLE_TIMEOUT);
    assert_eq!(queue.cache.get_byte_count(), 0);
}
