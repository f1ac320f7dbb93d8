//! The five regions of the SEACAST study (cskiraly/eth-networking-studies, 2026).

use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Region {
    Europe,
    AmericaEast,
    AmericaWest,
    Asia,
    Other,
}

/// The number of hosts in each region, out of 20.
const HOST_COUNTS: [(Region, usize); 5] = [
    (Region::Europe, 7),
    (Region::AmericaEast, 4),
    (Region::AmericaWest, 2),
    (Region::Asia, 5),
    (Region::Other, 2),
];

/// Indexed by the regions' discriminants.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [16, 80, 140, 180, 220],
    [80, 16, 60, 160, 120],
    [140, 60, 16, 120, 140],
    [180, 160, 120, 20, 140],
    [220, 120, 140, 140, 30],
];

impl Region {
    /// The mean round trip between a host here and a host in `other`.
    pub fn get_round_trip(self, other: Self) -> Duration {
        Duration::from_millis(ROUND_TRIPS_MS[self as usize][other as usize])
    }

    /// An endless sequence that repeats all regions.
    pub fn iter_in_rotation() -> impl Iterator<Item = Self> {
        HOST_COUNTS.into_iter().map(|(region, _)| region).cycle()
    }

    /// An endless random sequence in which each group of 20 has the regions' exact shares.
    pub fn draw_sequence(seed: u64) -> impl Iterator<Item = Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut group: Vec<Self> = HOST_COUNTS
            .into_iter()
            .flat_map(|(region, count)| std::iter::repeat_n(region, count))
            .collect();
        std::iter::repeat_with(move || {
            group.shuffle(&mut rng);
            group.clone()
        })
        .flatten()
    }
}
