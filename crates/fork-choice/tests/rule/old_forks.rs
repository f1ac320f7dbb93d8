//! What forks of old blocks keep in memory, with the node's fold intervals.

use cassowary_fork_choice::{Block, ForkChoice, SpillOptions};
use cassowary_types::{PayloadStatus, Slot};

use crate::harness::{Network, make_genesis_anchor, make_root};
use crate::spilling::create_memory_store;

fn count_resident_blocks(fork_choice: &ForkChoice) -> usize {
    let statistics = fork_choice.get_statistics();
    statistics.live_block_count - statistics.folded_block_count
}

/// Returns a folded chain of `slot_count` slots, each with a block and a fork of the block at
/// `get_parent_slot(slot)`. Its head and digest must equal those of an unfolded fork choice.
fn fold_chain_with_forks(slot_count: Slot, get_parent_slot: fn(Slot) -> Slot) -> ForkChoice {
    let anchor = make_genesis_anchor(make_root(0));
    let balances = [(anchor.checkpoint, vec![1])].into();
    let network = Network { parameters: Default::default(), anchor, balances };
    let options = SpillOptions::new(create_memory_store(&Default::default()));
    let mut folded = ForkChoice::with_spill(network.parameters, anchor, Some(options)).unwrap();
    let mut expected = network.start_fork_choice();
    for slot in 1..=slot_count {
        for (number, parent_slot) in [(slot, slot - 1), (slot << 32, get_parent_slot(slot))] {
            let block = Block {
                root: make_root(number),
                parent_root: make_root(parent_slot),
                slot,
                parent_payload: PayloadStatus::Empty,
                justified: anchor.checkpoint,
                finalized: anchor.checkpoint,
                unrealized_justified: anchor.checkpoint,
            };
            folded.add_block(block, &[]).unwrap();
            expected.add_block(block, &[]).unwrap();
        }
    }
    folded.fold_old_blocks(512);
    let describe = |it: &mut ForkChoice| (network.get_head(it, slot_count), it.get_view_digest());
    assert_eq!(describe(&mut folded), describe(&mut expected));
    folded
}

#[test]
fn short_forks_leave_memory_and_old_forks_keep_only_themselves_and_their_parents() {
    for slot_count in [15_000, 30_000] {
        let count_blocks = |get_parent_slot| {
            count_resident_blocks(&fold_chain_with_forks(slot_count, get_parent_slot))
        };
        let base_count = count_blocks(|slot| slot - 1);
        assert!(base_count < 2048, "{base_count} blocks after {slot_count} short forks");
        let cases = [(count_blocks(|_| 0), 1), (count_blocks(|slot| slot / 2), slot_count / 2)];
        for (resident_count, parent_count) in cases {
            assert!(
                resident_count <= base_count + (slot_count + parent_count) as usize,
                "{resident_count} blocks after {slot_count} forks of old blocks"
            );
        }
    }
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "forks of old blocks stay in memory")]
    fn forks_of_old_blocks_leave_memory() {
        let resident_count = count_resident_blocks(&fold_chain_with_forks(8000, |slot| slot / 2));
        assert!(resident_count < 4096, "forks of old blocks stay in memory");
    }
}
