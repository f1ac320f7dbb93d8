//! The form in which a vote is held changes no result, whatever the order and the limits.

use std::collections::HashMap;
use std::sync::Arc;

use cassowary_fork_choice::ForkChoice;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::generator::{generate_messages, generate_stalled_messages};
use crate::harness::{Aggregate, Message};
use crate::properties::{get_seed_count, scramble_messages};
use crate::spilling::start_spilling;

/// Follows some votes with 60 of the same slot and committee, each of few voters and for any block.
fn add_floods(messages: Vec<Message>, rng: &mut Xoshiro256PlusPlus) -> Vec<Message> {
    let (mut roots, mut flooded) = (Vec::new(), Vec::new());
    for message in messages {
        match &message {
            Message::Block(block, _) => roots.push(block.root),
            Message::Vote(aggregate) if !roots.is_empty() && rng.random_bool(0.05) => {
                let member_count = aggregate.committee.members.len();
                flooded.extend((0..60).map(|_| {
                    let mut positions = Vec::from_iter(
                        (0..rng.random_range(1..4))
                            .map(|_| rng.random_range(0..member_count.min(40))),
                    );
                    positions.sort_unstable();
                    let (root, payload_present) = (*roots.choose(rng).unwrap(), rng.random());
                    Message::Vote(Aggregate {
                        root,
                        payload_present,
                        positions,
                        ..aggregate.clone()
                    })
                }));
            }
            _ => {}
        }
        flooded.push(message);
    }
    flooded
}

/// Compares a fork choice without limits to one that spills, folds and takes most votes as sparse ones.
/// Returns the highest number of sparse votes, and whether the latter has asked for a restart.
fn compare_with_unlimited(seed: u64) -> (usize, bool) {
    let is_folding = seed.is_multiple_of(3);
    let (network, messages) =
        if is_folding { generate_stalled_messages(seed) } else { generate_messages(seed) };
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let messages = add_floods(messages, &mut rng);
    let messages = scramble_messages(&messages, [0, 30, 300, 3000][seed as usize % 4], &mut rng);
    let mut expected = network.start_fork_choice();
    let mut limited = start_spilling(&network, &Arc::default(), seed as usize % 2);
    let (mut slots, mut sparse_count) = (HashMap::from([(network.anchor.checkpoint.root, 0)]), 0);
    for (index, message) in messages.iter().enumerate() {
        if let Message::Block(block, _) = message
            && slots.insert(block.root, block.slot).is_some()
        {
            continue;
        }
        message.deliver_to(&mut expected);
        match message {
            Message::Vote(aggregate) if rng.random_bool(0.9) => {
                aggregate.deliver_as_sparse(&mut limited)
            }
            _ => message.deliver_to(&mut limited),
        }
        limited.unfold_named_blocks(|root| slots.get(&root).copied());
        if limited.has_reopened_expired_votes() || limited.get_restart_checkpoint().is_some() {
            return (sparse_count, limited.has_reopened_expired_votes());
        }
        sparse_count = sparse_count.max(limited.count_sparse_votes());
        if is_folding && rng.random_bool(0.1) {
            limited.fold_old_blocks(0);
        }
        if rng.random_bool(0.7) && index + 1 < messages.len() {
            continue;
        }
        let duty_slot = expected.get_view_slot() + rng.random_range(0..3);
        let describe = |fork_choice: &mut ForkChoice| {
            let load_balances = |checkpoint| network.load_balances(checkpoint);
            let weights = (!is_folding).then(|| fork_choice.dump_tree(load_balances));
            let (head, digest) =
                (network.get_head(fork_choice, duty_slot), fork_choice.get_view_digest());
            (head, digest, fork_choice.get_slot_vote_digest(duty_slot.saturating_sub(2)), weights)
        };
        assert_eq!(describe(&mut limited), describe(&mut expected), "seed {seed}, message {index}");
    }
    (sparse_count, false)
}

#[test]
fn sparse_votes_and_limits_change_no_head_weight_or_digest() {
    let results = Vec::from_iter((0..get_seed_count()).map(compare_with_unlimited));
    let restart_count = results.iter().filter(|(_, has_restarted)| *has_restarted).count();
    assert!((1..results.len() / 2).contains(&restart_count), "{restart_count} restarts");
    assert!(
        2 * results.iter().filter(|(sparse_count, _)| *sparse_count > 50).count() > results.len()
    );
}
