//! Peers and clients that flood the node with messages that it cannot judge at once.

use cassowary_state::{GenesisOptions, derive_builder_secret_key};
use cassowary_types::{
    Attestation, Domain, ExecutionPayloadBid, SignatureScheme, SignedExecutionPayloadBid, TreeHash,
};

use super::*;
use crate::Admission;
use crate::sync::messages::{SlotVotes, VoteSummary};

const FLOOD_COUNT: u64 = 2000;

/// Returns a harness in slot 10 that holds a block of that slot.
fn start_with_block() -> Harness {
    let mut harness = Harness::new(0, 2);
    let options = BlockOptions { slot: Some(10), ..Default::default() };
    let built = harness.builder.build_block(&options).unwrap();
    harness.send_gossip(Topic::Block, &built.block);
    harness.send_gossip(Topic::Payload, &built.envelope);
    harness.published.clear();
    harness
}

fn build_gossip(peer_index: u8, topic: Topic, message: &impl Encode) -> NetworkEvent {
    let (peer, body) = (get_peer(peer_index), message.as_ssz_bytes().into());
    NetworkEvent::Gossip { id: MessageId(0), peer, topic, body }
}

/// Returns a signed bid on the head of `builder`, which is due in slot 11.
fn build_early_bid(builder: &ChainBuilder, value: u64) -> SignedExecutionPayloadBid {
    let message = ExecutionPayloadBid {
        parent_block_root: builder.get_head_root(),
        parent_payload_hash: builder.get_state().get_latest_bid().payload_hash,
        payload_hash: Root::repeat_byte(7),
        slot: 12,
        builder_index: 0,
        value,
    };
    let config = builder.get_config();
    let root = config.get_signing_root(Domain::Builder, message.tree_hash_root());
    let signature = config.signature_scheme.sign(&derive_builder_secret_key(1, 0), root);
    SignedExecutionPayloadBid { message, signature }
}

/// Yields distinct votes of `slot` in which only the signature is wrong.
fn iter_forged_votes(
    builder: &ChainBuilder,
    slot: Slot,
) -> impl Iterator<Item = Attestation> + use<> {
    let vote = builder.build_attestation(slot, false, |_| true).unwrap();
    (0..FLOOD_COUNT).map(move |index| {
        let mut forged = vote.clone();
        forged.data.source.root = index.tree_hash_root();
        forged
    })
}

fn get_pending_bytes(harness: &Harness) -> usize {
    harness.node.get_resource_usage().pending_message_bytes
}

#[test]
fn first_invalid_early_message_discards_the_others_of_its_sender() {
    let mut harness = start_with_block();
    for vote in iter_forged_votes(&harness.builder, 11) {
        harness.node.handle_event(build_gossip(0, Topic::Aggregate, &vote), harness.now).unwrap();
    }
    let vote = harness.builder.build_attestation(11, false, |_| true).unwrap();
    harness.handle_event(build_gossip(1, Topic::Aggregate, &vote));
    harness.advance_time(SLOT_DURATION);
    assert_eq!(harness.reports.len(), 1, "each report follows one signature check");
    assert_eq!(harness.reports[0], (get_peer(0), Offense::InvalidData));
    assert_eq!((&harness.published[..], get_pending_bytes(&harness)), (&[Topic::Aggregate][..], 0));
}

#[test]
fn one_poll_imports_few_early_messages_and_some_of_each_sender() {
    let mut harness = start_with_block();
    for value in 0..FLOOD_COUNT {
        let event = build_gossip(0, Topic::Bid, &build_early_bid(&harness.builder, value));
        harness.node.handle_event(event, harness.now).unwrap();
    }
    let flood_bytes = get_pending_bytes(&harness);
    let built = harness.build_block();
    harness.handle_event(build_gossip(1, Topic::Block, &built.block));

    harness.now += SLOT_DURATION;
    harness.node.poll(harness.now).unwrap();
    assert_eq!(harness.node.get_chain().get_head().root, built.root);
    assert!(get_pending_bytes(&harness) > flood_bytes * 9 / 10, "one poll took the whole flood");
    assert_eq!(harness.node.get_next_deadline(), harness.now);
    harness.poll_node();
    assert_eq!(get_pending_bytes(&harness), 0);
}

#[test]
fn copies_of_an_early_bid_wait_once_and_a_forged_one_not_at_all() {
    let mut harness = start_with_block();
    let mut bid = build_early_bid(&harness.builder, 1);
    let mut submit_bid = |bid: &SignedExecutionPayloadBid| {
        let admission = harness.node.submit(Topic::Bid, bid.as_ssz_bytes().into(), harness.now);
        (admission.unwrap(), get_pending_bytes(&harness))
    };
    let first_result = submit_bid(&bid);
    assert!(matches!(first_result, (Admission::Deferred(_), 1..)));
    assert_eq!(submit_bid(&bid), first_result);
    bid.message.value += 1;
    assert!(matches!(submit_bid(&bid), (Admission::Invalid(_), bytes) if bytes == first_result.1));
}

/// Handles `events` in batches, and returns their verdicts.
fn collect_verdicts(
    node: &mut Node,
    now: Timestamp,
    events: impl Iterator<Item = NetworkEvent>,
) -> Vec<Verdict> {
    let mut events = events.peekable();
    while events.peek().is_some() {
        node.handle_batch(&mut events, || now).unwrap();
    }
    let get_verdict = |command| match command {
        NetworkCommand::ReportVerdict { verdict, .. } => Some(verdict),
        _ => None,
    };
    node.take_commands().into_iter().filter_map(get_verdict).collect()
}

#[test]
fn queued_votes_of_a_rejected_peer_are_not_verified() {
    for signature_scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        let options =
            GenesisOptions { validator_count: 64, signature_scheme, ..Default::default() };
        let builder = ChainBuilder::with_options(&options);
        let (config, store) =
            (builder.get_config().clone(), create_store(Arc::default(), &builder));
        let keys = KeyStore::create(&MemoryDisk::default(), &config, Vec::new(), 0).unwrap();
        let now = config.get_slot_start(10);
        let mut node = Node::open(config, store, keys, Default::default(), now).unwrap();
        let vote = builder.build_attestation(10, false, |_| true).unwrap();
        let events = iter_forged_votes(&builder, 10)
            .map(|forged| build_gossip(0, Topic::Aggregate, &forged))
            .chain([build_gossip(1, Topic::Aggregate, &vote)]);
        let verdicts = collect_verdicts(&mut node, now, events);
        let rejected_count = verdicts.iter().filter(|verdict| **verdict == Verdict::Reject).count();
        assert_eq!(rejected_count, 1, "each rejection follows a signature check");
        assert_eq!(
            (verdicts.len() as u64, verdicts.last()),
            (FLOOD_COUNT + 1, Some(&Verdict::Accept))
        );
    }
}

#[test]
fn queued_blocks_of_a_rejected_peer_are_not_verified_and_share_one_batch() {
    let mut harness = Harness::new(0, 2);
    let built = harness.build_block();
    let forge_block = |index: u64| {
        let mut forged = (*built.block).clone();
        forged.message.body.graffiti = index.tree_hash_root();
        build_gossip(0, Topic::Block, &forged)
    };
    let mut events =
        (1..=200).map(forge_block).chain([build_gossip(1, Topic::Block, &built.block)]);
    (0..2).for_each(|_| harness.node.handle_batch(&mut events, || harness.now).unwrap());
    let verdicts = collect_verdicts(&mut harness.node, harness.now, std::iter::empty());
    assert_eq!(
        verdicts,
        [&[Verdict::Reject][..], &[Verdict::Ignore; 199], &[Verdict::Accept]].concat()
    );
}

#[test]
fn request_that_repeats_a_vote_slot_is_refused() {
    assert!(ChainRequest::Votes(vec![3, 1, 2]).is_within_limits());
    assert!(!ChainRequest::Votes(vec![3, 1, 3]).is_within_limits());
}

#[test]
fn one_turn_imports_a_part_of_a_long_vote_response() {
    let mut harness = start_with_block();
    let votes = vec![VoteSummary { slot: 9, signer_count: 64, digest: 1 }];
    harness.answer_statuses(&Status { votes, ..harness.build_status(&[]) });
    let (request, body) = harness.requests.pop().unwrap();
    assert_eq!(body, ChainRequest::Votes(vec![9]));
    let aggregates = iter_forged_votes(&harness.builder, 10).map(|mut vote| {
        vote.data.beacon_block_root = Root::repeat_byte(9);
        vote.as_ssz_bytes().into()
    });
    let aggregates = Vec::from_iter(aggregates).try_into().unwrap();
    let result = Ok(vec![SlotVotes { aggregates, ..Default::default() }].as_ssz_bytes().into());
    let event = NetworkEvent::Response { id: request.id, peer: request.peer, result };
    harness.node.handle_event(event, harness.now).unwrap();
    let first_bytes = get_pending_bytes(&harness);
    harness.poll_node();
    assert!(first_bytes > 0 && get_pending_bytes(&harness) > 3 * first_bytes, "{first_bytes}");
}

#[test]
fn claim_of_finality_does_not_prolong_the_search() {
    for (epoch, is_current) in [(4, true), (4, false), (2, true)] {
        let mut harness = Harness::start_at(130, VALIDATOR_COUNT, 1);
        let finalized = Checkpoint { epoch, root: Root::repeat_byte(1) };
        harness.answer_statuses(&Status { finalized, is_current, ..harness.build_status(&[]) });
        let states = [(); 3].map(|()| {
            let is_searching = harness.node.get_readiness().get_name() == "peer_search";
            harness.advance_time(SLOT_DURATION);
            is_searching
        });
        assert_eq!(states, [true, true, false], "epoch {epoch}, {is_current}");
    }
}

#[test]
fn relayed_fork_blocks_slow_to_two_a_slot_and_delay_neither_the_next_block_nor_a_peers_head() {
    let mut harness = start_with_block();
    let genesis_builder = ChainBuilder::new(1, VALIDATOR_COUNT);
    let mut forks = (0_u64..).map(|number| {
        // Each slot has its own proposer, and so its own proposal limit.
        let (slot, graffiti) = (Some(1 + number % 64), number.tree_hash_root());
        let options = BlockOptions { slot, graffiti, participation: 0.0, ..Default::default() };
        genesis_builder.clone().build_block(&options).unwrap()
    });
    let follow_slot = |harness: &mut Harness, forks: &[BuiltBlock]| {
        harness.advance_time(SLOT_DURATION);
        forks.iter().for_each(|fork| harness.send_gossip(Topic::Block, &fork.block));
        let options = BlockOptions { participation: 0.5, ..Default::default() };
        let next = harness.builder.build_block(&options).unwrap();
        harness.send_gossip(Topic::Block, &next.block);
        harness.send_gossip(Topic::Payload, &next.envelope);
        assert_eq!(harness.node.get_chain().get_head().root, next.root);
        forks.iter().filter(|fork| harness.node.get_chain().has_block(fork.root)).count()
    };
    (0..60).for_each(|_| _ = follow_slot(&mut harness, &[]));
    let flood_slot = |_| follow_slot(&mut harness, &Vec::from_iter(forks.by_ref().take(64)));
    let counts = Vec::from_iter((0..40).map(flood_slot));
    assert!((5..=20).contains(&counts[30..].iter().sum::<usize>()), "{counts:?}");

    let options = BlockOptions { slot: Some(80), participation: 0.0, ..Default::default() };
    let fork = genesis_builder.clone().build_block(&options).unwrap();
    harness.send_gossip(Topic::Block, &fork.block);
    assert!(!harness.node.get_chain().has_block(fork.root));
    harness.send_status(0, harness.build_status(&[&fork]));
    harness.answer_fetch(&[&fork.block]);
    assert!(harness.node.get_chain().has_block(fork.root));
}
