//! The client answers `INVALID` to a valid block, or a builder extends an invalid one.

use std::iter::repeat_n;

use cassowary_types::Root;

use super::chain::Kind;
use super::create_finalized_world;
use super::world::World;

/// Adds a valid block 101 that the client rejects until `rejected_hashes` is cleared.
fn create_misjudging_world() -> World {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Valid]);
    world.client.rejected_hashes.insert(world.chain.get_head(world.chain.view.head).hash);
    world.run_two_slots();
    assert_eq!(world.client.get_head().number, 100);
    world
}

/// Has the connector build `count` blocks on its client's head, which all win their slots. A slot without
/// its bid gets a payload of `other_kind`.
fn add_own_blocks_beside(world: &mut World, mut count: usize, other_kind: Kind) {
    while count > 0 {
        match world.try_build_content() {
            Some(content) => {
                world.chain.add_content(content);
                count -= 1;
            }
            None => world.chain.add_full_blocks([other_kind]),
        }
        world.run_two_slots();
    }
}

fn add_own_blocks(world: &mut World, count: usize) {
    add_own_blocks_beside(world, count, Kind::Empty);
}

fn finalize_all(world: &mut World) {
    world.chain.add_full_blocks(repeat_n(Kind::Empty, 96));
    world.chain.finalize_epoch(world.chain.view.head.slot / 32 - 2);
    world.run_two_slots();
}

fn run_slots(world: &mut World, slot_count: usize) {
    (0..slot_count / 2).for_each(|_| world.run_two_slots());
}

#[test]
fn client_that_recovers_gets_the_rejected_block_and_its_descendants() {
    for descendant_count in [0, 200] {
        let mut world = create_misjudging_world();
        world.chain.add_full_blocks(repeat_n(Kind::Valid, descendant_count));
        finalize_all(&mut world);
        assert_eq!(world.finalized_floor, 99);
        world.client.rejected_hashes.clear();
        run_slots(&mut world, 16);
        world.expect_convergence();
    }
}

#[test]
fn rejection_is_revised_before_a_sibling_becomes_the_head() {
    let mut world = create_misjudging_world();
    let content = world.build_content();
    world.chain.add_content(content);
    world.client.rejected_hashes.clear();
    world.expect_convergence();
    assert_eq!(world.sent_numbers[world.sent_numbers.len() - 2..], [101, 101]);
    assert!(world.head_numbers.is_sorted());
}

#[test]
fn own_blocks_do_not_finalize_a_chain_that_other_builders_dispute() {
    for is_dissent_first in [true, false] {
        let mut world = create_misjudging_world();
        add_own_blocks(&mut world, if is_dissent_first { 0 } else { 20 });
        world.chain.add_full_blocks([Kind::Valid]);
        world.run_two_slots();
        add_own_blocks(&mut world, 20);
        world.restart_machine(world.disk.copy_synced());
        finalize_all(&mut world);
        assert!(world.client.get_head().number >= 120);
        assert_eq!(world.finalized_floor, 100);

        world.client.rejected_hashes.clear();
        world.restart_client_at(0);
        world.expect_convergence();
        assert_eq!(world.finalized_floor, 101);
    }
}

#[test]
fn client_that_rejects_its_own_block_finalizes_no_sibling() {
    let mut world = create_finalized_world();
    let content = world.build_content();
    world.chain.add_content(content);
    world.client.rejected_hashes.insert(world.chain.get_head(world.chain.view.head).hash);
    world.run_two_slots();
    add_own_blocks(&mut world, 3);
    finalize_all(&mut world);
    assert_eq!((world.client.get_head().number, world.finalized_floor), (103, 100));
}

#[test]
fn late_follower_reads_later_payloads_before_it_finalizes_a_sibling() {
    let mut world = create_misjudging_world();
    add_own_blocks(&mut world, 1);
    world.chain.add_full_blocks(repeat_n(Kind::Empty, 40).chain(repeat_n(Kind::Valid, 300)));
    world.chain.finalize_epoch(12);
    world.restart_client_at(0);
    world.lose_state_directory();
    world.run_two_slots();
    assert_eq!(world.finalized_floor, 100);
}

#[test]
fn builders_that_extend_an_invalid_block_delay_finality_only_until_they_are_outnumbered() {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Failing]);
    world
        .chain
        .add_full_blocks(repeat_n(Kind::AfterFailing, 150).chain(repeat_n(Kind::Valid, 150)));
    finalize_all(&mut world);
    assert_eq!((world.client.get_head().number, world.finalized_floor), (250, 100));
    world.chain.add_full_blocks([Kind::Valid]);
    world.expect_convergence();
    world.restart_client_at(0);
    world.lose_state_directory();
    world.expect_convergence();
}

#[test]
fn only_builder_finalizes_after_an_invalid_block_once_the_operator_confirms() {
    for kinds in [&[Kind::Failing][..], &[Kind::Failing, Kind::AfterFailing]] {
        let mut world = create_finalized_world();
        world.chain.add_full_blocks(kinds.iter().copied());
        world.run_two_slots();
        add_own_blocks(&mut world, 3);
        finalize_all(&mut world);
        assert_eq!(world.finalized_floor, 100);
        world.invalid_hashes = Vec::from_iter(world.chain.failing_hashes.first().copied());
        world.restart_machine(world.disk.copy_synced());
        world.expect_convergence();
    }
}

#[test]
fn confirmed_block_is_skipped_without_the_client() {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Failing, Kind::Valid]);
    world.invalid_hashes = vec![Root::ZERO, world.chain.failing_hashes[0]];
    world.restart_machine(world.disk.copy_synced());
    finalize_all(&mut world);
    assert!(world.has_converged());
    assert_eq!(world.sent_numbers, [101]);
}

#[test]
fn rechecks_of_an_undisputed_rejection_end() {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Failing]);
    run_slots(&mut world, 200);
    assert_eq!(world.sent_numbers, [101; 6]);
}

#[test]
fn lasting_false_rejection_that_no_builder_disputes_is_not_finalized() {
    for is_state_lost in [false, true] {
        let mut world = create_misjudging_world();
        add_own_blocks(&mut world, 2);
        if is_state_lost {
            world.lose_state_directory();
        }
        finalize_all(&mut world);
        assert_eq!((world.client.get_head().number, world.finalized_floor), (102, 100));
    }
}

#[test]
fn highest_bidder_yields_a_slot_until_another_builder_has_confirmed_a_rejection() {
    let mut world = create_finalized_world();
    world.chain.add_full_blocks([Kind::Failing]);
    world.run_two_slots();
    add_own_blocks_beside(&mut world, 20, Kind::Valid);
    finalize_all(&mut world);
    assert!(world.has_converged());
    assert_eq!((world.client.get_head().number, world.finalized_floor), (121, 120));
}
