//! The keys directories of releases up to 0.5.3. They have one record for the node and its keys, which names keys
//! by validator index. They have no marker, so the first start counts as a reboot.

use std::sync::Arc;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Epoch, Root, Slot, ValidatorIndex};

use super::KeyEntry;
use super::copies::{StoredCopy, Table};
use super::key_table::create_placeholder;
use super::record_store::{RecordStore, decode_record};
use super::signing_record::SigningRecord;
use super::vote_bounds::{KeyGroup, KeyState, VoteBounds};
use crate::StorageError;

/// Has the time of the last report. It is no marker, because a snapshot restores it together with the record.
pub const LAST_CURRENT_FILE: &str = "last_current";
/// Exceeds the number of validators in any release that wrote version 2.
const MAX_INDEX: ValidatorIndex = 1 << 22;

/// Whether the record covers the key's votes, its `min_target_epoch`, and its `min_source_epoch`.
type OldBounds = (bool, Epoch, Epoch);

/// Releases up to 0.3.0 wrote it. All keys shared its bounds.
#[derive(ssz_derive::Decode)]
struct RecordV1 {
    finality_floor: Checkpoint,
    first_unreserved_slot: Slot,
    has_vote_history: bool,
    /// The highest target epoch of any vote.
    target_epoch: Epoch,
    /// The highest source epoch of any vote.
    source_epoch: Epoch,
    /// The highest source epoch of any vote whose target is before `target_epoch`.
    earlier_source_epoch: Epoch,
    /// The hash of the validator indices that `voted_bits` refers to.
    indices_hash: Root,
    /// One bit per key, set if the key has voted with `target_epoch`.
    voted_bits: Vec<u8>,
}

impl RecordV1 {
    /// The record does not name its keys. If they are not `keys`, all get the highest bounds and count as added.
    fn list_bounds(&self, keys: &[KeyEntry]) -> Vec<(ValidatorIndex, OldBounds)> {
        let mut indices = Vec::from_iter(keys.iter().filter_map(|(index, _)| *index));
        indices.sort_unstable();
        let index_bytes = Vec::from_iter(indices.iter().flat_map(|index| index.to_le_bytes()));
        let has_same_keys = self.indices_hash == hash_parts(&[&index_bytes]);
        let get_bounds = |offset: usize| {
            let has_voted = !has_same_keys
                || self.voted_bits.get(offset / 8).is_none_or(|byte| byte >> (offset % 8) & 1 == 1);
            (
                has_same_keys && self.has_vote_history,
                self.target_epoch.saturating_add(has_voted.into()),
                if has_voted { self.source_epoch } else { self.earlier_source_epoch },
            )
        };
        indices.into_iter().zip((0..).map(get_bounds)).collect()
    }
}

/// The first and the last of consecutive validator indices, and the offset of the first one's bit.
type IndexRange = (ValidatorIndex, ValidatorIndex, u32);

#[derive(ssz_derive::Decode)]
struct RecordV2 {
    finality_floor: Checkpoint,
    first_unreserved_slot: Slot,
    /// No key may vote with an earlier target.
    first_vote_epoch: Epoch,
    vote_bounds: (Vec<IndexRange>, Vec<KeyGroup<OldBounds>>),
}

impl RecordV2 {
    fn list_bounds(&self) -> Vec<(ValidatorIndex, OldBounds)> {
        let (ranges, groups) = &self.vote_bounds;
        let members = ranges.iter().flat_map(|(first_index, last_index, first_offset)| {
            (*first_index..=MAX_INDEX.min(*last_index)).zip(*first_offset as usize..)
        });
        let find_bounds = |(index, offset)| {
            let bounds = groups.iter().find(|it| it.has_member(offset))?.bounds;
            Some((index, bounds))
        };
        members.filter_map(find_bounds).collect()
    }
}

/// Fills `store` from `copy`, a record of version 1 or 2, and returns that record's finality floor.
pub fn migrate_record(
    store: &mut RecordStore<SigningRecord>,
    copy: &StoredCopy,
    keys: &[KeyEntry],
) -> Result<Checkpoint, StorageError> {
    let (floor, first_unreserved_slot, entries) = if copy.version == 1 {
        let record: RecordV1 = decode_record("signing_record", &copy.encoding)?;
        (record.finality_floor, record.first_unreserved_slot, record.list_bounds(keys))
    } else {
        let record: RecordV2 = decode_record("signing_record", &copy.encoding)?;
        store.record.first_unfenced_epoch = record.first_vote_epoch;
        (record.finality_floor, record.first_unreserved_slot, record.list_bounds())
    };
    let table = entries.iter().flat_map(|(index, _)| create_placeholder(*index)).collect();
    (store.table, store.is_dirty) = (Arc::new(Table::new(table)), true);
    store.record.first_unreserved_slot = first_unreserved_slot;
    for (entry, (_, (is_complete, target, source))) in entries.into_iter().enumerate() {
        let state = if is_complete { KeyState::Active } else { KeyState::Added };
        let bounds = VoteBounds { state, ..VoteBounds::default() }.raise_to(source, target);
        store.record.vote_bounds.set_bounds(entry, bounds);
    }
    Ok(floor)
}
