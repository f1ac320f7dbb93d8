//! The traits of the reference history: misses, participation, withheld payloads, slashings and
//! stretches without finality.

use std::ops::Range;
use std::time::Duration;

use cassowary_node::builder::{BuilderPolicy, LogNormalPolicy};
use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_types::constants::{SELF_BUILD_INDEX, SLOTS_PER_PERIOD};
use cassowary_types::{Epoch, PayloadStatus, Root, Slot, ValidatorIndex, get_epoch};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{BUILDER_COUNT, GeneratorOptions};

const MISSED_BLOCK_PROBABILITY: f64 = 0.01;
/// 1% of payloads are withheld and 3% are late.
const EMPTY_PARENT_PROBABILITY: f64 = 0.04;
const SELF_BUILD_PROBABILITY: f64 = 0.02;
const LATE_VOTE_FRACTION: f64 = 0.05;
const PARTICIPATION: Range<f64> = 0.97..0.99;
/// Below the two thirds that justify a checkpoint.
const OUTAGE_PARTICIPATION: Range<f64> = 0.5..0.6;
const PAYLOAD_BYTES: Range<usize> = 256..1792;
/// The finalized checkpoint, from which the retention counts, is at most this far before the tip.
const MAX_UNFINALIZED_SLOT_COUNT: u64 = 128;

/// Returns a slot before which the finished history retains no payload.
pub fn get_first_retained_slot(options: &GeneratorOptions) -> Slot {
    (options.slot_count.saturating_sub(MAX_UNFINALIZED_SLOT_COUNT))
        .saturating_sub(options.payload_retention.unwrap_or(u64::MAX))
}

/// The retained payloads have the spread of the reference load.
pub fn get_payload_p99_bytes(median_bytes: usize) -> usize {
    median_bytes.saturating_mul(60) / 13
}

const SLASHING_PROBABILITY: f64 = 1.0 / 50_000.0;
/// Smaller networks get no slashing, so that a long history does not use up their validators.
const MIN_SLASHING_VALIDATOR_COUNT: usize = 4096;

/// One outage starts in each window of this many epochs.
const OUTAGE_WINDOW_EPOCHS: u64 = 1024;
const OUTAGE_EPOCHS: Range<u64> = 6..48;
/// The middle window of a history of at least four has an outage longer than a period.
const LONG_OUTAGE_EPOCHS: u64 = 300;
/// Shorter windows have no outage, which leaves the tip finalizing.
const MIN_WINDOW_EPOCHS: u64 = 32;

pub struct Workload {
    random: Xoshiro256PlusPlus,
    slot_count: u64,
    outages: Vec<Range<Epoch>>,
    /// The slots without blocks, as offsets into each period.
    gap: Range<u64>,
    /// The sizes of the payloads from `first_retained_slot` on.
    retained_sizes: Option<LogNormalPolicy>,
    first_retained_slot: Slot,
}

impl Workload {
    pub fn new(options: &GeneratorOptions) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let epoch_count = get_epoch(options.slot_count);
        let window_count = epoch_count.div_ceil(OUTAGE_WINDOW_EPOCHS);
        let draw_outage = |window: u64| {
            let window_start = window * OUTAGE_WINDOW_EPOCHS;
            let window_epochs = OUTAGE_WINDOW_EPOCHS.min(epoch_count - window_start);
            (window_epochs >= MIN_WINDOW_EPOCHS).then(|| {
                let start = window_start + random.random_range(4..window_epochs / 3);
                let length = match window_count >= 4 && window == window_count / 2 {
                    true => LONG_OUTAGE_EPOCHS,
                    false => random.random_range(OUTAGE_EPOCHS),
                };
                start..start + length.min(window_epochs / 3)
            })
        };
        let outages = (0..window_count).filter_map(draw_outage).collect();
        let gap_start = (SLOTS_PER_PERIOD - options.gap_slot_count) / 2;
        let gap = gap_start..gap_start + options.gap_slot_count;
        let retained_sizes = options.payload_median_bytes.map(|median_bytes| LogNormalPolicy {
            reveal_mode: Default::default(),
            seed: options.seed,
            median_bytes,
            p99_bytes: get_payload_p99_bytes(median_bytes),
            reveal_offset: Duration::ZERO,
        });
        let first_retained_slot = get_first_retained_slot(options);
        Self {
            random,
            slot_count: options.slot_count,
            outages,
            gap,
            retained_sizes,
            first_retained_slot,
        }
    }

    /// Returns the options of the block at `slot` on `builder`'s head, or `None` for a missed slot.
    pub fn draw_block(&mut self, slot: Slot, builder: &ChainBuilder) -> Option<BlockOptions> {
        let random = &mut self.random;
        // The payloads are retained from the finalized checkpoint, so the last slots must finalize one.
        let is_in_gap = self.gap.contains(&(slot % SLOTS_PER_PERIOD))
            && slot + MAX_UNFINALIZED_SLOT_COUNT < self.slot_count;
        let is_missed = is_in_gap || random.random_bool(MISSED_BLOCK_PROBABILITY);
        if is_missed && slot != self.slot_count {
            return None;
        }
        let is_outage = self.outages.iter().any(|epochs| epochs.contains(&get_epoch(slot)));
        let participation = if is_outage { OUTAGE_PARTICIPATION } else { PARTICIPATION };
        let mut options = BlockOptions {
            slot: Some(slot),
            participation: random.random_range(participation.clone()),
            sync_participation: random.random_range(participation),
            late_fraction: LATE_VOTE_FRACTION,
            parent_status: match random.random_bool(EMPTY_PARENT_PROBABILITY) {
                true => PayloadStatus::Empty,
                false => PayloadStatus::Full,
            },
            builder_index: match random.random_bool(SELF_BUILD_PROBABILITY) {
                true => SELF_BUILD_INDEX,
                false => random.random_range(0..BUILDER_COUNT as u64),
            },
            payload_bytes: random.random_range(PAYLOAD_BYTES),
            graffiti: Root::right_padding_from(b"cassowary"),
            ..BlockOptions::default()
        };
        if let Some(sizes) = self.retained_sizes.filter(|_| slot >= self.first_retained_slot) {
            options.payload_bytes = sizes.plan_payload(slot).byte_count;
        }
        if let Some(index) = self.draw_slashed_validator(builder) {
            match self.random.random() {
                true => options.proposer_slashings.push(builder.build_proposer_slashing(index)),
                false => options.attester_slashings.push(builder.build_attester_slashing(&[index])),
            }
        }
        Some(options)
    }

    fn draw_slashed_validator(&mut self, builder: &ChainBuilder) -> Option<ValidatorIndex> {
        let state = builder.get_state();
        let validator_count = state.get_validator_count();
        (validator_count >= MIN_SLASHING_VALIDATOR_COUNT
            && self.random.random_bool(SLASHING_PROBABILITY))
        .then(|| self.random.random_range(0..validator_count as ValidatorIndex))
        .filter(|index| state.is_slashable((*index).into()))
    }
}
