//! A node that starts with a clock that is behind its peers'.

use super::*;

const START_SLOT: Slot = 10;
const LAG_SLOTS: Slot = 40;

/// Runs a node with every validator for 30 slots. Its first `ahead_count` of five peers have a later
/// clock and announce a block of their slot. The others share its clock and have nothing new.
fn run_beside_later_clocks(
    ahead_count: u8,
    lag_slots: Slot,
    delivers_block: bool,
) -> (Harness, BuiltBlock) {
    let mut harness = Harness::start_at(START_SLOT, VALIDATOR_COUNT, 5);
    let options = BlockOptions { slot: Some(START_SLOT + LAG_SLOTS), ..Default::default() };
    let built = harness.builder.build_block(&options).unwrap();
    for _ in 0..30 {
        while let Some((OutboundRequest { id, peer, .. }, request)) = harness.requests.pop() {
            let clock_slot = harness.get_slot() + lag_slots;
            let result = match request {
                ChainRequest::Status(_) if peer < get_peer(ahead_count) => {
                    Ok(Status { clock_slot, ..harness.build_status(&[&built]) }.as_ssz_bytes())
                }
                ChainRequest::Status(_) => Ok(harness.build_status(&[]).as_ssz_bytes()),
                _ if delivers_block => Ok(vec![built.block.as_ssz_bytes()].as_ssz_bytes()),
                _ => Err(Refusal::Unavailable.into()),
            };
            harness.handle_event(NetworkEvent::Response {
                id,
                peer,
                result: result.map(Into::into),
            });
        }
        harness.advance_time(SLOT_DURATION);
    }
    (harness, built)
}

#[test]
fn node_neither_signs_nor_reports_while_most_peers_are_in_its_future() {
    let (mut harness, built) = run_beside_later_clocks(3, LAG_SLOTS, true);
    assert!(harness.node.get_snapshot().is_none());
    assert_eq!(harness.published, []);

    // The corrected clock is in the epoch in which the node really started.
    harness.advance_time(SLOT_DURATION * 11);
    harness.send_gossip(Topic::Block, &built.block);
    harness.send_gossip(Topic::Payload, &built.envelope);
    harness.answer_requests(false, Err(RequestError::Timeout));
    for _ in 0..8 {
        harness.answer_requests(true, Ok(harness.build_status(&[&built]).as_ssz_bytes().into()));
        harness.advance_time(SLOT_DURATION);
    }
    assert!(harness.published.contains(&Topic::Block));
    let is_vote = |topic: &Topic| matches!(topic, Topic::SubnetVote(_) | Topic::Aggregate);
    assert!(!harness.published.iter().any(is_vote), "{:?}", harness.published);
}

#[test]
fn later_clocks_of_a_minority_of_one_slot_or_without_a_signed_block_time_out() {
    for (ahead_count, lag_slots, delivers_block) in
        [(2, LAG_SLOTS, true), (4, 1, true), (4, LAG_SLOTS, false)]
    {
        let (harness, _) = run_beside_later_clocks(ahead_count, lag_slots, delivers_block);
        assert!(harness.published.contains(&Topic::Block));
    }
}
