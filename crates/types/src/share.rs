//! Which node keeps which part of old history. See `docs/shares.md`.
//!
//! A *segment* is the blocks and included payloads of one chunk. A node's *share* has each segment whose rank, a hash of
//! the node's seed and the segment's index, is below a fraction. Address records carry both, so any node can compute
//! the holders of a segment.

use std::fmt;
use std::str::FromStr;

use ssz_derive::{Decode, Encode};

use crate::constants::SLOTS_PER_CHUNK;
use crate::{Gwei, Root, Slot};

/// The index of a segment, which equals that of its chunk.
pub type Segment = u64;

/// The default share is this multiple of the node's fraction of the stake. If nodes with the fraction `h` of the stake
/// remain, a segment has no holder with a probability below `exp(-REPLICATION_FACTOR * h)`.
pub const REPLICATION_FACTOR: u32 = 64;
const MILLION: u32 = 1_000_000;

pub const fn get_segment(slot: Slot) -> Segment {
    slot / SLOTS_PER_CHUNK
}

/// Returns the `graffiti` of a block: `digest`, whose last bit is replaced. That bit is 0 if the proposer's node keeps
/// its stake's share of the block's segment. Proposers are a sample of the stake, which no peer can forge.
pub fn encode_graffiti(mut digest: Root, is_share_promised: bool) -> Root {
    digest[31] = digest[31] & !1 | u8::from(!is_share_promised);
    digest
}

/// Returns `root` without the bit that `encode_graffiti` replaces.
pub fn truncate_to_digest(root: Root) -> Root {
    encode_graffiti(root, true)
}

/// Returns whether two thirds of a segment's slots have a block that promises a share. Hostile proposers have under a
/// third, so about a third of the stake then keeps its share of that segment.
pub fn is_segment_promised(graffiti: impl IntoIterator<Item = Root>) -> bool {
    let promises = graffiti.into_iter().filter(|root| *root == truncate_to_digest(*root));
    3 * promises.count() as u64 >= 2 * SLOTS_PER_CHUNK
}

/// A fraction of all segments, in millionths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[ssz(struct_behaviour = "transparent")]
pub struct Share(u32);

impl Share {
    pub const NONE: Self = Self(0);
    /// The default of a node without validators.
    pub const MIN_DEFAULT: Self = Self(MILLION / REPLICATION_FACTOR);
    pub const ALL: Self = Self(MILLION);

    /// Returns the default share of a node with `own_stake`. It is a power of two, so that it rarely changes.
    pub fn from_stake(own_stake: Gwei, total_stake: Gwei) -> Self {
        let factor = u128::from(REPLICATION_FACTOR);
        let step_count =
            (u128::from(own_stake) * factor * factor).div_ceil(total_stake.max(1).into());
        Self(Self::MIN_DEFAULT.0 * step_count.min(factor).next_power_of_two() as u32)
    }

    /// A peer's record can claim more than `ALL`, which counts as `ALL`.
    pub fn get_fraction(self) -> f64 {
        f64::from(self.0.min(MILLION)) / f64::from(MILLION)
    }

    /// The rank is output `segment` of SplitMix64. It has to be uniform but not unpredictable, since a hostile node
    /// can claim any share, and a lookup computes thousands of ranks on the network thread.
    pub fn contains(self, seed: u64, segment: Segment) -> bool {
        let mut hash =
            seed.wrapping_add(segment.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (hash ^ hash >> 31) % u64::from(MILLION) < self.0.into()
    }
}

impl FromStr for Share {
    type Err = &'static str;

    /// A positive fraction is never rounded to `NONE`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let fraction = text.parse::<f64>().ok().filter(|it| (0.0..=1.0).contains(it));
        let fraction = fraction.ok_or("expected a decimal fraction from 0 to 1, such as 0.25")?;
        Ok(Self(((fraction * f64::from(MILLION)).round() as u32).max((fraction > 0.0).into())))
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.get_fraction().fmt(formatter)
    }
}

/// What a record says about one segment, from the weakest claim to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HolderClaim {
    /// The segment is outside the share, and the node stores some such segments.
    Surplus,
    /// The segment is in the share, and the node was still fetching that or was at its disk reserve.
    Incomplete,
    /// The segment is in the share, and newer than the record.
    Expected,
    Stored,
}

/// The part of an address record that describes a node's share. It is an unverified claim. The default claims nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ShareRecord {
    pub seed: u64,
    pub share: Share,
    /// The node stores every segment of its share in `first_segment..end_segment`.
    pub first_segment: u32,
    pub end_segment: u32,
    /// It stores earlier segments without their payloads, which precede the first archived slot.
    pub first_payload_segment: u32,
    /// The node is at its disk reserve, and takes no new segment that others keep.
    pub is_full: bool,
    /// The node stores old segments outside its share.
    pub has_surplus: bool,
    /// The node stores every finalized block. It is not sent, and decides what peers of release 0.5.3 are told.
    #[ssz(skip_serializing, skip_deserializing)]
    pub has_all_blocks: bool,
}

impl ShareRecord {
    pub fn contains(&self, segment: Segment) -> bool {
        self.share.contains(self.seed, segment)
    }

    /// Returns whether the node says that it stores `segment`.
    pub fn announces(&self, segment: Segment) -> bool {
        self.get_claim(segment) == Some(HolderClaim::Stored)
    }

    /// Like `announces`, but only if the claim includes the payloads.
    pub fn announces_payloads(&self, segment: Segment) -> bool {
        self.announces(segment) && segment >= self.first_payload_segment.into()
    }

    pub fn get_claim(&self, segment: Segment) -> Option<HolderClaim> {
        if !self.contains(segment) {
            self.has_surplus.then_some(HolderClaim::Surplus)
        } else if segment < self.first_segment.into() {
            Some(HolderClaim::Incomplete)
        } else if segment < self.end_segment.into() {
            Some(HolderClaim::Stored)
        } else if self.is_full || self.first_segment == self.end_segment {
            Some(HolderClaim::Incomplete)
        } else {
            Some(HolderClaim::Expected)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_share_is_the_stake_times_64_rounded_up_to_a_power_of_two() {
        let total_stake = 4096 << 40;
        for (own_stake, expected) in [
            (0, "0.015625"),
            (1 << 40, "0.015625"),
            ((1 << 40) + 1, "0.03125"),
            (5 << 40, "0.125"),
            (32 << 40, "0.5"),
            (33 << 40, "1"),
            (Gwei::MAX, "1"),
        ] {
            assert_eq!(Share::from_stake(own_stake, total_stake).to_string(), expected);
        }
    }

    #[test]
    fn only_decimal_fractions_parse() {
        for (text, expected) in [("0", "0"), ("0.1", "0.1"), ("1.0", "1"), ("1e-9", "0.000001")] {
            assert_eq!(text.parse::<Share>().unwrap().to_string(), expected);
        }
        for text in ["", "1/64", "-0.1", "1.01", "NaN", "inf", "25%"] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
    }

    #[test]
    fn shares_are_nested_and_independent_between_seeds() {
        let (small, large) = ("0.1".parse::<Share>().unwrap(), "0.5".parse::<Share>().unwrap());
        let count = |is_counted: &dyn Fn(Segment) -> bool| {
            (0..100_000).filter(|it| is_counted(*it)).count()
        };
        for seed in 0..8 {
            assert!((9700..10_300).contains(&count(&|it| small.contains(seed, it))));
            assert_eq!(count(&|it| small.contains(seed, it) && !large.contains(seed, it)), 0);
            let common_count =
                count(&|it| small.contains(seed, it) && small.contains(seed + 1, it));
            assert!((880..1120).contains(&common_count), "{common_count}");
            assert_eq!(
                count(&|it| Share::NONE.contains(seed, it) || !Share::ALL.contains(seed, it)),
                0
            );
        }
    }

    /// Other nodes compute a node's segments from its record, so the hash is part of the protocol.
    #[test]
    fn rank_matches_the_published_output_of_splitmix64() {
        let rank = (6_457_827_717_110_365_317_u64 % 1_000_000) as u32;
        assert!(Share(rank + 1).contains(1_234_567, 0) && !Share(rank).contains(1_234_567, 0));
    }
}
