use std::collections::BTreeMap;
use std::ops::Range;

use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};

use super::duty_counter::Outcomes;
use super::*;

const VALIDATOR_COUNT: u64 = 128;

struct TestChain {
    builder: ChainBuilder,
    blocks: BTreeMap<Slot, BuiltBlock>,
    genesis_state: Arc<BeaconState>,
}

impl HeadChain for TestChain {
    fn get_config(&self) -> &NetworkConfig {
        self.builder.get_config()
    }

    fn get_head_state(&self) -> &Arc<BeaconState> {
        self.builder.get_state()
    }

    fn get_finalized_state(&self) -> &Arc<BeaconState> {
        let slot = SLOTS_PER_EPOCH * self.get_head_state().get_finalized_checkpoint().epoch;
        self.blocks.range(..=slot).next_back().map_or(&self.genesis_state, |(_, it)| &it.state)
    }

    fn read_block(&self, slot: Slot) -> Option<Arc<SignedBeaconBlock>> {
        Some(self.blocks.get(&slot)?.block.clone())
    }
}

impl TestChain {
    fn new() -> Self {
        // Without an owner, no reward is withdrawn.
        let builder = ChainBuilder::with_options(&GenesisOptions {
            validator_count: VALIDATOR_COUNT as usize,
            account_count: 0,
            ..GenesisOptions::default()
        });
        Self { genesis_state: builder.get_state().clone(), builder, blocks: BTreeMap::new() }
    }

    fn add_block(&mut self, options: BlockOptions) {
        let built = self.builder.build_block(&options).unwrap();
        self.blocks.insert(built.header.slot, built);
    }

    fn get_head_slot(&self) -> Slot {
        self.get_head_state().get_slot()
    }
}

/// Fails unless the rewards in `history` explain each change of a balance at the end of an epoch from `first_slot` on,
/// other than that of `slashed_indices`. Returns the sum of the inactivity penalties.
fn assert_rewards_explain_balances(
    chain: &TestChain,
    history: &RewardHistory,
    first_slot: Slot,
    slashed_indices: &[u64],
) -> i64 {
    let first_state = chain.blocks.get(&first_slot).map_or(&chain.genesis_state, |it| &it.state);
    let mut balances =
        Vec::from_iter((0..VALIDATOR_COUNT).map(|it| first_state.get_balance(it).unwrap() as i64));
    let (mut unpaid, mut epoch, mut inactivity) = (Vec::new(), first_state.get_epoch(), 0);
    for (slot, built) in chain.blocks.range(first_slot..) {
        let new_epoch = built.state.get_epoch();
        if new_epoch > epoch {
            unpaid.drain(..).for_each(|(index, reward): (usize, i64)| balances[index] += reward);
            for rewards in
                (epoch.max(1) - 1..new_epoch - 1).map(|it| history.find_epoch(it).unwrap())
            {
                for (index, balance) in balances.iter_mut().enumerate() {
                    *balance += rewards.get_reward(index).get_total();
                    inactivity += rewards.get_reward(index).inactivity;
                }
            }
            for index in (0..VALIDATOR_COUNT).filter(|index| !slashed_indices.contains(index)) {
                let expected = built.state.get_balance(index).unwrap() as i64;
                assert_eq!(balances[index as usize], expected, "validator {index} in slot {slot}");
            }
            epoch = new_epoch;
        }
        let rewards = history.find_block(built.root).unwrap();
        unpaid.push((rewards.proposer_index as usize, rewards.get_total() as i64));
        unpaid
            .extend(rewards.sum_sync_rewards().into_iter().map(|(index, it)| (index as usize, it)));
    }
    inactivity
}

#[test]
fn rewards_explain_every_balance_through_a_leak_a_gap_and_slashings() {
    let (mut chain, mut history) = (TestChain::new(), RewardHistory::default());
    while chain.get_head_slot() < 480 {
        let slot = chain.get_head_slot() + 1;
        let participation = if (64..330).contains(&slot) { 0.55 } else { 0.95 };
        let mut options = BlockOptions {
            participation,
            late_fraction: 0.2,
            sync_participation: 0.8,
            ..Default::default()
        };
        match slot {
            40 => {
                options.proposer_slashings = vec![chain.builder.build_proposer_slashing(3)];
                options.attester_slashings = vec![chain.builder.build_attester_slashing(&[5, 6])];
            }
            90 => options.slot = Some(170),
            _ => {}
        }
        chain.add_block(options);
        // The history sees some states, and replays the others.
        if slot % 7 < 2 {
            history.advance(&chain);
        }
    }
    history.advance(&chain);
    assert!(assert_rewards_explain_balances(&chain, &history, 0, &[3, 5, 6]) < 0);
    let rewards = history.find_block(chain.blocks[&40].root).unwrap();
    assert!(
        rewards.proposer_slashings > 0
            && rewards.attester_slashings == 2 * rewards.proposer_slashings
    );
}

#[test]
fn rewards_follow_a_reorganization_across_the_end_of_an_epoch() {
    for fork_slot in [126, 110] {
        let (mut chain, mut history) = (TestChain::new(), RewardHistory::default());
        for _ in 0..128 {
            chain.add_block(BlockOptions::default());
            history.advance(&chain);
        }
        let orphans = chain.blocks.split_off(&(fork_slot + 1));
        chain.builder = chain.builder.fork_at(chain.blocks[&fork_slot].state.clone());
        while chain.get_head_slot() < 165 {
            // Without the graffiti, a block can equal the one that it replaces.
            let graffiti = cassowary_types::Root::repeat_byte(1);
            chain.add_block(BlockOptions { participation: 0.7, graffiti, ..Default::default() });
        }
        history.advance(&chain);
        assert!(orphans.values().all(|built| history.find_block(built.root).is_none()));
        assert_rewards_explain_balances(&chain, &history, 0, &[]);
    }
}

#[test]
fn history_is_bounded_and_starts_at_the_finalized_block() {
    let (mut chain, mut history) = (TestChain::new(), RewardHistory::default());
    (0..160).for_each(|_| chain.add_block(BlockOptions::default()));
    history.advance(&chain);
    assert_eq!([1, 2, 3].map(|epoch| history.find_epoch(epoch).is_some()), [false, true, true]);
    for epoch in 6..=70 {
        chain.add_block(BlockOptions { slot: Some(epoch * SLOTS_PER_EPOCH), ..Default::default() });
        history.advance(&chain);
    }
    assert_eq!([3, 4, 68].map(|epoch| history.find_epoch(epoch).is_some()), [false, true, true]);
}

/// Counts the duties of validators 10 to 89 in epochs 1 to 7, with no head in `paused_slots`. Slots 230 to 233 are skipped.
fn count_duties(paused_slots: Range<Slot>) -> (DutyCounter, TestChain) {
    let (mut chain, mut history, mut counter) =
        (TestChain::new(), RewardHistory::default(), DutyCounter::default());
    for slot in (1..256 + 16).filter(|slot| !(230..234).contains(slot)) {
        // These blocks would include the votes of epochs 2 to 5.
        let participation = if (65..=192).contains(&slot) { 0.0 } else { 1.0 };
        let sync_participation = participation;
        chain.add_block(BlockOptions {
            slot: Some(slot),
            participation,
            sync_participation,
            ..Default::default()
        });
        for _ in (0..2).filter(|_| !paused_slots.contains(&slot)) {
            counter.set_validators(&Vec::from_iter(10..90), 32.max(slot + 1));
            history.advance(&chain);
            counter.count_duties(&chain, &history);
        }
    }
    (counter, chain)
}

#[test]
fn each_duty_of_a_local_validator_is_counted_once() {
    let (counter, chain) = count_duties(0..0);
    assert_eq!(counter.totals.votes, Outcomes { included: 3 * 80, missed: 4 * 80 });
    let state = &chain.blocks[&229].state;
    let seats = state.get_sync_committee_indices(0).unwrap();
    for (index, counts) in counter.iter_counts() {
        let blocks = chain.blocks.range(32..256).map(|(_, built)| built.header.proposer_index);
        let included = blocks.filter(|it| *it == u64::from(index)).count() as u64;
        let missed =
            (230..234).filter(|it| state.get_proposer_index(*it) == Ok(index)).count() as u64;
        assert_eq!(counts.blocks, Outcomes { included, missed });
        assert_eq!(counts.votes, Outcomes { included: 3, missed: 4 });
        assert_eq!(counts.sync_votes.missed, if seats.contains(&index) { 128 } else { 0 });
        assert!(counts.rewards > 0 && counts.penalties > 0);
    }
    assert!(counter.totals.blocks.missed > 0);
}

#[test]
fn duties_before_and_during_a_pause_are_counted() {
    let (totals, expected) = (count_duties(64..192).0.totals, count_duties(0..0).0.totals);
    assert_eq!(totals.votes, Outcomes { included: 3 * 80, missed: 4 * 80 });
    assert_eq!(DutyCounts { blocks: expected.blocks, ..totals }, expected);
}

#[test]
fn metrics_name_the_worst_validators_only() {
    let (counter, chain) = count_duties(0..0);
    let indices = (10..90).collect();
    let key_list = Arc::new(KeyList { indices, duplicate_indices: vec![89], ..Default::default() });
    let follower = Follower { counter, key_list, ..Default::default() };
    let summary = follower.summarize_validators(chain.get_head_state());
    assert_eq!(summary.ranking[0].0, 89);
    assert!(summary.ranking[1..].is_sorted_by_key(|(_, it)| Reverse(it.count_missed_duties())));
    let text = summary.render_metrics();
    assert_eq!(
        text.matches("cassowary_validator_balance_gwei{").count(),
        MAX_LABELLED_VALIDATOR_COUNT
    );
    let balance = chain.get_head_state().get_balance(89).unwrap();
    assert!(
        text.contains(&format!("cassowary_validator_balance_gwei{{index=\"89\"}} {balance}\n"))
    );
}
