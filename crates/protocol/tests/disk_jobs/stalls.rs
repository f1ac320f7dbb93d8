//! What expires or waits while a disk does not respond.

use super::*;

/// Returns a node whose disk has ended no job during the blocks and payloads of slots 1 to `slot_count`.
fn stall_disk(slot_count: Slot) -> Harness {
    let mut harness = Harness::new(0);
    for _ in 0..slot_count {
        let built = harness.receive_block(&BlockOptions::default());
        harness.receive_gossip(Topic::Payload, &built.envelope);
    }
    harness
}

#[test]
fn a_snapshot_expires_two_slots_after_a_stalled_disk_has_held_back_a_payload() {
    assert_eq!(stall_disk(2).node.get_snapshot_lifetime().as_secs(), 12);
    let mut harness = stall_disk(3);
    assert!(harness.node.get_snapshot_lifetime().is_zero());
    assert_eq!(harness.node.get_signing_lifetime().as_secs(), 24);
    (0..2).for_each(|_| harness.run_jobs().unwrap());
    assert_eq!(harness.node.get_snapshot_lifetime().as_secs(), 24);
    assert_eq!(harness.check_snapshot().head.slot, 3);
}

/// The first sync covers only the first payload, and the others have waited for it.
#[test]
fn the_end_of_a_sync_does_not_renew_a_snapshot_while_later_payloads_are_overdue() {
    let mut harness = stall_disk(6);
    harness.run_jobs().unwrap();
    assert!(harness.check_snapshot().head.slot < 4);
    assert!(harness.node.get_snapshot_lifetime().is_zero());
    harness.run_jobs().unwrap();
    assert_eq!(harness.node.get_snapshot_lifetime().as_secs(), 24);
}

#[test]
fn the_end_of_a_sync_does_not_renew_a_snapshot_while_later_finality_is_overdue() {
    let mut harness = Harness::new(0);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    while harness.receive_block(&options).state.get_finalized_checkpoint().epoch == 0 {
        harness.run_jobs().unwrap();
    }
    (0..48).for_each(|_| drop(harness.receive_block(&options)));
    while harness.check_snapshot().finalized.checkpoint.epoch < 3 {
        assert!(harness.node.get_snapshot_lifetime().is_zero());
        harness.run_jobs().unwrap();
    }
    assert_eq!(harness.node.get_snapshot_lifetime().as_secs(), 24);
}

#[test]
fn the_signing_status_expires_two_slots_after_a_stalled_disk_has_held_back_the_record() {
    let mut harness = Harness::new(VALIDATOR_COUNT);
    let lifetimes = [1, 2, 3].map(|slot| {
        harness.now = harness.config.get_slot_start(slot);
        harness.run_steps().unwrap();
        harness.node.get_signing_lifetime().as_secs()
    });
    assert_eq!(harness.recorder.published, []);
    assert_eq!(lifetimes, [24, 12, 0]);
    harness.run_jobs().unwrap();
    assert_eq!(harness.node.get_signing_lifetime().as_secs(), 24);
}

#[test]
fn a_snapshot_expires_six_slots_after_a_stalled_disk_has_held_back_finality() {
    let mut harness = Harness::new(0);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    while harness.receive_block(&options).state.get_finalized_checkpoint().epoch == 0 {
        harness.run_jobs().unwrap();
    }
    // The log is synced, and the write of the floor stalls.
    harness.run_jobs().unwrap();
    let lifetimes = [(); 6].map(|()| {
        harness.receive_block(&options);
        assert_eq!(harness.check_snapshot().finalized.checkpoint.epoch, 0);
        harness.node.get_snapshot_lifetime().as_secs()
    });
    assert_eq!(lifetimes, [24, 24, 24, 24, 12, 0]);
    (0..3).for_each(|_| harness.run_jobs().unwrap());
    assert!(harness.check_snapshot().finalized.checkpoint.epoch > 0);
    assert_eq!(harness.node.get_snapshot_lifetime().as_secs(), 24);
}

#[test]
fn a_proposal_is_dropped_once_it_has_waited_over_16_slots_for_its_record() {
    for (last_slot, is_published) in [(17, true), (18, false)] {
        let mut harness = Harness::new(VALIDATOR_COUNT);
        for slot in 1..=last_slot {
            harness.now = harness.config.get_slot_start(slot);
            harness.run_steps().unwrap();
        }
        (0..3).for_each(|_| harness.run_jobs().unwrap());
        let slots = Vec::from_iter(harness.node.get_chain().iter_blocks(1).map(|(slot, _)| slot));
        assert_eq!((slots.contains(&1), slots.last()), (is_published, Some(&last_slot)));
    }
}

#[test]
fn no_step_uses_a_disk_for_a_peer_that_names_old_blocks_during_a_stall() {
    let mut harness = Harness::new(0);
    let parent_status = PayloadStatus::Empty;
    let options = BlockOptions { participation: 0.0, parent_status, ..Default::default() };
    // A repair leaves this entry of a block that it drops.
    let dropped_leaf = Leaf { slot: 5, root: Root::repeat_byte(5) };
    let table = harness.node.get_chain().get_store().get_table();
    table.insert(Column::Slot, (0, dropped_leaf.root), &dropped_leaf.slot);
    let mut old_blocks = Vec::new();
    for slot in 1..=8000 {
        let built = harness.receive_block(&options);
        harness.now = harness.config.get_slot_time(slot, 11);
        (0..2).for_each(|_| harness.run_jobs().unwrap());
        old_blocks.extend((slot % 100 == 0).then_some(built));
    }
    let old_block = &old_blocks[0];
    let table = harness.node.get_chain().get_store().get_table();
    assert!(table.needs_read(Column::ImportedBlock, (old_block.header.slot, old_block.root)));

    let leaves = old_blocks[2..20].iter().map(|it| Leaf { slot: it.header.slot, root: it.root });
    let head = Leaf { slot: 8000, root: harness.builder.get_head_root() };
    let finalized = harness.node.get_chain().get_finalized();
    let leaves = [head, dropped_leaf].into_iter().chain(leaves).collect();
    harness.receive_request(&ChainRequest::Status(Status {
        finalized,
        leaves,
        ..Status::default()
    }));
    let known_roots = old_blocks[20..30].iter().map(|built| built.root).collect();
    let request = BlocksRequest { target: head.root, known_roots, max_count: 256 };
    harness.receive_request(&ChainRequest::Blocks(request));
    harness.run_jobs().unwrap();
    assert_eq!(harness.recorder.response_count, 2);
    let targets =
        harness.recorder.requests.iter().filter_map(|request| {
            match Decode::from_ssz_bytes(&request.body) {
                Ok(ChainRequest::Blocks(request)) => Some(request.target),
                _ => None,
            }
        });
    assert_eq!(Vec::from_iter(targets), [dropped_leaf.root]);

    let members = harness.builder.get_state().get_sync_committee_indices(8001).unwrap();
    let vote = SyncVote {
        slot: 8000,
        beacon_block_root: old_block.root,
        aggregation_bits: PositionSet::from_positions([0]).to_seats(),
        signature: harness.builder.sign([members[0]], Domain::SyncCommittee, old_block.root),
    };
    harness.receive_gossip(Topic::SyncVote, &vote);
    harness.run_jobs().unwrap();
    assert_eq!(harness.recorder.published, [Topic::SyncVote]);

    let mut forged_envelope = SignedExecutionPayloadEnvelope::clone(&old_blocks[1].envelope);
    forged_envelope.signature = old_block.envelope.signature;
    harness.receive_gossip(Topic::Payload, &forged_envelope);
    harness.run_jobs().unwrap();
    assert_eq!(harness.recorder.offenses, [Offense::InvalidData]);
}

/// A limit of `docs/promises.md`. The other nodes report slot 2 as full, which needs both payloads.
#[test]
fn disk_that_resumes_after_a_stall_equals_one_that_loses_power() {
    let [mut resumed, failed] = [(); 2].map(|()| {
        let mut harness = stall_disk(2);
        let ptc_vote = harness.builder.build_payload_attestation(true, 0..500);
        harness.receive_gossip(Topic::PtcVote, &ptc_vote);
        assert_eq!(harness.check_snapshot().head.slot, 1);
        harness
    });
    assert_eq!(resumed.builder.get_head_root(), failed.builder.get_head_root());
    (0..2).for_each(|_| resumed.run_jobs().unwrap());
    let head = resumed.check_snapshot().head;
    assert_eq!((head.slot, head.payload_status), (2, PayloadStatus::Full));
    let store =
        ChainStore::open(Arc::new(failed.chain_disk.copy_synced()), &failed.config).unwrap();
    let parent_root = resumed.check_snapshot().head_header.parent_root;
    assert!(!store.has_payload(parent_root) && !store.has_payload(head.root));
}
