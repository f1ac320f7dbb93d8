//! Nodes that fail, that disagree with the signer, or that see its keys sign elsewhere.

use cassowary_types::{Schedule, Upgrade, get_start_slot};

use super::*;
use crate::signer::PtcVoteRequest;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_collected_vote_reaches_the_other_nodes_only_after_a_delay_or_a_disconnection() {
    let data = cassowary_types::PayloadAttestationData { slot: SLOT, ..Default::default() };
    let members = vec![Member { position: 0, index: 0, subnet: 0 }];
    let ptc_request = NodeMessage::Request(SignRequest::PtcVote(PtcVoteRequest { data, members }));
    let list_receivers = |messages: Vec<_>| Vec::from_iter(messages.into_iter().map(|(id, _)| id));
    for request in [ptc_request, request_sync_vote(1)] {
        for is_disconnected in [false, true] {
            let mut harness = Harness::new(3);
            harness.run_until(SLOT, 4);
            let messages = [1, 0, 2].map(|node| harness.exchange(node, request.clone())).concat();
            assert_eq!(list_receivers(messages), [1]);
            assert_eq!(harness.run_until(SLOT, if is_disconnected { 5 } else { 7 }), []);
            if is_disconnected {
                harness.service.remove_session(1);
            }
            let messages = harness.run_until(SLOT, if is_disconnected { 6 } else { 8 });
            assert_eq!(list_receivers(messages), [0, 2]);
        }
    }
}

#[test]
fn a_vote_that_no_node_has_received_is_sent_after_a_restart() {
    let (mut harness, data) = (Harness::new(1), create_data(SLOT, 9, 1));
    assert!(harness.signs_vote(data, 0));
    harness.restart();
    harness.run_until(SLOT + 1, 0);
    let votes = list_votes(&harness.exchange(0, request_vote(create_data(SLOT + 1, 9, 1), 1)));
    assert!(NODES.iter().all(|node| votes.contains(&(*node, data))), "{votes:?}");
}

#[test]
fn a_vote_that_was_signed_under_other_upgrades_is_not_sent_after_a_restart() {
    let (mut harness, slot) = (Harness::new(1), get_start_slot(258));
    harness.now = harness.config.get_slot_start(slot - 40);
    harness.reports = NODES.map(|_| Some(create_report(257)));
    harness.run_until(slot, 0);
    assert!(harness.signs_vote(create_data(slot, 257, 1), 0));
    harness.config.schedule = Schedule::new(vec![Upgrade::new(256)]).unwrap();
    let schedule_digest = harness.config.schedule.get_digest(258);
    harness.reports = NODES.map(|_| Some(NodeReport { schedule_digest, ..create_report(257) }));
    harness.restart();
    harness.run_until(slot + 1, 0);
    let data = create_data(slot + 1, 257, 1);
    let votes = list_votes(&harness.exchange(0, request_vote(data, 1)));
    assert_eq!(votes, NODES.map(|node| (node, data)));
}

#[test]
fn requests_that_wait_for_a_starting_signer_are_not_outranked_by_their_own_nodes() {
    let (mut harness, data) = (Harness::new(3), create_data(SLOT, 9, 1));
    harness.restart();
    NODES.into_iter().for_each(|node| _ = harness.exchange(node, request_vote(data, 0)));
    harness.reports.fill(Some(NodeReport { is_head_full: true, ..create_report(9) }));
    assert!(list_votes(&harness.run_until(SLOT, 4)).contains(&(0, data)));
}

#[test]
fn a_node_whose_head_lags_gets_a_tunnel_unless_it_was_only_paused() {
    for is_paused in [false, true] {
        let mut harness = Harness::new(3);
        for slot in SLOT..SLOT + 10 {
            let report = NodeReport { head_slot: slot, ..create_report(9) };
            let first_index = usize::from((SLOT + 1..SLOT + 9).contains(&slot));
            harness.reports[0].take_if(|_| is_paused);
            harness.reports[first_index..].fill(Some(report));
            harness.run_until(slot + 1, 0);
        }
        assert_eq!(harness.service.sessions[&0].needs_tunnel(), !is_paused);
    }
}

#[test]
fn two_waiting_nodes_with_wrong_clocks_do_not_stop_the_third() {
    for offset_ms in [-HOUR_MS, HOUR_MS] {
        let mut harness = Harness::new(3);
        harness.reports[1..].fill(Some(NodeReport { has_answer: false, ..create_report(9) }));
        harness.clock_offsets_ms = [0, offset_ms, offset_ms];
        harness.run_until(SLOT + 10, 0);
        assert!(harness.signs_vote(create_data(SLOT + 10, 9, 1), 0));
        harness.restart();
        harness.run_until(SLOT + 11, 0);
        assert!(harness.signs_vote(create_data(SLOT + 11, 9, 1), 1));
    }
}

/// The signer's clock is an hour slow, and the nodes that agree with it are hostile.
#[test]
fn a_restored_signer_waits_for_one_current_node_or_most_nodes_with_a_later_clock() {
    for (clock_offsets_ms, has_answer) in [([0, 0, HOUR_MS], true), ([0, HOUR_MS, HOUR_MS], false)]
    {
        let mut harness = Harness::new(3);
        harness.roll_back(harness.disk.copy_synced());
        harness.reports[1..].fill(Some(NodeReport { has_answer, ..create_report(9) }));
        harness.clock_offsets_ms = clock_offsets_ms;
        harness.run_until(SLOT + 8, 0);
        assert_eq!(harness.exchange(0, request_block(SLOT + 8, 2)), []);
        assert_eq!(harness.get_reason_name(), Some("signer_clock"));
        harness.clock_offsets_ms = [0; 3];
        harness.run_until(SLOT + 12, 0);
        assert_ne!(harness.exchange(0, request_block(SLOT + 12, 2)), []);
    }
}

#[test]
fn two_current_nodes_with_other_upgrades_do_not_stop_the_third() {
    let mut harness = Harness::new(3);
    let report = NodeReport { schedule_digest: Root::repeat_byte(1), ..create_report(9) };
    harness.reports[1..].fill(Some(report));
    harness.run_until(SLOT + 10, 0);
    assert!(harness.signs_vote(create_data(SLOT + 10, 9, 1), 0));
}

#[test]
fn signatures_of_exported_keys_neither_stop_the_others_nor_end_the_export() {
    let mut harness = Harness::new(1);
    let record = &mut harness.service.signer.keys;
    record.mark_exported(&[0, 1].map(|index| record.get_public_key(index).unwrap()).into(), true);
    record.commit_record().unwrap();
    harness.restart();
    harness.run_until(SLOT + 8, 0);
    let (slot, message) = (SLOT + 8, DutyMessage::Vote(create_data(SLOT + 8, 9, 2)));
    let seen = NodeMessage::Signatures(vec![SeenSignature { slot, message, signers: vec![0, 1] }]);
    NODES.into_iter().for_each(|node| _ = harness.exchange(node, seen.clone()));
    assert!(harness.signs_vote(create_data(slot, 9, 1), 2));

    harness.restart();
    harness.reports = NODES.map(|_| Some(create_report(13)));
    harness.run_until(SLOT + 130, 0);
    assert!(!harness.signs_vote(create_data(SLOT + 130, 13, 1), 0));
    assert_eq!(harness.get_reason_name(), Some("exported"));
}

#[test]
fn one_hostile_node_gets_no_sync_vote_for_a_block_that_the_others_lack() {
    let mut harness = Harness::new(3);
    harness.run_until(SLOT, 4);
    for node in [2, 2, 0] {
        assert_eq!(harness.exchange(node, request_sync_vote(1 + node as u8)), []);
    }
    let mut messages = harness.exchange(1, request_sync_vote(1));
    messages.extend(harness.run_until(SLOT + 3, 0));
    assert_eq!(messages.len(), NODES.len());
    assert!(messages.iter().all(|(_, message)| {
        matches!(message, SignedMessage::SyncVote(it) if it.beacon_block_root == Root::repeat_byte(1))
    }));
}

#[test]
fn a_copied_record_waits_for_its_original_while_the_network_finalizes_without_it() {
    for (seat_count, is_accepted, expected) in
        [(400, false, Some("copied_record")), (400, true, None), (300, false, None)]
    {
        let mut harness = Harness::new(3);
        harness.roll_back(harness.disk.copy_files());
        for slot in SLOT..SLOT + 70 {
            let recent_blocks = vec![RecentBlock { slot, seat_count }];
            let report = NodeReport { recent_blocks, ..create_report(get_epoch(slot + 1) - 1) };
            harness.reports.fill(Some(report));
            if is_accepted && slot == SLOT + 8 {
                harness.markers.open_file(CONSENT_FILE).unwrap().write_at(0, b"1").unwrap();
            }
            harness.run_until(slot + 1, 0);
        }
        harness.run_until(SLOT + 70, 4);
        assert_eq!(harness.signs_vote(create_data(SLOT + 70, 11, 1), 0), expected.is_none());
        assert_eq!(harness.get_reason_name().filter(|it| *it != "pending_deposit"), expected);
    }
}

#[test]
fn two_nodes_that_are_cut_off_neither_delay_nor_choose_a_sync_vote() {
    let mut harness = Harness::new(3);
    harness.reports[0] = Some(NodeReport { has_recent_votes: true, ..create_report(9) });
    harness.run_until(SLOT, 4);
    (1..3).for_each(|node| assert_eq!(harness.exchange(node, request_sync_vote(2)), []));
    assert_eq!(harness.exchange(0, request_sync_vote(1)).len(), 1);
}

#[test]
fn one_node_that_is_connected_again_shows_a_duplicate_beside_two_that_are_cut_off() {
    let mut harness = Harness::new(3);
    harness.run_until(SLOT + 8, 0);
    let (slot, message) = (SLOT + 8, DutyMessage::Vote(create_data(SLOT + 8, 9, 2)));
    let seen = vec![SeenSignature { slot, message, signers: vec![0] }];
    harness.exchange(0, NodeMessage::Signatures(seen));
    assert_ne!(harness.get_reason_name(), Some("duplicate_keys"));
    harness.reports[0] = Some(NodeReport { has_recent_votes: true, ..create_report(9) });
    harness.run_step();
    assert_eq!(harness.get_reason_name(), Some("duplicate_keys"));
}

mod known_issues {
    use super::*;

    /// Node 0 is hostile, and the two honest nodes are cut off.
    #[test]
    #[should_panic(expected = "one node has stopped the key")]
    fn hostile_node_beside_two_that_are_cut_off_stops_no_key() {
        let mut harness = Harness::new(3);
        harness.reports[0] = Some(NodeReport { has_recent_votes: true, ..create_report(9) });
        harness.run_until(SLOT + 8, 0);
        let (slot, message) = (SLOT + 8, DutyMessage::Vote(create_data(SLOT + 8, 9, 2)));
        let seen = vec![SeenSignature { slot, message, signers: vec![0] }];
        harness.exchange(0, NodeMessage::Signatures(seen));
        harness.run_step();
        assert_ne!(
            harness.get_reason_name(),
            Some("duplicate_keys"),
            "one node has stopped the key"
        );
    }

    /// Nodes 1 and 2 are each other's peer, and get blocks late through their tunnels.
    #[test]
    #[should_panic(expected = "the sync vote for the newest block is lost")]
    fn two_nodes_that_are_cut_off_together_do_not_delay_a_sync_vote() {
        let mut harness = Harness::new(3);
        harness.reports = [SLOT, SLOT - 2, SLOT - 2].map(|head_slot| {
            Some(NodeReport { head_slot, has_recent_votes: true, ..create_report(9) })
        });
        harness.run_until(SLOT, 4);
        let mut messages = harness.exchange(0, request_sync_vote(1));
        messages.extend(harness.run_until(SLOT + 1, 0));
        assert!(!messages.is_empty(), "the sync vote for the newest block is lost");
    }
}
