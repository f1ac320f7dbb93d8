//! Seeded property tests. `FORK_CHOICE_SEED_COUNT` raises the number of seeds.

use std::collections::BTreeSet;

use cassowary_fork_choice::{AnchorBlock, ForkChoice};
use cassowary_types::{PayloadStatus, Root};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::generator::generate_messages;
use crate::harness::{Aggregate, Message, Network};
use crate::oracle::{Evaluation, View};

pub fn get_seed_count() -> u64 {
    std::env::var("FORK_CHOICE_SEED_COUNT").map_or(400, |count| count.parse().unwrap())
}

/// Returns `messages` with aggregates split, some duplicates, and each message delayed by up to
/// `max_delay` positions.
pub fn scramble_messages(
    messages: &[Message],
    max_delay: usize,
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<Message> {
    let mut delayed = Vec::new();
    for (index, message) in messages.iter().enumerate() {
        let mut copies = vec![message.clone(); if rng.random_bool(0.2) { 2 } else { 1 }];
        if let Message::Vote(aggregate) = message {
            let (first, second) = aggregate.positions.iter().partition(|_| rng.random::<bool>());
            copies.pop();
            for positions in [first, second] {
                copies.push(Message::Vote(Aggregate { positions, ..aggregate.clone() }));
            }
        }
        delayed.extend(copies.into_iter().map(|m| (index + rng.random_range(0..=max_delay), m)));
    }
    delayed.shuffle(rng);
    delayed.sort_by_key(|entry| entry.0);
    delayed.into_iter().map(|entry| entry.1).collect()
}

fn deliver_all(network: &Network, messages: &[Message]) -> ForkChoice {
    let mut fork_choice = network.start_fork_choice();
    messages.iter().for_each(|message| message.deliver_to(&mut fork_choice));
    fork_choice
}

fn assert_matches_oracle(
    network: &Network,
    fork_choice: &mut ForkChoice,
    view: &View<'_>,
    duty_delay: u64,
    seed: u64,
) {
    assert_eq!(fork_choice.get_view_slot(), view.slot, "seed {seed}");
    assert_eq!(fork_choice.get_finalized(), view.finalized, "seed {seed}");
    for slot in [view.slot + duty_delay, view.slot] {
        let evaluation = Evaluation::new(view, slot);
        assert_eq!(fork_choice.get_justified_at(slot), evaluation.justified, "seed {seed}");
        assert_eq!(network.get_head(fork_choice, slot), evaluation.get_head(), "seed {seed}");
    }

    let weights = Evaluation::new(view, view.slot).weights;
    let dump = fork_choice.dump_tree(|checkpoint| network.load_balances(checkpoint)).unwrap();
    let roots: BTreeSet<_> = dump.iter().map(|entry| entry.block.root).collect();
    assert!(roots.iter().eq(view.live.keys()), "seed {seed}");
    for entry in &dump {
        let root = entry.block.root;
        let expected = [None, Some(PayloadStatus::Empty), Some(PayloadStatus::Full)]
            .map(|branch| weights.get(&(root, branch)).copied().unwrap_or(0));
        assert_eq!([entry.weight, entry.empty_weight, entry.full_weight], expected, "seed {seed}");
        let slot = entry.block.slot.midpoint(dump[0].block.slot);
        assert_eq!(fork_choice.get_ancestor_root(root, slot), Some(view.get_ancestor(root, slot)));
    }
    let parent_roots = dump.iter().map(|entry| entry.block.parent_root).collect();
    let leaves: BTreeSet<_> = fork_choice.iter_leaves().map(|block| block.root).collect();
    assert_eq!(leaves, &roots - &parent_roots, "seed {seed}");
}

#[test]
fn every_batch_of_any_delivery_matches_the_oracle() {
    let (mut pruning_count, mut lowered_view_slot_count) = (0, 0);
    for seed in 0..get_seed_count() {
        let (network, messages) = generate_messages(seed);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let messages = scramble_messages(&messages, [0, 10, 40, 1000][seed as usize % 4], &mut rng);
        let mut fork_choice = network.start_fork_choice();
        let mut previous = None;
        for (index, message) in messages.iter().enumerate() {
            let view_slot = fork_choice.get_view_slot();
            message.deliver_to(&mut fork_choice);
            pruning_count += usize::from(!fork_choice.take_pruned_blocks().is_empty());
            lowered_view_slot_count += usize::from(fork_choice.get_view_slot() < view_slot);
            if rng.random_bool(0.6) && index + 1 < messages.len() {
                continue;
            }
            let delivered = &messages[..=index];
            let view = View::new(&network, delivered);
            let duty_delay = [1, 1, 2, 5, 13][rng.random_range(0..5)];
            assert_matches_oracle(&network, &mut fork_choice, &view, duty_delay, seed);

            let (digest, inputs) = (fork_choice.get_view_digest(), view.collect_counted_inputs());
            if let Some((previous_digest, previous_inputs)) = &previous {
                assert_eq!(digest == *previous_digest, inputs == *previous_inputs, "seed {seed}");
            }
            previous = Some((digest, inputs));
        }
    }
    assert!(pruning_count > 0 && lowered_view_slot_count > 0, "the seeds miss a case");
}

#[test]
fn permutation_duplication_and_batching_change_neither_head_nor_digest() {
    for seed in 0..get_seed_count() {
        let (network, mut messages) = generate_messages(seed);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        messages.retain(|_| rng.random_bool(0.97));
        let view = View::new(&network, &messages);
        let expected_digest = deliver_all(&network, &messages).get_view_digest();
        for max_delay in [0, 20, 10_000] {
            let mut fork_choice = network.start_fork_choice();
            for batch in scramble_messages(&messages, max_delay, &mut rng).chunks(1 + max_delay % 7)
            {
                batch.iter().for_each(|message| message.deliver_to(&mut fork_choice));
                network.get_head(&mut fork_choice, rng.random_range(0..60));
                fork_choice.get_view_digest();
            }
            assert_matches_oracle(&network, &mut fork_choice, &view, 1, seed);
            assert_eq!(fork_choice.get_view_digest(), expected_digest, "seed {seed}");
        }
    }
}

#[test]
fn a_checkpoint_joiner_has_the_head_and_digest_of_a_follower() {
    let mut joiner_count = 0;
    for seed in 0..get_seed_count() {
        let (network, messages) = generate_messages(seed);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let view = View::new(&network, &messages);
        let expected_digest = deliver_all(&network, &messages).get_view_digest();
        let checkpoints: BTreeSet<_> = view.live.values().map(|block| block.finalized).collect();
        for message in &messages {
            let Message::Block(block, _) = message else { continue };
            for &checkpoint in checkpoints.iter().filter(|entry| entry.root == block.root) {
                let (justified, unrealized_justified) =
                    (block.justified, block.unrealized_justified);
                let anchor =
                    AnchorBlock { checkpoint, slot: block.slot, justified, unrealized_justified };
                let joined = Network { anchor, ..network.clone() };
                let mut joiner = deliver_all(&joined, &scramble_messages(&messages, 50, &mut rng));
                assert_matches_oracle(&joined, &mut joiner, &view, 3, seed);
                assert_eq!(joiner.get_view_digest(), expected_digest, "seed {seed}");
                joiner_count += 1;
            }
        }
    }
    assert!(joiner_count > 0, "no seed finalizes a checkpoint");
}

#[test]
fn every_block_is_held_or_reported_as_pruned_once() {
    for seed in 0..get_seed_count() {
        let (network, mut messages) = generate_messages(seed);
        messages.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let mut fork_choice = network.start_fork_choice();
        let mut imported_roots = BTreeSet::from([network.anchor.checkpoint.root]);
        let mut finalized_roots = Vec::<Root>::new();
        for message in &messages {
            message.deliver_to(&mut fork_choice);
            let pruned_blocks = fork_choice.take_pruned_blocks();
            if let Message::Block(block, _) = message
                && (fork_choice.is_block_imported(block.root)
                    || pruned_blocks.iter().any(|pruned| pruned.root == block.root))
            {
                imported_roots.insert(block.root);
            }
            for pruned in pruned_blocks {
                assert!(imported_roots.remove(&pruned.root), "seed {seed}");
                finalized_roots.extend(pruned.is_finalized.then_some(pruned.root));
            }
            let held = fork_choice.iter_live_blocks(0).chain(fork_choice.iter_unconnected_blocks());
            assert_eq!(imported_roots, held.map(|block| block.root).collect(), "seed {seed}");
        }
        let view = View::new(&network, &messages);
        let mut expected_roots: Vec<_> = (0..=view.live[&view.finalized.root].slot)
            .map(|slot| view.get_ancestor(view.finalized.root, slot))
            .collect();
        expected_roots.dedup();
        expected_roots.pop();
        assert_eq!(finalized_roots, expected_roots, "seed {seed}");
    }
}
