//! Moves the eligible groups of expired epochs out of memory, and back when a message touches one.
//! Their weights stay counted, so no head needs them.

use std::collections::BTreeMap;
use std::ops::Range;

use cassowary_types::{Epoch, Slot};

use super::{VoteStore, get_key_range, sort_by_committee};
use crate::spill::{CommitteeTable, SpilledVotes};
use crate::vote_group::{Group, GroupKey, GroupRecord};

impl VoteStore {
    /// Makes the groups of `epoch` resident, and queues the epoch to be spilled.
    pub(super) fn load_epoch(&mut self, epoch: Epoch) {
        if let Some(spilled) = self.spilled_epochs.remove(&epoch) {
            let groups = self.read_groups(&spilled);
            self.groups.extend(groups);
        }
        let is_spilling = self.spill.get_resident_epoch_count() < usize::MAX;
        if is_spilling && !self.spill_queue.contains(&epoch) {
            self.spill_queue.push_back(epoch);
        }
    }

    /// Spills the epochs that have been queued the longest, down to the limit.
    pub fn spill_excess_epochs(&mut self) {
        while self.spill_queue.len() > self.spill.get_resident_epoch_count()
            && let Some(epoch) = self.spill_queue.pop_front()
        {
            // Pruning can move the vote window back over a queued epoch.
            if self.parameters.get_start_slot(epoch) < self.get_window_start() {
                self.spill_epoch(epoch);
            }
        }
    }

    /// Calls `visit` once for each spilled epoch, with only its groups in `self.groups`.
    pub(super) fn edit_spilled_epochs(&mut self, mut visit: impl FnMut(&mut Self)) {
        let mut resident_groups = std::mem::take(&mut self.groups);
        let resident_stale_keys = std::mem::take(&mut self.stale_keys);
        for (epoch, spilled) in std::mem::take(&mut self.spilled_epochs) {
            self.groups = self.read_groups(&spilled);
            visit(self);
            self.spill_epoch(epoch);
            resident_groups.extend(std::mem::take(&mut self.groups));
        }
        (self.groups, self.stale_keys) = (resident_groups, resident_stale_keys);
    }

    pub fn visit_groups(&self, mut visit: impl FnMut(&GroupKey, &Group)) {
        let mut visit_all = |groups: &BTreeMap<GroupKey, Box<Group>>| {
            groups.iter().for_each(|(key, group)| visit(key, group))
        };
        visit_all(&self.groups);
        self.spilled_epochs.values().for_each(|spilled| visit_all(&self.read_groups(spilled)));
    }

    /// Drops the groups before `slot`, which starts an epoch before the vote window. Their weights
    /// stay counted. Included votes that still wait for their block or payload are kept.
    pub fn remove_groups_before(&mut self, slot: Slot) {
        self.compute_digest();
        self.spilled_epochs = self.spilled_epochs.split_off(&self.parameters.get_epoch(slot));
        let keys = get_key_range(0..slot);
        self.groups
            .extract_if(keys, |_, it| it.node.is_some() || !it.has_inclusions())
            .for_each(drop);
        self.waiting.retain(|_, keys| {
            keys.retain(|key| self.groups.contains_key(key));
            !keys.is_empty()
        });
    }

    /// Counts the spilled groups before `end_slot` again.
    pub(super) fn apply_spilled_groups(&mut self, end_slot: Slot) {
        let window_start = self.get_window_start();
        for (_, spilled) in self.spilled_epochs.range(..=self.parameters.get_epoch(end_slot)) {
            for (key, group) in sort_by_committee(&self.read_groups(spilled), 0..end_slot) {
                group.apply_counted(key, window_start, &mut self.latest);
            }
        }
    }

    fn get_epoch_slots(&self, epoch: Epoch) -> Range<Slot> {
        self.parameters.get_start_slot(epoch)..self.parameters.get_start_slot(epoch + 1)
    }

    /// Waiting groups stay resident, because `waiting` refers to them.
    fn spill_epoch(&mut self, epoch: Epoch) {
        self.compute_digest();
        let mut committees = CommitteeTable::default();
        let keys = get_key_range(self.get_epoch_slots(epoch));
        let records: Vec<_> = (self.groups.range(keys.clone()))
            .filter_map(|(key, group)| group.to_record(key, &mut committees))
            .collect();
        if !records.is_empty()
            && let Some(bytes) = self.spill.write(records)
        {
            self.groups.extract_if(keys, |_, group| group.node.is_some()).for_each(drop);
            self.spilled_epochs.insert(epoch, SpilledVotes { bytes, committees });
        }
    }

    fn read_groups(&self, spilled: &SpilledVotes) -> BTreeMap<GroupKey, Box<Group>> {
        let records = self.spill.read::<GroupRecord>(&*spilled.bytes).into_iter();
        records.map(|record| record.into_group(&spilled.committees)).collect()
    }
}
