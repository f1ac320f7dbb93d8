//! The validators' secret keys and their signing record, with its marker and fence. It needs nothing else of
//! a node. A signature that a `claim_*` call grants may leave the process once the write
//! `get_covering_write_number` is durable.

use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    AttestationData, Epoch, IndexTable, PublicKey, SecretKey, SignatureScheme, Slot,
    ValidatorIndex, get_epoch,
};

use super::copies::Table;
use super::key_table::{count_entries, find_or_add_entries, get_public_key};
use super::record_store::{RecordStore, RecordTrust};
use super::signing_record::SigningRecord;
use super::vote_bounds::{KeyState, VoteBounds};
use super::{KeyEntry, KeysError, LastCurrent, ValidatorKey};
use crate::{DiskJob, StorageError};

/// Keys that `check_registry` checks at once. A mismatch costs this many key derivations.
const KEY_PAIR_BATCH_SIZE: usize = 4096;
/// The votes of earlier epochs have the source 0 on every chain.
const FIRST_EPOCH_WITH_SOURCE: Epoch = 3;

/// Returns the highest source of a vote in `slot`, which is the source of a chain that finalizes.
pub fn get_max_source_epoch(slot: Slot) -> Epoch {
    Some(get_epoch(slot)).filter(|it| *it >= FIRST_EPOCH_WITH_SOURCE).map_or(0, |epoch| epoch - 1)
}

#[derive(Debug)]
pub struct SlashingProtection {
    pub(super) store: RecordStore<SigningRecord>,
    scheme: SignatureScheme,
    /// Sorted by index.
    pub(super) keys: Vec<ValidatorKey>,
    /// Those of `keys`.
    indices: IndexTable,
    /// The entry in the key table of each of `keys`.
    pub(super) entries: Vec<u32>,
    /// The keys without a validator index, with their entries.
    pub(super) pending_keys: Vec<(SecretKey, u32)>,
    /// The keys in `KeyState::Exported`. They get no index, so their signatures and their stake are another node's.
    pub(super) exported_keys: Vec<(SecretKey, u32)>,
    /// The lowest slots that are still free for a block and for a PTC vote.
    pub(super) next_block_slot: Slot,
    next_ptc_slot: Slot,
}

impl SlashingProtection {
    /// Binds `keys` to the record in `store`. The record's other keys count as removed.
    pub(super) fn new(
        store: RecordStore<SigningRecord>,
        scheme: SignatureScheme,
        keys: Vec<KeyEntry>,
    ) -> Result<Self, KeysError> {
        let next_slot = store.record.first_unreserved_slot;
        let mut protection = Self {
            store,
            scheme,
            keys: Vec::new(),
            indices: IndexTable::default(),
            entries: Vec::new(),
            pending_keys: Vec::new(),
            exported_keys: Vec::new(),
            next_block_slot: next_slot,
            next_ptc_slot: next_slot,
        };
        let is_present = protection.attach_keys(keys, None)?;
        for entry in (0..is_present.len()).filter(|entry| !is_present[*entry]) {
            protection.update_entry(entry, |bounds| bounds.mark_suspect(KeyState::Removed));
        }
        if protection.store.trust == RecordTrust::Suspect {
            protection.update_groups(|bounds| bounds.mark_suspect(bounds.state));
        }
        Ok(protection)
    }

    /// Adds `keys`, and returns for each entry of the table whether its key is now present.
    pub(super) fn attach_keys(
        &mut self,
        keys: Vec<KeyEntry>,
        public_keys: Option<&[PublicKey]>,
    ) -> Result<Vec<bool>, KeysError> {
        let mut indices = Vec::from_iter(keys.iter().filter_map(|(index, _)| *index));
        indices.sort_unstable();
        if let Some(pair) = indices.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(KeysError::DuplicateValidator(pair[0]));
        }
        let (entries, new_table) =
            find_or_add_entries(&self.store.table.bytes, &keys, public_keys, self.scheme);
        let table = new_table.as_ref().unwrap_or(&self.store.table.bytes);
        let mut is_present = vec![false; count_entries(table)];
        let other_entries = self.pending_keys.iter().chain(&self.exported_keys).map(|it| &it.1);
        for entry in self.entries.iter().chain(other_entries).chain(&entries) {
            if std::mem::replace(&mut is_present[*entry as usize], true) {
                return Err(KeysError::DuplicateKey(get_public_key(table, *entry as usize)));
            }
        }
        if let Some(table) = new_table {
            (self.store.table, self.store.is_dirty) = (Arc::new(Table::new(table)), true);
        }
        for entry in &entries {
            self.update_entry(*entry as usize, |bounds| match bounds.state {
                KeyState::Removed | KeyState::Added => bounds.mark_suspect(KeyState::Added),
                _ => bounds,
            });
        }
        self.insert_keys(keys.into_iter().zip(entries));
        Ok(is_present)
    }

    pub(super) fn insert_keys(&mut self, new_keys: impl Iterator<Item = (KeyEntry, u32)>) {
        let mut keys = Vec::from_iter(self.keys.drain(..).zip(self.entries.drain(..)));
        for ((index, secret_key), entry) in new_keys {
            let bounds = self.store.record.vote_bounds.get_bounds(entry as usize);
            match index {
                _ if bounds.is_some_and(|it| it.state == KeyState::Exported) => {
                    self.exported_keys.push((secret_key, entry));
                }
                Some(index) => keys.push((ValidatorKey { index, secret_key }, entry)),
                None => self.pending_keys.push((secret_key, entry)),
            }
        }
        keys.sort_by_key(|(key, _)| key.index);
        (self.keys, self.entries) = keys.into_iter().unzip();
        self.indices = IndexTable::new(self.keys.iter().map(|key| key.index).collect());
    }

    /// Yields the public keys that have no validator index yet.
    pub fn iter_pending_keys(&self) -> impl Iterator<Item = PublicKey> {
        let table = &self.store.table.bytes;
        self.pending_keys.iter().map(|(_, entry)| get_public_key(table, *entry as usize))
    }

    /// Yields the index and the public key of each of `get_keys`.
    pub fn iter_indexed_keys(&self) -> impl Iterator<Item = (ValidatorIndex, PublicKey)> {
        let (table, keys) = (&self.store.table.bytes, self.keys.iter().zip(&self.entries));
        keys.map(|(key, entry)| (key.index, get_public_key(table, *entry as usize)))
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending_keys.len()
    }

    /// Moves the pending keys for which `find_index` has a result to `get_keys`, and returns their number.
    pub fn assign_indices(
        &mut self,
        find_index: impl Fn(&PublicKey) -> Option<ValidatorIndex>,
    ) -> usize {
        let indices = Vec::from_iter(self.iter_pending_keys().map(|key| find_index(&key)));
        let assigned_count = indices.iter().flatten().count();
        if assigned_count > 0 {
            let keys = indices.into_iter().zip(std::mem::take(&mut self.pending_keys));
            self.insert_keys(keys.map(|(index, (key, entry))| ((index, key), entry)));
        }
        assigned_count
    }

    /// Checks each key that has an index against the registry, whose public keys `get_public_key` returns.
    pub fn check_registry(
        &self,
        get_public_key: impl Fn(ValidatorIndex) -> Option<PublicKey>,
    ) -> Result<(), KeysError> {
        for keys in self.keys.chunks(KEY_PAIR_BATCH_SIZE) {
            let pairs = keys.iter().map(|key| match get_public_key(key.index) {
                Some(public_key) => Ok((&key.secret_key, public_key)),
                None => Err(KeysError::UnknownValidator(key.index)),
            });
            let pairs = pairs.collect::<Result<Vec<_>, _>>()?;
            if let Some(offset) = self.scheme.find_mismatched_key(&pairs) {
                return Err(KeysError::KeyMismatch(keys[offset].index));
            }
        }
        Ok(())
    }

    /// Returns the keys that have a validator index, in increasing order of it.
    pub fn get_keys(&self) -> &[ValidatorKey] {
        &self.keys
    }

    /// Returns whether there is no key, with or without an index.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.pending_keys.is_empty() && self.exported_keys.is_empty()
    }

    pub fn get_secret_key(&self, index: ValidatorIndex) -> Option<&SecretKey> {
        self.indices.find_offset(index).map(|offset| &self.keys[offset].secret_key)
    }

    pub(super) fn find_entry(&self, index: ValidatorIndex) -> Option<usize> {
        self.indices.find_offset(index).map(|offset| self.entries[offset] as usize)
    }

    /// Returns the bounds of validator `index` if its key is in the directory.
    pub fn get_vote_bounds(&self, index: ValidatorIndex) -> Option<VoteBounds> {
        self.store.record.vote_bounds.get_bounds(self.find_entry(index)?)
    }

    /// Returns whether the key of `index` is in the directory, and `VoteBounds::may_sign` holds.
    pub fn may_sign(&self, index: ValidatorIndex) -> bool {
        self.get_vote_bounds(index).is_some_and(VoteBounds::may_sign)
    }

    /// Yields the distinct bounds of the directory's keys, pending ones too, each with its number of keys.
    pub fn iter_groups(&self) -> impl Iterator<Item = (VoteBounds, usize)> {
        let groups = self.store.record.vote_bounds.iter_groups();
        groups.filter(|(bounds, _)| bounds.state != KeyState::Removed)
    }

    /// Returns the bounds of the keys of `iter_pending_keys`.
    pub fn iter_pending_bounds(&self) -> impl Iterator<Item = VoteBounds> {
        let table = &self.store.record.vote_bounds;
        self.pending_keys.iter().filter_map(|(_, entry)| table.get_bounds(*entry as usize))
    }

    pub(super) fn update_entry(&mut self, entry: usize, update: impl Fn(VoteBounds) -> VoteBounds) {
        let table = &mut self.store.record.vote_bounds;
        let bounds = table.get_bounds(entry);
        let new_bounds = update(bounds.unwrap_or_default());
        self.store.is_dirty |= bounds != Some(new_bounds);
        table.set_bounds(entry, new_bounds);
    }

    /// Applies `update` to each key that is in the directory, and returns whether any has changed.
    pub(super) fn update_groups(&mut self, update: impl Fn(VoteBounds) -> VoteBounds) -> bool {
        let is_changed = self.store.record.vote_bounds.update_groups(|bounds| {
            if bounds.state == KeyState::Removed { bounds } else { update(bounds) }
        });
        self.store.is_dirty |= is_changed;
        is_changed
    }

    /// States that the keys have signed nothing for `first_signing_slot` or later.
    pub(super) fn mark_unused(&mut self, first_signing_slot: Slot) {
        let min_target_epoch = first_signing_slot.div_ceil(SLOTS_PER_EPOCH);
        let state = KeyState::Active;
        self.update_groups(|_| VoteBounds { state, min_target_epoch, ..VoteBounds::default() });
        self.store.record.first_unreserved_slot = first_signing_slot;
        (self.next_block_slot, self.next_ptc_slot) = (first_signing_slot, first_signing_slot);
    }
}

/// The fence, and the observation of keys that can be in use elsewhere.
impl SlashingProtection {
    /// Returns whether the record holds all that its active keys have signed, as far as its marker shows.
    pub fn is_current(&self) -> bool {
        self.store.trust == RecordTrust::Current
    }

    /// Returns whether nothing shows that the record is current, and nothing that it is not.
    pub fn is_unverified(&self) -> bool {
        self.store.trust == RecordTrust::Unverified
    }

    /// Returns whether the start has found this record in place of one that has signed with the same keys in this boot.
    pub fn has_replaced_record(&self) -> bool {
        self.store.has_replaced_record
    }

    /// Call it before each write. A key that is suspect or not active can have an original elsewhere, so
    /// `has_replaced_record` must be false for a record that replaces this one.
    fn update_key_usage(&mut self) {
        let mut groups = self.store.record.vote_bounds.iter_groups();
        self.store.are_keys_in_use =
            groups.all(|(it, _)| it.state == KeyState::Active && !it.is_suspect);
    }

    /// Returns whether the key of `index` is active, and its record covers no vote with the target `epoch`.
    pub fn lacks_vote(&self, index: ValidatorIndex, epoch: Epoch) -> bool {
        self.get_vote_bounds(index)
            .is_some_and(|it| it.state == KeyState::Active && it.min_target_epoch <= epoch)
    }

    /// Returns whether the record of an active key is suspect.
    pub fn has_suspect_record(&self) -> bool {
        self.iter_groups().any(|(it, _)| it.state == KeyState::Active && it.is_suspect)
    }

    /// States that the record lacks signatures of its keys. Call `commit_fence` before any key signs.
    pub fn mark_record_suspect(&mut self) {
        if self.store.trust != RecordTrust::Suspect {
            self.store.revoke_trust();
            self.update_groups(|bounds| bounds.mark_suspect(bounds.state));
        }
    }

    /// Like `mark_record_suspect`, after `commit_fence`. It affects only the keys whose fence has not ended.
    pub fn mark_fenced_keys_suspect(&mut self) {
        self.update_groups(|bounds| match bounds.fence_source_epoch {
            0 => bounds,
            _ => bounds.mark_suspect(bounds.state),
        });
    }

    /// Returns whether there is a record, and every key is active in it.
    pub fn has_record_of_all_keys(&self) -> bool {
        self.store.has_record() && self.iter_groups().all(|(it, _)| it.state == KeyState::Active)
    }

    /// Durably forbids what can conflict with a signature up to `last_lost_slot` that a rollback has removed,
    /// and writes the marker. With `None`, no slot had begun.
    pub fn commit_fence(&mut self, last_lost_slot: Option<Slot>) -> Result<(), StorageError> {
        if let Some(slot) = last_lost_slot {
            self.update_groups(|bounds| raise_source_fence(bounds, slot));
        }
        self.commit_slot_fence(last_lost_slot)
    }

    /// Like `commit_fence`, without the bound on sources.
    pub fn commit_slot_fence(&mut self, last_lost_slot: Option<Slot>) -> Result<(), StorageError> {
        if let Some(slot) = last_lost_slot {
            let (record, epoch) = (&mut self.store.record, get_epoch(slot));
            // With fixed committees, a key whose one slot is after `slot` has not voted in the epoch.
            let first_epoch = epoch + u64::from(record.fixed_epoch != epoch);
            record.first_unfenced_epoch = record.first_unfenced_epoch.max(first_epoch);
            record.first_unfenced_slot = record.first_unfenced_slot.max(slot.saturating_add(1));
        }
        self.update_key_usage();
        self.store.commit_as_current()
    }

    /// Makes the next `commit_fence(Some(last_lost_slot))` exclude the rest of that slot's epoch. A signer that
    /// serves other processes cannot tell whether a lost vote was cast in its key's slot.
    pub fn fence_whole_epoch(&mut self, last_lost_slot: Slot) {
        let first_epoch = &mut self.store.record.first_unfenced_epoch;
        *first_epoch = (get_epoch(last_lost_slot) + 1).max(*first_epoch);
    }

    /// Returns the clocks that a separate signer has last written to the marker in this boot.
    pub fn get_last_current(&self) -> Option<LastCurrent> {
        self.store.last_current
    }

    /// Writes `value` to the marker, which waits for no disk.
    pub fn set_last_current(&mut self, value: LastCurrent) -> Result<(), StorageError> {
        self.store.last_current = Some(value);
        self.store.write_marker()
    }

    /// Returns the first slot for which the fence allows a signature.
    pub fn get_first_unfenced_slot(&self) -> Slot {
        self.store.record.first_unfenced_slot
    }

    /// Returns the first target that the fence allows.
    pub fn get_first_unfenced_epoch(&self) -> Epoch {
        self.store.record.first_unfenced_epoch
    }

    /// Ends the fence of each key for whose bounds `find_source` returns the lowest source that is safe.
    /// Returns whether there was one.
    pub fn end_fences(&mut self, find_source: impl Fn(VoteBounds) -> Option<Epoch>) -> bool {
        self.update_groups(|bounds| match find_source(bounds) {
            Some(epoch) if matches!(bounds.state, KeyState::Observed | KeyState::Active) => {
                VoteBounds {
                    is_suspect: false,
                    fence_source_epoch: 0,
                    ..bounds.raise_to(epoch.min(bounds.fence_source_epoch), 0)
                }
            }
            _ => bounds,
        })
    }

    /// Observes the keys in one of `states` until `resume_epoch`. Those that were not yet observed get a fence
    /// for the signatures that another process has made up to `last_lost_slot`.
    pub fn observe_keys(
        &mut self,
        states: &[KeyState],
        last_lost_slot: Option<Slot>,
        resume_epoch: Epoch,
    ) {
        self.update_groups(|bounds| {
            if !states.contains(&bounds.state) {
                return bounds;
            }
            let slot = last_lost_slot.filter(|_| bounds.state != KeyState::Observed);
            let bounds = slot.map_or(bounds, |slot| raise_source_fence(bounds, slot));
            VoteBounds { state: KeyState::Observed, ..bounds.raise_to(0, resume_epoch) }
        });
    }

    /// Activates the keys whose observation has ended by `epoch`. They can have proposed in any slot before that
    /// end, so no key does from now on.
    pub fn activate_observed_keys(&mut self, epoch: Epoch) {
        let has_ended = |bounds: &VoteBounds| {
            bounds.state == KeyState::Observed && bounds.min_target_epoch <= epoch
        };
        let ended_groups = self.iter_groups().map(|(bounds, _)| bounds).filter(has_ended);
        let Some(end_epoch) = ended_groups.map(|it| it.min_target_epoch).max() else { return };
        let end_slot = end_epoch.saturating_mul(SLOTS_PER_EPOCH);
        end_slot.checked_sub(1).into_iter().for_each(|slot| self.reserve_slot(slot));
        self.next_block_slot = self.next_block_slot.max(end_slot);
        self.update_groups(|bounds| match has_ended(&bounds) {
            true => VoteBounds { state: KeyState::Active, ..bounds },
            false => bounds,
        });
    }

    /// States that another process signs with the key of `index`.
    pub fn mark_duplicate(&mut self, index: ValidatorIndex) {
        if let Some(entry) = self.find_entry(index) {
            self.update_entry(entry, |bounds| bounds.mark_suspect(KeyState::Duplicate));
        }
    }
}

fn raise_source_fence(bounds: VoteBounds, last_lost_slot: Slot) -> VoteBounds {
    let fence_source_epoch = bounds.fence_source_epoch.max(get_max_source_epoch(last_lost_slot));
    VoteBounds { fence_source_epoch, ..bounds }
}

/// Claims of signatures, and their writes.
impl SlashingProtection {
    /// Returns the highest slot that was signed or reserved. A proposer reserves one slot ahead.
    pub fn get_last_signed_slot(&self) -> Option<Slot> {
        self.store.record.first_unreserved_slot.checked_sub(1)
    }

    /// Gives up the blocks and PTC votes of `slot` and earlier for every later process, so that this
    /// process can sign them without a further write.
    pub fn reserve_slot(&mut self, slot: Slot) {
        if slot >= self.store.record.first_unreserved_slot {
            self.store.record.first_unreserved_slot = slot.saturating_add(1);
            self.store.is_dirty = true;
        }
    }

    /// Returns whether `slot` is free from `next_slot` on, and reserves it.
    fn claim_slot(&mut self, next_slot: Slot, slot: Slot) -> bool {
        let is_free = (next_slot.max(self.get_first_unfenced_slot())..Slot::MAX).contains(&slot);
        if is_free {
            self.reserve_slot(slot);
            self.store.is_urgent = self.store.is_dirty;
        }
        is_free
    }

    /// Returns whether the caller may sign one block for `slot`.
    pub fn claim_block(&mut self, slot: Slot) -> bool {
        let is_free = self.claim_slot(self.next_block_slot, slot);
        self.next_block_slot = if is_free { slot + 1 } else { self.next_block_slot };
        is_free
    }

    /// Returns whether the caller may sign one PTC vote per seat for `slot`.
    pub fn claim_ptc_vote(&mut self, slot: Slot) -> bool {
        let is_free = self.claim_slot(self.next_ptc_slot, slot);
        self.next_ptc_slot = if is_free { slot + 1 } else { self.next_ptc_slot };
        is_free
    }

    /// Returns the lowest source that any key may use with the target `epoch`.
    pub fn get_fixed_source_epoch(&self, epoch: Epoch) -> Epoch {
        if epoch <= self.store.record.fixed_epoch { epoch.saturating_sub(1) } else { 0 }
    }

    /// Returns those of `validators` that may sign `data` without a double or surround vote, in the given order,
    /// and reserves `data.slot`. Call it in every slot, also without a validator: it records `fixed_epoch`.
    pub fn claim_votes(
        &mut self,
        data: &AttestationData,
        validators: &[ValidatorIndex],
    ) -> Vec<ValidatorIndex> {
        let (source_epoch, epoch) = (data.source.epoch, data.target.epoch);
        if data.slot < self.get_first_unfenced_slot()
            || epoch < self.get_first_unfenced_epoch()
            || source_epoch < self.get_fixed_source_epoch(epoch)
        {
            return Vec::new();
        }
        if source_epoch + 1 == epoch && epoch > self.store.record.fixed_epoch {
            (self.store.record.fixed_epoch, self.store.is_dirty) = (epoch, true);
        }
        let mut granted = validators.to_vec();
        granted.retain(|index| self.get_vote_bounds(*index).is_some_and(|it| it.allows_vote(data)));
        if !granted.is_empty() {
            self.add_seen_votes(data, &granted);
            self.reserve_slot(data.slot);
            self.store.is_urgent = true;
        }
        granted
    }

    /// Stores the `encoding` of signed votes with the next write. Their claims must precede the call, so that a later
    /// process may publish whatever it finds in `get_recent_votes`.
    pub fn set_recent_votes(&mut self, encoding: Vec<u8>) {
        self.store.record.recent_votes = encoding;
    }

    pub fn get_recent_votes(&self) -> &[u8] {
        &self.store.record.recent_votes
    }

    /// Makes the bounds of `validators` cover their votes for `data`.
    pub fn add_seen_votes(&mut self, data: &AttestationData, validators: &[ValidatorIndex]) {
        for index in validators {
            if let Some(entry) = self.find_entry(*index) {
                self.update_entry(entry, |bounds| bounds.include_vote(data));
            }
        }
    }

    /// Returns the number of the write that covers all claims and reservations so far.
    pub fn get_covering_write_number(&self) -> u64 {
        self.store.get_covering_write_number()
    }

    pub fn get_durable_write_number(&self) -> u64 {
        self.store.get_durable_write_number()
    }

    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.update_key_usage();
        self.store.take_job()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_results(&mut self) -> Result<(), StorageError> {
        self.store.apply_job_results()
    }

    /// Makes all claims and reservations durable on this thread.
    pub fn commit_record(&mut self) -> Result<(), StorageError> {
        self.update_key_usage();
        self.store.commit_record()
    }
}
