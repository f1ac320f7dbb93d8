//! The client refuses an update.

use std::iter::repeat_n;

use cassowary_storage::Disk;

use super::chain::Kind;
use super::create_finalized_world;
use super::world::World;

#[test]
fn client_that_drops_each_named_head_gets_the_block_again() {
    let mut world = create_finalized_world();
    world.client.drop_named_heads();
    world.expect_convergence();
    assert_eq!(world.sent_numbers, [100]);
    assert!(world.head_numbers.iter().all(|number| *number == 100), "{:?}", world.head_numbers);
}

#[test]
fn finalized_block_beyond_the_clients_head_is_kept() {
    let mut world = create_finalized_world();
    world.client.chain.truncate(20);
    world.restart_machine(world.disk.copy_synced());
    world.expect_convergence();
    assert_eq!(world.head_numbers[0], 31);
}

#[test]
fn client_that_answers_an_error_for_a_lost_state_gets_those_blocks_again() {
    for number in [99, 92, 31] {
        let mut world = create_finalized_world();
        world.client.hide_state_after(number);
        // The outage has lasted until the lost blocks are finalized.
        world.chain.add_full_blocks(repeat_n(Kind::Valid, 100));
        world.chain.finalize_epoch(5);
        world.restart_machine(world.disk.copy_synced());
        world.expect_convergence();
    }
}

#[test]
fn client_without_the_state_of_its_finalized_block_keeps_that_block() {
    let mut world = create_finalized_world();
    world.client.hide_state_after(30);
    (0..10).for_each(|_| world.run_two_slots());
    assert_eq!(world.client.finalized.unwrap().number, 31);
    world.restart_client_at(0);
    world.expect_convergence();
}

#[test]
fn reorganization_beyond_the_clients_limit_takes_several_updates() {
    let mut world = create_finalized_world();
    let fork = world.chain.view.head;
    world.chain.add_full_blocks(repeat_n(Kind::Valid, 40));
    world.expect_convergence();
    world.client.max_reorg_depth = 7;
    world.chain.add_block(fork, 141, Kind::Valid);
    world.chain.add_full_blocks([Kind::Valid]);
    world.expect_convergence();
}

#[test]
fn client_that_ignores_an_update_to_its_finalized_block_builds_after_the_only_later_block_is_orphaned()
 {
    for block_count in [0, 1, 5] {
        let mut world = World::default();
        world.client.ignores_finalized_head = true;
        world
            .chain
            .add_full_blocks(repeat_n(Kind::Valid, block_count).chain(repeat_n(Kind::Empty, 100)));
        world.chain.finalize_epoch(1);
        world.expect_convergence();
        let fork = world.chain.view.head;
        world.chain.add_full_blocks([Kind::Valid]);
        world.expect_convergence();
        world.chain.add_block(fork, fork.slot + 2, Kind::Empty);
        world.expect_convergence();
        assert!(!world.build_content().is_empty());
    }
}

#[test]
fn lost_outcomes_do_not_move_the_clients_head_back() {
    for has_lost_directory in [true, false] {
        let mut world = create_finalized_world();
        if has_lost_directory {
            world.lose_state_directory();
        } else {
            // As in a directory of release 0.6.0.
            let disk = world.disk.copy_synced();
            disk.remove_file("outcomes-2").unwrap();
            disk.open_file("outcomes").unwrap().write_at(0, &[1; 1000]).unwrap();
            world.restart_machine(disk);
        }
        world.expect_convergence();
        assert_eq!(world.disk.list_files().unwrap(), ["finalized", "outcomes-2"]);
        assert!(world.head_numbers.iter().all(|it| *it == 100), "{:?}", world.head_numbers);
    }
}

mod known_issues {
    use alloy_rpc_types_engine::{ForkchoiceUpdated, PayloadStatusEnum};

    use super::*;
    use crate::machine::{Action, ClientRequest, Response};

    #[test]
    #[should_panic(expected = "no block was built")]
    fn client_that_ignores_an_update_to_an_ancestor_builds_after_a_reorganization() {
        let mut world = create_finalized_world();
        let (fork, fork_hash) = (world.chain.view.head, world.client.get_head().hash);
        world.chain.add_full_blocks([Kind::Valid]);
        world.expect_convergence();
        world.chain.add_block(fork, 102, Kind::Empty);
        let id = world.request_build(world.chain.view.head, 103);
        world.run_intercepted(|action| {
            let is_ignored = matches!(
                action,
                Action::SendToClient { request: ClientRequest::UpdateForkchoice(state, _), .. }
                    if state.head_block_hash == fork_hash
            );
            let updated = ForkchoiceUpdated::from_status(PayloadStatusEnum::Valid);
            is_ignored.then_some(Ok(Response::Forkchoice(updated)))
        });
        assert!(world.build_results[&id], "no block was built");
    }
}
