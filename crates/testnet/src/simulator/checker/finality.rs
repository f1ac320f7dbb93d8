//! P2: one finalized chain, which no head leaves and no node goes back on.

use anyhow::{Context, Result, ensure};
use cassowary_protocol::{ChainEvent, ChainSnapshot};
use cassowary_types::{
    Checkpoint, Epoch, PayloadStatus, Root, Slot, TreeHash, get_epoch, get_start_slot,
};

use super::evidence::Progress;
use crate::simulator::fixture::Fixture;
use crate::simulator::ledger::Ledger;
use crate::simulator::scenario::HostIndex;

pub struct FinalityChecker {
    /// By slot, up to the first slot of the highest finalized epoch: the last block at or before it.
    roots: Vec<Root>,
    /// By host: the highest epoch that it has reported, on whichever directories.
    reported_epochs: Vec<Epoch>,
    /// By host: the same for the finalized header of its light-client updates.
    light_client_slots: Vec<Slot>,
}

impl FinalityChecker {
    pub fn new(fixture: &Fixture, host_count: usize, ledger: &Ledger) -> Result<Self> {
        let mut checker = Self {
            roots: vec![fixture.genesis.checkpoint.root],
            reported_epochs: vec![0; host_count],
            light_client_slots: vec![0; host_count],
        };
        checker.add_checkpoint(fixture.finalized.checkpoint, ledger)?;
        Ok(checker)
    }

    pub fn get_end_slot(&self) -> Slot {
        self.roots.len() as Slot
    }

    pub fn get_root(&self, slot: Slot) -> Option<Root> {
        self.roots.get(slot as usize).copied()
    }

    /// `epoch` must be finalized.
    pub fn get_checkpoint(&self, epoch: Epoch) -> Checkpoint {
        Checkpoint { epoch, root: self.roots[get_start_slot(epoch) as usize] }
    }

    pub fn get_highest(&self) -> Checkpoint {
        self.get_checkpoint(get_epoch(self.get_end_slot() - 1))
    }

    /// Returns the branch of the finalized block `root` that its finalized child extends.
    pub fn find_child_status(&self, root: Root, ledger: &Ledger) -> Result<PayloadStatus> {
        let later_roots = self.roots.iter().skip(ledger.get_block(root)?.slot as usize);
        let child_root = later_roots.copied().find(|other| *other != root);
        ledger.get_parent_status(
            ledger.get_block(child_root.context("the block's child is not finalized")?)?,
        )
    }

    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint, ledger: &Ledger) -> Result<()> {
        let highest = self.get_highest();
        if checkpoint.epoch > highest.epoch && ledger.has_checkpoint(checkpoint.root, highest) {
            let state = &ledger.get_block(checkpoint.root)?.state;
            ensure!(
                ledger.get_config(state).schedule == ledger.config.schedule,
                "P2: finalized {checkpoint}, which does not follow the schedule"
            );
            let first_slot = self.roots.len();
            self.roots.resize(get_start_slot(checkpoint.epoch) as usize + 1, Root::ZERO);
            let mut end_slot = self.roots.len();
            for known in ledger.iter_ancestors(checkpoint.root) {
                let start_slot = first_slot.max(known.slot as usize);
                self.roots[start_slot..end_slot].fill(known.root);
                end_slot = start_slot;
                if end_slot == first_slot {
                    break;
                }
            }
        }
        let is_compatible =
            self.get_root(get_start_slot(checkpoint.epoch)) == Some(checkpoint.root);
        ensure!(is_compatible, "P2: finalized {checkpoint}, which conflicts with {highest}");
        Ok(())
    }

    /// Returns whether `held` is at least all that `host` has reported.
    pub fn covers_reports(&self, host: HostIndex, held: Progress) -> bool {
        self.reported_epochs[host] <= held.finalized_epoch
            && self.light_client_slots[host] <= held.light_client_slot
    }

    /// Requires no more than `known` of `host`. Returns whether it has reported a later epoch.
    pub fn limit_reports(&mut self, host: HostIndex, known: Progress) -> bool {
        let (epoch, slot) = (self.reported_epochs[host], self.light_client_slots[host]);
        self.reported_epochs[host] = epoch.min(known.finalized_epoch);
        self.light_client_slots[host] = slot.min(known.light_client_slot);
        epoch > known.finalized_epoch
    }

    /// Checks the finality updates in `events`, and then that of `snapshot`.
    pub fn check_light_client_updates(
        &mut self,
        host: HostIndex,
        events: &[ChainEvent],
        snapshot: &ChainSnapshot,
    ) -> Result<()> {
        let updates = events.iter().filter_map(|event| match event {
            ChainEvent::FinalityUpdate(update) => Some(update),
            _ => None,
        });
        for update in updates.chain(&snapshot.finality_update) {
            let header = &update.finalized_header.beacon;
            let slot = header.slot;
            let previous_slot = std::mem::replace(&mut self.light_client_slots[host], slot);
            ensure!(
                slot >= previous_slot,
                "P2: light-client finality reverted from slot {previous_slot} to {slot}"
            );
            ensure!(
                slot == previous_slot || self.get_root(slot) == Some(header.tree_hash_root()),
                "P2: a light-client update names a block of slot {slot} that is not finalized"
            );
        }
        Ok(())
    }

    pub fn check_report(
        &mut self,
        host: HostIndex,
        snapshot: &ChainSnapshot,
        ledger: &Ledger,
    ) -> Result<()> {
        let (finalized, head) = (snapshot.finalized.checkpoint, snapshot.head);
        self.add_checkpoint(finalized, ledger)?;
        let previous_epoch = std::mem::replace(&mut self.reported_epochs[host], finalized.epoch);
        ensure!(
            finalized.epoch >= previous_epoch,
            "P2: finality reverted from epoch {previous_epoch} to {finalized}"
        );
        let is_descendant = ledger.has_checkpoint(head.root, finalized);
        ensure!(is_descendant, "P2: {head:?} conflicts with the finalized checkpoint {finalized}");
        Ok(())
    }
}
