use std::time::Duration;

use cassowary_types::Root;

use super::UploadClass::{Backfill, Joining};
use super::*;

const RESPONSE_BYTES: usize = 400_000;
const STEP: Duration = Duration::from_millis(50);

fn get_peer(index: usize) -> PeerId {
    PeerId(Root::repeat_byte(index as u8))
}

fn create_request(
    id: InboundId,
    index: usize,
    class: UploadClass,
    account: TransferAccount,
) -> UploadRequest {
    UploadRequest { id, peer: get_peer(index), class, max_bytes: MAX_PIECE_RESPONSE_BYTES, account }
}

/// Queues two requests for each account, and returns the accounts' indices in the order of service.
fn list_served_peers(class: UploadClass, accounts: [TransferAccount; 2]) -> Vec<usize> {
    serve_accounts(UploadQueue::default(), class, accounts)
}

fn serve_accounts(
    mut queue: UploadQueue<usize>,
    class: UploadClass,
    accounts: [TransferAccount; 2],
) -> Vec<usize> {
    let now = Timestamp::ZERO;
    for (id, index) in (0..).map(InboundId).zip([0, 0, 1, 1]) {
        queue.push(create_request(id, index, class, accounts[index]), index, now);
    }
    Vec::from_iter(std::iter::from_fn(|| {
        let (id, index) = queue.pop(now)?;
        queue.start_sending(id, RESPONSE_BYTES);
        queue.finish(id, true, now);
        Some(index)
    }))
}

/// Sends one response a step. Each peer sends its number of requests a step, and never reads a
/// response if its flag is false. Returns the responses that each peer read.
fn count_responses(peers: &[(usize, UploadClass, bool)], step_count: u32) -> Vec<usize> {
    let mut queue = UploadQueue::default();
    let (mut counts, mut sending) = (vec![0; peers.len()], VecDeque::new());
    let mut ids = (0..).map(InboundId);
    let mut accounts = vec![TransferAccount::default(); peers.len()];
    let unread_count = peers.iter().filter(|(.., is_reading)| !is_reading).count();
    let max_count = UPLOAD_BACKLOG_TIME.div_duration_f64(STEP) as usize + 1 + unread_count;
    for now in (0..step_count).map(|step| STEP * step) {
        for (index, (request_count, class, _)) in peers.iter().enumerate() {
            for id in ids.by_ref().take(*request_count) {
                queue.push(create_request(id, index, *class, accounts[index]), index, now);
            }
        }
        while let Some((id, index)) = queue.pop(now) {
            queue.start_sending(id, RESPONSE_BYTES);
            accounts[index].joining_bytes += RESPONSE_BYTES;
            sending.extend(peers[index].2.then_some((id, index)));
        }
        if let Some((id, index)) = sending.pop_front() {
            queue.finish(id, true, now);
            counts[index] += 1;
        }
        queue.handle_link_load(LinkLoad {
            upload_rate: Some(RESPONSE_BYTES as f64 / STEP.as_secs_f64()),
            queued_upload_bytes: sending.len() * RESPONSE_BYTES,
            ..LinkLoad::default()
        });
        queue.take_refused(now);
        let (queued_count, byte_count) = queue.get_load();
        assert!(queued_count <= MAX_QUEUED_UPLOADS && byte_count <= max_count * RESPONSE_BYTES);
    }
    counts
}

#[test]
fn flooding_peers_get_no_more_than_a_modest_one() {
    let mut peers = vec![(3, Backfill, true); 19];
    peers.push((1, Backfill, true));
    let counts = count_responses(&peers, 1200);
    assert!(counts.iter().all(|count| (55..=65).contains(count)), "{counts:?}");
}

#[test]
fn peers_that_never_read_hold_one_response_and_leave_the_upload_to_the_others() {
    let mut peers = vec![(4, Backfill, false); 12];
    peers.push((2, Backfill, true));
    let counts = count_responses(&peers, 1200);
    assert!(counts[12] > 1190, "{counts:?}");
}

#[test]
fn peer_whose_response_was_discarded_gets_one_at_a_time() {
    for (is_delivered, expected_count) in [(true, 3), (false, 1)] {
        let (mut queue, now) = (UploadQueue::default(), Timestamp::ZERO);
        queue.free_backlog_bytes = usize::MAX;
        for id in (0..12).map(InboundId) {
            queue.push(create_request(id, 0, Backfill, Default::default()), (), now);
        }
        let start_response = |queue: &mut UploadQueue<()>| {
            queue.pop(now).map(|(id, ())| id).inspect(|id| queue.start_sending(*id, RESPONSE_BYTES))
        };
        for is_delivered in [true, is_delivered] {
            let id = start_response(&mut queue).unwrap();
            queue.finish(id, is_delivered, now);
        }
        assert_eq!(std::iter::from_fn(|| start_response(&mut queue)).count(), expected_count);
    }
}

#[test]
fn peer_that_left_a_response_unread_is_served_last_after_reconnecting() {
    let unread = TransferAccount { unread_bytes: RESPONSE_BYTES, ..Default::default() };
    assert_eq!(list_served_peers(Backfill, [unread, Default::default()]), [1, 1, 0, 0]);
}

#[test]
fn reconnection_does_not_renew_the_weight_of_a_joiner() {
    let joined = TransferAccount { joining_bytes: JOINING_BYTES, ..Default::default() };
    assert_eq!(list_served_peers(Joining, [Default::default(); 2]), [0, 1, 0, 1]);
    assert_eq!(list_served_peers(Joining, [joined, Default::default()]), [0, 1, 1, 0]);
}

#[test]
fn weight_of_a_joiner_lasts_for_the_state_of_a_large_registry() {
    let list_order = |validator_count, joining_bytes| {
        let mut queue = UploadQueue::default();
        queue.set_validator_count(validator_count);
        let account = TransferAccount { joining_bytes, ..Default::default() };
        serve_accounts(queue, Joining, [account, Default::default()])
    };
    assert_eq!(list_order(64, JOINING_BYTES / 2), [0, 1, 0, 1]);
    assert_eq!(list_order(2_000_000, 100_000_000), [0, 1, 0, 1]);
    assert_eq!(list_order(2_000_000, 120_000_000), [0, 1, 1, 0]);
}

#[test]
fn joining_peer_passes_backfill_until_it_has_received_a_state() {
    let peers = [(2, Joining, true), (2, Backfill, true), (2, Backfill, true)];
    let counts = count_responses(&peers, 60);
    assert!(counts[0] > counts[1] + counts[2], "{counts:?}");
    let counts = count_responses(&peers, 1200);
    assert!(counts[0] <= counts[1] + JOINING_BYTES / RESPONSE_BYTES + 1, "{counts:?}");
}

/// Serves one request a step. `list_requests` gets the step and each peer's count of responses so far.
fn count_turns(
    list_requests: impl Fn(usize, [usize; 2]) -> Vec<(usize, TransferAccount)>,
    renews_second_identity: bool,
) -> [usize; 2] {
    let (mut queue, mut counts, mut ids) = (UploadQueue::default(), [0; 2], (0..).map(InboundId));
    for step in 0..1000 {
        let now = MAX_UPLOAD_QUEUE_TIME * step as u32;
        queue.take_refused(now);
        for ((index, account), id) in list_requests(step, counts).into_iter().zip(&mut ids) {
            queue.push(create_request(id, index, Backfill, account), index, now);
        }
        let (id, index) = queue.pop(now).unwrap();
        queue.start_sending(id, RESPONSE_BYTES);
        queue.finish(id, true, now);
        counts[index] += 1;
        if renews_second_identity && index == 1 {
            queue.remove_peer(get_peer(index));
        }
    }
    counts
}

#[test]
fn peer_that_only_takes_gets_a_small_share_beside_one_that_returns_each_response() {
    let list_requests = |_, [count, _]: [usize; 2]| {
        let account =
            TransferAccount { received_bytes: count * RESPONSE_BYTES, ..Default::default() };
        vec![(0, account), (1, Default::default())]
    };
    let counts = count_turns(list_requests, false);
    assert!((80..=100).contains(&counts[1]), "{counts:?}");
}

#[test]
fn peer_with_pauses_between_its_requests_gets_an_equal_share() {
    let list_requests = |step, _| {
        let peer_count = if step % 6 < 3 { 2 } else { 1 };
        Vec::from_iter((0..peer_count).map(|index| (index, Default::default())))
    };
    let counts = count_turns(list_requests, false);
    assert!(counts[0].abs_diff(counts[1]) <= 6, "{counts:?}");
}

#[test]
fn renewed_identity_gets_no_more_than_a_peer_that_stays() {
    let counts = count_turns(|_, _| vec![(0, Default::default()), (1, Default::default())], true);
    assert!(counts[1] <= counts[0] + 1, "{counts:?}");
}

#[test]
fn slow_readers_of_large_responses_yield_to_a_fast_one_and_still_finish() {
    const LARGE_BYTES: usize = 10_000_000;
    const FAST_PEER: usize = 16;
    let (mut queue, mut ids) = (UploadQueue::default(), (0..).map(InboundId));
    let (mut is_open, mut counts) = ([false; FAST_PEER + 1], [0; FAST_PEER + 1]);
    let mut sending = VecDeque::<(InboundId, usize, Timestamp)>::new();
    for step in 0..40_000 {
        let now = STEP * step;
        // The fast peer starts after 10 s, and pauses after each response while it stores it.
        let peer_count =
            FAST_PEER + usize::from(step >= 200 && step % 10 == 0 && counts[FAST_PEER] < 32);
        for (index, is_open) in is_open.iter_mut().enumerate().take(peer_count) {
            if !std::mem::replace(is_open, true) {
                let request =
                    create_request(ids.next().unwrap(), index, Backfill, Default::default());
                queue.push(UploadRequest { max_bytes: LARGE_BYTES, ..request }, index, now);
            }
        }
        queue.handle_link_load(LinkLoad::default());
        while let Some((id, index)) = queue.pop(now) {
            queue.start_sending(id, LARGE_BYTES);
            sending.push_back((id, index, now));
            // The transport drops a response of over 5 s for one that does not fit.
            if queue.get_load().1 > MAX_UPLOAD_BYTES {
                let is_droppable =
                    |(.., time): &(_, _, Timestamp)| now - *time >= Duration::from_secs(5);
                let position = sending.iter().rposition(is_droppable).unwrap();
                let (id, index, _) = sending.remove(position).unwrap();
                queue.finish(id, false, now);
                is_open[index] = false;
            }
        }
        sending.retain(|(id, index, start_time)| {
            let is_delivered = *index == FAST_PEER || now - *start_time >= Duration::from_secs(300);
            if is_delivered {
                queue.finish(*id, true, now);
                (is_open[*index], counts[*index]) = (false, counts[*index] + 1);
            }
            !is_delivered
        });
        queue.take_refused(now).into_iter().for_each(|(_, index)| is_open[index] = false);
        assert!(now < Duration::from_secs(60) || counts[FAST_PEER] == 32, "{counts:?}");
    }
    assert!(counts[..FAST_PEER].iter().sum::<usize>() >= 16, "{counts:?}");
}
