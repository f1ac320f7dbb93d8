//! A `SignerService` with scripted nodes. The simulator's `signer` families run it with real ones.

mod faulty_nodes;

use std::time::Duration;

use cassowary_state::ChainBuilder;
use cassowary_storage::{
    BootClock, BootTime, CONSENT_FILE, Disk, Machine, ManualBootClock, MemoryDisk,
};
use cassowary_types::{
    AttestationData, BeaconBlock, Checkpoint, Root, SecretKey, ValidatorIndex, get_epoch,
};

use super::*;
use crate::signer::{
    Member, NominationRequest, PresenceRequest, SignRequest, SignedMessage, SyncVoteRequest,
    VoteRequest,
};
use crate::votes::{PresenceData, PresenceMessage};

/// The third slot of epoch 10.
const SLOT: Slot = 322;
const NODES: [SessionId; 3] = [0, 1, 2];

struct Harness {
    config: NetworkConfig,
    keys: Vec<(Option<ValidatorIndex>, SecretKey)>,
    disk: MemoryDisk,
    markers: Arc<MemoryDisk>,
    boot_clock: Arc<ManualBootClock>,
    token_count: usize,
    service: SignerService,
    now: Timestamp,
    /// By session: what it repeats in every step, or `None` if it is silent.
    reports: [Option<NodeReport>; 3],
    /// By how much the nodes' clocks are ahead of `now`.
    clock_lead: Duration,
    /// By session: a further offset of its clock.
    clock_offsets_ms: [i64; 3],
}

fn create_report(justified_epoch: Epoch) -> NodeReport {
    NodeReport {
        has_answer: true,
        source_epoch: justified_epoch,
        justified_epoch,
        ..Default::default()
    }
}

/// Returns a vote of `slot` with the source `source_epoch`, for a block named after `fork`.
fn create_data(slot: Slot, source_epoch: Epoch, fork: u8) -> AttestationData {
    let [source, target] =
        [source_epoch, get_epoch(slot)].map(|epoch| Checkpoint { epoch, root: Root::ZERO });
    AttestationData {
        slot,
        source,
        target,
        beacon_block_root: Root::repeat_byte(fork),
        payload_present: false,
    }
}

fn request_vote(data: AttestationData, index: ValidatorIndex) -> NodeMessage {
    let members = vec![Member { position: 0, index, subnet: 0 }];
    NodeMessage::Request(SignRequest::Vote(VoteRequest { data, members }))
}

fn request_block(slot: Slot, fork: u8) -> NodeMessage {
    let block = BeaconBlock { slot, state_root: Root::repeat_byte(fork), ..Default::default() };
    NodeMessage::Request(SignRequest::Block(block.into()))
}

fn request_sync_vote(fork: u8) -> NodeMessage {
    let (members, beacon_block_root) =
        (vec![Member { position: 0, index: 0, subnet: 0 }], Root::repeat_byte(fork));
    let request = SyncVoteRequest { slot: SLOT, beacon_block_root, members };
    NodeMessage::Request(SignRequest::SyncVote(request))
}

fn list_votes(messages: &[(SessionId, SignedMessage)]) -> Vec<(SessionId, AttestationData)> {
    let get_vote = |(session_id, message): &(SessionId, SignedMessage)| match message {
        SignedMessage::Vote(vote) => Some((*session_id, vote.attestation.data)),
        _ => None,
    };
    messages.iter().filter_map(get_vote).collect()
}

impl Harness {
    /// The signer has the validators 0 to 3, and one key without an index. It has its permit in `SLOT`.
    fn new(token_count: usize) -> Self {
        let builder = ChainBuilder::new(1, 64);
        let (config, secret_keys) = (builder.get_config().clone(), builder.get_secret_keys());
        let keys = Vec::from_iter(
            (0..5).map(|it| ((it < 4).then_some(it), secret_keys[it as usize].clone())),
        );
        let (disk, markers, boot_clock): (MemoryDisk, Arc<MemoryDisk>, Arc<ManualBootClock>) =
            Default::default();
        let machine =
            Machine { boot_clock: boot_clock.clone(), marker_directory: Some(markers.clone()) };
        let store = KeyStore::create_on_machine(&disk, &config, keys.clone(), 0, &machine).unwrap();
        let now = config.get_slot_start(SLOT - 1);
        let mut harness = Self {
            service: SignerService::new(config.clone(), store, token_count, now),
            reports: NODES.map(|_| Some(create_report(9))),
            clock_lead: Duration::ZERO,
            clock_offsets_ms: [0; 3],
            config,
            keys,
            disk,
            markers,
            boot_clock,
            token_count,
            now,
        };
        harness.restart();
        harness.run_until(SLOT, 0);
        harness
    }

    fn restart(&mut self) {
        let (boot_clock, marker_directory) =
            (self.boot_clock.clone(), Some(self.markers.clone() as _));
        let machine = Machine { boot_clock, marker_directory };
        let keys = KeyStore::open_on_machine(&self.disk, &self.config, self.keys.clone(), &machine);
        self.service =
            SignerService::new(self.config.clone(), keys.unwrap(), self.token_count, self.now);
        NODES.into_iter().for_each(|node| self.service.add_session(node, node as usize));
    }

    /// Restores `backup` with a reboot, which leaves no trace.
    fn roll_back(&mut self, backup: MemoryDisk) {
        (self.disk, self.markers) = (backup, Arc::default());
        self.restart();
    }

    fn send_messages(&mut self, session_id: SessionId, messages: Vec<NodeMessage>) {
        self.service.handle_frame(session_id, &messages.as_ssz_bytes(), self.now).unwrap();
    }

    fn take_signed_messages(&mut self) -> Vec<(SessionId, SignedMessage)> {
        let mut signed_messages = Vec::new();
        for (session_id, frame) in self.service.take_frames() {
            for message in Vec::from_ssz_bytes(&frame).unwrap() {
                if let SignerMessage::Signed(message) = message {
                    signed_messages.push((session_id, message));
                }
            }
        }
        signed_messages
    }

    /// Sends the reports, runs the disk jobs, and returns what the signer has signed.
    fn run_step(&mut self) -> Vec<(SessionId, SignedMessage)> {
        for (session_id, report) in NODES.into_iter().zip(self.reports.clone()) {
            let time_ms = ((self.now + self.clock_lead).as_millis() as u64)
                .saturating_add_signed(self.clock_offsets_ms[session_id as usize]);
            let report = report.map(|report| NodeMessage::Report(NodeReport { time_ms, ..report }));
            self.send_messages(session_id, Vec::from_iter(report));
        }
        self.service.poll(self.now).unwrap();
        while let Some(job) = self.service.take_job() {
            job.run();
            self.service.poll(self.now).unwrap();
        }
        self.take_signed_messages()
    }

    fn run_until(&mut self, slot: Slot, twelfths: u32) -> Vec<(SessionId, SignedMessage)> {
        let (mut messages, step) = (Vec::new(), self.config.get_slot_duration() / 12);
        while self.now < self.config.get_slot_time(slot, twelfths) {
            self.now += step;
            let time = self.boot_clock.read_time();
            self.boot_clock.set_time(BootTime { elapsed: time.elapsed + step, ..time });
            messages.extend(self.run_step());
        }
        messages
    }

    fn exchange(
        &mut self,
        session_id: SessionId,
        message: NodeMessage,
    ) -> Vec<(SessionId, SignedMessage)> {
        self.run_step();
        self.send_messages(session_id, vec![message]);
        self.run_step()
    }

    /// Returns whether the signer signs `data` with the key `index` at once, for the first node.
    fn signs_vote(&mut self, data: AttestationData, index: ValidatorIndex) -> bool {
        list_votes(&self.exchange(0, request_vote(data, index))).contains(&(0, data))
    }

    fn get_reason_name(&self) -> Option<&'static str> {
        self.service.get_status().reason.map(|reason| reason.get_name())
    }
}

#[test]
fn a_signature_goes_to_every_node_once_its_record_is_durable() {
    let (mut harness, data) = (Harness::new(1), create_data(SLOT, 9, 1));
    harness.send_messages(0, vec![request_vote(data, 0)]);
    harness.service.poll(harness.now).unwrap();
    harness.send_messages(1, vec![request_vote(data, 0)]);
    harness.service.poll(harness.now).unwrap();
    assert_eq!(harness.take_signed_messages(), []);
    assert_eq!(list_votes(&harness.run_step()), NODES.map(|node| (node, data)));
}

#[test]
fn an_equal_and_a_conflicting_request_both_get_the_first_answer() {
    let mut harness = Harness::new(1);
    let create_requests: [fn(u8) -> NodeMessage; 2] =
        [|fork| request_block(SLOT, fork), |fork| request_vote(create_data(SLOT, 9, fork), 0)];
    for create_request in create_requests {
        let (_, first_answer) = harness.exchange(0, create_request(1)).remove(0);
        for fork in [1, 2] {
            assert_eq!(harness.exchange(1, create_request(fork)), [(1, first_answer.clone())]);
        }
    }
    harness.restart();
    harness.run_until(SLOT + 1, 0);
    assert_eq!(harness.exchange(1, request_block(SLOT, 2)), []);
    assert!(!harness.signs_vote(create_data(SLOT + 1, 9, 2), 0));
    assert!(harness.signs_vote(create_data(SLOT + 1, 9, 2), 1));
}

#[test]
fn a_stale_node_that_asks_first_gets_the_answer_of_the_others() {
    let mut harness = Harness::new(1);
    for report in harness.reports[..2].iter_mut().flatten() {
        report.recent_blocks = vec![RecentBlock { slot: SLOT - 1, seat_count: 400 }];
    }
    // The last block of its minority is newer, but has fewer seats.
    let minority_blocks = vec![RecentBlock { slot: SLOT, seat_count: 100 }];
    harness.reports[2] =
        Some(NodeReport { recent_blocks: minority_blocks, head_slot: SLOT, ..create_report(9) });
    assert_eq!(harness.exchange(2, request_vote(create_data(SLOT, 9, 2), 0)), []);
    assert_eq!(harness.run_until(SLOT, 11), []);
    assert!(harness.signs_vote(create_data(SLOT, 9, 1), 0));
}

#[test]
fn a_node_that_lacks_the_payload_or_has_just_started_does_not_build_the_block() {
    for (is_head_full, has_recent_votes) in [(false, true), (true, false)] {
        let mut harness = Harness::new(1);
        let report = NodeReport { is_head_full: true, has_recent_votes: true, ..create_report(9) };
        harness.reports = NODES.map(|_| Some(report.clone()));
        harness.reports[2] = Some(NodeReport { is_head_full, has_recent_votes, ..report });
        assert_eq!(harness.exchange(2, request_block(SLOT, 2)), []);
        assert_ne!(harness.exchange(0, request_block(SLOT, 1)), []);
    }
}

#[test]
fn sync_vote_that_was_requested_before_the_payload_is_signed() {
    let mut harness = Harness::new(1);
    harness.reports[1..].fill(Some(NodeReport { is_head_full: true, ..create_report(9) }));
    let mut messages = harness.exchange(0, request_sync_vote(0));
    messages.extend(harness.exchange(1, request_sync_vote(0)));
    messages.extend(harness.run_until(SLOT, 3));
    assert_eq!(messages.len(), 1);
}

#[test]
fn one_node_that_claims_the_best_chain_delays_a_duty_by_a_twelfth_of_a_slot() {
    let (mut harness, data) = (Harness::new(1), create_data(SLOT, 9, 1));
    harness.reports[2] = Some(create_report(1000));
    assert!(!harness.signs_vote(data, 0));
    assert_eq!(list_votes(&harness.run_until(SLOT, 1)).len(), NODES.len());
}

#[test]
fn no_request_for_the_future_locks_a_key_out() {
    let mut harness = Harness::new(1);
    harness.reports = NODES.map(|_| Some(create_report(1000)));
    harness.run_step();
    let future_target = AttestationData {
        target: Checkpoint { epoch: 11, root: Root::ZERO },
        ..create_data(SLOT, 9, 2)
    };
    let reservation = NodeMessage::Request(SignRequest::Reservation(SLOT + 100));
    let requests = [create_data(SLOT + 32, 9, 2), create_data(SLOT, 10, 2), future_target]
        .map(|it| request_vote(it, 0));
    harness.send_messages(2, [&requests[..], &[request_block(SLOT + 3, 2), reservation]].concat());
    assert_eq!(harness.run_until(SLOT + 4, 0), []);
    assert_eq!(harness.service.get_signer().get_keys().get_last_signed_slot(), None);
    assert!(harness.signs_vote(create_data(SLOT + 4, 9, 1), 0));
}

#[test]
fn a_node_with_a_fast_clock_is_not_first_in_the_next_slot() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT, 3);
    harness.clock_lead = harness.config.get_slot_duration();
    harness.exchange(2, request_vote(create_data(SLOT + 1, 9, 2), 0));
    assert_eq!(harness.run_until(SLOT + 1, 2), []);
    assert!(harness.signs_vote(create_data(SLOT + 1, 9, 1), 0));
}

#[test]
fn a_source_that_one_token_claims_on_many_connections_is_not_signed() {
    let mut harness = Harness::new(3);
    harness.reports = [5, 5, 9].map(|epoch| Some(create_report(epoch)));
    let report = NodeReport { time_ms: harness.now.as_millis() as u64, ..create_report(9) };
    for session_id in 10..20 {
        harness.service.add_session(session_id, 2);
        harness.send_messages(session_id, vec![NodeMessage::Report(report.clone())]);
    }
    assert_eq!(harness.exchange(2, request_vote(create_data(SLOT, 9, 2), 0)), []);
    assert_eq!(harness.run_until(SLOT + 3, 0), []);
    harness.reports[2] = Some(create_report(5));
    assert!(harness.signs_vote(create_data(SLOT + 3, 5, 1), 0));
}

#[test]
fn a_key_stops_only_for_a_foreign_signature_that_half_of_the_nodes_report() {
    let mut harness = Harness::new(1);
    let slot = SLOT + 100;
    harness.reports = NODES.map(|_| Some(create_report(12)));
    harness.run_until(slot, 0);
    let [own_data, foreign_data] = [1, 2].map(|fork| create_data(slot, 12, fork));
    let report_vote = |data, index| {
        let seen = SeenSignature { slot, message: DutyMessage::Vote(data), signers: vec![index] };
        NodeMessage::Signatures(vec![seen])
    };
    assert!(harness.signs_vote(own_data, 0));
    NODES.into_iter().for_each(|node| _ = harness.exchange(node, report_vote(own_data, 0)));
    for (node, expected) in [(2, &[][..]), (2, &[]), (1, &[1])] {
        harness.exchange(node, report_vote(foreign_data, 1));
        assert_eq!(harness.service.get_signer().get_key_list().duplicate_indices, expected);
    }
}

#[test]
fn a_pending_key_gets_the_index_that_most_nodes_name() {
    let mut harness = Harness::new(1);
    let public_key = harness.service.get_signer().get_key_list().pending_keys[0];
    for (node, index, expected_last) in [(2, 9, 3), (0, 4, 3), (1, 4, 4)] {
        harness.exchange(node, NodeMessage::Assignments(vec![IndexedKey { index, public_key }]));
        assert_eq!(
            harness.service.get_signer().get_key_list().indices.last(),
            Some(&expected_last)
        );
    }
}

#[test]
fn a_vote_that_a_rollback_removed_is_not_repeated_in_a_later_slot_of_its_epoch() {
    let mut harness = Harness::new(1);
    assert!(harness.signs_vote(create_data(SLOT, 9, 1), 1));
    let backup = harness.disk.copy_synced();
    harness.run_until(SLOT + 1, 0);
    assert!(harness.signs_vote(create_data(SLOT + 1, 9, 1), 0));
    harness.roll_back(backup);
    harness.run_until(SLOT + 10, 0);
    assert!(!harness.signs_vote(create_data(SLOT + 10, 9, 2), 0));
    harness.reports = NODES.map(|_| Some(create_report(10)));
    harness.run_until(SLOT + 30, 0);
    assert!(harness.signs_vote(create_data(SLOT + 30, 10, 1), 0));
}

#[test]
fn a_restored_signer_with_a_slow_clock_signs_nothing_for_the_one_node_that_agrees() {
    let mut harness = Harness::new(1);
    let backup = harness.disk.copy_synced();
    harness.roll_back(backup);
    harness.clock_lead = Duration::from_hours(1);
    for slot in SLOT + 1..SLOT + 8 {
        harness.run_until(slot, 0);
        let report = NodeReport { time_ms: harness.now.as_millis() as u64, ..create_report(9) };
        harness.send_messages(2, vec![NodeMessage::Report(report), request_block(slot, 2)]);
        harness.service.poll(harness.now).unwrap();
        assert_eq!(harness.service.get_signer().get_permit(), None);
    }
}

#[test]
fn a_clock_jump_sets_a_fence_although_the_marker_matches() {
    let mut harness = Harness::new(1);
    harness.now += harness.config.get_slot_duration() * 5;
    harness.run_until(SLOT + 10, 0);
    assert_eq!(harness.get_reason_name(), Some("start_epoch"));
}

/// A copy of the directory can have voted with a higher source during the stop.
#[test]
fn a_long_stop_sets_a_fence_unless_other_validators_have_extended_the_chain() {
    let cases = [(None, true), (Some(150), true), (Some(200), false)];
    for ((seat_count, is_fenced), is_paused) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut harness = Harness::new(1);
        let (duration, time) =
            (harness.config.get_slot_duration() * 100, harness.boot_clock.read_time());
        harness.now += duration;
        harness.boot_clock.set_time(BootTime { elapsed: time.elapsed + duration, ..time });
        let block = seat_count.map(|seat_count| RecentBlock { slot: SLOT + 99, seat_count });
        let report = NodeReport { recent_blocks: Vec::from_iter(block), ..create_report(9) };
        harness.reports = NODES.map(|_| Some(report.clone()));
        if !is_paused {
            harness.restart();
        }
        harness.run_until(SLOT + 104, 0);
        assert!(!harness.signs_vote(create_data(SLOT + 104, 9, 1), 0));
        harness.run_until(SLOT + 130, 0);
        assert_eq!(
            harness.signs_vote(create_data(SLOT + 130, 9, 1), 0),
            !is_fenced,
            "{seat_count:?}"
        );

        let quorum = Some(QuorumReport { start_slot: SLOT + 100, source_epoch: 9 });
        harness.reports = NODES.map(|_| Some(NodeReport { quorum, ..report.clone() }));
        assert!(harness.signs_vote(create_data(SLOT + 130, 9, 1), 1));
    }
}

/// The nodes keep their old answers while they are cut off, and a copy can have voted beside the network.
#[test]
fn a_stall_of_the_nodes_does_not_confirm_a_marker_of_the_previous_epoch() {
    let mut harness = Harness::new(1);
    let (duration, time) =
        (harness.config.get_slot_duration() * 40, harness.boot_clock.read_time());
    harness.now += duration;
    harness.boot_clock.set_time(BootTime { elapsed: time.elapsed + duration, ..time });
    harness.reports = NODES.map(|_| Some(create_report(5)));
    harness.restart();
    harness.run_until(SLOT + 70, 0);
    assert!(!harness.signs_vote(create_data(SLOT + 70, 5, 1), 0));
    assert_eq!(harness.get_reason_name(), Some("fence"));
}

#[test]
fn only_the_nodes_of_most_tokens_or_the_operator_end_a_fence_that_the_chain_does_not() {
    for token_count in [1, 3] {
        let mut harness = Harness::new(token_count);
        harness.reports = NODES.map(|_| Some(create_report(5)));
        harness.roll_back(harness.disk.copy_synced());
        harness.run_until(SLOT + 1, 0);
        let quorum = Some(QuorumReport { start_slot: SLOT, source_epoch: 5 });
        for (node, is_ended) in [(2, false), (1, token_count > 1)] {
            harness.reports[node] = Some(NodeReport { quorum, ..create_report(5) });
            harness.run_step();
            assert_eq!(harness.get_reason_name() != Some("fence"), is_ended);
        }
        harness.markers.open_file(CONSENT_FILE).unwrap().write_at(0, b"accepted").unwrap();
        harness.run_until(SLOT + 30, 0);
        assert!(harness.signs_vote(create_data(SLOT + 30, 5, 1), 0));
    }
}

#[test]
fn a_node_with_other_upgrades_gets_no_signature_and_learns_why() {
    let mut harness = Harness::new(1);
    let time_ms = harness.now.as_millis() as u64;
    let report = NodeReport { time_ms, schedule_digest: Root::repeat_byte(1), ..create_report(9) };
    harness.send_messages(0, vec![NodeMessage::Report(report), request_block(SLOT, 1)]);
    harness.service.poll(harness.now).unwrap();
    let (_, frame) = harness.service.take_frames().remove(0);
    let [SignerMessage::Status(status)] = &Vec::from_ssz_bytes(&frame).unwrap()[..] else {
        panic!()
    };
    assert!(String::from_utf8_lossy(&status.status_json).contains("SignerSchedule"));
    assert_eq!(harness.run_step(), []);
}

/// Node 2 stands for one without peers, whose digest lacks the nonces of the others.
#[test]
fn each_of_three_equal_nodes_gets_a_nomination_and_its_presence_although_one_always_asks_first() {
    let mut harness = Harness::new(3);
    harness.reports = NODES.map(|_| Some(NodeReport { has_answer: false, ..create_report(9) }));
    let (mut digests, mut challenge_roots) = (Vec::new(), Vec::new());
    for slot in SLOT..SLOT + 4 {
        let mut messages = harness.run_until(slot, 0);
        for node in [2, 0, 1] {
            let digest = Root::repeat_byte(node as u8 + 1);
            let presence = PresenceRequest {
                data: PresenceData { slot, ..Default::default() },
                challenge_root: digest,
                justified_epoch: 9,
                subnet_starts: Vec::new(),
            };
            let nomination = NominationRequest { slot, digest, validator_index: 0 };
            for request in [SignRequest::Presence(presence), SignRequest::Nomination(nomination)] {
                messages.extend(harness.exchange(node, NodeMessage::Request(request)));
            }
        }
        messages.extend(harness.run_until(slot, 2));
        for (_, message) in messages.into_iter().filter(|(node, _)| *node == 0) {
            let SignedMessage::Presence(message) = message else { continue };
            match &*message {
                PresenceMessage::Nomination(nomination) => digests.push(nomination.digest),
                PresenceMessage::Challenged((root, _)) => challenge_roots.push(*root),
                _ => {}
            }
        }
    }
    digests.dedup();
    challenge_roots.dedup();
    assert_eq!(digests, [3, 1, 2, 3].map(Root::repeat_byte));
    assert_eq!(challenge_roots[1..], digests[..3]);
}

/// Node 2 stands for one without peers, which its marker has made current.
#[test]
fn node_without_an_answer_gets_nominations_only_on_a_chain_as_good_as_that_of_a_current_one() {
    for (head_slot, expected) in [(0, &[2][..]), (1, &[0, 1, 2])] {
        let mut harness = Harness::new(3);
        let report = NodeReport { head_slot, has_answer: false, ..create_report(9) };
        let current_report = NodeReport { head_slot: 1, ..create_report(9) };
        harness.reports = [report.clone(), report, current_report].map(Some);
        let mut digests = std::collections::BTreeSet::new();
        for slot in SLOT..SLOT + 12 {
            let mut messages = harness.run_until(slot, 6);
            for node in [2, 0, 1] {
                let digest = Root::repeat_byte(node as u8);
                let request = NominationRequest { slot, digest, validator_index: 0 };
                messages.extend(
                    harness.exchange(node, NodeMessage::Request(SignRequest::Nomination(request))),
                );
            }
            messages.extend(harness.run_until(slot, 8));
            digests.extend(messages.iter().find_map(|(_, message)| match message {
                SignedMessage::Presence(message) => match &**message {
                    PresenceMessage::Nomination(nomination) => Some(nomination.digest[0]),
                    _ => None,
                },
                _ => None,
            }));
        }
        assert_eq!(Vec::from_iter(digests), expected);
    }
}

#[test]
fn signer_forwards_a_bounded_number_of_messages_and_only_for_a_node_that_gets_no_answer() {
    let mut harness = Harness::new(3);
    harness.reports[0] = Some(NodeReport { has_answer: false, ..create_report(9) });
    let mut count_forwarded = |slot, sender, receiver| {
        harness.run_until(slot, 1);
        let message =
            TunnelMessage { session_id: receiver, request_id: 0, is_response: false, body: None };
        harness.send_messages(sender, vec![NodeMessage::Tunnel(message.clone()); 100]);
        let expected = SignerMessage::Tunnel(TunnelMessage { session_id: sender, ..message });
        let frames = harness.service.take_frames().into_iter().filter(|it| it.0 == receiver);
        let messages = frames.flat_map(|it| Vec::<SignerMessage>::from_ssz_bytes(&it.1).unwrap());
        messages.filter(|message| *message == expected).count()
    };
    let slot = SLOT + tunnels::MAX_UNANSWERED_SLOT_COUNT;
    let counts = [
        (slot, 0, 1),
        (slot + 1, 1, 2),
        (slot + 1, 0, 1),
        (slot + 1, 0, 1),
        (slot + 1, 1, 0),
        (slot + 1, 2, 0),
    ]
    .map(|(slot, sender, receiver)| count_forwarded(slot, sender, receiver));
    let limit = tunnels::MAX_SLOT_MESSAGE_COUNT;
    assert_eq!(counts, [0, 0, limit, 0, limit / 2, limit / 2]);
}
