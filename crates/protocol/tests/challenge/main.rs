//! The relay of nonces, without chains.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod model;

use std::time::Duration;

use bytes::Bytes;
use cassowary_protocol::readiness::challenge::{ChallengeMessage, ChallengeRelay, Receipt};
use cassowary_protocol::readiness::limits::MAX_RECEIPT_PATH_LENGTH;
use cassowary_state::ChainBuilder;
use cassowary_types::hash::hash_pair;
use cassowary_types::p2p::{NetworkCommand, PeerId};
use cassowary_types::share::truncate_to_digest;
use cassowary_types::{Decode, Encode, Root};

use self::model::{Attack, Options, SLOT_DURATION, run_model};

const PEER: PeerId = PeerId(Root::ZERO);

#[test]
fn peers_without_keys_delay_no_proof_by_over_a_slot() {
    for rebooted_percent in [100, 10] {
        let options = Options {
            node_count: 300,
            dial_count: 5,
            hostile_percent: 0,
            rebooted_percent,
            attack: Attack::Silence,
        };
        let baseline = run_model(options, 1);
        let max_delay = *baseline.delays.last().unwrap();
        assert!(max_delay < 2 * SLOT_DURATION, "{max_delay:?}");
        for attack in [Attack::Silence, Attack::Flood, Attack::Padding] {
            let report = run_model(Options { hostile_percent: 40, attack, ..options }, 1);
            let delay = *report.delays.last().unwrap();
            assert!(delay < max_delay + SLOT_DURATION, "{attack:?}: {delay:?}");
            assert!(report.max_sent_bytes < 8 * baseline.max_sent_bytes, "{attack:?}");
        }
    }
}

#[test]
fn node_that_waits_for_good_costs_the_others_a_few_requests_at_each_tick() {
    let (node_count, dial_count, attack) = (300, 12, Attack::Silence);
    let options =
        Options { node_count, dial_count, hostile_percent: 0, rebooted_percent: 2, attack };
    let report = run_model(options, 1);
    assert!((36..60).contains(&report.requests_per_slot), "{report:?}");
    assert!(report.delays.iter().all(|delay| *delay < 2 * SLOT_DURATION), "{report:?}");
}

fn create_relay(seed_byte: u8) -> ChallengeRelay {
    let mut relay =
        ChallengeRelay::new(ChainBuilder::new(1, 64).get_config(), Root::repeat_byte(seed_byte));
    relay.add_peer(PEER);
    relay.request_ticks();
    relay
}

fn take_message(relay: &mut ChallengeRelay, time: Duration) -> Bytes {
    let mut commands = Vec::new();
    relay.send_messages(time, &mut commands);
    let Some(NetworkCommand::Request(request)) = commands.pop() else { panic!("no request") };
    relay.finish_request(request.id, PEER);
    request.body
}

/// Returns a waiting relay, a root that depends on its nonce of time zero, and the message with the receipt.
fn create_receipt() -> (ChallengeRelay, Root, Bytes) {
    let [mut waiting, mut proposer] = [1, 2].map(create_relay);
    proposer.handle_message(PEER, &take_message(&mut waiting, Duration::ZERO)).unwrap();
    take_message(&mut proposer, Duration::ZERO);
    let root = proposer.get_digest();
    [&mut waiting, &mut proposer].into_iter().for_each(|relay| relay.add_subject(root, root));
    (waiting, root, take_message(&mut proposer, Duration::ZERO))
}

#[test]
fn block_depends_on_a_nonce_that_arrived_after_the_proposers_last_tick() {
    let [mut waiting, mut proposer] = [1, 2].map(create_relay);
    take_message(&mut proposer, Duration::ZERO);
    proposer.handle_message(PEER, &take_message(&mut waiting, Duration::ZERO)).unwrap();
    let time = SLOT_DURATION / 24;
    proposer.renew_digest(1, time);
    let root = proposer.get_digest();
    [&mut waiting, &mut proposer].into_iter().for_each(|relay| relay.add_subject(root, root));
    waiting.handle_message(PEER, &take_message(&mut proposer, time)).unwrap();
    assert_eq!(waiting.find_nonce_time(root, time), Some(Duration::ZERO));
}

#[test]
fn receipt_with_any_changed_bit_proves_nothing() {
    let (mut relay, root, body) = create_receipt();
    let message = ChallengeMessage::from_ssz_bytes(&body).unwrap();
    for bit in 0..2 * 256 {
        let mut message = message.clone();
        let receipt = &mut message.receipts[0];
        [&mut receipt.digest, &mut receipt.path[0]][bit / 256][bit / 8 % 32] ^= 1 << (bit % 8);
        relay.handle_message(PEER, &message.as_ssz_bytes()).unwrap();
        assert_eq!(relay.find_nonce_time(root, Duration::ZERO), None);
    }
    relay.handle_message(PEER, &body).unwrap();
    assert_eq!(relay.find_nonce_time(root, Duration::ZERO), Some(Duration::ZERO));
}

/// The root depends on two digests of the relay: on the later one through a path that leaves no room for another hop.
#[test]
fn long_path_with_a_newer_nonce_does_not_displace_a_short_one() {
    let [mut waiting, mut relay] = [1, 2].map(create_relay);
    relay.handle_message(PEER, &take_message(&mut waiting, Duration::ZERO)).unwrap();
    let (tick_duration, padding) =
        (SLOT_DURATION / 12, vec![Root::ZERO; MAX_RECEIPT_PATH_LENGTH - 1]);
    let [older, newer] = [Duration::ZERO, tick_duration].map(|time| {
        take_message(&mut relay, time);
        relay.get_digest()
    });
    let padded =
        padding.iter().fold(newer, |root, zero| truncate_to_digest(hash_pair(*zero, root)));
    let root = truncate_to_digest(hash_pair(older.min(padded), older.max(padded)));
    let receipts = vec![
        Receipt { digest: older, path: vec![padded] },
        Receipt { digest: newer, path: [padding, vec![older]].concat() },
    ];
    [&mut waiting, &mut relay].into_iter().for_each(|relay| relay.add_subject(root, root));
    let message = ChallengeMessage { receipts, ..ChallengeMessage::default() };
    relay.handle_message(PEER, &message.as_ssz_bytes()).unwrap();
    waiting.handle_message(PEER, &take_message(&mut relay, 2 * tick_duration)).unwrap();
    assert_eq!(waiting.find_nonce_time(root, Duration::ZERO), Some(Duration::ZERO));
}

#[test]
fn nonce_expires_after_four_slots() {
    let (mut relay, root, body) = create_receipt();
    relay.handle_message(PEER, &body).unwrap();
    let is_valid = |slot_count| relay.find_nonce_time(root, SLOT_DURATION * slot_count).is_some();
    assert_eq!([3, 4].map(is_valid), [true, false]);
}

/// The second relay has the state of the first before its nonce, as after a snapshot of the machine's memory.
#[test]
fn new_wait_repeats_no_nonce() {
    let (mut first, root, body) = create_receipt();
    for relay in [&mut first, &mut create_relay(1)] {
        relay.discard_nonces(SLOT_DURATION);
        take_message(relay, Duration::ZERO);
        relay.add_subject(root, root);
        relay.handle_message(PEER, &body).unwrap();
        assert_eq!(relay.find_nonce_time(root, Duration::ZERO), None);
    }
}
