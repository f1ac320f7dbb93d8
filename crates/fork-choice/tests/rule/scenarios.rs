//! Named cases with the node's parameters. Block `n` has root `make_root(n)`; genesis is 0.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cassowary_fork_choice::{
    Block, BlockOutcome, BlockStatus, Committee, ForkChoice, ForkChoiceError, ListCommittee,
    MAX_DEFERRED_VOTE_GROUPS, MAX_SPARSE_VOTER_COUNT, MAX_UNKNOWN_PAYLOAD_ROOTS, Parameters, Vote,
};
use cassowary_types::PayloadStatus::{self, Empty, Full};
use cassowary_types::{Checkpoint, Root, Slot, ValidatorIndex};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::harness::{Aggregate, Message, Network, make_genesis_anchor, make_root};
use crate::spilling::start_spilling;

/// With equal balances, the boost equals 4 votes.
const VALIDATOR_COUNT: usize = 320;

struct Scenario {
    network: Network,
    fork_choice: ForkChoice,
}

impl Scenario {
    fn new() -> Self {
        let anchor = make_genesis_anchor(make_root(0));
        let balances = HashMap::from([(anchor.checkpoint, vec![1; VALIDATOR_COUNT])]);
        let network = Network { parameters: Parameters::default(), anchor, balances };
        Self { fork_choice: network.start_fork_choice(), network }
    }

    fn deliver(&mut self, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            if let Message::Block(block, _) = &message {
                self.network.balances.insert(block.justified, vec![1; VALIDATOR_COUNT]);
            }
            message.deliver_to(&mut self.fork_choice);
        }
    }

    /// Slot 0 selects the reported head.
    #[track_caller]
    fn assert_head(&mut self, slot: Slot, number: u64, payload_status: PayloadStatus) {
        let head = self.network.get_head(&mut self.fork_choice, slot);
        assert_eq!((head.root, head.payload_status), (make_root(number), payload_status));
    }
}

fn make_checkpoint(epoch: u64, number: u64) -> Checkpoint {
    Checkpoint { epoch, root: make_root(number) }
}

fn make_header(number: u64, slot: Slot, parent: u64, parent_payload: PayloadStatus) -> Block {
    let genesis = make_checkpoint(0, 0);
    Block {
        root: make_root(number),
        parent_root: make_root(parent),
        slot,
        parent_payload,
        justified: genesis,
        finalized: genesis,
        unrealized_justified: genesis,
    }
}

fn make_block(number: u64, slot: Slot, parent: u64, parent_payload: PayloadStatus) -> Message {
    Message::Block(make_header(number, slot, parent, parent_payload), Vec::new())
}

fn make_justifying_block(header: Block, justified: Checkpoint, finalized: Checkpoint) -> Message {
    let block = Block { justified, unrealized_justified: justified, finalized, ..header };
    Message::Block(block, Vec::new())
}

fn make_payload(number: u64) -> Message {
    Message::Payload(make_root(number))
}

fn make_aggregate(
    slot: Slot,
    number: u64,
    branch: PayloadStatus,
    voters: Range<usize>,
) -> Aggregate {
    let members = (0..VALIDATOR_COUNT as ValidatorIndex).collect();
    Aggregate {
        slot,
        root: make_root(number),
        payload_present: branch == Full,
        committee: Arc::new(ListCommittee { id: Root::ZERO, members }),
        positions: voters.collect(),
    }
}

fn make_vote(slot: Slot, number: u64, branch: PayloadStatus, voters: Range<usize>) -> Message {
    Message::Vote(make_aggregate(slot, number, branch, voters))
}

fn make_ptc_vote(number: u64, payload_present: bool, seats: Range<usize>) -> Message {
    Message::PtcVote { root: make_root(number), payload_present, seats: seats.collect() }
}

#[test]
fn a_shuffled_duplicated_epoch_with_late_payloads_gives_the_in_order_head() {
    let (mut in_order, mut late) = (Scenario::new(), Scenario::new());
    let (mut messages, payloads) = (Vec::new(), (0..=32).map(make_payload));
    for slot in 1..=32 {
        let first_voter = (slot as usize - 1) * 10;
        messages.push(make_block(slot, slot, slot - 1, Full));
        messages.push(make_block(100 + slot, slot, slot - 1, Empty));
        messages.push(make_vote(slot + 1, slot, Full, first_voter..first_voter + 7));
        messages.push(make_vote(slot, 100 + slot, Empty, first_voter + 7..first_voter + 10));
    }
    in_order.deliver(payloads.clone().chain(messages.clone()));
    messages.extend(messages.clone());
    messages.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    late.deliver(messages);
    late.assert_head(0, 101, Empty);
    late.deliver(payloads.rev());
    late.assert_head(34, 32, Full);
    in_order.assert_head(34, 32, Full);
    assert_eq!(late.fork_choice.get_view_digest(), in_order.fork_choice.get_view_digest());
}

#[test]
fn messages_count_once_their_block_and_payload_arrive() {
    let mut scenario = Scenario::new();
    let initial_digest = scenario.fork_choice.get_view_digest();
    let child = make_header(2, 2, 1, Full);
    scenario.deliver([
        make_ptc_vote(2, true, 0..300),
        make_payload(2),
        make_vote(2, 1, Full, 0..9),
        Message::Block(child, vec![make_aggregate(1, 1, Empty, 9..12)]),
    ]);
    assert_eq!(scenario.fork_choice.get_view_digest(), initial_digest);
    assert!(scenario.fork_choice.is_root_awaited(make_root(1)));

    scenario.deliver([make_block(1, 1, 0, Empty)]);
    scenario.assert_head(0, 1, Empty);
    assert_eq!(scenario.fork_choice.get_view_slot(), 1);
    assert_eq!(scenario.fork_choice.get_block_status(child.root), Some(BlockStatus::Unconnected));
    assert!(scenario.fork_choice.iter_missing_payloads().eq([make_root(1)]));

    scenario.deliver([make_payload(1)]);
    scenario.assert_head(0, 2, Full);
    assert_eq!(scenario.fork_choice.iter_missing_payloads().count(), 0);
    assert!(!scenario.fork_choice.is_root_awaited(make_root(1)));
}

#[test]
fn the_tip_is_full_only_with_its_payload_and_a_majority_of_seats() {
    let mut scenario = Scenario::new();
    scenario.deliver([make_block(1, 1, 0, Empty), make_ptc_vote(1, true, 0..512)]);
    scenario.assert_head(0, 1, Empty);
    scenario.assert_head(9, 1, Empty);

    scenario.deliver([make_payload(1), make_block(2, 2, 1, Full), make_payload(2)]);
    scenario.deliver([make_ptc_vote(2, true, 0..256)]);
    scenario.assert_head(0, 2, Empty);
    scenario.deliver([make_ptc_vote(2, true, 255..257)]);
    scenario.assert_head(0, 2, Full);
    scenario.deliver([make_ptc_vote(2, false, 0..1)]);
    scenario.assert_head(0, 2, Empty);
}

#[test]
fn a_late_payload_stays_empty_until_a_boosted_block_builds_on_it() {
    let mut scenario = Scenario::new();
    scenario.deliver([make_block(1, 1, 0, Empty), make_ptc_vote(1, false, 0..257)]);
    scenario.deliver([make_payload(1), make_vote(2, 1, Full, 0..1)]);
    scenario.assert_head(0, 1, Empty);
    scenario.deliver([make_block(2, 2, 1, Full)]);
    scenario.assert_head(0, 2, Empty);
}

#[test]
fn an_equivocating_proposer_gets_no_boost_and_an_equivocating_voter_no_weight() {
    let mut scenario = Scenario::new();
    scenario.deliver([make_block(1, 1, 0, Empty), make_vote(1, 1, Empty, 0..3)]);
    scenario.deliver([make_block(2, 2, 0, Empty)]);
    scenario.assert_head(0, 2, Empty);
    scenario.deliver([make_block(3, 2, 0, Empty)]);
    scenario.assert_head(0, 1, Empty);

    scenario.deliver([make_vote(2, 2, Empty, 3..4)]);
    scenario.assert_head(3, 1, Empty);
    scenario.deliver([make_vote(2, 3, Empty, 0..3), make_vote(2, 1, Empty, 0..3)]);
    scenario.assert_head(3, 2, Empty);
}

#[test]
fn weight_decides_between_the_branches_of_a_finalized_block() {
    let mut scenario = Scenario::new();
    let checkpoint = make_checkpoint(1, 1);
    scenario.deliver([
        make_block(1, 32, 0, Empty),
        make_payload(1),
        make_justifying_block(make_header(2, 64, 1, Empty), checkpoint, checkpoint),
        make_justifying_block(make_header(3, 65, 1, Full), checkpoint, checkpoint),
        make_vote(66, 2, Empty, 0..2),
        make_vote(66, 3, Empty, 2..3),
    ]);
    assert_eq!(scenario.fork_choice.get_finalized(), checkpoint);
    scenario.assert_head(67, 2, Empty);
    scenario.deliver([make_vote(66, 3, Empty, 3..5)]);
    scenario.assert_head(67, 3, Empty);
}

#[test]
fn a_justified_block_without_a_viable_leaf_is_the_empty_head() {
    let mut scenario = Scenario::new();
    let (genesis, justified) = (make_checkpoint(0, 0), make_checkpoint(1, 1));
    scenario.deliver([
        make_block(1, 32, 0, Empty),
        make_payload(1),
        make_justifying_block(make_header(2, 64, 1, Full), justified, genesis),
    ]);
    scenario.assert_head(200, 2, Empty);
    // The only leaf of block 2 is replaced by a block whose voting source is too old.
    scenario.deliver([make_block(3, 65, 2, Empty)]);
    scenario.assert_head(0, 3, Empty);
    scenario.assert_head(200, 1, Empty);
}

#[test]
fn a_chain_of_40_000_unfinalized_blocks_connects_in_any_order() {
    const BLOCK_COUNT: u64 = 40_000;
    let (mut forward, mut backward) = (Scenario::new(), Scenario::new());
    for slot in 1..=BLOCK_COUNT {
        forward.deliver([make_block(slot, slot, slot - 1, Empty)]);
        forward.assert_head(0, slot, Empty);
    }
    backward.deliver((1..=BLOCK_COUNT).rev().map(|slot| make_block(slot, slot, slot - 1, Empty)));
    backward.assert_head(0, BLOCK_COUNT, Empty);
    assert_eq!(forward.fork_choice.get_view_digest(), backward.fork_choice.get_view_digest());

    let checkpoint = make_checkpoint(BLOCK_COUNT / 32 - 1, BLOCK_COUNT - 32);
    let header = make_header(BLOCK_COUNT + 1, BLOCK_COUNT + 1, BLOCK_COUNT, Empty);
    forward.deliver([make_justifying_block(header, checkpoint, checkpoint)]);
    forward.assert_head(0, BLOCK_COUNT + 1, Empty);
    assert_eq!(forward.fork_choice.take_pruned_blocks().len() as u64, BLOCK_COUNT - 32);
}

#[test]
fn digest_omits_the_votes_of_a_validator_only_while_it_is_saturated() {
    // Blocks 1 to 3 are a chain, and finality prunes the forks 4 and 5.
    let compute_digests = |numbers: &[u64]| {
        let mut scenario = Scenario::new();
        scenario.deliver(
            (1..=5).map(|it| make_block(it, 31 + it, if it < 4 { it - 1 } else { 0 }, Empty)),
        );
        scenario.deliver(numbers.iter().map(|number| make_vote(40, *number, Empty, 0..1)));
        let digest = scenario.fork_choice.get_view_digest();
        let checkpoint = make_checkpoint(1, 1);
        scenario.deliver([make_justifying_block(
            make_header(6, 64, 3, Empty),
            checkpoint,
            checkpoint,
        )]);
        (digest, scenario.fork_choice.get_view_digest())
    };
    let (first, second) = (compute_digests(&[1, 2, 4, 5]), compute_digests(&[1, 2, 3, 4, 5]));
    assert_eq!(first.0, second.0);
    assert!([&[][..], &[1, 2, 4]].into_iter().all(|it| compute_digests(it).0 != first.0));
    assert_ne!(first.1, second.1);
    assert_eq!(first.1, compute_digests(&[1, 2]).1);
}

/// The digest must therefore cover finality, also if the justified block descends from it.
#[test]
fn finality_alone_can_change_the_head_below_the_justified_block() {
    let digests = [(0, 3), (1, 2)].map(|(finalized_epoch, head_number)| {
        let mut scenario = Scenario::new();
        let finalized = make_checkpoint(finalized_epoch, finalized_epoch);
        scenario.deliver([make_block(1, 32, 0, Empty), make_block(4, 33, 0, Empty)]);
        scenario.deliver([2, 3].map(|number| {
            make_justifying_block(
                make_header(number, 64, 1, Empty),
                make_checkpoint(1, 1),
                finalized,
            )
        }));
        // Two voters for block 2 have moved to the fork that finality prunes.
        let votes = [(65, 2, 0..2), (65, 3, 2..3), (96, 4, 0..2), (97, 3, 3..4)];
        scenario
            .deliver(votes.map(|(slot, number, voters)| make_vote(slot, number, Empty, voters)));
        scenario.assert_head(0, head_number, Empty);
        scenario.fork_choice.get_view_digest()
    });
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn votes_for_unknown_and_pruned_roots_do_not_accumulate() {
    let mut scenario = Scenario::new();
    for slot in 1..=3200_u64 {
        let get_checkpoint = |age| {
            let epoch = (slot / 32).saturating_sub(age);
            make_checkpoint(epoch, epoch * 32)
        };
        let (justified, finalized) = (get_checkpoint(1), get_checkpoint(2));
        let header = make_header(slot, slot, slot - 1, Empty);
        let block = Block { justified, unrealized_justified: justified, finalized, ..header };
        let votes =
            [slot - 1, 0, 1_000_000 + slot].map(|n| make_aggregate(slot - 1, n, Empty, 0..1));
        scenario.deliver([Message::Block(block, votes.into())]);
    }
    let statistics = scenario.fork_choice.get_statistics();
    assert_eq!((statistics.live_block_count, statistics.payload_record_count), (65, 65));
    assert!(statistics.vote_group_count <= 3 * 65, "{statistics:?}");

    scenario.deliver((0..10_000).map(|number| make_ptc_vote(10_000 + number, true, 0..1)));
    let record_count = scenario.fork_choice.get_statistics().payload_record_count;
    assert_eq!(record_count, 65 + MAX_UNKNOWN_PAYLOAD_ROOTS);
}

#[derive(Default)]
struct CountingCommittee {
    visit_count: AtomicUsize,
}

impl Committee for CountingCommittee {
    fn get_id(&self) -> Root {
        Root::ZERO
    }

    fn visit_members(&self, visit: &mut dyn FnMut(&[ValidatorIndex])) {
        self.visit_count.fetch_add(1, Ordering::Relaxed);
        visit(&[0]);
    }
}

#[test]
fn a_stall_in_finality_and_a_flood_of_expired_votes_regenerate_no_old_committee() {
    let mut scenario = Scenario::new();
    let committee = Arc::new(CountingCommittee::default());
    let make_old_vote = |slot| Vote {
        slot,
        root: make_root(1),
        payload_present: false,
        committee: committee.clone(),
        first_position: 0,
        bits: &[1],
    };
    scenario.deliver([make_block(1, 1, 0, Empty), make_block(999, 1, 0, Empty)]);
    scenario.fork_choice.add_block(make_header(2, 2, 1, Empty), &[make_old_vote(1)]).unwrap();
    for epoch in 1..=256 {
        scenario.deliver([make_block(epoch + 2, epoch * 32, epoch + 1, Empty)]);
        scenario.assert_head(epoch * 32 + 1, epoch + 2, Empty);
    }
    for slot in 1..8000 {
        assert!(scenario.fork_choice.add_vote(&make_old_vote(slot)).unwrap());
    }
    scenario.assert_head(0, 258, Empty);
    assert_eq!(committee.visit_count.load(Ordering::Relaxed), 1);
}

#[test]
fn balances_are_loaded_once_and_a_failed_load_is_retried() {
    let mut fork_choice = Scenario::new().fork_choice;
    let error = ForkChoiceError::ZeroSlotsPerEpoch;
    assert_eq!(fork_choice.get_head(|_| Err::<Vec<_>, _>(error)), Err(error));
    let head = fork_choice.get_head(|_| Ok::<_, ForkChoiceError>(vec![1])).unwrap();
    assert_eq!(fork_choice.get_duty_head(Slot::MAX, |_| Err::<Vec<_>, _>(error)), Ok(head));
}

#[test]
fn a_block_with_a_malformed_vote_changes_nothing() {
    let mut fork_choice = Scenario::new().fork_choice;
    let (block, digest) = (make_header(1, 1, 0, Empty), fork_choice.get_view_digest());
    let vote = Vote {
        slot: 0,
        root: make_root(0),
        payload_present: false,
        committee: Arc::new(CountingCommittee::default()),
        first_position: usize::MAX,
        bits: &[1],
    };
    let error = ForkChoiceError::PositionTooHigh { first_position: usize::MAX };
    assert_eq!(fork_choice.add_block(block, &[vote]), Err(error));
    assert_eq!(fork_choice.get_view_digest(), digest);
    assert_eq!(fork_choice.add_block(block, &[]), Ok(BlockOutcome::Live));
    assert_eq!(fork_choice.add_block(block, &[]), Ok(BlockOutcome::Known));
}

#[test]
fn expired_votes_for_many_old_blocks_are_bounded_per_slot() {
    let (mut flooded, mut unflooded) = (Scenario::new(), Scenario::new());
    flooded.fork_choice = start_spilling(&flooded.network, &Arc::default(), 8);
    let blocks = (1..=40).map(|slot| make_block(slot, slot, slot - 1, Empty));
    flooded.deliver(blocks.clone());
    flooded.deliver((1..=40).map(|number| make_vote(41, number, Empty, 0..number as usize)));
    assert_eq!(flooded.fork_choice.get_statistics().vote_group_count, 40);
    flooded.fork_choice.get_view_digest();
    flooded.deliver([make_block(200, 200, 40, Empty)]);
    assert_eq!(flooded.fork_choice.get_statistics().vote_group_count, 16);
    unflooded.deliver(blocks.chain([make_block(200, 200, 40, Empty)]));
    assert_eq!(flooded.fork_choice.get_view_digest(), unflooded.fork_choice.get_view_digest());
}

#[test]
fn sparse_votes_take_no_group_until_their_branch_has_many_voters() {
    let [mut sparse, mut expected] = [(); 2].map(|()| Scenario::new());
    let mut add_votes = |number, voters: Range<usize>| {
        for scenario in [&mut sparse, &mut expected] {
            scenario
                .deliver([make_block(number, number, 0, Empty), make_block(999, 302, 0, Empty)]);
        }
        make_aggregate(301, number, Empty, voters.clone())
            .deliver_as_sparse(&mut sparse.fork_choice);
        expected.deliver([make_vote(301, number, Empty, voters)]);
        let [sparse, expected] = [&mut sparse, &mut expected].map(|it| {
            let weights =
                it.fork_choice.dump_tree(|checkpoint| it.network.load_balances(checkpoint));
            let group_count = it.fork_choice.get_statistics().vote_group_count;
            (
                (weights, it.fork_choice.get_view_digest()),
                (group_count, it.fork_choice.count_sparse_votes()),
            )
        });
        assert_eq!(sparse.0, expected.0);
        sparse.1
    };
    for number in 1..=300 {
        assert_eq!(add_votes(number, number as usize..number as usize + 1), (0, number as usize));
    }
    assert_eq!(add_votes(1, 0..MAX_SPARSE_VOTER_COUNT), (0, 299 + MAX_SPARSE_VOTER_COUNT));
    assert_eq!(add_votes(1, 310..311), (1, 299));
}

#[test]
fn gossip_of_more_groups_than_can_be_deferred_counts_once_in_every_tile() {
    const MEMBER_COUNT: usize = 5_000;
    let (slot_count, block_count) = (40, MAX_DEFERRED_VOTE_GROUPS as u64 / 40 + 2);
    let mut scenario = Scenario::new();
    let balances = Vec::from_iter((0..slot_count * MEMBER_COUNT as u64).map(|index| index % 7));
    scenario.deliver((1..=block_count).map(|number| make_block(number, 1, 0, Empty)));
    scenario.deliver([make_block(99, slot_count + 2, 0, Empty)]);
    scenario.network.balances.insert(make_checkpoint(0, 0), balances.clone());
    let (mut expected_weights, mut votes) = (HashMap::new(), Vec::new());
    for offset in 0..slot_count {
        let members =
            Vec::from_iter((offset as u32..balances.len() as u32).step_by(slot_count as usize));
        let committee = Arc::new(ListCommittee { id: Root::ZERO, members });
        let positions = Vec::from_iter((0..MEMBER_COUNT).filter(|position| position % 50 != 0));
        for (index, positions) in positions.chunks(300).enumerate() {
            let root = make_root(1 + index as u64 % block_count);
            let get_balance = |&position: &usize| balances[committee.members[position] as usize];
            *expected_weights.entry(root).or_insert(0) +=
                positions.iter().map(get_balance).sum::<u64>();
            let (slot, committee, positions) = (offset + 2, committee.clone(), positions.to_vec());
            votes.push(Message::Vote(Aggregate {
                slot,
                root,
                payload_present: false,
                committee,
                positions,
            }));
        }
    }
    votes.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    scenario.deliver(votes);
    let blocks = scenario.fork_choice.dump_tree(|key| scenario.network.load_balances(key)).unwrap();
    let voted_blocks = blocks.iter().filter(|entry| entry.block.slot == 1);
    let weights = HashMap::from_iter(voted_blocks.map(|entry| (entry.block.root, entry.weight)));
    assert_eq!(weights, expected_weights);

    let load_balances = |key| scenario.network.load_balances(key);
    let newest_blocks = scenario.fork_choice.dump_newest_blocks(2, load_balances).unwrap();
    assert_eq!(newest_blocks, (blocks.len() - 2, blocks[blocks.len() - 2..].to_vec()));
}
