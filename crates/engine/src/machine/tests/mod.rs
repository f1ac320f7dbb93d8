#![allow(clippy::unwrap_used)]

mod chain;
mod client;
mod false_rejections;
mod random;
mod repairs;
mod world;

use std::iter::repeat_n;

use alloy_rpc_types_engine::{PayloadStatus as Verdict, PayloadStatusEnum};
use cassowary_api::BlockId;
use cassowary_storage::{Disk, MemoryDisk};
use cassowary_types::{Head, PayloadStatus, Root};

use self::chain::{GENESIS_TIME, Kind, TRAPS, create_rules};
use self::world::World;
use super::{Action, ClientRequest, EngineMachine, Event, NodeRequest, Response};
use crate::store::StoreError;

fn create_verdict(status: PayloadStatusEnum, latest_valid_hash: Option<Root>) -> Response {
    Response::Verdict(Verdict::new(status, latest_valid_hash))
}

fn create_rejection(latest_valid_hash: Option<Root>) -> Response {
    create_verdict(PayloadStatusEnum::Invalid { validation_error: "bad".into() }, latest_valid_hash)
}

fn is_new_payload(action: &Action) -> bool {
    matches!(action, Action::SendToClient { request: ClientRequest::NewPayload(_), .. })
}

/// Returns a converged world with 100 valid payloads, of which 31 are finalized.
fn create_finalized_world() -> World {
    let mut world = World::default();
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
    world.chain.finalize_epoch(1);
    world.expect_convergence();
    world.sent_numbers.clear();
    world.head_numbers.clear();
    world
}

#[test]
fn each_trap_is_skipped_without_the_client_and_the_chain_continues() {
    for kind in TRAPS {
        let mut world = World::default();
        world.chain.add_full_blocks([Kind::Valid, Kind::Valid, kind, Kind::Valid]);
        world.expect_convergence();
        assert_eq!(world.sent_numbers, [1, 2, 3], "{kind:?}");
    }
}

#[test]
fn invalid_payload_is_skipped() {
    let mut world = World::default();
    world.chain.add_full_blocks([Kind::Valid, Kind::Failing, Kind::Valid]);
    world.expect_convergence();
    // The rejection is repeated after the execution of its sibling.
    assert_eq!(world.sent_numbers, [1, 2, 2, 2]);
}

#[test]
fn only_the_first_slot_of_a_second_executes() {
    let mut world = World::new(create_rules(500, 0));
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 6));
    world.expect_convergence();
    assert_eq!(world.client.get_head().number, 4);
}

#[test]
fn every_answer_but_a_verdict_on_the_block_stalls_and_skips_nothing() {
    let answers: [fn() -> Result<Response, String>; 5] = [
        || Err("internal error".into()),
        || Err("timeout".into()),
        || Ok(create_verdict(PayloadStatusEnum::Syncing, None)),
        || Ok(create_verdict(PayloadStatusEnum::Accepted, None)),
        || Ok(create_rejection(Some(Root::repeat_byte(3)))),
    ];
    for answer in answers {
        let mut world = create_finalized_world();
        world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
        world.chain.finalize_epoch(4);
        world.run_intercepted(|action| is_new_payload(action).then(answer));
        assert_eq!((world.client.get_head().number, world.finalized_floor), (100, 99));
        world.restart_machine(world.disk.copy_synced());
        world.expect_convergence();
    }
}

#[test]
fn missing_or_false_payload_stalls_and_skips_nothing() {
    for is_missing in [true, false] {
        let mut world = create_finalized_world();
        world.chain.add_full_blocks([Kind::Valid, Kind::Valid]);
        let empty_payload = world.chain.rules.decode_payload(&Default::default());
        world.run_intercepted(|action| {
            let is_target =
                matches!(action, Action::SendToNode { request: NodeRequest::Payload(101), .. });
            let false_payload = (!is_missing).then(|| Response::Payload(empty_payload.clone()));
            is_target.then(|| false_payload.ok_or("410".into()))
        });
        assert_eq!(world.client.get_head().number, 100);
        world.expect_convergence();
    }
}

#[test]
fn client_that_rejects_its_earlier_block_stalls() {
    let mut world = create_finalized_world();
    world.restart_client_at(90);
    world.run_intercepted(|action| is_new_payload(action).then(|| Ok(create_rejection(None))));
    assert_eq!(world.client.get_head().number, 90);
    world.expect_convergence();
}

#[test]
fn finalized_block_finalizes_only_its_parents_payload() {
    let mut world = World::default();
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 32));
    world.chain.finalize_epoch(1);
    world.expect_convergence();
    // Block 31 is final, but no child of it is justified.
    assert_eq!((world.client.get_head().number, world.finalized_floor), (32, 30));

    let empty_branch = Head { payload_status: PayloadStatus::Empty, ..world.chain.view.head };
    world.chain.add_block(empty_branch, 33, Kind::Valid);
    world.restart_machine(world.disk.copy_synced());
    world.expect_convergence();
    assert_eq!((world.client.get_head().number, world.finalized_floor), (31, 30));

    world.chain.view.head.payload_status = PayloadStatus::Full;
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 32));
    world.chain.finalize_epoch(1);
    world.expect_convergence();
    assert_eq!(world.finalized_floor, 31);
}

#[test]
fn reorganization_executes_each_block_of_the_new_branch_on_the_clients_head() {
    let mut world = create_finalized_world();
    let fork = world.chain.view.head;
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 2));
    world.expect_convergence();
    world.chain.add_block(fork, 103, Kind::Valid);
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 3));
    world.expect_convergence();
    assert_eq!(world.sent_numbers, [101, 102, 101, 102, 103]);
    world.head_numbers.dedup();
    assert!(world.head_numbers.ends_with(&[102, 100, 101, 102, 103]), "{:?}", world.head_numbers);
}

#[test]
fn restart_after_a_power_loss_repeats_no_payload_and_keeps_the_head() {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Failing, Kind::Valid]);
    world.expect_convergence();
    (world.sent_numbers, world.head_numbers) = Default::default();
    world.restart_machine(world.disk.copy_synced());
    world.run_intercepted(|action| {
        assert!(!matches!(action, Action::SendToNode { request: NodeRequest::Payload(_), .. }));
        None
    });
    assert!(world.has_converged() && world.sent_numbers.is_empty());
    assert!(world.head_numbers.iter().all(|number| *number == 101), "{:?}", world.head_numbers);
}

#[test]
fn finality_reaches_the_client_only_once_it_is_durable() {
    let mut world = create_finalized_world();
    world.chain.finalize_epoch(2);
    world.publish_view();
    while let Some(index) = world.pending.iter().position(|it| !matches!(it, Action::Sync(_))) {
        let action = world.pending.remove(index).unwrap();
        world.perform_action(action);
    }
    assert_eq!(world.finalized_floor, 31);
    world.expect_convergence();
    assert_eq!(world.finalized_floor, 63);
}

#[test]
fn client_that_has_lost_blocks_gets_exactly_those_again() {
    for number in [0, 7, 31, 99] {
        let mut world = create_finalized_world();
        world.restart_client_at(number);
        world.expect_convergence();
        assert_eq!(world.sent_numbers, Vec::from_iter(number + 1..=100));
    }
}

#[test]
fn client_that_lists_blocks_without_their_state_gets_them_again() {
    let mut world = create_finalized_world();
    world.client.lose_state_after(97);
    world.chain.add_full_blocks([Kind::Valid]);
    world.expect_convergence();
    assert!(world.sent_numbers.ends_with(&[98, 99, 100, 101]), "{:?}", world.sent_numbers);
}

#[test]
fn lost_or_damaged_state_is_derived_again_without_lowering_finality() {
    for offset in [None, Some(0), Some(2000)] {
        let mut world = create_finalized_world();
        let disk = offset.map_or_else(MemoryDisk::default, |_| world.disk.copy_synced());
        offset.inspect(|it| disk.open_file("finalized").unwrap().write_at(*it, b"damage").unwrap());
        world.restart_machine(disk);
        world.expect_convergence();
        assert_eq!(world.finalized_floor, 31);
    }
}

#[test]
fn lost_state_is_derived_again_beside_a_client_that_has_pruned_invalid_payloads() {
    for slot_duration_ms in [12_000, 400] {
        let mut world = World::new(create_rules(slot_duration_ms, 0));
        let kinds = [Kind::Valid, Kind::Failing, Kind::Empty].into_iter().cycle();
        world.chain.add_full_blocks(kinds.take(200).chain(repeat_n(Kind::Failing, 99)));
        world.chain.add_full_blocks(repeat_n(Kind::Valid, 30));
        world.chain.finalize_epoch(10);
        world.expect_convergence();
        world.lose_state_directory();
        world.chain.add_full_blocks(repeat_n(Kind::Valid, 3));
        world.expect_convergence();
        world.restart_client_at(0);
        world.expect_convergence();
    }
}

#[test]
fn finalized_chain_of_another_networks_client_decides_no_payload() {
    let mut world = World::default();
    world.chain.add_block(world.chain.view.head, 1, Kind::Valid);
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
    world.chain.finalize_epoch(2);
    let mut other_world = World::default();
    // The roots of a model's blocks are their counts.
    let genesis = other_world.chain.view.head;
    other_world.chain.add_full_blocks([Kind::Empty]);
    other_world.chain.view.head = genesis;
    other_world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
    other_world.chain.finalize_epoch(1);
    other_world.expect_convergence();
    world.client = other_world.client;
    world.run_two_slots();
    assert_eq!(world.head_numbers, [0; 0]);
    world.restart_client_at(0);
    world.expect_convergence();
}

#[test]
fn stored_payload_is_fetched_before_the_head_is_full_and_executed_only_then() {
    let mut world = create_finalized_world();
    world.chain.add_block(world.chain.view.head, 101, Kind::Valid);
    world.send_event(Event::PayloadStored(world.chain.view.head.root));
    world.expect_convergence();
    assert_eq!(world.sent_numbers, [0; 0]);
    world.chain.view.head.payload_status = PayloadStatus::Full;
    world.run_intercepted(|action| {
        assert!(!matches!(action, Action::SendToNode { .. }));
        None
    });
    assert!(world.has_converged());
}

#[test]
fn state_of_another_execution_chain_is_refused() {
    let world = create_finalized_world();
    let mut rules = world.chain.rules.clone();
    rules.execution.chain_id += 1;
    let result = EngineMachine::open(rules, &world.disk.copy_synced(), Default::default());
    assert!(matches!(result.err(), Some(StoreError::OtherChain)));
}

#[test]
fn replaced_client_of_another_chain_judges_nothing() {
    let mut world = create_finalized_world();
    world.restart_client_at(0);
    world.client.config.chain_id += 1;
    world.run_two_slots();
    assert_eq!(world.sent_numbers, [0; 0]);
}

#[test]
fn node_whose_chain_lacks_a_finalized_block_is_not_followed() {
    for finalizes_fork in [false, true] {
        let mut world = create_finalized_world();
        let (view, head) = (world.chain.view, world.client.get_head());
        let root = world.chain.find_ancestor(view.head.root, 20).summary.root;
        world.chain.add_block(Head { root, slot: 20, ..view.head }, 21, Kind::Failing);
        world.chain.add_full_blocks(repeat_n(Kind::Valid, 150));
        let mut fork_view = world.chain.view;
        if finalizes_fork {
            world.chain.finalize_epoch(3);
            fork_view = world.chain.view;
        }
        world.chain.view = view;
        world.send_event(Event::View(fork_view));
        world.run_steps(1000);
        assert_eq!((world.client.get_head(), world.sent_numbers.len()), (head, 0));
        world.chain.add_full_blocks([Kind::Valid]);
        world.expect_convergence();
    }
}

#[test]
fn finalized_block_is_kept_also_before_its_ancestors_are_executed() {
    let mut world = World::default();
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 40));
    let old_view = world.chain.view;
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 60));
    world.chain.finalize_epoch(2);
    world.run_intercepted(|action| is_new_payload(action).then(|| Err("timeout".into())));
    world.send_event(Event::View(old_view));
    world.run_steps(2000);
    assert!(world.has_converged());
}

#[test]
fn blocks_and_replayed_payloads_of_another_fork_are_not_used() {
    let mut world = World::default();
    let genesis = world.chain.view.head;
    world.chain.add_full_blocks([Kind::Empty].into_iter().chain(repeat_n(Kind::Valid, 99)));
    let fork_root = world.chain.view.head.root;
    world.chain.view.head = genesis;
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
    world.chain.finalize_epoch(2);
    let answers =
        Vec::from_iter((0..=100).map(|it| world.chain.find_ancestor(fork_root, it).clone()));
    let rules = world.chain.rules.clone();
    for _ in 0..2 {
        world.restart_client_at(0);
        world.sent_numbers.clear();
        world.run_intercepted(|action| match *action {
            Action::SendToNode { request: NodeRequest::Block(BlockId::Slot(slot)), .. } => {
                Some(Ok(Response::Block(answers[slot as usize].summary)))
            }
            Action::SendToNode { request: NodeRequest::Payload(slot), .. } => Some(Ok(
                Response::Payload(rules.decode_payload(&answers[slot as usize + 1].payload)),
            )),
            _ => None,
        });
        assert_eq!(world.sent_numbers, [0; 0]);
        world.expect_convergence();
    }
}

#[test]
fn client_with_another_finalized_block_gets_no_update() {
    let mut world = create_finalized_world();
    world.client.finalized = Some(super::ClientBlock { hash: Root::ZERO, number: 5 });
    world.restart_machine(world.disk.copy_synced());
    world.run_two_slots();
    assert_eq!(world.head_numbers, [0; 0]);
}

#[test]
fn late_follower_reads_nothing_from_before_the_execution_genesis() {
    let mut world = World::new(create_rules(12_000, GENESIS_TIME + 12 * 500));
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 900));
    world.chain.finalize_epoch(26);
    let mut request_count = 0;
    world.run_intercepted(|action| {
        request_count += usize::from(matches!(action, Action::SendToNode { .. }));
        None
    });
    assert!(world.has_converged());
    assert_eq!(world.sent_numbers, Vec::from_iter(1..=400));
    assert!((800..820).contains(&request_count), "{request_count} requests");
}

#[test]
fn only_the_heads_branch_is_built_and_the_clients_head_stays() {
    for head_status in [PayloadStatus::Full, PayloadStatus::Empty] {
        let mut world = create_finalized_world();
        world.chain.add_block(world.chain.view.head, 101, Kind::Valid);
        world.chain.view.head.payload_status = head_status;
        world.expect_convergence();
        world.head_numbers.clear();
        let statuses = [PayloadStatus::Empty, PayloadStatus::Full];
        let ids = statuses.map(|payload_status| {
            world.request_build(Head { payload_status, ..world.chain.view.head }, 102)
        });
        world.expect_convergence();
        assert_eq!(ids.map(|id| world.build_results[&id]), statuses.map(|it| it == head_status));
        let number = world.client.get_head().number;
        assert!(world.head_numbers.iter().all(|it| *it == number), "{:?}", world.head_numbers);
    }
}

#[test]
fn branch_is_built_once_it_becomes_the_head() {
    let mut world = create_finalized_world();
    world.chain.add_block(world.chain.view.head, 101, Kind::Valid);
    world.expect_convergence();
    let full_head = Head { payload_status: PayloadStatus::Full, ..world.chain.view.head };
    let id = world.request_build(full_head, 102);
    world.chain.view.head = full_head;
    world.expect_convergence();
    assert!(world.build_results[&id]);
}

#[test]
fn payload_that_the_proposer_extends_without_a_ptc_majority_is_built_on() {
    let mut world = create_finalized_world();
    world.chain.add_block(world.chain.view.head, 101, Kind::Valid);
    world.expect_convergence();
    (world.chain.extends_payload, world.head_numbers) = (true, Vec::new());
    let full_head = Head { payload_status: PayloadStatus::Full, ..world.chain.view.head };
    let id = world.request_build(full_head, 102);
    while !world.build_results.contains_key(&id) {
        world.run_steps(1);
    }
    assert!(world.build_results[&id]);
    world.chain.add_block(full_head, 102, Kind::Valid);
    world.expect_convergence();
    assert!(world.head_numbers.is_sorted(), "{:?}", world.head_numbers);
}

#[test]
fn built_block_that_followers_would_skip_gets_no_bid() {
    let mut world = create_finalized_world();
    let mut block = world.chain.create_valid_block(world.chain.view.head, 101).unwrap();
    block.payload.blob_gas_used = 1 << 17;
    let id = world.request_build(world.chain.view.head, 101);
    world.run_intercepted(|action| {
        matches!(action, Action::SendToClient { request: ClientRequest::GetPayload { .. }, .. })
            .then(|| Ok(Response::Built(block.clone().into())))
    });
    assert!(!world.build_results[&id]);
}
