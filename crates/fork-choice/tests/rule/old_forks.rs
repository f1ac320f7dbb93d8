//! What forks of old blocks keep in memory, with the node's fanout.

use std::collections::HashMap;

use cassowary_fork_choice::{Block, ForkChoice, SpillOptions};
use cassowary_types::{PayloadStatus, Root, Slot, get_root_prefix};

use crate::harness::{Network, make_genesis_anchor, make_root};
use crate::spilling::create_memory_store;

fn count_resident_blocks(fork_choice: &ForkChoice) -> usize {
    let statistics = fork_choice.get_statistics();
    statistics.live_block_count - statistics.folded_block_count
}

/// Returns the parent's root and the slot of the fork that is added in a slot.
type GetFork = fn(Slot) -> (Root, Slot);

fn make_fork_root(slot: Slot) -> Root {
    make_root(slot << 32)
}

/// Adds a block and a fork in each of `slot_count` slots, and folds when a node would. Returns the most
/// blocks that were in memory. Each head and digest must equal those of an unfolded fork choice.
fn measure_peak_block_count(slot_count: Slot, get_fork: GetFork) -> usize {
    let anchor = make_genesis_anchor(make_root(0));
    let balances = [(anchor.checkpoint, vec![1])].into();
    let network = Network { parameters: Default::default(), anchor, balances };
    let options = SpillOptions::new(create_memory_store(&Default::default()));
    let mut folded = ForkChoice::with_spill(network.parameters, anchor, Some(options)).unwrap();
    let mut expected = network.start_fork_choice();
    let (mut slots, mut peak_count, mut due_count) = (HashMap::from([(make_root(0), 0)]), 0, 2048);
    for slot in 1..=slot_count {
        let blocks = [
            (make_root(slot), (make_root(slot - 1), slot)),
            (make_fork_root(slot), get_fork(slot)),
        ];
        for (root, (parent_root, slot)) in blocks {
            let block = Block {
                root,
                parent_root,
                slot,
                parent_payload: PayloadStatus::Empty,
                justified: anchor.checkpoint,
                finalized: anchor.checkpoint,
                unrealized_justified: anchor.checkpoint,
            };
            slots.insert(root, slot);
            folded.add_block(block, &[]).unwrap();
            folded.unfold_named_blocks(|root| slots.get(&root).copied());
            expected.add_block(block, &[]).unwrap();
        }
        peak_count = peak_count.max(count_resident_blocks(&folded));
        if count_resident_blocks(&folded) >= due_count {
            folded.fold_old_blocks(512);
            due_count = count_resident_blocks(&folded) + 1024;
        }
        let describe = |it: &mut ForkChoice| (network.get_head(it, slot), it.get_view_digest());
        assert_eq!(describe(&mut folded), describe(&mut expected), "slot {slot}");
    }
    peak_count
}

/// K40
#[test]
fn forks_of_old_blocks_leave_memory() {
    let cases: [(&str, GetFork); 6] = [
        ("the previous block", |slot| (make_root(slot - 1), slot)),
        ("genesis", |slot| (make_root(0), slot)),
        ("genesis, with an old slot", |_| (make_root(0), 1)),
        ("the block at half the slot", |slot| (make_root(slot / 2), slot)),
        ("that block, with an old slot", |slot| (make_root(slot / 2), slot / 2 + 1)),
        ("the fork at half the slot", |slot| match slot {
            1 => (make_root(0), 1),
            _ => (make_fork_root(slot / 2), slot),
        }),
    ];
    for (parent, get_fork) in cases {
        let peak_count = measure_peak_block_count(10_000, get_fork);
        assert!(peak_count < 4096, "{peak_count} blocks with forks of {parent}");
    }
}

/// Hundreds of different parents have a child that passes the horizon in one fold.
#[test]
fn forks_of_random_old_blocks_leave_memory() {
    let get_fork: GetFork = |slot| (make_root(get_root_prefix(make_fork_root(slot)) % slot), slot);
    let peak_count = measure_peak_block_count(3500, get_fork);
    assert!(peak_count < 4608, "{peak_count} blocks");
}
