//! Shares in a network of 10,000 nodes. See `docs/shares.md`.
//!
//! Real: the default share and its segments, address records, each node's `PeerManager` with its dials, hints and
//! transfer connections, and the `SearchPlanner` with its `Holders`.
//! Modelled: the chain, the disks and QUIC. A store is a set of segments, a read moves one payload over the pair's
//! round trip and slower link, and a segment of a share arrives in one step from any connected node that stores it.

mod network;
mod reads;

use std::fmt;

use cassowary_links::Region;
use cassowary_types::share::Segment;
use rand::seq::SliceRandom;

use self::network::ShareNetwork;
use crate::checker::Distribution;

/// The segment for which `Attack::OneSegment` picks its seeds.
const ATTACKED_SEGMENT: Segment = 7;
/// Reads of that segment, each from another node.
const ATTACKED_READ_COUNT: usize = 200;
/// The fraction of the nodes that are being replaced at a time.
const REPLACEMENT_DIVISOR: usize = 20;
const SURVIVAL_TRIAL_COUNT: usize = 100;

/// What a third of the identities claim. They have 30% of the stake, and withhold, trickle or forge every answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    None,
    /// The default share of their stake.
    DefaultShares,
    AllSegments,
    /// The smallest default share, with a seed that selects one segment.
    OneSegment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    None,
    /// Three regions with 55% of the nodes vanish, and the reads start at once.
    LostRegions,
    /// Each node leaves once its successor, which has its stake and a new seed, has fetched its share.
    Replacement,
    /// The stake moves to the nodes that had none, and the others leave once those have fetched their shares.
    MovedStake,
    /// Every node with stake has been at its disk reserve for the second half of the history.
    FullDisks,
    /// The same for the nodes whose share has every segment.
    FullLargestStakers,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ShareModelOptions {
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(64..))]
    pub nodes: u32,
    /// By default those of 1,080,000 slots.
    #[arg(long, default_value_t = 4219, value_parser = clap::value_parser!(u32).range(8..))]
    pub segments: u32,
    #[arg(long, default_value = "none")]
    pub attack: Attack,
    #[arg(long, default_value = "none")]
    pub disturbance: Disturbance,
    /// Above 1, nodes store fragments of an erasure code, and a read needs this many. No node implements that.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub fragments: u32,
    /// Divides the bytes that each node stores.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub storage_divisor: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

pub struct ShareModelReport {
    /// The copies of each segment on running honest nodes, in units of a whole segment.
    pub copies: Distribution,
    /// The segments with less than one such copy.
    pub lost_count: usize,
    /// Of one read of every segment. A read without an answer within a minute is a missing sample.
    pub read_ms: Distribution,
    pub attacked_read_ms: Option<Distribution>,
    pub dials_per_read: f64,
    /// The time in which each new or raised share was fetched.
    pub fetch_s: Distribution,
    /// For percentages of the nodes: how many random sets of so many honest survivors would lack a segment.
    pub loss_counts_by_survival: Vec<(usize, usize)>,
}

impl fmt::Display for ShareModelReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let figures = [
            ("copies", Some(self.copies)),
            ("read_ms", Some(self.read_ms)),
            ("attacked_read_ms", self.attacked_read_ms),
            ("fetch_s", Some(self.fetch_s)),
        ];
        for (name, figure) in figures {
            if let Some(Distribution { min, p50, p99, max, missing_count, .. }) =
                figure.filter(|it| it.sample_count > 0)
            {
                writeln!(
                    formatter,
                    "{name}: min {min:.1}, median {p50:.1}, p99 {p99:.1}, max {max:.1}, missing {missing_count}"
                )?;
            }
        }
        writeln!(
            formatter,
            "lost segments: {}; dials a read: {:.1}",
            self.lost_count, self.dials_per_read
        )?;
        write!(
            formatter,
            "trials of {SURVIVAL_TRIAL_COUNT} with a loss, by the percentage of survivors: {:?}",
            self.loss_counts_by_survival
        )
    }
}

/// Returns the seconds that each new or raised share took.
fn apply_disturbance(network: &mut ShareNetwork) -> Vec<f64> {
    let indices = Vec::from_iter(network.iter_honest_indices());
    match network.options.disturbance {
        Disturbance::None | Disturbance::FullDisks | Disturbance::FullLargestStakers => Vec::new(),
        Disturbance::LostRegions => {
            for index in 0..network.nodes.len() {
                let region = network.peers.topology.hosts[index].region;
                if matches!(region, Region::Europe | Region::AmericaWest | Region::Other)
                    && !network.nodes[index].is_hostile
                {
                    network.stop_node(index);
                }
            }
            Vec::new()
        }
        Disturbance::Replacement => {
            let parallel_count = network.nodes.len().div_ceil(REPLACEMENT_DIVISOR);
            network.fetch_shares(indices, parallel_count, |network, index| {
                (network.add_successor(index), Some(index))
            })
        }
        Disturbance::MovedStake => {
            let (stakers, followers): (Vec<_>, Vec<_>) =
                indices.into_iter().partition(|it| network.nodes[*it].stake > 0);
            let mut stakes = Vec::from_iter(stakers.iter().map(|it| network.nodes[*it].stake));
            let times = network.fetch_shares(followers, usize::MAX, |network, index| {
                network.add_stake(index, stakes.pop().unwrap_or(0));
                (index, None)
            });
            stakers.into_iter().for_each(|index| network.stop_node(index));
            times
        }
    }
}

pub fn run_share_model(options: ShareModelOptions) -> ShareModelReport {
    let mut network = ShareNetwork::start(options);
    let fetch_s = Distribution::new(apply_disturbance(&mut network));
    let mut survivors = Vec::from_iter(network.iter_honest_indices());
    let copies = network.count_copies(&survivors);
    let count_lost = |copies: &[f64]| copies.iter().filter(|count| **count < 1.0).count();
    let loss_counts_by_survival = [5, 2, 1].map(|percent| {
        let has_loss = |_: &usize| {
            let (sample, _) = survivors
                .partial_shuffle(&mut network.random, options.nodes as usize * percent / 100);
            count_lost(&network.count_copies(sample)) > 0
        };
        (percent, (0..SURVIVAL_TRIAL_COUNT).filter(has_loss).count())
    });
    let mut segments = Vec::from_iter(0..Segment::from(options.segments));
    segments.shuffle(&mut network.random);
    let earlier_dial_count = network.peers.holder_dial_count;
    let read_ms = Distribution::new(network.read_segments(segments));
    let dials_per_read =
        (network.peers.holder_dial_count - earlier_dial_count) as f64 / f64::from(options.segments);
    let attacked_read_ms = (options.attack == Attack::OneSegment).then(|| {
        Distribution::new(network.read_segments(vec![ATTACKED_SEGMENT; ATTACKED_READ_COUNT]))
    });
    ShareModelReport {
        lost_count: count_lost(&copies),
        copies: Distribution::new(copies),
        read_ms,
        attacked_read_ms,
        dials_per_read,
        fetch_s,
        loss_counts_by_survival: loss_counts_by_survival.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPTIONS: ShareModelOptions = ShareModelOptions {
        nodes: 400,
        segments: 64,
        attack: Attack::None,
        disturbance: Disturbance::None,
        fragments: 1,
        // Otherwise nearly every node of so small a network is connected to a holder.
        storage_divisor: 2,
        seed: 1,
    };

    #[test]
    fn every_segment_is_read_back_after_each_disturbance() {
        for (attack, disturbance) in [
            (Attack::AllSegments, Disturbance::LostRegions),
            (Attack::AllSegments, Disturbance::FullDisks),
            (Attack::AllSegments, Disturbance::FullLargestStakers),
            (Attack::DefaultShares, Disturbance::Replacement),
            (Attack::OneSegment, Disturbance::MovedStake),
        ] {
            let report = run_share_model(ShareModelOptions { attack, disturbance, ..OPTIONS });
            let figures = [Some(report.read_ms), Some(report.fetch_s), report.attacked_read_ms];
            let missing_count: usize = figures.iter().flatten().map(|it| it.missing_count).sum();
            assert!(
                report.lost_count == 0 && missing_count == 0,
                "{attack:?} {disturbance:?}\n{report}"
            );
            assert!(report.dials_per_read > 0.1, "{report}");
        }
    }

    #[test]
    fn false_announcements_take_no_segment_from_full_stakers() {
        let (attack, disturbance) = (Attack::AllSegments, Disturbance::FullDisks);
        let report =
            run_share_model(ShareModelOptions { nodes: 64, attack, disturbance, ..OPTIONS });
        assert_eq!((report.lost_count, report.read_ms.missing_count), (0, 0), "{report}");
    }

    #[test]
    fn lost_segment_fails_its_read() {
        let report =
            run_share_model(ShareModelOptions { nodes: 64, storage_divisor: 128, ..OPTIONS });
        assert!(
            report.lost_count > 0 && report.read_ms.missing_count >= report.lost_count,
            "{report}"
        );
    }
}
