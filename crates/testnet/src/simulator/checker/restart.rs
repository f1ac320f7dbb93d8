//! P6: what a node has reported is on its disk after a crash, and it catches up before it answers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use cassowary_protocol::{ChainSnapshot, Node};
use cassowary_storage::{BlockKey, ChainStore};
use cassowary_types::{
    Checkpoint, Epoch, Head, NetworkConfig, PayloadStatus, Root, Slot, Timestamp, get_start_slot,
};

use super::ConvergenceChecker;
use super::evidence::StartKind;
use crate::simulator::SLOT_DURATION;
use crate::simulator::core_driver::CoreDriver;
use crate::simulator::ledger::Ledger;
use crate::simulator::network::Network;
use crate::simulator::scenario::{Directory, HostIndex};

const QUICK_RESTART_SLOTS: Slot = 4;

/// How a host's keys directory was replaced, and what the host can know of that.
pub struct Restore {
    /// The time from which the directory lacks the host's signatures.
    pub loss_time: Timestamp,
    /// Whether the host has lost power since its last answer, and so has no marker.
    pub is_rebooted: bool,
    /// Whether a snapshot has replaced the directory, which leaves no trace on the disk.
    pub is_snapshot: bool,
}

#[derive(Clone, Default)]
struct HostRecord {
    /// From a replacement of the keys directory to the next answer: the time from which it lacks signatures.
    loss_time: Option<Timestamp>,
    /// The `loss_time` after a restore of the backup.
    backup_loss_time: Timestamp,
    /// The host's clock when it last had an answer, unless it has lost power since.
    answer_time: Option<Timestamp>,
    is_rebooted: bool,
    /// Whether the keys directory has been emptied, or replaced by a copy of its files, since the last answer.
    is_copied: bool,
    /// The slot of the last reported head.
    head_slot: Slot,
    /// From the end of a wait to the next reported head: the head slot of the evidence.
    known_slot: Slot,
    /// The reported finality that the data directory and the keys directory must still hold.
    data_epoch: Epoch,
    keys_epoch: Epoch,
    /// The unfinalized blocks that the host has reported full.
    full_blocks: BTreeSet<(Slot, Root)>,
    /// Whether the chain store has been damaged since it was last opened.
    is_damaged: bool,
    /// The payloads that damage has made unreadable.
    damaged_payloads: BTreeSet<BlockKey>,
    /// Each damaged file allows one repair.
    allowed_repair_count: usize,
    /// Until the first report: the start time, and the heads that the other hosts had then.
    start: Option<(Timestamp, Vec<(HostIndex, Head)>)>,
}

pub struct RestartChecker {
    hosts: Vec<HostRecord>,
    last_start_time: Timestamp,
    has_file_backups: bool,
}

impl RestartChecker {
    pub fn new(host_count: usize, has_file_backups: bool) -> Self {
        Self {
            hosts: vec![HostRecord::default(); host_count],
            last_start_time: Timestamp::ZERO,
            has_file_backups,
        }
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
            let is_empty = keys == Directory::Empty;
            record.loss_time =
                Some(if is_empty { Timestamp::ZERO } else { record.backup_loss_time });
            (record.keys_epoch, record.is_copied) = (0, is_empty || self.has_file_backups);
        }
    }

    pub fn forget_reports(&mut self, host: HostIndex) {
        (self.hosts[host].head_slot, self.hosts[host].loss_time) = (0, None);
    }

    pub fn record_power_loss(&mut self, host: HostIndex) {
        (self.hosts[host].answer_time, self.hosts[host].is_rebooted) = (None, true);
    }

    pub fn record_backup(&mut self, host: HostIndex, now: Timestamp) {
        self.hosts[host].backup_loss_time = self.hosts[host].loss_time.unwrap_or(now);
    }

    /// Call it when a restore has changed the contents of the keys directory, which its markers then contradict.
    pub fn record_rollback(&mut self, host: HostIndex) {
        self.hosts[host].answer_time = None;
    }

    /// `time` is the later of the host's clock and the true time.
    pub fn classify_start(
        &self,
        host: HostIndex,
        time: Timestamp,
        config: &NetworkConfig,
    ) -> StartKind {
        let get_age =
            |answer_time| config.get_slot_at(time).saturating_sub(config.get_slot_at(answer_time));
        match self.hosts[host].answer_time.filter(|_| !self.hosts[host].is_copied) {
            Some(answer_time) if get_age(answer_time) < QUICK_RESTART_SLOTS => StartKind::Quick,
            _ => StartKind::Ordinary,
        }
    }

    /// Returns the replacement of the keys directory of `host` since the last call.
    pub fn take_restore(&mut self, host: HostIndex) -> Option<Restore> {
        let HostRecord { loss_time, is_rebooted, is_copied, .. } = &mut self.hosts[host];
        let (is_rebooted, is_snapshot) = (*is_rebooted, !*is_copied);
        loss_time.take().map(|loss_time| Restore { loss_time, is_rebooted, is_snapshot })
    }

    /// Checks the reported `head`. At the end of a wait, `known_slot` limits the slot that it owes.
    pub fn check_head(
        &mut self,
        host: HostIndex,
        head: Option<Head>,
        known_slot: Option<Slot>,
    ) -> Result<()> {
        let record = &mut self.hosts[host];
        record.known_slot = known_slot.unwrap_or(record.known_slot);
        let Some(head) = head else { return Ok(()) };
        let last_slot = std::mem::replace(&mut record.head_slot, head.slot);
        ensure!(
            head.slot >= last_slot.min(std::mem::take(&mut record.known_slot)),
            "P6: the first head is {head:?}, after one of slot {last_slot} before the start"
        );
        Ok(())
    }

    pub fn record_damage(&mut self, host: HostIndex) {
        self.hosts[host].is_damaged = true;
        self.hosts[host].allowed_repair_count += 1;
    }

    pub fn record_payload_damage(&mut self, host: HostIndex, payloads: &BTreeSet<BlockKey>) {
        self.hosts[host].damaged_payloads.extend(payloads);
        self.hosts[host].allowed_repair_count += usize::from(!payloads.is_empty());
    }

    pub fn check_repair(&mut self, host: HostIndex) -> Result<()> {
        let count = &mut self.hosts[host].allowed_repair_count;
        *count = count.checked_sub(1).context("P6: repaired its chain, but no file was damaged")?;
        Ok(())
    }

    pub fn check_recovery(
        &mut self,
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
            .difference(&self.hosts[host].damaged_payloads)
            .filter(|(_, root)| !is_damaged && ledger.has_checkpoint(*root, finalized))
        {
            ensure!(
                store.read_payload(*root)?.is_some(),
                "P6: reported {root} of slot {slot} as full, but lost its payload"
            );
        }
        // What the host reports from now on must be durable again.
        let record = &mut self.hosts[host];
        if std::mem::take(&mut record.is_damaged) {
            (record.data_epoch, record.full_blocks) = Default::default();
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
        (record.answer_time, record.is_rebooted, record.is_copied) = (Some(clock), false, false);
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
        // After a heal during the wait, peers get the time of P5 to deliver their heads.
        let is_healing = |time| time > start_time && network.now < time + 2 * SLOT_DURATION;
        if convergence.heal_time.is_none_or(is_healing) || convergence.is_disturbed(driver.host) {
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
