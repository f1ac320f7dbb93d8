//! Folding changes no head and no digest, and neither does a restart from a summary.

use std::collections::HashMap;
use std::sync::Arc;

use cassowary_fork_choice::{Block, ForkChoice, Parameters};
use cassowary_types::{Checkpoint, PayloadStatus, Root, Slot};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::generator::generate_stalled_messages;
use crate::harness::{Message, Network, make_genesis_anchor, make_root};
use crate::properties::{get_seed_count, scramble_messages};
use crate::spilling::{Controls, start_spilling};

fn deliver_message(message: &Message, fork_choice: &mut ForkChoice, slots: &HashMap<Root, Slot>) {
    message.deliver_to(fork_choice);
    fork_choice.unfold_named_blocks(|root| slots.get(&root).copied());
}

/// Returns `fork_choice` as a node restores it, whose disk holds the blocks and payloads of `messages`.
fn restart_from_summary(
    fork_choice: &mut ForkChoice,
    (network, controls): (&Network, &Arc<Controls>),
    messages: &[Message],
    slots: &HashMap<Root, Slot>,
) -> ForkChoice {
    let mut restored = start_spilling(network, controls, 1);
    let roots = restored.read_summary(&fork_choice.write_summary().unwrap());
    let find_block = |root| {
        messages.iter().find(|it| matches!(it, Message::Block(block, _) if block.root == root))
    };
    roots
        .unwrap()
        .into_iter()
        .for_each(|root| find_block(root).unwrap().deliver_included_votes(&mut restored));
    for block in fork_choice.iter_unconnected_blocks() {
        deliver_message(find_block(block.root).unwrap(), &mut restored, slots);
    }
    for message in messages
        .iter()
        .filter(|it| matches!(it, Message::Payload(root) if fork_choice.has_payload(*root)))
    {
        deliver_message(message, &mut restored, slots);
    }
    restored
}

/// Returns the sum over all checks of the folded blocks, and the number of prunings of folded blocks.
fn compare_with_unfolded(seed: u64, has_restarts: bool) -> (usize, usize) {
    let (network, mut messages) = generate_stalled_messages(seed);
    // A restart loses gossip.
    messages.retain(|it| !has_restarts || matches!(it, Message::Block(..) | Message::Payload(_)));
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut messages = scramble_messages(&messages, [0, 10, 40][seed as usize % 3], &mut rng);
    for _ in 0..12 {
        let index = rng.random_range(0..messages.len());
        let end = rng.random_range(index..messages.len());
        messages[index..=end].rotate_left(1);
    }
    let (mut slots, mut counts) = (HashMap::from([(network.anchor.checkpoint.root, 0)]), (0, 0));
    let mut expected = network.start_fork_choice();
    let controls = Arc::default();
    let mut folding = start_spilling(&network, &controls, seed as usize % 3);
    for (index, message) in messages.iter().enumerate() {
        if let Message::Block(block, _) = message
            && slots.insert(block.root, block.slot).is_some()
        {
            continue;
        }
        let (folded_count, finalized) =
            (folding.get_statistics().folded_block_count, folding.get_finalized());
        message.deliver_to(&mut expected);
        deliver_message(message, &mut folding, &slots);
        if let Some(checkpoint) = folding.get_restart_checkpoint() {
            assert_eq!(checkpoint, expected.get_finalized(), "seed {seed}");
            break;
        }
        counts.0 += folded_count;
        counts.1 += usize::from(folded_count > 0 && finalized != folding.get_finalized());
        if rng.random_bool(0.3) {
            folding.fold_old_blocks(rng.random_range(0..16));
        }
        if has_restarts && folding.get_finalized().epoch == 0 && rng.random_bool(0.1) {
            folding = restart_from_summary(
                &mut folding,
                (&network, &controls),
                &messages[..=index],
                &slots,
            );
        }
        let duty_slot = expected.get_view_slot() + [0, 0, 1, 2, 9][index % 5];
        let describe = |fork_choice: &mut ForkChoice| {
            let block_count = fork_choice.get_statistics().live_block_count;
            (network.get_head(fork_choice, duty_slot), fork_choice.get_view_digest(), block_count)
        };
        assert_eq!(describe(&mut folding), describe(&mut expected), "seed {seed}, message {index}");
    }
    counts
}

#[test]
fn folding_changes_no_head_or_digest() {
    let counts =
        Vec::from_iter((0..get_seed_count()).map(|seed| compare_with_unfolded(seed, false)));
    assert!(2 * counts.iter().filter(|it| it.0 > 0).count() > counts.len());
    assert!(counts.iter().any(|it| it.1 > 0));
}

#[test]
fn restart_from_a_summary_changes_no_head_or_digest() {
    assert!(
        (0..get_seed_count()).map(|seed| compare_with_unfolded(seed, true).0).sum::<usize>() > 0
    );
}

#[test]
fn only_viable_leaf_stays_when_a_descendant_loses_its_unrealized_justification() {
    [9, 10].into_iter().for_each(check_only_viable_leaf);
}

fn check_only_viable_leaf(leaf_slot: Slot) {
    let anchor = make_genesis_anchor(make_root(0));
    let (genesis, justified) = (anchor.checkpoint, Checkpoint { epoch: 2, root: make_root(8) });
    let balances = HashMap::from([(genesis, vec![1]), (justified, vec![1])]);
    let network =
        Network { parameters: Parameters { slots_per_epoch: 4, ptc_size: 4 }, anchor, balances };
    let mut fork_choice = start_spilling(&network, &Default::default(), 1);
    fork_choice.add_payload(make_root(leaf_slot));
    for slot in 1..60 {
        let block = Block {
            root: make_root(slot),
            parent_root: make_root(slot - 1),
            slot,
            parent_payload: if slot == leaf_slot + 1 {
                PayloadStatus::Full
            } else {
                PayloadStatus::Empty
            },
            justified: genesis,
            finalized: genesis,
            unrealized_justified: if (9..=leaf_slot + 1).contains(&slot) {
                justified
            } else {
                genesis
            },
        };
        fork_choice.add_block(block, &[]).unwrap();
    }
    fork_choice.fold_old_blocks(0);
    assert!(fork_choice.get_statistics().folded_block_count > 30);
    assert_eq!(network.get_head(&mut fork_choice, 0).root, make_root(leaf_slot));
}

#[test]
fn blocks_in_memory_stay_few_despite_orphans_and_justification() {
    let anchor = make_genesis_anchor(make_root(0));
    let parameters = Parameters { slots_per_epoch: 4, ptc_size: 4 };
    let network = Network { parameters, anchor, balances: HashMap::new() };
    let mut fork_choice = start_spilling(&network, &Default::default(), 1);
    for slot in 1..=20_000 {
        let epoch = (slot - 1) / 12 * 3;
        let justified = Checkpoint { epoch, root: make_root(4 * epoch) };
        for root in [slot, slot << 32].map(make_root) {
            let block = Block {
                root,
                parent_root: make_root(slot - 1),
                slot,
                parent_payload: PayloadStatus::Empty,
                justified,
                finalized: anchor.checkpoint,
                unrealized_justified: justified,
            };
            fork_choice.add_block(block, &[]).unwrap();
            fork_choice.add_payload(root);
        }
        if slot % 100 == 0 {
            fork_choice.fold_old_blocks(0);
            let statistics = fork_choice.get_statistics();
            assert_eq!(statistics.live_block_count as u64, 2 * slot + 1);
            let resident_count = statistics.live_block_count - statistics.folded_block_count;
            assert!(resident_count < 150, "{resident_count} blocks at slot {slot}");
        }
    }
}
