//! The optimized data structures against plain definitions.

use cassowary_types::constants::*;
use cassowary_types::*;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tree_hash_derive::TreeHash;
use typenum::{U3, U4, U64, U4096, U8192, U65536, U1048576, U2147483648, U17179869184, Unsigned};

use super::*;
use crate::fields::{EpochSeed, FlagWeights, PendingRewards, SeatIndices};
use crate::ledger::{Counters, Escrow, RecordEpochs};
use crate::participation::FLAG_COUNT;
use crate::selection::{Purpose, Sampler};
use crate::{BeaconState, process_slots};

#[derive(TreeHash)]
struct PlainRegistry<ValidatorLimit: Unsigned, BuilderLimit: Unsigned> {
    validator_keys: VariableList<PublicKey, ValidatorLimit>,
    builder_keys: VariableList<PublicKey, BuilderLimit>,
}

type LedgerList<T> = VariableList<T, U2147483648>;

/// Field 1 of version 2 as `docs/ledger.md` defines it.
#[derive(TreeHash)]
struct PlainLedger {
    account_keys: LedgerList<PublicKey>,
    accounts: LedgerList<FixedVector<u64, U4>>,
    stakes: LedgerList<u16>,
    validator_owners: LedgerList<u32>,
    activation_epochs: LedgerList<u32>,
    slashings: LedgerList<FixedVector<u64, U4>>,
    deposits: VariableList<Root, U17179869184>,
    builder_balances: LedgerList<u64>,
    builder_owners: LedgerList<u32>,
    builder_exit_epochs: LedgerList<u32>,
    registry: PlainRegistry<U2147483648, U2147483648>,
    rules: Rules,
    active_increments: u64,
    counters: Counters,
    escrow: Escrow,
    recorded_weights: Root,
}

#[derive(TreeHash)]
struct PlainRecordedWeights {
    differences: VariableList<u32, U2147483648>,
    epochs: RecordEpochs,
}

/// The state as `docs/chain.md` defines it.
#[derive(TreeHash)]
struct PlainState<Limit: Unsigned> {
    genesis_block_root: Root,
    registry_or_ledger: Root,
    slot: Slot,
    latest_block_header: BeaconBlockHeader,
    block_roots: FixedVector<Root, U8192>,
    historical_summaries: VariableList<PeriodSummary, U65536>,
    best_sync_data: SyncData,
    period_first_block_slot: Slot,
    period_finality_and_rules: Root,
    latest_bid: ExecutionPayloadBid,
    latest_ptc: SeatIndices,
    balances: VariableList<u64, Limit>,
    effective_balances: VariableList<u16, Limit>,
    validator_flags: VariableList<u8, Limit>,
    inactivity_scores: VariableList<u32, Limit>,
    previous_participation: VariableList<u64, U65536>,
    current_participation: VariableList<u64, U65536>,
    justification_bits: u8,
    previous_justified_checkpoint: Checkpoint,
    current_justified_checkpoint: Checkpoint,
    finalized_checkpoint: Checkpoint,
    flag_weights: FlagWeights,
    current_sync_committee: SyncCommittee,
    next_sync_committee: SyncCommittee,
    current_sync_indices: SeatIndices,
    next_sync_indices: SeatIndices,
    randao_mix: Root,
    epoch_seeds: FixedVector<EpochSeed, U3>,
    proposer_lookahead: FixedVector<u32, U64>,
    pending_rewards: PendingRewards,
    exit_indices: VariableList<u32, Limit>,
    exit_epochs: VariableList<u32, Limit>,
}

fn collect_list<T, N: Unsigned>(items: impl Iterator<Item = T>) -> VariableList<T, N> {
    VariableList::new(items.collect()).unwrap()
}

fn collect_registry<V: Unsigned, B: Unsigned>(state: &BeaconState) -> PlainRegistry<V, B> {
    PlainRegistry {
        validator_keys: collect_list(state.registry.get_validator_keys().iter().copied()),
        builder_keys: collect_list(state.registry.get_builder_keys().iter().copied()),
    }
}

pub(super) fn compute_plain_root(state: &BeaconState) -> Root {
    let Some(ledger) = &state.ledger else {
        let registry_root = collect_registry::<U1048576, U4096>(state).tree_hash_root();
        return compute_plain_root_with::<U1048576>(state, registry_root);
    };
    let (fields, columns) = (&ledger.fields, &ledger.columns);
    let create_vector = |items: [u64; 4]| FixedVector::new(items.to_vec()).unwrap();
    let plain_ledger = PlainLedger {
        account_keys: collect_list(state.iter_accounts().map(|(key, _)| key)),
        accounts: collect_list(
            state.iter_accounts().map(|(_, it)| create_vector([it.balance, it.nonce, 0, 0])),
        ),
        stakes: collect_list(columns.stakes.iter()),
        validator_owners: collect_list(columns.validator_owners.iter()),
        activation_epochs: collect_list(columns.activation_epochs.iter()),
        slashings: collect_list(
            columns.slashings.iter().map(|row| create_vector(bytemuck::cast(row))),
        ),
        deposits: collect_list(
            columns.deposits.iter().flat_map(bytemuck::cast::<_, [[u8; 32]; 8]>).map(Root::new),
        ),
        builder_balances: collect_list(columns.builder_balances.iter()),
        builder_owners: collect_list(columns.builder_owners.iter()),
        builder_exit_epochs: collect_list(columns.builder_exit_epochs.iter()),
        registry: collect_registry(state),
        rules: *fields.rules,
        active_increments: fields.active_increments,
        counters: (*fields.counters).clone(),
        escrow: (*fields.escrow).clone(),
        recorded_weights: match fields.rules.has_recorded_weights() {
            true => PlainRecordedWeights {
                differences: collect_list(
                    ledger.recorded_weights.differences.iter().map(bytemuck::cast),
                ),
                epochs: fields.record_epochs,
            }
            .tree_hash_root(),
            false => Root::ZERO,
        },
    };
    compute_plain_root_with::<U2147483648>(state, plain_ledger.tree_hash_root())
}

fn compute_plain_root_with<Limit: Unsigned>(state: &BeaconState, registry_or_ledger: Root) -> Root {
    let (fields, columns) = (&state.fields, &state.columns);
    let plain_state = PlainState::<Limit> {
        genesis_block_root: fields.genesis_block_root,
        registry_or_ledger,
        slot: fields.slot,
        latest_block_header: fields.latest_block_header,
        block_roots: FixedVector::new(state.get_block_roots()).unwrap(),
        historical_summaries: collect_list(state.summaries.iter().cloned()),
        best_sync_data: (*fields.best_sync_data).clone(),
        period_first_block_slot: fields.period_first_block_slot,
        period_finality_and_rules: RulesSummary::new(
            state.get_rules(),
            state.compute_total_weight(),
        )
        .pack(fields.latest_block_has_period_finality),
        latest_bid: *fields.latest_bid,
        latest_ptc: (*fields.latest_ptc).clone(),
        balances: collect_list(columns.balances.iter()),
        effective_balances: collect_list(columns.effective_balances.iter()),
        validator_flags: collect_list(columns.validator_flags.iter()),
        inactivity_scores: collect_list(columns.inactivity_scores.iter()),
        previous_participation: collect_list(columns.previous_participation.0.iter()),
        current_participation: collect_list(columns.current_participation.0.iter()),
        justification_bits: fields.justification_bits,
        previous_justified_checkpoint: fields.previous_justified_checkpoint,
        current_justified_checkpoint: fields.current_justified_checkpoint,
        finalized_checkpoint: fields.finalized_checkpoint,
        flag_weights: (*fields.flag_weights).clone(),
        current_sync_committee: (*fields.current_sync_committee).clone(),
        next_sync_committee: (*fields.next_sync_committee).clone(),
        current_sync_indices: (*fields.current_sync_indices).clone(),
        next_sync_indices: (*fields.next_sync_indices).clone(),
        randao_mix: fields.randao_mix,
        epoch_seeds: (*fields.epoch_seeds).clone(),
        proposer_lookahead: (*fields.proposer_lookahead).clone(),
        pending_rewards: (*fields.pending_rewards).clone(),
        exit_indices: collect_list(columns.exit_indices.iter()),
        exit_epochs: collect_list(columns.exit_epochs.iter()),
    };
    plain_state.tree_hash_root()
}

/// Returns the flag mask of each validator, one bit lookup at a time.
fn read_flag_masks(state: &BeaconState, epoch: Epoch) -> Vec<[bool; FLAG_COUNT]> {
    let participation = match epoch == state.get_epoch() {
        true => &state.columns.current_participation,
        false => &state.columns.previous_participation,
    };
    let mut masks = vec![[false; FLAG_COUNT]; state.get_validator_count()];
    for slot in get_start_slot(epoch)..get_start_slot(epoch + 1) {
        for (position, member) in state.get_committee(slot).unwrap().iter().enumerate() {
            let is_slashed = state.is_slashed(*member as usize);
            masks[*member as usize] = std::array::from_fn(|flag| {
                participation.has_flag(slot, flag, position) && !is_slashed
            });
        }
    }
    masks
}

pub(super) fn recount_flag_weights(state: &BeaconState, epoch: Epoch) -> [u64; FLAG_COUNT] {
    let masks = read_flag_masks(state, epoch);
    std::array::from_fn(|flag| {
        let weights = state.columns.effective_balances.iter().zip(&masks);
        weights.filter(|(_, mask)| mask[flag]).map(|(weight, _)| u64::from(weight)).sum()
    })
}

/// Returns the balances and inactivity scores after the vote rewards, by Altair's formulas.
fn compute_vote_rewards(state: &BeaconState, finalized_epoch: Epoch) -> Vec<(Gwei, u32)> {
    let previous_epoch = state.get_epoch() - 1;
    let masks = read_flag_masks(state, previous_epoch);
    let flag_weights = recount_flag_weights(state, previous_epoch);
    let total_weight: u64 = state.columns.effective_balances.iter().map(u64::from).sum();
    let base_reward = 64_000_000_000 / (total_weight * 1_000_000_000).isqrt();
    let is_leaking = previous_epoch - finalized_epoch > 4;
    // With a ledger, only a majority lets the others leak.
    let is_suspended = state.ledger.is_some() && is_leaking && 2 * flag_weights[1] <= total_weight;
    let compute_row = |(index, mask): (usize, &[bool; FLAG_COUNT])| {
        let weight = u64::from(state.columns.effective_balances.get(index));
        let mut balance = state.columns.balances.get(index);
        let mut score = state.columns.inactivity_scores.get(index);
        if is_suspended {
            return (balance, score);
        }
        for (flag, share) in [14, 26, 14].into_iter().enumerate() {
            if mask[flag] && !is_leaking {
                balance +=
                    weight * (base_reward * share * flag_weights[flag] / (total_weight * 64));
            } else if !mask[flag] && flag != 2 {
                balance -= weight * (base_reward * share / 64);
            }
        }
        score = if mask[1] { score.saturating_sub(1) } else { score + 4 };
        score = if weight == 0 { 0 } else { score.saturating_sub(if is_leaking { 0 } else { 16 }) };
        if !mask[1] {
            balance -= weight * 1_000_000_000 * u64::from(score) / (4 << 24);
        }
        (balance, score)
    };
    masks.iter().enumerate().map(compute_row).collect()
}

/// Checks the end of `state`'s epoch for the validators without a proposer or sync reward.
fn check_epoch_transition(state: &BeaconState, config: &NetworkConfig) {
    let mut next_state = state.clone();
    process_slots(&mut next_state, get_start_slot(state.get_epoch() + 1), config).unwrap();
    assert_eq!(state.get_unrealized_justified_checkpoint(), next_state.get_justified_checkpoint());
    let rows = compute_vote_rewards(state, next_state.get_finalized_checkpoint().epoch);
    for (index, (balance, score)) in rows.into_iter().enumerate() {
        assert_eq!(next_state.columns.inactivity_scores.get(index), score, "validator {index}");
        let has_other_reward = state.fields.proposer_lookahead.contains(&(index as u32))
            || state.fields.current_sync_indices.contains(&(index as u32));
        if !has_other_reward {
            assert_eq!(next_state.columns.balances.get(index), balance, "validator {index}");
        }
    }
}

#[test]
fn random_chain_matches_naive_roots_weights_and_rewards() {
    (1..=LATEST_CHAIN_VERSION).for_each(check_random_chain);
}

fn check_random_chain(chain_version: u64) {
    let mut builder = create_uneven_builder_at_version(2500, chain_version);
    assert_eq!(builder.get_state().compute_root(), compute_plain_root(builder.get_state()));
    let mut random = Xoshiro256PlusPlus::seed_from_u64(7);
    let (mut has_leaked, leak_participation) = (false, if chain_version == 1 { 0.5 } else { 0.6 });
    for step in 0..220 {
        let state = builder.get_state().clone();
        let gap = if step == 200 { SLOTS_PER_PERIOD } else { random.random_range(1..6) };
        let mut options = BlockOptions {
            slot: Some(state.get_slot() + gap),
            participation: if (50..150).contains(&step) { leak_participation } else { 0.97 },
            late_fraction: 0.1,
            ..BlockOptions::default()
        };
        if step % 20 == 19 {
            options.attester_slashings.push(builder.build_attester_slashing(&[step, 2000 + step]));
        }
        let state = match builder.build_block(&options) {
            Err(crate::BlockError::SlashedProposer(_)) => continue,
            result => result.unwrap().state,
        };
        let epoch = state.get_epoch();
        let weights = &state.fields.flag_weights;
        assert_eq!(*weights.current_epoch, recount_flag_weights(&state, epoch));
        if epoch > 0 {
            assert_eq!(*weights.previous_epoch, recount_flag_weights(&state, epoch - 1));
            check_epoch_transition(&state, builder.get_config());
        }
        if step % 10 == 0 {
            assert_eq!(state.compute_root(), compute_plain_root(&state), "step {step}");
        }
        has_leaked |= step < 200 && !state.columns.inactivity_scores.is_zero();
    }
    let state = builder.get_state();
    assert!(has_leaked && state.summaries.len() == 1 && state.columns.exit_indices.len() >= 20);
}

#[test]
fn design_fields_are_at_their_fixed_indices() {
    let mut builder = ChainBuilder::new(1, 64);
    build_block_at(&mut builder, SLOTS_PER_PERIOD);
    build_until(&mut builder, SLOTS_PER_PERIOD + 128, &BlockOptions::default());
    let state = builder.get_state();
    let roots = state.get_field_roots();
    let summaries: VariableList<_, U65536> = collect_list(state.summaries.iter().cloned());
    assert_eq!(roots[BLOCK_ROOTS_FIELD], merkle::merkleize(&state.get_block_roots(), 13));
    assert_eq!(roots[HISTORICAL_SUMMARIES_FIELD], summaries.tree_hash_root());
    assert_eq!(
        roots[FINALIZED_CHECKPOINT_FIELD],
        state.get_finalized_checkpoint().tree_hash_root()
    );
    let (current, next) = (state.get_current_sync_committee(), state.get_next_sync_committee());
    assert_eq!(roots[CURRENT_SYNC_COMMITTEE_FIELD], current.tree_hash_root());
    assert_eq!(roots[NEXT_SYNC_COMMITTEE_FIELD], next.tree_hash_root());
}

#[test]
fn weighted_selection_matches_a_linear_scan() {
    let builder = create_uneven_builder(4099);
    let state = builder.get_state();
    let units: Vec<u32> = (0..)
        .zip(state.columns.effective_balances.iter())
        .flat_map(|(index, weight)| std::iter::repeat_n(index, weight.into()))
        .collect();
    let mut sampler = Sampler::new(Root::ZERO, Purpose::Ptc, 3);
    let expected: Vec<u32> =
        (0..20_000).map(|_| units[sampler.sample_below(units.len() as u64) as usize]).collect();
    assert_eq!(state.select_validators(Root::ZERO, Purpose::Ptc, 3, 20_000), expected);
}
