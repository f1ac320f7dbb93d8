//! P5: while the links work, the honest nodes' heads never differ for longer than two slots.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cassowary_protocol::ChainSnapshot;
use cassowary_types::{Slot, Timestamp, get_start_slot};

use crate::simulator::SLOT_DURATION;
use crate::simulator::adversary::MAX_FLOOD_LEAD_SLOTS;
use crate::simulator::network::Network;
use crate::simulator::scenario::{HostIndex, HostSet};

const HEAD_TIMEOUT: Duration = SLOT_DURATION.saturating_mul(2);
/// Equal digests show that every block, payload and vote was repaired, which no promise times.
const DIGEST_TIMEOUT: Duration = SLOT_DURATION.saturating_mul(4);

pub struct ConvergenceChecker {
    /// `None` during a partition or a link fault.
    pub heal_time: Option<Timestamp>,
    /// Whether the adversary sends different messages to different nodes.
    pub is_attacked: bool,
    /// Whether some hosts are connected to the others only through disturbed ones, which is a partition.
    pub is_split_by_relays: bool,
    /// The hosts that are paused, or whose clock is or was wrong.
    disturbed_hosts: HostSet,
    /// The last slot of the latest flood, or `Slot::MAX` during one. Each node drops other messages of a flood, and
    /// fetches them slower than they arrive, so digests are equal again only once finality has pruned them.
    flood_end_slot: Option<Slot>,
    /// Since when the heads, and the digests, have differed.
    disagreement_times: [Option<Timestamp>; 2],
}

impl ConvergenceChecker {
    pub fn new() -> Self {
        Self {
            heal_time: Some(Timestamp::ZERO),
            is_attacked: false,
            is_split_by_relays: false,
            disturbed_hosts: HostSet::default(),
            flood_end_slot: None,
            disagreement_times: [None; 2],
        }
    }

    pub fn set_disturbed_hosts(&mut self, hosts: HostSet) {
        // Only a host that returns needs time to catch up.
        if (std::mem::replace(&mut self.disturbed_hosts, hosts) | hosts) != hosts {
            self.disagreement_times = [None; 2];
        }
    }

    pub fn set_flooded(&mut self, is_flooded: bool, slot: Slot) {
        let end_slot =
            self.flood_end_slot.map(|end_slot| end_slot.min(slot + MAX_FLOOD_LEAD_SLOTS));
        self.flood_end_slot = if is_flooded { Some(Slot::MAX) } else { end_slot };
    }

    pub fn is_disturbed(&self, host: HostIndex) -> bool {
        self.disturbed_hosts.contains(host)
    }

    /// Yields the hosts that report a head and have no fault.
    pub fn iter_undisturbed<'a>(
        &'a self,
        snapshots: &'a [Option<Arc<ChainSnapshot>>],
    ) -> impl Iterator<Item = (HostIndex, &'a ChainSnapshot)> + Clone {
        let snapshots = snapshots.iter().enumerate().filter(|(host, _)| !self.is_disturbed(*host));
        snapshots.filter_map(|(host, snapshot)| Some((host, snapshot.as_deref()?)))
    }

    pub fn check_agreement(
        &mut self,
        snapshots: &[Option<Arc<ChainSnapshot>>],
        network: &mut Network,
    ) -> Result<()> {
        if self.heal_time.is_none() || self.is_attacked || self.is_split_by_relays {
            self.disagreement_times = [None; 2];
            return Ok(());
        }
        let (now, hosts) = (network.now, self.iter_undisturbed(snapshots));
        let [head_duration, digest_duration] =
            self.disagreement_times.map(|time| now - time.unwrap_or(now));
        let describe = || {
            let lines = hosts.clone().map(|(host, snapshot)| {
                let ChainSnapshot { head, view_slot, view_digest, .. } = snapshot;
                format!("\n  host {host}: {head:?}, view slot {view_slot}, digest {view_digest:#}")
            });
            lines.collect::<String>()
        };
        ensure!(
            head_duration <= HEAD_TIMEOUT,
            "P5: heads differ for {head_duration:?}:{}",
            describe()
        );
        ensure!(
            digest_duration <= DIGEST_TIMEOUT,
            "P5: view digests differ for {digest_duration:?}:{}",
            describe()
        );
        network
            .counters
            .record_maximum("max_head_disagreement_ms", head_duration.as_millis() as u64);

        let is_flood_pruned = self.flood_end_slot.map(|end_slot| {
            hosts.clone().all(|(_, it)| get_start_slot(it.finalized.checkpoint.epoch) >= end_slot)
        });
        if is_flood_pruned == Some(true) {
            network.counters.increment("digest_checks_after_floods");
        }
        let mut pairs = hosts.clone().zip(hosts.skip(1)).map(|(left, right)| (left.1, right.1));
        let do_heads_differ = pairs.clone().any(|(left, right)| left.head != right.head);
        let do_digests_differ = is_flood_pruned != Some(false)
            && pairs.any(|(left, right)| left.view_digest != right.view_digest);
        drop(pairs);
        if !do_heads_differ && head_duration > SLOT_DURATION / 2 {
            tracing::debug!(?head_duration, "heads are equal again");
        }
        for (time, is_different) in
            self.disagreement_times.iter_mut().zip([do_heads_differ, do_digests_differ])
        {
            *time = time.or(Some(now)).filter(|_| is_different);
        }
        Ok(())
    }
}
