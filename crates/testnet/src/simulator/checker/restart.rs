//! P6: what a node has reported is on its disk after a crash, and it catches up before it answers.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cassowary_protocol::{ChainSnapshot, Node};
use cassowary_storage::ChainStore;
use cassowary_types::{
    Checkpoint, Epoch, Head, PayloadStatus, Root, Slot, Timestamp, get_start_slot,
};

use super::ConvergenceChecker;
use crate::simulator::SLOT_DURATION;
use crate::simulator::core_driver::CoreDriver;
use crate::simulator::ledger::Ledger;
use crate::simulator::network::Network;
use crate::simulator::scenario::{Directory, HostIndex};

/// A start within this time of the last report that the keys directory records may be a quick
/// restart: four whole slots, and the parts of a slot at both ends.
const MAX_QUICK_RESTART_GAP: Duration = SLOT_DURATION.saturating_mul(5);

#[derive(Clone, Default)]
struct HostRecord {
    /// The host's clock at the last report that its keys directory, and its backup, can record.
    report_time: Option<Timestamp>,
    backup_report_time: Option<Timestamp>,
    /// The slot of the last reported head.
    head_slot: Slot,
    /// Whether the keys directory was replaced after the last report.
    are_keys_replaced: bool,
    /// The reported finality that the data directory and the keys directory must still hold.
    data_epoch: Epoch,
    keys_epoch: Epoch,
    /// The unfinalized blocks that the host has reported full.
    full_blocks: BTreeSet<(Slot, Root)>,
    /// Whether the data directory may have lost what it held.
    is_damaged: bool,
    /// Each damaged file allows one repair.
    allowed_repair_count: usize,
    /// Until the first report: the start time, and the heads that the other hosts had then.
    start: Option<(Timestamp, Vec<(HostIndex, Head)>)>,
}

pub struct RestartChecker {
    hosts: Vec<HostRecord>,
    last_start_time: Timestamp,
}

impl RestartChecker {
    pub fn new(host_count: usize) -> Self {
        Self { hosts: vec![HostRecord::default(); host_count], last_start_time: Timestamp::ZERO }
    }

    pub fn record_start(&mut self, host: HostIndex, heads: Vec<(HostIndex, Head)>, now: Timestamp) {
        self.hosts[host].start = Some((now, heads));
        self.last_start_time = now;
    }

    pub fn record_stop(&mut self, host: HostIndex) {
        for (_, heads) in self.hosts.iter_mut().filter_map(|record| record.start.as_mut()) {
            heads.retain(|(peer, _)| *peer != host);
        }
    }

    pub fn record_directories(&mut self, host: HostIndex, data: Directory, keys: Directory) {
        let record = &mut self.hosts[host];
        if data != Directory::Current {
            (record.data_epoch, record.full_blocks) = Default::default();
        }
        if keys != Directory::Current {
            (record.keys_epoch, record.are_keys_replaced) = (0, true);
            record.report_time = record.backup_report_time.filter(|_| keys == Directory::Old);
        }
    }

    pub fn record_backup(&mut self, host: HostIndex) {
        self.hosts[host].backup_report_time = self.hosts[host].report_time;
    }

    pub fn may_restart_quickly(&self, host: HostIndex, clock: Timestamp) -> bool {
        self.hosts[host].report_time.is_some_and(|time| clock <= time + MAX_QUICK_RESTART_GAP)
    }

    /// Returns whether the keys directory can record a report at or after `time`.
    pub fn has_report_since(&self, host: HostIndex, time: Timestamp) -> bool {
        self.hosts[host].report_time >= Some(time)
    }

    pub fn take_are_keys_replaced(&mut self, host: HostIndex) -> bool {
        std::mem::take(&mut self.hosts[host].are_keys_replaced)
    }

    /// Checks the first head after a start. `known_slot` is the head slot of the host's evidence.
    pub fn check_first_head(&self, host: HostIndex, head: Head, known_slot: Slot) -> Result<()> {
        let last_slot = self.hosts[host].head_slot;
        ensure!(
            head.slot >= last_slot.min(known_slot),
            "P6: the first head is {head:?}, after one of slot {last_slot} before the start"
        );
        Ok(())
    }

    pub fn record_damage(&mut self, host: HostIndex) {
        self.hosts[host].is_damaged = true;
        self.hosts[host].allowed_repair_count += 1;
    }

    pub fn check_repair(&mut self, host: HostIndex) -> Result<()> {
        let count = &mut self.hosts[host].allowed_repair_count;
        *count = count.checked_sub(1).context("P6: repaired its chain, but no file was damaged")?;
        Ok(())
    }

    pub fn check_recovery(
        &self,
        host: HostIndex,
        store: &ChainStore,
        finality_floor: Option<Checkpoint>,
        ledger: &Ledger,
    ) -> Result<()> {
        let HostRecord { data_epoch, keys_epoch, full_blocks, is_damaged, .. } = &self.hosts[host];
        let (finalized, floor) =
            (store.get_finalized().unwrap_or_default(), finality_floor.unwrap_or_default());
        ensure!(
            finalized.epoch >= *data_epoch || *is_damaged,
            "P6: reported epoch {data_epoch} as finalized, but stored {finalized}"
        );
        ensure!(
            floor.epoch >= *keys_epoch,
            "P6: reported epoch {keys_epoch} as finalized, but the floor is {floor}"
        );
        for (slot, root) in full_blocks
            .iter()
            .filter(|(_, root)| !is_damaged && ledger.has_checkpoint(*root, finalized))
        {
            ensure!(
                store.read_payload(*root)?.is_some(),
                "P6: reported {root} of slot {slot} as full, but lost its payload"
            );
        }
        Ok(())
    }

    pub fn check_report(
        &mut self,
        node: &Node,
        snapshot: &ChainSnapshot,
        clock: Timestamp,
        driver: &CoreDriver,
        convergence: &ConvergenceChecker,
        network: &mut Network,
    ) -> Result<()> {
        let (record, head) = (&mut self.hosts[driver.host], snapshot.head);
        (record.report_time, record.head_slot) = (Some(clock), head.slot);
        let finalized = &snapshot.finalized;
        if record.data_epoch != finalized.checkpoint.epoch {
            record.full_blocks.retain(|(slot, _)| *slot >= finalized.block.message.slot);
        }
        (record.data_epoch, record.keys_epoch) =
            (finalized.checkpoint.epoch, finalized.checkpoint.epoch);
        if head.payload_status == PayloadStatus::Full {
            record.full_blocks.insert((head.slot, head.root));
        }

        let Some((start_time, mut heads)) = record.start.take() else { return Ok(()) };
        if convergence.heal_time.is_none_or(|time| time > start_time)
            || convergence.is_disturbed(driver.host)
        {
            return Ok(());
        }
        // The promise relies on one honest, current peer.
        heads.retain(|(peer, _)| driver.is_connected(*peer) && !convergence.is_disturbed(*peer));
        let is_imported = |(_, head): &(_, Head)| {
            head.slot <= get_start_slot(finalized.checkpoint.epoch)
                || node.get_chain().get_block(head.root).is_some_and(|block| block.is_connected)
        };
        ensure!(
            heads.is_empty() || heads.iter().any(is_imported),
            "P6: reported {head:?} before it imported one of its peers' heads {heads:?}"
        );
        network.counters.add("checked_catch_ups", (!heads.is_empty()).into());
        // In an outage, the first host to return waits for as long as its peers are down.
        for (name, time) in [
            ("max_catch_up_ms", start_time),
            ("max_catch_up_after_last_start_ms", self.last_start_time),
        ] {
            network.counters.record_maximum(name, (network.now - time).as_millis() as u64);
        }
        Ok(())
    }
}
