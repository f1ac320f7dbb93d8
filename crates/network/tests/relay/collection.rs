//! Tests of the collection of PTC votes and sync votes.

use std::ops::Range;

use super::*;

const NEAR_ROUND_TRIP: Duration = Duration::from_millis(16);

fn create_vote(seats: Range<usize>) -> Bytes {
    create_seat_vote(Topic::PtcVote, 1, seats)
}

fn create_flood(seats: Range<usize>) -> Frame {
    Frame::Messages(vec![(Topic::PtcVote, create_vote(seats))])
}

fn create_contribution(seats: Range<usize>) -> Frame {
    Frame::Contribution(Topic::PtcVote, create_vote(seats))
}

impl Fixture {
    /// Both peers offer a route to one collector, and the first is nearer to it.
    fn with_parent() -> Self {
        let mut fixture = Self::new();
        for (peer, delay_ms) in PEERS.into_iter().zip([0, 10]) {
            let collector = CollectorRoute { priority: u64::MAX, delay_ms };
            let (subscribed, pushed) = (ALL_TOPICS, ALL_TOPICS);
            fixture.relay.set_round_trip(peer, NEAR_ROUND_TRIP);
            fixture
                .send_frame(peer, Frame::Interest { sequence: 2, subscribed, pushed, collector });
        }
        fixture.advance_time();
        fixture
    }

    /// Gives `verdict` to every message, and returns the votes that `peer` gets within two seconds.
    fn collect_votes(&mut self, verdict: Verdict, peer: PeerId) -> Vec<Frame> {
        let mut votes = Vec::new();
        for _ in 0..200 {
            self.now += Duration::from_millis(10);
            let (frames, messages) = self.run_timers();
            for (id, ..) in messages {
                self.relay.apply_verdict(id, verdict, self.now);
            }
            votes.extend(frames.into_iter().filter(|it| it.0 == peer).map(|it| it.1));
        }
        votes.retain(|frame| {
            matches!(frame, Frame::Messages(_) | Frame::Contribution(..) | Frame::Broadcast(..))
        });
        votes
    }
}

#[test]
fn nodes_receive_a_few_aggregates_in_place_of_the_single_votes() {
    let mut model = Model::new(NETWORK_SIZE, 1, 0, create_config());
    model.build_trees();
    model.run_slot(PAYLOAD_BYTES, 100);
    let mut vote_count = 0;
    for record in model.iter_honest_records() {
        assert_eq!([&record.ptc_seats, &record.sync_seats].map(|it| it.count_members()), [512; 2]);
        vote_count += record.seat_vote_count;
    }
    assert!(vote_count / NETWORK_SIZE <= 25, "{vote_count} votes");
}

#[test]
fn collector_floods_the_sum_of_the_valid_disjoint_contributions() {
    let mut fixture = Fixture::new();
    fixture.send_frame(PEERS[0], create_contribution(20..30));
    assert_eq!(fixture.collect_votes(Verdict::Ignore, PEERS[1]), []);
    for seats in [0..4, 4..8, 7..9] {
        fixture.send_frame(PEERS[0], create_contribution(seats));
    }
    let votes = [0..8, 7..9].map(|seats| (Topic::PtcVote, create_vote(seats)));
    assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[1]), [Frame::Messages(votes.into())]);
}

#[test]
fn large_vote_skips_the_collector_until_the_majority() {
    let mut fixture = Fixture::with_parent();
    for (seats, is_large) in [(0..32, true), (32..257, true), (257..300, false)] {
        let vote = create_vote(seats.clone());
        fixture.relay.publish_message(Topic::PtcVote, vote.clone(), fixture.now);
        let expected = if is_large {
            Frame::Broadcast(Topic::PtcVote, vote)
        } else {
            create_contribution(seats)
        };
        assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[0])[0], expected);
    }
}

#[test]
fn only_a_large_vote_skips_the_batch_timer() {
    let mut fixture = Fixture::new();
    for (seats, expected_count) in [(0..1, 1), (1..32, 0), (32..64, 1)] {
        fixture.send_frame(PEERS[0], create_flood(seats));
        assert_eq!(fixture.run_timers().1.len(), expected_count);
    }
}

#[test]
fn timeout_extension_delays_only_a_small_sum() {
    for (seat_count, is_flooded) in [(31, false), (32, true)] {
        let mut fixture = Fixture::new();
        fixture.relay.set_excess_delays(vec![Duration::from_millis(900)], Vec::new());
        for seats in [0..16, 16..seat_count] {
            fixture.relay.publish_message(Topic::PtcVote, create_vote(seats), fixture.now);
        }
        let sum = (PEERS[0], Frame::Broadcast(Topic::PtcVote, create_vote(0..seat_count)));
        fixture.now += Duration::from_millis(39);
        assert!(!fixture.run_timers().0.contains(&sum));
        fixture.now += Duration::from_millis(1);
        assert_eq!(fixture.run_timers().0.contains(&sum), is_flooded);
        assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[0]).is_empty(), is_flooded);
    }
}

#[test]
fn broadcast_vote_goes_to_further_peers_only_where_it_enters_a_region() {
    for (round_trip, is_forwarded) in [(ROUND_TRIP, true), (NEAR_ROUND_TRIP, false)] {
        let (mut fixture, collector) = (Fixture::new(), CollectorRoute::default());
        let interest =
            Frame::Interest { sequence: 2, subscribed: ALL_TOPICS, pushed: 0, collector };
        fixture.send_frame(PEERS[1], interest);
        fixture.relay.set_round_trip(PEERS[0], round_trip);
        fixture.relay.set_round_trip(PEERS[1], NEAR_ROUND_TRIP);
        fixture.send_frame(PEERS[0], Frame::Broadcast(Topic::PtcVote, create_vote(0..32)));
        let expected = Vec::from_iter(is_forwarded.then(|| create_flood(0..32)));
        assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[1]), expected);
    }
}

#[test]
fn uncovered_vote_is_flooded_and_the_next_one_avoids_its_parent() {
    let mut fixture = Fixture::with_parent();
    fixture.relay.publish_message(Topic::PtcVote, create_vote(0..2), fixture.now);
    let expected = [create_contribution(0..2), create_flood(0..2)];
    assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[0]), expected);
    fixture.relay.publish_message(Topic::PtcVote, create_vote(2..4), fixture.now);
    assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[1])[0], create_contribution(2..4));
}

#[test]
fn timeout_grows_only_while_most_peers_answer_late() {
    for (delays_ms, is_flooded) in [([0, 20, 900, 900], true), ([0, 900, 900, 900], false)] {
        let mut fixture = Fixture::with_parent();
        fixture.relay.set_excess_delays(delays_ms.map(Duration::from_millis).into(), Vec::new());
        fixture.relay.publish_message(Topic::PtcVote, create_vote(0..2), fixture.now);
        let mut votes = fixture.collect_votes(Verdict::Accept, PEERS[0]);
        assert_eq!(votes.contains(&create_flood(0..2)), is_flooded);
        // The timeout extension has a limit, so the vote is flooded within the slot in any case.
        votes.extend((0..4).flat_map(|_| fixture.collect_votes(Verdict::Accept, PEERS[0])));
        assert!(votes.contains(&create_flood(0..2)));
    }
}

#[test]
fn uncovered_sync_vote_returns_to_its_sender_at_the_timeout() {
    let mut fixture = Fixture::with_parent();
    let vote = create_seat_vote(Topic::SyncVote, 1, 0..2);
    fixture.send_frame(PEERS[1], Frame::Contribution(Topic::SyncVote, vote.clone()));
    let id = fixture.run_timers().1[0].0;
    fixture.relay.apply_verdict(id, Verdict::Accept, fixture.now);
    let expected = (PEERS[1], Frame::Messages(vec![(Topic::SyncVote, vote)]));
    assert!(fixture.advance_time().0.contains(&expected));
}

#[test]
fn lost_route_is_withdrawn_from_a_peer_that_has_a_better_one() {
    let mut fixture = Fixture::with_parent();
    let mut offer_route = |peer, sequence, priority| {
        let collector = CollectorRoute { priority, delay_ms: 0 };
        fixture.send_frame(
            peer,
            Frame::Interest { sequence, subscribed: ALL_TOPICS, pushed: 0, collector },
        );
        fixture.advance_time().0.into_iter().find_map(|(peer, frame)| match frame {
            Frame::Interest { collector, .. } if peer == PEERS[1] => Some(collector.priority),
            _ => None,
        })
    };
    assert_eq!(offer_route(PEERS[1], 3, 0), Some(u64::MAX));
    assert_eq!(offer_route(PEERS[1], 4, u64::MAX), None);
    // Both peers become unreachable as parents.
    PEERS.into_iter().for_each(|peer| fixture.relay.set_round_trip(peer, ROUND_TRIP));
    let mut frames = (0..13).flat_map(|_| fixture.advance_time().0);
    assert!(frames.any(|(peer, frame)| peer == PEERS[1]
        && matches!(frame, Frame::Interest { collector, .. } if collector.priority < u64::MAX)));
}

/// Returns the priority of the last route that the second peer gets within a second.
fn find_offered_priority(fixture: &mut Fixture) -> Option<u64> {
    fixture.advance_time().0.into_iter().rev().find_map(|(peer, frame)| match frame {
        Frame::Interest { collector, .. } if peer == PEERS[1] => Some(collector.priority),
        _ => None,
    })
}

#[test]
fn route_that_can_lead_through_the_node_does_not_replace_a_lost_one() {
    // The node's own route has 11 ms.
    for (delay_ms, keeps_collector) in [(10, true), (22, false)] {
        let mut fixture = Fixture::with_parent();
        let collector = CollectorRoute { priority: u64::MAX, delay_ms };
        let interest =
            Frame::Interest { sequence: 3, subscribed: ALL_TOPICS, pushed: 0, collector };
        fixture.send_frame(PEERS[1], interest);
        fixture.relay.remove_peer(PEERS[0]);
        fixture.advance_time();
        fixture.relay.publish_message(Topic::PtcVote, create_vote(0..2), fixture.now);
        let votes = fixture.collect_votes(Verdict::Accept, PEERS[1]);
        assert_eq!(votes.contains(&create_contribution(0..2)), keeps_collector);
    }
}

#[test]
fn node_offers_no_route_while_it_ignores_every_vote() {
    let (mut fixture, collector) = (Fixture::with_parent(), CollectorRoute::default());
    let interest = Frame::Interest { sequence: 3, subscribed: ALL_TOPICS, pushed: 0, collector };
    fixture.send_frame(PEERS[1], interest);
    assert_eq!(find_offered_priority(&mut fixture), Some(u64::MAX));
    let cases =
        [(Verdict::Ignore, Some(0)), (Verdict::Accept, Some(u64::MAX)), (Verdict::Ignore, None)];
    for (seat, (verdict, expected)) in cases.into_iter().enumerate() {
        fixture.send_frame(PEERS[0], create_flood(seat..seat + 1));
        let id = fixture.run_timers().1[0].0;
        fixture.relay.apply_verdict(id, verdict, fixture.now);
        assert_eq!(find_offered_priority(&mut fixture), expected);
    }
}

#[test]
fn ignored_aggregate_of_forwarded_contributions_is_flooded_only_with_the_right_signature() {
    for is_forged in [false, true] {
        let mut fixture = Fixture::with_parent();
        for seats in [0..2, 2..4] {
            fixture.relay.publish_message(Topic::PtcVote, create_vote(seats), fixture.now);
        }
        let mut aggregate = create_vote(0..4).to_vec();
        *aggregate.last_mut().unwrap() ^= u8::from(is_forged);
        fixture.send_frame(PEERS[0], Frame::Messages(vec![(Topic::PtcVote, aggregate.into())]));
        let singles = [0..2, 2..4].map(|seats| (Topic::PtcVote, create_vote(seats)));
        let expected = if is_forged { Frame::Messages(singles.into()) } else { create_flood(0..4) };
        assert_eq!(fixture.collect_votes(Verdict::Ignore, PEERS[1]), [expected]);
    }
}

#[test]
fn covered_vote_is_flooded_once_aggregates_overlap() {
    let mut fixture = Fixture::with_parent();
    fixture.relay.publish_message(Topic::PtcVote, create_vote(0..2), fixture.now);
    for (seats, expected) in [
        (0..10, vec![create_contribution(0..2)]),
        (10..20, vec![]),
        (19..30, vec![create_flood(0..2)]),
    ] {
        fixture.send_frame(PEERS[0], create_flood(seats));
        assert_eq!(fixture.collect_votes(Verdict::Accept, PEERS[0]), expected);
    }
}

#[test]
fn failed_parent_is_avoided_after_a_reconnection() {
    for (keeps_failures, expected_parent) in [(false, PEERS[0]), (true, PEERS[1])] {
        let mut fixture = Fixture::with_parent();
        fixture.relay.publish_message(Topic::PtcVote, create_vote(0..2), fixture.now);
        fixture.collect_votes(Verdict::Accept, PEERS[0]);
        let failures = fixture.relay.remove_peer(PEERS[0]).filter(|_| keeps_failures);
        fixture.relay.add_peer(PEERS[0], Direction::Inbound, NEAR_ROUND_TRIP);
        fixture.relay.restore_failures(PEERS[0], failures.unwrap_or_default());
        let collector = CollectorRoute { priority: u64::MAX, delay_ms: 0 };
        let interest =
            Frame::Interest { sequence: 1, subscribed: ALL_TOPICS, pushed: 0, collector };
        fixture.send_frame(PEERS[0], interest);
        fixture.advance_time();
        fixture.relay.publish_message(Topic::PtcVote, create_vote(2..4), fixture.now);
        let votes = fixture.collect_votes(Verdict::Accept, expected_parent);
        assert_eq!(votes[0], create_contribution(2..4));
    }
}

#[test]
fn vote_that_arrives_as_a_contribution_and_flooded_is_delivered_once_and_forwarded() {
    for is_contribution_first in [false, true] {
        let mut fixture = Fixture::with_parent();
        let mut frames = [create_flood(0..2), create_contribution(0..2)];
        frames.rotate_left(is_contribution_first.into());
        frames.into_iter().for_each(|frame| fixture.send_frame(PEERS[1], frame));
        let [(id, ..)] = fixture.run_timers().1[..] else { panic!("expected one delivery") };
        fixture.relay.apply_verdict(id, Verdict::Accept, fixture.now);
        assert!(fixture.advance_time().0.contains(&(PEERS[0], create_flood(0..2))));
    }
}

#[test]
fn changing_route_costs_limited_frames_and_its_last_value_is_sent() {
    let mut fixture = Fixture::with_parent();
    let create_interest = |sequence, priority| {
        let collector = CollectorRoute { priority, delay_ms: 0 };
        Frame::Interest { sequence, subscribed: ALL_TOPICS, pushed: 0, collector }
    };
    fixture.send_frame(PEERS[1], create_interest(3, 0));
    let mut priorities = Vec::new();
    // Five changes a second for ten slots, and then none.
    for step in 0..620 {
        fixture
            .send_frame(PEERS[0], create_interest(3 + step, u64::MAX - u64::from(step.min(600))));
        fixture.now += Duration::from_millis(200);
        priorities.extend(fixture.run_timers().0.into_iter().filter_map(|frame| match frame {
            (peer, Frame::Interest { collector, .. }) if peer == PEERS[1] => {
                Some(collector.priority)
            }
            _ => None,
        }));
    }
    assert!(priorities.len() <= 14 * 12, "{} frames", priorities.len());
    assert_eq!(priorities.last(), Some(&(u64::MAX - 600)));
}

#[test]
fn leaf_gets_the_sums_in_one_frame_at_the_majority_or_after_a_timeout() {
    for (last_seat, expected_delay_ms) in [(257, 0), (256, 210)] {
        let (mut fixture, collector) = (Fixture::new(), CollectorRoute::default());
        let (subscribed, pushed) = (ALL_TOPICS | LEAF_FLAG, ALL_TOPICS);
        fixture
            .send_frame(PEERS[1], Frame::Interest { sequence: 2, subscribed, pushed, collector });
        let parts = [0..100, 100..200, 200..last_seat];
        for seats in parts.clone() {
            fixture.now += Duration::from_millis(20);
            assert!(!fixture.run_timers().0.iter().any(|it| matches!(it.1, Frame::Messages(_))));
            fixture.send_frame(PEERS[0], create_flood(seats));
            let id = fixture.run_timers().1[0].0;
            fixture.relay.apply_verdict(id, Verdict::Accept, fixture.now);
        }
        let votes = parts.map(|seats| (Topic::PtcVote, create_vote(seats)));
        let (expected, start_time) = ((PEERS[1], Frame::Messages(votes.into())), fixture.now);
        while !fixture.run_timers().0.contains(&expected) {
            assert!(fixture.now < start_time + SLOT_DURATION, "the leaf has no votes");
            fixture.now = fixture.relay.get_next_deadline();
        }
        assert_eq!(fixture.now - start_time, Duration::from_millis(expected_delay_ms));
    }
}
