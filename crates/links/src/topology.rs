//! Where the hosts are, the delays between them, and the lower bounds that follow.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::SplitMix64;
use serde::{Deserialize, Serialize};

use crate::access::get_transfer_time;
use crate::{AccessLink, Path, Region};

/// A pair's delay differs from the mean of its regions by up to this share.
const DELAY_SPREAD: f64 = 0.2;
/// The least one-way delay between two hosts.
pub const MIN_DELAY: Duration = Duration::from_micros(6400);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub region: Region,
    pub link: AccessLink,
}

/// Hosts are named by their index in `hosts`. Methods panic on any other index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub hosts: Vec<Host>,
    /// Decides each pair's delay, and which datagrams are lost.
    pub seed: u64,
}

impl Topology {
    /// One host for each of `links`, spread over the five regions.
    pub fn new_worldwide(links: impl IntoIterator<Item = AccessLink>, seed: u64) -> Self {
        let hosts = links.into_iter().zip(Region::draw_sequence(seed));
        let hosts = hosts.map(|(link, region)| Host { region, link }).collect();
        Self { hosts, seed }
    }

    /// One host for each of `links`, all in `region`.
    pub fn new_regional(
        links: impl IntoIterator<Item = AccessLink>,
        region: Region,
        seed: u64,
    ) -> Self {
        let hosts = links.into_iter().map(|link| Host { region, link }).collect();
        Self { hosts, seed }
    }

    /// The reference mix, worldwide: the first sixth of `host_count` hosts are in data centres, the
    /// last sixth on slow home links, and the others on home links.
    pub fn new_reference(host_count: usize, seed: u64) -> Self {
        let links = (0..host_count).map(|index| match index * 6 / host_count {
            0 => AccessLink::DATA_CENTRE,
            5 => AccessLink::SLOW_HOME,
            _ => AccessLink::HOME,
        });
        Self::new_worldwide(links, seed)
    }

    /// The one-way propagation delay, which is constant and the same in both directions.
    pub fn get_delay(&self, first: usize, second: usize) -> Duration {
        if first == second {
            return Duration::ZERO;
        }
        let round_trip = self.hosts[first].region.get_round_trip(self.hosts[second].region);
        let deviation =
            self.create_pair_rng(first, second).random_range(-DELAY_SPREAD..DELAY_SPREAD);
        Duration::from_micros((round_trip.as_micros() as f64 * (1.0 + deviation) / 2.0) as u64)
    }

    pub fn get_path(&self, first: usize, second: usize) -> Path {
        let loss_percent =
            self.hosts[first].link.loss_percent + self.hosts[second].link.loss_percent;
        Path { delay: self.get_delay(first, second), loss_percent }
    }

    /// The least propagation delay from `source` to each host, through any relays. Takes time
    /// quadratic in the number of hosts.
    pub fn get_shortest_delays(&self, source: usize) -> Vec<Duration> {
        let mut delays = vec![Duration::MAX; self.hosts.len()];
        delays[source] = Duration::ZERO;
        let mut unvisited: Vec<usize> = (0..delays.len()).collect();
        while let Some(position) =
            (0..unvisited.len()).min_by_key(|&position| delays[unvisited[position]])
        {
            let relay = unvisited.swap_remove(position);
            for &host in &unvisited {
                delays[host] = delays[host].min(delays[relay] + self.get_delay(relay, host));
            }
        }
        delays
    }

    /// The time of `byte_count` bytes on the slower of `source`'s uplink and `destination`'s
    /// downlink. With the shortest delay, it is the lower bound of their delivery.
    pub fn get_transfer_time(
        &self,
        source: usize,
        destination: usize,
        byte_count: u64,
    ) -> Duration {
        let up_mbit = self.hosts[source].link.up_mbit;
        get_transfer_time(byte_count, up_mbit.min(self.hosts[destination].link.down_mbit))
    }

    /// The seed of the losses among the datagrams that `host` sends.
    pub fn get_loss_seed(&self, host: usize) -> u64 {
        self.create_pair_rng(host, host).random()
    }

    /// Depends only on the seed and the unordered pair, so that no table of all pairs is needed.
    fn create_pair_rng(&self, first: usize, second: usize) -> SplitMix64 {
        let pair = (first.min(second) as u64) << 32 | first.max(second) as u64;
        SplitMix64::seed_from_u64(SplitMix64::seed_from_u64(self.seed).random::<u64>() ^ pair)
    }
}
