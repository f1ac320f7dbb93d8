//! What a builder offers in each slot, and when it reveals.

use std::time::Duration;

use bytes::Bytes;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Gwei, Root, Slot, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rand_xoshiro::Xoshiro256PlusPlus;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
const BID_VALUE_RANGE: std::ops::Range<Gwei> = 1_000_000..2_000_000;
/// A block reaches every node within this fraction of a slot.
const BLOCK_PROPAGATIONS_PER_SLOT: u32 = 48;
/// A ciphertext is expected to spread at no less than 10 Mbit/s.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(800);

/// How a payload reaches the network. `journal/stripes.md` compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RevealMode {
    /// The ciphertext once the block that names the bid has spread, and its key at the reveal.
    #[default]
    Sealed,
    /// Both at the reveal, with parity against packet loss. Nothing leaves the builder earlier, not
    /// even the compressed size, and the latency grows with that size.
    Unsealed,
    /// The envelope at the reveal, through the Beacon API's route. It has no parity.
    Plain,
}

impl RevealMode {
    /// Returns `None` if the payload has no seal.
    pub fn get_parity_stripe_count(self) -> Option<u64> {
        match self {
            // Retransmissions have until the reveal, so parity would only cost bytes.
            Self::Sealed => Some(0),
            Self::Unsealed => Some(cassowary_shards::MAX_PARITY_STRIPE_COUNT as u64),
            Self::Plain => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadPlan {
    /// The length of the transactions. It is capped at `MAX_PAYLOAD_BYTES`.
    pub byte_count: usize,
    /// Whether generated transactions compress to half.
    pub is_compressible: bool,
    /// The highest value to bid. A bid is lower if the balance is, and by a publisher's nonce.
    pub bid_value: Gwei,
    /// The time of the reveal after the start of the slot, or `None` to withhold the payload.
    /// The reveal also waits for the block.
    pub reveal_offset: Option<Duration>,
    pub reveal_mode: RevealMode,
}

impl PayloadPlan {
    /// Returns the earliest time after the slot's start for a ciphertext of `byte_count` bytes. Its
    /// shards would compete with the block, so it waits unless it needs that time before the reveal.
    pub(super) fn get_seal_offset(&self, byte_count: usize, slot_duration: Duration) -> Duration {
        let transfer_time = MAX_TIME_PER_BYTE * byte_count as u32;
        let latest_offset =
            self.reveal_offset.unwrap_or(slot_duration).saturating_sub(transfer_time);
        latest_offset.min(slot_duration / BLOCK_PROPAGATIONS_PER_SLOT)
    }
}

/// What the builder does with the payload of a block that contains its bid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevealDecision {
    pub slot: Slot,
    pub block_root: Root,
    pub plan: PayloadPlan,
    /// The signed envelope in SSZ.
    pub envelope: Bytes,
    /// When the builder began to send the key or the envelope, or decided to withhold it.
    pub time: Timestamp,
}

pub trait BuilderPolicy: Send + Sync + 'static {
    /// Returns the plan of `slot`. It must be the same on every call, also after a restart,
    /// because the builder stores no payload and generates it again for the reveal.
    fn plan_payload(&self, slot: Slot) -> PayloadPlan;

    /// Returns the limit for the sum of the winning bids on any branch. It covers all processes of one
    /// published input, and otherwise this process.
    fn get_max_spend(&self) -> Option<Gwei> {
        None
    }

    /// Returns whether a publisher proves finality from a root that is older than the trust period.
    fn accepts_old_checkpoint(&self) -> bool {
        false
    }

    /// Called once per block with this builder's bid, and again after a restart.
    fn observe_decision(&self, _decision: RevealDecision) {}
}

/// Bids the same in every slot, and reveals sealed payloads. It is for publishers, and plans no size.
#[derive(Clone, Copy, Debug)]
pub struct FixedPolicy {
    pub bid_value: Gwei,
    pub max_spend: Option<Gwei>,
    pub reveal_offset: Duration,
}

impl BuilderPolicy for FixedPolicy {
    fn plan_payload(&self, _: Slot) -> PayloadPlan {
        PayloadPlan {
            byte_count: 0,
            is_compressible: false,
            bid_value: self.bid_value,
            reveal_offset: Some(self.reveal_offset),
            reveal_mode: RevealMode::Sealed,
        }
    }

    fn get_max_spend(&self) -> Option<Gwei> {
        self.max_spend
    }
}

/// Reveals at a fixed offset, with seeded log-normal sizes and uniform bid values.
#[derive(Clone, Copy, Debug)]
pub struct LogNormalPolicy {
    /// Builders with equal seeds tie on every bid.
    pub seed: u64,
    pub median_bytes: usize,
    /// A value below `median_bytes` makes every payload the median's size.
    pub p99_bytes: usize,
    pub reveal_offset: Duration,
    pub reveal_mode: RevealMode,
}

fn compute_sigma(median_bytes: usize, p99_bytes: usize) -> f64 {
    (p99_bytes as f64 / median_bytes.max(1) as f64).max(1.0).ln() / NORMAL_P99
}

/// Returns an upper bound of the mean size that a `LogNormalPolicy` draws.
pub fn compute_mean_payload_bytes(median_bytes: usize, p99_bytes: usize) -> f64 {
    let variance = compute_sigma(median_bytes, p99_bytes).powi(2);
    (median_bytes as f64 * (variance / 2.0).exp()).min(MAX_PAYLOAD_BYTES as f64)
}

impl BuilderPolicy for LogNormalPolicy {
    fn plan_payload(&self, slot: Slot) -> PayloadPlan {
        let seed = hash_parts(&[b"plan", &self.seed.to_le_bytes(), &slot.to_le_bytes()]);
        let mut random = Xoshiro256PlusPlus::from_seed(seed.0);
        let sigma = compute_sigma(self.median_bytes, self.p99_bytes);
        let byte_count =
            self.median_bytes as f64 * (sigma * random.sample::<f64, _>(StandardNormal)).exp();
        PayloadPlan {
            byte_count: (byte_count as usize).min(MAX_PAYLOAD_BYTES),
            is_compressible: true,
            bid_value: random.random_range(BID_VALUE_RANGE),
            reveal_offset: Some(self.reveal_offset),
            reveal_mode: self.reveal_mode,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ciphertext_waits_for_the_block_unless_that_would_delay_its_reveal() {
        for (byte_count, reveal_ms, expected_ms) in
            [(2_000_000, 3000, 250), (MAX_PAYLOAD_BYTES, 3000, 0), (100_000, 100, 20)]
        {
            let plan = PayloadPlan {
                byte_count,
                is_compressible: false,
                bid_value: 1,
                reveal_offset: Some(Duration::from_millis(reveal_ms)),
                reveal_mode: RevealMode::Sealed,
            };
            let offset = plan.get_seal_offset(byte_count, Duration::from_secs(12));
            assert_eq!(offset, Duration::from_millis(expected_ms));
        }
    }

    #[test]
    fn sizes_have_the_configured_median_and_p99() {
        let policy = LogNormalPolicy {
            seed: 1,
            median_bytes: 130_000,
            p99_bytes: 600_000,
            reveal_offset: Duration::ZERO,
            reveal_mode: RevealMode::Sealed,
        };
        let mut sizes: Vec<_> =
            (0..100_000).map(|slot| policy.plan_payload(slot).byte_count).collect();
        sizes.sort_unstable();
        assert!((127_000..133_000).contains(&sizes[50_000]), "median {}", sizes[50_000]);
        assert!((570_000..630_000).contains(&sizes[99_000]), "p99 {}", sizes[99_000]);
    }
}
