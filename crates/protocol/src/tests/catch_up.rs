//! Catching up over long chains, and beside peers that are slow or lack much.

use super::*;
use crate::sync::messages::{SlotVotes, VoteSummary};

impl Harness {
    /// Returns a node that starts in the slot after `blocks`, and holds none of them.
    fn start_after(blocks: &[BuiltBlock], peer_count: u8) -> Self {
        Self::start_at(
            blocks.iter().map(|built| built.header.slot).max().unwrap() + 1,
            0,
            peer_count,
        )
    }

    /// Removes and returns the oldest fetch.
    fn take_fetch(&mut self) -> Option<(OutboundRequest, ChainRequest)> {
        let is_fetch = |(_, body): &(_, ChainRequest)| !matches!(body, ChainRequest::Status(_));
        self.requests.iter().position(is_fetch).map(|index| self.requests.remove(index))
    }

    fn send_response(&mut self, request: &OutboundRequest, bodies: Vec<Vec<u8>>) {
        let (id, peer, result) = (request.id, request.peer, Ok(bodies.as_ssz_bytes().into()));
        self.handle_event(NetworkEvent::Response { id, peer, result });
    }

    /// Answers payload requests from `stored` for one slot, at most `max_count` of them, and then
    /// sends `status` again. Returns the number of requests.
    fn run_payload_round(
        &mut self,
        status: &Status,
        stored: &[BuiltBlock],
        max_count: usize,
    ) -> usize {
        let mut request_count = 0;
        while request_count < max_count
            && let Some((request, ChainRequest::Payloads(roots))) = self.take_fetch()
        {
            let requested = stored.iter().filter(|built| roots.contains(&built.root));
            self.send_response(&request, requested.map(|it| it.envelope.as_ssz_bytes()).collect());
            request_count += 1;
        }
        self.advance_time(SLOT_DURATION);
        self.answer_statuses(&Status { clock_slot: self.get_slot(), ..status.clone() });
        request_count
    }

    fn import_blocks(&mut self, blocks: &[BuiltBlock]) {
        let slot = self.get_slot();
        for built in blocks {
            self.node.get_chain_mut().import_block(built.block.clone(), slot, true).unwrap();
        }
    }
}

/// Builds blocks without votes, so that nothing is finalized.
fn build_chain(
    builder: &mut ChainBuilder,
    slots: impl Iterator<Item = Slot>,
    parent_status: PayloadStatus,
) -> Vec<BuiltBlock> {
    let build_block = |slot| {
        let options = BlockOptions {
            slot: Some(slot),
            parent_status,
            participation: 0.0,
            ..Default::default()
        };
        builder.build_block(&options).unwrap()
    };
    slots.map(build_block).collect()
}

fn create_builder() -> ChainBuilder {
    ChainBuilder::new(1, VALIDATOR_COUNT)
}

#[test]
fn lost_payloads_of_a_long_fork_do_not_keep_a_node_from_its_peers_head() {
    let fork = build_chain(&mut create_builder(), 1..=400, PayloadStatus::Full);
    // Neither branch has a vote, so the higher root wins.
    let build_from = |slot| build_chain(&mut create_builder(), slot..slot + 8, PayloadStatus::Full);
    let blocks = (401..).map(build_from).find(|blocks| blocks[0].root > fork[0].root).unwrap();
    let mut harness = Harness::start_after(&blocks, 1);
    [&fork, &blocks].iter().for_each(|blocks| harness.import_blocks(blocks));
    let status = harness.build_status(&[&blocks[7]]);
    harness.answer_statuses(&status);
    // With a round trip of 250 ms, a slot has time for 48 requests.
    harness.run_payload_round(&status, &blocks, 48);
    assert_eq!(harness.node.get_chain().get_head().root, blocks[7].root);
}

#[test]
fn withheld_payloads_beyond_the_status_list_are_searched_a_few_per_round() {
    let blocks = build_chain(&mut create_builder(), 1..=500, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    let listed = blocks.iter().rev().take(MAX_STATUS_MISSING_PAYLOAD_COUNT);
    let status = Status {
        missing_payloads: listed.map(|built| get_short_id(built.root)).collect(),
        ..harness.build_status(&[&blocks[499]])
    };
    harness.answer_statuses(&status);
    let max_request_count = 2;
    for _ in 0..16 {
        assert!(harness.run_payload_round(&status, &blocks[..1], 48) <= max_request_count);
    }
    assert!(harness.node.get_chain().has_payload(blocks[0].root));
}

#[test]
fn long_chain_is_requested_from_one_peer_at_a_time_although_their_heads_differ() {
    let blocks = build_chain(&mut create_builder(), 1..=200, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 4);
    (0..4).for_each(|index| {
        harness.send_status(index, harness.build_status(&[&blocks[199 - usize::from(index)]]));
    });
    for batch in blocks.chunks(32).take(2) {
        harness.advance_time(SLOT_DURATION / 13);
        assert_eq!(harness.count_fetches(), 1);
        harness.answer_fetch(&Vec::from_iter(batch.iter().map(|built| &built.block)));
    }
    harness.advance_time(SLOT_DURATION / 12);
    assert_eq!(harness.count_fetches(), 2, "an overdue fetch is repeated");
}

#[test]
fn request_for_an_old_fork_names_its_parent_although_the_head_is_far_behind() {
    let mut builder = create_builder();
    let mut blocks = build_chain(&mut builder, 1..=100, PayloadStatus::Full);
    let fork = build_chain(&mut builder.clone(), 101..=101, PayloadStatus::Full);
    blocks.extend(build_chain(&mut builder, 102..=300, PayloadStatus::Full));
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    harness.answer_statuses(&harness.build_status(&[&fork[0], &blocks[298]]));
    let Some((_, ChainRequest::Blocks(request))) = harness.take_fetch() else {
        panic!("expected a request for blocks")
    };
    assert!(request.known_roots.contains(&fork[0].header.parent_root));
}

#[test]
fn peer_that_trickles_a_long_chain_is_replaced() {
    let blocks = build_chain(&mut create_builder(), 1..=100, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 2);
    harness.answer_statuses(&harness.build_status(&[&blocks[99]]));
    let (request, _) = harness.take_fetch().unwrap();
    harness.advance_time(SLOT_DURATION / 13);
    harness.send_response(&request, vec![blocks[0].block.as_ssz_bytes()]);
    assert_ne!(harness.take_fetch().unwrap().0.peer, request.peer);
}

#[test]
fn timeout_of_a_lost_fetch_does_not_discard_a_later_status() {
    let mut harness = Harness::new(0, 1);
    let built = harness.build_block();
    let status = harness.build_status(&[&built]);
    harness.answer_statuses(&status);
    harness.send_status(0, status.clone());
    assert_eq!(harness.answer_requests(false, Err(RequestError::Timeout)), 1);
    harness.advance_time(SLOT_DURATION / 12);
    // Without a later status, the node asks for one at once.
    assert_eq!(harness.answer_requests(false, Err(RequestError::Timeout)), 1);
    harness.answer_statuses(&status);
    harness.advance_time(SLOT_DURATION / 12);
    assert_eq!(harness.count_fetches(), 1);
}

#[test]
fn peer_whose_payloads_arrive_second_is_still_asked_for_the_rest() {
    let blocks = create_builder().build_blocks(6).unwrap();
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    harness.answer_statuses(&harness.build_status(&[&blocks[5]]));
    let envelopes = [&blocks[0].envelope, &blocks[1].envelope];
    envelopes.iter().for_each(|envelope| harness.send_gossip(Topic::Payload, *envelope));
    harness.answer_fetch(&envelopes);
    assert_eq!((harness.count_fetches(), &harness.reports[..]), (1, &[][..]));
}

#[test]
fn peer_that_lacks_a_whole_request_of_payloads_is_still_asked_for_the_rest() {
    let blocks = create_builder().build_blocks(12).unwrap();
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    let status = harness.build_status(&[&blocks[11]]);
    harness.answer_statuses(&status);
    assert_eq!(harness.run_payload_round(&status, &blocks[4..], 48), 3);
    assert!(blocks[4..].iter().all(|built| harness.node.get_chain().has_payload(built.root)));
}

#[test]
fn payloads_that_a_status_lists_as_missing_are_not_requested() {
    let blocks = build_chain(&mut create_builder(), 1..=8, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    let missing_payloads = blocks[1..].iter().map(|built| get_short_id(built.root)).collect();
    harness.answer_statuses(&Status { missing_payloads, ..harness.build_status(&[&blocks[7]]) });
    assert_eq!(harness.take_fetch().unwrap().1, ChainRequest::Payloads(vec![blocks[0].root]));
    assert_eq!(harness.count_fetches(), 0);
}

#[test]
fn peers_that_keep_refusing_do_not_starve_one_that_has_not_been_asked() {
    let blocks = build_chain(&mut create_builder(), 1..=100, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 3);
    let status = harness.build_status(&[&blocks[99]]);
    harness.answer_statuses(&status);
    let asked_peers = [(); 3].map(|()| {
        let (OutboundRequest { id, peer, .. }, _) = harness.take_fetch().unwrap();
        harness.advance_time(SLOT_DURATION / 12);
        harness.answer_requests(true, Ok(status.as_ssz_bytes().into()));
        let result = Err(Refusal::Unavailable.into());
        harness.handle_event(NetworkEvent::Response { id, peer, result });
        peer
    });
    assert_eq!(asked_peers, [0, 1, 2].map(get_peer));
}

#[test]
fn votes_before_the_vote_window_are_not_fetched() {
    let blocks = build_chain(&mut create_builder(), 1..=100, PayloadStatus::Empty);
    let mut harness = Harness::start_after(&blocks, 1);
    harness.import_blocks(&blocks);
    harness.poll_node();
    let votes = [64, 63].map(|slot| VoteSummary { slot, signer_count: 1, digest: 1 }).into();
    harness.answer_statuses(&Status { votes, ..harness.build_status(&[]) });
    let mut fetches = Vec::new();
    while let Some((request, body)) = harness.take_fetch() {
        match body {
            ChainRequest::Votes(slots) => fetches.push(slots),
            _ => harness.send_response(&request, Vec::new()),
        }
    }
    assert_eq!(fetches, [[64]]);
}

#[test]
fn leaf_that_was_finalized_since_its_status_is_not_fetched() {
    let blocks = create_builder().build_blocks(160).unwrap();
    let mut harness = Harness::start_after(&blocks, 2);
    harness.send_status(0, harness.build_status(&[&blocks[159]]));
    harness.send_status(1, harness.build_status(&[&blocks[9]]));
    assert_eq!(harness.take_fetch().unwrap().0.peer, get_peer(0));
    harness.import_blocks(&blocks);
    harness.poll_node();
    assert!(!harness.node.get_chain().has_block(blocks[9].root));
    let mut fetches = std::iter::from_fn(|| harness.take_fetch());
    assert!(!fetches.any(|(_, body)| matches!(body, ChainRequest::Blocks(_))));
}

#[test]
fn response_with_more_items_than_requested_bans_before_any_is_imported() {
    let mut harness = Harness::new(0, 1);
    let built = harness.build_block();
    harness.answer_statuses(&harness.build_status(&[&built]));
    harness.answer_fetch(&[&built.block]);
    harness.answer_fetch(&[&built.envelope; 2]);
    assert_eq!(harness.reports, [(get_peer(0), Offense::InvalidData)]);
    assert!(!harness.node.get_chain().has_payload(built.root));
}

#[test]
fn endless_other_leaves_delay_neither_the_head_chain_nor_the_votes() {
    let mut harness = Harness::new(0, 1);
    let genesis_state = harness.builder.get_anchor().state.clone();
    let [first, second] = [(); 2].map(|()| harness.build_block());
    let siblings = Vec::from_iter((0..8).map(|index| {
        let options = BlockOptions { graffiti: Root::repeat_byte(index + 1), ..Default::default() };
        harness.builder.fork_at(genesis_state.clone()).build_block(&options).unwrap()
    }));
    let votes = vec![VoteSummary { slot: 2, signer_count: 1000, digest: 1 }];
    harness.answer_statuses(&Status { votes: votes.clone(), ..harness.build_status(&[&second]) });
    let mut requests = Vec::new();
    for sibling in &siblings {
        let status = Status { votes: votes.clone(), ..harness.build_status(&[&second, sibling]) };
        harness.send_status(0, status);
        let (request, body) =
            harness.take_fetch().unwrap_or_else(|| panic!("no fetch after {requests:?}"));
        let mut blocks = siblings.iter().chain([&first, &second]);
        let response = match &body {
            ChainRequest::Blocks(range) if range.target == second.root => {
                vec![first.block.as_ssz_bytes(), second.block.as_ssz_bytes()]
            }
            ChainRequest::Blocks(range) => {
                vec![blocks.find(|it| it.root == range.target).unwrap().block.as_ssz_bytes()]
            }
            ChainRequest::Payloads(roots) => {
                let requested = blocks.filter(|it| roots.contains(&it.root));
                requested.map(|it| it.envelope.as_ssz_bytes()).collect()
            }
            _ => vec![SlotVotes::default().as_ssz_bytes()],
        };
        harness.send_response(&request, response);
        requests.push(body);
    }
    let payloads = ChainRequest::Payloads(vec![first.root, second.root]);
    assert_eq!(requests[1..3], [payloads, ChainRequest::Votes(vec![2])]);
    assert!(matches!(requests[3], ChainRequest::Blocks(_)), "{requests:?}");
}

#[test]
fn search_for_an_unclaimed_payload_asks_the_sender_and_few_others() {
    let mut harness = Harness::new(0, 40);
    harness.answer_statuses(&harness.build_status(&[]));
    for built in [(); 2].map(|()| harness.build_block()) {
        harness.send_gossip(Topic::Block, &built.block);
    }
    let mut asked_peers = Vec::new();
    while let Some((request, _)) = harness.take_fetch() {
        asked_peers.push(request.peer);
        harness.send_response(&request, Vec::new());
    }
    assert!(asked_peers.contains(&get_peer(0)) && asked_peers.len() <= 4, "{asked_peers:?}");
}

#[test]
fn slow_answers_of_two_peers_do_not_extend_a_false_claim_against_a_fast_peer() {
    let blocks = create_builder().build_blocks(1).unwrap();
    let mut harness = Harness::start_after(&blocks, 3);
    let (empty_status, status) = (harness.build_status(&[]), harness.build_status(&[&blocks[0]]));
    let (request, _) = harness.requests.remove(0);
    let result = Ok(empty_status.as_ssz_bytes().into());
    harness.handle_event(NetworkEvent::Response { id: request.id, peer: get_peer(0), result });
    harness.advance_time(Duration::from_secs(1));
    harness.answer_statuses(&status);
    assert_ne!(harness.take_fetch().unwrap().0.peer, get_peer(0));

    harness.send_status(0, status);
    harness.advance_time(SLOT_DURATION / 12);
    assert_eq!(harness.take_fetch().map(|(request, _)| request.peer), Some(get_peer(0)));
}

#[test]
fn votes_of_a_peer_whose_fewer_signers_do_not_increase_are_fetched() {
    let mut harness = Harness::new(0, 1);
    let vote = harness.builder.build_attestation(10, false, |_| true).unwrap();
    harness.send_gossip(Topic::Aggregate, &vote);
    let votes = vec![VoteSummary { slot: 10, signer_count: 1, digest: 1 }];
    let fetch_counts = [(); 3].map(|()| {
        harness.advance_time(SLOT_DURATION);
        harness.send_status(0, Status { votes: votes.clone(), ..harness.build_status(&[]) });
        harness.count_fetches()
    });
    assert_eq!(fetch_counts, [0, 0, 1]);
}

/// A heal can evict the parent's state while the proposal waits for the signing record's fsync.
#[test]
fn own_block_does_not_depend_on_the_regeneration_budget_of_gossip() {
    let mut harness = Harness::start_at(201, 0, 1);
    let options = BlockOptions { participation: 0.0, ..Default::default() };
    let blocks = Vec::from_iter((0..200).map(|_| harness.builder.build_block(&options).unwrap()));
    for built in &blocks {
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    let [flood, own] = [30, 180].map(|index| {
        let options = BlockOptions { slot: Some(201), ..options.clone() };
        harness.builder.fork_at(blocks[index].state.clone()).build_block(&options).unwrap()
    });
    harness.send_gossip(Topic::Block, &flood.block);
    harness.node.submit(Topic::Block, own.block.as_ssz_bytes().into(), harness.now).unwrap();
    harness.poll_node();
    assert_eq!([flood, own].map(|it| harness.node.get_chain().has_block(it.root)), [false, true]);
}
