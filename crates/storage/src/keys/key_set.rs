//! Keys that join and leave a signing record, with their signing histories.

use std::collections::HashSet;
use std::sync::Arc;

use cassowary_keystore::{Interchange, KeyHistory};
use cassowary_types::{Epoch, PublicKey, SecretKey, Slot, ValidatorIndex, get_epoch};

use super::copies::Table;
use super::key_table::{count_entries, create_public_entry, get_public_key, index_by_public_key};
use super::{KeyState, SlashingProtection, VoteBounds, get_max_source_epoch};

/// How far a history may be ahead of the clock. An export includes its fence, its reservation and the end of an
/// observation, and its clock can lead.
const MAX_HISTORY_LEAD_SLOTS: Slot = 8;
const MAX_HISTORY_LEAD_EPOCHS: Epoch = 4;

#[derive(Clone, Debug)]
pub struct KeyImport {
    pub secret_key: SecretKey,
    /// Of `secret_key`.
    pub public_key: PublicKey,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the signing history has the {field} {value}, but the clock's slot is {clock_slot} in epoch {}; check \
     the clock, or import the key when that time has come",
    get_epoch(*.clock_slot)
)]
pub struct FutureHistory {
    field: &'static str,
    value: u64,
    clock_slot: Slot,
}

/// Fails if `history` is far ahead of `clock_slot`. No import can be undone, and a record's keys share some bounds,
/// so such a history could stop other keys for as long.
pub fn check_history_time(history: KeyHistory, clock_slot: Slot) -> Result<(), FutureHistory> {
    let max_epoch = get_epoch(clock_slot) + MAX_HISTORY_LEAD_EPOCHS;
    let (source_epoch, target_epoch) = history.get_possible_vote_epochs().unwrap_or_default();
    let max_slot = clock_slot.saturating_add(MAX_HISTORY_LEAD_SLOTS);
    [
        ("block slot", history.block_slot.unwrap_or(0), max_slot),
        ("source_epoch", source_epoch, max_epoch),
        ("target_epoch", target_epoch, max_epoch),
    ]
    .into_iter()
    .find(|(_, value, max_value)| value > max_value)
    .map_or(Ok(()), |(field, value, _)| Err(FutureHistory { field, value, clock_slot }))
}

/// Returns whether a history that ends before `end_epoch` is that of a key that has just stopped. The key of an
/// older one can have moved to a third directory meanwhile.
fn is_recent(end_epoch: Epoch, clock_epoch: Epoch) -> bool {
    end_epoch.saturating_add(1) >= clock_epoch
}

/// Returns the `bounds` of a key after the import of its `history`.
fn apply_history(bounds: VoteBounds, history: KeyHistory, clock_epoch: Epoch) -> VoteBounds {
    let (source_epoch, min_target_epoch) =
        history.vote_epochs.map_or((0, 0), |(source, target)| (source, target.saturating_add(1)));
    let mut bounds = bounds.raise_to(source_epoch, min_target_epoch);
    if let Some(epoch) = history.fence_source_epoch.filter(|it| *it > bounds.min_source_epoch) {
        bounds.fence_source_epoch = bounds.fence_source_epoch.max(epoch);
        bounds.is_suspect = true;
    }
    if bounds.state != KeyState::Active {
        // The key's activation then forbids the slots of its blocks.
        bounds = bounds.raise_to(0, history.block_slot.map_or(0, |slot| get_epoch(slot) + 1));
    }
    let is_idle = history.get_end_epoch().is_some_and(|epoch| is_recent(epoch, clock_epoch));
    match bounds.state {
        KeyState::Added if is_idle => bounds.mark_suspect(KeyState::Imported),
        _ => bounds,
    }
}

impl SlashingProtection {
    /// Yields the directory's keys with their entries, first those that have an index.
    fn iter_entries(&self) -> impl Iterator<Item = (Option<ValidatorIndex>, &SecretKey, usize)> {
        let keys = self.keys.iter().zip(&self.entries);
        let other_keys = self.pending_keys.iter().chain(&self.exported_keys);
        keys.map(|(key, entry)| (Some(key.index), &key.secret_key, *entry as usize))
            .chain(other_keys.map(|(key, entry)| (None, key, *entry as usize)))
    }

    /// Yields each key of the directory, with its validator index if that is known.
    pub fn iter_keys(
        &self,
    ) -> impl Iterator<Item = (PublicKey, Option<ValidatorIndex>, &SecretKey)> {
        let table = &self.store.table.bytes;
        self.iter_entries().map(|(index, key, entry)| (get_public_key(table, entry), index, key))
    }

    /// Yields the public keys that are in `state`.
    pub fn iter_keys_in_state(&self, state: KeyState) -> impl Iterator<Item = PublicKey> {
        let (table, bounds) = (&self.store.table.bytes, &self.store.record.vote_bounds);
        (self.iter_entries().map(|(_, _, entry)| entry))
            .filter(move |entry| bounds.get_bounds(*entry).is_some_and(|it| it.state == state))
            .map(|entry| get_public_key(table, entry))
    }

    pub fn get_public_key(&self, index: ValidatorIndex) -> Option<PublicKey> {
        Some(get_public_key(&self.store.table.bytes, self.find_entry(index)?))
    }

    /// Adds those of `imports` that the directory lacks or has exported, and returns for each whether it has. They are
    /// suspect, and pending until `assign_indices`. Every one of `histories` then binds its key, present or not.
    pub fn import_keys(
        &mut self,
        imports: &[KeyImport],
        histories: &Interchange,
        clock_slot: Slot,
    ) -> Vec<bool> {
        let exported_keys: HashSet<_> = self.iter_keys_in_state(KeyState::Exported).collect();
        let public_keys = imports.iter().map(|it| it.public_key);
        self.remove_keys(&public_keys.filter(|key| exported_keys.contains(key)).collect());
        let mut present_keys: HashSet<_> = self.iter_keys().map(|(key, ..)| key).collect();
        let are_new = Vec::from_iter(imports.iter().map(|it| present_keys.insert(it.public_key)));
        let new_imports = imports.iter().zip(&are_new).filter(|it| *it.1).map(|it| it.0);
        let keys = new_imports.clone().map(|it| (None, it.secret_key.clone())).collect();
        let public_keys = Vec::from_iter(new_imports.map(|it| it.public_key));
        self.attach_keys(keys, Some(&public_keys)).expect("the keys are new, and have no index");
        self.import_histories(histories, get_epoch(clock_slot));
        are_new
    }

    fn import_histories(&mut self, histories: &Interchange, clock_epoch: Epoch) {
        let entries = index_by_public_key(&self.store.table.bytes);
        let mut table = self.store.table.bytes.clone();
        for (public_key, history) in histories.iter() {
            let entry = entries.get(&public_key).map_or(count_entries(&table), |it| *it as usize);
            if entry == count_entries(&table) {
                table.extend(create_public_entry(&public_key));
                self.update_entry(entry, |bounds| bounds.mark_suspect(KeyState::Removed));
            }
            self.update_entry(entry, |bounds| apply_history(bounds, history, clock_epoch));
            let Some(slot) = history.block_slot else { continue };
            self.reserve_slot(slot);
            let bounds = self.store.record.vote_bounds.get_bounds(entry);
            if bounds.is_some_and(|it| it.state == KeyState::Active) {
                self.next_block_slot = self.next_block_slot.max(slot.saturating_add(1));
            }
        }
        if table.len() > self.store.table.bytes.len() {
            self.store.table = Arc::new(Table::new(table));
        }
    }

    /// Removes `public_keys` from the directory, and returns those that it had. They keep their bounds.
    pub fn remove_keys(&mut self, public_keys: &HashSet<PublicKey>) -> HashSet<PublicKey> {
        let table = self.store.table.clone();
        let keys =
            self.iter_entries().map(|(index, key, entry)| ((index, key.clone()), entry as u32));
        let get_key = |entry: u32| get_public_key(&table.bytes, entry as usize);
        let (removed_keys, other_keys): (Vec<_>, Vec<_>) =
            keys.partition(|(_, entry)| public_keys.contains(&get_key(*entry)));
        (self.keys, self.entries, self.pending_keys, self.exported_keys) = Default::default();
        self.insert_keys(other_keys.into_iter());
        for (_, entry) in &removed_keys {
            self.update_entry(*entry as usize, |bounds| VoteBounds {
                // An observation hides how long ago another process has signed.
                is_suspect: bounds.is_suspect || bounds.state != KeyState::Active,
                state: KeyState::Removed,
                ..bounds
            });
        }
        removed_keys.into_iter().map(|(_, entry)| get_key(entry)).collect()
    }

    /// Makes the imported keys whose history is no longer recent in `clock_epoch` count as added without one.
    pub fn expire_histories(&mut self, clock_epoch: Epoch) {
        self.update_groups(|bounds| match bounds.state {
            KeyState::Imported if !is_recent(bounds.min_target_epoch, clock_epoch) => {
                bounds.mark_suspect(KeyState::Added)
            }
            _ => bounds,
        });
    }

    /// States that `public_keys` can sign elsewhere from now on. If the export `has_keystores`, later processes sign with
    /// them only after an import, and otherwise after an observation.
    pub fn mark_exported(&mut self, public_keys: &HashSet<PublicKey>, has_keystores: bool) {
        let entries = self.iter_keys().zip(self.iter_entries());
        let entries = entries.filter(|((key, ..), _)| public_keys.contains(key));
        for entry in Vec::from_iter(entries.map(|(_, (_, _, entry))| entry)) {
            self.update_entry(entry, |bounds| {
                let is_stopped = has_keystores || bounds.state == KeyState::Exported;
                bounds.mark_suspect(if is_stopped { KeyState::Exported } else { KeyState::Added })
            });
        }
    }

    /// Returns bounds of everything that those of `public_keys` which the record lists have signed. Where the record
    /// can lack signatures, the bounds and a fence cover all that are possible up to `last_lost_slot`. The caller states with
    /// `is_trusted` that it knows of no rollback which the marker hides.
    pub fn export_histories(
        &self,
        public_keys: &HashSet<PublicKey>,
        last_lost_slot: Slot,
        is_trusted: bool,
    ) -> Interchange {
        let (entries, record) = (index_by_public_key(&self.store.table.bytes), &self.store.record);
        // A fence can leave its epoch open to the keys whose slots follow it, which no history can express.
        let fenced_slot = record.first_unfenced_slot.checked_sub(1);
        let shared_history = KeyHistory {
            block_slot: self.next_block_slot.checked_sub(1).max(fenced_slot),
            vote_epochs: (fenced_slot
                .map(get_epoch)
                .max(record.first_unfenced_epoch.checked_sub(1)))
            .map(|epoch| (0, epoch)),
            fence_source_epoch: None,
        };
        let possible_history = KeyHistory {
            block_slot: self.get_last_signed_slot().max(Some(last_lost_slot)),
            vote_epochs: Some((0, get_epoch(last_lost_slot))),
            fence_source_epoch: Some(get_max_source_epoch(last_lost_slot)),
        };
        let export_history = |public_key: &PublicKey| {
            let bounds = record.vote_bounds.get_bounds(*entries.get(public_key)? as usize)?;
            let source_epoch = bounds.min_source_epoch;
            let max_source_epoch = source_epoch.max(bounds.fence_source_epoch);
            let target_epoch = bounds.min_target_epoch.saturating_sub(1).max(max_source_epoch);
            let has_votes = bounds.min_target_epoch > 0 || max_source_epoch > 0;
            let history = KeyHistory {
                block_slot: None,
                vote_epochs: has_votes.then_some((source_epoch, target_epoch)),
                fence_source_epoch: Some(bounds.fence_source_epoch).filter(|epoch| *epoch > 0),
            };
            let is_complete = is_trusted
                && self.is_current()
                && !bounds.is_suspect
                && matches!(bounds.state, KeyState::Active | KeyState::Removed);
            let lost_history = if is_complete { KeyHistory::default() } else { possible_history };
            Some((*public_key, history.merge(shared_history).merge(lost_history)))
        };
        public_keys.iter().filter_map(export_history).collect()
    }
}
