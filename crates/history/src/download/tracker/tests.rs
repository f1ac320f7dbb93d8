//! The order of peers in urgent work. `backfill/tests.rs` and the sync's tests cover hedging and the limits.

use cassowary_types::Root;

use super::*;
use crate::download::{NewRequest, RequestedData, Selection};

impl RequestedData for PeerId {
    fn overlaps(&self, other: &Self) -> bool {
        self == other
    }
}

fn create_options() -> TrackerOptions {
    TrackerOptions {
        urgency: Urgency::CatchUp,
        min_delay: Duration::from_secs(1),
        max_active_count: 1,
        max_request_count: 8,
        max_response_bytes: 1000,
        pool: PoolLimit { guaranteed_bytes: 1 << 20, max_bytes: 1 << 20 },
        download_mbit_s: None,
        seed: 0,
    }
}

/// Two peers offer their own data without end, for one request at a time. Returns the milliseconds of 10 s that
/// each one gets, if their responses take 10 and 400 ms.
fn measure_shares(urgency: Urgency) -> [u64; 2] {
    let mut tracker = RequestTracker::new(TrackerOptions { urgency, ..create_options() });
    let (mut now, mut shares) = (Timestamp::ZERO, [0; 2]);
    (0..2).for_each(|byte| tracker.add_source(PeerId(Root::repeat_byte(byte)), now));
    while now < Duration::from_secs(10) {
        let (id, mut index) = (RequestId(now.as_millis() as u64), 0);
        tracker.send_requests(now, |offer| {
            index = usize::from(offer.peer.0[0]);
            Selection::Request(NewRequest { id, subject: offer.peer, max_bytes: 1000 })
        });
        let milliseconds = [10, 400][index];
        (now, shares[index]) =
            (now + Duration::from_millis(milliseconds), shares[index] + milliseconds);
        tracker.handle_response(id, [1000; 2], now);
        tracker.handle_verified(id, now);
    }
    shares
}

#[test]
fn fastest_peer_gets_half_of_a_catch_up_and_starves_no_other() {
    let shares = measure_shares(Urgency::CatchUp);
    assert!(shares.iter().all(|share| (4500..=5500).contains(share)), "{shares:?}");
}

#[test]
fn read_passes_a_hundred_silent_holders_within_four_seconds() {
    let mut tracker = RequestTracker::new(TrackerOptions {
        urgency: Urgency::Interactive,
        min_delay: Duration::from_millis(250),
        max_active_count: 32,
        max_request_count: 32,
        ..create_options()
    });
    let (mut now, mut asked_peers) = (Timestamp::ZERO, std::collections::BTreeSet::new());
    (0..100).for_each(|byte| tracker.add_source(PeerId(Root::repeat_byte(byte)), now));
    while asked_peers.len() < 100 {
        assert!(now < Duration::from_secs(4), "{} peers were asked", asked_peers.len());
        tracker.send_requests(now, |offer| {
            if !offer.reserved.is_empty() || !asked_peers.insert(offer.peer) {
                return Selection::Blocked;
            }
            let (id, subject) = (RequestId(asked_peers.len() as u64), PeerId(Root::ZERO));
            Selection::Request(NewRequest { id, subject, max_bytes: 1000 })
        });
        now = tracker.get_deadline().unwrap();
    }
}

#[test]
fn proven_peer_gets_every_interactive_request_that_it_can_take() {
    assert_eq!(measure_shares(Urgency::Interactive), [10_000, 0]);
}
